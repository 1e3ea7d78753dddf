//! Checks each rank's rows against each other, and then writes them as events.
//!
//! Both passes run the same [`Checker`], so whatever the first lets through the second can write.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};

use rayon::prelude::*;
use ripplecast_trace::file_waits::{OtherRequests, Pauses, UNSURE_NS};
use ripplecast_trace::setup::{KEPT_RANKS, NO_NODE, OVERLAPPING_CALLS};
use ripplecast_trace::words::{count, near_names};
use ripplecast_trace::{Event, Nanos, Op, Part, PartKind, RankId, RankWriter, RegionKey, Step};
use rustc_hash::{FxHashMap, FxHasher};

use super::cells::NO_EVENTS;
use super::excerpt::{self, Ends, Filter, LEFT_OUT, Plan, Scan};
use super::file_polls::FilePolls;
use super::mentions::Mentions;
use super::probes::Probes;
use super::row::Row;
use super::sizes::Sizes;
use super::spill::BINS;
use super::visits::Visits;
use super::{Fault, Table};
use crate::calls::FILE_CALL;
use crate::import::{Counters, Job, MISSING_RANKS, RANKS_CUT_OFF, TRY_PARTIAL, ranks_have, refuse};
use crate::{Clocks, ImportError, ImportOptions, Imported};

const MAX_OPEN_REQUESTS: usize = 1 << 20;
/// A missing rank costs as much as a short one, so only this many may outnumber those with rows.
const MAX_MISSING_RANKS: usize = 1 << 16;
const WRONG_UNIT: &str = "defect: rows under 10 ns long, as if times were not in nanoseconds";

/// What one rank's rows have shown so far.
#[derive(Default)]
struct Checker {
    node: u32,
    /// The line and end of the previous row.
    last: Option<(u64, i64)>,
    /// Whether its row says that it has no events.
    is_kept: bool,
    /// Whether any row comes before its first step.
    has_set_up: bool,
    /// The first and the latest step.
    steps: Option<(Step, Step)>,
    /// Its rows in the latest step, and the fewest in any earlier one.
    step_rows: (u64, Option<u64>),
    /// The first line without a step that came after one with.
    after_steps: Option<u64>,
    /// The line that opened each request, whether its peer is still to be given, and what it is unless a file's.
    open: FxHashMap<u64, (u64, bool, Option<OtherRequests>)>,
    counters: Counters,
    mentions: Mentions,
    file_polls: FilePolls,
    pauses: Pauses,
    probes: Probes,
    sizes: Sizes,
    unopened: u64,
    highest_peer: u32,
    has_collectives: bool,
    has_file_calls: bool,
    visits: Visits,
    /// Of all that its rows mean.
    content: FxHasher,
}

/// The texts and options that rows are read with.
struct Context<'a> {
    table: &'a Table<'a>,
    job: &'a Job<'a>,
    names: &'a [String],
    /// With `--step-region`, whether each name is a path through it.
    in_step_region: Option<Vec<bool>>,
}

impl Checker {
    fn check(
        &mut self,
        row: &mut Row,
        parts: &mut Vec<Part>,
        context: &Context,
    ) -> Result<(), String> {
        let Row { line, rank, start_ns, .. } = *row;
        if let Some((earlier, _)) = self.last.filter(|_| self.is_kept || !row.is_event) {
            return Err(format!(
                "rank {rank} has another row on line {earlier}, but one that says `{NO_EVENTS}` \
                 must be its only one"
            ));
        }
        if let Some((earlier, end_ns)) = self.last.filter(|&(_, end_ns)| start_ns < end_ns) {
            return Err(format!(
                "rank {rank} starts this row at {start_ns} ns, before its row on line {earlier} \
                 ends at {end_ns} ns. A rank's rows must be in order and must not overlap"
            ));
        }
        self.last = Some((line, start_ns + row.length_ns as i64));
        if row.node != self.node && row.node != 0 {
            if self.node != 0 {
                let [now, before] = [row.node, self.node].map(|n| &context.names[n as usize]);
                return Err(format!("rank {rank} is on node {now:?} here and {before:?} above"));
            }
            self.node = row.node;
        }
        if !row.is_event {
            self.is_kept = true;
            return Ok(());
        }
        match &context.in_step_region {
            Some(inside) => self.visits.push(row, inside[row.region as usize]),
            None => self.check_step(row)?,
        }
        self.has_file_calls |= row.op.is_file_call();
        let is_open = |request| self.open.contains_key(&request) || self.probes.is_open(request);
        let taken = self.mentions.op_of(row.op, parts, is_open, !self.open.is_empty());
        let since_ns = self.file_polls.since_ns().filter(|_| taken == Op::Test).unwrap_or(start_ns);
        if row.op == Op::Test {
            self.pauses.add_test(start_ns, start_ns + row.length_ns as i64);
        }
        let ends_request = parts.iter().any(|part| part.kind.ends_request());
        if row.op == Op::Test && ends_request && taken == FILE_CALL {
            self.pauses
                .take_counters()
                .for_each(|(name, count)| self.counters.add_many(name, count));
        }
        self.file_polls.push(
            (std::mem::replace(&mut row.op, taken), start_ns),
            taken,
            parts,
            !self.open.is_empty(),
        );
        if self.file_polls.since_ns().is_none() {
            self.pauses = Pauses::default();
        }
        if let Some((op, counter)) = self.beside_file(taken, parts) {
            row.op = op;
            self.counters.add(counter);
            self.counters.add_many(UNSURE_NS, start_ns.abs_diff(since_ns) + row.length_ns);
        }
        parts.retain_mut(|part| self.mentions.settle(part, is_open));
        self.probes.number(parts);
        parts.iter().for_each(|part| self.sizes.note(rank, part));
        let region = &context.names[row.region as usize];
        (row.op, region, row.step, start_ns, row.length_ns, &parts).hash(&mut self.content);
        let mut fault = None;
        parts.retain(|part| {
            self.check_part(part, row, context.job.options.partial).unwrap_or_else(|cause| {
                fault.get_or_insert(cause);
                false
            })
        });
        parts.append(&mut self.mentions.file_parts);
        fault.map_or(Ok(()), Err)
    }

    /// The op and the counter of a wait or test for a file request and others. An export has it as a file call already.
    fn beside_file(&self, op: Op, parts: &[Part]) -> Option<(Op, &'static str)> {
        (matches!(op, Op::Wait | Op::Test) && self.has_file_calls || op == FILE_CALL)
            .then_some(())?;
        let ended =
            parts.iter().filter(|part| matches!(part.kind, PartKind::Complete | PartKind::Matched));
        let is_of_file = |request| match self.open.get(&request) {
            Some((.., other)) => other.is_none(),
            None => self.mentions.is_pending_file(request),
        };
        (op == FILE_CALL || ended.clone().filter_map(|part| part.request).any(is_of_file))
            .then_some(())?;
        OtherRequests::beside_file(
            op,
            ended.filter_map(|part| match part.kind {
                PartKind::Matched => Some(OtherRequests::of(part)),
                _ => self.open.get(&part.request?)?.2,
            }),
        )
    }

    fn check_step(&mut self, &Row { line, rank, step, .. }: &Row) -> Result<(), String> {
        match (self.steps, self.after_steps) {
            (None, _) if step == Step::NONE => self.has_set_up = true,
            (Some(_), _) if step == Step::NONE => _ = self.after_steps.get_or_insert(line),
            (_, Some(blank)) => {
                return Err(format!(
                    "rank {rank} has a step here but none on line {blank}. Only rows before the \
                     first step and after the last may leave `step` empty"
                ));
            }
            (Some((_, last)), _) if step < last => {
                return Err(format!("rank {rank} goes back from step {last} to step {step}"));
            }
            (steps, _) => {
                let (rows, fewest) = &mut self.step_rows;
                if steps.is_some_and(|(_, last)| last < step) {
                    *fewest = Some(std::mem::take(rows).min(fewest.unwrap_or(u64::MAX)));
                }
                *rows += 1;
                self.steps = Some((steps.map_or(step, |(first, _)| first), step));
            }
        }
        Ok(())
    }

    /// Whether to keep the part.
    fn check_part(&mut self, part: &Part, row: &Row, partial: bool) -> Result<bool, String> {
        let (rank, has_peer) = (row.rank, part.peer != RankId::NONE);
        self.highest_peer = self.highest_peer.max(if has_peer { part.peer.0 } else { 0 });
        self.has_collectives |= matches!(part.kind, PartKind::Collective(_));
        let Some(request) = part.request else { return Ok(true) };
        if part.kind == PartKind::MatchedRecv {
            self.open.remove(&request);
        }
        if !part.kind.ends_request() {
            let needs_peer = part.kind == PartKind::Recv && !has_peer;
            let other = (!row.op.is_file_call()).then(|| OtherRequests::of(part));
            return match self.open.insert(request, (row.line, needs_peer, other)) {
                Some((line, ..)) => Err(format!(
                    "rank {rank} starts request {request}, which is still open from line {line}; \
                     a number may be used again only after its wait"
                )),
                None if self.open.len() > MAX_OPEN_REQUESTS => Err(format!(
                    "rank {rank} is past the limit of {MAX_OPEN_REQUESTS} open requests"
                )),
                None => Ok(true),
            };
        }
        match (self.open.remove(&request), part.kind) {
            (Some((line, true, _)), PartKind::Complete)
            | (Some((line, false, _)), PartKind::Matched) => {
                Err(format!("request {request} needs its peer either on line {line} or here"))
            }
            (Some(_), _) => Ok(true),
            (None, _) if partial => {
                self.unopened += 1;
                Ok(false)
            }
            (None, _) => Err(format!(
                "rank {rank} waits for request {request}, which is not open: no earlier row of \
                 the rank starts it, or another wait has ended it"
            )),
        }
    }
}

impl Context<'_> {
    /// Checks the rows of a bin's wanted ranks, and hands `visit` each with its rank's checker.
    fn check_bin(
        &self,
        bin: usize,
        wanted: impl Fn(RankId) -> bool,
        mut visit: impl FnMut(&Row, &mut Vec<Part>, &Checker) -> Result<(), ImportError>,
    ) -> Result<FxHashMap<RankId, Checker>, ImportError> {
        let mut checkers: FxHashMap<RankId, Checker> = FxHashMap::default();
        self.table.spill.each(bin, |row, parts| {
            if !wanted(row.rank) {
                return Ok(());
            }
            let (checker, row) = (checkers.entry(row.rank).or_default(), &mut { *row });
            let checked = checker.check(row, parts, self);
            checked.map_err(|cause| Fault { line: row.line, cause }.of(self.table.path))?;
            if row.is_event { visit(row, parts, checker) } else { Ok(()) }
        })?;
        checkers.values_mut().for_each(|checker| {
            (checker.open, checker.probes, checker.mentions) = Default::default()
        });
        Ok(checkers)
    }

    /// What to leave out of each rank. It refuses a table whose first messages have two readings.
    fn filters(
        &self,
        wholes: &BTreeMap<RankId, Checker>,
    ) -> Result<FxHashMap<RankId, Filter>, ImportError> {
        let ImportOptions { partial, clocks, .. } = *self.job.options;
        let may_be_excerpt = |whole: &Checker| {
            !whole.has_set_up
                && !whole.has_collectives
                && whole.steps.is_some_and(|own| own.0 > Step(0))
        };
        if !partial && (clocks == Some(Clocks::Differ) || !wholes.values().all(may_be_excerpt)) {
            return Ok(FxHashMap::default());
        }
        let Plan { filters, starts_late, doubt, beyond_skew } = self.line_up(wholes)?;
        let is_open = if partial { !starts_late && clocks.is_none() } else { beyond_skew };
        if let Some((from, to)) = doubt.filter(|_| is_open) {
            refuse!(
                "rank {to} receives messages before rank {from} sends them: either the table is cut \
                 from a run and lacks their first sends, or the clocks differ. Add --excerpt for the \
                 first, or --repair-clocks for the second"
            );
        }
        Ok(if partial { filters } else { FxHashMap::default() })
    }

    /// Finds the parts whose other side would not be there if the table were partial.
    fn line_up(&self, wholes: &BTreeMap<RankId, Checker>) -> Result<Plan, ImportError> {
        let steps = || wholes.values().filter_map(|whole| whole.steps);
        let (first, last) = (steps().map(|own| own.0).min(), steps().map(|own| own.1).max());
        // A rank that has rows after its last step went on to the end of its run.
        let is_whole = |whole: &Checker| {
            let (rows, fewest) = whole.step_rows;
            whole.after_steps.is_none()
                && whole.steps.map(|own| own.1) == last
                && Some(rows) >= fewest
        };
        let has_set_up = wholes.values().any(|whole| whole.has_set_up);
        // Groups of ranks may have different steps, and trimming to the fewest would leave none.
        let cannot_trim = first > Some(Step(1)) && steps().map(|own| own.1).min() == first;
        let ends = Ends {
            first_step: first.filter(|_| !has_set_up),
            is_continued: self.table.is_continued || self.job.options.is_excerpt,
            clocks: self.job.options.clocks,
            last_step_is_whole: last.is_some()
                && !self.table.cut_off
                && (wholes.values().all(|it| it.is_kept || is_whole(it))
                    || cannot_trim && !has_set_up),
        };
        let scan = |bin| {
            let mut scans = BTreeMap::<RankId, Scan>::new();
            let add = |row: &Row, parts: &mut Vec<Part>, _: &Checker| {
                let (scan, end_ns) = (
                    scans.entry(row.rank).or_insert_with(|| Scan::starting_at(row.start_ns)),
                    row.start_ns + row.length_ns as i64,
                );
                parts.iter().for_each(|part| scan.add(part, (row.start_ns, end_ns), wholes.len()));
                Ok(())
            };
            self.check_bin(bin, |_| true, add)?;
            scans.iter_mut().for_each(|(rank, scan)| scan.unopened = wholes[rank].unopened);
            Ok(scans)
        };
        let scans: Result<Vec<_>, ImportError> = (0..BINS).into_par_iter().map(scan).collect();
        Ok(excerpt::plan(scans?.into_iter().flatten().collect(), ends))
    }

    fn writer(&self, rank: RankId, whole: Option<&Checker>) -> RankWriter {
        let host = whole.map_or("", |whole| &self.names[whole.node as usize]);
        let mut writer = self.job.writer(rank, if host.is_empty() { "0" } else { host });
        let counters = [
            (MISSING_RANKS, u64::from(whole.is_none())),
            (KEPT_RANKS, u64::from(whole.is_some_and(|whole| whole.is_kept))),
            (NO_NODE, u64::from(whole.is_some() && host.is_empty())),
            ("defect: waits for requests that no row starts", whole.map_or(0, |w| w.unopened)),
            (WRONG_UNIT, if rank.0 == 0 { self.table.lengths.doubtful() } else { 0 }),
            (OVERLAPPING_CALLS, if rank.0 == 0 { self.table.overlaps } else { 0 }),
            (RANKS_CUT_OFF, u64::from(rank.0 == 0 && self.table.cut_off)),
        ];
        counters.iter().filter(|c| c.1 > 0).for_each(|&(name, total)| writer.count(name, total));
        for (name, total) in whole.iter().flat_map(|whole| whole.counters.iter()) {
            writer.count(name, total);
        }
        for (name, total) in self.table.counters.iter().filter(|_| rank.0 == 0) {
            writer.count(name, *total);
        }
        writer
    }
}

/// Refuses a table whose visits to the step region can be counted in two ways, or in none.
fn check_visits(region: &str, wholes: &BTreeMap<RankId, Checker>) -> Result<(), ImportError> {
    let all = || wholes.iter().map(|(rank, whole)| (rank, &whole.visits));
    if let Some((rank, visits)) = all().find(|(_, visits)| visits.joints(visits) > 0) {
        let [joined, split] = [visits.runs, visits.runs + visits.joints(visits)].map(count);
        refuse!(
            "the visits to the region {region:?} cannot be told apart: rank {rank} makes {joined} \
             or {split}, since it begins again with no row outside the region. Add --join-visits for \
             {joined} or --split-visits for {split}, or give --step-count instead"
        );
    }
    if all().all(|(_, visits)| visits.runs <= 1) && all().any(|(_, visits)| visits.may_hide_visits)
    {
        refuse!(
            "no row outside the region {region:?} lies between two inside it, so its visits cannot \
             be told apart. Leave --step-region out, to take the `step` column or have the steps \
             found, or give --step-count"
        );
    }
    Ok(())
}

pub(super) fn convert(table: &Table<'_>, job: &Job<'_>) -> Result<Imported, ImportError> {
    let (names, options) = (table.names.all(), job.options);
    let in_step_region = options.step_region.as_ref().map(|wanted| {
        let wanted = format!("/{wanted}/");
        names.iter().map(|path| format!("/{path}/").contains(&wanted)).collect()
    });
    let context = Context { table, job, names: &names, in_step_region };
    let check = |bin| context.check_bin(bin, |_| true, |_, _, _| Ok(()));
    let mut wholes = BTreeMap::new();
    for checkers in (0..BINS).into_par_iter().with_max_len(1).map(check).collect::<Vec<_>>() {
        wholes.extend(checkers?);
    }
    if let Some(first) = wholes.values_mut().next().filter(|_| table.overlaps > 0) {
        table.overlaps.hash(&mut first.content);
    }

    let ranks = wholes.iter().map(|(rank, whole)| rank.0.max(whole.highest_peer) + 1).max();
    let ranks = ranks.expect("the table has rows");
    let missing: Vec<u32> =
        (0..ranks).filter(|&rank| !wholes.contains_key(&RankId(rank))).collect();
    let are_too_many = missing.len() > MAX_MISSING_RANKS.max(wholes.len());
    if are_too_many || !missing.is_empty() && !options.partial {
        let limit = format!(
            "or number the ranks without gaps: even --partial takes at most {} missing ranks",
            count(MAX_MISSING_RANKS.max(wholes.len()) as u64)
        );
        refuse!(
            "{} has missing ranks: its ranks and peers go up to {}, and {} no rows. Ranks count \
             from 0. Add the rows, {}",
            table.path.display(),
            ranks - 1,
            ranks_have(&missing),
            if are_too_many { &limit } else { TRY_PARTIAL }
        );
    }
    if let Some(wanted) = &options.step_region
        && wholes.values().all(|whole| whole.visits.runs == 0)
    {
        let hosts: BTreeSet<usize> = wholes.values().map(|whole| whole.node as usize).collect();
        let paths = context.names.iter().enumerate().filter(|(index, _)| !hosts.contains(index));
        let regions = paths.filter(|_| table.has_regions).flat_map(|(_, path)| path.split('/'));
        let near = near_names(wanted, regions);
        refuse!("the table has no region {wanted:?}; the nearest names are {near}");
    }
    if let Some(wanted) = options.step_region.as_ref().filter(|_| options.splits_visits.is_none()) {
        check_visits(wanted, &wholes)?;
    }
    let lowest = wholes.values().filter_map(|whole| Some(whole.steps?.0.0)).min().unwrap_or(0);
    let step = |row: &Row, so_far: &Checker, whole: &Checker| {
        let [visits, all] = [so_far, whole].map(|it| match options.splits_visits {
            Some(true) => it.visits.runs + it.visits.joints(&whole.visits),
            _ => it.visits.runs,
        });
        let is_inside = so_far.visits.is_inside;
        match context.in_step_region {
            None if row.step == Step::NONE => Step::NONE,
            None => Step(row.step.0 - lowest + options.first_step.unwrap_or(lowest)),
            Some(_) if !is_inside && [0, all].contains(&visits) => Step::NONE,
            // What lies between two steps belongs to the later one.
            Some(_) => Step(options.first_step.unwrap_or(1) + visits - u32::from(is_inside)),
        }
    };

    let of_rank = |(rank, whole): (&RankId, &Checker)| {
        (*rank, context.names[whole.node as usize].as_str(), whole.content.finish())
    };
    let filters = context.filters(&wholes)?;
    job.begin(ranks, table.format, wholes.iter().map(of_rank).collect::<Vec<_>>())?;
    let sizes = wholes.values().fold(Sizes::default(), |all, whole| all.with(whole.sizes));
    let part = job.options.part.ranks(ranks);
    let write = |bin: usize| -> Result<u64, ImportError> {
        let own = (bin as u32..ranks).step_by(BINS).map(RankId);
        let open = |rank: RankId| {
            let whole = wholes.get(&rank);
            let regions = FxHashMap::<u32, RegionKey>::default();
            (context.writer(rank, whole), whole, regions, filters.get(&rank).cloned())
        };
        let mut writers: Vec<_> = own.map(|r| part.contains(&r.0).then(|| open(r))).collect();
        let mut events = 0;
        if writers.iter().all(Option::is_none) {
            return Ok(0);
        }
        context.check_bin(
            bin,
            |rank| part.contains(&rank.0),
            |row, parts, so_far| {
                let Some((writer, Some(whole), regions, filter)) =
                    &mut writers[row.rank.index() / BINS]
                else {
                    unreachable!("a rank of this part that has a row has a writer");
                };
                let name = |index: u32| &context.names[index as usize];
                let region =
                    *regions.entry(row.region).or_insert_with(|| writer.region(name(row.region)));
                if row.counter != 0 {
                    writer.count(name(row.counter), 1);
                }
                let (start, end) =
                    (Nanos(row.start_ns), Nanos(row.start_ns + row.length_ns as i64));
                if let Some(left_out @ 1..) = filter.as_mut().map(|filter| filter.apply(parts)) {
                    writer.count(LEFT_OUT, left_out);
                }
                events += 1;
                parts.iter_mut().for_each(|part| sizes.settle(part));
                let step = step(row, so_far, whole);
                let op = so_far.file_polls.op_of(row.op, &whole.file_polls);
                Ok(writer.push(Event { op, region, parts, step, start, end }, job.sink)?)
            },
        )?;
        writers.into_iter().flatten().try_for_each(|(writer, ..)| writer.finish(job.sink))?;
        let share = events as f64 / table.rows as f64 * f64::from(ranks) / part.len() as f64;
        job.advance((share * table.bytes as f64 / 2.0).ceil() as u64, table.bytes);
        Ok(events)
    };
    let events = (0..BINS).into_par_iter().with_max_len(1).map(write).sum::<Result<u64, _>>()?;
    Ok(Imported { ranks, events, records: events })
}

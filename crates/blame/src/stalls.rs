//! `stalls`: what lost time, worst first, each with what `why` says of it.
//!
//! A step's loss is what one replay without the table's delays and slowdowns takes off it. The table
//! lacks a scenario's noise and the time of transfers, so a long step with no more work counts too.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use rayon::prelude::*;
use ripplecast_sim::loss::thresholds::FEWEST;
use ripplecast_sim::loss::{LossTable, PeerGroup, TimeKind};
use ripplecast_tile::{Phase, StepGroup};
use ripplecast_trace::words::{count, counted, time};
use ripplecast_trace::{Nanos, RankId, Step};

use crate::answer::{
    AlikeSteps, CauseKind, Interval, Stall, StallKind, Stalls, StallsQuery, Verdict, Why,
};
use crate::bounds::{Bounds, OTHER_KIND, may_be_high_draws, routine_ns};
use crate::denial::{Claim, Scope};
use crate::diagnose::LEAST_PARTS;
use crate::incident::{Entry, Incident};
use crate::rhythm::notable_ns;
use crate::stats::median_ns;
use crate::why::words;
use crate::{BlameError, Result, Run, Summary};

const DEFAULT_STALLS: u32 = 10;
const MAX_STALLS: u32 = 100;
/// Steps that are so far apart can still be one entry.
const NEAR_STEPS: usize = 3;
/// A node's stalls in so many steps in a row are one entry.
const LASTING_STEPS: usize = 8;
/// A loss of one part in so many of a step counts however widely the steps scatter.
const LARGE_PARTS: i64 = 8;
/// A step has more work if that is one part in so many of its excess.
const MORE_WORK_PARTS: i64 = 16;

/// Something to list.
#[derive(Clone)]
struct Item<'a> {
    what: What<'a>,
    excess_ns: i64,
}

#[derive(Clone)]
enum What<'a> {
    /// With all the steps that it stands for and their losses, in order.
    Step(usize, Vec<(usize, i64)>),
    /// A step's longest wait, and the stall that it stands for.
    Wait(usize, RankId, Incident<'a>),
    Work(Incident<'a>),
}

impl Item<'_> {
    fn step(step: usize, excess_ns: i64) -> Self {
        Self { what: What::Step(step, Vec::new()), excess_ns }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Whose {
    /// The table has no entry for it, as when ranks wait for an output server.
    Program,
    Nobody,
    /// By its place in the plan. Which of a slow node's ranks is worst changes from step to step.
    Node(u32),
}

fn limit(query: &StallsQuery) -> Result<usize> {
    match query.limit.unwrap_or(DEFAULT_STALLS) {
        limit @ ..=MAX_STALLS => Ok(limit as usize),
        _ => Err(BlameError::Invalid(format!(
            "at most {MAX_STALLS} stalls are explained at once; page with offset"
        ))),
    }
}

/// What `explain` says of each item, of which it takes so many at once.
fn explained<'a>(
    items: &[Item<'a>],
    at_once: usize,
    explain: impl Fn(&What<'a>) -> Result<Option<Why>> + Sync,
) -> Result<Vec<Option<Why>>> {
    let shares = items.par_chunks(items.len().div_ceil(at_once).max(1));
    shares.flat_map_iter(|share| share.iter().map(|item| explain(&item.what))).collect()
}

impl Summary {
    /// Gives the page that was asked for with what `explain` says of each item.
    fn list<'a>(
        &self,
        query: &StallsQuery,
        mut items: Vec<Item<'a>>,
        at_once: usize,
        explain: impl Fn(&What<'a>) -> Result<Option<Why>> + Sync,
    ) -> Result<Stalls> {
        items.sort_by_key(|item| Reverse(item.excess_ns));
        let items_from = &items[items.len().min(query.offset.unwrap_or(0) as usize)..];
        let page = &items_from[..items_from.len().min(limit(query)?)];
        let (mut stalls, mut further) = (Vec::new(), Vec::new());
        for (Item { what, excess_ns }, why) in page.iter().zip(explained(page, at_once, explain)?) {
            let Some(why) = why else { continue };
            further.extend(
                words::further_stalls(&self.plan, &why)
                    .map(|stall| format!("In step {}, too, {stall}.", why.step)),
            );
            let Why { step, rank, verdict, origin, candidates, answer, duration_ns, .. } = why;
            let (kind, alike) = match what {
                What::Step(_, alike) => (StallKind::Step, self.alike(alike)),
                What::Wait(..) if rank.is_some() => (StallKind::Wait, None),
                What::Wait(..) | What::Work(_) => (StallKind::Work, None),
            };
            let (excess_ns, duration_ns) = (Nanos(*excess_ns), duration_ns.max(Nanos(*excess_ns)));
            let usual_ns = duration_ns - excess_ns;
            let (why_group, why_step) = match what {
                What::Work(Incident { phase, .. }) if !self.group().phases().contains(phase) => {
                    self.plan
                        .step_of(*phase)
                        .map(|step| (self.plan.group_at(*phase) as u32, step))
                        .unzip()
                }
                _ => (None, None),
            };
            #[rustfmt::skip]
            stalls.push(Stall {
                step, kind, rank, duration_ns, usual_ns, excess_ns, verdict, origin, candidates, answer, alike,
                why_group, why_step,
            });
        }
        let lengths = self.step_indices(query.steps)?.map(|step| self.lengths.value_ns(step));
        let notes = stalls.iter().filter_map(|stall| Some((stall.step, stall.alike?))).map(|(step, alike)| {
            format!(
                "{} from step {} to {} are alike, and are listed as step {step}. They lost {} in all.",
                counted(alike.steps, "long step"), alike.first_step, alike.last_step, time(alike.excess_ns)
            )
        });
        Ok(Stalls {
            notes: further.into_iter().chain(notes).collect(),
            stalls,
            found: items.len() as u32,
            median_step_ns: Nanos(median_ns(lengths)),
            slow_ranks: Vec::new(),
            doubt: None,
        })
    }

    fn alike(&self, steps: &[(usize, i64)]) -> Option<AlikeSteps> {
        let [(first, _), .., (last, _)] = steps else { return None };
        Some(AlikeSteps {
            steps: steps.len() as u32,
            first_step: self.group().steps[*first],
            last_step: self.group().steps[*last],
            excess_ns: Nanos(steps.iter().map(|&(_, ns)| ns).sum()),
        })
    }

    /// The windows of the longest step, which is the most likely to be explained.
    pub fn windows_of_longest(&self) -> Option<Range<u32>> {
        let longest =
            (0..self.group().steps.len()).max_by_key(|&step| self.lengths.value_ns(step))?;
        let phase = self.group().phase_at(longest);
        Some(self.windows_of(&(phase..=phase)))
    }

    /// The long steps of a run that cannot be re-simulated. `reason` stands in for each answer.
    pub fn stalls(&self, query: &StallsQuery, reason: &str) -> Result<Stalls> {
        let long = self.step_indices(query.steps)?.filter(|&step| self.lengths.is_long(step));
        let item = |step| Item::step(step, self.lengths.excess_ns(step));
        self.list(query, long.map(item).collect(), 1, |what| {
            let &What::Step(step, _) = what else { return Ok(None) };
            Ok(Some(Why {
                step: self.group().steps[step],
                duration_ns: Nanos(self.lengths.value_ns(step)),
                verdict: Verdict::Undecided,
                answer: reason.to_owned(),
                ..Why::default()
            }))
        })
    }
}

struct Listing<'a> {
    run: &'a Run,
    table: &'a LossTable,
    bounds: Bounds,
    /// By phase: how much shorter it is in the replay.
    lost_ns: Arc<Vec<i64>>,
    /// That of the median step.
    usual_loss_ns: i64,
    group_ranks: usize,
    items: Vec<Item<'a>>,
    /// Steps that follow each other with like losses, and those losses.
    series: BTreeMap<Whose, Vec<Vec<(usize, i64)>>>,
    /// The long steps that have more work and no loss.
    heavier: Vec<usize>,
    /// What other servers have explained.
    known: &'a [(StallPlace, Why)],
}

/// A step of the run's step group, or one rank's longest wait in it.
pub type StallPlace = (Step, Option<RankId>);

impl Run {
    pub fn stalls(&self, query: &StallsQuery) -> Result<Stalls> {
        self.stalls_knowing(query, &[])
    }

    /// Those that the answer is likely to explain, so that the servers that hold them can do so side by side.
    pub fn stall_places(&self, query: &StallsQuery) -> Result<Vec<StallPlace>> {
        let (limit, steps) = (limit(query)?, self.summary.step_indices(query.steps)?);
        let table = self.entries()?;
        let mut listing = Listing::new(self, &table, steps)?;
        listing.items.sort_by_key(|item| Reverse(item.excess_ns));
        let page = listing.items.iter().skip(query.offset.unwrap_or(0) as usize).take(limit);
        Ok(page.filter_map(|item| listing.place_of(&item.what).ok()).collect())
    }

    pub fn explain_stall(&self, (step, rank): StallPlace) -> Result<Why> {
        let table = self.entries()?;
        self.explain((&table, self.bounds(&table)?), (step, rank, None), false)
    }

    /// The answer, given what [`Self::explain_stall`] says of some places.
    pub fn stalls_knowing(
        &self,
        query: &StallsQuery,
        known: &[(StallPlace, Why)],
    ) -> Result<Stalls> {
        limit(query)?;
        let (summary, steps) = (&*self.summary, self.summary.step_indices(query.steps)?);
        let table = self.entries()?;
        let mut listing = Listing::new(self, &table, steps.clone())?;
        listing.known = known;
        listing.add_others(steps.clone())?;
        let mut found =
            summary.list(query, listing.items.clone(), self.paths_at_once(), |what| {
                listing.explain(what)
            })?;
        found.slow_ranks = summary.always_slow(&table, None);
        let when = if found.slow_ranks.iter().any(|it| it.slow_steps.is_none()) {
            "Throughout"
        } else {
            "For most of"
        };
        let slow = words::always_slow(&summary.plan, &found.slow_ranks)
            .map(|text| format!("{when} the run, {text}."));
        found.notes.splice(..0, slow);
        let claim = if found.found == 0 { Claim::Healthy } else { Claim::Partial };
        found.doubt = self.doubt(&table, &Scope::of_group(summary, query.steps)?, claim)?;
        let heavier = listing.heavier_note(found.doubt.is_some());
        found.notes.extend(found.doubt.iter().map(|doubt| doubt.text.clone()));
        if found.found == 0 && query.steps.is_none() {
            found.notes.extend(self.other_groups_note(&table)?);
        }
        found.notes.extend(heavier);
        found.notes.extend(listing.high_draws_note());
        found.notes.extend(listing.slight_note(steps));
        found.notes.extend(listing.outside_notes().filter(|_| query.steps.is_none()));
        Ok(found)
    }

    /// On the first other step group in whose long steps most ranks took longer than usual. That is no incident.
    fn other_groups_note(&self, table: &LossTable) -> Result<Option<String>> {
        let least_ns = (self.summary.outline.total().0 / LEAST_PARTS).max(1);
        let shared = table.slowdowns.iter().filter(|it| it.ranks > 1 && !it.column.kind.is_call());
        let sums_ns = shared.map(|it| (it.peers, it.excess_ns)).into_grouping_map().sum();
        for (peers, ns) in sums_ns.into_iter().sorted().filter(|it| it.1 >= least_ns) {
            let PeerGroup { ranks, group, has_steps, .. } = &table.peers[peers as usize];
            if *has_steps
                && *group != self.summary.group_index
                && self.of_group(*group).stalled_ns(None, least_ns)? >= least_ns
            {
                return Ok(Some(format!(
                    "In another step group, most of {} took {} longer than usual in all. Ask with `--group {group}`.",
                    ripplecast_trace::words::ranks(ranks.iter().map(|it| it.0)),
                    time(Nanos(ns))
                )));
            }
        }
        Ok(None)
    }

    /// The steps that an entry of `stalls` is about, or stands for.
    pub(crate) fn stalled_steps(&self) -> Result<BTreeSet<usize>> {
        let table = self.entries()?;
        Ok(Listing::new(self, &table, 0..self.summary.group().steps.len())?.listed_steps())
    }

    /// What the entries of `stalls` come to in some steps that are longer than usual, if those are long by at
    /// least some time in all. Otherwise it is zero, and costs no replay.
    fn stalled_ns(&self, steps: Option<Interval>, least_ns: i64) -> Result<i64> {
        let long = self.long_stalled_steps(steps, least_ns)?;
        Ok(long.into_iter().map(|step| self.summary.lengths.excess_ns(step)).sum())
    }

    /// What is left of that in a replay without the table's delays and slowdowns, and is not made up for by the
    /// steps that follow. What the replay takes off is in the run's lost time, unless slack absorbed it.
    pub(crate) fn unexplained_in_steps_ns(
        &self,
        steps: Option<Interval>,
        least_ns: i64,
    ) -> Result<i64> {
        let long = self.long_stalled_steps(steps, least_ns)?;
        if long.is_empty() {
            return Ok(0);
        }
        let (summary, lost_ns) = (&self.summary, self.lost_by_phase()?);
        let end = summary.step_indices(steps)?.end;
        let left_ns = |step: usize| {
            summary.lengths.excess_ns(step) - lost_ns[summary.group().phase_at(step).index()]
        };
        let each_ns = long.into_iter().map(|step| {
            let made_up_ns = (step + 1..end).map(left_ns).take_while(|&ns| ns < 0).sum::<i64>();
            (left_ns(step) + made_up_ns).max(0)
        });
        Ok(each_ns.sum())
    }

    /// What that replay takes off the group's long steps, if those are long by at least some time in all.
    pub(crate) fn lost_in_long_steps_ns(&self, least_ns: i64) -> Result<i64> {
        let (summary, long) = (&self.summary, self.long_stalled_steps(None, least_ns)?);
        let lost_ns = |step: usize| {
            let replayed_ns = self.lost_by_phase()?[summary.group().phase_at(step).index()];
            Ok(replayed_ns.min(summary.lengths.excess_ns(step)).max(0))
        };
        long.into_iter().map(lost_ns).sum()
    }

    fn long_stalled_steps(&self, steps: Option<Interval>, least_ns: i64) -> Result<Vec<usize>> {
        let (lengths, steps) = (&self.summary.lengths, self.summary.step_indices(steps)?);
        let long = steps.clone().filter(|&step| lengths.loses(step));
        if long.map(|step| lengths.excess_ns(step)).sum::<i64>() < least_ns {
            return Ok(Vec::new());
        }
        let table = self.entries()?;
        let listed = Listing::new(self, &table, steps)?.listed_steps();
        // Calls that only some steps have, such as output, may be all that makes those long.
        let among_like_ns = self.summary.excess_among_like_ns(&table, |it| it.kind.is_call());
        let count = |step: &usize| among_like_ns.contains_key(step).then_some(*step);
        let has_rhythm = listed.iter().filter_map(count).count() >= FEWEST;
        let is_unusual = |step: &usize| {
            !has_rhythm
                || among_like_ns.get(step).is_none_or(|&ns| {
                    ns >= lengths.scatter_ns.max(crate::rhythm::least_ns(lengths.usual_ns))
                })
        };
        let unusual = listed.iter().copied().filter(|it| is_unusual(it) && lengths.loses(*it));
        match unusual.clone().max_by_key(|&it| lengths.value_ns(it)) {
            Some(step) if !self.waits_for_another_model(step)? => Ok(unusual.collect()),
            _ => Ok(Vec::new()),
        }
    }

    /// Whether a step is long for the ordinary work of another group that steps, whose own steps show what it loses.
    fn waits_for_another_model(&self, step: usize) -> Result<bool> {
        let (plan, group) = (&self.summary.plan, self.summary.group());
        let is_other = |it: &StepGroup| it != group && it.steps.len() >= FEWEST;
        if !plan.groups.iter().any(is_other) {
            return Ok(false);
        }
        let why = self.explain_stall((group.steps[step], None))?;
        let theirs = why
            .causes
            .iter()
            .filter(|it| it.kind == CauseKind::Bottleneck && is_other(plan.group_of(it.rank)));
        Ok(why.origin.is_none()
            && 4 * theirs.map(|it| it.excess_ns.0).sum::<i64>() >= 3 * why.excess_ns.0)
    }
}

impl<'a> Listing<'a> {
    /// With the steps and waits.
    fn new(run: &'a Run, table: &'a LossTable, steps: Range<usize>) -> Result<Self> {
        let (bounds, lost_ns) = (run.bounds(table)?, run.lost_by_phase()?);
        let group = run.summary.group();
        let mut listing = Self {
            run,
            table,
            bounds,
            usual_loss_ns: median_ns(
                (0..group.steps.len()).map(|it| lost_ns[group.phase_at(it).index()]),
            ),
            lost_ns,
            group_ranks: run.summary.plan.group_ranks(run.summary.group_index).count(),
            items: Vec::new(),
            series: BTreeMap::new(),
            heavier: Vec::new(),
            known: &[],
        };
        let (summary, all) = (&run.summary, 0..run.summary.group().steps.len());
        // Only delays that move from rank to rank are routine, and not what all ranks lose.
        let routine_ns = routine_ns(all.clone().map(|step| listing.lost_in(step)).collect())
            .min(FEWEST as i64 * bounds.routine_ns);
        let waits =
            all.map(|step| summary.outline.phases[summary.group().phase_at(step).index()].longest);
        let usual_wait_ns = median_ns(waits.map(|wait| wait.length.0));
        if listing.has_steps(summary.group_index) {
            for step in steps {
                listing.add_step(step, routine_ns, usual_wait_ns)?;
            }
            listing.add_series();
            listing.drop_high_draws();
        }
        Ok(listing)
    }

    fn has_steps(&self, group: usize) -> bool {
        let first = self.run.summary.plan.group_ranks(group).next();
        first.is_some_and(|rank| self.table.peers_of(rank).has_steps)
    }

    fn lost_by_group(&self) -> i64 {
        let phases = self.run.summary.group().phases();
        self.lost_ns[phases.start().index()..=phases.end().index()].iter().sum()
    }

    fn lost_in(&self, step: usize) -> i64 {
        self.lost_ns[self.run.summary.group().phase_at(step).index()]
    }

    /// Whether most ranks compute longer in several steps in a row, each of which loses time. Such steps
    /// may be so many that they set the usual length.
    fn is_in_slow_stretch(&self, step: usize) -> bool {
        let (group, least_ns) = (self.run.summary.group(), self.bounds.notable_ns);
        let is_slowed = |step: &usize| {
            let slowdowns = self.table.slowdowns_in(group.phase_at(*step));
            let shared = slowdowns.filter(|it| it.ranks > 1 && it.column.kind == TimeKind::Compute);
            shared.map(|it| it.excess_ns).sum::<i64>().min(self.lost_in(*step)) >= least_ns
        };
        let later = (step..group.steps.len()).take(FEWEST).take_while(is_slowed).count();
        later > 0 && later + (0..step).rev().take(FEWEST).take_while(is_slowed).count() >= FEWEST
    }

    fn add_step(&mut self, step: usize, routine_ns: i64, usual_wait_ns: i64) -> Result<()> {
        let (summary, table) = (&*self.run.summary, self.table);
        let (bounds, phase) = (self.bounds.in_step(summary, step), summary.group().phase_at(step));
        let (replayed_ns, excess_ns) = (self.lost_in(step), summary.lengths.excess_ns(step));
        let bound_ns = summary.lengths.bound_ns(step, bounds.notable_ns);
        let (is_long, wait) =
            (excess_ns >= bound_ns, summary.outline.phases[phase.index()].longest);
        let (waited_ns, least_wait_ns) =
            (wait.length.0 - usual_wait_ns, notable_ns(summary.lengths.usual_ns));
        if !is_long
            && replayed_ns < bounds.notable_ns
            && 2 * waited_ns < least_wait_ns
            && self.run.lengthened_ns(step, bounds.notable_ns)?.is_none()
        {
            self.add_doubted(phase);
            return Ok(());
        }
        let incidents = Incident::all_in(table, phase);
        let mut stall = None;
        for incident in &incidents {
            if !incident.is_network(self.run, table) && !incident.is_cleared(self.run)? {
                stall = Some(incident);
                break;
            }
        }
        let stall_ns = stall.map_or(0, Incident::size_ns);
        let shared_ns = Entry::all_in(table, phase).map(Entry::excess_ns).sum::<i64>() - stall_ns;
        // What each rank of a pipeline loses adds up along it.
        let adds_up = shared_ns > stall_ns && 2 * replayed_ns >= summary.lengths.value_ns(step);
        // Where ranks seldom meet, a stall also changes which of them is last in other steps.
        let is_its_own = 4 * stall_ns >= replayed_ns
            && !stall.is_some_and(|it| {
                it.may_be_late_poll(table) || it.entries[0].is_marginal(table, stall_ns)
            })
            && bounds.is_beyond(bounds.routine_ns, stall_ns.max(replayed_ns))
            || (4 * shared_ns >= replayed_ns || adds_up)
                && (replayed_ns >= (2 * bound_ns).min(summary.lengths.usual_ns / LARGE_PARTS)
                    || (least_wait_ns..=2 * excess_ns).contains(&replayed_ns)
                    || self.is_in_slow_stretch(step))
            // Its length and the replay agree on a loss in calls that most steps lack.
            || 4 * (stall_ns + shared_ns) >= replayed_ns
                && stall.is_none_or(Incident::is_in_calls)
                && replayed_ns.min(excess_ns) >= 2 * bounds.notable_ns.max(self.usual_loss_ns);
        let is_lost = bounds.is_beyond(routine_ns, replayed_ns) && (is_long || is_its_own);
        // What only a few ranks do more of holds the others up.
        let is_of_most = |ranks: u32| 2 * ranks as usize >= self.group_ranks;
        let more_ns = || {
            summary
                .more_work_ns(table, step)
                .iter()
                .filter(|it| is_of_most(it.0.ranks))
                .map(|it| it.1)
                .sum::<i64>()
        };
        let is_heavier = is_long
            && MORE_WORK_PARTS * more_ns() >= excess_ns
            && (is_lost || 2 * shared_ns < excess_ns)
            && !self.run.flights_prove(phase, excess_ns)?;
        // The first step also holds a pipeline's fill, and some step of many is the longest by a little.
        let is_plain = is_long
            && !is_heavier
            && (step > 0 && 2 * excess_ns >= 3 * bound_ns || 2 * stall_ns >= excess_ns);
        let lost_ns = if is_plain && (!is_lost || excess_ns > 2 * replayed_ns) {
            excess_ns
        } else if is_lost {
            replayed_ns
        } else if self.run.lengthened_ns(step, bounds.notable_ns.max(excess_ns / 2))?.is_some() {
            excess_ns
        } else {
            self.heavier.extend(is_heavier.then_some(step));
            // It cost no step anything, so it must be more than any machine's hiccup.
            let is_absorbed = stall_ns >= least_wait_ns
                && bounds.is_beyond(bounds.routine_ns, stall_ns)
                && waited_ns >= stall_ns / 2
                && 2 * self.lost_in(step + 1) < stall_ns;
            let Some(stall) = stall.filter(|_| is_absorbed) else {
                self.add_doubted(phase);
                return Ok(());
            };
            if waited_ns >= 2 * stall_ns {
                // The step's longest wait is for something else, and may hide the one for this stall.
                match stall_ns >= summary.lengths.usual_ns / 2 && !stall.may_be_waiting() {
                    true => self
                        .items
                        .push(Item { what: What::Work(stall.clone()), excess_ns: stall_ns }),
                    false => self.add_doubted(phase),
                }
                return Ok(());
            }
            let excess_ns = stall_ns.min(waited_ns);
            self.items.push(Item { what: What::Wait(step, wait.rank, stall.clone()), excess_ns });
            return Ok(());
        };
        // A stall of an earlier step may be what made it long, and so may a detour.
        let is_shared = self.run.replayer.scenario().jitter.is_empty()
            && (shared_ns > stall_ns || 2 * replayed_ns < lost_ns);
        let node = |rank: RankId| Whose::Node(summary.plan.rank_node[rank.index()]);
        match stall.filter(|_| 4 * stall_ns >= lost_ns).and_then(|stall| stall.rank) {
            Some(rank) => {
                // Which of several ranks with like delays is worst changes from step to step.
                let alike = incidents.iter().take_while(|it| 2 * it.size_ns() >= stall_ns);
                let lasts = |whose: &Whose| {
                    let latest = self.series.get(whose).and_then(|all| all.last()?.last());
                    latest.is_some_and(|&(last, _)| last + 1 == step)
                };
                let whose = alike.filter_map(|it| it.rank.map(node)).find(lasts);
                self.fold(whose.unwrap_or(node(rank)), step, lost_ns)
            }
            None if is_shared && 4 * shared_ns < lost_ns => {
                self.fold(Whose::Program, step, lost_ns)
            }
            None if is_shared => self.fold(Whose::Nobody, step, lost_ns),
            None if lost_ns >= self.bounds.notable_ns => self.items.push(Item::step(step, lost_ns)),
            None => {}
        }
        Ok(())
    }

    /// Lists a step's largest stall by its measured excess, if a replay cannot show that it cost nothing
    /// and no later step shows what it cost.
    fn add_doubted(&mut self, phase: Phase) {
        let (summary, table, bounds) = (&self.run.summary, self.table, self.bounds);
        let is_doubted = |rank: RankId, ns: i64| {
            bounds.is_beyond(bounds.routine_ns, ns)
                && 2 * self.lost_ns[phase.index() + 1] < ns
                && summary.gain_doubt(table, rank).is_some()
        };
        if table
            .delays_in(phase)
            .any(|it| !it.column.kind.is_call() && is_doubted(it.rank, it.step_ns()))
        {
            let stall = Incident::all_in(table, phase).into_iter().find(|it| !it.may_be_waiting());
            let stall = stall.filter(|it| {
                it.needs_no_gain(summary, table)
                    && !it.entries[0].is_marginal(table, it.size_ns())
                    && it.rank.is_some_and(|rank| is_doubted(rank, it.size_ns()))
            });
            self.items
                .extend(stall.map(|it| Item { excess_ns: it.size_ns(), what: What::Work(it) }));
        }
    }

    /// Adds a step to the latest series of its like, or begins one.
    fn fold(&mut self, whose: Whose, step: usize, lost_ns: i64) {
        let goes_on = |series: &&mut Vec<(usize, i64)>| {
            let (last, last_ns) = series[series.len() - 1];
            let near = match whose {
                Whose::Program => usize::MAX,
                Whose::Nobody => NEAR_STEPS.max(series.len() / 2),
                Whose::Node(_) => 1 + series.len() / LASTING_STEPS,
            };
            step - last <= near
                && (lost_ns.max(last_ns) as f64) < OTHER_KIND * lost_ns.min(last_ns) as f64
        };
        // The first steps of a drift may be long before the table has it.
        let unbooked = self.series.entry(Whose::Program).or_default();
        let onset = unbooked.pop_if(|it| whose == Whose::Nobody && it[0].0 + it.len() == step);
        let all = self.series.entry(whose).or_default();
        all.extend(onset);
        match all.iter_mut().rev().take(NEAR_STEPS).find(goes_on) {
            Some(series) => series.push((step, lost_ns)),
            None => all.push(vec![(step, lost_ns)]),
        }
    }

    /// Lists each series as its worst step, if all its steps add up to more than any machine's hiccup.
    /// A few stalls in a row are listed one by one.
    fn add_series(&mut self) {
        let (lengths, least_ns) = (&self.run.summary.lengths, self.bounds.notable_ns);
        for (whose, all) in std::mem::take(&mut self.series) {
            for series in all {
                let &(worst, excess_ns) =
                    series.iter().max_by_key(|&&(_, ns)| ns).expect("it has a step");
                let (sum_ns, longer_ns) =
                    (series.iter().map(|&(_, ns)| ns).sum::<i64>(), lengths.excess_ns(worst));
                // A step that is long, and shorter in the replay, is no chance peak of the scatter.
                let is_confirmed =
                    longer_ns >= lengths.scatter_ns && 2 * self.lost_in(worst) >= longer_ns;
                let chance_ns =
                    if is_confirmed { least_ns } else { least_ns.max(lengths.scatter_ns) };
                let shared_ns = (3 * chance_ns / 2).min(notable_ns(lengths.usual_ns));
                if matches!(whose, Whose::Node(_)) && series.len() < LASTING_STEPS {
                    let notable = series.into_iter().filter(|&(_, ns)| ns >= least_ns);
                    self.items.extend(notable.map(|(step, ns)| Item::step(step, ns)));
                } else if sum_ns.max(longer_ns.min(2 * excess_ns)) >= shared_ns {
                    self.items.push(Item { what: What::Step(worst, series), excess_ns });
                }
            }
        }
    }

    /// Beside a far larger loss, what may be a rank's scatter goes into the note on slight steps.
    fn drop_high_draws(&mut self) {
        let mut items = std::mem::take(&mut self.items);
        let most_ns = items.iter().map(|item| item.excess_ns).fold(0, i64::max);
        items.retain(|item| {
            OTHER_KIND * item.excess_ns as f64 > most_ns as f64 || self.drew_high(item).is_none()
        });
        self.items = items;
    }

    /// The rank of an entry that may be only its scatter.
    fn drew_high(&self, item: &Item) -> Option<RankId> {
        let What::Step(step, _) = item.what else { return None };
        let delays = self.table.delays_in(self.run.summary.group().phase_at(step));
        let largest = delays.max_by_key(|it| it.step_ns())?;
        (2 * largest.step_ns() >= item.excess_ns && may_be_high_draws(self.table, largest))
            .then_some(largest.rank)
    }

    /// A slight fault and a few high draws in a row give the same rows.
    fn high_draws_note(&self) -> Option<String> {
        let ranks = BTreeSet::from_iter(self.items.iter().filter_map(|it| self.drew_high(it)));
        (!ranks.is_empty()).then(|| {
            format!(
                "The excess of {} only just passes the ranks' scatter: it is a slight fault, or a few high draws \
                 in a row.",
                ripplecast_trace::words::ranks(ranks.iter().map(|rank| rank.0))
            )
        })
    }

    /// Adds the incidents that lie in no step of the group, unless a listed step began with them.
    fn add_others(&mut self, steps: Range<usize>) -> Result<()> {
        let (summary, table) = (&*self.run.summary, self.table);
        let are_all = steps.len() == summary.group().steps.len();
        let span_ns = match are_all {
            true => i64::MIN..i64::MAX,
            false => summary.span_ns(
                &(summary.group().phase_at(steps.start)..=summary.group().phase_at(steps.end - 1)),
            ),
        };
        let is_listed = |phase: &Phase| {
            self.has_steps(summary.group_index) && summary.group().step_index(*phase).is_some()
        };
        let phases = summary.plan.all_phases().filter(|phase| !is_listed(phase));
        let is_meanwhile = |phase: &Phase| {
            let (own_ns, group) = (
                summary.span_ns(&(*phase..=*phase)),
                &summary.plan.groups[summary.plan.group_at(*phase)],
            );
            own_ns.start < span_ns.end && own_ns.end >= span_ns.start
                || group.step_index(*phase).is_some_and(|step| steps.contains(&step))
        };
        let mut others = Vec::new();
        for incident in phases.filter(is_meanwhile).flat_map(|phase| Incident::all_in(table, phase))
        {
            others.extend(self.is_stall(&incident)?.then_some(incident));
        }
        if !are_all {
            // A rank without steps has one phase for the whole run.
            for incident in std::mem::take(&mut others) {
                let step = self.run.step_beside(table, &incident)?;
                others.extend(step.is_some_and(|step| steps.contains(&step)).then_some(incident));
            }
        }
        if others.is_empty() || summary.group().steps.is_empty() {
            return Ok(());
        }
        // Only a step that has no such loss of its own can have begun with one.
        let mut echoes = self.items.clone();
        echoes.retain(|item| match item.what {
            What::Step(step, _) => Incident::all_in(table, summary.group().phase_at(step))
                .first()
                .is_none_or(|it| it.is_in_calls() || 2 * it.size_ns() < item.excess_ns),
            _ => false,
        });
        echoes.sort_by_key(|item| Reverse(item.excess_ns));
        let worst = &echoes[..echoes.len().min(DEFAULT_STALLS as usize)];
        let answers = explained(worst, self.run.paths_at_once(), |what| self.explain(what))?;
        for origin in answers.into_iter().filter_map(|why| why?.origin) {
            let has_more = echoes.len() > DEFAULT_STALLS as usize;
            others.retain(|it| {
                let is_named = it.rank.is_some_and(|rank| {
                    rank == origin.rank || origin.companion_ranks.contains(&rank)
                });
                !(is_named && (has_more || summary.plan.step_of(it.phase) == origin.step))
            });
        }
        // Ranks that stall alike in one step share an entry.
        others.dedup_by(|next, it| {
            next.phase == it.phase
                && next.entries[0].column() == it.entries[0].column()
                && self.has_steps(summary.plan.group_at(it.phase))
                && 2 * next.size_ns() >= it.size_ns()
        });
        self.items.extend(
            others
                .into_iter()
                .map(|incident| Item { excess_ns: incident.size_ns(), what: What::Work(incident) }),
        );
        Ok(())
    }

    /// Whether an incident outside the group's steps is notable, and cost its own group time.
    fn is_stall(&self, incident: &Incident) -> Result<bool> {
        let (plan, phase, size_ns) = (&self.run.summary.plan, incident.phase, incident.size_ns());
        let Some(peers) = incident.rank.map(|rank| self.table.peers_of(rank)) else {
            return Ok(false);
        };
        let (group, is_away) =
            (&plan.groups[plan.group_at(phase)], incident.entries[0].column().kind.is_away());
        let is_in_step = group.step_index(phase).is_some();
        let later = phase.index()..=(phase.index() + 1).min(group.shut_down().index());
        let lost_ns = self.lost_ns[later].iter().map(|&ns| ns.max(0)).sum::<i64>();
        // Beside a far larger loss, the replay does not show what a slight one cost.
        let has_cost =
            4 * lost_ns.min(if peers.has_steps { i64::MAX } else { self.lost_by_group() })
                >= size_ns
                && (lost_ns <= 8 * size_ns && incident.is_clear(self.table)
                    || size_ns >= notable_ns(peers.step_ns));
        let least_ns = match self.run.summary.lengths.usual_step {
            Some(_) => self.bounds.notable_ns,
            None => peers.least_ns,
        };
        // Without steps, nothing shows whether other ranks' messages held up a call at that time.
        let may_have_queued = !peers.has_steps && 2 * size_ns < self.run.summary.lengths.usual_ns;
        let lengths = &self.run.summary.of_group(plan.group_at(phase)).lengths;
        let is_late_poll = (incident.may_be_late_poll(self.table) || incident.may_be_a_pause())
            && group.step_index(phase).is_some_and(|step| !lengths.is_long(step));
        // Start-up and shut-down have no like, so only a record tells a stall there from reading input.
        Ok(size_ns >= least_ns
            && (is_away
                || (is_in_step || group.steps.is_empty() || peers.master.is_some())
                    && !incident.is_network(self.run, self.table)
                    && !is_late_poll
                    && !(incident.is_in_calls() && (plan.clocks_are_estimated || may_have_queued))
                    && (has_cost
                        || peers.master.is_some()
                        || group.steps == self.run.summary.group().steps
                            && peers.has_steps
                            && plan
                                .are_linked(plan.group_at(phase), self.run.summary.group_index))
                    && !incident.is_cleared(self.run)?))
    }

    /// The error is an incident that lies in no step of the group.
    fn place_of<'w>(
        &self,
        what: &'w What<'a>,
    ) -> std::result::Result<StallPlace, &'w Incident<'a>> {
        let steps = &self.run.summary.group().steps;
        match what {
            What::Step(step, _) => Ok((steps[*step], None)),
            What::Wait(step, rank, _) => Ok((steps[*step], Some(*rank))),
            What::Work(incident) => Err(incident),
        }
    }

    fn explain(&self, what: &What<'a>) -> Result<Option<Why>> {
        let losses = (self.table, self.bounds);
        let why = match self.place_of(what) {
            Err(incident) => return self.run.explain_incident(losses, incident),
            Ok(place) => match self.known.iter().find(|known| known.0 == place) {
                Some((_, why)) => why.clone(),
                None => self.run.explain(losses, (place.0, place.1, None), false)?,
            },
        };
        match (what, &why.origin) {
            // The longest wait may lie in the wave of an earlier stall.
            (What::Wait(.., stall), Some(origin))
                if origin.step != Some(why.step) && Some(origin.rank) != stall.rank =>
            {
                self.run.explain_incident(losses, stall)
            }
            _ => Ok(Some(why)),
        }
    }

    fn listed_steps(&self) -> BTreeSet<usize> {
        let mut steps = BTreeSet::new();
        for item in &self.items {
            if let What::Step(step, alike) = &item.what {
                steps.extend(alike.iter().map(|&(step, _)| step).chain([*step]));
            }
        }
        steps
    }

    /// On the other steps that `why` would call long. The first may hold a pipeline's fill.
    fn slight_note(&self, steps: Range<usize>) -> Option<String> {
        let (summary, listed) = (&*self.run.summary, self.listed_steps());
        let excess_ns = |step: &usize| summary.lengths.excess_ns(*step);
        let slight = Vec::from_iter(steps.filter(|step| {
            let least_ns = self.bounds.when_asked(summary, *step).notable_ns;
            *step > 0
                && excess_ns(step) >= summary.lengths.bound_ns(*step, least_ns)
                && !listed.contains(step)
                && self.heavier.binary_search(step).is_err()
        }));
        let worst = slight
            .iter()
            .copied()
            .max_by_key(excess_ns)
            .filter(|_| self.has_steps(summary.group_index))?;
        Some(format!(
            "Too slight to list: {} longer than usual, by {} in all. The longest is step {}, by {}.",
            counted(slight.len() as u64, "step"),
            time(Nanos(slight.iter().map(excess_ns).sum())),
            summary.group().steps[worst],
            time(Nanos(excess_ns(&worst)))
        ))
    }

    /// `is_doubted` says that the work may have turned slow after its first times.
    fn heavier_note(&self, is_doubted: bool) -> Option<String> {
        let summary = &self.run.summary;
        let worst = *self.heavier.iter().max_by_key(|&&step| summary.lengths.excess_ns(step))?;
        let more = summary.more_work_ns(self.table, worst).into_iter().max_by_key(|&(_, ns)| ns)?;
        let region = words::in_region(summary.region_name(more.0.column.region));
        let step = summary.group().steps[worst];
        Some(match self.heavier.len() {
            steps if is_doubted => format!(
                "Not listed: {} with work that the usual step has less of. The longest is step {step}, with such \
                 work{region}.",
                counted(steps as u64, "long step")
            ),
            1 => format!(
                "Step {step} is long because it has more work{region}, so it is not listed."
            ),
            steps => format!(
                "{} long steps have more work, so they are not listed. The longest is step {step}, which has more work{region}.",
                count(steps as u64)
            ),
        })
    }

    /// On compute in start-up and shut-down that held the job up for longer than a step.
    fn outside_notes(&self) -> impl Iterator<Item = String> {
        let (summary, group) = (&self.run.summary, self.run.summary.group());
        let least_ns = summary.lengths.usual_ns.max(summary.outline.total().0 / 20);
        let ends = [
            (group.start_up, "Before the first step", "reading input"),
            (group.shut_down(), "After the last step", "final output"),
        ];
        ends.into_iter().filter(|_| !group.steps.is_empty()).filter_map(move |(phase, when, example)| {
            let delays = self.table.delays_in(phase).filter(|delay| delay.column.kind == TimeKind::Compute);
            let most = delays.max_by_key(|delay| delay.excess_ns).filter(|delay| delay.excess_ns > least_ns)?;
            Some(format!(
                "{when}, rank {} computed {} longer than its peers. The trace cannot tell whether it \
                 stalled, or did work of its own such as {example}.",
                most.rank,
                time(Nanos(most.excess_ns))
            ))
        })
    }
}

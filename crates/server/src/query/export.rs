//! Streams a run's timeline as a file: the events of the trace's chunks, at the run's times.
//!
//! It holds one batch of times and a few chunks, and goes no faster than its client reads.

use std::collections::BTreeMap;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use ripplecast_api::queries::{
    ChainEntry, ExportFormat, ExportQuery, Interval, Intervals, StallsQuery, WhyQuery,
};
use ripplecast_api::{ApiError, RunId};
use ripplecast_blame::{BlameError, Retimed, Run, Summary, Timed};
use ripplecast_formats::export::{
    Arrow, Context, Format, Pairing, TimelineWriter, table_bytes, writer,
};
use ripplecast_graph::Finding;
use ripplecast_store::SealedTrace;
use ripplecast_tile::{GraphPlan, Label, Phase};
use ripplecast_trace::setup::{KEPT_RANKS, OVERLAPPING_CALLS};
use ripplecast_trace::{Chunk, ChunkBody, Event, Nanos, Op, RankId, RegionKey, Step, host};

use super::ask;
use super::changed::{ChangedRank, Row};
use super::chunks::seek;
use super::opened::Opened;
use crate::{Server, build};

const BATCH_ENTRIES: u64 = 6_000_000;
/// How many ranks' first chunks, and how many of one rank's further chunks, are read ahead.
const CHUNKS_AHEAD: u32 = 32;

/// A bad request fails at once. A later failure is the stream's last item.
pub async fn export(
    server: &Arc<Server>,
    run: RunId,
    mut query: ExportQuery,
) -> Result<impl Stream<Item = Result<Bytes, ApiError>> + Send + 'static + use<>, ApiError> {
    let opened = Arc::new(Opened::new(server, run).await?);
    opened.detail.clone()?;
    let summary = &opened.summary;
    if query.format == ExportFormat::Hostfile {
        return Ok(stream::iter([Ok(hostfile(&summary.plan, &query)?)]).left_stream());
    }
    let only_chain = query.only_chain == Some(true);
    let chain = match (only_chain || query.format == ExportFormat::Perfetto, query.chain_step) {
        (true, _) => chain(server, run, &query).await?,
        (false, Some(step)) => summary.phase(step).map(|_| Vec::new()).map_err(opened.failure())?,
        (false, None) => Vec::new(),
    };
    if only_chain {
        narrow_to(&chain, &mut query)?;
    }
    let phases = summary.phases_in_all_groups(query.steps).map_err(opened.failure())?;
    let ranks = ranks_of(summary, query.ranks.as_ref()).map_err(opened.failure())?;
    let format = match query.format {
        ExportFormat::Csv => Format::Csv,
        ExportFormat::Parquet => Format::Parquet,
        ExportFormat::Perfetto => Format::Perfetto,
        ExportFormat::Goal if ranks.len() == summary.plan.ranks() as usize => Format::Goal,
        ExportFormat::Goal | ExportFormat::Hostfile => {
            return Err(ApiError::invalid("a GOAL schedule needs every rank")
                .cure("leave out --ranks and --chain"));
        }
    };
    let trace = server.open_trace(&opened.trace).await?;
    let events = summary.events_in(summary.windows_of_any(&phases));
    let bytes =
        events.min(BATCH_ENTRIES) * 2 * size_of::<Timed>() as u64 + table_bytes(format, events);

    let request = format!("{run} {query:?}");
    let write = move |opened: &Opened, run: &Run, out| {
        let export = Export { opened, run, trace, phases, ranks };
        let mut context = export.context(format, &query, &chain)?;
        let is_table = matches!(format, Format::Csv | Format::Parquet);
        let kept_ranks = if is_table { export.kept_ranks()? } else { Vec::new() };
        context.kept_ranks = kept_ranks.iter().map(|&(rank, _)| rank).collect();
        let mut writer = writer(format, context, out).map_err(unwritten)?;
        export.write_kept(&mut *writer, &kept_ranks).map_err(unwritten)?;
        export.write(writer, format)
    };
    Ok(opened.stream(request, bytes, write).await?.right_stream())
}

fn hostfile(plan: &GraphPlan, query: &ExportQuery) -> Result<Bytes, ApiError> {
    if *query != (ExportQuery { format: query.format, ..ExportQuery::default() }) {
        let refusal = ApiError::invalid("a host file has every rank, and no steps");
        return Err(refusal.cure("leave out --ranks, --steps and --chain"));
    }
    let hosts = (0..plan.ranks()).map(|rank| host::split(&plan.node_of(RankId(rank)).host).0);
    Ok(String::from_iter(hosts.flat_map(|host| [host, "\n"])).into())
}

/// The chain of waits that the query names, victim first. Empty if there is none.
async fn chain(
    server: &Arc<Server>,
    run: RunId,
    query: &ExportQuery,
) -> Result<Vec<ChainEntry>, ApiError> {
    let &ExportQuery { steps, chain_step, chain_rank, chain_group: group, .. } = query;
    let asked = match (chain_step, chain_rank) {
        (Some(step), rank) => Some(WhyQuery { step, rank, group, ..WhyQuery::default() }),
        (None, Some(_)) => return Err(ApiError::invalid("`chain_rank` needs `chain_step`")),
        (None, None) => {
            let worst =
                ask(server, run, StallsQuery { steps, group, offset: None, limit: Some(1) })
                    .await?;
            worst.body.stalls.first().map(|stall| stall.why(group))
        }
    };
    let Some(why) = asked else { return Ok(Vec::new()) };
    Ok(ask(server, run, why).await?.body.chain)
}

fn narrow_to(chain: &[ChainEntry], query: &mut ExportQuery) -> Result<(), ApiError> {
    if chain.is_empty() {
        let cure = "`ripplecast stalls` lists the steps that have one";
        return Err(ApiError::invalid("there is no chain of waits to export").cure(cure));
    }
    let ranks = chain.iter().map(|entry| Interval { first: entry.rank.0, last: entry.rank.0 });
    query.ranks.get_or_insert_with(|| Intervals(ranks.collect()));
    // No range of steps holds start-up or shut-down.
    let steps =
        Option::<Vec<_>>::from_iter(chain.iter().map(|entry| entry.step)).unwrap_or_default();
    let ends = steps.iter().min().zip(steps.iter().max());
    query.steps =
        query.steps.or(ends.map(|(first, last)| Interval { first: first.0, last: last.0 }));
    Ok(())
}

/// Ascending, and each once.
fn ranks_of(summary: &Summary, wanted: Option<&Intervals>) -> Result<Vec<u32>, BlameError> {
    let mut intervals = wanted.map_or(vec![Interval::ALL], |wanted| wanted.0.clone());
    intervals.sort_unstable_by_key(|interval| interval.first);
    let mut ranks = Vec::<u32>::new();
    for interval in intervals {
        let Range { start, end } = summary.ranks(Some(interval))?;
        ranks.extend(ranks.last().map_or(start, |last| start.max(last + 1))..end);
    }
    Ok(ranks)
}

fn unwritten(error: io::Error) -> ApiError {
    ApiError::internal(format!("the export stopped: {error}"))
}

struct Export<'a> {
    opened: &'a Opened,
    run: &'a Run,
    trace: SealedTrace,
    phases: Vec<RangeInclusive<Phase>>,
    /// Ascending.
    ranks: Vec<u32>,
}

impl Export<'_> {
    fn context(
        &self,
        format: Format,
        query: &ExportQuery,
        chain: &[ChainEntry],
    ) -> Result<Context, ApiError> {
        let plan = &self.run.summary.plan;
        let regions =
            plan.regions.iter().map(|region| (RegionKey::of(&region.path), region.path.clone()));
        let mut context = Context {
            ranks: plan.ranks(),
            origin: plan.origin,
            overlaps: self.counted(OVERLAPPING_CALLS),
            regions: regions.collect(),
            ..Context::default()
        };
        match format {
            Format::Goal => self.learn_messages(&mut context, query)?,
            Format::Perfetto => context.chain = self.arrows(chain),
            Format::Csv | Format::Parquet => context.is_continued = self.is_continued()?,
        }
        Ok(context)
    }

    fn arrows(&self, chain: &[ChainEntry]) -> Vec<Arrow> {
        let origin = self.run.summary.plan.origin;
        let arrows = chain.windows(2).filter_map(|pair| {
            let (from, to, sent) = (pair[1].rank, pair[0].rank, pair[1].released_ns? + origin);
            let shown = [from, to].iter().all(|rank| self.ranks.binary_search(&rank.0).is_ok());
            shown.then_some(Arrow { from, sent, to, received: pair[0].end_ns + origin })
        });
        arrows.rev().collect()
    }

    /// A schedule cannot end while it has a message or collective with only one side.
    fn learn_messages(&self, context: &mut Context, query: &ExportQuery) -> Result<(), ApiError> {
        let is_whole = query.steps.is_none()
            && build::summary(&self.opened.trace)
                .is_some_and(|own| own.partial.is_none() && own.health.unmatched == 0);
        let events = (!is_whole).then(|| self.events_in(self.phases.clone())).transpose()?;
        let mut pairing = events.map(Pairing::new);
        self.decode_each(self.trace.stream(0..context.ranks).err_into(), |rank, body| {
            context.learn_communicators(rank, body);
            pairing.iter_mut().for_each(|pairing| pairing.add(rank, body));
        })?;
        context.unpaired = pairing.map(Pairing::finish).unwrap_or_default();
        Ok(())
    }

    /// Whether the table starts at a step at which a run may start, and calls cross that start.
    /// By their times alone, import could not tell those from the work of wrong clocks.
    fn is_continued(&self) -> Result<bool, ApiError> {
        let (plan, firsts) = (&self.run.summary.plan, self.phases.iter().map(|own| *own.start()));
        if firsts.clone().filter_map(|phase| plan.step_of(phase)).all(|step| step > Step(1)) {
            return Ok(false);
        }
        let events = self.events_in(firsts.map(|phase| phase..=phase).collect())?;
        let chunks_up_to = async |(rank, last): (RankId, u64)| {
            let (number, _) = seek(&self.trace, rank, last).await?;
            Ok::<_, ApiError>(stream::iter((0..=number).map(move |number| Ok((rank, number)))))
        };
        let read = async |(rank, number): (RankId, u32)| {
            let chunks = self.trace.read(rank, number..number + 1).await?;
            Ok::<_, ApiError>(stream::iter(chunks.into_iter().map(Ok)))
        };
        let lasts = stream::iter(events.iter().map(|(&rank, own)| (rank, own.end - 1)));
        let numbers = lasts.map(chunks_up_to).buffered(CHUNKS_AHEAD as usize).try_flatten();
        let chunks = numbers.map_ok(read).try_buffered(CHUNKS_AHEAD as usize).try_flatten();
        let mut before =
            Pairing::new(events.iter().map(|(&rank, own)| (rank, 0..own.start)).collect());
        self.decode_each(chunks, |rank, body| before.add(rank, body))?;
        Ok(before.finish().has_any_among(&self.ranks))
    }

    /// The total of one of the trace's counters.
    fn counted(&self, counter: &str) -> u64 {
        let findings = build::summary(&self.opened.trace).map(|own| own.health.findings);
        let name = Finding::name_of(counter);
        findings.iter().flatten().find(|own| own.name == name).map_or(0, |own| own.count)
    }

    /// The ranks that are whole without any event. With no row, import would take them for missing.
    /// Each comes with its host, since the plan puts it on a neighbour's node.
    fn kept_ranks(&self) -> Result<Vec<(RankId, Option<String>)>, ApiError> {
        if self.counted(KEPT_RANKS) == 0 {
            return Ok(Vec::new());
        }
        let read = async |rank| {
            let manifest = self.trace.rank(RankId(rank)).await?;
            let is_empty = manifest.declared && manifest.events == 0;
            let count = if is_empty { manifest.chunks.len() as u32 } else { 0 };
            let chunks = self.trace.read(RankId(rank), 0..count).await?;
            Ok::<_, ApiError>(stream::iter(chunks.into_iter().map(Ok)))
        };
        let chunks =
            stream::iter(self.ranks.iter().copied()).map(read).buffered(CHUNKS_AHEAD as usize);
        let (mut kept, mut hosts) = (Vec::new(), BTreeMap::new());
        self.decode_each(chunks.try_flatten(), |rank, body| {
            hosts.entry(rank).or_insert_with(|| body.notes.host.clone());
            let says_so = body.notes.counters.iter().any(|(name, _)| name == KEPT_RANKS);
            kept.extend((says_so && body.first_event == 0 && body.is_empty()).then_some(rank));
        })?;
        kept.dedup();
        Ok(kept.into_iter().map(|rank| (rank, hosts.remove(&rank).flatten())).collect())
    }

    fn write_kept(
        &self,
        writer: &mut dyn TimelineWriter,
        ranks: &[(RankId, Option<String>)],
    ) -> io::Result<()> {
        let plan = &self.run.summary.plan;
        let (op, region, step, start) = (Op::Other, RegionKey::NONE, Step::NONE, plan.origin);
        ranks.iter().try_for_each(|(rank, host)| {
            writer.rank(*rank, host.as_ref().unwrap_or(&plan.node_of(*rank).host))?;
            writer.event(Event { op, region, parts: &[], step, start, end: start })
        })
    }

    /// The numbers of the events that each rank has in some phases.
    fn events_in(
        &self,
        phases: Vec<RangeInclusive<Phase>>,
    ) -> Result<BTreeMap<RankId, Range<u64>>, ApiError> {
        let (mut retimer, mut events) =
            (self.run.retimer(phases, self.ranks.clone()), BTreeMap::new());
        while let Some(batch) = retimer.next_batch(1).map_err(self.opened.failure())? {
            for own in batch {
                events.entry(own.rank).or_insert(own.first_event..0).end =
                    own.first_event + count(&own);
            }
        }
        Ok(events)
    }

    fn decode_each(
        &self,
        chunks: impl Stream<Item = Result<Chunk, ApiError>>,
        mut take: impl FnMut(RankId, &ChunkBody),
    ) -> Result<(), ApiError> {
        let (mut chunks, mut body) = (std::pin::pin!(chunks), ChunkBody::default());
        while let Some(chunk) = self.opened.runtime.block_on(chunks.try_next())? {
            body.decode_from(&chunk.bytes).map_err(ApiError::internal)?;
            take(chunk.rank, &body);
        }
        Ok(())
    }

    fn write(&self, mut writer: Box<dyn TimelineWriter>, format: Format) -> Result<(), ApiError> {
        let (mut current, whole_ranks) = (None, format.needs_whole_ranks());
        let groups = || self.groups().into_iter().map(Vec::from_iter).collect();
        for ranks in if whole_ranks { groups() } else { vec![self.ranks.clone()] } {
            // A group that must come rank by rank is one batch, unless it is a single rank.
            let entries =
                if whole_ranks && ranks.len() > 1 { usize::MAX } else { BATCH_ENTRIES as usize };
            let mut retimer = self.run.retimer(self.phases.clone(), ranks);
            let (plan, mut changed) = (&self.run.summary.plan, BTreeMap::<_, ChangedRank>::new());
            while let Some(batch) = retimer.next_batch(entries).map_err(self.opened.failure())? {
                // A wait that is added after a rank's last event has no number of its own.
                let first_event =
                    |own: &Retimed| own.first_event.saturating_sub((count(own) == 0).into());
                let seeks =
                    stream::iter(&batch).map(|own| seek(&self.trace, own.rank, first_event(own)));
                let mut found = seeks.buffered(CHUNKS_AHEAD as usize);
                for own in &batch {
                    let first =
                        self.opened.runtime.block_on(found.next()).expect("one for each rank")?;
                    if current.replace(own.rank) != Some(own.rank) {
                        writer.rank(own.rank, &plan.node_of(own.rank).host).map_err(unwritten)?;
                    }
                    let mut rank =
                        plan.reshaping.is_some().then(|| changed.entry(own.rank).or_default());
                    self.write_rank((&mut *writer, rank.as_deref_mut()), own, first, format)?;
                    if let Some(rank) = rank.filter(|_| retimer.is_done()) {
                        rank.finish(&mut *writer).map_err(unwritten)?;
                    }
                }
            }
            for (&rank, own) in changed.iter_mut().filter(|own| own.1.holds_any()) {
                if current.replace(rank) != Some(rank) {
                    writer.rank(rank, &plan.node_of(rank).host).map_err(unwritten)?;
                }
                own.finish(&mut *writer).map_err(unwritten)?;
            }
        }
        writer.finish().map_err(unwritten)
    }

    /// Consecutive ranks whose events about fill a batch.
    fn groups(&self) -> Vec<Range<u32>> {
        let (summary, plan) = (&self.run.summary, &self.run.summary.plan);
        let share =
            summary.events_in(summary.windows_of_any(&self.phases)) as f64 / plan.events() as f64;
        let (mut groups, mut held) = (Vec::<Range<u32>>::new(), 0.);
        for (rank, (shard, _)) in (0..).zip(plan.rank_places()) {
            let shard = &plan.shards[shard.index()];
            let events = shard.events as f64 * share / shard.ranks.len() as f64;
            held += events;
            match groups.last_mut() {
                Some(last) if held <= BATCH_ENTRIES as f64 => last.end += 1,
                _ => {
                    groups.push(rank..rank + 1);
                    held = events;
                }
            }
        }
        groups
    }

    fn write_rank(
        &self,
        (writer, mut changed): (&mut dyn TimelineWriter, Option<&mut ChangedRank>),
        own: &Retimed,
        (mut number, mut body): (u32, ChunkBody),
        format: Format,
    ) -> Result<(), ApiError> {
        let plan = &self.run.summary.plan;
        writer.skip_to(own.first_event);
        let mut left = count(own);
        let (mut index, mut ahead) =
            ((own.first_event - body.first_event) as usize, Vec::new().into_iter());
        let (mut next_event, mut known) = (own.first_event, None);
        for mut timed in own.entries.iter().copied() {
            next_event += u64::from(timed.events);
            known.take_if(|(phase, _)| *phase != timed.phase);
            let step_now = || (timed.phase, plan.step_of(timed.phase).unwrap_or(Step::NONE));
            let (step, mut first_start) = (known.get_or_insert_with(step_now).1, Nanos::ZERO);
            let wait = (timed.waited > Nanos::ZERO).then_some((timed.waited, timed.awaited));
            let is_shown = timed.events == 0 && (timed.op == Op::Wait || timed.end > timed.start);
            if let Some(changed) = changed.as_mut().filter(|_| is_shown) {
                let (Timed { op, edit, label, .. }, number, parts) =
                    (timed, next_event, Vec::new());
                let region = RegionKey::of(&plan.regions[timed.region.index()].path);
                let times = [timed.start, timed.end].map(|time| time + plan.origin);
                let row = Row { number, op, region, parts, step, times, wait, edit, label };
                changed.take(row, writer).map_err(unwritten)?;
            }
            for within in 0..timed.events {
                while index == body.len() {
                    if ahead.len() == 0 {
                        let count =
                            left.div_ceil(body.len().max(1) as u64).min(CHUNKS_AHEAD.into());
                        let read = self.trace.read(own.rank, number + 1..number + 1 + count as u32);
                        ahead = self.opened.runtime.block_on(read)?.into_iter();
                    }
                    let short =
                        || ApiError::internal(format!("rank {} has too few events", own.rank));
                    let chunk = ahead.next().ok_or_else(short)?;
                    body.decode_from(&chunk.bytes).map_err(ApiError::internal)?;
                    (number, index) = (chunk.number, 0);
                }
                let event = body.event(index);
                if within == 0 {
                    first_start = event.start;
                    // The graph moves time off the CPU from a call to its mark. A table gives it back.
                    if format.is_table()
                        && timed.absent_until > timed.end
                        && self.has_mark(own.rank, next_event, &body)?
                    {
                        timed.end = timed.absent_until;
                    }
                }
                let times = timed.event(within, event.start..event.end, first_start);
                let (start, end) = (times.start + plan.origin, times.end + plan.origin);
                let start = if format.is_table() && is_mark(&event) { end } else { start };
                // A polling loop waits as a whole, and its last poll finds what it waited for.
                let wait = wait.filter(|_| within + 1 == timed.events);
                if let Some(changed) = &mut changed {
                    let (Event { op, region, .. }, parts) = (event, event.parts.to_vec());
                    let (number, edit) =
                        (next_event - u64::from(timed.events - within), timed.edit);
                    let label = Label { begins: timed.label.begins && within == 0, ..timed.label };
                    let row = Row {
                        number,
                        op,
                        region,
                        parts,
                        step,
                        times: [start, end],
                        wait,
                        edit,
                        label,
                    };
                    changed.take(row, writer).map_err(unwritten)?;
                } else {
                    wait.inspect(|&(waited, awaited)| writer.wait(waited, awaited));
                    writer.event(Event { step, start, end, ..event }).map_err(unwritten)?;
                }
                (index, left) = (index + 1, left - 1);
            }
        }
        Ok(())
    }

    /// Whether a rank's event, which lies in `near` or after it, is a mark.
    fn has_mark(&self, rank: RankId, number: u64, near: &ChunkBody) -> Result<bool, ApiError> {
        let within = |body: &ChunkBody| is_mark(&body.event((number - body.first_event) as usize));
        if number < near.first_event + near.len() as u64 {
            return Ok(within(near));
        }
        Ok(within(&self.opened.runtime.block_on(seek(&self.trace, rank, number))?.1))
    }
}

fn count(own: &Retimed) -> u64 {
    own.entries.iter().map(|timed| u64::from(timed.events)).sum()
}

fn is_mark(event: &Event<'_>) -> bool {
    matches!(event.op, Op::OffCpu(_)) && event.start == event.end
}

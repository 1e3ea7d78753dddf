//! Why a rank's compute ran long, where the trace says that it was not running.
//!
//! A cause is of the extra time. So what the same work usually spends off the processor, as in waiting
//! for a GPU, is taken off first. The graph keeps only a block's length, so the few blocks that an
//! answer needs are looked up in the trace's chunks.

use std::collections::BTreeMap;

use itertools::Itertools;
use ripplecast_sim::loss::{Column, Delay, LossTable, TimeKind};
use ripplecast_tile::Phase;
use ripplecast_trace::{ChunkBody, Event, OffCpu, Op, Part, PartKind, RankId};

use crate::answer::OffCpuCause;
use crate::incident::Entry;
use crate::stats::median_ns;
use crate::{Result, Run};

/// The usual absence is that of so many other steps of the rank, or else of so many peers.
const COMPARED: usize = 3;

/// The trace that a run was made from.
pub trait Chunks: Send + Sync {
    /// The chunk that holds an event. It may block.
    fn holding(&self, rank: RankId, event: u64) -> Result<ChunkBody>;
    /// Whether a long block with no absence is known to have run.
    fn has_cpu_times(&self) -> bool;
    /// Whether the job was killed, or still runs.
    fn is_cut_off(&self) -> bool;
}

/// Some compute, and its time off the processor by cause.
#[derive(Default)]
struct Spent {
    ns: i64,
    away_ns: BTreeMap<OffCpuCause, i64>,
}

impl Spent {
    fn of_block(chunks: &dyn Chunks, block: &Event) -> Self {
        let mut spent = Self { ns: (block.end - block.start).0, ..Self::default() };
        spent.add_absences(chunks, block);
        spent
    }

    fn add_absences(&mut self, chunks: &dyn Chunks, block: &Event) {
        for part in block.parts {
            if *part == Part::LISTENING {
                *self.away_ns.entry(OffCpuCause::Listening).or_default() +=
                    (block.end - block.start).0;
                continue;
            }
            let cause = match part.kind {
                PartKind::OffCpu(OffCpu::Io) if part.tag == 0 && chunks.has_cpu_times() => {
                    OffCpuCause::ThreadIo
                }
                PartKind::OffCpu(reason) => reason.into(),
                _ => continue,
            };
            *self.away_ns.entry(cause).or_default() +=
                part.bytes.min((block.end - block.start).0 as u64) as i64;
        }
    }

    /// Whether it can stand for work that usually takes so long.
    fn is_like(&self, usual_ns: i64) -> bool {
        4 * self.ns >= 3 * usual_ns
    }

    /// The absences that lie in its excess. Usual work that its likes do not cover may have been all absence.
    fn beyond(self, likes: &[Self], excess_ns: i64) -> Vec<(OffCpuCause, i64)> {
        let usual_ns = (self.ns - excess_ns).max(0);
        let beyond = |(cause, ns)| {
            let of =
                |like: &Self| like.away_ns.get(&cause).unwrap_or(&0) + (usual_ns - like.ns).max(0);
            let theirs_ns =
                if likes.is_empty() { usual_ns } else { median_ns(likes.iter().map(of)) };
            (cause, ns - theirs_ns.min(usual_ns))
        };
        self.away_ns.into_iter().map(beyond).collect()
    }
}

struct Reader<'a> {
    run: &'a Run,
    table: &'a LossTable,
    chunks: &'a dyn Chunks,
}

impl Reader<'_> {
    fn cell(&self, cell @ (rank, _, phase): (RankId, Column, Phase)) -> Result<Spent> {
        let pieces = self.run.pieces_of(cell, self.run.summary.windows_of(&(phase..=phase)))?;
        let mut spent = Spent { ns: pieces.iter().map(|it| it.0).sum(), ..Spent::default() };
        let mut body = ChunkBody::default();
        for event in pieces.into_iter().filter_map(|it| it.1).dedup() {
            if event.wrapping_sub(body.first_event) >= body.len() as u64 {
                body = self.chunks.holding(rank, event)?;
            }
            spent.add_absences(self.chunks, &body.event((event - body.first_event) as usize));
        }
        Ok(spent)
    }

    /// Against the rank's nearest steps in which the table has nothing on that work, however far away those
    /// are. Work that they lack is compared with the peers'.
    fn in_cell(
        &self,
        (rank, phase): (RankId, Phase),
        entry: Entry,
    ) -> Result<Vec<(OffCpuCause, i64)>> {
        let (table, column, group) =
            (self.table, entry.column(), self.run.summary.plan.group_of(rank));
        let own = self.cell((rank, column, phase))?;
        if own.away_ns.is_empty() {
            return Ok(Vec::new());
        }
        let has_delay = |rank, phase| {
            table.delays_of(rank).iter().any(|it| it.column == column && it.phases.contains(&phase))
        };
        let is_usual = |&other: &Phase| {
            group.step_index(other).is_some()
                && !has_delay(rank, other)
                && table.slowdowns_in(other).all(|it| it.column != column)
        };
        let near =
            (1..=group.steps.len() as u32).flat_map(|by| [phase.0.wrapping_sub(by), phase.0 + by]);
        let steps = near.map(Phase).filter(is_usual).map(|other| (rank, column, other));
        let peers = table
            .peers_of(rank)
            .ranks
            .iter()
            .filter(|&&peer| matches!(entry, Entry::Delay(_)) && !has_delay(peer, phase));
        let cells =
            steps.take(COMPARED).chain(peers.take(COMPARED).map(|&peer| (peer, column, phase)));
        let likes = cells
            .map(|cell| self.cell(cell))
            .filter_ok(|it| it.is_like(own.ns - entry.excess_ns()));
        let likes: Vec<_> = likes.take(COMPARED).try_collect()?;
        Ok(own.beyond(&likes, entry.excess_ns()))
    }

    /// Without steps, the longest block stands for all of a delay's. Its likes are the blocks of ordinary length
    /// around it, or else at the start of the run.
    fn in_pieces(&self, delay: &Delay) -> Result<Vec<(OffCpuCause, i64)>> {
        let Delay { rank, column, phase, window, .. } = *delay;
        let pieces = self.run.pieces_of((rank, column, phase), window.0..window.0 + 1)?;
        let Some((ns, Some(event))) = pieces.into_iter().max() else { return Ok(Vec::new()) };
        let (body, excess_ns) = (self.chunks.holding(rank, event)?, delay.excess_in(ns).max(1));
        let block = body.event((event - body.first_event) as usize);
        let own = Spent { ns, ..Spent::of_block(self.chunks, &block) };
        let likes_in = |body: &ChunkBody| {
            let blocks = (0..body.len())
                .map(|at| body.event(at))
                .filter(|it| (it.op, it.region) == (Op::Compute, block.region));
            let blocks = blocks.map(|block| Spent::of_block(self.chunks, &block));
            blocks
                .filter(|it| it.is_like(ns - excess_ns) && it.ns < ns - excess_ns / 2)
                .collect_vec()
        };
        let mut likes = likes_in(&body);
        if likes.is_empty() {
            likes = likes_in(&self.chunks.holding(rank, 0)?);
        }
        let times = delay.excess_ns as f64 / excess_ns as f64;
        Ok(own
            .beyond(&likes, excess_ns)
            .into_iter()
            .map(|(cause, ns)| (cause, (ns as f64 * times) as i64))
            .collect())
    }
}

impl Run {
    /// The cause of half of what a rank lost by some entries in one phase, if that has one.
    pub(crate) fn absence_in(
        &self,
        table: &LossTable,
        (rank, phase): (RankId, Phase),
        entries: &[Entry],
    ) -> Result<Option<OffCpuCause>> {
        let place = (rank, self.summary.plan.phase_on(rank, phase));
        let Some(chunks) = self.chunks.as_deref() else { return Ok(None) };
        let (reader, mut all) = (Reader { run: self, table, chunks }, Vec::new());
        for &entry in entries.iter().filter(|it| it.column().kind == TimeKind::Compute) {
            all.extend(match entry {
                Entry::Delay(delay) if !table.peers_of(rank).has_steps => {
                    reader.in_pieces(delay)?
                }
                _ => reader.in_cell(place, entry)?,
            });
        }
        let least_ns = (entries.iter().map(|it| it.excess_ns()).sum::<i64>() / 2).max(1);
        let sums = all.into_iter().into_grouping_map().sum().into_iter();
        Ok(sums
            .map(|(cause, ns)| (ns, cause))
            .max()
            .filter(|most| most.0 >= least_ns)
            .map(|most| most.1))
    }
}

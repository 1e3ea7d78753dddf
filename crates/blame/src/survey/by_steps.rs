//! Compares the ranks of a group by what they compute in the same steps.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

use rayon::prelude::*;
use ripplecast_tile::{Phase, RegionId, ShardId, WindowId};
use ripplecast_trace::{Op, RankId};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::load::{self, Cell, Loads, OFF_CPU, SlowRank};
use super::{LEAST_STEPS, SWEEP_EVENTS, spread};
use crate::norm::median;
use crate::{Result, Run, Summary};

/// How many steps are compared at most: the first number, or as many as give the second of loads.
const MOST_STEPS: (u64, u64) = (96, 16_384);
/// Steps that are shorter than this many events a rank cost as much, since tiles are read whole.
const TILE_RANK_EVENTS: u64 = 64;
/// If fewer steps than these can be afforded for all ranks, the shards of the slowest are then
/// compared in more steps with as many others.
const ENOUGH_STEPS: usize = 12;
const SUSPECT_SHARDS: usize = 8;
/// Fewer cells than these are not worth a thread.
const THREAD_CELLS: usize = 1 << 15;
const LEAST_ROLE_RANKS: usize = 2;
/// A role has a bit for each kind of call, and above those its number of collectives.
const CALL_BITS: u64 = 56;

impl Run {
    /// Every rank's load in one phase.
    pub(crate) fn loads_in(&self, phase: Phase) -> Result<Loads> {
        self.loads(&self.summary.shards_of(self.summary.plan.group_at(phase)), &[phase])
    }

    /// The loads of the shards' ranks in each of some ascending phases.
    fn loads(&self, shards: &[ShardId], phases: &[Phase]) -> Result<Loads> {
        let held = phases.iter().flat_map(|&phase| self.summary.windows_of(&(phase..=phase)));
        let windows: BTreeSet<_> = held.collect();
        let read = shards.par_iter().map(|&shard| self.cells(shard, &windows, phases));
        let mut cells = read.collect::<Result<Vec<_>>>()?.concat();
        merge_small_roles(&mut cells);
        Ok(load::compare(cells, phases.len(), true))
    }

    fn cells(
        &self,
        shard: ShardId,
        windows: &BTreeSet<u32>,
        phases: &[Phase],
    ) -> Result<Vec<Cell>> {
        let ranks = &self.summary.plan.shards[shard.index()].ranks;
        let mut sums = FxHashMap::<(usize, u64, RegionId, RankId), i64>::default();
        // For each rank and step: which calls it makes, as bits, and how many collectives.
        let mut calls = vec![(0u64, 0u64); ranks.len() * phases.len()];
        for &window in windows {
            let sheet = self.read_sheet(WindowId(window), shard)?;
            let bits: Vec<_> =
                sheet.tile.actions.iter().map(|action| call_bit(action.op)).collect();
            for (track, (&rank, (spans, entries))) in
                ranks.iter().zip(sheet.tile.track_spans()).enumerate()
            {
                let is_poll = |entry: usize| {
                    entries.contains(&entry)
                        && matches!(sheet.tile.action_of(entry).op, Op::Test | Op::Probe)
                };
                let mut next = entries.start;
                for span in spans {
                    let own = next..next + span.entries as usize;
                    next = own.end;
                    let Ok(step) = phases.binary_search(&span.phase) else { continue };
                    for entry in own {
                        let action = sheet.tile.action_of(entry);
                        let (made, collectives) = &mut calls[track * phases.len() + step];
                        *made |= bits[sheet.tile.action[entry] as usize];
                        *collectives +=
                            u64::from(matches!(action.op, Op::Collective(_)) && action.events > 0);
                        let body_ns =
                            sheet.priced.body_ns[entry] * i64::from(action.op == Op::Compute);
                        // Pauses between polls are longest on the ranks that wait most.
                        let after = entry + usize::from(action.op == Op::Compute);
                        let is_pause = entry.checked_sub(1).is_some_and(is_poll) && is_poll(after);
                        if let (compute_ns @ 1.., false) =
                            (sheet.priced.gap_ns[entry] + body_ns, is_pause)
                        {
                            *sums.entry((step, 0, action.region, rank)).or_default() += compute_ns;
                        }
                        if let Op::OffCpu(_) = action.op {
                            *sums.entry((step, OFF_CPU, action.region, rank)).or_default() +=
                                sheet.priced.body_ns[entry];
                        }
                    }
                }
            }
        }
        // Regions may have no names, or the same in all parts of a job. A rank's calls tell those apart.
        let cell = |((sample, mut role, region, rank), own_ns)| {
            if role != OFF_CPU {
                let track = self.summary.place_of(rank).1;
                let (made, collectives) = calls[track * phases.len() + sample];
                role = made | ((collectives % 127) << CALL_BITS);
            }
            Cell { sample, role, region, rank, own_ns, pace_ns: own_ns }
        };
        Ok(sums.into_iter().map(cell).collect())
    }

    pub(super) fn slow_by_steps(&self, group: &Summary) -> Result<Vec<SlowRank>> {
        let among = |shards: &[ShardId], phases: &[Phase]| {
            let step_ns = |&phase: &Phase| group.lengths.usual_ns(group.step_index(phase));
            let step_ns = median(phases.iter().map(step_ns)).unwrap_or(0);
            self.loads(shards, phases).map(|loads| load::slow(loads, 1., step_ns))
        };
        let all = group.shards_of(group.group_index);
        let phases = sample(group, all.len(), 1);
        let slow = among(&all, &phases)?;
        if phases.len() >= group.group().steps.len().min(ENOUGH_STEPS) || slow.is_empty() {
            return Ok(slow);
        }
        let mut shards = BTreeSet::new();
        for own in &slow {
            if shards.len() < SUSPECT_SHARDS {
                shards.insert(group.place_of(own.rank).0);
            }
        }
        shards.extend(spread(&all, shards.len() + 2));
        let shards: Vec<_> = shards.into_iter().collect();
        among(&shards, &sample(group, shards.len(), LEAST_STEPS as u64))
    }
}

/// Polls and marks come and go with the timing, and say nothing of a rank's role.
fn call_bit(op: Op) -> u64 {
    let passing = matches!(op, Op::Test | Op::Probe | Op::Flush | Op::OffCpu(_) | Op::Resume);
    u64::from(!passing) << ((FxBuildHasher.hash_one(op) >> 32) % CALL_BITS)
}

/// A root or the end of a pipeline makes other calls than the rest, but does the same work as
/// those whose calls are most like its own. So do ranks that only leave out or add some calls.
fn merge_small_roles(cells: &mut [Cell]) {
    let count = |cells: &[Cell]| {
        let mut own = FxHashMap::<_, usize>::default();
        for cell in cells.iter().filter(|cell| cell.role != OFF_CPU) {
            *own.entry((cell.sample, cell.region, cell.role)).or_default() += 1;
        }
        own
    };
    let counts: Vec<_> = cells.par_chunks(THREAD_CELLS).map(count).collect();
    let mut sizes = BTreeMap::<_, BTreeMap<u64, usize>>::new();
    for ((sample, region, role), count) in counts.into_iter().flatten() {
        *sizes.entry((sample, region)).or_default().entry(role).or_default() += count;
    }
    cells.par_iter_mut().with_min_len(THREAD_CELLS).for_each(|cell| {
        let Some(roles) = sizes.get(&(cell.sample, cell.region)) else { return };
        let Some(&size) = roles.get(&cell.role) else { return };
        let takes_in = |&(&role, &larger): &(&u64, &usize)| match size < LEAST_ROLE_RANKS {
            true => larger >= LEAST_ROLE_RANKS,
            false => {
                larger > size
                    && [role, cell.role].contains(&(role | cell.role))
                    && (role ^ cell.role) >> CALL_BITS == 0
            }
        };
        let nearest = (roles.iter().filter(takes_in))
            .min_by_key(|&(role, &size)| ((role ^ cell.role).count_ones(), Reverse(size)));
        cell.role =
            nearest.map_or(if size < LEAST_ROLE_RANKS { 0 } else { cell.role }, |own| *own.0);
    });
}

/// As many steps as that many shards can be read in, spread so as to fall in with no period.
fn sample(summary: &Summary, shards: usize, least: u64) -> Vec<Phase> {
    let steps = summary.group().steps.len();
    let least_events = TILE_RANK_EVENTS * u64::from(summary.plan.ranks());
    let shard_events =
        summary.shard_step_events().max(least_events / summary.plan.shards.len() as u64);
    let most = MOST_STEPS.0.max(MOST_STEPS.1 / u64::from(summary.plan.ranks()));
    let count = (SWEEP_EVENTS / shard_events / shards.max(1) as u64).clamp(least, most) as usize;
    let golden = |number: usize| (0.5 + number as f64 * 0.618_033_988_749_895).fract();
    let step = |number: usize| match count < steps {
        true => ((number as f64 + golden(number)) * steps as f64 / count as f64) as usize,
        false => number,
    };
    let steps: BTreeSet<_> = (0..count.min(steps)).map(step).collect();
    steps.into_iter().map(|step| summary.group().phase_at(step)).collect()
}

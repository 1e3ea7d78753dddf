//! Compares ranks that have too few steps, such as a task farm's, by the work that they repeat.
//!
//! Ranks that repeat the same calls have the same role. A rank is slow if each repetition takes it
//! longer than the others of its role, even if it then does fewer.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::hash::BuildHasher;

use rayon::prelude::*;
use ripplecast_tile::{ShardId, WindowId};
use ripplecast_trace::{Op, RankId};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::load::{self, Cell};
use super::{LEAST_STEPS, SMALL_EVENTS, SWEEP_EVENTS, Survey, spread};
use crate::norm::{Norm, median};
use crate::profile::Sort;
use crate::view::Place;
use crate::{Result, Run};

/// Work is repeated if a rank does it this often. Its repetitions are compared in so many slices.
const LEAST_REPEATS: usize = 3;
const SLICES: usize = 8;
/// How many other shards are read for their ranks' pace.
const OTHER_SHARDS: usize = 8;
/// A long piece overruns by at least this much, and by a thousandth of the run.
const LEAST_EXCESS_NS: i64 = 1_000_000;
const MAX_LONG_PIECES: usize = 32;

/// A piece that took at least twice as long as the others of its sort.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LongPiece {
    pub place: Place,
    pub gap: bool,
    /// Whether its rank did so many fewer of them than its peers that they made up for it.
    pub taken_over: bool,
    /// Whether it is work that all ranks repeat evenly, and lies just outside the steps that were found.
    pub outside: bool,
    pub excess_ns: i64,
}

/// A piece's length and place, and whether that is in a step.
type Long = (i64, Place, bool);

/// One rank's pieces of one sort.
struct Repeats {
    /// The hash of all the sorts of call that the rank makes, however seldom.
    calls: u64,
    sort: Sort,
    rank: RankId,
    count: usize,
    norm: Norm,
    /// What nine in ten stay within.
    common_ns: i64,
    /// Those that are long enough to matter, longest first.
    long: Vec<Long>,
}

impl Run {
    pub(super) fn survey_by_repeats(&self) -> Result<Survey> {
        let (summary, plan) = (&*self.summary, &*self.summary.plan);
        // A farm's turns can pass for steps, and a slow worker then has a group alone or with its master.
        let is_loose = |group: usize| {
            plan.groups[group].steps.len() < LEAST_STEPS
                || plan.groups.len() > 1 && plan.group_ranks(group).nth(2).is_none()
        };
        let loose: Vec<_> = (0..plan.groups.len()).map(is_loose).collect();
        let searched =
            (0..loose.len()).filter(|&group| loose[group] || summary.events <= SMALL_EVENTS);
        let mut shards: BTreeSet<_> = searched.flat_map(|group| summary.shards_of(group)).collect();
        if shards.is_empty() {
            return Ok(Survey::default());
        }
        shards.extend(spread(&summary.shards_of(0), OTHER_SHARDS));
        let windows =
            self.windows_to_sweep(shards.iter().map(|own| plan.shards[own.index()].events).sum());
        let least_ns = LEAST_EXCESS_NS.max(summary.outline.total().0 / 1_000);
        let read = shards.par_iter().map(|&shard| self.repeats(shard, &windows, least_ns));
        let (repeats, cells): (Vec<_>, Vec<_>) =
            read.collect::<Result<Vec<_>>>()?.into_iter().unzip();

        let has_few_steps = |rank: RankId| plan.group_of(rank).steps.len() < LEAST_STEPS;
        let repeats: Vec<_> = repeats.into_iter().flatten().collect();
        let calls: FxHashMap<_, _> = repeats.iter().map(|own| (own.rank, own.calls)).collect();
        let does_less = ranks_that_do_less(&repeats);
        let mut long = long_pieces(repeats, least_ns);
        long.retain(|piece| piece.taken_over || piece.outside || has_few_steps(piece.place.rank));
        long.sort_by_key(|piece| (Reverse(piece.excess_ns), piece.place, piece.gap));
        long.truncate(MAX_LONG_PIECES);

        let steps = plan.main_group().steps.len().max(1);
        let share = windows.len() as f64 / plan.windows.len() as f64;
        let step_ns = summary.outline.total().0 / steps as i64;
        let loads = load::compare(cells.concat(), SLICES, false);
        let mut slow = load::slow(loads, SLICES as f64 / share / steps as f64, step_ns);
        // Steps that were found may be a farm's turns, of which a slow worker just takes fewer.
        slow.retain(|own| {
            let group = usize::from(plan.rank_group[own.rank.index()]);
            let is_peer =
                |rank: RankId| rank != own.rank && calls.get(&rank) == calls.get(&own.rank);
            has_few_steps(own.rank)
                || loose[group] && !plan.group_ranks(group).any(is_peer)
                || plan.steps_are_found && does_less.contains(&own.rank)
        });
        Ok(Survey { slow, long, sampled: share < 1. })
    }

    /// All, if `events` can be afforded. Otherwise half are those that took longest for their events.
    fn windows_to_sweep(&self, events: u64) -> BTreeSet<u32> {
        let summary = &*self.summary;
        let mut all: Vec<_> = (0..summary.plan.windows.len() as u32).collect();
        let count = (all.len() as u64 * SWEEP_EVENTS / events.max(1)).max(2) as usize;
        let mut windows: BTreeSet<_> =
            spread(&all, if count < all.len() { count / 2 } else { count }).collect();
        all.sort_by_cached_key(|&window| {
            let start_ns = window.checked_sub(1).map_or(0, |before| summary.window_end_ns(before));
            let length_ns = i128::from(summary.window_end_ns(window) - start_ns);
            Reverse(length_ns * 1_024 / i128::from(summary.events_in(window..window + 1).max(1)))
        });
        windows.extend(all.into_iter().take(count / 2));
        windows
    }

    fn repeats(
        &self,
        shard: ShardId,
        windows: &BTreeSet<u32>,
        least_ns: i64,
    ) -> Result<(Vec<Repeats>, Vec<Cell>)> {
        let ranks = &self.summary.plan.shards[shard.index()].ranks;
        // For each track and sort: the lengths, and where the long ones are.
        let mut tracks = vec![FxHashMap::<Sort, (Vec<i64>, Vec<Long>)>::default(); ranks.len()];
        for window in windows.iter().copied().map(WindowId) {
            let sheet = self.read_sheet(window, shard)?;
            for ((&rank, sorts), (spans, entries)) in
                ranks.iter().zip(&mut tracks).zip(sheet.tile.track_spans())
            {
                let group = self.summary.plan.group_of(rank);
                let in_steps = spans.iter().flat_map(|span| {
                    std::iter::repeat_n(
                        group.step_index(span.phase).is_some(),
                        span.entries as usize,
                    )
                });
                for (entry, in_step) in entries.zip(in_steps) {
                    let (action, priced) = (sheet.tile.action_of(entry), &sheet.priced);
                    let gap = Some((true, priced.gap_ns[entry])).filter(|&(_, ns)| ns > 0);
                    let body = (action.events > 0).then_some((false, priced.body_ns[entry]));
                    for (gap, length_ns) in gap.into_iter().chain(body) {
                        let (lengths, long) =
                            sorts.entry((action.region, action.op, gap)).or_default();
                        lengths.push(length_ns);
                        if length_ns >= least_ns {
                            long.push((length_ns, Place { window, rank, entry }, in_step));
                        }
                    }
                }
            }
        }
        let (mut repeats, mut cells) = (Vec::new(), Vec::new());
        for (&rank, sorts) in ranks.iter().zip(tracks) {
            let is_call = |&(_, op, gap): &Sort| {
                !gap && !matches!(op, Op::Compute | Op::OffCpu(_) | Op::Resume)
            };
            let repeated =
                sorts.iter().filter(|(sort, own)| is_call(sort) && own.0.len() >= LEAST_REPEATS);
            let role =
                FxBuildHasher.hash_one(repeated.map(|(sort, _)| sort).collect::<BTreeSet<_>>());
            let calls = FxBuildHasher
                .hash_one(sorts.keys().filter(|sort| is_call(sort)).collect::<BTreeSet<_>>());
            for (sort @ (region, op, gap), (mut lengths, mut long)) in sorts {
                let count = lengths.len();
                if count >= LEAST_REPEATS && (gap || op == Op::Compute) {
                    let role = FxBuildHasher.hash_one((role, op, gap));
                    cells.extend((0..SLICES).map(|sample| {
                        let (own_ns, pace_ns) = slice(&lengths, sample);
                        Cell { sample, role, region, rank, own_ns, pace_ns }
                    }));
                }
                let norm = Norm::of(&lengths).unwrap_or_default();
                let common_ns = *lengths.select_nth_unstable((count - 1) * 9 / 10).1;
                long.sort_by_key(|&(length_ns, place, _)| (Reverse(length_ns), place));
                long.truncate(MAX_LONG_PIECES);
                repeats.push(Repeats { calls, sort, rank, count, norm, common_ns, long });
            }
        }
        Ok((repeats, cells))
    }
}

/// The time in one slice of some repetitions, and the length of those that this time is spent in.
fn slice(lengths: &[i64], number: usize) -> (i64, i64) {
    let first = number * lengths.len() / SLICES;
    let own = &lengths[first..((number + 1) * lengths.len() / SLICES).max(first + 1)];
    let (sum_ns, squares) = own
        .iter()
        .fold((0., 0.), |(sum, squares), &ns| (sum + ns as f64, squares + (ns as f64).powi(2)));
    let weight = lengths.len() as f64 / (SLICES * own.len()) as f64;
    ((sum_ns * weight) as i64, (squares / sum_ns.max(1.)) as i64)
}

/// Those that repeat their main work less often than the middle one of the ranks that have it.
fn ranks_that_do_less(repeats: &[Repeats]) -> BTreeSet<RankId> {
    let mut main = FxHashMap::<RankId, &Repeats>::default();
    let time_ns = |own: &&Repeats| own.norm.usual_ns * own.count as i64;
    for own in repeats.iter().filter(|own| own.sort.2 || own.sort.1 == Op::Compute) {
        let most = main.entry(own.rank).or_insert(own);
        *most = std::cmp::max_by_key(own, *most, |own| (time_ns(own), own.sort));
    }
    let mut main: Vec<_> = main.into_values().collect();
    main.sort_unstable_by_key(|own| (own.sort, own.count));
    let fewer = main.chunk_by(|a, b| a.sort == b.sort).flat_map(|alike| {
        alike.iter().filter(|own| own.count < alike[alike.len() / 2].count).map(|own| own.rank)
    });
    fewer.collect()
}

/// The pieces that stand out from their rank's own and from what is common on its peers.
fn long_pieces(mut repeats: Vec<Repeats>, least_ns: i64) -> Vec<LongPiece> {
    repeats.par_sort_unstable_by_key(|own| (own.calls, own.sort, own.rank));
    let mut found = Vec::new();
    for alike in repeats.chunk_by(|a, b| (a.calls, a.sort) == (b.calls, b.sort)) {
        let common_ns = median(alike.iter().map(|own| own.common_ns)).unwrap_or(0);
        let middle_ns = median(alike.iter().map(|own| own.norm.usual_ns)).unwrap_or(0);
        let count = median(alike.iter().map(|own| own.count as i64)).unwrap_or(0);
        for own in alike {
            let repeated =
                Some(own.norm).filter(|_| own.count >= LEAST_REPEATS).unwrap_or_default();
            let (missing, is_work) =
                (count - own.count as i64, own.sort.2 || own.sort.1 == Op::Compute);
            let usual_ns = common_ns.max(repeated.usual_ns);
            // Work that many ranks repeat at the same length need not double to stand out.
            let is_even = is_work && alike.len() > 1 && 8 * (common_ns - middle_ns) <= middle_ns;
            let over_ns =
                if is_even && count >= LEAST_REPEATS as i64 { usual_ns / 2 } else { usual_ns };
            let limit_ns = usual_ns + over_ns.max(repeated.scatter_ns).max(least_ns);
            found.extend(own.long.iter().filter(|long| long.0 >= limit_ns).map(
                |&(length_ns, place, in_step)| LongPiece {
                    outside: !in_step && is_even && own.count >= LEAST_REPEATS,
                    place,
                    gap: own.sort.2,
                    taken_over: is_work
                        && (2 * missing >= count
                            || 2 * missing * middle_ns >= length_ns - middle_ns),
                    excess_ns: length_ns - middle_ns.max(repeated.usual_ns),
                },
            ));
        }
    }
    found
}

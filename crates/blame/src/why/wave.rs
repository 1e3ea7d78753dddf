//! How far a delay spread, by comparing every entry of the run with and without it.

use std::cmp::Reverse;

use ripplecast_tile::{Phase, WindowId};
use ripplecast_trace::{Nanos, RankId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::suspect::Finding;
use super::target::Target;
use super::trial::Trial;
use crate::answer::Reach;
use crate::path::Piece;
use crate::view::{Call, View};
use crate::{Result, Run, words};

/// The most events to follow a wave through, unless the chain needs more.
const WAVE_EVENTS: u64 = 8_000_000;

/// The wait with which the delay first came to a rank.
#[derive(Clone, Copy, Debug)]
struct Hit {
    /// The part of the call after its release.
    piece: Piece,
    from: RankId,
}

/// Orders the waits that the delay made longer: the best victim is in the step and released last.
type Rating = (bool, i64, i64, Reverse<RankId>);

pub(super) struct Wave<'a> {
    run: &'a Run,
    target: &'a Target,
    origin: &'a Finding,
    /// A rank counts as hit once it is this late.
    least_ns: i64,
    latest_ns: Vec<i64>,
    hits: Vec<Hit>,
    stalled: usize,
    victim: Option<(Rating, Piece)>,
    /// The last of the group's phases in which any rank was late, and the slowest rank's.
    late_phase: Phase,
    seen_phase: Phase,
    died: bool,
}

impl<'a> Wave<'a> {
    pub fn follow(run: &'a Run, target: &'a Target, origin: &'a Finding) -> Result<Self> {
        let (summary, phase) = (&*run.summary, origin.piece.phase);
        let own_phase =
            if summary.group().phases().contains(&phase) { phase } else { target.phase };
        let mut wave = Self {
            run,
            target,
            origin,
            least_ns: (origin.excess_ns / 10).min(origin.gain_ns / 2).max(1),
            latest_ns: vec![0; summary.plan.ranks() as usize],
            hits: Vec::new(),
            stalled: 1 + origin.companions.len(),
            victim: None,
            late_phase: own_phase,
            seen_phase: own_phase,
            died: false,
        };
        for rank in origin.companions.iter().chain([&origin.rank()]) {
            wave.latest_ns[rank.index()] = i64::MAX;
        }
        let last = match target.wait {
            Some(wait) => wait.window.0,
            None => summary.windows_of(&(target.phase..=target.phase)).end - 1,
        };
        let (mut trial, mut events) = (Trial::new(run, origin)?, 0);
        for (window, planned) in (0..).zip(&summary.plan.windows).skip(trial.first.index()) {
            // A chain needs the wait that was asked about, or else any victim.
            let needed = window <= last && (target.wait.is_some() || wave.victim.is_none());
            events += planned.events;
            if !needed && (events > WAVE_EVENTS || window > last && wave.hit_everyone()) {
                break;
            }
            wave.compare(&*run.view(WindowId(window))?, &*trial.view(WindowId(window))?);
            if window + 1 >= origin.windows.end && (wave.died || planned.cut) {
                break;
            }
        }
        Ok(wave)
    }

    /// The last wait of the step that the delay made longer, or failing that one of a later step.
    pub fn victim(&self) -> Option<Piece> {
        self.victim.map(|(_, wait)| wait)
    }

    /// The hops from a wait back to the origin's rank, each the first that made its rank late.
    /// `None` if they lead elsewhere, or through the waiting rank again.
    pub fn hops_from(&self, wait: Piece) -> Option<Vec<Piece>> {
        let first: FxHashMap<_, _> =
            self.hits.iter().map(|hit| (hit.piece.rank(), &hit.piece)).collect();
        let (mut hops, mut cause) = (vec![wait], wait.hop?.cause);
        while cause != self.origin.rank() {
            let piece =
                first.get(&cause).filter(|_| cause != wait.rank() && hops.len() <= first.len())?;
            hops.push(**piece);
            cause = piece.hop?.cause;
        }
        Some(hops)
    }

    fn hit_everyone(&self) -> bool {
        self.hits.len() + self.stalled >= self.latest_ns.len()
    }

    fn compare(&mut self, with: &View, without: &View) {
        let mut slowest = None;
        self.died = true;
        let shards = with.detail.shards().zip(without.detail.shards());
        for ((was, other), shard) in shards.zip(&self.run.summary.plan.shards) {
            let late = |a: Nanos, b: Nanos| (a - b).0;
            // A message that is still on its way keeps the delay alive.
            self.died &= was.tile.carry.iter().all(|&slot| {
                late(was.slots[slot as usize].time, other.slots[slot as usize].time) < self.least_ns
            });
            let reached = was.tile.track_spans().filter_map(|(spans, _)| Some(spans.last()?.phase));
            let own = reached.filter(|phase| self.run.summary.group().phases().contains(phase));
            slowest = own.chain(slowest).min();
            for &rank in &shard.ranks {
                self.died &= with.clock_ns(rank) - without.clock_ns(rank) < self.least_ns;
                let late_ns = |entry: usize| late(was.end[entry], other.end[entry]);
                if with.entries(rank).all(|entry| late_ns(entry) < self.least_ns) {
                    continue;
                }
                for call in with.calls(rank) {
                    let entry = call.place.entry;
                    if late_ns(entry) >= self.least_ns {
                        self.book(
                            &call,
                            late_ns(entry),
                            late(was.start[entry], other.start[entry]),
                        );
                    }
                }
            }
        }
        self.seen_phase = self.seen_phase.max(slowest.unwrap_or_default());
    }

    /// Takes in a call that ends `late_ns` late, having started `start_late_ns` late.
    fn book(&mut self, call: &Call, late_ns: i64, start_late_ns: i64) {
        let rank = call.place.rank;
        let own = self.run.summary.group().phases();
        if own.contains(&call.phase) {
            self.late_phase = self.late_phase.max(call.phase);
        }
        let before_ns = self.latest_ns[rank.index()];
        self.latest_ns[rank.index()] = before_ns.max(late_ns);
        let grew = 2 * (late_ns - start_late_ns) >= self.origin.gain_ns;
        if before_ns > 0 && !grew {
            return;
        }
        let need = call.binding().filter(|need| need.arrival.rank != RankId::NONE);
        let held = self.origin.held.iter().find(|held| held.place == call.place);
        let piece = match held {
            Some(held) => self.origin.hop_to(held),
            None => Piece::of(call, need.as_ref()),
        };
        let released_ns = piece.start_ns;
        if before_ns == 0 {
            let from = piece.hop.map_or(self.origin.rank(), |hop| hop.cause);
            self.hits.push(Hit { piece, from });
        }
        if grew && released_ns > call.start_ns && call.start_ns < self.target.span_ns.end {
            let within = (*own.start()..=self.target.phase).contains(&call.phase);
            let rating = (within, released_ns, released_ns - call.start_ns, Reverse(rank));
            let wait = match held {
                Some(_) => piece,
                None => Piece::of(call, call.awaited().as_ref()),
            };
            if self.victim.is_none_or(|(best, _)| rating > best) {
                self.victim = Some((rating, wait));
            }
        }
    }

    pub fn reach(mut self) -> Reach {
        let plan = &self.run.summary.plan;
        self.hits.sort_by_key(|hit| hit.piece.start_ns);
        let mut depths = vec![0; self.latest_ns.len()];
        // The most hops, and when they were first made.
        let mut front = (0, 0);
        for hit in &self.hits {
            let depth = depths[hit.from.index()] + 1;
            depths[hit.piece.rank().index()] = depth;
            if depth > front.0 {
                front = (depth, hit.piece.start_ns);
            }
        }
        let first_ns = self.hits.first().map_or(0, |hit| hit.piece.start_ns);
        let last = self.hits.last();
        let per_second = |count: usize, until_ns: i64| {
            (count > 0 && until_ns > first_ns)
                .then(|| count as f64 * 1e9 / (until_ns - first_ns) as f64)
        };
        let later = self.hits.iter().filter(|hit| hit.piece.start_ns > first_ns).count();
        let nodes: FxHashSet<_> =
            self.hits.iter().map(|hit| plan.rank_node[hit.piece.rank().index()]).collect();
        let lost_ns = self.hits.iter().map(|hit| self.latest_ns[hit.piece.rank().index()]);
        // Shut-down counts with the last step, and start-up with the first.
        let step = |phase: Phase| {
            let group = &plan.groups[plan.group_at(phase)];
            let index = phase.index().saturating_sub(group.phase_at(0).index());
            group.steps.get(index).or(group.steps.last()).copied()
        };
        let mut reach = Reach {
            ranks_hit: self.hits.len() as u32,
            nodes_hit: nodes.len() as u32,
            time_lost_ns: Nanos(lost_ns.fold(0, i64::saturating_add)),
            hops: front.0,
            spread_ns: Nanos(
                last.map_or(0, |hit| hit.piece.start_ns - self.origin.piece.end_ns).max(0),
            ),
            hops_per_second: per_second(front.0.saturating_sub(1) as usize, front.1),
            ranks_per_second: last.and_then(|hit| per_second(later, hit.piece.start_ns)),
            last_hit_step: last.and_then(|hit| step(hit.piece.phase)),
            died_in_step: step(self.late_phase).filter(|_| self.died),
            followed_to_step: step(self.seen_phase),
            text: String::new(),
        };
        reach.text = words::reach(&reach, self.hit_everyone());
        reach
    }
}

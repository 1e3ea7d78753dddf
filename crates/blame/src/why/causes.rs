//! Where the time went when no one piece explains it, by region and rank.
//!
//! The critical path of a step is exactly as long as the step. So its difference from that of a
//! usual step, region by region, adds up to the lost time.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use ripplecast_tile::RegionId;
use ripplecast_trace::{Nanos, RankId};

use super::search::Search;
use super::suspect::kind_of;
use crate::answer::{Cause, CauseKind, OriginKind, Verdict, Why};
use crate::path::{Leg, Piece};
use crate::{Result, Run};

/// The most events to re-simulate for one step's path. The last leg followed stands for the rest.
const SAMPLE_EVENTS: u64 = 8_000_000;
const MAX_CAUSES: usize = 8;
const SHORTER_KINDS: usize = 2;
/// The most slow ranks that an answer lists.
const MAX_SLOW_RANKS: usize = 1_024;
/// A rank holds a path if it has one part in so many of it. Its work is uneven if it has as much
/// of the step more than its peers do.
const HOLDS_PARTS: i64 = 5;

/// One region's part of a path.
#[derive(Clone, Debug, Default)]
struct Share {
    time_ns: f64,
    events: f64,
    /// The sum of its pieces' squared lengths.
    squares: f64,
    ranks_ns: BTreeMap<RankId, f64>,
    longest: Option<Piece>,
    /// The part of its time that lies in calls.
    calls_ns: f64,
}

impl Share {
    /// How many pieces its time is in, where those that are much shorter than the rest hardly count.
    fn pieces(&self) -> f64 {
        self.time_ns.powi(2) / self.squares.max(1.)
    }
}

type Makeup = BTreeMap<RegionId, Share>;

impl Run {
    /// Slowest first.
    pub(crate) fn always_slow(&self) -> Result<Vec<Cause>> {
        let slow = &self.survey()?.slow;
        let listed = slow.iter().take(MAX_SLOW_RANKS).map(|own| Cause {
            ranks: slow.len() as u32,
            ..self.cause(CauseKind::AlwaysSlow, own.rank, own.region, own.excess_ns)
        });
        Ok(listed.collect())
    }

    fn cause(&self, kind: CauseKind, rank: RankId, region: RegionId, excess_ns: i64) -> Cause {
        let summary = &self.summary;
        Cause {
            kind,
            region: summary.region_name(region).to_owned(),
            region_path: summary.region_path(region).to_owned(),
            rank,
            node: summary.plan.node_of(rank).id,
            ranks: 1,
            excess_ns: Nanos(excess_ns),
            events: 0,
            usual_events: 0,
        }
    }
}

impl Search<'_> {
    /// Gives the verdict on a step or wait that has no origin. If unusual, it has its causes.
    pub fn judge_without_origin(&mut self, why: &mut Why) -> Result<()> {
        let (summary, target) = (&*self.run.summary, self.target);
        let mut unusual = target.unusual;
        // Where most steps have more work than the shortest ones, that is no loss.
        if let Some(kind) = summary.lengths.kind(target.step).filter(|_| target.wait.is_none())
            && 2 * kind.steps.len() > summary.group().steps.len()
            && why.is_mostly(CauseKind::MoreWork)
        {
            (unusual, why.usual_ns, why.causes) = (false, Nanos(kind.usual_ns), Vec::new());
        }
        let (holders, mut slow) = (self.holders()?, self.run.always_slow()?);
        // A wait, or a long step, is about the slow ranks only if it waits for one of them.
        let is_awaited = |cause: &Cause| match target.wait {
            Some(_) => holders.iter().any(|piece| piece.rank() == cause.rank),
            None => {
                why.causes.first().is_some_and(|first| first.rank == cause.rank && first.ranks == 1)
            }
        };
        if (unusual || target.wait.is_some()) && !slow.iter().any(is_awaited) {
            slow.clear();
        }
        if !slow.is_empty() {
            (why.verdict, why.causes) = (Verdict::AlwaysSlow, slow);
        } else if unusual {
            why.verdict = Verdict::NoSingleOrigin;
            if target.wait.is_some() {
                why.usual_ns = why.usual_ns.min(Nanos(summary.longest_waits.usual_ns(target.step)));
            }
        } else if let Some(piece) = holders.first() {
            let excess_ns = self.history.over_peers_ns(piece)?;
            let step_ns = summary.lengths.value_ns(target.step);
            if excess_ns >= target.notable_ns.max(step_ns / HOLDS_PARTS) {
                let cause =
                    self.run.cause(CauseKind::Imbalance, piece.rank(), piece.region, excess_ns);
                (why.verdict, why.causes) = (Verdict::Imbalance, vec![cause]);
            }
        }
        Ok(())
    }

    /// For each rank whose compute holds the path, its longest piece there. Longest held first.
    fn holders(&mut self) -> Result<Vec<Piece>> {
        let (pieces, span_ns) = (self.glance()?, &self.target.span_ns);
        let seen_ns: i64 = pieces.iter().map(|piece| piece.within_ns(span_ns)).sum();
        let mut held = BTreeMap::<RankId, (i64, Piece)>::new();
        for piece in pieces.iter().filter(|piece| piece.is_compute()) {
            let (held_ns, longest) = held.entry(piece.rank()).or_insert((0, *piece));
            *held_ns += piece.within_ns(span_ns);
            *longest = std::cmp::max_by_key(*piece, *longest, Piece::length_ns);
        }
        let mut held: Vec<_> =
            held.into_values().filter(|own| HOLDS_PARTS * own.0 >= seen_ns).collect();
        held.sort_by_key(|&(held_ns, _)| Reverse(held_ns));
        Ok(held.into_iter().map(|(_, longest)| longest).collect())
    }

    /// What made an unusual step or wait long, largest first.
    pub fn spread_causes(&mut self) -> Result<Vec<Cause>> {
        let (summary, target) = (&*self.run.summary, self.target);
        let makeup = self.makeup(&target.legs)?;
        let usual = if target.wait.is_none() { self.usual_makeup(&makeup)? } else { Makeup::new() };
        let mut causes = Vec::new();
        for (region, share) in makeup {
            let none = Share::default();
            let usual = usual.get(&region).unwrap_or(&none);
            let excess_ns = (share.time_ns - usual.time_ns) as i64;
            if excess_ns < (target.lost_ns() / 20).max(1) {
                continue;
            }
            let long = self.tried.iter().map(|finding| &finding.main).filter(|suspect| {
                suspect.piece.region == region && suspect.piece.within_ns(&target.span_ns) > 0
            });
            let long_ns: i64 = long.map(|suspect| suspect.excess_ns).sum();
            let more_ns = share.time_ns * (1. - usual.pieces() / share.pieces());
            let most = share.ranks_ns.iter().min_by(|a, b| b.1.total_cmp(a.1));
            let (Some((&rank, _)), Some(longest)) = (most, share.longest) else { continue };
            let (mut ranks, mut kind) = (share.ranks_ns.len() as u32, CauseKind::ManySmallDelays);
            let in_calls = 2. * (share.calls_ns - usual.calls_ns) >= excess_ns as f64;
            if in_calls && target.wait.is_none() && 2. * more_ns < excess_ns as f64 {
                kind = CauseKind::SlowTransfers;
            } else if 2 * long_ns >= excess_ns {
                kind = CauseKind::SeveralDelays;
            } else if target.wait.is_none() && 2. * more_ns >= excess_ns as f64 {
                let own = self.history.profile(rank, target.phase, longest.place.window)?;
                let model = self.history.model(rank, target.phase, longest.place.window)?;
                let same = (1..=model.events_in(region)).contains(&own.events_in(region));
                kind = if same && ranks > 1 {
                    CauseKind::OneAfterAnother
                } else {
                    CauseKind::MoreWork
                };
            } else if target.wait.is_none() && self.history.is_shared(&longest, excess_ns)? {
                let group = summary.plan.rank_group[rank.index()];
                ranks = summary.plan.rank_group.iter().filter(|&&own| own == group).count() as u32;
                kind = CauseKind::AllRanks;
            }
            causes.push(Cause {
                ranks,
                events: share.events.round() as u64,
                usual_events: usual.events.round() as u64,
                ..self.run.cause(kind, rank, region, excess_ns)
            });
        }
        causes.sort_by_key(|cause| Reverse(cause.excess_ns));
        causes.truncate(MAX_CAUSES);
        Ok(causes)
    }

    /// That of a usual step. If it lacks much of this one's work, a shorter kind of step may have it.
    fn usual_makeup(&mut self, own: &Makeup) -> Result<Makeup> {
        let (summary, target) = (&*self.run.summary, self.target);
        let (lengths, group) = (&summary.lengths, summary.group());
        let quiet = self.history.quiet_phases(target.phase).into_iter();
        let quiet = quiet.min_by_key(|&phase| lengths.excess_ns(summary.step_index(phase)).abs());
        let shorter = lengths.kinds.iter().take(SHORTER_KINDS);
        let shorter =
            shorter.filter(|kind| target.duration_ns() - kind.usual_ns > target.lost_ns() / 2);
        let shorter = shorter.map(|kind| group.phase_at(kind.steps[kind.steps.len() / 2]));
        let mut first = None;
        for phase in quiet.into_iter().chain(shorter) {
            let usual = self.makeup(&Leg::of_phases(summary, &(phase..=phase)))?;
            let lacking = own.iter().filter(|(region, _)| !usual.contains_key(region));
            if 2. * lacking.map(|(_, share)| share.time_ns).sum::<f64>() < target.lost_ns() as f64 {
                return Ok(usual);
            }
            first.get_or_insert(usual);
        }
        Ok(first.unwrap_or_default())
    }

    fn makeup(&mut self, legs: &[Leg]) -> Result<Makeup> {
        let mut legs: Vec<_> = legs.iter().collect();
        legs.sort_by_key(|leg| Reverse(leg.length_ns()));
        let whole_ns: i64 = legs.iter().map(|leg| leg.length_ns()).sum();
        let (mut makeup, mut events, mut left_ns) = (Makeup::new(), 0, whole_ns);
        for (index, leg) in legs.iter().enumerate() {
            events += leg.events;
            let rest_ns = left_ns - leg.length_ns();
            // The longest leg is often of another kind than the rest, so it stands for no other.
            let last = rest_ns <= whole_ns / 100 || index > 0 && events >= SAMPLE_EVENTS;
            let weight = if last { left_ns as f64 / leg.length_ns() as f64 } else { 1. };
            for piece in self.follow(leg)?.iter() {
                let time_ns = piece.within_ns(&leg.span_ns) as f64 * weight;
                if time_ns > 0. {
                    let share = makeup.entry(piece.region).or_default();
                    share.time_ns += time_ns;
                    share.calls_ns +=
                        if kind_of(piece) == OriginKind::Transfer { time_ns } else { 0. };
                    share.squares += time_ns.powi(2) / weight;
                    share.longest =
                        share.longest.into_iter().chain([*piece]).max_by_key(Piece::length_ns);
                    share.events += if piece.gap { 0. } else { weight };
                    *share.ranks_ns.entry(piece.rank()).or_default() += time_ns;
                }
            }
            if last {
                let note = "The causes are estimated from a sample of the critical path.";
                if rest_ns > whole_ns / 100 && !self.notes.iter().any(|known| known == note) {
                    self.notes.push(note.to_owned());
                }
                break;
            }
            left_ns = rest_ns;
        }
        Ok(makeup)
    }
}

impl Why {
    /// Whether causes of this kind make up most of them.
    pub(crate) fn is_mostly(&self, kind: CauseKind) -> bool {
        let own = self.causes.iter().filter(|cause| cause.kind == kind);
        let sum_ns = |causes: &mut dyn Iterator<Item = &Cause>| {
            causes.map(|own| own.excess_ns.0).sum::<i64>()
        };
        2 * sum_ns(&mut { own }) > sum_ns(&mut self.causes.iter())
    }
}

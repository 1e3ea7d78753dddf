//! Where the time went when no one piece explains it, by region and rank.
//!
//! The critical path of a step is exactly as long as the step. So its difference from that of a
//! usual step, region by region, adds up to the lost time.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use ripplecast_tile::RegionId;
use ripplecast_trace::{Nanos, RankId};

use super::search::Search;
use crate::Result;
use crate::answer::{Cause, CauseKind};
use crate::history::Profile;
use crate::path::Leg;
use crate::rhythm::median;

/// The most events to re-simulate for one step's path. The last leg followed stands for the rest.
const SAMPLE_EVENTS: u64 = 8_000_000;
const MAX_CAUSES: usize = 8;
/// How many of the ranks that hold the path longest are compared with their peers.
const SLOW_SUSPECTS: usize = 3;
/// A slow rank takes this much longer than its peers, in percent, and this much of the step.
const SLOW_PERCENT: i64 = 12;
const SLOW_STEP_PERCENT: i64 = 4;

/// One region's part of a path.
#[derive(Clone, Debug, Default)]
struct Share {
    time_ns: f64,
    events: f64,
    ranks_ns: BTreeMap<RankId, f64>,
}

type Makeup = BTreeMap<RegionId, Share>;

impl Search<'_> {
    /// What made an unusual step or wait long, largest first.
    pub fn spread_causes(&mut self) -> Result<Vec<Cause>> {
        let (summary, target) = (&*self.run.summary, self.target);
        let model = summary.lengths.model(target.step).map(|step| summary.group().phase_at(step));
        let usual = match model.filter(|_| target.wait.is_none()) {
            Some(phase) => self.makeup(&Leg::of_phases(summary, &(phase..=phase)))?,
            None => Makeup::new(),
        };
        let mut causes = Vec::new();
        for (region, share) in self.makeup(&target.legs)? {
            let none = Share::default();
            let usual = usual.get(&region).unwrap_or(&none);
            let excess_ns = (share.time_ns - usual.time_ns) as i64;
            if excess_ns < (target.lost_ns() / 20).max(1) {
                continue;
            }
            let long = self.tried.iter().filter(|suspect| {
                suspect.piece.region == region && suspect.piece.within_ns(&target.span_ns) > 0
            });
            let (long_ns, companions) = long.fold((0, 0), |(sum_ns, most), suspect| {
                (sum_ns + suspect.excess_ns, suspect.companions.max(most))
            });
            let more_ns = share.time_ns * (1. - usual.events / share.events.max(1.));
            let kind = if 2 * long_ns >= excess_ns {
                CauseKind::SeveralDelays
            } else if target.wait.is_none() && 2. * more_ns >= excess_ns as f64 {
                CauseKind::MoreWork
            } else {
                CauseKind::ManySmallDelays
            };
            let most = share.ranks_ns.iter().min_by(|a, b| b.1.total_cmp(a.1));
            let Some((&rank, _)) = most else { continue };
            causes.push(Cause {
                ranks: (share.ranks_ns.len() as u32).max(companions + 1).min(summary.plan.ranks()),
                events: share.events.round() as u64,
                usual_events: usual.events.round() as u64,
                ..self.cause(kind, rank, region, excess_ns)
            });
        }
        causes.sort_by_key(|cause| Reverse(cause.excess_ns));
        causes.truncate(MAX_CAUSES);
        Ok(causes)
    }

    /// Ranks on the path that compute longer than their peers, in this step and in others.
    pub fn slow_ranks(&mut self) -> Result<Vec<Cause>> {
        let (summary, target) = (&*self.run.summary, self.target);
        let step_ns = summary.lengths.plain_ns(target.step);
        // What a rank does only every so many steps does not make it always slow.
        let regular = summary.lengths.period(target.step).is_some();
        let Some(leg) = target.legs.iter().max_by_key(|leg| leg.length_ns()).filter(|_| !regular)
        else {
            return Ok(Vec::new());
        };
        let mut held_ns = BTreeMap::<RankId, i64>::new();
        let pieces = self.glance(leg)?;
        let seen_ns: i64 = pieces.iter().map(|piece| piece.within_ns(&leg.span_ns)).sum();
        for piece in pieces.iter().filter(|piece| piece.is_compute()) {
            *held_ns.entry(piece.rank()).or_default() += piece.within_ns(&leg.span_ns);
        }
        let mut held: Vec<_> = held_ns.into_iter().filter(|&(_, ns)| 5 * ns >= seen_ns).collect();
        held.sort_by_key(|&(_, ns)| Reverse(ns));

        let mut causes = Vec::new();
        for (rank, _) in held.into_iter().take(SLOW_SUSPECTS) {
            let mut over = Vec::new();
            for phase in
                [target.phase].into_iter().chain(self.history.other_phases(target.phase, 3))
            {
                let peers = self.history.peers(rank).into_iter();
                let peers: Result<Vec<_>> =
                    peers.map(|peer| self.history.profile(peer, phase)).collect();
                let found = over_peers(&*self.history.profile(rank, phase)?, &peers?, step_ns);
                over.push(found);
                if found.is_none() {
                    break;
                }
            }
            if let (Some((region, excess_ns)), true) = (over[0], over.iter().all(Option::is_some)) {
                causes.push(self.cause(CauseKind::AlwaysSlow, rank, region, excess_ns));
            }
        }
        causes.sort_by_key(|cause| Reverse(cause.excess_ns));
        Ok(causes)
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

    fn cause(&self, kind: CauseKind, rank: RankId, region: RegionId, excess_ns: i64) -> Cause {
        let summary = &self.run.summary;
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

/// If a rank is slow beside its peers: the region where it is most so, and by how much in all.
fn over_peers(
    own: &Profile,
    peers: &[std::rc::Rc<Profile>],
    step_ns: i64,
) -> Option<(RegionId, i64)> {
    let (mut over, mut usual_ns) = (Vec::new(), 0);
    for (region, own_ns) in &own.compute_ns {
        if let Some(peer_ns) =
            median(peers.iter().filter_map(|peer| peer.compute_ns.get(region).copied()))
        {
            usual_ns += peer_ns;
            over.push((own_ns - peer_ns, *region));
        }
    }
    let excess_ns: i64 = over.iter().map(|&(ns, _)| ns).sum();
    let least_ns = (usual_ns * SLOW_PERCENT).max(step_ns * SLOW_STEP_PERCENT) / 100;
    over.into_iter().max().filter(|_| excess_ns > least_ns).map(|(_, region)| (region, excess_ns))
}

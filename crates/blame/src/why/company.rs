//! Delays that happen side by side, and which of them began it.
//!
//! Removing one of several gives nothing back, so they are weighed as one. Calls that overran
//! together were held up by one thing that the trace does not link them to. That is a rank that
//! overran outside MPI at the same time, if there is one, and otherwise one of them or the network.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use rayon::prelude::*;
use ripplecast_tile::{Phase, WindowId};
use ripplecast_trace::{Op, RankId, Unmodelled};
use rustc_hash::FxHashSet;

use super::search::{RECENT_STEPS, Search};
use super::suspect::{Finding, Suspect, kind_of};
use crate::Result;
use crate::answer::OriginKind;
use crate::path::Piece;

/// The most ranks that are removed along with one. A scenario takes 256 clauses.
pub(super) const MAX_COMPANY: usize = 128;
/// How many earlier steps are searched for a stall that a wrong clock may have moved.
const DOUBTED_STEPS: usize = 3;

impl Search<'_> {
    /// A suspect with the calls that overran beside it, under the one that most likely began it.
    pub fn with_held_calls(&mut self, suspect: Suspect) -> Result<Finding> {
        let mut finding = Finding::alone(suspect);
        let Suspect { piece, kind, excess_ns, .. } = finding.main;
        if kind == OriginKind::Noise {
            return Ok(finding);
        }
        let (mut calls, mut sources): (Vec<_>, Vec<_>) =
            (self.beside(&piece, excess_ns)?.into_iter())
                .filter(|other| other.within_ns(&(piece.start_ns..piece.end_ns)) >= excess_ns / 2)
                .filter(|other| (other.end_ns - piece.end_ns).abs() <= excess_ns / 2)
                .partition(|other| kind_of(other) == OriginKind::Transfer);
        // What holds a call up ends before it, as far as clocks and schedulers let one tell.
        if kind != OriginKind::Transfer {
            calls.retain(|call| call.end_ns >= piece.end_ns - excess_ns / 8);
        }
        (finding.held, finding.more_held) = self.confirm(calls, excess_ns / 2, Self::suspect)?;
        if kind != OriginKind::Transfer {
            finding.undecided = finding.more_held > 0;
            return Ok(finding);
        }
        sources.retain(|source| source.end_ns <= piece.end_ns + excess_ns / 8);
        let (mut sources, more) = self.confirm(sources, excess_ns / 2, Self::suspect)?;
        sources.sort_by_key(|source| Reverse(source.excess_ns));
        let mut late = std::mem::take(&mut finding.held);
        late.insert(0, finding.main.clone());
        if let Some(longest_ns) = sources.first().map(|source| source.excess_ns) {
            let mut ranks = FxHashSet::default();
            sources.retain(|own| 4 * own.excess_ns >= 3 * longest_ns && ranks.insert(own.rank()));
            late.truncate(MAX_COMPANY);
            finding.main = sources.remove(0);
            (finding.companions, finding.more_companions) = (sources, more);
            // What a server or another model does at the same time may be its own job.
            let groups = &self.run.summary.plan.rank_group;
            let is_stranger = groups[finding.main.rank().index()] != groups[piece.rank().index()]
                && finding.main.kind == OriginKind::Compute
                && !piece.unlinked;
            finding.undecided = finding.more_held > 0 || is_stranger;
        } else {
            let culprit = self.culprit(&late)?.filter(|_| finding.more_held == 0);
            finding.undecided = culprit.is_none();
            finding.main = late.remove(culprit.unwrap_or(0));
            if finding.undecided {
                let mut shorter = self.beside(&piece, excess_ns / 4)?;
                let before_ns = piece.end_ns - excess_ns / 8..=piece.end_ns;
                shorter.retain(|own| kind_of(own) != kind && before_ns.contains(&own.end_ns));
                let (shorter, _) = self.confirm(shorter, excess_ns / 8, Self::suspect)?;
                finding.nearby = shorter.iter().map(Suspect::rank).collect();
            }
            let unseen = self.unseen_sources(&piece, excess_ns)?;
            finding.undecided |= !unseen.is_empty();
            finding.nearby.extend(unseen);
        }
        finding.held = late;
        Ok(finding)
    }

    /// Ranks of other nodes that overran as much in a late call's step, at another time. Where data
    /// goes one way, clocks can be so far apart that waiting for them looks like a slow transfer.
    pub fn unseen_sources(&mut self, call: &Piece, excess_ns: i64) -> Result<Vec<RankId>> {
        let (run, plan) = (self.run, &self.run.summary.plan);
        if self.target.is_large() || self.target.alone {
            return Ok(Vec::new());
        }
        let mut ranks = Vec::new();
        for phase in self.phases_to_doubt(call) {
            let mut loads = run.loads_in(phase)?;
            loads.retain(|(rank, own)| {
                4 * own[0].excess_ns >= 3 * excess_ns
                    && plan.node_of(*rank).id != plan.node_of(call.rank()).id
            });
            let pieces = loads.iter().map(|&(rank, _)| Piece { phase, ..call.on(rank) }).collect();
            let (found, _) = self.confirm(pieces, excess_ns * 3 / 4, Self::step_suspect)?;
            ranks.extend(found.iter().map(Suspect::rank));
        }
        Ok(ranks)
    }

    /// A call's own step and, if the clocks are an estimate, the last few long ones.
    fn phases_to_doubt(&self, call: &Piece) -> BTreeSet<Phase> {
        let summary = &*self.run.summary;
        let step = if summary.plan.clocks_are_estimated { self.target.step + 1 } else { 0 };
        let long = (0..step).rev().take(RECENT_STEPS).filter(|&at| summary.lengths.is_long(at));
        let earlier = long.take(DOUBTED_STEPS).map(|at| summary.group().phase_at(at));
        let own = summary.plan.step_of(call.phase).map(|_| call.phase);
        own.into_iter().chain(earlier).collect()
    }

    /// Adds the ranks that overran as much in the same work one after another, as in a pipeline.
    /// Each gives back only its own part.
    pub fn add_series(&mut self, finding: &mut Finding) -> Result<()> {
        let Suspect { piece, kind, excess_ns, .. } = finding.main;
        if kind != OriginKind::Compute
            || finding.pieces() > 1
            || !finding.is_removable()
            || !self.target.unusual
            || 4 * finding.gain_ns >= 3 * self.target.sought_ns
        {
            return Ok(());
        }
        let mut ranks: FxHashSet<_> = finding.removed().map(Suspect::rank).collect();
        let is_alike = |other: &&Piece| {
            (other.phase, other.region, kind_of(other)) == (piece.phase, piece.region, kind)
                && other.length_ns() >= excess_ns
                && ranks.insert(other.rank())
        };
        let early = self.done_early(piece.phase)?;
        let alike = self.seen().chain(&early).filter(is_alike).copied().collect();
        let (others, more) = self.confirm(alike, excess_ns * 3 / 4, Self::suspect)?;
        let mut joint = finding.clone();
        joint.companions.extend(others);
        if more == 0
            && (finding.companions.len() + 1..=MAX_COMPANY).contains(&joint.companions.len())
        {
            joint.gain_ns = self.gain_ns(&joint)?;
            if 2 * joint.gain_ns >= 2 * finding.gain_ns + excess_ns {
                self.tried.retain(|other| !joint.covers(&other.main.piece));
                *finding = joint;
            }
        }
        Ok(())
    }

    /// Whether a suspect's rank computed no longer in its step than the ranks that made the same calls.
    pub fn is_common_work(&self, suspect: &Suspect) -> Result<bool> {
        let is_step = self.run.summary.plan.step_of(suspect.piece.phase).is_some();
        if suspect.kind != OriginKind::Compute || !is_step || self.target.is_large() {
            return Ok(false);
        }
        let loads = self.run.loads_in(suspect.piece.phase)?;
        let own = loads.iter().find(|(rank, _)| *rank == suspect.rank());
        Ok(own.is_some_and(|(_, own)| own[0].is_common(suspect.excess_ns)))
    }

    /// Of calls that ended late together, the only one that can have held up the others.
    fn culprit(&self, late: &[Suspect]) -> Result<Option<usize>> {
        let only = |is_it: &dyn Fn(usize) -> bool| {
            let mut found = (0..late.len()).filter(|&index| is_it(index));
            found.next().filter(|_| found.next().is_none())
        };
        if let [alone] = late {
            let own = !alone.piece.unlinked || alone.piece.op == Op::Unmodelled(Unmodelled::FileIo);
            return Ok(own.then_some(0));
        }
        let mut partners = Vec::new();
        for Suspect { piece, .. } in late {
            let view = self.run.view(piece.place.window)?;
            partners.push(view.call(piece.place).senders().collect::<Vec<RankId>>());
        }
        let is_local = |index: usize| {
            let Piece { op, unlinked, .. } = late[index].piece;
            !unlinked && matches!(op, Op::Isend | Op::Issend | Op::Irecv | Op::Start | Op::Bsend)
        };
        // Of two partners either may have held up the other, but many have only one in common.
        let is_hub = |index: usize| {
            let mut others = partners.iter().enumerate().filter(|&(other, _)| other != index);
            late.len() > 2 && others.all(|(_, partners)| partners.contains(&late[index].rank()))
        };
        Ok(only(&is_local).or_else(|| only(&is_hub)))
    }

    /// The finding with the ranks that overran in the same way at the same time, if there are any.
    pub fn with_companions(&mut self, finding: &Finding) -> Result<Option<Finding>> {
        let Suspect { piece, kind, excess_ns, pieces, .. } = finding.main;
        let (companions, more_companions) = if pieces > 1 {
            let loads = self.run.loads_in(piece.phase)?;
            let own = loads.iter().find(|(rank, _)| *rank == piece.rank());
            let least_ns = (own.map_or(0, |own| own.1[0].excess_ns) - excess_ns / 2).max(1);
            let mut alike: Vec<_> =
                loads.iter().filter(|(_, own)| own[0].excess_ns >= least_ns).collect();
            alike.sort_by_key(|(_, own)| Reverse(own[0].excess_ns));
            let others = alike.iter().filter(|(rank, _)| *rank != piece.rank());
            let others = others.map(|&&(rank, _)| piece.on(rank)).collect();
            self.confirm(others, excess_ns / 2, Self::step_suspect)?
        } else {
            let mut alike = self.beside(&piece, excess_ns)?;
            alike.retain(|other| {
                kind_of(other) == kind && other.length_ns() >= piece.length_ns() - excess_ns / 2
            });
            // What a server does at the same time is its own job.
            let groups = &self.run.summary.plan.rank_group;
            alike.retain(|other| {
                other.region == piece.region
                    || groups[other.rank().index()] == groups[piece.rank().index()]
            });
            // A rank that stalls in every step has two that overlap this one.
            let overlap_ns = |other: &Piece| other.within_ns(&(piece.start_ns..piece.end_ns));
            alike.sort_by_key(|other| {
                (other.rank(), other.phase != piece.phase, Reverse(overlap_ns(other)))
            });
            alike.dedup_by_key(|other| other.rank());
            alike.sort_by_key(|other| other.region != piece.region);
            self.confirm(alike, 0, Self::suspect)?
        };
        let found = !companions.is_empty();
        Ok(found.then(|| Finding { companions, more_companions, ..finding.clone() }))
    }

    /// Those of some pieces that overran, and how many more there would be among those not tried.
    fn confirm(
        &mut self,
        pieces: Vec<Piece>,
        least_ns: i64,
        suspect: fn(&mut Self, &Piece) -> Result<Option<Suspect>>,
    ) -> Result<(Vec<Suspect>, u32)> {
        let mut found = Vec::new();
        for piece in pieces.iter().take(MAX_COMPANY) {
            let own = suspect(self, piece)?.filter(|own| own.kind != OriginKind::Noise);
            found.extend(own.filter(|own| own.excess_ns >= least_ns));
        }
        let more = pieces.len().saturating_sub(MAX_COMPANY) * found.len() / MAX_COMPANY;
        Ok((found, more as u32))
    }

    /// Other ranks' pieces that overlap this one, and are at least half as long as its excess.
    fn beside(&self, piece: &Piece, excess_ns: i64) -> Result<Vec<Piece>> {
        let (summary, window) = (&*self.run.summary, piece.place.window);
        let mut windows = vec![window];
        // One that ended a little earlier or later may lie in the window beside.
        let before = window.0.checked_sub(1).filter(|_| !summary.follows_cut(window));
        windows
            .extend(before.filter(|&at| summary.window_end_ns(at) > piece.start_ns).map(WindowId));
        if !summary.ends_at_cut(window.0)
            && window.index() + 1 < summary.plan.windows.len()
            && summary.window_end_ns(window.0) < piece.end_ns + excess_ns
        {
            windows.push(WindowId(window.0 + 1));
        }
        let mut found = Vec::new();
        for window in windows {
            let view = self.run.view(window)?;
            found.par_extend(summary.plan.shards.par_iter().flat_map_iter(|shard| {
                let others = shard.ranks.iter().filter(|&&rank| rank != piece.rank());
                let pieces = others.flat_map(|&rank| view.long_pieces(rank, excess_ns / 2));
                pieces.filter(|other| other.within_ns(&(piece.start_ns..piece.end_ns)) > 0)
            }));
        }
        Ok(found)
    }
}

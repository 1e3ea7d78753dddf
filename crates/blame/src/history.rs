//! How long some work should have taken.
//!
//! That is as long as it takes its own rank in steps where nothing went wrong, and longer by
//! whatever it takes the rank's peers longer in this step. So neither a rank's larger share nor a
//! heavier step is an overrun, and an overrun stays one however many steps have it.

use std::ops::Range;
use std::rc::Rc;

use ripplecast_tile::{Phase, WindowId};
use ripplecast_trace::{Op, RankId};
use rustc_hash::FxHashMap;

use crate::norm::{Norm, median};
use crate::path::Piece;
use crate::profile::{Profile, Sort};
use crate::{Result, Run};

/// How many quiet steps make a history.
const HISTORY_STEPS: usize = 15;
/// The fewest that do, where each costs so many events of a shard that they pass this in all.
const LEAST_HISTORY_STEPS: u64 = 5;
const HISTORY_EVENTS: u64 = 1_000_000;
/// Peers are this many ranks spread over the job, and the nearest on either side.
const SPREAD_PEERS: u32 = 11;
const NEAR_PEERS: u32 = 2;
/// Fewer values than this have no scatter to speak of, and are no repetition.
const SEVERAL: usize = 5;
/// Profiles are forgotten once they hold this many pieces between them.
const KEPT_PIECES: usize = 2_000_000;

/// A part of a rank's step that can be found again in other steps and on other ranks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Work {
    /// The `number`th of `count` pieces of a sort.
    Piece { sort: Sort, number: usize, count: usize },
    /// All that the rank computes.
    Compute,
}

impl Work {
    fn length_ns(self, profile: &Profile) -> Option<i64> {
        let Self::Piece { sort, number, count } = self else {
            return (profile.pieces > 0).then(|| profile.total_compute_ns());
        };
        let alike = profile.sorts.get(&sort)?;
        // Where pieces cannot be paired, only one that is longer than all the others stands out.
        Some(if alike.pieces.len() == count { alike.pieces[number].1 } else { alike.longest_ns })
    }

    fn is_compute(self) -> bool {
        match self {
            Self::Piece { sort: (_, op, gap), .. } => gap || op == Op::Compute,
            Self::Compute => true,
        }
    }

    /// The least part of its usual length by which it must overrun. A sum varies less than a piece.
    fn least_ns(self, norm: Norm) -> i64 {
        norm.scatter_ns.max(norm.usual_ns / if self == Self::Compute { 20 } else { 4 })
    }
}

/// What some work of one rank is measured against.
#[derive(Clone, Debug)]
pub(crate) struct Yardstick {
    pub rank: RankId,
    pub work: Work,
    /// On its own rank in quiet steps. `None` if those do not have it.
    own: Option<Norm>,
    /// Each with its length in a quiet step.
    pub peers: Vec<(RankId, Option<i64>)>,
}

pub(crate) struct History<'a> {
    run: &'a Run,
    /// Whether time is known to be lost. Work is then held to its shortest group of lengths, since
    /// a rank's steps need not line up with the steps that its stalls lengthen.
    pub is_strict: bool,
    /// By rank, phase, and the first window read.
    profiles: FxHashMap<(RankId, Phase, u32), Rc<Profile>>,
    kept_pieces: usize,
}

impl<'a> History<'a> {
    pub fn new(run: &'a Run) -> Self {
        Self { run, is_strict: false, profiles: FxHashMap::default(), kept_pieces: 0 }
    }

    /// The piece's length without noise.
    pub fn priced_ns(&self, piece: &Piece) -> Result<i64> {
        if piece.is_compute() && self.run.replayer.scenario().jitter.is_empty() {
            return Ok(piece.length_ns());
        }
        let sheet =
            self.run.sheet(piece.place.window, self.run.summary.place_of(piece.rank()).0)?;
        let column = if piece.gap { &sheet.priced.gap_ns } else { &sheet.priced.body_ns };
        Ok(column[piece.place.entry].min(piece.length_ns()))
    }

    /// By how much a piece overran, if by `least_ns` or more and beyond its scatter.
    pub fn piece_overrun(
        &mut self,
        piece: &Piece,
        least_ns: i64,
    ) -> Result<Option<(i64, Yardstick)>> {
        let (priced_ns, sort) = (self.priced_ns(piece)?, (piece.region, piece.op, piece.gap));
        if priced_ns < least_ns {
            return Ok(None);
        }
        let own = self.profile(piece.rank(), piece.phase, piece.place.window)?;
        let alike = own.sorts.get(&sort).map_or(&[][..], |alike| &alike.pieces);
        let number = alike.binary_search_by_key(&piece.event, |&(event, _)| event).unwrap_or(0);
        let work = Work::Piece { sort, number, count: alike.len() };
        self.overrun(piece, work, priced_ns, least_ns)
    }

    /// Whether a piece is compute between two polls.
    pub fn is_pause(&mut self, piece: &Piece) -> Result<bool> {
        let own = self.profile(piece.rank(), piece.phase, piece.place.window)?;
        Ok(!piece.gap && own.pauses.binary_search(&piece.event).is_ok())
    }

    /// By how much a rank's compute overran, all of it in a piece's phase.
    pub fn step_overrun(
        &mut self,
        piece: &Piece,
        least_ns: i64,
    ) -> Result<Option<(i64, Yardstick)>> {
        let own = self.profile(piece.rank(), piece.phase, piece.place.window)?;
        self.overrun(piece, Work::Compute, own.total_compute_ns(), least_ns)
    }

    fn overrun(
        &mut self,
        at: &Piece,
        work: Work,
        length_ns: i64,
        least_ns: i64,
    ) -> Result<Option<(i64, Yardstick)>> {
        let (rank, phase, window) = (at.rank(), at.phase, at.place.window);
        let excess_ns = |norm: Norm| {
            Some(length_ns - norm.usual_ns).filter(|&ns| ns >= work.least_ns(norm).max(least_ns))
        };
        let mut quiet = self.quiet_phases(phase);
        if quiet.is_empty() && work != Work::Compute {
            quiet = self.steps_with(rank, phase, work)?;
        }
        let mut history = self.profiles(rank, &quiet, window)?;
        // A step with work that only some steps have is compared with those.
        let now = self.profile(rank, phase, window)?;
        if work == Work::Compute && history.iter().any(|other| now.is_within(other)) {
            history.retain(|other| now.is_within(other));
        }
        let lengths: Vec<_> = history.iter().filter_map(|own| work.length_ns(own)).collect();
        let own = if self.is_strict { Norm::of_lowest(lengths) } else { Norm::of(&lengths) };
        // With no other steps, a piece is at least as long as its own repetitions.
        let repeated = match work {
            Work::Piece { sort, count: SEVERAL.., .. } if quiet.is_empty() => {
                let alike = &now.sorts[&sort];
                Norm::of(&alike.pieces.iter().map(|&(_, ns)| ns).collect::<Vec<_>>())
            }
            _ => None,
        };
        if own.or(repeated).is_some_and(|norm| excess_ns(norm).is_none()) {
            return Ok(None);
        }
        let mut yardstick = Yardstick { rank, work, own, peers: Vec::new() };
        // A call that is long on every rank may still have been held up by one.
        if work.is_compute() || own.is_none() {
            let model = quiet.first().copied().unwrap_or(phase);
            for peer in self.peers(rank, model, window)? {
                let usual_ns = work.length_ns(&*self.profile(peer, model, window)?);
                yardstick.peers.push((peer, usual_ns));
            }
        }
        let mut norm = self.expected(&yardstick, &[phase], window)?[0];
        if let Some(repeated) = repeated {
            norm.usual_ns = norm.usual_ns.max(repeated.usual_ns);
        }
        Ok(excess_ns(norm).map(|excess_ns| (excess_ns, yardstick)))
    }

    /// By how much the work overran in each of some phases: zero where it did not.
    pub fn overruns_ns(&mut self, yardstick: &Yardstick, phases: &[Phase]) -> Result<Vec<i64>> {
        let (work, anywhere) = (yardstick.work, WindowId(0));
        let own = self.profiles(yardstick.rank, phases, anywhere)?;
        let overrun = |(own, norm): (Rc<Profile>, Norm)| {
            let excess_ns = work.length_ns(&own).unwrap_or(0) - norm.usual_ns;
            if excess_ns >= work.least_ns(norm) { excess_ns } else { 0 }
        };
        Ok(own.into_iter().zip(self.expected(yardstick, phases, anywhere)?).map(overrun).collect())
    }

    fn expected(&mut self, by: &Yardstick, phases: &[Phase], near: WindowId) -> Result<Vec<Norm>> {
        let own = by.own.unwrap_or_default();
        let mut changes = vec![Vec::new(); phases.len()];
        if let &[phase] = phases {
            self.prefetch(&Vec::from_iter(by.peers.iter().map(|peer| peer.0)), phase, near)?;
        }
        for &(peer, usual_ns) in &by.peers {
            for (profile, changes) in self.profiles(peer, phases, near)?.iter().zip(&mut changes) {
                changes.extend(match (by.own, by.work.length_ns(profile), usual_ns) {
                    // Work that neither other steps nor peers have should take no time.
                    (None, now_ns, _) => Some(now_ns.unwrap_or(0)),
                    // A rank with a larger share has a larger share of what is added.
                    (_, Some(now_ns), Some(was_ns)) if 2 * was_ns > own.usual_ns => Some(
                        ((now_ns - was_ns) as f64 * own.usual_ns as f64 / was_ns as f64) as i64,
                    ),
                    (_, now_ns, was_ns) => {
                        now_ns.zip(was_ns).map(|(now_ns, was_ns)| now_ns - was_ns)
                    }
                });
            }
        }
        let norm = |changes: Vec<i64>| {
            let change = Norm::of(&changes).unwrap_or_default();
            let scatter_ns = if changes.len() >= SEVERAL { change.scatter_ns } else { 0 };
            // Peers scatter as a rank's own steps do, unless this step has changed them.
            let changed = by.own.is_none() || change.usual_ns > own.scatter_ns / 2;
            Norm {
                usual_ns: own.usual_ns + change.usual_ns.max(0),
                scatter_ns: own.scatter_ns.max(if changed { scatter_ns } else { 0 }),
            }
        };
        Ok(changes.into_iter().map(norm).collect())
    }

    /// How much longer than its peers a piece's rank computed in its phase, whatever is usual.
    pub fn over_peers_ns(&mut self, piece: &Piece) -> Result<i64> {
        let (rank, phase, window) = (piece.rank(), piece.phase, piece.place.window);
        let mut totals = Vec::new();
        for peer in self.peers(rank, phase, window)? {
            totals.push(self.profile(peer, phase, window)?.total_compute_ns());
        }
        let own_ns = self.profile(rank, phase, window)?.total_compute_ns();
        Ok(median(totals).map_or(0, |peer_ns| own_ns - peer_ns))
    }

    /// Whether the middle one of a piece's peers spent half of `excess_ns` more than usual in its
    /// region too.
    pub fn is_shared(&mut self, piece: &Piece, excess_ns: i64) -> Result<bool> {
        let (phase, window, mut added) = (piece.phase, piece.place.window, Vec::new());
        for peer in self.peers(piece.rank(), phase, window)? {
            let now_ns = self.profile(peer, phase, window)?.work_in_ns(piece.region);
            added.push(now_ns - self.model(peer, phase, window)?.work_in_ns(piece.region));
        }
        Ok(median(added).is_some_and(|added_ns| 2 * added_ns >= excess_ns))
    }

    /// How much longer than in a quiet step a piece's rank spent in its region, in its phase.
    pub fn added_ns(&mut self, piece: &Piece) -> Result<i64> {
        let (rank, phase, window) = (piece.rank(), piece.phase, piece.place.window);
        let quiet = self.quiet_phases(phase);
        let mut usual = self.profiles(rank, &quiet, window)?;
        if usual.is_empty() {
            usual.push(self.model(rank, phase, window)?);
        }
        let usual_ns = median(usual.iter().map(|own| own.work_in_ns(piece.region))).unwrap_or(0);
        Ok(self.profile(rank, phase, window)?.work_in_ns(piece.region) - usual_ns)
    }

    /// Whether a piece's rank spent no longer in its region than it did in `model`, a step of its own.
    pub fn is_as_usual(&mut self, piece: &Piece, model: Phase) -> Result<bool> {
        let (rank, window) = (piece.rank(), piece.place.window);
        let now_ns = self.profile(rank, piece.phase, window)?.time_in_ns(piece.region);
        Ok(4 * now_ns <= 5 * self.profile(rank, model, window)?.time_in_ns(piece.region))
    }

    /// The rank in the nearest step in which nothing went wrong, or else a peer in this one.
    pub fn model(&mut self, rank: RankId, phase: Phase, near: WindowId) -> Result<Rc<Profile>> {
        match self.quiet_phases(phase).first() {
            Some(&quiet) => self.profile(rank, quiet, near),
            None => {
                let peer = self.peers(rank, phase, near)?.first().copied();
                self.profile(peer.unwrap_or(rank), phase, near)
            }
        }
    }

    /// The nearest steps in which nothing went wrong. Start-up and shut-down have none.
    pub fn quiet_phases(&self, phase: Phase) -> Vec<Phase> {
        let summary = self.run.summary.of_group(self.run.summary.plan.group_at(phase));
        let (group, lengths, waits) = (summary.group(), &summary.lengths, &summary.longest_waits);
        let Some(step) = group.step_index(phase) else { return Vec::new() };
        let affordable = HISTORY_EVENTS / summary.shard_step_events();
        let count = HISTORY_STEPS.min(affordable.max(LEAST_HISTORY_STEPS) as usize);
        let usual = lengths.around(step).filter(|&other| !lengths.is_long(other));
        let mut near: Vec<_> = usual.take(8 * count).collect();
        near.sort_by_key(|&other| waits.is_long(other));
        if near.is_empty() {
            near.extend(lengths.around(step).take(count));
        }
        near.into_iter().take(count).map(|other| group.phase_at(other)).collect()
    }

    /// For work in start-up, the first quiet steps if they have it too. Steps that were found from
    /// the calls can begin after their work does.
    fn steps_with(&mut self, rank: RankId, phase: Phase, work: Work) -> Result<Vec<Phase>> {
        let plan = &self.run.summary.plan;
        let group = &plan.groups[plan.group_at(phase)];
        if phase != group.start_up || group.steps.len() < SEVERAL {
            return Ok(Vec::new());
        }
        let quiet = self.quiet_phases(group.phase_at(0));
        let has_it = work.length_ns(&*self.profile(rank, quiet[0], WindowId(0))?).is_some();
        Ok(if has_it { quiet } else { Vec::new() })
    }

    /// Some ranks that have the same role in a phase.
    fn peers(&mut self, rank: RankId, phase: Phase, near: WindowId) -> Result<Vec<RankId>> {
        let plan = &self.run.summary.plan;
        let (ranks, groups) = (plan.ranks(), &plan.rank_group);
        let spread = (0..SPREAD_PEERS).map(|part| (2 * part + 1) * ranks / (2 * SPREAD_PEERS));
        let beside = rank.0.saturating_sub(NEAR_PEERS)..(rank.0 + NEAR_PEERS + 1).min(ranks);
        let mut others: Vec<_> = spread.chain(beside).map(RankId).collect();
        others.sort_unstable();
        others.dedup();
        others.retain(|peer| *peer != rank && groups[peer.index()] == groups[rank.index()]);
        self.prefetch(&others, phase, near)?;
        let (own, mut peers) = (self.profile(rank, phase, near)?, Vec::new());
        for peer in others {
            if own.is_like(&*self.profile(peer, phase, near)?) {
                peers.push(peer);
            }
        }
        Ok(peers)
    }

    fn prefetch(&self, ranks: &[RankId], phase: Phase, near: WindowId) -> Result<()> {
        Profile::prefetch(self.run, ranks, phase, self.windows_to_read(phase, near))
    }

    pub fn profile(&mut self, rank: RankId, phase: Phase, near: WindowId) -> Result<Rc<Profile>> {
        Ok(self.profiles(rank, &[phase], near)?.swap_remove(0))
    }

    /// In the order of `phases`, which are steps of one group or else only one.
    fn profiles(
        &mut self,
        rank: RankId,
        phases: &[Phase],
        near: WindowId,
    ) -> Result<Vec<Rc<Profile>>> {
        let Some(&first) = phases.first() else { return Ok(Vec::new()) };
        if self.kept_pieces > KEPT_PIECES {
            (self.profiles, self.kept_pieces) = Default::default();
        }
        let windows = self.windows_to_read(first, near);
        let key = |phase: Phase| (rank, phase, windows.start);
        let mut missing = phases.to_vec();
        missing.retain(|&phase| !self.profiles.contains_key(&key(phase)));
        missing.sort_unstable();
        for (&phase, read) in
            missing.iter().zip(Profile::read(self.run, rank, &missing, windows.clone())?)
        {
            self.kept_pieces += read.pieces;
            self.profiles.insert(key(phase), Rc::new(read));
        }
        Ok(phases.iter().map(|&phase| self.profiles[&key(phase)].clone()).collect())
    }

    /// A phase that has no others beside it can be the whole run, so only a part of it is read.
    fn windows_to_read(&self, phase: Phase, near: WindowId) -> Range<u32> {
        let plan = &self.run.summary.plan;
        let (group, all) = (&plan.groups[plan.group_at(phase)], plan.windows.len() as u32);
        if group.steps.len() > 1 && group.step_index(phase).is_some() {
            return 0..all;
        }
        let tile_events = self.run.summary.events / (u64::from(all) * plan.shards.len() as u64);
        let count = (HISTORY_EVENTS / 4 / tile_events.max(1)).clamp(2, all.max(2).into()) as u32;
        let first = near.0 / count * count;
        first.saturating_sub(count / 2)..(first + count + count / 2).min(all)
    }
}

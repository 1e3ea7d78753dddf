//! Where the time went when no one piece explains it, by region and rank.
//!
//! The critical path of a step is exactly as long as the step. So its difference from that of a
//! usual step, region by region, adds up to the lost time.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use ripplecast_tile::{Phase, RegionId};
use ripplecast_trace::{Nanos, Op, RankId};

use super::search::Search;
use super::suspect::{Finding, Suspect, kind_of};
use crate::answer::{Cause, CauseKind, OriginKind, Verdict, Why};
use crate::path::{Leg, Piece};
use crate::rhythm::Kind;
use crate::{Result, Run, words};

/// The most events to re-simulate for one step's path. The last leg followed stands for the rest.
const SAMPLE_EVENTS: u64 = 8_000_000;
const MAX_CAUSES: usize = 8;
const SHORTER_KINDS: usize = 2;
const NEAR_STEPS: usize = 256;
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
    /// Each rank's part of its time, and that rank's longest piece.
    ranks: BTreeMap<RankId, (f64, Piece)>,
    /// The part of its time that lies in calls.
    calls_ns: f64,
}

impl Share {
    /// The longest piece of the rank that has most of it, among those whose pieces are in `phases`.
    fn main_piece(&self, phases: &RangeInclusive<Phase>) -> Option<Piece> {
        let own = self.ranks.values().filter(|(_, piece)| phases.contains(&piece.phase));
        own.min_by(|a, b| b.0.total_cmp(&a.0)).map(|&(_, piece)| piece)
    }

    /// That of the rank that has neither much nor little of it.
    fn middle_piece(&self) -> Piece {
        let mut ranks: Vec<_> = self.ranks.values().collect();
        ranks.sort_by(|a, b| a.0.total_cmp(&b.0));
        ranks[(ranks.len() - 1) / 2].1
    }

    /// How many pieces its time is in, where those that are much shorter than the rest hardly count.
    fn pieces(&self) -> f64 {
        self.time_ns.powi(2) / self.squares.max(1.)
    }
}

type Makeup = BTreeMap<RegionId, Share>;

impl Run {
    /// Slowest first. Of the run as a whole, it is also said of ranks that lose more in bursts.
    pub(crate) fn always_slow(&self, with_bursts: bool) -> Result<Vec<Cause>> {
        let mut slow = self.survey()?.slow.clone();
        slow.retain(|own| with_bursts || own.steady);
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
        if !unusual && let Some((call, excess_ns)) = self.slow_calls()? {
            let cause =
                self.run.cause(CauseKind::SlowTransfers, call.rank(), call.region, excess_ns);
            (unusual, why.causes) = (true, vec![cause]);
            why.usual_ns = why.usual_ns.min(why.duration_ns - Nanos(excess_ns));
        }
        if unusual && target.wait.is_none() && why.is_mostly(CauseKind::SlowTransfers) {
            let (pieces, lost_ns) = (self.glance()?, (why.duration_ns - why.usual_ns).0);
            let calls = pieces.iter().filter(|piece| kind_of(piece) == OriginKind::Transfer);
            if let Some(call) = calls.max_by_key(|piece| piece.residual_ns) {
                why.candidates = self.unseen_sources(call, lost_ns)?;
                // A poll ends late because it was kept waiting, as well as by a slow transfer.
                if matches!(call.op, Op::Test | Op::Probe) {
                    let slow = self.run.always_slow(false)?.into_iter();
                    let slow = slow.filter(|own| 4 * own.excess_ns.0 >= lost_ns);
                    why.candidates.extend(slow.map(|own| own.rank));
                }
            }
            why.candidates.extend(self.rivals(lost_ns));
            why.candidates.sort_unstable();
            why.candidates.dedup();
            if !why.candidates.is_empty() {
                (why.verdict, why.causes) = (Verdict::Undecided, Vec::new());
                return Ok(());
            }
        }
        let (holders, mut slow) = (self.holders()?, self.run.always_slow(false)?);
        // A wait, or a step that lost time, is about the slow ranks only if it waits for one of them.
        let is_awaited = |cause: &Cause| match target.wait {
            Some(_) if holders.iter().any(|piece| piece.rank() == cause.rank) => true,
            _ => why.causes.iter().any(|own| {
                (own.rank, own.ranks) == (cause.rank, 1) && 4 * own.excess_ns.0 >= target.lost_ns()
            }),
        };
        // What costs most leads, and that may be a slow rank in a step that lost a little more.
        let is_outweighed = slow.first().is_some_and(|own| own.excess_ns.0 >= target.lost_ns())
            && HOLDS_PARTS * target.lost_ns() < target.usual_ns;
        let slight = is_outweighed
            || summary.lengths.is_faint(target.step) && !why.is_mostly(CauseKind::SlowTransfers);
        let lost = unusual && !slight && !why.is_mostly(CauseKind::MoreWork);
        if (lost || target.wait.is_some()) && !slow.iter().any(is_awaited) {
            slow.clear();
        }
        if !slow.is_empty() {
            (why.verdict, why.causes) = (Verdict::AlwaysSlow, slow);
        } else if unusual {
            why.verdict = Verdict::NoSingleOrigin;
            if why.causes.is_empty() {
                let note = "No rank on the path took longer than usual. They were out of step \
                            already, and the trace cannot tell why.";
                self.notes.push(note.to_owned());
            }
            if target.wait.is_some() {
                why.usual_ns = why.usual_ns.min(Nanos(summary.longest_waits.usual_ns(target.step)));
            }
        } else if let Some(gain_ns) = self.hidden_gain_ns() {
            why.usual_ns = why.usual_ns.min(why.duration_ns - Nanos(gain_ns));
            (why.verdict, why.candidates) = (Verdict::Undecided, self.rivals(gain_ns).collect());
            why.candidates.sort_unstable();
            why.candidates.dedup();
            self.notes.push(words::doubtful_norm(summary.plan.steps_are_found));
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

    /// What an overrun costs a step that looks usual, if most steps may hold one: the quickest is
    /// shorter by as much, or the steps are a guess and each may be several of the program's.
    fn hidden_gain_ns(&self) -> Option<i64> {
        let (summary, target) = (&*self.run.summary, self.target);
        let outside = self.tried.iter().filter(|own| own.main.kind != OriginKind::Transfer);
        let gain_ns = outside.map(|own| own.gain_ns).max()?;
        let quick_ns = summary.quicker_than(target.step).map(|own| summary.lengths.value_ns(own));
        let may_hide = summary.plan.steps_are_found
            || quick_ns.is_some_and(|ns| 4 * (target.duration_ns() - ns) >= 3 * gain_ns);
        let counts = gain_ns >= summary.least_hidden_ns(target.step);
        (may_hide && counts && target.wait.is_none() && !target.alone).then_some(gain_ns)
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
        let model = if target.wait.is_none() { self.model_step(&makeup)? } else { None };
        let usual = match model {
            Some(phase) => self.makeup(&Leg::of_phases(summary, &(phase..=phase)))?,
            None => Makeup::new(),
        };
        let (mut causes, mut passed_on_ns) = (Vec::new(), 0);
        for (region, share) in makeup {
            let none = Share::default();
            let usual = usual.get(&region).unwrap_or(&none);
            let excess_ns = (share.time_ns - usual.time_ns) as i64;
            if excess_ns < (target.lost_ns() / 20).max(1) {
                continue;
            }
            let Some(piece) = share.main_piece(&(Phase(0)..=Phase(u32::MAX))) else { continue };
            let (mut rank, kind) =
                (piece.rank(), self.kind_of_cause(region, &share, usual, model)?);
            if matches!(kind, CauseKind::SeveralDelays | CauseKind::ManySmallDelays) {
                let Some(latest) = self.most_delayed(&share, excess_ns)? else {
                    passed_on_ns += excess_ns;
                    continue;
                };
                rank = latest;
            } else if kind == CauseKind::OneAfterAnother && target.step > 0 {
                passed_on_ns += excess_ns;
            }
            let ranks = match kind {
                CauseKind::AllRanks => {
                    summary.plan.group_ranks(summary.plan.group_at(piece.phase)).count()
                }
                _ => share.ranks.len(),
            } as u32;
            causes.push(Cause {
                ranks,
                events: share.events.round() as u64,
                usual_events: usual.events.round() as u64,
                ..self.run.cause(kind, rank, region, excess_ns)
            });
        }
        if 2 * passed_on_ns >= target.lost_ns() {
            match self.earlier_delays()? {
                Some(earlier) => causes = vec![earlier],
                None => causes.retain(|own| 4 * own.excess_ns.0 >= passed_on_ns),
            }
        }
        causes.sort_by_key(|cause| Reverse(cause.excess_ns));
        causes.truncate(MAX_CAUSES);
        Ok(causes)
    }

    /// Of the ranks with most of a share, the one that really took longest over what it should.
    /// `None` if they worked as ever, and only passed on a delay.
    fn most_delayed(&mut self, share: &Share, excess_ns: i64) -> Result<Option<RankId>> {
        let mut ranks: Vec<_> = share.ranks.values().collect();
        ranks.sort_by(|a, b| b.0.total_cmp(&a.0));
        // Tiles do not hold a scenario's noise.
        if !self.run.replayer.scenario().jitter.is_empty() {
            return Ok(ranks.first().map(|(_, piece)| piece.rank()));
        }
        let mut most = None;
        for (_, piece) in ranks.iter().take(MAX_CAUSES) {
            let mut added_ns = self.history.added_ns(piece)?;
            if self.target.wait.is_some() {
                added_ns = added_ns.max(self.history.over_peers_ns(piece)?);
            }
            most = most.max(Some((added_ns, Reverse(piece.rank()))));
        }
        let most = most.filter(|&(added_ns, _)| 2 * added_ns * ranks.len() as i64 >= excess_ns);
        Ok(most.map(|(_, Reverse(rank))| rank))
    }

    /// What put the ranks out of step before: overruns that hide each other, so that no removal
    /// gives the time back, or a rank that is always slow.
    fn earlier_delays(&mut self) -> Result<Option<Cause>> {
        let lost_ns = self.target.lost_ns();
        let slow = self.run.always_slow(false)?;
        let earlier = if slow.is_empty() { BTreeSet::new() } else { self.ranks_before()? };
        let slow = slow.into_iter().find(|own| earlier.contains(&own.rank));
        let long = self.tried.iter().filter(|own| !own.undecided && 2 * own.excess_ns() >= lost_ns);
        let ranks = long.clone().flat_map(|own| own.own().chain(&own.companions));
        let ranks = ranks.map(Suspect::rank).collect::<BTreeSet<_>>().len() as u32;
        let latest = long.max_by_key(|own| own.main.piece.end_ns);
        let is_enough = slow.as_ref().is_some_and(|own| 2 * own.excess_ns.0 >= lost_ns);
        Ok(match latest.filter(|_| !is_enough) {
            Some(Finding { main, .. }) => Some(Cause {
                ranks,
                ..self.run.cause(CauseKind::SeveralDelays, main.rank(), main.region, lost_ns)
            }),
            None => slow.map(|own| Cause { ranks: 1, excess_ns: Nanos(lost_ns), ..own }),
        })
    }

    /// Why a region has more of the path than in the `model` step.
    fn kind_of_cause(
        &mut self,
        region: RegionId,
        share: &Share,
        usual: &Share,
        model: Option<Phase>,
    ) -> Result<CauseKind> {
        let target = self.target;
        let is_most = |part_ns: f64| 2. * part_ns >= share.time_ns - usual.time_ns;
        let long = self.tried.iter().map(|finding| &finding.main);
        let long = long
            .filter(|own| own.piece.region == region && own.piece.within_ns(&target.span_ns) > 0);
        let delays = match is_most(long.map(|own| own.excess_ns as f64).sum()) {
            true => CauseKind::SeveralDelays,
            false => CauseKind::ManySmallDelays,
        };
        let in_calls = is_most(share.calls_ns - usual.calls_ns) && target.wait.is_none();
        let (Some(piece), Some(model)) =
            (&share.main_piece(&self.run.summary.group().phases()), model)
        else {
            return Ok(if in_calls { CauseKind::SlowTransfers } else { delays });
        };
        let now = self.history.profile(piece.rank(), piece.phase, piece.place.window)?;
        let was = self.history.profile(piece.rank(), model, piece.place.window)?;
        let added = |now: f64, was: f64| share.time_ns * (1. - was / now.max(1.));
        let as_usual = self.history.is_as_usual(&share.middle_piece(), model)?;
        Ok(
            if is_most(added(now.events_in(region) as f64, was.events_in(region) as f64))
                && (!in_calls || share.events > usual.events)
            {
                CauseKind::MoreWork
            } else if as_usual
                && share.ranks.len() > usual.ranks.len().max(1)
                && (!in_calls || target.step == 0)
                && is_most(added(share.pieces(), usual.pieces()))
            {
                CauseKind::OneAfterAnother
            } else if in_calls {
                CauseKind::SlowTransfers
            } else if self.history.is_shared(piece, (share.time_ns - usual.time_ns) as i64)? {
                CauseKind::AllRanks
            } else {
                delays
            },
        )
    }

    /// The step to compare with: a usual one, or one of a shorter kind, that has this one's work.
    fn model_step(&mut self, own: &Makeup) -> Result<Option<Phase>> {
        let (summary, target) = (&*self.run.summary, self.target);
        let (lengths, group) = (&summary.lengths, summary.group());
        let mut phases = self.history.quiet_phases(target.phase);
        phases.sort_by_key(|&phase| lengths.excess_ns(summary.step_index(phase)).abs());
        let is_shorter = |kind: &&Kind| target.duration_ns() - kind.usual_ns > target.lost_ns() / 2;
        let shorter = lengths.kinds.iter().take(SHORTER_KINDS).filter(is_shorter);
        let members =
            |kind: &Kind| [1, 0, 2].map(|half| kind.steps[half * (kind.steps.len() - 1) / 2]);
        phases.extend(shorter.flat_map(members).map(|step| group.phase_at(step)));
        // Work that only some steps have makes them the longest of the usual ones.
        let usual = lengths.around(target.step).filter(|&step| !lengths.is_long(step));
        let mut usual: Vec<_> = usual.take(NEAR_STEPS).collect();
        usual.sort_by_key(|&step| Reverse(lengths.value_ns(step)));
        phases.extend(usual.into_iter().take(SHORTER_KINDS).map(|step| group.phase_at(step)));
        let large = own.values().filter(|share| 2. * share.time_ns >= target.lost_ns() as f64);
        let pieces: Vec<_> = large.filter_map(|share| share.main_piece(&group.phases())).collect();
        // Best is one with the same amount of it, so that only the loss is left.
        let mut fitting = None;
        for &phase in &phases {
            let is_shorter = 2 * lengths.excess_ns(summary.step_index(phase)) < target.lost_ns();
            let (mut has_all, mut is_same) = (true, is_shorter);
            for piece in pieces.iter().take(MAX_CAUSES) {
                let (rank, window) = (piece.rank(), piece.place.window);
                let was = self.history.profile(rank, phase, window)?.events_in(piece.region);
                let now = self.history.profile(rank, piece.phase, window)?.events_in(piece.region);
                (has_all, is_same) = (has_all && (was > 0 || now == 0), is_same && was == now);
            }
            if is_same {
                return Ok(Some(phase));
            }
            fitting = fitting.or(has_all.then_some(phase));
        }
        Ok(fitting.or(phases.first().copied()))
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
            let last =
                rest_ns == 0 || events >= SAMPLE_EVENTS && (index > 0 || rest_ns <= whole_ns / 100);
            let weight = if last { left_ns as f64 / leg.length_ns() as f64 } else { 1. };
            for piece in self.follow(leg)?.iter() {
                let time_ns = piece.within_ns(&leg.span_ns) as f64 * weight;
                if time_ns > 0. {
                    let share = makeup.entry(piece.region).or_default();
                    share.time_ns += time_ns;
                    share.calls_ns +=
                        if kind_of(piece) == OriginKind::Transfer { time_ns } else { 0. };
                    share.squares += time_ns.powi(2) / weight;
                    share.events += if piece.gap { 0. } else { weight };
                    let (own_ns, longest) = share.ranks.entry(piece.rank()).or_insert((0., *piece));
                    *own_ns += time_ns;
                    *longest = std::cmp::max_by_key(*piece, *longest, Piece::length_ns);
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

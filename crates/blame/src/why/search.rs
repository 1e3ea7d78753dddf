//! Finds the origin: the overrun on the critical path whose removal gives the most time back.
//!
//! A piece gives back no more than its excess, and that is no more than its length. So the longest
//! legs and pieces go first, and the search stops when no other could win.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use ripplecast_tile::Phase;
use ripplecast_trace::{Op, RankId};
use rustc_hash::FxHashMap;

use super::suspect::{Finding, Suspect};
use super::target::{LARGE_EVENTS, Target};
use super::trial;
use crate::answer::OriginKind;
use crate::history::History;
use crate::norm::median;
use crate::path::{Leg, Path, Piece};
use crate::rhythm::FEW_STEPS;
use crate::{Result, Run};

/// The most events to go back through before the step or wait began, if it is an unusual one.
const DEEP_EVENTS: u64 = 400_000_000;
/// The same for a wait that looks ordinary, and for a step, whose origin is rarely far back.
const QUICK_EVENTS: u64 = 12_000_000;
/// How many steps before a step are searched for its origin.
pub(super) const RECENT_STEPS: usize = 16;
/// A usual step has room for 200 pieces that are long enough to matter. A longer path, as in a
/// pipeline, has only its longest compared with their history.
const MAX_LOOKED_UP: usize = 256;
/// The most suspects to try, each at the price of a simulation.
const MAX_TRIALS: usize = 48;
/// How many of the ranks that hold the path longest are tried as a whole, and with how many pieces.
const HOLDERS: usize = 3;
const MAX_REPEATS: usize = 64;
/// In how many usual steps, at most, all ranks are looked at for work as heavy as an overrun.
const COMPARED_STEPS: u64 = 5;

pub(super) struct Search<'a> {
    pub run: &'a Run,
    pub target: &'a Target,
    pub history: History<'a>,
    /// All that was tried, best first once the search is over.
    pub tried: Vec<Finding>,
    pub notes: Vec<String>,
    pub followed: FxHashMap<Leg, Rc<[Piece]>>,
}

impl<'a> Search<'a> {
    pub fn new(run: &'a Run, target: &'a Target) -> Self {
        let (tried, notes, followed) = Default::default();
        let mut history = History::new(run);
        history.is_strict = target.unusual && target.wait.is_none();
        Self { run, target, history, tried, notes, followed }
    }

    pub fn search(&mut self) -> Result<()> {
        let target = self.target;
        if target.is_large() && !target.shows {
            return Ok(());
        } else if target.is_large() {
            self.search_longest_wait()?;
        }
        let mut legs: Vec<_> = target.legs.iter().collect();
        legs.sort_by_key(|leg| Reverse(leg.length_ns()));
        for leg in legs {
            if leg.length_ns() >= self.least_ns() && !self.is_settled() {
                self.search_leg(leg)?;
            }
        }
        // Stalls that hide each other must be seen before an earlier one is blamed for their time.
        self.try_together(0)?;
        if let Some(first) = target.legs.first() {
            self.search_ranks()?;
            let within = self.tried.len();
            self.search_before(first)?;
            self.try_together(within)?;
        }
        // A poll that came late has more often added to a delay than begun one.
        let weight_ns = |own: &Finding| {
            let polls = own.main.kind == OriginKind::Transfer
                && matches!(own.main.piece.op, Op::Test | Op::Probe);
            if polls { own.gain_ns / 3 } else { own.gain_ns }
        };
        self.tried.sort_by_key(|finding| Reverse((weight_ns(finding), finding.excess_ns())));
        if self.tried.len() >= MAX_TRIALS {
            self.notes.push(format!("Only {MAX_TRIALS} pieces that ran long were tried."));
        }
        Ok(())
    }

    /// Takes out the best finding that accounts for `lost_ns`, and is no bystander or one of many.
    pub fn answer(&mut self, lost_ns: i64) -> Option<Finding> {
        let best = self.tried.iter().position(|finding| self.explains(finding, lost_ns))?;
        Some(self.tried.remove(best))
    }

    /// Takes out an overrun that a step's scatter hides, if usual steps have none like it on any
    /// rank. If they do, it is heavy work that moves between ranks.
    pub fn rare_overrun(&mut self) -> Result<Option<Finding>> {
        let target = self.target;
        let is_plain = |own: &Finding| {
            own.main.kind == OriginKind::Compute
                && own.main.piece.phase == target.phase
                && own.companion_ranks() == 0
                && own.excess_ns() >= target.notable_ns.max(target.usual_ns / 5)
                && own.gain_ns >= target.notable_ns / 2
        };
        let Some(best) = self.tried.iter().position(is_plain) else { return Ok(None) };
        let events: u64 = target.legs.iter().map(|leg| leg.events).sum();
        let count = (LARGE_EVENTS / events.max(1)).clamp(1, COMPARED_STEPS) as usize;
        let mut most_ns = Vec::new();
        for phase in self.history.quiet_phases(target.phase).into_iter().take(count) {
            most_ns.extend(self.run.loads_in(phase)?.iter().map(|(_, own)| own[0].excess_ns).max());
        }
        let is_rare = median(most_ns).is_some_and(|ns| 4 * ns < self.tried[best].excess_ns());
        Ok(is_rare.then(|| self.tried.remove(best)))
    }

    fn explains(&self, finding: &Finding, lost_ns: i64) -> bool {
        let (target, summary) = (self.target, &self.run.summary);
        let (kind, excess_ns, gain_ns) = (finding.main.kind, finding.excess_ns(), finding.gain_ns);
        // If most ranks computed too long at once, no one of them is to blame.
        let companions = finding.companion_ranks();
        let is_everyone =
            kind == OriginKind::Compute && companions >= (summary.plan.ranks() / 2).max(2);
        if gain_ns < target.notable_ns / 2 || is_everyone {
            return false;
        } else if target.wait.is_some() {
            return kind != OriginKind::Noise || 2 * gain_ns >= lost_ns;
        } else if finding.main.piece.end_ns < target.span_ns.start - target.duration_ns()
            && 4 * gain_ns < lost_ns
        {
            // Any earlier stall shifts ranks against each other, and so moves later steps a little.
            return false;
        } else if target.unusual {
            let others = self.tried.iter().filter(|other| other.main.rank() != finding.main.rank());
            let all_ns = excess_ns + others.map(Finding::excess_ns).max().unwrap_or(0);
            // Many small losses on one rank must outweigh those on the others.
            let parts = if finding.pieces() > 1 { 3 } else { 8 };
            return all_ns >= lost_ns / 4
                && excess_ns >= lost_ns / parts
                && gain_ns >= lost_ns / 20;
        } else if kind == OriginKind::Tracer || kind == OriginKind::Noise {
            return kind == OriginKind::Tracer;
        } else if target.catching_up && finding.main.piece.start_ns < target.span_ns.start {
            // The head start hides the loss from the step's length, so the piece must be plain.
            if 4 * excess_ns >= target.usual_ns {
                return true;
            }
        }
        // The step is no longer than others are. Where steps vary by nature that can hide a stall,
        // which then shows as a wait. Where heavy work moves between ranks it only looks like one.
        let (step, steps) = (target.step, summary.group().steps.len());
        let shortest_ns = summary.lengths.usual_ns(step) - summary.lengths.scatter_ns(step);
        let fits = target.alone || target.duration_ns() - gain_ns / 2 >= shortest_ns;
        let plain = steps < FEW_STEPS || 4 * gain_ns >= target.duration_ns();
        let raised = summary.lengths.is_raised(step) && 2 * gain_ns >= target.lost_ns();
        summary.longest_waits.is_long(step) || fits && (plain || raised)
    }

    /// A leg's pieces, latest first.
    pub fn follow(&mut self, leg: &Leg) -> Result<Rc<[Piece]>> {
        if let Some(pieces) = self.followed.get(leg) {
            return Ok(pieces.clone());
        }
        let (mut path, mut pieces) = (Path::new(self.run, leg.anchor)?, Vec::new());
        while let Some(piece) = path.back_to(leg.span_ns.start)? {
            pieces.push(piece);
        }
        Ok(self.followed.entry(leg.clone()).or_insert(pieces.into()).clone())
    }

    /// The last pieces of the longest leg, as many as a few windows hold.
    pub fn glance(&mut self) -> Result<Rc<[Piece]>> {
        let Some(leg) = self.target.legs.iter().max_by_key(|leg| leg.length_ns()) else {
            return Ok(Rc::default());
        };
        if leg.events <= LARGE_EVENTS || self.followed.contains_key(leg) {
            return self.follow(leg);
        }
        let (mut path, mut pieces) = (Path::new(self.run, leg.anchor)?, Vec::new());
        while path.events <= LARGE_EVENTS
            && let Some(piece) = path.back_to(leg.span_ns.start)?
        {
            pieces.push(piece);
        }
        Ok(pieces.into())
    }

    /// The pieces of the path that have been followed within the step or wait, latest first.
    pub fn seen(&self) -> impl Iterator<Item = &Piece> {
        let legs = self.target.legs.iter().rev().filter_map(|leg| self.followed.get(leg));
        legs.flat_map(|pieces| pieces.iter())
            .filter(|piece| piece.within_ns(&self.target.span_ns) > 0)
    }

    /// Whether so much of a large step's lost time is explained that no other piece could win.
    fn is_settled(&self) -> bool {
        let scatter_ns = self.run.summary.lengths.scatter_ns(self.target.step);
        self.target.is_large() && 2 * self.best_gain_ns() > self.target.lost_ns() + scatter_ns
    }

    /// A stall usually lies right behind its step's longest wait, which the outline points to.
    /// Looking there first can spare following the path through every window of a large step.
    fn search_longest_wait(&mut self) -> Result<()> {
        let longest = self.run.summary.outline.phases[self.target.phase.index()].longest;
        if 2 * longest.length.0 < self.target.lost_ns() {
            return Ok(());
        }
        match Target::longest_wait(self.run, self.target.phase, longest.rank)? {
            Some(wait) => self.search_leg(&wait.legs[0]),
            None => Ok(()),
        }
    }

    fn best_gain_ns(&self) -> i64 {
        self.tried.iter().map(|finding| finding.gain_ns).max().unwrap_or(0)
    }

    /// The least length with which a piece could still win.
    fn least_ns(&self) -> i64 {
        (self.target.notable_ns / 2).max(self.best_gain_ns() + 1)
    }

    fn search_leg(&mut self, leg: &Leg) -> Result<()> {
        let pieces = self.follow(leg)?;
        self.try_longest_first(pieces.iter().filter(|piece| piece.start_ns < leg.span_ns.end))
    }

    fn try_longest_first<'p>(&mut self, pieces: impl Iterator<Item = &'p Piece>) -> Result<()> {
        let least_ns = self.least_ns();
        let mut long: Vec<_> = pieces.filter(|piece| piece.length_ns() >= least_ns).collect();
        long.sort_by_key(|piece| Reverse(piece.length_ns()));
        long.into_iter().take(MAX_LOOKED_UP).try_for_each(|piece| self.try_piece(piece))
    }

    /// Whether half of the lost time is still to be accounted for.
    fn is_open(&self) -> bool {
        2 * self.best_gain_ns() < self.target.lost_ns()
    }

    /// Tries the step's own work that was done before the step before it had ended, as in a
    /// pipeline. Then tries the ranks that hold the path longest, each with all that it lost.
    fn search_ranks(&mut self) -> Result<()> {
        let target = self.target;
        let open = |search: &Self| target.shows && 4 * search.best_gain_ns() < 3 * target.sought_ns;
        if !open(self) && !target.catching_up {
            return Ok(());
        }
        let mut pieces: Vec<_> = self.seen().copied().collect();
        if target.wait.is_none() {
            let (early, before) = (self.done_early(target.phase)?, self.tried.len());
            self.try_longest_first(early.iter())?;
            self.try_together(before)?;
            pieces.extend(early);
        }
        let mut held = BTreeMap::<RankId, Vec<Piece>>::new();
        for piece in pieces {
            held.entry(piece.rank()).or_default().push(piece);
        }
        let mut held: Vec<_> = held.into_values().collect();
        held.sort_by_cached_key(|own| Reverse(own.iter().map(Piece::length_ns).sum::<i64>()));
        for mut own in held.into_iter().take(HOLDERS) {
            own.sort_by_key(|piece| Reverse(piece.length_ns()));
            if open(self) {
                self.try_rank(&own)?;
            }
        }
        Ok(())
    }

    /// The path before the step or wait began, back to the first piece of a phase before this one.
    pub fn done_early(&self, phase: Phase) -> Result<Vec<Piece>> {
        let Some(first) = self.target.legs.first() else { return Ok(Vec::new()) };
        let (mut path, mut pieces) = (self.path_before(first)?, Vec::new());
        let most_events = path.events + QUICK_EVENTS;
        let earlier = self.run.summary.group().start_up..phase;
        while let Some(piece) = path.back_to(i64::MIN)?
            && !earlier.contains(&piece.phase)
            && path.events <= most_events
        {
            pieces.push(piece);
        }
        Ok(pieces)
    }

    /// Tries one rank's overruns as one: those that stand out singly, and else its whole step.
    fn try_rank(&mut self, longest_first: &[Piece]) -> Result<()> {
        let mut overruns = Vec::new();
        for piece in longest_first.iter().take(MAX_REPEATS) {
            if let Some(own) = self.suspect(piece)?.filter(|own| own.kind != OriginKind::Noise) {
                let found = self.with_held_calls(own)?;
                overruns.extend((!found.undecided && found.main.piece.is(piece)).then_some(found));
            }
        }
        let singly_ns: i64 = overruns.iter().map(Finding::excess_ns).sum();
        let before = self.tried.len();
        let many = overruns.len() > 1;
        if many {
            let mut joint = overruns.remove(0);
            for own in overruns {
                if joint.removed().count() + own.held.len() < 2 * MAX_REPEATS {
                    joint.repeats.push(own.main);
                    joint.held.extend(own.held);
                }
            }
            self.weigh(joint)?;
        }
        // The rank may be in another of its steps than the one asked about.
        let mut phases_ns = BTreeMap::<Phase, i64>::new();
        for piece in longest_first.iter().filter(|piece| piece.is_compute()) {
            *phases_ns.entry(piece.phase).or_default() += piece.length_ns();
        }
        let phase = phases_ns.into_iter().max_by_key(|&(_, ns)| ns).map(|(phase, _)| phase);
        let computed =
            longest_first.iter().filter(|own| own.is_compute() && Some(own.phase) == phase);
        if let Some(piece) = computed.clone().next()
            && let Some(whole) = self.step_suspect(piece)?
            && (4 * whole.excess_ns > 5 * singly_ns || many && 2 * self.best_gain_ns() < singly_ns)
        {
            let piece = *{ computed }.find(|own| own.region == whole.region).unwrap_or(piece);
            self.weigh(Finding::alone(Suspect { piece, ..whole }))?;
        }
        self.try_together(before)
    }

    /// The ranks that the path holds in the steps just before, back to the last cut.
    pub fn ranks_before(&self) -> Result<BTreeSet<RankId>> {
        let Some(first) = self.target.legs.first() else { return Ok(BTreeSet::new()) };
        let (mut path, mut ranks) = (self.path_before(first)?, BTreeSet::new());
        let most_events = path.events + LARGE_EVENTS;
        while path.events <= most_events
            && let Some(piece) = path.back_to(i64::MIN)?
        {
            ranks.insert(piece.rank());
        }
        Ok(ranks)
    }

    /// The path from where a leg begins.
    fn path_before(&self, leg: &Leg) -> Result<Path<'a>> {
        let mut path = Path::new(self.run, leg.anchor)?;
        while path.back_to(leg.span_ns.start)?.is_some() {}
        Ok(path)
    }

    /// Goes on before the step or wait began, nearest first, until the lost time is accounted for.
    fn search_before(&mut self, first: &Leg) -> Result<()> {
        let (target, summary) = (self.target, &*self.run.summary);
        let ended =
            summary.outline.windows.partition_point(|own| own.end.0 <= target.span_ns.start);
        let window = target.wait.map_or(ended, |wait| wait.window.index());
        let before_ns = target.span_ns.start - summary.cut_before_ns(window as u32);
        let least_ns = (target.lost_ns() / 4).max(target.notable_ns);
        if !self.is_open() || before_ns < least_ns || target.wait.is_none() && !target.unusual {
            return Ok(());
        }
        let mut path = self.path_before(first)?;
        let mut looked_up = 0;
        let deep = target.unusual && target.wait.is_some();
        // A wave can go on making waits for ever, but it lengthens a step only when it is fresh.
        let recent = summary.group().phase_at(target.step.saturating_sub(RECENT_STEPS));
        let is_long_ago = |piece: &Piece| {
            target.wait.is_none()
                && piece.end_ns < summary.phase_start(recent).0
                && !(recent..=target.phase).contains(&piece.phase)
        };
        let most_events = path.events + if deep { DEEP_EVENTS } else { QUICK_EVENTS };
        while let Some(piece) = path.back_to(i64::MIN)? {
            if piece.length_ns() >= least_ns {
                looked_up += 1;
                self.try_piece(&piece)?;
            }
            if !self.is_open() || self.tried.len() >= MAX_TRIALS || is_long_ago(&piece) {
                break;
            }
            if path.events > most_events || looked_up > 4 * MAX_LOOKED_UP {
                let step = crate::words::step(summary.plan.step_of(piece.phase));
                self.notes.push(format!("The search went back no further than {step}."));
                break;
            }
        }
        Ok(())
    }

    fn try_piece(&mut self, piece: &Piece) -> Result<()> {
        let known = self.tried.iter().any(|finding| finding.covers(piece));
        if known || piece.length_ns() < self.least_ns() || self.tried.len() >= MAX_TRIALS {
            return Ok(());
        }
        match self.suspect(piece)? {
            Some(suspect) if suspect.excess_ns >= self.least_ns() => self.try_suspect(suspect),
            _ => Ok(()),
        }
    }

    pub fn try_suspect(&mut self, suspect: Suspect) -> Result<()> {
        let finding = self.with_held_calls(suspect)?;
        self.weigh(finding)
    }

    fn weigh(&mut self, finding: Finding) -> Result<()> {
        let gain_ns = self.gain_ns(&finding)?;
        self.tried.push(Finding { gain_ns, ..finding });
        Ok(())
    }

    /// By simulation, or else as an estimate.
    pub fn gain_ns(&self, finding: &Finding) -> Result<i64> {
        match finding.is_removable() {
            true => trial::gain_ns(self.run, self.target, finding),
            false => Ok(finding.excess_ns().min(self.target.sought_ns)),
        }
    }

    /// When ranks stall side by side, removing one gives nothing back. Of the findings from the
    /// `first`th on, tries the largest that may be so hidden together with what hides it.
    pub fn try_together(&mut self, first: usize) -> Result<()> {
        let (target, best_ns) = (self.target, self.best_gain_ns());
        // A delay that others hid never beats one whose removal alone gives a fair part back.
        let open = best_ns < (target.sought_ns / 10).max(target.notable_ns / 2);
        let hidden = (first..self.tried.len()).filter(|&index| {
            let Finding { main, gain_ns, .. } = &self.tried[index];
            (open || *gain_ns == best_ns)
                && ![OriginKind::Noise, OriginKind::Transfer].contains(&main.kind)
                && (main.piece.phase == target.phase
                    || target.wait.is_some()
                    || main.piece.within_ns(&target.span_ns).max(*gain_ns) > 0)
                && *gain_ns < self.tried[index].excess_ns().min(target.sought_ns) / 2
        });
        // Of stalls that are about as large, the latest is the one that still matters.
        let largest_ns =
            hidden.clone().map(|index| self.tried[index].excess_ns()).max().unwrap_or(0);
        let large = hidden.filter(|&index| 8 * self.tried[index].excess_ns() >= 7 * largest_ns);
        let Some(index) = large.max_by_key(|&index| self.tried[index].main.piece.end_ns) else {
            return Ok(());
        };
        let alone = self.tried[index].clone();
        if let Some(joint) = self.with_companions(&alone)? {
            let gain_ns = self.gain_ns(&joint)?;
            // Among most ranks, one whose removal alone gives a fair part back still stands out.
            let most = 2 * joint.companion_ranks() >= self.run.summary.plan.ranks();
            if gain_ns > 2 * alone.gain_ns && !(most && 10 * alone.gain_ns >= 3 * target.sought_ns)
            {
                self.tried[index] = Finding { gain_ns, ..joint };
            }
        }
        Ok(())
    }
}

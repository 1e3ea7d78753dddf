//! Finds the origin: the piece of the critical path whose removal gives the most time back.
//!
//! A piece gives back no more than its excess, and that is no more than its length. So the longest
//! legs and pieces go first, and the search stops when no other could win.

use std::cmp::Reverse;
use std::rc::Rc;

use ripplecast_sim::Shorten;
use ripplecast_tile::WindowId;
use ripplecast_trace::{Nanos, Op};
use rustc_hash::FxHashMap;

use super::target::{LARGE_EVENTS, Target};
use super::trial;
use crate::answer::OriginKind;
use crate::history::History;
use crate::path::{Leg, Path, Piece};
use crate::rhythm::FEW_STEPS;
use crate::{Result, Run};

/// The most events to go back through before the step or wait began, if it is an unusual one.
const DEEP_EVENTS: u64 = 400_000_000;
/// The same for a wait that looks ordinary, and for a step, whose origin is rarely far back.
const QUICK_EVENTS: u64 = 12_000_000;
/// How many steps after a long one may still be catching up.
const CATCH_UP_STEPS: usize = 4;
/// The most suspects to try, each at the price of a simulation.
const MAX_TRIALS: usize = 48;
/// The most pieces that are removed at once.
const MAX_COMPANIONS: usize = 64;

/// A piece that ran long.
#[derive(Clone, Copy, Debug)]
pub(super) struct Suspect {
    pub piece: Piece,
    pub kind: OriginKind,
    pub excess_ns: i64,
    pub gain_ns: i64,
    /// Other ranks that stalled in the same way at the same time, and were removed with it.
    pub companions: u32,
}

impl Suspect {
    pub fn removal(&self) -> Shorten {
        let Piece { event, gap, .. } = self.piece;
        Shorten { rank: self.piece.rank(), event, gap, by: Nanos(self.excess_ns) }
    }
}

pub(super) struct Search<'a> {
    pub run: &'a Run,
    pub target: &'a Target,
    pub history: History<'a>,
    /// Every suspect that was tried, best first once the search is over.
    pub tried: Vec<Suspect>,
    /// The suspect that has companions, and those of them that were removed with it.
    pub together: Vec<Suspect>,
    pub notes: Vec<String>,
    followed: FxHashMap<Leg, Rc<[Piece]>>,
}

impl<'a> Search<'a> {
    pub fn new(run: &'a Run, target: &'a Target) -> Self {
        let (tried, together, notes, followed) = Default::default();
        Self { run, target, history: History::new(run), tried, together, notes, followed }
    }

    pub fn origin(&mut self) -> Result<Option<Suspect>> {
        let target = self.target;
        if target.is_large() && !target.unusual && !self.shows_elsewhere() {
            return Ok(None);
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
        self.try_together()?;
        let within = self.tried.len();
        if let Some(first) = target.legs.first() {
            self.search_before(first)?;
            self.search_head_start(first)?;
        }
        if self.tried.len() > within && self.together.is_empty() {
            self.try_together()?;
        }
        self.tried.sort_by_key(|suspect| Reverse((suspect.gain_ns, suspect.excess_ns)));
        if self.tried.len() >= MAX_TRIALS {
            self.notes.push(format!("Only {MAX_TRIALS} pieces that ran long were tried."));
        }
        Ok(self.tried.first().copied().filter(|best| self.explains(best)))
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

    /// The first pieces of a leg, as many as a few windows hold.
    pub fn glance(&mut self, leg: &Leg) -> Result<Rc<[Piece]>> {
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

    /// Whether a suspect is the answer, and not a bystander or one of many.
    fn explains(&self, suspect: &Suspect) -> bool {
        let (target, summary) = (self.target, &self.run.summary);
        let &Suspect { kind, excess_ns, gain_ns, .. } = suspect;
        if gain_ns < target.notable_ns / 2 || self.is_everyone(suspect) {
            return false;
        } else if target.wait.is_some() {
            return kind != OriginKind::Noise || 2 * gain_ns >= target.lost_ns();
        } else if target.unusual {
            return excess_ns >= target.lost_ns() / 8 && gain_ns >= target.lost_ns() / 20;
        } else if kind == OriginKind::Tracer || kind == OriginKind::Noise {
            return kind == OriginKind::Tracer;
        } else if self.is_catching_up() && suspect.piece.start_ns < target.span_ns.start {
            // The head start hides the loss from the step's length, so the piece must be plain.
            if 4 * excess_ns >= target.usual_ns {
                return true;
            }
        }
        // The step is no longer than others are. Where steps vary by nature that can hide a stall,
        // which then shows as a wait. Where heavy work moves between ranks it only looks like one.
        let (step, steps) = (target.step, summary.group().steps.len());
        let shortest_ns = summary.lengths.plain_ns(step) - summary.lengths.scatter_ns(step);
        let fits = steps == 1 || target.duration_ns() - gain_ns / 2 >= shortest_ns;
        summary.longest_waits.is_long(step) || fits && (steps < FEW_STEPS || self.shows_elsewhere())
    }

    /// Whether the outline hints at a stall in a step that is not unusual among its kind.
    fn shows_elsewhere(&self) -> bool {
        let (summary, step) = (&self.run.summary, self.target.step);
        summary.group().steps.len() == 1
            || summary.lengths.is_long(step)
            || summary.longest_waits.is_long(step)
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

    /// Whether most ranks computed too long at once, so that no one of them is to blame.
    fn is_everyone(&self, suspect: &Suspect) -> bool {
        let most = (self.run.summary.plan.ranks() / 2).max(2);
        suspect.kind == OriginKind::Compute && suspect.companions >= most
    }

    fn best_gain_ns(&self) -> i64 {
        self.tried.iter().map(|suspect| suspect.gain_ns).max().unwrap_or(0)
    }

    /// The least length with which a piece could still win.
    fn least_ns(&self) -> i64 {
        (self.target.notable_ns / 2).max(self.best_gain_ns() + 1)
    }

    fn search_leg(&mut self, leg: &Leg) -> Result<()> {
        let (pieces, least_ns) = (self.follow(leg)?, self.least_ns());
        let within = |piece: &&Piece| piece.start_ns < leg.span_ns.end;
        let mut long: Vec<_> =
            pieces.iter().filter(within).filter(|piece| piece.length_ns() >= least_ns).collect();
        long.sort_by_key(|piece| Reverse(piece.length_ns()));
        long.into_iter().try_for_each(|piece| self.try_piece(piece))
    }

    /// Goes on before the step or wait began, nearest first, until the lost time is accounted for.
    fn search_before(&mut self, first: &Leg) -> Result<()> {
        let (target, summary) = (self.target, &*self.run.summary);
        let open = |search: &Self| 2 * search.best_gain_ns() < target.lost_ns();
        let window = target.wait.map_or_else(
            || {
                summary
                    .outline
                    .windows
                    .partition_point(|window| window.end.0 <= target.span_ns.start)
            },
            |wait| wait.window.index(),
        );
        let before_ns = target.span_ns.start - summary.cut_before_ns(window as u32);
        let least_ns = (target.lost_ns() / 4).max(target.notable_ns);
        if !open(self) || before_ns < least_ns || target.wait.is_none() && !target.unusual {
            return Ok(());
        }
        let mut path = Path::new(self.run, first.anchor)?;
        while path.back_to(first.span_ns.start)?.is_some() {}
        let deep = target.unusual && target.wait.is_some();
        let most_events = path.events + if deep { DEEP_EVENTS } else { QUICK_EVENTS };
        while let Some(piece) = path.back_to(i64::MIN)? {
            if piece.length_ns() >= least_ns {
                self.try_piece(&piece)?;
            }
            if !open(self) || self.tried.len() >= MAX_TRIALS {
                break;
            }
            if path.events > most_events {
                let step = crate::words::step(summary.plan.step_of(piece.phase));
                self.notes.push(format!("The search went back no further than {step}."));
                break;
            }
        }
        Ok(())
    }

    /// Tries the work that a step which is catching up did before the step before it had ended.
    fn search_head_start(&mut self, first: &Leg) -> Result<()> {
        if !self.is_catching_up() {
            return Ok(());
        }
        let mut path = Path::new(self.run, first.anchor)?;
        while path.back_to(first.span_ns.start)?.is_some() {}
        let most_events = path.events + QUICK_EVENTS;
        while let Some(piece) = path.back_to(i64::MIN)?
            && !(self.run.summary.group().start_up..self.target.phase).contains(&piece.phase)
            && path.events <= most_events
        {
            self.try_piece(&piece)?;
        }
        Ok(())
    }

    /// Whether the step is short because some ranks began it while others sat in a recent stall.
    fn is_catching_up(&self) -> bool {
        let (target, lengths) = (self.target, &self.run.summary.lengths);
        let step = target.step;
        target.wait.is_none()
            && !target.unusual
            && target.duration_ns() + target.notable_ns < target.usual_ns
            && (step.saturating_sub(CATCH_UP_STEPS)..step).any(|before| lengths.is_long(before))
    }

    fn try_piece(&mut self, piece: &Piece) -> Result<()> {
        let known = self.tried.iter().any(|suspect| suspect.piece.is(piece));
        if known || piece.length_ns() < self.least_ns() || self.tried.len() >= MAX_TRIALS {
            return Ok(());
        }
        let Some(mut suspect) = self.suspect(piece)? else { return Ok(()) };
        if suspect.excess_ns >= self.least_ns() {
            suspect.gain_ns = match suspect.kind {
                // Detours lie on the clock, so taking time out of a piece would only move them.
                OriginKind::Noise => suspect.excess_ns.min(self.target.lost_ns()),
                _ => trial::gain_ns(self.run, self.target, &[suspect])?,
            };
            self.tried.push(suspect);
        }
        Ok(())
    }

    /// The piece as a suspect, if it ran long.
    fn suspect(&mut self, piece: &Piece) -> Result<Option<Suspect>> {
        let priced_ns = self.history.priced_ns(piece)?;
        let found = |kind, excess_ns| {
            Some(Suspect { piece: *piece, kind, excess_ns, gain_ns: 0, companions: 0 })
        };
        let kind = kind_of(piece);
        if kind == OriginKind::Tracer {
            return Ok(found(kind, priced_ns));
        }
        let (notable_ns, mut excess_ns) = (self.target.notable_ns, 0);
        if priced_ns >= notable_ns {
            let norm = self.history.norm(piece)?;
            let least_ns = notable_ns.max(norm.scatter_ns).max(norm.usual_ns / 4);
            excess_ns = Some(priced_ns - norm.usual_ns).filter(|&ns| ns >= least_ns).unwrap_or(0);
        }
        let noisy = !self.run.replayer.scenario().jitter.is_empty();
        let noise_ns = if noisy { piece.length_ns() - priced_ns } else { 0 };
        Ok(match excess_ns {
            _ if noise_ns >= notable_ns && noise_ns > excess_ns => {
                found(OriginKind::Noise, noise_ns)
            }
            0 => None,
            _ => found(kind, excess_ns),
        })
    }

    /// When ranks stall side by side, removing one gives nothing back. Tries them as one stall.
    fn try_together(&mut self) -> Result<()> {
        let (summary, target) = (&*self.run.summary, self.target);
        // A delay that others hid never beats one whose removal alone gives a fair part back.
        let best_ns = self.best_gain_ns();
        let open = best_ns < (target.lost_ns() / 10).max(target.notable_ns / 2);
        let hidden = (0..self.tried.len()).filter(|&index| {
            let Suspect { piece, kind, excess_ns, gain_ns, .. } = self.tried[index];
            (open || gain_ns == best_ns)
                && kind != OriginKind::Noise
                && piece.within_ns(&target.span_ns).max(gain_ns) > 0
                && gain_ns < excess_ns.min(target.lost_ns()) / 2
        });
        let Some(index) = hidden.max_by_key(|&index| self.tried[index].excess_ns) else {
            return Ok(());
        };
        let main = self.tried[index];
        let (span_ns, window) = (main.piece.start_ns..main.piece.end_ns, main.piece.place.window);
        let mut windows = vec![window];
        // A companion that ended a little earlier or later may lie in the window beside.
        if window.0 > 0 && !summary.follows_cut(window) {
            windows.push(WindowId(window.0 - 1));
        }
        if !summary.ends_at_cut(window.0) && window.index() + 1 < summary.plan.windows.len() {
            windows.push(WindowId(window.0 + 1));
        }
        let mut alike = Vec::new();
        for window in windows {
            let view = self.run.view(window)?;
            let long = view.all_calls().filter(|call| {
                call.place.rank != main.piece.rank()
                    && call.end_ns - call.before_ns >= main.excess_ns / 2
            });
            let pieces = long.flat_map(|call| {
                [Piece::gap_before(&call), Piece::of(&call, call.binding().as_ref())]
            });
            alike.extend(pieces.filter(|piece| {
                kind_of(piece) == main.kind
                    && piece.length_ns() >= main.piece.length_ns() - main.excess_ns / 2
                    && piece.within_ns(&span_ns) > 0
            }));
        }
        alike.sort_by_key(|piece| piece.region != main.piece.region);
        let mut together = vec![main];
        for piece in alike.iter().take(MAX_COMPANIONS) {
            together.extend(self.suspect(piece)?.filter(|suspect| suspect.kind == main.kind));
        }
        let mut companions = together.len() - 1;
        let gain_ns = if companions == 0 {
            return Ok(());
        } else if alike.len() <= MAX_COMPANIONS {
            trial::gain_ns(self.run, self.target, &together)?
        } else {
            companions = companions * alike.len() / MAX_COMPANIONS;
            self.notes.push(format!(
                "Over {MAX_COMPANIONS} ranks stalled together, so their number and the time that \
                 they cost are estimates."
            ));
            main.excess_ns.min(self.target.lost_ns())
        };
        let joint = Suspect { gain_ns, companions: companions as u32, ..main };
        let stands_out = self.is_everyone(&joint) && 10 * main.gain_ns >= 3 * target.lost_ns();
        if gain_ns > 2 * main.gain_ns && !stands_out {
            self.tried[index] = joint;
            self.together = together;
        }
        Ok(())
    }
}

fn kind_of(piece: &Piece) -> OriginKind {
    match piece.op {
        _ if piece.is_compute() => OriginKind::Compute,
        Op::Flush => OriginKind::Tracer,
        _ => OriginKind::Transfer,
    }
}

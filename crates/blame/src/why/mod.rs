//! Why a step or a wait was long.
//!
//! [`search`] finds the origin, [`wave`] its victims and [`chain`] the waits between them. Where
//! there is no origin, [`causes`] says what there is instead.

mod causes;
mod chain;
mod search;
mod target;
mod trial;
mod wave;

use ripplecast_trace::{Nanos, RankId, Step};

use self::search::{Search, Suspect};
use self::target::Target;
use self::wave::Wave;
use crate::answer::{Origin, OriginKind, Verdict, Why};
use crate::path::{Anchor, Leg, Piece};
use crate::{Result, Run, words};

const MAX_RUNNERS_UP: usize = 4;

impl Run {
    /// The whole answer, with all of its chain.
    pub fn why(&self, step: Step, rank: Option<RankId>) -> Result<Why> {
        self.explain(step, rank, true)
    }

    /// Unless `whole`, it leaves out the chain and the reach, which cost one more simulation.
    pub(crate) fn explain(&self, step: Step, rank: Option<RankId>, whole: bool) -> Result<Why> {
        let phase = self.summary.phase(step)?;
        let target = match rank {
            Some(rank) => Target::longest_wait(self, phase, self.summary.rank(rank)?)?,
            None => Some(Target::step(self, phase)),
        };
        let mut why = Why { step, rank, ..Why::default() };
        if let Some(target) = &target {
            self.fill(&mut why, target, whole)?;
        }
        why.excess_ns = (why.duration_ns - why.usual_ns).max(Nanos::ZERO);
        why.chain_length = why.chain.len() as u32;
        why.chain_summary = words::chain(&why.chain);
        let period = self.summary.lengths.period(self.summary.step_index(phase));
        why.answer = words::answer(&why, period);
        Ok(why)
    }

    fn fill(&self, why: &mut Why, target: &Target, whole: bool) -> Result<()> {
        let mut search = Search::new(self, target);
        let found = search.origin()?;
        let others = search.tried.iter().skip(usize::from(found.is_some()));
        let others = others.filter(|other| other.gain_ns > 0).take(MAX_RUNNERS_UP);
        why.runners_up = others.map(|other| self.origin(other)).collect();
        why.duration_ns = Nanos(target.duration_ns());
        // A wait, or the only step, has no usual length but what it would be without its causes.
        let no_history = target.wait.is_some() || self.summary.group().steps.len() == 1;
        why.usual_ns = if no_history { why.duration_ns } else { Nanos(target.usual_ns) };

        if let Some(origin) = found {
            why.verdict = Verdict::Origin;
            why.origin = Some(self.origin(&origin));
            if no_history || !target.unusual {
                why.usual_ns = why.usual_ns.min(Nanos(target.duration_ns() - origin.gain_ns));
            }
            if origin.kind == OriginKind::Noise {
                let note = "A detour cannot be taken out of a run, so its gain is an estimate.";
                search.notes.push(note.to_owned());
            }
            let removed = if origin.companions > 0 { &search.together[..] } else { &[origin] };
            // Neither a detour nor a large crowd can be taken out of a run.
            if origin.kind != OriginKind::Noise && removed.len() > origin.companions as usize {
                why.removal = removed.iter().map(Suspect::removal).collect();
            }
            if whole {
                self.trace(why, target, &origin, removed)?;
            }
        } else {
            // A wait for a slow rank is long in every step, so that is checked first.
            if target.wait.is_some() || !target.unusual {
                why.causes = search.slow_ranks()?;
            }
            if !why.causes.is_empty() {
                why.verdict = Verdict::AlwaysSlow;
            } else if target.unusual {
                why.verdict = Verdict::NoSingleOrigin;
                why.causes = search.spread_causes()?;
                if target.wait.is_some() {
                    let usual_ns = self.summary.longest_waits.plain_ns(target.step);
                    why.usual_ns = why.usual_ns.min(Nanos(usual_ns));
                }
            }
            if let (Some(wait), true) = (target.wait, whole) {
                self.trace_without_origin(why, &search.follow(&target.legs[0])?, wait.rank);
            }
        }
        why.notes = search.notes;
        Ok(())
    }

    /// Adds an origin's chain and reach.
    fn trace(
        &self,
        why: &mut Why,
        target: &Target,
        origin: &Suspect,
        removed: &[Suspect],
    ) -> Result<()> {
        let (mut victim, mut hops) = (target.wait, None);
        if !why.removal.is_empty() {
            let wave = Wave::follow(self, target, origin, removed)?;
            victim = victim.or(wave.victim());
            hops = match victim {
                Some(place) => {
                    let view = self.view(place.window)?;
                    let call = view.call(place);
                    wave.hops_from(Piece::of(&call, call.awaited().as_ref()))
                }
                None => Some(Vec::new()),
            };
            why.reach = Some(wave.reach());
        }
        let around = |leg: &&Leg| leg.span_ns.end >= origin.piece.end_ns;
        let leg = target.legs.iter().find(around).map(|leg| leg.anchor);
        for anchor in victim.map(Anchor::Wait).into_iter().chain(leg) {
            if hops.is_none() {
                hops = chain::hops_to(self, anchor, &origin.piece)?;
            }
        }
        why.chain = chain::chain(self, &hops.unwrap_or_default(), &origin.piece);
        Ok(())
    }

    /// The chain of a wait that has no origin ends at the rank that held it up longest.
    fn trace_without_origin(&self, why: &mut Why, pieces: &[Piece], victim: RankId) {
        let blamed = why.causes.first().map(|cause| cause.rank);
        let held = pieces.iter().enumerate().skip(1).filter(|(_, piece)| match blamed {
            Some(rank) => piece.rank() == rank,
            None => piece.rank() != victim,
        });
        if let Some((index, last)) = held.max_by_key(|(_, piece)| piece.length_ns()) {
            let hops: Vec<_> =
                pieces[..index].iter().filter(|piece| piece.hop.is_some()).copied().collect();
            why.chain = chain::chain(self, &hops, last);
        }
    }

    fn origin(&self, &Suspect { piece, kind, excess_ns, gain_ns, companions }: &Suspect) -> Origin {
        let (summary, node) = (&self.summary, self.summary.plan.node_of(piece.rank()));
        Origin {
            rank: piece.rank(),
            node: node.id,
            host: node.host.clone(),
            step: summary.plan.step_of(piece.phase),
            region: summary.region_name(piece.region).to_owned(),
            region_path: summary.region_path(piece.region).to_owned(),
            kind,
            excess_ns: Nanos(excess_ns),
            gain_ns: Nanos(gain_ns),
            companions,
            start_ns: Nanos(piece.start_ns),
            end_ns: Nanos(piece.end_ns),
            event: piece.event,
            op: words::op(piece.op),
            before_event: piece.gap,
        }
    }
}

impl Why {
    /// Keeps one page of the chain.
    #[must_use]
    pub fn page(mut self, offset: Option<u32>, limit: Option<u32>) -> Self {
        self.chain_offset = offset.unwrap_or(0).min(self.chain_length);
        self.chain.drain(..self.chain_offset as usize);
        self.chain.truncate(limit.map_or(usize::MAX, |limit| limit as usize));
        self
    }
}

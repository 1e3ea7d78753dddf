//! Why a step or a wait was long: the loss table, read along its critical path.
//!
//! The [`ledger`] looks the path up in the table, and the [`search`] prices what it met by a replay.
//! For an origin, [`wave`] finds its victims and [`chain`] the waits between them. [`causes`] says where
//! the rest of the time went.
//!
//! A step is healthy only by measurement: it is within its bound of the usual one, and no delay that
//! touches it has a cost, or a cost that a replay could have missed. Nor is there a [doubt](crate::denial). A wait is held to its rank's
//! longest in the usual step. The wire crate describes each field, and [`crate::bounds`] each bound.

mod causes;
mod chain;
mod finding;
mod lateness;
mod ledger;
mod locate;
mod notes;
mod origin;
mod search;
mod sketched;
mod target;
mod transfers;
mod trial;
mod wave;
pub(crate) mod words;

use std::cmp::Reverse;

use ripplecast_sim::loss::LossTable;
use ripplecast_tile::Phase;
use ripplecast_trace::{Nanos, RankId, Step};

use self::finding::Finding;
use self::ledger::Heading;
use self::search::Search;
use self::target::Target;
use crate::answer::{Cause, CauseKind, DoubtKind, GainTo, Interval, OriginKind, Verdict, Why};
use crate::bounds::Bounds;
use crate::denial::{Claim, Scope};
use crate::incident::{Entry, Incident};
use crate::rhythm::notable_ns;
use crate::{Result, Run};

const MOST_RUNNERS_UP: usize = 4;
const MOST_CAUSES: usize = 5;
/// A loop that backs off can make so many times as much of a stall.
const BACK_OFF_PARTS: i64 = 32;

/// What all questions about one step group's losses read.
pub(crate) type Losses<'a> = (&'a LossTable, Bounds);

/// A step, and perhaps a rank whose wait is meant, and a time near that.
type Asked = (Step, Option<RankId>, Option<Nanos>);

impl Run {
    /// The whole answer, with all of its chain.
    pub fn why(&self, step: Step, rank: Option<RankId>) -> Result<Why> {
        self.why_at(step, rank, None)
    }

    /// The same for the rank's wait that is nearest to a time, if one is given.
    pub fn why_at(&self, step: Step, rank: Option<RankId>, at: Option<Nanos>) -> Result<Why> {
        self.summary.phase(step)?;
        let asked = (step, rank, at);
        self.why_from_sketch(asked)?.map_or_else(|| self.why_by_own_table(asked), Ok)
    }

    /// The same without a sketch, which reads all of a what-if that changes any work.
    pub fn why_by_own_table(&self, asked: Asked) -> Result<Why> {
        let table = self.entries()?;
        self.explain((&table, self.bounds(&table)?), asked, true)
    }

    /// Unless `whole`, it leaves out the chain and the reach, which cost one more simulation.
    pub(crate) fn explain(
        &self,
        losses: Losses,
        (step, rank, at): Asked,
        whole: bool,
    ) -> Result<Why> {
        let phase = self.summary.phase(step)?;
        let losses = (losses.0, losses.1.when_asked(&self.summary, self.summary.step_index(phase)));
        let target = match (rank.map(|rank| self.summary.rank(rank)).transpose()?, at) {
            (Some(rank), Some(at)) => Target::wait_near(self, phase, rank, at.0)?,
            (Some(rank), None) => Target::longest_wait(self, losses.0, (rank, phase))?,
            (None, _) => Some(Target::step(self, phase)),
        };
        let mut why = self.blank(losses, self.summary.step_index(phase), rank);
        if let Some(target) = &target {
            Search::new(self, losses, target).answer(&mut why, whole)?;
        }
        why.excess_ns = (why.duration_ns - why.usual_ns).max(Nanos::ZERO);
        why.chain_length = why.chain.len() as u32;
        why.chain_summary = words::chain(&why.chain, why.reach.as_ref());
        why.answer = words::answer(&self.summary.plan, &why);
        let others = why.runners_up.iter().chain(&why.absorbed).map(|origin| origin.rank);
        let named = why.causes.iter().map(|cause| cause.rank).chain(others);
        crate::listening::widen(&self.summary.plan, named, &mut why.answer);
        let of_whole =
            || (!whole).then(|| self.explain(losses, (step, rank, at), true)).transpose();
        self.add_clock_to_why(losses.0, &mut why, || Ok(of_whole()?.and_then(|it| it.reach)))?;
        if let Some(rank) = rank {
            notes::own_delay(&mut why, losses, (rank, phase));
        }
        Ok(why)
    }

    fn blank(&self, (table, bounds): Losses, step: usize, rank: Option<RankId>) -> Why {
        let bound_ns = Nanos(self.summary.lengths.bound_ns(step, bounds.notable_ns));
        let step = self.summary.group().steps[step];
        Why {
            step,
            rank,
            bound_ns,
            least_gain_ns: Nanos(bounds.single_ns),
            scatter_share: table.bound.share,
            ..Why::default()
        }
    }

    /// The index of the group's step that an incident belongs to, or else of the one that has most of its time.
    pub(crate) fn step_beside(
        &self,
        table: &LossTable,
        incident: &Incident,
    ) -> Result<Option<usize>> {
        let (summary, group, entry) = (&*self.summary, self.summary.group(), incident.entries[0]);
        let own = &summary.plan.groups[summary.plan.group_at(incident.phase)];
        if let Some(step) = own.step_index(incident.phase).filter(|_| own.steps == group.steps) {
            return Ok(Some(step));
        }
        let (Some(rank), Some(last)) = (entry.rank(), group.steps.len().checked_sub(1)) else {
            return Ok(None);
        };
        let Some(located) = self.locate(table, (rank, incident.phase), entry)? else {
            return Ok(None);
        };
        let (piece, ends) = (located.piece(self)?, &summary.outline.phases_of(group)[1..=last]);
        let [first, last] = [piece.own_start_ns(), piece.end_ns]
            .map(|ns| ends.partition_point(|phase| phase.end.0 < ns));
        Ok((first..=last).max_by_key(|&step| {
            piece.within_ns(&summary.span_ns(&(group.phase_at(step)..=group.phase_at(step))))
        }))
    }

    /// The answer about an incident that no step of the group shows, with [its step](Self::step_beside).
    pub(crate) fn explain_incident<'a>(
        &'a self,
        losses: Losses<'a>,
        incident: &Incident<'a>,
    ) -> Result<Option<Why>> {
        let (summary, group) = (&*self.summary, self.summary.group());
        let Some(step) = self.step_beside(losses.0, incident)? else { return Ok(None) };
        let target = Target::step(self, group.phase_at(0));
        let mut search = Search::new(self, losses, &target);
        let Some(finding) = search.price(incident, None, GainTo::Run)? else { return Ok(None) };

        let mut why = self.blank(losses, step, None);
        why.duration_ns = Nanos(finding.piece.length_ns().max(finding.excess_ns));
        search.name(&mut why, &finding)?;
        Ok(Some(Why { answer: words::incident(&summary.plan, &why), ..why }))
    }
}

impl<'a> Search<'a> {
    fn bound_ns(&self) -> i64 {
        self.run.summary.lengths.bound_ns(self.target.step, self.bounds.notable_ns)
    }

    fn is_long(&self) -> bool {
        self.target.wait.is_none() && self.target.excess_ns() >= self.bound_ns()
    }

    /// The best finding, if it gives back enough: a notable time, and in a step of usual length more
    /// than the usual step would gain too.
    fn take_origin(&mut self) -> Option<Finding<'a>> {
        let best = self.priced.first()?;
        let is_most = self.target.wait.is_some() && 2 * best.gain_ns >= self.target.duration_ns();
        let step = Some(self.run.summary.group().steps[self.target.step]);
        let is_slow = |rank| self.run.summary.level(self.table, rank, step).is_some();
        let routine_ns = match self.is_long() || is_most {
            true => 0,
            false if self.table.slow_ranks().into_iter().any(is_slow) => self.bounds.routine_ns,
            false => self.bounds.moving_ns,
        };
        let single_ns = self.bounds.single_ns;
        let lasts = |it: &Entry| matches!(it, Entry::Delay(it) if it.excess_ns >= 2 * single_ns && it.steps() > 1);
        let least_ns = match best.entries.iter().any(lasts) {
            true => self.bounds.notable_ns,
            false => single_ns,
        };
        let is_enough = best.gain_ns >= least_ns
            && self.bounds.is_beyond(routine_ns, best.gain_ns.max(best.excess_ns));
        is_enough.then(|| self.priced.remove(0))
    }

    /// A polling loop that ends late only passes on a wait, so the origin is the latest stall that the
    /// path met before it. A replay keeps the pauses, and need not give that stall's cost back.
    fn take_stall_before_polling(&mut self, polled_ns: i64) -> Option<Finding<'a>> {
        let stalls = self.priced.iter().enumerate().filter(|(_, it)| {
            it.kind != OriginKind::Transfer
                && !it.piece.is_pause
                && it.excess_ns >= self.bounds.single_ns.max(polled_ns / BACK_OFF_PARTS)
                && self.bounds.is_beyond(self.bounds.routine_ns, it.excess_ns)
        });
        let (at, _) = stalls
            .max_by_key(|(_, it)| (self.run.summary.phase_start(it.piece.phase), it.excess_ns))?;
        Some(self.priced.remove(at))
    }

    fn causes(&self, origin: Option<&Finding>) -> Result<Vec<Cause>> {
        let gain_ns = origin.filter(|it| it.gain_to != GainTo::Run).map_or(0, |it| it.gain_ns);
        let mut causes = match self.usual_phase().filter(|_| self.is_long()) {
            _ if origin.is_some() && 4 * gain_ns >= 3 * self.target.excess_ns() => Vec::new(),
            Some(phase) => {
                self.against_usual((phase, Some(&Target::step(self.run, phase))), origin)?
            }
            None => {
                let on_path = self.booked(&self.ledger, origin);
                let sum_ns = on_path.iter().map(|(_, cause)| cause.excess_ns.0).sum::<i64>();
                let is_earlier = sum_ns < self.bounds.notable_ns && !self.net.shares.is_empty();
                let booked = if is_earlier { self.booked(&self.net, origin) } else { on_path };
                booked.into_iter().map(|(_, cause)| cause).collect()
            }
        };
        causes.truncate(MOST_CAUSES);
        self.check_transfers(&mut causes)?;
        if self.run.openings(self.table).has_work_in(self.target.phase) {
            for cause in causes.iter_mut().filter(|it| it.kind == CauseKind::AllRanks) {
                (cause.kind, cause.usual_events) = (CauseKind::WorkOrStall, 0);
            }
        }
        let transfers = causes.iter().filter(|cause| cause.kind == CauseKind::SlowTransfers);
        let is_told = transfers.map(|it| it.excess_ns.0).sum::<i64>() >= self.bounds.notable_ns;
        if !is_told
            && origin.is_none()
            && !self.is_long()
            && let Some(cause) = self.slightly_slower()?
        {
            causes.retain(|cause| cause.kind != CauseKind::SlowTransfers);
            causes.insert(causes.partition_point(|it| it.excess_ns >= cause.excess_ns), cause);
        }
        Ok(causes)
    }

    fn usual_phase(&self) -> Option<Phase> {
        let summary = &self.run.summary;
        summary.lengths.usual_step.map(|step| summary.group().phase_at(step))
    }

    /// Prices what lies on the path, and as much before and beside it as it takes to find an origin.
    fn find_origin(&mut self) -> Result<Option<Finding<'a>>> {
        self.look_along_path()?;
        let (wanted_ns, lasting_ns) = (self.target.excess_ns(), self.lasting_ns());
        let is_open = |search: &Self, quarters: i64| {
            wanted_ns >= search.bounds.notable_ns
                && 4 * search.best_gain_ns().max(lasting_ns) < quarters * wanted_ns
        };
        if is_open(self, 2) {
            self.look_before(wanted_ns)?;
        }
        if is_open(self, 3) {
            self.compare_ends()?;
        }
        match self.take_origin() {
            None if self.target.wait.is_none() => match self.look_beside()? {
                None => self.look_at_other_model(),
                beside => Ok(beside),
            },
            origin => Ok(origin),
        }
    }

    /// What the path lost to slowdowns, levels and noise.
    fn lasting_ns(&self) -> i64 {
        let shares = self.ledger.shares.iter();
        shares
            .filter(|(key, _)| !matches!(key.0, Heading::Incident(..)))
            .map(|it| it.1.excess_ns)
            .sum()
    }

    /// The origin, and where the rest of the time went.
    fn search(&mut self) -> Result<(Option<Finding<'a>>, Vec<Cause>)> {
        if let Some(origin) = self.find_origin()? {
            let causes = self.causes(Some(&origin))?;
            let lost = causes
                .iter()
                .filter(|it| causes::is_loss(it.kind) && it.kind != CauseKind::Polling);
            let lost_ns = lost.map(|cause| cause.excess_ns.0).sum::<i64>()
                + if self.target.wait.is_some() { self.lasting_ns() } else { 0 };
            let is_priced = origin.gain_to != GainTo::Run && self.doubt(&origin).is_none();
            let weight_ns = if is_priced { origin.gain_ns } else { origin.excess_ns };
            let is_chance = origin
                .entries
                .first()
                .is_some_and(|it| it.is_marginal(self.table, origin.excess_ns))
                && 8 * weight_ns < self.target.excess_ns();
            if !is_chance && 3 * weight_ns >= lost_ns.min(self.target.excess_ns()) {
                return Ok((Some(origin), causes));
            }
            self.priced.insert(0, origin);
            return Ok((None, self.causes(None)?));
        }
        let causes = self.causes(None)?;
        let polled = causes
            .first()
            .filter(|it| it.kind == CauseKind::Polling && it.excess_ns.0 >= self.bounds.notable_ns);
        match polled.and_then(|cause| self.take_stall_before_polling(cause.excess_ns.0)) {
            Some(stall) => self.causes(Some(&stall)).map(|causes| (Some(stall), causes)),
            None => Ok((None, causes)),
        }
    }

    /// Holds a wait that nothing explains to its rank's longest in the usual step. The compute of its own
    /// rank and of another may each differ by the table's bound without any entry.
    fn measure_wait(&self, why: &mut Why, rank: RankId) -> Result<()> {
        let (summary, Some(phase)) = (&self.run.summary, self.usual_phase()) else { return Ok(()) };
        let usual = Target::longest_wait(self.run, self.table, (rank, phase))?;
        let scatter_ns = 2. * self.table.bound.share * self.table.peers_of(rank).step_ns as f64;
        why.bound_ns = why.bound_ns.max(Nanos(scatter_ns as i64));
        why.usual_step = summary.plan.step_of(phase);
        why.usual_ns = Nanos(usual.as_ref().map_or(0, Target::duration_ns));
        if why.duration_ns - why.usual_ns >= why.bound_ns {
            why.verdict = Verdict::NoSingleOrigin;
            why.causes = self.against_usual((phase, usual.as_ref()), None)?;
            why.causes.truncate(MOST_CAUSES);
            self.check_transfers(&mut why.causes)?;
        }
        Ok(())
    }

    /// What the ranks on the path may have lost though it is usual. A step that has such time is not healthy.
    fn add_doubt(&self, why: &mut Why) -> Result<()> {
        let is_work = |cause: &Cause| !causes::is_loss(cause.kind);
        let claim = match why.verdict {
            Verdict::Healthy | Verdict::AlwaysSlow | Verdict::Imbalance => Claim::Healthy,
            _ if why.causes.first().is_some_and(is_work) => Claim::Partial,
            _ => return Ok(()),
        };
        let step = Interval { first: why.step.0, last: why.step.0 };
        let scope = Scope::of_group(&self.run.summary, Some(step))?;
        let scope = scope.along(&self.path, &self.target.span_ns);
        why.doubt = self.run.doubt(self.table, &scope, claim)?;
        if let (Verdict::Healthy, Some(doubt)) = (why.verdict, &why.doubt) {
            let is_uneven = matches!(doubt.kind, DoubtKind::Majority | DoubtKind::Rank);
            why.verdict = if is_uneven { Verdict::Imbalance } else { Verdict::Undecided };
            why.causes.clear();
        }
        Ok(())
    }

    fn answer(mut self, why: &mut Why, whole: bool) -> Result<()> {
        let (run, target) = (self.run, self.target);
        let (origin, causes) = self.search()?;
        let usual_step = run.summary.lengths.usual_step.filter(|_| target.wait.is_none());
        why.duration_ns = Nanos(target.duration_ns());
        why.usual_step = usual_step.map(|step| run.summary.group().steps[step]);
        why.usual_ns = usual_step.map_or(why.duration_ns, |_| Nanos(target.usual_ns));
        if let Some(finding) = &origin {
            self.name(why, finding)?;
            why.causes = causes;
            why.causes.retain(|cause| {
                4 * cause.excess_ns.0 >= finding.gain_ns.max(self.bounds.notable_ns)
            });
            let is_priced = finding.gain_to != GainTo::Run && finding.gain_ns > 0;
            if is_priced && (!self.is_long() || usual_step.is_none()) {
                (why.usual_step, why.usual_ns) =
                    (None, Nanos(target.duration_ns() - finding.gain_ns));
            }
            if whole {
                chain::trace(run, why, target, finding)?;
            }
        } else {
            (why.verdict, why.causes) = self.without_origin(causes, self.slow_now()?);
            if let (Some(wait), Verdict::Healthy) = (target.wait, why.verdict) {
                self.measure_wait(why, wait.rank)?;
            }
            self.add_doubt(why)?;
            if why.verdict == Verdict::Healthy {
                // A delay that nearly every step has is no origin, and may gain more than the usual least.
                why.least_gain_ns = why.least_gain_ns.max(Nanos(self.best_gain_ns() + 1));
            }
            if let (Some(wait), true) = (target.wait, whole) {
                chain::trace_without_origin(run, why, &self.path, wait.rank);
            }
        }
        let others =
            self.priced.iter().filter(|finding| finding.gain_ns > 0 && !finding.is_undecided());
        why.runners_up = others.take(MOST_RUNNERS_UP).map(|finding| self.origin(finding)).collect();
        why.absorbed =
            self.absorbed.as_ref().filter(|_| origin.is_none()).map(|it| self.origin(it));
        why.notes = self.notes(origin.as_ref());
        why.notes.extend(self.transfers_note(&why.causes)?);
        Ok(())
    }

    fn without_origin(
        &self,
        mut causes: Vec<Cause>,
        mut slow: Vec<Cause>,
    ) -> (Verdict, Vec<Cause>) {
        let is_long = self.is_long() && self.run.summary.lengths.usual_step.is_some();
        let is_delay = |cause: &Cause| {
            matches!(cause.kind, CauseKind::SeveralDelays | CauseKind::ManySmallDelays)
        };
        let sum_ns = |causes: &[Cause]| causes.iter().map(|cause| cause.excess_ns.0).sum::<i64>();
        // Most ranks lost time in this step, or its path and its length agree that it did.
        let slowdowns = self.table.slowdowns_in(self.target.phase).filter(|it| it.ranks > 1);
        let on_path_ns =
            causes.iter().filter(|it| !is_delay(it)).map(|it| it.excess_ns.0).sum::<i64>();
        let slowed_ns = slowdowns
            .map(|it| it.excess_ns)
            .sum::<i64>()
            .max(on_path_ns.min(self.target.excess_ns()));
        let is_slowed =
            self.target.wait.is_none() && on_path_ns > 0 && slowed_ns >= self.bounds.notable_ns;
        if !is_long {
            // What a delay adds to a step of usual length may be hidden by something else.
            let gained_ns: i64 = self.priced.iter().map(|finding| finding.gain_ns.max(0)).sum();
            let (mut delays, mut shared): (Vec<_>, Vec<_>) = causes.into_iter().partition(is_delay);
            delays.retain(|_| gained_ns >= self.bounds.notable_ns);
            if !is_slowed
                && sum_ns(&shared)
                    < self.bound_ns().min(notable_ns(self.run.summary.lengths.usual_ns))
            {
                shared.clear();
            }
            causes = [delays, shared].concat();
            causes.sort_by_key(|cause| Reverse(cause.excess_ns));
        }
        let is_new = slow.first().is_some_and(|it| self.has_turned_slow(it));
        if is_new && 2 * slow[0].excess_ns.0 >= self.target.excess_ns() {
            causes.retain(|cause| !causes::is_unbooked(cause));
        }
        if self.target.wait.is_some() && !self.meets_any(&slow) {
            slow.clear();
        }
        let (lost_ns, slow_ns) =
            (sum_ns(&causes), slow.first().map_or(0, |cause| cause.excess_ns.0));
        let is_scatter =
            |it: &Cause| it.kind == CauseKind::ManySmallDelays && it.evidence.is_empty();
        let has_loss = causes.iter().any(|cause| causes::is_loss(cause.kind) && !is_scatter(cause));
        if slow_ns > 0
            && (!is_long && lost_ns < self.bounds.notable_ns.max(2 * slow_ns)
                || (is_new || !has_loss) && lost_ns < slow_ns)
        {
            slow.extend(causes.into_iter().filter(|_| is_long));
            (Verdict::AlwaysSlow, slow)
        } else if !is_long && !is_slowed && lost_ns < self.bounds.notable_ns {
            let rhythm = || self.lone_rhythms().into_iter().next().map(|(_, cause)| cause);
            match (self.bottleneck().or_else(rhythm), self.uneven_load()) {
                (Some(cause), _) => (Verdict::NoSingleOrigin, vec![cause]),
                (_, Some((cause, true))) => (Verdict::Imbalance, vec![cause]),
                (_, Some((cause, false))) => (Verdict::Healthy, vec![cause]),
                _ => (Verdict::Healthy, Vec::new()),
            }
        } else if !is_long
            && is_delay(&causes[0])
            && self.bounds.routine_ns >= self.bounds.notable_ns / 2
        {
            causes.retain(is_delay);
            causes.iter_mut().for_each(|cause| cause.kind = CauseKind::Imbalance);
            (Verdict::Imbalance, causes)
        } else {
            causes.extend(slow.into_iter().take(1));
            if is_new {
                causes.sort_by_key(|cause| Reverse(cause.excess_ns));
            }
            (Verdict::NoSingleOrigin, causes)
        }
    }
}

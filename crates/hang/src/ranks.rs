//! What the reports say of each rank by itself.

use ripplecast_trace::{Counter, Doing, Nanos, Need, OffCpu, RankId, RankReport, Stride};
use ripplecast_wire::RankState;

use crate::LEAST;

/// Reports are clients' data. No time in one counts for more than 30 years, so no sum overflows.
fn bounded(time: Nanos) -> Nanos {
    time.clamp(Nanos::ZERO, Nanos(1 << 60))
}

pub struct Ranks<'a> {
    reports: &'a [Option<RankReport>],
    /// The time of the last report, of those before `MPI_Finalize`.
    end: Nanos,
    longest_standstill: Nanos,
    /// The last time at which any rank came to its place.
    last_move: Nanos,
}

impl<'a> Ranks<'a> {
    /// None if no rank is known to have been short of `MPI_Finalize`.
    pub fn new(reports: &'a [Option<RankReport>]) -> Option<Self> {
        let unfinished = reports.iter().flatten().filter(|it| it.doing != Doing::Finalized);
        let longest_standstill = bounded(unfinished.clone().map(|report| report.lasted).max()?);
        let came = |it: &RankReport| Nanos(it.at.0.saturating_sub(bounded(it.lasted).0));
        let last_move = unfinished.clone().map(came).max()?;
        let end = unfinished.map(|report| report.at).max()?;
        Some(Self { reports, end, longest_standstill, last_move })
    }

    pub fn all(&self) -> impl ExactSizeIterator<Item = RankId> + use<> {
        (0..self.reports.len() as u32).map(RankId)
    }

    pub fn report(&self, rank: RankId) -> Option<&'a RankReport> {
        self.reports.get(rank.index())?.as_ref()
    }

    /// At the time of its report.
    pub fn lasted(&self, rank: RankId) -> Nanos {
        self.report(rank).map_or(Nanos::ZERO, |report| bounded(report.lasted))
    }

    /// From its report to the last. For a rank with none, as long as any other has stood still.
    pub fn silence(&self, rank: RankId) -> Nanos {
        match self.report(rank) {
            Some(report) => bounded(Nanos(self.end.0.saturating_sub(report.at.0))),
            None => self.longest_standstill,
        }
    }

    /// How long it has made no progress, as far as is known.
    pub fn standstill(&self, rank: RankId) -> Nanos {
        if self.has_left_early(rank) || self.has_ended(rank) {
            self.silence(rank)
        } else {
            self.lasted(rank)
        }
    }

    pub fn state(&self, rank: RankId) -> RankState {
        let Some(report) = self.report(rank) else { return RankState::Silent };
        match (report.doing, report.next_by) {
            (Doing::Finalized, _) => RankState::Finalized,
            (_, None) if self.silence(rank) >= LEAST => RankState::Died,
            (_, Some(due)) if due < self.end => RankState::Silent,
            (Doing::OutsideMpi, _) => RankState::OutsideMpi,
            (Doing::InCall, _) => RankState::InCall,
            (Doing::Polling, _) => RankState::Polling,
        }
    }

    /// Whether its report still holds. One that lags behind the others' does only if no rank has moved since.
    pub fn is_current(&self, rank: RankId) -> bool {
        let is_overtaken = |it: &RankReport| self.silence(rank) >= LEAST && it.at < self.last_move;
        self.has_ended(rank)
            || self.state(rank) != RankState::Silent && !self.report(rank).is_some_and(is_overtaken)
    }

    pub fn has_exact_count(&self, rank: RankId, counter: Counter) -> bool {
        self.is_current(rank) && self.report(rank).is_some_and(|it| !it.may_undercount(counter))
    }

    pub fn stride(&self, rank: RankId) -> Option<Stride> {
        let Stride { lasted, longest } = self.report(rank)?.stride()?;
        Some(Stride { lasted: bounded(lasted), longest: bounded(longest) })
    }

    pub fn may_work(&self, rank: RankId) -> bool {
        self.report(rank).is_some_and(|it| it.may_work)
    }

    /// Whether it waits for nothing but a message from any rank.
    pub fn listens(&self, rank: RankId) -> bool {
        let is_wildcard = |need: &Need| need.rank.is_none() && need.count == Need::WILDCARD;
        self.report(rank).is_some_and(|it| !it.needs.is_empty() && it.needs.iter().all(is_wildcard))
    }

    /// Whether it uses a core outside MPI, perhaps with a look for a message now and then.
    pub fn computes(&self, rank: RankId) -> bool {
        self.report(rank).is_some_and(|it| match (it.doing, it.off_cpu) {
            (Doing::OutsideMpi, None) => true,
            (Doing::OutsideMpi, Some(OffCpu::Sleeping)) => it.may_work,
            (Doing::Polling, None) => it.may_work && self.listens(rank),
            _ => false,
        })
    }

    pub fn is_at_file(&self, rank: RankId) -> bool {
        self.report(rank).is_some_and(|it| it.call.starts_with("MPI_File_"))
    }

    /// For a rank with no known wait, whether it cannot have an unknown one either.
    pub fn needs_nobody(&self, rank: RankId) -> bool {
        match self.state(rank) {
            RankState::OutsideMpi => true,
            RankState::InCall | RankState::Polling => self.is_frozen(rank) || self.is_at_file(rank),
            _ => false,
        }
    }

    pub fn has_been_here(&self, rank: RankId) -> bool {
        self.report(rank).is_some_and(|it| it.longest_here.is_some())
    }

    pub fn has_left_early(&self, rank: RankId) -> bool {
        matches!(self.state(rank), RankState::Died | RankState::Silent)
    }

    /// Whether it will never post anything again.
    pub fn has_ended(&self, rank: RankId) -> bool {
        matches!(self.state(rank), RankState::Died | RankState::Finalized)
    }

    /// Whether it could not end its call if all that it needs were there.
    pub fn is_frozen(&self, rank: RankId) -> bool {
        self.report(rank).is_some_and(|it| matches!(it.off_cpu, Some(OffCpu::Stopped | OffCpu::Io)))
    }

    /// Its report, if that shows it waiting. A rank that was killed in a hang did not cause that by dying.
    pub fn waiting(&self, rank: RankId) -> Option<&'a RankReport> {
        let least = if self.has_left_early(rank) { LEAST } else { RankReport::SETTLED };
        let report = self.report(rank).filter(|it| it.lasted >= least && !self.is_frozen(rank))?;
        matches!(report.doing, Doing::InCall | Doing::Polling).then_some(report)
    }

    /// Whether it has been at its place for far longer than before, or if that is new, than at any.
    pub fn is_unusual(&self, rank: RankId) -> bool {
        let before = self.report(rank).map(|it| bounded(it.longest_here.unwrap_or(it.longest)));
        before.is_some_and(|before| self.lasted(rank) >= LEAST.max(before + before))
    }

    /// The waiter that began last. Its wait is all that is known about the stay of a silent rank.
    pub fn last_of(&self, waiters: &[RankId]) -> Option<RankId> {
        let heard = waiters.iter().copied().filter(|&rank| self.is_current(rank));
        heard.min_by_key(|&rank| self.lasted(rank))
    }

    /// Whether it has been at its place before, for not much less time.
    pub fn is_as_ever(&self, rank: RankId) -> bool {
        self.has_been_here(rank) && !self.is_unusual(rank)
    }

    pub fn median_longest_here(&self, ranks: &[RankId]) -> Nanos {
        let here =
            |&rank| self.report(rank).and_then(|it| it.longest_here).map_or(Nanos::ZERO, bounded);
        let mut all = Vec::from_iter(ranks.iter().map(here));
        all.sort_unstable();
        all.get(all.len() / 2).copied().unwrap_or_default()
    }
}

//! What the reports say of each rank by itself.

use ripplecast_trace::{Doing, Nanos, OffCpu, RankId, RankReport};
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
}

impl<'a> Ranks<'a> {
    /// None if no rank is known to have been short of `MPI_Finalize`.
    pub fn new(reports: &'a [Option<RankReport>]) -> Option<Self> {
        let unfinished = reports.iter().flatten().filter(|it| it.doing != Doing::Finalized);
        let longest_standstill = bounded(unfinished.clone().map(|report| report.lasted).max()?);
        Some(Self { reports, end: unfinished.map(|report| report.at).max()?, longest_standstill })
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

    pub fn median_longest_here(&self, ranks: &[RankId]) -> Nanos {
        let here =
            |&rank| self.report(rank).and_then(|it| it.longest_here).map_or(Nanos::ZERO, bounded);
        let mut all = Vec::from_iter(ranks.iter().map(here));
        all.sort_unstable();
        all.get(all.len() / 2).copied().unwrap_or_default()
    }
}

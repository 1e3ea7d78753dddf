//! Holds what a path lost in calls to the [flights](crate::flights) of its steps.

use std::collections::BTreeSet;

use ripplecast_tile::{Phase, RegionId};
use ripplecast_trace::Nanos;
use ripplecast_trace::words::time;

use super::search::Search;
use super::words::in_region;
use crate::Result;
use crate::answer::{Cause, CauseKind};
use crate::flights::{Slower, explains};

impl Search<'_> {
    /// Those in some regions, in the phases of the path's calls there.
    fn slower_on_path(&self, has: impl Fn(RegionId) -> bool) -> Result<Vec<Slower>> {
        let earlier = self.net.shares.values().map(|share| &share.piece);
        let calls = self.path.iter().chain(earlier).filter(|piece| piece.column().kind.is_call());
        let cells = BTreeSet::from_iter(calls.map(|piece| (piece.phase, piece.column().region)));
        let flights = self.run.flights()?;
        let slower =
            cells.into_iter().filter(|(_, region)| has(*region)).filter_map(|(phase, region)| {
                flights.in_phase(phase).iter().find(|slower| slower.region == region).copied()
            });
        Ok(slower.collect())
    }

    /// What slower flights may have added to a path that meets so many ranks in a region, beyond the usual step's.
    pub fn slower_ns(&self, (region, ranks): (RegionId, usize), usual: Phase) -> Result<i64> {
        let on_path_ns = |slower: &Slower| slower.sum_ns.min(slower.ns * ranks as i64);
        let flights = self.run.flights()?;
        let then = flights.in_phase(usual).iter().filter(|slower| slower.region == region);
        let now = self.slower_on_path(|own| own == region)?;
        Ok(now.iter().map(on_path_ns).sum::<i64>() - then.map(on_path_ns).sum::<i64>())
    }

    fn slower_of(&self, cause: &Cause) -> Result<Vec<Slower>> {
        self.slower_on_path(|region| self.run.summary.region_path(region) == cause.region_path)
    }

    /// Transfers are called slow only if their flights may have been.
    pub fn check_transfers(&self, causes: &mut [Cause]) -> Result<()> {
        for cause in causes.iter_mut().filter(|cause| cause.kind == CauseKind::SlowTransfers) {
            let each = self.slower_of(cause)?;
            let most_ns = each.iter().map(|it| it.open_ns() * i64::from(it.ranks.min(cause.ranks)));
            if !explains(most_ns.sum(), cause.excess_ns.0) {
                cause.kind = CauseKind::UsualTransfers;
            }
        }
        Ok(())
    }

    /// What flights add to a step that is too little longer than usual to be compared with that.
    pub fn slightly_slower(&self) -> Result<Option<Cause>> {
        let (summary, target) = (&self.run.summary, self.target);
        if target.wait.is_some() || target.excess_ns() < self.bounds.notable_ns {
            return Ok(None);
        }
        let Some(lost_ns) = self.run.lengthened_ns(target.step, self.bounds.notable_ns)? else {
            return Ok(None);
        };
        let flights = self.run.flights()?;
        let worst = flights.in_phase(target.phase).iter().max_by_key(|slower| slower.most_ns);
        Ok(worst.map(|slower| {
            let times_ns = [slower.spent_ns.max(lost_ns), lost_ns];
            let cause =
                summary.cause(CauseKind::SlowTransfers, (slower.rank, slower.region), times_ns);
            Cause { ranks: slower.ranks, ..cause }
        }))
    }

    /// Names the slowest link behind some causes if like links were quicker, or says what else they may be.
    pub fn transfers_note(&self, causes: &[Cause]) -> Result<Option<String>> {
        let Some(cause) = causes.iter().find(|cause| cause.kind == CauseKind::SlowTransfers) else {
            return Ok(None);
        };
        let all = self.slower_of(cause)?;
        if all.iter().any(|slower| slower.may_be_larger) {
            let place = in_region(&cause.region);
            return Ok(Some(format!(
                "Either the network was slower, or some members of a collective{place} had more data."
            )));
        }
        let links = all.into_iter().filter(|it| 2 * it.since_ns < it.ns);
        Ok(links.max_by_key(|slower| slower.ns).and_then(|Slower { rank, peer, ns, .. }| {
            Some(format!(
                "Messages between ranks {} and {rank}{} took at least {} longer than those on like links.",
                peer?,
                in_region(&cause.region),
                time(Nanos(ns))
            ))
        }))
    }
}

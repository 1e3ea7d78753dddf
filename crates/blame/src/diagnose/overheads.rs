//! What is no rank's fault: uneven load, bottlenecks, communication, file calls and the tracer's time.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use ripplecast_sim::loss::{Stage, TimeKind};
use ripplecast_sim::{Clause, Scenario};
use ripplecast_tile::RegionId;
use ripplecast_trace::{Nanos, RankId};

use super::candidate::{Candidate, just_above, most};
use super::suspects::{Entries, Suspect};
use super::thresholds::{DENSE_SHARE, HEADROOM, LEAST_PARTS, ONE_REGION, SLIGHT_PARTS};
use super::{Case, words};
use crate::account::Account;
use crate::answer::{Finding, FindingKind};
use crate::{Mend, Result};

const MOST_BOTTLENECKS: usize = 3;
/// A rank has a region's work if it has this part of the busiest rank's.
const SHARE_PARTS: i64 = 8;

/// Ordinary work that the other ranks may have to wait for.
pub(super) struct Work {
    ranks: Vec<RankId>,
    /// `None` is all that they compute.
    region: Option<RegionId>,
    /// Summed over the ranks.
    busy_ns: i64,
}

impl Case<'_> {
    fn overhead(&self, finding: Finding, mend: Scenario) -> Candidate {
        Candidate { finding, mend, line: None, least_ns: (self.judged_ns / LEAST_PARTS).max(1) }
    }

    /// Each rank's time of one kind, by region.
    fn totals(&self, kind: TimeKind) -> impl Iterator<Item = (RankId, RegionId, i64)> + Clone {
        let ranks = (0..).map(RankId).zip(&self.table.totals);
        ranks.flat_map(move |(rank, totals)| {
            let own = totals.iter().filter(move |(column, _)| column.kind == kind);
            own.map(move |(column, amount)| (rank, column.region, amount.ns))
        })
    }

    /// The work that few ranks have. If ranks wait for much of the run, also that which all have, since
    /// they may do it one after another.
    pub fn awaitable(&self) -> Vec<Work> {
        let (all, total_ns) = (self.plan.ranks() as usize, self.run.summary.outline.total().0);
        let busy_ns = self.table.totals.iter().flatten().map(|(_, amount)| amount.ns).sum::<i64>();
        let waits_much = (busy_ns as f64) < DENSE_SHARE * all as f64 * total_ns as f64;
        let mut found = Vec::new();
        let by_region = self.totals(TimeKind::Compute).into_group_map_by(|total| total.1);
        for (region, mut totals) in by_region.into_iter().sorted_by_key(|it| it.0) {
            let most_ns = totals.iter().map(|total| total.2).max().unwrap_or(0);
            totals.retain(|total| SHARE_PARTS * total.2 >= most_ns);
            let (ranks, busy_ns) =
                (totals.iter().map(|it| it.0).collect_vec(), totals.iter().map(|it| it.2).sum());
            found.extend((2 * ranks.len() <= all || waits_much).then_some(Work {
                ranks,
                region: Some(region),
                busy_ns,
            }));
        }
        for peers in self.table.peers.iter().filter(|peers| 2 * peers.ranks.len() <= all) {
            let totals = peers.ranks.iter().flat_map(|rank| &self.table.totals[rank.index()]);
            let totals =
                totals.filter(|it| it.0.kind == TimeKind::Compute).map(|it| (it.0.region, it.1.ns));
            // Work in one region that only they have is there already.
            let main = most(totals.clone(), ONE_REGION);
            if !found.iter().any(|work| work.region == main && work.ranks == peers.ranks) {
                found.push(Work {
                    ranks: peers.ranks.clone(),
                    region: None,
                    busy_ns: totals.map(|it| it.1).sum(),
                });
            }
        }
        found.retain(|work| work.busy_ns >= self.judged_ns / LEAST_PARTS);
        found
    }

    /// How long some work holds the critical path and the share of it that must go, if others wait for it.
    fn awaited(&self, work: &Work, account: &Account) -> Option<(i64, f64)> {
        let (all, least_ns) = (i64::from(self.plan.ranks()), self.judged_ns / LEAST_PARTS);
        let of_ranks = |column: &[i64]| {
            work.ranks.iter().filter_map(|rank| column.get(rank.index())).sum::<i64>()
        };
        let held_ns = of_ranks(&account.path_ns).min(work.busy_ns);
        let (ranks, busy_ns) = (work.ranks.len() as i64, work.busy_ns as f64);
        if 2 * ranks > all {
            // Work that is done in turn makes more waiting than it takes.
            let caused_ns = *account.region_caused_ns.get(work.region?.index())?;
            let is_serial = caused_ns >= work.busy_ns && caused_ns / all >= least_ns;
            return is_serial.then(|| {
                (held_ns.min(caused_ns / all), 1. - busy_ns / (busy_ns + caused_ns as f64))
            });
        }
        let waited_ns = of_ranks(&account.caused_ns) / (all - ranks);
        // A server's own waiting is charged to those who keep it idle, but its clients wait for it.
        let most_ns = waited_ns.max(of_ranks(&account.direct_ns) / (all - ranks));
        let keeps_up = 1. - (most_ns * ranks) as f64 / busy_ns;
        (held_ns >= least_ns && 2 * waited_ns >= least_ns)
            .then(|| (held_ns, 1. - HEADROOM * keeps_up.max(0.)))
    }

    /// Takes the account of a replay in which no fault holds the path. Those that hold it longest come first.
    pub fn bottlenecks(&self, all: Vec<Work>, account: &Account) -> Vec<Candidate> {
        let awaited =
            all.into_iter().filter_map(|work| Some((self.awaited(&work, account)?, work)));
        let (mut kept, mut few) = (Vec::<(f64, Work)>::new(), BTreeSet::new());
        let is_few = |count: usize| 2 * count <= self.plan.ranks() as usize;
        for ((_, share), work) in awaited.sorted_by_key(|((held_ns, _), _)| Reverse(*held_ns)) {
            let covers = |(_, other): &(f64, Work)| {
                other.region.zip(work.region).is_none_or(|(one, two)| one == two)
                    && other.ranks.contains(&work.ranks[0])
            };
            let own = if is_few(work.ranks.len()) { &work.ranks[..] } else { &[] };
            let more = own.iter().filter(|rank| !few.contains(*rank)).count();
            if kept.len() < MOST_BOTTLENECKS && is_few(few.len() + more) && !kept.iter().any(covers)
            {
                few.extend(own.iter().copied());
                kept.push((share, work));
            }
        }
        let candidate = |(share, Work { ranks, region, .. }): (f64, Work)| {
            let mend =
                region.into_iter().fold(Mend::by((100. * share).ceil() / 100.), |mend, it| {
                    mend.regions(self.plan, &[it])
                });
            let (mend, is_serial) =
                (self.in_judged_steps(mend.ranks(self.plan, &ranks)), !is_few(ranks.len()));
            let mut finding = self.blank(FindingKind::Bottleneck, ranks);
            finding.set_region(region.map(|region| self.plan.regions[region.index()].path.clone()));
            finding.text = words::bottleneck(self, &finding, is_serial);
            self.overhead(finding, Mend::scenario(&[mend]))
        };
        kept.into_iter().map(candidate).collect()
    }

    /// The levels that do not stand out, and the delays of up to `folded_ns` a step that are not `listed`.
    pub fn imbalance(&self, folded_ns: i64, listed: &[&Suspect]) -> Result<Option<Candidate>> {
        let but = |is_its: &dyn Fn(&Suspect) -> bool| {
            let theirs =
                BTreeSet::from_iter(listed.iter().filter(|it| is_its(it)).flat_map(|it| &it.ranks));
            (0..self.plan.ranks()).map(RankId).filter(|rank| !theirs.contains(rank)).collect_vec()
        };
        let under_ns = just_above(folded_ns);
        let levelled = but(&|it| matches!(it.entries, Entries::Levels { .. }));
        let delayed = but(&|it| match it.entries {
            Entries::Delays(Some(Stage::Steps)) => Some(*it.sizes_ns.start()) < under_ns,
            Entries::Levels { with_delays_ns } => with_delays_ns > 0,
            _ => false,
        });
        let kinds = [TimeKind::Compute, TimeKind::Polling];
        let delays = Mend::delays().kinds(&kinds).stage(Stage::Steps).losing(None, under_ns);
        let mut mends = Vec::new();
        for (mend, ranks) in [(Mend::levels(), levelled), (delays, delayed)]
            .into_iter()
            .filter(|it| !it.1.is_empty())
        {
            let mend = self.in_judged_steps(mend.ranks(self.plan, &ranks));
            let selected = self.selected(std::slice::from_ref(&mend))?;
            mends.extend((selected.delays.len() + selected.levels.len() > 0).then_some(mend));
        }
        let (selected, mut lost_ns) = (self.selected(&mends)?, BTreeMap::<RankId, i64>::new());
        let delays = selected.delays.iter().map(|(it, _)| (it.rank, it.excess_ns));
        for (rank, ns) in
            delays.chain(selected.levels.iter().map(|(it, _)| (it.rank, it.excess_ns)))
        {
            *lost_ns.entry(rank).or_default() += ns;
        }
        let Some((&worst, &most_ns)) = lost_ns.iter().max_by_key(|it| it.1) else {
            return Ok(None);
        };
        if lost_ns.values().sum::<i64>() < self.judged_ns / LEAST_PARTS {
            return Ok(None);
        }
        let ranks = lost_ns.iter().filter(|it| 2 * it.1 >= most_ns).map(|it| *it.0).collect();
        let mut finding = self.blank(FindingKind::Imbalance, ranks);
        let regions = selected.delays.iter().map(|(it, _)| (it.column.region, it.excess_ns));
        let region = most(
            regions.chain(selected.levels.iter().map(|(it, _)| (it.column.region, it.excess_ns))),
            ONE_REGION,
        );
        let mut own = selected;
        own.delays
            .retain(|it| it.0.rank == worst && region.is_none_or(|own| own == it.0.column.region));
        own.levels
            .retain(|it| it.0.rank == worst && region.is_none_or(|own| own == it.0.column.region));
        finding.evidence = self.evidence_by_rank(&own).remove(&worst).unwrap_or_default();
        finding.set_region(region.map(|region| self.plan.regions[region.index()].path.clone()));
        finding.text = words::imbalance(self, &finding);
        Ok(Some(self.overhead(finding, Mend::scenario(&mends))))
    }

    /// Takes all the time off, in the judged steps if those are not all.
    fn all_off(&self, in_steps: bool) -> Clause {
        let steps =
            self.steps.map(|steps| steps.to_string()).or(in_steps.then(|| "0..".to_owned()));
        let settings = [("by", Some("-100%".to_owned())), ("step", steps)].into_iter();
        Clause(settings.filter_map(|(key, value)| Some((key.to_owned(), value?))).collect())
    }

    pub fn communication(&self) -> Candidate {
        let mut finding = self.blank(FindingKind::Communication, Vec::new());
        finding.text =
            "communication: the calls and transfers themselves, without waiting for late ranks"
                .into();
        // `MPI_Init` and `MPI_Finalize` are no matter of the network.
        let slow_comm = vec![self.all_off(!self.plan.main_group().steps.is_empty())];
        self.overhead(finding, Scenario { slow_comm, ..Scenario::default() })
    }

    pub fn file_calls(&self) -> Option<Candidate> {
        let totals = self.totals(TimeKind::Files);
        let ranks = totals.clone().map(|total| total.0).dedup().collect_vec();
        let region = most(totals.clone().map(|total| (total.1, total.2)), ONE_REGION);
        let mut finding = self.blank(FindingKind::Io, ranks);
        finding.set_region(region.map(|region| self.plan.regions[region.index()].path.clone()));
        finding.text = words::file_calls(self, &finding);
        let mend = Scenario { slow_io: vec![self.all_off(false)], ..Scenario::default() };
        (totals.map(|total| total.2).sum::<i64>() >= self.judged_ns / LEAST_PARTS)
            .then(|| self.overhead(finding, mend))
    }

    pub fn tracer(&self) -> Option<Candidate> {
        let mut finding = self.blank(FindingKind::Tracer, Vec::new());
        finding.text = "the tracer's own time, such as writing out its buffers, which an untraced run does not have".into();
        let mend = Mend::scenario(&[self.tracer_mend()?]);
        Some(Candidate {
            least_ns: (self.judged_ns / SLIGHT_PARTS).max(1),
            ..self.overhead(finding, mend)
        })
    }

    pub fn tracer_mend(&self) -> Option<Mend> {
        let total = Nanos(self.totals(TimeKind::Tracer).map(|total| total.2).sum());
        (total > Nanos::ZERO).then(|| self.in_judged_steps(Mend::by(1.).kinds(&[TimeKind::Tracer])))
    }
}

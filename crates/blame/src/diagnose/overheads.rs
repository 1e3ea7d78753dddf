//! What is no rank's fault: uneven load, bottlenecks, communication, file calls and the tracer's time.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use ripplecast_sim::loss::{Stage, TimeKind};
use ripplecast_sim::{Clause, MAX_BALANCED, Scenario};
use ripplecast_tile::RegionId;
use ripplecast_trace::{Nanos, RankId};

use super::candidate::{Candidate, just_above, most};
use super::case::Case;
use super::price::{Pricer, together};
use super::stages::Stages;
use super::suspects::{Entries, Spared, Suspect, stretches_of};
use super::thresholds::{
    HEADROOM, LEAST_PARTS, ONE_REGION, SERIAL_PARTS, SLIGHT_PARTS, WIDE_SCATTER,
};
use super::words;
use crate::account::Account;
use crate::answer::{Finding, FindingKind};
use crate::ranges::{listed, runs};
use crate::{Mend, Result};

const MOST_BOTTLENECKS: usize = 3;
/// A rank has a region's work if it has this part of the busiest rank's.
const SHARE_PARTS: i64 = 8;

/// Ordinary work that the other ranks may have to wait for.
pub(super) struct Work {
    /// Ascending.
    pub ranks: Vec<RankId>,
    /// `None` is all that they compute.
    pub region: Option<RegionId>,
    /// Summed over the ranks.
    busy_ns: i64,
}

impl Work {
    /// Takes a figure for each rank.
    pub fn sum_of(&self, column: &[i64]) -> i64 {
        self.ranks.iter().filter_map(|rank| column.get(rank.index())).sum()
    }
}

/// Who waits for a bottleneck.
#[derive(Clone, Copy)]
pub(super) enum Waiter {
    Others,
    EachOther,
    Run,
}

impl Case<'_> {
    pub fn overhead(&self, finding: Finding, mend: Scenario) -> Candidate {
        Candidate {
            finding,
            mend,
            line: None,
            least_ns: (self.judged_ns / LEAST_PARTS).max(1),
            is_the_rest: false,
            farm_errors_ns: [0; 2],
            wake_ns: 0,
            hidden_ns: 0,
        }
    }

    /// Each rank's time of one kind, by region.
    pub fn totals(&self, kind: TimeKind) -> impl Iterator<Item = (RankId, RegionId, i64)> + Clone {
        let ranks = (0..).map(RankId).zip(self.table.totals());
        ranks.flat_map(move |(rank, totals)| {
            let own = totals.iter().filter(move |(column, _)| column.kind == kind);
            own.map(move |(column, amount)| (rank, column.region, amount.ns))
        })
    }

    /// Each region's compute apart from delays, with the ranks that have a share of it.
    fn regions(&self) -> impl Iterator<Item = Work> {
        let delays = self.table.delays.iter().filter(|it| it.column.kind == TimeKind::Compute);
        let delays_ns =
            delays.map(|it| ((it.rank, it.column.region), it.excess_ns)).into_grouping_map().sum();
        let ordinary = self.totals(TimeKind::Compute).map(|(rank, region, ns)| {
            (rank, region, ns - delays_ns.get(&(rank, region)).unwrap_or(&0))
        });
        let by_region = ordinary.into_group_map_by(|total| total.1);
        by_region.into_iter().sorted_by_key(|it| it.0).map(|(region, mut totals)| {
            let most_ns = totals.iter().map(|total| total.2).max().unwrap_or(0);
            totals.retain(|total| SHARE_PARTS * total.2 >= most_ns);
            let (ranks, busy_ns) =
                (totals.iter().map(|it| it.0).collect(), totals.iter().map(|it| it.2).sum());
            Work { ranks, region: Some(region), busy_ns }
        })
    }

    /// The work that few ranks have.
    pub fn awaitable(&self) -> Vec<Work> {
        let all = self.plan.ranks() as usize;
        let mut found = self.regions().filter(|work| 2 * work.ranks.len() <= all).collect_vec();
        for peers in self.table.peers.iter().filter(|peers| 2 * peers.ranks.len() <= all) {
            let totals = peers.ranks.iter().flat_map(|&rank| self.table.totals_of(rank));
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
        // Equally slow stages gain only together.
        for roles in self.uneven_roles().filter(|it| it.heavy > MOST_BOTTLENECKS) {
            let ranks = roles.heavy_ranks();
            let totals = self.totals(TimeKind::Compute);
            let busy_ns =
                totals.filter(|it| ranks.binary_search(&it.0).is_ok()).map(|it| it.2).sum();
            if 2 * ranks.len() <= all {
                found.insert(0, Work { ranks, region: None, busy_ns });
            }
        }
        found.retain(|work| work.busy_ns >= self.judged_ns / LEAST_PARTS);
        found
    }

    /// How long some work holds the critical path and the share of it that must go, if others wait for it,
    /// or else the end of the run does.
    fn awaited(&self, work: &Work, stages: &mut Stages) -> Result<Option<(i64, (f64, Waiter))>> {
        let (all, least_ns) = (i64::from(self.plan.ranks()), self.judged_ns / LEAST_PARTS);
        let (account, surplus_ns) = (stages.account, stages.surplus_ns(work));
        let held_ns = work.sum_of(&account.path_ns).min(work.busy_ns);
        let (ranks, busy_ns) = (work.ranks.len() as i64, work.busy_ns as f64);
        let waited_ns = work.sum_of(&account.caused_ns) / (all - ranks);
        // A server's own waiting is charged to those who keep it idle, but its clients wait for it.
        let most_ns = waited_ns.max(work.sum_of(&account.direct_ns) / (all - ranks));
        let keeps_up = 1. - (most_ns.max(surplus_ns) * ranks) as f64 / busy_ns;
        let is_awaited = held_ns >= least_ns && 2 * waited_ns >= least_ns;
        let waiter = match (is_awaited, surplus_ns >= least_ns.max(1)) {
            (true, is_heavier) if is_heavier || !stages.only_fills(work)? => Waiter::Others,
            // The cut decides which group ends last.
            (false, true) if !self.run.ends_amid_groups() => Waiter::Run,
            _ => return Ok(None),
        };
        let held_ns = held_ns.max(surplus_ns.min(work.busy_ns));
        Ok(Some((held_ns, (1. - HEADROOM * keeps_up.max(0.), waiter))))
    }

    /// Takes the account of a replay in which no fault holds the path. Those that hold it longest come first.
    pub fn bottlenecks(&self, all: Vec<Work>, account: &Account) -> Result<Vec<Candidate>> {
        if all.is_empty() {
            return Ok(Vec::new());
        }
        let (mut stages, mut awaited) = (Stages::new(self, account), Vec::new());
        for work in all {
            awaited.extend(self.awaited(&work, &mut stages)?.map(|it| (it, work)));
        }
        let (mut kept, mut few) = (Vec::new(), BTreeSet::new());
        for ((_, how), work) in awaited.into_iter().sorted_by_key(|it| Reverse(it.0.0)) {
            let covers = |(_, other): &(_, Work)| {
                other.region.zip(work.region).is_none_or(|(one, two)| one == two)
                    && other.ranks.contains(&work.ranks[0])
            };
            let more = work.ranks.iter().filter(|rank| !few.contains(*rank)).count();
            let are_few = 2 * (few.len() + more) <= self.plan.ranks() as usize;
            if kept.len() < MOST_BOTTLENECKS && are_few && !kept.iter().any(covers) {
                few.extend(work.ranks.iter().copied());
                kept.push((how, work));
            }
        }
        Ok(kept.iter().map(|(how, work)| self.bottleneck(work, *how)).collect())
    }

    fn bottleneck(
        &self,
        Work { ranks, region, .. }: &Work,
        (share, waiter): (f64, Waiter),
    ) -> Candidate {
        let mend = Mend::by((100. * share).ceil() / 100.).ranks(self.plan, ranks);
        let mend = region.iter().fold(mend, |mend, &region| mend.regions(self.plan, &[region]));
        let mut finding = self.blank(FindingKind::Bottleneck, ranks.clone());
        finding.set_region(region.map(|region| self.plan.regions[region.index()].path.clone()));
        let is_its = |own| region.is_none_or(|region| region == own);
        let is_seldom = self.run.summary.runs_seldom(self.table, ranks[0], is_its);
        finding.text = words::bottleneck(self, &finding, waiter, is_seldom);
        self.overhead(finding, Mend::scenario(&[self.in_judged_steps(mend)]))
    }

    /// Work that most ranks have, and do one after another: a run without it is shorter by far more than
    /// any rank spends on it. It is looked for if ranks still wait much with all that is `lost` mended.
    /// A job's main work is left out, since a pipeline does that in turn by design.
    pub fn serial_work(&self, pricer: &mut Pricer, lost: &Scenario) -> Result<Vec<Candidate>> {
        let (all, total_ns) = (i64::from(self.plan.ranks()), self.run.summary.outline.total().0);
        let lost_ns = pricer.gains_ns(std::slice::from_ref(lost))?[0];
        let busy_ns = self.table.totals().flatten().map(|(_, amount)| amount.ns).sum::<i64>();
        let waiting_ns = total_ns - lost_ns - busy_ns / all;
        let is_wanted = |work: &Work| {
            2 * work.ranks.len() as i64 > all
                && 2 * work.busy_ns < busy_ns
                && SERIAL_PARTS * work.busy_ns >= total_ns
        };
        if SERIAL_PARTS * waiting_ns < total_ns {
            return Ok(Vec::new());
        }
        let regions = self.regions().filter(is_wanted).sorted_by_key(|work| Reverse(work.busy_ns));
        let regions = regions.take(2 * MOST_BOTTLENECKS).collect_vec();
        let in_turn = |work, share| self.bottleneck(work, (share, Waiter::EachOther));
        let without = regions.iter().map(|work| together([lost, &in_turn(work, 1.).mend]));
        let gains_ns = pricer.gains_ns(&without.collect_vec())?;
        let serial = regions.iter().zip(gains_ns).filter_map(|(work, gain_ns)| {
            let own = self.totals(TimeKind::Compute).filter(|it| Some(it.1) == work.region);
            let (each_ns, held_ns) = (own.map(|it| it.2).max()?, gain_ns - lost_ns);
            (held_ns >= 2 * each_ns).then(|| in_turn(work, 1. - each_ns as f64 / held_ns as f64))
        });
        Ok(serial.take(MOST_BOTTLENECKS).collect())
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
            Entries::Delays(Some(Stage::Steps)) => {
                !it.is_stretch && Some(*it.sizes_ns.start()) < under_ns
            }
            Entries::Levels { with_delays_ns } => with_delays_ns > 0,
            _ => false,
        });
        let kinds = [TimeKind::Compute, TimeKind::Polling];
        let delays = Mend::delays().kinds(&kinds).stage(Stage::Steps).losing(None, under_ns);
        let mut mends = Vec::new();
        let levels =
            self.sparing((self.in_judged_steps(Mend::levels()), &levelled), None, &Spared::new());
        let stretches = stretches_of(listed.iter().copied());
        let delays = self.sparing((self.in_judged_steps(delays), &delayed), None, &stretches);
        // A slow rank's finding has only its smaller delays.
        let unlisted =
            but(&|it| it.entries == Entries::Delays(Some(Stage::Steps)) && !it.is_stretch);
        let larger = listed.iter().filter_map(|suspect| {
            let Entries::Levels { with_delays_ns: ns @ 1.. } = suspect.entries else { return None };
            let mend =
                Mend::delays().kinds(&kinds).stage(Stage::Steps).losing(just_above(ns), under_ns);
            let ranks =
                suspect.ranks.iter().copied().filter(|it| unlisted.binary_search(it).is_ok());
            (just_above(ns) < under_ns).then(|| {
                self.sparing((self.in_judged_steps(mend), &ranks.collect_vec()), None, &stretches)
            })
        });
        for mend in levels.into_iter().chain(delays).chain(larger.flatten()) {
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
        let single = selected.delays.iter().filter(|it| it.0.steps() == 1).map(|it| it.0.excess_ns);
        let in_turn = 2 * single.sum::<i64>() > lost_ns.values().sum();
        let mut own = selected;
        own.delays
            .retain(|it| it.0.rank == worst && region.is_none_or(|own| own == it.0.column.region));
        own.levels
            .retain(|it| it.0.rank == worst && region.is_none_or(|own| own == it.0.column.region));
        finding.evidence = self.evidence_by_rank(&own)?.remove(&worst).unwrap_or_default();
        finding.set_region(region.map(|region| self.plan.regions[region.index()].path.clone()));
        finding.text = words::imbalance(self, &finding, in_turn);
        Ok(Some(self.overhead(finding, Mend::scenario(&mends))))
    }

    /// Scatter is in no entry, but the last rank of each step still sets the pace. Balancing would mend
    /// any other finding too, so this is for a run that has none.
    pub fn scatter(&self) -> Option<Candidate> {
        let peers =
            self.table.peers.iter().filter(|it| it.has_steps).max_by_key(|it| it.ranks.len())?;
        let phases = self.phases[peers.group].as_ref()?;
        let fits =
            (phases.end().index() + 1 - phases.start().index()) * peers.ranks.len() <= MAX_BALANCED;
        let mut clause = self.all_off(true);
        clause.0.remove("by");
        if peers.ranks.len() < self.plan.ranks() as usize {
            clause.0.insert("rank".into(), listed(runs(peers.ranks.iter().map(|rank| rank.0))));
        }
        let mut finding = self.blank(FindingKind::Imbalance, peers.ranks.clone());
        finding.text =
            "the load scatters from step to step, and each step's last rank sets the pace".into();
        let is_wide = self.table.bound.share >= WIDE_SCATTER
            && self.run.replayer.scenario().balance.is_empty();
        let mend = Scenario { balance: vec![clause], ..Scenario::default() };
        (fits && is_wide && self.run.replayer.scenario().mend.is_empty())
            .then(|| self.overhead(finding, mend))
    }

    /// Takes all the time off, in the judged steps if those are not all.
    pub fn all_off(&self, in_steps: bool) -> Clause {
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

//! `diagnose`: everything that made a run slow, each priced by simulating the run without it.
//!
//! The loss table's entries are gathered into [`suspects`] by their measured excess. Each becomes a
//! [`candidate`] with the clauses that mend it, and is [`price`]d by exactly those. The time lost is
//! that of a replay without any entry, so what the findings do not give back is stated as unexplained.

mod alike_members;
mod beneath;
mod bottlenecks;
mod calls;
mod candidate;
mod case;
mod cause;
mod ceiling;
mod cells;
mod change_points;
mod exclude;
mod farm;
mod imbalance;
mod judged;
mod lines;
mod listing;
mod majority;
mod network;
mod noise;
mod overheads;
mod paces;
mod polls;
mod price;
mod range;
mod rises;
mod rivals;
mod roles;
mod segments;
mod sharing;
mod spells;
mod stages;
mod stretches;
mod suspects;
mod thresholds;
mod turned_slow;
mod wake;
mod words;

use std::cmp::Reverse;

use itertools::Itertools;
use ripplecast_sim::Scenario;
use ripplecast_sim::loss::{LossTable, TimeKind};
use ripplecast_tile::{Phase, RegionId};
use ripplecast_trace::Nanos;
use ripplecast_trace::words::time;

use self::candidate::Candidate;
use self::case::Case;
use self::price::{Priced, Pricer, together};
use self::suspects::Suspects;
pub(crate) use self::thresholds::LEAST_PARTS;
use self::thresholds::MORE_WORK_PARTS;
use crate::answer::{Bound, Diagnosis, Finding, Interval, MoreWork};
use crate::denial::{Claim, Scope};
use crate::ranges::runs;
use crate::{Mend, Result, Run, evidence};

/// So many suspects are priced one by one. The smaller delays of ranks are priced as one.
const MOST_PRICED: usize = 16;

/// The answer leads with a fault unless another loss is so many times as large.
const FAULT_WEIGHT: i64 = 4;

impl Case<'_> {
    fn arguments(&self, mend: &Scenario) -> Vec<String> {
        self.run.arguments(mend)
    }

    /// Largest gain first, with the place of the loss that the answer leads with.
    fn findings(&self, listed: &[Priced]) -> (Vec<Finding>, Option<usize>) {
        let gain = |finding: &Finding| {
            finding
                .judged_cost_ns
                .unwrap_or(finding.gain_ns.max(finding.farm_gain_ns.unwrap_or_default()))
        };
        let order = (0..listed.len())
            .sorted_by_key(|&at| Reverse(gain(&listed[at].candidate.finding)))
            .collect_vec();
        let finding = |&at: &usize| {
            let mut finding = listed[at].candidate.finding.clone();
            let place = |at: u32| order.iter().position(|&other| other == at as usize);
            finding.behind = finding.behind.and_then(place).map(|place| place as u32);
            finding.scenario = self.arguments(&listed[at].scenario);
            if let Some(cost_ns) = finding.judged_cost_ns {
                finding.text += &format!(", which cost these steps {}", time(cost_ns));
            }
            if let Some(place) = finding.behind {
                finding.text += &format!("; this gains only once finding {} is mended", place + 1);
            }
            finding
        };
        // A fault is news, where uneven load and bottlenecks are the program's own.
        let leads = order.iter().map(|&at| &listed[at]).enumerate().filter(|it| it.1.is_mendable());
        let weight = |it: &Priced| {
            it.worth_ns() * if it.candidate.finding.kind.is_fault() { FAULT_WEIGHT } else { 1 }
        };
        let lead = leads.rev().max_by_key(|it| (it.1.may_lead(), weight(it.1))).map(|it| it.0);
        (order.iter().map(finding).collect(), lead)
    }

    fn more_work(&self) -> Option<MoreWork> {
        let all = self.table.more_work_ns(self.plan, |phase| self.judges(phase.0));
        let sum = |regions: &[(u32, RegionId, i64)]| regions.iter().map(|it| it.2).sum::<i64>();
        let regions = all.chunk_by(|left, right| left.0 == right.0).max_by_key(|it| sum(it))?;
        let path = &self.plan.regions[regions.iter().max_by_key(|it| it.2)?.1.index()].path;
        let region_path = Some(path.clone()).filter(|path| !path.is_empty());
        (sum(regions) * MORE_WORK_PARTS >= self.judged_ns.max(1))
            .then_some(MoreWork { extra_ns: Nanos(sum(regions)), region_path })
    }

    /// Takes all work back to its reference, but for that of [openings](crate::openings).
    fn ideal(&self) -> Vec<Mend> {
        if !self.table.slowdowns.iter().any(|it| self.openings.is_work(it)) {
            return [self.in_judged_steps(Mend::all())]
                .into_iter()
                .chain(self.tracer_mend())
                .collect();
        }
        let others = TimeKind::ALL.into_iter().filter(|&it| it != TimeKind::Compute).collect_vec();
        let plain = [Mend::delays(), Mend::levels(), Mend::slowdowns().kinds(&others)];
        let of_groups = self.plan.groups.iter().enumerate().filter_map(|(at, group)| {
            let phases = (0..group.steps.len()).map(|step| group.phase_at(step));
            let left = phases.filter(|&it| self.judges(it.0) && !self.openings.has_work_in(it));
            let left = runs(left.map(|it| it.0))
                .into_iter()
                .map(|it| Phase(*it.start())..=Phase(*it.end()));
            let mend = Mend::slowdowns().ranks(self.plan, &self.plan.group_ranks(at).collect_vec());
            (left.len() > 0).then(|| mend.steps(self.plan, left))
        });
        plain
            .into_iter()
            .map(|mend| self.in_judged_steps(mend))
            .chain(of_groups)
            .chain(self.tracer_mend())
            .collect()
    }

    /// The mends of all that is lost, and what is no entry among that, such as bottlenecks.
    fn lost(
        &self,
        pricer: &mut Pricer,
        suspects: &mut Suspects,
    ) -> Result<(Scenario, Vec<Candidate>)> {
        let ideal = self.ideal();
        let awaitable = self.awaitable();
        let accounted = self.phases.iter().flatten().next().filter(|_| self.steps.is_some());
        let accounted = accounted.cloned().map_or_else(|| self.run.summary.phases(None), Ok)?;
        let replay = self.run.mended(&ideal, (!awaitable.is_empty()).then_some(accounted))?;
        let mut bottlenecks = Vec::new();
        for found in self.bottlenecks(awaitable, &replay.account)? {
            bottlenecks
                .extend((self.steps.is_none() || !self.is_own_work(&found)?).then_some(found));
        }
        bottlenecks.extend(self.turned_slow(suspects)?);
        let ideal = Mend::scenario(&ideal);
        pricer.remember(ideal.clone(), replay.gain_ns);
        let with =
            |all: &[Candidate]| together([&ideal].into_iter().chain(all.iter().map(|it| &it.mend)));
        bottlenecks.extend(self.slower_flights(pricer, [&ideal, &with(&bottlenecks)])?);
        let (polls, before) = (self.further_polls(), with(&bottlenecks));
        if self.gain_more(pricer, &polls, &[[&before; 2]])? {
            bottlenecks.extend(polls);
        }
        bottlenecks.extend(self.serial_work(pricer, &with(&bottlenecks))?);
        Ok((with(&bottlenecks), bottlenecks))
    }

    fn diagnose(&self) -> Result<Diagnosis> {
        let (mut pricer, mut notes) = (Pricer::new(self), Vec::new());
        let mut suspects = self.suspects();
        let (lost, bottlenecks) = self.lost(&mut pricer, &mut suspects)?;
        let lost_ns = pricer.gains_ns(std::slice::from_ref(&lost))?[0];
        let of_steps = self.steps.map(|_| self.loss_of_steps(&lost, &bottlenecks)).transpose()?;
        let (mut listed, mut left_ns) =
            (self.listed(&mut pricer, suspects, bottlenecks, lost_ns)?, None);
        if let Some(loss) = &of_steps {
            let (further, unexplained_ns) = self.further_causes(loss, &listed)?;
            (listed, left_ns) = (pricer.add_listed(listed, further)?, Some(unexplained_ns));
        }
        pricer.finish(&mut listed, lost_ns)?;
        self.price_spells(&mut pricer, &mut listed)?;
        self.add_sharing(&mut pricer, &mut listed)?;
        let (lost_ns, lost) = of_steps.map_or((lost_ns, lost), |loss| (loss.ns(), loss.mend));
        let mend = together(listed.iter().map(|it| &it.candidate.mend));
        let gain_ns = pricer.gains_ns(std::slice::from_ref(&mend))?[0];
        let shared = listed.iter().filter(|it| it.candidate.all_work.is_some());
        let kept_ns =
            shared.filter_map(|it| it.candidate.finding.kept_ns).map(|ns| ns.0).sum::<i64>();
        let unexplained_ns = left_ns.unwrap_or(lost_ns - gain_ns - kept_ns).max(0);
        if !self.run.replayer.scenario().jitter.is_empty() {
            notes.push(
                "The scenario's jitter is not among the findings. `compare` gives its cost.".into(),
            );
        }
        if self.plan.unsure_waits_ns > (self.judged_ns / LEAST_PARTS) as u64 {
            notes.push(
                "Some waits end both a file request and messages, and no trace says which took longer. \
                 Their time may be the files' or the network's, and a file hides a later sender."
                    .into(),
            );
        }
        if unexplained_ns * LEAST_PARTS >= self.judged_ns && self.loses_in_polls() {
            notes.push(
                "The unexplained time may be in polls that ended late. Either ranks slept between \
                 polls after a long wait, or some links were slower now and then."
                    .into(),
            );
        }
        notes.extend(self.unpriced_scatter());
        let judged_steps = evidence::steps_of(self.plan, self.phases.iter().flatten().cloned());
        let mended = listed.iter().filter(|it| !it.candidate.mend.mend.is_empty()).count();
        let (mut findings, lead) = self.findings(&listed);
        for finding in &mut findings {
            self.run.add_clock_to_finding(self.table, finding)?;
            self.run.add_sources(finding)?;
        }
        let (exclude, spells) = self.hosts_to_exclude(&listed)?;
        notes.extend(spells);
        let scope = Scope::of_job(&self.run.summary, self.steps, self.judged_ns);
        let claim = if lead.is_none() { Claim::NoFault } else { Claim::Partial };
        let doubt = self.run.doubt(self.table, &scope, claim)?;
        let mut diagnosis = Diagnosis {
            answer: String::new(),
            total_ns: self.run.summary.outline.total(),
            steps: self
                .steps
                .and(judged_steps.first().zip(judged_steps.last()))
                .map(|(first, last)| [first[0], last[1]]),
            judged_ns: Nanos(self.judged_ns),
            lost_ns: Nanos(lost_ns),
            lost_scenario: self.arguments(&lost),
            unexplained_ns: Nanos(unexplained_ns),
            gain_ns: Nanos(gain_ns),
            scenario: self.arguments(&mend),
            exclude,
            more_work: self.more_work(),
            doubt,
            findings,
            peers: self.table.peers.iter().map(evidence::ranks_of).collect(),
            bound: Bound {
                share: self.table.bound.share,
                least_ns: Nanos(self.table.bound.least_ns),
            },
            without_steps: self
                .table
                .peers
                .iter()
                .filter(|it| !it.has_steps)
                .flat_map(evidence::ranks_of)
                .sorted()
                .collect(),
            notes,
            hang: None,
        };
        crate::listening::widen_findings(self.plan, &mut diagnosis.findings);
        diagnosis.answer = words::answer(&diagnosis, (mended, lead));
        Ok(diagnosis)
    }
}

impl Run {
    /// Those of the run's own scenario, with a mend.
    pub(crate) fn arguments(&self, mend: &Scenario) -> Vec<String> {
        let own = self.replayer.scenario();
        Scenario { seed: own.seed.filter(|_| !own.jitter.is_empty()), ..own.then(mend) }.words()
    }

    /// The findings, without their prices, that most ranks take longer than a few others.
    pub(crate) fn majorities(
        &self,
        table: &LossTable,
        steps: Option<Interval>,
    ) -> Result<Vec<Finding>> {
        let case = Case::of_compute(self, table, steps)?;
        let slow = case.slow_majorities()?.into_iter().map(|candidate| candidate.finding);
        let heavy = case.uneven_roles().filter_map(|roles| case.heavy_majority(&roles));
        Ok(slow.chain(heavy.map(|(finding, _)| finding)).collect())
    }

    pub fn diagnose(&self) -> Result<Diagnosis> {
        self.diagnose_steps(None)
    }

    /// Judges some steps alone, against the whole run's references.
    pub fn diagnose_steps(&self, steps: Option<Interval>) -> Result<Diagnosis> {
        let (table, of_steps) =
            (self.losses()?, steps.map(|it| self.with_flights_of(it)).transpose()?);
        Case::new(of_steps.as_ref().unwrap_or(self), &table, steps)?.diagnose()
    }
}

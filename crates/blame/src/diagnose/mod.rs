//! `diagnose`: everything that made a run slow, each priced by simulating the run without it.
//!
//! The loss table's entries are gathered into [`suspects`] by their measured excess. Each becomes a
//! [`candidate`] with the clauses that mend it, and is [`price`]d by exactly those. The time lost is
//! that of a replay without any entry, so what the findings do not give back is stated as unexplained.

mod calls;
mod candidate;
mod case;
mod cause;
mod ceiling;
mod exclude;
mod farm;
mod judged;
mod lines;
mod majority;
mod overheads;
mod paces;
mod price;
mod range;
mod roles;
mod stages;
mod stretches;
mod suspects;
mod thresholds;
mod unbooked;
mod wake;
mod words;

use std::cmp::Reverse;

use itertools::Itertools;
use ripplecast_sim::Scenario;
use ripplecast_sim::loss::thresholds::RARE_STEPS;
use ripplecast_sim::loss::{LossTable, Stage};
use ripplecast_tile::{Phase, RegionId};
use ripplecast_trace::Nanos;
use ripplecast_trace::words::time;

use self::candidate::Candidate;
use self::case::Case;
use self::price::{Priced, Pricer, together};
use self::suspects::{Entries, Suspect, Suspects};
pub(crate) use self::thresholds::LEAST_PARTS;
use self::thresholds::{FEWEST, LATE_PARTS, MORE_WORK_PARTS};
use crate::answer::{Bound, Diagnosis, Finding, FindingKind, Interval, MoreWork};
use crate::denial::{Claim, Scope};
use crate::{Mend, Result, Run, evidence};

/// So many suspects are priced one by one. The smaller delays of ranks are priced as one.
const MOST_PRICED: usize = 16;

/// The answer leads with a fault unless another loss is so many times as large.
const FAULT_WEIGHT: i64 = 4;

impl Case<'_> {
    /// The least gain that is worth a line. A stall that shows in any plot of the steps needs less, and a
    /// loss that still lasts at the end goes by what it costs now.
    fn least_ns(&self, Suspect { line, ranks, entries, is_stretch, .. }: &Suspect) -> i64 {
        let share_ns = self.judged_ns / LEAST_PARTS;
        let [first, last] = [*line.extent().start(), *line.extent().end()].map(Phase);
        let peers = self.table.peers_of(ranks[0]);
        // An output server is held to the steps of those who wait for it.
        let stepping =
            self.table.peers.iter().filter(|it| it.has_steps).max_by_key(|it| it.ranks.len());
        let step_ns = stepping.filter(|_| !peers.has_steps).unwrap_or(peers).step_ns;
        let stall_ns = match entries {
            // All ranks of many a program do more in their first step, or where two rhythms meet.
            Entries::Slowdowns { .. } if ranks.len() > 1 => RARE_STEPS[1] * step_ns,
            _ => step_ns / 2,
        };
        let has_stall = *entries != Entries::Calls && *line.sizes_ns().end() >= stall_ns;
        let judged = self.phases[self.plan.group_at(first)].as_ref().map_or(last, |it| *it.end());
        let end = self.plan.groups[self.plan.group_at(first)].shut_down().0 - 1;
        let least_ns = match line.steps as usize {
            _ if step_ns == 0 => share_ns,
            _ if *entries == Entries::Delays(None) => stall_ns,
            _ if Stage::of(self.plan, first) != Stage::Steps => share_ns,
            steps if steps < FEWEST || has_stall => stall_ns,
            steps
                if last.0 + 1 >= judged.0.min(end)
                    && (*is_stretch || 8 * steps >= 7 * line.extent().count()) =>
            {
                let span_ns = self.run.summary.span_ns(&(first..=last));
                (span_ns.end - span_ns.start) / LATE_PARTS
            }
            _ => share_ns,
        };
        least_ns.min(share_ns).max(1)
    }

    /// Those of the run's own scenario, with a mend.
    fn arguments(&self, mend: &Scenario) -> Vec<String> {
        let own = self.run.replayer.scenario();
        Scenario { seed: own.seed.filter(|_| !own.jitter.is_empty()), ..own.then(mend) }.words()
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
            crate::clock_doubt::add_to_finding(self.plan, &mut finding);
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

    /// Takes all work back to its reference.
    fn ideal(&self) -> Vec<Mend> {
        [self.in_judged_steps(Mend::all())].into_iter().chain(self.tracer_mend()).collect()
    }

    /// The mends of all that is lost, and what is no entry among that, such as bottlenecks.
    fn lost(&self, pricer: &mut Pricer) -> Result<(Scenario, Vec<Candidate>)> {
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
        let ideal = Mend::scenario(&ideal);
        pricer.remember(ideal.clone(), replay.gain_ns);
        let with =
            |all: &[Candidate]| together([&ideal].into_iter().chain(all.iter().map(|it| &it.mend)));
        bottlenecks.extend(self.unbooked_transfers()?);
        bottlenecks.extend(self.serial_work(pricer, &with(&bottlenecks))?);
        Ok((with(&bottlenecks), bottlenecks))
    }

    /// The suspects that may reach their bars, and the others. A replay gives back at most the worst rank's
    /// excess, unless ranks lose theirs one after another. Then the large suspects leave lost time unexplained.
    fn worth_pricing(
        &self,
        pricer: &mut Pricer,
        all: Vec<Suspect>,
        lost_ns: i64,
    ) -> Result<(Vec<Suspect>, Vec<Suspect>)> {
        let reaches = |it: &Suspect, add_up: bool| {
            let most_ns = it.line.lost_ns * if add_up { it.ranks.len() as i64 } else { 1 };
            3 * most_ns >= 2 * self.least_ns(it)
        };
        let large = all.iter().filter(|it| reaches(it, false)).collect_vec();
        let (first, further) = large.split_at(MOST_PRICED.min(large.len()));
        let is_left = |gain_ns: i64| {
            let further_ns = further.iter().map(|it| it.line.lost_ns).sum::<i64>();
            lost_ns - gain_ns - further_ns >= self.judged_ns / LEAST_PARTS
        };
        // Part of an excess may cost nothing. The pricer keeps these replays, which the findings need anyway.
        let add_up = all.iter().any(|it| reaches(it, true) && !reaches(it, false)) && {
            let gains_ns =
                pricer.gains_ns(&first.iter().map(|it| self.mend_of(it)).collect_vec())?;
            is_left(first.iter().zip(gains_ns).map(|(it, ns)| ns.min(it.line.lost_ns)).sum())
        };
        Ok(all.into_iter().partition(|it| reaches(it, add_up)))
    }

    fn majorities(&self) -> Result<Vec<Candidate>> {
        let slow = self.table.peers.iter().filter_map(|it| self.slow_majority(it).transpose());
        let heavy = self.uneven_roles().filter_map(|roles| self.heavy_majority(&roles));
        slow.chain(heavy.map(Ok)).collect()
    }

    /// The findings that are worth a line, with their prices. What the others lost is in the imbalance.
    fn listed(
        &self,
        pricer: &mut Pricer,
        bottlenecks: Vec<Candidate>,
        lost_ns: i64,
    ) -> Result<Vec<Priced>> {
        let Suspects { apart, folded_ns } = self.suspects();
        let (mut priced, mut left) = self.worth_pricing(pricer, apart, lost_ns)?;
        let in_steps = |it: &Suspect| it.entries == Entries::Delays(Some(Stage::Steps));
        let rest =
            priced.extract_if(MOST_PRICED.min(priced.len()).., |it| in_steps(it)).collect_vec();
        priced.truncate(2 * MOST_PRICED);
        let mut candidates: Vec<_> = priced.iter().map(|it| self.candidate(it)).try_collect()?;
        if !rest.is_empty() {
            let least_ns = rest.iter().map(|it| self.least_ns(it)).fold(i64::MAX, i64::min);
            priced.push(Suspect::joined(rest));
            candidates.push(Candidate {
                least_ns,
                ..self.candidate(&priced[priced.len() - 1])?.of_the_rest()
            });
        }
        let mends = candidates.iter().map(|it| it.mend.clone()).collect_vec();
        candidates.extend(bottlenecks.into_iter().chain(self.tracer()).chain(self.file_calls()));
        candidates.push(self.communication());
        candidates.extend(self.majorities()?);
        let mut listed = pricer.add_listed(Vec::new(), candidates)?;

        let is_listed =
            |it: &(Suspect, Scenario)| listed.iter().any(|own| own.candidate.mend == it.1);
        let (kept, dropped): (Vec<_>, Vec<_>) = priced.into_iter().zip(mends).partition(is_listed);
        left.extend(dropped.into_iter().map(|it| it.0));
        let sizes_ns = left.iter().filter(|it| in_steps(it)).map(|it| *it.sizes_ns.end());
        let imbalance = self.imbalance(
            sizes_ns.fold(folded_ns, i64::max),
            &kept.iter().map(|it| &it.0).collect_vec(),
        )?;
        listed = pricer.add_listed(listed, imbalance.into_iter().collect())?;
        if listed.iter().all(|it| it.candidate.mend.mend.is_empty()) {
            listed = pricer.add_listed(listed, self.scatter().into_iter().collect())?;
        }
        Ok(listed)
    }

    fn diagnose(&self) -> Result<Diagnosis> {
        let (mut pricer, mut notes) = (Pricer::new(self), Vec::new());
        let (lost, bottlenecks) = self.lost(&mut pricer)?;
        let lost_ns = pricer.gains_ns(std::slice::from_ref(&lost))?[0];
        let of_steps = self.steps.map(|_| self.loss_of_steps(&lost, &bottlenecks)).transpose()?;
        let (mut listed, mut left_ns) = (self.listed(&mut pricer, bottlenecks, lost_ns)?, None);
        if let Some(loss) = &of_steps {
            let (further, unexplained_ns) = self.further_causes(loss, &listed)?;
            (listed, left_ns) = (pricer.add_listed(listed, further)?, Some(unexplained_ns));
        }
        pricer.finish(&mut listed, lost_ns)?;
        let (lost_ns, lost) = of_steps.map_or((lost_ns, lost), |loss| (loss.ns(), loss.mend));
        let mend = together(listed.iter().map(|it| &it.candidate.mend));
        let gain_ns = pricer.gains_ns(std::slice::from_ref(&mend))?[0];
        let unexplained_ns = left_ns.unwrap_or(lost_ns - gain_ns).max(0);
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
        let judged_steps = evidence::steps_of(self.plan, self.phases.iter().flatten().cloned());
        let mended = listed.iter().filter(|it| !it.candidate.mend.mend.is_empty()).count();
        let (mut findings, lead) = self.findings(&listed);
        for finding in &mut findings {
            self.run.add_sources(finding)?;
        }
        let (exclude, spells) = self.hosts_to_exclude(&listed)?;
        notes.extend(spells);
        let has_fault = findings.iter().any(|finding| finding.kind.is_fault());
        let is_denial =
            lead.is_none_or(|lead| findings[lead].kind == FindingKind::Imbalance && !has_fault);
        let scope = Scope::of_job(&self.run.summary, self.steps, self.judged_ns);
        let claim = if is_denial { Claim::NoFault } else { Claim::Partial };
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
    /// The findings, without their prices, that most ranks take longer than a few others.
    pub(crate) fn majorities(
        &self,
        table: &LossTable,
        steps: Option<Interval>,
    ) -> Result<Vec<Finding>> {
        let majorities = Case::new(self, table, steps)?.majorities()?;
        Ok(majorities.into_iter().map(|candidate| candidate.finding).collect())
    }

    pub fn diagnose(&self) -> Result<Diagnosis> {
        self.diagnose_steps(None)
    }

    /// Judges some steps alone, against the whole run's references.
    pub fn diagnose_steps(&self, steps: Option<Interval>) -> Result<Diagnosis> {
        Case::new(self, &*self.losses()?, steps)?.diagnose()
    }
}

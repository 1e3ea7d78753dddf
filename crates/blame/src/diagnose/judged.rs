//! What the steps that were asked about lost, measured on their own length.
//!
//! Their own entries need not explain that. They may have waited for a rank without steps, for another
//! group's steps, or for the wave of an earlier stall. And the end of the run may not show their loss.

use std::cmp::Reverse;
use std::sync::Arc;

use itertools::Itertools;
use ripplecast_sim::{Scenario, SimError};
use ripplecast_tile::Phase;
use ripplecast_trace::{Nanos, RankId};

use super::MOST_PRICED;
use super::candidate::Candidate;
use super::case::Case;
use super::price::{Priced, Pricer, together};
use super::suspects::{Entries, Suspect, Suspects};
use super::thresholds::{LEAST_PARTS, SLIGHT_PARTS};
use crate::answer::{Finding, FindingKind, TimeSpent};
use crate::flights::Flights;
use crate::{Mend, Result};

/// What a mend takes off the judged steps.
pub(super) struct StepsLoss {
    pub mend: Scenario,
    /// For each step group that has those steps.
    each_ns: Vec<i64>,
    /// The whole run's slower networks and busy servers, if the mend has them.
    of_run: Vec<Candidate>,
}

impl StepsLoss {
    pub fn ns(&self) -> i64 {
        self.each_ns.iter().copied().fold(0, i64::max)
    }

    fn beyond_ns(&self, other: &Self) -> i64 {
        self.each_ns
            .iter()
            .zip(&other.each_ns)
            .map(|(ns, other_ns)| ns - other_ns.max(&0))
            .fold(0, i64::max)
    }
}

/// Whether a finding in the judged steps is a part of a suspect of the whole run.
fn is_part(Candidate { finding, line, .. }: &Candidate, suspect: &Suspect) -> bool {
    let has_its_ranks = match suspect.entries {
        Entries::Calls => finding.kind == FindingKind::Communication,
        _ => {
            let ranks = suspect.all_ranks();
            finding.ranks.iter().all(|rank| ranks.binary_search(rank).is_ok())
        }
    };
    has_its_ranks && line.as_ref().is_some_and(|it| it.shared_steps(&suspect.line) > 0)
}

impl Case<'_> {
    fn taken_by(&self, mend: Scenario) -> Result<StepsLoss> {
        let cuts = self.table.cuts(self.plan, &mend).map_err(SimError::from)?;
        let asked = self.run.summary.phases_in_all_groups(self.steps)?;
        let each_ns = self.run.gains_to_phases(Arc::new(cuts), &asked)?;
        Ok(StepsLoss { each_ns, mend, of_run: Vec::new() })
    }

    /// Whether it is a step group's own ordinary work, which shortens mostly that group's steps. Nobody
    /// waited for it in those.
    pub fn is_own_work(&self, Candidate { finding, mend, .. }: &Candidate) -> Result<bool> {
        let group = finding.group as usize;
        if finding.kind != FindingKind::Bottleneck
            || self.plan.group_ranks(group).count() != finding.ranks.len()
        {
            return Ok(false);
        }
        let asked = self.run.summary.phases_in_all_groups(self.steps)?;
        let Some(own) = asked.iter().position(|it| self.plan.group_at(*it.start()) == group) else {
            return Ok(false);
        };
        let mut each_ns = self.taken_by(mend.clone())?.each_ns;
        let own_ns = each_ns.remove(own);
        Ok(each_ns.iter().all(|ns| 2 * ns < own_ns))
    }

    /// A slower network in the judged steps also holds up the other groups' calls, for which those steps may wait.
    fn whole_networks(&self, ideal: &Scenario, own: &[Candidate]) -> Result<Vec<Candidate>> {
        let is_slower = own.iter().any(|it| it.finding.kind == FindingKind::Communication);
        if !is_slower || self.plan.groups.len() == 1 {
            return Ok(Vec::new());
        }
        let flights = self.run.all_flights()?;
        let whole = Case { flights, ..Case::of_compute(self.run, self.table, None)? };
        let mut found = whole.slower_flights(&mut Pricer::new(&whole), [ideal; 2])?;
        whole.join_networks(&mut found);
        Ok(found)
    }

    /// Whether it is the work of ranks without steps, which no choice of steps selects.
    pub fn is_of_servers(&self, Candidate { finding, .. }: &Candidate) -> bool {
        finding.kind == FindingKind::Bottleneck && self.has_no_steps(&finding.ranks)
    }

    fn has_no_steps(&self, ranks: &[RankId]) -> bool {
        ranks.iter().all(|&rank| self.plan.group_of(rank).steps.is_empty())
    }

    fn whole_servers(&self) -> Result<Vec<Candidate>> {
        let whole = Case::of_compute(self.run, self.table, None)?;
        let mut work = whole.awaitable();
        work.retain(|work| self.has_no_steps(&work.ranks));
        let replay = self.run.mended(&whole.ideal(), Some(self.run.summary.phases(None)?))?;
        whole.bottlenecks(work, &replay.account)
    }

    /// Takes the mend of their own entries, which it keeps if the others add nothing.
    pub fn loss_of_steps(&self, own: &Scenario, bottlenecks: &[Candidate]) -> Result<StepsLoss> {
        let ideal = Mend::scenario(&Case::new(self.run, self.table, None)?.ideal());
        let waits_for_servers = bottlenecks.iter().any(|it| self.is_of_servers(it));
        let servers = if waits_for_servers { self.whole_servers()? } else { Vec::new() };
        let with = |others: &[Candidate]| {
            let mends = bottlenecks.iter().chain(&servers).chain(others).map(|it| &it.mend);
            self.taken_by(together([&ideal].into_iter().chain(mends)))
        };
        let (mut all, networks) = (with(&[])?, self.whole_networks(&ideal, bottlenecks)?);
        if !networks.is_empty() {
            let more = with(&networks)?;
            // The judged steps' own flights would be mended twice, so only a large difference counts.
            if more.beyond_ns(&all) > all.ns().max(self.judged_ns / LEAST_PARTS) / 2 {
                all = StepsLoss { of_run: networks, ..more };
            }
        }
        all.of_run.extend(servers);
        let own = self.taken_by(own.clone())?;
        let counts = |loss: &StepsLoss| loss.ns() * LEAST_PARTS >= self.judged_ns;
        let is_more =
            all.beyond_ns(&own) * SLIGHT_PARTS > self.judged_ns || counts(&all) && !counts(&own);
        Ok(if is_more { all } else { own })
    }

    /// The suspects that began before the judged steps ended, the larger and nearer first.
    fn before_their_end(&self, all: Vec<Suspect>) -> Result<impl Iterator<Item = Suspect>> {
        let summary = &self.run.summary;
        let spans_ns = summary
            .phases_in_all_groups(self.steps)?
            .iter()
            .map(|it| summary.span_ns(it))
            .collect_vec();
        let weighed = all.into_iter().filter_map(|suspect| {
            let (first, last) = suspect.line.extent().into_inner();
            let own_ns = summary.span_ns(&(Phase(first)..=Phase(last)));
            // A rank that runs ahead does a step's work before that step's time.
            let met = spans_ns.iter().filter(|it| own_ns.start < it.end || self.judges(first));
            let distance_ns = met.map(|it| (it.start - own_ns.end).max(0)).min()?;
            Some((suspect.line.lost_ns / (1 + distance_ns / self.judged_ns.max(1)), suspect))
        });
        Ok(weighed.sorted_by_key(|it| Reverse(it.0)).map(|it| it.1))
    }

    /// The losses of the whole run that explain what those `listed` leave, and what is left then.
    pub fn further_causes(
        &self,
        loss: &StepsLoss,
        listed: &[Priced],
    ) -> Result<(Vec<Candidate>, i64)> {
        let (found, left_ns) = self.causes_by(self.flights.clone(), loss, listed)?;
        let mut evidence = found.iter().flat_map(|it| &it.finding.evidence);
        // Only a loss in calls is worth measuring the other steps' flights.
        match evidence.any(|it| matches!(it.time, TimeSpent::Calls | TimeSpent::Transfers)) {
            true => self.causes_by(self.run.all_flights()?, loss, listed),
            false => Ok((found, left_ns)),
        }
    }

    fn causes_by(
        &self,
        flights: Arc<Flights>,
        loss: &StepsLoss,
        listed: &[Priced],
    ) -> Result<(Vec<Candidate>, i64)> {
        let least_ns = (self.judged_ns / LEAST_PARTS).max(1);
        let explained = |Priced { candidate, .. }: &Priced| match &candidate.all_work {
            Some(entries) if candidate.line.is_some() => entries.clone(),
            _ => candidate.mend.clone(),
        };
        let mut mends = listed.iter().map(explained).collect_vec();
        let left_by =
            |mends: &[Scenario]| self.taken_by(together(mends)).map(|it| loss.beyond_ns(&it));
        let mut left_ns = left_by(&mends)?;
        let mut of_run = Vec::new();
        for whole in &loss.of_run {
            mends.push(whole.mend.clone());
            let cost_ns = left_ns - left_by(&mends)?;
            if cost_ns < least_ns {
                mends.pop();
                continue;
            }
            left_ns -= cost_ns;
            let finding = Finding { judged_cost_ns: Some(Nanos(cost_ns)), ..whole.finding.clone() };
            of_run.push(Candidate { finding, ..whole.clone() });
        }
        if left_ns < least_ns {
            return Ok((of_run, left_ns));
        }
        let whole =
            Case { judged_ns: self.judged_ns, flights, ..Case::new(self.run, self.table, None)? };
        let Suspects { apart, noise, .. } = whole.suspects();
        let (known, mut others): (Vec<_>, Vec<_>) = self
            .before_their_end([apart, noise].concat())?
            .partition(|suspect| listed.iter().any(|it| is_part(&it.candidate, suspect)));
        others.truncate(MOST_PRICED);
        mends.extend(known.iter().chain(&others).map(|it| whole.mend_of(it)));
        left_ns = left_by(&mends)?;
        // Waves that have merged hide each other, so each is priced with the others mended.
        let (mut found, first) = (of_run, mends.len() - others.len());
        for (at, suspect) in others.iter().enumerate().rev() {
            let mend = mends.remove(first + at);
            let cost_ns = left_by(&mends)? - left_ns;
            if cost_ns < least_ns {
                left_ns += cost_ns;
                continue;
            }
            mends.push(mend);
            let mut candidate = whole.candidate(suspect)?;
            candidate.finding.judged_cost_ns = Some(Nanos(cost_ns));
            found.insert(0, candidate);
        }
        Ok((found, left_ns))
    }
}

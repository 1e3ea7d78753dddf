//! `diagnose`: everything that made a run slow, each priced by simulating the run without it.
//!
//! A `sweep` reads every rank's work in every step. What stands out is gathered into suspects, each
//! with the scenario that mends it, and a finding's gain is that of exactly its scenario.

mod grid;
mod origins;
mod overheads;
mod price;
mod series;
mod slow;
mod stalls;
mod suspect;
mod sweep;
mod words;

use std::cmp::Reverse;
use std::collections::BTreeSet;

use ripplecast_sim::Scenario;
use ripplecast_trace::Nanos;
use ripplecast_trace::words::counted;

use self::price::{Priced, Pricer, together};
use self::suspect::Suspect;
use self::sweep::Sweep;
use crate::answer::{Diagnosis, Finding, FindingKind};
use crate::norm::median;
use crate::survey::LEAST_STEPS;
use crate::{Result, Run};

/// How many faults are priced.
const MOST_FAULTS: usize = 6;
/// A finding gains one part in so many of the run.
const LEAST_PARTS: i64 = 100;
/// The tracer needs less. So does a stall that gains half a usual step, and a long one needs no more.
const SLIGHT_PARTS: i64 = 1_000;
const LONG_STALL_NS: i64 = 50_000_000;
/// A node is to be avoided if this share of its ranks is slow.
const SICK_SHARE: f64 = 0.75;

impl Run {
    pub fn diagnose(&self) -> Result<Diagnosis> {
        let (total, sweeps) = (self.summary.outline.total(), Sweep::all(self)?);
        let slow_calls = overheads::slow_calls(&self.summary, &sweeps[0]);
        let (mut suspects, mut notes) = (self.faults(&sweeps, slow_calls.as_ref())?, Vec::new());
        let own_work = Vec::from_iter(suspects.extract_if(.., |own| !own.kind.is_fault()));
        if suspects.len() > MOST_FAULTS {
            let more = counted((suspects.len() - MOST_FAULTS) as u64, "smaller stall");
            notes.push(format!(
                "At least {more} or slow stretches went unpriced. `stalls` lists stalls one by one."
            ));
            suspects.truncate(MOST_FAULTS);
        }
        let mut pricer = Pricer::new(self);
        let mut found =
            suspects.into_iter().map(|own| pricer.price(own)).collect::<Result<Vec<_>>>()?;
        pricer.join_hidden(&mut found, total.0 / LEAST_PARTS)?;
        found.retain(|own| own.gain_ns >= self.least_ns(own.suspect.kind));
        let (faults, mend) = (found.len(), together(&found));
        let gain_ns = Nanos(pricer.gain_ns(&mend)?);
        for suspect in own_work.into_iter().take(1) {
            let own = pricer.price(suspect)?;
            found.extend((own.gain_ns >= self.least_ns(own.suspect.kind)).then_some(own));
        }
        let mut others = overheads::imbalances(self, &sweeps, &found, &mut notes);
        // Calls that were slow for a stretch stand in for all calls, of which they are a part.
        let slow_calls = slow_calls.map(|own| pricer.price(own)).transpose()?;
        match slow_calls.filter(|own| own.gain_ns >= self.least_ns(own.suspect.kind)) {
            Some(own) => found.push(own),
            None => others.push(overheads::communication(&self.summary)),
        }
        for suspect in others.into_iter().chain(overheads::tracer(&sweeps)) {
            let own = pricer.price(suspect)?;
            found.extend((own.gain_ns >= self.least_ns(own.suspect.kind)).then_some(own));
        }
        found.sort_by_key(|own| Reverse(own.gain_ns));
        let mut answer = words::answer(total, faults, gain_ns);
        if self.summary.plan.groups.iter().any(|group| group.steps.len() < LEAST_STEPS) {
            notes.push("Some ranks have too few steps to compare, so only their longest stalls are priced.".into());
            let is_listed = |rank| found.iter().any(|own| own.suspect.ranks.contains(&rank));
            let mut slow = self.always_slow(true)?;
            slow.retain(|own| !is_listed(own.rank));
            if let Some(text) = crate::words::always_slow(&slow) {
                answer += &format!(" Without a price: throughout the run, {text}.");
            }
        }
        if !self.replayer.scenario().jitter.is_empty() {
            notes.push(
                "The scenario's jitter is not among the findings. `compare` gives its cost.".into(),
            );
        }
        Ok(Diagnosis {
            answer,
            total_ns: total,
            gain_ns,
            scenario: self.arguments(&mend),
            exclude: self.sick_hosts(&found),
            findings: found.into_iter().map(|own| self.finding(own)).collect(),
            notes,
        })
    }

    /// The least gain that is worth a line.
    fn least_ns(&self, kind: FindingKind) -> i64 {
        let (summary, total_ns) = (&self.summary, self.summary.outline.total().0);
        let (share_ns, slight_ns) = (total_ns / LEAST_PARTS, total_ns / SLIGHT_PARTS);
        let step_ns =
            || median((0..summary.group().steps.len()).map(|step| summary.lengths.usual_ns(step)));
        1.max(match kind {
            FindingKind::Stall => step_ns()
                .map_or(share_ns, |ns| (ns / 2).max(slight_ns.min(LONG_STALL_NS)))
                .min(share_ns),
            FindingKind::Tracer => slight_ns,
            _ => share_ns,
        })
    }

    /// The worst first.
    fn faults(&self, sweeps: &[Sweep], slow_calls: Option<&Suspect>) -> Result<Vec<Suspect>> {
        let (least_ns, mut all) = (self.least_ns(FindingKind::Stall), Vec::new());
        for (group, sweep) in sweeps.iter().enumerate() {
            let run = self.of_group(group);
            all.extend(slow::suspects(&run, &sweep.slow)?);
            let sets = stalls::gather(&sweep.hits, sweep.peers_ns.len());
            for set in sets
                .iter()
                .take_while(|set| set.excess_ns as i64 >= least_ns / 2)
                .take(2 * MOST_FAULTS)
            {
                all.extend(stalls::suspect(&run, set)?);
            }
        }
        let moving = overheads::moving_load(&self.summary, &all);
        all = all.into_iter().zip(moving).filter(|(_, moves)| !moves).map(|(own, _)| own).collect();
        all.retain(|own| own.excess_ns >= self.least_ns(own.kind) / 2);
        all.extend(origins::suspects(self, &sweeps[0], (&all, slow_calls), least_ns)?);
        all.sort_by_key(|own| Reverse(own.excess_ns));
        Ok(all)
    }

    fn sick_hosts(&self, found: &[Priced]) -> Vec<String> {
        let (plan, slow) =
            (&self.summary.plan, found.iter().filter(|own| own.suspect.kind == FindingKind::Slow));
        let ranks: BTreeSet<_> = slow.flat_map(|own| &own.suspect.ranks).collect();
        let nodes = words::nodes_of(plan, ranks.into_iter(), SICK_SHARE);
        // Slurm knows a node by its name without the domain.
        let hosts = nodes.iter().filter_map(|(node, _)| node.host.split('.').next());
        hosts.filter(|host| !host.is_empty()).map(str::to_owned).collect()
    }

    /// Those of the run's own scenario, with a mend.
    fn arguments(&self, mend: &Scenario) -> Vec<String> {
        let own = self.replayer.scenario();
        Scenario { seed: own.seed.filter(|_| !own.jitter.is_empty()), ..own.then(mend) }.words()
    }

    fn finding(&self, Priced { suspect, gain_ns }: Priced) -> Finding {
        let (summary, ends) = (&*self.summary, suspect.ends(&self.summary));
        let nodes: BTreeSet<_> =
            suspect.ranks.iter().map(|&rank| summary.plan.node_of(rank).id).collect();
        let region = suspect.region.filter(|&region| !summary.region_path(region).is_empty());
        Finding {
            kind: suspect.kind,
            nodes: nodes.into_iter().collect(),
            region: region.map(|region| summary.region_name(region).to_owned()),
            region_path: region.map(|region| summary.region_path(region).to_owned()),
            cause: suspect.cause,
            group: suspect.group as u32,
            first_step: ends.map(|ends| ends.0),
            last_step: ends.map(|ends| ends.1),
            period: suspect.period,
            gain_ns: Nanos(gain_ns),
            scenario: self.arguments(&suspect.mend),
            ranks: suspect.ranks.into_iter().collect(),
            text: suspect.text,
        }
    }
}

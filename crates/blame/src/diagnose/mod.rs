//! `diagnose`: everything that made a run slow, each priced by simulating the run without it.
//!
//! The books give the time lost, by a replay of their own. Their entries are gathered into losses,
//! the costliest are priced by exactly the scenarios that are printed, and what mending all of those
//! does not give back is stated as unexplained.

mod losses;
mod overheads;
mod price;
mod suspect;
mod words;

use std::cmp::Reverse;
use std::collections::BTreeSet;

use ripplecast_sim::Scenario;
use ripplecast_trace::Nanos;
use ripplecast_trace::words::{counted, time};

use self::price::{Priced, Pricer, together};
use self::suspect::Suspect;
use crate::answer::{Diagnosis, Finding, FindingKind};
use crate::books::Scope;
use crate::stats::median_ns;
use crate::thresholds::{LEAST_PARTS, LONG_STALL_NS, SICK_NODE, SLIGHT_PARTS};
use crate::{Result, Run};

/// How many losses are priced, and how many clauses they share. A scenario takes 256.
const MOST_PRICED: usize = 6;
const CLAUSES: usize = 200;
const LEAST_CLAUSES: usize = 8;

impl Run {
    pub fn diagnose(&self) -> Result<Diagnosis> {
        let (summary, books, mut notes) =
            (&*self.summary, self.books(&Scope::default())?, Vec::new());
        let (total, excess, mut amendments) =
            (summary.outline.total(), &books.excess, books.as_expected(self));
        let has_others = excess.specialities.iter().any(|own| own.busy_ns >= total.0 / LEAST_PARTS)
            || excess
                .uneven_ns
                .iter()
                .any(|(key, &ns)| key.1.is_none() && overheads::is_uneven(summary, ns));
        let ideal = self.replay(amendments.clone(), has_others)?;

        let mut losses = losses::gather(self, &books, &ideal);
        losses.retain(|own| {
            2 * own.cost_ns as i64
                >= self.least_ns(if own.times == 1 {
                    FindingKind::Stall
                } else {
                    FindingKind::Slow
                })
        });
        if let Some(more) = losses.len().checked_sub(MOST_PRICED).filter(|&more| more > 0) {
            let more = counted(more as u64, "smaller stall");
            notes.push(format!(
                "At least {more} or slow stretches went unpriced. `stalls` lists stalls one by one."
            ));
            losses.truncate(MOST_PRICED);
        }
        let all_ns: f32 = losses.iter().map(|own| own.cost_ns).sum();
        let clauses = |ns: f32| {
            LEAST_CLAUSES + ((CLAUSES - MOST_PRICED * LEAST_CLAUSES) as f32 * ns / all_ns) as usize
        };
        let mut pricer = Pricer::new(self);
        let mut found = pricer.price_all(
            losses.iter().map(|own| Suspect::of(summary, &books, own, clauses(own.cost_ns))),
        )?;
        let hidden = pricer.hidden(&found, total.0 / LEAST_PARTS)?;

        let bottlenecks = if has_others {
            overheads::bottlenecks(summary, excess, &ideal.account)
        } else {
            Vec::new()
        };
        let others =
            bottlenecks.iter().map(|own| overheads::bottleneck(summary, own, &ideal.account));
        found.extend(pricer.price_all(others.chain(overheads::tracer(excess)))?);
        amendments.extend(
            bottlenecks
                .iter()
                .flat_map(|own| own.ranks.iter().map(|&rank| self.scaled(rank, own.region, 0.))),
        );
        let lost_ns = if bottlenecks.is_empty() {
            ideal.gain_ns
        } else {
            self.replay(amendments, false)?.gain_ns
        };
        let all = together(&found);
        found.retain(|own| own.gain_ns >= self.least_ns(own.suspect.kind));
        let mut mend = together(&found);
        if let more_ns = pricer.gain_ns(&all)? - pricer.gain_ns(&mend)?
            && more_ns >= total.0 / LEAST_PARTS
        {
            mend = all;
            notes.extend(hidden.is_empty().then(|| format!("Mending all includes delays that are too small to list, and that cost {} together.", time(Nanos(more_ns)))));
        }
        found.extend(hidden);
        let mended = found.len();
        let gain_ns = pricer.gain_ns(&mend)?;

        let known = Vec::from_iter(found.iter().map(|own| &own.suspect));
        let imbalance = has_others
            .then(|| overheads::imbalance(summary, (excess, &ideal.account), &known, &mut notes));
        let rest = pricer.price_all(
            imbalance.flatten().into_iter().chain([overheads::communication(summary)]),
        )?;
        found.extend(rest.into_iter().filter(|own| own.gain_ns >= self.least_ns(own.suspect.kind)));
        found.sort_by_key(|own| Reverse(own.gain_ns));
        if !self.replayer.scenario().jitter.is_empty() {
            notes.push(
                "The scenario's jitter is not among the findings. `compare` gives its cost.".into(),
            );
        }
        let [lost_ns, gain_ns, unexplained_ns] =
            [lost_ns, gain_ns, (lost_ns - gain_ns).max(0)].map(Nanos);
        Ok(Diagnosis {
            answer: words::answer([total, lost_ns, gain_ns, unexplained_ns], mended),
            total_ns: total,
            lost_ns,
            unexplained_ns,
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
        1.max(match kind {
            FindingKind::Stall if !summary.group().steps.is_empty() => {
                let step_ns =
                    median_ns(summary.outline.step_durations(summary.group()).map(|own| own.0));
                (step_ns / 2).max(slight_ns.min(LONG_STALL_NS)).min(share_ns)
            }
            FindingKind::Tracer => slight_ns,
            _ => share_ns,
        })
    }

    fn sick_hosts(&self, found: &[Priced]) -> Vec<String> {
        let slow = found.iter().filter(|own| own.suspect.kind == FindingKind::Slow);
        let ranks: BTreeSet<_> = slow.flat_map(|own| &own.suspect.ranks).collect();
        let nodes = words::nodes_of(&self.summary.plan, ranks.into_iter(), SICK_NODE);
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
        let summary = &*self.summary;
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
            first_step: suspect.steps.map(|steps| steps.0),
            last_step: suspect.steps.map(|steps| steps.1),
            period: suspect.period,
            gain_ns: Nanos(gain_ns),
            scenario: self.arguments(&suspect.mend),
            ranks: suspect.ranks.into_iter().collect(),
            text: suspect.text,
        }
    }
}

//! `diagnose`: everything that made a run slow, each priced by simulating the run without it.
//!
//! The books give the time lost, by a replay of their own. Their entries are gathered into losses,
//! the costliest are priced by exactly the scenarios that are printed, and what mending all of those
//! does not give back is stated as unexplained.

mod losses;
mod overheads;
mod price;
mod spell;
mod suspect;
mod words;

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use ripplecast_sim::Scenario;
use ripplecast_trace::Nanos;
use ripplecast_trace::words::{counted, time};

use self::losses::Loss;
use self::price::{Priced, Pricer};
use self::suspect::Suspect;
use crate::answer::{Diagnosis, Finding, FindingKind};
use crate::books::Books;
use crate::stats::median_ns;
use crate::thresholds::{ALIKE, FEWEST, LEAST_PARTS, LONG_STALL_NS, SICK_NODE, SLIGHT_PARTS};
use crate::{Result, Run};

/// So many losses are priced.
const MOST_PRICED: usize = 16;
/// A scenario takes 256 clauses. The losses' mends have at most so many: all together, and each.
const MOST_CLAUSES: usize = 240;
const CLAUSES: RangeInclusive<usize> = 4..=64;

impl Run {
    pub fn diagnose(&self) -> Result<Diagnosis> {
        let (summary, books) = (&*self.summary, self.books()?);
        let mut notes = Vec::from_iter(books.note());
        let (total, excess, mut amendments) =
            (summary.outline.total(), &books.excess, books.as_expected(self));
        let has_others = excess.specialities.iter().any(|own| own.busy_ns >= total.0 / LEAST_PARTS)
            || excess
                .uneven_ns
                .iter()
                .any(|(key, &ns)| key.1.is_none() && overheads::is_uneven(summary, ns));
        let ideal = self.replay(amendments.clone(), has_others)?;

        let [stall_ns, other_ns] =
            [FindingKind::Stall, FindingKind::Slow].map(|it| self.least_ns(it));
        let mut losses = losses::gather((self, &books, &ideal), |own| {
            (ALIKE * own.cost_ns) as i64 >= if own.times < FEWEST { stall_ns } else { other_ns }
        });
        let unpriced = losses.split_off(MOST_PRICED.min(losses.len()));
        if let Some(first) = unpriced.first() {
            let (more, most) =
                (counted(unpriced.len() as u64, "more delay"), time(Nanos(first.cost_ns as i64)));
            notes.push(format!(
                "The list leaves out {more} of up to {most} each. `stalls` lists stalls one by one."
            ));
        }
        let least_ns = |own: &Suspect| match own.kind {
            FindingKind::Stall => stall_ns,
            // It may be priced in some of the steps only.
            FindingKind::Imbalance => own.steps.map_or(other_ns, |(.., priced)| {
                other_ns * priced as i64 / summary.plan.groups[own.group].steps.len() as i64
            }),
            kind => self.least_ns(kind),
        };
        let mut pricer = Pricer::new(self);
        let suspects = losses.iter().map(|own| {
            Suspect::of(self, &books, own, *CLAUSES.end())?.with_absence(self, &books, own)
        });
        let bottlenecks = overheads::bottlenecks(summary, excess, &ideal.account);
        let others = bottlenecks.iter().map(|own| own.suspect(summary));
        let [suspects, others] = [
            suspects.collect::<Result<Vec<_>>>()?,
            others.chain(overheads::tracer(excess)).collect(),
        ];
        let communication = overheads::communication(summary);
        pricer
            .learn(suspects.iter().chain(&others).chain([&communication]).map(|own| &own.mend))?;
        let mut found = pricer.price_all(suspects.into_iter())?;
        let mut mend = self.mend_all(&books, &losses, &found)?;
        let profiles = Vec::from_iter(losses.iter().map(|own| own.profile(summary.plan.phases())));
        pricer.look_behind((&mut found, &profiles), least_ns)?;

        found.extend(pricer.price_all(others.into_iter())?);
        mend = found[losses.len()..].iter().fold(mend, |all, own| all.and(&own.suspect.mend));
        amendments.extend(bottlenecks.iter().flat_map(|own| own.amendments(self)));
        let lost_ns = match bottlenecks.is_empty() {
            true => ideal.gain_ns,
            false => self.replay(amendments, false)?.gain_ns,
        };
        let is_listed = |own: &Priced| own.gain_ns >= least_ns(&own.suspect);
        let known = Vec::from_iter(found.iter().filter(|own| is_listed(own)).map(|it| &it.suspect));
        let (mended, mend) =
            (known.len(), if known.is_empty() { Scenario::default() } else { mend });
        let gain_ns = pricer.gain_ns(&mend)?;
        let slight_ns: i64 = found.iter().filter(|own| !is_listed(own)).map(|it| it.gain_ns).sum();
        if mended > 0 && slight_ns >= other_ns {
            notes.push("Mending all includes delays that are too small to list.".into());
        }

        let unpriced_ns: i64 = unpriced.iter().map(|own| own.excess_ns as i64).sum();
        let known = (&known[..], [unpriced_ns, lost_ns]);
        let imbalance = has_others
            .then(|| overheads::imbalance(summary, (excess, &ideal.account), known, &mut notes));
        let rest = imbalance.flatten().into_iter().chain([communication]);
        found.extend(pricer.price_all(rest)?);
        let mut order = Vec::from_iter((0..found.len()).filter(|&at| is_listed(&found[at])));
        order.sort_by_key(|&at| Reverse(found[at].gain_ns));
        if !self.replayer.scenario().jitter.is_empty() {
            notes.push(
                "The scenario's jitter is not among the findings. `compare` gives its cost.".into(),
            );
        }
        let [lost_ns, gain_ns, unexplained_ns] =
            [lost_ns, gain_ns, (lost_ns - gain_ns).max(0)].map(Nanos);
        let findings = Vec::from_iter(order.iter().map(|&at| self.finding(&found[at], &order)));
        let uneven = findings.iter().find(|own| own.kind == FindingKind::Imbalance);
        Ok(Diagnosis {
            answer: words::answer(
                [total, lost_ns, gain_ns, unexplained_ns],
                mended,
                uneven.map(|own| own.gain_ns),
            ),
            total_ns: total,
            lost_ns,
            unexplained_ns,
            gain_ns,
            scenario: self.arguments(&mend),
            exclude: self.sick_hosts(&findings),
            findings,
            notes,
            hang: None,
        })
    }

    /// The mends of all the losses. If they are too many, each has its cost's share of the clauses.
    fn mend_all(&self, books: &Books, losses: &[Loss], priced: &[Priced]) -> Result<Scenario> {
        let all = priced.iter().fold(Scenario::default(), |all, own| all.and(&own.suspect.mend));
        if clauses(&all) <= MOST_CLAUSES {
            return Ok(all);
        }
        let all_ns: f32 = losses.iter().map(|own| own.cost_ns).sum();
        let spare = (MOST_CLAUSES - losses.len() * CLAUSES.start()) as f32;
        losses.iter().try_fold(Scenario::default(), |all, own| {
            let most = CLAUSES.start() + (spare * own.cost_ns / all_ns) as usize;
            Ok(all.and(&Suspect::of(self, books, own, most.min(*CLAUSES.end()))?.mend))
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

    fn sick_hosts(&self, found: &[Finding]) -> Vec<String> {
        let slow = found.iter().filter(|own| own.kind == FindingKind::Slow);
        let ranks: BTreeSet<_> = slow.flat_map(|own| &own.ranks).collect();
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

    /// `order` has the places of those that are listed.
    fn finding(&self, priced: &Priced, order: &[usize]) -> Finding {
        let (summary, suspect) = (&*self.summary, &priced.suspect);
        let behind = order.iter().position(|&at| Some(at) == priced.behind);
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
            gain_ns: Nanos(priced.gain_ns),
            behind: behind.map(|at| at as u32),
            scenario: self.arguments(&priced.scenario()),
            ranks: suspect.ranks.iter().copied().collect(),
            text: match behind {
                Some(at) => {
                    format!("{}; this gains only once finding {} is mended", suspect.text, at + 1)
                }
                None => suspect.text.clone(),
            },
        }
    }
}

fn clauses(mend: &Scenario) -> usize {
    mend.clauses().count()
}

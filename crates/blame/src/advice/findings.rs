//! What to do about the findings of `diagnose`. A fault is mended, but work is only shared.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use itertools::Itertools;
use ripplecast_sim::{Clause, Scenario};
use ripplecast_trace::words::counted;
use ripplecast_trace::{Nanos, RankId};

use super::{Proposal, Proposals, clause, holds, name_of, named};
use crate::Summary;
use crate::answer::{AdviceKind, Diagnosis, Finding, FindingKind, OffCpuCause, TimeSpent};

const MOST_TRIED: usize = 4;
/// A run takes no more balances.
const MOST_REGIONS: usize = 8;
const NAMED_HOSTS: usize = 4;

/// Ascending numbers, as a selector takes them.
fn listed(numbers: impl Iterator<Item = u32>) -> String {
    let runs =
        numbers.map(|number| [number; 2]).coalesce(|run, next| match run[1] + 1 == next[0] {
            true => Ok([run[0], next[1]]),
            false => Err((run, next)),
        });
    runs.map(
        |[first, last]| if first == last { first.to_string() } else { format!("{first}..{last}") },
    )
    .join(",")
}

fn members(runs: &[[u32; 2]]) -> impl Iterator<Item = u32> {
    runs.iter().flat_map(|&[first, last]| first..=last)
}

fn scenario_of(finding: &Finding) -> Option<Scenario> {
    let flags = finding.scenario.iter().tuples().map(|(flag, text)| (&flag[2..], text.as_str()));
    let mut scenario = Scenario::default();
    scenario.add_flags(flags).ok().map(|()| scenario)
}

/// The regions in which a finding's ranks compute longer, the costliest first. Empty stands for all their work.
fn uneven_paths(finding: &Finding) -> Vec<&str> {
    let computed = finding.evidence.iter().filter(|own| own.time == TimeSpent::Compute);
    let paths = computed.sorted_by_key(|own| Reverse(own.excess_ns)).map(|own| &*own.region_path);
    let paths =
        finding.region_path.as_deref().map_or_else(|| paths.unique().collect(), |path| vec![path]);
    if paths.len() > MOST_REGIONS || paths.contains(&"") { Vec::new() } else { paths }
}

/// What to do about a finding that is no matter of load, and what that assumes.
fn cure(finding: &Finding, diagnosis: &Diagnosis) -> Option<(AdviceKind, String, &'static str)> {
    use FindingKind::*;
    let Finding { kind, hosts, cause, .. } = finding;
    let mend = |cure: &str, assumes| Some((AdviceKind::Mend, cure.to_owned(), assumes));
    let not_work =
        "The extra time is no work that the job needs. If it is, it can only be moved or shared.";
    let is_excluded =
        !hosts.is_empty() && hosts.iter().all(|host| diagnosis.exclude.contains(host));
    match (kind, cause) {
        (Slow, _) if is_excluded => {
            let cure = match hosts.len() {
                ..=NAMED_HOSTS => format!("with `--exclude={}` in Slurm", hosts.join(",")),
                _ => "as `diagnose` lists them for Slurm's `--exclude`".to_owned(),
            };
            Some((
                AdviceKind::Exclude,
                format!("Keep the job off the slow nodes, {cure}"),
                "The nodes are slow, and their ranks have no more work than others. Their replacements are as quick as the rest.",
            ))
        }
        (Binding, _) => mend(
            "Give each busy thread a core of its own",
            "The job has that many cores, and its threads' work is as even as their times suggest.",
        ),
        (_, Some(OffCpuCause::Tracer | OffCpuCause::SharedCore))
        | (Tracer | Hang | Imbalance, _) => None,
        (Stall | Recurring | Slow | Slowdown, Some(OffCpuCause::Preempted)) => mend(
            "Bind each rank to a core of its own, and keep other processes off those cores",
            "The ranks then keep their cores.",
        ),
        (Stall | Recurring | Slow | Slowdown, Some(OffCpuCause::PageFaults)) => mend(
            "Allocate and touch the memory before the steps, and check that the node does not swap",
            "The page faults then cost the steps nothing.",
        ),
        (Io, _) | (Stall | Recurring | Slow | Slowdown, Some(OffCpuCause::Io)) => mend(
            "Take the I/O off the critical path, by writing in the background or through I/O servers",
            "The ranks then spend no time on files at all, so this is the most that it can gain.",
        ),
        (Stall, _) => mend("Find and remove the cause of this stall, which `why` traces", not_work),
        (Recurring, _) => {
            mend("Remove this recurring delay, or move it off the critical path", not_work)
        }
        (Slowdown, _) => mend("Find and remove what slowed these steps", not_work),
        (Slow, Some(OffCpuCause::Stopped | OffCpuCause::Sleeping)) => {
            mend("Find and remove what keeps these ranks from running", not_work)
        }
        (Communication, _) if !finding.steps.is_empty() || !hosts.is_empty() => mend(
            "Find and remove what slowed communication, such as a bad link or another job's traffic",
            "The slow calls had no more to do than the others.",
        ),
        // Without evidence, a finding that has a part to keep is priced by removing its work.
        (Bottleneck, _) if finding.kept_ns.is_none() || !finding.evidence.is_empty() => Some((
            AdviceKind::Balance,
            "Divide this work among all the ranks that wait for it, to be done at the same time"
                .to_owned(),
            "The work can be divided, and moving its data costs nothing. The flags shorten it by what that saves.",
        )),
        _ => None,
    }
}

impl Summary {
    /// Takes the peers of a finding's ranks to their mean, in its regions. It leaves out the steps of stalls,
    /// which it would spread, while half of the steps remain.
    fn balance(&self, finding: &Finding, diagnosis: &Diagnosis) -> Option<Vec<Clause>> {
        let rank = finding.ranks.first()?.0;
        let peers = diagnosis.peers.iter().find(|runs| members(runs).contains(&rank))?;
        let mut peers = members(peers).collect_vec();
        // Ranks that all have too much can share it only with those that have other work.
        let is_of_roles =
            peers.iter().all(|&rank| finding.ranks.binary_search(&RankId(rank)).is_ok())
                && finding.evidence.is_empty();
        if is_of_roles {
            peers = self.plan.group_ranks(finding.group as usize).map(|rank| rank.0).collect();
        }
        let steps = &self.plan.groups[finding.group as usize].steps;
        let stalls = diagnosis.findings.iter().filter(|other| {
            matches!(other.kind, FindingKind::Stall | FindingKind::Recurring)
                && other.group == finding.group
        });
        let mut stalled = BTreeSet::new();
        for own in stalls
            .map(|other| BTreeSet::from_iter(members(&other.steps)))
            .sorted_by_key(BTreeSet::len)
        {
            let both = &stalled | &own;
            stalled = if 2 * both.len() <= steps.len() { both } else { stalled };
        }
        let kept = steps.iter().map(|step| step.0).filter(|step| !stalled.contains(step));
        let steps = Some(if stalled.is_empty() { "0..".to_owned() } else { listed(kept) });
        let is_all = peers.len() == self.plan.ranks() as usize;
        let ranks = (!is_all).then(|| listed(peers.into_iter()));
        let of = |path: Option<&str>| {
            // A name is shorter than a path, and will do if it selects no other work.
            let is_alone = |name: &&str| {
                self.plan.regions.iter().filter(|own| holds(name, &own.path)).count() == 1
            };
            let name = path.map(name_of).filter(is_alone);
            let [region, only] =
                [name, path.filter(|_| name.is_none())].map(|own| own.map(str::to_owned));
            clause([
                ("region", region),
                ("only", only),
                ("rank", ranks.clone()),
                ("step", steps.clone()),
            ])
        };
        let paths = if is_of_roles { Vec::new() } else { uneven_paths(finding) };
        Some(if paths.is_empty() {
            vec![of(None)]
        } else {
            paths.into_iter().map(Some).map(of).collect()
        })
    }

    fn proposal(&self, finding: &Finding, diagnosis: &Diagnosis) -> Option<Proposal> {
        let own = scenario_of(finding)?;
        let is_load = matches!(finding.kind, FindingKind::Slow | FindingKind::Imbalance);
        let (mut text, mut gain_range_ns) = (&*finding.text, finding.gain_range_ns);
        let (kind, cure, assumes, scenario) = match cure(finding, diagnosis) {
            // Its scenario mends the finding that hides it too.
            Some(_) if finding.behind.is_some() => return None,
            Some((kind, cure, assumes)) => (kind, cure, assumes, own),
            None if is_load => {
                let balance = match own.balance.is_empty() {
                    true => self.balance(finding, diagnosis)?,
                    false => own.balance,
                };
                // A balance also evens out the scatter from step to step, which a fixed decomposition does not.
                let fixed_ns = finding.gain_ns - finding.kept_ns.unwrap_or_default();
                gain_range_ns = Some([fixed_ns.max(Nanos::ZERO); 2]);
                text = text.split("; if that is more work").next().unwrap_or(text);
                (
                    AdviceKind::Balance,
                    format!(
                        "Share the work{} evenly, by weighting the decomposition by cost or by giving the heavy part more ranks",
                        named(uneven_paths(finding).into_iter())
                    ),
                    "The work can be divided anew in each step, and no message changes. A fixed decomposition \
                     leaves the scatter from step to step, and may gain less.",
                    Scenario { balance, ..Scenario::default() },
                )
            }
            None => return None,
        };
        let paths = [&finding.sampled_call_path, &finding.call_path];
        Some(Proposal {
            kind,
            change: format!("{cure}. In the recording, {text}."),
            assumes: assumes.to_owned(),
            gain_range_ns,
            scenarios: vec![scenario],
            call_paths: paths
                .into_iter()
                .find(|path| !path.is_empty())
                .cloned()
                .into_iter()
                .collect(),
        })
    }

    pub fn finding_proposals(&self, diagnosis: &Diagnosis) -> Proposals {
        let (paying_ns, mut proposals) = (self.paying_ns(), Proposals::default());
        let mut left = Vec::new();
        for finding in diagnosis.findings.iter().filter(|own| own.gain_ns >= paying_ns) {
            match self.proposal(finding, diagnosis) {
                Some(new) if proposals.all.iter().any(|own| own.scenarios == new.scenarios) => {}
                Some(new) if proposals.all.len() < MOST_TRIED => proposals.all.push(new),
                None if finding.kind != FindingKind::Bottleneck && !finding.kind.is_fault() => {}
                _ => left.push(&finding.text),
            }
        }
        proposals.notes.extend(left.first().map(|text| {
            format!(
                "`diagnose` has {}, with no change tried. The largest: {text}.",
                counted(left.len() as u64, "more finding")
            )
        }));
        let hang = diagnosis.hang.iter().map(|_| "The job hung, and `diagnose` says where.".into());
        proposals.notes.extend(hang);
        proposals
    }
}

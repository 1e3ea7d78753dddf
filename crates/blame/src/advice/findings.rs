//! What to do about the findings of `diagnose`. A fault is mended, but work is only shared.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use itertools::Itertools;
use ripplecast_sim::{Clause, Scenario};
use ripplecast_tile::Phase;
use ripplecast_trace::words::{counted, time};
use ripplecast_trace::{CallSite, Nanos, RankId, Step};

use super::{Proposal, Proposals, SteadyLoads, clause, holds, listed, name_of, named};
use crate::Summary;
use crate::answer::{AdviceKind, Diagnosis, Finding, FindingKind, OffCpuCause, TimeSpent};

const MOST_TRIED: usize = 4;
/// A run takes no more balances.
const MOST_REGIONS: usize = 8;
const NAMED_HOSTS: usize = 4;
/// A gain is that of a fixed decomposition if it is over that by no more than one part in so many.
const FIXED_PARTS: i64 = 4;

fn members(runs: &[[u32; 2]]) -> impl Iterator<Item = u32> {
    runs.iter().flat_map(|&[first, last]| first..=last)
}

fn scenario_of(finding: &Finding) -> Option<Scenario> {
    let flags = finding.scenario.iter().tuples().map(|(flag, text)| (&flag[2..], text.as_str()));
    let mut scenario = Scenario::default();
    scenario.add_flags(flags).ok().map(|()| scenario)
}

fn call_paths(finding: &Finding) -> Vec<Vec<CallSite>> {
    let paths = [&finding.sampled_call_path, &finding.call_path];
    paths.into_iter().find(|path| !path.is_empty()).cloned().into_iter().collect()
}

/// The regions in which a finding's ranks compute longer, the costliest first. Empty stands for all their work.
fn uneven_paths(finding: &Finding, own: &Scenario) -> Vec<String> {
    if let Some(path) = finding.region_path.as_ref().filter(|_| own.balance.is_empty()) {
        return vec![path.clone()];
    }
    let computed = finding.evidence.iter().filter(|own| own.time == TimeSpent::Compute);
    let paths = computed.sorted_by_key(|own| Reverse(own.excess_ns)).map(|own| &own.region_path);
    let shortened =
        own.slow_compute.iter().chain(&own.balance).filter_map(|clause| clause.0.get("only"));
    paths.chain(shortened).unique().cloned().collect()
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
            "The job has that many cores, and its threads' work is as even as their times suggest, and takes as long side by side. \
             Work that shares memory gains less, and can even lose.",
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

/// The peers of a finding's ranks. None if it has them all: they can share their work only with ranks that have other work.
fn peers_to_share(finding: &Finding, diagnosis: &Diagnosis) -> Option<Vec<u32>> {
    let rank = finding.ranks.first()?.0;
    let peers =
        members(diagnosis.peers.iter().find(|runs| members(runs).contains(&rank))?).collect_vec();
    let has_all = peers.iter().all(|&rank| finding.ranks.binary_search(&RankId(rank)).is_ok());
    Some(peers).filter(|_| !has_all || !finding.evidence.is_empty() || is_balance(finding))
}

fn is_load(finding: &Finding) -> bool {
    matches!(finding.kind, FindingKind::Slow | FindingKind::Imbalance)
}

fn is_balance(finding: &Finding) -> bool {
    finding.scenario.iter().any(|word| word == "--balance")
}

impl Summary {
    /// The numbers of a group's steps that have stalls, while half of them remain.
    fn stalled_steps(&self, diagnosis: &Diagnosis, group: usize) -> BTreeSet<u32> {
        let steps = &self.plan.groups[group].steps;
        let stalls = diagnosis.findings.iter().filter(|other| {
            matches!(other.kind, FindingKind::Stall | FindingKind::Recurring)
                && other.group as usize == group
        });
        let mut stalled = BTreeSet::new();
        for own in stalls
            .map(|other| BTreeSet::from_iter(members(&other.steps)))
            .sorted_by_key(BTreeSet::len)
        {
            let both = &stalled | &own;
            stalled = if 2 * both.len() <= steps.len() { both } else { stalled };
        }
        stalled
    }

    /// Those that no balance takes, ascending.
    pub fn stalled_phases(&self, diagnosis: &Diagnosis) -> Vec<Phase> {
        let each = self.plan.groups.iter().enumerate().flat_map(|(at, group)| {
            self.stalled_steps(diagnosis, at)
                .into_iter()
                .filter_map(|step| group.phase_of(Step(step)))
        });
        each.sorted().collect()
    }

    /// Takes the peers of a finding's ranks to their mean, in its regions. It leaves out the steps of stalls,
    /// which it would spread.
    fn balance(
        &self,
        finding: &Finding,
        paths: &[String],
        diagnosis: &Diagnosis,
    ) -> Option<Vec<Clause>> {
        finding.ranks.first()?;
        let peers = peers_to_share(finding, diagnosis);
        let is_of_roles = peers.is_none();
        let of_group =
            || self.plan.group_ranks(finding.group as usize).map(|rank| rank.0).collect();
        let peers = peers.unwrap_or_else(of_group);
        let steps = &self.plan.groups[finding.group as usize].steps;
        let stalled = self.stalled_steps(diagnosis, finding.group as usize);
        let kept = steps.iter().map(|step| step.0).filter(|step| !stalled.contains(step));
        let steps = Some(if stalled.is_empty() { "0..".to_owned() } else { listed(kept) });
        let is_all = peers.len() == self.plan.ranks() as usize;
        let ranks = (!is_all).then(|| listed(peers));
        let of = |paths: &[String]| {
            // A name is shorter than a path, and will do if it selects no other work.
            let is_alone = |name: &&str| {
                let selected = self.plan.regions.iter().filter(|own| holds(name, &own.path));
                !name.is_empty() && selected.count() == 1
            };
            let (region, only) = match paths {
                [] => (None, None),
                [path] => match Some(name_of(path)).filter(is_alone) {
                    Some(name) => (Some(name.to_owned()), None),
                    None => (None, Some(path.clone())),
                },
                _ => (None, Some(Clause::list(paths))),
            };
            clause([
                ("region", region),
                ("only", only),
                ("rank", ranks.clone()),
                ("step", steps.clone()),
            ])
        };
        if is_of_roles || paths.iter().all(String::is_empty) {
            return Some(vec![of(&[])]);
        }
        // The last clause takes all that are left. One for all the work would make the even regions uneven.
        let (single, rest) = paths.split_at((paths.len() - 1).min(MOST_REGIONS - 1));
        Some(single.chunks(1).chain([rest]).map(of).collect())
    }

    /// Its run shares the work anew in each step. Fixed weights are proposed only if they gain about as much.
    fn sharing(
        &self,
        finding: &Finding,
        own: Scenario,
        (diagnosis, loads): (&Diagnosis, &SteadyLoads),
    ) -> Option<Proposal> {
        let paths = uneven_paths(finding, &own);
        let balance = match own.balance.is_empty() {
            true => self.balance(finding, &paths, diagnosis)?,
            false => own.balance,
        };
        let place = named(paths.iter().map(String::as_str));
        let text = finding.text.split("; if that is more work").next().unwrap_or_default();
        let fixed_ns = peers_to_share(finding, diagnosis)
            .and_then(|peers| loads.excess_ns(&self.plan, RankId(peers[0]), &paths));
        let shared_ns = (finding.gain_ns - finding.kept_ns.unwrap_or_default()).max(Nanos::ZERO);
        let fixed = Proposal {
            kind: AdviceKind::Balance,
            change: format!(
                "Share the work{place} evenly, by weighting the decomposition by cost or by giving the heavy \
                 part more ranks. In the recording, {text}."
            ),
            assumes: "The work can be divided at will, and no message changes.".to_owned(),
            scenarios: vec![Scenario { balance, ..Scenario::default() }],
            call_paths: call_paths(finding),
            gain_range_ns: Some([
                shared_ns.min(fixed_ns.map_or(shared_ns, |ends| ends[0])),
                shared_ns,
            ]),
            beyond: None,
        };
        let about = |ns: Nanos| Nanos(ns.0 + ns.0 / FIXED_PARTS);
        let beyond = fixed_ns.map(|[steady_ns, most_ns]| {
            let anew = |weights: String| Proposal {
                change: format!(
                    "Share the work{place} anew in each step, by dynamic load balancing or work stealing. \
                     {weights}. In the recording, {text}."
                ),
                assumes: "The work can be moved between ranks within a step at no cost, and no message changes."
                    .to_owned(),
                gain_range_ns: None,
                ..fixed.clone()
            };
            let moving = anew(format!("Evening out the ranks' totals by fixed weights gains about {}, or more if the load keeps to a few ranks that they can relieve", time(most_ns)));
            let varying = anew("The load varies on the same ranks, so try fixed weights first, which may gain as much".to_owned());
            let varying = Proposal { beyond: Some((about(most_ns), moving.into())), ..varying };
            (about(steady_ns), varying.into())
        });
        Some(Proposal { beyond, ..fixed })
    }

    fn proposal(
        &self,
        finding: &Finding,
        diagnosis: &Diagnosis,
        loads: &SteadyLoads,
    ) -> Option<Proposal> {
        let own = scenario_of(finding)?;
        match cure(finding, diagnosis) {
            // Its scenario mends the finding that hides it too.
            Some(_) if finding.behind.is_some() => None,
            Some((kind, cure, assumes)) => Some(Proposal {
                kind,
                change: format!("{cure}. In the recording, {}.", finding.text),
                assumes: assumes.to_owned(),
                scenarios: vec![own],
                call_paths: call_paths(finding),
                gain_range_ns: finding.gain_range_ns,
                beyond: None,
            }),
            None if is_load(finding) => self.sharing(finding, own, (diagnosis, loads)),
            None => None,
        }
    }

    /// Whether its [proposals](Self::finding_proposals) read the loads.
    pub fn needs_loads(&self, diagnosis: &Diagnosis) -> bool {
        let paying_ns = self.paying_ns();
        diagnosis.findings.iter().any(|own| is_load(own) && own.gain_ns >= paying_ns)
    }

    pub fn finding_proposals(&self, diagnosis: &Diagnosis, loads: &SteadyLoads) -> Proposals {
        let (paying_ns, mut proposals) = (self.paying_ns(), Proposals::default());
        let mut left = Vec::new();
        for finding in diagnosis.findings.iter().filter(|own| own.gain_ns >= paying_ns) {
            match self.proposal(finding, diagnosis, loads) {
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

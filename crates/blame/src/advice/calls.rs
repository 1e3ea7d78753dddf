//! Changes to a job's calls and to its placement, chosen by the time that each could save.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use itertools::Itertools;
use ripplecast_sim::{Clause, Scenario};
use ripplecast_tile::GraphPlan;
use ripplecast_trace::words::{count, counted, shorten};
use ripplecast_trace::{Collective, Op};

use super::sites::{Kind, Site, Sites};
use super::{NAMED_REGIONS, PAYING_PARTS, Proposal, Proposals, clause, holds, name_of, named};
use crate::answer::AdviceKind;
use crate::{Result, Run};

const MOST_TRIED: usize = 6;
/// With so many in a step, sums and exchanges are those of a solver's iterations.
const ITERATIONS: u64 = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Change {
    Overlap,
    DropAll,
    Keep(u32),
    Merge(u32),
}

/// The calls of one kind that one edit of the source would change.
struct Place<'a> {
    kind: Kind,
    /// What `region=` takes: a name, or a name with its callers. Empty for the whole job.
    region: &'a str,
    /// Whether that region also has collectives, and calls of this kind that belong to other places.
    has_collectives: bool,
    has_others: bool,
    /// The costliest first.
    sites: Vec<(&'a str, &'a Site)>,
}

/// The shortest end of a path that none of the `others` has.
fn telling_end<'a>(path: &'a str, others: &[(&str, &Site)]) -> &'a str {
    let starts = path.rmatch_indices('/').map(|(at, _)| at + 1);
    let is_shared = |end: &str| others.iter().any(|(other, _)| other.ends_with(&format!("/{end}")));
    starts.map(|at| &path[at..]).find(|end| !is_shared(end)).unwrap_or(path)
}

/// Barriers are taken together. Other calls go by their function, with its caller if one has most of its time.
fn places<'a>(sites: &'a Sites<'a>) -> impl Iterator<Item = Place<'a>> {
    let mut by_name = BTreeMap::<_, Vec<_>>::new();
    for (&(kind, path), site) in &sites.all {
        let name = if kind == Kind::Collective(Collective::Barrier) { "" } else { name_of(path) };
        by_name.entry((kind, name)).or_default().push((path, site));
    }
    let all = &sites.all;
    by_name.into_iter().map(move |((kind, mut region), mut sites)| {
        sites.sort_by_key(|(_, site)| Reverse(site.ns));
        let others_ns: i64 = sites[1..].iter().map(|(_, site)| site.ns).sum();
        if !region.is_empty() && sites[0].1.ns > 2 * others_ns {
            region = telling_end(sites[0].0, &sites[1..]);
            sites.truncate(1);
        }
        let is_listed = |path: &str| sites.iter().any(|own| own.0 == path);
        let inside = all.keys().filter(|(_, path)| holds(region, path));
        let has_collectives = inside.clone().any(|&(other, _)| other != Kind::Exchange);
        let has_others = inside.clone().any(|&(other, path)| other == kind && !is_listed(path));
        Place { kind, region, has_collectives, has_others, sites }
    })
}

impl Place<'_> {
    fn sum(&self, ns: impl Fn(&Site) -> i64) -> i64 {
        self.sites.iter().map(|(_, site)| ns(site)).sum()
    }

    /// How often a rank is here in a step.
    fn in_a_step(&self) -> u64 {
        let each = self.sites.iter().map(|(_, site)| site.count as f64 / site.series as f64);
        each.sum::<f64>().round() as u64
    }

    /// Each with about the time that it could take off all ranks together.
    fn changes(&self) -> Vec<(Change, i64)> {
        use Collective::*;
        let (ns, count) = (self.sum(|site| site.ns), self.in_a_step());
        let overlap = (Change::Overlap, self.sum(|site| site.hidable_ns));
        let saved = |ns: i64, every: u32| ns - ns / i64::from(every);
        match self.kind {
            Kind::Collective(Barrier) => vec![(Change::DropAll, ns)],
            Kind::Collective(Sync) => Vec::new(),
            Kind::Collective(Allreduce | Reduce) if count > 1 => {
                let keep = if count >= ITERATIONS { 10 } else { 2 };
                vec![overlap, (Change::Keep(keep), saved(ns, keep))]
            }
            Kind::Exchange if count > 1 => {
                let every = if count >= ITERATIONS { 4 } else { 2 };
                vec![overlap, (Change::Merge(every), saved(self.sum(|site| site.own_ns), every))]
            }
            _ => vec![overlap],
        }
    }

    /// Such as " in sum, called from cg".
    fn in_words(&self) -> String {
        if !self.region.is_empty() {
            return format!(" in {}", self.region.rsplit('/').map(shorten).join(", called from "));
        }
        named(self.sites.iter().map(|(path, _)| *path))
    }

    /// What to do, and what that assumes.
    fn words(&self, change: Change, has_steps: bool) -> (AdviceKind, String, &'static str) {
        let (place, word) = (self.in_words(), self.call().unwrap_or_default());
        let call = word.get(..1).map(|first| format!("MPI_{}{}", first.to_uppercase(), &word[1..]));
        let (call, span) = (call.unwrap_or_default(), if has_steps { "a step" } else { "in all" });
        let place = format!("{place} ({} {span})", count(self.in_a_step()));
        match change {
            Change::Overlap if self.kind == Kind::Exchange => (
                AdviceKind::Overlap,
                format!(
                    "Overlap the exchanges{place} with the compute that follows: post them with MPI_Irecv \
                     and MPI_Isend, do the work that needs no message, and only then wait."
                ),
                "All the compute up to the next MPI call needs none of the messages. If only a part is \
                 independent, such as the interior points, add `share=` to the flag.",
            ),
            Change::Overlap => (
                AdviceKind::Overlap,
                format!(
                    "Replace {call}{place} with MPI_I{word}, and wait for it after the compute that follows."
                ),
                "All the compute up to the next MPI call does not need the result. A solver needs \
                 a pipelined method for that, whose extra work is not counted.",
            ),
            Change::DropAll => (
                AdviceKind::Drop,
                format!("Remove the calls of {call}{place}."),
                "The barriers order nothing that the job needs, such as files or shared memory. \
                 Timers that rely on them will then include waiting.",
            ),
            Change::Keep(2) => (
                AdviceKind::Drop,
                format!(
                    "Make half as many calls of {call}{place}: pack two reductions into one call."
                ),
                "The first result of each pair is not needed before the second, and the longer call costs no more.",
            ),
            Change::Keep(keep) => (
                AdviceKind::Drop,
                format!(
                    "Make only every {keep}th call of {call}{place}: test for convergence less often, or \
                     use a solver with fewer inner products, such as a Chebyshev iteration."
                ),
                "The job does the same work without the other sums. A solver that needs more iterations gains less.",
            ),
            Change::Merge(every) => (
                AdviceKind::Merge,
                format!(
                    "Merge every {every} exchanges{place} into one: pack several fields into one message, \
                     or exchange a wider halo less often."
                ),
                "The work between the merged exchanges needs none of their data, and takes as long as \
                 before. A wider halo adds work that is not counted.",
            ),
        }
    }

    fn call(&self) -> Option<&'static str> {
        match self.kind {
            Kind::Collective(kind) => Some(Op::Collective(kind).word()),
            Kind::Exchange => None,
        }
    }

    fn scenario(&self, plan: &GraphPlan, change: Change, steps: Option<&str>) -> Scenario {
        // An overlap that names no call would take the region's collectives too.
        let calls = self.sites.iter().flat_map(|(_, site)| &site.calls);
        let ops = calls.clone().map(|call| call.0).sorted().dedup();
        let paths = calls.map(|call| plan.regions[call.1.index()].path.clone()).sorted().dedup();
        let only = self.has_others.then(|| Clause::list(&paths.collect_vec()));
        let names_calls =
            self.call().is_some() || self.has_collectives && change == Change::Overlap;
        let call = names_calls.then(|| ops.map(|op| op.word()).join(","));
        let [keep, every] = match change {
            Change::Keep(keep) => [Some(keep), None],
            Change::Merge(every) => [None, Some(every)],
            _ => [None; 2],
        };
        let own = vec![clause([
            (
                "region",
                Some(self.region.to_owned()).filter(|name| !name.is_empty() && only.is_none()),
            ),
            ("only", only),
            ("call", call),
            ("step", steps.map(str::to_owned)),
            ("keep", keep.map(|keep| keep.to_string())),
            ("every", every.map(|every| every.to_string())),
        ])];
        match change {
            Change::Overlap => Scenario { overlap: own, ..Scenario::default() },
            Change::DropAll | Change::Keep(_) => Scenario { drop: own, ..Scenario::default() },
            Change::Merge(_) => Scenario { merge: own, ..Scenario::default() },
        }
    }
}

fn placement() -> Proposal {
    let place = vec![clause([("order", Some("best".to_owned()))])];
    Proposal {
        kind: AdviceKind::Place,
        change: "Launch the ranks in another order on the same nodes, so that those which exchange most \
                 share a node. `ripplecast export RUN --format hostfile` writes the order, for \
                 SLURM_HOSTFILE and `srun --distribution=arbitrary`."
            .to_owned(),
        assumes: "Compute takes as long as it did, whichever ranks share a node's memory and network card."
            .to_owned(),
        scenarios: vec![Scenario { place, ..Scenario::default() }],
        call_paths: Vec::new(),
        gain_range_ns: None,
    }
}

impl Run {
    /// The changes to its calls and its placement that could save most.
    pub fn call_proposals(&self) -> Result<Proposals> {
        let (plan, sites) = (&self.summary.plan, self.sites()?);
        let places = places(&sites).collect_vec();
        // The critical path may have more of a place's time than the mean rank does.
        let could_pay = |ns: i64| ns > 0 && 2 * ns * PAYING_PARTS >= sites.total_ns;
        let each = places.iter().flat_map(|place| {
            place.changes().into_iter().map(move |(change, ns)| (ns, place, change))
        });
        let promising = each.filter(|own| could_pay(own.0)).sorted_by_key(|own| Reverse(own.0));
        let mut proposals = Proposals::default();
        if promising.len() > MOST_TRIED {
            proposals.notes.push(format!(
                "Of {} to calls that might pay, only the {MOST_TRIED} with the most time at stake were tried.",
                counted(promising.len() as u64, "change")
            ));
        }
        let has_steps = !plan.main_group().steps.is_empty();
        for (_, place, change) in promising.take(MOST_TRIED) {
            let (kind, words, assumes) = place.words(change, has_steps);
            // A call that only some of its ranks make within a step cannot be changed in the steps alone.
            let steps = has_steps.then_some(Some("0..")).into_iter().chain([None]);
            let examples = place.sites.iter().filter_map(|(_, site)| site.examples.as_ref());
            proposals.all.push(Proposal {
                kind,
                change: words,
                assumes: assumes.to_owned(),
                scenarios: steps.map(|steps| place.scenario(plan, change, steps)).collect(),
                call_paths: self.costliest_paths(examples.take(NAMED_REGIONS))?,
                gain_range_ns: None,
            });
        }
        if (2..plan.ranks() as usize).contains(&plan.nodes.len()) && could_pay(sites.off_node_ns) {
            proposals.all.push(placement());
        }
        proposals.notes.extend((!sites.is_whole).then(|| {
            "The calls to change were chosen from the middle of the run. Each gain is from a replay of all of it."
                .to_owned()
        }));
        Ok(proposals)
    }
}

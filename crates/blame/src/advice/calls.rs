//! Changes to a job's calls and to its placement, chosen by the time that each could save.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use ripplecast_sim::{Clause, Scenario};
use ripplecast_tile::{GraphPlan, Phase};
use ripplecast_trace::Collective;
use ripplecast_trace::words::{counted, shorten};

use super::counts::{Counts, Fewer, Scope, Selected};
use super::sites::{Kind, Site, Sites};
use super::{
    NAMED_REGIONS, PAYING_PARTS, Proposal, Proposals, clause, holds, listed, name_of, named,
};
use crate::answer::AdviceKind;
use crate::{Result, Run};

const MOST_TRIED: usize = 6;
/// A packed call is replayed as longer if its bytes add this share to it.
const LEAST_GROWTH: f64 = 0.005;

/// What a line's words, its flags and the time at stake all follow from.
#[derive(Clone, PartialEq)]
enum Change {
    Overlap,
    DropAll,
    Fewer(Fewer, Scope),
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
    counts: Counts,
    /// The own time of the other collectives that its region or its paths select.
    beside_ns: i64,
}

/// The shortest end of a path that none of the `others` has.
fn telling_end<'a>(path: &'a str, others: &[(&str, &Site)]) -> &'a str {
    let starts = path.rmatch_indices('/').map(|(at, _)| at + 1);
    let is_shared = |end: &str| others.iter().any(|(other, _)| other.ends_with(&format!("/{end}")));
    starts.map(|at| &path[at..]).find(|end| !is_shared(end)).unwrap_or(path)
}

/// Barriers are taken together. Other calls go by their function, with its caller if one has most of its time.
fn places<'a>(sites: &'a Sites<'a>, steps: &BTreeSet<Phase>) -> impl Iterator<Item = Place<'a>> {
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
        let is_beside = |&(other, path): &(Kind, &str)| {
            ![kind, Kind::Exchange].contains(&other) && (!has_others || is_listed(path))
        };
        let beside_ns = inside.filter(|key| is_beside(key)).map(|key| all[key].own_ns).sum();
        let counts = Counts::new(sites.iter().map(|own| own.1), steps);
        Place { kind, region, has_collectives, has_others, sites, counts, beside_ns }
    })
}

impl Place<'_> {
    fn sum(&self, ns: impl Fn(&Site) -> i64) -> i64 {
        self.sites.iter().map(|(_, site)| ns(site)).sum()
    }

    /// The share of its collectives' own time that their bytes take.
    fn share_of_bytes(&self) -> f64 {
        let fitted_ns = self.sum(|site| site.fitted_ns).max(1);
        (self.sum(|site| site.bytes_ns) as f64 / fitted_ns as f64).clamp(0., 1.)
    }

    /// Each with about the time that it could take off all ranks together.
    fn changes(&self, has_all_steps: bool) -> Vec<(Change, i64)> {
        use Collective::*;
        let (ns, own_ns) = (self.sum(|site| site.ns), self.sum(|site| site.own_ns));
        let saved = |ns: i64, every: u32| ns - ns / i64::from(every);
        let fewer = match self.kind {
            Kind::Collective(Barrier) => return vec![(Change::DropAll, ns)],
            Kind::Collective(Sync) => return Vec::new(),
            Kind::Collective(Allreduce | Reduce) => {
                let each = self.counts.fewer(has_all_steps).into_iter().map(|(fewer, scope)| {
                    let saved_ns = match fewer {
                        Fewer::Pack(size) => {
                            saved(ns - (own_ns as f64 * self.share_of_bytes()) as i64, size)
                        }
                        Fewer::Keep(keep) => saved(ns, keep),
                    };
                    (Change::Fewer(fewer, scope), saved_ns)
                });
                each.collect()
            }
            Kind::Exchange => Vec::from_iter(
                self.counts.to_merge().map(|every| (Change::Merge(every), saved(own_ns, every))),
            ),
            Kind::Collective(_) => Vec::new(),
        };
        [(Change::Overlap, self.sum(|site| site.hidable_ns))].into_iter().chain(fewer).collect()
    }

    /// Such as " in sum, called from cg".
    fn in_words(&self) -> String {
        if !self.region.is_empty() {
            return format!(" in {}", self.region.rsplit('/').map(shorten).join(", called from "));
        }
        named(self.sites.iter().map(|(path, _)| *path))
    }

    /// What to do, and what that assumes.
    fn words(
        &self,
        change: &Change,
        often: &str,
        may_have_messages: bool,
    ) -> (AdviceKind, String, &'static str) {
        let (place, calls) = (format!("{} ({often})", self.in_words()), self.calls());
        let whose = match change {
            Change::Fewer(fewer, scope) => scope.in_words(fewer.size()),
            _ => String::new(),
        };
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
                    "Make the {calls}{place} non-blocking: call their MPI_I form, and wait after the compute that follows."
                ),
                "All the compute up to the next MPI call does not need the result. A solver needs \
                 a pipelined method for that, whose extra work is not counted.",
            ),
            // A trace has each message's sender and tag, and not what its receive asked for.
            Change::DropAll if may_have_messages => (
                AdviceKind::Drop,
                format!(
                    "Remove the {calls}{place}, unless the job uses MPI_ANY_SOURCE, MPI_ANY_TAG or MPI_Rsend, \
                     which the trace does not show."
                ),
                "The barriers order nothing that the job needs, such as files, shared memory or messages. Without \
                 them a wildcard receive can silently match a later step's message. Timers that rely on them will include waiting.",
            ),
            Change::DropAll => (
                AdviceKind::Drop,
                format!("Remove the {calls}{place}."),
                "The barriers order nothing that the job needs, such as files or shared memory. \
                 Timers that rely on them will then include waiting.",
            ),
            Change::Fewer(Fewer::Pack(size), scope) => (
                AdviceKind::Drop,
                format!(
                    "Make fewer {calls}{place}{whose}: pack {} in a row into one call{}.",
                    if *size == 2 { "two".to_owned() } else { size.to_string() },
                    if scope.has_rests {
                        ", and any that a step has left over into its last"
                    } else {
                        ""
                    }
                ),
                "No result is needed before the last of those that are packed. The packed call takes longer by \
                 the share that the trace's network needs for its bytes.",
            ),
            Change::Fewer(Fewer::Keep(keep), _) => (
                AdviceKind::Drop,
                format!(
                    "In each step, make only one in {keep} of the {calls}{place}{whose}: test for convergence less \
                     often, or use a solver with fewer inner products, such as a Chebyshev iteration."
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

    /// A trace keeps only a collective's kind, which may be that of several functions.
    fn calls(&self) -> &'static str {
        use Collective::*;
        match self.kind {
            Kind::Exchange => "exchanges",
            Kind::Collective(Barrier) => "calls of MPI_Barrier",
            Kind::Collective(Bcast) => "broadcasts",
            Kind::Collective(Reduce) => "reductions to a root",
            Kind::Collective(Allreduce) => "reductions",
            Kind::Collective(Gather) => "gathers",
            Kind::Collective(Scatter) => "scatters",
            Kind::Collective(Allgather) => "all-gathers",
            Kind::Collective(Alltoall) => "all-to-alls",
            Kind::Collective(Scan) => "scans",
            Kind::Collective(Sync) => "collectives",
        }
    }

    /// The share by which the collectives that are left take longer, once so many carry the bytes of all.
    fn growth(&self, size: u32, scope: &Scope) -> f64 {
        let own_ns = self.sum(|site| site.own_ns) as f64;
        let kept_ns = own_ns * scope.share_selected / f64::from(size);
        let beside_ns = own_ns * (1. - scope.share_selected) + self.beside_ns as f64;
        let added_ns = kept_ns * self.share_of_bytes() * f64::from(size - 1);
        added_ns / (kept_ns + beside_ns).max(1.)
    }

    fn scenario(&self, plan: &GraphPlan, change: &Change, steps: Option<&str>) -> Scenario {
        // An overlap that names no call would take the region's collectives too.
        let calls = self.sites.iter().flat_map(|(_, site)| &site.calls);
        let ops = calls.clone().map(|call| call.0).sorted().dedup();
        let paths = calls.map(|call| plan.regions[call.1.index()].path.clone()).sorted().dedup();
        let only = self.has_others.then(|| Clause::list(&paths.collect_vec()));
        let names_calls =
            self.kind != Kind::Exchange || self.has_collectives && *change == Change::Overlap;
        let call = names_calls.then(|| ops.map(|op| op.word()).join(","));
        let scope = if let Change::Fewer(_, scope) = change { Some(scope) } else { None };
        let ranks = scope.and_then(|scope| scope.ranks.as_ref());
        let with = |phases: Option<&BTreeSet<Phase>>, more: Clause| {
            let some_steps = phases.map(|phases| {
                let steps = phases.iter().filter_map(|&phase| Some(plan.step_of(phase)?.0));
                listed(steps.sorted().dedup())
            });
            let region =
                Some(self.region.to_owned()).filter(|name| !name.is_empty() && only.is_none());
            let selector = clause([
                ("region", region),
                ("only", only.clone()),
                ("rank", ranks.map(|ranks| listed(ranks.iter().map(|rank| rank.0)))),
                ("step", some_steps.or(steps.map(str::to_owned))),
            ]);
            Clause(selector.0.into_iter().chain(more.0).collect())
        };
        let all = [Selected::default()];
        let own = |key, count: Option<u32>| {
            let flag = |Selected { comms, phases }: &Selected| {
                let settings = clause([
                    ("call", call.clone()),
                    ("comm", comms.as_ref().map(|comms| comms.iter().join(","))),
                    (key, count.map(|count| count.to_string())),
                ]);
                with(phases.as_ref(), settings)
            };
            scope.map_or(&all[..], |scope| &scope.flags).iter().map(flag).collect()
        };
        let none = Scenario::default();
        match *change {
            Change::Overlap => Scenario { overlap: own("share", None), ..none },
            Change::DropAll => Scenario { drop: own("keep", None), ..none },
            Change::Fewer(Fewer::Keep(keep), _) => {
                Scenario { drop: own("keep", Some(keep)), ..none }
            }
            Change::Fewer(Fewer::Pack(size), ref scope) => {
                let growth =
                    Some(self.growth(size, scope)).filter(|&growth| growth >= LEAST_GROWTH);
                let longer = growth.map(|growth| {
                    let by = format!("{:.1}%", 100. * growth);
                    with(
                        scope.phases().as_ref(),
                        clause([("kind", Some("collective".to_owned())), ("by", Some(by))]),
                    )
                });
                Scenario {
                    drop: own("keep", Some(size)),
                    slow_comm: Vec::from_iter(longer),
                    ..none
                }
            }
            Change::Merge(every) => Scenario { merge: own("every", Some(every)), ..none },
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
        beyond: None,
    }
}

impl Run {
    /// The changes to its calls and its placement that could save most.
    pub fn call_proposals(&self) -> Result<Proposals> {
        let (plan, sites) = (&self.summary.plan, self.sites()?);
        let whole = self.summary.surveyed_steps();
        let places = places(&sites, &whole).collect_vec();
        let has_steps = !plan.main_group().steps.is_empty();
        let all_steps = plan.all_phases().filter(|&phase| plan.step_of(phase).is_some()).count();
        let has_all_steps = has_steps && whole.len() == all_steps;
        // The critical path may have more of a place's time than the mean rank does.
        let could_pay = |ns: i64| ns > 0 && 2 * ns * PAYING_PARTS >= sites.total_ns;
        let each = places.iter().flat_map(|place| {
            place.changes(has_all_steps).into_iter().map(move |(change, ns)| (ns, place, change))
        });
        let promising = each.filter(|own| could_pay(own.0)).sorted_by_key(|own| Reverse(own.0));
        let mut proposals = Proposals::default();
        if promising.len() > MOST_TRIED {
            proposals.notes.push(format!(
                "Of {} to calls that might pay, only the {MOST_TRIED} with the most time at stake were tried.",
                counted(promising.len() as u64, "change")
            ));
        }
        for (_, place, change) in promising.take(MOST_TRIED) {
            let (kind, words, assumes) = place.words(
                &change,
                &place.counts.in_words(&self.summary, &whole),
                sites.may_have_messages,
            );
            // A call that only some of its ranks make within a step cannot be changed in the steps alone.
            let steps = has_steps.then_some(Some("0..")).into_iter().chain([None]);
            let examples = place.sites.iter().filter_map(|(_, site)| site.examples.as_ref());
            proposals.all.push(Proposal {
                kind,
                change: words,
                assumes: assumes.to_owned(),
                scenarios: steps
                    .map(|steps| place.scenario(plan, &change, steps))
                    .dedup()
                    .collect(),
                call_paths: self.costliest_paths(examples.take(NAMED_REGIONS))?,
                gain_range_ns: None,
                beyond: None,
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

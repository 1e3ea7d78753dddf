//! `nodes`: adds up what hosts cost many jobs, and decides which to exclude.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use itertools::Itertools;
use ripplecast_trace::Nanos;
use ripplecast_trace::words::{count, counted, time};
use ripplecast_wire::{HostHarm, HurtJob, Nodes};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::hosts::{Family, Hurt, JobHosts, Place};

const WORST_JOBS: usize = 5;
/// In one fleet of twenty in which delays strike hosts at random, one host is excluded.
const FALSE_ALARMS: f64 = 0.05;
/// A host counts as mended once its clean jobs in a row are less likely than this at its earlier rate.
const RELAPSE: f64 = 0.01;

#[derive(Clone, Copy)]
struct Incident<'a> {
    /// The job's place in time.
    job: u32,
    trace: &'a str,
    hurt: Hurt<'a>,
}

/// Jobs, taken in from the oldest to the newest.
#[derive(Default)]
pub struct HostTally<'a> {
    jobs: u32,
    /// Where each job's ranges of hosts begin and end: the host's number, the job, and whether it begins.
    edges: FxHashMap<Family<'a>, Vec<(u32, u32, bool)>>,
    incidents: FxHashMap<&'a str, Vec<Incident<'a>>>,
}

/// How many jobs a host had in all, and since the last that it hurt.
#[derive(Clone, Copy)]
struct Seen {
    jobs: u32,
    clean_jobs: u32,
}

/// The chance of at least `least` successes in so many trials.
fn binomial_tail(least: u32, trials: u32, rate: f64) -> f64 {
    if f64::from(least) <= rate * f64::from(trials) {
        return 1.;
    }
    let log_factorial = |number: u32| libm::lgamma(f64::from(number) + 1.);
    let chance = |hits: u32| {
        let ways = log_factorial(trials) - log_factorial(hits) - log_factorial(trials - hits);
        let misses = f64::from(trials - hits) * libm::log1p(-rate);
        libm::exp(ways + f64::from(hits) * libm::log(rate) + misses)
    };
    (least..=trials).map(chance).take_while(|&chance| chance > f64::EPSILON).sum()
}

impl<'a> HostTally<'a> {
    pub fn add(&mut self, trace: &'a str, hosts: JobHosts<'a>) {
        let job = self.jobs;
        for list in hosts.seen {
            let (edges, mut end) = (self.edges.entry(list.family).or_default(), 0);
            for [skipped, count] in list.ranges {
                end += skipped + count;
                edges.extend([(end - count, job, true), (end, job, false)]);
            }
        }
        for hurt in hosts.hurt {
            self.incidents.entry(hurt.host).or_default().push(Incident { job, trace, hurt });
        }
        self.jobs += 1;
    }

    /// Sweeps over each family's numbers, with a bit for each job that has the host.
    fn seen(&mut self) -> BTreeMap<String, Seen> {
        let mut all = BTreeMap::new();
        let (mut bits, mut jobs) = (vec![0u64; self.jobs as usize / 64 + 1], 0);
        for (family, edges) in &mut self.edges {
            edges.sort_unstable_by_key(|edge| edge.0);
            for (at, &(number, job, begins)) in edges.iter().enumerate() {
                bits[job as usize / 64] ^= 1 << (job % 64);
                jobs = if begins { jobs + 1 } else { jobs - 1 };
                let next = edges.get(at + 1).filter(|_| jobs > 0).map_or(number, |edge| edge.0);
                for host in (number..next).map(|number| family.host(number)) {
                    let last = self.incidents.get(&*host).and_then(|all| all.last());
                    let clean_jobs = last.map_or(jobs, |last| {
                        let later = &bits[last.job as usize / 64..];
                        let whole = later[1..].iter().map(|word| word.count_ones()).sum::<u32>();
                        (later[0] >> (last.job % 64) >> 1).count_ones() + whole
                    });
                    all.insert(host, Seen { jobs, clean_jobs });
                }
            }
        }
        all
    }

    /// The places that lose time whichever host has them: most of their losses were on other hosts than the
    /// one that had most.
    fn loads(&self) -> FxHashSet<Place<'a>> {
        let mut places = FxHashMap::<Place, [usize; 2]>::default();
        for incidents in self.incidents.values() {
            let unproven = incidents.iter().filter(|it| !it.hurt.is_sick);
            for (place, count) in unproven.map(|it| it.hurt.place).counts() {
                let [all, most] = places.entry(place).or_default();
                (*all, *most) = (*all + count, count.max(*most));
            }
        }
        places.into_iter().filter(|(_, [all, most])| 2 * most < *all).map(|it| it.0).collect()
    }

    pub fn finish(mut self) -> Nodes {
        let (seen, loads) = (self.seen(), self.loads());
        let fleet_jobs = seen.values().map(|seen| u64::from(seen.jobs)).sum::<u64>();
        let fleet_hurts = self.incidents.values().map(Vec::len).sum::<usize>();
        // Other bad hosts must not raise the rate that a host is held to, so each counts for what chance could do.
        let most_hurts = 1 + 3 * fleet_hurts / seen.len().max(1);
        let by_chance = |incidents: &[Incident]| incidents.len().min(most_hurts);
        let fleet_hurts = self.incidents.values().map(|all| by_chance(all)).sum::<usize>();
        let hosts = seen.len() as f64;
        let harm = |(host, seen): (String, Seen)| {
            let incidents = self.incidents.get(&*host).map_or(&[][..], Vec::as_slice);
            let others_rate = (fleet_hurts - by_chance(incidents)) as f64
                / (fleet_jobs - u64::from(seen.jobs)).max(1) as f64;
            let chance = hosts * binomial_tail(incidents.len() as u32, seen.jobs, others_rate);
            let verdict = (!incidents.is_empty()).then(|| verdict(incidents, seen, chance, &loads));
            let worst =
                incidents.iter().k_smallest_by_key(WORST_JOBS, |it| (-it.hurt.lost_ns, it.job));
            let job =
                |it: &Incident| HurtJob { trace: it.trace.into(), lost_ns: Nanos(it.hurt.lost_ns) };
            HostHarm {
                host,
                jobs_seen: seen.jobs,
                jobs_hurt: incidents.len() as u32,
                lost_ns: Nanos(
                    incidents.iter().fold(0, |ns, it| it.hurt.lost_ns.saturating_add(ns)),
                ),
                excluded: matches!(verdict, Some(Ok(_))),
                reason: verdict.map(|(Ok(reason) | Err(reason))| reason),
                worst_jobs: worst.map(job).collect(),
            }
        };
        let mut nodes = seen.into_iter().map(harm).collect_vec();
        nodes.sort_by_key(|node| Reverse((node.lost_ns, node.jobs_hurt)));
        let exclude = nodes.iter().filter(|it| it.excluded).map(|it| it.host.clone()).sorted();
        let (answer, exclude) = (answer(self.jobs, &nodes), exclude.collect());
        Nodes { answer, jobs: self.jobs, nodes, exclude, notes: Vec::new() }
    }
}

/// The reason to exclude a host, or not to.
fn verdict(
    incidents: &[Incident],
    seen: Seen,
    chance: f64,
    loads: &FxHashSet<Place>,
) -> Result<String, String> {
    let sick_jobs = incidents.iter().filter(|it| it.hurt.is_sick).count() as u64;
    let own = incidents.iter().filter(|it| it.hurt.is_sick || !loads.contains(&it.hurt.place));
    let places = own.map(|it| it.hurt.place.rank).unique().count();
    let rate = (incidents.len() + 1) as f64 / f64::from(seen.jobs - seen.clean_jobs + 2);
    if incidents.len() == 1 {
        Err("only one job".into())
    } else if libm::pow(1. - rate, seen.clean_jobs.into()) < RELAPSE {
        Err(format!("its last {} went well", counted(seen.clean_jobs, "job")))
    } else if sick_jobs < 2 && places < 2 {
        Err("it may only have held the ranks with more work".into())
    } else if chance > FALSE_ALARMS && 2 * sick_jobs <= seen.jobs.into() {
        Err("no more often than chance, given the other hosts".into())
    } else if sick_jobs >= 2 {
        Ok(format!("slower in all its work, or off its processors, in {} jobs", count(sick_jobs)))
    } else {
        Ok("it held up jobs whichever ranks it had".into())
    }
}

fn answer(jobs: u32, nodes: &[HostHarm]) -> String {
    let (jobs, hosts) = (counted(jobs, "job"), counted(nodes.len() as u64, "host"));
    match nodes.first().filter(|worst| worst.jobs_hurt > 0) {
        None => format!("In {jobs} on {hosts}, no host held up a job."),
        Some(worst) => format!(
            "In {jobs} on {hosts}, {} did most harm: it held up {} of its {}, by {} in all.",
            worst.host,
            count(worst.jobs_hurt),
            counted(worst.jobs_seen, "job"),
            time(worst.lost_ns)
        ),
    }
}

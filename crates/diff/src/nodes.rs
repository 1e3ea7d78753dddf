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
            let edges = list.numbers().flat_map(|it| [(it.start, job, true), (it.end, job, false)]);
            self.edges.entry(list.family).or_default().extend(edges);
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hosts::lists;

    /// A job's hosts, and the one that hurt it with its first rank and whether it was sick.
    type Job = (Vec<u32>, Option<(u32, u32, bool)>);

    fn tally(jobs: impl IntoIterator<Item = Job>) -> Nodes {
        let names = (0..2_048).map(|number| format!("n{number}")).collect_vec();
        let encode = |(hosts, hurt): Job| {
            let hurt = hurt.map(|(host, rank, is_sick)| {
                let place = Place { rank, region: "ice" };
                Hurt { host: &names[host as usize], lost_ns: 9, is_sick, place }
            });
            let seen = lists(hosts.iter().map(|&host| &*names[host as usize]));
            JobHosts { seen, hurt: Vec::from_iter(hurt) }.encode()
        };
        let (jobs, mut tally) = (jobs.into_iter().map(encode).collect_vec(), HostTally::default());
        jobs.iter().for_each(|job| tally.add("t", JobHosts::decode(job).unwrap()));
        tally.finish()
    }

    fn excluded(hurts: impl IntoIterator<Item = Option<(u32, u32, bool)>>) -> Vec<String> {
        tally(hurts.into_iter().map(|hurt| (Vec::from_iter(0..32), hurt))).exclude
    }

    #[test]
    fn every_host_is_counted_in_each_job_that_has_it() {
        let jobs = (1..90).map(|job| Vec::from_iter((0..120).filter(|host| host * host % job < 9)));
        let nodes = tally(jobs.clone().map(|hosts| (hosts, None))).nodes;
        assert_eq!(nodes.len(), 120);
        for node in nodes {
            let number = node.host[1..].parse().unwrap();
            assert_eq!(
                node.jobs_seen as usize,
                jobs.clone().filter(|it| it.contains(&number)).count()
            );
        }
    }

    #[test]
    fn a_host_is_excluded_if_the_fault_follows_it() {
        assert_eq!(excluded([Some((9, 36, false)), Some((9, 40, false))]), ["n9"]);
        assert_eq!(excluded([Some((9, 36, true)), None, Some((9, 36, true))]), ["n9"]);
    }

    #[test]
    fn one_job_or_the_same_load_excludes_nobody() {
        assert!(excluded([Some((9, 36, true))]).is_empty());
        assert!(excluded([Some((9, 36, false)); 5]).is_empty());
        // Two programs each have a heavy rank, and one host happens to get both.
        let hosts = [(9, 0), (1, 0), (2, 0), (9, 64), (3, 64), (4, 64)];
        assert!(excluded(hosts.map(|(host, rank)| Some((host, rank, false)))).is_empty());
    }

    #[test]
    fn chance_excludes_nobody_and_hides_no_bad_host() {
        let noise = (0..640).map(|job| Some((job * 7 % 32, job, false)));
        assert!(excluded(noise.clone()).is_empty());
        let bad = (0..640).map(|job| (job % 10 == 0).then_some((9, job, false)));
        assert_eq!(excluded(noise.interleave(bad)), ["n9"]);
    }

    #[test]
    fn a_host_that_has_been_mended_leaves_the_list() {
        let then_clean = |jobs| [vec![Some((9, 36, true)); 6], vec![None; jobs]].concat();
        assert_eq!(excluded(then_clean(1)), ["n9"]);
        assert!(excluded(then_clean(70)).is_empty());
    }
}

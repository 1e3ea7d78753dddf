//! `nodes`: adds up what hosts cost many jobs.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use itertools::{Itertools, izip};
use ripplecast_trace::Nanos;
use ripplecast_trace::host::names_a_machine;
use ripplecast_trace::words::{count, counted, time};
use ripplecast_wire::{HostHarm, HurtJob, Nodes, SwitchHarm};
use rustc_hash::FxHashMap;

use crate::hosts::{Family, JobHosts, Traits};
use crate::switches::{self, SwitchHurt};
use crate::verdict::{Fleet, Host, Incident, KindsOfJob};

pub(crate) const WORST_JOBS: usize = 5;

/// Jobs, taken in from the oldest to the newest.
#[derive(Default)]
pub struct HostTally<'a> {
    jobs: u32,
    outdated_jobs: u32,
    kinds_of_job: KindsOfJob,
    edges: FxHashMap<(Family<'a>, Traits<'a>), Vec<Edge>>,
    /// Each with its host's domain.
    incidents: Vec<(Incident<'a>, &'a str)>,
    /// Each with its job and its trace.
    switches: Vec<(u32, &'a str, SwitchHurt<'a>)>,
}

/// Where one of a job's ranges of hosts begins or ends: the host's number, the job, and whether it begins.
type Edge = (u32, u32, bool);

/// Hosts by their names, in which case does not count, and a domain only where it tells two apart.
#[derive(Default)]
struct Hosts<'a> {
    domains: FxHashMap<String, BTreeSet<String>>,
    all: BTreeMap<String, Host<'a>>,
}

/// The domains that a lower-case one is short for, as `lab` is for `lab.example.org`.
fn longer<'d>(
    domains: &'d BTreeSet<String>,
    domain: &str,
) -> impl Iterator<Item = &'d str> + use<'d> {
    domains.range(format!("{domain}.")..format!("{domain}/")).map(String::as_str)
}

impl<'a> Hosts<'a> {
    fn named(&mut self, name: &str, domain: &str) -> &mut Host<'a> {
        let namesakes = self.domains.get(&name.to_lowercase()).filter(|it| it.len() > 1);
        let name = match namesakes.filter(|_| !domain.is_empty()) {
            Some(all) => {
                let whole = longer(all, &domain.to_lowercase()).exactly_one().unwrap_or(domain);
                format!("{name}.{whole}")
            }
            None => name.to_owned(),
        };
        let host = self.all.entry(name.to_lowercase()).or_default();
        // Of several spellings, that in lower case is shown.
        host.name = name.max(std::mem::take(&mut host.name));
        host
    }
}

impl<'a> HostTally<'a> {
    pub fn add(&mut self, trace: &'a str, hosts: JobHosts<'a>) {
        let (job, addition) = (self.jobs, &hosts.addition);
        for (list, &traits) in hosts.seen.iter().zip(&addition.traits) {
            let edges = list.numbers().flat_map(|it| [(it.start, job, true), (it.end, job, false)]);
            self.edges.entry((list.family, traits)).or_default().extend(edges);
        }
        for size in [None, Some(addition.ranks)] {
            *self.kinds_of_job.entry((addition.program, size)).or_default() += 1;
        }
        self.jobs += 1;
        self.outdated_jobs += u32::from(hosts.is_outdated);
        self.add_part(trace, &hosts);
    }

    /// Adds the losses in one trace to the job that was added last.
    pub fn add_part(&mut self, trace: &'a str, hosts: &JobHosts<'a>) {
        let (job, JobHosts { addition, is_outdated, .. }) = (self.jobs - 1, hosts);
        self.switches.extend(hosts.switches.iter().map(|&hurt| (job, trace, hurt)));
        for (&hurt, domain, &onset) in izip!(&hosts.hurt, &addition.domains, &addition.onsets) {
            let (spot, is_outdated) = (hosts.spot(hurt.place.rank), *is_outdated);
            self.incidents.push((Incident { job, trace, hurt, spot, onset, is_outdated }, domain));
        }
    }

    /// Takes the switches that were named in the trace that was added last from another of the same events.
    pub fn replace_switches(&mut self, added: &str, (trace, hosts): (&'a str, &JobHosts<'a>)) {
        while self.switches.pop_if(|hurt| hurt.1 == added).is_some() {}
        self.switches.extend(hosts.switches.iter().map(|&hurt| (self.jobs - 1, trace, hurt)));
    }

    /// Gives each host of each family, with the number of jobs that have it and a bit for each.
    fn sweep(&self, mut visit: impl FnMut(String, Traits<'a>, u32, &[u64])) {
        let (mut bits, mut jobs) = (vec![0u64; self.jobs as usize / 64 + 1], 0);
        for (&(family, traits), edges) in &self.edges {
            for (at, &(number, job, begins)) in edges.iter().enumerate() {
                bits[job as usize / 64] ^= 1 << (job % 64);
                jobs = if begins { jobs + 1 } else { jobs - 1 };
                let next = edges.get(at + 1).filter(|_| jobs > 0).map_or(number, |edge| edge.0);
                (number..next).for_each(|number| visit(family.host(number), traits, jobs, &bits));
            }
        }
    }

    fn hosts(&mut self) -> impl Iterator<Item = Host<'a>> {
        self.edges.values_mut().for_each(|edges| edges.sort_unstable_by_key(|edge| edge.0));
        let mut hosts = Hosts::default();
        self.sweep(|name, Traits { domain, .. }, _, _| {
            if !domain.is_empty() {
                hosts.domains.entry(name.to_lowercase()).or_default().insert(domain.to_lowercase());
            }
        });
        for all in hosts.domains.values_mut().filter(|all| all.len() > 1) {
            *all = all.iter().filter(|it| longer(all, it).next().is_none()).cloned().collect();
        }
        for &(incident, domain) in &self.incidents {
            let host = hosts.named(incident.hurt.host, domain);
            let known = if incident.is_outdated { &mut host.outdated } else { &mut host.incidents };
            match known.last_mut().filter(|last| last.job == incident.job) {
                Some(last) => last.hurt.lost_ns += incident.hurt.lost_ns,
                None => known.push(incident),
            }
        }
        self.sweep(|name, Traits { domain, is_judged }, jobs, bits| {
            let host = hosts.named(&name, domain);
            host.jobs += jobs;
            if is_judged {
                host.judged_jobs += jobs;
                host.clean_jobs += host.incidents.last().map_or(jobs, |last| {
                    let later = &bits[last.job as usize / 64..];
                    let whole = later[1..].iter().map(|word| word.count_ones()).sum::<u32>();
                    (later[0] >> (last.job % 64) >> 1).count_ones() + whole
                });
            }
        });
        hosts.all.into_values()
    }

    pub fn finish(mut self) -> Nodes {
        let (named, numbered): (Vec<_>, Vec<_>) =
            self.hosts().partition(|host| names_a_machine(&host.name));
        let fleet = Fleet::new(&named, self.kinds_of_job);
        let worst_first = |node: &HostHarm| Reverse((node.lost_ns, node.jobs_hurt));
        let named = named.iter().map(|host| harm(host, || fleet.verdict(host)));
        let mut nodes = named.sorted_by_key(worst_first).collect_vec();
        let exclude = nodes.iter().filter(|it| it.excluded).map(|it| it.host.clone()).sorted();
        let switches = switches::harms(&self.switches);
        let (answer, exclude) = (answer(self.jobs, &nodes, switches.first()), exclude.collect());
        let mut notes = Vec::from_iter((!numbered.is_empty()).then(|| {
            "Some traces only number their nodes. A number is another machine in each job, so those \
             are listed last and never excluded."
                .to_owned()
        }));
        notes.extend((self.outdated_jobs > 0).then(|| {
            format!(
                "An earlier release judged {} that cannot be diagnosed again. Such losses are listed, \
                 but exclude no host, since they may be a program's load or those of a namesake.",
                counted(self.outdated_jobs, "job")
            )
        }));
        let numbered = numbered.iter().map(|it| harm(it, || Err("it names no machine".into())));
        nodes.extend(numbered.sorted_by_key(worst_first));
        Nodes { answer, jobs: self.jobs, nodes, switches, exclude, notes }
    }
}

fn harm(host: &Host, verdict: impl FnOnce() -> Result<String, String>) -> HostHarm {
    let incidents = [&host.outdated[..], &host.incidents].concat();
    let verdict = (!incidents.is_empty()).then(|| match (host.incidents.len(), incidents.len()) {
        (0, _) | (1, 2..) => {
            Err(format!("an earlier release judged {}", counted(host.outdated.len() as u64, "job")))
        }
        _ => verdict(),
    });
    let worst = incidents.iter().k_smallest_by_key(WORST_JOBS, |it| (-it.hurt.lost_ns, it.job));
    let job = |it: &Incident| HurtJob { trace: it.trace.into(), lost_ns: Nanos(it.hurt.lost_ns) };
    HostHarm {
        host: host.name.clone(),
        jobs_seen: host.jobs,
        jobs_hurt: incidents.len() as u32,
        lost_ns: Nanos(incidents.iter().fold(0, |ns, it| it.hurt.lost_ns.saturating_add(ns))),
        excluded: matches!(verdict, Some(Ok(_))),
        reason: verdict.map(|(Ok(reason) | Err(reason))| reason),
        worst_jobs: worst.map(job).collect(),
    }
}

fn answer(jobs: u32, named: &[HostHarm], switch: Option<&SwitchHarm>) -> String {
    let (all, hosts) = (counted(jobs, "job"), counted(named.len() as u64, "host"));
    let of_network = switch.map(|SwitchHarm { switch, link_to, jobs_hurt, lost_ns, .. }| {
        let link = link_to
            .as_ref()
            .map_or(String::new(), |other| format!("the link between {other} and "));
        format!(
            " In the network, {link}the switch {switch} did most: it held up {} by {}.",
            counted(*jobs_hurt, "job"),
            time(*lost_ns)
        )
    });
    let of_hosts = match named.first() {
        None if jobs == 0 => "There is no job to judge hosts by.".to_owned(),
        None => format!("In {all}, no trace names its hosts."),
        Some(HostHarm { jobs_hurt: 0, .. }) => format!(
            "In {all} on {hosts}, no stall, hang or slow rank was traced to a host.{}",
            match switch {
                Some(_) => "",
                None =>
                    " Hosts' links were not looked at, unless a trace has a topology: `ripplecast diff` against a sound run names slow ones.",
            }
        ),
        Some(worst) => format!(
            "In {all} on {hosts}, {} did most harm through stalls, hangs and slow ranks: it held up {} of \
             its {}, by {} in all.",
            worst.host,
            count(worst.jobs_hurt),
            counted(worst.jobs_seen, "job"),
            time(worst.lost_ns)
        ),
    };
    let excluded = Vec::from_iter(named.iter().filter(|it| it.excluded));
    let verdict = match (named.first(), excluded.first()) {
        (Some(HostHarm { excluded: false, host, .. }), Some(other)) => format!(
            " That does not show {host} to be at fault, but {} should be avoided{}.",
            other.host,
            match excluded.len() - 1 {
                0 => String::new(),
                more => format!(", and {}", counted(more as u64, "other host")),
            }
        ),
        _ => String::new(),
    };
    of_hosts + &verdict + &of_network.unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hosts::{Addition, Hurt, Place, lists};

    /// A job's hosts, and the one that hurt it with its first rank and whether it was sick.
    type Job = (Vec<u32>, Option<(u32, u32, bool)>);

    fn tally(jobs: impl IntoIterator<Item = Job>) -> Nodes {
        let names = (0..2_048).map(|number| format!("n{number}")).collect_vec();
        let encode = |(hosts, hurt): Job| {
            let hurt = hurt.map(|(host, rank, is_sick)| {
                let place = Place { rank, region: "ice" };
                Hurt { host: &names[host as usize], lost_ns: 9, is_sick, place }
            });
            let (seen, traits) = lists(hosts.iter().map(|&host| (&*names[host as usize], true)));
            let (ranks, domains, onsets) = (hosts.len() as u32, vec![""], vec![None]);
            let addition = Addition { ranks, traits, domains, onsets, ..Addition::default() };
            JobHosts { seen, hurt: Vec::from_iter(hurt), addition, ..JobHosts::default() }.encode()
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
    fn the_answer_names_the_host_to_avoid_if_another_did_more_harm() {
        let harm = |host: &str, excluded| HostHarm {
            host: host.into(),
            jobs_seen: 9,
            jobs_hurt: 2,
            lost_ns: Nanos(9),
            excluded,
            reason: None,
            worst_jobs: Vec::new(),
        };
        let said = answer(9, &[harm("a", false), harm("b", true)], None);
        assert!(said.ends_with("not show a to be at fault, but b should be avoided."), "{said}");
        assert!(!answer(9, &[harm("a", true), harm("b", true)], None).contains("avoided"));
    }

    #[test]
    fn a_host_is_excluded_if_the_fault_follows_it() {
        assert_eq!(excluded([Some((9, 36, false)), Some((9, 40, false))]), ["n9"]);
        assert_eq!(excluded([Some((9, 36, true)), None, Some((9, 36, true))]), ["n9"]);
    }

    #[test]
    fn what_release_0_5_found_is_listed_and_excludes_nobody() {
        let sick = b"\x01\x01\x01n\x02\x01\x08\x03\x01\x03n09\x14\x01\x04\x01r";
        let mut tally = HostTally::default();
        (0..3).for_each(|_| tally.add("t", JobHosts::decode(sick).unwrap()));
        let nodes = tally.finish();
        assert_eq!((nodes.nodes[0].jobs_hurt, nodes.exclude.len(), nodes.notes.len()), (3, 0, 1));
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

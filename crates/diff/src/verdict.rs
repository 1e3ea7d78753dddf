//! Decides whether a host's losses follow the host, and not the ranks that it happened to get.

use itertools::Itertools;
use ripplecast_trace::words::{count, counted};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::hosts::{Hurt, Place, Spot};

/// In one fleet of twenty in which delays strike hosts at random, one host is excluded.
const FALSE_ALARMS: f64 = 0.05;
/// A host counts as mended once its clean jobs in a row are less likely than this at its earlier rate.
const RELAPSE: f64 = 0.01;

#[derive(Clone, Copy)]
pub struct Incident<'a> {
    /// The job's place in time.
    pub job: u32,
    pub trace: &'a str,
    pub hurt: Hurt<'a>,
    pub spot: Spot,
    /// The step in which the host turned slow, if it had kept up until then.
    pub onset: Option<u32>,
    /// Whether an earlier release judged it. It is then listed, and is no evidence.
    pub is_outdated: bool,
}

/// One host, however its jobs spell it.
#[derive(Default)]
pub struct Host<'a> {
    pub name: String,
    pub jobs: u32,
    /// Those that would have shown a fault of its own: in all, and since the last that it hurt.
    pub judged_jobs: u32,
    pub clean_jobs: u32,
    /// Oldest first.
    pub incidents: Vec<Incident<'a>>,
    pub outdated: Vec<Incident<'a>>,
}

impl<'a> Host<'a> {
    fn sick(&self) -> impl Iterator<Item = &Incident<'a>> {
        self.incidents.iter().filter(|it| it.hurt.is_sick)
    }
}

/// How many jobs there were of each [kind](Spot::kind_of_job).
pub type KindsOfJob = FxHashMap<(u64, Option<u32>), usize>;

/// What all hosts together show of chance and of programs' own loads.
pub struct Fleet<'a> {
    hosts: f64,
    judged_jobs: u64,
    kinds_of_job: KindsOfJob,
    /// For each spot, the jobs in which its host was sick.
    sick_spots: FxHashMap<Spot, usize>,
    /// For each spot, the hosts that were sick with it.
    sick_hosts: FxHashMap<Spot, usize>,
    /// The hosts that were sick with ranks that other hosts kept up with, and for each spot their jobs.
    /// Such a job says nothing about a program's load.
    proven: (FxHashSet<String>, FxHashMap<Spot, usize>),
    loads: FxHashSet<Place<'a>>,
    /// Other bad hosts must not raise the rate that a host is held to, so each counts for what chance could do.
    most_hurts: usize,
    by_chance: [usize; 2],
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

/// The places that lose time whichever host has them: most of their losses were on other hosts than the one
/// that had most.
fn loads<'a>(hosts: &[Host<'a>]) -> FxHashSet<Place<'a>> {
    let mut places = FxHashMap::<Place, [usize; 2]>::default();
    for host in hosts {
        let unproven = host.incidents.iter().filter(|it| !it.hurt.is_sick);
        for (place, count) in unproven.map(|it| it.hurt.place).counts() {
            let [all, most] = places.entry(place).or_default();
            (*all, *most) = (*all + count, count.max(*most));
        }
    }
    places.into_iter().filter(|(_, [all, most])| 2 * most < *all).map(|it| it.0).collect()
}

impl<'a> Fleet<'a> {
    pub fn new(hosts: &[Host<'a>], kinds_of_job: KindsOfJob) -> Self {
        let incidents = hosts.iter().flat_map(|host| &host.incidents);
        let sick_spots = hosts.iter().flat_map(Host::sick).map(|it| it.spot).counts();
        let sick_hosts = hosts.iter().flat_map(|host| host.sick().map(|it| it.spot).unique());
        let mut fleet = Self {
            hosts: hosts.len() as f64,
            judged_jobs: hosts.iter().map(|host| u64::from(host.judged_jobs)).sum(),
            kinds_of_job,
            sick_spots: sick_spots.into_iter().collect(),
            sick_hosts: sick_hosts.counts().into_iter().collect(),
            proven: Default::default(),
            loads: loads(hosts),
            most_hurts: 1 + 3 * incidents.count() / hosts.len().max(1),
            by_chance: [0; 2],
        };
        fleet.prove(hosts);
        let each = hosts.iter().map(|host| fleet.by_chance(host));
        fleet.by_chance = each.fold([0; 2], |sum, it| [sum[0] + it[0], sum[1] + it[1]]);
        fleet
    }

    /// Of the jobs in which another host had a spot: how many tell of its load, and in how many of those it was sick.
    fn elsewhere(&self, host: &Host<'a>, spot: &Spot, own: usize) -> [usize; 2] {
        let own = if self.proven.0.contains(&host.name) { 0 } else { own };
        let left_out = own + self.proven.1.get(spot).unwrap_or(&0);
        [self.kinds_of_job[&spot.kind_of_job()], self.sick_spots[spot]]
            .map(|jobs| jobs.saturating_sub(left_out))
    }

    /// Sick neighbours pass ranks on to each other, so each that is proven may prove the next.
    fn prove(&mut self, hosts: &[Host<'a>]) {
        let is_always_sick =
            |host: &&Host| host.sick().count() >= (host.judged_jobs as usize).max(2);
        let mut suspects = hosts.iter().filter(is_always_sick).collect_vec();
        loop {
            let is_proven = |host: &mut &Host<'a>| {
                host.sick().map(|it| it.spot).counts().iter().any(|(spot, &own)| {
                    let [jobs, sick] = self.elsewhere(host, spot, own);
                    2 * sick < jobs
                })
            };
            let proven = suspects.extract_if(.., is_proven).collect_vec();
            if proven.is_empty() {
                return;
            }
            for host in proven {
                self.proven.0.insert(host.name.clone());
                host.sick().for_each(|it| *self.proven.1.entry(it.spot).or_default() += 1);
            }
        }
    }

    /// Those of its incidents that its ranks' own work does not account for.
    fn own<'h>(&self, host: &'h Host<'a>) -> Vec<&'h Incident<'a>> {
        let spots = host.sick().map(|it| (it.spot, it.onset)).into_group_map();
        let is_load = |spot: &&Spot| {
            let (own, onsets) = (spots[*spot].len(), spots[*spot].iter().flatten());
            let [jobs, sick] = self.elsewhere(host, spot, own);
            match jobs {
                // Only hosts that are sick anyway had them, which clears no other.
                0 if !self.proven.0.contains(&host.name) && self.proven.1.contains_key(*spot) => {
                    true
                }
                // No other host had these ranks, so it goes by how this one did with them at first, or with others.
                0 if 2 * onsets.clone().count() > own => false,
                0 => spots.len() == 1 && 2 * own <= (host.judged_jobs - host.clean_jobs) as usize,
                // A program's load sets in at one step. If the steps change, one other host may be sick too.
                _ if self.sick_hosts[*spot] <= 2 && 2 * onsets.unique().count() > own.max(2) => {
                    false
                }
                _ => 2 * sick >= jobs,
            }
        };
        let heavy = FxHashSet::from_iter(spots.keys().filter(is_load));
        let is_own = |it: &&Incident| match it.hurt.is_sick {
            true => !heavy.contains(&it.spot),
            false => !self.loads.contains(&it.hurt.place),
        };
        host.incidents.iter().filter(is_own).collect()
    }

    /// How many jobs it may have hurt by chance, and in how many it may have looked sick by chance.
    fn by_chance(&self, host: &Host<'a>) -> [usize; 2] {
        let sick = self.own(host).iter().filter(|it| it.hurt.is_sick).count();
        let is_suspect = sick >= 2 && 2 * sick > host.judged_jobs as usize;
        [host.incidents.len(), if is_suspect { 0 } else { sick }].map(|it| it.min(self.most_hurts))
    }

    /// The reason to exclude a host that hurt a job, or not to.
    pub fn verdict(&self, host: &Host<'a>) -> Result<String, String> {
        let (own, hurts, by_chance) = (self.own(host), host.incidents.len(), self.by_chance(host));
        let sick_jobs = own.iter().filter(|it| it.hurt.is_sick).count();
        let places = own.iter().map(|it| it.hurt.place.rank).unique().count();
        let places = places.min(own.iter().map(|it| it.spot).unique().count());
        let others_jobs = (self.judged_jobs - u64::from(host.judged_jobs)).max(1) as f64;
        let [hurts_often, is_often_sick] = [(0, hurts), (1, sick_jobs)].map(|(at, jobs)| {
            let rate = (self.by_chance[at] - by_chance[at]) as f64 / others_jobs;
            jobs >= 2
                && self.hosts * binomial_tail(jobs as u32, host.judged_jobs, rate) <= FALSE_ALARMS
        });
        let rate = (hurts + 1) as f64 / f64::from(host.judged_jobs - host.clean_jobs + 2);
        if hurts == 1 {
            Err("only one job".into())
        } else if libm::pow(1. - rate, host.clean_jobs.into()) < RELAPSE {
            Err(format!("its last {} went well", counted(host.clean_jobs, "job")))
        } else if sick_jobs < 2 && places < 2 {
            Err("it may only have held the ranks with more work".into())
        } else if !hurts_often && !is_often_sick {
            Err("no more often than chance, given the other hosts".into())
        } else if sick_jobs >= 2 {
            let jobs = count(sick_jobs as u64);
            Ok(format!("slower in all its work, or off its processors, in {jobs} jobs"))
        } else {
            Ok("it held up jobs whichever ranks it had".into())
        }
    }
}

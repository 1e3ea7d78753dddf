//! The hosts of one job, and what each cost it. It is small enough to keep in the catalogue.
//!
//! These types are a [stored](crate::stored) layout.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use itertools::Itertools;
use ripplecast_sim::loss::thresholds::FEWEST;
use ripplecast_trace::{NodeId, host};
use ripplecast_wire::{Diagnosis, Finding, FindingKind};
use serde::{Deserialize, Serialize};

use crate::TraceSummary;
use crate::fingerprint::hash;
use crate::stored::{self, Unreadable};
use crate::summary::Kind;
use crate::switches::{self, SwitchHurt};

/// A longer number at the end of a name counts as text.
const MOST_DIGITS: usize = 9;
/// Ranks that kept up for so many steps at first do not just have more work.
const SOUND_STEPS: u32 = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobHosts<'a> {
    #[serde(borrow)]
    pub(crate) seen: Vec<HostList<'a>>,
    pub(crate) hurt: Vec<Hurt<'a>>,
    #[serde(skip)]
    pub(crate) addition: Addition<'a>,
    /// It follows the addition.
    #[serde(skip)]
    pub(crate) switches: Vec<SwitchHurt<'a>>,
    /// Whether release 0.5 or an earlier one made it. Those merged hosts, and took a program's load for a host's fault.
    #[serde(skip)]
    pub is_outdated: bool,
}

/// What release 0.5 did not store.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Addition<'a> {
    /// A hash of the regions that have the job's compute.
    pub program: u64,
    pub ranks: u32,
    /// The first rank of the host that has the last.
    pub last_place: u32,
    /// For each list of hosts.
    #[serde(borrow)]
    pub traits: Vec<Traits<'a>>,
    /// For each hurt.
    pub domains: Vec<&'a str>,
    /// For each hurt, the step in which its host turned slow, if it had kept up until then.
    pub onsets: Vec<Option<u32>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Traits<'a> {
    pub domain: &'a str,
    /// Whether the job would have shown that the host is slow.
    pub is_judged: bool,
}

/// A part of a program's work, which may be heavier than the others whichever host has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Spot {
    program: u64,
    /// The job's size. The first and the last host's work is the same part at any size.
    size: Option<u32>,
    rank: u32,
}

impl Spot {
    /// What the jobs that have it have in common.
    pub fn kind_of_job(self) -> (u64, Option<u32>) {
        (self.program, self.size)
    }
}

/// Names such as `nid0001` to `nid0064`, as in Slurm's `nid[0001-0064]`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HostList<'a> {
    #[serde(borrow)]
    pub family: Family<'a>,
    /// For each range of numbers, how many are skipped before it, and how many it has.
    pub ranges: Vec<[u32; 2]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Family<'a> {
    prefix: &'a str,
    digits: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Hurt<'a> {
    pub host: &'a str,
    pub lost_ns: i64,
    /// Whether the job's own diagnosis has evidence enough to exclude it.
    pub is_sick: bool,
    /// Of its costliest finding.
    pub place: Place<'a>,
}

/// Where in a job time was lost. The same place in two jobs may just be the same load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Place<'a> {
    /// The host's first rank.
    pub rank: u32,
    pub region: &'a str,
}

impl HostList<'_> {
    pub fn numbers(&self) -> impl Iterator<Item = Range<u32>> {
        self.ranges.iter().scan(0, |end, &[skipped, count]| {
            *end += skipped + count;
            Some(*end - count..*end)
        })
    }
}

impl<'a> Family<'a> {
    fn split(host: &'a str) -> (Self, u32) {
        let digits = host.bytes().rev().take(MOST_DIGITS).take_while(u8::is_ascii_digit).count();
        let (prefix, number) = host.split_at(host.len() - digits);
        (Self { prefix, digits: digits as u8 }, number.parse().unwrap_or(0))
    }

    pub fn host(self, number: u32) -> String {
        match usize::from(self.digits) {
            0 => self.prefix.to_owned(),
            digits => format!("{}{number:0digits$}", self.prefix),
        }
    }
}

/// Takes hosts, each with whether it [is judged](Traits::is_judged).
pub(crate) fn lists<'a>(
    hosts: impl Iterator<Item = (&'a str, bool)>,
) -> (Vec<HostList<'a>>, Vec<Traits<'a>>) {
    let parts = hosts.filter(|it| !it.0.is_empty()).map(|(host, is_judged)| {
        let (name, domain) = host::split(host);
        let (family, number) = Family::split(name);
        ((family, Traits { domain, is_judged }), number)
    });
    let all = parts.sorted().dedup().collect_vec();
    let list = |hosts: &[((Family<'a>, Traits<'a>), u32)]| {
        let (mut end, (family, traits)) = (0, hosts[0].0);
        let ranges = hosts.chunk_by(|host, next| host.1 + 1 == next.1).map(|run| {
            let count = run.len() as u32;
            [run[0].1 - std::mem::replace(&mut end, run[0].1 + count), count]
        });
        (HostList { family, ranges: ranges.collect() }, traits)
    };
    all.chunk_by(|host, next| host.0 == next.0).map(list).unzip()
}

fn is_lasting(finding: &&Finding) -> bool {
    matches!(finding.kind, FindingKind::Slow | FindingKind::Recurring)
}

fn onset(run: &TraceSummary, diagnosis: &Diagnosis, host: &str) -> Option<u32> {
    let lasting = diagnosis.findings.iter().filter(is_lasting);
    let own = lasting.filter(|it| it.hosts.iter().any(|it| it == host));
    let first = own.min_by_key(|it| it.first_step).filter(|it| it.kind == FindingKind::Slow)?;
    let start = run.series.iter().filter_map(|it| Some(it.steps.first()?.step)).min()?;
    Some(first.first_step?.0).filter(|step| step.saturating_sub(start) >= SOUND_STEPS)
}

/// Whether a stall is file calls that no other host makes, and that have no usual length to exceed.
fn is_programs_output(run: &TraceSummary, finding: &Finding) -> bool {
    let key = (finding.region_path.clone().unwrap_or_default(), Kind::Files);
    run.series(&key).filter(|_| finding.cause.is_none()).is_some_and(|series| {
        let node = |rank| NodeId(run.nodes[run.node_of(rank) as usize].0);
        series.steps.len() < FEWEST
            && series.ranks.iter().all(|it| finding.nodes.contains(&node(it.rank)))
            && 2 * series.ranks.iter().map(|it| it.delay_ns + it.outside.delay_ns).sum::<i64>()
                > finding.gain_ns.0
    })
}

/// The numbers of the nodes whose ranks were held against as many on other nodes, and were not slow with most.
fn judged_nodes(run: &TraceSummary, diagnosis: &Diagnosis) -> BTreeSet<u32> {
    let mut judged = BTreeSet::new();
    for peers in &diagnosis.peers {
        let ranks = peers.iter().flat_map(|&[first, last]| first..=last);
        let nodes = ranks.map(|rank| run.nodes[run.node_of(rank) as usize].0).counts();
        let all = nodes.values().sum::<usize>();
        judged.extend(nodes.into_iter().filter(|&(_, own)| 2 * own <= all).map(|it| it.0));
    }
    for node in diagnosis.findings.iter().filter(is_lasting).flat_map(|it| &it.nodes) {
        judged.remove(&node.0);
    }
    judged
}

fn program(run: &TraceSummary) -> u64 {
    let in_most_steps = run.series.iter().filter(|it| 2 * it.steps.len() > run.steps_ns.len());
    hash(&in_most_steps.filter(|it| it.kind == Kind::Compute).map(|it| &it.region).collect_vec())
}

impl<'a> JobHosts<'a> {
    pub fn new(run: &'a TraceSummary, diagnosis: &'a Diagnosis) -> Self {
        // Ranks that wait for each other are the program's fault.
        let hang = diagnosis.hang.as_ref().filter(|hang| !hang.is_deadlock);
        // So is a job's own binding.
        let binding = diagnosis.findings.iter().find(|it| it.kind == FindingKind::Binding);
        let shares_cores = |node| binding.is_some_and(|binding| binding.nodes.contains(node));
        let cost_ns = |finding: &'a Finding| {
            let all_ns = match finding.kind {
                FindingKind::Hang => hang?.for_ns,
                _ if finding.nodes.iter().all(shares_cores) => return None,
                FindingKind::Stall if is_programs_output(run, finding) => return None,
                FindingKind::Stall | FindingKind::Recurring | FindingKind::Slow => {
                    finding.farm_gain_ns.unwrap_or(finding.gain_ns)
                }
                _ => return None,
            };
            // What most of a job's hosts share tells nothing about any of them.
            (2 * finding.nodes.len() <= run.nodes.len())
                .then(|| all_ns.0.max(0) / finding.hosts.len().max(1) as i64)
        };
        let mut first_ranks = BTreeMap::new();
        for (number, rank) in (0..).zip(&run.ranks) {
            first_ranks.entry(run.nodes[rank.node as usize].0).or_insert(number);
        }
        let mut hurt = BTreeMap::<&str, Hurt>::new();
        let findings = diagnosis.findings.iter().filter_map(|it| Some((it, cost_ns(it)?)));
        for (finding, cost_ns) in findings.sorted_by_key(|it| -it.1) {
            for (whole, node) in finding.hosts.iter().zip(&finding.nodes) {
                let (host, region) = (host::split(whole).0, finding.region_path.as_deref());
                let place =
                    Place { rank: first_ranks[&node.0], region: region.unwrap_or_default() };
                let is_sick = diagnosis.exclude.iter().any(|sick| sick == host || sick == whole);
                let new = Hurt { host, lost_ns: 0, is_sick, place };
                hurt.entry(whole).or_insert(new).lost_ns += cost_ns;
            }
        }
        hurt.remove("");
        let judged = judged_nodes(run, diagnosis);
        let (seen, traits) =
            lists(run.nodes.iter().map(|(node, host)| {
                (&**host, judged.contains(node) || hurt.contains_key(&**host))
            }));
        let addition = Addition {
            program: program(run),
            ranks: run.ranks.len() as u32,
            last_place: run
                .ranks
                .last()
                .map_or(0, |it| first_ranks[&run.nodes[it.node as usize].0]),
            traits,
            onsets: hurt.keys().map(|whole| onset(run, diagnosis, whole)).collect(),
            domains: hurt.keys().map(|whole| host::split(whole).1).collect(),
        };
        Self {
            seen,
            hurt: hurt.into_values().collect(),
            addition,
            switches: switches::hurts(diagnosis),
            is_outdated: false,
        }
    }

    /// That of the host whose first rank this is.
    pub(crate) fn spot(&self, rank: u32) -> Spot {
        let Addition { program, ranks, last_place, .. } = self.addition;
        match rank {
            0 => Spot { program, size: None, rank },
            _ if rank == last_place => Spot { program, size: None, rank: u32::MAX },
            _ => Spot { program, size: Some(ranks), rank },
        }
    }

    /// Whether this job has every host of `part`.
    pub fn covers(&self, part: &Self) -> bool {
        let hosts = BTreeSet::from_iter(self.hosts());
        part.hosts().all(|host| hosts.contains(&host))
    }

    fn hosts(&self) -> impl Iterator<Item = (Family<'a>, u32)> {
        self.seen.iter().flat_map(|list| list.numbers().flatten().map(|it| (list.family, it)))
    }

    pub fn encode(&self) -> Vec<u8> {
        // A job without any has the bytes that earlier releases gave it.
        match self.switches.is_empty() {
            true => stored::encode(&(self, &self.addition)),
            false => stored::encode(&(self, &self.addition, &self.switches)),
        }
    }

    pub fn decode(bytes: &'a [u8]) -> Result<Self, Unreadable> {
        let mut parts = stored::Parts::of(bytes)?;
        let mut hosts: Self = parts.next()?.ok_or(Unreadable::Damaged)?;
        hosts.addition = parts.next()?.unwrap_or_default();
        hosts.switches = parts.next()?.unwrap_or_default();
        if hosts.addition.ranks == 0 {
            // If it has but one host, that may be several whose names were cut alike.
            let size: u32 = hosts.seen.iter().flat_map(|list| &list.ranges).map(|it| it[1]).sum();
            hosts.hurt.retain(|_| size > 1);
            hosts.is_outdated = true;
            hosts.addition.traits = vec![Traits { domain: "", is_judged: false }; hosts.seen.len()];
            hosts.addition.onsets = vec![None; hosts.hurt.len()];
            hosts.addition.domains = vec![""; hosts.hurt.len()];
        }
        Ok(hosts)
    }
}

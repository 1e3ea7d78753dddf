//! The hosts of one job, and what each cost it. It is small enough to keep in the catalogue.
//!
//! These types are a [stored](crate::stored) layout.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::Range;

use itertools::Itertools;
use ripplecast_wire::{Diagnosis, Finding, FindingKind};
use serde::{Deserialize, Serialize};

use crate::TraceSummary;
use crate::stored::{self, Unreadable};

/// A longer number at the end of a name counts as text.
const MOST_DIGITS: usize = 9;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobHosts<'a> {
    #[serde(borrow)]
    pub(crate) seen: Vec<HostList<'a>>,
    pub(crate) hurt: Vec<Hurt<'a>>,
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

/// Slurm knows a node by its name without the domain. An address has none to leave out.
fn short(host: &str) -> &str {
    host.split('.').next().filter(|_| host.parse::<IpAddr>().is_err()).unwrap_or(host)
}

pub(crate) fn lists<'a>(hosts: impl Iterator<Item = &'a str>) -> Vec<HostList<'a>> {
    let all = hosts.filter(|it| !it.is_empty()).map(Family::split).sorted().dedup().collect_vec();
    let list = |hosts: &[(Family<'a>, u32)]| {
        let mut end = 0;
        let ranges = hosts.chunk_by(|host, next| host.1 + 1 == next.1).map(|run| {
            let count = run.len() as u32;
            [run[0].1 - std::mem::replace(&mut end, run[0].1 + count), count]
        });
        HostList { family: hosts[0].0, ranges: ranges.collect() }
    };
    all.chunk_by(|host, next| host.0 == next.0).map(list).collect()
}

impl<'a> JobHosts<'a> {
    pub fn new(run: &'a TraceSummary, diagnosis: &'a Diagnosis) -> Self {
        // What most of a job's hosts share tells nothing about any of them.
        let is_of_hosts = |finding: &&Finding| {
            matches!(finding.kind, FindingKind::Stall | FindingKind::Recurring | FindingKind::Slow)
                && 2 * finding.nodes.len() <= run.nodes.len()
        };
        let cost_ns = |finding: &Finding| {
            finding.farm_gain_ns.unwrap_or(finding.gain_ns).0 / finding.hosts.len().max(1) as i64
        };
        let mut first_ranks = BTreeMap::new();
        for (number, rank) in (0..).zip(&run.ranks) {
            first_ranks.entry(run.nodes[rank.node as usize].0).or_insert(number);
        }
        let mut hurt = BTreeMap::<&str, Hurt>::new();
        let findings = diagnosis.findings.iter().filter(is_of_hosts);
        for finding in findings.sorted_by_key(|finding| -cost_ns(finding)) {
            for (host, node) in finding.hosts.iter().map(|host| short(host)).zip(&finding.nodes) {
                let region = finding.region_path.as_deref().unwrap_or_default();
                let place = Place { rank: first_ranks[&node.0], region };
                let is_sick = diagnosis.exclude.iter().any(|sick| sick == host);
                let new = Hurt { host, lost_ns: 0, is_sick, place };
                hurt.entry(host).or_insert(new).lost_ns += cost_ns(finding).max(0);
            }
        }
        hurt.remove("");
        let seen = lists(run.nodes.iter().map(|node| short(&node.1)));
        Self { seen, hurt: hurt.into_values().collect() }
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
        stored::encode(self)
    }

    pub fn decode(bytes: &'a [u8]) -> Result<Self, Unreadable> {
        stored::decode(bytes)
    }
}

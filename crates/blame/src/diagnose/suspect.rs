//! Something that may have cost time, with the changes that mend it, before it has a price.

use std::collections::BTreeSet;

use ripplecast_sim::{Clause, Scenario};
use ripplecast_tile::RegionId;
use ripplecast_trace::{RankId, Step};

use crate::Summary;
use crate::answer::{FindingKind, OffCpuCause};

#[derive(Clone, Debug)]
pub(super) struct Suspect {
    pub kind: FindingKind,
    pub text: String,
    pub group: usize,
    pub ranks: BTreeSet<RankId>,
    pub region: Option<RegionId>,
    pub cause: Option<OffCpuCause>,
    /// Indices into the group's steps.
    pub steps: BTreeSet<usize>,
    pub period: Option<u32>,
    /// What its worst rank lost. Mending it seldom gains more.
    pub excess_ns: i64,
    pub mend: Scenario,
}

impl Suspect {
    pub fn new(kind: FindingKind, group: usize) -> Self {
        let (text, ranks, steps, mend) = Default::default();
        Self {
            kind,
            text,
            group,
            ranks,
            region: None,
            cause: None,
            steps,
            period: None,
            excess_ns: 0,
            mend,
        }
    }

    pub fn ends(&self, summary: &Summary) -> Option<(Step, Step)> {
        let numbers = &summary.plan.groups[self.group].steps;
        Some((numbers[*self.steps.first()?], numbers[*self.steps.last()?]))
    }

    /// Takes in one that it hides, or that hides it.
    pub fn absorb(&mut self, other: Self) {
        self.text = format!("{}; behind that, {}", self.text, other.text);
        self.ranks.extend(other.ranks);
        self.region = self.region.filter(|_| self.region == other.region);
        self.mend = self.mend.and(&other.mend);
    }
}

/// The settings of one flag.
#[derive(Default)]
pub(super) struct Settings(pub Clause);

impl Settings {
    pub fn set(mut self, key: &str, value: String) -> Self {
        self.0.0.insert(key.to_owned(), value);
        self
    }

    pub fn ranks(self, ranks: &BTreeSet<RankId>) -> Self {
        self.set("rank", ranges(ranks.iter().map(|rank| rank.0)))
    }

    /// Takes ascending indices into the summary's steps.
    pub fn steps(self, summary: &Summary, steps: impl Iterator<Item = usize>) -> Self {
        let (numbers, steps) = (&summary.group().steps, Vec::from_iter(steps));
        let run = |own: &[usize]| range(numbers[own[0]].0, numbers[own[own.len() - 1]].0);
        self.set("step", Vec::from_iter(steps.chunk_by(|a, b| a + 1 == *b).map(run)).join(","))
    }

    pub fn region(self, summary: &Summary, region: Option<RegionId>) -> Self {
        let Some(path) = region.map(|region| summary.region_path(region).trim()) else {
            return self;
        };
        let within = format!("/{path}/");
        let alike =
            summary.plan.regions.iter().filter(|own| format!("/{}/", own.path).contains(&within));
        let is_plain = !path.is_empty() && path.trim_matches('/') == path && alike.count() == 1;
        self.set(if is_plain { "region" } else { "only" }, path.to_owned())
    }

    /// The ranks of the summary's group, but for some.
    pub fn group(self, summary: &Summary, but: &BTreeSet<RankId>) -> Self {
        let ranks =
            summary.plan.group_ranks(summary.group_index).filter(|rank| !but.contains(rank));
        match BTreeSet::from_iter(ranks) {
            all if all.len() == summary.plan.ranks() as usize => self,
            some => self.ranks(&some),
        }
    }

    /// Leaves `kept`, a share, of the time.
    pub fn keep(self, kept: f64) -> Self {
        self.set("by", format!("-{}%", (1e6 * (1. - kept.clamp(0., 1.))).round() / 1e4))
    }
}

fn range(first: u32, last: u32) -> String {
    if first == last { first.to_string() } else { format!("{first}..{last}") }
}

fn ranges(ascending: impl Iterator<Item = u32>) -> String {
    let all = Vec::from_iter(ascending);
    let runs = all.chunk_by(|a, b| a + 1 == *b);
    Vec::from_iter(runs.map(|own| range(own[0], own[own.len() - 1]))).join(",")
}

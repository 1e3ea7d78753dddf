//! Finds the switch or link that slow messages have in common, and quick ones avoid.

use std::collections::BTreeSet;

use super::Topology;
use crate::{Nanos, host, words};

/// A message is slow only if it took so much longer than usual, and a quarter.
const SCATTER_NS: i64 = 1_000;
/// A part must lie on this share of the slow paths.
const MOST: f64 = 0.9;
/// And of the paths that it lies on, no more than this share may be quick.
const FEW: f64 = 0.1;

/// Like messages from one host to another.
#[derive(Clone, Copy, Debug)]
pub struct TimedPath {
    /// Places among the job's hosts.
    pub ends: [u32; 2],
    pub bytes: u64,
    /// Bounds on their flights.
    pub at_least_ns: i64,
    pub at_most_ns: i64,
    /// What they would take at most if nothing were slow.
    pub usual_ns: i64,
}

/// A switch, or one of its links.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Part {
    /// The host or switch below it that the link goes to.
    link_to: Option<String>,
    switch: String,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SlowPart {
    /// The likeliest first. The messages do not tell them apart.
    parts: Vec<Part>,
    /// What the median slow path took longer, at least.
    pub added_ns: i64,
    /// What it would take at most otherwise.
    pub usual_ns: i64,
}

impl SlowPart {
    pub fn switch(&self) -> &str {
        &self.parts[0].switch
    }

    /// If it is one of the switch's links, the host or switch at the other end.
    pub fn link_to(&self) -> Option<&str> {
        self.parts[0].link_to.as_deref()
    }

    /// Such as "messages through the switch s0 took 20 us or more longer".
    pub fn in_words(&self) -> String {
        let name = |Part { switch, link_to }: &Part| match link_to {
            Some(other) => format!("the link between {other} and the switch {switch}"),
            None => format!("the switch {switch}"),
        };
        let others = Vec::from_iter(self.parts[1..].iter().take(3).map(name)).join(" or ");
        let doubt = if others.is_empty() {
            others
        } else {
            format!(" (the same ones go through {others})")
        };
        format!(
            "messages through {} took at least {} longer{doubt}",
            name(&self.parts[0]),
            words::time(Nanos(self.added_ns))
        )
    }
}

impl TimedPath {
    fn added_ns(&self) -> i64 {
        let is_slower = self.at_least_ns > self.usual_ns + self.usual_ns / 4 + SCATTER_NS;
        if is_slower { self.at_least_ns - self.usual_ns } else { 0 }
    }
}

impl Topology {
    /// `None` unless one part explains the slow paths, and quick ones show that the rest of the network is sound.
    pub fn slow_part(&self, hosts: &[&str], paths: &[TimedPath]) -> Option<SlowPart> {
        let worst = paths.iter().max_by_key(|it| it.added_ns()).filter(|it| it.added_ns() > 0)?;
        let mut slow =
            Vec::from_iter(paths.iter().filter(|it| 4 * it.added_ns() > worst.added_ns()));
        slow.sort_by_key(|it| it.added_ns());
        // A link that lost bandwidth may pass smaller messages as before.
        let bytes = slow.iter().map(|it| it.bytes).min()?;
        let is_quick = |it: &&TimedPath| {
            it.bytes >= bytes && 2 * (it.at_most_ns - it.usual_ns) < slow[0].added_ns()
        };
        let pair = |it: &TimedPath| {
            [it.ends[0].min(it.ends[1]) as usize, it.ends[0].max(it.ends[1]) as usize]
        };
        let slow_pairs = BTreeSet::from_iter(slow.iter().map(|it| pair(it)));
        let quick_pairs =
            paths.iter().filter(is_quick).map(pair).filter(|it| !slow_pairs.contains(it));
        let quick_pairs = Some(BTreeSet::from_iter(quick_pairs)).filter(|all| !all.is_empty())?;

        let mut found = Vec::new();
        for (part, sides) in self.parts_near(hosts, pair(slow[slow.len() / 2]))? {
            let on = |pairs: &BTreeSet<[usize; 2]>| {
                pairs.iter().filter(|it| sides[it[0]] != sides[it[1]]).count()
            };
            let (slow, quick) = (on(&slow_pairs), on(&quick_pairs));
            if slow as f64 >= MOST * slow_pairs.len() as f64
                && quick as f64 <= FEW * (slow + quick) as f64
            {
                found.push((slow_pairs.len() - slow + quick, part));
            }
        }
        found.sort();
        let (misfits, median) = (found.first()?.0, slow[slow.len() / 2]);
        let parts = found.into_iter().take_while(|it| it.0 == misfits).map(|it| it.1).collect();
        Some(SlowPart { parts, added_ns: median.added_ns(), usual_ns: median.usual_ns })
    }

    /// The switches above two hosts, and the links down to those. Each has a side for every host: a path goes through
    /// it if its ends have different ones.
    fn parts_near(
        &self,
        hosts: &[&str],
        ends: [usize; 2],
    ) -> Option<Vec<(Part, Vec<Option<u32>>)>> {
        let (mut all, mut seen) = (Vec::new(), BTreeSet::new());
        let mut add = |switch: &str, link_to: Option<&str>, sides| {
            all.push((Part { switch: switch.into(), link_to: link_to.map(Into::into) }, sides));
        };
        let mut above = Vec::new();
        for end in ends {
            let name = host::split(hosts.get(end)?).0;
            for (switch, _) in
                self.switches.iter().filter(|it| it.1.hosts.iter().any(|own| own == name))
            {
                add(
                    switch,
                    Some(name),
                    (0..hosts.len()).map(|at| (at == end).then_some(0)).collect(),
                );
                above.push(switch);
            }
        }
        while let Some(name) = above.pop() {
            if seen.insert(name) {
                let branches = self.crossing(name, hosts).ok()?.branches;
                for (parent, _) in self.switches.iter().filter(|it| it.1.switches.contains(name)) {
                    add(parent, Some(name), branches.iter().map(|it| it.map(|_| 0)).collect());
                    above.push(parent);
                }
                add(name, None, branches);
            }
        }
        Some(all)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TREE: &str = "SwitchName=s0 Nodes=n[0-2]\nSwitchName=s1 Nodes=n[3-5]\nSwitchName=s2 Nodes=n[6-8]\nSwitchName=top Switches=s[0-2]";

    /// Every host talks to every other.
    fn named(is_slow: impl Fn(u32, u32) -> bool) -> Option<(String, Option<String>)> {
        let pairs = (0..9).flat_map(|one| (0..one).map(move |other| [one, other]));
        let paths = pairs.map(|ends| {
            let ns =
                if is_slow(ends[0], ends[1]) || is_slow(ends[1], ends[0]) { 50_000 } else { 2_000 };
            TimedPath { ends, bytes: 8, at_least_ns: ns, at_most_ns: ns, usual_ns: 2_000 }
        });
        let hosts = Vec::from_iter((0..9).map(|at| format!("n{at}.example.org")));
        let hosts = Vec::from_iter(hosts.iter().map(String::as_str));
        let part = Topology::read(TREE).unwrap().slow_part(&hosts, &Vec::from_iter(paths))?;
        Some((part.switch().into(), part.link_to().map(Into::into)))
    }

    #[test]
    fn each_kind_of_part_is_told_from_the_others() {
        assert_eq!(named(|one, _| one / 3 == 1), Some(("s1".into(), None)));
        assert_eq!(named(|one, other| one / 3 != other / 3), Some(("top".into(), None)));
        assert_eq!(
            named(|one, other| one / 3 == 2 && other / 3 != 2),
            Some(("top".into(), Some("s2".into())))
        );
        assert_eq!(named(|one, _| one == 4), Some(("s1".into(), Some("n4".into()))));
    }

    #[test]
    fn nothing_is_named_for_a_whole_network_or_for_faults_in_two_places() {
        assert_eq!(
            [named(|_, _| true), named(|_, _| false), named(|one, _| one == 0 || one == 8)],
            [None, None, None]
        );
    }
}

//! Finds the switch or link that slow messages have in common, and quick ones avoid.

use std::collections::{BTreeSet, HashMap};

use super::SwitchId;
use super::fabric::{Fabric, reach};
use crate::{Nanos, host, words};

/// A message is slow only if it took so much longer than usual, and a quarter.
const SCATTER_NS: i64 = 1_000;
/// A part must lie on this share of the slow paths.
const MOST: f64 = 0.9;
/// And of the paths that it lies on, no more than this share may be quick.
const FEW: f64 = 0.1;
/// So many are named of the parts that fit equally well.
const NAMED: usize = 4;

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
#[derive(Clone, Debug, PartialEq, Eq)]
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
        let others = Vec::from_iter(self.parts[1..].iter().map(name)).join(" or ");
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

impl Fabric<'_> {
    /// `None` unless one part explains the slow paths, and quick ones show that the rest of the network is sound.
    pub fn slow_part(&self, paths: &[TimedPath]) -> Option<SlowPart> {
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

        let is_of_the_job = |ends: &[usize; 2]| ends[1] < self.hosts.len();
        if !slow_pairs.iter().chain(&quick_pairs).all(is_of_the_job) {
            return None;
        }

        // The slow paths that a part is not on and the quick ones that it is on, unless they rule it out.
        let misfits = |is_on: &dyn Fn([usize; 2]) -> bool| {
            let on =
                |pairs: &BTreeSet<[usize; 2]>| pairs.iter().filter(|&&ends| is_on(ends)).count();
            let slow = Some(on(&slow_pairs))
                .filter(|&slow| slow as f64 >= MOST * slow_pairs.len() as f64)?;
            let quick = on(&quick_pairs);
            (quick as f64 <= FEW * (slow + quick) as f64).then_some(slow_pairs.len() - slow + quick)
        };
        let median = slow[slow.len() / 2];
        let found = self.best_parts_near(pair(median), misfits);
        let least = found.first()?.0;
        let parts =
            found.into_iter().take_while(|found| found.0 == least).map(|(_, link_to, switch)| {
                Part { link_to: link_to.map(Into::into), switch: switch.into() }
            });
        Some(SlowPart {
            parts: parts.collect(),
            added_ns: median.added_ns(),
            usual_ns: median.usual_ns,
        })
    }

    /// Of the switches above two hosts and the links down to those, the few with the least `misfits`: each with that
    /// count, a link's lower end, and the switch.
    pub(super) fn best_parts_near(
        &self,
        ends: [usize; 2],
        misfits: impl Fn(&dyn Fn([usize; 2]) -> bool) -> Option<usize>,
    ) -> BTreeSet<(usize, Option<&str>, &str)> {
        let (paths, mut best) = (&self.paths, BTreeSet::new());
        let name = |id: SwitchId| self.topology.switches[usize::from(id)].name.as_str();
        let mut add = |misfits: Option<usize>, link_to, switch| {
            best.extend(misfits.map(|misfits| (misfits, link_to, name(switch))));
            if best.len() > NAMED {
                best.pop_last();
            }
        };
        let (mut leaves, mut of_hosts) = (Vec::new(), HashMap::new());
        for end in ends {
            let has_it =
                |(_, hosts): &(_, &Vec<u32>)| hosts.binary_search(&paths.first_of[end]).is_ok();
            for (leaf, _) in (0..).zip(&self.hosts_on).filter(has_it) {
                let misfits =
                    of_hosts.entry((end, self.ascent(leaf))).or_insert_with_key(|(_, ascent)| {
                        let position = self.position(ascent);
                        misfits(&|ends| ends.contains(&end) && paths.pass(&position, ends))
                    });
                add(*misfits, Some(host::split(self.hosts[end]).0), leaf);
                leaves.push(leaf);
            }
        }
        let mut of_switches = HashMap::new();
        for switch in reach(&leaves, |id| &self.parents[id]) {
            let &mut [own, upwards] =
                of_switches.entry(self.ascent(switch)).or_insert_with_key(|ascent| {
                    let position = self.position(ascent);
                    let leaves_it = |[one, other]: [usize; 2]| {
                        paths.is_below(&position, one) != paths.is_below(&position, other)
                    };
                    [
                        misfits(&|ends| paths.pass(&position, ends)),
                        misfits(&|ends| leaves_it(ends) && paths.pass(&position, ends)),
                    ]
                });
            add(own, None, switch);
            self.parents[usize::from(switch)]
                .iter()
                .for_each(|&parent| add(upwards, Some(name(switch)), parent));
        }
        best
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Topology;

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
        let topology = Topology::read(TREE).unwrap();
        let part = topology.fabric(&hosts).unwrap().slow_part(&Vec::from_iter(paths))?;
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

//! Finds the switch or link that slow messages have in common, and quick ones avoid.

use std::collections::{BTreeMap, BTreeSet, HashMap};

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
/// A part is sought above the hosts of so many of the paths that one host waited for.
const SEARCHED_PATHS: usize = 8;

/// Like messages from one host to another.
#[derive(Clone, Copy, Debug)]
pub struct TimedPath {
    /// Places among the job's hosts: the receiver's and the sender's.
    pub ends: [u32; 2],
    pub bytes: u64,
    /// Bounds on their flights. Where a call ends several messages, the lower one is only true of some of them.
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

/// Two hosts, the lower first.
type Pair = [usize; 2];

/// Some paths of which at least one is slow.
struct Suspects<'a> {
    pairs: BTreeSet<Pair>,
    /// The one that has the lower bound.
    timed: &'a TimedPath,
}

impl TimedPath {
    fn pair(&self) -> Pair {
        [self.ends[0].min(self.ends[1]) as usize, self.ends[0].max(self.ends[1]) as usize]
    }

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
        let slow_pairs = BTreeSet::from_iter(slow.iter().map(|it| it.pair()));
        let ever_quick = BTreeSet::from_iter(paths.iter().filter(is_quick).map(TimedPath::pair));
        let quick = &ever_quick - &slow_pairs;
        if quick.is_empty() || paths.iter().any(|it| it.pair()[1] >= self.hosts.len()) {
            return None;
        }

        let mut seen = BTreeSet::new();
        let alone = slow.iter().rev().filter(|it| seen.insert(it.pair()));
        let mut alone =
            Vec::from_iter(alone.map(|&timed| Suspects { pairs: [timed.pair()].into(), timed }));
        alone.reverse();
        // A wait for several messages gives its bound to the last that set out. Any that was about as old may have taken that time.
        let mut by_host = BTreeMap::new();
        for &timed in &slow {
            let own =
                by_host.entry(timed.ends[0]).or_insert(Suspects { pairs: BTreeSet::new(), timed });
            own.timed = timed;
        }
        for path in paths.iter().filter(|it| !ever_quick.contains(&it.pair())) {
            let Some(own) = by_host.get_mut(&path.ends[0]) else { continue };
            let is_as_old = path.added_ns() > 0
                || 2 * path.at_most_ns >= own.timed.at_least_ns
                    && path.at_most_ns <= 2 * own.timed.at_least_ns;
            own.pairs.extend(is_as_old.then(|| path.pair()));
        }
        let mut together = Vec::from_iter(by_host.into_values());
        together.sort_by_key(|it| it.timed.added_ns());

        // A switch above the leaves is on some path of nearly every host, whichever leaves are slow.
        let is_above_leaves = |part: &Part| {
            let mut switches = self.topology.switches.iter().zip(&self.hosts_on);
            part.link_to.is_none()
                && !switches.any(|(own, hosts)| own.name == part.switch && !hosts.is_empty())
        };
        self.explaining(&alone, &quick).or_else(|| {
            self.explaining(&together, &ever_quick).filter(|it| !is_above_leaves(&it.parts[0]))
        })
    }

    /// The parts that fit best of those that lie on most of the slow paths, which ascend by their times.
    fn explaining(&self, slow: &[Suspects<'_>], quick: &BTreeSet<Pair>) -> Option<SlowPart> {
        // The slow paths that a part is not on and the quick ones that it is on, unless they rule it out.
        let misfits = |is_on: &dyn Fn(Pair) -> bool| {
            let on = slow.iter().filter(|it| it.pairs.iter().any(|&ends| is_on(ends))).count();
            let on = Some(on).filter(|&on| on as f64 >= MOST * slow.len() as f64)?;
            let quick = quick.iter().filter(|&&ends| is_on(ends)).count();
            (quick as f64 <= FEW * (on + quick) as f64).then_some(slow.len() - on + quick)
        };
        let later = slow.iter().skip(slow.len() / 2);
        let Suspects { pairs, timed: median } =
            later.chain(slow).find(|it| !it.pairs.is_empty())?;
        let searched = pairs.iter().step_by(pairs.len().div_ceil(SEARCHED_PATHS));
        let found =
            BTreeSet::from_iter(searched.flat_map(|&ends| self.best_parts_near(ends, misfits)));
        let least = found.first()?.0;
        let parts = found.into_iter().take(NAMED).take_while(|found| found.0 == least);
        let parts = parts.map(|(_, link_to, switch)| Part {
            link_to: link_to.map(Into::into),
            switch: switch.into(),
        });
        let (added_ns, usual_ns) = (median.added_ns(), median.usual_ns);
        Some(SlowPart { parts: parts.collect(), added_ns, usual_ns })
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
    fn nothing_is_named_for_a_whole_network_or_for_scattered_paths() {
        let scattered = named(|one, other| [(0, 4), (1, 8), (5, 6)].contains(&(one, other)));
        assert_eq!([named(|_, _| true), named(|_, _| false), scattered], [None, None, None]);
    }

    #[test]
    fn no_sound_part_is_named_for_faults_in_two_places() {
        let part = named(|one, _| one == 0 || one == 8);
        assert!(part.is_none_or(|(_, host)| matches!(host.as_deref(), Some("n0" | "n8"))));
    }

    /// Each host of a ring waits at once for its two neighbours, so both seem slow if either is.
    #[test]
    fn a_switch_is_named_behind_a_wait_for_several_messages() {
        let paths = (0..9).flat_map(|own: u32| {
            let peers = [1, 8].map(|by| (own + by) % 9);
            let ns = if peers.iter().any(|peer| peer / 3 == 1) { 50_000 } else { 2_000 };
            peers.map(|peer| TimedPath {
                ends: [own, peer],
                bytes: 8,
                at_least_ns: ns,
                at_most_ns: ns,
                usual_ns: 2_000,
            })
        });
        let (hosts, topology) =
            (Vec::from_iter((0..9).map(|at| format!("n{at}"))), Topology::read(TREE).unwrap());
        let hosts = Vec::from_iter(hosts.iter().map(String::as_str));
        let part = topology.fabric(&hosts).unwrap().slow_part(&Vec::from_iter(paths)).unwrap();
        assert_eq!((part.switch(), part.link_to()), ("s1", None));
    }

    /// Slow hosts wait for one on their own leaf and one on the next. No message through the top is seen to be quick.
    #[test]
    fn the_top_is_not_named_for_waits_that_two_leaves_explain() {
        let path = |ends, ns| TimedPath {
            ends,
            bytes: 8,
            at_least_ns: ns,
            at_most_ns: ns,
            usual_ns: 2_000,
        };
        let slow = [0, 1, 3, 4, 6]
            .into_iter()
            .flat_map(|own| [own + 1, (own + 3) % 9].map(|peer| path([own, peer], 50_000)));
        let paths = Vec::from_iter(slow.chain([path([7, 8], 2_000)]));
        let hosts = ["n0", "n1", "n2", "n3", "n4", "n5", "n6", "n7", "n8"];
        let topology = Topology::read(TREE).unwrap();
        assert!(topology.fabric(&hosts).unwrap().slow_part(&paths).is_none());
    }
}

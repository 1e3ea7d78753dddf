//! Compares the bounds on two runs' flights.
//!
//! A flight is slower only where its lower bound exceeds the upper bound that it had in the other run.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use ripplecast_trace::TimedPath;
use ripplecast_wire::{FlightBounds, FlightClass, Network, RouteKind};

use crate::stats::median;
use crate::thresholds::MAIN_SHARE;

/// Like flights differ by a quarter, and by this, on the same network.
const SCATTER_NS: i64 = 1_000;

fn beyond_ns(at_least_ns: i64, at_most_ns: i64) -> i64 {
    let is_slower = at_least_ns > at_most_ns + at_most_ns / 4 + SCATTER_NS;
    if is_slower { at_least_ns - at_most_ns } else { 0 }
}

/// Flights of the run whose calls take longer, beside their like in the other.
#[derive(Clone, Copy)]
struct Compared<'a> {
    own: &'a FlightBounds,
    /// The upper bound in the other run.
    before_ns: i64,
    /// By how much they are proven slower.
    added_ns: i64,
}

impl Compared<'_> {
    fn is_collective(&self) -> bool {
        matches!(self.own.class.kind, RouteKind::Collective { .. })
    }

    fn ends(&self) -> impl Iterator<Item = u32> {
        [self.own.node].into_iter().chain(self.own.peer_node)
    }
}

/// What the flights of one region show.
#[derive(Clone, Copy, Debug)]
pub struct Shown {
    /// The most by which any messages are proven slower, or a collective on all its nodes.
    pub added_ns: i64,
    /// What its slow spells took in all, beyond those of the other run.
    pub spells_ns: i64,
    /// Whether a collective ends later on some nodes, which also follows from who enters it last.
    pub has_later_collective: bool,
    /// Whether the other run completed all its messages later than calls now wait for them.
    pub was_hidden: bool,
    /// Whether ranks poll there, and so may notice a message late.
    pub is_polled: bool,
    pub has_messages: bool,
}

/// By region.
pub struct Flights<'a> {
    networks: [&'a Network; 2],
    regions: BTreeMap<&'a str, Vec<Compared<'a>>>,
}

impl<'a> Flights<'a> {
    /// Takes the run whose calls take longer, and then the other.
    pub fn new(networks @ [own, other]: [&'a Network; 2]) -> Self {
        let key = |it: &'a FlightBounds| (&*it.region_path, it.class);
        let path = |it: &'a FlightBounds| (key(it), it.node, it.peer_node);
        // Its nodes' ranks may differ in their flights, so the slowest of them counts too.
        let bound_ns = |it: &FlightBounds| it.at_most_ns.0.max(it.at_least_ns.0);
        let paths = BTreeMap::from_iter(other.flights.iter().map(|it| (path(it), bound_ns(it))));
        let classes = other.flights.iter().into_group_map_by(|it| key(it)).into_iter();
        let classes: BTreeMap<(&str, FlightClass), i64> = classes
            .map(|(key, all)| (key, median(all.iter().map(|it| bound_ns(it) as f64)) as i64))
            .collect();
        let slack_ns = (own.clock_slack_ns + other.clock_slack_ns).0;
        let mut regions = BTreeMap::<_, Vec<_>>::new();
        for flights in &own.flights {
            // Flights that the other run lacks took no time there.
            let before = paths.get(&path(flights)).or_else(|| classes.get(&key(flights)));
            let before_ns = before.copied().unwrap_or(0);
            let added_ns = beyond_ns(flights.at_least_ns.0 - slack_ns, before_ns);
            regions.entry(key(flights).0).or_default().push(Compared {
                own: flights,
                before_ns,
                added_ns,
            });
        }
        Self { networks, regions }
    }

    /// None if the steps that were read have no flights there.
    pub fn shown(&self, region: &str) -> Option<Shown> {
        let (collectives, messages): (Vec<&Compared>, Vec<_>) =
            self.regions.get(region)?.iter().partition(|it| it.is_collective());
        let blocking = collectives.iter().filter(|it| it.own.at_least_ns.0 > 0);
        let on_all_ns = blocking.map(|it| (it.own.class, it.added_ns)).into_grouping_map().min();
        let [own_ns, other_ns] =
            self.networks.map(|network| network.spells_ns.get(region).map_or(0, |ns| ns.0));
        let mut blocked =
            self.regions[region].iter().filter(|it| it.own.at_least_ns.0 > 0).peekable();
        Some(Shown {
            added_ns: messages
                .iter()
                .map(|it| it.added_ns)
                .chain(on_all_ns.into_values())
                .max()
                .unwrap_or(0),
            has_messages: !messages.is_empty(),
            is_polled: self.networks[0].polled.contains(region),
            spells_ns: (own_ns - other_ns).max(0),
            has_later_collective: collectives.iter().any(|it| it.added_ns > 0),
            was_hidden: blocked.peek().is_some()
                && blocked.all(|it| beyond_ns(it.before_ns, it.own.at_least_ns.0) > 0),
        })
    }

    /// The messages between nodes that the other run has the like of.
    pub fn timed_paths(&self) -> impl Iterator<Item = TimedPath> {
        let slack_ns = self.networks.iter().map(|it| it.clock_slack_ns.0).sum();
        let known = self.regions.values().flatten().filter(|it| it.before_ns > 0);
        known.filter_map(move |it| {
            Some(TimedPath { usual_ns: it.before_ns, ..it.own.timed_path(slack_ns)? })
        })
    }

    /// The nodes on which a region's slower flights end.
    pub fn slower_ends(&self, region: &str) -> impl Iterator<Item = u32> {
        let all = self.regions.get(region).into_iter().flatten();
        all.filter(|it| it.added_ns > 0).map(|it| it.own.node)
    }

    /// Whether most of the messages that blocked calls between nodes are proven slower.
    pub fn are_most_slower(&self) -> bool {
        let all = self.regions.values().flatten();
        let blocking = all
            .filter(|it| !it.own.class.is_local && !it.is_collective() && it.own.at_least_ns.0 > 0);
        2 * blocking.clone().filter(|it| it.added_ns > 0).count() > blocking.count()
    }

    /// The node that is at one end of the messages that are slower between nodes, and the regions that its links
    /// may have changed. Quick flights must clear the network as a whole, and any node that has the other ends.
    pub fn slower_node(&self) -> Option<(u32, BTreeSet<&'a str>)> {
        let between = self.regions.values().flatten().filter(|it| !it.own.class.is_local);
        let messages = between.clone().filter(|it| !it.is_collective());
        let most_ns = messages.clone().map(|it| it.added_ns).max().filter(|&ns| ns > 0)?;
        let slower = messages.clone().filter(|it| 4 * it.added_ns > most_ns).collect_vec();
        let least_ns = slower.iter().map(|it| it.added_ns).min()?;
        let bytes = slower.iter().map(|it| it.own.class.bytes).min()?;
        let quick =
            messages.filter(|it| 2 * it.own.at_most_ns.0 < least_ns && it.own.class.bytes >= bytes);
        let cleared = BTreeSet::from_iter(quick.flat_map(Compared::ends));
        let ends = slower.iter().flat_map(|it| it.ends()).counts();
        let suspects = ends.into_iter().filter(|(node, count)| {
            *count as f64 >= MAIN_SHARE * slower.len() as f64 && !cleared.contains(node)
        });
        let (node, _) = suspects.exactly_one().ok().filter(|_| !cleared.is_empty())?;
        let reached = between.filter(|it| it.is_collective() || it.ends().contains(&node));
        Some((node, reached.map(|it| &*it.own.region_path).collect()))
    }
}

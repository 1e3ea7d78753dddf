//! Finds the nodes whose links changed.
//!
//! A slow link shows in the calls at both of its ends. So the culprit is the node that the longer calls have
//! in common. A slower network can look like that where other transfers have slack. But nothing adds more to
//! a transfer than the fastest one gained, so the culprit's fastest must be slow, and some other node's not.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use ripplecast_wire::{Route, RouteClass, RouteKind};

use crate::NEW;
use crate::factors::Factors;
use crate::flights::Flights;
use crate::summary::{Kind, TraceSummary};
use crate::thresholds::{LISTED_PART_SHARE, MAIN_SHARE};

/// Calls changed if they have this share of the largest change.
const AFFECTED_SHARE: f64 = 0.2;
/// Calls that are long in fewer steps may only have been interrupted.
const FEWEST_DELAYS: f64 = 8.;
/// More nodes than one in so many, or than a large switch has, are the network as a whole.
pub(crate) const NODE_PARTS: usize = 4;
const MOST_NODES: usize = 64;
/// Links are cleared by a transfer that has under one part in so many of a change.
const CLEAR_PARTS: i64 = 4;
/// A node that reaches this share of what another does is as likely the culprit.
const RIVAL_SHARE: f64 = 0.92;

/// The calls in one region and on one node.
type Cell<'a> = (&'a str, u32);

/// How much longer a cell's calls take in one run, on the rank where they changed most.
#[derive(Clone, Copy, Debug, Default)]
struct Longer {
    step_ns: f64,
    call_ns: f64,
}

/// The calls that take longer in one run.
#[derive(Debug)]
pub(crate) struct Affected<'a> {
    run: &'a TraceSummary,
    slower: usize,
    cells: BTreeMap<Cell<'a>, Longer>,
    /// The nodes that compute longer in it. They take their messages late, and those who poll for them oversleep.
    late_nodes: BTreeSet<u32>,
}

#[derive(Debug)]
pub(crate) struct Links<'a> {
    pub slower: usize,
    /// All those of the nodes.
    pub ranks: BTreeSet<u32>,
    run: &'a TraceSummary,
    /// Each with its change in a step.
    cells: BTreeMap<Cell<'a>, f64>,
}

fn cells_of(route: &Route) -> impl Iterator<Item = Cell<'_>> {
    route.waiting_nodes.iter().map(|&node| (&*route.region_path, node))
}

/// By class, the time of the fastest transfer.
type Fastest = BTreeMap<RouteClass, i64>;

fn fastest<'a>(routes: impl IntoIterator<Item = &'a Route>) -> Fastest {
    let timed = routes.into_iter().filter(|route| !route.nodes.is_empty());
    let times = timed.filter_map(|route| Some((route.class, route.fastest_ns?.0)));
    times.into_grouping_map().min().into_iter().collect()
}

/// A node, by the routes that are known to involve it.
struct Suspect<'a> {
    node: u32,
    routes: Vec<&'a Route>,
    /// The cells whose change its links can account for.
    cells: BTreeSet<Cell<'a>>,
    /// Those of them that the whole network cannot.
    proven: BTreeSet<Cell<'a>>,
    /// The most that its links can have added to every transfer.
    most_added_ns: i64,
}

impl<'a> Affected<'a> {
    /// None if no calls take much longer.
    pub fn new(run: &'a TraceSummary, slower: usize, all: &'a [Factors]) -> Option<Self> {
        let mut ranks = BTreeMap::<(&str, u32), Longer>::new();
        let sign = if slower == NEW { 1. } else { -1. };
        for factors in all.iter().filter(|it| it.key.1.is_call()) {
            for pair in &factors.pairs {
                let Some(rank) = pair.ranks[slower] else { continue };
                let time = pair.times[slower];
                let is_lasting = time.delay_ns >= FEWEST_DELAYS.sqrt() * time.delay_error_ns;
                let ns = sign
                    * (pair.ns(pair.shared + pair.own)
                        + if is_lasting { pair.delay_ns() } else { 0. });
                let longer = ranks.entry((&factors.key.0, rank)).or_default();
                longer.step_ns += ns;
                longer.call_ns += if time.pieces > 0. { ns / time.pieces } else { 0. };
            }
        }
        let mut cells = BTreeMap::<Cell, Longer>::new();
        for ((region, rank), longer) in ranks {
            let most = cells.entry((region, run.node_of(rank))).or_default();
            *most = if longer.step_ns.abs() > most.step_ns.abs() { longer } else { *most };
        }
        let matters = cells.values().any(|it| it.step_ns > LISTED_PART_SHARE * run.mean_step_ns());
        let computing = all.iter().filter(|it| it.key.1 == Kind::Compute).flat_map(|it| &it.pairs);
        let late = computing.filter(|pair| pair.stands_out && sign * pair.own > 0.);
        let late_nodes = late.filter_map(|pair| Some(run.node_of(pair.ranks[slower]?))).collect();
        matters.then_some(Self { run, slower, cells, late_nodes })
    }

    fn call_ns(&self, cell: &Cell) -> f64 {
        self.cells.get(cell).map_or(0., |longer| longer.call_ns)
    }

    fn suspects(&self, routes: &'a [Vec<Route>; 2]) -> Vec<Suspect<'a>> {
        let [of_all, before] = [self.slower, 1 - self.slower].map(|side| fastest(&routes[side]));
        let added_ns = |now: &Fastest, class: &RouteClass| {
            Some(now.get(class)? - before.get(class).map_or(0, |&ns| ns.min(of_all[class])))
        };
        let [by_node, by_node_before] = [self.slower, 1 - self.slower].map(|side| {
            let ends = |it: &'a Route| it.nodes.iter().map(move |&node| (node, it));
            routes[side].iter().flat_map(ends).into_group_map()
        });
        let suspect = |(node, routes): (u32, Vec<&'a Route>)| {
            let own = fastest(routes.iter().copied());
            let own_before = fastest(by_node_before.get(&node).into_iter().flatten().copied());
            let grown = |class: &RouteClass| Some(own.get(class)? - own_before.get(class)?);
            let most_added_ns =
                own.keys().filter_map(|it| added_ns(&own, it)).min().unwrap_or(i64::MAX);
            let if_late_ns = self.late_nodes.contains(&node).then_some(most_added_ns);
            let (mut cells, mut proven) = (BTreeSet::new(), BTreeSet::new());
            for route in &routes {
                let [own_ns, all_ns] = [&own, &of_all].map(|it| added_ns(it, &route.class));
                // Whether links lost latency or bandwidth, it shows in larger messages too.
                let larger = own.keys().filter(|it| {
                    it.kind == RouteKind::Message && it.log_bytes >= route.class.log_bytes
                });
                let larger_ns = larger
                    .flat_map(|it| [added_ns(&own, it), grown(it).map(i64::abs)])
                    .flatten()
                    .min();
                // Links that were always slow hold calls up once the work that hid them is shorter.
                let grown_ns = grown(&route.class);
                let is_news =
                    grown_ns.zip(own_ns).is_none_or(|(ns, own_ns)| CLEAR_PARTS * ns > own_ns);
                for cell in cells_of(route) {
                    let change_ns = self.call_ns(&cell) as i64;
                    if own_ns.is_some_and(|ns| CLEAR_PARTS * ns <= change_ns) {
                        continue;
                    }
                    cells.insert(cell);
                    let has_witness =
                        own_ns.and(all_ns).is_some_and(|ns| CLEAR_PARTS * ns < change_ns);
                    let shows = |ns: Option<i64>| ns.is_none_or(|ns| CLEAR_PARTS * ns > change_ns);
                    if has_witness
                        && is_news
                        && [larger_ns, grown_ns, if_late_ns].into_iter().all(shows)
                    {
                        proven.insert(cell);
                    }
                }
            }
            Suspect { node, routes, cells, proven, most_added_ns }
        };
        by_node.into_iter().map(suspect).sorted_by_key(|it| it.node).collect()
    }

    /// None unless a few nodes account for most of it.
    pub fn links(&self, routes: &'a [Vec<Route>; 2]) -> Option<Links<'a>> {
        if self.run.nodes.len() <= 2 {
            return None;
        }
        let (wide, known): (Vec<_>, Vec<_>) =
            routes[self.slower].iter().partition(|it| it.nodes.is_empty());
        // Their collectives can pass any node's change on to any other.
        let wide_regions = BTreeSet::from_iter(wide.iter().map(|route| &*route.region_path));
        let known = known.into_iter().flat_map(cells_of);
        let mut left_ns = BTreeMap::from_iter(
            known.filter_map(|cell| Some((cell, self.cells.get(&cell)?.step_ns))),
        );
        let least_ns = AFFECTED_SHARE * left_ns.values().copied().fold(0., f64::max);
        let sure_ns = |cells: &BTreeMap<Cell, f64>| {
            let sure =
                cells.iter().filter(|(cell, ns)| **ns > least_ns && !wide_regions.contains(cell.0));
            sure.map(|(_, ns)| ns).sum::<f64>()
        };
        let most_left_ns = (1. - MAIN_SHARE) * sure_ns(&left_ns);
        let suspects = self.suspects(routes);
        let culprits = self.cover(&suspects, &mut left_ns);
        if culprits.is_empty() || sure_ns(&left_ns) > most_left_ns {
            return None;
        }
        let routes = culprits.iter().flat_map(|culprit| &culprit.routes);
        let mut cells = BTreeSet::from_iter(routes.flat_map(|route| cells_of(route)));
        let added_ns = culprits.iter().map(|culprit| culprit.most_added_ns as f64);
        let hop_ns = cells.iter().map(|cell| self.call_ns(cell)).chain(added_ns).fold(0., f64::max);
        // Up a tree and down again.
        let most_ns = 2. * libm::log2(self.run.ranks.len() as f64) * hop_ns;
        // The fitted costs spread some of it over a region's other transfers too.
        let proven = culprits.iter().flat_map(|culprit| &culprit.proven).map(|cell| cell.0);
        let regions = BTreeSet::from_iter(proven.chain(wide_regions.iter().copied()));
        cells.extend(
            self.cells.keys().filter(|it| regions.contains(it.0) && self.call_ns(it) <= most_ns),
        );
        let cells = cells.into_iter().filter_map(|it| Some((it, self.cells.get(&it)?.step_ns)));
        // Slower links do not account for calls that are far longer in the other run.
        let cells = cells.filter(|&(_, ns)| ns > -least_ns).collect();
        Some(self.of_nodes(culprits.iter().map(|culprit| culprit.node).collect(), cells))
    }

    /// Takes a node whose flights are slower, and the regions that those reach.
    pub fn links_of(&self, (node, regions): (u32, BTreeSet<&str>)) -> Option<Links<'a>> {
        let cells = self
            .cells
            .iter()
            .filter(|(cell, longer)| regions.contains(cell.0) && longer.step_ns > 0.);
        let cells = cells.map(|(&cell, longer)| (cell, longer.step_ns)).collect();
        (!self.late_nodes.contains(&node)).then(|| self.of_nodes([node].into(), cells))
    }

    fn of_nodes(&self, nodes: BTreeSet<u32>, cells: BTreeMap<Cell<'a>, f64>) -> Links<'a> {
        let ranks =
            (0..self.run.ranks.len() as u32).filter(|&it| nodes.contains(&self.run.node_of(it)));
        Links { slower: self.slower, ranks: ranks.collect(), run: self.run, cells }
    }

    /// Picks the nodes that account for most of the cells, and takes those cells out.
    fn cover<'s>(
        &self,
        suspects: &'s [Suspect<'a>],
        left_ns: &mut BTreeMap<Cell<'a>, f64>,
    ) -> Vec<&'s Suspect<'a>> {
        let (mut culprits, mut first_ns) = (Vec::new(), None);
        let least_ns = LISTED_PART_SHARE * self.run.mean_step_ns();
        while culprits.len() < (self.run.nodes.len() / NODE_PARTS).clamp(1, MOST_NODES) {
            let sum_ns =
                |cells: &BTreeSet<Cell>| cells.iter().filter_map(|it| left_ns.get(it)).sum::<f64>();
            let most_ns = suspects.iter().map(|it| sum_ns(&it.cells)).fold(0., f64::max);
            let rivals = suspects.iter().filter(|it| sum_ns(&it.cells) >= RIVAL_SHARE * most_ns);
            let mut rivals = rivals.sorted_by_key(|suspect| -suspect.most_added_ns);
            if most_ns < AFFECTED_SHARE * *first_ns.get_or_insert(most_ns) {
                break;
            }
            let Some(culprit) = rivals.next().filter(|it| sum_ns(&it.proven) > least_ns) else {
                break;
            };
            // A link has two ends. Only a fast transfer on another link clears one of them.
            let is_slow = |cell| 2. * culprit.most_added_ns as f64 > self.call_ns(cell);
            let is_always_slow =
                culprit.proven.iter().filter(|it| left_ns.get(it) > Some(&least_ns)).any(is_slow);
            if rivals.any(|rival| {
                !is_always_slow || rival.most_added_ns >= culprit.most_added_ns / CLEAR_PARTS
            }) {
                break;
            }
            culprits.push(culprit);
            left_ns.retain(|cell, _| !culprit.cells.contains(cell));
        }
        culprits
    }
}

impl Links<'_> {
    /// Whether most of it lies where late ranks lengthen calls too, in polls or collectives, and no flight there is
    /// proven slower.
    pub fn may_be_of_late_ranks(&self, flights: &Flights) -> bool {
        let is_doubtful = |region| {
            flights.shown(region).is_some_and(|shown| {
                (shown.is_polled || !shown.has_messages)
                    && shown.added_ns == 0
                    && !shown.has_later_collective
            })
        };
        let regions =
            self.cells.iter().map(|(cell, ns)| (cell.0, ns.max(0.))).into_grouping_map().sum();
        let regions = BTreeMap::from_iter(regions);
        let doubtful_ns = regions.iter().filter(|it| is_doubtful(it.0)).map(|it| it.1).sum::<f64>();
        doubtful_ns > MAIN_SHARE * regions.values().sum::<f64>()
    }
}

/// The run whose slower links account for a rank's calls in a region, if any does.
pub(crate) fn slower_run(all: &[Links], region: &str, ranks: [Option<u32>; 2]) -> Option<usize> {
    let change_ns = |links: &Links| {
        let ns = links.cells.get(&(region, links.run.node_of(ranks[links.slower]?)))?;
        Some((*ns as i64, links.slower))
    };
    all.iter().filter_map(change_ns).max().map(|(_, slower)| slower)
}

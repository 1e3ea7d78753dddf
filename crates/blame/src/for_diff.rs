//! What a comparison with another trace asks of a run.

use std::collections::BTreeMap;
use std::ops::Range;

use itertools::Itertools;
use parking_lot::Mutex;
use ripplecast_sim::{Arrival, Scenario, SimError, Totals};
use ripplecast_tile::{GraphPlan, Group, Link, LinkKind, RegionId, WindowId};
use ripplecast_trace::{Collective, Nanos, RankId};
use ripplecast_wire::{FlightBounds, FlightClass, Network, Route, RouteClass, RouteKind};

use crate::flights::{Class, FlightKind};
use crate::{Result, Run, Stored};

/// A step's first windows show its routes.
const ROUTE_WINDOWS: usize = 4;
/// The bounds of flights are from the windows around the middle that have so many events.
const FLIGHT_EVENTS: u64 = 16_000_000;

impl Run {
    /// By region, how long all ranks together waited for others.
    pub fn waits_by_region(&self, stored: &dyn Stored) -> Result<Vec<Nanos>> {
        let waits = Mutex::new(vec![Nanos::ZERO; self.summary.plan.regions.len()]);
        let add = |totals: Totals| {
            let sums = &mut *waits.lock();
            sums.iter_mut().zip(totals.regions).for_each(|(sum, own)| *sum += own.waits.total());
        };
        stored.totals(&Vec::from_iter(0..stored.stretches().len()), false, &add)?;
        Ok(waits.into_inner())
    }

    /// The time that each scenario takes off the run.
    pub fn gains_of(&self, each: &[Scenario]) -> Result<Vec<i64>> {
        let only_mends =
            |own: &Scenario| *own == Scenario { mend: own.mend.clone(), ..Scenario::default() };
        if each.iter().all(|own| own.mend.is_empty()) || !each.iter().all(only_mends) {
            return self.gains_ns(each);
        }
        let table = self.entries()?;
        let cuts = each.iter().map(|mends| table.cuts(&self.summary.plan, mends).map(Into::into));
        self.gains_of_cuts(cuts.try_collect().map_err(SimError::from)?)
    }

    pub fn network(&self) -> Result<Network> {
        let (plan, mut spells_ns) = (&self.summary.plan, BTreeMap::<String, Nanos>::new());
        for slower in self.flights()?.slower.iter().filter(|slower| slower.since_ns > 0) {
            let path = &plan.regions[slower.region.index()].path;
            *spells_ns.entry(path.clone()).or_default() += Nanos(slower.since_ns);
        }
        let (routes, flights) =
            (self.routes()?, self.flights_by_nodes(0..plan.windows.len() as u32)?);
        let table = self.entries()?;
        let polled =
            table.polled.iter().map(|region| plan.regions[region.index()].path.clone()).collect();
        Ok(Network {
            routes,
            flights,
            spells_ns,
            polled,
            clock_slack_ns: Nanos(plan.clock_slack_ns),
        })
    }

    /// Those around the middle of some windows.
    pub(crate) fn flights_by_nodes(&self, among: Range<u32>) -> Result<Vec<FlightBounds>> {
        let (plan, windows) = (&self.summary.plan, among.len() as u64);
        let events = self.summary.events_in(among.clone());
        let count =
            (windows * FLIGHT_EVENTS / events.max(1)).max(ROUTE_WINDOWS as u64).min(windows);
        let first = u64::from(among.start) + (windows - count) / 2;
        let parts = Vec::from_iter((first as u32..(first + count) as u32).map(|at| at..at + 1));
        let mut all = BTreeMap::new();
        for (path, bounds) in self.flight_bounds_here(&parts)?.iter() {
            let node = |rank: RankId| plan.rank_node.get(rank.index()).copied();
            let key = (
                path.class.region,
                flight_class(path.class),
                node(path.rank),
                path.peer.and_then(node),
            );
            let (at_most_ns, at_least_ns) = all.entry(key).or_insert((i64::MAX, 0));
            *at_most_ns = bounds.at_most_ns().min(*at_most_ns);
            *at_least_ns = (bounds.at_least_ns / bounds.blocked.max(1) as i64).max(*at_least_ns);
        }
        let each = all.into_iter().filter_map(
            |((region, class, node, peer_node), (at_most_ns, at_least_ns))| {
                let region_path = plan.regions[region.index()].path.clone();
                let (at_most_ns, at_least_ns) = (Nanos(at_most_ns), Nanos(at_least_ns));
                Some(FlightBounds {
                    region_path,
                    class,
                    node: node?,
                    peer_node,
                    at_most_ns,
                    at_least_ns,
                })
            },
        );
        Ok(each.collect())
    }

    /// The transfers around the middle step.
    fn routes(&self) -> Result<Vec<Route>> {
        let (plan, group) = (&self.summary.plan, self.summary.group());
        let middle = match group.steps.len() {
            0 => group.start_up,
            steps => group.phase_at(steps / 2),
        };
        let mut routes = BTreeMap::<(RegionId, RouteClass, Vec<u32>), Waits>::new();
        for window in self.summary.windows_of(&(middle..=middle)).take(ROUTE_WINDOWS) {
            let view = self.view(WindowId(window))?.afresh();
            view.expand(0..plan.ranks())?;
            // A collective's members wait for the same entry: the root's, or the last.
            let mut collectives = BTreeMap::<(RegionId, RouteClass, Arrival, u32), Waits>::new();
            for (rank, &node) in (0..).zip(&plan.rank_node) {
                for call in view.calls(RankId(rank))? {
                    for (link, start) in call.links() {
                        let Some(class) = class_of(link) else { continue };
                        let region = call.action.region;
                        let waits = match (link.kind, plan.rank_node.get(start.rank.index())) {
                            _ if class.is_local => {
                                routes.entry((region, class, vec![node])).or_default()
                            }
                            (LinkKind::Collective(group), Some(_))
                                if shows_members(group, plan) =>
                            {
                                collectives.entry((region, class, start, group.nodes)).or_default()
                            }
                            (LinkKind::Collective(_), _) | (_, None) => {
                                routes.entry((region, class, Vec::new())).or_default()
                            }
                            (_, Some(&other)) => {
                                let ends = vec![node.min(other), node.max(other)];
                                routes.entry((region, class, ends)).or_default()
                            }
                        };
                        let has_crossed =
                            plan.rank_node.get(start.rank.index()).is_some_and(|&it| {
                                it != node || class.is_local && start.rank.0 != rank
                            });
                        waits.add(node, has_crossed.then_some(Nanos(call.end_ns) - start.time));
                    }
                }
            }
            for ((region, class, start, count), waits) in collectives {
                let source = plan.rank_node[start.rank.index()];
                let nodes = waits.0.keys().copied().merge([source]).dedup().collect_vec();
                let known = if nodes.len() == count as usize { nodes } else { Vec::new() };
                let mut members = Vec::new();
                for (node, mut ns) in waits.0 {
                    // The root's data may pass through any member, but a fast arrival clears only its two ends.
                    if is_from_root(class) && !known.is_empty() && ns.is_some() {
                        let ends = vec![node.min(source), node.max(source)];
                        routes.entry((region, class, ends)).or_default().add(node, ns.take());
                    }
                    members.push((node, ns));
                }
                let all = routes.entry((region, class, known)).or_default();
                members.into_iter().for_each(|(node, ns)| all.add(node, ns));
            }
        }
        let route = |((region, class, nodes), waits): ((RegionId, _, _), Waits)| Route {
            region_path: plan.regions[region.index()].path.clone(),
            class,
            nodes,
            waiting_nodes: waits.0.keys().copied().collect(),
            fastest_ns: waits.0.into_values().flatten().min(),
        };
        Ok(routes.into_iter().map(route).collect())
    }
}

/// Whether a collective's waits can show that it leaves some nodes out.
fn shows_members(Group { kind, members, nodes }: Group, plan: &GraphPlan) -> bool {
    let waits_alone = matches!(kind, Collective::Reduce | Collective::Gather | Collective::Scan);
    (members == 2 || !waits_alone) && (nodes as usize) < plan.nodes.len()
}

fn is_from_root(class: RouteClass) -> bool {
    let rooted = [Collective::Bcast, Collective::Scatter].map(|kind| kind as u8);
    matches!(class.kind, RouteKind::Collective { operation, .. } if rooted.contains(&operation))
}

fn flight_class(class: Class) -> FlightClass {
    let kind = match class.kind {
        FlightKind::Message | FlightKind::Block => RouteKind::Message,
        FlightKind::Probe => RouteKind::Envelope,
        FlightKind::Reply => RouteKind::Reply,
        FlightKind::Collective { kind, members, .. } => {
            RouteKind::Collective { operation: kind, rounds: members.next_power_of_two().ilog2() }
        }
    };
    FlightClass { kind, bytes: class.bytes, is_local: !class.off_node }
}

/// None for an edge that the build has inferred.
fn class_of(link: &Link) -> Option<RouteClass> {
    let kind = match link.kind {
        LinkKind::Message => RouteKind::Message,
        LinkKind::Probe => RouteKind::Envelope,
        LinkKind::Rendezvous | LinkKind::Synchronous => RouteKind::Reply,
        LinkKind::Collective(Group { kind, members, .. }) => RouteKind::Collective {
            operation: kind as u8,
            rounds: members.next_power_of_two().ilog2(),
        },
        _ => return None,
    };
    Some(RouteClass { kind, log_bytes: link.bytes.checked_ilog2(), is_local: !link.off_node })
}

/// The nodes that wait, each with its fastest transfer from another.
#[derive(Default)]
struct Waits(BTreeMap<u32, Option<Nanos>>);

impl Waits {
    fn add(&mut self, node: u32, ns: Option<Nanos>) {
        let fastest_ns = self.0.entry(node).or_default();
        *fastest_ns = fastest_ns.iter().copied().chain(ns).min();
    }
}

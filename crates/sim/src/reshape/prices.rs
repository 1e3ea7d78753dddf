//! What an edge costs more with more bytes, between other nodes, or through a slower switch.
//!
//! Each keeps its recorded cost, and gains what the model says of the change. At an end of the range that
//! is the least or the most under any network that the trace allows.

use std::cmp::Ordering;

use ripplecast_tile::remap::Readings;
use ripplecast_tile::{
    End, GraphPlan, Link, LinkCosts, LinkKind, LogGps, Network, OwnCost, Parameter, Rival,
};
use ripplecast_trace::RankId;
use rustc_hash::FxHashMap;

use super::editor::{Findings, Nodes};
use super::entry::Edge;
use super::links::{Crossed, Links, Path, Switch};
use super::route_fit::SCATTER_NS;
use super::routes::Route;

/// On a node and between nodes, the least and the most of a cost that the trace does not show.
const UNKNOWN_LATENCY_NS: [[i64; 2]; 2] = [[100, 1_000], [800, 50_000]];
const UNKNOWN_PER_BYTE_FS: [[i64; 2]; 2] = [[20_000, 400_000], [20_000, 1_000_000]];
/// Each end moves out by one part in so many, for what even the true costs leave in residuals.
pub(super) const MARGIN: i64 = 8;
/// Flights are taken to grow with the traffic up to so many times, since a recording may have next to none.
const MOST_TRAFFIC: f64 = 4.;

#[derive(Debug)]
pub(super) struct Prices {
    costs: LinkCosts,
    /// The end of the range by whose eager limits senders wait.
    end: Option<End>,
    /// The networks that may have been recorded, with the fitted one.
    possible: Vec<Network>,
    /// The rival in which the node is the slower path, if the trace does not show which is.
    swapped: Option<Network>,
    /// For an edge that changes its nodes: the likeliest network, that with the mean flights between nodes, and that with the slow ones.
    moved: [Network; 3],
    /// By path: whether the trace shows a send that waited for its receive.
    shows_handshake: [bool; 2],
    pub links: Option<Links>,
}

impl Prices {
    pub fn new(plan: &GraphPlan, end: Option<End>) -> Self {
        let evidence = |off_node: bool, parameter| {
            let is_its = |it: &&ripplecast_tile::Evidence| {
                (it.off_node, it.parameter) == (off_node, parameter)
            };
            plan.evidence.iter().find(is_its).filter(|it| it.fitted)
        };
        let paths = |off_node: bool, fitted: LogGps| {
            // Rivals stand for what is open between nodes, where the job had any such path.
            let is_open =
                |it| evidence(off_node, it).is_none() && (!off_node || plan.rivals.is_empty());
            let of_end = |end: usize| {
                let mut path = fitted;
                if is_open(Parameter::Latency) {
                    path.latency_ns = UNKNOWN_LATENCY_NS[usize::from(off_node)][end];
                }
                if is_open(Parameter::PerByte) {
                    path.per_byte_fs = UNKNOWN_PER_BYTE_FS[usize::from(off_node)][end];
                }
                path
            };
            [fitted, of_end(0), of_end(1)]
        };
        let mut possible = Vec::new();
        let (rivals, swapped): (Vec<&Network>, Vec<_>) =
            plan.rivals.iter().partition(|it| it.on_node == plan.network.on_node);
        for network in [&plan.network].into_iter().chain(rivals) {
            let both =
                itertools::iproduct!(paths(false, network.on_node), paths(true, network.off_node));
            for own in both.map(|(on_node, off_node)| Network { on_node, off_node, ..*network }) {
                possible.extend((!possible.contains(&own)).then_some(own));
            }
        }
        let shows = |off_node| {
            evidence(off_node, Parameter::EagerLimit).is_some_and(|it| it.doubt.is_none())
        };
        let likeliest = plan.network;
        let scatter = plan.transfers.scatter;
        let (mean, slow) = (scatter.mean.unwrap_or(likeliest.off_node), scatter.slow);
        Self {
            costs: plan.link_costs(),
            end,
            moved: [
                likeliest,
                Network { off_node: mean, ..likeliest },
                Network { off_node: slow, ..likeliest },
            ],
            possible,
            swapped: swapped.first().copied().copied(),
            shows_handshake: [false, true].map(shows),
            links: None,
        }
    }

    /// Whether it is over the fitted eager limit.
    pub fn is_large(&self, link: &Link) -> bool {
        link.bytes > self.costs.path(link.off_node).eager_bytes
    }

    /// The largest message that is sent without a handshake.
    fn eager_bytes(&self, off_node: bool, end: Option<End>) -> u64 {
        let ([least, most], path) =
            (self.costs.transfers.eager_bytes[usize::from(off_node)], self.costs.path(off_node));
        match end {
            Some(End::Low) => most.max(path.eager_bytes),
            Some(End::High) => least.min(path.eager_bytes),
            None if self.shows_handshake[usize::from(off_node)] => path.eager_bytes,
            None => most.max(path.eager_bytes),
        }
    }

    /// Whether a message that has grown needs a handshake that the recorded graph lacks.
    pub fn outgrows(&self, off_node: bool, [old_bytes, bytes]: [u64; 2], end: Option<End>) -> bool {
        let was_eager = old_bytes <= self.costs.path(off_node).eager_bytes;
        was_eager && bytes > old_bytes.max(self.eager_bytes(off_node, end))
    }

    /// Whether any message can, at an end of the range.
    pub fn can_outgrow(&self, end: Option<End>) -> bool {
        [false, true].iter().any(|&off_node| self.eager_bytes(off_node, end) < u64::MAX)
    }

    pub fn fitted(&self) -> &Network {
        &self.costs.network
    }

    /// Whether tiles are [anchored anew](super::route_prices) as they are read.
    pub fn has_own_routes(&self) -> bool {
        self.links.as_ref().is_some_and(|it| !it.route_costs.are_fitted())
    }

    pub fn end(&self) -> Option<End> {
        self.end
    }

    /// Whether calls' residuals are mostly the time by which flights between nodes outlast the fit. A placement then changes them.
    pub fn moves_residuals(&self) -> bool {
        self.links.as_ref().is_some_and(|it| it.is_placed)
            && self.costs.transfers.scatter.mean.is_some()
    }

    /// Takes what a link between nodes costs more at an end. Flights that scatter may have been queued behind each other, and then
    /// follow the traffic, whether or not their own ranks move.
    fn with_queues_ns(&self, change: &([Link; 2], bool), end: End, change_ns: i64) -> i64 {
        let [old, new] = &change.0;
        let traffic = self.links.as_ref().and_then(|it| it.traffic).filter(|_| new.off_node);
        let Some(traffic) = traffic else { return change_ns };
        let usual_ns = self.change_ns(change, None);
        let flight_ns = self.costs.anchored_ns(old) + i64::from(old.own.open_ns) + usual_ns;
        let queued_ns = usual_ns + (flight_ns as f64 * (traffic.min(MOST_TRAFFIC) - 1.)) as i64;
        if end == End::Low { change_ns.min(queued_ns) } else { change_ns.max(queued_ns) }
    }

    /// What a new link costs more than an old one between the same ranks, `by_mean` flights or else by the fit.
    fn change_ns(&self, ([old, new], by_mean): &([Link; 2], bool), end: Option<End>) -> i64 {
        let is_growing =
            new.bytes > old.bytes && old.bytes <= self.costs.path(old.off_node).eager_bytes;
        let limits =
            [None, Some(End::Low), Some(End::High)].map(|end| self.eager_bytes(new.off_node, end));
        let change_ns = |network: &Network, limit: u64| {
            let mut grown = *network;
            if is_growing {
                (grown.on_node.eager_bytes, grown.off_node.eager_bytes) = (limit, limit);
            }
            let old_ns =
                if is_growing && old.bytes <= limit { grown } else { *network }.anchored_ns(old);
            grown.anchored_ns(new) - old_ns
        };
        let (likeliest, more) = match old.bytes == new.bytes {
            true => (&self.moved[usize::from(*by_mean)], &self.moved[..]),
            false => (&self.costs.network, &[][..]),
        };
        let all = itertools::iproduct!(self.possible.iter().chain(more), limits)
            .map(|(network, limit)| change_ns(network, limit));
        match end {
            None => change_ns(likeliest, limits[0]),
            Some(End::Low) => {
                // What a slow call took beyond the fit may have been its old link's.
                let open_ns =
                    if old.off_node && !new.off_node { old.own.open_ns.into() } else { 0 };
                all.min().map_or(0, |ns| ns - ns.abs() / MARGIN - open_ns)
            }
            Some(End::High) => all.max().map_or(0, |ns| ns + ns.abs() / MARGIN),
        }
    }

    /// What a link may cost more or less than the flights have shown, if it gets another level of switches.
    fn other_level_ns(&self, link: &Link, (old, new): (Option<Route>, Route)) -> Readings {
        let shown = self.links.iter().flat_map(|it| &it.route_costs.shown).map(|it| it.level);
        let order = old.map(|old| new.level.cmp(&old.level));
        let are_uneven = self.links.as_ref().is_some_and(|it| it.route_costs.are_uneven);
        if order.is_none() && are_uneven
            || order == Some(Ordering::Equal)
            || shown.clone().any(|it| it == new.level)
        {
            // Flights do not tell levels apart that differ by less than their scatter.
            let by_ns =
                order.map_or(0, |it| it as i64) * (SCATTER_NS + self.costs.cost_ns(link) / MARGIN);
            return [by_ns.min(0), by_ns.max(0), 0];
        }
        let change_ns = |end: End| {
            let [latency_ns, per_byte_fs] =
                [UNKNOWN_LATENCY_NS, UNKNOWN_PER_BYTE_FS].map(|all| all[1][end as usize]);
            let off_node = LogGps { latency_ns, per_byte_fs, ..self.costs.off_node };
            Network { off_node, ..self.costs.network }.change_ns(&self.costs, link)
        };
        // A nearer one is no slower, and a farther one no quicker.
        let mut known = shown.chain(old.map(|it| it.level));
        let has_nearer = known.clone().any(|it| it < new.level);
        let low_ns = if has_nearer { 0 } else { change_ns(End::Low).min(0) };
        let high_ns = if known.any(|it| it > new.level) { 0 } else { change_ns(End::High).max(0) };
        [low_ns, high_ns, 0]
    }

    /// How many flights between nodes follow one another in an edge.
    pub fn rounds_on(network: &Network, link: &Link) -> i64 {
        let LinkKind::Collective(group) = link.kind else { return 1 };
        let algorithm = network.algorithms[group.kind as usize];
        i64::from(network.rounds(algorithm, group, link.bytes)[1].count.max(1))
    }

    /// How many of a link's flights go through a switch: likeliest, at least and at most.
    pub fn crossings(&self, link: &Link, Crossed { share, is_sure }: Crossed) -> [i64; 3] {
        let is_large = link.bytes > self.costs.off_node.eager_bytes;
        match (share, link.kind) {
            (Some(share), _) => {
                let rounds = Self::rounds_on(&self.costs, link);
                let each = self.possible.iter().map(|network| Self::rounds_on(network, link));
                let likeliest = libm::round(share * rounds as f64) as i64;
                [likeliest.max((share > 0.).into()), is_sure.into(), each.fold(rounds, i64::max)]
            }
            // A message pays once, whatever its handshake. A large one does so when its data move.
            (None, LinkKind::Synchronous) if !is_large => [0, 0, 1],
            (None, LinkKind::Probe) if is_large => [0, 0, 1],
            (None, _) => [1; 3],
        }
    }

    /// What a switch adds to a link that goes through it.
    fn switch_ns(
        &self,
        switch: &Switch,
        (link, crossed): (&Link, Crossed),
        findings: &mut Findings,
    ) -> Readings {
        let Rival { recorded, changed } = switch.changes.rival(self.costs.network);
        let (flights, rounds) = match (crossed.share, link.kind) {
            (Some(_), _) => (*link, Self::rounds_on(&recorded, link)),
            (None, LinkKind::Probe) => (*link, 1),
            (None, _) => (Link { kind: LinkKind::Progress, ..*link }, 1),
        };
        let mut counts = self.crossings(link, crossed);
        counts[1] *= i64::from(!switch.has_twin);
        let under = |change_ns: &dyn Fn(&Link) -> i64| {
            let whole_ns = change_ns(&flights);
            counts.map(|count| whole_ns * count / rounds)
        };
        let readings_ns =
            under(&|link| changed.change_ns(&recorded, &Link { own: OwnCost::default(), ..*link }));
        let [low, high] =
            switch.ends.each_ref().map(|end| under(&|link| end.change_of_nodes_ns(link)));
        let with_margins = readings_ns.map(|ns| [ns - ns.abs() / MARGIN, ns + ns.abs() / MARGIN]);
        let ends_ns = [
            with_margins.iter().map(|it| it[0]).chain(low).fold(i64::MAX, i64::min),
            with_margins.iter().map(|it| it[1]).chain(high).fold(i64::MIN, i64::max),
        ];
        (0..2).for_each(|at| findings.has_ends[at] |= ends_ns[at] != readings_ns[0]);
        [ends_ns[0], ends_ns[1], readings_ns[0]]
    }
}

/// Remembers the prices of one shard, whose edges have few links.
pub(super) struct Priced<'a> {
    pub prices: &'a Prices,
    changes_ns: FxHashMap<([Link; 2], bool), Readings>,
    /// By link, switch and share.
    switches_ns: FxHashMap<(Link, usize, Option<u64>, bool), Readings>,
}

impl<'a> Priced<'a> {
    pub fn new(prices: &'a Prices) -> Self {
        Self { prices, changes_ns: FxHashMap::default(), switches_ns: FxHashMap::default() }
    }

    fn change_ns(&mut self, old: &Link, new: Link, by_mean: bool) -> Readings {
        let (change, prices) = (([*old, new], by_mean), self.prices);
        let readings = || {
            let is_placement = old.bytes == new.bytes;
            let [low_ns, high_ns] = End::ALL.map(|end| {
                let ns = if *old == new { 0 } else { prices.change_ns(&change, Some(end)) };
                if is_placement { prices.with_queues_ns(&change, end, ns) } else { ns }
            });
            [low_ns, high_ns, prices.change_ns(&change, None)]
        };
        *self.changes_ns.entry(change).or_insert_with(readings)
    }

    /// What a link costs more with so many bytes.
    pub fn growth_ns(&mut self, link: &Link, bytes: u64) -> Readings {
        match link.bytes == bytes {
            true => Readings::default(),
            false => self.change_ns(link, Link { bytes, ..*link }, false),
        }
    }

    /// That of an edge which was not recorded.
    pub fn cost_ns(&mut self, link: &Link) -> Readings {
        let least = Link { bytes: 0, ..*link };
        let least_ns = self.prices.costs.anchored_ns(&least);
        self.growth_ns(&least, link.bytes).map(|ns| least_ns + ns)
    }

    /// Gives the edges of a rank's call on a communicator the links of its new node. Says whether the call is rid of its residual.
    ///
    /// That holds what its flights between nodes took beyond the fit. A call that had none gains the mean of that with its first.
    pub fn place(
        &mut self,
        (rank, comm): (RankId, u32),
        edges: &mut [Edge],
        nodes: &Nodes,
        findings: &mut Findings,
    ) -> bool {
        let Some(links) = self.prices.links.as_ref().filter(|it| it.is_placed) else {
            return false;
        };
        let leaves_node = |edges: &[Edge]| edges.iter().any(|it| it.link.off_node);
        let left_node = leaves_node(edges);
        // Under that rival the edges were anchored at the wrong costs, whether they move or not.
        let swapped =
            self.prices.swapped.filter(|_| left_node && edges.iter().any(|it| !it.link.off_node));
        for edge in &mut *edges {
            let (mut link, before_ns) = (edge.link, edge.cost.more_ns);
            let anchored_ns = swapped.map_or(0, |_| self.prices.costs.anchored_ns(&link));
            let path = links.path(rank, [comm, nodes.source(edge).mark.comm], (&link, edge.peer));
            match path {
                Path::Unknown => continue,
                Path::Among(spread) => {
                    if let LinkKind::Collective(group) = &mut link.kind {
                        (group.nodes, link.off_node) = (spread.nodes, spread.nodes > 1);
                    }
                }
                Path::Between(ends @ [own, other]) => {
                    link.off_node = own != other;
                    if let LinkKind::Collective(group) = &mut link.kind {
                        group.nodes = 1 + u32::from(link.off_node);
                    }
                    let costs = &self.prices.costs;
                    if link.off_node != edge.link.off_node || !costs.transfers.slow_nodes.is_empty()
                    {
                        (link.own, link.queued_bytes) =
                            (OwnCost::default(), link.queued_bytes * u64::from(link.off_node));
                        link.own =
                            if link.off_node { costs.own_cost(ends, &link) } else { link.own };
                    }
                }
            }
            if link != edge.link || link.off_node && links.traffic.is_some() {
                findings.has_ends = [true; 2];
                // A collective has a flight in each round.
                let by_mean =
                    link.off_node && (!left_node || link.is_collective() && edge.link.off_node);
                edge.cost.add(self.change_ns(&edge.link, link, by_mean));
                edge.link = link;
            }
            if let Some(swapped) = swapped.filter(|_| !link.is_collective()) {
                let [low_ns, high_ns, _] = &mut edge.cost.more_ns;
                let change_ns = swapped.anchored_ns(&link) - anchored_ns;
                (*low_ns, *high_ns) = (
                    (*low_ns).min(before_ns[0] + change_ns),
                    (*high_ns).max(before_ns[1] + change_ns),
                );
                findings.has_ends = [true; 2];
            }
            if let [old, Some(new)] = links.routes_of(path, [rank, edge.peer]) {
                let more_ns = self.prices.other_level_ns(&link, (old, new));
                (0..2).for_each(|end| findings.has_ends[end] |= more_ns[end] != 0);
                edge.cost.add(more_ns);
            }
        }
        left_node && self.prices.moves_residuals() && !leaves_node(edges)
    }

    /// Adds what the switches cost them more.
    pub fn cross(
        &mut self,
        (rank, comm): (RankId, u32),
        edges: &mut [Edge],
        nodes: &Nodes,
        findings: &mut Findings,
    ) {
        let Some(links) = self.prices.links.as_ref().filter(|it| !it.switches.is_empty()) else {
            return;
        };
        let mut gains_ns = vec![0; edges.len()];
        for (edge, gain_ns) in edges.iter_mut().zip(&mut gains_ns).filter(|it| it.0.link.off_node) {
            let (link, comms) = (&edge.link, [comm, nodes.source(edge).mark.comm]);
            let path = links.path(rank, comms, (link, edge.peer));
            for (at, crossed) in links.crossed(path, link, [rank, edge.peer]) {
                findings.crosses_a_switch = true;
                let price =
                    || self.prices.switch_ns(&links.switches[at], (link, crossed), findings);
                let key = (*link, at, crossed.share.map(f64::to_bits), crossed.is_sure);
                let price_ns = *self.switches_ns.entry(key).or_insert_with(price);
                edge.cost.add(price_ns);
                *gain_ns -= price_ns[End::Low as usize];
            }
        }
        // The trace does not say how early the call's other messages came.
        let most_ns = gains_ns.iter().copied().fold(0, i64::max);
        for (edge, gain_ns) in edges.iter_mut().zip(gains_ns).filter(|it| it.0.link.off_node) {
            edge.cost.add([-(most_ns - gain_ns.max(0)).max(0), 0, 0]);
        }
    }
}

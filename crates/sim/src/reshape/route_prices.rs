//! Anchors a recorded tile's edges anew, at the [costs of their own routes](RouteCosts).
//!
//! An edit serves all windows of one shape, and so [prices](super::prices) a change by the fit to all links. How much of
//! a call's time was a slow route's depends on its times. So as a tile is read, that time moves from the call's residual into
//! its edges, and each edge gains what the change makes of its own costs, less what the edit gives it.

use ripplecast_tile::{End, Lengths, Link, LinkKind, LogGps, Network};
use ripplecast_trace::RankId;

use super::links::{Crossed, Links};
use super::prices::{MARGIN, Prices};
use super::route_fit::{Account, Slow, closed_ns, flight_ns, is_far_over};
use super::routes::Route;
use super::timed::{Timed, Wait};

/// One edge between nodes, or one that will be.
struct Leg<'a> {
    edge: usize,
    link: &'a Link,
    /// As recorded and as placed. `None` is on a node.
    routes: [Option<Route>; 2],
    /// How often it goes through each of the scenario's switches.
    crossed: Vec<(usize, Crossed)>,
    is_among_many: bool,
}

struct Anchor<'a> {
    prices: &'a Prices,
    links: &'a Links,
    fitted: &'a Network,
    costs: &'a Account,
    sound: LogGps,
    end: Option<End>,
}

/// The tile's lengths for the likeliest replay, or for one `end` of the range. A cost may be negative until the edit has added to it.
pub(super) fn lengths(prices: &Prices, timed: &Timed, end: Option<End>) -> Lengths {
    let (mut lengths, fitted) = (timed.lengths.clone(), prices.fitted());
    if let Some(links) = &prices.links {
        let costs = links.route_costs.at(end);
        let sound = costs.sound.unwrap_or(fitted.off_node);
        let anchor = Anchor { prices, links, fitted, costs, sound, end };
        timed.waits.iter().for_each(|wait| anchor.call(timed, wait, &mut lengths));
    }
    lengths
}

impl Anchor<'_> {
    fn leg<'a>(
        &self,
        (rank, comm): (RankId, u32),
        (edge, link, peer): (usize, &'a Link, RankId),
    ) -> Option<Leg<'a>> {
        (!matches!(link.kind, LinkKind::Buffers | LinkKind::File)).then_some(())?;
        let path = self.links.path(rank, [comm, 0], (link, peer));
        let routes = self.links.routes_of(path, [rank, peer]);
        (routes != [None; 2]).then_some(())?;
        let crossed = self.links.crossed(path, link, [rank, peer]).collect();
        Some(Leg { edge, link, routes, crossed, is_among_many: path.is_among_many() })
    }

    /// How many flights between nodes follow one another in it.
    fn rounds(&self, leg: &Leg) -> i64 {
        if leg.is_among_many { Prices::rounds_on(self.fitted, leg.link) } else { 1 }
    }

    /// And how many can be slow on a route.
    fn slow_flights(&self, leg: &Leg, slow: &Slow) -> i64 {
        if leg.is_among_many { self.rounds(leg) } else { slow.crossings(self.bytes(leg)) }
    }

    /// What one of those costs more on a path than on the fitted one.
    fn round_ns(&self, leg: &Leg, off_node: LogGps) -> i64 {
        let link = match leg.link.kind {
            _ if leg.is_among_many => Link::new(leg.link.kind, true, leg.link.bytes),
            _ => Link::new(LinkKind::Progress, true, self.bytes(leg)),
        };
        Network { off_node, ..*self.fitted }.change_ns(self.fitted, &link) / self.rounds(leg)
    }

    /// Those that it waits for.
    fn bytes(&self, leg: &Leg) -> u64 {
        let is_small = leg.link.bytes <= self.fitted.off_node.eager_bytes;
        match leg.link.kind {
            LinkKind::Probe => 0,
            LinkKind::Synchronous if is_small => 0,
            _ => leg.link.bytes,
        }
    }

    fn sound_ns(&self, leg: &Leg) -> i64 {
        match leg.is_among_many {
            true => {
                self.fitted.cost_ns(leg.link) + self.rounds(leg) * self.round_ns(leg, self.sound)
            }
            false => flight_ns(&self.sound, self.bytes(leg)),
        }
    }

    /// What a message takes on a node, if that is less than its fitted cost.
    fn on_node_ns(&self, link: &Link) -> Option<i64> {
        let path = self.costs.on_node.filter(|_| !link.is_collective())?;
        Some(flight_ns(&path, link.bytes))
    }

    /// What a flight takes longer there than on a sound route.
    fn excess_ns(&self, leg: &Leg, path: LogGps) -> i64 {
        (self.round_ns(leg, path) - self.round_ns(leg, self.sound)).max(0)
    }

    /// The costs of the slowest route that it takes.
    fn slow(&self, leg: &Leg, route: Option<Route>) -> Option<&Slow> {
        let (route, all) = (route?, &self.costs.slow);
        if !leg.is_among_many {
            return all.get(&route);
        }
        let taken = all.iter().filter(|it| route.covers(*it.0)).map(|it| it.1);
        taken.max_by_key(|it| self.excess_ns(leg, it.readings[0]))
    }

    fn call(&self, timed: &Timed, wait: &Wait, lengths: &mut Lengths) {
        let call = (wait.rank, timed.tile.action_of(wait.entry).comm);
        let legs = Vec::from_iter(timed.edges(wait).filter_map(|edge| self.leg(call, edge)));
        let recorded = || legs.iter().filter(|leg| leg.routes[0].is_some());
        let (costs, closed_ns) = (self.costs, closed_ns(timed, wait, self.fitted));
        let ready_ns = |cost_ns: &[i64]| {
            let arrivals_ns = wait.edges.clone().map(|edge| timed.cause_ns(edge) + cost_ns[edge]);
            arrivals_ns.fold(wait.start_ns, i64::max)
        };
        let cost_ns = &mut lengths.cost_ns;

        // At the high end, a route that only slower ones hid may be as slow as they.
        let has_slow = recorded().any(|leg| self.slow(leg, leg.routes[0]).is_some());
        for (edge, link, _) in timed.edges(wait).filter(|it| !it.1.off_node) {
            cost_ns[edge] = self.on_node_ns(link).map_or(cost_ns[edge], |ns| ns.min(cost_ns[edge]));
        }
        let mut dearest_ns = 0;
        for leg in recorded() {
            let is_slow = self.slow(leg, leg.routes[0]).is_some();
            let is_shown =
                leg.routes[0].is_some_and(|it| self.links.route_costs.shown.contains(&it));
            let may_be_sound = self.end != Some(End::High) || is_shown || leg.is_among_many;
            // The low end's own reading of a slow call already lets all its edges gain.
            let is_read =
                self.end == Some(End::Low) && leg.link.own.open_ns > 0 && !self.links.is_placed;
            if !is_read && (is_slow || may_be_sound && (has_slow || costs.sound.is_some())) {
                let sound_ns = match costs.sound {
                    Some(_) => self.sound_ns(leg),
                    None => self.fitted.cost_ns(leg.link),
                };
                cost_ns[leg.edge] = cost_ns[leg.edge].min(sound_ns);
            }
            dearest_ns = dearest_ns.max(cost_ns[leg.edge]);
        }
        let is_unexplained = is_far_over(closed_ns - ready_ns(cost_ns), dearest_ns);

        let mut gains_ns = Vec::new();
        for leg in &legs {
            // How many of its flights were slow.
            let (slow, mut flights) = (self.slow(leg, leg.routes[0]), 0.);
            if let Some(slow) = slow.filter(|it| is_unexplained || it.is_lasting) {
                let (sound_ns, excess_ns) =
                    (self.sound_ns(leg), self.excess_ns(leg, slow.readings[0]));
                let most_ns = sound_ns + self.slow_flights(leg, slow) * excess_ns;
                let own_ns =
                    most_ns.min(closed_ns - timed.cause_ns(leg.edge)).max(cost_ns[leg.edge]);
                cost_ns[leg.edge] = own_ns;
                flights = (own_ns.min(most_ns) - sound_ns).max(0) as f64 / excess_ns.max(1) as f64;
            }
            gains_ns.push(self.gain_ns(leg, slow.map(|it| (it, flights))));
        }
        lengths.residual_ns[wait.entry] = wait.end_ns - ready_ns(cost_ns);
        legs.iter().zip(gains_ns).for_each(|(leg, gain_ns)| cost_ns[leg.edge] += gain_ns);
    }

    /// What it gains beyond the edit's price, given its recorded route's costs and how many of its flights had those.
    fn gain_ns(&self, leg: &Leg, before: Option<(&Slow, f64)>) -> i64 {
        let more_ns = |own: Option<(&Slow, f64)>| {
            own.map_or(0., |(slow, flights)| flights * self.excess_ns(leg, slow.readings[0]) as f64)
        };
        let after = match leg.routes {
            [old, new] if old == new => before,
            // About half of a tree's rounds are between its farthest members.
            [_, new] => self.slow(leg, new).filter(|it| it.is_lasting).map(|slow| {
                let all = self.slow_flights(leg, slow);
                let usual = if leg.is_among_many { (all + 1) / 2 } else { all };
                (slow, before.map_or(usual as f64, |it| it.1))
            }),
        };
        // What it costs more between nodes than on one, less what the fit says of that.
        let over_fit_ns = |own| {
            let on_node = Link::new(leg.link.kind, false, leg.link.bytes);
            let on_node_ns =
                self.on_node_ns(&on_node).map_or(0, |ns| ns - self.fitted.cost_ns(&on_node));
            let fitted_ns = self.fitted.anchored_ns(&Link { off_node: true, ..*leg.link });
            (self.sound_ns(leg) - fitted_ns - on_node_ns) as f64 + more_ns(own)
        };
        let moved_ns = match leg.routes {
            [Some(_), Some(_)] => more_ns(after) - more_ns(before),
            [Some(_), None] => -over_fit_ns(before),
            // The edit gives it the mean of all flights.
            [None, _] if self.prices.moves_residuals() || leg.is_among_many => 0.,
            [None, _] => over_fit_ns(after),
        };
        // The trace seldom shows that a handshake takes the farther route's time too.
        let is_of_handshake = !leg.link.is_collective() && leg.link.kind != LinkKind::Message;
        let moved_ns =
            if self.end == Some(End::Low) && is_of_handshake { moved_ns.min(0.) } else { moved_ns };
        let switched_ns = leg.crossed.iter().map(|&(at, crossed)| {
            let changes = &self.links.switches[at].changes;
            let change_ns = |off_node: LogGps| {
                let changed = changes.rival(Network { off_node, ..*self.fitted }).changed;
                (self.round_ns(leg, changed.off_node) - self.round_ns(leg, off_node)) as f64
            };
            let sound_ns = change_ns(self.sound);
            let paid = self.prices.crossings(leg.link, crossed)[0] as f64;
            let of_slow_ns = after.map_or(0., |(slow, flights)| {
                // Where the trace does not tell what was slow, it is likeliest what the scenario mends.
                let [one_ns, other_ns] = slow.readings.map(change_ns);
                let own_ns = if self.end == Some(End::High) {
                    one_ns.max(other_ns)
                } else {
                    one_ns.min(other_ns)
                };
                flights * (own_ns - sound_ns)
            });
            let own_ns = paid * (sound_ns - change_ns(self.fitted.off_node)) + of_slow_ns;
            // At an end the edit has priced an edge's own costs, and outwards that is enough.
            let is_priced = leg.link.own != Default::default();
            match self.end {
                Some(End::Low) if is_priced => 0.,
                Some(End::High) if is_priced => own_ns.min(0.),
                _ => own_ns,
            }
        });
        let all_ns = (moved_ns + switched_ns.sum::<f64>()) as i64;
        match self.end {
            None => all_ns,
            Some(End::Low) => all_ns - all_ns.abs() / MARGIN,
            Some(End::High) => all_ns + all_ns.abs() / MARGIN,
        }
    }
}

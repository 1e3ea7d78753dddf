//! Prices one call's edges anew for an end of the range, where the trace leaves their costs open.
//!
//! A transfer that work hid may have been quicker or slower than its model. A call that took much longer
//! than its edges may have waited for a slow transfer. Every reading gives back the call's recorded end.

use ripplecast_tile::End;

use super::Matched;
use super::draft::Edge;
use super::prices::{LEAST_DOUBT_NS, Prices};

/// By how much a call may outlast its edges before that may be a slow transfer's time, given the dearest's cost.
#[inline]
pub(super) fn usual_excess_ns(dearest_ns: i64) -> i64 {
    LEAST_DOUBT_NS + dearest_ns / 8
}

/// An edge, and when its cause started.
#[derive(Clone, Copy)]
pub(super) struct Flight {
    pub edge: Edge,
    pub start_ns: i64,
}

impl Flight {
    fn arrival_ns(&self) -> i64 {
        self.start_ns + self.edge.cost_ns
    }
}

/// A call with the edges that one end gives it.
pub(super) struct Reading {
    pub flights: Vec<Flight>,
    pub start_ns: i64,
    /// Less the time for which the rank is known not to have run.
    pub end_ns: i64,
}

impl Reading {
    /// The earliest end that the call's start and its edges allow.
    pub fn ready_ns(&self) -> i64 {
        self.flights.iter().map(Flight::arrival_ns).fold(self.start_ns, i64::max)
    }

    /// The latest that a hidden transfer may have arrived. A short residual is the call's own time.
    pub fn latest_arrival_ns(&self) -> i64 {
        let ready_ns = self.ready_ns();
        if self.end_ns - ready_ns > LEAST_DOUBT_NS { self.end_ns } else { ready_ns }
    }

    /// Moves the residual into the edges between nodes, and says whether it could be theirs. The trace does
    /// not show which of them was late, so all keep their slack.
    pub fn blame_transfers(
        &mut self,
        window: &Matched,
        prices: &mut Prices,
        has_slow_node: bool,
    ) -> bool {
        let excess_ns = self.end_ns - self.ready_ns();
        let off_node = self.flights.iter().filter(|flight| prices.link(flight.edge.link).off_node);
        let Some(last) = off_node.max_by_key(|flight| flight.arrival_ns()) else { return false };
        // A message that had long been there was only being copied, unless it may be that slow.
        let more_ns = self.end_ns - last.arrival_ns();
        let most_ns = (2 * excess_ns).max(prices.hidden_change_ns(last.edge.link, End::High));
        if excess_ns <= LEAST_DOUBT_NS || more_ns > most_ns && !has_slow_node {
            return false;
        }
        for Flight { edge, .. } in &mut self.flights {
            let link = prices.link(edge.link);
            if link.off_node {
                edge.link = prices.of(window, link.with_open_ns(more_ns)).link;
                edge.cost_ns += more_ns;
            }
        }
        true
    }

    /// Gives the transfers that the call did not wait for the least or the greatest costs that they may have.
    pub fn price_hidden(&mut self, end: End, prices: &Prices) {
        let (ready_ns, latest_ns) = (self.ready_ns(), self.latest_arrival_ns());
        for flight in &mut self.flights {
            let Edge { link, cost_ns, .. } = flight.edge;
            let is_seen =
                flight.arrival_ns() == ready_ns && cost_ns <= 2 * (ready_ns - self.start_ns);
            let change_ns = prices.hidden_change_ns(link, end);
            let hidden_ns = prices.model_ns(link) + change_ns;
            flight.edge.cost_ns = match end {
                _ if change_ns == 0 => cost_ns,
                End::Low if is_seen => cost_ns,
                End::Low => hidden_ns.min(cost_ns),
                End::High => hidden_ns.min(latest_ns - flight.start_ns).max(cost_ns),
            };
        }
    }
}

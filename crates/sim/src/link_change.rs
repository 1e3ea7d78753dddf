//! What `--network` adds to an anchored edge, in the likeliest replay and at the ends of its range.
//!
//! The change applies to the costs that the edge's own link had. Those are the fitted ones, unless the
//! trace shows its node to be slow.

use ripplecast_tile::{End, GraphPlan, Link, Network, OwnCost, Rival};

use crate::scenario::changes::PathChanges;

/// For the links of some nodes, or of all.
#[derive(Clone, Debug)]
pub(crate) struct LinkChange {
    changes: PathChanges,
    fitted: Rival,
    /// If it is an end of a range: which, and the networks that may have been recorded.
    end: Option<(End, Vec<Rival>)>,
}

impl LinkChange {
    pub fn new(plan: &GraphPlan, changes: PathChanges, end: Option<End>) -> Self {
        let end = end.map(|end| (end, plan.rivals.iter().map(|it| changes.rival(*it)).collect()));
        Self { fitted: changes.rival(plan.network), changes, end }
    }

    /// What it makes of the fitted network.
    pub fn network(&self) -> &Network {
        &self.fitted.changed
    }

    pub fn is_an_end(&self) -> bool {
        self.end.is_some()
    }

    /// Whether any edge may get another cost than it has in the graph.
    pub fn changes_any(&self, plan: &GraphPlan) -> bool {
        self.fitted.changed != self.fitted.recorded
            || self.is_an_end()
            || !plan.transfers.slow_nodes.is_empty() && !self.changes.is_empty()
    }

    pub fn change_ns(&self, link: &Link) -> i64 {
        let plain = &Link { own: OwnCost::default(), ..*link };
        let own = self.own_rival(link);
        match &self.end {
            None => own.changed.change_ns(&own.recorded, plain),
            Some((end, rivals)) => {
                let rivals = if own == self.fitted { rivals.as_slice() } else { &[] };
                end.change_ns(&own, rivals, plain) + self.open_change_ns(link)
            }
        }
    }

    /// The part of that change which is to the edge's open time. That follows the latency, the bandwidth or neither.
    pub fn open_change_ns(&self, link: &Link) -> i64 {
        let Some((end, _)) = self.end.as_ref().filter(|_| link.own.open_ns > 0) else { return 0 };
        let (own, plain) = (self.own_rival(link), &Link { own: OwnCost::default(), ..*link });
        let change_ns = |it: Rival| it.changed.change_ns(&it.recorded, plain);
        let readings = link.open_readings(&own.recorded).map(|it| self.changes.rival(it));
        let all_ns = readings.into_iter().map(|reading| change_ns(reading) - change_ns(own));
        all_ns.fold(0, if *end == End::Low { i64::min } else { i64::max })
    }

    /// At an end, a slow node's costs count only if they are told apart. Otherwise they are open time.
    fn own_rival(&self, link: &Link) -> Rival {
        let is_fitted = link.own == OwnCost::default() || self.is_an_end() && link.own.open_ns > 0;
        match is_fitted {
            true => self.fitted,
            false => self.changes.rival(link.own.applied_to(&self.fitted.recorded)),
        }
    }
}

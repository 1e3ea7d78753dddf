//! What `--network` adds to an anchored edge, in the likeliest replay and at the ends of its range.
//!
//! The change applies to the costs that the edge's own link had. Those are the fitted ones, unless the
//! trace shows its node to be slow.

use ripplecast_tile::{End, GraphPlan, Link, LogGps, Network, OwnCost, Rival};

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
        let mut end =
            end.map(|end| (end, Vec::from_iter(plan.rivals.iter().map(|it| changes.rival(*it)))));
        // Where the trace does not tell G, more bandwidth may take off nearly all of a transfer.
        if let Some((End::Low, rivals)) = &mut end
            && let Some(per_byte_fs) = plan.transfers.hidden_per_byte_fs[1][End::High as usize]
        {
            let off_node = LogGps { per_byte_fs, ..plan.network.off_node };
            let slowest = changes.rival(Network { off_node, ..plan.network });
            rivals.extend((slowest.changed.off_node.per_byte_fs < per_byte_fs).then_some(slowest));
        }
        Self { fitted: changes.rival(plan.network), changes, end }
    }

    /// What it makes of the fitted network.
    pub fn network(&self) -> &Network {
        &self.fitted.changed
    }

    pub fn is_an_end(&self) -> bool {
        self.end.is_some()
    }

    pub fn is_low_end(&self) -> bool {
        matches!(self.end, Some((End::Low, _)))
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
        self.open_changes_ns(link)
            .into_iter()
            .fold(0, if *end == End::Low { i64::min } else { i64::max })
    }

    /// The same for an edge of a few nodes, whose costs the fit to all links does not tell. At the low end, all
    /// that the edge took may be their latency, in as many crossings as any protocol has, or their time for bytes.
    pub fn change_of_nodes_ns(&self, link: &Link) -> i64 {
        let (change_ns, fitted) = (self.change_ns(link), &self.fitted.recorded);
        if !self.is_low_end() || change_ns > 0 {
            return change_ns;
        }
        let own_ns =
            fitted.anchored_ns(link).max(fitted.cost_ns(link) + i64::from(link.own.open_ns));
        let bare = Network {
            off_node: LogGps { latency_ns: 0, per_byte_fs: 0, ..fitted.off_node },
            ..*fitted
        };
        let whole = Link { own: OwnCost::default(), ..*link }.with_open_ns(own_ns);
        let (plain, readings) = whole.open_readings(&bare);
        let readings = readings.map(|recorded| self.changes.rival(recorded));
        let each = readings.map(|own| own.changed.change_ns(&own.recorded, &plain));
        each.into_iter().fold(change_ns, i64::min)
    }

    /// What an edge gains besides if its open time is latency, and if it is for bytes.
    fn open_changes_ns(&self, link: &Link) -> [i64; 2] {
        let (plain, readings) = link.open_readings(&self.fitted.recorded);
        let readings = readings.map(|recorded| self.changes.rival(recorded));
        let [neither_ns, others_ns @ ..] =
            readings.map(|own| own.changed.change_ns(&own.recorded, &plain));
        others_ns.map(|change_ns| change_ns - neither_ns)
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

//! Decides which servers a run should do without, from what is known of their health.
//!
//! Faults hit one or two machines at a time. When many look bad, the likelier cause is a busy
//! cluster or a distant one, and leaving them out would only add to the others' load.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use ripplecast_trace::ServerId;

use crate::{Health, Link};

/// At most a third of the servers are set aside on evidence that load alone can produce, or this many.
const LEAST_SET_ASIDE: usize = 2;

/// The servers to give work to. There is one at least.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Workers {
    /// Any of these may share a task.
    pub together: Vec<ServerId>,
    /// Each of these is cut from one of those, and takes tasks by itself.
    pub alone: Vec<ServerId>,
    /// The rest. The caller should [wait](Health::handle_wait) for them, to learn when they are well.
    pub out: Vec<ServerId>,
    /// Too many look bad, so tasks should put up with more.
    pub is_crowded: bool,
}

impl Health {
    /// Chooses among the servers that are `up`, which must be one at least.
    pub fn workers(&self, now: Instant, up: &[ServerId]) -> Workers {
        assert!(!up.is_empty(), "there is no server to choose");
        let links = up.iter().map(|&peer| (peer, self.link(now, peer)));
        let own: Vec<_> = links.filter(|(_, link)| *link >= Link::Slow).collect();
        let silent = own.iter().filter(|(_, link)| *link == Link::Silent);
        let silent: BTreeSet<_> = silent.map(|&(peer, _)| peer).collect();
        let mut pairs: Vec<_> = own.iter().map(|&(peer, _)| (self.own, peer)).collect();
        pairs.extend(self.bad_pairs.all(now).filter(|(a, b)| up.contains(a) && up.contains(b)));

        let mut out = silent.clone();
        out.extend(self.slow_disks.all(now).filter(|server| up.contains(server)));
        let mut alone = BTreeSet::new();
        // Whoever is in the most bad pairs is set aside, until no pair is left.
        loop {
            pairs
                .retain(|&(a, b)| [a, b].iter().all(|it| !out.contains(it) && !alone.contains(it)));
            let mut partners = BTreeMap::<_, BTreeSet<_>>::new();
            for &(a, b) in &pairs {
                partners.entry(a).or_default().insert(b);
                partners.entry(b).or_default().insert(a);
            }
            let Some((&worst, own)) = partners.iter().max_by_key(|(_, own)| own.len()) else {
                break;
            };
            match pairs[0] {
                _ if own.len() > 1 => out.insert(worst),
                (reporter, peer) if peer == self.own => out.insert(reporter),
                (reporter, peer) if reporter == self.own => out.insert(peer),
                (_, peer) if self.unheard.holds(now, peer) => out.insert(peer),
                (_, peer) => alone.insert(peer),
            };
        }

        let most = (up.len() / 3).max(LEAST_SET_ASIDE).min(up.len() - 1);
        let is_crowded = out.len() + alone.len() > most;
        if is_crowded {
            // No task can be sent to a silent server, unless all are.
            (out, alone) =
                (if silent.len() < up.len() { silent } else { BTreeSet::new() }, BTreeSet::new());
        }
        let together = up.iter().copied().filter(|it| !out.contains(it) && !alone.contains(it));
        let together = together.collect();
        Workers { together, alone: Vec::from_iter(alone), out: Vec::from_iter(out), is_crowded }
    }
}

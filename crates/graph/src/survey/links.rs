//! Notes whom a rank deals with inside its loop of steps.
//!
//! The first step may hold the start-up and the last the shut-down, so only those between them count.
//! If those are not most of the steps, they cannot show that two ranks never meet, and the last counts too.

use ripplecast_trace::Step;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::MAX_PEERS;
use crate::read::{Batch, Role, Route};

/// A rank's partners in the steps between its first and its last.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Links {
    /// Those that it sends to or receives from. Of very many, the lowest and the highest.
    pub ranks: Vec<u32>,
    /// The communicators of its collectives.
    pub comms: Vec<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
enum Partner {
    Rank(u32),
    Comm(u64),
}

impl Partner {
    fn of(route: &Route) -> Option<Self> {
        match route.role {
            Role::Collective(_) => Some(Self::Comm(route.comm)),
            role if role.sends() || role == Role::Recv => Some(Self::Rank(route.peer)),
            _ => None,
        }
    }
}

/// For each partner, the earliest step after the rank's first in which they deal with each other.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct LinkFinder(FxHashMap<Partner, Step>);

impl LinkFinder {
    /// `ends` has the number of halves that are posted up to the end of each call.
    pub fn read(&mut self, first_step: Option<Step>, batch: &Batch, ends: &[[u32; 2]]) {
        let unmet = |route| Partner::of(route).filter(|partner| !self.0.contains_key(partner));
        // In most of a loop no partner is new, and no half needs a look.
        if batch.routes.iter().all(|route| unmet(route).is_none()) {
            return;
        }
        let (mut by_route, mut first) = (Vec::from_iter(batch.routes.iter().map(unmet)), 0);
        for (step, calls) in batch.steps(0..batch.kind.len()) {
            let end = ends[calls.end - 1][0] as usize;
            let halves = &batch.halves[std::mem::replace(&mut first, end)..end];
            if step == Step::NONE || Some(step) == first_step {
                continue;
            }
            for half in halves {
                if let Some(partner) = by_route[half.route as usize].take() {
                    self.0.entry(partner).or_insert(step);
                }
            }
        }
    }

    pub fn finish(self, first_step: Option<Step>, last_step: Option<Step>) -> Links {
        let between =
            |last: &Step| last.0.saturating_sub(first_step.unwrap_or(*last).0).saturating_sub(1);
        let left_out = last_step.filter(|last| between(last) > 2);
        let inner = self.0.into_iter().filter(|&(_, step)| Some(step) != left_out);
        let mut partners = Vec::from_iter(inner.map(|(partner, _)| partner));
        partners.sort_unstable();
        let mut links = Links::default();
        for partner in partners {
            match partner {
                Partner::Rank(rank) => links.ranks.push(rank),
                Partner::Comm(comm) => links.comms.push(comm),
            }
        }
        if links.ranks.len() > 2 * MAX_PEERS {
            links.ranks.drain(MAX_PEERS..links.ranks.len() - MAX_PEERS);
        }
        links.ranks.shrink_to_fit();
        links.comms.shrink_to_fit();
        links
    }
}

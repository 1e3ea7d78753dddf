//! Notes in which steps a rank deals with each partner, for a trace that lacks its job's end.

use std::cmp::Reverse;

use ripplecast_trace::Step;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::MAX_PEERS;
use crate::read::{Batch, Role};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Traffic {
    Collectives { comm: u64 },
    Messages { from: u32, to: u32 },
}

/// One rank's side of some traffic, within its steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Contact {
    pub last_step: u32,
    pub posts: u64,
    pub first_step: u32,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Contacts(FxHashMap<Traffic, Contact>);

impl Contacts {
    /// `ends` has the number of halves that are posted up to the end of each call.
    pub fn read(&mut self, rank: u32, batch: &Batch, ends: &[[u32; 2]]) {
        let (mut by_route, mut first) = (vec![None; batch.routes.len()], 0);
        for (step, calls) in batch.steps(0..batch.kind.len()) {
            let end = ends[calls.end - 1][0] as usize;
            let halves = &batch.halves[std::mem::replace(&mut first, end)..end];
            let new = Contact { last_step: step.0, posts: 0, first_step: step.0 };
            for half in halves.iter().filter(|_| step != Step::NONE) {
                let own = by_route[half.route as usize].get_or_insert(new);
                (own.last_step, own.posts) = (step.0, own.posts + 1);
            }
        }
        for (route, own) in batch.routes.iter().zip(by_route) {
            let Some(own) = own else { continue };
            let traffic = match route.role {
                Role::Collective(_) => Traffic::Collectives { comm: route.comm },
                role if role.sends() => Traffic::Messages { from: rank, to: route.peer },
                Role::Recv => Traffic::Messages { from: route.peer, to: rank },
                _ => continue,
            };
            let all = self.0.entry(traffic).or_insert(Contact { posts: 0, ..own });
            all.first_step = all.first_step.min(own.first_step);
            all.last_step = all.last_step.max(own.last_step);
            all.posts += own.posts;
        }
    }

    /// Gives the busiest.
    pub fn finish(self) -> Vec<(Traffic, Contact)> {
        let mut all = Vec::from_iter(self.0);
        all.sort_unstable_by_key(|&(traffic, own)| (Reverse(own.posts), traffic));
        all.truncate(2 * MAX_PEERS);
        all.shrink_to_fit();
        all
    }
}

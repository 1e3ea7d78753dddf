//! Remembers where servers were that left the list.
//!
//! Clients may still have such an address among their cluster's.

use std::collections::BTreeMap;
use std::sync::Arc;

use ripplecast_trace::ServerId;

use super::custody::Custody;
use super::{Catalogue, Member, Rules};

const MOST_DEPARTED: usize = 64;

impl Catalogue {
    /// Whether a server is at this address, or lately was.
    pub fn has_address(&self, address: &str) -> bool {
        self.members.values().chain(&self.custody.departed).any(|member| member.address == address)
            || self.custody.drained.iter().any(|it| it == address)
    }

    pub(super) fn note_departures(&mut self, before: BTreeMap<ServerId, Arc<Member>>) {
        if self.rules < Rules::V4 || self.members_version < self.version {
            return;
        }
        let Custody { departed, drained, .. } = Arc::make_mut(&mut self.custody);
        for left in before.into_values().filter(|it| !self.members.contains_key(&it.id)) {
            if left.draining { drained.push(left.address.clone()) } else { departed.push(left) }
        }
        drained.drain(..drained.len().saturating_sub(MOST_DEPARTED));
        let is_back = |old: &Member| {
            self.members.values().any(|it| it.id == old.id || it.address == old.address)
        };
        departed.retain(|old| !is_back(old));
        departed.drain(..departed.len().saturating_sub(MOST_DEPARTED));
    }
}

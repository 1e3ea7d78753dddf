//! Remembers where servers were that left the list without a drain.
//!
//! One may come back there with an empty disk, or its machine may go to another cluster, while
//! clients still call that address.

use std::collections::BTreeMap;
use std::sync::Arc;

use ripplecast_trace::ServerId;

use super::{Catalogue, Member, Rules};

const MOST_DEPARTED: usize = 64;

impl Catalogue {
    pub(crate) fn departed(&self) -> &[Arc<Member>] {
        &self.custody.departed
    }

    pub(super) fn note_departures(&mut self, before: BTreeMap<ServerId, Arc<Member>>) {
        if self.rules < Rules::V4 || self.members_version < self.version {
            return;
        }
        let has_left = |it: &Arc<Member>| !it.draining && !self.members.contains_key(&it.id);
        let departed = &mut Arc::make_mut(&mut self.custody).departed;
        departed.extend(before.into_values().filter(has_left));
        let is_back = |old: &Member| {
            self.members.values().any(|it| it.id == old.id || it.address == old.address)
        };
        departed.retain(|old| !is_back(old));
        departed.drain(..departed.len().saturating_sub(MOST_DEPARTED));
    }
}

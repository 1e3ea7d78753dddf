//! This server's copy of the catalogue, and the recent changes that others may still need.
//!
//! It holds only what was committed, in order, whether that came from Raft or from a peer.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use ripplecast_net::{Lane, Net};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::transfer::{LARGE_BYTES, PIECE_BYTES};
use crate::{Catalogue, Member};

const RECENT_CHANGES: usize = 2048;
const RECENT_BYTES: usize = 4 << 20;
/// They travel in one frame.
const MOST_RECENT_BYTES: usize = 64 << 20;
/// So many more are kept for each such part of a catalogue, since they must outlast a fetch of it.
const CATALOGUE_PART_BYTES: u64 = 32 << 20;

/// What takes a copy from one version to a later one.
#[derive(Serialize, Deserialize)]
pub(crate) enum Delta {
    /// Encoded [changes](crate::Change).
    Changes {
        after: u64,
        changes: Vec<Bytes>,
    },
    Whole(Arc<Catalogue>),
    /// The whole, at this version, has to be [fetched](crate::transfer), unless the copy gets there otherwise.
    Large(u64),
    /// The changes up to this version are to be [had from others](crate::follow::reach) than the leader.
    Version(u64),
}

#[derive(Default)]
struct Recent {
    changes: VecDeque<Bytes>,
    size_bytes: usize,
}

pub(crate) struct Replica {
    pub catalogue: watch::Sender<Arc<Catalogue>>,
    /// Ends at the catalogue's version. Its lock is held over every update.
    recent: Mutex<Recent>,
    net: Net,
    /// Until it is set, the copy may be replaying old addresses, which must not replace newer ones.
    current: AtomicBool,
}

impl Replica {
    pub fn new(net: Net) -> Self {
        let catalogue = watch::Sender::default();
        Self { catalogue, recent: Mutex::default(), net, current: AtomicBool::new(false) }
    }

    pub fn get(&self) -> Arc<Catalogue> {
        self.catalogue.borrow().clone()
    }

    pub fn version(&self) -> u64 {
        self.catalogue.borrow().version
    }

    pub fn mark_stale(&self) {
        self.current.store(false, Relaxed);
    }

    pub fn is_current(&self) -> bool {
        self.current.load(Relaxed)
    }

    pub fn mark_current(&self) {
        let _updates = self.recent.lock();
        self.current.store(true, Relaxed);
        self.tell_net(&BTreeMap::new(), &self.get());
    }

    pub fn since(&self, after: u64) -> Delta {
        if let Some(changes) = self.changes_since(after) {
            return Delta::Changes { after, changes };
        }
        let whole = self.get();
        if whole.memory_bytes() > LARGE_BYTES {
            return Delta::Large(whole.version);
        }
        match postcard::serialize_with_flavor(&whole, postcard::ser_flavors::Size::default()) {
            Ok(..=PIECE_BYTES) => Delta::Whole(whole),
            _ => Delta::Large(whole.version),
        }
    }

    /// None if they are no longer all kept.
    pub fn changes_since(&self, after: u64) -> Option<Vec<Bytes>> {
        let recent = self.recent.lock();
        let missing = self.version().saturating_sub(after) as usize;
        let skip = recent.changes.len().checked_sub(missing).filter(|_| after > 0)?;
        Some(recent.changes.range(skip..).cloned().collect())
    }

    pub fn absorb(&self, delta: Delta) {
        self.absorb_applied(delta, None);
    }

    /// The same, given the catalogue that the changes lead to. A voter then holds only that one.
    pub fn absorb_applied(&self, delta: Delta, applied: Option<&Arc<Catalogue>>) {
        let mut recent = self.recent.lock();
        let (after, changes) = match delta {
            Delta::Changes { after, changes } => (after, changes),
            Delta::Large(_) | Delta::Version(_) => return,
            Delta::Whole(whole) => {
                if whole.version > self.version() {
                    *recent = Recent::default();
                    self.tell_net(&self.get().members, &whole);
                    self.catalogue.send_replace(whole);
                }
                return;
            }
        };
        let known = self.version().checked_sub(after);
        let Some(known) = known.filter(|&known| known <= changes.len() as u64) else { return };
        self.catalogue.send_if_modified(|catalogue| {
            let (version, members) = (catalogue.version, catalogue.members.clone());
            for encoded in changes.into_iter().skip(known as usize) {
                // Whoever proposed it gets the outcome from the leader.
                if applied.is_none() && Arc::make_mut(catalogue).replay(&encoded).is_err() {
                    break;
                }
                recent.size_bytes += encoded.len();
                recent.changes.push_back(encoded);
            }
            applied.inspect(|applied| catalogue.clone_from(applied));
            if catalogue.members_version > version {
                self.tell_net(&members, catalogue);
            }
            catalogue.version > version
        });
        let parts = 1 + (self.get().memory_bytes() / CATALOGUE_PART_BYTES) as usize;
        while recent.changes.len() > parts * RECENT_CHANGES
            || recent.size_bytes > MOST_RECENT_BYTES.min(parts * RECENT_BYTES)
        {
            recent.size_bytes -= recent.changes.pop_front().map_or(0, |change| change.len());
        }
    }

    /// Runs before anyone sees `after`, so that whoever sees a member can also call it.
    fn tell_net(&self, before: &BTreeMap<ServerId, Arc<Member>>, after: &Catalogue) {
        if !self.is_current() {
            return;
        }
        self.net.require_protocol(after.protocol);
        for (id, member) in &after.members {
            if before.get(id).is_none_or(|old| old.starts != member.starts) {
                self.net.set_address(*id, &member.address);
            }
        }
        for member in before.values().filter(|m| m.alive && !after.is_alive(m.id)) {
            self.net.disconnect(member.id, &[Lane::Fast, Lane::Bulk]);
        }
    }
}

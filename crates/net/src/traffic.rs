//! Counts what a server sends, and the calls that it makes and answers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use parking_lot::Mutex;

/// Totals since the server started, over all lanes and peers.
#[derive(Debug, Default)]
pub struct Traffic {
    pub sent_frames: AtomicU64,
    pub sent_bytes: AtomicU64,
    pub(crate) calls: Calls,
}

impl Traffic {
    /// By [`Request::phase`](crate::Request::phase), or by a frame's name.
    pub fn calls(&self) -> BTreeMap<&'static str, CallCounts> {
        self.calls.0.lock().clone()
    }
}

/// Of one kind of call, at one server.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CallCounts {
    /// Those that it is answering now.
    pub answering: u32,
    /// Those that it has stopped answering, with or without a reply.
    pub answered: u64,
    /// Those of its own that wait for another server's reply.
    pub asking: u32,
    /// The requests and replies of its own calls to other servers, and its frames.
    pub bytes: u64,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Calls(Arc<Mutex<BTreeMap<&'static str, CallCounts>>>);

impl Calls {
    fn change(&self, name: &'static str, change: impl FnOnce(&mut CallCounts)) {
        change(self.0.lock().entry(name).or_default());
    }

    pub fn add_bytes(&self, name: &'static str, bytes: usize) {
        self.change(name, |counts| counts.bytes += bytes as u64);
    }

    pub fn answering(&self, name: &'static str) -> OpenCall {
        self.change(name, |counts| counts.answering += 1);
        let end = |counts: &mut CallCounts| {
            counts.answering -= 1;
            counts.answered += 1;
        };
        OpenCall { calls: self.clone(), name, end }
    }

    pub fn asking(&self, name: &'static str) -> OpenCall {
        self.change(name, |counts| counts.asking += 1);
        OpenCall { calls: self.clone(), name, end: |counts| counts.asking -= 1 }
    }
}

/// A call counts as open until this is dropped.
pub(crate) struct OpenCall {
    calls: Calls,
    name: &'static str,
    end: fn(&mut CallCounts),
}

impl Drop for OpenCall {
    fn drop(&mut self) {
        self.calls.change(self.name, self.end);
    }
}

//! What a call's parts say about the thread that makes it.

use ripplecast_trace::{Nanos, Op, PartKind};

use crate::ops::is_post;
use crate::requests::{Entry, Requests};
use crate::{Held, Thread};

#[derive(Default)]
pub(crate) struct Traits {
    pub posts: bool,
    /// Whether it needs something of another rank to end, if only a receive for its send.
    pub awaits: bool,
    /// Whether it waits for something that has no earlier post.
    pub blocks: bool,
    /// How many messages it has received by its end.
    pub receives: u32,
    /// Whether it does anything but send.
    pub takes: bool,
    /// Whether it completes a request of the main thread.
    pub serves_main: bool,
    /// The earliest post of its own thread that it completes.
    pub own_post: Option<Nanos>,
    /// When the last probe ended whose message it receives.
    pub probed: Option<Nanos>,
}

impl Traits {
    #[inline(always)]
    pub fn of(held: &Held, requests: &Requests, main: Thread) -> Self {
        let is_unlinked = matches!(held.call.op, Op::Unmodelled(_));
        let mut all = Self { blocks: is_unlinked, takes: is_unlinked, ..Self::default() };
        for slot in held.slots() {
            match requests.get(slot) {
                Entry::Blocking(part) => {
                    all.posts |= is_post(part.kind);
                    all.receives += u32::from(part.kind == PartKind::Recv);
                    (all.blocks, all.takes) = (true, all.takes || !part.kind.sends());
                }
                Entry::Unknown | Entry::Reserve(..) => (all.blocks, all.takes) = (true, true),
                Entry::Post(index) => {
                    let open = &requests.open[index];
                    let kind = open.part.map(|part| part.kind);
                    (all.posts, all.takes) =
                        (true, all.takes || !kind.is_some_and(PartKind::sends));
                    if kind == Some(PartKind::MatchedRecv) {
                        all.probed = all.probed.max(Some(open.place.at.time));
                    }
                }
                Entry::End(index, PartKind::Complete | PartKind::Matched) => {
                    let open = &requests.open[index];
                    let kind = open.part.map(|part| part.kind);
                    all.awaits = true;
                    all.receives +=
                        u32::from(matches!(kind, Some(PartKind::Recv | PartKind::MatchedRecv)));
                    all.takes |= kind.is_some_and(|kind| !kind.sends());
                    if open.slot >= held.first_slot {
                        all.blocks = true;
                    } else if open.thread == held.call.thread {
                        all.own_post =
                            Some(all.own_post.map_or(open.start, |at| at.min(open.start)));
                    } else {
                        all.serves_main |= open.thread == main;
                    }
                }
                Entry::Empty | Entry::End(..) => {}
            }
        }
        Self { awaits: all.awaits || all.blocks, ..all }
    }
}

//! Names a wait that ends a file request together with others. No trace says which of them ended last.
//!
//! A file call keeps the edges of the messages that it completes, so their senders can still hold it up.
//! Only the time that they leave over is the file's.

use std::mem::take;

use crate::{Op, Part, PartKind, RankId, Unmodelled};

/// Messages of so many bytes in all take hardly longer than their latency.
const SMALL_BYTES: u64 = 16 << 10;

const WITH_SMALL: &str = "not modelled: waits for a file and small messages together, whose time beyond \
    the messages' usual cost is taken for the file's and may be the network's";
const WITH_OTHERS: &str = "not modelled: waits for a file and large messages or collectives together, \
    whose time is taken for communication and may be the file's";
const IN_POLLS: &str = "not modelled: loops of tests for a file and messages together, \
    whose time is taken for communication and may be the file's";
/// Counts the long waits for messages beside an open file request, if the tracer does not record its end.
pub const MAY_END_FILE: &str = "not modelled: waits for messages that may also end a file request, \
    whose time is taken for communication and may be the file's";
/// Adds up the lengths of all waits that may be for either, which widen the range of a prediction.
pub const UNSURE_NS: &str = "nanoseconds in waits that may be for a file or for messages";
const PAUSES: &str = "not modelled: pauses between the tests of a file request, \
    which are taken for work and may be waiting";
/// Adds up those pauses, and other time beside a request that has no part. They widen the range of `--slow-io`.
pub const PAUSES_NS: &str = "nanoseconds between the tests of file requests";

impl Part {
    /// Opens a request for a rank's own read or write. It is a send to nobody, which every release can read.
    pub const FILE_REQUEST: Self = Self::new(PartKind::Send);

    /// Whether it is that, in a file call.
    pub fn is_file_request(&self) -> bool {
        self.kind == PartKind::Send && self.peer == RankId::NONE
    }
}

/// The time between the tests of a rank's current loop.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pauses {
    last_end_ns: Option<i64>,
    count: u64,
    sum_ns: u64,
}

impl Pauses {
    pub fn add_test(&mut self, start_ns: i64, end_ns: i64) {
        let last_ns = self.last_end_ns.replace(end_ns).unwrap_or(start_ns);
        self.count += u64::from(last_ns < start_ns);
        self.sum_ns = self.sum_ns.saturating_add(start_ns.saturating_sub(last_ns).max(0) as u64);
    }

    /// What to count if the last test has ended a file request.
    pub fn take_counters(&mut self) -> impl Iterator<Item = (&'static str, u64)> + use<> {
        let (count, sum_ns) = (take(&mut self.count), take(&mut self.sum_ns));
        [(PAUSES, count), (PAUSES_NS, sum_ns)].into_iter().filter(move |_| sum_ns > 0)
    }
}

/// The time in which a rank's file requests may have been under way, if the tracer does not say when they end.
#[derive(Clone, Copy, Debug, Default)]
pub struct Overlap {
    /// At most so many are open.
    open: u32,
    since_ns: i64,
}

impl Overlap {
    pub fn post(&mut self, end_ns: i64) {
        if self.open == 0 {
            self.since_ns = end_ns;
        }
        self.open = self.open.saturating_add(1);
    }

    /// Takes a wait or a test that may be for one of them, and surely `ends` so many. Gives the time since the last.
    pub fn take_ns(&mut self, [start_ns, end_ns]: [i64; 2], is_file_call: bool, ends: u32) -> u64 {
        let until_ns = if is_file_call { start_ns } else { end_ns };
        let open_ns = if self.open > 0 { until_ns.saturating_sub(self.since_ns).max(0) } else { 0 };
        (self.open, self.since_ns) = (self.open.saturating_sub(ends), end_ns);
        open_ns as u64
    }
}

/// Whether only releases before 0.7 wrote a counter, for file calls that may start requests. They kept none of those.
pub fn hides_requests(counter: &str) -> bool {
    let Some(call) =
        counter.strip_prefix("not modelled: ").and_then(|it| it.strip_suffix(" calls"))
    else {
        return false;
    };
    call == "MPI-IO" || call.starts_with("MPI_File_iread") || call.starts_with("MPI_File_iwrite")
}

/// Whether what a trace does not model says that a file may have some time which counts as communication.
pub fn may_hide_files(unmodelled: &str) -> bool {
    unmodelled.ends_with("taken for communication and may be the file's")
}

/// Requests that are no file's, by how long they may take.
#[derive(Clone, Copy, Debug, Default)]
pub struct OtherRequests {
    bytes: u64,
}

impl OtherRequests {
    /// The one that `post` starts.
    pub fn of(post: &Part) -> Self {
        use PartKind::{Matched, MatchedRecv, Recv};
        let is_message = post.kind.sends() || matches!(post.kind, Recv | MatchedRecv | Matched);
        Self { bytes: if is_message { post.bytes } else { u64::MAX } }
    }

    /// The op of a call that ends `all` of them and a file request, and its counter. None if there are none.
    pub fn beside_file(named: Op, all: impl Iterator<Item = Self>) -> Option<(Op, &'static str)> {
        Some(match all.map(|it| it.bytes).reduce(u64::saturating_add)? {
            _ if named == Op::Test => (named, IN_POLLS),
            ..=SMALL_BYTES => (Op::Unmodelled(Unmodelled::FileIo), WITH_SMALL),
            _ => (Op::Wait, WITH_OTHERS),
        })
    }
}

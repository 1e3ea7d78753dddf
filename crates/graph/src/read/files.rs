//! Gives file calls the time that is theirs, whichever events a trace has it in.
//!
//! A wait or a test that completes only file requests is a file call itself. And a file call that
//! slept or waited for the disk was doing its work, so that time stays in the call. Tests that
//! failed before a request ended show for how long it lasted.

use ripplecast_trace::{OffCpu, Op, RegionKey, Unmodelled};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::usual::{Lengths, rounded_us};
use super::{Batch, Kind, is_mpi};

const FILE_CALL: Op = Op::Unmodelled(Unmodelled::FileIo);
/// A longer file call is a read or a write, and no failed test.
const TEST_NS: i64 = 10_000;

/// What is known of a call that ends file requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct FileWait {
    pub requests: u32,
    /// How long before its start a test last found one of them unfinished.
    pub since_test_ns: Option<i64>,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct FileCalls {
    /// The ordinals of the halves that file calls have opened and nothing has closed, with those calls' starts and regions.
    open: FxHashMap<u32, (i64, RegionKey)>,
    /// From posts to the ends of their waits, by the regions of both. The wait is the tail.
    lengths: Lengths<[RegionKey; 2]>,
    /// Whether the last call of the batch before was a file call.
    was_file_call: bool,
    /// The start of the latest failed test, unless other calls of MPI have followed it.
    tested_ns: Option<i64>,
    /// Whether any call that counts as communication has ended a file request too.
    pub has_mixed_waits: bool,
}

impl FileCalls {
    pub fn mark(&mut self, batch: &mut Batch) {
        let is_idle = self.open.is_empty() && !self.was_file_call;
        if is_idle && !batch.kinds.items.iter().any(|kind| kind.op.is_file_call()) {
            return;
        }
        let (mut next_ordinal, mut closes) = (batch.first_ordinal, batch.closes.as_slice());
        for (number, (start, end)) in batch.kind.iter_mut().zip(batch.start.iter().zip(&batch.end))
        {
            let mut kind = batch.kinds.items[*number as usize];
            let opened = next_ordinal..next_ordinal + kind.opens;
            next_ordinal = opened.end;
            if kind.op.is_file_call() {
                let is_awaited = |ordinal: &u32| {
                    !batch.halves[(ordinal - batch.first_ordinal) as usize].detached
                };
                let post = (start.0, kind.region);
                self.open.extend(opened.filter(is_awaited).map(|ordinal| (ordinal, post)));
            }
            let closed = closes.split_off(..kind.closes as usize).expect("each close is listed");
            let mut first_post = (i64::MAX, RegionKey::NONE);
            let posts = closed.iter().filter_map(|ordinal| self.open.remove(ordinal));
            let files = posts.inspect(|&post| first_post = first_post.min(post)).count();
            let is_test = kind.op == FILE_CALL
                && kind.opens + kind.closes == 0
                && end.0 - start.0 <= TEST_NS
                && !self.open.is_empty();
            let tested_ns = match is_mpi(kind.op) && kind.op != Op::Other {
                true => std::mem::replace(&mut self.tested_ns, is_test.then_some(start.0)),
                false => None,
            };
            match kind.op {
                // A blocking call ends only its own.
                _ if files > 0 && kind.opens == 0 => {
                    if matches!(kind.op, Op::Wait | Op::Test) && files == closed.len() {
                        kind.op = FILE_CALL;
                    }
                    self.has_mixed_waits |= !kind.op.is_file_call();
                    // The tests may have been of a request that is still open.
                    let is_last = self.open.is_empty() && kind.op.is_file_call();
                    let since_test_ns = tested_ns.filter(|_| is_last).map(|ns| start.0 - ns);
                    kind.doubt.file = Some(FileWait { requests: files as u32, since_test_ns });
                    let (key, lengths_ns) =
                        ([first_post.1, kind.region], [end.0 - first_post.0, end.0 - start.0]);
                    kind.doubt.most_us =
                        self.lengths.bound_ns(key, lengths_ns, true).map(rounded_us);
                    *number = batch.kinds.number(kind);
                }
                Op::OffCpu(OffCpu::Sleeping | OffCpu::Io) if self.was_file_call => {
                    *number = batch.kinds.number(Kind { off_cpu_us: 0, ..kind });
                }
                _ => {}
            }
            self.was_file_call = kind.op.is_file_call();
        }
    }
}

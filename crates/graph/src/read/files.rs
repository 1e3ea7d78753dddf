//! Gives file calls the time that is theirs, whichever events a trace has it in.
//!
//! A wait or a test that completes only file requests is a file call itself. And a file call that
//! slept or waited for the disk was doing its work, so that time stays in the call.

use ripplecast_trace::{OffCpu, Op, Unmodelled};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::{Batch, Kind};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct FileCalls {
    /// The ordinals of the halves that file calls have opened and nothing has closed.
    open: FxHashSet<u32>,
    /// Whether the last call of the batch before was a file call.
    was_file_call: bool,
}

impl FileCalls {
    pub fn mark(&mut self, batch: &mut Batch) {
        let is_idle = self.open.is_empty() && !self.was_file_call;
        if is_idle && !batch.kinds.items.iter().any(|kind| kind.op.is_file_call()) {
            return;
        }
        let (mut next_ordinal, mut closes) = (batch.first_ordinal, batch.closes.as_slice());
        for number in &mut batch.kind {
            let mut kind = batch.kinds.items[*number as usize];
            let opened = next_ordinal..next_ordinal + kind.opens;
            next_ordinal = opened.end;
            if kind.op.is_file_call() {
                let is_awaited = |ordinal: &u32| {
                    !batch.halves[(ordinal - batch.first_ordinal) as usize].detached
                };
                self.open.extend(opened.filter(is_awaited));
            }
            let closed = closes.split_off(..kind.closes as usize).expect("each close is listed");
            let files = closed.iter().filter(|ordinal| self.open.remove(ordinal)).count();
            match kind.op {
                Op::Wait | Op::Test if files > 0 && files == closed.len() => {
                    kind.op = Op::Unmodelled(Unmodelled::FileIo);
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

//! Finds the failed tests that polled a file request. They name none, so only the test that ends
//! their loop tells.

use std::ops::Range;

use ripplecast_trace::{Op, Part};

use crate::calls::FILE_CALL;

/// One rank's. Rows count from 1.
#[derive(Default)]
pub(super) struct FilePolls {
    rows: u64,
    /// The first failed test of the loop that the rank is in.
    since: Option<u64>,
    /// When the latest loop began.
    since_ns: i64,
    loops: Vec<Range<u64>>,
    has_just_ended: bool,
    /// The calls that ended a file request in a loop that went on. They go with their loop.
    inner: Vec<u64>,
}

impl FilePolls {
    /// Takes the next row, which was `written` as one op and is `taken` for another if it ends a file request.
    pub fn push(
        &mut self,
        (written, start_ns): (Op, i64),
        taken: Op,
        parts: &[Part],
        others_open: bool,
    ) {
        self.rows += 1;
        if matches!(written, Op::Compute | Op::Other | Op::Flush | Op::OffCpu(_)) {
            return;
        }
        // A loop that goes on was not waiting for that request alone.
        if std::mem::take(&mut self.has_just_ended) && written == Op::Test {
            let rows = self.loops.pop().expect("one has ended");
            self.inner.push(rows.end);
            self.since = Some(rows.start);
        }
        match written {
            Op::Test if !parts.iter().any(|part| part.kind.ends_request()) => {
                if self.since.is_none() {
                    (self.since, self.since_ns) = (Some(self.rows), start_ns);
                }
            }
            Op::Test | Op::Wait if taken == FILE_CALL => {
                self.has_just_ended = self.since.is_some() && written == Op::Test && others_open;
                self.loops.extend(self.since.take().map(|first| first..self.rows));
            }
            _ => self.since = None,
        }
    }

    /// When the loop that the rank is in began.
    pub fn since_ns(&self) -> Option<i64> {
        self.since.map(|_| self.since_ns)
    }

    /// What the latest row is, by the `whole` rank.
    pub fn op_of(&self, op: Op, whole: &Self) -> Op {
        let is_in_loop = || {
            let next = whole.loops.partition_point(|rows| rows.end <= self.rows);
            whole.loops.get(next).is_some_and(|rows| rows.contains(&self.rows))
        };
        match op {
            Op::Test if is_in_loop() => FILE_CALL,
            FILE_CALL if whole.inner.binary_search(&self.rows).is_ok() && !is_in_loop() => Op::Test,
            _ => op,
        }
    }
}

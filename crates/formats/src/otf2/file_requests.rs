//! Tells which waits and tests are for file requests. Only some tracers write a record of that.

use ripplecast_trace::{MpiCall, Op};

use crate::calls::starts_file_request;

/// What else a wait or a test may be for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Others {
    None,
    /// Requests of which the tracer records nothing.
    Blind,
    /// It has a record of a message or a collective.
    Recorded,
}

/// One thread's.
#[derive(Default)]
pub(super) struct FileRequests {
    /// At most so many are open.
    open: u32,
    /// The same for those with `MPI_PROC_NULL`, whose waits are brief.
    nulls: u32,
    /// If the call in hand has records of file operations, how many end in it.
    recorded: Option<u32>,
    /// Whether the tests in hand poll a file request, and whether they are more than one.
    polling: Option<(bool, bool)>,
    /// Whether a loop of tests has polled the last request, and so has seen it end.
    was_polled: bool,
    /// Whether the tracer has recorded any file operation.
    has_records: bool,
}

impl FileRequests {
    pub fn note_record(&mut self, is_done: bool) {
        *self.recorded.get_or_insert(0) += u32::from(is_done);
        self.has_records = true;
    }

    /// Whether one may be open whose end will have no record.
    pub fn may_end_unseen(&self) -> bool {
        self.open > 0 && !self.has_records
    }

    pub fn open(&self) -> u32 {
        self.open
    }

    /// Takes a call that has ended, and says whether it waited for a file request or polled one.
    /// `polls_file` says that of a loop of tests that begins with it.
    #[inline(always)]
    pub fn claim(
        &mut self,
        (call, is_brief): (MpiCall, bool),
        others: Others,
        polls_file: impl FnOnce() -> bool,
    ) -> bool {
        let recorded = self.recorded.take();
        if others == Others::Recorded || !matches!(call.op, Op::Test | Op::Other) {
            self.was_polled |= self.polling.take() == Some((true, true));
        }
        let may_be = others == Others::None && self.open > 0;
        match call.op {
            Op::Wait | Op::Test if let Some(ended) = recorded => {
                (self.open, self.polling) = (self.open.saturating_sub(ended), None);
                others != Others::Recorded
            }
            Op::Irecv | Op::Isend | Op::Issend | Op::Ibsend if others != Others::Recorded => {
                self.nulls = self.nulls.saturating_add(1);
                false
            }
            Op::Wait if others != Others::Recorded && is_brief && self.nulls > 0 => {
                self.nulls -= 1;
                false
            }
            Op::Wait if may_be => {
                self.open -= 1;
                true
            }
            Op::Test if may_be && !self.was_polled => {
                let again = self.polling.map(|(is_of_file, _)| (is_of_file, true));
                self.polling.insert(again.unwrap_or_else(|| (polls_file(), false))).0
            }
            _ if starts_file_request(call) => {
                (self.open, self.was_polled) = (self.open.saturating_add(1), false);
                false
            }
            _ => false,
        }
    }
}

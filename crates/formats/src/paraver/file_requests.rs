//! Tells which waits and tests are for file requests. Extrae records their end no more than a send's.

use ripplecast_trace::Op;
use ripplecast_trace::file_waits::Overlap;

/// A wait that takes longer is not for a send that the library has copied.
const BRIEF_NS: i64 = 100_000;

/// One rank's requests whose end has no record, by the most of each kind that may be open.
#[derive(Default)]
pub(super) struct FileRequests {
    files: u32,
    /// Those that end at once: small sends, and any with `MPI_PROC_NULL`.
    small: u32,
    /// Other sends, and collectives.
    large: u32,
    overlap: Overlap,
}

/// What a wait or a test with no receive is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Awaited {
    File,
    Message,
    Either,
}

impl FileRequests {
    pub fn start_file(&mut self, end_ns: i64) {
        self.overlap.post(end_ns);
        self.files = self.files.saturating_add(1);
    }

    pub fn may_be_open(&self) -> bool {
        self.files > 0
    }

    pub fn start_other(&mut self, may_wait: bool) {
        let own = if may_wait { &mut self.large } else { &mut self.small };
        *own = own.saturating_add(1);
    }

    /// Takes a call with its polls. `ends_all` if it takes a list of requests. Also gives the time before it
    /// in which a file request may have been under way.
    pub fn end(
        &mut self,
        op: Op,
        times_ns: [i64; 2],
        receives: bool,
        ends_all: bool,
    ) -> (Awaited, u64) {
        let has_others = self.small > 0 || self.large > 0;
        let awaited = self.claim(op, times_ns[1] - times_ns[0], receives, ends_all);
        if !matches!(op, Op::Wait | Op::Test) || receives && !ends_all {
            return (awaited, 0);
        }
        // A test may have failed, so only a wait surely ends one.
        let is_of_file = awaited == Awaited::File;
        let ends = match op == Op::Wait && (is_of_file || !has_others && !receives) {
            true if ends_all => u32::MAX,
            ends => u32::from(ends),
        };
        (awaited, self.overlap.take_ns(times_ns, is_of_file, ends))
    }

    fn claim(&mut self, op: Op, length_ns: i64, receives: bool, ends_all: bool) -> Awaited {
        let (awaited, own) = match op {
            Op::Wait | Op::Test if receives && ends_all => (Awaited::Message, &mut self.large),
            Op::Wait | Op::Test if !receives => match (self.files, self.large, self.small) {
                (0, 1.., _) => (Awaited::Message, &mut self.large),
                (_, 1.., _) => (Awaited::Either, &mut self.large),
                (1.., _, small) if small == 0 || length_ns > BRIEF_NS => {
                    (Awaited::File, &mut self.files)
                }
                _ => (Awaited::Message, &mut self.small),
            },
            _ => return Awaited::Message,
        };
        *own = own.saturating_sub(1);
        if ends_all {
            (self.small, self.large) = (0, 0);
            self.files *= u32::from(awaited != Awaited::File);
        }
        awaited
    }
}

//! Records the calls that a callback makes while MPI runs another call of the same thread.
//!
//! Each has buffers of its own, and its record comes before the outer call's. An outer call that
//! may have waited is cut at the first of them that communicates, so that its wait stays before that.
//! The agent puts the pieces together (`agent/src/callbacks.rs`).

use std::cell::Cell;
use std::ffi::c_int;

use crate::call::{self, Scratch};
use crate::communicators::{self, Object, Origin};
use crate::entry::{Arguments, Entry, Word};
use crate::mpi::{Handle, Mpi};
use crate::table::Family;
use crate::wire::{ANY, Slot, mode, part, role, verb};
use crate::{session, sys};

/// A recorded call, for as long as MPI runs it. Its thread holds no lock of the recorder's then.
#[derive(Clone, Copy)]
pub struct Running {
    pub site: u32,
    pub thread: u32,
    pub start_ns: u64,
    pub slot: Option<&'static Slot>,
    /// Those of a wait or a test, as they were before it.
    pub requests: *const [Handle],
    /// Whether a callback's call has been recorded within it.
    pub is_cut: bool,
}

impl Running {
    /// Records a call that an exception or a jump has left, as failed and as lasting until now.
    #[cold]
    pub fn abandon(self) {
        let Self { site, thread, start_ns, slot, is_cut, .. } = self;
        let role = if is_cut { role::AFTER_CALLBACK } else { role::PLAIN };
        let how = u64::from(thread) << 32 | u64::from(role) << 8 | u64::from(verb::FAILED);
        session::call(site, [how, start_ns, sys::now_ns(), 0], &[]);
        slot.inspect(|slot| slot.leave(false));
    }
}

/// Ends a call that an exception leaves.
pub struct Unwinding<'a>(pub &'a Cell<Option<Running>>);

impl Drop for Unwinding<'_> {
    #[inline(always)]
    fn drop(&mut self) {
        if let Some(running) = self.0.take() {
            running.abandon();
        }
    }
}

/// What a call may have done before it ran a callback.
#[derive(Clone, Copy, PartialEq)]
enum Before {
    /// Nothing that needs another rank, so the time is the callback's own.
    Nothing,
    /// Its members have met, and it now copies or deletes attributes.
    Meeting,
    /// It has waited for some of its requests, or tested them.
    Requests { is_test: bool },
    /// It has waited for something that is not known yet.
    Unknown,
}

/// The call within which a callback makes one.
pub struct Outer {
    pub entry: &'static Entry,
    pub arguments: Arguments,
    mpi: &'static Mpi,
    pub running: Cell<Running>,
    /// The call within which it is made in turn, or null.
    pub beyond: *const Outer,
}

impl Outer {
    pub fn new(
        (entry, arguments): (&'static Entry, Arguments),
        mpi: &'static Mpi,
        running: Running,
        beyond: *const Outer,
    ) -> Self {
        Self { entry, arguments, mpi, running: Cell::new(running), beyond }
    }

    fn before(&self) -> Before {
        match self.entry.family {
            _ if self.entry.mode != mode::BLOCKING => Before::Nothing,
            Family::FreeComm { waits: false } | Family::Request { .. } | Family::Cancel => {
                Before::Nothing
            }
            Family::Close(Object::Window) => match self.mpi.meets_before_deleting() {
                Some(true) => Before::Meeting,
                Some(false) => Before::Nothing,
                None => Before::Unknown,
            },
            Family::NewComm(Origin::Copy, _) => Before::Meeting,
            Family::Complete(_, is_test) => Before::Requests { is_test },
            _ => Before::Unknown,
        }
    }

    /// The start of this call or of one beyond it, if that may be waiting and is still in one piece.
    pub fn whole_since_ns(&self) -> Option<u64> {
        let Running { start_ns, is_cut, .. } = self.running.get();
        let own = (!is_cut && self.before() != Before::Nothing).then_some(start_ns);
        // SAFETY: an outer call outlasts those within it.
        unsafe { self.beyond.as_ref() }.and_then(Self::whole_since_ns).or(own)
    }

    /// Records the part of the call until `at_ns`, unless it has been cut before.
    pub fn cut(&self, at_ns: u64) {
        let running = self.running.get();
        if running.is_cut {
            return;
        }
        self.running.set(Running { is_cut: true, ..running });
        let Running { site, thread, mut start_ns, requests, .. } = running;
        // SAFETY: an outer call outlasts those within it.
        unsafe { self.beyond.as_ref() }.inspect(|beyond| beyond.cut(start_ns));
        let before = self.before();
        if self.entry.family.posts() && before != Before::Meeting {
            // Its posts keep their place ahead of the callback's. That place is known by its time.
            session::keep_place(start_ns);
            start_ns += 1;
        }
        let address = |tag: i32| u64::from(tag as u32) << 32 | u64::from(ANY as u32);
        let (verb, parts) = match before {
            Before::Nothing => return,
            Before::Meeting => {
                let comm = match self.entry.family {
                    Family::Close(_) => communicators::closing(),
                    _ => self.mpi.handle(self.arguments[0]),
                };
                (verb::COLLECTIVE, vec![[part::SYNC.into(), address(0), comm]])
            }
            Before::Requests { is_test } => {
                // SAFETY: the outer call leaves its copy of the handles alone while MPI runs it.
                let open = unsafe { &*requests }.iter().filter(|&&it| it != self.mpi.no_request);
                let parts = open.map(|&request| [part::DONE.into(), address(ANY), request]);
                (if is_test { verb::TEST } else { verb::WAIT }, parts.collect())
            }
            Before::Unknown => (verb::UNMODELLED, Vec::new()),
        };
        let how = u64::from(thread) << 32 | u64::from(role::BEFORE_CALLBACK) << 8 | u64::from(verb);
        session::call(site, [how, start_ns, at_ns.max(start_ns), 0], &parts);
    }

    /// Makes one of the callback's calls and records it.
    pub unsafe fn record(
        &self,
        (entry, arguments): (&'static Entry, Arguments),
        caller: Word,
        running: &Cell<Option<Running>>,
    ) -> c_int {
        let Running { thread, slot, .. } = self.running.get();
        // The outer call may wait on afterwards, and then it is where the thread stands.
        let waits_on = matches!(self.before(), Before::Requests { .. } | Before::Unknown);
        let shown = slot.filter(|_| waits_on).map(Slot::save);
        let mut scratch = Scratch::within(self, thread, slot);
        let code = unsafe {
            call::record(
                (entry, entry.family),
                arguments,
                caller,
                self.mpi,
                (&mut scratch, running),
            )
        };
        shown.inspect(|shown| shown.restore(scratch.left_ns));
        code
    }
}

//! Calls that the program makes from a callback, within another of its calls.
//!
//! MPI and profiling tools also make calls there, so the code that a call returns to says whose it is.
//! An outer call that has posted nothing lends it its thread's scratch, and starts anew when it has ended.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{PoisonError, RwLock};

use crate::call::Scratch;
use crate::communicators::Object;
use crate::entry::{Entry, Word};
use crate::mpi::Handle;
use crate::slot::Shown;
use crate::table::Family;
use crate::wire::{part, record, verb};
use crate::{linker, session};

#[derive(Clone, Copy, PartialEq)]
pub enum Caller {
    /// MPI, a profiling tool or the recorder.
    Library,
    Program,
    /// A call through a pointer: of the function itself, or of a callback that ends with a jump there.
    Pointer,
}

impl Caller {
    pub fn at(address: Word) -> Self {
        static KNOWN: RwLock<BTreeMap<Word, Caller>> = RwLock::new(BTreeMap::new());
        let known = KNOWN.read().unwrap_or_else(PoisonError::into_inner).get(&address).copied();
        known.unwrap_or_else(|| {
            let caller = match linker::call_before(address) {
                Some(call) if call.is_ours => Self::Library,
                Some(call) if !call.is_direct => Self::Pointer,
                Some(call) if !call.knows_profiling_names => Self::Program,
                Some(_) => Self::Library,
                None => Self::Pointer,
            };
            KNOWN.write().unwrap_or_else(PoisonError::into_inner).insert(address, caller);
            caller
        })
    }
}

impl Family {
    /// Whether calls within such a one are recorded. These free communicators, since MPICH does that
    /// only with the last request on one.
    #[inline(always)]
    pub fn lends_scratch(self) -> bool {
        use Family::{Complete, FreeComm, Request};
        matches!(self, FreeComm { .. } | Complete(..) | Request { kind: part::FREE, .. })
    }

    pub fn runs_attributes(self) -> bool {
        matches!(self, Self::FreeComm { .. } | Self::NewComm(..) | Self::Close(Object::Window))
    }

    /// Whether other ranks may depend on such a call, or it on them.
    pub fn communicates(self) -> bool {
        use Family::{Finalize, FreeComm, Init, Pcontrol, Place};
        !matches!(self, Init | Finalize | Pcontrol | Place | FreeComm { waits: false })
    }
}

impl Entry {
    pub fn is_of_files(&self) -> bool {
        self.name.starts_with("MPI_File_")
    }
}

/// What an outer call gets back when a callback's has ended, also by a C++ exception.
pub struct Loan {
    scratch: *mut Scratch,
    buffers: (Vec<[u64; 3]>, Vec<Handle>, Vec<[u64; 4]>),
    shown: Option<Shown>,
    comm: Option<Handle>,
}

impl Loan {
    /// `scratch` is this thread's, whose `outer` call is within MPI. The callback's call is on `comm`.
    pub unsafe fn begin(scratch: *mut Scratch, outer: Family, comm: Option<Handle>) -> Self {
        let own = unsafe { &mut *scratch };
        let may_wait = matches!(outer, Family::Complete(..) | Family::FreeComm { waits: true });
        // The rank may have waited until now, and nothing says for which request.
        if let Some(slot) = own.slot.filter(|_| may_wait) {
            let start_ns = slot.last_ns.load(Relaxed);
            if own.left_ns <= start_ns {
                let how = u64::from(own.thread) << 32 | u64::from(verb::UNMODELLED);
                own.left_ns = own.start_ns();
                session::call(slot.site.load(Relaxed), [how, start_ns, own.left_ns, 0], &[]);
            }
        }
        comm.inspect(|&comm| session::write(record::COMM_LENT, 1, &[comm]));
        let buffers = (take(&mut own.parts), take(&mut own.requests), take(&mut own.statuses));
        Self { scratch, buffers, shown: own.slot.map(Shown::of), comm }
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        // SAFETY: the callback's call has ended, and the outer one has not.
        let own = unsafe { &mut *self.scratch };
        self.comm.inspect(|&comm| session::write(record::COMM_LENT, 0, &[comm]));
        (own.parts, own.requests, own.statuses) = take(&mut self.buffers);
        own.left_ns = own.clock.now_ns();
        self.shown.iter().for_each(Shown::restore);
    }
}

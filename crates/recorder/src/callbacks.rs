//! Counts the calls that the program makes from a callback, within another of its calls.
//!
//! MPI and profiling tools also make calls there, so the code that a call returns to says whose it is.
//! A signal's handler may make one while the recorder holds a lock. So a call only adds to a table,
//! which is judged and reported later.

use std::sync::atomic::Ordering::{AcqRel, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};

use crate::entry::Word;
use crate::table::Family;
use crate::wire::{part, record};
use crate::{linker, session};

const MOST_CALLERS: usize = 1024;
/// How many places of the table a caller tries.
const REACH: usize = 32;

/// Which of the calls that return to one address are the program's.
#[derive(Clone, Copy)]
pub enum Counts {
    /// The direct ones, unless their library has or needs MPI's profiling names.
    Direct,
    /// Also one through a pointer: of the function itself, or of a callback that ends with a jump there.
    Pointers,
    All,
}

struct Caller {
    /// Its address above its [`Counts`], or 0.
    key: AtomicUsize,
    calls: AtomicU32,
    is_programs: AtomicBool,
    is_judged: AtomicBool,
}

static CALLERS: [Caller; MOST_CALLERS] = [const {
    Caller {
        key: AtomicUsize::new(0),
        calls: AtomicU32::new(0),
        is_programs: AtomicBool::new(false),
        is_judged: AtomicBool::new(false),
    }
}; MOST_CALLERS];
static HAS_NEWS: AtomicBool = AtomicBool::new(false);

impl Family {
    /// Whether other ranks may depend on such a call, or it on them.
    pub fn communicates(self) -> bool {
        use Family::{Finalize, FreeComm, Init, Pcontrol, Place, Request};
        let is_local = matches!(self, FreeComm { waits: false } | Request { kind: part::FREE, .. });
        !is_local && !matches!(self, Init | Finalize | Pcontrol | Place)
    }
}

pub fn note(address: Word, counts: Counts) {
    let key = address << 2 | counts as usize;
    let first = key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
    let takes = |it: &&Caller| match it.key.load(Relaxed) {
        0 => it.key.compare_exchange(0, key, Relaxed, Relaxed).is_ok(),
        own => own == key,
    };
    let caller = (first..first + REACH).map(|place| &CALLERS[place % MOST_CALLERS]).find(takes);
    if let Some(caller) = caller
        && (!caller.is_judged.load(Relaxed) || caller.is_programs.load(Relaxed))
    {
        caller.calls.fetch_add(1, Release);
        HAS_NEWS.store(true, Release);
    }
}

fn is_programs(key: usize) -> bool {
    let allows = |least: Counts| key & 3 >= least as usize;
    allows(Counts::All)
        || match linker::call_before(key >> 2) {
            Some(call) if call.is_ours => false,
            Some(call) if call.is_direct => !call.knows_profiling_names,
            _ => allows(Counts::Pointers),
        }
}

/// Tells the agent of those since the last time. No lock may be held.
pub fn report() {
    if !HAS_NEWS.swap(false, AcqRel) {
        return;
    }
    for caller in CALLERS.iter().filter(|it| it.calls.load(Relaxed) > 0) {
        let calls = caller.calls.swap(0, AcqRel);
        if !caller.is_judged.load(Relaxed) {
            caller.is_programs.store(is_programs(caller.key.load(Relaxed)), Relaxed);
            caller.is_judged.store(true, Release);
        }
        if calls > 0 && caller.is_programs.load(Relaxed) {
            session::write(record::CALLED_BACK, calls, &[]);
        }
    }
}

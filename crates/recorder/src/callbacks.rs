//! Tells the calls that the program makes from a callback, within another of its calls.
//!
//! MPI and profiling tools also make calls there, so the code that a call returns to says whose it is.
//! A signal's handler may make one while its thread holds any lock. So such a call only adds to a
//! table, which is judged and reported later.

use std::cell::Cell;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};

use crate::entry::Word;
use crate::stack::Nesting;
use crate::table::Family;
use crate::wire::{part, record};
use crate::{linker, session, stack};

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

thread_local! {
    /// The ends of its own stack. Asking for them allocates, which a signal's handler must not.
    static STACK: Cell<(Word, Word)> = const { Cell::new((0, 0)) };
}

impl Family {
    /// Whether other ranks may depend on such a call, or it on them.
    pub fn communicates(self) -> bool {
        use Family::{Finalize, FreeComm, Init, Pcontrol, Place, Request};
        let is_local = matches!(self, FreeComm { waits: false } | Request { kind: part::FREE, .. });
        !is_local && !matches!(self, Init | Finalize | Pcontrol | Place)
    }
}

impl Caller {
    /// None if the table has no room for it.
    fn of(key: usize) -> Option<&'static Self> {
        let first = key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        let takes = |it: &&Self| match it.key.load(Relaxed) {
            0 => it.key.compare_exchange(0, key, Relaxed, Relaxed).is_ok(),
            own => own == key,
        };
        (first..first + REACH).map(|place| &CALLERS[place % MOST_CALLERS]).find(takes)
    }

    fn is_known_as_others(&self) -> bool {
        self.is_judged.load(Acquire) && !self.is_programs.load(Relaxed)
    }

    /// Whether its calls are the program's. The first time, this takes the linker's lock.
    fn judge(&self) -> bool {
        if !self.is_judged.load(Acquire) {
            self.is_programs.store(is_programs(self.key.load(Relaxed)), Relaxed);
            self.is_judged.store(true, Release);
        }
        self.is_programs.load(Relaxed)
    }
}

/// For a thread's first call.
pub fn note_thread() {
    let extent = stack::own_extent();
    STACK.set((extent.start, extent.end));
}

fn nesting(frames: [Word; 2]) -> Nesting {
    let (low, high) = STACK.get();
    stack::nesting(frames, low..high)
}

/// Whether the program has jumped out of its `outer` call, as from an error handler, given the frame of a
/// later one that returns to `address`. MPI's and tools' own calls are many, so they are unwound only once.
pub fn has_left([inner, outer]: [Word; 2], address: Word) -> bool {
    // SAFETY: they are read only if both lie on the thread's own stack, and above this frame.
    let way_back = |frame: Word| unsafe { (frame as *const Word).sub(1).read_volatile() };
    let looks_nested = inner < outer
        && outer < STACK.get().1
        && STACK.get().0 <= inner
        && way_back(inner) == way_back(outer);
    let caller = Caller::of(address << 2 | Counts::Direct as usize);
    if looks_nested && caller.is_some_and(Caller::is_known_as_others) {
        return false;
    }
    let nesting = nesting([inner, outer]);
    caller.filter(|_| nesting == Nesting::Within).map(Caller::judge);
    nesting == Nesting::After
}

/// Whether a call that returns to `address` is the program's, and is to be recorded. It has `frames`,
/// its own and the outer call's, if MPI is running that. Any other call of the program's is counted.
pub fn is_recorded(
    address: Word,
    counts: Counts,
    family: Family,
    frames: Option<[Word; 2]>,
) -> bool {
    let key = address << 2 | counts as usize;
    let caller = Caller::of(key);
    if caller.is_some_and(Caller::is_known_as_others) {
        return false;
    } else if frames.is_some_and(|frames| nesting(frames) == Nesting::Within) {
        return caller.map_or_else(|| is_programs(key), Caller::judge);
    }
    if let Some(caller) = caller.filter(|_| family.communicates()) {
        caller.calls.fetch_add(1, Release);
        HAS_NEWS.store(true, Release);
    }
    false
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
        if calls > 0 && caller.judge() {
            session::write(record::CALLED_BACK, calls, &[]);
        }
    }
}

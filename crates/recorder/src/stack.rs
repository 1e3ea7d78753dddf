//! Numbers the call stacks at which long events end.
//!
//! Unwinding takes microseconds, so a thread remembers where each stack had its return addresses.
//! If it calls from the same site and depth, and those words are unchanged, the stack is the same.

use std::collections::BTreeMap;
use std::ffi::{c_int, c_void};
use std::fmt::Write;
use std::ops::Range;

use crate::aside::aside;
use crate::python::Python;
use crate::session::MOST_STACKS;
use crate::wire::READ_EVERY_NS;
use crate::{linker, session, sys};

const MOST_FRAMES: usize = 64;
/// A thread whose stacks keep changing, as in a recursion, starts afresh after so many.
const MOST_REMEMBERED: usize = 4096;
/// What a visitor of frames answers the unwinder.
const GO_ON: c_int = 0;
const STOP: c_int = 5;

unsafe extern "C" {
    fn _Unwind_Backtrace(
        visit: unsafe extern "C" fn(*mut c_void, *mut c_void) -> c_int,
        state: *mut c_void,
    ) -> c_int;
    fn _Unwind_GetIP(frame: *mut c_void) -> usize;
    fn _Unwind_GetIPInfo(frame: *mut c_void, is_interrupted: &mut c_int) -> usize;
    fn _Unwind_GetCFA(frame: *mut c_void) -> usize;
    fn getauxval(kind: u64) -> usize;
    fn makecontext(context: &mut [usize; 128], function: extern "C" fn(), arguments: c_int, ...);
    fn pthread_self() -> usize;
    fn pthread_getattr_np(thread: usize, attributes: &mut [u64; 8]) -> c_int;
    fn pthread_attr_getstack(attributes: &[u64; 8], start: &mut usize, size: &mut usize) -> c_int;
    fn pthread_attr_destroy(attributes: &mut [u64; 8]) -> c_int;
}

/// Where on the stack a return address lies, and the address.
type Frame = (usize, usize);

pub struct Stacks {
    /// The thread's own stack. A coroutine's may end in anything, and is not unwound.
    extent: Option<Range<usize>>,
    /// By the caller and the depth.
    known: BTreeMap<(usize, usize), Vec<Known>>,
    remembered: usize,
    /// The linker's count, for which these addresses hold.
    unloads: usize,
    /// By their return addresses alone, since a function's frame may differ in size from call to call.
    numbers: BTreeMap<Vec<usize>, u16>,
    /// Python's frames, if they were read when mpi4py last gave the interpreter's lock up.
    of_python: Option<u16>,
}

struct Known {
    frames: Vec<Frame>,
    /// None if it is mpi4py's, so that Python's own frames stand for it.
    number: Option<u16>,
}

impl Stacks {
    pub const fn new() -> Self {
        Self {
            extent: None,
            known: BTreeMap::new(),
            remembered: 0,
            unloads: 0,
            numbers: BTreeMap::new(),
            of_python: None,
        }
    }

    /// mpi4py is about to make a call.
    pub fn read_python_ahead(&mut self, needs_frames: bool) {
        let python = Python::get().filter(|_| needs_frames);
        // SAFETY: the thread holds the interpreter's lock.
        self.of_python = python.and_then(|python| unsafe { python.stack() });
    }

    /// The number of the current stack from `caller` outwards, or 0. `depth` is an address in the
    /// frame of the intercepted call, and `length_ns` how long the event that ends here was.
    #[cold]
    pub fn number(&mut self, caller: usize, depth: usize, length_ns: u64) -> u16 {
        let extent = self.extent.get_or_insert_with(own_extent).clone();
        if !extent.contains(&depth) {
            return 0;
        }
        if std::mem::replace(&mut self.unloads, linker::unloads()) != self.unloads {
            (self.known, self.numbers, self.remembered) = Default::default();
        }
        // SAFETY: each place lies between this same depth and the end of the thread's stack.
        let holds = |&(place, address): &Frame| unsafe { word_at(place) } == address;
        let mut candidates = self.known.get(&(caller, depth)).into_iter().flatten();
        let number = match candidates.find(|known| known.frames.iter().all(holds)) {
            Some(known) => known.number,
            None => self.learn(caller, depth..extent.end),
        };
        let of_python = || {
            let python = Python::get().filter(|_| length_ns >= READ_EVERY_NS)?;
            // SAFETY: the call comes from mpi4py.
            self.of_python.filter(|_| !python.has_lock()).or_else(|| unsafe { python.stack() })
        };
        number.or_else(of_python).unwrap_or(0)
    }

    fn learn(&mut self, caller: usize, live: Range<usize>) -> Option<u16> {
        if self.remembered == MOST_REMEMBERED {
            (self.known, self.remembered) = (BTreeMap::new(), 0);
        }
        let is_python = linker::place(caller).0.contains("/mpi4py/");
        if is_python && let Some(python) = Python::get() {
            python.follow_lock(caller);
        }
        let frames = if is_python { Vec::new() } else { unwind(caller, live.clone()) };
        let number = (!is_python).then(|| self.number_of(&frames));
        self.known.entry((caller, live.start)).or_default().push(Known { frames, number });
        self.remembered += 1;
        number
    }

    fn number_of(&mut self, frames: &[Frame]) -> u16 {
        let addresses = Vec::from_iter(frames.iter().map(|&(_, address)| address));
        if addresses.is_empty() || self.numbers.len() == MOST_STACKS {
            return self.numbers.get(&addresses).copied().unwrap_or(0);
        }
        *self.numbers.entry(addresses).or_insert_with_key(|new| session::stack(describe(new)))
    }
}

/// As the text of a `STACK` record.
fn describe(addresses: &[usize]) -> String {
    let mut text = String::new();
    for (file, offset) in addresses.iter().map(|&address| linker::place(address)) {
        let _ = writeln!(text, "{offset}\t\t{file}");
    }
    text
}

unsafe fn word_at(place: usize) -> usize {
    unsafe { (place as *const usize).read_volatile() }
}

pub fn own_extent() -> Range<usize> {
    let (mut attributes, mut start, mut size) = ([0; 8], 0, 0);
    // SAFETY: the array is larger than a `pthread_attr_t`.
    aside(|| unsafe {
        if pthread_getattr_np(pthread_self(), &mut attributes) == 0 {
            pthread_attr_getstack(&attributes, &mut start, &mut size);
            pthread_attr_destroy(&mut attributes);
        }
    });
    start..start + size
}

/// Where a call is made, against an earlier one of its thread that has not returned.
#[derive(Clone, Copy, PartialEq)]
pub enum Nesting {
    /// Plain calls lead from that one to it.
    Within,
    /// The stack no longer has that one's frame: the program has jumped out of it.
    After,
    /// In a signal's handler, on another stack, or behind a frame that cannot be unwound.
    Unknown,
}

/// The return address that `makecontext` puts at the top of a coroutine's stack.
fn coroutines_start() -> usize {
    extern "C" fn nothing() {}
    /// Words of a `ucontext_t`.
    const STACK: usize = 2;
    const STACK_BYTES: usize = 4;
    const STACK_POINTER: usize = 20;
    let (mut context, mut stack) = ([0; 128], [0usize; 32]);
    (context[STACK], context[STACK_BYTES]) = (stack.as_mut_ptr() as usize, size_of_val(&stack));
    // SAFETY: the array is larger than a context, which is never run and points into `stack`.
    unsafe {
        makecontext(&mut context, nothing, 0);
        word_at(context[STACK_POINTER])
    }
}

/// From an inner call's frame outwards, in search of an outer call's.
#[derive(Default)]
struct Search {
    inner: usize,
    outer: usize,
    coroutines_start: usize,
    /// Where `enter` is returned to, once the search has come to the inner call.
    way_back: Option<usize>,
    /// The end of the first frame that reaches beyond the outer call's.
    beyond: Option<usize>,
    /// The last two return addresses.
    last: [usize; 2],
    found: Option<Nesting>,
}

impl Search {
    unsafe extern "C" fn visit(frame: *mut c_void, search: *mut c_void) -> c_int {
        let mut is_interrupted = 0;
        // SAFETY: these are the unwinder's frame and our own state.
        let (search, address, place) = unsafe {
            (
                &mut *search.cast::<Self>(),
                _Unwind_GetIPInfo(frame, &mut is_interrupted),
                _Unwind_GetCFA(frame),
            )
        };
        search.last = [search.last[1], address];
        match search.way_back {
            None => search.way_back = (place == search.inner).then_some(address),
            Some(_) if is_interrupted != 0 => search.found = Some(Nesting::Unknown),
            Some(own) if (place, address) == (search.outer, own) => {
                search.found = Some(Nesting::Within)
            }
            // A handler's stack may lie in an older frame, so the search goes on.
            Some(_) if place > search.outer => search.beyond = search.beyond.or(Some(place)),
            Some(_) => {}
        }
        if search.found.is_some() || address == search.coroutines_start { STOP } else { GO_ON }
    }

    fn has_reached_threads_start(&self) -> bool {
        const ENTRY: u64 = 9;
        const ENTRY_BYTES: usize = 64;
        // SAFETY: it only reads what the kernel has told the process.
        let is_entry = self.last[0].wrapping_sub(unsafe { getauxval(ENTRY) }) < ENTRY_BYTES;
        self.last[1] == 0 && (is_entry || !sys::is_main_thread())
    }

    /// Whether the outer call's frame, which it has not met, is gone. Either call may be a coroutine's, whose
    /// stack is an array in a frame, or lies in the heap, which an unlimited stack's extent takes in.
    fn is_outer_gone(&self) -> bool {
        let (Some(way_back), Some(beyond)) = (self.way_back, self.beyond) else { return false };
        // SAFETY: these words are read only if they are mapped.
        let word = |place| unsafe { word_at(place) };
        let is_in_coroutine =
            || (self.outer..beyond).step_by(8).any(|place| word(place) == self.coroutines_start);
        sys::is_mapped(self.outer - 8, beyond)
            && match word(self.outer - 8) == way_back {
                false => true,
                true if self.inner > self.outer => self.has_reached_threads_start(),
                true => self.inner == self.outer || !is_in_coroutine(),
            }
    }
}

/// Takes the frames that [`enter`](crate::entry::enter) has made for both calls, and the thread's own
/// stack. It allocates nothing, since a signal may have interrupted `malloc`.
pub fn nesting([inner, outer]: [usize; 2], own: Range<usize>) -> Nesting {
    let search = || {
        let coroutines_start = coroutines_start();
        let mut search = Search { inner, outer, coroutines_start, ..Search::default() };
        // SAFETY: the state outlasts the walk.
        unsafe { _Unwind_Backtrace(Search::visit, (&raw mut search).cast()) };
        search.found.or_else(|| search.is_outer_gone().then_some(Nesting::After))
    };
    let found = (own.contains(&inner) && own.contains(&outer)).then(|| aside(search)?);
    found.flatten().unwrap_or(Nesting::Unknown)
}

/// The frames from `caller` outwards, as far as each is a plain call within `live`.
fn unwind(caller: usize, live: Range<usize>) -> Vec<Frame> {
    struct Walk {
        caller: usize,
        live: Range<usize>,
        frames: Vec<Frame>,
    }
    unsafe extern "C" fn visit(frame: *mut c_void, walk: *mut c_void) -> c_int {
        // SAFETY: these are the unwinder's frame and our own state, and the place is checked.
        unsafe {
            let Walk { caller, live, frames } = &mut *walk.cast::<Walk>();
            let (place, address) = (_Unwind_GetCFA(frame).wrapping_sub(8), _Unwind_GetIP(frame));
            if frames.is_empty() && address != *caller {
                return GO_ON;
            }
            if !live.contains(&place) || place % 8 != 0 || address == 0 || word_at(place) != address
            {
                return STOP;
            }
            frames.push((place, address));
            if frames.len() < MOST_FRAMES { GO_ON } else { STOP }
        }
    }
    let mut walk = Walk { caller, live, frames: Vec::new() };
    // SAFETY: the state outlasts the walk.
    aside(|| unsafe { _Unwind_Backtrace(visit, (&raw mut walk).cast()) });
    walk.frames
}

//! The way from a stub to MPI's own function, and the re-entry guard.
//!
//! Fortran bindings end in `MPI_X` or in `PMPI_X`, depending on the MPI and the binding, so both
//! have stubs and whichever a thread reaches first records the call, with C's arguments. The
//! Fortran entry points only note their caller. All of MPI's arguments are integers or pointers,
//! so one signature serves every function.

use std::cell::{Cell, UnsafeCell};
use std::ffi::{CStr, c_int};
use std::mem::{ManuallyDrop, transmute};
use std::ops::Index;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::call::{self, Scratch};
use crate::callbacks::{self, Counts};
use crate::communicators::Object;
use crate::nested::{Outer, Running};
use crate::point::Which;
use crate::table::Family;
use crate::wire::part;
use crate::{linker, session, stubs, world};

pub type Word = usize;
/// As long as the longest argument list, Fortran's `MPI_Rget_accumulate`.
#[rustfmt::skip]
type Function = unsafe extern "C-unwind" fn(
    Word, Word, Word, Word, Word, Word, Word, Word, Word, Word, Word, Word, Word, Word,
) -> c_int;

#[derive(Clone, Copy, PartialEq)]
pub enum Binding {
    C,
    /// MPI 4's `_c` functions, with 64-bit counts.
    LargeCount,
    Fortran,
}

/// One intercepted symbol.
pub struct Entry {
    /// Ends in NUL.
    pub symbol: &'static str,
    pub name: &'static str,
    pub binding: Binding,
    pub family: Family,
    pub mode: u8,
    /// The function that it replaces in each layer.
    pub real: [AtomicUsize; stubs::LAYERS],
    /// The code that stands in for MPI's.
    pub stub: unsafe extern "C" fn(),
}

impl Entry {
    #[inline(never)]
    pub unsafe fn call(&self, arguments: Arguments) -> c_int {
        let mut real = self.real[arguments.layer()].load(Relaxed);
        if real == 0 {
            real = self.resolve();
        }
        // Word by word, as they were stored: a wider load would wait for those stores to finish.
        let word = |position| unsafe { arguments.place(position).read_volatile() };
        let [a, b, c, d, e, f, g, h, i, j, k, l, m, n] = std::array::from_fn(word);
        match unsafe { transmute::<usize, Option<Function>>(real) } {
            Some(real) => unsafe { real(a, b, c, d, e, f, g, h, i, j, k, l, m, n) },
            None => 0,
        }
    }

    /// The same, but it passes no more words than a C function of the commonest families has.
    #[inline(always)]
    pub unsafe fn call_as(&self, family: Family, arguments: Arguments) -> c_int {
        type Five = unsafe extern "C-unwind" fn(Word, Word, Word, Word, Word) -> c_int;
        type Seven = unsafe extern "C-unwind" fn(Word, Word, Word, Word, Word, Word, Word) -> c_int;
        let real = self.real[arguments.layer()].load(Relaxed);
        let word = |position| unsafe { arguments.place(position).read_volatile() };
        unsafe {
            match family {
                Family::Complete(..) if real != 0 => {
                    transmute::<usize, Five>(real)(word(0), word(1), word(2), word(3), word(4))
                }
                Family::Send(_) | Family::Recv if real != 0 => {
                    let [a, b, c, d, e, f, g] = std::array::from_fn(word);
                    transmute::<usize, Seven>(real)(a, b, c, d, e, f, g)
                }
                _ => self.call(arguments),
            }
        }
    }

    /// Only the exported stub for marks can be reached before it has replaced a function.
    #[cold]
    fn resolve(&self) -> usize {
        let name = CStr::from_bytes_with_nul(self.symbol.as_bytes());
        let real = name.map_or(0, linker::next_function);
        self.real[0].store(real, Relaxed);
        real
    }
}

/// A call's arguments, where [`enter`] leaves them on the stack: six from registers, the
/// layer, the return address, and the rest. Words past a function's own arguments are its caller's,
/// and are only passed on. Nothing is copied, since every store queues behind MPI's slow ones.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Arguments(*mut Word);

impl Arguments {
    #[inline(always)]
    pub fn place(self, position: usize) -> *mut Word {
        self.0.wrapping_add(if position < 6 { position } else { position + 2 })
    }

    /// Which of the intercepted libraries was called.
    #[inline(always)]
    fn layer(self) -> usize {
        // SAFETY: the frame outlasts the call.
        unsafe { self.0.add(6).read() % stubs::LAYERS }
    }

    #[inline(always)]
    fn caller(self) -> Word {
        // SAFETY: the frame outlasts the call.
        unsafe { self.0.add(7).read() }
    }
}

impl Index<usize> for Arguments {
    type Output = Word;

    #[inline(always)]
    fn index(&self, position: usize) -> &Word {
        // SAFETY: the frame outlasts the call, and more of the stack lies above it.
        unsafe { &*self.place(position) }
    }
}

/// Every stub jumps here, with its [`Entry`] in r11 and the layer in r10b.
#[unsafe(naked)]
pub unsafe extern "C" fn enter() {
    std::arch::naked_asm!(
        ".cfi_startproc",
        "sub rsp, 56",
        ".cfi_adjust_cfa_offset 56",
        "mov [rsp], rdi",
        "mov [rsp + 8], rsi",
        "mov [rsp + 16], rdx",
        "mov [rsp + 24], rcx",
        "mov [rsp + 32], r8",
        "mov [rsp + 40], r9",
        "movzx r10d, r10b",
        "mov [rsp + 48], r10",
        "mov rdi, r11",
        "mov rsi, rsp",
        "call {dispatch}",
        "add rsp, 56",
        ".cfi_adjust_cfa_offset -56",
        "ret",
        ".cfi_endproc",
        dispatch = sym dispatch,
    )
}

struct Thread {
    /// The program's innermost call of the C interface that it is in.
    inside: Cell<Option<(&'static Entry, Arguments)>>,
    /// More of that, while MPI runs it.
    running: Cell<Option<Running>>,
    /// If a callback has made that call, the one that it lies within. Otherwise null.
    outer: Cell<*const Outer>,
    /// Where a callback has called a Fortran binding that has yet to reach the C interface, or 0.
    fortran_callback: Cell<Word>,
    /// When it entered Fortran's `MPI_Finalize`, while it is in there.
    ending_ns: Cell<Option<u64>>,
    fortran_caller: Cell<Word>,
    /// Never dropped, since MPI may be called from an exit handler, after destructors have run.
    scratch: ManuallyDrop<UnsafeCell<Scratch>>,
}

thread_local! {
    static THREAD: Thread = const {
        let scratch = ManuallyDrop::new(UnsafeCell::new(Scratch::new()));
        Thread {
            inside: Cell::new(None),
            running: Cell::new(None),
            outer: Cell::new(std::ptr::null()),
            fortran_callback: Cell::new(0),
            ending_ns: Cell::new(None),
            fortran_caller: Cell::new(0),
            scratch,
        }
    };
}

/// Gives `action` this thread's scratch, if its calls are being recorded and it is in none.
pub fn between_calls(action: impl FnOnce(&mut Scratch)) {
    THREAD.with(|thread| {
        if thread.inside.get().is_none() && session::recording().is_some() {
            // SAFETY: outside a call, nothing else borrows it.
            action(unsafe { &mut *thread.scratch.get() });
        }
    });
}

/// Puts a cell back when the call ends, also by a C++ exception from an error handler.
struct Restore<'a, T: Copy>(&'a Cell<T>, T);

impl<T: Copy> Drop for Restore<'_, T> {
    fn drop(&mut self) {
        self.0.set(self.1);
    }
}

unsafe extern "C-unwind" fn dispatch(entry: &'static Entry, arguments: Arguments) -> c_int {
    /// A copy of [`intercept`]. For a constant family, it asks about no other.
    macro_rules! apart {
        ($family:expr) => {{
            #[inline(never)]
            unsafe fn copy(entry: &'static Entry, arguments: Arguments) -> c_int {
                let family: fn(&Entry) -> Family = $family;
                unsafe { intercept(entry, family(entry), arguments) }
            }
            unsafe { copy(entry, arguments) }
        }};
    }
    use Family::{Complete, Recv, Send};
    match entry.family {
        Send(part::SEND) => apart!(|_| Send(part::SEND)),
        Recv => apart!(|_| Recv),
        Complete(Which::One, false) => apart!(|_| Complete(Which::One, false)),
        Complete(Which::All, false) => apart!(|_| Complete(Which::All, false)),
        _ => apart!(|entry| entry.family),
    }
}

#[inline(always)]
unsafe fn intercept(entry: &'static Entry, family: Family, arguments: Arguments) -> c_int {
    // SAFETY: a `Thread` has no destructor, so it lasts as long as this thread. `inside` keeps a
    // second borrow of its scratch away. The arguments are the caller's, and valid if MPI's are.
    unsafe {
        if matches!(family, Family::Place) {
            world::is_asked_about(arguments[0]);
            return entry.call(arguments);
        }
        let caller = arguments.caller();
        let thread = &*THREAD.with(std::ptr::from_ref);
        if matches!(family, Family::Init)
            && entry.binding != Binding::Fortran
            && session::recording().is_none()
        {
            stubs::starts(arguments.layer(), thread.inside.get().is_none());
        }
        if let Some(outer) = thread.inside.get() {
            return within(thread, outer, entry, arguments);
        }
        let caller = match thread.fortran_caller.get() {
            0 => caller,
            outermost => outermost,
        };
        let finalizes = matches!(family, Family::Finalize);
        let ending_ns = thread.ending_ns.get();
        // The program has ended, and these are a profiling tool's.
        if ending_ns.is_some() && !finalizes {
            return entry.call(arguments);
        }
        if entry.binding == Binding::Fortran {
            let now_ns = || finalizes.then(|| (*thread.scratch.get()).start_ns());
            let _restore =
                Restore(&thread.ending_ns, thread.ending_ns.replace(ending_ns.or_else(now_ns)));
            let _restore = Restore(&thread.fortran_caller, thread.fortran_caller.replace(caller));
            return entry.call(arguments);
        }
        thread.inside.set(Some((entry, arguments)));
        let _restore = Restore(&thread.inside, None);
        let Some(mpi) = session::recording() else {
            return match family {
                Family::Init => {
                    let code = session::init(entry, arguments);
                    (*thread.scratch.get()).start_ns();
                    code
                }
                _ => entry.call(arguments),
            };
        };
        if stubs::is_other_mpi(arguments.layer()) && !matches!(family, Family::Pcontrol) {
            return entry.call(arguments);
        }
        if let Some(ending_ns) = ending_ns {
            return session::finalize(entry, arguments, ending_ns);
        }
        call::record(
            (entry, family),
            arguments,
            caller,
            mpi,
            (&mut *thread.scratch.get(), &thread.running),
        )
    }
}

/// Makes a call that comes from a profiling tool, a callback or MPI itself, within the program's `outer` one.
#[inline(never)]
unsafe fn within(
    thread: &Thread,
    outer: (&'static Entry, Arguments),
    entry: &'static Entry,
    arguments: Arguments,
) -> c_int {
    if thread.running.get().is_some()
        && callbacks::has_left([arguments.0 as Word, outer.1.0 as Word], arguments.caller())
    {
        forget_left_call(thread);
        return unsafe { dispatch(entry, arguments) };
    }
    let callback = callback_of(thread, outer, entry, arguments);
    unsafe {
        if entry.binding == Binding::Fortran {
            let before = thread.fortran_callback.replace(callback.unwrap_or(0));
            let _restore = Restore(&thread.fortran_callback, before);
            return entry.call(arguments);
        }
        if let (Some(caller), Some(mpi)) = (callback, session::recording())
            && let Some(running) = thread.running.take()
        {
            // If an error handler jumps out of this frame, later calls still find it.
            let outer = Box::new(Outer::new(outer, mpi, running, thread.outer.get()));
            return record_callback(thread, &outer, (entry, arguments), caller);
        }
        if let (Family::Init, Family::Finalize) = (outer.0.family, entry.family) {
            return session::finalize_within_init(entry, arguments);
        }
        if let Some(mpi) = session::recording().filter(|mpi| mpi.tools_place.is_some())
            && !stubs::is_other_mpi(arguments.layer())
            && outer.0.family.comm().is_some_and(|at| mpi.handle(outer.1[at]) == mpi.world)
            && let Some(at) = entry.family.comm()
        {
            world::passes_on(mpi, mpi.handle(arguments[at]));
        }
        entry.call(arguments)
    }
}

/// Does what the frames of the thread's innermost call would have done, had the program not jumped past them.
#[cold]
fn forget_left_call(thread: &Thread) {
    thread.running.take().into_iter().for_each(Running::abandon);
    // SAFETY: a jump has left it allocated.
    let outer = unsafe { thread.outer.get().as_ref() };
    thread.inside.set(outer.map(|outer| (outer.entry, outer.arguments)));
    thread.running.set(outer.map(|outer| outer.running.get()));
    thread.outer.set(outer.map_or(std::ptr::null(), |outer| outer.beyond));
    thread.fortran_callback.set(0);
    if outer.is_none() {
        thread.fortran_caller.set(0);
        // SAFETY: the frame that had borrowed it is gone.
        unsafe { (*thread.scratch.get()).give_up_statuses() };
    }
}

#[inline(never)]
unsafe fn record_callback(
    thread: &Thread,
    outer: &Outer,
    call: (&'static Entry, Arguments),
    caller: Word,
) -> c_int {
    let _restore = Restore(&thread.inside, thread.inside.replace(Some(call)));
    let _restore = Restore(&thread.outer, thread.outer.replace(outer));
    let _restore = Restore(&thread.fortran_callback, thread.fortran_callback.replace(0));
    let code = unsafe { outer.record(call, caller, &thread.running) };
    thread.running.set(Some(outer.running.get()));
    code
}

/// Where a callback of the program has made this call, if one has and the call is to be recorded.
fn callback_of(
    thread: &Thread,
    outer: (&Entry, Arguments),
    entry: &Entry,
    arguments: Arguments,
) -> Option<Word> {
    let is_fortran = entry.binding == Binding::Fortran;
    if matches!(entry.family, Family::Init | Family::Finalize | Family::Pcontrol)
        || session::recording().is_none()
        || !is_fortran && stubs::is_other_mpi(arguments.layer())
    {
        return None;
    }
    if let caller @ 1.. = thread.fortran_callback.get() {
        return Some(caller);
    }
    let running = thread.running.get();
    let runs_attributes = matches!(
        outer.0.family,
        Family::FreeComm { .. } | Family::NewComm(..) | Family::Close(Object::Window)
    );
    // A tool's own calls go to a layer below it.
    let is_same_layer = is_fortran || arguments.layer() == outer.1.layer();
    // Whoever has posted something also ends it.
    let posts = entry.family.posts() || running.is_some_and(|running| running.is_cut);
    let counts = if runs_attributes && posts && is_same_layer {
        Counts::All
    } else if outer.0.name.starts_with("MPI_File_") {
        // MPI-IO has tables of functions of its own, which end with calls of MPI.
        Counts::Direct
    } else if is_same_layer || !stubs::is_tool(outer.1.layer()) {
        Counts::Pointers
    } else {
        Counts::Direct
    };
    let caller = arguments.caller();
    // A wrapper that is taken for the program must not have its call recorded twice.
    let is_passed_on = entry.name == outer.0.name && arguments[0] == outer.1[0];
    let frames =
        running.filter(|_| !is_passed_on).map(|_| [arguments.0 as Word, outer.1.0 as Word]);
    callbacks::is_recorded(caller, counts, entry.family, frames).then_some(caller)
}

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

use crate::clock::Clock;
use crate::handover::{self, Side};
use crate::mpi::{Handle, Mpi};
use crate::stack::Stacks;
use crate::table::Family;
use crate::usage::Meter;
use crate::wire::{LONG_EVENT_NS, Slot, mode, record, verb};
use crate::{collectives, communicators, linker, point, session, stubs, sys, world};

type Word = usize;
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
    #[inline(always)]
    pub unsafe fn call(&self, arguments: &Arguments) -> c_int {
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
    fn place(self, position: usize) -> *mut Word {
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

/// A thread's clock and buffers, kept from call to call.
pub struct Scratch {
    clock: Clock,
    meter: Meter,
    /// Known from the first reading of the meter.
    thread: u32,
    pub slot: Option<&'static Slot>,
    /// The callers, entries and numbers of the sites that it has used last, by a hash of the caller.
    sites: Vec<(Word, Word, u32)>,
    stacks: Stacks,
    /// When its last call ended.
    left_ns: u64,
    record: Vec<u64>,
    pub requests: Vec<Handle>,
    statuses: Vec<[u64; 4]>,
}

impl Scratch {
    #[inline(always)]
    fn site(&mut self, entry: &'static Entry, caller: Word) -> u32 {
        const RECENT: usize = 256;
        let (place, function) =
            (((caller >> 3) ^ (caller >> 11)) % RECENT, std::ptr::from_ref(entry) as Word);
        if let Some(known) = self.sites.get(place).filter(|it| (it.0, it.1) == (caller, function)) {
            return known.2;
        }
        let site = session::site(entry, caller);
        self.sites.resize(RECENT, (0, 0, 0));
        self.sites[place] = (caller, function, site);
        site
    }

    /// The time at which a call starts, or a mark is made. A reading counts as the compute before.
    #[inline(always)]
    fn start_ns(&mut self) -> u64 {
        let now_ns = self.clock.now_ns();
        if now_ns < self.meter.due_ns { now_ns } else { self.read_meter(now_ns)[1] }
    }

    /// Returns when the reading began and ended.
    #[cold]
    fn read_meter(&mut self, now_ns: u64) -> [u64; 2] {
        if self.thread == 0 {
            self.thread = sys::thread_id();
        }
        self.meter.read(self.thread, &mut self.clock, now_ns)
    }
}

struct Thread {
    /// The outermost call of the C interface that it is in.
    inside: Cell<Option<(&'static Entry, Arguments)>>,
    /// When it entered Fortran's `MPI_Finalize`, while it is in there.
    ending_ns: Cell<Option<u64>>,
    fortran_caller: Cell<Word>,
    /// Never dropped, since MPI may be called from an exit handler, after destructors have run.
    scratch: ManuallyDrop<UnsafeCell<Scratch>>,
}

thread_local! {
    static THREAD: Thread = const {
        let scratch = Scratch {
            clock: Clock::new(),
            meter: Meter::new(),
            thread: 0,
            slot: None,
            sites: Vec::new(),
            stacks: Stacks::new(),
            left_ns: 0,
            record: Vec::new(),
            requests: Vec::new(),
            statuses: Vec::new(),
        };
        let scratch = ManuallyDrop::new(UnsafeCell::new(scratch));
        Thread { inside: Cell::new(None), ending_ns: Cell::new(None), fortran_caller: Cell::new(0), scratch }
    };
}

/// Puts a cell back when the call ends, also by a C++ exception from an error handler.
struct Restore<'a, T: Copy>(&'a Cell<T>, T);

impl<T: Copy> Drop for Restore<'_, T> {
    fn drop(&mut self) {
        self.0.set(self.1);
    }
}

unsafe extern "C-unwind" fn dispatch(entry: &'static Entry, arguments: Arguments) -> c_int {
    // SAFETY: a `Thread` has no destructor, so it lasts as long as this thread. `inside` keeps a
    // second borrow of its scratch away. The arguments are the caller's, and valid if MPI's are.
    unsafe {
        if matches!(entry.family, Family::Place) {
            world::is_asked_about(arguments[0]);
            return entry.call(&arguments);
        }
        let caller = arguments.caller();
        let thread = &*THREAD.with(std::ptr::from_ref);
        if matches!(entry.family, Family::Init)
            && entry.binding != Binding::Fortran
            && session::recording().is_none()
        {
            stubs::starts(arguments.layer(), thread.inside.get().is_none());
        }
        if let Some(outer) = thread.inside.get() {
            return within(outer, entry, arguments);
        }
        let caller = match thread.fortran_caller.get() {
            0 => caller,
            outermost => outermost,
        };
        let finalizes = matches!(entry.family, Family::Finalize);
        let ending_ns = thread.ending_ns.get();
        // The program has ended, and these are a profiling tool's.
        if ending_ns.is_some() && !finalizes {
            return entry.call(&arguments);
        }
        if entry.binding == Binding::Fortran {
            let now_ns = || finalizes.then(|| (*thread.scratch.get()).start_ns());
            let _restore =
                Restore(&thread.ending_ns, thread.ending_ns.replace(ending_ns.or_else(now_ns)));
            let _restore = Restore(&thread.fortran_caller, thread.fortran_caller.replace(caller));
            return entry.call(&arguments);
        }
        let _restore = Restore(&thread.inside, thread.inside.replace(Some((entry, arguments))));
        let Some(mpi) = session::recording() else {
            return match entry.family {
                Family::Init => {
                    let code = session::init(entry, &arguments);
                    (*thread.scratch.get()).start_ns();
                    code
                }
                _ => entry.call(&arguments),
            };
        };
        if stubs::is_other_mpi(arguments.layer()) && !matches!(entry.family, Family::Pcontrol) {
            return entry.call(&arguments);
        }
        if let Some(ending_ns) = ending_ns {
            return session::finalize(entry, &arguments, ending_ns);
        }
        let scratch = &mut *thread.scratch.get();
        scratch.record.clear();
        scratch.record.extend([0; 5]);
        let mut call = Call {
            entry,
            mpi,
            caller,
            site: 0,
            stack: 0,
            arguments,
            scratch,
            code: 0,
            failed: false,
        };
        call.record();
        call.code
    }
}

/// Makes a call that comes from a profiling tool or from MPI itself, within the program's `outer` one.
unsafe fn within(outer: (&Entry, Arguments), entry: &Entry, arguments: Arguments) -> c_int {
    unsafe {
        if entry.binding == Binding::Fortran {
            return entry.call(&arguments);
        }
        if let (Family::Init, Family::Finalize) = (outer.0.family, entry.family) {
            return session::finalize_within_init(entry, &arguments);
        }
        if let Some(mpi) = session::recording().filter(|mpi| mpi.tools_place.is_some())
            && !stubs::is_other_mpi(arguments.layer())
            && outer.0.family.comm().is_some_and(|at| mpi.handle(outer.1[at]) == mpi.world)
            && let Some(at) = entry.family.comm()
        {
            world::passes_on(mpi, mpi.handle(arguments[at]));
        }
        entry.call(&arguments)
    }
}

/// One call that is being recorded. Its unsafe methods trust that the positions they are given are
/// those of the function's signature.
pub struct Call<'a> {
    pub entry: &'static Entry,
    pub mpi: &'static Mpi,
    caller: Word,
    /// Known once the call is about to be made.
    pub site: u32,
    /// Known once it has returned, if it ends a long event.
    stack: u16,
    pub arguments: Arguments,
    pub scratch: &'a mut Scratch,
    code: c_int,
    failed: bool,
}

impl Call<'_> {
    #[inline(always)]
    unsafe fn record(&mut self) {
        unsafe {
            match self.entry.family {
                Family::Send(kind) => point::send(self, kind),
                Family::Recv => point::recv(self),
                Family::Sendrecv { replace } => point::sendrecv(self, replace),
                Family::Probe { flag, message } => point::probe(self, flag, message),
                Family::ProbedRecv => point::probed_recv(self),
                Family::Complete(which, test) => point::complete(self, which, test),
                Family::Request { kind, many } => point::request(self, kind, many),
                Family::Collective(layout) => collectives::collective(self, layout),
                Family::Neighbours(layout) => collectives::neighbours(self, layout),
                Family::NewComm(origin, new) => communicators::create(self, origin, new),
                Family::FreeComm { waits } => communicators::free(self, waits),
                Family::Open { object, comm, new } => communicators::open(self, object, comm, new),
                Family::Sync { object, handle, request } => {
                    communicators::sync(self, object, handle, request)
                }
                Family::Close(object) => communicators::close(self, object),
                Family::Cancel => point::cancel(self),
                Family::Begin => communicators::split(self, true),
                Family::End => communicators::split(self, false),
                Family::Detach => {
                    self.run();
                    self.emit(verb::DETACH, mode::BLOCKING, 0);
                }
                Family::Pcontrol => {
                    let now_ns = self.scratch.start_ns();
                    self.leave(now_ns);
                    self.code = session::pcontrol(self.entry, &self.arguments, now_ns, self.stack);
                }
                Family::Finalize => {
                    let now_ns = self.scratch.start_ns();
                    self.code = session::finalize(self.entry, &self.arguments, now_ns);
                }
                Family::Init | Family::Place => self.code = self.entry.call(&self.arguments),
                Family::Unmodelled(request) => {
                    if self.run() {
                        self.note_file_bytes();
                    }
                    self.emit_with_request(verb::UNMODELLED, request);
                }
            }
        }
    }

    /// Makes the call. If it fails, its arguments may be anything, and must not be looked at.
    #[inline(always)]
    pub unsafe fn run(&mut self) -> bool {
        self.site = self.scratch.site(self.entry, self.caller);
        let mut start_ns = self.scratch.start_ns();
        if handover::is_due(start_ns) {
            start_ns = self.hand_over(Side::Before, start_ns);
        }
        self.scratch.record[2] = start_ns;
        if self.mpi.is_concurrent && self.entry.family.posts() {
            session::begun(start_ns);
        }
        if self.scratch.slot.is_none() {
            self.scratch.slot = session::slot(self.scratch.thread);
        }
        self.announce(start_ns);
        self.code = unsafe { self.entry.call(&self.arguments) };
        let mut end_ns = self.scratch.clock.now_ns();
        if end_ns >= self.scratch.meter.due_ns {
            end_ns = self.scratch.read_meter(end_ns)[0];
        }
        self.scratch.record[3] = end_ns;
        self.leave(end_ns);
        unsafe { world::settle(self.mpi) };
        self.failed = self.code != 0 && !self.mpi.is_truncation(self.code);
        !self.failed
    }

    /// Notes the call's end, and looks its stack up if the last call's end was long ago.
    #[inline(always)]
    fn leave(&mut self, end_ns: u64) {
        let length_ns = end_ns.wrapping_sub(std::mem::replace(&mut self.scratch.left_ns, end_ns));
        if length_ns >= LONG_EVENT_NS {
            self.stack =
                self.scratch.stacks.number(self.caller, self.arguments.0 as usize, length_ns);
        }
    }

    /// Records a call that waits for nothing as an instant, and then makes it.
    pub unsafe fn emit_then_run(&mut self, verb: u8) {
        self.site = self.scratch.site(self.entry, self.caller);
        let now_ns = self.scratch.start_ns();
        self.scratch.record[2..4].fill(now_ns);
        self.leave(now_ns);
        self.emit(verb, mode::BLOCKING, 0);
        self.code = unsafe { self.entry.call(&self.arguments) };
    }

    /// Lets the agent work on this core, if it needs to and the moment suits. Returns the time after.
    #[cold]
    fn hand_over(&mut self, side: Side, now_ns: u64) -> u64 {
        let Scratch { clock, meter, thread, .. } = self.scratch;
        let suits = handover::suits(self.entry.family, side, now_ns);
        let Some(wait) = suits.then(|| session::offer_core(*thread, now_ns)).flatten() else {
            return now_ns;
        };
        wait();
        // This sleep is the tracer's, and not one of the program's.
        let woken_ns = clock.now_ns();
        let (_, [_, end_ns]) = meter.change(clock, woken_ns);
        let how = u64::from(*thread) << 32 | u64::from(verb::FLUSH);
        let mut words = [session::header(record::CALL, 4, 0), how, now_ns, end_ns, 0];
        session::call(self.site, &mut words, false);
        end_ns
    }

    #[inline]
    pub fn int(&self, position: usize) -> i32 {
        self.arguments[position] as i32
    }

    #[inline]
    pub unsafe fn int_at(&self, position: usize, index: usize) -> i32 {
        unsafe { (self.arguments[position] as *const i32).add(index).read_unaligned() }
    }

    #[inline]
    pub fn handle(&self, position: usize) -> Handle {
        self.mpi.handle(self.arguments[position])
    }

    /// The handle that an argument points at. A null pointer is MPI's to complain about.
    #[inline]
    pub unsafe fn handle_at(&self, position: usize, index: usize) -> Handle {
        match self.arguments[position] {
            0 => 0,
            array => unsafe { self.mpi.handle_at(array, index) },
        }
    }

    #[inline]
    pub unsafe fn bytes(&self, count: usize, datatype: usize) -> u64 {
        let count = match self.entry.binding {
            Binding::LargeCount => self.arguments[count] as i64,
            _ => self.int(count).into(),
        };
        unsafe { self.mpi.bytes(count, self.handle(datatype)) }
    }

    /// For a call that has succeeded. Those that read or write have a file, perhaps an offset, a
    /// buffer, a count and a type.
    pub unsafe fn note_file_bytes(&self) {
        let Some(name) = self.entry.name.strip_prefix("MPI_File_") else { return };
        if name.contains("read") || name.contains("write") {
            let count = if name.contains("_at") { 3 } else { 2 };
            let bytes = unsafe { self.bytes(count, count + 1) };
            session::write(record::FILE_BYTES, 0, &[self.scratch.record[3], bytes]);
        }
    }

    /// Has MPI fill in `count` statuses even if the caller ignores them.
    #[inline]
    pub fn want_statuses(&mut self, position: usize, count: usize) {
        if self.arguments[position] == self.mpi.status_ignore {
            let statuses = &mut self.scratch.statuses;
            if statuses.len() < count.max(1) {
                statuses.resize(count.max(1), [0; 4]);
            }
            // SAFETY: a function's arguments are its own to change, also those on the stack.
            unsafe { self.arguments.place(position).write(statuses.as_mut_ptr() as Word) };
        }
    }

    #[inline]
    pub fn part(&mut self, kind: u8, handle: Handle, peer: i32, tag: i32, bytes: u64) {
        let address = u64::from(tag as u32) << 32 | u64::from(peer as u32);
        self.scratch.record.extend([bytes << 8 | u64::from(kind), address, handle]);
    }

    /// Counts a collective on `comm`, unless the call's parts will.
    pub fn joined(&self, comm: Handle) {
        if self.scratch.record.len() == 5 {
            session::write(record::JOINED, 0, &[comm]);
        }
    }

    /// Emits the call, with the request that it made if it is not a blocking one. That argument is
    /// at `position`, or after an info there.
    #[inline(always)]
    pub unsafe fn emit_with_request(&mut self, verb: u8, position: usize) {
        let mode = self.entry.mode;
        let info = mode == mode::PERSISTENT && !matches!(verb, verb::SEND | verb::RECV);
        let request = match mode == mode::BLOCKING || self.failed {
            true => 0,
            false => unsafe { self.handle_at(position + usize::from(info), 0) },
        };
        self.emit(verb, mode, request);
    }

    #[inline(always)]
    pub fn emit(&mut self, verb: u8, mode: u8, handle: Handle) {
        let (verb, mode) = if self.failed { (verb::FAILED, 0) } else { (verb, mode) };
        let words = &mut self.scratch.record;
        words[0] = session::header(record::CALL, words.len() - 1, 0);
        words[1] = u64::from(self.scratch.thread) << 32
            | u64::from(self.stack) << 16
            | u64::from(mode) << 8
            | u64::from(verb);
        words[4] = handle;
        let idle = words.len() == 5 && matches!(verb, verb::TEST | verb::PROBE);
        session::call(self.site, words, idle);
        self.scratch.slot.inspect(|slot| slot.leave(idle));
        if handover::is_due(words[3]) {
            let now_ns = self.scratch.clock.now_ns();
            self.hand_over(Side::After, now_ns);
        }
    }
}

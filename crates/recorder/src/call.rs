//! A call that is being recorded: its times, its parts, and what its thread keeps for the next.

use std::cell::Cell;
use std::ffi::{c_int, c_uint, c_void};
use std::sync::OnceLock;

use crate::clock::Clock;
use crate::entry::{Arguments, Binding, Entry, Word};
use crate::handover::{self, Side};
use crate::mpi::{Handle, Mpi};
use crate::nested::{Outer, Running, Unwinding};
use crate::stack::Stacks;
use crate::table::Family;
use crate::usage::Meter;
use crate::vain::Vain;
use crate::wire::{LONG_EVENT_NS, READ_EVERY_NS, Slot, mode, record, role, verb};
use crate::{
    callbacks, collectives, communicators, file_requests, linker, meetings, point, session, sys,
    world,
};

const RECENT_SITES: usize = 256;

/// An entry's address, under a number that changes when its caller's may have passed to other code.
#[inline(always)]
fn dated(entry: &Entry) -> Word {
    (std::ptr::from_ref(entry) as Word).wrapping_add(linker::unloads() << 47)
}

/// A thread's clock and buffers, kept from call to call.
pub struct Scratch {
    clock: Clock,
    meter: Meter,
    /// Known from the first reading of the meter.
    pub thread: u32,
    pub slot: Option<&'static Slot>,
    /// The callers, entries and numbers of the sites that it has used last, by a hash of the caller.
    sites: Option<Box<[(Word, Word, u32); RECENT_SITES]>>,
    stacks: Stacks,
    /// When its last call ended.
    pub left_ns: u64,
    /// When it last prepared for a call from Python.
    prepared_ns: u64,
    /// A thread that cannot hand its core over need not ask again until then.
    offers_from_ns: u64,
    pub vain: Vain,
    /// If it is for one call of a callback, the call which that lies within. Otherwise null.
    outer: *const Outer,
    /// Those of the call at hand.
    pub parts: Vec<[u64; 3]>,
    pub requests: Vec<Handle>,
    statuses: Vec<[u64; 4]>,
}

impl Scratch {
    pub const fn new() -> Self {
        Self {
            clock: Clock::new(),
            meter: Meter::new(),
            thread: 0,
            slot: None,
            sites: None,
            stacks: Stacks::new(),
            left_ns: 0,
            prepared_ns: 0,
            offers_from_ns: 0,
            vain: Vain::new(),
            outer: std::ptr::null(),
            parts: Vec::new(),
            requests: Vec::new(),
            statuses: Vec::new(),
        }
    }

    /// The outer call reads the thread's usage, and no core is handed over until that has ended.
    /// It is too large to stay on the program's stack.
    #[inline(never)]
    pub fn within(outer: &Outer, thread: u32, slot: Option<&'static Slot>) -> Box<Self> {
        let mut scratch = Box::write(Box::new_uninit(), const { Self::new() });
        (scratch.outer, scratch.thread, scratch.slot) = (outer, thread, slot);
        scratch.offers_from_ns = u64::MAX;
        scratch.meter.due_ns = u64::MAX;
        scratch
    }

    #[inline(always)]
    fn outer(&self) -> Option<&Outer> {
        // SAFETY: such a scratch lasts only for one call within the outer one.
        unsafe { self.outer.as_ref() }
    }

    #[inline(always)]
    fn site(&mut self, entry: &'static Entry, caller: Word) -> u32 {
        let place = ((caller >> 3) ^ (caller >> 11)) % RECENT_SITES;
        match self.sites.as_ref().map(|sites| sites[place]) {
            Some((from, to, site)) if (from, to) == (caller, dated(entry)) => site,
            _ => self.look_up_site(entry, caller, place),
        }
    }

    #[cold]
    #[inline(never)]
    fn look_up_site(&mut self, entry: &'static Entry, caller: Word, place: usize) -> u32 {
        let site = session::site(entry, caller);
        // A callback's scratch lasts for one call.
        if self.sites.is_none() && self.outer.is_null() {
            self.sites = vec![(0, 0, 0); RECENT_SITES].try_into().ok();
        }
        if let Some(sites) = &mut self.sites {
            sites[place] = (caller, dated(entry), site);
        }
        site
    }

    #[inline(always)]
    fn may_hand_over(&self, now_ns: u64) -> bool {
        handover::is_due(now_ns) && now_ns >= self.offers_from_ns
    }

    /// Lets the agent work on this core, if it needs to and the moment suits. Returns the time after.
    #[cold]
    #[inline(never)]
    fn hand_over(&mut self, (entry, site): (&Entry, u32), side: Side, now_ns: u64) -> u64 {
        let Self { clock, meter, thread, offers_from_ns, .. } = self;
        let suits = handover::suits(entry.family, side, now_ns);
        let Some(wait) =
            suits.then(|| session::offer_core(*thread, now_ns, offers_from_ns)).flatten()
        else {
            return now_ns;
        };
        wait();
        // This sleep is the tracer's, and not one of the program's.
        let woken_ns = clock.now_ns();
        let (_, [_, end_ns]) = meter.change(clock, woken_ns);
        let how = u64::from(*thread) << 32 | u64::from(verb::FLUSH);
        session::call(site, [how, now_ns, end_ns, 0], &[]);
        end_ns
    }

    /// The time at which a call starts, or a mark is made. A reading counts as the compute before.
    #[inline(always)]
    pub fn start_ns(&mut self) -> u64 {
        let now_ns = self.clock.now_ns();
        if now_ns < self.meter.due_ns { now_ns } else { self.read_meter(now_ns)[1] }
    }

    /// Returns when the reading began and ended.
    #[cold]
    #[inline(never)]
    fn read_meter(&mut self, now_ns: u64) -> [u64; 2] {
        if self.thread == 0 {
            self.thread = sys::thread_id();
            session::note_thread(self.thread);
            callbacks::note_thread();
            self.free_with_thread();
        }
        callbacks::report();
        self.meter.read(self.thread, &mut self.clock, now_ns)
    }

    /// Has the buffers freed when the thread ends. The scratch stays usable, since a later destructor
    /// may call MPI, and then this is arranged anew.
    fn free_with_thread(&mut self) {
        static KEY: OnceLock<Option<c_uint>> = OnceLock::new();
        unsafe extern "C" fn free(scratch: *mut c_void) {
            // SAFETY: it is the ending thread's own, and that is in no call.
            let scratch = unsafe { &mut *scratch.cast::<Scratch>() };
            scratch.meter = std::mem::replace(scratch, Scratch::new()).meter;
            scratch.meter.due_ns = 0;
        }
        let mut new = 0;
        // SAFETY: a scratch is thread-local, so it outlasts the thread's destructors.
        unsafe {
            let create = || (sys::pthread_key_create(&mut new, free) == 0).then_some(new);
            if let Some(key) = *KEY.get_or_init(create) {
                sys::pthread_setspecific(key, std::ptr::from_mut(self).cast());
            }
        }
    }

    /// After a jump out of a call. If that was a coroutine's after all, MPI may yet write its statuses.
    pub fn give_up_statuses(&mut self) {
        std::mem::forget(std::mem::take(&mut self.statuses));
    }

    /// Does the slow part of recording the next call, before mpi4py gives the interpreter's lock up.
    pub fn prepare_for_python_call(&mut self) {
        let now_ns = self.clock.now_ns();
        // It also does so for calls that are not recorded, of which there may be many in a row.
        let is_due = self.thread != 0 && now_ns >= self.prepared_ns + READ_EVERY_NS;
        self.stacks.read_python_ahead(is_due && now_ns >= self.left_ns + READ_EVERY_NS);
        if is_due && now_ns >= self.meter.due_ns {
            self.prepared_ns = now_ns;
            self.meter.read_ahead(self.clock.now_ns());
        }
    }
}

/// One call that is being recorded. Its unsafe methods trust that the positions they are given are
/// those of the function's signature.
pub struct Call<'a> {
    pub entry: &'static Entry,
    /// The entry's, where the compiler can see it.
    pub family: Family,
    pub mpi: &'static Mpi,
    caller: Word,
    /// Known once the call is about to be made.
    pub site: u32,
    /// Known once it has returned, if it ends a long event.
    stack: u16,
    pub start_ns: u64,
    end_ns: u64,
    /// For a wait: whether its thread's last call was a poll that found nothing.
    pub follows_poll: bool,
    /// Whether it is expected to change nothing, and whether it so goes on with a run of polls.
    pub is_vain: bool,
    pub joins_polls: bool,
    /// Whether a callback's call has been recorded within it.
    pub is_cut: bool,
    pub arguments: Arguments,
    pub scratch: &'a mut Scratch,
    /// Where a callback's call finds this one.
    running: &'a Cell<Option<Running>>,
    code: c_int,
    failed: bool,
}

/// What is known of a call before it is made, beside its parts.
pub struct Ahead {
    pub verb: u8,
    /// The request that it makes, or 0.
    pub request: Handle,
    /// The communicator that it makes, as the record has it.
    pub comm: Vec<u64>,
}

impl Ahead {
    pub fn of(verb: u8) -> Self {
        Self { verb, request: 0, comm: Vec::new() }
    }
}

/// Makes a call and records it. The arguments are the caller's, and valid if MPI's are.
#[inline(always)]
pub unsafe fn record(
    (entry, family): (&'static Entry, Family),
    arguments: Arguments,
    caller: Word,
    mpi: &'static Mpi,
    thread: (&mut Scratch, &Cell<Option<Running>>),
) -> c_int {
    /// A copy, so that the usual case asks no more.
    #[inline(never)]
    unsafe fn after_poll(
        entry: &'static Entry,
        arguments: Arguments,
        caller: Word,
        mpi: &'static Mpi,
        thread: (&mut Scratch, &Cell<Option<Running>>),
    ) -> c_int {
        unsafe { record_as((entry, entry.family, true), arguments, caller, mpi, thread) }
    }
    let may_be_idle = matches!(family, Family::Complete(_, false));
    match may_be_idle && thread.0.slot.is_some_and(Slot::is_polling) {
        true => unsafe { after_poll(entry, arguments, caller, mpi, thread) },
        false => unsafe { record_as((entry, family, false), arguments, caller, mpi, thread) },
    }
}

#[inline(always)]
unsafe fn record_as(
    (entry, family, follows_poll): (&'static Entry, Family, bool),
    arguments: Arguments,
    caller: Word,
    mpi: &'static Mpi,
    (scratch, running): (&mut Scratch, &Cell<Option<Running>>),
) -> c_int {
    scratch.parts.clear();
    let (site, stack, start_ns, end_ns, code, failed) = Default::default();
    let mut call = Call {
        entry,
        family,
        mpi,
        caller,
        site,
        stack,
        start_ns,
        end_ns,
        follows_poll,
        is_vain: false,
        joins_polls: false,
        is_cut: false,
        arguments,
        scratch,
        running,
        code,
        failed,
    };
    unsafe { call.record() };
    call.code
}

impl Call<'_> {
    #[inline(always)]
    unsafe fn record(&mut self) {
        unsafe {
            match self.family {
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
                Family::Epoch(kind) => meetings::epoch(self, kind),
                Family::Detach => {
                    self.run();
                    self.emit(verb::DETACH, mode::BLOCKING, 0);
                }
                Family::Pcontrol => {
                    let now_ns = self.scratch.start_ns();
                    self.leave(now_ns);
                    self.code = session::pcontrol(self.entry, self.arguments, now_ns, self.stack);
                }
                Family::Finalize => {
                    let now_ns = self.scratch.start_ns();
                    self.code = session::finalize(self.entry, self.arguments, now_ns);
                }
                Family::Init | Family::Place => self.code = self.entry.call(self.arguments),
                Family::Unmodelled(request) => {
                    if self.run() {
                        self.note_file_bytes();
                        if self.entry.mode == mode::IMMEDIATE
                            && self.entry.name.starts_with("MPI_File_")
                        {
                            file_requests::begin(self.handle_at(request, 0));
                        }
                    }
                    self.emit_with_request(verb::UNMODELLED, request);
                }
            }
        }
    }

    /// Makes the call. If it fails, its arguments may be anything, and must not be looked at.
    #[inline(always)]
    pub unsafe fn run(&mut self) -> bool {
        unsafe { self.run_foreseen(|_| None) }
    }

    /// The same for a call whose slot does not show what it posts. If it may block while another thread
    /// goes on, `foresee` first gives it its parts. That must bear arguments which MPI will refuse.
    #[inline(always)]
    pub unsafe fn run_foreseen(
        &mut self,
        foresee: impl FnOnce(&mut Self) -> Option<Ahead>,
    ) -> bool {
        let may_block = self.mpi.is_concurrent && self.entry.mode == mode::BLOCKING;
        let ahead = if may_block { foresee(self) } else { None };
        self.site = self.scratch.site(self.entry, self.caller);
        let mut start_ns = self.scratch.start_ns();
        if self.scratch.may_hand_over(start_ns) {
            start_ns = self.scratch.hand_over((self.entry, self.site), Side::Before, start_ns);
        }
        self.start_ns = start_ns;
        if let Some(outer) = self.scratch.outer().filter(|_| self.family.posts()) {
            outer.cut(start_ns);
        }
        if self.mpi.is_concurrent && self.family.posts() {
            session::begun(start_ns);
        }
        if let Some(Ahead { verb, request, comm }) = ahead {
            let how = u64::from(self.scratch.thread) << 32 | u64::from(verb);
            session::ahead([how, start_ns, request], &self.scratch.parts, &comm);
            self.scratch.parts.clear();
        }
        if self.scratch.slot.is_none() {
            self.scratch.slot = session::slot(self.scratch.thread);
        }
        if self.scratch.vain.has_cancelled && !self.joins_polls && !self.family.polls() {
            session::write_put_off();
        }
        self.announce(start_ns);
        unsafe { self.call_mpi() };
        let mut end_ns = self.scratch.clock.now_ns();
        if end_ns >= self.scratch.meter.due_ns {
            end_ns = self.scratch.read_meter(end_ns)[0];
        }
        self.end_ns = end_ns;
        self.leave(end_ns);
        if self.scratch.outer.is_null() {
            unsafe { world::settle(self.mpi) };
        }
        self.failed = self.code != 0 && !self.mpi.is_truncation(self.code);
        !self.failed
    }

    #[inline(always)]
    unsafe fn call_mpi(&mut self) {
        let Self { site, start_ns, .. } = *self;
        let Scratch { thread, slot, ref requests, .. } = *self.scratch;
        let completes = matches!(self.family, Family::Complete(..));
        let requests: &[Handle] = if completes { requests } else { &[] };
        self.running.set(Some(Running { site, thread, start_ns, slot, requests, is_cut: false }));
        let _unwinding = Unwinding(self.running);
        self.code = unsafe { self.entry.call_as(self.family, self.arguments) };
        self.is_cut = self.running.take().is_some_and(|running| running.is_cut);
    }

    /// Says before the call whether it will change nothing, as far as that can be known.
    #[inline(always)]
    pub fn expect_vain(&mut self, is_vain: bool) {
        self.is_vain = is_vain;
        self.joins_polls = is_vain && self.scratch.slot.is_some_and(Slot::is_polling);
    }

    /// Notes the call's end, and looks its stack up if the last call's end was long ago.
    #[inline(always)]
    fn leave(&mut self, end_ns: u64) {
        let length_ns = end_ns.wrapping_sub(std::mem::replace(&mut self.scratch.left_ns, end_ns));
        if length_ns >= LONG_EVENT_NS && self.scratch.outer.is_null() {
            self.stack = self.scratch.stacks.number(
                self.caller,
                self.arguments.place(0) as usize,
                length_ns,
            );
        }
    }

    /// Records a call that waits for nothing as an instant, and then makes it.
    pub unsafe fn emit_then_run(&mut self, verb: u8) {
        self.site = self.scratch.site(self.entry, self.caller);
        let now_ns = self.scratch.start_ns();
        (self.start_ns, self.end_ns) = (now_ns, now_ns);
        self.leave(now_ns);
        self.emit(verb, mode::BLOCKING, 0);
        unsafe { self.call_mpi() };
    }

    #[inline(always)]
    pub fn int(&self, position: usize) -> i32 {
        self.arguments[position] as i32
    }

    #[inline(always)]
    pub unsafe fn int_at(&self, position: usize, index: usize) -> i32 {
        unsafe { (self.arguments[position] as *const i32).add(index).read_unaligned() }
    }

    #[inline(always)]
    pub fn handle(&self, position: usize) -> Handle {
        self.mpi.handle(self.arguments[position])
    }

    /// The handle that an argument points at. A null pointer is MPI's to complain about.
    #[inline(always)]
    pub unsafe fn handle_at(&self, position: usize, index: usize) -> Handle {
        match self.arguments[position] {
            0 => 0,
            array => unsafe { self.mpi.handle_at(array, index) },
        }
    }

    #[inline(always)]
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
            session::write(record::FILE_BYTES, 0, &[self.end_ns, bytes]);
        }
    }

    /// Has MPI fill in `count` statuses even if the caller ignores them.
    #[inline(always)]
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

    #[inline(always)]
    pub fn part(&mut self, kind: u8, handle: Handle, peer: i32, tag: i32, bytes: u64) {
        let address = u64::from(tag as u32) << 32 | u64::from(peer as u32);
        self.scratch.parts.push([bytes << 8 | u64::from(kind), address, handle]);
    }

    /// Counts a collective on `comm`, unless the call's parts will.
    pub fn joined(&self, comm: Handle) {
        if self.scratch.parts.is_empty() {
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
        let has_parts = !self.scratch.parts.is_empty();
        let idle = !has_parts && matches!(verb, verb::TEST | verb::PROBE) && !self.is_cut;
        let mut role = if self.joins_polls && !idle { role::VAIN } else { role::PLAIN };
        if self.is_cut || !self.scratch.outer.is_null() {
            let Some(own) = self.place_among_callbacks(idle) else { return };
            role = own;
        }
        let how = u64::from(self.scratch.thread) << 32
            | u64::from(self.stack) << 16
            | u64::from(mode | role) << 8
            | u64::from(verb);
        match idle {
            true => session::poll(self.site, [how, self.start_ns, self.end_ns, 0]),
            false if role == role::VAIN => session::vain(
                self.site,
                [how, self.start_ns, self.end_ns, handle],
                &self.scratch.parts,
            ),
            false => session::call(
                self.site,
                [how, self.start_ns, self.end_ns, handle],
                &self.scratch.parts,
            ),
        }
        if has_parts && !self.is_vain {
            self.scratch.vain.forget();
        }
        let goes_on = idle
            || role == role::VAIN
            || verb == verb::WAIT && matches!(self.family, Family::Complete(_, true));
        self.scratch.slot.inspect(|slot| slot.leave(goes_on));
        if self.scratch.may_hand_over(self.end_ns) {
            let now_ns = self.scratch.clock.now_ns();
            self.scratch.hand_over((self.entry, self.site), Side::After, now_ns);
        }
    }

    /// Gives the role of a call that is made in a callback, or has run one. None if it is left out.
    ///
    /// An outer call that may be waiting is cut only for a call that other ranks may depend on, or it on
    /// them. A local call goes to the instant before the outer one, and one that did nothing is a part of it.
    #[inline(always)]
    fn place_among_callbacks(&mut self, is_empty_poll: bool) -> Option<u8> {
        if let Some(outer) = self.scratch.outer() {
            let is_local = !self.family.communicates();
            let only_ends =
                is_local || is_empty_poll || matches!(self.family, Family::Complete(..));
            match outer.whole_since_ns() {
                Some(_) if only_ends && self.scratch.parts.is_empty() => return None,
                Some(since_ns) if is_local => {
                    self.site = outer.running.get().site;
                    (self.start_ns, self.end_ns) = (since_ns - 1, since_ns - 1);
                }
                _ => outer.cut(self.start_ns),
            }
        }
        Some(match (self.is_cut, is_empty_poll) {
            (true, _) => role::AFTER_CALLBACK,
            (false, true) => role::PLAIN,
            (false, false) => role::IN_CALLBACK,
        })
    }
}

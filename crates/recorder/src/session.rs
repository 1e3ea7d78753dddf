//! A rank's recording, from `MPI_Init` to `MPI_Finalize`.
//!
//! One lock puts the records of all threads in order. It is never held during a call into MPI.

use std::collections::HashMap;
use std::ffi::{CStr, c_int};
use std::hash::{BuildHasherDefault, Hasher};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, Once, OnceLock, PoisonError};

use crate::clock::{self, Moment};
use crate::entry::{Arguments, Entry};
use crate::link::Link;
use crate::lock::BiasedLock;
use crate::mpi::Mpi;
use crate::spin::Spin;
use crate::wire::{Slot, VERSION, mark, mode, record, verb};
use crate::{callbacks, handover, linker, preload, stubs, sys};

/// Polls that find nothing are one event while they follow each other this closely.
pub const POLL_GAP_NS: u64 = 500;

/// Calls with further stacks, as in a deep recursion, have only their own site.
pub const MOST_STACKS: usize = 4096;

static MPI: OnceLock<Mpi> = OnceLock::new();
static RECORDING: AtomicBool = AtomicBool::new(false);
static SESSION: BiasedLock<Option<Session>> = BiasedLock::new(None);
/// The way to the agent, or why there is none, while `MPI_Init` runs.
static STARTING: Mutex<Option<Result<Link, String>>> = Mutex::new(None);

struct Session {
    link: Link,
    rank: i32,
    /// The thread that started MPI.
    main_thread: u32,
    /// Unlike its id, this tells the main thread without a system call.
    main_pointer: usize,
    /// How many threads have been given a slot.
    threads: usize,
    /// Numbers by (caller, entry), each with the linker's count of unloads for which it holds.
    sites: HashMap<(usize, usize), (u32, usize), BuildHasherDefault<AddressHasher>>,
    /// The same by their offsets and texts.
    places: HashMap<(u64, String), u32>,
    /// Numbers by their text.
    stacks: HashMap<String, u16>,
    /// A run of polls that may yet grow.
    polls: Option<[u64; 5]>,
    spin: Spin,
    /// Whether the main thread's last call was a poll that found nothing.
    is_polling: bool,
    /// Whether a second thread has come that may call MPI beside the first. Until then the agent need
    /// not hear that a call has begun, so the start of the current one is only kept here.
    has_races: bool,
    unannounced_ns: Option<u64>,
    /// Likewise the last `AHEAD`.
    ahead: Vec<u64>,
}

#[derive(Default)]
struct AddressHasher(u64);

impl Hasher for AddressHasher {
    fn write(&mut self, bytes: &[u8]) {
        bytes.iter().for_each(|&byte| self.write_usize(byte.into()));
    }

    fn write_usize(&mut self, word: usize) {
        self.0 = (self.0 ^ word as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(26);
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

#[inline]
pub fn header(kind: u8, words: usize, aux: u32) -> u64 {
    u64::from(aux) << 32 | (words as u64) << 8 | u64::from(kind)
}

/// A record of `numbers`, then `text` padded with NULs.
fn compose(kind: u8, aux: u32, numbers: &[u64], text: &[u8]) -> Vec<u64> {
    let mut words = vec![header(kind, numbers.len() + text.len().div_ceil(8), aux)];
    words.extend(numbers);
    let word = |bytes: &[u8]| bytes.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte));
    words.extend(text.chunks(8).map(word));
    words
}

#[inline]
pub fn recording() -> Option<&'static Mpi> {
    MPI.get().filter(|_| RECORDING.load(Relaxed))
}

/// Runs `write`, and ends the recording if that fails.
#[inline(always)]
fn with(write: impl FnOnce(&mut Session) -> bool) {
    // In a forked child it is off, and the lock may be held by a thread that is not there.
    if !RECORDING.load(Relaxed) {
        return;
    }
    SESSION.with(
        #[inline(always)]
        |session| {
            if let Some(own) = session
                && !write(own)
            {
                give_up(session);
            }
        },
    );
}

#[cold]
#[inline(never)]
fn give_up(session: &mut Option<Session>) {
    RECORDING.store(false, Relaxed);
    if let Some(Session { rank, mut link, .. }) = session.take() {
        link.relay();
        sys::warn(&format!("rank {rank} goes on unrecorded: its agent has stopped or is stuck"));
    }
}

impl Session {
    #[inline(always)]
    fn write(&mut self, words: &[u64]) -> bool {
        self.polls.take().is_none_or(|polls| self.write_run(polls)) && self.link.write(words)
    }

    #[inline(never)]
    fn write_run(&mut self, polls: [u64; 5]) -> bool {
        self.link.write(&polls) && self.spin.end_run(polls[3]).all(|post| self.link.write(&post))
    }

    /// `head` is the words of a `CALL` before its parts.
    #[inline(always)]
    fn call(&mut self, site: u32, [how, start, end, handle]: [u64; 4], parts: &[[u64; 3]]) -> bool {
        let header = header(record::CALL, 4 + 3 * parts.len(), site);
        self.unannounced_ns = None;
        !self.is_polling
            && self.polls.is_none()
            && self.link.append([header, how, start, end, handle], parts)
            || self.call_slowly(header, how, start, end, handle, parts)
    }

    #[inline(never)]
    fn call_slowly(
        &mut self,
        header: u64,
        how: u64,
        start: u64,
        end: u64,
        handle: u64,
        parts: &[[u64; 3]],
    ) -> bool {
        self.is_polling &= how >> 32 != u64::from(self.main_thread);
        let head = [header, how, start, end, handle];
        self.write(&head) && self.link.write(parts.as_flattened()) && self.note_wait(head)
    }

    fn vain(
        &mut self,
        site: u32,
        head @ [how, start, end, _]: [u64; 4],
        parts: &[[u64; 3]],
    ) -> bool {
        self.spin.pass(head);
        // With races, a post has been announced and needs its record.
        if !self.has_races && self.spin.absorbs(site, head, parts) {
            self.unannounced_ns = None;
            let is_written =
                self.add_poll(site, [how >> 32 << 32 | u64::from(verb::TEST), start, end, 0]);
            let ring = self.link.ring;
            self.spin.show(&ring.put_off, ring.written.load(Relaxed), end);
            return is_written;
        }
        let is_polling = self.is_polling;
        let is_written = self.call(site, head, parts);
        self.is_polling = is_polling;
        is_written
    }

    fn poll(&mut self, site: u32, head: [u64; 4]) -> bool {
        self.spin.pass(head);
        self.add_poll(site, head)
    }

    #[inline(always)]
    fn add_poll(&mut self, site: u32, [how, start, end, _]: [u64; 4]) -> bool {
        self.is_polling |= how >> 32 == u64::from(self.main_thread);
        let head = [header(record::CALL, 4, site), how, start, end, 0];
        let is_written = match &mut self.polls {
            Some(polls)
                if polls[1] >> 32 == how >> 32 && start.wrapping_sub(polls[3]) < POLL_GAP_NS =>
            {
                (polls[3], polls[4]) = (end, polls[4] + 1);
                polls[1] &= how | !(u64::from(mode::OF_FILES) << 8);
                true
            }
            _ => self.polls.replace(head).is_none_or(|polls| self.write_run(polls)),
        };
        is_written && self.note_wait(head)
    }

    /// If a write has had to wait for room, records that as the tracer's time after this call.
    fn note_wait(&mut self, [first, how, _, end, _]: [u64; 5]) -> bool {
        if !std::mem::take(&mut self.link.waited) {
            return true;
        }
        let (site, how) = ((first >> 32) as u32, how >> 32 << 32 | u64::from(verb::FLUSH));
        self.write(&[header(record::CALL, 4, site), how, end, sys::now_ns(), 0])
    }

    fn write_ahead(&mut self) -> bool {
        self.write(&[]) && self.link.write(&self.ahead)
    }

    #[inline(never)]
    fn announce(&mut self, start_ns: u64) -> bool {
        self.write(&[header(record::BEGUN, 1, 0), start_ns])
    }
}

/// The number of a call's site. The agent learns of a new one before the call, which may never end.
#[cold]
pub fn site(entry: &'static Entry, caller: usize) -> u32 {
    let (key, mut known) = ((caller, std::ptr::from_ref(entry) as usize), None);
    with(|session| {
        known = session.sites.get(&key).filter(|it| it.1 == linker::unloads()).map(|it| it.0);
        true
    });
    known.unwrap_or_else(|| first_site(entry, key))
}

#[cold]
fn first_site(entry: &Entry, key: (usize, usize)) -> u32 {
    // Outside our lock, because this takes the linker's.
    let ((file, offset), mut site) = (linker::place(key.0), 0);
    let text = [entry.name, &file].join("\n");
    with(|session| {
        let next = session.places.len() as u32;
        site = *session.places.entry((offset, text.clone())).or_insert(next);
        session.sites.insert(key, (site, linker::unloads()));
        site != next || session.write(&compose(record::SITE, site, &[offset], text.as_bytes()))
    });
    site
}

/// The number of a stack, or 0 if there are too many.
pub fn stack(text: String) -> u16 {
    let mut number = 0;
    with(|session| {
        number = session.stacks.get(&text).copied().unwrap_or(0);
        if number != 0 || session.stacks.len() == MOST_STACKS {
            return true;
        }
        number = session.stacks.len() as u16 + 1;
        let words = compose(record::STACK, 0, &[], text.as_bytes());
        session.stacks.insert(text, number);
        session.write(&words)
    });
    number
}

/// Writes a call's record, of which `head` comes before the parts.
#[inline(always)]
pub fn call(site: u32, head: [u64; 4], parts: &[[u64; 3]]) {
    with(
        #[inline(always)]
        move |session| session.call(site, head, parts),
    );
}

/// The same for a poll that found nothing.
pub fn poll(site: u32, head: [u64; 4]) {
    with(|session| session.poll(site, head));
}

/// The same for a call that has changed nothing, within a run of polls.
#[inline(never)]
pub fn vain(site: u32, head: [u64; 4], parts: &[[u64; 3]]) {
    with(|session| session.vain(site, head, parts));
}

/// Comes before a call that may block, so that the agent knows the receives for which it may wait.
#[cold]
pub fn write_put_off() {
    with(|session| !session.spin.has_put_off() || session.write(&[]));
}

/// A slot for a thread that has none yet.
#[cold]
pub fn slot(thread: u32) -> Option<&'static Slot> {
    let mut slot = None;
    with(|session| {
        let [main, others @ ..] = &session.link.ring.slots;
        session.threads += 1;
        let is_main = thread == session.main_thread;
        slot = Some(if is_main { main } else { &others[session.threads % others.len()] });
        true
    });
    slot
}

/// As [`Link::offer_core`]. A rank's line of time follows its main thread, and a run of polls is one
/// wait, which a pause would cut in two. Any other thread is told when to ask `again_ns`.
pub fn offer_core(thread: u32, now_ns: u64, again_ns: &mut u64) -> Option<impl FnOnce() + use<>> {
    SESSION.with(|session| {
        let session = session.as_mut()?;
        session.link.relay();
        if session.main_thread != thread {
            *again_ns = handover::next_after(now_ns);
            return None;
        }
        if session.polls.is_some() || session.is_polling {
            return None;
        }
        handover::postpone(now_ns);
        session.link.offer_core()
    })
}

/// For a call that may post something while other threads call MPI.
#[inline(always)]
pub fn begun(start_ns: u64) {
    with(
        #[inline(always)]
        move |session| {
            session.unannounced_ns = (!session.has_races).then_some(start_ns);
            !session.has_races || session.announce(start_ns)
        },
    );
}

/// The same for a call whose record will come after those of its callback's calls.
pub fn keep_place(start_ns: u64) {
    with(|session| {
        session.unannounced_ns = None;
        session.has_races || session.announce(start_ns)
    });
}

/// `head` is the words of an `AHEAD` before its parts, and `comm` those after them.
#[inline(never)]
pub fn ahead(head: [u64; 3], parts: &[[u64; 3]], comm: &[u64]) {
    with(|session| {
        let first = header(record::AHEAD, 3 + 3 * parts.len() + comm.len(), parts.len() as u32);
        session.ahead.clear();
        session
            .ahead
            .extend([&[first], &head[..], parts.as_flattened(), comm].into_iter().flatten());
        !session.has_races || session.write_ahead()
    });
}

/// Comes before a thread's first call or mark.
pub fn note_thread(thread: u32) {
    let is_concurrent = recording().is_some_and(|mpi| mpi.is_concurrent);
    with(|session| {
        if !is_concurrent || thread == session.main_thread || session.has_races {
            return true;
        }
        session.has_races = true;
        session
            .unannounced_ns
            .take()
            .is_none_or(|start_ns| session.announce(start_ns) && session.write_ahead())
    });
}

pub fn write(kind: u8, aux: u32, numbers: &[u64]) {
    with(|session| session.write(&compose(kind, aux, numbers, &[])));
}

#[inline(never)]
pub unsafe fn init(entry: &Entry, arguments: Arguments) -> c_int {
    static FIRST: Once = Once::new();
    extern "C" fn in_forked_child() {
        RECORDING.store(false, Relaxed);
    }
    // A job script has the library from its prolog, and may switch it off for one launch.
    let is_off = std::env::var_os("RIPPLECAST_RECORD").is_some_and(|value| value == "off");
    if is_off && std::env::var_os("RIPPLECAST_SPOOL").is_none() {
        return unsafe { entry.call(arguments) };
    }
    FIRST.call_once(|| {
        SESSION.bias();
        // SAFETY: the handler only stores a flag.
        unsafe { sys::pthread_atfork(0, 0, in_forked_child) };
    });
    let began = Moment::exact();
    // Before MPI has pinned any memory, and so that it evens out the ranks' start as usual.
    let link = match ["RIPPLECAST_SPOOL", "RIPPLECAST_SPOOL_ROOT"].iter().find_map(std::env::var_os)
    {
        Some(_) => Link::start().map_err(|error| format!("its agent did not start: {error}")),
        None => Err("RIPPLECAST_SPOOL is not set".to_owned()),
    };
    *STARTING.lock().unwrap_or_else(PoisonError::into_inner) = Some(link);
    let code = unsafe { entry.call(arguments) };
    clock::calibrate(began);
    unsafe { end_init(code == 0, sys::now_ns) };
    code
}

unsafe fn end_init(has_started: bool, start_ns: impl FnOnce() -> u64) {
    let link = STARTING.lock().unwrap_or_else(PoisonError::into_inner).take();
    if let Some(link) = link.filter(|_| has_started)
        && let Err(cause) = link.and_then(|link| unsafe { begin(link, start_ns) })
    {
        sys::warn(&format!("this rank is not recorded: {cause}"));
    }
}

/// A profiling tool has kept this rank for itself, so its recording is whole and has no calls.
#[inline(never)]
pub unsafe fn finalize_within_init(entry: &Entry, arguments: Arguments) -> c_int {
    let at_ns = sys::now_ns();
    unsafe {
        end_init(true, || at_ns);
        finalize(entry, arguments, at_ns)
    }
}

unsafe fn begin(link: Link, start_ns: impl FnOnce() -> u64) -> Result<(), String> {
    if MPI.get().is_some() {
        return Err("its process has run another MPI before".to_owned());
    }
    let mpi = Mpi::recognise()
        .ok_or("it was started by MPI_Comm_spawn, or its MPI has an unknown binary interface")?;
    let mpi = MPI.get_or_init(|| mpi);
    let (rank, ranks) =
        unsafe { (mpi.comm_rank.number(mpi.world), mpi.comm_size.number(mpi.world)) };
    if !stubs::are_complete() {
        return Err("some of its calls would be missed".to_owned());
    }
    if ranks > 1 {
        spare_children();
    }
    let main_thread = sys::thread_id();
    let session = Session {
        link: link.among(ranks),
        rank,
        main_thread,
        main_pointer: sys::thread_pointer(),
        threads: 0,
        sites: HashMap::default(),
        places: HashMap::new(),
        stacks: HashMap::new(),
        polls: None,
        spin: Spin::default(),
        is_polling: false,
        has_races: false,
        unannounced_ns: None,
        ahead: Vec::new(),
    };
    SESSION.with(|slot| *slot = Some(session));
    RECORDING.store(true, Relaxed);
    let (process, thread) = (std::process::id().into(), main_thread.into());
    let numbers = [rank as u64, ranks as u64, start_ns(), mpi.world, mpi.own, process, thread];
    let hello = compose(record::HELLO, VERSION as u32, &numbers, mpi.name.as_bytes());
    with(|session| session.write(&hello) && session.link.wake());
    if mpi.is_concurrent {
        write(record::CONCURRENT, 0, &[]);
    }
    Ok(())
}

/// A command that a rank runs is not recorded, so it need not load the library from a folder that may hang.
/// A lone rank may be a driver that launches the real job.
fn spare_children() {
    if let [Ok(all), Ok(shared)] = ["LD_PRELOAD", "RIPPLECAST_SHARED_LIBRARY"].map(std::env::var)
        && all.split([':', ' ']).any(|path| path == shared)
    {
        // SAFETY: for a variable that is set, the C library swaps one pointer and frees nothing.
        unsafe { std::env::set_var("LD_PRELOAD", preload::without_copies(&all)) };
    }
}

#[inline(never)]
pub unsafe fn finalize(entry: &Entry, arguments: Arguments, now_ns: u64) -> c_int {
    callbacks::report();
    with(|session| {
        session.link.announce_end();
        session.write(&compose(record::END, 0, &[now_ns], &[]))
    });
    RECORDING.store(false, Relaxed);
    let session = SESSION.with(Option::take).inspect(|session| _ = session.link.wake());
    let code = unsafe { entry.call(arguments) };
    if let Some(Session { link, rank, .. }) = session
        && !link.wait_for_agent()
    {
        sys::warn(&format!("rank {rank} may be cut off: its agent has stopped or is stuck"));
    }
    code
}

pub unsafe fn pcontrol(entry: &Entry, arguments: Arguments, now_ns: u64, stack: u16) -> c_int {
    let (level, value) = (arguments[0] as u32, arguments[1]);
    if (mark::NEXT_STEP..=mark::LEAVE).contains(&level) {
        let name = match level {
            mark::ENTER if value != 0 => unsafe { CStr::from_ptr(value as _) }.to_bytes(),
            _ => &[],
        };
        let name = &name[..name.len().min(200)];
        let number = u64::from(stack) << 32 | u64::from(value as u32);
        let mut words = compose(record::MARK, level, &[now_ns, number], name);
        with(|session| {
            words[2] |=
                if sys::thread_pointer() == session.main_pointer { 0 } else { mark::BESIDE };
            session.write(&words)
        });
        return 0;
    }
    unsafe { entry.call(arguments) }
}

//! The agent as a process: it leaves its rank's session, and reads the ring until the rank is gone.
//!
//! Its standard input is a socket to the rank and its standard output the ring's memory. It
//! outlives a rank that is killed, and saves every call that the rank had finished.
#![allow(unsafe_code, reason = "shared memory, and leaving the job's process group")]

use std::io::{self, ErrorKind, Write};
use std::os::fd::FromRawFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use ripplecast_api::check_trace_name;
use ripplecast_trace::inside::ProcessStart;
use ripplecast_trace::setup::BORROWED_TIME;
use ripplecast_trace::{Measure, Nanos, RankId, RankReport, host};

use crate::clock::Clock;
use crate::cores::{self, Cores};
use crate::inside::{self, Observer};
use crate::rank::{Error, Hello, Rank, records};
use crate::repeats::Repeats;
use crate::sampler::Sampler;
use crate::settings::{share_of_limit, spool_root};
use crate::source::Source;
use crate::spool::{Arrival, Backlog, slurm};
use crate::suspension::Suspension;
use crate::upload::{Name, Upload};
use crate::wire::{LEAST_RING_BYTES, Ring, VERSION, stage};
use crate::work::WorkMeter;
use crate::{launch, signals, variable};

const UPLOAD_EVERY: Duration = Duration::from_millis(250);
/// A job that is younger than the first saves as often as the second, so that a short one leaves something.
const YOUNG: (Duration, Nanos) = (Duration::from_secs(10), Nanos(1_000_000_000));
const COUNT_THREADS_EVERY: Duration = Duration::from_secs(30);
/// Events this young are not saved, since another call may yet change them.
const UNSETTLED: Nanos = Nanos(1_000_000_000);

/// In a batch of fewer words, repeats are not looked for. They would be written before they have settled.
const DENSE_WORDS: u64 = 1 << 10;

/// Where warnings go once there is a rank to print them.
static RANK: Mutex<Option<&Ring>> = Mutex::new(None);

pub(crate) fn warn(message: &str) {
    let rank = RANK.lock().unwrap_or_else(PoisonError::into_inner);
    let Some(ring) = *rank else {
        return drop(io::stderr().write_all(format!("ripplecast: {message}\n").as_bytes()));
    };
    let mut said = ring.said_bytes.load(Relaxed);
    for (place, byte) in ring.said.iter().skip(said as usize).zip(message.bytes().chain(*b"\n")) {
        place.store(byte, Relaxed);
        said += 1;
    }
    ring.said_bytes.store(said, Release);
}

/// The clock that the library reads.
pub(crate) fn now() -> Nanos {
    read_clock(libc::CLOCK_MONOTONIC)
}

/// Of all the agent's threads.
pub(crate) fn cpu_time() -> Nanos {
    read_clock(libc::CLOCK_PROCESS_CPUTIME_ID)
}

pub(crate) fn thread_cpu_time() -> Nanos {
    read_clock(libc::CLOCK_THREAD_CPUTIME_ID)
}

/// Of all threads of another process, or 0 once that is gone.
pub(crate) fn process_cpu_time(process: u32) -> Nanos {
    // As `clock_getcpuclockid` makes it.
    read_clock((!process << 3 | 2) as libc::clockid_t)
}

/// The clock of processes' starts, which runs on while the host is suspended.
pub(crate) fn time_since_boot() -> Nanos {
    const BOOT_TIME: libc::clockid_t = 7;
    read_clock(BOOT_TIME)
}

fn read_clock(clock: libc::clockid_t) -> Nanos {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it writes one timespec.
    unsafe { libc::clock_gettime(clock, &mut time) };
    Nanos(time.tv_sec * 1_000_000_000 + time.tv_nsec)
}

/// Runs the agent, and never returns. The process must have no other thread yet.
pub fn run() -> ! {
    let Ok((ring, socket)) = detach() else {
        warn("record-agent is started by the recorder's library; use `ripplecast record`");
        std::process::exit(2);
    };
    if u64::from(ring.version.load(Relaxed)) != VERSION {
        warn(&format!("a rank is not recorded: {}", Error::Version));
        std::process::exit(2);
    }
    *RANK.lock().unwrap_or_else(PoisonError::into_inner) = Some(ring);
    ring.agent.store(std::process::id().into(), Relaxed);
    std::panic::set_hook(Box::new(|panic| warn(&format!("an agent {panic}"))));
    crate::loaded::RANK_PROCESS.store(ring.process.load(Relaxed), Relaxed);
    let start = inside::process_start(ring);
    cores::widen_to_allocation(ring.process.load(Relaxed));
    let proxy = launch::hydra_proxy(ring.process.load(Relaxed));
    let arrival = Arrival::at(&match spool_root() {
        Some(root) => {
            root.join(slurm::folder_name(proxy.as_deref(), |name| std::env::var(name).ok()))
        }
        None => std::env::var_os(variable::SPOOL).unwrap_or_default().into(),
    });
    ring.stage.store(stage::ARRIVED, Release);
    let saved = || ring.stage.store(stage::SAVED, Release);
    let source = Source::new(ring, socket).map_err(Error::from);
    if let Err(error) =
        source.and_then(|mut source| serve(&mut source, &arrival?, proxy, start, saved))
    {
        warn(&format!("a rank is not recorded: {error}"));
    }
    std::process::exit(0)
}

fn detach() -> io::Result<(&'static Ring, UnixStream)> {
    use libc::{MAP_FAILED, MAP_SHARED, PROT_READ, PROT_WRITE};
    // SAFETY: the process has one thread and owns its descriptors. The mapping's size is checked,
    // it is never unmapped, and a `Ring` is valid for any bytes.
    unsafe {
        let size = size_of::<Ring>();
        let ring = libc::mmap(std::ptr::null_mut(), size, PROT_READ | PROT_WRITE, MAP_SHARED, 1, 0);
        if ring == MAP_FAILED || libc::lseek(1, 0, libc::SEEK_END) < LEAST_RING_BYTES as libc::off_t
        {
            return Err(ErrorKind::InvalidInput.into());
        }
        // A launcher signals the whole job, and the agent's work is to finish after its rank.
        for signal in signals::from_outside() {
            libc::signal(signal, libc::SIG_IGN);
        }
        // The launcher's sockets, which it expects to close with the rank.
        let inherited = std::fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
        let inherited: Vec<i32> =
            inherited.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect();
        for descriptor in inherited.into_iter().filter(|&descriptor| descriptor > 2) {
            libc::close(descriptor);
        }
        // The allocator asks for huge pages, and clearing one takes milliseconds.
        #[cfg(target_os = "linux")]
        let _ = rustix::thread::disable_transparent_huge_pages(true);
        libc::setsid();
        // Page faults are slow, and better had now than while the job runs.
        (0..LEAST_RING_BYTES)
            .step_by(4096)
            .for_each(|at| _ = ring.cast::<u8>().add(at).read_volatile());
        Ok((&*ring.cast::<Ring>(), UnixStream::from_raw_fd(0)))
    }
}

/// All of a job's agents save at the same moments. So their reports are of one time, a host's uploads
/// can be joined, and a job without idle cores is held up once and not by each rank in turn.
fn next_save_after(time: Nanos, period: Nanos, clock: &Clock) -> Nanos {
    time + period - Nanos((time + clock.offset()).0.rem_euclid(period.0))
}

fn serve(
    source: &mut Source,
    arrival: &Arrival,
    proxy: Option<Vec<String>>,
    start: Option<ProcessStart>,
    on_saved: impl FnOnce(),
) -> Result<(), Error> {
    let host = std::fs::read_to_string("/proc/sys/kernel/hostname")?.trim().to_owned();
    // While MPI starts, so that even a short job has compared its clocks.
    let mut clock = Clock::start(&arrival.folder, &host);
    let hello = loop {
        source.wait(false);
        source.take();
        match records(&source.words).next() {
            Some(record) => break Hello::parse(&record)?,
            None if !source.open => return Ok(()),
            None => {}
        }
    };
    let launch = launch::names(&hello, proxy.as_deref(), |name| std::env::var(name).ok());
    let mut seat = arrival.seat(hello.rank, hello.ranks, &hello.mpi, &launch)?;
    let tasks = launch::of_slurm_task(hello.process, variable::UNRECORDED).map(Into::into);
    for file in std::env::var_os(variable::UNRECORDED).into_iter().chain(tasks).map(PathBuf::from) {
        // A step that has inherited none of its script's variables has a file beside the script's.
        let _ = [file.with_extension(""), file].map(std::fs::remove_file);
    }
    if !clock.is_of(&seat.folder) {
        clock = Clock::start(&seat.folder, &host);
    }
    if seat.claim.is_some()
        && spool_root().is_some()
        && let Err(error) = slurm::Destination::write(&seat.folder)
    {
        warn(&format!("the spool will not name its cluster: {error}"));
    }
    seat.file.limit_bytes = share_of_limit(hello.ranks).unwrap_or(u64::MAX);
    let given = std::env::var(variable::TRACE)
        .ok()
        .filter(|name| seat.is_first && check_trace_name(name).is_ok());
    let name =
        spool_root().map(|_| Name::OfSpool(arrival.spool.clone())).or(given.map(Name::Given));
    if !seat.is_first && name.is_none() && hello.rank == RankId(0) {
        let folder = seat.folder.display();
        warn(&format!("the spool holds another job, so this one is only recorded in {folder}"));
    }
    let provenance = match hello.rank {
        RankId(0) => crate::spool::provenance::begin(&arrival.spool, &seat.folder),
        _ => Default::default(),
    };
    let upload = name.and_then(|name| Upload::start(&seat.file, hello.rank, name, provenance));
    // Host files, `--exclude` and topologies need the name that Slurm has for it.
    let node = launch::of_slurm_task(hello.process, "SLURMD_NODENAME")
        .filter(|node| node != host::split(&host).0);
    let file = Arc::new(seat.file);
    let (ring, leeway) = (source.ring, source.leeway());
    let can_wait = move || ring.stays_until_ns.load(Relaxed) == 0 && leeway();
    let backlog = Backlog::start(file.clone(), &ring.writing_since_ns, can_wait)?;
    let mut rank = Rank::new(&hello, node.as_ref().unwrap_or(&host), &backlog);
    rank.sites.can_wait = Some(Box::new(source.leeway()));
    if let Some(name) =
        crate::setup::counter(&hello.mpi, hello.process, |name| std::env::var(name).ok())
    {
        rank.timeline.writer().count(name, 1);
    }
    let sync_soon = file.sync_behind()?;
    let mut observer = Observer::start((&hello, source.ring), start, rank.timeline.writer());
    let mut cores = Cores::new();
    let [began, mut uploaded] = [Instant::now(); 2];
    let mut next_save = next_save_after(now(), YOUNG.1, &clock);
    let mut next_thread_count = UPLOAD_EVERY / 2;
    let (mut repeats, slots) = (Repeats::default(), &source.ring.slots);
    rank.timeline.line.output.sampler = Some(Sampler::start(hello.process, hello.main_thread));
    let mut work = WorkMeter::start(hello.main_thread, now());
    let mut lent = None;
    let (mut suspension, mut waited_from) = (Suspension::new(now()), now());
    let ended = loop {
        let woken = now();
        if let Some(span) = suspension.until(waited_from, woken) {
            rank.watch.note_suspension(span);
        }
        // A rank that has lent its core is only waiting for this, and a look takes 70 us.
        match lent {
            Some(_) => rank.watch.core = lent,
            None => rank.watch.look(woken, source.is_silent),
        }
        let (events, is_in_block) =
            (&mut rank.timeline.line.output, source.is_silent && slots[0].is_computing(woken));
        if let Some(sampler) = &mut events.sampler {
            let call = source.is_silent.then(|| slots[0].blocking_call()).flatten();
            let left = call.map(|it| it.0).filter(|&since| sampler.has_left_call(woken, since));
            sampler.look(woken, is_in_block || left.is_some());
            rank.whereabouts.left_call = left;
        }
        if let Some(work) = work.as_mut().and_then(|meter| meter.read(woken)) {
            events.measure(woken, Measure::Work(work));
        }
        if rank.sites.catch_up(events) {
            // Its templates have the old names.
            repeats.forget(&mut rank);
        }
        let is_dense = source.unread() >= DENSE_WORDS;
        loop {
            source.take();
            let (words, more_follow) = (source.words.as_slice(), source.unread() > 0);
            let used = match is_dense {
                true => repeats.take(words, more_follow, &mut rank)?,
                false => repeats.take_plainly(words, &mut rank)?,
            };
            source.words.drain(..used);
            if !more_follow {
                break;
            }
        }
        if rank.ended || !source.open {
            break woken;
        }
        observer.look(rank.timeline.writer());
        if source.is_drained() && woken >= next_save {
            observer.report(rank.timeline.writer(), false);
            clock.report(rank.timeline.writer(), false);
            rank.count_calls();
            let (report, at) = (rank.report(slots, woken, false), woken + clock.offset());
            let period = if began.elapsed() < YOUNG.0 { YOUNG.1 } else { RankReport::EVERY };
            next_save = next_save_after(woken, period, &clock);
            let next_by = Some(at + period + period);
            rank.timeline.writer().report(RankReport { at, next_by, ..report });
            rank.timeline.save(now() - UNSETTLED)?;
            rank.close_gaps(slots, woken)?;
            sync_soon();
            upload.iter().for_each(Upload::send_all);
        }
        if began.elapsed() > next_thread_count {
            rank.look_at_threads();
            next_thread_count += next_thread_count.min(COUNT_THREADS_EVERY);
        }
        if uploaded.elapsed() > UPLOAD_EVERY {
            upload.iter().for_each(Upload::send_full);
            uploaded = Instant::now();
        }
        let (has_core, batch) = (cores.review(), cores.account());
        rank.watch.core.filter(|_| cores.are_full()).into_iter().for_each(|it| cores.borrow(it));
        waited_from = now();
        lent = source.wait(has_core).inspect(|&core| cores.borrow(core));
        // The second is that of its uploads while it waited.
        for (span, ns) in [batch, cores.account()].into_iter().flatten() {
            rank.timeline.writer().count(BORROWED_TIME, ns / 1000);
            rank.watch.agent_work.add(span, ns);
        }
    };
    clock.report(rank.timeline.writer(), true);
    observer.report(rank.timeline.writer(), true);
    // A rank that has given its agent up goes on, and nobody knows where.
    if source.ring.abandoned.load(Relaxed) == 0 {
        let report = rank.report(slots, ended, true);
        rank.timeline.writer().report(RankReport { at: ended + clock.offset(), ..report });
    }
    rank.count_calls();
    rank.count_untraced_threads();
    // A rank that was cut off stays undeclared, so that only `--partial` can seal its trace.
    match rank.ended {
        true => rank.timeline.finish()?,
        false => rank.timeline.abandon()?,
    }
    backlog.finish()?;
    file.sync()?;
    on_saved();
    upload.into_iter().for_each(|upload| upload.finish(source.time_to_warn()));
    Ok(())
}

//! Reads the library's records, and applies each to the rank's timeline.
//!
//! The ring lies in the job's memory, where a stray write can reach it, so no word is trusted.

use ripplecast_trace::file_waits::Pauses;
use ripplecast_trace::setup::{KEPT_RANKS, RECORDED_CALLS, REORDERED_WORLD, TRACER_TIME};
use ripplecast_trace::{MAX_RANKS, Measure, Nanos, OffCpu, Op, RankId, SinkError, WriteError};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::blocked::Ahead;
use crate::callbacks::EndedEarly;
use crate::calls::Calls;
use crate::events::Store;
use crate::lost::Lost;
use crate::sites::Sites;
use crate::stacks::RawFrame;
use crate::timeline::Timeline;
use crate::watch::Watch;
use crate::whereabouts::Whereabouts;
use crate::wire::{LONG_STRETCH_NS, Usage, VERSION, mark, part, record, role, verb};

const CALLED_BACK: &str =
    "not modelled: calls from a signal's handler or a coroutine, within another call";
const UNSEEN_WORK: &str = "not modelled: threads that do a rank's work and never call MPI";

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the recorder's library and RIPPLECAST_AGENT are from different releases")]
    Version,
    #[error("the program overwrote the recorder's memory")]
    Damaged,
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Sink(#[from] SinkError),
    #[error(transparent)]
    Write(#[from] WriteError),
}

pub struct Record<'a> {
    pub kind: u8,
    pub aux: u32,
    pub words: &'a [u64],
}

/// The whole records at the start of `words`.
pub fn records(mut words: &[u64]) -> impl Iterator<Item = Record<'_>> {
    std::iter::from_fn(move || {
        let (&header, rest) = words.split_first()?;
        let (own, later) = rest.split_at_checked(header as u32 as usize >> 8)?;
        words = later;
        Some(Record { kind: header as u8, aux: (header >> 32) as u32, words: own })
    })
}

pub fn text(words: &[u64]) -> String {
    let bytes: Vec<u8> = words.iter().flat_map(|word| word.to_le_bytes()).collect();
    String::from_utf8_lossy(&bytes).trim_end_matches('\0').to_owned()
}

/// A time, kept where no difference of two can overflow.
pub fn time(word: u64) -> Nanos {
    Nanos((word % (1 << 62)) as i64)
}

#[derive(Clone, Copy)]
pub struct Call<'a> {
    pub verb: u8,
    pub mode: u8,
    pub role: u8,
    pub start: Nanos,
    pub end: Nanos,
    /// The request or message that it makes.
    pub handle: u64,
    pub parts: &'a [[u64; 3]],
}

impl Call<'_> {
    pub fn is_empty_poll(&self) -> bool {
        self.parts.is_empty() && matches!(self.verb, verb::TEST | verb::PROBE)
    }

    #[inline(always)]
    pub fn only_completes(&self) -> bool {
        self.parts.iter().all(|raw| matches!(raw[0] as u8, part::DONE | part::DONE_CANCELLED))
    }
}

#[derive(Clone, Copy)]
pub struct RawPart {
    pub kind: u8,
    pub bytes: u64,
    pub peer: i32,
    pub tag: i32,
    pub handle: u64,
}

impl From<&[u64; 3]> for RawPart {
    fn from(&[first, address, handle]: &[u64; 3]) -> Self {
        let (peer, tag) = (address as i32, (address >> 32) as i32);
        Self { kind: first as u8, bytes: first >> 8, peer, tag, handle }
    }
}

pub struct Hello {
    pub rank: RankId,
    pub ranks: u32,
    pub start: Nanos,
    pub world: u64,
    pub own: u64,
    pub process: u32,
    pub main_thread: u32,
    pub mpi: String,
}

impl Hello {
    pub fn parse(record: &Record) -> Result<Self, Error> {
        match (record.kind, record.words) {
            (record::HELLO, _) if u64::from(record.aux) != VERSION => Err(Error::Version),
            (record::HELLO, &[rank, ranks, start, world, own, process, thread, ref mpi @ ..])
                if rank < ranks && ranks <= MAX_RANKS.into() =>
            {
                let (rank, ranks) = (RankId(rank as u32), ranks as u32);
                let (process, main_thread) = (process as u32, thread as u32);
                Ok(Self {
                    rank,
                    ranks,
                    start: time(start),
                    world,
                    own,
                    process,
                    main_thread,
                    mpi: text(mpi),
                })
            }
            _ => Err(Error::Damaged),
        }
    }
}

pub struct Rank<'a> {
    pub timeline: Timeline<'a>,
    start: Nanos,
    process: u32,
    pub calls: Calls,
    pub sites: Sites,
    /// The agent's numbers for the library's stacks.
    stacks: Vec<u32>,
    pub main_thread: u32,
    /// How long the threads that the rank's line follows have slept.
    asleep_ns: u64,
    pub uncounted_calls: u64,
    /// The main thread's empty polls since its last other call, beyond one for each record.
    tight_polls: u64,
    /// Between its tests of file requests.
    pauses: Pauses,
    pub whereabouts: Whereabouts,
    /// The threads, starts and requests of the calls that are under way, and whose posts have been written.
    pub posted_early: Vec<(u32, Nanos, u64)>,
    pub ended_early: Vec<EndedEarly>,
    /// By thread.
    pub ahead: FxHashMap<u32, Ahead>,
    pub watch: Watch,
    /// Whether the rank has reached `MPI_Finalize`.
    pub ended: bool,
}

impl<'a> Rank<'a> {
    pub fn new(hello: &Hello, host: &str, sink: &'a dyn Store) -> Self {
        let timeline = Timeline::new(hello.rank, host, hello.main_thread, hello.start, sink);
        Self {
            timeline,
            start: hello.start,
            process: hello.process,
            calls: Calls::new(hello),
            sites: Sites::default(),
            stacks: Vec::new(),
            main_thread: hello.main_thread,
            asleep_ns: 0,
            uncounted_calls: 0,
            tight_polls: 0,
            pauses: Pauses::default(),
            whereabouts: Whereabouts::new(hello),
            posted_early: Vec::new(),
            ended_early: Vec::new(),
            ahead: FxHashMap::default(),
            watch: Watch::new(hello.process, hello.main_thread),
            ended: false,
        }
    }

    /// Notes the threads that compute and have not called MPI. The line forgets callers in time.
    pub fn look_at_threads(&mut self) {
        self.watch.look_at_threads();
        self.timeline.line.helpers().for_each(|thread| _ = self.watch.busy.remove(&thread));
    }

    /// Counts the threads that computed and never called MPI. Only their rank's wait for them shows.
    /// That is enough for workers beside a thread that computes too. It is not if the program itself
    /// runs on such a thread, or if the threads that call MPI sleep for much of the time.
    pub fn count_untraced_threads(&mut self) {
        let Self { watch, timeline, .. } = self;
        watch.look_at_threads();
        let helpers = FxHashSet::from_iter(timeline.line.helpers());
        let has_called = |thread| thread == self.main_thread || helpers.contains(&thread);
        let untraced = || watch.busy.iter().filter(|&&thread| !has_called(thread));
        let callers_remain = helpers.iter().all(|thread| watch.alive.contains(thread));
        let count = untraced().count().max((watch.ended_busy && callers_remain).into());
        let only_serves = untraced().any(|&thread| thread == self.process)
            || self.asleep_ns > (timeline.line.now() - self.start).0 as u64 / 4;
        match (count as u64, only_serves) {
            (0, _) => {}
            (count, true) => timeline.writer().count(UNSEEN_WORK, count),
            (count, false) => timeline.writer().count("threads that were not traced", count),
        }
    }

    pub fn count_calls(&mut self) {
        self.timeline.writer().count(RECORDED_CALLS, std::mem::take(&mut self.uncounted_calls));
    }

    fn count_polls(&mut self, thread: u32, call: &Call) {
        match call.verb {
            _ if thread != self.main_thread => {}
            _ if call.is_empty_poll() => self.tight_polls += u64::from(call.handle as u32),
            verb::FLUSH => {}
            verb => self.end_polls(matches!(verb, verb::TEST | verb::PROBE)),
        }
    }

    /// Recording tight polls only takes the place of waiting, if they end with one that `has_found` something.
    #[inline(always)]
    pub fn end_polls(&mut self, has_found: bool) {
        self.uncounted_calls += std::mem::take(&mut self.tight_polls) * u64::from(!has_found);
    }

    fn stack(&self, number: u16) -> Option<u32> {
        self.stacks.get(usize::from(number).checked_sub(1)?).copied()
    }

    /// A call's site for the timeline, given the library's numbers.
    #[inline(always)]
    pub fn site(&self, site: u32, stack: u16) -> Result<ripplecast_timeline::Site, Error> {
        let Some(site) = self.sites.get(site) else { return Err(Error::Damaged) };
        let stack = self.stack(stack).unwrap_or(site.regions.stack);
        Ok(ripplecast_timeline::Site { stack, ..site.regions })
    }

    /// Takes the words of a `CALL`.
    #[inline(never)]
    fn call(&mut self, number: u32, words: &[u64]) -> Result<(), Error> {
        let &[how, start, end, handle, ref parts @ ..] = words else { return Err(Error::Damaged) };
        let (verb, mode, parts) = (how as u8, (how >> 8) as u8, parts.as_chunks().0);
        let (thread, start, end) = ((how >> 32) as u32, time(start), time(end));
        let (mode, role) = (mode & !role::BITS, mode & role::BITS);
        let call = Call { verb, mode, role, start, end, handle, parts };
        self.uncounted_calls += 1;
        if call.is_empty_poll() || self.tight_polls > 0 {
            self.count_polls(thread, &{ call });
        }
        let site = (number, (how >> 16) as u16);
        match verb {
            _ if role > role::VAIN => return self.take_beside_callback(thread, site, &{ call }),
            verb::FLUSH => {
                self.timeline.writer().count(TRACER_TIME, (end - start).0.max(0) as u64 / 1000)
            }
            _ => self.whereabouts.call(thread, number, &call, &self.calls.communicators),
        }
        match self.posted_early.is_empty() {
            true => self.write_call(thread, site, &call),
            false => self.write_rest(thread, site, &{ call }),
        }
    }

    /// Puts a call on the timeline, given the library's numbers for its site and its stack.
    #[inline(always)]
    pub fn write_call(
        &mut self,
        thread: u32,
        (number, stack): (u32, u16),
        call: &Call,
    ) -> Result<(), Error> {
        let (regions, &Call { start, end, .. }) = (self.site(number, stack)?, call);
        let (line, Some(site)) = (&mut self.timeline.line, self.sites.get(number)) else {
            return Err(Error::Damaged);
        };
        // A callback, like another thread, may be given a handle that the outer call has yet to report.
        let has_rivals = thread != self.main_thread || call.role > role::VAIN;
        let op = self.calls.translate(line, site, call, has_rivals);
        let is_rest = call.role == role::AFTER_CALLBACK && !line.is_announced(start);
        let start = if is_rest { start.max(line.now()) } else { start };
        let laid = ripplecast_timeline::Call { thread, op, site: regions, start, end };
        if call.verb == verb::TEST && op.is_file_call() {
            self.pauses.add_test(start.0, end.0);
            if !call.is_empty_poll() {
                let counters = std::mem::take(&mut self.pauses).take_counters();
                counters.for_each(|(name, count)| line.output.writer.count(name, count));
            }
        } else if !call.parts.is_empty() {
            self.pauses = Pauses::default();
        }
        if call.is_empty_poll() && op.is_file_call() {
            return Ok(line.poll_files(laid)?);
        }
        Ok(line.call(laid)?)
    }

    /// Takes how a thread spent the time until `at`.
    fn note_usage(&mut self, thread: u32, at: Nanos, usage: Usage) {
        let (line, has_slept) = (&mut self.timeline.line, usage.sleeps > 0);
        line.note_usage(thread, ripplecast_timeline::Usage { cpu: time(usage.cpu_ns), has_slept });
        let (is_main, leads) = (thread == self.main_thread, thread == line.leader());
        let asleep_ns = usage.off_cpu_ns().saturating_sub(usage.queued_ns);
        // A thread that read or wrote a file may have slept for the disk.
        if is_main && line.has_helpers() && usage.blocks == 0 {
            let (from, length) = (at - time(usage.wall_ns), time(asleep_ns));
            line.note_sleep(ripplecast_timeline::Sleep { from, length, times: usage.sleeps });
        }
        if leads && has_slept {
            self.asleep_ns = self.asleep_ns.saturating_add(asleep_ns);
        }
        if is_main || leads {
            // The agent watches only the main thread, but a stop is the whole process's.
            let spells =
                self.watch.spells.iter().filter(|it| is_main || it.state == OffCpu::Stopped);
            let missed = self.watch.missed_spells(at - time(usage.wall_ns)..at);
            let lost = Lost::new(at, usage, spells.chain(&missed));
            if usage.blocks > 0 && usage.wall_ns >= LONG_STRETCH_NS {
                line.output.measure(at, Measure::FileBytes(usage.blocks.saturating_mul(512)));
            }
            line.output.lose(lost.explained_by(&mut self.watch));
        }
        if leads {
            self.watch.spells.retain(|spell| spell.last > at);
        }
    }

    #[inline(always)]
    pub fn take(&mut self, record: &Record) -> Result<(), Error> {
        match record.kind {
            record::CALL => self.call(record.aux, record.words),
            _ => self.take_other(record),
        }
    }

    fn take_other(&mut self, record: &Record) -> Result<(), Error> {
        let Self { timeline, calls, sites, ended, .. } = self;
        match (record.kind, record.words) {
            (record::SITE, &[offset, ref names @ ..]) => {
                let names = text(names);
                let (call, file) = names.split_once('\n').ok_or(Error::Damaged)?;
                sites.add(call, file, offset, &mut timeline.line.output);
            }
            (record::CALLED_BACK, []) => timeline.writer().count(CALLED_BACK, record.aux.into()),
            (record::STACK, words) => {
                let frames = text(words).lines().map_while(RawFrame::parse).collect();
                let frames = sites.with_maker(frames);
                self.stacks.push(timeline.line.output.listing.stacks.add(frames));
            }
            (record::COMM, &[handle, parent, tag, ref ranks @ ..]) => {
                let groups = ranks.split_at_checked(record.aux as usize).ok_or(Error::Damaged)?;
                calls.communicators.create(handle, parent, tag, groups.0, groups.1);
            }
            (record::USAGE, &[at, ref usage @ ..]) => {
                let usage = Usage::from(<[u64; 9]>::try_from(usage).or(Err(Error::Damaged))?);
                self.note_usage(record.aux, time(at), usage);
            }
            (record::WORLD, &[handle, ref ranks @ ..]) => {
                if !ranks.is_sorted() {
                    timeline.writer().count(REORDERED_WORLD, 1);
                }
                calls.communicators.replace_world(handle, ranks)
            }
            (record::FILE_BYTES, &[at, bytes]) => {
                timeline.line.output.measure(time(at), Measure::FileBytes(bytes))
            }
            (record::COMM_FREE, &[handle]) => calls.communicators.free(handle),
            (record::COMM_RENAME, &[old, new]) => calls.communicators.rename(old, new),
            (record::CONCURRENT, []) => calls.expect_races(),
            (record::BEGUN, &[start]) => {
                calls.expect_races();
                timeline.line.begin(time(start));
            }
            (record::AHEAD, &[how, start, request, ref rest @ ..]) => {
                let (parts, comm) =
                    rest.split_at_checked(3 * record.aux as usize).ok_or(Error::Damaged)?;
                let ahead = self.ahead.entry((how >> 32) as u32).or_default();
                (ahead.verb, ahead.start, ahead.request) = (how as u8, time(start), request);
                parts.as_chunks().0.clone_into(&mut ahead.parts);
                comm.clone_into(&mut ahead.comm);
            }
            (record::MARK, &[at, number, ref name @ ..]) => {
                let (stack, timeline) = (self.stack((number >> 32) as u16), &mut self.timeline);
                timeline.mark(time(at), stack.unwrap_or(0))?;
                match record.aux {
                    mark::NEXT_STEP => timeline.begin_step(None),
                    mark::STEP => timeline.begin_step(Some(number as i32)),
                    mark::STEPS_END => timeline.end_steps(),
                    mark::ENTER => timeline.enter(&text(name)),
                    _ => timeline.leave(),
                }
            }
            // A rank that a tool has kept for itself. At any time, an event would bound the run.
            (record::END, &[at]) if time(at) == self.start => {
                timeline.writer().count(KEPT_RANKS, 1);
                *ended = true;
            }
            (record::END, &[at]) => {
                let site = sites.add("MPI_Finalize", "", 0, &mut timeline.line.output).regions;
                let (thread, op, start) = (self.main_thread, Op::Other, time(at));
                timeline.line.call(ripplecast_timeline::Call {
                    thread,
                    op,
                    site,
                    start,
                    end: start,
                })?;
                *ended = true;
            }
            (record::HELLO | record::JOINED | record::MEETING, _) => {}
            _ => return Err(Error::Damaged),
        }
        self.whereabouts.take(record, self.timeline.place().1, &self.calls.communicators);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use ripplecast_trace::{ChunkBody, MemoryTrace};

    use super::*;

    fn word() -> impl Strategy<Value = u64> {
        prop_oneof![6 => 0u64..4, 6 => 0u64..28, 3 => (0u64..4, 0u64..13).prop_map(|(a, b)| a << 8 | b), 3 => (0u64..3, 0u64..8).prop_map(|(a, b)| a << 32 | b), 1 => any::<u64>()]
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(7), cases: 2000, failure_persistence: None, ..Default::default() })]

        #[test]
        fn any_records_give_an_error_or_chunks_that_decode(
            input in prop::collection::vec(
                (prop_oneof![4 => Just(record::CALL), 1 => 0u8..18], 0u32..2, prop::collection::vec(word(), 0..14)),
                0..60,
            ),
        ) {
            let trace = MemoryTrace::default();
            let hello = Hello { rank: RankId(1), ranks: 3, start: Nanos(0), world: 0, own: 1, process: 0, main_thread: 0, mpi: String::new() };
            let mut rank = Rank::new(&hello, "host", &trace);
            rank.sites.add("MPI_Send", "", 0, &mut rank.timeline.line.output);
            for (kind, aux, words) in &input {
                let result = rank.take(&Record { kind: *kind, aux: *aux, words });
                prop_assert!(matches!(result, Ok(()) | Err(Error::Damaged)), "{result:?}");
                prop_assert!(records(words).count() <= words.len());
            }
            rank.timeline.finish().unwrap();
            for chunk in trace.chunks(RankId(1)) {
                prop_assert!(ChunkBody::decode(&chunk.bytes).is_ok());
            }
        }
    }
}

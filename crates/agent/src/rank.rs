//! Reads the library's records, and applies each to the rank's timeline.
//!
//! The ring lies in the job's memory, where a stray write can reach it, so no word is trusted.

use ripplecast_trace::setup::{KEPT_RANKS, REORDERED_WORLD};
use ripplecast_trace::{MAX_RANKS, Nanos, OffCpu, Op, RankId, SinkError, WriteError};

use crate::calls::Calls;
use crate::lost::Lost;
use crate::sites::Sites;
use crate::threads::{Role, Threads};
use crate::timeline::{Store, Timeline};
use crate::watch::Watch;
use crate::wire::{Usage, VERSION, mark, record, verb};

const MAX_DEFERRED: usize = 4096;
const UNSEEN_WORK: &str = "not modelled: threads that do a rank's work and never call MPI";
const TRACER_TIME: &str = "microseconds for which ranks waited for the recorder's agents";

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

fn text(words: &[u64]) -> String {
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
    threads: Threads,
    /// When the rank's current run of empty polls began.
    polling_since: Option<Nanos>,
    /// Background calls, with their sites and parts, that would have cut that run in two.
    deferred: Vec<(u32, Call<'static>, Vec<[u64; 3]>)>,
    pub watch: Watch,
    /// Whether the rank has reached `MPI_Finalize`.
    pub ended: bool,
}

impl<'a> Rank<'a> {
    pub fn new(hello: &Hello, host: &str, sink: &'a dyn Store) -> Self {
        let timeline = Timeline::new(hello.rank, host, hello.start, sink);
        Self {
            timeline,
            start: hello.start,
            process: hello.process,
            calls: Calls::new(hello),
            sites: Sites::default(),
            threads: Threads::new(hello.main_thread),
            watch: Watch::new(hello.process, hello.main_thread),
            polling_since: None,
            deferred: Vec::new(),
            ended: false,
        }
    }

    /// Counts the threads that computed and never called MPI. Only their rank's wait for them shows.
    /// That is enough for workers beside a thread that computes too. It is not if the program itself
    /// runs on such a thread, or if the threads that call MPI sleep for much of the time.
    pub fn count_untraced_threads(&mut self) {
        let Self { watch, threads, timeline, .. } = self;
        watch.look_at_threads();
        let untraced = || watch.busy.iter().filter(|&&thread| !threads.has_called(thread));
        let callers_remain = threads.others().all(|thread| watch.alive.contains(&thread));
        let count = untraced().count().max((watch.ended_busy && callers_remain).into());
        let only_serves = untraced().any(|&thread| thread == self.process)
            || threads.asleep_ns > (timeline.now() - self.start).0 as u64 / 4;
        match (count as u64, only_serves) {
            (0, _) => {}
            (count, true) => timeline.writer.count(UNSEEN_WORK, count),
            (count, false) => timeline.writer.count("threads that were not traced", count),
        }
    }

    fn call(&mut self, thread: u32, site: u32, call: Call) -> Result<(), Error> {
        let (role, idle) = (self.threads.call(thread, &call), call.is_empty_poll());
        let writer = &mut self.timeline.writer;
        if call.verb == verb::FLUSH {
            writer.count(TRACER_TIME, (call.end - call.start).0.max(0) as u64 / 1000);
        }
        match role {
            Role::Leading => {}
            Role::Reclaiming => self.timeline.rewind(call.start),
            _ if idle => {
                writer.count("empty polls of helper threads, left out", 1);
                return Ok(());
            }
            Role::Background => {
                writer.count("not modelled: waits of background threads", 1);
                self.timeline.expect_threads();
                self.deferred.push((site, Call { parts: &[], ..call }, call.parts.to_vec()));
                let waits = self.polling_since.is_some() && self.deferred.len() < MAX_DEFERRED;
                return if waits { Ok(()) } else { self.end_polling() };
            }
            _ => {
                writer.count("not modelled: calls on helper threads", 1);
                self.timeline.expect_threads();
            }
        }
        // So that the run's start is still held when deferred calls are put before it.
        let goes_on = idle && self.polling_since.is_some() && self.timeline.has_threads();
        if goes_on && self.timeline.extend_poll(call.start, call.end) {
            return Ok(());
        }
        if !matches!(call.verb, verb::TEST | verb::PROBE) {
            self.end_polling()?;
        }
        self.calls.add(&mut self.timeline, self.sites.get(site).ok_or(Error::Damaged)?, &call)?;
        if idle {
            self.polling_since.get_or_insert(call.start);
            return Ok(());
        }
        self.end_polling()
    }

    /// Puts the deferred calls' messages before the run of polls.
    #[inline]
    fn end_polling(&mut self) -> Result<(), Error> {
        let since = self.polling_since.take();
        if self.deferred.is_empty() { Ok(()) } else { self.add_deferred(since) }
    }

    #[cold]
    fn add_deferred(&mut self, since: Option<Nanos>) -> Result<(), Error> {
        for (site, call, parts) in self.deferred.drain(..) {
            let site = self.sites.get(site).ok_or(Error::Damaged)?;
            let call = Call { parts: &parts, ..call };
            self.calls.add_in_background(&mut self.timeline, site, &call, since)?;
        }
        Ok(())
    }

    pub fn take(&mut self, record: &Record) -> Result<(), Error> {
        if !matches!(
            record.kind,
            record::CALL | record::SITE | record::USAGE | record::BEGUN | record::JOINED
        ) {
            self.end_polling()?;
        }
        let Self { timeline, calls, sites, threads, watch, ended, .. } = self;
        match (record.kind, record.words) {
            (record::CALL, &[how, start, end, handle, ref parts @ ..]) => {
                let (verb, mode, parts) = (how as u8, (how >> 8) as u8, parts.as_chunks().0);
                let call = Call { verb, mode, start: time(start), end: time(end), handle, parts };
                self.call((how >> 32) as u32, record.aux, call)?;
            }
            (record::SITE, &[offset, ref names @ ..]) => {
                let names = text(names);
                let (call, file) = names.split_once('\n').ok_or(Error::Damaged)?;
                sites.add(call, file, offset, &mut timeline.writer);
            }
            (record::COMM, &[handle, parent, tag, ref ranks @ ..]) => {
                let groups = ranks.split_at_checked(record.aux as usize).ok_or(Error::Damaged)?;
                calls.communicators.create(handle, parent, tag, groups.0, groups.1);
            }
            (record::USAGE, &[at, ref usage @ ..]) => {
                let usage = Usage::from(<[u64; 9]>::try_from(usage).or(Err(Error::Damaged))?);
                threads.note_usage(record.aux, usage);
                if record.aux == threads.leader {
                    // The agent watches only the main thread, but a stop is the whole process's.
                    let main = record.aux == threads.main;
                    let spells =
                        watch.spells.iter().filter(|it| main || it.state == OffCpu::Stopped);
                    timeline.lose(Lost::new(time(at), usage, spells).explained_by(watch));
                }
                watch.spells.retain(|spell| record.aux != threads.leader || spell.last > time(at));
            }
            (record::WORLD, &[handle, ref ranks @ ..]) => {
                if !ranks.is_sorted() {
                    timeline.writer.count(REORDERED_WORLD, 1);
                }
                calls.communicators.replace_world(handle, ranks)
            }
            (record::COMM_FREE, &[handle]) => calls.communicators.free(handle),
            (record::COMM_RENAME, &[old, new]) => calls.communicators.rename(old, new),
            (record::BEGUN, &[start]) => timeline.begin_call(time(start)),
            (record::MARK, &[at, number, ref name @ ..]) => {
                timeline.compute_until(time(at))?;
                if matches!(record.aux, mark::NEXT_STEP | mark::STEP) {
                    threads.begin_step(time(at));
                }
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
                timeline.writer.count(KEPT_RANKS, 1);
                *ended = true;
            }
            (record::END, &[at]) => {
                let site = sites.add("MPI_Finalize", "", 0, &mut timeline.writer);
                timeline.call(Op::Other, site, time(at), time(at))?;
                *ended = true;
            }
            (record::HELLO | record::JOINED, _) => {}
            _ => return Err(Error::Damaged),
        }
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
                (prop_oneof![4 => Just(record::CALL), 1 => 0u8..12], 0u32..2, prop::collection::vec(word(), 0..14)),
                0..60,
            ),
        ) {
            let trace = MemoryTrace::default();
            let hello = Hello { rank: RankId(1), ranks: 3, start: Nanos(0), world: 0, own: 1, process: 0, main_thread: 0, mpi: String::new() };
            let mut rank = Rank::new(&hello, "host", &trace);
            rank.sites.add("MPI_Send", "", 0, &mut rank.timeline.writer);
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

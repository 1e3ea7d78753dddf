//! Holds the short way equal to the plain one, on random programs that mostly repeat.

use fastrand::Rng;
use ripplecast_trace::{ChunkBody, MemoryTrace, Nanos, PartKind, RankId, RankReport};
use rustc_hash::FxHashMap;

use super::Repeats;
use crate::races::first_of_three;
use crate::rank::records;
use crate::wire::{ANY, Usage, mark, mode, part, record, verb};

/// The handle of every request that is complete at once.
const SHARED: u64 = 99;
const SPLIT: u64 = 7;
const SITES: u32 = 4;

type Raw = (u8, u64, i32, i32, u64);

/// Stands for a program and its MPI. Whatever is drawn from `luck` differs from turn to turn.
struct Program {
    words: Vec<u64>,
    luck: Rng,
    /// One call in so many has some accident.
    calm: u32,
    now_ns: u64,
    thread: u64,
    free_handles: Vec<u64>,
    /// Receives that stay open over many phases.
    lasting: Vec<u64>,
    persistent: [u64; 3],
}

impl Program {
    fn write(&mut self, kind: u8, aux: u32, words: &[u64]) {
        self.words.push(u64::from(aux) << 32 | (words.len() as u64) << 8 | u64::from(kind));
        self.words.extend(words);
    }

    fn is_unlucky(&mut self) -> bool {
        self.luck.u32(..self.calm) == 0
    }

    fn later(&mut self) -> u64 {
        let rare = [0, 0, 300_000, 600_000, 5_000_000_000][self.luck.usize(..5)];
        self.now_ns += if self.is_unlucky() { rare } else { self.luck.u64(1..3000) };
        self.now_ns
    }

    fn mark(&mut self, level: u32, name: u8) {
        let at_ns = self.later();
        self.write(record::MARK, level, &[at_ns, 0, name.into()]);
    }

    fn call(&mut self, site: u32, [verb, mode]: [u8; 2], handle: u64, parts: &[Raw]) {
        while self.is_unlucky() {
            let idle = [verb::TEST, verb::PROBE, verb::FLUSH][self.luck.usize(..3)];
            self.call(site, [idle, mode::BLOCKING], 0, &[]);
        }
        let (start_ns, end_ns, stack) = (self.later(), self.later(), u64::from(self.is_unlucky()));
        if self.is_unlucky() || end_ns - start_ns > 1_000_000 {
            let usage = Usage { wall_ns: 4_000_000, preemptions: 1, ..Usage::default() };
            self.write(record::USAGE, 0, &[&[end_ns][..], &usage.words()].concat());
        }
        let how = self.thread << 32 | stack << 16 | u64::from(mode) << 8 | u64::from(verb);
        let parts = parts.iter().flat_map(|&(kind, handle, peer, tag, bytes)| {
            [
                bytes << 8 | u64::from(kind),
                u64::from(tag as u32) << 32 | u64::from(peer as u32),
                handle,
            ]
        });
        let words = Vec::from_iter([how, start_ns, end_ns, handle].into_iter().chain(parts));
        self.write(record::CALL, site, &words);
    }

    fn new_handle(&mut self) -> u64 {
        let latest = self.free_handles.len() - 1;
        self.free_handles.swap_remove(latest - self.luck.usize(..3))
    }

    /// A status of `None` is a send's, which may hold anything.
    fn done(&mut self, handle: u64, status: Option<(i32, i32, u64)>) -> Raw {
        let (peer, tag, bytes) = status.unwrap_or((self.luck.i32(..), self.luck.i32(..), 3));
        let is_cancelled = status.is_none() && self.luck.bool();
        (if is_cancelled { part::DONE_CANCELLED } else { part::DONE }, handle, peer, tag, bytes)
    }

    fn halo(&mut self, code: &mut Rng, comm: u64) {
        let mut open = Vec::new();
        let varies = code.bool();
        let most = if code.u32(..30) == 0 { 600 } else { 7 };
        for _ in 0..code.u32(1..most) {
            let (site, peer, tag) = (code.u32(..SITES), code.i32(0..2), code.i32(0..2));
            let (tag, more) =
                if varies { (self.luck.i32(0..99), self.luck.u64(..9)) } else { (tag, 0) };
            let receives = code.bool();
            let handle = if !receives && self.luck.bool() { SHARED } else { self.new_handle() };
            let asked = if receives && code.bool() { ANY } else { peer };
            let [verb, kind] = match receives {
                true => [verb::RECV, part::RECV],
                false if code.u32(..5) == 0 => [verb::COLLECTIVE, part::ALLREDUCE],
                false => [verb::SEND, part::SEND],
            };
            let parts =
                [(kind, comm, asked, if receives && code.bool() { ANY } else { tag }, 64 + more)];
            self.call(
                site,
                [verb, mode::IMMEDIATE],
                handle,
                &parts[usize::from(code.u32(..9) == 0)..],
            );
            let bytes = if self.is_unlucky() { 1 } else { 8 + more };
            open.push((handle, receives.then_some((peer, tag, bytes))));
        }
        match code.u32(..8) {
            0 => self.call(1, [verb::COLLECTIVE, 0], 0, &[(part::BARRIER, comm, ANY, 0, 0)]),
            1 => [mark::ENTER, mark::LEAVE].into_iter().for_each(|level| self.mark(level, b'w')),
            2 => self.mark(mark::NEXT_STEP, 0),
            3 => code.shuffle(&mut open),
            4 => self.luck.shuffle(&mut open),
            _ => {}
        }
        for some in open.chunks(code.usize(1..9)) {
            let parts =
                Vec::from_iter(some.iter().map(|&(handle, status)| self.done(handle, status)));
            self.call(code.u32(..SITES), [code.u8(verb::WAIT..=verb::TEST), 0], 0, &parts);
            self.free_handles.extend(some.iter().map(|it| it.0).filter(|&it| it != SHARED));
        }
    }

    fn set_up(&mut self, which: usize) {
        let (verb, kind) =
            [(verb::RECV, part::RECV), (verb::SEND, part::SEND), (verb::COLLECTIVE, part::BARRIER)]
                [which];
        let own = (kind, 0, self.luck.i32(0..3), 5, 16);
        self.call(0, [verb, mode::PERSISTENT], self.persistent[which], &[own]);
    }

    fn split(&mut self) {
        let mut members = [0, 1, 2];
        self.luck.shuffle(&mut members);
        self.write(record::COMM, 3, &[[SPLIT, 0, 0], members].concat());
    }

    /// The same `seed` makes the same calls.
    fn phase(&mut self, seed: u64) {
        let code = &mut Rng::with_seed(seed);
        let (site, comm) = (code.u32(..SITES), if code.bool() { 0 } else { SPLIT });
        let varied = self.luck.u8(..=code.u8(..2) * 200);
        let message = |kind| (kind, comm, 1, varied.into(), varied.into());
        match code.u32(..14) {
            0 => self.call(site, [verb::COLLECTIVE, 0], 0, &[message(part::BCAST)]),
            1 => self.call(site, [verb::SENDRECV, 0], 0, &[part::SEND, part::RECV].map(message)),
            2 => self.call(site, [verb::PROBE, 0], 0, &[message(part::PROBE)]),
            3 => self.call(site, [verb::UNMODELLED, 0], 0, &[]),
            4 => self.mark(mark::NEXT_STEP, 0),
            5 => {
                let name = self.luck.u8(b'a'..b'c');
                self.mark(mark::ENTER, name);
                self.halo(code, comm);
                self.mark(mark::LEAVE, 0);
            }
            6 => {
                let from = (part::NEIGHBOUR_RECV, comm, code.i32(0..3), 0, 8);
                self.call(site, [verb::SENDRECV, 0], 0, &[message(part::NEIGHBOUR_SEND), from]);
            }
            7 | 8 => {
                let handles = self.persistent;
                self.call(
                    site,
                    [verb::START, 0],
                    0,
                    &handles.map(|it| (part::START, it, ANY, ANY, 0)),
                );
                let bytes = if self.is_unlucky() { 4 } else { 16 };
                let parts =
                    handles.map(|it| self.done(it, (it == handles[0]).then_some((1, 5, bytes))));
                self.call(site, [verb::WAIT, 0], 0, &parts);
            }
            _ => self.halo(code, comm),
        }
    }

    /// Something that changes what later phases come to.
    fn upset(&mut self) {
        let (which, request) = (self.luck.usize(..3), |kind, handle| (kind, handle, ANY, ANY, 0));
        match (self.luck.u32(..8), self.lasting.last().copied()) {
            (0, _) => self.split(),
            (1, _) => self.write(record::COMM_FREE, 0, &[SPLIT]),
            (2, _) => {
                self.call(0, [verb::LOCAL, 0], 0, &[request(part::FREE, self.persistent[which])]);
                self.set_up(which);
            }
            (3, _) => {
                let (old, new) = (self.persistent[1], self.new_handle());
                self.persistent[1] = new;
                self.free_handles.push(old);
                let parts = [(part::REPLACED, new, ANY, ANY, old), request(part::START, new)];
                self.call(0, [verb::START, 0], 0, &parts);
                self.call(0, [verb::WAIT, 0], 0, &[request(part::DONE, new)]);
            }
            (4.., Some(handle)) => {
                let ends: [(_, &[Raw]); 3] = [
                    (verb::WAIT, &[(part::DONE, handle, 2, 9, 1)]),
                    (verb::LOCAL, &[request(part::FREE, handle)]),
                    (
                        verb::LOCAL,
                        &[part::CANCEL, part::DONE_CANCELLED].map(|it| request(it, handle)),
                    ),
                ];
                self.call(0, [ends[which].0, 0], 0, ends[which].1);
                self.free_handles.extend(self.lasting.pop().filter(|&handle| handle != SHARED));
            }
            (4, None) => {
                self.call(0, [verb::SEND, mode::IMMEDIATE], SHARED, &[(part::SEND, 0, 2, 9, 8)]);
                self.lasting.push(SHARED);
            }
            _ => {
                let (handle, peer) = (self.new_handle(), [ANY, 2, 2][which]);
                self.call(0, [verb::RECV, mode::IMMEDIATE], handle, &[(part::RECV, 0, peer, 9, 8)]);
                self.lasting.push(handle);
            }
        }
    }

    /// A second thread comes at the end, after so many `last_sends` with no poll among them.
    fn words(seed: u64, last_sends: usize) -> Vec<u64> {
        let mut luck = Rng::with_seed(seed);
        let (calm, phases) = ([12, 300, 5000][luck.usize(..3)], luck.u64(1..12));
        let (words, lasting, free_handles) = (Vec::new(), Vec::new(), Vec::from_iter(100..900));
        let mut program = Self {
            words,
            luck,
            calm,
            now_ns: 0,
            thread: 0,
            free_handles,
            lasting,
            persistent: [90, 91, 92],
        };
        (1..SITES)
            .for_each(|site| program.write(record::SITE, site, &[0, 0x0a41 + u64::from(site)]));
        program.write(record::STACK, 0, &[u64::from_le_bytes(*b"1\tf\tx.py")]);
        if program.luck.bool() {
            program.write(record::CONCURRENT, 0, &[]);
        }
        program.split();
        (0..3).for_each(|which| program.set_up(which));
        let mut seeds = (0..phases).map(|phase| seed << 8 | phase).cycle();
        while let Some(phase) = seeds.next().filter(|_| program.words.len() < 100_000) {
            program.phase(phase);
            if program.luck.u32(..calm.min(400)) == 0 {
                program.upset();
            }
        }
        program.calm = u32::MAX;
        (0..last_sends).for_each(|_| program.call(0, [verb::SEND, 0], 0, &[]));
        program.thread = 1;
        program.call(0, [verb::SEND, 0], 0, &[]);
        for phase in seeds.take(20) {
            program.thread = program.luck.u64(..2);
            program.phase(phase);
        }
        program.words
    }
}

/// All that comes of some words, and how many calls were repeats. They are taken in random pieces.
fn outcome(
    words: &[u64],
    seed: u64,
    is_plain: bool,
) -> ((Vec<ChunkBody>, impl PartialEq + use<>), [usize; 3]) {
    let (trace, mut repeats, mut rng) =
        (MemoryTrace::default(), Repeats::default(), Rng::with_seed(seed));
    let (mut rank, mut reports) = (first_of_three(&trace), Vec::<(RankReport, _, _)>::new());
    let (mut used, mut written) = (0, 0);
    while used < words.len() {
        written = words.len().min(written + rng.usize(1..3000));
        let more_follow = written < words.len() && rng.bool();
        used += match is_plain {
            true => repeats.take_plainly(&words[used..written], &mut rank).unwrap(),
            false => repeats.take(&words[used..written], more_follow, &mut rank).unwrap(),
        };
        if !more_follow {
            let waits = [part::NEIGHBOUR_RECV.into(), 0, 0];
            let comms = &rank.calls.communicators;
            let needs = rank.whereabouts.posts.pending(&[(&waits).into()], false, comms).needs;
            let stays = rank.whereabouts.longest_at.clone();
            reports.push((
                rank.report(&[], rank.timeline.line.now() + Nanos(5), true),
                needs,
                stays,
            ));
            if rng.u32(..40) == 0 {
                rank.timeline.save(Nanos(i64::MAX)).unwrap();
            }
        }
    }
    rank.count_calls();
    rank.timeline.finish().unwrap();
    // Notes that are of no event go with whichever chunk is open, and the plain path writes later.
    let (mut counters, mut regions) = (FxHashMap::<_, u64>::default(), Vec::new());
    let bodies = Vec::from_iter(trace.chunks(RankId(0)).iter().filter_map(|chunk| {
        let mut body = ChunkBody::decode(&chunk.bytes).unwrap();
        body.notes
            .counters
            .drain(..)
            .for_each(|(name, it)| *counters.entry(name).or_default() += it);
        regions.append(&mut body.notes.regions);
        Some(body).filter(|body| !body.shape.is_empty())
    }));
    ((bodies, (counters, regions, reports)), repeats.repeated_calls)
}

#[test]
fn repeats_give_the_chunks_and_reports_of_the_plain_path() {
    let (mut calls, mut repeated) = (0, [0; 3]);
    for seed in 0..std::env::var("RIPPLECAST_SEEDS").map_or(120, |it| it.parse().unwrap()) {
        let words = Program::words(seed, 513);
        let [plain, short] = [true, false].map(|is_plain| outcome(&words, seed, is_plain));
        assert!(plain.0 == short.0, "seed {seed}");
        calls += records(&words).filter(|record| record.kind == record::CALL).count();
        repeated.iter_mut().zip(short.1).for_each(|(sum, own)| *sum += own);
    }
    assert!(repeated.iter().all(|own| 20 * own > calls), "only {repeated:?} of {calls}");
}

/// A second thread merges the empty polls that are still held, and the plain path holds more of them.
#[test]
fn a_thread_that_comes_among_polls_leaves_all_other_calls_alike() {
    let calls = |bodies: &[ChunkBody]| {
        let events = bodies.iter().flat_map(ChunkBody::events);
        let moves =
            events.filter(|it| it.parts.iter().any(|it| !matches!(it.kind, PartKind::OffCpu(_))));
        Vec::from_iter(
            moves.map(|it| (it.op, it.region, it.parts.to_vec(), it.step, it.start, it.end)),
        )
    };
    let end = |bodies: &[ChunkBody]| bodies.last()?.events().last().map(|event| event.end);
    for seed in 0..30 {
        let words = Program::words(seed, 0);
        let [plain, short] = [true, false].map(|is_plain| outcome(&words, seed, is_plain).0.0);
        assert!(calls(&plain) == calls(&short), "seed {seed}");
        assert_eq!(end(&plain), end(&short), "seed {seed}");
    }
}

#[test]
fn damaged_words_give_an_error_or_chunks_that_decode() {
    for seed in 0..200 {
        let (mut words, mut rng) = (Program::words(seed, 0), Rng::with_seed(seed));
        words.truncate(10_000);
        (0..8).for_each(|_| words[rng.usize(..10_000)] ^= 1 << rng.u32(..64));
        let trace = MemoryTrace::default();
        let mut rank = first_of_three(&trace);
        let taken = Repeats::default().take(&words, false, &mut rank);
        assert!(
            matches!(taken, Ok(_) | Err(crate::rank::Error::Damaged)),
            "seed {seed}: {taken:?}"
        );
        rank.timeline.finish().unwrap();
        assert!(
            trace.chunks(RankId(0)).iter().all(|chunk| ChunkBody::decode(&chunk.bytes).is_ok())
        );
    }
}

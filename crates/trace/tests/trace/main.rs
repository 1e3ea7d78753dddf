//! Chunks give back what was written, and bad bytes give an error.

mod mpi;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use ripplecast_trace::{
    ChunkBody, ChunkHash, ClockSample, Collective, CommId, DecodeError, Event, MAX_CHUNK_EVENTS,
    MAX_TIME, MemoryTrace, Nanos, Op, Part, PartKind, RankHasher, RankId, RankWriter, RegionKey,
    Shape, Step, TracePart, WriteError,
};

const RANK: RankId = RankId(3);

fn seeded(cases: u32) -> ProptestConfig {
    let rng_seed = RngSeed::Fixed(1);
    ProptestConfig { cases, rng_seed, failure_persistence: None, ..ProptestConfig::default() }
}

/// Numbers of every size, small ones as often as large ones.
fn any_size() -> impl Strategy<Value = u64> {
    (any::<u64>(), 0..=64u32).prop_map(|(bits, shift)| bits.checked_shr(shift).unwrap_or(0))
}

fn shape() -> impl Strategy<Value = Shape> {
    let kinds = [PartKind::Send, PartKind::Matched, PartKind::Collective(Collective::Scan)];
    let fields =
        (0..3usize, any::<u32>(), any::<i32>(), any_size(), any_size(), any::<Option<u64>>());
    let part = fields.prop_map(move |(kind, peer, tag, comm, bytes, request)| Part {
        kind: kinds[kind],
        peer: RankId(peer),
        tag,
        comm: CommId(comm),
        bytes,
        request,
    });
    let ops = [Op::Compute, Op::Wait, Op::Icollective(Collective::Bcast), Op::Other];
    (0..4usize, any_size(), vec(part, 0..3)).prop_map(move |(op, region, parts)| Shape {
        op: ops[op],
        region: RegionKey(region),
        parts: parts.into(),
    })
}

fn body(most: usize) -> impl Strategy<Value = ChunkBody> {
    let rows = vec((any::<u32>(), 0..8u32, any_size(), any_size()), 0..most);
    (vec(shape(), 1..most), rows, 0..40u32, any::<bool>(), any::<bool>()).prop_map(
        |(shapes, rows, shift, has_gaps, starts_early)| {
            let mut body = ChunkBody { shapes, ..ChunkBody::default() };
            let mut now_ns = if starts_early { -MAX_TIME.0 } else { 0 };
            let mut pass = |ns: u64| {
                now_ns = now_ns.saturating_add_unsigned(ns >> shift).min(MAX_TIME.0);
                Nanos(now_ns)
            };
            for (shape, step, gap_ns, length_ns) in rows {
                body.shape.push(shape % body.shapes.len() as u32);
                body.step.push(if step == 0 { Step::NONE } else { Step(step / 7) });
                body.start.push(pass(if has_gaps { gap_ns } else { 0 }));
                body.end.push(pass(length_ns));
            }
            body
        },
    )
}

fn check_if_accepted(bytes: &[u8]) {
    let Ok(body) = ChunkBody::decode(bytes) else { return };
    assert!(body.len() <= MAX_CHUNK_EVENTS);
    assert_eq!([body.step.len(), body.start.len(), body.end.len()], [body.len(); 3]);
    let times = body.events().flat_map(|event| [event.start, event.end]);
    assert!([Nanos(-MAX_TIME.0)].into_iter().chain(times).chain([MAX_TIME]).is_sorted());
}

/// Changes a chunk's outline under its compression, which would otherwise catch most damage.
fn with_outline(chunk: &[u8], change: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let ((version, [plain, packed, gaps]), rest) =
        postcard::take_from_bytes::<(u8, [usize; 3])>(chunk).unwrap();
    let mut outline = zstd::bulk::decompress(&rest[..packed], plain).unwrap();
    change(&mut outline);
    let repacked = zstd::bulk::compress(&outline, 1).unwrap();
    let head = postcard::to_stdvec(&(version, [outline.len(), repacked.len(), gaps])).unwrap();
    [&head, &repacked, &rest[packed..]].concat()
}

proptest! {
    #![proptest_config(seeded(150))]

    #[test]
    fn a_chunk_gives_back_its_events_and_then_its_bytes(body in body(900)) {
        let bytes = body.encode();
        let mut decoded = body.clone();
        decoded.decode_from(&bytes).unwrap();
        prop_assert!(decoded.events().eq(body.events()));
        prop_assert_eq!(decoded.encode(), bytes);
    }
}

proptest! {
    #![proptest_config(seeded(5_000))]

    #[test]
    fn bad_bytes_give_an_error_or_a_sound_chunk(
        body in body(12),
        edits in vec((any::<usize>(), any::<u8>(), 1..10usize), 1..4),
        noise in vec(any::<u8>(), 0..100),
    ) {
        let edit = |bytes: &mut Vec<u8>| for &(place, byte, count) in &edits {
            let place = place % bytes.len();
            bytes.splice(place..=place, vec![byte; if count > 5 { count } else { 1 }]);
        };
        let mut bytes = body.encode().to_vec();
        check_if_accepted(&with_outline(&bytes, edit));
        prop_assert!(ChunkBody::decode(&bytes[..edits[0].0 % bytes.len()]).is_err());
        prop_assert!(ChunkBody::decode(&[&bytes[..], &[0]].concat()).is_err());
        check_if_accepted(&[&bytes[..1], &noise].concat());
        edit(&mut bytes);
        check_if_accepted(&bytes);
    }
}

/// Events whose shapes differ in every field, with so many parts each.
fn irregular(events: u64, parts: u64) -> ChunkBody {
    let mut body = ChunkBody::default();
    for n in 0..events {
        let part = |at: u64| Part {
            peer: if n % 7 == 0 { RankId::NONE } else { RankId((n * 977) as u32) },
            tag: [i32::MIN, -1, n as i32, i32::MAX][n as usize % 4],
            comm: CommId(n % 3),
            bytes: u64::MAX >> (n % 64),
            request: (n % 5 > 0).then_some(at.wrapping_sub(n << (n % 64))),
            ..Part::new(PartKind::Send)
        };
        let (op, parts) = (Op::Start, (0..parts).map(part).collect());
        body.shapes.push(Shape { op, region: RegionKey(n / 2), parts });
        for shape in [n, n / 3] {
            let now_ns = 100 * body.len() as i64;
            body.shape.push(shape as u32);
            body.step.push(Step(n as u32 / 100));
            body.start.push(Nanos(now_ns + n as i64 % 9));
            body.end.push(Nanos(now_ns + 10 + n as i64 % 89));
        }
    }
    body
}

#[test]
fn many_shapes_are_columns_unless_their_parts_are_too_many_for_that() {
    let mut decoded = ChunkBody::default();
    for (shapes, parts, version) in [(256, 1, 2), (300, 2, 3), (300, 300, 2), (257, 1, 3)] {
        let body = irregular(shapes, parts);
        let bytes = body.encode();
        decoded.decode_from(&bytes).unwrap();
        assert_eq!((bytes[0], &decoded.shapes), (version, &body.shapes));
        assert!(decoded.events().eq(body.events()));
    }
}

#[test]
fn damaged_columns_give_an_error_or_a_sound_chunk() {
    let (good, mut size) = (irregular(260, 1).encode(), 0);
    with_outline(&good, |outline| size = outline.len());
    for place in 0..size {
        let byte = [0, 1, 9, 0x80, 0xff][place % 5];
        check_if_accepted(&with_outline(&good, |outline| outline[place] = byte));
    }
    for length in (0..size).step_by(7) {
        assert!(ChunkBody::decode(&with_outline(&good, |it| it.truncate(length))).is_err());
    }
}

fn event(parts: &[Part], start_ns: i64, end_ns: i64) -> Event<'_> {
    let (start, end) = (Nanos(start_ns), Nanos(end_ns));
    Event { op: Op::Wait, region: RegionKey::NONE, parts, step: Step(0), start, end }
}

#[test]
fn a_writer_splits_a_rank_into_chunks_and_declares_them() {
    let (trace, mut writer) = (MemoryTrace::default(), RankWriter::new(RANK, "n7"));
    // Shapes that repeat, then shapes that never do and so fill a chunk early.
    let parts: Vec<Vec<Part>> = (0..30_000)
        .map(|n| if n < 20_000 { vec![Part::complete(n % 5)] } else { vec![Part::complete(n); 9] })
        .collect();
    let events = || (0..).zip(&parts).map(|(n, parts)| event(parts, n * 100, n * 100 + n % 97));
    writer.region("step/halo");
    events().for_each(|event| writer.push(event, &trace).unwrap());
    let sample = ClockSample { local: Nanos(5), offset: Nanos(-2) };
    writer.flush(&trace).unwrap();
    writer.region("step/halo");
    writer.clock_sample(sample);
    writer.count("skipped", 2);
    writer.count("skipped", 3);
    writer.finish(&trace).unwrap();

    let (mut hasher, mut bodies, mut count) = (RankHasher::default(), Vec::new(), 0);
    for chunk in trace.chunks(RANK) {
        let body = ChunkBody::decode(&chunk.bytes).unwrap();
        assert_eq!(body.first_event, count);
        hasher.push(ChunkHash::of(&chunk.bytes));
        count += body.len() as u64;
        bodies.push(body);
    }
    assert!(bodies.iter().flat_map(ChunkBody::events).eq(events()));
    let declared = trace.declarations()[0];
    assert_eq!((declared.chunks as usize, declared.events), (bodies.len(), 30_000));
    assert_eq!(declared.hash, hasher.hash());
    let (first, last) = (&bodies[0].notes, &bodies.last().unwrap().notes);
    assert_eq!(
        (first.host.as_deref(), &first.regions[..]),
        (Some("n7"), &["step/halo".into()][..])
    );
    assert_eq!((last.regions.len(), &last.clock[..]), (0, &[sample][..]));
    assert_eq!(last.counters, [("skipped".into(), 5)]);
}

#[test]
fn a_writer_refuses_what_a_reader_would() {
    let (trace, mut writer) = (MemoryTrace::default(), RankWriter::new(RANK, "n"));
    let mut push = |parts, start_ns, end_ns| writer.push(event(parts, start_ns, end_ns), &trace);
    assert!(matches!(push(&[], i64::MIN, 0), Err(WriteError::Range { .. })));
    push(&[], 0, 10).unwrap();
    assert!(matches!(push(&[], 9, 12), Err(WriteError::Order { .. })));
    assert!(matches!(push(&[], 12, 11), Err(WriteError::Order { .. })));
    assert!(matches!(push(&[], 12, i64::MAX), Err(WriteError::Range { .. })));
    let many: Vec<Part> = (0..500_000).map(Part::complete).collect();
    push(&many[..200_000], 12, 13).unwrap();
    assert!(push(&many, 13, 14).unwrap_err().to_string().contains("the limit is"));
}

#[test]
fn another_version_and_an_oversized_outline_are_named() {
    assert!(matches!(ChunkBody::decode(&[99, 0]), Err(DecodeError::Version(99))));
    let bomb = with_outline(&ChunkBody::default().encode(), |outline| outline.resize(5 << 20, 0));
    assert!(ChunkBody::decode(&bomb).unwrap_err().to_string().contains("too large"));
}

#[test]
fn a_report_comes_back_with_either_layout_and_with_no_events() {
    use ripplecast_trace::RankReport;
    for events in [0, 3, 300] {
        let (trace, mut writer) = (MemoryTrace::default(), RankWriter::new(RankId(0), "host"));
        for at in 0..events {
            let (parts, start) = (&[Part::complete(at)], Nanos(at as i64));
            let (op, region, step) = (Op::Wait, RegionKey::NONE, Step(1));
            writer.push(Event { op, region, parts, step, start, end: start }, &trace).unwrap();
        }
        let report = RankReport { call: "MPI_Recv".into(), ..RankReport::new(Nanos(7)) };
        writer.report(report.clone());
        writer.finish(&trace).unwrap();
        let bytes = &trace.chunks(RankId(0))[0].bytes;
        let body = ChunkBody::decode(bytes).unwrap();
        assert_eq!((bytes[0], body.len() as u64), (4, events));
        assert_eq!((body.notes.report.as_deref(), &body.encode()), (Some(&report), bytes));
    }
}

#[test]
fn parts_hold_every_rank_once() {
    for (ranks, first) in [(10, 0), (10, 1), (2, 0), (65_536, 1)] {
        let part = |index| format!("{index}/7").parse::<TracePart>().unwrap().ranks(ranks);
        let mut all: Vec<u32> = (first..first + 7).flat_map(part).collect();
        all.sort_unstable();
        assert!(all.into_iter().eq(0..ranks));
    }
    for bad in ["8/7", "0/0", "3", "-1/2", "a/b"] {
        assert!(bad.parse::<TracePart>().is_err(), "{bad}");
    }
}

/// Every op and part that release 0.1 knew, in the order of their enums.
fn released_shapes() -> Vec<Shape> {
    use Collective::*;
    use PartKind::{Cancelled, Complete, Freed, Matched};
    let collectives =
        [Barrier, Bcast, Reduce, Allreduce, Gather, Scatter, Allgather, Alltoall, Scan];
    let messages = [Op::Compute, Op::Send, Op::Ssend, Op::Isend, Op::Issend, Op::Recv, Op::Irecv];
    let others = [Op::Sendrecv, Op::Start, Op::Wait, Op::Test, Op::Probe, Op::Flush, Op::Other];
    let ops = [&messages[..], &others, &collectives.map(Op::Collective), &[Op::Icollective(Scan)]];
    let opening = [PartKind::Send, PartKind::SyncSend, PartKind::Recv, PartKind::Probe];
    let kinds = [&opening[..], &[PartKind::Collective(Scan), Complete, Matched, Cancelled, Freed]];
    let parts = kinds.concat().into_iter().cycle().map(|kind| [Part::new(kind)].into());
    let shape = |(op, parts)| Shape { op, region: RegionKey::NONE, parts };
    ops.concat().into_iter().zip(parts).map(shape).collect()
}

#[test]
fn a_chunk_that_the_first_release_wrote_still_means_the_same() {
    let bytes = include_bytes!("released.chunk");
    let body = ChunkBody::decode(bytes).unwrap();
    assert_eq!(body.shapes, released_shapes());
    assert_eq!(body.encode(), &bytes[..]);
}

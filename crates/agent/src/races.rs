//! Threads that race for one tag, held up at random at every point of their calls.
//!
//! Each source sends its next message only once the last has been received. So a rank's receives
//! have to end in the order of their posts, or one would wait for a reply to itself.

use std::collections::{BTreeMap, VecDeque};

use ripplecast_trace::{ChunkBody, MemoryTrace, Nanos, PartKind, RankId};

use crate::rank::{Hello, Rank, Record};
use crate::wire::{ANY, mode, part, record, verb};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    Blocking,
    Request,
    /// For any source, though there may be only one.
    Wildcard,
    Probe,
}

#[derive(Default)]
struct Thread {
    /// How far it is in its turn.
    stage: u32,
    times: [u64; 2],
    source: Option<i32>,
    asleep_until: u64,
}

pub fn first_of_three(trace: &MemoryTrace) -> Rank<'_> {
    let (rank, start, mpi) = (RankId(0), Nanos(0), String::new());
    let hello = Hello { rank, ranks: 3, start, world: 0, own: 1, process: 0, main_thread: 0, mpi };
    let mut rank = Rank::new(&hello, "host", trace);
    let words = &[0, u64::from_le_bytes(*b"MPI_X\n\0\0")];
    rank.take(&Record { kind: record::SITE, aux: 0, words }).unwrap();
    rank
}

/// With `saves`, the agent now and then writes all but its last events.
fn race(seed: u64, ways: [Way; 3], sources: i32, saves: bool) -> MemoryTrace {
    let trace = MemoryTrace::default();
    let mut bytes = blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof();
    let mut below = |limit: usize| {
        let mut word = [0; 4];
        bytes.fill(&mut word);
        u32::from_le_bytes(word) as usize % limit
    };
    let mut rank = first_of_three(&trace);
    let (mut threads, mut posted) = (<[Thread; 3]>::default(), VecDeque::<usize>::new());
    let mut unsent = Vec::from_iter(1..=sources);
    for now in (10..30_000).step_by(10) {
        if saves && below(100) == 0 {
            rank.timeline.save(Nanos(now as i64 - 300)).unwrap();
        }
        let mut take = |kind, words: &[u64]| rank.take(&Record { kind, aux: 0, words }).unwrap();
        let id = below(3);
        let mut message = || (!unsent.is_empty()).then(|| unsent.swap_remove(below(unsent.len())));
        if let Some(&first) = posted.front()
            && let Some(source) = message()
        {
            (threads[first].source, _) = (Some(source), posted.pop_front());
        }
        let thread = &mut threads[id];
        if thread.asleep_until > now {
            continue;
        }
        let handle = 7 + id as u64;
        let mut call = |verb: u8, mode: u8, [start, end]: [u64; 2], kind: u8, peer: i32, of| {
            let how = (id as u64) << 32 | u64::from(mode) << 8 | u64::from(verb);
            take(record::CALL, &[how, start, end, handle, kind.into(), (peer as u32).into(), of]);
        };
        let (times, source) = (thread.times, thread.source.unwrap_or(0));
        let asked = if sources == 1 && ways[id] != Way::Wildcard { 1 } else { ANY };
        let way = if ways[id] == Way::Wildcard { Way::Request } else { ways[id] };
        match (way, thread.stage) {
            (_, 0) | (Way::Request, 5) | (Way::Probe, 7) => thread.times[0] = now,
            (Way::Probe, 1 | 2) => {}
            (_, 1) => take(record::BEGUN, &times[..1]),
            (_, 2) => posted.push_back(id),
            (Way::Probe, 3) => thread.source = message(),
            (Way::Request, 3 | 8) | (Way::Blocking | Way::Probe, 5) => thread.times[1] = now,
            (Way::Request, 4) => call(verb::RECV, mode::IMMEDIATE, times, part::RECV, asked, 0),
            (Way::Request, 9) => {
                call(verb::WAIT, mode::BLOCKING, times, part::DONE, source, handle)
            }
            (Way::Blocking, 6) => call(verb::RECV, mode::BLOCKING, times, part::RECV, source, 0),
            (Way::Probe, 6) => call(verb::PROBE, mode::MESSAGE, times, part::PROBE, source, 0),
            (Way::Probe, 8) => {
                call(verb::RECV, mode::BLOCKING, [times[0], now], part::PROBED_RECV, ANY, handle);
            }
            _ => {}
        }
        let waits = thread.stage == if way == Way::Request { 6 } else { 3 };
        thread.stage += u32::from(!waits || thread.source.is_some());
        if thread.stage == 10 {
            unsent.extend(std::mem::take(thread).source);
        }
        if below(12) == 0 {
            thread.asleep_until = now + below(1500) as u64;
        }
    }
    rank.timeline.finish().unwrap();
    trace
}

/// For each source, the places in the order of posts of its receives, as those end.
fn endings(trace: &MemoryTrace) -> BTreeMap<RankId, Vec<usize>> {
    let (mut open, mut ended, mut places) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new(), 0..);
    for chunk in trace.chunks(RankId(0)) {
        let body = ChunkBody::decode(&chunk.bytes).unwrap();
        for part in body.events().flat_map(|event| event.parts) {
            let (peer, place) = match (part.kind, part.request) {
                (PartKind::Recv, None) | (PartKind::MatchedProbe, _) => (part.peer, places.next()),
                (PartKind::Recv, Some(number)) => {
                    assert!(open.insert(number, (part.peer, places.next())).is_none());
                    continue;
                }
                (PartKind::MatchedRecv, Some(number)) => {
                    assert!(open.insert(number, (part.peer, None)).is_none());
                    continue;
                }
                (PartKind::Matched, Some(number)) => (part.peer, open.remove(&number).unwrap().1),
                (PartKind::Complete, Some(number)) => open.remove(&number).unwrap(),
                (PartKind::Cancelled, Some(number)) => {
                    open.remove(&number).unwrap();
                    continue;
                }
                _ => panic!("{part:?}"),
            };
            ended.entry(peer).or_default().extend(place);
        }
    }
    ended
}

#[test]
fn receives_that_race_end_in_the_order_of_their_posts() {
    use Way::*;
    let mixed =
        [[Blocking, Request, Blocking], [Request, Blocking, Request], [Blocking, Probe, Request]];
    assert_in_order([[Blocking; 3], [Request; 3], [Probe; 3]].into_iter().chain(mixed), false);
}

fn assert_in_order(all: impl IntoIterator<Item = [Way; 3]>, saves: bool) {
    for ways in all {
        for (seed, sources) in (0..300).flat_map(|seed| [(seed, 1), (seed, 2)]) {
            let endings = endings(&race(seed, ways, sources, saves));
            assert!(endings.values().map(Vec::len).sum::<usize>() > 10);
            let in_order = endings.values().all(|places| places.is_sorted());
            assert!(in_order, "{ways:?} from {sources} sources, with seed {seed}");
        }
    }
}

#[test]
fn so_do_blocking_receives_whose_starts_had_to_be_saved_first() {
    use Way::*;
    assert_in_order([[Blocking; 3], [Blocking, Probe, Blocking]], true);
}

#[test]
fn so_do_requests_whose_posts_had_to_be_saved_first() {
    use Way::*;
    let mixed =
        [[Blocking, Request, Blocking], [Request, Blocking, Request], [Blocking, Probe, Request]];
    assert_in_order([[Request; 3]].into_iter().chain(mixed), true);
}

#[test]
fn so_do_requests_that_ask_for_one_message_in_different_ways() {
    use Way::*;
    for saves in [false, true] {
        assert_in_order([[Request, Wildcard, Request], [Request, Wildcard, Blocking]], saves);
    }
}

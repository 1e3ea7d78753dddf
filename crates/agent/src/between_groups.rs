//! Tests of an uneven all-to-all between two groups that are too large for a real job.

use ripplecast_trace::{ChunkBody, Collective, MemoryTrace, Nanos, PartKind, RankId};

use crate::rank::{Hello, Rank, Record};
use crate::wire::{UNEVEN, max_peers_between_groups, part, record, verb};

/// What comes of the library's record for a rank that hears from 513 of the other group's 600,
/// and whether it is counted as one with too many peers to name.
fn parts_in_a_group_of(size: u32) -> (Vec<PartKind>, bool) {
    let (trace, rank, start, mpi) = (MemoryTrace::default(), RankId(0), Nanos(0), String::new());
    let ranks = size + 600;
    let hello = Hello { rank, ranks, start, world: 0, own: 1, process: 0, main_thread: 0, mpi };
    let mut rank = Rank::new(&hello, "host", &trace);
    let mut take = |kind, aux, words: &[u64]| rank.take(&Record { kind, aux, words }).unwrap();
    take(record::SITE, 0, &[0, u64::from_le_bytes(*b"MPI_X\n\0\0")]);
    take(record::COMM, size, &Vec::from_iter([7, 0, 0].into_iter().chain(0..ranks.into())));
    let part = |kind: u8, peer: u32, tag: i32| {
        [4 << 8 | u64::from(kind), (tag as u64) << 32 | u64::from(peer), 7]
    };
    let (mut call, peers) = (vec![verb::COLLECTIVE.into(), 10, 20, 0], 0..513);
    if peers.len() > max_peers_between_groups(size as usize) {
        call.extend(part(part::ALLTOALL, u32::MAX, UNEVEN));
    } else {
        call.extend(part(part::SPARSE_ALLTOALL, u32::MAX, 0));
        call.extend(peers.flat_map(|peer| part(part::FROM, peer, 0)));
    }
    take(record::CALL, 0, &call);
    rank.timeline.finish().unwrap();
    let body = ChunkBody::decode(&trace.chunks(RankId(0))[0].bytes).unwrap();
    let is_counted = body.notes.counters.iter().any(|(name, _)| name.contains("all-to-alls"));
    (body.events().flat_map(|event| event.parts).map(|part| part.kind).collect(), is_counted)
}

/// The graph takes the edges of a call that is so counted for possible, and not for certain.
#[test]
fn a_member_names_its_peers_or_says_that_it_cannot() {
    let named = [&[PartKind::SparseAlltoall][..], &[PartKind::From; 513]].concat();
    assert_eq!(parts_in_a_group_of(256), (named, false));
    assert_eq!(parts_in_a_group_of(257), (vec![PartKind::Collective(Collective::Alltoall)], true));
}

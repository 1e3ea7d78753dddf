//! What a library makes calls wait for: by what the trace shows, or by what it was measured to do.

use ripplecast_judge::{Machine, Scale, execute, generate};
use ripplecast_trace::{
    ChunkSink, Collective, CommId, MemoryTrace, Op, Part, PartKind, RankBuilder, RankId,
    TraceBuilder, TraceHeader, setup,
};

use crate::layout::{assert_same_in_any_windows, seeds};
use crate::replay::{as_recorded, assert_gives_back, build, replay, rewritten};

pub const OPEN_MPI: &str = "recorded under Open MPI v4.1.4";
pub const MPICH: &str = "recorded under MPICH Version: 4.0.2";
pub const UNKNOWN: &str = "a table";
const US: i64 = 1000;
pub const LARGE: u64 = 100_000;
pub const DELAY_NS: i64 = 1_000_000_000;

pub fn under(library: &str, trace: MemoryTrace) -> MemoryTrace {
    trace.begin(&TraceHeader { source: library.into(), ..trace.header() }).unwrap();
    trace
}

/// The other ranks whose `last` event a delay in one rank's `event` holds up.
fn held(library: &str, trace: &TraceBuilder, late: (usize, u64), last: usize) -> Vec<usize> {
    let trace = under(library, trace.finish());
    assert_same_in_any_windows(&trace, &[2, 3, 7], library);
    let graph = build(&trace, None);
    assert_gives_back(&as_recorded(&graph), &trace);
    let after = replay(&graph, &|rank, event| i64::from((rank, event) == late) * DELAY_NS);
    (0..after.len()).filter(|&rank| rank != late.0 && after[rank][last].end > DELAY_NS).collect()
}

pub fn part(kind: Collective, root: Option<u32>, bytes: u64) -> Part {
    let peer = root.map_or(RankId::NONE, RankId);
    Part { peer, ..Part::new(PartKind::Collective(kind)) }.with_size(bytes)
}

pub fn enter(rank: &mut RankBuilder, part: Part, [entry_us, exit_us]: [i64; 2]) {
    let PartKind::Collective(kind) = part.kind else { unreachable!("it is a collective") };
    rank.compute_until(entry_us * US).call(Op::Collective(kind), &[part], exit_us * US);
}

/// In the first turn the receivers come first. In a second, if any, the senders leave before they come.
fn rooted(kind: Collective, bytes: u64, leaves_early: bool) -> TraceBuilder {
    let mut trace = TraceBuilder::new(3).ranks_per_node(3);
    for rank in 0..3 {
        let sends = (rank == 0) == matches!(kind, Collective::Bcast | Collective::Scatter);
        let own = part(kind, Some(0), bytes);
        enter(trace.rank(rank), own, if sends { [100, 120] } else { [10, 125] });
        if leaves_early {
            enter(trace.rank(rank), own, if sends { [200, 220] } else { [900, 920] });
        }
    }
    trace
}

#[test]
fn a_large_rooted_collective_waits_for_its_receivers_unless_the_trace_shows_otherwise() {
    use Collective::{Bcast, Gather, Reduce, Scatter};
    for (kind, late, senders) in
        [(Bcast, 2, &[0][..]), (Scatter, 1, &[0]), (Gather, 0, &[1, 2]), (Reduce, 0, &[1, 2])]
    {
        for library in [OPEN_MPI, MPICH, UNKNOWN] {
            let held = |bytes, early| held(library, &rooted(kind, bytes, early), (late, 0), 1);
            // MPICH's root sends to rank 1 only after rank 2.
            let senders = if (kind, library) == (Bcast, MPICH) { &[0, 1] } else { senders };
            assert_eq!(held(LARGE, false), senders, "{kind:?}, {library}");
            assert_eq!([held(8, false), held(LARGE, true)], [[0; 0]; 2], "{kind:?}, {library}");
        }
    }
}

#[test]
fn a_librarys_own_eager_limit_stands_in_where_the_trace_shows_none() {
    let trace = rooted(Collective::Bcast, 5000, false);
    let held = [OPEN_MPI, MPICH, UNKNOWN].map(|library| held(library, &trace, (1, 0), 1));
    assert_eq!(held, [vec![0], vec![], vec![]]);
}

#[test]
fn a_default_is_left_out_where_the_recorder_noted_another_setup() {
    for (library, noted, mut trace, (late, last)) in [
        (MPICH, setup::PROGRESS_THREAD, overlapped(LARGE, &[]), ((1, 2), 3)),
        (OPEN_MPI, setup::NO_SHARED_MEMORY, overlapped(16_000, &[]).ranks_per_node(2), ((1, 2), 3)),
        (MPICH, setup::OWN_REDUCES, rooted(Collective::Reduce, LARGE, false), ((2, 0), 1)),
    ] {
        let usual = held(library, &trace, late, last);
        trace.rank(0).count(noted);
        assert_eq!(held(library, &trace, late, last), usual[..usual.len() - 1], "{noted}");
    }
}

/// Rank 1 receives from rank 2, which is late, and then from rank 0.
#[test]
fn open_mpi_takes_a_middling_message_while_it_waits_for_another() {
    for (bytes, work_us, expected) in
        [(1000, 1, &[1][..]), (1000, 300, &[0, 1]), (5000, 1, &[0, 1])]
    {
        let mut trace = TraceBuilder::new(3).ranks_per_node(3);
        trace.rank(0).bytes(bytes).compute_until(900 * US).send(1, 902 * US);
        trace.rank(2).compute_until(100 * US).send(1, 101 * US);
        let receiver = trace.rank(1).compute_until(50 * US).recv(2, 102 * US);
        receiver.compute(work_us * US).bytes(bytes).recv(0, 903 * US);
        assert_eq!(held(OPEN_MPI, &trace, (2, 0), 1), expected, "{bytes} bytes, {work_us} us");
    }
}

#[test]
fn a_scan_holds_lower_ranks_under_mpich_alone() {
    let mut trace = TraceBuilder::new(4);
    for rank in 0..4 {
        let own = Part { tag: rank as i32, ..part(Collective::Scan, None, 8) };
        enter(trace.rank(rank), own, [100 - 10 * i64::from(rank), 103]);
    }
    let held = [OPEN_MPI, MPICH, UNKNOWN].map(|library| held(library, &trace, (2, 0), 1));
    assert_eq!(held, [vec![3], vec![0, 1, 3], vec![3]]);
}

/// In each turn rank 1 posts a receive and works, and rank 0 sends and works. Their waits begin at
/// the given times, and rank 0's ends at the third. In the first turn, rank 1 is there long before.
pub fn overlapped(bytes: u64, later_turns: &[[i64; 3]]) -> TraceBuilder {
    let mut trace = TraceBuilder::new(2);
    for (turn, times_us) in (0..).zip([&[[3000, 2000, 3001]], later_turns].concat()) {
        let at = |us: i64| (10_000 * turn + us) * US;
        let [sender_us, receiver_us, end_us] = times_us;
        let sender = trace.rank(0).bytes(bytes).compute_until(at(500)).isend(1, 0, at(501));
        sender.compute_until(at(sender_us)).wait(&[0], at(end_us));
        let receiver = trace.rank(1).bytes(bytes).compute_until(at(100)).irecv(0, 0, at(101));
        receiver.compute_until(at(receiver_us)).wait(&[0], at(receiver_us + 12));
    }
    trace
}

#[test]
fn a_large_send_waits_until_its_receiver_is_back_in_a_library_that_needs_that() {
    let (waits, leaves) = ([1000, 4000, 4015], [1000, 4000, 1001]);
    for (library, bytes, later_turns, is_held) in [
        (OPEN_MPI, LARGE, &[][..], true),
        (MPICH, LARGE, &[], true),
        (MPICH, 8, &[], false),
        (OPEN_MPI, LARGE, &[leaves], false),
        (UNKNOWN, LARGE, &[], false),
        (UNKNOWN, LARGE, &[waits], false),
        (UNKNOWN, LARGE, &[waits; 3], true),
    ] {
        let trace = overlapped(bytes, later_turns);
        let expected = Vec::from_iter(is_held.then_some(0));
        assert_eq!(held(library, &trace, (1, 2), 3), expected, "{library}, {later_turns:?}");
        assert_eq!(held(library, &trace, (0, 2), 3), [0; 0], "{library}, {later_turns:?}");
    }
}

/// Rank 1 enters MPI for something else before its wait, once before the send and once after it.
#[test]
fn a_transfer_moves_in_the_first_call_that_its_receiver_makes_once_it_can() {
    let mut trace = TraceBuilder::new(2);
    let sender = trace.rank(0).bytes(LARGE).compute_until(500 * US).isend(1, 0, 501 * US);
    sender.compute_until(3000 * US).wait(&[0], 3001 * US);
    let receiver = trace.rank(1).bytes(LARGE).irecv(0, 0, US);
    for us in [200, 1000] {
        receiver
            .compute_until(us * US)
            .call(Op::Probe, &[], (us + 20) * US)
            .region(&us.to_string());
    }
    receiver.compute_until(2500 * US).call(Op::Other, &[], 2501 * US).wait(&[0], 2502 * US);
    let held = [3, 5].map(|event| held(OPEN_MPI, &trace, (1, event), 3));
    assert_eq!(held, [vec![0], vec![]]);
}

#[test]
fn a_non_blocking_collective_of_several_rounds_waits_for_its_members_waits() {
    use Collective::{Allreduce, Alltoall, Bcast};
    for (library, kind, bytes, expected) in [
        (OPEN_MPI, Allreduce, 8, &[0, 2, 3][..]),
        (MPICH, Allreduce, 8, &[0, 2, 3]),
        (UNKNOWN, Allreduce, 8, &[]),
        (OPEN_MPI, Alltoall, 8, &[]),
        (OPEN_MPI, Alltoall, LARGE, &[0, 2, 3]),
        (OPEN_MPI, Bcast, LARGE, &[0]),
    ] {
        let mut trace = TraceBuilder::new(4);
        let own = Part { request: Some(0), ..part(kind, (kind == Bcast).then_some(0), bytes) };
        for rank in 0..4 {
            let rank_us = i64::from(rank);
            let posted = trace.rank(rank).compute_until((100 + rank_us) * US);
            posted.call(Op::Icollective(kind), &[own], (101 + rank_us) * US);
            posted.compute_until(if rank == 1 { 500 } else { 900 } * US).wait(&[0], 903 * US);
        }
        assert_eq!(held(library, &trace, (1, 2), 3), expected, "{library}, {kind:?}");
    }
}

/// Eight ranks, of which `last` comes last. In a second turn, if any, `early` leaves before the
/// others come, a broadcast's root apart.
fn on_a_tree(own: Part, last: u32, early: Option<u32>, ranks_per_node: u32) -> TraceBuilder {
    let mut trace = TraceBuilder::new(8).ranks_per_node(ranks_per_node);
    for rank in 0..8 {
        enter(trace.rank(rank), own, [if rank == last { 100 } else { 10 }, 103]);
        if let Some(early) = early {
            let is_source =
                own.kind == PartKind::Collective(Collective::Bcast) && own.peer.0 == rank;
            let entry_us = if rank == early || is_source { 200 } else { 900 };
            enter(trace.rank(rank), own, [entry_us, entry_us + 3]);
        }
    }
    trace
}

#[test]
fn under_mpich_a_late_inner_rank_holds_its_subtree_unless_the_trace_shows_another_tree() {
    let (bcast, reduce) =
        (part(Collective::Bcast, Some(3), 8), part(Collective::Reduce, Some(3), 8));
    for (library, own, last, early, ranks_per_node, late, expected) in [
        (MPICH, bcast, 3, None, 8, 4, &[5, 6, 7][..]),
        (MPICH, bcast, 3, None, 8, 0, &[1, 2, 3, 4, 5, 6, 7]),
        (MPICH, bcast, 3, None, 8, 5, &[]),
        (MPICH, bcast, 3, Some(7), 8, 4, &[]),
        (MPICH, bcast, 3, None, 4, 4, &[]),
        (OPEN_MPI, bcast, 3, None, 8, 4, &[]),
        (MPICH, reduce, 4, Some(4), 8, 2, &[1, 3, 7]),
        (MPICH, reduce, 4, Some(5), 8, 2, &[3]),
        (MPICH, reduce, 4, None, 8, 2, &[1, 3, 7]),
        (MPICH, reduce, 4, None, 8, 7, &[3]),
        (UNKNOWN, reduce, 4, None, 8, 2, &[3]),
    ] {
        let trace = on_a_tree(own, last, early, ranks_per_node);
        assert_eq!(held(library, &trace, (late, 0), 1), expected, "{library} {own:?} {early:?}");
    }
}

/// All post, and then `away` is the first to wait.
fn started(own: Part, ranks: u32, ranks_per_node: u32, away: u32) -> TraceBuilder {
    let PartKind::Collective(kind) = own.kind else { unreachable!("it is a collective") };
    let mut trace = TraceBuilder::new(ranks).ranks_per_node(ranks_per_node);
    for rank in 0..ranks {
        let posted = trace.rank(rank).compute_until(100 * US);
        posted.call(Op::Icollective(kind), &[Part { request: Some(0), ..own }], 101 * US);
        posted.compute_until(if rank == away { 500 } else { 900 } * US).wait(&[0], 903 * US);
    }
    trace
}

#[test]
fn a_member_that_is_away_holds_only_those_whose_data_it_has_yet_to_pass_on() {
    use Collective::{Allgather, Allreduce, Barrier, Bcast, Reduce};
    let of_all = |kind, bytes| part(kind, None, bytes);
    let (barrier, all) = (Part::new(PartKind::Collective(Barrier)), &[0, 1, 3, 4, 5, 6, 7][..]);
    for (library, own, ranks, ranks_per_node, expected) in [
        (MPICH, barrier, 8, 8, &[0, 4, 6][..]),
        (OPEN_MPI, barrier, 6, 6, &[0, 4]),
        (MPICH, barrier, 5, 5, &[0, 1, 3, 4]),
        (MPICH, barrier, 8, 4, all),
        (MPICH, of_all(Allreduce, 8), 8, 8, &[0, 4, 6]),
        (MPICH, of_all(Allreduce, 4000), 8, 8, all),
        (OPEN_MPI, of_all(Allreduce, 8), 8, 8, all),
        (MPICH, of_all(Allgather, 8), 6, 6, &[0, 4]),
        (MPICH, part(Bcast, Some(6), 8), 8, 8, &[3]),
        (OPEN_MPI, part(Bcast, Some(6), 8), 8, 8, &[]),
        (MPICH, part(Reduce, Some(4), 8), 8, 8, &[0, 4]),
    ] {
        let trace = started(own, ranks, ranks_per_node, 2);
        assert_eq!(held(library, &trace, (2, 2), 3), expected, "{library} {own:?} {ranks}");
    }
}

/// All enter at about one time, and leave together.
fn together(own: Part, ranks: u32) -> TraceBuilder {
    let mut trace = TraceBuilder::new(ranks).ranks_per_node(ranks);
    (0..ranks).for_each(|rank| enter(trace.rank(rank), own, [100 + i64::from(rank), 140]));
    trace
}

/// The held ranks are those of real jobs.
#[test]
fn under_mpich_a_large_broadcast_holds_those_that_send_to_a_late_member() {
    for (ranks, root, bytes, late, blocking, away) in [
        (6, 0, LARGE, 1, &[0][..], &[0][..]),
        (6, 0, LARGE, 2, &[0, 1, 3], &[0, 3]),
        (6, 0, LARGE, 3, &[2], &[2]),
        (6, 3, LARGE, 4, &[0, 1, 2, 3, 5], &[0, 5]),
        (6, 3, LARGE, 5, &[4], &[4]),
        (8, 0, 10_000, 6, &[4, 5, 7], &[4, 7]),
        (8, 3, 50_000, 7, &[0, 1, 2, 3, 4, 5, 6], &[0, 1, 2, 3, 4, 5, 6]),
    ] {
        let (own, case) = (part(Collective::Bcast, Some(root), bytes), (ranks, root, late));
        assert_eq!(held(MPICH, &together(own, ranks), (late, 0), 1), blocking, "{case:?}");
        let trace = started(own, ranks, ranks, late as u32);
        assert_eq!(held(MPICH, &trace, (late, 2), 3), away, "{case:?}");
    }
}

/// In a second broadcast, all but ranks 0 and 5 leave before rank 5 has come.
#[test]
fn a_large_broadcast_keeps_the_small_ones_tree_if_a_member_leaves_too_early_for_more() {
    for (ranks, expected) in [(6, &[5][..]), (8, &[5, 6, 7])] {
        let own = part(Collective::Bcast, Some(0), LARGE);
        let mut trace = together(own, ranks);
        for rank in 0..ranks {
            let times_us =
                [if rank == 5 { 900 } else { 200 }, if rank % 5 == 0 { 940 } else { 240 }];
            enter(trace.rank(rank), own, times_us);
        }
        assert_eq!(held(MPICH, &trace, (4, 0), 1), [&[0], expected].concat());
        assert_eq!(held(MPICH, &trace, (3, 0), 1), [0]);
    }
}

#[test]
fn of_two_ranks_under_open_mpi_the_first_sends_a_small_sum_back_when_it_moves() {
    let own = part(Collective::Allreduce, None, 8);
    for (library, away, expected) in [(OPEN_MPI, 0, &[1][..]), (OPEN_MPI, 1, &[]), (MPICH, 0, &[])]
    {
        let trace = started(own, 2, 2, away);
        assert_eq!(held(library, &trace, (away as usize, 2), 3), expected, "{library} {away}");
    }
}

/// In the world, the root is done before rank 3 comes, which gets its data from rank 2.
#[test]
fn two_ranks_that_are_apart_in_one_communicator_still_wait_in_another() {
    let (own, mut trace) = (part(Collective::Bcast, Some(0), LARGE), TraceBuilder::new(4));
    for rank in [0, 3] {
        let entry_us = if rank == 0 { 100 } else { 10 };
        enter(trace.rank(rank), Part { comm: CommId(7), ..own }, [entry_us, 120]);
    }
    for (rank, times_us) in (0..).zip([[200, 220], [190, 220], [190, 920], [900, 920]]) {
        enter(trace.rank(rank), own, times_us);
    }
    for library in [OPEN_MPI, MPICH, UNKNOWN] {
        let graph = build(&under(library, trace.finish()), None);
        let ends_ns = [0, 2].map(|event| {
            let after = replay(&graph, &|rank, at| i64::from((rank, at) == (3, event)) * DELAY_NS);
            after[0][3].end
        });
        assert_eq!(ends_ns.map(|ns| ns > DELAY_NS), [true, false], "{library}");
    }
}

/// In the second copy, the root is done before rank 3 comes.
#[test]
fn two_ranks_that_are_apart_in_one_copy_of_a_communicator_are_so_in_all() {
    let (own, mut trace) = (part(Collective::Bcast, Some(0), LARGE), TraceBuilder::new(4));
    for (rank, times_us) in (0..).zip([[200, 220], [190, 220], [190, 920], [900, 920]]) {
        let entry_us = if rank == 0 { 100 } else { 10 };
        enter(trace.rank(rank), Part { comm: CommId(7), ..own }, [entry_us, 120]);
        enter(trace.rank(rank), Part { comm: CommId(8), ..own }, times_us);
    }
    for library in [OPEN_MPI, MPICH, UNKNOWN] {
        let holds_root = [2, 3].map(|late| held(library, &trace, (late, 0), 1).contains(&0));
        assert_eq!(holds_root, [true, false], "{library}");
    }
}

/// It may have all ranks in any order.
#[test]
fn no_tree_or_rounds_are_assumed_in_another_communicator_than_the_world() {
    let elsewhere = |own| Part { comm: CommId(7), ..own };
    let barrier = started(elsewhere(Part::new(PartKind::Collective(Collective::Barrier))), 4, 4, 0);
    for library in [MPICH, OPEN_MPI] {
        assert_eq!(held(library, &barrier, (0, 2), 3), [1, 2, 3], "{library}");
    }
    let bcast = part(Collective::Bcast, Some(3), 8);
    assert_eq!(held(MPICH, &on_a_tree(elsewhere(bcast), 3, None, 8), (4, 0), 1), [0; 0]);
    let reduce = elsewhere(part(Collective::Reduce, Some(3), 8));
    assert_eq!(held(MPICH, &on_a_tree(reduce, 4, None, 8), (2, 0), 1), [3]);

    // Nor does its tree rule out the world's.
    let mut both = on_a_tree(bcast, 3, None, 8);
    for rank in 0..8 {
        let entry_us = if [3, 7].contains(&rank) { 200 } else { 900 };
        enter(both.rank(rank), elsewhere(bcast), [entry_us, entry_us + 3]);
    }
    assert_eq!(held(MPICH, &both, (4, 0), 1), [5, 6, 7]);
}

#[test]
fn nor_in_a_world_that_one_rank_saw_reordered() {
    let mut trace = started(Part::new(PartKind::Collective(Collective::Barrier)), 4, 4, 0);
    assert_eq!(held(MPICH, &trace, (0, 2), 3), [2]);
    trace.rank(3).count(setup::REORDERED_WORLD);
    assert_eq!(held(MPICH, &trace, (0, 2), 3), [1, 2, 3]);
}

#[test]
fn mpich_runs_a_non_blocking_broadcast_of_nothing_like_any_other() {
    let trace = started(part(Collective::Bcast, Some(0), 0), 3, 3, 0);
    let held = [MPICH, OPEN_MPI].map(|library| held(library, &trace, (0, 0), 3));
    assert_eq!(held, [vec![1, 2], vec![]]);
}

#[test]
fn a_known_library_holds_for_an_empty_member_as_it_was_measured_to() {
    let mut trace = TraceBuilder::new(4);
    for rank in 0..4 {
        let peer = |kind| Part { peer: RankId(rank ^ 1), bytes: 4, ..Part::new(kind) };
        let own = Part::new(PartKind::SparseAlltoall).with_size(4);
        let parts = [own, peer(PartKind::From), peer(PartKind::To)];
        let entered = trace.rank(rank).compute_until(if rank == 1 { 10 } else { 100 } * US);
        entered.call(Op::Collective(Collective::Alltoall), &parts, 103 * US);
    }
    let held = [OPEN_MPI, MPICH, UNKNOWN].map(|library| held(library, &trace, (1, 0), 1));
    assert_eq!(held, [vec![0, 2, 3], vec![0], vec![0]]);
}

/// Of the even ranks and the odd ones, rank 3 has too many peers to name.
#[test]
fn between_groups_no_library_holds_for_an_empty_member() {
    let mut trace = TraceBuilder::new(5);
    for rank in 0..5 {
        let peer = |kind| Part { peer: RankId(rank ^ 1), bytes: 4, ..Part::new(kind) };
        let own = Part { tag: Part::BETWEEN_GROUPS_TAG, ..Part::new(PartKind::SparseAlltoall) };
        let parts = match rank {
            3 => vec![part(Collective::Alltoall, None, 4)],
            4 => vec![own],
            _ => vec![own.with_size(4), peer(PartKind::From), peer(PartKind::To)],
        };
        let entered = trace.rank(rank).compute_until(if rank == 1 { 10 } else { 100 } * US);
        entered.call(Op::Collective(Collective::Alltoall), &parts, 103 * US);
    }
    for library in [OPEN_MPI, MPICH, UNKNOWN] {
        assert_eq!(held(library, &trace, (1, 0), 1), [0, 3], "{library}");
    }
}

/// The root of a small scatter is slow for once, and a leaf enters just before it is done.
#[test]
fn one_coincidence_makes_no_edge_and_a_long_wait_does() {
    for (library, slow_us, is_held) in [
        (UNKNOWN, 8, false),
        (UNKNOWN, 200, false),
        (OPEN_MPI, 3000, false),
        (UNKNOWN, 3000, true),
        (OPEN_MPI, 50_000, true),
    ] {
        let mut trace = TraceBuilder::new(3);
        let (own, end_us) = (part(Collective::Scatter, Some(0), 8), 100 + slow_us);
        for (rank, times_us) in (0..).zip([[100, end_us], [90, 102], [end_us - 1, end_us + 1]]) {
            enter(trace.rank(rank), own, times_us);
        }
        let expected = Vec::from_iter(is_held.then_some(0));
        assert_eq!(held(library, &trace, (2, 0), 1), expected, "{library}, {slow_us} us");
    }
}

#[test]
fn random_programs_have_one_graph_under_a_known_library_whatever_the_windows() {
    let scale = Scale { ranks: 4..=12, steps: 3..=5, work_ns: 5_000..=300_000 };
    for seed in 0..seeds() {
        let run = execute(&generate(seed, scale.clone()), &Machine::draw(seed), None);
        let Ok(exact) = run.table.import() else { continue };
        let tick_ns = [1, US, 10 * US][seed as usize % 3];
        let library = [OPEN_MPI, MPICH][seed as usize % 2];
        let trace = under(library, rewritten(&exact, |ns| ns / tick_ns * tick_ns));
        assert_same_in_any_windows(&trace, &[7, 40, 300], &format!("seed {seed}"));
        assert_gives_back(&as_recorded(&build(&trace, Some(40))), &trace);
    }
}

#[test]
fn moves_are_the_same_whatever_the_windows() {
    check_moves(5, || TraceBuilder::new(5));
}

#[test]
fn trees_and_rounds_on_one_node_are_the_same_whatever_the_windows() {
    for ranks in [2, 6, 8] {
        check_moves(ranks, || TraceBuilder::new(ranks).ranks_per_node(ranks));
    }
}

/// Ranks post large messages and collectives, and wait for them in any order some turns later.
fn check_moves(ranks: u32, begin: impl Fn() -> TraceBuilder) {
    use Collective::{Allgather, Allreduce, Bcast, Gather, Reduce, Scan, Scatter};
    for seed in 0..2 * seeds() {
        let (mut random, mut trace) = (fastrand::Rng::with_seed(seed), begin());
        let mut open = vec![Vec::new(); ranks as usize];
        for turn in 0..40 {
            let kind =
                [Allgather, Allreduce, Bcast, Gather, Reduce, Scan, Scatter][random.usize(..7)];
            let (from, to) = (random.u32(..ranks), random.u32(..ranks));
            let (is_collective, bytes) = (random.u8(..3) == 0, [8, LARGE][random.usize(..2)]);
            for rank in 0..ranks {
                let (own, open) = (trace.rank(rank).bytes(bytes), &mut open[rank as usize]);
                own.compute_until((100 * turn as i64 + random.i64(0..20)) * US);
                let end_ns = own.now_ns() + random.i64(1..3) * US;
                if is_collective {
                    let root = matches!(kind, Bcast | Gather | Reduce | Scatter).then_some(from);
                    let tag = if kind == Scan { rank as i32 } else { 0 };
                    let part = Part { request: Some(turn), tag, ..part(kind, root, bytes) };
                    own.call(Op::Icollective(kind), &[part], end_ns);
                } else if from != to && rank == from {
                    own.isend(to, turn, end_ns);
                } else if from != to && rank == to {
                    own.irecv(from, turn, end_ns);
                }
                open.extend(
                    (is_collective || from != to && [from, to].contains(&rank)).then_some(turn),
                );
                let ends =
                    open.extract_if(.., |_| turn == 39 || random.u8(..3) == 0).collect::<Vec<_>>();
                if !ends.is_empty() {
                    own.compute(random.i64(0..40) * US);
                    own.wait(&ends, (100 * turn as i64 + random.i64(65..100)) * US);
                }
            }
        }
        let trace = under([OPEN_MPI, MPICH][seed as usize % 2], trace.finish());
        assert_same_in_any_windows(&trace, &[3, 11, 40], &format!("seed {seed}"));
        assert_gives_back(&as_recorded(&build(&trace, Some(11))), &trace);
    }
}

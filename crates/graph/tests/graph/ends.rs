//! Edges that are only possible: the low end of a range does without them, and the high end has all.

use ripplecast_graph::{Making, MemoryGraph, Tuning, build_in_memory_with};
use ripplecast_synth::{Pattern, Spec};
use ripplecast_tile::End;
use ripplecast_trace::{Collective, CommId, MemoryTrace, Op, Part, PartKind, TraceBuilder};

use crate::habits::{DELAY_NS, LARGE, MPICH, OPEN_MPI, UNKNOWN, enter, overlapped, part, under};
use crate::layout::assert_same_in_any_windows;
use crate::replay::{at_end, build, replay};

const US: i64 = 1000;

/// The other ranks whose last event a delay in one rank's event holds up: at the low end, in the
/// likeliest graph, and at the high end.
fn held(library: &str, trace: &TraceBuilder, late: (usize, u64)) -> [Vec<usize>; 3] {
    let trace = under(library, trace.finish());
    assert_same_in_any_windows(&trace, &[2, 7], library);
    assert_ends_can_follow(&trace);
    let graph = build(&trace, None);
    let of = |graph: MemoryGraph| {
        let after = replay(&graph, &|rank, event| i64::from((rank, event) == late) * DELAY_NS);
        let is_held = |&rank: &usize| after[rank].last().unwrap().end > DELAY_NS;
        (0..after.len()).filter(|&rank| rank != late.0).filter(is_held).collect()
    };
    [at_end(&graph, End::Low), graph.clone(), at_end(&graph, End::High)].map(of)
}

/// Rank 1's wait runs a callback, which sends to rank 2. Only the wait's end names its message.
#[test]
fn a_call_waits_before_its_callback_only_for_a_message_that_had_come_by_then() {
    for (sent_us, is_held) in [(900, vec![1, 2]), (950, vec![1])] {
        let mut trace = TraceBuilder::new(3).ranks_per_node(3);
        trace.rank(0).compute(sent_us * US).send(1, (sent_us + 1) * US);
        trace.rank(1).irecv(0, 0, US).call(Op::Wait, &[Part::BEFORE_CALLBACK], 903 * US);
        trace.rank(1).send(2, 904 * US).wait(&[0], (sent_us + 5) * US);
        trace.rank(2).recv(1, 906 * US);
        assert_eq!(held(MPICH, &trace, (0, 0)), [&is_held; 3].map(Vec::clone));
    }
}

/// A build that leaves the ends out has the same plan and report, and a second pass adds the same bytes.
/// Gives how many bytes those are.
fn assert_ends_can_follow(trace: &MemoryTrace) -> usize {
    let [all, mut likeliest, ends] = [Making::All, Making::Likeliest, Making::Ends]
        .map(|making| build_in_memory_with(trace, Tuning { making, ..Tuning::default() }).unwrap());
    for (tile, ends) in likeliest.tiles.iter_mut().flatten().zip(ends.tiles.iter().flatten()) {
        *tile = [&tile[..], ends].concat().into();
    }
    assert!(likeliest == all);
    ends.tiles.iter().flatten().map(|ends| ends.len()).sum()
}

#[test]
fn the_ends_of_real_and_irregular_programs_can_be_made_later() {
    let real = ["mitgcm-12-stall", "lammps-melt-8", "lammps-melt-4-flush", "hpcc-4"];
    let generated = Spec::new(Pattern::Particles, 300, 24, 3).in_memory();
    for trace in real.into_iter().filter_map(crate::real::shared).chain([generated]) {
        assert!(assert_ends_can_follow(&trace) > 0, "{}", trace.header().source);
    }
}

/// The root comes last, so the recording does not show who passes its data on.
fn downwards(kind: Collective, ranks: u32) -> TraceBuilder {
    let mut trace = TraceBuilder::new(ranks).ranks_per_node(ranks);
    for rank in 0..ranks {
        let times_us = if rank == 0 { [900, 902] } else { [10, 903] };
        enter(trace.rank(rank), part(kind, Some(0), 8), times_us);
    }
    trace
}

#[test]
fn any_member_may_be_the_inner_rank_of_a_tree_that_is_not_known() {
    for (library, kind, ranks) in [
        (MPICH, Collective::Scatter, 4),
        (OPEN_MPI, Collective::Bcast, 4),
        (UNKNOWN, Collective::Bcast, 24),
    ] {
        let leaves = Vec::from_iter((1..ranks as usize).filter(|&rank| rank != 2));
        assert_eq!(held(library, &downwards(kind, ranks), (2, 0)), [vec![], vec![], leaves]);
    }
}

/// The ranks that each empty member waits for are those that were measured under both libraries.
#[test]
fn a_member_that_gets_nothing_of_a_short_reduce_scatter_waits_only_for_those_that_it_relays() {
    let measured: [&[&[u32]]; 3] = [
        &[&[2], &[3], &[0], &[1]],
        &[&[], &[0, 2, 3, 4], &[4], &[0, 1], &[2]],
        &[&[], &[0, 2, 3, 4, 5], &[], &[0, 1, 2, 4, 5], &[0, 1], &[2, 3]],
    ];
    let seats = measured.iter().flat_map(|all| (0..).zip(*all).map(|it| (all.len() as u32, it)));
    for (ranks, (empty, awaited)) in seats {
        for (library, share) in [(MPICH, 8), (OPEN_MPI, 8), (MPICH, 20_000)] {
            let mut trace = TraceBuilder::new(ranks).ranks_per_node(ranks);
            for rank in 0..ranks {
                let (bytes, entry_us) = if rank == empty { (0, 900) } else { (share, 10) };
                let own = part(Collective::Allreduce, None, 8).with_size(bytes);
                enter(trace.rank(rank), own, [entry_us, 903]);
            }
            for late in (0..ranks).filter(|&late| late != empty) {
                let ends = held(library, &trace, (late as usize, 0));
                let waits = [false, share > 8 || awaited.contains(&late), true];
                let right = waits.map(|waits| {
                    let held = (0..ranks).filter(|&it| it != late && (it != empty || waits));
                    Vec::from_iter(held.map(|rank| rank as usize))
                });
                assert_eq!(ends, right, "{library}: {empty} of {ranks} after {late}");
            }
        }
    }
}

/// Rank 1 alone gives anything, and comes last.
#[test]
fn a_short_allgather_of_open_mpi_waits_for_its_givers_and_its_first_member() {
    for (library, share, is_funnelled) in
        [(OPEN_MPI, 8, true), (OPEN_MPI, 4000, false), (MPICH, 8, false)]
    {
        let mut trace = TraceBuilder::new(4).ranks_per_node(4);
        for rank in 0..4 {
            let (bytes, entry_us) = if rank == 1 { (share, 900) } else { (0, 10) };
            let own = part(Collective::Allgather, None, 8).with_size(bytes);
            enter(trace.rank(rank), own, [entry_us, 903]);
        }
        for (late, holds) in [(0, [false, true, true]), (1, [true; 3]), (3, [false, false, true])] {
            let right = holds.map(|holds| {
                Vec::from_iter((0..4).filter(|&rank| rank != late && (holds || !is_funnelled)))
            });
            assert_eq!(held(library, &trace, (late, 0)), right, "{library}: {share} after {late}");
        }
    }
}

#[test]
fn a_tree_that_is_known_leaves_nothing_open() {
    let trace = downwards(Collective::Bcast, 4);
    assert_eq!(held(MPICH, &trace, (2, 0)), [[3]; 3]);
    let graph = build(&under(MPICH, trace.finish()), None);
    assert!(graph.plan.windows.iter().all(|window| window.has_ends == [false; 2]));
}

#[test]
fn a_member_that_once_left_before_another_came_cannot_wait_for_it() {
    let mut trace = downwards(Collective::Scatter, 4);
    for (rank, times_us) in (0..).zip([[1000, 1002], [990, 1003], [1500, 1502], [1100, 1503]]) {
        enter(trace.rank(rank), part(Collective::Scatter, Some(0), 8), times_us);
    }
    assert_eq!(held(MPICH, &trace, (2, 0)), [[3]; 3]);
}

/// Rank 0 is in its wait before the others post.
#[test]
fn a_member_that_is_away_from_a_scan_may_hold_all_others_or_none() {
    let mut trace = TraceBuilder::new(4).ranks_per_node(4);
    for rank in 0..4 {
        let own = Part { tag: rank as i32, request: Some(0), ..part(Collective::Scan, None, 8) };
        let post_ns = if rank == 0 { 10 * US } else { 900 * US };
        let track = trace.rank(rank).compute_until(post_ns);
        track.call(Op::Icollective(Collective::Scan), &[own], post_ns + US);
        track.compute(US).wait(&[0], 910 * US);
    }
    assert_eq!(held(MPICH, &trace, (0, 2)), [vec![], vec![1, 2, 3], vec![1, 2, 3]]);
}

/// In the world the root does without rank 3. It then comes last to a broadcast on another
/// communicator of the same ranks, whose members have these tags.
fn after_the_world(tag_of: impl Fn(u32) -> i32) -> TraceBuilder {
    let mut trace = TraceBuilder::new(4).ranks_per_node(4);
    for (rank, times_us) in (0..).zip([[100, 130], [10, 130], [10, 950], [900, 950]]) {
        let own = part(Collective::Bcast, Some(0), LARGE);
        enter(trace.rank(rank), own, times_us);
        let entry_us = if rank == 0 { 5000 } else { 2000 };
        let other = Part { comm: CommId(7), tag: tag_of(rank), ..own };
        enter(trace.rank(rank), other, [entry_us, 5030]);
    }
    trace
}

#[test]
fn members_that_are_apart_in_one_order_need_not_be_in_another() {
    let holds_root = |trace| held(MPICH, &trace, (3, 2)).map(|ranks| ranks.contains(&0));
    let swapped = |rank| Part::order_tag(Some([0, 1, 3, 2][rank as usize]));
    assert_eq!(holds_root(after_the_world(swapped)), [false, true, true]);
    assert_eq!(holds_root(after_the_world(|_| Part::order_tag(None))), [false; 3]);
    assert_eq!(holds_root(after_the_world(|_| 0)), [false, false, true], "with no order told");
}

#[test]
fn an_alltoall_with_too_many_peers_to_name_may_do_without_any_member() {
    let with = |counter: Option<&'static str>, last_us| {
        let mut trace = TraceBuilder::new(3);
        for (rank, entry_us) in (0..).zip([100, 90, last_us]) {
            let own = Part { bytes: 8, ..Part::new(PartKind::Collective(Collective::Alltoall)) };
            enter(trace.rank(rank), own, [entry_us, last_us.max(100) + 3]);
        }
        counter.inspect(|name| _ = trace.rank(0).count(name));
        held(OPEN_MPI, &trace, (2, 0))
    };
    let too_many = Some("not modelled: sparse all-to-alls with too many peers");
    assert_eq!(with(too_many, 10), [vec![], vec![0, 1], vec![0, 1]]);
    assert_eq!(with(too_many, 900), [[0, 1]; 3], "they were seen to wait for it");
    assert_eq!(with(None, 10), [[0, 1]; 3]);
}

#[test]
fn a_receiver_that_is_away_may_hold_a_large_send_unless_the_trace_tells() {
    let (waits, leaves) = ([1000, 4000, 4015], [1000, 4000, 1001]);
    for (library, nodes, later_turns, expected) in [
        (OPEN_MPI, 1, &[][..], [true; 3]),
        (OPEN_MPI, 2, &[], [false, true, true]),
        (OPEN_MPI, 2, &[waits; 3], [true; 3]),
        (UNKNOWN, 2, &[], [false, false, true]),
        (UNKNOWN, 2, &[leaves], [false; 3]),
    ] {
        let trace =
            under(library, overlapped(LARGE, later_turns).ranks_per_node(2 / nodes).finish());
        let graph = build(&trace, None);
        let holds = |graph: MemoryGraph| {
            let after =
                replay(&graph, &|rank, event| i64::from((rank, event) == (1, 2)) * DELAY_NS);
            after[0][3].end > DELAY_NS
        };
        let own = [at_end(&graph, End::Low), graph.clone(), at_end(&graph, End::High)].map(holds);
        assert_eq!(own, expected, "{library}, {nodes} nodes, {later_turns:?}");
    }
}

#[test]
fn a_send_of_middling_size_may_wait_for_its_receive_unless_one_was_seen_not_to() {
    for (bytes, ends_early, high) in [(8, false, false), (9000, false, true), (9000, true, false)] {
        let mut trace = TraceBuilder::new(2);
        trace.rank(0).bytes(bytes).compute_until(900 * US).send(1, 902 * US);
        trace.rank(1).bytes(bytes).compute_until(10 * US).recv(0, 904 * US);
        if ends_early {
            trace.rank(0).send(1, 904 * US);
            trace.rank(1).compute_until(2000 * US).recv(0, 2001 * US);
        }
        let expected = [vec![], vec![], Vec::from_iter(high.then_some(0))];
        assert_eq!(held(UNKNOWN, &trace, (1, 0)), expected, "{bytes} bytes, {ends_early}");
    }
}

#[test]
fn the_generators_traces_leave_nothing_open() {
    for pattern in Pattern::APPLICATIONS {
        let graph = build(&Spec::new(pattern, 64, 2, 5).in_memory(), None);
        assert!(graph.plan.windows.iter().all(|own| own.has_ends == [false; 2]), "{pattern}");
    }
}

/// A server polls for a large message, which moves only once its sender is back in MPI.
#[test]
fn a_wait_for_a_senders_move_is_not_taken_for_a_slow_network() {
    let mut trace = TraceBuilder::new(2);
    for turn in 0..40 {
        let at = |us: i64| (10_000 * turn + us) * US;
        let client = trace.rank(0).bytes(LARGE).compute_until(at(10)).isend(1, 0, at(11));
        client.compute_until(at(9000)).wait(&[0], at(9100));
        let server = trace.rank(1).bytes(LARGE).compute_until(at(3000)).irecv(0, 0, at(3001));
        server.test(&[], at(9090)).test(&[0], at(9091));
    }
    let graph = build(&under(OPEN_MPI, trace.finish()), None);
    let ends = |delay_ns: i64| {
        let after = replay(&graph, &|rank, event| i64::from((rank, event) == (1, 0)) * delay_ns);
        after[1][2].end
    };
    assert_eq!(ends(5000 * US), ends(0), "the polling absorbs a delay of the server's");
}

/// The receiver computes until the send ends, but another of its threads may have been polling.
#[test]
fn a_thread_whose_calls_are_left_out_may_move_its_ranks_data() {
    let mut trace = overlapped(LARGE, &[]).ranks_per_node(2);
    assert_eq!(held(OPEN_MPI, &trace, (1, 2)), [[0]; 3]);
    trace.rank(1).count(ripplecast_trace::setup::DROPPED_POLLS);
    assert_eq!(held(OPEN_MPI, &trace, (1, 2)), [vec![], vec![], vec![0]]);
}

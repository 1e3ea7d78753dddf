//! A wait must not end up in a residual: removing a stall gives the time back, however it travelled.

use ripplecast_tile::LinkKind;
use ripplecast_trace::{Collective, Op, PartKind, RankId, TraceBuilder};

use crate::replay::{Timeline, as_recorded, assert_gives_back, build, replay};

const STALL: i64 = 300_000_000;
const US: i64 = 1000;

/// The timeline without the stall in `rank`'s `event`. It must not depend on where windows end.
fn unstalled(trace: &TraceBuilder, rank: usize, event: u64) -> Timeline {
    let trace = trace.finish();
    let change = |r, e| if (r, e) == (rank, event) { -STALL } else { 0 };
    let timelines = [None, Some(2), Some(3), Some(4)].map(|window_events| {
        let graph = build(&trace, window_events);
        assert_gives_back(&as_recorded(&graph), &trace);
        replay(&graph, &change)
    });
    assert!(timelines.iter().all(|timeline| *timeline == timelines[0]), "{timelines:?}");
    timelines[0].clone()
}

fn assert_all_recover(timeline: &Timeline) {
    for (rank, entries) in timeline.iter().enumerate() {
        assert!(entries.last().unwrap().end < STALL / 100, "rank {rank}: {entries:#?}");
    }
}

#[test]
fn through_an_inner_rank_of_a_broadcast() {
    let mut trace = TraceBuilder::new(4);
    let ends =
        [(10 * US, 12 * US), (US, 14 * US), (STALL + US, STALL + 4 * US), (US, STALL + 7 * US)];
    for (rank, (entry, end)) in (0..).zip(ends) {
        trace.rank(rank).compute(entry).collective(Collective::Bcast, Some(0), end).compute(US);
    }
    assert_all_recover(&unstalled(&trace, 2, 0));
}

#[test]
fn through_a_root_that_ran_ahead_until_its_buffers_were_full() {
    let mut trace = TraceBuilder::new(2);
    trace.rank(1).compute(STALL + 20 * US);
    for turn in 1..=13 {
        let end_ns = if turn < 13 { turn * US } else { STALL + 22 * US };
        trace.rank(0).collective(Collective::Bcast, Some(0), end_ns);
        let end_ns = trace.rank(1).now_ns() + 3 * US;
        trace.rank(1).collective(Collective::Bcast, Some(0), end_ns).compute(10 * US);
    }
    assert_all_recover(&unstalled(&trace, 1, 0));
}

#[test]
fn through_an_inner_rank_of_a_reduce() {
    let mut trace = TraceBuilder::new(4);
    let ends =
        [(US, STALL + 9 * US), (US, 3 * US), (US, STALL + 5 * US), (STALL + US, STALL + 2 * US)];
    for (rank, (entry, end)) in (0..).zip(ends) {
        trace.rank(rank).compute(entry).collective(Collective::Reduce, Some(0), end).compute(US);
    }
    assert_all_recover(&unstalled(&trace, 3, 0));
}

#[test]
fn through_a_scan_to_higher_ranks_only() {
    let mut trace = TraceBuilder::new(5);
    for rank in 0..5 {
        let (entry, end) = (
            if rank == 2 { STALL + US } else { US },
            if rank < 2 { 9 * US } else { STALL + 9 * US },
        );
        trace.rank(rank).compute(entry).collective(Collective::Scan, None, end).compute(US);
    }
    assert_all_recover(&unstalled(&trace, 2, 0));
    let delayed = replay(&build(&trace.finish(), None), &|rank, event| {
        i64::from((rank, event) == (1, 0)) * 2 * STALL
    });
    let late: Vec<_> = delayed.iter().map(|rank| rank.last().unwrap().end > 2 * STALL).collect();
    assert_eq!(late, [false, true, true, true, true]);
}

#[test]
fn through_an_eager_send_held_by_full_buffers() {
    let mut trace = TraceBuilder::new(2);
    trace.rank(0).send(1, US).send(1, 2 * US).send(1, STALL + 12 * US).compute(US);
    trace.rank(1).compute(STALL + 10 * US).recv(0, STALL + 11 * US);
    trace.rank(1).compute(500 * US).recv(0, STALL + 512 * US).recv(0, STALL + 513 * US);
    let timeline = unstalled(&trace, 1, 0);
    assert_all_recover(&timeline);
    assert_eq!(timeline[0][2].links, [LinkKind::Buffers]);
}

#[test]
fn through_a_non_blocking_send_held_by_full_buffers() {
    let mut trace = TraceBuilder::new(2);
    trace.rank(0).isend(1, 0, STALL + 12 * US).wait(&[0], STALL + 13 * US);
    trace.rank(1).compute(STALL + 10 * US).recv(0, STALL + 14 * US);
    assert_all_recover(&unstalled(&trace, 1, 0));
}

#[test]
fn through_a_rendezvous_that_needs_the_peers_next_call() {
    let mut receiver_away = TraceBuilder::new(2);
    receiver_away.rank(0).bytes(1 << 20).compute(5 * US).send(1, STALL + 150 * US).compute(US);
    receiver_away
        .rank(1)
        .bytes(1 << 20)
        .irecv(0, 0, US)
        .compute(STALL + 9 * US)
        .wait(&[0], STALL + 150 * US);
    assert_all_recover(&unstalled(&receiver_away, 1, 1));

    let mut sender_away = TraceBuilder::new(2);
    sender_away.rank(0).bytes(1 << 20).isend(1, 0, US).compute(STALL + 9 * US);
    sender_away
        .rank(0)
        .call(Op::Other, &[], STALL + 20 * US)
        .compute(900 * US)
        .wait(&[0], STALL + 921 * US);
    sender_away.rank(1).bytes(1 << 20).compute(5 * US).recv(0, STALL + 150 * US).compute(US);
    assert_all_recover(&unstalled(&sender_away, 0, 1));
}

#[test]
fn through_a_non_blocking_collective_and_a_probe() {
    let mut trace = TraceBuilder::new(3);
    for (rank, entry) in [(0, US), (1, STALL + US)] {
        let rank = trace.rank(rank).comm(7).compute(entry);
        let part = rank.part(PartKind::Collective(Collective::Allreduce), RankId::NONE.0, Some(3));
        rank.call(Op::Icollective(Collective::Allreduce), &[part], entry + US)
            .compute(US)
            .wait(&[3], STALL + 9 * US);
    }
    trace.rank(0).comm(0).send(2, STALL + 10 * US);
    let probe = trace.rank(2).part(PartKind::Probe, 0, None);
    trace.rank(2).call(Op::Probe, &[probe], STALL + 12 * US).recv(0, STALL + 13 * US);
    assert_all_recover(&unstalled(&trace, 1, 0));
}

#[test]
fn through_a_polling_loop() {
    // Tight and across chunks; with sleeps that the trace has no event for; backing off; and with
    // sleeps that it shows as compute.
    for (pause_ns, explicit) in
        [(4 * US, true), (1000 * US, false), (50 * US, true), (1000 * US, true)]
    {
        let mut trace = TraceBuilder::new(2);
        trace.rank(0).compute(STALL + US).send(1, STALL + 2 * US);
        let poller = trace.rank(1).irecv(0, 0, US);
        while poller.now_ns() < STALL + 4 * US {
            let end_ns = poller.now_ns() + US;
            poller.test(&[], end_ns);
            _ = if explicit { poller.compute(pause_ns) } else { poller.gap(pause_ns) };
        }
        let end_ns = poller.now_ns() + US;
        poller.test(&[0], end_ns).compute(US);
        let timeline = unstalled(&trace, 0, 0);
        assert_all_recover(&timeline);
        assert_eq!(timeline[1].len(), 3);
    }
}

#[test]
fn tests_between_useful_blocks_are_not_waiting() {
    let mut trace = TraceBuilder::new(2);
    trace.rank(0).compute(STALL + US).send(1, STALL + 2 * US);
    let worker = trace.rank(1).irecv(0, 0, US);
    for _ in 0..100 {
        let end_ns = worker.now_ns() + US;
        worker.test(&[], end_ns).compute(STALL / 100);
    }
    let end_ns = worker.now_ns() + US;
    worker.test(&[0], end_ns);
    assert_eq!(unstalled(&trace, 0, 0)[1].last().unwrap().end, end_ns);
}

#[test]
fn work_before_a_polling_loop_is_not_waiting() {
    let mut trace = TraceBuilder::new(2);
    trace.rank(0).compute(STALL + US).send(1, STALL + 2 * US);
    let worker = trace.rank(1).irecv(0, 0, US);
    for _ in 0..20 {
        let end_ns = worker.now_ns() + US;
        worker.test(&[], end_ns).compute(1000 * US);
    }
    let worked_until_ns = worker.now_ns();
    while worker.now_ns() < STALL + 4 * US {
        let end_ns = worker.now_ns() + 10 * US;
        worker.test(&[], end_ns);
    }
    let end_ns = worker.now_ns() + US;
    worker.test(&[0], end_ns);
    let end_ns = unstalled(&trace, 0, 0)[1].last().unwrap().end;
    assert!((worked_until_ns..worked_until_ns + 100 * US).contains(&end_ns), "{end_ns}");
}

#[test]
fn slow_sends_in_lockstep_do_not_hold_each_other() {
    let mut trace = TraceBuilder::new(2);
    for (rank, peer) in [(0, 1), (1, 0)] {
        trace.rank(rank).irecv(peer, 0, 20 * US).isend(peer, 1, 40 * US).wait(&[0, 1], 60 * US);
    }
    let trace = trace.finish();
    assert_gives_back(&as_recorded(&build(&trace, None)), &trace);
}

#[test]
fn a_slow_transfer_stays_in_the_residual() {
    let mut trace = TraceBuilder::new(2);
    let sender = trace.rank(0).send(1, US);
    while sender.now_ns() < STALL + 10_000 * US {
        let end_ns = sender.now_ns() + 1001 * US;
        sender.compute(1000 * US).call(Op::Other, &[], end_ns);
    }
    trace.rank(1).recv(0, STALL);
    let graph = build(&trace.finish(), None);
    let receive = &as_recorded(&graph)[1][0];
    assert_eq!(receive.links, [LinkKind::Message]);
    assert!(receive.residual > STALL - 10 * US);
    assert_eq!(graph.report.count("unexplained_time"), 1);
}

#[test]
fn a_synchronous_send_waits_for_its_receive_and_an_eager_one_does_not() {
    let mut trace = TraceBuilder::new(3);
    trace.rank(0).compute(US).ssend(2, 9 * US);
    trace.rank(1).compute(US).send(2, 2 * US);
    trace.rank(2).compute(US).recv(0, 8 * US).recv(1, 9 * US);
    let delayed = replay(&build(&trace.finish(), None), &|rank, event| {
        i64::from((rank, event) == (2, 0)) * STALL
    });
    // The request crosses the wire, in 1.5 us, while the receiver is stalled.
    assert_eq!([delayed[0][1].end, delayed[1][1].end], [STALL + 7500, 2 * US]);
}

#[test]
fn predictions_are_told_of_long_pauses_between_polls() {
    for (pause_ns, notes) in [(20_000, 0), (200_000, 1)] {
        let mut trace = TraceBuilder::new(2);
        trace.rank(0).compute(9 * pause_ns).send(1, 9 * pause_ns + 10);
        let own = trace.rank(1).irecv(0, 0, 10);
        (0..10).for_each(|poll| {
            _ = own.gap(if poll > 0 { pause_ns - 10 } else { 0 }).test(&[], 20 + poll * pause_ns)
        });
        own.test(&[0], 10 * pause_ns);
        let graph = ripplecast_graph::build_in_memory(&trace.finish()).unwrap();
        assert_eq!(graph.plan.unmodelled.len(), notes);
    }
}

#[test]
fn a_scan_that_takes_its_usual_rounds_did_not_wait_for_a_higher_rank() {
    let mut trace = TraceBuilder::new(8).ranks_per_node(1);
    for rank in 0..8 {
        // Rank 7 happens to enter just before rank 5 leaves.
        let entry_ns = if rank == 7 { 5_006_500 } else { i64::from(rank) * 1_000_000 };
        let end_ns = if rank == 7 { 6_007_000 } else { entry_ns + 7_000 };
        trace.rank(rank).tag(rank as i32).compute(entry_ns).collective(
            Collective::Scan,
            None,
            end_ns,
        );
    }
    let graph = ripplecast_graph::build_in_memory(&trace.finish()).unwrap();
    assert_eq!(graph.report.count("calls_held"), 0);
}

//! Matching in MPI's order, and traces that are refused or trimmed.

use ripplecast_graph::{Accepted, MemoryGraph, build_as, build_in_memory};
use ripplecast_tile::Tile;
use ripplecast_trace::{
    ChunkSink, Collective, MemoryTrace, Op, Part, PartKind, RankId, StepChoice, TraceBuilder,
    TraceHeader,
};

use crate::layout::assert_same_in_any_windows;
use crate::replay::{as_recorded, assert_gives_back, build, replay};

const DELAY: i64 = 1_000_000_000;

/// The first of rank 1's events that ends later when rank 0's `event` is delayed.
fn first_hit(trace: &MemoryTrace, event: u64) -> Option<u64> {
    let hits = [None, Some(500)].map(|window_events| {
        let graph = build(trace, window_events);
        assert_gives_back(&as_recorded(&graph), trace);
        let delayed = replay(&graph, &|rank, at| i64::from((rank, at) == (0, event)) * DELAY);
        delayed[1].iter().find(|entry| entry.end > DELAY / 2).map(|entry| entry.event)
    });
    assert_eq!(hits[0], hits[1]);
    hits[0]
}

fn ending(kind: PartKind, request: u64) -> Part {
    Part { request: Some(request), ..Part::new(kind) }
}

#[test]
fn receives_match_in_posting_order_however_late_they_are_resolved() {
    // With filler, the requests end in the next chunk, or several chunks later.
    for filler in [0, 9000, 40_000] {
        let mut trace = TraceBuilder::new(2);
        trace.rank(0).compute(10).send(1, 20).compute(10).send(1, 40);
        let receiver =
            trace.rank(1).irecv(0, 7, 1).irecv(RankId::NONE.0, 8, 2).irecv(0, 1 << 40, 3);
        (0..filler).for_each(|_| _ = receiver.compute(1));
        let matched = receiver.part(PartKind::Matched, 0, Some(8));
        receiver.call(Op::Wait, &[ending(PartKind::Cancelled, 7)], 100_000);
        receiver.call(Op::Wait, &[matched], 100_010).wait(&[1 << 40], 100_020);
        let trace = trace.finish();
        assert_eq!(
            [first_hit(&trace, 0), first_hit(&trace, 2)],
            [Some(filler + 4), Some(filler + 5)]
        );
        assert_eq!(build(&trace, None).report.unmatched, 0);
    }
}

#[test]
fn tags_and_communicators_keep_messages_apart() {
    let mut trace = TraceBuilder::new(2);
    trace
        .rank(0)
        .compute(10)
        .send(1, 20)
        .compute(10)
        .tag(1)
        .send(1, 40)
        .compute(10)
        .comm(2)
        .send(1, 60);
    trace.rank(1).recv(0, 70).comm(2).tag(1).irecv(0, 0, 71).comm(0).recv(0, 80).wait(&[0], 90);
    let trace = trace.finish();
    assert_eq!([0, 2, 4].map(|event| first_hit(&trace, event)), [Some(0), Some(2), Some(3)]);
}

#[test]
fn freed_and_forgotten_requests_still_move_their_messages() {
    let mut trace = TraceBuilder::new(2);
    trace.rank(0).compute(10).isend(1, 0, 20).call(Op::Other, &[ending(PartKind::Freed, 0)], 21);
    trace.rank(0).compute(9).isend(1, 1, 40).compute(10).send(1, 60);
    trace.rank(1).recv(0, 30).irecv(0, 5, 31).recv(0, 70);
    let trace = trace.finish();
    assert_eq!([0, 3, 5].map(|event| first_hit(&trace, event)), [Some(0), Some(2), Some(2)]);
}

#[test]
fn what_stays_open_for_many_windows_is_still_matched() {
    let mut trace = TraceBuilder::new(3);
    trace.rank(0).compute(10).tag(9).send(1, 20).tag(0);
    trace.rank(2).recv(0, 1_000_000);
    for (rank, step) in (1..400).flat_map(|step| [(0, step), (1, step)]) {
        trace.rank(rank).compute_until(step * 1000).comm(1).allreduce(step * 1000 + 500).comm(0);
    }
    trace.rank(0).send(2, 400_000);
    trace.rank(1).tag(9).recv(0, 400_000);
    let trace = trace.finish();
    let graph = build(&trace, Some(20));
    assert!(graph.plan.windows.len() > 40);
    assert_gives_back(&as_recorded(&graph), &trace);
    assert_eq!(as_recorded(&graph)[1].last().unwrap().links.len(), 1);
}

/// Rank 0's first chunk has 4,096 of the sends, and the second of them is the largest.
#[test]
fn a_far_wait_keeps_edges_only_for_messages_that_no_later_one_covers() {
    const SENDS: u64 = 5000;
    let mut trace = TraceBuilder::new(2);
    for send in 0..SENDS {
        let (at, bytes) =
            (1_000_000 * (send as i64 + 1), if send == 1 { 2 << 20 } else { 1 << 20 });
        trace.rank(0).bytes(bytes).compute_until(at).isend(1, send, at + 100);
        trace.rank(1).bytes(bytes).compute_until(at + 1000).recv(0, at + 110_000);
    }
    let end_ns = trace.rank(1).now_ns();
    trace.rank(0).wait(&Vec::from_iter(0..SENDS), end_ns);
    let trace = trace.finish();
    for window_events in [None, Some(1000)] {
        let graph = build(&trace, window_events);
        let timeline = as_recorded(&graph);
        assert_gives_back(&timeline, &trace);
        let links = &timeline[0].last().unwrap().links;
        assert_eq!(links.len() as u64, 2 * (SENDS - 4096 + 2));
        // The edge from its own post of the largest comes second.
        assert_eq!(timeline[0].last().unwrap().causes[1].0, 2_000_000);
        // The receiver is late for a send that has no edge of its own.
        let late =
            replay(&graph, &|rank, event| if (rank, event) == (1, 20) { 1 << 40 } else { 0 });
        let (wait, post_ns) = (timeline[0].last().unwrap(), late[1].last().unwrap().start);
        let (_, cost_ns) = wait.causes[links.len() - 2];
        assert!(post_ns > 1 << 40);
        assert_eq!(late[0].last().unwrap().end, post_ns + cost_ns + wait.residual);
    }
}

/// With a tag for each message, none covers another, and every edge is kept.
#[test]
fn covered_sends_receives_and_null_requests_change_no_time() {
    let graph = |tags: bool| {
        let mut trace = TraceBuilder::new(2);
        for turn in 0..5000 {
            let (at, tag) = (1_000_000 * (turn as i64 + 1), if tags { turn as i32 } else { 0 });
            let sender = trace.rank(0).bytes(1 << 20).tag(tag).compute_until(at);
            sender.isend(1, 2 * turn, at + 100).isend(RankId::NONE.0, 2 * turn + 1, at + 200);
            trace.rank(1).bytes(1 << 20).tag(tag).compute_until(at).irecv(0, turn, at + 100);
        }
        for (rank, requests) in [(0, 10_000), (1, 5000)] {
            trace.rank(rank).wait(&Vec::from_iter(0..requests), 5_000_110_000);
        }
        build(&trace.finish(), Some(2000))
    };
    let [covered, whole] = [false, true].map(graph);
    let bytes =
        |graph: &MemoryGraph| graph.tiles.iter().flatten().map(|it| it.len()).sum::<usize>();
    assert!(2 * bytes(&covered) < bytes(&whole));
    for (late, event) in [(0, 0), (1, 20), (0, 9000), (1, 9000)] {
        let change = |rank, own| if (rank, own) == (late, event) { DELAY } else { 0 };
        let [ours, theirs] = [&covered, &whole].map(|graph| replay(graph, &change));
        for (ours, theirs) in ours.iter().zip(&theirs) {
            assert!(ours.iter().map(|it| it.end).eq(theirs.iter().map(|it| it.end)));
            let [ours, theirs] = [ours, theirs].map(|all| all.last().unwrap());
            assert!(ours.end > 5_000_000_000 + DELAY && ours.links.len() < theirs.links.len());
        }
    }
}

#[test]
fn a_rank_may_wait_through_the_whole_trace() {
    let mut trace = TraceBuilder::new(3);
    trace.rank(2).irecv(0, 0, 5).irecv(1, 1, 10).wait(&[1, 0], 1_000_000);
    trace.rank(1).tag(9).irecv(0, 0, 5).tag(0);
    for at in (1..400).map(|step| step * 1000) {
        trace.rank(0).compute_until(at).send(1, at + 10).recv(1, at + 500);
        trace.rank(1).recv(0, at + 200).send(0, at + 210);
    }
    trace.rank(0).send(2, 400_000).tag(9).send(1, 400_100);
    trace.rank(1).wait(&[0], 400_200).send(2, 400_300);
    let trace = trace.finish();
    let timeline = as_recorded(&build(&trace, Some(20)));
    assert_gives_back(&timeline, &trace);
    assert_eq!(timeline[2][2].links.len(), 2);
}

#[test]
fn a_collective_with_something_open_across_it_is_no_cut() {
    for open in [false, true] {
        let mut trace = TraceBuilder::new(2);
        for at in (1..=20).map(|step| step * 1000) {
            trace.rank(0).compute_until(at).send(1, at + 10).allreduce(at + 500);
            let receiver = trace.rank(1).compute_until(at);
            _ = if open {
                receiver.allreduce(at + 500).recv(0, at + 600)
            } else {
                receiver.recv(0, at + 90).allreduce(at + 500)
            };
        }
        let graph = build(&trace.finish(), Some(6));
        as_recorded(&graph);
        assert_eq!(graph.plan.windows.iter().filter(|window| window.cut).count() > 10, !open);
        assert_eq!(graph.plan.windows.iter().any(|window| window.cut), !open);
    }
}

#[test]
fn a_few_unmatched_halves_are_counted() {
    let mut trace = TraceBuilder::new(2);
    let probe = trace.rank(1).tag(5).part(PartKind::Probe, 0, None);
    trace.rank(0).send(1, 10).ssend(1, 20);
    trace.rank(1).call(Op::Probe, &[probe], 5).tag(0).recv(0, 30).tag(4).recv(0, 40);
    let trace = trace.finish();
    let graph = build(&trace, Some(1));
    assert_gives_back(&as_recorded(&graph), &trace);
    assert_eq!((graph.report.messages, graph.report.unmatched), (2, 2));
    assert!(graph.report.findings[0].affects_answers);
}

fn refusal(trace: &MemoryTrace) -> String {
    build_in_memory(trace).unwrap_err().to_string()
}

#[test]
fn a_cycle_is_refused_with_its_ranks_and_calls() {
    let mut messages = TraceBuilder::new(3);
    messages.rank(0).compute(5).send(1, 6);
    messages.rank(1).recv(0, 10).recv(2, 20).send(2, 30);
    messages.rank(2).recv(1, 20).send(1, 30);
    let error = refusal(&messages.finish());
    assert!(
        error.contains("cycle") && error.contains("rank 1's recv (event 1, step 0)"),
        "{error}"
    );
    assert!(error.contains("rank 2's recv (event 0") && !error.contains("rank 0"), "{error}");

    let mut instant = TraceBuilder::new(2);
    instant.rank(0).recv(1, 0).allreduce(0);
    instant.rank(1).allreduce(0).send(0, 0);
    assert!(refusal(&instant.finish()).contains("rank 1's allreduce"));
}

#[test]
fn collectives_that_do_not_line_up_are_refused() {
    let mut trace = TraceBuilder::new(2);
    trace.rank(0).allreduce(10);
    trace.rank(1).collective(Collective::Bcast, Some(1), 10);
    assert!(
        refusal(&trace.finish())
            .contains("rank 0 calls allreduce at 0 ns where rank 1 calls bcast")
    );
}

/// A ring of four ranks, each of which stops after so many calls of its ten steps.
fn ring(calls: [usize; 4], collectives: bool, partial: bool) -> MemoryTrace {
    let mut trace = TraceBuilder::new(4);
    for (rank, calls) in (0..4).zip(calls) {
        for call in 0..calls.min(40) as i64 {
            let (rank, next, before) =
                (trace.rank(rank).step(call as u32 / 4), (rank + 1) % 4, (rank + 3) % 4);
            match call % 4 {
                1 => rank.send(next, call * 100 + 100),
                2 => rank.recv(before, call * 100 + 100),
                3 if collectives => rank.allreduce(call * 100 + 100),
                _ => rank.compute(100),
            };
        }
    }
    let trace = trace.finish();
    trace.begin(&TraceHeader { partial, ..trace.header() }).unwrap();
    trace
}

#[test]
fn a_cut_off_trace_is_refused_or_trimmed_to_its_last_complete_step() {
    for collectives in [true, false] {
        let error = refusal(&ring([40, 26, 40, 40], collectives, false));
        assert!(
            error.contains("rank 1 is cut off in step 6") && error.contains("--partial"),
            "{error}"
        );
        let graph = build(&ring([34, 26, 40, 31], collectives, true), Some(16));
        assert_gives_back(&as_recorded(&graph), &ring([24; 4], collectives, false));
        assert_eq!((graph.plan.main_group().steps.len(), graph.report.unmatched), (6, 0));
        assert!(graph.report.partial.unwrap().contains("trimmed to step 5"));
    }
    assert!(refusal(&ring([26, 26, 26, 26], true, false)).contains("are cut off"));
    assert_eq!(build(&ring([40; 4], true, true), None).report.partial, None);
    assert!(refusal(&ring([40, 2, 40, 40], true, true)).contains("no complete step"));
}

/// A ring with no step marks and no collective. All stall in step 20, and rank 1 has `steps` of 30.
fn unmarked_ring(steps: i64, partial: bool) -> MemoryTrace {
    let mut trace = TraceBuilder::new(4);
    for rank in 0..4 {
        trace.rank(rank).step(ripplecast_trace::Step::NONE.0);
        for step in 0..if rank == 1 { steps } else { 30 } {
            let own = trace.rank(rank).compute(if step == 20 { 50_000_000 } else { 1_000_000 });
            let now_ns = own.now_ns();
            own.send((rank + 1) % 4, now_ns + 300).recv((rank + 3) % 4, now_ns + 3000);
        }
    }
    let trace = trace.finish();
    trace.begin(&TraceHeader { partial, ..trace.header() }).unwrap();
    trace
}

#[test]
fn an_unmarked_trace_that_is_cut_off_is_refused_or_trimmed() {
    for steps in [15, 29] {
        assert!(refusal(&unmarked_ring(steps, false)).contains("rank 1 is cut off"));
        let graph = build(&unmarked_ring(steps, true), None);
        let kept = graph.plan.main_group().steps.len() as i64;
        assert_eq!((kept, graph.report.unmatched), (steps, 0));
    }
    assert_eq!(build(&unmarked_ring(30, false), None).report.partial, None);
}

/// Rank 0 sends 30 times. Rank 1 reads `reads` of them, in as many steps or in the last.
fn unread(reads: i64, is_marked: bool) -> MemoryTrace {
    let mut trace = TraceBuilder::new(2);
    for message in 0..30 {
        let step = if is_marked { message as u32 / 5 } else { ripplecast_trace::Step::NONE.0 };
        let sent_ns = (message + 1) * 1_000_000;
        trace.rank(0).step(step).compute_until(sent_ns).send(1, sent_ns + 300);
        if message < reads {
            trace.rank(1).step(step).compute_until(sent_ns).recv(0, sent_ns + 3000);
        }
    }
    trace.finish()
}

#[test]
fn last_sends_that_nobody_reads_are_only_a_warning() {
    for (reads, is_marked) in [(28, false), (15, false), (28, true), (26, true)] {
        let trace = unread(reads, is_marked);
        let graph = build(&trace, None);
        assert_gives_back(&as_recorded(&graph), &trace);
        let report = graph.report;
        assert_eq!((report.unmatched, report.count("may_be_cut_off")), (30 - reads as u64, 1));
    }
    assert_eq!(build(&unread(30, false), None).report.count("may_be_cut_off"), 0);
    assert!(refusal(&unread(15, true)).contains("rank 1 is cut off in step 2"));
}

#[test]
fn a_job_whose_only_sends_are_unread_last_ones_is_accepted() {
    let mut trace = TraceBuilder::new(2);
    for (rank, step) in [0, 1].into_iter().flat_map(|rank| (0..10).map(move |step| (rank, step))) {
        trace.rank(rank).step(step).compute(1000);
    }
    trace.rank(1).send(0, 10_100).send(0, 10_200);
    assert_eq!(build(&trace.finish(), None).report.unmatched, 2);
}

#[test]
fn what_an_earlier_release_accepted_is_built_whole_with_a_warning() {
    let refused = [
        unmarked_ring(15, false),
        ring([40, 26, 40, 40], true, false),
        ring([40, 2, 40, 40], true, true),
        ring([40, 40, 0, 40], true, false),
        unread(0, true),
    ];
    for trace in refused {
        let cause = refusal(&trace);
        let graph = build_as(&trace, None, Accepted::Events).unwrap();
        assert_gives_back(&as_recorded(&graph), &trace);
        let warning =
            graph.report.findings.iter().find(|it| it.name == "accepted_earlier").unwrap();
        assert!(warning.affects_answers && warning.text.contains(&cause[..20]), "{cause}");
    }

    let (trace, steps) = (unmarked_ring(30, false), Some(StepChoice::Region("gone".into())));
    assert!(build_as(&trace, steps.clone(), Accepted::Events).is_err());
    let graph = build_as(&trace, steps, Accepted::Whole).unwrap();
    assert_eq!(
        (graph.plan.main_group().steps.len(), graph.report.count("accepted_earlier")),
        (30, 1)
    );
}

#[test]
fn a_missing_rank_is_refused_or_labelled() {
    assert!(refusal(&ring([40, 40, 0, 40], true, false)).contains("rank 2 is missing"));
    let trace = ring([40, 40, 0, 40], true, true);
    let graph = build(&trace, Some(16));
    assert_gives_back(&as_recorded(&graph), &trace);
    assert_eq!(
        (graph.report.partial.as_deref(), graph.report.unmatched),
        (Some("rank 2 is missing"), 20)
    );
}

#[test]
fn a_received_eager_send_is_not_carried_until_its_wait() {
    const STEPS: i64 = 400;
    let mut trace = TraceBuilder::new(2);
    for (rank, peer) in [(0, 1), (1, 0)] {
        let own = trace.rank(rank);
        for step in 0..STEPS {
            let sent_ns = step * 10_000 + 8000;
            own.compute_until(sent_ns)
                .isend(peer, step as u64, sent_ns + 200)
                .recv(peer, sent_ns + 2000);
        }
        own.wait(&Vec::from_iter(0..STEPS as u64), STEPS * 10_000 + 500);
    }
    let trace = trace.finish();
    assert_same_in_any_windows(&trace, &[7, 100, 5000], "one wait at the end");
    let graph = build(&trace, Some(100));
    let tiles = graph.tiles.iter().flatten().map(|tile| Tile::decode(tile).unwrap());
    let tiles: Vec<_> = tiles.collect();
    assert!(graph.tiles.len() > 20 && tiles.iter().all(|tile| tile.carried <= 4));
    assert!(tiles.iter().flat_map(|tile| &tile.actions).all(|action| !action.unlinked));
}

#[test]
fn a_rank_that_stops_early_with_nothing_open_is_not_taken_for_whole() {
    // With longer steps it ends with the others, as a part of a coupled job does.
    for (step_ns, stopped) in [(1000, 1), (1500, 0)] {
        let mut trace = TraceBuilder::new(3);
        for (rank, steps, step_ns) in [(0, 6, 1000), (1, 6, 1000), (2, 4, step_ns)] {
            for step in 0..steps {
                trace.rank(rank).step(step).compute(step_ns);
            }
        }
        assert_eq!(build(&trace.finish(), None).report.count("stops_early"), stopped);
    }
}

#[test]
fn a_step_in_which_all_ranks_stop_with_nothing_open_is_not_taken_for_whole() {
    for is_cut in [true, false] {
        let mut trace = TraceBuilder::new(3);
        for (step, rank) in (0..6).flat_map(|step| (0..3).map(move |rank| (step, rank))) {
            let own = trace.rank(rank).step(step).compute(1000);
            if step < 5 || !is_cut {
                own.allreduce(i64::from(step + 1) * 2000);
            }
        }
        let report = build(&trace.finish(), None).report;
        assert_eq!(report.count("last_step_is_short"), u64::from(is_cut));
    }
}

#[test]
fn an_unmarked_rank_that_stops_before_its_last_send_is_told_from_one_that_lost_a_record() {
    for (lost, stopped) in [(11, 1), (5, 0)] {
        let mut trace = TraceBuilder::new(2);
        for round in 0..12 {
            let at = round * 1_000_000;
            trace.rank(0).compute_until(at + 800_000).recv(1, at + 905_000);
            let own = trace.rank(1).compute_until(at + 900_000);
            if round != lost {
                own.send(0, at + 901_000);
            }
        }
        assert_eq!(build(&trace.finish(), None).report.count("stops_before_sending"), stopped);
    }
}

#[test]
fn the_shortest_of_some_unlike_steps_may_come_last() {
    let mut trace = TraceBuilder::new(2);
    for (step, sums) in (0..).zip([9, 11, 10, 9, 8]) {
        for (rank, _) in (0..2).flat_map(|rank| (0..sums).map(move |sum| (rank, sum))) {
            let end_ns = trace.rank(rank).now_ns() + 2000;
            trace.rank(rank).step(step).compute(1000).allreduce(end_ns);
        }
    }
    let report = build(&trace.finish(), None).report;
    let short = report.findings.iter().find(|it| it.name == "last_step_is_short");
    assert_eq!(short.map(|it| it.affects_answers), Some(false));
}

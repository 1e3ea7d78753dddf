//! The range of a prediction from a trace that leaves edges open.

use ripplecast_judge::{Machine, Scale, execute, generate};
use ripplecast_sim::{MemoryGraph, Protocol};
use ripplecast_trace::{Collective, MemoryTrace, Op, Part, PartKind, RankId, TraceBuilder};

use crate::support::{graph, laid_out, scenario};

const US: i64 = 1000;
const MS: i64 = 1_000_000;

/// What a scenario adds to the total: at the low end, in the likeliest replay, and at the high end.
fn added_ns(graph: &MemoryGraph, flags: &str, partitions: u32, protocol: Protocol) -> [i64; 3] {
    let run = graph.run(&scenario(flags), partitions, protocol).unwrap();
    let likeliest = &run.outlines[0];
    let [low, high] = run.range.as_ref().map_or([likeliest; 2], <[_; 2]>::each_ref);
    [low, likeliest, high].map(|own| own.total().0 - graph.plan.windows.last().unwrap().end.0)
}

/// In each step rank 1 has so many pieces of 20 ms in all, with a test after each. That after the
/// `success`th completes a receive, and rank 0 sends just before.
fn polled(pieces: i64, success: i64, region: &str) -> MemoryTrace {
    let (mut trace, piece_ns) = (TraceBuilder::new(2), 20 * MS / pieces);
    let sum = Part { bytes: 8, ..Part::new(PartKind::Collective(Collective::Allreduce)) };
    for step in 0..20 {
        let (start_ns, end_ns) = (step * 20_020 * US, (step + 1) * 20_020 * US);
        let sent_ns = start_ns + success * piece_ns - 100 * US;
        trace.rank(0).step(step as u32).compute_until(sent_ns).send(1, sent_ns + US);
        let poller = trace.rank(1).step(step as u32).irecv(0, 0, start_ns);
        for piece in 1..=pieces {
            let (at_ns, done) =
                (start_ns + piece * piece_ns, Vec::from_iter((piece == success).then_some(0)));
            poller.region(region).compute_until(at_ns - 200).region("").test(&done, at_ns);
        }
        for rank in 0..2 {
            trace.rank(rank).call(Op::Collective(Collective::Allreduce), &[sum], end_ns);
        }
    }
    trace.finish()
}

/// Two programs give these rows. One has 100 pieces of work, and takes twice as long at half the
/// speed. The other idles until its message comes, so that only its last 10 pieces count.
#[test]
fn short_pieces_between_polls_may_be_work_or_waiting() {
    let trace = polled(100, 90, "");
    for window_events in [None, Some(7)] {
        let graph = laid_out(&trace, window_events, 1);
        let [low, likeliest, high] =
            added_ns(&graph, "--slow-compute rank=1,by=100%", 1, Protocol::Ahead);
        assert!(low == likeliest && (39 * MS..41 * MS).contains(&low), "{low}");
        assert!((399 * MS..401 * MS).contains(&high), "{high}");
        let delay = "--delay rank=0,step=3,for=50ms";
        assert!(added_ns(&graph, delay, 1, Protocol::Ahead).iter().all(|&ns| ns == 50 * MS));
    }
}

/// However many there are, and so whether or not they were merged before that was known.
#[test]
fn pieces_between_polls_of_which_none_succeeds_are_work() {
    let sum = Part { bytes: 8, ..Part::new(PartKind::Collective(Collective::Allreduce)) };
    for pieces in [100, 2048, 2049, 9000] {
        let (mut trace, step_ns) = (TraceBuilder::new(2), (pieces + 1) * 100 * US);
        for step in 0..4 {
            let start_ns = step * step_ns;
            trace.rank(0).step(step as u32).compute_until(start_ns + US);
            for at_ns in (1..=pieces).map(|piece| start_ns + piece * 100 * US) {
                trace.rank(1).step(step as u32).compute_until(at_ns - 200).test(&[], at_ns);
            }
            for rank in 0..2 {
                trace.rank(rank).call(
                    Op::Collective(Collective::Allreduce),
                    &[sum],
                    start_ns + step_ns,
                );
            }
        }
        let trace = trace.finish();
        for window_events in [None, Some(70)] {
            let graph = laid_out(&trace, window_events, 1);
            let added = added_ns(&graph, "--slow-compute rank=1,by=100%", 1, Protocol::Ahead);
            let work_ns = 4 * pieces * 100 * US;
            assert!(
                added.iter().all(|ns| (ns - work_ns).abs() < work_ns / 100),
                "{pieces}: {added:?}"
            );
        }
    }
}

/// One twin sleeps between its tests and then blocks, and the other works there.
#[test]
fn thousands_of_pieces_between_tests_before_their_wait_may_be_work_or_waiting() {
    let (mut trace, step_ns) = (TraceBuilder::new(2), 400 * MS);
    for step in 0..4 {
        let (start_ns, end_ns) = (step * step_ns, (step + 1) * step_ns);
        trace.rank(0).step(step as u32).compute_until(end_ns - 5 * US).send(1, end_ns - 4 * US);
        let poller = trace.rank(1).step(step as u32).irecv(0, 0, start_ns);
        for at_ns in (1..=3000).map(|piece| start_ns + piece * 100 * US) {
            poller.compute_until(at_ns - 200).test(&[], at_ns);
        }
        poller.wait(&[0], end_ns);
    }
    let graph = laid_out(&trace.finish(), None, 1);
    let added = added_ns(&graph, "--slow-compute rank=1,by=100%", 1, Protocol::Ahead);
    assert!(added[0] < MS && added[1] < MS && added[2] > 750 * MS, "{added:?}");
}

/// The same twins with five pieces of 4 ms, which count as work. The one that idles absorbs a delay.
#[test]
fn long_pieces_between_polls_may_be_work_or_waiting() {
    let trace = polled(5, 5, "");
    for window_events in [None, Some(3), Some(7)] {
        let graph = laid_out(&trace, window_events, 1);
        let added_ms =
            |flags| added_ns(&graph, flags, 1, Protocol::Ahead).map(|ns| (ns + MS / 2) / MS);
        assert_eq!(added_ms("--slow-compute rank=1,by=100%"), [0, 400, 400]);
        assert_eq!(added_ms("--delay rank=1,step=3,for=5ms"), [0, 5, 5]);
        assert_eq!(added_ns(&graph, "--slow-compute by=0%", 1, Protocol::Ahead), [0; 3]);
    }
}

/// The message came at some time in the flush, so the polls before it may have been one wait for it.
#[test]
fn a_long_flush_that_ends_a_spin_may_be_waiting() {
    for polls_after in [0, 150, 4500] {
        let mut trace = TraceBuilder::new(2);
        trace.rank(0).compute(12 * MS).send(1, 12 * MS + US);
        let poller = trace.rank(1).irecv(0, 0, 0);
        (1..=10_000).for_each(|turn| _ = poller.test(&[], turn * US));
        poller.call(Op::Flush, &[], 15 * MS);
        (1..=polls_after).for_each(|turn| _ = poller.test(&[], 15 * MS + turn * US));
        poller.test(&[0], poller.now_ns() + US);
        let graph = laid_out(&trace.finish(), None, 1);
        let added = added_ns(&graph, "--trim rank=0,over=5ms,to=2ms", 1, Protocol::Ahead);
        assert!(added[0] <= -10 * MS && added[1..] == [0; 2], "{polls_after}: {added:?}");
    }
}

/// In one program it is a task, which takes longer on a slower core. In the other it is an interruption.
#[test]
fn a_long_block_amid_a_spin_may_be_work() {
    let mut trace = TraceBuilder::new(2);
    let poller = trace.rank(1).irecv(0, 0, 0);
    for turn in 0..1000 {
        let end_ns = poller.now_ns() + 5 * US;
        poller.region("poll").test(&[], end_ns);
        poller.region("tasks").compute(if turn == 300 { MS } else { 10 });
        poller.region("").compute(10);
    }
    let sent_ns = poller.now_ns();
    poller.region("poll").test(&[0], sent_ns + US);
    trace.rank(0).compute(sent_ns).send(1, sent_ns + US);
    let graph = laid_out(&trace.finish(), None, 1);
    let added = added_ns(&graph, "--slow-compute rank=1,by=100%", 1, Protocol::Ahead);
    assert!(added[0] == 0 && added[2] >= MS, "{added:?}");
}

#[test]
fn pieces_in_a_region_of_their_own_are_surely_work_if_they_go_on_after_the_message() {
    for (success, low_ms) in [(90, 400), (100, 0)] {
        let graph = laid_out(&polled(100, success, "work"), Some(50), 1);
        let added = added_ns(&graph, "--slow-compute rank=1,by=100%", 1, Protocol::Ahead);
        assert_eq!(added.map(|ns| (ns + MS / 2) / MS), [low_ms, 400, 400]);
    }
}

#[test]
fn a_range_is_the_same_in_any_windows_and_partitions_and_a_point_if_nothing_changes() {
    let mut open = 0;
    for seed in 0..12 {
        let scale = Scale { ranks: 24..=40, steps: 3..=4, work_ns: 20_000..=300_000 };
        let run = execute(&generate(seed, scale), &Machine::draw(seed), None);
        let Ok(trace) = run.table.import() else { continue };
        let (whole, windowed) = (laid_out(&trace, None, 1), graph(&trace));
        let nothing = "--slow-compute by=0%";
        assert_eq!(added_ns(&windowed, nothing, 1, Protocol::Ahead), [0; 3], "seed {seed}");
        for flags in ["--delay rank=3,for=2ms", "--jitter share=5%,detour=200us"] {
            let own = added_ns(&whole, flags, 1, Protocol::Ahead);
            for protocol in [Protocol::Ahead, Protocol::Ordered] {
                assert_eq!(added_ns(&windowed, flags, 3, protocol), own, "seed {seed}, {flags}");
            }
            open += usize::from(own[0] < own[2]);
        }
    }
    assert!(open > 0, "no program left an edge open that mattered");
}

/// Rank 0 buffers a large message and works for 200 ms. Rank 1's receive ends `lag_ns` after rank 0 is back in MPI.
fn buffered(lag_ns: i64) -> MemoryTrace {
    let (mut trace, end_ns) = (TraceBuilder::new(2), 203 * MS + lag_ns);
    let message = Part { peer: RankId(1), bytes: 1 << 20, ..Part::new(PartKind::BufferedSend) };
    trace.rank(0).compute(2 * MS).call(Op::Bsend, &[message], 3 * MS).compute(200 * MS);
    trace.rank(1).bytes(1 << 20).compute(MS).recv(0, end_ns);
    let barrier = Part::new(PartKind::Collective(Collective::Barrier));
    for rank in 0..2 {
        trace.rank(rank).call(Op::Collective(Collective::Barrier), &[barrier], end_ns + 5 * US);
    }
    trace.finish()
}

/// With a long lag, two jobs give these rows. In one the data needed the sender, and the receiver was
/// then preempted, so its wait absorbs a delay. In the other the transfer took all that time.
#[test]
fn a_receive_that_ends_long_after_its_senders_return_may_have_waited_for_that() {
    for window_events in [None, Some(1), Some(2), Some(3)] {
        for (lag_ms, expected_ms) in [(1, [0; 3]), (130, [99, 99, 0]), (3000, [99, 99, 0])] {
            let graph = laid_out(&buffered(lag_ms * MS), window_events, 1);
            let added = added_ns(&graph, "--delay rank=1,for=100ms", 1, Protocol::Ahead);
            assert_eq!(added.map(|ns| (ns + MS / 2) / MS), expected_ms, "{lag_ms} ms");
            assert_eq!(added_ns(&graph, "--slow-compute by=0%", 1, Protocol::Ahead), [0; 3]);
        }
    }
}

#[test]
fn cancelled_receives_in_a_programs_polling_loops_change_no_prediction() {
    let mut polling = 0;
    for seed in 139_000_000..139_000_080 {
        let scale = Scale { ranks: 4..=12, steps: 5..=6, work_ns: 200_000..=2_000_000 };
        let plain = execute(&generate(seed, scale), &Machine::draw(seed), None).table;
        let vain = plain.with_cancels_in_polls();
        if vain.events() > plain.events() {
            polling += 1;
            let graphs = [plain, vain].map(|table| laid_out(&table.import().unwrap(), None, 1));
            for flags in ["--slow-compute by=-50%", "--delay rank=1,for=5ms"] {
                let [plain, vain] =
                    graphs.each_ref().map(|own| added_ns(own, flags, 1, Protocol::Ahead)[1]);
                assert!(
                    (plain - vain).abs() <= plain.abs() / 100,
                    "{seed} {flags}: {plain} {vain}"
                );
            }
        }
    }
    assert!(polling >= 10, "{polling}");
}

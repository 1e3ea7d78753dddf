//! Clock repair: offsets and drift first, and then shifts.

use ripplecast_graph::{BuildError, build_in_memory};
use ripplecast_synth::{Pattern, Spec};
use ripplecast_trace::setup::{KEEP_CLOCKS, REPAIR_CLOCKS};
use ripplecast_trace::{
    ChunkBody, ChunkSink, ClockSample, Collective, Event, MemoryTrace, Nanos, Op, PartKind, RankId,
    RankWriter, TraceBuilder,
};

use crate::replay::{Timeline, as_recorded, assert_gives_back, build, recorded};

/// The same trace with `misread` clocks, which are compared with the true one if `sampled`.
fn skewed(trace: &MemoryTrace, sampled: bool, misread: impl Fn(u32, i64) -> i64) -> MemoryTrace {
    said_to_be(None, trace, sampled, misread)
}

/// The same with a user's word on its clocks.
fn said_to_be(
    word: Option<&str>,
    trace: &MemoryTrace,
    sampled: bool,
    misread: impl Fn(u32, i64) -> i64,
) -> MemoryTrace {
    let (copy, times) = (MemoryTrace::default(), recorded(trace));
    copy.begin(&trace.header()).unwrap();
    for rank in 0..trace.header().ranks {
        let mut writer = RankWriter::new(RankId(rank), &(rank / 8).to_string());
        word.filter(|_| rank == 0).inspect(|word| writer.count(word, 1));
        let own = &times[rank as usize];
        for true_ns in [own[0].0, own[own.len() - 1].1].into_iter().filter(|_| sampled) {
            let local_ns = misread(rank, true_ns);
            writer.clock_sample(ClockSample {
                local: Nanos(local_ns),
                offset: Nanos(true_ns - local_ns),
            });
        }
        let mut last = Nanos(i64::MIN);
        for chunk in trace.chunks(RankId(rank)) {
            for event in ChunkBody::decode(&chunk.bytes).unwrap().events() {
                let start = last.max(Nanos(misread(rank, event.start.0)));
                last = start.max(Nanos(misread(rank, event.end.0)));
                writer.push(Event { start, end: last, ..event }, &copy).unwrap();
            }
        }
        writer.finish(&copy).unwrap();
    }
    copy
}

/// The furthest that any end is from the truth, on rank 0's clock.
fn worst_error_ns(timeline: &Timeline, truth: &MemoryTrace) -> i64 {
    let truth = recorded(truth);
    let ranks = timeline.iter().zip(&truth);
    ranks
        .flat_map(|(own, truth)| own.iter().zip(truth).map(|(a, b)| (a.end - b.1).abs()))
        .max()
        .unwrap()
}

fn dice(rank: u32, time_ns: i64) -> i64 {
    ((u64::from(rank) << 40 ^ time_ns as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as i64
}

/// Up to a day and 50 ppm.
fn offset_and_drift(rank: u32, time_ns: i64) -> i64 {
    let (offset_ns, ppm) = (dice(rank, 1) * 5_000_000, dice(rank, 2) % 101 - 50);
    if rank == 0 { time_ns } else { time_ns + offset_ns + time_ns * ppm / 1_000_000 }
}

#[test]
fn recorded_comparisons_are_applied() {
    let truth = Spec::new(Pattern::Ocean, 24, 10, 1).in_memory();
    let graph = build(&skewed(&truth, true, offset_and_drift), None);
    assert!(worst_error_ns(&as_recorded(&graph), &truth) <= 2);
    assert_eq!(graph.report.repaired, 0);
}

#[test]
fn offsets_and_drift_are_estimated() {
    for (pattern, steps) in
        [(Pattern::Ocean, 40), (Pattern::Solver, 3), (Pattern::Split, 3), (Pattern::Coupled, 40)]
    {
        let truth = Spec { ranks_per_node: 8, ..Spec::new(pattern, 32, steps, 2) }.in_memory();
        let graph = build(&skewed(&truth, false, offset_and_drift), None);
        let error_ns = worst_error_ns(&as_recorded(&graph), &truth);
        assert!(error_ns < 25_000, "{pattern} is {error_ns} ns off");
        assert!(graph.report.count("clock_repaired") > 0);
    }
}

#[test]
fn what_no_clock_explains_is_shifted_across_any_window() {
    for pattern in [Pattern::Solver, Pattern::Split] {
        let truth = Spec::new(pattern, 12, 2, 3).in_memory();
        let trace = skewed(&truth, false, |rank, time_ns| time_ns + dice(rank, time_ns) % 8000);
        let timelines = [None, Some(40), Some(300)].map(|window_events| {
            let graph = build(&trace, window_events);
            assert!(graph.report.count("calls_shifted") > 10);
            let times = |entries: Vec<crate::replay::Entry>| {
                entries.iter().map(|e| (e.start, e.end)).collect()
            };
            assert!(worst_error_ns(&as_recorded(&graph), &truth) < 20_000);
            as_recorded(&graph).into_iter().map(times).collect::<Vec<Vec<_>>>()
        });
        assert!(timelines.iter().all(|timeline| *timeline == timelines[0]), "{pattern}");
    }
}

#[test]
fn one_bad_timestamp_moves_one_call() {
    let mut trace = TraceBuilder::new(2);
    for at in (1..=50).map(|round| round * 100_000) {
        let early_ns = if at == 2_000_000 { 30_000 } else { 0 };
        trace.rank(0).compute_until(at).send(1, at + 100).recv(1, at + 4000);
        trace.rank(1).recv(0, at + 2000 - early_ns).compute_until(at + 2100).send(0, at + 2200);
    }
    let trace = trace.finish();
    let graph = build(&trace, None);
    let (timeline, times) = (as_recorded(&graph), recorded(&trace));
    let moved = timeline.iter().flatten().zip(times.iter().flatten()).filter(|(a, b)| a.end != b.1);
    assert_eq!(moved.map(|(entry, _)| entry.end).collect::<Vec<_>>(), [2_000_001]);
    assert_eq!(graph.report.repaired, 1);
}

/// No collectives, and each rank sends one way only, to those that `peers` gives. Rank 0 stalls once.
fn one_way(ranks: u32, peers: fn(u32, u32) -> Vec<u32>) -> MemoryTrace {
    let mut trace = TraceBuilder::new(ranks);
    for step in 0..40 {
        let mut arrivals = Vec::new();
        for rank in 0..ranks {
            let stall_ns = if (rank, step) == (0, 9) { 90_000_000 } else { 0 };
            let own = trace.rank(rank).step(step);
            own.compute(10_000_000 + dice(rank, step.into()) % 200_000 + stall_ns);
            for peer in peers(rank, ranks) {
                let now_ns = own.now_ns();
                arrivals.push((rank, peer, now_ns + 2500));
                own.send(peer, now_ns + 250);
            }
        }
        for (from, to, arrival_ns) in arrivals {
            let end_ns = arrival_ns.max(trace.rank(to).now_ns() + 250);
            trace.rank(to).recv(from, end_ns);
        }
    }
    trace.finish()
}

#[test]
fn clocks_are_repaired_from_messages_that_go_one_way() {
    let ring = one_way(12, |rank, ranks| vec![(rank + 1) % ranks]);
    let chain = one_way(6, |rank, ranks| Vec::from_iter((rank + 1 < ranks).then_some(rank + 1)));
    let star = one_way(6, |rank, ranks| (1..ranks).filter(|_| rank == 0).collect());
    // If every receiver is ahead of its sender, no message arrives before it was sent.
    let all_ahead = |rank: u32, time_ns| time_ns + i64::from(rank) * 500_000_000;
    for (name, truth) in [("ring", ring), ("chain", chain), ("star", star)] {
        for misread in [offset_and_drift, all_ahead] {
            let graph = build(&said_to_be(Some(REPAIR_CLOCKS), &truth, false, misread), None);
            let error_ns = worst_error_ns(&as_recorded(&graph), &truth);
            assert!(error_ns < 50_000, "the {name} is {error_ns} ns off");
            // Unasked, it is the same if a message arrives before it is sent, and else refused.
            match build_in_memory(&skewed(&truth, false, misread)) {
                Ok(unasked) => assert!(unasked.tiles == graph.tiles && unasked.report.repaired > 0),
                Err(_) => assert!(graph.report.repaired == 0 && name != "ring"),
            }
        }
        assert_eq!(build(&truth, None).report.count("clock_repaired"), 0, "{name}");
    }
}

#[test]
fn a_receiver_that_lags_and_is_once_held_up_keeps_its_clock() {
    let mut trace = TraceBuilder::new(2);
    trace.rank(1).compute(50_000_000);
    for step in 0..30 {
        for rank in 0..2 {
            let own = trace.rank(rank).step(step).compute(1_000_000);
            let end_ns = own.now_ns() + if (rank, step) == (1, 7) { 9_000_000 } else { 100_000 };
            _ = if rank == 0 { own.send(1, end_ns) } else { own.recv(0, end_ns) };
        }
    }
    assert_eq!(build(&trace.finish(), None).report.count("clock_repaired"), 0);
}

/// Four ranks that compute for varying times and meet in nothing but one kind of collective.
fn meeting_only_in(kind: Collective) -> MemoryTrace {
    let mut trace = TraceBuilder::new(4);
    let root = matches!(kind, Collective::Bcast | Collective::Gather).then_some(1);
    for step in 0..40 {
        let entries = [0, 1, 2, 3].map(|rank| {
            trace
                .rank(rank)
                .step(step)
                .compute(1_000_000 + dice(rank, step.into()) % 200_000)
                .now_ns()
        });
        for rank in 0..4 {
            let needed = match kind {
                Collective::Bcast => &entries[1..=1],
                Collective::Gather if rank != 1 => &[],
                Collective::Scan => &entries[..rank],
                _ => &entries[..],
            };
            let end_ns = needed.iter().fold(entries[rank], |last, &entry| last.max(entry)) + 2000;
            trace.rank(rank as u32).collective(kind, root, end_ns);
        }
    }
    trace.finish()
}

#[test]
fn clocks_are_repaired_from_any_kind_of_collective() {
    use Collective::{Allgather, Bcast, Gather, Scan, Sync};
    for kind in [Sync, Allgather, Bcast, Gather, Scan] {
        let truth = meeting_only_in(kind);
        assert_eq!(worst_error_ns(&as_recorded(&build(&truth, None)), &truth), 0, "{kind:?}");
        let misread =
            |rank, time_ns| time_ns + [0, 300_000_000, -200_000_000, 700_000_000][rank as usize];
        let timeline = as_recorded(&build(&skewed(&truth, false, misread), None));
        let error_ns = worst_error_ns(&timeline, &truth);
        assert!(error_ns < 1_000_000, "{kind:?}: {error_ns} ns");
    }
}

#[test]
fn the_ranks_of_a_node_keep_one_clock() {
    let truth = Spec::new(Pattern::Ocean, 24, 10, 1).in_memory();
    let misread = |rank: u32, time_ns| time_ns + i64::from(rank / 8) * 300_000_000;
    let timeline = as_recorded(&build(&skewed(&truth, false, misread), None));
    let recorded = recorded(&truth);
    let error_ns = |rank: usize| timeline[rank][0].end - recorded[rank][0].1;
    for rank in 0..24 {
        assert_eq!(error_ns(rank), error_ns(rank / 8 * 8), "rank {rank}");
    }
    assert!(worst_error_ns(&timeline, &truth) < 10_000);
}

#[test]
fn clocks_are_repaired_from_sparse_all_to_alls() {
    let mut trace = TraceBuilder::new(4);
    for step in 0..40 {
        let work_ns = |rank| 1_000_000 + dice(rank, step) % 200_000;
        let entries = [0, 1, 2, 3].map(|rank| trace.rank(rank).compute(work_ns(rank)).now_ns());
        for rank in 0..4 {
            let (own, peers) = (trace.rank(rank), [(rank + 1) % 4, (rank + 3) % 4]);
            let mut parts = vec![own.part(PartKind::SparseAlltoall, RankId::NONE.0, None)];
            for kind in [PartKind::From, PartKind::To] {
                parts.extend(peers.map(|peer| own.part(kind, peer, None)));
            }
            let last_ns =
                peers.iter().fold(own.now_ns(), |ns, &peer| ns.max(entries[peer as usize]));
            own.call(Op::Collective(Collective::Alltoall), &parts, last_ns + 2000);
        }
    }
    let truth = trace.finish();
    let misread = |rank, time_ns| time_ns + i64::from(rank) * 300_000_000;
    let error_ns =
        worst_error_ns(&as_recorded(&build(&skewed(&truth, false, misread), None)), &truth);
    assert!(error_ns < 10_000, "{error_ns} ns");
}

/// Four ranks on nodes of their own send to rank 0, which works for `work_ns` of their 10 ms.
fn star(work_ns: i64, bytes: u64) -> MemoryTrace {
    star_of(|_| work_ns, bytes)
}

fn star_of(work_ns: impl Fn(u32) -> i64, bytes: u64) -> MemoryTrace {
    let mut trace = TraceBuilder::new(5).ranks_per_node(1);
    for step in 0..40 {
        let sent_ns = i64::from(step + 1) * 10_000_000;
        trace.rank(0).step(step).bytes(bytes).compute(work_ns(step));
        for peer in 1..5 {
            trace.rank(peer).step(step).bytes(bytes).compute_until(sent_ns).send(0, sent_ns + 500);
            let end_ns = trace.rank(0).now_ns().max(sent_ns + 1500) + 500;
            trace.rank(0).recv(peer, end_ns);
        }
    }
    trace.finish()
}

fn centre_ahead(rank: u32, time_ns: i64) -> i64 {
    time_ns - if rank == 0 { 0 } else { 1_000_000_000 }
}

/// It always waits as long, or waits unequally for messages of an unknown size.
#[test]
fn a_centre_that_may_be_ahead_is_moved_only_on_the_users_word() {
    let uneven = star_of(|step| 5_000_000 + i64::from(step % 3) * 100_000, 0);
    for truth in [star(5_000_000, 8), uneven] {
        let with = |word| said_to_be(word, &truth, false, centre_ahead);
        assert_gives_back(&as_recorded(&build(&truth, None)), &truth);

        let kept = with(Some(KEEP_CLOCKS));
        assert_gives_back(&as_recorded(&build(&kept, None)), &kept);
        let error_ns =
            worst_error_ns(&as_recorded(&build(&with(Some(REPAIR_CLOCKS)), None)), &truth);
        assert!(error_ns < 10_000, "{error_ns} ns");
        assert!(matches!(build_in_memory(&with(None)), Err(BuildError::Refused { .. })));
    }
}

#[test]
fn a_centre_that_starts_late_and_never_waits_is_not_doubted_on_its_senders_host() {
    for bytes in [8, 0] {
        let truth = star(12_000_000, bytes);
        let unchecked = |trace| build(trace, None).report.count("clocks_unchecked");
        let [unsampled, sampled] = [false, true].map(|it| skewed(&truth, it, centre_ahead));
        assert_eq!([&truth, &unsampled, &sampled].map(unchecked), [0, 1, 0], "{bytes}");
        assert_gives_back(&as_recorded(&build(&unsampled, None)), &unsampled);
    }
}

#[test]
fn receives_that_wait_for_the_senders_next_call_or_copy_an_unknown_size_keep_their_clock() {
    for (bytes, lag_ns, took_ns) in [(8, 20_000_000, 30_000_500), (0, 120_000_000, 3_000_000)] {
        let mut trace = TraceBuilder::new(2);
        for step in 0..20 {
            let at = i64::from(step) * 50_000_000;
            trace.rank(0).step(step).bytes(bytes).compute_until(at).send(1, at + 1000);
            let own = trace.rank(1).step(step).bytes(bytes);
            own.compute_until(at + lag_ns).recv(0, at + lag_ns + took_ns);
        }
        assert_eq!(build(&trace.finish(), None).report.count("clock_repaired"), 0, "{bytes}");
    }
}

/// Rank 1 lags by some milliseconds, and finds all its messages there.
#[test]
fn a_call_of_a_slower_kind_is_not_taken_to_have_waited() {
    const US: i64 = 1_000;
    for (kind, root) in [(Collective::Bcast, Some(0)), (Collective::Scan, None)] {
        let mut trace = TraceBuilder::new(3);
        for (rank, turn) in (0..3).flat_map(|rank| (0..6).map(move |turn| (rank, turn))) {
            let lag_us = i64::from(rank) * (5_000 + 300 * turn);
            let own = trace.rank(rank).bytes(8).compute_until((20_000 * turn + lag_us + 1) * US);
            let end_ns = own.now_ns() + 5 * US;
            own.tag(rank as i32).collective(kind, root, end_ns).tag(0);
            match (rank, turn) {
                (0, 0) => _ = own.compute(200 * US).send(1, end_ns + 201 * US),
                (1, 0) => _ = own.recv(0, end_ns + 40 * US),
                _ => {}
            }
        }
        let trace = trace.finish();
        assert_eq!(worst_error_ns(&as_recorded(&build(&trace, None)), &trace), 0, "{kind:?}");
    }
}

#[test]
fn collectives_with_equal_shares_show_a_clock_that_is_slightly_off() {
    for kind in [Collective::Alltoall, Collective::Allgather] {
        let mut job = TraceBuilder::new(16).ranks_per_node(8);
        let mut start_ns = 0;
        for step in 0..100 {
            let work_ns = |rank| 2_000_000 + dice(rank, step.into()) % 400_000;
            start_ns += (0..16).map(work_ns).max().unwrap() + 4_000;
            for rank in 0..16 {
                let own = job.rank(rank).step(step).bytes(4096).compute(work_ns(rank));
                own.collective(kind, None, start_ns);
            }
        }
        let truth = job.finish();
        assert_eq!(build(&truth, None).report.count("clock_repaired"), 0);
        let misread = skewed(&truth, false, |rank, ns| ns + i64::from(rank / 8) * 20_000);
        let entries = as_recorded(&build(&misread, None));
        assert!(worst_error_ns(&entries, &truth) <= 4_000, "{kind:?}");
    }
}

/// Two nodes leave each all-to-all 300 us apart: by a wrong clock, or since each exchanges only within itself.
#[test]
fn a_wrong_clock_and_an_exchange_in_rows_get_one_report_with_a_way_to_each() {
    let job = |lag_ns: i64, kind| {
        let mut job = TraceBuilder::new(8).ranks_per_node(4);
        for (step, rank) in (0..100).flat_map(|step| (0..8).map(move |rank| (step, rank))) {
            let left_ns = i64::from(step + 1) * 10_000_000 + i64::from(rank / 4) * lag_ns;
            let early_ns = 20_000 + i64::from(rank % 4) * (dice(rank, step.into()) % 600_000);
            let own = job.rank(rank).step(step).bytes(4096);
            let work_ns = left_ns - early_ns - own.now_ns();
            own.compute(work_ns).collective(kind, None, left_ns);
        }
        job.finish()
    };
    let ahead = |rank: u32, ns| ns + i64::from(rank / 4) * 300_000;
    let [dense, in_rows] = [0, 300_000].map(|lag_ns| job(lag_ns, Collective::Alltoall));
    let misread = skewed(&dense, false, ahead);
    for trace in [&misread, &in_rows] {
        let said = format!("{:?}", build(trace, None).report);
        assert!(said.contains("--keep-clocks") && !said.contains("disagreed"), "{said}");
    }
    assert!(worst_error_ns(&as_recorded(&build(&misread, None)), &dense) <= 20_000);
    let kept = said_to_be(Some(KEEP_CLOCKS), &in_rows, false, |_, ns| ns);
    assert_gives_back(&as_recorded(&build(&kept, None)), &in_rows);
    let proven = skewed(&job(0, Collective::Allreduce), false, ahead);
    assert!(format!("{:?}", build(&proven, None).report).contains("clocks disagreed"));
}

#[test]
fn barriers_vouch_for_the_clocks_of_rows_that_exchange_apart() {
    let mut job = TraceBuilder::new(8).ranks_per_node(4);
    for rank in 0..8 {
        let own = job.rank(rank).collective(Collective::Barrier, None, 20_000).bytes(4096);
        for step in 0..100 {
            let left_ns = i64::from(step + 1) * 10_000_000 + i64::from(rank / 4) * 300_000;
            let early_ns = 20_000 + i64::from(rank % 4) * (dice(rank, step.into()) % 600_000);
            let work_ns = left_ns - early_ns - own.now_ns();
            own.step(step).compute(work_ns).collective(Collective::Alltoall, None, left_ns);
        }
        own.collective(Collective::Barrier, None, 1_000_320_000);
    }
    assert_eq!(build(&job.finish(), None).report.count("clock_repaired"), 0);
}

//! Calls that wait for more, or for less, than the plain call that they look like.

use ripplecast_graph::build_in_memory;
use ripplecast_trace::setup::OVERLAPPING_CALLS;
use ripplecast_trace::{
    Collective, Function, OffCpu, Op, Part, PartKind, RankBuilder, RankId, TraceBuilder, Unmodelled,
};

use crate::layout::assert_same_in_any_windows;
use crate::replay::{as_recorded, assert_gives_back, build, replay};

const US: i64 = 1000;
const MS: i64 = 1_000_000;
const NONE: u32 = RankId::NONE.0;

/// By how many whole milliseconds each rank's end moves if one event takes `change_ms` longer.
fn moved_ms(trace: &TraceBuilder, changed: (usize, u64), change_ms: i64) -> Vec<i64> {
    let trace = trace.finish();
    assert_same_in_any_windows(&trace, &[2, 3, 5], "meaning");
    let graph = build(&trace, None);
    assert_eq!((graph.report.unmatched, graph.report.repaired), (0, 0));
    let after = replay(&graph, &|rank, event| i64::from((rank, event) == changed) * change_ms * MS);
    let ends = after.iter().zip(as_recorded(&graph));
    let moved_ns =
        ends.map(|(after, before)| after.last().unwrap().end - before.last().unwrap().end);
    moved_ns.map(|ns| (ns + MS / 2).div_euclid(MS)).collect()
}

fn bsend(rank: &mut RankBuilder, peer: u32, end_ns: i64) -> &mut RankBuilder {
    rank.call(Op::Bsend, &[rank.part(PartKind::BufferedSend, peer, None)], end_ns)
}

#[test]
fn a_large_buffered_send_does_not_wait_for_its_receive() {
    let mut trace = TraceBuilder::new(2);
    bsend(trace.rank(0).bytes(1 << 20).compute(MS), 1, MS + 200 * US);
    trace.rank(1).bytes(1 << 20).compute(US).recv(0, MS + 300 * US);
    assert_eq!(moved_ms(&trace, (1, 0), 100), [0, 99]);
    assert_eq!(moved_ms(&trace, (0, 0), 100), [100, 100]);
}

#[test]
fn a_detach_waits_for_the_buffered_sends_before_it() {
    for (bytes, receiver_ms) in [(1 << 20, 200), (8, 200), (1 << 20, 0)] {
        let mut trace = TraceBuilder::new(2);
        let end_ns = (receiver_ms * MS).max(700 * US) + 120 * US;
        let sender = bsend(trace.rank(0).bytes(bytes), 1, 100 * US);
        (0..600).for_each(|_| _ = sender.compute(US));
        sender.call(Op::BufferDetach, &[], end_ns);
        trace.rank(1).bytes(bytes).compute(receiver_ms * MS).recv(0, end_ns);
        let change_ms = if receiver_ms > 0 { -150 } else { 150 };
        let moved = moved_ms(&trace, (1, 0), change_ms);
        assert!((moved[0] - change_ms).abs() <= 1, "{bytes} bytes: {moved:?}");
    }
}

#[test]
fn buffered_sends_teach_nothing_about_the_eager_limit() {
    let mut trace = TraceBuilder::new(2);
    for turn in 0..40 {
        bsend(trace.rank(0).bytes(1 << 20).compute_until(turn * MS), 1, turn * MS + 50 * US);
        trace
            .rank(1)
            .bytes(1 << 20)
            .compute_until(turn * MS + 500 * US)
            .recv(0, turn * MS + 700 * US);
    }
    assert!(build(&trace.finish(), None).plan.network.off_node.eager_bytes < 1 << 20);
}

/// Two matched probes, a plain receive, and then the probes' messages in reverse.
#[test]
fn a_matched_probe_takes_its_messages_place_in_the_order() {
    let mut trace = TraceBuilder::new(2);
    trace
        .rank(0)
        .send(1, US)
        .compute(200 * MS)
        .send(1, 200 * MS + 2 * US)
        .send(1, 200 * MS + 3 * US);
    let receiver = trace.rank(1);
    for (message, end_ns) in [(0, 5 * US), (1, 200 * MS + 5 * US)] {
        receiver.call(
            Op::Probe,
            &[receiver.part(PartKind::MatchedProbe, 0, Some(message))],
            end_ns,
        );
    }
    receiver.recv(0, 200 * MS + 6 * US);
    for message in [1, 0] {
        let parts =
            [receiver.part(PartKind::MatchedRecv, 0, Some(message)), Part::complete(message)];
        receiver.call(Op::Recv, &parts, receiver.now_ns() + US);
    }
    assert_eq!(moved_ms(&trace, (0, 1), -200), [-200, -200]);
    let sent = |event: usize| as_recorded(&build(&trace.finish(), None))[1][event].causes[0].0;
    assert_eq!([sent(2), sent(3), sent(4)], [200 * MS + 2 * US, 200 * MS + US, 0]);
}

#[test]
fn a_large_message_waits_for_its_matched_receive_and_not_for_the_probe() {
    let mut trace = TraceBuilder::new(2);
    trace.rank(0).bytes(1 << 20).send(1, 120 * US);
    let receiver = trace.rank(1).bytes(1 << 20);
    receiver.call(Op::Probe, &[receiver.part(PartKind::MatchedProbe, 0, Some(7))], 5 * US);
    (0..600).for_each(|_| _ = receiver.compute(1));
    receiver.call(Op::Irecv, &[receiver.part(PartKind::MatchedRecv, 0, Some(7))], 7 * US);
    receiver.wait(&[7], 121 * US);
    assert_eq!(moved_ms(&trace, (1, 1), 100), [100, 100]);
}

/// Rank 0 hears from all. Rank 1 hears from 2 and sends much to 3, and the others hear from nobody.
#[test]
fn a_sparse_all_to_all_waits_only_for_its_peers() {
    for request in [None, Some(4)] {
        let mut trace = TraceBuilder::new(5);
        for rank in 0..5 {
            let own = trace.rank(rank).compute(US);
            let kind = if rank == 0 {
                PartKind::Collective(Collective::Alltoall)
            } else {
                PartKind::SparseAlltoall
            };
            let mut parts = vec![own.part(kind, NONE, request)];
            if rank == 1 {
                let peers =
                    [(PartKind::From, 2, 8), (PartKind::To, 3, 1 << 20), (PartKind::To, 4, 8)];
                parts.extend(
                    peers.map(|(kind, peer, bytes)| own.bytes(bytes).part(kind, peer, None)),
                );
            }
            match request {
                None => own.call(Op::Collective(Collective::Alltoall), &parts, 110 * US),
                Some(_) => own
                    .call(Op::Icollective(Collective::Alltoall), &parts, 2 * US)
                    .compute(0)
                    .wait(&[4], 110 * US),
            };
        }
        assert_eq!(moved_ms(&trace, (2, 0), 100), [100, 100, 100, 0, 0]);
        assert_eq!(moved_ms(&trace, (3, 0), 100), [100, 100, 0, 100, 0]);
        assert_eq!(moved_ms(&trace, (4, 0), 100), [100, 0, 0, 0, 100]);
    }
}

#[test]
fn a_fence_waits_for_those_that_had_entered_and_never_moves_a_clock() {
    let fence = |ends_ms: [i64; 3]| {
        let mut trace = TraceBuilder::new(3);
        for (rank, entry_ms) in [(0, 1), (1, 200), (2, 1)] {
            let own = trace.rank(rank).comm(9).compute(entry_ms * MS);
            let part = own.part(PartKind::Collective(Collective::Sync), NONE, None);
            own.call(Op::Named(Function::WinFence), &[part], ends_ms[rank as usize] * MS + 9 * US);
        }
        moved_ms(&trace, (1, 0), -100)
    };
    assert_eq!(fence([200, 200, 200]), [-100, -100, -100]);
    assert_eq!(fence([200, 200, 1]), [-100, -100, 0]);
}

#[test]
fn time_off_the_cpu_counts_only_once_the_calls_cause_has_come() {
    for (sent_ms, cost_ms) in [(1, 300), (101, 200), (301, 0)] {
        let mut trace = TraceBuilder::new(2);
        trace.rank(0).compute(sent_ms * MS).send(1, sent_ms * MS + US);
        let (end_ns, reason) = (301 * MS + 9 * US, OffCpu::Stopped);
        let lost = Part { bytes: 300 * MS as u64, ..Part::new(PartKind::OffCpu(reason)) };
        trace.rank(1).recv(0, end_ns).call(Op::OffCpu(reason), &[lost], end_ns).call(
            Op::Resume,
            &[],
            end_ns,
        );
        let timeline = assert_same_in_any_windows(&trace.finish(), &[2, 3], "off the CPU");
        let residuals_ms: Vec<_> = timeline[1].iter().map(|entry| entry.residual / MS).collect();
        assert_eq!(residuals_ms, [0, cost_ms, 0]);
    }
}

#[test]
fn calls_that_may_lack_an_edge_say_so() {
    let mut trace = TraceBuilder::new(2);
    trace.rank(0).send(1, US);
    let rank = trace.rank(1).recv(0, MS).tag(1).recv(0, 2 * MS);
    rank.call(Op::Unmodelled(Unmodelled::OneSided), &[], 3 * MS)
        .wait(&[], 4 * MS)
        .wait(&[], 4 * MS + US);
    let timeline = assert_same_in_any_windows(&trace.finish(), &[2], "unlinked");
    let unlinked: Vec<_> = timeline[1].iter().map(|entry| entry.unlinked).collect();
    assert_eq!(unlinked, [false, true, true, true, false]);
}

/// How much of rank 1's polling, with these pauses in `region`, is compute.
fn polling_kept_us(pauses_us: impl IntoIterator<Item = i64>, region: &str) -> i64 {
    let mut trace = TraceBuilder::new(2);
    let poller = trace.rank(1).region("halo");
    poller.irecv(0, 0, 0);
    for pause_us in pauses_us {
        let end_ns = poller.now_ns() + 100;
        poller.region("halo").test(&[], end_ns).region(region).compute(pause_us * US);
    }
    let sent_ns = poller.now_ns();
    poller.region("halo").test(&[0], sent_ns + 100);
    trace.rank(0).compute(sent_ns).send(1, sent_ns + 100);
    let timeline = as_recorded(&build(&trace.finish(), None));
    timeline[1].last().unwrap().start / US
}

#[test]
fn a_polling_loop_survives_pauses_sleeps_and_back_offs() {
    let tight = |polls| std::iter::repeat_n(1, polls);
    for region in ["halo", "before halo", "halo/usleep", "void std::this_thread::sleep_for<long>()"]
    {
        for pause_us in [20, 3000, 30_000] {
            let pauses = tight(9000).chain([pause_us]).chain(tight(5));
            assert_eq!(polling_kept_us(pauses, region), 0, "one pause of {pause_us} us");
        }
        assert_eq!(polling_kept_us([75; 5], region), 0);
        assert_eq!(polling_kept_us([1000, 1].repeat(100), region), 0);
        for (first_us, most_us) in [(1, 1000), (60, 1000), (100, 50_000)] {
            let back_off = (0..20).map(|turn| (first_us << turn).min(most_us));
            assert_eq!(polling_kept_us(back_off, region), 0, "from {first_us} to {most_us} us");
        }
    }
    assert_eq!(polling_kept_us(tight(900).chain([500, 1]), "a helper"), 0);
}

/// How much of rank 1's polling stays its own, if `between` follows each of 20,000 tests.
fn spin_kept_us(region: &str, between: impl Fn(&mut RankBuilder, usize)) -> i64 {
    let mut trace = TraceBuilder::new(2);
    let poller = trace.rank(1).region("halo").irecv(0, 0, 0);
    for turn in 0..20_000 {
        let end_ns = poller.now_ns() + 500;
        between(poller.region(region).test(&[], end_ns), turn);
    }
    let sent_ns = poller.now_ns();
    poller.region(region).test(&[0], sent_ns + 100);
    trace.rank(0).compute(sent_ns).send(1, sent_ns + 100);
    let trace = trace.finish();
    assert_same_in_any_windows(&trace, &[5000], "spin");
    as_recorded(&build(&trace, None))[1].last().unwrap().start / US
}

#[test]
fn a_spin_survives_waits_for_nothing() {
    assert_eq!(spin_kept_us("halo", |rank, _| _ = rank.wait(&[], rank.now_ns() + 100)), 0);
}

#[test]
fn a_spin_survives_a_flush_unless_that_may_have_delayed_its_end() {
    let kept_us = |at, flush_us| {
        spin_kept_us("halo", |rank, turn| {
            if turn == at {
                rank.call(Op::Flush, &[], rank.now_ns() + flush_us * US);
            }
        })
    };
    assert_eq!([kept_us(19_000, 20), kept_us(100, 500), kept_us(19_999, 20)], [0; 3]);
    assert_eq!([kept_us(19_998, 500_000), kept_us(19_999, 500_000)], [509_999, 510_000]);
    assert_eq!(kept_us(19_000, 500_000), 509_500, "a transfer can take many polls");
}

#[test]
fn a_spin_from_nested_regions_survives_an_interrupt_in_any_of_them() {
    for depth in [1, 5, 12] {
        let path = |level| format!("halo{}", "/below".repeat(level));
        let kept_us = |slow_level, slow_region: Option<&str>| {
            spin_kept_us(&path(depth), |rank, turn| {
                for level in (1..=depth).rev().chain(0..=depth) {
                    rank.region(&path(level)).compute(100);
                    if (turn, level) == (19_000, slow_level) {
                        rank.region(slow_region.unwrap_or(&path(level))).compute(20 * US);
                    }
                }
            })
        };
        assert_eq!([kept_us(0, None), kept_us(1, None)], [0; 2], "{depth} deep");
        assert!(kept_us(0, Some("solve")) > 9500, "work in another region is no part of it");
    }
}

#[test]
fn a_long_task_that_ends_a_spin_is_work_though_the_loop_always_enters_its_region() {
    for task_us in [20, 90, 200, 2000, 30_000] {
        let kept_us = spin_kept_us("halo/poll", |rank, turn| {
            let task_ns = if turn == 19_999 { task_us * US } else { 100 };
            rank.region("halo/tasks").compute(task_ns).region("halo").compute(100);
        });
        assert!(kept_us >= task_us, "{kept_us}");
    }
}

#[test]
fn an_interrupt_that_the_spin_outlasts_is_waiting_wherever_it_falls() {
    for at in [13_000, 13_500, 14_000] {
        let kept_us = spin_kept_us("halo/poll", |rank, turn| {
            let length_ns = if turn == at { MS } else { 100 };
            rank.region("halo/tasks").compute(length_ns).region("halo").compute(100);
        });
        assert_eq!(kept_us, 0, "in turn {at}");
    }
}

#[test]
fn work_between_tests_is_no_polling_loop() {
    for (pauses_us, region) in [
        (vec![150], "halo"),
        (vec![1000; 20], "before halo"),
        ([1, 3000].repeat(900), "halo"),
        (vec![50; 100], "solve"),
    ] {
        let work_us: i64 = pauses_us.iter().sum();
        assert!(polling_kept_us(pauses_us, region) >= work_us, "{work_us} us in {region}");
    }
}

#[test]
fn work_that_lasts_just_until_a_poll_succeeds_is_counted() {
    for (next_region, next_us, is_counted) in
        [("solve", 200, true), ("back off", 1, true), ("back off", 200, false)]
    {
        let mut trace = TraceBuilder::new(2);
        let poller = trace.rank(1).region("halo");
        poller.irecv(0, 0, 0);
        for _ in 0..50 {
            let end_ns = poller.now_ns() + 100;
            poller.region("halo").test(&[], end_ns).region("back off").compute(200 * US);
        }
        let sent_ns = poller.now_ns();
        poller.region("halo").test(&[0], sent_ns + 100).region(next_region).compute(next_us * US);
        trace.rank(0).compute(sent_ns).send(1, sent_ns + 100);
        let findings = build(&trace.finish(), None).report.findings;
        let found = findings.iter().find(|finding| finding.name == "polled_work");
        assert_eq!(found.map(|it| (it.count, it.affects_answers)), is_counted.then_some((1, true)));
    }
}

#[test]
fn a_spin_of_tests_is_part_of_the_wait_after_it_and_work_with_tests_is_not() {
    for (pause_us, moved) in [(1, -4), (100, 0)] {
        let mut trace = TraceBuilder::new(2);
        let poller = trace.rank(1).irecv(0, 0, 0);
        while poller.now_ns() < 5 * MS {
            let end_ns = poller.compute(pause_us * US).now_ns() + 100;
            poller.test(&[], end_ns);
        }
        let sent_ns = poller.now_ns();
        poller.wait(&[0], sent_ns + US);
        trace.rank(0).compute(sent_ns).send(1, sent_ns + US);
        assert_eq!(moved_ms(&trace, (0, 0), -4), [-4, moved]);
    }
}

/// Rank 0's first send really went to the receive that is recorded second.
#[test]
fn a_synchronous_send_that_threads_raced_for_closes_no_cycle() {
    let mut trace = TraceBuilder::new(2);
    for turn in (0..40).map(|turn| turn * 1000) {
        let sender = trace.rank(0).compute_until(turn + 10).ssend(1, turn + 20);
        sender.tag(1).send(1, turn + 30).tag(0).ssend(1, turn + 90);
        let receiver = trace.rank(1).compute_until(turn + 5).tag(1).recv(0, turn + 40);
        receiver.tag(0).recv(0, turn + 50).compute(10).recv(0, turn + 80);
    }
    assert!(build_in_memory(&trace.finish()).unwrap_err().to_string().contains("cycle"));
    trace.rank(1).count(OVERLAPPING_CALLS);
    let trace = trace.finish();
    let graph = build(&trace, None);
    assert_gives_back(&as_recorded(&graph), &trace);
    assert_eq!(graph.report.count("edges_dropped"), 40);
    assert_same_in_any_windows(&trace, &[1, 2, 3, 7, 30], "raced");
}

//! Calls that change nothing leave a polling loop one wait.

use ripplecast_trace::{MemoryTrace, Nanos, Op, Part, PartKind, RankBuilder, TraceBuilder};

use crate::layout::assert_same_in_any_windows;
use crate::replay::{as_recorded, build, replay};

const US: i64 = 1000;
const MS: i64 = 1_000_000;
const LEFT: i32 = 5;

fn find(rank: &mut RankBuilder) {
    let (found, end_ns) = (rank.tag(LEFT).part(PartKind::Probe, 0, None), rank.now_ns() + 300);
    rank.call(Op::Probe, &[found], end_ns).tag(0);
}

fn cancel(rank: &mut RankBuilder, request: u64) {
    let cancelled = Part { request: Some(request), ..Part::new(PartKind::Cancelled) };
    let now_ns = rank.now_ns();
    rank.call(Op::Other, &[cancelled], now_ns + 300).wait(&[], now_ns + 400);
}

/// Rank 1 polls for a message that rank 0 sends after its second event, and has one more waiting.
/// `kinds` has a bit for a repeated find in each turn, for another receive that is cancelled, and for
/// cancelling its own.
fn polled(kinds: u32, turns: u32, pause_ns: i64) -> MemoryTrace {
    let (mut trace, reposts) = (TraceBuilder::new(2), kinds & 4 != 0);
    let poller = trace.rank(1).region("halo").compute(10 * US);
    if !reposts {
        poller.irecv(0, 0, poller.now_ns() + 100);
    }
    for turn in 1..=turns {
        if kinds & 1 != 0 {
            find(poller);
        }
        if kinds & 2 != 0 {
            let end_ns = poller.now_ns() + 300;
            cancel(poller.tag(9).irecv(0, 1, end_ns).tag(0), 1);
        }
        if reposts {
            poller.irecv(0, 0, poller.now_ns() + 300);
        }
        if turn < turns {
            poller.test(&[], poller.now_ns() + 300).compute(pause_ns);
            reposts.then(|| cancel(poller, 0));
        }
    }
    let sent_ns = poller.now_ns();
    poller.test(&[0], sent_ns + 2 * US).tag(LEFT).recv(0, sent_ns + 3 * US);
    trace.rank(0).tag(LEFT).send(1, US).tag(0).compute_until(sent_ns).send(1, sent_ns + US);
    trace.finish()
}

#[test]
fn a_loop_ends_sooner_with_its_message_whatever_else_it_does_in_vain() {
    let mut rng = fastrand::Rng::with_seed(5);
    for kinds in (0..8).cycle().take(48) {
        let (turns, pause_ns) = (rng.u32(200..6000), [50, 4 * US, 100 * US][rng.usize(..3)]);
        let trace =
            polled(kinds, turns, pause_ns).saved_every(Nanos(rng.i64(1..200) * pause_ns.max(US)));
        let graph = build(&trace, None);
        assert_eq!((graph.report.unmatched, graph.report.repaired), (0, 0));
        let recorded_ns = as_recorded(&graph)[1].last().unwrap().end;
        let sooner =
            replay(&graph, &|rank, event| -i64::from((rank, event) == (0, 1)) * recorded_ns / 2);
        let gain_ns = recorded_ns - sooner[1].last().unwrap().end;
        assert_eq!(gain_ns, recorded_ns / 2, "{kinds:03b}: {turns} turns of {pause_ns} ns");
        assert_same_in_any_windows(&trace, &[500], "vain calls");
    }
}

#[test]
fn work_beside_a_message_that_had_come_is_no_wait_for_it() {
    let mut trace = TraceBuilder::new(2);
    trace.rank(0).tag(LEFT).send(1, US);
    let worker = trace.rank(1).region("tiles").compute(10 * US);
    for _ in 0..500 {
        let end_ns = worker.compute(100 * US).now_ns() + 300;
        find(worker.call(Op::Probe, &[], end_ns));
    }
    let end_ns = worker.now_ns() + US;
    worker.tag(LEFT).recv(0, end_ns);
    assert!(as_recorded(&build(&trace.finish(), None))[1].last().unwrap().start > 50 * MS);
}

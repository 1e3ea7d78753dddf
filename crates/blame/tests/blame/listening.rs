//! A main thread that spins for its listener, and one that works meanwhile, give the same rows.

use std::sync::Arc;

use ripplecast_blame::Run;
use ripplecast_blame::answer::{OffCpuCause, WaitsQuery};
use ripplecast_trace::{MemoryTrace, Op, Part, RankId, Step, TraceBuilder};

use crate::absences::Recording;
use crate::support::{Built, MS, US, assert_near};

/// Rank 0 works for 5 ms, and for `extra_ms` more in step 20. Rank 1 replies 8 ms after its listener has
/// heard. As the timeline writes it, a silence of more than a step is a failed test.
fn pipeline(extra_ms: i64) -> MemoryTrace {
    let (mut trace, mut now_ns) = (TraceBuilder::new(2), 0);
    for step in 0..40 {
        let sent_ns = now_ns + (5 + extra_ms * i64::from(step == 20)) * MS;
        let (heard_ns, is_late) = (sent_ns + 2 * US, sent_ns - now_ns > 13 * MS);
        let listener = trace.rank(1).step(step).region("solve").irecv(0, 0, now_ns);
        listener.call(
            Op::Compute,
            &[Part::LISTENING],
            if is_late { now_ns + 5 * MS } else { heard_ns },
        );
        match is_late {
            true => listener.call(Op::Test, &[Part::LISTENING], heard_ns).test(&[0], heard_ns),
            false => listener.wait(&[0], heard_ns),
        };
        now_ns = heard_ns + 8 * MS + 2 * US;
        listener.compute(8 * MS).send(0, now_ns);
        trace
            .rank(0)
            .step(step)
            .region("solve")
            .compute_until(sent_ns)
            .send(1, sent_ns + US)
            .recv(1, now_ns);
    }
    trace.finish()
}

fn recorded(trace: MemoryTrace) -> Run {
    Run::alone(Built::new(&trace).local.replayer).of_trace(Arc::new(Recording(trace)))
}

/// What a what-if takes off the run at the low end, in the likeliest replay and at the high end.
fn gains_ms(built: &Built, flag: (&str, &str)) -> [i64; 3] {
    let changed = built.under(&[flag]).local;
    let ([low, high], likeliest) = (changed.range.as_ref().unwrap(), &changed.outlines[0]);
    [low, likeliest, high].map(|end| (built.total_ns() - end.total().0 + MS / 2).div_euclid(MS))
}

#[test]
fn ranges_hold_both_the_twin_that_spins_and_the_one_that_works() {
    for (extra_ms, likeliest_ms) in [(1000, 1000), (4, 0)] {
        for built in Built::variants(&pipeline(extra_ms)) {
            // Without the sender's stall, the first twin gains all of it, and the second nothing.
            let gains = gains_ms(&built, ("trim", "rank=0,step=20,over=6ms,to=5ms"));
            assert_eq!(gains, [extra_ms, likeliest_ms, 0]);
            assert_eq!(gains_ms(&built, ("slow-compute", "by=0%")), [0; 3]);
        }
    }
}

#[test]
fn the_senders_stall_is_named_and_priced_unless_the_listeners_rank_worked() {
    let run = Arc::new(recorded(pipeline(1000)));
    let origin = run.why(Step(20), None).unwrap().origin.unwrap();
    assert_eq!(
        (origin.rank, origin.companions, origin.unless_worked),
        (RankId(0), 0, Some(RankId(1)))
    );
    // It is measured against its peer, which computes for 8 ms more.
    assert_near(origin.gain_ns.0, 992 * MS, MS);
    assert_eq!(run.diagnose().unwrap().findings[0].ranks, [RankId(0)]);
}

#[test]
fn a_shorter_silence_is_never_called_compute_alone() {
    let findings = Arc::new(recorded(pipeline(7))).diagnose().unwrap().findings;
    let of_listener = Vec::from_iter(findings.iter().filter(|it| it.ranks.contains(&RankId(1))));
    assert!(!of_listener.is_empty());
    for finding in of_listener {
        let has_both =
            finding.cause == Some(OffCpuCause::Listening) || finding.text.contains("or waited");
        assert!(has_both, "{}", finding.text);
    }
}

#[test]
fn waits_says_how_much_of_a_listeners_time_may_be_either() {
    let built = Built::new(&pipeline(1000));
    let summary = &*built.run.summary;
    let listened = [0, 1].map(|rank| summary.plan.listened_by(RankId(rank)));
    assert_eq!(
        listened.map(|own| [own.compute_ns / MS, own.waiting_ns / MS]),
        [[0, 0], [200, 1000]]
    );
    let waits = summary
        .waits(&WaitsQuery::default(), &(summary, &built.local.totals), Some(&built.run))
        .unwrap();
    assert!(
        waits.notes.iter().any(|note| note.contains("200.1 ms") && note.contains("1.000 s")),
        "{:?}",
        waits.notes
    );
}

/// Of three ranks, the middle one works for `extra_ms` more in each step. Its listener hears after 20 ms.
fn halo(extra_ms: i64) -> MemoryTrace {
    let mut trace = TraceBuilder::new(3);
    for (step, rank) in (0..30u32).flat_map(|step| (0..3).map(move |rank| (step, rank))) {
        let start_ns = i64::from(step) * ((20 + extra_ms) * MS + 10 * US);
        let end_ns = start_ns + (20 + extra_ms) * MS + 10 * US;
        let own = trace.rank(rank).step(step).region("solve");
        if rank == 1 {
            own.irecv(0, 0, start_ns);
            own.call(Op::Compute, &[Part::LISTENING], start_ns + 20 * MS + 2 * US);
            own.wait(&[0], start_ns + 20 * MS + 2 * US);
            own.compute_until(end_ns - 5 * US).send(2, end_ns - 4 * US).send(0, end_ns - 3 * US);
            own.compute_until(end_ns);
        } else {
            own.compute(20 * MS);
            if rank == 0 {
                own.send(1, start_ns + 20 * MS + US);
            }
            own.recv(1, end_ns);
        }
    }
    trace.finish()
}

#[test]
fn a_slow_rank_whose_listener_always_hears_first_is_named_with_all_of_its_excess() {
    let even = Arc::new(recorded(halo(0))).diagnose().unwrap();
    assert!(even.findings.is_empty() && even.doubt.is_none(), "{}", even.answer);
    for extra_ms in [10, 60] {
        let findings = Arc::new(recorded(halo(extra_ms))).diagnose().unwrap().findings;
        let [slow] = &findings[..] else { panic!("{findings:?}") };
        assert_eq!(slow.ranks, [RankId(1)]);
        assert_near(slow.evidence[0].excess_ns.0, 30 * extra_ms * MS, 5 * MS);
        let [least, most] = slow.gain_range_ns.unwrap().map(|ns| ns.0 / MS / extra_ms);
        assert!(least <= 30 && (30..35).contains(&most), "{slow:?}");
    }
}

/// A main thread that needs the message only after its send gains 300 ms. One that spun for it gains a third of that.
#[test]
fn the_range_holds_what_a_slow_rank_with_a_listener_gains() {
    for built in Built::variants(&halo(10)) {
        let [spun_ms, _, worked_ms] = gains_ms(&built, ("slow-compute", "rank=1,by=-33%"));
        assert!(spun_ms <= 100 && worked_ms >= 290, "{spun_ms} to {worked_ms} ms");
    }
}

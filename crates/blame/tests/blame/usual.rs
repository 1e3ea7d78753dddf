//! Like steps bound what may have been work in a polling loop, or a write's time, beside a stall.

use ripplecast_trace::{MemoryTrace, Op, Part, RankId, TraceBuilder, Unmodelled};

use crate::support::{Built, MS, US};

const STALL_NS: i64 = 100 * MS;

/// What rank 2 has open while rank 1 stalls.
#[derive(Clone, Copy, PartialEq)]
enum Open {
    Polls,
    Write,
}

/// A ring of four, in which rank 1 stalls in `stalled` steps. In those, rank 2 then works or waits for its
/// write for `tail_ns` longer.
fn ring(open: Open, stalled: &[u32], tail_ns: i64) -> MemoryTrace {
    let (mut trace, mut start_ns) = (TraceBuilder::new(4).ranks_per_node(4), 0);
    let file_call = Op::Unmodelled(Unmodelled::FileIo);
    for step in 0..60 {
        let is_stalled = i64::from(stalled.contains(&step));
        let sent_ns = |rank| start_ns + 10 * MS + STALL_NS * is_stalled * i64::from(rank == 1);
        let end_ns = sent_ns(1) + 2 * MS + tail_ns * is_stalled;
        for rank in 0..4 {
            let (own, sender) = (trace.rank(rank).step(step).region("work"), (rank + 3) % 4);
            if open == Open::Write {
                own.call(file_call, &[Part { request: Some(1), ..Part::FILE_REQUEST }], start_ns);
            }
            own.compute_until(sent_ns(rank)).region("halo").irecv(sender, 0, sent_ns(rank));
            own.send((rank + 1) % 4, sent_ns(rank) + US);
            while open == Open::Polls && own.now_ns() < sent_ns(sender) {
                own.test(&[], own.now_ns() + US).compute(500 * US);
            }
            let received_ns = own.now_ns().max(sent_ns(sender)) + 2 * US;
            let longer_ns = tail_ns * is_stalled * i64::from(rank == 2);
            match open {
                Open::Polls => own.test(&[0], received_ns).compute(MS + longer_ns),
                Open::Write => own.wait(&[0], received_ns).compute(MS).call(
                    file_call,
                    &[Part::complete(1)],
                    received_ns + MS + 30 * US + longer_ns,
                ),
            };
            own.allreduce(end_ns);
        }
        start_ns = end_ns;
    }
    trace.finish()
}

/// What trimming the stalls gives back at the high end of its range.
fn least_gain_ns(built: &Built) -> i64 {
    let changed = built.under(&[("trim", "rank=1,over=50ms,to=10ms")]).local;
    let [_, high] = changed.range.as_ref().unwrap();
    built.total_ns() - high.total().0
}

#[test]
fn a_plain_stall_gains_most_of_its_length_at_both_ends() {
    for open in [Open::Polls, Open::Write] {
        for stalled in [&[30][..], &[20, 22, 24, 26, 28, 30, 32, 34, 36]] {
            let lost_ns = STALL_NS * stalled.len() as i64;
            for built in Built::variants(&ring(open, stalled, 0)) {
                assert!(10 * least_gain_ns(&built) > 9 * lost_ns, "{}", least_gain_ns(&built));
                let findings = built.run.diagnose().unwrap().findings;
                let stall = findings.iter().find(|it| it.ranks == [RankId(1)]).unwrap();
                let [least, _] = stall.gain_range_ns.unwrap_or([stall.gain_ns; 2]);
                assert!(4 * least.0 > 3 * lost_ns, "{stall:?}");
            }
        }
    }
}

/// Then the rank did have more to do, and that may have begun before the message came.
#[test]
fn a_stall_may_gain_nothing_if_the_work_or_the_write_beside_it_goes_on() {
    for open in [Open::Polls, Open::Write] {
        assert!(least_gain_ns(&Built::new(&ring(open, &[30], 40 * MS))) < MS);
    }
}

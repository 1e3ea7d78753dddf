//! Orders of calls and readings that real jobs give only by chance.

use ripplecast_trace::{ChunkBody, Collective, MemoryTrace};

use super::*;
use crate::sites::Sites;
use crate::wire::Usage;

const MS: i64 = 1_000_000;

/// The events that `record` leaves, each with its length in ms and the kinds of its parts.
fn events(record: impl FnOnce(&mut Timeline, &Site)) -> Vec<(Op, i64, Vec<PartKind>)> {
    let (trace, mut sites) = (MemoryTrace::default(), Sites::default());
    let mut timeline = Timeline::new(RankId(0), "host", Nanos(0), &trace);
    let site = sites.add("MPI_Send", "", 0, &mut timeline.writer);
    record(&mut timeline, site);
    timeline.finish().unwrap();
    let body = ChunkBody::decode(&trace.chunks(RankId(0))[0].bytes).unwrap();
    let kinds = |parts: &[Part]| parts.iter().map(|part| part.kind).collect();
    body.events().map(|it| (it.op, (it.end - it.start).0 / MS, kinds(it.parts))).collect()
}

#[test]
fn the_poll_that_ends_a_run_carries_a_freeze_from_between_two_others() {
    let events = events(|timeline, site| {
        timeline.call(Op::Test, site, Nanos(0), Nanos(MS)).unwrap();
        let usage = Usage { wall_ns: 300 * MS as u64, preemptions: 1, ..Usage::default() };
        timeline.lose(Lost::new(Nanos(301 * MS), usage, [].iter()));
        timeline.call(Op::Test, site, Nanos(301 * MS), Nanos(302 * MS)).unwrap();
        timeline.part(Part::complete(0));
        timeline.call(Op::Test, site, Nanos(302 * MS), Nanos(303 * MS)).unwrap();
    });
    let lost = vec![PartKind::OffCpu(OffCpu::Preempted)];
    let expected = [
        (Op::Test, 1, vec![]),
        (Op::Compute, 300, lost.clone()),
        (Op::Test, 1, vec![]),
        (Op::Test, 1, vec![PartKind::Complete]),
        (Op::OffCpu(OffCpu::Preempted), 0, lost),
        (Op::Resume, 0, vec![]),
    ];
    assert_eq!(events, expected);
}

#[test]
fn a_collective_gets_back_the_time_that_another_threads_sends_took_from_it() {
    let barrier = (Op::Collective(Collective::Barrier), PartKind::Collective(Collective::Barrier));
    let events = events(|timeline, site| {
        for start in [10, 20] {
            timeline.part(Part::new(PartKind::Send));
            timeline.call(Op::Send, site, Nanos(start * MS), Nanos((start + 1) * MS)).unwrap();
        }
        timeline.rewind(Nanos(5 * MS));
        timeline.part(Part::new(barrier.1));
        timeline.call(barrier.0, site, Nanos(5 * MS), Nanos(30 * MS)).unwrap();
    });
    let expected = [
        (Op::Compute, 5, vec![]),
        (Op::Send, 0, vec![PartKind::Send]),
        (Op::Send, 0, vec![PartKind::Send]),
        (Op::Start, 0, vec![PartKind::Freed; 2]),
        (barrier.0, 25, vec![barrier.1]),
    ];
    assert_eq!(events, expected);
}

//! A finding is priced at both ends of the range, where the trace leaves edges open.

use ripplecast_blame::answer::Finding;
use ripplecast_trace::file_waits::MAY_END_FILE;
use ripplecast_trace::{
    Collective, MemoryTrace, Op, Part, PartKind, RankId, TraceBuilder, Unmodelled,
};

use crate::support::Built;

const US: i64 = 1000;
const MS: i64 = 1_000_000;
const STEPS: i64 = 40;

/// Rank 1 works for 8 ms and its peers for 2. It then sends to rank 0, whose wait ends after 12 ms.
/// If that wait `ends_write` too, the write may have taken all that time, or the message.
fn slow_sender(bytes: u64, ends_write: bool) -> MemoryTrace {
    let (mut trace, file_call) =
        (TraceBuilder::new(4).ranks_per_node(4), Op::Unmodelled(Unmodelled::FileIo));
    for (step, number) in (0..STEPS).flat_map(|step| (0..4).map(move |rank| (step, rank))) {
        let (rank, start_ns) =
            (trace.rank(number).step(step as u32).bytes(bytes), step * 12_010 * US);
        rank.compute(if number == 1 { 8 * MS } else { 2 * MS });
        let now_ns = rank.now_ns();
        if number == 0 {
            rank.irecv(1, 0, now_ns);
            let write = Part { request: Some(1), ..Part::FILE_REQUEST };
            let ends = [0, 1].map(Part::complete);
            match ends_write {
                // The readers of traces take it for a file call only if the message is small.
                true => rank.call(file_call, &[write], now_ns).call(
                    if bytes > 8 { Op::Wait } else { file_call },
                    &ends,
                    start_ns + 12 * MS,
                ),
                false => rank.wait(&[0], start_ns + 12 * MS),
            };
        } else if number == 1 {
            rank.send(0, now_ns + US);
        }
        let barrier = Part::new(PartKind::Collective(Collective::Barrier));
        rank.call(Op::Collective(Collective::Barrier), &[barrier], start_ns + 12_010 * US);
    }
    trace.finish()
}

fn of_the_sender(built: &Built) -> Finding {
    let findings = built.run.diagnose().unwrap().findings;
    findings.into_iter().find(|finding| finding.ranks == [RankId(1)]).unwrap()
}

#[test]
fn a_slow_sender_gains_nothing_if_a_write_took_all_of_the_wait_for_it() {
    for bytes in [8, 50_000] {
        for built in Built::variants(&slow_sender(bytes, true)) {
            for built in [built.under(&[("slow-compute", "rank=2,by=1%")]), built] {
                let Finding { gain_ns, gain_range_ns, .. } = of_the_sender(&built);
                let [least, most] = gain_range_ns.unwrap();
                assert!(gain_ns.0 > 230 * MS && least.0 == 0, "{gain_ns} from {least}");
                assert!((gain_ns.0..270 * MS).contains(&most.0), "{most}");
            }
        }
    }
    let alone = of_the_sender(&Built::new(&slow_sender(8, false)));
    assert!(alone.gain_range_ns.is_none_or(|[least, _]| least.0 > 150 * MS), "{alone:?}");
}

/// OTF2 and Paraver traces only count such waits, as do the chunks of earlier releases.
#[test]
fn a_slow_sender_may_gain_nothing_where_the_trace_does_not_say_which_waits_end_a_write() {
    let mut built = Built::new(&slow_sender(50_000, false));
    let plan = std::sync::Arc::make_mut(&mut built.graph.plan);
    plan.unmodelled.push(MAY_END_FILE.trim_start_matches("not modelled: ").to_owned());
    plan.unsure_waits_ns = (STEPS * 10 * MS) as u64;
    assert_eq!(of_the_sender(&built.under(&[])).gain_range_ns.unwrap()[0].0, 0);
}

//! File calls follow `--slow-io`, and nothing that changes communication.

use ripplecast_sim::{MemoryGraph, Protocol};
use ripplecast_trace::{
    Collective, Function, OffCpu, Op, Part, PartKind, RankBuilder, RankId, TraceBuilder, Unmodelled,
};

use crate::support::{laid_out, scenario};

const MS: i64 = 1_000_000;
const STEPS: i64 = 20;

/// In each step, rank r computes for r + 1 ms. `write` then ends 10 ms after the last has come.
fn job(write: fn(&mut RankBuilder, i64)) -> MemoryGraph {
    let mut trace = TraceBuilder::new(4);
    for (step, number) in (0..STEPS).flat_map(|step| (0..4).map(move |rank| (step, rank))) {
        let rank = trace.rank(number).step(step as u32 + 1).region("dynamics");
        rank.compute(i64::from(number + 1) * MS).region("restart").comm(7).bytes(1 << 24);
        write(rank, (step + 1) * 14 * MS);
    }
    laid_out(&trace.finish(), Some(30), 1)
}

fn member(rank: &RankBuilder, request: Option<u64>) -> Part {
    rank.part(PartKind::Collective(Collective::Sync), RankId::NONE.0, request)
}

fn blocking(rank: &mut RankBuilder, end_ns: i64) {
    rank.call(Op::Named(Function::FileWriteAtAll), &[member(rank, None)], end_ns);
}

fn waited_for(rank: &mut RankBuilder, end_ns: i64) {
    rank.call(Op::Named(Function::FileIwriteAll), &[member(rank, Some(0))], rank.now_ns());
    rank.wait(&[0], end_ns);
}

/// MPICH does all of it in the first half.
fn split(rank: &mut RankBuilder, end_ns: i64) {
    rank.call(Op::Named(Function::FileWriteAllBegin), &[member(rank, Some(0))], end_ns);
    rank.call(Op::Named(Function::FileWriteAllEnd), &[Part::complete(0)], end_ns);
}

fn polled_for(rank: &mut RankBuilder, end_ns: i64) {
    rank.call(Op::Named(Function::FileIwriteAll), &[member(rank, Some(0))], rank.now_ns());
    rank.test(&[], end_ns - MS).test(&[0], end_ns);
}

fn asleep_for_the_disk(rank: &mut RankBuilder, end_ns: i64) {
    blocking(rank, end_ns);
    let lost = Part { bytes: 8 * MS as u64, ..Part::new(PartKind::OffCpu(OffCpu::Io)) };
    rank.call(Op::OffCpu(OffCpu::Io), &[lost], end_ns).call(Op::Resume, &[], end_ns);
}

fn independent(rank: &mut RankBuilder, end_ns: i64) {
    rank.compute_until(end_ns - 10 * MS).call(Op::Unmodelled(Unmodelled::FileIo), &[], end_ns);
}

#[test]
fn file_calls_follow_slow_io_alone() {
    let writes = [blocking, waited_for, split, polled_for, asleep_for_the_disk, independent];
    for (number, graph) in writes.map(job).iter().enumerate() {
        for (flags, change_ms) in [
            ("", 0),
            ("--slow-comm by=100%", 0),
            ("--slow-comm by=100%,kind=residual", 0),
            ("--network latency=+1ms,bandwidth=1%", 0),
            ("--costs model --loggp L=1ms,G=6ns", 0),
            ("--slow-io by=50%", 5 * STEPS),
            ("--slow-io by=-100%,step=3..4", -20),
            ("--slow-io by=50%,region=dynamics", 0),
            ("--trim of=io,to=4ms", -6 * STEPS),
        ] {
            let run = graph.run(&scenario(flags), 2, Protocol::Ahead).unwrap();
            let expected_ns = (14 * STEPS + change_ms) * MS;
            assert_eq!(run.outlines[0].total().0, expected_ns, "job {number}: {flags}");
        }
    }
}

/// Earlier releases kept no file request, so one may have run behind any work.
#[test]
fn a_trace_that_was_stored_without_its_file_requests_may_have_them_anywhere() {
    let counters = [
        ("not modelled: MPI-IO calls", u64::MAX),
        ("not modelled: MPI_File_iwrite_at calls", u64::MAX),
        ("not modelled: MPI_File_write_at calls", 0),
        ("not modelled: MPI-IO operations", 0),
        ("not modelled: MPI_File_iwrite_at requests", 0),
    ];
    for (counter, open_ns) in counters {
        let mut trace = TraceBuilder::new(1);
        let rank = trace.rank(0).compute(MS).call(Op::Unmodelled(Unmodelled::FileIo), &[], 2 * MS);
        rank.count(counter);
        assert_eq!(laid_out(&trace.finish(), None, 1).plan.file_pauses_ns, open_ns, "{counter}");
    }
}

//! Where two jobs give the same rows, the range of each prediction holds both truths.

use fastrand::Rng;
use ripplecast_sim::Protocol;
use ripplecast_trace::{
    Collective, Function, MemoryTrace, Op, Part, PartKind, RankBuilder, TraceBuilder, Unmodelled,
};

use crate::support::{laid_out, scenario};

const US: i64 = 1000;
const MS: i64 = 1_000_000;
const STEPS: i64 = 20;
const FILE_CALL: Op = Op::Unmodelled(Unmodelled::FileIo);

/// What a scenario adds to the total: the least, the likeliest and the most. Windows must not matter.
fn added_ns(trace: &MemoryTrace, flags: &str) -> [i64; 3] {
    let [whole, divided] = [None, Some(7)].map(|window_events| {
        let graph = laid_out(trace, window_events, 1);
        let run = graph.run(&scenario(flags), 1, Protocol::Ahead).unwrap();
        let recorded_ns = graph.plan.windows.last().unwrap().end.0;
        let all = run.outlines.iter().chain(run.range.iter().flatten());
        let all_ns = Vec::from_iter(all.map(|outline| outline.total().0 - recorded_ns));
        [*all_ns.iter().min().unwrap(), all_ns[0], *all_ns.iter().max().unwrap()]
    });
    assert_eq!(whole, divided, "{flags}");
    whole
}

#[track_caller]
fn assert_holds([least_ns, _, most_ns]: [i64; 3], truths_ns: [i64; 2]) {
    let holds = |ns: &i64| (least_ns - MS..=most_ns + MS).contains(ns);
    assert!(truths_ns.iter().all(holds), "{truths_ns:?} in {least_ns}..{most_ns}");
}

fn meet(rank: &mut RankBuilder, op: Op, kind: Collective, end_ns: i64) {
    rank.call(op, &[Part::new(PartKind::Collective(kind))], end_ns);
}

fn barrier(rank: &mut RankBuilder, end_ns: i64) {
    meet(rank, Op::Collective(Collective::Barrier), Collective::Barrier, end_ns);
}

/// Work hides a halo, so the rows are the same for any transfer that is quicker than the work.
#[test]
fn quicker_work_may_uncover_a_transfer_of_any_length_that_it_hid() {
    for seed in 0..12 {
        let rng = &mut Rng::with_seed(seed);
        let (work_ns, bytes) = (rng.i64(2..=10) * MS, rng.u64(4..=40) << 20);
        let mut trace = TraceBuilder::new(2).ranks_per_node(1 + seed as u32 % 2);
        for (step, number) in (0..STEPS).flat_map(|step| [(step, 0), (step, 1)]) {
            let rank = trace.rank(number).step(step as u32).region("update").compute(5 * MS);
            let now_ns = rank.now_ns();
            rank.region("halo").bytes(bytes).irecv(1 - number, 0, now_ns).isend(
                1 - number,
                1,
                now_ns,
            );
            rank.region("tendencies").compute(work_ns).region("halo");
            rank.wait(&[0, 1], now_ns + work_ns + US);
        }
        let trace = trace.finish();
        let true_ns = |transfer_ns: i64| STEPS * (transfer_ns.max(work_ns / 10) - work_ns);
        let range = added_ns(&trace, "--slow-compute region=tendencies,by=-90%");
        assert_holds(range, [0; 2].map(|_| true_ns(rng.i64(0..work_ns))));
        assert!(range[0] >= true_ns(0) - MS && range[2] <= 0, "seed {seed}: {range:?}");
        assert_eq!(
            added_ns(&trace, "--slow-compute region=update,by=-50%"),
            [-STEPS * 2500 * US; 3]
        );
    }
}

/// No other call crosses nodes, so the rows are the same for any latency that is shorter than the work.
#[test]
fn quicker_work_may_uncover_a_latency_that_no_call_shows() {
    const STEPS: i64 = 200;
    for seed in 0..12 {
        let rng = &mut Rng::with_seed(seed);
        let (work_ns, bytes) = (rng.i64(10..=100) * 10 * US, 8 << rng.u32(0..8));
        let mut trace = TraceBuilder::new(2).ranks_per_node(1);
        for (step, number) in (0..STEPS).flat_map(|step| [(step, 0), (step, 1)]) {
            let rank = trace.rank(number).step(step as u32).region("halo").bytes(bytes);
            let now_ns = rank.now_ns();
            rank.irecv(1 - number, 0, now_ns).isend(1 - number, 1, now_ns);
            rank.region("work").compute(work_ns).region("halo");
            rank.wait(&[0, 1], now_ns + work_ns + US);
        }
        let trace = trace.finish();
        let true_ns = |latency_ns: i64| STEPS * (latency_ns.max(work_ns / 10) - work_ns);
        let range = added_ns(&trace, "--slow-compute region=work,by=-90%");
        assert_holds(range, [rng.i64(0..work_ns), work_ns].map(true_ns));
        assert!(range[1] == true_ns(0) && range[2] <= 0, "seed {seed}: {range:?}");
        assert_eq!(
            added_ns(&trace, "--slow-compute region=work,by=10%"),
            [STEPS * work_ns / 10; 3]
        );
    }
}

/// Rank 1 enters `MPI_File_sync` after 2 ms of a step of 30, and rank 0 after 10.
fn syncing(leaves_ns: [i64; 2]) -> MemoryTrace {
    let mut trace = TraceBuilder::new(2);
    for (step, number) in (0..STEPS).flat_map(|step| [(step, 0), (step, 1)]) {
        let (rank, start_ns) = (trace.rank(number).step(step as u32), step * 30_020 * US);
        rank.compute([10 * MS, 2 * MS][number as usize]);
        let end_ns = start_ns + leaves_ns[number as usize];
        meet(rank, Op::Named(Function::FileSync), Collective::Sync, end_ns);
        rank.compute_until(end_ns + [start_ns + 30 * MS - end_ns, 2 * MS][number as usize]);
        barrier(rank, start_ns + 30_020 * US);
    }
    trace.finish()
}

/// Rank 1 leaves at once, or after a write of its own. Rank 0 may wait for it all the same, or for nobody.
#[test]
fn a_delay_need_not_spread_through_a_call_that_was_not_seen_to_hold_its_members() {
    let delay = "--delay rank=1,step=10,for=20ms";
    for own_ns in [5 * US, 1500 * US] {
        let trace = syncing([10 * MS + own_ns, 2 * MS + own_ns]);
        assert_eq!(added_ns(&trace, delay), [0, 12 * MS, 12 * MS]);
    }
    assert_eq!(added_ns(&syncing([10 * MS + 5 * US; 2]), delay), [12 * MS; 3]);
}

/// After 90 ms of work, each step has a write that 10 ms more hide. So many of its hundredths have a failed test.
fn writing(tests: i64) -> MemoryTrace {
    let mut trace = TraceBuilder::new(2);
    for (step, number) in (0..STEPS).flat_map(|step| [(step, 0), (step, 1)]) {
        let rank =
            trace.rank(number).step(step as u32).region("ice").compute(90 * MS).region("output");
        let posted_ns = rank.now_ns();
        rank.call(FILE_CALL, &[Part { request: Some(0), ..Part::FILE_REQUEST }], posted_ns);
        for piece in 1..=tests {
            rank.compute(100 * US).call(FILE_CALL, &[], posted_ns + piece * 100 * US);
        }
        rank.compute_until(posted_ns + 10 * MS).call(
            FILE_CALL,
            &[Part::complete(0)],
            posted_ns + 10 * MS,
        );
        barrier(rank.region("end"), posted_ns + 10 * MS + US);
    }
    trace.finish()
}

#[test]
fn a_write_lasts_from_its_post_until_between_its_last_failed_test_and_its_wait() {
    for tests in [0, 30, 80, 99] {
        let trace = writing(tests);
        let doubled_ns = |write_ns: i64| STEPS * (2 * write_ns - 10 * MS).max(0);
        let range = added_ns(&trace, "--slow-io by=100%");
        assert_eq!(range[1..], [tests * 100 * US, 10 * MS].map(doubled_ns), "{tests}");
        assert_holds(range, [tests * 100 * US, 10 * MS].map(doubled_ns));
        let quicker = added_ns(&trace, "--slow-compute region=output,by=-100%");
        assert_holds(quicker, [STEPS * (tests * 100 * US - 10 * MS), 0]);
        assert_eq!(added_ns(&trace, "--slow-comm by=100%,region=output"), [0; 3]);
        assert_eq!(added_ns(&trace, "--slow-compute region=ice,by=10%"), [STEPS * 9 * MS; 3]);
    }
}

/// Every call waits 400 us for node 1. The links between the other two nodes may be as slow, or ten times as quick.
#[test]
fn mending_the_node_that_every_call_waits_for_may_gain_all_or_nothing() {
    const FLIGHT_NS: i64 = 402 * US;
    let mut trace = TraceBuilder::new(12).ranks_per_node(4);
    for (step, number) in (0..STEPS).flat_map(|step| (0..12).map(move |number| (step, number))) {
        let rank = trace.rank(number).step(step as u32).region("work").compute(2 * MS);
        let (now_ns, peers) = (rank.now_ns(), [(number + 4) % 12, (number + 8) % 12]);
        rank.region("halo").bytes(400_000).irecv(peers[0], 0, now_ns).irecv(peers[1], 1, now_ns);
        rank.isend(peers[0], 2, now_ns).isend(peers[1], 3, now_ns);
        rank.wait(&[0, 1, 2, 3], now_ns + FLIGHT_NS).bytes(0);
        barrier(rank, now_ns + FLIGHT_NS + 20 * US);
    }
    let added_ns = added_ns(&trace.finish(), "--network node=1,bandwidth=1000%");
    assert_holds(added_ns, [-STEPS * 360 * US, 0]);
    assert!(added_ns[0] >= -STEPS * (FLIGHT_NS + 20 * US), "{added_ns:?}");
}

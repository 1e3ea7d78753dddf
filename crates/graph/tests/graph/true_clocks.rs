//! Repaired clocks beside the true ones, on the judge's random programs.

use ripplecast_formats::Clocks;
use ripplecast_graph::build_in_memory;
use ripplecast_judge::{Case, Disguise};
use ripplecast_trace::MemoryTrace;

use crate::replay::{Entry, as_recorded, build, rewritten_by_rank};

fn drifting(seed: u64, case: &Case) -> MemoryTrace {
    let mut table = case.disturbed.table.clone();
    Disguise::ClockDrift.apply(seed, &mut table, &mut case.truth(true));
    table.import_with(Some(Clocks::Differ)).unwrap()
}

/// Each node's clock also changes its rate by up to 200 ppm, at a moment of its own.
fn slewed(seed: u64, case: &Case) -> MemoryTrace {
    let trace = case.disturbed.table.import_with(Some(Clocks::Differ)).unwrap();
    let total_ns = case.disturbed.total_ns();
    rewritten_by_rank(&trace, |rank, true_ns| {
        let node = rank / case.machine.ranks_per_node;
        let mut rng = fastrand::Rng::with_seed(seed << 16 | u64::from(node));
        let (offset_ns, ppm) = (rng.i64(0..1_000_000_000), rng.i64(-50..50));
        let slew = (true_ns - rng.i64(0..total_ns)).max(0) * rng.i64(-200..200);
        true_ns + i64::from(node > 0) * (offset_ns + (true_ns * ppm + slew) / 1_000_000)
    })
}

/// For each rank, the true and the repaired end of each event. No call may have been shifted.
fn ends(seed: u64, misread: fn(u64, &Case) -> MemoryTrace) -> Vec<Vec<(i64, i64)>> {
    let case = Case::simulated(seed);
    let graph = build_in_memory(&misread(seed, &case)).unwrap();
    assert_eq!(graph.report.count("calls_shifted"), 0, "seed {seed}");
    let of_rank = |(rank, entries): (u32, Vec<Entry>)| {
        let last_row = |entry: &Entry| entry.event + u64::from(entry.events) - 1;
        let true_ns = |entry| case.disturbed.table.times(rank, last_row(entry)).end;
        entries.iter().map(|entry| (true_ns(entry), entry.end)).collect()
    };
    (0..).zip(as_recorded(&graph)).map(of_rank).collect()
}

fn assert_keeps_lengths(seed: u64, misread: fn(u64, &Case) -> MemoryTrace) {
    for (rank, ends) in ends(seed, misread).iter().enumerate() {
        for two in ends.windows(2) {
            let (true_ns, repaired_ns) = (two[1].0 - two[0].0, two[1].1 - two[0].1);
            assert!(
                (repaired_ns - true_ns).abs() <= 3 + true_ns / 1000,
                "seed {seed}, rank {rank}: {true_ns} ns became {repaired_ns}"
            );
        }
    }
}

/// Placing clocks one by one gets stuck in the first four. In the next three, probes bound the clocks
/// more tightly than receives do. In the last three, some clock's bounds lie close together in time.
#[test]
fn every_event_keeps_its_length_under_drifting_clocks() {
    for seed in [41000202, 48, 192, 384, 250, 318, 1042, 66, 154, 1111] {
        assert_keeps_lengths(seed, drifting);
    }
}

#[test]
fn every_event_keeps_its_length_under_clocks_that_change_their_rate() {
    for seed in [3, 4, 6, 8, 9, 11, 12, 13, 15, 16] {
        assert_keeps_lengths(seed, slewed);
    }
}

fn assert_keeps_places(seed: u64, within_ns: i64) {
    let ends = ends(seed, drifting);
    // Rank 0's clock stands for the job's.
    let (first, last) = (ends[0][0], ends[0][ends[0].len() - 1]);
    let rate = (last.1 - first.1) as f64 / (last.0 - first.0) as f64;
    for (true_ns, repaired_ns) in ends.into_iter().flatten() {
        let error_ns = repaired_ns - first.1 - ((true_ns - first.0) as f64 * rate) as i64;
        assert!(error_ns.abs() < within_ns, "{error_ns} ns");
    }
}

/// The scatter takes 9.5 ms, and causality alone would let any message of the ring have that time.
#[test]
fn a_pipeline_that_a_slow_scatter_closes_keeps_its_ranks_in_place() {
    assert_keeps_places(41000202, 100_000);
}

/// Within a group, only requests that are closed half a millisecond later bound the clocks.
#[test]
fn collective_writes_tie_the_clocks_of_groups_that_share_nothing_else() {
    [293, 1470].into_iter().for_each(|seed| assert_keeps_places(seed, 1_000_000));
}

/// Its start-up takes seconds, in which the clocks drift further apart than the ranks' entries ever move.
#[test]
fn collective_writes_tie_clocks_across_a_long_pause() {
    assert_keeps_places(52003298, 20_000);
}

/// Its messages go one way, so their flights cannot be told from the offsets.
#[test]
fn the_slack_of_a_pipelines_clocks_covers_their_errors() {
    let errors = ends(801, drifting).into_iter().flatten().map(|(true_ns, ns)| ns - true_ns);
    let off_ns = errors.clone().max().unwrap() - errors.min().unwrap();
    let plan = build_in_memory(&drifting(801, &Case::simulated(801))).unwrap().plan;
    assert!(
        (off_ns..30 * off_ns).contains(&plan.clock_slack_ns),
        "{} for {off_ns}",
        plan.clock_slack_ns
    );
}

#[test]
fn fitted_clocks_give_the_same_times_in_any_windows() {
    for misread in [drifting, slewed] {
        let trace = misread(48, &Case::simulated(48));
        let [whole, short] = [None, Some(100)].map(|window_events| {
            let entries = as_recorded(&build(&trace, window_events)).into_iter().flatten();
            Vec::from_iter(entries.map(|entry| (entry.start, entry.end)))
        });
        assert!(whole == short);
    }
}

//! Snapshots of traces whose ranks have uploaded up to different moments.

use ripplecast_graph::{MemoryGraph, Tuning, build_snapshot};
use ripplecast_synth::{Pattern, Spec};
use ripplecast_trace::{ChunkBody, ChunkSink, MemoryTrace, Nanos, RankId, Step, TraceBuilder};

use crate::real::shared;
use crate::replay::{as_recorded, build};

const SAVES: i64 = 100;

/// What has arrived once each rank has saved up to so many percent of rank 0's events.
fn arrived(whole: &MemoryTrace, percent: impl Fn(u32) -> usize) -> MemoryTrace {
    let open = MemoryTrace::default();
    open.begin(&whole.header()).unwrap();
    let end_ns = |bytes: &[u8]| ChunkBody::decode(bytes).unwrap().end.last().map(|end| end.0);
    let own = whole.chunks(RankId(0));
    let ends =
        Vec::from_iter(own.iter().flat_map(|chunk| ChunkBody::decode(&chunk.bytes).unwrap().end));
    for rank in 0..whole.header().ranks {
        let until_ns = ends[ends.len() * percent(rank) / 100].0;
        let chunks = whole.chunks(RankId(rank)).into_iter();
        for chunk in
            chunks.take_while(|it| percent(rank) > 0 && end_ns(&it.bytes) <= Some(until_ns))
        {
            open.chunk(chunk).unwrap();
        }
    }
    open
}

fn saved(trace: &MemoryTrace) -> (MemoryTrace, MemoryGraph) {
    let total = build(trace, None).plan.windows.last().unwrap().end;
    let saved = trace.saved_every(Nanos(total.0 / SAVES));
    let graph = build(&saved, None);
    (saved, graph)
}

/// Gives the percent of the job's time that the snapshot has.
fn assert_waits_are_linked(snapshot: &MemoryGraph, whole: &MemoryGraph, what: &str) -> i64 {
    for (rank, (own, all)) in as_recorded(snapshot).iter().zip(as_recorded(whole)).enumerate() {
        for (own, all) in own.iter().zip(&all) {
            assert_eq!((own.start, own.end), (all.start, all.end), "{what}, rank {rank}");
            let lost_ns = own.residual - all.residual;
            assert!(!own.unlinked || lost_ns < 20_000, "{what}, rank {rank}: {own:?} for {all:?}");
        }
    }
    let end_ns = |graph: &MemoryGraph| graph.plan.windows.last().unwrap().end.0;
    100 * end_ns(snapshot) / end_ns(whole)
}

fn lagging(least: usize) -> impl Fn(u32) -> usize {
    move |rank| least + (rank as usize * 7) % 11
}

#[test]
fn a_snapshot_reaches_its_slowest_rank_and_leaves_no_wait_without_its_cause() {
    for pattern in Pattern::APPLICATIONS {
        let steps = if matches!(pattern, Pattern::Solver | Pattern::Split) { 12 } else { 60 };
        let (trace, whole) = saved(&Spec::new(pattern, 48, steps, 5).in_memory());
        for least in (30..88).step_by(7) {
            let what = format!("{pattern} at {least}%");
            let snapshot = build_snapshot(&arrived(&trace, lagging(least)), Tuning::default());
            let snapshot = snapshot.unwrap_or_else(|error| panic!("{what}: {error}"));
            let percent = assert_waits_are_linked(&snapshot, &whole, &what);
            assert!(percent.abs_diff(least as i64) <= 12, "{what}: {percent}%");
            // The coupler hurries through three steps in four, and may be a group of its own.
            assert!(snapshot.plan.group_ranks(0).count() >= 47, "{what}");
        }
    }
}

#[test]
fn a_snapshot_of_a_real_program_has_the_first_of_its_steps() {
    for name in ["lammps-melt-8", "lammps-melt-4-flush", "mitgcm-12", "mitgcm-12-stall"] {
        let Some(trace) = shared(name) else { continue };
        let (trace, whole) = saved(&trace);
        for least in [40, 47, 55, 62, 70, 85] {
            let what = format!("{name} at {least}%");
            let snapshot = build_snapshot(&arrived(&trace, lagging(least)), Tuning::default());
            let snapshot = snapshot.unwrap_or_else(|error| panic!("{what}: {error}"));
            assert_waits_are_linked(&snapshot, &whole, &what);
            let [own, all] = [&snapshot, &whole].map(|graph| graph.plan.main_group().steps.len());
            assert!(
                own.abs_diff(all * least / 100) <= 2 + all / 20,
                "{what}: {own} of {all} steps"
            );
            assert_eq!((snapshot.plan.groups.len(), snapshot.report.unmatched), (1, 0), "{what}");
        }
    }
}

#[test]
fn no_step_is_complete_while_a_rank_has_sent_nothing_or_is_in_its_first() {
    let (trace, _) = saved(&Spec::new(Pattern::Ocean, 16, 10, 5).in_memory());
    for percent in [0, 5] {
        let open = arrived(&trace, |rank| if rank == 9 { percent } else { 80 });
        let error = build_snapshot(&open, Tuning::default()).unwrap_err().to_string();
        assert!(error.contains("rank 9 "), "{error}");
    }
}

/// Rank 1 ends each step by waiting for what rank 0 sends in its next, or outside any step.
fn fed_from_ahead(feeder_has_steps: bool) -> MemoryTrace {
    const MS: i64 = 1_000_000;
    let mut job = TraceBuilder::new(2);
    for step in 1..=60 {
        let end_ns = i64::from(step) * 10 * MS;
        job.rank(0).step(if feeder_has_steps { step + 1 } else { Step::NONE.0 });
        job.rank(0).compute_until(end_ns - 2000).send(1, end_ns + 3000);
        job.rank(1).step(step).compute(MS).recv(0, end_ns);
    }
    job.finish()
}

#[test]
fn a_wait_in_the_last_step_keeps_a_cause_that_lies_beyond_it() {
    for feeder_has_steps in [true, false] {
        let (trace, whole) = saved(&fed_from_ahead(feeder_has_steps));
        for least in [30, 41, 52] {
            let snapshot = build_snapshot(&arrived(&trace, lagging(least)), Tuning::default());
            let what = format!("{feeder_has_steps} at {least}%");
            let percent = assert_waits_are_linked(&snapshot.unwrap(), &whole, &what);
            assert!(percent.abs_diff(least as i64) <= 8, "{what}: {percent}%");
        }
    }
}

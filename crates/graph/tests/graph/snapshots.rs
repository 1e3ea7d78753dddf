//! Snapshots of traces whose ranks have uploaded up to different moments.

use ripplecast_graph::{MemoryGraph, Tuning, build_snapshot};
use ripplecast_synth::{Pattern, Spec};
use ripplecast_trace::{
    ChunkBody, ChunkSink, Collective, MemoryTrace, Nanos, Op, Part, PartKind, RankId, Step,
    TraceBuilder,
};

use crate::random::Dice;
use crate::real::shared;
use crate::replay::{as_recorded, build, end_of, recorded};

const SAVES: i64 = 100;

/// What has arrived once each rank has saved up to so many percent of rank 0's events.
pub fn arrived(whole: &MemoryTrace, percent: impl Fn(u32) -> usize) -> MemoryTrace {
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

/// A loop of random calls with true times, which each rank divides into steps at a place of its own.
pub fn marked_apart(seed: u64, steps: u64) -> MemoryTrace {
    use Collective::{Allreduce, Bcast, Reduce};
    const HOP_NS: i64 = 5000;
    let dice = &mut Dice(seed);
    let (ranks, turns) = (2 + dice.below(7) as u32, 2 + dice.below(14));
    let shifts = Vec::from_iter((0..ranks).map(|_| dice.below(turns + seed % 3 * turns / 2)));
    let mut job = TraceBuilder::new(ranks);
    for round in 0..steps * turns {
        for (rank, shift) in (0..).zip(&shifts) {
            let work_ns = 100_000 * (1 + dice.below(20) as i64);
            job.rank(rank).step(((round + shift) / turns) as u32).bytes(8).compute(work_ns);
        }
        let turn = &mut Dice(256 * seed + round % turns);
        let from = turn.below(ranks.into()) as u32;
        let to = (from + 1 + turn.below(u64::from(ranks) - 1) as u32) % ranks;
        let entries_ns = Vec::from_iter((0..ranks).map(|rank| job.rank(rank).now_ns()));
        let (sent_ns, posted_ns) = (entries_ns[from as usize], entries_ns[to as usize]);
        match turn.below(6) {
            0 => {
                job.rank(from).send(to, sent_ns + 500);
                job.rank(to).recv(from, sent_ns.max(posted_ns) + HOP_NS);
            }
            1 | 2 => {
                job.rank(from).bytes(100_000).send(to, sent_ns.max(posted_ns) + HOP_NS);
                job.rank(to).bytes(100_000).recv(from, sent_ns.max(posted_ns) + HOP_NS);
            }
            // The sender waits for the call that moves the receive along, which may be a wildcard.
            way @ (3 | 4) => {
                let (own, moved_ns) = (job.rank(to).bytes(100_000), posted_ns + 1_000_000);
                let (peer, ending) = match way {
                    3 => (from, Part::complete(1)),
                    _ => (RankId::NONE.0, own.part(PartKind::Matched, from, Some(1))),
                };
                let next_step = (round + 1 + shifts[to as usize]) / turns;
                own.irecv(peer, 1, posted_ns + 500).step(next_step as u32).compute_until(moved_ns);
                own.call(Op::Wait, &[ending], sent_ns.max(moved_ns) + HOP_NS);
                job.rank(from).bytes(100_000).send(to, sent_ns.max(moved_ns) + HOP_NS);
            }
            _ => {
                let kind = turn.pick(&[Allreduce, Bcast, Reduce]);
                for (rank, &entry_ns) in (0..).zip(&entries_ns) {
                    let ready_ns = match kind {
                        Bcast => entry_ns.max(sent_ns),
                        Reduce if rank != from => entry_ns,
                        _ => *entries_ns.iter().max().unwrap(),
                    };
                    let root = (kind != Allreduce).then_some(from);
                    job.rank(rank).collective(kind, root, ready_ns + HOP_NS);
                }
            }
        }
    }
    job.finish()
}

#[test]
fn no_call_loses_its_cause_wherever_ranks_mark_their_steps() {
    for seed in 0..crate::random::seeds() / 2 {
        let (trace, whole) = saved(&marked_apart(seed, 40));
        for least in [35, 52, 70] {
            let what = format!("seed {seed} at {least}%");
            let open = arrived(&trace, |rank| least + rank as usize * (seed as usize % 3));
            let snapshot = build_snapshot(&open, Tuning::default());
            let snapshot = snapshot.unwrap_or_else(|error| panic!("{what}: {error}"));
            let (own, all) = (as_recorded(&snapshot), as_recorded(&whole));
            let heard_ns = recorded(&open).iter().map(|own| own[own.len() - 1].1).min().unwrap();
            assert!(heard_ns - end_of(&own) < end_of(&all) / 10, "{what} is four steps behind");
            for (own, all) in own.iter().zip(all) {
                for (index, (entry, true_entry)) in own.iter().zip(&all).enumerate() {
                    let is_unfinished = index + 1 == own.len() && entry.end == entry.start;
                    assert!(
                        entry.start == true_entry.start
                            && (entry.end == true_entry.end || is_unfinished)
                            && entry.residual < true_entry.residual + 20_000,
                        "{what}: {entry:?} for {true_entry:?}"
                    );
                }
            }
        }
    }
}

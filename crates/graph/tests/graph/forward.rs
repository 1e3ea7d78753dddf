//! Builds that go on from an earlier snapshot's.

use ripplecast_graph::{
    Accepted, Effort, MemoryJob, Tuning, build_as, build_as_old, build_in_memory_with,
};
use ripplecast_synth::{Pattern, Spec};
use ripplecast_trace::{
    ChunkBody, ChunkSink, ClockSample, MemoryTrace, Nanos, RankId, RankWriter, Step, TraceBuilder,
};

use crate::replay::{as_recorded, assert_gives_back, edited, recorded};
use crate::snapshots::{arrived, marked_apart};

const MS: i64 = 1_000_000;

/// Takes snapshots and then builds the whole. Each must have the graph of a build from nothing.
/// Gives the efforts of the last snapshot and of the whole, each with that from nothing and its windows.
fn follow(
    trace: &MemoryTrace,
    total_ns: i64,
    window_events: u64,
    what: &str,
) -> Vec<(Effort, Effort, u32)> {
    let (window_events, lead_in_ns) = (Some(window_events), Some(total_ns / 56));
    let tuning = Tuning { window_events, lead_in_ns, ..Tuning::default() };
    let open = [18, 22, 40, 55, 56, 70, 85, 90]
        .map(|least| arrived(trace, |rank| least + rank as usize % 4));
    let (mut job, mut efforts) = (MemoryJob::default(), Vec::new());
    for (index, trace) in open.iter().chain([trace]).enumerate() {
        if index == 5 {
            job.lose_checkpoints(|rank| rank.0 % 3 == 1);
        }
        let (resumed, effort) = job.build(trace, tuning).unwrap();
        let (fresh, all) = MemoryJob::default().build(trace, tuning).unwrap();
        assert_eq!(resumed.report, fresh.report, "{what}, build {index}");
        assert!(resumed.plan == fresh.plan, "{what}, plan {index}");
        assert!(resumed.tiles == fresh.tiles, "{what}, tiles {index}");
        efforts.push((effort, all, fresh.plan.windows.len() as u32));
    }
    efforts.split_off(open.len() - 1)
}

fn assert_goes_on(efforts: &[(Effort, Effort, u32)], what: &str) {
    for (effort, all, windows) in efforts {
        assert!(4 * effort.reused > 3 * windows, "{what}: {effort:?} of {windows}");
        assert!(2 * effort.chunks_read < all.chunks_read, "{what}: {effort:?} for {all:?}");
    }
}

#[test]
fn going_on_from_a_snapshot_gives_the_same_graph_from_its_last_chunks_alone() {
    for pattern in Pattern::APPLICATIONS {
        let (ranks, steps) =
            if matches!(pattern, Pattern::Ocean | Pattern::Coupled) { (24, 200) } else { (8, 80) };
        let trace =
            Spec::new(pattern, ranks, steps, 9).with_stall(3, steps / 2, 100 * MS).in_memory();
        let times = recorded(&trace);
        let (total_ns, events) =
            (times[0].last().unwrap().1, times.iter().map(Vec::len).sum::<usize>());
        let trace = trace.saved_every(Nanos(total_ns / 150));
        let efforts = follow(&trace, total_ns, events as u64 / 250, &pattern.to_string());
        assert_goes_on(&efforts, &pattern.to_string());
        let tuning = Tuning { lead_in_ns: Some(total_ns / 10), ..Tuning::default() };
        assert_gives_back(
            &as_recorded(&MemoryJob::default().build(&trace, tuning).unwrap().0),
            &trace,
        );
    }
}

/// In place of a step, for messages that nobody takes, all through the job.
const LEAKY: u32 = u32::MAX;

/// A ring that polls, with one message that is sent in step `sent` and received in step `received`.
fn ring(sent: u32, posted: u32, received: u32) -> MemoryTrace {
    let mut job = TraceBuilder::new(4);
    for (step, rank) in (1..=300).flat_map(|step| (0..4).map(move |rank| (step, rank))) {
        let (own, end_ns) = (job.rank(rank), i64::from(step) * 10 * MS);
        let region = format!("phase{}", step / 110);
        own.step(step).region(&region).tag(9);
        match rank {
            0 if step == sent => _ = own.send(1, own.now_ns() + 1000),
            2 if sent == LEAKY && step % 3 == 0 => _ = own.send(3, own.now_ns() + 1000),
            1 if step == posted => _ = own.irecv(0, 7, own.now_ns() + 1000),
            _ => {}
        }
        own.tag(0);
        own.irecv((rank + 3) % 4, 1, own.now_ns() + 1000);
        own.compute_until(end_ns - 3 * MS + i64::from((step * 7 + rank) % 13) * 1000);
        own.send((rank + 1) % 4, own.now_ns() + 1000);
        for _ in 0..20 {
            own.test(&[], own.now_ns() + 1000);
        }
        own.test(&[1], own.now_ns() + 1000);
        if rank == 1 && step == received {
            own.wait(&[7], own.now_ns() + 1000);
        }
        own.compute_until(end_ns - 5000).allreduce(end_ns);
    }
    job.finish().saved_every(Nanos(23 * MS))
}

#[test]
fn a_message_that_stays_open_across_snapshots_changes_no_graph() {
    assert_goes_on(&follow(&ring(0, 0, 0), 3000 * MS, 40, "none"), "none");
    for steps @ (sent, posted, received) in [
        (5, 0, 0),
        (LEAKY, 0, 0),
        (0, 5, 0),
        (5, 200, 200),
        (200, 5, 200),
        (130, 130, 299),
        (299, 100, 299),
        (160, 150, 170),
    ] {
        let what = format!("{steps:?}");
        let efforts = follow(&ring(sent, posted, received), 3000 * MS, 40, &what);
        if sent == LEAKY {
            // Each is taken for lost only once two snapshots have had it.
            assert!(
                efforts.iter().all(|(effort, _, windows)| 3 * effort.reused > 2 * windows),
                "{efforts:?}"
            );
            continue;
        }
        // A half that gets its partner only at the end changes all windows since its post.
        assert_goes_on(&efforts[..if received == 299 { 1 } else { 2 }], &what);
    }
}

#[test]
fn later_comparisons_of_a_clock_leave_its_earlier_times_alone() {
    let (exact, drifting) = (ring(0, 0, 0), MemoryTrace::default());
    drifting.begin(&exact.header()).unwrap();
    for rank in (0..4).map(RankId) {
        let mut writer = RankWriter::new(rank, "0");
        for chunk in exact.chunks(rank) {
            let body = ChunkBody::decode(&chunk.bytes).unwrap();
            body.events().for_each(|event| writer.push(event, &drifting).unwrap());
            if chunk.number == 0 || rank.0 > 1 && chunk.number % 3 == 0 {
                let offset = Nanos(77 * MS + i64::from(chunk.number * 37 % 100));
                writer.clock_sample(ClockSample { local: body.end[body.len() - 1], offset });
            }
            writer.flush(&drifting).unwrap();
        }
        writer.finish(&drifting).unwrap();
    }
    assert_goes_on(&follow(&drifting, 3000 * MS, 40, "drifting"), "drifting");
}

#[test]
fn remnants_change_nothing_of_later_graphs() {
    let mut gone_on = 0;
    for seed in 0..crate::random::seeds() / 8 {
        let trace = marked_apart(seed, 200);
        let times = recorded(&trace);
        let (total_ns, events) = (times[0].last().unwrap().1, times.concat().len() as u64);
        let trace = trace.saved_every(Nanos(total_ns / 150));
        let efforts = follow(&trace, total_ns, events / 150, &format!("seed {seed}"));
        gone_on +=
            u64::from(efforts.iter().all(|(effort, _, windows)| 2 * effort.reused > *windows));
    }
    assert!(gone_on >= crate::random::seeds() / 12, "{gone_on}");
}

#[test]
fn a_rank_without_steps_keeps_its_phase() {
    let trace = edited(&ring(0, 0, 0), |chunk, body| {
        body.step.iter_mut().filter(|_| chunk.rank.0 == 0).for_each(|step| *step = Step::NONE)
    });
    assert_goes_on(&follow(&trace, 3000 * MS, 40, "stepless"), "stepless");
}

fn tuning() -> Tuning {
    Tuning { window_events: Some(40), lead_in_ns: Some(50 * MS), ..Tuning::default() }
}

#[test]
fn snapshots_keep_a_loop_that_was_found_and_the_sealed_trace_finds_its_own() {
    let trace = edited(&ring(0, 0, 0), |_, body| {
        body.step.fill(Step::NONE);
        body.shapes.iter_mut().for_each(|shape| shape.region = Default::default());
    });
    let mut job = MemoryJob::default();
    for percent in [50, 60, 70, 80, 90] {
        let (graph, effort) =
            job.build(&arrived(&trace, |rank| percent + rank as usize), tuning()).unwrap();
        assert!(graph.plan.main_group().steps.len().abs_diff(3 * percent) < 6, "{percent}%");
        assert!(
            percent == 50 || 3 * effort.reused as usize > 2 * graph.plan.windows.len(),
            "{effort:?}"
        );
        for entry in as_recorded(&graph).iter().flatten().filter(|it| it.end % (10 * MS) == 0) {
            assert_eq!(i64::from(entry.phase.0), entry.end / (10 * MS), "{percent}%: {entry:?}");
        }
    }
    let fresh = MemoryJob::default().build(&trace, tuning()).unwrap().0;
    assert!(job.build(&trace, tuning()).unwrap().0 == fresh);
}

#[test]
fn nothing_is_taken_from_a_snapshot_that_had_other_bytes_in_any_chunk() {
    let trace = ring(0, 0, 0);
    let fresh = MemoryJob::default().build(&trace, tuning()).unwrap().0;
    for number in [3, 60, 98] {
        let other = edited(&trace, |chunk, body| {
            let last = body.len() - 1;
            body.start[last].0 += i64::from((chunk.rank.0, chunk.number) == (2, number));
        });
        let mut job = MemoryJob::default();
        job.build(&arrived(&other, |_| 80), tuning()).unwrap();
        let (graph, effort) = job.build(&trace, tuning()).unwrap();
        assert!(graph == fresh && effort.reused == 0, "chunk {number}");
    }
}

#[test]
fn a_job_that_changes_its_messages_gets_a_later_lead_in() {
    let trace = edited(&ring(0, 0, 0), |chunk, body| {
        let parts = body.shapes.iter_mut().flat_map(|shape| &mut shape.parts);
        parts.filter(|it| it.kind.sends() && chunk.number > 20).for_each(|part| part.bytes = 3000);
    });
    let mut job = MemoryJob::default();
    let tuning = Tuning { lead_in_ns: Some(35 * MS), ..tuning() };
    let reused = [20, 50, 60, 80, 90]
        .map(|percent| job.build(&arrived(&trace, |_| percent), tuning).unwrap().1.reused);
    assert!(reused[2] == 0 && reused[4] > 0, "{reused:?}");
    assert!(
        job.build(&trace, tuning).unwrap().0
            == MemoryJob::default().build(&trace, tuning).unwrap().0
    );
}

#[test]
fn a_long_trace_of_an_earlier_release_is_built_as_that_built_it() {
    let trace = Spec::new(Pattern::Ocean, 96, 800, 3).in_memory();
    let never = Tuning { lead_in_ns: Some(i64::MAX / 8), ..Tuning::default() };
    let whole = build_in_memory_with(&trace, never).unwrap();
    assert!(build_as_old(&trace).unwrap() == whole);
    let forward = build_as(&trace, None, Accepted::Nothing).unwrap();
    assert!(forward.plan != whole.plan);
    assert!(build_as(&trace, None, Accepted::Whole).unwrap() == forward);
}

//! The generator's patterns.

use ripplecast_graph::{Tuning, build_with_effort};
use ripplecast_synth::{Pattern, Spec};
use ripplecast_trace::{ChunkBody, ChunkSink, MemoryTrace, RankId, RankWriter};

use crate::layout::assert_same_in_any_windows;
use crate::replay::{as_recorded, assert_gives_back, build, end_of, recorded, replay};

fn steps(pattern: Pattern) -> u32 {
    if matches!(pattern, Pattern::Solver | Pattern::Split) { 2 } else { 12 }
}

#[test]
fn an_empty_replay_gives_back_every_pattern() {
    for pattern in Pattern::APPLICATIONS {
        let spec = Spec { ranks_per_node: 8, ..Spec::new(pattern, 96, steps(pattern), 5) };
        let trace = spec.with_stall(7, 1, 300_000_000).in_memory();
        for window_events in [None, Some(1500)] {
            let graph = build(&trace, window_events);
            let timeline = as_recorded(&graph);
            assert_gives_back(&timeline, &trace);
            assert!(graph.plan.shards.len() >= 64 && graph.plan.windows.len() > 3, "{pattern}");
            assert_eq!((graph.report.unmatched, graph.report.repaired), (0, 0), "{pattern}");
        }
    }
}

#[test]
fn a_delay_predicts_the_trace_with_that_stall() {
    for pattern in Pattern::APPLICATIONS {
        let spec = Spec { ranks_per_node: 8, ..Spec::new(pattern, 64, steps(pattern), 11) };
        let (calm, stalled) = (spec.in_memory(), spec.with_stall(40, 1, 300_000_000).in_memory());
        let (before, after) = (recorded(&calm), recorded(&stalled));
        let event = before[40].iter().zip(&after[40]).position(|(a, b)| a != b).unwrap() as u64;
        let end = |times: &[Vec<(i64, i64)>]| {
            times.iter().map(|rank| rank.last().unwrap().1).max().unwrap()
        };
        let lost_ns = end(&after) - end(&before);
        for (trace, sign, expected_ns) in [(&calm, 1, end(&after)), (&stalled, -1, end(&before))] {
            let change = |rank, at| if (rank, at) == (40, event) { sign * 300_000_000 } else { 0 };
            let error_ns = end_of(&replay(&build(trace, None), &change)) - expected_ns;
            assert!(error_ns.abs() <= lost_ns / 1000, "{pattern}: {error_ns} of {lost_ns}");
        }
    }
}

#[test]
fn windows_end_at_cuts_where_there_are_any() {
    for pattern in [Pattern::Ocean, Pattern::Solver] {
        let graph = build(&Spec::new(pattern, 64, steps(pattern), 3).in_memory(), None);
        let (last, rest) = graph.plan.windows.split_last().unwrap();
        assert!(!last.cut && rest.len() > 3 && rest.iter().all(|window| window.cut), "{pattern}");
    }
}

/// Every window that is a stretch of its own is matched in full.
fn repeated_windows(trace: &MemoryTrace, window_events: Option<u64>) -> (u32, u32) {
    let [(alone, none), (together, effort)] = [1, u32::MAX / 2].map(|windows| {
        let tuning = Tuning {
            window_events,
            stretch_windows: Some(windows),
            joined_shards: Some(8),
            lead_in_ns: None,
            ..Tuning::default()
        };
        build_with_effort(trace, tuning).unwrap()
    });
    assert!(alone == together && none.repeated == 0);
    (effort.repeated, together.plan.windows.len() as u32)
}

#[test]
fn a_loop_is_matched_once_and_gives_the_same_bytes() {
    let ocean = Spec { ranks_per_node: 8, ..Spec::new(Pattern::Ocean, 96, 16, 5) };
    // The first window follows no cut, the second is the template, and the last ends at none.
    assert_eq!(repeated_windows(&ocean.with_stall(7, 9, 300_000_000).in_memory(), None), (13, 16));
    for (pattern, steps) in [(Pattern::Solver, 2), (Pattern::Hotspot, 16)] {
        let (repeated, all) =
            repeated_windows(&Spec::new(pattern, 64, steps, 3).in_memory(), Some(5000));
        assert!(repeated > all / 3, "{pattern}: {repeated} of {all}");
    }
}

#[test]
fn a_loop_without_cuts_is_matched_once_between_its_lulls() {
    let split =
        |ranks, steps| Spec { ranks_per_node: 4, ..Spec::new(Pattern::Split, ranks, steps, 5) };
    // One of these steps ends at a cut, so some windows have one at only one end.
    for spec in [split(12, 21), split(24, 6).with_stall(7, 2, 300_000_000)] {
        let (trace, window_events) = (spec.in_memory(), u64::from(spec.ranks) * 76);
        let (repeated, all) = repeated_windows(&trace, Some(window_events));
        assert!(repeated > all / 2, "{repeated} of {all}");
        assert_same_in_any_windows(&trace, &[window_events], "split");
    }
}

#[test]
fn a_round_with_unusual_times_is_matched_by_itself() {
    const STEPS: u32 = 16;
    let trace = Spec { ranks_per_node: 2, ..Spec::new(Pattern::Ocean, 6, STEPS, 5) }.in_memory();
    let repeated = repeated_after_changes(&trace, STEPS as usize, None);
    // Some changes leave the template fit for the round, and some do not.
    assert!(repeated.contains(&(STEPS - 3)) && repeated.contains(&(STEPS - 4)), "{repeated:?}");

    let trace = Spec { ranks_per_node: 2, ..Spec::new(Pattern::Split, 6, 1, 5) }.in_memory();
    let (usual, repeated) =
        (repeated_windows(&trace, Some(200)).0, repeated_after_changes(&trace, 30, Some(200)));
    // Every call here blocks, so each change costs its window the template.
    assert_eq!(repeated.iter().max(), Some(&(usual - 1)), "{repeated:?}");
}

/// Changes one event in one of so many `rounds`, in each way that could call for another edge or mark.
fn repeated_after_changes(
    trace: &MemoryTrace,
    rounds: usize,
    window_events: Option<u64>,
) -> Vec<u32> {
    let bodies: Vec<_> = (0..6)
        .map(|rank| ChunkBody::decode(&trace.chunks(RankId(rank))[0].bytes).unwrap())
        .collect();
    let (step_events, mut repeated) = (bodies[2].len() / rounds, Vec::new());
    let changes: [fn(&mut ChunkBody, usize); 4] = [
        |body, at| body.end[at] = body.start[at],
        |body, at| body.start[at] = body.end[at],
        |body, at| (body.end[at], body.start[at + 1]) = (body.end[at + 1], body.end[at + 1]),
        |body, at| (body.end[at], body.start[at + 1]) = (body.start[at], body.start[at]),
    ];
    for (event, change) in
        (8 * step_events..9 * step_events).flat_map(|at| changes.map(|it| (at, it)))
    {
        let changed = MemoryTrace::default();
        changed.begin(&trace.header()).unwrap();
        for (rank, mut body) in (0..).zip(bodies.clone()) {
            if rank == 2 {
                change(&mut body, event);
            }
            let mut writer = RankWriter::new(RankId(rank), &(rank / 2).to_string());
            body.events().for_each(|event| writer.push(event, &changed).unwrap());
            writer.finish(&changed).unwrap();
        }
        repeated.push(repeated_windows(&changed, window_events).0);
    }
    repeated
}

/// Blocking sends to ranks that the stall holds up stay undelivered for many windows.
#[test]
fn a_stall_that_spreads_over_windows_is_built_at_the_first_try() {
    for (ranks, step, calls) in
        [(512, 0, 20), (512, 0, 76), (2048, 0, 76), (512, 1, 20), (512, 1, 76)]
    {
        let spec = Spec::new(Pattern::Split, ranks, 2, 1).with_stall(417, step, 300_000_000);
        let trace = spec.in_memory();
        let [(apart, effort), (whole, _)] = [1, u32::MAX / 2].map(|windows| {
            let (window_events, stretch_windows) = (Some(u64::from(ranks) * calls), Some(windows));
            build_with_effort(
                &trace,
                Tuning { window_events, stretch_windows, ..Tuning::default() },
            )
            .unwrap()
        });
        assert!(apart == whole);
        assert_eq!(effort.retried, 0, "step {step}, windows of {calls} calls a rank");
    }
}

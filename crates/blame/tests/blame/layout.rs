//! Answers about random programs are the same wherever windows end and shards fall.

use ripplecast_blame::answer::{Interval, WaitsQuery};
use ripplecast_graph::Tuning;
use ripplecast_judge::Case;
use ripplecast_synth::{Pattern, Spec};

use crate::support::{Built, MS};

/// What `stalls` and `why` say, less the reach, which is followed for a number of whole windows.
fn answers(built: &Built) -> Vec<String> {
    let stalls = built.stalls();
    let steps = stalls.stalls.iter().take(2).map(|stall| stall.step.0).chain([5]);
    let whys = steps.filter_map(|step| built.run.why(ripplecast_trace::Step(step), None).ok());
    let whys = whys.map(|why| format!("{} {:?}", why.answer, crate::support::chain(&why)));
    let listed = stalls.stalls.iter().map(|stall| stall.answer.clone());
    listed.chain(stalls.notes.clone()).chain(whys).collect()
}

#[test]
fn windows_and_shards_change_no_answer() {
    let count = std::env::var("RIPPLECAST_TEST_SEEDS").map_or(12, |seeds| seeds.parse().unwrap());
    let small = |(_, case): &(u64, Case)| case.disturbed.table.events() < 20_000;
    let mut changed = Vec::new();
    for (seed, case) in (0..).map(|seed| (seed, Case::simulated(seed))).filter(small).take(count) {
        let trace = case.disturbed.table.import().unwrap();
        let usual = answers(&Built::new(&trace));
        let ranks = u64::from(case.program.ranks());
        for (events, joined_shards) in [(7 * ranks, None), (u64::from(u32::MAX), Some(3))] {
            let tuning = Tuning { window_events: Some(events), joined_shards, ..Tuning::default() };
            let other = answers(&Built::tuned(&trace, tuning));
            if other != usual {
                let first = usual.iter().zip(&other).find(|(usual, other)| usual != other);
                changed.push(format!("seed {seed}, {tuning:?}: {first:#?}"));
            }
        }
    }
    assert!(changed.is_empty(), "{}", changed.join("\n"));
}

/// A trace of one shard is compared event by event, since that shard has the stall. Others take shortcuts.
#[test]
fn the_reach_of_a_stall_is_that_of_comparing_every_event() {
    let scenarios: [&[_]; 4] = [
        &[],
        &[("jitter", "share=3%")],
        &[("jitter", "node=1,share=5%,pattern=periodic")],
        &[("slow-comm", "by=20%")],
    ];
    for pattern in [Pattern::Ocean, Pattern::Coupled, Pattern::Solver] {
        let spec = Spec { ranks_per_node: 8, ..Spec::new(pattern, 256, 4, 5) };
        let trace = spec.with_stall(77, 2, 300 * MS).in_memory();
        for window_events in [5_000, 40_000].map(Some) {
            let [apart, joined] = [None, Some(256)].map(|joined_shards| {
                Built::tuned(&trace, Tuning { window_events, joined_shards, ..Tuning::default() })
            });
            assert!(apart.graph.plan.shards.len() > 8 && joined.graph.plan.shards.len() == 1);
            for flags in scenarios {
                let [one, other] = [&apart, &joined].map(|built| built.under(flags).why(2));
                assert!(one.reach.is_some(), "{pattern:?}: {}", one.answer);
                assert_eq!(one, other, "{pattern:?} {window_events:?} {flags:?}");
            }
        }
    }
}

/// One window is one part, and many make several.
#[test]
fn the_critical_path_and_some_ranks_steps_are_the_same_in_parts() {
    for pattern in [Pattern::Ocean, Pattern::Coupled] {
        let trace = Spec::new(pattern, 512, 40, 5).with_stall(77, 9, 300 * MS).in_memory();
        let [whole, parted] =
            [u64::from(u32::MAX), 30_000].map(|events| Built::windowed(&trace, Some(events)));
        assert!(whole.graph.plan.events() > 3 * ripplecast_blame::PART_EVENTS.start);
        for steps in [None, Some(Interval { first: 3, last: 37 })] {
            assert_eq!(
                whole.run.steps_of(steps, 70..80).unwrap(),
                parted.run.steps_of(steps, 70..80).unwrap()
            );
            let [one, other] = [&whole, &parted].map(|Built { run, local, .. }| {
                let (query, stored) =
                    (WaitsQuery { steps, ..WaitsQuery::default() }, (&*run.summary, &local.totals));
                run.summary.waits(&query, &stored, Some(run)).unwrap()
            });
            assert_eq!(one.critical_path.as_ref().unwrap().length_ns, one.elapsed_ns);
            assert_eq!(
                (one.efficiency, one.critical_path),
                (other.efficiency, other.critical_path)
            );
        }
    }
}

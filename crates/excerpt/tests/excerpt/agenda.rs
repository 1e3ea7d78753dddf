//! Tallies give the job's own step lengths, and say which steps need a look.

use std::ops::Range;

use ripplecast_blame::Run;
use ripplecast_excerpt::{Agenda, Examination, History, Pilot};
use ripplecast_sim::{MemoryGraph, Protocol, Scenario};
use ripplecast_synth::{Pattern, Spec};
use ripplecast_trace::{Nanos, RankBuilder, Step};

use crate::support::{Saved, spliced};
use crate::{MS, stepping};

#[test]
fn the_history_has_the_lengths_that_steps_gives_wherever_a_stall_has_got_to() {
    let ring = Spec::new("ring".parse().unwrap(), 64, 1000, 1).with_stall(32, 500, 1000 * MS);
    let ocean = Spec::new(Pattern::Ocean, 64, 1000, 1).with_stall(30, 5, 1000 * MS);
    for (spec, period_ms) in [(ring, 100), (ocean, 5000)] {
        let trace = spec.in_memory().saved_every(Nanos(period_ms * MS));
        let graph = ripplecast_graph::build_in_memory(&trace).unwrap();
        let graph = MemoryGraph::encoded(graph.plan, graph.tiles);
        let run = Run::alone(graph.run(&Scenario::default(), 1, Protocol::Ahead).unwrap().replayer);
        let truth = Examination::steps_of(&run.summary, true);
        let (job, mut history) = (Saved::of(&trace, |_, _| {}), History::default());
        let check = |history: &History| {
            let spans = history.spans(history.last().unwrap());
            assert_eq!((spans[0].first, spans[spans.len() - 1].last), (Step(0), Step(989)));
            assert!(spans.array_windows().all(|[own, next]| own.last.0 + 1 == next.first.0));
            for span in spans.iter().chain(&history.before(Step(960))) {
                let own = &truth[span.first.0 as usize..=span.last.0 as usize];
                let sum_ns: i64 = own.iter().map(|step| step.duration_ns.0).sum();
                assert_eq!(span.mean.0, sum_ns / own.len() as i64, "{span:?}");
            }
            spans.len()
        };
        history.add_tally(&job.tally(Step(970)..Step(990)));
        history.add_look(&job.examine(&spliced(960..972)).unwrap(), false);
        assert!(check(&history) < 10);
        while let Some(steps) = history.wanted() {
            history.add_tally(&job.tally(steps));
        }
        assert!((60..=120).contains(&check(&history)));
    }
}

/// The judged steps of each look at a wide job whose steps take a second, and are tallied ten at a time.
/// In each step a rank may take so many ms longer. No look can begin in the `busy` steps.
fn looks(
    longer: fn(u32) -> (u32, i64),
    unjudged: Option<u32>,
    busy: Range<u32>,
) -> Vec<Range<u32>> {
    let work = |own: &mut RankBuilder, rank, step| {
        let (slow, ms) = longer(step);
        own.compute((999 + if rank == slow { ms } else { 0 }) * MS);
    };
    let job = Saved::of(&stepping(202, |step| (1000 + longer(step).1) * MS, work), |_, _| {});
    let (mut pilot, mut agenda) = (Pilot::default(), Agenda::after(unjudged.map(Step)));
    pilot.follow(&*job).unwrap();
    let mut looks = Vec::new();
    for first in (20..200).step_by(10) {
        agenda.take(job.tally(Step(first)..Step(first + 10)));
        while !busy.contains(&first)
            && !agenda.is_settled()
            && agenda.unjudged() < Some(Step(first + 10))
        {
            let selection = agenda.choose(&pilot, 1 << 18, None).unwrap().selection;
            let judged = selection.judged.clone().unwrap();
            agenda.begin(&selection);
            agenda.end(&selection, judged.end);
            looks.push(judged.start.0..judged.end.0);
        }
    }
    looks
}

#[test]
fn only_a_change_needs_a_look_even_one_that_leaves_the_steps_as_long() {
    assert_eq!(looks(|_| (0, 0), None, 0..0).len(), 1);
    let stall = |step| (1, if step == 95 { 300 } else { 0 });
    assert_eq!(looks(stall, None, 0..0), [22..30, 90..100, 100..110]);
    let slow = |step| (1, if (94..150).contains(&step) { 50 } else { 0 });
    assert_eq!(looks(slow, None, 0..0), [22..30, 90..100, 100..110, 150..160]);
    let moved = |step| (step / 100, 50);
    assert_eq!(looks(moved, None, 0..0), [22..30, 100..110]);
}

#[test]
fn a_stall_gets_its_look_however_long_the_cluster_was_busy_or_the_job_had_no_owner() {
    let stall = |step| (1, if step == 65 { 900 } else { 0 });
    assert_eq!(looks(stall, None, 30..180), [22..30, 62..70, 160..190]);
    assert_eq!(looks(stall, Some(20), 0..180), [20..30, 62..70, 160..190]);
}

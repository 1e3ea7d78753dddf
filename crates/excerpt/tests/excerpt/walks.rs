//! Jobs that holders read from their start: those whose messages cross steps, and those that mark none.

use ripplecast_excerpt::{Error, Pilot, Selection};
use ripplecast_synth::{Pattern, Spec};
use ripplecast_trace::{Nanos, RankBuilder, Step, StepChoice};

use crate::support::{Saved, faults, spliced};
use crate::{MS, stepping};

#[test]
fn messages_may_cross_the_seam_if_as_many_do_on_both_sides() {
    // Gives what a look finds at once, and what it finds once the job is walked.
    let examine = |is_received_later: fn(u32) -> bool| {
        let stall_ns = |step| if step == 50 { 300 * MS } else { 0 };
        let work = |own: &mut RankBuilder, rank, step: u32| {
            let (begun_ns, before) = (own.now_ns(), step.checked_sub(1));
            if rank == 1 && before.is_some_and(is_received_later) {
                own.recv(0, begun_ns + 500);
            }
            let end_ns = begun_ns + 90 * MS + if rank == 2 { stall_ns(step) } else { 0 };
            let now_ns = own.compute_until(end_ns).now_ns();
            if rank == 0 {
                own.wait(&Vec::from_iter(before.map(u64::from)), now_ns + 500);
                own.isend(1, step.into(), now_ns + 1000);
            }
            if rank == 1 && !is_received_later(step) {
                own.recv(0, now_ns + 5000);
            }
        };
        let job = Saved::of(&stepping(60, |step| 100 * MS + stall_ns(step), work), |_, _| {});
        [job.examine(&spliced(46..58)), job.examine_as(&job.walked(None), &spliced(46..58))]
            .map(|found| found.map(|found| faults(&found.diagnosis.findings)))
    };
    let stall = || Ok(vec!["Stall [2] work".to_owned()]);
    assert_eq!(examine(|_| false), [stall(), stall()]);
    assert_eq!(examine(|_| true), [Err(Error::Crossing), stall()]);
    let unsuited = examine(|step| step >= 20);
    assert!(matches!(unsuited, [Err(Error::Unsuited(_)), Err(Error::Unsuited(_))]));
    assert!(matches!(examine(|step| step < 20), [Err(Error::Crossing), Err(Error::Unsuited(_))]));
}

#[test]
fn steps_that_are_found_or_chosen_in_the_first_seconds_serve_the_whole_job() {
    let slow = |spec: Spec, step| spec.with_stall(7, step, 60 * MS);
    let spec = (170..200).fold(Spec::new(Pattern::Ocean, 32, 200, 3), slow);
    let trace = spec.in_memory().saved_every(Nanos(5000 * MS));
    let marked = Saved::of(&trace, |_, _| {});
    let unmarked = Saved::of(&trace, |_, body| body.step.fill(Step::NONE));
    let region = || Some(StepChoice::Region("diagnostics".into()));
    for (job, choice) in [(&unmarked, None), (&unmarked, region()), (&marked, region())] {
        let walked = job.walked(Some(job.find_steps(choice.clone(), Nanos(10_000 * MS)).unwrap()));
        let mut pilot = Pilot::default();
        pilot.follow(&walked).unwrap();
        let choice = choice.or(Some(StepChoice::Pattern));
        let selection = Selection { choice, ..pilot.select(1 << 15, None, None).unwrap() };
        let judged = selection.judged.clone().unwrap();
        assert!(
            (199..=201).contains(&judged.end.0) && !selection.omitted.is_empty(),
            "{selection:?}"
        );
        let found = job.examine_as(&walked, &selection).unwrap();
        assert_eq!(faults(&found.diagnosis.findings), ["Slow [7] momentum"], "{selection:?}");
        assert!(found.plan.steps_are_found);
    }
    assert!(marked.find_steps(None, Nanos(10_000 * MS)).is_none());
}

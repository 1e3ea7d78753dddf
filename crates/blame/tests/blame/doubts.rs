//! A loss is never denied, however the trace is cut into steps, and a sound job keeps its denial.

use fastrand::Rng;
use ripplecast_blame::answer::{CauseKind, Doubt, DoubtKind, Verdict};
use ripplecast_graph::build_with_steps;
use ripplecast_judge::{Case, Disguise, Fault, Shape, execute};
use ripplecast_sim::{MemoryGraph, Scenario};
use ripplecast_synth::{Pattern, Spec, Stall};
use ripplecast_trace::{MemoryTrace, Nanos, RankId, Step, StepChoice};

use crate::diagnosed::diagnosis;
use crate::job::Job;
use crate::judged::for_each_seed;
use crate::statements::lockstep;
use crate::support::{Built, MS, assert_near};

fn cut(trace: &MemoryTrace, count: u32) -> Option<Built> {
    let built = build_with_steps(trace, StepChoice::Count(count)).ok()?;
    Some(Built::of(MemoryGraph::encoded(built.plan, built.tiles), &Scenario::default()))
}

/// The first of `diagnose`, `stalls` and `why` for the middle step that says that nothing was lost.
fn denial(built: &Built) -> Option<String> {
    let (found, stalls) = (built.run.diagnose().unwrap(), built.stalls());
    let steps = &built.run.summary.group().steps;
    let why = built.why(steps[steps.len() / 2].0);
    let is_empty = stalls.found == 0 && stalls.slow_ranks.is_empty() && stalls.doubt.is_none();
    let denials = [
        (found.answer.contains("No fault"), found.answer),
        (is_empty, "no stalls".to_owned()),
        (why.verdict == Verdict::Healthy, why.answer),
    ];
    denials.into_iter().find(|it| it.0).map(|it| it.1)
}

/// All ranks, or most, turn slow for good after at least two of the program's steps.
#[test]
fn a_loss_of_most_ranks_is_denied_under_no_choice_of_steps_marks_or_regions() {
    let denials = parking_lot::Mutex::new(Vec::new());
    let seeds = std::env::var("RIPPLECAST_DENIED")
        .unwrap_or("139000000..139000049,139001027,139001087,139001203".into());
    for_each_seed(&seeds, |seed| {
        let (case, rng) = (Case::simulated(seed), &mut Rng::with_seed(seed));
        let (program, group) = (&case.program, &case.program.groups[0]);
        let is_plain = program.groups.len() == 1 && program.shape != Shape::Farm;
        if !is_plain || !(16..=200).contains(&group.steps) || program.ranks() > 32 {
            return;
        }
        let count = if rng.bool() { group.ranks.len() } else { group.ranks.len() * 3 / 4 };
        let fault = Fault::Pace {
            ranks: group.ranks[..count].to_vec(),
            region: None,
            steps: rng.u32(2..=group.steps / 8 + 2)..group.steps,
            percent: [20, 50, 100][rng.usize(..3)],
            rising: false,
        };
        let run = execute(program, &case.machine, [&fault]);
        if 10 * run.total_ns() < 11 * case.undisturbed.total_ns() {
            return;
        }
        for disguise in [None, Some(Disguise::HiddenMarks), Some(Disguise::NoRegions)] {
            let mut table = run.table.clone();
            disguise.inspect(|it| it.apply(seed, &mut table, &mut case.truth(true)));
            let trace = table.import().unwrap();
            let counts = (1..=group.steps / 2).filter(|count| group.steps % count == 0);
            let counts = counts.filter(|_| disguise != Some(Disguise::HiddenMarks));
            for built in counts.filter_map(|count| cut(&trace, count)).chain([Built::new(&trace)]) {
                let steps = built.run.summary.group().steps.len();
                let about = |denial| {
                    format!("{seed}, {disguise:?}, {steps} steps, {case}, {fault}: {denial}")
                };
                let denial = denial(&built).map(about);
                denials.lock().push(denial);
            }
        }
    });
    let denials = denials.into_inner();
    println!("{} traces", denials.len());
    assert!(denials.len() > 100);
    assert_eq!(Vec::from_iter(denials.into_iter().flatten()), [""; 0]);
}

/// Each of 240 rounds has a long piece of work, a halo, a short one and a sum. Both take `pace` times as long.
fn rounds(pace: impl Fn(u32) -> f64) -> MemoryTrace {
    Job::run(4, 240, |job| {
        let ns = |ms: f64| (ms * pace(job.step) * MS as f64) as i64;
        let [long_ns, short_ns] = [ns(8.), ns(2.)];
        (0..4).for_each(|rank| _ = job.rank(rank).compute(long_ns));
        job.shift();
        (0..4).for_each(|rank| _ = job.rank(rank).compute(short_ns));
        job.allreduce();
    })
}

#[test]
fn a_quick_spell_within_one_long_step_gives_the_whole_figure() {
    let (sound, early) = (rounds(|_| 1.), rounds(|round| if round < 3 { 1. } else { 1.2 }));
    let recovered = rounds(|round| if round < 237 { 1.2 } else { 1. });
    for count in [3, 4, 12, 40, 240] {
        let found = cut(&sound, count).unwrap().run.diagnose().unwrap();
        assert!(found.doubt.is_none() && found.answer.contains("No fault"), "{found:?}");
        for trace in [&early, &recovered] {
            let built = cut(trace, count).unwrap();
            assert_eq!(denial(&built), None, "{count} steps");
            let found = built.run.diagnose().unwrap();
            let stated_ns = found.lost_ns.0 + found.doubt.map_or(0, |it| it.excess_ns.0);
            assert!((400 * MS..490 * MS).contains(&stated_ns), "{count} steps: {stated_ns}");
        }
    }
}

#[test]
fn with_no_usual_step_nothing_is_denied() {
    let (sound, late) = (rounds(|_| 1.), rounds(|round| if round < 120 { 1. } else { 1.5 }));
    for count in [1, 2] {
        let [sound, late] = [&sound, &late].map(|trace| cut(trace, count).unwrap());
        assert_eq!([denial(&sound), denial(&late)], [None, None]);
        assert_eq!(diagnosis(&sound).doubt.unwrap().kind, DoubtKind::FewSteps);
        let doubt = diagnosis(&late).doubt.unwrap();
        assert_eq!(doubt.kind, DoubtKind::Work);
        assert_near(doubt.excess_ns.0, 600 * MS, 60 * MS);
    }
}

/// Rank 4 writes after every tenth of 50 steps, and rank 0 waits for that.
fn served(write_ms: impl Fn(u32) -> i64) -> Built {
    Built::new(&Job::with_servers([4, 1], 50, |job| {
        (0..4).for_each(|rank| _ = job.rank(rank).region("work").compute(10 * MS).region("talk"));
        if job.step % 10 == 5 {
            let write_ns = write_ms(job.step / 10) * MS;
            job.message(0, 4);
            job.rank(4).region("write").compute(write_ns).region("talk");
            job.message(4, 0);
        }
        job.allreduce_of(1, &[0, 1, 2, 3]);
    }))
}

/// A light first write and writes that turn slow after it have the same rows, and so do heavy and slow writes.
#[test]
fn a_servers_work_is_never_called_ordinary() {
    let (grown, even) = (served(|write| if write == 0 { 5 } else { 100 }), served(|_| 100));
    let found = diagnosis(&grown);
    for (doubt, answer) in
        [(found.doubt, found.answer), (grown.why(25).doubt, grown.why(25).answer)]
    {
        let Doubt { kind, ranks, region_path, excess_ns, text, .. } = doubt.unwrap();
        assert_eq!(
            (kind, ranks, region_path),
            (DoubtKind::Work, vec![[4, 4]], Some("write".into()))
        );
        assert_near(excess_ns.0, 4 * 95 * MS, MS);
        assert!(answer.contains(&text) && !answer.contains("ordinary"), "{answer}");
    }
    let found = diagnosis(&even);
    assert_eq!((&found.findings[0].ranks[..], &found.doubt), (&[RankId(4)][..], &None));
    assert!(found.answer.contains("which is heavy or runs slowly"), "{found:?}");
    assert!(!even.why(25).answer.contains("ordinary"));
}

/// Most ranks are slow, or the others have less work. They may be peers, or have regions of their own.
#[test]
fn a_step_that_most_ranks_hold_up_is_not_healthy() {
    for other_region in ["work", "air"] {
        let job = |ms: f64| {
            lockstep([20, 30], |rank, _| {
                vec![if rank < 14 { ("work", ms) } else { (other_region, 10.) }]
            })
        };
        let sound = job(10.);
        assert_eq!(sound.why(12).verdict, Verdict::Healthy);
        for built in [job(13.), sound.under(&[("slow-compute", "rank=0..13,by=30%")])] {
            let why = built.why(12);
            let doubt = why.doubt.unwrap();
            assert_eq!((why.verdict, doubt.kind), (Verdict::Imbalance, DoubtKind::Majority));
            assert_eq!(doubt.ranks, [[0, 13]]);
            assert_near(doubt.excess_ns.0, 3 * MS, MS / 4);
            assert_eq!(built.stalls().doubt.unwrap().kind, DoubtKind::Majority);
        }
    }
}

/// They are 36 of the ocean's 60 ranks, which has more to do than the atmosphere in any case.
#[test]
fn a_slow_majority_within_a_heavier_model_is_named() {
    let sound = Built::new(&Spec::new(Pattern::Coupled, 96, 30, 1).in_memory());
    let slowed = sound.under(&[("slow-compute", "rank=8..43,by=30%")]);
    let (why, lost_ns) =
        (slowed.why(12), (slowed.why(12).duration_ns - sound.why(12).duration_ns).0);
    let doubt = why.doubt.unwrap();
    assert_eq!((why.verdict, doubt.ranks), (Verdict::Imbalance, vec![[8, 43]]));
    assert_near(doubt.excess_ns.0, lost_ns, lost_ns / 10);
}

/// An output server stalls. One step is longer, and the next as much shorter.
#[test]
fn a_stall_that_slack_absorbs_is_no_unexplained_loss() {
    let stall = Stall { rank: RankId(250), step: Step(5), length: Nanos(80 * MS) };
    let [sound, stalled] = [vec![], vec![stall]].map(|stalls| {
        Built::new(&Spec { stalls, ..Spec::new(Pattern::Coupled, 256, 30, 1) }.in_memory())
    });
    assert_eq!((stalled.total_ns(), stalled.stalls().found), (sound.total_ns(), 1));
    let found = stalled.run.diagnose().unwrap();
    assert_eq!((found.lost_ns.0, found.doubt), (0, None));
    assert!(!found.answer.contains("lost time"), "{}", found.answer);
}

/// Ranks 0..15 take 2% longer than their like, and have the slack for it.
#[test]
fn ranks_that_cost_nothing_are_no_doubt() {
    let built = Built::new(&Spec::new(Pattern::Solver, 256, 20, 2).in_memory());
    let quicker = built.under(&[("slow-compute", "rank=0..15,by=-50%")]);
    assert!(built.total_ns() - quicker.total_ns() < MS / 100);
    assert_eq!((built.why(7).doubt, built.stalls().doubt), (None, None));
}

#[test]
fn detours_in_calls_are_not_called_unexplained() {
    let built = Built::new(&Spec::new(Pattern::Solver, 64, 8, 2).in_memory());
    let why = built.under(&[("jitter", "share=5%")]).why(4);
    assert_eq!(why.causes[0].kind, CauseKind::Noise);
    assert!(why.notes.iter().all(|note| !note.contains("lies in calls")), "{:?}", why.notes);
}

//! `why` about a what-if answers from a sketch of its table, and what it cites is exact all the same.
//!
//! `RIPPLECAST_TABLES=1000..1999` tries those seeds instead of the usual ones.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use fastrand::Rng;
use ripplecast_blame::Run;
use ripplecast_blame::answer::{Evidence, Why};
use ripplecast_judge::{Checker, Mixed};
use ripplecast_synth::{Pattern, Spec, Stall};
use ripplecast_tile::GraphPlan;
use ripplecast_trace::{Nanos, RankId, Step, TraceBuilder};

use crate::in_memory::InMemory;
use crate::judged::for_each_seed;
use crate::support::{Built, MS, place};
use crate::tables::{Counted, seeds};

/// A slow-down of all ranks, or any change to one of them.
fn any_flag(plan: &GraphPlan, rng: &mut Rng) -> [String; 2] {
    let (by, rank) = ([-60, -5, 10, 20, 70, 300][rng.usize(..6)], rng.u32(..plan.ranks()));
    let step = rng.choice(&plan.groups[0].steps).map_or(0, |step| step.0);
    let (flag, mut text) = match rng.u8(..8) {
        0 | 1 => ("slow-comm", format!("by={by}%")),
        2 => ("slow-comm", format!("by={by}%,kind=collective")),
        3..6 => ("slow-compute", format!("by={by}%")),
        6 => ("slow-compute", format!("by={by}%,rank={rank}")),
        _ => ("delay", format!("for={}us,rank={rank},step={step}", 1 << rng.u32(8..17))),
    };
    if flag != "delay" && rng.u8(..3) == 0 {
        text += &format!(",step={step}{}", ["", ".."][rng.usize(..2)]);
    }
    if let Some(region) = rng.choice(&plan.regions).filter(|_| rng.u8(..4) == 0) {
        text += &format!(",only={}", region.path);
    }
    [format!("--{flag}"), text]
}

#[test]
fn the_judge_accepts_every_claim_about_a_what_if() {
    let counts = parking_lot::Mutex::new(([0; 3], Vec::new()));
    for_each_seed(&seeds("142000000..142000015"), |seed| {
        let (job, rng) = (Mixed::draw(seed), &mut Rng::with_seed(seed));
        let recorded = InMemory::new(&job.execution.table);
        let plan = recorded.run().summary.plan.clone();
        let flags = Vec::from_iter((0..rng.u8(1..3)).flat_map(|_| any_flag(&plan, rng)));
        let Some(what_if) = recorded.what_if(&flags) else { return };
        let (run, mut checker) = (what_if.run(), Checker::new(&what_if).unwrap());
        let mut steps = run.summary.steps(None).unwrap().steps;
        steps.sort_by_key(|step| step.duration_ns);
        for step in steps.iter().rev().take(3).chain(steps.get(steps.len() / 2)).map(|it| it.step) {
            let why = run.why(step, None).unwrap();
            let own = run.why_by_own_table((step, None, None)).unwrap();
            let [rejected, also] = [&why, &own].map(|why| {
                checker.why(&serde_json::to_value(why).unwrap()).unwrap();
                checker.take_rejected()
            });
            let is_alike = (why.verdict, place(&why)) == (own.verdict, place(&own));
            if !is_alike {
                println!("{seed} {flags:?}\n  sketch: {}\n  table: {}", why.answer, own.answer);
            }
            let ([asked, differing, unlike], false_claims) = &mut *counts.lock();
            (*asked, *differing) = (*asked + 1, *differing + u32::from(why != own));
            *unlike += u32::from(!is_alike);
            let new =
                rejected.into_iter().filter(|it| also.iter().all(|own| own.claim != it.claim));
            false_claims.extend(new.map(|claim| format!("{seed} {flags:?}: {claim}")));
        }
    });
    let ([asked, differing, unlike], false_claims) = counts.into_inner();
    println!("{asked} answers, {differing} with other figures, {unlike} with another verdict");
    assert!(false_claims.is_empty(), "{}", false_claims.join("\n"));
    assert!(differing > 0 && 50 * unlike <= asked);
}

fn evidence(why: &Why) -> Vec<Evidence> {
    let origins = why.origin.iter().flat_map(|origin| &origin.evidence);
    let all = origins.chain(why.causes.iter().flat_map(|cause| &cause.evidence));
    all.map(|it| Evidence { excess_ns: Nanos::ZERO, ..it.clone() }).collect()
}

#[test]
fn a_what_if_is_read_only_where_its_answer_cites_it() {
    let mut spec = Spec::new(Pattern::Ocean, 600, 60, 1);
    spec.stalls.push(Stall { rank: RankId(77), step: Step(20), length: Nanos(300 * MS) });
    let built = Built::windowed(&spec.in_memory(), Some(50_000));
    let plan = &built.run.summary.plan;
    let tiles = plan.windows.len() * plan.shards.len();
    // Each with a step, and the most that its answer may read, in hundredths of the run.
    for (flag, step, most) in [
        (("slow-comm", "region=halo,by=20%"), 20, 25),
        (("slow-compute", "by=35%"), 20, 25),
        (("slow-compute", "by=35%,step=30..34"), 32, 35),
        (("delay", "for=50ms,rank=5,step=40"), 40, 80),
        (("slow-compute", "by=35%,rank=5"), 40, 200),
    ] {
        let count = Arc::<AtomicUsize>::default();
        let replayer = built.under(&[flag]).local.replayer;
        let run = Run::alone(replayer.through(|source| Arc::new(Counted(source, count.clone()))));
        run.recorded_table().unwrap();
        count.store(0, Relaxed);
        let why = run.why(Step(step), None).unwrap();
        let read = 100 * count.load(Relaxed) / tiles;
        assert!(read <= most, "{flag:?} read {read}%");
        let own = run.why_by_own_table((Step(step), None, None)).unwrap();
        assert!(!evidence(&why).is_empty(), "{}", why.answer);
        assert_eq!((why.verdict, evidence(&why)), (own.verdict, evidence(&own)), "{flag:?}");
        assert_eq!(run.why(Step(step), None).unwrap(), why, "the table that is known has no say");
    }
}

/// Ranks below `slow` take so many times 10 ms in a step, and all then sum.
fn partly_slow(slow: u32, factor: impl Fn(u32) -> f64, rng: &mut Rng) -> Built {
    let (mut job, mut now_ns) = (TraceBuilder::new(64).ranks_per_node(4), 0);
    for step in 0..40 {
        let factor = |rank| if rank < slow { factor(step) } else { 1. };
        let each_ns =
            Vec::from_iter((0..64).map(|rank| (factor(rank) * (1e7 + 4e4 * rng.f64())) as i64));
        now_ns += each_ns.iter().max().unwrap() + 3_000;
        for (rank, &ns) in (0..).zip(&each_ns) {
            job.rank(rank).step(step).region("physics").compute(ns).region("sum").allreduce(now_ns);
        }
    }
    Built::new(&job.finish())
}

#[test]
fn a_few_ranks_that_move_the_median_get_the_answer_of_the_runs_own_table() {
    let rng = &mut Rng::with_seed(7);
    for slow in (20..=44).step_by(4) {
        let lasting = partly_slow(slow, |_| 1.3, rng);
        let stalled = partly_slow(slow, |step| if step == 20 { 4. } else { 1. }, rng);
        for (built, flag) in [
            (&lasting, ("slow-compute", "node=0..1,by=-23%")),
            (&lasting, ("slow-compute", "node=14..15,by=30%")),
            (&lasting, ("slow-compute", "rank=63,by=30%")),
            (&stalled, ("slow-compute", "node=0..1,step=20,by=-75%")),
            (&stalled, ("delay", "node=14..15,step=20,for=30ms")),
            (&stalled, ("trim", "node=0,over=20ms,to=10ms")),
        ] {
            let run = built.under(&[flag]).run;
            let why = run.why(Step(20), None).unwrap();
            let own = run.why_by_own_table((Step(20), None, None)).unwrap();
            assert_eq!((why.verdict, place(&why)), (own.verdict, place(&own)), "{slow} {flag:?}");
            assert_eq!(evidence(&why), evidence(&own), "{slow} {flag:?}");
        }
    }
}

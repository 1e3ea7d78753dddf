//! Each of several losses, or of a lasting one's regions, gets its own part of the blame.

use std::sync::Arc;

use ripplecast_blame::Run;
use ripplecast_blame::answer::{CauseKind, DoubtKind, Interval, Waits, WaitsQuery};
use ripplecast_trace::{ChunkSink, MemoryTrace, Op, RankId, Step, TraceHeader, Unmodelled};

use crate::absences::Recording;
use crate::books::scatter_ns;
use crate::diagnosed::diagnosis;
use crate::in_memory::CutOff;
use crate::job::Job;
use crate::statements::lockstep;
use crate::support::{Built, MS, US, assert_near};

pub fn waits(built: &Built, steps: Option<Interval>) -> Waits {
    let (summary, query) = (&*built.run.summary, WaitsQuery { steps, ..WaitsQuery::default() });
    summary.waits(&query, &(summary, &built.local.totals), Some(&built.run)).unwrap()
}

/// A ring with a global sum in every tenth step. Rank 3 stalls in step 22, and rank 19 in step 24.
fn two_waves(draw: u32) -> Built {
    Built::new(&Job::run(32, 60, |job| {
        let step = job.step;
        let scatter = (0..32).map(|rank| (rank, step, scatter_ns([draw, rank, step], 30 * US)));
        job.work("work", &Vec::from_iter(scatter.chain([(3, 22, 200 * MS), (19, 24, 200 * MS)])));
        job.shift();
        if step % 10 == 9 {
            job.allreduce();
        }
    }))
}

#[test]
fn two_stalls_whose_waves_merge_are_both_listed_and_priced() {
    for built in (0..6).map(two_waves) {
        let mut ranks = Vec::from_iter(
            built.stalls().stalls.iter().map(|it| it.origin.as_ref().unwrap().rank.0),
        );
        ranks.sort_unstable();
        assert_eq!(ranks, [3, 19]);
        assert_near(diagnosis(&built).findings.iter().map(|it| it.gain_ns.0).sum(), 200 * MS, MS);
    }
}

#[test]
fn the_efficiency_of_steps_that_a_wave_crosses_has_their_waiting() {
    let found = waits(&two_waves(0), Some(Interval { first: 26, last: 28 }));
    let [compute, waiting] = [found.compute_ns, found.total.waiting_ns].map(|ns| ns.0 as f64);
    assert!(
        waiting > compute
            && found.efficiency.unwrap().parallel < 1.001 * compute / (compute + waiting)
    );
}

#[test]
fn stalls_and_why_name_both_stalls_of_one_step() {
    let built = Built::new(&Job::run(8, 30, |job| {
        for (region, stall) in [("dyn", (3, 20, 200 * MS)), ("phys", (7, 20, 150 * MS))] {
            job.work(region, &[stall]);
            job.allreduce();
        }
    }));
    assert!(
        built.why(20).answer.contains("rank 7 ") && built.stalls().notes[0].contains("rank 7 ")
    );
}

#[test]
fn each_delay_along_a_pipeline_is_charged_its_own_waiting() {
    let late = [(2, 20, 20 * MS), (4, 20, 18 * MS), (6, 20, 35 * MS), (8, 20, 60 * MS)];
    let trace = Job::run(64, 30, |job| {
        job.work("prepare", &[]);
        for rank in 0..63 {
            let delay = late.iter().find(|it| (it.0, it.1) == (rank, job.step));
            job.rank(rank).region("solve").compute(US + delay.map_or(0, |it| it.2));
            job.message(rank, rank + 1);
        }
        job.allreduce();
    });
    for built in Built::variants(&trace) {
        let ranks = waits(&built, None).ranks;
        late.iter().for_each(|it| {
            assert_near(ranks[it.0 as usize].waiting.caused_ns.0, 63 * it.2, 6 * it.2)
        });
    }
}

#[test]
fn waiting_for_a_slow_rank_is_charged_to_the_regions_in_which_it_is_slow() {
    for first in [0, 20] {
        let built = lockstep([8, 40], |rank, step| {
            let [dynamics, physics] =
                if rank == 5 && step >= first { [40., 55.] } else { [20., 50.] };
            vec![("dyn", dynamics), ("phys", physics)]
        });
        let regions = waits(&built, None).regions;
        for (name, ms) in [("dyn", 20), ("phys", 5)] {
            let (own, ns) = (
                regions.iter().find(|it| it.region == name).unwrap(),
                7 * i64::from(40 - first) * ms * MS,
            );
            assert_near(own.caused_ns.0, ns, ns / 20);
        }
    }
}

#[test]
fn the_first_judged_step_is_not_given_as_the_onset() {
    let built = lockstep([4, 100], |rank, step| {
        vec![("work", if rank == 1 && step >= 40 { 20. } else { 10. })]
    });
    let text = |first| {
        built
            .run
            .diagnose_steps(Some(Interval { first, last: 99 }))
            .unwrap()
            .findings
            .remove(0)
            .text
    };
    assert!(text(30).ends_with("from step 40 on") && text(70).ends_with("in steps 70..99"));
}

#[test]
fn time_in_unmodelled_calls_is_no_slower_network() {
    let built = Built::new(&Job::run(4, 40, |job| {
        job.work("work", &[]);
        let end_ns = job.now(0) + if job.step >= 30 { 20 * MS } else { 10 * US };
        (0..4).for_each(|rank| {
            _ = job
                .rank(rank)
                .region("dark")
                .call(Op::Unmodelled(Unmodelled::OneSided), &[], end_ns)
                .region("talk")
        });
        job.allreduce();
    }));
    let finding =
        diagnosis(&built).findings.into_iter().find(|it| it.first_step == Some(Step(30))).unwrap();
    assert!(
        finding.text.contains("not modelled") && !finding.text.contains("network"),
        "{}",
        finding.text
    );
    assert_eq!(built.why(35).causes[0].kind, CauseKind::UnmodelledCalls);
}

#[test]
fn a_stall_on_top_of_a_slowdown_is_named_and_not_spread_over_most_ranks() {
    let why = lockstep([16, 400], |rank, step| {
        let (pace, more) = (if step > 100 { 2. } else { 1. }, f64::from((rank, step) == (3, 300)));
        vec![("dyn", 20. * pace + 15. * more), ("phys", 30. * pace)]
    })
    .why(300);
    let shared = why.causes.iter().filter(|it| it.kind == CauseKind::AllRanks);
    assert_near(shared.map(|it| it.excess_ns.0).sum(), 50 * MS, MS);
    assert!(why.answer.contains("rank 3 "), "{}", why.answer);
}

#[test]
fn a_stall_is_listed_while_the_wave_of_a_larger_one_is_elsewhere() {
    let built = Built::new(&Job::run(64, 100, |job| {
        job.work("work", &[(7, 33, 2_000 * MS), (35, 40, 900 * MS)]);
        job.shift();
    }));
    let origins = built.stalls().stalls.into_iter().filter_map(|it| Some(it.origin?.rank.0));
    assert_eq!(Vec::from_iter(origins), [7, 35]);
}

#[test]
fn a_stall_of_a_rank_that_has_recovered_is_priced_in_full() {
    for (sound, ms) in itertools::iproduct!([380..400, 200..220], [80, 25]) {
        let hit = sound.start + 15;
        let why = lockstep([16, 400], |rank, step| {
            let pace = if rank / 4 == 1 && !sound.contains(&step) { 3. } else { 1. };
            let more = if (rank, step) == (5, hit) { ms as f64 } else { 0. };
            vec![("dyn", 20. * pace + more), ("phys", 30. * pace)]
        })
        .why(hit);
        assert_near(why.origin.as_ref().expect(&why.answer).gain_ns.0, ms * MS, MS);
    }
}

#[test]
fn a_host_that_throttles_and_ranks_with_a_duty_in_spells_get_one_answer_that_is_true_of_both() {
    for regions in [&["dyn"][..], &["dyn", "phys"]] {
        let job = |heavier: f64| {
            lockstep([32, 160], |rank, step| {
                let load = if rank / 4 == 6 && step % 40 >= 10 { heavier } else { 1. };
                regions.iter().map(|&region| (region, 20. * load)).collect()
            })
        };
        let spells = [10, 50, 90, 130].map(|at| format!("node=6,step={at}..{},by=50%", at + 29));
        let throttled = job(1.).under(&spells.each_ref().map(|it| ("slow-compute", &**it)));
        for found in [diagnosis(&job(1.5)), throttled.run.diagnose().unwrap()] {
            assert_eq!(found.findings[0].ranks, [24, 25, 26, 27].map(RankId));
            assert_near(found.findings[0].gain_ns.0, regions.len() as i64 * 1_200 * MS, 50 * MS);
            assert!(found.exclude.is_empty(), "{found:?}");
            let said = ["cn6", "more work", "host throttles"];
            assert!(said.iter().all(|it| found.notes[0].contains(it)), "{found:?}");
        }
    }
}

/// Two models that meet only after a second, if at all. The first stalls for 200 ms in its step 30.
fn side_by_side(do_meet: bool) -> MemoryTrace {
    Job::with_servers([0, 6], 200, |job| {
        let step = job.step;
        for (comm, ranks, region, steps, ms) in [(1, 0..3, "sea", 79, 10), (2, 3..6, "air", 200, 5)]
        {
            if step < steps {
                for rank in ranks.clone() {
                    let ms = ms + if (rank, step) == (1, 30) { 200 } else { 0 };
                    job.rank(rank).step(step).region(region).compute(ms * MS).region("talk");
                }
                job.allreduce_of(comm, &Vec::from_iter(ranks));
            }
        }
        if step == 199 && do_meet {
            (0..6).for_each(|rank| _ = job.rank(rank).step(Step::NONE.0));
            job.allreduce();
        }
    })
}

#[test]
fn the_end_of_a_job_that_was_cut_off_does_not_hide_one_models_stall() {
    assert_stall_is_in_range(side_by_side(false));
}

#[test]
fn nor_does_a_rank_without_steps_that_goes_on_to_that_end() {
    assert_stall_is_in_range(Job::with_servers([0, 4], 79, |job| {
        let step = job.step;
        for rank in 0..3 {
            let ms = if (rank, step) == (1, 30) { 210 } else { 10 };
            job.rank(rank).step(step).region("sea").compute(ms * MS).region("talk");
        }
        job.allreduce_of(1, &[0, 1, 2]);
        job.rank(3).step(Step::NONE.0).region("write").compute(12 * MS);
    }));
}

/// Rank 1 stalls for 200 ms, and the trace counts as cut off.
fn assert_stall_is_in_range(trace: MemoryTrace) {
    let run = Run::alone(Built::new(&trace).local.replayer);
    trace.begin(&TraceHeader { partial: true, ..trace.header() }).unwrap();
    let found = run.of_trace(Arc::new(Recording(trace))).diagnose().unwrap();
    assert_eq!(found.findings[0].ranks, [RankId(1)]);
    assert!(found.findings[0].gain_range_ns.unwrap()[1].0 >= 200 * MS, "{found:?}");
}

#[test]
fn a_models_own_work_is_no_loss_of_its_steps() {
    let steps = Some(Interval { first: 0, last: 199 });
    let found = Built::new(&side_by_side(true)).run.diagnose_steps(steps).unwrap();
    assert_near(found.lost_ns.0, 200 * MS, MS);
}

#[test]
fn two_spells_exclude_no_host_either() {
    let found = diagnosis(&lockstep([16, 200], |rank, step| {
        vec![("work", if rank < 4 && (20..40).contains(&(step % 100)) { 20. } else { 10. })]
    }));
    assert!(found.exclude.is_empty() && found.notes[0].contains("cn0"), "{found:?}");
}

#[test]
fn a_host_that_gets_worse_is_excluded_unless_it_recovers_in_between() {
    let excluded = |ms: &(dyn Fn(u32) -> f64 + Sync)| {
        let load = |rank, step| vec![("work", if rank < 4 { ms(step) } else { 10. })];
        diagnosis(&lockstep([32, 200], load)).exclude
    };
    for levels in [[10., 13., 25., 25.], [10., 13., 25., 70.], [10., 40., 13., 13.]] {
        assert_eq!(excluded(&|step| levels[step as usize / 50]), ["cn0"], "{levels:?}");
    }
    assert!(
        excluded(&|step| [25., 15., 10., 10., 10., 10., 10., 10.][step as usize / 25]).is_empty()
    );
    assert!(excluded(&|step| [10., 13., 10., 25.][step as usize / 50]).is_empty());
    assert!(excluded(&|step| [10., 10., 13., 25., 10.][step as usize % 100 / 20]).is_empty());
}

/// Ranks 0..4 take 60 steps, and 4..6 one of 10 ms for each two. They meet after every sixth.
fn coupled(air_ms: impl Fn(u32) -> i64, stall_ms: i64) -> MemoryTrace {
    Job::with_servers([0, 6], 60, |job| {
        let step = job.step;
        for rank in 0..4 {
            job.rank(rank).step(step).region("air").compute(air_ms(step) * MS).region("talk");
        }
        job.allreduce_of(1, &[0, 1, 2, 3]);
        if step % 2 == 1 {
            for rank in 4..6 {
                let ms = 10 + if (rank, step) == (5, 19) { stall_ms } else { 0 };
                job.rank(rank).step(step / 2).region("sea").compute(ms * MS).region("talk");
            }
            job.allreduce_of(2, &[4, 5]);
        }
        if step % 6 == 5 {
            job.allreduce();
        }
    })
}

#[test]
fn a_stall_that_a_coupling_absorbed_before_the_cut_is_no_origin() {
    let trace = coupled(|step| if step == 19 { 14 } else { 10 }, 25);
    let run = Run::alone(Built::new(&trace).local.replayer);
    trace.begin(&TraceHeader { partial: true, ..trace.header() }).unwrap();
    let run = run.of_trace(Arc::new(Recording(trace)));
    for step in [18, 19, 20] {
        let why = run.why(Step(step), None).unwrap();
        assert!(why.origin.is_none(), "{}", why.answer);
    }
}

#[test]
fn waiting_for_another_models_ordinary_work_is_no_loss() {
    let built = Built::new(&coupled(|step| if step % 4 == 0 { 20 } else { 10 }, 0));
    assert!(built.stalls().notes.iter().all(|it| !it.contains("group")));
    assert!(diagnosis(&built).answer.contains("No fault"));
}

/// Members of two ranks, which are killed after 600 ms. The last takes `percent` longer for a step: in one twin it
/// is slow, and in the other it is a model with more work in fewer steps.
#[test]
fn a_cut_member_that_is_slightly_slower_gets_both_readings() {
    for (members, percent) in itertools::iproduct!([2, 3, 5], [0, 3, 4, 8]) {
        let twin = |work_percent: i64, pace_percent: i64| {
            let trace = Job::with_servers([0, 2 * members], 60, |job| {
                for member in 0..members {
                    let step = job.step;
                    let is_last = i64::from(member + 1 == members);
                    let ns = (100 + is_last * work_percent) * (100 + is_last * pace_percent) * US;
                    if i64::from(step + 1) * ns > 600 * MS {
                        continue;
                    }
                    let ranks = [2 * member, 2 * member + 1];
                    for rank in ranks {
                        let ns = ns + scatter_ns([7, rank, step], 50 * US);
                        job.rank(rank).step(step).region("work").compute(ns).region("talk");
                    }
                    job.allreduce_of(1 + u64::from(member), &ranks);
                }
            });
            let run = Run::alone(Built::new(&trace).local.replayer);
            run.of_trace(Arc::new(CutOff(Recording(trace)))).diagnose().unwrap()
        };
        let (slow, other_model) = (twin(0, percent), twin(percent, 0));
        assert_eq!(slow, other_model);
        assert_eq!(slow.answer.contains("No fault"), percent == 0, "{members} {percent}: {slow:?}");
        let last = [2 * members - 2, 2 * members - 1];
        let doubt = slow.doubt.map(|doubt| (doubt.kind, doubt.ranks));
        assert_eq!(doubt, (percent > 0).then(|| (DoubtKind::Member, vec![last])));
    }
}

#[test]
fn members_that_may_be_slow_are_not_called_healthy() {
    let trace = Job::with_servers([0, 8], 96, |job| {
        let step = job.step;
        for (comm, ms) in
            [(0, 10), (1, 40), (2, 40), (3, 50)].into_iter().filter(|it| step * it.1 < 960)
        {
            let ranks = [2 * comm, 2 * comm + 1];
            for rank in ranks {
                job.rank(rank)
                    .step(step)
                    .region(if comm < 3 { "work" } else { "air" })
                    .compute(i64::from(ms) * MS)
                    .region("talk");
            }
            job.allreduce_of(1 + u64::from(comm), &ranks);
        }
    });
    let run = Run::alone(Built::new(&trace).local.replayer);
    let run = run.of_trace(Arc::new(CutOff(Recording(trace))));
    let slow = [2, 4].map(|rank| run.of_group(run.summary.plan.rank_group[rank].into()));
    let answers = slow.map(|run| run.why(Step(10), None).unwrap().answer);
    for answer in answers.into_iter().chain([run.diagnose().unwrap().answer]) {
        assert!(answer.contains("they are slow, or they are another model"), "{answer}");
        assert!(!answer.contains("No fault") && !answer.contains("healthy"), "{answer}");
    }
    // The quickest member, and a model with other work.
    for group in [0, 6].map(|rank| run.summary.plan.rank_group[rank].into()) {
        assert!(run.of_group(group).why(Step(10), None).unwrap().answer.contains("is healthy"));
    }
}

#[test]
fn nor_is_a_member_that_has_the_pace_of_another_model() {
    let trace = Job::with_servers([0, 6], 100, |job| {
        let (step, models) = (job.step, [(0, 40, "air"), (1, 10, "sea"), (2, 40, "sea")]);
        for (model, ms, region) in models.into_iter().filter(|it| step * it.1 < 1000) {
            let ranks = [2 * model, 2 * model + 1];
            for rank in ranks {
                job.rank(rank).step(step).region(region).compute(i64::from(ms) * MS).region("talk");
            }
            job.allreduce_of(1 + u64::from(model), &ranks);
        }
    });
    let run = Run::alone(Built::new(&trace).local.replayer);
    let answer = run.of_trace(Arc::new(CutOff(Recording(trace)))).diagnose().unwrap().answer;
    assert!(answer.contains("they are slow, or they are another model"), "{answer}");
    assert!(!answer.contains("No fault"), "{answer}");
}

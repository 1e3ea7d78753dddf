//! Models and members of an ensemble that never meet in their steps.

use ripplecast_blame::answer::{CauseKind, DoubtKind, FindingKind, Interval, Verdict};
use ripplecast_judge::{Case, Shape, Table};
use ripplecast_trace::{MemoryTrace, RankId, Step};

use crate::diagnosed::diagnosis;
use crate::job::Job;
use crate::judged::for_each_seed;
use crate::support::{Built, MS, assert_near};

/// By the first rank of each step group that has any of the first `ranks`: the group, and its steps' lengths.
fn groups_of(built: &Built, ranks: u32) -> Vec<(RankId, usize, Vec<i64>)> {
    let (plan, outline) = (&built.run.summary.plan, &built.run.summary.outline);
    let each = plan.stepping_groups().iter().enumerate().filter_map(|(at, group)| {
        let first = plan.group_ranks(at).next().filter(|rank| rank.0 < ranks)?;
        Some((first, at, outline.step_durations(group).map(|ns| ns.0).collect()))
    });
    let mut all = Vec::from_iter(each);
    all.sort_unstable();
    all
}

#[test]
fn an_unrelated_job_in_the_trace_changes_no_step_and_no_origin() {
    let origins = parking_lot::Mutex::new(0);
    for_each_seed("133000000..133000023", |seed| {
        let [first, second] = [seed, seed + 1000].map(Case::simulated);
        if [&first, &second].iter().any(|case| case.program.shape == Shape::Farm) {
            return;
        }
        let (table, ranks) = (&first.disturbed.table, first.program.ranks());
        let build = |table: &Table| Built::new(&table.import().unwrap());
        let [alone, beside] = [table, &table.beside(&second.undisturbed.table)].map(build);
        let [before, after] = [&alone, &beside].map(|built| groups_of(built, ranks));
        assert_eq!(before.len(), after.len(), "seed {seed}");
        for ((rank, was, lengths_ns), (same_rank, is, same_ns)) in before.into_iter().zip(after) {
            assert_eq!((rank, &lengths_ns), (same_rank, &same_ns), "seed {seed}");
            let longest = (1..lengths_ns.len()).max_by_key(|&at| lengths_ns[at]).unwrap();
            let step = alone.run.summary.plan.groups[was].steps[longest];
            let [before, after] = [(&alone, was), (&beside, is)].map(|(built, group)| {
                let origin = built.run.of_group(group).why(step, None).unwrap().origin;
                origin.map(|origin| (origin.rank, origin.step, origin.region_path))
            });
            assert_eq!(before, after, "seed {seed}, step {step}");
            *origins.lock() += u32::from(before.is_some());
        }
    });
    assert!(origins.into_inner() >= 8);
}

/// Members of four ranks make 60 steps with a sum of their own, and compute as long as `work_ms` says of a rank and a step.
fn ensemble(members: u32, work_ms: impl Fn(u32, u32) -> i64) -> MemoryTrace {
    Job::run(4 * members, 60, |job| {
        for member in 0..members {
            let ranks = Vec::from_iter(4 * member..4 * member + 4);
            for &rank in &ranks {
                let ms = work_ms(rank, job.step);
                job.rank(rank).region("work").compute(ms * MS).region("talk");
            }
            job.allreduce_of(1 + u64::from(member), &ranks);
        }
    })
}

#[test]
fn a_quicker_members_stall_is_a_loss_of_its_own_step() {
    let work_ms = |rank, step| match rank {
        1 if step == 30 => 110,
        ..8 => 10,
        _ => 20,
    };
    let built = Built::new(&ensemble(3, work_ms));
    let origin = built.why(30).origin.unwrap();
    assert_eq!(origin.rank, RankId(1));
    assert_near(origin.gain_ns.0, 100 * MS, MS);
    let found = built.run.diagnose_steps(Some(Interval { first: 30, last: 30 })).unwrap();
    assert_near(found.lost_ns.0, 100 * MS, MS);
    assert_eq!(built.run.of_group(1).why(Step(30), None).unwrap().origin, None);
}

#[test]
fn a_member_that_is_slow_throughout_is_measured_against_the_others() {
    for members in [3, 16, 20] {
        let built = Built::new(&ensemble(members, |rank, _| if rank / 4 == 1 { 15 } else { 10 }));
        let slow = diagnosis(&built).findings.remove(0);
        assert_eq!((slow.kind, slow.ranks), (FindingKind::Slow, (4..8).map(RankId).collect()));
        assert_near(slow.gain_ns.0, 300 * MS, 3 * MS);
    }
}

#[test]
fn of_two_members_the_slower_gets_both_readings() {
    let built = Built::new(&ensemble(2, |rank, _| if rank < 4 { 15 } else { 10 }));
    let (found, answer) = (diagnosis(&built), built.why(30).answer);
    assert_eq!(found.findings[0].ranks, [0, 1, 2, 3].map(RankId));
    assert_near(found.findings[0].gain_ns.0, 300 * MS, 3 * MS);
    assert!(answer.contains("they are slow, or they are another model"), "{answer}");
    assert_eq!(built.run.of_group(1).why(Step(30), None).unwrap().verdict, Verdict::Healthy);
}

#[test]
fn members_that_slow_down_alike_are_one_finding() {
    let slowdowns = [(40..60, 60, 5), (0..1, 60, 100), (20..30, 30, 5)];
    for (members, (steps, period, more_ms)) in itertools::iproduct!([2, 3], slowdowns) {
        let work_ms = |_, step| 10 + more_ms * i64::from(steps.contains(&(step % period)));
        let built = Built::new(&ensemble(members, work_ms));
        let found = diagnosis(&built);
        let [finding] = &found.findings[..] else { panic!("{found:?}") };
        assert_eq!(finding.ranks, Vec::from_iter((0..4 * members).map(RankId)));
        assert!(finding.text.starts_with("most ranks") && found.exclude.is_empty(), "{found:?}");
        assert_near(finding.gain_ns.0, 100 * MS, MS);
        finding.spells.iter().for_each(|spell| assert_near(spell.gain_ns.0, 50 * MS, MS));
        let some = built.run.diagnose_steps(Some(Interval { first: 0, last: 55 })).unwrap();
        assert!(!some.findings.is_empty());
        assert!(some.findings.iter().all(|it| it.ranks == finding.ranks), "{some:?}");
    }
}

#[test]
fn members_that_slow_down_in_other_steps_or_by_another_time_are_not() {
    for (steps, ms) in [(10..30, 15), (40..60, 25)] {
        let found = diagnosis(&Built::new(&ensemble(2, |rank, step| match rank {
            ..4 if step >= 40 => 15,
            4.. if steps.contains(&step) => ms,
            _ => 10,
        })));
        assert!(found.findings.iter().all(|it| it.ranks.len() == 4), "{found:?}");
        assert!(!found.findings.is_empty());
    }
}

#[test]
fn a_slowdown_of_all_members_is_mended_and_explained_in_each() {
    for members in [2, 4] {
        let built = Built::new(&ensemble(members, |_, step| if step < 40 { 10 } else { 15 }));
        let found = diagnosis(&built);
        assert_near(found.lost_ns.0, 100 * MS, MS);
        assert_near(found.gain_ns.0, 100 * MS, MS);
        for group in 0..members as usize {
            let why = built.run.of_group(group).why(Step(50), None).unwrap();
            assert_eq!(why.causes[0].kind, CauseKind::AllRanks, "{}", why.answer);
        }
    }
}

#[test]
fn a_member_that_keeps_its_pace_does_not_share_the_slowdown_of_the_others() {
    let work_ms = |rank, step| if rank < 4 || step < 40 { 10 } else { 15 };
    let built = Built::new(&ensemble(3, work_ms));
    let [kept, slowed] = [0, 1].map(|at| built.run.of_group(at).why(Step(50), None).unwrap());
    assert!(kept.causes.is_empty(), "{}", kept.answer);
    assert_eq!(slowed.causes[0].kind, CauseKind::AllRanks, "{}", slowed.answer);
}

/// The last pair stalls for 500 ms, and so has made 50 steps when the others have made 100.
#[test]
fn a_stall_in_an_unmarked_ensemble_that_start_up_links_is_not_denied() {
    let built = Built::new(&Job::with_servers([0, 6], 100, |job| {
        if job.step == 0 {
            (0..6).for_each(|rank| _ = job.rank(rank).step(Step::NONE.0));
            [2, 4].into_iter().for_each(|leader| job.message(0, leader));
        }
        let step = job.step;
        for even in [0, 2, 4].into_iter().filter(|&even| even < 4 || step < 50) {
            let ms = if (even, step) == (4, 20) { 510 } else { 10 };
            let arrivals = [even, even + 1].map(|rank| {
                job.rank(rank).compute(ms * MS);
                job.send(rank, rank ^ 1)
            });
            job.recv(even + 1, even, arrivals[0]);
            job.recv(even, even + 1, arrivals[1]);
        }
    }));
    let found = diagnosis(&built);
    assert!(!found.answer.contains("No fault"), "{}", found.answer);
    let doubt = found.doubt.unwrap();
    assert_eq!((doubt.kind, doubt.ranks), (DoubtKind::Apart, vec![[4, 5]]));
    assert_near(doubt.excess_ns.0, 500 * MS, MS);
    let stalled = built.run.of_group(built.run.summary.plan.rank_group[4].into());
    assert_near(stalled.why(Step(21), None).unwrap().excess_ns.0, 500 * MS, MS);
}

#[test]
fn a_stall_is_named_in_an_ensemble_that_has_too_many_members_for_a_group_each() {
    let work_ms = |rank, step| match rank {
        1 if step == 30 => 110,
        ..76 => 10,
        _ => 20,
    };
    let why = Built::new(&ensemble(20, work_ms)).why(30);
    let stall = why.origin.or(why.absorbed).expect(&why.answer);
    assert_eq!(stall.rank, RankId(1));
    assert_near(stall.excess_ns.0, 100 * MS, MS);
}

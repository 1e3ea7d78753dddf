//! Ranks that no traffic inside the loop links are timed apart.

use ripplecast_trace::{MemoryTrace, Step, TraceBuilder};

use crate::replay::build;

const MS: i64 = 1_000_000;
const HOP_NS: i64 = 5000;

/// Pairs of ranks make 20 steps of 10 ms in a region each. All have a sum in the steps in which they `meet`.
fn pairs(regions: &[&str], meet: &[u32]) -> MemoryTrace {
    let mut job = TraceBuilder::new(2 * regions.len() as u32);
    for (rank, step) in
        (0..2 * regions.len()).flat_map(|rank| (0..20).map(move |step| (rank, step)))
    {
        let (own, end_ns) = (job.rank(rank as u32), i64::from(step + 1) * 10 * MS);
        own.step(step).region(regions[rank / 2]).compute_until(end_ns - 2 * HOP_NS);
        own.comm(1 + rank as u64 / 2).allreduce(end_ns - HOP_NS);
        if meet.contains(&step) {
            own.comm(0).allreduce(end_ns);
        }
    }
    job.finish()
}

#[test]
fn models_share_steps_only_if_they_meet_between_the_first_and_the_last() {
    for (meet, groups) in [(&[][..], [0, 0, 1, 1]), (&[0, 19], [0, 0, 1, 1]), (&[0, 9, 19], [0; 4])]
    {
        for window_events in [None, Some(12)] {
            let plan = build(&pairs(&["air", "sea"], meet), window_events).plan;
            assert_eq!(plan.rank_group, groups, "{meet:?}");
            assert_eq!(plan.are_linked(0, groups[3].into()), groups[3] == 0);
        }
    }
}

#[test]
fn members_of_one_size_are_numbered_by_their_ranks_however_many_calls_they_make() {
    let mut job = TraceBuilder::new(6);
    for (rank, step) in (0..6).flat_map(|rank| (0..20).map(move |step| (rank, step))) {
        let own = job.rank(rank).step(step).comm(1 + u64::from(rank / 2));
        for sum in 0..=i64::from(rank / 2) {
            own.allreduce((10 * i64::from(step) + sum + 1) * MS);
        }
    }
    assert_eq!(build(&job.finish(), None).plan.rank_group, [0, 0, 1, 1, 2, 2]);
}

#[test]
fn too_many_members_for_a_group_each_share_one_that_another_model_is_not_in() {
    let plan = build(&pairs(&[vec!["sea"; 40], vec!["air"]].concat(), &[]), None).plan;
    assert_eq!(plan.rank_group, [vec![0; 80], vec![1; 2]].concat());
}

/// The last pair stalls for 500 ms, and so has made 50 steps when the others have made 100.
#[test]
fn messages_at_start_up_do_not_make_an_unmarked_ensemble_a_task_farm() {
    let mut job = TraceBuilder::new(6);
    (0..6).for_each(|rank| _ = job.rank(rank).step(Step::NONE.0));
    for leader in [2, 4] {
        job.rank(0).send(leader, i64::from(leader) * 500);
        job.rank(leader).recv(0, HOP_NS);
    }
    for rank in 0..6 {
        let turns = (1..=100).filter(|turn| rank < 4 || !(21..=70).contains(turn));
        for end_ns in turns.map(|turn| turn * 10 * MS) {
            let own = job.rank(rank).compute_until(end_ns - 2 * HOP_NS);
            own.send(rank ^ 1, end_ns - HOP_NS).recv(rank ^ 1, end_ns);
        }
    }
    let plan = build(&job.finish(), None).plan;
    let steps = plan.rank_group.iter().map(|&group| plan.groups[usize::from(group)].steps.len());
    assert_eq!(Vec::from_iter(steps), [100, 100, 100, 100, 50, 50]);
}

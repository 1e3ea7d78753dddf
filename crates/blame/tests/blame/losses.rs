//! The loss table on jobs whose losses are plain, and `--mend` against real runs with that flag.

use ripplecast_blame::Mend;
use ripplecast_blame::answer::{Interval, TimeSpent};
use ripplecast_judge::Mixed;
use ripplecast_sim::loss::{LossTable, TimeKind};
use ripplecast_trace::{MemoryTrace, Op, RankId};

use crate::job::Job;
use crate::judged::{diagnosed, for_each_seed};
use crate::support::{Built, MS, assert_near};

/// Rank 2 is 30% slower, and also stalls in step 7. Rank 5 stalls in one of a step's pieces, rank 6 is slow
/// for a stretch, and all are slow in the last steps.
fn job() -> MemoryTrace {
    Job::run(8, 100, |job| {
        for part in 0..3 {
            let extra_ns = |rank| match (rank, job.step, part) {
                (2, 7, 0) => 43 * MS,
                (2, ..90, _) => 3 * MS,
                (2, ..) => 9 * MS + MS / 2,
                (5, 20, 1) => 200 * MS,
                (6, 40..60, _) => 8 * MS,
                (_, 90.., _) => 5 * MS,
                _ => 0,
            };
            job.work("work", &Vec::from_iter((0..8).map(|rank| (rank, job.step, extra_ns(rank)))));
            job.allreduce();
        }
    })
}

#[test]
fn each_loss_is_an_entry_of_its_own_under_any_windows() {
    for built in Built::variants(&job()) {
        let table = built.run.losses().unwrap();
        let [level] = &table.levels[..] else { panic!("{:?}", table.levels) };
        assert_eq!((level.rank, table.slow_ranks()), (RankId(2), vec![RankId(2)]));
        assert_near(level.excess_ns, (89 * 9 + 135) * MS, 3 * MS);
        let delays = table.delays.iter().map(|delay| {
            (
                delay.rank.0,
                delay.phases.start().0 - 1,
                delay.steps(),
                (delay.excess_ns + MS / 2) / MS,
            )
        });
        assert_eq!(Vec::from_iter(delays), [(2, 7, 1, 40), (5, 20, 1, 200), (6, 40, 20, 480)]);
        assert_eq!(
            Vec::from_iter(table.slowdowns.iter().map(|it| it.phase.0 - 1)),
            Vec::from_iter(90..100)
        );
    }
}

#[test]
fn a_mend_takes_off_its_own_entries_and_no_others() {
    for built in Built::variants(&job()) {
        let plan = &built.run.summary.plan;
        let of_rank = |mend: Mend, rank| mend.ranks(plan, &[RankId(rank)]);
        let expected_ms = [
            (vec![of_rank(Mend::delays(), 2)], 40),
            (vec![of_rank(Mend::delays(), 5)], 197),
            (vec![Mend::delays().losing(Some(30 * MS), Some(100 * MS))], 40),
            (vec![Mend::slowdowns()], 195),
            (vec![Mend::levels()], 80 * 9 - 90 - 3 + 135),
            (vec![Mend::delays(), of_rank(Mend::delays(), 5)], 40 + 197 + 300),
            (vec![Mend::by(1.).kinds(&[TimeKind::Files])], 0),
            (vec![Mend::all()], (built.total_ns() - 3_000 * MS) / MS - 1),
        ];
        for (mends, ms) in expected_ms {
            let gain_ns = built.run.mended(&mends, None).unwrap().gain_ns;
            assert!((gain_ns - ms * MS).abs() < 4 * MS, "{mends:?} gives {gain_ns} ns");
            let run = Built::of(built.graph.clone(), &Mend::scenario(&mends));
            assert_eq!(built.total_ns() - run.total_ns(), gain_ns);
            // The single events agree with the programs, or a window would come back with another digest.
            run.why(20);
            let left = run.run.mended(&[Mend::all()], None).unwrap().gain_ns;
            assert_near(run.total_ns() - left, 3_001 * MS, 6 * MS);
        }
    }
}

#[test]
fn a_further_clause_lengthens_no_cell_and_changes_none_but_its_own() {
    for_each_seed("0..3", |seed| {
        let mut rng = fastrand::Rng::with_seed(seed);
        let built = Built::new(&Job::run(6, 80, |job| {
            let extra_ns = (3 + 5 * i64::from(job.step >= 40)) * MS + rng.i64(0..MS / 10);
            job.work("work", &[(2, job.step, extra_ns)]);
            job.allreduce();
        }));
        let steps_ns = |flags: &[(&str, &str)]| {
            let phases = &built.under(flags).run.summary.outline.phases;
            Vec::from_iter(phases.windows(2).map(|pair| (pair[1].end - pair[0].end).0))
        };
        // Its level stays, so it is the last in every step.
        let first = ("mend", "of=delays,step=45..75");
        let before = steps_ns(&[first]);
        for entries in ["delays", "levels"] {
            let step = rng.usize(42..76);
            let further = format!("of={entries},step={step}..{}", step + 2);
            let after = steps_ns(&[first, ("mend", &further)]);
            assert_eq!(after, steps_ns(&[("mend", &further), first]));
            for (at, (before_ns, after_ns)) in before.iter().zip(&after).enumerate() {
                let is_its = (step..=step + 2).contains(&at);
                assert!(after_ns == before_ns || is_its && after_ns < before_ns, "{further}: {at}");
            }
        }
    });
}

/// In one a rank stalled beside its node's slow one. In the other two findings share steps of a stretch.
#[test]
fn the_checker_accepts_the_hosts_and_flags_of_overlapping_findings() {
    for_each_seed("50001627,50002912", |seed| {
        let (_, _, false_claims) = diagnosed(&Mixed::draw(seed));
        assert!(false_claims.is_empty(), "{false_claims:?}");
    });
}

#[test]
fn a_rank_that_stalls_as_its_neighbour_turns_slow_is_not_slow_and_their_host_stays() {
    let built = Built::new(&Mixed::draw(50001627).execution.table.import().unwrap());
    let found = built.run.diagnose().unwrap();
    assert_eq!((&found.findings[0].ranks[..], found.exclude.len()), (&[RankId(5)][..], 0));
}

#[test]
fn mends_come_after_a_runs_other_changes_and_after_earlier_rounds() {
    let flags = [("delay", "rank=1,step=70,for=90ms"), ("mend", "of=delays,rank=5")];
    let built = Built::new(&job()).under(&flags);
    let mends = [Mend::delays().losing(Some(60 * MS), None)];
    let gain_ns = built.run.mended(&mends, None).unwrap().gain_ns;
    assert_near(gain_ns, 87 * MS, MS);
    let both = built.run.replayer().scenario().then(&Mend::scenario(&mends));
    assert_eq!(built.total_ns() - Built::of(built.graph.clone(), &both).total_ns(), gain_ns);
}

/// Ranks with levels, stalls in one piece and slow stretches, all on top of each other, and one stall of all.
/// They also compute between polls.
fn random_job(rng: &mut fastrand::Rng) -> MemoryTrace {
    let levels = [(); 6].map(|()| i64::from(rng.u8(..3) == 0) * rng.i64(MS..6 * MS));
    let stretches = [(); 6].map(|()| (rng.u32(..40), rng.u32(..20), rng.i64(MS..8 * MS)));
    Job::run(6, 60, |job| {
        for part in 0..3 {
            let extra = |rank: u32| {
                let (first, steps, ns) = stretches[rank as usize];
                let extra_ns = levels[rank as usize]
                    + rng.i64(0..MS / 10)
                    + ns * i64::from((first..first + steps).contains(&job.step))
                    + 70 * MS * i64::from(rng.u8(..60) == 0)
                    + 900 * MS * i64::from((job.step, part) == (31, 1));
                (rank, job.step, extra_ns)
            };
            let extras = Vec::from_iter((0..6).map(extra));
            job.work("work", &extras);
            job.work("work", &[]);
            for (rank, _, extra_ns) in extras.repeat(3) {
                let end_ns = job.now(rank) + 200;
                let pause_ns = MS + (extra_ns / 16).min(MS / 2);
                job.rank(rank)
                    .call(Op::Test, &[], end_ns)
                    .region("work")
                    .compute(pause_ns)
                    .region("talk");
            }
            job.allreduce();
        }
    })
}

#[test]
fn a_findings_flags_take_off_its_cells_what_its_evidence_says() {
    for_each_seed("0..3", |seed| {
        let mut rng = fastrand::Rng::with_seed(seed);
        let built = Built::windowed(&random_job(&mut rng), Some(rng.u64(10..200)));
        let some = Interval { first: rng.u32(..30), last: rng.u32(35..60) };
        let findings = [None, Some(some)].map(|it| built.run.diagnose_steps(it).unwrap().findings);
        let mut checked = 0;
        for finding in findings.iter().flatten().filter(|finding| finding.behind.is_none()) {
            let flags = Vec::from_iter(finding.scenario.chunks(2).map(|it| (&it[0][2..], &*it[1])));
            for (item, rank) in finding.evidence.iter().filter_map(|it| Some((it, it.rank?))) {
                // What is left in those steps is what a further mend of all their work takes.
                let steps = item.steps.iter().map(|[first, last]| format!("{first}..{last}"));
                let is_polling = item.time == TimeSpent::Polling;
                let kind = if is_polling { TimeKind::Polling } else { TimeKind::Compute };
                let steps = Vec::from_iter(steps).join(",");
                let all = format!("by=100%,round=2,time={},step={steps}", kind.name());
                let [with_ns, without_ns] = [&[][..], &[("mend", &*all)]].map(|more| {
                    total_ns(
                        &built.under(&[&flags, more].concat()).run.losses().unwrap(),
                        rank,
                        kind,
                    )
                });
                let taken_ns = item.spent_ns.0 - (with_ns - without_ns);
                assert_near(taken_ns, item.excess_ns.0, 2 * item.pieces as i64);
                checked += 1;
            }
        }
        assert!(checked >= 4, "seed {seed} has {checked} items");
    });
}

fn total_ns(table: &LossTable, rank: RankId, kind: TimeKind) -> i64 {
    let totals = table.totals_of(rank).iter();
    totals.filter(|total| total.0.kind == kind).map(|total| total.1.ns).sum()
}

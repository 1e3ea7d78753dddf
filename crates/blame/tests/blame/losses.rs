//! The loss table on jobs whose losses are plain, and `--mend` against real runs with that flag.

use ripplecast_blame::Mend;
use ripplecast_sim::loss::TimeKind;
use ripplecast_trace::{MemoryTrace, RankId};

use crate::job::Job;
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
            let gain_ns = built.run.mended(&mends, false).unwrap().gain_ns;
            assert!((gain_ns - ms * MS).abs() < 4 * MS, "{mends:?} gives {gain_ns} ns");
            let run = Built::of(built.graph.clone(), &Mend::scenario(&mends));
            assert_eq!(built.total_ns() - run.total_ns(), gain_ns);
            // The single events agree with the programs, or a window would come back with another digest.
            run.why(20);
            let left = run.run.mended(&[Mend::all()], false).unwrap().gain_ns;
            assert_near(run.total_ns() - left, 3_001 * MS, 6 * MS);
        }
    }
}

#[test]
fn mends_come_after_a_runs_other_changes_and_after_earlier_rounds() {
    let flags = [("delay", "rank=1,step=70,for=90ms"), ("mend", "of=delays,rank=5")];
    let built = Built::new(&job()).under(&flags);
    let mends = [Mend::delays().losing(Some(60 * MS), None)];
    let gain_ns = built.run.mended(&mends, false).unwrap().gain_ns;
    assert_near(gain_ns, 87 * MS, MS);
    let both = built.run.replayer().scenario().then(&Mend::scenario(&mends));
    assert_eq!(built.total_ns() - Built::of(built.graph.clone(), &both).total_ns(), gain_ns);
}

//! Loads that drift, travel or are dealt out anew, and faults that only look like that.

use std::collections::{BTreeMap, BTreeSet};
use std::f64::consts::TAU;

use ripplecast_blame::answer::{CauseKind, Finding, FindingKind};
use ripplecast_trace::Step;

use crate::books::scatter_ns;
use crate::job::Job;
use crate::judged::for_each_seed;
use crate::sizes::{faults, job};
use crate::support::{Built, MS, US, assert_near};

/// Each rank computes its load times 10 ms, give or take `most_ns`.
fn loaded([ranks, steps]: [u32; 2], most_ns: i64, load: impl Fn(u32, u32) -> f64) -> Built {
    let work = |rank, step| {
        let ns = (load(rank, step) * 10. * MS as f64) as i64;
        ("physics", ns + scatter_ns([11, rank, step], most_ns))
    };
    Built::windowed(&job([ranks, 4, steps], work, |_, _| 5 * US), Some(200))
}

/// From -1 to 1.
fn drawn(key: [u32; 3]) -> f64 {
    scatter_ns(key, MS) as f64 / MS as f64
}

#[test]
fn a_fault_on_one_of_two_ranks_hides_no_smaller_one_on_the_other() {
    let built = loaded([2, 120], 100 * US, |rank, step| match (rank, step) {
        (0, 10..45) => 2.,
        (1, 70..100) => 1.25,
        _ => 1.,
    });
    let slow = |rank, steps| (FindingKind::Slow, vec![rank], steps);
    assert_eq!(faults(&built.run.diagnose().unwrap()), [slow(0, [10, 44]), slow(1, [70, 99])]);
}

#[test]
fn ranks_that_pass_the_crest_of_a_moving_load_are_named_and_priced() {
    type Load = fn(u32, u32) -> f64;
    let loads: [Load; 4] = [
        |rank, step| 0.65 + 0.35 * (TAU * (f64::from(rank) / 128. + f64::from(step) / 40.)).sin(),
        |rank, step| 0.8 + 0.2 * (TAU * (f64::from(rank) / 128. + f64::from(step) / 40.)).sin(),
        |rank, step| 0.8 + 0.2 * (TAU * (f64::from(rank) / 128. + f64::from(step) / 400.)).sin(),
        |rank, step| 0.8 + 0.2 * drawn([13, rank, step / 30]),
    ];
    for (load, scatter_us) in itertools::iproduct!(loads, [50, 500]) {
        let [sound, slowed] = [1., 1.55].map(|pace| {
            loaded([128, 120], scatter_us * US, |rank, step| match rank {
                26..42 => 0.8 * if step >= 110 { pace } else { 1. },
                _ => load(rank, step),
            })
        });
        let (found, lost_ns) =
            (slowed.run.diagnose().unwrap(), slowed.total_ns() - sound.total_ns());
        let planted = (FindingKind::Slow, Vec::from_iter(26..42), [110, 119]);
        let mut others = faults(&found);
        assert_eq!(others.extract_if(.., |it| *it == planted).count(), 1, "{found:?}");
        assert!(others.len() <= faults(&sound.run.diagnose().unwrap()).len(), "{others:?}");
        let named = found.findings.iter().find(|it| it.first_step == Some(Step(110))).unwrap();
        assert_near(named.gain_ns.0, lost_ns, lost_ns / 10);
    }
}

#[test]
fn ranks_that_pass_the_crest_of_a_deep_and_quick_wave_are_named_and_priced() {
    type Load = fn(u32, u32) -> f64;
    let loads: [Load; 4] = [
        |rank, step| 0.65 + 0.35 * (TAU * (f64::from(rank) / 128. + f64::from(step) / 40.)).sin(),
        |rank, step| 0.8 + 0.2 * drawn([13, rank, step]),
        |rank, step| 0.65 + 0.35 * drawn([13, rank, step]),
        |rank, step| 0.55 + 0.45 * drawn([13, rank, step]),
    ];
    for ((at, load), scatter_us) in itertools::iproduct!(loads.into_iter().enumerate(), [50, 500]) {
        let [sound, slowed, all] = [(1., 1.), (1.55, 1.), (1.3, 1.3)].map(|(pace, others)| {
            loaded([128, 60], scatter_us * US, |rank, step| match (rank, step >= 50) {
                (24..40, is_late) => 0.8 * if is_late { pace } else { 1. },
                (_, is_late) => load(rank, step) * if is_late { others } else { 1. },
            })
        });
        let (found, lost_ns) =
            (slowed.run.diagnose().unwrap(), slowed.total_ns() - sound.total_ns());
        let planted = (FindingKind::Slow, Vec::from_iter(24..40), [50, 59]);
        assert!(faults(&found).contains(&planted), "{at} {scatter_us}: {found:?}");
        let named = found
            .findings
            .iter()
            .find(|it| it.kind == FindingKind::Slow && it.first_step == Some(Step(50)));
        assert_near(named.unwrap().gain_ns.0, lost_ns, lost_ns / 10);
        // Where all ranks turn slow, those at the crest are no more at fault than the others.
        let of_all = faults(&all.run.diagnose().unwrap());
        assert!(
            of_all.iter().all(|fault| fault.0 == FindingKind::Slowdown || fault.2[0] < 48),
            "{of_all:?}"
        );
    }
}

/// In every step, each rank is drawn to be light or heavy, so the median leaps between the two. Ranks 24..39 may keep
/// a steady load. From step 50 on they, and the others, go at some pace.
fn light_or_heavy(are_steady: bool, [pace, others]: [f64; 2]) -> Built {
    loaded([128, 70], 50 * US, |rank, step| {
        let load = 0.3 + 0.7 * f64::from(drawn([13, rank, step]) > 0.);
        let [pace, others] = if step >= 50 { [pace, others] } else { [1.; 2] };
        match rank {
            24..40 if are_steady => 0.8 * pace,
            24..40 => load * pace,
            _ => load * others,
        }
    })
}

#[test]
fn ranks_that_pass_a_load_that_leaps_between_light_and_heavy_are_named_and_priced() {
    for (are_steady, pace) in [(true, 1.55), (true, 1.9), (false, 1.3), (false, 1.55)] {
        let [sound, slowed] = [1., pace].map(|pace| light_or_heavy(are_steady, [pace, 1.]));
        let (found, lost_ns) =
            (slowed.run.diagnose().unwrap(), slowed.total_ns() - sound.total_ns());
        let planted = (FindingKind::Slow, Vec::from_iter(24..40), [50, 69]);
        assert!(faults(&found).contains(&planted), "{are_steady} {pace}: {found:?}");
        assert!(faults(&found).iter().all(|fault| fault.0 != FindingKind::Slowdown), "{found:?}");
        let named = found.findings.iter().find(|it| it.kind == FindingKind::Slow).unwrap();
        assert_near(named.gain_ns.0, lost_ns, lost_ns / 10);
        assert!(found.lost_ns >= named.gain_ns);
    }
}

#[test]
fn no_rank_of_such_a_load_is_named_if_none_or_all_turn_slow() {
    for (are_steady, pace) in itertools::iproduct!([true, false], [1., 1.3]) {
        let found = faults(&light_or_heavy(are_steady, [pace; 2]).run.diagnose().unwrap());
        assert!(found.iter().all(|fault| fault.0 != FindingKind::Slow), "{pace}: {found:?}");
    }
}

#[test]
fn light_ranks_among_few_that_turn_slow_are_no_slowdown_of_most() {
    for (ranks, light) in [(5, 2), (6, 2), (7, 3)] {
        let [sound, few, all] = [(0, 1.), (light, 1.4), (ranks, 1.13)].map(|(slow, pace)| {
            loaded([ranks, 100], 20 * US, |rank, step| {
                (3. + 0.2 * f64::from(rank)) * if rank < slow && step >= 50 { pace } else { 1. }
            })
        });
        for (built, is_of_all) in [(few, false), (all, true)] {
            let (found, lost_ns) =
                (built.run.diagnose().unwrap(), built.total_ns() - sound.total_ns());
            let has_slowdown = found.findings.iter().any(|it| it.kind == FindingKind::Slowdown);
            assert_eq!(has_slowdown, is_of_all, "{ranks}: {found:?}");
            let late = found.findings.iter().filter(|it| it.first_step == Some(Step(50)));
            assert_near(late.map(|it| it.gain_ns.0).sum(), lost_ns, lost_ns / 10);
        }
    }
}

/// The job's own pace is 15% slower in every other spell of 40 steps. In one twin a fault of
/// 40% meets only quick steps, and in the other a smaller one meets only slow steps.
#[test]
fn twins_of_a_fault_on_quick_steps_and_a_smaller_one_on_slow_steps_are_both_in_range() {
    let job = |own: f64, fault: f64| {
        loaded([4, 640], 20 * US, |_, step| {
            let pace = if step >= 520 { own * fault } else { 1. + 0.15 * f64::from(step / 40 % 2) };
            pace * (1. + 0.03 * drawn([7, 0, step]))
        })
    };
    let twins = [(1., 1.61), (1.15, 1.4)];
    let [first, second] = twins.map(|(own, fault)| job(own, fault).run.diagnose().unwrap());
    for (found, (own, fault)) in [first, second].into_iter().zip(twins) {
        let lost_ns = job(own, fault).total_ns() - job(own, 1.).total_ns();
        let late = found.findings.iter().filter(|it| it.last_step == Some(Step(639)));
        let [least, most] = late.max_by_key(|it| it.gain_ns).unwrap().gain_range_ns.unwrap();
        assert!((least.0..=most.0).contains(&lost_ns), "{lost_ns} for {own}: {found:?}");
    }
}

/// Loads rise from rank to rank. In the first job only the lightest turn slow, and move the median. In its
/// counterpart all ranks do, and move it about as far.
#[test]
fn light_ranks_that_turn_slow_are_no_slowdown_of_most_ranks() {
    for (light, pace, scatter_us) in itertools::iproduct!([3, 4, 5], [1.3, 1.5], [0, 300]) {
        let [sound, few, all] = [(0, 1.), (light, pace), (12, 1.11)].map(|(slow, pace)| {
            loaded([12, 100], scatter_us * US + 1, |rank, step| {
                (3. + 0.1 * f64::from(rank)) * if rank < slow && step >= 50 { pace } else { 1. }
            })
        });
        for (built, is_of_all) in [(few, false), (all, true)] {
            let (found, lost_ns) =
                (built.run.diagnose().unwrap(), built.total_ns() - sound.total_ns());
            let has_slowdown = found.findings.iter().any(|it| it.kind == FindingKind::Slowdown);
            assert_eq!(has_slowdown, is_of_all, "{light} {pace} {scatter_us}");
            let late = found
                .findings
                .iter()
                .filter(|it| it.kind.is_fault() && it.last_step == Some(Step(99)));
            let late = Vec::from_iter(late.filter(|it| it.first_step >= Some(Step(48))));
            assert!(is_of_all || late.iter().flat_map(|it| &it.ranks).all(|rank| rank.0 < light));
            // What a rank adds is no finding if that is under 1% of the run.
            let gain_ns = late.iter().map(|it| it.gain_ns.0).sum::<i64>();
            assert_near(gain_ns, lost_ns, built.total_ns() / 100);
        }
    }
}

#[test]
fn deals_after_an_even_start_are_no_ranks_fault() {
    let built = loaded([32, 600], 150 * US, |rank, step| {
        1. + 0.25 * f64::from(step >= 10 && drawn([12, rank, step / 50]) > 0.)
    });
    let found = built.run.diagnose().unwrap();
    let kinds = [FindingKind::Imbalance, FindingKind::Slowdown];
    assert!(found.findings.iter().all(|it| kinds.contains(&it.kind)));
    let (shared, entries): (Vec<_>, Vec<_>) =
        found.findings.iter().partition(|it| it.scenario[0] == "--balance");
    assert!(entries.len() <= 2 && shared.len() == 1);
    // Half of the ranks have 2.5 ms more in each step, and the last of them nearly 150 us more than that.
    let even_ns = 590 * 1_250 * US + 600 * 140 * US;
    assert!((shared[0].gain_ns.0 - even_ns).abs() < even_ns / 20, "{shared:?}");
}

#[test]
fn a_load_that_travels_for_a_few_steps_makes_no_rank_always_slow() {
    for (ranks, size, offset) in [(16, 0.12, 0.012), (32, 0.12, 0.021)] {
        let built = loaded([ranks, 12], 50 * US, |rank, step| {
            let place = f64::from(rank) / f64::from(ranks) - f64::from(step) / 24. + offset;
            1. + size * (TAU * place).sin()
        });
        assert_eq!(built.stalls().slow_ranks, [], "{ranks} ranks");
    }
}

#[test]
fn the_peaks_of_loads_that_drift_between_deals_are_stated_as_they_are() {
    for seed in [2, 8, 9, 10, 20, 28, 32, 35] {
        let load =
            |rank, step| 1. + 0.06 * drawn([seed, rank, step / 50]) * f64::from(step % 50) / 50.;
        for origin in
            loaded([8, 300], 50 * US, load).stalls().stalls.iter().flat_map(|it| &it.origin)
        {
            let above_ns = |step| {
                let load_ns = |rank| (load(rank, step) * 10. * MS as f64) as i64;
                let mut loads_ns = [0, 1, 2, 3, 4, 5, 6, 7].map(load_ns);
                loads_ns.sort_unstable();
                load_ns(origin.rank.0) - loads_ns[3]
            };
            let [first, last] = origin.evidence[0].steps[0];
            let mean_ns = (first..=last).map(above_ns).sum::<i64>() / i64::from(last - first + 1);
            assert!(origin.excess_ns.0.max(origin.gain_ns.0) <= mean_ns + 100 * US, "{origin:?}");
        }
    }
}

/// In one job the loads drift by up to 40% until the next deal. In its twin they are even, and the cores'
/// paces drift just so.
#[test]
fn twins_of_a_drifting_load_and_a_drifting_pace_get_a_few_true_stalls_with_no_cause() {
    let drift = |rank, step| 1. + 0.4 * drawn([5, rank, step / 20]) * f64::from(step % 20) / 20.;
    let twin = |load: &dyn Fn(u32, u32) -> f64, pace: &dyn Fn(u32, u32) -> f64| {
        loaded([16, 120], 150 * US, |rank, step| load(rank, step) * pace(rank, step))
    };
    let [built, slowing] = [twin(&drift, &|_, _| 1.), twin(&|_, _| 1., &drift)];
    let found = built.stalls();
    assert_eq!(found, slowing.stalls());
    assert!((6..=10).contains(&found.found), "{found:#?}");
    for stall in &found.stalls {
        let origin = stall.origin.as_ref().unwrap();
        let above_ns = |step| {
            let mut loads = Vec::from_iter((0..16).map(|rank| drift(rank, step)));
            loads.sort_by(f64::total_cmp);
            ((drift(origin.rank.0, step) - loads[7]) * 10. * MS as f64) as i64
        };
        let (shown, [first, last]) = (&origin.evidence[0], origin.evidence[0].steps[0]);
        let within_ns = 300 * US * i64::from(last - first + 1);
        assert_near(
            (shown.spent_ns - shown.reference_ns).0,
            (first..=last).map(above_ns).sum(),
            within_ns,
        );
        assert!(origin.cause.is_none());
        assert_eq!(built.gain_of(&built.why(stall.step.0)), origin.gain_ns.0);
    }
    let deals = BTreeSet::from_iter(found.stalls.iter().map(|stall| stall.step.0 / 20));
    assert_eq!(deals.len(), 6);
}

/// A rank's part of the same work, which is dealt out among eight with differences of up to `most`.
fn dealt([seed, rank, deal]: [u32; 3], most: f64) -> f64 {
    let load = |rank| 1. + most * drawn([seed, rank, deal]);
    8. * load(rank) / (0..8).map(load).sum::<f64>()
}

#[test]
fn a_rank_that_always_has_more_work_has_few_findings_and_a_slow_stretch_its_own() {
    let slow = |steps| (FindingKind::Slow, vec![0], steps);
    for (seed, pace) in (0..6).flat_map(|seed| [(seed, 1.), (seed, 1.6)]) {
        let built = loaded([8, 360], 100 * US, |rank, step| {
            let load = dealt([seed, rank, step / 30], 0.14) + 0.6 * f64::from(rank == 0);
            if rank == 0 && (125..145).contains(&step) { pace * load } else { load }
        });
        let found = faults(&built.run.diagnose().unwrap());
        assert_eq!(found[0], slow([0, 359]), "{seed}");
        assert_eq!(found.contains(&slow([125, 144])), pace > 1., "{seed}: {found:?}");
        assert!(found.len() <= 4 && found.iter().all(|own| own.1.len() == 1), "{seed}: {found:?}");
    }
}

/// A deal that gives one rank far more, and a fault that lasts for just that deal, are the same trace.
#[test]
fn a_rank_that_takes_far_longer_for_one_deal_is_named_with_what_was_measured() {
    let built = loaded([8, 360], 30 * US, |rank, step| {
        let more = if rank == 3 { 0.7 } else { -0.1 };
        dealt([1, rank, step / 30], 0.1) + more * f64::from(step / 30 == 5)
    });
    let found = built.run.diagnose().unwrap();
    assert_eq!(faults(&found), [(FindingKind::Slow, vec![3], [150, 179])]);
    assert!(found.findings.iter().all(|own| own.cause.is_none()));
}

#[test]
fn a_slightly_slow_rank_is_not_measured_against_the_steps_in_which_it_had_little_work() {
    let built = loaded([8, 100], 30 * US, |rank, step| match (rank, step) {
        (5, ..25) => 0.4,
        (5, _) => 1.04,
        _ => 1.,
    });
    let found = built.run.diagnose().unwrap();
    assert_eq!(faults(&found), [(FindingKind::Slow, vec![5], [25, 99])]);
    let evidence = &found.findings.iter().find(|it| it.kind.is_fault()).unwrap().evidence[0];
    assert_eq!(100 * evidence.spent_ns.0 / evidence.reference_ns.0, 104);
}

#[test]
fn a_travelling_load_hides_no_far_slower_rank_in_a_short_job() {
    for slow in 0..8 {
        let built = loaded([8, 23], 80 * US, |rank, step| {
            let load = 1. + 0.18 * (TAU * (f64::from(rank) / 8. - f64::from(step) / 24.)).sin();
            if rank == slow { 1.45 * load } else { load }
        });
        let found = faults(&built.run.diagnose().unwrap());
        let is_named = found.iter().any(|own| own.0 == FindingKind::Slow && own.1 == [slow]);
        assert!(is_named, "rank {slow}: {found:?}");
    }
}

/// Rank 2 is up to 40% slower for a dozen steps at a time, and in some jobs throughout as well. A fault of
/// about that size comes on top, for at least three times as long. All ranks have heavy steps at a period.
#[test]
fn a_stretch_on_a_rank_that_is_slow_on_and_off_is_named_with_its_steps() {
    let misses = parking_lot::Mutex::new(Vec::new());
    for_each_seed(
        &std::env::var("RIPPLECAST_UNSTEADY").unwrap_or("0..9,42000001,42000217".into()),
        |seed| {
            let mut rng = fastrand::Rng::with_seed(seed);
            let (ranks, level) = ([4, 8][rng.usize(..2)], [1., 1., 1.6][rng.usize(..3)]);
            let (on, fault) = (1.1 + 0.3 * rng.f64(), 1.15 + 0.35 * rng.f64());
            let first = rng.u32(20..200);
            let last = first + rng.u32(60..150);
            let mut paces = Vec::new();
            while paces.len() < 400 {
                paces.extend(
                    vec![1.; rng.usize(12..40)].into_iter().chain(vec![on; rng.usize(4..20)]),
                );
            }
            let built = loaded([ranks, 400], 150 * US, |rank, step| {
                let fault = if (first..=last).contains(&step) { fault } else { 1. };
                let pace = if rank == 2 { level * paces[step as usize] * fault } else { 1. };
                pace * if step % 20 == 7 { 4. } else { 1. }
            });
            let found = faults(&built.run.diagnose().unwrap());
            // One of the rank's own slow spells may touch the fault at either end.
            let is_it = |(_, ranks, [from, to]): &(_, Vec<u32>, [u32; 2])| {
                *ranks == [2]
                    && (first - 20..=first + 2).contains(from)
                    && (last - 2..=last + 20).contains(to)
            };
            if !found.iter().any(is_it) {
                misses
                    .lock()
                    .push(format!("seed {seed}, {first}..{last} {level} {on} {fault}: {found:?}"));
            }
        },
    );
    let misses = misses.into_inner();
    assert!(misses.is_empty(), "{misses:#?}");
}

#[test]
fn other_ranks_stalls_do_not_make_uneven_load_of_a_slow_rank() {
    // In the first job they add up to its level, and in the second they now and then make it the median.
    type Stall = fn(u32, u32) -> f64;
    let jobs: [(u32, Stall); 2] = [
        (16, |rank, step| 1.5 * f64::from(rank >= 12 && [2, 8, 13, 23].contains(&step))),
        (5, |rank, step| f64::from(rank >= 3 && [2, 8, 13, 23, 29, 34].contains(&step))),
    ];
    for (ranks, stall) in jobs {
        let load = |rank, step| 1. + 0.15 * f64::from(rank == 1) + stall(rank, step);
        let found = faults(&loaded([ranks, 40], 30 * US, load).run.diagnose().unwrap());
        assert!(found.iter().any(|own| own.1 == [1] && own.2 == [0, 39]), "{found:?}");
    }
}

/// Rank 4 is a model of its own. In every seventh step it has more work in one twin, and in the other
/// something takes its core without a record of that.
#[test]
fn twins_of_a_lone_ranks_periodic_work_and_periodic_stall_get_a_kind_that_is_true_of_both() {
    let twin = |work_ns: fn(u32) -> i64, stall_ns: fn(u32) -> i64| {
        Built::new(&Job::run(5, 70, |job| {
            for rank in 0..4 {
                let ns = 10 * MS + scatter_ns([3, rank, job.step], 20 * US);
                job.rank(rank).region("ocean").compute(ns).region("couple");
            }
            let ns = work_ns(job.step) + stall_ns(job.step);
            job.rank(4).region("ice").compute(ns).region("couple");
            job.allreduce();
        }))
    };
    let working = twin(|step| if step % 7 == 5 { 13 * MS } else { 10 * MS }, |_| 0);
    let stalling = twin(|_| 10 * MS, |step| if step % 7 == 5 { 3 * MS } else { 0 });
    assert_eq!(working.why(12), stalling.why(12));
    for built in [working, stalling] {
        let (why, stalls) = (built.why(12), built.stalls());
        assert_eq!((why.causes[0].kind, why.causes[0].rank.0), (CauseKind::WorkOrStall, 4));
        assert_near(why.causes[0].excess_ns.0, 3 * MS, 50 * US);
        let [stall] = &stalls.stalls[..] else { panic!("{stalls:?}") };
        assert_eq!(stall.answer, built.why(stall.step.0).answer);
        assert_near(stall.alike.unwrap().excess_ns.0, 30 * MS, 500 * US);
    }
    let once = twin(|_| 10 * MS, |step| if step == 12 { 3 * MS } else { 0 });
    let origin = once.why(12).origin.unwrap();
    assert_eq!(origin.rank.0, 4);
    assert_near(origin.gain_ns.0, 3 * MS, 50 * US);
}

/// Kinds of load, of which the heaviest is about 1.
fn moving_load(kind: u32, seed: u32, ranks: u32) -> impl Fn(u32, u32) -> f64 {
    move |rank, step| {
        let draw = |key| drawn([seed, rank, key]);
        let wave = |period: f64| {
            let place = f64::from(rank) / f64::from(ranks) + f64::from(step) / period;
            0.7 + 0.3 * (TAU * place + f64::from(seed)).sin()
        };
        match kind {
            0 => wave(31.),
            1 => wave(80.),
            2 => wave(400.),
            3 => 0.7 + 0.3 * draw(step),
            4 => 0.7 + 0.08 * (0..3).map(|nth| draw(1_000 * nth + step)).sum::<f64>(),
            5 => 0.3 + 0.7 * f64::from(draw(step) > 0.),
            6 => 0.8 + 0.2 * draw(step / 13),
            _ => (0.8 + 0.2 * draw(9_999)) * (0.93 + 0.07 * draw(step)),
        }
    }
}

/// Each seed gives a kind of load, and a job with it that is sound, has a few ranks that turn slow, or has all turn
/// slow. It prints every miss.
fn assert_turns_are_told(seeds: &str) {
    let counts = parking_lot::Mutex::new(BTreeMap::<_, u32>::new());
    for_each_seed(seeds, |seed| {
        let (mut rng, seed) = (fastrand::Rng::with_seed(seed), seed as u32);
        let (ranks, count) = [(64, 16), (64, 4), (32, 6), (8, 1)][rng.usize(..4)];
        let (first, steps) =
            (rng.u32(..ranks - count), [60..120, 40..80, 90..120][rng.usize(..3)].clone());
        let (load, scatter_ns) =
            (moving_load(seed % 8, seed, ranks), [20, 150][rng.usize(..2)] * US);
        let (slow, pace) = (first..first + count, [1.2, 1.3][rng.usize(..2)]);
        let [sound, slowed, all] = [0..0, slow.clone(), 0..ranks].map(|slow| {
            loaded([ranks, 120], scatter_ns, |rank, step| {
                let is_slow = slow.contains(&rank) && steps.contains(&step);
                load(rank, step) * if is_slow { pace } else { 1. }
            })
        });
        let has_turned = |text: &str| text.contains("own pace");
        let controls = [&sound, &all].map(|built| built.run.diagnose().unwrap().findings);
        let (found, lost_ns) =
            (slowed.run.diagnose().unwrap(), slowed.total_ns() - sound.total_ns());
        let is_theirs = |it: &&Finding| it.ranks.iter().any(|rank| slow.contains(&rank.0));
        let of_ranks = found
            .findings
            .iter()
            .filter(|it| it.kind.is_fault() && it.kind != FindingKind::Slowdown);
        let named = of_ranks.clone().filter(is_theirs).max_by_key(|it| it.gain_ns);
        let is_near =
            |step: Option<Step>, true_step: u32| step.unwrap().0.abs_diff(true_step) <= 10;
        let is_held = |it: &Finding| {
            10 * (it.gain_ns.0 - lost_ns).abs() <= lost_ns
                || it
                    .gain_range_ns
                    .is_some_and(|[least, most]| (least.0..=most.0).contains(&lost_ns))
        };
        let mark = match named {
            _ if controls.iter().flatten().any(|it| has_turned(&it.text)) => "invented",
            _ if of_ranks
                .filter(|it| has_turned(&it.text))
                .flat_map(|it| &it.ranks)
                .any(|rank| !slow.contains(&rank.0)) =>
            {
                "wrong rank"
            }
            _ if 50 * lost_ns < slowed.total_ns() => "cheap",
            None => "missed",
            Some(it)
                if !is_near(it.first_step, steps.start)
                    || !is_near(it.last_step, steps.end - 1) =>
            {
                "misdated"
            }
            Some(it) if !is_held(it) => "mispriced",
            Some(_) => "right",
        };
        if !["right", "cheap"].contains(&mark) {
            println!(
                "seed {seed} {mark}: load {}, ranks {slow:?} of {ranks} by {pace} in {steps:?} lose {lost_ns} ns",
                seed % 8
            );
            let faults = found
                .findings
                .iter()
                .chain(controls.iter().flatten().filter(|it| has_turned(&it.text)));
            faults
                .filter(|it| it.kind.is_fault())
                .for_each(|it| println!("  {} {}", it.gain_ns.0, it.text));
        }
        *counts.lock().entry(mark).or_default() += 1;
    });
    let counts = counts.into_inner();
    println!("{counts:?}");
    assert!(counts.keys().all(|mark| ["right", "cheap"].contains(mark)), "{counts:?}");
    assert!(counts["right"] > counts.get("cheap").copied().unwrap_or(0));
}

/// `RIPPLECAST_TURNED=0..999` scores those seeds instead.
#[test]
fn ranks_that_turn_slow_under_any_moving_load_are_named_dated_and_priced() {
    assert_turns_are_told(&std::env::var("RIPPLECAST_TURNED").unwrap_or("0..21".into()));
}

/// What is left of new-fault-hides-in-uneven-load.
#[test]
#[should_panic(expected = "\"mis")]
fn ranks_that_turn_slow_just_before_a_deal_are_dated_and_priced() {
    assert_turns_are_told("22,1054");
}

/// Under the wave they pass its crest in turn, and under the drawn load they set the length of only some steps.
#[test]
fn ranks_that_set_the_length_of_only_some_steps_are_one_finding_with_its_first_step() {
    for (kind, pace) in [(0, 1.3), (0, 1.2), (3, 1.2)] {
        let load = moving_load(kind, 1, 64);
        let [sound, slowed] = [1., pace].map(|pace| {
            loaded([64, 120], 1, |rank, step| {
                load(rank, step) * if (8..24).contains(&rank) && step >= 60 { pace } else { 1. }
            })
        });
        let (found, lost_ns) =
            (slowed.run.diagnose().unwrap(), slowed.total_ns() - sound.total_ns());
        let mut slow = faults(&found);
        slow.retain(|fault| fault.0 != FindingKind::Slowdown);
        assert_eq!(slow, [(FindingKind::Slow, Vec::from_iter(8..24), [60, 119])], "{kind} {pace}");
        let named = found.findings.iter().find(|it| it.kind == FindingKind::Slow).unwrap();
        assert_near(named.gain_ns.0, lost_ns, lost_ns / 10);
    }
}

/// The job's own pace is 25% quicker in steps 200..279. In one twin all ranks turn slow as that spell begins, and in
/// the other only as it ends.
#[test]
fn twins_of_a_slowdown_that_begins_in_quick_steps_and_one_that_follows_are_both_in_range() {
    let job = |own: f64, fault: f64, first: u32| {
        loaded([4, 400], 20 * US, |_, step| {
            let pace = if (200..280).contains(&step) { own } else { 1. };
            let pace = if step / 16 % 6 == 2 && step < 200 { 0.75 } else { pace };
            pace * (1. + 0.03 * drawn([7, 0, step])) * if step >= first { fault } else { 1. }
        })
    };
    for (own, first) in [(0.75, 200), (1.05, 280)] {
        let [sound, slowed] = [1., 1.4].map(|fault| job(own, fault, first));
        let (found, lost_ns) =
            (slowed.run.diagnose().unwrap(), slowed.total_ns() - sound.total_ns());
        let late = found.findings.iter().filter(|it| it.last_step == Some(Step(399)));
        let [least, most] = late.max_by_key(|it| it.gain_ns).unwrap().gain_range_ns.unwrap();
        assert!((least.0..=most.0).contains(&lost_ns), "{lost_ns} for {own}: {found:?}");
    }
}

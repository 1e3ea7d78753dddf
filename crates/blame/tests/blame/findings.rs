//! A finding's words, flags and gain are of one set of cells, and the gain is one that a real change could bring.

use fastrand::Rng;
use itertools::{Itertools, iproduct};
use ripplecast_blame::answer::{Diagnosis, Finding, FindingKind, Interval};
use ripplecast_trace::{MemoryTrace, OffCpu, Op, Part, PartKind, RankId};

use crate::diagnosed::diagnosis;
use crate::job::Job;
use crate::support::{Built, MS, US, assert_near};

fn ranks_of(finding: &Finding) -> Vec<u32> {
    finding.ranks.iter().map(|rank| rank.0).collect()
}

fn faults(found: &Diagnosis) -> Vec<&Finding> {
    found.findings.iter().filter(|finding| finding.kind.is_fault()).collect()
}

/// Ranks do even work, pass a halo on, do the work of `load_ns`, and meet. With `is_shared` they all do the mean.
fn job([ranks, steps]: [u32; 2], load_ns: impl Fn(u32, u32) -> i64, is_shared: bool) -> Built {
    Built::new(&Job::run(ranks, steps, |job| {
        let rng = &mut Rng::with_seed(job.step.into());
        for rank in 0..ranks {
            job.rank(rank).region("transport").compute(MS + rng.i64(0..5 * US));
            job.rank(rank).region("halo");
        }
        job.shift();
        let loads_ns = (0..ranks).map(|rank| load_ns(rank, job.step)).collect_vec();
        let mean_ns = loads_ns.iter().sum::<i64>() / i64::from(ranks);
        for (rank, own_ns) in (0..).zip(loads_ns) {
            let ns = if is_shared { mean_ns } else { own_ns };
            if ns > 0 {
                job.rank(rank).region("force").compute(ns + rng.i64(0..=ns / 200));
            }
            job.rank(rank).region("sum");
        }
        job.allreduce();
    }))
}

/// The diagnosis of such a job, and what really sharing its load gains.
fn with_twin(size: [u32; 2], load_ns: impl Fn(u32, u32) -> i64) -> (Diagnosis, i64) {
    let [uneven, even] = [false, true].map(|is_shared| job(size, &load_ns, is_shared));
    (diagnosis(&uneven), uneven.total_ns() - even.total_ns())
}

#[test]
fn work_that_some_ranks_lack_is_priced_as_shared_and_never_as_deleted() {
    for seed in 0..60 {
        let rng = &mut Rng::with_seed(seed);
        let ranks = rng.u32(3..=12);
        let (busy, heavy_ns) = (rng.u32(1..ranks), rng.i64(2 * MS..20 * MS));
        // The others skip the region, or have next to nothing in it.
        let light_ns = heavy_ns / 400 * rng.i64(0..=1);
        let load_ns = |rank, _| if rank < busy { heavy_ns } else { light_ns };
        let (found, shared_ns) = with_twin([ranks, 60], load_ns);
        let about = format!("{seed}: {busy} of {ranks} gain {shared_ns} in {found:?}");
        let first = found.findings.first().expect(&about);
        assert_eq!(ranks_of(first), (0..busy).collect_vec(), "{about}");
        assert!(10 * (first.gain_ns.0 - shared_ns).abs() <= shared_ns, "{about}");
        assert!(faults(&found).is_empty() && found.unexplained_ns.0 < shared_ns / 20, "{about}");
    }
}

/// Slow cores give the rows of heavy ranks, and can be mended where work can only be shared.
#[test]
fn ranks_that_are_slower_or_have_more_work_get_both_gains() {
    for ([ranks, busy], times) in iproduct!([[4, 2], [4, 1], [8, 3], [8, 6]], [2, 10]) {
        let load_ns = |rank, _| if rank < busy { times * MS } else { MS };
        let (found, shared_ns) = with_twin([ranks, 60], load_ns);
        let mended_ns = found.total_ns.0 - job([ranks, 60], |_, _| MS, false).total_ns();
        let first = &found.findings[0];
        assert_eq!(ranks_of(first), (0..busy).collect_vec(), "{found:?}");
        // No core is so much slower than a few others.
        if 2 * busy > ranks && times == 10 {
            assert_near(first.gain_ns.0, shared_ns, shared_ns / 10);
            continue;
        }
        assert_near(first.gain_ns.0, mended_ns, mended_ns / 10);
        assert_near((first.gain_ns - first.kept_ns.unwrap()).0, shared_ns, shared_ns / 10);
        let [least, most] = first.gain_range_ns.unwrap();
        assert!(least.0 <= shared_ns && mended_ns <= most.0, "{shared_ns} {mended_ns} {first:?}");
    }
}

#[test]
fn so_do_such_ranks_in_a_job_without_steps() {
    let job = |loads_ms: [i64; 4]| {
        Built::new(&Job::run(4, 1, |job| {
            for _ in 0..200 {
                for (rank, ms) in (0..).zip(loads_ms) {
                    job.rank(rank).region("force").compute(ms * MS).region("sum");
                }
                job.allreduce();
            }
        }))
    };
    let found = diagnosis(&job([19, 19, 1, 1]));
    let (first, shared_ns) = (&found.findings[0], found.total_ns.0 - job([10; 4]).total_ns());
    assert_eq!(found.without_steps, [[0, 3]]);
    assert_near((first.gain_ns - first.kept_ns.unwrap()).0, shared_ns, shared_ns / 10);
}

/// A balance would come before the what-if's own mend, so the heavy ranks are only taken to the mean.
#[test]
fn light_ranks_are_found_where_no_balance_can_price_them() {
    let load_ns = |rank, _| if rank < 3 { 8 * MS } else { 20 * US };
    let built = job([4, 60], load_ns, false).under(&[("mend", "of=delays")]);
    let first = &built.run.diagnose().unwrap().findings[0];
    assert_eq!((first.kind, ranks_of(first)), (FindingKind::Imbalance, vec![0, 1, 2]));
    assert_near(first.gain_ns.0, 60 * 2 * MS, 12 * MS);
}

fn scattered_ns(rank: u32, step: u32) -> i64 {
    Rng::with_seed(u64::from(rank) << 32 | u64::from(step)).i64(7 * MS..17 * MS)
}

#[test]
fn scatter_behind_a_halo_is_priced_whole() {
    let (found, shared_ns) = with_twin([24, 60], scattered_ns);
    let first = &found.findings[0];
    assert_eq!((first.kind, first.region.as_deref()), (FindingKind::Imbalance, Some("force")));
    assert_near(first.gain_ns.0, shared_ns, shared_ns / 20);
}

#[test]
fn faults_do_not_hide_scatter_or_add_to_its_gain() {
    let shared_ns = with_twin([24, 60], scattered_ns).1;
    for stalls in [&[(5, 20)][..], &[(5, 20), (9, 41)]] {
        let stall_ns = |rank, step| 60 * MS * i64::from(stalls.contains(&(rank, step)));
        let found = diagnosis(&job([24, 60], |r, s| scattered_ns(r, s) + stall_ns(r, s), false));
        assert_eq!(faults(&found).len(), stalls.len(), "{found:?}");
        assert_eq!(found.findings[0].kind, FindingKind::Imbalance);
        assert_near(found.findings[0].gain_ns.0, shared_ns, shared_ns / 10);
        assert!(found.answer.contains("Balancing"), "{}", found.answer);
    }
}

#[test]
fn a_bottleneck_is_priced_as_shared_in_some_steps_too() {
    let built = job([4, 60], |rank, _| 8 * MS * i64::from(rank == 0), false);
    let found = built.run.diagnose_steps(Some(Interval { first: 20, last: 29 })).unwrap();
    assert_eq!(found.findings[0].kind, FindingKind::Bottleneck);
    assert_near(found.findings[0].gain_ns.0, 10 * 6 * MS, 3 * MS);
}

fn preempt(job: &mut Job, rank: u32, ns: i64) {
    let lost = Part { bytes: ns as u64, ..Part::new(PartKind::OffCpu(OffCpu::Preempted)) };
    let end = job.now(rank) + ns;
    job.rank(rank).call(Op::Other, &[], end).call(Op::OffCpu(OffCpu::Preempted), &[lost], end);
    job.rank(rank).call(Op::Resume, &[], end);
}

/// Steps of 100 us, in one of some hundreds of which a rank loses up to three steps' time, half the time off its core.
fn dense(seed: u64, [ranks, steps]: [u32; 2], stall: Option<(u32, u32)>) -> MemoryTrace {
    let rng = &mut Rng::with_seed(seed);
    Job::run(ranks, steps, |job| {
        for rank in 0..ranks {
            let noise_ns = rng.i64(60 * US..300 * US) * i64::from(rng.u32(..80 * ranks) == 0);
            let stall_ns = 2 * MS * i64::from(stall == Some((rank, job.step)));
            let is_away = rng.bool() && noise_ns > 0;
            let more_ns = rng.i64(0..US) + stall_ns + if is_away { 0 } else { noise_ns };
            job.rank(rank).region("work").compute(100 * US + more_ns).region("sum");
            if is_away {
                preempt(job, rank, noise_ns);
            }
        }
        job.allreduce();
    })
}

#[test]
fn lengthening_a_sound_run_adds_no_faults_and_one_line_has_its_small_delays() {
    for (seed, ranks, steps) in iproduct!(0..3, [2, 4, 16], [3_000, 9_000]) {
        let found = diagnosis(&Built::new(&dense(seed, [ranks, steps], None)));
        let about = format!(
            "{seed} {ranks} {steps}: {:#?}",
            found.findings.iter().map(|it| (&it.text, it.gain_ns)).collect_vec()
        );
        assert!(faults(&found).is_empty(), "{about}");
        let sums =
            found.findings.iter().filter(|it| it.kind == FindingKind::Imbalance).collect_vec();
        assert!(sums.len() == 1 && sums[0].ranks.is_empty(), "{about}");
        assert_near(sums[0].gain_ns.0, found.lost_ns.0, found.lost_ns.0 / 20);
    }
}

#[test]
fn a_stall_that_stands_out_from_such_noise_is_named_however_long_the_run() {
    for ranks in [2, 16] {
        let found = diagnosis(&Built::new(&dense(0, [ranks, 9_000], Some((1, 4_000)))));
        let [stall] = faults(&found)[..] else { panic!("{found:?}") };
        assert_eq!((&*stall.ranks, &*stall.steps), (&[RankId(1)][..], &[[4_000; 2]][..]));
        assert_near(stall.gain_ns.0, 2 * MS, 300 * US);
        assert_near(
            found
                .findings
                .iter()
                .filter(|it| it.kind != FindingKind::Communication)
                .map(|it| it.gain_ns.0)
                .sum(),
            found.lost_ns.0,
            MS,
        );
    }
}

/// The faults of a job whose ranks lose some milliseconds in each of its two regions.
fn faults_under(ranks: u32, lost_ms: impl Fn(u32, u32) -> [i64; 2]) -> Vec<Vec<u32>> {
    let found = diagnosis(&Built::new(&Job::run(ranks, 400, |job| {
        for rank in 0..ranks {
            for (region, ms) in ["solve", "output"].into_iter().zip(lost_ms(rank, job.step)) {
                job.rank(rank).region(region).compute((5 + ms) * MS).region("sum");
            }
        }
        job.allreduce();
    })));
    faults(&found).into_iter().map(ranks_of).sorted().collect()
}

#[test]
fn faults_that_differ_in_rhythm_region_time_or_size_are_not_each_others_noise() {
    let by_chance = |rank, step| i64::from(scattered_ns(rank, step) % 16 == 0);
    let in_rhythm = |rank, step| [30 * i64::from(step % 20 == 3 + 8 * rank), 0];
    let in_regions =
        |rank, step| [0, 1].map(|it| 30 * by_chance(rank, step) * i64::from(it == rank));
    let in_turn = |rank, step| [30 * by_chance(rank, step) * i64::from(step / 200 == rank), 0];
    let of_sizes = |rank, step| [[10, 200][rank as usize] * by_chance(rank, step), 0];
    let each: [&dyn Fn(u32, u32) -> [i64; 2]; 4] = [&in_rhythm, &in_regions, &in_turn, &of_sizes];
    for (case, lost_ms) in each.into_iter().enumerate() {
        assert_eq!(faults_under(2, lost_ms), [[0], [1]], "{case}");
    }
    let three = |rank, step| if rank < 3 { in_rhythm(rank, step) } else { [0; 2] };
    assert_eq!(faults_under(4, three), [[0], [1], [2]]);
    assert!(faults_under(2, |rank, step| [30 * by_chance(rank, step), 0]).is_empty());
}

#[test]
fn only_the_rank_that_was_preempted_is_said_to_have_been() {
    let found = diagnosis(&Built::new(&Job::run(8, 40, |job| {
        job.work("work", &[(0, 20, 50 * MS)]);
        if job.step == 20 {
            preempt(job, 1, 60 * MS);
        }
        job.allreduce();
    })));
    let first = &found.findings[0];
    assert_eq!(ranks_of(first), [0, 1]);
    assert!(first.text.starts_with("rank 1 was preempted"), "{}", first.text);
    assert_near(first.gain_ns.0, 60 * MS, MS);
}

/// The rows do not say whether the spell from step 300 on is a fault or one more of the job's own, nor how much of
/// one that lies on top of another is a fault.
#[test]
fn each_spell_has_its_own_gain() {
    let own = [20..50, 90..115, 160..200, 230..255, 360..385];
    for (fault, steps, lost_ms) in [(300..340, [300, 339], 120), (230..255, [230, 254], 175)] {
        let load_ns = |_, step| {
            let is_slow = own.iter().any(|spell| spell.contains(&step));
            (9 + 4 * i64::from(is_slow) + 3 * i64::from(fault.contains(&step))) * MS
        };
        let found = diagnosis(&job([4, 400], load_ns, false));
        let spells = found.findings.iter().flat_map(|it| &it.spells);
        let spells = spells.map(|it| ([it.first_step.0, it.last_step.0], it.gain_ns));
        let whole = found
            .findings
            .iter()
            .filter(|it| it.steps.len() == 1)
            .map(|it| (it.steps[0], it.gain_ns));
        let all = spells.chain(whole).collect_vec();
        assert!(own.iter().all(|spell| all.iter().any(|it| it.0 == [spell.start, spell.end - 1])));
        assert_near(all.iter().find(|it| it.0 == steps).unwrap().1.0, lost_ms * MS, 3 * MS);
    }
}

#[test]
fn a_cost_that_dwarfs_all_lost_time_comes_first() {
    for (call_ns, is_first) in [(16 * MS, true), (MS, false)] {
        let work = |rank, _| ("work", if rank == 3 { 10_400 * US } else { 10 * MS });
        let trace = crate::sizes::job([8, 4, 40], work, |_, _| call_ns);
        let answer = Built::new(&trace).run.diagnose().unwrap().answer;
        assert_eq!(answer.starts_with("Communication takes"), is_first, "{answer}");
        assert!(answer.contains("ank 3 computed 4% longer"), "{answer}");
    }
}

//! Faults of random shapes in plain jobs get their steps and their prices.

use itertools::Itertools;
use ripplecast_blame::answer::{Diagnosis, FindingKind};
use ripplecast_judge::{Course, Telling};
use ripplecast_trace::{RankId, TraceBuilder};

use crate::books::scatter_ns;
use crate::judged::for_each_seed;
use crate::sizes::{faults, job};
use crate::support::{Built, MS, US};

/// Expected failures. Each has a short spell of 20% or 30% under a scatter of 6% or more, which is missed or misdated.
const TOO_FAINT: [u64; 4] = [38, 94, 118, 130];

/// `RIPPLECAST_COURSES=0..999` scores those seeds instead.
#[test]
fn faults_of_any_shape_are_dated_and_priced_once() {
    let unexpected = parking_lot::Mutex::new(Vec::new());
    for_each_seed(
        &std::env::var("RIPPLECAST_COURSES").unwrap_or("0..199,9000460".into()),
        |seed| {
            let course = Course::draw(seed);
            let found = Built::new(&course.table().import().unwrap()).run.diagnose().unwrap();
            let (telling, text) = course.report(&serde_json::to_value(found).unwrap());
            println!("{text}");
            let is_expected = match TOO_FAINT.contains(&seed) {
                true => matches!(telling, Telling::Missed | Telling::Misdated),
                false => telling == Telling::Right,
            };
            unexpected.lock().extend((!is_expected).then_some((seed, telling)));
        },
    );
    assert_eq!(unexpected.into_inner(), []);
}

/// The stall is as long as the node's excess would be in its sound steps, so that its mean pace is alike in both.
#[test]
fn one_stall_does_not_make_uneven_load_of_a_slow_node() {
    let work = |rank, step| {
        let extra_ms = i64::from(step >= 23) * 5 + i64::from(step == 56) * 115;
        let ns = 10 * MS + scatter_ns([5, rank, step], 80 * US);
        ("physics", ns + i64::from((8..12).contains(&rank)) * extra_ms * MS)
    };
    let found = Built::new(&job([32, 4, 60], work, |_, _| 5 * US)).run.diagnose().unwrap();
    let of_node = |kind, steps| (kind, Vec::from_iter(8..12), steps);
    assert_eq!(
        faults(&found),
        [of_node(FindingKind::Slow, [23, 59]), of_node(FindingKind::Stall, [56, 56])]
    );
}

/// All ranks meet after each region of a step. `work_ns` takes a rank, a step and a region's place.
fn in_regions([ranks, steps, regions]: [u32; 3], work_ns: impl Fn([u32; 3]) -> i64) -> Diagnosis {
    let mut trace = TraceBuilder::new(ranks).ranks_per_node(4);
    for (step, at) in (0..steps).cartesian_product(0..regions) {
        let region = ["momentum", "pressure", "advection", "mixing", "diagnostics"][at as usize];
        let enter = |rank| {
            trace.rank(rank).step(step).region(region).compute(work_ns([rank, step, at])).now_ns()
        };
        let last_ns = (0..ranks).map(enter).max().unwrap();
        (0..ranks).for_each(|rank| _ = trace.rank(rank).allreduce(last_ns + 5 * US));
    }
    Built::new(&trace.finish()).run.diagnose().unwrap()
}

/// Whether the faults of a job's last rank add up to what it takes longer than a sound one, to within a tenth.
fn is_priced(last: u32, found: &Diagnosis, sound: &Diagnosis) -> bool {
    let cost_ns = (found.total_ns - sound.total_ns).0;
    let faults = found
        .findings
        .iter()
        .filter(|own| own.kind.is_fault() && own.ranks.contains(&RankId(last)));
    let gain_ns = faults.map(|own| own.gain_ns.0).sum::<i64>();
    println!(
        "{gain_ns} for {cost_ns}: {:?}",
        found.findings.iter().map(|own| &own.text).collect_vec()
    );
    10 * (gain_ns - cost_ns).abs() <= cost_ns
}

/// Time that is taken off a sound region gains nothing, since the others then set the pace.
#[test]
fn a_spell_under_an_uneven_load_is_mended_in_the_regions_that_have_it() {
    let job = |[seed, slow_regions, more_ms]: [u32; 3]| {
        in_regions([16, 60, 5], |cell @ [rank, step, at]| {
            let is_slow = rank >= 12 && (20..55).contains(&step) && at < slow_regions;
            let ns = 10 * MS + scatter_ns([seed, rank, 99], MS) + scatter_ns(cell, 80 * US);
            ns + i64::from(is_slow) * ns * i64::from(more_ms) / 10
        })
    };
    let cases = itertools::iproduct!(0..3, [1, 2, 5], [5, 10]).map(<[u32; 3]>::from);
    let wrong = cases.filter(|&case| !is_priced(15, &job(case), &job([case[0], 0, 0])));
    assert_eq!(wrong.collect_vec(), [[0; 3]; 0]);
}

/// The scatter is skewed, so that many ranks stand out now and then.
#[test]
fn a_fault_that_spares_a_few_steps_has_one_price() {
    let job = |[seed, slow_steps]: [u32; 2]| {
        in_regions([6, 80, 2], |[rank, step, at]| {
            let drawn = (scatter_ns([2 * seed + at, rank, step], 500) + 501) as f64 / 1_001.;
            let by = if rank == 5 && at == 0 && step < slow_steps { 3. } else { 1. };
            (by * (5 * MS) as f64 * (1. - 0.05 * drawn.ln())) as i64
        })
    };
    let cases = itertools::iproduct!(0..4, [70, 73, 75, 76, 77, 78, 79]).map(<[u32; 2]>::from);
    let wrong = cases.filter(|&case| !is_priced(5, &job(case), &job([case[0], 0])));
    assert_eq!(wrong.collect_vec(), [[0; 2]; 0]);
}

/// Each rank's load drifts at a rate of its own, and the rates spread evenly. Only a few ranks then get entries.
#[test]
fn ranks_that_only_drift_furthest_have_no_spell() {
    let cases = itertools::iproduct!(0..20, [(300, 30), (400, 300), (600, 700)]);
    let wrong = cases.filter(|&(seed, (most_us, scatter_us))| {
        let found = in_regions([24, 60, 1], |[rank, step, _]| {
            let drift_ns = scatter_ns([seed, rank, 99], most_us * US) * i64::from(step) / 60;
            10 * MS + drift_ns + scatter_ns([seed, rank, step], scatter_us * US)
        });
        let mut faults = found.findings.iter().filter(|own| own.kind.is_fault());
        faults.any(|own| own.scenario.iter().any(|clause| clause.contains("by=")))
    });
    assert_eq!(wrong.collect_vec(), []);
}

fn is_slow(found: &Diagnosis, ranks: &[u32]) -> bool {
    faults(found).iter().any(|own| own.0 == FindingKind::Slow && own.1 == ranks)
}

/// The loads are steady and far apart, and their scatter is skewed. So the table has the fault on only some of its ranks.
#[test]
fn a_slight_turn_of_a_node_is_not_divided_among_two_findings() {
    for (seed, by) in [(0, 1.2), (37, 1.12), (44, 1.12), (55, 1.2), (93, 1.12)] {
        let found = in_regions([16, 100, 1], |[rank, step, _]| {
            let drawn = (scatter_ns([seed, rank, step], 500) + 501) as f64 / 1_001.;
            let ns = 10 * MS + scatter_ns([seed, rank, 999], 2 * MS);
            let by = if rank >= 12 && step >= 58 { by } else { 1. };
            (by * ns as f64 * (1. - 0.04 * drawn.ln())) as i64
        });
        assert!(is_slow(&found, &[12, 13, 14, 15]), "{seed}: {found:?}");
    }
}

#[test]
fn loads_that_differ_and_do_not_move_hide_no_slight_spell() {
    for (seed, most_us) in [(24, 400), (43, 600)] {
        let found = in_regions([16, 60, 1], |[rank, step, _]| {
            let own_ns = match rank {
                15 => i64::from(step >= 28) * 800 * US,
                _ => scatter_ns([seed, rank, 99], most_us * US),
            };
            10 * MS + own_ns + scatter_ns([seed, rank, step], 900 * US)
        });
        assert!(is_slow(&found, &[15]), "{seed}: {found:?}");
    }
}

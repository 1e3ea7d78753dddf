//! `diagnose` on faults that overlap. Every cost here is that of executing the program, and no replay.

use ripplecast_judge::{Fault, Mark, Mixed};
use serde_json::{Value, json};

use crate::judged::{diagnosed, for_each_seed};
use crate::support::assert_near;

fn ns(object: &Value, field: &str) -> i64 {
    object[field].as_i64().unwrap()
}

/// A drift in a solver, a slower network whose losses add up along a tree, a slow rank beside a node that
/// turns slow, waits in collectives that no edge shows, and three slow ranks of four.
#[test]
fn faults_beside_others_are_found_priced_and_counted() {
    for_each_seed("50000757,50001419,50001891,50002295,50002840", |seed| {
        let (_, marks, false_claims) = diagnosed(&Mixed::draw(seed));
        assert!(marks.iter().all(|it| !it.mark.is_miss()), "seed {seed}: {marks:?}");
        assert!(false_claims.is_empty(), "seed {seed}: {false_claims:?}");
    });
}

#[test]
fn three_slow_ranks_of_four_are_named_at_their_cost() {
    let job = Mixed::draw(50002840);
    let first = &diagnosed(&job).0["findings"][0];
    let cost_ns = job.execution.total_ns() - job.with_faults([]).total_ns();
    assert_eq!(first["ranks"], json!([0, 2, 3]));
    assert_near(ns(first, "gain_ns"), cost_ns, cost_ns / 10);
}

/// One fault slows ranks 10, 15 and 16, and another 3, 16 and 17. All that the first costs is rank 16's part.
#[test]
fn slower_ranks_that_are_in_no_finding_cost_nothing_even_with_the_others_mended() {
    let job = Mixed::draw(50002466);
    let slow = |ranks: &[u32], percent| Fault::Slow { ranks: ranks.to_vec(), percent };
    let (named, unnamed) = ([slow(&[16], 10), slow(&[3, 16, 17], 25)], slow(&[10, 15], 10));
    let (total_ns, clean_ns) = (job.execution.total_ns(), job.with_faults([]).total_ns());
    assert!(
        job.with_faults(named.iter().chain([&unnamed])).table.csv() == job.execution.table.csv()
    );
    assert_near(job.with_faults(&named).total_ns(), total_ns, total_ns / 1_000);
    assert_near(job.with_faults([&unnamed]).total_ns(), clean_ns, total_ns / 1_000);

    let (diagnosis, _, false_claims) = diagnosed(&job);
    assert!(false_claims.is_empty(), "{false_claims:?}");
    assert_eq!(diagnosis["findings"][0]["ranks"], json!([3, 16, 17]));
    assert_near(ns(&diagnosis["findings"][0], "gain_ns"), total_ns - clean_ns, total_ns / 1_000);
}

/// All three peers have faults, and in 27 steps two of them at once. In the twin, those two have twice the
/// work in those steps, and the faults are only the rest.
#[test]
fn faults_on_most_peers_and_their_twin_of_more_work_are_measured_from_the_median() {
    let job = Mixed::draw(50002527);
    let [Fault::Stall { visits: of_one, .. }, Fault::Stall { visits: of_three, .. }, _] =
        &job.faults[..]
    else {
        panic!("{job}")
    };
    let (mut work, mut faults) = (Vec::new(), Vec::new());
    for step in 0..63 {
        let twice = Fault::Pace {
            ranks: vec![2],
            region: None,
            steps: step..step + 1,
            percent: 100,
            rising: false,
        };
        let is_shared = of_one.contains(&step) || of_three.contains(&step);
        if is_shared { &mut work } else { &mut faults }.push(twice);
    }
    for fault in &job.faults[..2] {
        let Fault::Stall { ranks, region, visits, extra_ns } = fault else { unreachable!() };
        for &step in visits {
            let stall = |extra_ns| Fault::Stall {
                ranks: ranks.clone(),
                region,
                visits: vec![step],
                extra_ns,
            };
            // A step's work is 6.93 ms. Where both stall, the median is rank 3.
            let work_ns = if of_one.contains(&step) && of_three.contains(&step) {
                8_049_749
            } else {
                6_930_000
            };
            work.push(stall(work_ns));
            faults.push(stall(extra_ns - work_ns));
        }
    }
    assert!(job.with_faults(work.iter().chain(&faults)).table.csv() == job.execution.table.csv());

    let (diagnosis, marks, false_claims) = diagnosed(&job);
    assert!(false_claims.is_empty(), "{false_claims:?}");
    assert!(marks.iter().all(|it| !it.mark.is_miss() || it.mark == Mark::Understated), "{marks:?}");
    let total_ns = job.execution.total_ns();
    assert_near(
        ns(&diagnosis, "lost_ns"),
        total_ns - job.with_faults(&work).total_ns(),
        total_ns / 200,
    );
    assert!(diagnosis["answer"].as_str().unwrap().contains("against the median rank"));
    // Each planted fault is still named, at what it costs beside the other two.
    let findings = diagnosis["findings"].as_array().unwrap();
    for fault in &job.faults {
        let cost_ns =
            total_ns - job.with_faults(job.faults.iter().filter(|it| *it != fault)).total_ns();
        let finding = findings.iter().find(|it| it["ranks"] == json!(fault.culprits())).unwrap();
        assert_near(ns(finding, "gain_ns"), cost_ns, cost_ns / 20);
    }
}

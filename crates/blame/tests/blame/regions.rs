//! `diagnose` on a stall that lies in more regions than its mend may have clauses.

use crate::diagnosed::diagnosis;
use crate::job::Job;
use crate::support::{Built, MS, US, assert_near};

/// The gain of the one finding, where rank 3 is longer by `extra_ns` in each region of step 12.
/// A long region that is never late comes after them.
fn gain_ns(regions: i64, usual_ns: fn(i64) -> i64, extra_ns: fn(i64) -> i64) -> i64 {
    let trace = Job::run(8, 30, |job| {
        for rank in 0..8 {
            let is_late = (rank, job.step) == (3, 12);
            for at in 0..regions {
                let ns = usual_ns(at) + if is_late { extra_ns(at) } else { 0 };
                job.rank(rank).region(&format!("{}f<{at}, int>", "space::".repeat(20))).compute(ns);
            }
        }
        job.work("solve", &[]);
        job.allreduce();
    });
    let found = diagnosis(&Built::new(&trace));
    assert_eq!(found.findings.len(), 1);
    assert!(found.findings[0].scenario.iter().all(|word| word.len() < 128 << 10));
    found.findings[0].gain_ns.0
}

#[test]
fn a_stall_that_is_even_over_many_regions_gains_all_that_it_cost() {
    assert_near(gain_ns(200, |_| 50 * US, |_| 1_500 * US), 300 * MS, MS);
}

#[test]
fn a_stall_over_many_unlike_regions_gains_about_what_it_cost() {
    let extra_ns = |at| (1_500 + 37 * (at % 97)) * US;
    let cost_ns: i64 = (0..300).map(extra_ns).sum();
    assert_near(gain_ns(300, |at| (5 + 3 * (at % 41)) * US, extra_ns), cost_ns, cost_ns / 50);
}

#[test]
fn the_flags_for_a_stall_over_a_thousand_long_paths_fit_a_command_line() {
    assert_near(gain_ns(1000, |_| 10 * US, |_| 300 * US), 300 * MS, MS);
}

#[test]
fn the_usual_times_of_rare_regions_do_not_grow_as_regions_times_steps() {
    let trace = Job::run(4, 300, |job| {
        job.work(&format!("turn_{}", job.step % 100), &[]);
        job.allreduce();
    });
    let built = Built::new(&trace);
    let table = built.run.losses().unwrap();
    let times = table.usual_compute(&built.graph.plan).map(|(_, steps)| steps.len());
    assert!((300..=900).contains(&times.sum::<usize>()));
}

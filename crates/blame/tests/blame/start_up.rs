//! Work before the first step, which is named after whichever call a rank makes next.

use ripplecast_trace::{RankId, Step};

use crate::diagnosed::diagnosis;
use crate::job::Job;
use crate::support::{Built, MS, US, assert_near};

/// Each rank sets up for as long as `set_up_ms` says. Then pairs swap a message, and the odd rank sends first.
fn swapping(set_up_ms: impl Fn(u32) -> i64) -> Built {
    Built::new(&Job::run(8, 20, |job| {
        if job.step == 0 {
            for (odd, even) in (0..8).step_by(2).map(|even| (even + 1, even)) {
                job.rank(odd).step(Step::NONE.0).region("give").compute(set_up_ms(odd) * MS);
                job.rank(even).step(Step::NONE.0).region("take").compute(set_up_ms(even) * MS);
                job.message(odd, even);
                job.rank(odd).region("take").compute(US);
                job.rank(even).region("give").compute(US);
                job.message(even, odd);
            }
            job.allreduce();
            (0..8).for_each(|rank| _ = job.rank(rank).step(0));
        }
        job.work("work", &[]);
        job.allreduce();
    }))
}

#[test]
fn an_equal_set_up_in_unlike_regions_is_no_stall() {
    let found = diagnosis(&swapping(|_| 1000));
    assert!(found.findings.is_empty() && found.lost_ns.0 == 0, "{found:?}");
}

#[test]
fn a_longer_set_up_among_those_is_named_alone_and_priced() {
    let found = diagnosis(&swapping(|rank| if rank == 2 { 1700 } else { 1000 }));
    let [stall] = &found.findings[..] else { panic!("{found:?}") };
    assert_eq!(stall.ranks, [RankId(2)]);
    assert_near(stall.gain_ns.0, 700 * MS, 5 * MS);
    assert_near(stall.evidence[0].excess_ns.0, 700 * MS, 5 * MS);
}

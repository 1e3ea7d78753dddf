//! A rank that does no work causes no waiting, however many waits it passes on.

use crate::job::Job;
use crate::support::{Built, MS, US};

const OCEAN: u32 = 3;

/// The shares of all waiting that began on the coupler, and on the `slow` ranks. Those compute for
/// 100 ms a step, and send it `fields` each, all at their end or `spread` over that time.
fn shares(slow: u32, fields: u32, spread: bool, steps: u32) -> [f64; 2] {
    let ranks = 1 + OCEAN + slow;
    let trace = Job::run(ranks, steps, |job| {
        for rank in 1..=OCEAN {
            job.rank(rank).compute(MS);
            job.message(rank, 0);
        }
        let messages = i64::from(slow * fields);
        for (turn, rank) in (0..).zip(1 + OCEAN..ranks) {
            let each_ns = if spread { 100 * MS / messages } else { 100 * US };
            let first_ns = if spread { MS } else { 100 * MS };
            job.rank(rank).compute(first_ns + turn * i64::from(fields) * each_ns);
            for _ in 0..fields {
                job.rank(rank).compute(each_ns);
                job.message(rank, 0);
            }
        }
        job.rank(0).compute(10 * US);
        (1..ranks).for_each(|rank| job.message(0, rank));
    });
    let waits = crate::several::waits(&Built::new(&trace), None);
    let caused = |wanted: &dyn Fn(u32) -> bool| -> f64 {
        let own = waits.ranks.iter().filter(|own| wanted(own.rank.0));
        own.map(|own| own.waiting.caused_ns.0 as f64).sum()
    };
    [caused(&|rank| rank == 0), caused(&|rank| rank > OCEAN)].map(|ns| ns / caused(&|_| true))
}

#[test]
fn a_coupler_passes_on_all_its_waits() {
    // The last is long enough for the log of waits to be thinned in the middle of a step.
    let jobs = [(1, 8, 10), (1, 60, 10), (1, 1000, 10), (100, 1, 10), (40, 7, 10), (1, 400_000, 5)];
    for ((slow, fields, steps), spread) in itertools::iproduct!(jobs, [false, true]) {
        if fields > 1000 && spread {
            continue;
        }
        let [coupler, slow_ranks] = shares(slow, fields, spread, steps);
        assert!(
            coupler < 0.08 && slow_ranks > 0.9,
            "{slow} {fields} {spread}: {coupler} {slow_ranks}"
        );
    }
}

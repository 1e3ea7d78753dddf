//! Whole runs by seed, in virtual time. `RIPPLECAST_TEST_SEEDS` sets how many seeds each test takes.

mod copies;
mod moves;
mod world;

use std::time::Duration;

use fastrand::Rng;

use crate::world::{Fault, Job, World};

fn seeds(usual: u64) -> std::ops::Range<u64> {
    0..std::env::var("RIPPLECAST_TEST_SEEDS").map_or(usual, |seeds| seeds.parse().unwrap())
}

/// From 3 to 1,000, with as many below 20 as above.
fn servers(seed: u64, rng: &mut Rng) -> usize {
    match seed % 50 {
        0 => 1000,
        1 => 3,
        _ => (3. * (1000f64 / 3.).powf(rng.f64().powf(1.6))) as usize,
    }
}

/// The time lost is that beyond a run that never had the server, since its cores are gone too.
#[test]
fn one_fault_costs_a_run_at_most_two_seconds() {
    let mut worst = Duration::ZERO;
    for seed in seeds(400) {
        let rng = &mut Rng::with_seed(seed);
        let servers = servers(seed, rng);
        let job = Job::draw(rng, servers);
        let fault = Fault::draw(rng, servers);
        let calm = World::new(&job, servers, Some(fault.victim())).run(seed);
        assert_eq!((calm.failures, calm.pings_after_the_end), (0, 0), "seed {seed}");
        let onset = calm.took.mul_f64(rng.f64());
        let hit = World::new(&job, servers, None).with(onset, None, fault).run(seed);
        let lost = hit.took.saturating_sub(calm.took);
        assert!(lost <= Duration::from_secs(2), "seed {seed}: {lost:?} to {fault:?} of {servers}");
        worst = worst.max(lost);
    }
    println!("at most {worst:?} was lost");
}

#[test]
fn second_holders_take_over_and_hardly_any_tiles_cross_the_network() {
    for seed in seeds(200) {
        let rng = &mut Rng::with_seed(seed);
        let servers = servers(seed, rng).min(24);
        let job = Job::draw(rng, servers).on_single_servers_with_copies();
        let fault = Fault::draw(rng, servers);
        let calm = World::new(&job, servers, Some(fault.victim())).run(seed);
        let onset = calm.took.mul_f64(rng.f64());
        let hit = World::new(&job, servers, None).with(onset, None, fault).run(seed);
        let lost = hit.took.saturating_sub(calm.took);
        assert!(lost <= Duration::from_secs(2), "seed {seed}: {lost:?} to {fault:?} of {servers}");
        let whole = World::new(&job, servers, None).run(seed);
        assert!(
            !job.has_copies || whole.fetched_events * 20 <= job.events(),
            "seed {seed}: {whole:?}"
        );
    }
}

#[test]
fn every_window_is_done_once_whatever_fails() {
    let mut failures = 0;
    for seed in seeds(300) {
        let rng = &mut Rng::with_seed(seed);
        let servers = servers(seed, rng);
        let job = Job::draw(rng, servers).partly_done(rng);
        let mut world = World::new(&job, servers, None);
        for _ in 0..rng.usize(1..=servers.min(40)) {
            let [onset, length] = [3000, 20_000].map(|most| Duration::from_millis(rng.u64(..most)));
            world = world.with(onset, Some(length), Fault::draw(rng, servers));
        }
        failures += world.run(seed).failures;
    }
    assert!(failures > 0);
}

/// Load makes every link and disk look bad, and no server is better than another.
#[test]
fn a_cluster_that_is_only_busy_does_little_work_twice() {
    for seed in seeds(100) {
        let rng = &mut Rng::with_seed(seed);
        let servers = servers(seed, rng).min(100);
        let job = Job::draw(rng, servers);
        let lag = Duration::from_millis(rng.u64(50..1500));
        let outcome = World::new(&job, servers, None).crowded(lag).run(seed);
        let (failures, slots) = (outcome.failures, outcome.slots);
        assert!(failures <= 3 * slots + 6, "seed {seed}: {failures} failures in {slots} slots");
        assert!(outcome.started_events <= 5 * job.events() / 2, "seed {seed}: {outcome:?}");
    }
}

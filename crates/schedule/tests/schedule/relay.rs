//! Relays by seed, in virtual time, with no engine to stand in for a sweep.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use fastrand::Rng;
use ripplecast_schedule::{Relay, RelayAction, Slab, Sweep};
use ripplecast_trace::ServerId;

const TICK: Duration = Duration::from_millis(2);
const UNPACK: Duration = Duration::from_millis(300);
const SWEEP: Duration = Duration::from_millis(30);
const SAVE: Duration = Duration::from_millis(20);
/// From a server's last word until the leader does without it.
const SILENCE: Duration = Duration::from_millis(700);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    /// It stops, and answers no ping.
    Lost,
    /// It stops, but answers pings.
    Stuck,
    QuarterSpeed,
}

struct Job {
    servers: u32,
    slots: usize,
    segments: u32,
    slabs: u32,
}

/// How long the relay takes, with a fault of a server from some time on.
fn run(job: &Job, fault: Option<(Fault, ServerId, Duration)>) -> Duration {
    let (began, all) = (Instant::now(), job.segments * job.slabs);
    let slab = |at: u32| {
        let (first, holder) = (at + at / job.slabs, at * job.servers / all);
        let holders = [holder, (holder + job.servers / 2) % job.servers]
            .map(|id| ServerId(id.into()))
            .to_vec();
        Slab { windows: first..first + 1, events: 50_000_000, holders }
    };
    let mut relay = Relay::new(began, (0..all).map(slab).collect());
    let mut slots =
        BTreeMap::from_iter((0..job.servers).map(|id| (ServerId(id.into()), job.slots)));
    relay.handle_servers(slots.clone());
    let mut saved = BTreeSet::from_iter((0..job.segments).map(|at| at * (job.slabs + 1)));
    let (mut sweeps, mut held) = (BTreeMap::<u32, (Sweep, Duration)>::new(), BTreeSet::new());
    let mut now = began;
    while saved.len() < (all + job.segments) as usize {
        let fault = fault.filter(|&(.., since)| now - began >= since);
        if let Some((Fault::Lost, server, since)) = fault
            && now - began >= since + SILENCE
            && slots.remove(&server).is_some()
        {
            relay.handle_servers(slots.clone());
        }
        while let Some(action) = relay.poll_action(now) {
            match action {
                RelayAction::Cancel(id) => _ = sweeps.remove(&id),
                RelayAction::Start(sweep) => {
                    let own = sweeps.values().filter(|(other, _)| other.server == sweep.server);
                    assert!(own.count() < slots[&sweep.server], "a server has too many slabs");
                    sweeps.insert(sweep.id, (sweep, Duration::ZERO));
                }
            }
        }
        now += TICK;
        let progress = |server: ServerId| match fault.filter(|own| own.1 == server) {
            Some((Fault::QuarterSpeed, ..)) => TICK / 4,
            Some(_) => Duration::ZERO,
            None => TICK,
        };
        sweeps.retain(|&id, (Sweep { windows, server, after, .. }, done)| {
            let hands_on = |&from: &ServerId| {
                held.contains(&(from, windows.start)) && !progress(from).is_zero()
            };
            let has_start = saved.contains(&windows.start) || after.iter().any(hands_on);
            if *done != UNPACK || has_start {
                *done = (*done + progress(*server)).min(if *done < UNPACK {
                    UNPACK
                } else {
                    Duration::MAX
                });
            }
            held.extend((*done >= UNPACK + SWEEP).then_some((*server, windows.end)));
            let is_done = *done >= UNPACK + SWEEP + SAVE;
            if is_done {
                saved.insert(windows.end);
                relay.handle_success(id, *done);
                relay.handle_start(now, windows.end);
            }
            !is_done
        });
        assert!(now - began < Duration::from_secs(600), "the relay is stuck");
    }
    now - began
}

#[test]
fn enough_servers_sweep_one_after_the_other_with_no_pause() {
    let took = run(&Job { servers: 30, slots: 1, segments: 1, slabs: 200 }, None);
    assert!(took <= UNPACK + 200 * SWEEP + SAVE + TICK, "{took:?}");
}

/// The time lost is that beyond a relay that never had the server, since its cores are gone too.
#[test]
fn one_fault_costs_a_relay_at_most_two_seconds() {
    for seed in crate::seeds(60) {
        let rng = &mut Rng::with_seed(seed);
        let (servers, segments) = (rng.u32(2..40), [1, 1, 7][rng.usize(..3)]);
        let job =
            Job { servers, slots: rng.usize(1..4), segments, slabs: rng.u32(2..90) / segments + 1 };
        let usual = run(&Job { servers: servers - 1, ..job }, None);
        let kind = [Fault::Lost, Fault::Stuck, Fault::QuarterSpeed][seed as usize % 3];
        let fault = (kind, ServerId(rng.u32(..servers).into()), usual.mul_f64(rng.f64()));
        let took = run(&job, Some(fault));
        assert!(
            took <= usual + Duration::from_secs(2),
            "seed {seed}: {took:?} for {usual:?}, {fault:?}"
        );
    }
}

#[test]
fn a_slab_that_fails_goes_to_another_server_and_in_the_end_to_the_engine() {
    let (now, servers) = (Instant::now(), [0, 1, 2, 3, 4, 5].map(ServerId));
    let slab = Slab { windows: 0..9, events: 1, holders: servers[..2].to_vec() };
    let mut relay = Relay::new(now, vec![slab]);
    relay.handle_servers(servers.map(|server| (server, 1)).into());
    let mut tried = Vec::new();
    while let Some(RelayAction::Start(Sweep { id, server, .. })) = relay.poll_action(now) {
        tried.push(server.0);
        relay.handle_failure(id, true);
    }
    assert_eq!(tried, [0, 1, 5]);
}

//! The network is slower only where flights are measured to be.

use ripplecast_blame::flights::{Flights, Slower};
use ripplecast_formats::Clocks;
use ripplecast_graph::build_in_memory;
use ripplecast_judge::{Case, Disguise, Fault, Mixed, Table};
use ripplecast_sim::{MemoryGraph, Scenario};

use crate::job::Job;
use crate::judged::for_each_seed;
use crate::support::{Built, assert_near};

fn is_network(fault: &Fault) -> bool {
    matches!(fault, Fault::Network { .. })
}

fn built(table: &Table) -> Built {
    let clocks = if table.has_wrong_clocks { Clocks::Differ } else { Clocks::Agree };
    let graph = build_in_memory(&table.import_with(Some(clocks)).unwrap()).unwrap();
    Built::of(MemoryGraph::encoded(graph.plan, graph.tiles), &Scenario::default())
}

fn worst_ns(flights: &Flights) -> i64 {
    flights.worst().map_or(0, |(_, ns)| ns)
}

/// What the job's slower networks really cost it.
fn network_ns(job: &Mixed) -> i64 {
    let others = job.faults.iter().filter(|fault| !is_network(fault));
    job.execution.total_ns() - job.with_faults(others).total_ns()
}

fn with_drifting_clocks(seed: u64, table: &Table) -> Built {
    let mut table = table.clone();
    Disguise::ClockDrift.apply(seed, &mut table, &mut Case::simulated(1).truth(true));
    built(&table)
}

/// Among them are farms, trees, overlapped halos and polling loops that back off.
#[test]
fn other_compute_makes_no_flight_slower() {
    for_each_seed(
        "132000000..132000008,132000065,132000083,132000130,132000204,132000221",
        |seed| {
            let job = Mixed::draw(seed);
            let others = job.with_faults(job.faults.iter().filter(|fault| !is_network(fault)));
            for built in [built(&others.table), with_drifting_clocks(seed, &others.table)] {
                let lost_ns = worst_ns(&built.run.flights().unwrap());
                assert!(500 * lost_ns < built.total_ns(), "seed {seed} loses {lost_ns} ns");
            }
        },
    );
}

#[test]
fn a_costly_network_shows_in_the_flights() {
    for_each_seed("132000035,132000070,132000118,132000179,132000191,132000223", |seed| {
        let job = Mixed::draw(seed);
        let (table, cost_ns) = (&job.execution.table, network_ns(&job));
        for built in [built(table), with_drifting_clocks(seed, table)] {
            let lost_ns = worst_ns(&built.run.flights().unwrap());
            assert_near(lost_ns, cost_ns, cost_ns / 2);
        }
    });
}

#[test]
fn flights_are_the_same_whatever_the_windows() {
    for_each_seed("132000035,132000070,132000118,132000179", |seed| {
        let [own, whole, short] =
            Built::variants(&Mixed::draw(seed).execution.table.import().unwrap());
        for other in [whole, short] {
            assert_eq!(own.run.flight_bounds().unwrap(), other.run.flight_bounds().unwrap());
            assert_eq!(own.run.flights().unwrap(), other.run.flights().unwrap());
        }
    });
}

#[test]
fn a_what_if_has_slower_flights_only_if_it_slows_calls() {
    let recorded = Built::new(&Job::run(8, 30, |job| {
        job.work("work", &[]);
        job.shift();
        job.allreduce();
    }));
    let noisy = [("jitter", "share=20%,detour=5us"), ("slow-compute", "rank=3,step=5..9,by=50%")];
    assert_eq!(recorded.under(&noisy).run.flights().unwrap().worst(), None);

    let slower = ("slow-comm", "step=10..14,by=10000%");
    for what_if in [recorded.under(&[slower]), recorded.under(&[slower, noisy[0]])] {
        let flights = what_if.run.flights().unwrap();
        let step = |slower: &Slower| recorded.graph.plan.step_of(slower.phase).unwrap().0;
        assert!(flights.slower.iter().map(step).eq(10..=14), "{flights:?}");
        let cost_ns = recorded.under(&[slower]).total_ns() - recorded.total_ns();
        assert_near(worst_ns(&flights), cost_ns, cost_ns / 10);
    }
}

//! The network is slower only where flights are measured to be.

use ripplecast_blame::answer::{CauseKind, Diagnosis, Finding, FindingKind};
use ripplecast_blame::flights::{Flights, Slower};
use ripplecast_formats::Clocks;
use ripplecast_graph::build_in_memory;
use ripplecast_judge::{Case, Disguise, Fault, Mixed, Table};
use ripplecast_sim::{MemoryGraph, Scenario};

use crate::job::{CALL, Job};
use crate::judged::{diagnosed, for_each_seed};
use crate::support::{Built, MS, US, assert_near};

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
            let [own_bounds, others] = [&own, &other].map(|it| it.run.flight_bounds().unwrap());
            assert!(own_bounds.iter().eq(others.iter()));
            assert_eq!(own.run.flights().unwrap(), other.run.flights().unwrap());
        }
    });
}

#[test]
fn no_step_loses_more_than_its_ceiling() {
    for_each_seed("132000000..132000008,132000035,132000070,132000118,132000179", |seed| {
        let [own, _, short] = Built::variants(&Mixed::draw(seed).execution.table.import().unwrap());
        let slower = short.under(&[("slow-comm", "by=300%"), ("jitter", "share=5%")]);
        for phase in own.graph.plan.all_phases() {
            for run in [&own.run, &short.run, &slower.run] {
                let (flights, ceiling_ns) =
                    (run.flights().unwrap(), run.flight_ceiling_ns(phase).unwrap());
                let open_ns = flights.in_phase(phase).iter().map(Slower::open_ns).sum::<i64>();
                assert!(
                    flights.lost_ns(phase..=phase).max(open_ns) <= ceiling_ns,
                    "seed {seed}, {phase:?}"
                );
            }
        }
    });
}

/// The second job's network is slow in all but its first steps, so that its usual step is in doubt.
#[test]
fn flights_are_measured_only_where_calls_are_long_enough() {
    for (slow_ns, is_measured) in [(21 * US, false), (2 * MS, true)] {
        let trace = Job::run(4, 200, |job| {
            job.work("work", &[]);
            let end_ns = job.now(0) + if job.step < 3 { 20 * US } else { slow_ns };
            (0..4).for_each(|rank| _ = job.rank(rank).allreduce(end_ns));
        });
        let [fresh, informed] = [(); 2].map(|()| Built::windowed(&trace, Some(100)));
        informed.run.flights().unwrap();
        assert_eq!(fresh.why(100), informed.why(100));
        assert_eq!(fresh.stalls(), informed.stalls());
        assert_eq!(fresh.why(100).doubt.is_some(), is_measured, "{:?}", fresh.why(100));
        assert_eq!(fresh.run.known_flights().is_some(), is_measured);
    }
}

/// A scenario that selects steps is read event by event, though this one changes nothing.
#[test]
fn programs_give_the_flights_that_single_events_do() {
    let compare = |built: Built, name: &str| {
        let Some(first) = built.run.summary.plan.main_group().steps.first() else { return };
        let by_events = built.under(&[("slow-comm", &format!("by=0%,step={}", first.0))]);
        let [own, other] = [&built.run, &by_events.run];
        assert!(own.flight_bounds().unwrap() == other.flight_bounds().unwrap(), "{name}");
        assert_eq!(own.flights().unwrap(), other.flights().unwrap(), "{name}");
    };
    for_each_seed(&crate::tables::seeds("142000000..142000019"), |seed| {
        let trace = Mixed::draw(seed).execution.table.import().unwrap();
        compare(Built::windowed(&trace, Some(500 << (seed % 6))), &seed.to_string());
    });
    for pattern in ["ocean", "solver", "split", "coupled", "hotspot", "particles"] {
        let spec = ripplecast_synth::Spec::new(pattern.parse().unwrap(), 300, 3, 1);
        compare(Built::new(&spec.in_memory()), pattern);
    }
    for name in ["lammps-melt-8", "mitgcm-12", "tracer-stencil4d-32"] {
        crate::support::real(name, None).into_iter().for_each(|built| compare(built, name));
    }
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

/// Calls were longer in these: behind a stall, where less work hid a transfer, or as polls overslept.
const ONCE_INVENTED: &str = "\
    130001117,130003014,130003223,130004333,132000665,132000904,132001087,132002101,132003329,\
    132003808,132004443";
/// The network turned slow so early that the loss table took it for the job's usual time.
const ONCE_MISSED: &str = "132000315,132000380,132000472,132001037,132004802";

fn assert_no_miss(seeds: &str) {
    for_each_seed(seeds, |seed| {
        let (diagnosis, marks, false_claims) = diagnosed(&Mixed::draw(seed));
        let misses = Vec::from_iter(marks.iter().filter(|marked| marked.mark.is_miss()));
        assert!(misses.is_empty(), "seed {seed}: {misses:?} in {diagnosis}");
        assert!(false_claims.is_empty(), "seed {seed}: {false_claims:?}");
    });
}

#[test]
fn longer_calls_without_slower_flights_are_no_finding() {
    assert_no_miss(ONCE_INVENTED);
}

#[test]
fn a_network_that_turns_slow_early_is_found_and_priced() {
    assert_no_miss(ONCE_MISSED);
}

fn network_findings(diagnosis: &Diagnosis) -> Vec<&Finding> {
    let all = diagnosis.findings.iter();
    all.filter(|it| it.kind == FindingKind::Communication && it.first_step.is_some()).collect()
}

#[test]
fn other_compute_is_never_a_slower_network_and_a_costly_one_always_is() {
    for_each_seed("133005000..133005023", |seed| {
        let job = Mixed::draw(seed);
        let mut faults = Vec::from_iter(job.faults.iter().filter(|it| !is_network(it)).cloned());
        let sound = job.with_faults(&faults);
        let diagnosis = built(&sound.table).run.diagnose().unwrap();
        assert_eq!(network_findings(&diagnosis), [] as [&Finding; 0], "seed {seed}");

        let (extra_latency_ns, steps) = (sound.total_ns() / 100, Some(3..6));
        faults.push(Fault::Network { extra_latency_ns, bandwidth_percent: 100, steps });
        let slower = job.with_faults(&faults);
        if 50 * (slower.total_ns() - sound.total_ns()) > slower.total_ns() {
            let diagnosis = built(&slower.table).run.diagnose().unwrap();
            assert!(!network_findings(&diagnosis).is_empty(), "seed {seed}: {diagnosis:?}");
        }
    });
}

/// Every tenth step swaps 8 bytes between pairs of ranks, each on a node of its own.
fn with_output(flight_ns: impl Fn(u32) -> i64) -> Built {
    Built::new(&Job::run(16, 60, |job| {
        job.work("work", &[]);
        for rank in (0..16).filter(|_| job.step % 10 == 9).collect::<Vec<_>>() {
            let (peer, now_ns) = (rank ^ 1, job.now(rank));
            let posted = job.rank(rank).region("out").irecv(peer, 1, now_ns).isend(peer, 2, now_ns);
            posted.wait(&[1, 2], now_ns + flight_ns(rank)).region("sum");
        }
        job.allreduce();
    }))
}

#[test]
fn a_link_that_is_slow_in_every_output_step_is_named() {
    let sound = with_output(|_| 20 * US);
    let slow = with_output(|rank| if rank / 2 == 1 { 30 * MS } else { 20 * US });
    let (why, cost_ns) = (slow.why(39), slow.total_ns() - sound.total_ns());
    assert_eq!((why.causes[0].kind, &*why.causes[0].region), (CauseKind::SlowTransfers, "out"));
    assert!(why.notes.iter().any(|note| note.contains("between ranks 3 and 2")), "{why:?}");
    assert_eq!(slow.stalls().stalls[0].alike.map(|alike| alike.steps), Some(6));
    let diagnosis = slow.run.diagnose().unwrap();
    let [finding] = network_findings(&diagnosis)[..] else { panic!("{diagnosis:?}") };
    assert_eq!(finding.period, Some(10));
    assert_near(finding.gain_ns.0, cost_ns, cost_ns / 100);
    assert_near(diagnosis.lost_ns.0, cost_ns, cost_ns / 100);

    // Output that takes as long on every link is the program's own.
    let heavy = with_output(|_| 30 * MS);
    assert_eq!(heavy.why(39).causes[0].kind, CauseKind::MoreWork);
    assert!(network_findings(&heavy.run.diagnose().unwrap()).is_empty());
}

#[test]
fn a_transfer_that_less_work_uncovers_is_not_called_slow() {
    // A message takes 6 ms throughout. Work usually hides all of it, and in ten steps only 1 ms.
    let built = Built::new(&Job::run(8, 40, |job| {
        let hidden_ns = if (20..30).contains(&job.step) { MS } else { 8 * MS };
        job.work("work", &[]);
        for rank in 0..8 {
            let (peer, now_ns) = (rank ^ 1, job.now(rank));
            let posted = job.rank(rank).irecv(peer, 1, now_ns).isend(peer, 2, now_ns);
            posted.region("inner").compute(hidden_ns).region("halo");
            posted
                .wait(&[1, 2], now_ns + hidden_ns.max(6 * MS) + CALL)
                .region("outer")
                .compute(9 * MS - hidden_ns);
        }
        job.allreduce();
    }));
    assert_eq!(built.run.flights().unwrap().worst(), None);
    assert!(network_findings(&built.run.diagnose().unwrap()).is_empty());
    let kinds = Vec::from_iter(built.why(25).causes.iter().map(|cause| cause.kind));
    assert!(kinds.contains(&CauseKind::UsualTransfers), "{kinds:?}");
    assert!(!kinds.contains(&CauseKind::SlowTransfers), "{kinds:?}");
}

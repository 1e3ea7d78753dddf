//! The cost fit, on programs that a small machine of known costs executes.

use ripplecast_graph::MemoryGraph;
use ripplecast_tile::{Evidence, Parameter};
use ripplecast_trace::{Collective, Op, PartKind, TraceBuilder};

use crate::replay::build;

const CALL_NS: i64 = 250;
const EAGER_BYTES: u64 = 65_535;

/// A sender, a receiver and a size.
type Message = (u32, u32, u64);

/// One rank a node.
struct Job {
    trace: TraceBuilder,
    ranks: u32,
    latency_ns: i64,
    ns_per_byte: f64,
    eager_bytes: u64,
    has_handshake: bool,
    dice: fastrand::Rng,
}

impl Job {
    fn new(ranks: u32, latency_ns: i64, ns_per_byte: f64) -> Self {
        let (trace, dice) = (TraceBuilder::new(ranks), fastrand::Rng::with_seed(5));
        Self {
            trace,
            ranks,
            latency_ns,
            ns_per_byte,
            eager_bytes: EAGER_BYTES,
            has_handshake: true,
            dice,
        }
    }

    fn step(&mut self, step: u32) {
        let last_ns = (0..self.ranks).map(|rank| self.trace.rank(rank).now_ns()).max().unwrap();
        for rank in 0..self.ranks {
            let end_ns = last_ns + 1_000_000 + self.dice.i64(0..20_000);
            self.trace.rank(rank).step(step).compute_until(end_ns);
        }
    }

    /// When a message has left, and when it has arrived.
    fn flight(&self, sent_ns: i64, posted_ns: i64, bytes: u64) -> (i64, i64) {
        let (latency_ns, transfer_ns) = (self.latency_ns, (bytes as f64 * self.ns_per_byte) as i64);
        let fixed_ns = CALL_NS + latency_ns + transfer_ns;
        if bytes <= self.eager_bytes {
            return (sent_ns, sent_ns + fixed_ns);
        }
        let way_ns = latency_ns * i64::from(self.has_handshake);
        let left_ns = (sent_ns + way_ns).max(posted_ns) + fixed_ns;
        (left_ns, left_ns + way_ns)
    }

    /// Each rank posts its receives and then its sends, and waits for all.
    fn exchange(&mut self, messages: &[Message]) {
        let mut open = vec![(Vec::new(), 0); self.ranks as usize];
        let mut post = |job: &mut Self, rank: u32, peer, bytes, sends| {
            let (own, requests) = (job.trace.rank(rank), &mut open[rank as usize].0);
            let (now_ns, request) = (own.now_ns(), requests.len() as u64);
            requests.push(request);
            match sends {
                true => own.bytes(bytes).isend(peer, request, now_ns + CALL_NS),
                false => own.bytes(bytes).irecv(peer, request, now_ns + CALL_NS),
            };
            now_ns
        };
        let posted: Vec<_> = messages.iter().map(|m| post(self, m.1, m.0, m.2, false)).collect();
        let sent: Vec<_> = messages.iter().map(|m| post(self, m.0, m.1, m.2, true)).collect();
        for (index, &(from, to, bytes)) in messages.iter().enumerate() {
            let (left_ns, arrived_ns) = self.flight(sent[index], posted[index], bytes);
            for (rank, done_ns) in [(from, left_ns), (to, arrived_ns)] {
                open[rank as usize].1 = done_ns.max(open[rank as usize].1);
            }
        }
        for (rank, (requests, done_ns)) in (0..).zip(open).filter(|(_, own)| !own.0.is_empty()) {
            let own = self.trace.rank(rank);
            own.wait(&requests, own.now_ns().max(done_ns) + CALL_NS);
        }
    }

    fn ring(&mut self, ranks: u32, sizes: &[u64]) {
        let pairs =
            (0..ranks).flat_map(|rank| [1, ranks - 1].map(|far| (rank, (rank + far) % ranks)));
        let messages = pairs.flat_map(|(from, to)| sizes.iter().map(move |&size| (from, to, size)));
        self.exchange(&messages.collect::<Vec<_>>());
    }

    fn graph(self) -> MemoryGraph {
        build(&self.trace.finish(), None)
    }
}

fn evidence(graph: &MemoryGraph, parameter: Parameter) -> Evidence {
    *graph.plan.evidence.iter().find(|one| one.off_node && one.parameter == parameter).unwrap()
}

fn assert_fitted(graph: &MemoryGraph, parameter: Parameter, truth: f64) {
    let found = evidence(graph, parameter);
    let is_near = (found.value as f64 / truth - 1.).abs() < 0.01;
    assert!(found.fitted && is_near && found.error_percent <= Some(1), "{found:?} for {truth}");
}

/// The error of a prediction as a share of the true change, and the run's notes.
fn predict(graph: MemoryGraph, changed: &MemoryGraph, network: &str) -> (f64, Vec<String>) {
    let total_ns = |graph: &MemoryGraph| graph.plan.windows.last().unwrap().end.0;
    let (recorded_ns, real_ns) = (total_ns(&graph), total_ns(changed));
    let mut scenario = ripplecast_sim::Scenario::default();
    scenario.add_flag("network", network).unwrap();
    let model = ripplecast_sim::Model::new(graph.plan.clone().into(), &scenario).unwrap();
    let graph = ripplecast_sim::MemoryGraph::encoded(graph.plan, graph.tiles);
    let run = graph.run(&scenario, 1, ripplecast_sim::Protocol::Ahead).unwrap();
    let error_ns = (run.outlines[0].total().0 - real_ns).abs();
    (error_ns as f64 / (real_ns - recorded_ns) as f64, model.notes().to_vec())
}

/// With 300 ranks only some are sampled, and their partners are looked up.
#[test]
fn wait_alls_of_mixed_sizes_at_an_output_server_give_the_true_costs() {
    for (ranks, latency_ns, ns_per_byte, has_handshake) in
        [(24, 2000, 0.1, false), (12, 900, 0.7, true), (300, 7000, 0.03, true)]
    {
        let mut job = Job { has_handshake, ..Job::new(ranks + 1, latency_ns, ns_per_byte) };
        for step in 0..24 {
            job.step(step);
            job.ring(ranks, &[24_576, 64]);
            if step % 2 == 1 {
                job.trace.rank(ranks).compute(if step % 4 == 1 { 9_000_000 } else { 1 });
                let output = |rank| [400_000, 200_000, 6000].map(|bytes| (rank, ranks, bytes));
                job.exchange(&(0..ranks).flat_map(output).collect::<Vec<_>>());
            }
        }
        let graph = job.graph();
        assert_fitted(&graph, Parameter::Latency, latency_ns as f64);
        assert_fitted(&graph, Parameter::Overhead, CALL_NS as f64);
        assert_fitted(&graph, Parameter::PerByte, ns_per_byte * 1e6);
        let path = graph.plan.network.off_node;
        assert_eq!((path.eager_bytes, path.skips_handshake), (EAGER_BYTES, !has_handshake));
        assert_eq!(graph.report.count("unexplained_time"), 0);
    }
}

#[test]
fn a_blocking_rendezvous_is_no_overhead_and_one_size_cannot_tell_the_latency() {
    let mut job = Job::new(2, 1500, 0.4);
    for step in 0..40 {
        job.step(step);
        let [sent_ns, posted_ns] = [0, 1].map(|rank| job.trace.rank(rank).now_ns());
        let (left_ns, arrived_ns) = job.flight(sent_ns, posted_ns, 1 << 20);
        job.trace.rank(0).bytes(1 << 20).send(1, left_ns + CALL_NS);
        job.trace.rank(1).bytes(1 << 20).recv(0, arrived_ns + CALL_NS);
    }
    let graph = job.graph();
    assert_fitted(&graph, Parameter::PerByte, 0.4e6);
    let defaults = graph.plan.evidence.iter().filter(|one| one.is_default());
    let defaults: Vec<_> = defaults.map(|one| (one.parameter, one.value)).collect();
    assert_eq!(defaults, [(Parameter::Latency, 1500), (Parameter::Overhead, 500)]);
    assert_eq!(graph.report.count("default_costs"), 2);
}

/// Lone messages have the network to themselves, and in the ring all move at an eighth of the speed.
fn crowded(ns_per_byte: f64, ring_steps: u32) -> MemoryGraph {
    let mut job = Job::new(8, 2000, ns_per_byte);
    for step in 0..60 {
        job.step(step);
        job.ns_per_byte = ns_per_byte * if step < ring_steps { 8. } else { 1. };
        match step < 30 {
            true => job.ring(8, &[1 << 20]),
            false => job.exchange(&[0, 2, 4, 6].map(|from| (from, from + 1, 1 << 20))),
        }
    }
    job.graph()
}

#[test]
fn time_that_messages_usually_lose_to_each_other_follows_the_bandwidth() {
    let (graph, slower) = (crowded(0.1, 30), crowded(0.2, 30));
    assert!(evidence(&graph, Parameter::PerByte).value.abs_diff(100_000) < 2000);
    assert_fitted(&graph, Parameter::Crowding, 700_000. / 4.);
    assert_eq!(["poor_fit", "unexplained_time"].map(|name| graph.report.count(name)), [1, 0]);

    let (error, _) = predict(graph, &slower, "bandwidth=50%");
    assert!(error < 1. / 12., "{error} off");
}

#[test]
fn a_network_that_is_slow_for_a_while_is_not_crowded() {
    let graph = crowded(0.1, 12);
    assert_eq!(graph.plan.network.off_node.crowding_fs, 0);
    assert_eq!(graph.report.count("unexplained_time"), 12 * 8);
}

#[test]
fn an_eager_limit_that_no_send_shows_is_found_in_the_flights() {
    let mut job = Job { eager_bytes: 4096, ..Job::new(8, 3000, 0.2) };
    for step in 0..60 {
        job.step(step);
        job.ring(8, &[[64, 3000, 8000, 30_000][step as usize % 4]]);
    }
    let graph = job.graph();
    assert_fitted(&graph, Parameter::EagerLimit, 4096.);
    assert_fitted(&graph, Parameter::Latency, 3000.);
}

/// Allreduces on 16 ranks of 4 nodes that cross the network so often, with or without halos.
fn with_sums(crossings: i64, latency_ns: i64, has_halos: bool) -> MemoryGraph {
    let mut job = Job::new(16, latency_ns, 0.1);
    job.trace = job.trace.ranks_per_node(4);
    for step in 0..20 {
        job.step(step);
        if has_halos {
            job.exchange(&(0..16).map(|rank| (rank, rank ^ 4, 8)).collect::<Vec<_>>());
        }
        let last_ns = (0..16).map(|rank| job.trace.rank(rank).now_ns()).max().unwrap();
        let length_ns = crossings * latency_ns + (4 - crossings) * 300 + 9 * CALL_NS;
        (0..16).for_each(|rank| _ = job.trace.rank(rank).bytes(8).allreduce(last_ns + length_ns));
    }
    job.graph()
}

#[test]
fn a_collective_gets_as_many_more_latencies_as_its_length_shows() {
    for crossings in [2, 4] {
        let (graph, slower) = (with_sums(crossings, 5000, true), with_sums(crossings, 9000, true));
        let rounds = evidence(&graph, Parameter::Rounds);
        assert_eq!((rounds.value, rounds.doubt), (crossings as u64, None));
        let (error, notes) = predict(graph, &slower, "latency=+4us");
        assert!(error < 0.01 && notes.is_empty(), "{error} off: {notes:?}");
    }
}

#[test]
fn with_no_message_to_price_a_round_the_answer_says_how_many_there_may_be() {
    let (_, notes) = predict(with_sums(4, 5000, false), &with_sums(4, 9000, false), "latency=+4us");
    assert!(notes.iter().any(|note| note.contains("allreduce, 2 to 4 times")), "{notes:?}");
}

#[test]
fn sparse_all_to_alls_give_the_costs_and_large_ones_have_a_handshake() {
    let graph = |latency_ns| {
        let mut job = Job::new(4, latency_ns, 0.3);
        for step in 0..40 {
            job.step(step);
            let (bytes, entries_ns) = (
                [64, 200_000][step as usize % 2],
                [0, 1, 2, 3].map(|r| job.trace.rank(r).now_ns()),
            );
            for (rank, peer) in [0, 1, 2, 3].map(|rank| (rank, rank ^ 1)) {
                let (own_ns, other_ns) = (entries_ns[rank as usize], entries_ns[peer as usize]);
                let done_ns = job
                    .flight(other_ns, own_ns, bytes)
                    .1
                    .max(job.flight(own_ns, other_ns, bytes).0);
                let own = job.trace.rank(rank).bytes(bytes);
                let parts = [
                    (PartKind::SparseAlltoall, u32::MAX),
                    (PartKind::From, peer),
                    (PartKind::To, peer),
                ];
                let parts = parts.map(|(kind, peer)| own.part(kind, peer, None));
                own.call(
                    Op::Collective(Collective::Alltoall),
                    &parts,
                    done_ns.max(own_ns) + CALL_NS,
                );
            }
        }
        job.graph()
    };
    let (recorded, slower) = (graph(4000), graph(54_000));
    assert!(evidence(&recorded, Parameter::PerByte).value.abs_diff(300_000) < 10_000);
    let (error, _) = predict(recorded, &slower, "latency=+50us");
    assert!(error < 0.1, "{error} off");
}

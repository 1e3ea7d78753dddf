//! `--costs model` on programs small enough to work out by hand.

use std::sync::Arc;

use ripplecast_sim::{Calibration, MemoryGraph, Model, Protocol, Tally, Task, run_task};
use ripplecast_trace::{ChunkSink, RankId, RankWriter, RegionKey, Step, TraceBuilder, TraceHeader};
use ripplecast_trace::{Collective, CommId, Event, MemoryTrace, Nanos, Op, Part, PartKind};

use crate::support::{graph, laid_out, scenario};

const MS: i64 = 1_000_000;

type Call = (Op, Part);

fn message(op: Op, peer: u32, bytes: u64) -> Call {
    let kind = if op == Op::Send { PartKind::Send } else { PartKind::Recv };
    (op, Part { peer: RankId(peer), bytes, comm: CommId::WORLD, ..Part::new(kind) })
}

/// These programs, each with its node. As recorded, every call takes 1 ms.
fn graph_of(programs: &[(u32, Vec<Call>)]) -> MemoryGraph {
    let trace = MemoryTrace::default();
    trace.begin(&TraceHeader { ranks: programs.len() as u32, ..TraceHeader::default() }).unwrap();
    for (rank, (node, calls)) in (0..).zip(programs) {
        let mut writer = RankWriter::new(RankId(rank), &node.to_string());
        for (at, &(op, part)) in (0..).zip(calls) {
            let (start, end) = (Nanos(at * 1_000_000), Nanos((at + 1) * 1_000_000));
            let event =
                Event { op, region: RegionKey::NONE, parts: &[part], step: Step(0), start, end };
            writer.push(event, &trace).unwrap();
        }
        writer.finish(&trace).unwrap();
    }
    graph(&trace)
}

fn total_ns(programs: &[(u32, Vec<Call>)]) -> i64 {
    let scenario = scenario("--costs model --loggp L=2500ns,o=1500ns,g=1000ns,G=6ns,S=65535");
    let graph = graph_of(programs);
    let totals = [(1, Protocol::Ahead), (8, Protocol::Ahead), (8, Protocol::Ordered)].map(
        |(partitions, protocol)| {
            graph.run(&scenario, partitions, protocol).unwrap().outlines[0].total()
        },
    );
    assert_eq!(totals, [totals[0]; 3]);
    totals[0].0
}

#[test]
fn a_ping_pong_takes_what_loggopsim_says() {
    let ping = vec![message(Op::Send, 1, 8), message(Op::Recv, 1, 8)];
    let pong = vec![message(Op::Recv, 0, 8), message(Op::Send, 0, 8)];
    assert_eq!(total_ns(&[(0, ping), (1, pong)]), 11_084);
}

#[test]
fn a_dissemination_takes_what_loggopsim_says() {
    let round = |rank: u32, distance: u32| {
        [
            message(Op::Send, (rank + distance) % 8, 8),
            message(Op::Recv, (rank + 8 - distance) % 8, 8),
        ]
    };
    let by_messages = (0..8).map(|rank| (rank, [1, 2, 4].map(|far| round(rank, far)).concat()));
    assert_eq!(total_ns(&by_messages.collect::<Vec<_>>()), 16_626);

    let part = Part { bytes: 8, ..Part::new(PartKind::Collective(Collective::Allreduce)) };
    let as_one_call =
        (0..8).map(|rank| (rank, vec![(Op::Collective(Collective::Allreduce), part)]));
    assert_eq!(total_ns(&as_one_call.collect::<Vec<_>>()), 16_626);
}

#[test]
fn ranks_on_one_node_take_turns_at_its_card() {
    let pairs = |second_node| {
        [(0, Op::Send, 2), (second_node, Op::Send, 3), (2, Op::Recv, 0), (3, Op::Recv, 1)]
            .map(|(node, op, peer)| (node, vec![message(op, peer, 1001)]))
    };
    let alone_ns = 1500 + 2500 + 6000 + 1500;
    assert_eq!(total_ns(&pairs(1)), alone_ns);
    assert_eq!(total_ns(&pairs(0)), alone_ns + 1000 + 6000);
}

#[test]
fn the_lower_rank_wins_a_tie_at_a_card() {
    let pairs = |first, second| {
        [
            (0, Op::Send, 2, first),
            (0, Op::Send, 3, second),
            (2, Op::Recv, 0, first),
            (3, Op::Recv, 1, second),
        ]
        .map(|(node, op, peer, bytes)| (node, vec![message(op, peer, bytes)]))
    };
    // The short message holds the card for one gap. Only the answer to it shows who went first.
    let with_answer = |mut programs: [(u32, Vec<Call>); 4], short: usize| {
        programs[short + 2].1.push(message(Op::Send, short as u32, 2001));
        programs[short].1.push(message(Op::Recv, short as u32 + 2, 2001));
        total_ns(&programs)
    };
    let alone_ns = 2 * (1500 + 2500 + 1500) + 12_000;
    assert_eq!(with_answer(pairs(1, 1001), 0), alone_ns);
    assert_eq!(with_answer(pairs(1001, 1), 1), alone_ns + 1000 + 6000);
}

/// Generated traces have noise on every block, so their sends almost never meet at one nanosecond.
#[test]
fn ties_at_cards_fall_alike_however_the_ranks_are_split() {
    for seed in 0..60 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut programs: Vec<_> = (0..12).map(|rank| (rank % 3, Vec::new())).collect();
        for _ in 0..8 {
            let mut peers: Vec<u32> = (0..12).collect();
            rng.shuffle(&mut peers);
            let sizes = [(); 12].map(|()| 1 + 1000 * rng.u64(..2));
            let links = (0..12).zip(peers).zip(sizes).filter(|((from, to), _)| from != to);
            for ((from, to), bytes) in links.clone() {
                programs[from as usize].1.push(message(Op::Send, to, bytes));
            }
            for ((from, to), bytes) in links {
                programs[to as usize].1.push(message(Op::Recv, from, bytes));
            }
        }
        let (graph, overhead_ns) = (graph_of(&programs), 1000 * (seed % 2));
        let costs =
            format!("--costs model --loggp L=1000ns,o={overhead_ns}ns,g=1000ns,G=1ns,S=65535");
        let digests = [Protocol::Ahead, Protocol::Ordered].map(|protocol| {
            let run = |partitions| graph.run(&scenario(&costs), partitions, protocol).unwrap();
            [1, 2, 3].map(|partitions| run(partitions).outlines[0].digest())
        });
        assert_eq!(digests, [[digests[0][0]; 3]; 2], "seed {seed}");
    }
}

/// The request, the answer and the data each cross the wire, and the sender is done before the last.
/// Under a timer of 10 us, chains of messages lie within one tick.
#[test]
fn ties_at_cards_fall_alike_wherever_windows_end() {
    let (mut random, mut trace) =
        (fastrand::Rng::with_seed(1), TraceBuilder::new(8).ranks_per_node(4));
    let (mut clocks_ns, tick) = ([0; 8], |ns: i64| ns / 10_000 * 10_000);
    for turn in 0..1500 {
        let (from, by, bytes) = (random.usize(..8), random.usize(1..8), random.u64(8..4000));
        let to = (from + by) % 8;
        clocks_ns[to] = clocks_ns[to].max(clocks_ns[from] + 1500) + 200;
        clocks_ns[from] += 200;
        trace.rank(from as u32).bytes(bytes).send(to as u32, tick(clocks_ns[from]));
        trace.rank(to as u32).bytes(bytes).recv(from as u32, tick(clocks_ns[to]));
        for rank in (0..8).filter(|_| turn % 400 == 399) {
            clocks_ns[rank] = clocks_ns.into_iter().max().unwrap();
            trace.rank(rank as u32).compute_until(tick(clocks_ns[rank]));
        }
    }
    let costs = scenario("--costs model --loggp L=1500ns,o=200ns,g=1000ns,G=1ns,S=65535");
    let digests = [None, Some(100), Some(700)].map(|window_events| {
        let run = laid_out(&trace.finish(), window_events, 1).run(&costs, 2, Protocol::Ahead);
        run.unwrap().outlines[0].digest()
    });
    assert_eq!(digests, [digests[0]; 3]);
}

#[test]
fn a_rendezvous_pays_for_latency_alike_in_both_cost_modes() {
    let more_ns = |programs: &[(u32, Vec<Call>)]| {
        let graph = graph_of(programs);
        let total = |flags: &str| {
            graph.run(&scenario(flags), 1, Protocol::Ahead).unwrap().outlines[0].total().0
        };
        ["--costs anchored", "--costs model"].map(|costs| {
            let [near, far] =
                [10, 11].map(|ms| total(&format!("{costs} --network latency={ms}ms")));
            far - near
        })
    };
    let (send, receive) =
        (|to| message(Op::Send, to, 1 << 20), |of| message(Op::Recv, of, 1 << 20));
    let ping_pong = [(0, vec![send(1), receive(1)]), (1, vec![receive(0), send(0)])];
    assert_eq!(more_ns(&ping_pong), [6_000_000; 2]);
    let in_turn = [(0, vec![send(1), send(2)]), (1, vec![receive(0)]), (2, vec![receive(0)])];
    assert_eq!(more_ns(&in_turn), [5_000_000; 2]);
}

#[test]
fn an_answer_names_the_defaults_that_it_rests_on() {
    let graph = graph_of(&[(0, vec![message(Op::Send, 1, 8)]), (1, vec![message(Op::Recv, 0, 8)])]);
    let notes = |flags| Model::new(graph.plan.clone(), &scenario(flags)).unwrap().notes().concat();
    assert!(notes("--network bandwidth=50%").contains("time per byte G = 0.1 ns"));
    let with_latency = notes("--costs model --loggp L=1us");
    assert!(with_latency.contains("overhead o = 500 ns") && !with_latency.contains("latency L"));
    assert_eq!(notes("--costs model --loggp L=1us,o=1us,G=1ns,S=100"), "");
    assert_eq!(notes("--slow-comm by=20%"), "");
}

/// A call's own o passes while it waits, and so is paid once.
#[test]
fn a_blocking_send_pays_its_overhead_once() {
    let costs = scenario("--costs model --loggp L=10ns,o=1000ns,g=0,G=0.1ns,S=65535");
    let total_ns = |trace: TraceBuilder| {
        graph(&trace.finish()).run(&costs, 1, Protocol::Ahead).unwrap().outlines[0].total().0
    };
    // The compute after the send makes the sender end last.
    let mut large = TraceBuilder::new(2);
    large.rank(0).compute(MS).bytes(1_000_001).send(1, 2 * MS).compute(MS);
    large.rank(1).bytes(1_000_001).irecv(0, 0, 100).wait(&[0], 2 * MS);
    assert_eq!(total_ns(large), 2 * MS + 1000 + 2 * 10 + 100_000);

    let mut swap = TraceBuilder::new(2);
    for rank in 0..2 {
        let own = swap.rank(rank).bytes(1);
        let parts = [PartKind::Send, PartKind::Recv].map(|kind| own.part(kind, 1 - rank, None));
        own.call(Op::Sendrecv, &parts, MS);
    }
    assert_eq!(total_ns(swap), 1000 + 10 + 1000);
}

/// Two nodes of 16 ranks swap messages. `flight_ns` gives their time in each step.
fn swaps(bytes: u64, flight_ns: impl Fn(u32) -> i64) -> MemoryGraph {
    swaps_in(|turn| turn, bytes, flight_ns)
}

fn swaps_in(step_of: fn(u32) -> u32, bytes: u64, flight_ns: impl Fn(u32) -> i64) -> MemoryGraph {
    let mut trace = TraceBuilder::new(32).ranks_per_node(16);
    for (step, rank) in (0..24).flat_map(|step| (0..32).map(move |rank| (step, rank))) {
        let own = trace.rank(rank).step(step_of(step)).compute(MS).bytes(bytes);
        let (now_ns, peer) = (own.now_ns(), rank ^ 16);
        own.irecv(peer, 0, now_ns + 250).isend(peer, 1, now_ns + 500);
        let done_ns = now_ns + 5000 + flight_ns(step);
        own.wait(&[0, 1], done_ns).bytes(8).allreduce(done_ns + 5000);
    }
    graph(&trace.finish())
}

fn assert_total(graph: &MemoryGraph, flags: &str, truth: &MemoryGraph) {
    let run = graph.run(&scenario(&format!("--costs model {flags}")), 1, Protocol::Ahead).unwrap();
    let (model_ns, true_ns) = (run.outlines[0].total().0, truth.plan.windows.last().unwrap().end.0);
    assert!((model_ns - true_ns).abs() < true_ns / 100, "{flags}: {model_ns} for {true_ns}");
}

#[test]
fn a_shared_nic_counts_once() {
    for bytes in [30_000, 131_072, 2_000_000] {
        let [shared, slower] = [10, 5].map(|speed| swaps(bytes, |_| 16 * bytes as i64 / speed));
        assert_total(&shared, "", &shared);
        assert_total(&shared, "--network bandwidth=10GB/s", &shared);
        assert_total(&shared, "--network bandwidth=50%", &slower);
    }
}

#[test]
fn model_costs_keep_the_usual_scatter_of_flights_and_no_stall() {
    let flight_ns = |step| [10_000, 10_000, 500_000, 700_000][step as usize % 4];
    let scattered = swaps(1000, |step| 300_000 + flight_ns(step));
    assert_total(&scattered, "", &scattered);

    let stalled = swaps(131_072, |step| if step == 9 { 300 * MS } else { 200_000 });
    assert_total(&stalled, "", &swaps(131_072, |_| 200_000));
}

#[test]
fn a_model_that_no_factor_fits_to_the_steps_says_by_how_much_it_misses() {
    let note = |graph: MemoryGraph| Calibration::of(&graph.plan, &graph).unwrap().note();
    assert_eq!(note(swaps(131_072, |_| 200_000)), None);
    // Of 329 ms, it leaves out the stall's 300.
    let stalled = note(swaps(131_072, |step| 200_000 + i64::from(step == 9) * 300 * MS)).unwrap();
    assert!(
        stalled.contains("step by 0%, and the steps' sum by -91%, since the recording has stalls"),
        "{stalled}"
    );
    // One step is right if its sum is, however many segments it spans.
    let one_step = swaps_in(|_| 0, 131_072, |turn| [MS, MS, 4 * MS][turn as usize % 3]);
    assert_eq!(note(one_step), None);
    // Steps of 2, 2 and 5 ms all take 3.
    let uneven = note(swaps(131_072, |step| [MS, MS, 4 * MS][step as usize % 3])).unwrap();
    assert!(
        uneven.contains("step by 50%, and the steps' sum by +0%, since its transfers"),
        "{uneven}"
    );
}

/// Two ranks of a node send in turn, to ranks of their own.
#[test]
fn sends_that_a_nic_has_forgotten_the_bookings_for_are_counted() {
    let mut trace = TraceBuilder::new(4).ranks_per_node(2);
    for (step, rank) in (0..1_500).flat_map(|step| [(step, 0), (step, 1)]) {
        let sent_ns = i64::from(step) * MS + i64::from(rank + 1) * 1_000;
        let own = trace.rank(rank).step(step).bytes(8);
        own.compute(sent_ns - own.now_ns()).send(rank + 2, sent_ns + 100);
        trace.rank(rank + 2).step(step).bytes(8).recv(rank, sent_ns + 2_000);
    }
    let (trace, costs) = (trace.finish(), "--costs model --loggp L=1us,o=100ns,g=10ns,G=0");
    for graph in [graph(&trace), laid_out(&trace, None, 1)] {
        let tally = |flags: &str| {
            let model = Model::new(graph.plan.clone(), &scenario(&format!("{costs} {flags}")));
            let model = Arc::new(model.unwrap());
            let task = Task::new(&model, 0..graph.plan.windows.len() as u32, 2);
            run_task(&model, task, None, &graph).unwrap().0.tallies.swap_remove(0)
        };
        assert_eq!(Tally::note(tally("").unqueued_sends), None);
        // The NIC is full of rank 0's later bookings once that has sent 1,025.
        let note = Tally::note(tally("--delay rank=0,step=0,for=2s").unqueued_sends).unwrap();
        assert!(note.contains("(476 in all)"), "{note}");
    }
}

/// Two ranks share one processor, and in two steps of three lose it for 20 ms inside a call.
#[test]
fn stalls_that_are_usual_within_a_node_are_not_taken_for_a_slow_network() {
    let mut trace = TraceBuilder::new(2).ranks_per_node(2);
    for (step, rank) in (0..60).flat_map(|step| [(step, 0), (step, 1)]) {
        let own = trace.rank(rank).step(step).compute(MS).bytes(8000);
        let parts = [PartKind::Send, PartKind::Recv].map(|kind| own.part(kind, 1 - rank, None));
        let lost_ns = if step % 3 == 0 { 0 } else { 20 * MS };
        own.call(Op::Sendrecv, &parts, own.now_ns() + 9000 + lost_ns);
    }
    let graph = graph(&trace.finish());
    assert_total(&graph, "", &graph);
    let words = Calibration::of(&graph.plan, &graph).unwrap().in_words().unwrap();
    assert!(
        words.contains("step by 0%. Calls within a node keep their recorded stalls"),
        "{words}"
    );
    let total_ns =
        |flags| graph.run(&scenario(flags), 1, Protocol::Ahead).unwrap().outlines[0].total().0;
    assert_eq!(total_ns("--costs model --loggp L=1us,o=1us,G=0"), 60 * (MS + 3000));
}

#[test]
fn a_host_that_is_a_number_is_that_node_among_named_ones() {
    let trace = MemoryTrace::default();
    trace.begin(&TraceHeader { ranks: 4, ..TraceHeader::default() }).unwrap();
    for (rank, host) in (0..).zip(["1", "io", "2", "10.0.0.7"]) {
        let mut writer = RankWriter::new(RankId(rank), host);
        let (region, step, start, end) = (RegionKey::NONE, Step(0), Nanos(0), Nanos(1000));
        writer
            .push(Event { op: Op::Compute, region, parts: &[], step, start, end }, &trace)
            .unwrap();
        writer.finish(&trace).unwrap();
    }
    let plan = graph(&trace).plan;
    assert_eq!([0, 1, 2, 3].map(|rank| plan.node_of(RankId(rank)).id.0), [1, 0, 2, 3]);
    let selects =
        |node| Model::new(plan.clone(), &scenario(&format!("--delay node={node},for=1ms")));
    assert!(selects("10.0.0.7").is_ok() && selects("10").is_err());
}

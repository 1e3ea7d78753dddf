//! Edges, costs and residuals follow from the trace alone, wherever windows end and shards fall.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use ripplecast_graph::{MemoryGraph, Tuning, build_in_memory_with};
use ripplecast_judge::{Machine, Scale, execute, generate};
use ripplecast_tile::{End, LinkKind};
use ripplecast_trace::{Collective, MemoryTrace, Op, TraceBuilder};

use crate::replay::{Entry, Timeline, as_recorded, at_end, build, replay, rewritten};

const US: i64 = 1000;

/// The timeline after a small change to every event, which tells apart causes that start together.
fn shake(graph: &MemoryGraph) -> Timeline {
    replay(graph, &|rank, event| (rank as i64 * 37 + event as i64 * 11) % 101)
}

fn shaken(trace: &MemoryTrace, window_events: Option<u64>) -> Timeline {
    shake(&build(trace, window_events))
}

/// The likeliest timeline and those of the ends, each of which must give back the recording.
fn shaken_with_ends(trace: &MemoryTrace, window_events: u64, label: &str) -> [Timeline; 3] {
    let graph = build(trace, Some(window_events));
    // An end may divide a polling loop, or leave its pauses no length.
    let ends_of = |graph, is_recording: bool| {
        let of_rank = |entries: Vec<Entry>| {
            let lasting = entries.into_iter().filter(|it| it.start < it.end || is_recording);
            lasting.map(|it| (it.event + u64::from(it.events), it.end)).collect()
        };
        let ranks = as_recorded(graph).into_iter().map(of_rank);
        ranks.collect::<Vec<BTreeSet<_>>>()
    };
    let [low, high] = End::ALL.map(|end| at_end(&graph, end));
    let (recorded, likeliest) = (LazyCell::new(|| ends_of(&graph, true)), shake(&graph));
    let [low, high] = [&low, &high].map(|own| {
        if own.tiles == graph.tiles {
            return likeliest.clone();
        }
        let mut ranks = recorded.iter().zip(ends_of(own, false));
        assert!(ranks.all(|(all, own)| own.is_subset(all)), "{label}");
        shake(own)
    });
    [likeliest, low, high]
}

pub fn assert_same_in_any_windows(trace: &MemoryTrace, sizes: &[u64], label: &str) -> Timeline {
    let wholes = shaken_with_ends(trace, u32::MAX.into(), label);
    for &size in sizes {
        let each = shaken_with_ends(trace, size, label).into_iter().zip(&wholes);
        for ((own, whole), name) in each.zip(["likeliest", "low", "high"]) {
            for (rank, (ours, theirs)) in own.into_iter().zip(whole).enumerate() {
                assert_eq!(ours.len(), theirs.len(), "{label}");
                for (ours, theirs) in ours.iter().zip(theirs) {
                    assert_eq!(ours, theirs, "{label}, {name}, rank {rank}, windows of {size}");
                }
            }
        }
    }
    wholes[0].clone()
}

pub fn seeds() -> u64 {
    std::env::var("RIPPLECAST_TEST_SEEDS").map_or(24, |seeds| seeds.parse().unwrap())
}

#[test]
fn random_programs_have_one_graph_whatever_the_windows_and_the_timer() {
    let scale = Scale { ranks: 4..=12, steps: 3..=5, work_ns: 5_000..=300_000 };
    for seed in 0..seeds() {
        let program = generate(seed, scale.clone());
        let exact = match execute(&program, &Machine::draw(seed), None).table.import() {
            // In so few steps, a server may have had nothing to do.
            Err(error) if error.to_string().contains("has no rows") => continue,
            imported => imported.unwrap(),
        };
        let tick_ns = [1, US, 10 * US][seed as usize % 3];
        let trace = rewritten(&exact, |ns| ns / tick_ns * tick_ns);
        assert_same_in_any_windows(&trace, &[7, 40, 300], &format!("seed {seed}"));
    }
}

/// Rank 0's send is held until rank 1 is back, and ends long after. Rank 2 ends many windows.
#[test]
fn a_held_call_finds_its_partner_across_many_windows() {
    let mut trace = TraceBuilder::new(3);
    trace.rank(0).compute(US).send(1, 1000 * US).compute(US);
    trace.rank(1).compute(800 * US).call(Op::Other, &[], 801 * US).compute(300 * US);
    trace.rank(1).recv(0, 1102 * US);
    for _ in 0..200 {
        let end_ns = trace.rank(2).now_ns() + 5 * US;
        trace.rank(2).compute(4 * US).call(Op::Other, &[], end_ns);
    }
    let timeline = assert_same_in_any_windows(&trace.finish(), &[4, 9, 50], "held");
    assert_eq!(timeline[0][1].links, [LinkKind::Buffers]);
}

/// Of two peers that return in time, the one that was away all along is the cause.
#[test]
fn a_partner_that_keeps_calling_does_not_hide_one_that_was_away() {
    let mut trace = TraceBuilder::new(3);
    trace.rank(0).isend(1, 0, US).isend(2, 1, 2 * US).wait(&[0, 1], 1000 * US);
    trace.rank(1).compute(990 * US).recv(0, 1001 * US);
    for _ in 0..111 {
        let end_ns = trace.rank(2).now_ns() + 9 * US;
        trace.rank(2).compute(8 * US).call(Op::Other, &[], end_ns);
    }
    trace.rank(2).recv(0, 1002 * US);
    let trace = trace.finish();
    assert_same_in_any_windows(&trace, &[4, 30], "two peers");
    let sooner = |rank, event| if (rank, event) == (1, 0) { -900 * US } else { 0 };
    assert_eq!(replay(&build(&trace, None), &sooner)[0][2].end, 100 * US);
}

#[test]
fn shards_change_nothing() {
    let scale = Scale { ranks: 70..=70, steps: 2..=2, work_ns: 5_000..=300_000 };
    let exact = execute(&generate(1, scale), &Machine::draw(1), None).table.import().unwrap();
    let trace = rewritten(&exact, |ns| ns / US * US);
    let [few, many] = [30, 1].map(|count| {
        let tuning = Tuning { joined_shards: Some(count), ..Tuning::default() };
        build_in_memory_with(&trace, tuning).unwrap()
    });
    assert!(few.plan.shards.len() < many.plan.shards.len());
    assert!(replay(&few, &|rank, _| rank as i64) == replay(&many, &|rank, _| rank as i64));
}

/// Every time of the wave that rank 2's stall sets off lies in one tick.
#[test]
fn a_wait_that_ends_in_the_tick_of_its_cause_keeps_its_edge() {
    use Collective::{Allgather, Alltoall, Gather, Scan, Scatter, Sync};
    const STALL: i64 = 50_000 * US;
    for (kind, root) in [
        (Allgather, None),
        (Alltoall, None),
        (Sync, None),
        (Scan, None),
        (Gather, Some(1)),
        (Scatter, Some(0)),
    ] {
        let mut trace = TraceBuilder::new(3);
        trace.rank(2).compute(STALL).bytes(1 << 20).recv(0, STALL);
        trace.rank(0).compute(US).bytes(1 << 20).send(2, STALL);
        trace.rank(1).compute(US);
        for rank in 0..2 {
            trace.rank(rank).comm(1).bytes(8).collective(kind, root, STALL).compute(US);
        }
        let graph = build(&trace.finish(), None);
        assert_eq!(graph.report.count("edges_dropped"), 0, "{kind:?}");
        let sooner = |rank, event| if (rank, event) == (2, 0) { -STALL } else { 0 };
        assert!(replay(&graph, &sooner)[1][2].end < 300 * US, "{kind:?}");
    }
}

/// Both sends were in fact buffered, and taking them for rendezvous would make each wait for the other.
#[test]
fn ties_that_form_a_cycle_lose_their_least_certain_edges() {
    let mut trace = TraceBuilder::new(2);
    for (rank, peer) in [(0, 1), (1, 0)] {
        let rank =
            trace.rank(rank).compute(US).bytes(1 << 20).send(peer, 2 * US).recv(peer, 2 * US);
        rank.bytes(8).collective(Collective::Allgather, None, 2 * US);
    }
    let trace = trace.finish();
    assert_eq!(build(&trace, None).report.count("edges_dropped"), 2);
    let links: Vec<_> = shaken(&trace, None)[0].iter().map(|entry| entry.links.len()).collect();
    assert_eq!(links, [0, 0, 2, 1]);
}

//! Seeded traces with no sense in them: each is refused or replays, and none panics or hangs.

use ripplecast_graph::{BuildError, build_in_memory};
use ripplecast_trace::{
    ChunkSink, Collective, CommId, MemoryTrace, Op, Part, PartKind, RankId, TraceBuilder,
    TraceHeader,
};

use crate::habits::{MPICH, OPEN_MPI, under};
use crate::layout::assert_same_in_any_windows;
use crate::replay::{as_recorded, assert_gives_back, build};

pub struct Dice(pub u64);

impl Dice {
    pub fn below(&mut self, limit: u64) -> u64 {
        self.0 =
            self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (self.0 >> 33) % limit
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len() as u64) as usize]
    }
}

/// Messages and collectives in one global order, at times that fit it loosely or not at all.
/// `chaos` is the percentage of parts that are replaced by any part whatever.
/// Without `places`, a scan does not give its rank in the communicator, as a table need not.
fn program(seed: u64, chaos: u64, places: bool) -> MemoryTrace {
    use Collective::*;
    use PartKind::{
        BufferedSend, Cancelled, Complete, Freed, Matched, MatchedProbe, MatchedRecv, Probe, Recv,
        Send, SyncSend,
    };
    let dice = &mut Dice(seed);
    let (ranks, tick_ns) = (2 + dice.below(5) as u32, dice.pick(&[1, 1000, 50_000]));
    let (mut trace, slack) = (TraceBuilder::new(ranks).ranks_per_node(2), dice.pick(&[1, 3, 20]));
    let mut open = vec![Vec::new(); ranks as usize];
    for round in 0..20 + dice.below(60) {
        let (from, to) = (dice.below(ranks.into()) as u32, dice.below(ranks.into()) as u32);
        let (tag, bytes) = (dice.below(2) as i32, dice.pick(&[0, 8, 1 << 20, u64::MAX]));
        let part = |kind, peer| Part { peer: RankId(peer), tag, bytes, ..Part::new(kind) };
        let kind = dice.pick(&[
            Allgather, Allreduce, Allreduce, Alltoall, Barrier, Bcast, Gather, Reduce, Scan,
            Scatter, Sync,
        ]);
        let comm = dice.below(2) as u32;
        let member = |rank: u32| {
            (
                rank,
                Op::Collective(kind),
                Part {
                    comm: CommId(comm.into()),
                    tag: if places { (rank - comm) as i32 } else { 0 },
                    ..part(PartKind::Collective(kind), from)
                },
            )
        };
        let mut calls: Vec<_> = match dice.below(4) {
            0 => (comm..ranks).map(member).collect(),
            _ => vec![
                (from, Op::Send, part(dice.pick(&[Send, Send, BufferedSend, SyncSend]), to)),
                (to, Op::Recv, part(Recv, from)),
            ],
        };
        if calls[0].1 == Op::Send && dice.below(6) == 0 {
            calls.insert(1, (to, Op::Probe, part(Probe, from)));
        }
        for (rank, op, mut part) in calls {
            let (own, open) = (trace.rank(rank).step(round as u32 / 10), &mut open[rank as usize]);
            let later = |dice: &mut Dice, now_ns: i64| {
                now_ns.max((round * 4 + dice.below(slack)) as i64 * tick_ns)
            };
            own.compute_until(later(dice, own.now_ns()));
            if op != Op::Probe && (dice.below(3) == 0 || (from == to && op == Op::Send)) {
                part.request = Some(round * 2 + u64::from(op == Op::Send));
                open.extend(part.request);
            }
            if dice.below(100) < chaos {
                let kind = dice.pick(&[
                    Send,
                    Recv,
                    Probe,
                    Complete,
                    Matched,
                    Cancelled,
                    Freed,
                    part.kind,
                    MatchedProbe,
                    MatchedRecv,
                    BufferedSend,
                ]);
                let peer = RankId(dice.pick(&[from, to, to, ranks, RankId::NONE.0]));
                part =
                    Part { kind, peer, request: dice.pick(&[None, open.first().copied()]), ..part };
            }
            let op = if dice.below(100) < chaos {
                dice.pick(&[
                    Op::Compute,
                    Op::Flush,
                    Op::Test,
                    Op::Collective(kind),
                    Op::BufferDetach,
                ])
            } else if op == Op::Send && part.request.is_some() {
                Op::Isend
            } else {
                op
            };
            let mut parts = vec![part];
            if part.kind == PartKind::Collective(Alltoall) && dice.below(3) > 0 {
                parts[0].kind = PartKind::SparseAlltoall;
                let peer = |kind, peer| Part { kind, peer: RankId(peer), request: None, ..part };
                parts.extend([peer(PartKind::From, from), peer(PartKind::To, to)]);
            }
            own.call(op, &parts, later(dice, own.now_ns()) + dice.below(2) as i64 * tick_ns);
            let sends_to_itself = from == to && matches!(op, Op::Send | Op::Isend);
            if dice.below(3) == 0 && !sends_to_itself && op != Op::Probe {
                let ended: Vec<_> =
                    open.drain(dice.below(open.len() as u64 + 1) as usize..).collect();
                own.test(&ended, later(dice, own.now_ns()));
            }
        }
    }
    let trace = trace.finish();
    trace
        .begin(&TraceHeader { partial: chaos > 0 && seed.is_multiple_of(2), ..trace.header() })
        .unwrap();
    trace
}

/// Whether the trace was built.
fn check(seed: u64, chaos: u64) -> bool {
    let library = [OPEN_MPI, MPICH][seed as usize / 2 % 2];
    check_one(seed, program(seed, chaos, true))
        & check_one(seed, program(seed, chaos, false))
        & check_one(seed, under(library, program(seed, chaos, true)))
}

fn check_one(seed: u64, trace: MemoryTrace) -> bool {
    let whole = match build_in_memory(&trace) {
        Ok(graph) => graph,
        Err(BuildError::Refused { .. }) => return false,
        Err(error) => panic!("seed {seed}: {error}"),
    };
    let ends = |graph| as_recorded(graph).into_iter().flatten().map(|e| e.end).collect::<Vec<_>>();
    let windowed = build(&trace, Some(3 + seed % 20));
    assert_eq!(ends(&windowed), ends(&whole), "seed {seed}");
    if whole.report.repaired == 0 {
        assert_same_in_any_windows(&trace, &[3 + seed % 20], &format!("seed {seed}"));
    }
    if whole.report.repaired == 0 && whole.report.partial.is_none() {
        assert_gives_back(&as_recorded(&whole), &trace);
    }
    true
}

#[test]
fn a_possible_program_is_built_whatever_its_clocks_say() {
    (0..seeds()).for_each(|seed| {
        assert!(
            check(seed, 0),
            "seed {seed}: {}",
            build_in_memory(&program(seed, 0, false)).unwrap_err()
        )
    });
}

#[test]
fn a_damaged_program_is_built_or_refused() {
    let built = (0..seeds()).filter(|&seed| check(seed, 1 + seed % 7)).count() as u64;
    assert!(built > seeds() / 10 && built < seeds(), "{built}");
}

pub fn seeds() -> u64 {
    std::env::var("RIPPLECAST_TEST_SEEDS").map_or(100, |seeds| seeds.parse().unwrap())
}

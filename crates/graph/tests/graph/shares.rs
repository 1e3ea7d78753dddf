//! Collectives in which some members have no share, and some leave early or late.

use ripplecast_trace::{Collective, Op, Part, PartKind, RankBuilder, RankId, TraceBuilder};

use crate::layout::{assert_same_in_any_windows, seeds};
use crate::replay::{build, replay};

const US: i64 = 1000;

fn enter(rank: &mut RankBuilder, (kind, root): (Collective, RankId), bytes: u64, us: [i64; 2]) {
    let part = Part { peer: root, ..Part::new(PartKind::Collective(kind)) }.with_size(bytes);
    rank.compute_until(us[0] * US).call(Op::Collective(kind), &[part], us[1] * US);
}

/// The transfer takes as long as the wait before it, so no one entry is close to the call's end.
#[test]
fn members_that_stayed_until_an_empty_one_came_wait_for_all() {
    for (kind, bytes) in [(Collective::Allgather, 8), (Collective::Allreduce, 0)] {
        let mut trace = TraceBuilder::new(3);
        for (rank, bytes, entry_us) in [(0, bytes, 10), (1, 0, 20), (2, 0, 500)] {
            enter(trace.rank(rank), (kind, RankId::NONE), bytes, [entry_us, 1000]);
        }
        let graph = build(&trace.finish(), None);
        let end_us = |late, us: i64| {
            replay(&graph, &|rank, event| i64::from((rank, event) == (late, 0)) * us * US)[0][1].end
                / US
        };
        assert_eq!([end_us(2, -400), end_us(2, 400), end_us(1, 880)], [600, 1400, 1400]);
    }
}

#[test]
fn empty_shares_and_early_leavers_give_one_graph_whatever_the_windows() {
    use Collective::{Allgather, Alltoall, Barrier, Gather};
    for seed in 0..seeds() / 2 {
        let (mut random, mut trace) = (fastrand::Rng::with_seed(seed), TraceBuilder::new(6));
        let mut now = [0; 6];
        for _ in 0..25 {
            let kind = [Gather, Allgather, Alltoall, Barrier][random.usize(..4)];
            let root = if kind == Gather { RankId(random.u32(..6)) } else { RankId::NONE };
            let sizes = [(); 6].map(|()| 8 * random.u64(..2));
            let entries = now.map(|now| now + random.i64(0..4) * random.i64(0..30));
            let holds_all = kind == Barrier || random.u8(..3) == 0;
            let givers = (0..6).filter(|&rank| sizes[rank] > 0 || holds_all);
            let last = givers.map(|rank| entries[rank]).max().unwrap_or(0);
            for rank in 0..6 {
                let is_leaf = kind == Gather && rank != root.index();
                let waits = kind == Barrier || !is_leaf && random.u8(..8) > 0;
                now[rank] = entries[rank].max(if waits { last } else { 0 }) + random.i64(0..3);
                enter(
                    trace.rank(rank as u32),
                    (kind, root),
                    sizes[rank],
                    [entries[rank], now[rank]],
                );
            }
        }
        assert_same_in_any_windows(&trace.finish(), &[3, 11, 40], &format!("seed {seed}"));
    }
}

/// Rank 2 has no data for anybody, and comes first in turn 0. In turn 1 it comes at `late_us`, and
/// the others leave at `leave_us`. Gives the ranks that a delay of it in turn 0 holds up there, and
/// what runs are told that the trace does.
fn held_by_an_empty_member(
    (kind, request): (PartKind, Option<u64>),
    [late_us, leave_us]: [i64; 2],
) -> (Vec<usize>, String) {
    let collective = if let PartKind::Collective(it) = kind { it } else { Collective::Alltoall };
    let peer = if collective == Collective::Gather { RankId(0) } else { RankId::NONE };
    let mut trace = TraceBuilder::new(3);
    for rank in 0..3 {
        let bytes = if rank == 2 { 0 } else { 8 };
        let mut parts = vec![Part { peer, request, ..Part::new(kind) }.with_size(bytes)];
        let peers = [PartKind::From, PartKind::To].into_iter();
        let peers = peers.filter(|_| kind == PartKind::SparseAlltoall && rank < 2);
        parts.extend(peers.map(|kind| Part { peer: RankId(1 - rank), bytes, ..Part::new(kind) }));
        let turns = match rank {
            2 => [[10, 103], [late_us, leave_us.max(late_us + 2)]],
            _ => [[100, 103], [1000, leave_us]],
        };
        let own = trace.rank(rank);
        for [entry_us, exit_us] in turns {
            own.compute_until(entry_us * US);
            match request {
                None => own.call(Op::Collective(collective), &parts, exit_us * US),
                Some(request) => own
                    .call(Op::Icollective(collective), &parts, (entry_us + 1) * US)
                    .wait(&[request], exit_us * US),
            };
        }
    }
    let trace = trace.finish();
    assert_same_in_any_windows(&trace, &[2, 3, 5], "an empty member");
    let graph = build(&trace, None);
    let after = replay(&graph, &|rank, event| i64::from((rank, event) == (2, 0)) * 5000 * US);
    let is_held = |&rank: &usize| after[rank][1 + usize::from(request.is_some())].end > 5000 * US;
    ((0..2).filter(is_held).collect(), told(&graph.plan.unmodelled))
}

fn told(unmodelled: &[String]) -> String {
    let ends = unmodelled.iter().map(|it| it.split_once("no data for them, which the trace "));
    ends.map(|parts| parts.unwrap().1).collect()
}

#[test]
fn one_instance_tells_whether_the_library_waits_for_an_empty_member() {
    use Collective::{Allgather, Alltoall, Gather};
    let kinds = [Gather, Allgather, Alltoall].map(PartKind::Collective);
    for kind in kinds.into_iter().chain([PartKind::SparseAlltoall]) {
        for form in [(kind, None), (kind, Some(1))] {
            let seen = [[2000, 2003], [2000, 1003], [500, 1003], [1100, 2000]];
            let all = if kind == PartKind::Collective(Gather) { vec![0] } else { vec![0, 1] };
            let expected =
                [(all, ""), (vec![], ""), (vec![], "leaves open"), (vec![], "leaves open")];
            let expected = expected.map(|(held, told)| (held, told.into()));
            assert_eq!(seen.map(|us| held_by_an_empty_member(form, us)), expected, "{form:?}");
        }
    }
}

/// Ranks 0 and 1 exchange, and so do 2 and 3. Rank 1 comes first and rank 3 last.
#[test]
fn a_delay_stays_in_its_pair_unless_the_library_holds_all() {
    for (exits_us, expected) in
        [([3103; 4], vec![0, 1, 2, 3]), ([3003, 3003, 3103, 3103], vec![0, 1])]
    {
        let mut trace = TraceBuilder::new(4);
        for (rank, (entry_us, exit_us)) in
            (0..).zip([3000, 1000, 3050, 3100].into_iter().zip(exits_us))
        {
            let peer = |kind| Part { peer: RankId(rank ^ 1), bytes: 4, ..Part::new(kind) };
            let own = Part::new(PartKind::SparseAlltoall).with_size(4);
            let parts = [own, peer(PartKind::From), peer(PartKind::To)];
            let op = Op::Collective(Collective::Alltoall);
            trace.rank(rank).compute_until(entry_us * US).call(op, &parts, exit_us * US);
        }
        let graph = build(&trace.finish(), None);
        let after = replay(&graph, &|rank, event| i64::from((rank, event) == (1, 0)) * 9000 * US);
        assert_eq!(Vec::from_iter((0..4).filter(|&rank| after[rank][1].end > 9000 * US)), expected);
        assert_eq!(told(&graph.plan.unmodelled), "");
    }
}

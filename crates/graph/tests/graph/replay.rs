//! Replays tiles as their format describes them, and checks every rule of that format on the way.

use ripplecast_graph::{MemoryGraph, Tuning, build_in_memory_with};
use ripplecast_tile::{End, LinkKind, Phase, Seen, ShardId, Tile, WindowId};
use ripplecast_trace::{
    Chunk, ChunkBody, ChunkHash, ChunkSink, MemoryTrace, Op, RankDeclaration, RankHasher, RankId,
};

#[derive(Clone, Debug, PartialEq)]
pub struct Entry {
    pub event: u64,
    pub events: u32,
    pub phase: Phase,
    pub start: i64,
    pub end: i64,
    pub residual: i64,
    pub links: Vec<LinkKind>,
    /// For each edge, when its cause started and what it costs.
    pub causes: Vec<(i64, i64)>,
    pub unlinked: bool,
}

/// By rank, on the trace's clock.
pub type Timeline = Vec<Vec<Entry>>;

#[derive(Default)]
struct Rank {
    now: i64,
    event: u64,
    open: Option<i64>,
    seen: (Phase, Vec<Seen>),
}

struct Cursor {
    rank: usize,
    entry: usize,
    phases: std::vec::IntoIter<Phase>,
    edge: usize,
    post: usize,
}

fn cursors(graph: &MemoryGraph, shard: usize, tile: &Tile, ranks: &[Rank]) -> Vec<Cursor> {
    let (mut edge, mut post) = (0, tile.carried as usize);
    let tracks = tile.track_spans().zip(&tile.tracks).zip(&graph.plan.shards[shard].ranks);
    let cursor = |(((spans, entries), track), rank): ((_, &ripplecast_tile::Track), &RankId)| {
        let (spans, entries): (&[ripplecast_tile::Span], std::ops::Range<usize>) = (spans, entries);
        let phases: Vec<_> = spans.iter().flat_map(|s| vec![s.phase; s.entries as usize]).collect();
        let state = &ranks[rank.index()];
        if let Some(&phase) = phases.first() {
            assert_eq!(track.first_event, state.event);
            let mut seen = if state.seen.0 == phase { state.seen.1.clone() } else { vec![] };
            seen.sort();
            assert_eq!(tile.seen[track.seen as usize], seen);
        }
        let cursor = Cursor {
            rank: rank.index(),
            entry: entries.start,
            phases: phases.into_iter(),
            edge,
            post,
        };
        for action in entries.map(|entry| tile.action_of(entry)) {
            (edge, post) = (edge + action.edges as usize, post + usize::from(action.posts));
        }
        cursor
    };
    tracks.map(cursor).collect()
}

/// `change` is added to the residual of each (rank, event).
pub fn replay(graph: &MemoryGraph, change: &dyn Fn(usize, u64) -> i64) -> Timeline {
    let plan = &graph.plan;
    let mut ranks: Vec<_> = (plan.rank_start.iter())
        .map(|start| Rank { now: (*start + plan.origin).0, ..Rank::default() })
        .collect();
    let mut timeline = vec![Vec::new(); ranks.len()];
    let mut carried = vec![Vec::new(); plan.shards.len()];
    for (number, window) in (0..).zip(&plan.windows) {
        let tiles: Vec<_> = (0..plan.shards.len() as u32)
            .map(|s| graph.tile(WindowId(number), ShardId(s)))
            .collect();
        let mut slots: Vec<Vec<Option<i64>>> = std::mem::take(&mut carried);
        let mut wires = Vec::new();
        for (shard, tile) in tiles.iter().enumerate() {
            assert_eq!(slots[shard].len(), tile.carried as usize);
            slots[shard].resize(tile.slots() as usize, None);
            let mut to = tile.first_inlet_slot() as usize..;
            for inlet in &tile.inlets {
                let from = &tiles[inlet.from.index()];
                let at = from.outlets.iter().position(|outlet| outlet.to.index() == shard).unwrap();
                assert_eq!(from.outlets[at].values, inlet.values);
                let skip = from.outlets[..at].iter().map(|outlet| outlet.values as usize).sum();
                let sent = from.outlet_slot.iter().skip(skip).take(inlet.values as usize);
                wires.extend(
                    sent.map(|&slot| {
                        (inlet.from.index(), slot as usize, shard, to.next().unwrap())
                    }),
                );
            }
        }
        assert_eq!(wires.len(), tiles.iter().map(|tile| tile.outlet_slot.len()).sum::<usize>());
        let mut all: Vec<_> =
            tiles.iter().enumerate().map(|(s, tile)| cursors(graph, s, tile, &ranks)).collect();
        let (mut events, mut moved) = (0, true);
        while std::mem::take(&mut moved) {
            for ((tile, slots), cursors) in tiles.iter().zip(&mut slots).zip(&mut all) {
                for cursor in cursors {
                    let rank = &mut ranks[cursor.rank];
                    while let Some(entry) = step(tile, slots, cursor, rank, &mut moved, change) {
                        assert!(window.phases.iter().any(|own| own.contains(&entry.phase)));
                        events += u64::from(entry.events);
                        timeline[cursor.rank].extend((entry.events > 0).then_some(entry));
                    }
                }
                let mut inputs = tile.join_slot.iter();
                for (slot, &count) in (tile.first_join_slot() as usize..).zip(&tile.join_inputs) {
                    let values: Vec<_> =
                        inputs.by_ref().take(count as usize).map(|&s| slots[s as usize]).collect();
                    if slots[slot].is_none() && values.iter().all(Option::is_some) {
                        (slots[slot], moved) = (values.into_iter().max().flatten(), true);
                    }
                }
            }
            wires.retain(|&(from, slot, to, inlet)| {
                slots[to][inlet] = slots[from][slot];
                moved |= slots[to][inlet].is_some();
                slots[to][inlet].is_none()
            });
        }
        assert!(
            all.iter().flatten().all(|cursor| cursor.phases.len() == 0),
            "window {number} has a cycle"
        );
        assert_eq!(events, window.events);
        let carry = |(tile, slots): (&Tile, &Vec<Option<i64>>)| {
            tile.carry.iter().map(|&slot| Some(slots[slot as usize].unwrap())).collect()
        };
        carried = tiles.iter().zip(&slots).map(carry).collect();
        if window.cut {
            let last_entry = ranks.iter().map(|rank| rank.open.unwrap()).max();
            assert!(carried.iter().all(|slots: &Vec<_>| *slots == [last_entry]));
        }
        if number > 0 && plan.windows[number as usize - 1].cut {
            for (tile, cursors) in tiles.iter().map(|tile| (tile, tile.track_spans())) {
                let mut edges = (0..tile.entries()).scan(0, |edge, entry| {
                    Some(std::mem::replace(edge, *edge + tile.action_of(entry).edges as usize))
                });
                for (_, entries) in cursors {
                    let first_edge = edges.by_ref().take(entries.len()).collect::<Vec<_>>()[0];
                    let action = tile.action_of(entries.start);
                    assert!(action.resumes && action.edges == 1 && tile.edge_slot[first_edge] == 0);
                }
            }
        }
    }
    assert!(ranks.iter().all(|rank| rank.open.is_none()) && carried.iter().all(Vec::is_empty));
    timeline
}

fn step(
    tile: &Tile,
    slots: &mut [Option<i64>],
    cursor: &mut Cursor,
    rank: &mut Rank,
    moved: &mut bool,
    change: &dyn Fn(usize, u64) -> i64,
) -> Option<Entry> {
    let (phase, action) = (*cursor.phases.as_slice().first()?, tile.action_of(cursor.entry));
    assert_eq!(action.resumes, rank.open.is_some());
    let start = rank.open.unwrap_or(rank.now + tile.gap.get_ns(cursor.entry));
    if action.posts {
        assert!(!action.resumes);
        *moved |= slots[cursor.post].replace(start).is_none();
    }
    let edges = cursor.edge..cursor.edge + action.edges as usize;
    let arrival = |edge| Some(slots[tile.edge_slot[edge] as usize]? + tile.edge_cost.get_ns(edge));
    let ready = edges.clone().try_fold(start, |ready, edge| Some(ready.max(arrival(edge)?)))?;
    let (event, events, residual) = (rank.event, action.events, tile.residual.get_ns(cursor.entry));
    let end = ready + residual + change(cursor.rank, event);
    (rank.now, rank.event, rank.open) =
        (end, event + u64::from(events), (events == 0).then_some(start));
    let seen = Seen { region: action.region, compute: action.op == Op::Compute };
    if rank.seen.0 != phase {
        rank.seen = (phase, Vec::new());
    }
    if !rank.seen.1.contains(&seen) {
        rank.seen.1.push(seen);
    }
    cursor.phases.next();
    (cursor.entry, cursor.edge, cursor.post) =
        (cursor.entry + 1, edges.end, cursor.post + usize::from(action.posts));
    *moved = true;
    let cause = |edge| (slots[tile.edge_slot[edge] as usize].unwrap(), tile.edge_cost.get_ns(edge));
    let (causes, unlinked) = (edges.clone().map(cause).collect(), action.unlinked);
    let links = edges.map(|edge| tile.link_of(edge).kind).collect();
    Some(Entry { event, events, phase, start, end, residual, links, causes, unlinked })
}

/// The graph as an end of the range has it.
pub fn at_end(graph: &MemoryGraph, end: End) -> MemoryGraph {
    let mut own = graph.clone();
    for (window, tiles) in graph.plan.windows.iter().zip(&mut own.tiles) {
        for tile in tiles.iter_mut().filter(|_| window.has_end(end)) {
            *tile = end.tile(tile).unwrap();
        }
    }
    own
}

pub fn as_recorded(graph: &MemoryGraph) -> Timeline {
    replay(graph, &|_, _| 0)
}

pub fn end_of(timeline: &Timeline) -> i64 {
    timeline.iter().filter_map(|rank| Some(rank.last()?.end)).max().unwrap()
}

/// Each rank's starts and ends.
pub fn recorded(trace: &MemoryTrace) -> Vec<Vec<(i64, i64)>> {
    let of_rank = |rank| {
        let bodies =
            trace.chunks(RankId(rank)).into_iter().map(|c| ChunkBody::decode(&c.bytes).unwrap());
        bodies
            .flat_map(|body| body.events().map(|e| (e.start.0, e.end.0)).collect::<Vec<_>>())
            .collect()
    };
    (0..trace.header().ranks).map(of_rank).collect()
}

/// The trace with every time changed.
pub fn rewritten(trace: &MemoryTrace, time_ns: impl Fn(i64) -> i64) -> MemoryTrace {
    rewritten_by_rank(trace, |_, own_ns| time_ns(own_ns))
}

pub fn rewritten_by_rank(trace: &MemoryTrace, time_ns: impl Fn(u32, i64) -> i64) -> MemoryTrace {
    edited(trace, |chunk, body| {
        body.start
            .iter_mut()
            .chain(&mut body.end)
            .chain(body.notes.report.iter_mut().map(|report| &mut report.at))
            .for_each(|time| time.0 = time_ns(chunk.rank.0, time.0))
    })
}

pub fn edited(trace: &MemoryTrace, edit: impl Fn(&Chunk, &mut ChunkBody)) -> MemoryTrace {
    let copy = MemoryTrace::default();
    copy.begin(&trace.header()).unwrap();
    let declarations = trace.declarations();
    for rank in (0..trace.header().ranks).map(RankId) {
        let mut hasher = RankHasher::default();
        for chunk in trace.chunks(rank) {
            let mut body = ChunkBody::decode(&chunk.bytes).unwrap();
            edit(&chunk, &mut body);
            let bytes = body.encode();
            hasher.push(ChunkHash::of(&bytes));
            copy.chunk(Chunk { bytes, ..chunk }).unwrap();
        }
        if let Some(declaration) = declarations.iter().find(|own| own.rank == rank) {
            copy.declare(RankDeclaration { hash: hasher.hash(), ..*declaration }).unwrap();
        }
    }
    copy
}

pub fn assert_gives_back(timeline: &Timeline, trace: &MemoryTrace) {
    for (rank, (entries, events)) in timeline.iter().zip(recorded(trace)).enumerate() {
        assert_eq!(entries.iter().map(|entry| entry.events as usize).sum::<usize>(), events.len());
        for entry in entries {
            let (first, last) =
                (entry.event as usize, entry.event as usize + entry.events as usize - 1);
            assert_eq!(
                (entry.start, entry.end),
                (events[first].0, events[last].1),
                "rank {rank}: {entry:?}"
            );
        }
    }
}

/// Builds with windows of this size, and checks that stretches make no difference.
pub fn build(trace: &MemoryTrace, window_events: Option<u64>) -> MemoryGraph {
    let with = |stretch_windows| {
        build_in_memory_with(trace, Tuning { window_events, stretch_windows, ..Tuning::default() })
            .unwrap()
    };
    let whole = with(Some(1 << 30));
    let windows = whole.plan.windows.len() as u32;
    assert!(whole == with(Some(windows.div_ceil(12))), "stretches changed the graph");
    whole
}

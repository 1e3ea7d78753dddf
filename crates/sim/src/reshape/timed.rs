//! One recorded tile, replayed by itself: when each call that has edges began and ended, and when each cause came.

use std::ops::Range;

use bytes::Bytes;
use ripplecast_tile::{Decoder, Lengths, Link, LinkKind, ShardId, Tile};
use ripplecast_trace::RankId;

use super::read::is_other_end;
use crate::SimError;

pub(super) struct Timed {
    pub tile: Tile,
    pub lengths: Lengths,
    /// In no order.
    pub waits: Vec<Wait>,
    /// For each slot, its time and whose it is.
    slots: Vec<Option<(i64, RankId)>>,
}

/// An entry that has edges.
pub(super) struct Wait {
    pub rank: RankId,
    pub entry: usize,
    pub edges: Range<usize>,
    pub start_ns: i64,
    pub end_ns: i64,
}

/// Where a track's replay stands.
struct Cursor {
    entries: Range<usize>,
    edge: usize,
    post: usize,
    clock_ns: i64,
    /// Whether the clock is at the start of the next entry, and how many of its edges have their causes.
    has_begun: bool,
    known: usize,
}

impl Timed {
    /// Takes a whole tile, and the ranks of its shard.
    pub fn of(bytes: &Bytes, ranks: &[RankId]) -> Result<Self, SimError> {
        let (program, inputs) = Decoder::default().inputs(ShardId(0), bytes)?;
        let tile = program.with_detail(bytes)?.tile;
        let (lengths, mut slots) = (Lengths::of(&tile), vec![None; tile.slots() as usize]);
        let given = (0..tile.carried).chain(tile.first_inlet_slot()..);
        given
            .zip(inputs.slots)
            .for_each(|(at, it)| slots[at as usize] = Some((it.time.0, it.rank)));

        let (mut edge, mut post, mut cursors) = (0, tile.carried as usize, Vec::new());
        for ((_, entries), began) in tile.track_spans().zip(inputs.began) {
            let actions = entries.clone().map(|entry| tile.action_of(entry));
            cursors.push(Cursor {
                entries,
                edge,
                post,
                clock_ns: began.0,
                has_begun: false,
                known: 0,
            });
            for action in actions {
                (edge, post) = (edge + action.edges as usize, post + usize::from(action.posts));
            }
        }
        let mut inputs = &tile.join_slot[..];
        let next_inputs = |&count: &u32| inputs.split_off(..count as usize).unwrap_or_default();
        let joins = Vec::from_iter(tile.join_inputs.iter().map(next_inputs));

        // Tracks and then joins are tasks. One that lacks a slot is due again once that is filled.
        let (mut joined, mut waits) = (vec![0; joins.len()], Vec::new());
        let mut due = Vec::from_iter(0..cursors.len() + joins.len());
        let mut waiting = rustc_hash::FxHashMap::<usize, Vec<usize>>::default();
        while let Some(task) = due.pop() {
            let mut fill = |slots: &mut [_], slot: usize, value| {
                slots[slot] = value;
                due.extend(waiting.remove(&slot).unwrap_or_default());
            };
            let first_empty = |slots: &[Option<_>], wanted: &[u32], known: &mut usize| {
                *known +=
                    wanted[*known..].iter().take_while(|&&it| slots[it as usize].is_some()).count();
                wanted.get(*known).copied()
            };
            let lacks = match task.checked_sub(cursors.len()) {
                Some(join) => first_empty(&slots, joins[join], &mut joined[join]).or_else(|| {
                    let latest = joins[join].iter().filter_map(|&it| slots[it as usize]).max();
                    fill(&mut slots, tile.first_join_slot() as usize + join, latest);
                    None
                }),
                None => loop {
                    let (own, rank) = (&mut cursors[task], ranks[task]);
                    let Some(entry) = own.entries.clone().next() else { break None };
                    let action = tile.action_of(entry);
                    if !std::mem::replace(&mut own.has_begun, true) {
                        own.clock_ns += lengths.gap_ns[entry];
                        if action.posts {
                            fill(&mut slots, own.post, Some((own.clock_ns, rank)));
                            own.post += 1;
                        }
                    }
                    let edges = own.edge..own.edge + action.edges as usize;
                    let lacks = first_empty(&slots, &tile.edge_slot[edges.clone()], &mut own.known);
                    if lacks.is_some() {
                        break lacks;
                    }
                    let arrival_ns = |edge: usize| {
                        Some(slots[tile.edge_slot[edge] as usize]?.0 + lengths.cost_ns[edge])
                    };
                    let start_ns = own.clock_ns;
                    let ready_ns = edges.clone().filter_map(arrival_ns).fold(start_ns, i64::max);
                    let end_ns = ready_ns + lengths.residual_ns[entry];
                    (own.entries.start, own.edge, own.clock_ns) = (entry + 1, edges.end, end_ns);
                    (own.has_begun, own.known) = (false, 0);
                    waits.extend((!edges.is_empty()).then_some(Wait {
                        rank,
                        entry,
                        edges,
                        start_ns,
                        end_ns,
                    }));
                },
            };
            lacks.inspect(|&slot| waiting.entry(slot as usize).or_default().push(task));
        }
        match waiting.is_empty() {
            true => Ok(Self { tile, lengths, waits, slots }),
            false => Err(SimError::Inconsistent("a tile's calls wait for each other")),
        }
    }

    fn cause(&self, edge: usize) -> (i64, RankId) {
        self.slots[self.tile.edge_slot[edge] as usize].expect("all have been replayed")
    }

    /// When an edge's cause started.
    pub fn cause_ns(&self, edge: usize) -> i64 {
        self.cause(edge).0
    }

    /// Each of a call's edges, with its link and the other end of its message.
    pub fn edges(&self, wait: &Wait) -> impl Iterator<Item = (usize, &Link, RankId)> {
        let first = wait.edges.start;
        wait.edges.clone().map(move |edge| {
            let link = self.tile.link_of(edge);
            let of_peer = match link.kind {
                LinkKind::Pull => {
                    (first..edge).rfind(|&it| is_other_end(self.tile.link_of(it), link))
                }
                _ => Some(edge),
            };
            (edge, link, of_peer.map_or(RankId::NONE, |it| self.cause(it).1))
        })
    }
}

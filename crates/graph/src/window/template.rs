//! Builds a window from its times alone, if an earlier one had the same patterns. Both must
//! begin and end at a cut or at *rest*, where no rank is in a call or has anything open.
//!
//! Times bear on a graph's structure only where a cause comes no earlier than its call's end, or a
//! call is far over its cost. A template is made only from a window without either, and gives up on
//! any other. So its tiles are those that matching would have given, byte for byte.

use std::hash::BuildHasher;
use std::sync::Arc;

use bytes::Bytes;
use rayon::prelude::*;
use ripplecast_tile::{Arrival, Filled, Lengths, Link, Phase, Recorded, RegionId, Shard, Tile};
use ripplecast_tile::{TileTemplate, TileTimes, Window, WindowTemplate};
use ripplecast_trace::{Nanos, RankId};
use rustc_hash::FxHashMap;

use super::collectives::Entry;
use super::cut::{Cut, CutCalls};
use super::ties::Firmness;
use super::track::{Rest, Track};
use super::wait::{Edges, FAR_OVER_NS, Source, Wait};
use super::{Matched, emit};
use crate::slice::{self, Head, Order, Pattern, Slice, Times, damaged};
use crate::table::{Keyed, Table, mix};
use crate::windows::Boundary;
use crate::{BuildError, Groups, Recipe};

pub(super) struct Template {
    pub key: u64,
    pub tiles: WindowTemplate,
    pub shards: Vec<ShardTemplate>,
    /// By group.
    pub orders: Vec<Arc<Order>>,
    /// Those of the cut that the window ends at, if it does.
    pub calls: Option<Arc<CutCalls>>,
    pub events: u64,
    /// About how many windows it has served of late.
    pub uses: u32,
}

/// Where a window begins.
#[derive(Clone, Copy)]
pub(super) enum Start<'a> {
    Cut(&'a Cut),
    /// By rank.
    Rest(&'a [Track]),
}

pub(super) enum End {
    Cut(Cut),
    /// By shard and track.
    Rest(Vec<Vec<Rest>>),
}

pub(super) struct ShardTemplate {
    rules: Vec<Rules>,
    /// For each track, an index into `rules`.
    tracks: Vec<u32>,
    edge_slot: Vec<u32>,
    /// For each link, its cost in the model.
    link_ns: Vec<i64>,
    /// The slot with the last entry into the cut that ends it.
    last_entry: Option<u32>,
}

/// What tracks have in common. Entry 0 is the call that a track resumes after a cut, if it does.
#[derive(Default, PartialEq, Eq, Hash)]
struct Rules {
    /// The entries whose starts fill slots, each with its origin.
    posts: Vec<(u32, RegionId)>,
    /// Any other entry is only work, however long it takes.
    checks: Vec<Check>,
    /// The longest that it may take to leave the cut that its last entry enters.
    leaving_ns: i64,
    /// Whether its first entry begins a phase.
    changes_at_once: bool,
    /// Of the calls that it starts: their events, their halves, and the last in MPI.
    events: u64,
    halves: u32,
    last_in_mpi: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Check {
    entry: u32,
    edges: u32,
    /// Whether it must take time, lest it be part of a tie.
    closes: bool,
    /// The longest residual that needs no other edge or mark.
    usual_ns: i64,
}

impl Keyed for Rules {
    fn key(&self) -> u64 {
        rustc_hash::FxBuildHasher.hash_one(self)
    }
}

/// The order of each group's lengths. Groups with one pattern share it.
pub(super) fn orders(slices: &[Slice], patterns: &[Pattern]) -> Vec<Arc<Order>> {
    let hashes = slices.iter().map(|slice| slice.hash);
    let distinct: FxHashMap<_, _> = hashes.clone().zip(patterns).collect();
    let of = |(hash, pattern): (u64, &Pattern)| {
        (hash, Arc::new(Order::of(&pattern.kinds, &pattern.kind)))
    };
    let orders: FxHashMap<_, _> = distinct.into_par_iter().map(of).collect();
    hashes.map(|hash| orders[&hash].clone()).collect()
}

/// Names the structure of a window.
pub(super) fn key(start: Start, slices: &[Slice], end: &Boundary) -> u64 {
    let start = if let Start::Cut(cut) = start { cut.calls.hash } else { 0 };
    slices.iter().fold(mix(start, end.meeting.is_some().into()), |key, slice| mix(slice.hash, key))
}

/// Counts a call's edges, and keeps the cost of the last.
struct Count<'a>(&'a Matched<'a>, u32, i64);

impl Edges for Count<'_> {
    fn add(&mut self, _: Source, _: Entry, link: Link, _: Firmness) -> i64 {
        (self.1, self.2) = (self.1 + 1, self.0.network.anchored_ns(&link));
        self.2
    }
}

impl ShardTemplate {
    /// `None` if the tile's structure rests on its times. `patterns` are by group.
    pub fn of(window: &Matched, shard: &Shard, tile: &Tile, patterns: &[Pattern]) -> Option<Self> {
        tile.links.iter().all(|link| link.queued_bytes == 0).then_some(())?;
        let (mut rules, mut tracks) = (Table::default(), Vec::with_capacity(shard.ranks.len()));
        for (&RankId(rank), (spans, entries)) in shard.ranks.iter().zip(tile.track_spans()) {
            let (group, place) = window.recipe.groups().place(rank);
            let (pattern, track) = (&patterns[group], &window.tracks[rank as usize]);
            let (kinds, mut close) = (pattern.kinds_of(place), 0);
            let (resumed, changes) = (usize::from(track.resumed), pattern.changes_of(place));
            let started = || (resumed..track.calls.len()).map(|index| track.kind(index));
            let mut own = Rules {
                changes_at_once: !track.resumed && changes.first() == Some(&0),
                events: started().map(|call| u64::from(call.events)).sum(),
                halves: pattern.parts[place].halves,
                last_in_mpi: started().rposition(|call| call.is_mpi)? as u32 + 1,
                ..Rules::default()
            };
            (spans.len() + usize::from(own.changes_at_once) == changes.len() + 1
                && entries.len() == kinds.len() + resumed)
                .then_some(())?;
            for ((index, (call, own_kind)), entry) in track.each_call().enumerate().zip(entries) {
                let (action, kind) =
                    (tile.action_of(entry), index.checked_sub(resumed).map(|at| kinds[at]));
                let enters_cut = index == track.done as usize;
                let has_gap = kind.is_some_and(|kind| pattern.kinds[kind as usize].has_gap);
                (own_kind.off_cpu_us == 0
                    && (kind.is_some() || own_kind.events == 1)
                    && has_gap == (tile.gap.get_ns(entry) > 0))
                    .then_some(())?;
                let mut usual_ns = if own_kind.usual_ns < 0 { i64::MAX } else { own_kind.usual_ns };
                if own_kind.closes > 0 {
                    let (mut wait, mut edges) =
                        (Wait::new(window, rank, index, close, None), Count(window, 0, 0));
                    wait.add_edges(&mut edges);
                    let is_alike = edges.1 == action.edges && action.unlinked == wait.lacks_partner;
                    ((is_alike || enters_cut) && !wait.refused && !wait.is_far_over())
                        .then_some(())?;
                    usual_ns = FAR_OVER_NS + if enters_cut { edges.2 } else { wait.hop_ns };
                } else if call.end_ns - call.start_ns > usual_ns {
                    return None;
                }
                let (entry, closes) = ((index + 1 - resumed) as u32, own_kind.closes > 0);
                own.posts.extend(action.posts.then_some((entry, call.origin)));
                if enters_cut {
                    own.leaving_ns = usual_ns;
                } else if usual_ns < i64::MAX {
                    own.checks.push(Check { entry, edges: action.edges, closes, usual_ns });
                }
                close += own_kind.closes as usize;
            }
            tracks.push(rules.number(own));
        }
        let network = window.network;
        let link_ns = tile.links.iter().map(|link| network.anchored_ns(link)).collect();
        let (rules, last_entry) = (rules.items, tile.carry.first().copied());
        Some(Self { rules, tracks, edge_slot: tile.edge_slot.clone(), link_ns, last_entry })
    }

    fn recorded(&self, shard: &Shard, reader: &mut Reader, start: Start) -> Option<Recorded> {
        let posts = self.tracks.iter().map(|&rules| self.rules[rules as usize].posts.len());
        let mut slots = Vec::with_capacity(1 + posts.sum::<usize>());
        let cut = if let Start::Cut(cut) = start { Some(Nanos(cut.last_entry_ns)) } else { None };
        slots.extend(cut.map(|time| Arrival { time, rank: RankId::NONE, region: RegionId(0) }));
        let mut began = Vec::with_capacity(shard.ranks.len());
        for (&rank, &rules) in shard.ranks.iter().zip(&self.tracks) {
            let Read { head, starts_ns, .. } = reader.read(rank)?;
            began.push(cut.unwrap_or(Nanos(head.previous_end_ns)));
            slots.extend(self.rules[rules as usize].posts.iter().map(move |&(entry, region)| {
                Arrival { time: Nanos(starts_ns[entry as usize]), rank, region }
            }));
        }
        Some(Recorded { began, slots })
    }
}

/// Reads ranks' times. It keeps those of the latest group.
struct Reader<'a> {
    groups: Groups,
    /// By group.
    times: &'a [Times<'a>],
    orders: &'a [Arc<Order>],
    /// Empty unless the groups are scattered over the shards, and would each be read many times.
    all: &'a [slice::Lengths],
    group: usize,
    lengths: slice::Lengths,
    starts_ns: Vec<i64>,
}

/// One rank's times.
struct Read<'a> {
    head: &'a Head,
    phases: &'a [Phase],
    /// For each call.
    gap_ns: &'a [i64],
    took_ns: &'a [i64],
    /// For each entry but the first, whose place is left to the caller.
    starts_ns: &'a mut [i64],
}

impl Reader<'_> {
    /// `None` if the slice is damaged.
    fn read(&mut self, rank: RankId) -> Option<Read<'_>> {
        let (group, place) = self.groups.place(rank.0);
        let times = &self.times[group];
        if self.all.is_empty() && std::mem::replace(&mut self.group, usize::MAX) != group {
            times.read_lengths(&self.orders[group], &mut self.lengths)?;
        }
        self.group = group;
        let lengths = self.all.get(group).unwrap_or(&self.lengths);
        let (head, calls) = (times.head(place), times.calls(place));
        let (gap_ns, took_ns) = (&lengths.gap_ns[calls.clone()], &lengths.took_ns[calls]);
        self.starts_ns.resize(took_ns.len() + 1, 0);
        let mut end_ns = head.previous_end_ns;
        for ((start_ns, gap_ns), took_ns) in self.starts_ns[1..].iter_mut().zip(gap_ns).zip(took_ns)
        {
            *start_ns = end_ns + gap_ns;
            end_ns += gap_ns + took_ns;
        }
        Some(Read {
            head,
            phases: times.phases(place),
            gap_ns,
            took_ns,
            starts_ns: &mut self.starts_ns,
        })
    }
}

/// One shard's share of a window.
struct Made {
    tile: Bytes,
    phases: Vec<Phase>,
    /// Where it ends: at a cut, or else at rest.
    last_entry_ns: Option<i64>,
    times_ns: Vec<(i64, i64)>,
    rests: Vec<Rest>,
}

/// A window being built from a template.
struct Filling<'a> {
    recipe: &'a Recipe,
    start: Start<'a>,
    /// For a window that ends at rest, when.
    end_ns: i64,
    recorded: &'a [Recorded],
    filled: Filled<'a>,
}

impl Template {
    /// A window's tiles, and where it ends. `None` if its times call for another structure.
    pub fn build(
        &self,
        recipe: &Recipe,
        start: Start,
        slices: &[Slice],
        &Boundary { time_ns: end_ns, fixed, .. }: &Boundary,
    ) -> Result<Option<(Vec<Bytes>, Window, End)>, BuildError> {
        let groups = recipe.groups();
        let times = slices.par_iter().enumerate().with_min_len(64);
        let times = times.map(|(group, slice)| slice.times(groups.ranks(group as u32).len()));
        let times = &times.collect::<Result<Vec<_>, _>>()?;
        let read = |(times, order): (&Times, &Arc<Order>)| {
            let mut lengths = slice::Lengths::default();
            times.read_lengths(order, &mut lengths).map(|()| lengths)
        };
        let all = times.par_iter().zip(&self.orders).take(if recipe.has_scattered_groups() {
            times.len()
        } else {
            0
        });
        let all = &all.map(read).collect::<Option<Vec<_>>>().ok_or_else(damaged)?;
        let reader = || {
            let (orders, (lengths, starts_ns)) = (&self.orders, Default::default());
            Reader { groups, times, orders, all, group: usize::MAX, lengths, starts_ns }
        };
        let own = self.shards.par_iter().zip(&recipe.plan.shards);
        let recorded =
            own.map_init(reader, |reader, (own, shard)| own.recorded(shard, reader, start));
        let recorded = &recorded.collect::<Option<Vec<_>>>().ok_or_else(damaged)?;
        let window = Filling { recipe, start, end_ns, recorded, filled: self.tiles.fill(recorded) };
        let shards = self.shards.par_iter().zip(&self.tiles.tiles).enumerate();
        let made = shards.map_init(
            || (reader(), Lengths::default()),
            |(reader, lengths), (id, own)| window.make(id, own, reader, lengths),
        );
        let Some(made) = made.collect::<Option<Vec<_>>>() else { return Ok(None) };

        let cut = made[0].last_entry_ns.zip(self.calls.clone());
        let phases = made.iter().flat_map(|made| made.phases.iter().copied());
        let about = Window {
            end: Nanos(made[0].last_entry_ns.unwrap_or(end_ns)),
            cut: cut.is_some(),
            fixed,
            phases: emit::phase_ranges(&recipe.plan, phases),
            events: self.events,
        };
        let (tiles, (times_ns, rests)) =
            made.into_iter().map(|made| (made.tile, (made.times_ns, made.rests))).unzip();
        let end = match cut {
            Some((last_entry_ns, calls)) => End::Cut(Cut { last_entry_ns, times_ns, calls }),
            None => End::Rest(rests),
        };
        Ok(Some((tiles, about, end)))
    }

    /// About the memory that it holds.
    pub fn bytes(&self) -> usize {
        let of_rules =
            |rules: &Rules| size_of_val(&rules.posts[..]) + size_of_val(&rules.checks[..]);
        let of_shard = |own: &ShardTemplate| {
            4 * (own.tracks.len() + own.edge_slot.len())
                + own.rules.iter().map(of_rules).sum::<usize>()
        };
        let orders = self.orders.iter().map(|order| order.bytes() / Arc::strong_count(order));
        self.tiles.bytes() + self.shards.iter().map(of_shard).chain(orders).sum::<usize>()
    }
}

impl Filling<'_> {
    fn make(
        &self,
        id: usize,
        (own, tile): (&ShardTemplate, &TileTemplate),
        reader: &mut Reader,
        lengths: &mut Lengths,
    ) -> Option<Made> {
        let (shard, slots) = (&self.recipe.plan.shards[id], &self.filled.slots(id));
        let last_entry_ns = own.last_entry.map(|slot| slots[slot as usize].time.0);
        lengths.gap_ns.clear();
        lengths.residual_ns.clear();
        lengths.cost_ns.resize(own.edge_slot.len(), 0);
        let mut edges = own.edge_slot.iter().zip(tile.edge_link()).zip(&mut lengths.cost_ns);
        let (mut phases, mut first_events) = (Vec::new(), Vec::with_capacity(shard.ranks.len()));
        let (mut times_ns, mut rests) = (Vec::new(), Vec::new());
        for (place, (&rank, &rules)) in shard.ranks.iter().zip(&own.tracks).enumerate() {
            let Read { head, phases: begun, gap_ns, took_ns, starts_ns } = reader.read(rank)?;
            let (rules, first) = (&own.rules[rules as usize], lengths.gap_ns.len());
            phases.extend((!rules.changes_at_once).then_some(head.phase));
            phases.extend_from_slice(begun);
            let (resumed, previous_end_ns) = match self.start {
                Start::Cut(cut) => {
                    let (start_ns, end_ns) = cut.times_ns[id][place];
                    starts_ns[0] = start_ns;
                    lengths.gap_ns.push(0);
                    lengths.residual_ns.push(end_ns - start_ns);
                    (1, end_ns)
                }
                Start::Rest(tracks) => (0, tracks[rank.index()].previous_end_ns),
            };
            first_events.push(head.first_event as i64 - resumed as i64);
            let mut is_usual = previous_end_ns == head.previous_end_ns
                && begun.first() != Some(&head.phase)
                && begun.windows(2).all(|pair| pair[0] != pair[1]);
            lengths.gap_ns.extend_from_slice(gap_ns);
            lengths.residual_ns.extend_from_slice(took_ns);

            let residuals_ns = &mut lengths.residual_ns[first..];
            for check in &rules.checks {
                let entry = check.entry as usize;
                let (mut ready_ns, residual_ns) =
                    (starts_ns[entry], &mut residuals_ns[entry + resumed - 1]);
                if check.closes {
                    let end_ns = ready_ns + *residual_ns;
                    is_usual &= ready_ns < end_ns;
                    for ((&slot, &link), cost_ns) in edges.by_ref().take(check.edges as usize) {
                        let cause_ns = slots[slot as usize].time.0;
                        is_usual &= cause_ns < end_ns;
                        *cost_ns = own.link_ns[link as usize].min(end_ns - cause_ns);
                        ready_ns = ready_ns.max(cause_ns + *cost_ns);
                    }
                    *residual_ns = end_ns - ready_ns;
                }
                is_usual &= *residual_ns <= check.usual_ns;
            }
            let end_of = |entry: usize| starts_ns[entry] + took_ns[entry - 1];
            let end_ns = end_of(took_ns.len());
            if let Some(last_entry_ns) = last_entry_ns {
                is_usual &= (1..=rules.leaving_ns).contains(&(end_ns - last_entry_ns));
                *residuals_ns.last_mut()? = 0;
                times_ns.push((starts_ns[took_ns.len()], end_ns));
            } else {
                is_usual &= end_ns <= self.end_ns;
                rests.push(Rest {
                    first_event: head.first_event + rules.events,
                    first_ordinal: head.first_ordinal + rules.halves,
                    previous_end_ns: end_ns,
                    left_mpi_ns: end_of(rules.last_in_mpi as usize),
                });
            }
            is_usual.then_some(())?;
        }
        let (first_events, began) = (&first_events, &self.recorded[id].began);
        let numbers = &Vec::from_iter(phases.iter().map(|phase| i64::from(phase.0)));
        let lengths_ns = [&lengths.gap_ns[..], &lengths.residual_ns, &lengths.cost_ns];
        let tile =
            tile.encode(TileTimes { lengths_ns, phases: numbers, first_events, began, slots });
        phases.sort_unstable();
        phases.dedup();
        Some(Made { tile, phases, last_entry_ns, times_ns, rests })
    }
}

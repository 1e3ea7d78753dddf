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
use ripplecast_tile::{
    Action, Arrival, Group, Link, LinkKind, Phase, Recorded, RegionId, Shard, Tile,
};
use ripplecast_tile::{TileTemplate, TileTimes, Window, WindowTemplate};
use ripplecast_trace::{Collective, Nanos, RankId};
use rustc_hash::FxHashMap;

use super::collectives::Entry;
use super::cut::{Cut, CutCalls};
use super::readings::usual_excess_ns;
use super::ties::Firmness;
use super::track::{Rest, Track};
use super::wait::{Edges, FAR_OVER_NS, Source, Wait};
use super::{Matched, emit};
use crate::slice::{self, Classes, Head, Pattern, Slice, Times, damaged};
use crate::table::{Keyed, Table, mix};
use crate::windows::Boundary;
use crate::{BuildError, Groups, Recipe};

pub(super) struct Template {
    pub key: u64,
    pub tiles: WindowTemplate,
    pub shards: Vec<ShardTemplate>,
    /// By group.
    pub classes: Vec<Arc<Classes>>,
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
    /// The entries with edges, and those without that must not take long. Any other is only work.
    waits: Vec<Check>,
    checks: Vec<Check>,
    /// Without the one that it resumes.
    calls: u32,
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
    /// A call that closes anything must take time, lest it be part of a tie.
    least_ns: u32,
    /// The longest residual that needs no other edge or mark.
    usual_ns: i64,
}

impl Keyed for Rules {
    fn key(&self) -> u64 {
        rustc_hash::FxBuildHasher.hash_one(self)
    }
}

/// The classes of each group's calls. Groups with one pattern share them.
pub(super) fn classes(slices: &[Slice], patterns: &[Pattern]) -> Vec<Arc<Classes>> {
    let hashes = slices.iter().map(|slice| slice.hash);
    let distinct: FxHashMap<_, _> = hashes.clone().zip(patterns).collect();
    let of = |(hash, pattern): (u64, &Pattern)| {
        (hash, Arc::new(Classes::of(&pattern.kinds, &pattern.kind)))
    };
    let classes: FxHashMap<_, _> = distinct.into_par_iter().map(of).collect();
    hashes.map(|hash| classes[&hash].clone()).collect()
}

/// Names the structure of a window.
pub(super) fn key(start: Start, slices: &[Slice], end: &Boundary) -> u64 {
    let start = if let Start::Cut(cut) = start { cut.calls.hash } else { 0 };
    slices.iter().fold(mix(start, end.meeting.is_some().into()), |key, slice| mix(slice.hash, key))
}

/// Keeps the cost of a call's last edge.
struct LastCost<'a>(&'a Matched<'a>, i64);

impl Edges for LastCost<'_> {
    fn add(&mut self, _: Source, _: Entry, link: Link, _: Firmness) -> i64 {
        self.1 = self.0.network.anchored_ns(&link);
        self.1
    }
}

impl ShardTemplate {
    /// For a window in which no call's edges rest on its times. `patterns` are by group.
    pub fn of(window: &Matched, shard: &Shard, tile: &Tile, patterns: &[Pattern]) -> Option<Self> {
        tile.links.iter().all(|link| link.queued_bytes == 0).then_some(())?;
        let link_ns: Vec<_> =
            tile.links.iter().map(|link| window.network.anchored_ns(link)).collect();
        // What a call may take over its cost, for each link, is at least this.
        let hop_ns = |(link, &cost_ns): (&Link, &i64)| match link.kind {
            LinkKind::Collective(Group { kind: Collective::Scan, .. }) => cost_ns,
            LinkKind::Collective(_) | LinkKind::File | LinkKind::Pull => 0,
            _ => cost_ns,
        };
        let hops_ns: Vec<_> = tile.links.iter().zip(&link_ns).map(hop_ns).collect();
        let (mut rules, mut tracks) =
            (Table::<Rules>::default(), Vec::with_capacity(shard.ranks.len()));
        let mut links = tile.edge_link.as_slice();
        for (at, (&RankId(rank), (spans, entries))) in
            shard.ranks.iter().zip(tile.track_spans()).enumerate()
        {
            shard.ranks.get(at + 2).inspect(|next| window.tracks[next.index()].prefetch_calls());
            let (group, place) = window.recipe.groups().place(rank);
            let (pattern, track) = (&patterns[group], &window.tracks[rank as usize]);
            let (resumed, changes) = (usize::from(track.resumed), pattern.changes_of(place));
            let kinds = pattern.kinds_of(place);
            let mut own = Rules {
                changes_at_once: !track.resumed && changes.first() == Some(&0),
                events: track.events - resumed as u64,
                halves: pattern.parts[place].halves,
                last_in_mpi: track.each_call().skip(resumed).rposition(|(_, it)| it.is_mpi)? as u32
                    + 1,
                posts: Vec::with_capacity(entries.len() / 2),
                waits: Vec::with_capacity(entries.len() / 2),
                checks: Vec::with_capacity(entries.len() / 2),
                calls: kinds.len() as u32,
                leaving_ns: 0,
            };
            let has_gap = |(&kind, entry): (&u32, usize)| {
                pattern.kinds[kind as usize].has_gap == (tile.gap.get_ns(entry) > 0)
            };
            (spans.len() + usize::from(own.changes_at_once) == changes.len() + 1
                && entries.len() == kinds.len() + resumed
                && !track.has_off_cpu
                && (!track.resumed || track.kind(0).events == 1)
                && kinds.iter().zip(entries.start + resumed..).all(has_gap))
            .then_some(())?;
            for (index, ((call, kind), &action)) in
                track.each_call().zip(&tile.action[entries]).enumerate()
            {
                let (&Action { posts, edges, .. }, entry) =
                    (&tile.actions[action as usize], (index + 1 - resumed) as u32);
                own.posts.extend(posts.then_some((entry, call.origin)));
                if index == track.done as usize {
                    let mut last = LastCost(window, 0);
                    let mut wait = Wait::new(
                        window,
                        rank,
                        index,
                        track.closes.len() - kind.closes as usize,
                        None,
                    );
                    wait.add_edges(&mut last);
                    (!wait.refused && !wait.is_far_over()).then_some(())?;
                    own.leaving_ns = FAR_OVER_NS + last.1;
                } else if kind.closes > 0 {
                    let own_links =
                        links.split_off(..edges as usize)?.iter().map(|&it| it as usize);
                    let most_ns =
                        |all_ns: &[i64]| own_links.clone().map(|it| all_ns[it]).fold(0, i64::max);
                    let mut usual_ns = FAR_OVER_NS + most_ns(&hops_ns);
                    if own_links.clone().any(|link| tile.links[link].off_node) {
                        usual_ns = usual_ns.min(usual_excess_ns(most_ns(&link_ns)));
                    }
                    let list = if edges > 0 { &mut own.waits } else { &mut own.checks };
                    list.push(Check { entry, edges, least_ns: 1, usual_ns });
                } else if (0..i64::MAX).contains(&kind.usual_ns) {
                    own.checks.push(Check { entry, edges, least_ns: 0, usual_ns: kind.usual_ns });
                }
            }
            match tracks.last() {
                Some(&last) if rules.items[last as usize] == own => tracks.push(last),
                _ => tracks.push(rules.number(own)),
            }
        }
        let (mut rules, last_entry) = (rules.items, tile.carry.first().copied());
        for own in &mut rules {
            own.posts.shrink_to_fit();
            own.waits.shrink_to_fit();
            own.checks.shrink_to_fit();
        }
        Some(Self { rules, tracks, edge_slot: tile.edge_slot.clone(), link_ns, last_entry })
    }

    /// Does all that needs no other shard's times.
    fn read(
        &self,
        (id, shard): (usize, &Shard),
        reader: &mut Reader,
        (start, end_ns): (Start, i64),
    ) -> Option<(Recorded, Own)> {
        let rules = || self.tracks.iter().map(|&rules| &self.rules[rules as usize]);
        let mut slots = Vec::with_capacity(1 + rules().map(|it| it.posts.len()).sum::<usize>());
        let cut = if let Start::Cut(cut) = start { Some(Nanos(cut.last_entry_ns)) } else { None };
        slots.extend(cut.map(|time| Arrival { time, rank: RankId::NONE, region: RegionId(0) }));
        let entries = rules().map(|it| it.calls as usize + 1).sum();
        let mut began = Vec::with_capacity(shard.ranks.len());
        let mut own = Own {
            gap_ns: Vec::with_capacity(entries),
            residual_ns: Vec::with_capacity(entries),
            ends_ns: Vec::with_capacity(rules().map(|it| it.waits.len()).sum()),
            resumed: cut.is_some().into(),
            ..Own::default()
        };
        // All lengths together, which tells whether any is too long for a column.
        let mut any_ns = 0;
        for (place, (&rank, rules)) in shard.ranks.iter().zip(rules()).enumerate() {
            let Read { head, phases, gap_ns, took_ns, starts_ns } = reader.read(rank)?;
            began.push(cut.unwrap_or(Nanos(head.previous_end_ns)));
            let starts = &*starts_ns;
            slots.extend(rules.posts.iter().map(|&(entry, region)| Arrival {
                time: Nanos(starts[entry as usize]),
                rank,
                region,
            }));
            own.phases.extend((!rules.changes_at_once).then_some(head.phase));
            own.phases.extend_from_slice(phases);
            let (resumed, previous_end_ns) = match start {
                Start::Cut(cut) => {
                    let (start_ns, end_ns) = cut.times_ns[id][place];
                    (starts_ns[0], any_ns) = (start_ns, any_ns | (end_ns - start_ns));
                    own.gap_ns.push(0);
                    own.residual_ns.push((end_ns - start_ns) as u32);
                    (1, end_ns)
                }
                Start::Rest(tracks) => (0, tracks[rank.index()].previous_end_ns),
            };
            (took_ns.len() == rules.calls as usize).then_some(())?;
            own.first_events.push(head.first_event as i64 - resumed);
            let mut is_usual = previous_end_ns == head.previous_end_ns
                && phases.first() != Some(&head.phase)
                && phases.windows(2).all(|pair| pair[0] != pair[1]);
            let first = own.gap_ns.len() - resumed as usize;
            own.gap_ns.extend(gap_ns.iter().map(|&ns| ns as u32));
            own.residual_ns.extend(took_ns.iter().map(|&ns| ns as u32));
            let end_of = |entry: usize| starts_ns[entry] + took_ns[entry - 1];
            let last_end_ns = end_of(took_ns.len());
            if (last_end_ns - head.previous_end_ns) >> 32 != 0 {
                any_ns = gap_ns.iter().chain(took_ns).fold(any_ns, |any, ns| any | ns);
            }
            let (lengths_ns, skipped) = (&own.residual_ns[first..], 1 - resumed as usize);
            let length_ns = |check: &Check| lengths_ns[check.entry as usize - skipped];
            is_usual &= rules
                .checks
                .iter()
                .all(|it| (it.least_ns.into()..=it.usual_ns).contains(&length_ns(it).into()));
            own.ends_ns.extend(
                rules
                    .waits
                    .iter()
                    .map(|it| starts_ns[it.entry as usize] + i64::from(length_ns(it))),
            );
            if self.last_entry.is_some() {
                *own.residual_ns.last_mut()? = 0;
                own.times_ns.push((starts_ns[took_ns.len()], last_end_ns));
            } else {
                is_usual &= last_end_ns <= end_ns;
                own.rests.push(Rest {
                    first_event: head.first_event + rules.events,
                    first_ordinal: head.first_ordinal + rules.halves,
                    previous_end_ns: last_end_ns,
                    left_mpi_ns: end_of(rules.last_in_mpi as usize),
                });
            }
            is_usual.then_some(())?;
        }
        (any_ns >> 32 == 0).then_some((Recorded { began, slots }, own))
    }

    /// Anchors the waits, given all the tile's slots, and encodes it.
    fn price(
        &self,
        tile: &TileTemplate,
        own: &mut Own,
        (began, slots): (&[Nanos], &[Arrival]),
    ) -> Option<Bytes> {
        let (mut cost_ns, mut edge, mut is_usual) = (vec![0; self.edge_slot.len()], 0, true);
        let (edge_slot, edge_link) =
            (&self.edge_slot[..cost_ns.len()], &tile.edge_link()[..cost_ns.len()]);
        let (ends_ns, mut residuals_ns) =
            (std::mem::take(&mut own.ends_ns), own.residual_ns.as_mut_slice());
        let mut ends_ns = ends_ns.iter();
        for rules in self.tracks.iter().map(|&rules| &self.rules[rules as usize]) {
            let track = residuals_ns.split_off_mut(..rules.calls as usize + own.resumed)?;
            for (&Check { entry, edges, usual_ns, .. }, &end_ns) in
                rules.waits.iter().zip(&mut ends_ns)
            {
                let residual_ns = &mut track[entry as usize + own.resumed - 1];
                let (mut left_ns, mut least_ns, mut costs_ns) =
                    (i64::from(*residual_ns), i64::from(*residual_ns), 0);
                let end = edge + edges as usize;
                while edge < end {
                    let since_ns = end_ns - slots[edge_slot[edge] as usize].time.0;
                    let own_ns = self.link_ns[edge_link[edge] as usize].min(since_ns);
                    (least_ns, costs_ns) = (least_ns.min(since_ns), costs_ns | own_ns);
                    (cost_ns[edge], left_ns, edge) =
                        (own_ns as u32, left_ns.min(since_ns - own_ns), edge + 1);
                }
                is_usual &= (least_ns > 0) & (costs_ns >> 32 == 0) & (left_ns <= usual_ns);
                *residual_ns = left_ns as u32;
            }
        }
        if let Some(slot) = self.last_entry {
            let last_entry_ns = slots[slot as usize].time.0;
            for (&rules, &(_, end_ns)) in self.tracks.iter().zip(&own.times_ns) {
                is_usual &=
                    (1..=self.rules[rules as usize].leaving_ns).contains(&(end_ns - last_entry_ns));
            }
            own.last_entry_ns = Some(last_entry_ns);
        }
        let (gap_ns, residual_ns) =
            (std::mem::take(&mut own.gap_ns), std::mem::take(&mut own.residual_ns));
        let phases = &Vec::from_iter(own.phases.iter().map(|phase| i64::from(phase.0)));
        own.phases.sort_unstable();
        own.phases.dedup();
        let (lengths_ns, first_events) = ([&gap_ns[..], &residual_ns, &cost_ns], &own.first_events);
        is_usual.then(|| tile.encode(TileTimes { lengths_ns, phases, first_events, began, slots }))
    }
}

/// Reads ranks' times. It keeps those of the latest group.
struct Reader<'a> {
    groups: Groups,
    /// By group.
    times: &'a [Times<'a>],
    classes: &'a [Arc<Classes>],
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
            times.read_lengths(&self.classes[group], &mut self.lengths)?;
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
#[derive(Default)]
struct Own {
    /// How many entries each track resumes.
    resumed: usize,
    /// For each entry. Until it is priced, a wait's residual is its whole length.
    gap_ns: Vec<u32>,
    residual_ns: Vec<u32>,
    /// For each entry with edges.
    ends_ns: Vec<i64>,
    phases: Vec<Phase>,
    first_events: Vec<i64>,
    /// Where it ends: at a cut, or else at rest.
    last_entry_ns: Option<i64>,
    times_ns: Vec<(i64, i64)>,
    rests: Vec<Rest>,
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
        let read = |(times, classes): (&Times, &Arc<Classes>)| {
            let mut lengths = slice::Lengths::default();
            times.read_lengths(classes, &mut lengths).map(|()| lengths)
        };
        let all = times.par_iter().zip(&self.classes).take(if recipe.has_scattered_groups() {
            times.len()
        } else {
            0
        });
        let all = &all.map(read).collect::<Option<Vec<_>>>().ok_or_else(damaged)?;
        let reader = || {
            let (classes, (lengths, starts_ns)) = (&self.classes, Default::default());
            Reader { groups, times, classes, all, group: usize::MAX, lengths, starts_ns }
        };
        let shards = self.shards.par_iter().zip(&recipe.plan.shards).enumerate();
        let read = shards.map_init(reader, |reader, (id, (own, shard))| {
            own.read((id, shard), reader, (start, end_ns))
        });
        let Some(read) = read.collect::<Option<Vec<_>>>() else { return Ok(None) };
        let (recorded, mut made): (Vec<_>, Vec<_>) = read.into_iter().unzip();
        let filled = self.tiles.fill(&recorded);
        let price = |(id, own): (usize, &mut Own)| {
            self.shards[id].price(
                &self.tiles.tiles[id],
                own,
                (&recorded[id].began, &filled.slots(id)),
            )
        };
        let Some(tiles) = made.par_iter_mut().enumerate().map(price).collect() else {
            return Ok(None);
        };

        let cut = made[0].last_entry_ns.zip(self.calls.clone());
        let phases = made.iter().flat_map(|made| made.phases.iter().copied());
        let about = Window {
            end: Nanos(made[0].last_entry_ns.unwrap_or(end_ns)),
            cut: cut.is_some(),
            fixed,
            phases: emit::phase_ranges(&recipe.plan, phases),
            events: self.events,
            ..Window::default()
        };
        let (times_ns, rests) = made.into_iter().map(|own| (own.times_ns, own.rests)).unzip();
        let end = match cut {
            Some((last_entry_ns, calls)) => End::Cut(Cut { last_entry_ns, times_ns, calls }),
            None => End::Rest(rests),
        };
        Ok(Some((tiles, about, end)))
    }

    /// About the memory that it holds.
    pub fn bytes(&self) -> usize {
        let of_rules = |rules: &Rules| {
            size_of_val(&rules.posts[..])
                + size_of_val(&rules.waits[..])
                + size_of_val(&rules.checks[..])
        };
        let of_shard = |own: &ShardTemplate| {
            4 * (own.tracks.len() + own.edge_slot.len())
                + own.rules.iter().map(of_rules).sum::<usize>()
        };
        let classes = self.classes.iter().map(|order| order.bytes() / Arc::strong_count(order));
        self.tiles.bytes() + self.shards.iter().map(of_shard).chain(classes).sum::<usize>()
    }
}

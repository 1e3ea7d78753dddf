//! Builds a window from its times alone, if an earlier one had the same patterns between two cuts.
//!
//! Times bear on a graph's structure only where a cause comes no earlier than its call's end, or a
//! call is far over its cost. A template is made only from a window without either, and gives up on
//! any other. So its tiles are those that matching would have given, byte for byte.

use std::sync::Arc;

use bytes::Bytes;
use rayon::prelude::*;
use ripplecast_tile::{Arrival, Filled, Lengths, Link, Phase, Recorded, RegionId, Shard, Tile};
use ripplecast_tile::{TileTemplate, TileTimes, Window, WindowTemplate};
use ripplecast_trace::{Nanos, RankId, with_newer_instructions};

use super::collectives::Entry;
use super::cut::{Cut, CutCalls};
use super::ties::Firmness;
use super::wait::{Edges, FAR_OVER_NS, Source, Wait};
use super::{Matched, emit};
use crate::slice::{Pattern, Slice, Times};
use crate::table::{Keyed, Table, mix};
use crate::{BuildError, Recipe};

pub(super) struct Template {
    pub key: u64,
    pub tiles: WindowTemplate,
    pub shards: Vec<ShardTemplate>,
    /// Those of the cut that the window ends at.
    pub calls: Arc<CutCalls>,
    pub events: u64,
}

pub(super) struct ShardTemplate {
    rules: Vec<Rule>,
    /// For each entry, an index into `rules`. A track's first is the call that it resumes, and its
    /// last enters the cut.
    rule: Vec<u16>,
    edge_slot: Vec<u32>,
    /// For each link, its cost in the model.
    link_ns: Vec<i64>,
    /// The slot with the last entry into the cut.
    last_entry: u32,
}

/// What entries have in common.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Rule {
    /// Its index among the kinds of the rank's slice.
    kind: u32,
    edges: u32,
    /// The origin of its start, if that fills a slot.
    posts: Option<RegionId>,
    /// Whether it must take time, lest it be part of a tie.
    closes: bool,
    /// The longest residual that needs no other edge or mark.
    usual_ns: i64,
}

impl Keyed for Rule {
    fn key(&self) -> u64 {
        let origin = self.posts.map_or(0, |origin| u64::from(origin.0) + 1);
        u64::from(self.kind)
            ^ u64::from(self.edges) << 16
            ^ origin << 24
            ^ (self.usual_ns as u64) << 36
    }
}

/// Names the structure of the window that begins at `cut`.
pub(super) fn key(cut: &Cut, slices: &[Slice]) -> u64 {
    slices.iter().fold(cut.calls.hash, |key, slice| mix(slice.hash, key))
}

/// Counts a call's edges, and keeps the cost of the last.
struct Count<'a>(&'a Matched<'a>, u32, i64);

impl Edges for Count<'_> {
    fn add(&mut self, _: Source, _: Entry, link: Link, _: Firmness) -> i64 {
        (self.1, self.2) = (self.1 + 1, self.0.recipe.plan.network.anchored_ns(&link));
        self.2
    }
}

impl ShardTemplate {
    /// `None` if the tile's structure rests on its times. `patterns` are by group.
    pub fn of(window: &Matched, shard: &Shard, tile: &Tile, patterns: &[Pattern]) -> Option<Self> {
        tile.links.iter().all(|link| link.queued_bytes == 0).then_some(())?;
        let (mut rules, mut rule) = (Table::default(), Vec::with_capacity(tile.entries()));
        for (&RankId(rank), (spans, entries)) in shard.ranks.iter().zip(tile.track_spans()) {
            let (group, place) = window.recipe.groups().place(rank);
            let (pattern, track) = (&patterns[group], &window.tracks[rank as usize]);
            let (kinds, mut close) = (pattern.kinds_of(place), 0);
            let changes = pattern.parts[place].phase_changes as usize;
            (spans.len() == changes + 1 && entries.len() == kinds.len() + 1).then_some(())?;
            for ((index, call), entry) in track.calls.iter().enumerate().zip(entries) {
                let (action, kind) =
                    (tile.action_of(entry), index.checked_sub(1).map(|at| kinds[at]));
                let has_gap = kind.is_some_and(|kind| pattern.kinds[kind as usize].has_gap);
                (call.off_cpu_us == 0
                    && (index > 0 || call.events == 1)
                    && has_gap == (tile.gap.get_ns(entry) > 0))
                    .then_some(())?;
                let mut usual_ns = call.usual_ns();
                if call.closes > 0 {
                    let (mut wait, mut edges) =
                        (Wait::new(window, rank, index, close, None), Count(window, 0, 0));
                    wait.add_edges(&mut edges);
                    let enters_cut = index == track.done as usize;
                    let is_alike = edges.1 == action.edges && action.unlinked == wait.lacks_partner;
                    ((is_alike || enters_cut) && !wait.refused && !wait.is_far_over())
                        .then_some(())?;
                    usual_ns = FAR_OVER_NS + if enters_cut { edges.2 } else { wait.hop_ns };
                } else if call.end_ns - call.start_ns > usual_ns {
                    return None;
                }
                let (kind, posts) = (kind.unwrap_or(0), action.posts.then_some(call.origin));
                let own =
                    Rule { kind, edges: action.edges, posts, closes: call.closes > 0, usual_ns };
                rule.push(u16::try_from(rules.number(own)).ok()?);
                close += call.closes as usize;
            }
        }
        let network = &window.recipe.plan.network;
        let link_ns = tile.links.iter().map(|link| network.anchored_ns(link)).collect();
        let (rules, last_entry) = (rules.items, tile.carry[0]);
        Some(Self { rules, rule, edge_slot: tile.edge_slot.clone(), link_ns, last_entry })
    }

    /// Each track's rank, its times and its place among them, and its rules.
    fn tracks<'a>(
        &'a self,
        recipe: &'a Recipe,
        shard: &'a Shard,
        times: &'a [Times],
    ) -> impl Iterator<Item = (RankId, &'a Times<'a>, usize, &'a [u16])> {
        let (groups, mut rule) = (recipe.groups(), self.rule.as_slice());
        shard.ranks.iter().map(move |&rank| {
            let (group, place) = groups.place(rank.0);
            let own;
            (own, rule) = rule.split_at(times[group].head(place).calls as usize + 1);
            (rank, &times[group], place, own)
        })
    }

    #[inline(always)]
    fn recorded(&self, recipe: &Recipe, shard: &Shard, times: &[Times], cut_ns: i64) -> Recorded {
        let mut slots = Vec::with_capacity(self.rule.len() / 2);
        slots.push(Arrival { time: Nanos(cut_ns), rank: RankId::NONE, region: RegionId(0) });
        for (rank, times, place, own) in self.tracks(recipe, shard, times) {
            let mut clock = times.clock(place);
            for &rule in &own[1..] {
                let rule = &self.rules[usize::from(rule)];
                let time = Nanos(clock(rule.kind).0);
                if let Some(region) = rule.posts {
                    slots.push(Arrival { time, rank, region });
                }
            }
        }
        Recorded { began: vec![Nanos(cut_ns); shard.ranks.len()], slots }
    }
}

/// One shard's share of a window.
struct Made {
    tile: Bytes,
    phases: Vec<Phase>,
    last_entry_ns: i64,
    times_ns: Vec<(i64, i64)>,
}

/// A window being built from a template.
struct Filling<'a> {
    recipe: &'a Recipe,
    cut: &'a Cut,
    /// By group.
    times: &'a [Times<'a>],
    recorded: &'a [Recorded],
    filled: Filled<'a>,
}

impl Template {
    /// The tiles of the window that begins at `cut`, and the cut that ends it. `None` if its times
    /// call for another structure.
    pub fn build(
        &self,
        recipe: &Recipe,
        cut: &Cut,
        slices: &[Slice],
    ) -> Result<Option<(Vec<Bytes>, Window, Cut)>, BuildError> {
        let groups = recipe.groups();
        let times = slices.par_iter().enumerate().with_min_len(64);
        let times = times.map(|(group, slice)| slice.times(groups.ranks(group as u32).len()));
        let times = &times.collect::<Result<Vec<_>, _>>()?;
        let own = self.shards.par_iter().zip(&recipe.plan.shards);
        let recorded: &Vec<_> = &own
            .map(|(own, shard)| {
                with_newer_instructions(
                    #[inline(always)]
                    || own.recorded(recipe, shard, times, cut.last_entry_ns),
                )
            })
            .collect();
        let window = Filling { recipe, cut, times, recorded, filled: self.tiles.fill(recorded) };
        let shards = self.shards.par_iter().zip(&self.tiles.tiles).enumerate();
        let made = shards.map_init(Lengths::default, |lengths, (id, own)| {
            with_newer_instructions(
                #[inline(always)]
                || window.make(id, own, lengths),
            )
        });
        let Some(made) = made.collect::<Option<Vec<_>>>() else { return Ok(None) };

        let last_entry_ns = made[0].last_entry_ns;
        let phases = made.iter().flat_map(|made| made.phases.iter().copied());
        let about = Window {
            end: Nanos(last_entry_ns),
            cut: true,
            fixed: false,
            phases: emit::phase_ranges(&recipe.plan, phases),
            events: self.events,
        };
        let (tiles, times_ns) = made.into_iter().map(|made| (made.tile, made.times_ns)).unzip();
        Ok(Some((tiles, about, Cut { last_entry_ns, times_ns, calls: self.calls.clone() })))
    }

    /// About the memory that it holds.
    pub fn bytes(&self) -> usize {
        let of_shard = |own: &ShardTemplate| 2 * own.rule.len() + 4 * own.edge_slot.len();
        self.tiles.bytes() + self.shards.iter().map(of_shard).sum::<usize>()
    }
}

impl Filling<'_> {
    #[inline(always)]
    fn make(
        &self,
        id: usize,
        (own, tile): (&ShardTemplate, &TileTemplate),
        lengths: &mut Lengths,
    ) -> Option<Made> {
        let (shard, slots) = (&self.recipe.plan.shards[id], &self.filled.slots(id));
        let last_entry_ns = slots[own.last_entry as usize].time.0;
        lengths.gap_ns.resize(own.rule.len(), 0);
        lengths.residual_ns.resize(own.rule.len(), 0);
        lengths.cost_ns.resize(own.edge_slot.len(), 0);
        let mut entries = lengths.gap_ns.iter_mut().zip(&mut lengths.residual_ns);
        let mut edges = own.edge_slot.iter().zip(&tile.edge_link).zip(&mut lengths.cost_ns);
        let (mut phases, mut first_events, mut times_ns) = (Vec::new(), Vec::new(), Vec::new());
        let tracks = own.tracks(self.recipe, shard, self.times).zip(&self.cut.times_ns[id]);
        for ((_, times, place, rules), &resumed_ns) in tracks {
            let (head, first_phase) = (times.head(place), phases.len());
            phases.push(head.phase);
            phases.extend_from_slice(times.phases(place));
            first_events.push(head.first_event as i64 - 1);
            let mut is_usual = resumed_ns.1 == head.previous_end_ns
                && phases[first_phase..].windows(2).all(|pair| pair[0] != pair[1]);
            let ((mut start_ns, mut end_ns), mut before_ns) = (resumed_ns, resumed_ns.0);
            let (mut clock, mut rule) = (times.clock(place), &own.rules[usize::from(rules[0])]);
            for (&next, (gap_ns, residual_ns)) in rules[1..].iter().zip(&mut entries) {
                let mut ready_ns = start_ns;
                if rule.closes {
                    is_usual &= start_ns < end_ns;
                    for ((&slot, &link), cost_ns) in edges.by_ref().take(rule.edges as usize) {
                        let cause_ns = slots[slot as usize].time.0;
                        is_usual &= cause_ns < end_ns;
                        *cost_ns = own.link_ns[link as usize].min(end_ns - cause_ns);
                        ready_ns = ready_ns.max(cause_ns + *cost_ns);
                    }
                }
                (*gap_ns, *residual_ns) = (start_ns - before_ns, end_ns - ready_ns);
                is_usual &= end_ns - ready_ns <= rule.usual_ns;
                (before_ns, rule) = (end_ns, &own.rules[usize::from(next)]);
                (start_ns, end_ns) = clock(rule.kind);
            }
            (is_usual && (1..=rule.usual_ns).contains(&(end_ns - last_entry_ns))).then_some(())?;
            let (gap_ns, residual_ns) = entries.next()?;
            (*gap_ns, *residual_ns) = (start_ns - before_ns, 0);
            times_ns.push((start_ns, end_ns));
        }
        let (first_events, began) = (&first_events, &self.recorded[id].began);
        let numbers = phases.iter().map(|phase| phase.0.into()).collect();
        let tile = tile.encode(TileTimes { lengths, phases: numbers, first_events, began, slots });
        phases.sort_unstable();
        phases.dedup();
        Some(Made { tile, phases, last_entry_ns, times_ns })
    }
}

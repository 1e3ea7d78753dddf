//! One re-simulated window, indexed so that any entry can be looked at and followed backwards.
//!
//! At a cut, a collective's waiting lies in its opening piece, so a window can be understood
//! without the one after it.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use ripplecast_sim::{
    Arrival, PhaseOutline, ShardDetail, Walk, Walked, WindowDetail, WindowOutline,
};
use ripplecast_tile::{
    Action, Completion, Link, LinkKind, Phase, ShardId, Tile, WindowId, WorkKind,
};
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

use crate::answer::WaitKind;
use crate::{Result, Summary};

/// A window in detail takes at least this many times as long as its totals alone.
pub(crate) const DETAIL_COST: u64 = 16;

/// Where an entry is. It is the same in every re-simulation of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Place {
    pub window: WindowId,
    pub rank: RankId,
    /// Its number in the tile of the rank's shard.
    pub entry: usize,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Source {
    /// The start of an entry.
    Post(Place),
    /// A place in a shard's carry from the previous window.
    Carried(ShardId, u32),
}

/// One entry of a track.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Row<'a> {
    pub entry: usize,
    pub phase: Phase,
    /// The first event that it is, or belongs to.
    pub event: u64,
    pub action: &'a Action,
}

/// One track's entries, in order.
pub(crate) fn track_rows(tile: &Tile, track: usize) -> impl Iterator<Item = Row<'_>> {
    let first_span: u32 = tile.tracks[..track].iter().map(|own| own.spans).sum();
    let (before, spans) = tile.spans.split_at(first_span as usize);
    let (own, first) = (&tile.tracks[track], before.iter().map(|span| span.entries).sum::<u32>());
    rows(tile, own.first_event, &spans[..own.spans as usize], first as usize..tile.entries())
}

fn rows<'a>(
    tile: &'a Tile,
    mut next_event: u64,
    spans: &'a [ripplecast_tile::Span],
    entries: Range<usize>,
) -> impl Iterator<Item = Row<'a>> {
    let phases =
        spans.iter().flat_map(|span| std::iter::repeat_n(span.phase, span.entries as usize));
    entries.zip(phases).map(move |(entry, phase)| {
        let (action, event) = (tile.action_of(entry), next_event);
        next_event += u64::from(action.events);
        Row { entry, phase, event, action }
    })
}

/// An entry with its times.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Call<'a> {
    pub place: Place,
    pub phase: Phase,
    pub event: u64,
    pub action: &'a Action,
    /// When the rank's previous entry ended. From then until the start is the gap.
    pub before_ns: i64,
    pub start_ns: i64,
    pub end_ns: i64,
    /// Whether it is the first of its track.
    pub first: bool,
    last: bool,
    /// Whether it is the opening piece at a cut, which waits for the last entry.
    at_cut: bool,
    first_edge: usize,
    shard: &'a ShardDetail,
}

/// Something that a call could not end without.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Need {
    pub slot: u32,
    pub arrival: Arrival,
    pub cost_ns: i64,
    pub link: Option<LinkKind>,
}

impl Need {
    fn kind(&self) -> WaitKind {
        match self.link {
            Some(LinkKind::Message | LinkKind::Probe) => WaitKind::LateSender,
            Some(LinkKind::Rendezvous | LinkKind::Synchronous) => WaitKind::LateReceiver,
            Some(LinkKind::Buffers) => WaitKind::FullBuffers,
            Some(LinkKind::Progress | LinkKind::Pull) => WaitKind::NoProgress,
            Some(LinkKind::Collective(_) | LinkKind::File) | None => WaitKind::Collective,
            Some(LinkKind::Relay(_)) => WaitKind::CollectiveRelay,
        }
    }
}

impl Call<'_> {
    pub fn needs(&self) -> impl Iterator<Item = Need> {
        let ShardDetail { tile, slots, edge_cost, .. } = self.shard;
        let need =
            |slot: u32, cost_ns, link| Need { slot, arrival: slots[slot as usize], cost_ns, link };
        let edges = self.first_edge..self.first_edge + self.action.edges as usize;
        edges
            .filter(|&edge| edge_cost[edge].0 >= 0)
            .map(move |edge| {
                need(tile.edge_slot[edge], edge_cost[edge].0, Some(tile.link_of(edge).kind))
            })
            .chain(self.at_cut.then(|| need(tile.carry[0], 0, None)))
    }

    /// The link of each of its edges, and when and where that began.
    pub fn links(&self) -> impl Iterator<Item = (&Link, Arrival)> {
        let ShardDetail { tile, slots, .. } = self.shard;
        let edges = self.first_edge..self.first_edge + self.action.edges as usize;
        edges.map(|edge| (tile.link_of(edge), slots[tile.edge_slot[edge] as usize]))
    }

    pub fn completed(&self) -> &[Completion] {
        self.shard.tile.completed_by(self.action)
    }

    /// The need that set the call's end, if its own start did not.
    pub fn binding(&self) -> Option<Need> {
        let ready = |need: &Need| need.arrival.time.0 + need.cost_ns;
        self.needs().filter(|need| ready(need) > self.start_ns).max_by_key(ready)
    }

    /// The cause that started last, if it started after the call. Among equals it is the first.
    pub fn awaited(&self) -> Option<Need> {
        let late = self.needs().filter(|need| need.arrival.time.0 > self.start_ns);
        late.min_by_key(|need| std::cmp::Reverse(need.arrival.time))
    }

    /// How the call waited for a need's rank. A transfer that then needed that rank's next call
    /// still waited for a late sender, if that was most of it.
    pub fn kind_of(&self, need: &Need) -> WaitKind {
        let halfway_ns = self.start_ns.midpoint(need.arrival.time.0);
        let alike = |other: &Need| {
            other.arrival.rank == need.arrival.rank && other.arrival.time.0 >= halfway_ns
        };
        self.needs().filter(alike).map(|other| other.kind()).min().unwrap_or(need.kind())
    }

    /// The ranks whose messages, or receives, it needed.
    pub fn senders(&self) -> impl Iterator<Item = RankId> {
        let direct = self.needs().filter(|need| need.kind() < WaitKind::Collective);
        direct.map(|need| need.arrival.rank)
    }

    /// Whether it is one of the waits of its program.
    pub fn can_wait(&self) -> bool {
        self.action.edges > 0 || self.at_cut
    }

    pub fn is_poll(&self) -> bool {
        self.polls_at(self.place.entry)
    }

    pub fn follows_poll(&self) -> bool {
        !self.first && self.polls_at(self.place.entry - 1)
    }

    pub fn precedes_poll(&self) -> bool {
        !self.last && self.polls_at(self.place.entry + 1)
    }

    fn polls_at(&self, entry: usize) -> bool {
        WorkKind::of(self.shard.tile.action_of(entry).op) == WorkKind::Poll
    }

    /// Under noise, what its gap and the rest of it would take without that and without waiting.
    pub fn quiet_ns(&self) -> Option<[i64; 2]> {
        let (quiet, entry) = (self.shard.quiet.as_ref()?, self.place.entry);
        Some([quiet.gap_ns[entry], quiet.body_ns[entry]])
    }

    pub fn waited_ns(&self) -> i64 {
        self.awaited().map_or(0, |need| need.arrival.time.0 - self.start_ns)
    }
}

/// Where each track of a tile starts.
#[derive(Clone, Debug)]
struct TrackStart {
    spans: Range<usize>,
    entries: Range<usize>,
    first_edge: usize,
}

/// What it takes to reach any entry of a tile at once. Few tiles of a large window need it.
#[derive(Debug)]
struct Index {
    /// For each entry: its phase, its event counted from its track's first, and its first edge.
    entries: Vec<(Phase, u32, u32)>,
    /// For each post slot, its track and entry.
    posts: Vec<(u32, u32)>,
    /// For each join, where its inputs start.
    joins: Vec<u32>,
}

/// How a window went, and the place after it.
struct Passed {
    outline: WindowOutline,
    phases: Vec<(Phase, PhaseOutline)>,
    after: Walk,
    after_bytes: usize,
}

pub(crate) struct View {
    pub summary: Arc<Summary>,
    pub detail: WindowDetail,
    passed: Arc<Passed>,
    tracks: Vec<OnceLock<Vec<TrackStart>>>,
    indices: Vec<OnceLock<Index>>,
}

impl View {
    /// Takes a step in detail, and the walk that made it.
    pub fn new(summary: Arc<Summary>, walked: Walked, after: Walk) -> Self {
        let Walked { outline, phases, detail, .. } = walked;
        let passed = Arc::new(Passed { outline, phases, after_bytes: after.bytes(), after });
        Self::of_detail(summary, detail.expect("the step was in detail"), passed)
    }

    fn of_detail(summary: Arc<Summary>, detail: WindowDetail, passed: Arc<Passed>) -> Self {
        let tracks = summary.plan.shards.iter().map(|_| OnceLock::new()).collect();
        let indices = summary.plan.shards.iter().map(|_| OnceLock::new()).collect();
        Self { summary, detail, passed, tracks, indices }
    }

    /// What a step without detail gives.
    pub fn walked(&self) -> Walked {
        let Passed { outline, phases, .. } = &*self.passed;
        Walked { window: self.window(), outline: *outline, phases: phases.clone(), detail: None }
    }

    /// Its run, just before the next window.
    pub fn after(&self) -> &Walk {
        &self.passed.after
    }

    /// About what it takes so far.
    pub fn bytes(&self) -> usize {
        self.detail.bytes() + self.passed.after_bytes
    }

    /// The same with no shard expanded.
    pub fn afresh(&self) -> Self {
        Self::of_detail(self.summary.clone(), self.detail.afresh(), self.passed.clone())
    }

    pub fn window(&self) -> WindowId {
        self.detail.window
    }

    /// Makes the shards of some ranks ready, side by side.
    pub fn expand(&self, ranks: impl Iterator<Item = u32>) -> Result<()> {
        let mut shards = Vec::from_iter(ranks.map(|rank| self.summary.place_of(RankId(rank)).0.0));
        shards.sort_unstable();
        shards.dedup();
        let mut runs = shards.chunk_by(|a, b| a + 1 == *b);
        Ok(runs.try_for_each(|own| self.detail.expand(own[0]..own[own.len() - 1] + 1))?)
    }

    /// A rank's entries, in order.
    pub fn calls(&self, rank: RankId) -> Result<impl Iterator<Item = Call<'_>>> {
        let (shard, track) = self.summary.place_of(rank);
        let own = self.detail.shard(shard)?;
        let start = &self.tracks(shard, &own.tile)[track];
        let first_event = own.tile.tracks[track].first_event;
        let spans = &own.tile.spans[start.spans.clone()];
        let mut next_edge = start.first_edge;
        Ok(rows(&own.tile, first_event, spans, start.entries.clone()).map(move |row| {
            let first_edge = next_edge;
            next_edge += row.action.edges as usize;
            self.call_of(rank, own, (track, start), row, first_edge)
        }))
    }

    /// The first entry of a phase that ends at `end_ns`, where none ends later.
    pub fn leaving(&self, phase: Phase, end_ns: i64) -> Result<Option<Place>> {
        let shards = (0..).map(ShardId).zip(&self.summary.plan.shards);
        let last = shards
            .filter(|&(id, _)| self.detail.phase_end(id, phase).is_some_and(|end| end.0 >= end_ns));
        let each = last.map(|(id, shard)| {
            let own = self.detail.shard(id)?;
            Ok(shard.ranks.iter().zip(own.tile.track_spans()).find_map(
                |(&rank, (spans, entries))| {
                    let at = spans.binary_search_by_key(&phase, |span| span.phase).ok()?;
                    let first = entries.start
                        + spans[..at].iter().map(|span| span.entries as usize).sum::<usize>();
                    let mut own_entries = first..first + spans[at].entries as usize;
                    let entry = own_entries.find(|&entry| own.end[entry].0 == end_ns)?;
                    Some(Place { window: self.window(), rank, entry })
                },
            ))
        });
        each.filter_map(Result::transpose).next().transpose()
    }

    pub fn call(&self, place: Place) -> Result<Call<'_>> {
        let (shard, track) = self.summary.place_of(place.rank);
        let own = self.detail.shard(shard)?;
        let start = &self.tracks(shard, &own.tile)[track];
        let (phase, event, first_edge) = self.index(shard, &own.tile).entries[place.entry];
        let event = own.tile.tracks[track].first_event + u64::from(event);
        let row = Row { entry: place.entry, phase, event, action: own.tile.action_of(place.entry) };
        Ok(self.call_of(place.rank, own, (track, start), row, first_edge as usize))
    }

    /// A rank's clock at the end of the window.
    pub fn clock_ns(&self, rank: RankId) -> Result<i64> {
        let (shard, track) = self.summary.place_of(rank);
        let own = self.detail.shard(shard)?;
        let last = self.tracks(shard, &own.tile)[track].entries.clone().next_back();
        Ok(last.map_or(own.began[track], |last| own.end[last]).0)
    }

    /// The post in this window that an arrival comes of, unless a NIC may have moved its time. That spares the shards through
    /// which it came.
    pub fn post_of(&self, Arrival { time, rank, .. }: Arrival) -> Result<Option<Place>> {
        if rank == RankId::NONE || self.detail.books_nics() {
            return Ok(None);
        }
        let (shard, track) = self.summary.place_of(rank);
        let own = self.detail.shard(shard)?;
        let entries = self.tracks(shard, &own.tile)[track].entries.clone();
        let first = entries.start + own.start[entries.clone()].partition_point(|&it| it < time);
        let mut at_once = (first..entries.end).take_while(|&entry| own.start[entry] == time);
        let entry = at_once.find(|&entry| own.tile.action_of(entry).posts);
        Ok(entry.map(|entry| Place { window: self.window(), rank, entry }))
    }

    /// Where the time in a slot came from.
    pub fn source(&self, mut shard: ShardId, mut slot: u32) -> Result<Source> {
        let ShardDetail { tile, slots, .. } = self.detail.shard(shard)?;
        if slot >= tile.carried
            && let Some(place) = self.post_of(slots[slot as usize])?
        {
            return Ok(Source::Post(place));
        }
        loop {
            let ShardDetail { tile, slots, .. } = self.detail.shard(shard)?;
            if slot < tile.carried {
                return Ok(Source::Carried(shard, slot));
            } else if slot < tile.first_inlet_slot() {
                let (track, entry) = self.index(shard, tile).posts[(slot - tile.carried) as usize];
                let rank = self.summary.plan.shards[shard.index()].ranks[track as usize];
                return Ok(Source::Post(Place {
                    window: self.window(),
                    rank,
                    entry: entry as usize,
                }));
            } else if slot < tile.first_join_slot() {
                (shard, slot) = self.across(shard, slot - tile.first_inlet_slot())?;
            } else {
                let join = (slot - tile.first_join_slot()) as usize;
                let first = self.index(shard, tile).joins[join] as usize;
                let inputs = &tile.join_slot[first..][..tile.join_inputs[join] as usize];
                let latest = |&&input: &&u32| {
                    let Arrival { time, rank, .. } = slots[input as usize];
                    (time, std::cmp::Reverse(rank))
                };
                slot = *inputs.iter().max_by_key(latest).expect("a join has an input");
            }
        }
    }

    /// The shard and slot from which a shard's `number`th inlet value came.
    fn across(&self, to: ShardId, mut number: u32) -> Result<(ShardId, u32)> {
        for inlet in &self.detail.shard(to)?.tile.inlets {
            if number < inlet.values {
                let from = &self.detail.shard(inlet.from)?.tile;
                let earlier = from.outlets.iter().take_while(|outlet| outlet.to != to);
                let first: u32 = earlier.map(|outlet| outlet.values).sum();
                return Ok((inlet.from, from.outlet_slot[(first + number) as usize]));
            }
            number -= inlet.values;
        }
        unreachable!("an inlet slot lies in an inlet")
    }

    fn call_of<'a>(
        &self,
        rank: RankId,
        shard: &'a ShardDetail,
        (track, start): (usize, &TrackStart),
        Row { entry, phase, event, action }: Row<'a>,
        first_edge: usize,
    ) -> Call<'a> {
        let first = entry == start.entries.start;
        Call {
            place: Place { window: self.window(), rank, entry },
            phase,
            event,
            action,
            before_ns: if first { shard.began[track].0 } else { shard.end[entry - 1].0 },
            start_ns: shard.start[entry].0,
            end_ns: shard.end[entry].0,
            first,
            last: entry + 1 == start.entries.end,
            at_cut: entry + 1 == start.entries.end && self.summary.ends_at_cut(self.window().0),
            first_edge,
            shard,
        }
    }

    fn tracks(&self, shard: ShardId, tile: &Tile) -> &[TrackStart] {
        self.tracks[shard.index()].get_or_init(|| {
            let (mut span, mut edge) = (0, 0);
            let start = |(spans, entries): (&[_], Range<usize>)| {
                let (first_span, first_edge) = (span, edge);
                span += spans.len();
                edge += entries.clone().map(|at| tile.action_of(at).edges as usize).sum::<usize>();
                TrackStart { spans: first_span..span, entries, first_edge }
            };
            tile.track_spans().map(start).collect()
        })
    }

    fn index(&self, shard: ShardId, tile: &Tile) -> &Index {
        self.indices[shard.index()].get_or_init(|| {
            let mut entries = Vec::with_capacity(tile.entries());
            let mut posts = Vec::with_capacity(tile.posts as usize);
            let mut edge = 0;
            for (track, (spans, own)) in (0..).zip(tile.track_spans()) {
                for row in rows(tile, 0, spans, own) {
                    entries.push((row.phase, row.event as u32, edge));
                    edge += row.action.edges;
                    if row.action.posts {
                        posts.push((track, row.entry as u32));
                    }
                }
            }
            let mut input = 0;
            let first_input = |&inputs: &u32| {
                input += inputs;
                input - inputs
            };
            Index { entries, posts, joins: tile.join_inputs.iter().map(first_input).collect() }
        })
    }
}

//! Every time in one window, on the run's clock. A run stores none of this; it is simulated again.
//!
//! The window is simulated from its programs. A shard's single events are read and timed only when
//! they are asked for, since most questions need few.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use itertools::izip;
use rayon::prelude::*;
use ripplecast_memo::Bounded;
use ripplecast_tile::program::{LANES, Mask};
use ripplecast_tile::{
    Arrival, Detail, Lengths, Part, Phase, Program, ShardId, Structure, Tile, WindowId,
};
use ripplecast_trace::Nanos;

use crate::engine::{Alone, Events, Log, Noted, Passage, Setting, Unreached};
use crate::model::Rules;
use crate::noise::{self, Detours};
use crate::priced::{Priced, Pricing};
use crate::vector::{Lanes, Portable, Single};
use crate::{Model, Read, SimError, Source};

/// About what a window in detail takes for each of its events.
pub const DETAIL_BYTES_PER_EVENT: u64 = 48;
/// Whoever has asked for so many shards, and for so many threads' shares of them, gets them all.
const FEW_SHARDS: usize = 10;
const FEW_SHARES: usize = 4;

const STRUCTURES_BYTES: usize = 32 << 20;
/// What it takes to note that a structure has come once.
const SEEN_BYTES: usize = 1 << 10;

/// Those of tiles that have come twice, by the hash of their bytes. Most of a real program's never do.
#[derive(Default)]
pub(crate) struct Structures(Bounded<blake3::Hash, Option<Arc<Structure>>, STRUCTURES_BYTES>);

impl std::fmt::Debug for Structures {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("..")
    }
}

impl Structures {
    pub fn detail(&self, program: Program, tile: &Bytes) -> Result<Detail, SimError> {
        let [wiring, actions] = Structure::stored(tile)?;
        let key = blake3::Hasher::new().update(wiring).update(actions).finalize();
        let structure = match self.0.peek(&key) {
            Some(Some(known)) => Structure::clone(&known),
            seen => {
                let new = program.structure(tile)?;
                let bytes = if seen.is_some() { new.bytes() } else { SEEN_BYTES };
                self.0.insert(&key, seen.map(|_| Arc::new(new.clone())), bytes);
                new
            }
        };
        Ok(program.with_structure(structure, tile)?)
    }
}

#[derive(Clone, Debug, Default)]
pub struct ShardDetail {
    pub tile: Tile,
    /// For each track, the rank's clock when the window began: the end of its previous entry.
    pub began: Vec<Nanos>,
    /// For each entry. At a cut, the opening piece ends and the closing piece starts at the last
    /// entry, so the collective's waiting lies in the opening piece.
    pub start: Vec<Nanos>,
    pub end: Vec<Nanos>,
    /// For each edge, its cost under the scenario. It is negative if model costs leave it out.
    pub edge_cost: Vec<Nanos>,
    /// With model costs, a send's time is when its NIC took it.
    pub slots: Vec<Arrival>,
    /// If the run has noise, the lengths without it.
    pub quiet: Option<Priced>,
}

pub struct WindowDetail {
    pub window: WindowId,
    model: Arc<Model>,
    source: Arc<dyn Source>,
    structures: Arc<Structures>,
    /// When the window's segment started.
    base: Nanos,
    logs: Arc<[Log]>,
    shards: Vec<OnceLock<Box<ShardDetail>>>,
    asked: AtomicUsize,
    bytes: AtomicUsize,
}

impl std::fmt::Debug for WindowDetail {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("WindowDetail").field("window", &self.window).finish_non_exhaustive()
    }
}

impl WindowDetail {
    pub(crate) fn new(
        (model, source, structures): (Arc<Model>, Arc<dyn Source>, Arc<Structures>),
        (window, base): (WindowId, Nanos),
        logs: Arc<[Log]>,
    ) -> Self {
        let bytes = AtomicUsize::new(Log::bytes(&logs));
        let shards = logs.iter().map(|_| OnceLock::new()).collect();
        let asked = AtomicUsize::new(0);
        Self { window, model, source, structures, base, logs, shards, asked, bytes }
    }

    /// The same window with no shard expanded, for a look at many that leaves nothing behind.
    #[must_use]
    pub fn afresh(&self) -> Self {
        let run = (self.model.clone(), self.source.clone(), self.structures.clone());
        Self::new(run, (self.window, self.base), self.logs.clone())
    }

    /// It may block.
    #[inline]
    pub fn shard(&self, shard: ShardId) -> Result<&ShardDetail, SimError> {
        let own = &self.shards[shard.index()];
        if own.get().is_none() {
            let count = self.shards.len();
            let many = FEW_SHARDS.max(FEW_SHARES * count / rayon::current_num_threads());
            let is_many = self.asked.fetch_add(1, Relaxed) == many;
            self.expand(if is_many { 0..count as u32 } else { shard.0..shard.0 + 1 })?;
        }
        Ok(own.get().expect("it has been expanded"))
    }

    pub fn expanded(&self, shard: ShardId) -> Option<&ShardDetail> {
        self.shards[shard.index()].get().map(Box::as_ref)
    }

    pub fn shards(&self) -> Result<impl Iterator<Item = &ShardDetail>, SimError> {
        self.expand(0..self.shards.len() as u32)?;
        Ok(self.shards.iter().filter_map(|own| own.get().map(Box::as_ref)))
    }

    /// Reads some shards' single events, and times them on rayon's current pool.
    pub fn expand(&self, shards: Range<u32>) -> Result<(), SimError> {
        let is_new = |&shard: &u32| self.shards[shard as usize].get().is_none();
        let Some(first) = shards.clone().find(is_new) else { return Ok(()) };
        let tiles = self.source.read(&Read {
            window: self.window,
            shards: first..shards.end,
            part: Part::Detail,
        })?;
        let each = (first..shards.end).into_par_iter().zip(tiles).filter(|own| is_new(&own.0));
        each.try_for_each_init(
            || Alone::new(self.model.plan()),
            |alone, (shard, tile)| {
                let shard = ShardId(shard);
                let own = self.expand_once((shard, &tile), alone)?;
                // Open requests can take far more than the events.
                let entries = own.tile.entries() * (3 + usize::from(own.quiet.is_some())) / 3;
                let items = entries + own.tile.tracks.len() + own.tile.carried as usize / 2;
                if self.shards[shard.index()].set(Box::new(own)).is_ok() {
                    self.bytes.fetch_add(items * DETAIL_BYTES_PER_EVENT as usize, Relaxed);
                }
                Ok(())
            },
        )
    }

    /// Decodes and times the events of a shard's whole tile, and keeps nothing.
    pub fn expand_once(
        &self,
        (shard, tile): (ShardId, &Bytes),
        alone: &mut Alone,
    ) -> Result<ShardDetail, SimError> {
        let log = &self.logs[shard.index()];
        self.pass(shard, alone, Noted::Times)?;
        let detail = self.structures.detail(log.recorded_program(tile)?, tile)?;
        expand(self.setting(shard), (log, detail), alone)
    }

    /// Runs a shard's program again, so that `alone` shows its waits. That needs no detail.
    pub fn pass(&self, shard: ShardId, alone: &mut Alone, noted: Noted) -> Result<(), SimError> {
        alone.run(self.setting(shard), (&self.logs[shard.index()], self.base), noted)
    }

    /// The start and the end of each entry of a shard that `alone` has just passed. It takes the tile from
    /// any other run's detail.
    pub fn times(&self, shard: ShardId, tile: &Tile, alone: &Alone) -> Result<Times, SimError> {
        let (setting, log) = (self.setting(shard), &self.logs[shard.index()]);
        let fractions = &mut log.began.all_fractions();
        let pricing =
            Pricing::new(setting.model, setting.rules, (self.window, shard), tile, fractions);
        time_entries(setting, (log, tile), &pricing, alone)
    }

    /// How a shard ends, if nothing but the window's last cut reaches it at another time in the other run.
    /// Unless the runs change its own work differently, it then goes alike in both.
    pub fn unreached(&self, other: &Self, shard: ShardId) -> Option<Unreached<'_>> {
        let log = Some(&self.logs[shard.index()]).filter(|_| self.base == other.base)?;
        log.unreached(&other.logs[shard.index()], self.base)
    }

    /// By how much a shard is later here than in another run, if all its times were as the window began, and
    /// all that it took in was. `is_even` takes the least and the most of those. The least is given.
    pub fn shifted(
        &self,
        other: &Self,
        shard: ShardId,
        is_even: impl Fn([Nanos; 2]) -> bool,
    ) -> Option<(Nanos, &[Phase])> {
        let (log, by) = (&self.logs[shard.index()], self.base - other.base);
        let late = log.lateness(&other.logs[shard.index()])?.map(|late| late + by);
        is_even(late).then_some((late[0], log.end_phases()))
    }

    pub fn books_nics(&self) -> bool {
        self.model.books_nics()
    }

    /// The last entry into the cut that ends the window.
    pub fn last_entry(&self) -> Option<Arrival> {
        Some(self.logs[0].cut()?.later(self.base))
    }

    /// When the last entry of a phase ends in a shard.
    pub fn phase_end(&self, shard: ShardId, phase: Phase) -> Option<Nanos> {
        let phases = &self.logs[shard.index()].phases;
        let at = phases.binary_search_by_key(&phase, |&(own, _)| own).ok()?;
        Some(self.base + phases[at].1.end)
    }

    /// About what it takes so far, with room for a reader's indices.
    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    fn setting(&self, shard: ShardId) -> Setting<'_> {
        let (model, window) = (&*self.model, self.window);
        Setting { model, rules: &model.variants[0], window, shard, counts_waiting: false }
    }
}

/// For each entry of a tile, its start and its end.
pub type Times = [Vec<Nanos>; 2];

/// Times the events of the tile that `alone` has just run.
fn expand(
    setting: Setting<'_>,
    (log, detail): (&Log, Detail),
    alone: &Alone,
) -> Result<ShardDetail, SimError> {
    let Events { detail, pricing, .. } = Events::new(setting, detail, &log.began)?;
    let slots =
        alone.slots(&Vec::from_iter((0..detail.tile.slots()).map(|it| detail.program_slot(it))));
    let (tile, Setting { model, rules, shard, .. }) = (detail.tile, setting);
    let [start, end] = time_entries(setting, (log, &tile), &pricing, alone)?;
    let Lengths { gap_ns, residual_ns, mut cost_ns } = pricing.lengths;
    let has_noise = !rules.patterns.is_empty();
    let quiet = has_noise.then(|| Priced::of_lengths(&tile, [gap_ns, residual_ns], &cost_ns));
    if let Some(links) = &rules.node_links {
        links.add_in_tile((model.plan(), rules, shard), (&tile, &slots), &mut cost_ns);
    }
    let edge_cost = cost_ns.into_iter().map(Nanos).collect();
    let began = log.began.clocks().iter().map(|&clock| alone.base() + clock).collect();
    Ok(ShardDetail { tile, began, start, end, edge_cost, slots, quiet })
}

/// One rank's time, with its noise.
struct Clock<'a> {
    now_ns: i64,
    /// No detour begins before this.
    quiet_ns: i64,
    rules: &'a Rules,
    /// Those of its bundle, and its own lane in them.
    detours: &'a mut [Detours],
    lane: Mask,
}

impl Clock<'_> {
    #[inline(always)]
    fn enter(&mut self, phase: Phase) {
        let (phases, now) = (Lanes::splat(phase.0.into()), Single(self.now_ns));
        self.rules.enter_phases((self.detours, 0), &phases, now, self.lane);
        self.quiet_ns = noise::quiet_ns::<Single>(self.detours, self.lane).0;
    }

    #[inline(always)]
    fn wait(&mut self, &Passage { ready_ns, event, .. }: &Passage) {
        let wait = [std::mem::replace(&mut self.now_ns, ready_ns), ready_ns];
        if !self.detours.is_empty() {
            self.quiet_ns = redraw((self.rules, self.detours, self.lane), event, wait);
        }
    }

    /// Gives the end of some work, to which the `active` sources of noise apply.
    #[inline(always)]
    fn work(&mut self, work_ns: i64, active: u32, has_waited: bool) -> Nanos {
        match self.now_ns + work_ns <= self.quiet_ns || work_ns == 0 && !has_waited {
            true => self.now_ns += work_ns,
            false => {
                let work = [self.now_ns, self.now_ns + work_ns];
                [self.now_ns, self.quiet_ns] =
                    with_detours((self.rules, self.detours, self.lane), active, work);
            }
        }
        Nanos(self.now_ns)
    }
}

/// The end of some work, and the next detour's start. It takes no clock, so that stays in registers.
#[inline(never)]
fn with_detours(
    (rules, detours, lane): (&Rules, &mut [Detours], Mask),
    active: u32,
    work: [i64; 2],
) -> [i64; 2] {
    let end_ns = noise::finish((&rules.patterns, detours, 0), active, work.map(Single), lane).0;
    [end_ns, noise::quiet_ns::<Single>(detours, lane).0]
}

/// The next detour's start after a wait.
#[inline(never)]
fn redraw(
    (rules, detours, lane): (&Rules, &mut [Detours], Mask),
    event: i32,
    wait: [i64; 2],
) -> i64 {
    for (source, own) in rules.sources().zip(&mut *detours) {
        own.end_wait(source, Single(event), wait.map(Single), lane);
    }
    noise::quiet_ns::<Single>(detours, lane).0
}

const NEVER_ENDED: SimError = SimError::Inconsistent("a wait never ended");

/// The places of the waits among the passages, track after track, and where each track's begin. One more follows the last.
fn waits_by_track(tracks: usize, alone: &Alone) -> (Vec<u32>, Vec<usize>) {
    let mut next = vec![0; tracks + 2];
    alone.passages().each().for_each(|(_, track)| next[track as usize + 2] += 1);
    (2..next.len()).for_each(|at| next[at] += next[at - 1]);
    let mut places = vec![0; alone.passages().len()];
    alone.passages().each().for_each(|(at, track)| {
        let next = &mut next[track as usize + 1];
        (places[*next], *next) = (at as u32, *next + 1);
    });
    next.pop();
    (places, next)
}

/// Fills in the events between the waits of the tile that `alone` has just run.
fn time_entries(
    Setting { model, rules, window, shard, .. }: Setting<'_>,
    (log, tile): (&Log, &Tile),
    pricing: &Pricing,
    alone: &Alone,
) -> Result<Times, SimError> {
    let (plan, base, began) = (model.plan(), alone.base(), log.began.clocks());
    let Lengths { gap_ns, residual_ns, .. } = &pricing.lengths;
    let waits = Vec::from_iter(tile.actions.iter().map(|action| action.edges > 0));
    let ((places, firsts), passages) = (waits_by_track(tile.tracks.len(), alone), alone.passages());
    let (mut start, mut end) =
        (vec![Nanos::ZERO; tile.entries()], vec![Nanos::ZERO; tile.entries()]);
    let (mut detours, sources) = (Vec::new(), rules.patterns.len());
    let state = (&log.began.draws[..], began, 0);
    rules.begin_detours::<Portable<i32>, _>((model, window, shard), state, &mut detours);
    for (track, (spans, entries), clock, own) in
        izip!(0.., tile.track_spans(), began, firsts.windows(2))
    {
        let (lane, first) = (1 << (track % LANES), track / LANES * sources);
        let detours = detours.get_mut(first..first + sources).unwrap_or_default();
        let mut clock = Clock { now_ns: clock.0, quiet_ns: i64::MIN, rules, detours, lane };
        let mut places = places[own[0]..own[1]].iter();
        let [gap_ns, residual_ns] = [gap_ns, residual_ns].map(|all| &all[entries.clone()]);
        let (actions, noise) = (&tile.action[entries.clone()], &pricing.noise[entries.clone()]);
        let times = izip!(&mut start[entries.clone()], &mut end[entries.clone()]);
        let mut all = izip!(times, actions, noise, gap_ns, residual_ns);
        for span in spans {
            clock.enter(span.phase);
            for ((start, end), &action, &active, &gap_ns, &ns) in
                all.by_ref().take(span.entries as usize)
            {
                *start = base + clock.work(gap_ns, active, false);
                if waits[action as usize] {
                    let Some(&at) = places.next() else { return Err(NEVER_ENDED) };
                    clock.wait(&passages.get((at as usize, track as u32)));
                }
                *end = base + clock.work(ns, active, waits[action as usize]);
            }
        }
        if plan.windows[window.index()].cut && !entries.is_empty() {
            end[entries.end - 1] = alone.carry().next().expect("a cut is carried").time;
        }
    }
    Ok([start, end])
}

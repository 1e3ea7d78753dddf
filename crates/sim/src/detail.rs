//! Every time in one window, on the run's clock. A run stores none of this; it is simulated again.

use std::mem::take;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};

use bytes::Bytes;
use rayon::prelude::*;
use ripplecast_tile::{Arrival, Decoder, Lengths, Phase, ShardId, Tile, WindowId};
use ripplecast_trace::Nanos;

use crate::engine::{Events, Setting, ShardState};
use crate::noise::{self, Detours};
use crate::vector::Single;
use crate::{Model, PhaseOutline, SimError};

/// About what a window in detail takes for each of its events.
pub const DETAIL_BYTES_PER_EVENT: u64 = 48;
/// Whoever asks for more shards than these is likely to want them all.
const FEW_SHARDS: usize = 10;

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
}

/// What a simulation leaves of one tile, on its segment's clock. Its detail follows from that.
#[derive(Clone, Debug, Default)]
pub struct Log {
    pub(crate) tile: Bytes,
    pub(crate) began: ShardState,
    /// As the program numbers them.
    pub(crate) slots: Vec<Arrival>,
    /// For each track, when each of its waits ended.
    pub(crate) readies_ns: Vec<Vec<i64>>,
    pub(crate) phases: Vec<(Phase, PhaseOutline)>,
}

#[derive(Debug)]
struct Shard {
    /// Until it is expanded.
    log: Mutex<Log>,
    detail: OnceLock<ShardDetail>,
    phases: Vec<(Phase, PhaseOutline)>,
}

/// A shard's detail is made when it is first asked for, since most questions need few.
#[derive(Debug)]
pub struct WindowDetail {
    pub window: WindowId,
    model: Arc<Model>,
    /// When the window's segment started.
    base: Nanos,
    shards: Vec<Shard>,
    expanded: AtomicUsize,
    bytes: AtomicUsize,
}

impl WindowDetail {
    pub(crate) fn new(model: Arc<Model>, window: WindowId, base: Nanos, logs: Vec<Log>) -> Self {
        let bytes = AtomicUsize::new(logs.iter().map(Log::bytes).sum());
        let shard = |mut log: Log| Shard {
            phases: take(&mut log.phases),
            log: Mutex::new(log),
            detail: OnceLock::new(),
        };
        let shards = logs.into_iter().map(shard).collect();
        Self { window, model, base, shards, expanded: AtomicUsize::new(0), bytes }
    }

    #[inline]
    pub fn shard(&self, shard: ShardId) -> &ShardDetail {
        self.shards[shard.index()].detail.get().unwrap_or_else(|| {
            if self.expanded.fetch_add(1, Relaxed) == FEW_SHARDS {
                self.expand_all();
            }
            self.expand(shard)
        })
    }

    pub fn shards(&self) -> impl Iterator<Item = &ShardDetail> {
        self.expand_all();
        (0..self.shards.len() as u32).map(|shard| self.expand(ShardId(shard)))
    }

    /// On rayon's current pool.
    pub fn expand_all(&self) {
        (0..self.shards.len() as u32)
            .into_par_iter()
            .for_each(|shard| _ = self.expand(ShardId(shard)));
    }

    /// When the last entry of a phase ends in a shard.
    pub fn phase_end(&self, shard: ShardId, phase: Phase) -> Option<Nanos> {
        let phases = &self.shards[shard.index()].phases;
        let at = phases.binary_search_by_key(&phase, |&(own, _)| own).ok()?;
        Some(self.base + phases[at].1.end)
    }

    /// About what it takes so far, with room for a reader's indices.
    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    fn expand(&self, shard: ShardId) -> &ShardDetail {
        let Shard { log, detail, .. } = &self.shards[shard.index()];
        detail.get_or_init(|| {
            let (model, window) = (&*self.model, self.window);
            let setting =
                Setting { model, rules: &model.variants[0], window, shard, counts_waiting: false };
            let log = take(&mut *log.lock().expect("only this takes it"));
            self.bytes.fetch_sub(log.bytes(), Relaxed);
            let mut own = expand(setting, log)
                .expect("a tile with the right checksum and digest has its detail");
            own.shift(self.base);
            // Open requests can take far more than the events.
            let items = own.tile.entries() + own.tile.tracks.len() + own.tile.carried as usize / 2;
            self.bytes.fetch_add(items * DETAIL_BYTES_PER_EVENT as usize, Relaxed);
            own
        })
    }
}

impl Log {
    pub(crate) fn new(tile: Bytes, began: &ShardState) -> Self {
        Self { tile, began: began.for_detail(), ..Self::default() }
    }

    fn bytes(&self) -> usize {
        let readies = self.readies_ns.iter().map(|own| 40 + 8 * own.capacity());
        self.tile.len() + size_of_val(&*self.slots) + readies.sum::<usize>()
    }
}

impl ShardDetail {
    /// Moves it from its segment's clock to the run's.
    fn shift(&mut self, by: Nanos) {
        let times = self.began.iter_mut().chain(&mut self.start).chain(&mut self.end);
        times.for_each(|time| *time += by);
        self.slots.iter_mut().for_each(|slot| slot.time += by);
    }
}

/// Fills in the events between a tile's waits.
fn expand(setting: Setting<'_>, log: Log) -> Result<ShardDetail, SimError> {
    let (Setting { model, rules, window, shard, .. }, Log { tile, began, slots, readies_ns, .. }) =
        (setting, log);
    let detail = Decoder::default().detail(shard, &tile)?;
    let Events { detail, pricing, .. } = Events::new(setting, detail, &began)?;
    let own_slot = |slot| slots[detail.program_slot(slot) as usize];
    let slots: Vec<_> = (0..slots.len() as u32).map(own_slot).collect();
    let (plan, tile, began) = (model.plan(), detail.tile, began.into_clocks());
    let Lengths { gap_ns, residual_ns, cost_ns } = pricing.lengths;
    let (mut start, mut end) =
        (Vec::with_capacity(tile.entries()), Vec::with_capacity(tile.entries()));
    let (segment, mut detours) = (model.recorded_start(window), Vec::<Detours>::new());
    let key = |source| (source, rules.source_key(source, segment));
    let keys: Vec<_> = (0..rules.patterns.len()).map(key).collect();
    let tracks = tile.track_spans().zip(&plan.shards[shard.index()].ranks).zip(&began);
    for ((((_, entries), &rank), clock), readies) in tracks.zip(readies_ns) {
        detours.clear();
        let keys = keys.iter().map(|&key| rules.noise_keys::<Single<i32>>((plan, &[rank]), key));
        detours.extend(keys.map(|(key, noisy)| Detours::new(key, noisy)));
        let (mut now_ns, mut readies) = (clock.0, readies.into_iter());
        let mut quiet_ns = noise::quiet_ns::<Single>(&detours, 1).0;
        let mut work = |now_ns: i64, work_ns: i64, active: u32, has_waited: bool| {
            if now_ns + work_ns <= quiet_ns || work_ns == 0 && !has_waited {
                return now_ns + work_ns;
            }
            let work = [now_ns, now_ns + work_ns].map(Single);
            let end_ns = noise::finish((&rules.patterns, &mut detours, 0), active, work, 1).0;
            quiet_ns = noise::quiet_ns::<Single>(&detours, 1).0;
            end_ns
        };
        for entry in entries.clone() {
            let (waits, active) = (tile.action_of(entry).edges > 0, pricing.noise[entry]);
            now_ns = work(now_ns, gap_ns[entry], active, false);
            start.push(Nanos(now_ns));
            if waits {
                now_ns = readies.next().ok_or(SimError::Inconsistent("a wait never ended"))?;
            }
            now_ns = work(now_ns, residual_ns[entry], active, waits);
            end.push(Nanos(now_ns));
        }
        if plan.windows[window.index()].cut && !entries.is_empty() {
            end[entries.end - 1] = slots[tile.carry[0] as usize].time;
        }
    }
    let edge_cost = cost_ns.into_iter().map(Nanos).collect();
    Ok(ShardDetail { tile, began, start, end, edge_cost, slots })
}

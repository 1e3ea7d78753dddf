//! Every time in one window, on the run's clock. A run stores none of this; it is simulated again.

use ripplecast_tile::{Arrival, Lengths, Tile, WindowId};
use ripplecast_trace::Nanos;

use crate::SimError;
use crate::engine::{Events, Setting, ShardState};
use crate::noise::{self, Detours};
use crate::vector::Single;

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

#[derive(Clone, Debug, Default)]
pub struct WindowDetail {
    pub window: WindowId,
    /// Indexed by shard.
    pub shards: Vec<ShardDetail>,
    /// If the window ends at a cut, the last entry into that collective.
    pub last_entry: Option<Arrival>,
}

impl ShardDetail {
    /// Moves it from its segment's clock to the run's.
    pub(crate) fn shift(&mut self, by: Nanos) {
        let times = self.began.iter_mut().chain(&mut self.start).chain(&mut self.end);
        times.for_each(|time| *time += by);
        self.slots.iter_mut().for_each(|slot| slot.time += by);
    }
}

/// Fills in the events between a tile's waits, given its slots and when each wait ended.
pub(crate) fn expand(
    Setting { model, rules, window, shard, .. }: Setting<'_>,
    Events { detail, pricing, .. }: Events,
    began: ShardState,
    (slots, ready_log): (Vec<Arrival>, Option<Vec<Vec<i64>>>),
) -> Result<ShardDetail, SimError> {
    let (plan, tile, began) = (model.plan(), detail.tile, began.into_clocks());
    let Lengths { gap_ns, residual_ns, cost_ns } = pricing.lengths;
    let (mut start, mut end) =
        (Vec::with_capacity(tile.entries()), Vec::with_capacity(tile.entries()));
    let (segment, mut detours) = (model.recorded_start(window), Vec::<Detours>::new());
    let key = |source| (source, rules.source_key(source, segment));
    let keys: Vec<_> = (0..rules.patterns.len()).map(key).collect();
    let tracks = tile.track_spans().zip(&plan.shards[shard.index()].ranks).zip(&began);
    for ((((_, entries), &rank), clock), readies) in tracks.zip(ready_log.unwrap_or_default()) {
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

//! Tells apart a rank's stalls in short steps that share a row, of which a cell knows only the longest.

use std::collections::BTreeMap;

use rayon::prelude::*;
use ripplecast_sim::{Activity, Piece, Shortening};
use ripplecast_tile::{Phase, ShardId};
use rustc_hash::FxHashMap;

use super::{Epoch, Excess, Overrun};
use crate::thresholds::SPIKE;
use crate::{Result, Run};

/// The length from which a piece is a stall, if an overrun has room for another beside its longest.
fn bar_ns(epoch: &Epoch, own: &Overrun) -> Option<f32> {
    let Shortening::Trim { to_ns, .. } = own.by else { return None };
    let has_more = own.excess_ns - (own.longest_ns - to_ns) > epoch.least_ns;
    has_more.then_some((SPIKE * to_ns).max(to_ns + epoch.least_ns))
}

/// One overrun for each step that has any of its long `pieces`, unless that is only one.
fn divided(own: &Overrun, pieces: &[Piece]) -> Vec<Overrun> {
    let Shortening::Trim { over_ns, to_ns } = own.by else { return vec![own.clone()] };
    let mut steps = BTreeMap::<Phase, Vec<&Piece>>::new();
    pieces.iter().for_each(|it| steps.entry(it.phase).or_default().push(it));
    if steps.len() < 2 {
        return vec![own.clone()];
    }
    let of_step = |(phase, mut all): (Phase, Vec<&Piece>)| {
        all.sort_by_key(|it| it.ns);
        let (shortest, longest) = (all[0], all[all.len() - 1]);
        Overrun {
            phases: phase..=phase,
            phase,
            window: longest.window,
            longest_ns: longest.ns as f32,
            pieces: all.len() as u32,
            excess_ns: all.iter().map(|it| it.ns as f32 - to_ns).sum(),
            by: Shortening::Trim {
                over_ns: over_ns.min(to_ns.midpoint(shortest.ns as f32)),
                to_ns,
            },
            ..own.clone()
        }
    };
    steps.into_iter().map(of_step).collect()
}

impl Excess {
    pub(super) fn divide_rows(&mut self, run: &Run, epoch: &Epoch) -> Result<()> {
        // By track, activity, region and row: an overrun's place, and its bar.
        let mut shards = BTreeMap::<ShardId, FxHashMap<_, (usize, f32)>>::new();
        for (at, own) in self.overruns.iter().enumerate().filter(|_| epoch.row_steps > 1) {
            if let Some(bar_ns) = bar_ns(epoch, own) {
                let (shard, track) = run.summary.place_of(own.rank);
                let key = (track, own.activity, own.region, epoch.row_of(own.phase));
                shards.entry(shard).or_default().insert(key, (at, bar_ns));
            }
        }
        let run = run.reading_ahead(epoch.windows.clone());
        let read = |(shard, wanted): (ShardId, FxHashMap<_, (usize, f32)>)| {
            run.go_on()?;
            let mut found = Vec::new();
            run.replayer.work((shard, epoch.windows.clone()), |work| {
                for own in work.each().filter(|own| own.ns as f32 > epoch.least_ns) {
                    let activity = Activity::of(own.class.kind);
                    let key = (own.track, activity, own.class.region, epoch.row_of(own.phase));
                    let long = wanted.get(&key).filter(|it| own.ns as f32 > it.1);
                    found.extend(long.map(|it| (it.0, own)));
                }
            })?;
            Ok(found)
        };
        let mut pieces = FxHashMap::<usize, Vec<Piece>>::default();
        for own in shards.into_par_iter().map(read).collect::<Result<Vec<_>>>()? {
            own.into_iter().for_each(|(at, piece)| pieces.entry(at).or_default().push(piece));
        }
        if !pieces.is_empty() {
            let each = self.overruns.iter().enumerate();
            let each =
                each.flat_map(|(at, own)| divided(own, pieces.get(&at).map_or(&[], Vec::as_slice)));
            self.overruns = each.collect();
        }
        Ok(())
    }
}

//! What a running job's table takes over from those of its earlier snapshots.
//!
//! A server keeps the readings of lasting windows, and for each bundle that it judges the sums of its
//! lasting epochs, and which of those have no entry. Each is used only under the hash of all that it
//! follows from, so the table is that of the same steps at once. `journal/growing-tables.md` has the reasons.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use ripplecast_memo::Memo;
use ripplecast_tile::GraphPlan;
use ripplecast_trace::{ChunkHash, RankId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::cells::Bundle;
use super::column::Column;
use super::layout::{Layout, epoch_rows};
use super::levels::{BundleLevels, Scatters, Survey};
use super::passes::{Hash, Pass, Reading, hash};
use super::peers::PeerGroup;
use super::thresholds::FEWEST;
use super::totals::BundleTotals;

/// A reading takes about so many times its encoded size in memory.
const DECODED_TIMES: usize = 8;

/// A running job, whose snapshots have most of their tiles in common.
#[derive(Clone, Debug)]
pub struct GrowingJob {
    pub id: u64,
    /// By window: that of its tiles.
    pub hashes: Vec<ChunkHash>,
    /// How many of those the next snapshot is expected to have too.
    pub lasting_windows: u32,
}

/// Those of one group of peers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct WholeEpochs {
    /// For each, that of all that its sums and levels follow from, and those of the epochs before it.
    hashes: Vec<Hash>,
    /// How many lie in lasting windows.
    lasting: usize,
}

impl GrowingJob {
    /// That of the work in some windows, if they last.
    pub(super) fn lasting_hash(&self, plan: &GraphPlan, windows: &Range<u32>) -> Option<Hash> {
        let tiles = &self.hashes[windows.start as usize..windows.end as usize];
        (windows.end <= self.lasting_windows).then(|| hash(&(plan.network, windows, tiles)))
    }

    /// By peers, for a pass that has the medians.
    pub(super) fn whole_epochs(&self, plan: &GraphPlan, pass: &Pass) -> Arc<[WholeEpochs]> {
        let shards = Vec::from_iter(plan.shards.iter().map(|shard| &shard.ranks));
        let start_ups = Vec::from_iter(plan.groups.iter().map(|group| group.start_up));
        let (rows, ranks) = (epoch_rows(plan), (shards, &plan.rank_group, &*pass.rank_peers));
        // By window: that of all before it.
        let mut before = vec![hash(&(plan.network, ranks, start_ups, rows, &pass.judged))];
        for (at, tiles) in self.hashes.iter().enumerate() {
            before.push(ChunkHash::of([before[at], tiles.0].as_flattened()).0);
        }
        let (by_row, mut ends) = (Layout::with_rows(plan, 1), FxHashMap::default());
        let of_peers = |(index, peers): (u32, &PeerGroup)| {
            let steps = plan.groups[peers.group].steps.len();
            let ends = ends.entry(steps).or_insert_with(|| by_row.ends_every(rows, steps));
            // The median of a region that has run only once or twice may change when it runs again.
            let own = pass.medians.iter().filter(|(key, _)| key.0 == index);
            let rare = own.filter(|(_, series)| series.len() < FEWEST + 2).flat_map(|it| it.1);
            let rare = Vec::from_iter(rare);
            let hashes = (1..).zip(&*ends).map(|(epochs, &end)| {
                let rare = Vec::from_iter(rare.iter().filter(|median| median.row < epochs * rows));
                hash(&(before[end as usize], peers.least_ns, rare))
            });
            let lasting = ends.partition_point(|&end| end <= self.lasting_windows);
            WholeEpochs { hashes: hashes.collect(), lasting }
        };
        (0..).zip(&*pass.peers).map(of_peers).collect()
    }
}

impl Pass {
    /// How many of a bundle's epochs the next snapshot is expected to have too.
    pub(super) fn lasting_epochs(&self, bundle: &Bundle) -> usize {
        let lasting = |peers: u32| self.whole_epochs.get(peers as usize).map_or(0, |it| it.lasting);
        bundle.peers.iter().map(|set| lasting(set.0)).min().unwrap_or(0)
    }

    /// None unless the bundle has so many whole ones.
    fn hash_of_epochs(&self, bundle: &Bundle, epochs: usize) -> Option<Hash> {
        let each = bundle.peers.iter().map(|&(peers, lanes)| {
            let all = &self.whole_epochs.get(peers as usize)?.hashes;
            Some((lanes, all.get(epochs.checked_sub(1)?)?))
        });
        Some(hash(&each.collect::<Option<Vec<_>>>()?))
    }
}

/// What some epochs of a bundle come to. That of later ones merges into it.
#[derive(Clone, Default)]
pub(super) struct Summed {
    pub totals: BundleTotals,
    pub survey: Survey,
    pub most_over_ns: BTreeMap<Column, i64>,
}

impl Summed {
    pub fn merge(&mut self, later: Self) {
        self.totals.merge(later.totals);
        self.survey.merge(later.survey);
        super::passes::raise(&mut self.most_over_ns, later.most_over_ns);
    }
}

/// Which of a bundle's first epochs have no entry, while its ranks are judged about as they were.
#[derive(Clone)]
pub(super) struct Screened {
    /// They may [move a little](BundleLevels::leeway).
    pub levels: BundleLevels,
    /// They may grow.
    pub scatters: Scatters,
    pub is_calm: Vec<bool>,
}

/// What was found in so many first epochs of a bundle.
pub(super) struct OfEpochs<T> {
    pub epochs: usize,
    hash: Hash,
    pub found: T,
}

/// By job, and by the bundle's first rank.
pub(super) struct ByBundle<T>(Memo<(u64, RankId), Arc<OfEpochs<T>>>);

impl<T> ByBundle<T> {
    pub fn get(&self, pass: &Pass, bundle: &Bundle) -> Option<Arc<OfEpochs<T>>> {
        let known = self.0.peek(&(pass.job?, bundle.ranks[0]))?;
        (pass.hash_of_epochs(bundle, known.epochs)? == known.hash).then_some(known)
    }

    /// `find` gives it with its size, and is called only if it can be kept.
    pub fn keep(
        &self,
        (pass, bundle): (&Pass, &Bundle),
        epochs: usize,
        find: impl FnOnce() -> (T, usize),
    ) {
        if let Some((job, hash)) = pass.job.zip(pass.hash_of_epochs(bundle, epochs)) {
            let (found, bytes) = find();
            self.0.insert(&(job, bundle.ranks[0]), OfEpochs { epochs, hash, found }.into(), bytes);
        }
    }
}

/// All that a server keeps of growing jobs, but for their cells, which take far more room.
pub(super) struct Lasting {
    readings: Memo<Hash, Arc<Reading>>,
    pub summed: ByBundle<Summed>,
    pub screened: ByBundle<Screened>,
}

impl Lasting {
    pub fn new(limit_bytes: usize) -> Self {
        Self {
            readings: Memo::new(limit_bytes / 8 * 3),
            summed: ByBundle(Memo::new(limit_bytes / 2)),
            screened: ByBundle(Memo::new(limit_bytes / 8)),
        }
    }

    pub fn clear(&self) {
        self.readings.retain(|_| false);
        self.summed.0.retain(|_| false);
        self.screened.0.retain(|_| false);
    }

    pub fn reading(&self, key: Option<Hash>) -> Option<Reading> {
        self.readings.peek(&key?).map(Arc::unwrap_or_clone)
    }

    pub fn keep_reading(&self, key: Option<Hash>, reading: &Reading) {
        if let Some(key) = key {
            let encoded = postcard::to_stdvec(reading).expect("it is plain data");
            let bytes = size_of::<Reading>() + DECODED_TIMES * encoded.len();
            self.readings.insert(&key, reading.clone().into(), bytes);
        }
    }
}

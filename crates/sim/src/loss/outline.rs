//! As much of the first epoch's census as sorts the ranks into peers, which is read a bundle at a time.
//!
//! It has a few counts for each rank, so the servers that hold the epoch's windows can each send theirs. Times
//! are needed only of one rank of each kind, and only if the counts leave a choice.

use std::collections::BTreeMap;
use std::ops::Range;

use ripplecast_tile::program::{LANES, Mask};
use ripplecast_tile::{GraphPlan, RegionId, ShardId, WorkKind};
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

use super::census::{Census, LONGEST_KEPT, Pieces, Profile};
use super::column::{Amount, Column, TimeKind};
use super::packing::numbers;
use super::peers::{Hub, Kinds};
use super::sinks::{ByColumn, Sink, read_into};
use crate::SimError;
use crate::work::{self, Work, WorkSource, lanes_where};

/// By region: whether it has compute between polls, and eight times its time in polls less that in calls.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Polling(BTreeMap<RegionId, (bool, i64)>);

impl Polling {
    fn add(&mut self, Column { region, kind }: Column, all_ns: i64, polls_ns: i64) {
        let (has_pauses, over_ns) = self.0.entry(region).or_default();
        *has_pauses |= kind == TimeKind::Polling;
        *over_ns += if kind == TimeKind::Calls { 8 * polls_ns - all_ns } else { 0 };
    }

    /// With a census of later windows: the regions that have compute between polls, or an eighth of their
    /// calls' time in polls.
    pub fn regions(mut self, later: &Census) -> Vec<RegionId> {
        for profile in later.0.values() {
            for (column, pieces) in &profile.columns {
                self.add(
                    *column,
                    pieces.amount.ns,
                    *profile.polls_ns.get(&column.region).unwrap_or(&0),
                );
            }
        }
        self.0.retain(|_, &mut (has_pauses, over_ns)| has_pauses || over_ns > 0);
        self.0.into_keys().collect()
    }
}

/// Those of other shards and of later windows merge into it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Outline {
    shards: BTreeMap<ShardId, Counts>,
    /// All ranks' compute.
    busy_ns: i128,
    pub polling: Polling,
    pub has_polls: bool,
}

/// Those of a shard's ranks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Counts {
    #[serde(with = "numbers")]
    collectives: Vec<u32>,
    #[serde(with = "numbers")]
    messages: Vec<u32>,
    /// By bundle: the lanes that compute there.
    regions: BTreeMap<RegionId, Vec<Mask>>,
}

/// A bundle's pieces in one column.
#[derive(Clone, Default)]
struct Lanes {
    ns: [i64; LANES],
    pieces: [i64; LANES],
    longest_ns: [[i64; LANES]; LONGEST_KEPT],
    polls_ns: Option<i64>,
}

struct Outlining {
    columns: ByColumn<Lanes>,
    with_longest: bool,
    /// By bundle: the collective calls, and the point-to-point ones.
    calls: Vec<[[u32; LANES]; 2]>,
}

impl Sink for Outlining {
    fn wants_transfers(&self) -> bool {
        false
    }

    #[inline(always)]
    fn add(&mut self, kind: TimeKind, Work { bundle, mask, class, ns, .. }: Work<'_>) {
        let Some(sums) = self.columns.get(bundle, Column { region: class.region, kind }) else {
            return;
        };
        let (mut has, mut ns) = ([0; LANES], *ns);
        for lane in 0..LANES {
            has[lane] = i64::from(mask & 1 << lane != 0);
            ns[lane] &= -has[lane];
            sums.ns[lane] += ns[lane];
            sums.pieces[lane] += has[lane];
        }
        match (kind, class.kind) {
            (TimeKind::Compute, _) if self.with_longest => {
                for longest_ns in &mut sums.longest_ns {
                    for (known, ns) in longest_ns.iter_mut().zip(&mut ns) {
                        (*known, *ns) = ((*ns).max(*known), (*ns).min(*known));
                    }
                }
            }
            (TimeKind::Calls, WorkKind::Poll) => {
                *sums.polls_ns.get_or_insert(0) += ns.iter().sum::<i64>()
            }
            (TimeKind::Calls, WorkKind::Collective | WorkKind::PointToPoint) => {
                let counts =
                    &mut self.calls[bundle][usize::from(class.kind == WorkKind::PointToPoint)];
                for (count, has) in counts.iter_mut().zip(has) {
                    *count += has as u32;
                }
            }
            _ => {}
        }
    }
}

impl Outlining {
    fn read(
        source: &WorkSource<'_>,
        place: (ShardId, Range<u32>),
        with_longest: bool,
    ) -> Result<Self, SimError> {
        let (plan, tracks) = (source.plan(), source.plan().shards[place.0.index()].ranks.len());
        let columns = ByColumn::new(tracks, plan.regions.len(), None);
        let calls = vec![Default::default(); tracks.div_ceil(LANES)];
        read_into(source, place, work::Pieces::Whole, Self { columns, with_longest, calls })
    }
}

impl Census {
    /// Of some of a shard's ranks, which ascend. It has compute alone, without its squares and peaks.
    pub fn read_compute(
        source: &WorkSource<'_>,
        place: (ShardId, Range<u32>),
        wanted: &[RankId],
    ) -> Result<Self, SimError> {
        let ranks = source.plan().shards[place.0.index()].ranks.iter().enumerate();
        let Outlining { columns, calls, .. } = Outlining::read(source, place, true)?;
        let profile = |(track, &rank): (usize, &RankId)| {
            let (bundle, lane) = (track / LANES, track % LANES);
            let own = columns.all.iter().filter(|(at, column, sums)| {
                *at == bundle && column.kind == TimeKind::Compute && sums.pieces[lane] > 0
            });
            let own = own.map(|(_, column, sums)| {
                let amount = Amount { ns: sums.ns[lane], pieces: sums.pieces[lane] as u64 };
                (*column, Pieces::new(amount, sums.longest_ns.each_ref().map(|ns| ns[lane])))
            });
            let [collectives, messages] = calls[bundle].map(|counts| counts[lane].into());
            (rank, Profile { columns: own.collect(), collectives, messages, ..Profile::default() })
        };
        Ok(Self(ranks.filter(|it| wanted.binary_search(it.1).is_ok()).map(profile).collect()))
    }
}

impl Outline {
    pub fn read(source: &WorkSource<'_>, place: (ShardId, Range<u32>)) -> Result<Self, SimError> {
        let (shard, mut outline) = (place.0, Self::default());
        let Outlining { columns, calls, .. } = Outlining::read(source, place, false)?;
        let [collectives, messages] = [0, 1].map(|at| calls.iter().flat_map(|it| it[at]).collect());
        let mut regions = BTreeMap::new();
        for (bundle, column, sums) in columns.all {
            let all_ns = sums.ns.iter().sum();
            outline.polling.add(column, all_ns, sums.polls_ns.unwrap_or(0));
            outline.has_polls |= sums.polls_ns.is_some();
            if column.kind == TimeKind::Compute {
                outline.busy_ns += i128::from(all_ns);
                let lanes = regions.entry(column.region).or_insert_with(|| vec![0; calls.len()]);
                lanes[bundle] = lanes_where(|lane| sums.pieces[lane] > 0);
            }
        }
        outline.shards.insert(shard, Counts { collectives, messages, regions });
        Ok(outline)
    }

    pub fn merge(&mut self, other: Self) {
        fn join<T: Copy + Default>(all: &mut Vec<T>, more: Vec<T>, join: fn(T, T) -> T) {
            all.resize(more.len(), T::default());
            all.iter_mut().zip(more).for_each(|(own, more)| *own = join(*own, more));
        }
        for (shard, more) in other.shards {
            let known = self.shards.entry(shard).or_default();
            join(&mut known.collectives, more.collectives, u32::saturating_add);
            join(&mut known.messages, more.messages, u32::saturating_add);
            for (region, lanes) in more.regions {
                join(known.regions.entry(region).or_default(), lanes, |own, more| own | more);
            }
        }
        for (region, (has_pauses, over_ns)) in other.polling.0 {
            let known = self.polling.0.entry(region).or_default();
            *known = (known.0 || has_pauses, known.1 + over_ns);
        }
        self.has_polls |= other.has_polls;
        self.busy_ns += other.busy_ns;
    }

    pub fn sort(&self, plan: &GraphPlan) -> (Kinds, Hub) {
        let (mut kinds, mut hub, mut regions) =
            (Kinds::default(), Hub::new(self.busy_ns), Vec::new());
        let none = Counts::default();
        for (rank, (shard, track)) in (0..).map(RankId).zip(plan.rank_places()) {
            let (counts, track) = (self.shards.get(&shard).unwrap_or(&none), track as usize);
            let own =
                counts.regions.iter().filter(|it| it.1[track / LANES] >> (track % LANES) & 1 == 1);
            regions.clear();
            regions.extend(own.map(|it| *it.0));
            let count = |all: &[u32]| all.get(track).copied().unwrap_or(0).into();
            kinds.add(plan, rank, (count(&counts.collectives), &regions));
            hub.add(rank, count(&counts.messages));
        }
        (kinds, hub)
    }
}

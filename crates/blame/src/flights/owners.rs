//! Merges each shard's paths on one server, its *owner*, so that no server gets all paths from every other.
//!
//! A server that has read some windows keeps a list for each shard. The owner fetches its shard's lists, and keeps their
//! sum and then their limits. The second pass fetches those from all owners. So a server sends and takes in about as much
//! as one list of all paths, however many servers there are.
//!
//! A list that is lost only costs time: whoever wants it makes it again from those before it, or from the tiles.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use rayon::prelude::*;
use ripplecast_tile::ShardId;
use ripplecast_trace::{ChunkHash, ServerId};
use serde::{Deserialize, Serialize};

use super::bounds::{Levels, Limit, LinkBounds, Medians};
use super::closing::Path;
use super::packing::{Figures, pack, unpack};
use crate::{Result, Run};

/// Sending and merging one rank's paths takes about as long as reading so many events.
const RANK_EVENTS: u64 = 32;

/// Stands for one shard's list on any server.
pub type ListName = (ChunkHash, ShardId);

/// A list of paths for each shard, of some consecutive windows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Lists {
    name: ChunkHash,
    pub windows: Range<u32>,
    /// Who has them: one server, or one for each shard. A list that nobody has is empty.
    keepers: Vec<Option<ServerId>>,
}

impl Lists {
    fn place(&self, shard: ShardId) -> Option<(ListName, ServerId)> {
        Some(((self.name, shard), (*self.keepers.get(shard.index()).unwrap_or(&self.keepers[0]))?))
    }

    pub fn is_empty(&self) -> bool {
        self.keepers.iter().all(Option::is_none)
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.keepers)
    }
}

/// What an owner makes of a shard's paths.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Owning {
    /// Ascending in time.
    read: Vec<Lists>,
    /// Once it has been made, their sum.
    sum: Option<Lists>,
    /// With these it makes limits, and otherwise the sum.
    medians: Option<Medians>,
    name: ChunkHash,
}

impl Owning {
    pub fn readers(&self) -> usize {
        self.read.len()
    }
}

/// The limits of the paths on which a flight may have been slower.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct KeptLimits {
    pub lists: Lists,
    made_by: Owning,
}

/// What the parts of either task tell the server that was asked.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Listed {
    pub read: Vec<Lists>,
    /// Ascending: the windows that have a long call without flights.
    pub unlinked: Vec<u32>,
    /// By shard.
    owners: Vec<Option<ServerId>>,
    levels: Levels,
}

impl Listed {
    /// Takes in that of the parts that follow.
    pub fn merge(&mut self, later: Self) {
        self.read.extend(later.read);
        self.unlinked.extend(later.unlinked);
        self.owners.extend(later.owners);
        self.levels.merge(later.levels);
    }
}

impl Run {
    fn name_of(&self, what: &str, windows: &Range<u32>) -> ChunkHash {
        let all = (self.flights_key(), what, windows);
        ChunkHash::of(&postcard::to_stdvec(&all).expect("it is plain data"))
    }

    fn own_server(&self) -> ServerId {
        self.cluster.as_ref().map_or(ServerId(0), |cluster| cluster.server())
    }

    fn keep_list<T: Figures>(&self, name: ListName, list: &[(Path, T)]) {
        let packed = pack(list);
        self.cache.flights.lists.insert(&name, packed.clone(), packed.len());
    }

    /// Packed, from this server or from their keepers.
    fn fetch_lists(&self, wanted: &[(ListName, ServerId)]) -> Vec<Option<Bytes>> {
        let mut all = Vec::from_iter(wanted.iter().map(|(name, _)| self.cache.list(name)));
        let lacking = Vec::from_iter(all.iter().positions(Option::is_none));
        if let Some(cluster) = self.cluster.as_ref().filter(|_| !lacking.is_empty()) {
            let fetched = cluster.lists(lacking.iter().map(|&at| wanted[at]).collect());
            lacking.into_iter().zip(fetched).for_each(|(at, list)| all[at] = list);
        }
        all
    }

    /// The first pass over some consecutive parts. Its lists stay here.
    pub(crate) fn list_bounds(&self, parts: &[Range<u32>]) -> Result<Listed> {
        let Some(windows) = parts.iter().cloned().reduce(|first, last| first.start..last.end)
        else {
            return Ok(Listed::default());
        };
        let (name, all) =
            (self.name_of("read", &windows), 0..self.summary.plan.shards.len() as u32);
        let (shards, unlinked) = self.read_bounds(parts, all)?;
        shards.into_par_iter().enumerate().for_each(|(at, own)| {
            self.keep_list((name, ShardId(at as u32)), &own.paths);
        });
        let read = vec![Lists { name, windows, keepers: vec![Some(self.own_server())] }];
        Ok(Listed { read, unlinked, ..Listed::default() })
    }

    /// One shard's bounds in all the windows of some lists.
    fn sum_of(&self, Owning { read, sum, .. }: &Owning, shard: ShardId) -> Result<LinkBounds> {
        let known = sum.iter().filter_map(|sum| sum.place(shard));
        if let [Some(packed)] = &self.fetch_lists(&Vec::from_iter(known))[..] {
            return Ok(LinkBounds { paths: unpack(packed)? });
        }
        let (each, wanted): (Vec<_>, Vec<_>) =
            read.iter().filter_map(|own| Some((own, own.place(shard)?))).unzip();
        let mut all = LinkBounds::default();
        for (lists, packed) in each.into_iter().zip(self.fetch_lists(&wanted)) {
            self.go_on()?;
            all.merge(match packed {
                Some(packed) => LinkBounds { paths: unpack(&packed)? },
                None => {
                    let windows = std::slice::from_ref(&lists.windows);
                    self.read_bounds(windows, shard.0..shard.0 + 1)?.0.swap_remove(0)
                }
            });
        }
        Ok(all)
    }

    /// Does an owner's work on some shards.
    pub(crate) fn own_here(&self, owning: &Owning, shards: Vec<ShardId>) -> Result<Listed> {
        let own = |shard| {
            let (bounds, mut listed) = (self.sum_of(owning, shard)?, Listed::default());
            let count = match &owning.medians {
                Some(medians) => {
                    let limits = bounds.limits(&self.summary.plan, medians);
                    self.keep_list((owning.name, shard), &limits);
                    limits.len()
                }
                None => {
                    self.keep_list((owning.name, shard), &bounds.paths);
                    listed.levels = bounds.levels();
                    bounds.paths.len()
                }
            };
            listed.owners.push((count > 0).then(|| self.own_server()));
            Ok(listed)
        };
        shards.into_par_iter().map(own).try_reduce(Listed::default, |mut all, later| {
            all.merge(later);
            Ok(all)
        })
    }

    fn have_owned(&self, owning: &Owning) -> Result<(Lists, Levels)> {
        let plan = &self.summary.plan;
        let shards = Vec::from_iter((0..plan.shards.len() as u32).map(ShardId));
        let events = u64::from(plan.ranks()) * (owning.read.len() as u64 - 1) * RANK_EVENTS;
        let Listed { owners, levels, .. } = match events < self.homes().least_events {
            true => self.own_here(owning, shards)?,
            false => self.gather_owned(owning, shards)?,
        };
        Ok((
            Lists { name: owning.name, windows: windows_of(&owning.read), keepers: owners },
            levels,
        ))
    }

    /// Has the owners add up some lists, which ascend in time.
    pub(super) fn sum_lists(&self, read: Vec<Lists>) -> Result<(Lists, Levels)> {
        let name = self.name_of("sum", &windows_of(&read));
        self.have_owned(&Owning { read, sum: None, medians: None, name })
    }

    /// Has them find the limits, given the lists of all windows.
    pub(super) fn find_limits(&self, read: Vec<Lists>) -> Result<Arc<KeptLimits>> {
        let (sum, levels) = self.sum_lists(read.clone())?;
        let name = self.name_of("limits", &sum.windows);
        let made_by = Owning { read, sum: Some(sum), medians: Some(levels.medians()), name };
        Ok(Arc::new(KeptLimits { lists: self.have_owned(&made_by)?.0, made_by }))
    }

    /// By shard. They stay here for the pass's other shares.
    pub(super) fn fetch_limits(&self, kept: &KeptLimits) -> Result<Vec<Vec<(Path, Limit)>>> {
        let (KeptLimits { lists, made_by }, plan) = (kept, &self.summary.plan);
        let places = (0..plan.shards.len() as u32).filter_map(|at| lists.place(ShardId(at)));
        let (places, mut all) = (Vec::from_iter(places), vec![Vec::new(); plan.shards.len()]);
        for (&(name @ (_, shard), _), packed) in places.iter().zip(self.fetch_lists(&places)) {
            let packed = match packed {
                Some(packed) => packed,
                None => {
                    let medians = made_by.medians.as_ref().expect("limits come of medians");
                    pack(&self.sum_of(made_by, shard)?.limits(plan, medians))
                }
            };
            all[shard.index()] = unpack(&packed)?;
            self.cache.flights.lists.insert(&name, packed.clone(), packed.len());
        }
        Ok(all)
    }
}

fn windows_of(read: &[Lists]) -> Range<u32> {
    read[0].windows.start..read[read.len() - 1].windows.end
}

//! Sorts ranks into roles by the work that they do, and finds what the middle rank of each takes.
//!
//! Every rank has a say in the roles. A large role is measured on members that are evenly spaced in
//! the order of their work, so nothing depends on their numbers or shards. A rank that fits no role, or
//! is alone in its own, is compared only with its history.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use ripplecast_sim::Activity;
use ripplecast_tile::RegionId;
use ripplecast_trace::RankId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::Heavier;
use super::epoch::{Cell, Epoch, Track};
use super::noise::Noise;
use super::spells::flutter;
use crate::stats::{ByRegion, median, quantile, spread, usual};
use crate::thresholds::{
    DEVIATIONS, FEW_PEERS, FEWEST, SAME_ROLE, SHARED_WORK, SLOW_SHARE, USUAL_PARTS,
    USUAL_STEP_SHARE,
};

const MOST_ROLES: usize = 64;
/// So many ranks of a role show its middle. Where there are several, fewer do, so that all have about
/// so many together.
const LEVEL_RANKS: RangeInclusive<usize> = 15..=255;
const ALL_LEVEL_RANKS: usize = 768;
/// Loads and levels are fitted to each other so many times.
const POLISHES: usize = 2;

/// What the middle rank of a role computes in a region and row. Without rows, `ns` is its middle piece.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Level {
    pub ns: f32,
    pub longest_ns: f32,
    pub pieces: u32,
}

/// A role's levels in one row.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct RoleRow(BTreeMap<RegionId, Level>);

impl RoleRow {
    pub fn total_ns(&self) -> f32 {
        self.0.values().map(|own| own.ns).sum()
    }
}

/// A rank's signature in little room.
pub(super) struct Profile {
    rank: RankId,
    regions: Vec<(RegionId, [f32; 2])>,
    collectives: u32,
}

impl Profile {
    pub fn of(track: &Track, epoch: &Epoch) -> Self {
        let regions = Signature::of(track, epoch).regions.into_iter().collect();
        Self { rank: track.rank, regions, collectives: track.collectives }
    }

    fn signature(&self) -> Signature {
        let mut regions = ByRegion::default();
        self.regions.iter().for_each(|&(region, sums)| *regions.entry(region) = sums);
        Signature::new(regions, self.collectives)
    }
}

/// What tells one role from another. No fault changes it much.
#[derive(Clone, Debug)]
struct Signature {
    /// Where it computes: its pieces and its time, by region and in all.
    regions: ByRegion<[f32; 2]>,
    all: [f32; 2],
    collectives: f32,
}

impl Signature {
    fn of(track: &Track, epoch: &Epoch) -> Self {
        let (mut regions, steps) = (ByRegion::<[f32; 2]>::default(), epoch.step_rows());
        let is_step = |row: u32| !epoch.has_rows() || steps.contains(&row);
        for cell in track.of(Activity::Compute).iter().filter(|cell| is_step(cell.row)) {
            let sums = regions.entry(cell.region);
            *sums = [sums[0] + cell.pieces as f32, sums[1] + cell.ns];
        }
        Self::new(regions, track.collectives)
    }

    fn new(regions: ByRegion<[f32; 2]>, collectives: u32) -> Self {
        let all = [0, 1].map(|of| regions.iter().map(|own| own.1[of]).sum());
        Self { regions, all, collectives: collectives as f32 }
    }

    /// Whether it has this share of its work where the other has any.
    fn is_within(&self, other: &Self, share: f32) -> bool {
        let shared = self.regions.iter().filter(|own| other.regions.has(own.0));
        let [pieces, time] =
            [0, 1].map(|of| shared.clone().map(|own| own.1[of]).sum::<f32>() / self.all[of]);
        let count = self.regions.iter().len();
        time >= share || pieces >= share && count > 1 || count == 0
    }

    fn works_like(&self, other: &Self) -> bool {
        self.is_within(other, SAME_ROLE) && other.is_within(self, SAME_ROLE)
    }

    /// Whether one does the other's work, and maybe more.
    fn shares_work(&self, other: &Self) -> bool {
        // Another model may have the same regions, but goes through them at a pace of its own.
        let is_as_often = |a: &Self, b: &Self| {
            let main = a.regions.iter().max_by(|x, y| x.1[1].total_cmp(&y.1[1]));
            let both = main.and_then(|own| Some((own, b.regions.iter().find(|it| it.0 == own.0)?)));
            both.is_some_and(|(own, it)| own.1[0].min(it.1[0]) >= SAME_ROLE * own.1[0].max(it.1[0]))
        };
        let is_part = |a: &Self, b: &Self| {
            a.regions.iter().len() > 1 && a.is_within(b, SHARED_WORK) && is_as_often(a, b)
        };
        is_part(self, other) || is_part(other, self)
    }

    /// Whether they also meet others about as often.
    fn is_like(&self, other: &Self) -> bool {
        let (least, most) =
            (self.collectives.min(other.collectives), self.collectives.max(other.collectives));
        least + FEWEST as f32 >= SAME_ROLE * most && self.works_like(other)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Role {
    /// Its lowest rank, by which it is known in other epochs.
    pub first: RankId,
    /// By row and region. Empty if it has only one rank.
    pub levels: FxHashMap<(u32, RegionId), Level>,
    /// Their sums over the steps, by region.
    pub sums_ns: BTreeMap<RegionId, f32>,
    /// How many rows its middle rank has.
    pub rows: usize,
    /// Of compute, and of calls.
    pub noise: [Noise; 2],
}

#[derive(Debug, Default)]
pub(crate) struct Peers {
    /// Each with its place among the roles.
    signatures: Vec<(Signature, usize)>,
    pub roles: Vec<Role>,
}

/// The roles before they are measured.
pub(super) struct Roster {
    signatures: Vec<(Signature, usize)>,
    /// For each role: its lowest rank, and those that it is measured on.
    members: Vec<(RankId, Vec<RankId>)>,
}

impl Peers {
    pub(super) fn roster(mut all: Vec<Profile>) -> Roster {
        all.sort_by_key(|own| own.rank);
        let (mut signatures, mut members) = (Vec::<Signature>::new(), Vec::<Vec<_>>::new());
        for profile in all {
            let own = profile.signature();
            let member = (own.all[1].to_bits(), profile.rank);
            match signatures.iter().position(|other| other.is_like(&own)) {
                Some(role) => members[role].push(member),
                None if members.len() < MOST_ROLES => {
                    signatures.push(own);
                    members.push(vec![member]);
                }
                None => {}
            }
        }
        // So few are no measure of each other, as a fault may be on all of them.
        let mut places = Vec::from_iter(0..members.len());
        for at in (0..members.len()).rev() {
            let fits = |other: &usize| {
                let (own, theirs) = (&signatures[at], &signatures[*other]);
                places[*other] != at
                    && (own.shares_work(theirs) || members[at].len() == 1 && own.works_like(theirs))
            };
            let like = (0..members.len()).find(fits).map(|other| places[other]);
            if let Some(other) = like.filter(|_| members[at].len() < FEWEST) {
                let own = std::mem::take(&mut members[at]);
                members[other].extend(own);
                places.iter_mut().filter(|own| **own == at).for_each(|own| *own = other);
            }
        }
        let fits = |most: &usize| {
            members.iter().map(|own| own.len().min(*most)).sum::<usize>() <= ALL_LEVEL_RANKS
        };
        let most = LEVEL_RANKS.rev().find(fits).unwrap_or(*LEVEL_RANKS.start());
        let chosen = |mut all: Vec<(u32, RankId)>| {
            all.sort_unstable();
            let first = all.iter().map(|own| own.1).min().unwrap_or(RankId::NONE);
            (first, spread(&all, most).map(|own| own.1).collect())
        };
        let members = members.into_iter().map(chosen).collect();
        Roster { signatures: signatures.into_iter().zip(places).collect(), members }
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        self.roles.iter().map(|own| 1_024 + 32 * own.levels.capacity()).sum()
    }

    pub(super) fn role_of(&self, track: &Track, epoch: &Epoch) -> Option<usize> {
        let own = Signature::of(track, epoch);
        let like = self.signatures.iter().find(|other| other.0.is_like(&own));
        like.or_else(|| self.signatures.iter().find(|other| other.0.works_like(&own)))
            .map(|it| it.1)
    }
}

impl Roster {
    pub fn ranks(&self) -> BTreeSet<RankId> {
        self.members.iter().flat_map(|own| own.1.iter().copied()).collect()
    }

    /// `tracks` are those of its [ranks](Self::ranks).
    pub fn measure(self, epoch: &Epoch, tracks: &BTreeMap<RankId, Track>) -> Peers {
        let (firsts, members): (Vec<_>, Vec<_>) = self.members.into_iter().unzip();
        let role = |(first, all): (RankId, &Vec<RankId>)| Role {
            first,
            ..Role::of(epoch, &Vec::from_iter(all.iter().map(|rank| &tracks[rank])))
        };
        let mut roles = Vec::from_iter(firsts.into_iter().zip(&members).map(role));
        // A lone rank has too few values to know its scatter, which is seldom less than the others'.
        let main = (0..roles.len()).max_by_key(|&at| members[at].len());
        let scatter = main.map_or(0., |at| roles[at].noise[0].scatter);
        for (role, members) in roles.iter_mut().zip(&members) {
            let Noise { scatter: own, regions, .. } = &mut role.noise[0];
            match members.len() {
                1 => *own = own.max(scatter),
                ..=FEWEST => regions.values_mut().chain([own]).for_each(|it| *it *= FEW_PEERS),
                _ => {}
            }
        }
        Peers { signatures: self.signatures, roles }
    }
}

/// Fits the compute of each member in each row as its load times the row's level. Gives the loads,
/// and how far each lies from that, as a share.
///
/// Faults only add time. So a load is low among a member's rows. And a row is as near to the usual
/// level as its quickest third and its middle member allow.
fn offsets(rows: &[Vec<(usize, f32)>], members: usize) -> (Vec<f32>, Vec<Vec<f32>>) {
    let (mut loads, mut levels) = (vec![1.; members], Vec::new());
    for round in 0..=POLISHES {
        let each = rows.iter().map(|row| {
            let mut all = Vec::from_iter(row.iter().map(|own| own.1 / loads[own.0]));
            [1. / 3., 0.5].map(|share| quantile(&mut all, share))
        });
        let bounds = Vec::from_iter(each);
        let usual_ns = if round == 0 { f32::MAX } else { median(bounds.iter().map(|own| own[0])) };
        levels = Vec::from_iter(bounds.iter().map(|&[low, middle]| usual_ns.clamp(low, middle)));
        if round < POLISHES {
            let mut shares = vec![Vec::new(); members];
            for (row, level) in rows.iter().zip(&levels) {
                row.iter().for_each(|&(member, ns)| shares[member].push(ns / level));
            }
            let low = |mut own: Vec<f32>| {
                let reach = 1. + DEVIATIONS * flutter(&own);
                let most = reach * quantile(&mut own, 1. / USUAL_PARTS as f32);
                median(own.into_iter().filter(|&share| share <= most))
            };
            loads = shares.into_iter().map(low).collect();
            let middle = median(loads.iter().copied());
            loads.iter_mut().for_each(|own| *own /= middle);
        }
    }
    let of_row = |(row, level): (&Vec<(usize, f32)>, f32)| {
        row.iter().map(|own| (own.1 / loads[own.0] / level - 1.).abs()).collect()
    };
    let offsets = rows.iter().zip(levels).map(of_row).collect();
    (loads, offsets)
}

impl Role {
    fn of(epoch: &Epoch, members: &[&Track]) -> Self {
        let mut role = Self::default();
        match (members.len() > 1, epoch.has_rows()) {
            (true, true) => role.add_levels(epoch, members),
            (true, false) => role.add_pieces(members),
            (false, _) => {}
        }
        if epoch.has_rows() && !members.is_empty() {
            let noise = |activity| Noise::of(epoch, members, &role, activity);
            role.noise = [Activity::Compute, Activity::Calls].map(noise);
        }
        role
    }

    /// Each rank's times count as if it had the middle rank's load, and not at all in the rows in which
    /// it is far from the others. So a fault moves no level, even if it is on many ranks.
    fn add_levels(&mut self, epoch: &Epoch, members: &[&Track]) {
        let mut rows = vec![Vec::new(); epoch.step_rows().end as usize + 1];
        let mut holders = ByRegion::<usize>::default();
        for own in members.iter().flat_map(|track| Signature::of(track, epoch).regions) {
            *holders.entry(own.0) += 1;
        }
        // Work that only some have would make their load, and so the level of all the rest, another.
        let mut is_shared = |cell: &&Cell| 2 * *holders.entry(cell.region) > members.len();
        for (member, track) in members.iter().enumerate() {
            for cells in track.rows(Activity::Compute) {
                let shared = cells.iter().filter(&mut is_shared).map(|cell| cell.ns);
                let all = || cells.iter().map(|cell| cell.ns).sum();
                let total_ns = shared.reduce(|a, b| a + b).unwrap_or_else(all);
                rows[cells[0].row as usize].push((member, total_ns, cells));
            }
        }
        self.rows =
            median(members.iter().map(|own| own.rows(Activity::Compute).count() as f32)) as usize;
        let totals = |row: &Vec<(usize, f32, _)>| row.iter().map(|own| (own.0, own.1)).collect();
        let (loads, offsets) = offsets(&Vec::from_iter(rows.iter().map(totals)), members.len());
        let apart = offsets.iter().flatten().copied().filter(|&own| own > 0.);
        // Half of them may be those of faults.
        let far = SLOW_SHARE.max(2. * DEVIATIONS * quantile(&mut Vec::from_iter(apart), 0.25));
        let (mut regions, mut values) = (FxHashMap::<RegionId, Vec<_>>::default(), Vec::new());
        for (number, row) in (0..).zip(&rows).filter(|(_, row)| !row.is_empty()) {
            let (mut present, offsets) = (Vec::new(), &offsets[number as usize]);
            let far =
                far.max(DEVIATIONS * quantile(&mut offsets.clone(), 0.34 + 0.5 / row.len() as f32));
            let near = offsets.iter().filter(|&&own| own <= far).count();
            let each = row.iter().zip(offsets);
            for (member, offset, cell) in
                each.flat_map(|(own, &offset)| own.2.iter().map(move |cell| (own.0, offset, cell)))
            {
                let cells = regions.entry(cell.region).or_default();
                present.extend(cells.is_empty().then_some(cell.region));
                cells.push((cell, loads[member], offset <= far));
            }
            let is_step = epoch.step_rows().contains(&number);
            for region in present {
                let cells = regions.get_mut(&region).expect("it is present");
                // Ranks that lack the region count as zeros.
                cells.retain(|own| own.2);
                if let Some(middle) = ((near - 1) / 2).checked_sub(near - cells.len()) {
                    let mut level = |of: &dyn Fn(usize) -> f32| {
                        values.clear();
                        values.extend((0..cells.len()).map(of));
                        *values.select_nth_unstable_by(middle, f32::total_cmp).1
                    };
                    let level = Level {
                        ns: level(&|at| cells[at].0.ns / cells[at].1),
                        longest_ns: level(&|at| cells[at].0.longest_ns / cells[at].1),
                        pieces: level(&|at| cells[at].0.pieces as f32) as u32,
                    };
                    self.levels.insert((number, region), level);
                    *self.sums_ns.entry(region).or_default() += if is_step { level.ns } else { 0. };
                }
                cells.clear();
            }
        }
    }

    fn step_rows(&self, epoch: &Epoch) -> BTreeMap<u32, RoleRow> {
        let mut rows = BTreeMap::<u32, RoleRow>::new();
        for (&(row, region), &level) in
            self.levels.iter().filter(|own| epoch.step_rows().contains(&own.0.0))
        {
            rows.entry(row).or_default().0.insert(region, level);
        }
        rows
    }

    pub(super) fn usual_row(&self, epoch: &Epoch) -> Option<RoleRow> {
        let rows = self.step_rows(epoch);
        let usual_ns = usual(rows.values().map(RoleRow::total_ns).collect(), USUAL_STEP_SHARE);
        rows.into_values().find(|row| row.total_ns() == usual_ns)
    }

    /// The regions that make its rows heavier than the run's `usual` one, or else than the epoch's.
    pub(super) fn heavier(&self, epoch: &Epoch, usual: Option<&RoleRow>) -> Vec<Heavier> {
        let Some(model) = usual.cloned().or_else(|| self.usual_row(epoch)) else {
            return Vec::new();
        };
        let mut found = Vec::new();
        for (number, row) in self.step_rows(epoch) {
            let least_ns = row.total_ns() - model.total_ns();
            for (&region, own) in row.0.iter().filter(|_| least_ns > epoch.least_ns) {
                let usual = model.0.get(&region).copied().unwrap_or_default();
                let (phases, excess_ns) = (epoch.phases_of(number..=number), own.ns - usual.ns);
                let own = Heavier {
                    phases,
                    region,
                    excess_ns,
                    pieces: own.pieces,
                    usual_pieces: usual.pieces,
                };
                found.extend((8. * excess_ns > least_ns).then_some(own));
            }
        }
        found
    }

    fn add_pieces(&mut self, members: &[&Track]) {
        let mut regions = BTreeMap::<RegionId, Vec<Level>>::new();
        for track in members {
            for (region, mut lengths) in super::pieces::by_region(track.of(Activity::Compute)) {
                let [ns, longest_ns] = [0.5, 1.].map(|share| quantile(&mut lengths, share));
                regions.entry(region).or_default().push(Level {
                    ns,
                    longest_ns,
                    pieces: lengths.len() as u32,
                });
            }
        }
        for (region, all) in regions.into_iter().filter(|(_, all)| 2 * all.len() > members.len()) {
            let level = Level {
                ns: median(all.iter().map(|own| own.ns)),
                longest_ns: median(all.iter().map(|own| own.longest_ns)),
                pieces: median(all.iter().map(|own| own.pieces as f32)) as u32,
            };
            self.levels.insert((0, region), level);
        }
    }
}

//! Reads one epoch: sorts all its ranks into roles, measures those, and examines every rank.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use rayon::prelude::*;
use ripplecast_sim::{Activity, Shortening};
use ripplecast_tile::ShardId;
use ripplecast_trace::RankId;

use super::ahead::Stretches;
use super::deals::Soundings;
use super::epoch::{Epoch, Track};
use super::network::Traffic;
use super::norms::{Known, Norms, Survey};
use super::pages::Pages;
use super::peers::{Peers, Profile, Role};
use super::series::Series;
use super::uneven::Uneven;
use super::{Excess, Load, Overrun, pieces, roles, screen};
use crate::thresholds::{DEVIATIONS, SLOW_GAP, SLOW_SHARE};
use crate::{Result, Run};

/// Tracks are kept from one pass over the shards to the next up to so many bytes, and else read again.
const KEPT_BYTES: usize = 96 << 20;

/// Some ranks' entries and loads.
type Examined = BTreeMap<RankId, (Excess, Load)>;

pub(crate) struct Reading<'a> {
    run: &'a Run,
    epoch: &'a Epoch,
    /// Indexed like the epoch's shards.
    kept: Vec<OnceLock<Vec<Track>>>,
    read_bytes: AtomicUsize,
}

impl<'a> Reading<'a> {
    pub fn new(run: &'a Run, epoch: &'a Epoch) -> Self {
        let kept = epoch.shards.iter().map(|_| OnceLock::new()).collect();
        Self { run, epoch, kept, read_bytes: AtomicUsize::new(0) }
    }

    /// What `take` makes of each shard's tracks, in their order. With `only`, of those ranks' shards.
    fn pass<T: Send>(
        &self,
        only: Option<&BTreeSet<RankId>>,
        take: impl Fn(&[Track]) -> T + Sync,
    ) -> Result<Vec<T>> {
        let shard_of = |&rank: &RankId| self.run.summary.place_of(rank).0;
        let wanted = only.map(|own| BTreeSet::from_iter(own.iter().map(shard_of)));
        let run = self.run.reading_ahead(self.epoch.windows.clone());
        let read = |(&shard, kept): (&ShardId, &OnceLock<Vec<Track>>)| {
            if let Some(tracks) = kept.get() {
                return Ok(take(tracks));
            }
            let tracks = self.epoch.read(&run, shard)?;
            let bytes = tracks.iter().map(Track::bytes).sum();
            Ok(match self.read_bytes.fetch_add(bytes, Ordering::Relaxed) + bytes <= KEPT_BYTES {
                true => take(kept.get_or_init(|| tracks)),
                false => take(&tracks),
            })
        };
        let all = self.epoch.shards.iter().zip(&self.kept);
        let all = all.filter(|own| wanted.as_ref().is_none_or(|it| it.contains(own.0)));
        Vec::from_iter(all).into_par_iter().map(read).collect()
    }

    fn peers(&self) -> Result<Arc<Peers>> {
        let epoch = self.epoch;
        self.run.kept_peers(epoch, || {
            let profiles =
                |all: &[Track]| Vec::from_iter(all.iter().map(|it| Profile::of(it, epoch)));
            let roster = Peers::roster(self.pass(None, profiles)?.into_iter().flatten().collect());
            let wanted = roster.ranks();
            let members = |all: &[Track]| {
                Vec::from_iter(all.iter().filter(|own| wanted.contains(&own.rank)).cloned())
            };
            let members = self.pass(Some(&wanted), members)?.into_iter().flatten();
            Ok(roster.measure(epoch, &members.map(|own| (own.rank, own)).collect()))
        })
    }

    /// The levels that its ranks keep.
    pub fn survey(&self) -> Result<Survey> {
        let (epoch, peers) = (self.epoch, self.peers()?);
        let (mut all, mut survey) = <(Survey, Survey)>::default();
        let of_shard = |tracks: &[Track]| {
            let (mut survey, mut found, mut ahead) = <(Survey, Excess, Vec<_>)>::default();
            let each =
                side_by_side(tracks).map(|own| of_rank(epoch, own, &peers, Known::of(None), false));
            for (track, (own, load)) in tracks.iter().zip(each.collect::<Vec<_>>()) {
                survey.add(epoch, track, &load);
                found.slowdowns.extend(own.slowdowns);
                ahead.extend(load.ran_ahead.then_some(load));
            }
            (survey, found, ahead)
        };
        let (mut found, mut ahead) = (Excess::default(), Vec::new());
        for own in self.pass(None, of_shard)? {
            survey.append(own.0);
            found.append(own.1);
            ahead.extend(own.2);
        }
        let light = self.light(&peers, &found, &ahead)?;
        survey.mend_shares(|rank| light.get(&rank).map(|own| own.1.share));
        for role in &peers.roles {
            role.usual_row(epoch).into_iter().for_each(|row| survey.add_row(role.first, row));
        }
        all.merge(survey);
        Ok(all)
    }

    /// Its entries. Without `norms` it is all of its group's run, and so its own norm.
    pub fn pages(&self, norms: Option<&Norms>) -> Result<Pages> {
        let (plan, epoch, peers) = (&self.run.summary.plan, self.epoch, self.peers()?);
        let of_shard = |tracks: &[Track]| {
            let each = side_by_side(tracks).map(|track| {
                let known = Known::of(norms.map(|all| all.of(track.rank)));
                of_rank(epoch, track, &peers, known, true)
            });
            let (mut found, mut loads) = (Excess::default(), Vec::new());
            for (own, load) in each.collect::<Vec<_>>() {
                found.append(own);
                loads.push(load);
            }
            let uneven = Uneven::of(epoch, tracks.iter().zip(loads.iter().map(|own| own.role)));
            let moving = tracks.iter().zip(&loads).filter(|own| own.1.wanders).map(|own| own.0);
            let soundings = Soundings::of(plan, epoch, moving);
            (found, loads, Traffic::of(epoch, tracks, norms), uneven, soundings)
        };
        let (mut found, mut loads, mut traffic, mut uneven, mut soundings) =
            <(Excess, Vec<Load>, Traffic, Uneven, Soundings)>::default();
        for own in self.pass(None, of_shard)? {
            found.append(own.0);
            loads.extend(own.1);
            traffic.merge(own.2);
            uneven.merge(own.3);
            soundings.merge(own.4);
        }
        loads.sort_by_key(|own| own.rank);
        if norms.is_none() {
            self.compare_ranks(&peers, &mut found, &mut loads)?;
        }
        found.add_roles(plan, &loads);
        found.uneven_ns.extend(uneven.sums_ns().map(|(region, ns)| ((epoch.group, region), ns)));
        for role in &peers.roles {
            found.heavier.extend(role.heavier(epoch, norms.and_then(|all| all.row_of(role.first))));
        }
        found.divide_rows(self.run, epoch)?;
        found.add_causes(self.run)?;
        Ok(Pages::new(epoch, found, traffic, soundings))
    }

    /// Examines some ranks again, now that more is known of them.
    fn again(&self, peers: &Peers, all: BTreeMap<RankId, Known>) -> Result<Examined> {
        let examine = |own: &Track| {
            Some((own.rank, of_rank(self.epoch, own, peers, *all.get(&own.rank)?, true)))
        };
        let each = self.pass(Some(&all.keys().copied().collect()), |tracks| {
            side_by_side(tracks).filter_map(examine).collect::<Vec<_>>()
        })?;
        Ok(each.into_iter().flatten().collect())
    }

    /// The ranks that seemed to run ahead of their peers, but are light and were slowed with their nodes.
    fn light(&self, peers: &Peers, found: &Excess, loads: &[Load]) -> Result<Examined> {
        let stretches = Stretches::of(&self.run.summary.plan, found);
        let ahead = loads.iter().filter(|own| own.ran_ahead && !own.moves).map(|own| own.rank);
        let ahead = ahead.filter(|&rank| stretches.beside(rank).next().is_some());
        let known = Known { is_light: true, ..Known::of(None) };
        let mut light = self.again(peers, ahead.map(|rank| (rank, known)).collect())?;
        light.retain(|_, own| stretches.bear_out(&own.0));
        Ok(light)
    }

    /// Mends the entries of the ranks that are light, or slow throughout. `loads` are all the group's.
    fn compare_ranks(&self, peers: &Peers, found: &mut Excess, loads: &mut [Load]) -> Result<()> {
        let (plan, light) = (&self.run.summary.plan, self.light(peers, found, loads)?);
        for load in loads.iter_mut() {
            light.get(&load.rank).into_iter().for_each(|own| load.clone_from(&own.1));
        }
        let mut slow = roles::slow_ranks(plan, loads);
        if !self.epoch.has_rows() {
            roles::idle_ranks(loads).for_each(|rank| _ = slow.remove(&rank));
        }
        let slow = slow.into_iter().map(|(rank, pace)| {
            (rank, Known { pace, norm: None, is_light: light.contains_key(&rank) })
        });
        let mut all = self.again(peers, slow.collect())?;
        light.into_iter().for_each(|(rank, own)| _ = all.entry(rank).or_insert(own));
        found.overruns.retain(|own| !all.contains_key(&own.rank));
        found.slowdowns.retain(|own| !all.contains_key(&own.rank));
        all.into_values().for_each(|own| found.append(own.0));
        Ok(())
    }
}

fn side_by_side(tracks: &[Track]) -> impl IndexedParallelIterator<Item = &Track> {
    tracks.par_iter().with_min_len(tracks.len() / 16)
}

/// A rank's entries and its load. For the load alone, it need not be `with_calls`.
fn of_rank(
    epoch: &Epoch,
    track: &Track,
    peers: &Peers,
    known: Known,
    with_calls: bool,
) -> (Excess, Load) {
    let (number, alone, mut found) =
        (peers.role_of(track, epoch), Role::default(), Excess::default());
    let (role, Known { pace, norm, .. }) = (number.map_or(&alone, |at| &peers.roles[at]), known);
    let load = if epoch.has_rows() {
        let mut examine = |activity| {
            let is_usual = |load: &Load| match activity {
                Activity::Calls => norm.is_none_or(|own| !own.has_longer_calls(epoch, track)),
                _ => norm.is_none_or(|own| !own.is_passed_by(load)),
            };
            let calm = (pace == 1.).then(|| screen::calm(epoch, track, role, activity)).flatten();
            calm.filter(is_usual).unwrap_or_else(|| {
                Series::new(epoch, track, role, activity).examine(known, &mut found)
            })
        };
        if with_calls {
            examine(Activity::Calls);
        }
        examine(Activity::Compute)
    } else {
        let load = pieces::examine(epoch, track, role, pace, &mut found);
        found.add_slow_calls(epoch, track);
        load
    };
    let noise = &role.noise[Activity::Compute as usize];
    // An epoch has one level in the survey, but loads may move within it too.
    let (between, within) = (norm.and_then(|own| own.moves), DEVIATIONS * noise.wander);
    let moves = between.is_some() || within > SLOW_GAP / 2.;
    let wanders = moves || within.max(norm.map_or(0., |own| own.least)) > SLOW_SHARE;
    if wanders {
        found.mark_moved((epoch, track, role), &load, within.hypot(between.unwrap_or(0.)));
    }
    // No time away is expected.
    for cell in track.of(Activity::Away).iter().filter(|cell| cell.ns > epoch.least_ns) {
        let over_ns = if epoch.has_rows() { 0. } else { epoch.least_ns };
        let by = Shortening::Trim { over_ns, to_ns: 0. };
        found.overruns.push(Overrun::new(epoch, (track.rank, Activity::Away), cell, by, cell.ns));
    }
    let least = noise.least_share(Activity::Compute);
    (found, Load { role: number, least, wanders, moves, ..load })
}

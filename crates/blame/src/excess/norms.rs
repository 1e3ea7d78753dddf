//! What is usual for each rank over the whole run, for a group whose steps fill several epochs.
//!
//! An epoch alone would take whatever fills it for usual. So all are first surveyed for the levels
//! that their ranks keep, and are then examined against the norms that follow from all of those.

use std::collections::BTreeMap;

use ripplecast_sim::Activity;
use ripplecast_tile::{GraphPlan, RegionId};
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

use super::ahead::are_alike;
use super::epoch::{Epoch, Track};
use super::peers::RoleRow;
use super::spells::{self, Spell};
use super::{Load, roles};
use crate::stats::{self, ByRegion, quantile};
use crate::thresholds::{
    DEVIATIONS, FEWEST, SLOW_CALLS_SHARE, SLOW_GAP, SLOW_SHARE, USUAL_PARTS, USUAL_STEP_SHARE,
};

/// A rank has norms for so many regions of an activity in an epoch, those with most pieces.
const MOST_REGIONS: usize = 16;
/// Sums are whole numbers of such parts, so that they do not depend on their order.
const PARTS: f32 = 65_536.;

/// Whose level it is. Without a region, it is a rank's compute as a share of its peers'. With one, it
/// is the time of a piece of work that has no peers.
type Key = (RankId, Activity, Option<RegionId>);

/// So many rows were at about one level.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Bin {
    key: Key,
    /// The level's logarithm, in units of [`width`].
    level: i16,
    rows: u32,
    /// The sum of their cells' [logarithms](super::epoch::Cell::log), in [`PARTS`].
    logs: i64,
}

fn width(key: Key) -> f32 {
    if key.1 == Activity::Calls { SLOW_CALLS_SHARE / 4. } else { SLOW_SHARE / 4. }
}

fn level_of(key: Key, value: f32) -> i16 {
    (value.ln() / width(key)).round() as i16
}

/// A rank's loads, summed over epochs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Loads {
    /// Its first role, with the first window of the epoch that numbers it so.
    role: (u32, usize),
    epochs: u32,
    repeats: u64,
    pieces: u64,
    /// In [`PARTS`].
    errors: u64,
    leasts: u64,
}

/// The levels of some epochs. It grows with how much they differ, and not with their number.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Survey {
    /// Ascending by key and level.
    bins: Vec<Bin>,
    loads: BTreeMap<RankId, Loads>,
    /// Each epoch's usual row of each role, which goes by its first rank.
    rows: Vec<(RankId, RoleRow)>,
}

/// What one rank usually takes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Norm {
    /// Its compute as a share of its peers'. Zero if it has none.
    pub share: f32,
    /// The least share by which an epoch is over that.
    pub least: f32,
    /// The share by which its role's loads move between epochs, if they are dealt out anew.
    pub moves: Option<f32>,
    /// Over 1 if it is slow throughout.
    pub pace: f32,
    /// For its calls, and for compute without peers: a piece's time, and the mean logarithm of that.
    pieces: Vec<(Activity, RegionId, [f32; 2])>,
}

/// What is known of a rank before an epoch of it is examined.
#[derive(Clone, Copy)]
pub(super) struct Known<'a> {
    /// Over 1 if it is slow throughout.
    pub pace: f32,
    pub norm: Option<&'a Norm>,
    /// Whether it has less work than its peers, so that their pace is a slow one for it.
    pub is_light: bool,
}

impl<'a> Known<'a> {
    pub fn of(norm: Option<&'a Norm>) -> Self {
        let is_light = norm.is_some_and(|own| own.share > 0. && own.share * (1. + SLOW_GAP) < 1.);
        Self { pace: norm.map_or(1., |own| own.pace), norm, is_light }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Norms {
    /// By rank.
    ranks: Vec<Norm>,
    rows: BTreeMap<RankId, RoleRow>,
}

/// For each region that enough steps have: the middle step's time for a piece, and its cells'
/// number, pieces and logarithms.
pub(super) fn piece_levels(
    epoch: &Epoch,
    track: &Track,
    activity: Activity,
) -> Vec<(RegionId, f32, (u32, u32, f32))> {
    let (mut regions, steps) = (ByRegion::<(Vec<f32>, u32, f32)>::default(), epoch.step_rows());
    for cell in track.of(activity).iter().filter(|own| steps.contains(&own.row)) {
        let (times_ns, pieces, logs) = regions.entry(cell.region);
        times_ns.push(cell.ns / cell.pieces as f32);
        (*pieces, *logs) = (*pieces + cell.pieces, *logs + cell.log());
    }
    let level = |(region, (mut times_ns, pieces, logs)): (_, (Vec<f32>, _, _))| {
        (region, quantile(&mut times_ns, 0.5), (times_ns.len() as u32, pieces, logs))
    };
    regions.into_iter().filter(|own| own.1.0.len() >= FEWEST).map(level).collect()
}

/// The middle pace of the levels that lie clearly above the `usual` one.
fn rise(all: &[Spell], usual: f32) -> Option<f32> {
    let raised = all.iter().filter(|own| own.level > usual * (1. + SLOW_GAP));
    let rows: usize = raised.clone().map(|own| own.steps.len()).sum();
    Some(spells::level_at(raised, rows.div_ceil(2))? / usual)
}

impl Survey {
    /// Adds a rank's epoch. It is in order only once it is [merged](Self::merge) into another.
    pub(super) fn add(&mut self, epoch: &Epoch, track: &Track, load: &Load) {
        let mut add = |key, level: f32, rows, logs: f32| {
            let level = level_of(key, level);
            self.bins.push(Bin { key, level, rows, logs: (logs * PARTS) as i64 });
        };
        let has_peers = load.share > 0.;
        for activity in [Activity::Compute, Activity::Calls] {
            if activity == Activity::Calls || !has_peers {
                let mut all = piece_levels(epoch, track, activity);
                all.sort_by_key(|&(region, _, (_, pieces, _))| (std::cmp::Reverse(pieces), region));
                for (region, ns, (rows, _, logs)) in all.into_iter().take(MOST_REGIONS) {
                    add((track.rank, activity, Some(region)), ns + 1., rows, logs);
                }
            }
        }
        if let Some(role) = load.role.filter(|_| has_peers && load.repeats >= FEWEST) {
            add((track.rank, Activity::Compute, None), load.share, load.repeats as u32, 0.);
            let [errors, leasts] = [load.error, load.least].map(|own| (own.min(1.) * PARTS) as u64);
            let (role, repeats, pieces) =
                ((epoch.windows.start, role), load.repeats as u64, load.pieces.into());
            self.loads
                .insert(track.rank, Loads { role, epochs: 1, repeats, pieces, errors, leasts });
        }
    }

    /// Gives some of the ranks that were added another share of their peers' compute.
    pub(super) fn mend_shares(&mut self, share: impl Fn(RankId) -> Option<f32>) {
        for own in self.bins.iter_mut().filter(|own| own.key.2.is_none()) {
            own.level = share(own.key.0).map_or(own.level, |it| level_of(own.key, it));
        }
    }

    pub(super) fn add_row(&mut self, first: RankId, row: RoleRow) {
        self.rows.push((first, row));
    }

    /// Takes in some of the same epoch's other ranks.
    pub(super) fn append(&mut self, other: Self) {
        self.bins.extend(other.bins);
        self.loads.extend(other.loads);
    }

    /// Takes in that of the epochs that follow.
    pub fn merge(&mut self, later: Self) {
        self.bins.extend(later.bins);
        self.bins.sort_by_key(|own| (own.key, own.level));
        self.bins.dedup_by(|next, own| {
            let is_same = (own.key, own.level) == (next.key, next.level);
            if is_same {
                (own.rows, own.logs) = (own.rows + next.rows, own.logs + next.logs);
            }
            is_same
        });
        for (rank, it) in later.loads {
            let add = |own: &mut Loads| {
                (own.epochs, own.repeats) = (own.epochs + it.epochs, own.repeats + it.repeats);
                (own.pieces, own.errors) = (own.pieces + it.pieces, own.errors + it.errors);
                own.leasts += it.leasts;
            };
            self.loads.entry(rank).and_modify(add).or_insert(it);
        }
        self.rows.extend(later.rows);
    }

    fn series(&self) -> impl Iterator<Item = (Key, Vec<Spell>, &[Bin])> {
        let spell = |own: &Bin| Spell {
            steps: 0..own.rows as usize,
            level: (f32::from(own.level) * width(own.key)).exp(),
        };
        let each = self.bins.chunk_by(|a, b| a.key == b.key);
        each.map(move |own| (own[0].key, own.iter().map(spell).collect(), own))
    }

    /// By role: the least share that stands out from how its ranks' levels wander between epochs,
    /// for a calm one of them and for the middle one.
    fn leasts(&self) -> BTreeMap<(u32, usize), [f32; 2]> {
        let mut wanders = BTreeMap::<_, Vec<f32>>::new();
        for ((rank, ..), all, _) in self.series().filter(|own| own.0.2.is_none()) {
            wanders.entry(self.loads[&rank].role).or_default().extend(spells::wander(&all));
        }
        let least =
            |mut all: Vec<f32>| [1. / 3., 0.5].map(|at| DEVIATIONS * quantile(&mut all, at));
        wanders.into_iter().map(|(role, all)| (role, least(all))).collect()
    }

    /// By node: the ranks that are clearly slow in some epochs, each with its pace in those.
    fn rises(&self, plan: &GraphPlan) -> BTreeMap<u32, Vec<(RankId, f32)>> {
        let mut nodes = BTreeMap::<_, Vec<_>>::new();
        for ((rank, ..), all, _) in self.series().filter(|own| own.0.2.is_none()) {
            let own = rise(&all, spells::usual(&all, SLOW_SHARE, Some(1.)));
            nodes.entry(plan.rank_node[rank.index()]).or_default().extend(own.map(|it| (rank, it)));
        }
        nodes
    }

    pub fn norms(self, plan: &GraphPlan) -> Norms {
        let mut ranks = vec![Norm { pace: 1., ..Norm::default() }; plan.ranks() as usize];
        let (leasts, rises, mut loads) = (self.leasts(), self.rises(plan), Vec::new());
        let roles = Vec::from_iter(leasts.keys());
        for ((rank, activity, region), all, bins) in self.series() {
            let norm = &mut ranks[rank.index()];
            if let Some(region) = region {
                let least = if activity == Activity::Calls { SLOW_CALLS_SHARE } else { SLOW_GAP };
                let (rows, logs) =
                    bins.iter().fold((0, 0), |sum, own| (sum.0 + own.rows, sum.1 + own.logs));
                let log = logs as f32 / PARTS / rows as f32;
                norm.pieces.push((activity, region, [spells::usual(&all, least, None) - 1., log]));
                continue;
            }
            let own = self.loads[&rank];
            let [error, least] =
                [own.errors, own.leasts].map(|it| it as f32 / PARTS / own.epochs as f32);
            let [calm, middle] = leasts[&own.role];
            norm.least = least.max(calm.min(SLOW_GAP));
            norm.moves = (calm > SLOW_GAP / 2.).then_some(middle);
            let reach = norm.least.max(DEVIATIONS * error);
            let (low, beside) =
                (spells::usual(&all, reach, None), &rises[&plan.rank_node[rank.index()]]);
            let is_shared = |own: f32| beside.iter().any(|it| it.0 != rank && are_alike(own, it.1));
            let was_slowed = norm.moves.is_none() && rise(&all, low).is_some_and(is_shared);
            let usual = if was_slowed { low } else { spells::usual(&all, reach, Some(1.)) };
            // Where epochs scatter, their mean says more than their middle one.
            let like = all.iter().filter(|it| (it.level / usual).ln().abs() <= reach / 2.);
            let [sum, rows] = like.fold([0.; 2], |[sum, rows], it| {
                [sum + it.level * it.steps.len() as f32, rows + it.steps.len() as f32]
            });
            norm.share = sum / rows;
            // Where loads are dealt out anew, a rank is slow throughout only if it is so with its lightest.
            let lightest = spells::level_at(all.iter(), own.repeats as usize / USUAL_PARTS);
            loads.push(Load {
                rank,
                role: roles.binary_search(&&own.role).ok(),
                share: norm.moves.and(lightest).unwrap_or(norm.share),
                error: error / (own.epochs as f32 * rows / own.repeats as f32).sqrt(),
                least: norm.least,
                repeats: (own.repeats / u64::from(own.epochs)) as usize,
                pieces: (own.pieces / u64::from(own.epochs)) as u32,
                ..Load::default()
            });
        }
        for (rank, pace) in roles::slow_ranks(plan, &loads) {
            ranks[rank.index()].pace = pace;
        }
        let mut rows = BTreeMap::<_, Vec<_>>::new();
        self.rows.into_iter().for_each(|(first, row)| rows.entry(first).or_default().push(row));
        let usual = |(first, all): (RankId, Vec<RoleRow>)| {
            // One epoch is enough to show a level, though one step is not.
            let totals = all.iter().flat_map(|own| [own.total_ns(); 2]).collect();
            let usual_ns = stats::usual(totals, USUAL_STEP_SHARE);
            Some((first, all.into_iter().find(|own| own.total_ns() == usual_ns)?))
        };
        Norms { ranks, rows: rows.into_iter().filter_map(usual).collect() }
    }
}

impl Norms {
    pub(super) fn of(&self, rank: RankId) -> &Norm {
        &self.ranks[rank.index()]
    }

    /// That of the role whose first rank this is.
    pub(super) fn row_of(&self, first: RankId) -> Option<&RoleRow> {
        self.rows.get(&first)
    }
}

impl Norm {
    fn piece(&self, activity: Activity, region: RegionId) -> Option<[f32; 2]> {
        self.pieces.iter().find(|own| (own.0, own.1) == (activity, region)).map(|own| own.2)
    }

    pub fn piece_ns(&self, activity: Activity, region: RegionId) -> Option<f32> {
        self.piece(activity, region).map(|own| own[0].max(1.))
    }

    pub fn call_log(&self, region: RegionId) -> Option<f32> {
        self.piece(Activity::Calls, region).map(|own| own[1])
    }

    /// Whether a rank's usual compute in an epoch is over its norm.
    pub fn is_passed_by(&self, load: &Load) -> bool {
        let least = self.least.max(DEVIATIONS * load.error);
        self.share > 0. && load.share > self.share * (1. + least)
    }

    /// Whether its usual calls in an epoch are, by enough to count.
    pub fn has_longer_calls(&self, epoch: &Epoch, track: &Track) -> bool {
        let rows = epoch.step_rows().len() as f32;
        let least_ns = epoch.least_ns * rows / 2.;
        let over_ns = |(region, ns, (_, pieces, _)): (_, f32, (_, u32, _))| {
            let usual_ns = self.piece_ns(Activity::Calls, region)?;
            (ns > usual_ns * (1. + SLOW_CALLS_SHARE)).then_some((ns - usual_ns) * pieces as f32)
        };
        let levels = || piece_levels(epoch, track, Activity::Calls).into_iter();
        track.of(Activity::Calls).iter().map(|own| own.ns).sum::<f32>() > least_ns
            && levels().filter_map(over_ns).sum::<f32>() > least_ns
    }
}

//! Pairs the regions that have other paths in the two runs.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use ripplecast_wire::Network;

use crate::factors::factor;
use crate::stats::median;
use crate::summary::{Kind, Series, TraceSummary, Waiting};
use crate::{NEW, OLD, SIDES};

/// A region with a new name or place of its own must take as long as before, to within this factor.
pub const LIKE_RATIO: f64 = 1.25;
/// How many pairs the note names.
pub const NAMED: usize = 3;

/// What the median rank does in a region in the median step that has it.
struct Profile {
    pieces: Vec<(Kind, u64)>,
    compute_ns: f64,
}

impl Profile {
    fn of(run: &TraceSummary, path: &str) -> Self {
        let kinds = [Kind::Compute, Kind::Calls, Kind::Files];
        let all = kinds.into_iter().filter_map(|kind| run.series(&(path.to_owned(), kind)));
        let middle = |series: &Series| match series.steps.is_empty() {
            true => {
                series.ranks.iter().map(|it| [it.pieces as f64, it.steady_ns as f64]).collect_vec()
            }
            false => series.steps.iter().map(|it| [it.pieces as f64, it.ns as f64]).collect_vec(),
        };
        let middle = |series, at: usize| median(middle(series).iter().map(|it| it[at]));
        Self {
            pieces: all.clone().map(|series| (series.kind, middle(series, 0) as u64)).collect(),
            compute_ns: all.filter(|it| it.kind == Kind::Compute).map(|it| middle(it, 1)).sum(),
        }
    }
}

/// The paths that only one run has, and those that have been paired.
struct Pairing<'a> {
    left: [BTreeSet<&'a str>; 2],
    /// From the old path to the new one.
    pairs: BTreeMap<&'a str, &'a str>,
}

impl<'a> Pairing<'a> {
    /// Pairs paths with the same key that fit each other, and no third.
    fn by<K: Ord>(
        &mut self,
        key: impl Fn(usize, &'a str) -> K,
        fit: impl Fn([&'a str; 2]) -> bool,
    ) {
        const MOST_RIVALS: usize = 64;
        let mut alike = BTreeMap::<K, [Vec<&str>; 2]>::new();
        for side in SIDES {
            self.left[side]
                .iter()
                .for_each(|it| alike.entry(key(side, it)).or_default()[side].push(it));
        }
        for [old, new] in
            alike.into_values().filter(|all| all.iter().all(|it| it.len() <= MOST_RIVALS))
        {
            let pairs = old.into_iter().cartesian_product(new).map(<[_; 2]>::from);
            let pairs = pairs.filter(|&pair| fit(pair)).collect_vec();
            let counts = SIDES.map(|side| pairs.iter().map(|pair| pair[side]).counts());
            for &[old, new] in
                pairs.iter().filter(|[old, new]| counts[OLD][old] + counts[NEW][new] == 2)
            {
                self.left[OLD].remove(old);
                self.left[NEW].remove(new);
                self.pairs.insert(old, new);
            }
        }
    }
}

/// Whether two paths that end alike differ by a parent that was renamed, added or removed.
fn parent_changed(paths: &[BTreeSet<&str>; 2], pair: [&str; 2]) -> bool {
    let common = pair[OLD].rsplit('/').zip(pair[NEW].rsplit('/')).take_while(|it| it.0 == it.1);
    let end = common.map(|it| it.0).join("/").len();
    // Each is empty or ends in a slash.
    let parents = pair.map(|path| &path[..path.len() - end]);
    let is_own = SIDES.map(|side| {
        let next = paths[1 - side].range(parents[side]..).next();
        !next.is_some_and(|path| path.starts_with(parents[side]))
    });
    SIDES.into_iter().any(|side| {
        is_own[side] && (is_own[1 - side] || parents[side].starts_with(parents[1 - side]))
    })
}

fn renamed(runs: &[TraceSummary; 2]) -> BTreeMap<String, String> {
    let paths = runs.each_ref().map(|run| {
        BTreeSet::from_iter(run.series.iter().map(|it| &*it.region).filter(|it| !it.is_empty()))
    });
    let left = SIDES.map(|side| &paths[side] - &paths[1 - side]);
    let depth = left.iter().flatten().map(|path| path.split('/').count()).max().unwrap_or(0);
    let mut pairing = Pairing { left, pairs: BTreeMap::new() };
    let profiles = SIDES.map(|side| {
        BTreeMap::from_iter(pairing.left[side].iter().map(|&it| (it, Profile::of(&runs[side], it))))
    });
    let are_alike = |pair: [&str; 2]| {
        factor(SIDES.map(|it| profiles[it][pair[it]].compute_ns)).abs() < libm::log(LIKE_RATIO)
    };
    for names in (1..=depth).rev() {
        pairing.by(
            |_, path| path.rsplit('/').take(names).collect_vec(),
            |pair| parent_changed(&paths, pair) || are_alike(pair),
        );
    }
    pairing.by(
        |side, path| (path.rsplit_once('/').map(|it| it.0), &profiles[side][path].pieces),
        are_alike,
    );
    pairing.pairs.into_iter().map(|(old, new)| (old.to_owned(), new.to_owned())).collect()
}

/// Gives OLD's regions the paths that they have in NEW.
pub fn align(runs: &mut [TraceSummary; 2]) {
    let (pairs, old) = (renamed(runs), &mut runs[OLD]);
    if pairs.is_empty() {
        return;
    }
    for series in &mut old.series {
        if let Some(path) = pairs.get(&series.region) {
            series.region.clone_from(path);
        }
    }
    old.sort();
    if let Some(Waiting { regions_ns, .. }) = &mut old.waiting {
        let renamed = |(path, ns): (String, i64)| (pairs.get(&path).cloned().unwrap_or(path), ns);
        *regions_ns = std::mem::take(regions_ns).into_iter().map(renamed).collect();
    }
    let named = pairs.iter().take(NAMED).map(|(old, new)| format!("{old} with {new}"));
    let more = (pairs.len() > NAMED).then(|| format!("and {} more", pairs.len() - NAMED));
    old.notes
        .push(format!("Compared as regions that were renamed: {}.", named.chain(more).join(", ")));
    old.own_paths = pairs.into_iter().map(|(old, new)| (new, vec![old])).collect();
}

/// The same for the regions of its network.
pub fn align_network(old: &TraceSummary, network: &mut Network) {
    let paths = BTreeMap::from_iter(old.own_paths.iter().map(|(new, old)| (&old[0], new)));
    let renamed = |path: &String| paths.get(path).map_or(path, |new| new).clone();
    let routes = network.routes.iter_mut().map(|route| &mut route.region_path);
    let flights = network.flights.iter_mut().map(|flights| &mut flights.region_path);
    routes.chain(flights).for_each(|path| *path = renamed(path));
    network.polled = network.polled.iter().map(renamed).collect();
    network.spells_ns = network.spells_ns.iter().map(|(path, &ns)| (renamed(path), ns)).collect();
}

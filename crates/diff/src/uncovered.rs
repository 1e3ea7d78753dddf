//! Tells calls that are longer because transfers are, from those that other changes have lengthened.

use std::collections::BTreeMap;

use itertools::Itertools;
use ripplecast_wire::Route;

use crate::NEW;
use crate::change::Change;
use crate::summary::TraceSummary;

/// Transfers are cleared if they grew by under one part in so many of what the calls did.
const CLEAR_PARTS: f64 = 4.;

/// How calls can take longer on the same network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Uncovered {
    /// Work hides less of their transfers.
    Transfers,
    /// Or a rank that polls for longer sleeps longer too.
    Pauses,
}

fn in_region<'a>(routes: &'a [Route], region: &str) -> impl Iterator<Item = &'a Route> {
    routes.iter().filter(move |route| route.region_path == region)
}

/// The most that any route's fastest transfer grew. None if the faster run lacks a whole class of them.
fn grown_ns(routes: &[Vec<Route>; 2], region: &str, slower: usize) -> Option<i64> {
    let [now, before] = [slower, 1 - slower].map(|side| {
        let own = in_region(&routes[side], region);
        BTreeMap::from_iter(own.filter_map(|it| Some(((it.class, &it.nodes), it.fastest_ns?.0))))
    });
    // A loop that doubles its pauses sees the same transfer up to twice as late.
    let leeway = 1 + i64::from(in_region(&routes[slower], region).any(|it| it.overslept_ns.0 > 0));
    let each =
        now.iter().map(|(key, ns)| (key.0, before.get(key).map(|it| (ns - leeway * it).max(0))));
    Option::<Vec<_>>::from_iter(each.into_grouping_map().max().into_values())?.into_iter().max()
}

impl Uncovered {
    /// Takes a change of calls. None if slower transfers may account for much of it.
    pub fn of(change: &Change, runs: &[TraceSummary; 2], routes: &[Vec<Route>; 2]) -> Option<Self> {
        let slower = usize::from(change.ranks[NEW].values().sum::<f64>() > 0.);
        let (mut most_ns, mut overslept_ns) = (0., 0);
        for key in change.sizes_ns.keys() {
            let calls = runs[slower].series(key)?.ranks.iter().map(|it| it.pieces).max()?;
            most_ns += grown_ns(routes, &key.0, slower)? as f64 * calls as f64;
            let [now, before] = [slower, 1 - slower]
                .map(|side| in_region(&routes[side], &key.0).map(|it| it.overslept_ns.0).max());
            overslept_ns += now? - before?;
        }
        let all_ns = change.size_ns() * runs[slower].step_count();
        match CLEAR_PARTS * most_ns < all_ns {
            true if CLEAR_PARTS * overslept_ns as f64 > change.size_ns() => Some(Self::Pauses),
            true => Some(Self::Transfers),
            false => None,
        }
    }
}

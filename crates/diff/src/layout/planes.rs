//! A cheap stand-in for replays, by which the search picks its next split.
//!
//! A job's length is its longest path, so it is convex in its components' times. Each replay, with one more for each
//! component's slope, gives a plane that touches it from below.

/// The job's length, as a constant and a weight for each component's own time.
#[derive(Clone, Debug)]
pub(super) struct Plane {
    pub constant_ns: f64,
    pub weights: Vec<f64>,
}

/// A component whose size the search may change.
#[derive(Clone, Copy, Debug)]
pub(super) struct Free {
    pub component: usize,
    pub least_ranks: u32,
}

/// Planes within this share of the highest count too, so that a move can lower one of two that are level.
const SMOOTHING: f64 = 0.001;

/// Moves ranks between the `free` components of a split until the highest plane is lowest.
/// `own_ns` gives a component's time in a split.
pub(super) fn lowest(
    planes: &[Plane],
    (mut split, free): (Vec<u32>, &[Free]),
    own_ns: impl Fn(usize, &[u32]) -> f64,
) -> Vec<u32> {
    let height_ns = |split: &[u32]| {
        let times_ns = Vec::from_iter((0..split.len()).map(|at| own_ns(at, split)));
        let of_plane = |it: &Plane| {
            it.weights
                .iter()
                .zip(&times_ns)
                .fold(it.constant_ns, |sum, (weight, ns)| sum + weight * ns)
        };
        let heights_ns = Vec::from_iter(planes.iter().map(of_plane));
        let top_ns = heights_ns.iter().copied().fold(1., f64::max);
        let near: f64 = heights_ns.iter().map(|ns| libm::exp((ns / top_ns - 1.) / SMOOTHING)).sum();
        top_ns * (1. + SMOOTHING * libm::log(near))
    };
    let (mut least_ns, mut count) = (height_ns(&split), split.iter().sum::<u32>() / 2);
    while count > 0 {
        let best = moves(&split, free, count)
            .map(|it| (height_ns(&it), it))
            .min_by(|a, b| a.0.total_cmp(&b.0));
        match best.filter(|it| it.0 < least_ns) {
            Some(best) => (least_ns, split) = best,
            None => count /= 2,
        }
    }
    split
}

/// The splits in which one free component has given so many ranks to another.
pub(super) fn moves(split: &[u32], free: &[Free], count: u32) -> impl Iterator<Item = Vec<u32>> {
    let pairs = itertools::iproduct!(free, free).filter(move |(from, to)| {
        from.component != to.component
            && split[from.component] >= from.least_ranks.saturating_add(count)
    });
    pairs.map(move |(&Free { component: from, .. }, &Free { component: to, .. })| {
        let mut moved = split.to_vec();
        (moved[from], moved[to]) = (moved[from] - count, moved[to] + count);
        moved
    })
}

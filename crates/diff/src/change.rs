//! One cause in one region, before it has a price.

use std::collections::BTreeMap;

use ripplecast_wire::DiffCause;

use crate::cut::{Cut, Taken};
use crate::factors::Pair;
use crate::summary::SeriesKey;
use crate::thresholds::MAIN_SHARE;
use crate::{NEW, OLD, SIDES};

/// What tells changes of one region apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Label {
    pub cause: DiffCause,
    /// For nodes and links, the run in which they are slower. Other causes are netted.
    pub slower: Option<usize>,
    /// For nodes, whether they are slower only in single steps.
    pub is_brief: bool,
}

impl From<DiffCause> for Label {
    fn from(cause: DiffCause) -> Self {
        Self { cause, slower: None, is_brief: false }
    }
}

/// The part of a pair's change that belongs to one cause.
#[derive(Clone, Copy)]
pub struct Part<'a> {
    pub pair: &'a Pair,
    pub factor: f64,
    pub has_delays: bool,
    /// Whether its rank is one of those that the finding is about.
    pub is_named: bool,
}

impl Part<'_> {
    pub fn ns(&self) -> f64 {
        self.pair.ns(self.factor) + if self.has_delays { self.pair.delay_ns() } else { 0. }
    }
}

#[derive(Debug)]
pub struct Change {
    pub label: Label,
    /// For each run.
    pub cuts: [Vec<Cut>; 2],
    /// Each with how much longer the change makes its step in NEW.
    pub ranks: [BTreeMap<u32, f64>; 2],
    /// The most that it changes any rank's step, in each series.
    pub sizes_ns: BTreeMap<SeriesKey, f64>,
    /// The same for its delays alone, in all.
    pub delays_ns: f64,
    /// The time of its named ranks in OLD: with this change alone, and as it was.
    pub paces: [f64; 2],
    /// For each run, the variance of the delays in its mean step.
    pub delay_variances: [f64; 2],
    /// And their sum over its ranks.
    pub delay_sums_ns: [f64; 2],
}

impl Change {
    pub fn new(label: Label, series: &SeriesKey, parts: &[Part]) -> Self {
        let delayed = parts.iter().filter(|part| part.has_delays).map(|part| part.pair);
        let cuts = SIDES.map(|side| {
            let longer =
                parts.iter().filter(|it| it.factor != 0. && (it.factor > 0.) == (side == NEW));
            let longer = longer.filter(|part| part.pair.times[side].pieces > 0.);
            let share = |it: &Part| Some((it.pair.ranks[side]?, -libm::expm1(-it.factor.abs())));
            let mut cuts = Cut::of_shares(series, longer.filter_map(share).collect());
            let delayed = delayed.clone().filter(|pair| pair.times[side].delay_ns > 0.);
            let mut ranks = Vec::from_iter(delayed.filter_map(|pair| pair.ranks[side]));
            ranks.sort_unstable();
            let (series, taken) = (series.clone(), Taken::Delays);
            cuts.extend((!ranks.is_empty()).then_some(Cut { series, ranks, taken }));
            cuts
        });
        let ranks = SIDES.map(|side| {
            let named = parts.iter().filter(|part| part.is_named && part.ns() != 0.);
            named.filter_map(|part| Some((part.pair.ranks[side]?, part.ns()))).collect()
        });
        // Delays of different ranks seldom fall into the same step, so they add up.
        let join = |all: f64, ns: f64| match label.cause {
            DiffCause::Noise => all + ns.abs(),
            _ => all.max(ns.abs()),
        };
        let variance =
            |side: usize| delayed.clone().map(|pair| pair.times[side].delay_error_ns.powi(2)).sum();
        let named = parts.iter().filter(|part| part.is_named);
        let paces = named.fold([0.; 2], |[sum, all_ns], Part { pair, factor, .. }| {
            let pace = if label.cause == DiffCause::Nodes { pair.own } else { *factor };
            [sum + libm::exp(pace) * pair.times[OLD].steady_ns, all_ns + pair.times[OLD].steady_ns]
        });
        Self {
            label,
            paces,
            cuts,
            ranks,
            sizes_ns: [(series.clone(), parts.iter().map(Part::ns).fold(0., join))].into(),
            delays_ns: delayed.clone().map(Pair::delay_ns).fold(0., join),
            delay_sums_ns: SIDES
                .map(|side| delayed.clone().map(|it| it.times[side].delay_ns).sum()),
            delay_variances: [variance(OLD), variance(NEW)],
        }
    }

    pub fn absorb(&mut self, mut other: Self) {
        for side in SIDES {
            self.cuts[side].append(&mut other.cuts[side]);
            for (&rank, ns) in &other.ranks[side] {
                *self.ranks[side].entry(rank).or_default() += ns;
            }
            self.delay_sums_ns[side] += other.delay_sums_ns[side];
            self.delay_variances[side] += other.delay_variances[side];
        }
        for (series, ns) in other.sizes_ns {
            *self.sizes_ns.entry(series).or_default() += ns;
        }
        self.paces = [0, 1].map(|at| self.paces[at] + other.paces[at]);
        self.delays_ns += other.delays_ns;
    }

    pub fn size_ns(&self) -> f64 {
        self.sizes_ns.values().sum()
    }

    pub fn is_mostly_delays(&self) -> bool {
        2. * self.delays_ns > self.size_ns()
    }

    /// The ranks, ascending, that it makes slower in one run.
    pub fn slower_ranks(&self, side: usize) -> Vec<u32> {
        let sign = if side == NEW { 1. } else { -1. };
        let most_ns = self.ranks[side].values().fold(0f64, |most, ns| most.max(sign * ns));
        let least_ns = match self.label.cause {
            _ if most_ns == 0. => f64::MIN,
            DiffCause::Imbalance | DiffCause::Noise | DiffCause::Transfers => most_ns / 2.,
            _ => 0.,
        };
        self.ranks[side].iter().filter(|it| sign * it.1 > least_ns).map(|it| *it.0).collect()
    }

    /// The region that has most of it, if any does.
    pub fn region(&self) -> Option<&str> {
        let mut regions = BTreeMap::<&str, f64>::new();
        self.sizes_ns.iter().for_each(|(key, ns)| *regions.entry(&key.0).or_default() += ns);
        let least_ns = MAIN_SHARE * self.size_ns();
        regions.into_iter().find(|&(_, ns)| ns >= least_ns).map(|(region, _)| region)
    }
}

/// Joins the changes that have the same key.
pub fn joined<K: Ord>(
    changes: impl IntoIterator<Item = Change>,
    key: impl Fn(&Change) -> K,
) -> Vec<Change> {
    let mut all = BTreeMap::<K, Change>::new();
    for change in changes {
        match all.get_mut(&key(&change)) {
            Some(known) => known.absorb(change),
            None => drop(all.insert(key(&change), change)),
        }
    }
    all.into_values().collect()
}

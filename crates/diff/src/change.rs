//! One cause in one region, before it has a price.

use std::collections::{BTreeMap, BTreeSet};

use ripplecast_wire::DiffCause;

use crate::cut::{Cut, Taken};
use crate::factors::Pair;
use crate::summary::SeriesKey;
use crate::thresholds::{LISTED_SHARE, MAIN_SHARE, PRICED_SHARE};
use crate::uncovered::Uncovered;
use crate::{NEW, OLD, SIDES};

/// What tells changes of one region apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Label {
    pub cause: DiffCause,
    /// For nodes and links, the run in which they are slower. Other causes are netted.
    pub slower: Option<usize>,
    /// For nodes, whether they are slower only in single steps.
    pub is_brief: bool,
    /// Whether it is only that ranks poll more often, as they do when they wait longer.
    pub is_waiting: bool,
    /// For file calls, whether their number changed, and not their pace.
    pub is_count: bool,
}

impl From<DiffCause> for Label {
    fn from(cause: DiffCause) -> Self {
        Self { cause, slower: None, is_brief: false, is_waiting: false, is_count: false }
    }
}

/// The part of a pair's change that belongs to one cause.
#[derive(Clone, Copy)]
pub struct Part<'a> {
    pub pair: &'a Pair,
    pub factor: f64,
    pub has_delays: bool,
    /// In a farm, the factor of the tasks that the rank took over or left. It is cut too, and not told.
    pub dealt: f64,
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
    /// The most that it adds to a step of NEW by the order of its calls, which no replay changes.
    pub unreplayed_ns: f64,
    /// For transfers, if none was seen to be slower.
    pub uncovered: Option<Uncovered>,
    /// For transfers, the nodes on which flights end that are proven slower.
    pub slower_ends: BTreeSet<u32>,
    /// For links, all the ranks of their nodes.
    pub culprits: BTreeSet<u32>,
    /// For each run, the variance of the delays in its mean step.
    pub delay_variances: [f64; 2],
    /// And their sum over its ranks.
    pub delay_sums_ns: [f64; 2],
}

impl Change {
    pub fn new(label: Label, series: &SeriesKey, parts: &[Part]) -> Self {
        let delayed = parts.iter().filter(|part| part.has_delays).map(|part| part.pair);
        let cuts = SIDES.map(|side| {
            let factors = parts.iter().map(|part| (part.pair, part.factor + part.dealt));
            let longer = factors.filter(|it| it.1 != 0. && (it.1 > 0.) == (side == NEW));
            let longer = longer.filter(|(pair, _)| pair.times[side].pieces > 0.);
            let share = |(pair, factor): (&Pair, f64)| {
                Some((pair.ranks[side]?, -libm::expm1(-factor.abs())))
            };
            let mut cuts = Cut::of_shares(series, longer.filter_map(share).collect());
            let delayed =
                delayed.clone().filter(|it| it.times[side].delay_ns > 0. && !it.ends_with_others);
            let mut ranks = Vec::from_iter(delayed.filter_map(|pair| pair.ranks[side]));
            ranks.sort_unstable();
            let (series, taken) = (series.clone(), Taken::Delays);
            cuts.extend((!ranks.is_empty()).then_some(Cut { series, ranks, taken }));
            cuts
        });
        let ranks = SIDES.map(|side| {
            let named = parts.iter().filter(|part| part.ns() != 0.);
            named.filter_map(|part| Some((part.pair.ranks[side]?, part.ns()))).collect()
        });
        // Delays of different ranks seldom fall into the same step, so they add up.
        let join = |all: f64, ns: f64| match label.cause {
            DiffCause::Noise => all + ns.abs(),
            _ => all.max(ns.abs()),
        };
        let variance =
            |side: usize| delayed.clone().map(|pair| pair.times[side].delay_error_ns.powi(2)).sum();
        Self {
            label,
            unreplayed_ns: 0.,
            uncovered: None,
            slower_ends: BTreeSet::new(),
            culprits: BTreeSet::new(),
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
        self.uncovered = self.uncovered.min(other.uncovered);
        self.slower_ends.append(&mut other.slower_ends);
        self.culprits.append(&mut other.culprits);
        self.delays_ns += other.delays_ns;
        self.unreplayed_ns += other.unreplayed_ns;
    }

    pub fn size_ns(&self) -> f64 {
        self.sizes_ns.values().sum()
    }

    /// About the most that it can cost. Time that only moved to other steps has no size.
    pub fn reach_ns(&self) -> f64 {
        self.size_ns().max(self.delays_ns) + self.unreplayed_ns.abs()
    }

    /// The run in which its ranks take longer in all.
    pub fn slower_run(&self) -> usize {
        usize::from(self.ranks[NEW].values().sum::<f64>() > 0.)
    }

    /// Whether it may cost enough for a finding without the other changes of its cause.
    pub fn may_be_listed_alone(&self, step_ns: f64) -> bool {
        let is_of_calls = matches!(self.label.cause, DiffCause::Transfers | DiffCause::Links);
        let least_share =
            if is_of_calls || self.label.is_brief { PRICED_SHARE } else { LISTED_SHARE };
        !self.label.is_waiting && self.reach_ns() >= least_share * step_ns
    }

    pub fn is_mostly_delays(&self) -> bool {
        2. * self.delays_ns > self.size_ns()
    }

    /// The ranks, ascending, that it makes slower in one run.
    pub fn slower_ranks(&self, side: usize) -> Vec<u32> {
        let sign = if side == NEW { 1. } else { -1. };
        let most_ns = self.ranks[side].values().fold(0f64, |most, ns| most.max(sign * ns));
        let least_ns = match self.label.cause {
            DiffCause::Imbalance | DiffCause::Noise | DiffCause::Transfers => most_ns / 2.,
            // The others only call the rank that does the work.
            DiffCause::Iterations => LISTED_SHARE * most_ns,
            _ => 0.,
        };
        self.ranks[side].iter().filter(|it| sign * it.1 > least_ns).map(|it| *it.0).collect()
    }

    /// For noise: the ranks with delays in one run and how much longer those are, if about as much time only moved
    /// there from steps in which all ranks had it.
    pub fn moved_apart(&self, side: usize) -> Option<(Vec<u32>, [f64; 2])> {
        let cuts = self.cuts[side].iter().filter(|cut| cut.taken == Taken::Delays);
        let ranks = BTreeSet::from_iter(cuts.flat_map(|cut| &cut.ranks).copied());
        let more_ns = self.delay_sums_ns[side] - self.delay_sums_ns[1 - side];
        let has_moved = 2. * self.ranks[side].values().sum::<f64>().abs() < more_ns;
        let mean_ns = self.delay_sums_ns.map(|ns| ns / ranks.len() as f64);
        (self.label.cause == DiffCause::Noise && has_moved)
            .then(|| (ranks.into_iter().collect(), mean_ns))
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

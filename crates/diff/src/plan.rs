//! The replays that price the changes.
//!
//! Changes are taken back one after the other, and each gets what its replay gains over the one before. So
//! the prices add up, even where one change hides another. Which of two gets their common part depends on
//! the order, so the largest are also taken in reverse, and get the mean.

use itertools::izip;
use ripplecast_sim::Scenario;
use ripplecast_wire::DiffCause;

use crate::chance::Chance;
use crate::change::{Change, joined};
use crate::common_steps::Lengths;
use crate::scatter::Scatter;
use crate::summary::TraceSummary;
use crate::thresholds::{
    LISTED_SHARE, MOST_PRICED, MOST_REORDERED, PRICED_SHARE, PRICED_TRANSFER_SHARE,
};
use crate::{NEW, OLD, SIDES, cut, overlap, uncovered};

const HIDING_PARTS: f64 = 4.;
/// A price counts as replayed if no more than one part in so many of it was only measured.
const MEASURED_PARTS: f64 = 20.;

/// Scenarios whose gains are wanted: how much shorter each makes one recording.
#[derive(Debug)]
pub struct Replays {
    /// [`OLD`] or [`NEW`].
    pub run: usize,
    pub scenarios: Vec<Scenario>,
}

/// How what is longer in one run gets its prices.
#[derive(Debug)]
struct Pricing {
    replays: Replays,
    /// For each scenario, its changes, ascending.
    sets: Vec<Vec<usize>>,
    orders: [Vec<usize>; 2],
    /// Where each [`Turn`] but the first and the last ends in the orders.
    ends: [usize; 3],
    /// The steady changes that cut a series in which both runs have delays.
    beside_delays: Vec<usize>,
    /// By change: what no replay can price.
    measured_ns: Vec<f64>,
}

/// The changes that are worth a replay.
#[derive(Debug)]
pub struct Plan {
    pub(crate) runs: [TraceSummary; 2],
    pub(crate) changes: Vec<Change>,
    pub(crate) scatters: Vec<Scatter>,
    pub(crate) has_events: [bool; 2],
    pub(crate) chance: Chance,
    /// Whether some compute comes in other pieces that have two readings.
    pub(crate) has_other_pieces: bool,
    pub(crate) lengths: Lengths,
    pricings: [Pricing; 2],
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Price {
    /// How much longer the change makes NEW's mean step.
    pub step_ns: f64,
    /// The size of the parts of that which were not replayed.
    pub measured_ns: f64,
    /// Its part of what the replays leave.
    pub unreplayed_ns: f64,
    /// What it gave to the changes that uncovered it.
    pub passed_on_ns: f64,
    /// What taking it out of each run gains a step.
    pub of_runs_ns: [f64; 2],
}

impl Price {
    pub fn is_measured(&self) -> bool {
        self.measured_ns * MEASURED_PARTS > self.step_ns.abs()
    }
}

/// When a change is taken back.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    /// A replay keeps the pauses between polls, which would hide the gain of whatever they waited for.
    Waiting,
    /// Early, or a share that is cut from a region would take its share of a stall there.
    Delays,
    Steady,
    /// They stay while the steady changes are priced, since they give the other ranks slack in both runs.
    DelaysOfBoth,
    /// What both runs have, in other places. Other changes would hide it in only one of them.
    Moved,
    /// Longer calls with no slower transfer. They cost only what is left once all that uncovered them is taken back.
    Uncovered,
    /// All that is left of some transfers, in both runs.
    Overlap,
}

impl Turn {
    fn of(change: &Change, runs: &[TraceSummary; 2]) -> Self {
        let [old_ns, new_ns] = SIDES.map(|side| {
            let each = change.cuts[side].iter().flat_map(|cut| cut.measured_ns(&runs[side]));
            each.map(|(_, ns)| ns).sum::<f64>()
        });
        let is_in_both = 2. * old_ns.min(new_ns) > old_ns.max(new_ns);
        match change.is_mostly_delays() {
            _ if change.label.is_waiting => Self::Waiting,
            _ if change.label.cause == DiffCause::Overlap => Self::Overlap,
            _ if change.uncovered.is_some() => Self::Uncovered,
            true if is_in_both => Self::DelaysOfBoth,
            false if is_in_both => Self::Moved,
            true => Self::Delays,
            false => Self::Steady,
        }
    }
}

impl Pricing {
    /// A run without events is not cut. The other one loses its own changes, which would hide
    /// this one's, and is made as slow instead.
    fn new(
        runs: &[TraceSummary; 2],
        changes: &[Change],
        side: usize,
        has_events: [bool; 2],
    ) -> Self {
        let other = 1 - side;
        let nothing = TraceSummary::default();
        let own_cuts = changes.iter().flat_map(|change| &change.cuts[other]);
        // Its slow spells stay in the replay, and may hide a change that is not far larger.
        let spells =
            changes.iter().filter(|it| it.label.cause == DiffCause::Nodes && !it.label.is_brief);
        let delays = Vec::from_iter(
            spells
                .flat_map(|it| &it.cuts[other])
                .filter(|it| it.taken == cut::Taken::Delays)
                .cloned(),
        );
        let hidden_ns = HIDING_PARTS * cut::most_ns(&runs[other], &delays);
        let (clauses, measured_ns): (Vec<_>, Vec<_>) = changes
            .iter()
            .map(|change| match (has_events[side], has_events[other]) {
                (true, _) => (cut::mends(&runs[side], &change.cuts[side]), 0.),
                (_, true) if change.size_ns() > hidden_ns => {
                    cut::lengthenings([&runs[side], &runs[other]], &change.cuts[side])
                }
                _ => cut::lengthenings([&runs[side], &nothing], &change.cuts[side]),
            })
            .unzip();
        let step_ns = shorter_step_ns(runs);
        let is_worth_a_replay = |&at: &usize| {
            let cut_ns = cut::most_ns(&runs[side], &changes[at].cuts[side]);
            clauses[at] != Scenario::default() && cut_ns >= PRICED_TRANSFER_SHARE * step_ns
        };
        let forward = Vec::from_iter((0..changes.len()).filter(is_worth_a_replay));
        let mut reverse = forward.clone();
        let ends @ [first, end, last] = [Turn::Delays, Turn::Steady, Turn::DelaysOfBoth]
            .map(|turn| forward.partition_point(|&at| Turn::of(&changes[at], runs) <= turn));
        let is_large = |&at: &usize| changes[at].may_be_listed_alone(step_ns);
        let large = forward[first..end].iter().rposition(is_large).map_or(0, |last| last + 1);
        reverse[first..first + large.min(MOST_REORDERED)].reverse();
        let has_delays =
            |key| forward[end..last].iter().any(|&at| changes[at].sizes_ns.contains_key(key));
        let steady = forward[first..end].iter().copied();
        let beside_delays =
            steady.filter(|&at| changes[at].sizes_ns.keys().any(has_delays)).collect();
        let orders = [forward, reverse];
        let mut sets = Vec::from_iter(orders.iter().flat_map(|order| beginnings(order)));
        sets.extend(Some(all_delays(&orders[0], ends)).filter(|set| !set.is_empty()));
        let base = cut::shortenings(
            &runs[other],
            own_cuts.filter(|_| !has_events[side] && !sets.is_empty()),
        );
        let run = if has_events[side] { side } else { other };
        let base = match sets.is_empty() {
            true => base,
            false => base.and(&cut::without_left_out(&runs[run])),
        };
        sets.extend((base != Scenario::default()).then(Vec::new));
        sets.sort();
        sets.dedup();
        let together =
            |set: &Vec<usize>| set.iter().fold(base.clone(), |all, &at| all.and(&clauses[at]));
        let replays = Replays { run, scenarios: sets.iter().map(together).collect() };
        Self { replays, sets, orders, ends, beside_delays, measured_ns }
    }

    /// By change, what taking it back gains the whole run.
    fn gains_ns(&self, of_sets_ns: &[i64]) -> Vec<f64> {
        assert_eq!(of_sets_ns.len(), self.sets.len(), "every replay has a gain");
        let base_ns = if self.sets.first().is_some_and(Vec::is_empty) { of_sets_ns[0] } else { 0 };
        let of_set = |set: &[usize]| match self.sets.binary_search_by(|it| it[..].cmp(set)) {
            _ if set.is_empty() => 0.,
            at => (of_sets_ns[at.expect("it is listed")] - base_ns) as f64,
        };
        let mut gains_ns = vec![0.; self.measured_ns.len()];
        for order in &self.orders {
            let mut before_ns = 0.;
            for (&at, set) in order.iter().zip(beginnings(order)) {
                gains_ns[at] += (of_set(&set) - before_ns) / self.orders.len() as f64;
                before_ns = of_set(&set);
            }
        }
        // The steady cuts also took their share of the delays that stayed. Without those, they gain no more than this.
        let ([order, _], [first, end, last]) = (&self.orders, self.ends);
        let most_ns = of_set(&order[..last]) - of_set(&all_delays(order, self.ends));
        let steady_ns = of_set(&order[..end]) - of_set(&order[..first]);
        if (0.0..steady_ns).contains(&most_ns) {
            let sum_ns = |changes: &[usize]| changes.iter().map(|&at| gains_ns[at]).sum::<f64>();
            let takers = match sum_ns(&self.beside_delays) >= steady_ns - most_ns {
                true => &self.beside_delays,
                false => &order[first..end],
            };
            let kept = 1. - (steady_ns - most_ns) / sum_ns(takers);
            takers.iter().for_each(|&at| gains_ns[at] *= kept);
            gains_ns[order[end]] += steady_ns - most_ns;
        }
        gains_ns
    }
}

fn shorter_step_ns(runs: &[TraceSummary; 2]) -> f64 {
    runs[OLD].mean_step_ns().min(runs[NEW].mean_step_ns())
}

fn all_delays(forward: &[usize], [first, end, last]: [usize; 3]) -> Vec<usize> {
    [&forward[..first], &forward[end..last]].concat()
}

/// The first change, the first two, and so on.
fn beginnings(order: &[usize]) -> impl Iterator<Item = Vec<usize>> {
    (1..=order.len()).map(|count| {
        let mut set = order[..count].to_vec();
        set.sort_unstable();
        set
    })
}

impl Plan {
    pub(crate) fn new(
        runs: [TraceSummary; 2],
        (mut changes, scatters): (Vec<Change>, Vec<Scatter>),
        chance: Chance,
        has_events: [bool; 2],
    ) -> Self {
        let step_ns = shorter_step_ns(&runs);
        let may_matter = |change: &Change| match change.label.cause {
            DiffCause::Transfers => change.size_ns() >= PRICED_TRANSFER_SHARE * step_ns,
            // A cut of steady time takes its share of the delays that both runs have, too.
            _ if change.delay_sums_ns.iter().all(|&ns| ns >= LISTED_SHARE * step_ns) => true,
            _ => change.reach_ns() >= PRICED_SHARE * step_ns,
        };
        let by_size = |a: &Change, b: &Change| b.reach_ns().total_cmp(&a.reach_ns());
        changes.sort_by(by_size);
        // Each replay reads a whole run, so what is too slight to be listed alone is priced with its like.
        let (mut changes, mut rest): (Vec<_>, Vec<_>) =
            changes.into_iter().partition(|change| change.may_be_listed_alone(step_ns));
        rest.extend(changes.split_off(changes.len().min(MOST_PRICED)));
        let rest = joined(rest, |change| change.label);
        changes.extend(rest.into_iter().filter(may_matter));
        changes.sort_by(by_size);
        changes.sort_by_cached_key(|change| Turn::of(change, &runs));
        let pricings = SIDES.map(|side| Pricing::new(&runs, &changes, side, has_events));
        let (has_other_pieces, lengths) = Default::default();
        Self { runs, changes, scatters, has_events, chance, has_other_pieces, lengths, pricings }
    }

    /// Those for what got faster, and those for what got slower. Either may have no scenario.
    pub fn replays(&self) -> [&Replays; 2] {
        self.pricings.each_ref().map(|pricing| &pricing.replays)
    }

    /// By change, given the gains of the replays.
    pub(crate) fn prices(&self, gains_ns: &[Vec<i64>; 2]) -> Vec<Price> {
        let mut prices = vec![Price::default(); self.changes.len()];
        for (side, (pricing, gains_ns)) in self.pricings.iter().zip(gains_ns).enumerate() {
            let sign = |side: usize| if side == NEW { 1. } else { -1. };
            let run = pricing.replays.run;
            for (price, change, gain_ns) in
                izip!(&mut prices, &self.changes, pricing.gains_ns(gains_ns))
            {
                let share =
                    cut::share_in_steps(&self.runs[side], &change.cuts[side], &self.runs[run]);
                price.of_runs_ns[side] = share * gain_ns / self.runs[run].step_count();
                price.step_ns += sign(run) * price.of_runs_ns[side];
            }
            for (price, ns) in prices.iter_mut().zip(&pricing.measured_ns) {
                price.step_ns += sign(side) * ns;
                price.measured_ns += ns;
            }
        }
        if let Some(waiting) = self.changes.iter().position(|change| change.label.is_waiting) {
            share_out(std::mem::take(&mut prices[waiting]), &mut prices);
        }
        uncovered::give_to_causes(&self.changes, &mut prices);
        let [old_ns, new_ns] = self.runs.each_ref().map(TraceSummary::mean_step_ns);
        overlap::keep_clear(self, &mut prices, new_ns - old_ns);
        take_off_slack(&mut prices, new_ns - old_ns);
        prices
    }
}

impl Plan {
    /// Gives some of the step's change to the changes that may cost more than their replays show.
    pub(crate) fn hand_out(&self, left_ns: f64, prices: &mut [Price]) {
        let most_ns = |change: &Change| (change.unreplayed_ns * left_ns.signum()).max(0.);
        let all_ns = self.changes.iter().map(most_ns).sum::<f64>();
        if left_ns.abs().min(all_ns) < LISTED_SHARE * shorter_step_ns(&self.runs) {
            return;
        }
        for (change, price) in self.changes.iter().zip(prices) {
            price.unreplayed_ns = most_ns(change) * (left_ns / all_ns).clamp(-1., 1.);
            price.step_ns += price.unreplayed_ns;
        }
    }
}

/// A price that was only measured is the most that its change can cost. So where all prices together
/// pass the change of the step, those give way.
fn take_off_slack(prices: &mut [Price], change_ns: f64) {
    let over_ns = prices.iter().map(|it| it.step_ns).sum::<f64>() - change_ns;
    let doubtful_ns = |it: &Price| (it.step_ns * over_ns.signum()).clamp(0., it.measured_ns);
    let all_ns = prices.iter().map(doubtful_ns).sum::<f64>();
    for price in prices.iter_mut().filter(|_| all_ns > 0.) {
        price.step_ns -= doubtful_ns(price) * (over_ns / all_ns).clamp(-1., 1.);
    }
}

/// Gives the price of more polls to the changes that ranks waited for, which it at most doubles. Unless it was
/// replayed, most of it is slack.
fn share_out(polls: Price, prices: &mut [Price]) {
    let is_alike = |price: &Price| price.step_ns * polls.step_ns > 0. && polls.measured_ns == 0.;
    let alike_ns = prices.iter().filter(|it| is_alike(it)).map(|it| it.step_ns).sum::<f64>();
    for price in prices.iter_mut().filter(|it| is_alike(it)) {
        price.step_ns *= 1. + (polls.step_ns / alike_ns).min(1.);
    }
}

//! The steps in which a rank takes longer than its peers: a stall, which keeps its length on any number of
//! ranks, or a load that moves, which they share. The other recordings show which it is.

use std::collections::BTreeMap;
use std::ops::Range;

use itertools::Itertools;
use ripplecast_trace::Nanos;

use super::components::{Component, Recording};
use super::ranks::Ranks;
use super::times::Time;

/// Each takes a clause of a scenario.
const MOST_KEPT: usize = 96;
/// A delay counts from one part in so many of the steps' time.
const DELAY_PARTS: f64 = 1000.;
/// Delays within this ratio of each other may have one cause.
const ALIKE: f64 = 3.;
/// Lengths agree with a reading if they miss it by under this share of the way to the other reading.
const AGREE: f64 = 0.125;
/// A stall may differ by less than this ratio from one recording to another.
const APART: f64 = 1.5;
/// Delays are one rank's duty if it has this share of them.
const SERIAL: f64 = 0.9;
/// So many delays can show how they scale though they fall in other steps.
const HABIT: usize = 2;
/// With fewer, a component's median rank is no reference.
const FEWEST_RANKS: usize = 3;

/// Steps in a row in which a rank lies above its level.
#[derive(Clone, Debug)]
struct Spell {
    rank: u32,
    places: Range<usize>,
    step_ns: f64,
}

/// Those of one component in one recording.
#[derive(Clone, Debug)]
pub(super) struct Spells {
    by_region: BTreeMap<(String, Time), Vec<Spell>>,
    /// Their ranks' time in a step without them.
    steady_ns: BTreeMap<(u32, Time), f64>,
    step_numbers: Vec<u32>,
}

impl Spells {
    pub fn new(ranks: &Ranks, members: &[u32]) -> Self {
        let (summary, mut by_region) = (ranks.summary, BTreeMap::<_, Vec<_>>::new());
        let (numbers, mut steady_ns) = (summary.step_numbers_of(members[0]), BTreeMap::new());
        for series in &summary.series {
            let Some(time) = Time::of(series.kind) else { continue };
            let delays = series.departures.iter().filter(|own| own.ns > 0);
            for own in delays.filter(|own| members.binary_search(&own.rank).is_ok()) {
                let (rank, places, step_ns) = (own.rank, own.places(numbers), own.step_ns());
                let spell = Spell { rank, places, step_ns };
                by_region.entry((series.region.clone(), time)).or_default().push(spell);
                steady_ns.entry((rank, time)).or_insert_with(|| {
                    let is_of_time = |at: usize| Time::of(summary.series[at].kind) == Some(time);
                    let own = ranks.times(rank).filter(|own| is_of_time(own.0));
                    own.map(|own| own.1).sum::<f64>() / numbers.len() as f64
                });
            }
        }
        Self { by_region, steady_ns, step_numbers: numbers.to_vec() }
    }

    /// The longest in each step.
    fn longest_ns(&self, key: &(String, Time)) -> Vec<f64> {
        let mut all_ns = vec![0.; self.step_numbers.len()];
        for spell in self.by_region.get(key).into_iter().flatten() {
            all_ns[spell.places.clone()].iter_mut().for_each(|ns| *ns = spell.step_ns.max(*ns));
        }
        all_ns
    }

    /// Whether one rank has nearly all of them. A load would spread to more ranks, or move.
    fn is_serial(&self, key: &(String, Time)) -> bool {
        let spells = self.by_region.get(key).into_iter().flatten();
        let each = spells.map(|spell| (spell.rank, spell.step_ns * spell.places.len() as f64));
        let ranks_ns =
            each.into_grouping_map().sum().into_values().sorted_by(f64::total_cmp).collect_vec();
        ranks_ns.last().is_some_and(|&ns| ns > SERIAL * ranks_ns.iter().sum::<f64>())
    }
}

/// What another recording shows of a step's longest delay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Seen {
    /// It has none that scales so.
    Stall,
    /// It has one as long in that step.
    AsLong,
    Scaled,
    /// It has such delays, but in other steps, or where chance could give that ratio.
    MayScale,
    /// It has some whose lengths neither show that nor rule it out.
    Unclear,
}

/// Compares the longest delay of each step with those of a recording whose other time is `ratio` times as long.
/// None for a step that the other lacks, unless both have one like it.
/// A duty of one rank `is_serial`, and its length changes from day to day.
fn compare(own: &[f64], other: &[f64], ratio: f64, is_serial: bool) -> Vec<Option<Seen>> {
    // It is 0 for a delay that keeps its length, and 1 for one that scales.
    let power = |ns: f64, other_ns: f64| libm::log(other_ns / ns) / libm::log(ratio);
    let both = || own.iter().copied().zip(other.iter().copied());
    let is_as_long = |&(ns, other_ns): &(f64, f64)| power(ns, other_ns).abs() < AGREE;
    let rest = || both().filter(|pair| !is_as_long(pair));
    // A delay of one recording alone weighs little.
    let weight = |&(ns, other_ns): &(f64, f64)| ns.min(other_ns / ratio.sqrt());
    let shared = both().filter(|pair| weight(pair) > 0.).collect_vec();
    let vote = |pair @ &(ns, other_ns): &(f64, f64)| {
        let over_ns = (other_ns / ratio.sqrt() - ns).abs().min(weight(pair));
        let fits_either = (ratio.min(1.) / ALIKE..ratio.max(1.) * ALIKE).contains(&(other_ns / ns));
        if fits_either { over_ns.copysign(power(ns, other_ns) - 0.5) } else { 0. }
    };
    let varied = || shared.iter().filter(|pair| !is_as_long(pair));
    let typical_ns = varied().map(|pair| weight(pair).powi(2)).sum::<f64>()
        / varied().map(weight).sum::<f64>().max(1.);
    let typical = rest().filter(|pair| (1. / ALIKE..ALIKE).contains(&(pair.0 / typical_ns)));
    let [lone, met] =
        [false, true].map(|met| typical.clone().filter(|p| (p.1 > 0.) == met).count());
    let votes: f64 = varied().map(vote).sum();
    // Delays of random lengths lean either way by chance.
    let is_clear = votes.powi(2) >= varied().map(|pair| vote(pair).powi(2)).sum();
    let (scales, is_unclear) = (met > lone && votes > 0. && is_clear, met > lone && !is_clear);

    let falling = |of: fn((f64, f64)) -> f64| {
        rest().map(of).filter(|&ns| ns > 0.).sorted_by(|a, b| b.total_cmp(a))
    };
    let by_size = falling(|pair| pair.0).zip(falling(|pair| pair.1)).collect_vec();
    let agreeing = by_size.iter().filter(|pair| (power(pair.0, pair.1) - 1.).abs() < 2. * AGREE);
    let agreeing = agreeing.map(|pair| pair.0).collect_vec();
    let habit_ns = (agreeing.len() >= HABIT && 3 * agreeing.len() > 2 * by_size.len())
        .then(|| agreeing[agreeing.len() / 2]);

    let elsewhere = falling(|pair| pair.1).collect_vec();
    let has_near = |ns: f64| {
        let below = elsewhere.partition_point(|&other_ns| other_ns > ns * ALIKE.sqrt());
        elsewhere.get(below).is_some_and(|&other_ns| other_ns * ALIKE.sqrt() > ns)
    };

    let seen = |(ns, other_ns): (f64, f64)| match habit_ns {
        // Among delays that scale, some of random lengths come near by chance.
        _ if power(ns, other_ns).abs() < if scales { AGREE * AGREE } else { AGREE } => Seen::AsLong,
        _ if scales && ns <= ALIKE * typical_ns.max(other_ns / ratio) => match is_serial {
            true if (power(ns, other_ns) - 1.).abs() >= 2. * AGREE => Seen::Unclear,
            false if ratio.max(1. / ratio) >= APART => Seen::Scaled,
            _ => Seen::MayScale,
        },
        Some(habit_ns) if ns <= ALIKE * habit_ns => Seen::MayScale,
        _ if (is_unclear || other_ns == 0.) && has_near(ns * ratio) => Seen::Unclear,
        _ => Seen::Stall,
    };
    let known = both().filter(|pair| pair.0 > 0.).sorted_by(|a, b| a.0.total_cmp(&b.0));
    let known = known.collect_vec();
    let like = |&ns: &f64| {
        let above = known.partition_point(|pair| pair.0 < ns);
        let near = known[above.saturating_sub(1)..known.len().min(above + 1)].iter();
        let apart = |pair: &&(f64, f64)| (pair.0 / ns).max(ns / pair.0);
        near.min_by(|a, b| apart(a).total_cmp(&apart(b))).filter(|pair| apart(pair) < ALIKE)
    };
    let lacking = own.iter().skip(other.len()).map(|ns| like(ns).copied().map(seen));
    both().map(|pair| Some(seen(pair))).chain(lacking).collect()
}

/// How a delay goes with its component's number of ranks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Nature {
    is_work: bool,
    /// On more ranks than this, the recordings allow the opposite too.
    open_above: u32,
}

impl Nature {
    /// A load that is narrower than one rank's share is as long in all recordings too.
    fn of(seen: &[Seen], most_ranks: u32) -> Self {
        let scaled = seen.iter().filter(|own| matches!(own, Seen::Scaled | Seen::MayScale));
        let scaled = scaled.count();
        let open_above = match scaled {
            _ if seen.is_empty() || seen.contains(&Seen::Unclear) => 0,
            0 if seen.contains(&Seen::AsLong) => most_ranks,
            0 => u32::MAX,
            _ if seen.iter().all(|&own| own == Seen::Scaled) => u32::MAX,
            _ => 0,
        };
        Self { is_work: scaled > 0 && 2 * scaled >= seen.len(), open_above }
    }
}

/// Time that one rank lost in one step.
#[derive(Clone, Copy, Debug)]
pub(super) struct Delay {
    pub component: usize,
    pub rank: u32,
    pub step: u32,
    pub time: Time,
    ns: f64,
    /// Of the rank's time of that kind in that step.
    pub share: f64,
    nature: Nature,
}

/// Those of one recording, the longest first.
#[derive(Clone, Debug)]
pub(super) struct Delays(Vec<Delay>);

impl Delays {
    /// Of the recording at one place among `all`, which agree on their components.
    pub fn new(all: &[Recording], at: usize) -> Self {
        let least_ns = all[at].steps_ns / DELAY_PARTS;
        let each = (0..all[at].components.len()).flat_map(|component| {
            let others = all.iter().map(|own| &own.components[component]).collect_vec();
            of_component((component, others[at]), &others, least_ns)
        });
        let mut counts = BTreeMap::<_, usize>::new();
        let may_be_kept = |delay: &Delay| {
            let count = counts.entry(delay.nature).or_default();
            *count += 1;
            *count <= MOST_KEPT
        };
        Self(each.sorted_by(|a, b| b.ns.total_cmp(&a.ns)).filter(may_be_kept).collect())
    }

    pub fn are_open(&self) -> bool {
        self.0.iter().any(|delay| delay.nature.open_above < u32::MAX)
    }

    pub fn has_work(&self, component: usize) -> bool {
        self.0.iter().any(|delay| delay.component == component && delay.nature.is_work)
    }

    /// The longest of those that keep their length in a split. With `is_opposite`, the open ones are read the other way.
    pub fn kept(&self, split: &[u32], is_opposite: bool) -> impl Iterator<Item = &Delay> {
        let is_kept = move |&&Delay { component, nature, .. }: &&Delay| {
            nature.is_work == (is_opposite && split[component] > nature.open_above)
        };
        self.0.iter().filter(is_kept).take(MOST_KEPT)
    }
}

fn of_component(
    (component, own): (usize, &Component),
    all: &[&Component],
    least_ns: f64,
) -> Vec<Delay> {
    let most_ranks = all.iter().map(|other| other.ranks.len() as u32).max().unwrap_or(0);
    let others = all.iter().filter(|other| other.ranks.len() != own.ranks.len());
    let others = others.filter(|other| other.ranks.len() >= FEWEST_RANKS);
    let ratios = Vec::from_iter(others.map(|other| {
        let of_time = |time| (time, other.times().ratio_to(own.times(), time));
        (other, BTreeMap::from(Time::ALL.map(of_time)))
    }));
    let (mut lost_ns, mut cells_ns) = (BTreeMap::<_, f64>::new(), BTreeMap::<_, f64>::new());
    for (key @ &(_, time), spells) in &own.spells.by_region {
        let mut spells = spells.iter().filter(|spell| spell.step_ns > least_ns).peekable();
        if spells.peek().is_none() {
            continue;
        }
        let (longest_ns, is_serial) = (own.spells.longest_ns(key), own.spells.is_serial(key));
        let seen =
            Vec::from_iter(ratios.iter().filter_map(|(Component { spells, .. }, ratios)| {
                let is_serial = is_serial && spells.is_serial(key);
                Some(compare(&longest_ns, &spells.longest_ns(key), ratios[&time]?, is_serial))
            }));
        for spell in spells {
            for at in spell.places.clone() {
                let seen = seen.iter().filter_map(|own| own[at]).collect_vec();
                let cell = (spell.rank, own.spells.step_numbers[at], time);
                *lost_ns.entry((cell, Nature::of(&seen, most_ranks))).or_default() += spell.step_ns;
                *cells_ns.entry(cell).or_default() += spell.step_ns;
            }
        }
    }
    let each = lost_ns.into_iter().map(|((cell @ (rank, step, time), nature), ns)| {
        let share = ns / (cells_ns[&cell] + own.spells.steady_ns[&(rank, time)]);
        Delay { component, rank, step, time, ns, share, nature }
    });
    each.collect()
}

/// The rank that lost most to delays in its compute and its files, and that time.
pub(super) fn most_delayed(ranks: &Ranks) -> Option<(u32, Nanos)> {
    let series = ranks.summary.series.iter().filter(|series| !series.kind.is_call());
    let delays = series.flat_map(|series| &series.ranks).map(|time| (time.rank, time.delay_ns));
    let sums = delays.into_grouping_map().sum();
    sums.into_iter().max_by_key(|&(rank, ns)| (ns, rank)).map(|(rank, ns)| (rank, Nanos(ns)))
}

#[cfg(test)]
mod tests {
    use super::Seen::*;
    use super::compare;

    #[test]
    fn a_load_is_told_from_a_stall_and_from_a_fixed_duty_in_one_region() {
        let own = [300., 40., 41., 240., 39., 40., 40., 900.];
        let other = [301., 20., 20., 21., 170., 20.];
        let seen = [AsLong, Scaled, Scaled, Stall, Scaled, Scaled, Scaled].map(Some);
        assert_eq!(compare(&own, &other, 0.5, false), [&seen[..], &[None]].concat());
    }

    #[test]
    fn stalls_that_meet_in_one_step_by_chance_stay_stalls() {
        let (own, other) = ([40., 0., 50., 0., 30., 0.], [20., 45., 0., 35., 0., 60.]);
        assert!(
            compare(&own, &other, 0.5, false)
                .iter()
                .all(|seen| matches!(seen, Some(Stall | Unclear)))
        );
    }
}

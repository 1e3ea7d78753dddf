//! Finds the ranks whose loads are all scaled up in one stretch of steps, however the load moves otherwise.
//!
//! Each rank is held to its own other steps, in two ways. Its load is predicted from its mean and its last two steps,
//! which shows a jump in a load that travels, drifts or is dealt out, and a higher mean in one that is drawn anew. And
//! its peaks are compared, which shows more where the load has a bound. The other ranks say how far either may move.
//! All figures are logarithms, so a slowdown is a sum. journal/ranks-that-turn-slow.md has the scores.

use std::ops::Range;

use itertools::Itertools;
use ripplecast_sim::loss::thresholds::{USUAL_PARTS, WIDE_GAP};

use super::thresholds::{ALIKE, FEWEST, SPELL_STEPS};

/// A stretch has at least so many steps, which its peaks and their spacing take.
const SHORTEST: usize = 4;
/// Among many ranks, one rose if it did by so many standard errors. Its stretch is the best of many that were tried.
const ERRORS: f64 = 5.;
/// Changes within so many standard errors of the middle one are the load's.
const SOUND_ERRORS: f64 = 2.5;
/// It is so many times worse to name a sound rank than to leave a slow one out.
const BLAME_ODDS: f64 = 30.;
/// The least rise, and how far a rank must pass the others' heaviest load.
const LEAST_RISE: f64 = WIDE_GAP / 2.;
/// No load is known more closely than this.
pub(super) const LEAST_ERROR: f64 = 1e-3;
/// The logarithm of the odds that a stretch goes on to an end of the run, against any one step near it.
const END_ODDS: f64 = 2.;

/// Some ranks, by their places, whose loads were higher in some steps.
#[derive(Debug)]
pub(super) struct Turn {
    pub ranks: Vec<usize>,
    /// Stretches of steps that follow one another, each with the logarithm of its factor.
    pub parts: Vec<(Range<usize>, f64)>,
    /// The standard error of their mean.
    pub error: f64,
    /// Those of them that stand out in the other steps too.
    pub heavy: Vec<usize>,
}

impl Turn {
    pub fn steps(&self) -> Range<usize> {
        self.parts[0].0.start..self.parts[self.parts.len() - 1].0.end
    }

    pub fn rise(&self) -> f64 {
        mean(self.parts.iter().flat_map(|(steps, rise)| steps.clone().map(|_| *rise)))
    }
}

pub(super) fn mean(values: impl Iterator<Item = f64>) -> f64 {
    let (count, sum) = values.fold((0, 0.), |(count, sum), value| (count + 1, sum + value));
    sum / f64::from(count.max(1))
}

pub(super) fn quantile(values: impl Iterator<Item = f64>, share: f64) -> f64 {
    let mut values = values.collect_vec();
    let at = ((values.len() - 1) as f64 * share) as usize;
    *values.select_nth_unstable_by(at, f64::total_cmp).1
}

pub(super) fn sums(values: impl Iterator<Item = f64>) -> Vec<f64> {
    let later = values.scan(0., |sum, value| {
        *sum += value;
        Some(*sum)
    });
    [0.].into_iter().chain(later).collect()
}

pub(super) fn beside<'a>(
    values: &'a [f64],
    steps: &Range<usize>,
) -> impl Iterator<Item = f64> + 'a {
    values[..steps.start].iter().chain(&values[steps.end..]).copied()
}

/// The stretch with the best score that is reached from any of some others, by moving one end at a time.
fn best_stretch(
    count: usize,
    starts: impl IntoIterator<Item = Range<usize>>,
    score: impl Fn(&Range<usize>) -> f64,
) -> Option<Range<usize>> {
    let longest = count.checked_sub((SPELL_STEPS as usize).max(count / USUAL_PARTS))?;
    let best = |all: &mut dyn Iterator<Item = Range<usize>>| {
        let all = all.filter(|steps| (SHORTEST..=longest).contains(&steps.len()));
        all.map(|steps| (score(&steps), steps)).max_by(|a, b| a.0.total_cmp(&b.0)).map(|it| it.1)
    };
    let moved = |steps: Range<usize>| {
        let first = best(&mut (0..steps.end).map(|first| first..steps.end))?.start;
        best(&mut (first..=count).map(|end| first..end))
    };
    best(&mut starts.into_iter().filter_map(|steps| moved(moved(steps)?)))
}

/// The stretch whose mean lies most clearly above the others', with that difference and its standard error.
pub(super) fn highest_in_the_mean(values: &[f64]) -> Option<(Range<usize>, [f64; 2])> {
    let (count, middle) = (values.len(), mean(values.iter().copied()));
    let sums = sums(values.iter().map(|value| value - middle));
    let weight = |steps: &Range<usize>| (steps.len() * (count - steps.len())) as f64 / count as f64;
    let rise = |steps: &Range<usize>| (sums[steps.end] - sums[steps.start]) / weight(steps);
    let starts = (1..=USUAL_PARTS).map(|part| 0..count * part / USUAL_PARTS);
    let steps = best_stretch(count, starts, |steps| rise(steps) * weight(steps).sqrt())?;
    let squares = values.iter().map(|value| (value - middle).powi(2)).sum::<f64>();
    let left = (squares - rise(&steps).powi(2) * weight(&steps)).max(0.) / count as f64;
    Some((steps.clone(), [rise(&steps), (left / weight(&steps)).sqrt()]))
}

/// One figure for each rank, less the middle one of the sound ranks, and the standard error that those show.
struct Changes {
    each: Vec<f64>,
    error: f64,
}

impl Changes {
    /// The lower half is sound, and so is all that follows it closely.
    fn new(each: Vec<f64>, least_error: f64) -> Self {
        let sorted = each.iter().copied().sorted_by(f64::total_cmp).collect_vec();
        let mut sound = sorted.len() / 2 + 1;
        loop {
            let middle = sorted[(sound - 1) / 2].midpoint(sorted[sound / 2]);
            let squares = sorted[..sound].iter().map(|own| (own - middle).powi(2)).sum::<f64>();
            let error = (squares / (sound - 1) as f64).sqrt().max(least_error).max(LEAST_ERROR);
            let near = sorted.partition_point(|&own| own <= middle + SOUND_ERRORS * error);
            if near <= sound {
                return Self { each: each.into_iter().map(|own| own - middle).collect(), error };
            }
            sound = near;
        }
    }

    /// Few ranks show their spread less well.
    fn bar(&self) -> f64 {
        LEAST_RISE.max(ERRORS * self.error * (1. + 1. / self.each.len() as f64))
    }

    fn over(&self, bar: f64) -> Vec<usize> {
        self.each.iter().positions(|&own| own >= bar).collect()
    }

    fn mean_of(&self, ranks: &[usize]) -> f64 {
        mean(ranks.iter().map(|&rank| self.each[rank]))
    }

    /// Once some ranks stand out, each other one is held to the likelier of their rise and none.
    fn risen(&self) -> Option<Vec<usize>> {
        let clear = Some(self.over(self.bar())).filter(|ranks| !ranks.is_empty());
        let ranks = (0..FEWEST).try_fold(clear?, |ranks, _| {
            let rise = self.mean_of(&ranks);
            let odds = BLAME_ODDS * self.each.len() as f64 / ranks.len() as f64;
            let bar = rise / 2. + self.error.powi(2) * libm::log(odds) / rise;
            Some(self.over(bar.max(LEAST_RISE))).filter(|ranks| !ranks.is_empty())
        })?;
        // Those that rose by far less have another cause.
        let most = ranks.iter().map(|&rank| self.each[rank]).fold(0., f64::max);
        let least = (most - 2. * ERRORS * self.error) / ALIKE.sqrt();
        Some(ranks.into_iter().filter(|&rank| self.each[rank] >= least).collect())
    }
}

/// A second-order autoregression, and what it leaves unpredicted of some series.
struct Forecast {
    factors: [f64; 2],
    /// By step. One in which work moves between many ranks says little.
    weights: Vec<f64>,
    weight_sums: Vec<f64>,
    /// By series, the sums of its weighted surprises up to each step.
    surprise_sums: Vec<Vec<f64>>,
}

fn surprises(series: &[f64], [last, earlier]: [f64; 2]) -> impl Iterator<Item = f64> {
    let later = series.windows(3).map(move |it| it[2] - last * it[1] - earlier * it[0]);
    [0.; 2].into_iter().chain(later)
}

/// By weighted least squares. Each series has a mean of zero.
fn fit(all: &[Vec<f64>], weights: &[f64]) -> [f64; 2] {
    let [a, b, c, d, e] = [[1, 1], [1, 0], [0, 0], [2, 1], [2, 0]].map(|[one, other]| {
        let steps = all.iter().flat_map(|series| series.windows(3).zip(&weights[2..]));
        steps.map(|(it, weight)| weight * it[one] * it[other]).sum::<f64>()
    });
    let ridge = 1e-9 * (1. + a);
    let determinant = (a + ridge) * (c + ridge) - b * b;
    [(d * (c + ridge) - e * b) / determinant, (e * (a + ridge) - d * b) / determinant]
}

fn centred(series: impl Iterator<Item = f64> + Clone) -> Vec<f64> {
    let middle = mean(series.clone());
    series.map(|value| value - middle).collect()
}

impl Forecast {
    fn new(all: &[Vec<f64>], factors: [f64; 2], weights: Vec<f64>) -> Self {
        let weight_sums = sums(weights.iter().copied());
        let of_series = |series: &Vec<f64>| {
            let own = surprises(series, factors).zip(&weights).collect_vec();
            let middle = own.iter().map(|it| it.0 * it.1).sum::<f64>() / weight_sums[own.len()];
            sums(own.iter().map(|(surprise, weight)| (surprise - middle) * *weight))
        };
        Self { factors, surprise_sums: all.iter().map(of_series).collect(), weights, weight_sums }
    }

    /// Work that moves makes ranks fall as well as rise, where the start or the end of a fault does only one of those.
    fn weights(all: &[Vec<f64>], factors: [f64; 2]) -> Vec<f64> {
        let all = all.iter().map(|series| surprises(series, factors).collect_vec()).collect_vec();
        let (steps, of_step) = (2..all[0].len(), |step| all.iter().map(move |own| own[step]));
        let variances = steps.clone().map(|step| mean(of_step(step).map(|it: f64| it * it)));
        let usual = quantile(variances, 0.5).max(LEAST_ERROR.powi(2));
        let weight = |step| {
            let middle = quantile(of_step(step), 0.5);
            let [up, down] = [1., -1.]
                .map(|sign| mean(of_step(step).map(|it| (sign * (it - middle)).max(0.).powi(2))));
            let has_moved = up.min(down) > (2. * usual).max(up.max(down) / ERRORS.powi(2));
            1. / if has_moved { up + down } else { usual }
        };
        [0.; 2].into_iter().chain(steps.map(weight)).collect()
    }

    /// Each rank is taken against the mean of all, so what all do together is no surprise.
    fn of_ranks(loads: &[Vec<f64>]) -> Self {
        let means = (0..loads[0].len()).map(|step| mean(loads.iter().map(|own| own[step])));
        let means = means.collect_vec();
        let apart = |own: &Vec<f64>| centred(own.iter().zip(&means).map(|(own, all)| own - all));
        let all = loads.iter().map(apart).collect_vec();
        let factors = fit(&all, &Self::weights(&all, fit(&all, &vec![1.; means.len()])));
        Self::new(&all, factors, Self::weights(&all, factors))
    }

    /// How far each series lies higher in some steps, and the standard error of that.
    fn rises(&self, steps: &Range<usize>) -> (impl Iterator<Item = f64>, f64) {
        let (&Range { start, end }, [last, earlier]) = (steps, self.factors);
        // The surprises that a rise of 1 in those steps would give.
        let parts = [
            (start, start + 1, 1.),
            (start + 1, start + 2, 1. - last),
            (start + 2, end, 1. - last - earlier),
            (end, end + 1, -last - earlier),
            (end + 1, end + 2, -earlier),
        ];
        let count = self.weights.len();
        let sum = move |sums: &[f64], power: i32| {
            let part = |&(from, to, by): &(usize, usize, f64)| {
                (sums[to.min(count)] - sums[from.min(count)]) * by.powi(power)
            };
            parts.iter().map(part).sum::<f64>()
        };
        let all = &self.weight_sums;
        let weight = (sum(all, 2) - sum(all, 1).powi(2) / all[count]).max(f64::EPSILON);
        (self.surprise_sums.iter().map(move |own| sum(own, 1) / weight), weight.sqrt().recip())
    }
}

/// The mean of the second highest value in blocks of about some length, and how far another block's may differ from
/// it, as a variance.
fn peak(values: &[f64], length: usize) -> [f64; 2] {
    let blocks = values.len() / length;
    let of_block = |block: usize| {
        let own = &values[block * values.len() / blocks..(block + 1) * values.len() / blocks];
        let highest = own.iter().copied().k_largest_by(SHORTEST, f64::total_cmp).collect_vec();
        [highest[1], (highest[1] - highest[3]) / 2.]
    };
    let all = (0..blocks).map(of_block).collect_vec();
    let [height, spacing] = [0, 1].map(|at| mean(all.iter().map(|block| block[at])));
    let squares = all.iter().map(|block| (block[0] - height).powi(2)).sum::<f64>();
    let wandering = squares / (blocks as f64 - 1.).max(1.) * (1. + 1. / blocks as f64);
    [height, wandering.max(2. * spacing * spacing / blocks as f64)]
}

/// What a stretch shows.
struct Risen {
    ranks: Vec<usize>,
    changes: Changes,
    /// By rank, its peak in the other steps, if peaks show more than the forecast.
    peaks: Option<Vec<f64>>,
}

/// By rank and step, for at least three ranks.
pub(super) struct Loads(pub Vec<Vec<f64>>);

impl Loads {
    /// A stall is no load, so what passes the steps around it by far more than loads change is left out.
    pub fn new(loads: &[Vec<f64>]) -> Self {
        let least = mean(loads.iter().flatten().copied()) / 100. + f64::EPSILON;
        let logarithm = |&load: &f64| libm::log(least.max(load));
        let all = loads.iter().map(|own| own.iter().map(logarithm).collect_vec()).collect_vec();
        let changes = all.iter().flat_map(|own| own.windows(2).map(|it| (it[1] - it[0]).abs()));
        let bar = LEAST_RISE.max(3. * quantile(changes, 0.75));
        let without_stalls = |own: &Vec<f64>| {
            let of_step = |step: usize| {
                let first = step.saturating_sub(2).min(own.len() - 5);
                let middle = quantile(own[first..first + 5].iter().copied(), 0.5);
                if own[step] > middle + bar { middle } else { own[step] }
            };
            (0..own.len()).map(of_step).collect()
        };
        Self(all.iter().map(without_stalls).collect())
    }

    fn steps(&self) -> usize {
        self.0[0].len()
    }

    pub fn by_step(
        &self,
        ranks: &[usize],
        of: impl Fn(&mut dyn Iterator<Item = f64>) -> f64,
    ) -> Vec<f64> {
        (0..self.steps()).map(|step| of(&mut ranks.iter().map(|&it| self.0[it][step]))).collect()
    }

    pub fn others(&self, ranks: &[usize]) -> Vec<usize> {
        (0..self.0.len()).filter(|rank| ranks.binary_search(rank).is_err()).collect()
    }

    /// Gives the sum of a rank's squared surprises, in units of those of some sound ranks. It takes the rank's loads
    /// less their mean ones.
    pub fn yardstick(&self, sound: &[usize]) -> Option<impl Fn(Vec<f64>) -> f64 + use<>> {
        let all = sound.iter().map(|&rank| self.0[rank].clone()).collect_vec();
        let Forecast { factors, mut weights, .. } =
            (all.len() > 1).then(|| Forecast::of_ranks(&all))?;
        // Nothing foretells the first steps.
        let means = self.by_step(sound, |loads| mean(loads));
        let apart =
            all.iter().flat_map(|own| centred(own.iter().zip(&means).map(|it| it.0 - it.1)));
        weights[..2].fill(mean(apart.map(|it| it * it)).max(LEAST_ERROR.powi(2)).recip());
        // The sound ranks are each a part of their mean, and another is not.
        let unit = (all.len() - 1) as f64 / (all.len() + 1) as f64;
        Some(move |series: Vec<f64>| {
            let each = series[..2].iter().copied().chain(surprises(&series, factors).skip(2));
            unit * each.zip(&weights).map(|(own, weight)| own * own * weight).sum::<f64>()
        })
    }

    fn heaviest(&self, ranks: &[usize]) -> Vec<f64> {
        self.by_step(ranks, |loads| loads.fold(f64::MIN, f64::max))
    }

    /// The two measures count by their precision.
    fn risen(&self, forecast: &Forecast, steps: &Range<usize>) -> Option<Risen> {
        let (rises, error) = forecast.rises(steps);
        let unforeseen = Changes::new(rises.collect(), error);
        let length = steps.len().min(self.steps() - steps.len());
        let both = |own: &Vec<f64>| {
            [&own[steps.clone()], &beside(own, steps).collect_vec()].map(|it| peak(it, length))
        };
        let peaks = self.0.iter().map(both).collect_vec();
        let error = mean(peaks.iter().map(|[within, other]| (within[1] + other[1]).sqrt()));
        let of_peaks = Changes::new(peaks.iter().map(|it| it[0][0] - it[1][0]).collect(), error);
        let share = 1. / (1. + (unforeseen.error / of_peaks.error).powi(2));
        let each = unforeseen.each.iter().zip(&of_peaks.each);
        let changes = Changes::new(
            each.map(|(one, other)| share * one + (1. - share) * other).collect(),
            libm::hypot(share * unforeseen.error, (1. - share) * of_peaks.error),
        );
        let peaks = (share < 0.5).then(|| peaks.iter().map(|it| it[1][0]).collect());
        Some(Risen { ranks: changes.risen()?, changes, peaks })
    }

    /// The likeliest stretch for those ranks together, which scatter less than each.
    fn dated(
        &self,
        forecast: &Forecast,
        risen: &Risen,
        steps: Range<usize>,
    ) -> Option<Range<usize>> {
        let (count, rise) = (self.steps(), risen.changes.mean_of(&risen.ranks));
        let [own, others] = [&risen.ranks, &self.others(&risen.ranks)]
            .map(|ranks| self.by_step(ranks, |it| mean(it)));
        let series = own.iter().zip(others).map(|(own, others)| own - others).collect_vec();
        let sound = (0..count).map(|at| series[at] - rise * f64::from(steps.contains(&at)));
        let sound = [centred(sound)];
        let factors = fit(&sound, &forecast.weights);
        let squares = surprises(&sound[0], factors).zip(&forecast.weights).skip(2);
        let variance = mean(squares.map(|(surprise, weight)| weight * surprise * surprise));
        let weights = forecast.weights.iter().map(|weight| weight / variance.max(LEAST_ERROR));
        let together = Forecast::new(&[series], factors, weights.collect());
        let passing = risen.peaks.as_ref().map(|peaks| {
            let passes = |rank: usize, step: usize| self.0[rank][step] > peaks[rank] + rise / 2.;
            let shares = (0..count)
                .map(|step| mean(risen.ranks.iter().map(|&rank| passes(rank, step).into())));
            passing_odds(&shares.collect_vec(), risen.ranks.len(), &steps)
        });
        // Those odds take each cell as a draw of its own, which it is only as far as a load forgets its last steps.
        let fresh = (1. - forecast.factors[0] - forecast.factors[1]).clamp(0., 1.);
        let odds = |steps: &Range<usize>| {
            let (mut rises, error) = together.rises(steps);
            let errors = rises.next().unwrap_or(0.) / error;
            errors * errors.abs() / 2.
                + passing.as_ref().map_or(0., |sums| fresh * (sums[steps.end] - sums[steps.start]))
                + END_ODDS * f64::from(steps.start == 0 || steps.end == count)
        };
        best_stretch(count, [steps], odds)
    }

    fn turn_near(&self, forecast: &Forecast, steps: Range<usize>, all: &[f64]) -> Option<Turn> {
        let steps = self.dated(forecast, &self.risen(forecast, &steps)?, steps)?;
        let Risen { mut ranks, changes, .. } = self.risen(forecast, &steps)?;
        // One that passes all that the load reaches at other times needs less proof.
        let (rise, most) = (changes.mean_of(&ranks), beside(all, &steps).fold(f64::MIN, f64::max));
        let passes = |&rank: &usize| {
            let over = self.0[rank][steps.clone()].iter().filter(|&&it| it > most + rise / 4.);
            over.count() >= 2 && (rise - changes.each[rank]).abs() <= ERRORS * changes.error
        };
        ranks = ranks.into_iter().merge((0..self.0.len()).filter(passes)).dedup().collect();
        // Ranks that stay within the load may only have been given more of it.
        let meanwhile = self.heaviest(&self.others(&ranks)).drain(steps.clone()).collect_vec();
        let ceiling = quantile(beside(all, &steps), 0.75)
            .max(quantile(meanwhile.into_iter(), 0.75))
            + LEAST_RISE;
        let passed =
            self.heaviest(&ranks)[steps.clone()].iter().filter(|&&it| it > ceiling).count();
        if passed < FEWEST.max(steps.len() / USUAL_PARTS) {
            return None;
        }
        let rise = changes.mean_of(&ranks);
        let error = changes.error * (1. / ranks.len() as f64 + 1. / self.0.len() as f64).sqrt();
        // One that never passes the median rank delays nobody.
        let medians = self.by_step(&self.others(&[]), |it| quantile(it, 0.5));
        ranks.retain(|&rank| steps.clone().any(|step| self.0[rank][step] > medians[step]));
        let levels = self.0.iter().map(|own| mean(beside(own, &steps))).collect();
        let levels = Changes::new(levels, forecast.rises(&steps).1);
        let is_heavy = |&rank: &usize| levels.each[rank] >= levels.bar();
        let heavy = ranks.iter().copied().filter(is_heavy).collect_vec();
        // If all are heavy, and as slow in most other steps, they only have a few sound steps among those.
        let of_middles = |&rank: &usize| {
            let own = self.0[rank].iter().zip(&medians).map(|it| it.0 - it.1).collect_vec();
            quantile(own[steps.clone()].iter().copied(), 0.5) - quantile(beside(&own, &steps), 0.5)
        };
        let has_turned = heavy != ranks || mean(heavy.iter().map(of_middles)) >= rise / 2.;
        has_turned.then(|| Turn { ranks, parts: vec![(steps, rise)], error, heavy })
    }

    /// The clearest turns. What a later one adds to an earlier one's ranks is only the error of that.
    pub fn turns(mut self) -> Vec<Turn> {
        let mut all = Vec::<Turn>::new();
        for mut turn in std::iter::from_fn(|| self.take_turn()).take(FEWEST) {
            let shared =
                |known: &Turn| known.steps().filter(|step| turn.steps().contains(step)).count();
            let Some(known) = all.iter_mut().find(|known| 2 * shared(known) >= known.steps().len())
            else {
                all.push(turn);
                continue;
            };
            turn.ranks.retain(|rank| !known.ranks.contains(rank));
            if (known.rise() - turn.rise()).abs() <= ERRORS * libm::hypot(known.error, turn.error) {
                known.ranks = known.ranks.iter().copied().merge(turn.ranks).collect();
                known.heavy = known.heavy.iter().copied().merge(turn.heavy).dedup().collect();
            } else if !turn.ranks.is_empty() {
                all.push(turn);
            }
        }
        all
    }

    /// The clearest turn, which is then taken out of the loads.
    fn take_turn(&mut self) -> Option<Turn> {
        let (count, forecast) = (self.steps(), Forecast::of_ranks(&self.0));
        let heaviest = self.heaviest(&self.others(&[]));
        let (highest, _) = highest_in_the_mean(&heaviest)?;
        let surprise = |steps: &Range<usize>| {
            let (rises, error) = forecast.rises(steps);
            rises.map(|rise| ((rise.max(0.) / error).powi(2) - 4.).max(0.)).sum::<f64>()
        };
        let unforeseen = best_stretch(count, [0..count, highest.clone()], surprise)?;
        // Peaks show nothing while any slow step lies outside the stretch.
        let margin = count / USUAL_PARTS;
        let wider = highest.start.saturating_sub(margin)..count.min(highest.end + margin);
        let wider = Some(wider).filter(|steps| steps.len() + margin.max(SHORTEST) <= count);
        let mut tried = [unforeseen, highest].into_iter().chain(wider);
        let turn = tried.find_map(|steps| self.turn_near(&forecast, steps, &heaviest))?;
        let rise = turn.rise();
        for &rank in &turn.ranks {
            self.0[rank][turn.steps()].iter_mut().for_each(|load| *load -= rise);
        }
        Some(turn)
    }
}

/// Takes the share of some ranks that pass their peaks in each step. Gives the sums, up to each step, of the
/// logarithms of the odds that it is like the steps of a stretch.
fn passing_odds(shares: &[f64], ranks: usize, steps: &Range<usize>) -> Vec<f64> {
    let rate = |shares: Vec<f64>| {
        let cells = (ranks * shares.len()) as f64;
        (mean(shares.into_iter()) * cells + 0.5) / (cells + 1.)
    };
    let other = rate(beside(shares, steps).collect());
    let within = rate(shares[steps.clone()].to_vec()).max(other);
    let [passing, staying] = [within / other, (1. - within) / (1. - other)].map(libm::log);
    sums(shares.iter().map(|share| ranks as f64 * (share * passing + (1. - share) * staying)))
}

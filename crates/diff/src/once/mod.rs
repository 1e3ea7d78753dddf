//! Gives what both runs do equally often the same weight in their mean steps: that of the longer run.
//!
//! A slow first step or a last restart file would otherwise weigh more in the shorter run.

mod growth;
mod peaks;

use std::collections::BTreeMap;

use itertools::Itertools;
use ripplecast_trace::Nanos;
use ripplecast_trace::words::time;

pub(crate) use self::growth::Growth;
use self::growth::{FIXED, Readings, TAKEN};
use self::peaks::{
    Peak, Position, Rhythm, are_alike, by_run, end_alike, is_at_an_end, is_same_step, long_steps,
    numberings, peaks, position, single, twins,
};
use crate::stats::median;
use crate::summary::{RankTime, Series, StepTime, TraceSummary};
use crate::thresholds::LISTED_PART_SHARE;
use crate::{NEW, OLD, SIDES};

/// So many equal delays would have the same sum and variance.
fn delay_count(time: &RankTime) -> f64 {
    (time.delay_ns as f64 / time.delay_error_ns as f64).powi(2)
}

/// Takes a share of some peaks out of each rank's sums. Gives the most that a rank loses, as a share of a peak.
fn take_out(series: &mut Series, peaks: &[Peak], share: f64) -> f64 {
    let all_ns = series.steps.iter().map(|it| it.ns).sum::<i64>() as f64;
    let all_pieces = series.steps.iter().map(|it| it.pieces).sum::<u64>();
    let kept = 1. - share * peaks.iter().map(|it| it.ns).sum::<i64>() as f64 / all_ns;
    series.once.steady = 1. - kept * (1. - series.once.steady);
    series.once.pieces =
        share * peaks.iter().map(|it| it.pieces).sum::<u64>() as f64 / all_pieces.max(1) as f64;
    let most_ns = series.ranks.iter().map(|time| time.steady_ns).max().unwrap_or(0);
    for time in &mut series.ranks {
        time.steady_ns = part(time.steady_ns, kept);
    }
    share * most_ns as f64 / all_ns
}

fn part(ns: i64, share: f64) -> i64 {
    (ns as f64 * share) as i64
}

/// The steps that hold a rank's delays in a series: that of its only one, or else the run's `long` ones.
fn steps_of_delays(largest: Position, time: &RankTime, long: &[Peak]) -> Option<Vec<Position>> {
    let fit = |steps: usize| delay_count(time) < steps as f64 + 0.2;
    if fit(1) {
        return Some(vec![largest]);
    }
    let steps = long.iter().map(|peak| peak.position).collect_vec();
    (fit(steps.len()) && steps.contains(&largest)).then_some(steps)
}

/// By the steps that it may lie in.
type Taken = BTreeMap<Vec<Position>, Readings<i64>>;

fn note(taken: &mut Taken, steps: Vec<Position>, ns: Readings<i64>, join: fn(i64, i64) -> i64) {
    let all_ns = taken.entry(steps).or_default();
    *all_ns = std::array::from_fn(|it| join(all_ns[it], ns[it]));
}

/// Shortens the steps by what was taken out of them. Series may have run side by side, so no step loses
/// more than the `share` of what it has over the median step. Gives what each reading takes out.
fn shorten(run: &mut TraceSummary, taken_ns: &Taken, share: f64) -> Readings<i64> {
    let mut out_ns = Readings::default();
    let all = run.steps_ns.len();
    let usual_ns = median(run.steps_ns.iter().map(|&ns| ns as f64)) as i64;
    let mut rooms_ns =
        run.steps_ns.iter().map(|ns| part(ns - usual_ns, share).max(0)).collect_vec();
    for (positions, each_ns) in taken_ns.iter().sorted_by_key(|it| it.0.len()) {
        let mut left_ns = each_ns[FIXED];
        let steps = positions.iter().flat_map(|&(at, count)| {
            // Another model's step may hold up the one that follows it.
            let end = ((at + 1) * all).div_ceil(count) + usize::from(count != all);
            at * all / count..end.min(all)
        });
        for at in steps {
            let ns = left_ns.min(rooms_ns[at]);
            let parts_ns = each_ns.map(|it| part(ns, it as f64 / each_ns[FIXED].max(1) as f64));
            (rooms_ns[at], left_ns) = (rooms_ns[at] - ns, left_ns - ns);
            run.steps_ns[at] -= parts_ns[TAKEN];
            out_ns.iter_mut().zip(parts_ns).for_each(|(sum_ns, ns)| *sum_ns += ns);
        }
    }
    run.set_aside_ns += out_ns[TAKEN];
    out_ns
}

/// Takes so much out of the delays of a series' rank, of which all ranks had `all_ns`.
fn take_delay(series: &mut Series, at: usize, out_ns: i64, all_ns: i64) {
    let Series { ranks, once, .. } = series;
    let RankTime { delay_ns, delay_error_ns, stretch_ns, steady_ns, .. } = &mut ranks[at];
    let share = out_ns as f64 / *delay_ns as f64;
    once.steady = once.steady.max(*delay_ns as f64 / (*delay_ns + *steady_ns) as f64);
    once.delays += out_ns as f64 / all_ns as f64;
    for ns in [delay_ns, delay_error_ns, stretch_ns] {
        *ns -= part(*ns, share);
    }
}

fn delays_ns(series: &Series) -> i64 {
    series.ranks.iter().map(|it| it.delay_ns).sum()
}

/// The series that both runs have.
fn paired(runs: &mut [TraceSummary; 2]) -> impl Iterator<Item = [&mut Series; 2]> {
    let [old, new] = runs.each_mut().map(|run| run.series.iter_mut());
    let both = old.merge_join_by(new, |a, b| (&a.region, a.kind).cmp(&(&b.region, b.kind)));
    both.filter_map(|it| it.both()).map(<[_; 2]>::from)
}

/// The places of the ranks that a series has in both runs.
fn common_ranks(both: &[&mut Series; 2]) -> Vec<[usize; 2]> {
    let place = |(at, own): (usize, &RankTime)| {
        Some([at, both[NEW].ranks.binary_search_by_key(&own.rank, |it| it.rank).ok()?])
    };
    both[OLD].ranks.iter().enumerate().filter_map(place).collect()
}

struct Spreader {
    least_ns: i64,
    /// How much of what is fixed each run gives up.
    shares: [f64; 2],
    numberings: [Vec<Vec<u32>>; 2],
    /// The long steps that both runs have.
    long: [Vec<Peak>; 2],
    taken_ns: [Taken; 2],
    growth: Growth,
}

impl Spreader {
    fn shorter(&self) -> usize {
        usize::from(self.shares[NEW] > 0.)
    }

    /// What has been found to come once in a step of the shorter run.
    fn found_ns(&self, step: Position) -> i64 {
        let found = self.taken_ns[self.shorter()].iter().filter(|it| it.0.contains(&step));
        part(found.map(|it| it.1[FIXED]).sum(), 1. / self.shares[self.shorter()])
    }

    /// How much of something that comes once is to be taken out of each run.
    fn out_ns(
        &mut self,
        region: &str,
        ns: [i64; 2],
        positions: [Position; 2],
    ) -> [Readings<i64>; 2] {
        let fixed = self.growth.fixed_shares(region, ns, positions, self.least_ns);
        SIDES.map(|side| fixed[side].map(|it| part(ns[side], self.shares[side] * it)))
    }

    /// The ranks all of whose delays in a series come in the same steps of both runs.
    fn spread_delays(&mut self, both: &mut [&mut Series; 2]) {
        let mut taken_ns = [Taken::new(), Taken::new()];
        let all_ns = SIDES.map(|it| delays_ns(both[it]));
        for places in common_ranks(both) {
            let times = SIDES.map(|it| both[it].ranks[places[it]]);
            let steps = SIDES.map(|it| {
                let largest =
                    position(&self.numberings[it], &both[it].steps, times[it].delay_step?)?;
                steps_of_delays(largest, &times[it], &self.long[it])
            });
            let lengths_ns = times.map(|time| time.delay_ns);
            if let [Some(old), Some(new)] = steps
                && old.len() == new.len()
                && is_same_step([old[0], new[0]])
                && lengths_ns[OLD] > self.least_ns
                && (are_alike(lengths_ns)
                    || old.len() == 1
                        && end_alike([old[0], new[0]])
                        && lengths_ns[NEW] > self.least_ns)
                && (delay_count(&times[OLD]) - delay_count(&times[NEW])).abs() < 0.5
                && !self.has_more_delays(times, [&old, &new])
            {
                let out_ns = self.out_ns(&both[NEW].region, lengths_ns, [old[0], new[0]]);
                for (side, steps) in [(OLD, old), (NEW, new)] {
                    note(&mut taken_ns[side], steps, out_ns[side], i64::max);
                    take_delay(both[side], places[side], out_ns[side][TAKEN], all_ns[side]);
                }
            }
        }
        for (sums, own) in self.taken_ns.iter_mut().zip(taken_ns) {
            own.into_iter().for_each(|(steps, ns)| note(sums, steps, ns, i64::saturating_add));
        }
    }

    /// Whether a rank's delays come to more than the long steps that would hold them, and a longer run has
    /// more of them. Smaller ones then recur beside the largest.
    fn has_more_delays(&self, times: [RankTime; 2], steps: [&[Position]; 2]) -> bool {
        let longer = 1 - self.shorter();
        let long = self.long[longer].iter().filter(|it| steps[longer].contains(&it.position));
        let room_ns = long.map(|it| it.ns).sum::<i64>();
        room_ns > 0
            && times[longer].delay_ns > room_ns + room_ns / 8
            && delay_count(&times[longer]) > delay_count(&times[1 - longer]) + 0.05
    }

    /// The steps in which a series' median rank takes long.
    fn spread_peaks(&mut self, both: &mut [&mut Series; 2]) {
        let all = SIDES.map(|it| peaks(&self.numberings[it], &both[it].steps, self.least_ns));
        let single = single(&all);
        let fixed = Vec::from_iter(single.iter().map(|pair| {
            let (ns, positions) = (pair.map(|it| it.ns), pair.map(|it| it.position));
            self.growth.fixed_shares(&both[NEW].region, ns, positions, self.least_ns)
        }));
        for side in SIDES.into_iter().filter(|_| !single.is_empty()) {
            let own = single.iter().zip(&fixed).map(|(pair, fixed)| (pair[side], fixed[side]));
            let peaks = own.clone().map(|(it, fixed)| Peak { ns: part(it.ns, fixed[TAKEN]), ..it });
            let share = take_out(both[side], &peaks.collect_vec(), self.shares[side]);
            for (peak, fixed) in own {
                let ns = fixed.map(|it| part(peak.ns, share * it));
                note(&mut self.taken_ns[side], vec![peak.position], ns, i64::saturating_add);
            }
        }
    }

    /// Gives the shorter run as many beats of each common rhythm for each step as the longer one has, wherever
    /// between two beats it ended. Gives the time that this adds, if there are any.
    fn even_out_rhythms(
        &self,
        runs: &mut [TraceSummary; 2],
        mut long: [Vec<Peak>; 2],
    ) -> Option<i64> {
        let (shorter, longer, least_ns) = (self.shorter(), 1 - self.shorter(), self.least_ns);
        let mut of_series = Vec::from_iter(paired(runs).map(|both| {
            [shorter, longer].map(|it| peaks(&self.numberings[it], &both[it].steps, least_ns))
        }));
        // The steps show all rhythms at once, and a series mostly one.
        let sources =
            of_series.iter().cloned().chain([[shorter, longer].map(|it| long[it].clone())]);
        let rhythms =
            sources.flat_map(|it| Rhythm::all(it, least_ns)).sorted().dedup().collect_vec();
        let mut added_ns = None;
        for (at, &rhythm) in rhythms.iter().enumerate() {
            let take_off = |peaks: &mut _| rhythm.take_off(peaks, &rhythms[at + 1..], least_ns);
            let beats = of_series.iter_mut().map(|[_, peaks]| take_off(peaks)).collect_vec();
            let opening = long[shorter].first().filter(|it| it.position.0 == 0 && rhythm.has(0));
            let opening_ns = opening.map_or(0, |it| it.ns - self.found_ns(it.position));
            let [Some(old), Some(new)] = long.each_mut().map(take_off) else { continue };
            let usual = [old.0, new.0];
            let opens = 2 * opening_ns > usual[shorter].ns;
            let counts = [old.1, new.1].map(|count| (count + usize::from(opens)) as f64);
            let missing = (1. - self.shares[shorter]) * counts[longer] - counts[shorter];
            let more_ns = part(usual[shorter].ns, missing);
            if counts[OLD] == counts[NEW] || more_ns.abs() <= least_ns {
                continue;
            }
            for (both, beat) in paired(runs).zip(beats) {
                let Some((beat, _)) = beat else { continue };
                let ns = more_ns as f64 / usual[longer].ns as f64 * beat.ns as f64;
                self.add_beats(both, ns, missing * beat.pieces as f64);
            }
            runs[shorter].steps_ns[usual[shorter].position.0] += more_ns;
            runs[shorter].set_aside_ns -= more_ns;
            *added_ns.get_or_insert(0) += more_ns;
        }
        added_ns
    }

    /// Gives the shorter run's median rank so much more of a series, and each other rank its like.
    fn add_beats(&self, both: [&mut Series; 2], ns: f64, pieces: f64) {
        let (shorter, longer) = (self.shorter(), 1 - self.shorter());
        let sum = |of: fn(&StepTime) -> f64| both[longer].steps.iter().map(of).sum::<f64>().max(1.);
        let (share, pieces) = (ns / sum(|it| it.ns as f64), pieces / sum(|it| it.pieces as f64));
        let mut counts = [0.; 2];
        for places in common_ranks(&both) {
            let other = both[longer].ranks[places[longer]];
            let own = &mut both[shorter].ranks[places[shorter]];
            own.steady_ns = (own.steady_ns + part(other.steady_ns, share)).max(0);
            counts = [counts[0] + pieces * other.pieces as f64, counts[1] + own.pieces as f64];
        }
        both[shorter].once.pieces -= counts[0] / counts[1].max(1.);
    }

    /// What only a few ranks do, such as output, is all delay in a run that is too short to show its rhythm.
    /// The other run shows that it is their work, and how many of its pieces come once.
    fn take_for_work(&self, both: &mut [&mut Series; 2]) {
        let (shorter, share) = (self.shorter(), self.shares[self.shorter()]);
        for places in common_ranks(both) {
            let other = both[1 - shorter].ranks[places[1 - shorter]];
            let Series { ranks, once, .. } = &mut *both[shorter];
            let own = &mut ranks[places[shorter]];
            if own.steady_ns == 0 && other.steady_ns > 0 && other.pieces > own.pieces {
                let RankTime { rank, pieces, delay_ns: steady_ns, outside, .. } = *own;
                *own = RankTime { rank, pieces, steady_ns, outside, ..RankTime::default() };
                if once.delays > 0. {
                    once.steady = once.delays;
                    // So many more pieces than their lengths account for are in both runs.
                    let single = (pieces as f64 - (1. - share) * other.pieces as f64) / share;
                    once.pieces =
                        share * (single - 0.01).ceil().clamp(0., pieces as f64) / pieces as f64;
                }
            }
        }
    }

    /// A long first or last step that no series was found to hold. It lies among delays that recur, of which
    /// a summary has only sums: in those whose rest then weighs most alike in the two runs' steps.
    fn spread_among_delays(&mut self, runs: &mut [TraceSummary; 2], pair: [Peak; 2]) {
        let (ns, positions) = (pair.map(|it| it.ns), pair.map(|it| it.position));
        let shorter = self.shorter();
        if !is_at_an_end(positions[OLD]) || 2 * self.found_ns(positions[shorter]) >= ns[shorter] {
            return;
        }
        let holders = paired(runs).filter_map(|both| {
            let mut ranks = common_ranks(&both);
            let rests_ns = |places: &[usize; 2]| {
                SIDES.map(|side| {
                    let RankTime { delay_ns, steady_ns, .. } = both[side].ranks[places[side]];
                    let is_work = both[shorter].ranks[places[shorter]].steady_ns == 0;
                    delay_ns + if is_work { steady_ns } else { 0 } - ns[side]
                })
            };
            ranks.retain(|places| rests_ns(places).iter().all(|&ns| ns > self.least_ns));
            let [old_ns, new_ns] = rests_ns(ranks.first()?);
            let gap_ns =
                (old_ns / positions[OLD].1 as i64 - new_ns / positions[NEW].1 as i64).abs();
            Some((gap_ns, both, ranks))
        });
        let Some((_, both, ranks)) = holders.min_by_key(|it| it.0) else { return };
        let out_ns = self.out_ns(&both[NEW].region, ns, positions);
        for (side, series) in both.into_iter().enumerate() {
            let all_ns = part(delays_ns(series), 1. / (1. - series.once.delays));
            ranks
                .iter()
                .for_each(|places| take_delay(series, places[side], out_ns[side][TAKEN], all_ns));
            note(
                &mut self.taken_ns[side],
                vec![positions[side]],
                out_ns[side],
                i64::saturating_add,
            );
        }
    }
}

pub fn set_aside(runs: &mut [TraceSummary; 2]) {
    if runs[OLD].steps_ns.len() == runs[NEW].steps_ns.len() {
        return;
    }
    let shorter_ns = runs.iter().map(|run| run.steps_ns.iter().sum::<i64>()).min().unwrap_or(0);
    let least_ns = (LISTED_PART_SHARE * shorter_ns as f64) as i64;
    let most_steps = runs[OLD].step_count().max(runs[NEW].step_count());
    let long = runs.each_ref().map(|run| long_steps(run, least_ns));
    let mut spreader = Spreader {
        least_ns,
        shares: runs.each_ref().map(|run| 1. - run.step_count() / most_steps),
        numberings: runs.each_ref().map(numberings),
        long: by_run(twins(&long)),
        taken_ns: Default::default(),
        growth: Growth::default(),
    };
    for mut both in paired(runs) {
        spreader.spread_delays(&mut both);
        spreader.spread_peaks(&mut both);
    }
    single(&long).into_iter().for_each(|pair| spreader.spread_among_delays(runs, pair));
    paired(runs).for_each(|mut both| spreader.take_for_work(&mut both));
    let each_ns =
        SIDES.map(|it| shorten(&mut runs[it], &spreader.taken_ns[it], spreader.shares[it]));
    let out_ns = each_ns[OLD][TAKEN] + each_ns[NEW][TAKEN];
    if let Some(ns) = spreader.even_out_rhythms(runs, long) {
        runs[NEW].notes.push(format!(
            "Both runs have long steps at the same period, and end at other points of it. The run with \
             fewer steps is given as many for each step, which is {} {}.",
            time(Nanos(ns.abs())),
            if ns > 0 { "more" } else { "less" }
        ));
    }
    let mut growth = spreader.growth;
    growth.more_ns = [FIXED, FIXED + 1].map(|reading| each_ns.map(|ns| ns[TAKEN] - ns[reading]));
    runs[NEW].notes.extend(growth.notes());
    runs[NEW].growth = growth;
    if out_ns > 0 {
        runs[NEW].notes.push(format!(
            "What both runs do equally often, such as a long first or last step, is spread over as many \
             steps in both. So the mean step of the run with fewer steps leaves out {} of that run.",
            time(Nanos(out_ns))
        ));
    }
}

//! Finds the long steps that two runs have in common, and that neither has more of.

use itertools::Itertools;

use crate::stats::median;
use crate::summary::{StepTime, TraceSummary};
use crate::thresholds::RANK_ERRORS;
use crate::{NEW, OLD, SIDES};

/// Two lengths are alike if neither is so many times the other.
const ALIKE: i64 = 2;
/// What lasts for more than one step in so many is no single event.
const STEP_PARTS: usize = 4;
/// What ends a run may lie in any of so many last steps.
const LAST_STEPS: usize = 3;
/// So many evenly spaced peaks are a rhythm. Two like ones are, if the run's start makes the third.
const FEWEST_BEATS: usize = 3;

/// The numbers of the steps of each group that has some region in all its steps, with the main one first.
pub fn numberings(run: &TraceSummary) -> Vec<Vec<u32>> {
    let counts = [&run.steps_ns].into_iter().chain(&run.groups.steps_ns).map(Vec::len).unique();
    let dense = counts.filter_map(|count| run.series.iter().find(|it| it.steps.len() == count));
    dense.map(|series| series.steps.iter().map(|it| it.step).collect()).collect()
}

/// The place of a step among its group's, and how many those are.
pub type Position = (usize, usize);

pub fn position(numberings: &[Vec<u32>], steps: &[StepTime], step: u32) -> Option<Position> {
    let own = numberings.iter().find(|it| it.len() == steps.len()).or(numberings.first())?;
    Some((own.binary_search(&step).ok()?, own.len()))
}

/// Whether they are the same one of their runs' last steps.
pub fn end_alike(positions: [Position; 2]) -> bool {
    let [old, new] = positions.map(|(at, count)| count - at);
    old == new && old <= LAST_STEPS
}

pub fn is_same_step([old, new]: [Position; 2]) -> bool {
    old.0 == new.0 || end_alike([old, new])
}

pub fn is_at_an_end((at, count): Position) -> bool {
    at == 0 || count - at <= LAST_STEPS
}

pub fn are_alike([old_ns, new_ns]: [i64; 2]) -> bool {
    old_ns.max(new_ns) < ALIKE * old_ns.min(new_ns)
}

/// A step in which a series' median rank has far more than usual.
#[derive(Clone, Copy, PartialEq)]
pub struct Peak {
    pub position: Position,
    pub ns: i64,
    pub pieces: u64,
}

pub fn peaks(numberings: &[Vec<u32>], steps: &[StepTime], least_ns: i64) -> Vec<Peak> {
    let is_usual = numberings.iter().any(|it| it.len() == steps.len())
        || numberings.first().is_some_and(|all| 2 * steps.len() > all.len());
    let usual = steps.iter().filter(|_| is_usual);
    let usual_ns = median(usual.clone().map(|it| it.ns as f64));
    let scatter_ns = median(usual.clone().map(|it| (it.ns as f64 - usual_ns).abs()));
    let usual_pieces = median(usual.map(|it| it.pieces as f64)) as u64;
    let least_ns = least_ns.max((2. * RANK_ERRORS * scatter_ns) as i64);
    let all = steps.iter().filter_map(|step| {
        let ns = Some(step.ns - usual_ns as i64).filter(|&ns| ns > least_ns)?;
        let position = position(numberings, steps, step.step)?;
        Some(Peak { position, ns, pieces: step.pieces.saturating_sub(usual_pieces) })
    });
    all.collect()
}

/// The peaks that both runs have in the same step.
pub fn twins(all: &[Vec<Peak>; 2]) -> Vec<[Peak; 2]> {
    let twin = |own: &Peak| {
        let mut ending = all[NEW].iter().rev().take(LAST_STEPS);
        let ending = ending.find(|it| end_alike([own.position, it.position]));
        let (at, count) = own.position;
        let same =
            all[NEW].binary_search_by_key(&at, |it| it.position.0).ok().map(|at| &all[NEW][at]);
        let same = same.filter(|it| at == 0 || are_alike([own.ns, it.ns]));
        let twin = if at + 1 == count { ending.or(same) } else { same.or(ending) };
        Some([*own, *twin?])
    };
    let pairs =
        all[OLD].iter().rev().filter_map(twin).unique_by(|pair| pair[NEW].position).collect_vec();
    let steps = pairs.iter().flatten().map(|it| it.position.1).min().unwrap_or(0);
    if pairs.len() > (steps / STEP_PARTS).max(1) { Vec::new() } else { pairs }
}

/// Evenly spaced steps, such as those with output.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rhythm {
    period: usize,
    offset: usize,
}

impl Rhythm {
    pub fn of(peaks: &[Peak]) -> Option<Self> {
        fn commonest(all: impl Iterator<Item = usize>) -> Option<usize> {
            Some(all.counts().into_iter().max_by_key(|&(it, count)| (count, it))?.0)
        }
        let places = peaks.iter().map(|it| it.position.0);
        let period = commonest(places.clone().tuple_windows().map(|(at, next)| next - at))?;
        let rhythm = Self { period, offset: commonest(places.map(|at| at % period))? };
        (period > 1 && rhythm.beats(peaks)?.len() >= FEWEST_BEATS).then_some(rhythm)
    }

    /// That of two like peaks whose steps, counted from 0 or from 1, are once and twice a period.
    fn of_two(peaks: &[Peak]) -> Option<Self> {
        let mut later = peaks.iter().filter(|it| it.position.0 > 0);
        let (first, second) = later.next_tuple()?;
        // A last write may follow them.
        later.all(|it| is_at_an_end(it.position)).then_some(())?;
        let (at, period) = (first.position.0, second.position.0 - first.position.0);
        let is_even = period > 1 && [at, at + 1].contains(&period);
        (is_even && are_alike([first.ns, second.ns]))
            .then_some(Self { period, offset: at % period })
    }

    /// Those that the peaks of a shorter and a longer run have in common, one on top of the other.
    pub fn all([mut shorter, mut longer]: [Vec<Peak>; 2], least_ns: i64) -> Vec<Self> {
        let mut all = Vec::new();
        while let Some(rhythm) = Self::of(&longer).or_else(|| Self::of_two(&longer))
            && !all.contains(&rhythm)
            && Self::of(&shorter).is_none_or(|own| own == rhythm)
            && [&mut shorter, &mut longer]
                .into_iter()
                .all(|peaks| rhythm.take_off(peaks, &[], least_ns).is_some())
        {
            all.push(rhythm);
        }
        all
    }

    /// Takes its usual beat off the peaks, and gives that with the number of beats after the first step.
    /// Those on which some `others` fall too are longer than usual.
    pub fn take_off(
        self,
        peaks: &mut Vec<Peak>,
        others: &[Self],
        least_ns: i64,
    ) -> Option<(Peak, usize)> {
        let beats = self.beats(peaks)?;
        let is_alone = |beat: &&Peak| !others.iter().any(|it| it.has(beat.position.0));
        let alone = beats.iter().filter(is_alone).copied().collect_vec();
        let telling = if alone.is_empty() { &beats } else { &alone };
        let usual = Self::usual(telling);
        let mut errors_ns = telling.iter().map(|it| (it.ns - usual.ns).abs()).sorted();
        let scatter_ns = errors_ns.nth((telling.len() - 1) / 2)? as f64;
        let least_ns = least_ns.max((2. * RANK_ERRORS * scatter_ns) as i64);
        peaks.retain_mut(|peak| {
            !self.has(peak.position.0) || {
                peak.pieces = peak.pieces.saturating_sub(usual.pieces);
                peak.ns -= usual.ns;
                peak.ns > least_ns
            }
        });
        Some((usual, beats.len()))
    }

    pub fn has(self, at: usize) -> bool {
        at % self.period == self.offset
    }

    /// Its peaks after the first step, if there are some and none is missing.
    pub fn beats(self, peaks: &[Peak]) -> Option<Vec<Peak>> {
        let beats = peaks.iter().filter(|it| it.position.0 > 0 && self.has(it.position.0));
        let beats = beats.copied().collect_vec();
        let due = (1..beats.first()?.position.1).filter(|&at| self.has(at)).count();
        (beats.len() == due).then_some(beats)
    }

    pub fn usual(beats: &[Peak]) -> Peak {
        *beats.iter().sorted_by_key(|it| it.ns).collect_vec()[(beats.len() - 1) / 2]
    }

    /// The other peaks, and what clearly lies on top of one of its own.
    fn beyond(self, peaks: &[Peak], beats: &[Peak]) -> Vec<Peak> {
        let usual = Self::usual(beats);
        let scatter_ns = median(
            beats
                .iter()
                .filter(|it| !is_at_an_end(it.position))
                .map(|it| (it.ns - usual.ns).abs() as f64),
        );
        let rest = |peak: &Peak| {
            let ns = peak.ns - usual.ns;
            let least_ns = if is_at_an_end(peak.position) { usual.ns / 4 } else { usual.ns };
            (ns > least_ns.max((2. * RANK_ERRORS * scatter_ns) as i64)).then(|| Peak {
                ns,
                pieces: peak.pieces.saturating_sub(usual.pieces),
                ..*peak
            })
        };
        let is_beat =
            |it: &Peak| self.has(it.position.0) && (it.position.0 > 0 || ALIKE * it.ns > usual.ns);
        peaks.iter().filter_map(|it| if is_beat(it) { rest(it) } else { Some(*it) }).collect()
    }
}

/// The peaks without a rhythm of which one run has more beats. A first read or a last write may look like one of those.
fn beyond_rhythm(all: &[Vec<Peak>; 2]) -> Option<[Vec<Peak>; 2]> {
    let [old, new] = all.each_ref().map(|peaks| Rhythm::of(peaks));
    let rhythms = [old.or(new)?, new.or(old)?];
    let beats = [rhythms[OLD].beats(&all[OLD])?, rhythms[NEW].beats(&all[NEW])?];
    (beats[OLD].len() != beats[NEW].len())
        .then(|| SIDES.map(|side| rhythms[side].beyond(&all[side], &beats[side])))
}

/// The twins that neither run has more of.
pub fn single(all: &[Vec<Peak>; 2]) -> Vec<[Peak; 2]> {
    if let Some(rest) = beyond_rhythm(all) {
        return single(&rest);
    }
    let pairs = twins(all);
    let recurs = |pair: &[Peak; 2]| {
        SIDES.into_iter().any(|side| {
            let mut alike = all[side].iter().filter(|it| are_alike([it.ns, pair[side].ns]));
            alike.any(|it| pairs.iter().all(|pair| pair[side] != *it))
        })
    };
    pairs.iter().copied().filter(|pair| !recurs(pair)).collect()
}

pub fn by_run(pairs: impl IntoIterator<Item = [Peak; 2]>) -> [Vec<Peak>; 2] {
    pairs.into_iter().map(<(_, _)>::from).unzip().into()
}

/// The steps that are far longer than usual.
pub fn long_steps(run: &TraceSummary, least_ns: i64) -> Vec<Peak> {
    let steps = (0..).zip(&run.steps_ns).map(|(step, &ns)| StepTime {
        step,
        ns,
        pieces: 1,
        longest_ns: ns,
    });
    peaks(&[(0..run.steps_ns.len() as u32).collect()], &steps.collect_vec(), least_ns)
}

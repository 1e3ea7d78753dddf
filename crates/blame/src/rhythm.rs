//! What is usual for a series with one value a step, such as the steps' lengths.
//!
//! A step is long if it stands out from the steps around it or from the whole run's usual level.
//! Being frequent or regular never makes it usual: long steps that are alike only form a [`Kind`],
//! so that one of them can be explained for all.

use crate::episode::episodes;
use crate::level;
use crate::norm::Norm;

/// Steps share a median in blocks of this many, taken over the block and both its neighbours.
const BLOCK: usize = 64;
/// Fewer steps than this say little about what is usual.
pub const FEW_STEPS: usize = 12;
/// A kind has at least this many steps.
const KIND_STEPS: usize = 3;
/// Losses that are too small to be notable count if this many steps have them, each loses one part
/// in `FAINT_PARTS` of its length, and together they make 1% of the run.
const FAINT_STEPS: usize = 8;
const FAINT_PARTS: i64 = 20;

/// The least lost time worth a word in one step of this usual length.
///
/// That is 1% of a long step. Short steps feel every interrupt, so it is never under 0.8 ms, or the
/// step's own length if that is less.
pub fn notable_ns(usual_step_ns: i64) -> i64 {
    (usual_step_ns / 100).max(usual_step_ns.min(800_000)).max(1)
}

/// Long steps of about the same length.
#[derive(Clone, Debug)]
pub struct Kind {
    pub usual_ns: i64,
    /// Ascending.
    pub steps: Vec<usize>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Mark {
    norm: Norm,
    /// The least loss that counts in this step.
    floor_ns: i64,
    long: bool,
    /// Whether it lies in an episode.
    lasting: bool,
    kind: Option<u32>,
    catching_up: bool,
}

#[derive(Clone, Debug)]
pub struct Rhythm {
    values: Vec<i64>,
    marks: Vec<Mark>,
    /// Shortest first.
    pub kinds: Vec<Kind>,
}

impl Rhythm {
    /// For the lengths of steps, where nothing is known of their waits.
    pub fn of_steps(values: Vec<i64>) -> Self {
        Self::of_lengths(values, None)
    }

    /// For the lengths of steps, and for their longest waits, which must also double to be long.
    pub fn of_steps_and_waits(lengths: Vec<i64>, waits: Vec<i64>) -> (Self, Self) {
        let lengths = Self::of_lengths(lengths, Some(&waits));
        let catching_up: Vec<_> = lengths.marks.iter().map(|mark| mark.catching_up).collect();
        let floor_ns = |step, usual_ns: i64| notable_ns(lengths.usual_ns(step)).max(usual_ns);
        let whole = level::lowest(&waits, &catching_up);
        let mut waits = Self::new(waits, whole, &catching_up, floor_ns);
        waits.sort_into_kinds();
        (lengths, waits)
    }

    fn of_lengths(values: Vec<i64>, waits: Option<&[i64]>) -> Self {
        let catching_up = level::catching_up(&values);
        let lasting = episodes(&values);
        let whole = level::usual(
            &outside(&values, &lasting),
            &outside(&catching_up, &lasting),
            waits.map(|waits| outside(waits, &lasting)).as_deref(),
        );
        let mut rhythm = Self::new(values, whole, &catching_up, |_, usual_ns| notable_ns(usual_ns));
        rhythm.mark_lasting(&lasting, whole);
        rhythm.mark_faint();
        rhythm.sort_into_kinds();
        // A slight loss that is like no other is scatter.
        for step in 0..rhythm.values.len() {
            if rhythm.is_faint(step) && rhythm.kind(step).is_none() {
                let mark = &mut rhythm.marks[step];
                (mark.long, mark.floor_ns) = (false, notable_ns(mark.norm.usual_ns));
            }
        }
        rhythm
    }

    fn new(
        values: Vec<i64>,
        whole: Norm,
        catching_up: &[bool],
        floor_ns: impl Fn(usize, i64) -> i64,
    ) -> Self {
        let around = |block: usize| {
            let span = block.saturating_sub(1) * BLOCK..((block + 2) * BLOCK).min(values.len());
            Norm::of(&values[span]).filter(|_| values.len() > 2 * BLOCK).unwrap_or(whole)
        };
        let blocks: Vec<_> = (0..values.len().div_ceil(BLOCK)).map(around).collect();
        let mark = |(step, &value_ns): (usize, &i64)| {
            let over = |norm: Norm, ns: i64| {
                ns - norm.usual_ns >= norm.scatter_ns.max(floor_ns(step, norm.usual_ns))
            };
            // The steps around follow a drift, but must not make a lasting slowdown the usual thing.
            let near = blocks[step / BLOCK];
            let raised = near.usual_ns - whole.usual_ns > whole.scatter_ns;
            let norm =
                if raised || over(whole, value_ns) && !over(near, value_ns) { whole } else { near };
            let (floor_ns, long) = (floor_ns(step, norm.usual_ns), over(norm, value_ns));
            let catching_up = catching_up[step] && value_ns + floor_ns / 2 < norm.usual_ns;
            Mark { norm, floor_ns, long, lasting: false, kind: None, catching_up }
        };
        Self { marks: values.iter().enumerate().map(mark).collect(), values, kinds: Vec::new() }
    }

    /// The steps of an episode need not be as long as a single one to stand out.
    fn mark_lasting(&mut self, lasting: &[bool], norm: Norm) {
        for step in (0..self.values.len()).filter(|&step| lasting[step]) {
            let excess_ns = self.values[step] - norm.usual_ns;
            let floor_ns = notable_ns(norm.usual_ns);
            if excess_ns
                >= floor_ns.min(norm.usual_ns / FAINT_PARTS).max(norm.scatter_ns / 8).max(1)
            {
                let floor_ns = if excess_ns < floor_ns { excess_ns / 2 } else { floor_ns }.max(1);
                self.marks[step] =
                    Mark { norm, floor_ns, long: true, lasting: true, ..Mark::default() };
            }
        }
    }

    /// Whether a step is notably over, by a standard deviation and a half. Alone that means little.
    pub fn is_raised(&self, step: usize) -> bool {
        self.excess_ns(step) >= self.notable_ns(step).max(3 * self.scatter_ns(step) / 8)
    }

    fn mark_faint(&mut self) {
        let is_faint = |&step: &usize| {
            let Mark { norm, long, .. } = self.marks[step];
            !long && self.excess_ns(step) > (2 * norm.scatter_ns).max(norm.usual_ns / FAINT_PARTS)
        };
        let faint: Vec<_> = (0..self.values.len()).filter(is_faint).collect();
        let lost_ns: i64 = faint.iter().map(|&step| self.excess_ns(step)).sum();
        if faint.len() >= FAINT_STEPS && lost_ns >= self.values.iter().sum::<i64>() / 100 {
            for step in faint {
                (self.marks[step].floor_ns, self.marks[step].long) =
                    (self.excess_ns(step) / 2, true);
            }
        }
    }

    fn sort_into_kinds(&mut self) {
        let mut long: Vec<_> = (0..self.values.len()).filter(|&step| self.is_long(step)).collect();
        long.sort_by_key(|&step| self.values[step]);
        let sorted: Vec<_> = long.iter().map(|&step| self.values[step]).collect();
        let mut first = 0;
        while first + KIND_STEPS <= long.len() {
            let (excess_ns, mark) = (self.excess_ns(long[first]), self.marks[long[first]]);
            if sorted[first + KIND_STEPS - 1] - sorted[first] > excess_ns / 4 {
                first += 1;
                continue;
            }
            let reach_ns = mark.floor_ns.min(excess_ns / 8).max(mark.norm.scatter_ns);
            let (norm, count) = Norm::grown(&sorted[first..], KIND_STEPS, |_| reach_ns);
            if count < KIND_STEPS {
                first += 1;
                continue;
            }
            let mut steps = long[first..first + count].to_vec();
            steps.sort_unstable();
            steps.iter().for_each(|&step| self.marks[step].kind = Some(self.kinds.len() as u32));
            self.kinds.push(Kind { usual_ns: norm.usual_ns, steps });
            first += count;
        }
    }

    pub fn value_ns(&self, step: usize) -> i64 {
        self.values[step]
    }

    pub fn usual_ns(&self, step: usize) -> i64 {
        self.marks[step].norm.usual_ns
    }

    pub fn excess_ns(&self, step: usize) -> i64 {
        self.value_ns(step) - self.usual_ns(step)
    }

    pub fn scatter_ns(&self, step: usize) -> i64 {
        self.marks[step].norm.scatter_ns
    }

    /// The least lost time worth a word in the step.
    pub fn notable_ns(&self, step: usize) -> i64 {
        self.marks[step].floor_ns
    }

    pub fn is_long(&self, step: usize) -> bool {
        self.marks[step].long
    }

    /// Whether the step's loss counts only because many steps have one like it.
    pub fn is_faint(&self, step: usize) -> bool {
        !self.marks[step].lasting && self.notable_ns(step) < notable_ns(self.usual_ns(step))
    }

    /// Whether the step is short because some ranks began it while others sat in a stall.
    pub fn is_catching_up(&self, step: usize) -> bool {
        self.marks[step].catching_up
    }

    /// The usual value, and whether the step's is unusual.
    pub fn judge(&self, step: usize) -> (i64, bool) {
        (self.usual_ns(step), self.is_long(step))
    }

    pub fn kind(&self, step: usize) -> Option<&Kind> {
        self.marks[step].kind.map(|kind| &self.kinds[kind as usize])
    }

    /// What a long step would take without a stall of its own: if it is of no kind, that is the
    /// length of the longest kind that is shorter.
    pub fn base_ns(&self, step: usize) -> i64 {
        let shorter = self.kinds.iter().rfind(|kind| kind.usual_ns < self.value_ns(step));
        let shorter = shorter.filter(|_| self.kind(step).is_none());
        shorter.map_or(0, |kind| kind.usual_ns).max(self.usual_ns(step))
    }

    /// The other steps, nearest first.
    pub fn around(&self, step: usize) -> impl Iterator<Item = usize> + use<> {
        let steps = self.values.len();
        (1..steps)
            .flat_map(move |distance| [step.checked_sub(distance), Some(step + distance)])
            .flatten()
            .filter(move |&other| other < steps)
    }
}

fn outside<T: Copy>(values: &[T], lasting: &[bool]) -> Vec<T> {
    values.iter().zip(lasting).filter(|(_, lasting)| !**lasting).map(|(own, _)| *own).collect()
}

/// The one distance between all of some ascending steps, if there are enough of them to tell.
pub fn period(steps: &[u32]) -> Option<u32> {
    let mut distances = steps.windows(2).map(|pair| pair[1] - pair[0]);
    let first = distances.next().filter(|&first| first > 1 && steps.len() > KIND_STEPS)?;
    distances.all(|distance| distance == first).then_some(first)
}

#[cfg(test)]
mod tests {
    use super::{Rhythm, period};

    const MS: i64 = 1_000_000;

    fn long_steps(steps: usize, length_ns: impl Fn(usize) -> i64) -> Vec<usize> {
        let scattered = |step: usize| length_ns(step) + (step as i64 * 7_919 % 101) * 100;
        let rhythm = Rhythm::of_steps((0..steps).map(scattered).collect());
        (0..steps).filter(|&step| rhythm.is_long(step)).collect()
    }

    #[test]
    fn lost_time_stays_unusual_however_often_or_long_it_comes() {
        type Hit = fn(usize) -> bool;
        let hits: [(Hit, i64); 6] = [
            (|step| step % 10 == 9, 30 * MS),
            (|step| step * 7 % 10 < 4, 4 * MS),
            (|step| step * 7 % 10 < 8, 4 * MS),
            (|step| (200..260).contains(&step), 20 * MS),
            (|step| step >= 100, 20 * MS),
            (|step| step >= 300, MS / 4),
        ];
        for (hit, lost_ns) in hits {
            let long = long_steps(600, |step| 2 * MS + lost_ns * i64::from(hit(step)));
            assert_eq!(long, (0..600).filter(|&step| hit(step)).collect::<Vec<_>>());
        }
    }

    #[test]
    fn steps_that_are_longer_without_longer_waits_are_a_matter_of_more_iterations() {
        let lengths: Vec<i64> = (0..60).map(|step| (8 + step * 3 % 5) * MS).collect();
        let usual_ms =
            |waits| Rhythm::of_steps_and_waits(lengths.clone(), waits).0.usual_ns(0) / MS;
        assert_eq!(usual_ms(vec![MS / 10; 60]), 10);
        assert_eq!(usual_ms(lengths.iter().map(|ns| ns - 8 * MS).collect()), 8);
    }

    #[test]
    fn a_stall_in_a_long_step_that_recurs_is_measured_from_that_kind() {
        let mut lengths: Vec<i64> =
            (0..60).map(|step| if step % 10 == 9 { 400 * MS } else { 10 * MS }).collect();
        lengths[29] += 20 * MS;
        let rhythm = Rhythm::of_steps(lengths);
        assert_eq!(rhythm.kind(9).unwrap().steps, [9, 19, 39, 49, 59]);
        assert_eq!([9, 29].map(|step| rhythm.base_ns(step)), [10 * MS, 400 * MS]);
    }

    #[test]
    fn neither_stalls_nor_catching_up_set_the_norm_of_a_short_trace() {
        let usual_ms = |lengths: &[i64]| {
            Rhythm::of_steps(lengths.iter().map(|ms| ms * MS).collect()).usual_ns(0) / MS
        };
        assert_eq!(usual_ms(&[5_000, 10, 900, 10, 310]), 10);
        assert_eq!(usual_ms(&[600, 20, 20, 96, 125, 96, 96]), 96);
    }

    #[test]
    fn a_slow_drift_is_no_stall_and_hides_none() {
        let drifting = |step: usize| 100 * MS + step as i64 * MS / 10;
        assert_eq!(
            long_steps(2_000, |step| drifting(step) + 50 * MS * i64::from(step == 700)),
            [700]
        );
    }

    #[test]
    fn only_even_distances_make_a_period() {
        let periods =
            [&[5, 15, 25, 35][..], &[5, 15, 25], &[5, 15, 25, 36], &[5, 6, 7, 8]].map(period);
        assert_eq!(periods, [Some(10), None, None, None]);
    }
}

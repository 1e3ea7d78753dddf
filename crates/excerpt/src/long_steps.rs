//! Finds the steps of rank 0 that are long, as those with output are.
//!
//! `diagnose` compares such a step with its likes. An excerpt keeps some of those, and only a few if they have a fixed period.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use ripplecast_trace::{Nanos, Step};

use crate::Periodic;

/// A step is long if it takes this part more than those two and three before it. A delay may spill into the next step.
const LONGER_PART: i64 = 10;
/// Among so many, stalls may lie between the periodic ones.
const FEW: usize = 4;
const MOST_KEPT: usize = 4096;
/// A step can be a finding by itself if it takes this part more.
const NOTABLE_PART: i64 = 5;
/// So many like stalls are the run's noise, and fewer give a rare region its usual length.
const LIKES: usize = 8;
/// Of a periodic step, so many show whose work it is.
const PERIODIC_LIKES: usize = 2;
const MOST_LIKES: usize = 2 * LIKES;

#[derive(Clone, Debug, Default)]
pub(crate) struct LongSteps {
    /// The latest steps that were begun in a row, and when.
    begun: VecDeque<(Step, Nanos)>,
    /// Ascending.
    long: VecDeque<Long>,
    /// Whether one has been notable since steps were last passed over. None if none were.
    lacks_likes: Option<bool>,
}

#[derive(Clone, Copy, Debug)]
struct Long {
    step: Step,
    excess_ns: i64,
    is_notable: bool,
    /// The steps two and three before it, and the one after it.
    earlier: [Step; 2],
    next: Step,
}

impl Long {
    fn is_like(&self, other: &Self) -> bool {
        (other.excess_ns / 2..=other.excess_ns.saturating_mul(2)).contains(&self.excess_ns)
    }
}

impl LongSteps {
    /// The next step that is taken does not follow the last one.
    pub fn pass_over(&mut self) {
        self.begun.clear();
        self.lacks_likes = Some(false);
    }

    /// Whether a recent step may have likes among those that were passed over.
    pub fn lacks_likes(&self) -> bool {
        self.lacks_likes == Some(true)
    }

    pub fn take(&mut self, step: Step, begun: Nanos) {
        self.begun.push_back((step, begun));
        let [third, second, before, own, _] = *self.begun.make_contiguous() else { return };
        self.begun.pop_front();
        let usual_ns = (second.1 - third.1).max(before.1 - second.1).0;
        let excess_ns = (begun - own.1).0.saturating_sub(usual_ns);
        if excess_ns > usual_ns / LONGER_PART && self.long.back().is_none_or(|it| it.step < own.0) {
            let (is_notable, earlier) = (excess_ns > usual_ns / NOTABLE_PART, [second.0, third.0]);
            self.long.push_back(Long { step: own.0, excess_ns, is_notable, earlier, next: step });
            self.lacks_likes = self.lacks_likes.map(|lacks| lacks || is_notable);
            if self.long.len() > MOST_KEPT {
                // Frequent hiccups must not displace rare output.
                let older = (0..MOST_KEPT / 2).min_by_key(|&at| self.long[at].excess_ns);
                self.long.remove(older.unwrap_or(0));
            }
        }
    }

    /// A long one among `steps` is periodic if it is evenly spaced with two of the last few that had half their excess or more.
    pub fn periodic(&self, steps: Range<Step>) -> Periodic {
        let is_periodic = |&(at, own): &(usize, &Long)| {
            let likes = self.long.range(..at).rev().filter(|it| it.excess_ns >= own.excess_ns / 2);
            let ago = Vec::from_iter(likes.take(FEW).map(|it| u64::from(own.step.0 - it.step.0)));
            ago.iter().any(|period| ago.contains(&(2 * period)))
        };
        let among = self.long.iter().enumerate().filter(|(_, it)| steps.contains(&it.step));
        let (periodic, others) = among.partition::<Vec<_>, _>(is_periodic);
        let earlier = || self.long.iter().rev().filter(|it| it.step < steps.start);
        let likes = periodic.iter().flat_map(|(_, own)| {
            earlier().filter(|it| it.is_like(own)).take(PERIODIC_LIKES).map(|it| it.step)
        });
        let likes = Vec::from_iter(BTreeSet::from_iter(likes));
        Periodic {
            steps: periodic.iter().map(|it| it.1.step).collect(),
            others: others.iter().filter(|it| it.1.is_notable).map(|it| it.1.step).collect(),
            likes: likes[likes.len().saturating_sub(LIKES)..].to_vec(),
        }
    }

    /// What is left of `omitted` without the latest steps that were about as long as a judged one.
    ///
    /// Each of those comes with the step before it, in which its cause may lie, and with one or two more, the
    /// first of which is a seam. So they are not evenly spaced in the excerpt, and pass for no rhythm.
    pub fn omit(&self, omitted: Range<Step>, periodic: &Periodic) -> Vec<Range<Step>> {
        let is_omitted = |it: &&Long| (omitted.start..=omitted.end).contains(&it.step);
        let among = |steps: &[Step]| {
            Vec::from_iter(self.long.iter().filter(|it| steps.binary_search(&it.step).is_ok()))
        };
        let (mut asked, mut likes) = (among(&periodic.others), Vec::new());
        asked.sort_by_key(|it| std::cmp::Reverse(it.excess_ns));
        for own in asked {
            let is_like = |it: &&Long| is_omitted(it) && it.is_like(own);
            for like in self.long.iter().rev().filter(is_like).take(LIKES) {
                if likes.len() < MOST_LIKES && likes.iter().all(|it: &&Long| it.step != like.step) {
                    likes.push(like);
                }
            }
        }
        likes.extend(among(&periodic.likes).into_iter().filter(is_omitted));
        likes.sort_by_key(|it| it.step);
        likes.dedup_by_key(|it| it.step);
        let (mut gaps, mut start) = (Vec::new(), omitted.start);
        for (index, like) in likes.into_iter().enumerate() {
            gaps.push(start..like.earlier[index.count_ones() as usize % 2]);
            start = like.next;
        }
        gaps.push(start..omitted.end);
        gaps.retain(|gap| !gap.is_empty());
        gaps
    }
}

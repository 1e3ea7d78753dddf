//! Notes where steps end in the work between two calls, so that an overlap can wait in the right step.

use std::collections::BTreeMap;
use std::ops::Range;

use ripplecast_tile::remap::Share;
use ripplecast_trace::{Op, RegionKey};
use serde::{Deserialize, Serialize};

use crate::read::{Batch, is_mpi};

const BUCKETS: usize = 20;

/// By the region of a step's last call, a histogram of the share of the time until the next call that lay in that step.
/// Each bucket has the sum of its millionths, and their count. A stall counts for no more than any other step.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StepEnds(BTreeMap<RegionKey, [[u64; 2]; BUCKETS]>);

fn sum(one: [u64; 2], other: &[u64; 2]) -> [u64; 2] {
    [one[0] + other[0], one[1] + other[1]]
}

impl StepEnds {
    fn add(&mut self, region: RegionKey, millionths: u64) {
        let at = (millionths as usize * BUCKETS / Share::MILLION as usize).min(BUCKETS - 1);
        let bucket = &mut self.0.entry(region).or_default()[at];
        *bucket = sum(*bucket, &[millionths, 1]);
    }

    pub fn merge(&mut self, other: Self) {
        for (region, others) in other.0 {
            let buckets = self.0.entry(region).or_default().iter_mut();
            buckets.zip(&others).for_each(|(own, other)| *own = sum(*own, other));
        }
    }

    /// The mean of the three neighbouring buckets that hold nine in ten, if any do. Otherwise no share is usual.
    pub fn usual_millionths(&self, region: RegionKey) -> Option<u32> {
        let (buckets, total) =
            (self.0.get(&region)?, |all: &[[u64; 2]]| all.iter().fold([0; 2], sum));
        let [millionths, count] = buckets.windows(3).map(total).max_by_key(|it| it[1])?;
        (10 * count >= 9 * total(buckets)[1]).then(|| (millionths / count) as u32)
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct StepEndFinder {
    /// The region and the end of the rank's last call, and the first end of a step since.
    last: Option<(RegionKey, i64, Option<i64>)>,
    pub found: StepEnds,
}

impl StepEndFinder {
    pub fn end_step(&mut self, end_ns: i64) {
        if let Some((.., step_end_ns)) = &mut self.last {
            step_end_ns.get_or_insert(end_ns);
        }
    }

    /// Takes some of a batch's events, which are all of one step.
    pub fn read(&mut self, batch: &Batch, events: Range<usize>) {
        let kind = |at: usize| &batch.kinds.items[batch.kind[at] as usize];
        let is_call = |&at: &usize| is_mpi(kind(at).op) && kind(at).op != Op::Resume;
        let mut calls = events.filter(is_call);
        let Some(first) = calls.next() else { return };
        if let Some((region, left_ns, Some(step_end_ns))) = self.last {
            let part = i128::from(step_end_ns - left_ns) * i128::from(Share::MILLION);
            if let Some(millionths) = part.checked_div((batch.start[first].0 - left_ns).into()) {
                self.found.add(region, millionths.clamp(0, Share::MILLION.into()) as u64);
            }
        }
        let last = calls.next_back().unwrap_or(first);
        self.last = Some((kind(last).region, batch.end[last].0, None));
    }
}

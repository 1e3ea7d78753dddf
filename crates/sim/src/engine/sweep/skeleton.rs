//! A section's *skeleton*: the few paths that can be its longest under repeating noise, whenever it starts.
//!
//! No path that was [pruned](super::prune) can take longer than the skeleton's *bar*. So if one that was
//! kept reaches the bar, the longest of those is the section's length, to the nanosecond.

use crate::noise::{Cycle, Pattern};
use crate::vector::prefetch;

/// A search that keeps reaching the same waits later gives up, since a sweep is then faster.
const STEPS_A_HOP: usize = 8;
const AHEAD_HOPS: usize = 6;
/// The end of a list of hops, and so the list of the cut that ends the section.
pub(super) const NONE: u32 = u32::MAX;

/// The way from one wait to another. Those from one wait make a list, by falling `ceiling_ns`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Hop {
    /// From its start to the end of the section, at worst.
    pub ceiling_ns: i64,
    /// The work that detours interrupt, if any could, with its rank's phase.
    pub work_ns: i64,
    pub phase: Option<u32>,
    /// The rest of its time, before that work and after it.
    pub fixed_ns: [i64; 2],
    /// The first hop from the wait that it leads to.
    pub to: u32,
    pub ends_list: bool,
    /// In the first of a list, the latest time at which the search has reached that wait.
    pub reached_ns: i64,
}

#[derive(Clone, Debug)]
pub(super) struct Skeleton {
    /// List by list. Those on the longest paths come first.
    pub hops: Vec<Hop>,
    pub first: u32,
    pub bar_ns: i64,
    /// If all ranks have this phase, the ceilings and the bar leave its detours out.
    pub shared_phase: Option<u32>,
}

/// Goes from cut to cut for as long as skeletons tell the time. Gives how many did, and the last one's end.
pub(super) fn skim(
    skeletons: &mut [Option<Skeleton>],
    patterns: &[Pattern],
    mut time_ns: i64,
) -> (usize, i64) {
    let count = skeletons.iter_mut().map_while(|own| {
        time_ns = own.as_mut()?.end_ns(Pattern::only_cycle(patterns)?, time_ns)?;
        Some(())
    });
    (count.count(), time_ns)
}

impl Skeleton {
    /// The time of the cut that ends the section, unless a pruned path could be the longest. It
    /// answers once.
    ///
    /// It goes depth first, and leaves a path once that cannot end later than one that has ended.
    pub fn end_ns(&mut self, cycle: &Cycle, start_ns: i64) -> Option<i64> {
        let at_worst = |now_ns: i64, ns: i64| match self.shared_phase {
            Some(phase) => cycle.finish_ns(phase, now_ns, ns),
            None => now_ns + ns,
        };
        let first = std::mem::replace(&mut self.first, NONE);
        (start_ns >= 0).then_some(())?;
        let bar_ns = at_worst(start_ns, self.bar_ns);
        let mut end_ns = bar_ns - 1;
        let (mut open, mut steps) = (vec![(start_ns, first)], 0..STEPS_A_HOP * self.hops.len());
        while let Some((mut now_ns, mut at)) = open.pop() {
            while let Some(&hop) = self.hops.get(at as usize)
                && at_worst(now_ns, hop.ceiling_ns) > end_ns
            {
                steps.next()?;
                // The hops have long left the cache. It needs them in about their order.
                let ahead = self.hops.get(at as usize + AHEAD_HOPS).unwrap_or(&hop);
                [hop.to, ahead.to].iter().for_each(|&to| prefetch(&self.hops, to as usize, 64));
                let from_ns = now_ns + hop.fixed_ns[0];
                let done_ns =
                    hop.phase.map_or(from_ns, |own| cycle.finish_ns(own, from_ns, hop.work_ns));
                let there_ns = done_ns + hop.fixed_ns[1];
                at = if hop.ends_list { NONE } else { at + 1 };
                match self.hops.get_mut(hop.to as usize) {
                    Some(first) if first.reached_ns < there_ns => {
                        first.reached_ns = there_ns;
                        open.push((now_ns, at));
                        (now_ns, at) = (there_ns, hop.to);
                    }
                    Some(_) => {}
                    None => end_ns = end_ns.max(there_ns),
                }
            }
        }
        (end_ns >= bar_ns).then_some(end_ns)
    }
}

//! Spreads the replays of segments that lie on many servers, as those of a run with jitter do.
//!
//! Such a segment is divided into slabs, one for each holder, whose [trials](SlabChain) go in rounds. Their results
//! are exact, so here too no answer depends on the servers.

use std::ops::Range;

use itertools::Itertools;
use ripplecast_sim::{
    Costs, DETAIL_BYTES_PER_EVENT, MAX_VARIANTS, SegmentGain, SlabChain, SlabStart, Trials,
};
use ripplecast_tile::{End, WindowId};

use crate::tasks::Changes;
use crate::{Result, Run};

/// With fewer holders, the trials cost about what they gain.
const FEWEST_SLABS: usize = 3;
/// The states between slabs take up to so much, or as much as a window's detail, for which a question has room.
const STATES_BYTES: u64 = 32 << 20;
/// A slab ends at a cut if one comes within this part of it.
const NEAR_PART: u32 = 4;

/// The slabs of one segment.
pub(crate) type Slabs = Vec<Range<u32>>;

impl Run {
    fn states_bytes(&self) -> u64 {
        let weight = self.summary.plan.windows.iter().map(|window| window.weight()).max();
        (weight.unwrap_or(0) * DETAIL_BYTES_PER_EVENT).max(STATES_BYTES)
    }

    fn bytes_between(&self, slabs: &[Range<u32>]) -> u64 {
        slabs[1..].iter().map(|it| self.replayer.model().state_bytes(WindowId(it.start))).sum()
    }

    /// The slabs of each of some segments that is worth dividing. With `only_at`, which ascends, they begin nowhere else.
    pub(crate) fn slabs<'a>(
        &self,
        segments: impl Iterator<Item = &'a Range<u32>>,
        only_at: Option<&[u32]>,
    ) -> Vec<Option<Slabs>> {
        let (model, homes) = (self.replayer.model(), self.cluster.as_ref().map(|it| it.homes()));
        let room_bytes = self.states_bytes();
        let divide = |segment: &Range<u32>| {
            let homes = homes.as_ref()?;
            let [from, to] = [segment.start + 1, segment.end]
                .map(|at| homes.bounds.partition_point(|&it| it < at));
            let bounds = homes.bounds.get(from..to).filter(|it| it.len() + 1 >= FEWEST_SLABS)?;
            let ends = bounds[1..].iter().chain([&segment.end]);
            let begin = |(&bound, &next): (&u32, &u32)| match only_at {
                Some(only) => only.get(only.partition_point(|&it| it < bound)).copied(),
                None => {
                    let cut = model.fresh_end(WindowId(bound - 1)).0;
                    Some(if cut <= bound + (next - bound) / NEAR_PART { cut } else { bound })
                }
            };
            let starts = bounds.iter().zip(ends).filter_map(begin).filter(|&it| it < segment.end);
            let starts = starts.dedup().collect_vec();
            let bytes: u64 = starts.iter().map(|&at| model.state_bytes(WindowId(at))).sum();
            let every = bytes.div_ceil(room_bytes).max(1) as usize;
            let starts = starts.into_iter().skip(every - 1).step_by(every);
            let all = [segment.start].into_iter().chain(starts).chain([segment.end]);
            let slabs = all.tuple_windows().map(|(start, end)| start..end).collect_vec();
            let is_large = self.summary.events_in(segment.clone()) >= homes.least_events;
            (is_large && slabs.len() >= FEWEST_SLABS).then_some(slabs)
        };
        segments.map(divide).collect()
    }

    /// Has the trials made until all are proven. It hands over the chains in their order, as many at a time as fit.
    fn prove<T>(
        &self,
        (changes, end): (&Changes, Option<End>),
        chains: Vec<SlabChain>,
        finish: impl Fn(SlabChain) -> T,
    ) -> Result<Vec<T>> {
        let (mut left, mut done) = (chains.into_iter().peekable(), Vec::new());
        while left.peek().is_some() {
            let (mut some, mut bytes) = (Vec::new(), 0);
            while let Some(chain) = left.next_if(|chain| {
                bytes += self.bytes_between(&chain.slabs) * chain.places.len() as u64;
                some.is_empty() || bytes <= self.states_bytes()
            }) {
                some.push(chain);
            }
            loop {
                let due = some.iter_mut().flat_map(SlabChain::due).enumerate();
                let (order, trials): (Vec<_>, Vec<_>) =
                    due.sorted_by_key(|(_, trial)| trial.windows.start).unzip();
                if trials.is_empty() {
                    break;
                }
                let found = order.into_iter().zip(self.gather_slabs((changes, end), trials)?);
                let mut found = found.sorted_by_key(|it| it.0).map(|it| it.1);
                some.iter_mut().try_for_each(|chain| chain.take(&mut found))?;
            }
            done.extend(some.into_iter().map(&finish));
        }
        Ok(done)
    }

    /// The start of each slab but its segment's first, under one change.
    pub(crate) fn slab_starts(
        &self,
        change: &Changes,
        all: &[Slabs],
    ) -> Result<Vec<Vec<SlabStart>>> {
        let chain = |slabs: &Slabs| SlabChain::new(self.replayer.model(), slabs.clone(), vec![0]);
        self.prove((change, None), all.iter().map(chain).collect(), |chain| chain.finish().1)
    }

    /// Separates the segments that are worth dividing from those that are replayed whole.
    pub(crate) fn long_and_short(
        &self,
        all: Vec<Trials>,
    ) -> (Vec<(Slabs, Vec<usize>)>, Vec<Trials>) {
        let slabs = self.slabs(all.iter().map(|own| &own.0), None);
        all.into_iter().zip(slabs).partition_map(|((segment, places), slabs)| match slabs {
            Some(slabs) => itertools::Either::Left((slabs, places)),
            None => itertools::Either::Right((segment, places)),
        })
    }

    /// The time that the changes at some places take off each of some long segments.
    pub(crate) fn gains_by_slabs(
        &self,
        (changes, end): (&Changes, Option<End>),
        all: Vec<(Slabs, Vec<usize>)>,
    ) -> Result<Vec<SegmentGain>> {
        let (model, outline, mut chains) =
            (self.replayer.model(), &self.summary.outline, Vec::new());
        let whole = |slabs: &Slabs| slabs[0].start..slabs[slabs.len() - 1].end;
        for (slabs, places) in all {
            let chain = |places: &[usize]| SlabChain::new(model, slabs.clone(), places.to_vec());
            // Every end gives back the recording, but not a what-if.
            if end.is_some() && model.touches(whole(&slabs)) {
                chains.push(chain(&[Changes::NONE]));
            }
            let fitting = (self.states_bytes() / self.bytes_between(&slabs)) as usize;
            let most = if model.costs() == Costs::Anchored { MAX_VARIANTS } else { 1 };
            let together = places.len().div_ceil(rayon::current_num_threads()).min(fitting);
            chains.extend(places.chunks(together.clamp(1, most)).map(chain));
        }
        let lengths =
            |chain: SlabChain| (whole(&chain.slabs), chain.places.clone(), chain.finish().0);
        let (mut gains, mut unchanged) = (Vec::new(), None);
        for (segment, places, lengths) in self.prove((changes, end), chains, lengths)? {
            if places == [Changes::NONE] {
                unchanged = Some((segment.start, lengths[0]));
                continue;
            }
            let [began, ended] =
                [segment.start, segment.end].map(|at| outline.window_start(WindowId(at)));
            let before =
                unchanged.filter(|it| it.0 == segment.start).map_or(ended - began, |it| it.1);
            gains.extend(
                places.into_iter().zip(lengths).map(|(at, own)| (segment.start, at, before - own)),
            );
        }
        Ok(gains)
    }
}

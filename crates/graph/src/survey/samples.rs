//! Follows a rank's sampled halves from the calls that post them to those that close them.

use ripplecast_trace::Collective;
use rustc_hash::FxHashMap;

use super::{Sample, Survey, SurveySpec};
use crate::read::{Batch, Call, Kind, Role, key};

/// For each call of a batch, how many halves and closes there are by its end.
#[derive(Default)]
pub(super) struct Ends {
    pub all: Vec<[u32; 2]>,
    /// The most closes of one call, in any batch so far.
    pub most_closes: u32,
}

impl Ends {
    /// Gives the batch's totals.
    pub fn count(&mut self, batch: &Batch) -> [u32; 2] {
        // Both counts share a word, so that a call takes one addition.
        let word = |kind: &Kind| u64::from(kind.closes) << 32 | u64::from(kind.opens);
        let words: Vec<_> = batch.kinds.items.iter().map(word).collect();
        let (mut sums, mut most) = (0, 0);
        self.all.resize(batch.kind.len(), [0; 2]);
        for (end, &kind) in self.all.iter_mut().zip(&batch.kind) {
            (sums, most) = (sums + words[kind as usize], most.max(words[kind as usize]));
            *end = [sums as u32, (sums >> 32) as u32];
        }
        self.most_closes = self.most_closes.max((most >> 32) as u32);
        self.all.last().copied().unwrap_or_default()
    }
}

#[derive(Default)]
pub(super) struct Samples {
    /// Indices of the batch's halves that may be sampled.
    wanted: Vec<u32>,
    /// By ordinal.
    open: FxHashMap<u32, Sample>,
    /// For each of the batch's halves.
    flags: Vec<bool>,
}

impl Samples {
    pub fn is_idle(&self) -> bool {
        self.wanted.is_empty() && self.open.is_empty()
    }

    pub fn want(&mut self, half: usize) {
        self.wanted.push(half as u32);
    }

    /// `ends` are those of [`Ends`].
    pub fn read(
        &mut self,
        spec: &SurveySpec,
        (rank, first_call): (u32, u64),
        (batch, ends): (&Batch, &[[u32; 2]]),
        found: &mut Survey,
    ) {
        let index_of = |ordinal: &u32| ordinal.checked_sub(batch.first_ordinal);
        if let Some(is_wanted) = spec.sampling.wanted_calls(rank) {
            let mut first = 0;
            for (call, &[_, end]) in (first_call..).zip(ends) {
                if end > first && is_wanted(call) {
                    let closes = &batch.closes[first as usize..end as usize];
                    self.wanted.extend(closes.iter().filter_map(index_of));
                }
                first = end;
            }
            // Any call of a later batch may be wanted.
            self.flag(batch, batch.closes.iter().filter_map(index_of));
            self.wanted
                .extend((0..).zip(&self.flags).filter(|(_, closed)| !**closed).map(|it| it.0));
        }
        if self.is_idle() {
            return;
        }
        let wanted = std::mem::take(&mut self.wanted);
        self.flag(batch, wanted.iter().copied());
        for index in wanted {
            let call = batch.call(ends.partition_point(|end| end[0] <= index));
            let sample = posted(batch, index as usize, &call, rank);
            self.open.extend(sample.map(|sample| (batch.first_ordinal + index, sample)));
        }
        for (close, ordinal) in (0..).zip(&batch.closes) {
            if index_of(ordinal).is_none_or(|index| self.flags[index as usize])
                && let Some(sample) = self.open.remove(ordinal)
            {
                let index = ends.partition_point(|end| end[1] <= close);
                let (Call { start_ns, end_ns, kind, .. }, call) =
                    (batch.call(index), first_call + index as u64);
                let (closes, receives) = (kind.closes, kind.receives);
                let sample = Sample { call, start_ns, end_ns, closes, receives, ..sample };
                found.samples.extend((sample.key <= spec.sample_below).then_some(sample));
                found.fit_samples.extend(spec.sampling.wants(&sample).then_some(sample));
            }
        }
    }

    fn flag(&mut self, batch: &Batch, halves: impl Iterator<Item = u32>) {
        self.flags.clear();
        self.flags.resize(batch.halves.len(), false);
        halves.for_each(|index| self.flags[index as usize] = true);
    }
}

/// A half's sample as far as its post tells, unless no call will wait for it.
fn posted(batch: &Batch, index: usize, call: &Call, rank: u32) -> Option<Sample> {
    let half = batch.halves[index];
    let route = &batch.routes[half.route as usize];
    let is_scan = route.role == Role::Collective(Collective::Scan);
    (!half.detached && !matches!(route.role, Role::Probe | Role::Void)).then(|| Sample {
        key: key(route.channel, half.number),
        role: route.role,
        rank,
        peer: if is_scan { route.tag as u32 } else { route.peer },
        call: 0,
        bytes: route.bytes,
        posted_ns: call.start_ns,
        post_took_ns: (call.kind.opens == 1).then_some(call.end_ns - call.start_ns),
        start_ns: 0,
        end_ns: 0,
        closes: 0,
        receives: false,
    })
}

//! Follows a rank's sampled halves from the calls that post them to those that close them.

use ripplecast_trace::Collective;
use rustc_hash::FxHashMap;

use super::{Sample, Survey, SurveySpec};
use crate::habits::makes_progress;
use crate::read::{Batch, Call, Kind, Role, key};
use crate::table::gallop;

const UNCLOSED: u32 = u32::MAX;
const UNMOVED: i64 = i64::MAX;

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
        let (mut sums, words) = (0, words.as_slice());
        self.all.clear();
        self.all.extend(batch.kind.iter().map(move |&kind| {
            sums += words[kind as usize];
            [sums as u32, (sums >> 32) as u32]
        }));
        // A kind may be listed that no call has.
        if batch.kinds.items.iter().any(|kind| kind.closes > self.most_closes) {
            let closes = batch.kind.iter().map(|&kind| (words[kind as usize] >> 32) as u32);
            self.most_closes = closes.fold(self.most_closes, u32::max);
        }
        self.all.last().copied().unwrap_or_default()
    }
}

#[derive(Default)]
pub(super) struct Samples {
    /// Indices of the batch's halves that may be sampled, ascending.
    wanted: Vec<u32>,
    /// By ordinal.
    open: FxHashMap<u32, Sample>,
    /// For each of the batch's halves, the index of its close, or [`UNCLOSED`].
    closed_at: Vec<u32>,
    /// The end of the last call of earlier batches that closed a half.
    left_wait_ns: Option<i64>,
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
        if spec.sampling.is_too_dense(u64::from(batch.first_ordinal) + batch.halves.len() as u64) {
            return *self = Self::default();
        }
        let earlier_ns = self.left_wait_ns;
        let left_wait_ns = |call: usize| {
            let closed = call.checked_sub(1).map_or(0, |before| ends[before][1]);
            // It is seldom far back.
            let first = call.checked_sub(8).filter(|&first| ends[first][1] < closed).unwrap_or(0);
            let last = || first + ends[first..call].partition_point(|end| end[1] < closed);
            let last = (closed > 0).then(last);
            last.map(|last| batch.end[last].0).or(earlier_ns)
        };
        self.left_wait_ns = left_wait_ns(ends.len());
        let wanted_calls = spec.sampling.wanted_calls(rank);
        if self.is_idle() && wanted_calls.is_none() {
            return;
        }
        let mut close = |sample: Sample, (post, close): (usize, u32)| {
            let index = post + gallop(&ends[post..], |end| end[1] <= close);
            let (Call { start_ns, end_ns, kind, .. }, call) =
                (batch.call(index), first_call + index as u64);
            // A wait that counts as communication is known by its messages alone.
            let files = kind.doubt.file.filter(|_| !kind.op.is_file_call());
            let closes = kind.closes - files.map_or(0, |files| files.requests);
            let receives = kind.receives;
            let moved_ns = sample.moved_ns.min(start_ns);
            let sample = Sample { call, start_ns, end_ns, closes, receives, moved_ns, ..sample };
            found.samples.extend((sample.key <= spec.sample_below).then_some(sample));
            // A file may have kept the call long after its message came.
            let is_timed = !kind.op.is_file_call();
            found.fit_samples.extend((is_timed && spec.sampling.wants(&sample)).then_some(sample));
        };
        let next_progress = |first: usize| {
            let kind = |call: usize| &batch.kinds.items[batch.kind[call] as usize];
            let found =
                (first..ends.len()).find(|&call| makes_progress(kind(call).op, kind(call).closes));
            found.unwrap_or(ends.len())
        };
        let start_ns = |call: usize| batch.start.get(call).map_or(UNMOVED, |start| start.0);
        let mut progress = next_progress(0);
        for sample in self.open.values_mut() {
            sample.moved_ns = sample.moved_ns.min(start_ns(progress));
        }
        self.closed_at.clear();
        self.closed_at.resize(batch.halves.len(), UNCLOSED);
        let closed_at = self.closed_at.as_mut_slice();
        for (at, ordinal) in (0..).zip(&batch.closes) {
            match closed_at.get_mut(ordinal.wrapping_sub(batch.first_ordinal) as usize) {
                Some(own) => *own = at,
                None => {
                    self.open.remove(ordinal).into_iter().for_each(|sample| close(sample, (0, at)))
                }
            }
        }
        if let Some(is_wanted) = wanted_calls {
            let index_of = |ordinal: &u32| ordinal.checked_sub(batch.first_ordinal);
            for call in (0..ends.len()).filter(|&call| is_wanted(first_call + call as u64)) {
                let first = call.checked_sub(1).map_or(0, |before| ends[before][1]);
                let closes = &batch.closes[first as usize..ends[call][1] as usize];
                self.wanted.extend(closes.iter().filter_map(index_of));
            }
            // Any call of a later batch may be wanted.
            for (run, own) in (0..).zip(closed_at.chunks(64)).filter(|it| it.1.contains(&UNCLOSED))
            {
                self.wanted
                    .extend((64 * run..).zip(own).filter(|it| *it.1 == UNCLOSED).map(|it| it.0));
            }
            self.wanted.sort_unstable();
            self.wanted.dedup();
        }
        let (mut call, mut detached, mut files) = (0, Vec::new(), Vec::new());
        for index in self.wanted.drain(..) {
            call = posting_call(ends, call, index);
            let (half, post) = (batch.halves[index as usize], batch.call(call));
            let Some(mut sample) = posted(batch, index as usize, &post, rank) else { continue };
            // The length of a file call says nothing of the network.
            let is_untimed =
                half.detached || sample.role == Role::Probe || post.kind.op.is_file_call();
            if is_untimed && !spec.samples_untimed {
                let is_of_file = post.kind.op.is_file_call() && sample.role.is_of_collective();
                if is_of_file && !sample.has_request && sample.key <= spec.sample_below {
                    files.push(Sample { start_ns: post.start_ns, end_ns: post.end_ns, ..sample });
                }
                continue;
            }
            if half.detached {
                let sample = Sample { start_ns: post.start_ns, end_ns: post.end_ns, ..sample };
                detached.extend(
                    (sample.role.sends() && sample.key <= spec.sample_below).then_some(sample),
                );
                continue;
            }
            sample.left_wait_ns = left_wait_ns(call).unwrap_or(i64::MIN);
            progress = if progress > call { progress } else { next_progress(call + 1) };
            sample.moved_ns = sample.moved_ns.min(start_ns(progress));
            match closed_at[index as usize] {
                UNCLOSED => _ = self.open.insert(batch.first_ordinal + index, sample),
                at => close(sample, (call, at)),
            }
        }
        found.samples.append(&mut detached);
        found.file_samples.append(&mut files);
    }
}

/// The call that posts the half at `index`, which is none before `call`. `ends` are those of [`Ends`].
#[inline]
pub(super) fn posting_call(ends: &[[u32; 2]], mut call: usize, index: u32) -> usize {
    for stride in [256, 16, 1] {
        while ends.get(call + stride - 1).is_some_and(|end| end[0] <= index) {
            call += stride;
        }
    }
    call
}

/// A half's sample as far as its post tells, unless it has nothing to tell.
fn posted(batch: &Batch, index: usize, call: &Call, rank: u32) -> Option<Sample> {
    let half = batch.halves[index];
    let route = &batch.routes[half.route as usize];
    let is_scan = route.role == Role::Collective(Collective::Scan);
    (route.role != Role::Void).then(|| Sample {
        key: key(route.channel, half.number),
        role: route.role,
        rank,
        peer: if is_scan { route.tag as u32 } else { route.peer },
        call: 0,
        bytes: route.bytes,
        posted_ns: call.start_ns,
        post_took_ns: (call.kind.opens == 1).then_some(call.end_ns - call.start_ns),
        has_request: route.has_request,
        comm: route.comm,
        moved_ns: if route.has_request { UNMOVED } else { call.start_ns },
        left_wait_ns: i64::MIN,
        start_ns: 0,
        end_ns: 0,
        closes: 0,
        receives: false,
    })
}

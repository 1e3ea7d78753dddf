//! Finds the other sides of the messages that costs are fitted to, while a rank is being sliced.

use super::samples::{Ends, Samples};
use super::{Sample, Survey, SurveySpec};
use crate::read::{Batch, Keys};

/// Halves that the fit needs. They merge in any order.
#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Partners(pub(crate) Vec<Sample>);

impl Partners {
    pub fn merge(&mut self, other: Self) {
        self.0.extend(other.0);
    }
}

pub(crate) struct Watcher<'a> {
    spec: &'a SurveySpec,
    rank: u32,
    calls: u64,
    /// By route, if its halves may be wanted.
    channels: Vec<Option<Keys>>,
    ends: Ends,
    samples: Samples,
    found: Survey,
}

impl<'a> Watcher<'a> {
    /// `None` if the rank has none of them.
    pub fn new(spec: &'a SurveySpec, rank: u32) -> Option<Box<Self>> {
        let (calls, channels, ends, samples, found) = Default::default();
        let new = || Box::new(Self { spec, rank, calls, channels, ends, samples, found });
        spec.sampling.follows(rank).then(new)
    }

    pub fn read(&mut self, batch: &Batch) {
        let sampling = &self.spec.sampling;
        self.channels.truncate(if batch.begins_chunk { 0 } else { usize::MAX });
        let (routes, seeks) = (batch.routes[self.channels.len()..].iter(), sampling.seeker());
        self.channels.extend(routes.map(|it| seeks(it.peer).then(|| Keys::of(it.channel))));
        for (index, half) in batch.halves.iter().enumerate() {
            if self.channels[half.route as usize]
                .is_some_and(|it| sampling.may_have_key(it.key(half.number)))
            {
                self.samples.want(index);
            }
        }
        if !self.samples.is_idle() {
            self.ends.count(batch);
            let place = (self.rank, self.calls);
            self.samples.read(self.spec, place, (batch, &self.ends.all), &mut self.found);
        }
        self.calls += batch.kind.len() as u64;
    }

    pub fn finish(self) -> Partners {
        Partners(self.found.fit_samples)
    }
}

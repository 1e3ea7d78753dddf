//! Follows a running job's steps on rank 0: those that it marks, or else those that its holders find.

use std::sync::Arc;

use ripplecast_control::Trace;
use ripplecast_excerpt::{Error, Pilot, Result};
use ripplecast_graph::{BuildError, Glance};
use ripplecast_trace::{Nanos, RankId, RankReport, StepChoice};
use tokio::runtime::Handle;

use super::holders::{Arrivals, Reading, in_background, unavailable};
use super::tasks;
use crate::Server;
use crate::memory::{self, Holder};
use crate::run::stopping;

/// Steps are sought again whenever the job's age has doubled, since a longer loop may show, until it has so much time
/// or so many events a rank. A new owner then finds the same steps as the last.
const SOUGHT_IN: (Nanos, u64) = (Nanos(2_560_000_000_000), 1 << 22);
/// What is known of a rank's loops.
const CLUE_BYTES: u64 = 4 << 10;

#[derive(Clone, Default)]
pub(super) struct Steps {
    marks: Pilot,
    found: Option<Found>,
    /// Whether messages cross the marked steps.
    pub are_crossed: bool,
}

#[derive(Clone)]
struct Found {
    /// In so much of the job.
    sought_in: Nanos,
    reading: Result<Arc<Reading>>,
    pilot: Pilot,
}

async fn follow(
    server: &Arc<Server>,
    job: &Trace,
    pilot: &mut Pilot,
    reading: &Reading,
) -> Result<()> {
    let (mut own, chunks) = (pilot.clone(), Arrivals::of(server, job.chunks_of));
    let reading = reading.of(&[RankId(0)]);
    let follow = move || own.follow(&*chunks.read_as(&[RankId(0)], reading)).map(|()| own);
    *pilot = in_background(server, (1, 0), follow).await?;
    Ok(())
}

impl Steps {
    pub fn pilot(&self) -> &Pilot {
        self.found.as_ref().map_or(&self.marks, |found| &found.pilot)
    }

    pub fn reading(&self) -> Arc<Reading> {
        let marked = || Arc::new(if self.are_crossed { Reading::Walked } else { Reading::Marked });
        self.found.as_ref().and_then(|found| found.reading.clone().ok()).unwrap_or_else(marked)
    }

    /// None if the steps are the job's marks, or a look has all of it and may see for itself.
    pub fn choice(&self, job: &Trace) -> Option<StepChoice> {
        job.steps.clone().or(self.found.as_ref().map(|_| StepChoice::Pattern))
    }

    /// Whether both number the steps alike.
    pub fn are_those_of(&self, other: &Self) -> bool {
        self.found.as_ref().map(|it| &it.reading) == other.found.as_ref().map(|it| &it.reading)
    }

    /// Reads what has arrived.
    pub async fn follow(&mut self, server: &Arc<Server>, job: &Arc<Trace>) -> Result<()> {
        follow(server, job, &mut self.marks, &Reading::Marked).await?;
        if job.steps.is_none() && self.marks.has_steps() || self.marks.is_small(job.header.ranks) {
            self.found = None;
            return Ok(());
        }
        let (sought_in, rank_events) = self.first_part();
        if self.found.as_ref().is_none_or(|found| found.sought_in < sought_in) {
            let reading = match find(server, job, sought_in, rank_events).await {
                Err(error @ Error::Unavailable(_)) => return Err(error),
                reading => reading.map(Arc::new),
            };
            let same = self.found.take().filter(|found| found.reading == reading);
            let pilot = same.map(|found| found.pilot).unwrap_or_default();
            self.found = Some(Found { sought_in, reading, pilot });
        }
        let Found { reading, pilot, .. } = self.found.as_mut().expect("they have been sought");
        follow(server, job, pilot, &*reading.clone()?).await?;
        match pilot.has_left_its_loop() {
            true => Err(Error::Unsuited("it is not in the loop that was found".into())),
            false => Ok(()),
        }
    }

    /// The time in which steps are sought, which all ranks have saved, and about how many events a rank has in it.
    fn first_part(&self) -> (Nanos, u64) {
        let elapsed = self.marks.elapsed().max(RankReport::EVERY);
        let events =
            |time: Nanos| (self.marks.events() as f64 * time.0 as f64 / elapsed.0 as f64) as u64;
        let mut time = RankReport::EVERY;
        while time + time <= SOUGHT_IN.0.min(elapsed - RankReport::EVERY)
            && events(time + time) <= SOUGHT_IN.1
        {
            time += time;
        }
        (time, events(time))
    }
}

async fn find(
    server: &Arc<Server>,
    job: &Arc<Trace>,
    within: Nanos,
    rank_events: u64,
) -> Result<Reading> {
    let bytes = CLUE_BYTES * u64::from(job.header.ranks);
    let holding = memory::hold(server, Holder::Peer, "finding a running job's steps", bytes);
    let _holding = holding.await.map_err(unavailable)?;
    let (own, job, runtime) = (server.clone(), job.clone(), Handle::current());
    let find = move || {
        let take = |glance: &Glance| {
            let survey = tasks::glance(&own, &job, glance.clone(), rank_events);
            stopping::wait(&runtime, survey).map_err(|error| match error {
                Error::Unavailable(cause) => BuildError::Unavailable(cause),
                error => BuildError::Refused { cause: error.to_string(), cure: String::new() },
            })
        };
        let first = Glance::new(job.header.clone(), job.steps.clone(), within);
        first.find_steps(take).map(Reading::Labelled).map_err(tasks::from_build)
    };
    in_background(server, (1, 0), find).await
}

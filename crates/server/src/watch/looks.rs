//! Has a job's examiners look at its latest steps, save after save.
//!
//! A look is chosen only once a server has room for it. So on a busy cluster the looks come further apart and
//! each has more steps, and there is no queue to work off when the load ends.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use ripplecast_api::ApiError;
use ripplecast_excerpt::{Error, Examination, Pilot, Result, Selection};
use ripplecast_schedule::Backoff;
use ripplecast_store::Owner;
use ripplecast_trace::{Nanos, ServerId, Step};
use tokio::time::{Instant, sleep, sleep_until};

use super::analysis::{Analysis, Stage};
use super::examiners;
use super::excerpts::{Arrivals, in_background, unavailable};
use super::follow::{Follower, time_of_day};
use super::pulse::Pulse;

/// Each look reads the job's first steps again, so it usually waits for a second save.
const USUALLY_APART: Duration = Duration::from_secs(8);
/// Not if it has fewer events in all than the first of these, or more new ones than the second, which take long enough.
const CHEAP_EVENTS: u64 = 1 << 20;
const AMPLE_EVENTS: u64 = 8 << 20;
const LEAST_APART: Duration = Duration::from_secs(2);
/// Watchers ask every second, and each must see every look.
const SHOWN_FOR: Duration = Duration::from_millis(1500);
const BUSY_RETRIES: Backoff = Backoff::from_millis(250, 2_000);
/// A job that has been examined may seem unsuited for a moment, as when a stall spreads across the seam.
const MOST_MISFITS: u32 = 3;
/// An unsuited job has snapshots for so long, before an excerpt is tried again.
const MISFIT_PAUSES: Backoff = Backoff::from_millis(60_000, 1_800_000);

pub(super) struct Looks<'a> {
    follower: &'a Follower,
    state: Mutex<State>,
    /// How many more looks in a row may find the job unsuited.
    misfits_left: u32,
    pauses: Backoff,
    next_try: Instant,
}

#[derive(Default)]
struct State {
    pilot: Pilot,
    /// The step after those of the latest look that has begun, and of the latest that has ended.
    unjudged: Option<Step>,
    judged_until: Option<Step>,
    /// When the latest look began, and what had arrived by then. None if it failed.
    latest: Option<(Instant, Arrival)>,
    under_way: usize,
}

/// Changes when a job has saved events.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Arrival {
    pilot_events: u64,
    newest_report: Option<Nanos>,
    records: u64,
}

struct Look {
    examiner: ServerId,
    selection: Selection,
    /// As in an [`Analysis`].
    times: (Nanos, Option<Nanos>),
}

impl<'a> Looks<'a> {
    pub fn new(follower: &'a Follower) -> Self {
        let (state, next_try) = (Mutex::default(), Instant::now());
        Self { follower, state, misfits_left: 0, pauses: MISFIT_PAUSES, next_try }
    }

    /// Returns if the job needs a snapshot instead.
    pub async fn keep_looking(&mut self) {
        let Ok(job) = self.follower.job() else { return };
        if Instant::now() < self.next_try {
            return;
        }
        let pilot = std::mem::take(&mut self.state.get_mut().pilot);
        *self.state.get_mut() = State { pilot, ..State::default() };
        let (Self { follower, state, .. }, mut shown) = (&*self, Instant::now() - SHOWN_FOR);
        let (mut misfits_left, plan) = (self.misfits_left, Planner { follower, state });
        let due = stream::unfold(true, move |is_first| async move {
            Some((plan.next_look(is_first).await, false))
        });
        let examine = move |look: Result<Look>| async move {
            let look = look.map_err(|error| (error, false))?;
            let found = examiners::examine(
                &follower.server,
                look.examiner,
                follower.trace,
                look.selection.clone(),
            );
            Ok((found.await.map_err(|error| (error, true))?, look))
        };
        let was_examined = {
            let mut done = due.map(examine).buffered(examiners::count(&job)).boxed();
            loop {
                let outcome = done.next().await.expect("looks never end");
                sleep_until(shown + SHOWN_FOR).await;
                let (error, was_examined) = match outcome {
                    Ok((found, look)) => {
                        plan.show(found, look);
                        (shown, misfits_left) = (Instant::now(), MOST_MISFITS);
                        continue;
                    }
                    Err(failure) => failure,
                };
                plan.take_back(was_examined);
                let error = match error {
                    Error::Unsuited(reason) if !was_examined || misfits_left == 0 => {
                        tracing::debug!(trace = job.name, reason, "the job needs snapshots");
                        break was_examined;
                    }
                    Error::Unsuited(reason) => {
                        misfits_left -= 1;
                        ApiError::unavailable(reason)
                    }
                    Error::Refused { cause, cure } => ApiError::invalid(cause).cure(cure),
                    Error::Unavailable(cause) => ApiError::unavailable(cause),
                };
                follower.known.send_modify(|known| known.take(Err(error), Stage::Running));
            }
        };
        self.misfits_left = 0;
        if was_examined {
            self.next_try = Instant::now() + self.pauses.next_pause();
        }
    }
}

#[derive(Clone, Copy)]
struct Planner<'a> {
    follower: &'a Follower,
    state: &'a Mutex<State>,
}

impl Planner<'_> {
    /// Waits until a look is due, and an examiner has room for it.
    async fn next_look(self, mut is_first: bool) -> Result<Look> {
        let mut known = self.follower.known.subscribe();
        let read_at = |pulse: &Option<Pulse>| pulse.as_ref().map(Pulse::read_at);
        loop {
            // Reports are read just after each save.
            let before = read_at(&known.borrow().pulse).filter(|_| !std::mem::take(&mut is_first));
            known.wait_for(|known| read_at(&known.pulse) > before).await.ok();
            if self.is_due().await? {
                return self.follower.held_up(self.find_room()).await;
            }
        }
    }

    async fn is_due(self) -> Result<bool> {
        let ((selection, times, arrival), job) = (self.select().await?, self.job()?);
        let state = self.state.lock();
        let Some((begun, before)) = state.latest else { return Ok(true) };
        let has_news = match &selection.judged {
            Some(judged) => Some(judged.end) > state.unjudged,
            None => arrival != before,
        };
        if !has_news && state.under_way == 0 {
            self.follower.known.send_modify(|known| {
                known.analysis.iter_mut().for_each(|it| (it.begun, it.reached) = times);
            });
        }
        let ranks = job.header.ranks;
        let may_hurry = selection.events(ranks) < CHEAP_EVENTS
            || selection.new_rank_events.saturating_mul(ranks.into()) > AMPLE_EVENTS;
        Ok(has_news && begun.elapsed() >= if may_hurry { LEAST_APART } else { USUALLY_APART })
    }

    async fn find_room(self) -> Result<Look> {
        let (job, mut retries) = (self.job()?, BUSY_RETRIES);
        loop {
            let (selection, times, arrival) = self.select().await?;
            if let Some(examiner) =
                examiners::idle_one(&self.follower.server, &job, &selection).await?
            {
                let mut state = self.state.lock();
                state.unjudged = selection.judged.as_ref().map(|judged| judged.end);
                (state.latest, state.under_way) =
                    (Some((Instant::now(), arrival)), state.under_way + 1);
                return Ok(Look { examiner, selection, times });
            }
            sleep(retries.next_pause().mul_f64(0.5 + fastrand::f64())).await;
        }
    }

    fn job(self) -> Result<Arc<ripplecast_control::Trace>> {
        self.follower.job().map_err(unavailable)
    }

    async fn select(self) -> Result<(Selection, (Nanos, Option<Nanos>), Arrival)> {
        let (Follower { server, known, .. }, job) = (self.follower, self.job()?);
        let (now, records) = (time_of_day(), server.store.written_records(Owner::Trace(job.id.0)));
        let (slowest, oldest, newest, is_stuck) = match &known.borrow().pulse {
            Some(Pulse { sighting: it, .. }) => {
                (it.slowest, it.oldest, it.newest, it.verdict.hang.is_some())
            }
            None => Default::default(),
        };
        let (mut pilot, chunks) =
            (self.state.lock().pilot.clone(), Arrivals::of(server, job.chunks_of));
        let pilot = in_background((1, 0), move || pilot.follow(&chunks).map(|()| pilot)).await?;
        let mut state = self.state.lock();
        state.pilot = pilot;
        let selection = state.pilot.select(job.header.ranks, slowest, state.unjudged)?;
        if job.steps.is_some() {
            return Err(Error::Unsuited("its steps are chosen, and not marked".into()));
        }
        // A job that is stuck saves reports, and no events.
        let (newest_report, records) = if is_stuck { (None, 0) } else { (newest, records) };
        let arrival = Arrival { pilot_events: state.pilot.events(), newest_report, records };
        Ok((selection, (now, oldest), arrival))
    }

    fn show(self, found: Examination, Look { selection, times, .. }: Look) {
        let mut state = self.state.lock();
        let analysis = Analysis::of_excerpt(found, (selection.omitted, &state.pilot), times);
        let judged = analysis.trend.as_ref().map(|trend| trend.judged);
        let first = selection.judged.map(|it| it.start).or(judged.map(|it| it.first_step));
        let passed_over = state.judged_until.zip(first).map(|(from, until)| from..until);
        state.judged_until = judged.map(|it| Step(it.last_step.0 + 1));
        state.under_way -= 1;
        if state.under_way == 0 {
            state.unjudged = state.judged_until;
        }
        self.follower.known.send_modify(|known| {
            let passed_over = passed_over.filter(|it| !it.is_empty()).map(|it| (it, time_of_day()));
            known.passed_over = passed_over.or(known.passed_over.take());
            known.take(Ok(Some(analysis)), Stage::Running);
        });
    }

    /// After a look has failed, the next one comes at once and has its steps too.
    fn take_back(self, was_under_way: bool) {
        let mut state = self.state.lock();
        state.under_way -= usize::from(was_under_way);
        (state.unjudged, state.latest) = (state.judged_until, None);
    }
}

//! Has a job's examiners look at the steps that its [planner](super::planner) chooses, and shows what they find.

use std::convert::Infallible;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use ripplecast_api::ApiError;
use ripplecast_excerpt::{Error, Result, Tallied};
use ripplecast_schedule::Backoff;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

use super::analysis::Stage;
use super::examiners::{self, Depth};
use super::follow::Follower;
use super::planner::{BUSY_RETRIES, Look, Planner, Rise, State};
use super::tasks;

/// Watchers ask every second, and each must see every look.
const SHOWN_FOR: Duration = Duration::from_millis(1500);
/// A job that has been examined may seem unsuited for a moment, as when a stall spreads across the seam.
const MOST_MISFITS: u32 = 3;
/// An unsuited job has snapshots for so long, before an excerpt is tried again.
const MISFIT_PAUSES: Backoff = Backoff::from_millis(60_000, 1_800_000);
const SUMS_AT_ONCE: usize = 3;
/// The end of a step that no look has had takes a few chunks of each rank. Those of so many ranks are read each second.
const FILLED_RANKS: f64 = 4096.;
const FILL_EVERY: Duration = Duration::from_secs(2);
const CHUNK_EVENTS: u64 = 8192;

pub(super) struct Looks<'a> {
    follower: &'a Follower,
    state: Mutex<State>,
    pauses: Backoff,
    next_try: Instant,
}

impl<'a> Looks<'a> {
    pub fn new(follower: &'a Follower) -> Self {
        Self { follower, state: Mutex::default(), pauses: MISFIT_PAUSES, next_try: Instant::now() }
    }

    /// Returns if the job needs a snapshot instead.
    pub async fn keep_looking(&mut self) {
        if Instant::now() < self.next_try {
            return;
        }
        // It goes on after the snapshots, or after what was shown before nobody asked.
        let shown = self.follower.known.borrow().last_step();
        self.state.get_mut().go_on_after(shown);
        let (rises, risen) = mpsc::channel(SUMS_AT_ONCE);
        let plan = Planner { follower: self.follower, state: &self.state, rises: &rises };
        let was_examined = tokio::select! {
            was_examined = keep_examining(plan) => was_examined,
            () = keep_summing(plan, risen) => unreachable!("its sender stays"),
            never = keep_filling(plan) => match never {},
        };
        if was_examined {
            self.next_try = Instant::now() + self.pauses.next_pause();
        }
    }
}

/// Until the job turns out to be unsuited. Says whether it took an examination to see that.
async fn keep_examining(plan: Planner<'_>) -> bool {
    let (follower, Ok(job)) = (plan.follower, plan.job()) else { return false };
    let due = stream::unfold(true, move |is_first| async move {
        Some((plan.next_look(is_first).await, false))
    });
    let examine = move |look: Result<Look>| async move {
        let look = match look {
            Ok(look) => look,
            Err(error) => return (Err(error), None),
        };
        let source = (follower.trace, &*look.reading);
        let found = examiners::examine(&follower.server, look.examiner, source, &look.selection);
        (found.await, Some(look))
    };
    let mut done = due.map(examine).buffered(examiners::count(&job)).boxed();
    let (mut shown, mut misfits_left) = (Instant::now() - SHOWN_FOR, 0);
    loop {
        let (found, look) = done.next().await.expect("looks never end");
        sleep_until(shown + SHOWN_FOR).await;
        let (error, was_examined) = match (found, look) {
            (_, Some(look)) if !plan.is_current(&look) => continue,
            (Ok(found), look) => {
                plan.show(found, look.expect("only a look finds anything"));
                (shown, misfits_left) = (Instant::now(), MOST_MISFITS);
                continue;
            }
            (Err(error), look) => (error, look.inspect(|look| plan.take_back(look)).is_some()),
        };
        let error = match error {
            Error::Crossing => {
                plan.state.lock().steps.are_crossed = true;
                continue;
            }
            Error::Unsuited(reason) if !was_examined || misfits_left == 0 => {
                tracing::debug!(trace = job.name, reason, "the job needs snapshots");
                return was_examined;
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
}

/// What fails here is found by the look at the same steps.
async fn keep_summing(plan: Planner<'_>, mut rises: mpsc::Receiver<Rise>) {
    let Follower { server, trace, known, .. } = plan.follower;
    let sum = move |Rise { selection, reading, epoch }| async move {
        let (job, mut retries) = (plan.job()?, BUSY_RETRIES);
        let examiner = loop {
            match examiners::idle_one(server, &job, (&selection, Depth::Sums)).await? {
                Some(examiner) => break examiner,
                None => sleep(retries.next_pause().mul_f64(0.25)).await,
            }
        };
        let early =
            examiners::examine_sums(server, examiner, (*trace, &reading), &selection).await?;
        if plan.state.lock().epoch == epoch {
            known.send_modify(|known| known.take_early(early));
        }
        Ok::<_, Error>(())
    };
    let all = stream::poll_fn(|context| rises.poll_recv(context));
    let mut done = all.map(sum).buffer_unordered(SUMS_AT_ONCE).boxed();
    while let Some(outcome) = done.next().await {
        outcome.unwrap_or_else(|error| tracing::debug!(%trace, %error, "a job's sums say nothing"));
    }
}

/// Divides the spans of the steps that ran before this server followed the job, the widest first.
async fn keep_filling(plan: Planner<'_>) -> Infallible {
    let fill = async || {
        let job = plan.job().ok().filter(|_| plan.follower.known.borrow().held_up.is_none())?;
        let (steps, reading, epoch) = {
            let state = plan.state.lock();
            (state.history.wanted()?, state.steps.reading(), state.epoch)
        };
        let has_clocks = job.header.is_recording();
        let tallied = Tallied { steps, rank_events: CHUNK_EVENTS, has_clocks };
        let tally = tasks::tally(&plan.follower.server, (&job, &reading), tallied).await.ok();
        let mut state = plan.state.lock();
        match tally.filter(|it| it.steps().is_some() && state.epoch == epoch) {
            Some(tally) => state.history.add_tally(&tally),
            None => return Some(MISFIT_PAUSES.clone().next_pause()),
        }
        Some(Duration::from_secs_f64(f64::from(job.header.ranks) / FILLED_RANKS))
    };
    loop {
        sleep(fill().await.unwrap_or(FILL_EVERY)).await;
    }
}

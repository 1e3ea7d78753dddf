//! Tallies a job's new steps after each save, and says when they need a look.
//!
//! A look is chosen only once a server has room for it. So on a busy cluster the looks come further apart and
//! each has more steps. Only steps that took longer than those before them wait for a look of their own.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use ripplecast_control::Trace;
use ripplecast_excerpt::{Agenda, Choice, Examination, History, Result, Selection};
use ripplecast_schedule::Backoff;
use ripplecast_store::Owner;
use ripplecast_trace::{Nanos, ServerId, Step};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::analysis::{self, Analysis, Source, Stage};
use super::examiners::{self, Depth};
use super::follow::{Follower, time_of_day};
use super::holders::{Reading, unavailable};
use super::pulse::Pulse;
use super::status::Known;
use super::steps::Steps;
use super::tasks;

/// Each look reads the job's first steps again, so it usually waits for a second save.
const USUALLY_APART: Duration = Duration::from_secs(8);
/// Not if it has fewer events in all than the first of these, or more new ones than the second, which take long enough.
const CHEAP_EVENTS: u64 = 1 << 20;
const AMPLE_EVENTS: u64 = 8 << 20;
const LEAST_APART: Duration = Duration::from_secs(2);
/// While nothing changes, looks have so many events for each second, and are this far apart.
const STEADY_EVENTS: u64 = 1 << 18;
const STEADY_APART: [Duration; 2] = [Duration::from_secs(30), Duration::from_secs(300)];
/// A look of more events takes over 5 s, so their sums are examined too.
const SUMMED_EVENTS: u64 = 12 << 20;
pub(super) const BUSY_RETRIES: Backoff = Backoff::from_millis(250, 2_000);

#[derive(Default)]
pub(super) struct State {
    pub steps: Steps,
    pub history: History,
    agenda: Agenda,
    /// Looks that began in an earlier one are not shown.
    pub epoch: u32,
    /// The first step that the agenda has had.
    first: Option<Step>,
    /// None if the latest look has failed, or was not of the latest steps.
    latest: Option<Latest>,
    under_way: usize,
}

struct Latest {
    begun: Instant,
    arrival: Arrival,
    until: Option<Step>,
}

/// Changes when a job has saved events.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Arrival {
    pilot_events: u64,
    newest_report: Option<Nanos>,
    records: u64,
}

/// As in an [`Analysis`].
type Times = (Nanos, Option<Nanos>);

pub(super) struct Look {
    pub examiner: ServerId,
    pub selection: Selection,
    pub reading: Arc<Reading>,
    times: Times,
    epoch: u32,
    /// As the agenda had it before.
    unjudged: Option<Step>,
}

/// Steps that took longer than those before, in a job that is too wide for a quick look.
pub(super) struct Rise {
    pub selection: Selection,
    pub reading: Arc<Reading>,
    pub epoch: u32,
}

impl State {
    /// Forgets the looks so far. The next begins at `unjudged`.
    fn begin_anew(&mut self, unjudged: Option<Step>) {
        (self.agenda, self.first) = (Agenda::after(unjudged), unjudged);
        (self.epoch, self.latest, self.under_way) = (self.epoch + 1, None, 0);
    }

    /// Begins anew after the `last` step that this server has shown. No watcher then takes it further back.
    pub fn go_on_after(&mut self, last: Option<Step>) {
        self.begin_anew(last.map(|last| self.history.after(last)));
        self.first = last.map(|_| Step(0));
    }

    /// Gives the analysis the latest pace, and lets it speak for the steps since if they are like its own.
    fn extend(&self, known: &mut Known, times: Times) {
        let is_own = |it: &&mut Analysis| matches!(it.source, Source::Excerpt { .. });
        let Some(analysis) = known.analysis.as_mut().filter(is_own) else { return };
        let Some(trend) = &mut analysis.trend else { return };
        if self.history.last() > Some(trend.judged.last_step) {
            analysis.progress.pace = self.history.pace();
        }
        let last = self.agenda.steady_from(trend.judged.first_step);
        if let Some(last) = last.filter(|&last| last > trend.judged.last_step) {
            trend.history = analysis::spans(&self.history, last);
            known.account.add_alike([trend.judged.first_step, last]);
            for member in &mut analysis.progress.members {
                (member.last, member.ended) =
                    (last, self.agenda.tallied_until().unwrap_or(member.ended));
            }
            (analysis.alike_until, (analysis.begun, analysis.reached)) = (Some(last), times);
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Planner<'a> {
    pub follower: &'a Follower,
    pub state: &'a Mutex<State>,
    pub rises: &'a mpsc::Sender<Rise>,
}

impl Planner<'_> {
    /// Waits until a look is due, and an examiner has room for it.
    pub async fn next_look(self, mut is_first: bool) -> Result<Look> {
        let mut known = self.follower.known.subscribe();
        let read_at = |pulse: &Option<Pulse>| pulse.as_ref().map(Pulse::read_at);
        let mut before = read_at(&known.borrow().pulse).filter(|_| !std::mem::take(&mut is_first));
        loop {
            // Reports are read just after each save.
            known.wait_for(|known| read_at(&known.pulse) > before).await.ok();
            before = read_at(&known.borrow().pulse);
            let next = self.catch_up().await?;
            if self.is_due(&next)? {
                return self.follower.held_up(self.find_room(next)).await;
            }
        }
    }

    pub fn job(self) -> Result<Arc<Trace>> {
        self.follower.job().map_err(unavailable)
    }

    /// Reads what has arrived, and gives the look that could begin now.
    async fn catch_up(self) -> Result<(Choice, Times, Arrival)> {
        let (Follower { server, known, .. }, job) = (self.follower, self.job()?);
        let (now, records) = (time_of_day(), server.store.written_records(Owner::Trace(job.id.0)));
        let (slowest, oldest, newest, is_stuck) = match &known.borrow().pulse {
            Some(Pulse { sighting: it, .. }) => {
                (it.slowest, it.oldest, it.newest, it.verdict.hang.is_some())
            }
            None => Default::default(),
        };
        self.follow_steps(&job).await?;
        self.tally(&job).await?;
        let state = self.state.lock();
        known.send_modify(|known| state.extend(known, (now, oldest)));
        let choice = state.steps.choice(&job);
        let slowest = slowest.filter(|_| choice.is_none());
        let mut next = state.agenda.choose(state.steps.pilot(), job.header.ranks, slowest)?;
        (next.selection.choice, next.selection.has_clocks) = (choice, job.header.is_recording());
        next.selection.judged_until = known.borrow().analysis.as_ref().and_then(Analysis::ended);
        // A job that is stuck saves reports, and no events.
        let (newest_report, records) = if is_stuck { (None, 0) } else { (newest, records) };
        let arrival =
            Arrival { pilot_events: state.steps.pilot().events(), newest_report, records };
        let reached = oldest.map(|oldest| oldest - next.behind);
        Ok((next, (now, reached), arrival))
    }

    async fn follow_steps(self, job: &Arc<Trace>) -> Result<()> {
        let mut steps = self.state.lock().steps.clone();
        let followed = steps.follow(&self.follower.server, job).await;
        let (shown, mut state) = (self.follower.shown(), self.state.lock());
        steps.are_crossed = state.steps.are_crossed;
        let has_changed = !steps.are_those_of(&state.steps);
        state.steps = steps;
        if has_changed {
            state.history = History::default();
            let first = state.first.map(|_| Step(0));
            state.begin_anew(None);
            state.first = first;
            self.follower.known.send_modify(|known| known.early.clear());
        } else if let Some(next) = shown.map(|last| state.history.after(last))
            && state.first.is_none_or(|first| next < first)
        {
            // Another server has followed the job up to there.
            state.begin_anew(Some(next));
        }
        followed
    }

    async fn tally(self, job: &Trace) -> Result<()> {
        let (ranks, has_clocks) = (job.header.ranks, job.header.is_recording());
        loop {
            let (tallied, reading) = {
                let State { steps, agenda, .. } = &*self.state.lock();
                let next = steps.pilot().next_tally(agenda.untallied(), has_clocks);
                let Some(next) = next.filter(|_| !steps.pilot().is_small(ranks)) else {
                    return Ok(());
                };
                (next, steps.reading())
            };
            let end = tallied.steps.end;
            let tally = tasks::tally(&self.follower.server, (job, &reading), tallied).await?;
            let is_complete = tally.steps().is_some_and(|steps| steps.end == end);
            let State { steps, agenda, history, epoch, .. } = &mut *self.state.lock();
            history.add_tally(&tally);
            let select = |it: std::ops::Range<Step>| {
                steps.pilot().select(ranks, Some(it.end), Some(it.start))
            };
            if let Some(Ok(selection)) = agenda.take(tally).map(select)
                && selection.events(ranks) > SUMMED_EVENTS
            {
                self.rises.try_send(Rise { selection, reading, epoch: *epoch }).ok();
            }
            if let Some(steps) = agenda.settled() {
                self.follower.known.send_modify(|known| known.account.add_alike(steps));
            }
            if !is_complete {
                return Ok(());
            }
        }
    }

    fn is_due(self, (next, times, arrival): &(Choice, Times, Arrival)) -> Result<bool> {
        let (Choice { selection, has_rise, .. }, ranks) = (next, self.job()?.header.ranks);
        let state = self.state.lock();
        let Some(latest) = &state.latest else { return Ok(true) };
        let has_news = match &selection.judged {
            Some(judged) => Some(judged.end) > latest.until,
            None => *arrival != latest.arrival,
        };
        if !has_news && state.under_way == 0 {
            self.follower.known.send_modify(|known| {
                known.analysis.iter_mut().for_each(|it| (it.begun, it.reached) = *times);
            });
        }
        let events = selection.events(ranks);
        let is_ample = selection.new_rank_events.saturating_mul(ranks.into()) > AMPLE_EVENTS;
        let apart = if state.agenda.is_settled() {
            Duration::from_secs(events / STEADY_EVENTS).clamp(STEADY_APART[0], STEADY_APART[1])
        } else if *has_rise || events < CHEAP_EVENTS || is_ample {
            LEAST_APART
        } else {
            USUALLY_APART
        };
        Ok(has_news && latest.begun.elapsed() >= apart)
    }

    async fn find_room(self, mut next: (Choice, Times, Arrival)) -> Result<Look> {
        let (job, mut retries) = (self.job()?, BUSY_RETRIES);
        loop {
            let (Choice { selection, behind, .. }, times, arrival) = next;
            let work = (&selection, Depth::Events);
            if let Some(examiner) = examiners::idle_one(&self.follower.server, &job, work).await? {
                let mut state = self.state.lock();
                let (unjudged, judged) = (state.agenda.unjudged(), selection.judged.clone());
                state.agenda.begin(&selection);
                state.first = state.first.or(Some(judged.as_ref().map_or(Step(0), |it| it.start)));
                let latest =
                    Latest { begun: Instant::now(), arrival, until: judged.map(|it| it.end) };
                state.latest = (behind == Nanos::ZERO).then_some(latest);
                state.under_way += 1;
                let reading =
                    if selection.judged.is_some() { state.steps.reading() } else { Arc::default() };
                return Ok(Look {
                    examiner,
                    selection,
                    reading,
                    times,
                    epoch: state.epoch,
                    unjudged,
                });
            }
            sleep(retries.next_pause().mul_f64(0.5 + fastrand::f64())).await;
            next = self.catch_up().await?;
        }
    }

    pub fn is_current(self, look: &Look) -> bool {
        look.epoch == self.state.lock().epoch
    }

    pub fn show(self, found: Examination, Look { selection, times, .. }: Look) {
        let mut state = self.state.lock();
        // Steps that a look finds by itself may have other numbers at the next.
        if selection.judged.is_some() || !found.plan.steps_are_found {
            let has_clocks = self.job().is_ok_and(|job| job.header.is_recording());
            state.history.add_look(&found, has_clocks);
        }
        if let Some(until) = found.steps.last().map(|last| state.history.after(last.step)) {
            state.agenda.end(&selection, until);
        }
        state.under_way -= 1;
        let analysis = Analysis::of_excerpt(found, (&selection.omitted, &state.history), times);
        self.follower.known.send_modify(|known| {
            let latest = known.analysis.as_ref().map(|it| (it.begun, it.reached));
            known.take(Ok(Some(analysis)), Stage::Running);
            state.extend(known, latest.unwrap_or(times).max(times));
        });
    }

    /// After a look has failed, the next one comes at once and has its steps too.
    pub fn take_back(self, look: &Look) {
        let mut state = self.state.lock();
        state.agenda.take_back(look.unjudged);
        (state.latest, state.under_way) = (None, state.under_way - 1);
    }
}

//! Admits the work that questions need, and keeps their answers.
//!
//! Work reserves its memory before it starts, or is refused if the server has too little. Exports
//! and work over a wide range have queues of their own and half the threads, so that they hold up
//! neither quick questions nor runs. Identical questions share one computation, which stops if all of them leave.

use std::any::Any;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use ripplecast_api::ApiError;
use ripplecast_blame::{BlameError, Cache, DETAIL_BYTES_PER_EVENT, IfLacking, Run, Summary};
use ripplecast_memo::Memo;
use ripplecast_net::claim;
use ripplecast_schedule::Cost;
use ripplecast_sim::reshape::Handling;

use super::opened::Opened;
use super::queue::{Queue, Ticket};
use super::spread::Holders;
use super::tiles::Fetched;
use crate::Server;
use crate::memory::{self, Need, OVERDRAFT_PART, QUESTION_WAIT, User};
use crate::run::stopping;

const MIB: u64 = 1 << 20;
/// Work that re-simulates more events than this is wide.
const QUICK_EVENTS: u64 = 32_000_000;
/// A thread is worth starting for this many events in a window.
const THREAD_EVENTS: u64 = 100_000;
/// However small the windows are, a few more pay for reading the tiles of many.
const SWEEP_THREAD_EVENTS: u64 = 500_000;
const STREAM_THREAD_EVENTS: u64 = 250_000;
const MOST_STREAM_THREADS: u64 = 8;
const MOST_SWEEP_THREADS: u64 = 16;
/// A question about a temporary snapshot shares its threads with up to so many builds and runs.
const MOST_RIVALS: usize = 3;
/// Room for one of the largest windows with and without a stall, and for some tiles.
const CACHE_BYTES: u64 = 672 * MIB;
/// How long a share waits for memory, before it goes to another holder.
const TASK_MEMORY_WAIT: Duration = Duration::from_secs(1);
/// Large shares run behind questions, and ahead of runs.
const BACKGROUND_PRIORITY: i32 = 6;
const ANSWER_BYTES: u64 = 64 * MIB;
const ANSWERED_RUNS: usize = 1024;
const FETCHED_BYTES: u64 = 96 * MIB;
const SUMMARY_BYTES: u64 = 64 * MIB;
/// Windows and the loss table's cells each take no more than this part of `--memory`, and answers,
/// summaries and fetched programs each that one.
const CACHE_PART: u64 = 4;
const KEPT_PART: u64 = 32;
/// However many users are in one queue, they leave this part of the room to other work.
const SPARED_PART: u64 = 4;
/// However small its windows are, a question has many of them open, with the states between them.
const WORKING_BYTES: u64 = 128 * MIB;
const WORKING_BYTES_PER_EVENT: u64 = 64;
/// Its lists of steps, and those of the runs that it tries out.
const WORKING_BYTES_PER_STEP: u64 = 1024;
/// While the loss table is made: a region's totals and levels, and its cells in each of a few steps.
const TABLE_BYTES_PER_REGION: u64 = 4 << 10;
const TABLE_BYTES_PER_ROW: u64 = 768;
const TABLE_ROWS_AT_ONCE: u64 = 32;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Work {
    /// Reads stored totals, and may re-simulate some of those that a run took from the recording.
    Totals,
    /// Re-simulates a few windows without their detail.
    Sample,
    /// Re-simulates a few windows with the detail of a few shards, and these events besides.
    Path { events: u64 },
    /// The same, and it goes through a changed graph only once, since it tries no changes.
    Tally { events: u64 },
    /// A path with the detail of all shards.
    Detail { events: u64 },
    /// Reads the programs of so many events, and simulates them a few times without their detail.
    Sweep { events: u64 },
    /// A share of a question. Once it has begun, it waits for no other.
    Task { events: u64, bytes: u64 },
    /// Lasts as long as its client takes to read, and holds this much beside its windows.
    Stream { bytes: u64 },
}

/// A run that can be re-simulated, unless its model is an older one.
pub(super) type MaybeRun<'a> = Result<&'a Run, BlameError>;
/// A run's key, and the hash of a question or of a share of one.
type Key = (u64, blake3::Hash);
type Kept = Arc<dyn Any + Send + Sync>;

pub(super) struct Desk {
    /// By run, and by whether they have its results.
    pub summaries: Memo<(u64, bool), Arc<Summary>>,
    pub cache: Arc<Cache>,
    pub fetched: Fetched,
    answers: Memo<Key, Kept>,
    /// The runs about which a question was answered lately.
    answered: Memo<u64, ()>,
    quick: Queue,
    wide: Queue,
    tasks: Queue,
    pub exports: Queue,
}

/// Frees the windows of all runs but those that questions are being asked about.
pub(crate) fn drop_cache(server: &Server) {
    let desk = Desk::of(server);
    let in_use = Vec::from_iter(desk.answers.pending().into_iter().map(|(run, _)| run));
    desk.cache.retain(&in_use);
    desk.fetched.retain(|(run, _)| in_use.contains(run));
}

/// Whether this server has worked on a question or on a share of one. Exports go at their clients' pace, and do not count.
pub(crate) fn was_asked_within(server: &Server, time: Duration) -> bool {
    let Desk { quick, wide, tasks, .. } = &*Desk::of(server);
    [quick, wide, tasks].iter().any(|queue| queue.was_used_within(time))
}

impl Desk {
    pub fn of(server: &Server) -> Arc<Self> {
        let share = |part: u64, least_mib: u64| {
            let least_bytes = (least_mib * MIB).min(server.config.memory_bytes / 4).max(MIB);
            (server.config.memory_bytes / part).clamp(least_bytes, 4_096 * MIB)
        };
        let within = |bytes: u64, part: u64| bytes.min(server.config.memory_bytes / part) as usize;
        let queue = |name, bytes| {
            let room_bytes = memory::room_bytes(server.config.memory_bytes);
            Queue::stretching(name, bytes, room_bytes - room_bytes / SPARED_PART)
        };
        let new = || {
            Arc::new(Self {
                summaries: Memo::new(within(SUMMARY_BYTES, KEPT_PART)),
                cache: Arc::new(Cache::new(
                    within(CACHE_BYTES, CACHE_PART),
                    within(u64::MAX, CACHE_PART),
                )),
                fetched: Memo::new(within(FETCHED_BYTES, KEPT_PART)),
                answers: Memo::new(within(ANSWER_BYTES, KEPT_PART)),
                answered: Memo::new(ANSWERED_RUNS),
                quick: queue("places for questions", share(8, 256)),
                wide: queue("places for questions over many steps", share(16, 256)),
                tasks: queue("places for shares of questions", share(4, 256)),
                exports: Queue::new("places for exports", share(16, 256)),
            })
        };
        server.state::<OnceLock<Arc<Self>>>().get_or_init(new).clone()
    }

    pub fn known_answer<T: Clone + 'static>(&self, key: &Key) -> Option<T> {
        self.answers.peek(key)?.downcast_ref().cloned()
    }

    #[cfg(test)]
    pub fn forget_answers(&self) {
        self.answers.retain(|_| false);
    }

    pub fn keep_answer(&self, key: &Key, answer: impl Any + Send + Sync, bytes: usize) {
        self.answers.insert(key, Arc::new(answer), bytes);
    }
}

/// Tells the work to stop when whoever waits for it leaves.
pub(super) struct Leaving(Arc<AtomicBool>);

impl Drop for Leaving {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl Opened {
    /// What `make` gives with its size in bytes, unless that is kept or being made already.
    pub(super) async fn once<T: Clone + Send + Sync + 'static>(
        self: &Arc<Self>,
        question: blake3::Hash,
        work: Work,
        make: impl FnOnce(&Self, MaybeRun) -> Result<(T, usize), BlameError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let compute = async {
            let ticket = self.admit(work).await?;
            let make =
                move |opened: &Self, run: MaybeRun| make(opened, run).map_err(opened.failure());
            let (done, _leaving) = self.clone().start(ticket, make);
            let (made, bytes) = done.await?;
            if matches!(work, Work::Path { .. } | Work::Tally { .. } | Work::Sweep { .. }) {
                self.desk.answered.insert(&self.run.key, (), 1);
            }
            Ok::<_, ApiError>((Arc::new(made) as Kept, bytes))
        };
        let kept = self.desk.answers.load(&(self.run.key, question), compute.boxed()).await?;
        Ok(kept.downcast_ref::<T>().expect("a question has one type of answer").clone())
    }

    fn was_answered(&self) -> bool {
        self.desk.answered.peek(&self.run.key).is_some()
    }

    pub(crate) async fn admit(&self, work: Work) -> Result<Ticket, ApiError> {
        let plan = &self.summary.plan;
        let window_events = plan.windows.iter().map(|window| window.events).max().unwrap_or(0);
        let weight = plan.windows.iter().map(|window| window.weight()).max().unwrap_or(0);
        let window_bytes = weight * DETAIL_BYTES_PER_EVENT;
        let path_bytes = ripplecast_blame::path_bytes(plan, weight, self.server.config.threads);
        let sweeping = (plan.events() / SWEEP_THREAD_EVENTS).min(MOST_SWEEP_THREADS) as usize;
        let threads =
            |most: usize| ((window_events / THREAD_EVENTS) as usize).max(sweeping).min(most).max(1);
        let (all, half) =
            (threads(self.server.config.threads), threads(self.server.config.threads / 2));
        let Desk { quick, wide, tasks, exports, .. } = &*self.desk;
        let (queue, bytes, threads) = match work {
            Work::Totals => (quick, 0, all),
            Work::Sample => (quick, window_bytes / 4, all),
            // One window as it was, beside the same window without a stall.
            Work::Path { events: ..=QUICK_EVENTS } | Work::Tally { events: ..=QUICK_EVENTS } => {
                (quick, 2 * path_bytes, all)
            }
            Work::Path { .. } | Work::Tally { .. } => (wide, 2 * path_bytes, half),
            Work::Detail { events: ..=QUICK_EVENTS } => (quick, 2 * window_bytes, all),
            Work::Detail { .. } => (wide, 2 * window_bytes, half),
            Work::Sweep { events: ..=QUICK_EVENTS } => (quick, 2 * window_bytes, all),
            Work::Sweep { .. } => (wide, 2 * window_bytes, all),
            Work::Task { bytes, .. } => (tasks, bytes, all),
            Work::Stream { bytes } => {
                let encoding = (plan.events() / STREAM_THREAD_EVENTS).min(MOST_STREAM_THREADS);
                let encoding = (encoding as usize).min(self.server.config.threads / 2);
                (exports, window_bytes + window_bytes.max(bytes), half.max(encoding))
            }
        };
        let bytes = match work {
            Work::Path { .. } | Work::Tally { .. } | Work::Sweep { .. } => {
                let regions = plan.regions.len() as u64;
                let rows = (plan.events() / u64::from(plan.ranks().max(1)))
                    .min(regions * TABLE_ROWS_AT_ONCE.min(plan.phases() as u64));
                let table_bytes =
                    |rows| regions * TABLE_BYTES_PER_REGION + rows * TABLE_BYTES_PER_ROW;
                // Most regions may be rare, so only one row of each is sure.
                bytes
                    .max(table_bytes(regions))
                    .max(memory::guess_bytes(&self.server, table_bytes(rows)))
            }
            _ => bytes,
        };
        let room_bytes = memory::room_bytes(self.server.config.memory_bytes);
        // A changed graph's table is read from all shards of its windows, which are made from the recorded ones.
        let bytes = match work {
            Work::Path { .. } | Work::Detail { .. } | Work::Sweep { .. }
                if self.run.graph.derived.is_some() =>
            {
                bytes.max(2 * (window_bytes + Handling::Read.most_bytes(plan)))
            }
            _ => bytes,
        };
        // Totals are mostly stored, and a share with no memory has its question's.
        let (graph, least_bytes) = (&self.run.graph, bytes);
        let need = |bytes| match work {
            Work::Totals | Work::Task { bytes: 0, .. } => Need::from(bytes),
            Work::Tally { .. } => graph.need_for_one_pass(&self.server, least_bytes, bytes),
            Work::Path { .. } | Work::Sweep { .. } => {
                graph.need_for_passes(&self.server, least_bytes, bytes)
            }
            _ => graph.need(&self.server, least_bytes, bytes),
        };
        memory::check_fits(&self.server, "this question", need(bytes).all_bytes())?;
        let working_bytes =
            (plan.events() * WORKING_BYTES_PER_EVENT).min(WORKING_BYTES).min(room_bytes / 3);
        let steps_bytes =
            memory::guess_bytes(&self.server, plan.phases() as u64 * WORKING_BYTES_PER_STEP);
        let bytes = match work {
            Work::Path { .. } | Work::Tally { .. } | Work::Detail { .. } | Work::Sweep { .. } => {
                bytes.max(working_bytes).max(steps_bytes)
            }
            Work::Task { bytes: 1.., .. } => bytes.max(working_bytes),
            _ => bytes,
        };
        let events = match work {
            Work::Totals | Work::Sample => window_events,
            Work::Task { events, .. } | Work::Sweep { events } => events,
            // The first question about a run may read all of it, and later ones find that done.
            Work::Path { events } | Work::Tally { events } | Work::Detail { events }
                if self.was_answered() =>
            {
                events.max(window_events)
            }
            Work::Path { .. } | Work::Tally { .. } | Work::Detail { .. } | Work::Stream { .. } => {
                plan.events()
            }
        };
        claim::set(claim::current().sized(Cost::Question, events));
        // Many watched jobs fill the cores by themselves, and starting threads is most of a small share's work.
        let rivals =
            self.trace.is_temporary().then(|| self.server.control.catalogue().running_jobs());
        let threads = threads.div_ceil(rivals.unwrap_or(0).min(MOST_RIVALS) + 1);
        let need = need(bytes);
        let mut ticket = queue.admit(need.bytes, threads).await?;
        ticket.is_for_share = matches!(work, Work::Task { .. });
        if matches!(work, Work::Task { events, .. } if events > QUICK_EVENTS) {
            ticket.priority = ticket.priority.max(Some(BACKGROUND_PRIORITY));
        }
        if std::ptr::eq(queue, quick)
            && need.all_bytes() <= self.server.config.memory_bytes / OVERDRAFT_PART
            && memory::may_overdraw(&self.server, need.all_bytes())
        {
            ticket.memory = Some(memory::reserve_now(&self.server, User::Other, need));
            return Ok(ticket);
        }
        let wait = if matches!(work, Work::Task { .. }) { TASK_MEMORY_WAIT } else { QUESTION_WAIT };
        ticket.memory = Some(memory::reserve_within(&self.server, User::Other, need, wait).await?);
        Ok(ticket)
    }

    /// Starts admitted work on threads of its own, where it may block.
    ///
    /// A shared pool would let a thread that is filling a cache entry take up another question
    /// that waits for the same entry.
    pub(super) fn start<T: Send + 'static>(
        self: Arc<Self>,
        ticket: Ticket,
        work: impl FnOnce(&Self, MaybeRun) -> Result<T, ApiError> + Send + 'static,
    ) -> (impl Future<Output = Result<T, ApiError>> + Send + 'static, Leaving) {
        let abandoned = Arc::<AtomicBool>::default();
        let leaving = Leaving(abandoned.clone());
        let task = move || {
            let has_left = abandoned.clone();
            let has_left = move || has_left.load(Ordering::Relaxed);
            let replayer = self.detail.is_ok().then(|| self.replayer()).transpose()?;
            let if_lacking =
                if ticket.is_for_share { IfLacking::ReadAlone } else { IfLacking::MakeOnCluster };
            let run = replayer.map(|replayer| {
                Run::new(self.summary.clone(), replayer, self.desk.cache.clone(), self.run.key)
                    .until(abandoned)
                    .of_trace(self.clone())
                    .on(self.is_spread().then(|| Arc::new(Holders(self.clone())) as _))
                    .with_tables(self.clone(), if_lacking)
            });
            let result = stopping::on_own_threads(("query", ticket.threads), has_left, || {
                let _runtime = self.runtime.enter();
                if let Some(priority) = ticket.priority {
                    rayon::broadcast(|_| crate::start::lower_priority(priority));
                }
                if let Some(run) = run.as_ref().filter(|_| !ticket.is_for_share) {
                    run.replayer().measure_mends().map_err(crate::run::failure)?;
                }
                work(&self, run.as_ref().ok_or(BlameError::NeedsDetail))
            });
            drop(ticket);
            result
        };
        let task = tokio::task::spawn_blocking(claim::inherit_blocking(task));
        (async { task.await.map_err(ApiError::internal)? }, leaving)
    }
}

#[cfg(test)]
mod tests {
    use ripplecast_schedule::Claim;
    use ripplecast_synth::{Pattern, Spec};

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn no_question_waits_for_another_users_or_for_the_same_in_the_background() {
        let (folder, spec) = (tempfile::tempdir().unwrap(), Spec::new(Pattern::Ocean, 8, 4, 1));
        let (server, trace) = crate::testing::server_with(folder.path(), &spec).await;
        server.control.until(|all| all.traces[&trace.id].summary.clone()).await;
        let opened = Arc::new(Opened::new(&server, trace.recorded_run.unwrap()).await.unwrap());
        for queue in [&opened.desk.quick, &opened.desk.wide, &opened.desk.tasks] {
            let huge = |user| claim::scope(Claim::of(user), queue.admit(1 << 40, 1)).now_or_never();
            let hers = huge("ana").unwrap();
            assert!(hers.is_ok() && huge("ana").is_none() && huge("bo").is_some());
        }

        let (question, (release, held)) = (blake3::hash(b""), std::sync::mpsc::channel::<()>());
        let starved = opened.once(question, Work::Totals, move |_, _| Ok((held.recv().is_ok(), 1)));
        let mut starved = Box::pin(claim::scope(Claim::BACKGROUND, starved));
        assert!((&mut starved).now_or_never().is_none());
        let asked = claim::scope(
            Claim::of("bo"),
            opened.once(question, Work::Totals, |_, _| Ok((true, 1))),
        );
        assert_eq!(tokio::time::timeout(Duration::from_secs(60), asked).await, Ok(Ok(true)));
        drop((release, starved));
        server.stop().await;
    }
}

//! The right answers: those of a new cluster without faults, with each run in one partition.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use anyhow::ensure;
use fastrand::Rng;
use ripplecast_api::{Client, ErrorKind, RunId, RunRequest, RunState, TraceId};
use serde_json::Value;

use crate::cluster::Cluster;
use crate::history::{Call, Entry, History, Reply};
use crate::load::{Trace, User};
use crate::menu::{Job, Question, Workload};
use crate::trial::LIMIT;

const SERVERS: usize = 2;

/// Hashes of what clients must see.
#[derive(Default)]
pub struct Reference {
    pub summaries: BTreeMap<Workload, String>,
    pub results: BTreeMap<Job, String>,
    pub answers: BTreeMap<(Job, Question), String>,
    /// The questions that need detail which a run has lost in an upgrade.
    pub refused: BTreeSet<(Job, Question)>,
    pub upgrade: Option<Box<Upgrade>>,
}

/// What the next release gives.
#[derive(Default)]
pub struct Upgrade {
    /// For the runs that the earlier one made.
    pub inherited: Reference,
    pub own: Reference,
}

/// The trace and the job of each run that a client was told of.
pub type Runs = BTreeMap<RunId, (TraceId, Job)>;

pub fn runs_of(entries: &[Entry]) -> Runs {
    let run = |entry: &Entry| match (&entry.call, &entry.reply) {
        (Call::Submit { trace, job, .. }, Reply::Run { run, .. }) => {
            Some((*run, (*trace, job.clone())))
        }
        (Call::AwaitTrace { workload, .. }, Reply::Trace { trace, run, .. }) => {
            Some((*run, (*trace, Job::recorded(workload.clone()))))
        }
        _ => None,
    };
    entries.iter().filter_map(run).collect()
}

type Wanted = BTreeMap<Workload, BTreeMap<Job, BTreeSet<Question>>>;

impl Reference {
    /// Covers all that was answered in these histories, with any upgrade to the `next` binary.
    pub fn make(
        binary: &Path,
        next: Option<&Path>,
        dir: &Path,
        histories: &[Vec<Entry>],
    ) -> anyhow::Result<Self> {
        let is_upgrade = histories.iter().flatten().any(|it| matches!(it.call, Call::TakeOver));
        ensure!(next.is_some() || !is_upgrade, "that is the history of an upgrade, so give --to");
        let (mut cluster, history) = start(binary, dir)?;
        let Some(next) = next else { return Self::ask(&cluster.client, &history, histories) };

        let wanted = wanted(histories);
        let made =
            each(&cluster.client, &history, &wanted, |user, (it, jobs)| ask_all(user, it, jobs));
        let entries = History::read(dir)?;
        let later = Arc::new(History::create(&dir.join("inherited"))?);
        (0..SERVERS).try_for_each(|index| cluster.upgrade(index, next))?;
        ensure!(cluster.expect_whole(&later, LIMIT), "the reference cluster was not upgraded");
        each(&cluster.client, &later, made.iter().flatten(), |user, (trace, runs)| {
            for (run, questions) in runs.iter().zip(wanted[&trace.workload].values()) {
                ask_each(user, trace, *run, questions);
            }
        });
        let inherited = Self::of(&runs_of(&entries), &History::read(&later.dir)?, true)?;
        drop(cluster);

        let (cluster, history) = start(next, &dir.join("own"))?;
        let own = Self::ask(&cluster.client, &history, histories)?;
        let old = Self::of(&runs_of(&entries), &entries, false)?;
        for (asked, hash) in &inherited.answers {
            let Some(then) = old.answers.get(asked) else { continue };
            ensure!(
                figures(dir, then, &asked.1)? == figures(&later.dir, hash, &asked.1)?,
                "the upgrade changed figures of {asked:?}"
            );
        }
        Ok(Self { upgrade: Some(Box::new(Upgrade { inherited, own })), ..old })
    }

    /// That of one release, from a cluster that is up, with a new `history` of its own.
    pub fn ask(
        client: &Client,
        history: &Arc<History>,
        histories: &[Vec<Entry>],
    ) -> anyhow::Result<Self> {
        each(client, history, &wanted(histories), |user, (workload, jobs)| {
            if let Some((trace, _)) = ask_all(user, workload, jobs) {
                user.delete_trace(&trace.name, trace.id);
            }
        });
        let entries = History::read(&history.dir)?;
        Self::of(&runs_of(&entries), &entries, false)
    }

    fn of(runs: &Runs, entries: &[Entry], are_inherited: bool) -> anyhow::Result<Self> {
        let mut reference = Self::default();
        for entry in entries {
            match (entry.call.clone(), entry.reply.clone()) {
                (Call::Ask { run, question }, Reply::Error(error))
                    if are_inherited && error.kind == ErrorKind::Conflict =>
                {
                    reference.refused.insert((runs[&run].1.clone(), question));
                }
                (_, Reply::Error(_) | Reply::Run { state: RunState::Failed, .. }) => {
                    anyhow::bail!("the cluster without faults failed: {entry:?}")
                }
                (Call::AwaitTrace { workload, .. }, Reply::Trace { summary, .. }) => {
                    reference.summaries.insert(workload, summary);
                }
                (_, Reply::Run { run, result: Some(result), .. }) => {
                    reference.results.insert(runs[&run].1.clone(), result);
                }
                (Call::Ask { run, question }, Reply::Answer { hash, .. }) => {
                    reference.answers.insert((runs[&run].1.clone(), question), hash);
                }
                _ => {}
            }
        }
        Ok(reference)
    }
}

/// The part of a kept answer that no release may change: the steps' times, and each rank's own.
fn figures(dir: &Path, hash: &str, question: &Question) -> anyhow::Result<Vec<Value>> {
    let (list, fields) = match question.0.split('?').next() {
        Some("steps") => ("steps", ["step", "start_ns", "duration_ns"]),
        Some("waits") => ("ranks", ["compute_ns", "waiting_ns", "direct_ns"]),
        _ => return Ok(Vec::new()),
    };
    let path = dir.join("answers").join(hash);
    if !path.exists() {
        return Ok(Vec::new());
    }
    let answer: Value = serde_json::from_slice(&std::fs::read(path)?)?;
    let rows = answer[list].as_array().into_iter().flatten();
    Ok(rows.flat_map(|row| fields.map(|field| row[field].clone())).collect())
}

fn start(binary: &Path, dir: &Path) -> anyhow::Result<(Cluster, Arc<History>)> {
    let history = Arc::new(History::create(dir)?);
    let cluster = Cluster::start(binary, dir, SERVERS, false)?;
    let both_up = || cluster.status().is_some_and(|status| status.servers.len() == SERVERS);
    ensure!(history.expect("two servers start", LIMIT, both_up), "no reference cluster");
    Ok((cluster, history))
}

fn wanted(histories: &[Vec<Entry>]) -> Wanted {
    let mut wanted = Wanted::new();
    for entries in histories {
        let runs = runs_of(entries);
        for (_, job) in runs.values() {
            wanted.entry(job.workload.clone()).or_default().entry(job.clone()).or_default();
        }
        for entry in entries {
            if let Call::Ask { run, question } = &entry.call {
                let job = &runs[run].1;
                let jobs = wanted.entry(job.workload.clone()).or_default();
                jobs.entry(job.clone()).or_default().insert(question.clone());
            }
        }
    }
    wanted
}

/// Gives each item a user of its own, all at once.
fn each<I: Send, T: Send>(
    client: &Client,
    history: &Arc<History>,
    items: impl IntoIterator<Item = I>,
    work: impl Fn(&mut User, I) -> T + Sync,
) -> Vec<T> {
    let work = &work;
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(items.into_iter().map(|item| {
            let mut user = User::new(client, history.clone(), Rng::new(), Arc::default());
            scope.spawn(move || work(&mut user, item))
        }));
        threads.into_iter().map(|thread| thread.join().expect("a client has a bug")).collect()
    })
}

fn ask_all(
    user: &mut User,
    workload: &Workload,
    jobs: &BTreeMap<Job, BTreeSet<Question>>,
) -> Option<(Trace, Vec<RunId>)> {
    let (trace, mut runs) = (user.import(workload)?, Vec::new());
    for (job, questions) in jobs {
        let request = RunRequest { partitions: Some(1), ..User::plain_request(&trace, job) };
        let run = user.submit(&trace, job, &request)?;
        ask_each(user, &trace, run, questions);
        runs.push(run);
    }
    Some((trace, runs))
}

fn ask_each(user: &mut User, trace: &Trace, run: RunId, questions: &BTreeSet<Question>) {
    user.await_run(run);
    for question in questions {
        user.ask(trace, run, question.clone());
    }
}

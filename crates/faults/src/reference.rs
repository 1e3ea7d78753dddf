//! The right answers: those of a new cluster without faults, with each run in one partition.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use fastrand::Rng;
use ripplecast_api::{Client, RunId, RunRequest, RunState, TraceId};

use crate::cluster::Cluster;
use crate::history::{Call, Entry, History, Reply};
use crate::load::User;
use crate::menu::{Job, Question, Workload};
use crate::trial::LIMIT;

/// Hashes of what clients must see.
#[derive(Default)]
pub struct Reference {
    pub summaries: BTreeMap<Workload, String>,
    pub results: BTreeMap<Job, String>,
    pub answers: BTreeMap<(Job, Question), String>,
}

/// The trace and the job of each run that a client was told of.
pub fn runs_of(entries: &[Entry]) -> BTreeMap<RunId, (TraceId, Job)> {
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
    /// Covers all that was answered in these histories.
    pub fn make(binary: &Path, dir: &Path, histories: &[Vec<Entry>]) -> anyhow::Result<Self> {
        let history = Arc::new(History::create(dir)?);
        let cluster = Cluster::start(binary, dir, 2, false)?;
        let both_up = || cluster.status().is_some_and(|status| status.servers.len() == 2);
        ensure!(history.expect("two servers start", LIMIT, both_up), "no reference cluster");
        Self::ask(&cluster.client, &history, histories)
    }

    /// The same from a cluster that is up, with a new `history` of its own.
    pub fn ask(
        client: &Client,
        history: &Arc<History>,
        histories: &[Vec<Entry>],
    ) -> anyhow::Result<Self> {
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
        std::thread::scope(|scope| {
            for (workload, jobs) in &wanted {
                let user = User::new(client, history.clone(), Rng::new(), Arc::default());
                scope.spawn(move || ask_all(user, workload, jobs));
            }
        });
        Self::of(&History::read(&history.dir)?).context("the cluster without faults failed")
    }

    pub fn of(entries: &[Entry]) -> anyhow::Result<Self> {
        let (runs, mut reference) = (runs_of(entries), Self::default());
        for entry in entries {
            match (entry.call.clone(), entry.reply.clone()) {
                (_, Reply::Error(_) | Reply::Run { state: RunState::Failed, .. }) => {
                    anyhow::bail!("{entry:?}")
                }
                (Call::AwaitTrace { workload, .. }, Reply::Trace { summary, .. }) => {
                    reference.summaries.insert(workload, summary)
                }
                (_, Reply::Run { run, result: Some(result), .. }) => {
                    reference.results.insert(runs[&run].1.clone(), result)
                }
                (Call::Ask { run, question }, Reply::Answer { hash, .. }) => {
                    reference.answers.insert((runs[&run].1.clone(), question), hash)
                }
                _ => None,
            };
        }
        Ok(reference)
    }
}

fn ask_all(mut user: User, workload: &Workload, jobs: &BTreeMap<Job, BTreeSet<Question>>) {
    let Some(trace) = user.import(workload) else { return };
    for (job, questions) in jobs {
        let request = RunRequest { partitions: Some(1), ..User::plain_request(&trace, job) };
        let Some(run) = user.submit(&trace, job, &request) else { return };
        user.await_run(run);
        for question in questions {
            user.ask(&trace, run, question.clone());
        }
    }
    user.delete_trace(&trace.name, trace.id);
}

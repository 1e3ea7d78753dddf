//! Clients that import traces, run scenarios and ask questions, and that change their minds.

use std::collections::VecDeque;

use ripplecast_api::RunId;
use ripplecast_synth::Spec;
use ripplecast_trace::RankId;

use super::stale::News;
use super::user::{Trace, User, key_of};
use crate::menu::{Job, Workload};

const KEPT_RUNS: usize = 4;
/// More than run at once, so that some must queue.
const BURST_RUNS: usize = 10;
/// More than one user may have in the queue.
const FLOOD_RUNS: usize = 240;

/// Works on traces that stay to the end, and so outlive the disks that they were built on.
pub(super) fn keep_running(mut user: User, workloads: &[Workload]) {
    let traces: Vec<Trace> = workloads.iter().filter_map(|it| user.import(it)).collect();
    let mut kept: VecDeque<(&Trace, RunId)> = VecDeque::new();
    while let Some(trace) = user.rng.choice(&traces) {
        kept.extend(run_once(&mut user, trace).map(|run| (trace, run)));
        let (trace, run) = user.rng.choice(&kept).copied().unwrap_or((trace, trace.recorded));
        user.ask_anything(trace, run);
        if kept.len() > KEPT_RUNS {
            let (trace, run) = kept.pop_front().expect("there are several");
            user.race(|user| user.ask_anything(trace, run), |user| user.delete_run(run));
            user.team.tell(News::Run(trace.clone(), run));
            user.look(run);
        }
        if !user.goes_on(400) {
            break;
        }
    }
    for (trace, run) in kept {
        user.look(run);
        user.ask_anything(trace, run);
    }
    for trace in &traces {
        user.ask_anything(trace, trace.recorded);
        user.list_runs(trace);
        user.delete_trace(&trace.name, trace.id);
    }
}

/// Keeps a run that may be swept under way, which the mix of the other clients seldom does.
pub(super) fn keep_sweeping(mut user: User, workload: &Workload) {
    let Some(trace) = user.import(workload) else { return };
    while user.goes_on(100) {
        let job = Job::draw_with_one_clock(workload.clone(), &mut user.rng);
        run_as_planned(&mut user, &trace, &job);
    }
    user.delete_trace(&trace.name, trace.id);
}

/// Fills the queue. It then cancels all but the last few, which waited longest for a place.
pub(super) fn flood(mut user: User, workload: &Workload) {
    let Some(trace) = user.import(workload) else { return };
    let half = |user: &mut User| {
        let mut one = || {
            let job = Job::draw(trace.workload.clone(), &mut user.rng);
            user.submit(&trace, &job, &User::plain_request(&trace, &job))
        };
        Vec::from_iter((0..FLOOD_RUNS / 2).filter_map(|_| one()))
    };
    let mut runs = <[_; 2]>::from(user.race(half, half)).concat();
    runs.sort_unstable();
    user.list_runs(&trace);
    runs.iter().rev().skip(KEPT_RUNS).for_each(|&run| user.cancel(run));
    runs.into_iter().for_each(|run| user.await_run(run));
    user.delete_trace(&trace.name, trace.id);
}

/// Leaves every choice to the planner, asks one question, and deletes the run.
pub(super) fn run_as_planned(user: &mut User, trace: &Trace, job: &Job) {
    let Some(run) = user.submit(trace, job, &User::plain_request(trace, job)) else { return };
    user.await_run(run);
    user.team.tell(News::Run(trace.clone(), run));
    user.ask_anything(trace, run);
    user.delete_run(run);
}

fn submit(user: &mut User, trace: &Trace) -> Option<RunId> {
    let job = Job::draw(trace.workload.clone(), &mut user.rng);
    let request = user.request(trace, &job);
    let submit = |user: &mut User| user.submit(trace, &job, &request);
    user.race(submit, submit).0
}

fn run_once(user: &mut User, trace: &Trace) -> Option<RunId> {
    let run = submit(user, trace)?;
    match user.rng.u8(..12) {
        0 => drop(user.race(|user| user.await_run(run), |user| user.cancel(run))),
        1 => drop(user.race(|user| user.await_run(run), |user| user.delete_run(run))),
        2..6 => user.ask_anything(trace, run),
        _ => {}
    }
    user.await_run(run);
    user.team.tell(News::Run(trace.clone(), run));
    user.ask_anything(trace, run);
    user.look(run);
    Some(run)
}

/// Imports in ways that must all give the same trace, and deletes it while it is in use.
pub(super) fn keep_importing(mut user: User, workloads: &[Workload]) {
    while user.goes_on(1000) {
        let workload = &workloads[user.rng.usize(..workloads.len())];
        let (name, spec) = (User::new_name(), workload.spec());
        let part = |part: &str| Spec { part: part.parse().expect("it is a part"), ..spec.clone() };
        if user.rng.bool() {
            user.send(&name, &part("0/2"), false);
            user.send(&name, &spec, true);
        } else {
            // Neither asks for the seal, as if both had died after their last chunk.
            user.race(
                |user| user.send(&name, &part("0/2"), false),
                |user| user.send(&name, &part("1/2"), false),
            );
        }
        let Some(trace) = user.await_trace(&name, workload) else { continue };
        user.team.tell(News::Sealed(trace.id));
        contradict(&mut user, &trace, &part("0/64"));
        user.ask_anything(&trace, trace.recorded);
        if workload == &workloads[workloads.len() - 1] && user.rng.bool() {
            let runs: Vec<_> = (0..BURST_RUNS).filter_map(|_| submit(&mut user, &trace)).collect();
            runs.into_iter().for_each(|run| user.await_run(run));
        }
        let last = submit(&mut user, &trace);
        user.list_runs(&trace);
        user.race(
            |user| user.ask_anything(&trace, trace.recorded),
            |user| user.delete_trace(&name, trace.id),
        );
        user.team.tell(News::Run(trace.clone(), trace.recorded));
        last.into_iter().for_each(|run| user.look(run));
    }
}

/// Gives a sealed trace one of its own chunks, and then other bytes under the same key.
fn contradict(user: &mut User, trace: &Trace, first_ranks: &Spec) {
    let mut chunk = first_ranks.in_memory().chunks(RankId(0)).swap_remove(0);
    user.upload(trace.id, std::slice::from_ref(&chunk), true);
    chunk.bytes = chunk.bytes.slice(1..);
    user.upload(trace.id, std::slice::from_ref(&chunk), true);
    user.read_back(key_of(trace.id, &chunk), None);
}

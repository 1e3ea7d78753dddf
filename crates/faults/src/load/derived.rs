//! A client of traces that share chunks, and of runs that simulate only what differs.
//!
//! One derived trace stays to the end, long after its source. Then it is built once more, which
//! reads every chunk.

use super::runs::run_as_planned;
use super::user::{Trace, User};
use crate::menu::{Job, Workload};

const RUNS_A_TURN: usize = 4;

pub(super) fn keep_deriving(mut user: User, lasting: &Workload, passing: &Workload) {
    let Some(lasting) = user.import(lasting) else { return };
    loop {
        (0..RUNS_A_TURN).for_each(|_| run_locally(&mut user, &lasting));
        let Some(source) = user.import(passing) else { continue };
        if let Some(copy) = derive(&mut user, &source) {
            let mut pair = [source, copy];
            user.rng.shuffle(&mut pair);
            let [gone, left] = pair;
            user.race(
                |user| run_locally(user, &left),
                |user| user.delete_trace(&gone.name, gone.id),
            );
            user.rebuild(left.id);
            outlive(&mut user, &left);
        }
        if !user.goes_on(400) {
            break outlive(&mut user, &lasting);
        }
    }
}

fn derive(user: &mut User, source: &Trace) -> Option<Trace> {
    let name = user.restep(&source.name, &source.workload);
    user.await_trace(&name, &source.workload.derived())
}

/// Deletes a trace while a copy of it is built, and then the copy.
fn outlive(user: &mut User, trace: &Trace) {
    let name = user.restep(&trace.name, &trace.workload);
    user.delete_trace(&trace.name, trace.id);
    if let Some(copy) = user.await_trace(&name, &trace.workload.derived()) {
        user.ask_anything(&copy, copy.recorded);
        user.delete_trace(&copy.name, copy.id);
    }
}

fn run_locally(user: &mut User, trace: &Trace) {
    let job = Job::draw_local(trace.workload.clone(), &mut user.rng);
    run_as_planned(user, trace, &job);
}

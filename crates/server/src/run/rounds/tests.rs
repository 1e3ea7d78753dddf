use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use ripplecast_api::RunRequest;
use ripplecast_control::{Caller, Catalogue, JobId};
use ripplecast_sim::Scenario;
use ripplecast_store::Owner;
use ripplecast_synth::{Pattern, Spec};

use crate::run::record::{self, Finished};
use crate::run::results::{Results, check_starts, disagreement};
use crate::run::state::{Rest, STATE_KIND, State};
use crate::run::{self, summary};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_run_whose_cached_starts_keep_vanishing_finds_them_again() {
    let spec = Spec::new(Pattern::Coupled, 128, 500, 5);
    loses_starts(spec, &[("jitter", "share=2%,step=1..")], 1).await;
}

/// Its trials keep no tallies, so a start can also vanish between them and the task that needs it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_swept_run_whose_cached_starts_keep_vanishing_finds_them_again() {
    let flags = [("jitter", "share=2%,pattern=periodic"), ("noise-clock", "exact")];
    loses_starts(Spec::new(Pattern::SplitUncut, 256, 24, 5), &flags, 25).await;
}

/// Makes runs while their cached states are deleted, until so many `runs` have lost one.
async fn loses_starts(spec: Spec, flags: &[(&str, &str)], runs: usize) {
    let folder = tempfile::tempdir().unwrap();
    let (server, trace) = crate::testing::server_with(folder.path(), &spec).await;
    let run = async |partitions| {
        let mut scenario = Scenario::default();
        flags.iter().for_each(|(flag, text)| scenario.add_flag(flag, text).unwrap());
        let request = RunRequest { scenario, partitions, fresh: true, ..RunRequest::default() };
        let id = run::submit(&server, Caller::admin(), &trace, request).await.unwrap();
        let ended = |all: &Arc<Catalogue>| {
            all.runs.get(&id).filter(|_| !all.jobs.contains_key(&JobId::Run(id)))
        };
        let digest = summary(&*server.control.until(ended).await).unwrap().digest;
        let stretches = run::open(&server, id).await.unwrap().stretches.clone();
        (digest, Vec::from_iter(stretches.into_iter().filter_map(|own| own.end)))
    };
    let ((expected, _), (digest, starts)) = (run(Some(1)).await, run(None).await);
    assert_eq!(digest, expected);
    assert!(starts.len() > 1 && starts.iter().all(State::is_only_cached), "{starts:?}");

    let (store, is_over) = (server.store.clone(), Arc::new(AtomicBool::new(false)));
    let over = is_over.clone();
    let thief = std::thread::spawn(move || {
        while !over.load(Relaxed) {
            let runs = store.cache().owners().into_iter().filter(|it| matches!(it, Owner::Run(_)));
            runs.for_each(|owner| store.cache().free_kind(owner, STATE_KIND));
            std::thread::sleep(std::time::Duration::from_micros(100));
        }
    });
    // Only a state that has been lost is stored.
    let mut losers = 0;
    for _ in 0..50 * runs {
        let (digest, starts) = run(None).await;
        assert_eq!(digest, expected);
        losers += usize::from(starts.iter().any(|own| own.stored().is_some()));
        if losers == runs {
            break;
        }
    }
    is_over.store(true, Relaxed);
    thief.join().unwrap();
    assert_eq!(losers, runs);
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_saved_slab_that_began_from_a_wrong_start_is_never_published() {
    let folder = tempfile::tempdir().unwrap();
    let spec = Spec::new(Pattern::Split, 96, 70, 5);
    let (server, trace) = crate::testing::server_with(folder.path(), &spec).await;
    let mut scenario = Scenario::default();
    scenario.add_flag("jitter", "share=2%,pattern=periodic").unwrap();
    scenario.add_flag("noise-clock", "exact").unwrap();
    let request = RunRequest { scenario, fresh: true, ..RunRequest::default() };
    let id = run::submit(&server, Caller::admin(), &trace, request).await.unwrap();
    let ended = |all: &Arc<Catalogue>| {
        all.runs.get(&id).filter(|_| !all.jobs.contains_key(&JobId::Run(id)))
    };
    let spec = run::Spec::of(&*server.control.until(ended).await).unwrap();
    let published = run::open(&server, id).await.unwrap();
    check_starts(published.stretches.iter()).unwrap();
    let mut stretches = published.stretches.clone();

    // The later slabs were saved by one attempt, and a team's head sends the rest to the next.
    let at = stretches.iter().position(|own| own.baton.is_some()).expect("it was swept");
    let (window, owner) = (stretches[at].windows.start, stretches[at].owner);
    let rest = Some(Rest::Inline("another state".into()));
    stretches[at].baton = Some(State { rest, ..stretches[at].baton.clone().unwrap() });
    let mut finished = Vec::from_iter(stretches.into_iter().map(|own| (own, Vec::new())));
    let saved: Vec<Finished> = record::decode(&record::encode(&finished.split_off(at))).unwrap();
    let mut results = Results::known(saved, 0);
    results.merge(record::decode(&record::encode(&Results::known(finished, 0))).unwrap());
    let passes = spec.passes(&(&published.graph.plan).into()).unwrap();
    let outcome = results.publish(&server, (owner, Instant::now()), (&spec, None), &passes).await;
    assert_eq!(outcome, Err(disagreement(window)));
    server.stop().await;
}

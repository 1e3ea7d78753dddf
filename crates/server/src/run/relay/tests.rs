use std::sync::Arc;
use std::time::Instant;

use ripplecast_api::RunRequest;
use ripplecast_control::{Caller, Catalogue, JobId};
use ripplecast_sim::Scenario;
use ripplecast_synth::Pattern;

use crate::run::record::{self, Finished};
use crate::run::results::Results;
use crate::run::state::{Rest, State};
use crate::run::{self, Spec};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_saved_slab_that_began_from_a_wrong_baton_is_never_published() {
    let folder = tempfile::tempdir().unwrap();
    let spec = ripplecast_synth::Spec::new(Pattern::Split, 96, 70, 5);
    let (server, trace) = crate::testing::server_with(folder.path(), &spec).await;
    let mut scenario = Scenario::default();
    scenario.add_flag("jitter", "share=2%,pattern=periodic").unwrap();
    scenario.add_flag("noise-clock", "exact").unwrap();
    let request = RunRequest { scenario, fresh: true, ..RunRequest::default() };
    // A task that overtakes its sweep needs no baton, so not every run has one to falsify.
    let mut tries = 1..50;
    let (spec, published) = loop {
        let id = run::submit(&server, Caller::admin(), &trace, request.clone()).await.unwrap();
        let ended = |all: &Arc<Catalogue>| {
            all.runs.get(&id).filter(|_| !all.jobs.contains_key(&JobId::Run(id)))
        };
        let spec = Spec::of(&*server.control.until(ended).await).unwrap();
        let published = run::open(&server, id).await.unwrap();
        super::check_batons(published.stretches.iter()).unwrap();
        if published.stretches.iter().any(|own| own.baton.is_some()) || tries.next().is_none() {
            break (spec, published);
        }
    };
    let mut stretches = published.stretches.clone();

    // The later slabs were saved by one attempt, and a team's head sends the rest to the next.
    let at = stretches.iter().position(|own| own.baton.is_some()).expect("it was relayed");
    let (window, owner) = (stretches[at].windows.start, stretches[at].owner);
    let rest = Some(Rest::Inline("another state".into()));
    stretches[at].baton = Some(State { rest, ..stretches[at].baton.clone().unwrap() });
    let mut finished = Vec::from_iter(stretches.into_iter().map(|own| (own, Vec::new())));
    let saved: Vec<Finished> = record::decode(&record::encode(&finished.split_off(at))).unwrap();
    let mut results = Results::known(saved, 0);
    results.merge(record::decode(&record::encode(&Results::known(finished, 0))).unwrap());
    let passes = spec.passes(&(&published.graph.plan).into()).unwrap();
    let outcome = results.publish(&server, (owner, Instant::now()), (&spec, None), &passes).await;
    assert_eq!(outcome, Err(super::disagreement(window)));
    server.stop().await;
}

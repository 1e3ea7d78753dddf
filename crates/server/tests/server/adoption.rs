//! Servers that give up their history for another.

use std::sync::Arc;

use ripplecast_api::RunId;
use ripplecast_control::Command;
use ripplecast_server::{Ended, Server, query};
use ripplecast_synth::{Pattern, Spec};
use serde_json::{Value, to_value};

use crate::build::{ended, upload};
use crate::common::{cluster, member, recover, start};

async fn stalls(server: &Arc<Server>, run: RunId) -> Value {
    to_value(
        query::ask(server, run, ripplecast_api::queries::StallsQuery::default()).await.unwrap(),
    )
    .unwrap()
}

/// Makes the next run's number the same in every history, as it rarely is by chance.
async fn align_runs(server: &Server) {
    const TARGET: u64 = 15_000_000;
    for skips_left in [2, 1] {
        let catalogue = server.control.catalogue();
        let next = (0..TARGET).find(|&it| !catalogue.run_is_deleted(RunId(it))).unwrap();
        let roll = (TARGET - next) / skips_left - 1_000_000;
        server.control.propose(Command::SkipRunsAtRandom { roll }).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_answers_nothing_from_a_run_of_the_history_that_it_gave_up() {
    let folder = tempfile::tempdir().unwrap();
    let old = cluster(folder.path(), 2).await;
    for server in &old {
        server.control.until(|catalogue| (catalogue.voters.len() == 2).then_some(())).await;
    }
    for server in &old {
        server.stop().await;
    }
    let ids = Vec::from_iter(old.into_iter().map(|server| server.id));

    // Each is recovered at a new address, where the other does not look for it.
    let mut halves = Vec::new();
    for index in 0..2 {
        let heir = recover(member(folder.path(), index, None)).await;
        heir.control.until(|it| (!it.is_alive(ids[1 - index])).then_some(())).await;
        align_runs(&heir).await;
        let helper = start(member(folder.path(), 2 + index, Some(&heir))).await;
        let spec =
            Spec::new(Pattern::Split, 16, 4, 9).with_stall(3 + 7 * index as u32, 2, 300_000_000);
        upload(&heir, &spec.in_memory());
        let run = ended(&heir).await.recorded_run.unwrap();
        heir.control.until(|catalogue| catalogue.jobs.is_empty().then_some(())).await;
        let answer = stalls(&heir, run).await;
        halves.push((heir, helper, run, answer));
    }
    let (later, later_helper, run, answer) = halves.pop().unwrap();
    let (earlier, earlier_helper, lost_run, lost_answer) = halves.pop().unwrap();
    assert!(run == lost_run && answer != lost_answer);

    later.control.adopt(std::slice::from_ref(&earlier.address), true).await.unwrap();
    assert_eq!(earlier.ended().await, Ended::Renewed);
    earlier.stop().await;
    let earlier = start(earlier.config.clone()).await;
    assert_eq!(stalls(&earlier, run).await, answer);
    for server in [earlier, earlier_helper, later, later_helper] {
        server.stop().await;
    }
}

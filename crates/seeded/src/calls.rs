//! One seed of single calls that meet a fault at the very server that they go to.
//!
//! Consecutive seeds go through every call, fault and aim. With other servers to turn to, a call
//! must succeed within 2 s. A client that knows only a server that is cut off gets its error by then.
//! After one such round comes another, in which the server's whole zone fails, and with it the next in the client's list.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use fastrand::Rng;
use ripplecast_api::upload::BatchWriter;
use ripplecast_api::{ApiError, Client, ErrorKind};
use ripplecast_faults::{History, User};
use ripplecast_synth::{Pattern, Spec};
use ripplecast_trace::{Chunk, RankId, TraceHeader};
use serde_json::{Value, json};

use crate::cluster::{Cluster, Settings};
use crate::delays::MOST_LOST;
use crate::fault::{Aim, Fault, Fault::*};
use crate::{client, network};

const FAULTS: [Fault; 5] = [Isolate, Pause, Destroy, Deafen, Mute];
const MOST_LOST_WITH_ZONE: Duration = Duration::from_secs(5);
const CALLS: [&str; 4] = ["question", "pin", "delete", "upload"];

/// Says what it measured.
pub fn run(
    settings: Settings,
    history: &Arc<History>,
    seed: u64,
    mut rng: Rng,
) -> anyhow::Result<String> {
    let (name, rest) = (CALLS[seed as usize % CALLS.len()], seed as usize / CALLS.len());
    let (fault, aim) = (FAULTS[rest % FAULTS.len()], Aim::ALL[rest / FAULTS.len() % 2]);
    let hits_zone = rest / FAULTS.len() / 2 % 2 == 1;
    let settings = if hits_zone { Settings { servers: 6, zones: 3, ..settings } } else { settings };
    let mut cluster = Cluster::start(settings);
    ensure!(cluster.expect_whole(history), "the cluster did not start");
    let mut user = User::new(&cluster.client, history.clone(), rng.fork(), Arc::default());
    user.send("t", &Spec::new(Pattern::Ocean, 64, 4, 1), true);
    let ready = cluster.client.wait_for_trace("t", |_| {})?.id;
    let open = user.create("open", TraceHeader { ranks: 1, ..TraceHeader::default() });
    let mut batch = BatchWriter::default();
    batch.chunk(&Chunk { rank: RankId(0), number: 0, bytes: vec![7; 300_000].into() });
    let (batch, open) = (batch.finish(), open.expect("there is no fault yet"));
    let call = |client: &Client| -> Result<(), ApiError> {
        match name {
            "question" => client.get::<Value>("/v1/runs/t/steps", &()).map(drop),
            "pin" => client.post::<Value>("/v1/traces/t/pin", &json!({})).map(drop),
            "delete" => client.delete::<Value>(&format!("/v1/traces/t?id={ready}")).map(drop),
            _ => client.post_bytes(&format!("/v1/uploads/{open}/chunks"), batch.clone()).map(drop),
        }
    };

    let hit = aim.choose(&cluster, &mut rng);
    let mut order = Vec::from_iter((0..settings.servers).map(|it| (hit + it) % settings.servers));
    if hits_zone {
        order.swap(1, settings.zones);
    }
    let [lone, usual] = [1, settings.servers].map(|count| {
        let order = order[..count].iter().copied();
        let client = Client::new(&client::config(order.clone()))?.at(order.map(network::address))?;
        client.traces().map(|_| client)
    });
    let (lone, usual) = (lone?.with_patience(Duration::ZERO), usual?);
    order[..=usize::from(hits_zone)]
        .iter()
        .for_each(|&it| fault.inject(&mut cluster, it, &mut rng));
    let begun = Instant::now();
    let (refused, (outcome, took)) = std::thread::scope(|scope| {
        let can_answer = !matches!(fault, Pause | Destroy);
        let alone = can_answer.then(|| scope.spawn(|| (call(&lone), begun.elapsed())));
        let with_others = (call(&usual), begun.elapsed());
        (alone.map(|thread| thread.join().expect("a client has a bug")), with_others)
    });
    let mut said = format!("{name} {fault:?} {aim:?} took {took:.2?}");
    let limit = if hits_zone { MOST_LOST_WITH_ZONE } else { MOST_LOST };
    ensure!(outcome.is_ok() && took <= limit, "{said}: {outcome:?}");
    if let Some((outcome, took)) = refused {
        said += &format!(", and alone {took:.2?}");
        let is_refused = outcome.as_ref().is_err_and(|it| it.kind == ErrorKind::Unavailable);
        ensure!(is_refused && took <= MOST_LOST, "{said}: {outcome:?}");
    }
    Ok(said)
}

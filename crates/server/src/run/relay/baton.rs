//! How a baton goes from one slab's server to the next.
//!
//! The next server asks for each part long before there is one, so it takes a single trip. The saved
//! copy, which the leader tells of, is for those that could not ask or got no answer. Every copy of a
//! shard's state is the same, so parts from any source may be mixed.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use ripplecast_api::ApiError;
use ripplecast_net::{Frame, Lane, Payload, Request};
use ripplecast_sim::Slab;
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, watch};
use tokio_util::sync::CancellationToken;

use crate::Server;
use crate::calls::NO_TIMEOUT;
use crate::run::member::mailboxes;
use crate::run::messages::Address;
use crate::run::record;
use crate::run::state::State;

/// The start of a window in one pass of the attempt that a task belongs to.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Place {
    pub task: Address,
    pub pass: u32,
    pub window: u32,
}

/// Where a slab's start is to be had.
#[derive(Serialize, Deserialize)]
pub(super) struct Source {
    /// If it is saved already.
    pub saved: Option<State>,
    /// Otherwise, whom to ask for it.
    pub after: Vec<ServerId>,
}

/// An encoded [`Checkpoint`].
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Baton {
    /// That of some shards, or of all.
    Part(Payload),
    /// It came in so many parts.
    Ended(usize),
    Saved(State),
}

/// It is answered once the server has that part of the baton.
#[derive(Serialize, Deserialize)]
struct GetBaton(Place, usize);

impl Request for GetBaton {
    const NAME: &'static str = "run.baton";
    const LANE: Lane = Lane::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = Baton;
}

#[derive(Serialize, Deserialize)]
pub(super) struct Known(pub Place, pub State);

impl Frame for Known {
    const NAME: &'static str = "run.baton_saved";
}

/// A baton's parts so far. Any but a part is the last, and stands for all later ones too.
pub(super) type Slot = watch::Sender<Vec<Baton>>;

/// What a server keeps of one attempt's relays.
#[derive(Default)]
pub(in crate::run) struct Batons {
    /// By pass and window.
    held: Mutex<BTreeMap<(u32, u32), Slot>>,
    sweeping: watch::Sender<usize>,
}

impl Batons {
    pub(super) fn at(&self, place: Place) -> Slot {
        self.held.lock().entry((place.pass, place.window)).or_default().clone()
    }

    async fn until<T>(&self, place: Place, find: impl Fn(&[Baton]) -> Option<T>) -> T {
        let held = self.at(place);
        let found =
            held.subscribe().wait_for(|all| find(all).is_some()).await.map(|all| find(&all));
        found.ok().flatten().expect("the sender is held")
    }

    async fn get(&self, place: Place, part: usize) -> Baton {
        let is_last = |own: &&Baton| !matches!(own, Baton::Part(_));
        self.until(place, |all| all.get(part).or(all.last().filter(is_last)).cloned()).await
    }

    async fn saved(&self, place: Place) -> State {
        self.until(
            place,
            |all| if let [Baton::Saved(state)] = all { Some(state.clone()) } else { None },
        )
        .await
    }

    /// Whether sweeps need all of so many cores. The whole run waits for them, so its other work
    /// should then [give way](Self::give_way).
    pub fn fill(&self, cores: usize) -> bool {
        *self.sweeping.borrow() >= cores.max(1)
    }

    pub async fn give_way(&self, cores: usize) {
        self.sweeping.subscribe().wait_for(|&sweeps| sweeps < cores.max(1)).await.ok();
    }
}

/// Counts as a sweep until it is dropped.
pub(super) struct Sweeping<'a>(&'a Batons);

impl<'a> Sweeping<'a> {
    pub fn new(batons: &'a Batons) -> Self {
        batons.sweeping.send_modify(|sweeps| *sweeps += 1);
        Self(batons)
    }
}

impl Drop for Sweeping<'_> {
    fn drop(&mut self) {
        self.0.sweeping.send_modify(|sweeps| *sweeps -= 1);
    }
}

pub(super) fn register(server: &Arc<Server>) {
    server.handle(|server, _, GetBaton(place, part)| async move {
        mailboxes(&server, place.task).0.batons.get(place, part).await
    });
    server.on_frame(|server, _, Known(place, state)| {
        mailboxes(server, place.task).0.batons.at(place).send_replace(vec![Baton::Saved(state)]);
    });
}

/// Passes the parts of the slab's start on as they come, and says when they have `begun` to.
pub(super) async fn receive(
    (server, batons): (&Server, &Batons),
    (first, Source { saved: start, after }): (Place, &Source),
    in_strips: bool,
    parts: mpsc::UnboundedSender<Bytes>,
    begun: &CancellationToken,
) -> Result<(), ApiError> {
    let ask = |(from, part)| async move {
        if from == server.id {
            return Some((from, batons.get(first, part).await));
        }
        Some((from, server.net.call(from, &GetBaton(first, part), NO_TIMEOUT).await.ok()?))
    };
    let count = if in_strips { Slab::PARTS } else { 1 };
    let each = after.iter().flat_map(|&from| (0..=count).map(move |part| (from, part)));
    // By server, the parts that have come, and how many there are.
    let mut counts = BTreeMap::<ServerId, (usize, Option<usize>)>::new();
    let mut asked = FuturesUnordered::from_iter(each.map(ask));
    let mut saved = pin!(batons.saved(first));
    let state = loop {
        let (from, baton) = match start {
            Some(state) => break state.clone(),
            None => tokio::select! {
                biased;
                Some(reply) = asked.next() => match reply {
                    Some(reply) => reply,
                    None => continue,
                },
                state = &mut saved => break state,
            },
        };
        let (come, all) = counts.entry(from).or_default();
        match baton {
            Baton::Part(Payload(bytes)) => {
                *come += 1;
                parts.send(bytes).ok();
                begun.cancel();
            }
            Baton::Ended(count) => *all = Some(count),
            Baton::Saved(state) => break state,
        }
        if *all == Some(*come) {
            return Ok(());
        }
    };
    let start =
        state.load(server).await?.ok_or(ApiError::unavailable("a sweep's start was lost"))?;
    parts.send(record::encode(&start)).ok();
    begun.cancel();
    Ok(())
}

//! The relay, for segments that are too long to be one server's task.
//!
//! Servers unpack *slabs* of such a segment ahead, and [sweep](ripplecast_sim::Slab) them in turn for
//! the clocks alone. Each hands its end to the next as the *baton*, and saves it. From there an ordinary
//! task runs the engine, so all slabs run side by side.
//!
//! A sweep only makes a start known early. The task before it ends with the same bytes, which is
//! [checked](check_batons) before a run is published, and which stands in for any sweep that fails.

mod baton;
mod member;
mod plan;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Instant;

use futures::StreamExt;
use futures::future::{AbortHandle, Abortable, BoxFuture, FutureExt};
use futures::stream::FuturesUnordered;
use ripplecast_api::ApiError;
use ripplecast_schedule::{Limits, Relay, RelayAction, Sweep, Workers};
use tokio::time::sleep_until;

pub(super) use self::baton::Batons;
use self::baton::{Known, Place, Source};
pub(super) use self::member::register;
use self::member::{SweepSlab, Swept};
pub(super) use self::plan::{RelayPlan, beats_a_difference, passes_of_groups, plan, wiring};
use super::leader::Leader;
use super::messages::Failure;
use super::record::Stretch;
use crate::Server;
use crate::calls::Until;
use crate::run::state::State;

/// A sweep that straggles gets a backup, so silence need not end one soon.
const LIMITS: Limits = Limits { leniency: 2 };

type Reply = (Sweep, Result<Swept, Failure>);

fn disagreement(window: u32) -> ApiError {
    let cause = format!("the sweep and the engine disagree before window {window}");
    ApiError::internal(cause).cure("run it with --partitions N")
}

/// Checks that the engine reached every baton that a stretch began from, whichever attempts and
/// teams the two stretches come from.
pub(super) fn check_batons<'a>(
    all: impl Iterator<Item = &'a Stretch> + Clone,
) -> Result<(), ApiError> {
    let ends = BTreeMap::from_iter(all.clone().map(|own| ((own.pass, own.windows.end), &own.end)));
    let is_unreached = |own: &&Stretch| {
        own.baton.is_some() && ends.get(&(own.pass, own.windows.start)) != Some(&&own.baton)
    };
    all.into_iter().find(is_unreached).map_or(Ok(()), |own| Err(disagreement(own.windows.start)))
}

/// The leader's side of one pass's relay. Dropping it ends the sweeps.
pub(super) struct Sweeps<'a> {
    leader: &'a Leader<'a>,
    pass: u32,
    plan: RelayPlan,
    relay: Relay,
    /// By window, the states that are saved.
    starts: BTreeMap<u32, State>,
    sent: BTreeMap<u32, AbortHandle>,
    replies: FuturesUnordered<Abortable<BoxFuture<'static, Reply>>>,
}

impl<'a> Sweeps<'a> {
    /// `starts` has those that finished tasks have left.
    pub fn new(
        (leader, pass): (&'a Leader<'a>, u32),
        plan: RelayPlan,
        starts: BTreeMap<u32, State>,
        workers: &Workers,
    ) -> Self {
        let relay = Relay::new(Instant::now(), plan.slabs.clone());
        let (sent, replies) = Default::default();
        let mut sweeps = Self { leader, pass, plan, relay, starts, sent, replies };
        sweeps.handle_workers(workers);
        sweeps
    }

    /// Makes room for runs that have begun, and takes that of those that have ended.
    pub fn share_memory(&mut self, workers: &Workers) {
        let sharing = plan::sharing(self.leader);
        if std::mem::replace(&mut self.plan.sharing, sharing) != sharing {
            self.handle_workers(workers);
        }
    }

    pub fn handle_workers(&mut self, workers: &Workers) {
        let catalogue = self.leader.server.control.catalogue();
        let members = workers.together.iter().filter_map(|id| catalogue.members.get(id));
        self.relay.handle_servers(members.map(|own| (own.id, self.plan.slots(own))).collect());
    }

    pub fn start_of(&self, window: u32) -> Option<State> {
        self.starts.get(&window).cloned()
    }

    /// Whether a sweep has yet to find the start of this window.
    pub fn is_awaited(&self, window: u32) -> bool {
        !self.starts.contains_key(&window)
            && self.plan.slabs.binary_search_by_key(&window, |slab| slab.windows.end).is_ok()
    }

    /// Takes the state at the start of a window, from a sweep or from the engine.
    pub fn handle_start(&mut self, window: u32, state: State) -> Result<(), ApiError> {
        match self.starts.entry(window) {
            Entry::Occupied(known) if *known.get() == state => return Ok(()),
            Entry::Occupied(_) => return Err(disagreement(window)),
            Entry::Vacant(entry) => entry.insert(state.clone()),
        };
        for server in self.relay.handle_start(Instant::now(), window) {
            // One that hears neither this nor the server before it gets a backup.
            let outlet = self.leader.server.net.outlet(server);
            outlet.and_then(|outlet| outlet.send(&Known(self.place(window), state.clone()))).ok();
        }
        Ok(())
    }

    /// Goes on until a sweep has found the start of a window. It may be dropped and called again.
    pub async fn next(&mut self) -> Result<u32, ApiError> {
        loop {
            while let Some(action) = self.relay.poll_action(Instant::now()) {
                match action {
                    RelayAction::Start(sweep) => self.start(sweep),
                    RelayAction::Cancel(id) => {
                        self.sent.remove(&id).iter().for_each(|it| it.abort())
                    }
                }
            }
            let due = self.relay.poll_timeout();
            let (Sweep { id, windows, server, .. }, outcome) = tokio::select! {
                Some(reply) = self.replies.next() => match reply {
                    Ok(reply) => reply,
                    Err(_cancelled) => continue,
                },
                () = sleep_until(due.unwrap_or_else(Instant::now).into()), if due.is_some() => continue,
                else => std::future::pending().await,
            };
            self.sent.remove(&id);
            match outcome {
                Ok(Swept { end, took, sweeping_ns, lag, effort }) => {
                    tracing::debug!(?windows, %server, ?took, sweeping_ns = sweeping_ns.0, lag, ?effort, "a slab was swept");
                    self.relay.handle_success(id, took);
                    self.leader.shared.lock().results.add_effort(server, effort);
                    return self.handle_start(windows.end, end).map(|()| windows.end);
                }
                Err(Failure { error, .. }) if error.lacks_data() => return Err(error),
                Err(Failure { error, blame }) => {
                    tracing::warn!(run = %self.leader.terms.run, ?windows, %error, "a sweep failed");
                    blame.record(self.leader.server);
                    self.relay.handle_failure(id, error.is_transient());
                }
            }
        }
    }

    fn place(&self, window: u32) -> Place {
        Place { task: self.leader.terms.address(self.leader.next_task()), pass: self.pass, window }
    }

    fn start(&mut self, sweep: Sweep) {
        let member = self.leader.server.control.catalogue().members.get(&sweep.server).cloned();
        let request = SweepSlab {
            terms: self.leader.terms.clone(),
            first: self.place(sweep.windows.start),
            end: sweep.windows.end,
            source: Source {
                saved: self.start_of(sweep.windows.start),
                after: sweep.after.clone(),
            },
            waiting_cores: self.plan.waiting_cores,
            most_bytes: self.plan.most_bytes(member.as_deref()),
        };
        let (server, (abort, registration)) = (self.leader.server.clone(), AbortHandle::new_pair());
        self.sent.insert(sweep.id, abort);
        let reply = async move {
            let outcome = send(&server, &sweep, &request).await;
            (sweep, outcome)
        };
        self.replies.push(Abortable::new(reply.boxed(), registration));
    }
}

async fn send(server: &Server, sweep: &Sweep, request: &SweepSlab) -> Result<Swept, Failure> {
    let reply = server.call(sweep.server, request, Until::Silent(LIMITS)).await;
    reply.map_err(Failure::of_call(server.id, sweep.server))?
}

#[cfg(test)]
mod tests;

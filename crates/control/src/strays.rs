//! Finds servers that answer at this cluster's addresses, and yet belong to another.
//!
//! The leader's probes do so for members. This does for those that have left the list, and for a
//! first server that founded a cluster although `--join` now names another.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ripplecast_common::ApiError;
use ripplecast_trace::ServerId;
use tokio::time::{Instant, sleep};

use crate::Control;
use crate::control::Node;
use crate::discovery::{Purpose, TWIN};
use crate::identity::Contact;

/// An empty server listens twice as long before it founds a cluster.
const PERIOD: Duration = Duration::from_secs(1);
/// A server that went down this long ago is no longer looked for.
const LONGEST_ABSENCE_MS: u64 = 14 * 24 * 3_600_000;
/// Another cluster's call counts for this long.
pub(crate) const CLAIM_LASTS: Duration = Duration::from_secs(10);

impl Node {
    /// Whether this cluster's servers are in the emptied folders of most of another's `voters`.
    /// Only a take-over can then give that one a leader, and it would name other voters.
    pub fn has_superseded(&self, voters: &[Contact]) -> bool {
        let mut ours = self.known.lock().identity.voters.clone();
        ours.extend(self.replica.get().members.values().map(|member| member.contact()));
        let is_emptied = |voter: &&Contact| {
            voter.place != TWIN
                && ours.iter().any(|it| it.place == voter.place && it.id != voter.id)
        };
        2 * voters.iter().filter(is_emptied).count() > voters.len()
    }

    pub async fn call_strays(self: Arc<Self>) {
        loop {
            let next = Instant::now() + PERIOD;
            let (catalogue, me) = (self.replica.get(), self.contact.id);
            if self.leader.borrow().as_ref().is_some_and(|lead| lead.contact.id == me) {
                let recent = catalogue.departed().iter();
                let recent =
                    recent.filter(|it| it.since_unix_ms + LONGEST_ABSENCE_MS > self.unix_ms());
                let node = &self;
                let call = async |to: Contact| node.greet_with(&to, Purpose::Departed).await;
                join_all(recent.map(|it| call(it.contact()))).await;
            }
            if self.cluster() == Some(me) && catalogue.may_be_a_double() {
                for address in self.settings.join.clone() {
                    let view = self.greet(&Contact { address, ..Contact::default() }, false).await;
                    view.inspect(|view| self.give_way_to(view));
                }
            }
            drop(catalogue);
            self.outlast_other_histories().await;
            sleep(next.saturating_duration_since(Instant::now())).await;
        }
    }
}

impl Control {
    /// The server that founded this one's cluster, by which that is known.
    pub fn cluster(&self) -> Option<ServerId> {
        self.0.cluster()
    }

    /// Refuses clients while another cluster calls this server's address, since they may be that one's.
    pub fn check_own_address(&self) -> Result<(), ApiError> {
        match &self.0.known.lock().last_mistaken {
            Some((at, caller)) if at.elapsed() < CLAIM_LASTS => Err(ApiError::unavailable(format!(
                "another cluster with the same secret had a server at this address and calls from \
                 {caller}, so this one cannot tell which cluster is meant"
            ))
            .cure(
                "stop that cluster if it is no longer wanted; otherwise give each an access folder \
                 of its own, or this server another port",
            )),
            _ => Ok(()),
        }
    }
}

//! Closes the connections that this server opened and no longer uses.
//!
//! One that a call or an outlet holds is never closed here, so closing loses nothing.

use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use super::Target;
use crate::connection::Connection;
use crate::{Lane, Net, NetError};

const PERIOD: Duration = Duration::from_secs(5);
/// Opening a connection costs more than many calls, so one outlasts a user's pause for thought.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// Beyond this many, the least lately used go after one period.
const MAX_KEPT: usize = 256;
/// The table of connections and the task that drives one.
const OWN_REFERENCES: usize = 2;

impl Net {
    pub(super) async fn close_idle_connections(self) {
        loop {
            tokio::time::sleep(PERIOD).await;
            crate::buffer::trim();
            let mut connections = self.0.connections.lock();
            connections.retain(|_, connection| !connection.closed.is_cancelled());
            let mut idle_times: Vec<_> = connections.values().map(|it| it.idle_time()).collect();
            idle_times.sort_unstable();
            let limit = idle_times.get(MAX_KEPT).map_or(IDLE_TIMEOUT, |time| *time);
            // New references are made only under this lock.
            connections.retain(|_, connection| {
                let is_idle = Arc::strong_count(connection) <= OWN_REFERENCES
                    && connection.idle_time() >= limit.clamp(PERIOD, IDLE_TIMEOUT);
                if is_idle {
                    connection.fail(NetError::TimedOut);
                }
                !is_idle
            });
        }
    }

    /// For the task that drives a connection: from this `age` on, new calls open another. Resolves
    /// once the earlier ones have ended.
    pub(super) async fn retire_after(
        &self,
        age: Duration,
        key: &(Target, Lane),
        connection: &Arc<Connection>,
    ) {
        tokio::time::sleep(age).await;
        if let Entry::Occupied(listed) = self.0.connections.lock().entry(key.clone())
            && Arc::ptr_eq(listed.get(), connection)
        {
            listed.remove();
        }
        while Arc::strong_count(connection) > 1 {
            tokio::time::sleep(PERIOD).await;
        }
    }

    /// Whether a call to a server would find its connection open.
    pub fn is_connected(&self, to: ripplecast_trace::ServerId, lane: Lane) -> bool {
        let connections = self.0.connections.lock();
        connections.get(&(Target::Server(to), lane)).is_some_and(|it| !it.closed.is_cancelled())
    }

    /// How many servers this one has opened connections to.
    pub fn peers(&self) -> usize {
        let connections = self.0.connections.lock();
        let open = connections.iter().filter(|(_, connection)| !connection.closed.is_cancelled());
        let mut targets: Vec<_> = open.map(|((target, _), _)| target).collect();
        targets.dedup();
        targets.len()
    }
}

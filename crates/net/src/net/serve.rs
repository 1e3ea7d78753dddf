//! The answering end of a connection.
//!
//! A cancellable call's handler never outlives its caller's interest by more than the link's delay.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use ripplecast_trace::ServerId;
use rustc_hash::FxHashMap;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::{GREETING_TIMEOUT, Net};
use crate::connection::{Connection, Hello, Welcome, greet, greeting};
use crate::wire::{Kind, Message, Packet};
use crate::{Lane, Release, Stream};

/// Beyond this many unanswered calls from one connection, it is not read.
const MAX_CALLS_IN_FLIGHT: usize = 1024;

/// A peer that has opened a connection.
struct Caller {
    /// None if it has called by address.
    id: Option<ServerId>,
    is_same_release: bool,
    lane: Lane,
    connection: Arc<Connection>,
    slots: Arc<Semaphore>,
    /// Removing a call's entry ends its handler.
    cancellable: Mutex<FxHashMap<u64, DropGuard>>,
}

impl Net {
    /// Runs the answering end of a connection that a peer opened, until it ends.
    pub async fn serve(&self, mut stream: Stream, lane: Lane) -> io::Result<()> {
        let hello: Hello = timeout(GREETING_TIMEOUT, greeting(&mut stream)).await??;
        // Hashes compare in constant time.
        let trusted = blake3::Hash::from(hello.secret) == self.secret();
        if hello.release == Release::default() {
            return greet(&mut stream, &Welcome::Denied).await;
        } else if !trusted {
            return greet(&mut stream, &Welcome::OtherSecret).await;
        } else if !self.release().can_meet(hello.release, self.0.least_protocol.load(Relaxed)) {
            return greet(&mut stream, &Welcome::Mismatch(self.release())).await;
        }
        if hello.to.is_some_and(|to| to != self.0.id) {
            return greet(&mut stream, &Welcome::Replaced).await;
        }
        let Some(card) = hello.card else {
            return greet(&mut stream, &Welcome::Accepted(self.card())).await;
        };
        let lifetime = self.lifetime(hello.to);
        if let Some(gate) = self.gate().filter(|_| hello.to.is_some())
            && let Err(error) = gate.admit(card).await
        {
            return greet(&mut stream, &Welcome::KeptOut(error)).await;
        }
        if lane != Lane::Control {
            timeout(GREETING_TIMEOUT, self.0.opened.cancelled()).await?;
        }
        greet(&mut stream, &Welcome::Accepted(self.card())).await?;
        if let Some(is_own_user) = hello.to.and(hello.tunnel) {
            self.end_tunnel(stream, is_own_user);
            return Ok(());
        }

        let (connection, queue) = Connection::new(lifetime);
        let caller = Arc::new(Caller {
            id: hello.to.and(Some(hello.from)),
            is_same_release: hello.release == self.release(),
            lane,
            connection: connection.clone(),
            slots: Arc::new(Semaphore::new(MAX_CALLS_IN_FLIGHT)),
            cancellable: Mutex::default(),
        });
        let pump = self.pump(&connection, queue, stream, |it| self.take(caller.clone(), it));
        let ended = connection.closed.run_until_cancelled(pump).await;
        caller.cancellable.lock().clear();
        ended.map_or(Ok(()), Err)
    }

    async fn take(&self, caller: Arc<Caller>, packet: Packet) -> io::Result<()> {
        let Packet { kind, method, call, message } = packet;
        match kind {
            Kind::Frame => {
                let from = caller.id.filter(|_| caller.is_same_release);
                let from = from.ok_or(io::ErrorKind::PermissionDenied)?;
                return self.deliver(from, method, message).map_err(io::Error::other);
            }
            Kind::Cancel => {
                caller.cancellable.lock().remove(&call);
                return Ok(());
            }
            _ => {}
        }
        let slot = caller.slots.clone().acquire_owned().await.map_err(io::Error::other)?;
        let (answer, wanted) = (
            self.dispatch((caller.id, caller.is_same_release), method, message),
            CancellationToken::new(),
        );
        if kind == Kind::CancellableRequest {
            caller.cancellable.lock().insert(call, wanted.clone().drop_guard());
        }
        self.spawn(caller.lane, async move {
            let (kind, message) = match wanted.run_until_cancelled(answer).await {
                Some(Ok(reply)) => (Kind::Reply, reply),
                Some(Err(error)) => (Kind::Failure, Message::encode(&error).unwrap_or_default()),
                None => return,
            };
            caller.cancellable.lock().remove(&call);
            // A broken connection has already failed the call at the other end.
            caller.connection.send(Packet { kind, method, call, message }).ok();
            drop(slot);
        });
        Ok(())
    }
}

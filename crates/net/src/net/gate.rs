//! Lets a server's owner decide which process may speak for a server's id.
//!
//! A connection to a server's id begins with both ends' *cards*, which this crate does not look into.
//! One to an address passes no gate, and carries only introductions.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use ripplecast_trace::ServerId;
use tokio::time::{Instant, timeout};

use super::{GREETING_TIMEOUT, Net};
use crate::connection::{Hello, Welcome, greet, greeting};
use crate::{Lane, Mismatch, NetError, Release, Stream};

/// A peer that matters is called again well within this time.
const MISMATCH_LASTS: Duration = Duration::from_secs(30);
const TUNNEL_BYTES: usize = 64 << 10;

pub trait Gate: Send + Sync + 'static {
    /// What this server says of itself.
    fn card(&self) -> Bytes;
    /// The error is what the caller's calls fail with.
    fn admit(self: Arc<Self>, card: Bytes) -> BoxFuture<'static, Result<(), NetError>>;
    /// The same for the server that has answered at this address.
    fn accept(&self, card: &Bytes, address: &str) -> Result<(), NetError>;
}

impl Net {
    /// Without a gate, every peer that holds the secret is let in.
    pub fn set_gate(&self, gate: Arc<dyn Gate>) {
        *self.0.gate.write() = Some(gate);
    }

    pub(super) fn gate(&self) -> Option<Arc<dyn Gate>> {
        self.0.gate.read().clone()
    }

    pub(super) fn card(&self) -> Bytes {
        self.gate().map(|gate| gate.card()).unwrap_or_default()
    }

    /// Ends all connections that have passed the gate, and forgets all addresses.
    pub fn forget_peers(&self) {
        std::mem::replace(&mut *self.0.admitted.lock(), self.0.closed.child_token()).cancel();
        self.0.addresses.write().clear();
    }

    /// The card of the process that is this server at this address. It passes no gate.
    pub async fn knock(&self, server: ServerId, address: &str) -> Result<Bytes, NetError> {
        let hello = Hello { card: None, ..self.hello(Some(server)) };
        Ok(self.dial(hello, address, Lane::Control).await?.0)
    }

    /// Whether any server that could be a peer answers a greeting at this address.
    pub async fn is_answered_at(&self, address: &str) -> bool {
        self.dial(Hello { card: None, ..self.hello(None) }, address, Lane::Control).await.is_ok()
    }

    pub fn release(&self) -> Release {
        self.0.options.release
    }

    /// From now on, only peers that speak this protocol or a later one are let in.
    pub fn require_protocol(&self, protocol: u8) {
        self.0.least_protocol.store(protocol, Relaxed);
    }

    /// A peer that has lately refused this server for its release.
    pub fn mismatch(&self) -> Option<Mismatch> {
        let mut all = self.0.mismatches.lock();
        all.retain(|_, (_, since)| since.elapsed() < MISMATCH_LASTS);
        all.values().next().map(|(mismatch, _)| mismatch.clone())
    }

    /// Takes the other ends of [tunnels](Self::tunnel).
    pub fn on_tunnel(&self, handler: impl Fn(Stream, bool) + Send + Sync + 'static) {
        *self.0.tunnels.write() = Some(Box::new(handler));
    }

    pub(super) fn end_tunnel(&self, stream: Stream, is_own_user: bool) {
        if let Some(handler) = &*self.0.tunnels.read() {
            handler(stream, is_own_user);
        }
    }

    /// A stream that a server takes as a client's.
    pub async fn tunnel(&self, to: ServerId, is_own_user: bool) -> Result<Stream, NetError> {
        if to == self.0.id {
            let (near, far) = tokio::io::duplex(TUNNEL_BYTES);
            self.end_tunnel(Box::new(far), is_own_user);
            return Ok(Box::new(near));
        }
        let address = self.address(to).ok_or(NetError::UnknownServer(to))?;
        let hello = Hello { tunnel: Some(is_own_user), ..self.hello(Some(to)) };
        Ok(self.dial(hello, &address, Lane::Bulk).await?.1)
    }

    pub(super) fn hello(&self, to: Option<ServerId>) -> Hello {
        let (secret, from, card, release) =
            (self.secret(), self.0.id, Some(self.card()), self.release());
        Hello { protocol: release.protocol.into(), secret, from, to, card, release, tunnel: None }
    }

    /// Opens a connection, and exchanges greetings.
    pub(super) async fn dial(
        &self,
        hello: Hello,
        address: &str,
        lane: Lane,
    ) -> Result<(Bytes, Stream), NetError> {
        let open = async {
            let mut stream = self.0.dialer.dial(address, lane).await?;
            greet(&mut stream, &hello).await?;
            io::Result::Ok((greeting(&mut stream).await?, stream))
        };
        let opened = timeout(GREETING_TIMEOUT, open).await.map_err(|_| NetError::TimedOut)?;
        self.0.mismatches.lock().remove(address);
        let mismatch = |theirs| {
            let mismatch = Mismatch { address: address.to_owned(), theirs, ours: self.release() };
            self.0.mismatches.lock().insert(address.to_owned(), (mismatch.clone(), Instant::now()));
            Err(NetError::Mismatch(mismatch))
        };
        match opened.map_err(|error| NetError::of_io(address, &error))? {
            (Welcome::Accepted(card), stream) => Ok((card, stream)),
            (Welcome::Replaced, _) => Err(NetError::Replaced(address.to_owned())),
            (Welcome::Denied, _) => mismatch(Release::default()),
            (Welcome::Mismatch(theirs), _) => mismatch(theirs),
            (Welcome::OtherSecret, _) => Err(NetError::Denied(address.to_owned())),
            (Welcome::KeptOut(error), _) => Err(error),
        }
    }
}

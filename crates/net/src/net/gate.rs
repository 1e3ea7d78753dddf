//! Lets a server's owner decide which process may speak for a server's id.
//!
//! A connection to a server's id begins with both ends' *cards*, which this crate does not look into.
//! One to an address passes no gate, and carries only introductions.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use ripplecast_trace::ServerId;
use tokio::time::timeout;

use super::{GREETING_TIMEOUT, Net};
use crate::connection::{Hello, PROTOCOL_VERSION, Welcome, greet, greeting};
use crate::{Lane, NetError, Stream};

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
        Ok(self.dial(Some(server), address, Lane::Control, None).await?.0)
    }

    /// Opens a connection, and exchanges greetings.
    pub(super) async fn dial(
        &self,
        to: Option<ServerId>,
        address: &str,
        lane: Lane,
        card: Option<Bytes>,
    ) -> Result<(Bytes, Stream), NetError> {
        let (secret, from) = (self.secret(), self.0.id);
        let hello = Hello { version: PROTOCOL_VERSION, secret, from, to, card };
        let open = async {
            let mut stream = self.0.dialer.dial(address, lane).await?;
            greet(&mut stream, &hello).await?;
            io::Result::Ok((greeting(&mut stream).await?, stream))
        };
        let opened = timeout(GREETING_TIMEOUT, open).await.map_err(|_| NetError::TimedOut)?;
        match opened.map_err(|error| NetError::of_io(address, &error))? {
            (Welcome::Accepted(card), stream) => Ok((card, stream)),
            (Welcome::Replaced, _) => Err(NetError::Replaced(address.to_owned())),
            (Welcome::Denied, _) => Err(NetError::Denied(address.to_owned())),
            (Welcome::KeptOut(error), _) => Err(error),
        }
    }
}

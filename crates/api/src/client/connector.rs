//! Opens the connections of a client that has a token.
//!
//! Without TLS, the token goes to a loopback port only if its listener is this user's, root's, or
//! that of the user whom the cluster names as its own. A listener that relays the question is found
//! out, since the answer names another user.

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;

use parking_lot::Mutex;
use ripplecast_sockets::Listener;
use ureq::config::Config;
use ureq::http::StatusCode;
use ureq::unversioned::resolver::DefaultResolver;
use ureq::unversioned::transport::{ConnectionDetails, Connector, DefaultConnector, Transport};
use ureq::{Agent, Error};

use super::attempt::PROBE_TIMEOUT;
use crate::{OwnerProof, hash_token};

#[derive(Debug)]
struct Guarded {
    inner: DefaultConnector,
    token_hash: [u8; 32],
    /// Sends no token.
    asker: Agent,
    proven: Mutex<BTreeSet<u32>>,
}

pub(super) fn agent(config: Config, token: Option<&str>) -> Agent {
    let asker = Agent::new_with_config(config.clone());
    let Some(token_hash) = token.map(hash_token) else { return asker };
    let (inner, proven) = Default::default();
    let connector = Guarded { inner, token_hash, asker, proven };
    Agent::with_parts(config, connector, DefaultResolver::default())
}

impl Guarded {
    fn check(&self, address: SocketAddr) -> Result<Listener, Error> {
        let listener = Listener::at(address)?;
        let Some(user) = listener.stranger().filter(|it| !self.proven.lock().contains(it)) else {
            return Ok(listener);
        };
        let url = format!("http://{address}/v1/owner/{}", OwnerProof::subject(&self.token_hash));
        let request = self.asker.get(url).config().timeout_global(Some(PROBE_TIMEOUT)).build();
        let mut reply = request.call()?;
        let text = reply.body_mut().with_config().limit(1 << 16).read_to_vec()?;
        if serde_json::from_slice(&text).ok() == Some(OwnerProof::new(&self.token_hash, user)) {
            self.proven.lock().insert(user);
            return Ok(listener);
        }
        let kind = match reply.status() {
            StatusCode::SERVICE_UNAVAILABLE => io::ErrorKind::NotConnected,
            _ => io::ErrorKind::ConnectionRefused,
        };
        let cause = format!(
            "user {user} listens there, and has not shown that it is a server which knows \
             RIPPLECAST_TOKEN, so the token was not sent"
        );
        Err(io::Error::new(kind, cause).into())
    }

    fn connect_to(
        &self,
        address: SocketAddr,
        details: &ConnectionDetails,
    ) -> Result<Option<Box<dyn Transport>>, Error> {
        let listener = self.check(address)?;
        let mut addrs = details.resolver.empty();
        addrs.push(address);
        let details = ConnectionDetails {
            addrs,
            current_time: details.current_time.clone(),
            run_connector: details.run_connector.clone(),
            register_shutdown: details.register_shutdown.clone(),
            ..*details
        };
        let transport = self.inner.connect(&details, None)?;
        listener.confirm()?;
        Ok(transport)
    }
}

impl Connector for Guarded {
    type Out = Box<dyn Transport>;

    fn connect(
        &self,
        details: &ConnectionDetails,
        chained: Option<()>,
    ) -> Result<Option<Self::Out>, Error> {
        if details.needs_tls() {
            return self.inner.connect(details, chained);
        }
        // `localhost` has two addresses, which different users may hold.
        let mut outcome = Err(Error::HostNotFound);
        for &address in &details.addrs {
            outcome = self.connect_to(address, details);
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }
}

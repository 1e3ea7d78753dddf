//! Keeps calls from going to another cluster, which has the same secret and one of the addresses.
//!
//! A server takes a call that names its cluster, or only addresses of its own. Any other address may
//! be a tunnel or another name, so the client then asks at all of them whose they are.

use std::time::Duration;

use parking_lot::Mutex;
use ureq::Agent;
use ureq::http::{HeaderMap, HeaderValue};

use crate::{ApiError, CLUSTER_HEADER, SERVERS_HEADER};

/// So many of the addresses are named and asked.
const MOST_SERVERS: usize = 32;
const TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct Addressee {
    servers: Vec<String>,
    cluster: Mutex<Option<HeaderValue>>,
}

impl Addressee {
    pub fn new(servers: &[String]) -> Self {
        let servers = servers.iter().take(MOST_SERVERS).cloned().collect();
        Self { servers, cluster: Mutex::default() }
    }

    /// What a call says of whom it is for.
    pub fn header(&self) -> Option<(&'static str, HeaderValue)> {
        match self.cluster.lock().clone() {
            Some(cluster) => Some((CLUSTER_HEADER, cluster)),
            None if self.servers.len() == 1 => None,
            None => Some((SERVERS_HEADER, self.servers.join(",").try_into().ok()?)),
        }
    }

    /// Takes note of a server that has taken a call.
    pub fn note(&self, reply: &HeaderMap) {
        let mut cluster = self.cluster.lock();
        *cluster = cluster.take().or(reply.get(CLUSTER_HEADER).cloned());
    }

    /// Turns to the cluster of `server`, unless another answers at one of the addresses.
    pub fn settle_on(&self, agent: &Agent, server: &str) -> Result<(), ApiError> {
        let ask = |url: &str| {
            let request = agent.get(format!("{url}/healthz")).config();
            let reply = request.timeout_global(Some(TIMEOUT)).build().call().ok()?;
            reply.headers().get(CLUSTER_HEADER).cloned()
        };
        let (own, others) = std::thread::scope(|scope| {
            let others = self.servers.iter().filter(|url| *url != server);
            let others = Vec::from_iter(others.map(|url| (url, scope.spawn(|| ask(url)))));
            let own = ask(server);
            let others = others.into_iter().filter_map(|(url, it)| Some((url, it.join().ok()??)));
            (own, Vec::from_iter(others))
        });
        let own =
            own.ok_or_else(|| ApiError::unavailable(format!("{server} answers too slowly")))?;
        if let Some((other, _)) = others.iter().find(|(_, cluster)| *cluster != own) {
            let cause = format!("{server} and {other} are servers of two different clusters");
            return Err(ApiError::unavailable(cause)
                .cure("take the address that is no longer your cluster's out of RIPPLECAST_URL"));
        }
        *self.cluster.lock() = Some(own);
        Ok(())
    }
}

//! Keeps calls from going to another cluster, which has the same secret and one of the addresses.
//!
//! A server takes a call that names its cluster, or only addresses of its own. Any other address may
//! be a tunnel or another name, so the client then asks at all of them whose they are.

use std::time::Duration;

use parking_lot::Mutex;
use ureq::Agent;
use ureq::http::{HeaderMap, HeaderValue, StatusCode};

use crate::{ApiError, CLUSTER_HEADER, Client, SERVERS_HEADER};

/// So many of the addresses are named and asked.
const MOST_SERVERS: usize = 32;
const TIMEOUT: Duration = Duration::from_secs(1);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Debug)]
pub(super) struct Addressee {
    servers: Vec<String>,
    cluster: Mutex<Option<HeaderValue>>,
}

/// Each address, with the cluster that answers there.
fn clusters_at<'a>(
    agent: &Agent,
    urls: impl Iterator<Item = &'a String>,
    timeout: Duration,
) -> Vec<(&'a String, Option<HeaderValue>)> {
    let ask = |url: &str| {
        let request = agent.get(format!("{url}/healthz")).config();
        let reply = request.timeout_global(Some(timeout)).build().call().ok()?;
        reply.headers().get(CLUSTER_HEADER).cloned()
    };
    std::thread::scope(|scope| {
        let asked = Vec::from_iter(urls.map(|url| (url, scope.spawn(|| ask(url)))));
        Vec::from_iter(asked.into_iter().map(|(url, it)| (url, it.join().ok().flatten())))
    })
}

impl Client {
    /// Whether `other` is seen to have the same cluster, which has a secret. No token is sent.
    pub fn shares_cluster_with(&self, other: &Self) -> bool {
        let theirs = &other.transport.addressee.servers;
        let ask = |url: &String| {
            let request = self.transport.agent.get(format!("{url}/v1/traces"));
            let request = request.header(SERVERS_HEADER, theirs.join(",")).config();
            let reply = request.timeout_global(Some(2 * TIMEOUT)).build().call().ok()?;
            Some((reply.status(), reply.headers().get(CLUSTER_HEADER)?.clone()))
        };
        let Some((status, own)) = self.transport.addressee.servers.iter().find_map(ask) else {
            return false;
        };
        // A server asks for a token only if all the addresses that a call names are its cluster's.
        status == StatusCode::UNAUTHORIZED
            || (clusters_at(&other.transport.agent, theirs.iter(), 2 * TIMEOUT).iter())
                .any(|(_, cluster)| cluster.as_ref() == Some(&own))
    }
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

    /// Whether a reply names another cluster than the one that is known.
    pub fn is_another(&self, named: Option<&HeaderValue>) -> bool {
        self.cluster.lock().as_ref().zip(named).is_some_and(|(known, named)| known != named)
    }

    /// Takes note of a server that has taken a call.
    pub fn note(&self, reply: &HeaderMap) {
        let mut cluster = self.cluster.lock();
        *cluster = cluster.take().or(reply.get(CLUSTER_HEADER).cloned());
    }

    /// Turns to `own`, the cluster of `server`, unless another answers at one of the addresses. One
    /// that is known is given up only if every address leads to the new one.
    pub fn settle_on(
        &self,
        agent: &Agent,
        (server, own): (&str, HeaderValue),
        round_trip: Duration,
    ) -> Result<(), ApiError> {
        if self.cluster.lock().as_ref() == Some(&own) {
            return Ok(());
        }
        let timeout = (2 * round_trip).clamp(TIMEOUT, LONGEST_TIMEOUT);
        let others = clusters_at(agent, self.servers.iter().filter(|url| *url != server), timeout);
        let is_another = |it: &Option<HeaderValue>| it.as_ref().is_some_and(|it| *it != own);
        let mut known = self.cluster.lock();
        let cause = if let Some((other, _)) = others.iter().find(|(_, it)| is_another(it)) {
            format!("{server} and {other} are servers of two different clusters")
        } else if is_another(&known) && others.iter().any(|(_, it)| it.is_none()) {
            format!("{server} is a server of another cluster than the one that answered before")
        } else {
            *known = Some(own);
            return Ok(());
        };
        Err(ApiError::unavailable(cause)
            .cure("take the address that is no longer your cluster's out of RIPPLECAST_URL"))
    }
}

//! Finds the servers that an operator's call is about, and refuses it if they are not what it needs.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ripplecast_common::ApiError;
use ripplecast_net::{Lane, NetError, Request};
use serde::{Deserialize, Serialize};

use crate::gate::Card;
use crate::identity::{Contact, FolderOrigin};
use crate::node::Node;
use crate::raft::{History, logged_catalogue};

/// It outlasts a server's search for a leader.
const TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
struct Survey;

#[derive(Serialize, Deserialize)]
pub(super) struct Report {
    pub card: Card,
    history: Option<History>,
    has_majority: bool,
    /// Whether it holds no log and no pack.
    pub is_blank: bool,
    /// The addresses of its `--join`, and of its cluster's servers that have called it.
    joins: Vec<String>,
    /// Where it last knew its cluster's servers to be.
    members: Vec<Contact>,
}

impl Request for Survey {
    const NAME: &'static str = "control.survey";
    const LANE: Lane = Lane::Control;
    const IS_INTRODUCTION: bool = true;
    type Reply = Result<Report, NetError>;
}

pub(super) struct Found {
    /// Where it answered.
    pub address: String,
    pub report: Report,
}

pub(super) fn register(node: &Arc<Node>) {
    node.handle(|node, Survey| async move {
        if node.settings.is_alone {
            return Err(NetError::Alone(node.contact.address.clone()));
        }
        let (has_majority, card) = (node.has_majority().await, node.own_card());
        let mut members = Vec::new();
        // A renamed folder may be a trial, which must leave the original's servers alone.
        if card.folder_origin != FolderOrigin::Renamed && !has_majority {
            members = node.contacts();
            let logged = logged_catalogue(&node.log).await;
            members.extend(logged.members.values().map(|member| member.contact()));
        }
        let is_blank = !has_majority && node.is_blank().await;
        let (history, mut joins) = (node.log.history(), node.settings.join.clone());
        joins.extend(node.known.lock().visitors.iter().cloned());
        Ok(Report { card, history, has_majority, is_blank, joins, members })
    });
}

impl Found {
    fn is_at_odds_with(&self, other: &Self) -> bool {
        let (one, other) = (&self.report, &other.report);
        let histories = one.history.as_ref().zip(other.history.as_ref());
        one.card.cluster.zip(other.card.cluster).is_some_and(|(one, other)| one != other)
            || histories.is_some_and(|(one, other)| one.has_parted_from(other))
    }
}

async fn ask(node: &Node, address: String) -> Result<Found, ApiError> {
    let reply = match address == node.contact.address {
        true => node.net.call(node.contact.id, &Survey, TIMEOUT).await,
        false => node.net.call_address(&address, &Survey, TIMEOUT).await,
    };
    match reply.flatten() {
        Ok(report) => Ok(Found { address, report }),
        Err(error @ (NetError::Alone(_) | NetError::Denied(_) | NetError::Mismatch(_))) => {
            Err(ApiError::conflict(error))
        }
        Err(error) => {
            Err(ApiError::unavailable(format!("no server answers at {address}: {error}"))
                .cure("start it, or leave it out"))
        }
    }
}

/// This server first. One that has several of the addresses is given once.
async fn ask_with_self(node: &Node, addresses: &[String]) -> Vec<Result<Found, ApiError>> {
    let addresses = [&node.contact.address].into_iter().chain(addresses);
    let mut answers = join_all(addresses.map(|address| ask(node, address.clone()))).await;
    let mut starts = BTreeSet::new();
    answers.retain(|it| it.as_ref().map_or(true, |found| starts.insert(found.report.card.boot)));
    answers
}

pub(super) async fn empty_servers(
    node: &Node,
    addresses: &[String],
) -> Result<Vec<Found>, ApiError> {
    let answers = ask_with_self(node, addresses).await;
    if let Some(Found { address, report }) = answers.iter().flatten().find(|it| !it.report.is_blank)
    {
        if let Some(cluster) = report.card.cluster {
            let cure = match report.has_majority {
                true => "to add servers to it, start them with --join",
                false => "to go on with its data, run `ripplecast cluster recover`",
            };
            let cause = format!("the server at {address} already belongs to cluster {cluster}");
            return Err(ApiError::conflict(cause).cure(cure));
        }
        let cause = format!("the server at {address} holds data, but has lost its identity");
        return Err(ApiError::conflict(cause)
            .cure("let it join its cluster with --join, or start it on an empty folder"));
    }
    answers.into_iter().collect()
}

/// The servers at these addresses that answer, and all others of their history that they know of.
pub(super) async fn survivors(node: &Node, addresses: &[String]) -> Result<Vec<Found>, ApiError> {
    let mut servers = Vec::new();
    for answer in ask_with_self(node, addresses).await {
        match answer {
            Ok(found) => servers.push(found),
            Err(error) if error.is_transient() => {}
            Err(error) => return Err(error),
        }
    }
    check_survivors(&servers)?;
    let named = servers.len();
    let mut asked = BTreeSet::from_iter(addresses.iter().chain([&node.contact.address]).cloned());
    loop {
        let has_answered = |id| servers.iter().any(|it: &Found| it.report.card.contact.id == id);
        let members = servers.iter().flat_map(|it| &it.report.members);
        let members = members.filter(|it| !has_answered(it.id)).map(|it| &it.address);
        let known = servers.iter().flat_map(|it| &it.report.joins).chain(members);
        let next = Vec::from_iter(known.filter(|&it| asked.insert(it.clone())).cloned());
        if next.is_empty() {
            check_survivors(&servers)?;
            if servers.iter().all(|it| it.report.is_blank || it.report.card.cluster.is_none()) {
                return Err(ApiError::conflict(
                    "none of the servers that answer holds a cluster's data",
                )
                .cure("start one that does; `ripplecast cluster init` founds an empty cluster"));
            }
            return Ok(servers);
        }
        for found in join_all(next.into_iter().map(|it| ask(node, it))).await.into_iter().flatten()
        {
            // Only the operator's own list can say which history is meant.
            let card = &found.report.card;
            let is_meant = card.cluster.is_some()
                && !servers[..named].iter().any(|it| it.is_at_odds_with(&found))
                && servers.iter().all(|it| it.report.card.boot != card.boot);
            if is_meant {
                servers.push(found);
            }
        }
    }
}

fn check_survivors(servers: &[Found]) -> Result<(), ApiError> {
    let list = |is_in: &dyn Fn(&Found) -> bool| {
        Vec::from_iter(servers.iter().filter(|it| is_in(it)).map(|it| it.address.as_str()))
            .join(",")
    };
    if let Some(working) = servers.iter().find(|it| it.report.has_majority) {
        let cause = format!("the cluster of the server at {} has a majority", working.address);
        let cure = match list(&|it| it.is_at_odds_with(working)).as_str() {
            "" => "it needs no recovery; `ripplecast cluster forget` gives up a lost server".into(),
            others => {
                format!("to bring the others into it, run `ripplecast cluster adopt {others}`")
            }
        };
        return Err(ApiError::conflict(cause).cure(cure));
    }
    for (at, one) in servers.iter().enumerate() {
        let id = one.report.card.contact.id;
        if let Some(other) = servers[..at].iter().find(|it| it.is_at_odds_with(one)) {
            let side = |it: &Found| list(&|server| !server.is_at_odds_with(it));
            let (ours, theirs) = (side(other), side(one));
            let cause = format!(
                "the servers at {} and {} have two histories of the catalogue",
                other.address, one.address
            );
            return Err(ApiError::conflict(cause).cure(format!(
                "choose one: `ripplecast cluster recover {ours}` or `ripplecast cluster recover {theirs}`"
            )));
        }
        if let Some(other) = servers[..at].iter().find(|it| it.report.card.contact.id == id) {
            let (one, other) = (&one.address, &other.address);
            let cause = format!("the servers at {other} and {one} run on copies of one folder");
            return Err(ApiError::conflict(cause).cure("stop one of them"));
        }
    }
    Ok(())
}

/// The servers at these addresses that cannot join this one's cluster by themselves.
pub(super) async fn strays(
    node: &Node,
    addresses: &[String],
    is_forced: bool,
) -> Result<Vec<Found>, ApiError> {
    let mut servers: Vec<_> =
        ask_with_self(node, addresses).await.into_iter().collect::<Result<_, _>>()?;
    let own = servers.remove(0);
    servers.retain(|it| {
        !it.report.card.is_peer_of(&own.report.card)
            || it.report.history.as_ref().is_some_and(|it| node.log.has_parted_from(it))
    });
    match servers.iter().find(|it| it.report.has_majority && !is_forced) {
        None => Ok(servers),
        Some(Found { address, .. }) => Err(ApiError::conflict(format!(
            "the server at {address} is in another cluster that works, and whose changes would be lost"
        ))
        .cure("export what you need from that one, and then give --force")),
    }
}

//! Finds the servers that an operator's call is about, and refuses it if they are not what it needs.
//!
//! A call that fails or is slow says nothing about a server. One that runs is waited for, and one that
//! was named is left out only if it surely holds no confirmed change that the others lack.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ripplecast_common::ApiError;
use ripplecast_net::{Lane, NetError, Request};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::Plan;
use crate::discovery::Purpose;
use crate::gate::Card;
use crate::identity::{Contact, FolderOrigin};
use crate::node::Node;
use crate::raft::{History, logged_catalogue};

/// How long a server may give no sign of life.
const SILENCE: Duration = Duration::from_secs(5);
/// How long one that lives gets for its report, for which it reads its whole log.
const PATIENCE: Duration = Duration::from_secs(120);
const RETRY: Duration = Duration::from_millis(250);

#[derive(Serialize, Deserialize)]
struct Survey;

#[derive(Serialize, Deserialize)]
pub(super) struct Report {
    pub card: Card,
    pub history: Option<History>,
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
            // A log that cannot be read stops a recovery later, if it is the newest.
            let logged = logged_catalogue(&node.log).await.unwrap_or_default();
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

/// Why there is no report from an address.
enum Absence {
    /// Its machine says that nothing listens there.
    Closed(String),
    /// It gives no sign of life, so it may be dead, paused or cut off.
    Silent(String),
    /// A server runs there, and cannot take part.
    Unfit(NetError),
    /// A server runs there, and has not reported in time.
    Slow(String),
}

impl From<Absence> for ApiError {
    fn from(absence: Absence) -> Self {
        let (address, error) = match absence {
            Absence::Unfit(error) => return Self::conflict(error),
            Absence::Slow(address) => {
                return Self::conflict(format!(
                    "the server at {address} runs, but gives no report"
                ))
                .cure("see its log, and try again; to go on without it, stop it");
            }
            Absence::Closed(address) => (address.clone(), NetError::Refused(address)),
            Absence::Silent(address) => (address, NetError::TimedOut),
        };
        Self::unavailable(format!("no server answers at {address}: {error}"))
            .cure("start it, or leave it out")
    }
}

async fn ask(node: &Node, address: String) -> Result<Found, Absence> {
    let is_own = address == node.contact.address;
    let report = async {
        loop {
            let reply = match is_own {
                true => node.net.call(node.contact.id, &Survey, PATIENCE).await,
                false => node.net.call_address(&address, &Survey, PATIENCE).await,
            };
            match reply.flatten() {
                Ok(report) => return Ok(Found { address: address.clone(), report }),
                Err(NetError::Refused(_)) => return Err(Absence::Closed(address.clone())),
                Err(error @ (NetError::Alone(_) | NetError::Denied(_) | NetError::Mismatch(_))) => {
                    return Err(Absence::Unfit(error));
                }
                Err(_) => sleep(RETRY).await,
            }
        }
    };
    let give_up = async {
        let sign_of_life = async {
            while !is_own && !node.net.is_answered_at(&address).await {
                sleep(RETRY).await;
            }
        };
        if timeout(SILENCE, sign_of_life).await.is_err() {
            return Absence::Silent(address.clone());
        }
        sleep(PATIENCE).await;
        Absence::Slow(address.clone())
    };
    tokio::select! { biased; answer = report => answer, absence = give_up => Err(absence) }
}

/// This server first. One that has several of the addresses is given once.
async fn ask_with_self(node: &Node, addresses: &[String]) -> Vec<Result<Found, Absence>> {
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
    Ok(answers.into_iter().collect::<Result<_, _>>()?)
}

/// The servers at these addresses, and all others of their history that they know of and that answer.
pub(super) async fn survivors(node: &Node, plan: &Plan) -> Result<Vec<Found>, ApiError> {
    let addresses = &plan.addresses;
    let (mut servers, mut doubtful, mut silent) = (Vec::new(), Vec::new(), Vec::new());
    for answer in ask_with_self(node, addresses).await {
        match answer {
            Ok(found) => servers.push(found),
            Err(Absence::Closed(address)) => doubtful.push(address),
            Err(Absence::Silent(address)) => silent.push(address),
            Err(absence) => return Err(absence.into()),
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
            if silent.is_empty()
                && (doubtful.is_empty() || hold_all_confirmed(node, &servers).await)
            {
                return Ok(servers);
            }
            return Err(left_unanswered(&[doubtful, silent].concat(), &servers));
        }
        for answer in join_all(next.into_iter().map(|it| ask(node, it))).await {
            let found = match answer {
                Ok(found) => found,
                Err(slow @ Absence::Slow(_)) => return Err(slow.into()),
                Err(Absence::Silent(address)) if plan.others_may_survive => {
                    doubtful.push(address);
                    continue;
                }
                // The operator has not named it.
                Err(Absence::Closed(_) | Absence::Silent(_) | Absence::Unfit(_)) => continue,
            };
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

fn left_unanswered(addresses: &[String], servers: &[Found]) -> ApiError {
    let answering = Vec::from_iter(servers.iter().map(|it| it.address.as_str())).join(",");
    ApiError::conflict(format!(
        "no server answers at {}, where the only copy of confirmed changes may be",
        addresses.join(", ")
    ))
    .cure(format!(
        "start what survives, and try again; to go on without the rest, run \
         `ripplecast cluster recover {answering}`"
    ))
}

/// Whether every majority of the latest voters has a whole log among these servers.
async fn hold_all_confirmed(node: &Node, servers: &[Found]) -> bool {
    let standing = async |server: &Found| {
        let view = node.greet(&Contact::at(&server.address), Purpose::Standing(None)).await?;
        let is_whole = view.card.folder_origin == FolderOrigin::Own && !view.is_damaged;
        Some((is_whole.then_some(view.card.contact.id), view.standing?))
    };
    let logs = Vec::from_iter(join_all(servers.iter().map(standing)).await.into_iter().flatten());
    let whole = BTreeSet::from_iter(logs.iter().filter_map(|(id, _)| *id));
    let Some((_, longest)) = logs.iter().max_by_key(|(_, log)| log.last) else { return false };
    let configs = longest.membership.membership().get_joint_config();
    !configs.is_empty() && configs.iter().all(|it| 2 * it.intersection(&whole).count() >= it.len())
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

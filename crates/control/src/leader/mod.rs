//! What only Raft's leader does: commit proposals, confirm reads, watch servers and pick voters.
//!
//! A deposed leader may go on for a while, but it can commit and confirm nothing.

mod detector;
mod line;
mod room;
mod suspicion;
mod voters;

use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use openraft::ReadPolicy;
use openraft::async_runtime::WatchReceiver;
use ripplecast_common::ApiError;
use ripplecast_net::memory::Dice;
use ripplecast_net::{Lane, NetError, Request};
use ripplecast_store::Owner;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

pub(crate) use self::detector::{Suspect, Unanswered};
pub(crate) use self::line::Line;
pub(crate) use self::voters::choose as choose_voters;
use crate::control::until;
use crate::discovery::{Known, Lead};
use crate::gate::Card;
use crate::identity::ClusterId;
use crate::node::{LEADER_TIMEOUT, Node};
use crate::raft::{Proposal, Raft};
use crate::replica::Delta;
use crate::{Command, Outcome, reads};

/// A call waits twice. In a longer line, the leader would work only for callers that have given up.
const LONGEST_WAIT: Duration = LEADER_TIMEOUT.checked_div(3).unwrap();
/// By then a change has reached those who [follow](crate::follow).
const NEWS_SPREADS: Duration = Duration::from_millis(500);
const MANY_CHANGES: u64 = 32;
/// Where there are relays, the reply to a proposal brings the changes before it only if they are this small.
const FEW_CHANGE_BYTES: usize = 4 << 10;
/// A round calls every voter, so where there are relays, reads wait for the next.
const ROUND_PERIOD: Duration = Duration::from_millis(20);

/// A proposal, or with no command a read.
#[derive(Serialize, Deserialize)]
pub(crate) struct Ask {
    pub id: u64,
    pub command: Option<Command>,
    /// Of a server that joins.
    pub card: Option<Card>,
    pub cluster: Option<ClusterId>,
    /// The version of the asker's catalogue.
    pub have: u64,
}

pub(crate) type Answer = (Result<Outcome, ApiError>, Delta);

impl Request for Ask {
    const NAME: &'static str = "control.ask";
    const LANE: Lane = Lane::Control;
    /// None from a server that does not lead, and an error for a card that it refuses, or if it is too busy.
    type Reply = Option<Result<Answer, NetError>>;
}

pub(crate) fn register(node: &Arc<Node>) {
    let recent = Arc::new(room::Recent::default());
    node.handle(move |node, ask: Ask| {
        let recent = recent.clone();
        async move {
            let raft = node.raft().filter(|_| ask.cluster == node.cluster())?;
            if let Some(card) = &ask.card {
                node.joins.wait().await;
                // Its connection may date from before this server knew enough to refuse it.
                if !node.replica.is_current() && !confirm(&node, &raft).await {
                    return None;
                }
                if let Err(refusal) = node.check_start_knowing(card, true).await {
                    return Some(Err(refusal));
                }
            }
            // Each of these gets the whole catalogue, and a rush of them would delay heartbeats.
            let _turn = match ask.have {
                0 => Some(node.newcomers.acquire().await),
                _ => None,
            };
            let (arrived, first_version) = (Instant::now(), node.replica.version());
            if timeout(LONGEST_WAIT, node.line.wait()).await.is_err() {
                return Some(Err(NetError::Overloaded));
            }
            let is_proposal = ask.command.is_some();
            let outcome = match ask.command {
                Some(command) => match room::check(&node, &recent, &command).await {
                    Ok(()) => commit(&node, &raft, ask.id, command).await?,
                    Err(refusal) => Err(refusal),
                },
                None => confirm(&node, &raft).await.then_some(Ok(Outcome::Done))?,
            };
            let version = node.replica.version();
            // Many calls get this far at once.
            node.line.wait().await;
            let is_following = ask.card.is_none() && (1..=version).contains(&ask.have);
            // Its asker has been following all this while. Sending it all again would make the line longer still.
            let is_old_news = arrived.elapsed() > NEWS_SPREADS
                && node.replica.version() > first_version + MANY_CHANGES;
            let delta = if is_following && reads::are_relayed(&node.replica.get()) {
                let few = is_proposal.then(|| few_changes(&node, ask.have)).flatten();
                few.unwrap_or(Delta::Version(version))
            } else if is_following && is_old_news {
                Delta::Large(version)
            } else {
                node.replica.since(ask.have)
            };
            Some(Ok((outcome, delta)))
        }
    });
    detector::register(node);
}

/// On a quiet cluster a proposer lacks only its own change, and need not wait for that to come round.
fn few_changes(node: &Node, after: u64) -> Option<Delta> {
    let changes = node.replica.changes_since(after)?;
    let earlier_bytes: usize = changes.iter().rev().skip(1).map(|it| it.len()).sum();
    (earlier_bytes <= FEW_CHANGE_BYTES).then_some(Delta::Changes { after, changes })
}

impl Node {
    /// For the ids that this start of the server gives out in a term.
    pub fn tag(&self, term: u64) -> u32 {
        1 + Dice::new(self.settings.profile.boot ^ term).below((1 << Owner::TAG_BITS) - 1) as u32
    }
}

async fn commit(
    node: &Node,
    raft: &Raft,
    id: u64,
    command: Command,
) -> Option<Result<Outcome, ApiError>> {
    if !raft.server_metrics().borrow_watched().state.is_leader() {
        return None;
    }
    timeout(LEADER_TIMEOUT, node.until_time_is_known()).await.ok()?;
    // Once it has joined, it or another leader has done this.
    let is_first = |known: &Known| known.is_cold && known.joined_at.is_none();
    if is_first(&node.known.lock()) {
        confirm(node, raft).await.then_some(())?;
        if node.replica.get().would_note_cold_start() {
            write(node, raft, node.dice.roll(), Command::NoteColdStart).await?.ok();
        }
    }
    write(node, raft, id, command).await
}

async fn write(
    node: &Node,
    raft: &Raft,
    id: u64,
    command: Command,
) -> Option<Result<Outcome, ApiError>> {
    let tag = node.tag(raft.server_metrics().borrow_watched().vote.leader_id.term);
    let change = node.replica.get().encode_change(command, node.time(), tag).into();
    Some(raft.client_write(Proposal { id, change }).await.ok()?.data)
}

/// Whether a majority still follows this server. If so, its catalogue is up to date.
async fn confirm(node: &Node, raft: &Raft) -> bool {
    let round = async { raft.ensure_linearizable(ReadPolicy::ReadIndex).await.is_ok() };
    let turn = async {
        if reads::are_relayed(&node.replica.get()) {
            let pause = node.rounds.lock().take(Instant::now().into_std(), ROUND_PERIOD);
            OptionFuture::from((!pause.is_zero()).then(|| sleep(pause))).await;
        }
    };
    node.confirmations.run_after(turn, round).await
}

pub(crate) async fn lead_when_elected(node: &Arc<Node>) {
    let raft = until(node.raft.subscribe(), Clone::clone).await;
    let mut metrics = raft.server_metrics();
    let leading_term = || {
        let metrics = raft.server_metrics();
        let now = metrics.borrow_watched();
        now.state.is_leader().then_some(now.vote.leader_id.term)
    };
    loop {
        let term = leading_term();
        let deposed = async {
            while leading_term() == term {
                if metrics.changed().await.is_err() {
                    std::future::pending::<()>().await;
                }
            }
        };
        let lead = async {
            let Some(term) = term else { return std::future::pending().await };
            tracing::info!(term, "elected leader");
            let lead = Lead { term, contact: node.contact.clone() };
            node.hear_of_leader(lead.clone());
            while !confirm(node, &raft).await {
                sleep(Duration::from_millis(20)).await;
            }
            let stalled = &detector::Stalled::default();
            let detector = detector::run(node, &raft, &lead, stalled);
            futures::future::join(detector, voters::run(node, &raft, stalled)).await;
        };
        let tell = OptionFuture::from(term.map(|_| crate::raft::tell_when_crowded(node)));
        tokio::select! { biased; () = deposed => {}, Some(()) = tell => {}, () = lead => {} }
    }
}

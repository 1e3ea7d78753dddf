//! Raft's messages over the control lane.
//!
//! No vote is asked for or given on behalf of a log that ends below this server's floor.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::v2::RaftNetworkV2;
use openraft::network::{RPCOption, RaftNetworkFactory};
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use ripplecast_common::ApiError;
use ripplecast_net::{Lane, NetError, Payload, Request};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::{LogId, Raft, Snapshot, SnapshotMeta, Types, Vote};
use crate::gate::Card;
use crate::identity::Contact;
use crate::node::Node;
use crate::transfer::LARGE_BYTES;

/// Long enough for a slow disk. See [`Link::call_while_alive`].
const TIMEOUT: Duration = Duration::from_secs(10);
/// For calls that wait for no disk, and so are their own keepalive.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_millis(2 * super::LEASE_MS);
/// After this, a heartbeat is answered without Raft, which is then waiting for the disk.
const HEARTBEAT_SHORTCUT: Duration = Duration::from_millis(50);

/// With its sender, of whom a server with an old disk may never have heard.
#[derive(Serialize, Deserialize)]
struct Signed<T>(Card, T);

#[derive(Serialize, Deserialize)]
struct Ballot {
    request: VoteRequest<Types>,
    trial: bool,
}

#[derive(Serialize, Deserialize)]
struct Heartbeat(AppendEntriesRequest<Types>);

/// A part of a snapshot. All but the last are sent ahead, so that a heartbeat waits behind only one.
#[derive(Serialize, Deserialize)]
struct Piece {
    /// Drawn for each try to send a snapshot.
    transfer: u64,
    offset: usize,
    bytes: Payload,
}

#[derive(Serialize, Deserialize)]
struct Install(Vote, SnapshotMeta, Piece);

/// The latest transfer that has begun, and what has come of it.
#[derive(Default)]
struct Incoming(parking_lot::Mutex<(u64, Vec<u8>)>);

impl Incoming {
    /// Gives the whole after the last piece, and None for a piece that does not continue what has come.
    fn add(&self, Piece { transfer, offset, bytes }: Piece, is_last: bool) -> Option<Vec<u8>> {
        let (latest, whole) = &mut *self.0.lock();
        if offset == 0 {
            (*latest, *whole) = (transfer, Vec::new());
        }
        ((transfer, offset) == (*latest, whole.len())).then(|| {
            whole.extend_from_slice(&bytes.0);
            if is_last { std::mem::take(whole) } else { Vec::new() }
        })
    }
}

/// Openraft's own reply has no serialised form.
#[derive(Serialize, Deserialize)]
enum Appended {
    UpTo(Option<LogId>),
    Conflict(LogId, Option<Vec<LogId>>),
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for Appended {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(last) => Self::UpTo(last),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict(log_id, hint.map(|hint| hint.log_ids))
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

macro_rules! message {
    ($name:literal, $request:ty, $reply:ty) => {
        impl Request for Signed<$request> {
            const NAME: &'static str = $name;
            const LANE: Lane = Lane::Control;
            /// None from a server that takes no part in this, or not yet.
            type Reply = Option<$reply>;
        }
    };
}

message!("raft.append", AppendEntriesRequest<Types>, Appended);
message!("raft.heartbeat", Heartbeat, Appended);
message!("raft.vote", Ballot, VoteResponse<Types>);
message!("raft.piece", Piece, ());
message!("raft.install", Install, SnapshotResponse<Types>);
message!("raft.transfer", TransferLeaderRequest<Types>, TransferLeaderResponse<Types>);

pub(crate) fn register(node: &Arc<Node>) {
    super::ousting::register(node);
    node.handle(|node, Signed(from, request): Signed<AppendEntriesRequest<Types>>| async move {
        let raft = node.wake_raft(from).await?;
        super::ousting::wait_out_standstill(&node, request.vote).await;
        raft.append_entries(request).await.ok().map(Appended::from)
    });
    node.handle(|node, Signed(from, Heartbeat(request)): Signed<Heartbeat>| async move {
        let raft = node.wake_raft(from).await?;
        let (vote, previous) = (request.vote, request.prev_log_id);
        node.note_suitor(vote);
        match timeout(HEARTBEAT_SHORTCUT, raft.append_entries(request)).await {
            Ok(reply) => reply.ok().map(Appended::from),
            // A leader takes from this answer only that no later one has this server's vote.
            Err(_) => (node.log.vote() <= Some(vote)).then_some(Appended::UpTo(previous)),
        }
    });
    node.handle(|node, Signed(from, Ballot { request, trial }): Signed<Ballot>| async move {
        let raft = node.wake_raft(from).await?;
        if request.last_log_id < *node.floor.lock() {
            return None;
        }
        if trial {
            return raft.pre_vote(request).await.ok();
        }
        node.note_suitor(request.vote);
        raft.vote(request).await.ok()
    });
    let incoming = Arc::new(Incoming::default());
    let ahead = incoming.clone();
    node.handle(move |node, Signed(from, piece): Signed<Piece>| {
        let incoming = ahead.clone();
        async move { node.wake_raft(from).await.and_then(|_| incoming.add(piece, false)).map(drop) }
    });
    node.handle(move |node, Signed(from, Install(vote, meta, piece)): Signed<Install>| {
        let incoming = incoming.clone();
        async move {
            let raft = node.wake_raft(from).await?;
            let snapshot = incoming.add(piece, true)?.into();
            raft.install_full_snapshot(vote, Snapshot { meta, snapshot }).await.ok()
        }
    });
    node.handle(|node, Signed(from, request): Signed<TransferLeaderRequest<Types>>| async move {
        node.wake_raft(from).await?.handle_transfer_leader(request).await.ok()
    });
}

impl Node {
    fn note_suitor(&self, vote: Vote) {
        if self.log.vote() <= Some(vote) {
            *self.last_courted.lock() = Instant::now();
        }
    }

    /// Starts Raft if it is not running, and gives it unless recovery takes long.
    async fn wake_raft(&self, from: Card) -> Option<Raft> {
        // Its connection may be older than another start of the same server.
        if !from.is_peer_of(&self.own_card()) || self.check_start(&from).await.is_err() {
            return None;
        }
        if self.raft().is_none() {
            self.known.lock().callers.insert(from.contact.id, from.contact);
            self.raft_wanted.notify_one();
            let mut running = self.raft.subscribe();
            timeout(Duration::from_millis(200), running.wait_for(Option::is_some))
                .await
                .ok()?
                .ok()?;
        }
        self.raft()
    }
}

/// The way to one peer. With no target, it only makes others.
pub(super) struct Link {
    pub node: Weak<Node>,
    pub target: ServerId,
    pub heartbeats: bool,
}

fn unreachable(cause: &str) -> Unreachable<Types> {
    Unreachable::new(&ApiError::unavailable(cause))
}

impl Link {
    fn node(&self) -> Result<Arc<Node>, Unreachable<Types>> {
        // A leader whose disk has failed falls silent, so that another is elected.
        let node = self.node.upgrade().filter(|node| !node.log.is_stalled());
        node.ok_or_else(|| unreachable("this server cannot write its log"))
    }

    fn deputies(&self) -> Option<BTreeSet<ServerId>> {
        self.node.upgrade()?.deputies_of(self.target)
    }

    /// The ways to those that must agree for the target: itself, unless its seat is [vacant](super::vacancy).
    fn speakers(&self) -> Vec<Self> {
        let link = |target| Self { node: self.node.clone(), target, heartbeats: self.heartbeats };
        self.deputies().unwrap_or_else(|| [self.target].into()).into_iter().map(link).collect()
    }

    async fn call<T, R>(&self, message: T, time_limit: Duration) -> Result<R, Unreachable<Types>>
    where
        Signed<T>: Request<Reply = Option<R>>,
    {
        let node = self.node()?;
        match node.net.call(self.target, &Signed(node.own_card(), message), time_limit).await {
            Ok(reply) => reply.ok_or_else(|| unreachable("the server is still recovering")),
            Err(error) => {
                if matches!(error, NetError::Replaced(_)) {
                    node.lost_touch.notify_one();
                }
                Err(Unreachable::new(&error))
            }
        }
    }

    /// Openraft's deadline for an append is 75 ms, which one fsync may pass. So it is kept as its
    /// documentation advises, by a keepalive: past it, the call lasts only while the peer answers pings.
    async fn call_while_alive<T, R>(
        &self,
        message: T,
        option: RPCOption,
    ) -> Result<R, Unreachable<Types>>
    where
        Signed<T>: Request<Reply = Option<R>>,
    {
        let net = self.node()?.net.clone();
        let silence = async {
            loop {
                sleep(option.soft_ttl()).await;
                if !net.ping(self.target, HEARTBEAT_TIMEOUT).await {
                    return unreachable("the server does not answer");
                }
            }
        };
        tokio::select! {
            biased;
            reply = self.call(message, TIMEOUT) => reply,
            silence = silence => Err(silence),
        }
    }

    async fn until_held_by(
        &self,
        deputies: &BTreeSet<ServerId>,
        last: Option<LogId>,
    ) -> Result<(), Unreachable<Types>> {
        let held = timeout(TIMEOUT, self.node()?.until_held_by(deputies, last)).await;
        held.ok().flatten().ok_or_else(|| unreachable("the other voters lack the entries"))
    }

    fn for_raft(&self, reply: Appended) -> Result<AppendResult<Types>, RPCError<Types>> {
        Ok(match reply {
            Appended::UpTo(last) => Ok(last),
            Appended::Conflict(log_id, hint) => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            Appended::HigherVote(vote) => Err(AppendError::HigherVote(self.node()?.disown(vote))),
        })
    }

    async fn ballot(
        &self,
        request: VoteRequest<Types>,
        trial: bool,
        option: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        if request.last_log_id < *self.node()?.floor.lock() {
            return Err(unreachable("this server has not caught up").into());
        }
        let mut reply = VoteResponse::new(request.vote, None, true);
        for link in self.speakers() {
            let ballot = Ballot { request: request.clone(), trial };
            reply = match trial {
                true => link.call(ballot, HEARTBEAT_TIMEOUT).await?,
                false => link.call_while_alive(ballot, option.clone()).await?,
            };
            if !reply.vote_granted {
                break;
            }
        }
        reply.vote = self.node()?.disown(reply.vote);
        Ok(reply)
    }
}

impl RaftNetworkFactory<Types> for Link {
    type Network = Self;

    async fn new_client(&mut self, target: ServerId, contact: &Contact) -> Self {
        self.node.upgrade().inspect(|node| node.hear_of(contact));
        Self { node: self.node.clone(), target, heartbeats: false }
    }

    async fn new_heartbeat_client(&mut self, target: ServerId, contact: &Contact) -> Self {
        Self { heartbeats: true, ..self.new_client(target, contact).await }
    }
}

impl RaftNetworkV2<Types> for Link {
    type SnapshotData = bytes::Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        option: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        if self.heartbeats {
            let mut reply = Appended::UpTo(request.prev_log_id);
            for link in self.speakers() {
                reply = link.call(Heartbeat(request.clone()), HEARTBEAT_TIMEOUT).await?;
                if !matches!(reply, Appended::UpTo(_)) {
                    break;
                }
            }
            return self.for_raft(reply);
        }
        if !request.entries.is_empty() {
            // Else a learner could hold more than any voter after a power loss, and recovery
            // could set a floor that no candidate reaches.
            self.node()?.log.flushed().await;
        }
        if let Some(deputies) = self.deputies() {
            let last = request.entries.last().map(|entry| entry.log_id).or(request.prev_log_id);
            self.until_held_by(&deputies, last).await?;
            return Ok(Ok(last));
        }
        self.for_raft(self.call_while_alive(request, option).await?)
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        option: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ballot(request, false, option).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        option: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ballot(request, true, option).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        option: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let (Snapshot { meta, snapshot: mut rest }, transfer) =
            (snapshot, self.node()?.dice.roll());
        let send = async {
            if let Some(deputies) = self.deputies() {
                self.until_held_by(&deputies, meta.last_log_id).await?;
                return Ok(SnapshotResponse::new(vote));
            }
            let mut offset = 0;
            while rest.len() > LARGE_BYTES as usize {
                let bytes = Payload(rest.split_to(LARGE_BYTES as usize));
                self.call(Piece { transfer, offset, bytes }, TIMEOUT).await?;
                offset += LARGE_BYTES as usize;
            }
            self.call(
                Install(vote, meta, Piece { transfer, offset, bytes: Payload(rest) }),
                option.soft_ttl(),
            )
            .await
        };
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            reply = send => {
                Ok(SnapshotResponse::new(self.node()?.disown(reply?.vote)))
            }
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        option: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.call_while_alive(request, option).await?)
    }
}

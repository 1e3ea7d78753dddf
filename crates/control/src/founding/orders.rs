//! What a server does when another founds a cluster with it, or adopts it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ripplecast_common::ApiError;
use ripplecast_net::{Lane, Payload, Request};
use ripplecast_store::disk::offload;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout_at};

use super::arrival::Past;
use crate::identity::{ClusterId, Contact, Identity};
use crate::node::Node;
use crate::raft::{self, Log, LogId, Standing};
use crate::startup::Obstacle;
use crate::{Catalogue, Entrant, records};

/// A server that gets no further order for so long goes on as it would after a restart.
const HOLD_LASTS: Duration = Duration::from_secs(60);
/// After so long it gives way to another founding, since the server that began this may have died.
const HOLD_YIELDS: Duration = Duration::from_secs(10);
const FOUNDING: &str = "founding";
/// Lets a reply leave before the server ends.
const REPLY_TIME: Duration = Duration::from_millis(200);

#[derive(Serialize, Deserialize)]
pub(super) struct Order {
    /// The start that is meant.
    pub boot: u64,
    /// The same for all orders of one founding.
    pub ticket: u64,
    pub act: Act,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Act {
    /// Stop taking part in this cluster, and take only orders with this ticket.
    Hold {
        cluster: Option<ClusterId>,
    },
    /// Give the newest catalogue at hand.
    Read,
    /// Give that of the log which the last founding set aside.
    ReadAside,
    Found(Charter),
    /// Restart in a cluster that runs.
    Move {
        cluster: ClusterId,
        voters: Vec<Contact>,
        keeps_id: bool,
    },
    Release,
    /// Comes before the move into a cluster that lists this server, but has had other versions.
    Disown {
        cluster: ClusterId,
    },
    /// Say whether the log has all that this server has confirmed.
    Vouch,
    /// Say whether it [is sure](crate::pins) that the log was not rolled back. From protocol 8 on.
    VouchForPins,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Charter {
    pub cluster: ClusterId,
    pub voters: Vec<Contact>,
    /// The first catalogue, for a voter.
    pub first: Option<Payload>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Done {
    Held(Box<Held>),
    Read(Payload),
    Obeyed,
    Vouched(bool),
}

impl Done {
    fn read(catalogue: io::Result<Arc<Catalogue>>) -> Result<Self, ApiError> {
        let read = |mut catalogue: Arc<Catalogue>| {
            // The server that founds may run 0.5.0, which would not note it.
            Arc::make_mut(&mut catalogue).note_lone_past();
            Self::Read(records::encode(&catalogue).into())
        };
        catalogue.map(read).map_err(|error| {
            ApiError::conflict(format!("its log cannot be read: {error}"))
                .cure("try again; to go on without its changes, stop it")
        })
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Held {
    pub entrant: Entrant,
    pub log_end: Option<LogId>,
    pub replica_version: u64,
}

impl Request for Order {
    const NAME: &'static str = "control.order";
    const LANE: Lane = Lane::Control;
    const IS_INTRODUCTION: bool = true;
    type Reply = Result<Done, ApiError>;
}

type Reply = oneshot::Sender<Result<Done, ApiError>>;

/// The orders for this start, which it takes one at a time.
pub(crate) struct Orders(mpsc::UnboundedReceiver<(Order, Reply)>, Arc<Node>);

pub(crate) struct Hold(u64, Reply);

/// How a server goes on after a hold.
pub(crate) enum Sequel {
    Resume,
    Founded,
    Restart,
}

pub(crate) fn register(node: &Arc<Node>) -> Orders {
    super::survey::register(node);
    let (sender, orders) = mpsc::unbounded_channel();
    node.handle(move |node, order: Order| {
        let sender = sender.clone();
        async move {
            let (reply, done) = oneshot::channel();
            if order.boot == node.settings.profile.boot && !node.settings.is_alone {
                sender.send((order, reply)).ok();
            } else {
                drop(reply);
            }
            done.await
                .map_err(|_| ApiError::conflict("it has changed meanwhile").cure("try again"))?
        }
    });
    Orders(orders, node.clone())
}

impl Orders {
    async fn next(&mut self) -> (Order, Reply) {
        match self.0.recv().await {
            Some(order) => order,
            None => std::future::pending().await,
        }
    }

    /// Refuses all other orders.
    pub async fn next_hold(&mut self) -> Hold {
        loop {
            if let (Order { ticket, act: Act::Hold { cluster }, .. }, reply) = self.next().await
                && cluster == self.1.cluster()
            {
                return Hold(ticket, reply);
            }
        }
    }

    /// Carries out the orders of one founding, on a server that has halted.
    pub async fn obey(&mut self, node: &Arc<Node>, hold: Hold) -> Result<Sequel, ApiError> {
        assert!(node.raft().is_none(), "a held server's log stays as it is");
        let Hold(mut ticket, reply) = hold;
        reply.send(Ok(node.held().await)).ok();
        let mut last_order = Instant::now();
        loop {
            let Ok((order, reply)) = timeout_at(last_order + HOLD_LASTS, self.next()).await else {
                return Ok(Sequel::Resume);
            };
            let is_hold = matches!(order.act, Act::Hold { cluster } if cluster == node.cluster());
            if order.ticket != ticket && !(is_hold && last_order.elapsed() > HOLD_YIELDS) {
                let busy = ApiError::conflict("another founding is under way");
                reply.send(Err(busy.cure("try again in 10 s"))).ok();
                continue;
            }
            (ticket, last_order) = (order.ticket, Instant::now());
            let sequel = match order.act {
                Act::Hold { .. } => {
                    reply.send(Ok(node.held().await)).ok();
                    continue;
                }
                Act::Read => {
                    let (logged, copy) =
                        (raft::logged_catalogue(&node.log).await, node.replica.get());
                    let newest = logged.map(|it| if copy.version > it.version { copy } else { it });
                    reply.send(Done::read(newest)).ok();
                    continue;
                }
                Act::ReadAside => {
                    reply.send(Done::read(node.catalogue_before_founding().await)).ok();
                    continue;
                }
                Act::Disown { cluster } => {
                    let noted = node.note_move(cluster, Some(Past::Apart)).await;
                    reply.send(noted.map(|()| Done::Obeyed)).ok();
                    continue;
                }
                Act::Vouch => {
                    reply.send(Ok(Done::Vouched(node.vouches_for_log().await))).ok();
                    continue;
                }
                Act::VouchForPins => {
                    reply.send(Ok(Done::Vouched(node.vouches.load(Relaxed)))).ok();
                    continue;
                }
                Act::Release => Ok(Sequel::Resume),
                Act::Found(Charter { cluster, voters, first }) => {
                    let first = first.map(|bytes| records::decode(&bytes.0)).transpose();
                    let first = first.map_err(ApiError::internal)?;
                    take_charter(node, cluster, voters, first).await.map(|()| Sequel::Founded)
                }
                Act::Move { cluster, voters, keeps_id } => {
                    let new = Identity::empty(&node.settings.profile.home, node.dice.roll());
                    let id = if keeps_id { node.contact.id } else { new.id };
                    let identity = Identity { id, cluster: Some(cluster), voters, ..new };
                    let past = if keeps_id { Past::Shared } else { Past::Apart };
                    match node.note_move(cluster, Some(past)).await {
                        Ok(()) => node.enter(identity, "adoption").await.map(|()| Sequel::Restart),
                        Err(error) => Err(error),
                    }
                }
            };
            reply.send(sequel.as_ref().map(|_| Done::Obeyed).map_err(Clone::clone)).ok();
            if !matches!(sequel, Ok(Sequel::Resume | Sequel::Founded)) {
                sleep(REPLY_TIME).await;
            }
            return sequel;
        }
    }
}

impl Node {
    async fn held(&self) -> Done {
        let (log_end, replica_version) = (self.log.standing().await.last, self.replica.version());
        Done::Held(Box::new(Held { entrant: self.entrant().await, log_end, replica_version }))
    }

    async fn vouches_for_log(&self) -> bool {
        let Standing { last, membership, .. } = self.log.standing().await;
        let is_whole = !self.log.damaged && last >= *self.floor.lock();
        let known = self.known.lock();
        // An empty log has no voters, and in the midst of a change the new ones may have gone on.
        membership.membership().get_joint_config().len() == 1
            && is_whole
            && !known.identity.is_copy
            && !matches!(known.obstacle, Some(Obstacle::RolledBack(_) | Obstacle::Rival(_)))
    }

    /// The number and the name of the last log that was set aside on such an `occasion`.
    pub async fn last_log_aside(&self, occasion: &str) -> io::Result<Option<(u64, String)>> {
        let (disk, prefix) = (self.disk.clone(), format!("{}.until-{occasion}-", raft::LOG_FILE));
        let names = offload(&self.disk, move || disk.list()).await?;
        let numbered = |name: String| Some((name.strip_prefix(&prefix)?.parse().ok()?, name));
        Ok(names.into_iter().filter_map(numbered).max())
    }

    async fn catalogue_before_founding(&self) -> io::Result<Arc<Catalogue>> {
        let Some((_, name)) = self.last_log_aside(FOUNDING).await? else {
            return Ok(Arc::default());
        };
        let disk = self.disk.clone();
        let log = offload(&self.disk, move || Log::open_file(&*disk, &name)).await?;
        raft::logged_catalogue(&log).await
    }

    /// Whether it holds nothing of any cluster, though it may have been given an id.
    pub(super) async fn is_blank(&self) -> bool {
        let has_log = !self.log.is_empty() || self.log.damaged;
        !has_log
            && !self.settings.has_packs
            && self.replica.version() == 0
            && matches!(self.last_log_aside(FOUNDING).await, Ok(None))
    }
}

/// Durably becomes a server of a new cluster, under the same id and the present name.
pub(super) async fn take_charter(
    node: &Arc<Node>,
    cluster: ClusterId,
    mut voters: Vec<Contact>,
    first: Option<Catalogue>,
) -> Result<(), ApiError> {
    assert!(node.cluster() != Some(cluster), "a cluster is founded once");
    let id = node.contact.id;
    // It counts itself among them only once it has the log.
    voters.retain(|voter| voter.id != id);
    let new = Identity::empty(&node.settings.profile.home, 0);
    node.note_move(cluster, None).await?;
    node.enter(Identity { id, cluster: Some(cluster), voters, ..new }, FOUNDING).await?;
    tracing::info!(%cluster, "founded");
    match first {
        Some(first) => raft::found(node, &first).await,
        None => Ok(()),
    }
}

#[test]
fn a_lone_servers_catalogue_tells_any_founder_that_its_data_has_one_copy() {
    use crate::{Caller, Change, Command};
    let (mut catalogue, by, header) = (Catalogue::default(), Caller::admin(), Default::default());
    for command in
        [Command::Enter(Entrant::default()), Command::CreateTrace { by, name: "t".into(), header }]
    {
        catalogue.apply_as_agreed(&Change { unix_ms: 0, command }).unwrap();
    }
    assert!(catalogue.membership().lost_machines.is_empty());
    let Ok(Done::Read(bytes)) = Done::read(Ok(catalogue.into())) else { panic!("it is not read") };
    assert_eq!(records::decode::<Catalogue>(&bytes.0).unwrap().membership().lost_machines.len(), 1);
}

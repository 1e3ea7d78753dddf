//! A server's life in its cluster: find or found it, join, and keep the catalogue's copy fresh.
//!
//! The server is ready only once the leader has committed its join and sent all before it.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use ripplecast_common::ApiError;
use ripplecast_net::Lane;
use ripplecast_schedule::Backoff;
use ripplecast_store::disk::offload;
use ripplecast_trace::ServerId;
use tokio::time::{sleep, timeout};

use crate::control::{Node, until};
use crate::discovery::{CLAIM_WAIT, TWIN};
use crate::identity::{Contact, Identity};
use crate::twins::Stage;
use crate::{Catalogue, Command, Ended, Founding, follow, leader, raft, scrub};

const DISK_REPORT_PERIOD: Duration = Duration::from_secs(10);
/// How long a server that joins waits for the Raft log to be on as many machines as it can be.
const VOTER_WAIT: Duration = Duration::from_secs(3);

pub(crate) fn start(node: &Arc<Node>) {
    node.net.spawn_vital(Lane::Control, node.log.clone().write_to(node.disk.clone()));
    node.net.spawn_vital(Lane::Control, node.clone().ask_around());
    node.net.spawn_vital(Lane::Control, scrub::run(node.clone()));
    node.net.spawn_vital(Lane::Control, node.clone().call_strays());
    let living = node.clone();
    node.net.spawn_vital(Lane::Control, async move {
        let ended = tokio::select! {
            biased;
            ended = live(&living) => ended.unwrap_or_else(Ended::Failed),
            // Any other server leaves the work to its peers until its disk is better.
            error = living.log.unwritable(), if living.settings.founding == Founding::Alone => Ended::Failed(error),
        };
        living.ended.send_replace(Some(ended));
    });
}

async fn live(node: &Arc<Node>) -> Result<Ended, ApiError> {
    let mut new_disk = node.cluster().is_none();
    if new_disk {
        let cluster = find_cluster(node).await?;
        enter(node, cluster).await?;
    }
    let mut may_take_over = node.settings.take_over && !new_disk;
    loop {
        let offered = tokio::select! {
            biased;
            error = raft::run(node, new_disk, std::mem::take(&mut may_take_over)) => return Err(error),
            cluster = offer(node) => Some(cluster),
            () = node.outdated.notified() => None,
            () = leader::lead_when_elected(node) => unreachable!("it runs for ever"),
            () = take_part(node) => return Ok(Ended::Retired),
        };
        match offered {
            Some(_) => tracing::warn!(
                "giving up the cluster that this server founded, for the one it was wiped from"
            ),
            None => {
                tracing::warn!("giving up this server's log, which its cluster has left behind")
            }
        }
        node.ready.send_replace(false);
        if let Some(raft) = node.raft.send_replace(None) {
            raft.shutdown().await.ok();
        }
        enter(node, offered.or(node.cluster()).expect("it has entered one")).await?;
        node.outdated.notified().now_or_never();
        new_disk = offered.is_some();
    }
}

/// Waits for a cluster other than its own to want this server.
async fn offer(node: &Node) -> ServerId {
    loop {
        let offer = node.known.lock().offer.take();
        if let Some(cluster) = offer.filter(|&cluster| Some(cluster) != node.cluster()) {
            return cluster;
        }
        node.offered.notified().await;
    }
}

async fn find_cluster(node: &Node) -> Result<ServerId, ApiError> {
    let own = node.contact.id;
    if !node.settings.join.is_empty() {
        let mut backoff = Backoff::from_millis(20, 500);
        loop {
            node.lost_touch.notify_one();
            if let Ok(cluster) = timeout(backoff.next_pause(), offer(node)).await {
                return Ok(cluster);
            }
        }
    }
    match node.settings.founding {
        Founding::UnlessClaimed => Ok(timeout(CLAIM_WAIT, offer(node)).await.unwrap_or(own)),
        Founding::Now | Founding::Alone => Ok(own),
        Founding::Never => timeout(CLAIM_WAIT, offer(node)).await.map_err(|_| {
            ApiError::conflict(
                "the data folder holds data, but its control/ files are missing or damaged",
            )
            .cure("restore them, give --join if it is part of a cluster, or use an empty folder")
        }),
    }
}

/// Forgets all of any earlier cluster, and durably becomes part of this one.
async fn enter(node: &Node, cluster: ServerId) -> Result<(), ApiError> {
    node.log.clear().await;
    node.replica.clear();
    node.leader.send_replace(None);
    let voters = node.known.lock().callers.values().cloned().collect();
    let identity = Identity { id: node.contact.id, cluster: Some(cluster), voters };
    while let Err(error) = save(node, identity.clone()).await {
        let cause = format!("cannot write to the data folder: {error}");
        let is_full = matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded);
        if !is_full || node.settings.founding == Founding::Alone {
            return Err(ApiError::internal(cause));
        }
        tracing::error!(cause, "waiting for room, to join the cluster");
        sleep(Duration::from_secs(1)).await;
    }
    node.known.lock().offer = None;
    Ok(())
}

pub(crate) async fn save(node: &Node, identity: Identity) -> std::io::Result<()> {
    let saved = node.write(move |disk| identity.save(disk).map(|()| identity)).await?;
    node.known.lock().identity = saved;
    Ok(())
}

async fn free_disk_bytes(node: &Node) -> u64 {
    let disk = node.disk.clone();
    offload(&node.disk, move || disk.space().map_or(0, |space| space.free_bytes)).await
}

/// Returns once this server has been retired.
async fn take_part(node: &Arc<Node>) {
    let (me, boot) = (node.contact.id, node.settings.profile.boot);
    let join = || async {
        let (profile, free_disk_bytes) =
            (node.settings.profile.clone(), free_disk_bytes(node).await);
        let command = Box::new(match node.settings.kernel {
            Some(kernel) => Command::JoinOn { kernel, profile, free_disk_bytes },
            None => Command::Join { profile, free_disk_bytes },
        });
        let now = || Command::AsOf { version: node.replica.version(), command: command.clone() };
        while let Err(error) = node.ask_leader_as(Some(now()), Some(node.own_card())).await {
            let trouble = node.last_trouble.lock().as_ref().map(ToString::to_string);
            tracing::warn!(%error, trouble, "cannot join yet");
        }
    };
    node.note_start(Stage::Trying).await;
    join().await;
    node.replica.mark_current();
    let stay = async {
        node.note_start(Stage::Joined).await;
        let watch = || node.replica.catalogue.subscribe();
        timeout(VOTER_WAIT, until(watch(), |c| (c.missing_voters() == 0).then_some(()))).await.ok();
        node.ready.send_replace(true);
        tracing::info!(server = %me, address = node.contact.address, "ready");
        loop {
            // It may have been forgotten while cut off, or a join of its last start came late.
            let missing = |c: &Arc<Catalogue>| c.members.get(&me).is_none_or(|m| m.boot != boot);
            if until(watch(), |c| missing(c).then(|| c.retired.get(&me) == Some(&boot))).await {
                return;
            }
            sleep(Duration::from_millis(100)).await;
            join().await;
        }
    };
    tokio::select! {
        biased;
        () = stay => {}
        _ = futures::future::join3(follow::run(node), remember_voters(node), report_disk(node)) => {}
    }
}

/// Keeps the voters' addresses on disk, so that a restart needs no address to join.
async fn remember_voters(node: &Node) {
    // In a folder without a log, only this file's format keeps an earlier release out.
    let mut may_be_old = node.was_member && !node.starts.has_noted_a_join();
    loop {
        let changed = |catalogue: &Arc<Catalogue>| {
            let members = catalogue.voters.iter().filter_map(|id| catalogue.members.get(id));
            let mut voters: Vec<_> = members.map(|member| member.contact()).collect();
            let identity = &node.known.lock().identity;
            for twin in identity.voters.iter().filter(|voter| voter.place == TWIN) {
                voters.iter_mut().filter(|it| it.id == twin.id).for_each(|it| it.place = TWIN);
            }
            ((may_be_old || identity.voters != voters) && !voters.is_empty())
                .then(|| Identity { voters, ..identity.clone() })
        };
        let mut identity = until(node.replica.catalogue.subscribe(), changed).await;
        let Contact { id: me, place, .. } = node.contact;
        for voter in identity.voters.iter_mut().filter(|it| it.place == place && it.id != me) {
            if node.greet(voter, false).await.is_some_and(|view| view.contact.id == voter.id) {
                voter.place = TWIN;
            }
        }
        match save(node, identity).await {
            Ok(()) => {
                may_be_old = false;
                node.known.lock().callers.clear();
            }
            Err(error) => {
                tracing::error!(%error, "cannot save the voters' addresses");
                sleep(Duration::from_secs(1)).await;
            }
        }
    }
}

async fn report_disk(node: &Arc<Node>) {
    let server = node.contact.id;
    loop {
        sleep(DISK_REPORT_PERIOD).await;
        let free_disk_bytes = free_disk_bytes(node).await;
        let listed = node.replica.get().members.get(&server).map(|member| member.free_disk_bytes);
        if listed.is_some_and(|listed| listed.abs_diff(free_disk_bytes) > listed / 4) {
            // If it fails, the next period tries again.
            node.ask_leader(Some(Command::SetFreeDisk { server, free_disk_bytes })).await.ok();
        }
    }
}

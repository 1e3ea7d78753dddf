//! Holds the log and the state machine to what openraft asks of them.

use std::sync::Arc;
use std::time::Duration;

use openraft::StorageError;
use openraft::storage::{RaftSnapshotBuilder, RaftStateMachine};
use openraft::testing::log::{StoreBuilder, Suite};
use ripplecast_net::PROTOCOL;
use ripplecast_net::memory::MemoryNetwork;
use ripplecast_store::disk::SimDisk;
use ripplecast_trace::ServerId;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::log::Edit;
use super::machine::Machine;
use super::{Entry, Log, Proposal, Types};
use crate::replica::Replica;
use crate::{Change, Command, LaterRelease, records};

fn replica() -> Arc<Replica> {
    Arc::new(Replica::new(MemoryNetwork::new(0).attach(ServerId(1), "1")))
}

async fn open(disk: &SimDisk, replica: Arc<Replica>) -> (AbortOnDropHandle<()>, Log, Machine) {
    let log = Log::open(disk).unwrap();
    let writer = tokio::spawn(log.clone().write_to(Arc::new(disk.clone()), false));
    (AbortOnDropHandle::new(writer), log.clone(), Machine::new(log, Some(replica)).await.unwrap())
}

struct OnEmptyDisk;

impl StoreBuilder<Types, Log, Machine, AbortOnDropHandle<()>> for OnEmptyDisk {
    async fn build(&self) -> Result<(AbortOnDropHandle<()>, Log, Machine), StorageError<Types>> {
        Ok(open(&SimDisk::new(0), replica()).await)
    }
}

#[tokio::test(start_paused = true)]
async fn openrafts_storage_suite_passes() {
    Suite::test_all(OnEmptyDisk).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_installed_snapshot_is_published_only_once_it_is_durable() {
    let (_writer, _, mut leader) = open(&SimDisk::new(0), replica()).await;
    let membership = openraft::Membership::new_with_defaults(vec![[ServerId(1)].into()], []);
    let log_id = openraft::testing::log_id::<Types>(1, ServerId(1), 0);
    let entry = Entry { log_id, payload: openraft::EntryPayload::Membership(membership) };
    leader.apply(futures::stream::iter([Ok((entry, None))])).await.unwrap();
    let snapshot = leader.build_snapshot().await.unwrap();

    let (disk, replica) = (SimDisk::new(0), replica());
    let (_writer, _, mut follower) = open(&disk, replica.clone()).await;
    disk.set_capacity(0);
    let mut install = Box::pin(follower.install_snapshot(&snapshot.meta, snapshot.snapshot));
    assert!(timeout(Duration::from_secs(5), &mut install).await.is_err());
    assert_eq!(replica.version(), 0);
    disk.set_capacity(1 << 20);
    install.await.unwrap();
    assert_eq!(replica.version(), 1);
    assert!(Log::open(&disk.power_loss()).unwrap().snapshot().is_some());
}

#[tokio::test(start_paused = true)]
async fn a_log_with_a_later_releases_rules_commands_or_snapshot_is_refused() {
    let known = records::encode(&Change { unix_ms: 0, command: Command::SetVoters([].into()) });
    let entry = |change: &[&[u8]]| {
        let proposal = Proposal { id: 0, change: change.concat().into() };
        let log_id = openraft::testing::log_id::<Types>(1, ServerId(1), 0);
        Edit::Append(Entry { log_id, payload: openraft::EntryPayload::Normal(proposal) })
    };
    let snapshot = |version| Edit::Snapshot(Default::default(), vec![0, version].into());
    for (edit, is_later) in [
        (entry(&[&known]), false),
        (entry(&[&known, &[PROTOCOL, 0, 0]]), false),
        (entry(&[&known, &[PROTOCOL + 1, 0, 0]]), true),
        (entry(&[&[0], &records::encode(&1000)]), true),
        (snapshot(PROTOCOL), false),
        (snapshot(PROTOCOL + 1), true),
    ] {
        let disk = SimDisk::new(0);
        let (_writer, log, _) = open(&disk, replica()).await;
        log.commit(edit).await.unwrap();
        let refusal = LaterRelease::check(&disk).err();
        assert_eq!(
            refusal.map(|it| it.downcast::<LaterRelease>().is_ok()),
            is_later.then_some(true)
        );
    }
}

//! The faults, and whom they hit.

use std::sync::atomic::Ordering::Relaxed;

use fastrand::Rng;
use ripplecast_store::disk::{Outage, SimDisk};

use crate::cluster::Cluster;
use crate::disk::Disks;
use crate::network;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Kill,
    PowerLoss,
    /// Of every machine.
    Blackout,
    Pause,
    /// From all other servers.
    Isolate,
    /// It hears no server.
    Deafen,
    /// No server hears it.
    Mute,
    /// Between it and one other server.
    CutPair,
    Reset,
    /// 100 ms each way, and 10 Mbit/s.
    SlowLink,
    /// 450 ms for a sync, and 50 ms for a read or a write.
    SlowDisk,
    /// Its writes hang, and its reads go on.
    FrozenDisk,
    FullDisk,
    /// Also for the catalogue, as once its reserve is spent.
    FullLog,
    /// Of its packs.
    Outage(Outage),
    /// Of every machine's packs.
    SharedOutage(Outage),
    FlipCache,
    FlipPacks,
    Wipe,
    /// It falls silent, and its disk is lost.
    Destroy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Aim {
    Anyone,
    RaftLeader,
    JobLeader,
}

impl Aim {
    pub const ALL: [Self; 3] = [Self::Anyone, Self::RaftLeader, Self::JobLeader];

    /// Anyone, if no server has that role.
    pub fn choose(self, cluster: &Cluster, rng: &mut Rng) -> usize {
        let aimed = match self {
            Self::Anyone => None,
            Self::RaftLeader => cluster.raft_leader(),
            Self::JobLeader => rng.choice(cluster.job_leaders()),
        };
        aimed.unwrap_or_else(|| rng.usize(cluster.all()))
    }
}

impl Fault {
    /// It lasts until the cluster is healed, and its servers revived.
    pub fn inject(self, cluster: &mut Cluster, hit: usize, rng: &mut Rng) {
        tracing::warn!(fault = ?self, machine = hit, "injecting");
        let flip = |disk: &SimDisk| (0..4).for_each(|_| disk.flip_bit());
        match self {
            Self::Kill => cluster.kill(hit),
            Self::PowerLoss => cluster.cut_power(hit),
            Self::Blackout => cluster.all().for_each(|index| cluster.cut_power(index)),
            Self::Pause => cluster.pause(hit),
            Self::Isolate => {
                network::change_links(|it| _ = (it.mute.insert(hit), it.deaf.insert(hit)))
            }
            Self::Deafen => network::change_links(|links| _ = links.deaf.insert(hit)),
            Self::Mute => network::change_links(|links| _ = links.mute.insert(hit)),
            Self::CutPair => {
                let other = (hit + rng.usize(1..cluster.all().len())) % cluster.all().len();
                network::change_links(|links| links.cut.extend([(hit, other), (other, hit)]));
            }
            Self::Reset => network::reset(hit),
            Self::SlowLink => network::change_links(|links| _ = links.slow.insert(hit)),
            Self::SlowDisk => cluster.slow_disk(hit),
            Self::FrozenDisk => cluster.machines[hit].pace.is_frozen.store(true, Relaxed),
            Self::FullDisk => cluster.machines[hit].disks.set_full(true),
            Self::FullLog => {
                cluster.machines[hit].disks.set_full(true);
                cluster.machines[hit].disks.control.set_capacity(0);
            }
            Self::Outage(outage) => cluster.machines[hit].disks.packs.set_outage(Some(outage)),
            Self::SharedOutage(outage) => {
                cluster.machines.iter().for_each(|it| it.disks.packs.set_outage(Some(outage)));
            }
            Self::FlipCache => flip(&cluster.machines[hit].disks.cache),
            Self::FlipPacks => flip(&cluster.machines[hit].disks.packs),
            Self::Wipe | Self::Destroy => {
                if self == Self::Wipe {
                    cluster.kill(hit)
                } else {
                    cluster.cut_power(hit)
                }
                cluster.machines[hit].disks = Disks::empty();
            }
        }
    }
}

//! One seed of the promises: the fault harness's clients work and record, while faults come in rounds.
//!
//! It keeps to the one limit that the promises have: a disk is lost or damaged only while
//! `under_replicated` is 0. Processes and links fail in any number.

use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use fastrand::Rng;
use ripplecast_api::ApiError;
use ripplecast_faults::{Call, History, LIMIT, Load, Reply, Size};
use ripplecast_server::Ended;
use ripplecast_store::disk::{self, Outage::*, SimDisk};

use crate::cluster::{CONTACTS, Cluster, Settings};
use crate::disk::Disks;
use crate::fault::{Aim, Fault, Fault::*};
use crate::{client, network};

const ROUNDS: u32 = 4;
const PASSING: [Fault; 16] = [
    Kill, Kill, PowerLoss, PowerLoss, Blackout, Pause, Pause, Isolate, Deafen, Mute, CutPair,
    Reset, SlowLink, SlowDisk, FullDisk, FlipCache,
];

/// What may happen only to a cluster that is whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Change {
    Fault(Fault),
    OldDisk,
    Drain,
    Grow,
    /// A drain while every disk is slow.
    SlowDrain,
    /// While every disk is slow and another server may be off, a machine is lost and forgotten.
    SlowForget,
    /// A server loses its packs and its cache, and keeps its catalogue and its roll.
    LoseStore,
}

const CHANGES: [Change; 7] = [
    Change::Fault(Wipe),
    Change::Fault(Destroy),
    Change::Fault(FlipPacks),
    Change::OldDisk,
    Change::OldDisk,
    Change::Drain,
    Change::Grow,
];

/// What may befall the cluster.
pub struct Menu {
    passing: &'static [Fault],
    changes: &'static [Change],
}

pub const USUAL: Menu = Menu { passing: &PASSING, changes: &CHANGES };

pub const STORAGE: Menu = Menu {
    passing: &[
        Outage(ReadErrors),
        Outage(MissingFiles),
        Outage(ShortFiles),
        Outage(Zeros),
        Outage(SyncErrors),
        SharedOutage(ReadErrors),
        SharedOutage(MissingFiles),
        SharedOutage(ShortFiles),
        SharedOutage(SyncErrors),
        Kill,
        Kill,
        Blackout,
        Pause,
    ],
    changes: &[Change::SlowDrain, Change::SlowForget],
};

/// For servers with rolls, which tell them what they miss as they start.
pub const ROLLS: Menu = Menu { passing: &with_shared(ReadErrors), changes: &WITH_LOST_STORES };

pub const ZEROS: Menu = Menu { passing: &with_shared(Zeros), changes: &WITH_LOST_STORES };

const WITH_LOST_STORES: [Change; 4] =
    [Change::LoseStore, Change::LoseStore, Change::OldDisk, Change::Drain];

const fn with_shared(outage: disk::Outage) -> [Fault; 10] {
    [
        Outage(MissingFiles),
        Outage(ShortFiles),
        SharedOutage(MissingFiles),
        SharedOutage(ShortFiles),
        SharedOutage(outage),
        Kill,
        PowerLoss,
        Blackout,
        Blackout,
        Pause,
    ]
}

/// Copysets begin at 24 servers, and teams in builds at 65.
pub fn settings(rng: &mut Rng, servers: Option<usize>) -> Settings {
    let drawn = match rng.u8(..100) {
        0 => 66,
        1..4 => 26,
        4..14 => rng.usize(7..=12),
        _ => rng.usize(3..=6),
    };
    let servers = servers.unwrap_or(drawn);
    let team_size = Some(3).filter(|_| rng.bool() && (7..100).contains(&servers));
    let server_events = Some(1000).filter(|_| rng.u8(..4) > 0);
    Settings {
        servers,
        threads: rng.usize(1..=2),
        team_size,
        server_events,
        pair_events: None,
        large_build_events: None,
        window_rank_calls: None,
        lead_in_ns: None,
        has_rolls: false,
        unloads: false,
        zones: 0,
    }
}

pub fn run(
    settings: Settings,
    menu: Menu,
    history: &Arc<History>,
    mut rng: Rng,
) -> anyhow::Result<()> {
    let cluster = Cluster::start(settings);
    if !cluster.expect_whole(history) {
        return Ok(());
    }
    let config = client::config(0..settings.servers.min(CONTACTS));
    let load = Load::start(&config, history.clone(), Size::Tiny, rng.u64(..))?;
    let mut trial = Trial { backups: Vec::new(), cluster, menu, history, rng };
    if (0..ROUNDS).all(|round| trial.round(round % 2 == 1)) {
        load.finish(LIMIT);
        trial.cluster.expect_whole(history);
        let stored = |disks: &Disks| disks.packs.used_bytes() + disks.cache.used_bytes();
        history.expect("deleting frees the space", LIMIT, || {
            trial.cluster.machines.iter().all(|machine| stored(&machine.disks) == 0)
        });
    }
    Ok(())
}

struct Trial<'a> {
    cluster: Cluster,
    menu: Menu,
    history: &'a History,
    rng: Rng,
    /// By machine, from the start of the round before.
    backups: Vec<Disks>,
}

impl Trial<'_> {
    /// One to three faults at once. Says false if the cluster does not recover.
    fn round(&mut self, has_change: bool) -> bool {
        if !has_change {
            let machines = self.cluster.machines.iter();
            self.backups = machines.map(|it| it.disks.map(SimDisk::snapshot)).collect();
        }
        sleep(Duration::from_millis(self.rng.u64(..2000)));
        if has_change && !self.cluster.expect_whole(self.history) {
            return false;
        }
        let (mut going, mut drained) = (Vec::new(), None);
        if has_change {
            let change = self.menu.changes[self.rng.usize(..self.menu.changes.len())];
            let name = match change {
                Change::Fault(fault) => format!("{fault:?}"),
                _ => format!("{change:?}"),
            };
            let (number, hit) = self.begin(name);
            self.change(change, hit);
            going.push(number);
            drained = Some(hit).filter(|_| matches!(change, Change::Drain | Change::SlowDrain));
        }
        for _ in going.len()..self.rng.usize(1..=3) {
            let fault = self.menu.passing[self.rng.usize(..self.menu.passing.len())];
            let (number, hit) = self.begin(format!("{fault:?}"));
            fault.inject(&mut self.cluster, hit, &mut self.rng);
            going.push(number);
            sleep(Duration::from_millis(self.rng.u64(..100)));
        }
        // Some end before anyone notices, and some outlast every timeout.
        let most_ms = [500, 500, 3000, 3000, 3000, 10_000][self.rng.usize(..6)];
        sleep(Duration::from_millis(self.rng.u64(..most_ms)));
        tracing::warn!("healing");
        self.cluster.heal();
        self.cluster.machines.iter().for_each(|it| it.disks.packs.set_outage(None));
        going.into_iter().for_each(|number| self.history.end(number, Reply::Done));
        for index in self.cluster.all() {
            match self.cluster.ended(index) {
                None => {}
                Some(Ended::Retired) if drained == Some(index) => {}
                Some(ended) => {
                    let error = ApiError::internal(format!("server {index} ended: {ended:?}"));
                    self.history
                        .record(Call::Expect { what: "servers stay up".into() }, || Err(error));
                    return false;
                }
            }
            self.cluster.revive(index);
        }
        drained.is_none_or(|index| self.replace_drained(index))
    }

    /// Notes a fault in the history, and chooses whom it hits.
    fn begin(&mut self, name: String) -> (u64, usize) {
        let aim = Aim::ALL[self.rng.usize(..Aim::ALL.len())];
        let hit = aim.choose(&self.cluster, &mut self.rng);
        let kind = if aim == Aim::Anyone { name } else { format!("{name} {aim:?}") };
        (self.history.begin(Call::Fault { kind, servers: vec![hit] }), hit)
    }

    fn change(&mut self, change: Change, hit: usize) {
        tracing::warn!(?change, machine = hit, "changing");
        if matches!(change, Change::SlowDrain | Change::SlowForget) {
            self.cluster.all().for_each(|index| self.cluster.slow_disk(index));
            sleep(Duration::from_millis(self.rng.u64(..1000)));
        }
        match change {
            Change::Fault(fault) => fault.inject(&mut self.cluster, hit, &mut self.rng),
            Change::OldDisk => {
                self.cluster.kill(hit);
                self.cluster.machines[hit].disks = self.backups[hit].clone();
            }
            Change::LoseStore => {
                self.cluster.kill(hit);
                let (disks, empty) = (&mut self.cluster.machines[hit].disks, Disks::empty());
                (disks.packs, disks.cache) = (empty.packs, empty.cache);
            }
            Change::SlowForget => self.lose_and_forget(hit),
            Change::Drain | Change::SlowDrain => {
                let drain =
                    || self.cluster.client.drain(&network::address(hit)).map(|_| Reply::Done);
                self.history.record(Call::Expect { what: "a drain begins".into() }, drain);
            }
            Change::Grow => self.cluster.grow(self.rng.usize(1..=self.cluster.all().len())),
        }
    }

    fn lose_and_forget(&mut self, index: usize) {
        let servers = self.cluster.all().len();
        if servers >= 5 {
            self.cluster.kill((index + self.rng.usize(1..servers)) % servers);
        }
        Destroy.inject(&mut self.cluster, index, &mut self.rng);
        self.history.expect("a lost server is forgotten", LIMIT, || {
            sleep(Duration::from_millis(200));
            let (address, client) = (network::address(index), &self.cluster.client);
            client.status().is_ok_and(|it| it.servers.iter().all(|own| own.address != address))
                || client.forget(&address).is_ok()
        });
    }

    fn replace_drained(&mut self, index: usize) -> bool {
        let (address, client) = (network::address(index), &self.cluster.client);
        let has_left = self.history.expect("a drained server leaves", LIMIT, || {
            sleep(Duration::from_millis(200));
            client.status().is_ok_and(|it| it.servers.iter().all(|own| own.address != address))
        });
        Wipe.inject(&mut self.cluster, index, &mut self.rng);
        self.cluster.revive(index);
        has_left && self.cluster.expect_whole(self.history)
    }
}

//! Injects faults in rounds of one to three at once, and undoes them.
//!
//! It keeps to the one limit that the promises have: a disk is lost or damaged only while
//! `under_replicated` is 0. Processes and links fail in any number, with no rest between rounds.

use std::time::{Duration, Instant};

use fastrand::Rng;
use ripplecast_api::ApiError;
use rustix::process::Signal;

use crate::cluster::Cluster;
use crate::disk;
use crate::history::{Call, History, Reply};

/// After so many rounds, everything that is under way must end before the next.
const CALM_EVERY: u32 = 12;
const FORGET_PATIENCE: Duration = Duration::from_secs(15);
/// What that must happen in spite of, if anything.
const OUTAGES: [Option<Fault>; 5] = [None, None, Some(Kill), Some(Pause), Some(Isolate)];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    Kill,
    KillAll,
    /// All are killed and start on each other's addresses, up to half of them late.
    Reallocate,
    Pause,
    /// One server, or two together, from all the others.
    Isolate,
    /// It hears nobody.
    Deafen,
    /// Nobody hears it.
    Mute,
    /// Between two servers, neither of which is the Raft leader.
    CutPair,
    CutPairOneWay,
    Reset,
    FlipCache,
    FullDisk,
    Wipe,
    OldDisk,
    FlipPacks,
    FlipRaftLog,
    Drain,
    /// Killed and declared lost. It returns with its disk, or with an empty one.
    Forget,
}

use Fault::*;

const PASSING: [Fault; 15] = [
    Kill,
    Kill,
    Kill,
    KillAll,
    Reallocate,
    Pause,
    Pause,
    Isolate,
    Deafen,
    Mute,
    CutPair,
    CutPairOneWay,
    Reset,
    FlipCache,
    FullDisk,
];
const LASTING: [Fault; 8] = [Wipe, OldDisk, FlipPacks, Wipe, FlipRaftLog, OldDisk, Drain, Forget];

pub struct Nemesis<'a> {
    pub cluster: &'a mut Cluster,
    pub history: &'a History,
    pub rng: Rng,
    pub limit: Duration,
}

impl Nemesis<'_> {
    /// Stops early, and says false, if the cluster does not recover.
    pub fn run(mut self, length: Duration, least_faults: usize) -> anyhow::Result<bool> {
        let (began, count) = (Instant::now(), self.cluster.servers.len());
        let (mut injected, mut lasting) = (0, LASTING.into_iter().cycle());
        let mut deck: Vec<Fault> = Vec::new();
        (0..count).try_for_each(|index| self.back_up(index))?;
        for round in 1.. {
            if began.elapsed() > length && injected >= least_faults {
                break;
            }
            let mut faults = Vec::new();
            if round % 3 == 0 {
                if !self.cluster.expect_whole(self.history, self.limit) {
                    return Ok(false);
                }
                let index = self.rng.usize(..count);
                self.back_up(index)?;
                faults.extend(lasting.next());
            }
            for _ in faults.len()..self.rng.usize(1..=3) {
                if deck.is_empty() {
                    deck.extend(
                        PASSING.iter().filter(|&&it| it != FullDisk || self.cluster.own_disks),
                    );
                    self.rng.shuffle(&mut deck);
                }
                faults.extend(deck.pop());
            }
            injected += faults.len();
            // Other faults name servers by their addresses, so this one has a round to itself.
            let (moves, others): (Vec<_>, Vec<_>) =
                faults.iter().partition(|&&it| it == Reallocate);
            for faults in [others, moves].iter().filter(|faults| !faults.is_empty()) {
                if !self.round(faults, false)? {
                    return Ok(false);
                }
            }
            if round % CALM_EVERY == 0 && !self.calm()? {
                return Ok(false);
            }
            std::thread::sleep(Duration::from_millis(self.rng.u64(..2500)));
        }
        Ok(true)
    }

    fn back_up(&mut self, index: usize) -> anyhow::Result<()> {
        let data = &self.cluster.servers[index].data;
        self.cluster.signal(index, Signal::STOP);
        disk::copy(data, &data.with_extension("old"))?;
        self.cluster.signal(index, Signal::CONT);
        Ok(())
    }

    fn calm(&mut self) -> anyhow::Result<bool> {
        Ok(match OUTAGES[self.rng.usize(..OUTAGES.len())] {
            None => self.history.expect_progress("once faults stop", self.limit),
            Some(fault) => {
                self.cluster.expect_whole(self.history, self.limit) && self.round(&[fault], true)?
            }
        })
    }

    /// An outage hits one server, and lasts until the calls that it hit have ended without it.
    fn round(&mut self, faults: &[Fault], outage: bool) -> anyhow::Result<bool> {
        let all = 0..self.cluster.servers.len();
        // A cluster that has not found its feet yet is hit blindly.
        let raft_leader = self.cluster.raft_leader();
        let job_leaders: Vec<_> = all.clone().filter(|&it| self.cluster.leads_a_job(it)).collect();
        let mut going = Vec::new();
        for &fault in faults {
            let mut servers: Vec<_> = all.clone().collect();
            self.rng.shuffle(&mut servers);
            let aim = match (fault, self.rng.u8(..4)) {
                (KillAll | Reallocate, _) => None,
                (CutPair | CutPairOneWay, _) => {
                    servers.retain(|&it| Some(it) != raft_leader);
                    None
                }
                (_, 0) => raft_leader.map(|it| (it, " the Raft leader")),
                (_, 1 | 2) => self.rng.choice(&job_leaders).map(|&it| (it, " a job's leader")),
                _ => None,
            };
            servers.sort_by_key(|&it| aim.is_none_or(|aim| aim.0 != it));
            servers.truncate(match fault {
                KillAll => all.len(),
                Reallocate => self.rng.usize(1..=all.len() / 2),
                CutPair | CutPairOneWay => 2,
                Isolate | FullDisk if !outage => self.rng.usize(1..=2),
                _ => 1,
            });
            let kind = format!("{fault:?}{}", aim.map_or("", |aim| aim.1));
            let number = self.history.begin(Call::Fault { kind, servers: servers.clone() });
            self.inject(fault, &servers)?;
            going.push((number, fault, servers));
        }
        // Some end before anyone notices, and some outlast every timeout.
        let most_ms = [500, 500, 3000, 3000, 3000, 10_000][self.rng.usize(..6)];
        let until = Instant::now() + Duration::from_millis(self.rng.u64(..most_ms));
        while Instant::now() < until {
            std::thread::sleep(Duration::from_millis(50));
            // Whatever a server frees is taken too.
            for &index in going.iter().filter(|it| it.1 == FullDisk).flat_map(|it| &it.2) {
                disk::set_full(&self.cluster.servers[index].data, true)?;
            }
        }
        if outage && !self.history.expect_progress("without one server", self.limit) {
            return Ok(false);
        }
        let drained = going.iter().find(|it| it.1 == Drain).map(|it| it.2[0]);
        let forgotten = going.iter().find(|it| it.1 == Forget).map(|it| it.2[0]);
        self.cluster.network.links.send_modify(|links| links.cut.clear());
        for (number, fault, servers) in going {
            for &index in servers.iter().filter(|_| fault == FullDisk) {
                disk::set_full(&self.cluster.servers[index].data, false)?;
            }
            self.history.end(number, Reply::Done);
        }
        for index in all {
            self.cluster.signal(index, Signal::CONT);
            if Some(index) != drained
                && let Some(status) = self.cluster.ended(index)
            {
                self.history.record(Call::Expect { what: "servers stay up".into() }, || {
                    Err(ApiError::internal(format!("server {index} ended with {status}")))
                });
            }
            if Some(index) != forgotten {
                self.cluster.revive(index)?;
            }
        }
        match (drained, forgotten) {
            (Some(index), _) => self.replace_drained(index),
            (_, Some(index)) => self.forget(index),
            _ => Ok(true),
        }
    }

    fn inject(&mut self, fault: Fault, servers: &[usize]) -> anyhow::Result<()> {
        let (cluster, first) = (&mut *self.cluster, servers[0]);
        let data = cluster.servers[first].data.clone();
        let others = (0..cluster.servers.len()).filter(|it| !servers.contains(it));
        let outward = others.flat_map(|other| servers.iter().map(move |&own| (own, other)));
        let inward = outward.clone().map(|(own, other)| (other, own));
        let cut = |links: Vec<_>| cluster.network.links.send_modify(|it| it.cut.extend(links));
        match fault {
            Isolate => cut(outward.chain(inward).collect()),
            Deafen => cut(inward.collect()),
            Mute => cut(outward.collect()),
            CutPair => cut(vec![(first, servers[1]), (servers[1], first)]),
            CutPairOneWay => cut(vec![(first, servers[1])]),
            Reset => {
                cluster.network.links.send_modify(|it| *it.resets.entry(first).or_default() += 1)
            }
            Pause => cluster.signal(first, Signal::STOP),
            Kill | KillAll | Forget => {
                servers.iter().for_each(|&index| cluster.signal(index, Signal::KILL));
                servers.iter().for_each(|&index| cluster.kill(index));
            }
            Reallocate => {
                cluster.reallocate();
                (0..cluster.servers.len())
                    .filter(|it| !servers.contains(it))
                    .try_for_each(|it| cluster.revive(it))?;
            }
            FullDisk => servers
                .iter()
                .try_for_each(|&it| disk::set_full(&cluster.servers[it].data, true))?,
            FlipCache => disk::flip_bits(&data.join("store/cache"), |_| true, &mut self.rng),
            FlipPacks => disk::flip_bits(&data.join("store/packs"), |_| true, &mut self.rng),
            FlipRaftLog => {
                cluster.kill(first);
                let is_raft = |path: &std::path::Path| !path.ends_with("identity");
                disk::flip_bits(&data.join("control"), is_raft, &mut self.rng);
            }
            Wipe => {
                cluster.kill(first);
                disk::wipe(&data)?;
            }
            OldDisk => {
                cluster.kill(first);
                disk::copy(&data.with_extension("old"), &data)?;
            }
            Drain => drop(cluster.client.drain(&cluster.servers[first].advertised)?),
        }
        Ok(())
    }

    /// Of three voters, one that has restarted too waits for this one, so it may not get done.
    fn forget(&mut self, index: usize) -> anyhow::Result<bool> {
        let (server, began) = (&self.cluster.servers[index], Instant::now());
        let client = self.cluster.client.with_patience(Duration::ZERO);
        while began.elapsed() < FORGET_PATIENCE && client.forget(&server.advertised).is_err() {
            std::thread::sleep(Duration::from_millis(50));
        }
        if self.rng.bool() {
            disk::wipe(&server.data)?;
        }
        self.cluster.revive(index)?;
        Ok(true)
    }

    fn replace_drained(&mut self, index: usize) -> anyhow::Result<bool> {
        let left = self.history.expect("a drained server leaves", self.limit, || {
            let address = &self.cluster.servers[index].advertised;
            let status = self.cluster.status();
            status.is_some_and(|it| it.servers.iter().all(|server| &server.address != address))
        });
        self.cluster.kill(index);
        disk::wipe(&self.cluster.servers[index].data)?;
        // An old copy of a drained disk would rightly refuse to serve.
        disk::wipe(&self.cluster.servers[index].data.with_extension("old"))?;
        self.cluster.revive(index)?;
        Ok(left)
    }
}

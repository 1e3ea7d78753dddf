//! One seed of all that could give a cluster two histories, in any order.
//!
//! Around each, a trace and a run are made, which only a restore or a recovery may lose. Afterwards all
//! that must be there answers as before, nothing of a trial is, and a new trace answers as at the start.

use std::ops::Range;
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, ensure};
use fastrand::Rng;
use ripplecast_api::{Adoption, Client};
use ripplecast_faults::{History, LIMIT, User};
use ripplecast_store::disk::SimDisk;
use ripplecast_synth::{Pattern, Spec};
use serde_json::{Value, json};

use crate::cluster::{CONTACTS, Cluster, Settings};
use crate::delays::simulate;
use crate::fault::{Aim, Fault};
use crate::{client, network};

#[derive(Clone, Copy, Debug)]
enum Event {
    /// Of every catalogue, over the later packs and caches.
    Restore,
    /// On a voter that has missed the last changes. The others return afterwards, and are adopted.
    Recovery,
    /// Of a whole device, started on another machine beside its twin.
    Clone,
    /// A backup of all folders runs beside the cluster. One of those then takes a real one's place.
    Trial,
    /// One server returns with a copy from before the last changes.
    OldCopy,
}

pub fn settings(rng: &mut Rng, servers: Option<usize>) -> Settings {
    Settings { servers: servers.unwrap_or(rng.usize(3..=7)), threads: 1, ..Settings::default() }
}

struct Site<'a> {
    cluster: Cluster,
    history: &'a Arc<History>,
    user: User,
    rng: Rng,
    /// The traces that must be there, with their answers.
    kept: Vec<(String, Value)>,
}

pub fn run(settings: Settings, history: &Arc<History>, mut rng: Rng) -> anyhow::Result<String> {
    let cluster = Cluster::start(settings);
    ensure!(cluster.expect_whole(history), "the cluster did not start");
    let user = User::new(&cluster.client, history.clone(), rng.fork(), Arc::default());
    let mut events = [Event::Restore, Event::Recovery, Event::Clone, Event::Trial, Event::OldCopy];
    rng.shuffle(&mut events);
    let mut site = Site { cluster, history, user, rng, kept: Vec::new() };
    let expected = site.keep("first", 1)?;
    for event in events {
        tracing::warn!(?event, "beginning");
        site.go_through(event).with_context(|| format!("in a {event:?}"))?;
        site.cluster.heal();
        site.cluster.all().for_each(|index| site.cluster.revive(index));
        site.await_all_ready().with_context(|| format!("after a {event:?}"))?;
        ensure!(site.cluster.expect_whole(history), "the cluster is not whole after a {event:?}");
        let new = site.keep(&format!("after-{event:?}"), 1)?;
        ensure!(new == expected, "a new trace answers otherwise after a {event:?}");
        for (name, then) in &site.kept {
            ensure!(site.answers(name)? == *then, "{name} answers otherwise after a {event:?}");
        }
        let traces = site.cluster.client.traces()?.traces;
        ensure!(traces.len() == site.kept.len(), "another history shows after a {event:?}");
    }
    Ok(format!("{} servers, {events:?}", settings.servers))
}

impl Site<'_> {
    fn import(&mut self, name: &str, seed: u64) -> anyhow::Result<Value> {
        self.user.send(name, &Spec::new(Pattern::Ocean, 32, 4, seed), true);
        self.cluster.client.wait_for_trace(name, |_| {})?;
        self.answers(name)
    }

    fn keep(&mut self, name: &str, seed: u64) -> anyhow::Result<Value> {
        let answers = self.import(name, seed)?;
        self.kept.push((name.into(), answers.clone()));
        Ok(answers)
    }

    fn answers(&self, trace: &str) -> anyhow::Result<Value> {
        let (run, digests) = simulate(&self.cluster.client, trace, &[("jitter", "share=1%")])?;
        let waits: Value = self.cluster.client.get(&format!("/v1/runs/{run}/waits"), &())?;
        Ok(json!([digests, waits["total"]]))
    }

    fn go_through(&mut self, event: Event) -> anyhow::Result<()> {
        let (all, name) = (self.cluster.all(), format!("around-{event:?}"));
        let backups =
            Vec::from_iter(self.cluster.machines.iter().map(|it| it.disks.map(SimDisk::copy)));
        let hit = Aim::ALL[self.rng.usize(..2)].choose(&self.cluster, &mut self.rng);
        match event {
            Event::Restore => {
                self.import(&name, 2)?;
                for (index, backup) in all.clone().zip(backups) {
                    self.cluster.kill(index);
                    self.cluster.machines[index].disks.control = backup.control;
                }
                all.clone().for_each(|index| self.cluster.revive(index));
                self.assert_waiting(all)?;
                self.cluster.client.recover(false)?;
            }
            Event::Recovery => {
                let heir = self.cluster.raft_leader().context("there is no leader")?;
                self.cluster.kill(heir);
                self.import(&name, 2)?;
                all.clone().for_each(|index| self.cluster.kill(index));
                self.cluster.revive(heir);
                self.assert_waiting(heir..heir + 1)?;
                let survivor = Client::new(&client::config([heir]))?;
                survivor.recover(false)?;
                all.clone().for_each(|index| self.cluster.revive(index));
                // They had dropped the heir, so they may well have a majority.
                sleep(Duration::from_millis(self.rng.u64(100..5000)));
                self.adopt(&survivor, all)?;
            }
            Event::Clone => {
                let disks = self.cluster.machines[hit].disks.map(SimDisk::snapshot);
                let twin = self.cluster.server(hit).context("the twin does not run")?.id;
                if let Some(fault) =
                    self.rng.choice([None, Some(Fault::Pause), Some(Fault::Isolate)]).flatten()
                {
                    fault.inject(&mut self.cluster, hit, &mut self.rng);
                }
                let clone = self.cluster.add(disks, self.cluster.contacts());
                self.keep(&name, 2)?;
                self.await_ready(clone..clone + 1)?;
                ensure!(
                    self.cluster.server(clone).is_some_and(|it| it.id != twin),
                    "it has its twin's id"
                );
            }
            Event::Trial => {
                let tried = all.end..2 * all.end;
                backups.into_iter().for_each(|it| _ = self.cluster.add(it, tried.clone()));
                self.assert_waiting(tried.clone())?;
                let trial = Client::new(&client::config(tried.clone().take(CONTACTS)))?;
                ensure!(trial.recover(false)?.servers.len() == all.end, "the trial lacks a server");
                simulate(&trial, "first", &[("jitter", "share=30%")])?;
                trial.delete::<Value>("/v1/traces/first")?;
                self.keep(&name, 2)?;
                ensure!(self.cluster.client.status()?.servers.len() == all.end, "the trial joined");
                tried.for_each(|index| self.cluster.kill(index));
                let mut tried = self.cluster.machines.split_off(all.end);
                ensure!(self.cluster.expect_whole(self.history), "the trial left a mark");
                let goes_down = if self.rng.bool() { all.clone() } else { hit..hit + 1 };
                goes_down.for_each(|index| self.cluster.kill(index));
                self.cluster.machines[hit].disks = tried.swap_remove(hit).disks.map(SimDisk::copy);
                self.cluster.revive(hit);
                self.assert_waiting(hit..hit + 1)?;
                all.for_each(|index| self.cluster.revive(index));
                self.adopt(&self.cluster.client.clone(), hit..hit + 1)?;
            }
            Event::OldCopy => {
                self.keep(&name, 2)?;
                ensure!(self.cluster.expect_whole(self.history), "the copies were not made");
                let goes_down = if self.rng.bool() { all } else { hit..hit + 1 };
                goes_down.for_each(|index| self.cluster.kill(index));
                self.cluster.machines[hit].disks = backups[hit].clone();
            }
        }
        Ok(())
    }

    fn adopt(&self, by: &Client, machines: Range<usize>) -> anyhow::Result<()> {
        let adoption = Adoption { servers: machines.map(network::address).collect(), force: true };
        Ok(by.post::<Adoption>("/v1/cluster/adopt", &adoption).map(drop)?)
    }

    fn is_ready(&self, index: usize) -> bool {
        self.cluster.server(index).is_some_and(|server| server.control.is_ready())
    }

    fn assert_waiting(&mut self, mut machines: Range<usize>) -> anyhow::Result<()> {
        sleep(Duration::from_millis(self.rng.u64(200..8000)));
        ensure!(!machines.any(|index| self.is_ready(index)), "a server went on by itself");
        Ok(())
    }

    fn await_all_ready(&mut self) -> anyhow::Result<()> {
        self.await_ready(self.cluster.all())
    }

    fn await_ready(&mut self, machines: Range<usize>) -> anyhow::Result<()> {
        let are_ready = self.history.expect("the servers become ready", LIMIT, || {
            sleep(Duration::from_millis(100));
            self.cluster.restart_renewed();
            machines.clone().all(|index| self.is_ready(index))
        });
        let why = machines.map(|it| self.cluster.server(it).map(|it| it.control.check_ready()));
        ensure!(are_ready, "the servers wait: {:?}", Vec::from_iter(why));
        Ok(())
    }
}

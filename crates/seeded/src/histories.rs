//! One seed of what gives a cluster two histories: a restore, a take-over and a cloned folder.
//!
//! Before each, a trace and a run are made that it may lose. After it, a new trace and run must
//! answer as the same ones did at the start.

use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, ensure};
use fastrand::Rng;
use ripplecast_faults::{History, LIMIT, User};
use ripplecast_server::Ended;
use ripplecast_store::disk::SimDisk;
use ripplecast_synth::{Pattern, Spec};
use serde_json::{Value, json};

use crate::cluster::{Cluster, Settings};
use crate::delays::simulate;
use crate::fault::{Aim, Fault};

#[derive(Clone, Copy, Debug)]
enum Event {
    /// Of every catalogue, over the later packs and caches.
    Restore,
    /// By a voter that has missed the last changes. The other voters return afterwards.
    TakeOver,
    /// Started on another machine, beside its twin.
    Clone,
}

pub fn settings(rng: &mut Rng, servers: Option<usize>) -> Settings {
    Settings { servers: servers.unwrap_or(rng.usize(3..=7)), threads: 1, ..Settings::default() }
}

struct Site<'a> {
    cluster: Cluster,
    history: &'a Arc<History>,
    user: User,
    rng: Rng,
}

pub fn run(settings: Settings, history: &Arc<History>, mut rng: Rng) -> anyhow::Result<String> {
    let cluster = Cluster::start(settings);
    ensure!(cluster.expect_whole(history), "the cluster did not start");
    let user = User::new(&cluster.client, history.clone(), rng.fork(), Arc::default());
    let mut events = [Event::Restore, Event::TakeOver, Event::Clone];
    rng.shuffle(&mut events);
    let mut site = Site { cluster, history, user, rng };
    let expected = site.import("first", 1, "share=1%")?;
    for event in events {
        tracing::warn!(?event, "beginning");
        site.go_through(event)?;
        site.cluster.heal();
        site.cluster.all().for_each(|index| site.cluster.revive(index));
        ensure!(site.cluster.expect_whole(history), "the cluster is not whole after a {event:?}");
        let new = site.import(&format!("after-{event:?}"), 1, "share=1%")?;
        let answers = [new, site.answers("first", "share=1%")?];
        ensure!(answers.iter().all(|it| *it == expected), "an answer changed after a {event:?}");
    }
    Ok(format!("{} servers, {events:?}", settings.servers))
}

impl Site<'_> {
    fn import(&mut self, name: &str, seed: u64, jitter: &str) -> anyhow::Result<Value> {
        self.user.send(name, &Spec::new(Pattern::Ocean, 32, 4, seed), true);
        self.cluster.client.wait_for_trace(name, |_| {})?;
        self.answers(name, jitter)
    }

    fn answers(&self, trace: &str, jitter: &str) -> anyhow::Result<Value> {
        let (run, digests) = simulate(&self.cluster.client, trace, &[("jitter", jitter)])?;
        let waits: Value = self.cluster.client.get(&format!("/v1/runs/{run}/waits"), &())?;
        Ok(json!([digests, waits["total"]]))
    }

    fn go_through(&mut self, event: Event) -> anyhow::Result<()> {
        let (all, lost) = (self.cluster.all(), format!("before-{event:?}"));
        match event {
            Event::Restore => {
                let machines = self.cluster.machines.iter();
                let backups = Vec::from_iter(machines.map(|it| it.disks.control.snapshot()));
                self.import(&lost, 2, "share=30%")?;
                for (index, backup) in all.zip(backups) {
                    self.cluster.kill(index);
                    self.cluster.machines[index].disks.control = backup;
                }
            }
            Event::TakeOver => {
                let heir = self.cluster.raft_leader().context("there is no leader")?;
                self.cluster.kill(heir);
                self.import(&lost, 2, "share=30%")?;
                all.for_each(|index| self.cluster.kill(index));
                self.cluster.machines[heir].takes_over = true;
                self.cluster.revive(heir);
                let is_ready = || self.cluster.server(heir).is_some_and(|it| it.control.is_ready());
                ensure!(self.expect("a voter takes over", is_ready), "it did not take over");
            }
            Event::Clone => {
                let twin = Aim::ALL[self.rng.usize(..2)].choose(&self.cluster, &mut self.rng);
                let disks = self.cluster.machines[twin].disks.map(SimDisk::snapshot);
                if let Some(fault) =
                    self.rng.choice([None, Some(Fault::Pause), Some(Fault::Isolate)]).flatten()
                {
                    fault.inject(&mut self.cluster, twin, &mut self.rng);
                }
                let clone = self.cluster.add(disks);
                self.import(&lost, 2, "share=30%")?;
                let is_refused = || matches!(self.cluster.ended(clone), Some(Ended::Failed(it)) if it.cause.contains("a copy"));
                ensure!(self.expect("a copy is refused", is_refused), "a copy was let in");
                self.cluster.kill(clone);
                self.cluster.machines.pop();
            }
        }
        Ok(())
    }

    fn expect(&self, what: &str, holds: impl Fn() -> bool) -> bool {
        self.history.expect(what, LIMIT, || {
            sleep(Duration::from_millis(100));
            holds()
        })
    }
}

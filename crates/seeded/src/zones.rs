//! One seed of whole zones that fail, while the fault harness's clients work and record.
//!
//! A fault lasts until new work has been done beside it, and every call that it met has ended. Two
//! seeds in three begin under other labels, and lose a new zone for a while before its copies have moved.

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use fastrand::Rng;
use ripplecast_api::{Client, ClientConfig, Deleted, Token};
use ripplecast_faults::{Call, History, LIMIT, Load, Reply, Size, User};
use ripplecast_synth::{Pattern, Spec};
use serde_json::{Value, json};

use crate::cluster::{CONTACTS, Cluster, Settings};
use crate::delays::simulate;
use crate::fault::{Aim, Fault};
use crate::{client, network, promises};

#[derive(Clone, Copy, Debug)]
enum ZoneFault {
    OfEachMachine(Fault),
    /// Its servers still reach each other, and clients reach them.
    CutOff,
}

const PASSING: [ZoneFault; 4] = [
    ZoneFault::OfEachMachine(Fault::PowerLoss),
    ZoneFault::OfEachMachine(Fault::Kill),
    ZoneFault::OfEachMachine(Fault::Pause),
    ZoneFault::CutOff,
];

/// Copysets begin at 24 servers.
pub fn settings(rng: &mut Rng, servers: Option<usize>) -> Settings {
    let drawn = if rng.u8(..16) == 0 { 27 } else { rng.usize(4..=10) };
    Settings {
        zones: [3, 3, 4][rng.usize(..3)],
        ..promises::settings(rng, servers.or(Some(drawn)))
    }
}

struct Site<'a> {
    cluster: Cluster,
    /// Another user than the load's, which fills its own places in the queue on purpose.
    probe: Client,
    history: &'a Arc<History>,
    rng: Rng,
}

/// Says what it measured.
pub fn run(
    settings: Settings,
    history: &Arc<History>,
    seed: u64,
    mut rng: Rng,
) -> anyhow::Result<String> {
    let first_zones = [settings.zones, 0, settings.zones + 1][seed as usize % 3];
    let cluster = Cluster::start(Settings { zones: first_zones, ..settings });
    ensure!(cluster.expect_whole(history), "the cluster did not start");
    let config = client::config(0..settings.servers.min(CONTACTS));
    let token: Token = cluster.client.post("/v1/tokens", &json!({"user": "probe"}))?;
    let probe = Client::new(&ClientConfig { token: Some(token.token), ..config.clone() })?;
    let load = Load::start(&config, history.clone(), Size::Tiny, rng.u64(..))?;
    let mut site = Site { cluster, probe, history, rng };
    let (expected, usual) = site.work("first")?;
    if first_zones != settings.zones {
        site.relabel(settings.zones);
    }
    let passing = PASSING[site.rng.usize(..PASSING.len() - 1)];
    let mut faults = [ZoneFault::OfEachMachine(Fault::Destroy), ZoneFault::CutOff, passing];
    site.rng.shuffle(&mut faults);
    let mut longest = Duration::ZERO;
    for fault in faults {
        ensure!(site.cluster.expect_whole(history), "the cluster is not whole before {fault:?}");
        sleep(Duration::from_millis(site.rng.u64(..1000)));
        let number = site.inject(fault);
        let (answers, took) = site.work("beside").with_context(|| format!("in {fault:?}"))?;
        ensure!(answers == expected, "{fault:?} changed an answer");
        ensure!(history.expect_progress("while a zone is away", LIMIT), "{fault:?} stopped a call");
        longest = longest.max(took);
        site.heal(number);
    }
    load.finish(LIMIT);
    ensure!(site.cluster.expect_whole(history), "the cluster is not whole at the end");
    ensure!(site.cluster.client.status()?.lost_chunks == 0, "chunks were lost");
    let Settings { servers, zones, .. } = settings;
    Ok(format!("{servers} servers in {zones} zones, work of {usual:.1?} took up to {longest:.1?}"))
}

impl Site<'_> {
    /// Imports a trace, and asks about it and the first. Gives the answers, and the time taken.
    ///
    /// The load's user works too, behind its own backlog. The checker judges its refusals and answers.
    fn work(&mut self, name: &'static str) -> anyhow::Result<(Value, Duration)> {
        let (client, probe) = (self.cluster.client.clone(), self.probe.clone());
        let mut user = User::new(&client, self.history.clone(), self.rng.fork(), Arc::default());
        // Its dice are its own, so that it changes no seed's faults.
        let dice = Rng::with_seed(!self.rng.get_seed());
        let mut behind_own_load = User::new(&client, self.history.clone(), dice, Arc::default());
        let own_work = std::thread::spawn(move || behind_own_load.work_once());
        let work = std::thread::spawn(move || {
            let begun = Instant::now();
            user.send(name, &Spec::new(Pattern::Ocean, 64, 4, 1), true);
            let id = client.wait_for_trace(name, |_| {})?.id;
            let answers = json!([answers(&probe, "first")?, answers(&probe, name)?]);
            if name != "first" {
                client.delete::<Deleted>(&format!("/v1/traces/{name}?id={id}"))?;
            }
            Ok((answers, begun.elapsed()))
        });
        let has_ended = || work.is_finished() && own_work.is_finished();
        ensure!(self.history.expect("new work ends", LIMIT, has_ended), "work stopped");
        own_work.join().expect("a client has a bug");
        work.join().expect("a client has a bug")
    }

    /// Restarts the servers one by one with their new zones, of which one then fails at once.
    fn relabel(&mut self, zones: usize) {
        self.cluster.settings.zones = zones;
        for index in self.cluster.all() {
            self.cluster.kill(index);
            self.cluster.revive(index);
            sleep(Duration::from_millis(self.rng.u64(..1000)));
        }
        let fault = PASSING[self.rng.usize(..PASSING.len())];
        let number = self.inject(fault);
        sleep(Duration::from_millis(self.rng.u64(..10_000)));
        self.heal(number);
    }

    /// Gives its number in the history.
    fn inject(&mut self, fault: ZoneFault) -> u64 {
        let hit = Aim::ALL[self.rng.usize(..Aim::ALL.len())].choose(&self.cluster, &mut self.rng);
        let zones = self.cluster.settings.zones;
        let (inside, outside): (Vec<_>, Vec<_>) =
            self.cluster.all().partition(|index| index % zones == hit % zones);
        tracing::warn!(?fault, ?inside, "a zone fails");
        let number =
            self.history.begin(Call::Fault { kind: format!("{fault:?}"), servers: inside.clone() });
        for index in inside {
            match fault {
                ZoneFault::OfEachMachine(fault) => {
                    fault.inject(&mut self.cluster, index, &mut self.rng)
                }
                ZoneFault::CutOff => network::change_links(|links| {
                    links
                        .cut
                        .extend(outside.iter().flat_map(|&other| [(index, other), (other, index)]))
                }),
            }
        }
        number
    }

    fn heal(&mut self, number: u64) {
        tracing::warn!("healing");
        self.cluster.heal();
        self.history.end(number, Reply::Done);
        self.cluster.all().for_each(|index| self.cluster.revive(index));
    }
}

fn answers(client: &Client, trace: &str) -> anyhow::Result<Value> {
    let (run, digests) = simulate(client, trace, &[("jitter", "share=1%")])?;
    let waits: Value = client.get(&format!("/v1/runs/{run}/waits"), &())?;
    Ok(json!([digests, waits["total"]]))
}

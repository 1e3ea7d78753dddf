//! One trial from start to end, and the judging of its history.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use ripplecast_api::{ApiError, Client, ClientConfig};

use crate::check::Verdict;
use crate::cluster::Cluster;
use crate::disk;
use crate::history::{Call, History, Reply};
use crate::load::Load;
use crate::menu::Size;
use crate::nemesis::Nemesis;
use crate::reference::Reference;

/// What takes longer than this without any fault counts as hung.
pub const LIMIT: Duration = Duration::from_secs(180);

#[derive(Clone, Debug)]
pub struct Trial {
    /// For the history, and for servers' logs and data. It must hold no history yet.
    pub dir: PathBuf,
    pub size: Size,
    pub length: Duration,
    /// Fixes the choices of clients and faults, but not their timing.
    pub seed: u64,
}

impl Trial {
    /// Loads a cluster while somebody else injects faults, which must stop when `length` is over.
    pub fn watch(&self, config: &ClientConfig) -> anyhow::Result<()> {
        let client = Client::new(config)?;
        client.status()?;
        let history = Arc::new(History::create(&self.dir)?);
        let faults = history.begin(Call::Fault { kind: "Outside".into(), servers: Vec::new() });
        let load = Load::start(config, history.clone(), self.size, self.seed)?;
        std::thread::sleep(self.length);
        history.end(faults, Reply::Done);
        load.finish(LIMIT);
        history.expect("every copy is made", LIMIT, || {
            client.status().is_ok_and(|status| status.under_replicated == 0)
        });
        history.close();
        Ok(())
    }

    /// Starts servers, and loads them while injecting faults: at least `least_faults`.
    ///
    /// With `own_disks`, each server gets a file system that can be made full, which takes the
    /// right to mount.
    pub fn inject(
        &self,
        binary: &Path,
        servers: usize,
        least_faults: usize,
        own_disks: bool,
    ) -> anyhow::Result<()> {
        self.under_load(binary, servers, own_disks, |cluster, history| {
            let rng = Rng::with_seed(!self.seed);
            Nemesis { cluster, history, rng, limit: LIMIT }.run(self.length, least_faults)
        })
    }

    /// Starts servers, and loads them while they are upgraded one by one, as the manual says.
    pub fn upgrade(&self, [old, new]: [&Path; 2], servers: usize) -> anyhow::Result<()> {
        self.under_load(old, servers, false, |cluster, history| {
            let (before, mut is_taken_over) = (cluster.client.status()?.release, false);
            for index in 0..servers {
                std::thread::sleep(self.length / servers as u32);
                let number =
                    history.begin(Call::Fault { kind: "Upgrade".into(), servers: vec![index] });
                cluster.upgrade(index, new)?;
                let is_ready = || cluster.client_of(index).get::<bool>("/readyz", &()).is_ok();
                let is_back = history.expect("an upgraded server is ready", LIMIT, is_ready);
                history.end(number, Reply::Done);
                if !is_back || !cluster.expect_whole(history, LIMIT) {
                    return Ok(false);
                }
                if !is_taken_over && cluster.client.status()?.release != before {
                    is_taken_over = true;
                    history.record(Call::TakeOver, || Ok(Reply::Done));
                }
            }
            anyhow::ensure!(is_taken_over, "{before} still does the work");
            Ok(true)
        })
    }

    /// `disturb` says whether the cluster has recovered.
    fn under_load(
        &self,
        binary: &Path,
        servers: usize,
        own_disks: bool,
        disturb: impl FnOnce(&mut Cluster, &History) -> anyhow::Result<bool>,
    ) -> anyhow::Result<()> {
        let history = Arc::new(History::create(&self.dir)?);
        let mut cluster = Cluster::start(binary, &self.dir, servers, own_disks)?;
        if cluster.expect_whole(&history, LIMIT) {
            let config = ClientConfig::new(cluster.client.servers().join(","), None);
            let load = Load::start(&config, history.clone(), self.size, self.seed)?;
            if disturb(&mut cluster, &history)? {
                load.finish(LIMIT);
                cluster.expect_whole(&history, LIMIT);
                history.record(Call::Expect { what: "no deleted trace is back".into() }, || {
                    match cluster.client.traces()?.traces.first() {
                        Some(trace) => Err(ApiError::internal(format!("{trace:?}"))),
                        None => Ok(Reply::Done),
                    }
                });
                let stored = cluster.servers.iter().map(|server| server.data.join("store"));
                history.expect("deleting frees the space", LIMIT, || {
                    stored.clone().all(|store| disk::used_bytes(&store) == 0)
                });
            } else if let Ok(mut list) = cluster.client.runs(None) {
                // Their progress tells a slow run from a stuck one.
                list.runs.retain(|run| !run.state.is_final());
                std::fs::write(self.dir.join("unfinished.json"), serde_json::to_vec(&list)?)?;
            }
        }
        for server in &cluster.servers {
            let log = std::fs::read_to_string(&server.log)?;
            if let Some(line) = log.lines().find(|line| line.contains("panicked")) {
                history.record(Call::Expect { what: "no server panics".into() }, || {
                    Err(ApiError::internal(format!("{}: {line}", server.log.display())))
                });
            }
            disk::wipe(&server.data.with_extension("old"))?;
        }
        history.close();
        Ok(())
    }
}

/// Checks the histories in `dirs`, against a reference that `binary` makes in `scratch`.
///
/// Those of an upgrade also need the `next` binary.
pub fn judge(
    binary: &Path,
    next: Option<&Path>,
    dirs: &[PathBuf],
    scratch: &Path,
) -> anyhow::Result<Verdict> {
    let histories: Vec<_> = dirs.iter().map(|dir| History::read(dir)).collect::<Result<_, _>>()?;
    disk::wipe(scratch)?;
    let reference = Reference::make(binary, next, scratch, &histories)?;
    let mut verdict = Verdict::default();
    for (dir, entries) in dirs.iter().zip(&histories) {
        verdict.check(&dir.display().to_string(), entries, &reference);
    }
    Ok(verdict)
}

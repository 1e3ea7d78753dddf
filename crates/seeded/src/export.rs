//! One seed of an export whose server fails for good once it has begun to send.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use fastrand::Rng;
use ripplecast_api::Client;
use ripplecast_faults::{History, User};
use ripplecast_synth::{Pattern, Spec};

use crate::client;
use crate::cluster::{CONTACTS, Cluster, Settings};
use crate::fault::Fault;

/// A server gives up once it has looked for a majority, which takes 11 s.
const LONGEST_SILENCE: Duration = Duration::from_secs(15);

/// Calls its function before each write.
struct Watched<F>(Vec<u8>, F);

impl<F: FnMut()> Write for Watched<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.1();
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Says what it measured.
pub fn run(
    settings: Settings,
    history: &Arc<History>,
    seed: u64,
    mut rng: Rng,
) -> anyhow::Result<String> {
    let mut cluster = Cluster::start(settings);
    ensure!(cluster.expect_whole(history), "the cluster did not start");
    let mut user = User::new(&cluster.client, history.clone(), rng.fork(), Arc::default());
    user.send("t", &Spec::new(Pattern::Ocean, 256, 10, 5), true);
    cluster.client.wait_for_trace("t", |_| {})?;
    let contacts = settings.servers.min(CONTACTS);
    let hit = seed as usize % contacts;
    let client = Client::new(&client::config((hit..contacts).chain(0..hit)))?;
    let (path, query, mut whole) = ("/v1/runs/t/export", [("format", "csv")], Vec::new());
    client.download(path, &query, &mut whole)?;

    let (mut last, mut silence) = (None, Duration::ZERO);
    let mut got = Watched(Vec::new(), || match last.replace(Instant::now()) {
        Some(last) => silence = silence.max(last.elapsed()),
        None => Fault::Isolate.inject(&mut cluster, hit, &mut rng),
    });
    client.download(path, &query, &mut got)?;
    ensure!(got.0 == whole, "the fault changed the export");
    let measured = format!("{} bytes, and {:.2} s of silence", whole.len(), silence.as_secs_f64());
    ensure!(silence <= LONGEST_SILENCE, "{measured}");
    Ok(measured)
}

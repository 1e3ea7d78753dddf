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

/// Beyond the time that the export had taken up to the break, which the next server takes again.
const SWITCH_WITHIN: Duration = Duration::from_millis(1500);
const LONGEST_SILENCE: Duration = Duration::from_secs(5);
const FAULTS: [Fault; 4] = [Fault::Isolate, Fault::Pause, Fault::Kill, Fault::Destroy];
/// So that a small export takes over a minute.
const COUNT_SLOWDOWN: u64 = 3000;

/// Calls its function before each write, with the bytes so far.
struct Watched<F>(Vec<u8>, F);

impl<F: FnMut(usize)> Write for Watched<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.1(self.0.len());
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// When the fault comes.
#[derive(Clone, Copy, PartialEq)]
pub enum Onset {
    FirstBytes,
    /// In the last quarter of a longer export.
    Late,
}

/// Says what it measured.
pub fn run(
    settings: Settings,
    onset: Onset,
    history: &Arc<History>,
    seed: u64,
    mut rng: Rng,
) -> anyhow::Result<String> {
    let mut cluster = Cluster::start(settings);
    ensure!(cluster.expect_whole(history), "the cluster did not start");
    let mut user = User::new(&cluster.client, history.clone(), rng.fork(), Arc::default());
    let (steps, quarters) = if onset == Onset::Late { (80, 3) } else { (10, 0) };
    user.send("t", &Spec::new(Pattern::Ocean, 256, steps, 5), true);
    cluster.client.wait_for_trace("t", |_| {})?;
    let contacts = settings.servers.min(CONTACTS);
    let hit = seed as usize % contacts;
    let client = Client::new(&client::config((hit..contacts).chain(0..hit)))?;
    let (path, query, mut whole) = ("/v1/runs/t/export", [("format", "csv")], Vec::new());
    client.download(path, &query, &mut whole)?;

    let mut fault = Some(FAULTS[seed as usize / 3 % FAULTS.len()]);
    let (name, begun) = (format!("{:?}", fault.as_slice()), Instant::now());
    // The longest silence, and when it began.
    let (mut last, mut longest) = (None::<Instant>, (Duration::ZERO, Duration::ZERO));
    let mut got = Watched(Vec::new(), |written| {
        if let Some(last) = last.replace(Instant::now()).filter(|_| fault.is_none()) {
            longest = longest.max((last.elapsed(), last - begun));
        }
        if let Some(fault) = fault.take_if(|_| written >= whole.len() * quarters / 4) {
            fault.inject(&mut cluster, hit, &mut rng);
        }
    });
    client.download(path, &query, &mut got)?;
    ensure!(got.0 == whole, "the fault changed the export");
    let (silence, before) = longest;
    let measured =
        format!("{name} {} bytes, and {silence:.2?} of silence after {before:.2?}", whole.len());
    let limit = match onset {
        Onset::FirstBytes => LONGEST_SILENCE.min(before + SWITCH_WITHIN),
        Onset::Late => crate::delays::MOST_LOST,
    };
    ensure!(silence <= limit, "too long: {measured}");
    Ok(measured)
}

/// An export takes longer to count than a proxy waits. Each try gets a reply in time, which has a
/// browser try again, and the last is the whole file.
pub fn through_proxy(
    settings: Settings,
    history: &Arc<History>,
    mut rng: Rng,
) -> anyhow::Result<String> {
    let cluster = Cluster::start(settings);
    ensure!(cluster.expect_whole(history), "the cluster did not start");
    let mut user = User::new(&cluster.client, history.clone(), rng.fork(), Arc::default());
    user.send("t", &Spec::new(Pattern::Ocean, 256, 10, 5), true);
    cluster.client.wait_for_trace("t", |_| {})?;
    let (path, mut whole) = ("/v1/runs/t/export?format=csv", Vec::new());
    cluster.client.download(path, &(), &mut whole)?;

    crate::kernel::set_slowdown(COUNT_SLOWDOWN);
    let begun = Instant::now();
    for tries in 1..100 {
        let (asked, (head, body)) = (begun.elapsed(), client::get_by_http_1_0(0, path)?);
        // Only the count stays slow. A long export has many batches, so its first bytes come early.
        crate::kernel::set_slowdown(crate::TIMED_SLOWDOWN);
        if head.starts_with("HTTP/1.0 200") {
            ensure!(body == whole && head.contains(&format!("length: {}", whole.len())), "{head}");
            ensure!(asked.as_secs() >= 60, "a count of {asked:?} tests nothing");
            return Ok(format!("the file came at try {tries}"));
        }
        ensure!(head.starts_with("HTTP/1.0 503") && head.contains("refresh: 1"), "{head}");
        std::thread::sleep(Duration::from_secs(1));
    }
    anyhow::bail!("the count never ended")
}

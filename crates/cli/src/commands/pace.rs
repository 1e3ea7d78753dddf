//! The clock by which `generate --pace` uploads, and the end of a job whose hosts it plays.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use ripplecast_api::upload::{Hosts, Uploader};
use ripplecast_api::{Client, ErrorKind, TraceState};
use ripplecast_synth::JobClock;
use ripplecast_trace::{Nanos, RankId, RankReport, SinkError, TraceHeader};

use crate::output::note;

const SEAL_POLL: Duration = Duration::from_millis(100);

pub struct RealTime<'a> {
    client: &'a Client,
    uploader: &'a Uploader,
    /// If there are any, the chunks go through these.
    hosts: Option<&'a Hosts>,
    began: OnceLock<Instant>,
    epoch: OnceLock<Nanos>,
    /// How far the job had come when this process took it up.
    head_start: OnceLock<Nanos>,
    told_lag_s: AtomicU64,
}

impl<'a> RealTime<'a> {
    pub fn new(
        client: &'a Client,
        uploader: &'a Uploader,
        hosts: Option<&'a Hosts>,
        epoch: Option<Nanos>,
    ) -> Self {
        let (began, head_start, told_lag_s) = Default::default();
        let epoch = epoch.map(OnceLock::from).unwrap_or_default();
        Self { client, uploader, hosts, began, epoch, head_start, told_lag_s }
    }
}

impl JobClock for RealTime<'_> {
    fn resume(&self, rank: RankId, mut chunk: u32) -> Result<(), SinkError> {
        let Some(trace) = self.uploader.info().map(|info| info.id) else { return Ok(()) };
        while self.epoch.get().is_none() {
            match self.client.get_bytes(&format!("/v1/uploads/{trace}/chunks/{rank}/{chunk}"), &())
            {
                Ok(bytes) => match RankReport::in_chunk(&bytes) {
                    Ok(Some(report)) => _ = self.epoch.set(report.epoch),
                    _ => chunk += 1,
                },
                // An upload token may read nothing.
                Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::Forbidden) => {
                    break;
                }
                Err(error) => return Err(SinkError(error.to_string())),
            }
        }
        Ok(())
    }

    fn epoch(&self, now: Nanos) -> Nanos {
        let time_of_day = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let fresh = Nanos(time_of_day.as_nanos() as i64) - now;
        let epoch = *self.epoch.get_or_init(|| fresh);
        self.head_start.get_or_init(|| fresh - epoch);
        note(format!("Playing a job that began at Unix time {:.3}", epoch.0 as f64 / 1e9));
        epoch
    }

    fn wait_until(&self, elapsed: Nanos) {
        let due = elapsed - self.head_start.get().copied().unwrap_or_default();
        let lag_ns = self.began.get_or_init(Instant::now).elapsed().as_nanos() as i64 - due.0;
        std::thread::sleep(Duration::from_nanos((-lag_ns).max(0) as u64));
        let lag_s = lag_ns.max(0) as u64 / 1_000_000_000;
        if self.told_lag_s.fetch_max(lag_s, Relaxed) < lag_s {
            note(format!("Playing {lag_s} s behind the job's clock"));
        }
    }

    fn send(&self) -> Result<(), SinkError> {
        let sent = match self.hosts {
            Some(hosts) if self.began.get().is_some() => hosts.save(),
            Some(hosts) => hosts.flush(),
            None => self.uploader.flush(),
        };
        sent.map_err(|error| SinkError(error.to_string()))
    }
}

/// Ends all hosts at once, and says how long the trace then stayed open. It asks for no seal itself.
pub fn end(client: &Client, name: &str, hosts: &Hosts, header: &TraceHeader) -> anyhow::Result<()> {
    let (ended, has_failed) = (Instant::now(), OnceLock::new());
    std::thread::scope(|scope| {
        scope.spawn(|| hosts.end(header).map_err(|error| has_failed.set(error)));
        while client.trace(name)?.state == TraceState::Uploading {
            has_failed.get().map_or(Ok(()), |error| Err(anyhow::anyhow!("{error}")))?;
            std::thread::sleep(SEAL_POLL);
        }
        note(format!("Sealed {:.2} s after its ranks had ended", ended.elapsed().as_secs_f64()));
        Ok(())
    })
}

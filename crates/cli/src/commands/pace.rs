//! The clock by which `generate --pace` uploads.

use std::sync::OnceLock;
use std::time::{Duration, Instant, SystemTime};

use ripplecast_api::upload::Uploader;
use ripplecast_synth::JobClock;
use ripplecast_trace::{Nanos, SinkError};

use crate::output::note;

pub struct RealTime<'a> {
    uploader: &'a Uploader,
    began: OnceLock<Instant>,
}

impl<'a> RealTime<'a> {
    pub fn new(uploader: &'a Uploader) -> Self {
        Self { uploader, began: OnceLock::new() }
    }
}

impl JobClock for RealTime<'_> {
    fn epoch(&self, now: Nanos) -> Nanos {
        let time_of_day = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let epoch = Nanos(time_of_day.as_nanos() as i64) - now;
        note(format!("Playing a job that began at Unix time {:.3}", epoch.0 as f64 / 1e9));
        epoch
    }

    fn wait_until(&self, elapsed: Nanos) {
        let elapsed = Duration::from_nanos(elapsed.0.max(0) as u64);
        std::thread::sleep(elapsed.saturating_sub(self.began.get_or_init(Instant::now).elapsed()));
    }

    fn send(&self) -> Result<(), SinkError> {
        self.uploader.flush().map_err(|error| SinkError(error.to_string()))
    }
}

//! Says in the debug log what a part of a build cost this server and its machine.

use std::sync::atomic::Ordering::Relaxed;

use ripplecast_net::Net;
use tokio::time::Instant;

type Counters = Vec<(&'static str, u64)>;

/// Logs when it is dropped. It counts all that the process did meanwhile.
pub(super) struct Meter(Option<(&'static str, Net, Instant, Counters)>);

impl Meter {
    pub fn start(net: &Net, doing: &'static str) -> Self {
        let is_wanted = tracing::enabled!(tracing::Level::DEBUG);
        Self(is_wanted.then(|| (doing, net.clone(), Instant::now(), counters(net))))
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        let Some((doing, net, began, before)) = &self.0 else { return };
        let growth = |((name, now), (_, then)): ((_, u64), &(_, u64))| {
            format!("{name}={}", now.saturating_sub(*then))
        };
        let counts = Vec::from_iter(counters(net).into_iter().zip(before).map(growth)).join(" ");
        tracing::debug!("cost of {doing}: wall_ms={} {counts}", began.elapsed().as_millis());
    }
}

/// Those that the system does not give are 0.
fn counters(net: &Net) -> Counters {
    let read = |path| std::fs::read_to_string(path).unwrap_or_default();
    let (process, machine) = (read("/proc/self/stat"), read("/proc/stat"));
    let process = process.rsplit_once(')').map_or("", |(_, after_name)| after_name);
    let field = |line: &str, at: usize| -> u64 {
        line.split_whitespace().nth(at).and_then(|word| word.parse().ok()).unwrap_or(0)
    };
    let ms = |line: &str, fields: &[usize]| {
        let ticks: u64 = fields.iter().map(|&at| field(line, at)).sum();
        ticks * 1000 / rustix::param::clock_ticks_per_second()
    };
    vec![
        ("user_ms", ms(process, &[11])),
        ("kernel_ms", ms(process, &[12])),
        ("page_faults", field(process, 7)),
        ("sent_bytes", net.traffic().sent_bytes.load(Relaxed)),
        ("sent_frames", net.traffic().sent_frames.load(Relaxed)),
        ("machine_busy_ms", ms(&machine, &[1, 2, 3, 6, 7])),
        ("machine_idle_ms", ms(&machine, &[4])),
        ("machine_iowait_ms", ms(&machine, &[5])),
        ("machine_steal_ms", ms(&machine, &[8])),
    ]
}

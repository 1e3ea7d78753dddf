//! Prints the servers' logs with the virtual time and the machine, at the levels in `RIPPLECAST_LOG`.
//!
//! It takes no time and draws no random number, so a seed goes the same way with and without it.

use std::fmt::{Debug, Write};

use parking_lot::Mutex;
use tracing::field::Field;
use tracing::span::{Attributes, Id, Record};
use tracing::{Event, Metadata, Subscriber};
use tracing_subscriber::filter::Targets;

use crate::kernel::{self, Process};

static MACHINES: Mutex<Vec<(Process, usize)>> = Mutex::new(Vec::new());

pub fn name(process: Process, machine: usize) {
    MACHINES.lock().push((process, machine));
}

pub fn start() {
    let targets = std::env::var("RIPPLECAST_LOG").ok().and_then(|levels| levels.parse().ok());
    tracing::subscriber::set_global_default(Log(targets.unwrap_or_default()))
        .expect("it is the first");
}

struct Log(Targets);

impl Subscriber for Log {
    fn enabled(&self, about: &Metadata<'_>) -> bool {
        about.is_event() && self.0.would_enable(about.target(), about.level())
    }

    fn event(&self, event: &Event<'_>) {
        kernel::instantly(|| {
            let process = Process::current();
            let machine = MACHINES.lock().iter().find(|it| it.0 == process).map(|it| it.1);
            let machine = machine.map_or("-".into(), |index| format!("m{index}"));
            let mut line = format!("{:9.4} {machine:>4}", kernel::now().as_secs_f64());
            event.record(&mut |field: &Field, value: &dyn Debug| {
                _ = match field.name() {
                    "message" => write!(line, " {value:?}"),
                    name => write!(line, " {name}={value:?}"),
                };
            });
            eprintln!("{line}");
        });
    }

    fn new_span(&self, _: &Attributes<'_>) -> Id {
        Id::from_u64(1)
    }

    fn record(&self, _: &Id, _: &Record<'_>) {}
    fn record_follows_from(&self, _: &Id, _: &Id) {}
    fn enter(&self, _: &Id) {}
    fn exit(&self, _: &Id) {}
}

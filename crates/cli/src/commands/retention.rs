//! `retention`, `pin` and `unpin`.

use clap::Args;
use ripplecast_api::{RetentionInfo, RetentionRequest, TraceInfo, segment};
use ripplecast_trace::Nanos;

use crate::output::units::{self, counted};
use crate::output::{Output, Table, Text, sentence};
use crate::session::Session;

const DAY_NS: i64 = 24 * 3600 * 1_000_000_000;

/// Show or set when events and what-ifs expire, and the users' quotas
///
/// A trace whose events have expired keeps its summary, for `diff` and `nodes`. New limits also hold
/// for what is stored already. Only an admin sets them.
#[derive(Debug, Args)]
#[command(after_help = "Examples:
  ripplecast retention
  ripplecast retention --events 90d --what-ifs 14d --quota 2TB
  ripplecast retention --user ana --quota 10TB")]
pub struct Retention {
    /// How long after its first build a trace loses its events and runs, or `never`
    #[arg(long, value_name = "TIME")]
    events: Option<String>,
    /// How long after it was first asked for a what-if is deleted, or `never`
    #[arg(long, value_name = "TIME")]
    what_ifs: Option<String>,
    /// The size of events from which a user's new traces are refused, or `none`
    #[arg(long, value_name = "SIZE")]
    quota: Option<String>,
    /// Set the quota for this user alone. With `none`, they have everyone's again
    #[arg(long, requires = "quota")]
    user: Option<String>,
}

impl Retention {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        let (Self { events, what_ifs, quota, user }, session) = (self, Session::open()?);
        let request = RetentionRequest { events, what_ifs, quota, user };
        let info: RetentionInfo = match request == RetentionRequest::default() {
            true => session.client.get("/v1/retention", &())?,
            false => session.client.post("/v1/retention", &request)?,
        };
        output.show(&info, |text, info| {
            for (what, lifetime) in [("Events", info.events_ns), ("What-ifs", info.what_ifs_ns)] {
                text.line(match lifetime.into_iter().chain(info.events_ns).min() {
                    None => format!("{what} never expire."),
                    Some(Nanos(ns)) if ns >= 2 * DAY_NS => {
                        format!("{what} expire after {}.", counted((ns / DAY_NS) as u64, "day"))
                    }
                    Some(span) => format!("{what} expire after {}.", units::time(span)),
                });
            }
            info.held.iter().for_each(|hold| text.line(sentence(hold)));
            let mut table = Table::new(&["user", ">stored", ">quota"]);
            for usage in &info.users {
                let quota = usage.quota_bytes.map_or_else(|| "none".into(), units::bytes);
                table.row(&[&usage.user, &units::bytes(usage.used_bytes), &quota]);
            }
            text.table(&table);
        })
    }
}

/// Keep a trace's events and what-ifs from expiring
#[derive(Debug, Args)]
#[command(after_help = "Example:\n  ripplecast pin ocean")]
pub struct Pin {
    trace: String,
}

impl Pin {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        output.show(&Session::open()?.client.post(&pin_path(&self.trace), &())?, say_kept)
    }
}

/// Let a pinned trace expire again
#[derive(Debug, Args)]
#[command(after_help = "Example:\n  ripplecast unpin ocean")]
pub struct Unpin {
    trace: String,
}

impl Unpin {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        output.show(&Session::open()?.client.delete(&pin_path(&self.trace))?, say_kept)
    }
}

fn pin_path(trace: &str) -> String {
    format!("/v1/traces/{}/pin", segment(trace))
}

fn say_kept(text: &mut Text, TraceInfo { trace, pinned, expires_at, .. }: &TraceInfo) {
    text.line(match expires_at {
        _ if *pinned => format!("{trace} is pinned, so it stays until it is deleted."),
        Some(end) => format!("{trace} is not pinned, and its events expire from {end}."),
        None => format!("{trace} is not pinned."),
    });
}

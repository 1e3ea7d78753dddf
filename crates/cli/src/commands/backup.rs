//! `backup`, and the restore that `cluster init --from` makes.

use std::time::{Duration, Instant};

use anyhow::Context;
use clap::Args;
use ripplecast_api::backup::RestoreState;
use ripplecast_api::{ApiError, ClientConfig, ErrorKind, Founded};
use ripplecast_backup::{self as backup, Pruned, Repository, Restored, S3, Summary, Taken, Verify};
use ripplecast_server::BackupContents;

use super::founding::{self, Servers};
use crate::output::progress::Meter;
use crate::output::units::{self, counted};
use crate::output::{Output, note};
use crate::session::Session;

const JOIN_TIME: Duration = Duration::from_secs(10);

/// Copy a running cluster or home to a folder or an S3 bucket
///
/// It copies only what the earlier backups at that URL lack. All that was saved before it began is in
/// it, open traces and published runs too. `cluster init --from URL` restores it.
#[derive(Debug, Args)]
#[command(after_help = "Examples:
  ripplecast backup /archive/ripplecast
  ripplecast backup s3://backups/ripplecast --keep 7

Environment, for a bucket:
  AWS_ENDPOINT_URL                          Its server, such as https://s3.eu-north-1.amazonaws.com
  AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY  Its keys
  AWS_REGION, AWS_SESSION_TOKEN             If it needs them")]
pub struct Backup {
    /// A folder, or s3://BUCKET/PREFIX
    url: String,
    /// Also read back what earlier backups stored, and copy again whatever is damaged
    #[arg(long)]
    verify: bool,
    /// Afterwards remove all but the latest N sound backups, and the data that only they used
    #[arg(long, value_name = "N")]
    keep: Option<std::num::NonZeroUsize>,
    /// Take no backup, but check that the latest one has all that a restore needs. It needs no cluster
    #[arg(long, conflicts_with_all = ["verify", "keep"])]
    check: bool,
    /// Check this backup instead of the latest
    #[arg(long, value_name = "NUMBER", requires = "check")]
    backup: Option<String>,
}

#[derive(serde::Serialize)]
struct Outcome {
    #[serde(flatten)]
    taken: Taken,
    pruned: Option<Pruned>,
}

impl Backup {
    pub fn execute(self, output: Output) -> anyhow::Result<()> {
        let repository = Repository::open(&self.url, &S3::from_env(), !self.check)?;
        if self.check {
            let backup = find(&repository, self.backup.as_deref())?;
            metered(|progress| backup.check(progress))?;
            let due = due(&backup)?;
            backup.check_has(&due.holdings, &due.needs)?;
            warn_of_topologies(&due);
            let state =
                if due.lacks_topologies { "undamaged, but has no topologies" } else { "whole" };
            return output.show(backup.summary(), |text, summary| {
                text.line(format!("Backup {} at {repository} is {state}.", summary.backup));
                text.line(format!("It has {}.", contents(summary)));
            });
        }
        let (session, verify) =
            (Session::open()?, if self.verify { Verify::All } else { Verify::Changed });
        let taken =
            metered(|progress| backup::take(&session.client, &repository, verify, progress))?;
        if taken.mended_objects > 0 {
            let objects = counted(taken.mended_objects, "object");
            note(format!(
                "warning: copied {objects} again that had been lost or damaged at {repository}"
            ));
        }
        if taken.lacks_topologies {
            note(
                "warning: a server of 0.7.0 leaves traces' topologies out of a backup; take another once all are upgraded",
            );
        }
        let number = taken.summary.backup;
        let pruned = self.keep.map(|keep| backup::prune(&repository, &taken, keep)).transpose();
        let pruned =
            pruned.with_context(|| format!("backup {number} is made, but --keep failed"))?;
        for damaged in pruned.iter().flat_map(|it| &it.damaged_backups) {
            note(format!(
                "warning: backup {damaged} is damaged, so --keep does not count it; \
                 `--check --backup {damaged}` says how"
            ));
        }
        output.show(&Outcome { taken, pruned }, |text, Outcome { taken, pruned }| {
            let copied = units::bytes(taken.copied_bytes);
            text.line(format!("Made backup {number} at {repository}, and copied {copied} for it."));
            text.line(format!("It has {}.", contents(&taken.summary)));
            let Some(Pruned { removed_backups, freed_bytes, waits_for_backup, .. }) = pruned else { return };
            let removed = counted(*removed_backups, "earlier backup");
            text.line(match waits_for_backup {
                None => format!("Removed {removed}, and freed {}.", units::bytes(*freed_bytes)),
                Some(other) => format!(
                    "Removed {removed}. No space is freed until backup {other} has ended, or is a day old."
                ),
            });
        })
    }
}

fn metered<T>(work: impl FnOnce(backup::Progress<'_>) -> T) -> T {
    let meter = Meter::new();
    work(&|doing, done, total| meter.set(doing, done, total))
}

fn find<'a>(
    repository: &'a Repository,
    wanted: Option<&str>,
) -> Result<backup::Backup<'a>, ApiError> {
    let backup = backup::Backup::find(repository, wanted)?;
    if let Some(later) = backup.unfinished {
        let Summary { backup: number, begun_at, .. } = backup.summary();
        note(format!(
            "warning: backup {later} was cut short or is still going, so this uses backup {number}, of {begun_at}"
        ));
    }
    Ok(backup)
}

fn due(backup: &backup::Backup<'_>) -> Result<BackupContents, ApiError> {
    BackupContents::of(&backup.catalogue()?, backup.deleted())
}

fn warn_of_topologies(contents: &BackupContents) {
    let cure = |trace: &str| format!("`ripplecast restep {trace} --name {trace} --topology FILE`");
    if contents.lacks_topologies {
        note(format!(
            "warning: a backup of 0.7.0 has no topologies, so no switch is named after its restore. \
             If a trace had one, give it the same file again with {}",
            cure("TRACE")
        ));
    }
    for (trace, runs) in &contents.runs_without_topology {
        let runs = Vec::from_iter(runs.iter().map(ToString::to_string)).join(", ");
        note(format!(
            "warning: the trace {trace:?} needs its topology for {runs}. After the restore, give it the same file again with {}",
            cure(trace)
        ));
    }
}

/// Servers that were not named may still be joining.
fn await_second_machine(backup: &backup::Backup<'_>, session: &Session) -> Result<(), ApiError> {
    let begun = Instant::now();
    loop {
        match backup.state_on(&session.client) {
            Err(error) if error.kind == ErrorKind::Conflict && begun.elapsed() < JOIN_TIME => {
                std::thread::sleep(JOIN_TIME / 100);
            }
            state => return state.map(drop),
        }
    }
}

fn contents(summary: &Summary) -> String {
    format!(
        "{} and {} as of {}, in {}",
        counted(summary.traces, "trace"),
        counted(summary.published_runs, "published run"),
        summary.begun_at,
        units::bytes(summary.bytes),
    )
}

/// The backup that `cluster init` restores.
#[derive(Debug, Args)]
pub struct Source {
    /// Restore the latest backup in this folder or s3://BUCKET/PREFIX. Run it again to resume
    #[arg(long, value_name = "URL")]
    pub from: Option<String>,
    /// Restore this backup instead of the latest
    #[arg(long, value_name = "NUMBER", requires = "from")]
    backup: Option<String>,
}

#[derive(serde::Serialize)]
struct Restoration {
    /// Unless the servers were in a cluster before any restore.
    #[serde(flatten)]
    founded: Option<Founded>,
    #[serde(flatten)]
    restored: Restored,
}

impl Source {
    /// Nothing changes until the backup is known to be whole. With no servers, it goes into the home.
    pub fn restore(&self, url: &str, servers: &Servers, output: Output) -> anyhow::Result<()> {
        let repository = Repository::open(url, &S3::from_env(), false)?;
        let backup = find(&repository, self.backup.as_deref())?;
        let check = || {
            metered(|progress| backup.check(progress))?;
            let BackupContents { holdings, needs, .. } = due(&backup)?;
            // Nothing can mend a gap in what a backup lists, so that withholds none of the rest.
            match backup.check_has(&holdings, &needs) {
                Err(gap) if gap.kind == ErrorKind::Invalid => {
                    note(format!("warning: {}", gap.cause))
                }
                checked => checked?,
            }
            Ok::<_, ApiError>(())
        };
        let mut session =
            if servers.are_named() { Session::remote(servers.config()?) } else { Session::open() }?;
        let (mut founded, mut state) = (None, RestoreState::NotBegun);
        if servers.are_named() && !founding::is_founded(&session.client)? {
            check()?;
            let config = servers.config()?;
            let token =
                &founded.insert(founding::init(servers, Some(backup.id.to_string()))?).token;
            // Now, since whoever resumes the restore needs it.
            if let Some(token) = token.as_ref().filter(|&it| Some(it) != config.token.as_ref()) {
                note(format!("note: the new cluster's admin token is {token}"));
            }
            session = Session::remote(ClientConfig { token: token.clone(), ..config })?;
            await_second_machine(&backup, &session)?;
        } else {
            state = backup.state_on(&session.client)?;
            match state {
                RestoreState::NotBegun => {
                    backup.check_is_read_on(&session.client).and_then(|()| check())?
                }
                RestoreState::Begun => {}
                RestoreState::Complete => {
                    backup.check_is_still_on(&session.client, &due(&backup)?.holdings)?;
                }
            }
            if state != RestoreState::NotBegun {
                founded = founding::recall(servers, &session.client)?;
            }
        }
        let restored = metered(|progress| backup::restore(&session.client, &backup, progress))?;
        warn_of_topologies(&due(&backup)?);
        // As shell code, like the output of any founding.
        output.show(
            &Restoration { founded, restored },
            |text, Restoration { founded, restored }| {
                let summary = &restored.summary;
                let (number, contents) = (summary.backup, contents(summary));
                text.line(match state {
                    RestoreState::Complete => {
                        format!("# Backup {number} was already restored, with {contents}.")
                    }
                    _ => format!("# Restored backup {number}, with {contents}."),
                });
                founded.iter().for_each(|founded| founding::describe(text, founded));
            },
        )
    }
}

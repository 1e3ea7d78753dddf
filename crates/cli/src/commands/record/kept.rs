//! Says how to import the recordings that `record` has not made a trace of.
//!
//! The command that it gives must work as it stands, so it has a name that is free or the
//! recording's own, and `--partial` if a rank is cut off or missing.

use std::path::{Path, PathBuf};

use ripplecast_agent::spool::Spool;
use ripplecast_api::Client;

use super::launch::quoted;

/// Leaves room for a suffix within the limit of a name.
pub fn stem(name: &str) -> &str {
    &name[..name.floor_char_boundary(100)]
}

pub struct Kept<'a> {
    pub name: &'a str,
    /// The flag that says what a step is, after a space.
    pub steps: String,
    /// None if there is no server to ask for names.
    pub client: Option<&'a Client>,
}

impl Kept<'_> {
    /// One line of a shell that imports them all.
    pub fn command(&self, recordings: &[PathBuf]) -> String {
        let each = recordings.iter().enumerate().map(|(job, folder)| self.import(folder, job == 0));
        each.collect::<Vec<_>>().join("; ")
    }

    fn import(&self, folder: &Path, is_first: bool) -> String {
        let spool = Spool::open(folder).ok();
        let source = spool.as_ref().map_or("", |spool| &spool.header().source);
        let is_taken = || {
            let trace = self.client.and_then(|client| client.trace(self.name).ok());
            trace.is_some_and(|trace| trace.source != source)
        };
        let name = if is_first && !is_taken() {
            self.name.to_owned()
        } else {
            let stem = stem(self.name);
            let identity = spool.as_ref().and_then(Spool::identity).unwrap_or("kept");
            format!("{stem}-{identity:.8}")
        };
        let is_whole = spool.as_ref().is_some_and(|spool| matches!(spool.is_whole(), Ok(true)));
        let partial = if is_whole { "" } else { " --partial" };
        format!(
            "ripplecast import {} --name {name}{}{partial}",
            quoted(folder.as_ref()),
            self.steps
        )
    }
}

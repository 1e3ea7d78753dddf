//! Empty files, each of which says one thing about the recording in its folder.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;

#[derive(Clone, Copy)]
pub(crate) struct Flag(pub(super) &'static str);

impl Flag {
    /// Two jobs raced for the folder, and either may have ranks in it.
    pub const MIXED: Self = Self("ripplecast-mixed");
    /// Another trace had the step's name first.
    pub const RENAMED: Self = Self("ripplecast-renamed");
    /// An agent could not lock its file, so it may run unseen.
    pub const UNLOCKED: Self = Self("ripplecast-unlocked");
    /// A rank has warned that it cannot upload for now.
    pub const OFFLINE: Self = Self("ripplecast-offline");
    /// A rank has warned that its last upload failed.
    pub const UNSENT: Self = Self("ripplecast-unsent");
    /// A rank has warned that it cannot send dropped chunks again.
    pub const GAP: Self = Self("ripplecast-gap");
    /// A rank has warned that its trace could not be built.
    pub const UNBUILT: Self = Self("ripplecast-unbuilt");
    pub const ALL: [Self; 7] = [
        Self::MIXED,
        Self::RENAMED,
        Self::UNLOCKED,
        Self::OFFLINE,
        Self::UNSENT,
        Self::GAP,
        Self::UNBUILT,
    ];

    pub fn is_set(self, folder: &Path) -> io::Result<bool> {
        folder.join(self.0).try_exists()
    }

    /// The first rank to which it happens speaks for all.
    pub fn warn_once(self, folder: &Path, message: &str) {
        if self.set(folder).unwrap_or(true) {
            crate::process::warn(message);
        }
    }

    /// Returns whether this call was the first.
    pub fn set(self, folder: &Path) -> io::Result<bool> {
        match File::create_new(folder.join(self.0)) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
            made => made.map(|_| true),
        }
    }
}

//! The packs in which a server without peers has found damage. No repair ends that, and a home's
//! server ends with its command, so an empty file tells the next one where to look. It is only a hint.

use std::io;

use super::{EXTENSION, Folder, Packs};
use crate::Owner;

const PREFIX: &str = "damaged.";

impl Folder {
    pub(super) fn mark_damaged(&self, pack_name: &str) {
        if self.keeps_marks {
            self.disk.create(&format!("{PREFIX}{pack_name}")).ok();
        }
    }
}

impl Packs {
    /// Finds again what earlier processes found, unless that has been done. It blocks.
    pub fn recall_damage(&self) -> io::Result<()> {
        let mut has_recalled = self.has_recalled.lock();
        if *has_recalled {
            return Ok(());
        }
        for mark in self.folder.disk.list()? {
            let file = mark.strip_prefix(PREFIX).and_then(|it| Owner::of_file(it, EXTENSION));
            let Some((owner, pack)) = file else { continue };
            let is_damaged = self.log(owner).is_some_and(|log| {
                let has_unsound =
                    || log.index.read().packs.get(&pack).is_some_and(|it| it.unsound_records > 0);
                log.packs().contains(&pack) && (log.scrub(pack).is_err() || has_unsound())
            });
            if !is_damaged {
                self.folder.disk.remove(&mark).ok();
            }
        }
        *has_recalled = true;
        Ok(())
    }
}

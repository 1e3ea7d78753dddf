//! Packs that are kept under another name, where nothing lists or reads them. Every call here blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::Ordering::Relaxed;

use super::format::scan;
use super::{EXTENSION, Packs};
use crate::Owner;
use crate::record::Id;

const ASIDE: &str = "aside";

impl Packs {
    /// Goes on as if `owner` had never had anything here.
    pub fn set_aside(&self, owner: Owner) -> io::Result<()> {
        let (disk, roll) = (&self.folder.disk, &self.folder.roll);
        let earlier = self.aside()?.into_iter().filter(|file| file.0 == owner);
        let first = earlier.map(|file| file.1 + 1).max().unwrap_or(0);
        let packs = self.files()?.into_iter().filter(|file| file.0 == owner);
        for (number, (_, pack)) in (first..).zip(packs) {
            roll.strike(owner, pack)?;
            roll.sync()?;
            let (name, aside) = (owner.file_name(pack, EXTENSION), owner.file_name(number, ASIDE));
            match disk.rename(&name, &aside) {
                // A pack in spare room has no file of its own.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {
                    let (pack, copy) = (disk.open(&name)?, disk.create(&aside)?);
                    copy.append(&[&pack.read_at(0, pack.size_bytes()? as usize)?])?;
                    copy.sync()?;
                }
                renamed => renamed?,
            }
        }
        disk.sync_names()?;
        self.free(owner)
    }

    pub fn aside(&self) -> io::Result<Vec<(Owner, u32)>> {
        let names = self.folder.disk.list()?.into_iter();
        Ok(names.filter_map(|name| Owner::of_file(&name, ASIDE)).collect())
    }

    /// By group, the records that `owner` has aside.
    pub fn records_aside(&self, owner: Owner) -> io::Result<BTreeMap<u32, BTreeSet<Id>>> {
        let mut groups = BTreeMap::<u32, BTreeSet<Id>>::new();
        for (_, number) in self.aside()?.into_iter().filter(|file| file.0 == owner) {
            let file = self.folder.disk.open(&owner.file_name(number, ASIDE))?;
            for (entry, _) in scan(&*file, file.size_bytes()?)?.records {
                groups.entry(entry.id.group()).or_default().insert(entry.id);
            }
        }
        Ok(groups)
    }

    /// Makes ordinary packs of all that were set aside.
    pub fn take_back(&self) -> io::Result<()> {
        for (owner, number) in self.aside()? {
            let pack = self.folder.next_pack.fetch_add(1, Relaxed);
            let name = owner.file_name(pack, EXTENSION);
            self.folder.disk.rename(&owner.file_name(number, ASIDE), &name)?;
        }
        self.folder.disk.sync_names()?;
        self.discover()
    }
}

//! What a backup stores, and under which names. Every later release must read it.

use std::fmt;

use chrono::{DateTime, Utc};
use ripplecast_store::backup::{Bundle, Item};
use ripplecast_trace::ChunkHash;
use serde::{Deserialize, Serialize};

/// Version 1 has no archives. Version 2 has no lineage, no stamps and one name for each object.
pub(crate) const VERSION: u32 = 3;
pub(crate) const BACKUPS: &str = "backups";
pub(crate) const INDEXES: &str = "indexes";
pub(crate) const BUNDLES: &str = "bundles";

/// What an object is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Name {
    Begun(u64, ChunkHash),
    Failed(u64, ChunkHash),
    Freeing(u64, ChunkHash),
    Manifest(u64, ChunkHash),
    Index(ChunkHash),
    Bundle(ChunkHash),
}

impl Name {
    pub fn of_bundle(items: &[Item]) -> Self {
        Self::Bundle(ChunkHash::of(&crate::encode(items)))
    }

    fn parse(path: &str) -> Option<Self> {
        Some(match Vec::from_iter(path.split('/'))[..] {
            [INDEXES, _, hash] => Self::Index(hash.parse().ok()?),
            [BUNDLES, _, hash] => Self::Bundle(hash.parse().ok()?),
            [BACKUPS, file] => {
                let (stem, extension) = file.split_once('.')?;
                let (number, hash) = stem.split_once('-')?;
                let kind = match extension {
                    "begun" => Self::Begun,
                    "failed" => Self::Failed,
                    "freeing" => Self::Freeing,
                    "json" => Self::Manifest,
                    _ => return None,
                };
                kind(number.parse().ok()?, hash.parse().ok()?)
            }
            _ => return None,
        })
    }

    /// Of the backup that it begins or ends.
    pub fn number(self) -> Option<u64> {
        match self {
            Self::Begun(number, _) | Self::Failed(number, _) | Self::Manifest(number, _) => {
                Some(number)
            }
            Self::Freeing(..) | Self::Index(_) | Self::Bundle(_) => None,
        }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Begun(number, random) => write!(f, "{BACKUPS}/{number:06}-{random}.begun"),
            Self::Failed(number, random) => write!(f, "{BACKUPS}/{number:06}-{random}.failed"),
            Self::Freeing(number, hash) => write!(f, "{BACKUPS}/{number:06}-{hash}.freeing"),
            Self::Manifest(number, hash) => write!(f, "{BACKUPS}/{number:06}-{hash}.json"),
            Self::Index(hash) => write!(f, "{INDEXES}/{:02x}/{hash}", hash.0[0]),
            Self::Bundle(hash) => write!(f, "{BUNDLES}/{:02x}/{hash}", hash.0[0]),
        }
    }
}

/// Where an object is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key {
    pub name: Name,
    /// Zero, unless the lower ones were being freed when it was written.
    pub copy: u32,
    /// A random number, while a folder's file is being written.
    pub draft: Option<u64>,
}

impl Key {
    /// None for an object that no backup wrote.
    pub fn parse(path: &str) -> Option<Self> {
        let (rest, draft) = path.split_once('#').unwrap_or((path, ""));
        let (name, copy) = rest.split_once(".copy-").unwrap_or((rest, "0"));
        let key =
            Self { name: Name::parse(name)?, copy: copy.parse().ok()?, draft: draft.parse().ok() };
        (key.to_string() == path && (key.copy == 0 || !path.starts_with(BACKUPS))).then_some(key)
    }
}

impl From<Name> for Key {
    fn from(name: Name) -> Self {
        Self { name, copy: 0, draft: None }
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.name)?;
        if self.copy > 0 {
            write!(f, ".copy-{}", self.copy)?;
        }
        self.draft.map_or(Ok(()), |draft| write!(f, "#{draft}"))
    }
}

/// A hash that JSON shows in hexadecimal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub(crate) struct Hex(pub ChunkHash);

impl From<Hex> for String {
    fn from(hex: Hex) -> Self {
        hex.0.to_string()
    }
}

impl TryFrom<String> for Hex {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse().map(Self)
    }
}

/// What a backup holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// Counts the backups at its URL, from 1.
    pub backup: u64,
    /// Whatever was acknowledged before this time, by the client's clock, is in it.
    pub begun_at: DateTime<Utc>,
    pub traces: u64,
    pub published_runs: u64,
    pub chunks: u64,
    /// Of one copy of its data.
    pub bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub version: u32,
    pub release: String,
    #[serde(flatten)]
    pub summary: Summary,
    pub history: String,
    /// The ids of the clusters that have had its URL, ending with its own. The empty one stands for
    /// those whose manifests name none.
    #[serde(default = "unnamed_lineage")]
    pub lineage: Vec<String>,
    /// The backup from which its cluster was restored.
    pub restored_from: Option<Hex>,
    pub catalogue: Hex,
    /// The catalogue's traces and runs that were deleted while the backup was taken.
    pub deleted: Vec<String>,
    pub pages: Vec<Page>,
    #[serde(default)]
    pub archives: Vec<Archive>,
}

fn unnamed_lineage() -> Vec<String> {
    vec![String::new()]
}

impl Manifest {
    pub fn cluster(&self) -> &str {
        self.lineage.last().map_or("", String::as_str)
    }
}

/// Stands for the only pages of many small owners. Its object holds their [`Members`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Archive {
    /// With commas between them.
    pub owners: String,
    /// What users know the first by.
    pub name: String,
    /// The hash of their marks.
    pub mark: Hex,
    pub hash: Hex,
    pub object_bytes: u64,
    pub chunks: u64,
    /// Of its records.
    pub bytes: u64,
    /// As a [page's](Page::stamp).
    pub stamp: Option<Hex>,
}

impl Archive {
    pub fn owners(&self) -> impl Iterator<Item = &str> {
        self.owners.split(',')
    }

    pub fn object(&self) -> Name {
        Name::Bundle(self.hash.0)
    }
}

/// Owners, each with all its records.
pub(crate) type Members = Vec<(String, Bundle)>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Page {
    pub owner: String,
    /// What users know the owner by.
    pub name: String,
    pub number: u32,
    /// While the cluster gives this mark, the page has not changed.
    pub mark: Option<Hex>,
    pub index: Hex,
    /// The hash of the sizes and times that its bundles had when they were known to be sound.
    pub stamp: Option<Hex>,
    /// How many of its first bundles the cluster had lost, so that they come from an earlier backup.
    #[serde(default)]
    pub lost_bundles: usize,
}

/// The records of each bundle of a page.
pub(crate) type Index = Vec<Vec<Item>>;

pub(crate) fn bundles_of(index: &Index) -> Vec<Name> {
    index.iter().map(|items| Name::of_bundle(items)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_are_read_back_and_other_files_have_none() {
        let hash = ChunkHash::of(b"");
        let marks = [Name::Begun, Name::Failed, Name::Freeing, Name::Manifest];
        let marks = marks.map(|kind| Key::from(kind(7, hash)));
        let others = [
            Name::Index(hash).into(),
            Key { name: Name::Bundle(hash), copy: 2, draft: None },
            Key { name: Name::Bundle(hash), copy: 0, draft: Some(1) },
        ];
        for key in marks.into_iter().chain(others) {
            assert_eq!(Key::parse(&key.to_string()), Some(key));
            assert_eq!(Key::parse(&format!("{key}.old")), None);
        }
        assert_eq!(Key::parse(&format!("{BUNDLES}/copy/{hash}")), None);
    }
}

//! What a backup stores, and under which names. Every later release must read it.

use std::fmt;

use chrono::{DateTime, Utc};
use ripplecast_store::backup::{Bundle, Item};
use ripplecast_trace::ChunkHash;
use serde::{Deserialize, Serialize};

/// Version 1 has no archives.
pub(crate) const VERSION: u32 = 2;
pub(crate) const BACKUPS: &str = "backups";
pub(crate) const INDEXES: &str = "indexes";
pub(crate) const BUNDLES: &str = "bundles";

/// The name of an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Name {
    Begun(u64, ChunkHash),
    Manifest(u64, ChunkHash),
    Index(ChunkHash),
    Bundle(ChunkHash),
}

impl Name {
    pub fn of_bundle(items: &[Item]) -> Self {
        Self::Bundle(ChunkHash::of(&crate::encode(items)))
    }

    /// None for an object that no backup wrote.
    pub fn parse(path: &str) -> Option<Self> {
        let name = match Vec::from_iter(path.split('/'))[..] {
            [INDEXES, _, hash] => Self::Index(hash.parse().ok()?),
            [BUNDLES, _, hash] => Self::Bundle(hash.parse().ok()?),
            [BACKUPS, file] => {
                let (stem, extension) = file.split_once('.')?;
                let (number, hash) = stem.split_once('-')?;
                let kind = if extension == "json" { Self::Manifest } else { Self::Begun };
                kind(number.parse().ok()?, hash.parse().ok()?)
            }
            _ => return None,
        };
        (name.to_string() == path).then_some(name)
    }

    /// Of the backup that it begins or ends.
    pub fn number(self) -> Option<u64> {
        match self {
            Self::Begun(number, _) | Self::Manifest(number, _) => Some(number),
            Self::Index(_) | Self::Bundle(_) => None,
        }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Begun(number, random) => write!(f, "{BACKUPS}/{number:06}-{random}.begun"),
            Self::Manifest(number, hash) => write!(f, "{BACKUPS}/{number:06}-{hash}.json"),
            Self::Index(hash) => write!(f, "{INDEXES}/{:02x}/{hash}", hash.0[0]),
            Self::Bundle(hash) => write!(f, "{BUNDLES}/{:02x}/{hash}", hash.0[0]),
        }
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
    pub catalogue: Hex,
    /// The catalogue's traces and runs that were deleted while the backup was taken.
    pub deleted: Vec<String>,
    pub pages: Vec<Page>,
    #[serde(default)]
    pub archives: Vec<Archive>,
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
}

/// The records of each bundle of a page.
pub(crate) type Index = Vec<Vec<Item>>;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_are_read_back_and_other_files_have_none() {
        let hash = ChunkHash::of(b"");
        for name in
            [Name::Begun(7, hash), Name::Manifest(7, hash), Name::Index(hash), Name::Bundle(hash)]
        {
            assert_eq!(Name::parse(&name.to_string()), Some(name));
            assert_eq!(Name::parse(&format!("{name}.old")), None);
        }
        assert_eq!(Name::parse(&format!("{BUNDLES}/copy/{hash}")), None);
    }
}

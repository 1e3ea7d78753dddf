//! What the catalogue has beyond that of release 0.5.0.
//!
//! It is encoded after the rest, and only once every member reads it. Until then it must stay empty.

use std::fmt;
use std::ops::Range;

use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Catalogue, Rules};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Additions {
    /// Those that recoveries have left to other histories.
    pub skipped_versions: Vec<Range<u64>>,
    pub deletions: super::deletions::Deletions,
    /// The logs that it was recovered from.
    pub forebears: Vec<(crate::ClusterId, crate::raft::History)>,
    pub audit: super::Audit,
    pub expired_tokens: std::collections::BTreeSet<super::TokenHash>,
    /// Whether all voters have started anew since the last run was named.
    pub has_started_cold: bool,
    #[serde(skip)]
    pub v7: AdditionsV7,
    #[serde(skip)]
    pub v8: AdditionsV8,
}

/// What it has beyond that of release 0.6.0. It is encoded next, and stays empty before [`Rules::V7`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AdditionsV7 {
    pub topologies: super::topologies::Topologies,
    /// The ids of the traces after this one say how large their blocks are.
    pub blocks_after: Option<u64>,
}

/// What it has beyond that of release 0.7.0. It is encoded last, and stays empty before [`Rules::V8`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AdditionsV8 {
    /// The jobs whose last attempt found the disks full. Some may have been removed since.
    pub jobs_without_room: std::collections::BTreeSet<super::JobId>,
    pub held: super::retention::Held,
    /// The number of the last trace when a server was given up that may have had a chunk's only copy.
    pub last_trace_at_loss: u64,
}

impl Catalogue {
    /// None while some member could not keep them.
    pub(super) fn additions_mut(&mut self) -> Option<&mut Additions> {
        self.has_additions().then(|| std::sync::Arc::make_mut(&mut self.additions))
    }

    pub(super) fn has_additions(&self) -> bool {
        self.agreed_rules() >= Rules::V6
    }
}

impl Serialize for Catalogue {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        #[serde(transparent)]
        struct Start<'a>(#[serde(with = "Catalogue")] &'a Catalogue);

        let (has_v7, has_v8) = (self.rules >= Rules::V7, self.rules >= Rules::V8);
        let count =
            1 + usize::from(self.has_additions()) + usize::from(has_v7) + usize::from(has_v8);
        let mut parts = serializer.serialize_tuple(count)?;
        parts.serialize_element(&Start(self))?;
        if self.has_additions() {
            parts.serialize_element(&self.additions)?;
        }
        if has_v7 {
            parts.serialize_element(&self.additions.v7)?;
        }
        if has_v8 {
            parts.serialize_element(&self.additions.v8)?;
        }
        parts.end()
    }
}

impl<'de> Deserialize<'de> for Catalogue {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(4, Parts)
    }
}

struct Parts;

impl<'de> Visitor<'de> for Parts {
    type Value = Catalogue;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a catalogue")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Catalogue, A::Error> {
        #[derive(Deserialize)]
        #[serde(transparent)]
        struct Start(#[serde(with = "Catalogue")] Catalogue);

        let missing = |at| Error::invalid_length(at, &self);
        let Start(mut catalogue) = parts.next_element()?.ok_or_else(|| missing(0))?;
        if catalogue.has_additions() {
            catalogue.additions = parts.next_element()?.ok_or_else(|| missing(1))?;
        }
        if catalogue.rules >= Rules::V7 {
            let v7 = parts.next_element()?.ok_or_else(|| missing(2))?;
            std::sync::Arc::make_mut(&mut catalogue.additions).v7 = v7;
        }
        if catalogue.rules >= Rules::V8 {
            let v8 = parts.next_element()?.ok_or_else(|| missing(3))?;
            std::sync::Arc::make_mut(&mut catalogue.additions).v8 = v8;
        }
        Ok(catalogue)
    }
}

#[test]
fn additions_follow_the_rest_once_every_member_reads_them() {
    use crate::records::{decode, encode};
    let sizes = [5, 6].map(|protocol| {
        let mut catalogue = Catalogue { protocol, ..Catalogue::default() };
        catalogue.skip_lost_history(0);
        let bytes = encode(&(&catalogue, 7_u8));
        assert_eq!(decode::<(Catalogue, u8)>(&bytes).unwrap(), (catalogue, 7));
        bytes.len()
    });
    assert!(sizes[0] < sizes[1]);
}

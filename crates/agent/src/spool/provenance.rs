//! A job's labels and its start, in a file beside its ranks, so that a later import has them too.

use std::path::Path;
use std::{fs, io};

use ripplecast_api::{Provenance, Timestamp};
use serde::{Deserialize, Serialize};

use super::{SpoolError, if_present};
use crate::process::warn;

pub(super) const FILE: &str = "ripplecast-labels.json";
pub(super) const DRAFT: &str = "ripplecast-labels.json.new";

#[derive(Default, Serialize, Deserialize)]
struct Stored {
    #[serde(flatten)]
    provenance: Provenance,
    #[serde(skip_serializing_if = "Option::is_none")]
    topology: Option<std::sync::Arc<str>>,
}

/// For `#[serde(with)]`, where the topology must not be left out.
pub fn serialize<S: serde::Serializer>(
    provenance: &Provenance,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    Stored::from(provenance).serialize(serializer)
}

pub fn deserialize<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<Provenance, D::Error> {
    Stored::deserialize(deserializer).map(Into::into)
}

impl From<&Provenance> for Stored {
    fn from(provenance: &Provenance) -> Self {
        Self { provenance: provenance.clone(), topology: provenance.topology.clone() }
    }
}

impl From<Stored> for Provenance {
    fn from(Stored { provenance, topology }: Stored) -> Self {
        Self { topology, ..provenance }
    }
}

/// Nothing if the folder has no such file, as those of earlier releases do not.
pub fn read(folder: &Path) -> Result<Provenance, SpoolError> {
    let bytes = if_present(fs::read(folder.join(FILE)));
    let bytes = bytes.map_err(|error| SpoolError::Read(folder.join(FILE), error))?;
    // A host that lost power may have left it empty.
    Ok(serde_json::from_slice::<Stored>(&bytes.unwrap_or_default()).unwrap_or_default().into())
}

pub fn write(folder: &Path, provenance: &Provenance) -> io::Result<()> {
    let draft = folder.join(DRAFT);
    fs::write(&draft, serde_json::to_vec(&Stored::from(provenance))?)?;
    fs::rename(draft, folder.join(FILE))
}

/// That of a job which begins now in `folder`. It has the labels that the whole spool was given.
pub(crate) fn begin(spool: &Path, folder: &Path) -> Provenance {
    let given = read(spool)
        .inspect_err(|error| warn(&format!("the job's labels wait for an import: {error}")));
    let Ok(Provenance { mut labels, topology, .. }) = given else { return Provenance::default() };
    if folder != spool {
        labels.remove(Provenance::SLURM_JOB_ID);
    }
    if let Some(id) = std::env::var("SLURM_JOB_ID").ok().and_then(|id| id.parse::<u64>().ok()) {
        labels.entry(Provenance::SLURM_JOB_ID.into()).or_insert(id.to_string());
    }
    let provenance = Provenance { labels, recorded_at: Some(Timestamp::now()), topology };
    if let Err(error) = write(folder, &provenance) {
        warn(&format!("the spool will lack the job's start and id: {error}"));
    }
    provenance
}

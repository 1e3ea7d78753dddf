//! OTF2 archives, read without libotf2.
//!
//! Ranks are read side by side and each alone, so memory is a few file chunks per thread and no
//! file stays open. Records flow `file` -> `records` -> `thread` -> `rank` -> `stream`, and on
//! into the timeline that the recorder uses too.

mod acts;
mod anchor;
mod clock;
mod definitions;
mod devices;
mod file;
mod file_requests;
mod rank;
mod records;
mod stream;
mod thread;

use std::path::{Path, PathBuf};

use rayon::prelude::*;
use ripplecast_trace::RankId;
use ripplecast_trace::words::near_names;

use self::anchor::Anchor;
pub(crate) use self::anchor::find_anchor;
use self::definitions::Definitions;
use crate::import::{Job, MISSING_RANKS, TRY_PARTIAL, ranks_have, refuse};
use crate::{ImportError, Imported};

struct Archive {
    anchor: Anchor,
    definitions: Definitions,
    /// Where the files of the locations are.
    folder: PathBuf,
}

impl Archive {
    fn file(&self, location: u64, extension: &str) -> PathBuf {
        self.folder.join(format!("{location}.{extension}"))
    }

    /// None only if the file is known not to exist.
    fn file_bytes(&self, location: u64, extension: &str) -> Result<Option<u64>, ImportError> {
        let path = self.file(location, extension);
        match path.metadata() {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(None),
            found => Ok(Some(found.map_err(ImportError::io(&path))?.len())),
        }
    }
}

/// Goes up in any release that reads an archive otherwise, so that no trace mixes two readings.
const READING: u32 = 7;
/// That of an archive whose ranks each have one thread and no GPU, which the later ones have not changed.
const PLAIN_READING: u32 = 6;
/// The one before gave such an archive the same events, though not always the same counts of waits for files.
const EARLIER_PLAIN_READING: u32 = 5;

pub(crate) fn import(path: &Path, job: &Job<'_>) -> Result<Imported, ImportError> {
    let anchor = Anchor::read(path)?;
    let step_region = job.options.step_region.as_deref();
    let definitions = Definitions::read(&path.with_extension("def"), &anchor, step_region)?;
    let archive = Archive { anchor, definitions, folder: path.with_extension("") };
    let Definitions { processes, regions, .. } = &archive.definitions;
    if let Some(wanted) = step_region.filter(|_| !regions.iter().any(|region| region.is_step)) {
        let own = regions.iter().filter(|region| region.function.is_none());
        let near = near_names(wanted, own.map(|region| region.name.as_str()));
        refuse!("the trace has no region {wanted:?}; the nearest names are {near}");
    }

    let ranks = job.options.part.ranks(processes.len() as u32);
    let sizes: Vec<Option<u64>> = processes[ranks.start as usize..ranks.end as usize]
        .par_iter()
        .map(|process| archive.file_bytes(process.main.id, "evt"))
        .collect::<Result<_, _>>()?;
    let missing: Vec<u32> =
        ranks.clone().zip(&sizes).filter(|r| r.1.is_none()).map(|r| r.0).collect();
    if !missing.is_empty() && !job.options.partial {
        refuse!(
            "the archive has missing ranks: {} no event file in {}. Copy the whole archive, \
             {TRY_PARTIAL}",
            ranks_have(&missing),
            archive.folder.display()
        );
    }
    let source = match archive.anchor.creator.as_str() {
        "" => "OTF2 archive".to_owned(),
        creator => format!("OTF2 archive by {creator}"),
    };
    let header = |reading: u32| {
        job.header(processes.len() as u32, &source, (&archive.anchor.bytes, reading))
    };
    let whole = ranks.len() == processes.len();
    match processes.iter().all(|it| it.workers.is_empty() && it.gpu_streams.is_empty()) {
        true if whole => {
            job.sink.begin_or_resume(&header(PLAIN_READING), &header(EARLIER_PLAIN_READING))?
        }
        true => job.sink.begin(&header(PLAIN_READING))?,
        false => job.sink.begin(&header(READING))?,
    }

    let total_bytes = sizes.iter().flatten().sum();
    let read = |(rank, size): (u32, &Option<u64>)| {
        let mut writer = job.writer(RankId(rank), &processes[rank as usize].host);
        if size.is_some() {
            return rank::convert(&archive, RankId(rank), writer, job, total_bytes);
        }
        writer.count(MISSING_RANKS, 1);
        writer.finish(job.sink)?;
        Ok(rank::Totals::default())
    };
    let all = ranks.into_par_iter().zip(&sizes).with_max_len(1).map(read);
    let totals = all.try_reduce(rank::Totals::default, |a, b| Ok(a + b))?;
    if let Some(wanted) = step_region.filter(|_| whole && totals.steps == 0) {
        refuse!("no rank's main thread enters {wanted:?}; name another region, or leave it out");
    }
    Ok(Imported { ranks: processes.len() as u32, events: totals.events, records: totals.records })
}

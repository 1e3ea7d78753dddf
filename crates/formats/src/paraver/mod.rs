//! Paraver traces, as Extrae writes them: a `.prv` of records, plain or gzipped, with its names in a `.pcf`
//! and a `.row`.
//!
//! The records of all ranks stand in order of time, and one record has both ends of a message. So they are
//! first [put aside by rank](records), and then each rank's become [rows](rank) of an event table.

mod collectives;
mod file_requests;
mod header;
mod line_up;
mod lines;
mod names;
mod polls;
mod rank;
mod ranks;
mod records;
mod size_unit;

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::sync::mpsc::sync_channel;

use flate2::bufread::MultiGzDecoder;

use self::header::Header;
use self::lines::Lines;
use self::names::Labels;
use self::records::Records;
use crate::import::{Job, TRY_PARTIAL, refuse};
use crate::table::{Fault, Table};
use crate::{ImportError, Imported};

pub(crate) const MAGIC: &[u8] = b"#Paraver";
/// So many batches of lines are parsed ahead.
const BATCHES_AHEAD: usize = 4;

/// Its path without `.prv` or `.prv.gz`.
pub(crate) fn stem(path: &Path) -> Option<PathBuf> {
    let has = |path: &Path, end: &str| path.extension().is_some_and(|own| own == end);
    let plain = if has(path, "gz") { path.with_extension("") } else { path.to_owned() };
    has(&plain, "prv").then(|| plain.with_extension(""))
}

/// Reading the file counts as the first half of the progress.
struct Counted<'a> {
    file: File,
    job: &'a Job<'a>,
    bytes: u64,
}

impl Read for Counted<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        self.file.read(buffer).inspect(|&count| self.job.advance(count as u64 / 2, self.bytes))
    }
}

fn read(
    lines: &mut Lines,
    labels: &Labels,
    path: &Path,
    job: &Job<'_>,
) -> Result<Records, ImportError> {
    let fault = |line| move |cause| Fault { line, cause }.of(path);
    lines.advance().map_err(fault(1))?;
    let header = Header::parse(lines.line.trim_ascii()).map_err(fault(1))?;
    let mut records = Records::new(header, job.options.size_unit_bytes.unwrap_or(1));
    std::thread::scope(|scope| {
        let (sender, batches) = sync_channel(BATCHES_AHEAD);
        let lines = &mut *lines;
        let parse = move || lines.read_batches(|batch| sender.send(batch).is_ok());
        std::thread::Builder::new().spawn_scoped(scope, parse).map_err(ImportError::io(path))?;
        for batch in batches {
            for (line, kind, fields) in batch.records() {
                records.add(line, kind, fields, labels).map_err(fault(line))?;
            }
            records.put_aside(false)?;
            batch.fault.map_or(Ok(()), |fault| Err(fault.of(path)))?;
        }
        Ok::<_, ImportError>(())
    })?;
    records.is_cut_from_run |= lines.names_cutter;
    records.put_aside(true)?;
    records.link();
    Ok(records)
}

pub(crate) fn import(path: &Path, job: &Job<'_>) -> Result<Imported, ImportError> {
    let stem = stem(path).unwrap_or_else(|| path.with_extension(""));
    let labels = Labels::read(&stem.with_added_extension("pcf"))?;
    let hosts = names::hosts(&stem.with_added_extension("row"))?;
    let file = File::open(path).map_err(ImportError::io(path))?;
    let bytes = file.metadata().map_err(ImportError::io(path))?.len();
    let mut file = BufReader::with_capacity(1 << 20, Counted { file, job, bytes });
    let text: Box<dyn BufRead + Send> = match file.fill_buf().map_err(ImportError::io(path))? {
        [0x1f, 0x8b, ..] => Box::new(BufReader::new(MultiGzDecoder::new(file))),
        _ => Box::new(file),
    };
    let mut lines = Lines::new(text);
    let records = read(&mut lines, &labels, path, job)?;
    let cut_off = lines.is_cut_off || records.ends_early();
    if cut_off && !job.options.partial {
        let cause = format!("the trace is cut off here. Copy or merge it again, {TRY_PARTIAL}");
        return Err(Fault { line: lines.number, cause }.of(path));
    }
    if !records.has_calls {
        refuse!(
            "{} has no MPI calls, so there is nothing to replay. Extrae records them in its detail mode",
            path.display()
        );
    }
    let mut table = Table::new(path, "Paraver trace", bytes);
    (table.cut_off, table.has_regions) = (cut_off, true);
    let signs = ranks::add_rows(&records, (&labels, &hosts), &mut table)?;
    if job.options.size_unit_bytes.is_none() {
        table.counters.extend(signs.check()?.map(|doubt| (doubt.to_owned(), 1)));
    }
    table.send(job)
}

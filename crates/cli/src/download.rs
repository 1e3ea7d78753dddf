//! Saves a server's reply as a file, which appears only once it is whole.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use anyhow::{Context, ensure};
use ripplecast_api::Client;
use serde::Serialize;

use crate::draft::Draft;
use crate::interrupt::on_interrupt;
use crate::output::progress::Meter;
use crate::output::{Output, PipeClosed, units};

/// Shows progress, and keeps a write's error, which the client would turn into text.
struct Watched<'a> {
    sink: &'a mut dyn Write,
    meter: Meter,
    written: u64,
    error: Option<io::Error>,
}

impl Write for Watched<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.sink.write_all(bytes).map_err(|error| self.error.insert(error).kind())?;
        self.written += bytes.len() as u64;
        self.meter.set(&format!("wrote {}", units::bytes(self.written)), 0, 0);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.sink.flush()
    }
}

/// Whether `path` stands for stdout, which then carries nothing else.
pub fn is_stdout(path: &Path, output: Output) -> anyhow::Result<bool> {
    let is_stdout = path == Path::new("-");
    ensure!(!(is_stdout && output.json), "--json and the file cannot share stdout; name a file");
    Ok(is_stdout)
}

/// Gives the file's length.
pub fn save(
    client: &Client,
    route: &str,
    query: &impl Serialize,
    path: &Path,
) -> anyhow::Result<u64> {
    let unwritable = || format!("{} cannot be written", path.display());
    let download = |sink: &mut dyn Write| {
        let mut sink = Watched { sink, meter: Meter::new(), written: 0, error: None };
        let bytes = client.download(route, query, &mut sink);
        match sink.error.take().or_else(|| sink.flush().err()) {
            Some(error) if error.kind() == io::ErrorKind::BrokenPipe => Err(PipeClosed.into()),
            Some(error) => Err(error).with_context(unwritable),
            None => Ok(bytes?),
        }
    };
    if path == Path::new("-") {
        return download(&mut io::stdout().lock());
    }
    let Some(mut draft) = Draft::of(path).with_context(unwritable)? else {
        return download(&mut File::options().append(true).open(path).with_context(unwritable)?);
    };
    let left = draft.file.path().to_owned();
    on_interrupt(move || drop(std::fs::remove_file(left)))?;
    let bytes = download(&mut draft.file)?;
    draft.publish().with_context(unwritable)?;
    Ok(bytes)
}

//! Finds out early that a job's ranks will not load the recorder.
//!
//! What the command line shows is refused before anything runs. What shows only once the job has
//! started is a warning: the job is never stopped.

use std::collections::HashSet;
use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::bail;
use ripplecast_agent::{CLOCKS_FOLDER, Linkage};

use super::exports::program;
use super::launch::LIBRARY_FILE;
use crate::output::note;

const FIRST_LOOK: Duration = Duration::from_millis(100);
/// Ranks on other hosts cannot be looked at, but by now one of them should have been heard from.
const SILENCE: Duration = Duration::from_secs(30);

fn static_cause(program: &Path) -> String {
    format!(
        "{} has MPI linked in statically, so its calls cannot be recorded; link it with a shared \
         MPI library",
        program.display()
    )
}

pub fn check_command(words: &[OsString]) -> anyhow::Result<()> {
    for one_program in words.split(|word| word == ":") {
        let mut files = one_program.iter().filter_map(|word| program(word));
        // Any later file is only an argument.
        let first = files.find_map(|file| Some((Linkage::of(&file)?, file)));
        if let Some((Linkage::Static, file)) = first {
            bail!("the job was not started: {}", static_cause(&file));
        }
    }
    Ok(())
}

/// Watches the start of `job`, until its ranks are being recorded or `ended` closes.
pub fn watch(job: u32, spool: &Path, ended: &Receiver<()>) {
    let (began, mut checked) = (Instant::now(), HashSet::new());
    let (mut heard, mut silence) = (false, Some(SILENCE));
    let pause = || (began.elapsed() / 8).clamp(FIRST_LOOK, SILENCE);
    while ended.recv_timeout(pause()) == Err(RecvTimeoutError::Timeout) {
        if let Some(cause) = descendants(job).into_iter().find_map(|it| obstacle(it, &mut checked))
        {
            return note(format!("warning: {cause}. The job goes on."));
        }
        if heard {
            return;
        }
        heard = spool.join(CLOCKS_FOLDER).exists();
        if !heard && silence.take_if(|&mut limit| began.elapsed() > limit).is_some() {
            note(format!(
                "warning: no rank is being recorded yet. If they have started, check that they \
                 link MPI as a shared library, get LD_PRELOAD and RIPPLECAST_*, and can see {}",
                spool.display()
            ));
        }
    }
}

/// `process` and all that it has started on this host.
fn descendants(process: u32) -> Vec<u32> {
    let threads = fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
    let lists =
        threads.filter_map(|thread| fs::read_to_string(thread.path().join("children")).ok());
    let children: String = lists.collect();
    let children = children.split_whitespace().filter_map(|child| child.parse().ok());
    children.flat_map(descendants).chain([process]).collect()
}

/// Why `process` would go unrecorded if it is a rank. `checked` holds the programs seen before.
fn obstacle(process: u32, checked: &mut HashSet<PathBuf>) -> Option<String> {
    let file = fs::read_link(format!("/proc/{process}/exe")).ok()?;
    if checked.insert(file.clone()) && Linkage::of(&file) == Some(Linkage::Static) {
        return Some(static_cause(&file));
    }
    let maps = fs::read(format!("/proc/{process}/maps")).ok()?;
    let maps = String::from_utf8_lossy(&maps);
    let has_mpi = ["/libmpi.so", "/libmpi_", "/libmpich"].iter().any(|name| maps.contains(name));
    (has_mpi && !maps.contains(LIBRARY_FILE)).then(|| {
        let file = file.display();
        format!("{file} is not being recorded, because whatever started it left out LD_PRELOAD")
    })
}

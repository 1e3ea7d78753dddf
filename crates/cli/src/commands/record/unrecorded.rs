//! The jobs that a prolog has set up, and of which no agent has been heard.
//!
//! A process that cannot load the library leaves no sign. So the job's first prolog leaves an empty
//! file, which any of its agents removes, and `slurm collect` reports those that are left.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use ripplecast_agent::variable;

use crate::files;
use crate::output::note;

const FOLDER: &str = "unrecorded";
/// Jobs that run no MPI leave a file too, and their user may never collect.
const MOST_FILES: usize = 1000;

/// The file of the job, or of a step that has no script. None if the script's prolog has made one.
pub fn file_in(root: &Path) -> Option<PathBuf> {
    let number = |name| std::env::var(name).ok()?.parse::<u32>().ok();
    let job = number("SLURM_JOB_ID").filter(|&job| number(variable::HELD_JOB) != Some(job))?;
    let step = number("SLURM_STEP_ID").map(|step| format!(".{step}"));
    Some(root.join(FOLDER).join(format!("{job}{}", step.unwrap_or_default())))
}

/// The oldest job's first.
fn list(root: &Path) -> io::Result<Vec<String>> {
    let entries = match fs::read_dir(root.join(FOLDER)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?,
    };
    let mut names =
        Vec::from_iter(entries.flatten().flat_map(|file| file.file_name().into_string()));
    names.sort_by_cached_key(|name| Vec::from_iter(name.split('.').flat_map(str::parse::<u32>)));
    Ok(names)
}

pub fn expect_agents(root: &Path) -> anyhow::Result<()> {
    let Some(file) = file_in(root) else { return Ok(()) };
    files::create_private_dir(&root.join(FOLDER))?;
    for name in list(root)?.iter().rev().skip(MOST_FILES - 1) {
        let _ = fs::remove_file(root.join(FOLDER).join(name));
    }
    Ok(fs::write(file, [])?)
}

/// Tells once of each job that began at least `age` ago.
pub fn report(root: &Path, age: Duration) -> io::Result<()> {
    let is_taken = |name: &String| {
        let file = root.join(FOLDER).join(name);
        let made = file.metadata().and_then(|status| status.modified());
        made.is_ok_and(|made| made.elapsed().unwrap_or_default() >= age)
            && fs::remove_file(file).is_ok()
    };
    let jobs = Vec::from_iter(list(root)?.into_iter().filter(is_taken));
    if !jobs.is_empty() {
        note(format!(
            "warning: these jobs have recorded nothing: {}. Either they have started no MPI program, \
             or their ranks could not reach the recorder. If such a job clears /var/tmp and /dev/shm, \
             have root run `ripplecast slurm install`, or set RIPPLECAST_RECORD=shared. A container \
             needs the program's folder and {}.",
            jobs.join(", "),
            root.display()
        ));
    }
    Ok(())
}

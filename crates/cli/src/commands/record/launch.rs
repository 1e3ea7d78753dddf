//! Starts a job so that every rank, on any host, loads the recorder.

use std::ffi::{OsStr, OsString};
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::process::{Command, ExitStatus};
use std::sync::mpsc;

use anyhow::{Context, ensure};
use ripplecast_agent::{LIBRARY, variable};

use super::signals::Job;
use super::{exports, reach};

pub const LIBRARY_FILE: &str = "libripplecast_recorder.so";

pub type Variables = Vec<(&'static str, OsString)>;

/// Says how to load the library, which is in the spool because every host has to see that anyway.
/// This host loads its `own` copy instead. With a `trace`, ranks upload to it while they run.
pub fn variables(
    spool: &Path,
    own: Option<&OsStr>,
    trace: Option<&str>,
) -> anyhow::Result<Variables> {
    let shared = spool.join(LIBRARY_FILE).into_os_string();
    let mut variables = match own {
        Some(own) => loading_from(own.as_ref(), Some(shared.clone()))?,
        None => loading_from(spool, None)?,
    };
    variables.push((variable::SHARED_LIBRARY, shared));
    variables.push((variable::SPOOL, spool.into()));
    variables.push((variable::TRACE, trace.unwrap_or_default().into()));
    Ok(variables)
}

pub fn write_library(folder: &Path, bytes: &[u8]) -> anyhow::Result<()> {
    let library = folder.join(LIBRARY_FILE);
    let write = || -> anyhow::Result<()> {
        // Never in place: a job that has it loaded would crash.
        let mut file = tempfile::NamedTempFile::new_in(folder)?;
        file.write_all(bytes)?;
        Ok(file.persist(&library).map(drop)?)
    };
    write().with_context(|| format!("{} cannot be written", library.display()))
}

/// The same in a folder that only ever holds this build of it. A power loss can leave a copy with
/// its length and without its bytes, and every process of a job would crash on that.
pub fn provide_library(folder: &Path, bytes: &[u8]) -> anyhow::Result<()> {
    crate::files::create_private_dir(folder)?;
    let library = folder.join(LIBRARY_FILE);
    let is_there = library.metadata().is_ok_and(|file| file.len() == bytes.len() as u64)
        && std::fs::read(library).is_ok_and(|own| own == bytes);
    if is_there { Ok(()) } else { write_library(folder, bytes) }
}

/// What `LD_PRELOAD` names besides the recorder. A shell that has recorded before still names that
/// spool's copy, which may be gone by now.
pub fn users_preloads() -> Vec<OsString> {
    let all = std::env::var_os("LD_PRELOAD").unwrap_or_default();
    let all = all.as_bytes().split(|byte| b": ".contains(byte));
    let others = all.filter(|it| !it.is_empty() && !it.ends_with(LIBRARY_FILE.as_bytes()));
    others.map(|path| OsStr::from_bytes(path).to_owned()).collect()
}

/// The variables that make a process load the library in `folder`, or else its `spare`.
pub fn loading_from(folder: &Path, spare: Option<OsString>) -> anyhow::Result<Variables> {
    ensure!(!LIBRARY.is_empty(), "the recorder runs only on Linux with glibc, on x86-64");
    let library = folder.join(LIBRARY_FILE);
    let before_own = |name, first: &OsStr| {
        let own = std::env::var_os(name).filter(|own| !own.is_empty());
        (name, own.map_or(first.into(), |own| [first, &own].join(OsStr::new(":"))))
    };
    let preload = |first: &OsStr| {
        (
            "LD_PRELOAD",
            [vec![first.to_owned()], Vec::from_iter(spare.clone()), users_preloads()]
                .concat()
                .join(OsStr::new(":")),
        )
    };
    let path = library.as_os_str().as_bytes();
    ensure!(!path.contains(&b':'), "the linker cannot load from a path with a colon; set --spool");
    // LD_PRELOAD splits at spaces, and the search path does not.
    let mut variables = match path.contains(&b' ') {
        false => vec![preload(library.as_os_str())],
        true => {
            vec![preload(LIBRARY_FILE.as_ref()), before_own("LD_LIBRARY_PATH", folder.as_os_str())]
        }
    };
    // The library asks for this too, but a program may have defaults of its own.
    variables.push(before_own("ASAN_OPTIONS", "verify_asan_link_order=0".as_ref()));
    variables.push((variable::AGENT, std::env::current_exe()?.into()));
    Ok(variables)
}

/// `export` lines for a POSIX shell.
pub fn script(variables: &Variables) -> String {
    let lists = exports::lists(&names(variables));
    variables
        .iter()
        .chain(&lists)
        .map(|(name, value)| format!("export {name}={}\n", quoted(value)))
        .collect()
}

/// One word of a POSIX shell.
pub fn quoted(word: &OsStr) -> String {
    let word = word.to_string_lossy();
    match word.chars().all(|letter| letter.is_alphanumeric() || "/._-:".contains(letter)) {
        true => word.into_owned(),
        false => format!("'{}'", word.replace('\'', r"'\''")),
    }
}

/// `variables`, and the cluster's as far as they are set.
fn names(variables: &Variables) -> Vec<&'static str> {
    let inherited = variable::CLUSTER.into_iter().filter(|name| std::env::var_os(name).is_some());
    variables.iter().map(|&(name, _)| name).chain(inherited).collect()
}

pub fn command(words: &[OsString], variables: &Variables) -> Command {
    let words = exports::command(words, &names(variables));
    let mut command = Command::new(&words[0]);
    command.args(&words[1..]).envs(variables.iter().cloned());
    command.envs(exports::lists(&names(variables)));
    command
}

/// Runs the job to its end. A signal meanwhile is the job's, so that what it leaves can be saved.
pub fn run(mut command: Command, spool: Option<&Path>) -> anyhow::Result<ExitStatus> {
    let program = command.get_program().to_owned();
    let job = Job::start(&mut command)
        .with_context(|| format!("{} cannot be started", program.display()))?;
    let ((_waiting, ended), id) = (mpsc::channel(), job.id());
    if let Some(spool) = spool.map(Path::to_owned) {
        std::thread::spawn(move || reach::watch(id, &spool, &ended));
    }
    Ok(job.wait()?)
}

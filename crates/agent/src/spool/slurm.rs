//! Spools and names for jobs that a Slurm prolog has set up, with no `record` beside them.
//!
//! Each launch has a spool of its own in the user's root, so it can be removed whatever else the job
//! runs. Its ranks find it from their environment alone.

use std::path::{Path, PathBuf};
use std::{fs, io};

use ripplecast_api::upload::Uploader;
use ripplecast_api::{ApiError, Client, ErrorKind};
use ripplecast_trace::{ChunkSink, StepChoice, TraceHeader};
use serde::{Deserialize, Serialize};

use super::{Flag, if_present, job};
use crate::{launch, settings};

pub const PREFIX: &str = "slurm-";
pub(super) const DESTINATION_FILE: &str = "ripplecast-destination.json";

/// Where and how a launch uploads, so that its rest can follow from a shell that does not know.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Destination {
    /// None if the launch was given no cluster.
    pub url: Option<String>,
    pub ca_file: Option<PathBuf>,
    pub steps: Option<StepChoice>,
}

impl Destination {
    pub(crate) fn write(folder: &Path) -> io::Result<()> {
        let (url, ca_file) =
            settings::cluster().map(|it| (it.config.url, it.config.ca_file)).unzip();
        let ca_file = ca_file.flatten().and_then(|file| std::path::absolute(file).ok());
        Self { url, ca_file, steps: settings::steps() }.keep(folder)
    }

    pub fn keep(&self, folder: &Path) -> io::Result<()> {
        fs::write(folder.join(DESTINATION_FILE), serde_json::to_vec(self)?)
    }

    /// The steps that were chosen for a job which recorded itself, and their file in `folder` or the spool around that.
    pub fn steps_of(folder: &Path) -> io::Result<Option<(StepChoice, PathBuf)>> {
        let is_around =
            |spool: &&Path| job::folders(spool).is_ok_and(|all| all.iter().any(|it| it == folder));
        for place in [folder].into_iter().chain(folder.parent().filter(is_around)) {
            if let Some(Self { steps, .. }) = Self::read(place)? {
                return Ok(steps.map(|steps| (steps, place.join(DESTINATION_FILE))));
            }
        }
        Ok(None)
    }

    /// None if the spool does not say, as those of releases before 0.6 do not.
    pub fn read(folder: &Path) -> io::Result<Option<Self>> {
        let bytes = if_present(fs::read(folder.join(DESTINATION_FILE)))?;
        Ok(bytes.and_then(|bytes| serde_json::from_slice(&bytes).ok()))
    }
}

/// `slurm-JOB.STEP` under `srun`, with `rN` after the job once it has been requeued.
pub(crate) fn folder_name(
    proxy: Option<&[String]>,
    variable: impl Fn(&str) -> Option<String>,
) -> String {
    let number = |name| variable(name)?.parse::<u32>().ok();
    let job = number("SLURM_JOB_ID").unwrap_or(0);
    let restart = number("SLURM_RESTART_COUNT").filter(|&count| count > 0);
    let restart = restart.map_or(String::new(), |count| format!("r{count}"));
    let launch = match (launch::other_than_srun(proxy, &variable), number("SLURM_STEP_ID")) {
        (Some(name), _) => format!("launch-{:.12}", blake3::hash(name.as_bytes()).to_hex()),
        (None, Some(step)) => step.to_string(),
        (None, None) => "batch".into(),
    };
    format!("{PREFIX}{job}{restart}.{launch}")
}

/// The name for the recording in `folder`, which is `spool` or one within it. A launch that is no
/// step of its own, or whose name was taken, has the start of its identity in place of the step.
fn trace_name(spool: &Path, folder: &Path, header: &TraceHeader) -> io::Result<String> {
    let name = spool.file_name().unwrap_or_default().to_string_lossy();
    let (job, launch) = name.split_once('.').unwrap_or((&name, ""));
    if launch.parse::<u32>().is_ok() && folder == spool && !Flag::RENAMED.is_set(folder)? {
        return Ok(name.into_owned());
    }
    let identity = header.source.rsplit(TraceHeader::BEFORE_IDENTITY).next().unwrap_or_default();
    Ok(format!("{job}.{identity:.8}"))
}

/// The number of the job that made `spool`.
pub fn job_of(spool: &Path) -> Option<u32> {
    spool.file_name()?.to_str()?.strip_prefix(PREFIX)?.split(['r', '.']).next()?.parse().ok()
}

/// Whether the recording in `folder` has a trace already.
pub fn has_trace(
    client: &Client,
    (spool, folder): (&Path, &Path),
    header: &TraceHeader,
) -> io::Result<bool> {
    match client.trace(&trace_name(spool, folder, header)?) {
        Err(error) if error.kind == ErrorKind::NotFound => Ok(false),
        trace => Ok(trace.map_err(io::Error::other)?.source == header.source),
    }
}

/// Begins the upload of the recording in `folder`, and gives its name. That is the step's, unless
/// another trace is seen to have that. Any other failure is left in the uploader.
pub fn begin(
    client: &Client,
    (spool, folder): (&Path, &Path),
    header: &TraceHeader,
    uploader_for: impl Fn(&str) -> Uploader,
) -> io::Result<(String, Uploader)> {
    let attempt = || {
        let name = trace_name(spool, folder, header)?;
        let uploader = uploader_for(&name);
        let _ = uploader.begin(header);
        Ok((name, uploader))
    };
    let first: io::Result<_> = attempt();
    let (name, uploader) = first?;
    let is_refusal = |it: &ApiError| matches!(it.kind, ErrorKind::Conflict | ErrorKind::Forbidden);
    let is_taken = |refusal: ApiError| {
        refusal.cause == ApiError::name_is_taken(&name).cause
            || client.trace(&name).is_ok_and(|trace| trace.source != header.source)
    };
    if uploader.error().filter(is_refusal).is_some_and(is_taken) {
        Flag::RENAMED.set(folder)?;
        return attempt();
    }
    Ok((name, uploader))
}

/// The launches' spools in a user's root.
pub fn spools(root: &Path) -> io::Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in if_present(fs::read_dir(root))?.into_iter().flatten() {
        let entry = entry?;
        found.extend(entry.file_name().to_string_lossy().starts_with(PREFIX).then(|| entry.path()));
    }
    found.sort();
    Ok(found)
}

#[test]
fn each_launch_of_each_attempt_has_its_own_spool_and_name() {
    let folder = |settings: &str| {
        let value = |name: &str| {
            settings
                .split(' ')
                .find_map(|it| Some(it.strip_prefix(name)?.strip_prefix('=')?.into()))
        };
        PathBuf::from(folder_name(None, value))
    };
    let source = format!("recorded under MPI{}0123456789abcdef", TraceHeader::BEFORE_IDENTITY);
    let header = TraceHeader { source, ..TraceHeader::default() };
    for (settings, name) in [
        ("SLURM_JOB_ID=7 SLURM_STEP_ID=3 PMIX_NAMESPACE=slurm.pmix.7.3", "slurm-7.3"),
        ("SLURM_JOB_ID=7 SLURM_STEP_ID=0 SLURM_RESTART_COUNT=2", "slurm-7r2.0"),
        ("SLURM_JOB_ID=7 SLURM_STEP_ID=3 PMIX_NAMESPACE=99", "slurm-7.01234567"),
    ] {
        assert_eq!(trace_name(&folder(settings), &folder(settings), &header).unwrap(), name);
        assert_eq!(job_of(&folder(settings)), Some(7));
    }
    // Under mpirun, only the ranks on other hosts are within a step.
    let first_host = folder("SLURM_JOB_ID=7 PMIX_NAMESPACE=99");
    assert_eq!(first_host, folder("SLURM_JOB_ID=7 SLURM_STEP_ID=3 PMIX_NAMESPACE=99"));
    assert_ne!(first_host, folder("SLURM_JOB_ID=7 PMIX_NAMESPACE=98"));
}

#[test]
fn only_a_name_that_is_taken_is_given_up() {
    use std::io::{BufRead, BufReader, Read, Write};
    let one_machine = ApiError::conflict("saving data needs servers on 2 machines");
    for (refusal, is_kept) in [(one_machine, true), (ApiError::name_is_taken("slurm-7.0"), false)] {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let config =
            ripplecast_api::ClientConfig::new(listener.local_addr().unwrap().to_string(), None);
        let body = serde_json::to_string(&refusal).unwrap();
        std::thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let mut request = BufReader::new(stream.try_clone().unwrap());
                request.read_line(&mut String::new()).unwrap();
                let head =
                    "HTTP/1.1 409 Conflict\r\nconnection: close\r\ncontent-type: application/json";
                write!(stream, "{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len()).unwrap();
                let _ = request.read_to_end(&mut Vec::new());
            }
        });
        let (client, root) = (Client::new(&config).unwrap(), tempfile::tempdir().unwrap());
        let spool = root.path().join("slurm-7.0");
        fs::create_dir(&spool).unwrap();
        let uploader_for = |name: &str| Uploader::new(client.clone(), name);
        let (name, uploader) =
            begin(&client, (&spool, &spool), &TraceHeader::default(), uploader_for).unwrap();
        assert_eq!((name == "slurm-7.0", uploader.error()), (is_kept, Some(refusal)));
    }
}

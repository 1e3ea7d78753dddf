//! The cores that an agent may use: those of the launcher that started its rank on this host.
//!
//! The rank's own core is the worst one to run on, and any beyond the launcher's may be another
//! job's. Where the launcher cannot be told, the agent stays where its rank is.

use std::fs;

/// Launchers set one of these for each rank, and any wrapper between the two has it as well.
const RANK_VARIABLES: [&str; 3] = ["PMIX_RANK", "PMI_RANK", "PMI_ID"];

fn parent_of(process: u32) -> Option<u32> {
    let status = fs::read(format!("/proc/{process}/status")).ok()?;
    let status = String::from_utf8_lossy(&status);
    status.lines().find_map(|line| line.strip_prefix("PPid:"))?.trim().parse().ok()
}

/// The nearest ancestor that is no part of the rank. None if it is another user's, as Slurm's
/// daemon is, or if the rank was started by hand.
pub fn launcher() -> Option<u32> {
    use std::os::unix::fs::MetadataExt;
    let owner = |process| Some(fs::metadata(format!("/proc/{process}")).ok()?.uid());
    let setting = |name| Some(format!("{name}={}", std::env::var(name).ok()?));
    let setting = RANK_VARIABLES.into_iter().find_map(setting)?;
    let mut process = std::process::id();
    loop {
        process = parent_of(process).filter(|&parent| owner(parent) == owner(process))?;
        let environment = fs::read(format!("/proc/{process}/environ")).ok()?;
        if !environment.split(|&byte| byte == 0).any(|entry| entry == setting.as_bytes()) {
            let name = fs::read(format!("/proc/{process}/comm")).ok()?;
            return (name != b"slurmstepd\n").then_some(process);
        }
    }
}

//! The name that a launcher has for a job, which is the same for all of its ranks on all hosts.
//!
//! A rank can inherit the name of something else that its launcher runs in, such as a batch job's
//! step. So only the nearest launcher counts, and a rank in doubt has no name.

use std::fs;

use crate::cores::parent_of;
use crate::rank::Hello;

/// The arguments of the proxy of MPICH's launcher that started `rank`, if one did.
pub fn hydra_proxy(rank: u32) -> Option<Vec<String>> {
    std::iter::successors(parent_of(rank), |&process| parent_of(process)).find_map(|process| {
        let line = fs::read(format!("/proc/{process}/cmdline")).ok()?;
        let words = Vec::from_iter(String::from_utf8_lossy(&line).split('\0').map(str::to_owned));
        words[0].ends_with("hydra_pmi_proxy").then_some(words)
    })
}

pub fn name(
    hello: &Hello,
    proxy: Option<&[String]>,
    variable: impl Fn(&str) -> Option<String>,
) -> Option<String> {
    let number = |name| variable(name)?.parse::<u32>().ok();
    if hello.mpi.starts_with("Open MPI")
        && let Some(namespace) = variable("PMIX_NAMESPACE")
    {
        return Some(namespace);
    }
    // The address at which the job's `mpiexec` listens.
    if let Some(words) = proxy {
        return words.iter().skip_while(|&word| word != "--control-port").nth(1).cloned();
    }
    // Otherwise a proxy is out of sight, or parts of one job have steps of their own.
    let is_task =
        ["MPI_LOCALNRANKS", "SLURM_HET_SIZE"].into_iter().all(|it| variable(it).is_none())
            && number("SLURM_PROCID") == Some(hello.rank.0)
            && number("SLURM_STEP_NUM_TASKS") == Some(hello.ranks);
    let (job, step) = (number("SLURM_JOB_ID")?, number("SLURM_STEP_ID")?);
    is_task.then(|| format!("{job}.{step}"))
}

#[test]
fn only_the_launcher_that_started_a_rank_names_its_job() {
    use ripplecast_trace::{Nanos, RankId};
    let step = "SLURM_JOB_ID=7 SLURM_STEP_ID=3 SLURM_PROCID=1 SLURM_STEP_NUM_TASKS=2";
    for (mpi, proxy, more, expected) in [
        ("MPICH", None, "PMIX_NAMESPACE=n", Some("7.3")),
        ("Open MPI", None, "PMIX_NAMESPACE=n", Some("n")),
        ("MPICH", Some("--control-port host:9 --pgid 0"), "", Some("host:9")),
        ("Intel", Some("--upstream-port 9"), "", None),
        ("MPICH", None, "MPI_LOCALNRANKS=1", None),
        ("MPICH", None, "SLURM_HET_SIZE=2", None),
        ("MPICH", None, "SLURM_PROCID=0", None),
        ("MPICH", None, "SLURM_STEP_NUM_TASKS=3", None),
    ] {
        let (rank, start, mpi) = (RankId(1), Nanos(0), mpi.into());
        let hello =
            Hello { rank, ranks: 2, start, world: 0, own: 1, process: 0, main_thread: 0, mpi };
        let proxy = proxy.map(|line| Vec::from_iter(line.split(' ').map(str::to_owned)));
        let variable = |name: &str| {
            let mut settings = more.split(' ').chain(step.split(' '));
            settings.find_map(|it| Some(it.strip_prefix(name)?.strip_prefix('=')?.to_owned()))
        };
        assert_eq!(name(&hello, proxy.as_deref(), variable).as_deref(), expected, "{more}");
    }
}

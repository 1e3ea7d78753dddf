//! The names that launchers have for a job, which are the same for all of its ranks on all hosts.
//!
//! A rank can inherit the name of something else that its launcher runs in, such as a batch job's
//! step. So a name counts only if its launcher has the rank's number right. That can happen by
//! chance, so a name that one rank has and another lacks does not part them.

use std::collections::BTreeMap;
use std::fs;

use crate::cores::parent_of;
use crate::rank::Hello;

/// The variables for a job's name and for a rank's number.
const LAUNCHERS: [(&str, &str); 6] = [
    ("PMIX_NAMESPACE", "PMIX_RANK"),
    // Intel's `mpiexec`.
    ("I_MPI_HYDRA_UUID", "PMI_RANK"),
    // Cray's `mpiexec`, and its older `aprun`.
    ("PALS_APID", "PALS_RANKID"),
    ("ALPS_APP_ID", "ALPS_APP_PE"),
    ("FLUX_JOB_ID", "FLUX_TASK_RANK"),
    // MVAPICH's `mpirun_rsh`.
    ("MPIRUN_ID", "MPIRUN_RANK"),
];

/// The arguments of the proxy of MPICH's launcher that started `rank`, if one did.
pub fn hydra_proxy(rank: u32) -> Option<Vec<String>> {
    std::iter::successors(parent_of(rank), |&process| parent_of(process)).find_map(|process| {
        let line = fs::read(format!("/proc/{process}/cmdline")).ok()?;
        let words = Vec::from_iter(String::from_utf8_lossy(&line).split('\0').map(str::to_owned));
        words[0].ends_with("hydra_pmi_proxy").then_some(words)
    })
}

/// A variable of the task that Slurm started on this host, if that is `rank` or one of its ancestors.
///
/// A launcher may give all ranks the first host's variables in place of those.
pub fn of_slurm_task(rank: u32, name: &str) -> Option<String> {
    let is_task = |&process: &u32| {
        let name = parent_of(process).map(|parent| fs::read(format!("/proc/{parent}/comm")));
        name.is_some_and(|name| name.is_ok_and(|name| name.starts_with(b"slurmstepd")))
    };
    let task = std::iter::successors(Some(rank), |&process| parent_of(process)).find(is_task)?;
    let variables = fs::read(format!("/proc/{task}/environ")).ok()?;
    let mut variables = variables.split(|&byte| byte == 0);
    let value = variables.find_map(|it| it.strip_prefix(name.as_bytes())?.strip_prefix(b"="))?;
    String::from_utf8(value.to_vec()).ok().filter(|value| !value.is_empty())
}

/// Where the job's `mpiexec` listens, if that is its launcher. Empty if the rank cannot see that.
fn hydra_address(
    proxy: Option<&[String]>,
    variable: &impl Fn(&str) -> Option<String>,
) -> Option<String> {
    let address = || proxy?.iter().skip_while(|&word| word != "--control-port").nth(1).cloned();
    address().or_else(|| variable("MPI_LOCALNRANKS").map(|_| String::new()))
}

/// A name for the job by its launcher, unless that is `srun`. It needs no rank's number.
pub fn other_than_srun(
    proxy: Option<&[String]>,
    variable: &impl Fn(&str) -> Option<String>,
) -> Option<String> {
    let named = || {
        LAUNCHERS
            .into_iter()
            .filter_map(|(name, _)| variable(name))
            .find(|it| !it.starts_with("slurm."))
    };
    hydra_address(proxy, variable).or_else(named)
}

/// One word `LAUNCHER=NAME` for each launcher that may have started the rank. The name is empty if
/// the rank cannot see it.
pub fn names(
    hello: &Hello,
    proxy: Option<&[String]>,
    variable: impl Fn(&str) -> Option<String>,
) -> String {
    let number = |name| variable(name)?.parse::<u32>().ok();
    let is_rank = |name| number(name) == Some(hello.rank.0);
    let step = || {
        // Otherwise a proxy is out of sight, or parts of one job have steps of their own.
        let is_task =
            ["MPI_LOCALNRANKS", "SLURM_HET_SIZE"].into_iter().all(|it| variable(it).is_none())
                && is_rank("SLURM_PROCID")
                && number("SLURM_STEP_NUM_TASKS") == Some(hello.ranks);
        let (job, step) = (number("SLURM_JOB_ID")?, number("SLURM_STEP_ID")?);
        is_task.then(|| format!("{job}.{step}"))
    };
    let address = hydra_address(proxy, &variable);
    let own = LAUNCHERS.into_iter().filter(|&(_, rank)| is_rank(rank));
    let all = own.map(|(name, _)| (name, variable(name)));
    let all = all.chain([("hydra", address), ("srun", step())]);
    Vec::from_iter(all.filter_map(|(launcher, name)| Some(format!("{launcher}={}", name?))))
        .join(" ")
}

/// Whether ranks with these [`names`] are of different jobs for sure.
pub fn differ(one: &str, other: &str) -> bool {
    let [one, other] = [one, other]
        .map(|names| BTreeMap::from_iter(names.split(' ').filter_map(|it| it.split_once('='))));
    let both = one.iter().filter_map(|(key, name)| Some([*name, *other.get(key)?]));
    let agree = Vec::from_iter(both.map(|names| names[0] == names[1] || names.contains(&"")));
    !one.is_empty() && !other.is_empty() && (agree.is_empty() || agree.contains(&false))
}

#[test]
fn only_a_launcher_that_has_a_ranks_number_names_its_job() {
    use ripplecast_trace::{Nanos, RankId};
    let step = "SLURM_JOB_ID=7 SLURM_STEP_ID=3 SLURM_PROCID=1 SLURM_STEP_NUM_TASKS=2";
    for (proxy, more, expected) in [
        (None, "PMIX_NAMESPACE=n PMIX_RANK=0", "srun=7.3"),
        (None, "PMIX_NAMESPACE=n PMIX_RANK=1", "PMIX_NAMESPACE=n srun=7.3"),
        (Some("--control-port host:9 --pgid 0"), "MPI_LOCALNRANKS=1", "hydra=host:9"),
        (
            Some("--usize -1"),
            "MPI_LOCALNRANKS=1 I_MPI_HYDRA_UUID=u PMI_RANK=1",
            "I_MPI_HYDRA_UUID=u hydra=",
        ),
        (None, "MPI_LOCALNRANKS=1", "hydra="),
        (None, "SLURM_HET_SIZE=2", ""),
        (None, "SLURM_PROCID=0", ""),
        (None, "SLURM_STEP_NUM_TASKS=3", ""),
    ] {
        let (rank, start, mpi) = (RankId(1), Nanos(0), String::new());
        let hello =
            Hello { rank, ranks: 2, start, world: 0, own: 1, process: 0, main_thread: 0, mpi };
        let proxy = proxy.map(|line| Vec::from_iter(line.split(' ').map(str::to_owned)));
        let variable = |name: &str| {
            let mut settings = more.split(' ').chain(step.split(' '));
            settings.find_map(|it| Some(it.strip_prefix(name)?.strip_prefix('=')?.to_owned()))
        };
        assert_eq!(names(&hello, proxy.as_deref(), variable), expected, "{more}");
    }
}

#[test]
fn an_inherited_name_neither_parts_a_job_nor_joins_two() {
    assert!(!differ("inner=1 outer=1", "inner=1"));
    assert!(!differ("inner=1 outer=1", "inner=1 other=1"));
    assert!(differ("inner=1 outer=1", "inner=2 outer=1"));
    assert!(differ("inner=1", "other=1"));
    assert!(!differ("inner= outer=1", "inner=1"));
    assert!(differ("inner= outer=1", "inner= outer=2"));
}

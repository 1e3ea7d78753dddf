//! Reads the settings that change what MPI's calls wait for from the rank's environment.

use ripplecast_trace::setup::{NO_SHARED_MEMORY, PROGRESS_THREAD};

/// The counter that applies, if any. Open MPI's launcher passes its `--mca` options on as variables.
pub fn counter(mpi: &str, variable: impl Fn(&str) -> Option<String>) -> Option<&'static str> {
    if mpi.starts_with("Open MPI") {
        let list = variable("OMPI_MCA_btl").filter(|list| !list.is_empty())?;
        let mut names = list.trim_start_matches('^').split(',');
        let is_named = names.any(|name| matches!(name.trim(), "vader" | "sm" | "smcuda"));
        return (is_named == list.starts_with('^')).then_some(NO_SHARED_MEMORY);
    }
    let names = ["MPIR_CVAR_ASYNC_PROGRESS", "MPIR_PARAM_ASYNC_PROGRESS", "MPICH_ASYNC_PROGRESS"];
    let value = names.into_iter().find_map(variable)?.to_lowercase();
    matches!(value.as_str(), "1" | "yes" | "true" | "on").then_some(PROGRESS_THREAD)
}

#[test]
fn a_setting_counts_for_its_own_library_and_only_if_it_is_not_the_default() {
    for (mpi, name, value, expected) in [
        ("Open MPI v4", "OMPI_MCA_btl", "self,tcp", Some(NO_SHARED_MEMORY)),
        ("Open MPI v4", "OMPI_MCA_btl", "^vader", Some(NO_SHARED_MEMORY)),
        ("Open MPI v4", "OMPI_MCA_btl", "self,vader", None),
        ("Open MPI v4", "OMPI_MCA_btl", "^openib", None),
        ("Open MPI v4", "MPICH_ASYNC_PROGRESS", "1", None),
        ("MPICH", "MPICH_ASYNC_PROGRESS", "1", Some(PROGRESS_THREAD)),
        ("MPICH", "MPIR_CVAR_ASYNC_PROGRESS", "0", None),
    ] {
        assert_eq!(counter(mpi, |it| (it == name).then(|| value.into())), expected, "{value}");
    }
}

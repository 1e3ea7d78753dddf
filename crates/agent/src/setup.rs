//! Reads the settings that change what MPI's calls wait for, from the rank's environment and its library's files.

use std::path::{Path, PathBuf};

use ripplecast_trace::setup::{NO_SHARED_MEMORY, PROGRESS_THREAD};

/// Where the Open MPI that a process has loaded keeps its settings.
fn open_mpi_folder(process: u32, variable: impl Fn(&str) -> Option<String>) -> PathBuf {
    let maps = std::fs::read_to_string(format!("/proc/{process}/maps")).unwrap_or_default();
    let library = maps.lines().find(|line| line.contains("/libopen-pal"));
    let library = library.and_then(|line| Some(Path::new(&line[line.find('/')?..])));
    let prefix = variable("OPAL_PREFIX").map(PathBuf::from);
    let prefixes =
        prefix.as_deref().into_iter().chain(library.into_iter().flat_map(Path::ancestors));
    let distributed =
        ["/etc/openmpi".into(), format!("/etc/openmpi-{}", std::env::consts::ARCH).into()];
    let mut folders = prefixes.map(|prefix| prefix.join("etc")).chain(distributed);
    (variable("OPAL_SYSCONFDIR").map(PathBuf::from))
        .or_else(|| folders.find(|folder| folder.join("openmpi-mca-params.conf").exists()))
        .unwrap_or_else(|| "/etc".into())
}

/// The last list of transports in a file, as `btl = self,tcp` or `--mca btl self,tcp`.
fn transports_in(file: impl AsRef<Path>) -> Option<String> {
    let of_line = |line: &str| {
        let line = line.split('#').next()?;
        let words = Vec::from_iter(line.split_whitespace());
        let option = words.windows(3).rfind(|it| matches!(it, ["-mca" | "--mca", "btl", _]));
        let setting = line.split_once('=').filter(|(name, _)| name.trim() == "btl");
        let list = setting.map(|it| it.1).or(option.map(|it| it[2]))?;
        Some(list.trim().trim_matches(['"', '\'']).to_owned())
    };
    std::fs::read_to_string(file).ok()?.lines().rev().find_map(of_line)
}

/// Open MPI's `btl`. Its launcher passes its `--mca`, `--tune` and `--am` options on as variables.
fn transports(process: u32, variable: impl Fn(&str) -> Option<String>) -> Option<String> {
    let folder = open_mpi_folder(process, &variable);
    let files = |name: &str| {
        let list = variable(&format!("OMPI_MCA_mca_{name}"))?;
        Some(Vec::from_iter(list.split([',', ':']).map(PathBuf::from)))
    };
    let usual = files("base_param_files").or_else(|| files("param_files")).unwrap_or_else(|| {
        let own = variable("HOME").map(|home| Path::new(&home).join(".openmpi/mca-params.conf"));
        own.into_iter().chain([folder.join("openmpi-mca-params.conf")]).collect()
    });
    let named = ["base_envar_file_prefix", "base_param_file_prefix"].into_iter().filter_map(files);
    transports_in(folder.join("openmpi-mca-params-override.conf"))
        .or_else(|| variable("OMPI_MCA_btl"))
        .or_else(|| named.flatten().chain(usual).find_map(transports_in))
}

/// The counter that applies to the rank in a process, if any.
pub fn counter(
    mpi: &str,
    process: u32,
    variable: impl Fn(&str) -> Option<String>,
) -> Option<&'static str> {
    if mpi.starts_with("Open MPI") {
        let list = transports(process, variable).filter(|list| !list.is_empty())?;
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
        assert_eq!(counter(mpi, 0, |it| (it == name).then(|| value.into())), expected, "{value}");
    }
}

#[test]
fn open_mpis_files_count_in_its_own_order() {
    let folder = tempfile::tempdir().unwrap();
    let path = |name: &str| Some(folder.path().join(name).to_str()?.to_owned());
    std::fs::create_dir(folder.path().join(".openmpi")).unwrap();
    let variable = |name: &str| match name {
        "HOME" | "OPAL_SYSCONFDIR" => path(""),
        "OMPI_MCA_mca_base_envar_file_prefix" => path("tune"),
        _ => None,
    };
    for (file, text, lacks_shared_memory) in [
        ("openmpi-mca-params.conf", "btl = vader\nbtl = self,tcp\n# btl = vader\nbtl_x = sm", true),
        (".openmpi/mca-params.conf", "btl=^openib", false),
        ("tune", "-x A=1 --mca btl ^vader", true),
        ("openmpi-mca-params-override.conf", "btl = self,sm", false),
    ] {
        std::fs::write(folder.path().join(file), text).unwrap();
        assert_eq!(counter("Open MPI v4", 0, variable).is_some(), lacks_shared_memory, "{file}");
    }
}

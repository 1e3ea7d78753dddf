//! Makes a launcher pass the recorder's variables on to every rank, whatever else it leaves out.
//!
//! Only names are added, so no token shows in a command line. The program's own arguments stay.

use std::ffi::{OsStr, OsString};
use std::path::{Path, PathBuf};

/// Open MPI's list of variables to pass on. It refuses `-x` beside it.
const OPEN_MPI_LIST: &str = "OMPI_MCA_mca_base_env_list";
/// Defaults for `srun --export`. `sbatch --export` sets the first.
const SLURM_LISTS: [&str; 2] = ["SLURM_EXPORT_ENV", "SRUN_EXPORT_ENV"];
/// Commands that run the rest of their line.
const PREFIXES: [&str; 9] =
    ["env", "nice", "nohup", "numactl", "salloc", "stdbuf", "taskset", "time", "timeout"];

/// The file that `word` would run as a command.
pub fn program(word: &OsStr) -> Option<PathBuf> {
    use std::os::unix::fs::PermissionsExt;
    let search = std::env::var_os("PATH").unwrap_or_default();
    // Launchers look in the working folder too.
    let folders = std::env::split_paths(&search).chain([PathBuf::from(".")]);
    let in_path = folders.filter(|_| !word.as_encoded_bytes().contains(&b'/'));
    let runs = |path: &PathBuf| {
        path.metadata().is_ok_and(|file| file.is_file() && file.permissions().mode() & 0o111 != 0)
    };
    in_path.map(|folder| folder.join(word)).chain([word.into()]).find(runs)?.canonicalize().ok()
}

fn is_open_mpi(launcher: &Path) -> bool {
    // From version 5 it is a program of its own, installed beside ompi_info.
    launcher.ends_with("orterun")
        || launcher.ends_with("mpirun") && launcher.with_file_name("ompi_info").exists()
}

/// The variables that list what launchers pass on, as far as they are set, with `names` added.
pub fn lists(names: &[&str]) -> Vec<(&'static str, OsString)> {
    let slurm = |name| Some((name, slurm_list(&std::env::var(name).ok()?, names).into()));
    let open_mpi = std::env::var(OPEN_MPI_LIST).ok();
    let open_mpi =
        open_mpi.map(|list| (OPEN_MPI_LIST, format!("{list};{}", names.join(";")).into()));
    SLURM_LISTS.into_iter().filter_map(slurm).chain(open_mpi).collect()
}

fn slurm_list(list: &str, names: &[&str]) -> String {
    match list.to_ascii_uppercase().as_str() {
        "NONE" | "NIL" | "" => names.join(","),
        upper if upper.split(',').any(|item| item == "ALL") => list.to_owned(),
        _ => format!("{list},{}", names.join(",")),
    }
}

/// The command, with `names` passed on by its launcher. Unless that is the first word or follows
/// one of [`PREFIXES`], the name of a launcher may be any program's argument, and is left alone.
pub fn command(words: &[OsString], names: &[&str]) -> Vec<OsString> {
    let is_prefix = |word: &OsStr| PREFIXES.iter().any(|prefix| Path::new(word).ends_with(prefix));
    for (at, word) in words.iter().enumerate() {
        let (name, arguments) = (Path::new(word).file_name().unwrap_or_default(), &words[at + 1..]);
        let name = name.to_string_lossy();
        let arguments = if program(word).is_some_and(|path| is_open_mpi(&path)) {
            let listed = arguments.iter().any(|word| word == "mca_base_env_list");
            match listed || std::env::var_os(OPEN_MPI_LIST).is_some() {
                true => arguments.to_vec(),
                false => with_exports(arguments, names),
            }
        } else if ["srun", "mpirun", "mpiexec"].iter().any(|known| name.starts_with(known)) {
            with_wider_lists(arguments, names, |word| program(word).is_some())
        } else if program(word).is_some() && !is_prefix(word) {
            break;
        } else {
            continue;
        };
        return [&words[..=at], &arguments].concat();
    }
    words.to_vec()
}

/// Open MPI has to be asked, for each of the programs between colons.
fn with_exports(arguments: &[OsString], names: &[&str]) -> Vec<OsString> {
    let exports = || names.iter().flat_map(|&name| ["-x".into(), name.into()]);
    let mut all: Vec<OsString> = exports().collect();
    for argument in arguments {
        all.push(argument.clone());
        all.extend(exports().filter(|_| argument == ":"));
    }
    all
}

/// Slurm and MPICH pass everything on, unless an option before the program says otherwise.
fn with_wider_lists(
    arguments: &[OsString],
    names: &[&str],
    is_program: impl Fn(&OsStr) -> bool,
) -> Vec<OsString> {
    let (mut all, mut in_options) = (Vec::<OsString>::new(), true);
    for argument in arguments {
        let previous = all.last().and_then(|word| word.to_str()).unwrap_or_default().to_owned();
        let word = argument.to_str().filter(|_| in_options).unwrap_or_default();
        match (&*previous, word) {
            _ if word.is_empty() => all.push(argument.clone()),
            ("--export", list) => all.push(slurm_list(list, names).into()),
            ("-genvlist" | "-envlist", list) => {
                all.push(format!("{list},{}", names.join(",")).into())
            }
            (_, "-genvnone" | "-envnone") => {
                all.extend([word.replace("none", "list").into(), names.join(",").into()]);
            }
            _ => all.push(match word.strip_prefix("--export=") {
                Some(list) => format!("--export={}", slurm_list(list, names)).into(),
                None => argument.clone(),
            }),
        }
        // A job may well be named after its program.
        let names_job = matches!(&*previous, "-J" | "--job-name");
        in_options = argument == ":" || in_options && (names_job || !is_program(argument));
    }
    all
}

#[cfg(test)]
mod tests {
    use super::*;

    fn words(line: &str) -> Vec<OsString> {
        line.split(' ').map(OsString::from).collect()
    }

    #[test]
    fn every_program_of_an_open_mpi_job_gets_the_variables() {
        let exported = with_exports(&words("-n 2 ocean : -n 1 ice"), &["A"]);
        assert_eq!(exported, words("-x A -n 2 ocean : -x A -n 1 ice"));
    }

    #[test]
    fn a_launcher_counts_after_a_prefix_but_not_as_a_programs_argument() {
        let widened = |line| command(&words(line), &["A"]);
        assert_eq!(widened("env X=1 srun --export=NONE"), words("env X=1 srun --export=A"));
        assert_eq!(widened("env sh srun --export=NONE"), words("env sh srun --export=NONE"));
    }

    #[test]
    fn a_launchers_list_grows_and_the_programs_arguments_stay() {
        for (given, expected) in [
            ("--export=NONE ocean --export=csv", "--export=A,B ocean --export=csv"),
            ("-J ocean --export X=1,Y ocean", "-J ocean --export X=1,Y,A,B ocean"),
            ("--export=ALL,X=1 ocean", "--export=ALL,X=1 ocean"),
            ("-genvnone ocean : -envlist X ocean", "-genvlist A,B ocean : -envlist X,A,B ocean"),
        ] {
            let widened = with_wider_lists(&words(given), &["A", "B"], |word| word == "ocean");
            assert_eq!(widened, words(expected));
        }
    }
}

//! Makes a launcher pass the recorder's variables on to every rank, whatever else it leaves out.
//!
//! Only names are added, so no token shows in a command line. The program's own arguments stay.

use std::ffi::{OsStr, OsString};
use std::path::{Path, PathBuf};

use super::open_mpi;
use super::options::Syntax;

/// Defaults for `srun --export`. `sbatch --export` sets the first.
const SLURM_LISTS: [&str; 2] = ["SLURM_EXPORT_ENV", "SRUN_EXPORT_ENV"];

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

/// The variables that list what launchers pass on, as far as they are set, with `names` added.
pub fn lists(names: &[&str]) -> Vec<(&'static str, OsString)> {
    let slurm = |name| Some((name, slurm_list(&std::env::var(name).ok()?, names).into()));
    SLURM_LISTS.into_iter().filter_map(slurm).chain(open_mpi::variable(names)).collect()
}

fn slurm_list(list: &str, names: &[&str]) -> String {
    match list.to_ascii_uppercase().as_str() {
        "NONE" | "NIL" | "" => names.join(","),
        upper if upper.split(',').any(|item| item == "ALL") => list.to_owned(),
        _ => [list].into_iter().chain(unset(names, list, ",")).collect::<Vec<_>>().join(","),
    }
}

/// The `names` to which `list` gives no value. A bare name after a setting would undo that.
pub fn unset<'a>(names: &[&'a str], list: &str, delimiter: &str) -> Vec<&'a str> {
    let set =
        Vec::from_iter(list.split(delimiter).filter_map(|item| Some(item.split_once('=')?.0)));
    names.iter().copied().filter(|name| !set.contains(name)).collect()
}

/// The command, with `names` passed on by its launcher. Unless that is the first word, or is run by
/// a command such as `time`, the name of a launcher may be any program's argument, and is left alone.
pub fn command(words: &[OsString], names: &[&str]) -> Vec<OsString> {
    let mut at = 0;
    while let Some(word) = words.get(at) {
        let (name, arguments) = (Path::new(word).file_name().unwrap_or_default(), &words[at + 1..]);
        let (name, file) = (name.to_string_lossy(), program(word));
        let arguments = if let Some(file) = file.as_deref().filter(|it| open_mpi::is_launcher(it)) {
            open_mpi::arguments(file, &words[..at], arguments, names)
        } else if let Some(syntax) = Syntax::of_launcher(&name) {
            with_wider_lists(arguments, names, syntax)
        } else if let Some(syntax) = Syntax::of_prefix(&name) {
            at += 1 + syntax.options(arguments).map(<[_]>::len).sum::<usize>();
            continue;
        } else if file.is_none() {
            // An operand of the command before, such as a time limit or `NAME=value`.
            at += 1;
            continue;
        } else {
            break;
        };
        return [&words[..=at], &arguments].concat();
    }
    words.to_vec()
}

/// Slurm and MPICH pass everything on, unless an option before the program says otherwise.
fn with_wider_lists(arguments: &[OsString], names: &[&str], syntax: Syntax) -> Vec<OsString> {
    let is_export = Syntax::is_export;
    let widen = |option: &[OsString]| -> Option<Vec<String>> {
        let words: Vec<_> = option.iter().map(|word| word.to_str()).collect::<Option<_>>()?;
        Some(match words[..] {
            [name, list] if is_export(name) => vec![name.into(), slurm_list(list, names)],
            [name, list] if matches!(name.trim_start_matches('-'), "genvlist" | "envlist") => {
                vec![name.into(), format!("{list},{}", names.join(","))]
            }
            [name] if matches!(name.trim_start_matches('-'), "genvnone" | "envnone") => {
                vec![name.replace("none", "list"), names.join(",")]
            }
            [word] => {
                let (name, list) = word.split_once('=').filter(|(name, _)| is_export(name))?;
                vec![format!("{name}={}", slurm_list(list, names))]
            }
            _ => return None,
        })
    };
    let mut all = Vec::new();
    for one_program in arguments.split_inclusive(|word| word == ":") {
        let mut used = 0;
        for option in syntax.options(one_program) {
            used += option.len();
            match widen(option) {
                Some(words) => all.extend(words.into_iter().map(OsString::from)),
                None => all.extend_from_slice(option),
            }
        }
        all.extend_from_slice(&one_program[used..]);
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
    fn a_launcher_counts_after_a_prefix_but_not_as_a_programs_argument() {
        let widened = |line| command(&words(line), &["A"]);
        assert_eq!(widened("env X=1 srun --export=NONE"), words("env X=1 srun --export=A"));
        assert_eq!(widened("env sh srun --export=NONE"), words("env sh srun --export=NONE"));
    }

    #[test]
    fn a_launchers_list_grows_and_the_programs_arguments_stay() {
        for (given, expected) in [
            ("srun --export=NONE ocean --export=csv", "srun --export=A,B ocean --export=csv"),
            ("srun -J ocean --export X=1,Y ocean", "srun -J ocean --export X=1,Y,A,B ocean"),
            ("srun --export=ALL,X=1 ocean", "srun --export=ALL,X=1 ocean"),
            (
                "mpiexec.hydra -genvnone ocean : -envlist X ocean",
                "mpiexec.hydra -genvlist A,B ocean : -envlist X,A,B ocean",
            ),
        ] {
            assert_eq!(command(&words(given), &["A", "B"]), words(expected));
        }
    }

    #[test]
    fn an_options_value_is_never_the_program_and_the_word_after_a_flag_is() {
        // `test` is a program on every system, and `absent` on none.
        for start in [
            "srun -p test",
            "srun -ptest -lA test --qos test --part test",
            "srun --exclusive -K -u --comment --export=NONE --flag-of-a-later-release",
            "srun -n 1 test : -p test",
            "salloc -p test --no-shell srun",
            "time -o test env -u test X=1 timeout -s INT 5 srun",
        ] {
            let line = |list| words(&format!("{start} --exp={list} -l absent --export=NONE"));
            assert_eq!(command(&line("NONE"), &["A"]), line("A"));
        }
        let line = |last| words(&format!("mpiexec.hydra -genv X test -wdir test {last} absent"));
        assert_eq!(command(&line("-genvnone"), &["A"]), line("-genvlist A"));
    }
}

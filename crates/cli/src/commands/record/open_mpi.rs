//! Makes Open MPI's launcher pass variables on to other hosts.
//!
//! It takes them either from `-x` flags or from a list, and refuses a job that has both. The list
//! may be set on its command line, in the environment or in a file of parameters.

use std::ffi::OsString;
use std::path::Path;
use std::process::Command;

const LIST: &str = "mca_base_env_list";
const DELIMITER: &str = "mca_base_env_list_delimiter";
const LIST_VARIABLE: &str = "OMPI_MCA_mca_base_env_list";

pub fn is_launcher(program: &Path) -> bool {
    // From version 5 it is a program of its own, installed beside ompi_info.
    program.ends_with("orterun")
        || program.ends_with("mpirun") && program.with_file_name("ompi_info").exists()
}

fn widened(list: &str, delimiter: Option<&str>, names: &[&str]) -> OsString {
    let delimiter = delimiter.unwrap_or(";");
    let items = [list].into_iter().filter(|list| !list.is_empty());
    Vec::from_iter(items.chain(super::exports::unset(names, list, delimiter)))
        .join(delimiter)
        .into()
}

/// The list in the environment, if there is one, with `names` added.
pub fn variable(names: &[&str]) -> Option<(&'static str, OsString)> {
    let delimiter = std::env::var(format!("OMPI_MCA_{DELIMITER}")).ok();
    Some((LIST_VARIABLE, widened(&std::env::var(LIST_VARIABLE).ok()?, delimiter.as_deref(), names)))
}

/// The launcher's `arguments`, with `names` passed on. The words `before` it may set variables.
pub fn arguments(
    launcher: &Path,
    before: &[OsString],
    arguments: &[OsString],
    names: &[&str],
) -> Vec<OsString> {
    let report = parameters(launcher, before, arguments);
    let value = |name| {
        let start = format!("mca:mca:base:param:{name}:value:");
        let value = report.lines().find_map(|line| line.strip_prefix(&start))?;
        // It quotes a value that has a colon.
        let unquoted = value.strip_prefix('"').and_then(|rest| rest.strip_suffix('"'));
        Some(unquoted.filter(|it| it.contains(':')).unwrap_or(value)).filter(|it| !it.is_empty())
    };
    let (mut all, own) = (arguments.to_vec(), std::env::var(LIST_VARIABLE).ok());
    if let Some(at) = arguments.windows(3).position(|words| is_mca(&words[0]) && words[1] == LIST) {
        all[at + 2] = widened(&arguments[at + 2].to_string_lossy(), value(DELIMITER), names);
    } else if let Some(list) = value(LIST).filter(|&list| Some(list) != own.as_deref()) {
        all.splice(..0, ["--mca".into(), LIST.into(), widened(list, value(DELIMITER), names)]);
    } else if own.is_none() {
        return with_exports(arguments, names);
    }
    all
}

fn is_mca(word: &OsString) -> bool {
    ["-mca", "--mca", "-gmca", "--gmca"].iter().any(|flag| word == flag)
}

/// What `ompi_info` makes of the files and settings that the launcher will have.
fn parameters(launcher: &Path, before: &[OsString], arguments: &[OsString]) -> String {
    let mut info = Command::new(launcher.with_file_name("ompi_info"));
    info.args(["--param", "mca", "base", "--level", "9", "--parsable"]);
    info.envs(before.iter().filter_map(|word| word.to_str()?.split_once('=')));
    for (at, flag) in arguments.iter().enumerate() {
        let (name, value) = match (flag.to_str(), &arguments[at + 1..]) {
            (Some("-tune" | "--tune"), [file, ..]) => ("mca_base_envar_file_prefix", file),
            (Some("-am" | "--am"), [file, ..]) => ("mca_base_param_file_prefix", file),
            (_, [name, value, ..]) if is_mca(flag) => (name.to_str().unwrap_or_default(), value),
            _ => continue,
        };
        if name.starts_with("mca_base_") {
            info.env(format!("OMPI_MCA_{name}"), value);
        }
    }
    info.output().map(|info| String::from_utf8_lossy(&info.stdout).into_owned()).unwrap_or_default()
}

/// It has to be asked for each of the programs between colons.
fn with_exports(arguments: &[OsString], names: &[&str]) -> Vec<OsString> {
    let exports = || names.iter().flat_map(|&name| ["-x".into(), name.into()]);
    let mut all: Vec<OsString> = exports().collect();
    for argument in arguments {
        all.push(argument.clone());
        all.extend(exports().filter(|_| argument == ":"));
    }
    all
}

#[test]
fn every_program_of_an_open_mpi_job_gets_the_variables() {
    let words = |line: &str| Vec::from_iter(line.split(' ').map(OsString::from));
    let exported = with_exports(&words("-n 2 ocean : -n 1 ice"), &["A"]);
    assert_eq!(exported, words("-x A -n 2 ocean : -x A -n 1 ice"));
}

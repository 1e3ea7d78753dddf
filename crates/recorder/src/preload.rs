//! Keeps the user's own `LD_PRELOAD` beside the recorder, where it is given to a launcher.
//!
//! A launcher would put it in place of ours, or under Slurm drop it for ours. It may be started by
//! any script, where `record` cannot see it, but this library is loaded into it too. So before its
//! `main`, the library adds itself to each such setting. Other programs are left alone.

use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use super::options::Syntax;

pub const LIBRARY_FILE: &str = "libripplecast_recorder.so";
const SETTING: &str = "LD_PRELOAD=";
const OPEN_MPI_LIST: &str = "mca_base_env_list";
const SLURM_LISTS: [&str; 2] = ["SLURM_EXPORT_ENV=", "SRUN_EXPORT_ENV="];

/// Its syntax, and where its arguments start. A script comes second, after its interpreter.
pub fn launcher(words: &[OsString]) -> Option<(Syntax, usize)> {
    let name = |at: usize| Path::new(words.get(at)?).file_name()?.to_str();
    let of = |name| match Syntax::of_launcher(name) {
        Some(Syntax::Slurm) => Some(Syntax::Slurm),
        Some(_) => Some(Syntax::AnyMpirun),
        None => ["orterun", "prterun"].contains(&name).then_some(Syntax::AnyMpirun),
    };
    let is_interpreter = |name: &str| {
        name.ends_with("sh") || ["python", "perl"].iter().any(|it| name.starts_with(it))
    };
    match name(0)? {
        "env" => Some((Syntax::of_prefix("env")?, 1)),
        first if is_interpreter(first) => Some((of(name(1)?)?, 2)),
        first => Some((of(first)?, 1)),
    }
}

/// Adds this library to the settings among a launcher's `arguments`, and in its `variables`.
/// `answers` says whether a shared copy of it can be read.
pub fn keep_both(
    syntax: Syntax,
    arguments: &mut [OsString],
    variables: &mut [OsString],
    answers: impl FnOnce(&str) -> bool,
) -> Option<()> {
    let own = variables.iter().position(|it| it.as_bytes().starts_with(SETTING.as_bytes()))?;
    if let Some(setting) = setting_for_other_hosts(syntax, arguments, (variables, own), answers) {
        variables[own] = setting.into();
    }
    let inherited = variables[own].to_str()?[SETTING.len()..].to_owned();
    let library = &*copies_in(&inherited)?;
    let mut listed = None;
    let mut widen = |word: &mut OsString| {
        let Some((wider, value)) = word.to_str().and_then(|list| widened(list, library)) else {
            return;
        };
        (*word, listed) = (wider.into(), Some(value));
    };
    if let Syntax::Plain(..) = syntax {
        let options = syntax.options(arguments).map(<[_]>::len).sum();
        let settings =
            arguments[options..].iter_mut().take_while(|it| it.as_bytes().contains(&b'='));
        // An empty one is meant to leave everything out.
        let is_own = |it: &&mut OsString| {
            it.len() > SETTING.len() && it.as_bytes().starts_with(SETTING.as_bytes())
        };
        settings.filter(is_own).for_each(widen);
        return None;
    }
    let lists = [&format!("OMPI_MCA_{OPEN_MPI_LIST}="), SLURM_LISTS[0], SLURM_LISTS[1]];
    let is_list =
        |it: &&mut OsString| lists.iter().any(|name| it.as_bytes().starts_with(name.as_bytes()));
    variables.iter_mut().filter(is_list).for_each(&mut widen);
    for mut rest in arguments.split_mut(|word| word == ":") {
        for length in Vec::from_iter(syntax.options(rest).map(<[_]>::len)) {
            let option = rest.split_off_mut(..length)?;
            let name = option[0].to_string_lossy().into_owned();
            match (name.trim_start_matches('-'), option) {
                ("genv" | "env", [_, name, value]) if name == "LD_PRELOAD" => {
                    *value = value.to_str().map_or(value.clone(), |own| both(library, own).into());
                }
                ("x" | "genv" | "env", [_, setting]) => widen(setting),
                (_, [_, name, list]) if name == OPEN_MPI_LIST => widen(list),
                (_, [.., list]) if Syntax::is_export(name.split('=').next()?) => widen(list),
                _ => {}
            }
        }
    }
    // With ALL, srun prefers its own environment's value, and without the recorder it would have none.
    if let (Syntax::Slurm, Some(value), true) = (syntax, listed, inherited == library) {
        variables[own] = format!("{SETTING}{value}").into();
    }
    None
}

/// `record`'s copy of the library is only on its own host, and the prolog's on those where Slurm has started a task.
/// A launcher that may go to others gets the shared one in its variable `own`, or none if that would hang its ranks.
fn setting_for_other_hosts(
    syntax: Syntax,
    arguments: &[OsString],
    (variables, own): (&[OsString], usize),
    answers: impl FnOnce(&str) -> bool,
) -> Option<String> {
    let settings = || variables.iter().filter_map(|it| it.to_str());
    let shared = settings().find_map(|it| it.strip_prefix("RIPPLECAST_SHARED_LIBRARY="))?;
    let options = syntax.options(arguments).flatten().filter_map(|it| it.to_str());
    let mut choices =
        settings().filter(|it| it.contains("HYDRA_") || it.contains("_MCA_plm=")).chain(options);
    let by_ssh = choices.any(|it| matches!(it.rsplit('=').next(), Some("ssh" | "rsh" | "pdsh")));
    let setting = variables[own].to_str()?;
    let copies = copies_in(&setting[SETTING.len()..])?;
    let is_of_record = settings().any(|it| it.starts_with("RIPPLECAST_SPOOL="));
    let goes_beyond = match syntax {
        Syntax::AnyMpirun => is_of_record || by_ssh,
        Syntax::Slurm => is_of_record,
        Syntax::Hydra | Syntax::Plain(..) => false,
    };
    (goes_beyond && copies != shared && !shared.contains([':', ' '])).then(|| {
        match answers(shared) {
            true => setting.replace(&copies, shared),
            false => format!("{SETTING}{}", without_copies(&setting[SETTING.len()..])),
        }
    })
}

/// The user's own part of a value of `LD_PRELOAD`.
pub fn without_copies(value: &str) -> String {
    let others = value.split([':', ' ']).filter(|it| !it.is_empty() && !it.ends_with(LIBRARY_FILE));
    Vec::from_iter(others).join(":")
}

/// This library's part of a value of `LD_PRELOAD`. That may have a spare.
fn copies_in(value: &str) -> Option<String> {
    let is_own = |path: &&str| path.ends_with(LIBRARY_FILE);
    let own = value.split([':', ' ']).skip_while(|path| !is_own(path)).take_while(is_own);
    Some(Vec::from_iter(own).join(":")).filter(|own| !own.is_empty())
}

fn both(library: &str, own: &str) -> String {
    match own {
        "" => library.to_owned(),
        _ if own.contains(LIBRARY_FILE) => own.to_owned(),
        _ => format!("{library}:{own}"),
    }
}

/// A list of settings with `library` in that of `LD_PRELOAD`, and that one's new value.
fn widened(list: &str, library: &str) -> Option<(String, String)> {
    let starts_name = |&(at, _): &(usize, &str)| {
        !list[..at].ends_with(|it: char| it.is_alphanumeric() || it == '_')
    };
    let (before, rest) =
        list.split_at(list.match_indices(SETTING).filter(starts_name).last()?.0 + SETTING.len());
    let (quote, rest) = rest.split_at(rest.starts_with(['\'', '"']).into());
    let (own, after) = rest.split_at(rest.find([',', ';', '\'', '"']).unwrap_or(rest.len()));
    let value = both(library, own);
    Some((format!("{before}{quote}{value}{after}"), value))
}

#[test]
fn a_launchers_settings_gain_the_library_and_a_programs_arguments_stay() {
    let words =
        |line: &str| Vec::from_iter(line.replace('@', LIBRARY_FILE).split(' ').map(OsString::from));
    // A `+` marks where the library is to be added.
    for (line, variables) in [
        (
            "mpirun --oversubscribe -x LD_PRELOAD=+x -x MY_LD_PRELOAD=x a -x LD_PRELOAD=x",
            "LD_PRELOAD=@",
        ),
        ("orterun -n 1 a : --mca mca_base_env_list A=1;LD_PRELOAD=+x;B -q b", "LD_PRELOAD=@"),
        ("mpiexec -l -genv LD_PRELOAD +x -env LD_PRELOAD=+y a -env LD_PRELOAD z", "LD_PRELOAD=@:y"),
        ("mpirun -x LD_PRELOAD=@:x a", "LD_PRELOAD=@ OMPI_MCA_mca_base_env_list=LD_PRELOAD=+x"),
        (
            "/bin/sh ./srun --export=ALL,LD_PRELOAD=+x,A=1 a --export=LD_PRELOAD=y",
            "LD_PRELOAD=@:+x",
        ),
        ("srun --exp ALL,LD_PRELOAD='+x' a", "LD_PRELOAD=@:y"),
        ("env -u A B=1 LD_PRELOAD=+x make LD_PRELOAD=x", "LD_PRELOAD=@"),
        ("env LD_PRELOAD= a", "LD_PRELOAD=@"),
    ] {
        let given = [line.replace('+', ""), variables.replace(":+x", "").replace('+', "")];
        let [mut arguments, mut settings] = given.map(|it| words(&it));
        let (syntax, start) = launcher(&arguments).unwrap();
        keep_both(syntax, &mut arguments[start..], &mut settings, |_| true);
        let expected = [line.replace('+', "@:"), variables.replace(":+", ":").replace('+', "@:")];
        assert_eq!([arguments, settings], expected.map(|it| words(&it)));
    }
    assert!(launcher(&words("echo srun")).is_none());
}

#[test]
fn only_a_launcher_that_goes_by_ssh_gets_the_shared_library() {
    let words =
        |line: &str| Vec::from_iter(line.replace('@', LIBRARY_FILE).split(' ').map(OsString::from));
    for (options, variable, folder) in [
        ("-n 2 a ssh", "CVS_RSH=ssh", "tmp/@:/spare"),
        ("-launcher ssh a", "A=1", "shared"),
        ("--mca plm rsh a", "A=1", "shared"),
        ("-n 2 a", "I_MPI_HYDRA_BOOTSTRAP=ssh", "shared"),
    ] {
        let mut variables = words(&format!(
            "LD_PRELOAD=/tmp/@:/spare/@:x RIPPLECAST_SHARED_LIBRARY=/shared/@ {variable}"
        ));
        keep_both(Syntax::AnyMpirun, &mut words(options), &mut variables, |_| true);
        assert_eq!(variables[..1], words(&format!("LD_PRELOAD=/{folder}/@:x")), "{options}");
    }
}

#[test]
fn under_record_every_launcher_gets_the_shared_library_unless_that_hangs() {
    for syntax in [Syntax::Slurm, Syntax::AnyMpirun] {
        for (answers, expected) in [(true, "LD_PRELOAD=/s/@:x"), (false, "LD_PRELOAD=x")] {
            let named = |word: &str| OsString::from(word.replace('@', LIBRARY_FILE));
            let mut variables = [
                "LD_PRELOAD=/tmp/@:/s/@:x",
                "RIPPLECAST_SHARED_LIBRARY=/s/@",
                "RIPPLECAST_SPOOL=/s",
            ]
            .map(named);
            keep_both(syntax, &mut [], &mut variables, |_| answers);
            assert_eq!(variables[0], named(expected));
        }
    }
}

//! The names of functions in a `.pcf`, and of hosts in a `.row`.

use std::io::ErrorKind;
use std::ops::RangeInclusive;
use std::path::Path;

use ripplecast_trace::MpiCall;
use rustc_hash::FxHashMap;

use super::polls;
use crate::ImportError;
use crate::import::refuse;

/// Extrae's types of event. A value names a function, and 0 is its end.
pub(super) const MPI: RangeInclusive<u64> = 50_000_001..=50_000_005;
pub(super) const USER_FUNCTION: u64 = 60_000_019;
pub(super) const CALLER: u64 = 70_000_001;

#[derive(Default)]
pub(super) struct Labels {
    /// By type and value, each with whether, as a collective, its members may have shares of different sizes.
    pub calls: FxHashMap<(u64, u64), (MpiCall, bool)>,
    /// Those of the calls that end all the requests of a list.
    pub ending_all: Vec<(u64, u64)>,
    pub functions: FxHashMap<(u64, u64), String>,
    /// The types that give the time between polls, and not that in them.
    pub times_outside_polls: Vec<u64>,
    /// The keys of `MPI_Init` and `MPI_Init_thread`, and of `MPI_Finalize`.
    pub starts: Vec<(u64, u64)>,
    pub end: Option<(u64, u64)>,
}

fn text(path: &Path) -> Result<Option<String>, ImportError> {
    match std::fs::read(path) {
        Ok(bytes) => Ok(Some(String::from_utf8_lossy(&bytes).into_owned())),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(ImportError::io(path)(error)),
    }
}

fn numbered(line: &str) -> Option<(u64, &str)> {
    let (number, rest) = line.split_once(char::is_whitespace)?;
    Some((number.parse().ok()?, rest.trim()))
}

/// A long name is shortened, and followed by the whole in brackets. Its arguments are left out.
fn function(label: &str) -> String {
    let whole = label.split_once(" [").filter(|(short, _)| short.contains(".."));
    let name = whole.and_then(|(_, whole)| whole.strip_suffix(']')).unwrap_or(label);
    without_arguments(name).unwrap_or(name).replace('/', "|")
}

/// The arguments are in the last pair of brackets, unless more of the name follows it.
fn without_arguments(name: &str) -> Option<&str> {
    let (before, _) =
        name.rsplit_once(')').filter(|(_, after)| !after.contains([':', '}', '>']))?;
    let mut depth = 1;
    let start = before.rfind(|letter| {
        depth += i32::from(letter == ')') - i32::from(letter == '(');
        depth == 0
    })?;
    Some(&name[..start])
        .filter(|name| !name.is_empty() && name.rsplit(':').next() != Some("operator"))
}

impl Labels {
    pub fn read(path: &Path) -> Result<Self, ImportError> {
        let Some(text) = text(path)? else {
            refuse!("{} is missing. It names the trace's calls, so put it there", path.display());
        };
        let (mut labels, mut types, mut in_values) = (Self::default(), None::<Vec<u64>>, false);
        let is_wanted = |kind: &u64| MPI.contains(kind) || [USER_FUNCTION, CALLER].contains(kind);
        for line in text.lines().map(str::trim) {
            match (numbered(line), &mut types) {
                (Some((value, label)), Some(types)) if in_values => {
                    types.iter().for_each(|&kind| labels.add((kind, value), label));
                }
                (Some((_, rest)), Some(types)) => {
                    let is_outside =
                        |it: &(u64, &str)| polls::TYPES.contains(&it.0) && it.1.contains("outside");
                    labels
                        .times_outside_polls
                        .extend(numbered(rest).filter(is_outside).map(|it| it.0));
                    let kind = numbered(rest).map(|(kind, _)| kind).filter(is_wanted);
                    types.extend(kind.filter(|kind| !types.contains(kind)));
                }
                (None, _) if line == "VALUES" => in_values = true,
                (None, _) => (types, in_values) = ((line == "EVENT_TYPE").then(Vec::new), false),
                (Some(_), None) => {}
            }
        }
        Ok(labels)
    }

    fn add(&mut self, key: (u64, u64), label: &str) {
        if MPI.contains(&key.0) {
            let word = MpiCall::word(label).unwrap_or_default();
            let varies = word.ends_with(['v', 'w']) || word.starts_with("reduce_scatter");
            self.starts.extend(["init", "init_thread"].contains(&&*word).then_some(key));
            self.ending_all.extend(["waitall", "testall"].contains(&&*word).then_some(key));
            self.end = self.end.or((word == "finalize").then_some(key));
            self.calls.insert(key, (MpiCall::named(label).unwrap_or(MpiCall::UNKNOWN), varies));
        } else if key.1 != 0 && !["Unresolved", "_NOT_Found"].contains(&label) {
            self.functions.insert(key, function(label));
        }
    }
}

/// The nodes' names, in their order. Without the file there are none.
pub(super) fn hosts(path: &Path) -> Result<Vec<String>, ImportError> {
    let text = text(path)?.unwrap_or_default();
    let lines =
        text.lines().map(str::trim).skip_while(|line| !line.starts_with("LEVEL NODE")).skip(1);
    let names = lines.take_while(|line| !line.is_empty() && !line.starts_with("LEVEL "));
    Ok(names.map(str::to_owned).collect())
}

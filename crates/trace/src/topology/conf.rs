//! The lines of a `topology.conf`, read as Slurm reads them.

use crate::words;

const KEYS: [&str; 4] = ["SwitchName", "Nodes", "Switches", "LinkSpeed"];

/// One switch, with its lists unexpanded.
#[derive(Default)]
pub(super) struct Entry {
    pub name: String,
    pub nodes: String,
    pub switches: String,
}

/// Each line that says something, with its number. Comments go first, and then a backslash at the end joins the next line.
pub(super) fn lines(text: &str) -> impl Iterator<Item = (usize, String)> {
    let mut lines = (1..).zip(text.lines().map(|line| line.trim_start_matches('\u{feff}')));
    let joined = std::iter::from_fn(move || {
        let (number, mut line) = lines.next()?;
        let mut whole = String::new();
        loop {
            let said = line.split('#').next().unwrap_or_default().trim_end();
            let begun = said.strip_suffix('\\');
            // A list may go on in the middle of a name, but a key is never the rest of a value.
            whole.extend(split_key(said).map(|_| ' '));
            whole.push_str(begun.unwrap_or(said));
            let Some(next) = begun.and_then(|_| lines.next()) else { return Some((number, whole)) };
            line = next.1;
        }
    });
    joined.filter(|(_, line)| !line.trim().is_empty())
}

/// The key that a text begins with, and what follows its `=`.
fn split_key(text: &str) -> Option<(&'static str, &str)> {
    KEYS.into_iter().find_map(|key| {
        let (start, rest) = text.split_at_checked(key.len())?;
        let rest = start.eq_ignore_ascii_case(key).then_some(rest)?;
        Some((key, rest.trim_start().strip_prefix('=')?.trim_start()))
    })
}

impl Entry {
    pub fn read(line: &str) -> Result<Self, String> {
        let (mut entry, mut rest) = (Self::default(), line.trim());
        while !rest.is_empty() {
            let (key, after) = split_key(rest).ok_or_else(|| {
                let word = words::shorten(rest.split_whitespace().next().unwrap_or_default());
                format!("{word:?} is none of SwitchName=, Nodes=, Switches= and LinkSpeed=")
            })?;
            let (value, after) = match after.strip_prefix('"') {
                Some(quoted) => quoted
                    .split_once('"')
                    .ok_or_else(|| format!("the quote after {key}= has no end"))?,
                None if split_key(after).is_some() => ("", after),
                None => after.split_once(char::is_whitespace).unwrap_or((after, "")),
            };
            match key {
                "SwitchName" => entry.name = value.into(),
                "Nodes" => entry.nodes = value.into(),
                "Switches" => entry.switches = value.into(),
                _ => {}
            }
            rest = after.trim_start();
        }
        if entry.name.is_empty() { Err("it needs a SwitchName".into()) } else { Ok(entry) }
    }
}

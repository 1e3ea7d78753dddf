//! Everything that a command prints.
//!
//! Answers go to stdout, and progress and errors to stderr. All of it passes through here, so no
//! name from a trace can drive a terminal or forge a line, and a closed pipe is never a crash.

mod hang;
pub mod progress;
mod table;
pub mod units;

use std::fmt::{Display, Write as _};
use std::io::{self, Write as _};

use serde::Serialize;

pub use self::table::Table;

/// The reader of stdout has gone, as `head` does. That ends a command without an error.
#[derive(Debug)]
pub struct PipeClosed;

impl Display for PipeClosed {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("stdout was closed")
    }
}

impl std::error::Error for PipeClosed {}

/// An answer for people, built line by line.
#[derive(Debug, Default)]
pub struct Text(String);

impl Text {
    pub fn line(&mut self, line: impl Display) {
        self.0.push_str(harmless(&line.to_string()).trim_end());
        self.0.push('\n');
    }

    /// Starts a new paragraph.
    pub fn gap(&mut self) {
        if !self.0.is_empty() && !self.0.ends_with("\n\n") {
            self.0.push('\n');
        }
    }

    /// Adds prose as a paragraph of its own. It is one line, which a terminal wraps and grep finds.
    pub fn paragraph(&mut self, prose: &str) {
        if !prose.is_empty() {
            self.gap();
            self.line(prose);
        }
    }

    /// Adds a table as a paragraph of its own.
    pub fn table(&mut self, table: &Table) {
        self.gap();
        table.lines().for_each(|line| self.line(line));
        self.gap();
    }

    /// Names the run that an answer comes from, and says if its trace was trimmed.
    pub fn source(&mut self, run: impl Display, trace: &str, partial: Option<&str>) {
        self.gap();
        match partial {
            Some(lack) => self.line(format!("From {run} of {trace}, a partial trace: {lack}.")),
            None => self.line(format!("From {run} of {trace}.")),
        }
    }

    pub fn print(&self) -> anyhow::Result<()> {
        print(format!("{}\n", self.0.trim_end_matches('\n')).as_bytes())
    }
}

/// Whether a command answers a program or a person.
#[derive(Clone, Copy, Debug)]
pub struct Output {
    pub json: bool,
}

impl Output {
    /// Prints `answer` as JSON, or as `describe` words it.
    pub fn show<T: Serialize>(
        self,
        answer: &T,
        describe: impl FnOnce(&mut Text, &T),
    ) -> anyhow::Result<()> {
        if !self.json {
            let mut text = Text::default();
            describe(&mut text, answer);
            return text.print();
        }
        // JSON escapes only some of what a terminal obeys. The rest can occur in strings alone.
        let json =
            escape(&serde_json::to_string(answer)?, |letter| format!("\\u{:04x}", letter as u32));
        print(format!("{json}\n").as_bytes())
    }
}

pub fn print(bytes: &[u8]) -> anyhow::Result<()> {
    let mut stdout = io::stdout().lock();
    match stdout.write_all(bytes).and_then(|()| stdout.flush()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Err(PipeClosed.into()),
        result => Ok(result?),
    }
}

/// Tells the user something on stderr. Further lines are indented, so none passes for a new message.
pub fn note(message: impl Display) {
    let mut text = String::new();
    for (index, line) in message.to_string().lines().enumerate() {
        let _ = writeln!(text, "{}{}", if index == 0 { "" } else { "  " }, harmless(line));
    }
    // With stderr closed there is nobody to tell.
    let _ = io::stderr().write_all(text.as_bytes());
}

/// `text` with control characters, and those that reorder a line, spelt out.
pub fn harmless(text: &str) -> String {
    escape(text, |letter| letter.escape_default().to_string())
}

fn escape(text: &str, spell: impl Fn(char) -> String) -> String {
    if text.bytes().fold(true, |is_plain, byte| is_plain & matches!(byte, b' '..=b'~')) {
        return text.to_owned();
    }
    let mut safe = String::with_capacity(text.len());
    for letter in text.chars() {
        let reorders = matches!(letter, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        if letter.is_control() || reorders {
            safe.push_str(&spell(letter));
        } else {
            safe.push(letter);
        }
    }
    safe
}

/// A lower-case clause as a sentence.
pub fn sentence(clause: &str) -> String {
    let mut letters = clause.trim_end_matches('.').chars();
    let first = letters.next().into_iter().flat_map(char::to_uppercase);
    first.chain(letters).chain(['.']).collect()
}

pub fn or_dash(value: Option<impl Display>) -> String {
    value.map_or_else(|| "-".into(), |value| value.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_cannot_drive_a_terminal_or_forge_a_line() {
        let mut text = Text::default();
        text.line("halo\u{1b}[2J\nrank 0\u{9b}\u{202e} é");
        assert_eq!(text.0, "halo\\u{1b}[2J\\nrank 0\\u{9b}\\u{202e} é\n");
    }
}

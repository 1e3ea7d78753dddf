//! Slurm's host lists, such as `login,rack[1-2]-n[01-16,20]`. They are counted unexpanded, and never kept expanded.

use std::fmt::Write;

use crate::words;

const MAX_NAME_BYTES: usize = 255;

/// The numbers between two brackets: the first and last of each range, and how many digits it is padded to.
type Ranges = Vec<(u64, u64, usize)>;

/// One name, or all that its brackets stand for.
struct Pattern<'a> {
    /// Each pair of brackets, after the text that precedes it.
    parts: Vec<(&'a str, Ranges)>,
    end: &'a str,
}

impl<'a> Pattern<'a> {
    /// None if it is malformed, or one of its names would be too long.
    fn read(mut text: &'a str) -> Option<Self> {
        let (mut parts, mut name_bytes) = (Vec::new(), 0);
        let is_plain = |text: &str| !text.contains([']', '"']);
        while let Some((before, rest)) = text.split_once('[') {
            let (within, after) = rest.split_once(']')?;
            let range = |range: &str| {
                let (first, last) = range.split_once('-').unwrap_or((range, range));
                let (from, to) = (first.parse().ok()?, last.parse().ok()?);
                (from <= to).then_some((from, to, first.len()))
            };
            let ranges: Ranges =
                within.split(',').map(str::trim).map(range).collect::<Option<_>>()?;
            let digits = ranges.iter().map(|&(_, to, width)| width.max(to.to_string().len()));
            name_bytes += before.len() + digits.max()?;
            if name_bytes > MAX_NAME_BYTES || !is_plain(before) {
                return None;
            }
            parts.push((before, ranges));
            text = after;
        }
        (name_bytes + text.len() <= MAX_NAME_BYTES && is_plain(text))
            .then_some(Self { parts, end: text })
    }

    fn count(&self) -> u64 {
        let numbers = |ranges: &Ranges| {
            ranges
                .iter()
                .map(|(from, to, _)| (to - from).saturating_add(1))
                .fold(0, u64::saturating_add)
        };
        self.parts.iter().map(|part| numbers(&part.1)).fold(1, u64::saturating_mul)
    }

    /// `name` holds what the parts before `at` gave.
    fn visit(&self, at: usize, name: &mut String, visit: &mut impl FnMut(&str)) {
        let Some((before, ranges)) = self.parts.get(at) else {
            name.push_str(self.end);
            return visit(name);
        };
        name.push_str(before);
        let length = name.len();
        for &(from, to, width) in ranges {
            for number in from..=to {
                name.truncate(length);
                write!(name, "{number:0width$}").expect("a string takes any text");
                self.visit(at + 1, name, visit);
            }
        }
    }
}

/// Commas and blanks part them, except between brackets.
fn patterns(list: &str) -> impl Iterator<Item = Option<Pattern<'_>>> {
    let mut is_within = false;
    let parts_them = move |letter: char| {
        is_within = letter == '[' || is_within && letter != ']';
        !is_within && (letter == ',' || letter.is_whitespace())
    };
    list.split(parts_them).filter(|text| !text.is_empty()).map(Pattern::read)
}

/// How many names a list has.
pub(super) fn count(list: &str) -> Result<u64, String> {
    let count =
        patterns(list).try_fold(0, |sum: u64, next| Some(sum.saturating_add(next?.count())));
    count.ok_or_else(|| {
        let list = words::shorten(list);
        format!(
            "{list:?} is no list such as cn[0-15,20], with names of up to {MAX_NAME_BYTES} bytes"
        )
    })
}

/// Gives each name of a list that has been counted.
pub(super) fn for_each(list: &str, mut visit: impl FnMut(&str)) {
    let mut name = String::new();
    for pattern in patterns(list).flatten() {
        name.clear();
        pattern.visit(0, &mut name, &mut visit);
    }
}

#[test]
fn lists_keep_their_padding_and_multiply() {
    let (list, mut names) = ("a, r[1-2]n[09-10,7],", Vec::new());
    for_each(list, |name| names.push(name.to_owned()));
    assert_eq!(names, ["a", "r1n09", "r1n10", "r1n7", "r2n09", "r2n10", "r2n7"]);
    assert_eq!(count(list), Ok(7));
    for list in ["a[1", "a[2-1]", "a[x]", "a[]", "a]", "\"a", &format!("{}[1-10]", "n".repeat(254))]
    {
        assert!(count(list).is_err(), "{list}");
    }
}

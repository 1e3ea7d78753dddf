//! An inclusive range of steps, ranks or nodes, as users write it.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// `8100..8120` with both ends included, `8100..`, `..8120`, or one number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Interval {
    pub first: u32,
    pub last: u32,
}

impl Interval {
    pub const ALL: Self = Self { first: 0, last: u32::MAX };

    pub fn contains(self, number: u32) -> bool {
        (self.first..=self.last).contains(&number)
    }
}

impl fmt::Display for Interval {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self { first, last } if first == last => write!(f, "{first}"),
            Self { first, last: u32::MAX } => write!(f, "{first}.."),
            Self { first, last } => write!(f, "{first}..{last}"),
        }
    }
}

impl FromStr for Interval {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let malformed = |_| format!("{text:?} is no range; write one number, or two as in 8..12");
        let end = |digits: &str, open: u32| match digits.trim() {
            "" => Ok(open),
            digits => digits.parse().map_err(malformed),
        };
        let (first, last) = match text.split_once("..") {
            Some((first, last)) => (end(first, 0)?, end(last, u32::MAX)?),
            None => text.trim().parse().map(|only| (only, only)).map_err(malformed)?,
        };
        if first > last {
            return Err(format!("the range {text:?} runs backwards; write {last}..{first}"));
        }
        Ok(Self { first, last })
    }
}

impl From<Interval> for String {
    fn from(interval: Interval) -> Self {
        interval.to_string()
    }
}

impl TryFrom<String> for Interval {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

/// One or more of those, with commas between them: `3,8..12`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Intervals(pub Vec<Interval>);

impl FromStr for Intervals {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        text.split(',').map(str::parse).collect::<Result<_, _>>().map(Self)
    }
}

impl From<Intervals> for String {
    fn from(Intervals(all): Intervals) -> Self {
        Vec::from_iter(all.iter().map(Interval::to_string)).join(",")
    }
}

impl TryFrom<String> for Intervals {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

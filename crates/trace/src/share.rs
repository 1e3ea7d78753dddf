//! One client's share of a trace that several upload: `--part I/N`.
//!
//! The N shares hold every rank exactly once, whether they are numbered from 0 or from 1.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

/// Part `index` of `count`. Part `count` is another name for part 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TracePart {
    index: u32,
    count: u32,
}

#[derive(Debug, thiserror::Error)]
#[error("a part is I/N with N at least 1 and I at most N, such as 3/8, not {0:?}")]
pub struct BadPart(String);

impl TracePart {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub fn new(index: u32, count: u32) -> Result<Self, BadPart> {
        if count == 0 || index > count {
            return Err(BadPart(format!("{index}/{count}")));
        }
        Ok(Self { index, count })
    }

    /// The consecutive ranks in this part of a trace of `ranks`. There may be none.
    pub fn is_whole(self) -> bool {
        self.count == 1
    }

    pub fn ranks(self, ranks: u32) -> Range<u32> {
        let edge =
            |index: u32| (u64::from(ranks) * u64::from(index) / u64::from(self.count)) as u32;
        let index = self.index % self.count;
        edge(index)..edge(index + 1)
    }
}

impl Default for TracePart {
    fn default() -> Self {
        Self::WHOLE
    }
}

impl fmt::Display for TracePart {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.index, self.count)
    }
}

impl FromStr for TracePart {
    type Err = BadPart;

    fn from_str(text: &str) -> Result<Self, BadPart> {
        let numbers = text
            .split_once('/')
            .and_then(|(index, count)| index.trim().parse().ok().zip(count.trim().parse().ok()));
        let (index, count) = numbers.ok_or_else(|| BadPart(text.to_owned()))?;
        Self::new(index, count)
    }
}

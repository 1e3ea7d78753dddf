//! Notices times that are not in nanoseconds.
//!
//! No MPI call or timer reading takes only a few nanoseconds, and in any larger unit most do.

use ripplecast_trace::words::{count, shorten};

use super::Fault;

pub(super) const BRIEF_NS: u64 = 10;

/// Counts the rows that take any time.
#[derive(Default)]
pub(super) struct Lengths {
    rows: u64,
    brief: u64,
    /// The brief ones that rounding changes, and the first of them with its time as written.
    rounded: u64,
    example: Option<(u64, String)>,
}

impl Lengths {
    #[inline]
    pub fn add(&mut self, line: u64, is_brief: bool, fraction: Option<&[u8]>) {
        self.rows += 1;
        self.brief += u64::from(is_brief);
        if let Some(cell) = fraction {
            self.rounded += 1;
            self.example.get_or_insert_with(|| (line, String::from_utf8_lossy(cell).into_owned()));
        }
    }

    /// Adds those of later lines.
    pub fn append(&mut self, later: Self) {
        self.rows += later.rows;
        self.brief += later.brief;
        self.rounded += later.rounded;
        self.example = self.example.take().or(later.example);
    }

    /// Refuses times that rounding would ruin.
    pub fn check(&self) -> Result<(), Fault> {
        match &self.example {
            Some((line, time)) if self.rounded * 10 >= self.rows => Err(Fault {
                line: *line,
                cause: format!(
                    "times such as {} look like seconds, milliseconds or microseconds: {} of the {} \
                     rows would last under {BRIEF_NS} ns. Give `start_ns` and `end_ns` in \
                     nanoseconds; for seconds, multiply by 1e9",
                    shorten(time),
                    count(self.brief),
                    count(self.rows),
                ),
            }),
            _ => Ok(()),
        }
    }

    /// How many rows suggest a larger unit. Whole numbers lose nothing, and may be made up.
    pub fn doubtful(&self) -> u64 {
        if self.brief > 1 && self.brief * 10 >= self.rows { self.brief } else { 0 }
    }
}

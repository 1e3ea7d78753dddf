//! Follows one rank's rows into and out of the step region.
//!
//! A table has no entries into regions. A row outside the region ends a visit. Two visits may also
//! meet at a *joint*, which the rows cannot tell from a point within one: where the table's own step
//! changes, or, without steps, at a gap between a row like a visit's last and one like its first.

use std::collections::{BTreeMap, BTreeSet};

use ripplecast_trace::{Op, Step};

use super::row::Row;

/// A row's op and region.
type Kind = (Op, u32);

#[derive(Default)]
pub(super) struct Visits {
    /// Unbroken runs of rows in the region.
    pub runs: u32,
    pub is_inside: bool,
    /// Whether any run has a gap, or several of the table's own steps.
    pub may_hide_visits: bool,
    step_changes: u32,
    /// The gaps after which a run's first row comes again, by the row before.
    repeats: BTreeMap<Kind, u32>,
    opening: Option<Kind>,
    /// The last rows of the runs that have ended.
    closings: BTreeSet<Kind>,
    /// The kind, step and end of the previous row.
    last: Option<(Kind, Step, i64)>,
}

impl Visits {
    pub fn push(&mut self, row: &Row, is_inside: bool) {
        let kind = (row.op, row.region);
        let last = self.last.replace((kind, row.step, row.start_ns + row.length_ns as i64));
        match (last.filter(|_| self.is_inside), is_inside) {
            (None, false) => {}
            (None, true) => (self.runs, self.opening) = (self.runs + 1, Some(kind)),
            (Some((before, ..)), false) => _ = self.closings.insert(before),
            (Some((before, Step::NONE, end_ns)), true) => {
                let has_gap = end_ns < row.start_ns;
                self.may_hide_visits |= has_gap;
                if has_gap && self.opening == Some(kind) {
                    *self.repeats.entry(before).or_default() += 1;
                }
            }
            (Some((_, step, _)), true) => {
                self.may_hide_visits |= step != row.step;
                self.step_changes += u32::from(step != row.step);
            }
        }
        self.is_inside = is_inside;
    }

    /// The joints so far. `whole` has seen all of the rank's rows.
    pub fn joints(&self, whole: &Self) -> u32 {
        let open = whole.last.filter(|_| whole.is_inside).map(|(kind, ..)| kind);
        let closes = |kind: &Kind| whole.closings.contains(kind) || open == Some(*kind);
        let gaps = self.repeats.iter().filter(|(before, _)| closes(before));
        self.step_changes + gaps.map(|(_, count)| count).sum::<u32>()
    }
}

//! Follows one rank's rows into and out of the step region.
//!
//! A table has no entries into regions. A row outside the region ends a visit, and a gap may lie
//! between two visits or within one.

use ripplecast_trace::{Op, Step};

use super::row::Row;

#[derive(Default)]
pub(super) struct Visits {
    pub count: u32,
    pub is_inside: bool,
    /// How often a visit may have hidden the start of another, by the table's steps or else by gaps.
    pub hidden: u64,
    pub has_own_steps: bool,
    /// The gaps within visits after which the visit's first row comes again.
    pub seams: u64,
    /// The op and region of that row.
    opening: Option<(Op, u32)>,
    /// The step and the end of the previous row.
    last: Option<(Step, i64)>,
}

impl Visits {
    pub fn push(&mut self, row: &Row, is_inside: bool) {
        let own = Some((row.op, row.region));
        let last = self.last.replace((row.step, row.start_ns + row.length_ns as i64));
        self.has_own_steps |= row.step != Step::NONE;
        match (last.filter(|_| self.is_inside), is_inside) {
            (_, false) => {}
            (None, true) => (self.count, self.opening) = (self.count + 1, own),
            (Some((step, end_ns)), true) => {
                let has_gap = end_ns < row.start_ns;
                self.hidden +=
                    u64::from(if step == Step::NONE { has_gap } else { step != row.step });
                self.seams += u64::from(has_gap && self.opening == own);
            }
        }
        self.is_inside = is_inside;
    }
}

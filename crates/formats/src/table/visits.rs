//! Follows one rank's rows into and out of the step region.
//!
//! A table has no entries into regions. A row outside the region ends a visit, and a gap may lie
//! between two visits or within one.

use ripplecast_trace::{Op, Step};

use super::row::Row;

/// Where a region lies.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Place<'a> {
    Outside,
    /// In the step region, and in the one of that name inside it unless the name is empty.
    Inside(&'a str),
}

impl<'a> Place<'a> {
    pub fn of(path: &'a str, wanted: &str) -> Self {
        let Some(at) = format!("/{path}/").find(&format!("/{wanted}/")) else {
            return Self::Outside;
        };
        let rest = path.get(at + wanted.len() + 1..).unwrap_or("");
        Self::Inside(rest.split_once('/').map_or(rest, |(name, _)| name))
    }
}

/// A row's op and region.
type Mark = (Op, u32);

#[derive(Default)]
pub(super) struct Visits {
    /// Those that rows outside the region divide.
    pub count: u32,
    pub is_inside: bool,
    /// How often a visit may have hidden the start of another, by the table's steps or else by gaps.
    pub hidden: u64,
    pub has_own_steps: bool,
    /// The gaps within visits after which the visit's first row comes again.
    pub seams: u32,
    /// Whether anything shows that gaps lie within visits too.
    has_inner_gaps: bool,
    has_compute: bool,
    /// The visit's first row, and the one with which visits end.
    opening: Option<Mark>,
    closing: Option<Mark>,
    /// The previous row, with its step and its end.
    last: Option<(Mark, Step, i64)>,
}

impl Visits {
    /// `places` are by region.
    pub fn push(&mut self, row: &Row, places: &[Place<'_>]) {
        let (mark, place) = ((row.op, row.region), places[row.region as usize]);
        let is_inside = place != Place::Outside;
        let last = self.last.replace((mark, row.step, row.start_ns + row.length_ns as i64));
        self.has_own_steps = row.step != Step::NONE;
        self.has_compute |= is_inside && row.op == Op::Compute;
        match (last.filter(|_| self.is_inside), is_inside) {
            (None, false) => {}
            (None, true) => (self.count, self.opening) = (self.count + 1, Some(mark)),
            (Some((before, ..)), false) => self.close_with(before),
            (Some((before, step, end_ns)), true) => {
                let has_gap = end_ns < row.start_ns;
                self.hidden +=
                    u64::from(if step == Step::NONE { has_gap } else { step != row.step });
                let is_seam = has_gap && self.opening == Some(mark);
                if is_seam {
                    self.seams = self.seams.saturating_add(1);
                    self.close_with(before);
                }
                // A loop within the visit would have a seam too, and stay in its own region.
                let may_be_loop = before == mark
                    || place != Place::Inside("") && place == places[before.1 as usize]
                    || step != Step::NONE && step == row.step;
                self.has_inner_gaps |= has_gap && (!is_seam || may_be_loop);
            }
        }
        self.is_inside = is_inside;
    }

    fn close_with(&mut self, mark: Mark) {
        self.has_inner_gaps |= *self.closing.get_or_insert(mark) != mark;
    }

    /// Those that rows divide, and gaps too if they `divide`.
    pub fn total(&self, gaps_divide: bool) -> u32 {
        self.count.saturating_add(if gaps_divide { self.seams } else { 0 })
    }
}

/// Whether gaps are time outside the region. They are if rows cover all of a visit, but for where its
/// last row is followed by its first, and if that gives all ranks as many visits.
pub(super) fn gaps_divide<'a>(ranks: impl Iterator<Item = &'a Visits>) -> bool {
    let ranks = Vec::from_iter(ranks.filter(|own| own.count > 0));
    ranks.iter().any(|own| own.count > 1)
        && ranks.iter().all(|own| {
            own.has_compute && !own.has_inner_gaps && own.total(true) == ranks[0].total(true)
        })
}

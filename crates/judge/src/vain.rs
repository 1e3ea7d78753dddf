//! Polling loops that also make calls which change nothing.

use crate::program::Message;
use crate::table::{Item, Row, Table};

/// No program has these.
const TAG: i32 = 1 << 28;
const REQUEST: u32 = 1 << 28;

impl Table {
    /// Each failed poll gives a part of its time to a receive that is posted and cancelled.
    #[must_use]
    pub fn with_cancels_in_polls(&self) -> Self {
        let mut table = self.clone();
        for (peer, rank) in (0..).zip(&mut table.ranks) {
            let message = Some(Message { peer, tag: TAG, comm: 0, bytes: 8 });
            let cancelled = Item { kind: "cancelled", ..Item::request(REQUEST) };
            let divide = |row: Row| {
                let has_failed = row.message.is_none() && row.items.is_empty();
                if !matches!(row.op, "test" | "probe") || !has_failed {
                    return vec![row];
                }
                let share_ns = ((row.end_ns - row.start_ns) / 3).min(100);
                let [posted_ns, cancelled_ns] =
                    [1, 2].map(|shares| row.start_ns + shares * share_ns);
                let post = Row { op: "irecv", message, items: vec![Item::request(REQUEST)], ..row };
                let cancel = Row { op: "wait", items: vec![cancelled], ..row };
                vec![
                    Row { end_ns: posted_ns, ..post },
                    Row { start_ns: posted_ns, end_ns: cancelled_ns, ..cancel },
                    Row { start_ns: cancelled_ns, ..row },
                ]
            };
            rank.rows = std::mem::take(&mut rank.rows).into_iter().flat_map(divide).collect();
        }
        table
    }
}

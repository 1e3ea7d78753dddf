//! Places the tiles of a job that is still growing. Those of its earlier snapshots stay where they are.

use std::sync::Arc;

use ripplecast_control::Member;
use ripplecast_graph::Recipe;
use ripplecast_trace::ServerId;
use rustc_hash::FxHashMap;

use super::placement::ROW_WINDOWS;
use super::rest::Rest;
use super::{Cell, Placement, Row};

/// With a cut in so many windows, a job will soon have enough for each server to take whole windows.
const WINDOWS_PER_CUT: usize = 16;
/// A new row has this part of a server's share so far. Fewer rows would be less even.
const SHARE_PARTS: usize = 3;

impl Placement {
    pub(super) fn growing(
        earlier: Option<&Self>,
        recipe: &Recipe,
        servers: &[Arc<Member>],
        count: usize,
    ) -> Self {
        let new = recipe.new_windows();
        let has_cuts = (0..new.end - 1).filter(|&at| recipe.likely_cut(at)).count()
            * WINDOWS_PER_CUT
            >= new.end as usize;
        let mut rows = earlier.map_or(Vec::new(), |earlier| earlier.around(&(0..new.start)).rows);
        rows.last_mut().into_iter().for_each(|last| last.windows.end = new.start);
        if rows.is_empty() && !has_cuts {
            return Self::new(recipe, (servers, count), Rest::Now);
        }
        let mut loads = FxHashMap::<ServerId, usize>::default();
        for row in &rows {
            *loads.entry(row.keeper()).or_default() += row.windows.len();
        }
        let row_windows = (new.end as usize / count / SHARE_PARTS)
            .max(new.len().div_ceil(count).max(ROW_WINDOWS));
        let is_up = |id: ServerId| servers.iter().any(|it| it.id == id);
        for window in new {
            let has_room = |last: &Row| last.windows.len() < row_windows && is_up(last.keeper());
            let may_change = !has_cuts || window == 0 || recipe.likely_cut(window - 1);
            if may_change && !rows.last().is_some_and(has_room) {
                let crew = rows.last().filter(|last| !has_cuts && last.servers().any(is_up));
                let is_eligible = |&at: &usize| {
                    crew.map_or(at < count, |last| last.servers().any(|id| id == servers[at].id))
                };
                let next = (0..servers.len())
                    .filter(is_eligible)
                    .min_by_key(|&at| loads.get(&servers[at].id));
                let next = next.expect("some server is up");
                let all = [Cell {
                    shards: 0..recipe.shard_bounds(1)[1],
                    holders: vec![servers[next].id],
                }];
                let cells = crew.map_or(&all[..], |last| &last.cells).iter();
                let cells =
                    cells.map(|cell| with_copies(cell, (servers, next), rows.len())).collect();
                rows.push(Row { windows: window..window, cells });
            }
            let last = rows.last_mut().expect("the first window begins a row");
            last.windows.end += 1;
            *loads.entry(last.keeper()).or_default() += 1;
        }
        Self { rows }
    }
}

/// A cell with the same first holder, and copies on the server that keeps its row whole and on another machine.
fn with_copies(cell: &Cell, (servers, keeper): (&[Arc<Member>], usize), turn: usize) -> Cell {
    let first = servers.iter().find(|it| it.id == cell.holders[0]).unwrap_or(&servers[keeper]);
    let ring = servers[keeper..].iter().chain(&servers[..keeper]);
    let mut apart = ring.filter(|it| it.domain != first.domain).cycle();
    let apart = apart.nth(if first.id == servers[keeper].id { turn % SHARE_PARTS } else { 0 });
    let mut holders = vec![cell.holders[0]];
    for id in apart.map(|it| it.id).into_iter().chain([servers[keeper].id]) {
        holders.extend((!holders.contains(&id)).then_some(id));
    }
    Cell { shards: cell.shards.clone(), holders }
}

impl Row {
    /// The first of those that hold all of it.
    fn keeper(&self) -> ServerId {
        self.whole_holders().first().copied().unwrap_or(self.cells[0].holders[0])
    }
}

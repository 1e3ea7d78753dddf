//! What a large build leaves until after its first answer: the copies of its tiles, and the ends of a range.
//!
//! The copies would be about half of all that it sends, and a real program's ends nearly half of its work.
//! Both are made in [lulls](super::replenish), or else by the first reader that misses them.
//! See journal/first-answer.md.

use std::ops::Range;
use std::sync::Arc;

use ripplecast_graph::{BuildError, Making};
use ripplecast_net::Payload;
use ripplecast_tile::{Part, WindowId};
use serde::{Deserialize, Serialize};

use super::{Graph, rebuild};
use crate::Server;

/// When all that is made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Rest {
    Now,
    Later,
}

impl Rest {
    /// What the build itself makes, and so what the graph's hashes are of.
    pub fn first_making(self) -> Making {
        match self {
            Self::Now => Making::All,
            Self::Later => Making::Likeliest,
        }
    }
}

impl Graph {
    /// Whether only the holders of whole windows are sure to have their tiles.
    pub(crate) fn has_late_copies(&self) -> bool {
        self.rest == Rest::Later
    }

    /// Whether this server has the tiles of all cells that it holds. A row's are copied in order. It may block.
    pub(crate) fn has_copies(&self, server: &Server) -> bool {
        self.placement.rows.iter().all(|row| {
            let shelf = self.shelf(WindowId(row.windows.end - 1));
            let mut held = row.cells.iter().filter(|cell| cell.holders.contains(&server.id));
            held.all(|cell| shelf.is_here(server, &cell.shards, Part::Detail))
        })
    }

    /// The last part of a window's tiles that the build itself made.
    pub(super) fn built_part(&self, window: WindowId) -> Part {
        match self.rest {
            Rest::Now => self.plan.windows[window.index()].last_part(),
            Rest::Later => Part::Detail,
        }
    }

    /// Has the ends of some tiles made, and adds them to the other parts, which `likeliest` gives.
    pub(super) async fn with_ends(
        &self,
        server: &Arc<Server>,
        (window, shards): (WindowId, Range<u32>),
        likeliest: impl Future<Output = Result<Vec<Payload>, BuildError>>,
    ) -> Result<Vec<Payload>, BuildError> {
        let ends = rebuild::fetch(server, self, (window, shards), Making::Ends).await?;
        let whole = |(tile, ends): (Payload, Payload)| Payload([tile.0, ends.0].concat().into());
        Ok(likeliest.await?.into_iter().zip(ends).map(whole).collect())
    }
}

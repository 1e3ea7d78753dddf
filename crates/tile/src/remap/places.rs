//! Where a source tile's lengths lie in its program.

use std::sync::Arc;

use super::lengths::Share;
use crate::{Detail, Wiring, detail};

#[derive(Debug)]
pub struct Places {
    pub(super) wiring: Arc<Wiring>,
    pub(super) of_detail: Arc<detail::Places>,
    /// As in the tile.
    pub(super) edge_link: Vec<u32>,
}

impl Places {
    pub fn of(detail: &Detail) -> Self {
        let (wiring, of_detail) = (detail.program.wiring.clone(), detail.places.clone());
        Self { wiring, of_detail, edge_link: detail.tile.edge_link.clone() }
    }

    /// All of an entry's gap and of its residual.
    #[inline]
    pub fn shares(&self, entry: usize) -> [Share; 2] {
        let parts = self.of_detail.pieces.are_parts(entry);
        parts.map(|is_part| if is_part { Share::WHOLE } else { Share::NONE })
    }
}

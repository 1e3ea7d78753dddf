//! Whether a decoded tile's entries agree with its wiring, which has been checked by itself.

use crate::{Tile, TileError};

impl Tile {
    /// It cannot see whether the tile agrees with its neighbours.
    pub(crate) fn check(&self) -> Result<(), TileError> {
        let need = |holds: bool, what| if holds { Ok(()) } else { Err(TileError::Damaged(what)) };
        let spans: u64 = self.tracks.iter().map(|track| u64::from(track.spans)).sum();
        let entries: u64 = self.spans.iter().map(|span| u64::from(span.entries)).sum();
        need(
            [spans, entries] == [self.spans.len(), self.entries()].map(|count| count as u64)
                && self.spans.iter().all(|span| span.entries > 0)
                && self.tracks.iter().all(|track| (track.seen as usize) < self.seen.len()),
            "its tracks do not cover its entries",
        )?;
        let add = |[posts, edges]: [u64; 2], &action: &u32| {
            let action = self.actions.get(action as usize)?;
            Some([posts + u64::from(action.posts), edges + u64::from(action.edges)])
        };
        need(
            self.action.iter().try_fold([0; 2], add)
                == Some([self.posts.into(), self.edge_slot.len() as u64]),
            "its actions disagree with its posts or edges",
        )?;
        let mut inputs = self.join_slot.iter();
        let mut joins = (self.first_join_slot()..).zip(&self.join_inputs);
        need(
            joins.all(|(slot, &count)| inputs.by_ref().take(count as usize).all(|&at| at < slot)),
            "a join does not follow its inputs",
        )
    }
}

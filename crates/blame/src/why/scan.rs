//! Overruns in a trace with too few steps to compare, such as a task farm's.
//!
//! No step stands out there, so the pieces themselves are searched, on the critical path or not.

use std::cmp::Reverse;
use std::ops::Range;

use rayon::prelude::*;
use ripplecast_tile::WindowId;
use ripplecast_trace::Step;
use rustc_hash::FxHashMap;

use super::search::Search;
use super::suspect::Suspect;
use super::target::Target;
use crate::answer::{OriginKind, Why};
use crate::norm::median;
use crate::path::Piece;
use crate::{Result, Run};

/// The most events to search. Beyond that, the windows that took longest for their events go first.
const SCAN_EVENTS: u64 = 16_000_000;
/// How many of the pieces that stand out most in their window are compared with their peers.
const MAX_PIECES: usize = 128;

/// A piece that took at least twice as long as it should have.
pub(crate) struct Overrun {
    target: Target,
    suspect: Suspect,
}

impl Overrun {
    pub fn step(&self) -> usize {
        self.target.step
    }

    pub fn length_ns(&self) -> i64 {
        self.suspect.piece.length_ns()
    }

    pub fn excess_ns(&self) -> i64 {
        self.suspect.excess_ns
    }

    /// Whether the two are one stall, seen on two ranks.
    fn goes_with(&self, other: &Self) -> bool {
        let (own, other, least_ns) = (&self.suspect, &other.suspect, self.excess_ns() / 2);
        other.excess_ns >= least_ns && (own.piece.end_ns - other.piece.end_ns).abs() <= least_ns
    }

    /// Whether it is the origin that an answer names, or one of its companions.
    pub fn is_in(&self, why: &Why) -> bool {
        why.removal.iter().any(|removal| removal.place() == self.suspect.removal.place())
    }
}

impl Run {
    /// Largest first, and whether every window was searched.
    pub(crate) fn overruns(&self, steps: Range<usize>) -> Result<(Vec<Overrun>, bool)> {
        let (mut found, mut whole) = (Vec::<Overrun>::new(), true);
        for step in steps {
            let mut target = Target::step(self, self.summary.group().phase_at(step));
            // Such a step is the whole run, and a stall in it is notable long before it is 1%.
            target.notable_ns =
                target.notable_ns.min((target.duration_ns() / 1_000).max(1_000_000));
            let mut search = Search::new(self, &target);
            for piece in self.long_pieces(&target, &mut whole)? {
                let suspect = search.suspect(&piece)?;
                let suspect = suspect.filter(|own| 2 * own.excess_ns >= piece.length_ns());
                found.extend(suspect.map(|suspect| Overrun { target: target.clone(), suspect }));
            }
        }
        // Calls that overran beside other work were held up by it.
        let is_call = |own: &Overrun| own.suspect.kind == OriginKind::Transfer;
        found.sort_by_key(|own| (is_call(own), Reverse(own.excess_ns())));
        let mut kept = Vec::<Overrun>::new();
        for own in found {
            if !kept.iter().any(|other| other.goes_with(&own)) {
                kept.push(own);
            }
        }
        kept.sort_by_key(|own| Reverse(own.excess_ns()));
        Ok((kept, whole))
    }

    pub(crate) fn explain_overrun(&self, Overrun { target, suspect }: &Overrun) -> Result<Why> {
        let mut search = Search::new(self, target);
        search.try_suspect(suspect.clone())?;
        search.try_together(0)?;
        let step: Step = self.summary.group().steps[target.step];
        let (finding, mut why) = (search.tried.swap_remove(0), Why { step, ..Why::default() });
        self.name(&mut why, &finding);
        why.answer = crate::words::overrun(&why);
        Ok(why)
    }

    /// The pieces of a step that are furthest over the others of their sort in their window.
    fn long_pieces(&self, target: &Target, whole: &mut bool) -> Result<Vec<Piece>> {
        let summary = &*self.summary;
        let mut windows: Vec<_> = summary.windows_of(&(target.phase..=target.phase)).collect();
        let pace = |&window: &u32| {
            let start_ns = window.checked_sub(1).map_or(0, |before| summary.window_end_ns(before));
            let events = summary.events_in(window..window + 1).max(1);
            Reverse(
                i128::from(summary.window_end_ns(window) - start_ns) * 1_024 / i128::from(events),
            )
        };
        windows.sort_by_key(pace);
        let (mut events, all) = (0, windows.len());
        windows.retain(|&window| {
            let affordable = events < SCAN_EVENTS;
            events += summary.events_in(window..window + 1);
            affordable
        });
        *whole &= windows.len() == all;
        windows.sort_unstable();

        let mut longest = Vec::new();
        for window in windows {
            let view = self.view(WindowId(window))?;
            let ranks = summary.plan.shards.par_iter().flat_map_iter(|shard| &shard.ranks);
            let long = ranks.flat_map_iter(|&rank| view.long_pieces(rank, target.notable_ns));
            let mut sorts = FxHashMap::<_, Vec<Piece>>::default();
            for piece in long.filter(|piece| piece.phase == target.phase).collect::<Vec<_>>() {
                sorts.entry((piece.region, piece.op, piece.gap)).or_default().push(piece);
            }
            for alike in sorts.into_values() {
                // A few long pieces may be all the stalls among many short ones.
                let usual_ns =
                    median(alike.iter().map(Piece::length_ns)).filter(|_| alike.len() > 8);
                let over = |piece: Piece| (piece.length_ns() - usual_ns.unwrap_or(0), piece);
                longest.extend(alike.into_iter().map(over));
            }
            longest.sort_by_key(|(over_ns, piece)| (Reverse(*over_ns), piece.place, piece.gap));
            longest.truncate(MAX_PIECES);
        }
        Ok(longest.into_iter().map(|(_, piece)| piece).collect())
    }
}

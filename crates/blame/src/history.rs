//! How long a piece of work usually takes: on its own rank in other steps, or else on its peers.
//!
//! It reads one tile a window and simulates nothing, so its times hold no waiting and no noise.

use std::rc::Rc;

use ripplecast_tile::{Phase, RegionId, WindowId};
use ripplecast_trace::{Op, RankId};
use rustc_hash::FxHashMap;

use crate::path::Piece;
use crate::rhythm::Norm;
use crate::view::track_rows;
use crate::{Result, Run};

/// How many other steps make a history, and how many are tried when most lack the piece.
const HISTORY_STEPS: usize = 7;
const TRIED_STEPS: usize = 24;
/// Peers are this many ranks spread over the job, and the nearest on either side.
const SPREAD_PEERS: u32 = 11;
const NEAR_PEERS: u32 = 2;
/// Profiles are forgotten once they hold this many pieces between them.
const KEPT_PIECES: usize = 2_000_000;

/// Pieces that may stand for each other: their region, their op, and whether they are gaps.
type Sort = (RegionId, Op, bool);

/// What one rank did in one phase.
#[derive(Debug, Default)]
pub(crate) struct Profile {
    /// The event and length of each piece, in order.
    pieces: FxHashMap<Sort, Vec<(u64, i64)>>,
    pub compute_ns: FxHashMap<RegionId, i64>,
}

impl Profile {
    /// The length of the piece that corresponds to the `number`th of `count` in another profile.
    fn counterpart_ns(&self, sort: &Sort, number: usize, count: usize) -> Option<i64> {
        let own = self.pieces.get(sort)?;
        if own.len() == count {
            return Some(own[number].1);
        }
        // The pieces cannot be paired, so only one longer than all of these stands out.
        own.iter().map(|&(_, length_ns)| length_ns).max()
    }
}

pub(crate) struct History<'a> {
    run: &'a Run,
    profiles: FxHashMap<(RankId, Phase), Rc<Profile>>,
    kept_pieces: usize,
}

impl<'a> History<'a> {
    pub fn new(run: &'a Run) -> Self {
        Self { run, profiles: FxHashMap::default(), kept_pieces: 0 }
    }

    /// The piece's length without noise.
    pub fn priced_ns(&self, piece: &Piece) -> Result<i64> {
        let sheet =
            self.run.sheet(piece.place.window, self.run.summary.place_of(piece.rank()).0)?;
        let column = if piece.gap { &sheet.priced.gap_ns } else { &sheet.priced.body_ns };
        Ok(column[piece.place.entry].min(piece.length_ns()))
    }

    /// A piece that no other step and no peer has usually takes no time.
    pub fn norm(&mut self, piece: &Piece) -> Result<Norm> {
        let sort = (piece.region, piece.op, piece.gap);
        let own = self.profile(piece.rank(), piece.phase)?;
        let alike = own.pieces.get(&sort).map_or(&[][..], Vec::as_slice);
        let Ok(number) = alike.binary_search_by_key(&piece.event, |&(event, _)| event) else {
            return Ok(Norm::default());
        };
        let mut lengths = Vec::new();
        for phase in self.other_phases(piece.phase, TRIED_STEPS) {
            let other = self.profile(piece.rank(), phase)?;
            lengths.extend(other.counterpart_ns(&sort, number, alike.len()));
            if lengths.len() == HISTORY_STEPS {
                break;
            }
        }
        if lengths.is_empty() {
            for peer in self.peers(piece.rank()) {
                let other = self.profile(peer, piece.phase)?;
                lengths.extend(other.counterpart_ns(&sort, number, alike.len()));
            }
        }
        Ok(Norm::of(&lengths).unwrap_or_default())
    }

    /// Steps to compare a phase with. Start-up and shut-down have none.
    pub fn other_phases(&self, phase: Phase, count: usize) -> Vec<Phase> {
        let summary = self.run.summary.of_group(self.run.summary.plan.group_at(phase));
        let group = summary.group();
        let like = group.step_index(phase).map(|step| summary.lengths.like(step, count));
        like.unwrap_or_default().into_iter().map(|step| group.phase_at(step)).collect()
    }

    pub fn peers(&self, rank: RankId) -> Vec<RankId> {
        let (ranks, groups) = (self.run.summary.plan.ranks(), &self.run.summary.plan.rank_group);
        let is_peer = |peer: &RankId| *peer != rank && groups[peer.index()] == groups[rank.index()];
        let spread = (0..SPREAD_PEERS).map(|part| (2 * part + 1) * ranks / (2 * SPREAD_PEERS));
        let near = rank.0.saturating_sub(NEAR_PEERS)..(rank.0 + NEAR_PEERS + 1).min(ranks);
        let mut peers: Vec<_> = spread.chain(near).map(RankId).filter(is_peer).collect();
        peers.sort_unstable();
        peers.dedup();
        peers
    }

    pub fn profile(&mut self, rank: RankId, phase: Phase) -> Result<Rc<Profile>> {
        if let Some(known) = self.profiles.get(&(rank, phase)) {
            return Ok(known.clone());
        }
        if self.kept_pieces > KEPT_PIECES {
            (self.profiles, self.kept_pieces) = Default::default();
        }
        let (shard, track) = self.run.summary.place_of(rank);
        let mut profile = Profile::default();
        for window in self.run.summary.windows_of(&(phase..=phase)) {
            let sheet = self.run.sheet(WindowId(window), shard)?;
            let rows = track_rows(&sheet.tile, track).skip_while(|row| row.phase < phase);
            for row in rows.take_while(|row| row.phase == phase) {
                let (action, priced) = (row.action, &sheet.priced);
                let gap = (!action.resumes).then_some((true, priced.gap_ns[row.entry]));
                let body = (action.events > 0).then_some((false, priced.body_ns[row.entry]));
                for (gap, length_ns) in gap.into_iter().chain(body) {
                    let alike = profile.pieces.entry((action.region, action.op, gap)).or_default();
                    alike.push((row.event, length_ns));
                    self.kept_pieces += 1;
                    if length_ns > 0 && (gap || action.op == Op::Compute) {
                        *profile.compute_ns.entry(action.region).or_default() += length_ns;
                    }
                }
            }
        }
        Ok(self.profiles.entry((rank, phase)).or_insert(Rc::new(profile)).clone())
    }
}

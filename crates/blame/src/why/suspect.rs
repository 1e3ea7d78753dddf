//! Work that overran, and what its removal gives back.

use std::ops::Range;

use ripplecast_tile::RegionId;
use ripplecast_trace::{Nanos, Op, RankId};

use super::search::Search;
use crate::answer::{OriginKind, WaitKind};
use crate::history::Yardstick;
use crate::norm::median;
use crate::path::{Hop, Piece};
use crate::{Removal, Result};

/// How long any loop may pause between its polls, and how long one that backs off may.
const PAUSE_NS: (i64, i64) = (2_000_000, 10_000_000);

/// A piece that overran, or all of a rank's compute in a step.
#[derive(Clone, Debug)]
pub(super) struct Suspect {
    /// Of a whole step, its longest piece on the path.
    pub piece: Piece,
    pub kind: OriginKind,
    pub region: RegionId,
    pub excess_ns: i64,
    /// How many pieces it covers.
    pub pieces: u32,
    /// `None` for time that is lost whenever it appears, such as the tracer's.
    pub yardstick: Option<Yardstick>,
    pub removal: Removal,
    /// Those in which its removal takes time out.
    pub windows: Range<u32>,
}

impl Suspect {
    pub fn of(
        piece: &Piece,
        kind: OriginKind,
        excess_ns: i64,
        yardstick: Option<Yardstick>,
    ) -> Self {
        let Piece { event, gap, region, place, .. } = *piece;
        let removal = Removal::Event { rank: place.rank, event, gap, by: Nanos(excess_ns) };
        let (piece, windows) = (*piece, place.window.0..place.window.0 + 1);
        Self { piece, kind, region, excess_ns, pieces: 1, yardstick, removal, windows }
    }

    pub fn rank(&self) -> RankId {
        self.piece.rank()
    }
}

/// A suspect with all that has to be removed along with it.
#[derive(Clone, Debug)]
pub(super) struct Finding {
    pub main: Suspect,
    /// More overruns of its rank in the same step.
    pub repeats: Vec<Suspect>,
    /// Other ranks that stalled in the same way at the same time.
    pub companions: Vec<Suspect>,
    /// Other ranks' calls that overran with it, though the trace does not link them to it.
    pub held: Vec<Suspect>,
    /// How many companions, and held calls, were too many to be removed.
    pub more_companions: u32,
    pub more_held: u32,
    /// Whether `main` is no likelier to be the origin than the held calls or the network are.
    pub undecided: bool,
    /// If so, ranks whose shorter overrun outside MPI ended just as those calls did.
    pub nearby: Vec<RankId>,
    /// The piece by which the critical path led to it.
    pub on_path: Piece,
    pub gain_ns: i64,
}

impl Finding {
    pub fn alone(main: Suspect) -> Self {
        Self {
            on_path: main.piece,
            main,
            repeats: Vec::new(),
            companions: Vec::new(),
            held: Vec::new(),
            more_companions: 0,
            more_held: 0,
            undecided: false,
            nearby: Vec::new(),
            gain_ns: 0,
        }
    }

    pub fn removed(&self) -> impl Iterator<Item = &Suspect> {
        self.own().chain(&self.companions).chain(&self.held)
    }

    pub fn windows(&self) -> Range<u32> {
        let span =
            |a: Range<u32>, b: &Suspect| a.start.min(b.windows.start)..a.end.max(b.windows.end);
        self.removed().fold(self.main.windows.clone(), span)
    }

    /// What its own rank lost.
    pub fn own(&self) -> impl Iterator<Item = &Suspect> {
        std::iter::once(&self.main).chain(&self.repeats)
    }

    pub fn excess_ns(&self) -> i64 {
        self.own().map(|own| own.excess_ns).sum()
    }

    pub fn companion_ranks(&self) -> u32 {
        self.companions.len() as u32 + self.more_companions
    }

    pub fn pieces(&self) -> u32 {
        self.own().map(|own| own.pieces).sum()
    }

    pub fn covers(&self, piece: &Piece) -> bool {
        self.removed().any(|own| own.pieces == 1 && own.piece.is(piece))
    }

    /// One of the held calls as a wait for the main suspect.
    pub fn hop_to(&self, held: &Piece) -> Piece {
        let entered_ns = held.hop.map_or(held.start_ns, |hop| hop.entered_ns);
        let hop = Hop { cause: self.main.rank(), kind: WaitKind::Unlinked, entered_ns };
        let start_ns = self.main.piece.end_ns.clamp(held.start_ns, held.end_ns);
        Piece { start_ns, hop: Some(hop), ..*held }
    }

    /// Whether it is calls of several ranks that the trace links to all that they waited for.
    pub fn is_all_transfers(&self) -> bool {
        let is_transfer = |own: &Suspect| own.kind == OriginKind::Transfer && !own.piece.unlinked;
        !self.held.is_empty() && self.removed().all(is_transfer)
    }

    /// Neither a detour nor a large crowd can be taken out of a run.
    pub fn is_removable(&self) -> bool {
        self.main.kind != OriginKind::Noise && self.more_companions + self.more_held == 0
    }
}

pub(super) fn kind_of(piece: &Piece) -> OriginKind {
    match piece.op {
        _ if piece.is_compute() => OriginKind::Compute,
        Op::Flush => OriginKind::Tracer,
        Op::OffCpu(_) => OriginKind::OffCpu,
        _ => OriginKind::Transfer,
    }
}

impl Search<'_> {
    /// The piece as a suspect, if it overran.
    pub fn suspect(&mut self, piece: &Piece) -> Result<Option<Suspect>> {
        let (priced_ns, kind) = (self.history.priced_ns(piece)?, kind_of(piece));
        if self.target.known == Some((piece.rank(), piece.event)) {
            return Ok(None);
        } else if matches!(kind, OriginKind::Tracer | OriginKind::OffCpu) {
            return Ok(Some(Suspect::of(piece, kind, priced_ns, None)));
        }
        let notable_ns = self.target.notable_ns;
        // What a step lost can be more than what began it, as when a rank that waits oversleeps.
        let least_ns = if self.target.unusual { notable_ns / 2 } else { notable_ns };
        let overrun = self.history.piece_overrun(piece, least_ns)?;
        // A loop of polls that backs off oversleeps by up to as long as it was kept waiting.
        let waited_ns = piece.hop.map_or(0, |hop| piece.start_ns - hop.entered_ns);
        let is_poll = !piece.gap && matches!(piece.op, Op::Test | Op::Probe);
        let is_poll = is_poll || overrun.is_some() && self.history.is_pause(piece)?;
        let overrun =
            overrun.filter(|&(ns, _)| !is_poll || ns > waited_ns.clamp(PAUSE_NS.0, PAUSE_NS.1));
        let noisy = !self.run.replayer.scenario().jitter.is_empty();
        let noise_ns = if noisy { piece.length_ns() - priced_ns } else { 0 };
        if noise_ns >= overrun.as_ref().map_or(notable_ns, |(excess_ns, _)| excess_ns + 1) {
            return Ok(Some(Suspect::of(piece, OriginKind::Noise, noise_ns, None)));
        }
        Ok(overrun.map(|(excess_ns, by)| Suspect::of(piece, kind, excess_ns, Some(by))))
    }

    /// All that a piece's rank computed in its step as one suspect, if that overran.
    pub fn step_suspect(&mut self, piece: &Piece) -> Result<Option<Suspect>> {
        let (summary, rank, window) = (&*self.run.summary, piece.rank(), piece.place.window);
        if self.target.known.is_some_and(|(known, _)| known == rank) {
            return Ok(None);
        }
        let overrun = self.history.step_overrun(piece, self.target.notable_ns)?;
        let (Some((excess_ns, by)), Some(step)) = (overrun, summary.plan.step_of(piece.phase))
        else {
            return Ok(None);
        };
        let own = self.history.profile(rank, piece.phase, window)?;
        let usual = self.history.model(rank, piece.phase, window)?;
        // Pauses between polls are waiting, and longest on the ranks that were held up.
        if 4 * (own.total_polling_ns() - usual.total_polling_ns()) >= 3 * excess_ns {
            return Ok(None);
        }
        // Beside its peers alone, a rank that took on more of the work is not slow.
        if self.target.alone {
            let mut counts = Vec::new();
            for &(peer, _) in &by.peers {
                counts.push(self.history.profile(peer, piece.phase, window)?.compute_pieces.into());
            }
            if median(counts) != Some(own.compute_pieces.into()) {
                return Ok(None);
            }
        }
        let added_ns = |region| own.compute_ns[region] - usual.compute_ns.get(region).unwrap_or(&0);
        let most = own.compute_ns.keys().map(|region| (added_ns(region), *region)).max();
        let (most_ns, region) = most.unwrap_or((0, piece.region));
        let added_ns = own.total_compute_ns() - usual.total_compute_ns();

        // A scenario's region takes in all whose paths contain it.
        let path = Some(summary.region_path(region))
            .filter(|path| !path.is_empty() && 5 * most_ns >= 4 * added_ns);
        let selected = own.compute_ns.iter().filter(|&(&other, _)| {
            let other = format!("/{}/", summary.region_path(other));
            path.is_none_or(|path| other.contains(&format!("/{path}/")))
        });
        let share = excess_ns as f64 / selected.map(|(_, &ns)| ns).sum::<i64>().max(1) as f64;
        let millionths = (share.min(1.) * 1e6) as u32;
        Ok(Some(Suspect {
            region,
            pieces: own.compute_pieces,
            removal: Removal::Compute { rank, step, region: path.map(Into::into), millionths },
            windows: summary.windows_of(&(piece.phase..=piece.phase)),
            ..Suspect::of(piece, OriginKind::Compute, excess_ns, Some(by))
        }))
    }
}

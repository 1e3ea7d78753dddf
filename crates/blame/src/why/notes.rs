//! Notes on whatever an answer rests on that the trace or the model does not hold.

use std::collections::BTreeMap;

use ripplecast_sim::loss::TimeKind;
use ripplecast_tile::Phase;
use ripplecast_trace::words::{counted, time};
use ripplecast_trace::{Collective, Nanos, Op, RankId};

use super::Losses;
use super::finding::Finding;
use super::search::Search;
use crate::answer::{GainTo, OriginKind, Why};
use crate::path::Piece;

/// A part of the path is worth a note from one part in so many of the step or wait.
const UNLINKED_PARTS: i64 = 20;
const UNEXPLAINED_PARTS: i64 = 4;
/// Any call may take this much longer than its messages cost.
const OVERHEAD_NS: i64 = 50_000;

/// Says first that the rank asked about lost more time itself than in its longest wait.
pub(super) fn own_delay(why: &mut Why, (table, bounds): Losses, (rank, phase): (RankId, Phase)) {
    let delays = table.delays_in(phase).filter(|delay| delay.rank == rank);
    let Some(most) = delays.max_by_key(|delay| delay.step_ns()) else { return };
    if most.step_ns() > why.duration_ns.0.max(bounds.notable_ns) && table.peers_of(rank).has_steps {
        let what = match most.column.kind {
            TimeKind::Calls | TimeKind::Transfers => {
                "lost more time in calls that no late partner explains"
            }
            _ => "stalled for longer than it waited",
        };
        why.answer = format!(
            "Rank {rank} itself {what} in step {}; ask about the step as a whole for that. {}",
            why.step, why.answer
        );
    }
}

impl Search<'_> {
    pub fn notes(&self, origin: Option<&Finding>) -> Vec<String> {
        let mut notes = origin.map(|origin| self.notes_on(origin)).unwrap_or_default();
        if self.is_hidden_by_cut {
            notes.push(
                "A stall of that time still delays its own group where the trace is cut off. The cut \
                 decides which group ends last, so the job may have lost more than the run gains."
                    .to_owned(),
            );
        }
        self.note_path(origin, &mut notes);
        notes
    }

    fn notes_on(&self, finding: &Finding) -> Vec<String> {
        let (Finding { piece, kind, held, .. }, mut notes) = (finding, Vec::new());
        let (rank, op) = (piece.rank(), piece.op.word());
        if finding.gain_to == GainTo::Run {
            notes.push(
                "The step's length does not show the stall, so the gain is to the whole run."
                    .to_owned(),
            );
        }
        if *kind == OriginKind::Noise {
            notes.push(
                "A detour cannot be taken out of a run, so its gain is an estimate.".to_owned(),
            );
        } else if self.table.peers_of(rank).master.is_some() {
            notes.push(format!(
                "Rank {rank} is a worker of a task farm. A replay keeps who did which task, so \
                 `diagnose` has a better figure for what the real job would gain."
            ));
        }
        if piece.may_have_overslept() {
            notes.push(
                "The time lies between a message's arrival and the next poll. A loop that backs off \
                 pauses longer after a longer wait."
                    .to_owned(),
            );
        } else if finding.is_undecided() {
            notes.push(match piece.unlinked {
                true => format!("The trace does not hold all that {op} can wait for."),
                false => "No late partner explains that time. `ripplecast record` also notes when \
                          a rank is off its processor, which would tell."
                    .to_owned(),
            });
        } else if let Some(first) = held.first() {
            notes.push(format!(
                "The trace does not link {} of other ranks, such as {} on rank {}, to the origin. \
                 They overran with it and ended with it, so they count as waiting for rank {rank}, \
                 and are shortened with it.",
                counted(held.len() as u64, "call"),
                first.op.word(),
                first.rank()
            ));
        } else if *kind == OriginKind::Transfer {
            notes.push(format!(
                "No late partner explains the time in {op}, and no other rank's call overran with \
                 it. Rank {rank} may have been off its processor, or what it waited for was slow."
            ));
        }
        notes
    }

    /// Notes the calls on the path, apart from the finding's, whose time the model takes as fixed.
    fn note_path(&self, finding: Option<&Finding>, notes: &mut Vec<String>) {
        let span_ns = &self.target.span_ns;
        let (mut unlinked, mut unexplained) = (BTreeMap::new(), BTreeMap::new());
        let is_call = |piece: &&Piece| piece.column().kind == TimeKind::Calls;
        for piece in self.path.iter().filter(is_call) {
            let fixed_ns = (piece.residual_ns - piece.noise_ns()).min(piece.within_ns(span_ns));
            if finding.is_some_and(|finding| finding.covers(piece)) {
            } else if piece.unlinked {
                *unlinked.entry(piece.op).or_default() += fixed_ns;
            } else if fixed_ns > OVERHEAD_NS {
                *unexplained.entry(piece.op).or_default() += fixed_ns;
            }
        }
        let is_guessed =
            |piece: &Piece| piece.hop.is_some() && piece.op == Op::Collective(Collective::Alltoall);
        if self.run.summary.plan.guesses_peers() && self.path.iter().any(is_guessed) {
            let note = "The path crosses an all-to-all, and the trace does not name the peers of \
                        all of those. The call may have waited for another member than is shown.";
            notes.push(note.to_owned());
        }
        let mut note = |times_ns: BTreeMap<Op, i64>, parts: i64, what: &str| {
            let all_ns: i64 = times_ns.values().sum();
            let most = times_ns.into_iter().max_by_key(|&(_, ns)| ns);
            if let Some((op, _)) = most.filter(|_| all_ns * parts >= self.target.duration_ns()) {
                notes.push(format!(
                    "{} of the critical path lies in calls, most in {}, {what}. That time counts \
                     as fixed, so a rank that they really waited for is not named.",
                    time(Nanos(all_ns)),
                    op.word()
                ));
            }
        };
        note(unlinked, UNLINKED_PARTS, "whose partners the trace does not hold");
        note(
            unexplained,
            UNEXPLAINED_PARTS,
            "and neither a late partner nor the network explains it",
        );
    }
}

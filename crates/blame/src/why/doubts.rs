//! Notes on whatever an answer rests on that the trace or the model does not hold.

use std::collections::BTreeMap;

use ripplecast_tile::{Phase, WindowId};
use ripplecast_trace::words::{counted, time};
use ripplecast_trace::{Collective, Nanos, Op, RankId};

use super::company::MAX_COMPANY;
use super::search::Search;
use super::suspect::{Finding, kind_of};
use crate::answer::{OriginKind, Verdict, Why};
use crate::history::History;
use crate::path::Piece;
use crate::rhythm::notable_ns;
use crate::{Result, Run, words};

/// A part of the path is worth a note from one part in so many of the step or wait.
const UNLINKED_PARTS: i64 = 20;
const UNEXPLAINED_PARTS: i64 = 4;
/// Any call may take this much longer than its messages cost.
const OVERHEAD_NS: i64 = 50_000;

impl Run {
    /// Notes a call of the rank asked about that took longer than its longest wait did.
    pub(super) fn note_own_calls(&self, why: &mut Why, phase: Phase, rank: RankId) -> Result<()> {
        let first = WindowId(self.summary.windows_of(&(phase..=phase)).start);
        let mut history = History::new(self);
        let own = history.profile(rank, phase, first)?;
        let calls = own.sorts.iter().filter(|((_, op, gap), _)| !gap && *op != Op::Compute);
        let longest = calls.map(|(&sort, alike)| (alike.longest_ns, sort)).max();
        let usual_ns = self.summary.lengths.usual_ns(self.summary.step_index(phase));
        let least_ns = why.duration_ns.0.max(notable_ns(usual_ns));
        if let Some((length_ns, sort @ (_, op, _))) = longest.filter(|&(ns, _)| ns > least_ns) {
            let model = history.model(rank, phase, first)?;
            let is_unusual =
                model.sorts.get(&sort).is_some_and(|own| 2 * own.longest_ns < length_ns);
            if why.verdict == Verdict::Healthy && is_unusual {
                why.verdict = Verdict::Undecided;
            }
            why.notes.push(format!(
                "Rank {rank} also spent {} in {} that no late partner explains. Ask about the step \
                 as a whole for that.",
                time(Nanos(length_ns)),
                words::op(op)
            ));
        }
        Ok(())
    }
}

impl Search<'_> {
    pub fn note_finding(&mut self, finding: &Finding) {
        let Finding { main, held, more_held, more_companions, undecided, .. } = finding;
        if main.kind == OriginKind::Noise {
            let note = "A detour cannot be taken out of a run, so its gain is an estimate.";
            self.notes.push(note.to_owned());
        } else if more_companions + more_held > 0 {
            self.notes.push(format!(
                "Over {MAX_COMPANY} ranks stalled together, so their number and the time that they \
                 cost are estimates, and the stall cannot be taken out of a run."
            ));
        }
        let (rank, op) = (main.rank(), words::op(main.piece.op));
        if *undecided {
            self.notes.push(match main.piece.unlinked {
                true => format!("The trace does not hold all that {op} can wait for."),
                false => "No late partner explains that time. `ripplecast record` also notes when \
                          a rank is off its processor, which would tell."
                    .to_owned(),
            });
        } else if let Some(first) = held.first() {
            self.notes.push(format!(
                "The trace does not link {} of other ranks, such as {} on rank {}, to the origin. \
                 They overran with it and ended with it, so they count as waiting for rank {rank}, \
                 and are shortened with it.",
                counted(held.len() as u64, "call"),
                words::op(first.piece.op),
                first.rank()
            ));
        } else if main.kind == OriginKind::Transfer {
            self.notes.push(format!(
                "No late partner explains the time in {op}, and no other rank's call overran with \
                 it. Rank {rank} may have been off its processor, or what it waited for was slow."
            ));
        }
    }

    /// Notes the calls on the path, apart from the finding's, whose time the model takes as fixed.
    pub fn note_path(&mut self, finding: Option<&Finding>) {
        let span_ns = &self.target.span_ns;
        let (mut unlinked, mut unexplained) = (BTreeMap::new(), BTreeMap::new());
        let is_call = |piece: &&Piece| kind_of(piece) == OriginKind::Transfer;
        for piece in self.seen().filter(is_call) {
            let fixed_ns = piece.residual_ns.min(piece.within_ns(span_ns));
            if finding.is_some_and(|finding| finding.covers(piece)) {
            } else if piece.unlinked {
                *unlinked.entry(piece.op).or_default() += fixed_ns;
            } else if fixed_ns > OVERHEAD_NS {
                *unexplained.entry(piece.op).or_default() += fixed_ns;
            }
        }
        let is_guessed =
            |piece: &Piece| piece.hop.is_some() && piece.op == Op::Collective(Collective::Alltoall);
        let mut legs = self.target.legs.iter().filter_map(|leg| self.followed.get(leg));
        if self.run.summary.plan.guesses_peers() && legs.any(|leg| leg.iter().any(is_guessed)) {
            let note = "The path crosses an all-to-all, and the trace does not name the peers of \
                        all of those. The call may have waited for another member than is shown.";
            self.notes.push(note.to_owned());
        }
        let mut note = |times_ns: BTreeMap<Op, i64>, parts: i64, what: &str| {
            let all_ns: i64 = times_ns.values().sum();
            let most = times_ns.into_iter().max_by_key(|&(_, ns)| ns);
            if let Some((op, _)) = most.filter(|_| all_ns * parts >= self.target.duration_ns()) {
                self.notes.push(format!(
                    "{} of the critical path lies in calls, most in {}, {what}. That time counts \
                     as fixed, so a rank that they really waited for is not named.",
                    time(Nanos(all_ns)),
                    words::op(op)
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

//! Notes on whatever an answer rests on that the trace or the model does not hold.

use std::collections::BTreeMap;

use ripplecast_sim::Activity;
use ripplecast_tile::Phase;
use ripplecast_trace::words::{counted, time};
use ripplecast_trace::{Collective, Nanos, Op, RankId};

use super::search::{Search, follow};
use super::suspect::{Finding, activity_of};
use crate::answer::{OriginKind, Verdict, Why};
use crate::path::{Leg, Piece};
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
        let books = self.books()?;
        let least_ns = why.duration_ns.0.max(books.notable_ns(self.summary.lengths.usual_ns));
        let calls = books
            .overruns_in(phase)
            .filter(|own| own.rank == rank && own.activity != Activity::Compute);
        let longest = calls
            .filter(|own| own.excess_ns as i64 > least_ns)
            .max_by_key(|own| own.excess_ns as i64);
        if let Some(piece) = longest.map(|own| self.locate(own)).transpose()?.flatten() {
            if why.verdict == Verdict::Healthy {
                why.verdict = Verdict::Undecided;
            }
            why.notes.push(format!(
                "Rank {rank} also spent {} in {} that no late partner explains. Ask about the step \
                 as a whole for that.",
                time(Nanos(piece.length_ns())),
                words::op(piece.op)
            ));
        }
        Ok(())
    }

    /// Says that the rank asked about was itself the one to stall, since its waits do not show that.
    pub(super) fn own_stall(
        &self,
        why: &Why,
        phase: Phase,
        rank: RankId,
    ) -> Result<Option<String>> {
        let books = self.books()?;
        let own = books.overruns_in(phase).filter(|own| {
            (own.rank, own.activity, own.is_ordinary) == (rank, Activity::Compute, false)
        });
        let lost = Nanos(own.map(|own| own.excess_ns as i64).sum());
        let least_ns = why.duration_ns.0.max(notable_ns(self.summary.lengths.usual_ns));
        Ok((lost.0 > least_ns).then(|| {
            format!("Rank {rank} itself stalled for {} in step {}; ask about the step as a whole for that.", time(lost), why.step)
        }))
    }

    /// A note on the compute that shut-down spent longest in, if that is a twentieth of the run and
    /// over a usual step. It has no like to be compared with.
    pub(crate) fn long_in_shut_down(&self) -> Result<Option<String>> {
        let (summary, phase) = (&*self.summary, self.summary.group().shut_down());
        let least_ns = summary.lengths.usual_ns.max(summary.outline.total().0 / UNLINKED_PARTS);
        let mut legs = Leg::of_phases(summary, &(phase..=phase));
        legs.retain(|leg| leg.length_ns() > least_ns && !summary.group().steps.is_empty());
        let long =
            follow(self, &legs)?.0.into_iter().filter(|own| own.is_compute() && own.phase == phase);
        let longest = long.max_by_key(Piece::length_ns).filter(|own| own.length_ns() > least_ns);
        Ok(longest.map(|own| words::long_shut_down(own.rank(), Nanos(own.length_ns()))))
    }
}

impl Search<'_> {
    pub fn note_finding(&mut self, finding: &Finding) {
        let Finding { piece, kind, held, .. } = finding;
        if *kind == OriginKind::Noise {
            let note = "A detour cannot be taken out of a run, so its gain is an estimate.";
            self.notes.push(note.to_owned());
        } else if self.books.excess.farm_of(finding.rank()).is_some() {
            self.notes.push(format!(
                "Other ranks did more of the work while rank {} stalled. A replay keeps who did \
                 what, so `diagnose` has a better figure for what the real job would gain.",
                finding.rank()
            ));
        }
        let (rank, op) = (piece.rank(), words::op(piece.op));
        if piece.may_have_overslept() {
            self.notes.push(
                "The time lies between a message's arrival and the next poll. A loop that backs off \
                 pauses longer after a longer wait, and the candidates stalled shortly before."
                    .to_owned(),
            );
        } else if finding.is_undecided() {
            self.notes.push(match piece.unlinked {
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
                words::op(first.op),
                first.rank()
            ));
        } else if *kind == OriginKind::Transfer {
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
        let is_call = |piece: &&Piece| activity_of(piece) == Activity::Calls;
        for piece in self.path.iter().filter(is_call) {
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
        if self.run.summary.plan.guesses_peers() && self.path.iter().any(is_guessed) {
            let note = "The path crosses an all-to-all, and the trace does not name the peers of \
                        all of those. The call may have waited for another member than is shown.";
            self.notes.push(note.to_owned());
        }
        if !self.is_whole {
            self.notes
                .push("Only the longest parts of the step's critical path were followed.".into());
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

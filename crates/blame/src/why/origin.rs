//! A finding as users see it.

use std::collections::{BTreeMap, BTreeSet};

use ripplecast_sim::loss::thresholds::FEWEST;
use ripplecast_tile::Phase;
use ripplecast_trace::{Nanos, Op, RankId};

use super::finding::Finding;
use super::search::Search;
use crate::answer::{
    Evidence, OffCpuCause, Origin, OriginKind, Recurrence, Unexplained, Verdict, Why,
};
use crate::bounds::OTHER_KIND;
use crate::incident::Entry;
use crate::path::Piece;
use crate::stats::period;
use crate::{Removal, Result};

/// Of more candidates or companions, only so many are listed.
const MOST_RANKS: usize = 128;

impl Search<'_> {
    /// Gives a finding as the answer's origin, or its ranks as the candidates.
    pub fn name(&self, why: &mut Why, finding: &Finding) -> Result<()> {
        let (summary, piece) = (&self.run.summary, &finding.piece);
        why.removal.clone_from(&finding.removal);
        if !finding.is_undecided() {
            let mut origin =
                Origin { recurrence: self.recurrence(finding), ..self.origin(finding) };
            if finding.kind == OriginKind::Compute {
                origin.cause = match self.run.absence_in(
                    self.table,
                    (piece.rank(), piece.phase),
                    &finding.entries,
                )? {
                    None if !piece.gap => {
                        self.was_running(finding)?.then_some(OffCpuCause::Running)
                    }
                    cause => cause,
                };
            }
            self.run.add_source(&mut origin)?;
            (why.verdict, why.origin) = (Verdict::Origin, Some(origin));
            return Ok(());
        }
        why.verdict = Verdict::Undecided;
        why.candidates = finding.candidates.iter().copied().take(MOST_RANKS).collect();
        let late = BTreeSet::from_iter(finding.held.iter().chain([piece]).map(|it| it.rank()));
        let ranks = finding.entries.iter().map(|entry| match entry {
            Entry::Slowdown(slowdown, _) => slowdown.ranks,
            Entry::Delay(_) => late.len() as u32,
        });
        why.unexplained = Some(Unexplained {
            op: piece.op.word().to_owned(),
            region: summary.region_name(piece.region).to_owned(),
            region_path: summary.region_path(piece.region).to_owned(),
            excess_ns: Nanos(finding.excess_ns),
            gain_ns: Some(Nanos(finding.gain_ns)),
            ranks: ranks.max().unwrap_or(1),
            candidates: finding.candidates.len() as u32,
            start_ns: Nanos(piece.own_start_ns()),
            end_ns: Nanos(piece.end_ns),
        });
        Ok(())
    }

    /// What a finding's removal takes off, with the evidence. In a stretch of steps, an event is shortened by
    /// their mean, and `--mend` takes that step's own excess.
    fn measured(&self, finding: &Finding) -> (i64, Vec<Evidence>) {
        let (source, phase) = ((&*self.run.summary.plan, self.table), finding.piece.phase);
        let is_of_events = matches!(finding.removal.first(), Some(Removal::Event { .. }));
        let (mut excess_ns, mut evidence) = (finding.excess_ns, Vec::new());
        for entry in &finding.entries {
            evidence.extend(match entry {
                Entry::Delay(delay) if !is_of_events && delay.phases.contains(&phase) => {
                    let part = self.table.part(source.0, delay, phase..=phase);
                    excess_ns += part.excess_ns - delay.step_ns();
                    Entry::Delay(&part).evidence(source)
                }
                _ => entry.evidence(source),
            });
        }
        (excess_ns, evidence)
    }

    pub fn origin(&self, finding: &Finding) -> Origin {
        let (summary, piece) = (&self.run.summary, &finding.piece);
        let node = summary.plan.node_of(piece.rank());
        let nodes =
            finding.companions.iter().take(MOST_RANKS).map(|&it| summary.plan.node_of(it).id);
        let scenario = self.run.replayer.scenario().then(&Removal::scenario(&finding.removal));
        let (excess_ns, evidence) = self.measured(finding);
        Origin {
            rank: piece.rank(),
            node: node.id,
            host: node.host.clone(),
            step: summary.plan.step_of(piece.phase),
            region: summary.region_name(piece.region).to_owned(),
            region_path: summary.region_path(piece.region).to_owned(),
            kind: finding.kind,
            cause: if let (Op::OffCpu(why), false) = (piece.op, piece.gap) {
                Some(why.into())
            } else {
                None
            },
            excess_ns: Nanos(excess_ns),
            evidence,
            gain_ns: Nanos(finding.gain_ns),
            gain_to: finding.gain_to,
            gain_doubt: self.doubt(finding),
            unless_worked: self.listener_behind(finding),
            scenario: if finding.removal.is_empty() { Vec::new() } else { scenario.words() },
            companions: finding.companions.len() as u32,
            companion_ranks: finding.companions.iter().copied().take(MOST_RANKS).collect(),
            companion_nodes: BTreeSet::from_iter(nodes).into_iter().collect(),
            pieces: finding.pieces,
            recurrence: None,
            start_ns: Nanos(piece.own_start_ns()),
            end_ns: Nanos(piece.end_ns),
            event: piece.event,
            op: piece.op.word().to_owned(),
            before_event: piece.gap,
            call_path: Vec::new(),
            previous_call_path: Vec::new(),
            sampled_call_path: Vec::new(),
            file_bytes: None,
            work: None,
        }
    }

    /// A rank on the critical path whose wait beside the finding may be only its listening thread's.
    fn listener_behind(&self, finding: &Finding) -> Option<RankId> {
        let plan = &self.run.summary.plan;
        let waits = self.path.iter().filter(|piece| piece.is_loop && piece.hop.is_some());
        let later = waits.filter(|piece| piece.end_ns >= finding.piece.end_ns).map(Piece::rank);
        later.filter(|&rank| plan.listened_by(rank).waiting_ns > 0).min()
    }

    /// Whether a recording shows that its rank spent most of the excess on its processor.
    fn was_running(&self, Finding { piece, excess_ns, pieces, .. }: &Finding) -> Result<bool> {
        let Some(chunks) = self.run.chunks.as_ref().filter(|it| it.has_cpu_times() && *pieces == 1)
        else {
            return Ok(false);
        };
        let body = chunks.holding(piece.rank(), piece.event)?;
        let block = body.event((piece.event - body.first_event) as usize);
        // What a scenario adds to a block is in no record.
        let unexplained_ns = block.cpu_time().map(|ran| piece.length_ns() - ran.0);
        Ok(unexplained_ns.is_some_and(|ns| 4 * ns < *excess_ns))
    }

    /// All the steps in which its rank lost about as much, if they are several.
    fn recurrence(&self, finding: &Finding) -> Option<Recurrence> {
        let mut steps_ns = BTreeMap::<_, i64>::new();
        let is_like = |kind| finding.entries.iter().any(|entry| entry.column().kind == kind);
        for delay in
            self.table.delays_of(finding.rank()).iter().filter(|it| is_like(it.column.kind))
        {
            let phases = (delay.phases.start().0..=delay.phases.end().0).map(Phase);
            for step in phases.filter_map(|phase| self.run.summary.plan.step_of(phase)) {
                *steps_ns.entry(step).or_default() += delay.step_ns();
            }
        }
        let excess_ns = finding.excess_ns as f64;
        steps_ns.retain(|_, ns| {
            (excess_ns / OTHER_KIND..excess_ns * OTHER_KIND).contains(&(*ns as f64))
        });
        let steps = Vec::from_iter(steps_ns.keys().copied());
        (steps.len() >= FEWEST).then(|| Recurrence {
            steps: steps.len() as u32,
            first_step: steps[0],
            last_step: steps[steps.len() - 1],
            period: period(
                &Vec::from_iter(steps.iter().map(|step| step.0)),
                &self.run.summary.plan.group_of(finding.rank()).steps,
            ),
            excess_ns: Nanos(steps_ns.values().sum()),
            estimated: false,
        })
    }
}

//! A run's times for every event of some ranks, in batches of bounded size.
//!
//! The events themselves are in the trace's chunks. Event numbers tie the two together.

use std::ops::{Range, RangeInclusive};

use ripplecast_sim::Walk;
use ripplecast_tile::{Edit, Label, Phase, RegionId, WindowId};
use ripplecast_trace::{Nanos, Op, RankId};

use crate::{Result, Run};

/// One event, or a polling loop that counts as one call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timed {
    pub start: Nanos,
    pub end: Nanos,
    /// The end of an [`Op::OffCpu`] that starts as it ends, even in another step, or else its own.
    pub absent_until: Nanos,
    pub events: u32,
    pub phase: Phase,
    /// How long it waited for the last of its partners to begin, and if it did, that partner.
    pub waited: Nanos,
    pub awaited: RankId,
    /// With what it is, if a changed program adds it. It then has no events.
    pub edit: Edit,
    pub label: Label,
    pub op: Op,
    pub region: RegionId,
}

impl Timed {
    /// The times of the `number`th of its events, given that event's recorded times and the first
    /// one's recorded start. A loop's polls stay where they were, as far as the loop still lasts.
    pub fn event(&self, number: u32, recorded: Range<Nanos>, first_start: Nanos) -> Range<Nanos> {
        let moved = |time: Nanos| (self.start + (time - first_start)).min(self.end);
        moved(recorded.start)..if number + 1 == self.events {
            self.end
        } else {
            moved(recorded.end)
        }
    }
}

/// Consecutive events of one rank.
#[derive(Clone, Debug, Default)]
pub struct Retimed {
    pub rank: RankId,
    pub first_event: u64,
    pub entries: Vec<Timed>,
}

pub struct Retimer<'a> {
    run: &'a Run,
    phases: Vec<RangeInclusive<Phase>>,
    ranks: Vec<u32>,
    walk: Option<Walk>,
    windows: Range<u32>,
    /// For each rank, what is known of its event that a window's end divided.
    opened: Vec<Opened>,
}

#[derive(Clone, Copy, Default)]
struct Opened {
    label: Label,
    start: Nanos,
    waited: Nanos,
    awaited: RankId,
}

impl Run {
    /// `ranks` are ascending.
    pub fn retimer(
        &self,
        phases: Vec<RangeInclusive<Phase>>,
        ranks: impl IntoIterator<Item = u32>,
    ) -> Retimer<'_> {
        let ranks = Vec::from_iter(ranks);
        let (windows, opened) =
            (self.summary.windows_of_any(&phases), vec![Opened::default(); ranks.len()]);
        Retimer { run: self, phases, ranks, walk: None, windows, opened }
    }
}

impl Retimer<'_> {
    pub fn is_done(&self) -> bool {
        self.windows.is_empty()
    }

    /// The next whole windows, until they hold `entries` between them. Ranks come in order.
    pub fn next_batch(&mut self, entries: usize) -> Result<Option<Vec<Retimed>>> {
        if self.windows.is_empty() {
            return Ok(None);
        }
        let empty = |rank| Retimed { rank: RankId(rank), ..Retimed::default() };
        let (mut batch, mut held) = (self.ranks.iter().copied().map(empty).collect::<Vec<_>>(), 0);
        while held < entries
            && let Some(window) = self.windows.next()
        {
            let walk = match &mut self.walk {
                Some(walk) => walk,
                None => self.walk.insert(self.run.walk(WindowId(window))?),
            };
            let view = self.run.step_in_detail(walk)?;
            view.expand(self.ranks.iter().copied())?;
            for (own, opened) in batch.iter_mut().zip(&mut self.opened) {
                let is_wanted = |phase| self.phases.iter().any(|wanted| wanted.contains(&phase));
                let mut next_event = u64::MAX;
                for call in view.calls(own.rank)? {
                    if let (Op::OffCpu(_), Some(last)) = (call.action.op, own.entries.last_mut())
                        && (call.event, call.start_ns) == (next_event, last.end.0)
                    {
                        last.absent_until = Nanos(call.end_ns);
                    }
                    if !is_wanted(call.phase) {
                        continue;
                    }
                    if !call.action.resumes {
                        let (start, label) = (Nanos(call.start_ns), call.action.label);
                        *opened = Opened { start, label, ..Opened::default() };
                    }
                    if let Some(need) = call.can_wait().then(|| call.awaited()).flatten() {
                        opened.waited += need.arrival.time - Nanos(call.start_ns);
                        opened.awaited = need.arrival.rank;
                    }
                    if call.action.has_residual() {
                        if own.entries.is_empty() {
                            own.first_event = call.event;
                        }
                        let (end, events) = (Nanos(call.end_ns), call.action.events);
                        let (Opened { start, waited, awaited, label }, phase) =
                            (*opened, call.phase);
                        own.entries.push(Timed {
                            start,
                            end,
                            absent_until: end,
                            events,
                            phase,
                            waited,
                            awaited,
                            edit: call.action.edit,
                            label,
                            op: call.action.op,
                            region: call.action.region,
                        });
                        next_event = call.event + u64::from(events);
                        held += 1;
                    }
                }
            }
        }
        batch.retain(|own| !own.entries.is_empty());
        Ok(Some(batch))
    }
}

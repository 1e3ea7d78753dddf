//! An incident as it is named, removed and priced.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ripplecast_sim::loss::{LossTable, TimeKind};
use ripplecast_tile::{GraphPlan, Phase, RegionId};
use ripplecast_trace::{Op, RankId};

use crate::answer::{GainTo, OriginKind, WaitKind};
use crate::incident::{Entry, Incident, by_rank};
use crate::path::{Hop, Piece};
use crate::view::Call;
use crate::{Mend, Removal, Result, Run};

/// Up to so many entries are taken out event by event, and more by clauses that they share.
const MOST_EVENTS: usize = 128;
/// Entries that add up to one part in so many of an incident may stay beside its events.
const TRIFLE_PARTS: i64 = 16;

#[derive(Clone, Debug)]
pub(super) struct Finding<'a> {
    /// The event that holds most of its rank's excess.
    pub piece: Piece,
    pub kind: OriginKind,
    /// Those of its rank.
    pub entries: Vec<Entry<'a>>,
    pub excess_ns: i64,
    /// How many pieces that is spread over.
    pub pieces: u32,
    /// Other ranks that stalled in the same way in the same step.
    pub companions: BTreeSet<RankId>,
    /// Other ranks' calls that overran with it, though the trace does not link them to it.
    pub held: Vec<Piece>,
    /// Unless it is empty, these are as likely to have begun it as its own rank, and so is the network.
    pub candidates: BTreeSet<RankId>,
    /// The piece by which the critical path led to it.
    pub on_path: Piece,
    /// Empty if nothing can take it out.
    pub removal: Vec<Removal>,
    /// Those in which its removal takes time out.
    pub windows: Range<u32>,
    pub gain_ns: i64,
    pub gain_to: GainTo,
}

/// The ranks that have an entry.
fn ranks_of<'a>(table: &'a LossTable, entry: Entry<'a>) -> &'a [RankId] {
    match entry {
        Entry::Delay(delay) => std::slice::from_ref(&delay.rank),
        Entry::Slowdown(slowdown, only) => {
            let ranks = &table.peers[slowdown.peers as usize].ranks;
            only.and_then(|rank| ranks.binary_search(&rank).ok())
                .map_or(ranks, |at| &ranks[at..=at])
        }
    }
}

impl<'a> Finding<'a> {
    pub fn rank(&self) -> RankId {
        self.piece.rank()
    }

    pub fn is_undecided(&self) -> bool {
        !self.candidates.is_empty()
    }

    pub fn covers(&self, piece: &Piece) -> bool {
        self.held.iter().chain([&self.piece]).any(|own| own.is(piece))
    }

    /// One of the held calls as a wait for the finding's rank.
    pub fn hop_to(&self, held: &Piece) -> Piece {
        let hop = Hop { cause: self.rank(), kind: WaitKind::Unlinked };
        let start_ns = self.piece.end_ns.clamp(held.own_start_ns(), held.end_ns);
        Piece { start_ns, hop: Some(hop), ..*held }
    }

    /// A call as a wait for the finding's rank, if it is one of those that overran with it.
    pub fn held_call(&self, call: &Call) -> Option<Piece> {
        self.held.iter().find(|held| held.place == call.place).map(|held| self.hop_to(held))
    }

    /// The part of a call after its release.
    pub fn released(&self, call: &Call) -> Piece {
        let need = call.binding().filter(|need| need.arrival.rank != RankId::NONE);
        self.held_call(call).unwrap_or_else(|| Piece::of(call, need.as_ref()))
    }

    /// Some excess that nothing takes out yet.
    pub fn at(piece: Piece, excess_ns: i64, gain_to: GainTo) -> Self {
        let (entries, companions, held, candidates, removal, windows) = Default::default();
        let kind = match piece.column().kind {
            TimeKind::Compute | TimeKind::Polling => OriginKind::Compute,
            TimeKind::Calls | TimeKind::Transfers => OriginKind::Transfer,
            TimeKind::Files => OriginKind::Io,
            TimeKind::OffCpu => OriginKind::OffCpu,
            TimeKind::Tracer => OriginKind::Tracer,
        };
        #[rustfmt::skip]
        let finding = Self {
            piece, kind, entries, excess_ns, pieces: 1, companions, held, candidates,
            on_path: piece, removal, windows, gain_ns: 0, gain_to,
        };
        finding
    }

    /// The first incident, to be removed with the others. It has no gain yet.
    pub fn of(
        (run, table): (&Run, &'a LossTable),
        incidents: &[&Incident<'a>],
        (on_path, gain_to): (Option<Piece>, GainTo),
    ) -> Result<Option<Self>> {
        let (lead, phase) = (incidents[0], incidents[0].phase);
        let rank = lead.rank.or(on_path.map(|piece| piece.rank()));
        let is_own =
            |entry: &Entry| rank.is_none_or(|rank| ranks_of(table, *entry).contains(&rank));
        let entries = Vec::from_iter(lead.entries.iter().copied().filter(is_own));
        let Some(&largest) = entries.first() else { return Ok(None) };
        let rank = rank.unwrap_or(ranks_of(table, largest)[0]);
        let Some(located) = run.locate(table, (rank, phase), largest)? else { return Ok(None) };
        let excess_ns = match lead.rank {
            Some(_) => entries.iter().map(|entry| entry.excess_ns()).sum(),
            None => lead.size_ns(),
        };
        let mut finding = Self::at(located.piece(run)?, excess_ns, gain_to);
        // A stall is not spread over a step's pieces because its rank also lost a trifle in them.
        if located.removal().is_none() || largest.excess_ns() < excess_ns - excess_ns / TRIFLE_PARTS
        {
            finding.pieces = entries.iter().map(|entry| entry.pieces() as u32).sum();
        }
        finding.entries = entries;
        finding.on_path = on_path.unwrap_or(finding.piece);
        finding.companions = incidents[1..].iter().filter_map(|incident| incident.rank).collect();
        finding.take_out((run, table), incidents)?;
        if finding.kind == OriginKind::Transfer && !finding.decide(run, lead.rank.is_some())? {
            let lost_ns = by_rank(lead.entries.iter().copied());
            let late = lead.entries.iter().filter(|entry| 2 * lost_ns[&entry.rank()] >= excess_ns);
            finding.candidates = late.flat_map(|&entry| ranks_of(table, entry)).copied().collect();
        }
        Ok(Some(finding))
    }

    /// Works out what removes some incidents: their events if they lie in single ones, or else `--mend`.
    fn take_out(
        &mut self,
        (run, table): (&Run, &LossTable),
        incidents: &[&Incident],
    ) -> Result<()> {
        let (phase, least_ns) = (incidents[0].phase, self.excess_ns / TRIFLE_PARTS);
        let mut all = Vec::from_iter(
            incidents.iter().flat_map(|it| it.all_entries().map(|entry| (it.phase, entry))),
        );
        all.extend(held_later(run, table, incidents[0]));
        let (mut events, mut left) = (Vec::new(), Vec::new());
        for &(_, entry) in all.iter().filter(|it| it.0 == phase && all.len() <= MOST_EVENTS) {
            let (ranks, mut event) = (ranks_of(table, entry), None);
            for &rank in ranks.iter().take(MOST_EVENTS) {
                let Some(located) = run.locate(table, (rank, phase), entry)? else { continue };
                if entry.column().kind == TimeKind::Calls
                    && rank != self.rank()
                    && 2 * entry.excess_ns() >= self.excess_ns
                {
                    // Its rank may be one of the few that a slowdown spared.
                    let piece = located.piece(run)?;
                    self.held.extend((2 * piece.work_ns() >= entry.excess_ns()).then_some(piece));
                }
                event =
                    located.removal().filter(|_| ranks.len() == 1).map(|it| (it, located.window()));
            }
            left.extend(event.is_none().then_some(entry));
            events.extend(event);
        }
        let left_ns = left.iter().map(|entry| entry.excess_ns()).sum::<i64>();
        let has_events = !events.is_empty() && !run.replayer.model().divides_compute;
        let windows: Vec<_> =
            if has_events && left_ns <= least_ns && all.iter().all(|it| it.0 == phase) {
                let windows = events.iter().map(|&(_, window)| window..window + 1).collect();
                self.leave_out(&left);
                self.removal = events.into_iter().map(|(event, _)| event).collect();
                windows
            } else {
                self.removal =
                    Removal::of_clauses(&Mend::scenario(&mends(&run.summary.plan, table, &all)));
                all.iter().map(|&(phase, _)| run.summary.windows_of(&(phase..=phase))).collect()
            };
        self.windows = windows
            .into_iter()
            .reduce(|a, b| a.start.min(b.start)..a.end.max(b.end))
            .unwrap_or(0..0);
        Ok(())
    }

    /// An origin states only what its removal takes out.
    fn leave_out(&mut self, trifles: &[Entry]) {
        let rank = Some(self.rank());
        let is_left = |entry: &mut Entry| {
            entry.rank() == rank
                && trifles.iter().any(|it| (it.rank(), it.column()) == (rank, entry.column()))
        };
        self.excess_ns -= self.entries.extract_if(.., is_left).map(Entry::excess_ns).sum::<i64>();
    }

    /// Of calls that ended late together, makes its own the only one that can have held up the others.
    fn decide(&mut self, run: &Run, is_alone: bool) -> Result<bool> {
        if is_alone {
            return Ok(!self.piece.unlinked && !self.piece.may_have_overslept());
        }
        let late = Vec::from_iter([self.piece].into_iter().chain(self.held.iter().copied()));
        let mut partners = Vec::new();
        for piece in &late {
            partners
                .push(Vec::from_iter(run.view(piece.place.window)?.call(piece.place)?.senders()));
        }
        let only = |is_it: &dyn Fn(usize) -> bool| {
            let mut found = (0..late.len()).filter(|&at| is_it(at));
            found
                .next()
                .filter(|_| found.next().is_none() && (2..MOST_EVENTS).contains(&late.len()))
        };
        let waits_for_nobody = |at: usize| {
            !late[at].unlinked
                && matches!(late[at].op, Op::Isend | Op::Issend | Op::Irecv | Op::Start | Op::Bsend)
        };
        // Of two partners either may have held up the other, but many have only one in common.
        let is_hub = |at: usize| {
            let mut others = partners.iter().enumerate().filter(|own| own.0 != at);
            late.len() > 2 && others.all(|(_, partners)| partners.contains(&late[at].rank()))
        };
        let found = only(&waits_for_nobody).or_else(|| only(&is_hub));
        if let Some(at) = found.and_then(|at| at.checked_sub(1)) {
            std::mem::swap(&mut self.piece, &mut self.held[at]);
        }
        Ok(found.is_some())
    }
}

/// The clauses that select some entries.
fn mends(plan: &GraphPlan, table: &LossTable, entries: &[(Phase, Entry)]) -> Vec<Mend> {
    let mut sets = BTreeMap::<_, (BTreeSet<RankId>, BTreeSet<RegionId>)>::new();
    for &(phase, entry) in entries {
        let set =
            sets.entry((phase, matches!(entry, Entry::Delay(_)), entry.column().kind)).or_default();
        set.0.extend(ranks_of(table, entry));
        set.1.insert(entry.column().region);
    }
    let mend =
        |((phase, is_delay, kind), (ranks, regions)): ((_, _, _), (BTreeSet<_>, BTreeSet<_>))| {
            let mend = if is_delay {
                Mend::delays()
            } else {
                Mend::slowdowns().regions(plan, &Vec::from_iter(regions))
            };
            mend.ranks(plan, &Vec::from_iter(ranks)).phase(plan, phase).kinds(&[kind])
        };
    sets.into_iter().map(mend).collect()
}

/// The calls that a stall held up in later steps, in a trace with calls that are not modelled. They
/// keep their lengths in a replay, so the stall gives nothing back unless they are shortened with it.
/// Unlike a new fault, they do not make their step long.
fn held_later<'a>(run: &Run, table: &'a LossTable, stall: &Incident) -> Vec<(Phase, Entry<'a>)> {
    let (summary, size_ns) =
        (run.summary.of_group(run.summary.plan.group_at(stall.phase)), stall.size_ns());
    let (mut held, group) = (Vec::new(), summary.group());
    let Some(mut last) =
        group.step_index(stall.phase).filter(|_| !summary.plan.unmodelled.is_empty())
    else {
        return held;
    };
    for step in last + 1..group.steps.len() {
        // Not every step has such calls, so a stall is followed over as many as it would fill.
        if (step - last - 1) as i64 * summary.lengths.usual_ns > size_ns
            || 2 * summary.lengths.excess_ns(step) > size_ns
        {
            break;
        }
        let phase = group.phase_at(step);
        for incident in Incident::all_in(table, phase) {
            if incident.is_in_calls()
                && (size_ns / 2..size_ns + size_ns / 4).contains(&incident.size_ns())
            {
                held.extend(incident.entries.iter().map(|&entry| (phase, entry)));
                last = step;
            }
        }
    }
    held
}

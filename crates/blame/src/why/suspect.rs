//! What one rank lost in one step, with all that has to be taken out along with it.
//!
//! Every part of it is an entry of the books. Only where its events lie is looked up in detail.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ripplecast_sim::{Activity, Shortening};
use ripplecast_tile::{Phase, RegionId, WindowId, WorkKind};
use ripplecast_trace::{Nanos, Op, RankId, Unmodelled};

use crate::answer::{OriginKind, Recurrence, WaitKind};
use crate::books::Books;
use crate::excess::{Overrun, Slowdown};
use crate::path::{Hop, Piece};
use crate::stats::period;
use crate::thresholds::{FEWEST, OTHER_KIND};
use crate::{Removal, Result, Run, mend};

/// So many overruns are taken out event by event, and the others by so many clauses.
const MOST_EVENTS: usize = 128;
const MOST_CLAUSES: usize = 64;
/// An overrun's other pieces are looked for so many windows from its longest.
const NEAR_WINDOWS: u32 = 4;

pub(super) fn activity_of(piece: &Piece) -> Activity {
    if piece.gap { Activity::Compute } else { Activity::of(WorkKind::of(piece.op)) }
}

/// A piece's part that is work: all of it, or for a call what no message's cost explains.
pub(super) fn work_ns(piece: &Piece) -> i64 {
    if activity_of(piece) == Activity::Calls { piece.residual_ns } else { piece.length_ns() }
}

/// The entries of the books in one step that have one owner.
#[derive(Clone, Debug, Default)]
pub(crate) struct Incident {
    pub overruns: Vec<Overrun>,
    /// Cut down to the step.
    pub slowdowns: Vec<Slowdown>,
}

impl Incident {
    /// By owner. Ranks that are slow throughout are left out, since no step of theirs stands out.
    pub fn all_in(books: &Books, phase: Phase) -> BTreeMap<Option<RankId>, Self> {
        let mut all = BTreeMap::<_, Self>::new();
        for own in books.overruns_in(phase).filter(|own| !own.is_ordinary) {
            all.entry(own.owner).or_default().overruns.push(own.clone());
        }
        for own in
            books.excess.faults().1.filter(|own| !own.is_throughout && own.phases.contains(&phase))
        {
            let own = Slowdown { phases: phase..=phase, excess_ns: own.a_step_ns(), ..own.clone() };
            all.entry(own.owner).or_default().slowdowns.push(own);
        }
        all
    }

    /// Without steps, a phase is the whole run, and only this overrun's window holds its like.
    pub fn around(run: &Run, books: &Books, own: &Overrun) -> BTreeMap<Option<RankId>, Self> {
        let mut all = Self::all_in(books, own.phase);
        if run.summary.plan.group_of(own.rank).steps.len() < FEWEST {
            for incident in all.values_mut() {
                let is_like =
                    |other: &Overrun| other.rank != own.rank && other.window == own.window;
                incident.overruns.retain(|other| other == own || is_like(other));
            }
        }
        all
    }

    /// Each entry's rank, activity, region and excess.
    fn parts(&self) -> impl Iterator<Item = (RankId, Activity, Option<RegionId>, f32)> {
        let overruns =
            self.overruns.iter().map(|own| (own.rank, own.activity, own.only(), own.excess_ns));
        overruns.chain(
            self.slowdowns.iter().map(|own| (own.rank, own.activity, own.region, own.excess_ns)),
        )
    }

    pub fn ranks_ns(&self) -> BTreeMap<RankId, i64> {
        let mut ranks = BTreeMap::new();
        self.parts().for_each(|(rank, .., ns)| *ranks.entry(rank).or_default() += ns as i64);
        ranks
    }

    /// The most that one rank lost in it.
    pub fn size_ns(&self) -> i64 {
        self.ranks_ns().into_values().max().unwrap_or(0)
    }

    /// Where a rank lost most.
    pub fn place(&self, rank: RankId) -> Option<(Activity, Option<RegionId>)> {
        self.parts()
            .filter(|own| own.0 == rank)
            .max_by(|a, b| a.3.total_cmp(&b.3))
            .map(|own| (own.1, own.2))
    }

    /// What its ranks lost in compute, or away.
    pub fn outside_calls_ns(&self) -> i64 {
        self.parts().filter(|own| own.1 != Activity::Calls).map(|own| own.3 as i64).sum()
    }

    pub fn is_in_calls(&self) -> bool {
        self.parts().all(|own| own.1 == Activity::Calls)
    }

    pub fn add(&mut self, other: &Self) {
        self.overruns.extend_from_slice(&other.overruns);
        self.slowdowns.extend_from_slice(&other.slowdowns);
    }
}

/// An incident as it is named, removed and priced.
#[derive(Clone, Debug)]
pub(super) struct Finding {
    /// The longest piece that its own rank lost time in.
    pub piece: Piece,
    /// If not, it only stands for that piece, and its place and event are another rank's.
    pub is_located: bool,
    pub kind: OriginKind,
    pub excess_ns: i64,
    /// How many pieces that is spread over.
    pub pieces: u32,
    /// Other ranks that stalled in the same way in the same step.
    pub companions: BTreeSet<RankId>,
    /// Other ranks' calls that overran with it, though the trace does not link them to it.
    pub held: Vec<Piece>,
    /// Unless it is empty, these are as likely to have begun it as its own rank, and so is the network.
    pub candidates: Vec<RankId>,
    /// The piece by which the critical path led to it.
    pub on_path: Piece,
    /// Empty if nothing can take it out.
    pub removal: Vec<Removal>,
    /// Those in which its removal takes time out.
    pub windows: Range<u32>,
    pub gain_ns: i64,
}

impl Finding {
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
        let entered_ns = held.hop.map_or(held.start_ns, |hop| hop.entered_ns);
        let hop = Hop { cause: self.rank(), kind: WaitKind::Unlinked, entered_ns };
        let start_ns = self.piece.end_ns.clamp(held.start_ns, held.end_ns);
        Piece { start_ns, hop: Some(hop), ..*held }
    }

    /// A detour of the scenario's noise, which nothing can take out.
    pub fn of_noise(piece: Piece, excess_ns: i64, pieces: u32) -> Self {
        let (companions, held, candidates, removal, windows) = Default::default();
        let (kind, gain_ns) = (OriginKind::Noise, excess_ns);
        Self {
            piece,
            is_located: true,
            kind,
            excess_ns,
            pieces,
            companions,
            held,
            candidates,
            on_path: piece,
            removal,
            windows,
            gain_ns,
        }
    }

    /// It has no gain yet. `on_path` is a piece of it, if one is known.
    pub fn of(
        run: &Run,
        owner: Option<RankId>,
        incident: &Incident,
        on_path: Option<Piece>,
    ) -> Result<Option<Self>> {
        let (ranks_ns, size_ns) = (incident.ranks_ns(), incident.size_ns());
        let Some(rank) = owner.or(ranks_ns.iter().find(|own| *own.1 == size_ns).map(|own| *own.0))
        else {
            return Ok(None);
        };
        let mut overruns = Vec::from_iter(&incident.overruns);
        overruns.sort_by(|a, b| b.excess_ns.total_cmp(&a.excess_ns));
        let excess_ns = ranks_ns.get(&rank).copied().unwrap_or(0);
        let own = Vec::from_iter(overruns.iter().filter(|own| own.rank == rank));
        let longest =
            own.first().filter(|own| 4. * own.excess_ns > excess_ns as f32 || on_path.is_none());
        let located = longest.map(|own| run.locate(own)).transpose()?.flatten();
        let Some(piece) = located.or(on_path.map(|own| own.on(rank))) else { return Ok(None) };
        let (mut held, mut removal, mut rest) = (Vec::new(), Vec::new(), Vec::new());
        let mut windows = Vec::from_iter(
            incident.slowdowns.iter().map(|own| run.summary.windows_of(&own.phases)),
        );
        for (at, &own) in overruns.iter().enumerate() {
            let is_held = own.activity == Activity::Calls
                && own.rank != rank
                && 2. * own.excess_ns >= excess_ns as f32;
            let by_ns = single_ns(own).filter(|_| at < MOST_EVENTS);
            let found = if by_ns.is_some() || is_held && at < MOST_EVENTS {
                run.locate(own)?
            } else {
                None
            };
            held.extend(found.filter(|_| is_held));
            match found.and_then(|piece| Some((removal_of(own, &piece)?, piece.place))) {
                Some((event, place)) => {
                    removal.push(event);
                    windows.push(place.window.0..place.window.0 + 1);
                }
                None => {
                    rest.push(own);
                    windows.push(run.summary.windows_of(&own.phases));
                }
            }
        }
        removal.extend(Removal::of_clauses(&mend::scenario(
            &run.summary,
            &rest,
            &incident.slowdowns,
            MOST_CLAUSES,
        )));
        let slow = incident.slowdowns.iter().filter(|own| own.rank == rank).map(|own| own.pieces);
        let each = own.iter().map(|own| if single_ns(own).is_some() { 1 } else { own.pieces });
        // A stall is not spread over a step's pieces because its rank also lost a trifle in them.
        let is_one =
            own.first().and_then(|own| single_ns(own)) >= Some(excess_ns - excess_ns / 100);
        let pieces = if is_one { 1 } else { each.chain(slow).sum() };
        let kind = match (activity_of(&piece), piece.op) {
            (Activity::Compute, _) => OriginKind::Compute,
            (Activity::Calls, _) => OriginKind::Transfer,
            (Activity::Away, Op::Flush) => OriginKind::Tracer,
            (Activity::Away, _) => OriginKind::OffCpu,
        };
        let owners = incident
            .overruns
            .iter()
            .map(|own| own.owner)
            .chain(incident.slowdowns.iter().map(|own| own.owner));
        let mut finding = Self {
            piece,
            is_located: located.or(on_path).is_some_and(|own| own.rank() == rank),
            kind,
            excess_ns,
            pieces,
            companions: owners.flatten().filter(|&own| own != rank).collect(),
            held,
            candidates: Vec::new(),
            on_path: on_path.unwrap_or(piece),
            removal,
            windows: windows
                .into_iter()
                .reduce(|a, b| a.start.min(b.start)..a.end.max(b.end))
                .unwrap_or(0..0),
            gain_ns: 0,
        };
        if kind == OriginKind::Transfer && !finding.decide(run, owner.is_some())? {
            finding.candidates =
                ranks_ns.into_iter().filter(|own| 2 * own.1 >= size_ns).map(|own| own.0).collect();
        }
        Ok(Some(finding))
    }

    /// Of calls that ended late together, makes its own the only one that can have held up the others.
    fn decide(&mut self, run: &Run, is_alone: bool) -> Result<bool> {
        if is_alone {
            return Ok(!self.piece.unlinked || self.piece.op == Op::Unmodelled(Unmodelled::FileIo));
        }
        if !self.is_located {
            return Ok(false);
        }
        let late = Vec::from_iter([self.piece].into_iter().chain(self.held.iter().copied()));
        let mut partners = Vec::new();
        for piece in &late {
            partners
                .push(Vec::from_iter(run.view(piece.place.window)?.call(piece.place)?.senders()));
        }
        let only = |is_it: &dyn Fn(usize) -> bool| {
            let mut found = (0..late.len()).filter(|&at| is_it(at));
            found.next().filter(|_| found.next().is_none() && late.len() < MOST_EVENTS)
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

    /// By the first phase of each row in which its rank lost about as much: where, and how much.
    pub fn like_ones(&self, books: &Books) -> BTreeMap<u32, (Phase, f32)> {
        let (mut steps, (overruns, slowdowns)) =
            (BTreeMap::<u32, (Phase, f32)>::new(), books.excess.faults());
        let mut add =
            |row: Phase, phase: Phase, ns: f32| steps.entry(row.0).or_insert((phase, 0.)).1 += ns;
        let is_own = |rank, owner| (rank, owner) == (self.rank(), Some(self.rank()));
        overruns
            .filter(|own| is_own(own.rank, own.owner))
            .for_each(|own| add(*own.phases.start(), own.phase, own.excess_ns));
        for own in slowdowns.filter(|own| is_own(own.rank, own.owner) && !own.is_throughout) {
            (own.phases.start().0..=own.phases.end().0)
                .map(Phase)
                .for_each(|phase| add(phase, phase, own.a_step_ns()));
        }
        let like = self.excess_ns as f32 / OTHER_KIND..self.excess_ns as f32 * OTHER_KIND;
        steps.retain(|_, own| like.contains(&own.1));
        steps
    }

    /// All the steps in which its rank lost about as much, if they are several.
    pub fn recurrence(&self, run: &Run, books: &Books) -> Option<Recurrence> {
        let steps = self.like_ones(books);
        // Its rank's losses of that size may be another kind than this one.
        let row = books.overruns_near(self.piece.phase).first().map(|own| own.row.clone());
        let row = row.unwrap_or(self.piece.phase..=self.piece.phase);
        steps.range(row.start().0..=row.end().0).next()?;
        let (steps, excess): (Vec<_>, Vec<_>) = steps
            .into_values()
            .filter_map(|(phase, ns)| Some((run.summary.plan.step_of(phase)?, ns as i64)))
            .unzip();
        (steps.len() >= FEWEST).then(|| Recurrence {
            steps: steps.len() as u32,
            first_step: steps[0],
            last_step: steps[steps.len() - 1],
            period: period(&Vec::from_iter(steps.iter().map(|step| step.0))),
            excess_ns: Nanos(excess.into_iter().sum()),
            estimated: false,
        })
    }
}

/// What an overrun's longest piece lost, if that is nearly all.
fn single_ns(own: &Overrun) -> Option<i64> {
    let Shortening::Trim { to_ns, .. } = own.by else { return None };
    Some((own.longest_ns - to_ns) as i64).filter(|&ns| ns as f32 >= 0.9 * own.excess_ns)
}

/// Takes an overrun out of its longest piece, if nearly all of it lies there.
fn removal_of(own: &Overrun, piece: &Piece) -> Option<Removal> {
    let ns = single_ns(own).filter(|ns| work_ns(piece) >= ns - ns / 8)?;
    Some(Removal::Event { rank: own.rank, event: piece.event, gap: piece.gap, by: Nanos(ns) })
}

impl Run {
    /// The pieces in a window that have an overrun's rank, phase, region and activity.
    fn pieces_like(&self, own: &Overrun, window: WindowId) -> Result<Vec<Piece>> {
        let view = self.view(window)?;
        let calls = view
            .calls(own.rank)?
            .filter(|call| (call.phase, call.action.region) == (own.phase, own.region));
        let pieces = calls.flat_map(|call| [Piece::gap_before(&call), view.own_part(&call).0]);
        Ok(pieces.filter(|piece| activity_of(piece) == own.activity).collect())
    }

    /// An overrun's longest piece.
    pub(crate) fn locate(&self, own: &Overrun) -> Result<Option<Piece>> {
        let alike = self.pieces_like(own, own.window)?.into_iter();
        // Without steps, the window may hold longer ones.
        Ok(alike.min_by_key(|piece| work_ns(piece).abs_diff(own.longest_ns as i64)))
    }

    /// Takes an overrun out of the events that have it, if those are found and make up nearly all of it.
    pub(crate) fn events_of(&self, own: &Overrun) -> Result<Option<Vec<Removal>>> {
        let Shortening::Trim { over_ns, to_ns } = own.by else { return Ok(None) };
        if let Some(event) = self.locate(own)?.and_then(|piece| removal_of(own, &piece)) {
            return Ok(Some(vec![event]));
        }
        let (mut events, mut left_ns) = (Vec::new(), own.excess_ns as i64);
        let windows = self.summary.windows_of(&own.phases);
        for window in windows.filter(|it| it.abs_diff(own.window.0) <= NEAR_WINDOWS) {
            for piece in self.pieces_like(own, WindowId(window))? {
                if work_ns(&piece) > over_ns.max(to_ns) as i64 {
                    let (event, gap, by) = (piece.event, piece.gap, work_ns(&piece) - to_ns as i64);
                    events.push(Removal::Event { rank: own.rank, event, gap, by: Nanos(by) });
                    left_ns -= by;
                }
            }
        }
        Ok((8 * left_ns.abs() < own.excess_ns as i64).then_some(events))
    }
}

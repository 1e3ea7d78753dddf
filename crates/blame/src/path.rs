//! The critical path, followed backwards: from a call to the last arrival that it needed.
//!
//! Its pieces tile the time that they cover, each starting where the next one that is given ends.
//! A path ends at a cut, since whatever came before one moves every later time alike. A span of
//! time is therefore covered by [`Leg`]s that can be followed in any order.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use ripplecast_sim::loss::thresholds::PAUSE_NS;
use ripplecast_sim::loss::{Column, Homes, TimeKind};
use ripplecast_tile::{Phase, RegionId, ShardId, Tile, WindowId, WorkKind};
use ripplecast_trace::{Op, RankId};
use serde::{Deserialize, Serialize};

use crate::answer::WaitKind;
use crate::view::{Call, Need, Place, Source, View, track_rows};
use crate::{Result, Run, Summary};

/// Legs go to other servers if that can spare this one so many times the [least work](Homes::least_events) for any.
const SPREAD_TIMES: u64 = 6;

/// A call of one rank that could not end until another rank had started one. Its piece starts then.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Hop {
    pub cause: RankId,
    pub kind: WaitKind,
}

/// The gap before an entry, or the part of the entry that comes after its last arrival.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub place: Place,
    pub phase: Phase,
    pub event: u64,
    pub op: Op,
    pub region: RegionId,
    pub gap: bool,
    pub start_ns: i64,
    pub end_ns: i64,
    /// When its call or gap began. A piece starts earlier if a transfer was already under way.
    pub entered_ns: i64,
    pub hop: Option<Hop>,
    /// Of a call: its part that no message's cost explains, and whether it lacks an edge.
    pub residual_ns: i64,
    pub unlinked: bool,
    /// Whether it ends a polling loop, whose residual may be only the wait for its next poll.
    pub is_loop: bool,
    /// Whether it is compute between two polls that is short enough to be only a pause.
    pub is_pause: bool,
    /// Under noise, the most that it would take without that.
    pub quiet_ns: Option<i64>,
}

impl Piece {
    pub fn gap_before(call: &Call) -> Self {
        let (start_ns, end_ns) = (call.before_ns, call.start_ns);
        Self {
            gap: true,
            start_ns,
            end_ns,
            entered_ns: start_ns,
            is_pause: call.is_poll() && call.follows_poll() && end_ns - start_ns <= PAUSE_NS,
            residual_ns: 0,
            unlinked: false,
            is_loop: false,
            quiet_ns: call.quiet_ns().map(|[gap_ns, _]| gap_ns),
            ..Self::of(call, None)
        }
    }

    /// The part of a call after `need` arrived, or all of it.
    pub fn of(call: &Call, need: Option<&Need>) -> Self {
        let hop = need.filter(|need| ![call.place.rank, RankId::NONE].contains(&need.arrival.rank));
        Self {
            place: call.place,
            phase: call.phase,
            event: call.action.own_event(call.event),
            op: call.action.op,
            region: call.action.region,
            gap: false,
            start_ns: need.map_or(call.start_ns, |need| need.arrival.time.0),
            end_ns: call.end_ns,
            hop: hop.map(|need| Hop { cause: need.arrival.rank, kind: call.kind_of(need) }),
            entered_ns: call.start_ns,
            is_pause: call.action.op == Op::Compute
                && call.follows_poll()
                && call.precedes_poll()
                && call.end_ns - call.start_ns <= PAUSE_NS,
            residual_ns: call.end_ns
                - need.map_or(call.start_ns, |need| need.arrival.time.0 + need.cost_ns),
            unlinked: call.action.unlinked,
            is_loop: matches!(call.action.op, Op::Test | Op::Probe) && call.action.events > 1,
            quiet_ns: call.quiet_ns().map(|[_, body_ns]| body_ns),
        }
    }

    pub fn rank(&self) -> RankId {
        self.place.rank
    }

    pub fn length_ns(&self) -> i64 {
        self.end_ns - self.start_ns
    }

    /// When its own rank's part of it starts.
    pub fn own_start_ns(&self) -> i64 {
        self.start_ns.max(self.entered_ns)
    }

    /// How much of it lies within `span_ns`.
    pub fn within_ns(&self, span_ns: &Range<i64>) -> i64 {
        (self.end_ns.min(span_ns.end) - self.start_ns.max(span_ns.start)).max(0)
    }

    pub fn is_compute(&self) -> bool {
        self.gap || self.op == Op::Compute
    }

    /// Where the loss table has its time. Compute between polls counts as compute.
    pub fn column(&self) -> Column {
        let kind = if self.gap { TimeKind::Compute } else { TimeKind::of(WorkKind::of(self.op)) };
        Column { region: self.region, kind }
    }

    /// Its part that is work: all of it, or of a call what no message's cost explains.
    pub fn work_ns(&self) -> i64 {
        if self.is_compute() { self.length_ns() } else { self.residual_ns }
    }

    /// Its part that is detours.
    pub fn noise_ns(&self) -> i64 {
        self.quiet_ns.map_or(0, |ns| (self.length_ns() - ns).clamp(0, self.work_ns().max(0)))
    }

    /// Whether its residual can be a pause between polls. How long that is follows from how long
    /// the loop had waited, so it is no fault of its rank's.
    pub fn may_have_overslept(&self) -> bool {
        self.is_loop && self.residual_ns <= PAUSE_NS
    }

    /// Its part that may be only the wait for the next poll, and so no delay of its own rank's.
    pub fn polling_ns(&self) -> i64 {
        if self.is_pause || self.may_have_overslept() { self.work_ns() } else { 0 }
    }

    pub fn is(&self, other: &Self) -> bool {
        (self.place, self.gap) == (other.place, other.gap)
    }
}

/// The moment from which a path goes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Anchor {
    /// The last entry into the cut that ends a window.
    Cut(WindowId),
    /// The last rank leaving a phase.
    Leaving(Phase),
    /// The arrival that a call waited longest for. The first piece is the rest of that call.
    Wait(Place),
    Start(Place),
    End(Place),
}

/// A stretch of the critical path with no cut inside.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Leg {
    pub anchor: Anchor,
    pub span_ns: Range<i64>,
}

impl Leg {
    /// The legs of some phases, in order. None is empty.
    pub fn of_phases(summary: &Summary, phases: &RangeInclusive<Phase>) -> Vec<Self> {
        let Range { start: mut from_ns, end: to_ns } = summary.span_ns(phases);
        let mut legs = Vec::new();
        for window in summary.windows_of(phases) {
            let end_ns = summary.window_end_ns(window);
            if from_ns < end_ns && end_ns <= to_ns && summary.ends_at_cut(window) {
                legs.push(Self { anchor: Anchor::Cut(WindowId(window)), span_ns: from_ns..end_ns });
                from_ns = end_ns;
            }
        }
        if from_ns < to_ns {
            let last = summary.last_to_end(phases);
            legs.push(Self { anchor: Anchor::Leaving(last), span_ns: from_ns..to_ns });
        }
        legs
    }
}

#[derive(Clone, Copy, Debug)]
enum At {
    End(Place),
    Start(Place),
    Wait(Place),
    Slot(WindowId, ShardId, u32),
    /// The end of a rank's last entry before a window.
    Before(WindowId, RankId),
    Done,
}

pub(crate) struct Path<'a> {
    run: &'a Run,
    at: At,
    view: Option<Arc<View>>,
    /// The start of the last piece given.
    reached_ns: i64,
    /// The earliest window that it is known to go back to.
    first_window: u32,
}

impl<'a> Path<'a> {
    pub fn new(run: &'a Run, anchor: Anchor) -> Result<Self> {
        Self::as_far_as(run, anchor, u32::MAX)
    }

    fn as_far_as(run: &'a Run, anchor: Anchor, first_window: u32) -> Result<Self> {
        let mut path = Self { run, at: At::Done, view: None, reached_ns: i64::MAX, first_window };
        path.at = match anchor {
            Anchor::Wait(place) => At::Wait(place),
            Anchor::Start(place) => At::Start(place),
            Anchor::End(place) => At::End(place),
            Anchor::Cut(window) => {
                let view = path.enter(window)?;
                match view.detail.last_entry().map_or(Ok(None), |last| view.post_of(last))? {
                    Some(place) => At::Start(place),
                    None => {
                        At::Slot(window, ShardId(0), view.detail.shard(ShardId(0))?.tile.carry[0])
                    }
                }
            }
            Anchor::Leaving(phase) => path.last_to_leave(phase)?.map_or(At::Done, At::End),
        };
        Ok(path)
    }

    /// The next piece back, unless the path has ended or has reached `horizon_ns`.
    pub fn back_to(&mut self, horizon_ns: i64) -> Result<Option<Piece>> {
        while self.reached_ns > horizon_ns && !matches!(self.at, At::Done) {
            if let Some(piece) = self.advance()? {
                self.reached_ns = piece.start_ns;
                return Ok(Some(piece));
            }
        }
        Ok(None)
    }

    fn advance(&mut self) -> Result<Option<Piece>> {
        let summary = &*self.run.summary;
        match self.at {
            At::End(place) | At::Wait(place) => {
                let view = self.enter(place.window)?;
                let call = view.call(place)?;
                let (piece, need) = match (self.at, call.awaited()) {
                    (At::Wait(_), need @ Some(_)) => (Piece::of(&call, need.as_ref()), need),
                    _ => view.own_part(&call),
                };
                self.at = match need {
                    Some(need) => At::Slot(place.window, summary.place_of(place.rank).0, need.slot),
                    None => At::Start(place),
                };
                Ok(Some(piece).filter(|piece| piece.length_ns() > 0 || piece.hop.is_some()))
            }
            At::Start(place) => {
                let view = self.enter(place.window)?;
                let call = view.call(place)?;
                self.at = match call.first {
                    true => At::Before(place.window, place.rank),
                    false => At::End(Place { entry: place.entry - 1, ..place }),
                };
                Ok(Some(Piece::gap_before(&call)).filter(|piece| piece.length_ns() > 0))
            }
            At::Slot(window, shard, slot) => {
                let view = self.enter(window)?;
                let place = match view.source(shard, slot)? {
                    Source::Post(place) => place,
                    Source::Carried(shard, slot) => {
                        self.at = self.carried_from(window, shard, slot)?;
                        return Ok(None);
                    }
                };
                self.at = At::Start(place);
                // With model costs, a send may have queued for its node's network card.
                let end_ns = view.detail.shard(shard)?.slots[slot as usize].time.0;
                let queued = Piece { end_ns, ..Piece::of(&view.call(place)?, None) };
                Ok(Some(queued).filter(|piece| piece.length_ns() > 0))
            }
            At::Before(window, rank) => {
                self.at = At::Done;
                let (shard, track) = summary.place_of(rank);
                for earlier in self.since_cut(window) {
                    let last = |tile: &Tile| Some(track_rows(tile, track).last()?.entry);
                    if let Some(entry) = self.run.with_tile(earlier, shard, last)? {
                        self.at = At::End(Place { window: earlier, rank, entry });
                        break;
                    }
                }
                Ok(None)
            }
            At::Done => Ok(None),
        }
    }

    /// The window in which a carried slot was filled. Those in between need not be simulated.
    fn carried_from(&self, window: WindowId, shard: ShardId, mut slot: u32) -> Result<At> {
        for earlier in self.since_cut(window) {
            let before = |tile: &Tile| (tile.carry[slot as usize], tile.carried);
            let carried;
            (slot, carried) = self.run.with_tile(earlier, shard, before)?;
            if slot >= carried {
                return Ok(At::Slot(earlier, shard, slot));
            }
        }
        Ok(At::Done)
    }

    /// The windows before this one and after the last cut, latest first.
    fn since_cut(&self, window: WindowId) -> impl Iterator<Item = WindowId> + use<'a> {
        let summary = &*self.run.summary;
        (0..window.0).rev().take_while(|&earlier| !summary.ends_at_cut(earlier)).map(WindowId)
    }

    fn last_to_leave(&mut self, phase: Phase) -> Result<Option<Place>> {
        let summary = &*self.run.summary;
        let end_ns = summary.outline.phases[phase.index()].end.0;
        for window in summary.windows_of(&(phase..=phase)) {
            if summary.window_end_ns(window) >= end_ns
                && let Some(last) = self.enter(WindowId(window))?.leaving(phase, end_ns)?
            {
                return Ok(Some(last));
            }
        }
        Ok(None)
    }

    fn enter(&mut self, window: WindowId) -> Result<Arc<View>> {
        if let Some(view) = self.view.as_ref().filter(|view| view.window() == window) {
            return Ok(view.clone());
        }
        // The old window goes first, so that its memory can hold the new one.
        self.view = None;
        self.run.keep_on_the_way(self.first_window..window.0)?;
        Ok(self.view.insert(self.run.view(window)?).clone())
    }
}

impl View {
    /// The part of a call that comes after the arrival which set its end, and that arrival.
    pub fn own_part(&self, call: &Call) -> (Piece, Option<Need>) {
        // The piece that closes a cut needs only the cut, where its rank's clock stood.
        let closes_cut = call.first && self.summary.follows_cut(self.window());
        let need = call.binding().filter(|_| !closes_cut);
        let residual_ns = Piece::of(call, call.binding().as_ref()).residual_ns;
        (Piece { residual_ns, ..Piece::of(call, need.as_ref()) }, need)
    }
}

impl Run {
    /// Follows consecutive legs whole, from the last, with their windows made ready ahead of the path.
    pub(crate) fn follow(&self, legs: &[Leg], mut take: impl FnMut(&Leg, Piece)) -> Result<()> {
        let Some(first) = legs.first() else { return Ok(()) };
        let (first, mut ready) = (self.summary.window_at(first.span_ns.start + 1), u32::MAX);
        let mut prefetch = |window: u32| {
            if window >= ready || window < first {
                return Ok(());
            }
            let ahead = self.summary.last_windows(first..window + 1, self.prefetch_events());
            ready = ahead.start.min(window);
            self.keep_on_the_way(first..ready)?;
            self.prefetch(&[ahead])
        };
        for leg in legs.iter().rev() {
            prefetch(self.summary.window_at(leg.span_ns.end))?;
            let mut path = Path::as_far_as(self, leg.anchor, first)?;
            while let Some(piece) = path.back_to(leg.span_ns.start)? {
                prefetch(piece.place.window.0)?;
                take(leg, piece);
            }
        }
        Ok(())
    }
}

impl Run {
    /// The pieces of consecutive legs, from the last. The holders of their windows follow many side by side.
    pub(crate) fn pieces_on(&self, legs: &[Leg]) -> Result<Vec<Piece>> {
        let homes = if legs.len() > 1 { self.homes() } else { Homes::default() };
        match self.summary.spread_legs(legs, &homes) {
            Some(parts) => self.keep_pieces(legs, || self.gather_pieces(legs, parts)),
            None => self.pieces_here(legs),
        }
    }

    /// One thread follows the first leg first. Each window then starts from the one before, and fetches no checkpoint.
    pub(crate) fn pieces_here(&self, legs: &[Leg]) -> Result<Vec<Piece>> {
        let (mut each, together) =
            (Vec::new(), if rayon::current_num_threads() > 1 { legs.len() } else { 1 });
        for some in legs.chunks(together.max(1)) {
            let mut pieces = Vec::new();
            self.follow(some, |_, piece| pieces.push(piece))?;
            each.push(pieces);
        }
        Ok(each.into_iter().rev().flatten().collect())
    }
}

impl Summary {
    /// The windows that `why` needs on its own server. Others follow the legs of a long step, and its origin most likely
    /// lies in the leg with its longest wait.
    pub fn windows_to_explain(&self, phase: Phase) -> Range<u32> {
        let longest = self.outline.phases[phase.index()].longest;
        let parts = self
            .spread_legs(&Leg::of_phases(self, &(phase..=phase)), &Homes::default())
            .unwrap_or_default();
        let own = parts.into_iter().find(|own| own.contains(&longest.window.0));
        own.unwrap_or_else(|| self.windows_of(&(phase..=phase)))
    }

    /// The windows of each leg, if they are worth several servers.
    fn spread_legs(&self, legs: &[Leg], homes: &Homes) -> Option<Vec<Range<u32>>> {
        let windows =
            |leg: &Leg| self.window_at(leg.span_ns.start + 1)..self.window_at(leg.span_ns.end) + 1;
        let parts = Vec::from_iter(legs.iter().map(windows));
        let events = parts.iter().map(|own| self.events_in(own.clone()));
        let spared = events.clone().sum::<u64>() - events.max().unwrap_or(0);
        (spared >= SPREAD_TIMES * homes.least_events).then_some(parts)
    }

    /// The first window that reaches a time.
    pub(crate) fn window_at(&self, time_ns: i64) -> u32 {
        let windows = &self.outline.windows;
        windows.partition_point(|window| window.end.0 < time_ns).min(windows.len() - 1) as u32
    }

    /// As many of the last of some windows as have at most `events`.
    pub(crate) fn last_windows(&self, windows: Range<u32>, mut events: u64) -> Range<u32> {
        let fits = |&window: &u32| {
            let left = events.checked_sub(self.events_in(window..window + 1));
            left.map(|left| events = left).is_some()
        };
        windows.clone().rev().take_while(fits).last().unwrap_or(windows.end)..windows.end
    }
}

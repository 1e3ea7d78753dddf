//! Compares one window of a shard with the same in a run without a delay.
//!
//! A shard need not run again if the delay reaches it only at the window's last cut, or has passed over all of it. In any other, lateness is measured
//! where calls stop waiting, for which programs are enough. Without noise it changes nowhere else. Only the ranks whose
//! work the removal shortens are compared event by event.

use std::cmp::Reverse;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use ripplecast_sim::{
    Alone, Arrival, Noted, Passage, PassageRow, Passages, Unreached, lanes_where,
};
use ripplecast_tile::program::{LANES, Mask};
use ripplecast_tile::{Phase, ShardId, WindowId};
use ripplecast_trace::{Nanos, RankId, with_newer_instructions};

use super::finding::Finding;
use super::target::Target;
use crate::view::{Place, View};
use crate::{Result, Run};

/// Of the shards that are compared event by event, only so many keep their detail.
const KEPT_SHARDS: usize = 16;

/// Which of a rank's calls in a window.
#[derive(Clone, Copy, Debug)]
pub(super) enum Number {
    Entry(usize),
    /// Among those that can wait.
    Passage(u32),
    Last,
}

/// A call that the delay made late.
#[derive(Clone, Copy, Debug)]
pub(super) struct Hit {
    pub window: WindowId,
    pub rank: RankId,
    pub number: Number,
    pub phase: Phase,
    pub start_ns: i64,
    /// When the last call that it needed began, and on which other rank.
    pub released_ns: i64,
    pub cause: Option<RankId>,
}

/// Orders the waits that the delay made longer. The best victim's is the greatest.
pub(super) type Rating = (Standing, Reverse<RankId>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing {
    /// It began after the step.
    Later { has_most: bool, released_ns: Reverse<i64> },
    /// It has one part of a delay that came in many.
    Part { is_in_step: bool, grown_ns: i64, released_ns: i64 },
    /// It has half of the delay or more.
    Most { is_by_step: bool, released_ns: i64, waited_ns: i64 },
}

/// The least and the most by which any rank or message is late when a window ends.
#[derive(Clone, Copy, Debug)]
pub(super) struct Spread {
    pub least_ns: i64,
    pub most_ns: i64,
}

impl Default for Spread {
    fn default() -> Self {
        Self { least_ns: i64::MAX, most_ns: i64::MIN }
    }
}

impl Spread {
    pub fn merge(&mut self, other: Self) {
        self.least_ns = self.least_ns.min(other.least_ns);
        self.most_ns = self.most_ns.max(other.most_ns);
    }

    fn add(&mut self, late_ns: i64) {
        self.merge(Self { least_ns: late_ns, most_ns: late_ns });
    }
}

/// Whether some ranks are all equally late, and so stay that way. Noise falls otherwise on ranks that are late, so
/// under it they need only differ by less than counts as being late.
pub(super) fn is_even(run: &Run, late: Spread, least_ns: i64) -> bool {
    let has_noise = !run.replayer.scenario().jitter.is_empty();
    late.most_ns - late.least_ns < if has_noise { least_ns } else { 1 }
}

/// What the delay did to one shard in one window. Phases are those of the question's group.
#[derive(Default)]
pub(super) struct Lateness {
    /// The first of each rank that was not late before, by rank.
    pub hits: Vec<Hit>,
    pub victim: Option<(Rating, Hit)>,
    /// By track: the most that it has been late so far.
    pub latest_ns: Vec<i64>,
    /// The last phase in which a rank was late, and the first in which one ends the window.
    pub late_phase: Option<Phase>,
    pub slowest_phase: Option<Phase>,
    pub ends: Spread,
}

pub(super) struct Comparison<'a> {
    run: &'a Run,
    target: &'a Target,
    origin: &'a Finding<'a>,
    /// With the delay, and without.
    views: [&'a View; 2],
    /// A rank counts as hit once it is this late.
    least_ns: i64,
    /// Whether an earlier window has a wait with most of the delay.
    has_victim: bool,
    expanded: AtomicUsize,
}

/// Whether a late call is its rank's first to be late, and by how much the delay made it longer.
type News = (bool, i64);

impl<'a> Comparison<'a> {
    pub fn new(
        (run, target, origin): (&'a Run, &'a Target, &'a Finding<'a>),
        views: [&'a View; 2],
        (least_ns, best): (i64, Option<Rating>),
    ) -> Self {
        let has_victim = matches!(best, Some((Standing::Most { .. }, _)));
        Self { run, target, origin, views, least_ns, has_victim, expanded: AtomicUsize::new(0) }
    }

    /// Room to run a shard in both views.
    pub fn tiles(&self) -> [Alone; 2] {
        [(); 2].map(|()| Alone::new(&self.run.summary.plan))
    }

    /// `latest_ns` is by rank.
    pub fn of_shard(
        &self,
        shard: ShardId,
        by_events: impl Fn(RankId) -> bool,
        latest_ns: &[i64],
        tiles: &mut [Alone; 2],
    ) -> Result<Lateness> {
        self.run.go_on()?;
        let ([with, without], ranks) = (self.views.map(|view| &view.detail), self.ranks(shard));
        let latest_ns = ranks.iter().map(|rank| latest_ns[rank.index()]).collect();
        let mut own = Lateness { latest_ns, ..Lateness::default() };
        let by_events = Vec::from_iter(ranks.iter().map(|&rank| by_events(rank)));
        let needs_events = by_events.contains(&true);
        let is_even = |[least, most]: [Nanos; 2]| {
            is_even(self.run, Spread { least_ns: least.0, most_ns: most.0 }, self.least_ns)
        };
        let has_passed = !needs_events && !own.latest_ns.contains(&0);
        if let Some(unreached) = with.unreached(without, shard).filter(|_| !needs_events) {
            self.compare_cut(&mut own, shard, unreached);
        } else if has_passed && let Some((late, phases)) = with.shifted(without, shard, is_even) {
            own.ends.add(late.0);
            phases.iter().for_each(|&phase| self.add_end(&mut own, late.0, Some(phase)));
            own.latest_ns.iter_mut().for_each(|ns| *ns = late.0.max(*ns));
        } else {
            with.pass(shard, &mut tiles[0], Noted::All)?;
            without.pass(shard, &mut tiles[1], Noted::Times)?;
            self.compare_ends(&mut own, tiles);
            if !by_events.contains(&false) {
                own.late_phase = None;
            }
            self.compare_waits(&mut own, (shard, &by_events), tiles);
            if needs_events {
                self.compare_events(&mut own, (shard, &by_events), &tiles[1])?;
            }
        }
        own.hits.sort_unstable_by_key(|hit| hit.rank);
        Ok(own)
    }

    fn ranks(&self, shard: ShardId) -> &'a [RankId] {
        &self.run.summary.plan.shards[shard.index()].ranks
    }

    fn in_group(&self, phase: Phase) -> Option<Phase> {
        Some(phase).filter(|phase| self.run.summary.group().phases().contains(phase))
    }

    /// Takes in how late some track ends, and in which phase.
    fn add_end(&self, own: &mut Lateness, late_ns: i64, phase: Option<Phase>) {
        let (is_late, phase) = (late_ns >= self.least_ns, phase.and_then(|it| self.in_group(it)));
        own.ends.add(late_ns);
        own.slowest_phase = phase.into_iter().chain(own.slowest_phase).min();
        own.late_phase = phase.filter(|_| is_late).max(own.late_phase);
    }

    fn compare_ends(&self, own: &mut Lateness, [with, without]: &[Alone; 2]) {
        with.carry().zip(without.carry()).for_each(|(a, b)| own.ends.add((a.time - b.time).0));
        for track in 0..own.latest_ns.len() {
            let (clock, phase) = with.end(track);
            self.add_end(own, (clock - without.end(track).0).0, phase);
        }
    }

    fn compare_cut(&self, own: &mut Lateness, shard: ShardId, tile: Unreached<'_>) {
        let (cut, late_ns) = tile.cut.map_or((None, 0), |(cut, late)| (Some(cut), late.0));
        own.ends.add(late_ns);
        tile.end_phases.iter().for_each(|&phase| self.add_end(own, late_ns, Some(phase)));
        for wait in tile.cut_waits.each().map(|place| tile.cut_waits.get(place)) {
            if let Some(news) = self.news(own, wait.track as usize, [0, late_ns]) {
                let need = cut.filter(|_| wait.ready_ns > wait.start_ns);
                self.book(own, self.hit_at((shard, Number::Last), (&wait, tile.base), need), news);
            }
        }
    }

    fn compare_waits(
        &self,
        own: &mut Lateness,
        (shard, by_events): (ShardId, &[bool]),
        [with, without]: &[Alone; 2],
    ) {
        let (by_ns, both) =
            ((with.base() - without.base()).0, [with, without].map(Alone::passages));
        let wanted = Vec::from_iter(
            by_events
                .chunks(LANES)
                .map(|bundle| lanes_where(|lane| bundle.get(lane) == Some(&false))),
        );
        let mut passed = vec![[0; LANES]; wanted.len()];
        with_newer_instructions(
            #[inline(always)]
            || {
                for &row in &both[0].rows {
                    let bundle = row.first_track as usize / LANES;
                    let mut lanes = row.mask & wanted[bundle];
                    if lanes == Mask::MAX {
                        lanes = self.sift(own, row, (both, by_ns));
                    }
                    for place @ (at, track) in row.each(lanes) {
                        let (wait, other) = (both[0].get(place), both[1]);
                        let late_ns = [
                            wait.start_ns - other.start_ns[at],
                            wait.ready_ns - other.ready_ns[at],
                        ];
                        let number = Number::Passage(passed[bundle][track as usize % LANES]);
                        self.compare_wait(
                            own,
                            (shard, number),
                            (&wait, with),
                            late_ns.map(|ns| by_ns + ns),
                        );
                    }
                    for (lane, count) in passed[bundle].iter_mut().enumerate() {
                        *count += u32::from(row.mask & 1 << lane != 0);
                    }
                }
            },
        );
    }

    /// Takes in how late a whole bundle's waits are. It gives the lanes that may have [news](Self::news), or a later phase,
    /// and leaves those alone.
    #[inline(always)]
    fn sift(
        &self,
        own: &mut Lateness,
        row: PassageRow,
        ([with, without], by_ns): ([&Passages; 2], i64),
    ) -> Mask {
        #[inline(always)]
        fn of<T>(all: &[T], first: u32) -> &[T; LANES] {
            all[first as usize..].first_chunk().expect("the row is whole")
        }
        let (mut start_late_ns, mut late_ns) =
            (*of(&with.start_ns, row.first), *of(&with.ready_ns, row.first));
        let (start_ns, ready_ns) =
            (of(&without.start_ns, row.first), of(&without.ready_ns, row.first));
        for lane in 0..LANES {
            start_late_ns[lane] += by_ns - start_ns[lane];
            late_ns[lane] += by_ns - ready_ns[lane];
        }
        let (least_ns, least_grown_ns) = (self.least_ns, self.least_grown_ns(own));
        let (phases, known) =
            (of(&with.phases, row.first), own.late_phase.map_or(-1, |it| it.0 as i32));
        let latest_ns: &mut [i64; LANES] =
            own.latest_ns[row.first_track as usize..].first_chunk_mut().expect("the row is whole");
        let mut has_news = [false; LANES];
        for lane in 0..LANES {
            let (is_late, grown_ns) =
                (late_ns[lane] >= least_ns, late_ns[lane] - start_late_ns[lane]);
            let is_later = (is_late | (start_late_ns[lane] >= least_ns)) & (phases[lane] > known);
            has_news[lane] =
                is_later | is_late & ((latest_ns[lane] == 0) | (grown_ns >= least_grown_ns));
            let most_ns = latest_ns[lane].max(late_ns[lane]);
            latest_ns[lane] = if is_late & !has_news[lane] { most_ns } else { latest_ns[lane] };
        }
        lanes_where(|lane| has_news[lane])
    }

    /// Takes how late it starts and ends.
    #[inline]
    fn compare_wait(
        &self,
        own: &mut Lateness,
        place: (ShardId, Number),
        (wait, with): (&Passage, &Alone),
        late_ns: [i64; 2],
    ) {
        if late_ns[0].max(late_ns[1]) >= self.least_ns && Some(wait.phase) > own.late_phase {
            own.late_phase = self.in_group(wait.phase).max(own.late_phase);
        }
        if let Some(news) = self.news(own, wait.track as usize, late_ns) {
            self.book(own, self.hit_at(place, (wait, with.base()), with.binding(wait)), news);
        }
    }

    /// A wait that has grown by less is no better victim than those that are known.
    #[inline(always)]
    fn least_grown_ns(&self, own: &Lateness) -> i64 {
        let has_victim =
            self.has_victim || matches!(own.victim, Some(((Standing::Most { .. }, _), _)));
        if has_victim { (self.origin.gain_ns + 1).div_euclid(2).max(1) } else { 1 }
    }

    /// `without` has just run the shard without the delay.
    fn compare_events(
        &self,
        own: &mut Lateness,
        (shard, by_events): (ShardId, &[bool]),
        without: &Alone,
    ) -> Result<()> {
        let is_kept = self.views[0].detail.expanded(shard).is_some()
            || self.expanded.fetch_add(1, Relaxed) < KEPT_SHARDS;
        let fresh = (!is_kept).then(|| self.views[0].afresh());
        let view = fresh.as_ref().unwrap_or(self.views[0]);
        view.detail.expand(shard.0..shard.0 + 1)?;
        let (with, window) = (view.detail.shard(shard)?, view.window());
        let [starts, ends] = self.views[1].detail.times(shard, &with.tile, without)?;
        for (track, (spans, mut entries)) in
            with.tile.track_spans().enumerate().filter(|it| by_events[it.0])
        {
            for span in spans {
                let (rank, phase, mut is_late) = (self.ranks(shard)[track], span.phase, false);
                for entry in entries.by_ref().take(span.entries as usize) {
                    let start_ns = with.start[entry].0;
                    let late_ns = [start_ns - starts[entry].0, (with.end[entry] - ends[entry]).0];
                    is_late |= late_ns[1] >= self.least_ns;
                    let Some(news) = self.news(own, track, late_ns) else { continue };
                    let piece = self.origin.released(&view.call(Place { window, rank, entry })?);
                    let (released_ns, cause) = (piece.start_ns, piece.hop.map(|hop| hop.cause));
                    let number = Number::Entry(entry);
                    let hit = Hit { window, rank, number, phase, start_ns, released_ns, cause };
                    self.book(own, hit, news);
                }
                own.late_phase = self.in_group(phase).filter(|_| is_late).max(own.late_phase);
            }
        }
        Ok(())
    }

    #[inline]
    fn hit_at(
        &self,
        (shard, number): (ShardId, Number),
        (wait, base): (&Passage, Nanos),
        need: Option<Arrival>,
    ) -> Hit {
        let (rank, start_ns) = (self.ranks(shard)[wait.track as usize], base.0 + wait.start_ns);
        let need = need.filter(|need| need.rank != RankId::NONE);
        let released_ns = need.map_or(start_ns, |need| need.time.0);
        let cause = need.map(|need| need.rank).filter(|&cause| cause != rank);
        let (window, phase) = (self.views[0].window(), wait.phase);
        Hit { window, rank, number, phase, start_ns, released_ns, cause }
    }

    /// Takes in how late a call starts and ends. `None` if that does not matter.
    #[inline]
    fn news(
        &self,
        own: &mut Lateness,
        track: usize,
        [start_late_ns, late_ns]: [i64; 2],
    ) -> Option<News> {
        if late_ns < self.least_ns {
            return None;
        }
        let latest_ns = &mut own.latest_ns[track];
        let is_first = std::mem::replace(latest_ns, late_ns.max(*latest_ns)) == 0;
        let grown_ns = late_ns - start_late_ns;
        (is_first || grown_ns >= self.least_grown_ns(own)).then_some((is_first, grown_ns))
    }

    #[inline]
    fn book(&self, own: &mut Lateness, hit: Hit, (is_first, grown_ns): News) {
        let Hit { rank, phase, start_ns, released_ns, .. } = hit;
        own.hits.extend(is_first.then_some(hit));
        if grown_ns <= 0 || released_ns <= start_ns {
            return;
        }
        let Self { origin, target, .. } = *self;
        let has_most = 2 * grown_ns >= origin.gain_ns;
        let standing = match start_ns < target.span_ns.end {
            true if has_most => {
                let is_by_step =
                    (self.run.summary.group().start_up..=target.phase).contains(&phase);
                Standing::Most { is_by_step, released_ns, waited_ns: released_ns - start_ns }
            }
            _ if rank == origin.rank() || origin.companions.contains(&rank) => return,
            true => Standing::Part { is_in_step: phase == target.phase, grown_ns, released_ns },
            false => Standing::Later { has_most, released_ns: Reverse(released_ns) },
        };
        let rating = (standing, Reverse(rank));
        if own.victim.is_none_or(|(best, _)| rating > best) {
            own.victim = Some((rating, hit));
        }
    }
}

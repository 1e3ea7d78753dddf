//! What one rank did in one phase, piece by piece.
//!
//! It is read from tiles and simulates nothing, so its times hold no waiting and no noise.

use std::ops::Range;

use ripplecast_tile::{Phase, RegionId, WindowId};
use ripplecast_trace::{Op, RankId};
use rustc_hash::FxHashMap;

use crate::run::Sheet;
use crate::{Result, Run};

const SHEETS_AT_ONCE: usize = 8;

/// Pieces that may stand for each other: their region, their op, and whether they are gaps.
pub(crate) type Sort = (RegionId, Op, bool);

/// One rank's pieces of one sort.
#[derive(Debug, Default)]
pub(crate) struct Alike {
    /// The event and length of each, in order.
    pub pieces: Vec<(u64, i64)>,
    pub longest_ns: i64,
}

#[derive(Debug, Default)]
pub(crate) struct Profile {
    pub sorts: FxHashMap<Sort, Alike>,
    pub compute_ns: FxHashMap<RegionId, i64>,
    /// Those of the program that do not come and go with the timing, as polls and their pauses do.
    events: FxHashMap<RegionId, usize>,
    /// The time in those polls and pauses.
    polling_ns: FxHashMap<RegionId, i64>,
    /// The events that are compute between two polls, ascending.
    pub pauses: Vec<u64>,
    pub pieces: usize,
    pub compute_pieces: u32,
}

impl Profile {
    /// One for each of some ascending phases, from one pass over `windows`.
    pub fn read(
        run: &Run,
        rank: RankId,
        phases: &[Phase],
        windows: Range<u32>,
    ) -> Result<Vec<Self>> {
        let (shard, track) = run.summary.place_of(rank);
        let mut profiles: Vec<_> = phases.iter().map(|_| Self::default()).collect();
        for batch in Self::windows(run, phases, windows).chunks(SHEETS_AT_ONCE) {
            run.prefetch_sheets(batch.iter().map(|&window| (window, shard)))?;
            for &window in batch {
                let Some(extent) = run.extent(window, rank)? else { continue };
                for (&phase, profile) in phases.iter().zip(&mut profiles) {
                    if extent.contains(&phase) {
                        profile.add(&*run.sheet(window, shard)?, track, phase);
                    }
                }
                if phases.last() < Some(extent.end()) {
                    return Ok(profiles);
                }
            }
        }
        Ok(profiles)
    }

    /// Reads side by side the first of the tiles that some ranks' profiles in a phase need.
    pub fn prefetch(run: &Run, ranks: &[RankId], phase: Phase, windows: Range<u32>) -> Result<()> {
        let first = Self::windows(run, &[phase], windows).into_iter().take(SHEETS_AT_ONCE);
        run.prefetch_sheets(first.flat_map(|window| {
            ranks.iter().map(move |&rank| (window, run.summary.place_of(rank).0))
        }))
    }

    /// Those of `windows` that may hold some ascending phases.
    fn windows(run: &Run, phases: &[Phase], windows: Range<u32>) -> Vec<WindowId> {
        let (mut wanted, mut next) = (Vec::new(), windows.start);
        for &phase in phases {
            let held = run.summary.windows_of(&(phase..=phase));
            wanted.extend((next.max(held.start)..held.end.min(windows.end)).map(WindowId));
            next = next.max(held.end);
        }
        wanted
    }

    fn add(&mut self, sheet: &Sheet, track: usize, phase: Phase) {
        let (mut polled, mut paused) = (None, None);
        for row in sheet.rows(track, phase) {
            let (action, priced) = (row.action, &sheet.priced);
            let is_poll = matches!(action.op, Op::Test | Op::Probe);
            let is_pause = action.op == Op::Compute && polled == Some(action.region);
            let is_mark = matches!(action.op, Op::OffCpu(_) | Op::Resume | Op::Flush);
            if action.events > 0 && !is_poll && !is_pause && !is_mark {
                *self.events.entry(action.region).or_default() += 1;
            }
            // Compute after a poll was a pause if another poll follows it.
            if is_poll {
                let gap_ns = if polled.is_some() { priced.gap_ns[row.entry] } else { 0 };
                *self.polling_ns.entry(action.region).or_default() +=
                    paused.map_or(gap_ns, |(_, ns)| ns) + priced.body_ns[row.entry];
                self.pauses.extend(paused.map(|(event, _)| event));
            }
            polled = is_poll.then_some(action.region);
            paused =
                is_pause.then(|| (row.event, priced.gap_ns[row.entry] + priced.body_ns[row.entry]));
            let gap = (!action.resumes).then_some((true, priced.gap_ns[row.entry]));
            let body = (action.events > 0).then_some((false, priced.body_ns[row.entry]));
            for (gap, length_ns) in gap.into_iter().chain(body) {
                let alike = self.sorts.entry((action.region, action.op, gap)).or_default();
                alike.pieces.push((row.event, length_ns));
                alike.longest_ns = alike.longest_ns.max(length_ns);
                self.pieces += 1;
                if length_ns > 0 && (gap || action.op == Op::Compute) {
                    *self.compute_ns.entry(action.region).or_default() += length_ns;
                    self.compute_pieces += 1;
                }
            }
        }
    }

    pub fn total_compute_ns(&self) -> i64 {
        self.compute_ns.values().sum()
    }

    pub fn total_polling_ns(&self) -> i64 {
        self.polling_ns.values().sum()
    }

    /// How many of the program's own events lie in a region.
    pub fn events_in(&self, region: RegionId) -> usize {
        self.events.get(&region).copied().unwrap_or(0)
    }

    /// All its time in a region, apart from waiting.
    pub fn time_in_ns(&self, region: RegionId) -> i64 {
        let own = self.sorts.iter().filter(|((own, ..), _)| *own == region);
        own.flat_map(|(_, alike)| &alike.pieces).map(|&(_, length_ns)| length_ns).sum()
    }

    /// The same without polling, which takes longest on the ranks that wait most.
    pub fn work_in_ns(&self, region: RegionId) -> i64 {
        self.time_in_ns(region) - self.polling_ns.get(&region).unwrap_or(&0)
    }

    /// Whether another rank has the same role: it computes where this one mostly does.
    pub fn is_like(&self, other: &Self) -> bool {
        2 * self.compute_outside_ns(other) <= self.total_compute_ns()
    }

    /// Whether another step computes wherever this one does to speak of.
    pub fn is_within(&self, other: &Self) -> bool {
        20 * self.compute_outside_ns(other) <= self.total_compute_ns()
    }

    fn compute_outside_ns(&self, other: &Self) -> i64 {
        let outside = self.compute_ns.iter().filter(|own| !other.compute_ns.contains_key(own.0));
        outside.map(|(_, ns)| ns).sum()
    }
}

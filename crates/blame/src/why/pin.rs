//! Finds the one piece that holds an excess which the table knows only as a region's sum.
//!
//! Taken evenly off all the region's pieces, most of such an excess would come off work that had
//! slack. A rank's pieces are compared in their order with those of its nearest clean steps.

use ripplecast_sim::{Activity, Shortening};
use ripplecast_tile::{Phase, RegionId, WindowId, WorkKind};
use ripplecast_trace::RankId;

use super::suspect::Incident;
use crate::books::Books;
use crate::excess::Overrun;
use crate::stats::median_ns;
use crate::thresholds::{FEWEST, ONE_REGION};
use crate::view::track_rows;
use crate::{Result, Run};

/// So many entries of an incident are looked at, each against so many steps, of so many windows.
const MOST_ENTRIES: usize = 32;
const MOST_STEPS: usize = 6;
const MOST_WINDOWS: usize = 8;
/// Pieces under one part in so many of a step are left out, since polling varies their number.
const SLIGHT_PARTS: i64 = 64;

#[derive(Clone, Copy)]
struct Block {
    window: WindowId,
    region: RegionId,
    ns: i64,
}

impl Incident {
    /// The same with such sums replaced by their pieces. `None` if it has none.
    pub(super) fn pinned(&self, run: &Run, books: &Books) -> Result<Option<Self>> {
        if self.overruns.len() + self.slowdowns.len() > MOST_ENTRIES {
            return Ok(None);
        }
        let (mut all, mut pins) = (Self::default(), Vec::new());
        let mut pin = |is_sum: bool, place, ns| {
            let found = if is_sum { grown(run, books, place, ns)? } else { None };
            Ok::<_, crate::BlameError>(found.map(|own| pins.push(own)).is_some())
        };
        for own in &self.overruns {
            let is_sum =
                own.activity == Activity::Compute && matches!(own.by, Shortening::Scale(_));
            if !pin(is_sum, (own.rank, own.phase, own.only()), own.excess_ns)? {
                all.overruns.push(own.clone());
            }
        }
        for own in &self.slowdowns {
            let place = (own.rank, *own.phases.start(), own.region);
            if !pin(own.activity == Activity::Compute, place, own.excess_ns)? {
                all.slowdowns.push(own.clone());
            }
        }
        let is_new = !pins.is_empty();
        all.overruns.extend(pins);
        Ok(is_new.then_some(all))
    }
}

fn grown(
    run: &Run,
    books: &Books,
    (rank, phase, region): (RankId, Phase, Option<RegionId>),
    excess_ns: f32,
) -> Result<Option<Overrun>> {
    let (group, own) = (run.summary.plan.group_of(rank), blocks(run, rank, phase, region)?);
    let slow = books.excess.slowdowns.iter().filter(|it| it.rank == rank && !it.is_throughout);
    let slow = Vec::from_iter(slow.filter(|it| it.activity == Activity::Compute));
    let is_clean = |other: &Phase| {
        let is_own = |it: &Overrun| it.rank == rank && it.activity != Activity::Calls;
        group.step_index(*other).is_some()
            && !slow.iter().any(|it| it.phases.contains(other))
            && !books.overruns_in(*other).any(is_own)
    };
    let near =
        (1..group.steps.len() as u32).flat_map(|by| [phase.0.wrapping_sub(by), phase.0 + by]);
    let mut usual = Vec::new();
    for other in near.map(Phase).filter(is_clean).take(MOST_STEPS) {
        if usual.len() < FEWEST && !own.is_empty() {
            usual
                .extend(Some(blocks(run, rank, other, region)?).filter(|it| it.len() == own.len()));
        }
    }
    let each = own.iter().enumerate().filter(|_| !usual.is_empty());
    let each = each.map(|(at, block)| (block, median_ns(usual.iter().map(|it| it[at].ns))));
    let mut each = Vec::from_iter(each);
    each.sort_by_key(|(block, usual_ns)| block.ns - usual_ns);
    let (most, next_ns) =
        (each.pop(), each.last().map_or(0, |(block, usual_ns)| block.ns - usual_ns));
    let least_ns = (2 * next_ns).max((ONE_REGION * excess_ns) as i64);
    let most = most.filter(|(block, usual_ns)| block.ns - usual_ns > least_ns);
    Ok(most.map(|(&Block { window, region, ns }, usual_ns)| Overrun {
        rank,
        owner: Some(rank),
        activity: Activity::Compute,
        region,
        is_spread: false,
        row: phase..=phase,
        phases: phase..=phase,
        phase,
        window,
        longest_ns: ns as f32,
        pieces: 1,
        excess_ns: (ns - usual_ns) as f32,
        by: Shortening::Trim { over_ns: ns.midpoint(usual_ns) as f32, to_ns: usual_ns as f32 },
        cause: None,
        is_ordinary: false,
    }))
}

/// A rank's compute in a step, in order. It is empty if the step is too long to read.
fn blocks(run: &Run, rank: RankId, phase: Phase, only: Option<RegionId>) -> Result<Vec<Block>> {
    let (summary, mut all) = (&*run.summary, Vec::new());
    let ((shard, track), windows) = (summary.place_of(rank), summary.windows_of(&(phase..=phase)));
    for window in windows.clone().filter(|_| windows.len() <= MOST_WINDOWS).map(WindowId) {
        let sheet = run.sheet(window, shard)?;
        for row in track_rows(&sheet.tile, track).filter(|row| row.phase == phase) {
            let (region, is_block) =
                (row.action.region, WorkKind::of(row.action.op) == WorkKind::Compute);
            let lengths = [
                sheet.priced.gap_ns[row.entry],
                sheet.priced.body_ns[row.entry] * i64::from(is_block),
            ];
            all.extend(lengths.map(|ns| Block { window, region, ns }));
        }
    }
    let least_ns = summary.lengths.usual_ns / SLIGHT_PARTS;
    all.retain(|own| own.ns > least_ns && only.is_none_or(|it| it == own.region));
    Ok(all)
}

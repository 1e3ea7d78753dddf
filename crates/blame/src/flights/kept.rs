//! Measures a run's flights only once, and a running job's only where they are new.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use ripplecast_memo::Memo;
use ripplecast_sim::loss::GrowingJob;
use ripplecast_tile::Phase;
use ripplecast_trace::ChunkHash;

use super::ceiling::Ceilings;
use super::owners::{ListName, Listed, Lists};
use super::{Flights, Limits, LinkBounds};
use crate::answer::Interval;
use crate::run::TableOf;
use crate::{Cache, Result, Run};

const FLIGHTS_BYTES: usize = 32 << 20;
const CEILINGS_BYTES: usize = 4 << 20;
const LASTING_BYTES: usize = 4 << 20;
/// Enough for all lists of a job of 65,536 ranks with twenty paths each.
const LISTS_BYTES: usize = 128 << 20;

/// The bounds in a running job's first windows, which its later snapshots have too.
struct Lasting {
    hash: ChunkHash,
    bounds: Lists,
    unlinked: Vec<u32>,
}

/// For `coalesce`, of ranges that ascend by their starts.
fn joined(
    one: Range<u32>,
    next: Range<u32>,
) -> std::result::Result<Range<u32>, (Range<u32>, Range<u32>)> {
    if next.start <= one.end { Ok(one.start..one.end.max(next.end)) } else { Err((one, next)) }
}

fn hash_of(job: &GrowingJob, windows: u32) -> Option<ChunkHash> {
    let hashes = job.hashes.get(..windows as usize)?;
    Some(ChunkHash::of(&Vec::from_iter(hashes.iter().flat_map(|hash| hash.0))))
}

pub(crate) struct FlightCache {
    whole: Memo<TableOf, Arc<Flights>>,
    pub(super) ceilings: Memo<TableOf, Arc<Ceilings>>,
    /// By job.
    lasting: Memo<u64, Arc<Lasting>>,
    /// Packed. Other servers may want them at any time, so only their age drops them.
    pub(super) lists: Memo<ListName, Bytes>,
}

impl Default for FlightCache {
    fn default() -> Self {
        Self {
            whole: Memo::new(FLIGHTS_BYTES),
            ceilings: Memo::new(CEILINGS_BYTES),
            lasting: Memo::new(LASTING_BYTES),
            lists: Memo::new(LISTS_BYTES),
        }
    }
}

impl FlightCache {
    pub fn retain(&self, is_kept: impl Fn(&TableOf) -> bool) {
        self.whole.retain(&is_kept);
        self.ceilings.retain(is_kept);
    }
}

impl Cache {
    /// One of the lists that servers fetch from each other while they measure flights.
    pub fn list(&self, name: &ListName) -> Option<Bytes> {
        self.flights.lists.peek(name)
    }
}

impl Run {
    /// They are measured once for a run, and once for a recording and all its what-ifs that change all calls alike or none.
    pub fn flights(&self) -> Result<Arc<Flights>> {
        self.step_flights.clone().map_or_else(|| self.all_flights(), Ok)
    }

    /// The same, even within a question about some steps.
    pub(crate) fn all_flights(&self) -> Result<Arc<Flights>> {
        if let Some(known) = self.known_flights() {
            return Ok(known);
        }
        // No entry is locked meanwhile, since a question may first ask for them on several of rayon's threads.
        let flights = Arc::new(self.measure_flights(std::iter::once(self.all_windows()))?);
        self.cache.flights.whole.insert(&self.flights_key(), flights.clone(), flights.bytes());
        if let Some(tables) = &self.tables {
            tables.save_flights(self.has_recorded_flights(), flights.clone());
        }
        Ok(self.scaled(flights))
    }

    /// The same run for a question about some steps, which knows only their flights and the usual step's. A snapshot so
    /// need not read the steps before.
    pub(crate) fn with_flights_of(&self, steps: Interval) -> Result<Self> {
        let summary = &self.summary;
        let usual = (0..summary.plan.groups.len()).filter_map(|at| {
            let summary = summary.of_group(at);
            summary.lengths.usual_step.map(|step| summary.group().phase_at(step))
        });
        let mut phases = summary.phases_in_all_groups(Some(steps))?;
        phases.extend(usual.map(|phase| phase..=phase));
        let flights = match self.known_flights() {
            Some(known) => known,
            None if self.growing_job().is_none() => self.all_flights()?,
            None => {
                let windows = phases.iter().map(|own| summary.windows_of(own));
                let windows = windows.sorted_by_key(|own| own.start).coalesce(joined);
                self.scaled(Arc::new(self.measure_flights(windows)?))
            }
        };
        let mut run = self.copy();
        run.step_flights = Some(Arc::new(flights.only(phases)));
        Ok(run)
    }

    /// The bounds of every path's flights, read on this server.
    pub fn flight_bounds(&self) -> Result<LinkBounds> {
        self.flight_bounds_here(&self.parts_of(self.all_windows()))
    }

    /// The first pass. It reads all windows but those of a job's earlier snapshots.
    fn list_all_bounds(&self) -> Result<Listed> {
        let Some(job) = self.growing_job() else { return self.gather_bounds(self.all_windows()) };
        let known = self.cache.flights.lasting.peek(&job.id);
        let known =
            known.filter(|known| hash_of(&job, known.bounds.windows.end) == Some(known.hash));
        let (mut all, mut next) = (Listed::default(), 0);
        if let Some(Lasting { bounds, unlinked, .. }) = known.as_deref() {
            (all.read, all.unlinked, next) =
                (vec![bounds.clone()], unlinked.clone(), bounds.windows.end);
        }
        let windows = job.lasting_windows;
        if let Some(hash) = hash_of(&job, windows).filter(|_| next < windows) {
            all.merge(self.gather_bounds(next..windows)?);
            let bounds = self.sum_lists(std::mem::take(&mut all.read))?.0;
            let bytes = bounds.bytes() + size_of_val(&*all.unlinked);
            let lasting = Lasting { hash, bounds: bounds.clone(), unlinked: all.unlinked.clone() };
            self.cache.flights.lasting.insert(&job.id, Arc::new(lasting), bytes);
            (all.read, next) = (vec![bounds], windows);
        }
        all.merge(self.gather_bounds(next..self.all_windows().end)?);
        Ok(all)
    }

    /// Takes ascending windows. The sums are whole for the phases that lie within those.
    fn measure_flights(&self, windows: impl Iterator<Item = Range<u32>>) -> Result<Flights> {
        let Listed { read, unlinked, .. } = self.list_all_bounds()?;
        let (limits, mut windows) = (self.find_limits(read)?, Vec::from_iter(windows));
        if limits.lists.is_empty() {
            // Only calls without flights are left to sum.
            let wanted = unlinked.iter().filter(|at| windows.iter().any(|it| it.contains(at)));
            windows = Vec::from_iter(wanted.map(|&at| at..at + 1).coalesce(joined));
        }
        let held = self.gather_held(Limits::Of(limits, unlinked.into()), &windows)?;
        Ok(held.finish(&self.summary.plan))
    }

    /// Those of the whole run, if any question has needed them.
    pub fn known_flights(&self) -> Option<Arc<Flights>> {
        let known = self.cache.flights.whole.peek(&self.flights_key()).or_else(|| {
            let of_recording = self.has_recorded_flights();
            let flights = Arc::new(self.tables.as_ref()?.load_flights(of_recording)?);
            self.cache.flights.whole.insert(&self.flights_key(), flights.clone(), flights.bytes());
            Some(flights)
        });
        known.map(|flights| self.scaled(flights))
    }

    pub(super) fn flights_key(&self) -> TableOf {
        self.table_key(self.has_recorded_flights())
    }

    fn growing_job(&self) -> Option<GrowingJob> {
        self.tables.as_ref().filter(|_| self.has_recorded_flights())?.growing_job()
    }

    fn all_windows(&self) -> Range<u32> {
        0..self.summary.plan.windows.len() as u32
    }
}

impl Flights {
    fn only(&self, phases: Vec<RangeInclusive<Phase>>) -> Self {
        let is_kept = |phase: &Phase| phases.iter().any(|own| own.contains(phase));
        let slower = self.slower.iter().filter(|slower| is_kept(&slower.phase)).copied().collect();
        Self { rank_ns: Vec::new(), slower, only: Some(phases) }
    }
}

//! Ceilings for each part of the period that a section may start in, under even detours.
//!
//! Few paths meet their worst detours in every leg, and a search would find that out only near the
//! section's start. So a leg's [mark](super::marks) is the number of a *dial*: for each of 32 *sectors* of
//! starts, how far below its ceiling the leg is sure to end. A dial counts in *ticks*, of which a period has
//! 2^16, so it is one vector whose lanes wrap as the period does. All rounding is towards the ceiling.

use ripplecast_tile::program::{LANES, Mask, lanes_of};

use super::ceilings::{Log, Track};
use super::kernel::Leg;
use super::marks::{Marker, UNMARKED};
use crate::noise::Cycle;
use crate::vector::{Lanes, Vector, Word, prefetch};

const SECTORS: usize = 32;
const SECTOR_TICKS: u16 = ((1 << u16::BITS) / SECTORS) as u16;
/// More than rounding takes from any sum of times here.
const ROUNDING_TICKS: u16 = 8;
/// Later times have no ticks.
const LATEST_NS: i64 = 1 << 47;
/// One dial serves a leg while it goes on for this part of the period, as from one send to the next.
const SHARED_PART: i64 = 1024;

#[derive(Clone, Copy, Debug, Default)]
#[repr(align(64))]
pub(super) struct Dial([u16; SECTORS]);

/// Those of some windows.
#[derive(Debug, Default)]
pub(super) struct DialLog {
    /// The first is that of all unmarked values.
    all: Vec<Dial>,
    most: usize,
    /// What the present row waits for: the ceilings of the arrivals, and their marks.
    causes: Vec<([Lanes; 2], Mask)>,
}

impl DialLog {
    /// Legs that it has no more bytes for go unmarked.
    pub fn clear(&mut self, bytes: usize) {
        self.all.clear();
        self.all.push(Dial::default());
        self.most = (bytes / size_of::<Dial>()).min(UNMARKED as usize - LANES);
        // Growing would touch twice the pages.
        self.all.reserve_exact(self.most + LANES);
    }

    /// Asks for so many from a mark's on.
    #[inline(always)]
    pub fn prefetch(&self, mark: i32, count: usize) {
        prefetch(&self.all, (i64::from(mark) & (UNMARKED - 1)) as usize, count * size_of::<Dial>());
    }

    #[inline(always)]
    pub fn get(&self, mark: i64) -> &Dial {
        &self.all[((mark & (UNMARKED - 1)) as usize).min(self.all.len() - 1)]
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Dials {
    period_ns: i64,
    detour_ns: i64,
    /// 2^48 times those of a nanosecond.
    ticks: u64,
}

/// Unlike [`std::array::from_fn`], it is always compiled with its caller's vector instructions.
#[inline(always)]
fn each<const N: usize>(of: impl Fn(usize) -> u16) -> [u16; N] {
    let mut all = [0; N];
    for (at, own) in all.iter_mut().enumerate() {
        *own = of(at);
    }
    all
}

#[inline(always)]
fn sector_end(sector: usize) -> u16 {
    (sector as u16 + 1).wrapping_mul(SECTOR_TICKS)
}

impl Dials {
    pub fn of(cycle: &Cycle) -> Self {
        let (period_ns, detour_ns) = (cycle.period_ns, cycle.lengths_ns[0]);
        Self { period_ns, detour_ns, ticks: u64::MAX / period_ns as u64 }
    }

    /// Where in the period a time is.
    #[inline(always)]
    fn tick(&self, time_ns: i64) -> u16 {
        ((time_ns as u64).wrapping_mul(self.ticks) >> 48) as u16
    }

    /// Those of a length, but less than a period's.
    #[inline(always)]
    fn length(&self, ns: i64) -> u16 {
        self.tick(ns.min(self.period_ns))
    }

    pub fn detour_tick(&self, cycle: &Cycle, phase: u32) -> i64 {
        self.tick(cycle.first_start_ns() - cycle.offset_ns(phase)).into()
    }

    /// By its ceiling, a value meets some deadlines if the section starts by these times. Gives how
    /// much later it is sure to do so too.
    #[inline(always)]
    pub fn slack_ns(&self, dial: &Dial, [first_ns, last_ns]: [i64; 2]) -> i64 {
        let first = self.tick(first_ns).wrapping_sub(ROUNDING_TICKS);
        let near =
            self.length(last_ns - first_ns).saturating_add(SECTOR_TICKS + 2 * ROUNDING_TICKS);
        let of =
            |at: usize| dial.0[at].max(sector_end(at).wrapping_sub(first).saturating_sub(near));
        let mut ticks = u16::MAX;
        for own in &each::<SECTORS>(of) {
            ticks = ticks.min(*own);
        }
        if first_ns.abs().max(self.period_ns) < LATEST_NS {
            (i64::from(ticks) * self.period_ns) >> u16::BITS
        } else {
            0
        }
    }

    #[inline(always)]
    pub fn marker<V: Vector>(self, zero_ns: i64) -> impl Marker<V> {
        Dialling { dials: self, zero_ns, mask: 0, marks: V::splat(0), work_ns: None }
    }
}

struct Dialling<V> {
    dials: Dials,
    /// That of the lanes, from the section's start.
    zero_ns: i64,
    mask: Mask,
    /// The row's last marks, and how much of its leg was done by then.
    marks: V,
    work_ns: Option<V>,
}

impl<V: Vector> Marker<V> for Dialling<V> {
    #[inline(always)]
    fn begin(&mut self, (log, track): (&mut Log, &Track), [clock, marks]: [V; 2], mask: Mask) {
        (self.mask, self.work_ns) = (mask, None);
        log.dials.causes.clear();
        self.edge((log, track), [clock, marks, V::splat(0)], mask);
    }

    #[inline(always)]
    fn edge(&mut self, (log, _): (&mut Log, &Track), [cause, marks, cost_ns]: [V; 3], mask: Mask) {
        log.dials
            .causes
            .push(([(cause + cost_ns).lanes().map(|ns| ns), marks.lanes().map(|it| it)], mask));
    }

    #[inline(always)]
    fn post(&mut self, (log, track): (&mut Log, &Track), leg: &Leg<V>) -> [V; 2] {
        let shared_ns = (self.dials.period_ns / SHARED_PART).min(UNMARKED);
        match self.work_ns {
            Some(ns) if !V::splat(shared_ns).is_ever_less(leg.work_ns - ns) => {}
            _ if log.dials.all.len() > log.dials.most => self.marks = V::splat(UNMARKED),
            _ => {
                let (log, own) = (&mut log.dials, (self.dials, self.zero_ns, self.mask));
                let (times, even) =
                    ([leg.start.lanes(), (leg.due - leg.clock).lanes()], leg.charged & !leg.quiet);
                let marks = V::apart(
                    #[inline(always)]
                    || add(log, own, (times, even), (track, shared_ns)),
                );
                (self.marks, self.work_ns) = (V::load(&marks, Mask::MAX), Some(leg.work_ns));
            }
        }
        [leg.clock, self.marks]
    }
}

/// Adds the dials of a row, and gives their marks. Its legs have a start, and so much work to go until their
/// next charge. Only in the `even` lanes do detours interrupt all of their work.
#[inline(always)]
fn add<W: Word>(
    log: &mut DialLog,
    (dials, zero_ns, mask): (Dials, i64, Mask),
    ([start, to_go_ns], even): ([Lanes<W>; 2], Mask),
    (track, shared_ns): (&Track, i64),
) -> Lanes<W> {
    let mut starts = [Dial([u16::MAX; SECTORS]); LANES];
    for ([arrival, marks], own) in &log.causes {
        let slacks: [u16; LANES] = each(
            #[inline(always)]
            |at| dials.length(start.get(at).wrapping_sub(arrival.0[at])),
        );
        for lane in lanes_of(*own) {
            let (cause, own) = (log.get(marks.0[lane]), &mut starts[lane].0);
            *own = each(
                #[inline(always)]
                |at| own[at].min(cause.0[at].saturating_add(slacks[lane])),
            );
        }
    }
    // A leg meets its last detour whole only if it starts at most this long before one.
    let free_ns = dials.period_ns - dials.detour_ns + shared_ns;
    let leads: [u16; LANES] = each(
        #[inline(always)]
        |at| dials.length(free_ns.wrapping_sub(to_go_ns.get(at))),
    );
    let ticks: [u16; LANES] = each(
        #[inline(always)]
        |at| dials.tick(zero_ns.wrapping_add(start.get(at))),
    );
    let (detour, mut marks) = (dials.length(dials.detour_ns), Lanes::splat(UNMARKED));
    for lane in lanes_of(mask) {
        let has_ticks = (zero_ns + start.get(lane)).max(dials.period_ns) < LATEST_NS;
        let most = if even >> lane & 1 == 1 && has_ticks { detour } else { 0 };
        let first =
            (track.offsets.0[lane] as u16).wrapping_sub(leads[lane]).wrapping_sub(ROUNDING_TICKS);
        let (into, own) = (ticks[lane].wrapping_sub(first), &starts[lane].0);
        let whole = leads[lane].saturating_add(SECTOR_TICKS + 2 * ROUNDING_TICKS);
        let missed =
            |at| sector_end(at).wrapping_add(into).wrapping_sub(own[at]).saturating_sub(whole);
        marks.0[lane] = W::cut(log.all.len() as i64);
        log.all.push(Dial(each(
            #[inline(always)]
            |at| own[at].saturating_add(missed(at).min(most)),
        )));
    }
    marks
}

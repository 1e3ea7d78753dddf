//! Sweeps one variant of a slab, from each shard's state before it to that after it.
//!
//! It goes in lanes of 32 bits if the slab's times [fit](crate::span), and otherwise of 64.

use ripplecast_tile::program::{LANES, Mask};
use ripplecast_trace::Nanos;

use super::kernel::{Bundle, Ring, run};
use super::rounding;
use super::unpack::Course;
use crate::effects::HALF;
use crate::engine::SimError;
use crate::engine::state::{STALE, ShardState};
use crate::model::Rules;
use crate::noise::{self, Pattern};
use crate::span::{self, FIRST_NS};
use crate::vector::{Lanes, Vector, Vectorised, Word};
use crate::{Model, stop};

/// Each shard's state after the slab, from that before it.
pub(super) fn sweep(
    model: &Model,
    rules: &Rules,
    course: &mut Course,
    starts: &[ShardState],
) -> Result<Vec<ShardState>, SimError> {
    let fits = |((start, end), &entering): ((&ShardState, &ShardState), &usize)| {
        (start.clocks.len(), start.carried.len()) == (end.clocks.len(), entering)
    };
    if !starts.iter().zip(&course.states).zip(&course.entering).all(fits) {
        return Err(STALE);
    }
    let mut began = Vec::new();
    if !course.pieces.is_empty() || course.unrounded.iter().any(|&lanes| lanes != 0) {
        for ShardState { clocks, fractions, .. } in starts {
            let of = |track: usize| fractions.get(track).copied().unwrap_or(HALF);
            let bundle = |first: usize| std::array::from_fn(|lane| of(first + lane));
            began.extend((0..clocks.len()).step_by(LANES).map(bundle));
        }
        rounding::correct(&std::mem::take(&mut course.pieces), &mut course.windows, &began);
    }
    let Swept { clocks, noted, carried } =
        model.instructions.run(Sweep { patterns: &rules.patterns, course, starts });
    let entered = Vec::from_iter(starts.iter().flat_map(|start| &start.carried).copied());
    let arrivals = course.origins.arrivals(&entered, [&noted, &carried]);
    let (mut ends, mut arrivals, mut first) = (std::mem::take(&mut course.states), &*arrivals, 0);
    for ShardState { clocks: own, fractions, carried, detours, .. } in &mut ends {
        let tracks = own.len();
        own.copy_from_slice(&clocks[first * LANES..][..tracks]);
        let values = arrivals.split_off(..carried.len()).ok_or(STALE)?;
        carried.copy_from_slice(values);
        detours.clear();
        let unrounded = &course.unrounded[first..][..tracks.div_ceil(LANES)];
        if unrounded.iter().any(|&lanes| lanes != 0) {
            fractions.resize(tracks, HALF);
            for (track, fraction) in fractions.iter_mut().enumerate() {
                let (bundle, lane) = (track / LANES, track % LANES);
                if unrounded[bundle] >> lane & 1 == 1 {
                    *fraction = rounding::fraction(*fraction, began[first + bundle][lane]);
                }
            }
            if fractions.iter().all(|&fraction| fraction == HALF) {
                fractions.clear();
            }
        }
        first += unrounded.len();
    }
    Ok(ends)
}

#[derive(Clone, Copy)]
struct Sweep<'a> {
    patterns: &'a [Pattern],
    course: &'a Course,
    starts: &'a [ShardState],
}

/// Times on the segment's clock.
struct Swept {
    /// For each lane of each bundle.
    clocks: Vec<Nanos>,
    noted: Vec<Nanos>,
    carried: Vec<Nanos>,
}

impl Vectorised for Sweep<'_> {
    type Output = Swept;

    #[inline(always)]
    fn run<V: Vector<Word = i64>>(self) -> Swept {
        let bounds = self.starts.iter().map(ShardState::bounds_ns);
        let (first_ns, last_ns) =
            bounds.fold((i64::MAX, i64::MIN), |all, own| (all.0.min(own.0), all.1.max(own.1)));
        let zero_ns = first_ns.wrapping_sub(FIRST_NS);
        let is_narrow = self.course.is_narrow && span::holds::<i32>(last_ns.wrapping_sub(zero_ns));
        let narrow = if is_narrow { self.all::<V::Narrow>(zero_ns) } else { None };
        match narrow {
            Some(swept) => swept,
            None => self.all::<V>(zero_ns).expect("any time fits 64 bits"),
        }
    }
}

impl Sweep<'_> {
    /// `None` if a time outgrows the lanes.
    #[inline(always)]
    fn all<V: Vector>(&self, zero_ns: i64) -> Option<Swept> {
        let (Self { patterns, course, starts }, sources) = (*self, self.patterns.len());
        let in_lanes = |time: &Nanos| time.0.wrapping_sub(zero_ns);
        let on_clock = |ns: V::Word| Nanos(zero_ns.wrapping_add(ns.into()));
        let mut detours = Vec::from_iter(course.detours.iter().map(|own| own.moved(0)));
        let mut bundles = Vec::with_capacity(course.unrounded.len() + 1);
        for clocks in starts.iter().flat_map(|start| start.clocks.chunks(LANES)) {
            let own = &detours[bundles.len() * sources..][..sources];
            let quiet_ns = noise::quiet_ns::<V>(own, Mask::MAX).lanes();
            bundles.push(Bundle { clock: Lanes::of_first(clocks, in_lanes), quiet_ns });
        }
        bundles.push(Bundle { clock: Lanes::splat(0), quiet_ns: Lanes::splat(0) });
        let entered = starts.iter().flat_map(|start| &start.carried);
        let mut carried = Vec::from_iter(entered.map(|own| V::Word::cut(in_lanes(&own.time))));
        let largest = course.windows.iter().map(Ring::<V::Word>::words).max().unwrap_or(0);
        let (mut memory, mut noted) = (vec![V::Word::default(); largest + LANES], Vec::new());
        let skipped = memory.as_ptr().align_offset(align_of::<Lanes<V::Word>>()).min(LANES);
        for window in &course.windows {
            let mut ring = Ring::new(window, &mut memory[skipped..]);
            for row in carried.chunks(LANES) {
                ring.post(Lanes::of_first(row, |&ns| ns.into()));
            }
            let ring = run::<V>(window, (&mut bundles, ring), (patterns, &mut detours, zero_ns))?;
            carried.clear();
            carried.extend(window.carry.iter().map(|&place| ring.get(place)));
            noted.extend(window.noted.iter().map(|&place| on_clock(ring.get(place))));
            stop::check();
        }
        let mut clocks = Vec::with_capacity(bundles.len() * LANES);
        bundles.iter().for_each(|own| clocks.extend(own.clock.0.iter().map(|&ns| on_clock(ns))));
        Some(Swept { clocks, noted, carried: carried.into_iter().map(on_clock).collect() })
    }
}

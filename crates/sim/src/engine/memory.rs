//! The part of a running tile that lies in lanes, of 32 bits while its times [fit](crate::span) and
//! then of 64. Times here count from the slots' zero. The width never changes a result.

use std::mem::offset_of;

use ripplecast_tile::program::Mask;
use ripplecast_tile::{Decoder, WaitKind};

use super::slots::{Origins, Slots};
use crate::noise::Detours;
use crate::vector::{Lanes, Word, prefetch};

/// Up to 16 ranks, with what every row needs first.
#[derive(Clone, Debug, Default)]
#[repr(C)]
pub(super) struct Bundle<W> {
    pub clock: Lanes<W>,
    /// Work that ends by then meets no detour, and fits the lanes.
    pub quiet_ns: Lanes<W>,
    /// Each rank as an origin, with no region.
    pub origin: Lanes<W>,
    /// The number of the event that waited last, plus the `salt`.
    pub event: Lanes<i32>,
    pub phase: Lanes<i32>,
    /// The lanes that have entered a phase.
    pub in_span: Mask,
    /// A bit for each of `waits` that may not be zero.
    pub kinds: u8,
    /// For totals: the compute, and the waiting of each kind, since the span was last booked.
    pub busy_ns: Lanes<W>,
    pub waits: ByKind<W>,
    pub fraction: Lanes<i32>,
    pub profile: Lanes<i32>,
    pub salt: Lanes<i32>,
    /// The time up to which the span is booked.
    pub booked: Lanes<W>,
}

pub(super) type ByKind<W> = [Lanes<W>; WaitKind::COUNT];

impl<W> Bundle<W> {
    /// Asks for what every row needs of one of some. With totals, that ends at the waiting for senders.
    #[inline(always)]
    pub fn prefetch(all: &[Self], index: usize, has_totals: bool) {
        match has_totals {
            true => prefetch(all, index, offset_of!(Self, waits) + size_of::<Lanes<W>>()),
            false => prefetch(all, index, offset_of!(Self, in_span)),
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct Memory<W> {
    pub bundles: Vec<Bundle<W>>,
    /// By bundle, then by source. Empty if no rank here has noise.
    pub detours: Vec<Detours<W>>,
    /// One bundle's, as they were before some work that may outgrow the lanes.
    pub before_work: Vec<Detours<W>>,
    pub slots: Slots<W>,
    /// For each link, its dearest cost before any slow-down.
    pub link_ns: Vec<W>,
    /// Room for the latest cause of each kind, for a wait that has several.
    pub by_kind: Box<ByKind<W>>,
}

#[derive(Debug)]
pub(super) enum Width {
    Narrow(Memory<i32>),
    Wide(Memory<i64>),
}

/// An expression of a [`Width`]'s memory, whichever it is.
macro_rules! either {
    ($width:expr, $memory:pat => $body:expr) => {
        match $width {
            $crate::engine::memory::Width::Narrow($memory) => $body,
            $crate::engine::memory::Width::Wide($memory) => $body,
        }
    };
}
pub(super) use either;

impl Width {
    #[cold]
    pub fn widen(&mut self) {
        let Self::Narrow(Memory { bundles, detours, slots, link_ns, .. }) = self else { return };
        let wide = |lanes: &Lanes<i32>| lanes.map(|word| word);
        let bundle = |own: &Bundle<i32>| {
            let Bundle { in_span, kinds, event, fraction, profile, phase, salt, .. } = *own;
            let Bundle { clock, origin, busy_ns, booked, .. } = own;
            let [clock, origin, busy_ns, booked] = [clock, origin, busy_ns, booked].map(wide);
            // Each rank's next piece of work finds it again.
            let quiet_ns = Lanes::splat(i64::MIN);
            let waits = own.waits.each_ref().map(wide);
            #[rustfmt::skip]
            let own = Bundle {
                in_span, kinds, clock, quiet_ns, origin, event, busy_ns, waits,
                fraction, profile, phase, salt, booked,
            };
            own
        };
        *self = Self::Wide(Memory {
            bundles: bundles.iter().map(bundle).collect(),
            detours: detours.iter().map(|own| own.moved(0)).collect(),
            before_work: Vec::new(),
            slots: slots.widened(),
            link_ns: link_ns.iter().map(|&ns| ns.into()).collect(),
            by_kind: Box::default(),
        });
    }
}

/// What a finished partition leaves to the next, of any graph and model: buffers and decoded wiring.
#[derive(Debug, Default)]
pub struct Workspace {
    pub(super) decoder: Decoder,
    pub(super) spares: Spares,
    pub(super) timetables: Option<Box<super::timetable::Scratch>>,
}

/// The memory of tiles that are finished, for those to come. The last is likely still in the cache.
#[derive(Debug, Default)]
pub(super) struct Spares(Vec<Width>);

impl Spares {
    /// Its tile must have been settled, so that its bundles have nothing booked.
    pub fn keep(&mut self, memory: Width) {
        self.0.push(memory);
    }

    pub fn take(&mut self, is_narrow: bool) -> Width {
        match self.0.pop() {
            Some(spare) if matches!(spare, Width::Narrow(_)) == is_narrow => spare,
            _ if is_narrow => Width::Narrow(Memory::default()),
            _ => Width::Wide(Memory::default()),
        }
    }
}

impl<W: Word> Memory<W> {
    /// For a tile with so many slots and these links.
    pub fn begin(&mut self, (slots, zero_ns, naming): (u32, i64, Origins), link_ns: &[i64]) {
        self.slots.make_room(slots);
        (self.slots.zero_ns, self.slots.naming) = (zero_ns, naming);
        self.link_ns.clear();
        self.link_ns.extend(link_ns.iter().map(|&ns| W::cut(ns)));
    }
}

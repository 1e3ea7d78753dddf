//! A run's manifest, and how its totals differ from the recording's.

use std::ops::Range;

use ripplecast_sim as sim;
use ripplecast_store::{BlobRef, Owner};
use ripplecast_tile::Phase;
use ripplecast_trace::{Nanos, ServerId};
use serde::Deserialize;

use super::all;
use super::v1::results::{PhaseOutline, Totals, WaitKind};

#[derive(Deserialize)]
pub(crate) struct Manifest {
    pub outline: Outline,
    pub stretches: Vec<Stretch>,
    pub variant_steps: Option<BlobRef>,
    pub recorded: Vec<(Range<u32>, BlobRef)>,
}

#[derive(Deserialize)]
pub(crate) struct Stretch {
    pub windows: Range<u32>,
    _pass: u32,
    pub tallies: BlobRef,
    pub totals: Sums,
    _baseline: Option<BlobRef>,
    _checkpoints: (Option<BlobRef>, Vec<ServerId>, [u32; 2], Owner),
}

#[derive(Deserialize)]
pub(crate) enum Sums {
    Own(BlobRef),
    Relative(Option<BlobRef>),
}

#[derive(Deserialize)]
pub(crate) struct Outline {
    windows: Vec<WindowOutline>,
    phases: Vec<PhaseOutline>,
}

#[derive(Deserialize)]
struct WindowOutline {
    _digest: [i64; 2],
    end: Nanos,
}

#[derive(Deserialize)]
pub(crate) struct Difference(Totals, Vec<(Phase, WaitKind, Nanos)>);

impl From<Difference> for (sim::Totals, Vec<sim::Shift>) {
    fn from(Difference(totals, shifts): Difference) -> Self {
        let shift =
            |(phase, kind, by): (_, WaitKind, _)| sim::Shift { phase, kind: kind.into(), by };
        (totals.into(), shifts.into_iter().map(shift).collect())
    }
}

convert!(sim::WindowOutline, |old| end;);
convert!(sim::Outline, |old| ; windows: all(old.windows), phases: all(old.phases));

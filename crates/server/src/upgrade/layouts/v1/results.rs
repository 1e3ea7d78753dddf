//! A run's manifest and totals.

use std::collections::BTreeMap;
use std::ops::Range;

use ripplecast_sim as sim;
use ripplecast_store::{BlobRef, Owner};
use ripplecast_tile::{Phase, WindowId};
use ripplecast_trace::{Nanos, RankId, ServerId};
use serde::Deserialize;

use super::all;

#[derive(Deserialize)]
pub(crate) struct Manifest {
    pub outline: Outline,
    pub stretches: Vec<Stretch>,
    pub variant_steps: Option<BlobRef>,
}

#[derive(Deserialize)]
pub(crate) struct Stretch {
    pub windows: Range<u32>,
    _pass: u32,
    pub tallies: BlobRef,
    pub totals: Option<BlobRef>,
    _checkpoints: (Option<BlobRef>, Vec<ServerId>, [u32; 2], Owner),
}

#[derive(Deserialize)]
pub(crate) struct Outline {
    windows: Vec<WindowOutline>,
    phases: Vec<PhaseOutline>,
}

#[derive(Deserialize)]
struct WindowOutline {
    _digest: u128,
    end: Nanos,
}

#[derive(Deserialize)]
pub(crate) struct PhaseOutline {
    end: Nanos,
    waits: Waits,
    longest: LongestWait,
}

#[derive(Deserialize)]
struct LongestWait {
    length: Nanos,
    rank: RankId,
    cause: RankId,
    window: WindowId,
}

#[derive(Deserialize)]
struct Waits([Nanos; 6]);

#[derive(Deserialize)]
pub(crate) enum WaitKind {
    LateSender,
    LateReceiver,
    AllToAll,
    Collective,
    Scan,
    Progress,
}

#[derive(Deserialize)]
pub(crate) struct Totals {
    ranks: Vec<(RankId, RankTotals)>,
    regions: Vec<RegionTotals>,
    heat: BTreeMap<Phase, Vec<(u32, Nanos)>>,
}

#[derive(Deserialize)]
struct RankTotals {
    waits: Waits,
    busy: Nanos,
    caused: Nanos,
}

#[derive(Deserialize)]
struct RegionTotals {
    waits: Waits,
    caused: Nanos,
}

impl From<WaitKind> for sim::WaitKind {
    fn from(old: WaitKind) -> Self {
        match old {
            WaitKind::LateSender => Self::LateSender,
            WaitKind::LateReceiver => Self::LateReceiver,
            WaitKind::AllToAll => Self::AllToAll,
            WaitKind::Collective => Self::Collective,
            WaitKind::Scan => Self::Scan,
            WaitKind::Progress => Self::Progress,
        }
    }
}

impl From<Waits> for sim::Waits {
    fn from(old: Waits) -> Self {
        use WaitKind::*;
        let mut waits = Self::default();
        let kinds = [LateSender, LateReceiver, AllToAll, Collective, Scan, Progress];
        kinds.into_iter().zip(old.0).for_each(|(kind, ns)| waits[sim::WaitKind::from(kind)] += ns);
        waits
    }
}

convert!(sim::WindowOutline, |old| end;);
convert!(sim::LongestWait, |old| length, rank, cause, window;);
convert!(sim::PhaseOutline, |old| end, waits, longest;);
convert!(sim::Outline, |old| ; windows: all(old.windows), phases: all(old.phases));
convert!(sim::RankTotals, |old| waits, busy, caused;);
convert!(sim::RegionTotals, |old| waits, caused;);
convert!(sim::Totals, |old| heat;
    ranks: old.ranks.into_iter().map(|(rank, totals)| (rank, totals.into())).collect(),
    regions: all(old.regions)
);

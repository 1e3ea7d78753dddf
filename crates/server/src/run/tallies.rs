//! A stretch's tallies, as its run's leader keeps them until it publishes.
//!
//! Only a run's first variant has its waiting counted. The others keep a few bytes for each step,
//! since there may be hundreds of them.

use std::borrow::Cow;
use std::ops::Range;

use bytes::Bytes;
use ripplecast_api::ApiError;
use ripplecast_sim::{PhaseOutline, Tally};
use ripplecast_tile::{GraphPlan, Phase, WindowId};
use ripplecast_trace::Nanos;
use serde::{Deserialize, Serialize};

use super::record;

/// What a [`Tally`] takes for a window, or for a phase in a window.
const ENTRY_BYTES: u64 = 200;
/// What a variant that is packed takes for those, with its copies on the way to the store.
const PACKED_WINDOW_BYTES: u64 = 128;
const PACKED_PHASE_BYTES: u64 = 32;

/// A phase's window, number and end, each less that of the phase before.
type Advance = [i64; 3];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Packed {
    Whole(Tally),
    /// A `(Tally, Vec<Advance>)`, in which the list stands for the tally's phases.
    Ends(Bytes),
}

impl Packed {
    /// Those of a pass's variants.
    pub fn all(pass: u32, tallies: Vec<Tally>) -> Vec<Self> {
        let pack = |(variant, tally)| match (pass, variant) {
            (0, 0) => Self::Whole(tally),
            _ => Self::ends(tally),
        };
        tallies.into_iter().enumerate().map(pack).collect()
    }

    /// Those of some of their windows, from a start that is later by each variant's offset.
    pub fn moved(
        pass: u32,
        all: Vec<Self>,
        (windows, offsets): (&Range<u32>, &[Nanos]),
    ) -> Result<Vec<Self>, ApiError> {
        let moved = |(variant, own): (usize, Self)| {
            let mut tally = match own {
                Self::Whole(tally) => tally,
                Self::Ends(_) => own.unpacked()?.into_owned(),
            };
            tally.retain(windows);
            tally.delay(offsets.get(variant).copied().unwrap_or_default());
            Ok(tally)
        };
        let tallies: Result<_, ApiError> = all.into_iter().enumerate().map(moved).collect();
        Ok(Self::all(pass, tallies?))
    }

    fn ends(mut tally: Tally) -> Self {
        let mut last = [0; 3];
        let advance = |((window, phase), outline): ((WindowId, Phase), PhaseOutline)| -> Advance {
            let own = [window.0.into(), phase.0.into(), outline.end.0];
            let before = std::mem::replace(&mut last, own);
            std::array::from_fn(|at| own[at].wrapping_sub(before[at]))
        };
        let advances = Vec::from_iter(std::mem::take(&mut tally.phases).into_iter().map(advance));
        Self::Ends(record::encode(&(tally, advances)))
    }

    pub fn unpacked(&self) -> Result<Cow<'_, Tally>, ApiError> {
        match self {
            Self::Whole(tally) => Ok(Cow::Borrowed(tally)),
            Self::Ends(bytes) => {
                let ((mut tally, advances), mut own): ((Tally, Vec<Advance>), Advance) =
                    (record::decode(bytes)?, [0; 3]);
                tally.phases.extend(advances.into_iter().map(|advance| {
                    own = std::array::from_fn(|at| own[at].wrapping_add(advance[at]));
                    let outline = PhaseOutline { end: Nanos(own[2]), ..PhaseOutline::default() };
                    ((WindowId(own[0] as u32), Phase(own[1] as u32)), outline)
                }));
                Ok(Cow::Owned(tally))
            }
        }
    }
}

/// How many windows there are among these, and how many phases they have in all.
fn entries(plan: &GraphPlan, windows: Range<u32>) -> [u64; 2] {
    let held = windows.clone().flat_map(|at| &plan.windows[at as usize].phases);
    [windows.len() as u64, held.map(|own| u64::from(own.end().0 + 1 - own.start().0)).sum()]
}

/// What one variant's tally of some windows takes.
pub(super) fn tally_bytes(plan: &GraphPlan, windows: Range<u32>) -> u64 {
    entries(plan, windows).iter().sum::<u64>() * ENTRY_BYTES
}

/// What a run's leader holds: all variants packed, the first whole, and one that it is joining.
pub(super) fn leader_bytes(plan: &GraphPlan, variants: usize) -> u64 {
    let all = 0..plan.windows.len() as u32;
    let [windows, phases] = entries(plan, all.clone());
    3 * tally_bytes(plan, all)
        + (variants as u64 - 1) * (windows * PACKED_WINDOW_BYTES + phases * PACKED_PHASE_BYTES)
}

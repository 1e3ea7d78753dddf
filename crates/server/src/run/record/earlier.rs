//! Turns what earlier releases stored of a run into the present records.

use std::ops::Range;

use ripplecast_store::BlobRef;

use super::{Manifest, Publication, Stretch, Sums, TaskId};
use crate::upgrade::layouts::{Released, v1, v2};

impl Released for Publication {
    type V1 = v1::Publication;
    type V2 = v2::Publication;
}

impl Released for Manifest {
    type V1 = v1::Manifest;
    type V2 = v2::Manifest;
}

impl From<v1::Publication> for Publication {
    fn from(v1::Publication { model_version, summary, manifest }: v1::Publication) -> Self {
        Self { model_version, summary: summary.into(), manifest }
    }
}

impl From<v2::Publication> for Publication {
    fn from(v2::Publication { model_version, summary, manifest }: v2::Publication) -> Self {
        Self { model_version, summary: summary.into(), manifest }
    }
}

/// One that is never simulated again, and so has no checkpoints.
fn stretch(windows: Range<u32>, tallies: BlobRef, totals: Sums) -> Stretch {
    let (task, owner) = (TaskId { attempt: 0, team: 0, number: 0 }, tallies.owner);
    let (pass, baseline, baton, end, servers) = Default::default();
    Stretch { windows, pass, totals, baseline, baton, end, servers, task, owner }
}

impl From<v1::Manifest> for Manifest {
    fn from(old: v1::Manifest) -> Self {
        let stretches = old.stretches.into_iter().map(|old| {
            stretch(old.windows, old.tallies, old.totals.map_or(Sums::Relative(None), Sums::Own))
        });
        Self {
            outline: old.outline.into(),
            stretches: stretches.collect(),
            variant_steps: old.variant_steps,
            tally: None,
            recorded: Vec::new(),
        }
    }
}

impl From<v2::Manifest> for Manifest {
    fn from(old: v2::Manifest) -> Self {
        let stretches = old.stretches.into_iter().map(|old| {
            let totals = match old.totals {
                v2::Sums::Own(blob) => Sums::Own(blob),
                v2::Sums::Relative(difference) => Sums::Relative(difference),
            };
            stretch(old.windows, old.tallies, totals)
        });
        Self {
            outline: old.outline.into(),
            stretches: stretches.collect(),
            variant_steps: old.variant_steps,
            tally: None,
            recorded: old.recorded,
        }
    }
}

//! Turns what earlier releases stored of a run into the present records.

use super::{Manifest, Publication, Stretch, Sums};
use crate::upgrade::layouts::{Released, v1, v2, v3, v5, v7};

impl Released for Publication {
    type V1 = v1::Publication;
    type V2 = v2::Publication;
    type V3 = v3::Publication;
    type V4 = v3::Publication;
    type V5 = v5::Publication;
    type V6 = v5::Publication;
    type V7 = v5::Publication;
}

impl Released for Manifest {
    type V1 = v1::Manifest;
    type V2 = v2::Manifest;
    type V3 = v3::Manifest;
    type V4 = v3::Manifest;
    type V5 = v5::Manifest;
    type V6 = v5::Manifest;
    type V7 = v7::Manifest;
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

impl From<v3::Publication> for Publication {
    fn from(v3::Publication { model_version, summary, manifest }: v3::Publication) -> Self {
        Self { model_version, summary: summary.into(), manifest }
    }
}

impl From<v5::Publication> for Publication {
    fn from(v5::Publication { model_version, summary, manifest }: v5::Publication) -> Self {
        Self { model_version, summary: summary.into(), manifest }
    }
}

impl From<v1::Manifest> for Manifest {
    fn from(old: v1::Manifest) -> Self {
        let stretches = old.stretches.into_iter().map(|old| {
            Stretch::unsimulated(
                old.windows,
                old.tallies.owner,
                old.totals.map_or(Sums::Relative(None), Sums::Own),
            )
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
            Stretch::unsimulated(old.windows, old.tallies.owner, totals)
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

impl From<v3::Sums> for Sums {
    fn from(old: v3::Sums) -> Self {
        match old {
            v3::Sums::Simulated => Self::Simulated,
            v3::Sums::AsRecorded => Self::AsRecorded,
        }
    }
}

/// For layouts that differ only in what is no longer read.
macro_rules! manifest_from {
    ($($layout:ident),*) => {$(
        impl From<$layout::Manifest> for Manifest {
            fn from(old: $layout::Manifest) -> Self {
                let stretches = (old.stretches.into_iter())
                    .map(|old| Stretch::unsimulated(old.windows, old.owner, old.totals.into()));
                Self {
                    outline: old.outline.into(),
                    stretches: stretches.collect(),
                    variant_steps: old.variant_steps,
                    tally: None,
                    recorded: Vec::new(),
                }
            }
        }
    )*};
}

manifest_from!(v3, v5, v7);

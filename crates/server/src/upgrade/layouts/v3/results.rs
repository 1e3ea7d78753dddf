//! A run's manifest.

use std::ops::Range;

use ripplecast_store::{BlobRef, Owner};
use ripplecast_trace::ServerId;
use serde::Deserialize;

use super::v2::results::Outline;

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
    pub totals: Sums,
    _baseline: Option<BlobRef>,
    _baton: Option<BlobRef>,
    _checkpoints: (Option<BlobRef>, Vec<ServerId>, [u32; 3]),
    pub owner: Owner,
}

#[derive(Deserialize)]
pub(crate) enum Sums {
    Simulated,
    AsRecorded,
}

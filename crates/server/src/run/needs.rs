//! What a published run needs of the store, for backups.

use ripplecast_api::ApiError;
use ripplecast_control::{Catalogue, Run};
use ripplecast_store::BlobRef;
use ripplecast_store::backup::{Need, References};

use super::record::{Manifest, Publication, Stretch, Sums, decode_any};

/// None until it is published.
pub(crate) fn need(catalogue: &Catalogue, run: &Run) -> Option<Result<Need, ApiError>> {
    let refers_to: References = match super::is_former(catalogue, run) {
        true => |manifest| blobs(manifest, false),
        false => |manifest| blobs(manifest, true),
    };
    let need = |Publication { manifest, model_version: _, summary: _ }| Need {
        blob: manifest,
        refers_to: Some(refers_to),
    };
    (!run.result.is_empty()).then(|| decode_any(&run.result).map(need))
}

/// Every field is named, so that no new one is missed. Only a run of the present graph and model
/// `is_simulated` again, from its states and baselines.
fn blobs(manifest: &[u8], is_simulated: bool) -> Result<Vec<BlobRef>, ApiError> {
    let Manifest { stretches, variant_steps, tally, recorded, outline: _ } = decode_any(manifest)?;
    let mut blobs = vec![variant_steps, tally];
    blobs.extend(recorded.into_iter().map(|(_, blob)| Some(blob)));
    for stretch in stretches {
        let Stretch {
            totals,
            baseline,
            baton,
            end,
            windows: _,
            pass: _,
            servers: _,
            task: _,
            offset: _,
            owner: _,
        } = stretch;
        blobs.push(match totals {
            Sums::Own(blob) => Some(blob),
            Sums::Relative(blob) => blob,
            Sums::Simulated | Sums::AsRecorded => None,
        });
        if is_simulated {
            blobs.push(baseline);
            blobs.extend([baton, end].into_iter().flatten().map(|own| own.stored()));
        }
    }
    Ok(blobs.into_iter().flatten().collect())
}

//! Moves waiting from the rank that was waited for to the one where the delay began.

use std::ops::{Range, RangeInclusive};

use ripplecast_tile::{Phase, WindowId};

use crate::account::Overrun;
use crate::{Pending, Result, Run, Summary};

/// The windows from the last cut before some phases, since a delay may have begun in any of them.
pub(super) fn followed(summary: &Summary, phases: &RangeInclusive<Phase>) -> Range<u32> {
    let windows = summary.windows_of(phases);
    (0..windows.start).rfind(|&at| summary.ends_at_cut(at)).map_or(0, |at| at + 1)..windows.end
}

/// By rank and by region: how much more of the waiting in some phases began there than was for calls
/// made there. Each adds up to less than zero by the waiting that began in unlinked calls.
pub(super) fn moved_ns<'a>(
    summary: &Summary,
    run: Option<&'a Run>,
    phases: &RangeInclusive<Phase>,
    notes: &mut Vec<String>,
) -> Result<Pending<'a, [Vec<i64>; 2]>> {
    let lengths = [summary.plan.ranks() as usize, summary.plan.regions.len()];
    let Some(run) = run else {
        notes.push(
            "Waiting is charged to the rank that was waited for, and not to where it began.".into(),
        );
        return Ok(Box::new(move || Ok(lengths.map(|length| vec![0; length]))));
    };
    let (model, windows) = (run.replayer.model(), summary.windows_of(phases));
    let is_fresh = |window: u32| model.fresh_start(WindowId(window)).0 == window;
    let mut parts =
        run.replayer.pieces(model.fresh_start(WindowId(windows.start)).0..windows.end, 0);
    parts.dedup_by(|next, own| {
        own.end = if is_fresh(next.start) { own.end } else { next.end };
        !is_fresh(next.start)
    });
    let table = run.entries()?;
    let extras = (Overrun::all(summary, &table), table.duties(&summary.plan));
    let account = run.start_account(parts, phases.clone(), extras);
    let moved = |caused: &[i64], direct: &[i64], length: usize| {
        Vec::from_iter(
            (0..length).map(|at| caused.get(at).zip(direct.get(at)).map_or(0, |(a, b)| a - b)),
        )
    };
    Ok(Box::new(move || {
        let account = account()?;
        Ok([
            moved(&account.caused_ns, &account.direct_ns, lengths[0]),
            moved(&account.region_caused_ns, &account.region_direct_ns, lengths[1]),
        ])
    }))
}

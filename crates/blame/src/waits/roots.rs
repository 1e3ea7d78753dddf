//! Moves waiting from the rank that was waited for to the one where the delay began.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use ripplecast_tile::{Phase, WindowId};

use crate::books::{Scope, WHOLE_EVENTS};
use crate::{Pending, Result, Run, Summary};

/// Unless the whole path is asked for, waits are followed in about so many events.
pub(super) const TRACED_EVENTS: u64 = WHOLE_EVENTS;
/// Where there is no cut, a delay is followed back through at least so many events.
const PIECE_EVENTS: u64 = TRACED_EVENTS / 8;

/// By rank and by region: how much more of the waiting in some phases began there than was for calls
/// made there. Each adds up to zero.
pub(super) fn moved_ns<'a>(
    summary: &Summary,
    run: Option<&'a Run>,
    (phases, is_whole): (&RangeInclusive<Phase>, bool),
    notes: &mut Vec<String>,
) -> Result<Pending<'a, [Vec<i64>; 2]>> {
    let lengths = [summary.plan.ranks() as usize, summary.plan.regions.len()];
    let Some(run) = run else {
        notes.push(
            "Waiting is charged to the rank that was waited for, and not to where it began.".into(),
        );
        return Ok(Box::new(move || Ok(lengths.map(|length| vec![0; length]))));
    };
    let (model, mut windows) = (run.replayer.model(), summary.windows_of(phases));
    let fresh = model.fresh_start(WindowId(windows.start)).0;
    let is_near =
        |&first: &u32| is_whole || summary.events_in(first..windows.start) <= PIECE_EVENTS;
    windows.start =
        (fresh..windows.start).rev().take_while(is_near).last().unwrap_or(windows.start);
    let mut parts = run.replayer.pieces(windows.clone(), 0);
    parts.dedup_by(|next, own| {
        let is_cut = model.fresh_start(WindowId(next.start)).0 == next.start;
        let goes_on = !is_cut && (is_whole || summary.events_in(own.clone()) < PIECE_EVENTS);
        own.end = if goes_on { next.end } else { own.end };
        goes_on
    });
    if !is_whole && summary.events_in(windows.clone()) > TRACED_EVENTS {
        // The longest waits are those that travel.
        let longest = Vec::from_iter(
            summary.outline.phases[phases.start().index()..=phases.end().index()]
                .iter()
                .map(|own| own.longest),
        );
        let mut lengths_ns = vec![0; parts.len()];
        for wait in longest.iter().filter(|own| windows.contains(&own.window.0)) {
            lengths_ns[parts.partition_point(|own| own.end <= wait.window.0)] += wait.length.0;
        }
        let (mut ranked, mut events) = (Vec::from_iter(parts.into_iter().zip(lengths_ns)), 0);
        ranked.sort_by_key(|own| Reverse(own.1));
        parts = ranked
            .into_iter()
            .map(|own| own.0)
            .take_while(|own| {
                events < TRACED_EVENTS && {
                    events += summary.events_in(own.clone());
                    true
                }
            })
            .collect();
        parts.sort_by_key(|own| own.start);
        notes.push(format!(
            "Waits were followed to where they began in the {:.1}% of the events that have the longest. \
             The others are charged to the rank that was waited for. Ask for the whole path, or for \
             fewer steps, to follow them all.",
            100. * events as f64 / summary.events_in(windows) as f64
        ));
    }
    let books = run.is_affordable().then(|| run.books(&Scope::default())).transpose()?;
    let account =
        run.start_account((parts, &Default::default()), Some(phases.clone()), books.as_deref());
    let moved = |caused: &[i64], direct: &[i64], length: usize| {
        Vec::from_iter(
            (0..length).map(|at| caused.get(at).zip(direct.get(at)).map_or(0, |(a, b)| a - b)),
        )
    };
    Ok(Box::new(move || {
        let (_, account) = account()?;
        Ok([
            moved(&account.caused_ns, &account.direct_ns, lengths[0]),
            moved(&account.region_caused_ns, &account.region_direct_ns, lengths[1]),
        ])
    }))
}

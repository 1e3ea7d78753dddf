//! Tells apart the models of a coupled job that step together and have the same regions, or none.
//!
//! A slow rank makes the calls that its peers make. Many ranks that differ from the others both in
//! their work and in how many calls they make run another program, and are no slower copy of theirs.

use std::collections::BTreeMap;

use super::Load;
use crate::stats::median;
use crate::thresholds::{FEWEST, SAME_ROLE, SLOW_GAP};

/// The loads, with a role for each model.
pub(super) fn apart(loads: &[Load]) -> Vec<Load> {
    let mut all = loads.to_vec();
    let mut next = all.iter().filter_map(|own| own.role).max().map_or(0, |last| last + 1);
    let mut roles = BTreeMap::<_, Vec<_>>::new();
    for own in all.iter_mut().filter(|own| own.share > 0. && own.repeats >= FEWEST) {
        roles.entry(own.role).or_default().push(own);
    }
    for mut role in roles.into_values() {
        role.sort_by(|a, b| calls(a).total_cmp(&calls(b)));
        if let Some(at) = (FEWEST..=role.len().saturating_sub(FEWEST)).find(|&at| parts(&role, at))
        {
            role[at..].iter_mut().for_each(|own| own.role = Some(next));
            next += 1;
        }
    }
    all
}

fn calls(load: &Load) -> f32 {
    load.calls as f32 / load.repeats as f32
}

/// Whether the ranks from a place on are another model. They ascend by their calls.
fn parts(role: &[&mut Load], at: usize) -> bool {
    let (fewer, more) = role.split_at(at);
    if calls(fewer[at - 1]) >= SAME_ROLE * calls(more[0]) {
        return false;
    }
    // Each must have more work, and most about as much, or slow ones among them would be their measure.
    let apart = 1. + median(role.iter().map(|own| own.least));
    let middle = |part: &[&mut Load]| median(part.iter().map(|own| own.share));
    let has_more_work = |part: &[&mut Load], others: &[&mut Load]| {
        let bar = (apart * middle(others)).max(middle(part) / (1. + SLOW_GAP));
        4 * part.len() > role.len() && part.iter().all(|own| own.share > bar)
    };
    // Slow ranks find their messages there already, so they may poll less often than the others.
    has_more_work(more, fewer) || has_more_work(fewer, more) && fewer.len() > more.len()
}

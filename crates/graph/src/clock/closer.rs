//! Chooses what is sampled again where a clock may have jumped.
//!
//! A sample of a long trace leaves many steps in which a jump may lie, and may miss most of its size. A second one,
//! as large, holds only the ranks around it at about that time.

use super::Clock;
use crate::Survey;

/// By rank, the readings between which it is sampled, and in how many parts of the trace those are one.
/// `suspects` are ranks with such readings, and `clocks` the first estimate. `None` if that is over half of the trace.
pub(super) fn spans(
    suspects: &[(u32, [i64; 2])],
    clocks: &[Clock],
    survey: &Survey,
) -> Option<(Vec<Vec<[i64; 2]>>, u64)> {
    let mut own = vec![Vec::new(); clocks.len()];
    for &(rank, ends) in suspects {
        // The levels on both sides of a jump show its size.
        let [from_ns, to_ns] = ends.map(|ns| clocks[rank as usize].converted(ns));
        let margin_ns = (to_ns - from_ns) / 4;
        own[rank as usize].push([from_ns - margin_ns, to_ns + margin_ns]);
    }
    let mut all = own.clone();
    for (rank, sender) in survey.ranks.iter().enumerate() {
        for &(peer, _) in sender.peers.iter().filter(|(peer, _)| (*peer as usize) < own.len()) {
            all[rank].extend(&own[peer as usize]);
            all[peer as usize].extend(&own[rank]);
        }
    }
    // Collectives need members whose clocks stayed, even where no messages go.
    let steady = (0..own.len()).filter(|&rank| own[rank].is_empty());
    for rank in steady.clone().step_by(steady.count() / 4 + 1) {
        all[rank] = own.concat();
    }
    let (mut sampled_ns, mut whole_ns) = (0, 0);
    for ((spans, clock), rank) in all.iter_mut().zip(clocks).zip(&survey.ranks) {
        spans.sort_unstable();
        spans.dedup_by(|next, kept| {
            let is_one = next[0] <= kept[1];
            kept[1] = if is_one { kept[1].max(next[1]) } else { kept[1] };
            is_one
        });
        for span in spans {
            *span = span.map(|ns| clock.local_at(ns).min(rank.end_ns).max(rank.start_ns));
            sampled_ns += u128::from(span[1].abs_diff(span[0]));
        }
        whole_ns += u128::from(rank.end_ns.abs_diff(rank.start_ns));
    }
    let parts = whole_ns.checked_div(sampled_ns).filter(|&parts| parts >= 2)?;
    Some((all, parts as u64))
}

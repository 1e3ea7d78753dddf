//! What the sampled sends show: the eager limit S, and the overhead o.

use std::collections::BTreeMap;

use ripplecast_tile::{Evidence, Parameter};
use rustc_hash::FxHashMap;

use super::sample::Message;
use super::{ENOUGH, checked, quantile, relative_error};
use crate::habits::SURELY_EAGER_BYTES;
use crate::read::Role;

/// A send that takes longer to post was waiting for something.
const MAX_OVERHEAD_NS: f64 = 1e6;
/// An eager send may be held, and a rendezvous cannot be early, so early sends weigh more.
const EARLY_WEIGHT: i64 = 16;

#[derive(Clone, Copy, Default)]
struct Outcomes {
    /// Sends that ended before their receive was posted.
    early: i64,
    /// Sends that outlasted a late receive's post, with nothing else to wait for.
    held: i64,
}

/// The limit. Then the largest size that was seen to be eager, and the largest that may be.
pub(super) fn eager_limit(
    calls: &[&[Message]],
    off_node: bool,
    default: u64,
) -> (Evidence, [u64; 2]) {
    let mut sizes = FxHashMap::<u64, Outcomes>::default();
    for call in calls {
        // Whatever else the call closes is eager if this one is.
        let largest = call.iter().map(|it| it.own.bytes).max();
        let only_sends = call.iter().all(|it| !it.own.receives && it.own.role != Role::SyncSend);
        for Message { own, other, .. } in call.iter().filter(|it| it.off_node == off_node) {
            // One that ends at the very instant of the post shows neither.
            let is_first = own.start_ns < other.posted_ns && own.end_ns != other.posted_ns;
            if own.role == Role::Send && is_first {
                let (outcomes, is_early) =
                    (sizes.entry(own.bytes).or_default(), own.end_ns < other.posted_ns);
                outcomes.early += i64::from(is_early);
                outcomes.held += i64::from(!is_early && only_sends && Some(own.bytes) == largest);
            }
        }
    }
    let sizes = BTreeMap::from_iter(sizes);
    let (mut score, mut best, mut largest_eager) = (0, 0, 0);
    for (&bytes, outcomes) in &sizes {
        score += EARLY_WEIGHT * outcomes.early - outcomes.held;
        if score > best {
            (best, largest_eager) = (score, bytes);
        }
    }
    let above = || sizes.range(largest_eager.saturating_add(1).max(SURELY_EAGER_BYTES)..);
    let smallest_held = above().find(|(_, outcomes)| outcomes.held > 0).map(|(&bytes, _)| bytes);
    // An eager send can outlast a receive's post by chance, and how often shows in the sizes below.
    let (early, by_chance) = (sizes.range(..=largest_eager))
        .fold((1, 0), |(early, held), (_, it)| (early + it.early, held + it.held));
    let are_held = |up_to: u64| {
        let own = above().take_while(|&(&bytes, _)| bytes <= up_to);
        own.map(|(_, outcomes)| outcomes.held).sum::<i64>() * early
            >= ENOUGH as i64 * (early + by_chance)
    };
    let value = match smallest_held {
        // Libraries set their limits at powers of two.
        Some(bytes) if are_held(default) => largest_eager.max(1 << (bytes - 1).ilog2()),
        _ => largest_eager.max(default),
    };
    let samples: i64 = sizes.values().map(|outcomes| outcomes.early + outcomes.held).sum();
    let against: i64 =
        sizes.iter().map(|(&bytes, it)| if bytes > value { it.early } else { it.held }).sum();
    let error_percent = (samples > 0).then(|| (100 * against / samples) as u32);
    let (parameter, samples) = (Parameter::EagerLimit, samples as u32);
    let blank = checked(off_node, parameter, Vec::new());
    let surely_held = above().map(|(&bytes, _)| bytes).find(|&bytes| are_held(bytes));
    let most = surely_held.map_or(u64::MAX, |bytes| bytes - 1).max(value);
    (Evidence { value, samples, error_percent, ..blank }, [largest_eager, most])
}

/// From the calls that post one send and cannot have waited for its receive.
pub(super) fn overhead(
    calls: &[&[Message]],
    off_node: bool,
    largest_eager: u64,
    default_ns: i64,
) -> Evidence {
    let messages = calls.iter().copied().flatten().filter(|it| it.off_node == off_node);
    let posts = messages.filter_map(|Message { own: send, .. }| {
        let took_ns = send.post_took_ns.filter(|_| send.role == Role::Send)?;
        let blocks = send.posted_ns + took_ns > send.start_ns;
        (!blocks || send.bytes <= largest_eager.max(SURELY_EAGER_BYTES)).then_some(took_ns as f64)
    });
    let mut posts_ns: Vec<_> = posts.collect();
    let fitted = posts_ns.len() >= ENOUGH;
    let usual_ns = quantile(&mut posts_ns, 0.25).filter(|_| fitted);
    let value_ns = usual_ns.map_or(default_ns as f64, |ns| ns.min(MAX_OVERHEAD_NS));
    let errors = posts_ns.iter().map(|&ns| relative_error(value_ns, ns)).collect();
    Evidence { value: value_ns as u64, fitted, ..checked(off_node, Parameter::Overhead, errors) }
}

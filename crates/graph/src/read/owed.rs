//! Keeps a trimmed rank going until it has made the sends that its partners' last steps waited for.
//!
//! Ranks may mark a step on different sides of a message. Without its send, such a wait would look
//! like a slow transfer. What is kept beyond the last step counts as shut-down.

use ripplecast_trace::{ChunkBody, Step};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::Survey;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct OwedSends {
    to: u32,
    tag: i32,
    comm: u64,
    count: u32,
}

/// Adds by sender what `survey`, which lists its uneven channels, lacks. Says whether that is anything.
pub(crate) fn add_owed_sends(survey: &Survey, owed: &mut FxHashMap<u32, Vec<OwedSends>>) -> bool {
    let mut lacking = survey.counts.channels.values().filter(|it| it.awaited > it.sends).peekable();
    let lacks_any = lacking.peek().is_some();
    for channel in lacking {
        let (to, tag, comm) = (channel.to, channel.tag, channel.comm);
        let (own, count) = (owed.entry(channel.from).or_default(), channel.awaited - channel.sends);
        match own.iter_mut().find(|known| (known.to, known.tag, known.comm) == (to, tag, comm)) {
            Some(known) => known.count += count,
            None => own.push(OwedSends { to, tag, comm, count }),
        }
    }
    lacks_any
}

/// Takes a chunk's events from `first` on, which lie beyond the trim. Gives the index of the first that
/// is not needed, once nothing is owed.
pub(super) fn pay(owed: &mut Vec<OwedSends>, body: &mut ChunkBody, first: usize) -> Option<usize> {
    for index in first..body.len() {
        if owed.is_empty() {
            return Some(index);
        }
        body.step[index] = Step::NONE;
        for part in body.event(index).parts.iter().filter(|part| part.kind.sends()) {
            owed.retain_mut(|own| {
                own.count -=
                    u32::from((own.to, own.tag, own.comm) == (part.peer.0, part.tag, part.comm.0));
                own.count > 0
            });
        }
    }
    owed.is_empty().then_some(body.len())
}

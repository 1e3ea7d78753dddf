//! Takes out the halves that change nothing, so that a polling loop goes on through their calls.
//!
//! A receive that is cancelled has no message. A probe that finds the same message again waits for
//! nothing that the first did not. A loop outlives batches, and halves do not, so theirs must go.

use ripplecast_trace::RegionKey;
use serde::{Deserialize, Serialize};

use super::{Half, Kind, NAMELESS, Reader, Role};

/// What a call is to a polling loop, beyond what its op says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Vain {
    #[default]
    No,
    /// A probe that has found a message again.
    Find,
    /// All that it posted is cancelled.
    Post,
    /// It posts a receive that was cancelled before, and this time that is not cancelled.
    LastPost,
}

/// A loop may cancel so many different receives in each turn.
const MOST_CANCELLED: usize = 256;

/// A receive that was cancelled since the rank last opened or closed anything else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Cancelled {
    region: RegionKey,
    /// None for a wildcard.
    channel: Option<u64>,
}

impl Half {
    /// Until it is taken out, it keeps its route in the place of its number.
    pub(super) fn cancel(&mut self) {
        if !std::mem::replace(&mut self.is_vain, true) {
            self.number = std::mem::take(&mut self.route);
        }
    }
}

impl Reader<'_> {
    /// The batch's halves must have their numbers.
    #[cold]
    pub(super) fn drop_vain_halves(&mut self) {
        let (first, batch) = (self.batch.first_ordinal, &mut self.batch);
        let mut next = first;
        let kept = |half: &Half| (!half.is_vain).then(|| (next, next += 1).0);
        let ordinals = Vec::from_iter(batch.halves.iter().map(kept));
        let renumber = |ordinal: &mut u32| match ordinal.checked_sub(first) {
            Some(index) => ordinals[index as usize].map(|new| *ordinal = new).is_some(),
            None => true,
        };
        let (mut halves, mut closes) = (batch.halves.as_slice(), batch.closes.as_slice());
        for number in &mut batch.kind {
            let kind = batch.kinds.items[*number as usize];
            let opened = halves.split_off(..kind.opens as usize).expect("each half is listed");
            let closed = closes.split_off(..kind.closes as usize).expect("each close is listed");
            let opens = opened.iter().filter(|half| !half.is_vain).count() as u32;
            let closes =
                closed.iter().filter(|&&ordinal| renumber(&mut { ordinal })).count() as u32;
            let receive = |route: u32| match batch.routes[route as usize] {
                _ if route == NAMELESS => Some(Cancelled { region: kind.region, channel: None }),
                route => (route.role == Role::Recv)
                    .then_some(Cancelled { region: kind.region, channel: Some(route.channel) }),
            };
            let is_again = |half: &Half| {
                let own = receive(half.route);
                own.is_some_and(|own| {
                    self.cancelled.iter().any(|last| last.is_posted_again_by(own))
                })
            };
            let vain = match opened {
                [] if closes == 0 => continue,
                _ if opens + closes == 0 && kind.closes > 0 => Vain::Find,
                _ if opens + closes == 0 => {
                    for own in opened.iter().filter_map(|half| receive(half.number)) {
                        if self.cancelled.len() < MOST_CANCELLED && !self.cancelled.contains(&own) {
                            self.cancelled.push(own);
                        }
                    }
                    Vain::Post
                }
                _ if closes == 0 && opened.iter().all(|half| half.is_vain || is_again(half)) => {
                    Vain::LastPost
                }
                _ => {
                    self.cancelled.clear();
                    Vain::No
                }
            };
            let new = Kind { opens, closes, receives: kind.receives && closes > 0, vain, ..kind };
            if new != kind {
                *number = batch.kinds.number(new);
            }
        }
        batch.halves.retain(|half| !half.is_vain);
        batch.closes.retain_mut(renumber);
        self.trail.ordinals.retain_mut(renumber);
        self.requests.renumber(renumber);
        self.nameless.renumber(|ordinal| _ = renumber(ordinal));
    }
}

impl Cancelled {
    fn is_posted_again_by(self, post: Self) -> bool {
        self.region == post.region && self.channel.is_none_or(|own| Some(own) == post.channel)
    }
}

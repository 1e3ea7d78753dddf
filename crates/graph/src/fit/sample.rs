//! Chooses the calls that costs are fitted to, and joins each of their messages to its other side.
//!
//! A wait-all ends with the last of its messages and says little about the others, so calls are
//! sampled whole. They come from few ranks, so that finding their partners reads few more.

use serde::{Deserialize, Serialize};

use crate::read::Role;
use crate::survey::{Sample, sample_below};
use crate::table::mix;

const SAMPLED_RANKS: u32 = 128;
const SAMPLED_EVENTS: u64 = 1 << 16;
/// Few traces have more halves than this for each event, but `MPI_Startall` can have thousands.
const EVENT_HALVES: u64 = 4;
/// The filter has a word for so many keys.
const WORD_KEYS: usize = 2;

/// A key's word in a filter of so many, and its three bits there. Words ascend with the keys.
#[inline]
fn filter_bit(key: u64, words: usize) -> (usize, u64) {
    let word = (u128::from(key) * words as u128) >> 64;
    (word as usize, 1 << (key % 64) | 1 << ((key >> 6) % 64) | 1 << ((key >> 12) % 64))
}

/// Where the first of `items` is whose key is no less than `key`. Keys are ascending hashes, so a
/// key's value says about where it is.
fn place_of<T>(items: &[T], key: u64, key_of: impl Fn(&T) -> u64) -> usize {
    let expected = |key| filter_bit(key, items.len()).0;
    let Some(near) = items.get(expected(key)) else { return 0 };
    let guess = (2 * expected(key)).saturating_sub(expected(key_of(near))).min(items.len() - 1);
    let (mut low, mut high, mut reach) = (guess, guess, 8);
    while low > 0 && key_of(&items[low]) >= key {
        (high, low, reach) = (low, low.saturating_sub(reach), 2 * reach);
    }
    while high < items.len() && key_of(&items[high]) < key {
        (low, high, reach) = (high, (high + reach).min(items.len()), 2 * reach);
    }
    low + items[low..high].partition_point(|item| key_of(item) < key)
}

/// Which halves a survey notes for the fit.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) enum Sampling {
    #[default]
    Nothing,
    /// All that some calls close, on some of so many ranks. A rank with over `most_halves` gives up
    /// on all samples, since it would have too many.
    Calls { ranks: u32, below: u64, most_halves: u64 },
    /// Those with these keys, whose other sides are on the `sampled` ranks. They are on `ranks`. All
    /// three are ascending. `filter` has bits set for each key.
    Partners { ranks: Vec<u32>, sampled: Vec<u32>, keys: Vec<u64>, filter: Vec<u64> },
}

impl Sampling {
    /// Unless it `is_known` that `events` is no less than half of the halves, ranks may give up.
    pub fn calls(ranks: u32, events: u64, is_known: bool) -> Self {
        let own_events = events / u64::from(ranks.max(1)) * u64::from(ranks.min(SAMPLED_RANKS));
        let most_halves =
            events.max(SAMPLED_EVENTS).saturating_mul(EVENT_HALVES) / u64::from(ranks.max(1));
        let most_halves = if is_known { u64::MAX } else { most_halves };
        Self::Calls { ranks, below: sample_below(SAMPLED_EVENTS, own_events), most_halves }
    }

    /// Whether a rank with so many halves gives up.
    pub fn is_too_dense(&self, halves: u64) -> bool {
        matches!(*self, Self::Calls { most_halves, .. } if halves > most_halves)
    }

    /// The other sides that the sorted `halves` lack, if any.
    pub fn partners(halves: &[Sample]) -> Option<Self> {
        let lone = halves.chunk_by(|a, b| a.key == b.key).filter(|same| same.len() == 1);
        let (mut ranks, keys): (Vec<_>, Vec<_>) = lone.map(|one| (one[0].peer, one[0].key)).unzip();
        let mut sampled: Vec<_> = halves.iter().map(|half| half.rank).collect();
        for list in [&mut ranks, &mut sampled] {
            list.sort_unstable();
            list.dedup();
        }
        let words = keys.len().div_ceil(WORD_KEYS);
        let mut filter = vec![0; words];
        keys.iter().map(|&key| filter_bit(key, words)).for_each(|(word, bit)| filter[word] |= bit);
        (!keys.is_empty()).then_some(Self::Partners { ranks, sampled, keys, filter })
    }

    /// Whether any half of this rank may be wanted.
    pub fn follows(&self, rank: u32) -> bool {
        match self {
            Self::Nothing => false,
            Self::Calls { ranks, .. } => {
                mix(rank.into(), 1) % u64::from(*ranks) < SAMPLED_RANKS.into()
            }
            Self::Partners { ranks, .. } => ranks.binary_search(&rank).is_ok(),
        }
    }

    /// If some of the rank's calls are wanted whole, whether the one with a number is.
    pub fn wanted_calls(&self, rank: u32) -> Option<impl Fn(u64) -> bool> {
        let &Self::Calls { below, .. } = self else { return None };
        self.follows(rank).then_some(move |call| mix(rank.into(), call) <= below)
    }

    /// Says whether halves with a peer may be wanted for their keys.
    pub fn seeker(&self) -> impl Fn(u32) -> bool {
        const WORDS: usize = 64;
        let place = |rank: u32| (rank as usize / 64 % WORDS, 1u64 << (rank % 64));
        let (mut filter, none) = ([0; WORDS], [].as_slice());
        let sampled = if let Self::Partners { sampled, .. } = self { sampled } else { none };
        sampled.iter().map(|&rank| place(rank)).for_each(|(word, bit)| filter[word] |= bit);
        move |peer| filter[place(peer).0] & place(peer).1 != 0
    }

    /// It is seldom true of a key that is not [wanted](Self::wants).
    #[inline]
    pub fn may_have_key(&self, key: u64) -> bool {
        let Self::Partners { filter, .. } = self else { return false };
        let (word, bit) = filter_bit(key, filter.len());
        filter[word] & bit == bit
    }

    #[inline]
    fn has_key(&self, key: u64) -> bool {
        let Self::Partners { keys, .. } = self else { return false };
        self.may_have_key(key) && keys.get(place_of(keys, key, |&key| key)) == Some(&key)
    }

    pub fn wants(&self, half: &Sample) -> bool {
        !matches!(half.role, Role::Collective(_) | Role::From | Role::To)
            && (self.has_key(half.key)
                || self.wanted_calls(half.rank).is_some_and(|is_wanted| is_wanted(half.call)))
    }
}

/// A half that a sampled call closes, and the other side of its message. Samples lie in the order of
/// their keys, and the fit goes through the calls many times, so it has copies.
#[derive(Clone, Copy)]
pub(super) struct Message {
    pub own: Sample,
    pub other: Partner,
    pub off_node: bool,
    pub nodes: [u32; 2],
}

/// As in its [`Sample`].
#[derive(Clone, Copy)]
pub(super) struct Partner {
    pub posted_ns: i64,
    pub moved_ns: i64,
    pub start_ns: i64,
    pub has_request: bool,
}

impl Message {
    fn new((own, other): (&Sample, &Sample), rank_node: &[u32]) -> Self {
        let &Sample { posted_ns, moved_ns, start_ns, has_request, .. } = other;
        let nodes = [own.rank, other.rank].map(|rank| rank_node[rank as usize]);
        let other = Partner { posted_ns, moved_ns, start_ns, has_request };
        Self { own: *own, other, off_node: nodes[0] != nodes[1], nodes }
    }

    pub fn has_same_call(&self, other: &Self) -> bool {
        call_of(&self.own) == call_of(&other.own)
    }
}

fn call_of(half: &Sample) -> (u32, u64) {
    (half.rank, half.call)
}

/// Call after call of which everything is known, its messages with other ranks. Both lists are sorted.
pub(super) fn messages(halves: &[Sample], partners: &[Sample], rank_node: &[u32]) -> Vec<Message> {
    let (mut later, mut pairs) = ([halves, partners], Vec::with_capacity(halves.len()));
    for own in halves {
        let other = later.iter_mut().find_map(|list| {
            *list = &list[list.iter().take_while(|half| half.key < own.key).count()..];
            list.iter().take(2).find(|half| half.key == own.key && half.role != own.role)
        });
        pairs.extend(other.map(|other| (own, other)));
    }
    let place = |(index, (own, _)): (u32, &(&Sample, _))| {
        u128::from(own.rank) << 96 | u128::from(own.call) << 32 | u128::from(index)
    };
    let mut order = Vec::from_iter((0..).zip(&pairs).map(place));
    order.sort_unstable();
    let (pair, mut all) =
        (|&place: &u128| pairs[place as u32 as usize], Vec::with_capacity(pairs.len()));
    for call in order.chunk_by(|a, b| a >> 32 == b >> 32) {
        if call.len() == pair(&call[0]).0.closes as usize {
            let far = call.iter().map(pair).filter(|(own, other)| own.rank != other.rank);
            all.extend(far.map(|pair| Message::new(pair, rank_node)));
        }
    }
    all
}

/// The same for the sparse all-to-alls among `samples`, which are sorted and have all their members.
pub(super) fn exchanges(samples: &[Sample], rank_node: &[u32]) -> Vec<Message> {
    let mut messages = Vec::new();
    for halves in samples.chunk_by(|a, b| a.key == b.key) {
        let (members, peers) = halves.split_at(halves.partition_point(|it| it.role < Role::From));
        messages.extend(peers.iter().filter(|own| own.peer != own.rank).filter_map(|own| {
            let other = &members[members.binary_search_by_key(&own.peer, |it| it.rank).ok()?];
            Some(Message::new((own, other), rank_node))
        }));
    }
    messages.sort_by_cached_key(|message| call_of(&message.own));
    messages
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_placed_as_by_bisection_however_the_keys_lie() {
        for (count, shift) in [(0, 0), (1, 0), (9, 0), (3000, 0), (3000, 1), (3000, 56)] {
            let mut keys = Vec::from_iter((0..count).map(|it| mix(it / 2, 3) >> shift));
            keys.sort_unstable();
            let near = keys.iter().flat_map(|key| [0, 1, u64::MAX].map(|by| key.wrapping_add(by)));
            for key in near.chain([0, 1 << 63, u64::MAX]) {
                assert_eq!(place_of(&keys, key, |&it| it), keys.partition_point(|&it| it < key));
            }
        }
    }
}

//! Finds the channels whose two sides differ in length, without ever listing all channels.
//!
//! Channels fall into buckets by the first bits of their hash, and a bucket of even channels sums to
//! zero. Each survey splits the buckets that do not, until few enough channels are left to list.
//! So memory follows the number of uneven channels, and not the length of the trace.

use ripplecast_trace::words;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::BuildError;

const FIRST_BITS: u32 = 12;
/// About how many buckets or channels are held, unless there are more uneven ones.
const HELD: u64 = 1 << 18;
const MAX_UNEVEN: usize = 1 << 21;

/// What a survey is to find out about channels.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Census {
    /// Only channels in these buckets of `bits` bits count, or with no bits all do. Ascending.
    suspects: Vec<u64>,
    bits: u32,
    /// Whether they are listed, instead of being summed in finer buckets.
    lists: bool,
}

/// The length of each side of a channel.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Channel {
    pub from: u32,
    pub to: u32,
    pub tag: i32,
    pub comm: u64,
    pub sends: u32,
    pub receives: u32,
    /// The sends, and the receives, up to the last that a call waits for. Known once channels are listed.
    pub awaited: [u32; 2],
    /// Whether a running job has a request open on it.
    pub is_open: bool,
    /// How many of the receives were freed.
    pub freed: u32,
    pub probed: bool,
    /// When the last send, and the last receive, was posted. Known once channels are listed.
    pub last_post_ns: [Option<i64>; 2],
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Counts {
    /// The buckets that do not sum to zero.
    sums: FxHashMap<u64, u64>,
    /// How many sides of channels went into them.
    sides: u64,
    pub channels: FxHashMap<u64, Channel>,
}

impl Census {
    #[inline]
    pub fn lists(&self, channel: u64) -> bool {
        self.lists && self.has(channel)
    }

    pub fn is_first(&self) -> bool {
        self.bits == 0
    }

    pub fn lists_any(&self) -> bool {
        self.lists
    }

    fn has(&self, channel: u64) -> bool {
        self.bits == 0 || self.suspects.binary_search(&(channel >> (64 - self.bits))).is_ok()
    }

    fn finer_bits(&self) -> u32 {
        let split = (HELD / self.suspects.len().max(1) as u64).max(8).ilog2().min(FIRST_BITS);
        (self.bits + split).min(64)
    }

    /// The census to take after this one gave `counts`, unless all uneven channels are known.
    pub fn next(&self, counts: &Counts) -> Result<Option<Self>, BuildError> {
        if counts.sums.len() > MAX_UNEVEN {
            return Err(BuildError::refused(
                format!(
                    "sends and receives do not match for over {} pairs of ranks and tags",
                    words::count(MAX_UNEVEN as u64)
                ),
                "use a tracer that records both ends of each message, with world ranks as peers",
            ));
        }
        let mut suspects: Vec<_> = counts.sums.keys().copied().collect();
        suspects.sort_unstable();
        let (bits, uneven) = (self.finer_bits(), suspects.len() as u64);
        let buckets = (self.suspects.len().max(1) as u64) << (bits - self.bits);
        let sides = counts.sides.div_ceil(buckets) * uneven;
        let lists = sides <= HELD.max(4 * uneven) || bits == 64;
        Ok((uneven > 0).then_some(Self { suspects, bits, lists }))
    }
}

impl Counts {
    /// Adds one rank's side of a channel.
    pub fn count(&mut self, census: &Census, key: u64, side: Channel) {
        if !census.has(key) {
        } else if census.lists {
            self.list(key, side);
        } else {
            let more = u64::from(side.sends).wrapping_sub(side.receives.into());
            self.sides += 1;
            let sum =
                (key | 1).wrapping_mul(more).wrapping_add((side.probed | side.is_open).into());
            self.sum(key >> (64 - census.finer_bits()), sum);
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.sides += other.sides;
        other.sums.into_iter().for_each(|(bucket, sum)| self.sum(bucket, sum));
        other.channels.into_iter().for_each(|(key, side)| self.list(key, side));
    }

    fn sum(&mut self, bucket: u64, more: u64) {
        let sum = self.sums.entry(bucket).or_default();
        *sum = sum.wrapping_add(more);
        if *sum == 0 {
            self.sums.remove(&bucket);
        }
    }

    fn list(&mut self, key: u64, side: Channel) {
        let channel = self.channels.entry(key).or_default();
        let (sends, receives) = (channel.sends + side.sends, channel.receives + side.receives);
        let last_post_ns = [0, 1].map(|end| channel.last_post_ns[end].max(side.last_post_ns[end]));
        let (probed, freed) = (channel.probed | side.probed, channel.freed + side.freed);
        let awaited = [0, 1].map(|end| channel.awaited[end].max(side.awaited[end]));
        let is_open = channel.is_open | side.is_open;
        *channel =
            Channel { sends, receives, awaited, is_open, freed, probed, last_post_ns, ..side };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::table::mix;

    #[test]
    fn uneven_channels_are_found_among_a_million_without_holding_them_all() {
        for every in [1_000_000, 100] {
            let (mut census, mut most_held) = (Census::default(), 0);
            let counts = loop {
                let [mut counts, mut receivers] = [Counts::default(), Counts::default()];
                for tag in 0..1_000_000 {
                    let (key, none) = (mix(tag as u64, 7), Channel { tag, ..Channel::default() });
                    let sends = 1 + u32::from(tag % every == 17);
                    counts.count(&census, key, Channel { sends, ..none });
                    receivers.count(&census, key, Channel { receives: 1, ..none });
                }
                most_held = most_held.max(counts.sums.len() + counts.channels.len());
                counts.merge(receivers);
                match census.next(&counts).unwrap() {
                    Some(next) => census = next,
                    None => break counts,
                }
            };
            let uneven = counts.channels.values().filter(|it| it.sends != it.receives);
            let mut tags: Vec<_> = uneven.map(|channel| channel.tag).collect();
            tags.sort_unstable();
            assert_eq!(tags, (17..1_000_000).step_by(every as usize).collect::<Vec<_>>());
            assert!(most_held as u64 <= HELD, "{most_held}");
        }
    }
}

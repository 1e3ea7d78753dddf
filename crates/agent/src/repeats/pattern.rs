//! Checks that the next records are an exchange that was foreseen, without taking them apart.

use ripplecast_trace::{CallPath, MAX_TIME, Nanos};

use super::exchange::Exchange;
use crate::rank::records;
use crate::wire::{mode, part, verb};

/// With more pairs of handles to tell apart for each request, reading the records is quicker.
const MOST_RIVALS: usize = 8;
/// In which a completion's two kinds differ.
const DONE_BIT: u64 = (part::DONE ^ part::DONE_CANCELLED) as u64;

/// The words of a bare exchange. Places are indices into those.
pub struct Pattern {
    words: Vec<u64>,
    /// The bits of each that have to be the same.
    masks: Vec<u64>,
    /// The place of each call's start, which its end follows.
    starts: Vec<u32>,
    /// The places of each request's handle, in its post and in its completion.
    requests: Vec<[u32; 2]>,
    /// The posts of requests that end out of order, and so must not share a handle.
    rivals: Vec<[u32; 2]>,
    /// The request numbers that were taken around it.
    pub taken: u64,
}

impl Pattern {
    /// `exchange` has just been read from `words`.
    #[cold]
    pub fn of(exchange: &Exchange, words: &[u64], taken: u64) -> Option<Self> {
        assert!(exchange.is_bare);
        let (mut masks, mut starts, mut requests, mut rivals) = (vec![], vec![], vec![], vec![]);
        // By request: the place of its handle, and whether it is open and may share that.
        let (mut posts, mut ended) = (Vec::new(), exchange.ended.iter());
        for record in records(words) {
            let (first, how, parts) =
                (masks.len() as u32, record.words[0], record.words.len() / 3 - 1);
            if record.words.len() != 4 + 3 * parts {
                return None;
            }
            starts.push(first + 2);
            masks.extend([u64::MAX, u64::MAX, 0, 0, 0]);
            if (how >> 8) as u8 == mode::IMMEDIATE {
                // A receive from a rank has a status, and so a handle, of its own.
                posts.push((first + 4, how as u8 != verb::RECV || parts == 0));
            }
            for place in (first + 7..).step_by(3).take(parts) {
                if !matches!(
                    (how as u8, (how >> 8) as u8),
                    (verb::WAIT | verb::TEST, mode::BLOCKING)
                ) {
                    let starts = (how as u8, (how >> 8) as u8) == (verb::START, mode::BLOCKING);
                    posts.extend(starts.then_some((place, false)));
                    masks.extend([u64::MAX; 3]);
                    continue;
                }
                let request = *ended.next().expect("each completion was read");
                let (posted, may_share) = std::mem::take(&mut posts[request]);
                let older = posts[..request].iter().filter(|older| may_share && older.1);
                rivals.extend(older.map(|older| [older.0, posted]));
                if rivals.len() > MOST_RIVALS * exchange.posted.len() {
                    return None;
                }
                requests.push([posted, place]);
                let status = exchange.posted[request].status_mask();
                masks.extend([status | !DONE_BIT & 0xff, status, 0]);
            }
        }
        Some(Self { words: words.to_vec(), masks, starts, requests, rivals, taken })
    }

    /// If `words` start with such an exchange, gives its words, and `exchange` its times alone.
    #[inline(always)]
    pub fn read<'a>(
        &self,
        words: &'a [u64],
        now: Nanos,
        exchange: &mut Exchange,
    ) -> Option<&'a [u64]> {
        let words = words.get(..self.words.len())?;
        let all = words.iter().zip(&self.words).zip(&self.masks);
        let mut differences = all.fold(0, |sum, ((own, known), mask)| sum | (own ^ known) & mask);
        let difference = |&[one, other]: &[u32; 2]| words[one as usize] ^ words[other as usize];
        self.requests.iter().for_each(|places| differences |= difference(places));
        if differences != 0 || self.rivals.iter().any(|places| difference(places) == 0) {
            return None;
        }
        // Any length that is negative or long has a high bit, and so has a compute of no length.
        let (mut now_ns, mut bits) = (now.0 as u64, 0);
        exchange.lengths_ns.resize(self.starts.len(), [0; 2]);
        for (lengths_ns, &place) in exchange.lengths_ns.iter_mut().zip(&self.starts) {
            let [start_ns, end_ns] = *words[place as usize..].first_chunk()?;
            let (compute_ns, call_ns) =
                (start_ns.wrapping_sub(now_ns), end_ns.wrapping_sub(start_ns));
            (now_ns, bits) = (end_ns, bits | compute_ns.wrapping_sub(1) | call_ns);
            *lengths_ns = [compute_ns as u32, call_ns as u32];
        }
        (exchange.is_bare, exchange.end) = (true, Nanos(now_ns as i64));
        (bits >> CallPath::LONG.0.ilog2() == 0 && exchange.end <= MAX_TIME).then_some(words)
    }

    pub fn handles(&self, words: &[u64]) -> impl Iterator<Item = u64> {
        self.requests.iter().map(|&[posted, _]| words[posted as usize])
    }
}

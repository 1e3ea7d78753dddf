//! Finds the exchange at the head of the records, and sets its times apart from all that repeats.

use std::ops::Range;

use ripplecast_trace::{CallPath, MAX_TIME, Nanos};

use crate::calls::Calls;
use crate::wire::{mode, part, record, verb};

/// With more, the timeline would write a receive's post before it knows what that matched.
const MOST_RECORDS: usize = 500;
const MOST_WORDS: usize = 1 << 13;
/// In a call's first word.
const STACK_BITS: u64 = 0xffff << 16;

/// With the number of words that it is about.
pub enum Found {
    Exchange(usize),
    /// Whole records that are not one.
    Other(usize),
    /// More records may yet complete it.
    Unfinished(usize),
}

#[derive(Clone, Copy)]
pub struct Posted {
    pub handle: u64,
    is_open: bool,
    /// MPI may leave anything in the status of a request that receives nothing.
    has_status: bool,
}

impl Posted {
    pub fn status_mask(&self) -> u64 {
        if self.has_status { u64::MAX } else { 0 }
    }
}

/// Calls of the main thread that complete all the requests that they open, and no other.
#[derive(Default)]
pub struct Exchange {
    /// The calls without their times, and with each request's place in `posted` for its handle.
    pub key: Vec<u64>,
    pub posted: Vec<Posted>,
    /// Places in that, in the order of their completions.
    pub ended: Vec<usize>,
    /// If it `is_bare`: for each call, the length of the compute before it, and its own.
    pub lengths_ns: Vec<[u32; 2]>,
    /// Whether it is nothing but short calls, each after some short compute.
    pub is_bare: bool,
    pub end: Nanos,
}

/// Whether a call has no bearing on requests, and may come any number of times within an exchange.
#[inline]
pub fn is_incidental(how: u64, parts: &[u64]) -> bool {
    parts.is_empty()
        && matches!(how as u8, verb::TEST | verb::PROBE | verb::FLUSH)
        && matches!((how >> 8) as u8, mode::BLOCKING | mode::OF_FILES)
}

/// One of the calls in a key.
pub struct KeyedCall {
    pub verb: u8,
    pub mode: u8,
    words: Range<usize>,
}

impl KeyedCall {
    /// The place of each part's first word.
    pub fn parts(&self) -> impl Iterator<Item = usize> + use<> {
        self.words.clone().step_by(3)
    }

    pub fn completes(&self) -> bool {
        matches!((self.verb, self.mode), (verb::WAIT | verb::TEST, mode::BLOCKING))
    }
}

impl Exchange {
    pub fn calls(&self) -> impl Iterator<Item = KeyedCall> {
        self.lengths_ns.iter().scan(0, |next, _| {
            let word = self.key[*next];
            let words = *next + 1..*next + 1 + (usize::from((word >> 16) as u16) - 4) / 3 * 3;
            *next = words.end;
            Some(KeyedCall { verb: word as u8, mode: (word >> 8) as u8, words })
        })
    }

    /// Reads `words` up to the first call after which none of their requests is open. The rank's
    /// last call ended at `now`.
    #[inline(always)]
    pub fn read(&mut self, words: &[u64], thread: u32, now: Nanos, calls: &Calls) -> Found {
        self.key.clear();
        self.posted.clear();
        self.ended.clear();
        self.lengths_ns.clear();
        let (mut rest, mut now_ns, mut is_bare) = (words, now.0 as u64, true);
        // No request before this one is open.
        let mut oldest = 0;
        for _ in 0..MOST_RECORDS {
            let record = rest.split_first().and_then(|(&header, after)| {
                Some((header, after.split_at_checked(header as u32 as usize >> 8)?))
            });
            let Some((header, (own, later))) = record else {
                return Found::Unfinished(words.len() - rest.len());
            };
            rest = later;
            let used = words.len() - rest.len();
            let (record::CALL, &[how, start_ns, end_ns, handle, ref parts @ ..]) =
                (header as u8, own)
            else {
                match (header as u8, own) {
                    (record::MARK, &[at_ns, ..]) if at_ns >= now_ns => now_ns = at_ns,
                    (record::USAGE | record::SITE | record::STACK, _) => {}
                    _ => return Found::Other(used),
                }
                is_bare = false;
                if self.key.is_empty() { return Found::Other(used) } else { continue }
            };
            let is_in_order =
                now_ns <= start_ns && start_ns <= end_ns && end_ns <= MAX_TIME.0 as u64;
            if !is_in_order || (how >> 32) as u32 != thread || used > MOST_WORDS {
                return Found::Other(used);
            }
            let (compute_ns, call_ns) = (start_ns - now_ns, end_ns - start_ns);
            now_ns = end_ns;
            if is_incidental(how, parts) {
                is_bare = false;
                if self.key.is_empty() { return Found::Other(used) } else { continue }
            }
            is_bare &= (compute_ns > 0)
                & (compute_ns + call_ns < CallPath::LONG.0 as u64)
                & (how & STACK_BITS == 0);
            self.lengths_ns.push([compute_ns as u32, call_ns as u32]);
            // A record's length fits beside the verb and the mode, in the place of its kind.
            self.key.push(header >> 32 << 32 | (header & 0xff_ff00) << 8 | how & 0xffff);
            let is_followed = match (how as u8, (how >> 8) as u8) {
                (verb::WAIT | verb::TEST, mode::BLOCKING) => self.complete(parts, &mut oldest),
                (verb::START, mode::BLOCKING) => self.start(parts, calls),
                (verb, mode @ (mode::BLOCKING | mode::IMMEDIATE)) => {
                    if mode == mode::IMMEDIATE {
                        let has_status = matches!(verb, verb::RECV | verb::SENDRECV);
                        self.posted.push(Posted { handle, is_open: true, has_status });
                    }
                    parts.as_chunks::<3>().0.iter().for_each(|&part| self.key.extend(part));
                    true
                }
                _ => false,
            };
            if !is_followed {
                return Found::Other(used);
            }
            if oldest == self.posted.len() {
                (self.is_bare, self.end) = (is_bare, Nanos(now_ns as i64));
                return Found::Exchange(used);
            }
        }
        Found::Other(words.len() - rest.len())
    }

    /// Returns false if a request is not of this exchange. Of those that share a handle, the oldest ends.
    #[inline(always)]
    fn complete(&mut self, parts: &[u64], oldest: &mut usize) -> bool {
        for &[first, address, handle] in parts.as_chunks().0 {
            let mut later = self.posted[*oldest..].iter_mut().enumerate();
            let found = later.find(|(_, posted)| posted.is_open && posted.handle == handle);
            let (Some((place, posted)), part::DONE | part::DONE_CANCELLED) = (found, first as u8)
            else {
                return false;
            };
            posted.is_open = false;
            let mask = posted.status_mask();
            self.ended.push(*oldest + place);
            self.key.extend([first & mask, address & mask, (*oldest + place) as u64]);
            while self.posted.get(*oldest).is_some_and(|posted| !posted.is_open) {
                *oldest += 1;
            }
        }
        true
    }

    fn start(&mut self, parts: &[u64], calls: &Calls) -> bool {
        for &[first, address, handle] in parts.as_chunks().0 {
            let (Some(has_status), part::START) = (calls.persistent_receives(handle), first as u8)
            else {
                return false;
            };
            self.posted.push(Posted { handle, is_open: true, has_status });
            self.key.extend([first, address, handle]);
        }
        true
    }
}

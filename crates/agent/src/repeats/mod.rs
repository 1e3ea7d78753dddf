//! Takes a loop's calls without following their requests again.
//!
//! An *exchange* is a run of calls after which all of their requests are complete, such as a halo's
//! posts with their wait, or one blocking call. Given the same requests open around it, an exchange with the
//! same arguments always comes to the same events. So the second time that one is seen, it goes the plain
//! way with a tape running. From then on it costs one look-up, or one comparison if it follows the same
//! exchanges as before, and its times are appended to the chunk in one piece.
//!
//! No rule of MPI's is written here again, and the chunks are the same (journal/recorder-overhead.md).

mod budget;
mod exchange;
mod pattern;
mod template;
#[cfg(test)]
mod tests;
mod varying;

use std::hash::BuildHasher;

use ripplecast_trace::{Nanos, with_newer_instructions};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use self::budget::{Budget, LEARNT, MISSED, REPEATED};
use self::exchange::{Exchange, Found};
use self::pattern::Pattern;
use self::template::Template;
use self::varying::Varying;
use crate::rank::{Error, Rank, RawPart, Record, records};
use crate::wire::{mode, part, record, verb};

/// Once the keys have so many words, all is learnt anew. With their templates they then take about 6 MiB.
const MOST_KEY_WORDS: usize = 1 << 16;
const SUCCESSOR_BITS: u32 = 12;
const SEEN_HASHES: usize = 1 << 12;

#[derive(Default)]
pub struct Repeats {
    budget: Budget,
    exchange: Exchange,
    /// By key, with the request numbers that were taken: an index into `templates`, unless it has none.
    known: FxHashMap<Box<[u64]>, Option<usize>>,
    templates: Vec<Template>,
    /// The same by a key's outline, and that of the exchange at hand.
    varying: FxHashMap<Box<[u64]>, Option<Varying>>,
    outline: Vec<u64>,
    key_words: usize,
    /// The communicators and persistent requests that they name.
    handles: FxHashSet<u64>,
    /// The hashes of keys that have come once.
    seen: Vec<u64>,
    /// The templates whose repeats the rank's counters lack.
    untallied: Vec<usize>,
    /// The last eight templates' indices in one word, and by its hash, the template that followed such.
    history: u64,
    successors: Vec<u32>,
    /// The calls that were looked up, foreseen, and varied.
    #[cfg(test)]
    repeated_calls: [usize; 3],
}

impl Repeats {
    /// Gives `rank` the whole records at the start of `words`, and returns how many words those were.
    /// If `more_follow`, it leaves an exchange that they may complete.
    pub fn take(
        &mut self,
        words: &[u64],
        more_follow: bool,
        rank: &mut Rank,
    ) -> Result<usize, Error> {
        if self.budget.is_paused() || rank.timeline.line.has_races() {
            return self.take_plainly(words, rank).inspect(|&used| self.budget.pass(used));
        }
        self.successors.resize(1 << SUCCESSOR_BITS, 0);
        let used = with_newer_instructions(
            #[inline(always)]
            || self.take_all(words, more_follow, rank),
        );
        self.tally(rank);
        self.budget.review();
        used
    }

    #[inline(always)]
    fn take_all(
        &mut self,
        words: &[u64],
        more_follow: bool,
        rank: &mut Rank,
    ) -> Result<usize, Error> {
        let mut used = 0;
        loop {
            used += self.take_foreseen(&words[used..], rank)?;
            let (rest, now) = (&words[used..], rank.timeline.line.now());
            used += match self.exchange.read(rest, rank.main_thread, now, &rank.calls) {
                Found::Unfinished(count) if more_follow || count == 0 => return Ok(used),
                Found::Unfinished(count) | Found::Other(count) => {
                    self.miss(&rest[..count], rank)?;
                    count
                }
                Found::Exchange(count) => {
                    self.take_exchange(&rest[..count], now, rank)?;
                    count
                }
            };
        }
    }

    #[inline(always)]
    fn successor(&mut self) -> &mut u32 {
        let hash = self.history.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - SUCCESSOR_BITS);
        &mut self.successors[hash as usize]
    }

    /// Takes exchanges for as long as they come in the order that they came in before.
    #[inline(always)]
    fn take_foreseen(&mut self, words: &[u64], rank: &mut Rank) -> Result<usize, Error> {
        let (mut rest, taken) = (words, rank.timeline.line.taken_if_written());
        loop {
            let index = *self.successor() as usize;
            let pattern = self.templates.get(index).and_then(|it| it.pattern.as_ref()?.as_ref());
            if let Some(pattern) = pattern.filter(|pattern| Some(pattern.taken) == taken)
                && let Some(own) =
                    pattern.read(rest, rank.timeline.line.written(), &mut self.exchange)
                && is_apart(pattern.handles(own), rank)
            {
                #[cfg(test)]
                let () = self.repeated_calls[1] += self.exchange.lengths_ns.len();
                self.repeat(index, own, rank)?;
                rest = &rest[own.len()..];
            } else {
                return Ok(words.len() - rest.len());
            }
        }
    }

    #[inline(always)]
    fn repeat(&mut self, index: usize, words: &[u64], rank: &mut Rank) -> Result<(), Error> {
        let template = &mut self.templates[index];
        if template.untallied == 0 {
            self.untallied.push(index);
        }
        self.history = self.history << 8 ^ index as u64;
        self.budget.add(REPEATED, words.len());
        template.repeat(&self.exchange, words, rank)
    }

    #[inline(always)]
    fn take_exchange(&mut self, words: &[u64], start: Nanos, rank: &mut Rank) -> Result<(), Error> {
        let is_apart = is_apart(self.exchange.posted.iter().map(|posted| posted.handle), rank);
        let line = &mut rank.timeline.line;
        let Some(taken) = line.write_settled()?.filter(|_| is_apart && line.written() == start)
        else {
            return self.miss(words, rank);
        };
        self.exchange.key.push(taken);
        match self.known.get(self.exchange.key.as_slice()) {
            Some(&Some(index)) => {
                if self.exchange.is_bare {
                    let pattern = &mut self.templates[index].pattern;
                    pattern.get_or_insert_with(|| Pattern::of(&self.exchange, words, taken));
                }
                *self.successor() = index as u32;
                #[cfg(test)]
                let () = self.repeated_calls[0] += self.exchange.lengths_ns.len();
                self.repeat(index, words, rank)
            }
            Some(None) => self.miss(words, rank),
            None => self.take_unknown(words, rank),
        }
    }

    #[inline(never)]
    fn take_unknown(&mut self, words: &[u64], rank: &mut Rank) -> Result<(), Error> {
        if has_come(&mut self.seen, &self.exchange.key) {
            let template = self.learn(words, rank)?;
            let index = template.as_ref().map(|_| self.templates.len());
            self.known.insert(self.exchange.key.as_slice().into(), index);
            self.templates.extend(template);
            return Ok(());
        }
        Varying::outline(&self.exchange, &mut self.outline);
        match self.varying.get_mut(self.outline.as_slice()) {
            Some(Some(varying)) => {
                #[cfg(test)]
                let () = self.repeated_calls[2] += self.exchange.lengths_ns.len();
                self.budget.add(REPEATED, words.len());
                varying.repeat(&self.exchange, words, rank)?
            }
            None if has_come(&mut self.seen, &self.outline) => {
                let varying =
                    self.learn(words, rank)?.and_then(|own| Varying::of(own, &self.exchange));
                self.varying.insert(self.outline.as_slice().into(), varying);
            }
            _ => self.miss(words, rank)?,
        }
        Ok(())
    }

    /// Takes the exchange at hand plainly, and makes room for its template.
    fn learn(&mut self, words: &[u64], rank: &mut Rank) -> Result<Option<Template>, Error> {
        if self.key_words > MOST_KEY_WORDS {
            self.forget(rank);
        }
        self.budget.add(LEARNT, words.len());
        self.tally(rank);
        let template = Template::learn(words, rank)?;
        self.forget_if(records(words).any(|record| self.is_outdated_by(&record)), rank);
        if template.is_some() {
            let named = records(words).flat_map(|record| parts(&record));
            let named = named.filter(|raw| !matches!(raw.kind, part::DONE | part::DONE_CANCELLED));
            self.handles.extend(named.map(|raw| raw.handle));
        }
        self.key_words += self.exchange.key.len();
        Ok(template)
    }

    /// Takes whole records that are no repeat.
    fn miss(&mut self, words: &[u64], rank: &mut Rank) -> Result<(), Error> {
        self.budget.add(MISSED, words.len());
        self.take_plainly(words, rank).map(drop)
    }

    /// As [`Self::take`], but follows every call.
    #[inline(never)]
    pub fn take_plainly(&mut self, words: &[u64], rank: &mut Rank) -> Result<usize, Error> {
        self.tally(rank);
        let (mut used, mut is_outdated) = (0, false);
        for record in records(words) {
            rank.take(&record)?;
            is_outdated |= self.is_outdated_by(&record);
            used += 1 + record.words.len();
        }
        self.forget_if(is_outdated, rank);
        Ok(used)
    }

    /// Forgets all templates if the plain path has changed what any rests on.
    fn forget_if(&mut self, is_outdated: bool, rank: &mut Rank) {
        if std::mem::take(&mut rank.whereabouts.posts.has_new_neighbours) || is_outdated {
            self.forget(rank);
        }
    }

    #[inline(always)]
    fn is_outdated_by(&self, record: &Record) -> bool {
        let is_named = |handle: &u64| self.handles.contains(handle);
        match (record.kind, record.words) {
            (record::COMM | record::COMM_FREE | record::WORLD, [handle, ..]) => is_named(handle),
            (record::COMM_RENAME, handles) => handles.iter().any(is_named),
            (record::CALL, [how, _, _, handle, ..]) => {
                (how >> 8) as u8 == mode::PERSISTENT && is_named(handle)
                    || matches!(*how as u8, verb::LOCAL | verb::START)
                        && parts(record).any(|raw| match raw.kind {
                            part::FREE => is_named(&raw.handle),
                            part::REPLACED => is_named(&raw.handle) || is_named(&raw.bytes),
                            _ => false,
                        })
            }
            _ => false,
        }
    }

    fn tally(&mut self, rank: &mut Rank) {
        self.untallied.drain(..).for_each(|index| self.templates[index].tally(rank));
    }

    pub fn forget(&mut self, rank: &mut Rank) {
        self.tally(rank);
        (self.known, self.varying, self.templates, self.handles, self.key_words) =
            Default::default();
    }
}

/// Whether a key has come lately. It is noted if not.
fn has_come(seen: &mut Vec<u64>, key: &[u64]) -> bool {
    let hash = FxBuildHasher.hash_one(key);
    seen.resize(SEEN_HASHES, 0);
    let pair = &mut seen.as_chunks_mut().0[hash as usize % (SEEN_HASHES / 2)];
    let has_come = pair.contains(&hash);
    *pair = if has_come { *pair } else { [hash, pair[0]] };
    has_come
}

/// Whether the plain path has no request open under any of these handles.
#[inline(always)]
fn is_apart(mut handles: impl Iterator<Item = u64>, rank: &Rank) -> bool {
    rank.calls.open_requests() == 0 || !handles.any(|handle| rank.calls.is_open(handle))
}

fn parts<'a>(record: &Record<'a>) -> impl Iterator<Item = RawPart> + use<'a> {
    let words = record.words.get(4..).filter(|_| record.kind == record::CALL);
    words.unwrap_or_default().as_chunks().0.iter().map(RawPart::from)
}

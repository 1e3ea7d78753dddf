//! What the plain path made of an exchange, and how that is done again with other times.

use ripplecast_trace::{Nanos, Op, Part, RegionKey};

use super::exchange::{Exchange, is_incidental};
use super::pattern::Pattern;
use crate::posts::Tallied;
use crate::rank::{Error, Rank, Record, records, time};
use crate::wire::{part, record};

pub struct KnownCall {
    site: u32,
    op: Op,
    pub parts: Vec<Part>,
}

pub struct Template {
    /// Decided at its first bare repeat.
    pub pattern: Option<Option<Pattern>>,
    pub calls: Vec<KnownCall>,
    /// Whether any call but the last is a collective, which the timeline has to hear of.
    has_inner_collective: bool,
    /// What each repeat adds one to, and how many have not been added yet.
    pub tallied: Vec<Tallied>,
    pub untallied: u64,
    /// The turn of the last repeat's first count.
    turn: u64,
    /// The region for which the rest holds.
    region: RegionKey,
    /// The rank's reports know of stays that are at least so long.
    longest_ns: Vec<[u32; 2]>,
    /// The chunk that it was last written to bare, its events' shapes there, and its last stack.
    chunk: Option<u32>,
    shapes: Vec<u16>,
    last_stack: u32,
}

/// The words of a record, if it is one of its exchange's calls.
fn own_call<'a>(record: &Record<'a>) -> Option<([u64; 3], &'a [u64])> {
    match (record.kind, record.words) {
        (record::CALL, &[how, start, end, _, ref parts @ ..]) if !is_incidental(how, parts) => {
            Some(([how, start, end], parts))
        }
        _ => None,
    }
}

/// Whether its only lasting effects are its event and its tallies.
fn is_repeatable(how: u64, parts: &[u64]) -> bool {
    use crate::wire::verb::*;
    parts.iter().step_by(3).all(|&first| match how as u8 {
        WAIT | TEST | START => true,
        RECV | SENDRECV if first as u8 == part::RECV => true,
        _ => {
            first as u8 != part::RECV && !matches!(first as u8, part::PROBED_RECV..=part::REPLACED)
        }
    })
}

impl Template {
    /// Gives an exchange's `words` to the plain path, and notes what comes of them, if it would again.
    #[cold]
    pub fn learn(words: &[u64], rank: &mut Rank) -> Result<Option<Self>, Error> {
        rank.timeline.line.output.tape = Some(Vec::new());
        rank.whereabouts.posts.tape = Some(Vec::new());
        let (mut is_sound, open_requests) = (true, rank.calls.open_requests());
        for record in records(words) {
            let counted = rank.timeline.writer().counted();
            rank.take(&record)?;
            is_sound &= rank.timeline.writer().counted() == counted || own_call(&record).is_none();
        }
        is_sound &= rank.calls.open_requests() == open_requests;
        is_sound &= rank.timeline.line.write_settled()?.is_some();
        let events = rank.timeline.line.output.tape.take().unwrap_or_default();
        let tallied = rank.whereabouts.posts.tape.take().unwrap_or_default();

        let mut calls = Vec::new();
        let all = records(words).filter(|record| record.kind == record::CALL);
        for (record, (op, parts)) in all.zip(events) {
            if let Some(([how, ..], raw)) = own_call(&record) {
                let is_poll = matches!(op, Op::Test | Op::Probe)
                    || is_incidental(how, raw) && op.is_file_call();
                let is_empty_poll = parts.is_empty() && is_poll;
                is_sound &= is_repeatable(how, raw) && !is_empty_poll;
                calls.push(KnownCall { site: record.aux, op, parts });
            }
        }
        let is_collective =
            |call: &KnownCall| matches!(call.op, Op::Collective(_) | Op::Icollective(_));
        let has_inner_collective = calls.iter().rev().skip(1).any(is_collective);
        let longest_ns = vec![[0; 2]; calls.len()];
        Ok(is_sound.then_some(Self {
            pattern: None,
            calls,
            has_inner_collective,
            tallied,
            untallied: 0,
            turn: 0,
            region: RegionKey::NONE,
            longest_ns,
            chunk: None,
            shapes: Vec::new(),
            last_stack: 0,
        }))
    }

    /// Does for `exchange`, whose records are `words`, all that the plain path would but for the tallies.
    #[inline(always)]
    pub fn repeat(
        &mut self,
        exchange: &Exchange,
        words: &[u64],
        rank: &mut Rank,
    ) -> Result<(), Error> {
        self.count(rank);
        let (line, lengths_ns) = (&mut rank.timeline.line, exchange.lengths_ns.as_slice());
        let (start, chunk) = (line.written(), line.output.writer.chunks());
        let is_known = exchange.is_bare && (self.chunk, self.region) == (Some(chunk), line.region);
        let events = (self.shapes.as_slice(), lengths_ns.as_flattened());
        if !(is_known && line.output.repeat(events, line.step, exchange.end, self.last_stack)) {
            return self.repeat_by_call(exchange.is_bare.then_some(exchange.end), words, rank);
        }

        let times = lengths_ns.iter().scan(start, |now, &[compute_ns, call_ns]| {
            let start = *now + Nanos(compute_ns.into());
            *now = start + Nanos(call_ns.into());
            Some(start..*now)
        });
        let (last, [_, last_ns]) =
            (&self.calls[self.calls.len() - 1], lengths_ns[lengths_ns.len() - 1]);
        // The first compute follows another exchange's call, and so is no stay of this one's.
        let stays = lengths_ns.as_flattened().iter().zip(self.longest_ns.as_flattened()).skip(1);
        let is_longer = stays.fold(false, |is_longer, (own, longest)| is_longer | (own > longest));
        if !is_longer && !self.has_inner_collective {
            line.note_written(last.op, exchange.end - Nanos(last_ns.into())..exchange.end);
            rank.whereabouts.pass(start + Nanos(lengths_ns[0][0].into()), last.site, exchange.end);
            return Ok(());
        }
        for (call, times) in self.calls.iter().zip(times) {
            line.note_written(call.op, times.clone());
            rank.whereabouts.note_call(call.site, times);
        }
        let stays = self.longest_ns.as_flattened_mut().iter_mut().zip(lengths_ns.as_flattened());
        stays.for_each(|(longest, &own)| *longest = own.max(*longest));
        Ok(())
    }

    #[inline(never)]
    pub fn repeat_by_call(
        &mut self,
        bare_until: Option<Nanos>,
        words: &[u64],
        rank: &mut Rank,
    ) -> Result<(), Error> {
        let (chunk, first) =
            (rank.timeline.writer().chunks(), rank.timeline.writer().open_events().end);
        let is_bare = bare_until.is_some_and(|end| rank.timeline.line.output.is_plain_until(end));
        let mut calls = self.calls.iter();
        for record in records(words) {
            let Some(([how, start, end], _)) = own_call(&record) else {
                rank.take(&record)?;
                rank.timeline.line.write_settled()?;
                continue;
            };
            let KnownCall { site, op, parts } = calls.next().expect("its key has as many calls");
            let (regions, times) = (rank.site(*site, (how >> 16) as u16)?, time(start)..time(end));
            rank.timeline.line.write_alone(*op, regions, parts, times.clone())?;
            rank.whereabouts.note_call(*site, times);
            rank.end_polls(matches!(op, Op::Test | Op::Probe));
        }
        let line = &rank.timeline.line;
        if is_bare && line.output.writer.chunks() == chunk {
            if std::mem::replace(&mut self.region, line.region) != line.region {
                self.longest_ns.fill([0; 2]);
            }
            line.output.writer.shapes_from(first).clone_into(&mut self.shapes);
            (self.chunk, self.last_stack) = (Some(chunk), line.output.listing.stack);
        }
        Ok(())
    }

    #[inline(always)]
    pub fn count(&mut self, rank: &mut Rank) {
        self.untallied += 1;
        self.turn = rank.whereabouts.posts.take_turns(self.tallied.len());
        rank.uncounted_calls += self.calls.len() as u64;
        rank.end_polls(matches!(self.calls[0].op, Op::Test | Op::Probe));
    }

    pub fn tally(&mut self, rank: &mut Rank) {
        let count = std::mem::take(&mut self.untallied);
        for (turn, &tallied) in (self.turn..).zip(&self.tallied) {
            rank.whereabouts.posts.add(tallied, count, turn);
        }
    }
}

//! Counts one rank's marks in bounded memory.
//!
//! Calls are taken a *span* at a time. Those of a span that end the same marks share a *context*,
//! whose marks are looked up once. A mark's count and its first and last place are exact. The
//! scatter of one that comes very often is measured in some spans, and taken to hold in the spans
//! that follow at the same pace.

use ripplecast_trace::{ChunkBody, Nanos, Op, Unmodelled, with_newer_instructions};
use rustc_hash::FxHashMap;

use super::marks::{Ending, KIND_COUNT, Marks};
use super::period::{self, RankPattern};
use super::recurrences::{Debut, Place, Recurrences, Sums};
use crate::table::Table;

const MAX_MARKS: usize = 1 << 14;
const SPAN_CALLS: usize = 4096;
/// A mark is frequent once it has come so often, in a span that has it the second number of times.
const FREQUENT: (u32, u32) = (512, 16);
/// A frequent mark is measured again after so many spans.
const SKIMMED_SPANS: u32 = 15;
/// A call with no partner that takes this long is start-up, such as `MPI_Init`.
const START_UP: Nanos = Nanos(1_000_000);
/// A longer pause between two calls is one event, such as a stall or reading input, and not activity.
const PAUSE: Nanos = Nanos(1_000_000);

/// An index into one of the finder's lists. Most marks of an irregular job come only once.
#[derive(Clone, Copy, Debug)]
enum Known {
    Debut(u32),
    Recurrences(u32),
}

/// Some calls of a span: how many, and the indices of the first and the last.
#[derive(Clone, Copy, Debug, Default)]
struct Turns {
    count: u32,
    first: u32,
    last: u32,
}

#[derive(Debug, Default)]
struct Context {
    /// Once all its marks are followed.
    key: Option<u64>,
    /// The index of the context that last came next. It is a guess, which saves a look-up.
    next: u32,
    followed: Followed,
    turns: Turns,
    /// The work that directly follows its calls.
    carried_ns: i64,
}

/// Of a context, the marks that each of its calls is added to, by their indices.
#[derive(Clone, Copy, Debug, Default)]
struct Followed {
    count: u32,
    marks: [u32; KIND_COUNT],
}

impl Followed {
    #[inline(always)]
    fn marks(&self) -> &[u32] {
        &self.marks[..self.count as usize]
    }
}

/// The calls whose marks are yet to be counted.
#[derive(Debug, Default)]
struct Span {
    /// Each with the index of its context.
    calls: Vec<(Place, u32)>,
    /// In the order of their first calls.
    contexts: Vec<Context>,
    keys: Table<u64>,
    /// It ends when it has so many calls.
    room: usize,
}

impl Span {
    /// The index of a call's context, which comes after that at `before`. A full span is counted first.
    #[inline(never)]
    fn enter(&mut self, counts: &mut Counts, before: u32, ending: Ending, call: &Debut) -> u32 {
        if self.calls.len() >= self.room {
            counts.add(self);
            counts.make_room();
        }
        let (key, new) = (ending.context(), self.contexts.len() as u32);
        let index = self.keys.number(key);
        if let Some(before) = self.contexts.get_mut(before as usize) {
            before.next = index;
        }
        if index == new {
            let turns = Turns { first: self.calls.len() as u32, ..Turns::default() };
            self.contexts.push(Context { turns, ..Context::default() });
        }
        let context = &mut self.contexts[index as usize];
        if context.key.is_none() {
            counts.follow(ending, call, &mut context.followed);
            context.key = (context.followed.count == KIND_COUNT as u32).then_some(key);
        }
        self.room = if counts.known.len() < MAX_MARKS { SPAN_CALLS } else { 0 };
        index
    }
}

/// Takes one rank's events in order.
#[derive(Debug, Default)]
pub(crate) struct Finder {
    marks: Marks,
    span: Span,
    counts: Counts,
    events: u64,
    after_start_up: u64,
    end: Option<Nanos>,
    work_ns: i64,
    /// The work done before the latest call.
    latest_work_ns: i64,
}

#[derive(Debug, Default)]
struct Counts {
    marks: Table<u64>,
    /// For each of those.
    known: Vec<Known>,
    debuts: Vec<Debut>,
    /// Marks that have come again, and all that are single calls.
    seen: Vec<Recurrences>,
    /// Marks whose hashes have so many leading zeros are never forgotten.
    halvings: u32,
    /// By frequent mark, the latest span that was measured, and how many have been skimmed since.
    usual: FxHashMap<u64, (Sums, u32)>,
}

impl Finder {
    pub fn read(&mut self, body: &ChunkBody) {
        with_newer_instructions(
            #[inline(always)]
            || self.read_events(body),
        );
    }

    #[inline(always)]
    fn read_events(&mut self, body: &ChunkBody) {
        let Some(&first) = body.start.first() else { return };
        if self.events == 0 {
            // Growing them step by step would take a short, irregular rank a fifth of its time.
            let shapes = body.shapes.len();
            self.counts.marks.reserve((KIND_COUNT * shapes).min(MAX_MARKS));
            self.span.keys.reserve((4 * shapes).min(SPAN_CALLS));
            self.span.calls.reserve(body.len().min(SPAN_CALLS));
        }
        let (mut work_ns, mut before) = (self.work_ns, self.end.unwrap_or(first));
        let (Place { end: mut call_end, mut active_ns, .. }, mut context) =
            self.span.calls.last().copied().unwrap_or_default();
        let Self { marks, span, counts, events, after_start_up, .. } = self;
        let (mut latest_ns, first_event) = (self.latest_work_ns, *events);
        let (starts, ends) = (&body.start[..body.len()], &body.end[..body.len()]);
        marks.read(
            body,
            #[inline(always)]
            |index, sign, ending| {
                let (event, start, end) = (first_event + index as u64, starts[index], ends[index]);
                let until_start_ns = work_ns + (start - std::mem::replace(&mut before, end)).0;
                work_ns = until_start_ns + if sign.is_work { (end - start).0 } else { 0 };
                if end - start > START_UP
                    && matches!(sign.op, Op::Other | Op::Unmodelled(Unmodelled::Other))
                {
                    *after_start_up = event + 1;
                }
                let Some(ending) = ending else { return };
                let carried_ns = until_start_ns - std::mem::replace(&mut latest_ns, until_start_ns);
                let (pause, mut guess) = (end - std::mem::replace(&mut call_end, end), 0);
                if let Some(before) = span.contexts.get_mut(context as usize) {
                    (before.carried_ns, guess) = (before.carried_ns + carried_ns, before.next);
                    active_ns += pause.min(PAUSE).0 as f64;
                }
                let (call, work_ns) = (ending.calls(), work_ns as f64);
                let place = || Place { event, call, end, work_ns, active_ns };
                let count = span.calls.len();
                context = match span.contexts.get(guess as usize) {
                    Some(own) if own.key == Some(ending.context()) && count < span.room => guess,
                    _ => {
                        let (op, region, earliest_event) = (sign.op, sign.region, *after_start_up);
                        let call = Debut { op, region, place: place(), earliest_event };
                        span.enter(counts, context, ending, &call)
                    }
                };
                let turns = &mut span.contexts[context as usize].turns;
                (turns.count, turns.last) = (turns.count + 1, span.calls.len() as u32);
                span.calls.push((place(), context));
            },
        );
        (self.work_ns, self.latest_work_ns, self.end) = (work_ns, latest_ns, Some(before));
        self.events += body.len() as u64;
    }

    /// A period that makes the `wanted` number of steps is kept, however it rates.
    pub(super) fn finish(mut self, wanted: Option<u32>) -> RankPattern {
        let (last, _) = self.span.calls.last().copied().unwrap_or_default();
        self.counts.add(&mut self.span);
        let mut seen: Vec<_> = self.counts.seen.iter().filter(|seen| seen.count > 1).collect();
        seen.sort_by_cached_key(|seen| seen.mark);
        let end = Place { work_ns: self.work_ns as f64, ..last };
        let new_calls = self.counts.seen.iter().filter(|it| it.is_call).map(|it| it.first.event);
        period::pattern(&seen, &new_calls.collect(), end, wanted, self.counts.halvings)
    }
}

impl Counts {
    /// Counts a span, and empties it.
    #[inline(never)]
    fn add(&mut self, span: &mut Span) {
        let (mut marks, mut frequent) = (Table::default(), Vec::new());
        // Where few calls share a context, skimming would cost more than it saves.
        let may_skim = 2 * span.contexts.len() <= span.calls.len();
        for &Context { ref followed, turns, carried_ns, .. } in &span.contexts {
            self.seen[followed.marks[0] as usize].carried_ns += carried_ns as f64;
            for &at in followed.marks().iter().filter(|_| may_skim) {
                if self.seen[at as usize].count >= FREQUENT.0 {
                    let number = marks.number(u64::from(at)) as usize;
                    if number == frequent.len() {
                        frequent.push((at, Turns { count: 0, ..turns }));
                    }
                    let (_, all) = &mut frequent[number];
                    (all.count, all.last) = (all.count + turns.count, all.last.max(turns.last));
                }
            }
        }
        let measured = if frequent.is_empty() { Vec::new() } else { self.skim(span, frequent) };
        with_newer_instructions(
            #[inline(always)]
            || {
                for (place, context) in &span.calls {
                    for &at in span.contexts[*context as usize].followed.marks() {
                        self.seen[at as usize].add(place);
                    }
                }
            },
        );
        for (at, before) in measured {
            let mark = &self.seen[at as usize];
            self.usual.insert(mark.mark, (mark.sums().since(&before), 0));
        }
        span.calls.clear();
        span.contexts.clear();
        span.keys.clear();
    }

    /// Takes the span at once for those frequent marks that keep their pace, and no longer follows
    /// them. Gives the others, each with its sums as of its first call in the span.
    fn skim(&mut self, span: &mut Span, frequent: Vec<(u32, Turns)>) -> Vec<(u32, Sums)> {
        let (mut measured, place) = (Vec::new(), |call: u32| &span.calls[call as usize].0);
        for (at, turns) in frequent.into_iter().filter(|(_, turns)| turns.count >= FREQUENT.1) {
            let mark = &mut self.seen[at as usize];
            mark.add(place(turns.first));
            if let Some((usual, skimmed @ ..SKIMMED_SPANS)) = self.usual.get_mut(&mark.mark)
                && mark.skim(turns.count - 1, place(turns.last), usual)
            {
                *skimmed += 1;
            } else {
                measured.push((at, mark.sums()));
            }
        }
        for Context { followed, turns, .. } in &mut span.contexts {
            let (last, all) = (place(turns.last).call, std::mem::take(followed));
            for &at in all.marks() {
                followed.marks[followed.count as usize] = at;
                followed.count += u32::from(self.seen[at as usize].last.call < last);
            }
        }
        measured
    }

    /// Notes the marks that end at a call, and lists those that have come before or are single calls.
    #[inline(always)]
    fn follow(&mut self, ending: Ending, call: &Debut, followed: &mut Followed) {
        let (debut, marks) = (self.debuts.len(), ending.all());
        marks.iter().for_each(|mark| self.marks.prefetch(mark));
        followed.count = 0;
        for (kind, mark) in marks.into_iter().enumerate() {
            let mut recur = |first: &Debut| {
                self.seen.push(Recurrences::new(mark, kind, first));
                self.seen.len() as u32 - 1
            };
            let at = match self.known.get_mut(self.marks.number(mark) as usize) {
                Some(&mut Known::Recurrences(at)) => at,
                Some(known @ &mut Known::Debut(first)) => {
                    let at = recur(&self.debuts[first as usize]);
                    *known = Known::Recurrences(at);
                    at
                }
                None if kind == 0 => {
                    let at = recur(call);
                    self.known.push(Known::Recurrences(at));
                    at
                }
                None => {
                    self.known.push(Known::Debut(debut as u32));
                    self.debuts.resize(debut + 1, *call);
                    continue;
                }
            };
            followed.marks[followed.count as usize] = at;
            followed.count += 1;
        }
    }

    /// Drops half of the marks, if there are too many. It keeps single calls, a sample by hash, and then
    /// those that span the most events. The sample stays the same, so a mark in it is counted however
    /// long its period.
    #[inline(never)]
    fn make_room(&mut self) {
        if self.known.len() < MAX_MARKS {
            return;
        }
        let sampled = loop {
            let sampled = u64::MAX >> self.halvings;
            if self.marks.items.iter().filter(|&&mark| mark < sampled).count() <= MAX_MARKS / 4 {
                break sampled;
            }
            self.halvings += 1;
        };
        let worth = |mark: u64, is_call: bool, (first, last): (u64, u64)| {
            let class = u64::from(is_call) << 1 | u64::from(mark < sampled);
            u128::from(class << 62 | (last - first)) << 64 | u128::from(last << 16 | mark >> 48)
        };
        let of_seen =
            |it: &Recurrences| worth(it.mark, it.is_call, (it.first.event, it.last.event));
        let once =
            self.marks.items.iter().zip(self.known.drain(..)).filter_map(|(&mark, known)| {
                let Known::Debut(at) = known else { return None };
                let event = self.debuts[at as usize].place.event;
                Some((worth(mark, false, (event, event)), mark, at))
            });
        let once = Vec::from_iter(once);
        let mut all = Vec::from_iter(self.seen.iter().map(of_seen));
        all.extend(once.iter().map(|it| it.0));
        let least = *all.select_nth_unstable(MAX_MARKS / 2).1;

        self.marks.clear();
        let mut keep = |mark, known| {
            self.marks.number(mark);
            self.known.push(known);
        };
        let mut at = 0;
        while let Some(mark) = self.seen.get(at) {
            if of_seen(mark) < least {
                self.seen.swap_remove(at);
            } else {
                keep(mark.mark, Known::Recurrences(at as u32));
                at += 1;
            }
        }
        let mut debuts = Vec::with_capacity(self.debuts.capacity());
        for (_, mark, at) in once.into_iter().filter(|it| it.0 >= least) {
            keep(mark, Known::Debut(debuts.len() as u32));
            debuts.push(self.debuts[at as usize]);
        }
        self.debuts = debuts;
        self.usual.retain(|mark, _| self.marks.has(mark));
    }
}

#[cfg(test)]
mod tests {
    use ripplecast_trace::{Part, PartKind, RankId, RegionKey, Shape};

    use super::*;
    use crate::table::mix;

    #[test]
    fn a_skimmed_mark_has_its_exact_count_and_ends_and_keeps_its_scatter_and_its_stall() {
        const ROUNDS: u64 = 30_000;
        let shape = |op, parts: &[Part]| Shape { op, region: RegionKey::NONE, parts: parts.into() };
        let send = Part { peer: RankId(1), ..Part::new(PartKind::Send) };
        let shapes = vec![shape(Op::Compute, &[]), shape(Op::Send, &[send])];
        let stall_ns = |round| if round == 14_000 { 300_000_000 } else { 0 };
        let work_ns = |round| 1000 + (mix(round, 1) % 9000) as i64 + stall_ns(round);
        let (mut body, mut now) = (ChunkBody { shapes, ..ChunkBody::default() }, Nanos(0));
        for (shape, ns) in (0..ROUNDS).flat_map(|round| [(0, work_ns(round)), (1, 50)]) {
            body.shape.push(shape);
            body.start.push(now);
            now += Nanos(ns);
            body.end.push(now);
        }
        let mut finder = Finder::default();
        finder.read(&body);
        let mut counts = std::mem::take(&mut finder.counts);
        assert!(counts.usual.values().any(|&(_, skimmed)| skimmed > 0), "nothing was skimmed");
        counts.add(&mut finder.span);
        let mark = counts.seen.iter().find(|it| it.is_call).unwrap();
        assert_eq!((mark.count.into(), mark.first.event), (ROUNDS, 1));
        assert_eq!((mark.last.event, mark.longest_ns), (2 * ROUNDS - 1, work_ns(14_000) as f64));

        let debut =
            Debut { op: mark.op, region: mark.region, place: mark.first, earliest_event: 0 };
        let (mut whole, mut place) = (Recurrences::new(0, 0, &debut), mark.first);
        for round in 1..ROUNDS {
            (place.call, place.work_ns) = (place.call + 1, place.work_ns + work_ns(round) as f64);
            whole.add(&place);
        }
        for of in [Recurrences::evenness, Recurrences::steadiness, Recurrences::likeness] {
            assert!((of(mark) - of(&whole)).abs() < 0.02, "{} and {}", of(mark), of(&whole));
        }
    }
}

//! Merges a polling loop into one call, so that its waiting depends on what it waited for.
//!
//! A loop is a run of tests or probes of which only the last succeeds. Many tracers do not record
//! that a probe did, so a blocking receive ends a run of probes as well. A receive that is cancelled is
//! one more poll, and a probe that finds a message again is a local call. A trace cannot tell a sleep
//! from work, so a pause between two polls counts as waiting only if the run makes a habit of such
//! pauses, or if the loop has already lasted long beside it. Any other pause is work: it stays
//! compute, and the loop begins after it. Work that stops as soon as a poll succeeds may have been
//! waiting all the same, so it is counted. Either choice may be wrong, and a [`Doubt`] says so.

use std::collections::VecDeque;

use ripplecast_tile::Pauses;
use ripplecast_trace::{Op, RegionKey};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::usual::rounded_us;
use super::{Batch, Call, Kind, Vain};
use crate::health::Waits;

/// Time between two polls that is only the loop's own bookkeeping.
const TIGHT_NS: i64 = 10_000;
/// Pauses of `n` times this length are a habit once the run has `n` squared of them.
const HABIT_NS: i64 = 128_000;
const FEWEST_PAUSES: i64 = 3;
/// Work with tests in it can have any number of pieces that are longer than this.
const LONGEST_HABIT_NS: i64 = 2_000_000;
/// A back-off or an interruption may be this many times as long as the loop before it.
const GROWTH: i64 = 4;
/// From this length on, it matters to a prediction at which poll a wait ends.
const LONG_NS: i64 = 100_000;
const MAX_CALLS_IN_PAUSE: usize = 8;
/// A poll that lies many regions below its loop has two short blocks for each.
const MAX_SHORT_CALLS_IN_PAUSE: usize = 512;
const MAX_HELD_CALLS: usize = 4096;
/// The system's functions that do no work, which some tracers show as regions.
const NAPS: [&str; 7] =
    ["sleep", "usleep", "nanosleep", "clock_nanosleep", "sleep_for", "sched_yield", "yield"];

pub(super) fn polls(op: Op) -> bool {
    matches!(op, Op::Test | Op::Probe)
}

impl Kind {
    /// Whether it opens and closes nothing, not even after a callback.
    pub(super) fn is_empty(&self) -> bool {
        self.opens + self.closes == 0 && !self.doubt.precedes_callback
    }

    pub(super) fn is_poll(&self) -> bool {
        polls(self.op) && self.vain != Vain::Find || self.vain == Vain::Post
    }
}

/// If it is a region that the recorder calls "before X": its key, and that of X.
pub(super) fn lead_up(path: &str) -> Option<(RegionKey, RegionKey)> {
    Some((RegionKey::of(path), RegionKey::of(path.strip_prefix("before ")?)))
}

/// Whether a path ends in a nap, as in `main/usleep` or `std::this_thread::sleep_for(...)`.
fn naps(path: &str) -> bool {
    let name = path.rsplit('/').next().and_then(|name| name.split(['(', '<']).next());
    let word = name.and_then(|name| name.trim().rsplit([' ', ':', '.']).next());
    word.is_some_and(|word| NAPS.contains(&word.trim_matches('_')))
}

/// What else the polls and pauses of a loop may have been than the likeliest graph takes them for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Doubt {
    /// It is a merged loop, with a habit of pauses that may have been work.
    pub may_be_work: bool,
    /// It is a pause or a poll that counts as work, in a run that may have been one wait for the test
    /// that ends it. That test has the run's length before its own start, and the others have 0.
    pub idle_ns: Option<i64>,
    /// The most work that such a loop holds, or the longest that its file requests lasted, if the rank's
    /// [earlier steps](super::usual) bound that.
    pub most_us: Option<u32>,
    /// It receives a listening thread's message, which the main thread may not have needed then.
    pub is_heard: bool,
    /// It is the part of a call before a callback's, and may have waited for any half that is open.
    pub precedes_callback: bool,
    /// It ends the work of a GPU.
    pub device: Option<ripplecast_trace::DeviceWork>,
    /// As in an [`Action`](ripplecast_tile::Action).
    pub last_pause_us: u32,
    /// As in an [`Action`](ripplecast_tile::Action).
    pub is_within_exchange: bool,
    /// As in an [`Action`](ripplecast_tile::Action).
    pub is_work: bool,
    /// As in an [`Action`](ripplecast_tile::Action).
    pub is_instant: bool,
    /// It ends a file request.
    pub file: Option<super::FileWait>,
}

/// What a rank did between two polls.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Pause {
    /// The index among the held calls of the poll that ends it.
    until: usize,
    /// Less the tracer's flushes, and the time for which the rank is known not to have run. 0 if it is tight.
    length_ns: i64,
    /// With the latter, and however short.
    elapsed_ns: i64,
    flush_ns: i64,
    /// Its compute in regions that the loop only passes through: an interruption, or a task.
    passing_ns: i64,
    /// Whether the trace shows compute in it.
    computes: bool,
    /// Whether any of that is known to be a nap.
    naps: bool,
    /// The region of that compute, if the loop has not been in it.
    stray: Option<RegionKey>,
}

/// Pieces of one region's compute, each followed by a poll.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Errand {
    region: RegionKey,
    pieces: i64,
    length_ns: i64,
}

/// Calls that are held back until it is known whether they end in a success.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Polling {
    held: Vec<Call>,
    pauses: Vec<Pause>,
    /// The first calls of the merged loop that is held, if it posts receives, which may yet have to come out of it.
    front: VecDeque<Call>,
    /// The compute in that loop's pauses, by region, which is work after all if no poll succeeds.
    merged_work: Vec<(RegionKey, i64)>,
    /// Whether the held polls have found a message again, and have posted a receive for the last time.
    has_found: bool,
    has_posted: bool,
    /// Where the latest tight pause computed.
    loop_regions: Vec<RegionKey>,
    /// For each region that the recorder calls "before X", X.
    leads_to: FxHashMap<RegionKey, RegionKey>,
    naps: FxHashSet<RegionKey>,
    /// What the held polls have gone on straying to.
    errand: Option<Errand>,
    /// One that a success ended, until it is known whether its work goes on without polls.
    ended_errand: Option<Errand>,
    /// For so many more calls of the batch, the ended errand can still turn out not to have been idle.
    undecided: usize,
    /// The start of the first call that was held, while any is or was at the end.
    pub undecided_since_ns: Option<i64>,
    /// Whether any pauses that count as work may have been waiting.
    pub has_idle: bool,
    /// In all loops so far.
    pub long_pauses: u64,
    pub before_successes: Pauses,
    /// Long loops of probes that end in no success.
    pub vain_probing: Waits,
    /// Compute between polls that lasted just until one succeeded.
    pub polled_work: Waits,
}

impl Polling {
    pub fn is_holding(&self) -> bool {
        !self.held.is_empty() || self.ended_errand.is_some()
    }

    pub fn learn_regions(&mut self, paths: &[String]) {
        self.leads_to.extend(paths.iter().filter_map(|path| lead_up(path)));
        self.naps.extend(paths.iter().filter(|path| naps(path)).map(|path| RegionKey::of(path)));
    }

    pub fn merge(&mut self, batch: &mut Batch) {
        let empty_poll = |kind: &Kind| kind.is_poll() && kind.is_empty();
        let begins_loop = |&kind: &u32| empty_poll(&batch.kinds.items[kind as usize]);
        let kinds = batch.kind.iter().map(|&kind| &batch.kinds.items[kind as usize]);
        self.before_successes.successes +=
            kinds.filter(|kind| polls(kind.op) && !kind.is_empty()).count() as u64;
        if !self.is_holding() && !batch.kind.iter().any(begins_loop) {
            return;
        }
        let begins: Vec<_> = batch.kinds.items.iter().map(empty_poll).collect();
        let (read, mut calls, mut next) = (batch.take_calls(), Vec::new(), 0);
        loop {
            if !self.is_holding() {
                let rest = read.kind[next..].iter();
                let plain = rest.take_while(|&&kind| !begins[kind as usize]).count();
                batch.copy_calls(&read, next..next + plain);
                next += plain;
                self.undecided_since_ns = read.start.get(next).map(|start| start.0);
            }
            let Some(&kind) = read.kind.get(next) else { break };
            let (start_ns, end_ns, step) = (read.start[next].0, read.end[next].0, read.step[next]);
            let kind = batch.kinds.items[kind as usize];
            self.push(Call { start_ns, end_ns, step, kind }, &mut calls);
            // Work that follows another message or collective belongs to the program's next turn.
            self.undecided = if kind.opens > 0 { 0 } else { self.undecided.saturating_sub(1) };
            if self.undecided == 0 || self.ended_errand.is_none() {
                calls.drain(..).for_each(|call| batch.push(&call));
            }
            next += 1;
        }
        calls.iter().for_each(|call| batch.push(call));
    }

    /// Adds what is held back when the rank ends.
    pub fn finish(&mut self, batch: &mut Batch) {
        self.unmerge();
        self.held.drain(..).for_each(|call| batch.push(&call));
        self.count_errand();
    }

    /// A long loop is merged before its end is known. If it was no wait, and mostly compute, it becomes one block.
    fn unmerge(&mut self) {
        let work = std::mem::take(&mut self.merged_work);
        let Some(&(region, _)) = work.iter().max_by_key(|(_, ns)| ns) else { return };
        let Call { start_ns, end_ns, kind, .. } = &mut self.held[0];
        if 2 * work.iter().map(|(_, ns)| ns).sum::<i64>() >= *end_ns - *start_ns {
            let doubt = Doubt { idle_ns: kind.doubt.idle_ns.map(|_| 0), ..Doubt::default() };
            *kind = Kind { op: Op::Compute, region, doubt, vain: Vain::default(), ..*kind };
        }
    }

    /// Notes the work in the loop that is about to be merged from `first` on.
    fn note_merged_work(&mut self, first: usize) {
        let mut from = first;
        for pause in self.pauses.iter().filter(|pause| pause.until > first) {
            let between = &self.held[std::mem::replace(&mut from, pause.until) + 1..pause.until];
            let blocks = between.iter().filter(|call| call.kind.op == Op::Compute);
            let longest = blocks.max_by_key(|block| block.end_ns - block.start_ns);
            if let Some(block) = longest.filter(|_| pause.length_ns > 0 && !pause.naps) {
                match self.merged_work.iter_mut().find(|it| it.0 == block.kind.region) {
                    Some((_, ns)) => *ns += pause.length_ns,
                    None => self.merged_work.push((block.kind.region, pause.length_ns)),
                }
            }
        }
    }

    fn count_errand(&mut self) {
        if let Some(errand) = self.ended_errand.take() {
            self.polled_work.add(errand.length_ns);
        }
    }

    /// Lets go of polls that led to nothing.
    fn give_up(&mut self, out: &mut Vec<Call>) {
        // Its end belongs to the same block, or ranks with like work would have unlike blocks.
        if !self.merged_work.is_empty() && !self.pauses.is_empty() {
            let rest = self.held.split_off(self.last_poll() + 1);
            self.merge_loop(out);
            self.held.extend(rest);
        }
        self.unmerge();
        let last = self.held[self.last_poll()];
        if last.kind.op == Op::Probe {
            let first = self.held[self.loop_start()];
            let has_several = first.kind.op != Op::Compute
                && (first.start_ns < last.start_ns || last.kind.events > 1);
            if has_several && last.end_ns - first.start_ns >= LONG_NS {
                self.vain_probing.add(last.end_ns - first.start_ns);
            }
        }
        self.flush(out);
    }

    fn flush(&mut self, out: &mut Vec<Call>) {
        out.append(&mut self.held);
        self.pauses.clear();
        self.front.clear();
        self.merged_work.clear();
        self.loop_regions.clear();
        (self.errand, self.has_found, self.has_posted) = (None, false, false);
    }

    fn last_poll(&self) -> usize {
        self.pauses.last().map_or(0, |pause| pause.until)
    }

    /// Whether the rank has polled for long, and with tight pauses only, right up to that time.
    fn spins_until(&self, time_ns: i64) -> bool {
        let first = self.pauses.iter().rfind(|pause| pause.length_ns > 0).map_or(0, |it| it.until);
        let last = &self.held[self.last_poll()];
        (first < self.last_poll() || last.kind.events > 1)
            && last.end_ns - self.held[first].start_ns >= LONG_NS
            && time_ns - last.end_ns <= TIGHT_NS
    }

    fn push(&mut self, call: Call, out: &mut Vec<Call>) {
        let (is_empty, is_poll) = (call.kind.is_empty(), call.kind.is_poll());
        if is_poll && is_empty {
            self.count_errand();
        } else if call.kind.op == Op::Compute {
            // A shorter block may be only the way out of the loop.
            let is_piece =
                |it: &Errand| call.end_ns - call.start_ns >= it.length_ns / it.pieces / 2;
            let goes_on = |it: &mut Errand| it.region == call.kind.region && is_piece(it);
            if self.ended_errand.take_if(goes_on).is_some() {
                out.iter_mut().for_each(|call| call.kind.doubt.idle_ns = None);
            }
        }
        if let Some(first) = self.held.first() {
            let goes_on = call.step == first.step && first.kind.events < 1 << 30;
            if goes_on && is_empty && self.may_lie_in_pause(&call) {
                self.has_found |= call.kind.vain == Vain::Find;
                return self.held.push(call);
            }
            if goes_on && call.kind.vain == Vain::LastPost && self.post_first(call, out) {
                return;
            }
            let receives = match (self.held[self.last_poll()].kind.op, call.kind.op) {
                // Its message may be one that had come long before.
                (Op::Probe, Op::Recv) => !is_empty && !self.has_found,
                // Work with tests in it usually ends in a wait too, so only a spin is joined to it.
                // So is a loop that has been merged as a wait, and keeps the doubt that it was work.
                (_, Op::Wait) => {
                    let is_merged = self.held[0].kind.doubt.may_be_work;
                    !is_empty && (self.has_posted || is_merged || self.spins_until(call.start_ns))
                }
                _ => false,
            };
            if goes_on && (is_poll || receives) {
                self.end_pause(&call);
                self.held.push(call);
                if !is_empty {
                    self.before_successes.successes += u64::from(receives);
                    self.count_last_pause();
                }
                if !is_empty || self.held.len() >= MAX_HELD_CALLS {
                    self.merge_loop(out);
                }
                if !is_empty {
                    self.ended_errand = self.errand.filter(|it| it.pieces >= FEWEST_PAUSES);
                    self.undecided = MAX_CALLS_IN_PAUSE;
                    self.flush(out);
                }
                return;
            }
            self.give_up(out);
        }
        if is_poll && is_empty { &mut self.held } else { out }.push(call);
    }

    /// A receive that the held polls kept cancelling and posting again is one receive. So its `last`
    /// post changes places with their first, and the loop goes on. Returns whether there is such a loop.
    fn post_first(&mut self, last: Call, out: &mut Vec<Call>) -> bool {
        let is_merged = self.held[0].kind.events > 1;
        let is_first =
            |call: &Call| call.kind.vain == Vain::Post && call.kind.region == last.kind.region;
        let first = self.held.iter().position(|call| is_merged || is_first(call));
        let Some(first) = first.filter(|_| is_merged || self.pauses.len() as i64 >= FEWEST_PAUSES)
        else {
            return false;
        };
        let (mut rest, mut front) = (self.held.split_off(first), std::mem::take(&mut self.front));
        self.flush(out);
        let post = if !is_merged {
            rest.remove(0)
        } else if front.len() > 1 {
            let place = front.iter().take(front.len() - 1).position(is_first).unwrap_or(0);
            rest[0].kind.events -= front.range(..=place).map(|call| call.kind.events).sum::<u32>();
            rest[0].start_ns = front[place + 1].start_ns;
            out.extend(front.drain(..place));
            front.pop_front().expect("it has the post")
        } else {
            rest[0].kind.events -= 1;
            Call { end_ns: rest[0].start_ns, ..rest[0] }
        };
        out.push(Call { kind: last.kind, ..post });
        self.front = front;
        rest.push(Call { kind: Kind { opens: 0, vain: Vain::Post, ..last.kind }, ..last });
        rest.into_iter().for_each(|call| self.push(call, out));
        self.has_posted = true;
        true
    }

    /// Takes a call that opens and closes nothing, as a wait for a null request does.
    fn may_lie_in_pause(&self, call: &Call) -> bool {
        let Kind { op, region, vain, doubt, .. } = call.kind;
        let is_loops_own =
            || call.end_ns - call.start_ns <= TIGHT_NS || self.loop_regions.contains(&region);
        let calls = self.held.len() - self.last_poll();
        let is_local = vain == Vain::Find
            || matches!(
                op,
                Op::Compute | Op::Other | Op::OffCpu(_) | Op::Resume | Op::Flush | Op::Wait
            );
        is_local
            && doubt.idle_ns.is_none()
            && (calls <= MAX_CALLS_IN_PAUSE || calls <= MAX_SHORT_CALLS_IN_PAUSE && is_loops_own())
    }

    fn end_pause(&mut self, poll: &Call) {
        let (last, between) = self.held[self.last_poll()..].split_first().expect("a poll is held");
        let blocks = || between.iter().filter(|call| call.kind.op == Op::Compute);
        let off_cpu_ns: i64 = blocks().map(|block| i64::from(block.kind.off_cpu_us) * 1000).sum();
        let flushes = between.iter().filter(|call| call.kind.op == Op::Flush);
        let flush_ns: i64 = flushes.map(|flush| flush.end_ns - flush.start_ns).sum();
        let elapsed_ns = poll.start_ns - last.end_ns - flush_ns;
        let mut length_ns = elapsed_ns - off_cpu_ns;
        let poll_ns = if last.kind.events == 1 { last.end_ns - last.start_ns } else { 0 };
        if length_ns <= TIGHT_NS + poll_ns {
            length_ns = 0;
            if blocks().next().is_some() {
                self.loop_regions.clear();
                self.loop_regions.extend(blocks().map(|block| block.kind.region));
            }
        }
        let is_own = |region: RegionKey| {
            let region = *self.leads_to.get(&region).unwrap_or(&region);
            [last.kind.region, poll.kind.region].contains(&region)
                || self.naps.contains(&region)
                || between
                    .iter()
                    .any(|call| (call.kind.vain, call.kind.region) == (Vain::Find, region))
        };
        let stray = blocks().filter(|_| length_ns > 0).find(|block| {
            !is_own(block.kind.region) && !self.loop_regions.contains(&block.kind.region)
        });
        let stray = stray.map(|block| block.kind.region);
        let passes = |block: &&Call| {
            let region = block.kind.region;
            length_ns > 0 && self.loop_regions.last() != Some(&region) && !is_own(region)
        };
        let passing_ns = blocks().filter(passes).map(|block| block.end_ns - block.start_ns).sum();
        if let Some(region) = stray {
            let errand = self.errand.filter(|errand| errand.region == region);
            let (pieces, before_ns) = errand.map_or((0, 0), |it| (it.pieces, it.length_ns));
            self.errand =
                Some(Errand { region, pieces: pieces + 1, length_ns: before_ns + length_ns });
        }
        let (until, computes) = (self.held.len(), blocks().next().is_some());
        let naps = blocks().any(|block| self.naps.contains(&block.kind.region));
        self.pauses.push(Pause {
            until,
            length_ns,
            elapsed_ns,
            flush_ns,
            passing_ns,
            computes,
            naps,
            stray,
        });
    }

    /// Notes for how long the loop that has just succeeded may have overslept.
    fn count_last_pause(&mut self) {
        let is_work = |pause: &Pause| pause.stray.is_some() || pause.passing_ns > 0;
        let own = self.pauses.rsplit(is_work).next().unwrap_or_default();
        let Some(&Pause { elapsed_ns, until, naps, .. }) = own.last() else { return };
        // A long piece of work with a test on each side is no loop.
        if elapsed_ns > LONGEST_HABIT_NS
            && !naps
            && until == self.loop_start()
            && self.pauses.len() == 1
        {
            return;
        }
        let goes_on = |two: &[Pause]| {
            (two[0].elapsed_ns / 5 * 4..=two[0].elapsed_ns.saturating_mul(GROWTH))
                .contains(&two[1].elapsed_ns)
        };
        let backs_off = elapsed_ns / 3 >= own[0].elapsed_ns.max(1) && own.windows(2).all(goes_on);
        let all = &mut self.before_successes;
        all.backing_off += u64::from(backs_off);
        if backs_off || elapsed_ns > TIGHT_NS {
            all.last_ns = all.last_ns.saturating_add(elapsed_ns);
        }
    }

    /// The index among the held calls at which the loop begins that ends with the latest poll.
    fn loop_start(&self) -> usize {
        if self.pauses.is_empty() {
            return 0;
        }
        let class = |pause: &Pause| (pause.length_ns.max(2) as u64).ilog2() as usize;
        let mut at_least = [0; 64];
        for pause in self.pauses.iter().filter(|pause| pause.length_ns > 0) {
            at_least[..=class(pause)].iter_mut().for_each(|count| *count += 1);
        }
        let is_habit = |pause: &Pause| {
            let suspect_ns = if pause.computes { pause.length_ns } else { 0 };
            pause.length_ns <= LONGEST_HABIT_NS
                && at_least[class(pause) - 1]
                    >= FEWEST_PAUSES.max(suspect_ns.pow(2) / HABIT_NS.pow(2))
        };
        let latest = &self.held[self.last_poll()];
        let has_succeeded = latest.kind.opens + latest.kind.closes > 0;
        let (mut first, mut last) = (0, 0);
        for pause in &self.pauses {
            let lasted_ns = self.held[last].end_ns - self.held[first].start_ns;
            // The message may have come during a long flush or task, and its transfer taken more polls.
            let aside_ns = pause.flush_ns + pause.passing_ns;
            let after_ns = latest.start_ns - self.held[pause.until].start_ns;
            let matters = aside_ns > lasted_ns / GROWTH || pause.passing_ns > 0 && has_succeeded;
            let may_have_delayed = matters && after_ns < aside_ns.max(LONG_NS);
            let waits = !may_have_delayed
                && (pause.length_ns == 0
                    || pause.stray.is_none()
                        && (pause.length_ns / GROWTH <= lasted_ns || is_habit(pause)));
            (first, last) = (if waits { first } else { pause.until }, pause.until);
        }
        first
    }

    /// Marks the calls before the loop at `first` that may have been waiting for its success too: those
    /// since the last pause in a region that is neither the loop's nor its errand's. Gives their length.
    fn mark_idle(&mut self, first: usize) -> Option<i64> {
        let Kind { opens, closes, .. } = self.held[self.held.len() - 1].kind;
        (opens == 0).then_some(())?;
        let before = &self.pauses[..self.pauses.partition_point(|it| it.until <= first)];
        let errand = self.errand.filter(|it| it.pieces >= FEWEST_PAUSES).map(|it| it.region);
        let strays = |it: &Pause| it.stray.is_some() && it.stray != errand;
        let own = before.rsplit(strays).next()?;
        let from = before[..before.len() - own.len()].last().map_or(0, |stray| stray.until);
        let pieces = own.iter().filter(|it| it.length_ns > 0).count() as i64;
        let ends_in_flush = own.last().is_some_and(|it| it.flush_ns > 0 && it.length_ns == 0);
        (pieces >= FEWEST_PAUSES && closes > 0 || ends_in_flush).then_some(())?;
        // A loop's first poll is made in any case, unless it stands for many.
        let Call { start_ns, end_ns, kind, .. } = self.held[from];
        let (from, since_ns) = if kind.events > 1 { (from, start_ns) } else { (from + 1, end_ns) };
        self.held[from..first].iter_mut().for_each(|call| call.kind.doubt.idle_ns = Some(0));
        self.has_idle = true;
        Some(self.held[first].start_ns - since_ns)
    }

    /// Leaves one held call: the loop that ends with the latest poll.
    fn merge_loop(&mut self, out: &mut Vec<Call>) {
        let first = self.loop_start();
        let computed = |it: &&Pause| it.until > first && it.length_ns > 0 && !it.naps;
        let (pieces, computed_ns) = (self.pauses.iter().filter(computed))
            .fold((0, 0), |(pieces, ns), pause| (pieces + 1, ns + pause.length_ns));
        let length_ns = self.held[self.held.len() - 1].end_ns - self.held[first].start_ns;
        let may_be_work = self.held[first].kind.doubt.may_be_work
            || self.pauses.iter().filter(computed).any(|pause| pause.passing_ns >= LONG_NS)
            || pieces >= FEWEST_PAUSES && 2 * computed_ns >= length_ns;
        let idle_ns = self.mark_idle(first).or(self.held[first].kind.doubt.idle_ns);
        let last_pause = self.pauses.last().filter(|pause| pause.until > first);
        let last_pause_us = last_pause.map_or(0, |it| rounded_us(it.elapsed_ns + it.flush_ns));
        let is_heard = self.held[first].kind.doubt.is_heard;
        if first > 0 {
            self.unmerge();
        }
        if self.held[self.held.len() - 1].kind.is_empty() {
            self.note_merged_work(first);
        }
        self.long_pauses +=
            self.pauses.drain(..).filter(|it| it.length_ns >= LONG_NS).count() as u64;
        out.extend(self.held.drain(..first));
        if self.held[0].kind.events == 1 {
            self.front.clear();
            let posts = self.held.iter().any(|call| call.kind.vain == Vain::Post);
            self.front.extend(if posts { &self.held[..] } else { &[] });
        }
        let (start_ns, last) = (self.held[0].start_ns, self.held[self.held.len() - 1]);
        let events = self.held.drain(..).map(|call| call.kind.events).sum();
        let kind = Kind {
            events,
            doubt: Doubt {
                may_be_work,
                idle_ns,
                last_pause_us,
                is_heard,
                precedes_callback: last.kind.doubt.precedes_callback,
                ..Doubt::default()
            },
            ..last.kind
        };
        self.held.push(Call { start_ns, kind, ..last });
    }
}

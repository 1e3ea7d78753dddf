//! Lays the MPI calls of a rank's threads on one line of events, with compute between them.
//!
//! The recorder's agent and the OTF2 importer both feed a [`Timeline`], with calls in the order of
//! their ends. It holds the latest back, and settles three things before it writes them:
//!
//! - **Requests** get their numbers, and a receive's post gets the message that it matched.
//! - **Receives** that raced for one source and tag get an order that no reply contradicts.
//! - **Time** goes to a wait or to compute. A call that overlapped another is split into its post,
//!   at the time when it began, and its wait. The time up to a post is compute, since that thread
//!   was not waiting. The time up to a completion is the wait of the call or polls that led to it,
//!   whichever thread made them. A thread in the background takes none of the rank's time.
//!
//! A rank with one thread comes out call for call. `journal/threads-on-one-line.md` has the reasons.

mod alone;
mod layout;
mod ops;
mod pace;
mod polls;
mod receives;
mod requests;
mod slots;
mod threads;
mod traits;

use std::collections::VecDeque;

use ripplecast_trace::setup::OVERLAPPING_CALLS;
use ripplecast_trace::{Event, Nanos, Op, Part, RegionKey, Reserved, Step, WriteError};

use self::layout::{Early, Posts};
pub use self::ops::op_of_parts;
use self::polls::Polls;
use self::receives::Receives;
use self::requests::Requests;
pub use self::requests::{Ending, Request, Slot};
use self::threads::Threads;
pub use self::threads::{Sleep, Thread, Usage};
use self::traits::Traits;

/// So many calls are held back, and written together.
const HELD_CALLS: usize = 256;
/// With threads: enough to outlast one's time off the processor, and to learn what each is for.
const HELD_CALLS_WITH_THREADS: usize = 1 << 15;
const MAX_HELD_PARTS: usize = 1 << 19;

/// The names of counters in the health report.
pub mod counter {
    pub use ripplecast_trace::setup::{BACKGROUND_CALLS, DROPPED_POLLS};

    pub const HELPER_CALLS: &str = "calls on other threads, merged into their rank";
    pub const HELPER_WAITS: &str = "not modelled: what other threads did while a helper waited";
}

/// Where a rank's events go.
pub trait Output {
    fn write(&mut self, event: Event<'_>) -> Result<(), WriteError>;
    /// Writes some compute, and the call at which it ends.
    #[inline(always)]
    fn write_pair(&mut self, compute: Event<'_>, call: Event<'_>) -> Result<(), WriteError> {
        self.write(compute)?;
        self.write(call)
    }
    /// Says that the next events end at, or are, a call with this [stack](Site::stack).
    fn locate(&mut self, _stack: u32) {}
    /// Keeps a place for the posts of a call that has not ended.
    fn reserve(&mut self, step: Step, at: Nanos) -> Result<Reserved, WriteError>;
    fn fill(&mut self, place: Reserved, posts: &[Part]) -> Result<(), WriteError>;
    fn count(&mut self, counter: &'static str, amount: u64);
}

/// The regions that a call and the compute before it have outside the program's own regions.
#[derive(Clone, Copy, Debug)]
pub struct Site {
    pub region: RegionKey,
    pub before: RegionKey,
    /// The source's own number for the call's stack, or 0.
    pub stack: u32,
}

impl Site {
    pub const NONE: Self = Self { region: RegionKey::NONE, before: RegionKey::NONE, stack: 0 };
}

/// One MPI call, or a flush of the tracer's buffer.
#[derive(Clone, Copy, Debug)]
pub struct Call {
    pub thread: Thread,
    pub op: Op,
    pub site: Site,
    pub start: Nanos,
    pub end: Nanos,
}

/// A place in the order of a rank's posts and ends. Those of one instant go by their calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Moment {
    time: Nanos,
    call: u64,
    stage: Stage,
    /// Tells apart the places that are reserved one after the other.
    turn: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Post,
    /// The post of a receive that this call moved behind another.
    Moved,
    End,
}

impl Moment {
    const NEVER: Self = Self::new(Nanos(i64::MIN), 0, Stage::Post);

    const fn new(time: Nanos, call: u64, stage: Stage) -> Self {
        Self { time, call, stage, turn: 0 }
    }

    fn next(self) -> Self {
        Self { turn: self.turn + 1, ..self }
    }
}

/// How many of `count` sorted items come before some place. It is quickest for one near their end,
/// and then touches no old item.
#[inline(always)]
fn partition_point(count: usize, is_before: impl Fn(usize) -> bool) -> usize {
    let (mut low, mut high, mut stride) = (0, count, 1usize);
    while low < high {
        let index = high.saturating_sub(stride).max(low.midpoint(high));
        if is_before(index) {
            low = index + 1
        } else {
            high = index
        }
        stride = stride.saturating_mul(2);
    }
    low
}

/// Where a post is in the order of matching. The two differ only for a reserved place: it may be
/// behind posts in the background that came later, and still be ahead of others that came before those.
#[derive(Clone, Copy, Debug)]
struct Place {
    at: Moment,
    at_most: Moment,
}

impl From<Moment> for Place {
    fn from(at: Moment) -> Self {
        Self { at, at_most: at }
    }
}

/// A call that has not been written. With [`Op::Compute`], it marks a change of region or step.
#[derive(Clone, Copy, Debug)]
struct Held {
    call: Call,
    number: u64,
    /// The program's own region and step when it ended.
    region: RegionKey,
    step: Step,
    first_slot: u64,
    slots: u32,
    /// Whether it may have posts that are not written, and whether any were written apart from it.
    has_posts: bool,
    is_split: bool,
    /// Whether it needs something of another rank to end.
    awaits: bool,
    receives: u32,
    /// Whether it completes a request of the main thread, and so is never in the background.
    serves_main: bool,
    /// Whether it is an empty poll that is written as a file call.
    polls_files: bool,
    /// If the main thread slept until this call of a helper or a later one ended, since when.
    needed_since: Option<Nanos>,
    /// Whether that counts only if later steps show a pipeline.
    is_need_in_doubt: bool,
}

impl Held {
    fn posted(&self) -> Moment {
        Moment::new(self.call.start, self.number, Stage::Post)
    }

    fn ended(&self) -> Moment {
        Moment::new(self.call.end, self.number, Stage::End)
    }

    fn slots(&self) -> std::ops::Range<u64> {
        self.first_slot..self.first_slot + u64::from(self.slots)
    }

    fn is_empty_poll(&self) -> bool {
        self.slots == 0 && matches!(self.call.op, Op::Test | Op::Probe)
    }
}

/// One rank's calls on their way to `output`. A call's parts are added first, and then the call.
pub struct Timeline<O> {
    pub output: O,
    /// The program's innermost region, if it is in one, and its step. [`Self::mark`] comes before a change.
    pub region: RegionKey,
    pub step: Step,
    threads: Threads,
    requests: Requests,
    receives: Receives,
    /// In the order of their ends. Their numbers are consecutive.
    held: VecDeque<Held>,
    /// The posts that do not lie at the ends of their calls, in order.
    early: VecDeque<Early>,
    /// For calls that have not ended: the places that are kept for their posts.
    reserved: Vec<(Place, Reserved)>,
    polls: Polls,
    patience: usize,
    next_call: u64,
    /// The ends of the latest call that was no empty poll, and of the latest such call or mark.
    last_call_end: Nanos,
    last_end: Nanos,
    /// The end of the last event that has been written.
    written: Nanos,
    /// The last place that a receive has, or may have, in what has been written.
    receives_written: Moment,
    /// The step that is being written, and its sends less its receives since it or a collective began.
    unanswered: (Step, i64),
    parts: Vec<Part>,
}

impl<O: Output> Timeline<O> {
    /// `main` started MPI. A post is held back for up to `patience` calls to learn what it matched.
    pub fn new(output: O, main: Thread, start: Nanos, patience: usize) -> Self {
        Self {
            output,
            region: RegionKey::NONE,
            step: Step::NONE,
            threads: Threads::new(main),
            requests: Requests::default(),
            receives: Receives::default(),
            held: VecDeque::new(),
            early: VecDeque::new(),
            reserved: Vec::new(),
            polls: Polls::default(),
            patience,
            next_call: 0,
            last_call_end: start,
            last_end: start,
            written: start,
            receives_written: Moment::NEVER,
            unanswered: (Step::NONE, 0),
            parts: Vec::new(),
        }
    }

    /// The end of the latest call or mark.
    #[inline]
    pub fn now(&self) -> Nanos {
        let latest = self.held.back().map_or(self.written, |held| held.call.end);
        latest.max(self.last_end).max(self.polls.end().unwrap_or(latest))
    }

    /// The threads besides the main one that have made calls.
    pub fn helpers(&self) -> impl Iterator<Item = Thread> {
        self.threads.helpers()
    }

    /// Whether the next call has been given any part that involves another rank.
    pub fn has_parts(&self) -> bool {
        self.requests.next_slots().1 > 0
            && (!self.requests.ends_file || self.has_parts_beside_files())
    }

    pub fn has_helpers(&self) -> bool {
        self.threads.has_helpers()
    }

    /// The last thread outside the background to make a call that was no empty poll.
    pub fn leader(&self) -> Thread {
        self.threads.leader
    }

    /// Says how a thread spent the time up to its next call, if the source knows.
    pub fn note_usage(&mut self, thread: Thread, usage: Usage) {
        self.threads.note_usage(thread, usage);
    }

    /// Says how the main thread slept up to its next call or mark. It may have waited for a helper.
    pub fn note_sleep(&mut self, sleep: Sleep) {
        let main = self.threads.main;
        let since_main = self.held.iter_mut().rev().take_while(|held| held.call.thread != main);
        let mut heard = since_main.filter(|held| held.receives > 0).peekable();
        let Some(last) = heard.peek().map(|last| last.call) else { return };
        let is_in_doubt = !self.threads.hears_first(last.thread);
        if !is_in_doubt || self.threads.has_always_heard_first(last.thread) {
            for held in heard.filter(|held| held.needed_since.is_none()) {
                (held.needed_since, held.is_need_in_doubt) = (sleep.until(last.end), is_in_doubt);
            }
        }
    }

    /// Announces a call that may post something while other threads make calls. Its place is then
    /// kept however long it lasts.
    pub fn begin(&mut self, start: Nanos) {
        self.track_races();
        let at = Moment::new(start, self.next_call, Stage::Post);
        self.insert_early(Early { at, posts: Posts::Unknown });
    }

    /// Whether a call that has not ended was announced at `start`.
    pub fn is_announced(&self, start: Nanos) -> bool {
        let is_own = |early: &Early| early.at.time == start && early.posts == Posts::Unknown;
        self.keeps_place(start) || self.early.iter().rev().any(is_own)
    }

    /// Whether later events have been written beyond a call that was announced at `start`, and has not ended.
    pub fn keeps_place(&self, start: Nanos) -> bool {
        self.reserved.iter().any(|(kept, _)| kept.at.time == start)
    }

    /// Gives up the place of a receive that was announced at `start` and still has no message, so that
    /// the events after it can be read. It is posted later instead, as one that was never announced.
    pub fn release_receive(&mut self, start: Nanos) -> Result<(), WriteError> {
        let index = self.reserved.iter().position(|(kept, _)| kept.at.time == start);
        index.map_or(Ok(()), |index| self.output.fill(self.reserved.swap_remove(index).1, &[]))
    }

    /// Says that `thread` was computing at `time`, when the region or the step changed.
    #[inline]
    pub fn mark(&mut self, thread: Thread, time: Nanos) -> Result<(), WriteError> {
        self.mark_with_stack(thread, time, 0)
    }

    #[inline]
    pub fn mark_with_stack(
        &mut self,
        thread: Thread,
        time: Nanos,
        stack: u32,
    ) -> Result<(), WriteError> {
        self.last_end = self.last_end.max(time);
        let (site, end) = (Site { stack, ..Site::NONE }, self.last_end);
        self.hold(self.describe(Call { thread, op: Op::Compute, site, start: time, end }))
    }

    /// Says that a step has begun, at the last mark.
    pub fn begin_step(&mut self, step: Step) {
        self.step = step;
        self.threads.begin_step(self.last_end);
    }

    /// Adds a call with the parts that have been given since the last one.
    #[inline(always)]
    pub fn call(&mut self, call: Call) -> Result<(), WriteError> {
        self.add_call(call, false)
    }

    /// Adds a failed test of file requests. Beside other threads it can be left out, as any poll can.
    #[cold]
    pub fn poll_files(&mut self, call: Call) -> Result<(), WriteError> {
        self.add_call(Call { op: Op::Test, ..call }, true)
    }

    #[inline(always)]
    fn add_call(&mut self, mut call: Call, polls_files: bool) -> Result<(), WriteError> {
        if self.requests.ends_file {
            call.op = self.op_with_file(call);
        }
        let end = call.end.max(self.last_end);
        let held = self.describe(Call { start: call.start.min(end), end, ..call });
        let held = Held { polls_files, ..held };
        let is_alone = call.thread == self.threads.main && call.start >= self.last_end;
        if !is_alone || self.receives.is_tracking() {
            // A copy, so that the usual case can keep its own in registers.
            let mut held = held;
            let is_held = self.add_beside_threads(&mut held, call.start)?;
            return if is_held { self.finish_call(held, end) } else { Ok(()) };
        }
        self.threads.note_main_call(call.op, held.call.start);
        self.requests.note_posts(&held, held.posted().into());
        self.finish_call(Held { has_posts: held.slots > 0, ..held }, end)
    }

    #[inline(always)]
    fn finish_call(&mut self, held: Held, end: Nanos) -> Result<(), WriteError> {
        self.requests.finish_call();
        if !held.is_empty_poll() {
            (self.last_call_end, self.last_end) = (end, end);
        }
        self.hold(held)
    }

    /// Returns whether the call is to be held. `begun` is the start with which it was announced.
    fn add_beside_threads(&mut self, held: &mut Held, begun: Nanos) -> Result<bool, WriteError> {
        self.track_races();
        // Threads that spin side by side fill a tracer's buffer. That is part of their wait.
        if held.call.op == Op::Flush {
            held.call.op = self.threads.polls_with(held.call.thread).unwrap_or(Op::Flush);
            let last = || self.held.iter().rfind(|last| last.call.thread == held.call.thread);
            held.polls_files = held.is_empty_poll() && last().is_some_and(|last| last.polls_files);
        }
        let traits = Traits::of(held, &self.requests, self.threads.main);
        (held.has_posts, held.awaits) = (traits.posts, traits.awaits);
        (held.serves_main, held.receives) = (traits.serves_main, traits.receives);
        held.call.start = held.call.start.max(traits.probed.unwrap_or(held.call.start));
        let mut reserved = self.take_announcement(begun);
        let is_unused =
            |(kept, _): &mut (Place, _)| !traits.posts || Some(kept.at.time) < traits.probed;
        if let Some((_, place)) = reserved.take_if(is_unused) {
            self.output.fill(place, &[])?;
        }
        if held.is_empty_poll() {
            self.threads.note_poll(held);
            return Ok(!self.extend_held_poll(held));
        }
        if held.slots == 0 && held.call.op == Op::Other {
            return Ok(held.call.thread == self.threads.main);
        }
        self.threads.note_call(held, &traits);
        let has_moved = self.order_posts(held, reserved.as_ref().map(|&(at, _)| at));
        if self.has_helpers() && (has_moved || held.call.start < self.last_call_end) {
            self.output.count(OVERLAPPING_CALLS, 1);
        }
        if let Some((_, place)) = reserved {
            self.split_posts(held, true);
            self.output.fill(place, &self.parts)?;
        } else if held.has_posts && held.call.start < self.last_end {
            self.insert_early(Early::of(held));
        }
        Ok(true)
    }

    /// Forgets that a call was announced, and gives the place that was kept for it.
    #[inline(always)]
    fn take_announcement(&mut self, start: Nanos) -> Option<(Place, Reserved)> {
        let first = partition_point(self.early.len(), |index| self.early[index].at.time < start);
        let mut same = self.early.range(first..).take_while(|early| early.at.time == start);
        if let Some(index) = same.position(|early| matches!(early.posts, Posts::Unknown)) {
            self.early.remove(first + index);
            return None;
        }
        let index = self.reserved.iter().position(|(kept, _)| kept.at.time == start)?;
        Some(self.reserved.swap_remove(index))
    }

    #[inline(always)]
    fn describe(&self, call: Call) -> Held {
        let (first_slot, slots) = self.requests.next_slots();
        Held {
            call,
            number: self.next_call,
            region: self.region,
            step: self.step,
            first_slot,
            slots: if call.op == Op::Compute { 0 } else { slots },
            has_posts: false,
            is_split: false,
            awaits: false,
            receives: 0,
            serves_main: false,
            polls_files: false,
            needed_since: None,
            is_need_in_doubt: false,
        }
    }

    #[inline(always)]
    fn hold(&mut self, held: Held) -> Result<(), WriteError> {
        self.held.push_back(held);
        self.next_call += 1;
        let keep = if self.has_helpers() { HELD_CALLS_WITH_THREADS } else { HELD_CALLS };
        let has_room = self.held.len() < 2 * keep && self.requests.held_slots() <= MAX_HELD_PARTS;
        if has_room { Ok(()) } else { self.write_oldest(keep) }
    }

    #[inline(never)]
    fn write_oldest(&mut self, keep: usize) -> Result<(), WriteError> {
        let is_full = |line: &Self| line.requests.held_slots() > MAX_HELD_PARTS;
        while !self.held.is_empty() && is_full(self)
            || self.held.len() > keep
                && (self.held.len() > self.patience.max(2 * keep) || self.is_front_settled())
        {
            self.write_front()?;
        }
        Ok(())
    }

    /// Writes the calls that had ended by `time`.
    pub fn save(&mut self, time: Nanos) -> Result<(), WriteError> {
        while self.held.front().is_some_and(|held| held.call.end <= time) {
            self.write_front()?;
        }
        Ok(())
    }

    /// Writes all that is held. Calls that never ended have posted nothing.
    pub fn finish(mut self) -> Result<O, WriteError> {
        self.early.retain(|early| !matches!(early.posts, Posts::Unknown));
        for (_, place) in std::mem::take(&mut self.reserved) {
            self.output.fill(place, &[])?;
        }
        self.threads.end_round(self.last_end);
        self.save(Nanos(i64::MAX))?;
        self.end_polls(Some(self.threads.main), Nanos(i64::MAX))?;
        assert!(self.early.is_empty(), "every post lies before the end of a call");
        Ok(self.output)
    }
}

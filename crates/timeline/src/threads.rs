//! Tells the threads that a rank waits for from those in the background.
//!
//! The main thread is the one that started MPI, and any other is a helper. A helper's waits are
//! the rank's, unless it shows that the rank goes on without it: it waits on through the start of a
//! step, or it only sends, and does so on a timer. Even then it is the rank's if it keeps step.

use ripplecast_trace::{Nanos, Op};
use rustc_hash::FxHashMap;

use crate::Held;
use crate::pace::{Beat, Pace, Recent};
use crate::traits::Traits;

/// Any number that tells a rank's threads apart.
pub type Thread = u32;

/// How a thread spent some time.
#[derive(Clone, Copy, Debug)]
pub struct Usage {
    pub cpu: Nanos,
    pub has_slept: bool,
}

impl Usage {
    fn is_idle_for(self, time: Nanos) -> bool {
        self.has_slept && self.cpu.0 < time.0 / 4
    }
}

/// How the main thread slept in some stretch of time.
#[derive(Clone, Copy, Debug)]
pub struct Sleep {
    /// When the stretch began.
    pub from: Nanos,
    pub length: Nanos,
    pub times: u64,
}

impl Sleep {
    /// When it began, if it lasted just until a message came at `heard`, or there were several that may have.
    /// Beside work, a shorter sleep may as well have come first, and have been for something else.
    pub(crate) fn until(self, heard: Nanos) -> Option<Nanos> {
        let before = heard - self.from;
        let (more_ns, near_ns) = ((self.length - before).0, before.0 / 16 + WAKING.0);
        let fits = more_ns >= -near_ns && self.times > u64::from(more_ns > near_ns);
        fits.then(|| (heard - self.length).max(self.from))
    }
}

/// A thread takes about so long to wake another.
const WAKING: Nanos = Nanos(200_000);
/// A helper that hears before the rank's other calls in so many rounds in a row feeds a pipeline.
const PIPELINE_ROUNDS: u64 = 4;
/// Senders are looked at for so many waits of other threads at once.
const MAX_SENDERS: usize = 64;
/// A program may start a thread for every call. Past so many, half of them are forgotten.
const MAX_HELPERS: usize = 8192;
/// After so many of the main thread's waits with no collective, each further one is a round.
const WAITS_WITHOUT_COLLECTIVES: u32 = 64;

/// A thread's current run of empty polls: when that began, and its last op.
type Polling = (Nanos, Op);

#[derive(Default)]
struct Helper {
    polling: Option<Polling>,
    /// Whether it has done anything but send.
    takes: bool,
    /// From its first call to its last, and how much of that it was in MPI or polled.
    lifetime: Option<(Nanos, Nanos)>,
    waited: Nanos,
    /// Whether the main thread has begun a collective while it waited, and whether another step.
    was_passed: bool,
    was_left_behind: bool,
    /// Whether it has sent, with no work of its own, through a stall or another thread's wait.
    sends_idly: bool,
    usage: Option<Usage>,
    /// The round after the last in which it received after a call of the main thread.
    hears_first_from: u64,
    /// How long it has waited for each message, within its round.
    heard_after: Recent,
    beat: Beat,
    pace: Pace,
}

impl Helper {
    /// Whether it waits whatever the rank does, so that a wait's start says nothing of the rank.
    fn listens(&self) -> bool {
        let lived = self.lifetime.map_or(Nanos::ZERO, |(first, last)| last - first);
        let always_waits = self.waited.0 > lived.0 / 10 * 9;
        self.was_left_behind || self.was_passed && always_waits && self.pace.is_irregular()
    }
}

pub(crate) struct Threads {
    pub main: Thread,
    pub leader: Thread,
    /// When the main thread's last call began, and its last two collectives. A step counts as two.
    main_call: Nanos,
    landmarks: [Nanos; 2],
    /// When its last wait ended that counted as a round.
    waited_round: Nanos,
    main_polling: Option<Polling>,
    /// The steps so far, or if the program marks none, the main thread's collectives, or else its waits.
    round: u64,
    round_start: Option<Nanos>,
    round_lengths: Recent,
    has_steps: bool,
    /// The main thread's waits for messages since its last collective.
    main_waits: u32,
    /// The latest helpers that only send.
    senders: Vec<Thread>,
    helpers: FxHashMap<Thread, Helper>,
    /// Whether any of them was ever passed or left behind, or has sent idly.
    has_suspects: bool,
}

impl Threads {
    pub fn new(main: Thread) -> Self {
        let never = Nanos(i64::MIN);
        Self {
            main,
            leader: main,
            main_call: never,
            landmarks: [never; 2],
            main_polling: None,
            round: 0,
            round_start: None,
            round_lengths: Recent::default(),
            has_steps: false,
            main_waits: 0,
            waited_round: never,
            senders: Vec::new(),
            helpers: FxHashMap::default(),
            has_suspects: false,
        }
    }

    pub fn helpers(&self) -> impl Iterator<Item = Thread> {
        self.helpers.keys().copied()
    }

    #[inline]
    pub fn has_helpers(&self) -> bool {
        !self.helpers.is_empty()
    }

    /// The thread, if it is a helper and any has given a sign that the rank goes on without it.
    #[inline(always)]
    fn suspect(&self, thread: Thread) -> Option<&Helper> {
        if self.has_suspects { self.helpers.get(&thread) } else { None }
    }

    #[inline(always)]
    pub fn is_in_background(&self, thread: Thread) -> bool {
        self.suspect(thread).is_some_and(|helper| {
            let is_apart = helper.listens() || helper.sends_idly && !helper.takes;
            let may_feed_pipeline = helper.takes
                && helper.pace.has_been_even_until(self.round)
                && self.has_always_heard_first(thread);
            is_apart && !helper.pace.is_steady() && !may_feed_pipeline
        })
    }

    #[inline(always)]
    pub fn listens(&self, thread: Thread) -> bool {
        self.suspect(thread).is_some_and(Helper::listens)
    }

    pub fn hears_first(&self, thread: Thread) -> bool {
        let rounds = |helper: &Helper| self.round.saturating_sub(helper.hears_first_from);
        self.helpers
            .get(&thread)
            .is_some_and(|it| rounds(it) >= PIPELINE_ROUNDS.max(self.round / 2))
    }

    /// Whether it has done so in every round since start-up, however few those are.
    pub fn has_always_heard_first(&self, thread: Thread) -> bool {
        self.helpers.get(&thread).is_some_and(|helper| helper.hears_first_from <= self.round.min(1))
    }

    /// If a listener's message came only after `silence`, and the main thread had done nothing by then:
    /// how much of that was usual, given that the rest was likely a wait.
    ///
    /// A main thread that had never acted before such a message, and could have done a whole round's work
    /// by now, has waited for it. Only a stall of its own, of just that length, looks the same.
    pub fn usual_part_of(&self, thread: Thread, silence: Nanos) -> Option<Nanos> {
        let is_late =
            self.has_always_heard_first(thread) && silence > self.round_lengths.usual()?;
        self.helpers.get(&thread)?.heard_after.usual().filter(|&usual| is_late && usual < silence)
    }

    pub fn end_round(&mut self, at: Nanos) {
        if let Some(start) = self.round_start.replace(at) {
            self.round_lengths.note(at - start);
        }
    }

    pub fn note_usage(&mut self, thread: Thread, usage: Usage) {
        if let Some(helper) = self.helpers.get_mut(&thread) {
            helper.usage = Some(usage);
        }
    }

    pub fn begin_step(&mut self, at: Nanos) {
        if !std::mem::replace(&mut self.has_steps, true) {
            for helper in self.helpers.values_mut() {
                helper.pace = Pace::at_first_step(helper.takes);
                helper.hears_first_from = 0;
            }
            (self.round, self.round_start, self.round_lengths) = Default::default();
        }
        self.end_round(at);
        (self.landmarks, self.round) = ([at; 2], self.round + 1);
    }

    /// Notes a call of the main thread.
    #[inline]
    pub fn note_main_call(&mut self, op: Op, start: Nanos) {
        self.main_call = start;
        if matches!(op, Op::Collective(_) | Op::Icollective(_)) {
            if !self.has_steps && self.has_helpers() {
                self.end_round(start);
            }
            self.landmarks = [self.landmarks[1], start];
            (self.round, self.main_waits) = (self.round + u64::from(!self.has_steps), 0);
        }
    }

    fn note_main_wait(&mut self, end: Nanos) {
        self.main_waits = self.main_waits.saturating_add(1);
        if self.main_waits >= WAITS_WITHOUT_COLLECTIVES {
            if std::mem::replace(&mut self.waited_round, end) == Nanos(i64::MIN) {
                self.helpers.values_mut().for_each(|helper| helper.pace = Pace::default());
            }
            self.round += 1;
        }
    }

    /// The op of a thread's last call, if that was an empty poll beside other threads.
    pub fn polls_with(&self, thread: Thread) -> Option<Op> {
        let of_main = self.main_polling.filter(|_| self.has_helpers());
        Some(
            self.helpers
                .get(&thread)
                .map_or(of_main.filter(|_| thread == self.main), |it| it.polling)?
                .1,
        )
    }

    pub fn note_poll(&mut self, &Held { call, .. }: &Held) {
        self.make_room();
        let polling = match call.thread == self.main {
            true => &mut self.main_polling,
            false => &mut self.helpers.entry(call.thread).or_default().polling,
        };
        *polling = Some((polling.map_or(call.start, |(since, _)| since), call.op));
    }

    /// Notes any call but an empty poll.
    #[inline(always)]
    pub fn note_call(&mut self, held: &Held, traits: &Traits) {
        let thread = held.call.thread;
        let polling_since = match thread == self.main {
            true => {
                self.note_main_call(held.call.op, held.call.start);
                if !self.has_steps && traits.awaits && traits.takes {
                    self.note_main_wait(held.call.end);
                }
                self.main_polling.take().map(|(since, _)| since)
            }
            false => self.note_helper_call(held, traits),
        };
        if !self.is_in_background(thread) {
            self.leader = thread;
            if traits.awaits && traits.takes && !self.senders.is_empty() {
                self.note_wait(polling_since.unwrap_or(held.call.start));
            }
        }
    }

    /// Returns when the polls began that led to the call.
    fn note_helper_call(&mut self, &Held { call, .. }: &Held, traits: &Traits) -> Option<Nanos> {
        self.make_room();
        let helper = self.helpers.entry(call.thread).or_default();
        let polling = helper.polling.take();
        // Tests cannot have been for what was posted after them.
        let waiting_since = match (traits.own_post, polling) {
            (Some(posted), _) => Some(polling.map_or(call.start, |(since, _)| since).max(posted)),
            (None, Some((since, Op::Probe))) if traits.blocks => Some(since),
            (None, _) => traits.blocks.then_some(call.start),
        };
        let since = waiting_since.unwrap_or(call.start);
        let (first_call, last_end) = helper.lifetime.unwrap_or((since, since));
        helper.lifetime = Some((first_call, call.end));
        helper.waited += call.end - since.max(last_end);
        if let Some(since) = waiting_since.filter(|_| first_call < self.main_call) {
            helper.was_left_behind |= since < self.landmarks[0];
            helper.was_passed |= since < self.landmarks[1].max(self.waited_round);
        }
        helper.takes |= traits.takes;
        if traits.receives > 0 && self.main_call > self.landmarks[1] {
            helper.hears_first_from = self.round + 1;
        }
        if let Some(start) = self.round_start.filter(|_| traits.receives > 0) {
            helper.heard_after.note(call.end - start.max(last_end).min(call.end));
        }
        if traits.posts || traits.blocks {
            helper.pace.note_call(self.round);
        }
        if traits.posts && !helper.takes {
            let pause = helper.beat.last().map_or(Nanos::ZERO, |last| call.start - last);
            let is_idle = helper.usage.is_none_or(|usage| usage.is_idle_for(pause));
            helper.sends_idly |=
                helper.beat.note_send(call.start) && is_idle && helper.pace.surges();
            if !self.senders.contains(&call.thread) {
                self.senders.truncate(MAX_SENDERS - 1);
                self.senders.insert(0, call.thread);
            }
        }
        self.has_suspects |= helper.was_left_behind || helper.was_passed || helper.sends_idly;
        waiting_since
    }

    /// Keeps the helpers that have called last, and before those any that may be in the background.
    #[inline]
    fn make_room(&mut self) {
        if self.helpers.len() < MAX_HELPERS {
            return;
        }
        let mut ranked = Vec::from_iter(self.helpers.iter().map(|(&thread, helper)| {
            let last = helper.lifetime.map(|it| it.1).max(helper.polling.map(|it| it.0));
            (self.senders.contains(&thread), helper.listens() || helper.sends_idly, last, thread)
        }));
        ranked.sort_unstable();
        ranked[..MAX_HELPERS / 2].iter().for_each(|(.., thread)| _ = self.helpers.remove(thread));
    }

    /// Looks at the helpers that have sent during a wait which has just ended.
    fn note_wait(&mut self, since: Nanos) {
        for thread in self.senders.drain(..) {
            let helper = self.helpers.get_mut(&thread).expect("a sender is a helper");
            let Some(sent) = helper.beat.last().filter(|&sent| sent > since) else { continue };
            helper.sends_idly |= match helper.usage {
                Some(usage) => usage.is_idle_for(sent - since),
                None => (helper.beat.even_since())
                    .is_some_and(|even_since| even_since > since || helper.pace.is_irregular()),
            };
            self.has_suspects |= helper.sends_idly;
        }
    }
}

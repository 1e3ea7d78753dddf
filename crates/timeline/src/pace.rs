//! Two rhythms that a thread's calls can have: that of the program's steps, and that of a timer.

use ripplecast_trace::Nanos;

/// A thread has so many turns to settle into its pace.
const TURNS_TO_SETTLE: u32 = 8;
/// A call that races with the start of a round falls on either side, and is made up for soon.
const TURNS_TO_CATCH_UP: u32 = 3;
/// A slow timer skips the same number of rounds a few times by chance.
const TURNS_BEYOND_CHANCE: u32 = 6;
/// Sends that are closer are one beat.
const SHORTEST_PAUSE_NS: i64 = 100_000;
const BEATS: usize = 4;

/// So many calls in a round, and then so many rounds until the next with any.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Turn {
    calls: i64,
    rounds: i64,
}

#[derive(Clone, Copy, Debug)]
enum State {
    Settling {
        last: Option<Turn>,
    },
    /// `surplus` is the calls beyond the usual, times the rounds of a turn. There were `turns_on`
    /// with none, and the last `turns_off` had some.
    Steady {
        usual: Turn,
        surplus: i64,
        turns_on: u32,
        turns_off: u32,
    },
    Irregular,
}

/// Whether a thread makes the same number of calls round after round. One that follows a timer
/// drifts away from any such number, and goes on through a stall.
#[derive(Debug)]
pub(crate) struct Pace {
    state: State,
    round: u64,
    calls: i64,
    /// The most calls in an earlier round, apart from its first, which may be start-up.
    most_calls: i64,
    turns: u32,
    /// Whether it took a message in start-up, which may have been the first step's.
    has_heard_early: bool,
}

impl Default for Pace {
    fn default() -> Self {
        Self::at_first_step(false)
    }
}

impl Pace {
    pub fn at_first_step(has_heard_early: bool) -> Self {
        let state = State::Settling { last: None };
        Self { state, round: 0, calls: 0, most_calls: 0, turns: 0, has_heard_early }
    }

    pub fn is_steady(&self) -> bool {
        matches!(self.state, State::Steady { usual, turns_on, .. }
            if usual.rounds == 1 || turns_on >= TURNS_BEYOND_CHANCE)
    }

    /// Whether it has had the same calls in every round before this one, in a job too young for a pace.
    pub fn has_been_even_until(&self, round: u64) -> bool {
        let is_even = match self.state {
            State::Settling { last: None } => true,
            State::Settling { last: Some(last) } => {
                self.turns == 1 && last == Turn { calls: self.calls, rounds: 1 }
            }
            _ => false,
        };
        // Before its first call in a step, an early message stands for one in the first.
        let last = self.round.max(self.has_heard_early.into());
        let first = last.saturating_sub(self.turns.into());
        is_even && (first == 1 || first == 2 && self.has_heard_early) && round <= last + 1
    }

    pub fn is_irregular(&self) -> bool {
        matches!(self.state, State::Irregular)
    }

    /// Whether this round has far more calls than any before, as a timer's has in a stall.
    pub fn surges(&self) -> bool {
        self.turns > 2 && self.calls > 2 * self.most_calls + 6
    }

    pub fn note_call(&mut self, round: u64) {
        if round != self.round && self.calls > 0 {
            let rounds = (round - self.round) as i64;
            let calls = std::mem::take(&mut self.calls);
            self.most_calls = if self.turns == 0 { 0 } else { self.most_calls.max(calls) };
            self.turns = self.turns.saturating_add(1);
            self.state = self.state.after(Turn { calls, rounds }, self.turns);
        }
        (self.round, self.calls) = (round, self.calls + 1);
        let most_calls = self.most_calls.max(self.calls);
        if matches!(self.state, State::Steady { usual, .. } if most_calls > 2 * usual.calls + 1) {
            self.state = State::Irregular;
        }
    }
}

impl State {
    fn after(self, turn: Turn, turns: u32) -> Self {
        match self {
            Self::Settling { last } if last == Some(turn) => {
                Self::Steady { usual: turn, surplus: 0, turns_on: 0, turns_off: 0 }
            }
            Self::Settling { .. } if turns <= TURNS_TO_SETTLE => {
                Self::Settling { last: Some(turn) }
            }
            Self::Steady { usual, surplus, turns_on, turns_off } => {
                let surplus = surplus + turn.calls * usual.rounds - usual.calls * turn.rounds;
                match surplus {
                    0 => {
                        let turns_on = turns_on.saturating_add(1);
                        Self::Steady { usual, surplus, turns_on, turns_off: 0 }
                    }
                    _ if turns_off == TURNS_TO_CATCH_UP => Self::Irregular,
                    _ => Self::Steady { usual, surplus, turns_on, turns_off: turns_off + 1 },
                }
            }
            _ => Self::Irregular,
        }
    }
}

/// The latest lengths of something that comes in every round.
#[derive(Debug, Default)]
pub(crate) struct Recent([Option<Nanos>; TURNS_TO_SETTLE as usize]);

impl Recent {
    pub fn note(&mut self, length: Nanos) {
        self.0.rotate_right(1);
        self.0[0] = Some(length);
    }

    /// The lower median.
    pub fn usual(&self) -> Option<Nanos> {
        let mut all = Vec::from_iter(self.0.into_iter().flatten());
        all.sort_unstable();
        all.get(all.len().checked_sub(1)? / 2).copied()
    }
}

/// Whether a thread sends at even intervals.
#[derive(Debug, Default)]
pub(crate) struct Beat {
    /// The latest sends, newest first.
    sends: [Option<Nanos>; BEATS],
    /// Its pauses that were within a quarter of the one before, less those that were not.
    evenness: i64,
}

impl Beat {
    /// Returns whether the send begins another beat.
    pub fn note_send(&mut self, at: Nanos) -> bool {
        let is_new = self.last().is_none_or(|last| (at - last).0 >= SHORTEST_PAUSE_NS);
        if is_new {
            if let [Some(last), Some(before), ..] = self.sends {
                let (pause_ns, earlier_ns) = ((at - last).0, (last - before).0);
                let is_even = pause_ns.abs_diff(earlier_ns) <= earlier_ns.unsigned_abs() / 4;
                self.evenness += if is_even { 1 } else { -1 };
            }
            self.sends.rotate_right(1);
        }
        self.sends[0] = Some(at);
        is_new
    }

    pub fn last(&self) -> Option<Nanos> {
        self.sends[0]
    }

    /// If most of its pauses have been even: the first of its latest few sends.
    pub fn even_since(&self) -> Option<Nanos> {
        self.sends[BEATS - 1].filter(|_| self.evenness > 0)
    }
}

//! Two rhythms that a thread's calls can have: that of the program's steps, and that of a timer.

use ripplecast_trace::Nanos;

/// A thread has so many active rounds to settle into its pace.
const ROUNDS_TO_SETTLE: u32 = 8;
/// A call that races with the start of a round falls on either side, and is made up for soon.
const ROUNDS_TO_CATCH_UP: u32 = 3;
/// Sends that are closer are one beat.
const SHORTEST_PAUSE_NS: i64 = 100_000;
const EVEN_PAUSES: u32 = 3;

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
        turns: u32,
    },
    /// `surplus` is the calls beyond the usual, times the rounds of a turn.
    Steady {
        usual: Turn,
        surplus: i64,
        turns_off: u32,
    },
    Irregular,
}

/// Whether a thread makes the same number of calls round after round. One that follows a timer
/// drifts away from any such number.
#[derive(Debug)]
pub(crate) struct Pace {
    state: State,
    round: u64,
    calls: i64,
}

impl Default for Pace {
    fn default() -> Self {
        Self { state: State::Settling { last: None, turns: 0 }, round: 0, calls: 0 }
    }
}

impl Pace {
    /// If rounds are steps, a thread that keeps step has calls in each.
    pub fn is_steady(&self, rounds_are_steps: bool) -> bool {
        matches!(self.state, State::Steady { usual, .. } if usual.rounds == 1 || !rounds_are_steps)
    }

    pub fn is_irregular(&self) -> bool {
        matches!(self.state, State::Irregular)
    }

    pub fn note_call(&mut self, round: u64) {
        if round != self.round && self.calls > 0 {
            let rounds = (round - self.round) as i64;
            self.state = self.state.after(Turn { calls: std::mem::take(&mut self.calls), rounds });
        }
        (self.round, self.calls) = (round, self.calls + 1);
        // A timer goes on through a stall, while the program's own calls can at most catch up.
        let usual = match self.state {
            State::Steady { usual, .. } => Some(usual),
            State::Settling { last, turns } => last.filter(|_| turns > 2),
            State::Irregular => None,
        };
        if usual.is_some_and(|usual| self.calls > 2 * usual.calls + 1) {
            self.state = State::Irregular;
        }
    }
}

impl State {
    fn after(self, turn: Turn) -> Self {
        match self {
            Self::Settling { last, .. } if last == Some(turn) => {
                Self::Steady { usual: turn, surplus: 0, turns_off: 0 }
            }
            Self::Settling { turns, .. } if turns < ROUNDS_TO_SETTLE => {
                Self::Settling { last: Some(turn), turns: turns + 1 }
            }
            Self::Steady { usual, surplus, turns_off } => {
                let surplus = surplus + turn.calls * usual.rounds - usual.calls * turn.rounds;
                let turns_off = if surplus == 0 { 0 } else { turns_off + 1 };
                match turns_off <= ROUNDS_TO_CATCH_UP {
                    true => Self::Steady { usual, surplus, turns_off },
                    false => Self::Irregular,
                }
            }
            _ => Self::Irregular,
        }
    }
}

/// Whether a thread sends at even intervals.
#[derive(Debug, Default)]
pub(crate) struct Beat {
    /// The latest sends, oldest first.
    sends: [Option<Nanos>; EVEN_PAUSES as usize + 1],
}

impl Beat {
    pub fn note_send(&mut self, at: Nanos) {
        if self.last().is_none_or(|last| (at - last).0 >= SHORTEST_PAUSE_NS) {
            self.sends.rotate_left(1);
        }
        self.sends[EVEN_PAUSES as usize] = Some(at);
    }

    pub fn last(&self) -> Option<Nanos> {
        self.sends[EVEN_PAUSES as usize]
    }

    /// The first of the latest sends, if the pauses between them are within a quarter of each other.
    pub fn even_since(&self) -> Option<Nanos> {
        let first = self.sends[0]?;
        let pauses = || self.sends.windows(2).filter_map(|pair| Some((pair[1]? - pair[0]?).0));
        let (shortest, longest) = (pauses().min()?, pauses().max()?);
        (longest - shortest <= shortest / 4).then_some(first)
    }
}

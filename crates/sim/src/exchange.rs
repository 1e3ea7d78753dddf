//! What an exchange is. `--overlap`, `--merge`, their exports and `advise` all go by this.
//!
//! It begins with a rank's selected point-to-point call, and lasts while any of its requests is open. Without
//! requests, blocking calls are one exchange until work outside its regions, another call or a step's end parts them.
//! Where the calls leave it open whether work parts them, a [`Reading`] says.

use ripplecast_tile::{Action, Completion};
use ripplecast_trace::Op;
use serde::{Deserialize, Serialize};

/// How a rank's calls are divided into exchanges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reading {
    /// In a recording, work parts calls with two peers, and an instant does not part those with one.
    #[default]
    Timed,
    /// It looks at no length, so ranks that make the same calls have the same exchanges.
    Plain,
    /// It is timed, and work also parts sends that do not block, and waits for messages.
    Parted,
    /// It goes on after its last wait, as after a receive. Ranks may leave out a halo's empty messages, and their waits.
    Whole,
    /// It is timed, but brief work is packing. Its count only tells whether the timed or the plain one is likelier.
    Packed,
}

/// What an entry means to a rank's exchanges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cue {
    /// Such as packing, or time off the processor.
    Pause,
    Work,
    /// Work in the [`Reading::Parted`].
    Parting,
    NextStep,
    OtherCall,
    /// The closing piece of a divided call.
    Rest,
    /// A selected one, with the requests that it opens. It is an exchange by itself.
    Collective(u32),
    /// A call that opens transfers, of which later calls wait for `awaited`.
    Post {
        opens: u32,
        awaited: u32,
        sends: u32,
    },
    Send,
    /// It takes 1 message, or none if it is a probe.
    Receive(i32),
    Swap,
    /// A wait or a test. `nearest` is the least [`Completion::back`].
    Wait {
        completes: u32,
        nearest: u32,
        is_selected: bool,
        may_fail: bool,
        receives: bool,
        /// Whether the exchange is over if this leaves no request open.
        may_end: bool,
    },
}

impl Cue {
    /// Takes a recorded entry with what it completes, whether it is selected, and whether its region is one of the exchange's.
    #[inline]
    pub fn of(
        action: &Action,
        completed: &[Completion],
        [is_selected, is_inside]: [bool; 2],
        reading: Reading,
    ) -> Self {
        let awaited = action.opens - action.detached;
        match action.op {
            Op::Flush | Op::OffCpu(_) | Op::Resume => Self::Pause,
            // A local call, such as `MPI_Pack`, counts as compute.
            Op::Compute | Op::Other => {
                let is_work = match reading {
                    Reading::Timed | Reading::Parted => action.is_work,
                    Reading::Packed => action.is_work && !action.is_instant,
                    Reading::Plain | Reading::Whole => false,
                };
                let is_instant = action.is_instant && reading != Reading::Plain;
                match reading {
                    _ if !is_work && (is_inside || action.is_within_exchange || is_instant) => {
                        Self::Pause
                    }
                    Reading::Parted => Self::Parting,
                    _ => Self::Work,
                }
            }
            _ if action.resumes => Self::Rest,
            op if matches!(op, Op::Wait | Op::Test) || !completed.is_empty() => Self::Wait {
                completes: completed.len() as u32,
                nearest: completed.iter().map(|it| it.back).min().unwrap_or(0),
                is_selected,
                may_fail: op == Op::Test,
                may_end: reading != Reading::Whole,
                receives: completed.iter().any(|it| it.has_message),
            },
            _ if !is_selected => Self::OtherCall,
            Op::Collective(_) => Self::Collective(0),
            Op::Icollective(_) => Self::Collective(awaited),
            Op::Send | Op::Ssend | Op::Bsend => Self::Send,
            Op::Recv | Op::Probe => Self::Receive((action.op == Op::Recv).into()),
            Op::Sendrecv => Self::Swap,
            _ => Self::Post { opens: action.opens, awaited, sends: action.sends },
        }
    }

    /// One that does the same as this and the next.
    pub(crate) fn then(self, next: Self) -> Option<Self> {
        match (self, next) {
            (_, Self::Pause | Self::Rest) => Some(self),
            (Self::Work, Self::Work)
            | (Self::Parting, Self::Parting)
            | (Self::OtherCall, Self::OtherCall | Self::Work) => Some(self),
            (
                Self::Post { opens, awaited: awaited @ 1.., sends },
                Self::Post { opens: more, awaited: others, sends: later },
            ) => Some(Self::Post {
                opens: opens.saturating_add(more),
                awaited: awaited.saturating_add(others),
                sends: sends.saturating_add(later),
            }),
            _ => None,
        }
    }
}

/// Where an entry stands among the selected exchanges.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    NoCall,
    OtherCall,
    Begins,
    Continues,
    /// It belongs to an exchange that the rank had left, as a wait after a barrier does.
    Returns,
}

impl Standing {
    pub fn is_selected(self) -> bool {
        !matches!(self, Self::NoCall | Self::OtherCall)
    }
}

/// What a rank has done since its exchange's last call.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
enum Since {
    Nothing,
    Work,
    Parting,
    #[default]
    OtherCall,
}

/// How far an exchange has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Stage {
    /// It has opened a request, and has had nothing since.
    Posted,
    /// It has begun with a send that blocks.
    Sent,
    Received,
    /// It has posted only sends since it received.
    Replied,
    #[default]
    Waited,
}

/// A rank's latest exchange.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Exchange {
    stage: Stage,
    since: Since,
    /// Its requests, less those that it has completed. One that posts the next exchange's receives completes its own instead.
    open: u32,
    /// How many of the rank's latest transfers are its own, while any is open.
    own: u32,
    /// How many more messages it has sent than it has posted receives for, until it has waited for all.
    unanswered: i64,
    /// Whether any of its calls has sent, and whether any has done something else.
    has_sent: bool,
    has_more: bool,
}

impl Exchange {
    /// One that goes on for longer than any other would. A call that begins a new one after this does so after any.
    pub(crate) const LONGEST: Self = Self {
        stage: Stage::Posted,
        since: Since::Nothing,
        open: u32::MAX / 2,
        own: 0,
        unanswered: i64::MAX / 2,
        has_sent: true,
        has_more: true,
    };

    /// Takes the rank's next entry.
    #[inline]
    pub fn take(&mut self, cue: Cue) -> Standing {
        let standing = self.standing(cue);
        if standing == Standing::Begins {
            *self = Self { stage: Stage::Sent, ..Self::default() };
        }
        if standing.is_selected() {
            let (sends, does_more) = match cue {
                Cue::Post { opens, sends, .. } => (sends > 0, opens > sends),
                Cue::Send => (true, false),
                Cue::Swap => (true, true),
                _ => (false, cue != Cue::Rest),
            };
            (self.has_sent, self.has_more) = (self.has_sent || sends, self.has_more || does_more);
        }
        let mut transfers = 1;
        match cue {
            Cue::Pause | Cue::Rest => return standing,
            Cue::Work | Cue::Parting | Cue::NextStep => {
                let since = if cue == Cue::Parting { Since::Parting } else { Since::Work };
                self.since = self.since.max(since);
                // What it still has open then is a later exchange's, or a send that nobody needs.
                self.open *= u32::from(cue != Cue::NextStep || !self.has_had_any());
                transfers = 0;
            }
            _ if standing == Standing::OtherCall => {
                (self.since, self.own, transfers) = (Since::OtherCall, 0, 0)
            }
            Cue::Collective(0) => self.stage = Stage::Waited,
            Cue::Collective(awaited) => {
                (self.stage, self.open, transfers) = (Stage::Posted, awaited, awaited)
            }
            Cue::Post { opens, awaited, sends } => {
                self.unanswered += 2 * i64::from(sends) - i64::from(opens);
                self.stage = match self.stage {
                    same if awaited == 0 && self.has_had_any() => same,
                    Stage::Received | Stage::Replied if sends == opens => Stage::Replied,
                    _ => Stage::Posted,
                };
                (self.open, transfers) = (self.open.saturating_add(awaited), opens);
            }
            Cue::OtherCall => {}
            Cue::Send => self.unanswered += 1,
            Cue::Receive(count) => {
                (self.stage, self.unanswered) =
                    (Stage::Received, self.unanswered - i64::from(count))
            }
            Cue::Swap => (self.stage, transfers) = (Stage::Received, 2),
            Cue::Wait { completes, may_fail, may_end, .. } => {
                if completes > 0 || self.open == 0 && !(may_fail && self.stage == Stage::Posted) {
                    self.stage = if may_end { Stage::Waited } else { Stage::Received };
                }
                (self.open, transfers) = (self.open.saturating_sub(completes), 0);
            }
        }
        if standing.is_selected() {
            self.since = Since::Nothing;
        }
        self.own = if self.open > 0 { self.own.saturating_add(transfers) } else { 0 };
        self.unanswered *= i64::from(self.open > 0 || self.stage != Stage::Waited);
        if self.open == 0 && self.since != Since::Nothing && self.stage != Stage::Posted {
            let is_parting = self.since == Since::Parting || cue == Cue::Parting;
            *self = Self {
                since: if is_parting { Since::Parting } else { Since::OtherCall },
                ..Self::default()
            };
        }
        standing
    }

    #[inline]
    fn standing(&self, cue: Cue) -> Standing {
        let is_parted = self.since != Since::Nothing;
        let begins = match cue {
            Cue::Pause | Cue::Work | Cue::Parting | Cue::NextStep => return Standing::NoCall,
            Cue::OtherCall => return Standing::OtherCall,
            Cue::Rest if is_parted => return Standing::OtherCall,
            Cue::Rest => return Standing::Continues,
            Cue::Wait { is_selected: false, nearest, .. } if nearest >= self.own => {
                return Standing::OtherCall;
            }
            Cue::Wait { is_selected, receives, .. } => {
                is_selected && receives && self.since == Since::Parting && self.has_had_any()
            }
            Cue::Collective(_) => true,
            // Sends whose requests were freed still have their receives to come.
            Cue::Receive(_) if self.stage == Stage::Posted => false,
            Cue::Receive(_) if self.open > 0 => {
                is_parted
                    && matches!(self.stage, Stage::Waited | Stage::Replied)
                    && self.unanswered <= 0
            }
            _ if self.open == 0 => is_parted || self.stage == Stage::Waited,
            // A request may stay open for many exchanges.
            _ => is_parted && self.has_had_any() || self.since == Since::Parting && !self.has_more,
        };
        match self.since {
            _ if begins => Standing::Begins,
            Since::OtherCall => Standing::Returns,
            _ => Standing::Continues,
        }
    }

    /// Whether that is one more wait for messages, after work, in an exchange that has sent nothing.
    pub(crate) fn consumes(&self, cue: Cue) -> bool {
        matches!(cue, Cue::Wait { receives: true, .. })
            && self.since == Since::Work
            && self.has_had_any()
            && !self.has_sent
    }

    /// Whether the rank has done nothing since its last call but pause.
    pub(crate) fn is_fresh(&self) -> bool {
        self.since == Since::Nothing
    }

    /// Whether it has received or completed anything since its last post.
    fn has_had_any(&self) -> bool {
        matches!(self.stage, Stage::Received | Stage::Waited)
    }

    /// Whether the next call may be its own, though that is no wait.
    pub fn lasts(&self) -> bool {
        self.open > 0 || self.since == Since::Nothing
    }

    /// Whether the rank has yet to get all that it has come for, and has made no other call.
    pub fn is_pending(&self) -> bool {
        self.since != Since::OtherCall
            && (self.open > 0 || self.lasts() && self.stage != Stage::Waited)
    }

    /// Whether it has requests open, and has waited for none. Work that comes then needs none of their data.
    pub fn is_in_flight(&self) -> bool {
        self.open > 0 && matches!(self.stage, Stage::Posted | Stage::Sent)
    }
}

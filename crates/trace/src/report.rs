//! What a rank is doing at one moment, which events cannot say, since each is written once it has ended.
//!
//! The recorder's agent adds a report to every chunk that it saves by the clock, and to the last.
//! The latest reports of all ranks are enough to tell who waits for whom: each says what its rank
//! needs of others, and how much it has posted for them.

use serde::{Deserialize, Serialize};

use crate::{CallSite, CommId, DecodeError, Nanos, OffCpu, RankId, Step, codec};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Doing {
    #[default]
    OutsideMpi,
    InCall,
    /// A run of tests or probes that have found nothing.
    Polling,
    /// It has entered `MPI_Finalize`.
    Finalized,
}

/// Something that a rank counts from the start of the job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Counter {
    /// The messages that it has posted for a rank, in a [lane](Counter::lane).
    Sends(RankId, u16),
    /// The receives that it has posted for a rank's messages. A wildcard counts once it has ended.
    Receives(RankId, u16),
    /// The collectives that it has entered. Every member of the communicator reports this.
    Collectives(CommId),
}

impl Counter {
    /// The sum of the lanes before it, which are those of messages.
    pub const ALL_LANES: u16 = 1021;
    /// The lanes from here on count calls that answer another rank's, such as `MPI_Win_post`.
    pub const CALL_LANES: u16 = Self::ALL_LANES + 1;
    /// They name no rank, and hold the two times of a [`Stride`]. Readers that know none pass over them.
    const STRIDE: [Self; 2] = [Self::Sends(RankId(u32::MAX), 0), Self::Sends(RankId(u32::MAX), 1)];

    /// Stands for a communicator and a tag, so that a job which keeps using new tags has few counters.
    pub fn lane(comm: CommId, tag: i32) -> u16 {
        (comm.0.wrapping_add(tag as u64) % u64::from(Self::ALL_LANES)) as u16
    }
}

/// A call cannot end before another rank's `counter` has reached `count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Need {
    /// None for the members of the counter's communicator: all of them if it is certain, else any.
    pub rank: Option<RankId>,
    pub counter: Counter,
    /// [`Need::WILDCARD`] if no count can show that it has been met.
    pub count: u64,
    /// False if MPI may end the call without it, as it may end a short send.
    pub is_certain: bool,
    /// For a message, unless any tag will do. A collective has its [number of members](Self::members) here.
    pub tag: Option<i32>,
}

impl Need {
    pub const WILDCARD: u64 = u64::MAX;
    /// Stands for whatever the recorder cannot tell, such as the partners of a one-sided request.
    pub const UNKNOWN: Self = Self {
        rank: None,
        counter: Counter::Sends(RankId(0), 0),
        count: 0,
        is_certain: false,
        tag: None,
    };

    /// For a need of all members, how many they are. Recordings of 0.5.0 and before do not say.
    pub fn members(&self) -> Option<usize> {
        usize::try_from(self.tag?).ok()
    }
}

/// How the steps of a rank that marks them come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stride {
    /// How long ago it began its step.
    pub lasted: Nanos,
    /// The longest that it has finished.
    pub longest: Nanos,
}

/// The blocking collective that a rank is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entered {
    pub comm: CommId,
    /// Counts from 1 on that communicator.
    pub number: u64,
    pub root: Option<RankId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankReport {
    /// On the job's reference clock, unlike the times of events.
    pub at: Nanos,
    /// The time of day at which that clock read 0. A recording's clock is the time of day.
    pub epoch: Nanos,
    /// When the next report will have been made. None if the rank's process has ended, or left MPI.
    pub next_by: Option<Nanos>,
    pub step: Step,
    pub doing: Doing,
    /// How long it has been doing that.
    pub lasted: Nanos,
    /// The MPI function that it is in, or outside MPI the one that it left last.
    pub call: String,
    /// The function that made that call.
    pub caller: String,
    /// If it has settled, where in the source: by samples outside MPI, or else the call's own line.
    pub call_path: Vec<CallSite>,
    /// The path of the program's own regions that are open.
    pub region: String,
    /// None if it is running.
    pub off_cpu: Option<OffCpu>,
    /// The longest that it has stayed at this place before, if it has been here, and at any place.
    pub longest_here: Option<Nanos>,
    pub longest: Nanos,
    /// Whether it may be at work beside its wait or its sleep: between its polls, or on another thread.
    pub may_work: bool,
    /// Whether one of `needs` is enough, as for `MPI_Waitany`.
    pub needs_any: bool,
    /// These two are empty, and no messages are counted, in a report on a rank that is moving and
    /// has not ended.
    pub needs: Vec<Need>,
    pub entered: Option<Entered>,
    /// In ascending order. Of very many, it has those that were used last.
    pub counts: Vec<(Counter, u64)>,
    pub omits_counts: bool,
    /// Whether a wildcard receive is open, which may have matched a message that is not counted yet.
    pub has_wildcards: bool,
}

impl RankReport {
    /// A rank that has been at one place for less time is moving.
    pub const SETTLED: Nanos = Nanos(500_000_000);

    /// How often a running job's ranks are saved, each with a report.
    pub const EVERY: Nanos = Nanos(5_000_000_000);

    /// The first multiple of [`Self::EVERY`] after `time`.
    pub fn next_after(time: Nanos) -> Nanos {
        time + Self::EVERY - Nanos(time.0.rem_euclid(Self::EVERY.0))
    }

    /// The report in a chunk, without decoding its events.
    pub fn in_chunk(bytes: &[u8]) -> Result<Option<Self>, DecodeError> {
        codec::decode_report(bytes)
    }

    /// A rank outside MPI, of which nothing else is known.
    pub fn new(at: Nanos) -> Self {
        Self {
            at,
            epoch: Nanos::ZERO,
            next_by: None,
            step: Step::NONE,
            doing: Doing::OutsideMpi,
            lasted: Nanos::ZERO,
            call: String::new(),
            caller: String::new(),
            call_path: Vec::new(),
            region: String::new(),
            off_cpu: None,
            longest_here: None,
            longest: Nanos::ZERO,
            may_work: false,
            needs_any: false,
            needs: Vec::new(),
            entered: None,
            counts: Vec::new(),
            omits_counts: false,
            has_wildcards: false,
        }
    }

    /// Whether the rank may have posted more than [`Self::count`] says.
    pub fn may_undercount(&self, counter: Counter) -> bool {
        let is_moving = self.lasted < Self::SETTLED && self.next_by.is_some();
        self.omits_counts && self.count(counter) == 0
            || is_moving && !matches!(counter, Counter::Collectives(_))
            || self.has_wildcards && matches!(counter, Counter::Receives(..))
    }

    /// None before the rank has finished a step that it marked, and after its steps have ended.
    pub fn stride(&self) -> Option<Stride> {
        let [lasted, longest] = Counter::STRIDE.map(|it| Nanos(self.count(it) as i64));
        (longest > Nanos::ZERO).then_some(Stride { lasted, longest })
    }

    /// Adds it to the counts.
    pub fn with_stride(mut self, stride: Option<Stride>) -> Self {
        let times = stride.iter().flat_map(|it| [it.lasted, it.longest]);
        self.counts.extend(Counter::STRIDE.into_iter().zip(times.map(|it| it.0.max(0) as u64)));
        self.counts.sort_unstable();
        self
    }

    pub fn count(&self, counter: Counter) -> u64 {
        let found = self.counts.binary_search_by_key(&counter, |&(counter, _)| counter);
        found.map_or(0, |at| self.counts[at].1)
    }
}

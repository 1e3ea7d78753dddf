//! What a run's leader and the members of its worker groups send each other.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use ripplecast_api::{ApiError, Effort, RunId, TraceId};
use ripplecast_net::{Lane, NetError, Payload, Request};
use ripplecast_schedule::Limits;
use ripplecast_sim::{Keeps, Mark, Shape, SimError, Task, Timetable, Traffic};
use ripplecast_store::{BlobRef, Owner};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};

use super::record::{Stretch, TaskId};
use super::rounds::Sweeping;
use super::state::{Keeping, State};
use super::tallies::Packed;
use crate::Server;

/// Names a task, in a catalogue at least as new as `version`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Address {
    pub run: RunId,
    pub id: TaskId,
    pub version: u64,
}

/// What all tasks of one attempt at a run have in common.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Terms {
    pub run: RunId,
    pub attempt: u32,
    /// Of a catalogue that has the attempt.
    pub version: u64,
    /// The trace, its graph's generation and the run's spec, unless that is long. With them a
    /// server need not wait until it has heard of the run.
    pub brief: Option<(TraceId, u32, Arc<str>)>,
    pub model_version: u32,
    pub owner: Owner,
    pub keeps: Keeps,
    /// Small runs take turns at the cores among themselves, and never wait for a large one's.
    pub is_small: bool,
}

impl Terms {
    pub fn address(&self, id: TaskId) -> Address {
        Address { run: self.run, id, version: self.version }
    }
}

/// Asks a worker group's head to have one task simulated.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Assignment {
    pub terms: Terms,
    pub id: TaskId,
    pub pass: u32,
    pub task: Task,
    /// For each partition.
    pub servers: Vec<ServerId>,
    pub start: Option<State>,
    /// What becomes of its end.
    pub keeping: Keeping,
    /// If it is a trial: the states at which it stops.
    pub shapes: Option<Vec<(u32, Shape)>>,
    /// If that trial should be swept.
    pub sweeping: Option<Sweeping>,
    /// If only what differs is to be simulated: the baselines of the recorded stretches
    /// that hold its windows.
    pub recorded: Vec<BlobRef>,
    /// Whether its head is to cache its totals.
    pub has_totals: bool,
    /// Whether questions are answered from it, so that its checkpoints are kept.
    pub is_timeline: bool,
    /// How long a partition waits for a frame.
    pub timeout: Duration,
    /// Of its [`Limits`].
    pub leniency: u32,
}

impl Assignment {
    pub fn address(&self) -> Address {
        self.terms.address(self.id)
    }

    pub fn limits(&self) -> Limits {
        Limits { leniency: self.leniency }
    }

    pub fn members(&self) -> BTreeSet<ServerId> {
        self.servers.iter().copied().collect()
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Report {
    pub stretch: Stretch,
    pub tallies: Vec<Packed>,
    pub timetables: Vec<Timetable>,
    pub marks: Vec<Mark>,
    pub traffic: Traffic,
    pub efforts: Vec<(ServerId, Effort)>,
    pub spared_events: u64,
}

/// Why a task failed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Failure {
    pub error: ApiError,
    pub blame: Blame,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Blame {
    Nobody,
    /// The task only found that too much differs from the recording.
    TooWide,
    /// The task's start was only cached, and must be found again.
    LostStart,
    Server(ServerId),
    SlowDisk(ServerId),
    /// The link between the two is broken, silent or slow.
    Link {
        reporter: ServerId,
        peer: ServerId,
    },
}

impl Blame {
    /// Enters it in the leader's record of health.
    pub fn record(self, leader: &Server) {
        let net = &leader.net;
        match self {
            Self::Nobody | Self::TooWide | Self::LostStart => {}
            Self::Server(server) => {
                net.health(|health, now| health.handle_failure(now, server));
                leader.control.suspect(server);
            }
            Self::SlowDisk(server) => {
                net.health(|health, now| health.handle_slow_disk(now, server))
            }
            Self::Link { reporter, peer } => {
                net.health(|health, now| health.handle_bad_pair(now, reporter, peer));
                [reporter, peer].into_iter().for_each(|server| net.check_on(server));
                leader.control.suspect(peer);
            }
        }
    }
}

impl Failure {
    pub fn of_link(reporter: ServerId, peer: ServerId) -> impl Fn(NetError) -> Self {
        move |error| {
            let blame = match error {
                NetError::Refused(_) | NetError::Replaced(_) => Blame::Server(peer),
                NetError::Down(_) => Blame::Nobody,
                _ => Blame::Link { reporter, peer },
            };
            Self { error: error.into(), blame }
        }
    }

    /// The same for a task's leader, which blames a server that it cannot reach at all.
    pub fn of_call(leader: ServerId, to: ServerId) -> impl Fn(NetError) -> Self {
        move |error| match error {
            NetError::Silent(_) | NetError::Down(_) => Self::of_link(leader, to)(error),
            _ => Self { error: error.into(), blame: Blame::Server(to) },
        }
    }

    pub fn unavailable(blame: Blame, cause: String) -> Self {
        Self { error: ApiError::unavailable(cause), blame }
    }
}

impl From<ApiError> for Failure {
    fn from(error: ApiError) -> Self {
        Self { error, blame: Blame::Nobody }
    }
}

impl From<SimError> for Failure {
    fn from(error: SimError) -> Self {
        let blame = if matches!(error, SimError::TooWide) { Blame::TooWide } else { Blame::Nobody };
        Self { error: super::failure(error), blame }
    }
}

impl Request for Assignment {
    const NAME: &'static str = "run.task";
    type Reply = Result<Report, Failure>;
}

/// Asks a member for its own partitions. The reply holds their encoded `Output`.
#[derive(Serialize, Deserialize)]
pub(super) struct Share(pub Assignment);

impl Request for Share {
    const NAME: &'static str = "run.share";
    const LANE: Lane = Lane::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = Result<(Payload, Effort), Failure>;
}

#[derive(Serialize, Deserialize)]
pub(super) struct Message {
    pub to: Address,
    pub partition: u32,
    pub frame: Payload,
}

impl ripplecast_net::Frame for Message {
    const NAME: &'static str = "run.frame";
}

/// Tells a member that a task's result is no longer wanted.
#[derive(Serialize, Deserialize)]
pub(super) struct GiveUp(pub Address);

impl ripplecast_net::Frame for GiveUp {
    const NAME: &'static str = "run.give_up";
}

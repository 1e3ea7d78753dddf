//! The questions that a run can be asked, and its answers, as users see them in JSON.
//!
//! Times count from the start of the run. A `step` that is null means start-up or shut-down.

mod advice;
mod diagnosis;
mod diff;
mod doubt;
mod evidence;
mod hang;
mod interval;
mod layout;
mod nodes;
mod profile;
mod removal;
mod views;
mod waits;
mod why;

pub use advice::AdviceKind;
pub use diagnosis::{
    Bound, Diagnosis, DiagnosisQuery, Finding, FindingKind, LeastEvidence, MoreWork, Spell,
};
pub use diff::{
    Baseline, BaselineRun, Diff, DiffCause, DiffFinding, DiffQuery, DiffRest, DiffSide,
    FlightBounds, FlightClass, GateVerdict, Network, Route, RouteClass, RouteKind,
};
pub use doubt::{Doubt, DoubtKind};
pub use evidence::{Evidence, Outside, Reference, TimeSpent};
pub use hang::{Hang, HangLink, RankPlace, RankState};
pub use interval::{Interval, Intervals};
pub use layout::{Layout, LayoutComponent, LayoutRange, LayoutRecording, LayoutRequest, Talk};
pub use nodes::{HostHarm, HurtJob, Nodes, NodesQuery, SwitchHarm};
pub use profile::{
    Activity, Profile, ProfileQuery, ProfiledFunction, ProfiledLine, RankThreads, SharedCores,
    StartUpChange, StartUpDiff, ThreadTime,
};
pub use removal::Removal;
pub use ripplecast_trace::CallSite;
pub use views::{
    Bar, BarKind, GroupSteps, HeatMap, HeatMapQuery, HeatRow, RankTimeline, StepTime, Steps,
    StepsQuery, Timelines, TimelinesQuery,
};
pub use waits::{
    CriticalPath, Efficiency, EfficiencyScope, NodeWaits, PathRank, PathRegion, RankWaits,
    RegionWaits, Waiting, Waits, WaitsQuery,
};
pub use why::{
    AlikeSteps, Cause, CauseKind, ChainEntry, GainDoubt, GainTo, OffCpuCause, Origin, OriginKind,
    Reach, Recurrence, Stall, StallKind, Stalls, StallsQuery, Unexplained, Verdict, WaitKind, Why,
    WhyQuery,
};

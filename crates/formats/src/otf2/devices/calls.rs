//! The calls with which a rank launches kernels and waits for them.

use ripplecast_trace::Nanos;

use crate::otf2::definitions::Region;
use crate::otf2::records::{Record, Records};

/// What a call of a GPU's interface does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::otf2) enum DeviceCall {
    Launch,
    /// It queues a copy, and does not wait for it.
    Copy,
    /// It marks the work so far on some stream, or has some stream wait for such a mark.
    Mark,
    AfterMark,
    Wait(WaitFor),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::otf2) enum WaitFor {
    Device,
    /// One stream, which is idle afterwards.
    Stream,
    /// Some of one stream's kernels.
    Event,
    /// One stream, or nothing: an argument that the trace lacks says whether the call blocks.
    StreamOrNothing,
    /// The same, for a call that seldom does: a write, or a query that may be the last of a loop.
    SeldomStream,
}

impl DeviceCall {
    /// By its name in CUDA, HIP or OpenCL.
    pub fn of(name: &str) -> Option<Self> {
        let after =
            |prefix| name.strip_prefix(prefix).filter(|it| it.starts_with(char::is_uppercase));
        let verb = ["cu", "cuda", "hip", "cl"].into_iter().find_map(after)?;
        let has = |words: &[&str]| words.iter().any(|word| verb.contains(word));
        let wait = match () {
            () if has(&["Memcpy"]) && has(&["Async"]) => return Some(Self::Copy),
            () if has(&["Async", "HostFunc"]) => return None,
            () if has(&["EventRecord"]) => return Some(Self::Mark),
            () if has(&["StreamWaitEvent"]) => return Some(Self::AfterMark),
            () if has(&["EnqueueWrite", "StreamQuery", "EventQuery"]) => WaitFor::SeldomStream,
            () if has(&["Launch", "EnqueueNDRange", "EnqueueTask"]) => return Some(Self::Launch),
            () if has(&["StreamSynchronize", "Finish"]) => WaitFor::Stream,
            () if has(&["EventSynchronize", "WaitForEvents"]) => WaitFor::Event,
            () if has(&["Synchronize"]) => WaitFor::Device,
            () if has(&["EnqueueRead", "EnqueueMap", "EnqueueSVMM"])
                || ["Free", "MemFree", "MemFree_v2"].contains(&verb) =>
            {
                WaitFor::StreamOrNothing
            }
            () if has(&["Memcpy"]) => WaitFor::Stream,
            () => return None,
        };
        Some(Self::Wait(wait))
    }
}

#[derive(Clone, Copy)]
pub(super) struct Wait {
    pub what: WaitFor,
    pub start: Nanos,
    pub end: Nanos,
    /// Whether the rank has communicated since the wait before.
    pub follows_mpi: bool,
}

/// Reads the main thread's waits ahead of the import, which must know at a wait's start what it was for.
pub(super) struct WaitsAhead<'a> {
    records: Records<'a>,
    regions: &'a [Region],
    /// The wait after the one that was asked for last.
    next: Option<Wait>,
}

impl<'a> WaitsAhead<'a> {
    pub fn new(records: Records<'a>, regions: &'a [Region]) -> Self {
        let mut waits = Self { records, regions, next: None };
        waits.next = waits.read();
        waits
    }

    /// The end of the wait that begins at `start`, and the one after it.
    pub fn at(&mut self, start: Nanos) -> Option<(Nanos, Option<Wait>)> {
        loop {
            let Wait { start: began, end, .. } = self.next?;
            self.next = self.read();
            if began >= start || end > start {
                return Some((end.max(start), self.next));
            }
        }
    }

    /// The import itself reports any damage, once it gets there.
    fn read(&mut self) -> Option<Wait> {
        let (mut outermost, mut follows_mpi) = (None, false);
        loop {
            match (self.records.next().ok()??, outermost) {
                (Record::Enter(region), None) => {
                    let call = self.regions[region as usize].device_call;
                    outermost = call.map(|call| (region, call, self.records.time));
                }
                (Record::Leave(left), Some((region, call, start))) if left == region => {
                    if let DeviceCall::Wait(what) = call {
                        return Some(Wait { what, start, end: self.records.time, follows_mpi });
                    }
                    outermost = None;
                }
                (Record::Mpi(_), _) => follows_mpi = true,
                _ => {}
            }
        }
    }
}

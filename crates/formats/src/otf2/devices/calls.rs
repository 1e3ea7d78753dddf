//! The calls with which a rank launches kernels and waits for them.

use ripplecast_trace::Nanos;

use crate::otf2::definitions::Region;
use crate::otf2::records::{Record, Records};

/// What a call of a GPU's interface does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::otf2) enum DeviceCall {
    Launch,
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
}

impl DeviceCall {
    /// By its name in CUDA, HIP or OpenCL.
    pub fn of(name: &str) -> Option<Self> {
        let after =
            |prefix| name.strip_prefix(prefix).filter(|it| it.starts_with(char::is_uppercase));
        let verb = ["cu", "cuda", "hip", "cl"].into_iter().find_map(after)?;
        let has = |words: &[&str]| words.iter().any(|word| verb.contains(word));
        let wait = match () {
            () if has(&["Async", "HostFunc"]) => return None,
            () if has(&["Launch", "EnqueueNDRange", "EnqueueTask"]) => return Some(Self::Launch),
            () if has(&["StreamSynchronize", "Finish"]) => WaitFor::Stream,
            () if has(&["EventSynchronize", "WaitForEvents"]) => WaitFor::Event,
            () if has(&["Synchronize"]) => WaitFor::Device,
            () if has(&["EnqueueRead", "EnqueueWrite", "EnqueueMap", "EnqueueSVMM"])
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

/// Reads the main thread's waits ahead of the import, which must know at a wait's start what it was for.
pub(super) struct WaitsAhead<'a> {
    records: Records<'a>,
    regions: &'a [Region],
    /// The start and end of the wait after the one that was asked for last.
    next: Option<[Nanos; 2]>,
}

impl<'a> WaitsAhead<'a> {
    pub fn new(records: Records<'a>, regions: &'a [Region]) -> Self {
        let mut waits = Self { records, regions, next: None };
        waits.next = waits.read();
        waits
    }

    /// The end of the wait that begins at `start`, and the start of the one after it.
    pub fn at(&mut self, start: Nanos) -> Option<(Nanos, Option<Nanos>)> {
        loop {
            let [began, end] = self.next?;
            self.next = self.read();
            if began >= start || end > start {
                return Some((end.max(start), self.next.map(|[began, _]| began)));
            }
        }
    }

    /// The import itself reports any damage, once it gets there.
    fn read(&mut self) -> Option<[Nanos; 2]> {
        let mut outermost = None;
        loop {
            match (self.records.next().ok()??, outermost) {
                (Record::Enter(region), None) => {
                    let call = self.regions[region as usize].device_call;
                    outermost = call.map(|call| (region, call, self.records.time));
                }
                (Record::Leave(left), Some((region, call, start))) if left == region => {
                    if call != DeviceCall::Launch {
                        return Some([start, self.records.time]);
                    }
                    outermost = None;
                }
                _ => {}
            }
        }
    }
}

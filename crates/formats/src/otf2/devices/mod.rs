//! Ties the kernels on a rank's GPU streams to the calls that launch them and wait for them.
//!
//! OTF2 does not say which call launched which kernel. So all that a stream does from the first launch after a
//! wait to the end of the next wait is one piece of [work](DeviceWork), which that wait cannot end before.

use ripplecast_timeline::Request;
use ripplecast_trace::{DeviceWork, Nanos};

use super::Archive;
use super::definitions::Location;
use super::records::{Record, Records};
use super::stream::Stream;
use crate::ImportError;

pub(super) const GPU_WORK: &str = "not modelled: GPU streams, whose kernels are taken to keep their lengths, \
                                   while a wait for them counts as compute";
const DAMAGED: &str = "defect: GPU streams whose events cannot be read";

/// What a call of a GPU's interface does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum DeviceCall {
    Launch,
    Wait,
}

impl DeviceCall {
    /// By its name in CUDA, HIP or OpenCL.
    pub fn of(name: &str) -> Option<Self> {
        let is_prefix = |prefix| {
            name.strip_prefix(prefix).is_some_and(|rest| rest.starts_with(char::is_uppercase))
        };
        let has = |words: &[&str]| words.iter().any(|word| name.contains(word));
        match () {
            () if !["cu", "cuda", "hip", "cl"].into_iter().any(is_prefix) => None,
            () if has(&["Launch", "EnqueueNDRange", "EnqueueTask"]) => Some(Self::Launch),
            () if has(&["Synchronize", "Finish", "WaitForEvents"]) => Some(Self::Wait),
            () => (has(&["Memcpy"]) && !has(&["Async"])).then_some(Self::Wait),
        }
    }
}

/// One stream, read as far as its rank has come.
struct Kernels<'a> {
    records: Records<'a>,
    /// The kernel that was read last. It ends with the stream, once there are no more.
    latest: Option<[Nanos; 2]>,
}

impl Kernels<'_> {
    /// For how long it was busy between two times, which follow all that were asked about before.
    fn busy_ns(&mut self, [from, to]: [Nanos; 2], stream: &mut Stream<'_>) -> i64 {
        let mut busy_ns = 0;
        while let Some([start, end]) = self.latest {
            busy_ns += end.min(to).0.saturating_sub(start.max(from).0).max(0);
            if end > to {
                break;
            }
            self.latest = self.next(stream);
        }
        busy_ns
    }

    fn next(&mut self, stream: &mut Stream<'_>) -> Option<[Nanos; 2]> {
        let (mut depth, mut start) = (0u32, Nanos::ZERO);
        loop {
            let record = self.records.next().inspect_err(|_| stream.counters().add(DAMAGED));
            match (record.ok()??, depth) {
                (Record::Enter(_), 0) => (depth, start) = (1, self.records.time),
                (Record::Enter(_), _) => depth = depth.saturating_add(1),
                (Record::Leave(_), 1) => return Some([start, self.records.time]),
                (Record::Leave(_), _) => depth = depth.saturating_sub(1),
                _ => {}
            }
        }
    }
}

/// The work that no wait has ended yet.
struct Launched {
    at: Nanos,
    /// One for the start of the wait, and one for its end.
    requests: [Request; 2],
}

pub(super) struct Devices<'a> {
    streams: Vec<Kernels<'a>>,
    launched: Option<Launched>,
    /// The region of the wait that is under way, the work that it ends, and how long each stream was busy before it.
    waiting: Option<(u32, Request, Nanos, Vec<i64>)>,
}

impl<'a> Devices<'a> {
    pub fn open(
        archive: &'a Archive,
        at: &[Location],
        stream: &mut Stream<'_>,
    ) -> Result<Self, ImportError> {
        let mut streams = Vec::new();
        for location in at {
            stream.counters().add(GPU_WORK);
            if archive.file_bytes(location.id, "evt")?.is_some() {
                let mut kernels =
                    Kernels { records: Records::open(archive, location.id)?, latest: None };
                kernels.latest = kernels.next(stream);
                streams.extend(kernels.latest.is_some().then_some(kernels));
            }
        }
        Ok(Self { streams, launched: None, waiting: None })
    }

    /// Comes once the main thread has entered the call.
    pub fn enter(
        &mut self,
        (region, call): (u32, DeviceCall),
        now: Nanos,
        stream: &mut Stream<'_>,
    ) -> Result<(), ImportError> {
        match (call, self.launched.take()) {
            _ if self.streams.is_empty() => {}
            (DeviceCall::Launch, None) if self.waiting.is_none() => self.launch(now, stream)?,
            (DeviceCall::Wait, Some(Launched { at, requests: [start, end] })) => {
                let each =
                    self.streams.iter_mut().map(|kernels| kernels.busy_ns([at, now], stream));
                let busy_ns = Vec::from_iter(each);
                let hidden_ns = busy_ns.iter().copied().max().unwrap_or(0);
                stream.end_device_work(
                    start,
                    DeviceWork { busy_ns: hidden_ns as u64, ends_wait: false },
                    now,
                )?;
                self.waiting = Some((region, end, now, busy_ns));
            }
            (_, launched) => self.launched = launched,
        }
        Ok(())
    }

    /// Comes before the main thread leaves the region.
    pub fn leave(
        &mut self,
        region: u32,
        now: Nanos,
        stream: &mut Stream<'_>,
    ) -> Result<(), ImportError> {
        let Some((_, request, began, before_ns)) = self.waiting.take_if(|wait| wait.0 == region)
        else {
            return Ok(());
        };
        let each = self.streams.iter_mut().zip(before_ns);
        let busy_ns = each.map(|(kernels, ns)| ns + kernels.busy_ns([began, now], stream)).max();
        stream.end_device_work(
            request,
            DeviceWork { busy_ns: busy_ns.unwrap_or(0) as u64, ends_wait: true },
            now,
        )?;
        // The wait was for other streams, so the next one ends what still runs.
        if self.streams.iter().any(|kernels| kernels.latest.is_some_and(|[start, _]| start < now)) {
            self.launch(now, stream)?;
        }
        Ok(())
    }

    fn launch(&mut self, at: Nanos, stream: &mut Stream<'_>) -> Result<(), ImportError> {
        self.launched = Some(Launched { at, requests: stream.launch(at)? });
        Ok(())
    }

    /// Lets go of work that no wait ends.
    pub fn finish(self, stream: &mut Stream<'_>) {
        let launched = self.launched.into_iter().flat_map(|launched| launched.requests);
        let open = launched.chain(self.waiting.map(|wait| wait.1));
        open.for_each(|request| stream.timeline.forget(request, true));
    }
}

//! Ties the kernels on a rank's GPU streams to the calls that launch them and wait for them.
//!
//! A stream does its kernels in order. So a wait for it cannot end before any launch into it, plus the
//! [work](DeviceWork) that the stream had from that launch's kernel on. OTF2 says neither which call launched a
//! kernel nor which stream a call waited for. Both are read from the times, and what those leave open is in the range.

mod calls;
mod kernels;

use ripplecast_timeline::Request;
use ripplecast_trace::{DeviceTie, DeviceWork, Nanos};

pub(super) use self::calls::DeviceCall;
use self::calls::{Wait, WaitFor, WaitsAhead};
use self::kernels::Kernels;
use super::Archive;
use super::definitions::Location;
use super::records::Records;
use super::stream::Stream;
use crate::ImportError;

pub(super) const GPU_WORK: &str = "not modelled: GPU streams, whose kernels are taken to keep their lengths, \
                                   while a wait for them counts as compute";
const DAMAGED: &str = "defect: GPU streams whose events cannot be read";

/// A kernel begins within this time once it can, and a GPU's clock is off by less.
const PROMPT_NS: i64 = 50_000;
/// Several times what a driver queues. Beyond it, every second one of the older launches is let go.
const MOST_LAUNCHES: usize = 8_192;

fn soon_after(time: Nanos) -> Nanos {
    Nanos(time.0.saturating_add(PROMPT_NS))
}

/// A launch that no wait is certain to have ended yet.
struct Launch {
    number: u64,
    /// When its call began and ended.
    call: [Nanos; 2],
    is_copy: bool,
    /// The number of an earlier launch, if the program may have had its stream wait for that.
    after: Option<u64>,
    /// For each stream that it has a kernel on, how long that had been busy before. Any work that the kernel came after is taken off.
    kernels: Vec<(usize, i64)>,
    /// The same for streams that it leads to only if an event was for the kernels next to its calls.
    guessed: Vec<(usize, i64)>,
    /// For its last kernel: the stream, its end, and how long that had been busy then.
    last: Option<(usize, Nanos, i64)>,
    /// Its requests for the first wait that is possibly for it, and the first that is likely to be.
    possible: Option<Request>,
    likely: Option<Request>,
    /// And that for the end of the wait that certainly is.
    certain: Request,
}

impl Launch {
    fn requests(self) -> impl Iterator<Item = Request> {
        [Some(self.certain), self.likely, self.possible].into_iter().flatten()
    }
}

/// What a wait has to do with one stream.
#[derive(Clone, Copy)]
struct Awaited {
    tie: DeviceTie,
    /// For how long the stream had been busy when the wait began, and when the kernels that it may be for had ended.
    hidden_ns: i64,
    done_ns: i64,
}

pub(super) struct Devices<'a> {
    /// Each with the number of the latest launch into it.
    streams: Vec<(Kernels<'a>, u64)>,
    waits: Option<WaitsAhead<'a>>,
    launches: Vec<Launch>,
    last_number: u64,
    /// The latest launch before the latest mark, and the same once a stream has been told to wait for that.
    marked: Option<u64>,
    awaited_mark: Option<u64>,
    /// The outermost call that is under way.
    inside: Option<(u32, DeviceCall)>,
    /// If that is a wait: the launches that its end closes, each with its work.
    closing: Vec<(Launch, i64)>,
    /// And the streams that it is for, but that still run then.
    running: Vec<usize>,
}

impl<'a> Devices<'a> {
    pub fn open(
        archive: &'a Archive,
        (main, at): (Location, &[Location]),
        stream: &mut Stream<'_>,
    ) -> Result<Self, ImportError> {
        let (regions, mut streams) = (&archive.definitions.regions[..], Vec::new());
        for location in at {
            stream.counters().add(GPU_WORK);
            if archive.file_bytes(location.id, "evt")?.is_some() {
                streams.push((Kernels::new(Records::open(archive, location.id)?, regions), 0));
            }
        }
        let waits = match streams.iter().any(|(kernels, _)| kernels.next.is_some()) {
            true => Some(WaitsAhead::new(Records::open(archive, main.id)?, regions)),
            false => None,
        };
        let (launches, last_number, inside, closing, running) = Default::default();
        Ok(Self {
            streams,
            waits,
            launches,
            last_number,
            marked: None,
            awaited_mark: None,
            inside,
            closing,
            running,
        })
    }

    /// Comes once the main thread has entered the call.
    pub fn enter(
        &mut self,
        (region, call): (u32, DeviceCall),
        now: Nanos,
        stream: &mut Stream<'_>,
    ) -> Result<(), ImportError> {
        let (Some(waits), None) = (&mut self.waits, self.inside) else { return Ok(()) };
        self.inside = Some((region, call));
        match call {
            DeviceCall::Launch | DeviceCall::Copy => {
                self.take_kernels(Nanos(now.0.saturating_sub(PROMPT_NS)));
                self.thin_out(now, stream)?;
                let after = self.awaited_mark.take();
                let launch = self.launch(now, stream)?;
                (launch.is_copy, launch.after) = (call == DeviceCall::Copy, after);
                Ok(())
            }
            DeviceCall::Mark => {
                self.marked = Some(self.last_number);
                Ok(())
            }
            DeviceCall::AfterMark => {
                self.awaited_mark = self.marked;
                Ok(())
            }
            DeviceCall::Wait(what) => match waits.at(now) {
                Some((end, next_wait)) => {
                    let awaited = self.awaited(what, [now, end], next_wait);
                    self.begin_wait((what, &awaited), now, stream)
                }
                None => Ok(()),
            },
        }
    }

    /// Comes before the main thread leaves the region.
    pub fn leave(
        &mut self,
        region: u32,
        now: Nanos,
        stream: &mut Stream<'_>,
    ) -> Result<(), ImportError> {
        let Some((_, call)) = self.inside.take_if(|inside| inside.0 == region) else {
            return Ok(());
        };
        if let (DeviceCall::Launch | DeviceCall::Copy, Some(launch)) =
            (call, self.launches.last_mut())
        {
            launch.call[1] = now;
        }
        // The first end keeps what is left of the wait, so it must be that of the work which ended last.
        self.closing
            .sort_by_key(|(launch, ns)| std::cmp::Reverse(launch.call[0].0.saturating_add(*ns)));
        for (launch, busy_ns) in self.closing.drain(..) {
            stream.end_device_work(launch.requests(), work(DeviceTie::Ends, busy_ns), now)?;
        }
        // What still runs was queued behind the awaited kernels, so it goes on from here.
        let running = self.running.drain(..).map(|at| (at, self.streams[at].0.busy_at(now)));
        let running = Vec::from_iter(running);
        if !running.is_empty() {
            self.launch(now, stream)?.kernels = running;
        }
        Ok(())
    }

    /// Lets go of work that no wait ends.
    pub fn finish(self, stream: &mut Stream<'_>) {
        let open =
            self.launches.into_iter().chain(self.closing.into_iter().map(|(launch, _)| launch));
        open.flat_map(Launch::requests).for_each(|request| stream.timeline.forget(request, true));
        let damaged = self.streams.iter().filter(|(kernels, _)| kernels.is_damaged);
        damaged.for_each(|_| stream.counters().add(DAMAGED));
    }

    fn launch(&mut self, at: Nanos, stream: &mut Stream<'_>) -> Result<&mut Launch, ImportError> {
        let [possible, likely, certain] = stream.launch(at)?;
        self.last_number += 1;
        let (number, possible, likely) = (self.last_number, Some(possible), Some(likely));
        let (is_copy, after, kernels, guessed, last) = Default::default();
        self.launches.push(Launch {
            number,
            call: [at; 2],
            is_copy,
            after,
            kernels,
            guessed,
            last,
            possible,
            likely,
            certain,
        });
        Ok(self.launches.last_mut().expect("it has just got one"))
    }

    /// The work of a launch that is let go still counts for the one before it.
    fn thin_out(&mut self, now: Nanos, stream: &mut Stream<'_>) -> Result<(), ImportError> {
        if self.launches.len() < MOST_LAUNCHES {
            return Ok(());
        }
        let mut is_second = [false, true].into_iter().cycle();
        for launch in
            self.launches.extract_if(..MOST_LAUNCHES / 2, |_| is_second.next() == Some(true))
        {
            stream.end_device_work(launch.requests(), work(DeviceTie::Possible, 0), now)?;
        }
        Ok(())
    }

    /// Gives the kernels that begin before a time their launches, in the order of their starts.
    fn take_kernels(&mut self, before: Nanos) {
        loop {
            let starts =
                self.streams.iter().enumerate().filter_map(|(at, own)| Some((own.0.next?[0], at)));
            let Some((start, at)) = starts.min().filter(|&(start, _)| start < before) else {
                return;
            };
            let (kernels, last_launch) = &mut self.streams[at];
            let begun = self.launches.partition_point(|it| it.call[0] <= soon_after(start));
            let first = self.launches[..begun].partition_point(|it| it.number <= *last_launch);
            let alike =
                (first..begun).filter(|&it| self.launches[it].is_copy == kernels.is_next_a_copy);
            let mut unused = alike.clone().filter(|&it| self.launches[it].kernels.is_empty());
            let ready = |it: usize| kernels.free_at().max(self.launches[it].call[1]);
            // A graph's launch has many kernels, which then have none to themselves.
            let own = (unused.clone().find(|&it| start <= soon_after(ready(it))))
                .or_else(|| unused.next_back())
                .or_else(|| alike.clone().next_back().filter(|_| !kernels.is_next_a_copy));
            let Some(own) = own else {
                // A blocking call's copy is that call's own time.
                if kernels.is_next_a_copy {
                    kernels.skip()
                } else {
                    kernels.take()
                }
                continue;
            };
            let (before_ns, ready) = (kernels.busy_ns, ready(own));
            let is_late = start > soon_after(ready) && self.launches[own].kernels.is_empty();
            kernels.take();
            let launch = &mut self.launches[own];
            (*last_launch, launch.last) =
                (launch.number, Some((at, kernels.free_at(), kernels.busy_ns)));
            let has_followed = self.follow(own, (at, before_ns), (start, is_late));
            // Otherwise it came after work that the trace lacks, and that keeps its length too.
            let launch = &mut self.launches[own];
            let late_ns =
                if is_late && !has_followed { start.0.saturating_sub(ready.0) } else { 0 };
            launch.kernels.push((at, before_ns.saturating_sub(late_ns)));
        }
    }

    /// A launch's kernel may have come after another stream's: that of the mark which the program waited for, or one that
    /// ended just as it began late. The launches up to that one then lead to its stream too. Says whether it did.
    fn follow(
        &mut self,
        own: usize,
        (at, before_ns): (usize, i64),
        (start, is_late): (Nanos, bool),
    ) -> bool {
        let after = self.launches[own].after;
        if !is_late && after.is_none() {
            return false;
        }
        let cause = self.launches[..own].iter().enumerate().rev().find_map(|(place, launch)| {
            let (other, end, done_ns) =
                launch.last.filter(|it| it.0 != at && it.1 <= soon_after(start))?;
            let is_cause =
                if is_late { start <= soon_after(end) } else { after == Some(launch.number) };
            is_cause.then_some((place, other, done_ns))
        });
        let Some((place, other, done_ns)) = cause else { return false };
        let least =
            |all: &[(usize, i64)]| all.iter().filter(|it| it.0 == other).map(|it| it.1).min();
        let lead = |all: &mut Vec<(usize, i64)>, from_ns: Option<i64>| {
            let Some(from_ns) = from_ns else { return };
            let before_ns = before_ns - (done_ns - from_ns);
            match all.iter_mut().find(|it| it.0 == at) {
                Some(known) => known.1 = known.1.min(before_ns),
                None => all.push((at, before_ns)),
            }
        };
        for Launch { kernels, guessed, .. } in &mut self.launches[..=place] {
            let (known_ns, guessed_ns) = (least(kernels), least(guessed));
            lead(guessed, guessed_ns);
            lead(if is_late { kernels } else { guessed }, known_ns);
        }
        true
    }

    /// By stream, what a wait between two times has to do with it.
    fn awaited(
        &mut self,
        what: WaitFor,
        [start, end]: [Nanos; 2],
        next_wait: Option<Wait>,
    ) -> Vec<Option<Awaited>> {
        self.take_kernels(start);
        let hidden_ns = Vec::from_iter(self.streams.iter().map(|own| own.0.busy_at(start)));
        self.take_kernels(end);
        let done = Vec::from_iter(self.streams.iter().map(|(kernels, _)| match what {
            WaitFor::Device => (kernels.free_at(), kernels.busy_ns),
            _ => kernels.done_by(soon_after(end)),
        }));
        let runs_on = |at: usize| done[at].1 < self.streams[at].0.busy_ns;
        let mut may_be = vec![false; done.len()];
        for &(at, before_ns) in self.launches.iter().flat_map(|launch| &launch.kernels) {
            may_be[at] |= before_ns < done[at].1 && (what == WaitFor::Event || !runs_on(at));
        }
        // It is for the stream that it was seen to wait for, or at least for the one that was done first.
        let candidates = (0..done.len()).filter(|&at| may_be[at]);
        let seen = candidates.clone().filter(|&at| done[at].0 > start).max_by_key(|&at| done[at].0);
        let likeliest = seen.or_else(|| candidates.min_by_key(|&at| done[at].0));
        // Waits that follow one another are mostly in the order of the launches, unless one's results are sent before the next.
        let is_in_a_row = |next: Wait| next.what == what && !next.follows_mpi;
        // A copy on a stream of its own is meant to overlap, so it has no turn.
        let launched = self
            .launches
            .iter()
            .filter(|it| !it.is_copy)
            .flat_map(|launch| &launch.kernels)
            .map(|it| it.0);
        let in_turn = launched
            .into_iter()
            .find(|&at| may_be[at])
            .filter(|_| seen.is_none() && next_wait.is_some_and(is_in_a_row));
        let may_be_for_none = matches!(what, WaitFor::StreamOrNothing | WaitFor::SeldomStream)
            || (0..done.len()).any(|at| !may_be[at] && !runs_on(at));
        // A query probably ended a polling loop if the rank then communicates, and its next wait is a query too.
        let is_polled = next_wait.is_none_or(|next| next.what == what && next.follows_mpi);
        let of_stream = |at: usize| {
            // A program is taken to wait for a stream's results before it gives it more to do.
            let next_kernel = self.streams[at].0.next.map(|[start, _]| start);
            let is_last_wait =
                next_wait.is_none_or(|wait| next_kernel.is_some_and(|it| it < wait.start));
            let tie = match likeliest == Some(at) {
                _ if what == WaitFor::Device => DeviceTie::Begins,
                true if seen.is_some() => DeviceTie::Begins,
                _ if what == WaitFor::SeldomStream => match is_last_wait && is_polled {
                    true => DeviceTie::Likely,
                    false => DeviceTie::Possible,
                },
                true if is_last_wait || !may_be_for_none => DeviceTie::Begins,
                false if !is_last_wait && in_turn != Some(at) => DeviceTie::Possible,
                _ => DeviceTie::Likely,
            };
            let done_ns = done[at].1;
            may_be[at].then_some(Awaited { tie, hidden_ns: hidden_ns[at].min(done_ns), done_ns })
        };
        (0..done.len()).map(of_stream).collect()
    }

    fn begin_wait(
        &mut self,
        (what, awaited): (WaitFor, &[Option<Awaited>]),
        now: Nanos,
        stream: &mut Stream<'_>,
    ) -> Result<(), ImportError> {
        // The firmest tie of a launch's kernels, and the most of their work before the wait's start and its end.
        let tie_of = |kernels: &[(usize, i64)]| {
            let each = kernels.iter().filter_map(|&(at, before_ns)| {
                let own = awaited[at].filter(|own| before_ns < own.done_ns)?;
                Some((own.tie, own.hidden_ns - before_ns, own.done_ns - before_ns))
            });
            each.reduce(|all, own| (all.0.max(own.0), all.1.max(own.1), all.2.max(own.2)))
        };
        // An event names no stream, so the figure has its tie only where there are no others to join.
        let used = self.streams.iter().filter(|own| own.0.busy_ns > 0 || own.0.next.is_some());
        let of_guesses = if used.count() > 2 { DeviceTie::Possible } else { DeviceTie::Likely };
        let mut begins = Vec::new();
        for mut launch in std::mem::take(&mut self.launches) {
            let known = tie_of(&launch.kernels);
            if let Some((tie, hidden_ns, _)) = tie_of(&launch.guessed) {
                let tie = tie.min(of_guesses);
                let is_more = known.is_none_or(|known| known.0 < tie || known.1 < hidden_ns);
                if let Some(request) = launch.possible.take_if(|_| is_more) {
                    stream.end_device_work([request], work(tie, hidden_ns), now)?;
                }
            }
            let (request, tie, hidden_ns) = match known {
                Some((DeviceTie::Begins, hidden_ns, done_ns)) => {
                    begins.push((launch.likely.take(), hidden_ns));
                    self.closing.push((launch, done_ns));
                    continue;
                }
                Some((tie @ DeviceTie::Likely, hidden_ns, _)) => {
                    (launch.likely.take(), tie, hidden_ns)
                }
                Some((tie, hidden_ns, _)) => (launch.possible.take(), tie, hidden_ns),
                None if what == WaitFor::Device => {
                    stream.end_device_work(launch.requests(), work(DeviceTie::Possible, 0), now)?;
                    continue;
                }
                None => (None, DeviceTie::Possible, 0),
            };
            if request.is_some() {
                stream.end_device_work(request, work(tie, hidden_ns), now)?;
            }
            self.launches.push(launch);
        }
        // These come last, since the wait itself begins with them.
        for (request, hidden_ns) in begins {
            stream.end_device_work(request, work(DeviceTie::Begins, hidden_ns), now)?;
        }
        let runs_on = |&at: &usize| {
            awaited[at].is_some_and(|it| {
                it.tie == DeviceTie::Begins && it.done_ns < self.streams[at].0.busy_ns
            })
        };
        self.running = (0..awaited.len()).filter(runs_on).collect();
        Ok(())
    }
}

fn work(tie: DeviceTie, busy_ns: i64) -> DeviceWork {
    DeviceWork { busy_ns: busy_ns.max(0) as u64, tie }
}

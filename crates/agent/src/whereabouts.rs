//! Makes a rank's reports: where it is, since when, and how long it has stayed there before.
//!
//! The library's slots show the calls that have not ended. A rank's *place* is a call's site, a run
//! of polls there, or outside MPI the site that it left last, each within the region that is open.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Relaxed};

use ripplecast_trace::{Doing, Nanos, Need, OffCpu, RankReport, RegionKey};
use rustc_hash::FxHashMap;

use crate::communicators::Communicators;
use crate::headway::Headway;
use crate::meetings::Meetings;
use crate::posts::Posts;
use crate::rank::{Call, Hello, Rank, RawPart, Record, time};
use crate::wire::{Slot, mark, part, record, role, slot, verb};

/// A wait is not the rank's if the rank has gone on for so long since it began, unless its thread leads.
const LEFT_BEHIND: Nanos = Nanos(1_000_000_000);
/// A running thread whose polls are further apart than this may be working between them.
const TIGHT_POLLS_NS: u64 = 100_000;
/// A master may wait for each of this many workers. They take at most half of a chunk's outline.
const MOST_NEEDS: usize = 1 << 16;
const TRANSFERS: [&str; 4] = ["MPI_Put", "MPI_Get", "MPI_Accumulate", "MPI_Get_accumulate"];
/// The site before the first call.
const INIT: u32 = u32::MAX;

/// A [`Doing`], a site and a region.
type Place = (u8, u32, RegionKey);

pub struct Whereabouts {
    pub posts: Posts,
    /// The start of a call that the main thread's slot shows, though the thread has jumped out of it.
    pub left_call: Option<Nanos>,
    meetings: Meetings,
    headway: Headway,
    main_thread: u32,
    /// Whether another thread has sent or received, and so may yet end a wait of the main thread's partners.
    has_other_callers: bool,
    /// When the rank last ended a call other than an empty poll, and when it last began a step.
    moved: Nanos,
    stepped: Nanos,
    /// The last call, with the main thread's empty polls, and when it ended.
    left: (u32, Nanos),
    /// The current run of empty polls: when it began, and its sites.
    polling: (Nanos, Vec<u32>),
    region: RegionKey,
    /// When it was last in each of the regions that it has been through since its last call.
    marked: BTreeMap<RegionKey, Nanos>,
    pub longest_at: FxHashMap<Place, Nanos>,
    /// Its entries that were used last, by a hash of their place. Few stays are longer than those.
    recent: [Option<(Place, Nanos)>; 256],
    longest: Nanos,
}

/// A copy of a slot that is in use.
struct Wait {
    is_main: bool,
    state: u32,
    site: u32,
    since: Nanos,
    last: Nanos,
    polls: u64,
    parts: Vec<RawPart>,
}

impl Slot {
    /// The start, the site and the parts of the call that its thread is in, unless that is a poll.
    pub fn blocking_call(&self) -> Option<(Nanos, u32, Vec<RawPart>)> {
        let wait = Wait::read(self, false).filter(|wait| wait.state == slot::IN_CALL)?;
        Some((wait.since, wait.site, wait.parts))
    }

    /// Whether its thread is neither in a call, nor between two polls that follow each other closely.
    pub fn is_computing(&self, now: Nanos) -> bool {
        self.state.load(Acquire) & slot::IN_CALL == 0
            && (now - time(self.last_ns.load(Acquire))).0 > TIGHT_POLLS_NS as i64
    }
}

impl Wait {
    fn read(slot: &Slot, is_main: bool) -> Option<Self> {
        let since = time(slot.since_ns.load(Acquire));
        let state = Some(slot.state.load(Acquire)).filter(|&state| state != 0)?;
        let parts = slot.parts.iter().take(slot.count.load(Acquire) as usize);
        let parts = parts.map(|words| RawPart::from(&words.each_ref().map(|it| it.load(Relaxed))));
        let (site, polls) = (slot.site.load(Relaxed), slot.polls.load(Relaxed).max(1));
        let (parts, last) = (parts.collect(), time(slot.last_ns.load(Acquire)));
        // If the thread has gone on meanwhile, this shows it as moving, and the rest is not used.
        let since = since.max(time(slot.since_ns.load(Acquire)));
        Some(Self { is_main, state, site, since, last, polls, parts })
    }

    fn pause_ns(&self) -> u64 {
        (self.last - self.since).0.max(0) as u64 / (self.polls - 1).max(1)
    }

    fn doing(&self, now: Nanos) -> Doing {
        let silence = now - self.last - RankReport::SETTLED;
        match (self.state & slot::IN_CALL != 0, silence.0.max(0) as u64 / 2 > self.pause_ns()) {
            (_, false) if self.state & slot::POLLING != 0 => Doing::Polling,
            (true, _) => Doing::InCall,
            (false, _) => Doing::OutsideMpi,
        }
    }
}

impl Whereabouts {
    pub fn new(hello: &Hello) -> Self {
        Self {
            posts: Posts::new(hello),
            left_call: None,
            meetings: Meetings::new(hello.rank),
            headway: Headway::new(hello.process),
            main_thread: hello.main_thread,
            has_other_callers: false,
            moved: hello.start,
            stepped: hello.start,
            left: (INIT, hello.start),
            polling: (hello.start, Vec::new()),
            region: RegionKey::NONE,
            marked: BTreeMap::new(),
            longest_at: FxHashMap::default(),
            recent: [None; 256],
            longest: Nanos::ZERO,
        }
    }

    /// Takes a record other than a call, after which the rank is in `region`.
    pub fn take(&mut self, record: &Record, region: RegionKey, comms: &Communicators) {
        match (record.kind, record.words) {
            (record::MARK, &[at, word, ..]) => {
                self.headway.mark(record.aux, time(at), word);
                self.marked.insert(self.region, time(at));
                if matches!(record.aux, mark::NEXT_STEP | mark::STEP) {
                    self.come_back(time(at));
                    self.end_polling(time(at));
                    self.stepped = time(at);
                }
                self.region = region;
            }
            (record::COMM, &[handle, ..]) => self.posts.create_comm(handle, comms),
            (record::MEETING, words) => {
                self.meetings.take(record.aux, words, &mut self.posts, comms)
            }
            (record::COMM_FREE, &[handle]) => self.posts.rename_comm(handle, None),
            (record::COMM_RENAME, &[old, new]) => self.posts.rename_comm(old, Some(new)),
            (record::JOINED, &[handle]) => _ = self.posts.join(handle),
            _ => {}
        }
    }

    #[inline(always)]
    pub fn call(&mut self, thread: u32, site: u32, call: &Call, comms: &Communicators) {
        self.posts.call(call, comms);
        // The library shows a wait for nothing as a part of the run of polls that it is in.
        let is_idle = call.role == role::VAIN
            || call.verb == verb::WAIT && call.parts.is_empty() && !self.polling.1.is_empty();
        if !call.is_empty_poll() && !is_idle {
            self.has_other_callers |= thread != self.main_thread;
            if self.has_other_callers {
                self.headway.call(thread == self.main_thread, call.verb == verb::COLLECTIVE);
            }
            return self.note_call(site, call.start..call.end);
        }
        if thread == self.main_thread {
            self.come_back(call.start);
            self.left = (site, call.end);
        }
        let (since, sites) = &mut self.polling;
        *since = if sites.is_empty() { call.start } else { *since };
        sites.extend((!sites.contains(&site)).then_some(site));
    }

    /// Notes a call that is no empty poll.
    #[inline(always)]
    pub fn note_call(&mut self, site: u32, times: Range<Nanos>) {
        self.pass(times.start, site, times.end);
        self.stayed(Doing::InCall, (site, times.start), times.end);
    }

    /// The same for several, the last at `site`, if no stay in or between them is the longest of its kind.
    #[inline(always)]
    pub fn pass(&mut self, start: Nanos, site: u32, end: Nanos) {
        self.come_back(start);
        self.end_polling(start);
        (self.left, self.moved) = ((site, end), end);
    }

    /// Ends a stay outside MPI. Only one that has ended is a precedent.
    #[inline(always)]
    fn come_back(&mut self, at: Nanos) {
        if !self.marked.is_empty() {
            self.end_visits();
        }
        self.stayed(Doing::OutsideMpi, self.left, at);
    }

    fn end_visits(&mut self) {
        let region = self.region;
        while let Some(visit) = self.marked.pop_first() {
            self.region = visit.0;
            self.stayed(Doing::OutsideMpi, self.left, visit.1);
        }
        self.region = region;
    }

    #[inline(always)]
    fn end_polling(&mut self, at: Nanos) {
        while let Some(site) = self.polling.1.pop() {
            self.stayed(Doing::Polling, (site, self.polling.0), at);
        }
    }

    #[inline(always)]
    fn stayed(&mut self, doing: Doing, (site, since): (u32, Nanos), until: Nanos) {
        let since = if doing == Doing::InCall { since } else { since.max(self.stepped) };
        let (place, length) = ((doing as u8, site, self.region), until - since);
        let hash = (site as u8).wrapping_mul(3).wrapping_add(place.0);
        if self.recent[usize::from(hash)]
            .is_none_or(|(known, longest)| known != place || longest < length)
        {
            self.note_stay(place, hash, length);
        }
    }

    #[inline(never)]
    fn note_stay(&mut self, place: Place, hash: u8, length: Nanos) {
        let longest = self.longest_at.entry(place).or_default();
        *longest = (*longest).max(length);
        self.recent[usize::from(hash)] = Some((place, *longest));
        self.longest = self.longest.max(*longest);
    }

    /// The rank's waits, with the one that speaks for it first, and the calls of its other threads.
    fn waits(&self, slots: &[Slot], now: Nanos) -> [Vec<Wait>; 2] {
        let all = slots.iter().enumerate().filter_map(|(at, slot)| Wait::read(slot, at == 0));
        let all = all.filter(|wait| !wait.is_main || Some(wait.since) != self.left_call);
        let (mut own, others): (Vec<_>, _) = all.partition(|wait| {
            let is_current = wait.since >= self.stepped.max(self.moved - LEFT_BEHIND);
            let listens = matches!(
                wait.parts[..],
                [RawPart { kind: part::RECV | part::PROBE, peer: ..0, .. }]
            );
            let leads =
                wait.is_main && (!self.has_other_callers || self.headway.main_leads(listens));
            wait.doing(now) != Doing::OutsideMpi && (leads || is_current)
        });
        own.sort_by_key(|wait| (!wait.is_main, std::cmp::Reverse(wait.since)));
        [own, others]
    }

    /// What the rank is doing, and at which site since when.
    fn place(&self, [own, others]: &[Vec<Wait>; 2], now: Nanos) -> (Doing, u32, Nanos) {
        let Some(wait) = own.first() else {
            // Polls that follow each other closely have no record until their run ends.
            let has_polled = |it: &&Wait| it.is_main && it.doing(now) == Doing::OutsideMpi;
            let polled = others.iter().filter(has_polled).find(|wait| wait.last > self.left.1);
            let (site, since) = polled.map_or(self.left, |wait| (wait.site, wait.last));
            return (Doing::OutsideMpi, site, since.max(self.stepped));
        };
        match wait.doing(now) {
            Doing::Polling => (Doing::Polling, wait.site, wait.since.max(self.stepped)),
            doing => (doing, wait.site, wait.last),
        }
    }
}

impl Rank<'_> {
    /// Where it is. The times are on this host's clock. The rank must have taken all records.
    pub fn report(&mut self, slots: &[Slot], now: Nanos, is_last: bool) -> RankReport {
        let whereabouts = &mut self.whereabouts;
        whereabouts.headway.note_report(now);
        let (comms, mut report) = (&self.calls.communicators, RankReport::new(now));
        report.step = self.timeline.place().0;
        report.omits_counts = whereabouts.posts.omits_counts();
        report.has_wildcards = whereabouts.posts.has_wildcards();
        if self.ended {
            let (call, counts) =
                ("MPI_Finalize".into(), whereabouts.posts.counts(Some(&[]), comms));
            return RankReport { doing: Doing::Finalized, call, counts, ..report };
        }
        let waits = whereabouts.waits(slots, now);
        let (doing, site, since) = whereabouts.place(&waits, now);
        (report.doing, report.lasted) = (doing, whereabouts.headway.seen(since, now));
        let (stride, uses_a_core) =
            (whereabouts.headway.stride(now), whereabouts.headway.uses_a_core(since, now));
        (report.call, report.caller) = match self.sites.get(site) {
            Some(site) => (site.call.clone(), site.caller.clone()),
            None if site == INIT => ("MPI_Init".into(), String::new()),
            None => Default::default(),
        };
        report.region = self.timeline.path_of(whereabouts.region).to_owned();
        report.off_cpu = self.watch.usual_state().filter(|&state| state != OffCpu::Preempted);
        if doing == Doing::OutsideMpi && self.watch.disk_waits.covers_latest(now) {
            report.off_cpu =
                report.off_cpu.filter(|&it| it == OffCpu::Stopped).or(Some(OffCpu::Io));
        }
        report.longest_here =
            whereabouts.longest_at.get(&(doing as u8, site, whereabouts.region)).copied();
        report.longest = whereabouts.longest;
        if report.lasted < RankReport::SETTLED && !is_last {
            report.counts = whereabouts.posts.counts(None, comms);
            return report.with_stride(stride);
        }
        let events = &mut self.timeline.line.output;
        let stack = match doing {
            Doing::OutsideMpi => events.sampled_stack(since..now),
            _ => self.sites.get(site).map(|site| site.regions.stack),
        };
        report.call_path =
            stack.and_then(|it| events.listing.stacks.get(it)).unwrap_or_default().to_vec();
        let ([own, others], mut posted) = (&waits, Vec::new());
        for (at, wait) in own.iter().chain(others).enumerate() {
            let pending =
                whereabouts.posts.pending(&wait.parts, wait.state & slot::OVERFLOW != 0, comms);
            posted.extend(pending.posted);
            if at < own.len() {
                report.needs.extend(pending.needs);
                let meetings = wait.parts.iter().filter(|raw| raw.kind == part::MEETING);
                report
                    .needs
                    .extend(meetings.flat_map(|raw| whereabouts.meetings.needs(raw.handle)));
                let call = self.sites.get(wait.site).map_or("", |site| &site.call);
                if TRANSFERS.contains(&call) {
                    report.needs.extend(whereabouts.meetings.transfer_needs());
                }
                report
                    .needs
                    .extend((wait.parts.is_empty() && own.len() > 1).then_some(Need::UNKNOWN));
                report.entered = pending.entered.filter(|_| own.len() == 1);
            }
        }
        if report.needs.len() > MOST_NEEDS {
            report.needs.splice(MOST_NEEDS.., [Need::UNKNOWN]);
        }
        report.counts = whereabouts.posts.counts(Some(&posted), comms);
        if let Some(first) = own.first() {
            report.needs_any = first.state & slot::ANY != 0 || own.len() > 1;
            let is_loose = doing == Doing::Polling && first.pause_ns() > TIGHT_POLLS_NS;
            report.may_work = !first.is_main
                || whereabouts.has_other_callers
                || is_loose && report.off_cpu.is_none();
        } else {
            // A thread that waits in MPI uses a core too.
            report.may_work = uses_a_core && others.iter().all(|it| it.doing(now) == doing);
        }
        report.with_stride(stride)
    }
}

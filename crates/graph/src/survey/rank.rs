//! Surveys one rank, a chunk at a time. Only a few of its halves get more than a glance.

use std::cmp::Reverse;
use std::hash::BuildHasher;

use ripplecast_trace::setup::KEPT_RANKS;
use ripplecast_trace::{ChunkBody, Collective, Doing, MAX_TIME, Op, Part, RegionKey, Step};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use super::blocks::BlockFinder;
use super::contacts::Contacts;
use super::debts::Debtor;
use super::forward::size_bit;
use super::holding::{Follower, Holding};
use super::links::LinkFinder;
use super::samples::{Ends, Samples, posting_call};
use super::step_ends::StepEndFinder;
use super::{Meeting, RankSurvey, RegionUse, Survey, SurveySpec, binds, synchronises};
use crate::census::{Channel, Counts};
use crate::read::{Batch, Counter, Keys, Kind, Reader, Reading, Role, Route, SPARSE, Source};
use crate::recipe::member_hash;
use crate::steps::{PaceMeter, Seeker};
use crate::{BuildError, clock};

/// Only a rank's busiest peers guide the shards.
pub(crate) const MAX_PEERS: usize = 32;
/// A report comes with all the calls that ended this long before it.
const SAVED_AFTER_NS: i64 = 1_000_000_000;
const OPEN_REQUEST_WEIGHT: u64 = 0x9e37_79b9_7f4a_7c15;

/// What the survey needs of each half on a route.
#[derive(Clone, Copy)]
struct Weight {
    balance: u64,
    channel: Keys,
    /// Halves with keys up to this need a closer look.
    watched_below: u64,
}

impl Weight {
    fn of(route: &Route, spec: &SurveySpec) -> Self {
        let balance = match route.role {
            Role::Recv => route.channel.wrapping_neg(),
            role if role.sends() => route.channel,
            _ => 0,
        };
        let is_collective = matches!(route.role, Role::Collective(_));
        let is_watched = is_collective || spec.census.lists(route.channel);
        let watched_below = if is_watched { u64::MAX } else { spec.sample_below };
        Self { balance, channel: Keys::of(route.channel), watched_below }
    }
}

/// What the ranks of a group mostly have in common, and so note together.
#[derive(Default)]
pub(super) struct Shared {
    counts: Counts,
    paths: FxHashSet<String>,
    regions: FxHashMap<RegionKey, RegionUse>,
    collectives: FxHashSet<(u64, Collective)>,
    holding: Holding,
}

impl Shared {
    pub fn complete(self, survey: Survey) -> Survey {
        Survey {
            counts: self.counts,
            paths: self.paths.into_iter().map(|path| (RegionKey::of(&path), path)).collect(),
            regions: self.regions.into_iter().collect(),
            collectives: self.collectives.into_iter().collect(),
            holding: self.holding,
            ..survey
        }
    }
}

pub(super) struct Surveyor<'a> {
    shared: &'a mut Shared,
    /// By route.
    weights: Vec<Weight>,
    spec: &'a SurveySpec,
    rank: RankSurvey,
    found: Survey,
    step: Step,
    meter: PaceMeter,
    /// When the latest call ended.
    end_ns: i64,
    next_mark: u64,
    open_requests: u64,
    /// For the channels that are listed, by whether the rank sends on them.
    last_posts_ns: FxHashMap<(u64, bool), i64>,
    /// The same for [`Channel::awaited`].
    awaited: FxHashMap<(u64, bool), u32>,
    debtor: Option<Debtor>,
    samples: Samples,
    ends: Ends,
    follower: Follower,
    blocks: BlockFinder,
    step_ends: StepEndFinder,
    contacts: Contacts,
    links: LinkFinder,
    /// By communicator, in a forward survey.
    meetings: FxHashMap<u64, u32>,
    is_sampled: bool,
    /// Those of earlier chunks, if any are listed.
    read_events: u64,
}

impl<'a> Surveyor<'a> {
    pub fn new(spec: &'a SurveySpec, rank: u32, shared: &'a mut Shared) -> Self {
        // Multiples of the golden ratio spread evenly, so that ranks in step leave marks steadily.
        let turn = u128::from(rank.wrapping_mul(0x9e37_79b9));
        let next_mark = ((turn * u128::from(spec.mark_calls)) >> 32) as u64;
        let (found, meter, end_ns, open_requests, samples) = Default::default();
        let rank = RankSurvey { rank, ..RankSurvey::default() };
        Self {
            shared,
            weights: Vec::new(),
            spec,
            found,
            step: Step::NONE,
            meter,
            end_ns,
            next_mark,
            open_requests,
            last_posts_ns: FxHashMap::default(),
            awaited: FxHashMap::default(),
            debtor: Debtor::new(&spec.debts, rank.rank),
            samples,
            ends: Ends::default(),
            follower: Follower::default(),
            blocks: BlockFinder::default(),
            step_ends: StepEndFinder::default(),
            contacts: Contacts::default(),
            links: LinkFinder::default(),
            meetings: FxHashMap::default(),
            read_events: 0,
            is_sampled: spec.forward.as_ref().is_none_or(|own| own.sampled_ns.is_some()),
            rank,
        }
    }

    /// Appends its state between two chunks, without samples and all that grows with the trace.
    pub fn save(&self, bytes: Vec<u8>) -> Vec<u8> {
        let (Shared { paths, regions, collectives, holding, .. }, found) =
            (&*self.shared, &self.found);
        let state = (
            (paths, regions, collectives, holding.without_evidence()),
            (&found.steps, &found.counters, &found.orders, found.polling_loops, found.balance),
            (found.unsized_shares, &found.sizes, &self.step_ends),
            (&self.rank, self.step, &self.meter, self.end_ns, self.next_mark, self.open_requests),
            (self.ends.most_closes, &self.blocks, &self.contacts, &self.links, &self.meetings),
        );
        postcard::to_extend(&state, bytes).expect("a surveyor is plain data")
    }

    pub fn resume(&mut self, saved: &[u8], reader: &Reader) -> Option<()> {
        let (Shared { paths, regions, collectives, holding, .. }, found) =
            (&mut *self.shared, &mut self.found);
        (
            (*paths, *regions, *collectives, *holding),
            (found.steps, found.counters, found.orders, found.polling_loops, found.balance),
            (found.unsized_shares, found.sizes, self.step_ends),
            (self.rank, self.step, self.meter, self.end_ns, self.next_mark, self.open_requests),
            (self.ends.most_closes, self.blocks, self.contacts, self.links, self.meetings),
        ) = postcard::from_bytes(saved).ok()?;
        for &Counter { role, channel, posted, probed, unended, .. } in &reader.counters {
            if self.spec.census.lists(channel) {
                let closed = (posted + u32::from(probed)).saturating_sub(unended);
                self.awaited.insert((channel, role.sends()), closed);
            }
        }
        self.debtor.iter_mut().for_each(|debtor| debtor.resume(&reader.counters));
        Some(())
    }

    /// Counts a meeting, and says whether it is to be noted.
    fn notes_meeting(&mut self, comm: u64) -> bool {
        let Some(forward) = &self.spec.forward else { return true };
        let count = self.meetings.entry(comm).or_default();
        *count += 1;
        (*count - 1).is_multiple_of(forward.meeting_strides.get(&comm).map_or(1, |&stride| stride))
    }

    /// Seeks the steps of a rank, unless it marks them. The rest is left until they are settled.
    pub fn glance(mut self, mut source: Source) -> Result<Option<Survey>, BuildError> {
        let Some(choice) = &self.spec.seek_steps else { return Ok(None) };
        let (mut seeker, mut body) = (Seeker::new(choice), ChunkBody::default());
        let mut counts = FxHashMap::<u64, u32>::default();
        while source.next(&mut body)? {
            if body.step.iter().fold(false, |any, &step| any | (step != Step::NONE)) {
                return Ok(None);
            }
            seeker.read(&body, source.erased_steps());
            if self.spec.reading.is_running {
                self.rank.computed_at_ns =
                    crate::steps::computed_at_ns(&body).or(self.rank.computed_at_ns);
                let comms = crate::trim::collective_comms(&body);
                for comm in body.shape.iter().filter_map(|&shape| comms[shape as usize]) {
                    *counts.entry(comm).or_default() += 1;
                }
            }
            self.read_notes(&mut body);
            self.rank.events += body.len() as u64;
        }
        self.rank.comms = counts.into_iter().collect();
        self.rank.clues = Some(Box::new(seeker.finish()));
        clock::thin(&mut self.rank.clock, self.spec.reading.was_accepted);
        Ok(Some(Survey { ranks: vec![self.rank], is_glance: true, ..self.found }))
    }

    fn read_notes(&mut self, body: &mut ChunkBody) {
        let notes = std::mem::take(&mut body.notes);
        self.rank.host = self.rank.host.take().or(notes.host);
        self.rank.clock.extend(notes.clock);
        if let Some(report) = notes.report {
            let (at_ns, lasted_ns) = (report.at.0, report.lasted.0);
            let is_in_call = matches!(report.doing, Doing::InCall | Doing::Polling);
            let outside_ns = if is_in_call { at_ns.saturating_sub(lasted_ns) } else { at_ns };
            self.rank.has_finalized |= report.doing == Doing::Finalized;
            self.rank.reported_ns = self.rank.reported_ns.max(Some(at_ns));
            self.rank.outside_mpi_ns = (lasted_ns >= SAVED_AFTER_NS).then_some(outside_ns);
        }
        self.shared.paths.extend(notes.regions);
        for (name, amount) in notes.counters {
            self.rank.cut_off |= name == "defect: ranks cut off" && amount > 0;
            self.rank.is_kept |= name == KEPT_RANKS && amount > 0;
            self.found.count(name, amount);
        }
    }

    pub fn read_chunk(&mut self, body: &mut ChunkBody) {
        self.blocks.read_chunk(body);
        if let Some(spans) = self.spec.listed_spans.get(self.rank.rank as usize) {
            let place = (self.rank.rank, self.read_events);
            self.found.listed.extend(clock::Listed::all_in(body, place, spans));
            self.read_events += body.len() as u64;
        }
        self.read_notes(body);
        let since_ns = match self.spec.forward {
            Some(_) if self.rank.calls == 0 => i64::MIN,
            Some(_) => self.end_ns,
            None => 0,
        };
        for shape in &body.shapes {
            let new = RegionUse { has_compute: false, since_ns };
            self.shared.regions.entry(shape.region).or_insert(new).has_compute |=
                shape.op == Op::Compute;
        }
    }

    pub fn read_batch(&mut self, batch: &Batch) {
        if let (0, Some(first)) = (self.rank.calls, batch.start.first()) {
            (self.rank.start_ns, self.end_ns) = (first.0, first.0);
        }
        if batch.begins_chunk {
            self.weights.clear();
        }
        let weigh = |route| Weight::of(route, self.spec);
        let routes = &batch.routes[self.weights.len()..];
        self.weights.extend(routes.iter().map(weigh));
        let sizes = batch.routes.iter().map(size_bit).fold(0, |all, bit| all | bit);
        *self.found.sizes.entry(sizes).or_default() += batch.kind.len() as u64;
        if let Some(length_ns) = self.spec.forward.as_ref().and_then(|own| own.sampled_ns)
            && !batch.kind.is_empty()
        {
            let until_ns = self.rank.start_ns + length_ns;
            self.found.unsampled_from_ns = Some(until_ns);
            self.is_sampled = self.end_ns < until_ns;
        }
        self.shared.collectives.extend(routes.iter().filter_map(|route| match route.role {
            Role::Collective(kind) if route.peer != SPARSE => Some((route.comm, kind)),
            _ => None,
        }));
        for route in routes.iter().filter(|route| route.tag > 0 && route.peer != SPARSE) {
            if matches!(route.role, Role::Collective(kind) if kind != Collective::Scan) {
                let hash = member_hash(self.rank.rank, route.tag);
                self.found.orders.insert(route.comm, (1, hash));
            }
        }
        let (first_call, calls) = (self.rank.calls, batch.kind.len());
        while let Some(start) = batch.start.get((self.next_mark - first_call) as usize) {
            self.found.marks.push(start.0);
            self.next_mark += self.spec.mark_calls;
        }
        for (step, own) in batch.steps(0..calls) {
            if step != self.step {
                self.enter_step(step);
                self.step_ends.end_step(self.end_ns);
            }
            self.step_ends.read(batch, own.clone());
            self.rank.last_step_calls += own.len() as u64;
            self.end_ns = batch.end[own.end - 1].0;
            self.blocks.read(batch, step, own);
        }
        self.read_calls(batch);
        self.debtor.iter_mut().for_each(|debtor| debtor.read(batch));
        self.rank.calls += calls as u64;
        self.rank.halves += batch.halves.len() as u64;
    }

    fn read_calls(&mut self, batch: &Batch) {
        let (kinds, sums) = (batch.kinds.items.as_slice(), self.ends.count(batch));
        self.rank.events += batch.kind.len() as u64;
        self.links.read(self.rank.first_step, batch, &self.ends.all);
        if self.spec.reading.is_running || self.spec.reading.partial {
            self.contacts.read(self.rank.rank, batch, &self.ends.all);
        }
        let exchanges = |&kind: &u32| kinds[kind as usize].opens + kinds[kind as usize].closes > 0;
        let last = batch.kind.iter().rposition(exchanges);
        self.rank.exchanged_ns = last.map(|at| batch.end[at].0).or(self.rank.exchanged_ns);
        if kinds.iter().any(|kind| kind.events > 1) {
            for more in batch.kind.iter().map(|&kind| kinds[kind as usize].events - 1) {
                self.rank.events += u64::from(more);
                self.found.polling_loops += u64::from(more > 0);
            }
        }
        let (weights, mut balance) = (std::mem::take(&mut self.weights), self.found.balance);
        let (mut call, mut detached) = (0, 0);
        for (index, half) in batch.halves.iter().enumerate() {
            let weight = &weights[half.route as usize];
            let key = weight.channel.key(half.number);
            balance = balance.wrapping_add(weight.balance);
            if key <= weight.watched_below {
                call = posting_call(&self.ends.all, call, index as u32);
                let closed = call.checked_sub(1).map_or(0, |before| self.ends.all[before][1]);
                let open = self.open_requests + index as u64 - detached - u64::from(closed);
                self.note(batch, (index, call), key, (balance, open));
            }
            detached += u64::from(half.detached);
        }
        (self.weights, self.found.balance) = (weights, balance);
        self.open_requests =
            self.open_requests + u64::from(sums[0]) - detached - u64::from(sums[1]);
        if !self.is_sampled {
            return;
        }
        self.follower.close(batch, &self.ends.all, &mut self.shared.holding);
        let (rank, first_call) = (self.rank.rank, self.rank.calls);
        self.samples.read(self.spec, (rank, first_call), (batch, &self.ends.all), &mut self.found);
    }

    fn enter_step(&mut self, step: Step) {
        let left = std::mem::replace(&mut self.step, step);
        if left != Step::NONE {
            self.rank.finished = Some((left, self.end_ns));
        }
        self.meter.enter(step, self.end_ns);
        self.rank.left_last_step = step == Step::NONE;
        if step != Step::NONE {
            let calls = std::mem::take(&mut self.rank.last_step_calls);
            self.rank.first_step.get_or_insert(step);
            let before = self.rank.last_step.replace(step).map(|_| calls);
            self.rank.fewest_step_calls =
                self.rank.fewest_step_calls.into_iter().chain(before).min();
            self.rank.most_step_calls = self.rank.most_step_calls.max(before);
            match self.found.steps.last_mut() {
                Some(run) if run.end == step.0 => run.end += 1,
                _ => self.found.steps.push(step.0..step.0 + 1),
            }
        }
    }

    /// Takes a closer look at the half at `index`, when so many requests were `open` before it.
    #[inline(never)]
    fn note(
        &mut self,
        batch: &Batch,
        (index, call): (usize, usize),
        key: u64,
        (balance, open): (u64, u64),
    ) {
        let (half, calls_before, call) =
            (batch.halves[index], self.rank.calls + call as u64, batch.call(call));
        let route = &batch.routes[half.route as usize];
        let Reading { limits, is_running, .. } = &self.spec.reading;
        let is_unfinished = *is_running && half.detached;
        let closes = if is_unfinished { call.kind.opens } else { call.kind.closes };
        let is_whole =
            || !is_running || limits.get(&route.channel).is_none_or(|&it| half.number < it);
        match route.role {
            Role::Collective(kind)
                if synchronises(kind)
                    && is_lone_collective(&Kind { closes, ..call.kind }, route)
                    && is_whole()
                    && self.notes_meeting(route.comm) =>
            {
                // Other members may list one that is sparse or empty here, so it is listed as left early.
                let is_sparse = route.peer == SPARSE || route.role.is_empty(route.tag, route.bytes);
                let open = open.wrapping_mul(OPEN_REQUEST_WEIGHT);
                self.found.meetings.entry(route.comm).or_default().push(Meeting {
                    number: half.number,
                    kind,
                    bytes: route.bytes,
                    first_entry_ns: call.start_ns,
                    last_entry_ns: call.start_ns,
                    first_exit_ns: if is_sparse || is_unfinished {
                        -MAX_TIME.0
                    } else {
                        call.end_ns
                    },
                    last_exit_ns: call.end_ns,
                    binds: binds(kind, route.bytes) && !is_unfinished,
                    balance: balance.wrapping_add(open),
                    calls_before,
                });
            }
            _ => {}
        }
        // Nothing else takes a size of 0 for a share of nothing.
        let is_unsized =
            route.role.is_empty(Part::EMPTY_TAG, route.bytes) && route.tag != Part::EMPTY_TAG;
        self.found.unsized_shares += u64::from(is_unsized && route.peer != SPARSE);
        if route.role.collects_shares() || route.role == Role::Collective(Collective::Sync) {
            let rank = (self.rank.rank, self.spec.reading.ranks);
            self.follower.post(
                rank,
                (batch, index, key),
                &call,
                (&mut self.shared.holding, self.is_sampled),
            );
        }
        if self.spec.census.lists(route.channel) {
            self.last_posts_ns.insert((route.channel, route.role.sends()), call.start_ns);
            if !half.detached {
                self.awaited.insert((route.channel, route.role.sends()), half.number + 1);
            }
        }
        let is_within =
            |spans: &Vec<[i64; 2]>| spans.iter().any(|it| (it[0]..it[1]).contains(&call.start_ns));
        if key <= self.spec.sample_below
            && self.is_sampled
            && self.spec.sampled_spans.get(self.rank.rank as usize).is_none_or(is_within)
        {
            self.samples.want(index);
        }
    }

    pub fn finish(mut self, reader: &Reader) -> Survey {
        self.rank.most_closes = self.ends.most_closes;
        self.rank.most_let_go = reader.most_let_go;
        self.rank.contacts = self.contacts.finish();
        self.rank.links = self.links.finish(self.rank.first_step, self.rank.last_step);
        self.found.step_ends = std::mem::take(&mut self.step_ends.found);
        let blocks = self.blocks.finish();
        self.rank.blocks = FxBuildHasher.hash_one(&blocks);
        self.found.blocks.insert(self.rank.blocks, blocks);
        let (rank, mut peers) = (self.rank.rank, FxHashMap::<u32, u32>::default());
        let mut unreceived_probes = 0;
        for route @ &Counter { tag, comm, posted, probed, freed, unended, .. } in &reader.counters {
            let last_post_ns =
                [true, false].map(|sends| self.last_posts_ns.get(&(route.channel, sends)).copied());
            let awaited = [true, false]
                .map(|sends| self.awaited.get(&(route.channel, sends)).copied().unwrap_or(0));
            let is_open = self.spec.reading.is_running && unended > 0;
            let side = Channel {
                tag,
                comm,
                awaited,
                is_open,
                freed,
                probed,
                last_post_ns,
                ..Channel::default()
            };
            let side = match route.role {
                Role::Collective(_) => {
                    self.rank.comms.extend((posted > 0).then_some((route.comm, posted)));
                    self.rank.open_collectives.extend(is_open.then_some((route.comm, unended)));
                    continue;
                }
                role if role.sends() => {
                    self.found.sends += u64::from(posted);
                    *peers.entry(route.peer).or_default() += posted;
                    Channel { from: rank, to: route.peer, sends: posted, ..side }
                }
                _ => Channel { from: route.peer, to: rank, receives: posted, ..side },
            };
            unreceived_probes += u64::from(probed);
            self.shared.counts.count(&self.spec.census, route.channel, side);
        }
        self.found.balance = self.found.balance.wrapping_add(unreceived_probes);
        self.found.has_idle_polls = reader.has_idle_polls();
        self.found.has_mixed_waits = reader.has_mixed_waits();
        self.rank.listened = reader.listened();
        self.found.pauses = reader.pauses();
        self.found.long_pauses = reader.long_pauses();
        self.found.polled_work = reader.polled_work();
        (self.found.vain_probing, self.rank.nameless) = (reader.vain_probing(), reader.nameless);
        self.rank.end_ns = self.end_ns;
        self.rank.owing = self.debtor.map(Debtor::finish).unwrap_or_default();
        self.rank.loose = reader.loose_ends();
        self.rank.peers = peers.into_iter().collect();
        self.rank.peers.sort_unstable_by_key(|&(peer, messages)| (Reverse(messages), peer));
        self.rank.peers.truncate(MAX_PEERS);
        self.rank.peers.shrink_to_fit();
        self.rank.pace =
            self.meter.finish(self.end_ns, &self.found.steps, &mut self.found.step_lists);
        if self.spec.is_of_lead_in() {
            // They would be half of what the leader has to collect, and decide nothing there.
            (self.rank.pace, self.rank.links) = Default::default();
        } else if self.spec.forward.is_none() {
            self.rank.pace.forget_early_steps();
        }
        clock::thin(&mut self.rank.clock, self.spec.reading.was_accepted);
        for meetings in self.found.meetings.values_mut().filter(|_| self.spec.forward.is_none()) {
            // An odd stride visits both collectives of a loop that has two.
            let stride = (meetings.len() as u64).div_ceil(self.spec.max_meetings) | 1;
            *meetings = meetings.iter().copied().step_by(stride as usize).collect();
        }
        Survey { ranks: vec![self.rank], ..self.found }
    }
}

fn is_lone_collective(call: &Kind, route: &Route) -> bool {
    matches!(call.op, Op::Collective(_))
        && call.opens == call.closes
        && (call.opens == 1 || route.peer == SPARSE)
}

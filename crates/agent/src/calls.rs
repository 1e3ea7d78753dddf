//! Turns MPI's handles and local ranks into a call's operation and parts.
//!
//! What a trace cannot describe is counted by name, and its event is marked.

use ripplecast_trace::setup::{MPICH_SHORT_REDUCE_BYTES, OWN_REDUCES};
use ripplecast_trace::{
    Collective, CommId, Nanos, Op, Part, PartKind, RankId, Unmodelled, WriteError,
};
use rustc_hash::FxHashMap;

use crate::communicators::{Comm, Communicators};
use crate::rank::{Call, Hello, RawPart};
use crate::requests::{Handle, Purpose, Requests, UNKNOWN_SENDERS};
use crate::sites::Site;
use crate::timeline::{Pattern, Timeline};
use crate::wire::{
    ANY, CALLER, MAX_SPARSE_PEERS, NOT_SKIPPED, OWN_OPERATION, UNEVEN, mode, part, verb,
};

const TOO_MANY_PEERS: &str = "not modelled: sparse all-to-alls with too many peers";

pub struct Calls {
    pub communicators: Communicators,
    rank: RankId,
    /// MPICH and its relatives leave the status of an `MPI_Isendrecv` as an earlier request had it.
    has_sendrecv_status: bool,
    requests: Requests,
    persistent: FxHashMap<u64, (Vec<Part>, Purpose)>,
    /// By message. Another thread may be given a handle before the receive that freed it is read.
    probed: FxHashMap<u64, Vec<Probed>>,
}

/// A message that a matched probe has set aside.
struct Probed {
    /// None if it has been received already, as far as the trace goes.
    receive: Option<Part>,
    /// When the probe returned, and where it ends on the timeline.
    made: Nanos,
    placed: Nanos,
}

fn collective(kind: u8) -> Option<Collective> {
    Some(match kind {
        part::BARRIER => Collective::Barrier,
        part::BCAST => Collective::Bcast,
        part::REDUCE => Collective::Reduce,
        part::ALLREDUCE => Collective::Allreduce,
        part::GATHER => Collective::Gather,
        part::SCATTER => Collective::Scatter,
        part::ALLGATHER => Collective::Allgather,
        part::ALLTOALL => Collective::Alltoall,
        part::SCAN => Collective::Scan,
        part::SYNC => Collective::Sync,
        _ => return None,
    })
}

/// The call's operation, given the first thing that it starts.
fn op(call: &Call, first: Option<u8>) -> Op {
    let pick = |blocking, other| if call.mode == mode::IMMEDIATE { other } else { blocking };
    match (call.verb, first) {
        _ if call.mode == mode::PERSISTENT => Op::Other,
        (verb::SEND, Some(part::SYNC_SEND)) => pick(Op::Ssend, Op::Issend),
        (verb::SEND, Some(part::BUFFERED_SEND)) => pick(Op::Bsend, Op::Ibsend),
        (verb::SEND, _) => pick(Op::Send, Op::Isend),
        (verb::RECV, _) => pick(Op::Recv, Op::Irecv),
        (verb::SENDRECV, _) => pick(Op::Sendrecv, Op::Start),
        (verb::COLLECTIVE, Some(kind)) => {
            let kind = collective(kind).unwrap_or(Collective::Alltoall);
            pick(Op::Collective(kind), Op::Icollective(kind))
        }
        (verb::WAIT, _) => Op::Wait,
        (verb::TEST, _) => Op::Test,
        (verb::PROBE, _) => Op::Probe,
        (verb::START, _) => Op::Start,
        (verb::FLUSH, _) => Op::Flush,
        (verb::DETACH, _) => Op::BufferDetach,
        _ => Op::Other,
    }
}

impl Calls {
    pub fn new(hello: &Hello) -> Self {
        Self {
            communicators: Communicators::new(hello),
            rank: hello.rank,
            has_sendrecv_status: hello.mpi.starts_with("Open MPI"),
            requests: Requests::default(),
            persistent: FxHashMap::default(),
            probed: FxHashMap::default(),
        }
    }

    /// Puts a call on the timeline.
    pub fn add(
        &mut self,
        timeline: &mut Timeline,
        site: &Site,
        call: &Call,
    ) -> Result<(), WriteError> {
        timeline.during_call(call.start, |timeline| {
            let (op, posted) = self.translate(timeline, site, call, call.start);
            timeline.call(op, site, posted, call.end)
        })?;
        if timeline.is_concurrent() {
            for (message, posted) in timeline.just_received() {
                self.requests.overtake(message, posted, [call.start, call.end]);
            }
        }
        Ok(())
    }

    /// Puts a call's messages after the rank's last event. It takes no time and waits for nothing.
    /// They are posted no later than `latest`.
    pub fn add_in_background(
        &mut self,
        timeline: &mut Timeline,
        site: &Site,
        call: &Call,
        latest: Option<Nanos>,
    ) -> Result<(), WriteError> {
        // A matched probe takes its message when it returns.
        let own = if call.mode == mode::MESSAGE { call.end } else { call.start };
        let posted = timeline.outside_polls(latest.unwrap_or(own).min(own).min(timeline.now()));
        timeline.during_call(call.start, |timeline| self.post_only(timeline, site, call, posted))
    }

    fn post_only(
        &mut self,
        timeline: &mut Timeline,
        site: &Site,
        call: &Call,
        posted: Nanos,
    ) -> Result<(), WriteError> {
        let first = timeline.parts_end();
        let (_, posted) = self.translate(timeline, site, call, posted);
        let ending = |kind, number| Part { kind, ..Part::complete(number) };
        let mut ends = Vec::new();
        for mut part in timeline.take_back(first) {
            match (part.kind, part.request) {
                (PartKind::Probe, _) => continue,
                (PartKind::Complete, Some(number)) => {
                    ends.push(ending(PartKind::Freed, number));
                    continue;
                }
                // These wait for their message, so a plain receive takes their place.
                (PartKind::Matched, Some(number)) => {
                    ends.push(ending(PartKind::Cancelled, number));
                    (part.kind, part.request) = (PartKind::Recv, None);
                }
                (PartKind::MatchedProbe, Some(number)) => {
                    let probed = self.probed.get_mut(&call.handle).and_then(|all| all.last_mut());
                    probed.into_iter().for_each(|probed| probed.receive = None);
                    self.requests.numbers.free(number);
                    (part.kind, part.request) = (PartKind::Recv, None);
                }
                _ => {}
            }
            if part.request.is_none() && !matches!(part.kind, PartKind::From | PartKind::To) {
                ends.push(ending(PartKind::Freed, *part.request.insert(timeline.fresh_request())));
                if part.kind == PartKind::Recv && timeline.overlaps(posted) {
                    let (first, _) = timeline.queue_up(part, Pattern::of(&part), posted);
                    first.into_iter().for_each(|post| timeline.part(post));
                    continue;
                }
            }
            timeline.part(part);
        }
        ends.into_iter().for_each(|end| timeline.part(end));
        match timeline.parts_end() > first {
            true => timeline.call(Op::Start, site, posted.min(timeline.now()), timeline.now()),
            false => Ok(()),
        }
    }

    /// Gives the timeline a call's parts. Returns its operation, and when they are posted, which is
    /// not before `posted`.
    #[inline(always)]
    fn translate(
        &mut self,
        timeline: &mut Timeline,
        site: &Site,
        call: &Call,
        mut posted: Nanos,
    ) -> (Op, Nanos) {
        (self.requests.start, self.requests.end) = (call.start, call.end);
        let (first, mut purpose) = (timeline.parts_end(), Purpose::default());
        let (mut modelled, mut awaited) = (call.verb != verb::UNMODELLED, None);
        let mut parts = call.parts;
        (self.requests.posted, self.requests.moves) = (posted, timeline.overlaps(posted));
        let too_wide = parts.len() > 1 + MAX_SPARSE_PEERS && self.is_too_wide(&parts[0]);
        if too_wide {
            timeline.writer.count(TOO_MANY_PEERS, 1);
            parts = &parts[..1];
        }
        for mut raw in parts.iter().map(RawPart::from) {
            match raw.kind {
                part::DONE | part::DONE_CANCELLED => {
                    awaited = self.end_request(timeline, site, call, raw).or(awaited);
                }
                part::FREE => {
                    self.end_request(timeline, site, call, raw);
                    self.persistent.remove(&raw.handle);
                }
                part::CANCEL => self.requests.cancel(raw),
                part::REPLACED => {
                    let mut old = self.persistent.remove(&raw.bytes);
                    old.iter_mut().for_each(|(_, purpose)| purpose.set_up = Some(call.end));
                    self.persistent.extend(old.map(|old| (raw.handle, old)));
                }
                part::START => {
                    let first = timeline.parts_end();
                    let Some((parts, purpose)) = self.persistent.get(&raw.handle) else {
                        modelled = false;
                        continue;
                    };
                    parts.iter().for_each(|&part| timeline.part(part));
                    self.requests.begin(timeline, raw.handle, first, purpose.clone());
                }
                part::PROBED_RECV => posted = posted.max(self.receive_probed(timeline, raw, call)),
                _ => {
                    if too_wide {
                        (raw.kind, raw.bytes) = (part::ALLTOALL, raw.bytes.max(1));
                    }
                    modelled &= self.post(timeline, raw, call, first, &mut purpose).is_some();
                }
            }
        }
        let moved = timeline.parts_end() > first;
        let mut is_probe = call.mode == mode::MESSAGE;
        // A receive that has ended goes ahead of the open ones that raced with it.
        if moved
            && timeline.is_concurrent()
            && let Some(part) = timeline.held_part(timeline.parts_end() - 1)
            && (is_probe || part.kind == PartKind::Recv && call.mode == mode::BLOCKING)
            && part.request.is_none()
            && let Some(rival) = self.requests.first_rival(part)
        {
            // A probe has its place at its end, so a plain receive stands in for it.
            (part.kind, is_probe) = (PartKind::Recv, false);
            posted = posted.min(rival - Nanos(1));
        }
        purpose.unmodelled = (!modelled).then_some(site.family);
        let unmodelled = if call.verb == verb::FAILED {
            timeline.writer.count(&format!("not modelled: {} calls that failed", site.call), 1);
            Some(Unmodelled::Other)
        } else if !modelled {
            timeline.writer.count(&format!("not modelled: {} calls", site.call), 1);
            purpose.unmodelled
        } else {
            awaited
        };
        let op = match (unmodelled, site.function) {
            (Some(family), _) if !moved => Op::Unmodelled(family),
            (_, Some(function)) if moved => Op::Named(function),
            _ => op(call, parts.first().filter(|_| moved).map(|words| words[0] as u8)),
        };
        match call.mode {
            mode::IMMEDIATE => self.requests.begin(timeline, call.handle, first, purpose),
            mode::PERSISTENT => {
                purpose.set_up = Some(call.end);
                self.persistent.insert(call.handle, (timeline.take_back(first), purpose));
            }
            mode::MESSAGE => {
                let (made, placed) = (call.end, call.end.max(timeline.now()));
                if let Some(part) = timeline.held_part(first) {
                    let receive = is_probe.then(|| {
                        part.kind = PartKind::MatchedProbe;
                        part.request = Some(self.requests.numbers.take());
                        Part { kind: PartKind::MatchedRecv, ..*part }
                    });
                    self.probed.entry(call.handle).or_default().push(Probed {
                        receive,
                        made,
                        placed,
                    });
                }
            }
            _ => {}
        }
        (op, posted)
    }

    #[inline(always)]
    fn end_request(
        &mut self,
        timeline: &mut Timeline,
        site: &Site,
        call: &Call,
        raw: RawPart,
    ) -> Option<Unmodelled> {
        // Only threads that call MPI at once can have two requests open under a handle that is not shared.
        let handle = timeline.is_concurrent().then(|| Handle {
            is_kept: call.verb == verb::LOCAL && raw.kind == part::DONE_CANCELLED || site.peeks,
            set_up: (self.persistent.get(&raw.handle))
                .and_then(|(_, purpose)| purpose.set_up.filter(|&at| at <= call.start)),
        });
        self.requests.end(timeline, raw, handle.unwrap_or_default())
    }

    /// Whether a call with many parts is an all-to-all that cannot name its peers. Between groups, the
    /// library has decided that.
    #[cold]
    fn is_too_wide(&self, first: &[u64; 3]) -> bool {
        let RawPart { kind, handle, .. } = first.into();
        kind == part::SPARSE_ALLTOALL
            && self.communicators.get(handle).is_none_or(|comm| !comm.members.inter)
    }

    /// Returns the earliest time at which the receive can have begun.
    fn receive_probed(&mut self, timeline: &mut Timeline, raw: RawPart, call: &Call) -> Nanos {
        let Some(all) = self.probed.get_mut(&raw.handle) else { return Nanos::ZERO };
        let own = all.remove(all.iter().rposition(|it| it.made <= call.start).unwrap_or(0));
        if all.is_empty() {
            self.probed.remove(&raw.handle);
        }
        let Some(part) = own.receive else { return Nanos::ZERO };
        timeline.part(part);
        if let (Some(number), mode::BLOCKING) = (part.request, call.mode) {
            timeline.part(Part::complete(number));
            self.requests.numbers.free(number);
        }
        own.placed
    }

    /// Adds what `raw` starts to the timeline, or returns None if a trace cannot describe it.
    /// `first` is the number of the call's first part.
    fn post(
        &self,
        timeline: &mut Timeline,
        raw: RawPart,
        call: &Call,
        first: u64,
        purpose: &mut Purpose,
    ) -> Option<()> {
        let comm = self.communicators.get(raw.handle)?;
        let (mut peer, mut tag, mut id) = (comm.world_rank(raw.peer), raw.tag, comm.id);
        let kind = match raw.kind {
            part::SEND => PartKind::Send,
            part::SYNC_SEND => PartKind::SyncSend,
            part::BUFFERED_SEND => PartKind::BufferedSend,
            part::PROBE => PartKind::Probe,
            part::RECV => {
                if call.mode != mode::BLOCKING {
                    let wildcard = raw.peer < 0 || raw.tag < 0;
                    if wildcard {
                        (peer, tag) = (Some(RankId::NONE), 0);
                    }
                    if call.verb == verb::RECV || wildcard && self.has_sendrecv_status {
                        purpose.learns = Some(comm.clone());
                        let (peer, tag) =
                            (comm.world_rank(raw.peer), (raw.tag >= 0).then_some(raw.tag));
                        let is_alone = call.verb == verb::RECV;
                        purpose.asks = is_alone.then_some(Pattern { comm: id, peer, tag });
                    } else if wildcard {
                        timeline.writer.count(UNKNOWN_SENDERS, 1);
                    }
                }
                PartKind::Recv
            }
            part::NEIGHBOUR_SEND | part::NEIGHBOUR_RECV => {
                id = comm.neighbourhood;
                if raw.kind == part::NEIGHBOUR_SEND { PartKind::Send } else { PartKind::Recv }
            }
            part::FROM | part::TO => {
                id = timeline.held_part(first)?.comm;
                if raw.kind == part::FROM { PartKind::From } else { PartKind::To }
            }
            _ if comm.members.size == 1 && !comm.members.inter => return Some(()),
            _ => {
                if raw.tag == OWN_OPERATION && raw.bytes > MPICH_SHORT_REDUCE_BYTES {
                    timeline.writer.count(OWN_REDUCES, 1);
                }
                if raw.kind == part::ALLTOALL && raw.tag == UNEVEN {
                    timeline.writer.count(TOO_MANY_PEERS, 1);
                }
                let id = if call.mode == mode::PERSISTENT { comm.persistent() } else { id };
                timeline.part(self.collective_part(comm, id, raw)?);
                return Some(());
            }
        };
        timeline.part(Part { kind, peer: peer?, tag, comm: id, bytes: raw.bytes, request: None });
        Some(())
    }

    fn collective_part(&self, comm: &Comm, id: CommId, raw: RawPart) -> Option<Part> {
        use Collective::{Bcast, Gather, Reduce, Scan, Scatter, Sync};
        let part = |kind| Part { comm: id, bytes: raw.bytes, ..Part::new(kind) };
        if raw.kind == part::SPARSE_ALLTOALL {
            let tag = if comm.members.inter { Part::BETWEEN_GROUPS_TAG } else { 0 };
            return Some(Part { tag, ..part(PartKind::SparseAlltoall) });
        }
        let kind = collective(raw.kind)?;
        let peer = match (kind, raw.peer) {
            (Bcast | Reduce | Gather | Scatter, CALLER) => self.rank,
            (Bcast | Reduce | Gather | Scatter, root) if root != ANY => comm.world_rank(root)?,
            _ => RankId::NONE,
        };
        // Between two groups, a rank hears only from the other one.
        let kind = match kind {
            _ if !comm.members.inter || raw.tag == UNEVEN => kind,
            Bcast | Scatter => Scatter,
            Reduce | Gather => Gather,
            _ => Sync,
        };
        let tag = match &*comm.members {
            members if kind == Scan => members.place as i32,
            members if members.inter || kind == Sync || id == CommId::WORLD => 0,
            members => Part::order_tag((!members.ascend).then_some(members.place)),
        };
        let own = Part { peer, tag, ..part(PartKind::Collective(kind)) };
        Some(if raw.tag == NOT_SKIPPED { own } else { own.with_size(raw.bytes) })
    }
}

#[test]
fn a_hub_between_two_groups_names_all_of_its_peers() {
    use ripplecast_trace::{ChunkBody, MemoryTrace};

    use crate::rank::{Rank, Record};
    use crate::wire::record;

    let (trace, rank, start, mpi) = (MemoryTrace::default(), RankId(0), Nanos(0), String::new());
    let hello =
        Hello { rank, ranks: 1002, start, world: 0, own: 1, process: 0, main_thread: 0, mpi };
    let mut rank = Rank::new(&hello, "host", &trace);
    let mut take = |kind, aux, words: &[u64]| rank.take(&Record { kind, aux, words }).unwrap();
    take(record::SITE, 0, &[0, u64::from_le_bytes(*b"MPI_X\n\0\0")]);
    take(record::COMM, 2, &Vec::from_iter([7, 0, 0].into_iter().chain(0..1002)));
    let call =
        [verb::COLLECTIVE.into(), 10, 20, 0, part::SPARSE_ALLTOALL.into(), u32::MAX.into(), 7];
    let peers = (1..1000).flat_map(|peer| [4 << 8 | u64::from(part::FROM), peer, 7]);
    take(record::CALL, 0, &Vec::from_iter(call.into_iter().chain(peers)));
    rank.timeline.finish().unwrap();
    let body = ChunkBody::decode(&trace.chunks(RankId(0))[0].bytes).unwrap();
    let named = body.events().flat_map(|it| it.parts).filter(|it| it.kind == PartKind::From);
    assert!(named.map(|it| it.peer.0).eq(3..1002));
}

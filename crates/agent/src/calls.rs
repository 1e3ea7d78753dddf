//! Turns MPI's handles and local ranks into a call's operation and parts.
//!
//! What a trace cannot describe is counted by name, and its event is marked.

use ripplecast_timeline::{Ending, Request};
use ripplecast_trace::setup::{MPICH_SHORT_REDUCE_BYTES, OWN_REDUCES};
use ripplecast_trace::{
    Collective, CommId, Nanos, Op, Part, PartKind, RankId, RankWriter, Unmodelled,
};
use rustc_hash::FxHashMap;

use crate::communicators::{Comm, Communicators};
use crate::handles::{Handles, Purpose, UNKNOWN_SENDERS, Use};
use crate::rank::{Call, Hello, RawPart};
use crate::sites::Site;
use crate::timeline::Line;
use crate::wire::{
    ANY, CALLER, MAX_SPARSE_PEERS, NOT_SKIPPED, OWN_OPERATION, UNEVEN, mode, part, verb,
};

const TOO_MANY_PEERS: &str = "not modelled: sparse all-to-alls with too many peers";

pub struct Calls {
    pub communicators: Communicators,
    rank: RankId,
    /// MPICH and its relatives leave the status of an `MPI_Isendrecv` as an earlier request had it.
    has_sendrecv_status: bool,
    /// Whether the rank has probed for a message that it has yet to receive, while file requests are open.
    has_probed: bool,
    /// How many more polls of files show that they are in no loop with the last poll for a message.
    polls_in_doubt: usize,
    handles: Handles,
    /// Those of the call at hand.
    posts: Vec<Part>,
    persistent: FxHashMap<u64, (Vec<Part>, Purpose)>,
    /// By message. Another thread may be given a handle before the receive that freed it is read.
    probed: FxHashMap<u64, Vec<Probed>>,
}

/// A message that a matched probe has set aside.
struct Probed {
    request: Request,
    message: Part,
    /// When the probe returned.
    made: Nanos,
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
#[inline(always)]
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
            has_probed: false,
            polls_in_doubt: 0,
            handles: Handles::default(),
            posts: Vec::new(),
            persistent: FxHashMap::default(),
            probed: FxHashMap::default(),
        }
    }

    /// Notes that threads may call MPI at once.
    pub fn expect_races(&mut self) {
        self.handles.is_concurrent = true;
    }

    pub fn open_requests(&self) -> usize {
        self.handles.count
    }

    pub fn is_open(&self, handle: u64) -> bool {
        self.handles.is_open(handle)
    }

    /// Those of a call's `requests` that have surely ended by the time that it runs a callback.
    ///
    /// MPICH deletes a freed communicator's attributes once its last request has ended. That explains
    /// the callback if the call has requests on one such communicator, and no generalized one.
    pub fn ends_before_callback(&self, requests: &[[u64; 3]]) -> Vec<[u64; 3]> {
        let handle = |raw: &[u64; 3]| RawPart::from(raw).handle;
        let freed = |raw| {
            self.handles.comm_of(handle(raw)).filter(|&comm| self.communicators.was_freed(comm))
        };
        let comm = requests.iter().find_map(freed);
        let is_explained = requests.iter().all(|raw| {
            !self.handles.is_unmodelled(handle(raw))
                && freed(raw).is_none_or(|own| Some(own) == comm)
        });
        requests.iter().filter(|raw| is_explained && freed(raw).is_some()).copied().collect()
    }

    /// For a persistent request, whether its status tells what it received.
    pub fn persistent_receives(&self, handle: u64) -> Option<bool> {
        self.persistent.get(&handle).map(|(_, purpose)| purpose.learns.is_some())
    }

    /// Gives the timeline a call's parts, and returns its operation.
    #[inline(always)]
    pub fn translate(&mut self, line: &mut Line, site: &Site, call: &Call, is_helper: bool) -> Op {
        self.has_probed = call.verb == verb::PROBE
            || self.has_probed && call.verb != verb::RECV && self.handles.are_only_of_files();
        let polls_files = match self.handles.files {
            0 => {
                self.polls_in_doubt = 0;
                false
            }
            _ => self.note_poll_beside_files(&{ *call }),
        };
        // The commonest calls need none of the lists that any other may.
        let op = match (call.verb, call.mode, call.parts) {
            _ if site.function.is_some() => None,
            (verb::SEND, mode::IMMEDIATE, [raw]) if raw[0] as u8 == part::SEND => {
                self.begin(line, call, RawPart { kind: part::SEND, ..raw.into() })
            }
            (verb::RECV, mode::IMMEDIATE, [raw]) if raw[0] as u8 == part::RECV => {
                self.begin(line, call, RawPart { kind: part::RECV, ..raw.into() })
            }
            // Beside probes, a failed test is a part of their loop.
            (verb::TEST, _, [])
                if polls_files || self.handles.are_only_of_files() && !self.has_probed =>
            {
                Some(Op::Unmodelled(Unmodelled::FileIo))
            }
            (verb::TEST, _, []) => Some(Op::Test),
            (verb::WAIT | verb::TEST, mode::BLOCKING, parts) if call.only_completes() => {
                let mut awaited = None;
                for raw in parts {
                    awaited = self.end_request(line, site, call, raw.into(), is_helper).or(awaited);
                }
                Some(awaited.filter(|_| !line.has_parts()).map_or(op(call, None), Op::Unmodelled))
            }
            _ => None,
        };
        op.unwrap_or_else(|| self.translate_any(line, site, &{ *call }, is_helper))
    }

    /// Returns whether the call polls files, and no message is polled in turn with them.
    #[cold]
    fn note_poll_beside_files(&mut self, call: &Call) -> bool {
        if call.mode == mode::OF_FILES {
            self.polls_in_doubt =
                self.polls_in_doubt.saturating_sub(1 + call.handle as u32 as usize);
        } else if call.is_empty_poll() {
            self.polls_in_doubt = self.handles.files + 1;
        }
        call.mode == mode::OF_FILES && self.polls_in_doubt == 0
    }

    /// Opens the request of one message, unless a trace cannot describe that.
    #[inline(always)]
    fn begin(&mut self, line: &mut Line, call: &Call, raw: RawPart) -> Option<Op> {
        let mut purpose = Purpose::default();
        let part = self.post(&mut line.output.writer, raw, (call, None), &[], &mut purpose)??;
        self.handles.begin_one(line, (call.handle, call.end), part, purpose);
        Some(op(call, Some(raw.kind)))
    }

    #[inline(never)]
    fn translate_any(&mut self, line: &mut Line, site: &Site, call: &Call, is_helper: bool) -> Op {
        let (mut purpose, mut claimed) = (Purpose::default(), None);
        let (mut modelled, mut awaited) = (call.verb != verb::UNMODELLED, None);
        let (mut parts, mut posts) = (call.parts, std::mem::take(&mut self.posts));
        let too_wide = parts.len() > 1 + MAX_SPARSE_PEERS && self.is_too_wide(&parts[0]);
        if too_wide {
            line.output.writer.count(TOO_MANY_PEERS, 1);
            parts = &parts[..1];
        }
        let series = self.persistent_series(call);
        for mut raw in parts.iter().map(RawPart::from) {
            match raw.kind {
                part::DONE | part::DONE_CANCELLED => {
                    awaited = self.end_request(line, site, call, raw, is_helper).or(awaited);
                }
                part::FREE => {
                    self.end_request(line, site, call, raw, is_helper);
                    self.persistent.remove(&raw.handle);
                }
                part::CANCEL => self.handles.cancel(raw),
                part::REPLACED => {
                    let mut old = self.persistent.remove(&raw.bytes);
                    old.iter_mut().for_each(|(_, purpose)| purpose.set_up = Some(call.end));
                    self.persistent.extend(old.map(|old| (raw.handle, old)));
                }
                part::START => match self.persistent.get(&raw.handle) {
                    Some((parts, purpose)) => {
                        let handle = (raw.handle, call.end);
                        self.handles.begin(line, handle, (parts, None), purpose.clone());
                    }
                    None => modelled = false,
                },
                part::PROBED_RECV => claimed = claimed.or_else(|| self.claim(line, raw, call)),
                _ => {
                    if too_wide {
                        (raw.kind, raw.bytes) = (part::ALLTOALL, raw.bytes.max(1));
                    }
                    let writer = &mut line.output.writer;
                    let posted = self.post(writer, raw, (call, series), &posts, &mut purpose);
                    modelled &= posted.is_some();
                    posts.extend(posted.flatten());
                }
            }
        }
        let moved = line.has_parts() || !posts.is_empty();
        purpose.unmodelled = (!modelled).then_some(site.family);
        let unmodelled = if call.verb == verb::FAILED {
            line.output.writer.count(&format!("not modelled: {} calls that failed", site.call), 1);
            Some(Unmodelled::Other)
        } else if !modelled {
            // The word tells these from the file requests that earlier releases did not keep.
            let is_kept = call.mode == mode::IMMEDIATE && site.family == Unmodelled::FileIo;
            let what = if is_kept { "requests" } else { "calls" };
            line.output.writer.count(&format!("not modelled: {} {what}", site.call), 1);
            purpose.unmodelled
        } else {
            awaited
        };
        match (call.mode, &posts[..]) {
            (mode::IMMEDIATE, []) if unmodelled == Some(Unmodelled::FileIo) => {
                let post = (&[Part::FILE_REQUEST][..], None);
                self.handles.begin(line, (call.handle, call.end), post, purpose)
            }
            (mode::IMMEDIATE, posts) => {
                self.handles.begin(line, (call.handle, call.end), (posts, claimed.take()), purpose)
            }
            (mode::PERSISTENT, _) => {
                purpose.set_up = Some(call.end);
                self.persistent.insert(call.handle, (posts.clone(), purpose));
            }
            (mode::MESSAGE, &[message]) => {
                let probed = Probed { request: line.reserve(message), message, made: call.end };
                self.probed.entry(call.handle).or_default().push(probed);
            }
            (_, posts) => posts.iter().for_each(|&part| line.part(part)),
        }
        if let Some(request) = claimed {
            line.end(request, Ending::Complete);
        }
        posts.clear();
        self.posts = posts;
        match (unmodelled, site.function) {
            (Some(family), _) if !moved => Op::Unmodelled(family),
            (_, Some(function)) if moved => Op::Named(function),
            _ => op(call, parts.first().filter(|_| moved).map(|words| words[0] as u8)),
        }
    }

    /// If a call makes a persistent collective: the communicator on which its starts match.
    #[inline]
    fn persistent_series(&self, call: &Call) -> Option<CommId> {
        let first = RawPart::from(call.parts.first().filter(|_| call.mode == mode::PERSISTENT)?);
        let among_neighbours = matches!(first.kind, part::NEIGHBOUR_SEND | part::NEIGHBOUR_RECV);
        let comm = self.communicators.get(first.handle)?;
        (among_neighbours || call.verb == verb::COLLECTIVE)
            .then(|| comm.persistent(among_neighbours))
    }

    #[inline(always)]
    fn end_request(
        &mut self,
        line: &mut Line,
        site: &Site,
        call: &Call,
        raw: RawPart,
        is_helper: bool,
    ) -> Option<Unmodelled> {
        let has_threads = is_helper || line.has_helpers();
        let mut how = Use { start: call.start, has_threads, ..Use::default() };
        // Only threads that call MPI at once can have two requests open under a handle that is not shared.
        if self.handles.is_concurrent {
            how.is_kept =
                call.verb == verb::LOCAL && raw.kind == part::DONE_CANCELLED || site.peeks;
            how.set_up = (self.persistent.get(&raw.handle))
                .and_then(|(_, purpose)| purpose.set_up.filter(|&at| at <= call.start));
        }
        self.handles.end(line, raw, how)
    }

    /// Whether a call with many parts is an all-to-all that cannot name its peers. Between groups, the
    /// library has decided that.
    #[cold]
    fn is_too_wide(&self, first: &[u64; 3]) -> bool {
        let RawPart { kind, handle, .. } = first.into();
        kind == part::SPARSE_ALLTOALL
            && self.communicators.get(handle).is_none_or(|comm| !comm.members.inter)
    }

    /// Starts to receive a message that a matched probe has set aside.
    fn claim(&mut self, line: &mut Line, raw: RawPart, call: &Call) -> Option<Request> {
        let all = self.probed.get_mut(&raw.handle)?;
        let own = all.remove(all.iter().rposition(|it| it.made <= call.start).unwrap_or(0));
        if all.is_empty() {
            self.probed.remove(&raw.handle);
        }
        Some(line.claim(own.request, own.message, false))
    }

    /// What `raw` starts after the call's `posts`, if anything. None if a trace cannot describe it.
    #[inline(always)]
    fn post(
        &self,
        writer: &mut RankWriter,
        raw: RawPart,
        (call, series): (&Call, Option<CommId>),
        posts: &[Part],
        purpose: &mut Purpose,
    ) -> Option<Option<Part>> {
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
                        purpose.is_receive = call.verb == verb::RECV;
                    } else if wildcard {
                        writer.count(UNKNOWN_SENDERS, 1);
                    }
                }
                PartKind::Recv
            }
            // It only names the communicator of an exchange that may have no message.
            part::NEIGHBOUR_SEND if raw.peer == CALLER => return Some(None),
            part::NEIGHBOUR_SEND | part::NEIGHBOUR_RECV => {
                id = series.unwrap_or(comm.neighbourhood);
                if raw.kind == part::NEIGHBOUR_SEND { PartKind::Send } else { PartKind::Recv }
            }
            part::FROM | part::TO => {
                id = posts.first()?.comm;
                if raw.kind == part::FROM { PartKind::From } else { PartKind::To }
            }
            _ if comm.members.size == 1 && !comm.members.inter => return Some(None),
            _ => {
                if raw.tag == OWN_OPERATION && raw.bytes > MPICH_SHORT_REDUCE_BYTES {
                    writer.count(OWN_REDUCES, 1);
                }
                if raw.kind == part::ALLTOALL && raw.tag == UNEVEN {
                    writer.count(TOO_MANY_PEERS, 1);
                }
                return self.collective_part(comm, series.unwrap_or(id), raw).map(Some);
            }
        };
        Some(Some(Part { kind, peer: peer?, tag, comm: id, bytes: raw.bytes, request: None }))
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

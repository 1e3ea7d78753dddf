//! Translates one location's records of communication into parts with world ranks.
//!
//! Requests still have the tracer's numbers here. A record that cannot be translated is counted.

use ripplecast_trace::{
    Collective, CommId, MpiCall, Op, Part, PartKind, Quirk, RankId, Unmodelled,
};
use rustc_hash::FxHashMap;

use super::Archive;
use super::definitions::{Handle, Members};
use super::records::{CollectiveRecord, Message, Mpi, Records};
use crate::calls;
use crate::import::Counters;

const UNKNOWN_PEER: &str = "defect: records with an undefined communicator or peer";
/// More messages than a program holds between probing for them and receiving them.
const MAX_HANDLES: usize = 1 << 16;
/// A communicator's windows and files have orders of their own, under its number with these bits.
const WINDOWS: u64 = 1 << 40;
const FILES: u64 = 1 << 41;
/// OTF2's `MPI_ROOT`, and what the rest of the root's group give.
const ROOT_SELF: u32 = u32::MAX - 1;
const ROOT_IN_OWN_GROUP: u32 = u32::MAX - 2;
/// The size of the smallest items that programs commonly exchange.
const WORD_BYTES: u64 = 4;

/// What one record does within a call.
#[derive(Clone, Copy, Debug)]
pub(super) enum Act {
    /// A part that is known in full.
    Part(Part),
    /// Opens a request. OTF2 says what a receive or collective was only when it completes.
    Post {
        request: u64,
        collective: bool,
    },
    /// Completes a posted request, and gives its part. `None` if it ties to no other rank.
    Resolve {
        request: u64,
        part: Option<Part>,
    },
    /// A matched probe. The next two name its message by its handle.
    Reserve {
        handle: u64,
        part: Part,
    },
    Claim {
        handle: u64,
        part: Part,
    },
    PostMatched {
        request: u64,
        handle: u64,
    },
}

/// A communicator as one rank sees it.
#[derive(Clone, Copy)]
struct View<'a> {
    id: CommId,
    /// `None` if the rank is its only member.
    peers: Option<&'a [u32]>,
    global: bool,
    inter: bool,
}

pub(super) struct Translator<'a> {
    archive: &'a Archive,
    rank: RankId,
    views: FxHashMap<u32, Option<View<'a>>>,
    /// Messages that a matching probe found, by handle and then by request.
    handles: FxHashMap<(bool, u64), Part>,
    /// Score-P counts a collective's bytes once per member that gets them.
    bytes_per_member: bool,
    /// Whether `MPI_Comm_create_group` and `MPI_Intercomm_create` name a communicator whose members
    /// all call them, as from Score-P 8.4 on.
    names_subgroups: bool,
    persistent_send: Option<Op>,
}

impl<'a> Translator<'a> {
    pub fn new(archive: &'a Archive, rank: RankId) -> Self {
        let bytes_per_member = archive.anchor.creator.starts_with("Score-P");
        let version = archive.anchor.creator.strip_prefix("Score-P ").unwrap_or("");
        let numbers =
            version.split(|c: char| !c.is_ascii_digit()).map_while(|n| n.parse::<u32>().ok());
        let names_subgroups = numbers.ge([8u32, 4]);
        let (views, handles, persistent_send) = Default::default();
        Self { archive, rank, views, handles, bytes_per_member, names_subgroups, persistent_send }
    }

    #[inline(always)]
    pub fn act(
        &mut self,
        record: Mpi,
        function: MpiCall,
        records: &Records<'_>,
        counters: &mut Counters,
    ) -> Option<Act> {
        let Self { persistent_send, names_subgroups, .. } = *self;
        let ending = |kind, request| Part { request: Some(request), ..Part::new(kind) };
        let mut message = |kind, message: Option<Message>, request| {
            let part = message.and_then(|m| self.message(kind, m, request, records));
            part.or_else(|| {
                // Negative peers stand for MPI_PROC_NULL, which some tracers write out.
                if message.is_none_or(|message| message.peer as i32 >= 0) {
                    counters.add(UNKNOWN_PEER);
                }
                None
            })
        };
        match record {
            Mpi::Send(envelope, request) => {
                let kind = match persistent_send
                    .filter(|_| function.op == Op::Start)
                    .unwrap_or(function.op)
                {
                    Op::Ssend | Op::Issend => PartKind::SyncSend,
                    Op::Bsend | Op::Ibsend => PartKind::BufferedSend,
                    _ => PartKind::Send,
                };
                message(kind, Some(envelope), request).map(Act::Part)
            }
            Mpi::Recv(envelope, None) => {
                message(PartKind::Recv, Some(envelope), None).map(Act::Part)
            }
            Mpi::Recv(envelope, Some(request)) => {
                Some(Act::Resolve { request, part: message(PartKind::Recv, Some(envelope), None) })
            }
            Mpi::SendDone(request) if function.quirk == Quirk::RequestFree => {
                Some(Act::Part(ending(PartKind::Freed, request)))
            }
            Mpi::SendDone(request) => Some(Act::Part(Part::complete(request))),
            Mpi::Cancelled(request) => Some(Act::Part(ending(PartKind::Cancelled, request))),
            Mpi::RecvPosted(request) => Some(Act::Post { request, collective: false }),
            Mpi::CollectiveBegin => None,
            Mpi::CollectivePosted(_) | Mpi::Collective(..)
                if function.op == Op::Unmodelled(Unmodelled::Neighbourhood)
                    || function.quirk == Quirk::Init =>
            {
                None
            }
            Mpi::Collective(..) if function.quirk == Quirk::JoinsGroups && !names_subgroups => {
                counters.add("not modelled: communicators made by a subgroup");
                None
            }
            Mpi::CollectivePosted(request) => Some(Act::Post { request, collective: true }),
            Mpi::Collective(record, None) => {
                self.collective(record, records, counters).map(Act::Part)
            }
            Mpi::Collective(record, Some(request)) => {
                Some(Act::Resolve { request, part: self.collective(record, records, counters) })
            }
            Mpi::Probe(envelope, handle) => {
                let part = message(PartKind::Probe, Some(envelope), None)?;
                let Some(handle) = handle.filter(|_| self.handles.len() < MAX_HANDLES) else {
                    return Some(Act::Part(part));
                };
                self.handles.insert((false, handle), part);
                Some(Act::Reserve { handle, part: Part { kind: PartKind::MatchedProbe, ..part } })
            }
            Mpi::HandlePosted { handle, request } => {
                let part = self.handles.remove(&(false, handle));
                self.handles.extend(part.map(|part| ((true, request), part)));
                Some(Act::PostMatched { request, handle })
            }
            Mpi::HandleRecv { handle: key, bytes } | Mpi::HandleDone { request: key, bytes } => {
                let has_request = matches!(record, Mpi::HandleDone { .. });
                let probe = self.handles.remove(&(has_request, key));
                let part = probe.map(|probe| Part { kind: PartKind::MatchedRecv, bytes, ..probe });
                if part.is_none() {
                    counters.add(UNKNOWN_PEER);
                }
                match has_request {
                    true => Some(Act::Resolve { request: key, part }),
                    false => Some(Act::Claim { handle: key, part: part? }),
                }
            }
        }
    }

    /// Notes the mode of a persistent send, which the records of its starts do not give.
    pub fn note_send_init(&mut self, op: Op, counters: &mut Counters) {
        self.persistent_send = match self.persistent_send {
            Some(earlier) if earlier != op => {
                counters.add("not modelled: persistent sends of several modes, all taken as plain");
                Some(Op::Send)
            }
            _ => Some(op),
        };
    }

    /// The part of a collective call on a window or a file, unless the rank has that to itself.
    pub fn synchronise(&self, handle: Handle) -> Option<Act> {
        let view = self.global_view(*self.archive.definitions.handle_comms.get(&handle)?)?;
        view.peers.filter(|members| members.len() > 1)?;
        let family = if matches!(handle, Handle::Window(_)) { WINDOWS } else { FILES };
        let part = Part::new(PartKind::Collective(Collective::Sync));
        Some(Act::Part(Part { comm: CommId(view.id.0 | family), ..part }))
    }

    #[inline(always)]
    fn view(&mut self, local: u32, records: &Records<'_>) -> Option<View<'a>> {
        if let Some(view) = self.views.get(&local) {
            return *view;
        }
        let view = self.global_view(records.comm(local))?;
        self.views.insert(local, Some(view));
        Some(view)
    }

    fn global_view(&self, comm: u32) -> Option<View<'a>> {
        let comm = self.archive.definitions.communicators.get(&comm)?;
        let view = View { id: comm.id, peers: None, global: false, inter: false };
        Some(match &comm.members {
            Members::Own => view,
            Members::Listed(ranks) => View { peers: Some(ranks), ..view },
            Members::Global(ranks) => View { peers: Some(ranks), global: true, ..view },
            Members::Sides(a, b) => {
                let far = if a.contains(&self.rank.0) { b } else { a };
                View { peers: Some(far), inter: true, ..view }
            }
        })
    }

    #[inline(always)]
    fn world_rank(&self, view: View<'_>, peer: u32) -> Option<RankId> {
        let rank = match view.peers {
            _ if view.global => peer,
            Some(peers) => *peers.get(peer as usize)?,
            None => (peer == 0).then_some(self.rank.0)?,
        };
        ((rank as usize) < self.archive.definitions.processes.len()).then_some(RankId(rank))
    }

    #[inline(always)]
    fn message(
        &mut self,
        kind: PartKind,
        Message { peer, comm, tag, bytes }: Message,
        request: Option<u64>,
        records: &Records<'_>,
    ) -> Option<Part> {
        let view = self.view(comm, records)?;
        Some(Part { kind, peer: self.world_rank(view, peer)?, tag, comm: view.id, bytes, request })
    }

    fn collective(
        &mut self,
        record: CollectiveRecord,
        records: &Records<'_>,
        counters: &mut Counters,
    ) -> Option<Part> {
        let CollectiveRecord { op, comm, root, sent_bytes, received_bytes, is_sized } = record;
        let mut count = |name| {
            counters.add(name);
            None
        };
        let collective = match op {
            // Making a communicator waits for other members. Freeing one does not.
            17 | 21 => Collective::Sync,
            0 => Collective::Barrier,
            1 => Collective::Bcast,
            2 | 3 => Collective::Gather,
            4 | 5 => Collective::Scatter,
            6 | 7 => Collective::Allgather,
            8..=10 => Collective::Alltoall,
            11 | 13 | 16 => Collective::Allreduce,
            12 => Collective::Reduce,
            14 | 15 => Collective::Scan,
            18..=20 | 22 => return None,
            _ => return count("not modelled: collectives of an unknown kind"),
        };
        let Some(view) = self.view(comm, records) else { return count(UNKNOWN_PEER) };
        let members = view.peers.filter(|members| view.inter || members.len() > 1)?;
        let kind = match collective {
            _ if !view.inter => collective,
            // Across two groups, nothing proves that a member waited for any of its own.
            Collective::Bcast | Collective::Scatter => Collective::Scatter,
            Collective::Reduce | Collective::Gather => Collective::Gather,
            _ => Collective::Sync,
        };
        let mut part = Part { comm: view.id, ..Part::new(PartKind::Collective(kind)) };
        if calls::has_root(kind) {
            part.peer = match root {
                ROOT_SELF if view.inter => self.rank,
                ROOT_IN_OWN_GROUP if view.inter => RankId::NONE,
                _ if let Some(root) = self.world_rank(view, root) => root,
                _ => return count(UNKNOWN_PEER),
            };
        }
        if collective == Collective::Scan && view.id != CommId::WORLD {
            part.tag = members.iter().position(|&member| member == self.rank.0).unwrap_or(0) as i32;
        }
        let size = (members.len() as u64).max(1);
        // A call in place counts no bytes that the rank would send to itself.
        let others = (size - u64::from(!view.inter)).max(1);
        let of_root =
            |own, all: u64| if own == 0 && self.bytes_per_member { all / others } else { own };
        let has_whole_words = |members| sent_bytes % (WORD_BYTES * members) == 0;
        part.bytes = match collective {
            Collective::Barrier | Collective::Sync => 0,
            Collective::Bcast | Collective::Scatter => of_root(received_bytes, sent_bytes),
            Collective::Reduce | Collective::Gather => of_root(sent_bytes, received_bytes),
            _ if !self.bytes_per_member => sent_bytes,
            Collective::Scan => (sent_bytes + received_bytes) / (size + 1),
            _ if !has_whole_words(size) && has_whole_words(others) => sent_bytes / others,
            _ => sent_bytes.div_ceil(size),
        };
        // The record gives totals and no peers, but so little cannot have come from everybody.
        let varies = matches!(op, 9 | 10) && !view.inter;
        let fewest_bytes = if self.bytes_per_member { WORD_BYTES * others } else { 1 };
        if varies && is_sized && received_bytes < fewest_bytes {
            part.kind = PartKind::SparseAlltoall;
            if received_bytes > 0 {
                counters.add("not modelled: sparse all-to-alls, whose peers OTF2 does not give");
            }
        } else if varies {
            counters.add(calls::VARYING_ALLTOALLS);
        }
        let is_empty = is_sized && self.has_no_share(record, counters);
        Some(if is_empty { part.with_size(0) } else { part })
    }

    /// Where counts vary, one of a record's two sizes is the whole collective's.
    fn has_no_share(&self, record: CollectiveRecord, counters: &mut Counters) -> bool {
        const GATHERV: u8 = 3;
        const SCATTERV: u8 = 5;
        const ALLGATHERV: u8 = 7;
        const ALLTOALLV: u8 = 9;
        const ALLTOALLW: u8 = 10;
        const REDUCE_SCATTER: u8 = 13;
        match (record.op, record.sent_bytes, record.received_bytes) {
            (_, 0, 0) | (GATHERV, 0, _) | (SCATTERV | REDUCE_SCATTER, _, 0) => true,
            (ALLGATHERV | ALLTOALLV | ALLTOALLW, 0, _) if self.bytes_per_member => true,
            // Other tracers give no size for what is sent in place.
            (ALLGATHERV, 0, _) => {
                counters
                    .add("not modelled: shares of no size in an allgather, taken to be in place");
                false
            }
            _ => false,
        }
    }
}

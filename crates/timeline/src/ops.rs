//! Names an event by what it does.

use ripplecast_trace::{Collective, Op, Part, PartKind};

/// The op of a call that has these parts and no name of its own.
#[inline]
pub fn op_of_parts(parts: &[Part]) -> Op {
    use PartKind::*;
    let ends = |part: &Part| part.kind.ends_request();
    match parts {
        _ if parts.iter().all(|part| part.kind == Freed) => Op::Other,
        [Part { kind: MatchedRecv, .. }, Part { kind: Complete, .. }] => Op::Recv,
        [part] => match (part.kind, part.request.is_some()) {
            (Send, false) => Op::Send,
            (Send, true) => Op::Isend,
            (SyncSend, false) => Op::Ssend,
            (SyncSend, true) => Op::Issend,
            (BufferedSend, false) => Op::Bsend,
            (BufferedSend, true) => Op::Ibsend,
            (Recv | MatchedRecv, false) => Op::Recv,
            (Recv | MatchedRecv, true) => Op::Irecv,
            (Probe | MatchedProbe, _) => Op::Probe,
            (SparseAlltoall, false) => Op::Collective(self::Collective::Alltoall),
            (SparseAlltoall, true) => Op::Icollective(self::Collective::Alltoall),
            (Collective(collective), false) => Op::Collective(collective),
            (Collective(collective), true) => Op::Icollective(collective),
            _ => Op::Wait,
        },
        _ if parts.iter().all(ends) => Op::Wait,
        _ if !parts.iter().any(ends) && parts[0].request.is_some() => Op::Start,
        _ => Op::Sendrecv,
    }
}

/// Whether a part takes effect when its call begins. Any other does when the call ends.
#[inline]
pub(crate) fn is_post(kind: PartKind) -> bool {
    use PartKind::*;
    kind.sends() || matches!(kind, Recv | MatchedRecv | Collective(_) | SparseAlltoall | From | To)
}

/// Whether a part has a place in the queue of receives.
#[inline]
pub(crate) fn receives(part: &Part) -> bool {
    matches!(part.kind, PartKind::Recv | PartKind::Probe | PartKind::MatchedProbe)
}

/// Whether the order of two parts can decide which message each has.
pub(crate) fn compete(one: &Part, other: &Part) -> bool {
    let is_same = (one.comm, one.peer, one.tag) == (other.comm, other.peer, other.tag);
    let is_wildcard = [one.peer, other.peer].contains(&ripplecast_trace::RankId::NONE);
    one.kind.sends() && other.kind.sends() && is_same
        || receives(one) && receives(other) && (is_same || is_wildcard)
}

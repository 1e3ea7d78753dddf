//! What readers do with a call that they cannot link: mark it, and count it in the health report.

use ripplecast_trace::{Collective, Function, MpiCall, Op, Quirk, Unmodelled};

pub(crate) const FILE_CALL: Op = Op::Unmodelled(Unmodelled::FileIo);
/// Common libraries send up to this much without waiting for the receive.
pub(crate) const EAGER_BYTES: u64 = 4096;
pub(crate) const UNAWAITED: &str =
    "not modelled: large or synchronous sends with no record of their completion";
pub(crate) const UNRECORDED: &str =
    "not modelled: sends and receives that the tracer wrote no record of";
pub(crate) const SWITCHED_OFF: &str = "not modelled: stretches with recording switched off";
pub(crate) const VARYING_ALLTOALLS: &str =
    "not modelled: the peers of all-to-alls of varying sizes, taken to be every member";

/// What a call is if the trace does not say whom it synchronises with.
pub(crate) fn without_members(op: Op) -> Op {
    match op {
        Op::Named(_) => Op::Unmodelled(MpiCall::plain(op).family()),
        op => op,
    }
}

/// The health report's name for calls that are not modelled.
pub(crate) fn counter(op: Op) -> Option<&'static str> {
    let Op::Unmodelled(family) = op else { return None };
    Some(match family {
        Unmodelled::OneSided => "not modelled: one-sided operations",
        Unmodelled::FileIo => "not modelled: MPI-IO operations",
        Unmodelled::Neighbourhood => "not modelled: neighbourhood collectives",
        Unmodelled::Other => "not modelled: calls whose partners the trace does not name",
    })
}

/// Whether such a call takes part in a collective from its start to its end.
pub(crate) fn is_blocking(function: Function) -> bool {
    let word = function.word();
    !(word.starts_with("file_i") || word.ends_with("_begin") || word.ends_with("_end"))
}

pub(crate) fn starts_file_request(call: MpiCall) -> bool {
    call.quirk == Quirk::FileRequest
        || matches!(call.op, Op::Named(function) if function.word().starts_with("file_i"))
}

pub(crate) fn has_root(collective: Collective) -> bool {
    use Collective::*;
    matches!(collective, Bcast | Reduce | Gather | Scatter)
}

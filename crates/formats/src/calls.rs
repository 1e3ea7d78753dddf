//! The names of calls: MPI's many functions, and the few words of the event table.

use ripplecast_trace::{Collective, Op, PartKind};

/// Families of functions whose dependencies on other ranks a trace does not show.
const UNMODELLED: [(&str, &str); 2] = [
    (
        "win_ put get_accumulate accumulate rput rget raccumulate fetch_and_op compare_and_swap",
        ONE_SIDED,
    ),
    ("file_", "not modelled: MPI-IO calls"),
];
pub(crate) const NEIGHBOURHOOD: &str = "not modelled: neighbourhood collectives";
const ONE_SIDED: &str = "not modelled: one-sided operations";

/// How the names of the remaining functions begin.
const LOCAL: &str = "init finalize abort comm_ intercomm_ cart graph dist_graph_ dims_ topo_ \
    group_ type_ op_ info_ attr_ keyval_ err get_ pack unpack buffer_ alloc_mem free_mem wtime \
    wtick pcontrol query_thread is_thread_main request_ cancel test_cancelled reduce_local \
    send_init ssend_init bsend_init rsend_init recv_init session_";

/// What a function's name says about a call, before its records are seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Function {
    pub op: Op,
    pub quirk: Quirk,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Quirk {
    None,
    /// A probe that returns only once there is a message.
    BlockingProbe,
    RequestFree,
    /// Exchanges with some members of its communicator, not all.
    Neighbourhood,
    /// Depends on other ranks in ways that are not replayed; holds the counter's name.
    Unmodelled(&'static str),
}

impl Function {
    pub const OTHER: Self = Self { op: Op::Other, quirk: Quirk::None };

    /// Reads a table's word, or a function's name in any of MPI's languages.
    pub fn named(name: &str) -> Option<Self> {
        let lower = name.to_ascii_lowercase();
        let bare = lower.strip_prefix("pmpi_").or(lower.strip_prefix("mpi_")).unwrap_or(&lower);
        let bare = bare.trim_end_matches('_');
        let bare = ["_f08ts", "_f08", "_c"].iter().fold(bare, |b, s| b.trim_end_matches(s));
        if let Some(op) = op_of(bare) {
            let blocks = matches!(bare, "probe" | "mprobe");
            return Some(Self {
                op,
                quirk: if blocks { Quirk::BlockingProbe } else { Quirk::None },
            });
        }
        let among = |starts: &str| starts.split(' ').any(|start| bare.starts_with(start));
        let quirk = match UNMODELLED.iter().find(|(starts, _)| among(starts)) {
            Some((_, counter)) => Quirk::Unmodelled(counter),
            None if bare == "get" => Quirk::Unmodelled(ONE_SIDED),
            None if bare == "request_free" => Quirk::RequestFree,
            None if among("neighbor_ ineighbor_") => Quirk::Neighbourhood,
            None if among(LOCAL) => Quirk::None,
            None => return None,
        };
        Some(Self { op: Op::Other, quirk })
    }
}

fn op_of(bare: &str) -> Option<Op> {
    let word = match bare {
        "bsend" | "rsend" => "send",
        "ibsend" | "irsend" => "isend",
        "mrecv" => "recv",
        "imrecv" => "irecv",
        "sendrecv_replace" => "sendrecv",
        "startall" | "isendrecv" | "isendrecv_replace" => "start",
        "waitall" | "waitany" | "waitsome" => "wait",
        "testall" | "testany" | "testsome" => "test",
        "iprobe" | "mprobe" | "improbe" => "probe",
        "exscan" => "scan",
        "iexscan" => "iscan",
        "reduce_scatter" | "reduce_scatter_block" => "allreduce",
        "ireduce_scatter" | "ireduce_scatter_block" => "iallreduce",
        _ if ["gatherv", "scatterv", "alltoallv", "alltoallw"]
            .iter()
            .any(|v| bare.ends_with(v)) =>
        {
            &bare[..bare.len() - 1]
        }
        _ => bare,
    };
    Op::all().find(|op| op.word() == word)
}

pub(crate) fn has_root(collective: Collective) -> bool {
    use Collective::*;
    matches!(collective, Bcast | Reduce | Gather | Scatter)
}

pub(crate) fn ends_request(kind: PartKind) -> bool {
    use PartKind::*;
    matches!(kind, Complete | Matched | Cancelled | Freed)
}

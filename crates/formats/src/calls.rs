//! The names of calls: MPI's many functions, and the few words of the event table.

use ripplecast_trace::{Collective, Op, Unmodelled};

/// Families of functions whose dependencies on other ranks a trace does not show.
const UNMODELLED: [(&str, Unmodelled); 3] = [
    (
        "win_ put get_accumulate accumulate rput rget raccumulate fetch_and_op compare_and_swap",
        Unmodelled::OneSided,
    ),
    ("file_", Unmodelled::FileIo),
    ("neighbor_ ineighbor_", Unmodelled::Neighbourhood),
];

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
    /// `MPI_Probe` and its like. One that `blocks` returns only once there is a message.
    Probe {
        blocks: bool,
        matches: bool,
    },
    MatchedRecv,
    RequestFree,
    /// `MPI_Init`, which ranks leave together though none computes before it.
    Init,
    /// Collective over some members of its communicator only.
    CreateGroup,
    /// Makes a persistent send whose starts have this op.
    SendInit(Op),
    /// Makes a persistent collective or partitioned request.
    BlindInit,
}

impl Function {
    pub const OTHER: Self = Self { op: Op::Other, quirk: Quirk::None };

    /// Reads a table's word, or a function's name in any of MPI's languages.
    pub fn named(name: &str) -> Option<Self> {
        let lower = name.to_ascii_lowercase();
        let bare = lower.strip_prefix("pmpi_").or(lower.strip_prefix("mpi_")).unwrap_or(&lower);
        let bare = bare.trim_end_matches('_');
        let bare = ["_f08ts", "_f08", "_c"].iter().fold(bare, |b, s| b.trim_end_matches(s));
        let among = |starts: &str| starts.split(' ').any(|start| bare.starts_with(start));
        let quirk = match (bare, bare.strip_suffix("_init").and_then(op_of)) {
            ("probe" | "iprobe" | "mprobe" | "improbe", _) => {
                Quirk::Probe { blocks: !bare.starts_with('i'), matches: bare.contains('m') }
            }
            ("mrecv" | "imrecv", _) => Quirk::MatchedRecv,
            ("request_free", _) => Quirk::RequestFree,
            ("init" | "init_thread", _) => Quirk::Init,
            ("comm_create_group", _) => Quirk::CreateGroup,
            (_, Some(op @ (Op::Send | Op::Ssend | Op::Bsend))) => Quirk::SendInit(op),
            ("psend_init" | "precv_init", _) | (_, Some(Op::Collective(_))) => Quirk::BlindInit,
            _ if among("neighbor_") && bare.ends_with("_init") => Quirk::BlindInit,
            _ => Quirk::None,
        };
        let op = match op_of(bare).or_else(|| family(bare).map(Op::Unmodelled)) {
            Some(op) => op,
            None if quirk == Quirk::BlindInit => Op::Unmodelled(Unmodelled::Other),
            None if among(LOCAL) => Op::Other,
            None => return None,
        };
        Some(Self { op, quirk })
    }
}

fn family(bare: &str) -> Option<Unmodelled> {
    let among = |starts: &str| starts.split(' ').any(|start| bare.starts_with(start));
    let found = UNMODELLED.iter().find(|(starts, _)| among(starts)).map(|&(_, family)| family);
    found.or((bare == "get").then_some(Unmodelled::OneSided))
}

/// What a call is if the trace does not say whom it synchronises with.
pub(crate) fn without_members(op: Op) -> Op {
    match op {
        Op::Named(function) => family(function.word()).map_or(Op::Other, Op::Unmodelled),
        op => op,
    }
}

/// The health report's name for calls that are not modelled.
pub(crate) fn counter(op: Op) -> Option<&'static str> {
    let Op::Unmodelled(family) = op else { return None };
    Some(match family {
        Unmodelled::OneSided => "not modelled: one-sided operations",
        Unmodelled::FileIo => "not modelled: MPI-IO calls",
        Unmodelled::Neighbourhood => "not modelled: neighbourhood collectives",
        Unmodelled::Other => "not modelled: calls whose partners the trace does not name",
    })
}

/// Whether such a call takes part in a collective from its start to its end.
pub(crate) fn is_blocking(function: ripplecast_trace::Function) -> bool {
    let word = function.word();
    !(word.starts_with("file_i") || word.ends_with("_begin") || word.ends_with("_end"))
}

fn op_of(bare: &str) -> Option<Op> {
    let word = match bare {
        "rsend" => "send",
        "irsend" => "isend",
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

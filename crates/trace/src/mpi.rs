//! Every function of MPI 1 to 5.0, and what its name alone says about a call.
//!
//! All readers of traces share this table. A function is local only if the table says so: a name
//! that it lacks is [`MpiCall::UNKNOWN`], which is counted as bearing on the answers.

use crate::{Collective, Function, Op, Unmodelled};

/// What a function's name says about a call, before its arguments or records are seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MpiCall {
    /// [`Op::Other`] if it waits for no other rank.
    pub op: Op,
    pub quirk: Quirk,
}

/// What sets a function apart from others with its op.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Quirk {
    None,
    /// `MPI_Probe` and its like. One that `blocks` returns only once there is a message.
    Probe {
        blocks: bool,
        matches: bool,
    },
    MatchedRecv,
    Cancel,
    RequestFree,
    /// Tests a request and leaves it open.
    Peek,
    /// Starts or ends MPI. That is no communication, whatever a tracer records in it.
    Init,
    /// Makes a communicator, and is collective over the one that it is given.
    MakesComm,
    /// The same, but its members are not those of the communicator that it is given.
    JoinsGroups,
    /// Starts a send and a receive.
    Exchange,
    RecvInit,
    /// Makes a persistent send whose starts have this op.
    SendInit(Op),
    /// Makes a request that tracers do not follow, such as a persistent collective's.
    BlindInit,
    /// Starts to read or write a file, by itself.
    FileRequest,
}

const BLIND: Op = Op::Unmodelled(Unmodelled::Other);

/// The functions that wait for no other rank. `*` stands for any text.
const LOCAL: &str = "abi_* abort add_error_* address aint_* alloc_mem attr_* buffer_attach \
    cart_coords cart_get cart_map cart_rank cart_shift cartdim_get close_port comm_attach_buffer \
    comm_compare comm_free comm_get_parent comm_group comm_rank comm_remote_group \
    comm_remote_size comm_size comm_test_inter dims_create dist_graph_neighbors* errhandler_* \
    error_class error_string f_sync_reg file_get_amode file_get_atomicity file_get_byte_offset \
    file_get_group file_get_position file_get_type_extent file_get_view file_seek \
    finalized free_mem get_address get_count get_elements* get_hw_resource_info \
    get_library_version get_processor_name get_version graph_get graph_map graph_neighbors* \
    graphdims_get grequest_complete group_* info_* initialized is_thread_main keyval_* op_* \
    open_port pack pack_* pcontrol query_thread reduce_local register_datarep \
    remove_error_* session_attach_buffer session_finalize session_get_nth_pset \
    session_get_num_psets session_get_pset_info session_init sizeof status_* t_* test_cancelled \
    topo_test type_* unpack unpack_external win_attach win_detach win_get_group win_shared_query \
    wtick wtime \
    *_c2f *_f2c *_fromint *_toint *_errhandler *_keyval *_attr *_get_name *_set_name *_get_info";

/// The others, but for those in [`Function`] and the collectives.
const TABLE: &[(Op, Quirk, &str)] = &[
    (Op::Other, Quirk::Init, "init init_thread finalize"),
    (Op::Send, Quirk::None, "send rsend"),
    (Op::Ssend, Quirk::None, "ssend"),
    (Op::Bsend, Quirk::None, "bsend"),
    (Op::Isend, Quirk::None, "isend irsend"),
    (Op::Issend, Quirk::None, "issend"),
    (Op::Ibsend, Quirk::None, "ibsend"),
    (Op::Recv, Quirk::None, "recv"),
    (Op::Irecv, Quirk::None, "irecv"),
    (Op::Recv, Quirk::MatchedRecv, "mrecv"),
    (Op::Irecv, Quirk::MatchedRecv, "imrecv"),
    (Op::Sendrecv, Quirk::None, "sendrecv sendrecv_replace"),
    (Op::Start, Quirk::None, "start startall"),
    (Op::Start, Quirk::Exchange, "isendrecv isendrecv_replace"),
    (Op::Other, Quirk::RecvInit, "recv_init"),
    (Op::Other, Quirk::SendInit(Op::Send), "send_init rsend_init"),
    (Op::Other, Quirk::SendInit(Op::Ssend), "ssend_init"),
    (Op::Other, Quirk::SendInit(Op::Bsend), "bsend_init"),
    (Op::Probe, Quirk::Probe { blocks: true, matches: false }, "probe"),
    (Op::Probe, Quirk::Probe { blocks: false, matches: false }, "iprobe"),
    (Op::Probe, Quirk::Probe { blocks: true, matches: true }, "mprobe"),
    (Op::Probe, Quirk::Probe { blocks: false, matches: true }, "improbe"),
    (Op::Wait, Quirk::None, "wait waitall waitany waitsome"),
    (Op::Test, Quirk::None, "test testall testany testsome"),
    (Op::Test, Quirk::Peek, "request_get_status*"),
    (Op::Other, Quirk::Cancel, "cancel"),
    (Op::Other, Quirk::RequestFree, "request_free"),
    (Op::BufferDetach, Quirk::None, "buffer_detach buffer_flush *_detach_buffer *_flush_buffer"),
    (BLIND, Quirk::BlindInit, "psend_init precv_init grequest_start buffer_iflush *_iflush_buffer"),
    (BLIND, Quirk::BlindInit, "comm_idup comm_idup_with_info"),
    (BLIND, Quirk::None, "pready pready_list pready_range parrived"),
    (
        BLIND,
        Quirk::MakesComm,
        "comm_dup_with_info graph_create dist_graph_create dist_graph_create_adjacent",
    ),
    (
        BLIND,
        Quirk::JoinsGroups,
        "comm_create_group comm_create_from_group intercomm_create_from_groups",
    ),
    (Op::Named(Function::IntercommCreate), Quirk::JoinsGroups, "intercomm_create"),
    (
        BLIND,
        Quirk::None,
        "comm_accept comm_connect comm_disconnect comm_join comm_set_info comm_spawn \
         comm_spawn_multiple lookup_name publish_name unpublish_name",
    ),
    (
        Op::Unmodelled(Unmodelled::OneSided),
        Quirk::None,
        "put get accumulate get_accumulate fetch_and_op compare_and_swap rput rget raccumulate \
         rget_accumulate win_post win_start win_complete win_wait win_test win_lock win_lock_all \
         win_unlock win_unlock_all win_flush* win_sync win_set_info",
    ),
    (
        Op::Unmodelled(Unmodelled::FileIo),
        Quirk::None,
        "file_read file_read_at file_read_shared file_write file_write_at file_write_shared \
         file_delete file_get_size file_get_position_shared",
    ),
    (
        Op::Unmodelled(Unmodelled::FileIo),
        Quirk::FileRequest,
        "file_iread file_iread_at file_iread_shared file_iwrite file_iwrite_at file_iwrite_shared",
    ),
];

/// Each also has a non-blocking form, `i*`, and a persistent one, `*_init`. `None` is for those
/// among neighbours.
const COLLECTIVES: &[(Option<Collective>, &str)] = &[
    (Some(Collective::Barrier), "barrier"),
    (Some(Collective::Bcast), "bcast"),
    (Some(Collective::Reduce), "reduce"),
    (Some(Collective::Allreduce), "allreduce reduce_scatter reduce_scatter_block"),
    (Some(Collective::Gather), "gather gatherv"),
    (Some(Collective::Scatter), "scatter scatterv"),
    (Some(Collective::Allgather), "allgather allgatherv"),
    (Some(Collective::Alltoall), "alltoall alltoallv alltoallw"),
    (Some(Collective::Scan), "scan exscan"),
    (
        None,
        "neighbor_allgather neighbor_allgatherv neighbor_alltoall neighbor_alltoallv \
         neighbor_alltoallw",
    ),
];

impl MpiCall {
    /// A call that waits for no other rank.
    pub const LOCAL: Self = Self::plain(Op::Other);
    /// A function of MPI, or of a library's extensions, that this table lacks.
    pub const UNKNOWN: Self = Self::plain(BLIND);

    pub const fn plain(op: Op) -> Self {
        Self { op, quirk: Quirk::None }
    }

    /// Reads a function's name as any language or tracer spells it: `MPI_Send`, `pmpi_send_f08_`,
    /// `MPI_Send_c` or `int MPI_Send(const void *, ...) C`. `None` if the name is not MPI's.
    pub fn named(name: &str) -> Option<Self> {
        Self::word(name).map(|word| Self::of_word(&word).unwrap_or(Self::UNKNOWN))
    }

    /// Such a name in lower case, without its prefix and its language's suffix.
    pub fn word(name: &str) -> Option<String> {
        let is_prefix = |prefix: &str| ["mpi", "pmpi", "mpix", "pmpix"].contains(&prefix);
        let (head, _) = name.split_once(['(', '[']).unwrap_or((name, ""));
        let lower = head.split_whitespace().next_back()?.to_ascii_lowercase();
        let (_, word) = lower.split_once('_').filter(|(prefix, _)| is_prefix(prefix))?;
        let suffixes = ["_f08ts", "_fts", "_f08", "_f", "_cptr", "_c"];
        let word = word.trim_end_matches('_');
        Some(suffixes.iter().fold(word, |word, end| word.strip_suffix(end).unwrap_or(word)).into())
    }

    /// The standard's function of that [word](Self::word).
    pub fn of_word(word: &str) -> Option<Self> {
        let fits = |pattern: &str| match pattern.split_once('*') {
            Some((start, end)) => word.starts_with(start) && word.ends_with(end),
            None => word == pattern,
        };
        let listed = TABLE.iter().find(|(.., names)| names.split(' ').any(fits));
        (listed.map(|&(op, quirk, _)| Self { op, quirk }))
            .or_else(|| Function::named(word).map(|function| Self::plain(Op::Named(function))))
            .or_else(|| Self::collective(word))
            .or_else(|| LOCAL.split(' ').any(fits).then_some(Self::LOCAL))
    }

    fn collective(word: &str) -> Option<Self> {
        let op = |word: Option<&str>, form: fn(Collective) -> Op| {
            let has = |names: &str| names.split(' ').any(|name| Some(name) == word);
            let (kind, _) = COLLECTIVES.iter().find(|(_, names)| has(names))?;
            Some(kind.map_or(Op::Unmodelled(Unmodelled::Neighbourhood), form))
        };
        let persistent = op(word.strip_suffix("_init"), |_| BLIND);
        (op(Some(word), Op::Collective).map(Self::plain))
            .or_else(|| op(word.strip_prefix('i'), Op::Icollective).map(Self::plain))
            .or_else(|| persistent.map(|op| Self { op, quirk: Quirk::BlindInit }))
    }

    pub fn makes_comm(self) -> bool {
        matches!(self.quirk, Quirk::MakesComm | Quirk::JoinsGroups)
            || matches!(self.op, Op::Named(_)) && self.family() == Unmodelled::Other
    }

    /// What the call is taken for if the trace does not say whom it waits for.
    pub fn family(self) -> Unmodelled {
        match self.op {
            Op::Unmodelled(family) => family,
            Op::Named(function) if function.word().starts_with("win_") => Unmodelled::OneSided,
            Op::Named(function) if function.is_on_file() => Unmodelled::FileIo,
            _ => Unmodelled::Other,
        }
    }
}

//! Every function that is intercepted, with the layout of its arguments.
//!
//! A row gives a function under its C, profiling and Fortran names. Local queries such as
//! `MPI_Comm_rank` are not here, so their time counts as compute.

use std::sync::atomic::AtomicUsize;

use crate::collectives::Block::{self, Each, EachTyped, Empty, Same};
use crate::collectives::{Layout, NeighbourLayout};
use crate::communicators::Object::{self, File, Window};
use crate::communicators::Origin;
use crate::entry::{Binding, Entry, enter};
use crate::point::Which;
use crate::stubs::{entry, functions};
use crate::wire::{meeting, mode, part};

/// Functions that are recorded in the same way.
#[derive(Clone, Copy)]
pub enum Family {
    Init,
    Finalize,
    Pcontrol,
    /// A question for a rank or a size, which is never recorded.
    Place,
    Send(u8),
    Recv,
    Sendrecv {
        replace: bool,
    },
    Probe {
        flag: bool,
        message: bool,
    },
    ProbedRecv,
    /// True for a test.
    Complete(Which, bool),
    Request {
        kind: u8,
        many: bool,
    },
    Cancel,
    Collective(&'static Layout),
    Neighbours(&'static NeighbourLayout),
    NewComm(Origin, usize),
    FreeComm {
        waits: bool,
    },
    Open {
        object: Object,
        comm: usize,
        new: usize,
    },
    Sync {
        object: Object,
        handle: usize,
        request: usize,
    },
    Close(Object),
    /// The start and the end of a split collective on a file.
    Begin,
    End,
    Detach,
    /// With its kind of [`meeting`].
    Epoch(u32),
    /// With the position of its request, if it makes one.
    Unmodelled(usize),
}

impl Family {
    /// The position of the communicator on which such a call is made.
    pub fn comm(self) -> Option<usize> {
        use Family::*;
        Some(match self {
            Send(_) | Recv => 5,
            Sendrecv { replace: true } => 7,
            Sendrecv { replace: false } => 10,
            Probe { .. } => 2,
            Collective(layout) => layout.comm,
            NewComm(Origin::Copy | Origin::Parent | Origin::Group, _) => 0,
            Open { comm, .. } => comm,
            _ => return None,
        })
    }

    /// Whether such a call may take a place in the order of messages or of collectives.
    #[inline(always)]
    pub fn posts(self) -> bool {
        use Family::*;
        match self {
            Send(_) | Recv | Sendrecv { .. } | Collective(_) | Neighbours(_) => true,
            NewComm(..) | Open { .. } | Sync { .. } | Close(_) | Begin => true,
            Request { kind, .. } => kind == part::START,
            _ => false,
        }
    }
}

const fn layout(kind: u8, comm: usize, block: Block) -> Layout {
    Layout { kind, comm, block, in_place: None, sent: None }
}

const fn in_place(layout: Layout, buffer: usize, block: Block) -> Layout {
    Layout { in_place: Some((buffer, block)), ..layout }
}

const fn neighbours(comm: usize, sent: Block, received: Block) -> NeighbourLayout {
    NeighbourLayout { comm, sent, received }
}

const BARRIER: Layout = layout(part::BARRIER, 0, Empty);
const BCAST: Layout = layout(part::BCAST, 4, Same(1, 2));
const REDUCE: Layout = layout(part::REDUCE, 6, Same(2, 3));
const ALLREDUCE: Layout = layout(part::ALLREDUCE, 5, Same(2, 3));
const REDUCE_SCATTER: Layout = layout(part::ALLREDUCE, 5, Each(2, 3));
const SCAN: Layout = layout(part::SCAN, 5, Same(2, 3));
const GATHER: Layout = in_place(layout(part::GATHER, 7, Same(1, 2)), 0, Same(4, 5));
const GATHERV: Layout = in_place(layout(part::GATHER, 8, Same(1, 2)), 0, Each(4, 6));
const SCATTER: Layout = in_place(layout(part::SCATTER, 7, Same(4, 5)), 3, Same(1, 2));
const SCATTERV: Layout = in_place(layout(part::SCATTER, 8, Same(5, 6)), 4, Each(1, 3));
const ALLGATHER: Layout = layout(part::ALLGATHER, 6, Same(4, 5));
const ALLGATHERV: Layout = layout(part::ALLGATHER, 7, Each(4, 6));
const ALLTOALL: Layout = layout(part::ALLTOALL, 6, Same(4, 5));
const ALLTOALLV: Layout =
    Layout { sent: Some(Each(1, 3)), ..layout(part::ALLTOALL, 8, Each(5, 7)) };
const ALLTOALLW: Layout =
    Layout { sent: Some(EachTyped(1, 3)), ..layout(part::ALLTOALL, 8, EachTyped(5, 7)) };
const N_ALLGATHER: NeighbourLayout = neighbours(6, Same(1, 2), Same(4, 5));
const N_ALLGATHERV: NeighbourLayout = neighbours(7, Same(1, 2), Each(4, 6));
const N_ALLTOALLV: NeighbourLayout = neighbours(8, Each(1, 3), Each(5, 7));
const N_ALLTOALLW: NeighbourLayout = neighbours(8, EachTyped(1, 3), EachTyped(5, 7));

const fn open(object: Object, comm: usize, new: usize) -> Family {
    Family::Open { object, comm, new }
}

const fn sync(object: Object, request: usize) -> Family {
    Family::Sync { object, handle: 0, request }
}

pub static MPI_3: &[&[&Entry]] = functions! {
    mpi3:
    Init init BLOCKING => Init;
    Init_thread init_thread BLOCKING => Init;
    Finalize finalize BLOCKING => Finalize;
    Pcontrol pcontrol BLOCKING => Pcontrol;

    Send send BLOCKING large => Send(part::SEND);
    Isend isend IMMEDIATE large => Send(part::SEND);
    Send_init send_init PERSISTENT large => Send(part::SEND);
    Bsend bsend BLOCKING large => Send(part::BUFFERED_SEND);
    Ibsend ibsend IMMEDIATE large => Send(part::BUFFERED_SEND);
    Bsend_init bsend_init PERSISTENT large => Send(part::BUFFERED_SEND);
    Rsend rsend BLOCKING large => Send(part::SEND);
    Irsend irsend IMMEDIATE large => Send(part::SEND);
    Rsend_init rsend_init PERSISTENT large => Send(part::SEND);
    Ssend ssend BLOCKING large => Send(part::SYNC_SEND);
    Issend issend IMMEDIATE large => Send(part::SYNC_SEND);
    Ssend_init ssend_init PERSISTENT large => Send(part::SYNC_SEND);
    Recv recv BLOCKING large => Recv;
    Irecv irecv IMMEDIATE large => Recv;
    Recv_init recv_init PERSISTENT large => Recv;
    Sendrecv sendrecv BLOCKING large => Sendrecv { replace: false };
    Sendrecv_replace sendrecv_replace BLOCKING large => Sendrecv { replace: true };
    Probe probe BLOCKING => Probe { flag: false, message: false };
    Iprobe iprobe BLOCKING => Probe { flag: true, message: false };
    Mprobe mprobe BLOCKING => Probe { flag: false, message: true };
    Improbe improbe BLOCKING => Probe { flag: true, message: true };
    Mrecv mrecv BLOCKING large => ProbedRecv;
    Imrecv imrecv IMMEDIATE large => ProbedRecv;

    Wait wait BLOCKING => Complete(Which::One, false);
    Test test BLOCKING => Complete(Which::One, true);
    Waitall waitall BLOCKING => Complete(Which::All, false);
    Testall testall BLOCKING => Complete(Which::All, true);
    Waitany waitany BLOCKING => Complete(Which::Any, false);
    Testany testany BLOCKING => Complete(Which::Any, true);
    Waitsome waitsome BLOCKING => Complete(Which::Some, false);
    Testsome testsome BLOCKING => Complete(Which::Some, true);
    Request_get_status request_get_status BLOCKING => Complete(Which::Peeked, true);
    Start start BLOCKING => Request { kind: part::START, many: false };
    Startall startall BLOCKING => Request { kind: part::START, many: true };
    Request_free request_free BLOCKING => Request { kind: part::FREE, many: false };
    Cancel cancel BLOCKING => Cancel;

    Barrier barrier BLOCKING => Collective(&BARRIER);
    Ibarrier ibarrier IMMEDIATE => Collective(&BARRIER);
    Bcast bcast BLOCKING large => Collective(&BCAST);
    Ibcast ibcast IMMEDIATE large => Collective(&BCAST);
    Reduce reduce BLOCKING large => Collective(&REDUCE);
    Ireduce ireduce IMMEDIATE large => Collective(&REDUCE);
    Allreduce allreduce BLOCKING large => Collective(&ALLREDUCE);
    Iallreduce iallreduce IMMEDIATE large => Collective(&ALLREDUCE);
    Reduce_scatter reduce_scatter BLOCKING large => Collective(&REDUCE_SCATTER);
    Ireduce_scatter ireduce_scatter IMMEDIATE large => Collective(&REDUCE_SCATTER);
    Reduce_scatter_block reduce_scatter_block BLOCKING large => Collective(&ALLREDUCE);
    Ireduce_scatter_block ireduce_scatter_block IMMEDIATE large => Collective(&ALLREDUCE);
    Scan scan BLOCKING large => Collective(&SCAN);
    Iscan iscan IMMEDIATE large => Collective(&SCAN);
    Exscan exscan BLOCKING large => Collective(&SCAN);
    Iexscan iexscan IMMEDIATE large => Collective(&SCAN);
    Gather gather BLOCKING large => Collective(&GATHER);
    Igather igather IMMEDIATE large => Collective(&GATHER);
    Gatherv gatherv BLOCKING large => Collective(&GATHERV);
    Igatherv igatherv IMMEDIATE large => Collective(&GATHERV);
    Scatter scatter BLOCKING large => Collective(&SCATTER);
    Iscatter iscatter IMMEDIATE large => Collective(&SCATTER);
    Scatterv scatterv BLOCKING large => Collective(&SCATTERV);
    Iscatterv iscatterv IMMEDIATE large => Collective(&SCATTERV);
    Allgather allgather BLOCKING large => Collective(&ALLGATHER);
    Iallgather iallgather IMMEDIATE large => Collective(&ALLGATHER);
    Allgatherv allgatherv BLOCKING large => Collective(&ALLGATHERV);
    Iallgatherv iallgatherv IMMEDIATE large => Collective(&ALLGATHERV);
    Alltoall alltoall BLOCKING large => Collective(&ALLTOALL);
    Ialltoall ialltoall IMMEDIATE large => Collective(&ALLTOALL);
    Alltoallv alltoallv BLOCKING large => Collective(&ALLTOALLV);
    Ialltoallv ialltoallv IMMEDIATE large => Collective(&ALLTOALLV);
    Alltoallw alltoallw BLOCKING large => Collective(&ALLTOALLW);
    Ialltoallw ialltoallw IMMEDIATE large => Collective(&ALLTOALLW);
    Neighbor_allgather neighbor_allgather BLOCKING large => Neighbours(&N_ALLGATHER);
    Ineighbor_allgather ineighbor_allgather IMMEDIATE large => Neighbours(&N_ALLGATHER);
    Neighbor_allgatherv neighbor_allgatherv BLOCKING large => Neighbours(&N_ALLGATHERV);
    Ineighbor_allgatherv ineighbor_allgatherv IMMEDIATE large => Neighbours(&N_ALLGATHERV);
    Neighbor_alltoall neighbor_alltoall BLOCKING large => Neighbours(&N_ALLGATHER);
    Ineighbor_alltoall ineighbor_alltoall IMMEDIATE large => Neighbours(&N_ALLGATHER);
    Neighbor_alltoallv neighbor_alltoallv BLOCKING large => Neighbours(&N_ALLTOALLV);
    Ineighbor_alltoallv ineighbor_alltoallv IMMEDIATE large => Neighbours(&N_ALLTOALLV);
    Neighbor_alltoallw neighbor_alltoallw BLOCKING large => Neighbours(&N_ALLTOALLW);
    Ineighbor_alltoallw ineighbor_alltoallw IMMEDIATE large => Neighbours(&N_ALLTOALLW);

    Comm_dup comm_dup BLOCKING => NewComm(Origin::Copy, 1);
    Comm_idup comm_idup IMMEDIATE => NewComm(Origin::Copy, 1);
    Comm_dup_with_info comm_dup_with_info BLOCKING => NewComm(Origin::Copy, 2);
    Comm_create comm_create BLOCKING => NewComm(Origin::Parent, 2);
    Comm_split comm_split BLOCKING => NewComm(Origin::Parent, 3);
    Comm_split_type comm_split_type BLOCKING => NewComm(Origin::Parent, 4);
    Cart_create cart_create BLOCKING => NewComm(Origin::Parent, 5);
    Cart_sub cart_sub BLOCKING => NewComm(Origin::Parent, 2);
    Graph_create graph_create BLOCKING => NewComm(Origin::Parent, 5);
    Dist_graph_create dist_graph_create BLOCKING => NewComm(Origin::Parent, 8);
    Dist_graph_create_adjacent dist_graph_create_adjacent BLOCKING => NewComm(Origin::Parent, 9);
    Intercomm_merge intercomm_merge BLOCKING => NewComm(Origin::Parent, 2);
    Comm_create_group comm_create_group BLOCKING => NewComm(Origin::Group, 3);
    Intercomm_create intercomm_create BLOCKING => NewComm(Origin::Members, 5);
    Comm_set_info comm_set_info BLOCKING => Unmodelled(0);
    Comm_free comm_free BLOCKING => FreeComm { waits: false };
    Comm_disconnect comm_disconnect BLOCKING => FreeComm { waits: true };

    Buffer_detach buffer_detach BLOCKING large => Detach;

    Win_create win_create BLOCKING large => open(Window, 4, 5);
    Win_allocate win_allocate BLOCKING large => open(Window, 3, 5);
    Win_allocate_shared win_allocate_shared BLOCKING large => open(Window, 3, 5);
    Win_create_dynamic win_create_dynamic BLOCKING => open(Window, 1, 2);
    Win_fence win_fence BLOCKING => Sync { object: Window, handle: 1, request: 0 };
    Win_set_info win_set_info BLOCKING => sync(Window, 0);
    Win_free win_free BLOCKING => Close(Window);
    File_open file_open BLOCKING => open(File, 0, 4);
    File_close file_close BLOCKING => Close(File);
    File_sync file_sync BLOCKING => sync(File, 0);
    File_set_view file_set_view BLOCKING => sync(File, 0);
    File_set_size file_set_size BLOCKING => sync(File, 0);
    File_set_info file_set_info BLOCKING => sync(File, 0);
    File_set_atomicity file_set_atomicity BLOCKING => sync(File, 0);
    File_preallocate file_preallocate BLOCKING => sync(File, 0);
    File_seek_shared file_seek_shared BLOCKING => sync(File, 0);
    File_read_all file_read_all BLOCKING large => sync(File, 0);
    File_read_all_begin file_read_all_begin BLOCKING large => Begin;
    File_read_all_end file_read_all_end BLOCKING => End;
    File_read_at_all file_read_at_all BLOCKING large => sync(File, 0);
    File_read_at_all_begin file_read_at_all_begin BLOCKING large => Begin;
    File_read_at_all_end file_read_at_all_end BLOCKING => End;
    File_read_ordered file_read_ordered BLOCKING large => sync(File, 0);
    File_read_ordered_begin file_read_ordered_begin BLOCKING large => Begin;
    File_read_ordered_end file_read_ordered_end BLOCKING => End;
    File_iread_all file_iread_all IMMEDIATE large => sync(File, 4);
    File_iread_at_all file_iread_at_all IMMEDIATE large => sync(File, 5);
    File_write_all file_write_all BLOCKING large => sync(File, 0);
    File_write_all_begin file_write_all_begin BLOCKING large => Begin;
    File_write_all_end file_write_all_end BLOCKING => End;
    File_write_at_all file_write_at_all BLOCKING large => sync(File, 0);
    File_write_at_all_begin file_write_at_all_begin BLOCKING large => Begin;
    File_write_at_all_end file_write_at_all_end BLOCKING => End;
    File_write_ordered file_write_ordered BLOCKING large => sync(File, 0);
    File_write_ordered_begin file_write_ordered_begin BLOCKING large => Begin;
    File_write_ordered_end file_write_ordered_end BLOCKING => End;
    File_iwrite_all file_iwrite_all IMMEDIATE large => sync(File, 4);
    File_iwrite_at_all file_iwrite_at_all IMMEDIATE large => sync(File, 5);

    File_read file_read BLOCKING large => Unmodelled(0);
    File_iread file_iread IMMEDIATE large => Unmodelled(4);
    File_read_at file_read_at BLOCKING large => Unmodelled(0);
    File_iread_at file_iread_at IMMEDIATE large => Unmodelled(5);
    File_read_shared file_read_shared BLOCKING large => Unmodelled(0);
    File_iread_shared file_iread_shared IMMEDIATE large => Unmodelled(4);
    File_write file_write BLOCKING large => Unmodelled(0);
    File_iwrite file_iwrite IMMEDIATE large => Unmodelled(4);
    File_write_at file_write_at BLOCKING large => Unmodelled(0);
    File_iwrite_at file_iwrite_at IMMEDIATE large => Unmodelled(5);
    File_write_shared file_write_shared BLOCKING large => Unmodelled(0);
    File_iwrite_shared file_iwrite_shared IMMEDIATE large => Unmodelled(4);
    File_delete file_delete BLOCKING => Unmodelled(0);
    File_get_size file_get_size BLOCKING => Unmodelled(0);
    File_get_position_shared file_get_position_shared BLOCKING => Unmodelled(0);
    Put put BLOCKING large => Unmodelled(0);
    Rput rput IMMEDIATE large => Unmodelled(8);
    Get get BLOCKING large => Unmodelled(0);
    Rget rget IMMEDIATE large => Unmodelled(8);
    Accumulate accumulate BLOCKING large => Unmodelled(0);
    Raccumulate raccumulate IMMEDIATE large => Unmodelled(9);
    Get_accumulate get_accumulate BLOCKING large => Unmodelled(0);
    Rget_accumulate rget_accumulate IMMEDIATE large => Unmodelled(12);
    Fetch_and_op fetch_and_op BLOCKING => Unmodelled(0);
    Compare_and_swap compare_and_swap BLOCKING => Unmodelled(0);
    Win_start win_start BLOCKING => Epoch(meeting::START);
    Win_complete win_complete BLOCKING => Epoch(meeting::COMPLETE);
    Win_post win_post BLOCKING => Epoch(meeting::POST);
    Win_wait win_wait BLOCKING => Epoch(meeting::WAIT);
    Win_test win_test BLOCKING => Unmodelled(0);
    Win_lock win_lock BLOCKING => Unmodelled(0);
    Win_lock_all win_lock_all BLOCKING => Unmodelled(0);
    Win_unlock win_unlock BLOCKING => Unmodelled(0);
    Win_unlock_all win_unlock_all BLOCKING => Unmodelled(0);
    Win_flush win_flush BLOCKING => Unmodelled(0);
    Win_flush_all win_flush_all BLOCKING => Unmodelled(0);
    Win_flush_local win_flush_local BLOCKING => Unmodelled(0);
    Win_flush_local_all win_flush_local_all BLOCKING => Unmodelled(0);
    Win_sync win_sync BLOCKING => Unmodelled(0);
    Grequest_start grequest_start IMMEDIATE => Unmodelled(4);
    Comm_spawn comm_spawn BLOCKING => Unmodelled(0);
    Comm_spawn_multiple comm_spawn_multiple BLOCKING => Unmodelled(0);
    Comm_accept comm_accept BLOCKING => Unmodelled(0);
    Comm_connect comm_connect BLOCKING => Unmodelled(0);
    Comm_join comm_join BLOCKING => Unmodelled(0);
    Publish_name publish_name BLOCKING => Unmodelled(0);
    Unpublish_name unpublish_name BLOCKING => Unmodelled(0);
    Lookup_name lookup_name BLOCKING => Unmodelled(0);
};

pub static MPI_4: &[&[&Entry]] = functions! {
    mpi4:
    Isendrecv isendrecv IMMEDIATE large => Sendrecv { replace: false };
    Isendrecv_replace isendrecv_replace IMMEDIATE large => Sendrecv { replace: true };
    Barrier_init barrier_init PERSISTENT => Collective(&BARRIER);
    Bcast_init bcast_init PERSISTENT large => Collective(&BCAST);
    Reduce_init reduce_init PERSISTENT large => Collective(&REDUCE);
    Allreduce_init allreduce_init PERSISTENT large => Collective(&ALLREDUCE);
    Reduce_scatter_init reduce_scatter_init PERSISTENT large => Collective(&REDUCE_SCATTER);
    Reduce_scatter_block_init reduce_scatter_block_init PERSISTENT large => Collective(&ALLREDUCE);
    Scan_init scan_init PERSISTENT large => Collective(&SCAN);
    Exscan_init exscan_init PERSISTENT large => Collective(&SCAN);
    Gather_init gather_init PERSISTENT large => Collective(&GATHER);
    Gatherv_init gatherv_init PERSISTENT large => Collective(&GATHERV);
    Scatter_init scatter_init PERSISTENT large => Collective(&SCATTER);
    Scatterv_init scatterv_init PERSISTENT large => Collective(&SCATTERV);
    Allgather_init allgather_init PERSISTENT large => Collective(&ALLGATHER);
    Allgatherv_init allgatherv_init PERSISTENT large => Collective(&ALLGATHERV);
    Alltoall_init alltoall_init PERSISTENT large => Collective(&ALLTOALL);
    Alltoallv_init alltoallv_init PERSISTENT large => Collective(&ALLTOALLV);
    Alltoallw_init alltoallw_init PERSISTENT large => Collective(&ALLTOALLW);
    Neighbor_allgather_init neighbor_allgather_init PERSISTENT large => Neighbours(&N_ALLGATHER);
    Neighbor_allgatherv_init neighbor_allgatherv_init PERSISTENT large => Neighbours(&N_ALLGATHERV);
    Neighbor_alltoall_init neighbor_alltoall_init PERSISTENT large => Neighbours(&N_ALLGATHER);
    Neighbor_alltoallv_init neighbor_alltoallv_init PERSISTENT large => Neighbours(&N_ALLTOALLV);
    Neighbor_alltoallw_init neighbor_alltoallw_init PERSISTENT large => Neighbours(&N_ALLTOALLW);
    Comm_idup_with_info comm_idup_with_info IMMEDIATE => NewComm(Origin::Copy, 2);
    Comm_create_from_group comm_create_from_group BLOCKING => NewComm(Origin::Named(1), 4);
    Intercomm_create_from_groups intercomm_create_from_groups BLOCKING => NewComm(Origin::Named(4), 7);

    Request_get_status_all request_get_status_all BLOCKING => Complete(Which::All, true);
    Request_get_status_any request_get_status_any BLOCKING => Complete(Which::Any, true);
    Request_get_status_some request_get_status_some BLOCKING => Complete(Which::Some, true);
    Buffer_flush buffer_flush BLOCKING => Detach;
    Comm_detach_buffer comm_detach_buffer BLOCKING large => Detach;
    Comm_flush_buffer comm_flush_buffer BLOCKING => Detach;
    Comm_iflush_buffer comm_iflush_buffer IMMEDIATE => Unmodelled(1);
    Session_detach_buffer session_detach_buffer BLOCKING large => Detach;
    Session_flush_buffer session_flush_buffer BLOCKING => Detach;
    Session_iflush_buffer session_iflush_buffer IMMEDIATE => Unmodelled(1);
    Buffer_iflush buffer_iflush IMMEDIATE => Unmodelled(0);
    Psend_init psend_init PERSISTENT => Unmodelled(7);
    Precv_init precv_init PERSISTENT => Unmodelled(7);
    Pready pready BLOCKING => Unmodelled(0);
    Pready_list pready_list BLOCKING => Unmodelled(0);
    Pready_range pready_range BLOCKING => Unmodelled(0);
    Parrived parrived BLOCKING => Unmodelled(0);

    // Extensions: fault tolerance, and MPICH's streams.
    Comm_agree comm_agree BLOCKING => Unmodelled(0);
    Comm_iagree comm_iagree IMMEDIATE => Unmodelled(2);
    Comm_shrink comm_shrink BLOCKING => Unmodelled(0);
    Comm_ishrink comm_ishrink IMMEDIATE => Unmodelled(2);
    Stream_comm_create stream_comm_create BLOCKING => NewComm(Origin::Copy, 2);
    Stream_comm_create_multiplex stream_comm_create_multiplex BLOCKING => Unmodelled(0);
    Stream_send stream_send BLOCKING large => Unmodelled(0);
    Stream_isend stream_isend IMMEDIATE large => Unmodelled(8);
    Stream_recv stream_recv BLOCKING large => Unmodelled(0);
    Stream_irecv stream_irecv IMMEDIATE large => Unmodelled(8);
    Send_enqueue send_enqueue BLOCKING large => Unmodelled(0);
    Isend_enqueue isend_enqueue BLOCKING large => Unmodelled(0);
    Recv_enqueue recv_enqueue BLOCKING large => Unmodelled(0);
    Irecv_enqueue irecv_enqueue BLOCKING large => Unmodelled(0);
    Allreduce_enqueue allreduce_enqueue BLOCKING large => Unmodelled(0);
    Wait_enqueue wait_enqueue BLOCKING => Unmodelled(0);
    Waitall_enqueue waitall_enqueue BLOCKING => Unmodelled(0);
    Threadcomm_init threadcomm_init BLOCKING => Unmodelled(0);
    Stream_progress stream_progress BLOCKING => Unmodelled(0);
};

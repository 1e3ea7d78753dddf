//! Collectives, and neighbourhood collectives as the messages that they stand for.
//!
//! MPI ignores some arguments on some ranks, where they may be anything. Those are never read.

use crate::call::{Ahead, Call};
use crate::entry::Binding;
use crate::mpi::{Handle, Mpi, out};
use crate::wire::{
    ANY, CALLER, MAX_SPARSE_PEERS, NOT_SKIPPED, OWN_OPERATION, UNEVEN, max_peers_between_groups,
    mode, part, verb,
};
use crate::world::place_in;

/// The positions of the arguments that give the size of a block.
#[derive(Clone, Copy)]
pub enum Block {
    Empty,
    /// A count and a datatype.
    Same(usize, usize),
    /// A count for each peer, and a datatype.
    Each(usize, usize),
    /// A count and a datatype for each peer.
    EachTyped(usize, usize),
}

pub struct Layout {
    pub kind: u8,
    /// The position of the communicator. A root comes just before it.
    pub comm: usize,
    pub block: Block,
    /// The buffer that may be `MPI_IN_PLACE`, and the block that counts then.
    pub in_place: Option<(usize, Block)>,
    /// For an all-to-all with a count for each peer, the blocks that it sends.
    pub sent: Option<Block>,
}

impl Layout {
    pub fn is_rooted(&self) -> bool {
        matches!(self.kind, part::BCAST | part::REDUCE | part::GATHER | part::SCATTER)
    }
}

pub struct NeighbourLayout {
    pub comm: usize,
    pub sent: Block,
    pub received: Block,
}

unsafe fn block_bytes(call: &Call, block: Block, peer: usize) -> u64 {
    unsafe {
        let count = |position: usize| match call.entry.binding {
            _ if call.arguments[position] == 0 => 0,
            Binding::LargeCount => (call.arguments[position] as *const i64).add(peer).read(),
            _ => call.int_at(position, peer).into(),
        };
        let is_sound = |datatype| call.mpi.may_be_valid(datatype, call.mpi.no_datatype);
        let bytes =
            |count, datatype| if is_sound(datatype) { call.mpi.bytes(count, datatype) } else { 0 };
        match block {
            Block::Same(count, datatype) if is_sound(call.handle(datatype)) => {
                call.bytes(count, datatype)
            }
            Block::Empty | Block::Same(..) => 0,
            Block::Each(counts, datatype) => bytes(count(counts), call.handle(datatype)),
            Block::EachTyped(counts, types) => bytes(count(counts), call.handle_at(types, peer)),
        }
    }
}

/// This rank's own block.
unsafe fn share_bytes(call: &Call, layout: &Layout, comm: Handle) -> u64 {
    let block = match layout.in_place {
        Some((buffer, block)) if call.arguments[buffer] == call.mpi.in_place => block,
        _ => layout.block,
    };
    unsafe {
        match block {
            Block::Empty | Block::Same(..) => block_bytes(call, block, 0),
            _ => block_bytes(call, block, place_in(call.mpi, comm)[0] as usize),
        }
    }
}

/// An all-to-all with a count for each peer, whose size is the mean of the blocks that it receives.
/// Unless those come from all, it names its peers.
unsafe fn uneven_alltoall(call: &mut Call, received: Block, sent: Block, comm: Handle) {
    unsafe {
        let sent = if call.arguments[0] == call.mpi.in_place { received } else { sent };
        let [own, ranks] = place_in(call.mpi, comm);
        let (mut total, mut sparse) = (0u64, false);
        for peer in 0..ranks {
            let bytes = block_bytes(call, received, peer as usize);
            total = total.saturating_add(bytes);
            sparse |= bytes == 0 && peer != own;
        }
        let kind = if sparse { part::SPARSE_ALLTOALL } else { part::ALLTOALL };
        call.part(kind, comm, ANY, 0, total.div_ceil(ranks.max(1) as u64));
        if !sparse {
            return;
        }
        let mut listed = 0;
        for (kind, block) in [(part::FROM, received), (part::TO, sent)] {
            for peer in (0..ranks).filter(|&peer| peer != own) {
                let bytes = block_bytes(call, block, peer as usize);
                // One over the limit shows the agent that there are too many.
                if bytes > 0 && listed <= MAX_SPARSE_PEERS {
                    call.part(kind, comm, peer, 0, bytes);
                    listed += 1;
                }
            }
        }
    }
}

/// Between two groups, libraries carry out an all-to-all with a count for each peer as the messages
/// that are not empty. Returns false if a group is too large to list, on which both sides agree.
unsafe fn exchange_between_groups(call: &mut Call, layout: &Layout, comm: Handle) -> bool {
    let Some((sent, remote_size)) = layout.sent.zip(call.mpi.comm_remote_size) else {
        return false;
    };
    unsafe {
        let peers = remote_size.number(comm);
        if 2 * peers.max(call.mpi.comm_size.number(comm)) as usize > MAX_SPARSE_PEERS {
            return false;
        }
        // Every member has to count a persistent one, even if it has no message in it.
        if call.entry.mode == mode::PERSISTENT {
            call.part(part::NEIGHBOUR_SEND, comm, CALLER, 0, 0);
        }
        for (kind, block) in [(part::NEIGHBOUR_SEND, sent), (part::NEIGHBOUR_RECV, layout.block)] {
            for peer in 0..peers {
                let bytes = block_bytes(call, block, peer as usize);
                if bytes > 0 {
                    call.part(kind, comm, peer, 0, bytes);
                }
            }
        }
    }
    true
}

/// The same between larger groups, where messages could be too many. Each rank names its peers, or if
/// they are too many waits for all. Those of a small group come to few for each rank of the other.
unsafe fn alltoall_between_groups(call: &mut Call, layout: &Layout, comm: Handle) -> bool {
    let Some((sent, remote_size)) = layout.sent.zip(call.mpi.comm_remote_size) else {
        return false;
    };
    unsafe {
        let peers = remote_size.number(comm).max(1);
        let sides = [(part::FROM, layout.block), (part::TO, sent)];
        let all = || sides.into_iter().flat_map(|side| (0..peers).map(move |peer| (side, peer)));
        let (mut total, mut listed) = (0u64, 0);
        for ((kind, block), peer) in all() {
            let bytes = block_bytes(call, block, peer as usize);
            total = total.saturating_add(if kind == part::FROM { bytes } else { 0 });
            listed += usize::from(bytes > 0);
        }
        let mean = total.div_ceil(peers as u64);
        if listed > max_peers_between_groups(call.mpi.comm_size.number(comm) as usize) {
            call.part(part::ALLTOALL, comm, ANY, UNEVEN, mean.max(1));
            return true;
        }
        call.part(part::SPARSE_ALLTOALL, comm, ANY, 0, mean);
        for ((kind, block), peer) in all() {
            let bytes = block_bytes(call, block, peer as usize);
            if bytes > 0 {
                call.part(kind, comm, peer, 0, bytes);
            }
        }
    }
    true
}

/// Any other collective on an inter-communicator, whose arrays of counts are not read.
unsafe fn between_groups(call: &mut Call, layout: &Layout, comm: Handle, root: Option<i32>) {
    let (peer, block) = match root {
        Some(root) if root == call.mpi.proc_null => (ANY, Block::Empty),
        Some(..0) => (CALLER, layout.in_place.map_or(layout.block, |(_, at_root)| at_root)),
        _ => (root.unwrap_or(ANY), layout.block),
    };
    let sized = matches!(block, Block::Same(..));
    let bytes = if sized { unsafe { block_bytes(call, block, 0) } } else { 0 };
    call.part(layout.kind, comm, peer, 0, bytes);
}

unsafe fn is_inter(mpi: &Mpi, comm: Handle) -> bool {
    comm != mpi.world && unsafe { mpi.comm_is_inter.number(comm) } != 0
}

/// Gives a collective its parts, and returns its verb.
#[inline(always)]
unsafe fn describe(call: &mut Call, layout: &Layout, comm: Handle) -> u8 {
    let rooted = layout.is_rooted();
    let root = if rooted { call.int(layout.comm - 1) } else { ANY };
    unsafe {
        if is_inter(call.mpi, comm) {
            if exchange_between_groups(call, layout, comm) {
                return verb::SENDRECV;
            }
            if !alltoall_between_groups(call, layout, comm) {
                between_groups(call, layout, comm, rooted.then_some(root));
            }
        } else if let Some(sent) = layout.sent {
            uneven_alltoall(call, layout.block, sent, comm);
        } else {
            let bytes = share_bytes(call, layout, comm);
            let tag = match layout.kind {
                part::REDUCE if call.mpi.is_own_operation(call.handle(layout.comm - 2)) => {
                    OWN_OPERATION
                }
                part::BCAST if bytes == 0 && call.mpi.skips_by_count() && call.int(1) > 0 => {
                    NOT_SKIPPED
                }
                _ => 0,
            };
            call.part(layout.kind, comm, root, tag, bytes);
        }
    }
    verb::COLLECTIVE
}

#[inline(never)]
unsafe fn foresee(call: &mut Call, layout: &Layout, comm: Handle) -> Option<Ahead> {
    let mut blocks = layout.in_place.iter().map(|it| it.1).chain([layout.block]);
    let has_counts = blocks.any(|it| matches!(it, Block::Each(..) | Block::EachTyped(..)));
    unsafe {
        (call.mpi.may_be_valid(comm, call.mpi.no_comm) && (has_counts || is_inter(call.mpi, comm)))
            .then(|| Ahead::of(describe(call, layout, comm)))
    }
}

pub unsafe fn collective(call: &mut Call, layout: &Layout) {
    let comm = call.handle(layout.comm);
    unsafe {
        let verb = match call.run_foreseen(|call| foresee(call, layout, comm)) {
            true => describe(call, layout, comm),
            false => verb::COLLECTIVE,
        };
        if verb == verb::SENDRECV {
            call.joined(comm);
        }
        call.emit_with_request(verb, layout.comm + 1);
    }
}

/// The ranks received from and sent to, in the order of their blocks, and whether it is a grid.
unsafe fn topology(mpi: &Mpi, comm: Handle) -> (Vec<i32>, Vec<i32>, bool) {
    let handle = comm as usize;
    unsafe {
        let kind = mpi.topology.number(comm);
        if kind == mpi.cartesian {
            let mut ranks = Vec::new();
            for dimension in 0..mpi.cart_dimensions.number(comm) as usize {
                let (mut below, mut above) = (0, 0);
                mpi.cart_shift.call([handle, dimension, 1, out(&mut below), out(&mut above)]);
                ranks.extend([below, above]);
            }
            return (ranks.clone(), ranks, true);
        }
        if kind == mpi.graph {
            let (rank, mut degree) = (mpi.comm_rank.number(comm) as usize, 0i32);
            mpi.graph_degree.call([handle, rank, out(&mut degree)]);
            let mut ranks = vec![0; degree as usize];
            mpi.graph_neighbours.call([handle, rank, ranks.len(), out(&mut ranks[..])]);
            return (ranks.clone(), ranks, false);
        }
        let (mut inward, mut outward, mut weighted) = (0i32, 0i32, 0i32);
        mpi.dist_degrees.call([handle, out(&mut inward), out(&mut outward), out(&mut weighted)]);
        let (mut from, mut to) = (vec![0; inward as usize], vec![0; outward as usize]);
        let mut weights = vec![0i32; from.len().max(to.len()) + 1];
        let (weights, sources, targets) = (out(&mut weights[..]), out(&mut *from), out(&mut *to));
        mpi.dist_neighbours.call([
            handle,
            from.len(),
            sources,
            weights,
            to.len(),
            targets,
            weights,
        ]);
        (from, to, false)
    }
}

unsafe fn describe_among_neighbours(call: &mut Call, layout: &NeighbourLayout, comm: Handle) {
    let (from, to, grid) = unsafe { topology(call.mpi, comm) };
    // On a grid that wraps, both neighbours can be one rank: what goes up arrives from below.
    let sides = [
        (part::NEIGHBOUR_SEND, to, layout.sent, 0),
        (part::NEIGHBOUR_RECV, from, layout.received, 1),
    ];
    for (kind, peers, block, flip) in sides {
        for (index, peer) in peers.into_iter().enumerate().filter(|&(_, peer)| peer >= 0) {
            let tag = if grid { index as i32 ^ flip } else { 0 };
            call.part(kind, comm, peer, tag, unsafe { block_bytes(call, block, index) });
        }
    }
}

pub unsafe fn neighbours(call: &mut Call, layout: &NeighbourLayout) {
    let (mpi, comm) = (call.mpi, call.handle(layout.comm));
    unsafe {
        let foresee = |call: &mut Call| {
            (mpi.may_be_valid(comm, mpi.no_comm) && mpi.topology.number(comm) >= 0).then(|| {
                describe_among_neighbours(call, layout, comm);
                Ahead::of(verb::SENDRECV)
            })
        };
        if call.run_foreseen(foresee) {
            describe_among_neighbours(call, layout, comm);
            call.joined(comm);
        }
        call.emit_with_request(verb::SENDRECV, layout.comm + 1);
    }
}

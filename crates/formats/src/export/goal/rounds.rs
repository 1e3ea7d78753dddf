//! A collective as rounds of messages, by the usual algorithm for its kind.

use ripplecast_trace::{Collective, RankId};

#[derive(Clone, Copy)]
pub(super) struct Hop {
    pub sends: bool,
    pub peer: RankId,
    pub bytes: u64,
}

/// The messages of the member at `place`, in rounds that follow each other: binomial trees for
/// collectives with a root, pairwise exchange for all-to-all, and dissemination for the rest.
pub(super) fn rounds(
    kind: Collective,
    members: &[RankId],
    place: usize,
    root: usize,
    bytes: u64,
) -> Vec<Vec<Hop>> {
    use Collective::*;
    let size = members.len();
    let hop = |sends, at: usize, blocks: usize| Hop {
        sends,
        peer: members[at % size],
        bytes: bytes.saturating_mul(blocks as u64),
    };
    let exchange =
        |by, blocks| vec![hop(true, place + by, blocks), hop(false, place + size - by, blocks)];
    let distances = (0..).map(|power| 1 << power).take_while(|&distance| distance < size);
    match kind {
        Barrier | Allreduce | Sync => distances.map(|by| exchange(by, 1)).collect(),
        Allgather => distances.map(|by| exchange(by, by.min(size - by))).collect(),
        Alltoall => (1..size).map(|by| exchange(by, 1)).collect(),
        Scan => {
            let up = |by| (place + by < size).then(|| hop(true, place + by, 1));
            let down = |by| (place >= by).then(|| hop(false, place - by, 1));
            distances.map(|by| up(by).into_iter().chain(down(by)).collect()).collect()
        }
        Reduce | Gather | Bcast | Scatter => {
            let (inward, own) = (matches!(kind, Reduce | Gather), (place + size - root) % size);
            let blocks = |child: usize, by: usize| match kind {
                Gather | Scatter => by.min(size - child),
                _ => 1,
            };
            let edge = |by: usize| match own % (2 * by) {
                0 if own + by < size => vec![hop(!inward, place + by, blocks(own + by, by))],
                rest if rest == by => vec![hop(inward, place + size - by, blocks(own, by))],
                _ => Vec::new(),
            };
            let mut rounds: Vec<Vec<Hop>> = distances.map(edge).collect();
            if !inward {
                rounds.reverse();
            }
            rounds
        }
    }
}

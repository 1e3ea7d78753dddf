//! Lists every event around a jump, since a sample's times do not tell which of the events between them held it.

use ripplecast_trace::{ChunkBody, Op};
use serde::{Deserialize, Serialize};

use crate::Survey;
use crate::table::{mix, op_key};

/// About so many events are listed, unless the readings between which the clocks jumped hold more.
const EVENTS: u64 = 1 << 19;
/// A rank is left out if that is over so many times its share.
const MOST_SHARES: i64 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Listed {
    pub rank: u32,
    /// Its number in the rank.
    pub(super) event: u64,
    pub(super) start_ns: i64,
    pub(super) end_ns: i64,
    /// A hash of its operation and region, which is odd for compute.
    pub(super) kind: u32,
}

impl Listed {
    pub(super) fn is_work(kind: u32) -> bool {
        kind % 2 == 1
    }

    /// The events of a chunk that reach into any of `spans`. The rank has `earlier` events.
    pub fn all_in<'a>(
        body: &'a ChunkBody,
        (rank, earlier): (u32, u64),
        spans: &'a [[i64; 2]],
    ) -> impl Iterator<Item = Self> + 'a {
        let within = move |&[from_ns, to_ns]: &[i64; 2]| {
            body.end.partition_point(|end| end.0 < from_ns)
                ..body.start.partition_point(|start| start.0 <= to_ns)
        };
        spans.iter().flat_map(within).map(move |at| {
            let shape = &body.shapes[body.shape[at] as usize];
            let hash = mix(shape.region.0, op_key(shape.op)) as u32;
            let (start_ns, end_ns) = (body.start[at].0, body.end[at].0);
            let kind = hash << 1 | u32::from(shape.op == Op::Compute);
            Self { rank, event: earlier + at as u64, start_ns, end_ns, kind }
        })
    }
}

/// By rank, the readings between which it is listed: those of the `suspects`, and enough around them to show
/// how long like events are.
pub(super) fn spans(suspects: &[(u32, [i64; 2])], survey: &Survey) -> Vec<Vec<[i64; 2]>> {
    let (mut all, share) =
        (vec![Vec::new(); survey.ranks.len()], EVENTS / suspects.len().max(1) as u64);
    for &(rank, [from_ns, to_ns]) in suspects {
        let own = &survey.ranks[rank as usize];
        let parts = own.events.div_ceil(share.max(1)).max(1) as i64;
        let share_ns = (own.end_ns - own.start_ns) / parts;
        if (to_ns - from_ns) / MOST_SHARES <= share_ns {
            all[rank as usize].push([from_ns - share_ns / 2, to_ns + share_ns / 2]);
        }
    }
    all
}

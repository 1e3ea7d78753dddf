//! Why a compute block ran long, where the trace says that its rank was not running.
//!
//! The graph keeps only a block's length, so the few blocks that an answer names are looked up in
//! the trace's chunks.

use ripplecast_trace::{ChunkBody, Event, OffCpu, Op, PartKind, RankId};

use crate::answer::OffCpuCause;
use crate::stats::median_ns;
use crate::{Result, Run};

/// The trace that a run was made from.
pub trait Chunks: Send + Sync {
    /// The chunk that holds an event. It may block.
    fn holding(&self, rank: RankId, event: u64) -> Result<ChunkBody>;
    /// Whether a long block with no absence is known to have run.
    fn has_cpu_times(&self) -> bool;
}

/// Its time off the processor, by reason.
fn absences<'a>(event: &Event<'a>) -> impl Iterator<Item = (OffCpu, i64)> + use<'a> {
    event.parts.iter().filter_map(|part| match part.kind {
        PartKind::OffCpu(reason) => Some((reason, part.bytes.try_into().unwrap_or(i64::MAX))),
        _ => None,
    })
}

impl Run {
    /// The reason for half of a block's excess, if it has one. Time that the blocks like it spend off
    /// the processor too, such as in writing a file, is no reason.
    pub(crate) fn absence_in(
        &self,
        (rank, event): (RankId, u64),
        [length_ns, excess_ns]: [i64; 2],
    ) -> Result<Option<OffCpuCause>> {
        let Some(chunks) = &self.chunks else { return Ok(None) };
        let body = chunks.holding(rank, event)?;
        let (block, usual_ns) =
            (body.event((event - body.first_event) as usize), length_ns - excess_ns);
        let is_like = |own: &Event| {
            (own.op, own.region) == (Op::Compute, block.region)
                && (usual_ns / 2..usual_ns + excess_ns / 2).contains(&(own.end - own.start).0)
        };
        let unusual = absences(&block).map(|(reason, ns)| {
            let others = (0..body.len()).map(|at| body.event(at)).filter(is_like);
            let of = |own: Event| absences(&own).find(|it| it.0 == reason).map_or(0, |it| it.1);
            (reason, ns - median_ns(others.map(of)))
        });
        let most = unusual.max_by_key(|own| own.1).filter(|own| own.1 >= (excess_ns / 2).max(1));
        Ok(most.map(|own| own.0.into()))
    }
}

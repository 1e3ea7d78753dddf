//! Notes in which regions and steps a rank has compute blocks, since a delay needs a gap elsewhere.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use ripplecast_tile::Blocks;
use ripplecast_trace::{ChunkBody, Op, RegionKey, Step};

use crate::read::Batch;

#[derive(Default)]
pub(super) struct BlockFinder {
    regions: BTreeSet<RegionKey>,
    bare_steps: Vec<RangeInclusive<Step>>,
    /// The current step, and whether it has had a block.
    step: Option<(Step, bool)>,
    follows_bare_step: bool,
}

impl BlockFinder {
    pub fn read_chunk(&mut self, body: &ChunkBody) {
        self.regions
            .extend(body.shapes.iter().filter(|it| it.op == Op::Compute).map(|it| it.region));
    }

    /// Takes some of a batch's calls, which are all of one step.
    pub fn read(&mut self, batch: &Batch, step: Step, calls: Range<usize>) {
        if self.step.is_some_and(|(current, _)| current != step) {
            self.leave_step();
        }
        let is_block = |&kind: &u32| batch.kinds.items[kind as usize].op == Op::Compute;
        let (_, has_block) = self.step.get_or_insert((step, false));
        *has_block = *has_block || batch.kind[calls].iter().any(is_block);
    }

    fn leave_step(&mut self) {
        let bare = self.step.take().filter(|&(step, has_block)| step != Step::NONE && !has_block);
        match (bare, self.bare_steps.last_mut().filter(|_| self.follows_bare_step)) {
            (Some((step, _)), Some(run)) => *run = *run.start()..=step,
            (Some((step, _)), None) => self.bare_steps.push(step..=step),
            (None, _) => {}
        }
        self.follows_bare_step = bare.is_some();
    }

    pub fn finish(mut self) -> Blocks<RegionKey> {
        self.leave_step();
        Blocks { regions: self.regions.into_iter().collect(), bare_steps: self.bare_steps }
    }
}

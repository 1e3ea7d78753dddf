//! A trial by a [sweep](crate::engine::sweep). Unpacking its slab costs as much as a trial by the engine, and
//! each sweep a small part of that, so it suits jobs that take many rounds to forget their start.

use std::ops::Range;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use ripplecast_tile::{Decoder, Part, ShardId, WindowId};

use crate::Model;
use crate::engine::state::Wave;
use crate::engine::{Checkpoint, Poll, Pruning, Scratch, SimError, Slab, Unpacker};

/// Keeps a slab unpacked from one of its trials to the next.
pub struct KeptSlab {
    scratch: Arc<Scratch>,
    /// What it may leave to later slabs.
    scratch_bytes: u64,
    most_bytes: u64,
    pruning: Option<Pruning>,
    /// `Some(None)` once it is known that the slab cannot be unpacked, or not within those bytes.
    slab: Mutex<Option<Option<Slab>>>,
}

impl KeptSlab {
    pub fn new(
        (scratch, scratch_bytes): (Arc<Scratch>, u64),
        most_bytes: u64,
        pruning: Option<Pruning>,
    ) -> Self {
        Self { scratch, scratch_bytes, most_bytes, pruning, slab: Mutex::default() }
    }

    /// What it takes in memory, once that is known and no trial has it.
    pub fn bytes(&self) -> Option<u64> {
        Some(self.slab.lock().ok()?.as_ref()?.as_ref().map_or(0, Slab::bytes))
    }

    fn replace(&self, slab: Option<Option<Slab>>) -> Option<Option<Slab>> {
        std::mem::replace(&mut self.slab.lock().expect("nothing panics with it"), slab)
    }
}

impl Drop for KeptSlab {
    fn drop(&mut self) {
        if let Ok(Some(Some(slab))) = self.slab.get_mut().map(Option::take) {
            slab.recycle(&self.scratch, self.scratch_bytes);
        }
    }
}

pub(super) struct Swept {
    model: Arc<Model>,
    pub windows: Range<u32>,
    pub start: Option<Checkpoint>,
    kept: Arc<KeptSlab>,
    slab: Option<Slab>,
    /// Until it has the slab.
    unpacker: Option<Unpacker>,
}

impl Swept {
    pub fn new(
        model: &Arc<Model>,
        (windows, start): (Range<u32>, Option<&Checkpoint>),
        kept: Arc<KeptSlab>,
    ) -> Self {
        let (known, first) = (kept.replace(None), WindowId(windows.start));
        let unpacker = known.is_none().then(|| Unpacker::new(model, kept.scratch.clone(), first));
        let (model, start, slab) = (model.clone(), start.cloned(), known.flatten());
        Self { model, windows, start, kept, slab, unpacker }
    }

    fn waves(&self) -> Option<&[Wave]> {
        if let Some(Checkpoint::Waves(waves)) = &self.start { Some(waves) } else { None }
    }

    /// `None` if the slab cannot be swept. Once it is done, it [has an end](Self::end).
    pub fn advance(&mut self) -> Option<Poll> {
        let next = self.unpacker.as_ref().map_or(self.windows.start, |own| own.windows().end);
        let fits = |own: &Unpacker| own.bytes() <= self.kept.most_bytes;
        match self
            .unpacker
            .take_if(|own| next == self.windows.end || !fits(own) || !own.takes_more())
        {
            Some(own) if next == self.windows.end && fits(&own) => {
                self.slab = Some(own.finish(self.kept.pruning))
            }
            None if self.unpacker.is_some() || self.slab.is_some() && self.waves().is_some() => {
                let mut reads = Unpacker::reads(&self.model, WindowId(next));
                // The rest of such a start is in its window's tiles.
                for read in reads.iter_mut().filter(|_| self.waves().is_some()) {
                    read.part = read.part.max(Part::Inputs);
                }
                return Some(Poll::Needs(reads));
            }
            _ => {}
        }
        if self.slab.is_none() {
            self.kept.replace(Some(None));
        }
        self.slab.as_ref().map(|_| Poll::Done)
    }

    pub fn handle_tiles(&mut self, tiles: Vec<Bytes>) -> Result<(), SimError> {
        if let Some(waves) = self.waves() {
            let (tiles, mut decoder) = (
                self.model.own_tiles(WindowId(self.windows.start), tiles.clone())?,
                Decoder::default(),
            );
            let of_shard = |(shard, tile): (u32, &Bytes)| {
                let each = waves.iter().map(|own| own.state(ShardId(shard), (&mut decoder, tile)));
                Ok((ShardId(shard), each.collect::<Result<_, SimError>>()?))
            };
            let shards = (0..).zip(&tiles).map(of_shard).collect::<Result<_, SimError>>()?;
            self.start = Some(Checkpoint::Shards(shards));
        }
        self.unpacker.as_mut().map_or(Ok(()), |own| own.add(&tiles))
    }

    pub fn end(&mut self) -> Result<Checkpoint, SimError> {
        // One whose sweep is broken off is not kept.
        let mut slab = self.slab.take().expect("it is done");
        let end = slab.sweep(self.start.as_ref())?;
        self.slab = Some(slab);
        Ok(end)
    }
}

impl Drop for Swept {
    fn drop(&mut self) {
        if self.slab.is_some() {
            self.kept.replace(Some(self.slab.take()));
        }
    }
}

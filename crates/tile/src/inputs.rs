//! How the recording entered a tile. With that, the tile can be replayed by itself.

use ripplecast_trace::{Nanos, RankId};

use crate::codec::{compress, decompress};
use crate::column::{from_deltas, narrow, take, to_deltas, widen};
use crate::packed::{push_all, take_all};
use crate::{Arrival, Program, RegionId, TileError};

const DAMAGED: TileError = TileError::Damaged("its inputs do not fit its program");
/// Lets the last pack be read in words.
const END: [u8; 8] = [0; 8];

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Inputs {
    /// For each track, the end of its previous entry.
    pub began: Vec<Nanos>,
    /// The carried slots, and then those of the inlets.
    pub slots: Vec<Arrival>,
}

/// Inputs without their times.
#[derive(Debug)]
pub(crate) struct Template {
    compressed: Vec<u8>,
    /// For each input, the tile's slot.
    inputs: Vec<u32>,
    /// The slots of those that bring joins. Whose they are depends on the times.
    joins: Vec<u32>,
}

impl Template {
    /// Each of `inputs` is one of the `slots`, and whether it brings a join.
    pub fn new(inputs: &[(u32, bool)], slots: &[Arrival]) -> Self {
        let joins = (0..).zip(inputs).filter(|(_, input)| input.1);
        let (numbers, joins): (Vec<_>, _) = joins.map(|(number, input)| (number, input.0)).unzip();
        let origins = inputs.iter().map(|&(slot, is_join)| match slots[slot as usize] {
            _ if is_join => (0, 0),
            Arrival { rank, region, .. } => (rank.0, region.0),
        });
        let (ranks, regions): (Vec<_>, _) = origins.unzip();
        let (mut plain, mut compressed) = (Vec::new(), Vec::new());
        [to_deltas(&ranks), regions, numbers].iter().for_each(|column| narrow(column, &mut plain));
        compress(&plain, &mut compressed);
        Self { compressed, inputs: inputs.iter().map(|input| input.0).collect(), joins }
    }

    pub fn encode(&self, began: &[Nanos], slots: &[Arrival], out: &mut Vec<u8>) {
        out.extend_from_slice(&self.compressed);
        let inputs = self.inputs.iter().map(|&slot| slots[slot as usize].time.0);
        let mut times: Vec<_> = began.iter().map(|time| time.0).chain(inputs).collect();
        let origin_ns = times.iter().copied().min().unwrap_or(0);
        out.extend(origin_ns.to_le_bytes());
        times.iter_mut().for_each(|ns| *ns -= origin_ns);
        push_all(&times, out);
        let joins = self.joins.iter().map(|&slot| slots[slot as usize]);
        push_all(&Vec::from_iter(joins.clone().map(|join| join.rank.0.into())), out);
        push_all(&Vec::from_iter(joins.map(|join| join.region.0.into())), out);
        out.extend(END);
    }

    pub fn bytes(&self) -> usize {
        self.compressed.len() + 4 * (self.inputs.len() + self.joins.len())
    }
}

impl Inputs {
    pub(crate) fn read(program: &Program, mut stream: &[u8]) -> Result<Self, TileError> {
        let (wiring, plain) = (&program.wiring, decompress(&mut stream)?);
        let columns = &mut plain.as_slice();
        let (mut ranks, mut regions) = (from_deltas(widen(columns)?), widen(columns)?);
        let joins = widen(columns)?;
        let origin_ns = i64::from_le_bytes(take(&mut stream, 8)?.as_chunks().0[0]);
        let (tracks, count) =
            (wiring.tracks as usize, (wiring.first_join_slot() - wiring.posts) as usize);
        let times = take_all(&mut stream, tracks + count);
        for column in [&mut ranks, &mut regions] {
            for (&join, value) in joins.iter().zip(take_all(&mut stream, joins.len())) {
                *column.get_mut(join as usize).ok_or(DAMAGED)? = value as u32;
            }
        }
        if [ranks.len(), regions.len(), times.len()] != [count, count, tracks + count]
            || stream != END
        {
            return Err(DAMAGED);
        }
        let mut times = times.into_iter().map(|ns| Nanos(ns.wrapping_add(origin_ns)));
        let began = times.by_ref().take(tracks).collect();
        let slots = (times.zip(ranks).zip(regions)).map(|((time, rank), region)| Arrival {
            time,
            rank: RankId(rank),
            region: RegionId(region),
        });
        Ok(Self { began, slots: slots.collect() })
    }
}

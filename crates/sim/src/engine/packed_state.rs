//! How a shard's state is sent and stored. A trial waits for that at every hand-over, so its lists go in
//! columns of [packs](ripplecast_tile::packed).

use bytes::Bytes;
use ripplecast_tile::packed::{PADDING, push_all, take_all};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Numbers that lie near each other.
#[derive(Serialize, Deserialize)]
struct PackedColumn {
    count: u32,
    least: i64,
    packs: Bytes,
}

impl PackedColumn {
    fn of(values: impl Iterator<Item = i64>) -> Self {
        let mut values = Vec::from_iter(values);
        let least = values.iter().copied().min().unwrap_or(0);
        values.iter_mut().for_each(|own| *own -= least);
        let mut packs = Vec::with_capacity(4 * values.len());
        push_all(&values, &mut packs);
        Self { count: values.len() as u32, least, packs: packs.into() }
    }

    /// A damaged one may give too few. Their number is checked against the tiles that they are for.
    fn values(self) -> impl Iterator<Item = i64> {
        let padded = [&self.packs[..], &PADDING].concat();
        let values = take_all(&mut padded.as_slice(), self.count as usize);
        values.into_iter().map(move |own| own.wrapping_add(self.least))
    }
}

pub(super) mod times {
    use ripplecast_trace::Nanos;

    use super::{Deserialize, Deserializer, PackedColumn, Serialize, Serializer};

    pub fn serialize<S: Serializer>(all: &[Nanos], to: S) -> Result<S::Ok, S::Error> {
        PackedColumn::of(all.iter().map(|time| time.0)).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Nanos>, D::Error> {
        Ok(PackedColumn::deserialize(from)?.values().map(Nanos).collect())
    }
}

pub(super) mod draws {
    use super::{Deserialize, Deserializer, PackedColumn, Serialize, Serializer};
    use crate::noise::Draw;

    pub fn serialize<S: Serializer>(all: &[Draw], to: S) -> Result<S::Ok, S::Error> {
        let skipped = PackedColumn::of((0..).zip(all).map(|(at, own)| i64::from(own.place) - at));
        let starts = PackedColumn::of(all.iter().map(|own| own.start_ns));
        let counters = PackedColumn::of(all.iter().map(|own| own.counter.into()));
        let marks = PackedColumn::of(all.iter().map(|own| own.marks.into()));
        [skipped, starts, counters, marks].serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Draw>, D::Error> {
        let [skipped, starts, counters, marks] =
            <[PackedColumn; 4]>::deserialize(from)?.map(PackedColumn::values);
        let all = itertools::izip!(0.., skipped, starts, counters, marks);
        let draw = |(at, skipped, start_ns, counter, marks): (i64, i64, i64, i64, i64)| Draw {
            place: skipped.wrapping_add(at) as u32,
            start_ns,
            counter: counter as i32,
            marks: marks as u8,
        };
        Ok(all.map(draw).collect())
    }
}

pub(super) mod arrivals {
    use ripplecast_tile::{Arrival, RegionId};
    use ripplecast_trace::{Nanos, RankId};

    use super::{Deserialize, Deserializer, PackedColumn, Serialize, Serializer};

    pub fn serialize<S: Serializer>(all: &[Arrival], to: S) -> Result<S::Ok, S::Error> {
        let times = PackedColumn::of(all.iter().map(|own| own.time.0));
        let ranks = PackedColumn::of(all.iter().map(|own| own.rank.0.into()));
        let regions = PackedColumn::of(all.iter().map(|own| own.region.0.into()));
        [times, ranks, regions].serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Arrival>, D::Error> {
        let [times, ranks, regions] =
            <[PackedColumn; 3]>::deserialize(from)?.map(PackedColumn::values);
        let arrival = |((time, rank), region): ((i64, i64), i64)| Arrival {
            time: Nanos(time),
            rank: RankId(rank as u32),
            region: RegionId(region as u32),
        };
        Ok(times.zip(ranks).zip(regions).map(arrival).collect())
    }
}

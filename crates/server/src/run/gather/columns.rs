//! Totals in the form in which they are cached and travel: a column of all ranks for each figure.
//!
//! A column takes as many bytes a rank as its values need, and none if they are all zero.

use bytes::Bytes;
use ripplecast_net::Payload;
use ripplecast_sim::{RankTotals, Totals, WaitKind};
use ripplecast_trace::{Nanos, RankId};
use serde::{Deserialize, Serialize};

const FIGURES: usize = WaitKind::COUNT + 2;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Columns {
    ranks: [Column; FIGURES],
    /// Without its ranks.
    pub rest: Totals,
}

/// By rank. It may leave out zeros at its end.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Packed", into = "Packed")]
struct Column(Vec<i64>);

/// Each value less the least, in `width` bytes, and then a word of padding.
#[derive(Serialize, Deserialize)]
struct Packed {
    least: i64,
    width: u8,
    bytes: Payload,
}

fn figures(own: &mut RankTotals) -> impl Iterator<Item = &mut Nanos> {
    own.waits.0.iter_mut().chain([&mut own.busy, &mut own.caused])
}

impl Columns {
    pub fn of(totals: &Totals) -> Self {
        let count = totals.ranks.last().map_or(0, |(rank, _)| rank.index() + 1);
        let mut ranks = <[Column; FIGURES]>::default();
        for &(rank, mut own) in &totals.ranks {
            for (Column(all), ns) in ranks.iter_mut().zip(figures(&mut own)) {
                if ns.0 != 0 {
                    all.resize(count, 0);
                    all[rank.index()] = ns.0;
                }
            }
        }
        let (regions, heat) = (totals.regions.clone(), totals.heat.clone());
        Self { ranks, rest: Totals { ranks: Vec::new(), regions, heat } }
    }

    pub fn add(&mut self, other: Self) {
        for (Column(sums), Column(mut own)) in self.ranks.iter_mut().zip(other.ranks) {
            if own.len() > sums.len() {
                std::mem::swap(sums, &mut own);
            }
            sums.iter_mut().zip(own).for_each(|(sum, ns)| *sum = sum.wrapping_add(ns));
        }
        self.rest = Totals::sum([std::mem::take(&mut self.rest), other.rest]);
    }

    pub fn into_totals(self) -> Totals {
        let count = self.ranks.iter().map(|own| own.0.len()).max().unwrap_or(0);
        let of_rank = |at: usize| {
            let mut own = RankTotals::default();
            for (ns, Column(all)) in figures(&mut own).zip(&self.ranks) {
                ns.0 = all.get(at).copied().unwrap_or(0);
            }
            (own != RankTotals::default()).then_some((RankId(at as u32), own))
        };
        let mut ranks = Vec::with_capacity(count);
        ranks.extend((0..count).filter_map(of_rank));
        Totals { ranks, ..self.rest }
    }
}

impl From<Column> for Packed {
    fn from(Column(all): Column) -> Self {
        let least = all.iter().copied().min().unwrap_or(0);
        let bits = all.iter().fold(1, |bits, ns| bits | ns.abs_diff(least));
        let width = bits.ilog2() as usize / 8 + 1;
        let mut bytes = vec![0; all.len() * width + 8];
        for (at, ns) in all.iter().enumerate() {
            bytes[at * width..][..8].copy_from_slice(&ns.abs_diff(least).to_le_bytes());
        }
        Self { least, width: width as u8, bytes: Payload(Bytes::from(bytes)) }
    }
}

impl From<Packed> for Column {
    fn from(Packed { least, width, bytes: Payload(bytes) }: Packed) -> Self {
        let width = usize::from(width.clamp(1, 8));
        let value = |at: usize| {
            let word = bytes[at * width..].first_chunk().copied().unwrap_or_default();
            least.wrapping_add_unsigned(u64::from_le_bytes(word) & u64::MAX >> (64 - 8 * width))
        };
        Self((0..bytes.len().saturating_sub(8) / width).map(value).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::run::record::{decode, encode};

    #[test]
    fn columns_of_any_width_come_back_and_add_up_as_totals_do() {
        let totals = |ranks: &[u32], ns: i64| {
            let of_rank = |&rank: &u32| {
                let (busy, caused) = (Nanos(ns / (1 + i64::from(rank))), Nanos(-ns));
                (RankId(rank), RankTotals { busy, caused, ..RankTotals::default() })
            };
            Totals { ranks: ranks.iter().map(of_rank).collect(), ..Totals::default() }
        };
        for bits in 0..62 {
            let parts = [totals(&[0, 1], 1 << bits), totals(&[], 0), totals(&[1, 2, 9], 255)];
            let mut sum = Columns::default();
            parts.iter().for_each(|own| sum.add(decode(&encode(&Columns::of(own))).unwrap()));
            assert_eq!(sum.into_totals(), Totals::sum(parts));
        }
    }
}

//! Turns all ranks' records into rows, several bins of ranks at once.

use parking_lot::Mutex;
use rayon::prelude::*;

use super::names::Labels;
use super::polls::UNPLACED;
use super::rank::{Sources, add_bin};
use super::records::{End, Record, Records};
use super::size_unit::Signs;
use crate::ImportError;
use crate::import::Counters;
use crate::table::Table;
use crate::table::spill::BINS;

/// A bin's ends of messages are sorted in memory, so large bins go one at a time.
const BYTES_AT_ONCE: u64 = 256 << 20;

pub(super) fn add_rows(
    records: &Records,
    (labels, hosts): (&Labels, &[String]),
    table: &mut Table<'_>,
) -> Result<Signs, ImportError> {
    let ranks = records.header.nodes.len();
    let of_all_ranks = records.communicators.iter().filter(|it| it.1.is_world(ranks));
    let world = of_all_ranks.map(|it| *it.0).min();
    let sources = Sources { records, labels, hosts, world, names: &table.names, path: table.path };
    let (bins, spill) = (Vec::from_iter(0..BINS.min(ranks)), Mutex::new(&mut table.spill));
    let bytes = 3 * records.messages * size_of::<Record<End>>() as u64;
    let at_once = (BYTES_AT_ONCE * bins.len() as u64 / bytes.max(1)).max(1);

    let (mut signs, mut counters, mut open_loops) = (Signs::default(), Counters::default(), 0);
    for bins in bins.chunks(at_once as usize) {
        let each = bins.par_iter().with_max_len(1).map(|&bin| add_bin(bin, sources, &spill));
        for made in each.collect::<Vec<_>>() {
            let made = made?;
            signs.add(made.signs);
            made.counters.iter().for_each(|(name, total)| counters.add_many(name, total));
            table.rows += made.rows;
            open_loops += made.open_loops;
        }
    }
    table.counters.extend((open_loops > 0).then(|| (UNPLACED.to_owned(), open_loops)));
    let counters = records.counters.iter().chain(counters.iter());
    table.counters.extend(counters.map(|(name, total)| (name.to_owned(), total)));
    Ok(signs)
}

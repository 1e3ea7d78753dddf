//! The passes over a run's work that make its table, in parts that any server can do.
//!
//! 1. A census of the first epoch says who is whose peer.
//! 2. Each *band* of a few steps is read where its tiles lie. That gives the medians, and the cells stay there.
//! 3. Each *cohort* of a few ranks fetches its cells from all bands. That gives each rank's sums and its levels
//!    by epoch, and each column's scatter.
//! 4. The cohorts then find each rank's level in the whole run. What lies above is a delay.
//! 5. The tiles of a delay that lies in only some of its pieces are read again.
//! 6. Where a few ranks may have [moved the median](super::rises), the cohorts count the ranks that rose with it.
//!
//! So no outcome has a line for every rank. Passes 3 and 4 do not judge the columns of calls in which no
//! cell lies far enough above its peers to count.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rayon::prelude::*;
use ripplecast_tile::{GraphPlan, ShardId, WindowId};
use ripplecast_trace::{RankId, ServerId};
use serde::{Deserialize, Serialize};

use super::cell_cache::{CellCache, CellsKey, Elsewhere};
use super::cells::{self, Cells, Hints};
use super::census::Census;
use super::citing::{Cited, Picked};
use super::cohorts::CohortReader;
use super::column::{Amount, Column};
use super::counting::Counting;
use super::delays::Found;
use super::entries::Trim;
use super::fringes::Fringes;
use super::growing::WholeEpochs;
use super::layout::{Band, BandKey, Extent, Part};
use super::levels::{ScatterCounts, Scatters};
use super::outline::Outline;
use super::packing::{PackedCells, numbers, pack};
use super::peers::PeerGroup;
use super::references::{Medians, SharedMedians, packed_medians};
use super::rises::Rise;
use super::totals::Totals;
use super::trims;
use super::unstepped::Bars;
use crate::SimError;
use crate::model::Rules;
use crate::work::WorkSource;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sought {
    #[default]
    Outline,
    Census,
    Fringes,
    Medians,
    /// With the totals.
    Scatters,
    /// With the levels.
    Delays,
    Trims,
    /// Of ranks without steps.
    LongPieces,
    Rises,
}

impl Sought {
    /// Whether it judges cells, and reads tiles only for those that are lost.
    pub fn is_by_cohorts(self) -> bool {
        matches!(self, Self::Scatters | Self::Delays | Self::Rises)
    }
}

/// One pass, with what the earlier ones found.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pass {
    pub sought: Sought,
    /// Whether it reads the recording's work in place of the run's.
    pub(super) is_of_recording: bool,
    /// The growing job, if it reads the recording of one.
    pub(super) job: Option<u64>,
    /// Of such a job, by peers.
    pub(super) whole_epochs: Arc<[WholeEpochs]>,
    /// And by its ends, the hash of each lasting range of windows in a census.
    pub(super) lasting_ranges: BTreeMap<(u32, u32), Hash>,
    /// Whether it judges every cell, and skips none that it knows to be no entry.
    pub(super) is_plain: bool,
    /// Whether none of its columns has work in a closing phase.
    pub(super) skips_closing: bool,
    /// Whether tiles that the run leaves alone give the recording's cells, as they do unless ranks poll.
    pub(super) shares_cells: bool,
    /// Whether bands also keep their cells as differences from those.
    pub(super) sends_differences: bool,
    /// Whether no later pass wants the cells.
    pub(super) is_last: bool,
    /// Whether it reads only some ranks, for a [sketch](super::sketch). It gives their medians only for what is cited.
    pub(super) is_of_sketch: bool,
    pub(super) cited: Arc<[Cited]>,
    /// Those that bands read, ascending. `None` is all.
    pub(super) columns: Option<Vec<Column>>,
    /// Those of them in which delays are sought.
    pub(super) judged: Vec<Column>,
    /// Without their ranks.
    pub(super) peers: Arc<[PeerGroup]>,
    #[serde(with = "numbers")]
    pub(super) rank_peers: Arc<[u32]>,
    pub(super) bands: Arc<[Band]>,
    /// Each with the key of its band.
    pub(super) fringes: Arc<[(BandKey, Band)]>,
    pub(super) medians: Arc<SharedMedians>,
    pub(super) scatters: Scatters,
    pub(super) bars: Arc<Bars>,
    pub(super) rises: Vec<Rise>,
}

/// Where the parts of a pass leave cells, and find them.
#[derive(Clone, Copy)]
pub struct CellStore<'a> {
    pub cache: &'a CellCache,
    /// Tells the run from the others in the cache.
    pub run: u64,
    /// The same for its graph. Without one, no cells are kept for other runs.
    pub graph: Option<(u64, usize)>,
    /// Whose cache it is.
    pub server: Option<ServerId>,
    pub elsewhere: Option<&'a dyn Elsewhere>,
}

impl CellStore<'_> {
    /// Lets `take` read the programs of some windows shard by shard.
    pub(super) fn reading_ahead<T>(
        &self,
        (source, windows): (&WorkSource<'_>, &Range<u32>),
        take: impl FnOnce(&WorkSource<'_>) -> Result<T, SimError>,
    ) -> Result<T, SimError> {
        source.in_windows(windows, |source| {
            match self.elsewhere.map(|elsewhere| elsewhere.tiles(windows.clone())) {
                Some(read) => take(&WorkSource { read: &read, ..*source }),
                None => take(source),
            }
        })
    }
}

/// The outcome of some parts of a pass, which fills only its own fields.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reading {
    pub(super) outline: Outline,
    pub(super) census: Census,
    pub(super) hints: Hints,
    pub(super) readers: Vec<(BandKey, ServerId)>,
    /// In any order of their rows.
    #[serde(with = "packed_medians")]
    pub(super) medians: Medians,
    /// For each column: no cell passes what is expected by more. Only cohorts give the least such time.
    pub(super) most_over_ns: BTreeMap<Column, i64>,
    pub(super) totals: Totals,
    pub(super) scatters: ScatterCounts,
    pub(super) found: Found,
    /// Each with the place of its delay.
    pub(super) trims: Vec<(usize, Trim)>,
    /// For each that is cited, the rank's sum and that of the medians.
    pub(super) cited: Vec<[Amount; 2]>,
    /// Each with the place of its rise.
    pub(super) votes: Vec<(usize, i64)>,
}

impl Reading {
    /// Takes in that of the parts that follow.
    pub fn merge(&mut self, later: Self) {
        self.outline.merge(later.outline);
        self.census.merge(later.census);
        self.hints.merge(later.hints);
        self.readers.extend(later.readers);
        for (key, series) in later.medians {
            self.medians.entry(key).or_default().extend(series);
        }
        raise(&mut self.most_over_ns, later.most_over_ns);
        self.totals.merge(later.totals);
        self.scatters.merge(later.scatters);
        self.found.merge(later.found);
        self.trims.extend(later.trims);
        self.cited.resize(self.cited.len().max(later.cited.len()), Default::default());
        let sums = self.cited.iter_mut().flatten().zip(later.cited.into_iter().flatten());
        sums.for_each(|(sum, more)| *sum += more);
        self.votes.extend(later.votes);
    }

    fn of_all(
        each: impl ParallelIterator<Item = Result<Self, SimError>>,
    ) -> Result<Self, SimError> {
        let merged = |mut all: Self, later| {
            all.merge(later);
            Ok(all)
        };
        each.try_reduce_with(merged).unwrap_or_else(|| Ok(Self::default()))
    }
}

/// One shard's packed differences and cells in a band, its windows that begin in a pause, whether it took
/// more windows, its hints and its cells that are cited.
type OfShard = (Bytes, Bytes, Vec<(RankId, Range<u32>)>, bool, Hints, Vec<Picked>);

pub(super) fn is_as_recorded(source: &WorkSource<'_>, band: &Band, shards: Range<u32>) -> bool {
    let mut tiles = itertools::iproduct!(band.windows.clone(), shards);
    !tiles.any(|it| source.rules.changes_work(source.plan(), WindowId(it.0), ShardId(it.1)))
}

pub(super) fn raise(most_ns: &mut BTreeMap<Column, i64>, others_ns: BTreeMap<Column, i64>) {
    for (column, ns) in others_ns {
        most_ns.entry(column).and_modify(|most| *most = ns.max(*most)).or_insert(ns);
    }
}

pub(super) type Hash = [u8; 16];

pub(super) fn hash(value: &impl Serialize) -> Hash {
    let hash = blake3::hash(&postcard::to_stdvec(value).expect("it is plain data"));
    *hash.as_bytes().first_chunk().expect("a hash is longer")
}

impl Pass {
    /// Without what has no bearing on its outcome.
    #[must_use]
    pub fn without_readers(&self) -> Self {
        let bands = self.bands.iter().map(|band| Band { reader: None, ..band.clone() });
        Self { bands: bands.collect(), fringes: Arc::default(), ..self.clone() }
    }

    /// Does some of its parts on rayon's current pool.
    pub fn read(
        &self,
        source: &WorkSource<'_>,
        parts: &[Part],
        store: CellStore<'_>,
    ) -> Result<Reading, SimError> {
        let recorded = self.is_of_recording.then(|| Rules::none(source.plan()));
        let source = &WorkSource { rules: recorded.as_ref().unwrap_or(source.rules), ..*source };
        Reading::of_all(parts.par_iter().with_max_len(1).map(|part| {
            if let Extent::Band(band) = &part.extent
                && let Some(fringes) = &self.fetch_fringes(band, store)
                && let Some(reading) = store
                    .reading_ahead((source, &fringes.core.windows), |ahead| {
                        self.read_band(ahead, (band, Some(fringes)), store)
                    })?
            {
                return Ok(reading);
            }
            store.reading_ahead((source, &part.windows), |ahead| match &part.extent {
                Extent::Ranks(shard, ranks) => {
                    self.once((ahead, store), (*shard, &part.windows, ranks), || {
                        let census =
                            Census::read_compute(ahead, (*shard, part.windows.clone()), ranks)?;
                        Ok(Reading { census, ..Reading::default() })
                    })
                }
                Extent::Shards(shards) => {
                    let read = |at| {
                        self.once((ahead, store), (ShardId(at), &part.windows, &[]), || {
                            self.read_shard(ahead, (ShardId(at), part.windows.clone()))
                        })
                    };
                    Reading::of_all(shards.clone().into_par_iter().map(read))
                }
                Extent::Band(band) => {
                    Ok(self.read_band(ahead, (band, None), store)?.expect("it adds no fringe"))
                }
                Extent::Fringe(fringe, end) => self.read_fringe(ahead, (fringe, *end), store),
                Extent::Cohort { cohort, batch_rows } => {
                    CohortReader { pass: self, source, store, cohort, batch_rows: *batch_rows }
                        .read()
                }
                Extent::Delays(uneven) => {
                    let trims = trims::find(ahead, part.windows.clone(), uneven)?;
                    Ok(Reading { trims, ..Reading::default() })
                }
            })
        }))
    }

    /// A census of a shard or of some of its ranks, unless an earlier snapshot has had the same.
    fn once(
        &self,
        (source, store): (&WorkSource<'_>, CellStore<'_>),
        (shard, windows, wanted): (ShardId, &Range<u32>, &[RankId]),
        read: impl FnOnce() -> Result<Reading, SimError>,
    ) -> Result<Reading, SimError> {
        let (lasting, ranks) = (&store.cache.lasting, &source.plan().shards[shard.index()].ranks);
        let tiles = self.lasting_ranges.get(&(windows.start, windows.end));
        let key = tiles.map(|tiles| hash(&(self.job, self.sought, tiles, shard, ranks, wanted)));
        let read = || read().inspect(|reading| lasting.keep_reading(key, reading));
        lasting.reading(key).map_or_else(read, Ok)
    }

    /// The run and these settle all else that cells depend on.
    pub(super) fn cells_key(&self, store: CellStore<'_>) -> CellsKey {
        let sketched = self.is_of_sketch.then_some(&self.cited);
        let reading = hash(&(self.is_of_recording, self.is_plain, &self.columns, sketched));
        CellsKey { run: store.run, job: self.job, reading }
    }

    /// The index of a rank's peers, if they have steps.
    pub(super) fn stepping_peers(&self, rank: RankId) -> Option<u32> {
        Some(self.rank_peers[rank.index()]).filter(|&index| self.peers[index as usize].has_steps)
    }

    /// The same, if a band has the rank.
    pub(super) fn peers_in(&self, (plan, band): (&GraphPlan, &Band), rank: RankId) -> Option<u32> {
        let is_wanted = band.steps.is_none_or(|it| it == plan.group_of(rank).steps.len());
        self.stepping_peers(rank).filter(|_| is_wanted)
    }

    pub(super) fn cells<'a>(
        &self,
        source: &'a WorkSource<'_>,
        band: &Band,
        shard: ShardId,
    ) -> Result<Cells<'a>, SimError> {
        let plan = source.plan();
        let peers_of = |rank| self.peers_in((plan, band), rank);
        let has_any = plan.shards[shard.index()].ranks.iter().any(|&rank| peers_of(rank).is_some());
        let windows = if has_any { band.windows.clone() } else { Range::default() };
        cells::read(source, (shard, windows), (&band.rows, self.columns.as_deref()), &peers_of)
    }

    /// A shard's cells in a band. `None` if its fringes cannot be added.
    fn shard_of_band(
        &self,
        source: &WorkSource<'_>,
        (band, fringes): (&Band, Option<&Fringes<'_>>),
        (shard, counting): (ShardId, &mut Counting),
    ) -> Result<Option<OfShard>, SimError> {
        let recording = &WorkSource { rules: &Rules::none(source.plan()), ..*source };
        let read = |of_recording: bool| {
            let source = if of_recording { recording } else { source };
            Ok::<_, SimError>(match fringes {
                Some(fringes) => {
                    fringes.add_to(self.cells(source, &fringes.core, shard)?, shard, of_recording)
                }
                None => Some(self.cells(source, band, shard)?),
            })
        };
        let Some(Cells { mut bundles, paused, is_widened, hints, .. }) = read(false)? else {
            return Ok(None);
        };
        bundles.iter().for_each(|bundle| counting.add(bundle));
        let chunk = pack(if self.is_last { &[] } else { &bundles });
        let (mut differences, picked) = (chunk.clone(), self.pick(source.plan(), &bundles));
        if self.sends_differences && !is_as_recorded(source, band, shard.0..shard.0 + 1) {
            let Some(recorded) = read(true)? else { return Ok(None) };
            bundles
                .iter_mut()
                .zip(&recorded.bundles)
                .for_each(|(own, recorded)| own.subtract(recorded));
            differences = pack(&bundles);
        }
        Ok(Some((differences, chunk, paused, is_widened, hints, picked)))
    }

    /// `None` if its fringes cannot be added.
    fn read_band(
        &self,
        source: &WorkSource<'_>,
        (band, fringes): (&Band, Option<&Fringes<'_>>),
        store: CellStore<'_>,
    ) -> Result<Option<Reading>, SimError> {
        let key = self.cells_key(store);
        let readers = Vec::from_iter(store.server.map(|server| (band.key, server)));
        let lasting_key = band.key.hash.map(|own| hash(&(key.job, key.reading, own)));
        if let Some(known) = store.cache.lasting.reading(lasting_key) {
            return Ok(Some(Reading { readers, ..known }));
        }
        let new = || (Counting::new(band.rows.clone()), Vec::new());
        let fewest = band.shards.len() / (2 * rayon::current_num_threads() - 1);
        let shards = band.shards.clone().into_par_iter().with_min_len(fewest.max(1));
        // The error is `None` if the fringes cannot be added.
        let each = shards.try_fold(new, |(mut counting, mut shards), shard| {
            let mut read = |source: &WorkSource<'_>| {
                self.shard_of_band(source, (band, fringes), (ShardId(shard), &mut counting))
            };
            let own =
                if self.sends_differences { source.with_kept_tiles(read) } else { read(source) };
            shards.push(own?.ok_or(None)?);
            Ok::<_, Option<SimError>>((counting, shards))
        });
        let all = each.try_reduce(new, |mut all, later| {
            all.0.merge(later.0);
            all.1.extend(later.1);
            Ok(all)
        });
        let (counting, shards) = match all {
            Ok(all) => all,
            Err(error) => return error.map_or(Ok(None), Err),
        };
        let (differences, chunks, paused, widened, each, picked): (
            _,
            _,
            Vec<_>,
            Vec<_>,
            Vec<_>,
            Vec<_>,
        ) = shards.into_iter().collect();
        let (mut medians, most_over_ns) = counting.finish();
        let cited = self.sum_picked(picked.concat(), &medians);
        medians.retain(|_, _| !self.is_of_sketch || !cited.is_empty());
        let found = Found { paused: paused.concat(), ..Found::default() };
        let mut hints = Hints::default();
        each.into_iter().for_each(|own| hints.merge(own));
        let reading =
            Reading { hints, medians, most_over_ns, found, readers, cited, ..Reading::default() };
        // Its hash has only its own windows.
        let lasting_key = lasting_key.filter(|_| !widened.contains(&true));
        store.cache.lasting.keep_reading(lasting_key, &reading);
        if self.sends_differences {
            store.cache.keep_band(
                key.of_differences(),
                band,
                (PackedCells { chunks: differences }, false),
            );
        }
        if !self.is_last {
            store.cache.keep_band(key, band, (PackedCells { chunks }, lasting_key.is_some()));
        }
        Ok(Some(reading))
    }

    fn read_shard(
        &self,
        source: &WorkSource<'_>,
        place: (ShardId, Range<u32>),
    ) -> Result<Reading, SimError> {
        let mut reading = Reading::default();
        match self.sought {
            Sought::Outline => reading.outline = Outline::read(source, place)?,
            Sought::Census => reading.census = Census::read(source, place)?,
            Sought::LongPieces => reading.found = self.bars.read(source, place)?,
            _ => unreachable!("only those go by pieces"),
        }
        Ok(reading)
    }
}

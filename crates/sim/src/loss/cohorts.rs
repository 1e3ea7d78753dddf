//! Judges the cells of a cohort, a bundle and an epoch at a time.

use std::ops::Range;
use std::sync::Arc;

use itertools::{iproduct, izip};
use rayon::prelude::*;
use ripplecast_tile::ShardId;
use ripplecast_tile::program::{LANES, Mask, lanes_of};
use rustc_hash::FxHashMap;

use super::cell_cache::CellsKey;
use super::cells::{Block, Bundle};
use super::column::{Column, TimeKind};
use super::delays::{Found, Judge, Series, Sums};
use super::growing::{Screened, Summed};
use super::layout::{Band, Cohort, epoch_rows};
use super::levels::{BundleLevels, EpochLevels, Paired, ScatterCounts, Scatters, Survey};
use super::packing::{PackedCells, Unpacking, pack};
use super::passes::{CellStore, Pass, Reading, hash, is_as_recorded, raise};
use super::references::{self, Median, SeriesKey};
use super::rises::OwnSums;
use super::screen::{Screen, Suspects};
use super::sorted_ratios::SortedRatios;
use super::totals::Totals;
use crate::SimError;
use crate::vector::in_lanes;
use crate::work::WorkSource;

pub(super) struct CohortReader<'a> {
    pub pass: &'a Pass,
    pub source: &'a WorkSource<'a>,
    pub store: CellStore<'a>,
    pub cohort: &'a Cohort,
    /// It holds the cells of so many rows at once, which are whole epochs.
    pub batch_rows: u32,
}

fn meet(one: &Range<u32>, other: &Range<u32>) -> bool {
    one.start < other.end && other.start < one.end
}

impl CohortReader<'_> {
    pub fn read(&self) -> Result<Reading, SimError> {
        let (key, cache) = (self.pass.cells_key(self.store), self.store.cache);
        if self.pass.sought == super::Sought::Scatters {
            self.load_recorded();
            let (reading, levels) = self.survey()?;
            self.save_recorded();
            match self.pass.judged.is_empty() {
                true => cache.forget_cohort(key, self.cohort),
                false => cache.keep_levels(key, self.cohort, levels),
            }
            return Ok(reading);
        }
        if self.pass.sought == super::Sought::Rises {
            let votes = self.vote()?;
            cache.forget_cohort(key, self.cohort);
            return Ok(Reading { votes, ..Reading::default() });
        }
        let epochs = cache.levels(key, self.cohort);
        let epochs = epochs.map_or_else(|| self.survey().map(|both| Arc::new(both.1)), Ok)?;
        let levels = epochs.par_iter().zip(self.bundles());
        let levels: Vec<_> = levels
            .map(|(own, (_, bundle))| own.in_whole_run(&bundle, &self.pass.scatters))
            .collect();
        let mut found = self.judge(&levels)?;
        found.levels = levels;
        cache.forget_cohort(key, self.cohort);
        Ok(Reading { found, ..Reading::default() })
    }

    /// Without any cells, and each with its shard.
    fn bundles(&self) -> Vec<(u32, Bundle<'_>)> {
        let of_shard = |shard: u32| {
            let peers_of = &|rank| self.pass.stepping_peers(rank);
            let wanted = self.cohort.bundles_in(shard);
            let all = Bundle::all(self.source.plan(), ShardId(shard), peers_of).into_iter();
            all.take(wanted.end).skip(wanted.start).map(move |bundle| (shard, bundle))
        };
        self.cohort.shards().flat_map(of_shard).collect()
    }

    /// Those under which the recording's cells outlast this table: in the pass's columns, and in all. So a
    /// what-if of a few ranks or steps fetches only theirs.
    fn shared_keys(&self) -> Option<[CellsKey; 2]> {
        let graph = self.store.graph.filter(|_| self.pass.shares_cells)?;
        Some([&self.pass.columns, &None].map(|columns| CellsKey::lasting(hash(&(graph, columns)))))
    }

    fn save_recorded(&self) {
        if self.pass.is_of_recording
            && let Some(([_, key], elsewhere)) = self.shared_keys().zip(self.store.elsewhere)
            && let Some(cells) = self.store.cache.parts(key, self.cohort)
        {
            elsewhere.save(hash(&(key, self.cohort)), cells);
        }
    }

    /// Brings the recording's cells back into the cache, which drops them when it is idle or full.
    fn load_recorded(&self) {
        if !self.pass.is_of_recording
            && let Some(([_, key], elsewhere)) = self.shared_keys().zip(self.store.elsewhere)
            && !self.store.cache.has_parts(key, self.cohort)
        {
            for (band, cells) in elsewhere.load(hash(&(key, self.cohort))) {
                self.store.cache.keep_part(key, (&band, self.cohort), &cells);
            }
        }
    }

    /// Its part of each band that it has the recording's cells of, if the differences can be had.
    fn restore(&self, bands: &[&Band]) -> Vec<Option<PackedCells>> {
        let CellStore { cache, elsewhere, .. } = self.store;
        let keys = self.shared_keys().filter(|_| self.pass.sends_differences);
        let recorded =
            |band: &&Band| keys?.into_iter().find_map(|key| cache.get(key, &band.key, self.cohort));
        let known =
            bands.iter().enumerate().filter_map(|(at, band)| Some((*band, (at, recorded(band)?))));
        let (wanted, known): (Vec<_>, Vec<_>) = known.unzip();
        let mut all = vec![None; bands.len()];
        let Some(elsewhere) = elsewhere.filter(|_| !wanted.is_empty()) else { return all };
        let (key, bundles) = (self.pass.cells_key(self.store).of_differences(), self.bundles());
        let fetched = elsewhere.cells(key, &wanted, self.cohort).into_par_iter().zip(known);
        let each = fetched.filter_map(|(differences, (at, recorded))| {
            let (Band { rows, shards, .. }, differences) = (bands[at], differences?);
            let empty = bundles.iter().filter(|own| shards.contains(&own.0));
            let each =
                izip!(empty, differences.bundles(), recorded.bundles()).map(|(empty, own, old)| {
                    let [mut own, old] = [own, old].map(|packed| {
                        let (mut bundle, columns) = (empty.1.clone(), self.pass.columns.as_deref());
                        Unpacking { packed, rows, columns, bundle: &mut bundle }.unpack();
                        bundle
                    });
                    own.add(&old);
                    own
                });
            Some((at, PackedCells { chunks: vec![pack(&Vec::from_iter(each))] }))
        });
        each.collect::<Vec<_>>().into_iter().for_each(|(at, cells)| all[at] = Some(cells));
        all
    }

    /// Its part of each of some bands: from this server's cache, from another's, or else from the tiles.
    fn fetch(&self, bands: &[&Band]) -> Result<Vec<PackedCells>, SimError> {
        let (key, CellStore { cache, elsewhere, .. }) =
            (self.pass.cells_key(self.store), self.store);
        let shared_keys = self.shared_keys();
        let shared = |band: &Band| {
            shared_keys.filter(|_| is_as_recorded(self.source, band, self.cohort.shards()))
        };
        let here = Vec::from_iter(bands.iter().map(|band| {
            let mut keys = shared(band).into_iter().flatten().chain([key]);
            keys.find_map(|key| cache.get(key, &band.key, self.cohort))
        }));
        let lacking = bands.iter().zip(&here).filter(|it| it.1.is_none()).map(|it| *it.0);
        let lacking = Vec::from_iter(lacking);
        let restored = self.restore(&lacking);
        let left = Vec::from_iter(
            lacking.iter().zip(&restored).filter(|it| it.1.is_none()).map(|it| *it.0),
        );
        let mut whole = elsewhere.into_iter().flat_map(|it| it.cells(key, &left, self.cohort));
        let fetched =
            Vec::from_iter(restored.into_iter().map(|cells| cells.or_else(|| whole.next()?)));
        let others = lacking.into_par_iter().zip(fetched).map(|(band, cells)| {
            let cells = cells.map_or_else(|| self.read_again(band), Ok)?;
            cache.keep_part(
                shared(band).map_or(key, |keys| keys[0]),
                (&band.key, self.cohort),
                &cells,
            );
            Ok(cells)
        });
        let mut others = others.collect::<Result<Vec<_>, SimError>>()?.into_iter();
        Ok(here.into_iter().filter_map(|cells| cells.or_else(|| others.next())).collect())
    }

    fn read_again(&self, band: &Band) -> Result<PackedCells, SimError> {
        let of_shard = |shard: u32| {
            self.store.reading_ahead((self.source, &band.windows), |source| {
                let all = self.pass.cells(source, band, ShardId(shard))?.bundles;
                let wanted = self.cohort.bundles_in(shard);
                Ok(pack(&all[wanted.start..wanted.end.min(all.len())]))
            })
        };
        let shards = self.cohort.shards().filter(|shard| band.shards.contains(shard));
        Ok(PackedCells { chunks: shards.map(of_shard).collect::<Result<_, SimError>>()? })
    }

    /// For each bundle, what `add` makes of its cells in each epoch that is wanted, in their order. Both
    /// take the bundle's place and the epoch.
    fn fold<T: Default + Send>(
        &self,
        columns: Option<&[Column]>,
        is_wanted: impl Fn(usize, usize) -> bool + Sync,
        add: impl Fn(&mut T, (usize, usize), &Bundle) + Sync,
        merge: fn(&mut T, T),
    ) -> Result<Vec<T>, SimError> {
        let (bundles, epoch_rows) = (self.bundles(), epoch_rows(self.source.plan()));
        let mut all = Vec::from_iter(bundles.iter().map(|_| T::default()));
        let bands = self.pass.bands.iter().filter(|it| meet(&it.shards, &self.cohort.shards()));
        let end = bands.clone().map(|band| band.rows.end).max().unwrap_or(0);
        for first in (0..end).step_by(self.batch_rows as usize) {
            let batch = first..end.min(first + self.batch_rows);
            let (before, count) =
                ((first / epoch_rows) as usize, batch.len().div_ceil(epoch_rows as usize));
            let has_any = |epoch| (0..bundles.len()).any(|at| is_wanted(at, epoch));
            let wanted = Vec::from_iter((before..before + count).map(has_any));
            let epochs_of = |band: &Band| {
                let [low, high] = [band.rows.start, band.rows.end - 1]
                    .map(|row| ((row.clamp(first, batch.end - 1) - first) / epoch_rows) as usize);
                low..=high
            };
            let is_read =
                |it: &&Band| meet(&it.rows, &batch) && wanted[epochs_of(it)].contains(&true);
            let bands = Vec::from_iter(bands.clone().filter(is_read));
            let cells = self.fetch(&bands)?;
            // By epoch: each band's first bundle, and the bytes of that and the following ones.
            let mut epochs = vec![Vec::new(); count];
            for (band, cells) in bands.iter().zip(&cells) {
                let [begin, end] = [band.shards.start, band.shards.end]
                    .map(|shard| bundles.partition_point(|own| own.0 < shard));
                let packed = Vec::from_iter(cells.bundles());
                assert_eq!(packed.len(), end - begin, "a band has all bundles of its shards");
                epochs[epochs_of(band)]
                    .iter_mut()
                    .for_each(|own| own.push((begin, packed.clone())));
            }
            all.par_iter_mut().zip(&bundles).enumerate().for_each(|(at, (sum, (_, empty)))| {
                let own = epochs.iter().enumerate().filter(|it| is_wanted(at, before + it.0));
                let each = Vec::from_iter(own).into_par_iter().fold(
                    T::default,
                    |mut own, (epoch, bands)| {
                        crate::stop::check();
                        let (first, mut bundle) =
                            (first + epoch as u32 * epoch_rows, empty.clone());
                        let rows = &(first..batch.end.min(first + epoch_rows));
                        for packed in bands.iter().filter_map(|it| it.1.get(at.checked_sub(it.0)?))
                        {
                            Unpacking { packed, rows, columns, bundle: &mut bundle }.unpack();
                        }
                        add(&mut own, (at, before + epoch), &bundle);
                        own
                    },
                );
                each.collect::<Vec<_>>().into_iter().for_each(|own| merge(sum, own));
            });
        }
        Ok(all)
    }

    fn medians_of(&self, key: SeriesKey) -> &[Median] {
        self.pass.medians.get(&key).map_or(&[], Vec::as_slice)
    }

    /// The totals and the scatters, and each bundle's levels.
    fn survey(&self) -> Result<(Reading, Vec<EpochLevels>), SimError> {
        let (pass, bundles, kept) = (self.pass, self.bundles(), &self.store.cache.lasting.summed);
        let known = Vec::from_iter(bundles.iter().map(|own| kept.get(pass, &own.1)));
        let known_epochs = |at: usize| known[at].as_ref().map_or(0, |known| known.epochs);
        // Those of the lasting epochs, and of the others.
        let add = |both: &mut [Summed; 2], (_, epoch), bundle: &Bundle| {
            let Summed { totals, survey, most_over_ns } =
                &mut both[usize::from(epoch >= pass.lasting_epochs(bundle))];
            totals.add((self.source.plan(), &pass.medians), bundle, most_over_ns);
            let blocks = bundle.blocks.iter();
            for (column, block) in blocks.filter(|it| pass.judged.binary_search(&it.0).is_ok()) {
                self.survey_block(survey, bundle, (*column, block));
            }
        };
        let is_new = |at, epoch| epoch >= known_epochs(at);
        let each = self.fold(pass.columns.as_deref(), is_new, add, |all, later| {
            all.iter_mut().zip(later).for_each(|(all, later)| all.merge(later));
        })?;
        let (mut totals, mut surveys, mut most_over_ns) = <(Vec<_>, Vec<_>, _)>::default();
        for (at, [lasting, rest]) in each.into_iter().enumerate() {
            let (bundle, epochs) = (&bundles[at].1, pass.lasting_epochs(&bundles[at].1));
            let mut all = known[at].as_ref().map(|known| known.found.clone()).unwrap_or_default();
            all.merge(lasting);
            if epochs > known_epochs(at) {
                let bytes = all.totals.bytes() + all.survey.bytes();
                kept.keep((pass, bundle), epochs, || (all.clone(), bytes));
            }
            all.merge(rest);
            totals.push(all.totals);
            surveys.push(all.survey);
            raise(&mut most_over_ns, all.most_over_ns);
        }
        let ((scatters, levels), totals) = (ScatterCounts::of(surveys), Totals::of(&totals));
        Ok((Reading { totals, scatters, most_over_ns, ..Reading::default() }, levels))
    }

    /// What lies above each bundle's levels, in the epochs that are not known to be calm.
    fn judge(&self, levels: &[BundleLevels]) -> Result<Found, SimError> {
        let (pass, bundles, kept) = (self.pass, self.bundles(), &self.store.cache.lasting.screened);
        let screened = Vec::from_iter(bundles.iter().zip(levels).map(|((_, bundle), levels)| {
            let holds = |it: &Screened| {
                levels.are_near(&it.levels) && pass.scatters.are_at_least(&it.scatters)
            };
            let new = || Screened {
                levels: levels.clone(),
                scatters: pass.scatters.lowered(),
                is_calm: Vec::new(),
            };
            let known = kept.get(pass, bundle).map(|known| known.found.clone()).filter(holds);
            known.or_else(|| (pass.lasting_epochs(bundle) > 0).then(new))
        }));
        let is_calm = |at: usize, epoch: usize| screened[at].as_ref()?.is_calm.get(epoch).copied();
        let judge = |(found, verdicts): &mut (Found, Vec<bool>), (at, epoch), bundle: &Bundle| {
            if is_calm(at, epoch).is_none() && epoch < pass.lasting_epochs(bundle) {
                verdicts.extend(screened[at].as_ref().map(|terms| self.stays_calm(bundle, terms)));
                if verdicts.last() == Some(&true) {
                    return;
                }
            }
            let mut own = Found::default();
            self.find_delays(bundle, &levels[at], &mut own);
            found.merge(own);
        };
        let is_open = |at, epoch| is_calm(at, epoch) != Some(true);
        let each = self.fold(Some(&pass.judged), is_open, judge, |all, later| {
            all.0.merge(later.0);
            all.1.extend(later.1);
        })?;
        let mut all = Found::default();
        for ((found, verdicts), screened, (_, bundle)) in izip!(each, screened, &bundles) {
            all.merge(found);
            if let Some(mut own) = screened.filter(|_| !verdicts.is_empty()) {
                own.is_calm.extend(verdicts);
                let epochs = own.is_calm.len();
                let bytes = own.levels.bytes() + own.scatters.bytes() + epochs;
                kept.keep((pass, bundle), epochs, || (own, bytes));
            }
        }
        Ok(all)
    }

    /// For each of the pass's rises, how many more of its ranks rose than did not.
    fn vote(&self) -> Result<Vec<(usize, i64)>, SimError> {
        let (rises, epoch_rows) = (&self.pass.rises, epoch_rows(self.source.plan()));
        let read_in = |epoch: usize| {
            let rows = epoch as u32 * epoch_rows..=(epoch as u32 + 1) * epoch_rows - 1;
            rises.iter().enumerate().filter(move |(_, rise)| rise.reads(&rows))
        };
        let add = |sums: &mut FxHashMap<usize, OwnSums>, (_, epoch), bundle: &Bundle| {
            read_in(epoch).for_each(|(at, rise)| rise.add(sums.entry(at).or_default(), bundle));
        };
        let is_read = |_, epoch| read_in(epoch).next().is_some();
        let each = self.fold(Some(&self.pass.judged), is_read, add, |all, later| {
            for (at, sums) in later {
                let known = all.entry(at).or_default().as_flattened_mut().as_flattened_mut();
                izip!(known, sums.as_flattened().as_flattened())
                    .for_each(|(sum, more)| *sum += more);
            }
        })?;
        let votes =
            |at: usize| each.iter().filter_map(|sums| Some(rises[at].votes(sums.get(&at)?))).sum();
        Ok((0..rises.len()).map(|at| (at, votes(at))).collect())
    }

    fn survey_block(
        &self,
        survey: &mut Survey,
        bundle: &Bundle,
        (column, block): (Column, &Block),
    ) {
        survey.begin_epoch(column);
        for &(index, lanes) in &bundle.peers {
            let (key, peers) = ((index, column), &self.pass.peers[index as usize]);
            let steps = self.source.plan().groups[peers.group].steps.len();
            let medians = self.medians_of(key);
            let medians = &medians[references::in_steps(medians, steps)];
            let sorted = || {
                in_lanes(
                    #[inline(always)]
                    || SortedRatios::new((column.kind, block, lanes), medians, peers.least_ns),
                )
            };
            let left =
                if self.pass.is_plain { lanes } else { survey.add_lanes((lanes, key), &sorted()) };
            for lane in lanes_of(left) {
                let cells = block.cells(lane);
                survey.add((lane, key), peers, &Paired::all(column.kind, &cells, medians));
            }
        }
    }

    /// Takes the scatters' widest bar, and each lane's lowest and highest level.
    fn screen(
        &self,
        (key, block, lanes): (SeriesKey, &Block, Mask),
        (scatters, bound, levels): (&Scatters, f64, [[f64; 2]; LANES]),
    ) -> (Screen<'_>, Suspects) {
        let peers = &self.pass.peers[key.0 as usize];
        let screen = Screen {
            kind: key.1.kind,
            medians: self.medians_of(key),
            steps: self.source.plan().groups[peers.group].steps.len() as u32,
            least_ns: peers.least_ns,
            scatter: scatters.of(key),
            levels: levels.map(|[lowest, _]| lowest),
            ceilings: levels.map(|[_, highest]| highest),
            bound,
        };
        let suspects = in_lanes(
            #[inline(always)]
            || screen.suspects(block, lanes),
        );
        (screen, suspects)
    }

    /// Whether an epoch adds nothing to the table, for as long as some terms hold.
    fn stays_calm(&self, bundle: &Bundle, Screened { levels, scatters, .. }: &Screened) -> bool {
        let mut lost_ns = FxHashMap::<(usize, u32), i64>::default();
        let bar = scatters.widest_bar();
        iproduct!(&bundle.peers, &bundle.blocks).all(|(&(index, lanes), (column, block))| {
            let terms = (scatters, bar, std::array::from_fn(|lane| levels.leeway(*column, lane)));
            let (screen, suspects) = self.screen(((index, *column), block, lanes), terms);
            let may_move_bound = column.kind == TimeKind::Compute
                && lanes_of(lanes).any(|lane| suspects.over_ns[lane] >= screen.least_ns);
            let may_have_delay = |lane| {
                screen.most_excesses_ns(block, &suspects, lane).into_iter().any(|(row, ns)| {
                    let sum_ns = lost_ns.entry((lane, row)).or_default();
                    *sum_ns += ns;
                    *sum_ns >= screen.least_ns
                })
            };
            suspects.low == 0 && !may_move_bound && !lanes_of(suspects.high).any(may_have_delay)
        })
    }

    /// Those of some peers' lanes that may have a delay or a lull in a column.
    fn suspects(
        &self,
        (bundle, levels, bar): (&Bundle, &BundleLevels, f64),
        ((index, lanes), (column, block)): ((u32, Mask), &(Column, Block)),
        found: &mut Found,
    ) -> Mask {
        if self.pass.is_plain {
            return lanes;
        }
        let (peers, level) =
            (&self.pass.peers[index as usize], |lane| levels.of_lane(*column, lane));
        let terms = (&self.pass.scatters, bar, std::array::from_fn(|lane| [level(lane); 2]));
        let Suspects { high, low, over_ns, .. } =
            self.screen(((index, *column), block, lanes), terms).1;
        let suspects = high | low;
        for lane in lanes_of(lanes & !suspects).filter(|_| column.kind == TimeKind::Compute) {
            let over_level_ns = over_ns[lane];
            if over_level_ns >= peers.least_ns {
                let sums = Sums { over_level_ns, ..Sums::default() };
                found.apart.insert((bundle.ranks[lane], *column), sums);
            }
        }
        suspects
    }

    fn find_delays(&self, bundle: &Bundle, levels: &BundleLevels, found: &mut Found) {
        let (plan, bar) = (self.source.plan(), self.pass.scatters.widest_bar());
        for &(index, lanes) in &bundle.peers {
            let peers = &self.pass.peers[index as usize];
            let suspects =
                |block| self.suspects((bundle, levels, bar), ((index, lanes), block), found);
            let suspects = Vec::from_iter(bundle.blocks.iter().map(suspects));
            for lane in lanes_of(suspects.iter().fold(0, |all, lanes| all | lanes)) {
                let blocks = bundle.blocks.iter().zip(&suspects);
                let blocks = blocks.filter(|(_, lanes)| *lanes >> lane & 1 == 1);
                let cells =
                    Vec::from_iter(blocks.map(|((column, block), _)| (*column, block.cells(lane))));
                let series = cells.iter().filter(|(_, cells)| !cells.is_empty()).map(
                    |&(column, ref cells)| Series {
                        column,
                        cells,
                        paired: Paired::all(column.kind, cells, self.medians_of((index, column))),
                        level: levels.of_lane(column, lane),
                        scatter: self.pass.scatters.of((index, column)),
                    },
                );
                let rank = bundle.ranks[lane];
                Judge { plan, rank, peers, bar }.judge(&Vec::from_iter(series), found);
            }
        }
    }
}

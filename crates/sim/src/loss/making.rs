//! Orders the passes that make a table.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use ripplecast_tile::{GraphPlan, Phase, RegionId};
use ripplecast_trace::RankId;
use rustc_hash::FxHashMap;

use super::cell_cache::CellCache;
use super::cells::{Hints, closing_phase};
use super::census::Census;
use super::column::{Column, TimeKind};
use super::delays::{CELL_PARTS, Found};
use super::deriving::Changes;
use super::fringes;
use super::growing::GrowingJob;
use super::layout::{Band, Homes, Layout, Part, epoch_rows};
use super::outline::Outline;
use super::passes::{CellStore, Pass, Reading, Sought, hash};
use super::peers::{self, PeerGroup};
use super::references::{
    Medians, SeriesKey, SharedMedians, count_absent_peers, may_be_rare, note_cut_pieces,
};
use super::rises::Rise;
use super::stats::median;
use super::table::{LossTable, Shape};
use super::thresholds::{FEWEST, LEAST_CALLS_SHARE, LEAST_NS, STEP_PARTS, WIDEST_SCATTER};
use super::trims::Uneven;
use super::unstepped::{self, Bars};
use crate::SimError;
use crate::work::WorkSource;

/// A what-if that changes only calls keeps the recording's least delay, while its own is within one part in
/// so many of that. Its entries of compute are then the recording's.
const KEPT_PARTS: i64 = 8;

/// Once a job has a whole epoch, its least delay has so many leading bits, and so stays as the job grows.
const LEAST_BITS: u32 = 5;

/// A table that is made in one place keeps so many cells between its passes.
const LOCAL_CELL_BYTES: usize = 256 << 20;

type Read<'a, E> = &'a dyn Fn(&Pass, Vec<Part>) -> Result<Reading, E>;

/// Makes the tables of one run.
pub struct Maker<'a, E> {
    pub plan: &'a GraphPlan,
    pub homes: Homes,
    /// Does what [`Pass::read`] does, anywhere.
    pub read: Read<'a, E>,
}

/// What the first passes find.
#[derive(Clone)]
pub(super) struct Peers {
    pub groups: Vec<PeerGroup>,
    pub shape: Shape,
    pub polled: Vec<RegionId>,
    /// Of the whole run, for the ranks that may have no steps.
    pub whole: Census,
}

/// The columns in which a cell may be part of a delay, or whose scatter has a bearing on their slowdowns.
/// Ascending. The others are *slight*.
pub(super) fn judged_columns(
    groups: &[PeerGroup],
    medians: &Medians,
    most_over_ns: &BTreeMap<Column, i64>,
) -> Vec<Column> {
    let is_slight = |column: Column, over_ns: i64| {
        let mut users =
            (0..).zip(groups).filter(|&(index, _)| medians.contains_key(&(index, column)));
        !column.kind.is_compute()
            && !column.kind.is_away()
            && users.all(|(index, peers)| {
                // Such a cell passes its own median by nothing, and the absent peers' by all its length.
                let mut series = medians[&(index, column)].iter();
                let is_rare = may_be_rare(column.kind)
                    && series.any(|it| it.amount.pieces == 0 || it.is_long_on_few(peers));
                !is_rare
                    && over_ns + 2 < peers.least_ns / CELL_PARTS
                    && peers.scatter_of_median(WIDEST_SCATTER) <= LEAST_CALLS_SHARE
            })
    };
    most_over_ns.iter().filter(|it| !is_slight(*it.0, *it.1)).map(|it| *it.0).collect()
}

impl Pass {
    pub(super) fn set_peers(&mut self, groups: &[PeerGroup]) {
        self.peers = groups.iter().map(PeerGroup::without_ranks).collect();
    }
}

impl LossTable {
    /// The table of any run, made on rayon's current pool.
    pub fn read(source: &WorkSource<'_>) -> Result<Self, SimError> {
        let changes = Changes::new(source.model, source.rules);
        Maker::here(source, |maker| match changes.need_recorded_table() {
            true => maker.of_what_if(&maker.of_recording()?, &changes),
            false => maker.of_run(),
        })
    }

    /// The same table with no shortcut, for tests to compare: it prices single events, and judges every cell.
    pub fn read_plainly(source: &WorkSource<'_>) -> Result<Self, SimError> {
        let pass = |is_of_recording| Pass { is_of_recording, is_plain: true, ..Pass::default() };
        Maker::here(&WorkSource { by_events: true, ..*source }, |maker| {
            let recorded = match source.model.calls_changed_by(source.rules) {
                Some(_) => maker.afresh(pass(true), &[])?.peers,
                None => Vec::new(),
            };
            maker.afresh(pass(false), &recorded)
        })
    }
}

impl Maker<'_, SimError> {
    /// One that does all parts on rayon's current pool.
    pub fn here<T>(source: &WorkSource<'_>, take: impl FnOnce(&Maker<'_, SimError>) -> T) -> T {
        let store = CellStore {
            cache: &CellCache::new(LOCAL_CELL_BYTES),
            run: 0,
            graph: None,
            server: None,
            elsewhere: None,
        };
        let read = &|pass: &Pass, parts: Vec<Part>| pass.read(source, &parts, store);
        take(&Maker { plan: source.plan(), homes: Homes::default(), read })
    }
}

impl<E> Maker<'_, E> {
    /// The run's table, unless that [needs the recording's](Changes::need_recorded_table).
    pub fn of_run(&self) -> Result<LossTable, E> {
        self.afresh(Pass::default(), &[])
    }

    /// That of the recording, from any run's tiles.
    pub fn of_recording(&self) -> Result<LossTable, E> {
        self.afresh(
            Pass {
                is_of_recording: true,
                shares_cells: self.homes.job.is_none(),
                ..Pass::default()
            },
            &[],
        )
    }

    pub(super) fn seek(&self, pass: &Pass, sought: Sought, parts: Vec<Part>) -> Result<Reading, E> {
        if parts.is_empty() {
            return Ok(Reading::default());
        }
        let mut pass = Pass { sought, ..pass.clone() };
        if !sought.is_by_cohorts() {
            (pass.bands, pass.medians) = Default::default();
        }
        if let Some(job) = self.homes.job.as_ref().filter(|_| pass.is_of_recording)
            && matches!(sought, Sought::Outline | Sought::Census)
        {
            let ranges = parts.iter().map(|part| &part.windows).dedup();
            let hashed =
                |own: &Range<u32>| Some(((own.start, own.end), job.lasting_hash(self.plan, own)?));
            (pass.job, pass.lasting_ranges) = (Some(job.id), ranges.filter_map(hashed).collect());
        }
        let mut reading = (self.read)(&pass, parts)?;
        reading.medians.values_mut().for_each(|series| series.sort_by_key(|median| median.row));
        Ok(reading)
    }

    /// From all the run's work. It keeps the least delays of `recorded` while those are near its own.
    pub(super) fn afresh(&self, pass: Pass, recorded: &[PeerGroup]) -> Result<LossTable, E> {
        let table = self.among(self.find_peers(&pass)?, pass, (recorded, None))?;
        Ok(table.expect("it keeps no column"))
    }

    pub(super) fn find_peers(&self, pass: &Pass) -> Result<Peers, E> {
        let (plan, layout) = (self.plan, Layout::new(self.plan));
        let outline = self.seek(pass, Sought::Outline, layout.for_outline(&self.homes))?.outline;
        let ((kinds, hub), Outline { polling, has_polls, .. }) = (outline.sort(plan), outline);
        let has_fixed_peers = kinds.are_peers(plan) && !hub.has_all_messages();
        let telling = kinds.firsts().chain([hub.rank]).filter(|_| !has_fixed_peers);
        let mut first =
            self.seek(pass, Sought::Census, layout.for_profiles(&self.homes, telling))?.census;
        let has_master = hub.master(&first).is_some();
        let needs_all = |rank| has_master || plan.group_of(rank).steps.len() < FEWEST;
        let rest = layout.by_pieces(layout.first_epoch().end..layout.all_windows().end, needs_all);
        let mut whole = self.seek(pass, Sought::Census, rest)?.census;
        whole.0.retain(|&rank, _| needs_all(rank));
        let polled = polling.regions(&whole);
        // A rank that a stall left without steps is compared with all the job's.
        if (0..plan.ranks()).map(RankId).any(needs_all) {
            let parts = layout.by_pieces(layout.first_epoch(), |_| true);
            first = self.seek(pass, Sought::Census, parts)?.census;
            whole.merge(first.clone());
        }
        let groups = peers::sort(plan, kinds, &first, has_master.then_some(&whole));
        let shape = Shape { has_polls, has_master, has_fixed_peers };
        Ok(Peers { groups, shape, polled, whole })
    }

    fn hash_bands(&self, (pass, job): (&Pass, &GrowingJob), bands: &mut [Band]) {
        let (plan, mut of_ranks) = (self.plan, FxHashMap::default());
        for band in bands {
            let ranks = of_ranks.entry(band.steps).or_insert_with(|| {
                let each = plan.shards.iter().flat_map(|shard| &shard.ranks);
                let each = each
                    .map(|&rank| (pass.peers_in((plan, band), rank), plan.group_of(rank).start_up));
                hash(&Vec::from_iter(each))
            });
            let tiles = job.lasting_hash(plan, &band.windows);
            let is_last = band.windows.end as usize == plan.windows.len();
            band.key.hash = tiles.map(|tiles| hash(&(&*ranks, tiles, is_last, &band.rows)));
        }
    }

    /// Reads the bands, or only some ascending rows of them, and tells the pass who did.
    pub(super) fn read_bands(
        &self,
        pass: &mut Pass,
        layout: &Layout,
        rows: Option<&[Range<u32>]>,
    ) -> Result<Reading, E> {
        let mut bands = layout.bands(&self.homes, rows, |rank| pass.stepping_peers(rank).is_some());
        // That window may well lie on the next server.
        for Band { rows, windows, .. } in bands.iter_mut().filter(|_| pass.skips_closing) {
            let row =
                |phase: Phase| phase.0 - self.plan.groups[self.plan.group_at(phase)].start_up.0;
            let closes = closing_phase(self.plan, windows.end - 1).map(row) == Some(rows.end - 1);
            windows.end -= u32::from(closes && windows.end - 1 > windows.start);
        }
        pass.sends_differences =
            self.homes.are_far_apart && pass.shares_cells && !pass.is_of_recording && !pass.is_last;
        if let Some(job) = self.homes.job.as_ref().filter(|_| pass.is_of_recording) {
            pass.job = Some(job.id);
            self.hash_bands((pass, job), &mut bands);
        }
        // Most bands of a growing job have been read before.
        let new = if pass.job.is_none() { &bands[..] } else { &[] };
        let mut fringes = fringes::of_bands(self.plan, &self.homes, new);
        let Reading { readers, hints, .. } =
            self.seek(pass, Sought::Fringes, layout.by_fringes(new, &fringes))?;
        readers.into_iter().for_each(|(key, reader)| fringes[key.place.0].1.reader = Some(reader));
        pass.fringes = fringes.into();
        let mut reading = self.seek(pass, Sought::Medians, layout.by_bands(&bands))?;
        pass.fringes = Arc::default();
        reading.hints.merge(hints);
        let readers = FxHashMap::from_iter(reading.readers.drain(..));
        bands.iter_mut().for_each(|band| band.reader = readers.get(&band.key).copied());
        pass.bands = bands.into();
        Ok(reading)
    }

    /// It takes the columns that the pass does not read from the table that is `kept`, where they are slight.
    /// `None` if they no longer are, or if their regions have compute.
    pub(super) fn among(
        &self,
        Peers { mut groups, shape, polled, whole }: Peers,
        mut pass: Pass,
        (recorded, kept): (&[PeerGroup], Option<&LossTable>),
    ) -> Result<Option<LossTable>, E> {
        let (plan, layout) = (self.plan, Layout::new(self.plan));
        let mut rank_peers = vec![0; plan.ranks() as usize];
        for (index, peers) in (0..).zip(&groups) {
            peers.ranks.iter().for_each(|rank| rank_peers[rank.index()] = index);
        }
        pass.rank_peers = rank_peers.into();
        pass.set_peers(&groups);

        let Reading { mut medians, most_over_ns, mut found, hints, .. } =
            self.read_bands(&mut pass, &layout, None)?;
        let columns = pass.columns.clone();
        let is_kept =
            |column| columns.as_ref().is_some_and(|all| all.binary_search(&column).is_err());
        // Peers that only make calls in a region count towards the median of its compute.
        let lacks_peers = |&(_, Column { region, kind }): &SeriesKey| {
            let mut columns = kept.iter().flat_map(|table| table.most_over_ns.keys());
            kind == TimeKind::Compute && columns.any(|&it| it.region == region && is_kept(it))
        };
        if medians.keys().any(lacks_peers) {
            return Ok(None);
        }
        let kept_medians =
            kept.iter().flat_map(|table| &table.medians).filter(|it| is_kept(it.0.1));
        medians.extend(kept_medians.map(|(&key, series)| (key, series.clone())));
        measure_steps(plan, &mut groups, &medians, recorded);
        count_absent_peers(plan, &groups, &mut medians);
        note_cut_pieces(plan, &groups, &mut medians);
        let mut kept_over_ns = kept.map(|table| table.most_over_ns.clone()).unwrap_or_default();
        kept_over_ns.retain(|&column, _| is_kept(column));
        if !judged_columns(&groups, &medians, &kept_over_ns).is_empty() {
            return Ok(None);
        }
        pass.set_peers(&groups);
        pass.judged = match pass.is_plain {
            true => most_over_ns.keys().copied().collect(),
            false => judged_columns(&groups, &medians, &most_over_ns),
        };
        // With all columns, these are the recording's cohorts, whose servers may still have its cells.
        let cohorts = layout.by_cohorts(&self.homes, &pass.bands, &medians);
        pass.medians =
            SharedMedians::new(medians.extract_if(.., |key, _| !is_kept(key.1)).collect());
        if let Some(job) = self.homes.job.as_ref().filter(|_| pass.is_of_recording) {
            assert_eq!(pass.columns, None, "the recording is read in all columns");
            pass.whole_epochs = job.whole_epochs(plan, &pass);
        }

        let Reading { mut totals, scatters, mut most_over_ns, .. } =
            self.seek(&pass, Sought::Scatters, cohorts.clone())?;
        pass.scatters = scatters.medians();
        found.merge(self.seek(&pass, Sought::Delays, cohorts.clone())?.found);
        if let Some(table) = kept {
            totals = totals.with(table.sums.totals(), is_kept);
        }
        super::outside::net_delays(plan, (&groups, &pass.rank_peers), &totals, &mut found);
        self.find_trims((&pass, &layout), &mut found)?;

        pass.bars = Arc::new(Bars::new(plan, &groups, &whole));
        let parts = layout.by_pieces(layout.all_windows(), |rank| pass.bars.has_rank(rank));
        let pieces = self.seek(&pass, Sought::LongPieces, parts)?.found;
        found.merge(unstepped::finish(&groups, (&whole, &pass.bars), pieces));

        most_over_ns.extend(kept_over_ns);
        medians.extend(std::mem::take(&mut pass.medians).take());
        let (peers, references) = ((groups, pass.rank_peers.clone()), (medians, &pass.scatters));
        let mut table = LossTable::new(plan, peers, references, (totals, found));
        (table.polled, table.shape, table.most_over_ns) = (polled, shape, most_over_ns);
        table.unstepped_surpluses =
            super::quickest::without_steps(plan, (&table.peers, &whole), &table.delays);
        table.hints =
            Hints { uneven: pass.judged.clone(), scatters: pass.scatters.clone(), ..hints };
        table.moved_medians = self.moved_medians(pass, cohorts, table.doubtful_rises(plan))?;
        table.drop_moved_medians(plan);
        Ok(Some(table))
    }

    /// Those of some rises that most ranks had no part in.
    fn moved_medians(
        &self,
        pass: Pass,
        cohorts: Vec<Part>,
        rises: Vec<Rise>,
    ) -> Result<Vec<Rise>, E> {
        let judged = rises.iter().map(|rise| rise.key.1).sorted().dedup().collect();
        let (parts, pass) =
            (if rises.is_empty() { Vec::new() } else { cohorts }, Pass { judged, rises, ..pass });
        let votes =
            self.seek(&pass, Sought::Rises, parts)?.votes.into_iter().into_grouping_map().sum();
        let moved = pass.rises.into_iter().enumerate().filter(|(at, _)| votes[at] < 0);
        Ok(moved.map(|(_, rise)| rise).collect())
    }

    pub(super) fn find_trims(
        &self,
        (pass, layout): (&Pass, &Layout),
        found: &mut Found,
    ) -> Result<(), E> {
        let places = std::cell::LazyCell::new(|| self.plan.rank_places());
        let uneven = found.uneven.drain(..).map(|(place, piece_ns)| {
            let delay = &found.delays[place];
            let (shard, track) = places[delay.rank.index()];
            let cell = (track as usize, delay.column, delay.phase);
            Uneven { place, shard, cell, excess_ns: delay.excess_ns, piece_ns }
        });
        let parts = layout.by_delays(&pass.bands, uneven);
        for (place, trim) in self.seek(pass, Sought::Trims, parts)?.trims {
            found.delays[place].trim = Some(trim);
        }
        Ok(())
    }
}

/// Gives each group of peers the work in its median step, and the least delay that follows from that.
pub(super) fn measure_steps(
    plan: &GraphPlan,
    groups: &mut [PeerGroup],
    medians: &Medians,
    recorded: &[PeerGroup],
) {
    let mut work =
        Vec::from_iter(groups.iter().map(|peers| vec![0; plan.groups[peers.group].steps.len()]));
    for (&(peers, _), series) in medians {
        let (steps, count) = (&mut work[peers as usize], groups[peers as usize].ranks.len());
        for median in series.iter().filter(|median| 2 * median.ranks as usize >= count) {
            if let Some(ns) = steps.get_mut((median.row as usize).wrapping_sub(1)) {
                *ns += median.amount.ns;
            }
        }
    }
    let epoch_rows = epoch_rows(plan) as usize;
    for (peers, steps) in groups.iter_mut().zip(work) {
        peers.step_ns = median(steps.iter().map(|&ns| ns as f64)) as i64;
        let mut least_ns = (peers.step_ns / STEP_PARTS).max(LEAST_NS);
        if steps.len() >= epoch_rows {
            least_ns &= -1 << (least_ns.ilog2() + 1 - LEAST_BITS);
        }
        peers.least_ns = least_ns.max(LEAST_NS);
    }
    for (peers, recorded) in groups.iter_mut().zip(recorded) {
        if KEPT_PARTS * (peers.least_ns - recorded.least_ns).abs() <= recorded.least_ns {
            peers.least_ns = recorded.least_ns;
        }
    }
}

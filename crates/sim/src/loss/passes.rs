//! The passes over a run's work that make its table, in parts that any server can do.
//!
//! 1. A census of the first epoch says who is whose peer.
//! 2. The peers' cells give the medians, and each rank's sums against those.
//! 3. Each rank's ratios to the medians give its level, and each column's scatter.
//! 4. What lies above is a delay.
//!
//! The last two leave out the columns of calls in which no cell lies far enough above its peers to count.

use std::ops::Range;
use std::sync::Arc;

use rayon::prelude::*;
use ripplecast_tile::ShardId;
use ripplecast_tile::program::{LANES, Mask, lanes_of};
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

use super::cells::{self, Bundle, Cells};
use super::census::{Census, Outline};
use super::column::{Column, TimeKind};
use super::delays::{Found, Judge, Series, Sums, find_long_pieces};
use super::layout::Part;
use super::levels::{Levels, Paired, ShardSurvey, Survey};
use super::peers::PeerGroup;
use super::references::{self, Median, Medians, SeriesKey};
use super::screen::Screen;
use super::totals::Totals;
use super::unstepped::Bars;
use crate::SimError;
use crate::model::Rules;
use crate::vector::in_lanes;
use crate::work::WorkSource;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Sought {
    #[default]
    Outline,
    Census,
    /// With the totals.
    Medians,
    /// Against medians that are known.
    Totals,
    Levels,
    Delays,
    LongPieces,
}

/// One pass, with what the earlier ones found.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pass {
    pub(super) sought: Sought,
    /// Whether it reads the recording's work in place of the run's.
    pub(super) is_of_recording: bool,
    /// Whether it judges every cell, and skips none that it knows to be no entry.
    pub(super) is_plain: bool,
    /// Ascending. `None` is all.
    pub(super) columns: Option<Vec<Column>>,
    pub(super) peers: Arc<Vec<PeerGroup>>,
    pub(super) rank_peers: Arc<Vec<u32>>,
    pub(super) medians: Arc<Medians>,
    pub(super) levels: Arc<Levels>,
    pub(super) bars: Arc<Bars>,
}

/// The outcome of some parts of a pass, which fills only its own fields.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reading {
    pub(super) outline: Outline,
    /// In any order of their rows.
    pub(super) medians: Medians,
    pub(super) totals: Totals,
    pub(super) survey: Survey,
    pub(super) found: Found,
}

impl Reading {
    /// Takes in that of the parts that follow.
    pub fn merge(&mut self, later: Self) {
        self.outline.merge(later.outline);
        for (key, series) in later.medians {
            self.medians.entry(key).or_default().extend(series);
        }
        self.totals.merge(later.totals);
        self.survey.merge(later.survey);
        self.found.merge(later.found);
    }

    fn merged(mut self, later: Self) -> Result<Self, SimError> {
        self.merge(later);
        Ok(self)
    }
}

impl Pass {
    /// Without the medians that only other parts need.
    #[must_use]
    pub fn only(&self, parts: &[Part]) -> Self {
        let first = parts.iter().map(|part| part.rows.start).min().unwrap_or(0);
        let end = parts.iter().map(|part| part.rows.end).max().unwrap_or(0);
        let medians = self.medians.iter().map(|(&key, series)| {
            let [first, end] = [first, end].map(|row| series.partition_point(|it| it.row < row));
            (key, series[first..end].to_vec())
        });
        Self { medians: Arc::new(medians.collect()), ..self.clone() }
    }

    /// Whether each part holds the cells of all shards at once, and so keeps all threads busy by itself.
    pub fn has_wide_parts(&self, parts: &[Part]) -> bool {
        matches!(self.sought, Sought::Medians | Sought::Totals)
            && parts.iter().any(|part| part.shards.len() >= rayon::current_num_threads())
    }

    /// Does some of its parts on rayon's current pool.
    pub fn read(&self, source: &WorkSource<'_>, parts: &[Part]) -> Result<Reading, SimError> {
        let recorded = self.is_of_recording.then(|| Rules::none(source.plan()));
        let source = &WorkSource { rules: recorded.as_ref().unwrap_or(source.rules), ..*source };
        let all = if self.has_wide_parts(parts) {
            parts
                .iter()
                .map(|part| self.read_steps(source, part))
                .reduce(|all, later| all?.merged(later?))
        } else if matches!(self.sought, Sought::Medians | Sought::Totals) {
            parts
                .par_iter()
                .map(|part| self.read_steps(source, part))
                .try_reduce_with(Reading::merged)
        } else {
            let each = parts
                .iter()
                .flat_map(|part| part.shards.clone().map(move |at| (part, ShardId(at))));
            let read = |(part, shard)| self.read_shard(source, part, shard);
            Vec::from_iter(each).into_par_iter().map(read).try_reduce_with(Reading::merged)
        };
        Ok(all.transpose()?.unwrap_or_default())
    }

    fn cells<'a>(
        &self,
        source: &'a WorkSource<'_>,
        part: &Part,
        shard: ShardId,
    ) -> Result<Cells<'a>, SimError> {
        let peers_of = |rank: RankId| {
            let is_wanted =
                part.steps.is_none_or(|steps| steps == source.plan().group_of(rank).steps.len());
            (is_wanted && self.peers_of(rank).has_steps).then(|| self.rank_peers[rank.index()])
        };
        let has_any =
            source.plan().shards[shard.index()].ranks.iter().any(|&rank| peers_of(rank).is_some());
        let windows = if has_any { part.windows.clone() } else { Range::default() };
        cells::read(source, (shard, windows), (&part.rows, self.columns.as_deref()), &peers_of)
    }

    fn read_steps(&self, source: &WorkSource<'_>, part: &Part) -> Result<Reading, SimError> {
        let shards =
            part.shards.clone().into_par_iter().map(|at| self.cells(source, part, ShardId(at)));
        let (shards, mut reading) = (shards.collect::<Result<Vec<_>, _>>()?, Reading::default());
        let mut medians = &*self.medians;
        if self.sought == Sought::Medians {
            reading.medians =
                references::medians(shards.iter().flat_map(|cells| &cells.bundles), &part.rows);
            medians = &reading.medians;
        }
        let totals = shards.into_par_iter().map(|cells| Totals::of(source.plan(), &cells, medians));
        for totals in totals.collect::<Vec<_>>() {
            reading.totals.merge(totals);
        }
        Ok(reading)
    }

    fn read_shard(
        &self,
        source: &WorkSource<'_>,
        part: &Part,
        shard: ShardId,
    ) -> Result<Reading, SimError> {
        let (place, mut reading) = ((shard, part.windows.clone()), Reading::default());
        match self.sought {
            Sought::Outline => reading.outline = Outline::read(source, place)?,
            Sought::Census => reading.outline.census = Census::read(source, place)?,
            Sought::LongPieces => reading.found = self.bars.read(source, place)?,
            Sought::Levels => {
                reading.survey = self.survey(source, &self.cells(source, part, shard)?)
            }
            Sought::Delays => {
                let Cells { bundles, windows, paused, .. } = self.cells(source, part, shard)?;
                let found = &mut reading.found;
                let unresolved = Vec::from_iter(
                    bundles.iter().flat_map(|it| self.find_delays(source, it, found)),
                );
                found.paused = paused;
                if !unresolved.is_empty() {
                    find_long_pieces(source, (shard, windows), &mut found.delays, &unresolved)?;
                }
            }
            Sought::Medians | Sought::Totals => unreachable!("those read all shards at once"),
        }
        Ok(reading)
    }

    pub(super) fn peers_of(&self, rank: RankId) -> &PeerGroup {
        &self.peers[self.rank_peers[rank.index()] as usize]
    }

    fn medians_of(&self, key: SeriesKey) -> &[Median] {
        self.medians.get(&key).map_or(&[], Vec::as_slice)
    }

    fn survey(&self, source: &WorkSource<'_>, cells: &Cells) -> Survey {
        let (plan, mut survey) = (source.plan(), ShardSurvey::default());
        for bundle in &cells.bundles {
            for ((column, block), &(index, lanes)) in
                itertools::iproduct!(&bundle.blocks, &bundle.peers)
            {
                let (key, peers) = ((index, *column), &self.peers[index as usize]);
                let (medians, steps) = (self.medians_of(key), plan.groups[peers.group].steps.len());
                let medians = &medians[references::in_steps(medians, steps)];
                for lane in lanes_of(lanes) {
                    let cells = block.cells(lane);
                    survey.add(
                        (bundle.first + lane, key),
                        peers,
                        &Paired::all(column.kind, &cells, medians),
                    );
                }
            }
        }
        survey.close(cells.shard, plan.shards[cells.shard.index()].ranks.len())
    }

    /// Gives what [`Judge::judge`] does.
    fn find_delays(
        &self,
        source: &WorkSource<'_>,
        bundle: &Bundle,
        found: &mut Found,
    ) -> Vec<(usize, f64)> {
        let (plan, bar, mut unresolved) = (source.plan(), self.levels.widest_bar(), Vec::new());
        for &(index, lanes) in &bundle.peers {
            let peers = &self.peers[index as usize];
            let suspects =
                Vec::<Mask>::from_iter(bundle.blocks.iter().map(|&(column, ref block)| {
                    if self.is_plain {
                        return lanes;
                    }
                    let mut levels = [1.; LANES];
                    lanes_of(lanes)
                        .for_each(|lane| levels[lane] = self.levels.of(bundle.ranks[lane], column));
                    let screen = Screen {
                        kind: column.kind,
                        medians: self.medians_of((index, column)),
                        steps: plan.groups[peers.group].steps.len() as u32,
                        least_ns: peers.least_ns,
                        scatter: self.levels.scatter((index, column)),
                        levels,
                        bound: bar,
                    };
                    let (suspects, over_ns) = in_lanes(
                        #[inline(always)]
                        || screen.suspects(block, lanes),
                    );
                    for lane in
                        lanes_of(lanes & !suspects).filter(|_| column.kind == TimeKind::Compute)
                    {
                        let over_level_ns = over_ns[lane] as i64 + 1;
                        if over_level_ns >= peers.least_ns {
                            found.apart.insert(
                                (bundle.ranks[lane], column),
                                Sums { over_level_ns, ..Sums::default() },
                            );
                        }
                    }
                    suspects
                }));
            for lane in lanes_of(suspects.iter().fold(0, |all, lanes| all | lanes)) {
                let rank = bundle.ranks[lane];
                let blocks = bundle
                    .blocks
                    .iter()
                    .zip(&suspects)
                    .filter(|(_, lanes)| *lanes >> lane & 1 == 1);
                let cells =
                    Vec::from_iter(blocks.map(|((column, block), _)| (*column, block.cells(lane))));
                let series = cells.iter().filter(|(_, cells)| !cells.is_empty()).map(
                    |&(column, ref cells)| Series {
                        column,
                        cells,
                        paired: Paired::all(column.kind, cells, self.medians_of((index, column))),
                        level: self.levels.of(rank, column),
                        scatter: self.levels.scatter((index, column)),
                    },
                );
                unresolved
                    .extend(Judge { plan, rank, peers, bar }.judge(&Vec::from_iter(series), found));
            }
        }
        unresolved
    }
}

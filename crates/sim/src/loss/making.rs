//! Orders the passes that make a table, and derives a what-if's table from the recording's.

use std::sync::Arc;

use ripplecast_tile::GraphPlan;
use ripplecast_trace::RankId;

use super::census::Outline;
use super::column::Column;
use super::delays::CELL_PARTS;
use super::layout::{Layout, Part};
use super::passes::{Pass, Reading, Sought};
use super::peers::{self, PeerGroup};
use super::references::{Medians, count_absent_peers};
use super::stats::median;
use super::table::LossTable;
use super::thresholds::{FEWEST, LEAST_CALLS_SHARE, LEAST_NS, STEP_PARTS, WIDEST_SCATTER};
use super::totals::Totals;
use super::unstepped::{self, Bars};
use crate::SimError;
use crate::work::WorkSource;

/// A what-if that changes only calls keeps the recording's least delay, while its own is within one part in
/// so many of that. Its entries of compute are then the recording's.
const KEPT_PARTS: i64 = 8;

/// Does what [`Pass::read`] does, anywhere.
type Read<'a, E> = &'a dyn Fn(&Pass, Vec<Part>) -> Result<Reading, E>;

impl Pass {
    fn seek<E>(&self, sought: Sought, parts: Vec<Part>, read: Read<E>) -> Result<Reading, E> {
        if parts.is_empty() {
            return Ok(Reading::default());
        }
        let mut reading = read(&Self { sought, ..self.clone() }, parts)?;
        reading.medians.values_mut().for_each(|series| series.sort_by_key(|median| median.row));
        Ok(reading)
    }
}

/// The columns of calls in which no cell can be part of a delay, and whose scatter has no bearing on their
/// slowdowns. Ascending.
fn slight_columns(groups: &[PeerGroup], medians: &Medians, totals: &Totals) -> Vec<Column> {
    let is_slight = |&(&column, &over_ns): &(&Column, &i64)| {
        let mut users =
            (0..).zip(groups).filter(|&(index, _)| medians.contains_key(&(index, column)));
        !column.kind.is_compute()
            && !column.kind.is_away()
            && users.all(|(_, peers)| {
                over_ns + 2 < peers.least_ns / CELL_PARTS
                    && peers.scatter_of_median(WIDEST_SCATTER) <= LEAST_CALLS_SHARE
            })
    };
    totals.most_over_ns.iter().filter(is_slight).map(|(&column, _)| column).collect()
}

impl LossTable {
    /// Makes the table of a run, unless that [changes only calls](crate::Model::changed_calls).
    pub fn make<E>(plan: &GraphPlan, read: Read<E>) -> Result<Self, E> {
        Self::afresh(plan, Pass::default(), &[], read)
    }

    /// Makes that of the recording, from any run's tiles.
    pub fn of_recording<E>(plan: &GraphPlan, read: Read<E>) -> Result<Self, E> {
        Self::afresh(plan, Pass { is_of_recording: true, ..Pass::default() }, &[], read)
    }

    /// From the recording's, that of a run which changes only some columns of calls, ascending. It reads
    /// just those, once, if none of their cells can be part of a delay.
    pub fn with_calls<E>(
        &self,
        plan: &GraphPlan,
        columns: Vec<Column>,
        read: Read<E>,
    ) -> Result<Self, E> {
        let is_changed = |column: &Column| columns.binary_search(column).is_ok();
        let changed =
            Vec::from_iter(self.medians.iter().filter(|((_, column), _)| is_changed(column)));
        if self.has_polls
            || self.peers.iter().any(|peers| !peers.has_steps)
            || changed.iter().any(|((_, column), _)| self.slight.binary_search(column).is_err())
        {
            return self.with_calls_afresh(plan, read);
        }
        let cells =
            changed.iter().map(|((peers, _), _)| self.peers[*peers as usize].ranks.len() as u64);
        let parts = Layout::new(plan).by_steps(cells.sum(), |_| true);
        let (peers, rank_peers) = (Arc::new(self.peers.clone()), Arc::new(self.rank_peers.clone()));
        let pass = Pass { columns: Some(columns), peers, rank_peers, ..Pass::default() };
        let Reading { medians: changed, totals, .. } = pass.seek(Sought::Medians, parts, read)?;
        let (mut groups, mut medians) = (self.peers.clone(), self.medians.clone());
        medians.extend(changed);
        measure_steps(plan, &mut groups, &medians, &self.peers);
        let is_alike =
            groups.iter().zip(&self.peers).all(|(new, old)| new.least_ns == old.least_ns);
        match is_alike
            && slight_columns(&groups, &medians, &totals).len() == totals.most_over_ns.len()
        {
            true => Ok(self.clone().with_slight_columns(plan, (groups, medians), &totals)),
            false => self.with_calls_afresh(plan, read),
        }
    }

    fn with_calls_afresh<E>(&self, plan: &GraphPlan, read: Read<E>) -> Result<Self, E> {
        Self::afresh(plan, Pass::default(), &self.peers, read)
    }

    /// The table of any run, made on rayon's current pool.
    pub fn read(source: &WorkSource<'_>) -> Result<Self, SimError> {
        let (plan, read): (_, Read<_>) = (source.plan(), &|pass, parts| pass.read(source, &parts));
        match source.model.calls_changed_by(source.rules) {
            Some(columns) => Self::of_recording(plan, read)?.with_calls(plan, columns, read),
            None => Self::make(plan, read),
        }
    }

    /// The same table with no shortcut, for tests to compare: it prices single events, and judges every cell.
    pub fn read_plainly(source: &WorkSource<'_>) -> Result<Self, SimError> {
        let source = &WorkSource { by_events: true, ..*source };
        let (plan, read): (_, Read<_>) = (source.plan(), &|pass, parts| pass.read(source, &parts));
        let pass = |is_of_recording| Pass { is_of_recording, is_plain: true, ..Pass::default() };
        let recorded = match source.model.calls_changed_by(source.rules) {
            Some(_) => Self::afresh(plan, pass(true), &[], read)?.peers,
            None => Vec::new(),
        };
        Self::afresh(plan, pass(false), &recorded, read)
    }

    fn afresh<E>(
        plan: &GraphPlan,
        mut pass: Pass,
        recorded: &[PeerGroup],
        read: Read<E>,
    ) -> Result<Self, E> {
        let layout = Layout::new(plan);
        let first = layout.by_pieces(layout.first_epoch(), |_| true);
        let Outline { mut census, polling, has_polls, cells } =
            pass.seek(Sought::Outline, first.clone(), read)?.outline;
        if census.0.len() < plan.ranks() as usize {
            (0..plan.ranks()).for_each(|rank| _ = census.0.entry(RankId(rank)).or_default());
        }
        let has_master = peers::master(&census).is_some();
        let needs_all = |rank| has_master || plan.group_of(rank).steps.len() < FEWEST;
        let rest = layout.by_pieces(layout.first_epoch().end..layout.all_windows().end, needs_all);
        let mut whole = pass.seek(Sought::Census, rest, read)?.outline.census;
        whole.0.retain(|&rank, _| needs_all(rank));
        let polled = polling.regions(&whole);
        if (0..plan.ranks()).map(RankId).any(needs_all) {
            // A rank that a stall left without steps is compared with all the job's.
            whole.merge(pass.seek(Sought::Census, first, read)?.outline.census);
        }
        let mut groups = peers::sort(plan, &census, has_master.then_some(&whole));
        let mut rank_peers = vec![0; plan.ranks() as usize];
        for (index, peers) in (0..).zip(&groups) {
            peers.ranks.iter().for_each(|rank| rank_peers[rank.index()] = index);
        }
        (pass.peers, pass.rank_peers) = (Arc::new(groups.clone()), Arc::new(rank_peers));

        let mut slices = layout.by_steps(cells, |rank| pass.peers_of(rank).has_steps);
        let Reading { mut medians, mut totals, .. } =
            pass.seek(Sought::Medians, slices.clone(), read)?;
        measure_steps(plan, &mut groups, &medians, recorded);
        let rare = count_absent_peers(plan, &groups, &mut medians);
        let of_rare = medians.iter().filter(|((_, column), _)| rare.contains(column));
        slices.retain(|part| {
            of_rare.clone().flat_map(|it| it.1).any(|median| part.rows.contains(&median.row))
        });
        let slight = slight_columns(&groups, &medians, &totals);
        totals.forget(&rare);
        (pass.peers, pass.medians, pass.columns) =
            (Arc::new(groups), Arc::new(medians), Some(rare));
        totals.merge(pass.seek(Sought::Totals, slices, read)?.totals);

        let others = totals
            .most_over_ns
            .keys()
            .filter(|column| pass.is_plain || slight.binary_search(column).is_err());
        pass.columns = Some(others.copied().collect());
        let epochs = layout.by_epochs(|rank| pass.peers_of(rank).has_steps);
        let survey = pass.seek(Sought::Levels, epochs.clone(), read)?.survey;
        pass.levels = Arc::new(survey.levels(plan, &pass.rank_peers));
        let mut found = pass.seek(Sought::Delays, epochs, read)?.found;

        pass.bars = Arc::new(Bars::new(plan, &pass.peers, &whole));
        let parts = layout.by_pieces(layout.all_windows(), |rank| pass.bars.has_rank(rank));
        let pieces = pass.seek(Sought::LongPieces, parts, read)?.found;
        found.merge(unstepped::finish(&pass.peers, (&whole, &pass.bars), pieces));
        let peers = (Arc::unwrap_or_clone(pass.peers), Arc::unwrap_or_clone(pass.rank_peers));
        let mut table = Self::new(
            plan,
            peers,
            Arc::unwrap_or_clone(pass.medians),
            &pass.levels,
            (&totals, found),
        );
        (table.polled, table.has_polls, table.slight) = (polled, has_polls, slight);
        Ok(table)
    }
}

/// Gives each group of peers the work in its median step, and the least delay that follows from that.
fn measure_steps(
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
    for (peers, steps) in groups.iter_mut().zip(work) {
        peers.step_ns = median(steps.into_iter().map(|ns| ns as f64)) as i64;
        peers.least_ns = (peers.step_ns / STEP_PARTS).max(LEAST_NS);
    }
    for (peers, recorded) in groups.iter_mut().zip(recorded) {
        if KEPT_PARTS * (peers.least_ns - recorded.least_ns).abs() <= recorded.least_ns {
            peers.least_ns = recorded.least_ns;
        }
    }
}

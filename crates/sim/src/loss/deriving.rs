//! Makes a what-if's table with as much of the recording's as is sure to be the same.

use ripplecast_tile::{GraphPlan, RegionId, ShardId, WindowId};
use ripplecast_trace::RankId;

use super::column::{Column, TimeKind};
use super::layout::Layout;
use super::making::{Maker, Peers, judged_columns, measure_steps};
use super::passes::{Pass, Reading, Sought};
use super::peers::PeerGroup;
use super::references::SharedMedians;
use super::table::{LossTable, Shape};
use crate::model::Rules;
use crate::scenario::changes::Change;
use crate::scenario::limits;
use crate::{Costs, Model};

/// What a run may change in the recording's work.
#[derive(Debug, Default)]
pub struct Changes {
    /// If it changes only calls: their columns, ascending.
    calls: Option<Vec<Column>>,
    /// No time is scaled by more.
    most_factor: f64,
    keeps_calls: bool,
    keeps_first_epoch: bool,
    /// Whether it changes only the tiles that its rules reach.
    has_only_rules: bool,
    is_large_reshaping: bool,
    adds_no_pieces: bool,
    /// Whether pieces of compute can only vanish or only appear, so that their number tells if any has.
    pieces_go_one_way: bool,
}

impl Changes {
    /// Those of a model's first variant.
    pub fn of(model: &Model) -> Self {
        Self::new(model, &model.variants[0])
    }

    pub(super) fn new(model: &Model, rules: &Rules) -> Self {
        let plan = model.plan();
        let is_measured = rules.cuts.iter().all(|cuts| cuts.get().is_some());
        if model.costs() != Costs::Anchored || !is_measured || plan.reshaping.is_some() {
            let is_large_reshaping = is_measured && Self::is_large_reshaping(plan);
            return Self { is_large_reshaping, ..Self::default() };
        }
        let has = |is_one: fn(&Change) -> bool| rules.rules.iter().any(|rule| is_one(&rule.change));
        let mut tiles =
            itertools::iproduct!(Layout::new(plan).first_epoch(), 0..plan.shards.len() as u32);
        let adds_no_pieces = !has(|it| matches!(it, Change::Delay { .. } | Change::Balance));
        Self {
            has_only_rules: true,
            is_large_reshaping: false,
            adds_no_pieces,
            most_factor: limits::slowest(rules.rules.iter()),
            calls: model.calls_changed_by(rules),
            keeps_calls: !has(|it| {
                matches!(it, Change::SlowComm { .. } | Change::Shorten { .. } | Change::Trim { .. })
            }) && !rules.cuts().any(|cuts| cuts.change_calls()),
            keeps_first_epoch: !tiles
                .any(|it| rules.changes_work(plan, WindowId(it.0), ShardId(it.1))),
            pieces_go_one_way: adds_no_pieces
                || rules.rules.iter().all(|rule| match rule.change {
                    Change::Delay { .. } => rule.has_compute,
                    _ => rule.pattern().is_some(),
                }),
        }
    }

    /// A run that changes only calls keeps the recording's least delay. For any other, that table only saves time.
    pub fn need_recorded_table(&self) -> bool {
        self.calls.is_some()
    }

    /// False if no recording's table would give a [sketch](Maker::sketch).
    pub fn may_be_sketched(&self) -> bool {
        self.has_only_rules || self.is_large_reshaping
    }

    /// Another program or placement keeps the recording's compute, so that table shows where to look.
    /// A small one has a table of its own at once.
    pub fn is_large_reshaping(plan: &GraphPlan) -> bool {
        plan.reshaping.is_some() && plan.events() > 50_000_000
    }

    /// One that reads some ascending columns.
    fn pass(&self, recorded: &LossTable, columns: Vec<Column>) -> Pass {
        let is_read = |column| columns.binary_search(column).is_ok();
        let shares_cells = self.has_only_rules && !recorded.hints.has_polls;
        let skips_closing =
            shares_cells && self.adds_no_pieces && !recorded.hints.closing.iter().any(is_read);
        Pass { shares_cells, skips_closing, columns: Some(columns), ..Pass::default() }
    }

    /// The same for only some ranks of a sketch. The others pass for ranks without steps, which no band has.
    pub(super) fn pass_of_few(
        &self,
        sketch: &LossTable,
        columns: Vec<Column>,
        is_read: impl Fn(RankId) -> bool,
    ) -> Pass {
        let (unread, ranks) = (sketch.peers.len() as u32, (0..).map(RankId));
        let index = |(rank, &index)| if is_read(rank) { index } else { unread };
        let peers = sketch.peers.iter().map(PeerGroup::without_ranks);
        Pass {
            is_of_sketch: true,
            shares_cells: false,
            rank_peers: ranks.zip(&*sketch.rank_peers).map(index).collect(),
            peers: peers.chain([PeerGroup::default()]).collect(),
            ..self.pass(sketch, columns)
        }
    }

    /// Those whose least delays it keeps, while its own are near them.
    pub(super) fn kept_peers<'a>(&self, recorded: &'a LossTable) -> &'a [PeerGroup] {
        if self.calls.is_some() { &recorded.peers } else { &[] }
    }

    /// Whether a column's cells are sure to be the recording's.
    pub fn keep(&self, column: Column) -> bool {
        match &self.calls {
            Some(changed) => changed.binary_search(&column).is_err(),
            None => self.keeps_calls && column.kind.is_call(),
        }
    }
}

impl LossTable {
    fn have_all_steps(&self) -> bool {
        self.peers.iter().all(|peers| peers.has_steps)
    }
}

impl<E> Maker<'_, E> {
    /// A what-if's table, which may [lack its sums](LossTable::lacks_sums). If the medians of slower calls show that
    /// none of their cells is an entry, no cell has to leave its server.
    pub fn entries_of_what_if(
        &self,
        recorded: &LossTable,
        changes: &Changes,
    ) -> Result<LossTable, E> {
        if !recorded.hints.uneven.iter().all(|&column| changes.keep(column)) {
            return self.of_what_if(recorded, changes);
        }
        // Where ranks call alike, their sums would show no more than the medians did.
        let table = self.with_slight_calls((recorded, changes), false)?;
        table.map_or_else(|| self.judging_cells(recorded, changes), Ok)
    }

    pub fn of_what_if(&self, recorded: &LossTable, changes: &Changes) -> Result<LossTable, E> {
        let table = self.with_slight_calls((recorded, changes), true)?;
        table.map_or_else(|| self.judging_cells(recorded, changes), Ok)
    }

    fn judging_cells(&self, recorded: &LossTable, changes: &Changes) -> Result<LossTable, E> {
        let least = changes.kept_peers(recorded);
        let judged = judged_columns(&recorded.peers, &recorded.medians, &recorded.most_over_ns);
        let Shape { has_polls, has_master, has_fixed_peers, .. } = recorded.shape;
        if !recorded.have_all_steps() {
            return self.afresh(Pass::default(), least);
        }
        let are_known = changes.keeps_first_epoch || changes.calls.is_some() && !has_polls;
        let are_likely = has_fixed_peers && changes.pieces_go_one_way && !has_polls;
        let peers = match (are_known || are_likely) && !has_master {
            true => Peers {
                groups: recorded.peers.clone(),
                shape: recorded.shape,
                polled: recorded.polled.clone(),
                whole: Default::default(),
            },
            false => self.find_peers(&Pass::default())?,
        };
        let [new, old] = [&peers.groups, &recorded.peers]
            .map(|all| all.iter().map(|it| (&it.ranks, it.group, it.has_steps)));
        let have_not_changed = new.eq(old);
        let is_kept = |column: &Column| {
            have_not_changed
                && changes.keep(*column)
                && column.kind.is_call()
                && !recorded
                    .most_over_ns
                    .contains_key(&Column { kind: TimeKind::Compute, ..*column })
                && judged.binary_search(column).is_err()
        };
        let stays_empty = |column: &Column| {
            column.kind == TimeKind::Transfers && !recorded.most_over_ns.contains_key(column)
        };
        let regions = (0..self.plan.regions.len() as u32).map(RegionId);
        let all = regions.flat_map(|region| TimeKind::ALL.map(|kind| Column { region, kind }));
        let mut pass =
            changes.pass(recorded, all.filter(|it| !is_kept(it) && !stays_empty(it)).collect());
        pass.shares_cells &= have_not_changed;
        // The peers were right unless a piece has vanished or appeared.
        let is_right =
            |table: &LossTable| are_known || !are_likely || table.pieces == recorded.pieces;
        // Among other peers no column is kept, and the totals may be of other ranks.
        let kept = have_not_changed.then_some(recorded);
        let table = self.among(peers, pass, (least, kept))?.filter(is_right);
        table.map_or_else(|| self.afresh(Pass::default(), least), Ok)
    }

    /// Reads just the columns that have changed, if those were slight. `None` unless they still are.
    fn with_slight_calls(
        &self,
        (recorded, changes): (&LossTable, &Changes),
        with_sums: bool,
    ) -> Result<Option<LossTable>, E> {
        // A try that fails costs a reading of the whole trace, so it goes by what the cells are likely to become.
        let mut likely_ns = recorded.most_over_ns.clone();
        likely_ns
            .values_mut()
            .for_each(|ns| *ns = ((*ns as f64 * changes.most_factor) as i64).max(*ns));
        let judged = judged_columns(&recorded.peers, &recorded.medians, &likely_ns);
        let were_slight =
            changes.calls.is_some() && judged.iter().all(|&column| changes.keep(column));
        if !were_slight || recorded.shape.has_polls || !recorded.have_all_steps() {
            return Ok(None);
        }
        let (plan, layout) = (self.plan, Layout::new(self.plan));
        let mut pass = changes.pass(recorded, changes.calls.clone().unwrap_or_default());
        (pass.rank_peers, pass.is_last) = (recorded.rank_peers.clone(), !with_sums);
        pass.set_peers(&recorded.peers);
        let Reading { medians: changed, mut most_over_ns, .. } =
            self.read_bands(&mut pass, &layout, None)?;
        let (mut groups, mut medians) = (recorded.peers.clone(), recorded.medians.clone());
        medians.extend(changed.clone());
        measure_steps(plan, &mut groups, &medians, &recorded.peers);
        if groups.iter().zip(&recorded.peers).any(|(new, old)| new.least_ns != old.least_ns) {
            return Ok(None);
        }
        let mut totals = None;
        if with_sums {
            pass.medians = SharedMedians::new(changed);
            let cohorts = layout.by_cohorts(&self.homes, &pass.bands, &medians);
            let reading = self.seek(&pass, Sought::Scatters, cohorts)?;
            (totals, most_over_ns) = (Some(reading.totals), reading.most_over_ns);
        } else if most_over_ns.values().any(|&ns| recorded.may_have_level_in_calls(plan, ns)) {
            return Ok(None);
        }
        let are_slight = judged_columns(&groups, &medians, &most_over_ns).is_empty();
        let table =
            || recorded.with_slight_columns(plan, (groups, medians), (totals, most_over_ns));
        Ok(are_slight.then(table))
    }
}

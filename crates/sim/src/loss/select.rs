//! The entries of the table that `--mend` clauses select.
//!
//! Clauses add up to one set of entries, so an entry that two of them select is mended once.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use itertools::Itertools;
use ripplecast_tile::{GraphPlan, Phase};
use ripplecast_trace::RankId;
use rustc_hash::FxHashMap;
use serde::Serialize;

use super::column::{Column, TimeKind};
use super::entries::{Delay, Level, Slowdown};
use super::table::LossTable;
use crate::scenario::changes::{Change, Changes};
use crate::scenario::select::Selection;
use crate::{Scenario, ScenarioError};

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub(crate) enum Mended {
    All,
    Delays,
    Levels,
    Slowdowns,
    /// No entries, but this share of all selected time.
    Share(f64),
}

/// A part of a run's phases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub enum Stage {
    StartUp,
    Steps,
    ShutDown,
}

impl Stage {
    pub const ALL: [Self; 3] = [Self::StartUp, Self::Steps, Self::ShutDown];

    pub fn of(plan: &GraphPlan, phase: Phase) -> Self {
        let group = &plan.groups[plan.group_at(phase)];
        match phase {
            _ if phase == group.start_up => Self::StartUp,
            _ if phase == group.shut_down() => Self::ShutDown,
            _ => Self::Steps,
        }
    }

    /// As `--mend in=` spells it.
    pub const fn name(self) -> &'static str {
        match self {
            Self::StartUp => "start-up",
            Self::Steps => "steps",
            Self::ShutDown => "shut-down",
        }
    }
}

/// The settings of a `--mend`, beside its selectors.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub(crate) struct Scope {
    pub of: Mended,
    pub kinds: Vec<TimeKind>,
    pub stage: Option<Stage>,
    /// Entries count only where their rank or peers lose so much in the step, in the selected regions and time.
    pub lost_ns: Range<i64>,
    /// Its table is that of the run with the mends of all earlier rounds.
    pub round: u32,
}

/// One clause, applied to a trace.
#[derive(Clone, Copy)]
pub(crate) struct Mend<'a> {
    pub plan: &'a GraphPlan,
    pub selection: &'a Selection,
    pub scope: &'a Scope,
}

pub(super) type Phases = Vec<RangeInclusive<Phase>>;

/// Joins ascending phases into ranges.
fn ranges(phases: impl Iterator<Item = Phase>) -> Phases {
    let join = |last: RangeInclusive<Phase>, next: RangeInclusive<Phase>| match next.start().0
        - last.end().0
    {
        ..=1 => Ok(*last.start()..=*next.end()),
        _ => Err((last, next)),
    };
    phases.map(|phase| phase..=phase).coalesce(join).collect()
}

fn each(phases: &RangeInclusive<Phase>) -> impl Iterator<Item = Phase> + use<> {
    (phases.start().0..=phases.end().0).map(Phase)
}

impl Mend<'_> {
    fn has(&self, entries: Mended, column: Column) -> bool {
        [entries, Mended::All].contains(&self.scope.of)
            && self.scope.kinds.contains(&column.kind)
            && self.selection.has_region(column.region)
    }

    fn has_phase(&self, phase: Phase) -> bool {
        self.selection.has_any_phase(phase, phase)
            && self.scope.stage.is_none_or(|stage| stage == Stage::of(self.plan, phase))
    }

    pub(super) fn within(&self, phases: RangeInclusive<Phase>) -> Phases {
        match (self.selection.limits()[1], self.scope.stage) {
            (false, None) => vec![phases],
            _ => ranges(each(&phases).filter(|&phase| self.has_phase(phase))),
        }
    }

    fn has_slowdown(&self, table: &LossTable, slowdown: &Slowdown) -> bool {
        let is_wanted =
            |it: &&Slowdown| it.peers == slowdown.peers && self.has(Mended::Slowdowns, it.column);
        let lost_ns =
            || table.slowdowns_in(slowdown.phase).filter(is_wanted).map(|it| it.excess_ns).sum();
        is_wanted(&slowdown)
            && self.has_phase(slowdown.phase)
            && self.scope.lost_ns.contains(&lost_ns())
    }

    /// For each of one rank's delays, the phases of it that are selected.
    fn of_delays(&self, delays: &[Delay]) -> Vec<Phases> {
        let is_wanted = |delay: &Delay| self.has(Mended::Delays, delay.column);
        let mut lost_ns = BTreeMap::<Phase, i64>::new();
        let has_band = self.scope.lost_ns != (0..i64::MAX);
        for delay in delays.iter().filter(|delay| has_band && is_wanted(delay)) {
            each(&delay.phases)
                .for_each(|phase| *lost_ns.entry(phase).or_default() += delay.step_ns());
        }
        let selected = |delay: &Delay| match (is_wanted(delay), has_band) {
            (false, _) => Vec::new(),
            (true, false) => self.within(delay.phases.clone()),
            (true, true) => ranges(each(&delay.phases).filter(|phase| {
                self.has_phase(*phase) && self.scope.lost_ns.contains(&lost_ns[phase])
            })),
        };
        delays.iter().map(selected).collect()
    }
}

/// The phases that are in any of some lists.
fn union(mut lists: Vec<Phases>) -> Phases {
    lists.retain(|list| !list.is_empty());
    match lists.len() {
        ..=1 => lists.pop().unwrap_or_default(),
        _ => ranges(lists.iter().flatten().flat_map(each).sorted_unstable()),
    }
}

/// The entries that some clauses select.
#[derive(Debug, Default)]
pub struct Selected<'a> {
    /// Each with the phases in which it is selected, by rank.
    pub delays: Vec<(&'a Delay, Phases)>,
    pub levels: Vec<(&'a Level, Phases)>,
    /// With the ranks, ascending, for which those are selected.
    pub slowdowns: Vec<(Vec<RankId>, Vec<&'a Slowdown>)>,
    /// For each delay and level: the ranges of each clause by itself, which may overlap.
    pub(super) delay_ranges: FxHashMap<(RankId, Phase, Column), Phases>,
    pub(super) level_ranges: FxHashMap<(RankId, Column), Phases>,
}

impl LossTable {
    /// The entries that a scenario's `--mend` clauses select, whatever their rounds.
    pub fn selected(
        &self,
        plan: &GraphPlan,
        mends: &Scenario,
    ) -> Result<Selected<'_>, ScenarioError> {
        with_mends(plan, mends, |mends| self.select(plan, mends))
    }

    pub(super) fn select(&self, plan: &GraphPlan, mends: &[Mend]) -> Selected<'_> {
        let mut selected = Selected::default();
        // Ranks that the same clauses select share their slowdowns.
        let mut sets = BTreeMap::<(u32, Vec<usize>), Vec<RankId>>::new();
        for rank in (0..plan.ranks()).map(RankId) {
            let places = mends.iter().positions(|mend| mend.selection.has_rank(rank)).collect_vec();
            if places.is_empty() {
                continue;
            }
            let own = || places.iter().map(|&at| &mends[at]);
            let (delays, group) = (self.delays_of(rank), plan.group_of(rank));
            let mut by_mend = own().map(|mend| mend.of_delays(delays)).collect_vec();
            for (at, delay) in delays.iter().enumerate() {
                if by_mend.iter().any(|lists| !lists[at].is_empty()) {
                    let lists =
                        by_mend.iter_mut().map(|it| std::mem::take(&mut it[at])).collect_vec();
                    let key = (rank, *delay.phases.start(), delay.column);
                    selected.delay_ranges.insert(key, lists.concat());
                    selected.delays.push((delay, union(lists)));
                }
            }
            for level in self.levels_of(rank) {
                let all = match self.peers_of(rank).has_steps {
                    true => group.phase_at(0)..=group.phase_at(group.steps.len() - 1),
                    false => group.phases(),
                };
                let wanting = own().filter(|mend| mend.has(Mended::Levels, level.column));
                let lists = wanting.map(|mend| mend.within(all.clone())).collect_vec();
                if lists.iter().any(|list| !list.is_empty()) {
                    selected.level_ranges.insert((rank, level.column), lists.concat());
                    selected.levels.push((level, union(lists)));
                }
            }
            let has_slowdowns =
                |at: &usize| matches!(mends[*at].scope.of, Mended::All | Mended::Slowdowns);
            let places = places.iter().copied().filter(has_slowdowns).collect_vec();
            let peers = self.peers_index(rank);
            if !places.is_empty() {
                sets.entry((peers, places)).or_default().push(rank);
            }
        }
        for ((peers, places), ranks) in sets {
            let is_selected = |slowdown: &&Slowdown| {
                slowdown.peers == peers
                    && places.iter().any(|&at| mends[at].has_slowdown(self, slowdown))
            };
            let slowdowns = self.slowdowns.iter().filter(is_selected).collect_vec();
            selected.slowdowns.extend((!slowdowns.is_empty()).then_some((ranks, slowdowns)));
        }
        selected
    }
}

pub(super) fn with_mends<T>(
    plan: &GraphPlan,
    scenario: &Scenario,
    take: impl FnOnce(&[Mend]) -> T,
) -> Result<T, ScenarioError> {
    let (changes, mut clauses) = (Changes::read(scenario)?, Vec::new());
    for (selector, change, _) in &changes.rules {
        if let Change::Mend(scope) = change {
            clauses.push((selector.select(plan)?, scope));
        }
    }
    Ok(take(&Vec::from_iter(clauses.iter().map(|(selection, scope)| Mend {
        plan,
        selection,
        scope,
    }))))
}

//! `--mend`: selects entries of the table, and takes exactly their cells to their references.
//!
//! Clauses add up to one set of entries, so an entry that two of them select is mended once. Mending a
//! level or a slowdown leaves the delays in the same cells as long as they were.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use itertools::Itertools;
use ripplecast_tile::{GraphPlan, Phase, RegionId};
use ripplecast_trace::RankId;
use serde::Serialize;

use super::column::{Column, TimeKind};
use super::cuts::{Cut, Cuts, Shortening};
use super::entries::{Delay, Level, Slowdown};
use super::table::LossTable;
use crate::scenario::changes::{Change, Changes};
use crate::scenario::select::Selection;
use crate::{Scenario, ScenarioError};

/// No share is less, so that another can make up for it.
const LEAST_KEPT: f64 = 1e-9;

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

type Phases = Vec<RangeInclusive<Phase>>;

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

    fn within(&self, phases: RangeInclusive<Phase>) -> Phases {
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

    /// What those clauses do to the run that this is the table of.
    pub fn cuts(&self, plan: &GraphPlan, mends: &Scenario) -> Result<Cuts, ScenarioError> {
        with_mends(plan, mends, |mends| self.cuts_of(plan, mends))
    }

    fn select(&self, plan: &GraphPlan, mends: &[Mend]) -> Selected<'_> {
        let mut selected = Selected::default();
        // Ranks that the same clauses select share their slowdowns.
        let mut sets = BTreeMap::<(u32, Vec<usize>), Vec<RankId>>::new();
        for rank in (0..plan.ranks()).map(RankId) {
            let places = mends.iter().positions(|mend| mend.selection.has_rank(rank)).collect_vec();
            let own = || places.iter().map(|&at| &mends[at]);
            let (delays, group) = (self.delays_of(rank), plan.group_of(rank));
            let mut by_mend = own().map(|mend| mend.of_delays(delays).into_iter()).collect_vec();
            for delay in delays {
                let phases = union(by_mend.iter_mut().filter_map(Iterator::next).collect());
                selected.delays.extend((!phases.is_empty()).then_some((delay, phases)));
            }
            for level in self.levels_of(rank) {
                let all = match self.peers_of(rank).has_steps {
                    true => group.phase_at(0)..=group.phase_at(group.steps.len() - 1),
                    false => group.phases(),
                };
                let wanting = own().filter(|mend| mend.has(Mended::Levels, level.column));
                let phases = union(wanting.map(|mend| mend.within(all.clone())).collect());
                selected.levels.extend((!phases.is_empty()).then_some((level, phases)));
            }
            let has_slowdowns =
                |at: &usize| matches!(mends[*at].scope.of, Mended::All | Mended::Slowdowns);
            let places = places.iter().copied().filter(has_slowdowns).collect_vec();
            let peers = self.peers_index(rank);
            if !places.is_empty()
                && usize::from(plan.rank_group[rank.index()]) == self.peers[peers as usize].group
            {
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

    pub(crate) fn cuts_of(&self, plan: &GraphPlan, mends: &[Mend]) -> Cuts {
        let selected = self.select(plan, mends);
        let columns = self.totals.iter().flatten().map(|(column, _)| column);
        let polled = BTreeSet::from_iter(
            columns.filter(|it| it.kind == TimeKind::Polling).map(|it| it.region),
        );
        let cut = |column: Column, phases, by| Cut {
            phases,
            region: Some(column.region),
            kind: column.kind,
            by,
            needs_events: column.kind == TimeKind::Transfers
                || column.kind.is_compute() && polled.contains(&column.region),
        };
        let kept = |all_ns: i64, excess_ns: i64| {
            (1. - excess_ns as f64 / all_ns.max(1) as f64).max(LEAST_KEPT)
        };
        let mut ranks = BTreeMap::<RankId, Vec<Cut>>::new();
        for (level, phases) in &selected.levels {
            // Without steps a delay shares its phase with all other pieces, and only its length tells it.
            let delays =
                self.delays_of(level.rank).iter().filter(|delay| delay.column == level.column);
            let bar_ns = delays.filter_map(|delay| Some(delay.trim?.over_ns)).min();
            let under_ns =
                bar_ns.filter(|_| !self.peers_of(level.rank).has_steps).unwrap_or(i64::MAX);
            let by = Shortening::Scale { kept: kept(level.spent.ns, level.excess_ns), under_ns };
            let cuts = phases.iter().map(|phases| cut(level.column, phases.clone(), by));
            ranks.entry(level.rank).or_default().extend(cuts);
        }
        let mut shared = Vec::from_iter(selected.slowdowns.iter().map(|(ranks, slowdowns)| {
            let cuts = slowdowns.iter().map(|slowdown| {
                let (column, kept) =
                    (slowdown.column, kept(slowdown.median.ns, slowdown.excess_ns));
                cut(column, slowdown.phase..=slowdown.phase, Shortening::scale(kept))
            });
            (ranks.clone(), cuts.collect_vec())
        }));
        let mut mended = selected.delays.iter().peekable();
        for delay in &self.delays {
            let own = mended.next_if(|(other, _)| std::ptr::eq(*other, delay));
            let phases = own.map_or(&[][..], |(_, phases)| phases);
            let Delay { rank, column, spent, excess_ns, trim, .. } = *delay;
            let cut_ns = trim.map_or(0, |trim| trim.cut_ns);
            let mut cuts = Vec::new();
            for phases in phases {
                let trim = trim.map(|it| Shortening::Trim { over_ns: it.over_ns, to_ns: it.to_ns });
                let rest = Shortening::scale(kept(spent.ns - cut_ns, excess_ns - cut_ns));
                let both = trim.into_iter().chain((excess_ns > cut_ns).then_some(rest));
                cuts.extend(both.map(|by| cut(column, phases.clone(), by)));
            }
            if self.peers_of(rank).has_steps {
                let levels =
                    &selected.levels[selected.levels.partition_point(|it| it.0.rank < rank)..];
                let level = levels
                    .iter()
                    .take_while(|it| it.0.rank == rank)
                    .find(|it| it.0.column == column);
                let sets = shared
                    .iter()
                    .filter(|set| delay.steps() == 1 && set.0.binary_search(&rank).is_ok());
                let slowdown = sets.flat_map(|set| {
                    let later =
                        &set.1[set.1.partition_point(|cut| *cut.phases.start() < delay.phase)..];
                    later.iter().take_while(|cut| *cut.phases.start() == delay.phase)
                });
                let slowdown = slowdown
                    .filter(|cut| (cut.region, cut.kind) == (Some(column.region), column.kind));
                let beneath = slowdown.map(|cut| cut.by.kept()).product::<f64>();
                let share_beneath = |phase: &Phase| {
                    let level = level.filter(|it| it.1.iter().any(|phases| phases.contains(phase)));
                    beneath * level.map_or(1., |it| kept(it.0.spent.ns, it.0.excess_ns))
                };
                let left =
                    each(&delay.phases).filter(|phase| !phases.iter().any(|it| it.contains(phase)));
                let left = left.take_while(|_| level.is_some() || beneath < 1.);
                for (share, run) in &left.chunk_by(share_beneath) {
                    let lost = excess_ns as f64 / spent.ns as f64;
                    let by = Shortening::scale(lost / share + 1. - lost);
                    cuts.extend(
                        ranges(run)
                            .into_iter()
                            .filter(|_| share < 1.)
                            .map(|it| cut(column, it, by)),
                    );
                }
            }
            if !cuts.is_empty() {
                ranks.entry(rank).or_default().extend(cuts);
            }
        }
        shared.extend(mends.iter().filter_map(|mend| mend.of_share(&polled)));
        Cuts::new(plan, ranks.into_iter().collect(), shared)
    }
}

impl Mend<'_> {
    /// The ranks and cuts of a clause that takes a share off.
    fn of_share(&self, polled: &BTreeSet<RegionId>) -> Option<(Vec<RankId>, Vec<Cut>)> {
        let Mended::Share(share) = self.scope.of else { return None };
        let ranks =
            (0..self.plan.ranks()).map(RankId).filter(|&rank| self.selection.has_rank(rank));
        let all = (0..self.plan.regions.len() as u32).map(RegionId);
        let regions = match self.selection.limits()[2] {
            true => all.filter(|&region| self.selection.has_region(region)).map(Some).collect(),
            false => vec![None],
        };
        let phases = self.within(Phase(0)..=Phase(self.plan.phases() as u32 - 1));
        let has_polls =
            |region: Option<RegionId>| region.map_or(!polled.is_empty(), |it| polled.contains(&it));
        let cuts = itertools::iproduct!(phases, regions, &self.scope.kinds);
        let cuts =
            cuts.filter(|&(_, region, &kind)| kind != TimeKind::Polling || has_polls(region));
        let cuts = cuts.map(|(phases, region, &kind)| {
            let needs_events =
                kind == TimeKind::Transfers || kind.is_compute() && has_polls(region);
            Cut { phases, region, kind, by: Shortening::scale(1. - share), needs_events }
        });
        Some((ranks.collect(), cuts.collect()))
    }
}

fn with_mends<T>(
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

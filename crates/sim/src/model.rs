//! A scenario applied to a graph: everything that decides the timeline, and nothing else.
//!
//! Segments are fixed here, from the trace and the scenario alone, because noise restarts in each.

use std::ops::Range;
use std::sync::Arc;

use ripplecast_tile::{Evidence, GraphPlan, Network, Parameter, RegionId, ShardId, WindowId};
use ripplecast_trace::{Nanos, RankId};

use crate::digest::draw;
use crate::noise::{Cursor, Pattern, Sharing};
use crate::scenario::changes::{Change, Changes};
use crate::scenario::select::Selection;
use crate::scenario::{Costs, Scenario, ScenarioError};

/// The most variants that share one pass over the graph.
pub const MAX_LANES: usize = 8;

#[derive(Clone, Debug)]
pub(crate) struct Rule {
    pub selection: Selection,
    pub change: Change,
    /// Whether the selected regions have compute blocks. If not, a delay goes into a gap.
    pub has_compute: bool,
}

/// One variant. Its first rules are its sources of noise, in the order of `patterns`.
#[derive(Clone, Debug)]
pub(crate) struct Lane {
    pub rules: Vec<Rule>,
    pub patterns: Vec<Pattern>,
    pub network: Network,
    seed: u64,
}

impl Lane {
    /// A rank's cursor in one source, in the segment that starts at `segment`.
    pub fn cursor(&self, plan: &GraphPlan, source: usize, rank: RankId, segment: u32) -> Cursor {
        match self.rules.get(source) {
            Some(Rule { selection, change: Change::Jitter { sharing, .. }, .. })
                if selection.has_rank(rank) =>
            {
                let owner = match sharing {
                    Sharing::Rank => rank.0,
                    Sharing::Node => plan.node_of(rank).id.0,
                    Sharing::All => 0,
                };
                let parts = [source as u64, u64::from(owner), u64::from(segment)];
                Cursor::new(parts.into_iter().fold(draw(0, self.seed), draw))
            }
            _ => Cursor::QUIET,
        }
    }
}

/// Up to [`MAX_LANES`] variants of a scenario that have the same segments.
#[derive(Clone, Debug)]
pub struct Model {
    plan: Arc<GraphPlan>,
    costs: Costs,
    pub(crate) lanes: Vec<Lane>,
    /// The first window of each segment.
    starts: Vec<u32>,
    /// Shards that have ranks of a node on both sides of their end, if nodes share cards.
    straddled: Vec<bool>,
    notes: Vec<String>,
}

impl Model {
    /// The model of a scenario's first variant, whose timeline is the run's.
    pub fn new(plan: Arc<GraphPlan>, scenario: &Scenario) -> Result<Self, ScenarioError> {
        Self::of_variant(plan, &scenario.variants()?[0].scenario)
    }

    /// Models for all of a scenario's variants, in order, with at most `lanes` in each.
    pub fn passes(
        plan: &Arc<GraphPlan>,
        scenario: &Scenario,
        lanes: usize,
    ) -> Result<Vec<Self>, ScenarioError> {
        let mut passes: Vec<Self> = Vec::new();
        for variant in scenario.variants()? {
            let model = Self::of_variant(plan.clone(), &variant.scenario)?;
            match passes.last_mut() {
                // Each variant has its own order at a network card, so those cannot share a pass.
                Some(last)
                    if last.lanes.len() < lanes.min(MAX_LANES)
                        && last.starts == model.starts
                        && model.costs == Costs::Anchored =>
                {
                    last.lanes.extend(model.lanes);
                }
                _ => passes.push(model),
            }
        }
        Ok(passes)
    }

    fn of_variant(plan: Arc<GraphPlan>, scenario: &Scenario) -> Result<Self, ScenarioError> {
        let changes = Changes::read(scenario)?;
        let recorded_ns = plan.windows.last().map_or(0, |window| window.end.0);
        changes.check_length(
            recorded_ns,
            plan.groups.iter().map(|group| group.steps.len()).max().unwrap_or(0),
        )?;
        let mut rules = Vec::new();
        let mut patterns = Vec::new();
        for (selector, change) in &changes.rules {
            let selection = selector.select(&plan)?;
            let has_compute = (0..)
                .zip(&plan.regions)
                .any(|(id, region)| region.has_compute && selection.has_region(RegionId(id)));
            if let Change::Jitter { pattern, .. } = change {
                patterns.push(pattern.clone());
            }
            rules.push(Rule { selection, change: change.clone(), has_compute });
        }
        let mut notes: Vec<String> = patterns.iter().map(noise_note).collect();
        notes.dedup();
        if changes.changes_off_node_path() && plan.nodes.len() == 1 {
            notes.push("The trace ran on one node, so --network changes nothing.".to_owned());
        }
        notes.extend(fit_notes(&plan, &changes));
        let starts = segment_starts(&plan, &patterns);
        let network = changes.network(plan.network);
        let lanes = vec![Lane { rules, patterns, network, seed: changes.seed }];
        let straddled = if changes.costs == Costs::Model { straddled(&plan) } else { Vec::new() };
        Ok(Self { plan, costs: changes.costs, lanes, starts, straddled, notes })
    }

    pub fn plan(&self) -> &Arc<GraphPlan> {
        &self.plan
    }

    pub fn costs(&self) -> Costs {
        self.costs
    }

    pub fn lanes(&self) -> usize {
        self.lanes.len()
    }

    /// What a reader of the result needs to know about the assumptions made.
    pub fn notes(&self) -> &[String] {
        &self.notes
    }

    /// The first variant's network.
    pub fn network(&self) -> Network {
        self.lanes[0].network
    }

    /// Ranges of windows that depend on nothing before them. Each has its own clock, from zero.
    pub fn segments(&self) -> impl ExactSizeIterator<Item = Range<u32>> {
        self.starts.iter().map(|&start| self.segment_of(WindowId(start)))
    }

    pub fn segment_of(&self, window: WindowId) -> Range<u32> {
        let next = self.starts.partition_point(|&start| start <= window.0);
        let end = self.starts.get(next).copied().unwrap_or(self.plan.windows.len() as u32);
        self.starts[next - 1]..end
    }

    pub(crate) fn may_split_after(&self, shard: ShardId) -> bool {
        self.straddled.get(shard.index()) != Some(&true)
    }

    /// Whether the segments in these windows can differ from the recording.
    pub fn touches(&self, windows: Range<u32>) -> bool {
        let windows = &self.plan.windows[windows.start as usize..windows.end as usize];
        let selected = |rule: &Rule| {
            let mut held = windows.iter().flat_map(|window| &window.phases);
            held.any(|phases| rule.selection.has_any_phase(*phases.start(), *phases.end()))
        };
        let changed =
            |lane: &Lane| lane.network != self.plan.network || lane.rules.iter().any(selected);
        self.costs == Costs::Model || self.lanes.iter().any(changed)
    }

    /// One source's detours for a rank, in order, on the clock of the segment that holds `window`.
    /// Sources are numbered as the `--jitter` clauses are.
    pub fn detours(
        &self,
        source: usize,
        rank: RankId,
        window: WindowId,
    ) -> impl Iterator<Item = Range<Nanos>> {
        let lane = &self.lanes[0];
        let mut cursor = lane.cursor(&self.plan, source, rank, self.segment_of(window).start);
        std::iter::from_fn(move || {
            if cursor.start_ns == Cursor::QUIET.start_ns {
                return None;
            }
            cursor.seek(&lane.patterns[source], cursor.end_ns.max(0));
            Some(Nanos(cursor.start_ns)..Nanos(cursor.end_ns))
        })
    }
}

/// What is doubtful about the fitted costs that the scenario rests on.
fn fit_notes(plan: &GraphPlan, changes: &Changes) -> impl Iterator<Item = String> + use<> {
    let [fitted, blank] = [plan.network, Network::default()].map(|base| changes.network(base));
    let matters = |&&Evidence { off_node, parameter, .. }: &&Evidence| match changes.costs {
        // What the scenario sets outright comes out the same from any fit.
        Costs::Model => parameter.of(fitted.path(off_node)) != parameter.of(blank.path(off_node)),
        Costs::Anchored => {
            off_node && changes.changes_off_node_path() && parameter != Parameter::Overhead
        }
    };
    let used: Vec<_> = plan.evidence.iter().filter(matters).copied().collect();
    let defaults = Evidence::on_defaults(&used).map(|text| text + " This answer rests on them.");
    defaults.into_iter().chain(Evidence::on_poor_fit(&used))
}

fn segment_starts(plan: &GraphPlan, patterns: &[Pattern]) -> Vec<u32> {
    let least_ns = patterns.iter().try_fold(0, |most, p| Some(p.least_segment_ns()?.max(most)));
    let (mut starts, mut started) = (vec![0], Nanos::ZERO);
    for (next, window) in (1..plan.windows.len() as u32).zip(&plan.windows) {
        if window.cut && least_ns.is_some_and(|least_ns| (window.end - started).0 >= least_ns) {
            starts.push(next);
            started = window.end;
        }
    }
    starts
}

fn straddled(plan: &GraphPlan) -> Vec<bool> {
    let mut last_shard = vec![0; plan.nodes.len()];
    let nodes = |shard: usize| plan.shards[shard].ranks.iter().map(|r| plan.rank_node[r.index()]);
    for shard in 0..plan.shards.len() {
        nodes(shard).for_each(|node| last_shard[node as usize] = shard);
    }
    let mut reach = 0;
    let beyond = |shard| {
        reach = nodes(shard).map(|node| last_shard[node as usize]).fold(reach, usize::max);
        reach > shard
    };
    (0..plan.shards.len()).map(beyond).collect()
}

fn noise_note(pattern: &Pattern) -> String {
    let ms = |ns: i64| ns as f64 / 1e6;
    match pattern {
        Pattern::Random { detour_ns, .. } => format!(
            "Jitter comes as detours of {} ms at random times. The same share in longer or shorter \
             detours gives another answer: set it with detour=.",
            ms(*detour_ns)
        ),
        Pattern::Cycle { detours, period_ns } => match **detours {
            [(_, ns)] => {
                format!("Jitter is a detour of {} ms every {} ms.", ms(ns), ms(*period_ns))
            }
            _ => format!(
                "Jitter is {} measured detours that repeat every {} ms.",
                detours.len(),
                ms(*period_ns)
            ),
        },
    }
}

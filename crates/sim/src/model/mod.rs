//! A scenario applied to a graph: everything that decides the timeline, and nothing else.
//!
//! Segments are fixed here, from the trace and the scenario alone, because noise restarts in each.

mod notes;
mod segments;
mod sources;
mod unseen_links;

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use itertools::Itertools;
use ripplecast_tile::program::{LANES, Mask};
use ripplecast_tile::{End, GraphPlan, Network, Part, RegionId, ShardId, TileError, WindowId};
use ripplecast_trace::{Nanos, RankId};

use self::notes::{fit_notes, noise_note};
use self::segments::{segment_starts, straddled};
use crate::balance::Balance;
use crate::digest::{draw, mix};
use crate::effects::MAX_KERNEL_FACTOR;
use crate::link_change::LinkChange;
use crate::loss::Cuts;
use crate::node_links::{NodeLinks, slowest_links};
use crate::noise::{self, Pattern, Sharing};
use crate::rerun::Probe;
use crate::scenario::changes::{Change, Changes, Times};
use crate::scenario::limits;
use crate::scenario::select::Selection;
use crate::scenario::{Costs, NoiseClock, Scenario, ScenarioError, Variants, refuse};
use crate::vector::{InstructionSet, Lanes, Narrow, Single};
use crate::{RARITY, Read, mending};

/// The most variants that share one pass over the graph.
pub const MAX_VARIANTS: usize = 8;
/// A delay crosses most jobs in so many windows, and noise of this share sets one off as often.
const FLOODED_WINDOWS: usize = 32;
const FLOODING_SHARE: f64 = 0.01;

/// How many windows end at a cut, and the mean recorded length of all.
fn cuts_and_window_ns(plan: &GraphPlan) -> (usize, i64) {
    let end = plan.windows.last().map_or(Nanos::ZERO, |last| last.end);
    let window_ns = (end - plan.window_start(WindowId(0))).0 / plan.windows.len().max(1) as i64;
    (plan.windows.iter().filter(|own| own.cut).count(), window_ns)
}

#[derive(Clone, Debug)]
pub(crate) struct Rule {
    pub selection: Arc<Selection>,
    pub change: Change,
    pub times: Times,
    /// Whether the selected regions have compute blocks. If not, a delay goes into a gap.
    pub has_compute: bool,
    /// Whether it trims pieces, and the end of a window may divide one.
    pub trims_across_windows: bool,
    pub balance: Arc<Balance>,
}

impl Rule {
    pub fn balances(&self) -> bool {
        self.change == Change::Balance
    }

    /// Its noise as it was asked for.
    pub fn pattern(&self) -> Option<&Pattern> {
        if let Change::Jitter { pattern, .. } = &self.change { Some(pattern) } else { None }
    }

    /// Whether it changes how long work takes, before any `--mend` and apart from noise.
    pub fn changes_lengths(&self) -> bool {
        !matches!(self.change, Change::Jitter { .. } | Change::Mend(_))
    }

    /// Whether what it does in a tile depends on others, which must be read first.
    pub fn needs_measuring(&self) -> bool {
        self.balances() || self.trims_across_windows
    }

    /// Whether it changes single events.
    pub fn edits(&self) -> bool {
        use Change::*;
        matches!(self.change, Delay { .. } | Shorten { .. } | ShortenCompute { .. } | Trim { .. })
    }

    /// The least and the most that it scales any time by.
    pub fn factors(&self) -> [f64; 2] {
        match self.change {
            Change::SlowCompute { factor }
            | Change::SlowIo { factor }
            | Change::SlowComm { factor, .. } => [factor.min(1.), factor.max(1.)],
            Change::Balance => [*self.balance.bounds().start(), *self.balance.bounds().end()],
            _ => [1.; 2],
        }
    }

    /// Whether its delays are all but sure to reach every rank: it is lasting noise on ranks that take
    /// part in the exchanges, one detour outlasts several of those, and cuts are hundreds of them apart.
    fn floods(&self, plan: &GraphPlan) -> bool {
        let (Some((detour_ns, share)), [_, false, false]) =
            (self.pattern().map(Pattern::longest), self.selection.limits())
        else {
            return false;
        };
        let (cuts, window_ns) = cuts_and_window_ns(plan);
        let mean_events = plan.events() / u64::from(plan.ranks().max(1));
        let is_busy = |(at, own): (u32, &ripplecast_tile::Shard)| {
            self.selection.has_shard(ShardId(at))
                && 2 * own.events >= mean_events * own.ranks.len() as u64
        };
        plan.windows.len() >= FLOODED_WINDOWS * (cuts + 1)
            && detour_ns >= window_ns / 2
            && share >= FLOODING_SHARE
            && (0..).zip(&plan.shards).any(is_busy)
    }

    pub fn reaches(&self, plan: &GraphPlan, window: WindowId) -> bool {
        let mut held = plan.windows[window.index()].phases.iter();
        held.any(|phases| self.selection.has_any_phase(*phases.start(), *phases.end()))
    }
}

/// One variant of a scenario, applied. Its first rules are its sources of noise, in the order of
/// `patterns`.
#[derive(Clone, Debug)]
pub(crate) struct Rules {
    pub rules: Vec<Rule>,
    pub patterns: Vec<Pattern>,
    pub network: Network,
    pub links: LinkChange,
    pub node_links: Option<NodeLinks>,
    /// If it changes the network: the least and the most by which that may scale a transfer, additions apart.
    pub network_factors: Option<[f64; 2]>,
    /// Each round of `--mend` once it is measured, and then a question's own. They come after all other
    /// changes, but for a first one that [removes stalls](Self::removing_cuts).
    pub cuts: Vec<Arc<OnceLock<Arc<Cuts>>>>,
    /// Its scenario without the noise, if a round of `--mend` comes after another change.
    pub mended: Option<Arc<Scenario>>,
    pub seed: u64,
}

impl Rules {
    /// Those of the recording.
    pub fn none(plan: &GraphPlan) -> Self {
        Self {
            rules: Vec::new(),
            patterns: Vec::new(),
            network: plan.network,
            links: LinkChange::new(plan, Default::default(), None),
            node_links: None,
            network_factors: None,
            cuts: Vec::new(),
            mended: None,
            seed: 0,
        }
    }

    /// Whether anchored edges get other costs than they have in the graph.
    pub fn changes_network(&self, plan: &GraphPlan) -> bool {
        self.links.changes_any(plan) || self.node_links.is_some()
    }

    pub fn in_shard(&self, shard: ShardId) -> impl Iterator<Item = (usize, &Rule)> + Clone {
        self.rules.iter().enumerate().filter(move |(_, rule)| rule.selection.has_shard(shard))
    }

    /// No time in a shard is scaled by more.
    pub fn most_factor(&self, shard: ShardId) -> f64 {
        let rules = self.in_shard(shard).map(|(_, rule)| rule);
        let balanced = rules.clone().filter_map(|rule| rule.balance.most_factor());
        limits::slowest(rules) * balanced.product::<f64>()
    }

    /// Whether any work in a tile takes other than its recorded time, noise apart.
    pub fn changes_work(&self, plan: &GraphPlan, window: WindowId, shard: ShardId) -> bool {
        self.changes_work_before_cuts(plan, window, shard)
            || self.cuts().any(|cuts| cuts.reach(plan, (window, shard)))
    }

    fn changes_work_before_cuts(&self, plan: &GraphPlan, window: WindowId, shard: ShardId) -> bool {
        self.in_shard(shard).any(|(_, rule)| rule.changes_lengths() && rule.reaches(plan, window))
    }

    /// In the order in which they apply.
    pub fn cuts(&self) -> impl Iterator<Item = &Cuts> {
        self.cuts.iter().map(|cuts| &**cuts.get().expect("a model is measured before it is used"))
    }

    /// How many of the cuts come before all other changes: one, if a removed stall lies in many events.
    pub fn removing_cuts(&self) -> usize {
        usize::from(self.rules.iter().any(|own| own.times == Times::Removal && !own.edits()))
    }

    /// Whether a tile has a change that its program cannot show: one to a single event, or a factor
    /// that is too large for the kernel, or any that cuts come after.
    pub fn changes_an_event(&self, plan: &GraphPlan, window: WindowId, shard: ShardId) -> bool {
        self.in_shard(shard).any(|(_, rule)| {
            assert!(!rule.balance.is_measured_elsewhere(window), "a task keeps to its windows");
            (rule.edits() && rule.program_trim().is_none()
                || rule.balance.has_idle(shard)
                || rule.balance.has_divided((window, shard))
                || rule.balances() && self.most_factor(shard) > MAX_KERNEL_FACTOR)
                && rule.reaches(plan, window)
        }) || self.cuts.iter().filter_map(|cuts| cuts.get()).any(|cuts| {
            cuts.need_events(plan, (window, shard))
                || cuts.reach_transfers(plan, (window, shard)) && self.changes_network(plan)
                || cuts.reach(plan, (window, shard))
                    && self.changes_work_before_cuts(plan, window, shard)
        })
    }

    /// About how often a detour begins, on any rank.
    pub fn detours_a_ns(&self, plan: &GraphPlan) -> f64 {
        let of_rule = |rule: &Rule| {
            let Change::Jitter { pattern, sharing } = &rule.change else { return 0. };
            let (detour_ns, share) = pattern.longest();
            sharing.owners(plan, &rule.selection) as f64 * share / detour_ns as f64
        };
        self.rules.iter().map(of_rule).sum()
    }

    /// What one source's draws share in the segment that was recorded from `segment` on.
    pub fn source_key(&self, source: usize, segment: Nanos) -> i64 {
        let key = draw(draw(0, self.seed as i64), source as i64);
        match &self.patterns[source] {
            Pattern::Random { .. } => draw(key, segment.0),
            Pattern::Cycle(_) => key,
        }
    }

    /// That of its first source, if every rank has the same detours.
    pub fn shared_phase(&self, plan: &GraphPlan) -> Option<u32> {
        let Rule { selection, change, .. } = self.rules.first()?;
        let is_shared = matches!(change, Change::Jitter { sharing: Sharing::All, .. });
        (is_shared && !selection.limits()[0]).then(|| {
            let source = (0, self.source_key(0, Nanos::ZERO));
            self.noise_keys::<Single<i32>>((plan, &[RankId(0)]), source).0.get(0) as u32
        })
    }

    /// That source's key for each of a bundle's ranks, and the lanes of those that have its noise.
    #[inline(always)]
    pub fn noise_keys<N: Narrow>(
        &self,
        (plan, ranks): (&GraphPlan, &[RankId]),
        (source, key): (usize, i64),
    ) -> (Lanes<i32>, Mask) {
        let Rule { selection, change: Change::Jitter { sharing, .. }, .. } = &self.rules[source]
        else {
            unreachable!("sources of noise come first")
        };
        let has = |all: Mask, &rank| all << 1 | Mask::from(selection.has_rank(rank));
        let noisy = match selection.limits() {
            [false, ..] => Mask::MAX >> LANES.saturating_sub(ranks.len()),
            _ => ranks.iter().take(LANES).rfold(0, has),
        };
        let owners = match sharing {
            Sharing::Rank => Lanes::of_first(ranks, |rank| rank.0.into()),
            Sharing::Node => Lanes::of_first(ranks, |&rank| plan.node_of(rank).id.0.into()),
            Sharing::All => Lanes::splat(0),
        };
        let keys = mix(N::load(&owners, 1) + N::splat(key)) ^ N::splat(key >> 32);
        (keys.lanes(), noisy)
    }
}

/// Up to [`MAX_VARIANTS`] variants of a scenario that have the same segments.
#[derive(Clone, Debug)]
pub struct Model {
    plan: Arc<GraphPlan>,
    costs: Costs,
    /// The end of the range whose tiles it replays, where they differ from the likeliest.
    pub(crate) edges: Option<End>,
    pub(crate) variants: Vec<Rules>,
    /// The first window of each segment.
    pub(crate) starts: Arc<[u32]>,
    /// The same for the windows that all ranks begin at one time: under anchored costs, all that follow a cut.
    pub(crate) fresh_starts: Arc<[u32]>,
    /// Shards that have ranks of a node on both sides of their end, if nodes share NICs.
    straddled: Vec<bool>,
    /// By variant.
    pub(crate) notes: Vec<Arc<[String]>>,
    pub(crate) size_bytes: usize,
    /// Whether an `--overlap` divides compute blocks, so that no time can be taken out of one event.
    pub divides_compute: bool,
    /// It never changes a result.
    pub instructions: InstructionSet,
    pub(crate) probe: Option<Probe>,
}

impl Model {
    /// The model of a scenario's first variant, whose timeline is the run's.
    pub fn new(plan: Arc<GraphPlan>, scenario: &Scenario) -> Result<Self, ScenarioError> {
        Self::of_variant(plan, &scenario.first_variant()?, None)
    }

    /// Whether any variant takes some nodes' latency to be less than that of their links was.
    pub fn lowers_latency_of_nodes(&self) -> bool {
        self.variants.iter().filter_map(|it| it.node_links.as_ref()).any(|it| it.lowers_latency)
    }

    pub(crate) fn of_variant(
        plan: Arc<GraphPlan>,
        scenario: &Scenario,
        end: Option<End>,
    ) -> Result<Self, ScenarioError> {
        if !scenario.remove_stall.is_empty() && scenario.origins.is_none() {
            return refuse("the origins of the stalls to remove have not been found yet");
        }
        let changes = Changes::read(scenario)?;
        if !changes.edits.is_empty() && plan.reshaping.is_none() {
            return refuse("the changed graph has not been made yet");
        }
        let nodes = changes.nodes().map(|nodes| nodes.select(&plan)).transpose()?;
        let network_note = changes.check_network(slowest_links(&plan, nodes.as_ref()))?;
        let mut rules = Vec::new();
        let (mut patterns, mut restarts) = (Vec::new(), Vec::new());
        for (selector, change, times) in &changes.rules {
            let mut selection = selector.select(&plan)?;
            // The wait that has an overlapped call's time may lie in a later step.
            if matches!(change, Change::Shorten { .. }) && changes.edits.overlaps() {
                selection.add_later_steps(&plan);
            }
            // The plan says where a rank has blocks only for one name or path.
            if matches!(change, Change::Delay { .. }) && selector.lists_paths(&plan) {
                return refuse("--delay takes one path in `only`; give a --delay for each");
            }
            let has_compute = (0..)
                .zip(&plan.regions)
                .any(|(id, region)| region.has_compute && selection.has_region(RegionId(id)));
            if let Change::Jitter { pattern, sharing } = change {
                let mut pattern = pattern.clone();
                restarts.push(pattern.restart(&plan, *sharing, &selection));
                patterns.push(pattern);
            }
            if *change == Change::Balance {
                Balance::check(&plan, &selection)?;
            }
            rules.push(Rule {
                selection: Arc::new(selection),
                change: change.clone(),
                times: *times,
                has_compute,
                trims_across_windows: matches!(change, Change::Trim { of, .. } if of.in_pieces().is_some())
                    && plan.windows.iter().rev().skip(1).any(|window| !window.cut),
                balance: Arc::default(),
            });
        }
        let mut notes: Vec<String> = patterns.iter().map(noise_note).collect();
        notes.dedup();
        notes.extend(plan.reshaping.iter().flat_map(|own| own.notes.clone()));
        noise::stack(&mut patterns, &Vec::from_iter(rules.iter().map(|rule| &*rule.selection)));
        if (changes.noise_clock, changes.costs) == (NoiseClock::Restarted, Costs::Anchored)
            && sources::suit_waits(&plan, &rules, &patterns)
        {
            patterns.iter_mut().for_each(Pattern::draw_from_waits);
        }
        if changes.changes_off_node_path() && plan.nodes.len() == 1 {
            notes.push("The trace ran on one node, so --network changes nothing.".to_owned());
        }
        notes.extend(network_note.into_iter().chain(limits::length_note(&plan)));
        notes.extend(fit_notes(&plan, &changes));
        let changes_files = rules.iter().any(|rule| matches!(rule.change, Change::SlowIo { .. }));
        if changes_files && plan.file_pauses_ns == u64::MAX {
            notes.push(
                "An earlier release stored this trace without its file requests, so the range allows \
                for one behind any work. Import or record it again for a narrower range."
                    .to_owned(),
            );
        }
        let changes_any = !rules.is_empty()
            || plan.reshaping.is_some()
            || changes.node_network(plan.network) != plan.network;
        if (changes_any || changes.costs == Costs::Model) && !plan.unmodelled.is_empty() {
            notes.push(format!(
                "A change may spread otherwise than predicted through what is not modelled: {}.",
                plan.unmodelled.join("; ")
            ));
        }
        let (costs, network) = (changes.costs, changes.network(plan.network));
        let starts = match changes.noise_clock {
            NoiseClock::Restarted => segment_starts(&plan, &restarts, costs),
            NoiseClock::Exact => vec![0],
        };
        let (fresh_starts, straddled) = match costs {
            Costs::Anchored => (segment_starts(&plan, &[], costs), Vec::new()),
            Costs::Model => (starts.clone(), straddled(&plan)),
        };
        let edges = end.filter(|&end| plan.windows.iter().any(|window| window.has_end(end)));
        let end = end.filter(|_| Self::rests_on_fit(&plan, scenario));
        if nodes.is_some() && end == Some(End::Low) {
            let recorded = slowest_links(&plan, nodes.as_ref());
            rules.extend(unseen_links::of_nodes(&recorded, &changes.node_network(recorded)));
        } else if end == Some(End::Low) && costs == Costs::Anchored {
            rules.extend(unseen_links::of_all(&plan.network, &network));
        }
        let node_links = nodes.map(|nodes| {
            let recorded = slowest_links(&plan, Some(&nodes));
            let [all_ns, own_ns] = [changes.network(recorded), changes.node_network(recorded)]
                .map(|it| it.off_node.latency_ns);
            let change = LinkChange::new(&plan, changes.of_node_links(), end);
            NodeLinks::new(&plan, nodes, change, own_ns < all_ns)
        });
        let links = LinkChange::new(&plan, changes.of_all_links(), end);
        let cuts = mending::rounds(&rules).iter().map(|_| Arc::default()).collect();
        let (mended, seed) = (mending::scenario_to_keep(scenario, &rules), changes.seed);
        let network_factors = changes.network_factors().filter(|_| plan.nodes.len() > 1);
        let variants = vec![Rules {
            rules,
            patterns,
            network,
            links,
            node_links,
            network_factors,
            cuts,
            mended,
            seed,
        }];
        limits::check_overlaps(&plan, &variants[0])?;
        limits::check_work(&plan, &variants[0], 0.)?;
        let instructions = InstructionSet::default();
        Ok(Self {
            plan,
            costs,
            edges,
            variants,
            starts: starts.into(),
            fresh_starts: fresh_starts.into(),
            straddled,
            notes: vec![notes.into()],
            size_bytes: 0,
            divides_compute: changes.edits.divides_compute(),
            probe: None,
            instructions,
        })
    }

    /// With cuts that come after all its own changes.
    pub(crate) fn cut(mut self, cuts: &Arc<Cuts>) -> Self {
        self.variants[0].cuts.push(Arc::new(OnceLock::from(cuts.clone())));
        self
    }

    /// For a run that goes on from another with the same noise, or is measured against it.
    pub(crate) fn restarting_as(self, other: &Self) -> Self {
        Self { starts: other.starts.clone(), fresh_starts: other.fresh_starts.clone(), ..self }
    }

    pub(crate) fn probed(self, probe: Option<Probe>) -> Self {
        Self { probe, ..self }
    }

    pub fn plan(&self) -> &Arc<GraphPlan> {
        &self.plan
    }

    /// The recorded length of the segments in which anything may change.
    pub(crate) fn touched_ns(&self) -> f64 {
        let start = |window| self.plan.window_start(WindowId(window));
        let touched = self.segments().filter(|own| self.touches(own.clone()));
        touched.map(|own| (start(own.end) - start(own.start)).0 as f64).sum()
    }

    pub fn costs(&self) -> Costs {
        self.costs
    }

    /// Whether sends queue at NICs, in an order that the graph's levels do not follow.
    pub fn books_nics(&self) -> bool {
        self.costs == Costs::Model && self.plan.nodes.len() > 1
    }

    pub fn variants(&self) -> usize {
        self.variants.len()
    }

    pub fn has_noise(&self) -> bool {
        self.variants.iter().any(|own| !own.patterns.is_empty())
    }

    /// What a reader of the result needs to know about the assumptions made in its first variant.
    pub fn notes(&self) -> &[String] {
        &self.notes[0]
    }

    /// The same for each variant.
    pub fn all_notes(&self) -> &[Arc<[String]>] {
        &self.notes
    }

    /// The first variant's network.
    pub fn network(&self) -> Network {
        self.variants[0].network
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

    /// Where the segment that holds a window began on the recorded clock.
    pub fn recorded_start(&self, window: WindowId) -> Nanos {
        self.plan.window_start(WindowId(self.segment_of(window).start))
    }

    /// The latest window, up to this one, that all ranks begin at one time. It needs nothing else from the
    /// past, but for a few draws if the model [draws from waits](Self::draws_from_waits).
    pub fn fresh_start(&self, window: WindowId) -> WindowId {
        WindowId(self.fresh_starts[self.fresh_starts.partition_point(|&at| at <= window.0) - 1])
    }

    /// The next such window after this one, or else the graph's end.
    pub fn fresh_end(&self, window: WindowId) -> WindowId {
        let next = self.fresh_starts.get(self.fresh_starts.partition_point(|&at| at <= window.0));
        WindowId(next.copied().unwrap_or(self.plan.windows.len() as u32))
    }

    /// The last part of a tile that its rules need.
    pub(crate) fn part(&self, window: WindowId, shard: ShardId) -> Part {
        match self.end_in(window) {
            Some(_) => Part::Ends,
            None if self.changes_an_event(window, shard) => Part::Detail,
            None => Part::Program,
        }
    }

    fn changes_an_event(&self, window: WindowId, shard: ShardId) -> bool {
        self.variants.iter().any(|own| own.changes_an_event(&self.plan, window, shard))
    }

    /// The end whose tiles it takes out of those that it reads, if their programs and inputs will do.
    pub fn end_without_detail(&self, Read { window, shards, .. }: &Read) -> Option<End> {
        let has_edits = || shards.clone().any(|at| self.changes_an_event(*window, ShardId(at)));
        self.end_in(*window).filter(|_| !has_edits())
    }

    /// Whether it needs the single events of more than a few shards.
    pub fn reads_much_detail(&self) -> bool {
        let mut rules = self.variants.iter().flat_map(|own| &own.rules);
        let needs_events = |rule: &Rule| rule.edits() && rule.program_trim().is_none();
        self.costs == Costs::Model || rules.any(needs_events) && !self.is_local()
    }

    fn end_in(&self, window: WindowId) -> Option<End> {
        self.edges.filter(|&end| self.plan.windows[window.index()].has_end(end))
    }

    /// Of a window's stored tiles, what it replays.
    pub(crate) fn own_tiles(
        &self,
        window: WindowId,
        stored: Vec<Bytes>,
    ) -> Result<Vec<Bytes>, TileError> {
        match self.end_in(window) {
            Some(end) => stored.iter().map(|tile| end.tile(tile)).collect(),
            None => Ok(stored),
        }
    }

    /// Whether it changes only ranks that rules select, and not every message or call.
    pub(crate) fn has_only_rules(&self) -> bool {
        self.costs == Costs::Anchored
            && self.plan.reshaping.is_none()
            && self.variants.iter().all(|variant| !variant.changes_network(&self.plan))
    }

    /// Whether a run as recorded has shards enough to be worth a baseline.
    pub fn is_worth_a_baseline(&self) -> bool {
        self.plan.shards.len() >= 2 * RARITY as usize
    }

    /// Those that any rule of any variant selects.
    pub fn selected_shards(&self) -> impl Iterator<Item = ShardId> {
        let all = (0..self.plan.shards.len() as u32).map(ShardId);
        all.filter(|&shard| self.variants.iter().any(|own| own.in_shard(shard).next().is_some()))
    }

    pub fn selects(&self, rank: RankId) -> bool {
        self.variants.iter().flat_map(|own| &own.rules).any(|rule| rule.selection.has_rank(rank))
    }

    /// Whether it selects so few shards that simulating only what differs may pay.
    pub fn is_local(&self) -> bool {
        let selected = self.selected_shards().count();
        self.has_only_rules()
            && !(self.edges == Some(End::Low) && self.plan.has_idle_polls)
            && (1..=self.plan.shards.len() / (2 * RARITY as usize)).contains(&selected)
            && !self.variants.iter().flat_map(|own| &own.rules).any(|rule| rule.floods(&self.plan))
    }

    /// Whether it has noise, and most windows end at a cut and either meet no detour or can be
    /// pruned. A [sweep](crate::Slab) then passes over most of the run.
    pub fn is_mostly_passed_over(&self) -> bool {
        let (cuts, window_ns) = cuts_and_window_ns(&self.plan);
        let is_quiet = |own: &Rules| {
            let detours = own.detours_a_ns(&self.plan) * window_ns as f64;
            detours > 0. && detours < 0.5 || Pattern::only_cycle(&own.patterns).is_some()
        };
        2 * cuts > self.plan.windows.len()
            && !self.draws_from_waits()
            && self.variants.iter().all(is_quiet)
    }

    /// Whether the segments in these windows can differ from the recording.
    pub fn touches(&self, windows: Range<u32>) -> bool {
        let reaches =
            |rule: &Rule| windows.clone().any(|at| rule.reaches(&self.plan, WindowId(at)));
        !self.has_only_rules() || self.variants.iter().flat_map(|own| &own.rules).any(reaches)
    }

    /// If it is an end of a range: the runs of segments in which it is the same as the likeliest replay.
    pub fn as_likeliest(&self) -> Vec<Range<u32>> {
        let Some(end) =
            self.edges.filter(|_| self.variants.iter().all(|own| !own.links.is_an_end()))
        else {
            return Vec::new();
        };
        let is_same = |segment: &Range<u32>| {
            !segment.clone().any(|at| self.plan.windows[at as usize].has_end(end))
                || !self.touches(segment.clone())
        };
        let join = |a: Range<u32>, b: Range<u32>| match a.end == b.start {
            true => Ok(a.start..b.end),
            false => Err((a, b)),
        };
        self.segments().filter(is_same).coalesce(join).collect()
    }
}

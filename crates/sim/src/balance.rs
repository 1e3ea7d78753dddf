//! What `--balance` must know before anything is simulated: each rank's compute in each step.
//!
//! That is what earlier mends leave of it, so the ranks' sum is the same before and after.
//! These are sums over whole steps, so they do not depend on windows, shards or partitions. A task
//! therefore measures only the steps of its own windows, whose tiles mostly lie on its server.
//! A trim's [`divided`] pieces are measured and kept in the same way.

use std::borrow::Cow;
use std::collections::{BTreeSet, VecDeque};
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use itertools::Itertools;
use rayon::prelude::*;
use ripplecast_tile::{GraphPlan, Lengths, Part, Phase, ShardId, Tile, WindowId, WorkKind};
use ripplecast_trace::RankId;
use rustc_hash::FxHashMap;

use crate::divided::{self, Divided};
use crate::effects::{ONE, fixed};
use crate::model::{Rule, Rules};
use crate::scenario::changes::{Change, Times};
use crate::scenario::select::Selection;
use crate::scenario::{ScenarioError, edits, limits, refuse};
use crate::work::{self, Piece, ReadTiles, Work};
use crate::{Model, Read, SimError};

/// The most ranks times steps that one clause balances.
pub const MAX_BALANCED: usize = 1 << 25;

/// Small windows are measured in blocks of about so many events, and a trace has at least so many blocks.
const BLOCK_EVENTS: u64 = 4_000_000;
const FEWEST_BLOCKS: u64 = 16;
/// The programs of so many events are fetched at once, so that few round trips are waited out.
const FETCHED_EVENTS: u64 = 8_000_000;
const RECENT_BYTES: usize = 32 << 20;

/// Empty until it is measured, and in rules of other kinds.
#[derive(Debug, Default)]
pub(crate) struct Balance {
    loads: OnceLock<Arc<Loads>>,
    /// Shared with the copies of its rule that were measured in other windows.
    recent: Arc<RecentLoads>,
}

#[derive(Debug, Default)]
struct RecentLoads {
    /// The latest comes first.
    all: Mutex<VecDeque<Arc<Loads>>>,
    /// Held while measuring [`Threads::Own`].
    turn: Mutex<()>,
}

impl RecentLoads {
    fn covering(&self, windows: &Range<u32>) -> Option<Arc<Loads>> {
        let all = self.all.lock().expect("no holder panics");
        all.iter().find(|loads| loads.covers(windows)).cloned()
    }

    fn add(&self, loads: Arc<Loads>) {
        let (mut all, mut bytes) = (self.all.lock().expect("no holder panics"), 0);
        all.retain(|older| {
            bytes += older.bytes;
            bytes <= RECENT_BYTES
        });
        all.push_front(loads);
    }
}

/// Those that measure a balance.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Threads {
    /// All of rayon's current pool.
    Pool,
    /// The caller's alone. Others that want the same windows can then wait for it without a deadlock.
    Own,
}

#[derive(Debug)]
struct Loads {
    /// It knows all phases that these have.
    windows: Range<u32>,
    bytes: usize,
    /// By rank: its first selected phase, and its compute in each from that on.
    own_ns: Vec<(usize, Vec<f64>)>,
    /// By shard: the ranks and phases whose blocks or gaps are all empty. What
    /// [`edits::fill_idle`] gives them stands in `own_ns`, and is no part of the mean.
    idle: Vec<Idle>,
    /// By phase, over the ranks that have any block or gap.
    mean_ns: Vec<f64>,
    /// Of all factors.
    bounds: RangeInclusive<f64>,
    /// Of all ranks and phases.
    total_ns: f64,
    /// All that a trim has of these.
    divided: Divided,
}

type Idle = BTreeSet<(RankId, Phase)>;

/// For each step group, the phases from its first selected step to its last.
fn spans(plan: &GraphPlan, selection: &Selection) -> Vec<Range<usize>> {
    let span = |group: &ripplecast_tile::StepGroup| {
        let phases = (0..group.steps.len()).map(|at| group.phase_at(at));
        let selected =
            Vec::from_iter(phases.filter(|&phase| selection.has_any_phase(phase, phase)));
        selected
            .first()
            .zip(selected.last())
            .map_or(0..0, |(first, last)| first.index()..last.index() + 1)
    };
    plan.groups.iter().map(span).collect()
}

impl Balance {
    /// The ranks times the steps that it is about.
    fn cells(plan: &GraphPlan, selection: &Selection) -> usize {
        let spans = spans(plan, selection);
        let ranks =
            (0..).map(RankId).zip(&plan.rank_group).filter(|(rank, _)| selection.has_rank(*rank));
        ranks.map(|(_, &group)| spans[usize::from(group)].len()).sum()
    }

    /// While it is measured, when each load is an exact sum.
    pub fn size_bytes(plan: &GraphPlan, selection: &Selection) -> usize {
        (Self::cells(plan, selection) + plan.phases()) * size_of::<i128>()
            + plan.ranks() as usize * size_of::<(usize, Vec<f64>)>()
    }

    pub fn check(plan: &GraphPlan, selection: &Selection) -> Result<(), ScenarioError> {
        match Self::cells(plan, selection) {
            0 => refuse("--balance works step by step, and those ranks have no such steps"),
            1..=MAX_BALANCED => Ok(()),
            cells => refuse(format!(
                "--balance selects {cells} ranks times steps, and the limit is {MAX_BALANCED}; select fewer with step="
            )),
        }
    }

    fn loads(&self) -> &Loads {
        self.loads.get().expect("a model is measured before it is used")
    }

    /// Whether it has been measured, but only in other windows.
    pub fn is_measured_elsewhere(&self, window: WindowId) -> bool {
        self.loads.get().is_some_and(|loads| !loads.windows.contains(&window.0))
    }

    fn covers(&self, windows: &Range<u32>) -> bool {
        self.loads.get().is_some_and(|loads| loads.covers(windows))
    }

    /// What takes a rank's compute in a phase to the mean.
    pub fn factor(&self, rank: RankId, phase: Phase) -> f64 {
        let loads = self.loads();
        let (first, own_ns) = &loads.own_ns[rank.index()];
        let own_ns = own_ns.get(phase.index().wrapping_sub(*first));
        let own_ns = own_ns.filter(|&&ns| ns > 0. && loads.mean_ns[phase.index()] > 0.);
        own_ns.map_or(1., |&ns| loads.mean_ns[phase.index()] / ns)
    }

    pub fn has_idle(&self, shard: ShardId) -> bool {
        self.loads
            .get()
            .is_some_and(|loads| loads.idle.get(shard.index()).is_some_and(|own| !own.is_empty()))
    }

    pub fn has_divided(&self, tile: (WindowId, ShardId)) -> bool {
        self.loads.get().is_some_and(|loads| loads.divided.contains_key(&tile))
    }

    /// What a trim leaves of a tile's parts of the pieces that go on in other windows.
    pub fn divided(&self, tile: (WindowId, ShardId)) -> &[(usize, i64)] {
        self.loads().divided.get(&tile).map_or(&[], Vec::as_slice)
    }

    /// `None` unless it has been measured.
    pub fn most_factor(&self) -> Option<f64> {
        Some(*self.loads.get()?.bounds.end())
    }

    pub fn bounds(&self) -> &RangeInclusive<f64> {
        &self.loads().bounds
    }
}

/// Lets the balances among some rules fill the empty blocks of their idle ranks.
pub(crate) fn fill_idle(rules: &[Rule], place: (&GraphPlan, ShardId, &Tile), all: &mut Lengths) {
    for rule in rules.iter().filter(|rule| rule.balance.has_idle(place.1)) {
        let idle = &rule.balance.loads().idle[place.1.index()];
        edits::fill_idle((rule, |rank, phase| idle.contains(&(rank, phase))), place, all);
    }
}

/// Hands over the compute in one tile as the rule at `index` meets it, if these ranks are idle.
fn edited(
    (plan, read): (&GraphPlan, ReadTiles<'_>),
    (shard, window): (ShardId, WindowId),
    (rules, index, idle): (&Rules, usize, &Idle),
    take: &mut impl FnMut(Piece),
) -> Result<(), SimError> {
    let tile = work::detail(read, window, shard)?;
    let place = (plan, (window, shard), &tile);
    let mut lengths = edits::recorded((rules, index), place, &mut edits::Owed::new());
    let is_idle = |rank, phase| idle.contains(&(rank, phase));
    edits::fill_idle((&rules.rules[index], is_idle), (plan, shard, &tile), &mut lengths);
    work::in_tile((window, &tile), (&lengths.gap_ns, &lengths.residual_ns), take);
    Ok(())
}

/// For each step group, the steps that a balance has in some windows; and all the windows of those.
fn steps_in(
    plan: &GraphPlan,
    rule: &Rule,
    wanted: &Range<u32>,
) -> (Vec<Range<usize>>, Vec<WindowId>) {
    let only = plan.phases_in(wanted.clone());
    let mut spans = spans(plan, &rule.selection);
    for (group, span) in spans.iter_mut().enumerate() {
        let own = only.iter().find(|own| plan.group_at(*own.start()) == group);
        let own = own.map_or(0..0, |own| own.start().index()..own.end().index() + 1);
        let start = span.start.max(own.start);
        *span = start..span.end.min(own.end).max(start);
    }
    let is_needed = |at: WindowId| {
        let meets = |own: &RangeInclusive<Phase>| {
            spans
                .iter()
                .any(|it| it.start.max(own.start().index()) < it.end.min(own.end().index() + 1))
        };
        rule.reaches(plan, at) && plan.windows[at.index()].phases.iter().any(meets)
    };
    let windows = (0..plan.windows.len() as u32).map(WindowId);
    let windows = Vec::from_iter(windows.filter(|&at| is_needed(at)));
    (spans, windows)
}

impl Loads {
    /// Those of the trim at `index`. They also serve the balances, which read whole steps.
    fn of_trim(
        (model, read): (&Model, ReadTiles<'_>),
        (rules, index): (&Rules, usize),
        wanted: Range<u32>,
        threads: Threads,
    ) -> Result<Self, SimError> {
        let (plan, selection) = (model.plan(), &rules.rules[index].selection);
        let balances = rules.rules.iter().filter(|rule| rule.balances());
        let needed = (balances.flat_map(|rule| steps_in(plan, rule, &wanted).1))
            .fold(wanted.clone(), |all, WindowId(at)| all.start.min(at)..all.end.max(at + 1));
        let selected = selection.windows(plan);
        let windows = needed.start.max(selected.start)..needed.end.min(selected.end);
        let shards = (0..plan.shards.len() as u32).map(ShardId);
        let shards =
            Vec::from_iter(shards.filter(|&it| selection.has_shard(it) && !windows.is_empty()));
        let of_shard = |&shard: &ShardId| {
            divided::measure((model, read), (rules, index), (shard, windows.clone()))
        };
        let each: Vec<_> = match threads {
            Threads::Pool => shards.par_iter().map(of_shard).collect::<Result<_, _>>()?,
            Threads::Own => shards.iter().map(of_shard).collect::<Result<_, _>>()?,
        };
        let divided = Divided::from_iter(each.into_iter().flatten());
        let bytes = divided.values().map(|own| 2 * size_of_val(own) + size_of_val(&**own)).sum();
        let (own_ns, idle, mean_ns) = Default::default();
        let (bounds, total_ns) = (1.0..=1., 0.);
        Ok(Self { windows: wanted, bytes, own_ns, idle, mean_ns, bounds, total_ns, divided })
    }

    fn covers(&self, windows: &Range<u32>) -> bool {
        self.windows.start <= windows.start && windows.end <= self.windows.end
    }

    /// The loads that the rule at `index` meets in some windows. Earlier balances must have been measured there.
    fn read(
        (plan, read): (&GraphPlan, ReadTiles<'_>),
        (all, index): (&Rules, usize),
        wanted: Range<u32>,
        threads: Threads,
    ) -> Result<Self, SimError> {
        let (rules, rule) = (&all.rules, &all.rules[index]);
        let ((spans, windows), selection) = (steps_in(plan, rule, &wanted), &rule.selection);
        let removing = Vec::from_iter(all.cuts().take(all.removing_cuts()));
        // Also gives the ranks and phases whose selected compute takes no time.
        let add_up = |read: ReadTiles<'_>, shard: ShardId, idle: &Idle| {
            let ranks = &plan.shards[shard.index()].ranks;
            let empty = |&rank: &RankId| {
                let span = &spans[usize::from(plan.rank_group[rank.index()])];
                (span.start, vec![0i128; if selection.has_rank(rank) { span.len() } else { 0 }])
            };
            let (mut tracks, mut zeros) = (Vec::from_iter(ranks.iter().map(empty)), Idle::new());
            let earlier = rules[..index].iter().filter(|own| own.selection.has_shard(shard));
            let edits = earlier.clone().filter(|own| {
                own.edits() && own.times != Times::Predicted || own.balance.has_idle(shard)
            });
            let edits = Vec::from_iter(edits);
            let scalings = Vec::from_iter(earlier.filter(|own| match own.change {
                Change::Balance => true,
                Change::SlowCompute { .. } => rule.times == Times::Predicted,
                _ => false,
            }));
            let mut take = |Piece { track, phase, class, ns, .. }| {
                let (rank, (first, own)) = (ranks[track], &mut tracks[track]);
                let holds = |Rule { selection, .. }: &Rule| {
                    selection.has_region(class.region)
                        && selection.has_rank(rank)
                        && selection.has_any_phase(phase, phase)
                };
                if class.kind == WorkKind::Compute
                    && holds(rule)
                    && let Some(own) = own.get_mut(phase.index().wrapping_sub(*first))
                {
                    let factors = scalings.iter().filter(|other| holds(other)).map(|other| {
                        limits::slow_down(other)
                            .unwrap_or_else(|| other.balance.factor(rank, phase))
                    });
                    // Products are exact, so their sum does not depend on how work is divided.
                    let factor =
                        if scalings.is_empty() { ONE.into() } else { fixed(factors.product()) };
                    *own += i128::from(ns) * factor;
                    zeros.extend((*own == 0).then_some((rank, phase)));
                }
            };
            let windows = windows.iter().copied().filter(|_| selection.has_shard(shard));
            let (changed, plain): (Vec<_>, Vec<_>) = windows.partition(|&at| {
                !idle.is_empty()
                    || removing.iter().any(|cuts| cuts.reach(plan, (at, shard)))
                    || edits.iter().any(|own| own.reaches(plan, at))
            });
            work::recorded(read, (shard, plain.iter().map(|at| at.0)), |work: Work<'_>| {
                if work.class.kind == WorkKind::Compute && selection.has_region(work.class.region) {
                    work.each().for_each(&mut take);
                }
            })?;
            for window in changed {
                edited((plan, read), (shard, window), (all, index, idle), &mut take)?;
            }
            let by_rank = FxHashMap::from_iter(ranks.iter().zip(&tracks));
            zeros.retain(|(rank, phase)| by_rank[rank].1[phase.index() - by_rank[rank].0] == 0);
            let in_ns = |own: &i128| *own as f64 / ONE as f64;
            let in_ns = |(first, own): (usize, Vec<i128>)| (first, own.iter().map(in_ns).collect());
            let tracks = Vec::<(usize, Vec<f64>)>::from_iter(tracks.into_iter().map(in_ns));
            Ok::<_, SimError>((tracks, zeros))
        };
        // Only the detail tells an empty block from calls with no gap between them.
        let of_shard = |read: ReadTiles<'_>, shard| match add_up(read, shard, &Idle::new())? {
            (_, zeros) if !zeros.is_empty() => {
                add_up(read, shard, &zeros).map(|(tracks, blockless)| (tracks, &zeros - &blockless))
            }
            found => Ok(found),
        };
        let events: u64 = windows.iter().map(|at| plan.windows[at.index()].events).sum();
        let all = Vec::from_iter((0..plan.shards.len() as u32).map(ShardId));
        let count = if threads == Threads::Own { 1 } else { rayon::current_num_threads() };
        let together = (FETCHED_EVENTS * all.len() as u64 / events.max(1)) as usize;
        let alike = all.chunk_by(|&a, &b| selection.has_shard(a) == selection.has_shard(b));
        let sets = Vec::from_iter(
            alike.flat_map(|own| own.chunks(together.min(all.len() / count).max(1))),
        );
        let of_set = |set: &&[ShardId]| {
            let shards = set[0].0..set[0].0 + set.len() as u32;
            let fetch =
                |&window| read(&Read { window, shards: shards.clone(), part: Part::Program });
            let ahead = windows.iter().filter(|_| set.len() > 1 && selection.has_shard(set[0]));
            let programs = ahead.map(fetch).collect::<Result<Vec<_>, _>>()?;
            let fetched = |wanted: &Read| {
                let own = programs.get(windows.binary_search(&wanted.window).ok()?)?;
                let tile = own.get((wanted.shards.start - shards.start) as usize)?;
                (wanted.part == Part::Program).then(|| vec![tile.clone()])
            };
            let read = |wanted: &Read| fetched(wanted).map_or_else(|| read(wanted), Ok);
            set.iter().map(|&shard| of_shard(&read, shard)).collect::<Result<Vec<_>, SimError>>()
        };
        let sets: Vec<_> = match threads {
            Threads::Pool => sets.par_iter().map(of_set).collect::<Result<_, _>>()?,
            Threads::Own => sets.iter().map(of_set).collect::<Result<_, _>>()?,
        };
        let mut own_ns = vec![(0, Vec::new()); plan.ranks() as usize];
        let mut sums = vec![(0i128, 0u32, f64::MAX, 0.); plan.phases()];
        let (shards, mut idle): (Vec<_>, Vec<_>) = sets.into_iter().flatten().collect();
        for ((shard, tracks), idle) in plan.shards.iter().zip(shards).zip(&idle) {
            for (rank, (first, own)) in shard.ranks.iter().zip(tracks) {
                for (phase, &ns) in (first..).zip(&own).filter(|(_, ns)| **ns > 0.) {
                    let (sum, count, least, most) = &mut sums[phase];
                    let has_ns = if idle.contains(&(*rank, Phase(phase as u32))) { 0. } else { ns };
                    (*sum, *count, *least, *most) =
                        (*sum + fixed(has_ns), *count + 1, ns.min(*least), ns.max(*most));
                }
                own_ns[rank.index()] = (first, own);
            }
        }
        let mean_ns = Vec::from_iter(
            sums.iter().map(|&(sum, count, ..)| sum as f64 / ONE as f64 / f64::from(count.max(1))),
        );
        idle.iter_mut().for_each(|own| own.retain(|(_, phase)| mean_ns[phase.index()] > 0.));
        let working = sums.iter().zip(&mean_ns).filter(|(sums, _)| sums.1 > 0);
        let bounds = working.fold(1f64..=1., |bounds, (&(.., least, most), mean_ns)| {
            bounds.start().min(mean_ns / most)..=bounds.end().max(mean_ns / least)
        });
        let total_ns = sums.iter().map(|&(sum, ..)| sum).sum::<i128>() as f64 / ONE as f64;
        let bytes = size_of_val(&*mean_ns)
            + own_ns.iter().map(|own| size_of_val(own) + size_of_val(&*own.1)).sum::<usize>();
        Ok(Self {
            windows: wanted,
            bytes,
            own_ns,
            idle,
            mean_ns,
            bounds,
            total_ns,
            divided: Divided::new(),
        })
    }
}

impl Rules {
    fn are_measured_in(&self, windows: &Range<u32>) -> bool {
        self.rules.iter().all(|rule| !rule.needs_measuring() || rule.balance.covers(windows))
    }

    /// The windows to measure for the sake of some.
    fn blocks_of(&self, plan: &GraphPlan, windows: &Range<u32>) -> Range<u32> {
        let all = plan.windows.len() as u64;
        // Whether it moves too much work must not depend on how the run is divided.
        // And a trim of balanced work needs the fractions that any earlier step may have left.
        let trims_last = |own: &Rule| own.trims_across_windows && own.times == Times::Predicted;
        if limits::may_balance_too_much(plan, self)
            || self.rules.iter().any(trims_last) && self.rules.iter().any(Rule::balances)
        {
            return 0..all as u32;
        }
        let block =
            (BLOCK_EVENTS * all / plan.events().max(1)).min(all / FEWEST_BLOCKS).max(1) as u32;
        windows.start / block * block..windows.end.next_multiple_of(block).min(all as u32)
    }

    /// Measures those of its balances that are not yet.
    fn measure(
        &self,
        (model, read): (&Model, ReadTiles<'_>),
        windows: &Range<u32>,
        threads: Threads,
    ) -> Result<(), SimError> {
        let (plan, mut moved_ns) = (&**model.plan(), 0.);
        let comes_last = |(_, it): &(_, &Rule)| !it.balances() && it.times == Times::Predicted;
        let measured = self.rules.iter().enumerate().filter(|own| own.1.needs_measuring());
        for (index, rule) in measured.sorted_by_key(comes_last) {
            let Balance { loads, recent } = &*rule.balance;
            let _turn = (threads == Threads::Own)
                .then(|| recent.turn.lock().unwrap_or_else(PoisonError::into_inner));
            let own = match loads.get().cloned().or_else(|| recent.covering(windows)) {
                Some(known) => known,
                None => {
                    let (place, windows) = ((self, index), windows.clone());
                    let new = match rule.balances() {
                        true => Loads::read((plan, read), place, windows, threads)?,
                        false => Loads::of_trim((model, read), place, windows, threads)?,
                    };
                    limits::check_work(plan, self, moved_ns + new.total_ns)?;
                    let new = Arc::new(new);
                    recent.add(new.clone());
                    new
                }
            };
            moved_ns += own.total_ns;
            _ = loads.set(own);
        }
        assert!(self.are_measured_in(windows), "it was not measured in other windows before");
        Ok(())
    }

    /// The same rules, with balances that are good for at least some windows.
    pub(crate) fn balanced_in(
        &self,
        (model, read): (&Model, ReadTiles<'_>),
        windows: &Range<u32>,
        threads: Threads,
    ) -> Result<Cow<'_, Self>, SimError> {
        if windows.is_empty() || self.are_measured_in(windows) {
            return Ok(Cow::Borrowed(self));
        }
        let mut copy = self.clone();
        for Rule { balance, .. } in copy.rules.iter_mut().filter(|rule| rule.needs_measuring()) {
            *balance = Arc::new(Balance { loads: OnceLock::new(), recent: balance.recent.clone() });
        }
        copy.measure((model, read), &self.blocks_of(model.plan(), windows), threads)?;
        Ok(Cow::Owned(copy))
    }
}

impl Model {
    /// Reads what its `--balance` and `--mend` clauses need in all windows, once, on rayon's current pool.
    pub fn measure(&self, read: ReadTiles<'_>) -> Result<(), SimError> {
        // Stalls are removed before work is balanced.
        self.measure_mends(read)?;
        let all = 0..self.plan().windows.len() as u32;
        self.variants.iter().try_for_each(|own| own.measure((self, read), &all, Threads::Pool))
    }

    pub fn is_balanced_in(&self, windows: &Range<u32>) -> bool {
        self.variants.iter().all(|variant| variant.are_measured_in(windows))
    }

    /// A model whose `--balance` clauses are measured in at least some windows, on rayon's current pool. Only
    /// such a one can simulate them.
    pub fn balanced_in(
        self: &Arc<Self>,
        windows: &Range<u32>,
        read: ReadTiles<'_>,
    ) -> Result<Arc<Self>, SimError> {
        self.balanced_by(Threads::Pool, windows, read)
    }

    pub(crate) fn balanced_by(
        self: &Arc<Self>,
        threads: Threads,
        windows: &Range<u32>,
        read: ReadTiles<'_>,
    ) -> Result<Arc<Self>, SimError> {
        let mut copy = self.clone();
        for (at, variant) in self.variants.iter().enumerate() {
            if let Cow::Owned(rules) = variant.balanced_in((self, read), windows, threads)? {
                Arc::make_mut(&mut copy).variants[at] = rules;
            }
        }
        Ok(copy)
    }
}

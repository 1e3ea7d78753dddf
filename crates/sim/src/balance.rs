//! What `--balance` must know before anything is simulated: each rank's recorded compute in each step.
//!
//! These are sums over whole steps, so they do not depend on windows, shards or partitions.

use std::ops::RangeInclusive;
use std::sync::OnceLock;

use rayon::prelude::*;
use ripplecast_tile::{GraphPlan, Phase, ShardId, WindowId, WorkKind};
use ripplecast_trace::RankId;

use crate::model::Rule;
use crate::scenario::select::Selection;
use crate::scenario::{ScenarioError, refuse};
use crate::work::{self, ReadTiles};
use crate::{Model, SimError};

/// The most ranks times steps that one clause balances.
pub const MAX_BALANCED: usize = 1 << 25;

/// Empty until it is measured, and in rules of other kinds.
#[derive(Debug, Default)]
pub(crate) struct Balance(OnceLock<Loads>);

#[derive(Debug)]
struct Loads {
    /// By rank: its first selected phase, and its compute in each from that on.
    own_ns: Vec<(usize, Vec<i64>)>,
    /// By phase, over the ranks that have any.
    mean_ns: Vec<f64>,
    /// Of all factors.
    bounds: RangeInclusive<f64>,
}

/// For each step group, the phases from its first selected step to its last.
fn spans(plan: &GraphPlan, selection: &Selection) -> Vec<std::ops::Range<usize>> {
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
    pub fn check(plan: &GraphPlan, selection: &Selection) -> Result<(), ScenarioError> {
        let spans = spans(plan, selection);
        let ranks =
            (0..).map(RankId).zip(&plan.rank_group).filter(|(rank, _)| selection.has_rank(*rank));
        match ranks.map(|(_, &group)| spans[usize::from(group)].len()).sum() {
            0 => refuse("--balance works step by step, and those ranks have no such steps"),
            1..=MAX_BALANCED => Ok(()),
            cells => refuse(format!(
                "--balance selects {cells} ranks times steps, and the limit is {MAX_BALANCED}; select fewer with step="
            )),
        }
    }

    fn loads(&self) -> &Loads {
        self.0.get().expect("a model is measured before it is used")
    }

    /// What takes a rank's compute in a phase to the mean.
    pub fn factor(&self, rank: RankId, phase: Phase) -> f64 {
        let loads = self.loads();
        let (first, own_ns) = &loads.own_ns[rank.index()];
        let own_ns = own_ns.get(phase.index().wrapping_sub(*first)).filter(|&&ns| ns > 0);
        own_ns.map_or(1., |&ns| loads.mean_ns[phase.index()] / ns as f64)
    }

    pub fn bounds(&self) -> &RangeInclusive<f64> {
        &self.loads().bounds
    }
}

impl Loads {
    fn read(plan: &GraphPlan, rule: &Rule, read: ReadTiles<'_>) -> Result<Self, SimError> {
        let (selection, spans) = (&rule.selection, spans(plan, &rule.selection));
        let windows = Vec::from_iter(
            (0..plan.windows.len() as u32).filter(|&at| rule.reaches(plan, WindowId(at))),
        );
        let of_shard = |shard: ShardId| {
            let empty = |&rank: &RankId| {
                let span = &spans[usize::from(plan.rank_group[rank.index()])];
                (span.start, vec![0; if selection.has_rank(rank) { span.len() } else { 0 }])
            };
            let mut tracks = Vec::from_iter(plan.shards[shard.index()].ranks.iter().map(empty));
            let windows = windows.iter().copied().filter(|_| selection.has_shard(shard));
            work::recorded(read, (shard, windows), false, |piece| {
                if piece.class.kind == WorkKind::Compute && selection.has_region(piece.class.region)
                {
                    let (first, own_ns) = &mut tracks[piece.track];
                    if let Some(ns) = own_ns.get_mut(piece.phase.index().wrapping_sub(*first)) {
                        *ns += piece.ns;
                    }
                }
            })?;
            Ok(tracks)
        };
        let shards = (0..plan.shards.len() as u32).into_par_iter().map(ShardId).map(of_shard);
        let mut own_ns = vec![(0, Vec::new()); plan.ranks() as usize];
        let mut sums = vec![(0i128, 0u32, i64::MAX, 0); plan.phases()];
        for (shard, tracks) in plan.shards.iter().zip(shards.collect::<Result<Vec<_>, SimError>>()?)
        {
            for (rank, (first, own)) in shard.ranks.iter().zip(tracks) {
                for ((sum, count, least, most), &ns) in
                    sums[first..].iter_mut().zip(&own).filter(|(_, ns)| **ns > 0)
                {
                    (*sum, *count, *least, *most) =
                        (*sum + i128::from(ns), *count + 1, ns.min(*least), ns.max(*most));
                }
                own_ns[rank.index()] = (first, own);
            }
        }
        let mean_ns = Vec::from_iter(
            sums.iter().map(|&(sum, count, ..)| sum as f64 / f64::from(count.max(1))),
        );
        let working = sums.iter().zip(&mean_ns).filter(|(sums, _)| sums.1 > 0);
        let bounds = working.fold(1f64..=1., |bounds, (&(.., least, most), mean_ns)| {
            bounds.start().min(mean_ns / most as f64)..=bounds.end().max(mean_ns / least as f64)
        });
        Ok(Self { own_ns, mean_ns, bounds })
    }
}

impl Model {
    /// Reads what its `--balance` clauses need, once, on rayon's current pool. That must come before
    /// any partition is made.
    pub fn measure(&self, read: ReadTiles<'_>) -> Result<(), SimError> {
        for rule in self.unmeasured() {
            _ = rule.balance.0.set(Loads::read(self.plan(), rule, read)?);
        }
        Ok(())
    }

    pub fn is_measured(&self) -> bool {
        self.unmeasured().next().is_none()
    }

    fn unmeasured(&self) -> impl Iterator<Item = &Rule> {
        let rules = self.variants.iter().flat_map(|variant| &variant.rules);
        rules.filter(|rule| rule.balances() && rule.balance.0.get().is_none())
    }
}

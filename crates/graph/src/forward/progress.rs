//! What a snapshot's build leaves for the next build of its job, and how much of that still holds.

use std::collections::BTreeSet;
use std::sync::Arc;

use ripplecast_trace::{Collective, RegionKey};
use serde::{Deserialize, Serialize};

use super::layout::Layout;
use super::lead_in::{LeadIn, LeadIns};
use super::looks::Checkpoint;
use super::timeline::Ends;
use crate::recipe::{Communicator, Reuse};
use crate::survey::{Holding, RankSurvey};
use crate::{BLOCK_WINDOWS, Recipe, StretchReport, Survey};

/// A rank has left its loop once a step has so many times the calls of any before.
const LEFT_LOOP_TIMES: u64 = 4;

#[derive(Debug, Serialize, Deserialize)]
pub struct Progress {
    pub(super) lead_ins: LeadIns,
    /// Those that have been tried, and the lead-in that was taken.
    pub(super) layouts: Vec<Arc<Layout>>,
    pub(super) lead_in: LeadIn,
    /// How many each rank had, and the sum of their hashes.
    pub(super) chunks: (Vec<u32>, u128),
    /// The job's events when its steps were last sought.
    pub(super) sought_events: u64,
    /// The end of what was sampled, and what that showed of collectives.
    pub(super) sampled: (i64, Holding),
    pub(super) checkpoint: Checkpoint,
    pub(super) regions: Vec<(i64, RegionKey)>,
    pub(super) collectives: BTreeSet<(u64, Collective)>,
    /// With its costs.
    pub(super) recipe: Recipe,
    pub(super) windows: StretchReport,
}

impl Progress {
    /// Whether a snapshot that follows its found steps had better seek its own.
    pub(super) fn has_stale_steps(&self, survey: &Survey) -> bool {
        let has_left_loop = |rank: &RankSurvey| {
            rank.most_step_calls.is_none_or(|most| rank.last_step_calls > LEFT_LOOP_TIMES * most)
        };
        self.recipe.reading.rule.as_ref().is_some_and(|rule| {
            rule.is_outgrown(self.sought_events, survey.events())
                || 2 * survey.ranks.iter().filter(|it| has_left_loop(it)).count()
                    > survey.ranks.len()
        })
    }

    /// What a build with this recipe can take over.
    pub(super) fn reuse(
        &self,
        recipe: &Recipe,
        ends: &Ends,
        regions: &[(i64, RegionKey)],
    ) -> Reuse {
        let windows = self.same_windows(recipe, ends, regions);
        let is_of_use =
            |&(_, block): &(_, u32)| block * BLOCK_WINDOWS + recipe.warm_up_windows <= windows;
        let slices = self.recipe.reuse.and_then(|own| own.next_slices).filter(is_of_use);
        Reuse { windows, lasting_windows: windows, slices, next_slices: None }
    }

    /// Whether the same samples would give `recipe` the same habits and costs.
    pub(super) fn has_habits_for(&self, recipe: &Recipe) -> bool {
        let is_kept = |comm: &Communicator| {
            let found = recipe.communicators.binary_search_by_key(&comm.id, |own| own.id);
            found.is_ok_and(|at| {
                *comm == Communicator { collectives: comm.collectives, ..recipe.communicators[at] }
            })
        };
        let own = &self.recipe;
        own.communicators.iter().all(is_kept)
            && (own.reading.library, own.reading.partial)
                == (recipe.reading.library, recipe.reading.partial)
            && own.habits.guesses_peers == recipe.habits.guesses_peers
            && own.plan.rank_node == recipe.plan.rank_node
    }

    /// How many of its first windows have the tiles that `recipe` would give them.
    fn same_windows(&self, recipe: &Recipe, ends: &Ends, regions: &[(i64, RegionKey)]) -> u32 {
        let (own, plan) = (&self.recipe, &recipe.plan);
        // Seams name the meetings' communicator by its index.
        let meetings = |recipe: &Recipe| {
            (
                recipe.meeting_comm,
                recipe.communicators.partition_point(|it| it.id < recipe.meeting_comm),
            )
        };
        let holding = |recipe: &Recipe| {
            let mut series = recipe.reading.holding.clone();
            series.retain(|it| self.collectives.contains(&(it.comm, it.kind)));
            series
        };
        let has_phases = own.plan.groups.iter().zip(&plan.groups).all(|(ours, theirs)| {
            ours.start_up == theirs.start_up && theirs.steps.starts_with(&ours.steps)
        });
        let is_alike = has_phases
            && own.plan.rank_group == plan.rank_group
            && (own.plan.origin, &own.plan.rank_start) == (plan.origin, &plan.rank_start)
            && own.plan.has_idle_polls == plan.has_idle_polls
            && meetings(own) == meetings(recipe)
            && holding(own) == holding(recipe);
        if !is_alike {
            return 0;
        }
        let new_regions = first_difference(&self.regions, regions).map(|&(since_ns, _)| since_ns);
        let until_ns = new_regions.fold(self.checkpoint.ends.agree_until_ns(ends), i64::min);
        let same =
            own.boundaries.iter().zip(&recipe.boundaries).take_while(|(a, b)| a == b).count();
        let lasting = own.reuse.map_or(0, |reuse| reuse.lasting_windows);
        recipe.windows_before(until_ns.saturating_sub(1)).min(same as u32).min(lasting)
    }
}

/// The items of either list at the first place where they differ.
fn first_difference<'a, T: PartialEq>(a: &'a [T], b: &'a [T]) -> impl Iterator<Item = &'a T> {
    let common = a.iter().zip(b).take_while(|(a, b)| a == b).count();
    a.get(common).into_iter().chain(b.get(common))
}

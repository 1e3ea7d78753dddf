//! Makes the models for all of a scenario's variants, one pass at a time, and says what they hold.
//!
//! Seeds differ in one number and sweep values in one clause, so each variant shares with the one
//! before it whatever is equal.

use std::sync::Arc;

use itertools::Itertools;
use ripplecast_tile::{End, GraphPlan, Window};

use crate::balance::Balance;
use crate::model::{MAX_VARIANTS, Model, Rule, Rules};
use crate::noise::Pattern;
use crate::reshape::Plans;
use crate::scenario::changes::Change;
use crate::scenario::{Costs, Scenario, ScenarioError, Variants};

/// What one setting of a clause takes beside its text.
const SETTING_BYTES: usize = 256;

type Made<T> = Result<T, ScenarioError>;

impl Model {
    /// Models for all of a scenario's variants, in order, with at most `variants` in each.
    pub fn passes(plan: &Arc<GraphPlan>, scenario: &Scenario, variants: usize) -> Made<Vec<Self>> {
        Self::each_pass(plan, scenario, variants, &[])?.collect()
    }

    /// Whether a scenario's prediction rests on the costs that were fitted between nodes.
    pub fn rests_on_fit(plan: &GraphPlan, scenario: &Scenario) -> bool {
        plan.nodes.len() > 1
            && scenario
                .first_variant()
                .is_ok_and(|own| own.network.len() > own.reshaping().network.len())
    }

    /// The ends of a scenario's range that can differ from its likeliest replay: by the fitted costs
    /// that it changes, or by open edges in the segments that it touches.
    pub fn ends(plans: impl Into<Plans>, scenario: &Scenario) -> Made<Vec<End>> {
        let plans = plans.into();
        let plan = &plans.recorded;
        if !plans.reshaped.is_empty() {
            let has = |&end: &End| {
                plans.reshaped.iter().any(|(_, own)| {
                    Self::rests_on_fit(own, scenario)
                        || own.reshaping.as_ref().is_some_and(|it| it.has_ends[end as usize])
                })
            };
            return Ok(End::ALL.into_iter().filter(has).collect());
        } else if scenario.costs == Some(Costs::Model) {
            return Ok(Vec::new());
        } else if Self::rests_on_fit(plan, scenario) {
            return Ok(End::ALL.into());
        }
        let has_any = |end: End, windows: &[Window]| windows.iter().any(|own| own.has_end(end));
        let (mut ends, mut values) = (Vec::new(), scenario.each_value()?);
        while End::ALL.iter().any(|end| !ends.contains(end) && has_any(*end, &plan.windows))
            && let Some(value) = values.next()
        {
            let model = Self::of_variant(plan.clone(), &value?, None)?;
            for segment in model.segments().filter(|segment| model.touches(segment.clone())) {
                let windows = &plan.windows[segment.start as usize..segment.end as usize];
                ends.extend(End::ALL.into_iter().filter(|&end| has_any(end, windows)));
            }
        }
        Ok(End::ALL.into_iter().filter(|end| ends.contains(end)).collect())
    }

    /// The same passes, as they are asked for. All the variants then come again at each of the `ends`.
    #[expect(clippy::result_large_err, reason = "`coalesce` gives back two that stay apart so")]
    pub fn each_pass(
        plans: impl Into<Plans>,
        scenario: &Scenario,
        variants: usize,
        ends: &[End],
    ) -> Made<impl Iterator<Item = Made<Self>>> {
        let plans = plans.into();
        let values = [None].into_iter().chain(ends.iter().copied().map(Some)).map(|end| {
            let plans = plans.clone();
            let model = move |own: Made<Scenario>| {
                let own = own?;
                Self::of_variant(plans.of(&own, end).clone(), &own, end)
            };
            Ok(scenario.each_value()?.map(model))
        });
        let mut last = None::<Self>;
        let values = values.collect::<Made<Vec<_>>>()?.into_iter().flatten();
        let shared = values.map_ok(move |mut own| {
            own.size_bytes = own.share_with(last.as_ref());
            last.insert(own).clone()
        });
        let draws = |value: Self| {
            scenario.draws().enumerate().map(move |(at, seed)| match at {
                0 => value.clone(),
                _ => value.with_seed(seed),
            })
        };
        Ok(shared.map_ok(draws).flatten_ok().coalesce(move |last, next| match (last, next) {
            // Under model costs a window takes too much memory to have many variants open.
            (Ok(mut last), Ok(next))
                if last.variants.len() < variants.min(MAX_VARIANTS)
                    && Arc::ptr_eq(last.plan(), next.plan())
                    && last.starts == next.starts
                    && last.draws_from_waits() == next.draws_from_waits()
                    && last.edges == next.edges
                    && next.costs() == Costs::Anchored =>
            {
                last.size_bytes += next.size_bytes;
                last.variants.extend(next.variants);
                last.notes.extend(next.notes);
                Ok(Ok(last))
            }
            apart => Err(apart),
        }))
    }

    /// What it adds to the memory that the passes before it hold, with all that running it fills in.
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes as u64
    }

    /// The most that the selections of one pass take, and of the variant before it.
    pub fn selecting_bytes(plan: &GraphPlan, scenario: &Scenario) -> u64 {
        let selections = 2 * scenario.clauses().count() + MAX_VARIANTS;
        (selections * (plan.ranks() as usize + plan.regions.len())) as u64
    }

    fn with_seed(&self, seed: u64) -> Self {
        let mut own = self.clone();
        own.variants[0].seed = seed;
        own.variants[0].rules.iter_mut().for_each(|rule| rule.balance = Arc::default());
        own.size_bytes = own.share_with(Some(self));
        own
    }

    /// Takes the other's copy of whatever is equal, and gives the size of the rest. Each has one variant.
    fn share_with(&mut self, other: Option<&Self>) -> usize {
        fn share<T: Clone + PartialEq>(own: &mut T, other: Option<&T>, bytes: usize) -> usize {
            other
                .filter(|other| *other == own)
                .map(|other| own.clone_from(other))
                .map_or(bytes, |()| 0)
        }
        let pattern =
            |own: &mut Pattern, other: Option<&Pattern>| share(own, other, own.size_bytes());
        let mut bytes = size_of::<Self>() + size_of::<Rules>() + self.plan().shards.len();
        let others = other.map(|it| [&it.starts, &it.fresh_starts]);
        for (at, own) in [&mut self.starts, &mut self.fresh_starts].into_iter().enumerate() {
            bytes += share(own, others.map(|it| it[at]), size_of_val(&**own));
        }
        let (plan, others) = (self.plan().clone(), other.map(|it| &it.variants[0]));
        let Rules { rules, patterns, mended, .. } = &mut self.variants[0];
        let settings =
            mended.iter().flat_map(|own| own.clauses()).flat_map(|(_, clause)| &clause.0);
        let text_bytes = settings.map(|(key, text)| SETTING_BYTES + key.len() + text.len()).sum();
        bytes += share(mended, others.map(|it| &it.mended), text_bytes);
        for (at, own) in rules.iter_mut().enumerate() {
            let (other, selection_bytes) =
                (others.and_then(|it| it.rules.get(at)), own.selection.size_bytes());
            bytes += size_of::<Rule>() + size_of::<Balance>();
            bytes += share(&mut own.selection, other.map(|it| &it.selection), selection_bytes);
            match &mut own.change {
                Change::Jitter { pattern: asked, .. } => {
                    bytes += pattern(asked, other.and_then(Rule::pattern));
                    let applied = &mut patterns[at];
                    let earlier = if applied == asked {
                        Some(&*asked)
                    } else {
                        others.map(|it| &it.patterns[at])
                    };
                    bytes += pattern(applied, earlier);
                }
                Change::Balance => bytes += Balance::size_bytes(&plan, &own.selection),
                _ => {}
            }
        }
        bytes
    }
}

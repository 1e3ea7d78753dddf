//! Finds the *models* of a job whose end is missing: the ranks whose step numbers mean the same.
//!
//! A rank that lags and a model with longer steps both have fewer steps at any time, so times cannot
//! tell them apart. But ranks of one model have the two sides of a message or a collective in the same step.

use std::collections::{BTreeMap, BTreeSet};

use petgraph::unionfind::UnionFind;
use ripplecast_trace::{Nanos, words};

use super::components;
use crate::Survey;
use crate::survey::{Contact, Traffic};

/// After so many steps, a difference of one comes of where ranks put their marks.
const SETTLED_STEPS: u32 = 8;
/// Paces are the same if they differ by no more than one part in so many.
const PACE_PARTS: i64 = 10;

/// Ranks that deal only with each other in their steps.
struct Member {
    step_ns: i64,
    ranks: Vec<u32>,
}

impl Member {
    fn is_slower_than(&self, other: &Self) -> bool {
        self.step_ns - other.step_ns > other.step_ns / PACE_PARTS
    }
}

/// For each rank, a rank that stands for its model.
///
/// Members that never meet are one model if they are an ensemble: most of those with the same regions
/// have one pace. A faster one is left out, since it would lose most of its steps and hides no fault.
pub(crate) fn models(survey: &Survey) -> Vec<u32> {
    let mut models = by_contacts(survey);
    for members in alike_members(survey, &models) {
        let usual = &members[(members.len() - 1) / 2];
        let others = || members.iter().filter(|it| !usual.is_slower_than(it));
        if 2 * others().filter(|it| !it.is_slower_than(usual)).count() > members.len() {
            others().for_each(|it| _ = models.union(usual.ranks[0], it.ranks[0]));
        }
    }
    models.into_labeling()
}

/// Sentences on members whose longer steps only the job's end would explain.
pub(crate) fn two_readings(survey: &Survey) -> Option<String> {
    let all = alike_members(survey, &by_contacts(survey));
    let members = all.iter().find(|it| it[it.len() - 1].is_slower_than(&it[0]))?;
    let (fastest, slowest) = (&members[0], &members[members.len() - 1]);
    let describe = |member: &Member, is_alike: &dyn Fn(&&Member) -> bool| {
        let ranks = members.iter().filter(is_alike).flat_map(|it| it.ranks.iter().copied());
        let ranks = words::ranks(BTreeSet::from_iter(ranks).into_iter());
        format!("{} on {ranks}", words::time(Nanos(member.step_ns)))
    };
    let slow = describe(slowest, &|it| it.is_slower_than(fastest) && !slowest.is_slower_than(it));
    let fast = describe(fastest, &|it| !it.is_slower_than(fastest) && slowest.is_slower_than(it));
    Some(format!(
        "A step takes about {slow} and {fast}, in the same regions, and they have met in no step. Either \
         the first are slow, or they are another model with fewer steps: only the job's end shows which"
    ))
}

/// Every rank's side of all traffic, in order.
fn sides(survey: &Survey) -> Vec<(Traffic, Contact, u32)> {
    let own = survey.ranks.iter().flat_map(|rank| {
        rank.contacts.iter().map(|&(traffic, contact)| (traffic, contact, rank.rank))
    });
    let mut sides = Vec::from_iter(own);
    sides.sort_unstable();
    sides
}

fn by_contacts(survey: &Survey) -> UnionFind<u32> {
    let mut models = UnionFind::new(survey.ranks.len());
    // Any two models may meet in their first steps.
    let first_step = survey.steps.first().map_or(0, |run| run.start);
    for pair in sides(survey).windows(2) {
        let [(traffic, behind, rank), (same, ahead, other)] = [pair[0], pair[1]];
        if traffic == same && behind.last_step > first_step && count_alike(behind, ahead) {
            models.union(rank, other);
        }
    }
    models
}

/// Whether two sides began in the same step, and the one `ahead` had as many posts as the one
/// `behind` when it was in that one's last step.
fn count_alike(behind: Contact, ahead: Contact) -> bool {
    let [steps, more_steps] = [behind, ahead].map(|it| it.last_step - it.first_step);
    let slack = u32::from(behind.posts.min(steps.into()) >= SETTLED_STEPS.into());
    let share = (behind.posts - 1) as f64 / (ahead.posts - 1).max(1) as f64;
    let due = share * f64::from(more_steps);
    // Steps may have unlike numbers of posts, but no lag excuses another rate.
    let error = if behind.posts == ahead.posts {
        0.
    } else {
        0.5 + (f64::from(more_steps) - due).abs().min(due / 2.) / 4.
    };
    behind.first_step.abs_diff(ahead.first_step) <= slack
        && (f64::from(steps) - due).abs() <= f64::from(slack) + error
}

/// The members that compute in the same regions and begin with the same step, fastest first.
fn alike_members(survey: &Survey, models: &UnionFind<u32>) -> Vec<Vec<Member>> {
    let mut by_model = BTreeMap::<u32, Vec<u32>>::new();
    for rank in survey.ranks.iter().filter(|it| it.last_step.is_some()) {
        by_model.entry(models.find(rank.rank)).or_default().push(rank.rank);
    }
    for sides in sides(survey).chunk_by(|a, b| a.0 == b.0) {
        let mut met = BTreeSet::from_iter(sides.iter().map(|it| models.find(it.2)));
        if let Traffic::Messages { from, to } = sides[0].0 {
            met.extend([from, to].map(|rank| models.try_find(rank).unwrap_or(rank)));
        }
        met.iter().filter(|_| met.len() > 1).for_each(|model| _ = by_model.remove(model));
    }
    let mut by_regions = BTreeMap::<_, Vec<Member>>::new();
    for ranks in by_model.into_values() {
        let own = || ranks.iter().map(|&rank| &survey.ranks[rank as usize]);
        let regions = components::regions(survey, ranks.iter().map(|&rank| rank as usize));
        let step_ns = own().filter_map(|it| it.pace.median_ns()).max().unwrap_or(0);
        let first_step = own().filter_map(|it| it.first_step).min();
        by_regions.entry((regions, first_step)).or_default().push(Member { step_ns, ranks });
    }
    let mut all = Vec::from_iter(by_regions.into_values());
    all.iter_mut().for_each(|members| members.sort_by_key(|it| (it.step_ns, it.ranks[0])));
    all
}

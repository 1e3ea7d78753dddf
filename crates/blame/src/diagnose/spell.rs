//! The table's entries as spells: what one owner lost in one step, or evenly in a stretch of them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ripplecast_sim::Activity;
use ripplecast_tile::{Phase, WindowId};
use ripplecast_trace::RankId;

use crate::Run;
use crate::books::{Books, Replay};
use crate::excess::{Overrun, Slowdown};
use crate::thresholds::{FEWEST, SLOW_GAP};

#[derive(Clone, Debug)]
pub(super) struct Spell<'a> {
    pub owner: Option<RankId>,
    /// `Calls` only if all of it lies in calls.
    pub activity: Activity,
    pub phases: Range<u32>,
    /// Only spells that agree in this can be alike. It begins with the step group.
    pub moment: (usize, Moment),
    /// What alike spells agree in: the time of a hit, and the share by which a stretch is slower.
    pub size: f32,
    /// The most that one rank lost in it, and the part of that which its steps lost too.
    pub excess_ns: f32,
    pub cost_ns: f32,
    pub overruns: Vec<&'a Overrun>,
    pub slowdowns: Vec<Slowdown>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Moment {
    /// Without steps, only the window says which overruns may have come together.
    Hit(Phase, Option<WindowId>),
    /// Of ranks that are slow throughout, those above a gap in the paces have a fault of their own.
    /// It says how many such gaps lie below, and is `None` for a stretch of the run.
    Stretch(Activity, Option<usize>),
}

impl Spell<'_> {
    pub fn is_throughout(&self) -> bool {
        self.slowdowns.iter().any(|own| own.is_throughout)
    }

    pub fn a_step_ns(&self) -> f32 {
        self.excess_ns / self.phases.len() as f32
    }
}

/// The hits, and the stretches. `ideal` has all work as expected.
pub(super) fn all<'a>(run: &Run, books: &'a Books, ideal: &Replay) -> [Vec<Spell<'a>>; 2] {
    let (plan, (overruns, slowdowns)) = (&run.summary.plan, books.excess.faults());
    let (mut hits, mut calls) = (BTreeMap::<_, Vec<&Overrun>>::new(), BTreeMap::new());
    for own in overruns.filter(|own| !own.is_tracer()) {
        let window = (plan.group_of(own.rank).steps.len() < FEWEST).then_some(own.window);
        let moment = (plan.group_at(own.phase), Moment::Hit(*own.phases.start(), window));
        // Without steps, each of a rank's calls is a time of its own.
        let is_call = window.is_some() && own.activity == Activity::Calls;
        let turn = is_call
            .then(|| *calls.entry((own.rank, moment)).and_modify(|it| *it += 1).or_insert(0));
        hits.entry((own.owner, moment, turn.unwrap_or(0))).or_default().push(own);
    }
    let phases = BTreeSet::from_iter(hits.values().map(|own| *own[0].phases.start()));
    let key = |owner, phase| (owner, (plan.group_at(phase), Moment::Hit(phase, None)), 0);
    let steps_ns = crate::wake::steps_ns(&run.summary);
    for phase in phases {
        let step_ns = steps_ns[plan.group_at(phase)];
        let Some((origin, held)) = books.wake(&run.summary, phase, step_ns) else { continue };
        let Some(mut whole) = hits.remove(&key(Some(origin), phase)) else { continue };
        for part in held.chunk_by(|a, b| (a.owner, &a.phases) == (b.owner, &b.phases)) {
            let ranks = BTreeSet::from_iter(part.iter().map(|own| own.rank));
            if let Some(rest) = hits.get_mut(&key(part[0].owner, *part[0].phases.start())) {
                whole.extend(rest.extract_if(.., |own| {
                    own.activity == Activity::Calls && ranks.contains(&own.rank)
                }));
            }
        }
        hits.insert(key(Some(origin), phase), whole);
    }
    hits.retain(|_, own| !own.is_empty());
    let hits = hits.into_iter().map(|((owner, moment, _), overruns)| {
        let mut ranks = BTreeMap::<RankId, f32>::new();
        overruns.iter().for_each(|own| *ranks.entry(own.rank).or_default() += own.excess_ns);
        let (first, excess_ns) = (overruns[0], ranks.into_values().fold(0., f32::max));
        let phases = first.phases.start().0..first.phases.end().0 + 1;
        let mut activities = overruns.iter().map(|own| own.activity);
        Spell {
            activity: activities.find(|&own| own != Activity::Calls).unwrap_or(Activity::Calls),
            cost_ns: felt_ns((run, books, ideal), first.rank, &phases, excess_ns),
            size: excess_ns,
            slowdowns: Vec::new(),
            owner,
            phases,
            moment,
            excess_ns,
            overruns,
        }
    });
    let all = joined(slowdowns.cloned().collect());
    let mut paces =
        Vec::from_iter(all.iter().filter(|it| it.is_throughout).map(|it| it.overall_pace));
    paces.sort_by(f32::total_cmp);
    let gaps = Vec::from_iter(paces.windows(2).filter(|it| it[1] > it[0] * (1. + SLOW_GAP)));
    let stretches = all.into_iter().map(|own| {
        let below = gaps.iter().filter(|it| it[0] < own.overall_pace).count();
        let below = own.is_throughout.then_some(below);
        let phases = own.phases.start().0..own.phases.end().0 + 1;
        Spell {
            owner: own.owner,
            activity: own.activity,
            moment: (plan.group_at(*own.phases.start()), Moment::Stretch(own.activity, below)),
            size: own.overall_pace - 1.,
            excess_ns: own.excess_ns,
            cost_ns: felt_ns((run, books, ideal), own.rank, &phases, own.excess_ns),
            overruns: Vec::new(),
            slowdowns: vec![own],
            phases,
        }
    });
    [hits.collect(), stretches.collect()]
}

/// How much of a rank's excess in some phases those lost too.
pub(super) fn felt_ns(
    (run, books, ideal): (&Run, &Books, &Replay),
    rank: RankId,
    phases: &Range<u32>,
    excess_ns: f32,
) -> f32 {
    let group = run.summary.plan.group_of(rank);
    if group.steps.len() < FEWEST || books.excess.farm_of(rank).is_some() {
        return excess_ns;
    }
    // A rank that is ahead of the others, or behind them, is felt in the next step or the last.
    let felt =
        phases.start.saturating_sub(1).max(group.start_up.0)..=phases.end.min(group.shut_down().0);
    excess_ns.min(felt.map(|phase| ideal.lost_ns(run, Phase(phase)).max(0) as f32).sum())
}

/// Makes one of a rank's slowdowns that are alike and hardly apart. They come in order.
fn joined(mut slowdowns: Vec<Slowdown>) -> Vec<Slowdown> {
    slowdowns.dedup_by(|next, own| {
        let apart = next.phases.start().0.wrapping_sub(own.phases.end().0 + 1);
        let goes_on = (own.rank, own.activity, own.region, own.has_transfers())
            == (next.rank, next.activity, next.region, next.has_transfers())
            && apart <= next.steps() / 16
            && (own.pace - next.pace).abs() < (own.pace - 1.) / 4.;
        if goes_on {
            own.phases = *own.phases.start()..=*next.phases.end();
            own.excess_ns += next.excess_ns;
        }
        goes_on
    });
    slowdowns
}

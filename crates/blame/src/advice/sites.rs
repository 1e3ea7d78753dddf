//! Where the ranks exchange messages and call collectives, and what that takes, in a stretch of steps.

use std::collections::BTreeMap;
use std::ops::Range;

use ripplecast_sim::exchange::{Cue, Exchange, Reading, Standing};
use ripplecast_tile::{GraphPlan, Link, Phase, RegionId, WindowId};
use ripplecast_trace::{Collective, Op, RankId};
use rustc_hash::FxHashMap;

use crate::view::Call;
use crate::{Result, Run, Summary};

/// The stretch grows around the middle step while it has fewer events than this.
const STRETCH_EVENTS: u64 = 4_000_000;
/// The compute after a cut lies in the next window.
const FEWEST_WINDOWS: usize = 2;
const MOST_WINDOWS_OF_A_STEP: usize = 8;
/// So many of one rank's calls show where a site lies in the source.
const MOST_EXAMPLES: usize = 1_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Kind {
    Exchange,
    Collective(Collective),
}

/// The calls of one kind in one region. Times are summed over the ranks.
#[derive(Clone, Debug, Default)]
pub(super) struct Site {
    /// Each kind of call, with the innermost region that makes it.
    pub calls: Vec<(Op, RegionId)>,
    pub ns: i64,
    /// Of that, the time that is no waiting for a late rank.
    pub own_ns: i64,
    /// The time that the compute after each call could hide.
    pub hidable_ns: i64,
    /// By rank, step and communicator.
    pub counts: FxHashMap<(RankId, Phase, u32), u32>,
    /// What the fitted network takes for its collectives, and what twice their bytes would add to that.
    pub fitted_ns: i64,
    pub bytes_ns: i64,
    /// Some events of one rank, with their times.
    pub examples: Option<(RankId, Vec<(u64, i64)>)>,
}

#[derive(Debug, Default)]
pub(super) struct Sites<'a> {
    /// By the path of the innermost region that holds a whole exchange or call.
    pub all: BTreeMap<(Kind, &'a str), Site>,
    /// In calls that need another node, without waiting for late ranks.
    pub off_node_ns: i64,
    /// All ranks' time in the stretch, without what lies above the median step.
    pub total_ns: i64,
    rank_steps: i64,
    pub is_whole: bool,
    /// False only if the whole trace was read, with its start-up and shut-down, and has none.
    pub may_have_messages: bool,
}

/// An exchange or a collective that a rank is in, or has just left.
struct Visit<'a> {
    kind: Kind,
    path: &'a str,
    phase: Phase,
    comm: u32,
    calls: Vec<(Op, RegionId)>,
    ns: i64,
    own_ns: i64,
    /// The compute since its last call.
    after_ns: i64,
    /// The event that took longest.
    longest: (i64, u64),
}

#[derive(Default)]
struct Track<'a> {
    exchange: Exchange,
    visit: Option<Visit<'a>>,
    phase: Option<Phase>,
}

fn kind_of(op: Op) -> Option<Kind> {
    match op {
        Op::Collective(kind) => Some(Kind::Collective(kind)),
        _ => op.is_point_to_point().then_some(Kind::Exchange),
    }
}

fn add_new<T: PartialEq>(all: &mut Vec<T>, new: T) {
    if !all.contains(&new) {
        all.push(new);
    }
}

/// The path of the innermost region that holds both.
fn around<'a>(one: &'a str, other: &str) -> &'a str {
    let same = one.split('/').zip(other.split('/')).take_while(|(a, b)| a == b);
    &one[..same.map(|(name, _)| name.len() + 1).sum::<usize>().saturating_sub(1)]
}

impl<'a> Sites<'a> {
    fn take(&mut self, plan: &'a GraphPlan, track: &mut Track<'a>, call: &Call) {
        let (op, rank, ns) = (call.action.op, call.place.rank, call.end_ns - call.start_ns);
        self.may_have_messages |= op.is_point_to_point();
        let group = &plan.groups[plan.group_at(call.phase)];
        if group.step_index(call.phase).is_none() && !plan.main_group().steps.is_empty() {
            return self.leave(rank, track);
        }
        if track.phase.replace(call.phase) != Some(call.phase) {
            self.rank_steps += 1;
            track.exchange.take(Cue::NextStep);
        }
        self.total_ns += call.end_ns - call.before_ns;
        let (kind, path) = (kind_of(op), &*plan.regions[call.action.region.index()].path);
        // The advice will name the region that holds the exchange's calls.
        let holds =
            |visit: &Visit| !visit.path.is_empty() && around(visit.path, path) == visit.path;
        let is_inside = track.visit.as_ref().is_some_and(holds);
        let standing = track.exchange.take(Cue::of(
            call.action,
            call.completed(),
            [kind.is_some(), is_inside],
            Reading::Timed,
        ));
        if let Some(visit) = &mut track.visit {
            visit.after_ns +=
                call.start_ns - call.before_ns + if op == Op::Compute { ns } else { 0 };
        }
        if standing == Standing::NoCall {
            return;
        }
        let waits = matches!(op, Op::Wait | Op::Test);
        let goes_on = standing == Standing::Continues && track.visit.is_some();
        if !goes_on {
            self.leave(rank, track);
        }
        let own_ns = (ns - call.waited_ns()).max(0);
        self.off_node_ns += if call.links().any(|(link, _)| link.off_node) { own_ns } else { 0 };
        if let Some((kind, (link, _))) =
            kind.filter(|&own| own != Kind::Exchange).zip(call.links().next())
        {
            let site = self.all.entry((kind, path)).or_default();
            let twice = Link { bytes: link.bytes.saturating_mul(2), ..*link };
            site.bytes_ns += plan.network.cost_ns(&twice) - plan.network.cost_ns(link);
            site.fitted_ns += plan.network.cost_ns(link);
        }
        // A wait alone ends a collective that does not block, or an exchange that is overlapped already.
        let Some(kind) = kind.filter(|_| goes_on || !waits) else { return };
        let visit = track.visit.get_or_insert(Visit {
            kind,
            path,
            phase: call.phase,
            comm: call.action.comm,
            calls: Vec::new(),
            ns: 0,
            own_ns: 0,
            after_ns: 0,
            longest: (ns, call.event),
        });
        add_new(&mut visit.calls, (op, call.action.region));
        if visit.path != path {
            visit.path = around(visit.path, path);
        }
        (visit.ns, visit.own_ns, visit.after_ns) = (visit.ns + ns, visit.own_ns + own_ns, 0);
        visit.longest = visit.longest.max((ns, call.event));
    }

    fn leave(&mut self, rank: RankId, track: &mut Track<'a>) {
        let Some(Visit { kind, path, phase, comm, calls, ns, own_ns, after_ns, longest, .. }) =
            track.visit.take()
        else {
            return;
        };
        let site = self.all.entry((kind, path)).or_default();
        calls.into_iter().for_each(|call| add_new(&mut site.calls, call));
        site.ns += ns;
        site.own_ns += own_ns;
        site.hidable_ns += ns.min(after_ns);
        *site.counts.entry((rank, phase, comm)).or_default() += 1;
        let (of, events) = site.examples.get_or_insert_with(|| (rank, Vec::new()));
        events.extend((*of == rank && events.len() < MOST_EXAMPLES).then_some((longest.1, ns)));
    }
}

impl Summary {
    /// The windows whose calls suggest changes.
    pub fn surveyed_windows(&self) -> Range<u32> {
        let (group, last) = (self.group(), self.plan.windows.len() as u32);
        let (all, middle) = match group.steps.len() {
            0 => (0..last, last / 2..last.min(last / 2 + 1)),
            count => {
                let [first, middle, last] = [0, count / 2, count - 1].map(|at| group.phase_at(at));
                (self.windows_of(&(first..=last)), self.windows_of(&(middle..=middle)))
            }
        };
        let mut own = middle.start..middle.start + middle.len().min(MOST_WINDOWS_OF_A_STEP) as u32;
        let mut events = self.events_in(own.clone());
        while own.len() < all.len() && (own.len() < FEWEST_WINDOWS || events < STRETCH_EVENTS) {
            let added = if own.end < all.end && (own.len() % 2 == 1 || own.start <= all.start) {
                own.end += 1;
                own.end - 1
            } else {
                own.start -= 1;
                own.start
            };
            events += self.plan.windows[added as usize].events;
        }
        own
    }
}

impl Run {
    pub(super) fn sites(&self) -> Result<Sites<'_>> {
        let (plan, windows) = (&*self.summary.plan, self.summary.surveyed_windows());
        let is_whole = self.summary.events_in(windows.clone()) < STRETCH_EVENTS
            || windows.len() == plan.windows.len();
        let may_have_messages = windows.len() < plan.windows.len();
        let mut sites = Sites { is_whole, may_have_messages, ..Sites::default() };
        let mut tracks = Vec::from_iter((0..plan.ranks()).map(|rank| (rank, Track::default())));
        for window in windows {
            let view = self.view(WindowId(window))?.afresh();
            view.expand(0..plan.ranks())?;
            for (rank, track) in &mut tracks {
                view.calls(RankId(*rank))?.for_each(|call| sites.take(plan, track, &call));
            }
        }
        tracks.iter_mut().for_each(|(rank, track)| sites.leave(RankId(*rank), track));
        if let Some(step_ns) = self.summary.median_step_ns() {
            sites.total_ns = sites.total_ns.min(step_ns.saturating_mul(sites.rank_steps));
        }
        Ok(sites)
    }
}

#[cfg(test)]
mod tests {
    use super::around;

    #[test]
    fn a_region_holds_another_only_by_whole_names() {
        assert_eq!(around("step/halo/send", "step/halo/recv"), "step/halo");
        assert_eq!(around("step/halo", "step/halo_x"), "step");
        assert_eq!(around("step/halo/send", "step/halo"), "step/halo");
        assert_eq!(around("send", "recv"), "");
    }
}

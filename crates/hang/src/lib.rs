//! Whether a job stands still, and for which ranks, from the latest [report](RankReport) of each.
//!
//! It is a pure function of the reports, so a killed job and a running one get the same answer.
//! Its time and memory grow with the reports' size: a collective is one node of the graph of waits.
//!
//! No length of silence proves a hang, since a healthy job may write a restart file for minutes.
//! So a rank holds the job up only if it has been at its place for [`LEAST`], and for twice as long
//! as ever before. Ranks that block on each other, or on one that has ended, need no such history.

mod ranks;
#[cfg(test)]
mod tests;
mod waits;
mod words;

use ripplecast_trace::{Doing, Nanos, OffCpu, RankId, RankReport};
use ripplecast_wire::{Hang, RankState};

use self::ranks::Ranks;
use self::waits::WaitGraph;

/// No shorter standstill is a hang. Launchers take a second to end a job one of whose ranks has died.
pub const LEAST: Nanos = Nanos(2_000_000_000);
const MOST_PLACES: usize = 16;
const MOST_LINKS: usize = 32;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Verdict {
    pub hang: Option<Hang>,
    /// Without a hang, a sentence on the ranks that died before the others, if any did.
    pub died_first: Option<String>,
    /// Sentences on ranks that stand still or are silent, and that `hang` does not name.
    pub notes: Vec<String>,
}

/// `reports` has each rank's latest, if it has made one.
pub fn judge(reports: &[Option<RankReport>]) -> Verdict {
    let Some(ranks) = Ranks::new(reports) else { return Verdict::default() };
    let graph = WaitGraph::new(&ranks);
    let waiters = waiters(&ranks, &graph);
    let hang = find(&ranks, &graph, &waiters, |rank, waited| {
        ranks.is_unusual(rank) && outlasts(&ranks, rank, waited)
    });
    let notes = words::notes(&ranks, &graph, &waiters, hang.as_ref());
    let died_first = words::died_first(&ranks).filter(|_| hang.is_none());
    Verdict { hang, died_first, notes }
}

/// Who waits for whom in a running job that stands still, hang or not, and whether that is usual there.
pub fn standstill(reports: &[Option<RankReport>]) -> Option<(Hang, bool)> {
    let ranks = Ranks::new(reports)?;
    if ranks.all().all(|rank| ranks.lasted(rank) < LEAST) {
        return None;
    }
    if let Some(hang) = judge(reports).hang {
        return Some((hang, false));
    }
    let graph = WaitGraph::new(&ranks);
    let waiters = waiters(&ranks, &graph);
    let pause = find(&ranks, &graph, &waiters, |rank, _| ranks.lasted(rank) >= LEAST)?;
    let waited = ranks.median_longest_here(&waiters);
    let has_precedent = |&rank: &RankId| {
        let has_been_here = ranks.report(rank).is_some_and(|report| report.longest_here.is_some());
        has_been_here && !ranks.is_unusual(rank) || !outlasts(&ranks, rank, waited)
    };
    let is_usual = pause.ranks.iter().any(has_precedent);
    Some((pause, is_usual))
}

fn waiters(ranks: &Ranks, graph: &WaitGraph) -> Vec<RankId> {
    ranks.all().filter(|&rank| graph.waits(rank) && ranks.lasted(rank) >= LEAST).collect()
}

/// Ranks that write in turn each do so for the first time, but the others have `waited` as long before.
fn outlasts(ranks: &Ranks, rank: RankId, waited: Nanos) -> bool {
    ranks.lasted(rank).0 > waited.0 + waited.0 / 4
}

/// The ranks that hold the job up. `stands` says whether a live rank counts as standing still, given
/// how long the waiters have waited before.
fn find(
    ranks: &Ranks,
    graph: &WaitGraph,
    waiters: &[RankId],
    stands: impl Fn(RankId, Nanos) -> bool,
) -> Option<Hang> {
    let waited = ranks.median_longest_here(waiters);
    let is_stuck = |rank| match ranks.state(rank) {
        RankState::Finalized | RankState::Died => true,
        RankState::Silent => ranks.silence(rank) > waited,
        _ => stands(rank, waited),
    };
    let goes_on = graph.can_go_on(|rank| !is_stuck(rank));
    let held = Vec::from_iter(waiters.iter().copied().filter(|&rank| !goes_on.has(rank)));
    let causes = graph.causes(&held, &goes_on, |rank| !ranks.has_ended(rank));

    let cycles = causes.cycles.iter().filter(|cycle| is_endless(ranks, cycle));
    let cycles = Vec::from_iter(cycles.map(|cycle| suspects_in(ranks, graph, cycle)));
    let mut roots = causes.roots;
    if ranks
        .all()
        .all(|rank| !goes_on.has(rank) && (graph.waits(rank) || !ranks.has_left_early(rank)))
    {
        let is_awaited =
            !held.is_empty() || ranks.all().any(|it| ranks.state(it) == RankState::Finalized);
        let stands = |&rank: &RankId| !graph.waits(rank) && !ranks.has_ended(rank);
        roots.extend(
            ranks.all().filter(stands).filter(|&rank| is_awaited || is_suspect(ranks, rank)),
        );
        roots.sort_unstable();
        roots.dedup();
    }
    // These two may be innocent: one has done its part, and the other may run on unrecorded.
    for weaker in [RankState::Finalized, RankState::Silent] {
        if !cycles.is_empty() || roots.iter().any(|&rank| ranks.state(rank) != weaker) {
            roots.retain(|&rank| ranks.state(rank) != weaker);
        }
    }
    describe(ranks, graph, &goes_on, &cycles, roots)
}

/// A rank that polls may give up, or be at work, so it must have been at it for unusually long.
fn is_endless(ranks: &Ranks, cycle: &[RankId]) -> bool {
    cycle.iter().all(|&rank| {
        let blocks = ranks.report(rank).is_some_and(|it| it.doing == Doing::InCall && !it.may_work);
        if blocks { ranks.lasted(rank) >= LEAST } else { ranks.is_unusual(rank) }
    })
}

/// If nobody waits for it, a rank that computes at a new place is doing nothing odd.
fn is_suspect(ranks: &Ranks, rank: RankId) -> bool {
    ranks.report(rank).is_some_and(|report| {
        report.longest_here.is_some()
            || report.doing != Doing::OutsideMpi
            || matches!(report.off_cpu, Some(OffCpu::Io | OffCpu::Stopped))
    })
}

/// The ranks of a cycle that stand out, or else all of them.
fn suspects_in(ranks: &Ranks, graph: &WaitGraph, cycle: &[RankId]) -> Vec<RankId> {
    let those =
        |has: &dyn Fn(RankId) -> bool| Vec::from_iter(cycle.iter().copied().filter(|&it| has(it)));
    let odd = those(&|rank| graph.is_odd(rank));
    let working = those(&|rank| ranks.report(rank).is_some_and(|it| it.may_work));
    let found = [odd, working, graph.named_within(cycle)].into_iter().find(|it| !it.is_empty());
    found.unwrap_or_else(|| cycle.to_vec())
}

fn describe(
    ranks: &Ranks,
    graph: &WaitGraph,
    goes_on: &waits::Nodes,
    cycles: &[Vec<RankId>],
    mut roots: Vec<RankId>,
) -> Option<Hang> {
    // Those that have stood for about as long are in order of rank, and not of chance.
    roots.sort_by_key(|&rank| (std::cmp::Reverse(ranks.standstill(rank).0 / LEAST.0), rank));
    let mut all = Vec::from_iter(cycles.iter().flatten().copied().chain(roots));
    let first = *all.first()?;
    let chain = if cycles.is_empty() {
        graph.longest_way_to(first, goes_on)
    } else {
        graph.cycle_through(first, goes_on)
    };
    let places =
        Vec::from_iter(all.iter().take(MOST_PLACES).map(|&rank| words::place(ranks, rank)));
    all.sort_unstable();
    let links = chain.len();
    let shown = |&(at, _): &(usize, _)| at < MOST_LINKS / 2 || at + MOST_LINKS / 2 >= links;
    let may_work = |link: &waits::Link| ranks.report(link.from).is_some_and(|it| it.may_work);
    let mut hang = Hang {
        text: String::new(),
        is_deadlock: !cycles.is_empty() && !chain.iter().any(may_work),
        for_ns: ranks.standstill(first),
        waiting: graph.count_waiting_for(&all, goes_on),
        ranks: all,
        places,
        chain: chain
            .iter()
            .enumerate()
            .filter(shown)
            .map(|(_, it)| words::link(ranks, it))
            .collect(),
        links: links as u32,
    };
    hang.text = words::hang(ranks, &hang, cycles.first().map(Vec::as_slice));
    Some(hang)
}

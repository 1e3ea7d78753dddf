//! The verdict in sentences. Each says what a report holds, and no more.

use ripplecast_trace::words::{self, counted, time};
use ripplecast_trace::{Counter, Doing, Nanos, Need, OffCpu, RankId, RankReport, Step};
use ripplecast_wire::{Hang, HangLink, RankPlace, RankState};

use crate::LEAST;
use crate::ranks::Ranks;
use crate::waits::{Basis, Edge, Link, Nodes, Reason, WaitGraph};

/// Ranks that one signal ends die within this of each other.
const TOGETHER: Nanos = Nanos(300_000_000);
/// A deadlock's sentence names so many of its waits.
const NAMED_LINKS: usize = 3;
const MOST_PLACES: usize = 16;

fn names(ranks: &[RankId]) -> String {
    words::ranks(ranks.iter().map(|rank| rank.0))
}

fn capital(text: String) -> String {
    let mut letters = text.chars();
    letters.next().map(|first| first.to_uppercase().chain(letters).collect()).unwrap_or_default()
}

/// "in MPI_Recv, called by halo, in region ocean/ice of step 7".
fn location(report: &RankReport) -> String {
    let call = if report.call.is_empty() { "an MPI call" } else { &report.call };
    let mut text = match report.doing {
        Doing::OutsideMpi => format!("outside MPI after {call}"),
        Doing::Polling => format!("polling with {call}"),
        Doing::InCall | Doing::Finalized => format!("in {call}"),
    };
    let (site, is_outside) = (report.call_path.first(), report.doing == Doing::OutsideMpi);
    if let Some(site) = site.filter(|_| !is_outside) {
        text += &format!(" from {site}");
    } else if !report.caller.is_empty() && report.caller != report.call {
        text += &format!(" from {}", report.caller);
    }
    if let Some(site) = site.filter(|_| is_outside) {
        text += &format!(", mostly in {site}");
    }
    if !report.region.is_empty() {
        text += &format!(", in region {}", report.region);
    }
    if report.step != Step::NONE {
        text += &format!(", in step {}", report.step);
    }
    text
}

fn thread_state(report: &RankReport) -> &'static str {
    match (report.off_cpu, report.doing) {
        (Some(OffCpu::Stopped), _) => ", stopped by a signal or a debugger",
        (Some(OffCpu::Io), _) => ", waiting for a disk",
        (Some(OffCpu::Sleeping), Doing::OutsideMpi) if report.may_work => ", running other threads",
        (Some(OffCpu::Sleeping), Doing::OutsideMpi) => ", asleep",
        (None, Doing::OutsideMpi) => ", running",
        _ => "",
    }
}

fn history(report: &RankReport) -> String {
    match report.longest_here {
        Some(before) => format!("It had taken at most {} there before", time(before)),
        None => format!(
            "It had not been there before, and had taken at most {} anywhere",
            time(report.longest)
        ),
    }
}

/// Where the first of them are.
pub fn places(ranks: &Ranks, all: &[RankId]) -> Vec<RankPlace> {
    all.iter().take(MOST_PLACES).map(|&rank| place(ranks, rank)).collect()
}

fn place(ranks: &Ranks, rank: RankId) -> RankPlace {
    let (state, for_ns, report) = (ranks.state(rank), ranks.standstill(rank), ranks.report(rank));
    let text = report.map_or(format!("rank {rank} has left no report"), |report| {
        let (location, lasted, span) = (location(report), time(report.lasted), time(for_ns));
        match state {
            RankState::Finalized => format!("rank {rank} has entered MPI_Finalize"),
            RankState::Died => {
                format!("rank {rank} died {span} before the job's end, after {lasted} {location}")
            }
            RankState::Silent => {
                format!("rank {rank} has not been heard from for {span}, and was last {location}")
            }
            _ => format!("rank {rank} has been {location}, for {lasted}{}", thread_state(report)),
        }
    });
    let named =
        |name: fn(&RankReport) -> &String| report.map(name).filter(|it| !it.is_empty()).cloned();
    RankPlace {
        rank,
        text: capital(text),
        state,
        for_ns,
        longest_before_ns: report.and_then(|report| report.longest_here),
        call: named(|report| &report.call),
        caller: named(|report| &report.caller),
        call_path: report.map(|report| report.call_path.clone()).unwrap_or_default(),
        region_path: named(|report| &report.region),
        step: report.map(|report| report.step).filter(|&step| step != Step::NONE),
        cause: report.and_then(|report| report.off_cpu).map(Into::into),
    }
}

pub fn link(ranks: &Ranks, link: &Link) -> HangLink {
    let &Link { from, to, edge: Edge { reason, basis }, is_certain } = link;
    let own = ranks.report(from).expect("a rank waits only by its report");
    let tag = |need: Need| need.tag.map_or(String::new(), |tag| format!(" with tag {tag}"));
    let what = match reason {
        Reason::Lacks(need @ Need { rank: None, count: Need::WILDCARD, .. }) => {
            format!("for a message{} from any rank, such as {to}", tag(need))
        }
        Reason::Lacks(Need { counter: Counter::Sends(_, Counter::CALL_LANES..), .. }) => {
            format!("for rank {to} to make the matching call")
        }
        Reason::Lacks(
            need @ (Need { counter: Counter::Sends(..), .. } | Need { count: Need::WILDCARD, .. }),
        ) => {
            format!("for a message{} from rank {to}", tag(need))
        }
        Reason::Lacks(need @ Need { counter: Counter::Receives(..), .. }) => {
            format!("for rank {to} to receive its message{}", tag(need))
        }
        Reason::Lacks(_) | Reason::Member => format!("for rank {to} to enter the collective"),
        Reason::Mismatch => match ranks.report(to).filter(|other| other.call != own.call) {
            Some(other) => format!("for rank {to}, which has called {} in its place", other.call),
            None => format!("for rank {to}, which names another root"),
        },
        Reason::Progress => format!("for rank {to} to make a call"),
    };
    let what = if basis == Basis::Possible { format!("perhaps {what}") } else { what };
    let text = format!("Rank {from} has waited {} {what} ({})", time(own.lasted), location(own));
    HangLink { text, place: place(ranks, from), waits_for: to, is_certain }
}

/// `cycle` has the ranks that stand out in the first cycle, if there is one.
pub fn hang(ranks: &Ranks, graph: &WaitGraph, hang: &Hang, cycle: Option<&[RankId]>) -> String {
    let (first, mut sentences) = (&hang.places[0], Vec::new());
    if hang.is_deadlock {
        let named = hang.chain.iter().take(NAMED_LINKS).map(|link| link.text.as_str());
        sentences.push(format!("Deadlock: {}", Vec::from_iter(named).join(". ")));
        if hang.links as usize > NAMED_LINKS {
            sentences.push(format!("The cycle has {}", counted(hang.links, "rank")));
        }
    } else {
        sentences.push(first.text.clone());
        let report = ranks.report(first.rank).filter(|_| !ranks.has_left_early(first.rank));
        sentences.extend(report.filter(|report| report.doing != Doing::Finalized).map(history));
        if cycle.is_some() {
            sentences.push("Either it is at work meanwhile, or this is a deadlock".into());
        } else if graph.has_all_partners(first.rank) {
            sentences.push("Its partners have all come".into());
        }
    }
    let is_told = |rank: &RankId| {
        if hang.is_deadlock {
            cycle.is_some_and(|it| it.binary_search(rank).is_ok())
        } else {
            *rank == first.rank
        }
    };
    let more = Vec::from_iter(hang.ranks.iter().copied().filter(|rank| !is_told(rank)));
    if !more.is_empty() {
        sentences.push(format!("The job is also held up by {}", names(&more)));
    }
    if hang.waiting > 0 {
        let verb = if hang.waiting == 1 { "waits" } else { "wait" };
        let whom =
            if hang.ranks.len() == 1 { format!("rank {}", first.rank) } else { "these".into() };
        sentences.push(format!("{} {verb} for {whom}", counted(hang.waiting, "other rank")));
    }
    sentences.join(". ")
}

/// For a standstill whose cause the reports do not show. `hang` still has the ranks at which it was found.
pub fn unknown_cause(ranks: &Ranks, goes_on: &Nodes, hang: &Hang) -> String {
    use RankState::*;
    let those = |states: &[RankState]| {
        let stands = |&rank: &RankId| !goes_on.has(rank) || ranks.state(rank) == Silent;
        Vec::from_iter(ranks.all().filter(stands).filter(|&it| states.contains(&ranks.state(it))))
    };
    let mut sentences = vec![hang.places[0].text.clone()];
    sentences.push("It is not known which rank holds the job up".into());
    for (what, states) in [
        ("Waiting in MPI", &[InCall, Polling][..]),
        ("Standing outside MPI", &[OutsideMpi]),
        ("In MPI_Finalize", &[Finalized]),
        ("Dead", &[Died]),
        ("Not heard from", &[Silent]),
    ] {
        let all = those(states);
        sentences.extend((!all.is_empty()).then(|| format!("{what}: {}", names(&all))));
    }
    sentences.join(". ")
}

pub fn going_on(advancing: &[RankId]) -> String {
    let verb = if advancing.len() == 1 { "is" } else { "are" };
    format!(". {} {verb} not held up", capital(names(advancing)))
}

pub fn all_at_work(ranks: &Ranks, Hang { places, for_ns, .. }: Hang) -> Hang {
    let mut sentences = vec![places[0].text.clone()];
    sentences.extend(ranks.report(places[0].rank).map(history));
    sentences.push(
        "No rank waits for a particular one, so this is either long work or an endless loop".into(),
    );
    Hang { text: sentences.join(". "), for_ns, places, ..Hang::default() }
}

/// `wait` is a rank that has waited for long, and the one at the end of its waits.
pub fn busy_without_steps(
    ranks: &Ranks,
    all: &[RankId],
    busy: &[RankId],
    wait: Option<(RankId, RankId)>,
    for_ns: Nanos,
) -> Option<Hang> {
    let (places, mut sentences) = (places(ranks, all), Vec::new());
    let longest = all.iter().filter_map(|&rank| ranks.stride(rank)).map(|it| it.longest).max();
    sentences.extend(longest.map(time).map(|longest| {
        format!("No step has begun for {}, and the longest had taken {longest}", time(for_ns))
    }));
    sentences.extend(wait.map(|(waiter, awaited)| {
        format!("Rank {waiter} has waited {} for rank {awaited}", time(ranks.lasted(waiter)))
    }));
    sentences.push(places.first()?.text.clone());
    sentences.extend(busy.first().map(|_| {
        format!("Calls still end on {}, so this is either a livelock or a long phase", names(busy))
    }));
    Some(Hang { text: sentences.join(". "), for_ns, places, ..Hang::default() })
}

pub fn died_first(ranks: &Ranks) -> Option<String> {
    let has_died =
        |report: &RankReport| report.next_by.is_none() && report.doing != Doing::Finalized;
    let mut dead =
        Vec::from_iter(ranks.all().filter(|&rank| ranks.report(rank).is_some_and(has_died)));
    let first = dead.iter().copied().max_by_key(|&rank| ranks.silence(rank))?;
    let lead = Some(ranks.silence(first)).filter(|&lead| lead > TOGETHER)?;
    dead.retain(|&rank| ranks.silence(rank) + TOGETHER > lead);
    let (early, lead, location) =
        (capital(names(&dead)), time(lead), location(ranks.report(first)?));
    Some(format!("{early} ended first, {lead} before the last. Rank {first} was {location}."))
}

/// `waiters` are the ranks that have waited for long.
pub fn notes(ranks: &Ranks, waiters: &[RankId], hang: Option<&Hang>) -> Vec<String> {
    let is_new = |rank: &RankId| hang.is_none_or(|hang| hang.ranks.binary_search(rank).is_err());
    let those = |has: &dyn Fn(RankId) -> bool| {
        Vec::from_iter(ranks.all().filter(is_new).filter(|&it| has(it)))
    };
    let mut notes = Vec::new();
    let silent = those(&|rank| ranks.state(rank) == RankState::Silent);
    if !silent.is_empty() {
        notes.push(format!(
            "The recording of {} stops before the rest, so it is not known what happened there.",
            names(&silent)
        ));
    }
    if hang.is_some() {
        return notes;
    }
    let stands =
        those(&|rank| ranks.lasted(rank) >= LEAST && waiters.binary_search(&rank).is_err());
    let longest = |all: &[RankId]| {
        all.iter()
            .copied()
            .rev()
            .max_by_key(|&rank| (ranks.is_unusual(rank), ranks.lasted(rank).0 / LEAST.0))
    };
    let rank = longest(&stands).or(longest(waiters));
    let waited = match ranks.median_longest_here(waiters) {
        waited if waited < LEAST || stands.is_empty() => String::new(),
        waited => {
            format!(" The median waiting rank had waited {} at its place before.", time(waited))
        }
    };
    notes.push(match rank.and_then(|rank| Some((rank, ranks.report(rank)?))) {
        Some((rank, report)) => {
            let (location, state, lasted) = (location(report), thread_state(report), time(report.lasted));
            format!("No hang was found. At its last report, rank {rank} had been {location}, for {lasted}{state}. {}.{waited}", history(report))
        }
        None => format!("No hang was found: at their last reports, no rank had been at one place for {}.", time(LEAST)),
    });
    notes
}

//! Answers as sentences. Every figure in one is also a field of its answer.

use std::collections::BTreeMap;

use ripplecast_trace::words::{count, counted, time};
use ripplecast_trace::{Nanos, Op, RankId, Step};

use crate::answer::{
    Cause, CauseKind, ChainEntry, OffCpuCause, Origin, OriginKind, Reach, Unexplained, Verdict,
    WaitKind, Why,
};

/// The most ranks that a sentence names.
const NAMED_RANKS: usize = 8;

/// An op's word in an event table.
pub(crate) fn op(op: Op) -> String {
    op.word().to_owned()
}

pub(crate) fn step(step: Option<Step>) -> String {
    step.map_or_else(|| "start-up".to_owned(), |step| format!("step {step}"))
}

fn in_region(region: &str) -> String {
    if region.is_empty() { String::new() } else { format!(" in {region}") }
}

/// "rank 3", or "ranks 3, 5 and 9".
fn ranks(named: impl Iterator<Item = RankId>, all: u32) -> String {
    let mut words: Vec<_> = named.take(NAMED_RANKS).map(|rank| rank.to_string()).collect();
    if all as usize > words.len() {
        words.push(format!("{} more", count(all - words.len() as u32)));
    }
    match words.pop() {
        Some(last) if !words.is_empty() => format!("ranks {} and {last}", words.join(", ")),
        only => format!("rank {}", only.unwrap_or_default()),
    }
}

pub(crate) fn not_running(cause: Option<OffCpuCause>) -> &'static str {
    match cause {
        Some(OffCpuCause::Preempted) => "preempted",
        Some(OffCpuCause::Stopped) => "stopped",
        Some(OffCpuCause::Sleeping) => "asleep",
        Some(OffCpuCause::PageFaults) => "taking page faults",
        Some(OffCpuCause::Io) => "waiting for I/O",
        Some(OffCpuCause::Tracer) => "held up by the recorder",
        None => "not running",
    }
}

pub(crate) fn answer(why: &Why) -> String {
    let (duration, usual) = (time(why.duration_ns), time(why.usual_ns));
    let subject = match (why.rank, why.verdict) {
        (Some(rank), Verdict::Healthy) if why.duration_ns.0 == 0 => {
            return format!("Rank {rank} waited for nobody in step {}.", why.step);
        }
        (Some(rank), _) => format!("Rank {rank} waited {duration} in step {}", why.step),
        (None, Verdict::AlwaysSlow | Verdict::Imbalance) => {
            format!("Step {} took {duration}", why.step)
        }
        (None, Verdict::Origin)
            if why.excess_ns.0 < why.origin.as_ref().map_or(0, |own| own.excess_ns.0 / 100) =>
        {
            return format!("Step {} took {duration}, and meanwhile {}.", why.step, finding(why));
        }
        (None, Verdict::Origin | Verdict::Undecided) => {
            format!("Step {} took {duration} instead of {usual}", why.step)
        }
        (None, _) => format!("Step {} took {duration} against the usual {usual}", why.step),
    };
    if let Some(origin) = &why.origin {
        let again =
            origin.recurrence.map(|again| format!(" It happens {again}.")).unwrap_or_default();
        return format!("{subject} because {}.{again}", blame(origin, why.step));
    } else if let Some(lost) = &why.unexplained {
        return format!("{subject}: {}.", undecided(lost, &why.candidates));
    }
    match (why.verdict, &why.causes[..]) {
        (Verdict::AlwaysSlow, slow) => {
            format!("{subject} with no stall, but {}.", always_slow(slow).unwrap_or_default())
        }
        (Verdict::Imbalance, [uneven, ..]) => {
            format!("{subject} with no stall, but the work is uneven: {}.", cause(uneven))
        }
        (Verdict::NoSingleOrigin, _) => format!("{subject}, with no single origin{}.", causes(why)),
        (Verdict::Undecided, _) if why.candidates.is_empty() => {
            format!("{subject}, and the trace cannot tell what else held it up.")
        }
        (Verdict::Undecided, _) => format!(
            "{subject}, and the trace cannot tell whether {} began that by computing too long, or \
             something else did, such as the network.",
            ranks(why.candidates.iter().copied(), why.candidates.len() as u32)
        ),
        _ if why.rank.is_none() => format!("{subject}, and is healthy."),
        _ => format!("{subject}, and nothing that it waited for ran unusually long."),
    }
}

/// The answer for one piece of work, whether or not its step was long.
pub(crate) fn overrun(why: &Why) -> String {
    let within = why.origin.as_ref().is_none_or(|origin| origin.step == Some(why.step));
    format!("{} step {}, {}.", if within { "In" } else { "Around" }, why.step, finding(why))
}

fn finding(why: &Why) -> String {
    let what = why.origin.as_ref().map(|origin| blame(origin, why.step));
    what.or(why.unexplained.as_ref().map(|lost| undecided(lost, &why.candidates)))
        .unwrap_or_default()
}

pub(crate) fn always_slow(slow: &[Cause]) -> Option<String> {
    let Cause { rank, node, region, excess_ns, ranks: all, .. } = slow.first()?;
    let mostly = if region.is_empty() { "" } else { ", mostly" };
    let who = match all {
        1 => format!("rank {rank} on node {node} is always slow: it"),
        _ => {
            let all = ranks(slow.iter().map(|own| own.rank), *all);
            format!("{all} are always slow: rank {rank} on node {node}")
        }
    };
    let (excess, region) = (time(*excess_ns), in_region(region));
    Some(format!("{who} computes {excess} a step longer than its peers{mostly}{region}"))
}

/// What became of some long steps of one kind, of which `why` explains one.
pub(crate) fn alike_steps(steps: &[u32], period: Option<u32>, why: &Why, listed: bool) -> String {
    let number = counted(steps.len() as u64, "long step");
    let (step, excess, causes) = (why.step, time(why.excess_ns), causes(why));
    let &[first, .., last] = steps else {
        let fate = if listed { "" } else { ", so it is not listed" };
        return format!(
            "No rank stalled in step {step}{fate}. It took {excess} more than usual{causes}."
        );
    };
    let when = spread(first, last, period);
    let fate = if listed { "are listed as one" } else { "are not listed" };
    format!(
        "{number} {when} {fate}, since no rank stalled in them. Step {step} took {excess} more than usual{causes}."
    )
}

pub(crate) fn long_shut_down(rank: RankId, length: Nanos) -> String {
    format!(
        "After the last step, rank {rank} held the job up for {} outside MPI. The trace cannot tell \
         whether it stalled, or did work of its own such as final output.",
        time(length)
    )
}

fn spread(first: u32, last: u32, period: Option<u32>) -> String {
    let every =
        period.map(|period| format!(", one in every {},", count(period))).unwrap_or_default();
    format!("from step {first} to {last}{every}")
}

fn undecided(lost: &Unexplained, candidates: &[RankId]) -> String {
    let (excess, op, region) = (time(lost.excess_ns), &lost.op, in_region(&lost.region));
    let who = ranks(candidates.iter().copied(), lost.candidates);
    let one_of = if candidates.len() > 1 { "one of " } else { "" };
    format!(
        "{} lost {excess} inside {op}{region}, and the trace cannot tell whether {one_of}{who} began \
         it, or something that it does not show, such as the network",
        counted(lost.ranks, "rank")
    )
}

fn causes(why: &Why) -> String {
    let parts: Vec<_> = why.causes.iter().take(2).map(cause).collect();
    if parts.is_empty() { String::new() } else { format!(": {}", parts.join(", and ")) }
}

fn blame(origin: &Origin, asked: Step) -> String {
    let Origin { rank, node, host, op, .. } = origin;
    let host = if *host == node.to_string() { String::new() } else { format!(" ({host})") };
    let (who, excess) = (format!("rank {rank} on node {node}{host}"), time(origin.excess_ns));
    let what = match origin.kind {
        OriginKind::Compute if origin.cause.is_some() => {
            format!("{who} was {} for {excess}", not_running(origin.cause))
        }
        OriginKind::Compute => format!("{who} computed {excess} too long"),
        OriginKind::Transfer => {
            format!("{who} lost {excess} to a slow transfer inside {op}")
        }
        OriginKind::Tracer => {
            format!("the tracer, not the program, took {excess} to flush its buffer on {who}")
        }
        OriginKind::Noise => format!("{who} lost {excess} to the scenario's jitter"),
        OriginKind::OffCpu => {
            let state = not_running(origin.cause);
            format!("{who} was {state} for {excess} inside an MPI call")
        }
    };
    let over = match origin.pieces {
        1 => String::new(),
        _ if origin.region.is_empty() => format!(" over {}", counted(origin.pieces, "piece")),
        _ => format!(" over {}, most", counted(origin.pieces, "piece")),
    };
    let when = match origin.step {
        Some(own) if own == asked => String::new(),
        None => " outside the steps".to_owned(),
        own => format!(" during {}", step(own)),
    };
    let (with, it) = match origin.companions {
        0 => (String::new(), "that"),
        others => (format!(", along with {}", counted(others, "other rank")), "them all"),
    };
    let gain = time(origin.gain_ns);
    format!(
        "{what}{over}{}{when}{with}; removing {it} gives back {gain}",
        in_region(&origin.region)
    )
}

fn cause(cause: &Cause) -> String {
    let (excess, region) = (time(cause.excess_ns), in_region(&cause.region));
    let ranks = match cause.ranks {
        1 => format!("on rank {}", cause.rank),
        ranks => format!("on {}, most on rank {}", counted(ranks, "rank"), cause.rank),
    };
    match cause.kind {
        CauseKind::MoreWork => format!(
            "{excess} went to more work{region} ({} on the critical path instead of {})",
            counted(cause.events, "event"),
            count(cause.usual_events)
        ),
        CauseKind::SeveralDelays => format!("{excess} went to several delays{region} {ranks}"),
        CauseKind::AllRanks => format!("{excess} was lost{region} on most ranks alike"),
        CauseKind::Bottleneck => {
            format!("{excess} went to waiting for the ordinary work of rank {}{region}", cause.rank)
        }
        CauseKind::SlowTransfers => format!("{excess} went to slow transfers{region}"),
        CauseKind::OneAfterAnother => format!(
            "{excess} went to {} working one after another{region}, as while a pipeline fills",
            counted(cause.ranks, "rank")
        ),
        CauseKind::Imbalance | CauseKind::AlwaysSlow => {
            format!("rank {} computes {excess} longer than its peers{region}", cause.rank)
        }
        CauseKind::ManySmallDelays => {
            format!("{excess} went to many small delays{region} {ranks}")
        }
    }
}

pub(crate) fn chain(chain: &[ChainEntry]) -> String {
    let [victim, .., last] = chain else {
        return chain
            .first()
            .map(|only| format!("No other rank waited for rank {} in this step.", only.rank))
            .unwrap_or_default();
    };
    let mut kinds = BTreeMap::<WaitKind, u32>::new();
    chain
        .iter()
        .filter_map(|entry| entry.wait)
        .for_each(|kind| *kinds.entry(kind).or_default() += 1);
    let kinds: Vec<_> = (kinds.into_iter())
        .map(|(kind, number)| match kind {
            WaitKind::LateSender => counted(number, "late sender"),
            WaitKind::LateReceiver => counted(number, "late receiver"),
            WaitKind::FullBuffers => counted(number, "send") + " held by full buffers",
            WaitKind::NoProgress => counted(number, "transfer") + " that needed a peer in MPI",
            WaitKind::Collective => counted(number, "collective"),
            WaitKind::CollectiveRelay => counted(number, "inner rank") + " of a collective's tree",
            WaitKind::Unlinked => counted(number, "call") + " that the trace does not link",
        })
        .collect();
    let steps = match last.step == victim.step {
        true => String::new(),
        false => format!(", from {} to {}", step(last.step), step(victim.step)),
    };
    let waits = counted(chain.len() as u64 - 1, "wait");
    format!(
        "{waits} led from rank {} to rank {}{steps}: {}.",
        last.rank,
        victim.rank,
        kinds.join(", ")
    )
}

pub(crate) fn reach(reach: &Reach, everyone: bool) -> String {
    let fate = match (reach.died_in_step, everyone) {
        (Some(_), _) => {
            format!("Slack had absorbed it by the end of {}.", step(reach.died_in_step))
        }
        (None, true) => "Nothing absorbed it.".to_owned(),
        (None, false) => format!(
            "It was still alive in {}, and was not followed further.",
            step(reach.followed_to_step)
        ),
    };
    if reach.ranks_hit == 0 {
        return format!("It delayed no other rank. {fate}");
    }
    let speed = reach
        .hops_per_second
        .map(|speed| format!(", one every {}", time(Nanos((1e9 / speed) as i64))));
    format!(
        "It delayed {}{} on {} by {} in all, {}{}. {fate}",
        if everyone && reach.ranks_hit > 1 { "all " } else { "" },
        counted(reach.ranks_hit, "other rank"),
        counted(reach.nodes_hit, "node"),
        time(reach.time_lost_ns),
        match (reach.spread_ns, counted(reach.hops, "hop")) {
            (Nanos::ZERO, hops) => format!("in {hops}"),
            (spread, hops) => format!("within {} and {hops}", time(spread)),
        },
        speed.unwrap_or_default()
    )
}

//! Answers as sentences. Every figure in one is also a field of its answer.

use std::collections::BTreeMap;

use ripplecast_trace::words::{count, counted, time};
use ripplecast_trace::{Nanos, Op, Step};

use crate::answer::{
    Cause, CauseKind, ChainEntry, Origin, OriginKind, Reach, Verdict, WaitKind, Why,
};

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

/// `period` is how often steps as long as this one recur, if they do.
pub(crate) fn answer(why: &Why, period: Option<usize>) -> String {
    let (duration, usual) = (time(why.duration_ns), time(why.usual_ns));
    let subject = match why.rank {
        Some(rank) if why.duration_ns.0 == 0 => {
            return format!("Rank {rank} waited for nobody in step {}.", why.step);
        }
        Some(rank) => format!("Rank {rank} waited {duration} in step {}", why.step),
        None if why.verdict == Verdict::AlwaysSlow => format!("Step {} took {duration}", why.step),
        None if why.origin.is_some() => {
            format!("Step {} took {duration} instead of {usual}", why.step)
        }
        None => format!("Step {} took {duration} against the usual {usual}", why.step),
    };
    match (why.verdict, &why.origin, &why.causes[..]) {
        (_, Some(origin), _) => format!("{subject} because {}.", blame(origin, why.step)),
        (Verdict::AlwaysSlow, _, [Cause { rank, node, region, excess_ns, .. }, others @ ..]) => {
            let others: String =
                others.iter().map(|other| format!(", as is rank {}", other.rank)).collect();
            let mostly = if region.is_empty() { "" } else { ", mostly" };
            format!(
                "{subject} with no stall, but rank {rank} on node {node} is always slow{others}: it \
                 computes {} a step longer than its peers{mostly}{}.",
                time(*excess_ns),
                in_region(region)
            )
        }
        (Verdict::NoSingleOrigin, _, causes) => {
            let parts: Vec<_> = causes.iter().take(2).map(cause).collect();
            let colon = if parts.is_empty() { "" } else { ": " };
            format!("{subject}, with no single origin{colon}{}.", parts.join(", and "))
        }
        _ => match period.filter(|_| why.rank.is_none()) {
            Some(period) => {
                format!("{subject}, and is healthy: such a step comes every {period} steps.")
            }
            None if why.rank.is_none() => format!("{subject}, and is healthy."),
            None => format!("{subject}, and nothing that it waited for ran unusually long."),
        },
    }
}

fn blame(origin: &Origin, asked: Step) -> String {
    let Origin { rank, node, host, op, .. } = origin;
    let host = if *host == node.to_string() { String::new() } else { format!(" ({host})") };
    let (who, excess) = (format!("rank {rank} on node {node}{host}"), time(origin.excess_ns));
    let what = match origin.kind {
        OriginKind::Compute => format!("{who} computed {excess} too long"),
        OriginKind::Transfer => {
            format!("{who} lost {excess} to a slow transfer inside {op}")
        }
        OriginKind::Tracer => {
            format!("the tracer, not the program, took {excess} to flush its buffer on {who}")
        }
        OriginKind::Noise => format!("{who} lost {excess} to the scenario's jitter"),
    };
    let when = match origin.step {
        Some(own) if own == asked => String::new(),
        own => format!(" during {}", step(own)),
    };
    let (with, it) = match origin.companions {
        0 => (String::new(), "that"),
        others => (format!(", along with {}", counted(others, "other rank")), "them all"),
    };
    let gain = time(origin.gain_ns);
    format!("{what}{}{when}{with}; removing {it} gives back {gain}", in_region(&origin.region))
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
        CauseKind::ManySmallDelays | CauseKind::AlwaysSlow => {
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

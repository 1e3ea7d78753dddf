//! Answers as sentences. Every figure in one is also a field of its answer.

use std::collections::{BTreeMap, BTreeSet};

use ripplecast_tile::GraphPlan;

use ripplecast_trace::words::{count, counted, time};
use ripplecast_trace::{Nanos, RankId, Step};

use crate::answer::{
    Cause, CauseKind, ChainEntry, Evidence, GainDoubt, GainTo, OffCpuCause, Origin, OriginKind,
    Reach, Reference, Unexplained, Verdict, WaitKind, Why,
};
use crate::listening::WORKED_OR_WAITED;

/// The most ranks that a sentence names.
const NAMED_RANKS: usize = 8;

/// What is true both of a rank that worked on, and of one that spun until its thread was done.
pub(crate) const BESIDE_IO: &str = "worked or spun while another of its threads waited for I/O";
pub(crate) fn step(step: Option<Step>) -> String {
    step.map_or_else(|| "outside the steps".to_owned(), |step| format!("step {step}"))
}

pub(crate) fn in_region(region: &str) -> String {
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

/// "all ranks of node 3" or "of nodes 3 and 5", if these are just those of some nodes that have several.
fn whole_nodes(plan: &GraphPlan, named: impl Iterator<Item = RankId>) -> Option<String> {
    let places = Vec::from_iter(named.map(|rank| plan.rank_node[rank.index()]));
    let nodes = BTreeSet::from_iter(places.iter().copied());
    let on_them = plan.rank_node.iter().filter(|node| nodes.contains(node)).count();
    let numbers = nodes.iter().map(|&node| RankId(plan.nodes[node as usize].id.0));
    (on_them == places.len() && nodes.len() < on_them).then(|| {
        format!("all ranks of {}", ranks(numbers, nodes.len() as u32).replacen("rank", "node", 1))
    })
}

pub(crate) fn not_running(cause: Option<OffCpuCause>) -> &'static str {
    match cause {
        Some(OffCpuCause::Preempted | OffCpuCause::SharedCore) => "preempted",
        Some(OffCpuCause::Stopped) => "stopped",
        Some(OffCpuCause::Sleeping) => "asleep",
        Some(OffCpuCause::PageFaults) => "taking page faults",
        Some(OffCpuCause::Io) => "waiting for I/O",
        Some(OffCpuCause::Tracer) => "held up by the recorder",
        Some(OffCpuCause::Running | OffCpuCause::ThreadIo | OffCpuCause::Listening) | None => {
            "not running"
        }
    }
}

pub(crate) fn answer(plan: &GraphPlan, why: &Why) -> String {
    let absorbed = why.absorbed.as_ref().map(|delay| {
        let lead = if why.verdict == Verdict::Healthy
            && delay.gain_doubt.is_none()
            && 4 * delay.gain_ns.0 < delay.excess_ns.0
        {
            "Slack absorbed a delay:"
        } else {
            "Meanwhile"
        };
        format!(" {lead} {}.", blame(plan, delay, why.step))
    });
    let further = further_stalls(plan, why).map(|stall| format!(" In that step, too, {stall}."));
    let doubt = why.doubt.as_ref().map(|doubt| format!(" {}", doubt.text));
    verdict(plan, why) + &String::from_iter(further.chain(absorbed).chain(doubt))
}

/// The stalls that made a step longer on top of the origin's, or of what all ranks lost, so that each has a part
/// of its excess.
pub(crate) fn further_stalls(plan: &GraphPlan, why: &Why) -> impl Iterator<Item = String> {
    let is_of_step =
        |origin: &&Origin| origin.gain_to == GainTo::Step && origin.kind != OriginKind::Noise;
    let is_delay =
        |it: &Cause| matches!(it.kind, CauseKind::SeveralDelays | CauseKind::ManySmallDelays);
    let is_shared =
        why.verdict == Verdict::NoSingleOrigin && !why.causes.iter().take(2).any(is_delay);
    let left_ns = why
        .origin
        .as_ref()
        .filter(is_of_step)
        .map_or(if is_shared { why.excess_ns.0 } else { 0 }, |origin| {
            (why.excess_ns - origin.gain_ns).0
        });
    let sizes_ns = why.least_gain_ns.0.max(why.excess_ns.0 / 8)..=2 * left_ns;
    let further =
        why.runners_up.iter().filter(is_of_step).filter(move |it| sizes_ns.contains(&it.gain_ns.0));
    further.map(|origin| blame(plan, origin, why.step))
}

fn verdict(plan: &GraphPlan, why: &Why) -> String {
    let (step, duration, usual) = (why.step, time(why.duration_ns), time(why.usual_ns));
    let origin = why.origin.as_ref();
    let again = origin
        .and_then(|origin| origin.recurrence)
        .map(|again| format!(" It happens {again}."))
        .unwrap_or_default();
    let listens = |rank| plan.listened_by(rank).is_any();
    let waiter = |rank| match listens(rank) {
        true => format!("Rank {rank}, or only its listening thread,"),
        false => format!("Rank {rank}"),
    };
    let subject = match why.rank {
        Some(rank) if why.duration_ns.0 == 0 && listens(rank) => {
            return format!(
                "Rank {rank} waited for nobody in step {step}, or only for its listening thread, in time \
                 that counts as compute."
            );
        }
        Some(rank) if why.duration_ns.0 == 0 => {
            return format!("Rank {rank} waited for nobody in step {step}.");
        }
        Some(rank) if why.usual_step.is_some() => {
            format!("{} waited {duration} in step {step} against the usual {usual}", waiter(rank))
        }
        Some(rank) => format!("{} waited {duration} in step {step}", waiter(rank)),
        None if why.usual_step.is_none() && why.excess_ns.0 == 0 => {
            format!("Step {step} took {duration}")
        }
        None if why.verdict == Verdict::Origin
            && why.causes.is_empty()
            && origin.is_some_and(|it| it.gain_to != GainTo::Run) =>
        {
            format!("Step {step} took {duration} instead of {usual}")
        }
        None if why.usual_step.is_none() => {
            format!("Step {step} took {duration} instead of {usual}")
        }
        None => format!("Step {step} took {duration} against the usual {usual}"),
    };
    match (why.verdict, origin, &why.causes[..]) {
        // Another role's work is no fault, so it never comes before one, however long it is.
        (_, Some(origin), [first, ..])
            if first.kind == CauseKind::Bottleneck && first.excess_ns > origin.gain_ns =>
        {
            format!("{subject}: {}.{again} Besides, {}.", blame(plan, origin, step), cause(first))
        }
        (_, Some(origin), [first, ..])
            if first.excess_ns
                > if origin.gain_to == GainTo::Run {
                    origin.excess_ns + origin.excess_ns
                } else if origin.gain_doubt.is_some() {
                    origin.excess_ns
                } else {
                    origin.gain_ns
                } =>
        {
            format!("{subject}: {}. Besides, {}.{again}", cause(first), blame(plan, origin, step))
        }
        (_, Some(origin), _) if origin.gain_to == GainTo::Run => {
            format!("{subject}, and meanwhile {}.{again}", blame(plan, origin, step))
        }
        (_, Some(origin), _) => format!("{subject} because {}.{again}", blame(plan, origin, step)),
        (Verdict::Undecided | Verdict::Imbalance, _, []) if why.doubt.is_some() => {
            format!("{subject}.")
        }
        (Verdict::Undecided, ..) => format!("{subject}: {}.", finding(plan, why)),
        (Verdict::AlwaysSlow, _, all) => {
            let (slow, rest) = all
                .split_at(all.partition_point(|cause| cause.kind == CauseKind::AlwaysSlow).max(1));
            let besides = rest
                .first()
                .map(|first| format!(" Besides, {}.", cause(first)))
                .unwrap_or_default();
            format!(
                "{subject} with no stall, but {}.{besides}",
                always_slow(plan, slow).unwrap_or_default()
            )
        }
        (Verdict::Imbalance, _, [uneven, ..]) => {
            format!("{subject} with no stall, but the work is uneven: {}.", cause(uneven))
        }
        (Verdict::NoSingleOrigin, ..) => {
            format!("{subject}, with no single origin{}.", causes(why))
        }
        _ => {
            let (bound, least) = (time(why.bound_ns), time(why.least_gain_ns));
            let always = why
                .causes
                .first()
                .map(|it| format!(" As in every step, {}.", cause(it)))
                .unwrap_or_default();
            let within = why.usual_step.map(|_| format!("it is less than {bound} longer, and "));
            format!(
                "{subject}, and {}is healthy: {}no delay beyond the ranks' scatter of {:.0}% cost it {least} or more.{always}",
                if why.rank.is_some() { "that " } else { "" },
                within.unwrap_or_default(),
                100. * why.scatter_share
            )
        }
    }
}

/// The answer for one incident, whether or not its step was long.
pub(crate) fn incident(plan: &GraphPlan, why: &Why) -> String {
    let within = why.origin.as_ref().is_none_or(|origin| origin.step == Some(why.step));
    format!("{} step {}, {}.", if within { "In" } else { "Around" }, why.step, finding(plan, why))
}

fn finding(plan: &GraphPlan, why: &Why) -> String {
    let what = why.origin.as_ref().map(|origin| blame(plan, origin, why.step));
    what.or(why.unexplained.as_ref().map(|lost| undecided(lost, &why.candidates)))
        .unwrap_or_default()
}

pub(crate) fn always_slow(plan: &GraphPlan, slow: &[Cause]) -> Option<String> {
    let Cause { rank, node, region, excess_ns, ranks: all, .. } = slow.first()?;
    if slow[0].kind == CauseKind::Bottleneck {
        return Some(format!(
            "rank {rank} on node {node} computes {} a step longer than most ranks. Its compute lies in \
             other regions than theirs, so it may have other work",
            time(*excess_ns)
        ));
    }
    let mostly = if region.is_empty() { "" } else { ", mostly" };
    let ends = slow
        .iter()
        .map(|it| it.slow_steps)
        .reduce(|a, b| a.zip(b).map(|(a, b)| [a[0].min(b[0]), a[1].max(b[1])]));
    let when = ends?
        .map_or("always slow".into(), |[first, last]| format!("slow in steps {first}..{last}"));
    let who = match all {
        1 => format!("rank {rank} on node {node} is {when}: it"),
        _ => {
            let slow = || slow.iter().map(|own| own.rank);
            let all = whole_nodes(plan, slow()).unwrap_or_else(|| ranks(slow(), *all));
            format!("{all} are {when}: rank {rank} on node {node}")
        }
    };
    let (excess, region) = (time(*excess_ns), in_region(region));
    Some(format!("{who} computes {excess} a step longer than its peers{mostly}{region}"))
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

/// What an origin's excess is measured against. A rank's steady level above its peers is no part of it.
fn reference(origin: &Origin) -> &'static str {
    let is_of_peers = |evidence: &Evidence| {
        let above_ns = (evidence.spent_ns - evidence.reference_ns).0;
        evidence.reference == Reference::Peers
            && 20 * (above_ns - evidence.excess_ns.0).abs() < above_ns
    };
    if origin.evidence.first().is_some_and(is_of_peers) { "its peers" } else { "usual" }
}

fn blame(plan: &GraphPlan, origin: &Origin, asked: Step) -> String {
    let Origin { rank, node, host, op, .. } = origin;
    let host = if *host == node.to_string() { String::new() } else { format!(" ({host})") };
    // Of a stretch of steps, the table has the mean.
    let is_mean =
        origin.evidence.first().is_some_and(|it| it.steps.iter().any(|[first, last]| first < last));
    let excess = time(origin.excess_ns) + if is_mean { " a step" } else { "" };
    let who = format!("rank {rank} on node {node}{host}");
    let kinds = BTreeSet::from_iter(
        origin
            .evidence
            .iter()
            .filter(|it| 16 * it.excess_ns.0 >= origin.excess_ns.0)
            .map(|it| it.time),
    );
    let what = match origin.kind {
        OriginKind::Tracer if kinds.len() > 1 => {
            format!("{who} lost {excess}, mostly while the tracer flushed its buffer,")
        }
        OriginKind::OffCpu if kinds.len() > 1 => {
            format!("{who} lost {excess}, mostly while it was {},", not_running(origin.cause))
        }
        _ if kinds.len() > 1 => format!("{who} lost {excess}"),
        OriginKind::Compute if origin.cause == Some(OffCpuCause::Running) => {
            format!(
                "{who} stayed on its processor and computed {excess} longer than {}",
                reference(origin)
            )
        }
        OriginKind::Compute if origin.cause == Some(OffCpuCause::ThreadIo) => {
            format!("{who} {BESIDE_IO}, and took {excess} longer than {}", reference(origin))
        }
        OriginKind::Compute if origin.cause == Some(OffCpuCause::Listening) => {
            format!("{who} {WORKED_OR_WAITED}, and took {excess} longer than {}", reference(origin))
        }
        OriginKind::Compute if origin.cause.is_some() => {
            format!("{who} was {} for {excess}", not_running(origin.cause))
        }
        OriginKind::Io => format!("{who} lost {excess} inside {op}"),
        OriginKind::Compute => format!("{who} computed {excess} longer than {}", reference(origin)),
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
        others => {
            let all = origin.companion_ranks.iter().copied().chain([*rank]);
            let nodes =
                whole_nodes(plan, all).filter(|_| origin.companion_ranks.len() == others as usize);
            (
                format!(", along with {}", nodes.unwrap_or_else(|| counted(others, "other rank"))),
                "them all",
            )
        }
    };
    let gain = match (origin.kind, origin.gain_to, time(origin.gain_ns)) {
        (OriginKind::Noise, ..) => String::new(),
        (_, _, gain) if let Some(doubt) = origin.gain_doubt => {
            let but = match doubt {
                GainDoubt::Polling => "it keeps the pauses between polls",
                GainDoubt::TaskFarm => "it keeps who did which task",
                GainDoubt::Clocks => "the clocks are estimated",
                GainDoubt::Unmodelled => "the trace has waits that are not modelled",
                GainDoubt::FoundSteps => "the steps were found from the calls",
            };
            format!(
                "; a replay without {it} gains {gain}, but {but}, so the job may have lost more"
            )
        }
        (_, GainTo::Run, gain) => format!("; removing {it} gives the run back {gain}"),
        (_, _, gain) => format!("; removing {it} gives back {gain}"),
    };
    let unless = origin.unless_worked.map_or(String::new(), |rank| {
        format!(", unless rank {rank} worked all the while that its listening thread waited")
    });
    format!("{what}{over}{}{when}{with}{gain}{unless}", in_region(&origin.region))
}

fn cause(cause: &Cause) -> String {
    let (excess, region) = (time(cause.excess_ns), in_region(&cause.region));
    let ranks = match cause.ranks {
        1 => format!("on rank {}", cause.rank),
        ranks => format!("on {}, most on rank {}", counted(ranks, "rank"), cause.rank),
    };
    match cause.kind {
        CauseKind::WorkOrStall if cause.usual_events == 0 => {
            format!(
                "{excess} went to work or a stall{region} {ranks}, which runs too seldom to tell"
            )
        }
        CauseKind::WorkOrStall => {
            format!("{excess} went to more work or a stall{region} {ranks}, at a fixed period")
        }
        CauseKind::MoreWork if cause.events <= cause.usual_events => {
            format!("{excess} went to more work{region}, which is heavier at a fixed period")
        }
        CauseKind::MoreWork if cause.usual_events == 0 => {
            let alone = if cause.ranks == 1 {
                format!(", with rank {} last", cause.rank)
            } else {
                String::new()
            };
            format!("{excess} went to work{region} that the usual step does not wait for{alone}")
        }
        CauseKind::MoreWork => format!(
            "{excess} went to more work{region} ({} on the critical path instead of {})",
            counted(cause.events, "event"),
            count(cause.usual_events)
        ),
        CauseKind::SeveralDelays if cause.events == 1 => {
            format!("{excess} went to a delay{region} {ranks}")
        }
        CauseKind::SeveralDelays => format!("{excess} went to several delays{region} {ranks}"),
        CauseKind::AllRanks if cause.ranks == 1 => {
            format!("{excess} was lost{region}, which one rank ran")
        }
        CauseKind::AllRanks => format!("{excess} was lost{region} on most ranks alike"),
        CauseKind::Bottleneck => {
            format!("{excess} went to the work of rank {}{region}", cause.rank)
        }
        CauseKind::Polling => format!(
            "{excess} went to polling{region} after a message was sent, in pauses or while it travelled"
        ),
        CauseKind::Io => format!("{excess} went to file calls{region}"),
        CauseKind::Noise => format!("{excess} went to the scenario's jitter{region} {ranks}"),
        CauseKind::UnmodelledCalls => {
            format!("{excess} went to calls that are not modelled{region}")
        }
        CauseKind::SlowTransfers => format!("{excess} went to slow transfers{region}"),
        CauseKind::UsualTransfers => {
            format!(
                "{excess} went to waiting for transfers{region} that are not seen to be slower than usual"
            )
        }
        CauseKind::OneAfterAnother if cause.ranks == 1 => {
            format!("{excess} went to work{region} that is usually done beside other work")
        }
        CauseKind::OneAfterAnother => format!(
            "{excess} went to {} working one after another{region}, as while a pipeline fills",
            counted(cause.ranks, "rank")
        ),
        CauseKind::AlwaysSlow if cause.slow_steps.is_none() => {
            format!("rank {} always computes {excess} a step longer than its peers", cause.rank)
        }
        CauseKind::AlwaysSlow | CauseKind::Imbalance => {
            format!("rank {} computes {excess} longer than its peers{region}", cause.rank)
        }
        CauseKind::ManySmallDelays => {
            format!("{excess} went to many small delays{region} {ranks}")
        }
    }
}

pub(crate) fn chain(chain: &[ChainEntry], reach: Option<&Reach>) -> String {
    let (victim, last) = match (chain, reach) {
        ([], _) => return String::new(),
        ([victim, .., last], _) => (victim, last),
        ([only], Some(Reach { ranks_hit: 0, .. })) => {
            return format!(
                "No other rank waited for a tenth or more of the delay of rank {} in this step.",
                only.rank
            );
        }
        ([only], _) => {
            return format!("No chain of waits could be traced from rank {}.", only.rank);
        }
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
            WaitKind::Transfer => counted(number, "transfer") + " under way",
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
    let fate = match reach.died_in_step {
        Some(step) => format!("Slack had absorbed it by the end of step {step}."),
        None if reach.is_partial => {
            let until = reach.followed_to_step.map(|step| format!(" in step {step}"));
            format!(
                "It was still alive{}, and was not followed further.",
                until.unwrap_or_default()
            )
        }
        None => "Nothing absorbed it.".to_owned(),
    };
    let [at_least, so_far] = if reach.is_partial { ["at least ", " so far"] } else { [""; 2] };
    if reach.ranks_hit == 0 {
        return format!("It delayed no other rank{so_far}. {fate}");
    }
    let speed = reach
        .hops_per_second
        .map(|speed| format!(", one every {}", time(Nanos((1e9 / speed) as i64))));
    format!(
        "It delayed {}{} on {} by {at_least}{} in all, {}{}. {fate}",
        match (everyone, reach.ranks_hit) {
            (false, _) => at_least,
            (true, 1) => "",
            (true, _) => "all ",
        },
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

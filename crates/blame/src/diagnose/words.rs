//! Findings in words. Every figure is a field of the finding, or a sum over its evidence.

use itertools::Itertools;
use ripplecast_tile::{Phase, RegionId};
use ripplecast_trace::Nanos;
use ripplecast_trace::words::{count, counted, ranks, time};

use super::bottlenecks::Waiter;
use super::case::Case;
use super::thresholds::LEAST_PARTS;
use crate::answer::{
    Diagnosis, Evidence, Finding, FindingKind, OffCpuCause, Outside, Reference, TimeSpent,
};

/// An ordinary cost of so many times all that was lost comes first.
const DWARFING: i64 = 10;

fn sum(evidence: &[Evidence], of: fn(&Evidence) -> i64) -> i64 {
    evidence.iter().map(of).sum()
}

/// Whether some evidence is to be read for each piece, since the numbers of pieces differ.
fn goes_by_pieces(evidence: &[Evidence]) -> bool {
    let [pieces, theirs] =
        [sum(evidence, |it| it.pieces as i64), sum(evidence, |it| it.reference_pieces as i64)];
    evidence.iter().all(|it| it.time == TimeSpent::Polling) && pieces != theirs
}

/// The time spent as a share of its reference.
pub(super) fn pace(evidence: &[Evidence]) -> f64 {
    let pace = sum(evidence, |it| it.spent_ns.0) as f64
        / sum(evidence, |it| it.reference_ns.0).max(1) as f64;
    match goes_by_pieces(evidence) {
        true => {
            pace * sum(evidence, |it| it.reference_pieces as i64) as f64
                / sum(evidence, |it| it.pieces as i64) as f64
        }
        false => pace,
    }
}

fn percent(pace: f64) -> String {
    format!("{}%", count((100. * (pace - 1.)).round() as u64))
}

/// Whole nodes as nodes, and otherwise ranks. Also whether they are several.
pub(super) fn who(case: &Case, finding: &Finding) -> (String, bool) {
    let nodes = finding.ranks.iter().map(|rank| case.plan.rank_node[rank.index()]).unique();
    let (named, on_them) =
        (finding.ranks.len(), nodes.map(|node| case.node_sizes[node as usize]).sum::<usize>());
    let of_nodes = || ranks(finding.nodes.iter().map(|node| node.0)).replacen("rank", "node", 1);
    let is_wide = finding.nodes.len() < case.plan.nodes.len() && named > 2 * finding.nodes.len();
    match named {
        3.. if named == case.plan.ranks() as usize && finding.kind != FindingKind::Slowdown => {
            ("all ranks".into(), true)
        }
        _ if named == on_them
            && (finding.nodes.len() + 1..case.plan.ranks() as usize).contains(&named) =>
        {
            (of_nodes(), finding.nodes.len() > 1)
        }
        8.. if is_wide
            && finding.kind.is_fault()
            && finding.kind != FindingKind::Slowdown
            && 2 * named > on_them =>
        {
            (format!("{} of {}", counted(named as u64, "rank"), of_nodes()), true)
        }
        _ => (ranks(finding.ranks.iter().map(|rank| rank.0)), named > 1),
    }
}

pub(super) fn place(finding: &Finding) -> String {
    finding.region.as_ref().map_or(String::new(), |name| format!(" in {name}"))
}

/// The steps of some evidence.
fn steps_of(evidence: &[Evidence]) -> usize {
    evidence
        .iter()
        .flat_map(|it| &it.steps)
        .flat_map(|&[first, last]| first..=last)
        .unique()
        .count()
}

pub(super) fn during(case: &Case, finding: &Finding) -> String {
    let (Some(first), Some(last)) = (finding.first_step, finding.last_step) else {
        return match finding.evidence.first().and_then(|evidence| evidence.outside) {
            Some(Outside::StartUp) => ", before the first step".into(),
            Some(Outside::ShutDown) => ", after the last step".into(),
            _ => String::new(),
        };
    };
    let all = &case.plan.groups[finding.group as usize].steps;
    let before = Phase(
        case.plan.groups[finding.group as usize].start_up.0
            + all.partition_point(|&step| step < first) as u32,
    );
    let within =
        all.partition_point(|&step| step <= last) - all.partition_point(|&step| step < first);
    let hit = finding.steps.iter().map(|[first, last]| (last - first + 1) as usize).sum::<usize>();
    match (finding.period, Some(&first) == all.first(), Some(&last) == all.last()) {
        _ if first == last => format!(", in step {first}"),
        _ if hit == 2 => format!(", in steps {first} and {last}"),
        (Some(period), ..) => format!(", every {period} steps from {first} to {last}"),
        _ if hit < within => format!(", in {} of {first}..{last}", counted(hit as u64, "step")),
        (_, true, true) => ", throughout".into(),
        // The first of the judged steps need not be where it began.
        (_, false, true) if case.steps.is_none() || case.judges(before.0) => {
            format!(", from step {first} on")
        }
        _ => format!(", in steps {first}..{last}"),
    }
}

/// By how much the evidence lies above its reference: a share if it lasts, and otherwise a time.
fn amount(finding: &Finding) -> String {
    let evidence = &finding.evidence[..];
    let (pace, steps) = (pace(evidence), steps_of(evidence) as i64);
    let lasts = matches!(finding.kind, FindingKind::Slow | FindingKind::Slowdown)
        && steps != 1
        && pace < 10.;
    let up_to = if finding.least.is_some() { "up to " } else { "" };
    if goes_by_pieces(evidence) {
        return format!("{up_to}{} a piece", percent(pace));
    }
    let more_ns = sum(evidence, |it| it.spent_ns.0 - it.reference_ns.0);
    match finding.least.map(|least| least.spent_ns.0 as f64 / least.reference_ns.0.max(1) as f64) {
        Some(least) if lasts && percent(least) != percent(pace) => {
            format!("{} to {}", percent(least), percent(pace))
        }
        _ if lasts => percent(pace),
        _ if steps > 1 => format!("{up_to}{} a step", time(Nanos(more_ns / steps))),
        _ => format!("{up_to}{}", time(Nanos(more_ns))),
    }
}

/// `is_unmodelled` says that it lies in calls of which the trace has only the time.
pub(super) fn loss(case: &Case, finding: &Finding, is_unmodelled: bool) -> String {
    let ((who, several), place, during) =
        (who(case, finding), place(finding), during(case, finding));
    let Some(evidence) = finding.evidence.first() else {
        return format!("{who} lost time{during}");
    };
    let (amount, [their, was]) =
        (amount(finding), if several { ["their", "were"] } else { ["its", "was"] });
    let than = match evidence.reference {
        Reference::Usual => {
            match finding.evidence.iter().max_by_key(|it| it.excess_ns).and_then(|it| it.usual_step)
            {
                Some(step) => format!("than in a usual step (such as step {step})"),
                None => "than in a usual step".to_owned(),
            }
        }
        Reference::Piece if finding.kind == FindingKind::Slow => {
            format!("than {their} peers for each task")
        }
        Reference::Piece => format!(
            "than usual in {}",
            counted(sum(&finding.evidence, |it| it.pieces as i64) as u64, "piece")
        ),
        _ => format!("than {their} peers"),
    };
    let state = crate::why::words::not_running(finding.cause);
    let who = match finding.kind {
        FindingKind::Communication => {
            let is_shared =
                evidence.reference != Reference::Peers || evidence.time == TimeSpent::Transfers;
            let is_polled =
                |it: &RegionId| case.plan.regions[it.index()].path == evidence.region_path;
            let like = match evidence.rank {
                _ if is_unmodelled => ", and the trace does not say why".to_owned(),
                _ if evidence.time == TimeSpent::Calls
                    && case.table.polled.iter().any(is_polled) =>
                {
                    ", as on a slower network or if ranks sleep between polls".to_owned()
                }
                Some(rank) if !is_shared => format!(", most of all on rank {}", rank.0),
                _ => ", as on a slower network".to_owned(),
            };
            let what =
                if is_unmodelled { "calls that are not modelled" } else { "calls and transfers" };
            return format!(
                "{what} took {amount} longer {}{place}{during}{like}",
                match evidence.reference {
                    Reference::Usual => "than in the usual step",
                    Reference::Piece => "than usual",
                    _ => "on some ranks than on their peers",
                }
            );
        }
        FindingKind::Slowdown | FindingKind::Io
            if finding.ranks.len() == case.plan.ranks() as usize =>
        {
            "most ranks".to_owned()
        }
        FindingKind::Slowdown | FindingKind::Io if several => format!("most of {who}"),
        _ => who,
    };
    match evidence.time {
        TimeSpent::OffCpu | TimeSpent::Tracer => {
            format!("{who} {was} {state} for {amount}{place}{during}")
        }
        TimeSpent::Calls | TimeSpent::Transfers => {
            format!("{who} spent {amount} longer {than} inside calls{place}{during}")
        }
        TimeSpent::Files => {
            format!("{who} spent {amount} longer {than} in file calls{place}{during}")
        }
        TimeSpent::Polling => {
            format!("{who} took {amount} longer {than} between polls{place}{during}")
        }
        TimeSpent::Compute if finding.evidence.iter().all(|it| it.reference == Reference::None) => {
            let whose = if evidence.rank.is_some() {
                format!("{their} peers do")
            } else {
                "the usual step does".into()
            };
            format!("{who} spent {amount} on work{place} that {whose} not have{during}")
        }
        TimeSpent::Compute if finding.cause == Some(OffCpuCause::ThreadIo) => {
            let beside = crate::why::words::BESIDE_IO.replace("its", their);
            format!("{who} {beside}, and took {amount} longer {than}{place}{during}")
        }
        TimeSpent::Compute if finding.cause == Some(OffCpuCause::Listening) => {
            let either = crate::listening::WORKED_OR_WAITED.replace("its", their);
            format!("{who} {either}, and took {amount} longer {than}{place}{during}")
        }
        TimeSpent::Compute if finding.cause.is_some() => {
            format!("{who} {was} {state}, and took {amount} longer {than}{place}{during}")
        }
        TimeSpent::Compute => format!("{who} computed {amount} longer {than}{place}{during}"),
    }
}

pub(super) fn polled_longer(case: &Case, finding: &Finding) -> String {
    format!(
        "most ranks polled more often than in the usual step{}{}: messages came later, as on a slower network, or \
         only just missed a poll",
        place(finding),
        during(case, finding)
    )
}

pub(super) fn turned_slow(case: &Case, finding: &Finding) -> String {
    let ((who, several), evidence) = (who(case, finding), &finding.evidence[..]);
    let step_ns = sum(evidence, |it| it.excess_ns.0) / steps_of(evidence).max(1) as i64;
    let [up_to, their] = if several { ["up to ", "their"] } else { ["", "its"] };
    format!(
        "{who} computed {up_to}{} a step longer than at {their} own pace in other steps{}{}",
        time(Nanos(step_ns)),
        place(finding),
        during(case, finding)
    )
}

/// `is_seldom` says that it has too few pieces to know their usual length.
pub(super) fn bottleneck(
    case: &Case,
    finding: &Finding,
    waiter: Waiter,
    is_seldom: bool,
) -> String {
    let (who, place) = (who(case, finding).0, place(finding));
    let work = match is_seldom {
        true => format!("work or a stall of {who}{place}, which runs too seldom to tell"),
        false => format!("the work of {who}{place}, which is heavy or runs slowly"),
    };
    match waiter {
        Waiter::EachOther => {
            format!("ranks wait for each other's work{place}, which few of them do at a time")
        }
        Waiter::Others => format!("the others wait for {work}"),
        Waiter::Run => format!("the run's length is set by {work}"),
    }
}

/// `in_turn` says that it lies in single steps of changing ranks.
pub(super) fn imbalance(case: &Case, finding: &Finding, in_turn: bool) -> String {
    let (who, place) = (who(case, finding).0, place(finding));
    let excess = time(Nanos(sum(&finding.evidence, |it| it.excess_ns.0)));
    let shape = if in_turn {
        "from step to step, as many ranks take longer in turn"
    } else {
        "from rank to rank"
    };
    format!(
        "the load{place} is uneven {shape}: {who} computed up to {excess} more than the median rank in all"
    )
}

pub(super) fn slow_majority(case: &Case, finding: &Finding, pace: f64) -> String {
    format!(
        "{} computed at least {} longer than the few other peers, throughout: most ranks are slower, or \
         those few have less work",
        who(case, finding).0,
        percent(pace)
    )
}

pub(super) fn heavy_majority(case: &Case, finding: &Finding, pace: f64) -> String {
    format!(
        "{} usually computed at least {} longer than the ranks with other work that step with them: they \
         are slower, or the work is shared unevenly",
        who(case, finding).0,
        percent(pace)
    )
}

pub(super) fn file_calls(case: &Case, finding: &Finding) -> String {
    format!(
        "file calls of {}{}, without waiting for late ranks",
        who(case, finding).0,
        place(finding)
    )
}

/// Whether it is measured against no reference.
fn is_ordinary(finding: &Finding) -> bool {
    matches!(finding.kind, FindingKind::Communication | FindingKind::Io | FindingKind::Imbalance)
        && finding.evidence.is_empty()
        && finding.first_step.is_none()
}

fn capitalised(text: &str) -> String {
    let mut letters = text.chars();
    letters.next().into_iter().flat_map(char::to_uppercase).chain(letters).collect()
}

/// `mended` counts the findings that make up the diagnosis's gain, and `lead` is the one to begin with.
pub(super) fn answer(diagnosis: &Diagnosis, (mended, lead): (usize, Option<usize>)) -> String {
    let Diagnosis { total_ns, judged_ns, lost_ns, gain_ns, unexplained_ns, findings, .. } =
        diagnosis;
    let share = |part: Nanos| {
        format!("{} ({:.1}%)", time(part), 100. * part.0 as f64 / judged_ns.0.max(1) as f64)
    };
    let took = match diagnosis.steps {
        Some([first, last]) => format!("Steps {first}..{last} took {}", time(*judged_ns)),
        None => format!("The run took {}", time(*total_ns)),
    };
    let lead = lead.map(|at| &findings[at]);
    let doubt = diagnosis.doubt.as_ref().map_or(String::new(), |doubt| format!(" {}", doubt.text));
    let is_left = unexplained_ns.0 * LEAST_PARTS >= judged_ns.0.max(1);
    let more = diagnosis.more_work.as_ref().map_or(String::new(), |more| {
        let place = more.region_path.as_ref().and_then(|path| path.rsplit('/').next());
        let place = place.map_or(String::new(), |name| format!(", most in {name}"));
        format!(
            " About {} went to more pieces of work than the usual step has{place}.",
            share(more.extra_ns)
        )
    });
    let majority =
        findings.iter().find(|it| it.kind == FindingKind::Imbalance && it.least.is_some());
    let unmended = |finding: &Finding| {
        let how = if finding.kept_ns.is_some() {
            "If they are slower, mending them"
        } else {
            "Evening that out"
        };
        let majority = format!("{}. {how} would give back about", capitalised(&finding.text));
        let what = match finding.kind {
            FindingKind::Imbalance if finding.least.is_some() => &majority,
            FindingKind::Io => "File calls take",
            FindingKind::Imbalance => "Balancing each step's load would give back",
            _ => "Communication takes",
        };
        let range = finding.gain_range_ns.map_or(String::new(), |[least, most]| {
            format!(" in the replay, and {} to {} in the real job", time(least), time(most))
        });
        format!(" {what} {}{range}.", share(finding.farm_gain_ns.unwrap_or(finding.gain_ns)))
    };
    let Some(lead) = lead else {
        let bar = percent(1. + diagnosis.bound.share);
        let other = if majority.is_some() { "other " } else { "" };
        let largest = majority
            .or(findings.first())
            .filter(|it| it.kind == FindingKind::Imbalance || 10 * it.gain_ns.0 >= judged_ns.0);
        let largest = largest.map_or(String::new(), unmended);
        return match is_left {
            true => format!(
                "{took}, and lost {} to small delays that no one finding explains.{more}{largest}{doubt}",
                share(*lost_ns)
            ),
            false if diagnosis.doubt.is_some() => format!("{took}.{doubt}{more}{largest}"),
            false => format!(
                "{took}.{more}{largest} No {other}fault was found, and under 1% of it was lost to ranks that \
                 were over {bar} slower than their peers or to steps that stand out from the usual one."
            ),
        };
    };
    let which = if mended == 1 { "that".to_owned() } else { format!("{mended} findings") };
    let left = if is_left {
        format!(", and {} is unexplained", share(*unexplained_ns))
    } else {
        String::new()
    };
    let lost = format!("{} against the median rank and the usual step", time(*lost_ns));
    // What mending some steps' losses gives the run may lie outside those steps.
    let is_theirs = diagnosis.steps.is_none()
        || gain_ns <= judged_ns && findings.iter().all(|it| it.judged_cost_ns.is_none());
    let gain =
        if is_theirs { share(*gain_ns) } else { format!("{} of the whole run", time(*gain_ns)) };
    let sums = match findings.iter().any(|it| it.gain_range_ns.is_some()) {
        true => {
            format!("{took}. By its replay it lost {lost}, and mending {which} gives back {gain}")
        }
        false => format!("{took}, and lost {lost}. Mending {which} would give back {gain}"),
    };
    let range = lead.gain_range_ns.map_or(String::new(), |[least, most]| {
        let job = match lead.farm_gain_ns {
            Some(_) => "With the farm's tasks dealt anew, the job",
            None => "The real job",
        };
        let from = if mended == 1 { "" } else { " from the first" };
        format!(" {job} would gain {} to {}{from}.", time(least), time(most))
    });
    // What is no lost time may still cost more than all that is.
    let largest = findings
        .first()
        .filter(|it| it.gain_ns.0 > 2 * gain_ns.0.max(lead.shown_gain_ns().0) && is_ordinary(it));
    let larger = majority.filter(|it| it.gain_ns > *gain_ns).or(largest);
    let found_ns = gain_ns.0.max(lead.shown_gain_ns().0);
    let dwarfs = larger.is_some_and(|it| it.gain_ns.0 > DWARFING * found_ns);
    let larger = larger.map_or(String::new(), unmended);
    match dwarfs {
        true => format!(
            "{} Besides, {}. {sums}{left}.{range}{more}{doubt}",
            larger.trim_start(),
            lead.text
        ),
        false => format!("{}. {sums}{left}.{range}{more}{larger}{doubt}", capitalised(&lead.text)),
    }
}

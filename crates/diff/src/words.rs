//! A diff in words.

use itertools::Itertools;
use ripplecast_trace::Nanos;
use ripplecast_trace::words::{count, counted, ranks, time};
use ripplecast_wire::{Diff, DiffCause, DiffFinding, FindingKind};

use crate::answer::nanos;
use crate::change::Change;
use crate::factors::Factors;
use crate::plan::Price;
use crate::summary::{Kind, RankTime, SeriesKey, Steps, TraceSummary};
use crate::thresholds::{LEAST_RANK_SHARE, LISTED_SHARE};
use crate::{NEW, OLD, Plan, SIDES, Source};

const NAMED_HOSTS: usize = 3;
const NAMED_REGIONS: usize = 3;
/// A larger factor is hard to read as a percentage.
const FAR_LONGER: f64 = 11.;
/// Other causes are mentioned from one part in so many of a finding's own change.
const OTHER_PARTS: i64 = 10;
/// What is unexplained is worth a sentence from one part in so many of the change.
const UNEXPLAINED_PARTS: i64 = 5;
/// So is a change of start-up and shut-down, from one in so many of the run.
const OUTSIDE_PARTS: i64 = 20;

fn size(ns: Nanos) -> String {
    time(Nanos(ns.0.abs()))
}

fn nodes(finding: &DiffFinding) -> String {
    let nodes = ranks(finding.nodes.iter().map(|node| node.0)).replacen("rank", "node", 1);
    let is_news = |(host, node): (&String, _)| !host.is_empty() && *host != format!("{node}");
    match finding.hosts.len() <= NAMED_HOSTS
        && finding.hosts.iter().zip(&finding.nodes).all(is_news)
    {
        true => format!("{nodes} ({})", finding.hosts.join(", ")),
        false => nodes,
    }
}

/// Whole nodes as nodes, and otherwise ranks.
fn who(run: &TraceSummary, finding: &DiffFinding) -> String {
    let has = |node: u32| finding.nodes.binary_search_by_key(&node, |it| it.0).is_ok();
    let on_them = run.ranks.iter().filter(|rank| has(run.nodes[rank.node as usize].0)).count();
    match finding.ranks.len() {
        named @ 2.. if named == run.ranks.len() => "all ranks".to_owned(),
        named if named == on_them && named > finding.nodes.len() => nodes(finding),
        named @ 8.. if finding.cause != DiffCause::Nodes => counted(named as u64, "rank"),
        _ => ranks(finding.ranks.iter().map(|rank| rank.0)),
    }
}

/// Ascending ranks, or their number if they are many and scattered.
pub fn some_ranks(run: &TraceSummary, some: &[u32]) -> String {
    match some.len() {
        named @ 2.. if named == run.ranks.len() => "all ranks".to_owned(),
        named if some.chunk_by(|rank, next| rank + 1 == *next).count() > NAMED_HOSTS => {
            counted(named as u64, "rank")
        }
        _ => ranks(some.iter().copied()),
    }
}

/// Such as "20% longer". Neither value is zero.
fn compared([old, new]: [f64; 2], [less, more]: [&str; 2]) -> String {
    let percent = 100. * (new / old - 1.).abs();
    let word = if new < old { less } else { more };
    match percent {
        ..9.95 => format!("{percent:.1}% {word}"),
        _ => format!("{}% {word}", count(percent.round() as u64)),
    }
}

/// The recorder names unmarked compute by the call that follows it.
pub fn within(region: &str) -> String {
    format!("{} {region}", if region.starts_with("before ") { "" } else { " in" })
}

fn has_namesake(run: &TraceSummary, name: &str, path: &str) -> bool {
    run.series.iter().any(|it| it.region != path && it.region.rsplit('/').next() == Some(name))
}

/// Such as "20% longer", and the times that show it. Where other causes changed those times too, both are
/// of this cause's part.
fn measured(finding: &DiffFinding) -> (String, String) {
    let (old, new, part) = (finding.old_spent_ns, finding.new_spent_ns, finding.spent_change_ns);
    let apart = |more| format!("{} {more} a step, apart from other changes there", size(part));
    let (spent, times) = match finding.step_ns.0 > 0 {
        _ if (new - old - part).0.abs() * OTHER_PARTS < part.0.abs() => {
            ([old, new], format!("{} a step against {}", time(new), time(old)))
        }
        true => ([new - part, new], apart("more")),
        false => ([old, old + part], apart("less")),
    };
    let longer = match spent.map(|ns| ns.0.max(0) as f64) {
        [old, new] if new > FAR_LONGER * old => "far longer".to_owned(),
        [0., _] => "as long".to_owned(),
        spent => compared(spent, ["less", "longer"]),
    };
    (longer, times)
}

pub fn finding(plan: &Plan, change: &Change, finding: &DiffFinding) -> String {
    let slower = usize::from(finding.step_ns.0 > 0);
    let (run, is_slower) = (&plan.runs[slower], slower == NEW);
    let who = who(run, finding);
    let regions = change.sizes_ns.keys().map(|key| &key.0).dedup().count();
    let place = match (&finding.region, change.region()) {
        (Some(name), Some(path)) if plan.runs.iter().any(|it| has_namesake(it, name, path)) => {
            within(path)
        }
        (Some(name), _) => within(name),
        (None, None) => format!(" in {regions} regions"),
        (None, Some(_)) => String::new(),
    };
    let more = if is_slower { "more" } else { "less" };
    let (longer, mut times) = measured(finding);
    let pauses = |key: &SeriesKey| run.series(&(key.0.clone(), Kind::Polling)).is_some();
    if finding.cause == DiffCause::Transfers && change.sizes_ns.keys().any(pauses) {
        times += ", counting the time that messages lay unnoticed between polls";
    }
    let step =
        |word: &str| finding.first_step.map_or(String::new(), |it| format!("{word} step {it}"));
    let of_counts = |work: &str, calls: &str| {
        let ranks = plan.counterparts(&finding.ranks, slower);
        let largest_first = change.sizes_ns.iter().sorted_by(|a, b| b.1.total_cmp(a.1));
        let mut pieces = largest_first.map(|(series, _)| {
            SIDES.map(|side| plan.mean((ranks[side], side), series, RankTime::weighed_pieces))
        });
        match pieces.find(|pieces| pieces[slower] > pieces[1 - slower]) {
            Some([0., _]) => format!("{who} had new {work}{place}: {times}"),
            Some([_, 0.]) => format!("{who} no longer had some {work}{place}: {times}"),
            Some(pieces) => {
                format!(
                    "{who} made {} {calls}{place}: {times}",
                    compared(pieces, ["fewer", "more"])
                )
            }
            None => format!("{who} had {more} work{place}: {times}"),
        }
    };
    match (finding.cause, finding.kind) {
        (DiffCause::Nodes, FindingKind::Stall) => {
            let length = time(Nanos((change.delays_ns * run.step_count()) as i64));
            match is_slower {
                true => format!("{who} stalled for {length} more{place}{}", step(", in")),
                false => format!(
                    "in the old run, {who} stalled for {length} more{place}{}",
                    step(", in")
                ),
            }
        }
        (DiffCause::Nodes, FindingKind::Recurring) => {
            format!("{who} lost {more} to recurring stalls{place}: {times}")
        }
        (DiffCause::Compute | DiffCause::Nodes, _) => {
            let whose =
                if is_slower || finding.first_step.is_none() { "" } else { " of the old run" };
            format!("{who} computed {longer}{place}{}{whose}: {times}", step(", mainly from"))
        }
        (DiffCause::Iterations, _) if change.sizes_ns.keys().all(|key| key.1.is_call()) => {
            of_counts("calls", "calls or iterations")
        }
        (DiffCause::Iterations, _) => of_counts("work", "calls or iterations"),
        (DiffCause::Imbalance, _) => {
            format!("compute{place} changed unevenly, and took {longer} on {who}: {times}")
        }
        (DiffCause::Noise, _) if change.moved_apart(slower).is_some() => {
            let how = if is_slower { "no longer fall" } else { "now fall" };
            format!(
                "long steps{place} {how} together on {who}. Their time there is about the same, and {} of it a \
                 step lies apart from their peers', against {}",
                time(finding.new_spent_ns),
                time(finding.old_spent_ns)
            )
        }
        (DiffCause::Overlap, _) if change.uncovered.is_some() => {
            let how = if is_slower { "lost" } else { "gained" };
            format!("overlap was {how}, so calls{place} waited {longer} for transfers: {times}")
        }
        (DiffCause::Overlap, _) => format!(
            "overlap was {}, so transfers{place} add {more} to a step: {} against {}",
            if is_slower { "lost" } else { "gained" },
            time(finding.new_spent_ns),
            time(finding.old_spent_ns)
        ),
        (DiffCause::Noise | DiffCause::Scatter, _) => {
            let change = size(finding.spent_change_ns);
            format!("scattered delays{place} took {change} {more} a step on {who}")
        }
        (DiffCause::Transfers, _) if !finding.ranks.is_empty() => {
            format!("calls and transfers{place} took {longer} on {who}: {times}")
        }
        (DiffCause::Transfers, _) => format!("calls and transfers{place} took {longer}: {times}"),
        (DiffCause::Links, _) => {
            let how = if is_slower { "slower" } else { "faster" };
            format!("transfers to and from {} were {how}{place}: {times}", nodes(finding))
        }
        (DiffCause::Files, _) if change.label.is_count => of_counts("file calls", "file calls"),
        (DiffCause::Files, _) => format!("file calls{place} took {longer} on {who}: {times}"),
        (DiffCause::Tracer, _) => format!("the tracer took {longer}{place}: {times}"),
    }
}

/// What follows a finding of calls, if that much of its price is waiting.
pub fn waiting(step_ns: f64) -> String {
    let cost = size(nanos(step_ns));
    match step_ns {
        0. => String::new(),
        ..0. => format!(", and ranks wait less for each other, which saves {cost} of a step"),
        _ => format!(", and ranks wait more for each other, which costs {cost} of a step"),
    }
}

/// What precedes the text of polled calls whose order some other `calls` have changed.
pub fn reordered(calls: &Change, region: Option<&str>, text: &str) -> String {
    let how = if calls.unreplayed_ns > 0. { "added" } else { "removed" };
    let place = region.map_or(String::new(), within);
    format!("calls that wait were {how}{place}, so ranks poll at other moments, and {text}")
}

/// A finding's text where whole runs are compared, each as one step.
pub fn of_whole_runs(text: &str) -> String {
    let text = text.replace(" of a step", " of the run").replace(" to a step", " to the run");
    text.replace(" a step", " in the run")
}

pub fn scatter(plan: &Plan, finding: &DiffFinding) -> String {
    let slower = usize::from(finding.step_ns.0 > 0);
    let whose = match finding.ranks.len() {
        0 => String::new(),
        _ => format!(" of {}", who(&plan.runs[slower], finding)),
    };
    format!(
        "the compute{whose}{} varied {} from step to step: by {} against {}",
        finding.region.as_deref().map_or(String::new(), within),
        ["less", "more"][slower],
        time(finding.new_spent_ns),
        time(finding.old_spent_ns)
    )
}

pub fn answer(plan: &Plan, diff: &Diff) -> String {
    let Diff { old, new, mean_step_change_ns: change_ns, .. } = diff;
    let subject = if old.steps.max(new.steps) > 1 { "A step of " } else { "The run of " };
    let (new_time, old_time) = (time(new.mean_step_ns), time(old.mean_step_ns));
    let percent = diff.change_percent.map_or(String::new(), |it| format!(" ({:.1}%)", it.abs()));
    let mut answer = match change_ns.0 {
        0 => format!("{subject}{} took {new_time}, as in {}.", new.trace, old.trace),
        ns => format!(
            "{subject}{} took {new_time}, {}{percent} {} than the {old_time} of {}.",
            new.trace,
            size(*change_ns),
            if ns > 0 { "more" } else { "less" },
            old.trace
        ),
    };
    let is_slight = (change_ns.0.abs() as f64) < LISTED_SHARE * old.mean_step_ns.0 as f64;
    match diff.findings.iter().find(|it| (it.step_ns.0 > 0) == (change_ns.0 > 0)) {
        None if is_slight && plan.has_other_pieces => {
            answer += " Either some work is only divided otherwise, or its iterations and their pace \
                       have changed and cancel out."
        }
        None if is_slight && diff.findings.is_empty() => {
            answer += " No cause makes 1% of a difference."
        }
        None if is_slight => answer += " The causes that were found go the other way.",
        None if 2. * plan.chance.step_ns / change_ns.0 as f64 > 1. => {
            answer += " No cause of that stands out from the scatter within the runs."
        }
        None => answer += " No cause of that was found.",
        Some(first) => {
            answer += &format!(" The largest cause, at {}: {}.", size(first.step_ns), first.text);
            if !is_slight && diff.unexplained_ns.0.abs() * UNEXPLAINED_PARTS > diff.extra_ns.0.abs()
            {
                let rest = size(Nanos(diff.unexplained_ns.0 / i64::from(new.steps)));
                answer += &format!(" The findings leave {rest} unexplained.");
            }
        }
    }
    let rest = diff.rest.as_ref().and_then(|rest| rest.text.clone());
    [with_both_readings(plan, answer)].into_iter().chain(rest).join(" ")
}

/// Makes an answer depend on what the runs leave open, if that matters.
fn with_both_readings(plan: &Plan, answer: String) -> String {
    let premises = plan.other_readings().map(|(reading, _)| &reading.premise).join(", and that ");
    let mut opposites = plan.other_readings().map(|(reading, [old_ns, new_ns])| {
        let share = new_ns / old_ns.max(1.) - 1.;
        let word = if share < 0. { "less" } else { "more" };
        format!("If {}, a step took {:.1}% {word}.", reading.opposite, 100. * share.abs())
    });
    let count = match plan.other_readings().count() {
        0 => return answer,
        1 => "two",
        _ => "several",
    };
    format!(
        "The runs fit {count} readings. Suppose that {premises}. {answer} {}",
        opposites.join(" ")
    )
}

/// The same work in other pieces has the rows of other iterations at another pace, so this gives the second reading.
pub fn other_pieces(runs: &[TraceSummary; 2], all: &[Factors]) -> Option<String> {
    let least_ns = LISTED_SHARE * runs[OLD].mean_step_ns();
    let open =
        all.iter().filter(|it| it.key.1 == Kind::Compute && it.uncounted_ns.abs() >= least_ns);
    let each = open.sorted_by_key(|it| -nanos(it.uncounted_ns).0.abs()).map(|it| {
        let sign = if it.uncounted_ns > 0. { "+" } else { "-" };
        let place = if it.key.0.is_empty() { "no region" } else { &it.key.0 };
        format!("{sign}{} in {place}", size(nanos(it.uncounted_ns)))
    });
    let each = each.take(NAMED_REGIONS).join(", ");
    (!each.is_empty()).then(|| {
        format!(
            "Some compute comes in another number of pieces, which the findings take for the work divided \
             otherwise. If each piece is the same work as before, their number also changes the median \
             rank's step by {each}, and their pace by as much the other way."
        )
    })
}

pub fn notes(plan: &Plan, diff: &Diff, sources: &[Source; 2]) -> Vec<String> {
    let Diff { old, new, .. } = diff;
    let mut notes = plan.runs.iter().flat_map(|run| run.notes.clone()).collect_vec();
    if old.ranks != new.ranks {
        notes.push(format!(
            "{} has {} and {} has {}, so they are compared by region, and not rank by rank.",
            old.trace,
            counted(old.ranks, "rank"),
            new.trace,
            count(new.ranks)
        ));
    }
    notes.extend(plan.lengths.notes.iter().cloned());
    if let Some(rest) = &diff.rest {
        notes.push(format!(
            "The runs are compared over their first {}. Each kind of step, such as the first, or one with \
             output, weighs in both mean steps as it does in {}.",
            counted(old.steps.min(new.steps), "step"),
            rest.trace
        ));
    }
    let outside_ns = (new.outside_steps_ns - old.outside_steps_ns).0.abs();
    if outside_ns * OUTSIDE_PARTS > old.total_ns.min(new.total_ns).0 {
        notes.push(format!(
            "Start-up and shut-down took {} against {}. They are in no step, and in no finding.",
            time(new.outside_steps_ns),
            time(old.outside_steps_ns)
        ));
    }
    if plan.chance.step_ns.abs() >= LISTED_SHARE * old.mean_step_ns.0 as f64 {
        notes.push(format!(
            "The ranks' work differs by about {} a step that is no finding. It is within the scatter of \
             the runs themselves, or follows from their lengths.",
            size(Nanos(plan.chance.step_ns as i64))
        ));
    }
    if plan.chance.wandering >= LEAST_RANK_SHARE {
        notes.push(format!(
            "The pace of compute wanders within these runs, as on a busy machine, so a change of under \
             {:.0}% is no finding. A larger one was measured, and may be the job's or the machine's.",
            100. * libm::expm1(plan.chance.wandering)
        ));
    }
    for (side, Source { trace, partial, .. }) in sources.iter().enumerate() {
        match plan.runs[side].steps {
            Steps::None => notes.push("The two have no like steps, so whole runs are compared.".into()),
            Steps::Found if old.steps != new.steps => notes.push(format!(
                "The steps of {trace} were found from its calls. If they are rounds of another loop \
                 than the other run's, choose the same with `ripplecast restep`."
            )),
            _ => {}
        }
        if !plan.has_events[side] {
            notes
                .push(format!("The events of {trace} have expired, so only its summary was read."));
        }
        notes.extend(partial.iter().map(|lack| format!("{trace} is a partial trace: {lack}.")));
    }
    let has = |causes: &[DiffCause]| diff.findings.iter().any(|it| causes.contains(&it.cause));
    if has(&[DiffCause::Transfers]) && has(&[DiffCause::Compute, DiffCause::Nodes]) {
        notes.push(
            "Calls can change on the same network: other compute hides or uncovers transfers, and a rank \
             that waits longer may sleep longer between its polls."
                .to_owned(),
        );
    }
    notes.dedup();
    notes
}

/// The readings of calls that changed on only some ranks.
pub fn on_some_ranks<'a>(all: impl Iterator<Item = (&'a Change, &'a DiffFinding)>) -> Vec<String> {
    let of_some = all.filter(|(change, finding)| {
        let is_of_calls =
            change.label.cause == DiffCause::Transfers && finding.cause != DiffCause::Overlap;
        is_of_calls && (!finding.ranks.is_empty() || finding.cause == DiffCause::Iterations)
    });
    let notes = of_some.map(|(change, finding)| match change.slower_ends.is_empty() {
        _ if finding.cause == DiffCause::Iterations => {
            "Polled calls changed with no slower flight to account for it, and are laid to the calls that put the \
             ranks in another order. Any other change that moves a rank against its pauses may have a part in that."
        }
        true => {
            "Calls changed on only some ranks, and no flight there is proven slower. The ranks may come to them in \
             another order, or notice messages later between polls. Or the library, a node's links or the network \
             has changed."
        }
        false => {
            "Calls changed on only some ranks, and no flights single out a node. Either a node that they or their \
             partners are on has changed, or its links have, or the whole network has and other transfers had slack."
        }
    });
    notes.unique().map(str::to_owned).collect()
}

/// On the prices that no replay gave. Takes those of the findings.
pub fn on_prices<'a>(diff: &Diff, prices: impl Iterator<Item = &'a Price> + Clone) -> Vec<String> {
    let notes = [
        (
            diff.findings.iter().any(|finding| finding.cause == DiffCause::Scatter),
            "The price of compute that varies is what the replays leave of the change, as far as such \
             variation can cost that much.",
        ),
        (
            prices.clone().any(|price| price.unreplayed_ns != 0.),
            "No replay changes the order of calls. A price with ~ for waiting or overlap is what the replays \
             leave of the change, up to the time that was measured for it.",
        ),
        (
            prices.into_iter().any(|price| price.is_measured()),
            "A price with ~ could not be replayed. It is the change on the rank that changed most, \
             as far as the step's change leaves room for it, and is too much if that rank had slack.",
        ),
    ];
    notes.into_iter().filter(|note| note.0).map(|note| note.1.to_owned()).collect()
}

/// A transfer that was hidden in one run has no time there, so this gives the second reading.
pub fn on_uncovered(plan: &Plan, priced: &[(&Change, Price)]) -> Option<String> {
    let least_ns = LISTED_SHARE * plan.runs[OLD].mean_step_ns();
    let passed_on = priced.iter().filter(|(_, price)| price.passed_on_ns.abs() >= least_ns);
    let each = passed_on.take(NAMED_REGIONS).map(|(change, price)| {
        let sign = if price.passed_on_ns > 0. { "+" } else { "-" };
        let place = change.region().filter(|path| !path.is_empty()).map_or(String::new(), within);
        format!("{sign}{}{place}", size(nanos(price.passed_on_ns)))
    });
    let each = each.into_iter().join(", ");
    (!each.is_empty()).then(|| {
        format!(
            "The prices of the work include calls that it changed by hiding or uncovering transfers: {each} a \
             step. No message is proven slower there. If one that was hidden has changed too, that part is the \
             network's."
        )
    })
}

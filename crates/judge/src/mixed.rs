//! Jobs with up to three faults at once, and the scoring of what `diagnose` says of them.
//!
//! A fault's cost is found by executing the program without it, and with the others still there. A
//! finding's is found by executing the program with the lengths that its own scenario leaves.
//! Whether what it says is true is for the [`Checker`] to say.

use std::fmt;

use anyhow::Result;
use fastrand::Rng;
use serde_json::Value;

use crate::check::RANK_FAULTS;
use crate::execute::execute_changed;
use crate::json::{int, list, numbers, ranges, words};
use crate::uneven::add_travelling_load;
use crate::{Answers, Case, Checker, Execution, Family, Fault, Shape, execute};

/// A fault must be found, and a finding be priced, if it costs one part in so many of the run.
const COSTLY_PARTS: i64 = 50;
/// A late fault must be found if it costs one part in so many of the steps since it began.
const LATE_PARTS: i64 = 10;
/// `lost_ns` must have this much of what all faults cost. A drift loses some to its usual steps.
const LEAST_LOST_PERCENT: i64 = 70;

/// So many steps are judged alone, if the faults cost one part in so many of them.
const JUDGED_STEPS: usize = 5;
const JUDGED_PARTS: i64 = 8;

pub struct Mixed {
    case: Case,
    /// One of the case's family comes first.
    pub faults: Vec<Fault>,
    pub execution: Execution,
}

/// Those after `Unplanted` are misses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mark {
    /// Every culprit of a costly fault is in some finding.
    Found,
    /// A finding's gain is within a tenth of what really making its change gives back.
    Priced,
    /// It has a range, which holds that.
    InRange,
    /// A job without faults has none reported.
    Clean,
    /// The steps that the faults cost most are judged alone, and `lost_ns` has that cost.
    Counted,
    /// Beside the planted faults, one is reported on other ranks, and the rows show that work of theirs.
    Unplanted,
    /// Such a one is reported, and the rows do not show it.
    Invented,
    Mispriced,
    /// A finding's range does not hold what really making its change gives back.
    OutOfRange,
    /// `lost_ns` leaves out much of what the faults cost.
    Understated,
    /// A throttled node is not in `exclude`, or one with more work is.
    Misexcluded,
    /// The first fault that is reported is none of the planted ones.
    NotFirst,
    Missed,
    /// It says that no fault was found, of a run or of steps that the faults cost much.
    Denied,
    /// A job without faults has one reported.
    FalseAlarm,
}

impl Mark {
    pub fn is_miss(self) -> bool {
        self > Self::Unplanted
    }
}

/// One mark, for the planted fault or the finding in `about`.
#[derive(Debug)]
pub struct Marked {
    pub mark: Mark,
    /// `farm`; `calls` for a fault in them, or a price beside a slower network; `polling` for a job
    /// with long pauses between polls; `steps` for some steps alone; or else `compute`.
    pub class: &'static str,
    pub about: String,
    pub price: Option<Price>,
}

#[derive(Clone, Copy, Debug)]
pub struct Price {
    pub gain_ns: i64,
    pub true_ns: i64,
    /// Of the finding's range, if it has one.
    pub width_ns: Option<i64>,
}

fn is_of_ranks(finding: &Value) -> bool {
    RANK_FAULTS.iter().any(|kind| finding["kind"] == *kind)
}

/// Ordinary communication and output have no steps, and are compared with nothing.
fn is_fault(finding: &Value) -> bool {
    let is_compared = list(&finding["evidence"]).iter().any(|item| item["reference"] != "none");
    let is_of_calls = finding["kind"] == "communication" || finding["kind"] == "io";
    is_of_ranks(finding)
        || finding["kind"] == "slowdown"
        || is_of_calls && (is_compared || !finding["first_step"].is_null())
}

/// A slow majority has the rows of a few lighter ranks, so its finding is no fault.
fn is_of_majority(finding: &Value) -> bool {
    finding["kind"] == "imbalance"
        && !finding["least"].is_null()
        && finding["text"].as_str().is_some_and(|text| text.contains("peers"))
}

/// The findings. One of a bottleneck gets the diagnosis's doubt, if that says that just its ranks were quicker at times.
/// They have then turned slow or had less to do, and the rows of both are the same.
fn with_doubts(diagnosis: &Value) -> Vec<Value> {
    let (doubt, mut findings) = (&diagnosis["doubt"], list(&diagnosis["findings"]).to_vec());
    for finding in findings.iter_mut().filter(|it| it["kind"] == "bottleneck") {
        if doubt["kind"] == "work" && ranges(&doubt["ranks"]) == numbers(&finding["ranks"]) {
            finding["doubt"] = doubt.clone();
        }
    }
    findings
}

fn denies_a_loss(diagnosis: &Value) -> bool {
    let answer = diagnosis["answer"].as_str().unwrap_or("");
    answer.contains("No fault")
        || answer.contains("No other fault")
            && !list(&diagnosis["findings"]).iter().any(is_of_majority)
}

/// What a finding says may be lost beyond the replay's figure.
fn open_ns(finding: &Value) -> i64 {
    let gain_ns = int(&finding["gain_ns"]);
    match list(&finding["gain_range_ns"]) {
        [_, most] if finding["kept_ns"].is_null() || !is_of_majority(finding) => {
            int(most) - gain_ns
        }
        _ if is_of_majority(finding) => gain_ns,
        _ => 0,
    }
}

/// A range must hold the truth, and a gain without one must be within a tenth of it. The truth is that of slower
/// ranks, so what a range allows for more work does not count.
fn price(finding: &Value, true_ns: i64) -> Mark {
    let is_near = 10 * (int(&finding["gain_ns"]) - true_ns).abs() <= true_ns;
    let kept_ns = finding["kept_ns"].as_i64();
    let as_slower = |least| kept_ns.map_or(least, |kept_ns| least + least / 9 + kept_ns);
    match list(&finding["gain_range_ns"]) {
        [least, most] if !(int(least)..=int(most)).contains(&true_ns) => Mark::OutOfRange,
        [_, _] if is_near && kept_ns.is_some() => Mark::Priced,
        [least, most] if (as_slower(int(least))..=int(most)).contains(&true_ns) => Mark::InRange,
        [_, _] => Mark::OutOfRange,
        _ if is_near => Mark::Priced,
        _ => Mark::Mispriced,
    }
}

impl Mixed {
    /// Every sixth seed has no fault, and the others one to three.
    pub fn draw(seed: u64) -> Self {
        let (mut case, rng) = (Case::undisturbed(seed), &mut Rng::with_seed(seed ^ 0x6d69_7865));
        let count = if seed.is_multiple_of(6) { 0 } else { rng.u32(1..=3) };
        case.family = case.family.filter(|_| count > 0);
        let mut faults: Vec<_> = (0..count).map(|_| case.draw_any_fault(rng)).collect();
        if let Some(family) = case.family {
            faults[0] = family.draw(rng, &case);
        }
        let load = case.family.is_none().then(|| add_travelling_load(seed, &mut case.program));
        if let Some(fault) = load.flatten().filter(|_| count > 0) {
            faults = vec![fault];
        }
        let mut execution = execute(&case.program, &case.machine, &faults);
        // Only a host with a name can be excluded.
        execution.table.host_prefix = "cn";
        Self { execution, case, faults }
    }

    /// The same program on the same machine, with other faults.
    pub fn with_faults<'a>(&'a self, faults: impl IntoIterator<Item = &'a Fault>) -> Execution {
        let mut execution = execute(&self.case.program, &self.case.machine, faults);
        execution.table.host_prefix = self.execution.table.host_prefix;
        execution
    }

    /// What really removing the faults with these bits gives back.
    fn cost_ns(&self, removed: u32) -> i64 {
        let kept = (0..).zip(&self.faults).filter(|(bit, _)| removed >> bit & 1 == 0);
        let without = self.with_faults(kept.map(|own| own.1));
        self.execution.total_ns() - without.total_ns()
    }

    fn is_costly(&self, bit: usize, cost_ns: i64) -> bool {
        match (&self.faults[bit], self.case.family.filter(|_| bit == 0)) {
            (Fault::Pace { ranks, steps, .. }, Some(Family::Late)) => {
                let began_ns = self.execution.steps(ranks)[steps.start as usize].start;
                cost_ns > (self.execution.total_ns() - began_ns) / LATE_PARTS
            }
            _ => cost_ns > self.execution.total_ns() / COSTLY_PARTS,
        }
    }

    /// Whether a finding is of the right sort for a fault, and names one of its ranks if it has any.
    fn is_about(&self, finding: &Value, fault: &Fault) -> bool {
        let ranks = numbers(&finding["ranks"]);
        let names_one = fault.culprits().iter().any(|rank| ranks.contains(rank));
        let is_slowed = |rank: &&u32| self.faults.iter().any(|it| it.culprits().contains(rank));
        let slowed = ranks.iter().filter(is_slowed).count();
        match fault {
            Fault::Network { .. } => finding["kind"] == "communication" && is_fault(finding),
            Fault::FileSystem { .. } => finding["kind"] == "io",
            // The rows cannot show that such writes are a fault, but they show who holds the others up.
            _ if finding["kind"] == "bottleneck" => {
                let may_be_stall =
                    finding["text"].as_str().is_some_and(|text| text.contains("or a stall"));
                names_one
                    && slowed == ranks.len()
                    && (self.slows_every_write(fault)
                        || self.slows_one_of_two_writes(fault) && may_be_stall
                        || finding["doubt"].is_object())
            }
            _ if is_of_majority(finding) => names_one && slowed == ranks.len(),
            // More work is rightly called uneven, if that does not name many ranks besides.
            _ if finding["kind"] == "imbalance" => {
                self.case.family == Some(Family::MoreWork)
                    && names_one
                    && ranks.len() <= 2 * fault.culprits().len()
            }
            // It names all ranks of a group, but says only that most of them are slow.
            _ if finding["kind"] == "slowdown" => names_one && 2 * slowed >= ranks.len(),
            _ => is_fault(finding) && names_one,
        }
    }

    fn marked(&self, mark: Mark, is_of_calls: bool, about: String) -> Marked {
        let class = match self.case.program.shape {
            Shape::Farm => "farm",
            _ if is_of_calls => "calls",
            _ if self.case.oversleeps() => "polling",
            _ => "compute",
        };
        Marked { mark, class, about, price: None }
    }

    /// Takes the reply of `diagnose` about the execution's table.
    pub fn score(
        &self,
        answers: &dyn Answers,
        checker: &Checker,
        diagnosis: &Value,
    ) -> Result<Vec<Marked>> {
        let findings = &with_doubts(diagnosis)[..];
        let mut marks =
            Vec::from_iter((0..self.faults.len()).flat_map(|bit| self.of_fault(bit, findings)));
        let has_costly = !marks.is_empty();
        let mut mark =
            |mark, about: &Value| marks.push(self.marked(mark, false, about.to_string()));
        for (place, finding) in findings.iter().filter(|it| is_fault(it)).enumerate() {
            match self.faults.iter().any(|fault| self.is_about(finding, fault)) {
                true => {}
                false if self.faults.is_empty() => mark(Mark::FalseAlarm, &finding["text"]),
                false if place == 0 && has_costly && !self.has_slow_file_system() => {
                    mark(Mark::NotFirst, &finding["text"])
                }
                false if is_of_ranks(finding) && checker.is_own_excess(finding) => {
                    mark(Mark::Unplanted, &finding["text"])
                }
                false => mark(Mark::Invented, &finding["text"]),
            }
        }
        if self.faults.is_empty() && !findings.iter().any(is_fault) {
            mark(Mark::Clean, &Value::Null);
        }
        let open = findings.iter().filter(|it| self.case.oversleeps() || is_of_majority(it));
        if self.is_understated(int(&diagnosis["lost_ns"]) + open.map(open_ns).sum::<i64>()) {
            mark(Mark::Understated, &diagnosis["answer"]);
        }
        if denies_a_loss(diagnosis)
            && self.unusual_cost_ns() > self.execution.total_ns() / COSTLY_PARTS
        {
            mark(Mark::Denied, &diagnosis["answer"]);
        }
        if has_costly && self.excluded().is_some_and(|hosts| hosts != words(&diagnosis["exclude"]))
        {
            mark(Mark::Misexcluded, &diagnosis["exclude"]);
        }
        if self.case.program.shape != Shape::Farm {
            marks.extend(self.prices(answers, findings)?);
        }
        Ok(marks)
    }

    /// Asks about the few steps, of any group, that the faults cost most. None if that is little.
    pub fn score_steps(
        &self,
        answers: &dyn Answers,
        checker: &mut Checker,
    ) -> Result<Option<Marked>> {
        let sound = self.with_faults(&self.faults[..self.has_ordinary_cost().into()]);
        let costs = self.case.program.groups.iter().flat_map(|group| {
            let [with, without] = [&self.execution, &sound].map(|run| {
                let steps = run.steps(&group.ranks);
                Vec::from_iter(
                    steps.windows(JUDGED_STEPS).map(|it| it[JUDGED_STEPS - 1].end - it[0].start),
                )
            });
            with.into_iter()
                .zip(without)
                .zip(0..)
                .map(|((ns, sound_ns), first)| (ns - sound_ns, first))
        });
        let Some((cost_ns @ 1.., first)) = costs.max() else { return Ok(None) };
        let diagnosis = answers.diagnose_steps([first, first + JUDGED_STEPS as u32 - 1])?;
        checker.judged_steps(&diagnosis)?;
        let lost_ns = int(&diagnosis["lost_ns"])
            + list(&diagnosis["findings"]).iter().map(open_ns).sum::<i64>();
        let mark = match denies_a_loss(&diagnosis) {
            true => Mark::Denied,
            false if 100 * lost_ns < LEAST_LOST_PERCENT * cost_ns => Mark::Understated,
            false => Mark::Counted,
        };
        let about = format!("the faults cost {cost_ns} ns: {}", diagnosis["answer"]);
        let marked = Marked { mark, class: "steps", about, price: None };
        Ok((JUDGED_PARTS * cost_ns > int(&diagnosis["judged_ns"])).then_some(marked))
    }

    /// Whether it is found. One that the executor cannot mend as a finding does is also priced here.
    fn of_fault(&self, bit: usize, findings: &[Value]) -> Vec<Marked> {
        let (fault, cost_ns) = (&self.faults[bit], self.cost_ns(1 << bit));
        if !self.is_costly(bit, cost_ns) {
            return Vec::new();
        }
        let found: Vec<_> = findings.iter().filter(|it| self.is_about(it, fault)).collect();
        let is_named = |rank: &u32| found.iter().any(|it| numbers(&it["ranks"]).contains(rank));
        let is_found = !found.is_empty() && fault.culprits().iter().all(is_named);
        let is_of_calls = fault.culprits().is_empty();
        let marked =
            |mark| self.marked(mark, is_of_calls, format!("{fault}, which costs {cost_ns} ns"));
        let mut marks = vec![marked(if is_found { Mark::Found } else { Mark::Missed })];
        let is_ordinary = matches!(fault, Fault::FileSystem { steps, .. } if steps.start == 0);
        let is_undecided =
            self.slows_one_of_two_writes(fault) && !found.iter().any(|it| is_fault(it));
        let is_priced_here = is_of_calls || is_undecided || self.case.program.shape == Shape::Farm;
        if is_found && !is_ordinary && is_priced_here {
            // Faults that hide each other may be one finding, which is then priced as all of them.
            let prices = found.iter().flat_map(|finding| {
                let its = (0..).zip(&self.faults).filter(|(_, own)| self.is_about(finding, own));
                let its: u32 = its.map(|(bit, _)| 1 << bit).sum();
                let sets = (0..=its).filter(move |set| set & !its == 0 && set >> bit & 1 == 1);
                let ahead = self.ahead_of(finding, findings) & !(1 << bit);
                let ahead_ns = if ahead == 0 { 0 } else { self.cost_ns(ahead) };
                sets.map(move |set| self.priced(finding, self.cost_ns(set | ahead) - ahead_ns))
            });
            marks
                .extend(prices.min_by_key(|it| {
                    (it.mark, it.price.map(|it| (it.gain_ns - it.true_ns).abs()))
                }));
        }
        marks
    }

    /// The bits of the faults whose findings it is behind.
    fn ahead_of(&self, finding: &Value, findings: &[Value]) -> u32 {
        let Some(ahead) = finding["behind"].as_u64().map(|at| &findings[at as usize]) else {
            return 0;
        };
        let its = (0..).zip(&self.faults).filter(|(_, fault)| self.is_about(ahead, fault));
        its.fold(self.ahead_of(ahead, findings), |bits, (bit, _)| bits | 1 << bit)
    }

    fn priced(&self, finding: &Value, true_ns: i64) -> Marked {
        let (range, text) = (&finding["gain_range_ns"], &finding["text"]);
        let gain_ns = finding["farm_gain_ns"].as_i64().unwrap_or(int(&finding["gain_ns"]));
        let about = format!("{text} really gains {true_ns} ns, against {gain_ns} in {range}");
        let has_network = self.faults.iter().any(|fault| matches!(fault, Fault::Network { .. }));
        let marked =
            self.marked(price(finding, true_ns), has_network || finding["kind"] == "io", about);
        let width_ns = range.as_array().map(|ends| int(&ends[1]) - int(&ends[0]));
        Marked { price: Some(Price { gain_ns, true_ns, width_ns }), ..marked }
    }

    /// Writes that are always slow are the job's ordinary output, and no lost time.
    fn has_ordinary_cost(&self) -> bool {
        self.has_slow_file_system()
            || self.faults.first().is_some_and(|it| self.slows_every_write(it))
    }

    fn has_slow_file_system(&self) -> bool {
        matches!(self.faults.first(), Some(Fault::FileSystem { steps, .. }) if steps.start == 0)
    }

    /// If it is a fault of all output servers: how many of their writes it lengthens, and how many they make.
    fn slowed_writes(&self, fault: &Fault) -> Option<(u32, u32)> {
        match (self.case.family, fault) {
            (Some(Family::Servers), Fault::Stall { ranks, region: "write", visits, .. }) => {
                Some((visits.len() as u32, self.case.program.visits(ranks[0], "write")))
            }
            _ => None,
        }
    }

    /// That gives the rows of a sound job with more to write.
    fn slows_every_write(&self, fault: &Fault) -> bool {
        self.slowed_writes(fault).is_some_and(|(slowed, all)| slowed == all)
    }

    /// That gives the rows of a sound job whose other write is lighter.
    fn slows_one_of_two_writes(&self, fault: &Fault) -> bool {
        self.slowed_writes(fault) == Some((1, 2))
    }

    fn unusual_cost_ns(&self) -> i64 {
        self.cost_ns(!u32::from(self.has_ordinary_cost()))
    }

    fn is_understated(&self, lost_ns: i64) -> bool {
        let cost_ns = self.unusual_cost_ns();
        cost_ns > self.execution.total_ns() / COSTLY_PARTS
            && 100 * lost_ns < LEAST_LOST_PERCENT * cost_ns
            && self.case.program.shape != Shape::Farm
    }

    /// What `exclude` must be, where one node's fault is the only one.
    fn excluded(&self) -> Option<Vec<String>> {
        let ([fault], machine) = (&self.faults[..], &self.case.machine) else { return None };
        let node = machine.node(*fault.culprits().first()?);
        let on_node = (0..self.case.program.ranks()).filter(|&rank| machine.node(rank) == node);
        match self.case.family? {
            Family::MoreWork => Some(Vec::new()),
            Family::Throttled if on_node.eq(fault.culprits().iter().copied()) => {
                Some(vec![format!("{}{node}", self.execution.table.host_prefix)])
            }
            _ => None,
        }
    }

    /// Marks each finding that changes compute, and is said to gain much or really does.
    fn prices(&self, answers: &dyn Answers, findings: &[Value]) -> Result<Vec<Marked>> {
        let total_ns = self.execution.total_ns();
        let priced = |finding: &Value| is_of_ranks(finding) || finding["kind"] == "slowdown";
        let mut marks = Vec::new();
        for finding in findings.iter().filter(|it| priced(it)) {
            let Some(after_ns) = self.executed_ns(answers, finding)? else { continue };
            let ahead = finding["behind"].as_u64().map(|at| &findings[at as usize]);
            let before_ns = ahead.map(|it| self.executed_ns(answers, it)).transpose()?;
            // Mended calls cannot be executed, so nothing that is behind them is priced.
            let Some(before_ns) = before_ns.unwrap_or(Some(total_ns)) else { continue };
            let (gain_ns, true_ns) = (int(&finding["gain_ns"]), before_ns - after_ns);
            if gain_ns.max(true_ns) > total_ns / COSTLY_PARTS {
                marks.push(self.priced(finding, true_ns));
            }
        }
        Ok(marks)
    }

    /// The program's time with the compute that a finding's scenario leaves. None if that is the same.
    fn executed_ns(&self, answers: &dyn Answers, finding: &Value) -> Result<Option<i64>> {
        let mended = answers.rows(&words(&finding["scenario"]))?;
        let changes = |(rank, rows): (u32, &Vec<usize>)| {
            let change = |&row: &usize| {
                let recorded = self.execution.table.times(rank, row as u64);
                mended.of(rank)[row].length_ns() - (recorded.end - recorded.start)
            };
            rows.iter().map(change).collect()
        };
        let changes_ns: Vec<Vec<i64>> = (0..).zip(&self.execution.work_rows).map(changes).collect();
        let Case { program, machine, .. } = &self.case;
        let is_changed = changes_ns.iter().flatten().any(|&change_ns| change_ns != 0);
        Ok(is_changed
            .then(|| execute_changed(program, machine, &self.faults, &changes_ns).total_ns()))
    }
}

impl fmt::Display for Mixed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let program = &self.case.program;
        let (shape, features) = (program.shape, program.features.join(" "));
        write!(f, "{shape:?} on {} ranks [{features}]", program.ranks())?;
        self.case.family.map_or(Ok(()), |family| write!(f, " {family:?}"))?;
        self.faults.iter().try_for_each(|fault| write!(f, "; {fault}"))
    }
}

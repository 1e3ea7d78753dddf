//! One seed from start to end: plant, trace, ask, and compare predictions with really running it.

use std::fmt;

use anyhow::{Context, Result};

use crate::disguise::new_numbers;
use crate::generate::APART;
use crate::json::list;
use crate::real::listing;
use crate::score::Ask;
use crate::{
    Case, Disguise, Fault, Interpreter, Outcome, Product, Program, Report, Shape, Table, Truth,
    examine, execute,
};

#[derive(Debug, Default)]
pub struct Trial {
    pub seed: u64,
    pub case: String,
    /// The worst of the answers.
    pub outcome: Outcome,
    pub complaints: Vec<String>,
    /// The disguise that was tried, and whether it changed an answer.
    pub disguise: Option<(Disguise, bool)>,
    /// For the trace without marks, whether as many steps were found as there are, to within 2.
    pub steps_found: Option<bool>,
    pub predictions: Vec<Prediction>,
}

/// The kinds of job whose predictions are scored apart. Only for the first can a replay be exact.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum JobKind {
    Plain,
    EstimatedClocks,
    /// It pauses between polls.
    Polling,
    Farm,
}

impl JobKind {
    pub const ALL: [Self; 4] = [Self::Plain, Self::EstimatedClocks, Self::Polling, Self::Farm];

    pub fn of(program: &Program, has_wrong_clocks: bool) -> Self {
        match program.shape {
            Shape::Farm => Self::Farm,
            _ if program.longest_pause_ns > 0 => Self::Polling,
            _ if has_wrong_clocks => Self::EstimatedClocks,
            _ => Self::Plain,
        }
    }
}

/// A change in the total time.
#[derive(Debug)]
pub struct Prediction {
    pub flag: String,
    pub kind: JobKind,
    pub predicted_ns: i64,
    pub range_ns: Option<[i64; 2]>,
    pub true_ns: i64,
    /// Whether the answer said that it rests on something that the trace cannot tell.
    pub is_doubted: bool,
}

impl Prediction {
    /// As a share of the true change.
    pub fn error(&self) -> f64 {
        (self.predicted_ns - self.true_ns).abs() as f64 / self.true_ns.abs().max(1) as f64
    }

    /// Whether the truth lies in its range, or is its figure if it has none. Only for `--network` does that
    /// allow for the error of the costs, so any other may be out by a twentieth of the change.
    pub fn holds(&self) -> bool {
        let [low_ns, high_ns] = self.range_ns.unwrap_or([self.predicted_ns; 2]);
        let room_ns = if self.flag == "--network" { 0 } else { self.true_ns.abs() / 20 };
        (low_ns - room_ns..=high_ns + room_ns).contains(&self.true_ns)
    }

    /// A range excuses a wrong figure only in a farm, and under estimated clocks.
    pub fn is_miss(&self) -> bool {
        self.error() > 0.1
            && (matches!(self.kind, JobKind::Plain | JobKind::Polling) || !self.holds())
    }
}

impl Trial {
    pub fn is_flawless(&self) -> bool {
        self.complaints.is_empty() && !self.predictions.iter().any(Prediction::is_miss)
    }

    fn take(&mut self, label: &str, report: &Report) {
        self.outcome = self.outcome.max(report.outcome);
        self.complaints.extend(report.complaints.iter().map(|text| format!("{label}: {text}")));
    }

    /// Runs `work`, which may make traces with these names.
    fn attempt(
        seed: u64,
        case: &Case,
        product: &Product,
        work: impl FnOnce(&mut Self, [&str; 3]) -> Result<()>,
    ) -> Self {
        let mut trial = Self { seed, case: case.to_string(), ..Self::default() };
        let names = ["disturbed", "disguised", "undisturbed"].map(|name| format!("{name}-{seed}"));
        if let Err(error) = work(&mut trial, names.each_ref().map(String::as_str)) {
            trial.outcome = trial.outcome.max(Outcome::CannotTell);
            trial.complaints.push(format!("failed: {error:#}"));
        }
        for name in &names {
            let _ = product.ask(&["delete", name]);
        }
        trial
    }

    fn predict(
        &mut self,
        product: &Product,
        (name, kind): (&str, JobKind),
        scenario: &[String],
        true_ns: i64,
    ) -> Result<()> {
        let (predicted_ns, range_ns, is_doubted) = product.predict(name, scenario)?;
        self.predictions.push(Prediction {
            flag: scenario[0].clone(),
            kind,
            predicted_ns,
            range_ns,
            true_ns,
            is_doubted,
        });
        Ok(())
    }
}

impl fmt::Display for Trial {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "seed {} {:?}: {}", self.seed, self.outcome, self.case)?;
        self.complaints.iter().try_for_each(|complaint| write!(f, "\n    {complaint}"))?;
        for Prediction { flag, predicted_ns, true_ns, .. } in
            self.predictions.iter().filter(|it| it.is_miss())
        {
            write!(
                f,
                "\n    prediction: {flag} is said to add {predicted_ns} ns, and adds {true_ns}"
            )?;
        }
        Ok(())
    }
}

pub fn disguise_of(seed: u64) -> Disguise {
    let may_jump =
        seed >= Disguise::FIRST_JUMP_SEED && matches!(Shape::of(seed), Shape::Halo | Shape::Solver);
    match Disguise::ALL[seed as usize % Disguise::ALL.len()] {
        Disguise::ClockDrift if may_jump => Disguise::ClockJump,
        disguise => disguise,
    }
}

/// The seed for a disguise. The truth is about the first model's steps, and of two models of one size that never meet,
/// the one with rank 0 is the step group that answers.
fn keeping_the_first_group(seed: u64, program: &Program) -> u64 {
    let [first, second] = &program.groups[..] else { return seed };
    let may_swap = disguise_of(seed) == Disguise::Renumbered
        && program.features.contains(&APART)
        && first.ranks.len() == second.ranks.len();
    let keeps = |&seed: &u64| {
        let numbers = new_numbers(seed, program.ranks());
        !may_swap || first.ranks.iter().any(|&rank| numbers[rank as usize] == 0)
    };
    (seed..).find(keeps).expect("half of all seeds do")
}

/// A seed's table in its disguise. If that keeps the marks, the same steps are asked about.
pub fn disguised(seed: u64, case: &Case, plain: &Report) -> (Table, Truth) {
    let marked = disguise_of(seed) != Disguise::HiddenMarks;
    let (mut table, mut truth) = (case.disturbed.table.clone(), case.truth(marked));
    disguise_of(seed).apply(keeping_the_first_group(seed, &case.program), &mut table, &mut truth);
    if marked && case.program.shape != Shape::Farm {
        truth.ask = Ask::Steps(plain.gains.iter().map(|&(step, _)| step).collect());
        truth.beside.clear();
    }
    (table, truth)
}

/// The program under the executor: as it is, in one disguise, and predicted from its clean run.
pub fn simulated(product: &Product, seed: u64) -> Trial {
    let case = Case::simulated(seed);
    Trial::attempt(seed, &case, product, |trial, [disturbed, disguised, undisturbed]| {
        product.import(&case.disturbed.table, disturbed)?;
        let plain = examine(&product.about(disturbed), &case.truth(true));
        trial.take("plain", &plain);
        check_step_times(trial, product, &case, disturbed)?;
        try_disguise(trial, product, &case, disguised, &plain)?;

        let Some(fault) = case.fault.clone() else { return Ok(()) };
        let kind = JobKind::of(&case.program, false);
        let clean_ns = case.undisturbed.total_ns();
        if let (Fault::Stall { visits, .. }, [(step, Some(_))]) = (&fault, &plain.gains[..])
            && visits.len() == 1
        {
            let removal = ["--remove-stall".to_owned(), format!("step={step}")];
            trial.predict(
                product,
                (disturbed, kind),
                &removal,
                clean_ns - case.disturbed.total_ns(),
            )?;
        }
        let throughout = match fault {
            Fault::Network { extra_latency_ns, bandwidth_percent, .. } => {
                Fault::Network { extra_latency_ns, bandwidth_percent, steps: None }
            }
            fault => fault,
        };
        if throughout.scenario().is_empty() {
            return Ok(());
        }
        let true_ns =
            execute(&case.program, &case.machine, Some(&throughout)).total_ns() - clean_ns;
        product.import(&case.undisturbed.table, undisturbed)?;
        trial.predict(product, (undisturbed, kind), &throughout.scenario(), true_ns)?;
        if let disguise @ (Disguise::ClockOffsets | Disguise::ClockDrift | Disguise::ClockJump) =
            disguise_of(seed)
        {
            let (mut table, kind) =
                (case.undisturbed.table.clone(), JobKind::of(&case.program, true));
            disguise.apply(seed, &mut table, &mut case.truth(true));
            product.ask(&["delete", undisturbed])?;
            product.import(&table, undisturbed)?;
            trial.predict(product, (undisturbed, kind), &throughout.scenario(), true_ns)?;
        }
        Ok(())
    })
}

fn check_step_times(trial: &mut Trial, product: &Product, case: &Case, name: &str) -> Result<()> {
    let reply = product.ask(&["steps", name])?;
    let seen = list(&reply["steps"]).iter().map(|step| step["duration_ns"].as_i64().unwrap_or(0));
    let seen: Vec<_> = seen.skip(1).collect();
    let is_true = |ranks: &[u32]| {
        let steps = case.disturbed.steps(ranks);
        let lengths = steps.iter().skip(1).map(|step| step.end - step.start);
        steps.is_empty() || lengths.eq(seen.iter().copied())
    };
    let groups = &case.program.groups;
    // Groups that take the same steps may be timed as one.
    let alike = groups.iter().filter(|group| group.steps == groups[0].steps);
    let together: Vec<_> = alike.flat_map(|group| group.ranks.clone()).collect();
    if !is_true(&together) && !groups.iter().any(|group| is_true(&group.ranks)) {
        trial.complaints.push("steps: the times are those of no group".to_owned());
    }
    Ok(())
}

fn try_disguise(
    trial: &mut Trial,
    product: &Product,
    case: &Case,
    name: &str,
    plain: &Report,
) -> Result<()> {
    let disguise = disguise_of(trial.seed);
    let marked = disguise != Disguise::HiddenMarks;
    let has_marks = marked && case.program.shape != Shape::Farm;
    let (table, truth) = disguised(trial.seed, case, plain);
    let found = product.import(&table, name)?["steps"].as_u64().unwrap_or(0) as u32;
    if !marked && case.program.shape != Shape::Farm {
        let is_right = case.program.groups.iter().any(|group| group.steps.abs_diff(found) <= 2);
        trial.steps_found = Some(is_right);
        if !is_right {
            let steps = case.program.groups[0].steps;
            trial.complaints.push(format!("steps: {found} are found, of {steps}"));
        }
    }
    let report = examine(&product.about(name), &truth);
    trial.take(&format!("{disguise:?}"), &report);
    let gain_moved = has_marks
        && plain.gains.iter().zip(&report.gains).any(|(before, after)| match (before.1, after.1) {
            (Some(before), Some(after)) => (before - after).abs() > before.abs() / 20,
            (before, after) => before != after,
        });
    if gain_moved {
        trial
            .complaints
            .push(format!("{disguise:?}: gains {:?} became {:?}", plain.gains, report.gains));
    }
    trial.disguise = Some((disguise, gain_moved || report.outcome != plain.outcome));
    Ok(())
}

/// One real seed in three marks no steps or regions.
fn is_marked(seed: u64) -> bool {
    !seed.is_multiple_of(3)
}

pub fn real_listing(seed: u64, case: &Case, disturbed: bool) -> String {
    listing(&case.program, case.fault.as_ref().filter(|_| disturbed), is_marked(seed))
}

/// The step and rank of the longest call that the interpreter timed in a step.
fn longest_call(printed: &str) -> Option<(u32, u32)> {
    let call = |line: &str| {
        let mut numbers = line.strip_prefix("longest_call ")?.split(' ').map(str::parse::<u64>);
        let mut next = || numbers.next()?.ok();
        Some((next()?, (next()? as u32, next()? as u32)))
    };
    printed.lines().filter_map(call).max().map(|(_, wait)| wait)
}

/// The program under a real MPI and `ripplecast record`.
pub fn real(product: &Product, interpreter: &Interpreter, seed: u64) -> Trial {
    let (case, marked) = (Case::real(seed), is_marked(seed));
    let record = |name: &str, disturbed: bool| -> Result<String> {
        let file = product.folder().join(format!("{name}.listing"));
        std::fs::write(&file, real_listing(seed, &case, disturbed))?;
        let words = ["record", "--name", name, "--"].map(str::to_owned).into_iter();
        let words: Vec<_> = words.chain(interpreter.command(case.program.ranks(), &file)).collect();
        let (trace, printed) = product.run(&words)?;
        anyhow::ensure!(trace["health"]["unmatched"] == 0, "unmatched: {}", trace["health"]);
        Ok(printed)
    };
    let numbers = |printed: &str, label: &str| -> Vec<i64> {
        printed.lines().filter_map(|line| line.strip_prefix(label)?.trim().parse().ok()).collect()
    };
    Trial::attempt(seed, &case, product, |trial, [disturbed, _, undisturbed]| {
        let fault = case.fault.as_ref().context("a real case has a fault")?;
        let printed = record(disturbed, true)?;
        let mut truth = case.truth(marked);
        // Its times are the executor's.
        (truth.noisy, truth.beside) = (true, Vec::new());
        // A real MPI buffers otherwise than the executor, so other ranks may be the ones that wait.
        if truth.wait.is_some() {
            truth.wait = Some(longest_call(&printed).context("no call printed")?);
        }
        if !matches!(truth.ask, Ask::Steps(_)) {
            truth.ask = match *fault {
                Fault::Stall { extra_ns, .. } => {
                    let starts = numbers(&printed, "stall_ns");
                    let middle = starts.get(starts.len() / 2).into_iter();
                    Ask::During(middle.map(|&start_ns| start_ns..start_ns + extra_ns).collect())
                }
                _ => Ask::Middle,
            };
        }
        trial.take(
            if marked { "marked" } else { "unmarked" },
            &examine(&product.about(disturbed), &truth),
        );
        if marked && case.program.shape != Shape::Farm {
            let elapsed =
                |printed: &str| numbers(printed, "elapsed_ns").pop().context("no time printed");
            let true_ns = elapsed(&printed)? - elapsed(&record(undisturbed, false)?)?;
            trial.predict(
                product,
                (undisturbed, JobKind::of(&case.program, false)),
                &fault.scenario(),
                true_ns,
            )?;
        }
        Ok(())
    })
}

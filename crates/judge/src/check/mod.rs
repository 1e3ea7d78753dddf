//! Holds each claim of `diagnose`, `stalls` and `why` to the run's exported rows, and to replays.
//!
//! It knows no planted fault and shares no code with `blame`, so it checks answers about any trace.
//! It says whether an answer is true. Whether it is the useful one is for the scores to say.

mod cells;
mod chain;
mod denials;
mod diagnosis;
mod evidence;
mod links;
mod mend;
mod own;
mod rows;
mod sentence;
mod why;

use std::fmt;

use anyhow::Result;
use serde::Serialize;
use serde_json::Value;

use self::cells::Cells;
pub(crate) use self::diagnosis::RANK_FAULTS;
pub use self::rows::Rows;
pub(crate) use self::sentence::ranks_in;
use crate::Answers;
use crate::json::{int, list, number};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Claim {
    /// The length of the run or of a step.
    Time,
    /// What a rank, or the middle one, spent in a region.
    Spent,
    /// What its peers spent, or the usual step.
    Reference,
    /// What a replay gives back.
    Gain,
    /// Which work that replay changes.
    Mend,
    /// That nothing else exceeds a bound.
    Bound,
    /// That nothing was lost, or that nobody waited.
    Denial,
    /// How far a delay spread.
    Reach,
    /// Why a rank was not running.
    Cause,
    /// That a host is at fault.
    Exclude,
    /// The hosts of ranks, and the names of regions.
    Place,
    /// An event's times, call and step.
    Event,
    /// That one rank waited for another.
    Hop,
    /// That the worst comes first.
    Order,
    /// That a sentence says what the fields do.
    Words,
}

#[derive(Clone, Debug, Serialize)]
pub struct FalseClaim {
    pub claim: Claim,
    /// What the rows show, and the answer.
    pub text: String,
}

impl fmt::Display for FalseClaim {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.claim, self.text)
    }
}

pub struct Checker<'a> {
    answers: &'a dyn Answers,
    rows: Rows,
    cells: Cells,
    rejected: Vec<FalseClaim>,
}

impl<'a> Checker<'a> {
    pub fn new(answers: &'a dyn Answers) -> Result<Self> {
        let rows = answers.rows(&[])?;
        Ok(Self { answers, cells: Cells::new(&rows), rows, rejected: Vec::new() })
    }

    /// The false claims of `diagnose` and `stalls`, and of `why` about the longest step, the middle
    /// one and the last, and about the first rank's wait in each.
    pub fn all(answers: &'a dyn Answers) -> Result<Vec<FalseClaim>> {
        let mut checker = Self::new(answers)?;
        checker.diagnosis(&answers.diagnose()?)?;
        checker.stalls(&answers.stalls()?)?;
        let reply = answers.steps(0)?;
        let steps = list(&reply["steps"]);
        let longest = steps.iter().max_by_key(|step| int(&step["duration_ns"]));
        for step in [longest, steps.get(steps.len() / 2), steps.last()].into_iter().flatten() {
            let step = number(&step["step"]);
            checker.why(&answers.why(step, None)?)?;
            checker.judged_steps(&answers.diagnose_steps([step; 2])?)?;
            let has_step =
                |rank: &u32| checker.rows.of(*rank).iter().any(|row| row.step == Some(step));
            let rank = (0..checker.rows.ranks.len() as u32).find(has_step);
            checker.why(&answers.why(step, rank)?)?;
        }
        Ok(checker.rejected)
    }

    /// The claims that it has rejected since it was last asked.
    pub fn take_rejected(&mut self) -> Vec<FalseClaim> {
        std::mem::take(&mut self.rejected)
    }

    fn reject(&mut self, claim: Claim, text: String) {
        self.rejected.push(FalseClaim { claim, text });
    }

    fn hold(&mut self, claim: Claim, is_true: bool, text: impl FnOnce() -> String) {
        if !is_true {
            self.reject(claim, text());
        }
    }

    fn host(&self, rank: u32) -> Option<String> {
        self.rows.hosts.get(rank as usize).cloned()
    }

    /// A field is exactly what a replay gave.
    fn gain(&mut self, answer: &Value, key: &str, replayed_ns: i64) {
        let (said_ns, scenario) = (int(&answer[key]), &answer["scenario"]);
        self.hold(Claim::Gain, said_ns == replayed_ns, || {
            format!("{key} is {replayed_ns}, not {said_ns}, for {scenario}")
        });
    }

    /// A cause needs records of it on these ranks, in those steps, that add up to `least_ns`.
    fn cause(
        &mut self,
        answer: &Value,
        ranks: &[u32],
        is_then: impl Fn(Option<u32>) -> bool,
        least_ns: i64,
    ) {
        // Exports do not have the processor time that `running` rests on.
        let Some(cause) = answer["cause"].as_str().filter(|&it| it != "running") else { return };
        let (is_of_thread, cause) =
            (cause.starts_with("thread_"), cause.trim_start_matches("thread_"));
        let rows =
            ranks.iter().flat_map(|&rank| self.rows.of(rank)).filter(|row| is_then(row.step));
        let records = rows.flat_map(|row| self.rows.off_cpu(row)).filter(|it| it.0 == cause);
        // Another thread's wait comes in no stretch for which MPI's thread was away.
        let records = records.filter(|(_, part)| !is_of_thread || part.tag == 0);
        let recorded_ns: i64 = records.map(|(_, part)| part.bytes as i64).sum();
        self.hold(Claim::Cause, recorded_ns >= least_ns.max(1), || {
            format!("ranks {ranks:?} have {recorded_ns} ns of records for {cause:?}")
        });
    }
}

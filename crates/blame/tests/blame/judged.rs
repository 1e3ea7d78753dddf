//! Random programs under the judge's rules, without a cluster.
//!
//! `RIPPLECAST_JUDGED=0..1999,5217` scores those seeds instead of the ones that were once missed.

use std::collections::BTreeMap;

use anyhow::Result;
use ripplecast_judge::{Answers, Case, Outcome, Table, examine, trial};
use ripplecast_trace::{RankId, Step};
use serde_json::{Value, to_value};

use crate::support::{Built, assert_near};

const ONCE_MISSED: &str = "517,765,1224,4077,5217,5493,10203,13828,14871,14885,15152,25778,29493,30720,\
     31518,32556,100406,101478,101903,302426,304305,305055,305811,305984";

impl Answers for Built {
    fn steps(&self) -> Result<Value> {
        Ok(to_value(self.run.summary.steps(None)?)?)
    }

    fn stalls(&self) -> Result<Value> {
        Ok(to_value(self.run.stalls(&Default::default())?)?)
    }

    fn why(&self, step: u32, rank: Option<u32>) -> Result<Value> {
        let summary = self.run.summary.select(None, rank.map_or(0..0, |rank| rank..rank + 1))?;
        Ok(to_value(self.run.of_group(summary.group_index).why(Step(step), rank.map(RankId))?)?)
    }
}

fn score(seed: u64) -> Outcome {
    let (case, built) = (Case::simulated(seed), |it: &Table| Built::new(&it.import().unwrap()));
    let plain = examine(&built(&case.disturbed.table), &case.truth(true));
    let (table, truth) = trial::disguised(seed, &case, &plain);
    let disguised = examine(&built(&table), &truth);
    let outcome = plain.outcome.max(disguised.outcome);
    if outcome != Outcome::Right {
        let (plain, disguised) = (plain.complaints.join("\n  "), disguised.complaints.join("\n  "));
        let disguise = trial::disguise_of(seed);
        println!("seed {seed} {outcome:?}: {case}\n  {plain}\n {disguise:?}:\n  {disguised}");
    }
    outcome
}

/// Takes seeds such as `0..99,512` side by side.
pub fn for_each_seed(seeds: &str, take: impl Fn(u64) + Sync) {
    let range = |text: &str| {
        let (first, last) = text.split_once("..").unwrap_or((text, text));
        first.parse::<u64>().unwrap()..=last.parse().unwrap()
    };
    // Threads of rayon's would take up another seed while they wait for a cached window.
    let seeds = parking_lot::Mutex::new(seeds.split(',').flat_map(range));
    std::thread::scope(|scope| {
        for _ in 0..rayon::current_num_threads().min(8) {
            scope.spawn(|| std::iter::from_fn(|| seeds.lock().next()).for_each(&take));
        }
    });
}

#[test]
fn no_wrong_rank_is_named_and_no_loss_is_called_healthy() {
    let seeds = std::env::var("RIPPLECAST_JUDGED").unwrap_or(ONCE_MISSED.into());
    let counts = parking_lot::Mutex::new(BTreeMap::<Outcome, u32>::new());
    for_each_seed(&seeds, |seed| {
        let outcome = score(seed);
        *counts.lock().entry(outcome).or_default() += 1;
    });
    let counts = counts.into_inner();
    println!("{counts:?}");
    assert!(counts.keys().all(|&outcome| outcome <= Outcome::CannotTell));
}

#[test]
fn ranks_that_stall_one_after_another_are_named_and_removed_together() {
    let case = Case::simulated(520);
    let built = Built::new(&case.disturbed.table.import().unwrap());
    let why = built.why(28);
    let origin = why.origin.as_ref().unwrap();
    let lost_ns = case.disturbed.total_ns() - case.undisturbed.total_ns();
    assert_eq!(origin.companions, 3);
    assert_near(origin.gain_ns.0, lost_ns, lost_ns / 100);
    assert_near(built.gain_of(&why), lost_ns, lost_ns / 100);
}

//! Compares the faults in the smallest excerpts of the judge's random programs with those in snapshots: `agreement FIRST_SEED SEEDS`.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/excerpt/support.rs"]
mod support;

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;

use rayon::prelude::*;
use ripplecast_blame::answer::Diagnosis;
use ripplecast_judge::Case;

use self::support::{Saved, faults, spliced};

/// The ranks that faults name. None stands for most ranks.
fn blamed(diagnosis: &Diagnosis) -> BTreeSet<Option<u32>> {
    let faults = diagnosis.findings.iter().filter(|finding| finding.kind.is_fault());
    let ranks = faults.flat_map(|it| {
        it.ranks.iter().map(|rank| Some(rank.0)).chain(it.ranks.is_empty().then_some(None))
    });
    ranks.collect()
}

fn compare(seed: u64) -> Vec<String> {
    let case = Case::simulated(seed);
    let job =
        Saved::of(&case.disturbed.table.import().expect("the judge's tables are sound"), |_, _| {});
    let compare = |first: u32| {
        let found = match job.examine(&spliced(first..first + 12)) {
            Ok(found) => found,
            Err(error) => {
                return format!(
                    "unsuited: {:.40}",
                    error.to_string().replace(char::is_numeric, "")
                );
            }
        };
        let (excerpt, Some(snapshot)) = (&found.diagnosis, &job.diagnose_snapshot(&found)) else {
            return "the snapshot ends earlier".into();
        };
        let outcome = match (blamed(excerpt), blamed(snapshot)) {
            (own, _) if faults(excerpt) == faults(snapshot) && own.is_empty() => {
                return "no fault in either".into();
            }
            _ if faults(excerpt) == faults(snapshot) => return "the same faults".into(),
            (own, other) if own == other => "the same ranks, with another kind or region",
            (own, other) if own.is_subset(&other) => "fewer ranks in the excerpt",
            _ => "other ranks in the excerpt",
        };
        println!(
            "{seed}, from step {first}: {outcome}. {:?}\n  {:?}",
            case.fault, case.program.features
        );
        for (name, diagnosis) in [("excerpt", excerpt), ("snapshot", snapshot)] {
            let faults = diagnosis.findings.iter().filter(|finding| finding.kind.is_fault());
            faults.for_each(|it| println!("  {name}: {:.200}", it.text));
        }
        outcome.into()
    };
    (16..case.program.groups[0].steps.saturating_sub(13)).step_by(12).take(6).map(compare).collect()
}

fn main() -> Result<(), Box<dyn Error>> {
    let [first, count] = &Vec::from_iter(std::env::args().skip(1))[..] else {
        return Err("usage: agreement FIRST_SEED SEEDS".into());
    };
    let (first, count): (u64, u64) = (first.parse()?, count.parse()?);
    let mut counts = BTreeMap::<_, u32>::new();
    for outcome in (first..first + count).into_par_iter().flat_map(compare).collect::<Vec<_>>() {
        *counts.entry(outcome).or_default() += 1;
    }
    counts.iter().for_each(|(outcome, count)| println!("{count:6} {outcome}"));
    Ok(())
}

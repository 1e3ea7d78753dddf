//! Compares the faults in the smallest excerpts, and in their sums, of the judge's random programs with those in snapshots: `agreement FIRST_SEED SEEDS`.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/excerpt/support.rs"]
mod support;

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;

use rayon::prelude::*;
use ripplecast_blame::answer::Finding;
use ripplecast_excerpt::Error as Unsuited;
use ripplecast_judge::Case;

use self::support::{Saved, faults, spliced};

/// The ranks that faults name. None stands for most ranks.
fn blamed(findings: &[Finding]) -> BTreeSet<Option<u32>> {
    let faults = findings.iter().filter(|finding| finding.kind.is_fault());
    let ranks = faults.flat_map(|it| {
        it.ranks.iter().map(|rank| Some(rank.0)).chain(it.ranks.is_empty().then_some(None))
    });
    ranks.collect()
}

fn outcome(own: &[Finding], other: &[Finding]) -> &'static str {
    match (blamed(own), blamed(other)) {
        (ranks, _) if faults(own) == faults(other) && ranks.is_empty() => "no fault in either",
        _ if faults(own) == faults(other) => "the same faults",
        (own, other) if own == other => "the same ranks, with another kind or region",
        (own, other) if own.is_subset(&other) => "fewer ranks",
        _ => "other ranks",
    }
}

fn compare(seed: u64) -> Vec<String> {
    let case = Case::simulated(seed);
    let job =
        Saved::of(&case.disturbed.table.import().expect("the judge's tables are sound"), |_, _| {});
    let unsuited = |error: Unsuited| {
        format!("unsuited: {:.40}", error.to_string().replace(char::is_numeric, ""))
    };
    let compare = |first: u32| {
        let selection = spliced(first..first + 12);
        let (found, way) = match job.examine(&selection) {
            Err(Unsuited::Crossing) => (job.examine_as(&job.walked(None), &selection), "walked"),
            found => (found, "excerpt"),
        };
        let found = match found {
            Ok(found) => found,
            Err(error) => return vec![unsuited(error)],
        };
        let Some(snapshot) = job.diagnose_snapshot(&found) else {
            return vec!["the snapshot ends earlier".into()];
        };
        let show = |way: &str, own: &[Finding]| {
            let outcome = outcome(own, &snapshot.findings);
            if outcome == "other ranks" || way != "sums" && outcome == "fewer ranks" {
                println!("{seed}, from step {first}: {outcome}. {:?}", case.fault);
                for (name, findings) in [(way, own), ("snapshot", &snapshot.findings)] {
                    let faults = findings.iter().filter(|finding| finding.kind.is_fault());
                    faults.for_each(|it| println!("  {name}: {:.200}", it.text));
                }
            }
            format!("{way}: {outcome}")
        };
        let sums = match job.examine_sums(&selection) {
            Ok(early) => show("sums", &early.findings),
            Err(error) => format!("sums: {}", unsuited(error)),
        };
        vec![show(way, &found.diagnosis.findings), sums]
    };
    let firsts = (16..case.program.groups[0].steps.saturating_sub(13)).step_by(12).take(6);
    firsts.flat_map(compare).collect()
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

//! Expected failures: seeds that show an open bug, each with its own symptom and no other.
//!
//! Each test is named for its bug, as in the README and the journal.

use ripplecast_judge::Mark::{self, Mispriced, Missed};
use ripplecast_judge::{Case, Claim, Mixed, Report};

use crate::judged::{diagnosed, reports};

const FIXED: &str = "fixed: remove it from the known issues";

/// A seed, its misses as it is, its misses in disguise, and words of a wrong answer.
type Judged = (u64, &'static str, &'static str, &'static str);

/// The outcome and the question of each answer that was not right.
fn misses(report: &Report) -> String {
    let each = report.complaints.iter().map(|it| Vec::from_iter(it.split(": ").take(2)).join(" "));
    Vec::from_iter(each).join(", ").replace("--step ", "")
}

fn assert_misjudged(seeds: &[Judged]) {
    for &(seed, plain, disguised, words) in seeds {
        let reports = reports(seed, &Case::simulated(seed));
        let complaints = Vec::from_iter(reports.iter().flat_map(|it| &it.complaints));
        assert!(!complaints.is_empty(), "seed {seed} is {FIXED}");
        let is_known = reports.each_ref().map(misses) == [plain, disguised]
            && complaints.iter().any(|it| it.contains(words));
        assert!(is_known, "seed {seed} misses in another way: {reports:#?}");
    }
}

#[test]
fn judge_wrong_rank() {
    assert_misjudged(&[
        (
            8200012,
            "WrongRank stalls, WrongRank why 2, WrongRank why 26, WrongRank why 50",
            "WrongRank stalls, WrongRank why 2, WrongRank why 26, WrongRank why 50",
            "whether rank 1 began it",
        ),
        (
            8200149,
            "CannotTell stalls, WrongRank why 4, WrongRank why 22, WrongRank why 37",
            "CannotTell stalls, WrongRank why 5, WrongRank why 23, WrongRank why 38",
            "on rank 2",
        ),
    ]);
}

/// The trace can tell in these. They are in the journal of `judge_false_healthy`.
#[test]
fn judge_cannot_tell() {
    assert_misjudged(&[
        (304305, "CannotTell why 48", "CannotTell why 48", "slow transfers"),
        (2000583, "", "CannotTell stalls", "many small delays"),
        (
            2002744,
            "CannotTell stalls, CannotTell why 67",
            "CannotTell stalls, CannotTell why 67",
            "cannot tell",
        ),
        (
            2200137,
            "CannotTell stalls, CannotTell why 11, CannotTell why 15, CannotTell why 23",
            "CannotTell stalls, CannotTell why 11, CannotTell why 15, CannotTell why 23",
            "cannot tell",
        ),
        (
            3002351,
            "CannotTell stalls, CannotTell why 29",
            "CannotTell stalls, CannotTell why 29",
            "cannot tell",
        ),
    ]);
}

#[test]
fn judge_false_healthy() {
    let healthy = "and is healthy";
    assert_misjudged(&[
        (30366, "FalseHealthy why 44", "FalseHealthy why 44", healthy),
        (
            2001157,
            "FalseHealthy stalls, FalseHealthy why 12, FalseHealthy why 13",
            "FalseHealthy stalls, FalseHealthy why 13, FalseHealthy why 14",
            healthy,
        ),
        (2003414, "", "FalseHealthy stalls", "stalls: none"),
        (2006770, "", "FalseHealthy why 41 --rank 2", "no delay that it waited for"),
        (2007575, "", "FalseHealthy why 41 --rank 28", "no delay that it waited for"),
        (
            2008747,
            "FalseHealthy why 149 --rank 2",
            "FalseHealthy why 149 --rank 0",
            "no delay that it waited for",
        ),
        (2013288, "FalseHealthy why 3", "FalseHealthy why 3", healthy),
        (
            2014080,
            "CannotTell stalls, CannotTell why 18, CannotTell why 33, FalseHealthy why 21 --rank 45",
            "CannotTell stalls, CannotTell why 18, CannotTell why 33, FalseHealthy why 21 --rank 45",
            "no delay that it waited for",
        ),
        (2100117, "", "FalseHealthy stalls, FalseHealthy why 36", healthy),
        (2101249, "", "FalseHealthy stalls, FalseHealthy why 12", healthy),
        (2101925, "", "FalseHealthy stalls, FalseHealthy why 12", healthy),
        (
            2200553,
            "FalseHealthy why 18 --rank 11",
            "FalseHealthy why 18 --rank 11",
            "no delay that it waited for",
        ),
        (9000598, "FalseHealthy why 16", "FalseHealthy why 16", healthy),
        (9002873, "", "FalseHealthy stalls, FalseHealthy why 28", healthy),
    ]);
}

/// Each seed has the words of every fault that gets this mark.
fn assert_misdiagnosed(mark: Mark, seeds: &[(u64, &[&str])]) {
    for &(seed, faults) in seeds {
        let (_, mut misses, _) = diagnosed(&Mixed::draw(seed));
        misses.retain(|it| it.mark == mark);
        assert!(!misses.is_empty(), "seed {seed} is {FIXED}");
        let is_known = misses.len() == faults.len()
            && misses.iter().zip(faults).all(|(it, &own)| it.about.contains(own));
        assert!(is_known, "seed {seed} misses in another way: {misses:#?}");
    }
}

#[test]
fn diagnose_misses() {
    assert_misdiagnosed(
        Missed,
        &[(40468, &["--delay rank=61,step=0,"]), (40519, &["--slow-compute rank=1,2,by=10%"])],
    );
}

#[test]
fn diagnose_prices() {
    assert_misdiagnosed(
        Mispriced,
        &[(40507, &["ranks 2, 6 computed"]), (40091, &["--delay rank=3,step=23,"])],
    );
}

/// The other tests of the judge allow these seeds a false claim.
pub const FALSE_CLAIMS: [u64; 1] = [23];

#[test]
fn evidence_differs_from_mend() {
    for seed in FALSE_CLAIMS {
        let reports = reports(seed, &Case::simulated(seed));
        let claims = Vec::from_iter(reports.iter().flat_map(|it| &it.false_claims));
        assert!(!claims.is_empty(), "seed {seed} is {FIXED}");
        let is_known = claims.iter().all(|it| it.claim == Claim::Mend);
        assert!(is_known, "seed {seed} misses in another way: {claims:#?}");
    }
}

//! The judge's checker accepts true answers, and rejects each when one claim in it is made false.

use ripplecast_judge::{Answers, Checker, Claim, Fault, Machine, Scale, Shape, Table};
use ripplecast_judge::{execute, generate};
use serde_json::{Value, json};

use crate::in_memory::InMemory;
use crate::support::MS;

const STALLED: u32 = 5;
const STALLED_STEP: u32 = 6;
const SLOWED_STEP: u32 = 20;

/// A halo code on four nodes. Rank 5 stalls once and rank 9 less, node 3 has more of one region's
/// work, and all ranks turn slow for the last steps.
fn table() -> Table {
    let scale = Scale { ranks: 16..=16, steps: 24..=24, work_ns: 4 * MS..=4 * MS };
    let programs = (0..).map(|seed| generate(seed, scale.clone()));
    let mut halos = programs.filter(|it| it.shape == Shape::Halo);
    let program = halos.find(|it| it.features == ["sendrecv", "waitall"]).unwrap();
    let stall = |rank, step, extra_ns| Fault::Stall {
        ranks: vec![rank],
        region: "work",
        visits: vec![step],
        extra_ns,
    };
    let pace = |ranks, steps, percent| Fault::Pace {
        ranks,
        region: Some("work"),
        steps,
        percent,
        rising: false,
    };
    let faults = [
        stall(STALLED, STALLED_STEP, 200 * MS),
        stall(9, 14, 60 * MS),
        pace(Vec::from_iter(12..16), 0..24, 30),
        pace(Vec::from_iter(0..16), 18..24, 100),
    ];
    execute(&program, &Machine { ranks_per_node: 4, ..Machine::draw(1) }, &faults).table
}

/// A place in an answer, what is put there, and the claim that this makes false.
type Edit = (&'static str, fn(&Value) -> Value, Claim);

fn assert_rejected(
    answers: &InMemory,
    truth: &Value,
    check: impl Fn(&mut Checker, &Value) -> anyhow::Result<()>,
    edits: &[Edit],
) {
    let mut checker = Checker::new(answers).unwrap();
    let mut rejected = |answer: &Value| {
        check(&mut checker, answer).unwrap();
        checker.take_rejected()
    };
    let of_truth = rejected(truth);
    assert!(of_truth.is_empty(), "{of_truth:#?}");
    for &(place, edit, claim) in edits {
        let mut doctored = truth.clone();
        let field = doctored.pointer_mut(place).unwrap_or_else(|| panic!("no {place} in {truth}"));
        *field = edit(field);
        let claims = Vec::from_iter(rejected(&doctored).into_iter().map(|it| it.claim));
        assert!(claims.contains(&claim), "{place} gives {claims:?}, and not {claim:?}: {truth}");
    }
}

fn one_more(number: &Value) -> Value {
    json!(number.as_i64().unwrap() + 1)
}

fn a_hundredth_more(number: &Value) -> Value {
    json!(number.as_i64().unwrap() * 101 / 100)
}

fn halved(number: &Value) -> Value {
    json!(number.as_i64().unwrap() / 2)
}

fn with_words(text: &Value, words: &str) -> Value {
    json!(format!("{} {words}", text.as_str().unwrap()))
}

#[test]
fn false_claims_of_diagnose_are_rejected() {
    let table = table();
    let answers = InMemory::new(&table);
    let mut truth = answers.diagnose().unwrap();
    assert_eq!(truth["findings"][0]["ranks"], json!([STALLED]));
    let findings = truth["findings"].as_array_mut().unwrap();
    assert!(findings.iter().all(|it| it["behind"].is_null()));
    let slowdown = findings.iter().position(|it| it["kind"] == "slowdown").unwrap();
    findings.swap(1, slowdown);
    let edits: &[Edit] = &[
        ("/total_ns", one_more, Claim::Time),
        ("/gain_ns", one_more, Claim::Gain),
        ("/lost_ns", one_more, Claim::Gain),
        ("/findings/0/gain_ns", one_more, Claim::Gain),
        ("/findings/0/alone_ns", one_more, Claim::Gain),
        ("/findings/0/gain_range_ns", |_| json!([0, 60_000 * MS]), Claim::Gain),
        ("/findings/0/evidence", |_| json!([]), Claim::Spent),
        ("/findings/0/evidence/0/spent_ns", one_more, Claim::Spent),
        ("/findings/0/evidence/0/pieces", one_more, Claim::Spent),
        ("/findings/0/evidence/0/steps", |_| json!([[7, 7]]), Claim::Spent),
        ("/findings/0/evidence/0/region_path", |_| json!("advect"), Claim::Spent),
        ("/findings/0/evidence/0/reference_ns", a_hundredth_more, Claim::Reference),
        ("/findings/0/evidence/0/peers", |_| json!([[5, 5], [12, 15]]), Claim::Reference),
        ("/findings/0/evidence/0/excess_ns", halved, Claim::Mend),
        ("/findings/0/ranks", |_| json!([4, STALLED]), Claim::Mend),
        ("/findings/0/scenario/1", |_| json!("of=delays"), Claim::Mend),
        ("/findings/0/hosts", |_| json!(["2"]), Claim::Place),
        ("/findings/0/cause", |_| json!("preempted"), Claim::Cause),
        ("/findings/0/text", |it| with_words(it, "like rank 11"), Claim::Words),
        ("/findings/0/text", |it| with_words(it, "and in step 13"), Claim::Words),
        ("/findings/0/text", |it| with_words(it, "for 777.7 ms"), Claim::Words),
        ("/findings/0/text", |it| with_words(it, "by 187%"), Claim::Words),
        ("/findings/1/evidence/0/spent_ns", a_hundredth_more, Claim::Spent),
        ("/findings/1/evidence/0/usual_step", |_| json!(SLOWED_STEP), Claim::Reference),
        ("/answer", |it| with_words(it, "So under 1% of it was lost."), Claim::Words),
        ("/lost_scenario", |_| json!(["--mend", "of=levels"]), Claim::Bound),
        ("/peers", |_| json!([[[0, 7]]]), Claim::Bound),
        ("/exclude", |_| json!(["3"]), Claim::Exclude),
        ("/exclude", |_| json!(["0"]), Claim::Exclude),
    ];
    assert_rejected(&answers, &truth, |checker, answer| checker.diagnosis(answer), edits);
}

#[test]
fn false_claims_of_why_are_rejected() {
    let table = table();
    let answers = InMemory::new(&table);
    let check = |checker: &mut Checker, answer: &Value| checker.why(answer);
    let edits: &[Edit] = &[
        ("/duration_ns", one_more, Claim::Time),
        ("/usual_step", |_| json!(SLOWED_STEP), Claim::Reference),
        ("/verdict", |_| json!("healthy"), Claim::Bound),
        ("/origin/gain_ns", one_more, Claim::Gain),
        ("/origin/excess_ns", one_more, Claim::Spent),
        ("/origin/rank", |_| json!(4), Claim::Spent),
        ("/origin/host", |_| json!("2"), Claim::Place),
        ("/origin/event", one_more, Claim::Event),
        ("/origin/cause", |_| json!("stopped"), Claim::Cause),
        ("/origin/scenario", |_| json!(["--mend", "of=delays"]), Claim::Mend),
        ("/chain/0/start_ns", halved, Claim::Event),
        ("/chain_summary", |_| json!("No other rank waited."), Claim::Denial),
        ("/chain_length", |_| json!(1), Claim::Hop),
        ("/reach/ranks_hit", halved, Claim::Reach),
        ("/reach/time_lost_ns", halved, Claim::Reach),
        ("/chain/0/waited_ns", one_more, Claim::Hop),
        ("/chain/0/wait", |_| json!("collective"), Claim::Hop),
        ("/chain/1/released_ns", one_more, Claim::Hop),
        ("/chain/1/rank", |it| json!((it.as_u64().unwrap() + 7) % 16), Claim::Hop),
        ("/answer", |it| with_words(it, "It lost 777.7 ms."), Claim::Words),
    ];
    assert_rejected(&answers, &answers.why(STALLED_STEP, None).unwrap(), check, edits);
    let edits: &[Edit] = &[
        ("/verdict", |_| json!("healthy"), Claim::Denial),
        ("/causes/0/evidence", |_| json!([]), Claim::Spent),
        ("/causes/0/evidence/0/reference_ns", halved, Claim::Reference),
    ];
    assert_rejected(&answers, &answers.why(SLOWED_STEP, None).unwrap(), check, edits);
}

#[test]
fn false_claims_of_stalls_are_rejected() {
    let table = table();
    let answers = InMemory::new(&table);
    let edits: &[Edit] = &[
        ("/stalls", |all| json!([all[1], all[0]]), Claim::Order),
        ("/stalls/0/duration_ns", one_more, Claim::Time),
        ("/stalls/0/excess_ns", one_more, Claim::Time),
        ("/stalls/0/origin/gain_ns", one_more, Claim::Words),
        ("/stalls/1/origin/evidence/0/spent_ns", one_more, Claim::Spent),
        ("/slow_ranks/0/evidence/0/rank", |_| json!(0), Claim::Spent),
    ];
    let truth = answers.stalls().unwrap();
    assert_rejected(&answers, &truth, |checker, answer| checker.stalls(answer), edits);
}

#[test]
fn false_claims_about_some_steps_are_rejected() {
    let table = table();
    let answers = InMemory::new(&table);
    let edits: &[Edit] = &[
        ("/judged_ns", one_more, Claim::Time),
        ("/lost_ns", one_more, Claim::Gain),
        ("/answer", |it| with_words(it, "So under 1% of it was lost."), Claim::Denial),
    ];
    let truth = answers.diagnose_steps([STALLED_STEP, STALLED_STEP + 2]).unwrap();
    assert_rejected(&answers, &truth, |checker, answer| checker.judged_steps(answer), edits);
}

//! Random programs under the judge's rules, without a cluster.
//!
//! `RIPPLECAST_JUDGED=0..1999,5217` scores `stalls` and `why` on those seeds instead of the usual
//! blocks, and `RIPPLECAST_DIAGNOSED` does so for `diagnose`. Both print every miss.

use std::collections::BTreeMap;

use ripplecast_blame::answer::{CauseKind, Stall, Stalls};
use ripplecast_judge::{Answers, Case, Checker, Counts, FalseClaim, Mark, Marked, Mixed, Outcome};
use ripplecast_judge::{Disguise, Price, Report, Size, examine, trial};
use serde_json::{Value, json};

use crate::books::scatter_ns;
use crate::in_memory::InMemory;
use crate::sizes::job;
use crate::support::{Built, MS, US, assert_near};

/// The single seeds up to 196 are task farms. The others were once missed or mispriced: they poll, deal
/// out tasks, have a slower network, have faults that overlap or begin early, have slow servers, or have
/// output in every other step.
const DIAGNOSED: &str = "\
    0..11,35,61,81,97,101,196,30009,30101,40017,40028,40091,40103,40120,40211,40439,\
    40468,40507,40519,40540,40587,50086,9100430,9100804,9100988,20020031,42002290,42002564,\
    42002921,42002973,43000087,43000117,43000574,43001086,43001524,43002378,43002425,44000587,\
    44000966,45000019,45000495,45000887,45001177,46000249,47000211,47000453,47000698,47000805,\
    45000521,48000387,48000836,100000006,100000049,100000081,100000091,100000544,\
    52004071,52001733,52003086,52001030,52004797,52004973,100000168,100000229,120000015,120000044,\
    120000329,121000431,122000027,130000893,130004714,130002145";
const BLOCKS: [&str; 2] = ["0..39", "1000000..1000059"];
const ONCE_MISSED: &str = "\
    765,1224,2786,4077,5217,5493,10203,13828,14871,14885,15152,26773,28631,29429,29493,30720,\
    31518,32556,100406,101478,101903,201750,302426,305055,305811,305984,1000231,1000237,1000261,\
    2000167,2000380,2000817,2001279,2001352,2001357,2001574,2001581,2001701,2001948,2002034,\
    2002287,2002358,2002448,2002477,2002710,2003180,2003359,2003496,2003685,2003693,2003736,\
    2005110,2005201,2006139,2006645,2006690,2006758,2007485,2008242,2008457,2009158,2013069,\
    2013581,2014042,2014136,2015234,2100357,2100440,2100799,2101497,2101521,2200042,2200246,\
    2200487,3000330,3000583,3000642,3001495,3001713,3002536,3002739,7001726,7002181,9001429,\
    9001536,20011127,20011134,20011174,20011582";
/// Pipelines, polling loops, other models' stalls, estimated clocks, and ranks with few peers.
const MISSED_BY_REPLAY_ALONE: &str = "\
    30366,304305,2001157,2002744,2003414,2007575,2013288,2100117,2101249,2200553,8200012,8200030,\
    8200149,8200338,8200343,8300128,8300145,8300166,8300268,9000598,9000920,9002873,41000006,\
    41000033,41000035,41000066,41001323,41002278,41002312,41002693,41002696,41003087,\
    41003287,41003514,41003641,41004146,41004315,41004470,41004534,41004556,\
    41004607,41005768,41005813,42001799,41006061,42002090,42002742,8300034,50001425";
/// Losses after the last mark, two models whose calls share a count, regions of one or two ranks,
/// slight stalls that recur, and a slightly slower network among late polls.
const SLIGHT_OR_LATE: &str =
    "41004565,41006422,41006933,42002741,50000111,50000877,50001773,61000387,52003481";
/// A queue at a farm's master, cells that pass the scatter by chance, late polls beside a slow rank, and a
/// rank without peers in a drift of all.
const LED_WITH_INNOCENT: &str = "52002792,52001254,52000743,52003213,61000182";
/// A node that turned slow so early that it has a level, beside slighter causes.
const SLOW_EARLY: &str = "122000010,122000234,122000297,122000486";
/// These were once missed too, and now end in "cannot tell".
const UNDECIDED: &str = "\
    517,25778,2000006,2000583,2002402,2002956,2003898,2006770,2007346,2008747,2012466,2014080,\
    2200137,3002351,41006402,42002125,110001109";

/// What the judge says of a seed's trace as it is, and in its disguise.
pub fn reports(seed: u64, case: &Case) -> [Report; 2] {
    let plain = examine(&InMemory::new(&case.disturbed.table), &case.truth(true));
    let (table, truth) = trial::disguised(seed, case, &plain);
    [plain, examine(&InMemory::new(&table), &truth)]
}

/// The worse outcome, and whether the checker accepts every claim.
fn score(seed: u64) -> (Outcome, bool) {
    let case = Case::simulated(seed);
    let [plain, disguised] = reports(seed, &case);
    let killed = case.killed(seed).map(|(table, truth)| examine(&InMemory::new(&table), &truth));
    let killed = killed.unwrap_or_default();
    let outcome = plain.outcome.max(disguised.outcome).max(killed.outcome);
    print_false_claims(&format!("{seed} killed"), &killed.false_claims);
    print_false_claims(&format!("{seed}"), &plain.false_claims);
    print_false_claims(&format!("{seed} {:?}", trial::disguise_of(seed)), &disguised.false_claims);
    if outcome != Outcome::Right {
        let (plain, disguised) = (plain.complaints.join("\n  "), disguised.complaints.join("\n  "));
        let disguise = trial::disguise_of(seed);
        println!("seed {seed} {outcome:?}: {case}\n  {plain}\n {disguise:?}:\n  {disguised}");
        killed.complaints.iter().for_each(|complaint| println!(" Killed: {complaint}"));
    }
    (outcome, [plain, disguised, killed].iter().all(|it| it.false_claims.is_empty()))
}

fn print_false_claims(seed: &str, claims: &[FalseClaim]) {
    claims.iter().for_each(|claim| println!("seed {seed} FalseClaim {claim}"));
}

/// The diagnosis of a job, its marks, and the claims of it that the checker rejects.
pub fn diagnosed(job: &Mixed) -> (Value, Vec<Marked>, Vec<FalseClaim>) {
    let answers = InMemory::new(&job.execution.table);
    let (diagnosis, mut checker) = (answers.diagnose().unwrap(), Checker::new(&answers).unwrap());
    checker.diagnosis(&diagnosis).unwrap();
    let mut marks = job.score(&answers, &checker, &diagnosis).unwrap();
    marks.extend(job.score_steps(&answers, &mut checker).unwrap());
    (diagnosis, marks, checker.take_rejected())
}

#[test]
fn costly_faults_are_found_and_priced_and_clean_jobs_have_none() {
    let counts = parking_lot::Mutex::new((BTreeMap::<_, u32>::new(), 0));
    let widths = parking_lot::Mutex::new(BTreeMap::<_, Vec<i64>>::new());
    for_each_seed(&std::env::var("RIPPLECAST_DIAGNOSED").unwrap_or(DIAGNOSED.into()), |seed| {
        let job = Mixed::draw(seed);
        let (diagnosis, marks, false_claims) = diagnosed(&job);
        print_false_claims(&seed.to_string(), &false_claims);
        let (counts, failures) = &mut *counts.lock();
        *failures += u32::from(!false_claims.is_empty());
        for own in &marks {
            *counts.entry((own.class, own.mark)).or_default() += 1;
            *failures += u32::from(own.mark.is_miss());
            if let Some(Price { true_ns, width_ns: Some(width_ns), .. }) = own.price {
                widths.lock().entry(own.class).or_default().push(100 * width_ns / true_ns.max(1));
            }
        }
        let printed = Vec::from_iter(marks.iter().filter(|own| own.mark >= Mark::Unplanted));
        printed
            .iter()
            .for_each(|own| println!("seed {seed} {} {:?}: {}", own.class, own.mark, own.about));
        if !printed.is_empty() {
            println!("  of {} ns in {job}", diagnosis["total_ns"]);
            let findings = diagnosis["findings"].as_array().unwrap().iter();
            findings
                .for_each(|own| println!("    {} {} {}", own["gain_ns"], own["kind"], own["text"]));
        }
    });
    let (counts, failures) = counts.into_inner();
    println!("{counts:?}");
    for (class, mut percents) in widths.into_inner() {
        percents.sort_unstable();
        let median = percents[(percents.len() - 1) / 2];
        println!("{class}: the median range is {median}% of the true gain wide");
        // Many of a farm's gains are about one task, and so is its luck.
        let widest = if class == "farm" { 100 } else { 60 };
        assert!(percents.len() < 20 || median <= widest, "such ranges say little");
    }
    let [ranges, points] = [Mark::InRange, Mark::Priced].map(|it| counts.get(&("compute", it)));
    assert!(5 * ranges.unwrap_or(&0) <= 5 + points.unwrap_or(&0), "ordinary jobs have ranges");
    assert_eq!(failures, 0);
}

#[test]
fn a_fault_on_an_innocent_rank_and_a_range_that_misses_are_failures() {
    let job = Mixed::draw(40507);
    let answers = InMemory::new(&job.execution.table);
    let (mut diagnosis, checker) = (answers.diagnose().unwrap(), Checker::new(&answers).unwrap());
    let findings = diagnosis["findings"].as_array_mut().unwrap();
    let slow = findings.iter_mut().find(|it| it["kind"] == "slow").unwrap();
    assert!(checker.is_own_excess(slow));
    let mut innocent = slow.clone();
    innocent["ranks"] = json!([0]);
    slow["gain_range_ns"] = json!([0, slow["gain_ns"]]);
    findings.push(innocent);
    let marks = job.score(&answers, &checker, &diagnosis).unwrap().into_iter().map(|it| it.mark);
    assert_eq!(Vec::from_iter(marks.filter(|it| it.is_miss())), [Mark::Invented, Mark::OutOfRange]);
}

/// Two of the three workers are 15% slower and one 50%, so the rows have no healthy pace.
#[test]
fn in_a_farm_whose_workers_are_all_slow_the_slowest_is_measured_against_the_others() {
    let (diagnosis, _, false_claims) = diagnosed(&Mixed::draw(43007744));
    assert!(false_claims.is_empty(), "{false_claims:?}");
    let [slow] = &diagnosis["findings"].as_array().unwrap()[..] else { panic!("{diagnosis}") };
    let figure = |field: &str| slow["evidence"][0][field].as_f64().unwrap();
    assert_eq!(slow["ranks"], json!([1]));
    assert!((figure("spent_ns") / figure("reference_ns") - 1.5 / 1.15).abs() < 0.02, "{slow}");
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
        let spawn = |_| scope.spawn(|| std::iter::from_fn(|| seeds.lock().next()).for_each(&take));
        for thread in Vec::from_iter((0..rayon::current_num_threads().min(8)).map(spawn)) {
            // The scope alone would drop the message, which an expected failure must match.
            thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        }
    });
}

/// The outcomes must pass `judge`, and every claim must be true.
fn assert_outcomes(seeds: &str, judge: impl FnOnce(&[(Size, Outcome)]) -> bool) {
    let all = parking_lot::Mutex::new((Vec::new(), Vec::new()));
    for_each_seed(seeds, |seed| {
        let (outcome, is_true) = score(seed);
        let (outcomes, with_false_claims) = &mut *all.lock();
        outcomes.push((Size::of(seed), outcome));
        with_false_claims.extend((!is_true).then_some(seed));
    });
    let (outcomes, with_false_claims) = all.into_inner();
    assert!(judge(&outcomes), "the outcomes miss the aim");
    assert_eq!(with_false_claims, [0; 0]);
}

#[test]
fn seeds_that_were_once_missed_are_right() {
    assert_outcomes(ONCE_MISSED, |all| all.iter().all(|it| it.1 == Outcome::Right));
}

#[test]
fn a_node_that_turned_slow_early_comes_before_slighter_causes() {
    assert_outcomes(SLOW_EARLY, |all| all.iter().all(|it| it.1 == Outcome::Right));
}

#[test]
fn no_innocent_rank_leads() {
    assert_outcomes(LED_WITH_INNOCENT, |all| all.iter().all(|it| it.1 == Outcome::Right));
}

/// In the last, one cell of a model of two ranks passes its own scatter by chance.
#[test]
fn another_models_ordinary_work_does_not_lead() {
    assert_outcomes("120000111,122000429,130002626", |all| {
        all.iter().all(|it| it.1 <= Outcome::CannotTell)
    });
}

/// A coupling is slower from its seventh time, all found steps are from the fourth, and a whole other model is.
#[test]
fn stalls_does_not_deny_what_turned_slow_early() {
    assert_outcomes("122000386,130000173,130002883", |all| {
        all.iter().all(|it| it.1 <= Outcome::CannotTell)
    });
}

#[test]
fn a_rare_collective_that_turned_slow_early_is_no_ranks_doing() {
    assert_outcomes("132002740,132003939", |all| all.iter().all(|it| it.1 == Outcome::Right));
}

/// A slower network that is early, slight, or in steps with more calls.
#[test]
fn slower_flights_are_not_denied() {
    assert_outcomes("132002335,132001037,132000670,132002642", |all| {
        all.iter().all(|it| it.1 <= Outcome::CannotTell)
    });
}

/// In the first, less work hides a transfer. In the second, a leaf of a reduction waits for another.
#[test]
fn calls_without_slower_flights_are_no_origin() {
    assert_outcomes("132004251", |all| all[0].1 == Outcome::Right);
    // Its two models never meet, and have the same regions and paces 2.3% apart. A slow member has those rows too.
    let (seed, case) = (132003017, Case::simulated(132003017));
    let (table, truth) = case.killed(seed).unwrap();
    for report in reports(seed, &case).into_iter().chain([examine(&InMemory::new(&table), &truth)])
    {
        let is_of_members =
            |text: &String| text.contains("they are slow, or they are another model");
        assert!(
            report.outcome <= Outcome::CannotTell && report.false_claims.is_empty(),
            "{report:?}"
        );
        assert!(report.complaints.iter().all(is_of_members), "{report:?}");
    }
}

/// All ranks turn 60% slower, which is just where a tier of rhythms begins.
#[test]
fn a_lasting_slowdown_is_no_rhythm() {
    assert_outcomes("130001562", |all| all[0].1 == Outcome::Right);
}

#[test]
fn the_cut_of_a_killed_job_is_no_slack() {
    assert_outcomes("130003635", |all| all[0].1 == Outcome::Right);
}

fn diagnosis_of(seed: u64) -> Value {
    diagnosed(&Mixed::draw(seed)).0
}

#[test]
fn output_in_every_other_step_is_no_loss() {
    let built = Built::new(&Case::simulated(130000893).undisturbed.table.import().unwrap());
    let (whole, step) = (built.run.diagnose().unwrap().answer, built.why(7).answer);
    assert!(whole.contains("No fault") && step.contains("work in output"), "{whole} {step}");
}

/// Its server writes twice, and stalls in one of those.
#[test]
fn work_that_runs_twice_is_not_called_ordinary() {
    let answer = diagnosis_of(130001425)["answer"].to_string();
    assert!(answer.contains("work or a stall of rank 0 in write"), "{answer}");
}

#[test]
fn a_model_loses_time_in_its_own_steps_beside_a_slower_one_that_it_never_meets() {
    for_each_seed("130001541,130001720,130004948,132001285,132002150", |seed| {
        let (_, marks, false_claims) = diagnosed(&Mixed::draw(seed));
        let is_right = marks.iter().all(|it| !it.mark.is_miss()) && false_claims.is_empty();
        assert!(is_right, "seed {seed}");
    });
    assert_outcomes("130001297,130002467,130001452,130002136,130004105,132000270", |all| {
        all.iter().all(|it| it.1 == Outcome::Right)
    });
}

/// Without marks, the first is one step. The network of the second turns slow in its second, and all ranks of the
/// third do in its third.
#[test]
fn few_found_steps_hide_no_loss() {
    assert_outcomes("130001261,130000253,132001573", |all| {
        all.iter().all(|it| it.1 <= Outcome::CannotTell)
    });
}

/// Without marks, the first has a rank whose three steps are not the others' sixteen. The slow rank of the second
/// is among the peers of another model.
#[test]
fn steps_that_are_found_for_the_wrong_ranks_hide_no_loss() {
    assert_outcomes("132000453,132003573", |all| all.iter().all(|it| it.1 <= Outcome::CannotTell));
}

#[test]
fn a_late_fault_under_a_travelling_load_is_found_and_priced() {
    for_each_seed(
        "139000168,139000315,139000515,139000609,139000610,139000687,140001419",
        |seed| {
            let job = Mixed::draw(seed);
            let (_, marks, false_claims) = diagnosed(&job);
            let marks = Vec::from_iter(marks.iter().map(|it| it.mark));
            assert!(job.to_string().contains("travelling-load") && false_claims.is_empty());
            assert_eq!(marks, [Mark::Found, Mark::Priced, Mark::Counted], "seed {seed}");
        },
    );
}

#[test]
fn servers_that_are_slow_from_their_second_write_get_both_readings() {
    for_each_seed("130002430,130002635,132001275,132002077,132004292", |seed| {
        let (diagnosis, marks, false_claims) = diagnosed(&Mixed::draw(seed));
        assert_eq!(diagnosis["doubt"]["region_path"], "write", "{diagnosis}");
        assert!(!diagnosis.to_string().contains("ordinary"), "{diagnosis}");
        assert!(marks.iter().all(|it| it.mark != Mark::Missed), "seed {seed}: {marks:?}");
        assert!(false_claims.is_empty(), "{false_claims:?}");
    });
}

#[test]
fn a_slow_ranks_flags_leave_its_lulls_alone() {
    assert!(diagnosed(&Mixed::draw(130004057)).2.is_empty(), "the flags mend other steps");
}

/// Their found steps end just before the collective in which the models meet.
#[test]
fn a_step_that_ends_before_a_coupling_gains_without_waiting_for_the_other_model() {
    assert_outcomes("135002581,135002781", |all| all.iter().all(|it| it.1 == Outcome::Right));
}

#[test]
fn a_job_that_is_killed_in_a_coupling_is_not_blamed_on_its_receives() {
    assert_outcomes("130003201", |all| all[0].1 == Outcome::Right);
}

/// One model's wait spans two of the other's steps in the first. In the second, a model of two ranks turns slow.
#[test]
fn a_stall_early_in_a_coupled_job_and_a_slow_small_model_are_named() {
    assert_outcomes("132002930,132004050", |all| all.iter().all(|it| it.1 == Outcome::Right));
}

/// The inner ranks of its tree wait for their children, too briefly for an edge.
#[test]
fn a_sound_non_blocking_reduce_is_no_fault() {
    for_each_seed("140000064,140000436,140000928", |seed| {
        let marks = diagnosed(&Mixed::draw(seed)).1;
        assert!(marks.iter().all(|marked| marked.mark != Mark::FalseAlarm), "seed {seed}");
    });
}

/// A rank draws high eight times in a row in the first. In the second, one draw comes beside a slower network.
#[test]
fn scatter_is_no_series_of_stalls_and_no_first_cause() {
    assert_outcomes("132000958,143001170", |all| all.iter().all(|it| it.1 == Outcome::Right));
}

/// Without regions, its two models are peers, and the slow ranks are of the one with more pieces.
#[test]
fn slow_ranks_that_have_more_pieces_than_the_median_peer_are_not_denied() {
    assert_outcomes("140002831", |all| all[0].1 <= Outcome::CannotTell);
}

#[test]
fn renumbered_models_that_never_meet_are_asked_about_their_own_steps() {
    assert_outcomes("140000139,143000339,143000947", |all| {
        all.iter().all(|it| it.1 == Outcome::Right)
    });
}

fn assert_diagnosed(seeds: &str) {
    for_each_seed(seeds, |seed| {
        let (_, marks, false_claims) = diagnosed(&Mixed::draw(seed));
        let misses = Vec::from_iter(marks.iter().filter(|it| it.mark.is_miss()));
        assert!(
            misses.is_empty() && false_claims.is_empty(),
            "{seed}: {misses:?} {false_claims:?}"
        );
    });
}

/// One of the misses in fresh-programs-are-misread.
#[test]
#[should_panic(expected = "OutOfRange")]
fn a_stall_before_a_slower_network_in_a_pipeline_is_in_range() {
    assert_diagnosed("132002403");
}

#[test]
fn a_slower_network_among_polls_is_found() {
    assert_diagnosed("140003066");
}

#[test]
fn other_ranks_long_stalls_make_no_crest_of_a_slow_rank() {
    assert_diagnosed("145000063");
}

#[test]
fn a_farms_range_allows_for_another_stall_in_its_last_tasks() {
    assert_diagnosed("145000257,132004226");
}

#[test]
fn steps_that_are_judged_alone_lose_what_a_slower_network_costs_their_server() {
    assert_diagnosed("145000498");
}

#[test]
fn a_network_that_is_slower_for_three_steps_is_one_finding() {
    assert_diagnosed("132003609");
}

/// Without regions, three of a model's five ranks are the other model's peers.
#[test]
fn a_model_that_turned_slow_is_named_whole_though_its_ranks_have_different_peers() {
    assert_outcomes("145000830", |all| all[0].1 == Outcome::Right);
    let (seed, case) = (145000830, Case::simulated(145000830));
    let (table, _) = trial::disguised(seed, &case, &reports(seed, &case)[0]);
    let found = Built::new(&table.import().unwrap()).run.diagnose().unwrap();
    assert!(100 * found.unexplained_ns.0 < found.total_ns.0, "{found:?}");
}

/// In one twin rank 0 draws high eight times in a row. In the other it is 2% slower in those steps.
#[test]
fn twins_of_high_draws_and_a_slight_fault_get_both_readings() {
    let twin = |seed: u32, drawn_ns: i64, slower_ns: i64| {
        let work = |rank, step| match (rank, step) {
            (0, 12..20) => ("work", 5 * MS + drawn_ns + slower_ns),
            _ => ("work", 5 * MS + scatter_ns([seed, rank, step], 120 * US)),
        };
        Built::new(&job([4, 4, 24], work, |_, _| 5 * US)).stalls()
    };
    let has_both = |found: &Stalls| found.notes.iter().any(|note| note.contains("high draws"));
    let drawn = Built::new(&Case::simulated(132000958).undisturbed.table.import().unwrap());
    assert!(has_both(&drawn.stalls()));
    // In most jobs the other ranks' draws hide so slight a loss.
    let seed = (0..200).find(|&seed| has_both(&twin(seed, 120 * US, 0))).unwrap();
    assert_eq!(twin(seed, 120 * US, 0), twin(seed, 0, 120 * US));
    assert!(!has_both(&twin(seed, 0, MS)));
}

/// It is a delay on some ranks, and the usual time of the others.
#[test]
fn a_network_that_turned_slow_early_is_priced_in_full() {
    assert_diagnosed("140000077,140000308,140000877");
}

/// The first step of the first loses more than the others. The second has a scan in a pipeline.
#[test]
fn a_slower_network_is_found_in_all_its_steps() {
    assert_diagnosed("140000179,140000804");
}

#[test]
fn unproven_time_in_a_few_ranks_calls_is_no_slower_network() {
    assert_diagnosed("144000260,144000345,144000425");
}

/// Its other ranks pause between polls while they wait for a stall.
#[test]
fn the_flags_of_a_heavy_role_leave_it_the_mean_beside_faults() {
    assert_diagnosed("140001673");
}

/// In the first two, steps with two writes lose twice as much. In the third, one rank's calls show most of a slower network.
#[test]
fn one_slower_file_system_or_network_is_one_finding() {
    for_each_seed("132002086,132004657,140001284", |seed| {
        let (_, marks, false_claims) = diagnosed(&Mixed::draw(seed));
        assert!(marks.iter().all(|it| !it.mark.is_miss()) && false_claims.is_empty(), "{seed}");
    });
}

#[test]
fn a_fault_under_a_travelling_load_makes_no_slowdown_of_most_ranks() {
    assert_diagnosed("140000211");
}

/// One of two writes is slow in the first, and all three are in the others.
#[test]
fn servers_whose_writes_cannot_be_compared_must_still_be_named() {
    for seed in [132000453, 132002650, 132002939, 132003623] {
        let job = Mixed::draw(seed);
        let answers = InMemory::new(&job.execution.table);
        let (mut diagnosis, checker) =
            (answers.diagnose().unwrap(), Checker::new(&answers).unwrap());
        let misses = |diagnosis: &Value| {
            let marks = job.score(&answers, &checker, diagnosis).unwrap();
            Vec::from_iter(marks.iter().map(|it| it.mark).filter(|mark| mark.is_miss()))
        };
        assert_eq!(misses(&diagnosis), [], "seed {seed}");
        diagnosis["findings"][0]["ranks"] = json!([2]);
        assert!(misses(&diagnosis).contains(&Mark::Missed), "seed {seed}");
    }
}

/// All stages of a pipeline stall in the first, which is no jump. In the second only collective writes tie two
/// nodes. In the third a piece within the scatter gains nothing.
#[test]
fn estimated_clocks_make_up_no_stall() {
    assert_outcomes("130001921,130004402,132002770", |all| {
        all.iter().all(|it| it.1 == Outcome::Right)
    });
}

#[test]
fn faults_are_named_across_a_jump_of_a_clock() {
    let seeds = (Disguise::FIRST_JUMP_SEED..)
        .filter(|&seed| trial::disguise_of(seed) == Disguise::ClockJump);
    let seeds = Vec::from_iter(seeds.take(6).map(|seed| seed.to_string())).join(",");
    assert_outcomes(&seeds, |all| all.iter().all(|it| it.1 == Outcome::Right));
}

/// In the first two, the jump was spread over several events. In the next three no ties give its size,
/// and in the last polls make them miss it.
#[test]
fn a_jump_leaves_no_stall_behind() {
    assert_outcomes("140000666,140002938,140000362,140003074,140003146,143001482", |all| {
        all.iter().all(|it| it.1 == Outcome::Right)
    });
}

/// One of four ranks is 3% slower in the first. In the second, the last found step is slow and has fewer rounds.
#[test]
fn a_loss_that_the_table_cannot_prove_is_not_denied() {
    assert_outcomes("140001125,140003413", |all| all.iter().all(|it| it.1 <= Outcome::CannotTell));
}

/// Estimated clocks take a transfer for waiting in the first. In the second, pauses share their region with work.
#[test]
fn a_removal_takes_only_what_is_named_and_gives_back_what_is_said() {
    assert_outcomes("140001785,140000903", |all| all.iter().all(|it| it.1 == Outcome::Right));
}

/// A member that fell behind passes a broadcast on long after the root sent it.
#[test]
fn a_late_inner_rank_of_a_broadcast_is_no_wrong_clock() {
    assert!(diagnosed(&Mixed::draw(132002763)).1.iter().all(|it| !it.mark.is_miss()));
}

/// It is slower from its seventh time, which only one of the two models takes for unusual.
#[test]
fn the_range_of_a_coupling_that_turned_slow_early_holds_its_cost() {
    let case = Case::simulated(122000386);
    let found = Built::new(&case.disturbed.table.import().unwrap()).run.diagnose().unwrap();
    let slower = found.findings.iter().find(|it| it.text.contains("slower network")).unwrap();
    let most_ns = slower.gain_range_ns.map_or(slower.gain_ns, |ends| ends[1]).0;
    assert!(10 * most_ns >= 9 * true_loss_ns(&case), "the range ends below the true loss");
    assert_near(slower.gain_ns.0, true_loss_ns(&case), true_loss_ns(&case) / 10);
}

#[test]
fn delays_that_a_replay_of_the_step_does_not_show_are_named() {
    assert_outcomes(MISSED_BY_REPLAY_ALONE, |all| all.iter().all(|it| it.1 == Outcome::Right));
}

/// Without marks, the program's steps are rounds of four, and the stall is 0.6% of one.
#[test]
fn a_stall_that_is_not_named_lies_within_the_bounds_that_the_answer_states() {
    let (seed, case) = (2101925, Case::simulated(2101925));
    let [plain, disguised] = reports(seed, &case);
    assert_eq!(plain.outcome, Outcome::Right);
    assert!(disguised.false_claims.is_empty(), "{disguised:?}");
    let why = in_disguise(seed, &case).why(12);
    assert!(why.origin.is_none() && why.excess_ns < why.bound_ns, "{why:?}");
    assert!(true_loss_ns(&case) < why.least_gain_ns.0, "{why:?}");
}

fn in_disguise(seed: u64, case: &Case) -> Built {
    Built::new(&trial::disguised(seed, case, &Report::default()).0.import().unwrap())
}

/// By the judge's own execution of the program with and without its fault.
fn true_loss_ns(case: &Case) -> i64 {
    case.disturbed.total_ns() - case.undisturbed.total_ns()
}

#[test]
fn slight_losses_and_those_among_found_steps_are_named() {
    assert_outcomes(SLIGHT_OR_LATE, |all| all.iter().all(|it| it.1 == Outcome::Right));
}

/// The last coupling, or the last slow write, comes after the call that ends the other found steps.
#[test]
fn the_last_found_step_holds_the_loss_of_the_programs_last_step() {
    for (seed, last, kind) in [(42002741, 36, CauseKind::AllRanks), (50001773, 40, CauseKind::Io)] {
        let case = Case::simulated(seed);
        let built = in_disguise(seed, &case);
        let ranks = Vec::from_iter(built.run.summary.plan.group_ranks(0).map(|rank| rank.0));
        let [with_ns, without_ns] = [&case.disturbed, &case.undisturbed]
            .map(|run| run.steps(&ranks).pop().map(|step| step.end - step.start).unwrap());
        let (why, lost_ns) = (built.why(last), with_ns - without_ns);
        assert_near(why.excess_ns.0, lost_ns, lost_ns / 20);
        assert!(why.causes.iter().any(|cause| cause.kind == kind), "{why:?}");
        let last_of = |it: &Stall| it.alike.map_or(it.step, |alike| alike.last_step).0;
        assert_eq!(built.stalls().stalls.iter().map(last_of).max(), Some(last));
    }
}

/// With only calls, rank 1's compute lies in other regions than that of ranks 2 and 3, which poll for it.
#[test]
fn a_slow_rank_without_peers_is_measured_by_its_compute_and_its_late_polls_are_no_stalls() {
    let stalls = in_disguise(41006422, &Case::simulated(41006422)).stalls();
    let ([slow], []) = (&stalls.slow_ranks[..], &stalls.stalls[..]) else { panic!("{stalls:?}") };
    assert_eq!(slow.rank.0, 1);
    // The judge planted 6%, and its ranks differ by up to 1%.
    assert_near(1_000 * slow.excess_ns.0 / slow.reference_ns.0, 60, 10);
}

/// The first job's steps grow by 2.6% for two thirds of the run. The second writes slowly up to its end.
#[test]
fn stalls_adds_up_to_what_a_lasting_slowdown_really_cost() {
    for seed in [50000111, 50001773] {
        let case = Case::simulated(seed);
        let [stall] = &in_disguise(seed, &case).stalls().stalls[..] else { panic!("seed {seed}") };
        let lost_ns = true_loss_ns(&case);
        assert_near(stall.alike.unwrap().excess_ns.0, lost_ns, lost_ns / 20);
    }
}

/// The judge counts it as a wrong rank in the step after a stall. The job without the stall is its twin.
#[test]
fn the_heavier_of_two_models_is_the_bottleneck_of_a_usual_step_with_or_without_a_fault() {
    let case = Case::simulated(41003505);
    for run in [&case.disturbed, &case.undisturbed] {
        let why = Built::new(&run.table.import().unwrap()).why(9);
        assert!(why.origin.is_none() && why.excess_ns < why.bound_ns, "{why:?}");
        assert!(
            why.causes[0].kind == CauseKind::Bottleneck && why.causes[0].rank.0 >= 58,
            "{why:?}"
        );
    }
}

/// These were picked for being hard, so their share of "cannot tell" means little.
#[test]
fn seeds_that_are_undecided_name_no_wrong_rank_and_call_no_loss_healthy() {
    assert_outcomes(UNDECIDED, |all| all.iter().all(|it| it.1 <= Outcome::CannotTell));
}

/// Large and small faults are counted apart, so that the one cannot make up for the other.
#[test]
fn a_block_of_seeds_has_no_wrong_answer_and_few_undecided() {
    match std::env::var("RIPPLECAST_JUDGED") {
        Ok(seeds) => assert_meets_the_aim(&seeds),
        Err(_) => BLOCKS.into_iter().for_each(assert_meets_the_aim),
    }
}

fn assert_meets_the_aim(seeds: &str) {
    assert_outcomes(seeds, |outcomes| {
        let counts = [Size::Large, Size::Small].map(|size| {
            let own = Counts::from_iter(outcomes.iter().filter(|it| it.0 == size).map(|it| it.1));
            println!("{size:?} faults, {own}");
            own
        });
        counts.iter().all(Counts::meet_the_aim)
    });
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

#[test]
fn under_drift_a_slight_stall_does_not_explain_the_step_in_which_a_pipeline_fills() {
    let (seed, case) = (9200546, Case::simulated(9200546));
    let (table, _) = trial::disguised(seed, &case, &Report::default());
    let why = Built::new(&table.import().unwrap()).why(0);
    let (fill, stall) = why.answer.split_once("Besides, ").unwrap();
    assert!(fill.contains("as while a pipeline fills") && stall.starts_with("rank 3 "), "{why:?}");
}

/// In the first three a stall of all ranks once diluted a slow rank's level, whose mend then left it over the bound.
#[test]
fn no_cell_is_left_over_the_stated_bound() {
    for_each_seed("30000712,20020147,20012295,47000553,47000590", |seed| {
        let false_claims = diagnosed(&Mixed::draw(seed)).2;
        assert!(false_claims.is_empty(), "seed {seed}: {false_claims:?}");
    });
}

/// In the first, only synchronous sends tie the clocks of two models closely. In the second, most steps'
/// medians round to one value.
#[test]
fn coupled_clocks_are_repaired_and_equal_medians_are_usual() {
    assert_outcomes("42002138,42002529", |all| all.iter().all(|it| it.1 == Outcome::Right));
}

/// One region is slower in steps 19..31, and the other in 29..54.
#[test]
fn a_host_whose_regions_are_slower_at_different_times_is_not_excluded() {
    let (diagnosis, _, false_claims) = diagnosed(&Mixed::draw(52003088));
    assert!(false_claims.is_empty() && diagnosis["exclude"] == json!([]), "{diagnosis}");
}

#[test]
fn under_estimated_clocks_a_chain_does_not_claim_who_passed_a_collective_on() {
    assert_outcomes("52001329", |all| all[0].1 == Outcome::Right);
}

/// In the first two only a companion of the origin holds anybody up. The third's server stalls again and again.
#[test]
fn a_chain_ends_at_the_work_that_released_it() {
    assert_outcomes("61000264,110001098,110001289", |all| {
        all.iter().all(|it| it.1 == Outcome::Right)
    });
}

/// Some of its ranks sleep longer between polls than others, and are in another step group than those.
#[test]
fn longer_pauses_of_another_group_are_no_stalls() {
    assert_outcomes("148000224", |all| all[0].1 == Outcome::Right);
}

/// In the third, the write runs too seldom to tell it from a stall.
#[test]
fn steps_that_are_judged_alone_lose_what_they_wait_for_a_server() {
    assert_diagnosed("130002635,132002077,148001307,148001324,148003401");
}

#[test]
fn a_fault_beside_a_slower_network_may_gain_all_of_its_excess() {
    assert_diagnosed("132000128,132000692");
}

#[test]
fn a_heavy_roles_delays_do_not_change_the_share_that_its_flags_take() {
    assert_diagnosed("148000125");
}

/// Its polls oversleep in other steps too, beside long calls that have no edges.
#[test]
fn oversleeping_adds_no_steps_to_a_slower_network() {
    let job = Mixed::draw(120000015);
    assert!(job.to_string().contains("in steps 26..47"), "{job}");
    assert_eq!(diagnosed(&job).0["findings"][0]["steps"], json!([[26, 47]]));
}

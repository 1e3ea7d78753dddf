//! Faults of random shapes in plain jobs get their steps and their prices.

use ripplecast_blame::answer::FindingKind;
use ripplecast_judge::{Course, Telling};

use crate::books::scatter_ns;
use crate::judged::for_each_seed;
use crate::sizes::{faults, job};
use crate::support::{Built, MS, US};

/// Each has a short spell of 20% or 30% under a scatter of 6% or more, which is missed or misdated.
const TOO_FAINT: [u64; 4] = [38, 94, 118, 130];

/// `RIPPLECAST_COURSES=0..999` scores those seeds instead.
#[test]
fn faults_of_any_shape_are_dated_and_priced_once() {
    let wrong = parking_lot::Mutex::new(Vec::new());
    for_each_seed(&std::env::var("RIPPLECAST_COURSES").unwrap_or("0..199".into()), |seed| {
        let course = Course::draw(seed);
        let found = Built::new(&course.table().import().unwrap()).run.diagnose().unwrap();
        let (telling, text) = course.report(&serde_json::to_value(found).unwrap());
        println!("{text}");
        wrong
            .lock()
            .extend((telling != Telling::Right && !TOO_FAINT.contains(&seed)).then_some(seed));
    });
    assert_eq!(wrong.into_inner(), [0; 0]);
}

/// The stall is as long as the node's excess would be in its sound steps, so that its mean pace is alike in both.
#[test]
fn one_stall_does_not_make_uneven_load_of_a_slow_node() {
    let work = |rank, step| {
        let extra_ms = i64::from(step >= 23) * 5 + i64::from(step == 56) * 115;
        let ns = 10 * MS + scatter_ns([5, rank, step], 80 * US);
        ("physics", ns + i64::from((8..12).contains(&rank)) * extra_ms * MS)
    };
    let found = Built::new(&job([32, 4, 60], work, |_, _| 5 * US)).run.diagnose().unwrap();
    let of_node = |kind, steps| (kind, Vec::from_iter(8..12), steps);
    assert_eq!(
        faults(&found),
        [of_node(FindingKind::Slow, [23, 59]), of_node(FindingKind::Stall, [56, 56])]
    );
}

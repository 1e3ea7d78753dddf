//! Times a look at a job on one thread, and prints its findings.
//!
//! It takes `PATTERN RANKS STEPS`, the first step that is still to be judged, and optionally the step from
//! which rank 0 is 23 ms slower.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/excerpt/support.rs"]
mod support;

use std::error::Error;

use cpu_time::ProcessTime;
use ripplecast_excerpt::{Pilot, examine};
use ripplecast_synth::Spec;
use ripplecast_trace::{RankReport, Step};

/// As in the binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<(), Box<dyn Error>> {
    let [pattern, ranks, steps, unjudged, slow @ ..] =
        &Vec::from_iter(std::env::args().skip(1))[..]
    else {
        return Err("usage: look PATTERN RANKS STEPS UNJUDGED [SLOW]".into());
    };
    let spec = Spec::new(pattern.parse()?, ranks.parse()?, steps.parse()?, 1);
    let slow = slow.first().map_or(Ok(spec.steps), |step| step.parse())?..spec.steps;
    let spec = slow.fold(spec, |spec, step| spec.with_stall(0, step, 23_000_000));
    let job = support::Saved::of(&spec.in_memory().saved_every(RankReport::EVERY), |_, _| {});
    let mut pilot = Pilot::default();
    pilot.follow(&*job)?;
    let selection = pilot.select(spec.ranks, None, Some(Step(unjudged.parse()?)))?;
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).thread_name(|_| "look".into());
    let (pool, began) = (pool.build()?, ProcessTime::now());
    let excerpt = job.cut(&*job, &selection)?;
    let (cutting, bytes) = (began.elapsed(), excerpt.iter().map(|it| it.bytes()).sum::<usize>());
    let found = pool.install(|| examine(job.clone(), &job.header, &selection, excerpt))?;
    let events = selection.events(spec.ranks) as f64;
    let [cutting, examining] =
        [cutting, began.elapsed() - cutting].map(|time| time.as_nanos() as f64 / events);
    println!(
        "{selection:?}: {:.1} M events of {:.2} bytes; ns each: cut {cutting:.0}, examine {examining:.0}",
        events / 1e6,
        bytes as f64 / events,
    );
    found.diagnosis.findings.iter().for_each(|it| println!("  {:?}: {}", it.kind, it.text));
    let began = ProcessTime::now();
    job.tally(selection.judged.clone().unwrap_or_default());
    let tallying = began.elapsed();
    let early = pool.install(|| job.examine_sums(&selection))?;
    println!(
        "A tally of the judged steps: {tallying:.2?}. The sums: {:.2?}",
        began.elapsed() - tallying
    );
    early.findings.iter().for_each(|it| println!("  {:?}: {}", it.kind, it.text));
    Ok(())
}

//! A warm-up that only skims its windows ends in the state that matching the whole trace gives.

use ripplecast_graph::{Effort, Tuning, build_with_effort};
use ripplecast_judge::{Machine, Scale, execute, generate};
use ripplecast_synth::{Pattern, Spec};
use ripplecast_trace::MemoryTrace;

/// With each window in a stretch of its own.
fn effort(trace: &MemoryTrace, window_events: Option<u64>, label: &str) -> Effort {
    let [(apart, effort), (whole, plain)] = [1, u32::MAX / 2].map(|windows| {
        let tuning = Tuning { window_events, stretch_windows: Some(windows), ..Tuning::default() };
        build_with_effort(trace, tuning).unwrap()
    });
    assert!(apart == whole && plain.skimmed == 0, "{label}");
    effort
}

#[test]
fn loops_are_skimmed_to_their_cuts_and_lulls_at_the_first_try() {
    for (pattern, steps) in [(Pattern::Ocean, 16), (Pattern::Split, 2), (Pattern::Hotspot, 16)] {
        let trace = Spec::new(pattern, 48, steps, 9).with_stall(7, 1, 300_000_000).in_memory();
        let Effort { skimmed, retried, .. } = effort(&trace, Some(48 * 76), &pattern.to_string());
        assert!(skimmed >= 10 && retried == 0, "{pattern}: {skimmed} skimmed, {retried} retried");
    }
}

#[test]
fn real_programs_are_skimmed_at_the_first_try() {
    for name in ["mitgcm-12-stall", "lammps-melt-4-flush", "hpcc-4"] {
        let Some(trace) = crate::real::shared(name) else { continue };
        let Effort { skimmed, retried, .. } = effort(&trace, None, name);
        assert!(skimmed >= 10 && retried == 0, "{name}: {skimmed} skimmed, {retried} retried");
    }
}

#[test]
fn random_programs_have_the_same_graph_with_skimming() {
    let (scale, mut skimmed) = (Scale { ranks: 4..=12, steps: 6..=8, work_ns: 5_000..=300_000 }, 0);
    for seed in 0..crate::layout::seeds() {
        let run = execute(&generate(seed, scale.clone()), &Machine::draw(seed), None);
        let trace = match run.table.import() {
            Err(error) if error.to_string().contains("has no rows") => continue,
            imported => imported.unwrap(),
        };
        skimmed += effort(&trace, Some(150), &format!("seed {seed}")).skimmed;
    }
    assert!(skimmed > 0);
}

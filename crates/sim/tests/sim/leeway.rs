//! The ranges of jobs that do not go as their replays do, against the judge's programs with the change made.
//!
//! `RIPPLECAST_RANGED=0..999` scores those seeds, and prints each miss.

use ripplecast_graph::build_in_memory;
use ripplecast_judge::trial::{JobKind, Prediction};
use ripplecast_judge::{Case, Disguise, Fault, execute};
use ripplecast_sim::{Leeway, MemoryGraph, Outline, Protocol};

use crate::range::{each_seed, slower_network};
use crate::support::scenario;

/// A slower network and the seed's own fault, predicted from its clean run. Half have drifting clocks.
fn predictions(seed: u64) -> Vec<Prediction> {
    let (case, drifts) = (Case::simulated(seed), (seed / 6).is_multiple_of(2));
    let (mut table, kind) = (case.undisturbed.table.clone(), JobKind::of(&case.program, drifts));
    if drifts {
        Disguise::ClockDrift.apply(seed, &mut table, &mut case.truth(true));
    }
    let built = build_in_memory(&table.import().unwrap());
    // A trace whose clocks have two readings gets no prediction unless its user picks one.
    let Ok(built) = built.inspect_err(|refusal| println!("seed {seed}: {refusal}")) else {
        return Vec::new();
    };
    let graph = MemoryGraph::encoded(built.plan, built.tiles);
    let recorded = graph.plan.windows.last().unwrap().end;
    let predict = |fault: Fault| {
        let words = fault.scenario();
        let true_ns = execute(&case.program, &case.machine, Some(&fault)).total_ns()
            - case.undisturbed.total_ns();
        let run = graph.run(&scenario(&words.join(" ")), 1, Protocol::Ahead).ok()?;
        let totals = run.range.iter().flatten().chain(&run.outlines).map(Outline::total);
        let ends = [totals.clone().min()?, totals.max()?];
        let leeway = Leeway::of(run.replayer.model(), 0);
        let range = leeway.map_or(Some(ends), |leeway| leeway.widen(ends, recorded, 1.));
        let own = Prediction {
            flag: words.first()?.clone(),
            kind,
            predicted_ns: (run.outlines[0].total() - recorded).0,
            range_ns: range.map(|ends| ends.map(|end| (end - recorded).0)),
            true_ns,
            is_doubted: false,
        };
        if !own.holds() {
            println!("seed {seed}: {own:?}");
        }
        Some(own)
    };
    let planted = case.fault.clone().filter(|fault| !matches!(fault, Fault::Network { .. }));
    planted.into_iter().chain([slower_network(seed)]).filter_map(predict).collect()
}

#[test]
fn ranges_hold_in_jobs_that_pause_between_polls_deal_out_tasks_or_have_estimated_clocks() {
    let all = each_seed("0..119", predictions).into_iter().flatten();
    let (all, mut holds) = (Vec::from_iter(all), true);
    for kind in JobKind::ALL {
        let own = all.iter().filter(|it| it.kind == kind);
        for (is_network, label) in [(true, "networks"), (false, "delays and slow ranks")] {
            let own = own.clone().filter(|it| (it.flag == "--network") == is_network);
            let width = |it: &Prediction| {
                it.range_ns.map_or(0, |[low, high]| 100 * (high - low)) / it.true_ns.abs().max(1)
            };
            let mut widths = Vec::from_iter(own.clone().map(width));
            widths.sort_unstable();
            let (off, held) =
                (own.clone().filter(|it| it.error() > 0.1), own.filter(|it| it.holds()));
            println!(
                "{kind:?}, {label}: {} of {} hold, {} are over 10% off, and the median width is {}%",
                held.count(),
                widths.len(),
                off.count(),
                widths[widths.len() / 2]
            );
        }
        holds &= own.clone().filter(|it| !it.holds()).count() <= own.count().div_ceil(50);
    }
    assert!(holds, "under 98% of some kind's ranges hold");
}

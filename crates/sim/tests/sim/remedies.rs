//! The ranges of what-ifs that make a job quicker, against the judge's programs with the change made.
//!
//! `RIPPLECAST_RANGED=139000000..139000999` scores those seeds, and prints each miss.

use ripplecast_graph::build_in_memory;
use ripplecast_judge::trial::{JobKind, Prediction};
use ripplecast_judge::{Machine, Remedy, RemedyKind, Scale, execute, generate};
use ripplecast_sim::{Leeway, MemoryGraph, Outline, Protocol};

use crate::range::each_seed;
use crate::support::scenario;

/// The truth may lie a twentieth of the change outside the range.
fn holds(own: &Prediction) -> bool {
    let [low_ns, high_ns] = own.range_ns.unwrap_or([own.predicted_ns; 2]);
    let room_ns = own.true_ns.abs() / 20;
    (low_ns - room_ns..=high_ns + room_ns).contains(&own.true_ns)
}

/// With the kind of remedy, and whether the program overlaps large halos with work.
fn prediction(seed: u64) -> Option<(RemedyKind, bool, Prediction)> {
    let Remedy { kind, overlaps, program, recorded, scenario: words, true_ns } = Remedy::draw(seed);
    // A change of microseconds drowns in the scatter of calls.
    (true_ns < -50_000).then_some(())?;
    let built = build_in_memory(&recorded.table.import().unwrap());
    let built = built.inspect_err(|refusal| println!("seed {seed}: {refusal}")).ok()?;
    let graph = MemoryGraph::encoded(built.plan, built.tiles);
    let recorded = graph.plan.windows.last().unwrap().end;
    let run = graph.run(&scenario(&words.join(" ")), 1, Protocol::Ahead).unwrap();
    let totals = run.range.iter().flatten().chain(&run.outlines).map(Outline::total);
    let ends = [totals.clone().min()?, totals.max()?];
    let leeway = Leeway::of(run.replayer.model(), 0);
    let range = leeway.map_or(Some(ends), |leeway| leeway.widen(ends, recorded, 1.));
    let own = Prediction {
        flag: words[0].clone(),
        kind: JobKind::of(&program, false),
        predicted_ns: (run.outlines[0].total() - recorded).0,
        range_ns: range.map(|ends| ends.map(|end| (end - recorded).0)),
        true_ns,
        is_doubted: false,
    };
    if !holds(&own) {
        let shares = own.range_ns.map(|ends| ends.map(|ns| ns as f64 / true_ns as f64));
        println!("seed {seed}: {shares:.3?} of {true_ns} ns for {words:?} {:?}", program.shape);
    }
    Some((kind, overlaps, own))
}

#[test]
fn ranges_hold_where_quicker_work_uncovers_a_transfer_or_slow_links_are_mended() {
    let all = Vec::from_iter(each_seed("139000000..139000149", prediction).into_iter().flatten());
    let mut do_hold = true;
    for kind in RemedyKind::ALL {
        let of_kind = all.iter().filter(|own| own.0 == kind);
        for overlaps in [true, false] {
            let own =
                Vec::from_iter(of_kind.clone().filter(|own| own.1 == overlaps).map(|own| &own.2));
            let width = |own: &&Prediction| {
                own.range_ns.map_or(0, |[low, high]| 100 * (high - low)) / own.true_ns.abs()
            };
            let mut widths = Vec::from_iter(own.iter().map(width));
            widths.sort_unstable();
            let Some(median) = widths.get(widths.len() / 2) else { continue };
            println!(
                "{kind:?}, {}: {} of {} hold, {} are over 10% off, and the median width is {median}%",
                if overlaps { "overlapped halos" } else { "other programs" },
                own.iter().filter(|own| holds(own)).count(),
                own.len(),
                own.iter().filter(|own| own.error() > 0.1).count(),
            );
        }
        let misses = of_kind.clone().filter(|own| !holds(&own.2)).count();
        do_hold &= misses <= of_kind.clone().count().div_ceil(50);
        // The flights of a slow node tell its bandwidth, so most figures are right too.
        let off = of_kind.clone().filter(|own| own.2.error() > 0.1).count();
        do_hold &= kind != RemedyKind::NodeBandwidth || 3 * off <= of_kind.count();
    }
    assert!(do_hold, "fewer of some kind's ranges hold than docs/accuracy.md says");
}

/// The fit has too few crossings in the first two. The others have synchronous sends, collectives of two ranks on the
/// only two nodes, and sound transfers that the node's hid.
#[test]
fn the_range_holds_the_gain_of_a_nodes_mended_latency() {
    for seed in [139_002_149, 139_002_429, 139_002_469, 139_002_349, 139_002_329] {
        let (kind, _, prediction) = prediction(seed).unwrap();
        assert!(kind == RemedyKind::NodeLatency && holds(&prediction), "{seed}");
    }
}

/// The first two gain in waits for overlapped halos, and the third in collectives of some ranks. In the last two the
/// fit took the node's latency for that of all links.
#[test]
fn the_range_holds_the_gain_of_time_that_no_edge_of_the_node_has() {
    for seed in [144_000_424, 144_000_033, 144_002_059, 144_000_604, 144_001_959] {
        assert!(holds(&prediction(seed).unwrap().2), "{seed}");
    }
}

/// Work or other calls hid most of each transfer, and the rest lies in a residual.
#[test]
fn the_range_holds_the_gain_of_more_bandwidth_on_all_links() {
    for seed in [145_000_057, 145_000_412, 145_000_812, 145_001_092] {
        let (kind, _, prediction) = prediction(seed).unwrap();
        assert!(kind == RemedyKind::Bandwidth && holds(&prediction), "{seed}");
    }
}

#[test]
fn hardly_any_sound_machine_has_a_slow_node() {
    let slow_nodes = |seed| {
        let run = execute(&generate(seed, Scale::SIMULATED), &Machine::draw(seed), None);
        let built = build_in_memory(&run.table.import().unwrap()).ok()?;
        Some((seed, built.plan.transfers.slow_nodes)).filter(|own| !own.1.is_empty())
    };
    let all = each_seed("139000000..139000099", slow_nodes);
    let (seeds, found) = (all.len(), Vec::from_iter(all.into_iter().flatten()));
    println!("{} of {seeds} have one", found.len());
    assert!(found.len() <= seeds / 50, "{found:?}");
}

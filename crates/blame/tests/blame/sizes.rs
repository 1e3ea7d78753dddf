//! What makes a job large changes no answer: its its many ranks, and how those are numbered.

use ripplecast_blame::Run;
use ripplecast_blame::answer::{Diagnosis, FindingKind, StallsQuery, Verdict};
use ripplecast_synth::{Pattern, Spec};
use ripplecast_trace::{MemoryTrace, Step, TraceBuilder};

use crate::books::scatter_ns;
use crate::support::{Built, MS, US, assert_near, place};

/// Each rank does `work` in a region of its choice, and then all meet. A rank's call ends `call_ns`
/// after the last has entered.
pub fn job(
    [ranks, ranks_per_node, steps]: [u32; 3],
    work: impl Fn(u32, u32) -> (&'static str, i64),
    call_ns: impl Fn(u32, u32) -> i64,
) -> MemoryTrace {
    let mut trace = TraceBuilder::new(ranks).ranks_per_node(ranks_per_node);
    for step in 0..steps {
        let enter = |rank| {
            let (region, ns) = work(rank, step);
            trace.rank(rank).step(step).region(region).compute(ns).region("sum").now_ns()
        };
        let last_ns = (0..ranks).map(enter).max().unwrap();
        (0..ranks).for_each(|rank| _ = trace.rank(rank).allreduce(last_ns + call_ns(rank, step)));
    }
    trace.finish()
}

/// Each fault's kind, ranks, first and last step.
pub fn faults(found: &Diagnosis) -> Vec<(FindingKind, Vec<u32>, [u32; 2])> {
    let each = found.findings.iter().filter_map(|own| {
        let ranks = own.ranks.iter().map(|rank| rank.0).collect();
        Some((own.kind, ranks, [own.first_step?.0, own.last_step?.0]))
    });
    each.collect()
}

/// 64 ranks in 320 steps of 10 ms, with more time in their work and their calls. Every answer must be
/// the same in many windows as in one. It gives the diagnosis.
fn alike_in_any_windows(more_ns: impl Fn(u32, u32) -> [i64; 2]) -> Diagnosis {
    let work = |rank, step| {
        ("physics", 10 * MS + scatter_ns([1, rank, step], 50 * US) + more_ns(rank, step)[0])
    };
    let call_ns = |rank, step| {
        let ns = 20 * US + more_ns(rank, step)[1];
        ns + scatter_ns([2, rank, step], ns / 20)
    };
    let trace = job([64, 8, 320], work, call_ns);
    let built = Built::new(&trace);
    let answers = |run: &Run| {
        let stalls = run.stalls(&StallsQuery::default()).unwrap();
        let mut slow = Vec::from_iter(stalls.slow_ranks.iter().map(|own| own.rank));
        slow.sort_unstable();
        let steps = run.steps(None).unwrap().steps;
        let unusual = Vec::from_iter(steps.iter().filter(|own| own.unusual).map(|own| own.step.0));
        let whys = [20, 63, 100, 170, 257, 300].map(|step| {
            let why = run.why(Step(step), None).unwrap();
            let again = why.origin.as_ref().and_then(|own| Some(own.recurrence.as_ref()?.steps));
            (why.verdict, place(&why), again, why.causes.first().map(|own| own.kind))
        });
        (stalls.found, slow, unusual, whys)
    };
    let (whole, expected) = (built.run.diagnose().unwrap(), answers(&built.run));
    for events in [1_000, 5_000] {
        let run = Built::windowed(&trace, Some(events)).run;
        let found = run.diagnose().unwrap();
        assert_eq!(faults(&found), faults(&whole), "in windows of {events}");
        assert_near(found.lost_ns.0, whole.lost_ns.0, whole.lost_ns.0 / 20);
        assert_near(found.gain_ns.0, whole.gain_ns.0, whole.gain_ns.0 / 20);
        assert_eq!(answers(&run), expected, "in windows of {events}");
    }
    whole
}

fn when(holds: bool, ns: i64) -> i64 {
    if holds { ns } else { 0 }
}

#[test]
fn a_stretch_that_fills_windows_is_not_slow_throughout() {
    for [first, last] in [[64, 191], [63, 257], [66, 189], [160, 319], [0, 106]] {
        let found = alike_in_any_windows(|rank, step| {
            [when(rank == 9 && (first..=last).contains(&step), 3 * MS), 0]
        });
        assert_eq!(faults(&found), [(FindingKind::Slow, vec![9], [first, last])]);
    }
}

#[test]
fn a_stretch_is_measured_from_its_own_ranks_load_in_other_steps() {
    // The loads are spread evenly, so that the rank stands out from no other.
    let found = alike_in_any_windows(|rank, step| {
        let load_ns = -i64::from(rank) * 90 * US;
        [load_ns + when(rank == 3 && (96..224).contains(&step), 2 * MS), 0]
    });
    assert_eq!(faults(&found), [(FindingKind::Slow, vec![3], [96, 223])]);
}

#[test]
fn a_light_rank_that_is_slowed_to_just_above_its_peers_pace_is_named() {
    let mut wrong = Vec::new();
    for (load, pace, slow) in [(85, 122, 4..8), (80, 130, 4..8), (85, 128, 5..6)] {
        for [first, last] in [[96, 287], [30, 89], [200, 319], [110, 250]] {
            let work = |rank, step| {
                let ns = if rank == 5 { load } else { 100 } * 100 * US;
                let is_slow = slow.contains(&rank) && (first..=last).contains(&step);
                let ns = if is_slow { ns * pace / 100 } else { ns };
                ("physics", ns + scatter_ns([8, rank, step], 100 * US))
            };
            let built = Built::windowed(&job([16, 4, 320], work, |_, _| 5 * US), Some(200));
            let found = faults(&built.run.diagnose().unwrap());
            let is_right = |(kind, ranks, steps): &(FindingKind, Vec<u32>, [u32; 2])| {
                let is_then = steps[0].abs_diff(first) < 4 && steps[1].abs_diff(last) < 4;
                *kind == FindingKind::Slow && is_then && ranks.iter().copied().eq(slow.clone())
            };
            if found.len() != 1 || !is_right(&found[0]) {
                wrong.push((load, first, found));
            }
        }
    }
    assert_eq!(wrong, []);
}

#[test]
fn a_slow_node_is_one_finding_and_may_be_slower_still_for_a_while() {
    let found = alike_in_any_windows(|rank, _| [when(rank / 8 == 2, 2 * MS), 0]);
    assert_eq!(faults(&found), [(FindingKind::Slow, (16..24).collect(), [0, 319])]);
    let found = alike_in_any_windows(|rank, step| {
        [when(rank == 5, 2 * MS) + when(rank == 5 && (160..256).contains(&step), 9 * MS), 0]
    });
    assert_near(found.lost_ns.0, (320 * 2 + 96 * 9) * MS, 40 * MS);
}

#[test]
fn stalls_on_changing_ranks_that_fill_a_stretch_are_not_ordinary() {
    let found = alike_in_any_windows(|rank, step| {
        [
            when(
                (96..224).contains(&step) && rank == step * 7 % 64,
                (200 + i64::from(step)) * 100 * US,
            ),
            0,
        ]
    });
    assert_near(found.lost_ns.0, 128 * 35_950 * US, 40 * MS);
}

#[test]
fn a_network_that_is_slow_for_a_long_stretch_or_nearly_all_steps_is_lost_time() {
    for [first, last] in [[64, 191], [160, 319], [15, 319]] {
        let found =
            alike_in_any_windows(|_, step| [0, when((first..=last).contains(&step), 5 * MS)]);
        assert_eq!(faults(&found), [(FindingKind::Communication, vec![], [first, last])]);
        let lost_ns = i64::from(last - first + 1) * 5 * MS;
        assert_near(found.lost_ns.0, lost_ns, lost_ns / 20);
    }
}

#[test]
fn more_work_on_all_ranks_and_stalls_that_recur_are_told_alike_in_any_windows() {
    let found = alike_in_any_windows(|_, step| [when((160..256).contains(&step), 5 * MS), 0]);
    assert_eq!(faults(&found), [(FindingKind::Slowdown, (0..64).collect(), [160, 255])]);
    assert_near(found.lost_ns.0, 96 * 5 * MS, 5 * MS);
    let found = alike_in_any_windows(|rank, step| [when(rank == 7 && step % 10 == 0, 20 * MS), 0]);
    assert_eq!(faults(&found), [(FindingKind::Recurring, vec![7], [0, 310])]);
}

#[test]
fn loads_that_are_dealt_out_anew_are_no_fault() {
    let mut wrong = Vec::new();
    for deals in [2, 3, 4, 5, 6, 12] {
        let work = |rank: u32, step: u32| {
            let load = (rank * 5 + step * deals / 600 * 7) % 12;
            let ns = 10 * MS + i64::from(load) * 250 * US + when((rank, step) == (3, 250), 30 * MS);
            ("physics", ns + scatter_ns([5, rank, step], 100 * US))
        };
        let built = Built::windowed(&job([12, 4, 600], work, |_, _| 5 * US), Some(200));
        let run = &built.run;
        let found = faults(&run.diagnose().unwrap());
        let stalls = run.stalls(&StallsQuery::default()).unwrap().found;
        if (&found[..], stalls) != (&[(FindingKind::Stall, vec![3], [250, 250])], 1) {
            wrong.push((deals, stalls, found.len()));
        }
    }
    assert_eq!(wrong, []);
}

#[test]
fn a_slow_stretch_stands_out_from_loads_that_are_dealt_out_anew() {
    let work = |rank: u32, step: u32| {
        let load_ns = i64::from((rank * 5 + step / 200 * 7) % 12) * 250 * US;
        let slow_ns = when(rank == 3 && (200..400).contains(&step), 8 * MS);
        ("physics", 10 * MS + load_ns + slow_ns + scatter_ns([5, rank, step], 100 * US))
    };
    let built = Built::windowed(&job([12, 4, 600], work, |_, _| 5 * US), Some(200));
    let found = built.run.diagnose().unwrap();
    assert_eq!(faults(&found), [(FindingKind::Slow, vec![3], [200, 399])]);
}

#[test]
fn nodes_that_are_slow_in_turn_are_not_taken_for_loads_that_move() {
    let mut wrong = Vec::new();
    let cases = [(24, [2, 9, 17], 5), (60, [5, 25, 45], 12), (600, [50, 250, 450], 120)];
    for (steps, firsts, length) in cases {
        let span = |node: u32| [firsts[node as usize], firsts[node as usize] + length - 1];
        let work = |rank: u32, step: u32| {
            let [first, last] = span(rank / 4);
            let ns = 10 * MS + when((first..=last).contains(&step), 5 * MS);
            ("physics", ns + scatter_ns([9, rank, step], 170 * US))
        };
        let built = Built::windowed(&job([12, 4, steps], work, |_, _| 5 * US), Some(200));
        let of_node = |at| (FindingKind::Slow, Vec::from_iter(4 * at..4 * at + 4), span(at));
        let run = &built.run;
        let mut found = faults(&run.diagnose().unwrap());
        found.sort_by_key(|own| own.2);
        if found != [0, 1, 2].map(of_node) {
            wrong.push((steps, found));
        }
    }
    assert_eq!(wrong, []);
}

#[test]
fn a_fault_on_half_of_the_ranks_makes_the_others_no_lighter() {
    let mut wrong = Vec::new();
    for (is_rebalanced, lost_ns) in [(false, 3 * MS), (false, 40 * MS), (true, 10 * MS)] {
        let work = |rank: u32, step: u32| {
            let load_ns = i64::from(rank * 5 % 8) * 400 * US - 1_400 * US;
            let first = if rank < 4 { 100 } else { 400 };
            let is_slow = (first..first + 120).contains(&step) && (rank >= 4 || !is_rebalanced);
            let ns = 10 * MS + when(is_rebalanced && step < 200, load_ns) + when(is_slow, lost_ns);
            ("physics", ns + scatter_ns([10, rank, step], 170 * US))
        };
        let built = Built::windowed(&job([8, 4, 600], work, |_, _| 5 * US), Some(200));
        let run = &built.run;
        let found = faults(&run.diagnose().unwrap());
        if !found.contains(&(FindingKind::Slow, vec![4, 5, 6, 7], [400, 519])) {
            wrong.push((lost_ns, found));
        }
    }
    assert_eq!(wrong, []);
}

#[test]
fn one_rebalancing_hides_no_later_fault_that_is_smaller() {
    let cases: [(&[u32], _); 5] = [
        (&[5], [400, 499]),
        (&[0], [330, 599]),
        (&[4, 5, 6, 7], [400, 499]),
        (&[7], [443, 452]),
        (&[2], [470, 470]),
    ];
    let mut wrong = Vec::new();
    for (ranks, [first, last]) in cases {
        let work = |rank: u32, step: u32| {
            let load_ns = when(step < 200, i64::from(rank * 5 % 12) * 900 * US - 4_950 * US);
            let lost_ns = when(ranks.contains(&rank) && (first..=last).contains(&step), 4 * MS);
            ("physics", 10 * MS + load_ns + lost_ns + scatter_ns([6, rank, step], 100 * US))
        };
        let built = Built::windowed(&job([12, 4, 600], work, |_, _| 5 * US), Some(200));
        let run = &built.run;
        let listed = built.stalls().stalls.into_iter().filter(|it| it.step.0 >= 200);
        let stalls = listed.map(|it| it.alike.map_or(1, |alike| alike.steps)).sum::<u32>();
        let named = place(&run.why(Step(last), None).unwrap());
        if stalls != last - first + 1 || named.is_none_or(|own| !ranks.contains(&own.0)) {
            wrong.push((ranks, stalls, named));
        }
    }
    assert_eq!(wrong, []);
}

/// 24 ranks go through so many regions in each of 40 steps, and lose time evenly in all of those.
fn in_regions(regions: u32, step_ns: i64, lost_ns: impl Fn(u32, u32) -> i64) -> Built {
    let mut trace = TraceBuilder::new(24);
    for step in 0..40 {
        let enter = |rank| {
            let (own, ns) = (trace.rank(rank).step(step), step_ns + lost_ns(rank, step));
            for at in 0..regions {
                let ns = ns + scatter_ns([7 + at, rank, step], ns / 50);
                own.region(&format!("part{at}")).compute(ns / i64::from(regions));
            }
            own.region("sum").now_ns()
        };
        let last_ns = (0..24).map(enter).max().unwrap();
        (0..24).for_each(|rank| _ = trace.rank(rank).allreduce(last_ns + 5 * US));
    }
    Built::new(&trace.finish())
}

#[test]
fn a_stall_is_named_and_priced_over_however_many_regions_it_is_spread() {
    for (regions, step_ns) in [(20, 500), (50, 10), (100, 500), (190, 10), (600, 50)] {
        for (kind, period) in [(FindingKind::Stall, 40), (FindingKind::Recurring, 4)] {
            let lost_ns = |rank, step| when(rank == 3 && step % period == 12 % period, 300 * MS);
            let built = in_regions(regions, step_ns * MS, lost_ns);
            let (why, found) = (built.why(12), built.run.diagnose().unwrap());
            assert_eq!(place(&why), Some((3, 12)), "{regions}: {}", why.answer);
            assert_near(why.origin.unwrap().gain_ns.0, 300 * MS, 15 * MS);
            assert_eq!(faults(&found), [(kind, vec![3], [12 % period, 12.max(40 - period)])]);
            let cost_ns = i64::from(40 / period) * 300 * MS;
            assert_near(found.findings[0].gain_ns.0, cost_ns, cost_ns / 20);
            assert_near(found.lost_ns.0, cost_ns, cost_ns / 20);
        }
    }
}

#[test]
fn heavy_work_that_goes_from_rank_to_rank_is_no_fault_in_many_regions_either() {
    let built = in_regions(100, 10 * MS, |rank, step| when(rank == step % 24, 3 * MS));
    assert_eq!(faults(&built.run.diagnose().unwrap()), []);
    assert_eq!(built.why(12).verdict, Verdict::Imbalance);
}

const MANY: u32 = 2_048;

/// The same job with its nodes numbered from several places on, each with what its ranks are there.
fn renumbered(
    work: impl Fn(u32, u32) -> (&'static str, i64),
) -> impl Iterator<Item = (Built, impl Fn(u32) -> u32)> {
    [0, 288, 1_024].into_iter().map(move |by| {
        let own = |rank: u32, step| {
            let (region, ns) = work((rank + MANY - by) % MANY, step);
            (region, ns + scatter_ns([3, (rank + MANY - by) % MANY, step], 50 * US))
        };
        (Built::new(&job([MANY, 16, 30], own, |_, _| 20 * US)), move |rank| (rank + by) % MANY)
    })
}

#[test]
fn a_small_model_has_its_own_peers_whatever_its_rank_numbers() {
    let work = |rank, step| match (rank, step % 5) {
        (9, 0) => ("atmosphere", 27 * MS),
        (9, _) => ("atmosphere", 13_500 * US),
        (..16, 0) => ("atmosphere", 18 * MS),
        (..16, _) => ("atmosphere", 9 * MS),
        _ => ("ocean", 10 * MS),
    };
    for (built, number) in renumbered(work) {
        let found = built.run.diagnose().unwrap();
        assert_eq!(faults(&found), [(FindingKind::Slow, vec![number(9)], [0, 29])]);
    }
}

#[test]
fn a_noisy_node_is_named_whatever_its_number() {
    for (built, number) in
        renumbered(|rank, step| ("ocean", 10 * MS + when(rank == step * 7 % 16, 3 * MS)))
    {
        let found = built.run.diagnose().unwrap();
        assert_eq!(faults(&found), [(FindingKind::Slow, (0..16).map(&number).collect(), [0, 29])]);
        assert_near(found.findings[0].gain_ns.0, 90 * MS, 5 * MS);
        // Every step has such a loss, so none of them is an origin.
        let why = built.why(3);
        assert_eq!((why.verdict, why.causes[0].rank.0), (Verdict::Imbalance, number(5)));
    }
}

#[test]
fn uneven_load_on_a_few_nodes_is_found_and_is_in_the_headline() {
    let work = |rank, step| ("ocean", 10 * MS + when(rank == step * 7 % 64, 3 * MS));
    for (built, _) in renumbered(work) {
        let found = built.run.diagnose().unwrap();
        assert_eq!(
            (found.findings[0].kind, built.why(3).verdict),
            (FindingKind::Imbalance, Verdict::Imbalance)
        );
        assert_near(found.findings[0].gain_ns.0, 90 * MS, 5 * MS);
        assert!(found.answer.contains("is uneven"), "{}", found.answer);
    }
}

#[test]
fn several_stretches_of_a_slow_network_are_all_priced() {
    let clean = Built::new(&Spec::new(Pattern::Ocean, 64, 214, 0).in_memory());
    let built = clean.under(&[("slow-comm", "by=100000%,step=10..25,40..55,66..178")]);
    let cost_ns = built.total_ns() - clean.total_ns();
    let (before, found) = (clean.run.diagnose().unwrap(), built.run.diagnose().unwrap());
    assert_near((found.lost_ns - before.lost_ns).0, cost_ns, cost_ns / 20);
    let first = found.findings.iter().find(|own| own.first_step.is_some()).unwrap();
    assert_near(first.gain_ns.0, cost_ns, cost_ns / 20);
}

#[test]
fn a_ranks_stalls_in_short_steps_that_follow_each_other_are_told_apart() {
    let stalls =
        [(1, 5_005, 30 * MS), (1, 5_007, 3 * MS), (2, 9_001, 20 * MS), (2, 9_002, 12 * MS)];
    let work = |rank, step| {
        let lost = stalls.iter().find(|own| (own.0, own.1) == (rank, step));
        ("forces", 100 * US + scatter_ns([4, rank, step], 3 * US) + lost.map_or(0, |own| own.2))
    };
    let built = Built::new(&job([4, 4, 10_000], work, |_, _| 5 * US));
    let found = built.run.diagnose().unwrap();
    for (rank, step, ns) in stalls {
        let why = built.why(step);
        assert_eq!(place(&why), Some((rank, step)));
        assert_near(why.origin.as_ref().unwrap().excess_ns.0, ns, 20 * US);
        assert_near(built.gain_of(&why), ns, 20 * US);
        assert!(
            faults(&found).contains(&(FindingKind::Stall, vec![rank], [step, step])),
            "{found:?}"
        );
    }
}

#[test]
fn ranks_of_many_shards_that_stall_together_in_a_large_prediction_are_all_named() {
    let spec = Spec::new(Pattern::Ocean, 4_096, 52, 0);
    let spec = (0..16).fold(spec, |spec, at| spec.with_stall(250 * at + 9, 40, 300 * MS));
    let built = Built::new(&spec.in_memory()).under(&[("slow-comm", "region=halo,by=20%")]);
    let origin = built.why(40).origin.unwrap();
    assert_eq!(origin.companions, 15);
    assert_near(origin.gain_ns.0, 300 * MS, 3 * MS);
}

//! Recorded programs.

use ripplecast_blame::answer::{FindingKind, OriginKind, StallsQuery, Verdict};

use ripplecast_trace::RankId;

use crate::sizes::faults;
use crate::support::{MS, assert_near, chain, place, real};

#[test]
fn the_stall_in_mitgcm_is_found() {
    let Some(built) = real("mitgcm-12-stall", Some("forward_step_")) else { return };
    for why in [built.why(8), built.why_rank(8, 0), built.why_rank(8, 11)] {
        assert_eq!(place(&why), Some((7, 8)));
        let origin = why.origin.as_ref().unwrap();
        assert_eq!((origin.kind, &*origin.region), (OriginKind::Compute, "forward_step_"));
        assert_near(origin.excess_ns.0, 300 * MS, 2 * MS);
        assert_near(origin.gain_ns.0, 300 * MS, 2 * MS);
        assert!(why.chain.len() > 1 && chain(&why).ends_with(&[7]));
        assert!(why.chain.last().unwrap().is_origin);
        assert_eq!(why.reach.unwrap().ranks_hit, 11);
    }
    assert_eq!(built.stalls().stalls[0].step.0, 8);
    // The rank that stalled waited only briefly itself, and nobody is the origin of that.
    let own = built.why_rank(8, 7);
    assert!(own.origin.is_none() && own.chain.len() > 1);
    assert!(own.chain.iter().all(|entry| !entry.is_origin));
}

#[test]
fn healthy_steps_of_real_programs_have_no_origin() {
    for (name, stalled) in [("mitgcm-12", 0), ("mitgcm-12-stall", 8)] {
        let Some(built) = real(name, Some("forward_step_")) else { return };
        for step in (1..=12).filter(|&step| step != stalled) {
            assert_eq!(built.why(step).origin, None, "{name}");
        }
    }
    let Some(built) = real("lammps-melt-8", None) else { return };
    for step in &built.graph.plan.main_group().steps {
        assert_eq!(built.why(step.0).origin, None, "{}", built.why(step.0).answer);
    }
}

#[test]
fn no_step_without_a_stall_is_listed_beside_ranks_that_are_always_slow() {
    let Some(built) = real("lammps-melt-4-flush", None) else { return };
    let query = StallsQuery { limit: Some(100), ..StallsQuery::default() };
    for own in built.run.stalls(&query).unwrap().stalls {
        assert!(![Verdict::AlwaysSlow, Verdict::Healthy].contains(&own.verdict), "{}", own.answer);
    }
}

#[test]
fn buffer_flushes_are_blamed_on_the_tracer() {
    let Some(built) = real("lammps-melt-4-flush", None) else { return };
    let page =
        |offset| StallsQuery { limit: Some(100), offset: Some(offset), ..StallsQuery::default() };
    let listed = (0..built.stalls().found)
        .step_by(100)
        .flat_map(|at| built.run.stalls(&page(at)).unwrap().stalls);
    let origins = listed.filter_map(|stall| stall.origin);
    let flushes = origins.filter(|origin| origin.kind == OriginKind::Tracer);
    assert_eq!(flushes.map(|origin| origin.companions + 1).sum::<u32>(), 8);
}

#[test]
fn a_delay_in_every_second_step_hides_no_rank_that_is_always_slow() {
    let Some(built) = real("mitgcm-12", None) else { return };
    let delayed = built.under(&[("delay", "rank=3,step=2,4,6,8,10,12,for=750us")]);
    let findings = delayed.run.diagnose().unwrap().findings;
    for rank in [1, 5, 6, 10, 11] {
        let named = findings.iter().filter(|own| own.kind == FindingKind::Slow);
        assert!(named.flat_map(|own| &own.ranks).any(|own| own.0 == rank), "rank {rank}");
    }
}

#[test]
fn a_slow_ranks_slower_stretch_is_no_work_that_an_unsteady_peer_gave_up() {
    let Some(built) = real("lammps-melt-4-flush", None) else { return };
    let slower = built.under(&[("slow-compute", "rank=2,step=92..970,by=48%")]);
    let found = slower.run.diagnose().unwrap();
    let own = found.findings.iter().filter(|own| own.ranks.iter().map(|it| it.0).eq([2]));
    let (gain_ns, cost_ns) =
        (own.map(|own| own.gain_ns.0).max(), slower.total_ns() - built.total_ns());
    assert!(gain_ns.is_some_and(|ns| 4 * ns > 3 * cost_ns), "{:#?}", found.findings);
}

#[test]
fn a_fault_makes_no_moved_work_of_an_unsteady_peers_stretches() {
    let Some(built) = real("lammps-melt-4-flush", None) else { return };
    let before_ns = built.run.diagnose().unwrap().lost_ns.0;
    for fault in ["rank=2,step=92..970,by=48%", "rank=0,step=1868..2501,by=133%"] {
        let slower = built.under(&[("slow-compute", fault)]);
        let cost_ns = slower.total_ns() - built.total_ns();
        assert_near(slower.run.diagnose().unwrap().lost_ns.0 - before_ns, cost_ns, cost_ns / 3);
    }
}

#[test]
fn a_fault_on_a_rank_that_is_slow_on_and_off_has_a_finding_within_its_steps() {
    let Some(built) = real("lammps-melt-4-flush", None) else { return };
    for (from, to, by) in [(689, 1380, 64), (1105, 2078, 36)] {
        let fault = format!("rank=3,step={from}..{to},by={by}%");
        let found = faults(&built.under(&[("slow-compute", &fault)]).run.diagnose().unwrap());
        let is_its = |[first, last]: [u32; 2]| first >= from && last <= to && last - first > 400;
        assert!(found.iter().any(|own| own.1 == [3] && is_its(own.2)), "{found:?}");
    }
}

#[test]
fn a_slower_network_is_no_echo_of_a_real_machines_hiccups() {
    let Some(built) = real("lammps-melt-8", None) else { return };
    let slower = built.under(&[("slow-comm", "step=142..251,by=316%")]);
    let (found, cost_ns) = (slower.run.diagnose().unwrap(), slower.total_ns() - built.total_ns());
    let mut each = found.findings.iter().filter(|it| it.kind == FindingKind::Communication);
    assert_near(each.find(|it| it.first_step.is_some()).unwrap().gain_ns.0, cost_ns, cost_ns / 4);
}

#[test]
fn a_far_slower_stretch_of_an_unsteady_rank_is_a_finding_of_its_own() {
    let Some(built) = real("lammps-melt-4-flush", None) else { return };
    for (first, last, by) in [(1143, 1508, 146), (2041, 2397, 62)] {
        let fault = format!("rank=3,step={first}..{last},by={by}%");
        let found = faults(&built.under(&[("slow-compute", &fault)]).run.diagnose().unwrap());
        assert!(
            found
                .iter()
                .any(|own| own.1 == [3] && own.2[0].abs_diff(first) + own.2[1].abs_diff(last) < 20),
            "{found:?}"
        );
    }
}

/// The first begins under the table's bar. The second is partly on a light rank, and the last only just stands out.
#[test]
fn ranges_hold_planted_faults_of_which_the_table_has_only_a_part() {
    let Some(sound) = real("lammps-melt-8", None) else { return };
    let every = |first: usize, period| (first..252).step_by(period).map(|it| it.to_string());
    let [fourth, fifth] = [every(5, 4), every(4, 5)].map(|it| Vec::from_iter(it).join(","));
    for (flag, fault) in [
        ("slow-compute", "rank=0..7,step=112..251,by=24%".to_owned()),
        ("delay", format!("rank=4..5,step={fifth},for=223435ns")),
        ("delay", format!("rank=3,step={fourth},only=,for=173950ns")),
    ] {
        let planted = sound.under(&[(flag, &fault)]);
        let (found, lost_ns) =
            (planted.run.diagnose().unwrap(), planted.total_ns() - sound.total_ns());
        let is_it = |kind| matches!(kind, FindingKind::Slowdown | FindingKind::Recurring);
        let named = found.findings.iter().find(|it| is_it(it.kind)).unwrap();
        let [least, most] = named.gain_range_ns.unwrap();
        assert!((least.0..=most.0).contains(&lost_ns), "{lost_ns} for {fault}: {least} to {most}");
    }
}

/// Change points show two short turns within its long stretch.
#[test]
fn a_long_stretch_does_not_give_way_to_a_short_turn() {
    let Some(built) = real("lammps-melt-4-flush", None) else { return };
    let slower = built.under(&[("slow-compute", "rank=3,step=1..2501,by=55%")]);
    let (found, cost_ns) = (slower.run.diagnose().unwrap(), slower.total_ns() - built.total_ns());
    let theirs = found.findings.iter().filter(|it| it.kind.is_fault() && it.ranks == [RankId(3)]);
    assert_near(theirs.map(|it| it.gain_ns.0).sum(), cost_ns, cost_ns / 4);
}

/// Ranks 0, 1, 4 and 7 always take a fifth longer than the median rank.
#[test]
fn a_heavy_rank_that_turns_slow_keeps_its_level() {
    let Some(built) = real("lammps-melt-8", None) else { return };
    let before_ns = built.run.diagnose().unwrap().unexplained_ns.0;
    for fault in ["rank=1,step=101..251,by=53%", "rank=7,step=22..64,by=193%"] {
        let found = built.under(&[("slow-compute", fault)]).run.diagnose().unwrap();
        assert!(found.unexplained_ns.0 < before_ns + 2 * MS, "{found:?}");
    }
}

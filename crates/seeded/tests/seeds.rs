//! Runs fixed ranges of seeds. `RIPPLECAST_CLUSTER_SEEDS` gives another for the promises.

#![cfg(all(target_os = "linux", target_env = "gnu"))]

use std::process::{Command, Output};

fn run(arguments: &[&str]) -> (String, String) {
    run_with(arguments, &[])
}

fn run_with(arguments: &[&str], variables: &[(&str, &str)]) -> (String, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_ripplecast-seeded"));
    let Output { status, stdout, stderr } =
        command.args(arguments).envs(variables.to_vec()).output().unwrap();
    let [said, complaints] = [stdout, stderr].map(|text| String::from_utf8(text).unwrap());
    assert!(status.success(), "{said}{complaints}");
    (said, complaints)
}

#[test]
fn clients_see_the_promises_kept_through_every_seeds_faults() {
    let seeds = std::env::var("RIPPLECAST_CLUSTER_SEEDS").unwrap_or("0..24".into());
    let (said, _) = run(&["promises", &seeds]);
    for checked in ["answers", "chunks read back", "faults", "runs published"] {
        let count = |line: &str| line.split_once(&format!("  {checked} ("))?.0.trim().parse().ok();
        assert!(said.lines().find_map(count) > Some(0u64), "no {checked}: {said}");
    }
}

#[test]
fn the_promises_hold_through_outages_of_disks_and_changes_during_slow_writes() {
    run(&["storage", "0..16"]);
}

#[test]
fn the_promises_hold_for_servers_that_start_while_packs_are_away_or_lost() {
    run(&["rolls", "0..16"]);
}

#[test]
fn the_promises_hold_though_all_disks_read_as_zeros_for_a_while() {
    run(&["zeros", "0..16"]);
}

#[test]
fn the_promises_hold_where_indexes_are_unloaded() {
    run(&["unloading", "0..8"]);
}

#[test]
fn expiry_through_faults_keeps_summaries_and_what_is_pinned() {
    run(&["expiry", "0..6"]);
}

#[test]
fn a_changed_graph_is_the_same_whichever_server_fails_during_its_survey() {
    run(&["surveys", "0..8"]);
}

#[test]
fn one_lasting_fault_costs_at_most_two_seconds() {
    // Each kind of work meets each fault, aimed at anyone, the Raft leader and a job's leader.
    run(&["delays", "0..81"]);
}

#[test]
fn a_server_that_dies_costs_a_run_by_trials_at_most_two_seconds() {
    for seed in ["1", "4", "28", "31", "55", "58"] {
        run(&["delays", seed, "--servers", "10"]);
    }
}

#[test]
fn a_server_or_leader_that_falls_silent_costs_it_no_more() {
    for seed in ["13", "34", "61", "64", "67", "70"] {
        ["8", "10"].iter().for_each(|servers| _ = run(&["delays", seed, "--servers", servers]));
    }
}

#[test]
fn nor_do_they_cost_more_in_teams() {
    for seed in ["1", "31", "58", "13", "61", "70"] {
        run(&["delays", seed, "--servers", "30"]);
    }
}

#[test]
fn builds_that_copy_their_tiles_later_keep_the_promises_and_lose_no_more_time() {
    for check in [["delays", "0..81"], ["promises", "0..8"], ["slices", "0..2"]] {
        run_with(&check, &[("RIPPLECAST_TEST_LARGE_BUILD_EVENTS", "0")]);
    }
}

#[test]
fn a_disk_whose_writes_hang_costs_at_most_two_seconds() {
    run(&["frozen", "0..27"]);
}

#[test]
fn a_fault_at_the_server_that_is_asked_costs_at_most_two_seconds() {
    run(&["calls", "0..40"]);
}

#[test]
fn the_loss_of_its_whole_zone_costs_at_most_five() {
    run(&["calls", "40..80"]);
}

#[test]
fn a_run_that_lacks_a_majority_or_its_tiles_says_so_and_ends_after_the_cut() {
    run(&["stoppage", "0..2"]);
}

#[test]
fn a_long_export_gets_through_a_proxy_that_speaks_http_1_0() {
    run(&["proxy", "0"]);
}

#[test]
fn an_export_goes_on_elsewhere_if_its_server_fails() {
    run(&["export", "0..12"]);
}

#[test]
fn a_run_in_partitions_keeps_its_progress_through_repeated_kills() {
    run(&["restarts", "0..4"]);
}

#[test]
fn runs_go_on_while_a_tenth_of_the_machines_is_cut_off() {
    run(&["outage", "0..2"]);
}

#[test]
fn slices_that_take_no_proxy_give_the_same_graph_through_a_fault() {
    run(&["slices", "0..2"]);
}

#[test]
fn a_large_build_gives_the_same_graph_through_a_fault_and_loses_at_most_two_seconds() {
    run(&["large-build", "0..2"]);
}

#[test]
fn a_cluster_triples_under_load_with_no_election_and_no_copy_moved() {
    run(&["growth", "0", "--servers", "30"]);
}

#[test]
fn hundreds_of_servers_join_slow_voters_with_no_election() {
    run(&["rush", "0", "--servers", "205"]);
}

#[test]
fn twice_the_jobs_that_slow_voters_can_take_bring_no_election() {
    run(&["overload", "0"]);
}

#[test]
fn heartbeats_pass_the_calls_that_wait_for_a_very_slow_leader() {
    run(&["overload", "2"]);
}

/// Such voters may refuse a job as too busy, which is reported only if there was no election.
#[test]
fn heartbeats_do_not_wait_for_the_snapshots_of_a_leader_with_a_hundredth_of_a_core() {
    let mut command = Command::new(env!("CARGO_BIN_EXE_ripplecast-seeded"));
    let ended = command.args(["overload", "7", "--servers", "20"]).output().unwrap();
    let said = String::from_utf8([ended.stdout, ended.stderr].concat()).unwrap();
    assert!(ended.status.success() || said.contains("leader is too busy"), "{said}");
}

#[test]
fn a_centres_jobs_cost_the_leader_little_and_upload_through_its_death() {
    run(&["centre", "0..3"]);
}

#[test]
fn a_disk_that_hangs_slows_or_fills_during_a_change_of_voters_is_at_most_one_failed_server() {
    run(&["voters", "0..54"]);
}

#[test]
fn lost_tiles_are_copied_again_by_servers_that_have_restarted() {
    run(&["losses", "0..4"]);
}

#[test]
fn recoveries_restores_trials_and_cloned_folders_change_no_answer() {
    run(&["histories", "0..12"]);
}

#[test]
fn snapshots_and_their_sealed_trace_answer_as_if_they_had_come_at_once() {
    run(&["snapshots", "0..12"]);
}

#[test]
fn builds_and_runs_that_go_on_from_snapshots_change_no_answer() {
    let (said, _) = run(&["forward", "0..3"]);
    assert!(said.contains("builds went on") && !said.contains(" 0 builds went on"), "{said}");
}

#[test]
fn losing_or_cutting_off_a_zone_loses_nothing_and_stops_nothing() {
    run(&["zones", "0..6"]);
}

#[test]
fn no_call_fails_while_servers_are_upgraded_one_by_one() {
    run(&["upgrades", "0..8"]);
}

#[test]
fn a_seed_repeats_exactly() {
    let hash = |seed| {
        let (said, complaints) = run(&["promises", seed]);
        let hash = said.split_once("hash ").unwrap().1[..16].to_owned();
        complaints.is_empty().then_some(hash).ok_or(complaints)
    };
    match hash("1") {
        Ok(first) => assert_eq!(Ok(first), hash("1")),
        Err(complaints) => {
            assert!(std::env::var("CI").as_deref() != Ok("true"), "{complaints}");
            eprintln!("skipped: {complaints}");
        }
    }
}

//! The short form of the fault harness. crates/faults/README.md has the long one.

use std::path::Path;
use std::time::Duration;

use ripplecast_faults::{Directed, Size, Trial, judge};
use rustix::process::Signal;

use crate::support::Site;

#[test]
fn the_promises_hold_while_servers_fail_under_load() {
    let (binary, dir) = (Path::new(env!("CARGO_BIN_EXE_ripplecast")), tempfile::tempdir().unwrap());
    let trial = Trial {
        dir: dir.path().join("trial-0"),
        size: Size::Small,
        length: Duration::from_secs(10),
        seed: 1,
    };
    // Enough for every kind of fault that passes, and for a wiped and an old disk.
    trial.inject(binary, 4, 16, false).unwrap();
    let verdict = judge(binary, None, &[trial.dir], &dir.path().join("reference")).unwrap();
    assert!(verdict.violations.is_empty(), "{verdict}\nin {}", dir.keep().display());
    for checked in ["chunks read back", "runs published", "answers", "faults: Wipe"] {
        assert!(verdict.count(checked) > 0, "no {checked}:\n{verdict}");
    }
}

#[test]
fn no_call_fails_while_servers_are_upgraded_one_by_one() {
    let (binary, dir) = (Path::new(env!("CARGO_BIN_EXE_ripplecast")), tempfile::tempdir().unwrap());
    let length = Duration::from_secs(5);
    let trial = Trial { dir: dir.path().join("trial-0"), size: Size::Small, length, seed: 2 };
    trial.upgrade([binary; 2], 5).unwrap();
    let verdict = judge(binary, Some(binary), &[trial.dir], &dir.path().join("reference")).unwrap();
    assert!(verdict.violations.is_empty(), "{verdict}\nin {}", dir.keep().display());
    assert!(verdict.count("faults: Upgrade") == 5 && verdict.count("answers") > 0, "{verdict}");
}

fn direct(which: Directed) {
    let dir = tempfile::tempdir().unwrap();
    which.run(Path::new(env!("CARGO_BIN_EXE_ripplecast")), dir.path()).unwrap();
}

#[test]
fn a_sealed_trace_takes_nothing_new_on_servers_that_are_cut_off() {
    direct(Directed::CutOff);
}

#[test]
fn a_sealed_trace_takes_nothing_new_on_a_server_that_has_just_woken() {
    direct(Directed::Woken);
}

#[test]
fn a_partial_seal_has_every_chunk_that_was_acknowledged_while_it_was_made() {
    direct(Directed::RacingCut);
}

#[test]
fn servers_that_return_late_on_each_others_addresses_are_not_taken_for_lost() {
    direct(Directed::Reallocated);
}

#[test]
fn calls_that_arrive_late_undo_nothing() {
    direct(Directed::Late);
}

#[test]
fn a_wiped_first_server_that_is_cut_off_answers_no_call() {
    direct(Directed::Wiped);
}

#[test]
fn a_revoked_token_does_nothing_on_a_server_that_is_cut_off() {
    direct(Directed::Revoked);
}

#[test]
fn noise_that_restarts_gives_the_same_results_through_faults() {
    let site = Site::cluster(6);
    site.json("generate ocean --name t --ranks 512 --steps 400 --seed 4");
    let each = ["shared=all --seeds 3", "node=3,step=100..300"].map(|more| {
        let run = format!("run t --jitter share=2%,{more}");
        let alone = site.json(&format!("{run} --partitions 1"));
        // Only a restart draws other detours than one clock does.
        assert_ne!(alone["digest"], site.json(&format!("{run} --noise-clock exact"))["digest"]);
        (run, alone)
    });
    for (server, signal) in [(4, Signal::STOP), (4, Signal::KILL), (1, Signal::KILL)] {
        let runs = each.each_ref().map(|(run, _)| site.json(&format!("{run} --fresh --detach")));
        site.signal(server, signal);
        for (run, (flags, alone)) in runs.iter().zip(&each) {
            let run = site.json(&format!("wait {}", run["run"].as_str().unwrap()));
            for field in ["digest", "variants"] {
                assert_eq!(run[field], alone[field], "{flags} after {signal:?}");
            }
        }
    }
}

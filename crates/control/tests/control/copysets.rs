//! Which copysets the catalogue gives to traces.

use std::collections::BTreeSet;
use std::ops::Range;

use ripplecast_control::*;
use ripplecast_net::memory::Dice;
use ripplecast_store::Copyset;
use ripplecast_trace::ServerId;

use crate::world::create;

fn apply(catalogue: &mut Catalogue, command: Command) -> Outcome {
    catalogue.apply(&Change { unix_ms: 0, command }).unwrap()
}

fn join(catalogue: &mut Catalogue, ids: Range<u64>, per_machine: u64) {
    for id in ids {
        let (address, machine) = (id.to_string(), format!("node{}", id / per_machine));
        let home = address.clone();
        let profile = Profile { id: ServerId(id), address, machine, home, ..Profile::default() };
        apply(catalogue, Command::Join { profile, free_disk_bytes: 1000 });
    }
}

fn sets_of_new_trace(catalogue: &mut Catalogue) -> Vec<Copyset> {
    apply(catalogue, create(&format!("t{}", catalogue.version)));
    catalogue.eras.last().map(|era| era.sets.clone()).unwrap_or_default()
}

#[test]
fn a_cut_of_a_tenth_seldom_takes_a_whole_set_and_a_cut_of_neighbours_never() {
    let mut catalogue = Catalogue::default();
    join(&mut catalogue, 0..300, 1);
    apply(&mut catalogue, Command::SetVoters((0..5).map(ServerId).collect()));
    let sets = sets_of_new_trace(&mut catalogue);
    let seated = BTreeSet::from_iter(sets.iter().flatten().map(|id| id.0));
    assert_eq!(seated, (5..299).collect());

    let takes_a_set =
        |cut: &BTreeSet<u64>| sets.iter().any(|set| set.iter().all(|id| cut.contains(&id.0)));
    assert!((0..200).all(|first| !takes_a_set(&(first..first + 100).collect())));
    let (dice, mut bad_cuts) = (Dice::new(1), 0);
    for _ in 0..2000 {
        let mut cut = BTreeSet::new();
        while cut.len() < 30 {
            cut.insert(dice.below(300));
        }
        bad_cuts += u32::from(takes_a_set(&cut));
    }
    // 98 sets, each within a cut with a chance of 0.00091.
    assert!((140..210).contains(&bad_cuts), "{bad_cuts}");
}

#[test]
fn new_traces_take_in_newcomers_and_leave_out_full_and_draining_servers() {
    let mut catalogue = Catalogue::default();
    join(&mut catalogue, 0..30, 1);
    let first = sets_of_new_trace(&mut catalogue);
    join(&mut catalogue, 30..60, 1);
    let second = sets_of_new_trace(&mut catalogue);
    assert_eq!((&second[..10], second.len()), (&first[..], 20));
    assert_eq!(sets_of_new_trace(&mut catalogue), second);
    assert_eq!((catalogue.eras.len(), &catalogue.eras[0].sets), (2, &first));

    let (full, draining) = (ServerId(7), ServerId(41));
    apply(&mut catalogue, Command::SetFreeDisk { server: full, free_disk_bytes: 200 });
    apply(&mut catalogue, Command::Drain { by: Caller::admin(), server: draining, draining: true });
    let trace = *catalogue.traces.keys().next().unwrap();
    apply(&mut catalogue, Command::DeleteTrace { by: Caller::admin(), trace });
    let third = sets_of_new_trace(&mut catalogue);
    assert_eq!(third.len(), 19);
    assert!(third.iter().flatten().all(|id| ![full, draining].contains(id)));
    assert_eq!((catalogue.eras.len(), &catalogue.eras[0].sets), (2, &second));
}

#[test]
fn few_servers_and_few_machines_get_no_sets() {
    for (servers, per_machine, sets) in [(23, 1, 0), (60, 30, 0), (60, 20, 20), (60, 15, 20)] {
        let mut catalogue = Catalogue::default();
        join(&mut catalogue, 0..servers, per_machine);
        assert_eq!(sets_of_new_trace(&mut catalogue).len(), sets);
    }
}

#[test]
fn an_import_into_a_cluster_that_has_shrunk_is_no_running_job() {
    let mut catalogue = Catalogue::default();
    join(&mut catalogue, 0..24, 1);
    assert!(!sets_of_new_trace(&mut catalogue).is_empty());
    for server in (4..24).map(ServerId) {
        apply(&mut catalogue, Command::Drain { by: Caller::admin(), server, draining: true });
    }
    for name in ["a", "b", "c", "d"] {
        let trace = apply(&mut catalogue, create(name)).trace();
        assert!(!catalogue.has_crew(trace), "{name}");
    }
}

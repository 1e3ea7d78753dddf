//! When a server that is down may be released.

use ripplecast_common::ApiError;
use ripplecast_control::*;
use ripplecast_store::{Lapse, Owner, Standing};
use ripplecast_trace::ServerId;

use crate::world::create;

const A: ServerId = ServerId(1);
const B: ServerId = ServerId(2);

fn apply(catalogue: &mut Catalogue, command: Command) -> Result<Outcome, ApiError> {
    catalogue.apply(&Change { unix_ms: 0, command })
}

fn start(catalogue: &mut Catalogue, id: u64, machine: u64, address: u64) {
    let (machine, address) = (machine.to_string(), address.to_string());
    let (id, boot) = (ServerId(id), catalogue.version + 1);
    let profile = Profile { id, boot, machine, address, ..Profile::default() };
    apply(catalogue, Command::Join { profile, free_disk_bytes: 0 }).unwrap();
}

fn set_alive(catalogue: &mut Catalogue, server: ServerId, alive: bool) {
    let boot = catalogue.members[&server].boot;
    apply(catalogue, Command::SetAlive { server, boot, alive }).unwrap();
}

fn drain(catalogue: &mut Catalogue, server: ServerId) -> Result<Outcome, ApiError> {
    apply(catalogue, Command::Drain { by: Caller::admin(), server, draining: true })
}

fn cover(catalogue: &mut Catalogue) {
    assert!(catalogue.can_cover(&[]));
    let members_version = catalogue.members_version;
    apply(catalogue, Command::Cover { members_version }).unwrap();
}

fn takers(catalogue: &Catalogue) -> Vec<u64> {
    let members = catalogue.membership().members.into_iter();
    Vec::from_iter(members.filter(|it| it.standing == Standing::Up).map(|it| it.id.0))
}

/// With a trace, and with B down.
fn cluster(servers: u64) -> Catalogue {
    let mut catalogue = Catalogue::default();
    (1..=servers).for_each(|id| start(&mut catalogue, id, id, id));
    apply(&mut catalogue, create("t")).unwrap();
    set_alive(&mut catalogue, B, false);
    catalogue
}

#[test]
fn doubt_outlives_a_server_that_is_drained() {
    for has_restarted in [false, true] {
        let mut catalogue = cluster(5);
        if has_restarted {
            start(&mut catalogue, 1, 1, 1);
        }
        drain(&mut catalogue, A).unwrap();
        apply(&mut catalogue, Command::Retire { server: A }).unwrap();
        assert_eq!(catalogue.can_cover(&[]), !has_restarted);
    }
}

#[test]
fn forgetting_one_server_releases_no_other_until_a_count_has_included_it() {
    let mut catalogue = cluster(5);
    set_alive(&mut catalogue, A, false);
    apply(&mut catalogue, Command::DeclareLost { by: Caller::admin(), server: A }).unwrap();
    assert!(!catalogue.can_cover(&[]));
    set_alive(&mut catalogue, B, true);
    set_alive(&mut catalogue, B, false);
    assert!(!catalogue.can_cover(&[]));

    set_alive(&mut catalogue, B, true);
    assert!(catalogue.awaits_count());
    let members_version = catalogue.members_version;
    apply(&mut catalogue, Command::Cover { members_version }).unwrap();
    assert!(!catalogue.awaits_count());
    set_alive(&mut catalogue, B, false);
    assert!(catalogue.can_cover(&[]));
}

#[test]
fn a_new_server_in_its_folder_shows_that_a_disk_is_gone_and_one_at_its_address_does_not() {
    for (machine, is_gone) in [(2, true), (9, false)] {
        let mut catalogue = cluster(5);
        start(&mut catalogue, 1, 1, 1);
        start(&mut catalogue, 9, machine, 2);
        assert_eq!(catalogue.can_cover(&[A]), is_gone);
    }
}

#[test]
fn a_newcomer_casts_no_doubt_even_after_a_restart() {
    let mut catalogue = cluster(5);
    start(&mut catalogue, 6, 6, 6);
    assert!(catalogue.membership().members.iter().all(|member| !member.may_be_old));
    start(&mut catalogue, 6, 6, 6);
    assert!(catalogue.can_cover(&[ServerId(6)]));
    assert!(!catalogue.can_cover(&[A]));
}

fn thin(catalogue: &Catalogue) -> Vec<u64> {
    let trace = Owner::Trace(catalogue.trace_named("t").unwrap().id.0);
    let mut members = catalogue.membership().members;
    members.retain(|member| member.thin.concerns(trace));
    Vec::from_iter(members.iter().map(|member| member.id.0))
}

fn withdraw_thin(catalogue: &mut Catalogue) -> Vec<u64> {
    let members_version = catalogue.members_version;
    apply(catalogue, Command::WithdrawThin { members_version }).unwrap();
    thin(catalogue)
}

#[test]
fn a_note_is_withdrawn_only_by_a_count_of_a_later_epoch_with_nobody_needed() {
    let mut catalogue = cluster(4);
    apply(&mut catalogue, Command::NoteThin { server: A }).unwrap();
    (0..2).for_each(|_| assert_eq!(withdraw_thin(&mut catalogue), [1]));
    let members_version = catalogue.members_version;
    set_alive(&mut catalogue, B, true);
    apply(&mut catalogue, Command::WithdrawThin { members_version }).unwrap();
    assert_eq!(thin(&catalogue), [1]);
    apply(&mut catalogue, Command::NoteThin { server: B }).unwrap();
    assert_eq!(withdraw_thin(&mut catalogue), [2]);
    assert_eq!(withdraw_thin(&mut catalogue), [0; 0]);
    assert!(!catalogue.may_withdraw_thin());
}

#[test]
fn two_machines_stay_thin_until_the_third_is_back_which_is_not_once_covered() {
    let mut catalogue = cluster(3);
    apply(&mut catalogue, Command::NoteThin { server: B }).unwrap();
    let members_version = catalogue.members_version;
    apply(&mut catalogue, Command::Cover { members_version }).unwrap();
    (0..2).for_each(|_| assert_eq!(withdraw_thin(&mut catalogue), [1, 3]));
    set_alive(&mut catalogue, B, true);
    assert_eq!(withdraw_thin(&mut catalogue), [0; 0]);
}

#[test]
fn a_take_over_assumes_the_notes_that_it_may_have_lost() {
    let mut catalogue = cluster(3);
    apply(&mut catalogue, Command::TakeOver { reign: 1 }).unwrap();
    assert_eq!(thin(&catalogue), [1, 2, 3]);
    let trace = Owner::Trace(catalogue.trace_named("t").unwrap().id.0);
    assert!(catalogue.last_lapse(Lapse::Struck, A).concerns(trace));
}

#[test]
fn servers_are_thin_once_noted_or_once_repair_makes_do_with_two_copies() {
    for (servers, after_cover) in [(3, &[1, 3][..]), (4, &[1])] {
        let mut catalogue = cluster(servers);
        assert_eq!(thin(&catalogue), [0; 0]);
        apply(&mut catalogue, Command::NoteThin { server: A }).unwrap();
        assert_eq!(thin(&catalogue), [1]);
        let members_version = catalogue.members_version;
        apply(&mut catalogue, Command::Cover { members_version }).unwrap();
        assert_eq!(thin(&catalogue), after_cover);
        let later = apply(&mut catalogue, create("later")).unwrap().trace();
        assert!(!catalogue.last_lapse(Lapse::Thin, A).concerns(Owner::Trace(later.0)));
    }
}

#[test]
fn a_drain_that_leaves_one_machine_is_refused_also_for_a_server_that_is_down() {
    let mut catalogue = cluster(3);
    set_alive(&mut catalogue, B, true);
    drain(&mut catalogue, A).unwrap();
    set_alive(&mut catalogue, B, false);
    assert!(drain(&mut catalogue, B).unwrap_err().cause.contains("one machine"));
}

#[test]
fn folders_that_turn_up_empty_on_two_machines_get_no_data_until_their_old_servers_are_forgotten() {
    let mut catalogue = cluster(5);
    start(&mut catalogue, 12, 2, 2);
    assert_eq!(takers(&catalogue), [1, 3, 4, 5, 12]);
    start(&mut catalogue, 11, 1, 1);
    assert_eq!(takers(&catalogue), [3, 4, 5]);
    apply(&mut catalogue, Command::DeclareLost { by: Caller::admin(), server: A }).unwrap();
    assert_eq!(takers(&catalogue), [3, 4, 5, 11]);
}

#[test]
fn a_server_that_took_no_data_is_not_waited_for_by_a_newer_trace() {
    let mut catalogue = cluster(5);
    drain(&mut catalogue, A).unwrap();
    let newer = Owner::Trace(apply(&mut catalogue, create("newer")).unwrap().trace().0);
    set_alive(&mut catalogue, A, false);
    assert!(!catalogue.membership().members[0].changed.concerns(newer));
}

#[test]
fn servers_on_bare_mountpoints_leave_once_the_old_ones_are_back() {
    for order in [[1, 2], [2, 1]] {
        let mut catalogue = cluster(5);
        start(&mut catalogue, 12, 2, 2);
        start(&mut catalogue, 11, 1, 1);
        order.into_iter().for_each(|id| start(&mut catalogue, id, id, id));
        // The first took data until the second came, so it waits for a count.
        assert_eq!(Vec::from_iter(catalogue.needed().map(|it| it.id.0)), [12]);
        assert!(catalogue.can_cover(&[A, B]));
        let members_version = catalogue.members_version;
        apply(&mut catalogue, Command::Cover { members_version }).unwrap();
        let members = catalogue.membership().members;
        assert!(members.len() == 5 && members.iter().all(|it| it.standing == Standing::Up));
    }
}

#[test]
fn a_server_that_is_back_on_its_volume_is_not_held_back_for_its_stand_in() {
    let mut catalogue = cluster(5);
    start(&mut catalogue, 12, 2, 2);
    let members_version = catalogue.members_version;
    apply(&mut catalogue, Command::Cover { members_version }).unwrap();
    start(&mut catalogue, 11, 1, 1);
    [2, 1].into_iter().for_each(|id| start(&mut catalogue, id, id, id));
    let members = catalogue.membership().members;
    assert_eq!(members.iter().find(|it| it.id == A).unwrap().standing, Standing::Up);
}

/// Machines 1 and 2 ran on bare mountpoints in turn, until their old servers had left the list.
fn with_two_stand_ins() -> Catalogue {
    let mut catalogue = cluster(5);
    for (stand_in, machine) in [(12, 2), (11, 1)] {
        start(&mut catalogue, stand_in, machine, machine);
        cover(&mut catalogue);
    }
    assert_eq!(takers(&catalogue), [3, 4, 5, 11, 12]);
    catalogue
}

#[test]
fn stand_ins_that_start_again_take_no_data_until_the_old_servers_are_forgotten() {
    for (order, new_port) in [([1, 2], 0), ([2, 1], 0), ([1, 2], 20)] {
        let mut catalogue = with_two_stand_ins();
        for _ in 0..2 {
            for id in order {
                set_alive(&mut catalogue, ServerId(10 + id), false);
                start(&mut catalogue, id, id, id);
            }
            assert_eq!(takers(&catalogue), [3, 4, 5]);
            assert_eq!(Vec::from_iter(catalogue.needed_with_heirs().map(|it| it.id.0)), [11, 12]);
            for machine in order {
                start(&mut catalogue, 10 + machine, machine, new_port + machine);
                set_alive(&mut catalogue, ServerId(machine), false);
                assert_eq!(takers(&catalogue), [3, 4, 5]);
            }
        }
        for server in [A, B] {
            apply(&mut catalogue, Command::DeclareLost { by: Caller::admin(), server }).unwrap();
        }
        assert_eq!(takers(&catalogue), [3, 4, 5, 11, 12]);
    }
}

#[test]
fn servers_that_once_left_for_their_stand_ins_still_take_data_after_the_next_remount() {
    let mut catalogue = with_two_stand_ins();
    for id in [1, 2] {
        start(&mut catalogue, id, id, id);
        cover(&mut catalogue);
    }
    [1, 2].into_iter().for_each(|machine| start(&mut catalogue, 10 + machine, machine, machine));
    assert_eq!(takers(&catalogue), [3, 4, 5]);
    [1, 2].into_iter().for_each(|id| start(&mut catalogue, id, id, id));
    assert_eq!(takers(&catalogue), [1, 2, 3, 4, 5]);
    cover(&mut catalogue);
    assert_eq!(catalogue.members.len(), 5);
}

fn start_on(catalogue: &mut Catalogue, id: u64, machine: u64, mount: &str) -> Result<(), ApiError> {
    let (machine, id, boot) = (machine.to_string(), ServerId(id), catalogue.version + 1);
    let profile = Profile { id, boot, address: machine.clone(), machine, ..Profile::default() };
    let entrant = Entrant { profile, mount: mount.into(), ..Entrant::default() };
    apply(catalogue, Command::Enter(entrant)).map(drop)
}

#[test]
fn machines_that_first_ran_without_their_volumes_never_hold_those_back() {
    let mut catalogue = Catalogue::default();
    (1..=5).for_each(|id| start_on(&mut catalogue, id, id, "/").unwrap());
    apply(&mut catalogue, create("t")).unwrap();
    for machine in [1, 2] {
        start_on(&mut catalogue, 10 + machine, machine, "/data").unwrap();
        cover(&mut catalogue);
    }
    for bare in [1, 2] {
        assert!(start_on(&mut catalogue, bare, bare, "/").is_err());
    }
    (1..=2).for_each(|machine| start_on(&mut catalogue, 10 + machine, machine, "/data").unwrap());
    assert_eq!(takers(&catalogue), [3, 4, 5, 11, 12]);
}

#[test]
fn a_stand_in_is_named_though_it_counted_as_up_at_another_address_at_the_remount() {
    let mut catalogue = cluster(5);
    start(&mut catalogue, 12, 2, 22);
    start(&mut catalogue, 2, 2, 2);
    set_alive(&mut catalogue, ServerId(12), false);
    assert_eq!(Vec::from_iter(catalogue.needed_with_heirs().map(|it| it.id.0)), [12]);
}

#[test]
fn servers_given_one_machines_name_stay_apart_until_a_count_under_it() {
    let rack = [A, B, ServerId(3)];
    let mut catalogue = cluster(6);
    rack.iter().for_each(|id| start(&mut catalogue, id.0, 9, id.0));
    let set_rack = |catalogue: &mut Catalogue, alive| {
        rack.iter().for_each(|id| set_alive(catalogue, *id, alive));
    };
    set_rack(&mut catalogue, false);
    assert!(!catalogue.can_cover(&[]));

    let mut forgetful = catalogue.clone();
    for server in [A, B] {
        apply(&mut forgetful, Command::DeclareLost { by: Caller::admin(), server }).unwrap();
    }
    assert!(!forgetful.can_cover(&[]), "the third may have what only those two shared with it");

    set_rack(&mut catalogue, true);
    let uncounted_epoch = catalogue.members_version;
    assert!(catalogue.awaits_count());
    cover(&mut catalogue);
    let membership = catalogue.membership();
    assert!(membership.epoch > uncounted_epoch && !catalogue.awaits_count());
    let counted =
        membership.members.iter().filter(|it| it.relabelled.is_some_and(|it| it.is_counted));
    assert_eq!(Vec::from_iter(counted.map(|it| it.id)), rack);
    set_rack(&mut catalogue, false);
    assert!(catalogue.can_cover(&[]));
}

#[test]
fn a_server_that_was_alone_is_needed_until_its_data_has_been_counted_on_others() {
    let mut catalogue = Catalogue::default();
    start(&mut catalogue, 1, 1, 1);
    apply(&mut catalogue, create("t")).unwrap();
    (2..=3).for_each(|id| start(&mut catalogue, id, id, id));
    set_alive(&mut catalogue, A, false);
    assert!(!catalogue.can_cover(&[]) && !catalogue.membership().lost_machines.is_empty());
    set_alive(&mut catalogue, A, true);
    cover(&mut catalogue);
    set_alive(&mut catalogue, A, false);
    assert!(catalogue.can_cover(&[]));
}

#[test]
fn a_drain_that_waits_for_a_dead_server_names_it() {
    for servers in [4, 5] {
        let mut catalogue = cluster(servers);
        cover(&mut catalogue);
        assert_eq!(catalogue.awaited_by_drains().count(), 0);
        drain(&mut catalogue, A).unwrap();
        assert!(catalogue.awaited_by_drains().map(|it| it.id).eq((servers == 4).then_some(B)));
    }
}

#[test]
fn a_count_on_one_machine_does_not_stand_for_a_second_copy() {
    let mut catalogue = Catalogue::default();
    start(&mut catalogue, 1, 1, 1);
    apply(&mut catalogue, create("t")).unwrap();
    start(&mut catalogue, 2, 1, 2);
    cover(&mut catalogue);
    (3..=4).for_each(|id| start(&mut catalogue, id, id, id));
    [A, B].into_iter().for_each(|server| set_alive(&mut catalogue, server, false));
    assert!(!catalogue.can_cover(&[]));
}

#[test]
fn a_covered_server_on_the_list_does_not_stand_for_a_second_copy() {
    for joiner in [2, 3] {
        let mut catalogue = cluster(2);
        cover(&mut catalogue);
        apply(&mut catalogue, create("saved-alone")).unwrap();
        start(&mut catalogue, joiner, joiner, joiner);
        set_alive(&mut catalogue, A, false);
        assert!(!catalogue.can_cover(&[]));
    }
}

#[test]
fn open_traces_are_in_doubt_once_a_server_is_given_up_that_another_could_not_make_up_for() {
    for is_second_down in [false, true] {
        let mut catalogue = cluster(5);
        set_alive(&mut catalogue, A, !is_second_down);
        apply(&mut catalogue, Command::DeclareLost { by: Caller::admin(), server: B }).unwrap();
        apply(&mut catalogue, create("later")).unwrap();
        let is_doubted =
            |name| catalogue.may_have_lost_chunks(catalogue.trace_named(name).unwrap());
        assert_eq!(["t", "later"].map(is_doubted), [is_second_down, false]);
    }
}

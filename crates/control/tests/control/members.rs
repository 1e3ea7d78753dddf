//! The catalogue's rules for servers that join, drain and leave.

use ripplecast_common::{ApiError, ErrorKind};
use ripplecast_control::*;
use ripplecast_trace::ServerId;

use crate::catalogue::*;

#[test]
fn no_drain_and_no_forget_leaves_a_cluster_that_can_save_nothing() {
    let three = || {
        let mut catalogue = Catalogue::default();
        for id in 1..=3u64 {
            let (machine, address) = (id.to_string(), id.to_string());
            let profile = Profile { id: ServerId(id), machine, address, ..Profile::default() };
            apply(&mut catalogue, Command::Join { profile, free_disk_bytes: 0 }).unwrap();
        }
        catalogue
    };
    let dies = Command::SetAlive { server: ServerId(3), boot: 0, alive: false };
    let drain = Command::Drain { by: Caller::admin(), server: ServerId(2), draining: true };
    let mut catalogue = three();
    apply(&mut catalogue, dies.clone()).unwrap();
    assert!(apply(&mut catalogue, drain.clone()).unwrap_err().cause.contains("one machine up"));

    let mut catalogue = three();
    for command in [drain, dies, Command::DeclareLost { by: Caller::admin(), server: ServerId(3) }]
    {
        apply(&mut catalogue, command).unwrap();
    }
    assert_eq!(catalogue.workers().count(), 2);
}

#[test]
fn a_drain_that_would_leave_one_machine_is_refused() {
    let mut catalogue = catalogue();
    for id in [2, 3] {
        let (address, machine) = (format!("address-{id}"), format!("machine-{id}"));
        let profile = Profile { id: ServerId(id), address, machine, ..Profile::default() };
        apply(&mut catalogue, Command::Join { profile, free_disk_bytes: 0 }).unwrap();
    }
    let drain = |id| Command::Drain { by: Caller::admin(), server: ServerId(id), draining: true };
    apply(&mut catalogue, drain(1)).unwrap();
    assert_eq!(apply(&mut catalogue, drain(2)).unwrap_err().kind, ErrorKind::Conflict);
    assert_eq!(catalogue.workers().count(), 2);
}

#[test]
fn a_folder_in_use_again_removes_only_a_server_that_is_down_and_covered() {
    let mut catalogue = catalogue();
    let profile = Profile { id: ServerId(2), address: "elsewhere".into(), ..Profile::default() };
    apply(&mut catalogue, Command::Join { profile, free_disk_bytes: 0 }).unwrap();
    assert_eq!(catalogue.members.len(), 2);
    apply(&mut catalogue, Command::SetAlive { server: ServerId(1), boot: 0, alive: false })
        .unwrap();
    let (server, by) = (ServerId(1), Caller::admin());
    apply(&mut catalogue, Command::Forget { server }).unwrap();
    apply(&mut catalogue, Command::Drain { by, server, draining: true }).unwrap();
    apply(&mut catalogue, Command::Cover { members_version: 1 }).unwrap();
    let refusal = apply(&mut catalogue, Command::DeclareLost { by: user("ana"), server });
    assert_eq!(refusal.unwrap_err().kind, ErrorKind::Forbidden);
    assert!(catalogue.needed().map(|member| member.id).eq([server]));
    let members_version = catalogue.members_version;
    apply(&mut catalogue, Command::Cover { members_version }).unwrap();
    assert!(catalogue.members.keys().eq([&ServerId(2)]));
}

#[test]
fn a_late_change_to_a_server_undoes_nothing() {
    let (mut catalogue, by, server) = (catalogue(), Caller::admin(), ServerId(2));
    let profile = Profile { id: server, address: "other".into(), ..Profile::default() };
    let join = Command::Join { profile, free_disk_bytes: 0 };
    let declare_lost = Command::DeclareLost { by: by.clone(), server };
    let as_of =
        |version, command: &Command| Command::AsOf { version, command: command.clone().into() };
    let sent = catalogue.version;
    apply(&mut catalogue, as_of(sent, &join)).unwrap();
    apply(&mut catalogue, Command::SetAlive { server, boot: 0, alive: false }).unwrap();
    for late in [&declare_lost, &Command::Drain { by, server, draining: true }] {
        assert_eq!(apply(&mut catalogue, as_of(sent, late)), Err(ApiError::overtaken()));
    }
    let now = catalogue.version;
    apply(&mut catalogue, as_of(now, &declare_lost)).unwrap();
    assert_eq!(apply(&mut catalogue, as_of(sent, &join)), Err(ApiError::overtaken()));
    assert!(!catalogue.members.contains_key(&server));
}

#[test]
fn containers_take_the_name_of_their_kernel_and_cloned_machines_keep_their_own() {
    let mut catalogue = Catalogue::default();
    let mut join = |id, name: &str, boot_id: u128, in_container| {
        let (id, boot, kernel) = (ServerId(id), boot_id as u64, Kernel { boot_id, in_container });
        let profile = Profile { id, boot, machine: name.into(), ..Profile::default() };
        let profile = Profile { address: name.into(), ..profile };
        apply(&mut catalogue, Command::JoinOn { kernel, profile, free_disk_bytes: 0 }).unwrap();
        catalogue.members.values().map(|it| it.machine.as_str()).collect::<Vec<_>>().join(" ")
    };
    join(1, "b", 7, true);
    assert_eq!(join(2, "a", 7, true), "a a");
    assert_eq!(join(2, "a", 8, true), "b a", "a container has moved to another host");
    assert_eq!(join(3, "host", 7, false), "host a host");
    assert_eq!(join(4, "twin", 7, false), "host a host twin");
}

#[test]
fn a_server_that_was_down_as_its_drain_ended_is_retired_when_it_returns() {
    let mut catalogue = catalogue();
    let join = |id, boot| {
        let (address, machine) = (format!("address-{id}"), format!("machine-{id}"));
        let profile = Profile { id: ServerId(id), boot, address, machine, ..Profile::default() };
        Command::Join { profile, free_disk_bytes: 0 }
    };
    let (server, by) = (ServerId(3), Caller::admin());
    let down = Command::SetAlive { server, boot: 7, alive: false };
    for command in [join(2, 7), join(3, 7), Command::Drain { by, server, draining: true }, down] {
        apply(&mut catalogue, command).unwrap();
    }
    let members_version = catalogue.members_version;
    apply(&mut catalogue, Command::Cover { members_version }).unwrap();
    apply(&mut catalogue, join(3, 8)).unwrap();
    assert!(!catalogue.members.contains_key(&server) && catalogue.retired[&server] == 8);
    // Its operator starts it again.
    apply(&mut catalogue, join(3, 9)).unwrap();
    assert!(catalogue.is_alive(server));
}

#[test]
fn the_one_server_with_the_memory_for_a_job_is_not_forgotten_while_that_waits() {
    use crate::world::{World, create, ms, on_virtual_clock};

    on_virtual_clock(0, async {
        let world = World::with_stores(0, 4).await;
        let (control, large) = (world.get(0).unwrap(), world.get(3).unwrap().id());
        world.kill(3, Clone::clone);
        world.memory_bytes.store(4 << 30, std::sync::atomic::Ordering::Relaxed);
        world.start(3);
        world.settle().await;
        world.kill(3, Clone::clone);
        control.until(|it| (!it.is_alive(large)).then_some(())).await;
        let (by, trace) = (Caller::admin, control.propose(create("t")).await.unwrap().trace());
        let needs = Needs { memory_bytes: 2 << 30, ..Needs::default() };
        let seal = Command::SealTrace {
            by: by(),
            trace,
            seal: Default::default(),
            stored_bytes: 0,
            needs,
        };
        control.propose(seal).await.unwrap();
        let forgotten = || control.until(|it| (!it.members.contains_key(&large)).then_some(()));
        tokio::time::timeout(ms(700_000), forgotten()).await.unwrap_err();
        control.propose(Command::DeleteTrace { by: by(), trace }).await.unwrap();
        tokio::time::timeout(ms(700_000), forgotten()).await.unwrap();
    });
}

//! A trace's topology comes with it, never changes, and is charged to its owner.

use ripplecast_common::{ApiError, ErrorKind, TraceId};
use ripplecast_control::*;
use ripplecast_trace::StepChoice;

use crate::catalogue::{TRACE, apply, catalogue, user};

fn with(text: &str, command: Command) -> Command {
    Command::WithTopology { text: text.into(), command: Box::new(command) }
}

fn open(by: Caller, name: &str) -> Command {
    let opening = Opening {
        name: name.into(),
        header: Default::default(),
        maker: None,
        forgets_steps: false,
    };
    Command::OpenTrace { by, opening }
}

fn derive(name: &str) -> Command {
    let (steps, needs) = (StepChoice::Pattern, Needs::default());
    let derivation = Derivation { from: TRACE, name: name.into(), steps, first_step: None, needs };
    Command::DeriveTrace { by: Caller::admin(), derivation }
}

fn text_of(catalogue: &Catalogue, name: &str) -> Option<String> {
    catalogue.topology_of(catalogue.trace_named(name).unwrap()).as_deref().map(Into::into)
}

fn delete(catalogue: &mut Catalogue, name: &str) {
    let trace = catalogue.trace_named(name).unwrap().id;
    apply(catalogue, Command::DeleteTrace { by: Caller::admin(), trace }).unwrap();
}

#[test]
fn a_copy_keeps_the_topology_that_it_has_from_its_source() {
    let mut all = catalogue();
    apply(&mut all, with("first", open(Caller::admin(), "t"))).unwrap();
    let copy: TraceId = apply(&mut all, with("first", derive("copy"))).unwrap().trace();
    let set = Command::SetTopology { by: Caller::admin(), trace: copy, text: "second".into() };
    for command in
        [with("second", derive("copy")), with("second", open(Caller::admin(), "copy")), set]
    {
        assert_eq!(apply(&mut all, command).unwrap_err().kind, ErrorKind::Conflict);
    }
    apply(&mut all, with("second", derive("other"))).unwrap();
    delete(&mut all, "t");
    for all in [&all, &Catalogue::of_backup(&all.for_backup(), &[]).unwrap()] {
        assert_eq!(["copy", "other"].map(|name| text_of(all, name).unwrap()), ["first", "second"]);
    }
    delete(&mut all, "copy");
    delete(&mut all, "other");
    assert_eq!(all.memory_bytes(), 0);
}

#[test]
fn a_topology_that_comes_later_goes_to_no_copy_that_was_made_before() {
    let mut all = catalogue();
    apply(&mut all, derive("copy")).unwrap();
    apply(&mut all, with("first", open(Caller::admin(), "t"))).unwrap();
    assert_eq!(text_of(&all, "copy"), None);
    apply(&mut all, with("second", open(Caller::admin(), "copy"))).unwrap();
    assert_eq!(["t", "copy"].map(|name| text_of(&all, name).unwrap()), ["first", "second"]);
}

#[test]
fn a_late_call_gives_no_topology_to_a_later_trace_of_its_name() {
    let mut all = catalogue();
    let (version, command) = (all.version, Box::new(with("old", open(Caller::admin(), "t"))));
    delete(&mut all, "t");
    apply(&mut all, open(Caller::admin(), "t")).unwrap();
    let late = Command::AsOf { version, command: command.clone() };
    assert_eq!(apply(&mut all, late), Err(ApiError::overtaken()));
    let undated = Command::Undated { version: all.version, command };
    assert_eq!(apply(&mut all, undated).unwrap_err().kind, ErrorKind::Invalid);
    assert_eq!(text_of(&all, "t"), None);
}

#[test]
fn a_users_topologies_fill_only_their_own_room_and_a_refusal_leaves_no_trace() {
    let mut all = catalogue();
    let large = |number: u32| format!("{number:02}").repeat(128 << 10);
    let make =
        |name: &str, number| with(&large(number), open(user(name), &format!("{name}{number}")));
    (0..32).for_each(|number| _ = apply(&mut all, make("ana", number)).unwrap());
    let refusal = apply(&mut all, make("ana", 32)).unwrap_err().refusal.unwrap();
    assert_eq!((refusal.usage, refusal.limit, refusal.request), (8 << 20, 8 << 20, 256 << 10));
    assert!(all.trace_named("ana32").is_none());
    apply(&mut all, with(&large(0), open(user("ana"), "again"))).unwrap();
    apply(&mut all, make("bo", 40)).unwrap();
    delete(&mut all, "ana1");
    apply(&mut all, make("ana", 32)).unwrap();

    assert_eq!(["ana", "bo"].map(|name| all.used_bytes(name)), [8 << 20, 256 << 10]);
    let rules = vec![RetentionRule::Quota { user: None, bytes: Some(1 << 20) }];
    apply(&mut all, Command::SetRetention { by: Caller::admin(), rules }).unwrap();
    assert_eq!(
        ["ana", "bo"].map(|name| apply(&mut all, open(user(name), name)).is_ok()),
        [false, true]
    );
}

#[test]
fn a_copy_of_a_copy_that_has_no_topology_has_none_or_its_own() {
    let mut all = catalogue();
    let from = apply(&mut all, derive("bare")).unwrap().trace();
    apply(&mut all, with("first", open(Caller::admin(), "t"))).unwrap();
    let copy = |name: &str| {
        let Command::DeriveTrace { by, derivation } = derive(name) else { unreachable!() };
        Command::DeriveTrace { by, derivation: Derivation { from, ..derivation } }
    };
    for command in [copy("none"), with("first", copy("same")), with("second", copy("own"))] {
        apply(&mut all, command).unwrap();
    }
    let texts = ["none", "same", "own"].map(|name| text_of(&all, name));
    assert_eq!(texts, [None, Some("first".into()), Some("second".into())]);
}

//! The rule for [late changes](super::late) that no command can leave out.
//!
//! What a change has done is read from the catalogue before and after it, whichever command it was.
//! Those effects are noted, and a dated change is taken back if one of them undoes something later.

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use ripplecast_common::{ApiError, TraceId};
use ripplecast_trace::ServerId;

use super::late::Event;
use super::{Catalogue, Member, Outcome, Retention, Rules, Trace};

/// The parts of a catalogue that clients reach by a name or an address, or that have neither.
pub(super) struct Basis {
    traces: OrdMap<TraceId, Arc<Trace>>,
    retention: Arc<Retention>,
    pub members: BTreeMap<ServerId, Arc<Member>>,
}

#[derive(Default)]
struct Effects<'a> {
    done: Vec<Event<'a>>,
    /// The change must have been asked for after each of these.
    undone: Vec<Event<'a>>,
}

impl<'a> Effects<'a> {
    fn between(before: &'a Basis, after: &'a Catalogue) -> Self {
        let mut effects = Self::default();
        for change in before.traces.diff(&after.traces) {
            match change {
                // No client chooses the name of a temporary snapshot, and there are very many.
                DiffItem::Add(_, trace)
                | DiffItem::Remove(_, trace)
                | DiffItem::Update { new: (_, trace), .. }
                    if trace.is_temporary() => {}
                // Nobody was given it, and the call that failed to fill it may be repeated.
                DiffItem::Remove(_, trace) if trace.is_unfilled() => {
                    effects.undone.push(Event::TraceMade(&trace.name))
                }
                DiffItem::Add(_, trace) => {
                    effects.add(Event::TraceMade(&trace.name), Event::TraceDeleted(&trace.name))
                }
                DiffItem::Remove(_, trace) => {
                    effects.add(Event::TraceDeleted(&trace.name), Event::TraceMade(&trace.name))
                }
                DiffItem::Update { old: (_, old), new: (_, new) } => effects.add_update(old, new),
            }
        }
        if before.retention != after.retention {
            effects.add(Event::RetentionSet, Event::RetentionSet);
        }
        if after.members_version == after.version {
            for (&id, old) in &before.members {
                if after.members.get(&id).is_some_and(|new| new.draining != old.draining) {
                    effects.add(Event::ServerChanged(id), Event::ServerChanged(id));
                }
            }
        }
        effects
    }

    fn add(&mut self, done: Event<'a>, undone: Event<'a>) {
        self.done.push(done);
        self.undone.push(undone);
    }

    fn add_update(&mut self, old: &Trace, new: &'a Trace) {
        // The client may have meant an earlier trace of this name.
        self.undone.push(Event::TraceDeleted(&new.name));
        if old.steps != new.steps {
            self.add(Event::StepsChosen(new.id), Event::StepsChosen(new.id));
        }
        if old.pinned != new.pinned {
            self.add(Event::TracePinned(new.id), Event::TracePinned(new.id));
        }
    }
}

impl Catalogue {
    pub(super) fn effects_basis(&self) -> Basis {
        let traces = OrdMap::clone(&self.traces);
        Basis { traces, retention: self.retention.clone(), members: self.members.clone() }
    }

    pub(super) fn note_effects(&mut self, before: &Basis) {
        if self.rules >= Rules::V6 {
            let done = Effects::between(before, self).done;
            let slots = Vec::from_iter(done.into_iter().map(|event| event.slot(self.rules)));
            slots.into_iter().for_each(|slot| self.note(slot));
        }
    }

    /// Makes a change that was asked for at `version`, unless it would undo a later one.
    pub(super) fn unless_overtaken(
        &mut self,
        version: u64,
        change: impl FnOnce(&mut Self) -> Result<Outcome, ApiError>,
    ) -> Result<Outcome, ApiError> {
        if self.rules < Rules::V6 {
            return change(self);
        }
        let (before, mut after) = (self.effects_basis(), self.clone());
        let outcome = change(&mut after)?;
        if Effects::between(&before, &after)
            .undone
            .iter()
            .any(|it| self.happened_after(it, version))
        {
            return Err(ApiError::overtaken());
        }
        *self = after;
        Ok(outcome)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Caller, Change, Command, Maker, SnapshotOrder};

    fn apply(catalogue: &mut Catalogue, command: Command) -> Result<Outcome, ApiError> {
        catalogue.apply(&Change { unix_ms: 0, command })
    }

    fn create(name: &str) -> Command {
        Command::CreateTrace { by: Caller::admin(), name: name.into(), header: Default::default() }
    }

    /// The command is refused with no effect if it dates from `version`, and stands if it is new.
    fn assert_overtaken(catalogue: &mut Catalogue, version: u64, command: Command) {
        let as_of = |version| Command::AsOf { version, command: Box::new(command.clone()) };
        let unchanged = Catalogue { version: catalogue.version + 1, ..catalogue.clone() };
        assert_eq!(apply(catalogue, as_of(version)), Err(ApiError::overtaken()));
        assert_eq!(*catalogue, unchanged);
        apply(catalogue, as_of(unchanged.version)).unwrap();
    }

    #[test]
    fn a_late_delete_spares_a_newer_snapshot_whoever_chose_its_name() {
        for name in [Some("latest".to_owned()), None] {
            let (mut catalogue, by) = (Catalogue::default(), Caller::admin);
            let source = apply(&mut catalogue, create("job")).unwrap().trace();
            let order = SnapshotOrder { source, name, temporary: false, key: None };
            let sent = catalogue.version;
            let begin = Command::BeginSnapshot { by: by(), order };
            let trace = apply(&mut catalogue, begin).unwrap().trace();
            assert_overtaken(&mut catalogue, sent, Command::DeleteTrace { by: by(), trace });
        }
    }

    #[test]
    fn a_snapshot_is_taken_back_only_while_it_is_unfilled_and_its_call_can_be_repeated() {
        for name in [Some("latest".to_owned()), None] {
            let (mut catalogue, by) = (Catalogue::default(), Caller::admin);
            let source = apply(&mut catalogue, create("job")).unwrap().trace();
            let order = SnapshotOrder { source, name: name.clone(), temporary: false, key: None };
            let command = Box::new(Command::BeginSnapshot { by: by(), order });
            let begin = Command::AsOf { version: catalogue.version, command };
            let discard = |trace| Command::DiscardTrace { by: by(), trace, maker: Maker::of("") };
            let first = apply(&mut catalogue, begin.clone()).unwrap().trace();
            apply(&mut catalogue, discard(first)).unwrap();
            let trace = apply(&mut catalogue, begin).unwrap().trace();
            assert_eq!(catalogue.trace(trace).unwrap().name, name.unwrap_or("job@1".into()));
            let (seal, needs) = (vec![1].into(), Default::default());
            let seal = Command::SealTrace { by: by(), trace, seal, stored_bytes: 0, needs };
            apply(&mut catalogue, seal).unwrap();
            apply(&mut catalogue, discard(trace)).unwrap_err();
        }
    }

    #[test]
    fn a_command_that_no_list_names_spares_a_later_trace_of_the_same_name() {
        let (mut catalogue, by) = (Catalogue::default(), Caller::admin);
        let trace = apply(&mut catalogue, create("job")).unwrap().trace();
        let sent = catalogue.version;
        apply(&mut catalogue, Command::DeleteTrace { by: by(), trace }).unwrap();
        let trace = apply(&mut catalogue, create("job")).unwrap().trace();
        assert_overtaken(&mut catalogue, sent, Command::CloseTrace { by: by(), trace });
    }
}

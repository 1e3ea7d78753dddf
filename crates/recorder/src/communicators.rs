//! Calls that make and free communicators, and the collective calls of windows and files.
//!
//! The agent learns a new one's members before any call that uses it. Making one is itself an
//! allreduce, since its members have to agree on it and so wait for each other. A window or a
//! file counts as a copy of the communicator that it was opened on.

use std::ffi::CStr;
use std::hash::{DefaultHasher, Hasher};

use crate::call::{Ahead, Call};
use crate::mpi::{Handle, Mpi, Query, out};
use crate::wire::{ANY, FORESEEN, meeting, mode, part, record, verb};
use crate::{meetings, session, sys};

#[derive(Clone, Copy, PartialEq)]
pub enum Origin {
    /// The first argument's members, in the same order.
    Copy,
    /// All of the first argument's members make the call, and some get the result.
    Parent,
    /// Only the new one's members make the call.
    Members,
    /// The same, with a parent and a tag that tell it from calls of other threads.
    Group,
    /// The same, with a text at this position that does.
    Named(usize),
}

/// Lends the group that `query` gives for `comm`.
pub unsafe fn with_group<T>(
    mpi: &Mpi,
    query: Query,
    comm: Handle,
    borrow: impl FnOnce(Handle) -> T,
) -> T {
    let mut group = 0;
    unsafe { query.call([comm as usize, out::<Handle>(&mut group)]) };
    let result = borrow(group);
    unsafe { mpi.group_free.call([out(&mut group)]) };
    result
}

pub unsafe fn translate(mpi: &Mpi, from: Handle, ranks: &[i32], to: Handle) -> Vec<i32> {
    let (mut places, ranks_at) = (vec![0i32; ranks.len()], ranks.as_ptr() as usize);
    let arguments = [from as usize, ranks.len(), ranks_at, to as usize, out(&mut places[..])];
    unsafe { mpi.group_translate.call(arguments) };
    places
}

/// The world ranks of a group; negative for another job's.
pub unsafe fn group_in_world(mpi: &Mpi, group: Handle) -> Vec<i32> {
    unsafe {
        let all = Vec::from_iter(0..mpi.group_size.number(group));
        with_group(mpi, mpi.comm_group, mpi.world, |world| translate(mpi, group, &all, world))
    }
}

/// The same for the group that `query` gives for `comm`.
pub unsafe fn world_ranks(mpi: &Mpi, query: Query, comm: Handle) -> Vec<u64> {
    let ranks = unsafe { with_group(mpi, query, comm, |group| group_in_world(mpi, group)) };
    ranks.into_iter().map(|rank| rank as u64).collect()
}

unsafe fn tag(call: &Call, origin: Origin) -> u64 {
    match origin {
        Origin::Group => 1 << 32 | u64::from(call.int(2) as u32),
        Origin::Named(text) if call.arguments[text] != 0 => {
            let mut hasher = DefaultHasher::new();
            hasher.write(unsafe { CStr::from_ptr(call.arguments[text] as _) }.to_bytes());
            hasher.finish()
        }
        _ => 0,
    }
}

/// For a call whose members meet on the communicator that it makes. `groups` are positions.
unsafe fn foresee_comm(
    call: &mut Call,
    parent: Handle,
    tag: u64,
    groups: &[usize],
) -> Option<Ahead> {
    let members = |&at: &usize| unsafe { meetings::members(call.mpi, call.handle(at)) };
    let groups = Vec::from_iter(groups.iter().map(members));
    if groups.iter().any(Vec::is_empty) {
        return None;
    }
    let mut comm = vec![groups.first().map_or(0, Vec::len) as u64, parent, tag];
    comm.extend(groups.into_iter().flatten().map(|rank| rank as u64));
    call.part(part::SYNC, FORESEEN, ANY, 0, 0);
    Some(Ahead { comm, ..Ahead::of(verb::COLLECTIVE) })
}

/// `position` is that of the new communicator.
pub unsafe fn create(call: &mut Call, origin: Origin, position: usize) {
    let mpi = call.mpi;
    let has_parent = matches!(origin, Origin::Copy | Origin::Parent | Origin::Group);
    let parent = if has_parent { call.handle(0) } else { mpi.no_comm };
    unsafe {
        let groups: &[usize] = match origin {
            Origin::Copy | Origin::Parent | Origin::Members => &[],
            Origin::Group => &[1],
            Origin::Named(1) => &[0],
            Origin::Named(_) => &[0, 2],
        };
        if origin == Origin::Members {
            meetings::of_leaders(call);
        } else if !groups.is_empty() {
            meetings::of_groups(call, meeting::GROUP, parent, tag(call, origin), groups);
        }
        let foresee = |call: &mut Call| {
            groups.first().and_then(|_| foresee_comm(call, parent, tag(call, origin), groups))
        };
        if call.run_foreseen(foresee) {
            if origin == Origin::Members {
                call.joined(call.handle(0));
            }
            let new = call.handle_at(position, 0);
            if new != mpi.no_comm {
                let (mut words, mut local) = (vec![new, parent, tag(call, origin)], 0);
                if origin != Origin::Copy {
                    words.extend(world_ranks(mpi, mpi.comm_group, new));
                    local = words.len() as u32 - 3;
                    if mpi.comm_is_inter.number(new) != 0 {
                        words.extend(world_ranks(mpi, mpi.comm_remote_group, new));
                    }
                }
                session::write(record::COMM, local, &words);
            }
            let among = if matches!(origin, Origin::Copy | Origin::Parent) { parent } else { new };
            // The part before its callbacks has the meeting.
            let has_met =
                call.is_cut && origin == Origin::Copy && call.entry.mode == mode::BLOCKING;
            if among != mpi.no_comm && !has_met {
                call.part(part::SYNC, among, ANY, 0, 0);
            }
        }
        call.emit_with_request(verb::COLLECTIVE, position + 1);
    }
}

/// `MPI_Comm_disconnect` `waits` for the other members, and `MPI_Comm_free` does not.
pub unsafe fn free(call: &mut Call, waits: bool) {
    unsafe {
        // Before the call, after which another thread may be given the same handle.
        let comm = call.handle_at(0, 0);
        if comm != call.mpi.world && comm != call.mpi.own {
            session::write(record::COMM_FREE, 0, &[comm]);
        }
        call.run();
    }
    call.emit(if waits { verb::UNMODELLED } else { verb::LOCAL }, mode::BLOCKING, 0);
}

#[derive(Clone, Copy)]
pub enum Object {
    Window,
    /// Its handle is a pointer in every MPI.
    File,
}

impl Object {
    unsafe fn behind(self, call: &Call, position: usize) -> Handle {
        match self {
            Self::File if call.arguments[position] != 0 => unsafe {
                (call.arguments[position] as *const Handle).read_unaligned()
            },
            _ => unsafe { call.handle_at(position, 0) },
        }
    }
}

/// `comm` and `new` are the positions of the communicator and of the result.
pub unsafe fn open(call: &mut Call, object: Object, comm: usize, new: usize) {
    unsafe {
        if call.run_foreseen(|call| foresee_comm(call, call.handle(comm), 0, &[])) {
            let new = object.behind(call, new);
            session::write(record::COMM, 0, &[new, call.handle(comm), 0]);
            call.joined(call.handle(comm));
            call.part(part::SYNC, new, ANY, 0, 0);
        }
    }
    call.emit(verb::COLLECTIVE, mode::BLOCKING, 0);
}

/// `handle` and `request` are positions.
pub unsafe fn sync(call: &mut Call, object: Object, handle: usize, request: usize) {
    let handle = match object {
        Object::Window => call.handle(handle),
        Object::File => call.arguments[handle] as Handle,
    };
    unsafe {
        if call.run() {
            call.note_file_bytes();
            call.part(part::SYNC, handle, ANY, 0, 0);
        }
        call.emit_with_request(verb::COLLECTIVE, request);
    }
}

/// A file has one split collective at a time, so its own handle serves as the request.
pub unsafe fn split(call: &mut Call, begins: bool) {
    let file = call.arguments[0] as Handle;
    let foresee = |call: &mut Call| {
        begins.then(|| {
            call.part(part::SYNC, file, ANY, 0, 0);
            Ahead { request: file, ..Ahead::of(verb::COLLECTIVE) }
        })
    };
    if unsafe { call.run_foreseen(foresee) } {
        if begins {
            unsafe { call.note_file_bytes() };
        }
        call.part(if begins { part::SYNC } else { part::DONE }, file, ANY, 0, 0);
    }
    match begins {
        true => call.emit(verb::COLLECTIVE, mode::IMMEDIATE, file),
        false => call.emit(verb::WAIT, mode::BLOCKING, 0),
    }
}

/// Another thread may be given the handle before this call is recorded, so the object goes by this
/// thread's own number meanwhile.
pub fn closing() -> Handle {
    sys::thread_pointer() as Handle
}

pub unsafe fn close(call: &mut Call, object: Object) {
    unsafe {
        let (handle, closing) = (object.behind(call, 0), closing());
        session::write(record::COMM_RENAME, 0, &[handle, closing]);
        let meets_first =
            matches!(object, Object::Window) && call.mpi.meets_before_deleting() == Some(true);
        match call.run() {
            // The part before its callbacks has the meeting.
            true if call.is_cut && meets_first => {}
            true => call.part(part::SYNC, closing, ANY, 0, 0),
            false => session::write(record::COMM_RENAME, 0, &[closing, handle]),
        }
    }
    call.emit(verb::COLLECTIVE, mode::BLOCKING, 0);
}

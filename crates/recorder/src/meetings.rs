//! Tells the agent whom a call is about to wait for, where its slot cannot: the members of a group.
//!
//! This comes before the call, which may never end. So MPI is asked only about a handle that may be a group.

use std::sync::Mutex;

use crate::call::Call;
use crate::communicators::{group_in_world, translate, with_group};
use crate::mpi::{Handle, Mpi};
use crate::wire::{meeting, mode, record, verb};
use crate::{session, sys};

/// The world ranks of the groups that were used last. MPI may search the whole world for each.
static GROUPS: Mutex<Vec<(Handle, Vec<i32>)>> = Mutex::new(Vec::new());
const KEPT_GROUPS: usize = 32;

pub unsafe fn members(mpi: &Mpi, group: Handle) -> Vec<i32> {
    if !mpi.may_be_valid(group, mpi.no_group) {
        return Vec::new();
    }
    let Ok(mut groups) = GROUPS.try_lock() else { return unsafe { group_in_world(mpi, group) } };
    // A handle may have been given to another group. The way back is a search of the group alone.
    let still_holds = |ranks: &Vec<i32>| unsafe {
        let places =
            with_group(mpi, mpi.comm_group, mpi.world, |world| translate(mpi, world, ranks, group));
        places.into_iter().eq(0..mpi.group_size.number(group))
    };
    let known = groups.iter().position(|it| it.0 == group).map(|at| groups.remove(at).1);
    let ranks = known.filter(still_holds).unwrap_or_else(|| unsafe { group_in_world(mpi, group) });
    // From a member of another job there is no way back.
    if ranks.iter().all(|&rank| rank >= 0) {
        groups.truncate(KEPT_GROUPS - 1);
        groups.insert(0, (group, ranks.clone()));
    }
    ranks
}

fn write(kind: u32, handle: Handle, tag: u64, rest: impl IntoIterator<Item = u64>) {
    let words = [sys::thread_pointer() as u64, handle, tag].into_iter().chain(rest);
    session::write(record::MEETING, kind, &Vec::from_iter(words));
}

/// `groups` are positions.
pub unsafe fn of_groups(call: &Call, kind: u32, handle: Handle, tag: u64, groups: &[usize]) {
    let ranks = groups.iter().flat_map(|&at| unsafe { members(call.mpi, call.handle(at)) });
    write(kind, handle, tag, ranks.map(|rank| rank as u64));
}

/// For `MPI_Intercomm_create`.
pub fn of_leaders(call: &Call) {
    let number = |position| call.int(position) as u64;
    write(meeting::LEADERS, call.handle(0), number(4), [number(1), call.handle(2), number(3)]);
}

/// A call that begins or ends a window's epoch among some of its members. None of them is modelled.
pub unsafe fn epoch(call: &mut Call, kind: u32) {
    match kind {
        meeting::POST | meeting::START => unsafe { of_groups(call, kind, call.handle(2), 0, &[0]) },
        _ => write(kind, call.handle(0), 0, []),
    }
    unsafe { call.run() };
    if kind == meeting::COMPLETE {
        write(meeting::COMPLETED, call.handle(0), 0, []);
    }
    call.emit(verb::UNMODELLED, mode::BLOCKING, 0);
}

//! Pairs the rows' sends with their receives, and the members of each collective, by MPI's order.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use super::rows::{Part, Rows};

const COLLECTIVES: [&str; 11] = [
    "barrier",
    "bcast",
    "reduce",
    "allreduce",
    "gather",
    "scatter",
    "allgather",
    "alltoall",
    "scan",
    "sync",
    "sparse_alltoall",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    Send,
    Receive,
    /// It sees a message, and leaves it for the next receive.
    Probe,
    Collective,
}

/// One rank's side of a message or collective.
#[derive(Clone, Copy, Debug)]
struct Side {
    role: Role,
    part: Part,
    /// The rows in which it was posted and completed.
    posted: usize,
    done: Option<usize>,
}

/// What the sides of one message or collective have in common: the sender, receiver and tag of a
/// message, the communicator, and how many like it came before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Link {
    envelope: Option<(u32, u32, i64)>,
    comm: u64,
    turn: u32,
}

/// A side that a call completed, and the row in which a partner posted the other side.
#[derive(Clone, Copy, Debug)]
pub(super) struct Meeting {
    pub role: Role,
    pub partner_row: usize,
}

/// The meetings of a rank's calls in these rows with one partner.
pub(super) fn meetings(
    rows: &Rows,
    rank: u32,
    calls: RangeInclusive<usize>,
    partner: u32,
) -> Vec<Meeting> {
    let mut posted = HashMap::<_, Vec<usize>>::new();
    for (link, side) in linked_sides(rows, partner) {
        posted.entry((link, side.role == Role::Send)).or_default().push(side.posted);
    }
    let completed = linked_sides(rows, rank).into_iter().filter(|(_, side)| {
        // A buffered send is waited for by whichever call needs its buffer.
        side.done.map_or(side.posted <= *calls.end(), |row| calls.contains(&row))
    });
    let meetings = |(link, side): (Link, Side)| {
        let is_receiving = matches!(side.role, Role::Receive | Role::Probe);
        let rows = posted.get(&(link, is_receiving)).into_iter().flatten();
        rows.map(move |&partner_row| Meeting { role: side.role, partner_row })
    };
    completed.flat_map(meetings).collect()
}

fn linked_sides(rows: &Rows, rank: u32) -> Vec<(Link, Side)> {
    let mut turns = HashMap::<_, u32>::new();
    let link = |side: Side| {
        let Part { peer, tag, comm, .. } = side.part;
        let envelope = match side.role {
            Role::Send => Some((rank, peer?, tag)),
            Role::Receive | Role::Probe => Some((peer?, rank, tag)),
            Role::Collective => None,
        };
        let next = turns.entry((envelope, comm, side.role == Role::Send)).or_default();
        let turn = *next;
        *next += u32::from(side.role != Role::Probe);
        Some((Link { envelope, comm, turn }, side))
    };
    sides(rows, rank).into_iter().filter_map(link).collect()
}

/// In the order in which the rank posted them.
fn sides(rows: &Rows, rank: u32) -> Vec<Side> {
    let (mut sides, mut open) = (Vec::<Side>::new(), HashMap::<u64, usize>::new());
    for (number, row) in rows.of(rank).iter().enumerate() {
        for &part in row.parts.iter() {
            let word = rows.text(part.kind);
            if let Some(role) = role_of(word, part.kind == row.op) {
                open.extend(part.request.map(|request| (request, sides.len())));
                let is_done = part.request.is_none() && word != "bsend" || word == "mprobe";
                sides.push(Side { role, part, posted: number, done: is_done.then_some(number) });
                continue;
            }
            let Some(place) = part.request.and_then(|request| open.remove(&request)) else {
                continue;
            };
            match word {
                "matched" => (sides[place].part, sides[place].done) = (part, Some(number)),
                "cancelled" => sides[place].part.peer = None,
                // The probe took the message, and this call moves it.
                "mrecv" => {
                    let moved = Side {
                        role: Role::Probe,
                        posted: number,
                        done: Some(number),
                        ..sides[place]
                    };
                    sides.insert(place, moved);
                    open.values_mut().filter(|at| **at >= place).for_each(|at| *at += 1);
                }
                _ => sides[place].done = Some(number),
            }
        }
    }
    sides
}

/// None for an item that only completes or describes an earlier one.
fn role_of(word: &str, is_own_message: bool) -> Option<Role> {
    match word {
        "send" | "ssend" | "bsend" | "isend" | "issend" | "ibsend" | "sendrecv" => Some(Role::Send),
        "recv" | "irecv" | "mprobe" => Some(Role::Receive),
        "probe" => Some(Role::Probe),
        _ => (is_own_message || COLLECTIVES.contains(&word)).then_some(Role::Collective),
    }
}

//! A thread is held up between a call's return and its record, and another is given its handle.

use ripplecast_trace::{ChunkBody, MemoryTrace, Part, PartKind, RankId};

use crate::races::first_of_three;
use crate::rank::Record;
use crate::wire::{ANY, mode, part, record, verb};

#[derive(Clone, Copy)]
enum Does {
    Issend,
    Irecv,
    RecvInit,
    /// These two find a message from this rank.
    Wait(i32),
    Peek(i32),
    Cancel,
    WaitCancelled,
    Free,
}
use Does::*;

/// The parts that come of these calls, in the order of their records: each with its thread, start
/// and end. All have one handle.
fn parts(calls: &[(u64, [u64; 2], Does)]) -> Vec<Part> {
    const HANDLE: u64 = 7;
    let trace = MemoryTrace::default();
    let mut rank = first_of_three(&trace);
    let mut take = |kind, aux, words: &[u64]| rank.take(&Record { kind, aux, words }).unwrap();
    let name = b"MPI_Request_get_status\n\0".as_chunks().0.iter().map(|it| u64::from_le_bytes(*it));
    take(record::SITE, 1, &Vec::from_iter([0].into_iter().chain(name)));
    for &(thread, [start, end], does) in calls {
        let (verb, mode, kinds, peer): (_, _, &[u8], _) = match does {
            Issend => (verb::SEND, mode::IMMEDIATE, &[part::SYNC_SEND], 1),
            Irecv => (verb::RECV, mode::IMMEDIATE, &[part::RECV], ANY),
            RecvInit => (verb::RECV, mode::PERSISTENT, &[part::RECV], ANY),
            Wait(from) => (verb::WAIT, mode::BLOCKING, &[part::DONE], from),
            Peek(from) => (verb::TEST, mode::BLOCKING, &[part::DONE], from),
            Cancel => (verb::LOCAL, mode::BLOCKING, &[part::CANCEL, part::DONE_CANCELLED], ANY),
            WaitCancelled => (verb::WAIT, mode::BLOCKING, &[part::DONE_CANCELLED], ANY),
            Free => (verb::LOCAL, mode::BLOCKING, &[part::FREE], ANY),
        };
        if mode == mode::IMMEDIATE {
            take(record::BEGUN, 0, &[start]);
        }
        let of = if mode == mode::BLOCKING { HANDLE } else { 0 };
        let call = [thread << 32 | u64::from(mode) << 8 | u64::from(verb), start, end, HANDLE];
        let parts = kinds.iter().flat_map(|&kind| [kind.into(), (peer as u32).into(), of]);
        let site = matches!(does, Peek(_)).into();
        take(record::CALL, site, &Vec::from_iter(call.into_iter().chain(parts)));
    }
    rank.timeline.finish().unwrap();
    let body = ChunkBody::decode(&trace.chunks(RankId(0))[0].bytes).unwrap();
    body.events().flat_map(|event| event.parts).copied().collect()
}

/// Checks the sender of each receive, in the order of their posts. None is one that was cancelled.
#[track_caller]
fn assert_senders(calls: &[(u64, [u64; 2], Does)], expected: &[Option<u32>]) {
    let parts = parts(calls);
    let posts = parts.iter().enumerate().filter(|(_, post)| post.kind == PartKind::Recv);
    let senders = posts.map(|(at, post)| {
        let end = parts[at + 1..].iter().find(|end| end.request == post.request).unwrap();
        match end.kind {
            PartKind::Cancelled => None,
            PartKind::Complete => Some(post.peer.0),
            _ => Some(end.peer.0),
        }
    });
    assert_eq!(Vec::from_iter(senders), expected, "{parts:?}");
}

/// Before any calls have overlapped.
#[test]
fn a_receive_that_is_given_a_sends_handle_keeps_its_own_status() {
    let (own, other) = ([(0, [10, 20], Issend)], [(1, [40, 50], Irecv), (1, [60, 70], Wait(2))]);
    assert_senders(&[&own[..], &other, &[(0, [30, 80], Wait(0))]].concat(), &[Some(2)]);
}

#[test]
fn the_wait_after_a_cancel_or_a_look_spares_the_handles_next_request() {
    for (first, second, sender) in [(Cancel, WaitCancelled, None), (Peek(1), Wait(1), Some(1))] {
        let calls = [
            (0, [10, 20], Irecv),
            (0, [22, 24], first),
            (1, [40, 50], Irecv),
            (0, [30, 55], second),
            (1, [60, 70], Wait(2)),
        ];
        assert_senders(&calls, &[sender, Some(2)]);
    }
}

#[test]
fn and_its_last_request() {
    let twice =
        [[Cancel, Cancel, WaitCancelled], [Cancel, Cancel, Free], [Peek(1), Peek(1), Wait(1)]];
    for (ends, sender) in twice.into_iter().zip([None, None, Some(1)]) {
        let calls = [
            (0, [10, 20], Irecv),
            (1, [40, 50], Irecv),
            (1, [52, 54], ends[0]),
            (1, [56, 58], ends[1]),
            (1, [60, 70], ends[2]),
            (0, [30, 80], Wait(2)),
        ];
        assert_senders(&calls, &[Some(2), sender]);
    }
}

#[test]
fn so_does_the_end_of_a_persistent_request_that_is_inactive() {
    for end in [Wait(ANY), Free] {
        let calls = [
            (0, [10, 20], Irecv),
            (1, [40, 50], RecvInit),
            (1, [60, 70], end),
            (0, [30, 80], Wait(2)),
        ];
        assert_senders(&calls, &[Some(2)]);
    }
}

#[test]
fn a_thread_may_cancel_what_another_waits_for() {
    let calls = [
        (0, [10, 20], Irecv),
        (0, [30, 50], WaitCancelled),
        (0, [60, 70], Irecv),
        (1, [40, 75], Cancel),
        (0, [80, 90], Wait(2)),
    ];
    assert_senders(&calls, &[None, Some(2)]);
}

//! Numbers the actions of a shard's entries.

use std::ops::Range;

use ripplecast_tile::{Action, Completion, Edit, Label};
use ripplecast_trace::Op;
use rustc_hash::FxHashMap;

use super::call::{Kind, op_code};
use super::track::{Half, Track};
use crate::read::Role;
use crate::recipe::Communicator;
use crate::table::{Keyed, Table};

/// What anchoring found out about an entry.
#[derive(Clone, Copy, Default)]
pub(super) struct Linked {
    pub edges: u32,
    pub unlinked: bool,
    /// As in its [`Action`].
    pub completes: u32,
}

/// None of them posts, since that is not known yet.
#[derive(Clone, Default)]
pub(super) struct Actions {
    pub items: Vec<Action>,
    words: Table<Words>,
    /// For the action of a plain call, that of the latest of its kind with edges or sends.
    latest: Vec<([u64; 4], u32)>,
}

/// All of an [`Action`], in a form that is quick to compare.
#[derive(Clone, Eq)]
struct Words([u64; 6]);

impl PartialEq for Words {
    /// Word by word, since a vector's load would wait for the stores that made them.
    #[inline(always)]
    fn eq(&self, Self([a, b, c, d, e, f]): &Self) -> bool {
        self.0[0] == *a
            && self.0[1] == *b
            && self.0[2] == *c
            && self.0[3] == *d
            && self.0[4] == *e
            && self.0[5] == *f
    }
}

impl Keyed for Words {
    #[inline(always)]
    fn key(&self) -> u64 {
        let [a, b, c, d, e, f] = self.0;
        a ^ b.rotate_left(20) ^ (c ^ d ^ e ^ f).rotate_left(40)
    }
}

impl Words {
    #[inline(always)]
    fn of(action: &Action, op_code: u8) -> Self {
        let pair = |low: u32, high: u32| u64::from(low) | u64::from(high) << 32;
        let flags = u32::from(action.resumes) << 8
            | u32::from(action.unlinked) << 9
            | u32::from(action.is_within_exchange) << 10
            | u32::from(action.is_work) << 11
            | u32::from(action.is_instant) << 12
            | action.ties << 13;
        Self([
            pair(action.region.0, action.events),
            pair(u32::from(op_code) | flags, action.edges),
            pair(action.sends, action.off_node_sends),
            // A polling loop sends nothing.
            action.off_node_bytes | u64::from(action.last_pause_us),
            pair(action.comm, action.completes),
            pair(action.opens, action.detached),
        ])
    }
}

/// The messages that a call starts: all, those that leave the node, and the bytes of those. Then the
/// communicator of its collective, and how many of its transfers are detached.
#[derive(Clone, Copy, Default)]
pub(super) struct Sends(pub u32, pub u32, pub u64, pub u32, pub u32);

impl Sends {
    #[inline(always)]
    pub fn of(opened: &[Half], communicators: &[Communicator]) -> Self {
        let collective = opened.first().filter(|half| matches!(half.role, Role::Collective(_)));
        let id = collective.map_or(0, |half| communicators[half.comm as usize].id);
        let comm = if id == 0 { 0 } else { (crate::table::mix(id, 0) >> 32) as u32 | 1 };
        opened.iter().fold(Self(0, 0, 0, comm, 0), |Self(all, far, bytes, _, detached), half| {
            let (sends, leaves) = (half.role.sends(), half.role.sends() & half.off_node);
            let bytes = bytes.saturating_add(u64::from(leaves) * half.bytes);
            let detached = detached + u32::from(half.closed_by == 0);
            Self(all + u32::from(sends), far + u32::from(leaves), bytes, comm, detached)
        })
    }
}

/// Numbers the lists of what a shard's waits and tests complete.
#[derive(Default)]
pub(super) struct Completions {
    pub lists: Vec<Vec<Completion>>,
    numbers: FxHashMap<Vec<Completion>, u32>,
    current: Vec<Completion>,
    latest: u32,
}

impl Completions {
    /// The [`Action::completes`] of the call with these `closes`, after which the track has so many `later` halves.
    #[inline]
    pub fn of(&mut self, track: &Track, closes: Range<usize>, later: usize) -> u32 {
        let opened = (track.halves.len() - later) as u32 - track.carried;
        let last = track.first_ordinal.wrapping_add(opened).wrapping_sub(1);
        let has_message = |half: &Half| half.role == Role::Recv && half.partner().is_some();
        self.current.clear();
        self.current.extend(closes.map(|close| Completion {
            back: last.wrapping_sub(track.closes[close]),
            has_message: track.closed_half(close).is_some_and(|at| has_message(&track.halves[at])),
        }));
        if self.lists.get(self.latest as usize) != Some(&self.current) {
            self.latest = self.numbers.get(&self.current).copied().unwrap_or_else(|| {
                self.lists.push(self.current.clone());
                *self.numbers.entry(self.current.clone()).or_insert(self.lists.len() as u32 - 1)
            });
        }
        self.latest + 1
    }
}

/// That of a call that starts and ends in the window.
#[inline(always)]
pub(super) fn whole(kind: &Kind, linked: Linked, sent: Sends) -> Action {
    let (&Kind { op, region, events, opens, .. }, Linked { edges, unlinked, completes }) =
        (kind, linked);
    let (Sends(sends, off_node_sends, off_node_bytes, comm, detached), resumes, posts) =
        (sent, false, false);
    Action {
        op,
        region,
        events,
        last_pause_us: kind.last_pause_us,
        resumes,
        posts,
        unlinked,
        edges,
        sends,
        off_node_sends,
        off_node_bytes,
        ties: 0,
        comm,
        opens,
        detached,
        completes,
        is_within_exchange: kind.is_within_exchange,
        is_work: kind.is_work,
        is_instant: kind.is_instant,
        edit: Edit::None,
        label: Label::default(),
    }
}

impl Actions {
    /// For each kind, the action of a call with neither edges nor sends.
    pub fn of_kinds(&mut self, kinds: &[Kind]) -> Vec<u32> {
        let plain = |kind| self.number(whole(kind, Linked::default(), Sends::default()), kind);
        let all = kinds.iter().map(plain).collect();
        self.latest.resize(self.items.len(), ([u64::MAX; 4], 0));
        all
    }

    /// The number of a [`whole`] call's action. `index` is the one for its kind.
    #[inline(always)]
    pub fn of_whole(&mut self, (index, kind): (usize, &Kind), linked: Linked, sent: Sends) -> u32 {
        let pair = |low: u32, high: u32| u64::from(low) | u64::from(high) << 32;
        let edges = linked.edges << 1 | u32::from(linked.unlinked);
        let own =
            [pair(edges, sent.3), pair(sent.0, sent.1), sent.2, pair(linked.completes, sent.4)];
        let ([a, b, c, d], number) = self.latest[index];
        if (a ^ own[0]) | (b ^ own[1]) | (c ^ own[2]) | (d ^ own[3]) == 0 {
            return number;
        }
        self.latest[index] = (own, self.number(whole(kind, linked, sent), kind));
        self.latest[index].1
    }

    /// The number of an action that is like another but for its edges.
    #[inline]
    pub fn with_edges(&mut self, other: u32, edges: u32) -> u32 {
        let op_code = self.words.items[other as usize].0[1] as u8;
        self.number_coded(Action { edges, ..self.items[other as usize] }, op_code)
    }

    /// The same but for its op.
    pub fn with_op(&mut self, other: u32, op: Op) -> u32 {
        self.number_coded(Action { op, ..self.items[other as usize] }, op_code(op))
    }

    #[inline(always)]
    pub fn number(&mut self, action: Action, kind: &Kind) -> u32 {
        self.number_coded(action, kind.op_code)
    }

    #[inline(always)]
    fn number_coded(&mut self, action: Action, op_code: u8) -> u32 {
        let number = self.words.number(Words::of(&action, op_code));
        if number as usize == self.items.len() {
            std::hint::cold_path();
            self.items.push(action);
        }
        number
    }
}

//! Numbers the actions of a shard's entries.

use ripplecast_tile::Action;

use super::track::{Call, Half, Track};
use crate::table::{Keyed, Table};

/// What anchoring found out about an entry.
#[derive(Clone, Copy, Default)]
pub(super) struct Linked {
    pub edges: u32,
    pub unlinked: bool,
}

/// None of them posts, since that is not known yet.
#[derive(Default)]
pub(super) struct Actions {
    pub items: Vec<Action>,
    words: Table<Words>,
}

/// All of an [`Action`], in a form that is quick to compare.
#[derive(Eq)]
struct Words([u64; 4]);

impl PartialEq for Words {
    /// Word by word, since a vector's load would wait for the stores that made them.
    #[inline(always)]
    fn eq(&self, Self([a, b, c, d]): &Self) -> bool {
        self.0[0] == *a && self.0[1] == *b && self.0[2] == *c && self.0[3] == *d
    }
}

impl Keyed for Words {
    #[inline(always)]
    fn key(&self) -> u64 {
        let [a, b, c, d] = self.0;
        a ^ b.rotate_left(20) ^ (c ^ d).rotate_left(40)
    }
}

impl Words {
    #[inline(always)]
    fn of(action: &Action, op_code: u8) -> Self {
        let pair = |low: u32, high: u32| u64::from(low) | u64::from(high) << 32;
        let flags = u32::from(action.resumes) << 8 | u32::from(action.unlinked) << 9;
        Self([
            pair(action.region.0, action.events),
            pair(u32::from(op_code) | flags, action.edges),
            pair(action.sends, action.off_node_sends),
            action.off_node_bytes,
        ])
    }
}

/// The action of a call that starts and ends in the window. It takes its own of `halves`.
#[inline(always)]
fn whole(call: &Call, linked: Linked, halves: &mut std::slice::Iter<Half>) -> Action {
    let (mut sends, mut off_node_sends, mut off_node_bytes, mut left) = (0, 0, 0u64, call.opens);
    while left > 0
        && let Some(half) = halves.next()
    {
        left -= 1;
        if half.role.sends() {
            sends += 1;
            off_node_sends += u32::from(half.off_node);
            off_node_bytes = off_node_bytes.saturating_add(u64::from(half.off_node) * half.bytes);
        }
    }
    let (&Call { op, region, events, .. }, Linked { edges, unlinked }) = (call, linked);
    let (resumes, posts) = (false, false);
    Action {
        op,
        region,
        events,
        resumes,
        posts,
        unlinked,
        edges,
        sends,
        off_node_sends,
        off_node_bytes,
    }
}

impl Actions {
    /// Appends the number of each of a track's entries.
    pub fn number_all(&mut self, track: &Track, linked: &[Linked], out: &mut Vec<u32>) {
        let (calls, mut halves) = (&track.calls, track.halves[track.carried as usize..].iter());
        let (first, done) = (usize::from(track.resumed), track.done as usize);
        if track.resumed {
            let ((sends, off_node_sends), action) =
                (track.resumed_sends, whole(&calls[0], linked[0], &mut halves));
            out.push(
                self.number(Action { resumes: true, sends, off_node_sends, ..action }, &calls[0]),
            );
        }
        let own = calls[first..done].iter().zip(&linked[first..]);
        out.extend(own.map(|(call, &linked)| self.number(whole(call, linked, &mut halves), call)));
        if let Some(call) = calls.get(done) {
            let action = Action { events: 0, ..whole(call, Linked::default(), &mut halves) };
            out.push(self.number(action, call));
        }
    }

    #[inline(always)]
    fn number(&mut self, action: Action, call: &Call) -> u32 {
        let number = self.words.number(Words::of(&action, call.op_code));
        if number as usize == self.items.len() {
            std::hint::cold_path();
            self.items.push(action);
        }
        number
    }
}

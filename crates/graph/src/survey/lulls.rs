//! Finds *lulls*: spans of time in which every rank is inside one block of compute.
//!
//! A window that ends in a lull ends at the same turn of the loop on every rank, so a loop without
//! cuts has windows that repeat. A lull is only a good time to end one, and no edge depends on it.

use ripplecast_trace::Op;
use serde::{Deserialize, Serialize};

use crate::read::{Batch, Kind};

/// The block of a lull is one of so many calls before the post that ends it.
const REACH_CALLS: usize = 16;
const RECEIVES: u8 = 1;
const POSTS: u8 = 2;

/// No call starts or ends after `start_ns` and before `end_ns`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lull {
    pub start_ns: i64,
    pub end_ns: i64,
    pub calls_before: u64,
}

/// Those of two sets of ranks together. All three lists are ascending.
pub(super) fn common<'a>(mut ours: &'a [Lull], mut theirs: &'a [Lull]) -> Vec<Lull> {
    let mut both = Vec::with_capacity(ours.len().min(theirs.len()));
    while let ([a, ..], [b, ..]) = (ours, theirs) {
        let (start_ns, end_ns) = (a.start_ns.max(b.start_ns), a.end_ns.min(b.end_ns));
        if start_ns < end_ns {
            both.push(Lull { start_ns, end_ns, calls_before: a.calls_before + b.calls_before });
        }
        if a.end_ns < b.end_ns { &mut ours } else { &mut theirs }.split_off_first();
    }
    both
}

/// Notes a rank's longest block before every so many of its *turns*, where it goes from receiving
/// back to posting. Ranks in one loop have as many turns, however many neighbours each has.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Turns {
    lulls: Vec<Lull>,
    /// The number of each one's turn.
    numbers: Vec<u64>,
    turns: u64,
    calls: u64,
    /// One less than the turns from one lull to the next, which is a power of two.
    pub mask: u64,
    /// [`RECEIVES`], if it has since the last turn.
    state: u8,
    /// Whether a block counts only in the step of its turn, so that no trim parts them.
    is_within_steps: bool,
}

impl Turns {
    pub fn every(mask: u64) -> Self {
        Self { mask, is_within_steps: true, ..Self::default() }
    }

    pub fn without_lulls(&self) -> Self {
        Self { lulls: Vec::new(), numbers: Vec::new(), ..*self }
    }

    /// Takes a rank's lulls. The next rank notes as few from its start.
    pub fn finish(&mut self) -> Vec<Lull> {
        std::mem::replace(self, Self { mask: self.mask, ..Self::default() }).lulls
    }

    /// Keeps about `most` at most.
    pub fn read(&mut self, batch: &Batch, most: u64) {
        let first_call = self.calls;
        self.calls += batch.kind.len() as u64;
        let class = |&Kind { opens, receives, .. }: &Kind| {
            u8::from(receives) * RECEIVES + u8::from(opens > u32::from(receives)) * POSTS
        };
        let classes: Vec<_> = batch.kinds.items.iter().map(class).collect();
        let (mut state, mut turns) = (self.state, self.turns);
        for (call, &kind) in batch.kind.iter().enumerate() {
            let class = classes[kind as usize];
            let is_turn = state & (class / POSTS);
            (state, turns) = ((state ^ is_turn) | (class & RECEIVES), turns + u64::from(is_turn));
            if turns & self.mask < u64::from(is_turn) {
                self.note(batch, (first_call, call), turns);
            }
        }
        (self.state, self.turns) = (state, turns);
        while self.lulls.len() as u64 > most {
            self.mask = 2 * self.mask + 1;
            let mut numbers = self.numbers.iter();
            self.lulls.retain(|_| numbers.next().is_some_and(|turn| turn & self.mask == 0));
            self.numbers.retain(|turn| turn & self.mask == 0);
        }
    }

    #[inline(never)]
    fn note(&mut self, batch: &Batch, (first_call, post): (u64, usize), turn: u64) {
        let kind = |call: usize| &batch.kinds.items[batch.kind[call] as usize];
        let since = (post.saturating_sub(REACH_CALLS)..post).rev();
        let blocks = (since.take_while(|&call| !kind(call).receives))
            .filter(|&call| matches!(kind(call).op, Op::Compute))
            .filter(|&call| !self.is_within_steps || batch.step[call] == batch.step[post]);
        if let Some(call) = blocks.max_by_key(|&call| batch.end[call] - batch.start[call]) {
            let (start_ns, end_ns) = (batch.start[call].0, batch.end[call].0);
            self.lulls.push(Lull { start_ns, end_ns, calls_before: first_call + call as u64 });
            self.numbers.push(turn);
        }
    }
}

//! The work queue: the windows that no task has, in the smallest pieces that a task may take.
//!
//! A piece can start at a segment's start, or once its checkpoint has come of the
//! piece before it. Each piece is waiting, ready, taken or done, and is done once unless it is undone.

use std::collections::BTreeSet;
use std::ops::Range;

#[derive(Clone, Copy, Debug)]
pub struct Window {
    pub events: u64,
    /// Whether it depends on no window before it.
    pub starts_segment: bool,
}

/// The sizes of tasks, in events.
#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    /// Less would not outweigh a task's start.
    pub least: u64,
    /// The most in a task of several segments.
    pub most: u64,
    /// A longer segment is done in several tasks, one after the other.
    pub longest_segment: u64,
}

pub(crate) struct Piece {
    windows: Range<u32>,
    events: u64,
    is_whole_segments: bool,
    /// Whether it has yet to get the checkpoint at the end of the piece before it.
    follows: bool,
    is_done: bool,
    /// Whether it has been undone.
    pub is_repeated: bool,
    pub failures: u32,
}

/// Pieces are named by their index, and those of one task are neighbours.
pub(crate) struct WorkQueue {
    pub pieces: Vec<Piece>,
    ready: BTreeSet<usize>,
    pub untaken_events: u64,
    pub undone: usize,
}

impl WorkQueue {
    /// Also cuts at each of `edges` that starts a segment, and at each of `bounds`.
    pub fn new(
        windows: &[Window],
        done: &[Range<u32>],
        sizes: Sizes,
        [edges, bounds]: [&BTreeSet<u32>; 2],
    ) -> Self {
        let mut is_wanted = vec![true; windows.len()];
        done.iter().for_each(|done| is_wanted[done.start as usize..done.end as usize].fill(false));
        let (mut pieces, mut first, mut events) = (Vec::<Piece>::new(), 0, 0);
        for (at, window) in windows.iter().enumerate() {
            let next = at + 1;
            if !is_wanted[at] {
                first = next;
                continue;
            }
            events += window.events;
            // What follows a checkpoint must wait for it, so it does not take other segments along.
            let is_chained = !windows[first].starts_segment;
            let is_full = events >= sizes.least || is_chained || edges.contains(&(next as u32));
            let is_at_cut = windows.get(next).is_none_or(|next| next.starts_segment);
            let is_last = is_wanted.get(next) != Some(&true);
            let is_long = events >= sizes.longest_segment || bounds.contains(&(next as u32));
            if is_last || is_long || is_full && is_at_cut {
                pieces.push(Piece {
                    windows: first as u32..next as u32,
                    events,
                    is_whole_segments: !is_chained && is_at_cut,
                    follows: is_chained && first > 0 && is_wanted[first - 1],
                    is_done: false,
                    is_repeated: false,
                    failures: 0,
                });
                (first, events) = (next, 0);
            }
        }
        let ready = (0..pieces.len()).filter(|&at| !pieces[at].follows).collect();
        let untaken_events = pieces.iter().map(|piece| piece.events).sum();
        Self { undone: pieces.len(), pieces, ready, untaken_events }
    }

    pub fn windows(&self, pieces: &Range<usize>) -> Range<u32> {
        self.pieces[pieces.start].windows.start..self.pieces[pieces.end - 1].windows.end
    }

    pub fn events(&self, pieces: &Range<usize>) -> u64 {
        self.pieces[pieces.clone()].iter().map(|piece| piece.events).sum()
    }

    /// The events of those of `pieces` that a task could take now.
    pub fn ready_events(&self, pieces: &Range<usize>) -> u64 {
        self.ready.range(pieces.clone()).map(|&at| self.pieces[at].events).sum()
    }

    pub fn has_ready_in(&self, pieces: &Range<usize>) -> bool {
        self.ready.range(pieces.clone()).next().is_some()
    }

    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    /// The pieces that begin in these windows.
    pub fn within(&self, windows: &Range<u32>) -> Range<usize> {
        let before = |window| self.pieces.partition_point(|piece| piece.windows.start < window);
        before(windows.start)..before(windows.end)
    }

    /// The first piece of `home` that is ready, with as many of the next as fit in `events`.
    pub fn take_first(&mut self, home: Range<usize>, events: u64) -> Option<Range<usize>> {
        let first = *self.ready.range(home.clone()).next()?;
        let (mut end, mut left) = (first + 1, events.saturating_sub(self.pieces[first].events));
        while end < home.end && self.joins(end - 1, end, &mut left) {
            end += 1;
        }
        Some(self.take(first..end))
    }

    /// The last piece of `part` that is ready, with as many of those before it as fit in `events`.
    pub fn take_last(&mut self, part: Range<usize>, events: u64) -> Option<Range<usize>> {
        let last = *self.ready.range(part.clone()).next_back()?;
        let (mut first, mut left) = (last, events.saturating_sub(self.pieces[last].events));
        while first > part.start && self.joins(first, first - 1, &mut left) {
            first -= 1;
        }
        Some(self.take(first..last + 1))
    }

    /// Whether a task that has one piece can also have its neighbour, out of the events `left`.
    fn joins(&self, taken: usize, neighbour: usize, left: &mut u64) -> bool {
        let (own, other) = (&self.pieces[taken], &self.pieces[neighbour]);
        let touches =
            own.windows.end == other.windows.start || other.windows.end == own.windows.start;
        let joins = touches
            && own.is_whole_segments
            && other.is_whole_segments
            && other.events <= *left
            && self.ready.contains(&neighbour);
        *left -= if joins { other.events } else { 0 };
        joins
    }

    fn take(&mut self, pieces: Range<usize>) -> Range<usize> {
        pieces.clone().for_each(|at| assert!(self.ready.remove(&at), "a piece was taken twice"));
        self.untaken_events -= self.events(&pieces);
        pieces
    }

    pub fn put_back(&mut self, pieces: Range<usize>) {
        self.untaken_events += self.events(&pieces);
        for at in pieces {
            assert!(!self.pieces[at].is_done && self.ready.insert(at), "a piece came back twice");
        }
    }

    pub fn finish(&mut self, pieces: Range<usize>) {
        for piece in &mut self.pieces[pieces.clone()] {
            assert!(!std::mem::replace(&mut piece.is_done, true), "a piece was done twice");
        }
        self.undone -= pieces.len();
        self.free(pieces.end);
    }

    /// It is done without a task.
    pub fn skip(&mut self, at: usize) {
        self.free(at);
        self.take(at..at + 1);
        self.finish(at..at + 1);
    }

    /// Makes a piece ready again if it was done, and says whether it was.
    pub fn undo(&mut self, at: usize) -> bool {
        let was_done = std::mem::take(&mut self.pieces[at].is_done);
        if was_done {
            self.undone += 1;
            self.pieces[at].is_repeated = true;
            self.put_back(at..at + 1);
        }
        was_done
    }

    /// The checkpoint that a piece follows is there.
    fn free(&mut self, at: usize) {
        if self.pieces.get_mut(at).is_some_and(|piece| std::mem::take(&mut piece.follows)) {
            self.ready.insert(at);
        }
    }
}

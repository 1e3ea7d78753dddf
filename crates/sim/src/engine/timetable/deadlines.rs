//! *Deadlines*: for each time at which a section is to end, the latest at which some point of it
//! may be passed.
//!
//! The noise repeats, so one period of ends is enough. Deadlines never fall as the end gets later,
//! and either keep pace with it or stand still, so a few pieces give them to the nanosecond. Pieces
//! ascend, and leave out the ends that are of no interest.

use std::ops::Range;

use crate::noise::{Cycle, Ramp};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Piece {
    /// The ends that it holds for.
    pub from_ns: i64,
    pub to_ns: i64,
    /// The deadline for the first of them.
    pub first_ns: i64,
    pub rises: bool,
}

impl Piece {
    /// That of a path which always takes so long.
    pub fn before(ends: Range<i64>, length_ns: i64) -> Self {
        Self { from_ns: ends.start, to_ns: ends.end, first_ns: ends.start - length_ns, rises: true }
    }

    #[inline(always)]
    pub fn at(&self, end_ns: i64) -> i64 {
        self.first_ns + i64::from(self.rises) * (end_ns - self.from_ns)
    }

    #[inline(always)]
    pub fn last_ns(&self) -> i64 {
        self.at(self.to_ns - 1)
    }

    #[inline(always)]
    pub fn part(&self, from_ns: i64, to_ns: i64) -> Self {
        Self { from_ns, to_ns, first_ns: self.at(from_ns), rises: self.rises }
    }

    #[inline(always)]
    pub fn earlier(&self, by_ns: i64) -> Self {
        Self { first_ns: self.first_ns - by_ns, ..*self }
    }

    /// Gives the pieces of a function of its deadlines.
    #[inline(always)]
    pub fn map(&self, of: impl Fn(i64) -> Ramp, mut each: impl FnMut(Self)) {
        let mut from_ns = self.from_ns;
        while from_ns < self.to_ns {
            let Ramp { ns, rises, run_ns } = of(self.at(from_ns));
            let to_ns = if self.rises { self.to_ns.min(from_ns + run_ns) } else { self.to_ns };
            each(Self { from_ns, to_ns, first_ns: ns, rises: rises && self.rises });
            from_ns = to_ns;
        }
    }
}

/// Appends a piece, unless it is empty or only lengthens the last.
#[inline(always)]
pub(super) fn push(all: &mut Vec<Piece>, piece: Piece) {
    match all.last_mut() {
        _ if piece.from_ns >= piece.to_ns => {}
        Some(last) if last.part(last.to_ns, piece.to_ns) == piece => last.to_ns = piece.to_ns,
        _ => all.push(piece),
    }
}

/// Gives the parts that lie within some ascending ranges.
#[inline(always)]
pub(super) fn within(all: &[Piece], mut ends: &[Range<i64>], mut each: impl FnMut(Piece)) {
    for piece in all {
        ends = &ends[ends.partition_point(|own| own.end <= piece.from_ns)..];
        for own in ends.iter().take_while(|own| own.start < piece.to_ns) {
            each(piece.part(own.start.max(piece.from_ns), own.end.min(piece.to_ns)));
        }
    }
}

/// The same, but a piece keeps what lies between two of its parts.
#[inline(always)]
pub(super) fn near(all: &[Piece], mut ends: &[Range<i64>], mut each: impl FnMut(Piece)) {
    for piece in all {
        ends = &ends[ends.partition_point(|own| own.end <= piece.from_ns)..];
        let met = &ends[..ends.partition_point(|own| own.start < piece.to_ns)];
        if let (Some(first), Some(last)) = (met.first(), met.last()) {
            each(piece.part(first.start.max(piece.from_ns), last.end.min(piece.to_ns)));
        }
    }
}

/// Those for the start of some work of the rank with a phase, given those for its end.
pub(super) fn before_work(
    all: &[Piece],
    (cycle, phase): (&Cycle, u32),
    work_ns: i64,
    out: &mut Vec<Piece>,
) {
    out.clear();
    for piece in all {
        piece.map(|ns| cycle.latest_start(phase, ns, work_ns), |own| push(out, own));
    }
}

/// Those for the start of two sections, given each one's own.
pub(super) fn in_turn(first: &[Piece], second: &[Piece], period_ns: i64) -> Vec<Piece> {
    const UNKNOWN: i64 = i64::MIN;
    let of = |end_ns: i64| {
        let into_ns = end_ns.rem_euclid(period_ns);
        match first.get(first.partition_point(|own| own.to_ns <= into_ns)) {
            Some(own) if own.from_ns <= into_ns => {
                let ns = own.at(into_ns) + end_ns - into_ns;
                Ramp { ns, rises: own.rises, run_ns: own.to_ns - into_ns }
            }
            next => {
                let run_ns = next.map_or(period_ns, |own| own.from_ns) - into_ns;
                Ramp { ns: UNKNOWN, rises: false, run_ns }
            }
        }
    };
    let mut all = Vec::new();
    for piece in second {
        piece.map(of, |own| {
            if own.first_ns != UNKNOWN {
                push(&mut all, own);
            }
        });
    }
    all
}

/// For each end, the earlier of two deadlines, or the only one.
fn earlier_of(one: &[Piece], other: &[Piece], out: &mut Vec<Piece>) {
    let (mut one, mut other) = (one.iter().copied(), other.iter().copied());
    let (mut next, mut rival) = (one.next(), other.next());
    while let (Some(a), Some(b)) = (next, rival) {
        let (from_ns, mut to_ns) = (a.from_ns.max(b.from_ns), a.to_ns.min(b.to_ns));
        if a.from_ns == b.from_ns {
            let is_low = (a.first_ns, a.rises) <= (b.first_ns, b.rises);
            let (low, high) = if is_low { (a, b) } else { (b, a) };
            let meet_ns = match low.rises && !high.rises {
                true => to_ns.min(from_ns + high.first_ns - low.first_ns),
                false => to_ns,
            };
            push(out, low.part(from_ns, meet_ns));
            push(out, high.part(meet_ns, to_ns));
        } else {
            let first = if a.from_ns < b.from_ns { a } else { b };
            to_ns = to_ns.min(from_ns);
            push(out, Piece { to_ns, ..first });
        }
        let rest =
            |own: Piece| (to_ns < own.to_ns).then(|| own.part(to_ns.max(own.from_ns), own.to_ns));
        (next, rival) = (rest(a).or_else(|| one.next()), rest(b).or_else(|| other.next()));
    }
    next.or(rival).into_iter().for_each(|own| push(out, own));
    out.extend(one.chain(other));
}

/// The earliest of many deadlines. It merges lists of like size, so each piece is copied few times.
#[derive(Debug, Default)]
pub(super) struct Earliest {
    lists: Vec<Vec<Piece>>,
    used: usize,
    spare: Vec<Piece>,
    /// How many pieces it has merged.
    pub effort: u64,
}

impl Earliest {
    /// It leaves anything in `list`.
    pub fn add(&mut self, list: &mut Vec<Piece>) {
        if self.used == self.lists.len() {
            self.lists.push(Vec::new());
        }
        std::mem::swap(&mut self.lists[self.used], list);
        self.used += 1;
        while let [.., before, last] = &self.lists[..self.used]
            && before.len() <= 2 * last.len()
        {
            self.merge();
        }
    }

    fn merge(&mut self) {
        let [.., before, last] = &mut self.lists[..self.used] else { return };
        self.spare.clear();
        earlier_of(before, last, &mut self.spare);
        self.effort += (before.len() + last.len()) as u64;
        std::mem::swap(before, &mut self.spare);
        self.used -= 1;
    }

    pub fn all(&mut self) -> &[Piece] {
        while self.used > 1 {
            self.merge();
        }
        self.lists[..self.used].first().map_or(&[], |only| only)
    }

    pub fn clear(&mut self) {
        self.used = 0;
    }
}

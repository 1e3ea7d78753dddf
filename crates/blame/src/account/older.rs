//! A cause's waits from before its recent ones, as far as they fall within a wait for it.
//!
//! A coupler may take thousands of fields while others wait for its answer, and all that waiting is passed
//! on. A long row of waits is handed over as a few blocks, so the cost grows with its logarithm.

use std::ops::Range;

use ripplecast_trace::RankId;
use rustc_hash::FxHashMap;

use super::Charged;
use super::origins::{Origins, Root, Source};

const FOLDED_ROOTS: usize = 4;

/// Some waiting, and where most of it began.
#[derive(Clone, Copy)]
pub(super) struct Part {
    pub source: Source,
    pub root: Root,
    pub ns: i64,
}

/// One rank's waits in the log.
#[derive(Default)]
struct Row {
    /// Oldest first.
    places: Vec<u32>,
    /// By their first and their number, which is a power of two.
    blocks: FxHashMap<(usize, usize), Part>,
}

impl Row {
    fn extend_to(&mut self, log: &[Charged], last: u32) {
        let (known, count) = (self.places.last().copied().unwrap_or(0), self.places.len());
        let chain = std::iter::successors(Some(last), |&at| Some(log[at as usize].before));
        self.places.extend(chain.take_while(|&at| at > known));
        self.places[count..].reverse();
    }

    fn block(
        &mut self,
        log: &[Charged],
        origins: &mut Origins,
        first: usize,
        count: usize,
    ) -> Part {
        if count == 1 {
            return log[self.places[first] as usize].as_part(origins);
        } else if let Some(&known) = self.blocks.get(&(first, count)) {
            return known;
        }
        let halves = [first, first + count / 2].map(|at| self.block(log, origins, at, count / 2));
        halves.iter().for_each(|half| origins.add_part(half.source, half.ns));
        let root = halves[usize::from(halves[1].ns >= halves[0].ns)].root;
        let source = Source::Wait(origins.add_wait(0, root));
        let block = Part { source, root, ns: halves[0].ns + halves[1].ns };
        self.blocks.insert((first, count), block);
        block
    }
}

/// What stays of waits that have left the log: their time, by the roots that have most of it.
#[derive(Clone, Default)]
struct Folded {
    span_ns: Range<i64>,
    roots: [Option<(i64, Root)>; FOLDED_ROOTS],
}

impl Folded {
    fn add(&mut self, span_ns: Range<i64>, root: Root, ns: i64) {
        let start_ns = if self.roots[0].is_some() { self.span_ns.start } else { span_ns.start };
        self.span_ns = start_ns..span_ns.end;
        let known = self.roots.iter().position(|own| own.is_some_and(|own| own.1 == root));
        let least = || (0..FOLDED_ROOTS).min_by_key(|&at| self.roots[at]).unwrap_or(0);
        let at = known.unwrap_or_else(least);
        let (own_ns, own_root) = self.roots[at].unwrap_or((0, root));
        self.roots[at] = Some((own_ns + ns, if ns > own_ns { root } else { own_root }));
    }

    fn within(&self, span_ns: &Range<i64>) -> impl Iterator<Item = Part> {
        let Range { start, end } = self.span_ns;
        let shared_ns = (end.min(span_ns.end) - start.max(span_ns.start)).max(0);
        let share = shared_ns as f64 / (end - start).max(1) as f64;
        self.roots.iter().flatten().filter(move |_| shared_ns > 0).map(move |&(ns, root)| Part {
            source: Source::Root(root),
            root,
            ns: (ns as f64 * share) as i64,
        })
    }
}

#[derive(Default)]
pub(super) struct Older {
    rows: FxHashMap<RankId, Row>,
    /// By rank: what left the log before the last round, and with it.
    folded: Vec<[Folded; 2]>,
}

impl Older {
    /// Comes before the log is thinned.
    pub fn end_round(&mut self, ranks: usize) {
        self.rows.clear();
        self.folded.resize_with(ranks, Default::default);
        for [earlier, last] in &mut self.folded {
            let Folded { span_ns, roots } = std::mem::take(last);
            roots
                .into_iter()
                .flatten()
                .for_each(|(ns, root)| earlier.add(span_ns.clone(), root, ns));
        }
    }

    /// Takes a rank's waits in order, as they leave the log.
    pub fn fold(&mut self, rank: usize, wait: &Charged, root: Root) {
        self.folded[rank][1].add(
            wait.until_ns - wait.length_ns..wait.until_ns,
            root,
            wait.length_ns,
        );
    }

    /// Adds to `parts` the waits of `rank` that end within `span_ns`, from the one at `last` in the log back.
    pub fn find(
        &mut self,
        (log, origins): (&[Charged], &mut Origins),
        (rank, last): (RankId, u32),
        span_ns: Range<i64>,
        parts: &mut Vec<Part>,
    ) {
        parts.extend(
            self.folded.get(rank.index()).into_iter().flatten().flat_map(|it| it.within(&span_ns)),
        );
        if log[last as usize].until_ns <= span_ns.start {
            return;
        }
        let row = self.rows.entry(rank).or_default();
        row.extend_to(log, last);
        let places = &row.places[..row.places.partition_point(|&at| at <= last)];
        let [mut first, end] = [span_ns.start, span_ns.end]
            .map(|ns| places.partition_point(|&at| log[at as usize].until_ns <= ns));
        while first < end {
            let count = 1 << first.trailing_zeros().min((end - first).ilog2());
            parts.push(row.block(log, origins, first, count));
            first += count;
        }
    }
}

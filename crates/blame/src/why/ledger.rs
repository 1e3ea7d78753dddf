//! Looks each piece of a critical path up in the loss table, and sums what the path lost.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use ripplecast_sim::loss::{Column, LossTable, TimeKind};
use ripplecast_tile::Phase;
use ripplecast_trace::RankId;
use rustc_hash::FxHashMap;

use crate::Run;
use crate::incident::{Entry, Incident};
use crate::path::Piece;

/// What some time on the path is booked as.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Heading {
    /// By its phase, and the rank that it is charged to.
    Incident(Phase, Option<RankId>),
    /// Most of some peers took longer than usual outside their calls, or transfers did.
    Slowdown(Phase),
    /// A rank takes longer than its peers throughout.
    Level(RankId),
    Noise(RankId),
}

/// Some excess on the path.
#[derive(Clone, Copy, Debug)]
pub(super) struct Share<'a> {
    pub excess_ns: i64,
    /// The pieces that hold it, and their time.
    pub pieces: u32,
    pub spent_ns: i64,
    /// The piece that holds most, how much that is, and its entry if it has one.
    pub piece: Piece,
    piece_ns: i64,
    pub entry: Option<Entry<'a>>,
}

/// An entry, its heading, and the excess that the path has not met yet.
type Line<'a> = (Entry<'a>, Heading, i64);

/// A step's entries as the pieces of a path find them.
struct Page<'a> {
    incidents: Vec<Incident<'a>>,
    /// By rank, or `None` for slowdowns.
    entries: FxHashMap<(Option<RankId>, Column), Vec<Line<'a>>>,
}

/// A path's pieces do not tell compute between polls from other compute.
pub(super) fn on_path(column: Column) -> Column {
    if column.kind.is_compute() { Column { kind: TimeKind::Compute, ..column } } else { column }
}

impl<'a> Page<'a> {
    fn new(run: &Run, table: &'a LossTable, phase: Phase) -> Self {
        let (incidents, mut entries) =
            (Incident::all_in(table, phase), FxHashMap::<_, Vec<_>>::default());
        let charged = incidents.iter().flat_map(|incident| {
            incident.all_entries().map(|entry| (entry, Heading::Incident(phase, incident.rank)))
        });
        // The median of an ensemble's ranks may rise while one member keeps its pace.
        let is_felt = |entry: &Entry| match entry {
            Entry::Slowdown(slowdown, _) if table.spans_groups(slowdown.peers) => {
                let own = run.summary.of_group(run.summary.plan.group_at(phase));
                4 * own.lengths.excess_ns(own.step_index(phase)) >= slowdown.excess_ns
            }
            _ => true,
        };
        let shared = Entry::all_in(table, phase).filter(|entry| entry.is_shared()).filter(is_felt);
        for (entry, heading) in charged.chain(shared.map(|entry| (entry, Heading::Slowdown(phase))))
        {
            // Each of its ranks has a slowdown's excess, and a path may pass through several.
            let most_ns = if entry.rank().is_some() { entry.excess_ns() } else { i64::MAX };
            entries
                .entry((entry.rank(), on_path(entry.column())))
                .or_default()
                .push((entry, heading, most_ns));
        }
        Self { incidents, entries }
    }
}

pub(super) struct Ledger<'a> {
    run: &'a Run,
    table: &'a LossTable,
    pages: BTreeMap<Phase, Page<'a>>,
    pub shares: BTreeMap<(Heading, Column), Share<'a>>,
}

/// Whether two pieces that follow each other on a path are one piece of the table.
pub(super) fn are_one(later: &Piece, earlier: &Piece) -> bool {
    later.is_compute()
        && (later.rank(), later.phase, later.column())
            == (earlier.rank(), earlier.phase, earlier.column())
        && (later.event, later.gap) <= (earlier.event + 1, true)
        && !(later.gap && earlier.gap)
}

impl<'a> Ledger<'a> {
    pub fn new(run: &'a Run, table: &'a LossTable) -> Self {
        Self { run, table, pages: BTreeMap::new(), shares: BTreeMap::new() }
    }

    /// Largest first.
    pub fn incidents(&mut self, phase: Phase) -> &[Incident<'a>] {
        &self.pages.entry(phase).or_insert_with(|| Page::new(self.run, self.table, phase)).incidents
    }

    /// Books the events of one piece of the table.
    pub fn book(&mut self, events: &[Piece]) {
        let piece =
            *events.iter().max_by_key(|event| event.work_ns()).expect("a piece has an event");
        let (rank, column, table) = (piece.rank(), piece.column(), self.table);
        let spent_ns = events.iter().map(Piece::work_ns).sum::<i64>();
        let noise_ns = events.iter().map(Piece::noise_ns).sum::<i64>();
        let mut add = |heading, entry, excess_ns: i64| {
            let new = Share { excess_ns: 0, pieces: 0, spent_ns: 0, piece, piece_ns: 0, entry };
            // The table does not know which piece of a cell grew, so any of them meets its incident.
            if matches!(heading, Heading::Incident(..)) && piece.is_compute() {
                self.shares.entry((heading, column)).or_insert(new);
            }
            if excess_ns > 0 {
                let share = self.shares.entry((heading, column)).or_insert(new);
                (share.excess_ns, share.pieces) = (share.excess_ns + excess_ns, share.pieces + 1);
                share.spent_ns += events.iter().map(Piece::length_ns).sum::<i64>();
                if excess_ns > share.piece_ns {
                    (share.piece, share.piece_ns, share.entry) = (piece, excess_ns, entry);
                }
            }
            excess_ns.max(0)
        };
        let mut left_ns = spent_ns - add(Heading::Noise(rank), None, noise_ns);
        let transfer_ns = piece.length_ns() - piece.work_ns();
        let page = self
            .pages
            .entry(piece.phase)
            .or_insert_with(|| Page::new(self.run, table, piece.phase));
        for whose in [Some(rank), None] {
            for (entry, heading, unmet_ns) in
                page.entries.get_mut(&(whose, column)).into_iter().flatten()
            {
                if !matches!(entry, Entry::Slowdown(it, _) if it.peers != table.peers_index(rank)) {
                    let excess_ns =
                        add(*heading, Some(*entry), entry.excess_in(left_ns).min(*unmet_ns));
                    (left_ns, *unmet_ns) = (left_ns - excess_ns, *unmet_ns - excess_ns);
                }
            }
        }
        let transfers = Column { kind: TimeKind::Transfers, ..column };
        for whose in [Some(rank), None].into_iter().filter(|_| transfer_ns > 0) {
            for (entry, heading, _) in page.entries.get(&(whose, transfers)).into_iter().flatten() {
                add(*heading, Some(*entry), entry.excess_in(transfer_ns));
            }
        }
        if let Some(level) =
            table.levels_of(rank).iter().find(|level| on_path(level.column) == column)
        {
            let share = level.excess_ns as f64 / level.spent.ns.max(1) as f64;
            add(Heading::Level(rank), None, (left_ns as f64 * share) as i64);
        }
    }

    /// Adds another path's shares, or with a `sign` of -1 takes them off.
    pub fn merge(&mut self, other: &Self, sign: i64) {
        for (&key, &share) in &other.shares {
            let share = Share {
                excess_ns: sign * share.excess_ns,
                spent_ns: sign * share.spent_ns,
                ..share
            };
            let share = if sign < 0 { Share { pieces: 0, piece_ns: -1, ..share } } else { share };
            self.shares.entry(key).and_modify(|sum| sum.add(share)).or_insert(share);
        }
    }

    /// Each heading's shares in all columns together, largest first.
    pub fn headings(&self) -> Vec<(Heading, Share<'a>)> {
        let mut all = Vec::<(Heading, Share)>::new();
        for (&(heading, _), &share) in &self.shares {
            match all.last_mut().filter(|last| last.0 == heading) {
                Some((_, sum)) => sum.add(share),
                None => all.push((heading, share)),
            }
        }
        all.sort_by_key(|(_, share)| Reverse(share.excess_ns));
        all
    }
}

impl Share<'_> {
    pub fn add(&mut self, other: Self) {
        let most = if other.piece_ns > self.piece_ns { other } else { *self };
        *self = Self {
            excess_ns: self.excess_ns + other.excess_ns,
            pieces: self.pieces + other.pieces,
            spent_ns: self.spent_ns + other.spent_ns,
            ..most
        };
    }
}

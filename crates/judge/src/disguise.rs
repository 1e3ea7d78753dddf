//! Changes to a trace that must not change an answer.

use fastrand::Rng;

use crate::Truth;
use crate::generate::START_UP;
use crate::program::Message;
use crate::table::{NO_PEER, RankRows, Row, Table};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Disguise {
    /// Every time is rounded down to 1 us.
    CoarseTimer,
    /// Each node's clock is off by up to a second.
    ClockOffsets,
    /// The same, and it drifts by up to 50 parts in a million.
    ClockDrift,
    /// The same, and in the middle half of the run one node's clock is set forward by ten times the run's length.
    ClockJump,
    Renumbered,
    /// One more rank, which does nothing.
    IdleRank,
    HiddenMarks,
    /// Compute is the gaps between calls.
    OnlyCalls,
    NoRegions,
}

impl Disguise {
    /// From this seed on, [`Self::ClockJump`] stands for the drift in programs whose nodes all wait for each other.
    pub const FIRST_JUMP_SEED: u64 = 139_000_000;
    /// Those that seeds take in turn.
    pub const ALL: [Self; 8] = [
        Self::CoarseTimer,
        Self::ClockOffsets,
        Self::ClockDrift,
        Self::Renumbered,
        Self::IdleRank,
        Self::HiddenMarks,
        Self::OnlyCalls,
        Self::NoRegions,
    ];

    /// Changes the table, and with it the ranks that the truth speaks of.
    pub fn apply(self, seed: u64, table: &mut Table, truth: &mut Truth) {
        let rng = &mut Rng::with_seed(seed);
        match self {
            Self::CoarseTimer => retime(table, |_, time_ns| time_ns / 1000 * 1000),
            Self::ClockOffsets | Self::ClockDrift | Self::ClockJump => {
                table.has_wrong_clocks = true;
                let most_ppm = if self == Self::ClockOffsets { 0 } else { 50 };
                let clock = |_| (rng.i64(0..1_000_000_000), rng.i64(-most_ppm..=most_ppm));
                let clocks: Vec<_> = table.ranks.iter().map(clock).collect();
                let total_ns = rows(table).map(|row| row.end_ns).max().unwrap_or(0);
                let last_node = table.ranks.iter().map(|rank| rank.node).max().unwrap_or(0);
                let (jumper, at_ns) =
                    (rng.u32(..=last_node), rng.i64(total_ns / 4..=total_ns * 3 / 4));
                let by_ns =
                    if self == Self::ClockJump && last_node > 0 { 10 * total_ns } else { 0 };
                retime(table, |node, time_ns| {
                    let (offset_ns, ppm) = clocks[node as usize];
                    let jump_ns = if node == jumper && time_ns > at_ns { by_ns } else { 0 };
                    time_ns + offset_ns + time_ns * ppm / 1_000_000 + jump_ns
                });
            }
            Self::Renumbered => {
                let numbers = new_numbers(seed, table.ranks.len() as u32);
                let has_peer = |message: &&mut Message| message.peer != NO_PEER;
                messages(table).filter(has_peer).for_each(|it| it.peer = numbers[it.peer as usize]);
                let mut ranks: Vec<_> =
                    numbers.iter().zip(std::mem::take(&mut table.ranks)).collect();
                ranks.sort_by_key(|&(number, _)| number);
                table.ranks = ranks.into_iter().map(|(_, rows)| rows).collect();
                let named = [&mut truth.culprits, &mut truth.uneven];
                let waiting = truth.wait.as_mut().map(|(_, rank)| rank);
                named
                    .into_iter()
                    .flatten()
                    .chain(waiting)
                    .for_each(|rank| *rank = numbers[*rank as usize]);
            }
            Self::IdleRank => {
                // What was the world no longer has every rank.
                messages(table).for_each(|message| message.comm += 1);
                let node = table.ranks.last().map_or(0, |rank| rank.node);
                let rows = vec![Row { op: "compute", end_ns: 1000, ..Row::default() }];
                table.ranks.push(RankRows { node, rows });
            }
            Self::HiddenMarks => rows(table).for_each(|row| row.step = None),
            Self::OnlyCalls => {
                for RankRows { rows, .. } in &mut table.ranks {
                    // A gap belongs to the step of the row after it, so none may end a step.
                    let steps = rows.chunk_by(|a, b| a.step == b.step);
                    let ends: Vec<_> = steps.map(|rows| rows[rows.len() - 1].end_ns).collect();
                    rows.retain(|row| {
                        row.op != "compute" || row.region == START_UP || ends.contains(&row.end_ns)
                    });
                    rows.insert(0, Row { op: "MPI_Init", ..Row::default() });
                }
            }
            Self::NoRegions => {
                rows(table).filter(|row| row.region != START_UP).for_each(|row| row.region = "");
            }
        }
    }
}

/// By rank, its number under [`Disguise::Renumbered`].
pub(crate) fn new_numbers(seed: u64, ranks: u32) -> Vec<u32> {
    let mut numbers = Vec::from_iter(0..ranks);
    Rng::with_seed(seed).shuffle(&mut numbers);
    numbers
}

fn rows(table: &mut Table) -> impl Iterator<Item = &mut Row> {
    table.ranks.iter_mut().flat_map(|rank| &mut rank.rows)
}

fn messages(table: &mut Table) -> impl Iterator<Item = &mut Message> {
    rows(table).flat_map(|Row { message, items, .. }| {
        message.iter_mut().chain(items.iter_mut().flat_map(|item| &mut item.message))
    })
}

fn retime(table: &mut Table, clock: impl Fn(u32, i64) -> i64) {
    for RankRows { node, rows } in &mut table.ranks {
        for row in rows {
            (row.start_ns, row.end_ns) = (clock(*node, row.start_ns), clock(*node, row.end_ns));
        }
    }
}

//! Finds what lies above each rank's level in one epoch, and sums what does not.

use std::collections::BTreeMap;
use std::ops::Range;

use ripplecast_tile::{GraphPlan, Phase};
use ripplecast_trace::RankId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::cells::Cell;
use super::column::{Amount, Column, TimeKind};
use super::entries::{Delay, InSteps, StretchCell};
use super::levels::{BundleLevels, Paired};
use super::peers::PeerGroup;
use super::stats::{bar, median, stand_out};
use super::thresholds::{DEVIATIONS, FEWEST, LONG_PIECE, MOST_SCATTER, RUN_PARTS, SPIKE};

/// A rank's loss in a step may be spread over many regions, each with this part of the least delay.
pub(super) const CELL_PARTS: i64 = 16;

/// One rank's cells in one column.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Sums {
    pub all: Amount,
    /// Of those in start-up and shut-down, if the rank has steps.
    pub outside: Amount,
    /// Of those in steps that have peers, and neither a delay nor a lull.
    pub spent: Amount,
    pub reference: Amount,
    pub expected_ns: i64,
    pub cells: u64,
    /// Of their differences from what was expected.
    pub squares: u128,
    /// With the delays mended, the most by which a cell passes the bar above the rank's level.
    pub over_level_ns: i64,
    /// With the level mended too, the most by which a delay's or a lull's cell passes that above the peers.
    pub over_peers_ns: i64,
}

impl Sums {
    /// Takes those of the cells that lie apart out of those of all.
    pub fn without(self, apart: &Self) -> Self {
        Self {
            spent: self.spent - apart.spent,
            reference: self.reference - apart.reference,
            expected_ns: self.expected_ns - apart.expected_ns,
            cells: self.cells - apart.cells,
            squares: self.squares - apart.squares,
            over_level_ns: apart.over_level_ns,
            over_peers_ns: apart.over_peers_ns,
            ..self
        }
    }

    pub fn in_steps(&self) -> InSteps {
        let Self { all, outside, .. } = self;
        let excess_ns = (self.spent.ns - self.expected_ns) as f64;
        let squares = self.squares as f64 - excess_ns * excess_ns / self.cells.max(1) as f64;
        InSteps {
            amount: Amount { ns: all.ns - outside.ns, pieces: all.pieces - outside.pieces },
            error_ns: squares.max(0.).sqrt() as i64,
        }
    }
}

/// What some ranks have in some epochs. That of others merges into it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Found {
    pub delays: Vec<Delay>,
    /// The places of those whose long pieces are yet to be found, each with the longest that it should have.
    pub uneven: Vec<(usize, f64)>,
    pub lulls: Vec<Delay>,
    /// By bundle.
    pub levels: Vec<BundleLevels>,
    pub paused: Vec<(RankId, Range<u32>)>,
    /// For ranks without steps.
    pub sums: BTreeMap<(RankId, Column), Sums>,
    /// For the others: the sums of the delays and lulls in steps, and what passes the bound.
    pub apart: BTreeMap<(RankId, Column), Sums>,
}

impl Found {
    pub fn merge(&mut self, other: Self) {
        let first = self.delays.len();
        self.uneven.extend(other.uneven.into_iter().map(|(at, piece_ns)| (first + at, piece_ns)));
        self.delays.extend(other.delays);
        self.levels.extend(other.levels);
        self.lulls.extend(other.lulls);
        self.paused.extend(other.paused);
        self.sums.extend(other.sums);
        for (key, later) in other.apart {
            let sums = self.apart.entry(key).or_default();
            sums.spent += later.spent;
            sums.reference += later.reference;
            sums.expected_ns += later.expected_ns;
            sums.cells += later.cells;
            sums.squares += later.squares;
            sums.over_level_ns = sums.over_level_ns.max(later.over_level_ns);
            sums.over_peers_ns = sums.over_peers_ns.max(later.over_peers_ns);
        }
    }
}

/// Outside the steps no smaller loss counts.
pub(super) fn least_outside_ns(plan: &GraphPlan) -> i64 {
    plan.windows.last().map_or(0, |window| window.end.0) / RUN_PARTS
}

/// One rank's cells in one column, with what they are compared to.
pub(super) struct Series<'a> {
    pub column: Column,
    pub cells: &'a [Cell],
    pub paired: Vec<Paired<'a>>,
    pub level: f64,
    pub scatter: f64,
}

/// One rank in one epoch.
pub(super) struct Judge<'a> {
    pub plan: &'a GraphPlan,
    pub rank: RankId,
    pub peers: &'a PeerGroup,
    /// The ratio from which the table's bound is measured.
    pub bar: f64,
}

/// A cell that stands out.
struct Over<'a> {
    cell: &'a Cell,
    reference: Amount,
    excess_ns: i64,
    level_ns: i64,
    /// The longest piece that it should have.
    piece_ns: f64,
}

impl Over<'_> {
    fn ratio(&self) -> f64 {
        self.cell.amount.ns as f64 / (self.cell.amount.ns - self.excess_ns).max(1) as f64
    }

    /// Whether its longest piece is as it would be if all were long alike, and not as if one were.
    fn is_even(&self, kind: TimeKind) -> bool {
        let Cell { amount, longest_ns, .. } = *self.cell;
        let off = |ns: f64| (longest_ns as f64 - ns).abs();
        let (excess_ns, mean_ns) = (self.excess_ns as f64, amount.piece_ns() / self.ratio());
        let even_ns = self.piece_ns * self.ratio();
        amount.pieces == 1
            || matches!(kind, TimeKind::Polling | TimeKind::Transfers)
            || amount.ns == self.excess_ns
            || longest_ns as f64 <= LONG_PIECE * even_ns
                && off(even_ns) <= off(self.piece_ns + excess_ns).min(off(mean_ns + excess_ns))
    }
}

/// Takes ascending cells.
fn has_row(overs: &[Over], row: u32) -> bool {
    overs.binary_search_by_key(&row, |over| over.cell.row).is_ok()
}

/// By how much a share of a cell passes a multiple of its reference. More pieces raise that.
fn over_ns(cell: &Cell, kept: f64, reference: Amount, ratio: f64) -> i64 {
    let more_work = (cell.amount.pieces as f64 / reference.pieces.max(1) as f64).max(1.);
    (cell.amount.ns as f64 * kept - reference.ns as f64 * more_work * ratio) as i64 + 1
}

impl Judge<'_> {
    pub fn is_step(&self, row: u32) -> bool {
        (1..=self.plan.group_of(self.rank).steps.len() as u32).contains(&row)
    }

    fn phase(&self, row: u32) -> Phase {
        Phase(self.plan.group_of(self.rank).start_up.0 + row)
    }

    fn overs<'a>(&self, series: &Series<'a>) -> Vec<Over<'a>> {
        let (kind, least_ns) = (series.column.kind, self.peers.least_ns);
        if kind.is_away() {
            let over = |cell: &'a Cell| Over {
                cell,
                reference: Amount::default(),
                excess_ns: cell.amount.ns,
                level_ns: 0,
                piece_ns: 0.,
            };
            return series.cells.iter().map(over).collect();
        }
        // A level is of the steps, and says nothing about start-up.
        let level = |pair: &Paired| if self.is_step(pair.cell.row) { series.level } else { 1. };
        let ratio = |pair: &Paired| pair.ratio(least_ns) / level(pair);
        let in_steps = series.paired.iter().filter(|pair| self.is_step(pair.cell.row));
        // Part of the scatter is a time and no share, so it is wider in the lighter steps.
        let typical_ns = median(in_steps.clone().map(|pair| pair.expected_ns));
        let weighed = in_steps.map(|pair| {
            let weight = (pair.expected_ns + least_ns as f64) / (typical_ns + least_ns as f64);
            1. + (ratio(pair) - 1.) * weight.min(1.)
        });
        let marks = stand_out(&Vec::from_iter(weighed), series.scatter, kind.least_share());
        let mut marks = marks.into_iter();
        // Nothing tells how much start-up scatters.
        let bar = 1. + DEVIATIONS * series.scatter.max(MOST_SCATTER);
        let marks = series.paired.iter().map(|pair| match self.is_step(pair.cell.row) {
            true => marks.next() == Some(true),
            false => ratio(pair) > bar,
        });
        let over = |(pair, is_marked): (&Paired<'a>, bool)| {
            let Paired { cell, median, expected_ns } = *pair;
            let expected_ns = (expected_ns + least_ns as f64) * level(pair) - least_ns as f64;
            let piece_ns =
                (median.piece_ns as f64 + least_ns as f64) * level(pair) - least_ns as f64;
            let is_spike = kind != TimeKind::Polling
                && cell.longest_ns as f64 > SPIKE * piece_ns + least_ns as f64;
            let excess_ns = cell.amount.ns - expected_ns as i64;
            (is_marked || is_spike).then_some(Over {
                cell,
                reference: median.amount,
                excess_ns,
                level_ns: (expected_ns as i64 - pair.expected_ns as i64).max(0),
                piece_ns,
            })
        };
        series.paired.iter().zip(marks).filter_map(over).collect()
    }

    /// The steps without a delay that lie as far below the rank's level as a delay would lie above it. In
    /// a very long step that is a time and no share, since it would outweigh the others.
    fn lulls<'a>(&self, series: &Series<'a>, overs: &[Over]) -> Vec<Over<'a>> {
        let (least, least_ns) = (series.column.kind.least_share(), self.peers.least_ns as f64);
        if series.level <= 1. + least {
            return Vec::new();
        }
        let steps = series.paired.iter().filter(|pair| self.is_step(pair.cell.row));
        let typical_ns = median(steps.clone().map(|pair| pair.expected_ns));
        let reach = series.level * (bar(series.scatter, least) - 1.);
        let lull = |&Paired { cell, median, expected_ns }: &Paired<'a>| {
            let below_ns = expected_ns * series.level - cell.amount.ns as f64;
            let reach_ns = reach * expected_ns.clamp(typical_ns, SPIKE * typical_ns) + least_ns;
            (below_ns > reach_ns && !has_row(overs, cell.row)).then_some(Over {
                cell,
                reference: median.amount,
                excess_ns: 0,
                level_ns: (cell.amount.ns - expected_ns as i64).max(0),
                piece_ns: 0.,
            })
        };
        steps.filter_map(lull).collect()
    }

    /// Adds the rank's delays and sums.
    pub fn judge(&self, all: &[Series], found: &mut Found) {
        let least_ns = self.peers.least_ns;
        let mut overs = Vec::from_iter(all.iter().map(|series| self.overs(series)));
        let mut lost_ns = FxHashMap::<u32, i64>::default();
        for column in &mut overs {
            column.retain(|over| over.excess_ns >= least_ns / CELL_PARTS);
            column
                .iter()
                .for_each(|over| *lost_ns.entry(over.cell.row).or_default() += over.excess_ns);
        }
        let counts = |row: u32| {
            lost_ns[&row]
                >= least_ns.max(if self.is_step(row) { 0 } else { least_outside_ns(self.plan) })
        };
        for (series, mut overs) in all.iter().zip(overs) {
            overs.retain(|over| counts(over.cell.row));
            let lulls = self.lulls(series, &overs);
            let mut sums = self.sums(series, |row| has_row(&overs, row) || has_row(&lulls, row));
            for lull in lulls.chunks(1) {
                self.measure_what_is_left(series, lull, &mut sums);
                found.lulls.push(self.delay(series.column, lull));
            }
            let mut rest = &overs[..];
            while !rest.is_empty() {
                let stretch;
                (stretch, rest) = rest.split_at(self.stretch(series, rest));
                if !stretch[0].is_even(series.column.kind) {
                    found.uneven.push((found.delays.len(), stretch[0].piece_ns));
                }
                self.measure_what_is_left(series, stretch, &mut sums);
                found.delays.push(self.delay(series.column, stretch));
            }
            found.apart.insert((self.rank, series.column), sums);
        }
    }

    /// Takes the cells of one entry. Any part of it that is mended keeps a mean of their shares.
    fn measure_what_is_left(&self, series: &Series, overs: &[Over], sums: &mut Sums) {
        let most_ns = |taken_ns: fn(&Over) -> i64, ratio: f64| {
            let kept = |over: &Over| 1. - taken_ns(over) as f64 / over.cell.amount.ns.max(1) as f64;
            let kept = overs.iter().map(kept).fold(0., f64::max);
            let steps = overs.iter().filter(|over| self.is_step(over.cell.row));
            steps.map(|over| over_ns(over.cell, kept, over.reference, ratio)).fold(0, i64::max)
        };
        let over_level_ns = most_ns(|over| over.excess_ns, self.bar * series.level);
        let over_peers_ns = most_ns(|over| over.excess_ns + over.level_ns, self.bar);
        sums.over_level_ns = sums.over_level_ns.max(over_level_ns);
        sums.over_peers_ns = sums.over_peers_ns.max(over_peers_ns);
    }

    fn sums(&self, series: &Series, is_apart: impl Fn(u32) -> bool) -> Sums {
        let mut sums = Sums::default();
        for Paired { cell, median, expected_ns } in &series.paired {
            if self.is_step(cell.row) && !is_apart(cell.row) {
                let over_ns = over_ns(cell, 1., median.amount, self.bar * series.level);
                sums.over_level_ns = sums.over_level_ns.max(over_ns);
            } else if self.is_step(cell.row) {
                sums.spent += cell.amount;
                sums.reference += median.amount;
                sums.expected_ns += *expected_ns as i64;
                sums.cells += 1;
                sums.squares += u128::from(cell.amount.ns.abs_diff(*expected_ns as i64)).pow(2);
            }
        }
        sums
    }

    /// How many cells from the first are one entry: steps in a row that are evenly long, and alike.
    fn stretch(&self, series: &Series, overs: &[Over]) -> usize {
        let (kind, mut sum) = (series.column.kind, 0.);
        let reach = (DEVIATIONS * series.scatter).max(kind.least_share() / 2.);
        let goes_on = |(at, over): &(u32, &Over)| {
            let mean = if *at == 0 { over.ratio() } else { sum / f64::from(*at) };
            sum += over.ratio();
            over.cell.row == overs[0].cell.row + at
                && self.is_step(over.cell.row)
                && over.is_even(kind)
                && over.ratio() < SPIKE
                && (over.ratio() / mean - 1.).abs() <= reach
        };
        Some((0..).zip(overs).take_while(goes_on).count())
            .filter(|&count| count >= FEWEST)
            .unwrap_or(1)
    }

    fn delay(&self, column: Column, overs: &[Over]) -> Delay {
        let longest = overs.iter().map(|over| over.cell).max_by_key(|cell| cell.longest_ns);
        let longest = longest.expect("a delay has a cell");
        let (mut spent, mut reference) = <(Amount, Amount)>::default();
        for over in overs {
            spent += over.cell.amount;
            reference += over.reference;
        }
        let cells = overs.iter().filter(|_| overs.len() > 1).map(|over| StretchCell {
            spent: over.cell.amount,
            excess_ns: over.excess_ns,
            level_ns: over.level_ns,
        });
        Delay {
            rank: self.rank,
            column,
            phases: self.phase(overs[0].cell.row)..=self.phase(overs[overs.len() - 1].cell.row),
            spent,
            reference,
            excess_ns: overs.iter().map(|over| over.excess_ns).sum(),
            longest_ns: longest.longest_ns,
            phase: self.phase(longest.row),
            window: longest.window,
            trim: None,
            level_ns: overs.iter().map(|over| over.level_ns).sum(),
            cells: cells.collect(),
        }
    }
}

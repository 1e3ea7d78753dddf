//! The expectation for one rank's work in each region and step, and what lies above it.
//!
//! Compute should take as long as the rank's peers take in that region and step, times the rank's
//! usual share of that. So neither a heavy step nor a larger part of the problem is an excess. Calls
//! go by the rank's own history alone, since one frozen rank or a slow network holds up everybody's.

mod overruns;

use std::ops::Range;

use ripplecast_sim::Activity;
use ripplecast_tile::RegionId;
use rustc_hash::FxHashMap;

use super::epoch::{Cell, Epoch, Track};
use super::noise::Noise;
use super::norms::{Known, Norm};
use super::peers::Role;
use super::spells::{self, Spell};
use super::{Excess, Load, Slowdown};
use crate::stats::{self, deviations, median, quantile, spread};
use crate::thresholds::*;

/// So many cells of a region show what is usual there.
const USUAL_CELLS: usize = 63;

#[derive(Clone, Copy, Debug, Default)]
struct Expected {
    /// What its sum and its longest piece are measured against: its peers', or else its own pieces.
    base: [f32; 2],
    ns: f32,
    longest_ns: f32,
}

#[derive(Clone, Debug)]
struct Row {
    number: u32,
    cells: Range<usize>,
    ns: f32,
    expected_ns: f32,
    /// Whether it is a step with enough work to say anything about the rank's pace.
    counts: bool,
    /// Whether it also went at the usual pace.
    is_quiet: bool,
}

fn is_own_work([own_ns, peers_ns]: [f32; 2]) -> bool {
    peers_ns <= OWN_WORK_SHARE * own_ns
}

/// Whether an excess lies in one region, given that region's part of it and of the work, each with
/// the whole. The other regions must have enough work to show that they go at the usual pace.
fn is_confined([excess_ns, all_ns]: [f32; 2], [work_ns, whole_ns]: [f32; 2]) -> bool {
    let (others, other_work) = ((1. - excess_ns / all_ns).abs(), 1. - work_ns / whole_ns);
    excess_ns > 0. && other_work > SLOW_SHARE && others < (1. - ONE_REGION).min(other_work / 3.)
}

pub(super) struct Series<'a> {
    epoch: &'a Epoch,
    track: &'a Track,
    activity: Activity,
    has_peers: bool,
    role: &'a Role,
    noise: &'a Noise,
    scatter: f32,
    cells: &'a [Cell],
    expected: Vec<Expected>,
    rows: Vec<Row>,
    /// For each region, its cells in steps, with their places among the rows.
    regions: Vec<(RegionId, Vec<(u32, u32)>)>,
    /// The cells of start-up and shut-down, with their places among the regions.
    outside: Vec<(usize, Option<usize>)>,
}

impl<'a> Series<'a> {
    pub fn new(epoch: &'a Epoch, track: &'a Track, role: &'a Role, activity: Activity) -> Self {
        // A rank that lacks many of the steps that were found has others of its own.
        let is_in_step = track.rows(activity).count() as f32 >= SAME_ROLE * role.rows as f32;
        let (cells, has_peers) = (
            track.of(activity),
            activity == Activity::Compute && !role.levels.is_empty() && is_in_step,
        );
        let base = |cell: &Cell| match has_peers {
            true => role
                .levels
                .get(&(cell.row, cell.region))
                .map_or([0.; 2], |own| [own.ns, own.longest_ns]),
            false => [cell.pieces as f32, 1.],
        };
        let expected =
            cells.iter().map(|cell| Expected { base: base(cell), ..Expected::default() });
        let (mut rows, mut regions, mut places) =
            (Vec::<Row>::new(), Vec::new(), FxHashMap::default());
        let mut outside = Vec::new();
        for own in track.rows(activity) {
            let (number, first) = (own[0].row, rows.last().map_or(0, |row| row.cells.end));
            let counts = epoch.step_rows().contains(&number);
            for (at, cell) in (first..).zip(own) {
                if !counts {
                    outside.push(at);
                    continue;
                }
                let place = *places.entry(cell.region).or_insert(regions.len());
                if place == regions.len() {
                    regions.push((cell.region, Vec::new()));
                }
                regions[place].1.push((at as u32, rows.len() as u32));
            }
            let (cells, ns) = (first..first + own.len(), own.iter().map(|cell| cell.ns).sum());
            rows.push(Row { number, cells, ns, expected_ns: 0., counts, is_quiet: counts });
        }
        let outside =
            outside.into_iter().map(|at| (at, places.get(&cells[at].region).copied())).collect();
        let (noise, expected) = (&role.noise[activity as usize], expected.collect());
        let mut series = Self {
            epoch,
            track,
            activity,
            has_peers,
            role,
            noise,
            scatter: noise.scatter,
            cells,
            expected,
            rows,
            regions,
            outside,
        };
        series.settle_bases();
        series.fit();
        let steps = || series.rows.iter().filter(|row| row.counts);
        let slight_ns =
            steps().map(|row| row.expected_ns).sum::<f32>() / (8 * steps().count()) as f32;
        series.rows.iter_mut().for_each(|row| row.counts &= row.expected_ns > slight_ns);
        series
    }

    /// Where about half of the peers have a region, their middle one has it in some rows and not in
    /// others. Work that the rank has regularly is measured against theirs in all rows, or in none.
    fn settle_bases(&mut self) {
        let regular = self.regions.iter().filter(|own| 2 * own.1.len() >= self.rows.len());
        for (_, own) in regular.filter(|_| self.has_peers) {
            let bases = spread(own, USUAL_CELLS).map(|at| self.expected[at.0 as usize].base);
            let usual = [0, 1].map(|of| median(bases.clone().map(|base| base[of])));
            for at in own {
                let base = &mut self.expected[at.0 as usize].base;
                *base = if base[0] == 0. || usual[0] == 0. { usual } else { *base };
            }
        }
    }

    /// Sets every cell's expectation from the quiet rows.
    fn fit(&mut self) {
        let Self { cells, expected, rows, has_peers, .. } = self;
        let (mut values, mut usual) = (Vec::new(), Vec::with_capacity(self.regions.len()));
        let mut sample = Vec::new();
        for (_, own) in &self.regions {
            sample.clear();
            sample.extend(
                spread(own, USUAL_CELLS)
                    .filter(|at| rows[at.1 as usize].is_quiet)
                    .map(|at| at.0 as usize),
            );
            if sample.len() < FEWEST.min(own.len()) {
                let quiet = own.iter().filter(|at| rows[at.1 as usize].is_quiet).take(USUAL_CELLS);
                sample = quiet.map(|at| at.0 as usize).collect();
            }
            // Work that made its rows slow is usual if the peers have some of it in those too.
            if sample.is_empty() || sample.len() < FEWEST && own.len() < rows.len() / 2 {
                sample = spread(own, USUAL_CELLS).map(|at| at.0 as usize).collect();
            }
            let is_regular = 2 * own.len() >= rows.len();
            if sample.iter().any(|&at| expected[at].base[0] > 0.) {
                sample.retain(|&at| expected[at].base[0] > 0.);
            } else if !is_regular {
                sample.clear();
            }
            let mut middle = |of: &dyn Fn(&Cell, [f32; 2]) -> f32| {
                values.clear();
                values.extend(sample.iter().map(|&at| of(&cells[at], expected[at].base)));
                quantile(&mut values, 0.5)
            };
            let share = middle(&|cell, base| if base[0] > 0. { cell.ns / base[0] } else { 0. });
            // Much more than its peers' work is other work, which does not vary with theirs.
            let (is_other, is_known) =
                (*has_peers && (share > 2. || share == 0.), is_regular || own.len() >= FEWEST);
            let fitted = match (is_known && !sample.is_empty(), is_other) {
                (false, _) => None,
                (true, false) => {
                    Some([share, 0., middle(&|cell, base| cell.longest_ns / base[1]), 0.])
                }
                (true, true) => Some([
                    1.,
                    middle(&|cell, base| cell.ns - base[0]),
                    1.,
                    middle(&|cell, base| cell.longest_ns - base[1]),
                ]),
            };
            usual.push(fitted);
        }
        let in_steps = self
            .regions
            .iter()
            .enumerate()
            .flat_map(|(place, own)| own.1.iter().map(move |at| (at.0 as usize, Some(place))));
        for (at, place) in in_steps.chain(self.outside.iter().copied()) {
            let (own, cell) = (&mut expected[at], &cells[at]);
            (own.ns, own.longest_ns) = match place.and_then(|place| usual[place]) {
                Some([share, rest_ns, longest, more_ns]) => {
                    (share * own.base[0] + rest_ns, longest * own.base[1] + more_ns)
                }
                None if *has_peers => (own.base[0], own.base[1]),
                // There is nothing to compare it with.
                None => (cell.ns, cell.longest_ns),
            };
        }
        for row in rows {
            row.expected_ns = expected[row.cells.clone()].iter().map(|own| own.ns).sum();
        }
    }

    /// For each row that counts, its time as a share of its expectation.
    pub fn paces(&self) -> Vec<f32> {
        self.rows.iter().filter(|row| row.counts).map(|row| row.ns / row.expected_ns).collect()
    }

    /// For each region that most rows have, its cells' times as shares of their expectations at
    /// the levels of their spells.
    pub fn region_paces(&self, spells: &[Spell]) -> impl Iterator<Item = (RegionId, Vec<f32>)> {
        let mut each = spells.iter().flat_map(|own| own.steps.clone().map(|_| own.level));
        let levels = Vec::from_iter(self.rows.iter().map(|row| row.counts.then(|| each.next())?));
        let pace = move |&(at, row): &(u32, u32)| {
            let expected_ns = levels[row as usize]? * self.expected[at as usize].ns;
            (expected_ns > 0.).then(|| self.cells[at as usize].ns / expected_ns)
        };
        let regular = self.regions.iter().filter(|own| 2 * own.1.len() >= self.rows.len());
        regular.map(move |own| (own.0, spread(&own.1, 4 * USUAL_CELLS).filter_map(&pace).collect()))
    }

    /// The paces with their spells, how much one scatters, and the least share that is slow.
    fn spells(&self) -> (Vec<f32>, Vec<Spell>, [f32; 2]) {
        let (paces, least) = (self.paces(), self.noise.least_share(self.activity));
        let flutter = self.noise.flutter;
        let deviation = flutter.max(spells::flutter(&paces).min(2. * flutter + least));
        let all = spells::spells(&paces, deviation);
        (paces, all, [deviation, least])
    }

    /// The places of the rows that have paces.
    fn counted(&self) -> Vec<usize> {
        (0..self.rows.len()).filter(|&at| self.rows[at].counts).collect()
    }

    /// Fits again without the rows that were slow or quick. Gives the stretches of slow ones, and
    /// whether the rank ran ahead of its peers, which one that `is_light` does not.
    fn refit(&mut self, norm: Option<&Norm>, is_light: bool) -> (Vec<Range<usize>>, bool) {
        let (paces, all, [deviation, least]) = self.spells();
        let [own_ns, peers_ns] = self.shared_sums();
        let peers = (peers_ns > 0. && !is_light).then(|| peers_ns / own_ns);
        let usual = spells::usual(&all, least, peers);
        let ran_ahead = usual > spells::usual(&all, least, None) * (1. + least);
        // What is quick for much of an epoch may be rare in the run.
        let kept = norm.filter(|own| own.share > 0. && peers_ns > 0.).and_then(|own| {
            let level = own.share * peers_ns / own_ns;
            let like = all.iter().filter(|it| (it.level / level).ln().abs() < own.least);
            spells::level_at(like, FEWEST).filter(|&it| it > usual * (1. + least))
        });
        let usual = kept.unwrap_or(usual);
        let slow = spells::slow((&paces, &all), usual, [deviation, least]);
        let quick = all.iter().filter(|own| own.level * (1. + least) < usual);
        let counted = self.counted();
        let rows_of = |own: &Range<usize>| counted[own.start]..counted[own.end - 1] + 1;
        let mut changed = 0;
        for at in slow.iter().chain(quick.map(|own| &own.steps)).flat_map(rows_of) {
            changed += usize::from(std::mem::take(&mut self.rows[at].is_quiet));
        }
        let noise = (DEVIATIONS * self.scatter).max(least);
        let left = counted.iter().zip(paces).filter(|own| self.rows[*own.0].is_quiet);
        let usual = stats::usual(left.map(|own| own.1).collect(), noise);
        for row in self.rows.iter_mut().filter(|row| row.is_quiet && row.counts) {
            row.is_quiet = row.ns <= row.expected_ns * usual * (1. + noise / 2.);
            changed += usize::from(!row.is_quiet);
        }
        if USUAL_PARTS * changed > self.rows.len() {
            self.fit();
        }
        let quiet = self.rows.iter().filter(|row| row.counts && row.is_quiet);
        let (middle, [below, _]) =
            deviations(&mut Vec::from_iter(quiet.map(|row| row.ns / row.expected_ns)));
        self.scatter = self.scatter.max(below);
        // A sum of medians falls short of the median of sums.
        if middle > 1. {
            self.expected.iter_mut().for_each(|own| own.ns *= middle);
            self.rows.iter_mut().for_each(|row| row.expected_ns *= middle);
        }
        (slow.iter().map(rows_of).collect(), ran_ahead)
    }

    /// Adds what lies above the expectation.
    pub fn examine(mut self, known: Known, found: &mut Excess) -> Load {
        let Known { pace, norm, is_light } = known;
        let (mut stretches, ran_ahead) = self.refit(norm, is_light);
        let load = Load { ran_ahead, ..self.load(&stretches) };
        match (pace > 1., self.activity) {
            (true, Activity::Calls) => self.expect_peers_calls(),
            (true, _) => self.expect_peers_pace(pace),
            _ => {}
        }
        let pace = if self.activity == Activity::Calls { 1. } else { pace };
        let others =
            (0..self.rows.len()).filter(|at| !stretches.iter().any(|own| own.contains(at)));
        let others = (pace > 1.).then(|| others.collect());
        let mut throughout = others.and_then(|own| self.take_in(own, 0..self.rows.len()));
        if let Some((share, raised)) = norm.and_then(|own| self.expect_norm(own, &load)) {
            throughout.iter_mut().for_each(|own| own.excess_ns *= share);
            stretches = raised;
        }
        found.slowdowns.extend(throughout.map(|own| Slowdown { is_throughout: true, ..own }));
        for rows in &stretches {
            found.slowdowns.extend(self.take_in(rows.clone().collect(), rows.clone()));
        }
        let usual_ns = median(spread(&self.rows, USUAL_CELLS).map(|row| row.expected_ns));
        for (at, row) in self.rows.iter().enumerate() {
            self.add_overruns(
                (row, usual_ns),
                pace > 1. || stretches.iter().any(|own| own.contains(&at)),
                &mut found.overruns,
            );
        }
        load
    }

    /// The slowdown that some rows show, which is then expected in all of `span`.
    fn take_in(&mut self, rows: Vec<usize>, span: Range<usize>) -> Option<Slowdown> {
        let slow = self.slowdown(rows.into_iter().map(|at| &self.rows[at]).collect(), &span)?;
        self.scale(span, slow.region, slow.pace);
        Some(slow)
    }

    /// Where what is usual in the epoch is slow for the run, expects the run's norm instead. Gives the
    /// share of the expectation that is left, and the stretches of rows above that.
    fn expect_norm(&mut self, norm: &Norm, load: &Load) -> Option<(f32, Vec<Range<usize>>)> {
        let sum_ns = |own: &Self| own.rows.iter().map(|row| row.expected_ns).sum::<f32>();
        let (was_ns, was) = (sum_ns(self), (self.expected.clone(), self.rows.clone()));
        let least = match self.activity {
            Activity::Calls => SLOW_CALLS_SHARE,
            _ if self.has_peers => norm.least,
            _ => SLOW_GAP,
        };
        if self.has_peers && norm.is_passed_by(load) {
            self.expect_peers_pace(load.share / norm.share);
        }
        for at in (0..self.regions.len()).filter(|_| load.share == 0.) {
            let (region, cells) = &self.regions[at];
            let own = &self.expected[cells[0].0 as usize];
            let kept = norm.piece_ns(self.activity, *region).map(|ns| ns * own.base[0] / own.ns);
            if let Some(kept) = kept.filter(|it| cells.len() >= FEWEST && it * (1. + least) < 1.) {
                self.scale(0..self.rows.len(), Some(*region), kept);
            }
        }
        let (share, counted) = (sum_ns(self) / was_ns, self.counted());
        let is_felt = (1. - share) * was_ns > self.epoch.least_ns * counted.len() as f32 / 2.;
        let raised = is_felt.then(|| {
            let (paces, all, [deviation, _]) = self.spells();
            // Another epoch at least was at the norm.
            spells::slow_beside((&paces, &all), (1., paces.len()), [deviation, least])
        });
        let raised =
            raised.filter(|all| 2 * all.iter().map(Range::len).sum::<usize>() > counted.len());
        let Some(raised) = raised else {
            (self.expected, self.rows) = was;
            return None;
        };
        Some((
            share,
            raised.iter().map(|own| counted[own.start]..counted[own.end - 1] + 1).collect(),
        ))
    }

    /// Multiplies what is expected in some rows, in one region or in all.
    fn scale(&mut self, rows: Range<usize>, region: Option<RegionId>, by: f32) {
        for row in &mut self.rows[rows] {
            for at in
                row.cells.clone().filter(|&at| region.is_none_or(|it| it == self.cells[at].region))
            {
                let own = &mut self.expected[at];
                row.expected_ns += own.ns * (by - 1.);
                (own.ns, own.longest_ns) = (own.ns * by, own.longest_ns * by);
            }
        }
    }

    /// Takes the excess of a rank that is slow throughout out of its own history: out of one region,
    /// if it is like its peers in the others.
    fn expect_peers_pace(&mut self, pace: f32) {
        let sums = Vec::from_iter(self.region_sums().filter(|own| !is_own_work(own.1)));
        let excess_ns = sums.iter().map(|own| own.1[0]).sum::<f32>() * (1. - 1. / pace);
        let peers_ns: f32 = sums.iter().map(|own| own.1[1]).sum();
        let apart_ns: f32 = sums.iter().map(|own| (own.1[0] - own.1[1]).abs()).sum();
        let alone = sums.iter().find(|own| {
            is_confined([own.1[0] - own.1[1], apart_ns.max(excess_ns)], [own.1[1], peers_ns])
        });
        let kept = alone
            .map_or(1. / pace, |own| (1. - excess_ns / own.1[0]).max(own.1[1] / own.1[0] / 2.));
        self.scale(0..self.rows.len(), alone.map(|own| own.0), kept);
        // Its own longest pieces may be those that it was kept from running in.
        for row in &self.rows {
            let each = self.expected[row.cells.clone()].iter_mut();
            for own in each.filter(|own| own.base[0] > OWN_WORK_SHARE * own.ns) {
                let least_ns = own.longest_ns - row.expected_ns * (pace - 1.);
                let peers_ns = own.base[1] * (own.ns / own.base[0]).max(1.);
                own.longest_ns = own.longest_ns.min(peers_ns.max(least_ns));
            }
        }
    }

    /// For each region, the mean and the longest call that are expected there.
    pub fn usual_calls(&self) -> impl Iterator<Item = (RegionId, [f32; 2])> {
        self.regions.iter().filter(|_| self.activity == Activity::Calls).map(|(region, cells)| {
            let own = &self.expected[cells[0].0 as usize];
            (*region, [own.ns / own.base[0], own.longest_ns])
        })
    }

    /// A rank that shares its core throughout is kept from running in calls too, in all its history.
    fn expect_peers_calls(&mut self) {
        for row in &mut self.rows {
            for at in row.cells.clone() {
                let (cell, own) = (&self.cells[at], &mut self.expected[at]);
                if let Some(&[mean_ns, longest_ns]) = self.noise.calls_ns.get(&cell.region)
                    && own.ns > SPIKE * mean_ns * cell.pieces as f32
                {
                    row.expected_ns -= own.ns - mean_ns * cell.pieces as f32;
                    (own.ns, own.longest_ns) = (mean_ns * cell.pieces as f32, longest_ns);
                }
            }
        }
    }

    /// What is expected of the rank in the work that its peers have too, and of those.
    fn shared_sums(&self) -> [f32; 2] {
        let shared = self.region_sums().filter(|own| !is_own_work(own.1));
        // Where it makes no call, the work that they do before theirs is booked to its next region.
        let is_lacked = |own: &(&RegionId, &f32)| self.regions.iter().all(|it| it.0 != *own.0);
        let lacked = self.role.sums_ns.iter().filter(|_| self.has_peers).filter(is_lacked);
        let lacked_ns: f32 = lacked.map(|own| own.1).sum();
        let [own_ns, peers_ns] =
            shared.fold([0.; 2], |sum, own| [sum[0] + own.1[0], sum[1] + own.1[1]]);
        let moved_ns = self.region_sums().map(|own| own.1[0] - 2. * own.1[1]).fold(0., f32::max);
        [own_ns, peers_ns + lacked_ns.min(2. * moved_ns)]
    }

    /// For each region, what is expected of the rank in all its steps, and of its peers.
    fn region_sums(&self) -> impl Iterator<Item = (RegionId, [f32; 2])> {
        self.regions.iter().filter(|_| self.has_peers).map(|(region, cells)| {
            let each = cells.iter().map(|at| &self.expected[at.0 as usize]);
            let sums = each.fold([0f64; 2], |sum, own| {
                [sum[0] + f64::from(own.ns), sum[1] + f64::from(own.base[0])]
            });
            (*region, sums.map(|ns| ns as f32))
        })
    }

    /// Whether a cell's longest piece grew by more than its others did, as when a rank shares its core.
    fn is_spiky(&self, at: usize) -> bool {
        let (cell, own) = (&self.cells[at], &self.expected[at]);
        let (spike_ns, others_ns) = (cell.longest_ns - own.longest_ns, own.ns - own.longest_ns);
        let is_alone =
            5. * others_ns > own.ns && (cell.ns - own.ns - spike_ns).abs() < spike_ns / 16.;
        is_alone
            || cell.longest_ns > 2. * own.longest_ns
                && cell.longest_ns * own.ns > 1.5 * own.longest_ns * cell.ns
    }

    /// The even part of what some rows lost beyond their expectation.
    fn slowdown(&self, rows: Vec<&Row>, span: &Range<usize>) -> Option<Slowdown> {
        let even_ns =
            |at: usize| if self.is_spiky(at) { self.expected[at].ns } else { self.cells[at].ns };
        let sums = |row: &Row, only: Option<RegionId>| {
            let own =
                row.cells.clone().filter(|&at| only.is_none_or(|it| it == self.cells[at].region));
            own.fold([0.; 2], |[ns, expected_ns], at| {
                [ns + even_ns(at), expected_ns + self.expected[at].ns]
            })
        };
        let rows = Vec::from_iter(rows.into_iter().filter(|own| own.counts));
        let measure = |only| {
            let each =
                Vec::from_iter(rows.iter().map(|row| sums(row, only)).filter(|own| own[1] > 0.));
            let pace = median(each.iter().map(|own| own[0] / own[1]));
            (pace, (pace - 1.) * each.iter().map(|own| own[1]).sum::<f32>())
        };
        let mut regions = FxHashMap::<RegionId, f32>::default();
        for at in rows.iter().flat_map(|own| own.cells.clone()) {
            *regions.entry(self.cells[at].region).or_default() +=
                even_ns(at) - self.expected[at].ns;
        }
        let (all, most) = (
            measure(None),
            regions.into_iter().max_by(|a, b| a.1.total_cmp(&b.1).then(a.0.cmp(&b.0)))?.0,
        );
        let in_one = Some(measure(Some(most))).filter(|&(pace, ns)| {
            is_confined([ns, all.1], [ns / (pace - 1.), all.1 / (all.0 - 1.)])
        });
        let (pace, excess_ns) = in_one.unwrap_or(all);
        let numbers = self.rows[span.start].number..=self.rows[span.end - 1].number;
        (all.0 > 1. + SLOW_SHARE / 2. && excess_ns > self.epoch.least_ns * rows.len() as f32 / 2.)
            .then(|| Slowdown {
                rank: self.track.rank,
                owner: Some(self.track.rank),
                phases: self.epoch.phases_of(numbers),
                activity: self.activity,
                region: in_one.map(|_| most),
                main_region: most,
                repeats: rows.len() as u32 * self.epoch.row_steps,
                pieces: rows[0]
                    .cells
                    .clone()
                    .map(|at| &self.cells[at])
                    .filter(|own| in_one.is_none() || own.region == most)
                    .map(|own| own.pieces)
                    .sum(),
                pace,
                overall_pace: all.0,
                excess_ns,
                outside_steps_ns: 0.,
                is_throughout: false,
                is_ordinary: false,
            })
    }

    /// The longest piece that a region usually has in the rank's steps. Zero if few of them have it.
    fn usual_longest_ns(&self, region: RegionId) -> f32 {
        let cells =
            self.regions.iter().find(|own| own.0 == region).filter(|own| own.1.len() >= FEWEST);
        cells.map_or(0., |own| {
            median(spread(&own.1, USUAL_CELLS).map(|at| self.cells[at.0 as usize].longest_ns))
        })
    }

    fn load(&self, stretches: &[Range<usize>]) -> Load {
        let mut load = Load::new(self.track, self.rows.iter().filter(|row| row.counts).count());
        let own = self.region_sums().filter(|own| is_own_work(own.1));
        let mut own_work = FxHashMap::from_iter(own.map(|own| (own.0, own.1[0])));
        let sums = self.shared_sums();
        let first =
            self.rows.iter().take_while(|row| row.number <= 1).flat_map(|row| row.cells.clone());
        let last = self.rows.last().filter(|row| row.number == self.epoch.step_rows().end);
        for at in first
            .chain(last.into_iter().flat_map(|row| row.cells.clone()))
            .filter(|_| self.has_peers)
        {
            let cell = &self.cells[at];
            if self.expected[at].ns <= OWN_WORK_SHARE * cell.ns
                && self.usual_longest_ns(cell.region) == 0.
            {
                *own_work.entry(cell.region).or_default() += cell.ns;
            }
        }
        load.own_work = own_work.into_iter().filter(|own| own.1 > self.epoch.least_ns).collect();
        load.own_work.sort_by_key(|own| own.0);
        // Where steps scatter, their mean says much more than their median.
        let is_plain = |(at, row): &(usize, &Row)| {
            row.counts
                && (row.ns - row.expected_ns).abs() < DEVIATIONS * self.scatter * row.expected_ns
                && !stretches.iter().any(|own| own.contains(at))
        };
        let plain = || self.rows.iter().enumerate().filter(is_plain).map(|own| own.1);
        let expected_ns: f32 = plain().map(|row| row.expected_ns).sum();
        let mean = if expected_ns > 0. {
            plain().map(|row| row.ns).sum::<f32>() / expected_ns
        } else {
            1.
        };
        let squares: f32 = plain().map(|row| (row.ns - mean * row.expected_ns).powi(2)).sum();
        load.share = if sums[1] > 0. { mean * sums[0] / sums[1] } else { 0. };
        load.usual_ns = self.rows.iter().filter(|row| row.counts).map(|row| row.expected_ns).sum();
        load.error = match plain().count() >= USUAL_PARTS * FEWEST {
            true => squares.sqrt() / (mean * expected_ns),
            false => 1.5 * self.scatter / (load.repeats.max(1) as f32).sqrt(),
        };
        load
    }
}

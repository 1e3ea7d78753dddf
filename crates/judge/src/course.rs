//! Faults that take a random course through a plain job, and how `diagnose` dates and prices them.
//!
//! The job's work is even but for its scatter: two blocks with a halo between them, perhaps a heavy block at a fixed
//! period, and a sum. So all that differs between seeds is the shape of the fault and how well it shows.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;

use fastrand::Rng;
use serde_json::Value;

use crate::json::{int, list, numbers, ranges};
use crate::program::Message;
use crate::table::{Item, NO_PEER, RankRows, Row, Table};

const MS: f64 = 1e6;
const BLOCKS: [(&str, f64); 3] = [("dynamics", 6. * MS), ("physics", 4. * MS), ("rays", 5. * MS)];
const CALL_NS: i64 = 300;
const FLIGHT_NS: i64 = 2_000;
const SUM_NS: i64 = 20_000;
const RANKS_PER_NODE: usize = 4;
/// The steps that are told wrongly may together be so many standard deviations from the truth.
const DATE_DEVIATIONS: f64 = 6.;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Contour {
    Sound,
    Burst,
    Spell,
    ToTheEnd,
    MostSteps,
    Ramp,
    TwoSpells,
    SpellAndStall,
}

/// The first of these that applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Telling {
    /// A fault of a sound rank.
    Invented,
    /// An uneven load that costs far more than the scatter does.
    Doubled,
    Missed,
    Misdated,
    Mispriced,
    Right,
}

pub struct Course {
    pub contour: Contour,
    seed: u64,
    ranks: usize,
    slow: Range<usize>,
    /// The standard deviation of a block, as a share.
    scatter: f64,
    /// Every so many steps are heavy.
    period: Option<usize>,
    /// By step, how many times as long the slow ranks compute.
    factors: Vec<f64>,
}

fn normal(rng: &mut Rng) -> f64 {
    (0..12).map(|_| rng.f64()).sum::<f64>() - 6.
}

fn factors(contour: Contour, steps: usize, rng: &mut Rng) -> Vec<f64> {
    let mut all = vec![1.; steps];
    let pace = |rng: &mut Rng| [1.2f64, 1.3, 1.5, 2., 3.][rng.usize(..5)];
    let spell = |within: Range<usize>, rng: &mut Rng| {
        let length = rng.usize(3..=(within.len() * 2 / 3).max(3));
        let first = rng.usize(within.start..=within.end - length);
        first..first + length
    };
    match contour {
        Contour::Sound => {}
        Contour::Burst => {
            let length = rng.usize(6..=20.min(steps - 2));
            let (first, stall) = (rng.usize(..=steps - length), [3., 6., 20.][rng.usize(..3)]);
            for _ in 0..rng.usize(3..=length) {
                all[first + rng.usize(..length)] = stall;
            }
        }
        Contour::Spell => all[spell(0..steps, rng)].fill(pace(rng)),
        Contour::ToTheEnd => all[rng.usize(2..steps - 3)..].fill(pace(rng)),
        Contour::MostSteps => {
            all[rng.usize(..=steps / 5)..steps - rng.usize(..=steps / 8)].fill(pace(rng));
        }
        Contour::Ramp => {
            let (first, top) = (rng.usize(2..steps * 2 / 3), pace(rng).max(1.5));
            for (at, factor) in (1..).zip(&mut all[first..]) {
                *factor += (top - 1.) * f64::from(at) / (steps - first) as f64;
            }
        }
        Contour::TwoSpells => {
            all[spell(0..steps / 2 - 1, rng)].fill(pace(rng));
            all[spell(steps / 2 + 1..steps, rng)].fill(pace(rng));
        }
        Contour::SpellAndStall => {
            let Range { start, end } = spell(0..steps, rng);
            all[start..if rng.bool() { end } else { steps }].fill(pace(rng));
            all[rng.usize(..steps)] += 3. + 27. * rng.f64();
        }
    }
    all
}

impl Course {
    pub fn draw(seed: u64) -> Self {
        use Contour::*;
        let mut rng = Rng::with_seed(seed);
        let contour = [Sound, Burst, Spell, ToTheEnd, MostSteps, Ramp, TwoSpells, SpellAndStall]
            [seed as usize % 8];
        let ranks = [8, 16, 32][rng.usize(..3)];
        let steps = [12, 20, 30, 60, 100, 200][rng.usize(..6)];
        let count = if ranks > 8 && rng.bool() { RANKS_PER_NODE } else { 1 };
        let first = count * rng.usize(..ranks / count);
        Self {
            contour,
            seed,
            ranks,
            slow: first..first + count,
            scatter: f64::from(rng.u8(1..=10)) / 100.,
            period: [None, None, Some(5), Some(10)][rng.usize(..4)],
            factors: factors(contour, steps, &mut rng),
        }
    }

    /// Takes what becomes of a block, given its rank and step, its even length and its own.
    fn execute(&self, length: impl Fn(usize, usize, [f64; 2]) -> f64) -> Table {
        let node = |rank| RankRows { node: (rank / RANKS_PER_NODE) as u32, rows: Vec::new() };
        let mut ranks = Vec::from_iter((0..self.ranks).map(node));
        let now = |own: &RankRows| own.rows.last().map_or(0, |row| row.end_ns);
        let message = |peer: usize| Message { peer: peer as u32, tag: 0, comm: 0, bytes: 8 };
        let mut rng = Rng::with_seed(!self.seed);
        for step in 0..self.factors.len() {
            let row = |own: &RankRows, op, region, end_ns| Row {
                step: Some(step as u32),
                op,
                region,
                start_ns: now(own),
                end_ns,
                ..Row::default()
            };
            let mut compute = |ranks: &mut [RankRows], (region, even_ns): (&'static str, f64)| {
                for (rank, own) in ranks.iter_mut().enumerate() {
                    let own_ns = even_ns * (1. + self.scatter * normal(&mut rng));
                    let end_ns = now(own) + length(rank, step, [even_ns, own_ns]) as i64;
                    own.rows.push(row(own, "compute", region, end_ns));
                }
            };
            compute(&mut ranks, BLOCKS[0]);
            let sent_ns = Vec::from_iter(ranks.iter().map(now));
            for (rank, own) in ranks.iter_mut().enumerate() {
                let [to, from] = [1, self.ranks - 1].map(|by| (rank + by) % self.ranks);
                let end_ns = sent_ns[rank].max(sent_ns[from] + FLIGHT_NS) + CALL_NS;
                own.rows.push(Row {
                    message: Some(message(to)),
                    items: vec![Item { kind: "recv", message: Some(message(from)), request: None }],
                    ..row(own, "sendrecv", "halo", end_ns)
                });
            }
            compute(&mut ranks, BLOCKS[1]);
            if self.period.is_some_and(|period| (step + 1) % period == 0) {
                compute(&mut ranks, BLOCKS[2]);
            }
            let end_ns = ranks.iter().map(now).fold(0, i64::max) + SUM_NS;
            for own in &mut ranks {
                let message = Some(message(NO_PEER as usize));
                own.rows.push(Row { message, ..row(own, "allreduce", "sum", end_ns) });
            }
        }
        Table { ranks, host_prefix: "nid", ..Table::default() }
    }

    pub fn table(&self) -> Table {
        let factor = |rank, step| if self.slow.contains(&rank) { self.factors[step] } else { 1. };
        self.execute(|rank, step, [_, ns]| ns * factor(rank, step))
    }

    /// Whether the steps that are left out, or wrongly named, are more than the scatter could hide.
    fn is_misdated(&self, named: &BTreeSet<usize>) -> bool {
        let planted = (0..self.factors.len()).filter(|&step| self.factors[step] > 1.);
        let squared = |step: usize| {
            let nearest = planted.clone().min_by_key(|own| own.abs_diff(step));
            ((self.factors[nearest.unwrap_or(step)] - 1.) / self.scatter).powi(2).max(1.)
        };
        let truth = BTreeSet::from_iter(planted.clone());
        truth.symmetric_difference(named).copied().map(squared).sum::<f64>()
            > DATE_DEVIATIONS.powi(2)
    }

    /// Also gives the fault's true cost. One of under 2% of the run may go untold.
    pub fn score(&self, diagnosis: &Value) -> (Telling, i64) {
        let total = |table: Table| table.ranks[0].rows.last().map_or(0, |row| row.end_ns);
        let [even_ns, sound_ns] = [0, 1].map(|at| total(self.execute(|_, _, both| both[at])));
        let cost_ns = total(self.table()) - sound_ns;
        let findings = list(&diagnosis["findings"]);
        let of_kinds = |kinds: &'static [&str]| {
            findings.iter().filter(move |own| kinds.iter().any(|kind| own["kind"] == *kind))
        };
        let faults = of_kinds(&["stall", "recurring", "slow", "slowdown"]);
        let mut ranks = faults.clone().flat_map(|own| numbers(&own["ranks"]));
        let is_slow =
            |rank: u32| self.contour != Contour::Sound && self.slow.contains(&(rank as usize));
        let named = faults.clone().flat_map(|own| ranges(&own["steps"])).map(|step| step as usize);
        let [least_ns, most_ns] = [0, 1].map(|end| {
            let own = |it: &Value| it["gain_range_ns"][end].as_i64().unwrap_or(int(&it["gain_ns"]));
            faults.clone().map(own).sum::<i64>()
        });
        let uneven_ns = of_kinds(&["imbalance"]).map(|own| int(&own["gain_ns"])).sum::<i64>();
        let (least_worth_ns, slack_ns) = (sound_ns / 100, (cost_ns / 10).max(sound_ns / 100));
        let telling = if !ranks.all(is_slow) {
            Telling::Invented
        } else if uneven_ns > (sound_ns - even_ns) * 3 / 2 + least_worth_ns {
            Telling::Doubled
        } else if faults.clone().next().is_none() {
            if cost_ns < 2 * least_worth_ns { Telling::Right } else { Telling::Missed }
        } else if self.is_misdated(&named.collect()) {
            Telling::Misdated
        } else if !(least_ns - slack_ns..=most_ns + slack_ns).contains(&cost_ns) {
            Telling::Mispriced
        } else {
            Telling::Right
        };
        (telling, cost_ns)
    }

    /// The verdict, with the truth and the findings unless it is right.
    pub fn report(&self, diagnosis: &Value) -> (Telling, String) {
        let (telling, cost_ns) = self.score(diagnosis);
        let mut text = format!("seed {} {telling:?} {:?}", self.seed, self.contour);
        if telling != Telling::Right {
            text += &format!(": {self}, for {cost_ns} ns");
            for own in list(&diagnosis["findings"]) {
                text +=
                    &format!("\n    {} {} {}", own["gain_ns"], own["gain_range_ns"], own["text"]);
            }
        }
        (telling, text)
    }
}

impl fmt::Display for Course {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { slow, ranks, scatter, period, factors, .. } = self;
        write!(f, "ranks {slow:?} of {ranks}, {} steps, scatter {scatter},", factors.len())?;
        period.iter().try_for_each(|period| write!(f, " heavy every {period},"))?;
        let is_ramp = self.contour == Contour::Ramp;
        let mut first = 0;
        for run in factors.chunk_by(|one, next| one == next || is_ramp && *one > 1.) {
            let (last, factor) = (first + run.len() - 1, run[run.len() - 1]);
            if factor > 1. {
                write!(f, " x{factor:.1} in {first}..{last}")?;
            }
            first = last + 1;
        }
        Ok(())
    }
}

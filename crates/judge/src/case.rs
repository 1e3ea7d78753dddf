//! Plants a fault in a seed's program, and works out the truth by running with and without it.
//!
//! A fault is made larger until it clearly costs time, so that "healthy" is wrong beyond dispute.

use std::fmt;
use std::ops::Range;

use fastrand::Rng;

use crate::fault::ONCE_A_STEP;
use crate::generate::{APART, FIRST_WIDER_SEED, pick};
use crate::score::{Ask, Trouble};
use crate::{Execution, Family, Fault, Machine, Program, Scale, Shape, Size, Table, Truth};
use crate::{execute, generate};

/// A wait that is asked about has grown by at least this much.
const LEAST_WAIT_NS: i64 = 1_000_000;
/// Pauses from this length on can themselves make a step late.
const LONG_PAUSE_NS: i64 = 100_000;

pub struct Case {
    pub program: Program,
    pub machine: Machine,
    /// Where the fault is drawn from, if it is none of the usual ones.
    pub family: Option<Family>,
    /// None in a control.
    pub fault: Option<Fault>,
    pub undisturbed: Execution,
    pub disturbed: Execution,
    /// The steps of the first group that the fault clearly lengthened. In a control, all of them.
    hit: Vec<usize>,
}

impl Case {
    pub fn simulated(seed: u64) -> Self {
        Self::undisturbed(seed).with_fault(seed, Size::of(seed))
    }

    pub(crate) fn undisturbed(seed: u64) -> Self {
        let (family, scale) = (Family::of(seed), Self::scale(seed));
        let mut program = generate(seed, family.map_or(scale.clone(), |it| it.scale(scale)));
        let family = family.filter(|family| family.prepare(seed, &mut program));
        Self { family, ..Self::control(seed, program) }
    }

    fn scale(seed: u64) -> Scale {
        let usual = Scale::SIMULATED;
        match Rng::with_seed(seed ^ 0x7363_616c).u32(..100) {
            0..3 => Scale { ranks: 150..=600, steps: 16..=24, ..usual },
            3..10 => Scale { ranks: 4..=16, steps: 150..=400, ..usual },
            10..17 => Scale { steps: 6..=11, ..usual },
            _ => usual,
        }
    }

    /// For a busy machine: always a fault, on a rank, and far larger than the machine's own.
    pub fn real(seed: u64) -> Self {
        Self::control(seed, generate(seed, Scale::REAL)).with_fault(seed, Size::Huge)
    }

    fn control(seed: u64, program: Program) -> Self {
        let machine = Machine::draw(seed);
        let undisturbed = execute(&program, &machine, None);
        let hit = (0..undisturbed.steps(&program.groups[0].ranks).len()).collect();
        let disturbed = undisturbed.clone();
        Self { program, machine, family: None, fault: None, undisturbed, disturbed, hit }
    }

    fn with_fault(mut self, seed: u64, size: Size) -> Self {
        let rng = &mut Rng::with_seed(seed ^ 0x6661_756c);
        if size != Size::Huge && rng.u32(..10) == 0 {
            return Self { family: None, ..self };
        }
        // Not every kind can cost every program time, but a single stall can.
        loop {
            let of_family = self.family.map(|family| family.draw(rng, &self));
            let mut fault = of_family.or_else(|| Some(self.draw_fault(rng, size)));
            while let Some(planted) = fault {
                self.disturbed = execute(&self.program, &self.machine, Some(&planted));
                if let Some(hit) = self.clear_loss(&planted, size) {
                    return Self { fault: Some(planted), hit, ..self };
                }
                fault = larger(planted, size);
            }
            self.family = None;
        }
    }

    /// It may cost nothing. A slower network is up to 128 times the least, which seldom does.
    pub(crate) fn draw_any_fault(&self, rng: &mut Rng) -> Fault {
        let fault = self.draw_fault(rng, Size::Large);
        let doublings = if fault.culprits().is_empty() { rng.u32(..8) } else { 0 };
        (0..doublings).fold(fault, |own, _| larger(own.clone(), Size::Large).unwrap_or(own))
    }

    fn draw_fault(&self, rng: &mut Rng, size: Size) -> Fault {
        let group = &self.program.groups[rng.u32(..self.program.groups.len() as u32) as usize];
        let (rank, steps) = (pick(rng, &group.ranks), group.steps);
        let length = (steps * rng.u32(15..=40) / 100).max(3);
        let first = rng.u32(2..=steps - length);
        let visits: Vec<u32> =
            match (rng.u32(..if size == Size::Huge { 8 } else { 9 }), self.program.shape) {
                (0 | 1, _) => {
                    let count = pick(rng, &[1, 1, 2, 3]).min(group.ranks.len().div_ceil(6));
                    let mut ranks: Vec<_> = (0..count).map(|_| pick(rng, &group.ranks)).collect();
                    ranks.sort_unstable();
                    ranks.dedup();
                    return Fault::Slow {
                        ranks,
                        percent: size.slow_percent(rng, self.program.scatter),
                    };
                }
                (2..=4, _) | (8, Shape::Farm) => vec![rng.u32(..steps - 1)],
                (_, Shape::Farm) if size != Size::Small => vec![rng.u32(..steps - 1)],
                _ if steps < 12 => vec![rng.u32(..steps - 1)],
                (5, _) => {
                    let period = rng.u32(3..=steps / 4);
                    (rng.u32(..period)..steps).step_by(period as usize).collect()
                }
                (6, _) => {
                    (0..steps).filter(|&step| step == first || rng.u32(..steps) < length).collect()
                }
                (7, _) => (first..first + length).collect(),
                _ => {
                    let (extra_latency_ns, bandwidth_percent) =
                        pick(rng, &[(5000, 100), (0, 50), (5000, 50)]);
                    let steps = Some(first..first + length);
                    return Fault::Network { extra_latency_ns, bandwidth_percent, steps };
                }
            };
        let usual_ns = self.undisturbed.total_ns() / i64::from(steps);
        let extra_ns = size.stall_ns(rng, usual_ns, visits.len(), self.program.scatter);
        let blocks = ONCE_A_STEP.into_iter().filter(|block| self.program.computes_in(rank, block));
        let region = pick(rng, &blocks.collect::<Vec<_>>());
        // Now and then the rank's whole node stalls, if that is a small part of its group.
        let on_node = |other: &u32| self.machine.node(*other) == self.machine.node(rank);
        let node: Vec<_> = group.ranks.iter().copied().filter(on_node).collect();
        let whole_node = rng.u32(..6) == 0 && 4 * node.len() <= group.ranks.len();
        Fault::Stall { ranks: if whole_node { node } else { vec![rank] }, region, visits, extra_ns }
    }

    /// The steps that the fault clearly lengthened, if its cost dwarfs the program's own unevenness.
    fn clear_loss(&self, fault: &Fault, size: Size) -> Option<Vec<usize>> {
        let (before_ns, after_ns) = (self.undisturbed.total_ns(), self.disturbed.total_ns());
        let (loss_ns, slow) = (after_ns - before_ns, self.trouble(fault) == Trouble::Slow);
        let least = size.least();
        let for_whole_run = slow || self.program.shape == Shape::Farm;
        if loss_ns < least.ns || for_whole_run && loss_ns < before_ns / least.run_parts {
            return None;
        }
        if self.program.shape == Shape::Farm {
            return Some(Vec::new());
        }
        let mut hits = Vec::new();
        for group in &self.program.groups {
            let before: Vec<_> = self.undisturbed.steps(&group.ranks).iter().map(length).collect();
            let mut sorted = before.clone();
            sorted.sort_unstable();
            let usual_ns = sorted[(sorted.len() - 1) / 2];
            // The first step is left out: it is long wherever a pipeline fills.
            let uneven = before[1..].iter().map(|length_ns| (length_ns - usual_ns).max(0));
            let is_small = size == Size::Small;
            let run_bar_ns = if is_small {
                usual_ns / least.step_parts
            } else {
                2 * uneven.clone().sum::<i64>()
            };
            if !slow && loss_ns < run_bar_ns {
                return None;
            }
            // More iterations on all ranks look nothing like a block that ran long on a few.
            let is_unlike = is_small
                && self.program.shape == Shape::Solver
                && !self.oversleeps()
                && matches!(self.trouble(fault), Trouble::Stall | Trouble::Slow);
            let own_ns = if is_unlike { 0 } else { uneven.max()? };
            let bar_ns = least.ns.max(usual_ns / least.step_parts).max(3 * own_ns);
            let is_hit = |(number, step): &(usize, Range<i64>)| match length(step) - before[*number]
            {
                loss_ns if slow => {
                    loss_ns >= usual_ns / least.slow_step_parts && before[*number] <= usual_ns
                }
                loss_ns => loss_ns >= bar_ns && length(step) >= usual_ns + bar_ns,
            };
            let after = self.disturbed.steps(&group.ranks).into_iter().enumerate();
            hits.push(after.filter(is_hit).collect::<Vec<_>>());
        }
        let meets = |a: &Range<i64>, b: &Range<i64>| {
            2 * (a.end.min(b.end) - a.start.max(b.start)) > length(a).min(length(b))
        };
        let are_apart = self.program.features.contains(&APART);
        let everywhere = |step| {
            are_apart || hits.iter().all(|hit| hit.iter().any(|(_, other)| meets(step, other)))
        };
        let mut hit: Vec<_> =
            hits[0].iter().filter(|(_, step)| everywhere(step)).map(|hit| hit.0).collect();
        // A drift's early steps are the usual ones.
        if self.family == Some(Family::AllDrift) {
            hit.retain(|&step| 2 * step >= self.program.groups[0].steps as usize);
        }
        (!hit.is_empty()).then_some(hit)
    }

    /// The least share of its length that a hit step lost. None in a control, and in a farm.
    pub fn least_step_loss(&self) -> Option<f64> {
        self.fault.as_ref()?;
        let [before, after] = [&self.undisturbed, &self.disturbed]
            .map(|run| run.steps(&self.program.groups[0].ranks));
        let loss = |&step: &usize| length(&after[step]) as f64 / length(&before[step]) as f64 - 1.0;
        self.hit.iter().map(loss).min_by(f64::total_cmp)
    }

    pub(crate) fn oversleeps(&self) -> bool {
        self.program.longest_pause_ns >= LONG_PAUSE_NS
    }

    /// Whether the table's step numbers mean the same on all ranks.
    pub(crate) fn has_plain_steps(&self) -> bool {
        self.program.shape != Shape::Farm && self.program.groups.len() == 1
    }

    fn trouble(&self, fault: &Fault) -> Trouble {
        match (self.family, fault) {
            (
                Some(Family::AllStall | Family::AllTurnSlow | Family::AllDrift | Family::AllEarly),
                _,
            ) => Trouble::AllRanks,
            (Some(Family::MoreWork), _) | (_, Fault::Slow { .. }) => Trouble::Slow,
            // Writes that are always as slow make no step unusual.
            (_, Fault::FileSystem { steps, .. }) if steps.start == 0 => Trouble::None,
            (_, Fault::Network { .. } | Fault::FileSystem { .. }) => Trouble::Network,
            (_, Fault::Stall { .. } | Fault::Pace { .. }) => Trouble::Stall,
        }
    }

    /// The truth, for a trace that has the program's step marks or lacks them.
    pub fn truth(&self, marked: bool) -> Truth {
        let (program, group) = (&self.program, &self.program.groups[0].ranks);
        let trouble = self.fault.as_ref().map_or(Trouble::None, |fault| self.trouble(fault));
        let quarters =
            if matches!(trouble, Trouble::None | Trouble::Slow) { [1, 2, 3] } else { [0, 2, 4] };
        let place = |quarter| self.hit.get(self.hit.len().saturating_sub(1) * quarter / 4).copied();
        let mut asked: Vec<_> = quarters.into_iter().filter_map(place).collect();
        asked.dedup();
        let steps = self.disturbed.steps(group);
        let ask = match trouble {
            _ if marked && self.has_plain_steps() => {
                Ask::Steps(asked.iter().map(|&s| s as u32).collect())
            }
            Trouble::Stall if asked.is_empty() => Ask::During(self.disturbed.stalls.clone()),
            _ if asked.is_empty() => Ask::Middle,
            _ => Ask::During(
                asked
                    .iter()
                    .map(|&s| self.disturbed.grown_stay(&self.undisturbed, group, &steps[s]))
                    .collect(),
            ),
        };
        let stays = asked.iter().map(|&s| self.disturbed.longest_stay(group, &steps[s]));
        let beside = stays.filter(|_| matches!(ask, Ask::During(_))).collect();
        let all = 0..program.ranks();
        let serves = |rank: &u32| !program.groups.iter().any(|group| group.ranks.contains(rank));
        Truth {
            trouble,
            culprits: self.fault.as_ref().map_or(Vec::new(), |fault| fault.culprits().to_vec()),
            wait: if marked && trouble == Trouble::Stall && self.family.is_none() {
                self.clear_wait()
            } else {
                None
            },
            ask,
            beside,
            uneven: all.filter(|rank| self.oversleeps() || serves(rank)).collect(),
            noisy: false,
        }
    }

    /// For a job of two models or with servers: its rows if it is killed in the last third of its run, and the
    /// truth about them. None if that leaves no step to ask about.
    pub fn killed(&self, seed: u64) -> Option<(Table, Truth)> {
        if seed < FIRST_WIDER_SEED
            || !matches!(self.program.shape, Shape::Coupled | Shape::OutputServers)
        {
            return None;
        }
        let end_ns =
            self.disturbed.total_ns() * Rng::with_seed(seed ^ 0x6b69_6c6c).i64(67..99) / 100;
        // The last whole steps may lack their partners, and so be left out.
        let kept_ns = self.program.groups.iter().map(|group| {
            let steps = self.disturbed.steps(&group.ranks);
            steps.iter().rev().filter(|step| step.end <= end_ns).nth(2).map_or(0, |step| step.end)
        });
        let (kept_ns, mut truth) = (kept_ns.min()?, self.truth(false));
        let Ask::During(times) = &mut truth.ask else { return None };
        times.retain(|time| time.end <= kept_ns);
        truth.beside.retain(|time| time.end <= kept_ns);
        let mut table = Table { is_partial: true, ..self.disturbed.table.clone() };
        table.ranks.iter_mut().for_each(|rank| rank.rows.retain(|row| row.end_ns <= end_ns));
        (!times.is_empty()).then_some((table, truth))
    }

    /// The step and rank of the call that a stall lengthened most, if that dwarfs the longest call
    /// that the rank makes in any step without it.
    fn clear_wait(&self) -> Option<(u32, u32)> {
        let longest = |run: &Execution, rank: u32| {
            let calls =
                run.table.ranks[rank as usize].rows.iter().filter(|row| row.op != "compute");
            calls.filter_map(|row| Some((row.end_ns - row.start_ns, row.step?))).max()
        };
        let grown = |&rank: &u32| {
            let (after_ns, step) = longest(&self.disturbed, rank)?;
            let is_clear = after_ns >= LEAST_WAIT_NS + 3 * longest(&self.undisturbed, rank)?.0;
            is_clear.then_some((after_ns, (step, rank)))
        };
        let ranks = self.program.groups.iter().flat_map(|group| &group.ranks);
        ranks.filter_map(grown).max().map(|(_, wait)| wait)
    }
}

impl fmt::Display for Case {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Program { shape, features, .. } = &self.program;
        write!(f, "{shape:?} on {} ranks [{}], ", self.program.ranks(), features.join(" "))?;
        self.family.map_or(Ok(()), |family| write!(f, "{family:?}: "))?;
        match &self.fault {
            Some(fault) => write!(f, "{fault}")?,
            None => write!(f, "no fault")?,
        }
        self.least_step_loss()
            .map_or(Ok(()), |loss| write!(f, ", which costs a step {:.1}% or more", 100.0 * loss))
    }
}

fn length(step: &Range<i64>) -> i64 {
    step.end - step.start
}

/// The same fault at twice the size, if that is still plausible.
fn larger(fault: Fault, size: Size) -> Option<Fault> {
    match fault {
        Fault::Stall { ranks, region, visits, extra_ns } => (extra_ns
            < 4_000_000_000 / visits.len() as i64)
            .then(|| Fault::Stall { ranks, region, visits, extra_ns: 2 * extra_ns }),
        Fault::Slow { ranks, percent } => (percent < if size == Size::Huge { 400 } else { 200 })
            .then(|| Fault::Slow { ranks, percent: 2 * percent }),
        Fault::Pace { ranks, region, steps, percent, rising } => (percent < 200)
            .then(|| Fault::Pace { ranks, region, steps, percent: 2 * percent, rising }),
        Fault::FileSystem { extra_ns, steps } => {
            (extra_ns < 200_000_000).then(|| Fault::FileSystem { extra_ns: 2 * extra_ns, steps })
        }
        Fault::Network { extra_latency_ns, bandwidth_percent, steps } => (extra_latency_ns
            < 2_000_000
            && (extra_latency_ns > 0 || bandwidth_percent > 1))
            .then(|| {
                let halved =
                    if bandwidth_percent < 100 { (bandwidth_percent / 2).max(1) } else { 100 };
                Fault::Network {
                    extra_latency_ns: 2 * extra_latency_ns,
                    bandwidth_percent: halved,
                    steps,
                }
            }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_faults_go_down_to_a_fiftieth_of_a_step_and_reach_farms() {
        let seeds = (Size::FIRST_SMALL_SEED..).filter(|&seed| Size::of(seed) == Size::Small);
        let quick = seeds.filter(|&seed| Case::scale(seed).ranks == Scale::SIMULATED.ranks);
        let cases: Vec<_> = quick.take(40).map(Case::simulated).collect();
        let least = cases.iter().filter_map(Case::least_step_loss).fold(1.0, f64::min);
        assert!((0.019..0.025).contains(&least), "{least}");
        assert!(cases.iter().any(|case| case.program.shape == Shape::Farm && case.fault.is_some()));
    }
}

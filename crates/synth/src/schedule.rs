//! Lays a program's phases out in time, without looking at any one rank.
//!
//! Each group of ranks has a time by which all its ranks have surely left their last phase. The
//! next phase is due its work later, and ranks enter it early by less than that work, so every
//! compute block has a positive length.

use std::sync::{Arc, OnceLock};

use ripplecast_trace::RegionKey;

use crate::calls::CALL_NOISE_NS;
use crate::draw::{below, draw, peaked};
use crate::machine::{Costs, EAGER_LIMIT_BYTES, Machine};
use crate::phase::{Calls, Cast, GROUPS, Phase, Uneven, Work};
use crate::{Perturbation, Spec, Stall};

/// The region of every halo exchange.
pub const HALO: &str = "halo";

/// What one group of ranks computes in a phase.
#[derive(Clone, Copy, Debug)]
pub struct Task {
    pub group: usize,
    pub region: &'static str,
    pub blocks: u32,
    pub length_ns: i64,
    /// The range of the noise, as a share of the length.
    pub noise_percent: i64,
    /// Whether the group's calls can return before the other groups have entered theirs.
    pub runs_ahead: bool,
}

/// The calls that end a phase.
#[derive(Clone, Debug)]
pub struct Talk {
    pub calls: Calls,
    pub region: &'static str,
    pub tag: i32,
    pub bytes: u64,
}

#[derive(Debug)]
pub struct Schedule {
    /// The paths that phases refer to by index.
    pub regions: Vec<(&'static str, RegionKey)>,
    pub machine: Machine,
    planned_machine: Machine,
    key: u64,
    ready_ns: [i64; GROUPS],
    cast: Option<Arc<Cast>>,
    step: u32,
    phases: Vec<Arc<Phase>>,
    /// The stalls whose rank has not yet computed in their step.
    stalls: Vec<Stall>,
}

impl Schedule {
    pub fn new(spec: &Spec) -> Self {
        Self {
            regions: Vec::new(),
            machine: Machine::new(spec.ranks_per_node, &spec.perturbation),
            planned_machine: Machine::new(spec.ranks_per_node, &Perturbation::default()),
            key: draw(draw(0, spec.seed), 1),
            ready_ns: [0; GROUPS],
            cast: None,
            step: 0,
            phases: Vec::new(),
            stalls: spec.stalls.clone(),
        }
    }

    pub fn step(&self) -> u32 {
        self.step
    }

    /// When the steps so far end, if the program keeps to its schedule.
    pub fn end_ns(&self) -> i64 {
        self.ready_ns.into_iter().fold(0, i64::max)
    }

    /// A key for draws that all ranks share in this step.
    pub fn step_key(&self) -> u64 {
        draw(self.key, self.step.into())
    }

    /// Returns the step's phases, in an order in which each needs only earlier ones.
    pub fn end_step(&mut self) -> Vec<Arc<Phase>> {
        self.step += 1;
        std::mem::take(&mut self.phases)
    }

    /// Appends a phase for the groups that have a task, unless they are all empty.
    pub fn add(&mut self, cast: &Arc<Cast>, tasks: &[Task], talk: Talk) -> Option<Arc<Phase>> {
        if !self.cast.replace(cast.clone()).is_some_and(|last| Arc::ptr_eq(&last, cast)) {
            // Any rank may have changed its group.
            self.ready_ns = [self.end_ns(); GROUPS];
        }
        let key = draw(self.step_key(), self.phases.len() as u64 + 1);
        let tasks = || tasks.iter().filter(|task| cast.sizes[task.group] > 0);
        let mut work = [Work::default(); GROUPS];
        for task in tasks() {
            work[task.group] = self.work(task, draw(!key, task.group as u64));
        }
        let last = tasks().max_by_key(|task| work[task.group].due_ns)?;
        let (last_due_ns, pacers) = (work[last.group].due_ns, &cast.busiest[last.group]);
        let pacer = pacers[below(draw(!key, GROUPS as u64), pacers.len() as u64) as usize];
        let members = tasks().map(|task| cast.sizes[task.group]).sum();

        let Talk { calls, region, tag, bytes } = talk;
        let (is_noisy, turn) = (last.noise_percent > 0, self.step + self.phases.len() as u32);
        let costs = |machine: &Machine| machine.costs(bytes, region == HALO, is_noisy, turn);
        let (planned_costs, real_costs) = (costs(&self.planned_machine), costs(&self.machine));
        let longest_ns = self.longest_ns(&calls, &planned_costs, bytes, members);
        let done_ns = match &calls {
            Calls::Close(opening) => last_due_ns.max(opening.done_ns),
            _ => last_due_ns,
        } + longest_ns;
        for task in tasks() {
            let own_ns = work[task.group].due_ns + longest_ns;
            self.ready_ns[task.group] = if task.runs_ahead { own_ns } else { done_ns };
        }

        let step = self.step;
        let starts_here = |stall: &mut Stall| {
            stall.step.0 == step && work[usize::from(cast.group[stall.rank.index()])].blocks > 0
        };
        let stalls = self.stalls.extract_if(.., starts_here);
        let stalls_ns = stalls.map(|stall| (stall.rank.0, stall.length.0)).collect();
        let phase = Arc::new(Phase {
            key,
            step,
            cast: cast.clone(),
            work,
            calls,
            region: self.region(region),
            tag,
            bytes,
            members,
            pacer,
            last_due_ns,
            done_ns,
            planned_costs,
            real_costs,
            stalls_ns,
            entries: OnceLock::new(),
        });
        self.phases.push(phase.clone());
        Some(phase)
    }

    fn work(&mut self, task: &Task, noise: u64) -> Work {
        let spread_ns = task.length_ns * task.noise_percent / 100;
        // Noise that the whole group shares, without which every step would be equally long.
        let length_ns = task.length_ns + peaked(noise, spread_ns / 2) - spread_ns / 4;
        let due_ns = self.ready_ns[task.group] + length_ns;
        Work { region: self.region(task.region), blocks: task.blocks, length_ns, due_ns, spread_ns }
    }

    /// The longest that a rank can stay in the calls after all have entered them.
    fn longest_ns(&self, calls: &Calls, costs: &Costs, bytes: u64, members: u32) -> i64 {
        let call_ns = costs.call_ns + ((CALL_NOISE_NS * costs.noise_256ths) >> 8);
        match calls {
            Calls::None => 0,
            Calls::Close(_) => call_ns,
            Calls::Allreduce(_) => self.planned_machine.allreduce_ns(costs, members) + call_ns,
            Calls::Uneven(links, _) => {
                let even = Calls::Exchange(links.clone());
                self.longest_ns(&even, costs, bytes, members) + Uneven::LONGEST_HOLD_NS
            }
            Calls::Exchange(links) | Calls::Blocking(links) | Calls::Open(links) => {
                let trips = if bytes <= EAGER_LIMIT_BYTES { 1 } else { 3 };
                let flight_ns = trips * costs.off_node.latency_ns + costs.off_node.transfer_ns;
                (links.most_calls as i64 + 2) * call_ns + flight_ns
            }
        }
    }

    fn region(&mut self, path: &'static str) -> usize {
        self.regions.iter().position(|known| known.0 == path).unwrap_or_else(|| {
            self.regions.push((path, RegionKey::of(path)));
            self.regions.len() - 1
        })
    }
}

//! What-ifs that make a job quicker, each with its true gain. They uncover what the recording hid.

use fastrand::Rng;

use crate::generate::pick;
use crate::program::{Call, Collective, Communicator, Group, Instruction, Message, Mode, Pattern};
use crate::{Execution, Fault, Machine, Program, Scale, Shape, execute, generate};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RemedyKind {
    /// The work that overlaps a halo gets quicker.
    Kernel,
    /// All compute does.
    Compute,
    /// All links between nodes get more bandwidth.
    Bandwidth,
    /// One node's links get the bandwidth of the others back, or their latency.
    NodeBandwidth,
    NodeLatency,
}

impl RemedyKind {
    pub const ALL: [Self; 5] =
        [Self::Kernel, Self::Compute, Self::Bandwidth, Self::NodeBandwidth, Self::NodeLatency];
}

pub struct Remedy {
    pub kind: RemedyKind,
    /// Whether the program is one that overlaps large halos with work, and none that `generate` draws.
    pub overlaps: bool,
    pub program: Program,
    pub recorded: Execution,
    /// The words that make `ripplecast run` predict it.
    pub scenario: [String; 2],
    /// The change of the total time.
    pub true_ns: i64,
}

impl Remedy {
    pub fn draw(seed: u64) -> Self {
        let rng = &mut Rng::with_seed(seed ^ 0x7265_6d65);
        let kind = RemedyKind::ALL[seed as usize % RemedyKind::ALL.len()];
        let overlaps = kind == RemedyKind::Kernel || rng.bool();
        let program = if overlaps { overlapping(rng) } else { generate(seed, Scale::SIMULATED) };
        let ranks_per_node = pick(rng, &[1, 2, 4]).min(program.ranks() / 2);
        let sound = Machine { ranks_per_node, ..Machine::draw(seed) };
        let (node, times) = (rng.u32(..program.ranks() / ranks_per_node), pick(rng, &[2, 4, 10]));
        let (ranks, percent) = (Vec::from_iter(0..program.ranks()), 100 * (times - 1));
        let quicker = format!("by=-{}%", 100 - 100 / times);
        let (mut machine, mut fault) = (sound.clone(), None);
        let (flag, value) = match kind {
            RemedyKind::Kernel => {
                let (region, steps) = (Some(KERNEL), 0..program.groups[0].steps);
                fault = Some(Fault::Pace { ranks, region, steps, percent, rising: false });
                ("--slow-compute", format!("region={KERNEL},{quicker}"))
            }
            RemedyKind::Compute => {
                fault = Some(Fault::Slow { ranks, percent });
                ("--slow-compute", quicker)
            }
            RemedyKind::Bandwidth => {
                machine.off_node.byte_ns *= f64::from(times);
                ("--network", format!("bandwidth={}%", 100 * times))
            }
            RemedyKind::NodeBandwidth => {
                (machine.slow_node, machine.slow_node_bytes) = (Some((node, 0)), times.into());
                ("--network", format!("node={node},bandwidth={}%", 100 * times))
            }
            RemedyKind::NodeLatency => {
                let extra_ns = 30_000 * i64::from(times);
                machine.slow_node = Some((node, extra_ns));
                ("--network", format!("node={node},latency=-{extra_ns}ns"))
            }
        };
        let recorded = execute(&program, &machine, fault.as_ref());
        let true_ns = execute(&program, &sound, None).total_ns() - recorded.total_ns();
        Self { kind, overlaps, program, recorded, scenario: [flag.to_owned(), value], true_ns }
    }
}

const KERNEL: &str = "tendencies";

/// Ranks in a ring. A step has a few halos of up to two sizes, and work may overlap each.
fn overlapping(rng: &mut Rng) -> Program {
    let (ranks, steps) = (rng.u32(6..=32), rng.u32(12..=30));
    let (large, work_ns) = (pick(rng, &[60_000, 400_000, 4_000_000]), rng.i64(100_000..2_000_000));
    let (sizes, sums) = ([large, pick(rng, &[large, large / 20])], rng.bool());
    let halo = |number: u32| {
        let overlap_ns = (number == 0 || rng.bool()).then(|| rng.i64(20_000..1_000_000));
        (sizes[number as usize % 2], overlap_ns)
    };
    let halos = Vec::from_iter((0..1 + steps % 3).map(halo));
    let of_rank = |rank: u32| {
        let (mut code, peers) = (Vec::new(), [(rank + 1) % ranks, (rank + ranks - 1) % ranks]);
        let mut add = |region, call| code.push(Instruction { call, region });
        for step in 0..steps {
            add("", Call::Step(Some(step)));
            for (tag, &(bytes, overlap_ns)) in (0..).zip(&halos) {
                add(crate::fault::WORK, Call::Compute(work_ns));
                let messages = peers.map(|peer| Message { peer, tag, comm: 0, bytes });
                (0..).zip(messages).for_each(|(at, own)| add("halo", Call::Recv(own, Some(at))));
                for (request, message) in (2..).zip(messages) {
                    add("halo", Call::Send(Mode::Standard, message, Some(request)));
                }
                overlap_ns.into_iter().for_each(|ns| add(KERNEL, Call::Compute(ns)));
                add("halo", Call::Waitall(vec![0, 1, 2, 3]));
            }
            if sums {
                let sum = Collective { pattern: Pattern::Allreduce, comm: 0, root: 0, bytes: 8 };
                add("sum", Call::Collective(sum, None));
            }
        }
        add("", Call::Step(None));
        code
    };
    Program {
        shape: Shape::Halo,
        features: vec!["overlap"],
        groups: vec![Group { ranks: (0..ranks).collect(), steps }],
        scatter: 0.01,
        longest_pause_ns: 0,
        communicators: vec![Communicator { members: (0..ranks).collect(), first_group: None }],
        code: (0..ranks).map(of_rank).collect(),
    }
}

//! Puts phases together into whole programs.

use std::cmp::Reverse;

use super::{APART, Phase, START_UP, Shape, Writer, at, pick};
use crate::fault::WORK;
use crate::program::{ANY_PEER, ANY_TAG, Call, Group, LAST_PEER, Message, Mode};

const WORLD: usize = 0;

impl Writer {
    pub(super) fn write(&mut self, shape: Shape, may_be_ensemble: bool) {
        if self.chance(0.5) {
            self.program.features.push("start-up");
            let length_ns = self.work_ns * self.rng.i64(1..8);
            self.emit(&[self.compute(&[0], START_UP, length_ns), self.allreduce(WORLD)].concat());
        }
        match shape {
            Shape::Halo => self.halo(),
            Shape::Solver => self.solver(),
            Shape::Pipeline => self.pipeline(),
            Shape::Tree => self.tree(),
            Shape::Farm => self.farm(),
            Shape::OutputServers => self.output_servers(),
            Shape::Coupled if may_be_ensemble && self.program.ranks() >= 7 && self.chance(0.3) => {
                self.ensemble()
            }
            Shape::Coupled => self.coupled(),
            Shape::Subcommunicators => self.subcommunicators(),
        }
        if self.chance(0.5) {
            self.emit(&self.allreduce(WORLD));
        }
    }

    /// Makes a communicator's members a group, and has `body` write each of their steps.
    fn time_loop(&mut self, comm: usize, mut body: impl FnMut(&mut Self, u32)) {
        let ranks = self.members(comm);
        for step in 0..self.steps {
            self.mark(&ranks, Some(step));
            body(self, step);
        }
        self.mark(&ranks, None);
        self.program.groups.push(Group { ranks, steps: self.steps });
    }

    fn maybe_collective(&mut self, comm: usize, share: f64) -> Phase {
        if self.chance(share) { self.collective(comm) } else { Phase::new() }
    }

    /// One step of a stencil code.
    fn stencil(&mut self, comm: usize, work_ns: i64) -> Phase {
        let ranks = self.members(comm);
        let regions = [(WORK, "halo"), ("advect", "halo_tracers"), ("mix", "halo_edges")];
        let (mut step, is_halo_first) = (Phase::new(), self.may_have("halo-first"));
        for (number, (work, halo)) in (1..=self.rng.i64(1..=3)).zip(regions) {
            let mut both =
                [self.compute(&ranks, work, work_ns / number), self.exchange(comm, halo)];
            both.rotate_left(is_halo_first.into());
            step.extend(both.concat());
            step.extend(self.maybe_collective(comm, 0.45));
        }
        step
    }

    fn halo(&mut self) {
        let (step, check) = (self.stencil(WORLD, self.work_ns), self.allreduce(WORLD));
        let every = pick(&mut self.rng, &[4, 10, u32::MAX, u32::MAX]);
        self.time_loop(WORLD, |writer, number| {
            writer.emit(&step);
            if number % every == every - 1 {
                writer.emit(&check);
            }
        });
    }

    fn solver(&mut self) {
        let ranks = self.members(WORLD);
        let first = self.compute(&ranks, WORK, self.work_ns);
        let multiply = self.compute(&ranks, "solve/multiply", self.work_ns / 8);
        let iteration =
            [multiply, self.exchange(WORLD, "solve/halo"), self.allreduce(WORLD)].concat();
        let last = self.exchange(WORLD, "halo");
        let (least, more) = (self.rng.u32(3..8), self.rng.u32(..3));
        self.time_loop(WORLD, |writer, _| {
            writer.emit(&first);
            for _ in 0..least + writer.rng.u32(..=more) {
                writer.emit(&iteration);
            }
            writer.emit(&last);
        });
    }

    /// Blocking messages along the pairs, each sent and received in the order given.
    fn along(&mut self, pairs: &[(u32, u32)], region: &'static str) -> [Phase; 2] {
        let (tag, bytes) = (self.numbers(1) as i32, self.size());
        let mode = pick(&mut self.rng, &[Mode::Standard, Mode::Standard, Mode::Synchronous]);
        let message = |peer| Message { peer, tag, comm: WORLD, bytes };
        let send = |&(from, to): &_| at(from, region, Call::Send(mode, message(to), None));
        let receive = |&(from, to): &_| at(to, region, Call::Recv(message(from), None));
        [pairs.iter().map(send).collect(), pairs.iter().map(receive).collect()]
    }

    fn pipeline(&mut self) {
        let ranks = self.members(WORLD);
        let count = ranks.len() as u32;
        let width = if self.chance(0.5) { count } else { count.isqrt() };
        let right = (1..count).filter(|to| to % width != 0).map(|to| (to - 1, to));
        let pairs: Vec<_> = right.chain((width..count).map(|to| (to - width, to))).collect();
        let [sends, receives] = self.along(&pairs, "pass");
        let work = self.compute(&ranks, WORK, self.work_ns);
        let step = [receives, work, sends, self.maybe_collective(WORLD, 0.25)].concat();
        self.time_loop(WORLD, |writer, _| writer.emit(&step));
    }

    fn tree(&mut self) {
        let (ranks, degree) = (self.members(WORLD), self.rng.u32(2..=4));
        let up: Vec<_> = ranks[1..].iter().map(|&child| (child, (child - 1) / degree)).collect();
        let down: Vec<_> = up.iter().map(|&(child, parent)| (parent, child)).collect();
        let [to_parent, from_children] = self.along(&up, "up");
        let [to_children, from_parent] = self.along(&down, "down");
        let work = self.compute(&ranks, WORK, self.work_ns);
        let mut step = [work, from_children, to_parent].concat();
        if self.chance(0.7) {
            step.extend([from_parent, to_children].concat());
        }
        self.time_loop(WORLD, |writer, _| writer.emit(&step));
    }

    /// It marks no steps, and its group counts the tasks of one worker as such.
    fn farm(&mut self) {
        let workers = self.members(WORLD).split_off(1);
        let ask = self.numbers(3) as i32;
        let (task, stop, bytes) = (ask + 1, ask + 2, self.size().min(24_576));
        let message = |peer, tag| Message { peer, tag, comm: WORLD, bytes };
        let send = |peer, tag| Call::Send(Mode::Standard, message(peer, tag), None);
        let tasks = self.steps as usize * workers.len();
        for number in 0..tasks + workers.len() {
            let reply = send(LAST_PEER, if number < tasks { task } else { stop });
            let calls = [Call::Recv(message(ANY_PEER, ask), None), Call::Compute(2000), reply];
            self.emit(&calls.map(|call| at(0, "deal", call)).into());
        }
        for &rank in &workers {
            let fetch =
                [send(0, ask), Call::Recv(message(0, ANY_TAG), None), Call::SkipIfTag(stop, 2)];
            self.emit(&fetch.map(|call| at(rank, "fetch", call)).into());
            self.emit(&self.compute(&[rank], WORK, self.work_ns));
            self.emit(&vec![at(rank, "", Call::Back(4))]);
        }
        self.program.groups.push(Group { ranks: workers, steps: self.steps });
    }

    fn output_servers(&mut self) {
        let mut ranks = self.members(WORLD);
        if self.chance(0.5) {
            ranks.reverse();
        }
        let servers = ranks.split_off(ranks.len() - 1 - self.rng.usize(..=ranks.len() / 16));
        ranks.sort_unstable();
        let pairs: Vec<_> = ranks.iter().copied().zip(servers.iter().copied().cycle()).collect();
        let comm = self.communicator(ranks, None);
        let step = self.stencil(comm, self.work_ns);
        // A server that never writes would have no events.
        let every = self.rng.u32(1..=6).min(self.steps);
        let write_ns = self.work_ns * i64::from(every) * self.rng.i64(1..7) / 10;
        let write = self.compute(&servers, "write", write_ns);
        let output = [self.along(&pairs, "output").concat(), write].concat();
        self.time_loop(comm, |writer, number| {
            writer.emit(&step);
            if number % every == every - 1 {
                writer.emit(&output);
            }
        });
    }

    /// The first group takes `ratio` steps for each of the second's.
    fn coupled(&mut self) {
        let mut fast = self.members(WORLD);
        let slow = fast.split_off(self.rng.usize(2..=fast.len() - 2));
        let ratio = self.rng.u32(1..=3);
        let are_apart = self.may_have(APART);
        let meeting = if are_apart {
            Phase::new()
        } else if self.chance(0.4) {
            self.program.features.push("intercommunicator");
            let both = self.communicator(self.members(WORLD), Some(fast.len()));
            self.allreduce(both)
        } else {
            let there: Vec<_> = fast.iter().copied().zip(slow.iter().copied()).collect();
            let back: Vec<_> = there.iter().map(|&(from, to)| (to, from)).collect();
            [self.along(&there, "couple").concat(), self.along(&back, "couple").concat()].concat()
        };
        let [fast_step, slow_step] = [(&fast, 1), (&slow, ratio)].map(|(ranks, length)| {
            let comm = self.communicator(ranks.clone(), None);
            self.stencil(comm, self.work_ns * i64::from(length))
        });
        let rounds = (self.steps / ratio).max(12);
        for round in 0..rounds {
            for step in round * ratio..(round + 1) * ratio {
                self.mark(&fast, Some(step));
                self.emit(&fast_step);
            }
            self.mark(&slow, Some(round));
            self.emit(&slow_step);
            self.emit(&meeting);
        }
        self.mark(&self.members(WORLD), None);
        self.program.groups.push(Group { ranks: fast, steps: rounds * ratio });
        self.program.groups.push(Group { ranks: slow, steps: rounds });
        // Answers go by the steps of the larger group, and so must the truth if the two lose apart.
        if are_apart {
            self.program.groups.sort_by_key(|group| Reverse(group.ranks.len()));
        }
    }

    /// Three to six members run one program, and meet only in a message from rank 0 at start-up. The first is the largest.
    fn ensemble(&mut self) {
        self.program.features.extend([APART, "ensemble"]);
        let mut first = self.members(WORLD);
        let count = self.rng.usize(3..=((first.len() - 1) / 2).min(6));
        let size = (first.len() - 1) / count;
        let others = first.split_off(first.len() - (count - 1) * size);
        let pairs = Vec::from_iter(others.iter().step_by(size).map(|&leader| (0, leader)));
        let settings = self.along(&pairs, "settings").concat();
        self.emit(&settings);
        let draws = self.rng.fork();
        for ranks in [&first[..]].into_iter().chain(others.chunks(size)) {
            self.rng = draws.clone();
            let comm = self.communicator(ranks.to_vec(), None);
            let step = self.stencil(comm, self.work_ns);
            self.time_loop(comm, |writer, _| writer.emit(&step));
        }
    }

    fn subcommunicators(&mut self) {
        let ranks = self.members(WORLD);
        let width = ranks.len().isqrt();
        let rows = ranks.chunks(width).map(<[u32]>::to_vec).collect();
        let columns = (0..width).map(|c| ranks[c..].iter().copied().step_by(width).collect());
        let mut step = Phase::new();
        for (region, lines) in [(WORK, rows), ("transform", columns.collect::<Vec<Vec<u32>>>())] {
            step.extend(self.compute(&ranks, region, self.work_ns));
            // Every line draws the same kind of call.
            let draws = self.rng.fork();
            for line in lines.into_iter().filter(|line| line.len() > 1) {
                self.rng = draws.clone();
                let comm = self.communicator(line, None);
                step.extend(self.collective(comm));
            }
        }
        step.extend(self.maybe_collective(WORLD, 0.3));
        self.time_loop(WORLD, |writer, _| writer.emit(&step));
    }
}

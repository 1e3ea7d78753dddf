//! Small MPI programs whose times follow from how MPI really behaves, not from the engine's rules.

use ripplecast_trace::{Collective, MemoryTrace, RankBuilder, TraceBuilder};

use crate::support::{MS, US};

pub const CALL: i64 = 200;
pub const FLIGHT: i64 = 2 * US;

pub struct Job {
    trace: TraceBuilder,
    pub ranks: u32,
    pub step: u32,
}

impl Job {
    pub fn run(ranks: u32, steps: u32, program: impl FnMut(&mut Self)) -> MemoryTrace {
        Self::with_servers([ranks, 0], steps, program)
    }

    /// The servers come last, and mark no steps.
    pub fn with_servers(
        [clients, servers]: [u32; 2],
        steps: u32,
        mut program: impl FnMut(&mut Self),
    ) -> MemoryTrace {
        let ranks = clients + servers;
        let mut job = Self { trace: TraceBuilder::new(ranks), ranks, step: 0 };
        for step in 0..steps {
            job.step = step;
            (0..clients).for_each(|rank| _ = job.rank(rank).step(step));
            program(&mut job);
        }
        job.trace.finish()
    }

    pub fn rank(&mut self, rank: u32) -> &mut RankBuilder {
        self.trace.rank(rank)
    }

    pub fn now(&mut self, rank: u32) -> i64 {
        self.rank(rank).now_ns()
    }

    /// Every rank computes 10 ms, and longer by each `(rank, step, extra)` that applies.
    pub fn work(&mut self, region: &str, extras: &[(u32, u32, i64)]) {
        for rank in 0..self.ranks {
            let own = extras.iter().filter(|extra| (extra.0, extra.1) == (rank, self.step));
            let length = 10 * MS + own.map(|extra| extra.2).sum::<i64>();
            self.rank(rank).region(region).compute(length).region("talk");
        }
    }

    /// An eager send. Returns when its message arrives.
    pub fn send(&mut self, from: u32, to: u32) -> i64 {
        let start = self.now(from);
        self.rank(from).send(to, start + CALL);
        start + FLIGHT
    }

    pub fn recv(&mut self, to: u32, from: u32, arrival: i64) {
        let end = self.now(to).max(arrival) + CALL;
        self.rank(to).recv(from, end);
    }

    pub fn message(&mut self, from: u32, to: u32) {
        let arrival = self.send(from, to);
        self.recv(to, from, arrival);
    }

    /// Every rank sends to the next and receives from the one before.
    pub fn shift(&mut self) {
        let ranks = self.ranks;
        let arrivals: Vec<_> = (0..ranks).map(|rank| self.send(rank, (rank + 1) % ranks)).collect();
        (0..ranks).for_each(|from| self.recv((from + 1) % ranks, from, arrivals[from as usize]));
    }

    pub fn allreduce(&mut self) {
        self.allreduce_of(0, &(0..self.ranks).collect::<Vec<_>>());
    }

    pub fn allreduce_of(&mut self, comm: u64, members: &[u32]) {
        let last = members.iter().map(|&rank| self.now(rank)).max().unwrap();
        members
            .iter()
            .for_each(|&rank| _ = self.rank(rank).comm(comm).allreduce(last + 2 * FLIGHT).comm(0));
    }

    /// A broadcast from rank 0 down a binomial tree, in which a rank's parent lacks its lowest bit.
    pub fn bcast(&mut self) {
        let mut has_data = Vec::new();
        for rank in 0..self.ranks {
            let arrival =
                if rank == 0 { 0 } else { has_data[(rank & (rank - 1)) as usize] + FLIGHT };
            let ready = self.now(rank).max(arrival);
            has_data.push(ready);
            self.rank(rank).collective(Collective::Bcast, Some(0), ready + CALL);
        }
    }

    /// A reduction to rank 0 up the same tree.
    pub fn reduce(&mut self) {
        let mut arrivals = vec![0; self.ranks as usize];
        for rank in (0..self.ranks).rev() {
            let ready = self.now(rank).max(arrivals[rank as usize]);
            let parent = &mut arrivals[(rank & rank.saturating_sub(1)) as usize];
            *parent = (*parent).max(ready + FLIGHT);
            self.rank(rank).collective(Collective::Reduce, Some(0), ready + CALL);
        }
    }

    pub fn scan(&mut self) {
        let mut arrival = 0;
        for rank in 0..self.ranks {
            let ready = self.now(rank).max(arrival);
            arrival = ready + FLIGHT;
            self.rank(rank).collective(Collective::Scan, None, ready + CALL);
        }
    }
}

//! One halo in the ways that real programs write it. Whichever way, its author would overlap and merge it alike.

use fastrand::Rng;

use crate::program::{Call, Communicator, Instruction, Message, Mode, Program};
use crate::{Machine, Shape, execute};

const RANKS: u32 = 6;
const STEPS: u32 = 8;
const HALOS_IN_A_STEP: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Style {
    Sendrecv,
    SendThenRecv,
    SeveralWaits,
    Waitany,
    Persistent,
    Probes,
    /// Each send's request is freed.
    Freed,
    /// Both receives are posted first, and each direction is then sent and waited for.
    ByDirection,
    /// Both sends come first, and each direction is then received, waited for and unpacked.
    Mitgcm,
}

#[derive(Clone, Copy, Debug)]
pub struct Halo {
    pub style: Style,
    /// Whether all compute is `before halo`, and lies between any two calls, as in a recording.
    pub is_recorded: bool,
    pub overlaps: bool,
    /// So many exchanges are one.
    pub every: u32,
}

impl Style {
    pub const ALL: [Self; 9] = {
        use Style::*;
        [
            Sendrecv,
            SendThenRecv,
            SeveralWaits,
            Waitany,
            Persistent,
            Probes,
            Freed,
            ByDirection,
            Mitgcm,
        ]
    };

    fn calls(self, rank: u32, bytes: u64) -> Vec<Call> {
        let message = |by: u32, tag| Message { peer: (rank + by) % RANKS, tag, comm: 0, bytes };
        let to = [message(1, 0), message(RANKS - 1, 1)];
        let from = [message(RANKS - 1, 0), message(1, 1)];
        let send = |at: usize| Call::Send(Mode::Standard, to[at], None);
        let isend = |at: usize| Call::Send(Mode::Standard, to[at], Some(at as u32));
        let recv = |at: usize| Call::Recv(from[at], None);
        let irecv = |at: usize| Call::Recv(from[at], Some(2 + at as u32));
        let wait = |request| Call::Waitall(vec![request]);
        let probe = |at: usize| Call::Probe(from[at], None);
        match self {
            Self::Sendrecv => Vec::from([0, 1].map(|at| Call::Sendrecv(to[at], from[at]))),
            Self::SendThenRecv => vec![send(0), recv(0), send(1), recv(1)],
            Self::SeveralWaits => [irecv(0), irecv(1), isend(0), isend(1)]
                .into_iter()
                .chain((0..4).map(wait))
                .collect(),
            Self::Waitany => {
                vec![irecv(0), irecv(1), isend(0), isend(1), Call::Waitany(vec![0, 1, 2, 3])]
            }
            Self::Persistent => {
                vec![
                    Call::Start(to.into(), from.into(), 0),
                    wait(2),
                    wait(3),
                    Call::Waitall(vec![0, 1]),
                ]
            }
            Self::Probes => {
                vec![
                    isend(0),
                    isend(1),
                    probe(0),
                    recv(0),
                    probe(1),
                    recv(1),
                    Call::Waitall(vec![0, 1]),
                ]
            }
            Self::Freed => vec![isend(0), wait(0), isend(1), wait(1), recv(0), recv(1)],
            Self::ByDirection => {
                vec![irecv(0), irecv(1), isend(0), wait(0), wait(2), isend(1), wait(1), wait(3)]
            }
            Self::Mitgcm => {
                vec![isend(0), isend(1), recv(0), wait(0), Call::Compute(2_000), recv(1), wait(1)]
            }
        }
    }
}

impl Halo {
    pub fn new(style: Style, is_recorded: bool) -> Self {
        Self { style, is_recorded, overlaps: false, every: 1 }
    }

    fn code(&self, rank: u32) -> Vec<Instruction> {
        let (rng, mut code, mut late) = (&mut Rng::with_seed(rank.into()), Vec::new(), None);
        let mut add = |call| match call {
            Call::Step(_) => code.push(Instruction { call, region: "" }),
            Call::Compute(_) => {
                code.push(Instruction {
                    call,
                    region: if self.is_recorded { "before halo" } else { "work" },
                });
            }
            _ => {
                let is_after_call = code.last().is_some_and(|it: &Instruction| it.region == "halo");
                let between = Instruction { call: Call::Compute(300), region: "before halo" };
                code.extend((self.is_recorded && is_after_call).then_some(between));
                code.push(Instruction { call, region: "halo" });
            }
        };
        for count in 1..=STEPS * HALOS_IN_A_STEP {
            if count % HALOS_IN_A_STEP == 1 {
                add(Call::Step(Some(count / HALOS_IN_A_STEP)));
            }
            add(Call::Compute(rng.i64(1_000_000..5_000_000)));
            late.take().into_iter().for_each(&mut add);
            let style = if self.overlaps { Style::Waitany } else { self.style };
            let mut calls = style.calls(rank, 64 * u64::from(self.every));
            calls.retain(|_| count % self.every == 0);
            late = calls.pop_if(|_| self.overlaps);
            calls.into_iter().for_each(&mut add);
        }
        late.into_iter().chain([Call::Step(None)]).for_each(add);
        code
    }

    /// Its event table, and its length.
    pub fn run(&self) -> (String, i64) {
        let program = Program {
            shape: Shape::Halo,
            features: Vec::new(),
            groups: Vec::new(),
            scatter: 0.,
            longest_pause_ns: 0,
            communicators: vec![Communicator { members: (0..RANKS).collect(), first_group: None }],
            code: (0..RANKS).map(|rank| self.code(rank)).collect(),
        };
        let machine = Machine::draw(1);
        let done = execute(&program, &machine, None);
        let frees = self.style == Style::Freed && !self.overlaps;
        (
            done.table.csv().replace(",wait,", if frees { ",MPI_Request_free," } else { ",wait," }),
            done.total_ns(),
        )
    }
}

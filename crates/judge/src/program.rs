//! An MPI program as one list of calls for each rank.
//!
//! Peers are world ranks. No program relies on buffering, so each ends under any eager limit.

use crate::Shape;

/// As a peer: `MPI_ANY_SOURCE`.
pub(crate) const ANY_PEER: u32 = u32::MAX;
/// As a peer: the sender of the last message that a blocking receive took.
pub(crate) const LAST_PEER: u32 = u32::MAX - 1;
pub(crate) const ANY_TAG: i32 = -1;

#[derive(Clone, Debug)]
pub struct Program {
    pub shape: Shape,
    /// The kinds of call that it was built from, for reports.
    pub features: Vec<&'static str>,
    /// The ranks that step together, and how many steps they take. Servers are in no group.
    pub groups: Vec<Group>,
    /// How much a compute block's length varies from visit to visit, as a share.
    pub scatter: f64,
    /// The longest pause between two polls.
    pub(crate) longest_pause_ns: i64,
    /// The world comes first.
    pub(crate) communicators: Vec<Communicator>,
    pub(crate) code: Vec<Vec<Instruction>>,
}

impl Program {
    pub fn ranks(&self) -> u32 {
        self.code.len() as u32
    }

    pub(crate) fn computes_in(&self, rank: u32, region: &str) -> bool {
        self.visits(rank, region) > 0
    }

    /// How many calls and blocks a rank has in a region.
    pub(crate) fn visits(&self, rank: u32, region: &str) -> u32 {
        self.code[rank as usize].iter().filter(|it| it.region == region).count() as u32
    }

    /// Ends every so many steps of the first group with a collective write.
    pub(crate) fn add_output(&mut self, every: u32) {
        let members = self.groups[0].ranks.clone();
        let comm = self.communicators.len();
        let write = Collective { pattern: Pattern::WriteAll, comm, root: members[0], bytes: 4096 };
        for &rank in &members {
            let mut step = None;
            for instruction in std::mem::take(&mut self.code[rank as usize]) {
                let code = &mut self.code[rank as usize];
                if let Call::Step(next) = instruction.call
                    && std::mem::replace(&mut step, next).is_some_and(|s| s % every == every - 1)
                {
                    code.push(Instruction { call: Call::Collective(write, None), region: "save" });
                }
                code.push(instruction);
            }
        }
        self.communicators.push(Communicator { members, first_group: None });
        self.features.push("output");
    }
}

#[derive(Clone, Debug)]
pub struct Group {
    pub ranks: Vec<u32>,
    pub steps: u32,
}

#[derive(Clone, Debug)]
pub(crate) struct Communicator {
    pub members: Vec<u32>,
    /// For an inter-communicator, how many of the members are in its first group.
    pub first_group: Option<usize>,
}

#[derive(Clone, Debug)]
pub(crate) struct Instruction {
    pub call: Call,
    pub region: &'static str,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Message {
    pub peer: u32,
    pub tag: i32,
    pub comm: usize,
    pub bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Mode {
    Standard,
    Synchronous,
    Buffered,
}

/// The pauses between the polls of a loop. They double from the first to the longest.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Polling {
    pub first_pause_ns: i64,
    pub longest_pause_ns: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Pattern {
    Barrier,
    Bcast,
    Reduce,
    Allreduce,
    Gather,
    Scatter,
    Allgather,
    Alltoall,
    Scan,
    Fence,
    WriteAll,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Collective {
    pub pattern: Pattern,
    pub comm: usize,
    pub root: u32,
    pub bytes: u64,
}

#[derive(Clone, Debug)]
pub(crate) enum Call {
    /// Begins a step, or with `None` ends the last.
    Step(Option<u32>),
    Compute(i64),
    Send(Mode, Message, Option<u32>),
    Recv(Message, Option<u32>),
    Sendrecv(Message, Message),
    /// `MPI_Startall` of persistent sends and then receives, numbered from the first request on.
    Start(Vec<Message>, Vec<Message>, u32),
    /// `MPI_Alltoallv` whose only counts above zero are those of these sends and receives.
    Alltoallv(usize, Vec<Message>, Vec<Message>),
    Waitall(Vec<u32>),
    /// `MPI_Waitany` until all have completed.
    Waitany(Vec<u32>),
    /// `MPI_Testall` until it succeeds.
    Testall(Vec<u32>, Polling),
    /// `MPI_Probe`, or `MPI_Iprobe` until it succeeds.
    Probe(Message, Option<Polling>),
    Mprobe(Message),
    /// Receives the message of the last `Mprobe`.
    Mrecv,
    /// Cancels a receive that nothing matches, and waits for it.
    Cancel(u32),
    /// `MPI_Buffer_detach`. The buffer is attached again at once.
    Detach,
    Collective(Collective, Option<u32>),
    /// Skips so many instructions if the last message that a blocking receive took has this tag.
    SkipIfTag(i32, usize),
    /// Goes back so many instructions.
    Back(usize),
}

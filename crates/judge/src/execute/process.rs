//! One rank of a running program. It begins a call, and ends it once the network knows when all
//! that the call waits for is done. Ending it writes the rows that a tracer would.

use std::collections::HashMap;
use std::ops::Range;

use fastrand::Rng;

use super::network::{Caller, Handle, Intent, Network, place};
use crate::fault::Block;
use crate::program::{ANY_PEER, Call, Collective, Instruction, LAST_PEER, Message, Mode};
use crate::program::{Pattern, Polling, Program};
use crate::table::{Item, NO_PEER, Row};
use crate::{Fault, Machine};

/// The number that the table gives the message of a matched probe. No request has it.
const PROBED: u32 = 1 << 20;

pub(super) struct Process<'a> {
    rank: u32,
    program: &'a Program,
    machine: &'a Machine,
    faults: &'a [Fault],
    /// What to add to each of its compute blocks, in their order.
    pub changes_ns: &'a [i64],
    next: usize,
    now_ns: i64,
    step: Option<u32>,
    /// The call that has begun, and what it waits for.
    open: Option<(&'a Instruction, Vec<Handle>)>,
    /// Each request's side, and whether it was posted with a wildcard.
    requests: HashMap<u32, (Handle, bool)>,
    buffered: Vec<Handle>,
    last_probe: Handle,
    last_received: Option<Message>,
    /// By region, how many compute blocks it has run.
    visits: HashMap<&'static str, u32>,
    draws: Rng,
    /// Draws for the open call, so that its number of polls does not move later draws.
    call_draws: Rng,
    pub rows: Vec<Row>,
    pub work_rows: Vec<usize>,
    pub stalls: Vec<Range<i64>>,
}

impl<'a> Process<'a> {
    pub fn new(rank: u32, program: &'a Program, machine: &'a Machine, faults: &'a [Fault]) -> Self {
        let draws = Rng::with_seed(machine.seed << 24 ^ u64::from(rank));
        Self {
            rank,
            program,
            machine,
            faults,
            changes_ns: &[],
            next: 0,
            now_ns: 0,
            step: None,
            open: None,
            requests: HashMap::new(),
            buffered: Vec::new(),
            last_probe: 0,
            last_received: None,
            visits: HashMap::new(),
            call_draws: draws.clone(),
            draws,
            rows: Vec::new(),
            work_rows: Vec::new(),
            stalls: Vec::new(),
        }
    }

    pub fn has_ended(&self) -> bool {
        self.open.is_none() && self.next == self.program.code[self.rank as usize].len()
    }

    fn resolved(&self, message: Message) -> Message {
        match (message.peer, self.last_received) {
            (LAST_PEER, Some(last)) => Message { peer: last.peer, ..message },
            _ => message,
        }
    }

    /// False at the end of the program.
    pub fn begin_call(&mut self, network: &mut Network) -> bool {
        let Some(instruction) = self.program.code[self.rank as usize].get(self.next) else {
            return false;
        };
        self.next += 1;
        self.call_draws = self.draws.fork();
        let caller = Caller { rank: self.rank, step: self.step, time_ns: self.now_ns };
        let mut both_ways = |sends: &[Message], receives: &[Message]| {
            let mut handles: Vec<_> =
                sends.iter().map(|&to| network.send(caller, Mode::Standard, to)).collect();
            handles
                .extend(receives.iter().map(|&from| network.post(caller, Intent::Receive, from)));
            handles
        };
        let awaited = match &instruction.call {
            Call::Sendrecv(to, from) => both_ways(&[*to], &[*from]),
            Call::Alltoallv(_, sends, receives) => both_ways(sends, receives),
            Call::Start(sends, receives, first) => {
                let sides = both_ways(sends, receives).into_iter().map(|handle| (handle, false));
                self.requests.extend((*first..).zip(sides));
                Vec::new()
            }
            &Call::Send(Mode::Buffered, to, _) => {
                self.buffered.push(network.send(caller, Mode::Buffered, to));
                Vec::new()
            }
            &Call::Send(mode, to, request) => {
                self.now_or_later(network.send(caller, mode, self.resolved(to)), request, false)
            }
            &Call::Recv(from, request) => {
                let handle = network.post(caller, Intent::Receive, from);
                self.now_or_later(handle, request, from.peer == ANY_PEER)
            }
            &Call::Collective(collective, request) => {
                self.now_or_later(network.enter(caller, collective), request, false)
            }
            Call::Waitall(requests) | Call::Waitany(requests) | Call::Testall(requests, _) => {
                requests.iter().map(|request| self.requests[request].0).collect()
            }
            &Call::Probe(from, _) => vec![network.post(caller, Intent::Probe, from)],
            &Call::Mprobe(from) => {
                self.last_probe = network.post(caller, Intent::MatchedProbe, from);
                vec![self.last_probe]
            }
            Call::Mrecv => vec![network.receive_probed(caller, self.last_probe)],
            Call::Detach => std::mem::take(&mut self.buffered),
            Call::Cancel(request) => {
                network.cancel(self.requests[request].0);
                Vec::new()
            }
            Call::Step(_) | Call::Compute(_) | Call::SkipIfTag(..) | Call::Back(_) => Vec::new(),
        };
        self.open = Some((instruction, awaited));
        true
    }

    fn now_or_later(
        &mut self,
        handle: Handle,
        request: Option<u32>,
        wildcard: bool,
    ) -> Vec<Handle> {
        let Some(request) = request else { return vec![handle] };
        self.requests.insert(request, (handle, wildcard));
        Vec::new()
    }

    /// Ends the open call if its end is known, and gives that time.
    pub fn end_call(&mut self, network: &Network) -> Option<i64> {
        let done = |handle: &Handle| network.sides[*handle].done_ns;
        let (_, awaited) = self.open.as_ref()?;
        let done_ns = awaited.iter().try_fold(self.now_ns, |ns, side| Some(ns.max(done(side)?)))?;
        let (Instruction { call, region }, awaited) = self.open.take()?;
        let matched = awaited.last().and_then(|&handle| network.sides[handle].message);
        let item =
            |kind, message: &Message, request| Item { kind, message: Some(*message), request };
        let both_ways = |sends: &[Message], receives: &[Message], first: Option<u32>| {
            let all =
                sends.iter().map(|to| ("send", to)).chain(receives.iter().map(|m| ("recv", m)));
            (0..)
                .zip(all)
                .map(|(n, (kind, m))| item(kind, m, first.map(|first| first + n)))
                .collect()
        };
        let bare = |request: Option<u32>| request.into_iter().map(Item::request).collect();
        let (op, message, items) = match call {
            &Call::Step(step) => return Some(self.control(|it| it.step = step)),
            &Call::Back(count) => return Some(self.control(|it| it.next -= count + 1)),
            &Call::SkipIfTag(tag, count) => {
                let skip = self.last_received.is_some_and(|last| last.tag == tag);
                return Some(self.control(|it| it.next += count * usize::from(skip)));
            }
            &Call::Compute(length_ns) => {
                return Some(self.control(|it| it.compute(region, length_ns)));
            }
            Call::Waitall(requests) | Call::Testall(requests, _) if requests.is_empty() => {
                return Some(self.now_ns);
            }
            Call::Start(sends, receives, _) if sends.is_empty() && receives.is_empty() => {
                return Some(self.now_ns);
            }
            Call::Waitany(requests) => {
                let mut order: Vec<_> = awaited.iter().map(done).zip(requests).collect();
                order.sort_unstable();
                for (done_ns, &request) in order {
                    let items = self.completions(&[request], network);
                    self.call(Row { op: "wait", region, items, ..Row::default() }, done_ns?);
                }
                return Some(self.now_ns);
            }
            &Call::Send(mode, to, request) => {
                let op = match (mode, request) {
                    (Mode::Standard, None) => "send",
                    (Mode::Standard, Some(_)) => "isend",
                    (Mode::Synchronous, None) => "ssend",
                    (Mode::Synchronous, Some(_)) => "issend",
                    (Mode::Buffered, _) => "bsend",
                };
                (op, Some(self.resolved(to)), bare(request))
            }
            Call::Recv(_, None) => {
                self.last_received = matched;
                ("recv", matched, Vec::new())
            }
            &Call::Recv(Message { peer: ANY_PEER, .. }, request) => {
                ("irecv", None, vec![Item { kind: "recv", message: None, request }])
            }
            &Call::Recv(from, request) => ("irecv", Some(from), bare(request)),
            Call::Sendrecv(to, from) => ("sendrecv", Some(*to), vec![item("recv", from, None)]),
            Call::Start(sends, receives, first) => {
                ("start", None, both_ways(sends, receives, Some(*first)))
            }
            Call::Alltoallv(comm, sends, receives) => {
                let whole = Message { peer: NO_PEER, tag: 0, comm: *comm, bytes: 0 };
                let mut items = vec![item("sparse_alltoall", &whole, None)];
                let untagged =
                    |kind, pair: &Message| item(kind, &Message { tag: 0, ..*pair }, None);
                items.extend(receives.iter().map(|from| untagged("from", from)));
                items.extend(sends.iter().map(|to| untagged("to", to)));
                ("alltoall", None, items)
            }
            Call::Waitall(requests) => ("wait", None, self.completions(requests, network)),
            Call::Testall(requests, polling) => {
                self.poll("test", region, *polling, done_ns);
                ("test", None, self.completions(requests, network))
            }
            Call::Probe(_, polling) => {
                polling.inspect(|&polling| self.poll("probe", region, polling, done_ns));
                ("probe", matched, Vec::new())
            }
            Call::Mprobe(_) => ("probe", None, vec![item("mprobe", &matched?, Some(PROBED))]),
            Call::Mrecv => {
                let done = Item { kind: "complete", ..Item::request(PROBED) };
                ("recv", None, vec![item("mrecv", &matched?, Some(PROBED)), done])
            }
            &Call::Cancel(request) => {
                ("wait", None, vec![Item { kind: "cancelled", ..Item::request(request) }])
            }
            Call::Detach => ("buffer_detach", None, Vec::new()),
            &Call::Collective(collective, request) => {
                let (op, message) = self.collective(collective, request.is_some());
                let across = self.program.communicators[collective.comm].first_group.is_some();
                if across || matches!(collective.pattern, Pattern::Fence | Pattern::WriteAll) {
                    (op, None, vec![item("sync", &message, request)])
                } else {
                    (op, Some(message), bare(request))
                }
            }
        };
        self.call(Row { op, region, message, items, ..Row::default() }, done_ns);
        Some(self.now_ns)
    }

    fn control(&mut self, change: impl FnOnce(&mut Self)) -> i64 {
        change(self);
        self.now_ns
    }

    fn completions(&self, requests: &[u32], network: &Network) -> Vec<Item> {
        let completion = |&request: &u32| match self.requests[&request] {
            (handle, true) => Item {
                kind: "matched",
                message: network.sides[handle].message,
                request: Some(request),
            },
            _ => Item::request(request),
        };
        requests.iter().map(completion).collect()
    }

    fn collective(&self, collective: Collective, nonblocking: bool) -> (&'static str, Message) {
        let Collective { pattern, comm, root, bytes } = collective;
        let (names, peer) = match pattern {
            Pattern::Barrier => (["barrier", "ibarrier"], NO_PEER),
            Pattern::Bcast => (["bcast", "ibcast"], root),
            Pattern::Reduce => (["reduce", "ireduce"], root),
            Pattern::Allreduce => (["allreduce", "iallreduce"], NO_PEER),
            Pattern::Gather => (["gather", "igather"], root),
            Pattern::Scatter => (["scatter", "iscatter"], root),
            Pattern::Allgather => (["allgather", "iallgather"], NO_PEER),
            Pattern::Alltoall => (["alltoall", "ialltoall"], NO_PEER),
            Pattern::Scan => (["scan", "iscan"], NO_PEER),
            Pattern::Fence => (["win_fence"; 2], NO_PEER),
            Pattern::WriteAll => (["file_write_at_all"; 2], NO_PEER),
        };
        let members = &self.program.communicators[comm].members;
        let tag = if pattern == Pattern::Scan { place(members, self.rank) as i32 } else { 0 };
        let bytes = if matches!(pattern, Pattern::Barrier | Pattern::Fence) { 0 } else { bytes };
        (names[usize::from(nonblocking)], Message { peer, tag, comm, bytes })
    }

    fn compute(&mut self, region: &'static str, length_ns: i64) {
        let length_ns =
            (length_ns as f64 * (1.0 + self.program.scatter * self.call_draws.f64())) as i64;
        let visits = self.visits.entry(region).or_default();
        let visit = std::mem::replace(visits, *visits + 1);
        let block = Block { rank: self.rank, step: self.step, region, visit, length_ns };
        let extra_ns = self.faults.iter().map(|fault| fault.extra_ns(block)).sum::<i64>();
        let change_ns = self.changes_ns.get(self.work_rows.len()).copied().unwrap_or(0);
        let end_ns = self.now_ns + length_ns + extra_ns + change_ns;
        self.work_rows.push(self.rows.len());
        if extra_ns > 0 && matches!(self.faults, [Fault::Stall { .. }]) {
            self.stalls.push(end_ns - extra_ns..end_ns);
        }
        self.push(Row { op: "compute", region, ..Row::default() }, end_ns);
    }

    /// The polls that fail. Those with no pause between them are one event, as the recorder has it.
    fn poll(&mut self, op: &'static str, region: &'static str, polling: Polling, done_ns: i64) {
        let mut pause_ns = polling.first_pause_ns;
        while self.now_ns < done_ns {
            self.call(
                Row { op, region, ..Row::default() },
                if pause_ns == 0 { done_ns } else { 0 },
            );
            if pause_ns > 0 {
                let end_ns = self.now_ns + pause_ns;
                self.push(Row { op: "compute", region, ..Row::default() }, end_ns);
            }
            pause_ns = polling.longest_pause_ns.min(2 * pause_ns);
        }
    }

    /// A call that can return from `done_ns` on.
    fn call(&mut self, row: Row, done_ns: i64) {
        let call_ns = self.machine.call_ns + self.call_draws.i64(0..=self.machine.call_ns / 5);
        self.push(row, self.now_ns.max(done_ns) + call_ns);
    }

    fn push(&mut self, row: Row, end_ns: i64) {
        self.rows.push(Row { step: self.step, start_ns: self.now_ns, end_ns, ..row });
        self.now_ns = end_ns;
    }
}

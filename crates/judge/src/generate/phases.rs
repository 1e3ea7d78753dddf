//! The ways in which a group exchanges messages or meets in a collective.

use super::{Phase, Writer, at, pick};
use crate::program::{ANY_PEER, Call, Collective, Message, Mode, Pattern, Polling};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Style {
    Waitall,
    Waitany,
    WaitEach,
    Overlap,
    Wildcard,
    Cancel,
    Sendrecv,
    Send,
    Ssend,
    Bsend,
    Persistent,
    Testall,
    Probe,
    Iprobe,
    Mprobe,
    Alltoallv,
}

const STYLES: [(Style, &str); 16] = [
    (Style::Waitall, "waitall"),
    (Style::Waitany, "waitany"),
    (Style::WaitEach, "wait"),
    (Style::Overlap, "overlap"),
    (Style::Wildcard, "wildcard"),
    (Style::Cancel, "cancel"),
    (Style::Sendrecv, "sendrecv"),
    (Style::Send, "send"),
    (Style::Ssend, "ssend"),
    (Style::Bsend, "bsend"),
    (Style::Persistent, "persistent"),
    (Style::Testall, "testall"),
    (Style::Probe, "probe"),
    (Style::Iprobe, "iprobe"),
    (Style::Mprobe, "mprobe"),
    (Style::Alltoallv, "alltoallv"),
];

/// Each member's target, by place in the group. No member is the target of two.
type Shift = Vec<Option<usize>>;

/// One rank's part in an exchange, by shift.
struct Traffic {
    sends: Vec<Option<Message>>,
    receives: Vec<Option<Message>>,
}

impl Writer {
    pub(super) fn size(&mut self) -> u64 {
        let sizes = [8, 64, 512, 2048, 6000, 24_576, 50_000, 100_000, 400_000, 1 << 20];
        pick(&mut self.rng, &sizes)
    }

    fn shifts(&mut self, count: usize) -> Vec<Shift> {
        let around = |by: usize| (0..count).map(|place| Some((place + by) % count)).collect();
        let width = count.isqrt().max(2);
        let shifts: Vec<Shift> = match self.rng.u32(..6) {
            0 => vec![around(1)],
            1 => vec![around(1), around(count - 1)],
            2 => [1, count - 1, width, count - width.min(count)].map(around).into(),
            3 => vec![
                (1..=count).map(|next| (next < count).then_some(next)).collect(),
                (0..count).map(|place| place.checked_sub(1)).collect(),
            ],
            4 => (0..count.next_power_of_two().ilog2())
                .map(|bit| {
                    (0..count).map(|p| Some(p ^ 1 << bit).filter(|&to| to < count)).collect()
                })
                .collect(),
            _ => (0..self.rng.u32(2..=4))
                .map(|_| {
                    let mut targets: Shift = around(0);
                    self.rng.shuffle(&mut targets);
                    targets
                })
                .collect(),
        };
        let to_others = |shift: Shift| (0..).zip(shift).map(|(p, to)| to.filter(|&to| to != p));
        shifts.into_iter().map(|shift| to_others(shift).collect()).collect()
    }

    fn polling(&mut self) -> Polling {
        let pauses = [(0, 0), (20_000, 20_000), (100_000, 100_000), (1000, 1_000_000)];
        let (first_pause_ns, longest_pause_ns) = pick(&mut self.rng, &pauses);
        Polling { first_pause_ns, longest_pause_ns }
    }

    /// An exchange among a communicator's members, with random partners, sizes and calls.
    pub(super) fn exchange(&mut self, comm: usize, region: &'static str) -> Phase {
        let members = self.members(comm);
        let (style, name) = pick(&mut self.rng, &STYLES);
        self.program.features.push(name);
        let shifts = self.shifts(members.len());
        let (mixed, size) = (self.chance(0.5), self.size());
        let none = || vec![None; shifts.len()];
        let mut traffic: Vec<_> =
            members.iter().map(|_| Traffic { sends: none(), receives: none() }).collect();
        for (number, shift) in shifts.iter().enumerate() {
            let (tag, bytes) = (self.numbers(1) as i32, if mixed { self.size() } else { size });
            for (from, to) in shift.iter().enumerate().filter_map(|(p, to)| Some((p, (*to)?))) {
                // One call has one message for each pair.
                let known = |sent: &Message| sent.peer == members[to];
                if style == Style::Alltoallv && traffic[from].sends.iter().flatten().any(known) {
                    continue;
                }
                let message = |peer| Some(Message { peer, tag, comm, bytes });
                traffic[from].sends[number] = message(members[to]);
                traffic[to].receives[number] = message(members[from]);
            }
        }
        let first = self.numbers(2 * shifts.len() as u32 + 1);
        let (polling, detach) = (self.polling(), self.chance(0.5));
        if matches!(style, Style::Testall | Style::Iprobe) {
            let longest = &mut self.program.longest_pause_ns;
            *longest = polling.longest_pause_ns.max(*longest);
        }
        let mut phase = Phase::new();
        for (&rank, traffic) in members.iter().zip(&traffic) {
            let mut calls = calls(style, traffic, comm, first, polling);
            if style == Style::Bsend && detach {
                calls.push(Call::Detach);
            }
            let wait = calls.pop_if(|_| style == Style::Overlap);
            phase.extend(calls.into_iter().map(|call| at(rank, region, call)));
            if let Some(wait) = wait {
                phase.extend(self.compute(&[rank], "interior", self.work_ns / 4));
                phase.push(at(rank, region, wait));
            }
        }
        phase
    }

    /// Any collective of a communicator, blocking or not.
    pub(super) fn collective(&mut self, comm: usize) -> Phase {
        use Pattern::*;
        let (pattern, name) = pick(
            &mut self.rng,
            &[
                (Barrier, "barrier"),
                (Bcast, "bcast"),
                (Reduce, "reduce"),
                (Allreduce, "allreduce"),
                (Allreduce, "allreduce"),
                (Gather, "gather"),
                (Scatter, "scatter"),
                (Allgather, "allgather"),
                (Alltoall, "alltoall"),
                (Scan, "scan"),
                (Fence, "fence"),
                (WriteAll, "write_all"),
            ],
        );
        self.program.features.push(name);
        let members = self.members(comm);
        let (root, bytes) = (pick(&mut self.rng, &members), pick(&mut self.rng, &[8, 64, 4096]));
        let collective = Collective { pattern, comm, root, bytes };
        if matches!(pattern, Fence | WriteAll) || self.chance(0.75) {
            return self.meet(collective);
        }
        self.program.features.push("icollective");
        let request = self.numbers(1);
        let all = |call: Call| members.iter().map(move |&rank| at(rank, "sum", call.clone()));
        all(Call::Collective(collective, Some(request)))
            .chain(self.compute(&members, "meanwhile", self.work_ns / 8))
            .chain(all(Call::Waitall(vec![request])))
            .collect()
    }

    pub(super) fn meet(&self, collective: Collective) -> Phase {
        let call = |rank| at(rank, "sum", Call::Collective(collective, None));
        self.members(collective.comm).into_iter().map(call).collect()
    }

    pub(super) fn allreduce(&self, comm: usize) -> Phase {
        self.meet(Collective { pattern: Pattern::Allreduce, comm, root: 0, bytes: 8 })
    }
}

/// One rank's calls in an exchange. Its requests are numbered from `first`, sends first.
fn calls(style: Style, traffic: &Traffic, comm: usize, first: u32, polling: Polling) -> Vec<Call> {
    let [sends, receives] = [&traffic.sends, &traffic.receives]
        .map(|messages| messages.iter().flatten().copied().collect::<Vec<_>>());
    let middle = first + sends.len() as u32;
    let end = middle + receives.len() as u32;
    let all: Vec<u32> = (first..end).collect();
    let send = |mode| sends.iter().map(move |&to| Call::Send(mode, to, None)).collect();
    let isends: Vec<_> =
        sends.iter().zip(first..).map(|(&to, r)| Call::Send(Mode::Standard, to, Some(r))).collect();
    let peer = |from: Message| if style == Style::Wildcard { ANY_PEER } else { from.peer };
    let irecv =
        |(&from, r): (&Message, u32)| Call::Recv(Message { peer: peer(from), ..from }, Some(r));
    let irecvs: Vec<_> = receives.iter().zip(middle..).map(irecv).collect();
    let each = |calls: &dyn Fn(Message) -> Vec<Call>| -> Vec<Call> {
        receives.iter().flat_map(|&from| calls(from)).collect()
    };
    let probing =
        |calls| [isends.clone(), each(calls), vec![Call::Waitall((first..middle).collect())]];
    let posted = |last: Vec<Call>| [irecvs.clone(), isends.clone(), last];
    let received = vec![Call::Waitall((middle..end).collect())];
    let parts = match style {
        Style::Waitall | Style::Overlap | Style::Wildcard => posted(vec![Call::Waitall(all)]),
        Style::Waitany => posted(vec![Call::Waitany(all)]),
        Style::WaitEach => posted(all.iter().map(|&r| Call::Waitall(vec![r])).collect()),
        Style::Testall => posted(vec![Call::Testall(all, polling)]),
        Style::Cancel => {
            let nothing = Message { peer: ANY_PEER, tag: first as i32, comm, bytes: 8 };
            posted(vec![Call::Recv(nothing, Some(end)), Call::Waitall(all), Call::Cancel(end)])
        }
        Style::Send => [irecvs.clone(), send(Mode::Standard), received],
        Style::Ssend => [irecvs.clone(), send(Mode::Synchronous), received],
        Style::Bsend => [send(Mode::Buffered), each(&|from| vec![Call::Recv(from, None)]), vec![]],
        Style::Probe => probing(&|from| vec![Call::Probe(from, None), Call::Recv(from, None)]),
        Style::Iprobe => {
            probing(&|from| vec![Call::Probe(from, Some(polling)), Call::Recv(from, None)])
        }
        Style::Mprobe => probing(&|from| vec![Call::Mprobe(from), Call::Mrecv]),
        Style::Persistent => return vec![Call::Start(sends, receives, first), Call::Waitall(all)],
        Style::Alltoallv => return vec![Call::Alltoallv(comm, sends, receives)],
        Style::Sendrecv => {
            let call = |pair: (&Option<Message>, &Option<Message>)| match pair {
                (&Some(to), &Some(from)) => Some(Call::Sendrecv(to, from)),
                (&Some(to), None) => Some(Call::Send(Mode::Standard, to, None)),
                (None, &Some(from)) => Some(Call::Recv(from, None)),
                (None, None) => None,
            };
            return traffic.sends.iter().zip(&traffic.receives).filter_map(call).collect();
        }
    };
    parts.concat()
}

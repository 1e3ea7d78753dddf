//! Matches messages and collectives by MPI's rules, and says when each side of them is done.
//!
//! Calls arrive in order of time. Transfers go on whether or not their ranks are in MPI.

use std::collections::HashMap;

use fastrand::Rng;

use crate::machine::Link;
use crate::program::{ANY_PEER, ANY_TAG, Collective, Message, Mode, Pattern, Program};
use crate::{Fault, Machine};

/// One side of a message or collective.
pub(super) type Handle = usize;

/// Who makes a call, and when.
#[derive(Clone, Copy)]
pub(super) struct Caller {
    pub rank: u32,
    pub step: Option<u32>,
    pub time_ns: i64,
}

pub(super) struct Side {
    caller: Caller,
    /// Once a receive is matched, this is the message that it took.
    pub message: Option<Message>,
    pub done_ns: Option<i64>,
    /// For a probe, the send that it saw.
    seen: Option<Sent>,
}

#[derive(Clone, Copy)]
struct Sent {
    handle: Handle,
    from: Caller,
    message: Message,
    mode: Mode,
    number: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Intent {
    Receive,
    Probe,
    MatchedProbe,
}

#[derive(Default)]
struct Queues {
    unexpected: Vec<Sent>,
    posted: Vec<(Handle, Intent)>,
    /// How many messages its own rank has sent.
    sent: u64,
}

pub(super) struct Network<'a> {
    program: &'a Program,
    machine: &'a Machine,
    faults: &'a [Fault],
    pub sides: Vec<Side>,
    queues: Vec<Queues>,
    /// By communicator and rank, how many collectives it has entered.
    turns: HashMap<(usize, u32), u32>,
    /// By communicator and turn, the members' sides.
    instances: HashMap<(usize, u32), Vec<Option<Handle>>>,
    /// Ranks that have a side whose time became known.
    pub woken: Vec<u32>,
}

impl<'a> Network<'a> {
    pub fn new(program: &'a Program, machine: &'a Machine, faults: &'a [Fault]) -> Self {
        Self {
            program,
            machine,
            faults,
            sides: Vec::new(),
            queues: (0..program.ranks()).map(|_| Queues::default()).collect(),
            turns: HashMap::new(),
            instances: HashMap::new(),
            woken: Vec::new(),
        }
    }

    fn open(&mut self, caller: Caller, message: Option<Message>) -> Handle {
        self.sides.push(Side { caller, message, done_ns: None, seen: None });
        self.sides.len() - 1
    }

    fn finish(&mut self, handle: Handle, time_ns: i64) {
        self.sides[handle].done_ns = Some(time_ns);
        self.woken.push(self.sides[handle].caller.rank);
    }

    /// A message's scatter is drawn by its `number` among its rank's, so that it is the same wherever the ranks lie.
    fn link(&self, from: Caller, to: u32, number: u64) -> Link {
        let mut link = self.machine.link([from.rank, to], from.step, self.faults);
        let Machine { scatter_ns, seed, .. } = *self.machine;
        if scatter_ns > 0 && self.machine.node(from.rank) != self.machine.node(to) {
            let key = number << 32 ^ u64::from(from.rank) << 16 ^ u64::from(to);
            let share = 1. - Rng::with_seed(seed ^ key.wrapping_mul(0x9e37_79b9_7f4a_7c15)).f64();
            link.once_ns -= (scatter_ns as f64 * share.ln()) as i64;
        }
        link
    }

    fn is_eager(&self, message: Message) -> bool {
        message.bytes <= self.machine.eager_bytes
    }

    /// A buffered send is done when its buffer is free again.
    pub fn send(&mut self, from: Caller, mode: Mode, message: Message) -> Handle {
        self.queues[from.rank as usize].sent += 1;
        let number = self.queues[from.rank as usize].sent;
        let sent = Sent { handle: self.open(from, Some(message)), from, message, mode, number };
        if mode != Mode::Synchronous && self.is_eager(message) {
            self.finish(sent.handle, from.time_ns);
        }
        let posted = &self.queues[message.peer as usize].posted;
        let place = posted.iter().position(|&(handle, _)| self.takes(handle, &sent));
        let taken = place.is_some_and(|place| {
            let (handle, intent) = self.queues[message.peer as usize].posted.remove(place);
            self.meet(handle, intent, sent)
        });
        if !taken {
            self.queues[message.peer as usize].unexpected.push(sent);
        }
        sent.handle
    }

    pub fn post(&mut self, caller: Caller, intent: Intent, wanted: Message) -> Handle {
        let (handle, rank) = (self.open(caller, Some(wanted)), caller.rank as usize);
        match self.queues[rank].unexpected.iter().position(|sent| self.takes(handle, sent)) {
            Some(place) => {
                if self.meet(handle, intent, self.queues[rank].unexpected[place]) {
                    self.queues[rank].unexpected.remove(place);
                }
            }
            None => self.queues[rank].posted.push((handle, intent)),
        }
        handle
    }

    /// Receives the message that a matched probe took.
    pub fn receive_probed(&mut self, caller: Caller, probe: Handle) -> Handle {
        let handle = self.open(caller, None);
        self.meet(handle, Intent::Receive, self.sides[probe].seen.expect("the probe is done"));
        handle
    }

    pub fn cancel(&mut self, handle: Handle) {
        let rank = self.sides[handle].caller.rank as usize;
        self.queues[rank].posted.retain(|&(posted, _)| posted != handle);
    }

    fn takes(&self, handle: Handle, sent: &Sent) -> bool {
        self.sides[handle].message.is_some_and(|wanted| {
            wanted.comm == sent.message.comm
                && [ANY_PEER, sent.from.rank].contains(&wanted.peer)
                && [ANY_TAG, sent.message.tag].contains(&wanted.tag)
        })
    }

    /// Times a match, and says whether it takes the message. A large message goes by a request to
    /// send, a reply once the receive is posted, and then the data.
    fn meet(&mut self, handle: Handle, intent: Intent, sent: Sent) -> bool {
        let Sent { from, message, .. } = sent;
        let (link, eager) = (self.link(from, message.peer, sent.number), self.is_eager(message));
        let (latency_ns, bytes_ns) = (link.latency_ns, link.bytes_ns(message.bytes));
        let arrival_ns =
            from.time_ns + self.machine.call_ns + latency_ns + if eager { bytes_ns } else { 0 };
        let matched_ns = arrival_ns.max(self.sides[handle].caller.time_ns);
        self.sides[handle].message = Some(Message { peer: from.rank, ..message });
        self.sides[handle].seen = Some(sent);
        if intent != Intent::Receive {
            self.finish(handle, matched_ns);
        } else if eager {
            self.finish(handle, matched_ns);
            if sent.mode == Mode::Synchronous {
                self.finish(sent.handle, matched_ns + latency_ns);
            }
        } else {
            self.finish(sent.handle, matched_ns + latency_ns + bytes_ns);
            self.finish(handle, matched_ns + 2 * latency_ns + bytes_ns);
        }
        intent != Intent::Probe
    }

    pub fn enter(&mut self, caller: Caller, collective: Collective) -> Handle {
        let members = &self.program.communicators[collective.comm].members;
        let handle = self.open(caller, None);
        let turn = self.turns.entry((collective.comm, caller.rank)).or_default();
        *turn += 1;
        let key = (collective.comm, *turn);
        let mut sides = self.instances.remove(&key).unwrap_or_else(|| vec![None; members.len()]);
        sides[place(members, caller.rank)] = Some(handle);
        for (member, side) in sides.iter().enumerate() {
            if let Some(side) = side.filter(|&side| self.sides[side].done_ns.is_none())
                && let Some(time_ns) = self.leaves((collective, key.1), &sides, member)
            {
                self.finish(side, time_ns);
            }
        }
        if sides.contains(&None) {
            self.instances.insert(key, sides);
        }
        handle
    }

    /// When a member leaves a collective, if all that it needs have entered. Broadcasts and
    /// reductions go along a binomial tree, and gathers and scatters straight to the root.
    fn leaves(
        &self,
        (collective, turn): (Collective, u32),
        sides: &[Option<Handle>],
        member: usize,
    ) -> Option<i64> {
        let Collective { pattern, comm, root, bytes } = collective;
        let (members, count) = (&self.program.communicators[comm].members, sides.len());
        let entry = |member: usize| Some(self.sides[sides[member]?].caller);
        let own = entry(member)?;
        let hop = |from: usize, to: usize, bytes: u64| {
            let link =
                self.link(Caller { rank: members[from], ..own }, members[to], !u64::from(turn));
            2 * self.machine.call_ns + link.latency_ns + link.bytes_ns(bytes)
        };
        let latest = |mut among: std::ops::Range<usize>| {
            among.try_fold(own.time_ns, |time_ns, other| Some(time_ns.max(entry(other)?.time_ns)))
        };
        let distance_ns = |other: usize| {
            let link = self.machine.link([members[0], members[other]], own.step, self.faults);
            link.latency_ns + link.once_ns
        };
        // The member furthest from the first, up to this one. Where ranks fill the nodes in order, that is this one.
        let far = |last: usize| match self.machine.placement.is_empty() {
            true => last,
            false => (0..=last).max_by_key(|&other| distance_ns(other)).unwrap_or(last),
        };
        let rounds = i64::from(count.next_power_of_two().ilog2());
        let root = members.iter().position(|&rank| rank == root).unwrap_or(0);
        // Places in the tree count from the root. A parent lacks its child's lowest bit.
        let (own_place, member_at) =
            ((member + count - root) % count, |p: usize| (p + root) % count);
        let parent = |place: usize| place & (place - 1);
        match pattern {
            Pattern::Bcast => {
                let (mut place, mut way_ns, mut time_ns) = (own_place, 0, own.time_ns);
                while place != 0 {
                    way_ns += hop(member_at(parent(place)), member_at(place), bytes);
                    place = parent(place);
                    time_ns = time_ns.max(entry(member_at(place))?.time_ns + way_ns);
                }
                Some(time_ns)
            }
            Pattern::Reduce => {
                let below = if own_place == 0 { count } else { 2 * own_place - parent(own_place) };
                (own_place + 1..below.min(count)).rev().try_fold(
                    own.time_ns,
                    |time_ns, mut place| {
                        let mut arrival_ns = entry(member_at(place))?.time_ns;
                        while place != own_place {
                            arrival_ns += hop(member_at(place), member_at(parent(place)), bytes);
                            place = parent(place);
                        }
                        Some(time_ns.max(arrival_ns))
                    },
                )
            }
            Pattern::Gather if member == root => {
                Some(latest(0..count)? + hop(0, far(count - 1), bytes * count as u64))
            }
            Pattern::Gather => Some(own.time_ns),
            Pattern::Scatter if member == root => Some(own.time_ns),
            Pattern::Scatter => {
                Some(own.time_ns.max(entry(root)?.time_ns + hop(root, member, bytes)))
            }
            Pattern::Scan => Some(latest(0..member)? + rounds * hop(0, far(member), bytes)),
            Pattern::Allgather | Pattern::Alltoall => {
                let share = bytes * count as u64 / rounds.max(1) as u64;
                Some(latest(0..count)? + rounds * hop(0, far(count - 1), share))
            }
            Pattern::Barrier | Pattern::Fence => {
                Some(latest(0..count)? + rounds * hop(0, far(count - 1), 0))
            }
            Pattern::Allreduce => Some(latest(0..count)? + rounds * hop(0, far(count - 1), bytes)),
            Pattern::WriteAll => {
                let extra_ns: i64 = self.faults.iter().map(|it| it.extra_write_ns(own.step)).sum();
                // A file system has a network of its own, which no fault slows.
                let machine = Machine {
                    slow_node: None,
                    slow_switch: None,
                    placement: Vec::new(),
                    ..self.machine.clone()
                };
                let link = machine.link([members[0], members[count - 1]], None, &[]);
                let hop_ns = 2 * self.machine.call_ns + link.latency_ns + link.bytes_ns(bytes);
                Some(latest(0..count)? + rounds * hop_ns + WRITE_NS + extra_ns)
            }
        }
    }
}

/// The file system's time for a collective write.
const WRITE_NS: i64 = 80_000;

pub(super) fn place(members: &[u32], rank: u32) -> usize {
    members.iter().position(|&member| member == rank).expect("only members use a communicator")
}

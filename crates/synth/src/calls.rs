//! Times one rank's events in one phase, as planned or as they really happen.
//!
//! No call returns before the messages or members that it needs have set out and had their time.

use std::ops::Range;

use crate::draw::{draw, peaked};
use crate::machine::{Costs, EAGER_LIMIT_BYTES, Machine, Route};
use crate::mesh::{Link, Links};
use crate::phase::{Calls, Entries, Phase, Uneven, Work};

/// A call takes up to this much more or less than the machine says.
pub const CALL_NOISE_NS: i64 = 63;
/// The request of a send that stays open. Those of an exchange count from 0.
pub const OPEN_REQUEST: u64 = 1_000;
/// A polling loop's first pause. Each later one is three times as long as the one before.
const FIRST_PAUSE_NS: i64 = 2_000;

#[derive(Clone, Debug)]
pub enum Call {
    Irecv { peer: u32, request: u64 },
    Isend { peer: u32, request: u64 },
    Wait { requests: Range<u64> },
    Test { requests: Range<u64> },
    Pause,
    Send { peer: u32 },
    Recv { peer: u32 },
    Allreduce,
}

/// The timeline of the schedule, or with `IS_REAL` that of the trace.
#[derive(Clone, Copy, Debug)]
pub struct Timeline<'a, const IS_REAL: bool>(pub &'a Machine);

pub type Planned<'a> = Timeline<'a, false>;
pub type Real<'a> = Timeline<'a, true>;

/// When a rank entered a phase's calls, and its noise there.
#[derive(Clone, Copy)]
struct Entry {
    rank: u32,
    time_ns: i64,
    noise: u64,
}

impl Real<'_> {
    /// Runs the blocks that the schedule puts between `planned_ns` and the rank's planned entry,
    /// from `now_ns` on. Reports when each ends, and returns when the last does.
    #[inline]
    pub fn compute(
        self,
        (phase, work): (&Phase, &Work),
        rank: u32,
        planned_ns: i64,
        mut now_ns: i64,
        mut ended: impl FnMut(i64),
    ) -> i64 {
        let noise = phase.noise(rank);
        let total_ns = phase.planned_entry_ns(rank, noise) - planned_ns;
        let blocks = i64::from(work.blocks);
        let (mean_ns, wobble_ns) = match blocks {
            1 => (total_ns, 0),
            _ => (total_ns / blocks, work.spread_ns / blocks),
        };
        let stalls = phase.stalls_ns.iter().filter(|stall| stall.0 == rank);
        let mut stall_ns: i64 = stalls.map(|stall| stall.1).sum();
        let slowness = self.0.slowness(rank);
        let mut done_ns = 0;
        for block in 1..=blocks {
            let edge_ns = match block == blocks {
                true => total_ns,
                false => {
                    block * mean_ns + peaked(draw(noise, block as u64), wobble_ns) - wobble_ns / 2
                }
            };
            let length_ns = edge_ns - std::mem::replace(&mut done_ns, edge_ns);
            assert!(length_ns > 0, "the schedule leaves time for every block");
            let length_ns = slowness.map_or(length_ns, |by| (length_ns as f64 * by).round() as i64);
            now_ns = self.0.work(rank, now_ns, length_ns + std::mem::take(&mut stall_ns));
            ended(now_ns);
        }
        now_ns
    }
}

impl<const IS_REAL: bool> Timeline<'_, IS_REAL> {
    /// Makes the rank's calls. Reports when each returns, and returns when the last does.
    #[inline]
    pub fn calls(self, phase: &Phase, rank: u32, mut returned: impl FnMut(Call, i64)) -> i64 {
        let own = self.entry(phase, rank);
        let (last, end_ns) = match &phase.calls {
            Calls::None => return own.time_ns,
            Calls::Blocking(links) => return self.blocking(phase, links, own, returned),
            Calls::Open(links) if let [link] = links.sends(rank) => {
                let call = Call::Isend { peer: link.peer, request: OPEN_REQUEST };
                (call, self.call_start_ns(phase, own, 1))
            }
            Calls::Exchange(links) | Calls::Uneven(links, _) | Calls::Open(links) => {
                let (posts, ready_ns) = self.post(phase, links, own, &mut returned);
                if posts == 0 {
                    return own.time_ns;
                }
                let requests = 0..posts as u64;
                let call = match phase.calls {
                    Calls::Uneven(_, Uneven { polls: true, .. }) => {
                        let posted_ns = self.call_start_ns(phase, own, posts);
                        self.poll(phase, posted_ns..ready_ns, &mut returned);
                        Call::Test { requests }
                    }
                    _ => Call::Wait { requests },
                };
                (call, self.return_ns(phase, own, posts, ready_ns))
            }
            Calls::Close(opening) => {
                let Calls::Open(links) = &opening.calls else {
                    unreachable!("only what was opened is closed")
                };
                let posted_ns = self.entry(opening, rank).time_ns;
                let sent_ns = self.sent_ns(opening, (rank, links.sends(rank)[0]), posted_ns);
                let call = Call::Wait { requests: OPEN_REQUEST..OPEN_REQUEST + 1 };
                (call, self.return_ns(phase, own, 0, own.time_ns.max(sent_ns)))
            }
            Calls::Allreduce(_) => {
                let cost_ns = self.0.allreduce_ns(self.costs(phase), phase.members);
                let ready_ns = self.last_entry_ns(phase) + cost_ns;
                (Call::Allreduce, self.return_ns(phase, own, 0, ready_ns))
            }
        };
        returned(last, end_ns);
        end_ns
    }

    pub fn exit_ns(self, phase: &Phase, rank: u32) -> i64 {
        self.calls(phase, rank, |_, _| {})
    }

    /// Posts the rank's receives and sends. Returns their number, and when all are complete.
    #[inline]
    fn post(
        self,
        phase: &Phase,
        links: &Links,
        own: Entry,
        returned: &mut impl FnMut(Call, i64),
    ) -> (usize, i64) {
        let (mut posts, mut now_ns, mut ready_ns) = (0, own.time_ns, own.time_ns);
        for &link in links.receives(own.rank) {
            let sender_call = usize::from(link.peer_receives + link.peer_place);
            ready_ns = ready_ns.max(self.arrival_ns(phase, link, sender_call, now_ns));
            now_ns = self.call_start_ns(phase, own, posts + 1);
            returned(Call::Irecv { peer: link.peer, request: posts as u64 }, now_ns);
            posts += 1;
        }
        for &link in links.sends(own.rank) {
            ready_ns = ready_ns.max(self.sent_ns(phase, (own.rank, link), now_ns));
            now_ns = self.call_start_ns(phase, own, posts + 1);
            returned(Call::Isend { peer: link.peer, request: posts as u64 }, now_ns);
            posts += 1;
        }
        (posts, ready_ns.max(now_ns))
    }

    /// Fills a wait with failed tests and growing pauses. The last pause ends with the wait.
    fn poll(self, phase: &Phase, wait_ns: Range<i64>, returned: &mut impl FnMut(Call, i64)) {
        let (mut now_ns, mut pause_ns) = (wait_ns.start, FIRST_PAUSE_NS);
        while now_ns + self.costs(phase).call_ns < wait_ns.end {
            now_ns += self.costs(phase).call_ns;
            returned(Call::Test { requests: 0..0 }, now_ns);
            (now_ns, pause_ns) = (wait_ns.end.min(now_ns + pause_ns), 3 * pause_ns);
            returned(Call::Pause, now_ns);
        }
    }

    #[inline]
    fn blocking(
        self,
        phase: &Phase,
        links: &Links,
        own: Entry,
        mut returned: impl FnMut(Call, i64),
    ) -> i64 {
        let (mut calls, mut now_ns) = (0, own.time_ns);
        for link in links.sends(own.rank) {
            calls += 1;
            now_ns = self.call_start_ns(phase, own, calls);
            returned(Call::Send { peer: link.peer }, now_ns);
        }
        for &link in links.receives(own.rank) {
            let arrival_ns = self.arrival_ns(phase, link, link.peer_place.into(), now_ns);
            now_ns = self.return_ns(phase, own, calls, now_ns.max(arrival_ns));
            calls += 1;
            returned(Call::Recv { peer: link.peer }, now_ns);
        }
        now_ns
    }

    /// When a message has arrived whose receive was posted at `posted_ns`.
    #[inline]
    fn arrival_ns(self, phase: &Phase, link: Link, sender_call: usize, posted_ns: i64) -> i64 {
        let send_ns = self.call_start_ns(phase, self.entry(phase, link.peer), sender_call);
        let route = self.route(phase, link.peer, link);
        let left_ns = match phase.bytes_from(link.peer) <= EAGER_LIMIT_BYTES {
            true => send_ns + self.costs(phase).call_ns + route.transfer_ns,
            false => self.rendezvous_ns(phase, route, send_ns, posted_ns),
        };
        left_ns + route.latency_ns
    }

    /// When a send that was posted at `posted_ns` is complete.
    #[inline]
    fn sent_ns(self, phase: &Phase, (sender, link): (u32, Link), posted_ns: i64) -> i64 {
        if phase.bytes_from(sender) <= EAGER_LIMIT_BYTES {
            return posted_ns;
        }
        let receiver = self.entry(phase, link.peer);
        let receive_ns = self.call_start_ns(phase, receiver, link.peer_place.into());
        self.rendezvous_ns(phase, self.route(phase, sender, link), posted_ns, receive_ns)
    }

    /// When the last byte has left: the request meets the receive, and the answer comes back.
    fn rendezvous_ns(self, phase: &Phase, route: Route, send_ns: i64, receive_ns: i64) -> i64 {
        let met_ns = (send_ns + route.latency_ns).max(receive_ns) + self.costs(phase).call_ns;
        met_ns + route.latency_ns + route.transfer_ns
    }

    /// When the rank starts its next call, after `calls` that do not block.
    #[inline]
    fn call_start_ns(self, phase: &Phase, entry: Entry, calls: usize) -> i64 {
        if calls == 0 {
            return entry.time_ns;
        }
        let work_ns = calls as i64 * self.costs(phase).call_ns + self.noise_ns(phase, entry, calls);
        self.work(entry.rank, entry.time_ns, work_ns)
    }

    /// When a blocking call returns that had all it needed at `ready_ns`.
    #[inline]
    fn return_ns(self, phase: &Phase, entry: Entry, calls_before: usize, ready_ns: i64) -> i64 {
        let work_ns = self.costs(phase).call_ns + self.noise_ns(phase, entry, calls_before + 1);
        self.work(entry.rank, ready_ns, work_ns)
    }

    #[inline]
    fn noise_ns(self, phase: &Phase, entry: Entry, call: usize) -> i64 {
        let bits = entry.noise.rotate_right(7 * call as u32) as i64;
        ((bits & CALL_NOISE_NS) * self.costs(phase).noise_256ths) >> 8
    }

    #[inline]
    fn work(self, rank: u32, now_ns: i64, work_ns: i64) -> i64 {
        if IS_REAL { self.0.work(rank, now_ns, work_ns) } else { now_ns + work_ns }
    }

    #[inline]
    fn costs(self, phase: &Phase) -> &Costs {
        if IS_REAL { &phase.real_costs } else { &phase.planned_costs }
    }

    #[inline]
    fn route(self, phase: &Phase, sender: u32, link: Link) -> Route {
        let costs = self.costs(phase);
        let mut route = if link.is_on_node { costs.on_node } else { costs.off_node };
        if let Calls::Uneven(..) = phase.calls {
            let own_ns = route.transfer_ns * phase.bytes_from(sender) as i64 / phase.bytes as i64;
            route.transfer_ns = own_ns + phase.hold_ns(sender);
        }
        route
    }

    #[inline]
    fn entries(self, phase: &Phase) -> &Entries {
        match IS_REAL {
            true => phase.entries.get().expect("a phase is entered before its calls are made"),
            false => &Entries::Late { by_ns: 0 },
        }
    }

    #[inline]
    fn entry(self, phase: &Phase, rank: u32) -> Entry {
        let noise = phase.noise(rank);
        let time_ns = match self.entries(phase) {
            Entries::Late { by_ns } => phase.planned_entry_ns(rank, noise) + by_ns,
            Entries::Executed { times_ns, .. } => times_ns[rank as usize],
        };
        Entry { rank, time_ns, noise }
    }

    fn last_entry_ns(self, phase: &Phase) -> i64 {
        match self.entries(phase) {
            Entries::Late { by_ns } => phase.last_due_ns + by_ns,
            Entries::Executed { last_ns, .. } => *last_ns,
        }
    }
}

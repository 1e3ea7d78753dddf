//! Reads a library's habits from the sampled messages and collectives.
//!
//! One call that ended before a moment proves that it did not need it. A call that ended soon after
//! a moment that it had long waited for only suggests that it did.

use std::collections::{BTreeMap, BTreeSet};

use ripplecast_trace::{Collective, Op, RankId};

use super::{Call, Habits, Library, Moment, Pair, Reach, Seat, Shown, Side, Tree};
use super::{HABIT_WAITS, PAIRED_MEMBERS, SURELY_EAGER_BYTES, TELLING_NS, slow_transfer_ns};
use crate::read::{Role, SPARSE};
use crate::recipe::Communicator;
use crate::survey::{Sample, Survey};

/// The sizes of calls that did without a dependency, and of those that waited for it.
#[derive(Default)]
struct Sizes {
    free: Option<u64>,
    waits: Vec<u64>,
}

impl Sizes {
    fn shown(self) -> Shown {
        let waits = self.waits.iter().filter(|&&bytes| Some(bytes) > self.free).count() as u32;
        Shown { free_bytes: self.free, waits }
    }
}

#[derive(Default)]
struct Reader {
    habits: Habits,
    messages: [[Sizes; 3]; 2],
    collectives: BTreeMap<(Collective, bool, Moment), Sizes>,
}

impl Sample {
    fn time_ns(&self, moment: Moment) -> i64 {
        if moment == Moment::Post { self.posted_ns } else { self.moved_ns }
    }

    fn left_before(&self, time_ns: i64) -> bool {
        self.end_ns + TELLING_NS < time_ns
    }

    /// Whether it stayed from `ready_ns` until `time_ns`, longer than any transfer, and then soon left.
    pub fn waited_for(&self, time_ns: i64, ready_ns: i64) -> bool {
        let waited_ns = time_ns - self.start_ns.max(ready_ns);
        waited_ns > TELLING_NS + slow_transfer_ns(self.bytes)
            && (0..=waited_ns / 3).contains(&(self.end_ns - time_ns))
    }
}

impl Habits {
    /// The survey's samples are sorted.
    pub fn of(
        library: Library,
        (survey, meeting_ops): (&Survey, BTreeSet<Op>),
        rank_node: &[u32],
        comms: &[Communicator],
    ) -> Self {
        let is_one_node = rank_node.windows(2).all(|two| two[0] == two[1]);
        let shaped_members = if is_one_node { rank_node.len() as u32 } else { 0 };
        let habits = Self { library, shaped_members, meeting_ops, ..Self::default() };
        let mut reader = Reader { habits, ..Reader::default() };
        for halves in survey.samples.chunk_by(|a, b| a.key == b.key) {
            match halves {
                [send, receive] if send.role.sends() && receive.role == Role::Recv => {
                    let [from, to] = [send, receive].map(|it| rank_node[it.rank as usize]);
                    reader.message(send, receive, from != to);
                }
                [first, ..] if let Role::Collective(kind) = first.role => {
                    let is_member = |it: &&Sample| it.role == first.role && it.peer != SPARSE;
                    reader.collective(
                        kind,
                        &Vec::from_iter(halves.iter().filter(is_member)),
                        comms,
                    );
                }
                _ => {}
            }
        }
        let Reader { habits, messages, collectives } = reader;
        let messages = messages.map(|sides| sides.map(Sizes::shown));
        let collectives: BTreeMap<_, _> =
            collectives.into_iter().map(|(series, sizes)| (series, sizes.shown())).collect();
        let mut all = messages.iter().flatten().chain(collectives.values());
        let has_moves = library.needs_calls() || all.any(|shown| shown.waits >= HABIT_WAITS);
        Self { messages, collectives, has_moves, ..habits }
    }
}

impl Reader {
    fn message(&mut self, send: &Sample, receive: &Sample, off_node: bool) {
        let (path, bytes) = (usize::from(off_node), send.bytes);
        let side = match send.role {
            Role::Send => Side::Receiver,
            Role::SyncSend => Side::SyncReceiver,
            _ => return,
        };
        if side == Side::Receiver && send.end_ns < receive.posted_ns {
            let early = &mut self.habits.early_send_bytes[path];
            *early = bytes.max(*early);
        }
        let ready_ns = send.posted_ns.max(receive.posted_ns);
        if receive.has_request {
            let sizes = &mut self.messages[path][side as usize];
            // A post that finds its message may fetch it.
            let posted_ns = receive.posted_ns + receive.post_took_ns.unwrap_or(0);
            if send.left_before(receive.moved_ns) && posted_ns + TELLING_NS < send.posted_ns {
                sizes.free = sizes.free.max(Some(bytes));
            }
            sizes.waits.extend(send.waited_for(receive.moved_ns, ready_ns).then_some(bytes));
        }
        if send.has_request {
            let sizes = &mut self.messages[path][Side::Sender as usize];
            sizes.free = sizes.free.max(receive.left_before(send.moved_ns).then_some(bytes));
            let has_waited = receive.closes == 1 && receive.waited_for(send.moved_ns, ready_ns);
            sizes.waits.extend(has_waited.then_some(bytes));
        }
    }

    /// Rules out a shape that a member left too early for. With a shape, they are all ranks in order.
    fn check_shape(&mut self, call: Call, root: u32, moment: Moment, members: &[&Sample]) {
        let did_without = |waiter: &Sample, member: u32| {
            call.bytes > 0 && waiter.left_before(members[member as usize].time_ns(moment))
        };
        let is_left = |tree: Tree| {
            // Between two groups, some name no root.
            members.iter().any(|waiter| {
                waiter.peer != root
                    || tree.awaited(waiter.rank, moment).any(|it| did_without(waiter, it))
            })
        };
        let habits = &mut self.habits;
        if let Some(large) = habits.large_bcast(call, moment) {
            let leaves_early = |waiter: &&Sample| {
                (0..call.members).any(|it| it != root && did_without(waiter, it))
            };
            let tree = habits.tree(call, root, moment);
            if tree.map_or_else(|| members.iter().any(leaves_early), is_left) {
                habits.off_large.insert((large, call.has_request, moment));
            }
        }
        if habits.tree(call, root, moment).is_some_and(is_left) {
            habits.off_tree.insert((call.kind, call.has_request, moment));
        }
    }

    /// Notes whom each member left before. One that has no data may hold others when it has some.
    fn rule_out(&mut self, call: Call, moment: Moment, (order, root): (u64, u32), all: &[&Sample]) {
        if call.members > PAIRED_MEMBERS {
            return;
        }
        let has_data = |it: &&&Sample| it.bytes > 0 || call.kind == Collective::Barrier;
        // A post that finds its data there may do the work of a move.
        let is_downward = matches!(call.kind, Collective::Bcast | Collective::Scatter);
        let shows_move = |it: &Sample| {
            let feeds = |other: &&&Sample| !is_downward || it.rank == root || other.rank == root;
            let posted_ns = it.posted_ns + it.post_took_ns.unwrap_or(0);
            all.iter()
                .filter(feeds)
                .all(|other| other.rank == it.rank || other.posted_ns > posted_ns)
        };
        let shows = |it: &&&Sample| has_data(it) && (moment == Moment::Post || shows_move(it));
        let members = Vec::from_iter(all.iter().filter(shows));
        for waiter in all {
            let seat =
                Seat::of(Call { bytes: waiter.bytes, ..call }, moment, order, [root, waiter.rank]);
            for member in members.iter().filter(|it| waiter.end_ns < it.time_ns(moment)) {
                let ranks = self.habits.ruled_out.entry(seat).or_default();
                if let Err(at) = ranks.binary_search(&member.rank) {
                    ranks.insert(at, member.rank);
                }
            }
        }
    }

    fn collective(&mut self, kind: Collective, members: &[&Sample], comms: &[Communicator]) {
        let [first, _, ..] = members else { return };
        let Ok(comm) = comms.binary_search_by_key(&first.comm, |it| it.id) else { return };
        let (has_request, count) = (first.has_request, members.len() as u32);
        let is_rooted = matches!(
            kind,
            Collective::Bcast | Collective::Scatter | Collective::Gather | Collective::Reduce
        );
        let root = members.iter().copied().find(|it| is_rooted && it.rank == it.peer);
        let is_other = |it: &&Sample| root.is_none_or(|root| it.rank != root.rank);
        let takes_part = |it: &&Sample| !is_rooted || it.peer != RankId::NONE.0;
        let others = Vec::from_iter(members.iter().copied().filter(is_other).filter(takes_part));
        let Some(bytes) = others.iter().map(|it| it.bytes).max() else { return };
        let last_post_ns = members.iter().map(|it| it.posted_ns).max().unwrap_or(0);
        let root_rank = root.map_or(RankId::NONE.0, |it| it.rank);
        let Communicator { member_set, is_like_world, .. } = comms[comm];
        for moment in [Moment::Post, Moment::Move].into_iter().take(1 + usize::from(has_request)) {
            let series = (kind, has_request, moment);
            let spans_nodes = comms[comm].nodes > 1;
            let call =
                Call { kind, has_request, members: count, is_like_world, spans_nodes, bytes };
            let time_ns = |it: &Sample| it.time_ns(moment);
            self.check_shape(call, root_rank, moment, members);
            self.rule_out(call, moment, (comms[comm].order, root_rank), members);
            let mut note_apart = |waiter: Option<&Sample>, member: &Sample, bytes| {
                let waiter = waiter.map(|it| it.rank);
                let pair =
                    Pair { series, member_set, root: root_rank, waiter, member: member.rank };
                let free = self.habits.apart.entry(pair).or_default();
                *free = u64::max(*free, bytes);
            };
            if let Some(root) = root {
                for &other in others.iter().filter(|it| it.bytes > SURELY_EAGER_BYTES) {
                    for (waiter, member) in [(root, other), (other, root)] {
                        if waiter.end_ns < time_ns(member) {
                            note_apart(Some(waiter), member, other.bytes);
                        }
                    }
                }
            }
            let is_paired = moment == Moment::Post && count <= PAIRED_MEMBERS && root.is_some();
            for waiter in others.iter().filter(|_| is_paired) {
                for member in others.iter().filter(|it| waiter.end_ns < it.posted_ns) {
                    note_apart(Some(waiter), member, member.bytes);
                }
            }
            // Those that matter are the one that comes last, and the first two.
            let mut by_time = members.to_vec();
            by_time.sort_unstable_by_key(|it| (time_ns(it), it.rank));
            let last = by_time[by_time.len() - 1];
            let but_last = || by_time[..by_time.len() - 1].iter();
            let (is_free, has_waited) = match (self.habits.library.reach(call, moment, true), root)
            {
                (Some(Reach::Receivers), Some(root)) => {
                    let large = || others.iter().filter(|it| it.bytes == bytes);
                    let has_waited = large().any(|it| root.waited_for(time_ns(it), last_post_ns));
                    (large().all(|it| root.left_before(time_ns(it))), has_waited)
                }
                (Some(Reach::Root), Some(root)) => {
                    let large = || others.iter().filter(|it| it.bytes == bytes);
                    let has_waited = large().any(|it| it.waited_for(time_ns(root), last_post_ns));
                    (large().all(|it| it.left_before(time_ns(root))), has_waited)
                }
                (Some(Reach::All), _) if moment == Moment::Post => {
                    // Unless their number is a power of two, some members may leave early.
                    let mut early = but_last().map(|it| it.left_before(last.posted_ns));
                    (
                        if count.is_power_of_two() {
                            early.any(|it| it)
                        } else {
                            early.all(|it| it)
                        },
                        false,
                    )
                }
                (Some(Reach::All), _) => {
                    if but_last().all(|it| it.left_before(last.moved_ns)) {
                        note_apart(None, last, bytes);
                    }
                    // With more than one round, each member needs some other's move.
                    let is_free = by_time[0].left_before(by_time[1].moved_ns) && count > 2;
                    (is_free, but_last().any(|it| it.waited_for(last.moved_ns, last_post_ns)))
                }
                _ => continue,
            };
            let sizes = self.collectives.entry(series).or_default();
            sizes.free = sizes.free.max(is_free.then_some(bytes));
            sizes.waits.extend(has_waited.then_some(bytes));
        }
    }
}

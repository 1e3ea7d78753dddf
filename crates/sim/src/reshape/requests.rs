//! Follows a rank's transfers from the calls that post them to those that complete them, for a merge's [handshakes](super::handshake).

use ripplecast_tile::{Action, Completion, Edit, End};
use ripplecast_trace::{Op, RankId};

use super::editor::{Findings, Nodes};
use super::entry::{Edge, Entry, Node, Origin, Post, Vertex};
use super::handshake::{may_outgrow, stand_in};

/// The transfers of one call. Both nodes are of its shard.
#[derive(Clone, Debug, Hash)]
struct Posted {
    /// The number of its first, and how many it has.
    first: i64,
    count: u32,
    /// How many of them have yet to complete.
    left: u32,
    /// How many of its sends have completed, and how many it has.
    sends: [u32; 2],
    /// Whether the call completes them itself.
    blocks: bool,
    /// Its start, if it posts a receive, and if it starts a merged send.
    receive: Option<u32>,
    send: Option<u32>,
    /// Its clause, if it is in an exchange that is made, or else its phase.
    owner: Owner,
    /// How many exchanges that are made have begun since.
    age: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Owner {
    Clause(u8),
    Phase(i32),
}

impl Posted {
    /// A receive may stay open for the whole job. To keep it would give each window a state of its own, so it then counts as posted long before.
    fn is_kept(&self, phase: i32) -> bool {
        let is_recent = self.age < 2 && !matches!(self.owner, Owner::Phase(own) if phase - own > 1);
        self.left > 0 && (is_recent || self.send.is_some())
    }
}

/// A postponed call posts nothing. If a later exchange completes its receive, that counts as posted long before.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Requests {
    /// Ascending.
    all: Vec<Posted>,
    /// The number of the next transfer. It is 0 between windows.
    next: i64,
}

/// A node for the start of an entry.
pub(super) fn start_of(
    (entry, action): (&mut Entry, &Action),
    rank: RankId,
    nodes: &mut Nodes,
) -> u32 {
    entry.posts.get(Post::Receive).unwrap_or_else(|| {
        let id = nodes.add(Vertex::new(Origin::Post, rank, action.region)).id;
        entry.posts.set(Post::Receive, Some(id));
        id
    })
}

impl Requests {
    /// Takes the start of a rank's next entry.
    #[inline]
    pub fn begin(
        &mut self,
        (entry, action): (&mut Entry, &Action),
        rank: RankId,
        nodes: &mut Nodes,
    ) {
        let is_made = entry.edit == Edit::Merged;
        if is_made && entry.begins {
            self.all.iter_mut().for_each(|it| it.age = (it.age + 1).min(2));
            self.all.retain(|it| it.is_kept(entry.phase));
        }
        let (first, count) = (self.next, action.opens);
        self.next += i64::from(count);
        let receives = count > action.sends
            && match action.op {
                Op::Irecv | Op::Start => entry.edit != Edit::Postponed,
                Op::Recv | Op::Sendrecv => is_made,
                _ => false,
            };
        let receive = receives.then(|| start_of((entry, action), rank, nodes));
        let send =
            entry.posts.get(Post::Own).filter(|_| is_made && count > 0 && may_outgrow(action));
        if receive.or(send).is_some() {
            let owner =
                if is_made { Owner::Clause(entry.clause) } else { Owner::Phase(entry.phase) };
            let blocks = matches!(action.op, Op::Send | Op::Recv | Op::Sendrecv);
            self.all.push(Posted {
                first,
                count,
                left: count - action.detached,
                sends: [0, action.sends],
                blocks,
                receive,
                send,
                owner,
                age: 0,
            });
        }
    }

    /// Takes the end of that entry, with what it has `completed` if it is a wait or test. Gives where the receive of each of its
    /// messages was posted, and the stand-ins of its sends.
    ///
    /// A tile does not say which of one call's sends a wait completes. So only the last of those waits is sure to need the replies,
    /// and the high `end` has them in the first.
    #[inline]
    pub fn end(
        &mut self,
        (entry, action): (&Entry, &Action),
        completed: &[Completion],
        (shard, end, findings): (u32, Option<End>, &mut Findings),
    ) -> (Vec<Option<u32>>, Vec<Edge>) {
        let (mut posts, mut sends) = (Vec::new(), Vec::new());
        if action.has_residual() && entry.edit == Edit::Merged {
            let own = self.all.pop_if(|it| it.blocks);
            posts.extend(own.as_ref().map(|it| it.receive));
            sends.extend(own.and_then(|it| it.send));
        }
        let mut begun = Vec::new();
        for &Completion { back, has_message } in completed.iter().filter(|_| action.has_residual())
        {
            let number = self.next - 1 - i64::from(back);
            let at = self.all.partition_point(|it| it.first + i64::from(it.count) <= number);
            let own =
                self.all.get_mut(at).filter(|it| it.first <= number && it.is_kept(entry.phase));
            if has_message && entry.edit == Edit::Merged {
                posts.push(own.as_ref().and_then(|it| it.receive));
            }
            if let Some(own) = own {
                own.left -= 1;
                own.sends[0] += u32::from(!has_message);
                begun.extend((!has_message && entry.edit != Edit::Postponed).then_some(at));
            }
        }
        for at in begun {
            let Posted { sends: [done, all], left, send, .. } = &mut self.all[at];
            let is_last = done >= all || *left == 0;
            sends.extend(
                send.take_if(|_| findings.choose(end, |end| is_last || end == Some(End::High))),
            );
        }
        (posts, sends.into_iter().map(|id| stand_in(Node { shard, id })).collect())
    }

    /// Whether the exchange that a clause has made last has yet to complete a receive.
    pub fn has_receive_of(&self, clause: u8) -> bool {
        let is_open = |it: &Posted| it.left > 0 && it.age == 0 && it.receive.is_some();
        self.all.iter().any(|it| it.owner == Owner::Clause(clause) && is_open(it))
    }

    /// Ends a window, whose last entry has that phase.
    pub fn settle(&mut self, phase: i32) {
        self.all.retain(|it| it.is_kept(phase));
        self.all.iter_mut().for_each(|it| it.first -= self.next);
        self.next = 0;
    }

    /// For a window whose base is so much later.
    pub fn rebase(&mut self, by: i32) {
        for own in &mut self.all {
            if let Owner::Phase(phase) = &mut own.owner {
                *phase -= by;
            }
        }
    }

    pub fn ids(&mut self) -> impl Iterator<Item = &mut u32> {
        self.all.iter_mut().flat_map(|it| it.receive.iter_mut().chain(&mut it.send))
    }

    /// The sends whose stand-ins are yet to come.
    pub fn sends(&self) -> impl Iterator<Item = u32> {
        self.all.iter().filter_map(|it| it.send)
    }
}

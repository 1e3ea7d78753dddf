//! What the calls need that wait for a group's members: those that make a communicator among them,
//! and those of a window's epochs. Like messages, they match in order, and so are counted.

use ripplecast_trace::{CommId, Counter, Need, RankId};
use rustc_hash::FxHashMap;

use crate::communicators::{Communicators, hash};
use crate::posts::{Posts, Tallied};
use crate::wire::meeting;

/// Each member of a large group names so many of those after it, which keeps the reports linear.
const MOST_NAMED: usize = 64;
/// Threads come and go.
const MOST_THREADS: usize = 1024;

/// Each has lanes of its own.
#[derive(Clone, Copy)]
enum Answer {
    Leader,
    Post,
    Complete,
}

impl Answer {
    fn lane(self, comm: CommId, tag: i32) -> u16 {
        Counter::CALL_LANES * (1 + self as u16) + Counter::lane(comm, tag)
    }
}

pub struct Meetings {
    rank: RankId,
    /// What the last such call of each thread needs.
    calls: FxHashMap<u64, Vec<Need>>,
    /// By window: what its open access epoch needs, and its last exposure epoch.
    accesses: FxHashMap<u64, Vec<Need>>,
    exposures: FxHashMap<u64, Vec<Need>>,
}

impl Meetings {
    pub fn new(rank: RankId) -> Self {
        let (calls, accesses, exposures) = Default::default();
        Self { rank, calls, accesses, exposures }
    }

    pub fn needs(&self, thread: u64) -> &[Need] {
        self.calls.get(&thread).map_or(&[Need::UNKNOWN], Vec::as_slice)
    }

    /// MPI may put the wait for a post off until the first transfer.
    pub fn transfer_needs(&self) -> impl Iterator<Item = Need> {
        self.accesses.values().flatten().map(|&need| Need { is_certain: false, ..need })
    }

    /// Takes a `MEETING`.
    pub fn take(&mut self, kind: u32, words: &[u64], posts: &mut Posts, comms: &Communicators) {
        let &[thread, handle, tag, ref rest @ ..] = words else { return };
        let (own, comm) = (self.rank, comms.get(handle));
        let id = comm.map(|comm| comm.id);
        let mut answer = |rank, lane, gives: bool| {
            if gives {
                posts.add_one(Tallied::Messages(Counter::Sends(rank, lane)));
            }
            let count = posts.add_one(Tallied::Messages(Counter::Receives(rank, lane)));
            certain(Some(rank), Counter::Sends(own, lane), count)
        };
        let ranks = rest.iter().map(|&rank| RankId(rank as u32));
        let needs = match (kind, id, rest) {
            (meeting::GROUP, ..) => self.group(id, tag, rest, posts),
            (meeting::LEADERS, _, &[leader, bridge, other]) => {
                let leads = comm.is_some_and(|comm| u64::from(comm.members.place) == leader);
                let other = comms.get(bridge).filter(|_| leads).and_then(|bridge| {
                    let lane = Answer::Leader.lane(bridge.id, tag as i32);
                    Some(answer(bridge.world_rank(other as i32)?, lane, true))
                });
                // The rest of the other group is not known before the call has ended.
                other.into_iter().chain([Need::UNKNOWN]).collect()
            }
            (meeting::START, Some(id), _) => {
                let needs = ranks.map(|rank| answer(rank, Answer::Post.lane(id, 0), false));
                self.accesses.entry(handle).insert_entry(needs.collect()).get().clone()
            }
            (meeting::POST, Some(id), _) => {
                let lane = Answer::Complete.lane(id, 0);
                let needs = ranks.clone().map(|rank| answer(rank, lane, false)).collect();
                self.exposures.insert(handle, needs);
                give(posts, ranks, Answer::Post.lane(id, 0))
            }
            (meeting::COMPLETED, Some(id), _) => {
                let targets = self.accesses.remove(&handle).into_iter().flatten();
                give(posts, targets.filter_map(|need| need.rank), Answer::Complete.lane(id, 0))
            }
            (meeting::COMPLETE, Some(_), _) => {
                self.accesses.get(&handle).cloned().unwrap_or_default()
            }
            (meeting::WAIT, Some(_), _) => self.exposures.remove(&handle).unwrap_or_default(),
            _ => Vec::new(),
        };
        if self.calls.len() >= MOST_THREADS {
            self.calls.clear();
        }
        self.calls.insert(thread, needs);
    }

    fn group(&self, parent: Option<CommId>, tag: u64, all: &[u64], posts: &mut Posts) -> Vec<Need> {
        let mut all = all.to_vec();
        all.sort_unstable();
        let id = CommId(hash(&[parent.map_or(1, |id| id.0), tag, hash(&all)]));
        let count = posts.add_one(Tallied::Meetings(id));
        let need = |rank| certain(rank, Counter::Collectives(id), count);
        let (before, after) = all.split_at(all.partition_point(|&it| it <= self.rank.0.into()));
        let named = after.iter().chain(before).take(MOST_NAMED);
        let rest = Need { tag: Some(all.len() as i32), ..need(None) };
        named.map(|&rank| need(Some(RankId(rank as u32)))).chain([rest]).collect()
    }
}

fn certain(rank: Option<RankId>, counter: Counter, count: u64) -> Need {
    Need { rank, counter, count, is_certain: true, tag: None }
}

/// Counts a call that only answers others, and so needs nothing.
fn give(posts: &mut Posts, ranks: impl Iterator<Item = RankId>, lane: u16) -> Vec<Need> {
    ranks.for_each(|rank| _ = posts.add_one(Tallied::Messages(Counter::Sends(rank, lane))));
    Vec::new()
}

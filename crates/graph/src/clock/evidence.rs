//! What a sample of messages and collectives says about the ranks' clocks.
//!
//! Every message bounds the difference of two clocks. If its receiver was *waiting* for it, the bound
//! is nearly met, which is all that places a clock when messages go one way only.

use std::collections::{BTreeMap, BTreeSet};

use petgraph::unionfind::UnionFind;
use ripplecast_trace::{Collective, RankId};

use super::slack::SLOW_NS_PER_BYTE;
use super::{DRIFT_BITS, Line, MAX_DRIFT};
use crate::read::{Role, SPARSE};
use crate::survey::{Sample, binds, synchronises};

/// A shorter receive may just have been copying.
pub(super) const BLOCKED_NS: i64 = 20_000;
/// No network takes this long for a small message, or this long for each byte.
pub(super) const IMPLAUSIBLE_NS: i64 = 1_000_000;
const IMPLAUSIBLE_NS_PER_BYTE: i64 = 100;
/// So many messages of a pair must all be that slow.
const IMPLAUSIBLE_MESSAGES: usize = 4;

#[derive(Clone, Copy)]
pub(super) struct Message {
    pub from: u32,
    pub to: u32,
    pub sent_ns: i64,
    pub received_ns: i64,
    /// Whether its receive ended as it arrived.
    pub awaited: bool,
    pub bytes: u64,
    /// How many like it may have gone first, itself included: those of one collective.
    pub transfers: u32,
    /// Of its receive.
    role: Role,
    /// The length of the receiving call, and whether it closed nothing else.
    pub call_ns: i64,
    alone: bool,
    /// When the call that closed its send ended.
    released_ns: i64,
}

/// A call that ends before its cause starts.
pub(super) struct EarlyEnd {
    pub rank: u32,
    /// On the job's clock.
    pub end_ns: i64,
    pub early_ns: i64,
}

/// The sampled facts.
pub(crate) struct Evidence<'a> {
    /// By receiver, sender and time.
    pub(super) messages: Vec<Message>,
    pub(super) meetings: Vec<&'a [Sample]>,
    /// Whether a call ends too early that no empty part of a collective could have let go.
    pub(super) has_proof: bool,
}

fn same_pair(a: &Message, b: &Message) -> bool {
    (a.from, a.to) == (b.from, b.to)
}

/// Whether the ends of these receives follow their sends rather than their own starts.
fn follow_their_sends(blocked: &[&mut Message]) -> bool {
    let change = |of: fn(&Message) -> i64| -> i128 {
        blocked.windows(2).map(|two| i128::from(of(two[0]).abs_diff(of(two[1])))).sum()
    };
    2 * change(|it| it.received_ns - it.sent_ns) <= change(|it| it.call_ns)
}

/// Whether, from turn to turn, the members' exits keep their distances far better than their entries.
fn leave_together(turns: &[&[Sample]]) -> bool {
    if turns.len() < IMPLAUSIBLE_MESSAGES {
        return false;
    }
    let moved = |[from, to]: [&[Sample]; 2], member: usize, of: fn(&Sample) -> i64| {
        let elapsed = |member: usize| i128::from(of(&to[member])) - i128::from(of(&from[member]));
        (elapsed(member) - elapsed(0), elapsed(0))
    };
    let change = |of: fn(&Sample) -> i64| -> i128 {
        let of_member = |member: usize| -> i128 {
            // A steady drift moves exits apart too, and by much over a long pause between two turns.
            let (rise, run) = moved([turns[0], turns[turns.len() - 1]], member, |it| it.end_ns);
            let drift =
                ((rise << DRIFT_BITS) / run.max(1)).clamp((-MAX_DRIFT).into(), MAX_DRIFT.into());
            let each = turns.windows(2).map(|two| moved([two[0], two[1]], member, of));
            each.map(|(rise, run)| (rise - ((run * drift) >> DRIFT_BITS)).abs()).sum()
        };
        (1..turns[0].len()).map(of_member).sum()
    };
    4 * change(|it| it.end_ns) < change(|it| it.posted_ns)
}

/// Whether a member with the same share as all others left too early, by no more than most turns' exits lie apart.
fn are_skewed(turns: &[&[Sample]]) -> bool {
    let after_first_exit_ns = |members: &[Sample], of: fn(&Sample) -> i64| {
        let first_ns = members.iter().map(|it| it.end_ns).min().unwrap_or(0);
        members.iter().map(|it| of(it) - first_ns).max().unwrap_or(0)
    };
    let dense = turns.iter().filter(|all| all.iter().all(|it| it.bytes == all[0].bytes.max(1)));
    let early_ns = dense.map(|all| after_first_exit_ns(all, |it| it.posted_ns)).max().unwrap_or(0);
    let apart = turns.iter().filter(|all| 2 * after_first_exit_ns(all, |it| it.end_ns) >= early_ns);
    early_ns > 0 && 2 * apart.count() >= turns.len()
}

/// Whether the members leave `meetings` far closer together than these turns, both early and late in the job.
fn are_vouched_for(turns: &[&[Sample]], meetings: &[&[Sample]]) -> bool {
    let middle = turns[turns.len() / 2];
    let ranks = BTreeSet::from_iter(middle.iter().map(|it| it.rank));
    let exits_ns = |members: &[Sample]| {
        let own = members.iter().filter(|it| ranks.contains(&it.rank)).map(|it| it.end_ns);
        own.clone().min().zip(own.clone().max()).filter(|_| own.count() == ranks.len())
    };
    let Some((first_ns, last_ns)) = exits_ns(middle) else { return false };
    let all = Vec::from_iter(meetings.iter().filter_map(|members| exits_ns(members)));
    let close = all.iter().filter(|it| 4 * (it.1 - it.0) < last_ns - first_ns);
    2 * close.clone().count() > all.len()
        && [true, false]
            .iter()
            .all(|&is_early| close.clone().any(|it| (it.0 < first_ns) == is_early))
}

/// The data of a scan, or of a collective with a root, goes one way, as messages do.
fn one_way_messages(members: &[Sample]) -> Vec<Message> {
    let Role::Collective(kind) = members[0].role else { return Vec::new() };
    let root = members.iter().find(|member| member.peer == member.rank);
    // Across two groups, the root's companions name no root and take no part.
    let others = members.iter().filter(|it| ![it.rank, RankId::NONE.0].contains(&it.peer));
    let pairs: Vec<_> = match (kind, root) {
        _ if members.iter().any(|member| member.bytes == 0) => Vec::new(),
        (Collective::Bcast | Collective::Scatter, Some(root)) => {
            others.map(|other| (root, other)).collect()
        }
        (Collective::Reduce | Collective::Gather, Some(root)) => {
            others.map(|other| (other, root)).collect()
        }
        (Collective::Scan, _) => {
            let mut order: Vec<_> = members.iter().collect();
            order.sort_by_key(|member| (member.peer, member.rank));
            order.windows(2).map(|two| (two[0], two[1])).collect()
        }
        _ => Vec::new(),
    };
    // With several sources, the length of a call does not show that it waited for any one of them.
    let has_one_source =
        matches!(kind, Collective::Bcast | Collective::Scatter) || members.len() == 2;
    let transfers = pairs.len() as u32;
    // Nor does it if a member that found the data there came just before its end. That one may have passed it on.
    let late = pairs.iter().map(|pair| pair.1).filter(|it| it.end_ns - it.start_ns <= BLOCKED_NS);
    let mut late_ns = Vec::from_iter(late.map(|member| member.start_ns));
    late_ns.sort_unstable();
    let may_be_relayed = |to: &Sample| {
        let before = late_ns[..late_ns.partition_point(|&ns| ns < to.end_ns)].last();
        to.end_ns - to.start_ns > BLOCKED_NS
            && before.is_some_and(|&ns| to.end_ns - ns < IMPLAUSIBLE_NS)
    };
    let message = |(from, to)| match Message::between(from, to) {
        message if has_one_source && !may_be_relayed(to) => Message { transfers, ..message },
        message => Message { call_ns: 0, transfers, ..message },
    };
    pairs.into_iter().map(message).collect()
}

/// The pairs of a sparse all-to-all. Its halves are sorted by role, and then by rank.
fn sparse_messages(halves: &[Sample]) -> impl Iterator<Item = Message> {
    let members =
        &halves[..halves.partition_point(|half| matches!(half.role, Role::Collective(_)))];
    halves.iter().filter(|half| half.role == Role::From).filter_map(|receive| {
        let sender = members.binary_search_by_key(&receive.peer, |member| member.rank).ok()?;
        Some(Message { bytes: receive.bytes, ..Message::between(&members[sender], receive) })
    })
}

impl<'a> Evidence<'a> {
    /// `samples` are sorted.
    pub fn of(samples: &'a [Sample]) -> Self {
        Self::new(samples, false)
    }

    /// The same, once the clocks are known to be wrong.
    pub fn for_repair(samples: &'a [Sample]) -> Self {
        Self::new(samples, true)
    }

    fn new(samples: &'a [Sample], is_wrong: bool) -> Self {
        let (mut messages, mut meetings, mut loose) = (Vec::new(), Vec::new(), Vec::new());
        let meets = |member: &Sample| match member.role {
            Role::Collective(kind) => synchronises(kind) && binds(kind, member.bytes),
            _ => false,
        };
        let may_meet = |member: &Sample| match member.role {
            Role::Collective(kind) => synchronises(kind) && member.peer != SPARSE,
            _ => false,
        };
        for same in samples.chunk_by(|a, b| a.key == b.key) {
            match same {
                _ if let Some(send) = same.iter().find(|half| half.role.sends()) => {
                    let receives = same.iter().filter(|half| half.rank != send.rank);
                    // A probe sees the message before its receive does.
                    let first = receives.clone().min_by_key(|half| half.end_ns);
                    messages.extend(first.map(|first| Message::between(send, first)));
                    // A synchronous send ends after its receive was posted, as if that had replied.
                    if is_wrong && send.role == Role::SyncSend && send.closes > 0 {
                        let reply = |half| Message { call_ns: 0, ..Message::between(half, send) };
                        messages.extend(receives.filter(|half| half.role == Role::Recv).map(reply));
                    }
                }
                [_, _, ..] if same.iter().all(meets) => meetings.push(same),
                [_, _, ..] if same.iter().all(may_meet) => loose.push(same),
                _ => {
                    messages.extend(one_way_messages(same).into_iter().chain(sparse_messages(same)))
                }
            }
        }
        messages.sort_by_key(|message| (message.to, message.from, message.sent_ns));
        for inbox in messages.chunk_by_mut(|a, b| a.to == b.to) {
            let has_one_sender = inbox[0].from == inbox[inbox.len() - 1].from;
            for pair in inbox.chunk_by_mut(same_pair) {
                let blocks =
                    |it: &&mut Message| (it.alone || has_one_sender) && it.call_ns > BLOCKED_NS;
                let blocked: Vec<_> = pair.iter_mut().filter(blocks).collect();
                let awaited = follow_their_sends(&blocked);
                blocked.into_iter().for_each(|message| message.awaited = awaited);
            }
        }
        let mut evidence = Self { messages, meetings, has_proof: false };
        evidence.has_proof = evidence.violations(&[]).0 > 0;
        evidence.admit(loose, is_wrong);
        evidence
    }

    /// Takes in collectives that MPI lets a member leave early, where their members are seen to leave
    /// together. By a small margin, they show a wrong clock only if all members have equal shares.
    fn admit(&mut self, mut loose: Vec<&'a [Sample]>, is_wrong: bool) {
        let (is_wrong, binding) = (is_wrong || self.has_proof, self.meetings.len());
        let ranks = |members: &'a [Sample]| members.iter().map(|member| member.rank);
        loose.sort_by(|a, b| ranks(a).cmp(ranks(b)).then(a[0].end_ns.cmp(&b[0].end_ns)));
        for turns in loose.chunk_by(|a, b| ranks(a).eq(ranks(b))) {
            let is_far_out = |members: &&[Sample]| {
                let last_entry = members.iter().map(|member| member.posted_ns).max().unwrap_or(0);
                members.iter().any(|member| member.end_ns < last_entry - IMPLAUSIBLE_NS)
            };
            if leave_together(turns)
                && (is_wrong
                    || (turns.iter().all(is_far_out) || are_skewed(turns))
                        && !are_vouched_for(turns, &self.meetings[..binding]))
            {
                self.meetings.extend(turns);
            }
        }
    }

    /// How many calls end before their cause starts, and by how much in all.
    pub fn violations(&self, lines: &[Line]) -> (u64, i128) {
        let early = self.early_ends(|rank, local_ns| at(lines, rank, local_ns));
        early.fold((0, 0), |(count, sum), end| (count + 1, sum + i128::from(end.early_ns)))
    }

    /// Those calls, if `on_job` converts a rank's times.
    pub(super) fn early_ends(
        &self,
        on_job: impl Fn(u32, i64) -> i64 + Copy,
    ) -> impl Iterator<Item = EarlyEnd> {
        let end = move |rank, local_ns, cause_ns: i64| {
            let end_ns = on_job(rank, local_ns);
            EarlyEnd { rank, end_ns, early_ns: cause_ns.saturating_sub(end_ns) }
        };
        let messages = self.messages.iter();
        let receives =
            messages.map(move |it| end(it.to, it.received_ns, on_job(it.from, it.sent_ns)));
        let exits = self.meetings.iter().flat_map(move |members| {
            let last = members.iter().map(|member| on_job(member.rank, member.posted_ns)).max();
            members.iter().map(move |member| end(member.rank, member.end_ns, last.unwrap_or(0)))
        });
        receives.chain(exits).filter(|end| end.early_ns > 0)
    }

    pub fn has_implausible_flights(&self, lines: &[Line]) -> bool {
        self.implausible_flights(lines).next().is_some()
    }

    /// Senders and receivers, with their quickest flight, of which the receiver seems ahead, though
    /// that breaks no bound: it waits for messages that were all sent long before. Collectives would
    /// have shown a wrong clock.
    pub fn implausible_flights(&self, lines: &[Line]) -> impl Iterator<Item = (u32, u32, i64)> {
        let if_implausible = |pair: &[Message]| {
            let flight_ns = pair.iter().map(|it| it.flight_ns(lines)).min().unwrap_or(0);
            // Each kind of call has its own length when it does not wait.
            let mut calls_ns = BTreeMap::new();
            for it in pair {
                let least_ns = calls_ns.entry(it.role).or_insert(it.call_ns);
                *least_ns = it.call_ns.min(*least_ns);
            }
            // A rank that merely lags, and is held up inside a receive, gets that message later.
            let was_due = |it: &Message| {
                let waited_ns = it.call_ns - calls_ns[&it.role];
                it.awaited
                    && waited_ns > BLOCKED_NS
                    && it.flight_ns(lines) - flight_ns < waited_ns / 4
            };
            // Nor is it held up in most receives of a known size, long after their sender has been
            // in MPI again, for a later message.
            let is_held = |two: &&[Message]| {
                let (it, later) = (&two[0], &two[1]);
                let began_ns = at(lines, it.to, it.received_ns) - it.call_ns;
                it.awaited
                    && it.bytes > 0
                    && it.is_too_long(it.call_ns)
                    && it.is_too_long(began_ns - at(lines, it.from, it.released_ns))
                    && it.is_too_long(began_ns - at(lines, it.from, later.sent_ns))
            };
            let is_implausible = pair.iter().any(was_due)
                || 2 * pair.windows(2).filter(is_held).count() > pair.len();
            is_implausible.then_some((pair[0].from, pair[0].to, flight_ns))
        };
        self.slow_pairs(lines).filter_map(if_implausible)
    }

    /// For each rank, one that stands for all whose clocks the meetings tie to its own.
    pub(super) fn groups(&self) -> impl Fn(u32) -> u32 + use<> {
        connect(self.met())
    }

    /// The same, if the quickest message of a pair also ties their clocks where it is as quick as a
    /// network is. With a wrong clock, that would be a coincidence.
    pub(super) fn groups_with_quick_messages(&self) -> impl Fn(u32) -> u32 + use<> {
        let is_quick = |it: &Message| it.flight_ns(&[]) <= IMPLAUSIBLE_NS;
        let quick = self.pairs().filter(|pair| pair.iter().any(is_quick));
        connect(self.met().chain(quick.map(|pair| (pair[0].from, pair[0].to))))
    }

    pub(super) fn pair(&self, from: u32, to: u32) -> &[Message] {
        let first = self.messages.partition_point(|it| (it.to, it.from) < (to, from));
        let rest = &self.messages[first..];
        &rest[..rest.partition_point(|it| (it.to, it.from) == (to, from))]
    }

    /// Whether replies speak for a receiver's clock: were it ahead, none could be quick either. Only
    /// waits that all end the same time after their sends outweigh that, since among thousands of
    /// pairs a few that follow them roughly are chance.
    pub(super) fn replies_vouch(&self, from: u32, to: u32, flight_ns: i64) -> bool {
        let is_due = |it: &&Message| it.awaited && it.flight_ns(&[]) - flight_ns < flight_ns / 100;
        !self.pair(to, from).is_empty()
            && self.pair(from, to).iter().filter(is_due).count() < IMPLAUSIBLE_MESSAGES
    }

    pub(super) fn pairs(&self) -> impl Iterator<Item = &[Message]> {
        self.messages.chunk_by(same_pair)
    }

    pub(super) fn met(&self) -> impl Iterator<Item = (u32, u32)> {
        let neighbours = self.meetings.iter().flat_map(|members| members.windows(2));
        neighbours.map(|two| (two[0].rank, two[1].rank))
    }

    /// The messages of each pair of ranks whose receives all end long after their sends, if no
    /// collectives tie their clocks.
    fn slow_pairs(&self, lines: &[Line]) -> impl Iterator<Item = &[Message]> {
        let group = self.groups();
        self.pairs().filter(move |pair| {
            group(pair[0].from) != group(pair[0].to)
                && pair.len() >= IMPLAUSIBLE_MESSAGES
                && pair.iter().all(|it| it.is_too_long(it.flight_ns(lines)))
        })
    }

    /// Senders and receivers of which the receiver may be ahead, and by how much at most.
    pub fn leeways(&self) -> impl Iterator<Item = (u32, u32, i64)> {
        let least_ns = |pair: &[Message]| pair.iter().map(|it| it.flight_ns(&[])).min();
        // A message in the other direction bounds the clock from its other side.
        let group = self.groups();
        let way = move |pair: &[Message]| (group(pair[0].from), group(pair[0].to));
        let ways = BTreeSet::from_iter(self.pairs().map(&way));
        let is_one_way = move |pair: &&[Message]| {
            let (from, to) = way(pair);
            !ways.contains(&(to, from))
        };
        self.slow_pairs(&[])
            .filter(is_one_way)
            .filter_map(move |it| Some((it[0].from, it[0].to, least_ns(it)?)))
    }
}

impl Message {
    fn between(send: &Sample, receive: &Sample) -> Self {
        Self {
            from: send.rank,
            to: receive.rank,
            sent_ns: send.posted_ns,
            received_ns: receive.end_ns,
            awaited: false,
            bytes: send.bytes,
            transfers: 1,
            role: receive.role,
            call_ns: receive.end_ns - receive.start_ns,
            alone: receive.closes == 1,
            released_ns: send.end_ns,
        }
    }

    /// Whether its receive did more than copy it.
    pub fn has_waited(&self) -> bool {
        let copy_ns = (self.bytes as f64 * SLOW_NS_PER_BYTE) as i64;
        self.awaited && self.call_ns > copy_ns.saturating_add(BLOCKED_NS)
            || self.alone && self.is_too_long(self.call_ns)
    }

    /// Whether no network needs so long for it.
    fn is_too_long(&self, ns: i64) -> bool {
        ns > self.slowest_ns()
    }

    pub fn slowest_ns(&self) -> i64 {
        (self.bytes as i64).saturating_mul(IMPLAUSIBLE_NS_PER_BYTE).saturating_add(IMPLAUSIBLE_NS)
    }

    fn flight_ns(&self, lines: &[Line]) -> i64 {
        at(lines, self.to, self.received_ns) - at(lines, self.from, self.sent_ns)
    }
}

/// For each rank, one that stands for all to which these pairs lead from it.
pub(super) fn connect(pairs: impl Iterator<Item = (u32, u32)>) -> Box<dyn Fn(u32) -> u32> {
    let mut groups = UnionFind::new_empty();
    for (a, b) in pairs {
        (groups.len()..=a.max(b) as usize).for_each(|_| _ = groups.new_set());
        groups.union(a, b);
    }
    let groups = groups.into_labeling();
    Box::new(move |rank| groups.get(rank as usize).copied().unwrap_or(rank))
}

fn at(lines: &[Line], rank: u32, time_ns: i64) -> i64 {
    lines.get(rank as usize).map_or(time_ns, |line| line.apply(time_ns))
}

//! Gives the ranks of a node one clock, wherever that explains the trace.
//!
//! They mostly do read the same one. Estimating it once uses the bounds of them all, and keeps the
//! times within a node exact. Each rank gets a clock of its own only if causality demands it.

use std::collections::BTreeMap;

use super::Clock;
use super::estimate::clocks;
use super::evidence::{Evidence, Message};
use crate::survey::Sample;

/// One jump back can put so many of two ranks' calls out of order, though they read one clock.
const DISORDERED_CALLS: usize = 4;

/// One clock for each rank, or `None` if no offsets and drifts make things better.
pub(crate) fn estimate(evidence: &Evidence, hosts: &[Option<String>]) -> Option<Vec<Clock>> {
    let (node_of, nodes) = numbered(hosts);
    let explains = |clocks: &Vec<Clock>| {
        evidence.early_ends(|rank, ns| clocks[rank as usize].converted(ns)).next().is_none()
            && !evidence.has_implausible_flights(&Vec::from_iter(clocks.iter().map(Clock::trend)))
    };
    let by_node = || {
        let own = clocks(&Joined::of(evidence, &node_of).evidence(), nodes as u32)?;
        Some(node_of.iter().map(|&node| own[node as usize].clone()).collect())
    };
    let shared = (nodes < hosts.len()).then(by_node);
    shared.flatten().filter(explains).or_else(|| clocks(evidence, hosts.len() as u32))
}

/// Each rank's node, and how many there are.
fn numbered(hosts: &[Option<String>]) -> (Vec<u32>, usize) {
    let mut numbers = BTreeMap::new();
    let number = |host| {
        let next = numbers.len() as u32;
        *numbers.entry(host).or_insert(next)
    };
    (hosts.iter().map(number).collect(), numbers.len())
}

/// Evidence in which the ranks that read one clock stand as one.
pub(super) struct Joined {
    messages: Vec<Message>,
    meetings: Vec<Vec<Sample>>,
    has_proof: bool,
}

impl Joined {
    /// For each rank, the number of its clock. That is its node's, unless calls within some node are out of order.
    pub fn clocks(evidence: &Evidence, hosts: &[Option<String>]) -> Vec<u32> {
        let (node_of, nodes) = numbered(hosts);
        let is_disordered = |pair: &[Message]| {
            node_of[pair[0].from as usize] == node_of[pair[0].to as usize]
                && pair.iter().filter(|it| it.received_ns < it.sent_ns).count() > DISORDERED_CALLS
        };
        let mut early = vec![0; nodes];
        for node in evidence.meetings.iter().flat_map(|members| join(members, &node_of)) {
            early[node.rank as usize] += usize::from(node.end_ns < node.posted_ns);
        }
        let is_shared = nodes > 1
            && !evidence.pairs().any(is_disordered)
            && early.iter().all(|&count| count <= DISORDERED_CALLS);
        if is_shared { node_of } else { (0..hosts.len() as u32).collect() }
    }

    pub fn of(evidence: &Evidence, clock_of: &[u32]) -> Self {
        let clock = |rank: u32| clock_of[rank as usize];
        let mut messages: Vec<Message> = evidence.messages.clone();
        messages.iter_mut().for_each(|it| (it.from, it.to) = (clock(it.from), clock(it.to)));
        messages.retain(|message| message.from != message.to);
        messages.sort_by_key(|message| (message.to, message.from, message.sent_ns));
        let meetings = evidence.meetings.iter().map(|members| join(members, clock_of));
        let meetings = meetings.filter(|members| members.len() > 1).collect();
        Self { messages, meetings, has_proof: evidence.has_proof }
    }

    pub fn evidence(&self) -> Evidence<'_> {
        let meetings = self.meetings.iter().map(Vec::as_slice).collect();
        Evidence { messages: self.messages.clone(), meetings, has_proof: self.has_proof }
    }
}

/// A node enters a meeting with its last rank, and leaves it with its first.
fn join(members: &[Sample], clock_of: &[u32]) -> Vec<Sample> {
    let mut joined = BTreeMap::<u32, Sample>::new();
    for member in members {
        let rank = clock_of[member.rank as usize];
        let whole = joined.entry(rank).or_insert(Sample { rank, ..*member });
        whole.posted_ns = whole.posted_ns.max(member.posted_ns);
        whole.end_ns = whole.end_ns.min(member.end_ns);
    }
    joined.into_values().collect()
}

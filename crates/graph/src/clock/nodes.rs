//! Gives the ranks of a node one clock, wherever that explains the trace.
//!
//! They mostly do read the same one. Estimating it once uses the bounds of them all, and keeps the
//! times within a node exact. Each rank gets a clock of its own only if causality demands it.

use std::collections::BTreeMap;

use super::Clock;
use super::estimate::clocks;
use super::evidence::{Evidence, Message};
use crate::survey::Sample;

/// One clock for each rank, or `None` if no offsets and drifts make things better.
pub(crate) fn estimate(evidence: &Evidence, hosts: &[Option<String>]) -> Option<Vec<Clock>> {
    let mut numbers = BTreeMap::new();
    let number = |host| {
        let next = numbers.len() as u32;
        *numbers.entry(host).or_insert(next)
    };
    let node_of: Vec<u32> = hosts.iter().map(number).collect();
    let explains = |clocks: &Vec<Clock>| {
        evidence.early_ends(|rank, ns| clocks[rank as usize].converted(ns)).next().is_none()
            && !evidence.has_implausible_flights(&Vec::from_iter(clocks.iter().map(Clock::trend)))
    };
    let shared = (numbers.len() < hosts.len()).then(|| by_node(evidence, &node_of, numbers.len()));
    shared.flatten().filter(explains).or_else(|| clocks(evidence, hosts.len() as u32))
}

fn by_node(evidence: &Evidence, node_of: &[u32], nodes: usize) -> Option<Vec<Clock>> {
    let node = |rank: u32| node_of[rank as usize];
    let mut messages: Vec<Message> = evidence.messages.clone();
    messages.iter_mut().for_each(|it| (it.from, it.to) = (node(it.from), node(it.to)));
    messages.retain(|message| message.from != message.to);
    messages.sort_by_key(|message| (message.to, message.from, message.sent_ns));
    // A node enters a meeting with its last rank, and leaves it with its first.
    let join = |members: &&[Sample]| {
        let mut joined = BTreeMap::<u32, Sample>::new();
        for member in *members {
            let rank = node(member.rank);
            let whole = joined.entry(rank).or_insert(Sample { rank, ..*member });
            whole.posted_ns = whole.posted_ns.max(member.posted_ns);
            whole.end_ns = whole.end_ns.min(member.end_ns);
        }
        joined.into_values().collect()
    };
    let joined: Vec<Vec<Sample>> = evidence.meetings.iter().map(join).collect();
    let meetings = joined.iter().map(Vec::as_slice).filter(|members| members.len() > 1).collect();
    let by_node = clocks(&Evidence { messages, meetings, ..*evidence }, nodes as u32)?;
    Some(node_of.iter().map(|&node| by_node[node as usize].clone()).collect())
}

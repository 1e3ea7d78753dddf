//! Keeps the Raft log on up to five live machines, one voter on each, and on at least two servers.
//! No zone has half of the votes.
//!
//! A server gets a vote only after it has the log. A dead voter loses its vote to a live one, or if
//! the others could not restart without it. Otherwise it stays, since it may come back and be the one
//! that the others need.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use openraft::ChangeMembers;
use openraft::async_runtime::WatchReceiver;
use ripplecast_trace::ServerId;
use tokio::time::{Instant, sleep, timeout};

use super::detector::Stalled;
use crate::node::Node;
use crate::raft::{LogId, Raft, STALL, Stall};
use crate::{Catalogue, spread_voters};

/// A voter that only restarts is back within this time.
const GRACE: Duration = Duration::from_secs(4);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);
const RECHECK: Duration = Duration::from_millis(500);

pub(super) async fn run(node: &Node, raft: &Raft, stalled: &Stalled) {
    let mut changes = node.replica.catalogue.subscribe();
    let mut down_since: BTreeMap<ServerId, Instant> = BTreeMap::new();
    // Candidates that did not catch up, so that others get their turn.
    let mut failures: BTreeMap<ServerId, u32> = BTreeMap::new();
    loop {
        let catalogue = changes.borrow_and_update().clone();
        let membership = raft.server_metrics().borrow_watched().membership_config.clone();
        let configs = membership.membership().get_joint_config();
        let current = configs.last().cloned().unwrap_or_default();
        down_since.retain(|&id, _| current.contains(&id) && !catalogue.is_alive(id));
        for &id in current.iter().filter(|&&id| !catalogue.is_alive(id)) {
            down_since.entry(id).or_insert_with(Instant::now);
        }
        let stalled = stalled.lock().clone();
        let overdue = |id| {
            stalled.get(&id) == Some(&Stall::Lasting)
                || down_since.get(&id).is_some_and(|it| it.elapsed() > GRACE)
        };
        // A vacant seat agrees to everything and stores nothing, so any other server is better. Two must remain.
        let vacant = node.vacancy.lock().map(|it| it.lost);
        let is_fit = |id| !stalled.contains_key(&id) && Some(id) != vacant;
        let are_needed = catalogue.keepers().filter(|it| is_fit(it.id)).count() < 2;
        let may_stay = |id| current.contains(&id) && (are_needed || Some(id) != vacant);
        // A stalled log stores nothing either, and goes if the others can do without it.
        let mut unseated = BTreeSet::new();
        for (&id, &stall) in stalled.iter().filter(|(id, _)| current.contains(id)) {
            let may_vote = |it| is_fit(it) || may_stay(it) && it != id && !unseated.contains(&it);
            let rest = choose(&catalogue, &current, node.contact.id, overdue, &failures, may_vote);
            if are_enough(&catalogue, &rest, current.len(), stall) {
                unseated.insert(id);
            }
        }
        let may_vote = |id| is_fit(id) || may_stay(id) && !unseated.contains(&id);
        // A change that an earlier leader left half done is finished first.
        let wanted = match configs.len() {
            1 => choose(&catalogue, &current, node.contact.id, overdue, &failures, may_vote),
            _ => current.clone(),
        };
        let idle: BTreeSet<_> = membership
            .membership()
            .non_write_voter_ids()
            .filter(|id| !wanted.contains(id))
            .collect();
        let done = if configs.len() > 1 || wanted != current {
            let newcomers: Vec<_> = wanted.difference(&current).copied().collect();
            let late = teach(raft, &catalogue, &newcomers).await;
            late.iter().for_each(|&id| *failures.entry(id).or_default() += 1);
            tracing::info!(?wanted, ?late, "changing the voters");
            // One that cannot take the log must not keep the others from their seats.
            let has_log =
                |id| current.contains(&id) || newcomers.contains(&id) && !late.contains(&id);
            let wanted = match late.is_empty() {
                true => wanted,
                false => choose(&catalogue, &current, node.contact.id, overdue, &failures, has_log),
            };
            (configs.len() > 1
                || wanted != current
                    && majority_writes(node, raft, &wanted).await
                    && majority_answers(node, &catalogue, &wanted, &stalled).await)
                && raft.change_membership(wanted, false).await.is_ok()
        } else if !idle.is_empty() {
            raft.change_membership(ChangeMembers::RemoveNodes(idle), false).await.is_ok()
        } else {
            let seen = (catalogue.members_version, catalogue.voters.clone());
            drop(catalogue);
            let changed =
                changes.wait_for(|it| it.members_version != seen.0 || it.voters != seen.1);
            timeout(RECHECK, changed).await.ok();
            continue;
        };
        // The metrics that were read above are published a moment after the commit.
        sleep(if done { Duration::from_millis(1) } else { RECHECK / 5 }).await;
    }
}

/// Whether these may take over from so many `seats`, of which one has this stall.
fn are_enough(
    catalogue: &Catalogue,
    rest: &BTreeSet<ServerId>,
    seats: usize,
    stall: Stall,
) -> bool {
    let domains =
        Vec::from_iter(rest.iter().filter_map(|id| Some(&catalogue.members.get(id)?.domain)));
    let votes = |domain| domains.iter().filter(|&it| it == domain).count();
    let most_votes = domains.iter().map(votes).max().unwrap_or(0);
    let is_lopsided = catalogue.zones() > 0 && most_votes > 1 && 2 * most_votes >= rest.len();
    // A stall that may soon end is no reason to bear fewer deaths afterwards.
    let bears_as_much = rest.len().div_ceil(2) >= seats.div_ceil(2);
    rest.len() >= 2 && !is_lopsided && (stall == Stall::Lasting || bears_as_much)
}

/// The catalogue may count a wiped voter as up, and a change that relied on it could never commit.
async fn majority_answers(
    node: &Node,
    catalogue: &Catalogue,
    wanted: &BTreeSet<ServerId>,
    stalled: &BTreeMap<ServerId, Stall>,
) -> bool {
    let members = wanted
        .iter()
        .filter(|id| !stalled.contains_key(id))
        .filter_map(|id| catalogue.members.get(id));
    node.majority_answers(members.map(|member| member.contact()), wanted.len()).await
}

/// Sends the log to newcomers, and returns those that have not caught up in time.
async fn teach(raft: &Raft, catalogue: &Catalogue, newcomers: &[ServerId]) -> Vec<ServerId> {
    let nodes: BTreeMap<_, _> =
        newcomers.iter().map(|id| (*id, catalogue.members[id].contact())).collect();
    if nodes.is_empty() {
        return Vec::new();
    }
    let Ok(added) = raft.change_membership(ChangeMembers::AddNodes(nodes), true).await else {
        return newcomers.to_vec();
    };
    until_held(raft, (newcomers, 0), Some(added.log_id), CATCH_UP_TIMEOUT).await
}

/// A voter whose disk hangs still answers, and no probe may have shown that yet. Any other holds an entry after two writes.
async fn majority_writes(node: &Node, raft: &Raft, wanted: &BTreeSet<ServerId>) -> bool {
    let others = Vec::from_iter(wanted.iter().copied().filter(|&id| id != node.contact.id));
    let (last, spare) = (node.log.standing().await.last, wanted.len().saturating_sub(1) / 2);
    until_held(raft, (&others, spare), last, 2 * STALL).await.len() <= spare
}

/// Waits until all but `spare` of these servers hold an entry, and returns those that are late.
async fn until_held(
    raft: &Raft,
    (servers, spare): (&[ServerId], usize),
    entry: Option<LogId>,
    time_limit: Duration,
) -> Vec<ServerId> {
    let mut metrics = raft.metrics();
    let late = || -> Vec<ServerId> {
        let matched = raft.metrics().borrow_watched().replication.clone().unwrap_or_default();
        let is_late = |id: &&ServerId| matched.get(id).copied().flatten() < entry;
        servers.iter().filter(is_late).copied().collect()
    };
    let caught_up = async { while late().len() > spare && metrics.changed().await.is_ok() {} };
    timeout(time_limit, caught_up).await.ok();
    late()
}

/// The best voters, with as few changes as possible.
pub(crate) fn choose(
    catalogue: &Catalogue,
    current: &BTreeSet<ServerId>,
    leader: ServerId,
    overdue: impl Fn(ServerId) -> bool,
    failures: &BTreeMap<ServerId, u32>,
    may_vote: impl Fn(ServerId) -> bool,
) -> BTreeSet<ServerId> {
    // Until the leader has joined, the catalogue says too little.
    if !catalogue.members.contains_key(&leader) || catalogue.keepers().next().is_none() {
        return current.clone();
    }
    let eligible = catalogue
        .members
        .values()
        .filter(|m| may_vote(m.id))
        .filter(|m| !m.draining && (m.alive || current.contains(&m.id) && !m.replaced));
    let mut ranked: Vec<_> = eligible.collect();
    ranked.sort_by_key(|m| {
        (overdue(m.id), m.id != leader, !current.contains(&m.id), failures.get(&m.id))
    });
    let mut voters = spread_voters(ranked.iter().copied(), &overdue);
    // An only voter has nobody to check its disk against.
    if let [only] = voters[..] {
        voters.extend(ranked.iter().map(|m| m.id).find(|&id| id != only));
    }
    // So one that is drained keeps its seat while the server that should take it cannot.
    if catalogue.keepers().count() >= 2 {
        let lacking = 2_usize.saturating_sub(voters.iter().filter(|&&id| !overdue(id)).count());
        let drained = catalogue.members.values().filter(|m| m.draining && m.alive).map(|m| m.id);
        let able = drained.filter(|&id| current.contains(&id) && may_vote(id) && !overdue(id));
        voters.splice(..0, able.take(lacking));
    }
    // A voter that restarts counts itself among the dead, and those must be no majority.
    let dead = voters.iter().filter(|&&id| overdue(id)).count();
    if voters.len() > 2 && 2 * (dead + 1) > voters.len() {
        voters.pop_if(|&mut last| overdue(last));
    }
    voters.into_iter().collect()
}

//! Which copysets a new trace gets, and which servers take bulk work.
//!
//! Sets are chosen only when a trace is created, and an owner's never change. So servers that join
//! take their share of new data, and nothing is moved for them.

use std::collections::BTreeSet;
use std::sync::Arc;

use ripplecast_common::TraceId;
use ripplecast_store::{Block, COPIES, Copyset, Era, Owner};

use super::{Catalogue, Member, Rules, Trace};

/// With fewer servers, each has few peers anyway, and scattered groups spread more evenly.
const MIN_SERVERS: usize = 24;
/// From this size on, the voters are a small part of the cluster, and have all of it to serve.
const MIN_SERVERS_TO_SPARE_VOTERS: usize = 64;
/// Servers that are in no set form new ones once they are this part of the cluster.
const LOOSE_PART: usize = 20;
/// A server gets no new trace while it has less than this part of the median free disk.
const FREE_DISK_PART: u64 = 4;

/// How a new trace's groups go round the sets.
#[derive(Clone, Copy)]
pub(super) enum Placement {
    /// As widely as they can, since all its events come at once.
    Spread,
    /// In blocks, since its job's hosts upload a little at a time.
    Running,
    /// As those of the job that it is a snapshot of.
    Like(TraceId),
}

impl Catalogue {
    /// None where the next trace's id need not say it.
    pub(super) fn choose_block(&mut self, placement: Placement, ranks: u32) -> Option<Block> {
        let sets = self.eras.last().map_or(0, |era| era.sets.len());
        if self.rules < Rules::V7 || sets == 0 {
            // Once ids say it, every later one is read so.
            let is_read = self.rules >= Rules::V8 && self.additions.v7.blocks_after.is_some();
            return is_read.then(Block::default);
        }
        if self.additions.v7.blocks_after.is_none() {
            Arc::make_mut(&mut self.additions).v7.blocks_after = Some(self.last_trace.0);
            self.members_version = self.version;
        }
        Some(match placement {
            Placement::Spread => Block::default(),
            Placement::Running => Block::for_running_job(ranks, sets),
            Placement::Like(job) => Block::of(Owner::Trace(job.0), self.additions.v7.blocks_after),
        })
    }

    /// Whether a trace comes as its job runs, to a cluster that is large enough to give it a crew.
    pub fn has_crew(&self, trace: TraceId) -> bool {
        Block::of(Owner::Trace(trace.0), self.additions.v7.blocks_after) != Block::default()
    }

    /// Whether such a trace is built for no other reason than that its job has ended.
    pub(super) fn is_centres_job(&self, trace: &Trace) -> bool {
        self.has_crew(trace.id) && trace.snapshot.is_none() && trace.generation() == 0
    }

    pub fn is_large_enough_for_copysets(&self) -> bool {
        self.members.len() >= MIN_SERVERS
    }

    /// The workers among the [bulk keepers](Self::bulk_keepers).
    pub fn bulk_workers(&self) -> impl Iterator<Item = &Arc<Member>> + Clone {
        self.bulk_keepers().filter(|member| member.release == self.working_release)
    }

    /// The members that should hold data. In a large cluster, those without a vote.
    pub fn bulk_keepers(&self) -> impl Iterator<Item = &Arc<Member>> + Clone {
        let is_large = self.keepers().nth(MIN_SERVERS_TO_SPARE_VOTERS - 1).is_some();
        self.keepers().filter(move |member| !is_large || !self.voters.contains(&member.id))
    }

    /// Begins an era, if the sets in use no longer suit the members.
    pub(super) fn renew_copysets(&mut self) {
        let current = self.eras.last().map_or(&[][..], |era| &era.sets);
        let sets = self.choose_copysets(current);
        if sets == current {
            return;
        }
        let traces = self.traces.values().flat_map(|trace| trace.stored_under());
        let owners = traces.map(|id| Owner::Trace(id.0));
        let owners = owners.chain(self.runs.heads().map(|run| self.run_owner(run.id)));
        let used: BTreeSet<_> = owners.filter_map(|owner| Era::of(owner, &self.eras)).collect();
        let last_run = self.run_owner(self.last_run).id();
        let new = Era { last_trace: self.last_trace.0, last_run, sets };
        self.eras = used.into_iter().map(|index| self.eras[index].clone()).chain([new]).collect();
        self.members_version = self.version;
    }

    fn choose_copysets(&self, current: &[Copyset]) -> Vec<Copyset> {
        let mut usable: Vec<_> = self.bulk_keepers().collect();
        if usable.len() < MIN_SERVERS {
            return Vec::new();
        }
        usable.sort_by_key(|member| member.free_disk_bytes);
        let least_bytes = usable[usable.len() / 2].free_disk_bytes / FREE_DISK_PART;
        usable.retain(|member| member.free_disk_bytes >= least_bytes);

        let ids: BTreeSet<_> = usable.iter().map(|member| member.id).collect();
        let may_return = |member: &Arc<Member>| !member.alive && !member.covered;
        let stays = |id| ids.contains(id) || self.members.get(id).is_some_and(may_return);
        let is_apart = |set: &Copyset| {
            self.rules < Rules::V5
                || BTreeSet::from(set.map(|id| &self.members[&id].domain)).len() == COPIES
        };
        let mut sets: Vec<_> =
            current.iter().filter(|set| set.iter().all(stays) && is_apart(set)).copied().collect();
        let seated: BTreeSet<_> = sets.iter().flatten().copied().collect();
        let mut loose: Vec<_> = usable.iter().filter(|it| !seated.contains(&it.id)).collect();
        if sets.len() < current.len() || loose.len() * LOOSE_PART >= usable.len() {
            // Machines with neighbouring names tend to share a rack, so a set takes distant ones.
            loose.sort_by_key(|member| (member.domain.len(), &member.domain, member.id));
            let stride = loose.len() / COPIES;
            for first in 0..stride {
                let set: [_; COPIES] = std::array::from_fn(|copy| loose[first + copy * stride]);
                if BTreeSet::from_iter(set.map(|member| &member.domain)).len() == COPIES {
                    sets.push(set.map(|member| member.id));
                }
            }
        }
        // Too few machines, or too uneven ones, would leave many servers without data.
        if 4 * COPIES * sets.len() < 3 * usable.len() { Vec::new() } else { sets }
    }
}

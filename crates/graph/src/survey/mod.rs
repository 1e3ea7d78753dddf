//! The first pass: what must be known about the whole trace before any of it can be sliced.
//!
//! Surveys merge in any order to the same result. Their size depends on the ranks, and on the
//! trace's length only through a few numbers for each window.

mod blocks;
mod contacts;
mod debts;
mod forward;
mod holding;
mod links;
mod lulls;
mod partners;
mod rank;
mod samples;
mod step_ends;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ripplecast_tile::Blocks;
use ripplecast_trace::{ClockSample, Collective, RankId, RegionKey, Step, StepChoice};
use serde::{Deserialize, Serialize};

pub(crate) use self::contacts::{Contact, Traffic};
use self::debts::Owing;
pub(crate) use self::debts::{Debt, Debts};
pub use self::forward::CheckpointId;
pub(crate) use self::forward::Forward;
pub(crate) use self::holding::{Holding, Series};
use self::links::Links;
pub(crate) use self::lulls::Lull;
use self::lulls::Turns;
pub use self::partners::Partners;
pub(crate) use self::partners::Watcher;
pub(crate) use self::rank::MAX_PEERS;
use self::rank::{Shared, Surveyor};
use crate::census::{Census, Counts};
use crate::fit::Sampling;
use crate::health::Waits;
use crate::read::{LooseEnds, Nameless, Reader, Reading, Role, Source};
use crate::steps::{Clues, Pace, StepLists};
use crate::windows::RANK_CALLS;
use crate::{BuildError, Chunks};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SurveySpec {
    pub(crate) reading: Reading,
    /// Messages and collectives whose key is at most this are sampled, by all their ranks alike.
    pub(crate) sample_below: u64,
    /// Whether probes, file calls and sends that no call waits for are sampled too. They only bound clocks.
    pub(crate) samples_untimed: bool,
    /// By rank, the only times at which it is sampled. Empty for all times.
    pub(crate) sampled_spans: Vec<Vec<[i64; 2]>>,
    /// By rank, the times at which all its events are listed.
    pub(crate) listed_spans: Vec<Vec<[i64; 2]>>,
    /// One call in this many leaves a mark.
    pub(crate) mark_calls: u64,
    pub(crate) max_meetings: u64,
    pub(crate) census: Census,
    pub(crate) forward: Option<Forward>,
    pub(crate) sampling: Sampling,
    /// How to look for steps, until they are settled.
    pub(crate) seek_steps: Option<StepChoice>,
    pub(crate) debts: Debts,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RankSurvey {
    pub rank: u32,
    pub host: Option<String>,
    pub events: u64,
    pub calls: u64,
    pub halves: u64,
    /// The most halves that one call closes.
    pub most_closes: u32,
    /// The most receives that one call waits for beside those.
    pub most_let_go: u32,
    pub start_ns: i64,
    pub end_ns: i64,
    /// The end of its last call that posts or completes anything.
    pub exchanged_ns: Option<i64>,
    pub pace: Pace,
    pub first_step: Option<Step>,
    pub last_step: Option<Step>,
    /// The last step that it has left, and when.
    pub finished: Option<(Step, i64)>,
    /// Whether anything follows the last step.
    pub left_last_step: bool,
    /// Its calls in its last step, and the fewest and the most in any earlier one.
    pub last_step_calls: u64,
    pub fewest_step_calls: Option<u64>,
    pub most_step_calls: Option<u64>,
    /// Whether its writer said that it is cut off.
    pub cut_off: bool,
    /// Whether it has reported from `MPI_Finalize`, where it may wait for long before it declares its end.
    pub has_finalized: bool,
    /// Whether its writer said that it is whole without any event.
    pub is_kept: bool,
    /// For alignment: a time at which it computed, in its last chunk that has calls.
    pub computed_at_ns: Option<i64>,
    /// When it last reported where it was.
    pub reported_ns: Option<i64>,
    /// The latest time at which a report shows that it had no call under way.
    pub outside_mpi_ns: Option<i64>,
    pub owing: Owing,
    pub nameless: Nameless,
    pub listened: ripplecast_tile::Listened,
    pub loose: Vec<LooseEnds>,
    /// In a forward survey, how many it has, whatever its trim.
    pub chunks: u32,
    /// In a forward survey: later events change no call that starts before this.
    pub settled_ns: i64,
    /// Ranks that it sends to, and how often.
    pub peers: Vec<(u32, u32)>,
    pub links: Links,
    /// Only if the trace may lack the job's end.
    pub contacts: Vec<(Traffic, Contact)>,
    /// Its communicators, and its collectives on each.
    pub comms: Vec<(u64, u32)>,
    /// Those of them that it has started, and not waited for.
    pub open_collectives: Vec<(u64, u32)>,
    pub clock: Vec<ClockSample>,
    /// A key of the survey's `blocks`.
    pub blocks: u64,
    /// Unless it marks its steps.
    pub clues: Option<Box<Clues>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RegionUse {
    pub has_compute: bool,
    /// In a forward survey, the start of the first chunk that has it. Otherwise 0.
    pub since_ns: i64,
}

/// One half and its calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Sample {
    pub key: u64,
    pub role: Role,
    pub rank: u32,
    /// For a scan, the rank's place in its order.
    pub peer: u32,
    pub bytes: u64,
    pub posted_ns: i64,
    /// How long the posting call took, if it posted nothing else.
    pub post_took_ns: Option<i64>,
    pub has_request: bool,
    pub comm: u64,
    /// For a request, the start of the next call that makes progress. Otherwise its post.
    pub moved_ns: i64,
    /// The end of the last call before its post that closed anything.
    pub left_wait_ns: i64,
    /// The call that closes it, by its number in the rank.
    pub call: u64,
    pub start_ns: i64,
    pub end_ns: i64,
    pub closes: u32,
    pub receives: bool,
}

/// A blocking collective that makes all its members wait for each other.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Meeting {
    pub number: u32,
    pub kind: Collective,
    /// The largest member's share.
    pub bytes: u64,
    pub first_entry_ns: i64,
    pub last_entry_ns: i64,
    pub first_exit_ns: i64,
    pub last_exit_ns: i64,
    pub binds: bool,
    /// Zero over all ranks if no message or request is open across it.
    pub balance: u64,
    pub calls_before: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Survey {
    pub(crate) ranks: Vec<RankSurvey>,
    pub(crate) paths: BTreeMap<RegionKey, String>,
    pub(crate) regions: BTreeMap<RegionKey, RegionUse>,
    /// By a hash. Most ranks have the same.
    pub(crate) blocks: BTreeMap<u64, Blocks<RegionKey>>,
    /// Runs of consecutive steps.
    pub(crate) steps: Vec<Range<u32>>,
    pub(crate) step_lists: StepLists,
    pub(crate) counters: BTreeMap<String, u64>,
    pub(crate) sends: u64,
    pub(crate) polling_loops: u64,
    pub(crate) long_pauses: u64,
    pub(crate) has_idle_polls: bool,
    pub(crate) has_mixed_waits: bool,
    pub(crate) pauses: ripplecast_tile::Pauses,
    pub(crate) step_ends: step_ends::StepEnds,
    pub(crate) vain_probing: Waits,
    pub(crate) polled_work: Waits,
    /// The sum of the channels of all sends, less those of all receives. Zero if all match.
    pub(crate) balance: u64,
    pub(crate) counts: Counts,
    /// Start times of evenly spaced calls.
    pub(crate) marks: Vec<i64>,
    pub(crate) samples: Vec<Sample>,
    /// In no order.
    pub(crate) listed: Vec<crate::clock::Listed>,
    /// The halves that the spec's `sampling` wants.
    pub(crate) fit_samples: Vec<Sample>,
    /// Those of collective file calls, unless they are among `samples`. They only bound clocks.
    pub(crate) file_samples: Vec<Sample>,
    /// Their other sides, which are found while slicing.
    pub(crate) partners: Vec<Sample>,
    /// The kinds of collective on each communicator, apart from sparse ones.
    pub(crate) collectives: BTreeSet<(u64, Collective)>,
    /// By communicator: how many members tell their place in it, and a hash of those places.
    pub(crate) orders: BTreeMap<u64, (u32, u64)>,
    /// Those of their parts that have a share, and do not say how large.
    pub(crate) unsized_shares: u64,
    pub(crate) holding: Holding,
    /// For the communicators that hold every rank surveyed.
    pub(crate) meetings: BTreeMap<u64, Vec<Meeting>>,
    /// Those of all ranks surveyed.
    pub(crate) lulls: Vec<Lull>,
    /// Whether some ranks mark no steps, and so gave only their notes, their events and their clues.
    pub(crate) is_glance: bool,
    pub(crate) is_forward: bool,
    /// For a forward survey of more of the trace: which turns have lulls, if any need to.
    pub(crate) lull_mask: Option<u64>,
    /// The calls of all chunks, by their sizes of messages and kinds of collective, as bits.
    pub(crate) sizes: BTreeMap<u128, u64>,
    /// Sums over the ranks: of the hashes of all their chunks, and of those that an earlier build had.
    pub(crate) chunk_hashes: [u128; 2],
    /// Whether a checkpoint took halves for void that this survey does not. Its meetings' balances are then wrong.
    pub(crate) has_stale_voids: bool,
    /// When the first rank stopped taking samples.
    pub(crate) unsampled_from_ns: Option<i64>,
}

/// Samples are large, so only their keys are sorted, and each is then moved once.
pub(crate) fn sort(samples: &mut Vec<Sample>) {
    /// More are sorted in place, since a copy would count against the server's memory.
    const COPIED: usize = 1 << 18;
    if samples.len() > COPIED {
        return samples.sort_unstable();
    }
    let place = |(index, sample): (usize, &Sample)| sample.key >> 32 << 32 | index as u64;
    let mut order = Vec::from_iter(samples.iter().enumerate().map(place));
    order.sort_unstable();
    *samples = order.iter().map(|&place| samples[place as u32 as usize]).collect();
    samples.chunk_by_mut(|a, b| a.key >> 32 == b.key >> 32).for_each(<[_]>::sort_unstable);
}

/// The limit on a hash that so many of all `events` meet.
pub(crate) fn sample_below(sampled: u64, events: u64) -> u64 {
    (u64::MAX / events.max(1)).saturating_mul(sampled)
}

/// Surveys some ranks.
pub fn survey(
    spec: &SurveySpec,
    ranks: Range<u32>,
    chunks: &dyn Chunks,
) -> Result<Survey, BuildError> {
    if let Some(own) = &spec.forward {
        return forward::survey((spec, own), ranks, chunks);
    }
    let (mut all, mut shared) = (Survey::default(), Shared::default());
    let source = |rank| Source::new(RankId(rank), &spec.reading, chunks);
    let mut reader = Reader::new(source(ranks.start));
    let (mut may_glance, mut turns) = (spec.seek_steps.is_some(), Some(Turns::default()));
    for rank in ranks {
        if may_glance
            && let Some(glance) = Surveyor::new(spec, rank, &mut shared).glance(source(rank))?
        {
            all.merge(glance);
            continue;
        }
        may_glance = false;
        reader.restart(source(rank));
        let mut surveyor = Surveyor::new(spec, rank, &mut shared);
        while reader.advance(|body| surveyor.read_chunk(body))? {
            surveyor.read_batch(&reader.batch);
            turns.iter_mut().for_each(|turns| turns.read(&reader.batch, spec.max_meetings));
        }
        let lulls = turns.as_mut().map(Turns::finish).unwrap_or_default();
        all.merge(Survey { lulls, ..surveyor.finish(&reader) });
        // Ranks that meet about once a window can end their windows there.
        let is_often = |list: &Vec<_>| list.len() as u64 * RANK_CALLS >= all.ranks[0].calls;
        turns.take_if(|_| all.lulls.is_empty() || all.meetings.values().any(is_often));
    }
    Ok(shared.complete(Survey { lull_mask: turns.map(|turns| turns.mask), ..all }))
}

impl Survey {
    /// Adds the survey of other ranks.
    pub fn merge(&mut self, other: Self) {
        if self.ranks.is_empty() || other.ranks.is_empty() {
            *self = if self.ranks.is_empty() { other } else { std::mem::take(self) };
            return;
        }
        self.ranks.extend(other.ranks);
        self.paths.extend(other.paths);
        for (region, theirs) in other.regions {
            let ours = self.regions.entry(region).or_insert(theirs);
            ours.has_compute |= theirs.has_compute;
            ours.since_ns = ours.since_ns.min(theirs.since_ns);
        }
        self.lull_mask = self.lull_mask.zip(other.lull_mask).map(|(a, b)| a.max(b));
        other
            .sizes
            .into_iter()
            .for_each(|(bits, calls)| *self.sizes.entry(bits).or_default() += calls);
        self.chunk_hashes =
            [0, 1].map(|at| self.chunk_hashes[at].wrapping_add(other.chunk_hashes[at]));
        self.has_stale_voids |= other.has_stale_voids;
        self.unsampled_from_ns =
            self.unsampled_from_ns.into_iter().chain(other.unsampled_from_ns).min();
        self.blocks.extend(other.blocks);
        self.unsized_shares += other.unsized_shares;
        self.step_lists.extend(other.step_lists);
        self.steps.extend(other.steps);
        self.steps.sort_unstable_by_key(|run| run.start);
        self.steps.dedup_by(|next, run| {
            let joins = next.start <= run.end;
            run.end = if joins { run.end.max(next.end) } else { run.end };
            joins
        });
        other.counters.into_iter().for_each(|(name, amount)| self.count(name, amount));
        self.is_glance |= other.is_glance;
        self.sends += other.sends;
        self.polling_loops += other.polling_loops;
        self.has_idle_polls |= other.has_idle_polls;
        self.has_mixed_waits |= other.has_mixed_waits;
        self.pauses.merge(other.pauses);
        self.step_ends.merge(other.step_ends);
        self.long_pauses += other.long_pauses;
        self.vain_probing.merge(other.vain_probing);
        self.polled_work.merge(other.polled_work);
        self.balance = self.balance.wrapping_add(other.balance);
        self.counts.merge(other.counts);
        self.marks.extend(other.marks);
        self.samples.extend(other.samples);
        self.listed.extend(other.listed);
        self.fit_samples.extend(other.fit_samples);
        self.file_samples.extend(other.file_samples);
        self.collectives.extend(other.collectives);
        for (comm, (members, hash)) in other.orders {
            let own = self.orders.entry(comm).or_default();
            *own = (own.0 + members, own.1.wrapping_add(hash));
        }
        self.holding.merge(other.holding);
        self.lulls = lulls::common(&self.lulls, &other.lulls);
        self.meetings.retain(|comm, ours| {
            let Some(theirs) = other.meetings.get(comm) else { return false };
            if other.is_forward {
                // Ranks resume and end at different meetings.
                let mut theirs = theirs.iter().peekable();
                ours.retain_mut(|ours| {
                    while theirs.next_if(|it| it.number < ours.number).is_some() {}
                    theirs.next_if(|it| it.number == ours.number).map(|it| ours.merge(it)).is_some()
                });
                return true;
            }
            ours.iter_mut().zip(theirs).for_each(|(ours, theirs)| ours.merge(theirs));
            ours.iter().map(|ours| ours.number).eq(theirs.iter().map(|theirs| theirs.number))
        });
    }

    /// Removes all trace of the order of merging.
    pub(crate) fn sorted(mut self) -> Self {
        self.ranks.sort_unstable_by_key(|rank| rank.rank);
        self.marks.sort_unstable();
        sort(&mut self.samples);
        sort(&mut self.fit_samples);
        sort(&mut self.file_samples);
        self
    }

    pub(crate) fn hosts(&self) -> Vec<Option<String>> {
        self.ranks.iter().map(|rank| rank.host.clone()).collect()
    }

    pub fn events(&self) -> u64 {
        self.ranks.iter().map(|rank| rank.events).sum()
    }

    /// About how many there are. Samples go by that if it is more than the events.
    pub(crate) fn messages(&self) -> u64 {
        self.ranks.iter().map(|rank| rank.halves).sum::<u64>() / 2
    }

    fn count(&mut self, name: String, amount: u64) {
        let total = self.counters.entry(name).or_default();
        *total = total.saturating_add(amount);
    }
}

impl Meeting {
    fn merge(&mut self, other: &Self) {
        self.first_entry_ns = self.first_entry_ns.min(other.first_entry_ns);
        self.last_entry_ns = self.last_entry_ns.max(other.last_entry_ns);
        self.first_exit_ns = self.first_exit_ns.min(other.first_exit_ns);
        self.last_exit_ns = self.last_exit_ns.max(other.last_exit_ns);
        self.bytes = self.bytes.max(other.bytes);
        self.binds &= other.binds;
        self.balance = self.balance.wrapping_add(other.balance);
        self.calls_before += other.calls_before;
    }
}

/// A call is over its modelled cost if it is longer by this much plus the cost of one message.
pub(crate) const FAR_OVER_NS: i64 = 4000;

#[inline(always)]
pub(crate) fn is_far_over(excess_ns: i64, hop_ns: i64) -> bool {
    excess_ns > FAR_OVER_NS + hop_ns
}

/// Whether every member of such a collective waits for every other.
pub(crate) fn synchronises(kind: Collective) -> bool {
    use Collective::{Allgather, Allreduce, Alltoall, Barrier, Sync};
    matches!(kind, Barrier | Allreduce | Allgather | Alltoall | Sync)
}

/// Whether leaving such a collective early proves a clock wrong. The others may have nothing to
/// move between two members, and then MPI lets them leave.
pub(crate) fn binds(kind: Collective, bytes: u64) -> bool {
    use Collective::{Allreduce, Barrier, Bcast, Reduce};
    kind == Barrier || (bytes > 0 && matches!(kind, Allreduce | Bcast | Reduce))
}

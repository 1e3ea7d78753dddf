//! Surveys ranks by rules that look at nothing ahead, so that each can go on from a checkpoint.

use std::collections::BTreeMap;
use std::ops::Range;

use ripplecast_trace::{ChunkHash, RankId, RegionKey};
use serde::{Deserialize, Serialize};

use super::lulls::Turns;
use super::rank::{Shared, Surveyor};
use super::{RankSurvey, Survey, SurveySpec};
use crate::read::{Counter, Reader, Role, Route, SPARSE, Source};
use crate::{BuildError, Chunks};

/// Names the states in which one build's ranks were before the chunks that reach a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CheckpointId {
    /// The [`crate::Input::id`] of that build.
    pub build: u64,
    /// Tells that build's surveys apart, in all its attempts.
    pub survey: u64,
    pub time_ns: i64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Forward {
    /// By communicator, one meeting in so many is noted. All are on any other.
    pub meeting_strides: BTreeMap<u64, u32>,
    pub lull_mask: Option<u64>,
    /// For how long from its start each rank takes samples.
    pub sampled_ns: Option<i64>,
    /// By rank, how many chunks the earlier build had. Empty once those have been checked.
    pub earlier_chunks: Vec<u32>,
    /// Whether a rank is read from its start, if its checkpoint [has stale voids](Survey::has_stale_voids).
    pub is_exact: bool,
    pub resume: Option<CheckpointId>,
    pub save: Option<CheckpointId>,
}

/// Stands for a kind of collective, or for messages within a factor of 16 in size.
pub(super) fn size_bit(route: &Route) -> u128 {
    match route.role {
        Role::Collective(kind) => 1 << (64 + kind as u32),
        role if role.sends() => 1 << (route.bytes.max(1).ilog2() / 4),
        _ => 0,
    }
}

pub(super) fn survey(
    (spec, forward): (&SurveySpec, &Forward),
    ranks: Range<u32>,
    chunks: &dyn Chunks,
) -> Result<Survey, BuildError> {
    let source = |rank| Source::new(RankId(rank), &spec.reading, chunks);
    let (mut all, mut reader) = (Survey::default(), Reader::new(source(ranks.start)));
    for rank in ranks {
        let mut checkpoint = forward.resume.and_then(|id| chunks.checkpoint(id, RankId(rank)));
        all.merge(loop {
            reader.restart(source(rank));
            let from = checkpoint.take();
            if let Some(own) =
                one_rank((spec, forward), (rank, &mut reader), from.as_deref(), chunks)?
            {
                break own;
            }
        });
    }
    Ok(all)
}

/// None if the checkpoint does not hold for the events that the rank has now.
fn one_rank(
    (spec, forward): (&SurveySpec, &Forward),
    (rank, reader): (u32, &mut Reader),
    checkpoint: Option<&[u8]>,
    chunks: &dyn Chunks,
) -> Result<Option<Survey>, BuildError> {
    let (mut shared, prefix) = (Shared::default(), |most| chunks.prefix(RankId(rank), most));
    let mut surveyor = Surveyor::new(spec, rank, &mut shared);
    let mut turns = forward.lull_mask.map(Turns::every);
    if let Some(checkpoint) = checkpoint {
        let own = reader.resume(checkpoint).and_then(|rest| postcard::take_from_bytes(rest).ok());
        let Some((own, _)) = own.filter(|(_, rest)| surveyor.resume(rest, reader).is_some()) else {
            return Ok(None);
        };
        let saved_after: (u32, ChunkHash);
        (turns, saved_after) = own;
        if reader.has_stale_voids() && forward.is_exact
            || saved_after != prefix(reader.chunks_read())?
        {
            return Ok(None);
        }
    }
    let (mut due, mut saved) = (forward.save, None);
    loop {
        if let Some(id) = due
            && reader.is_about_to_reach(id.time_ns)?
        {
            let own = (turns.as_ref().map(Turns::without_lulls), prefix(reader.chunks_read())?);
            let add = |bytes| postcard::to_extend(&own, bytes);
            let bytes = reader.save().map(|bytes| add(bytes).expect("both are plain data"));
            (due, saved) = (None, bytes.map(|bytes| (id, surveyor.save(bytes))));
        }
        if !reader.advance(|body| surveyor.read_chunk(body))? {
            break;
        }
        surveyor.read_batch(&reader.batch);
        turns.iter_mut().for_each(|turns| turns.read(&reader.batch, u64::MAX));
    }
    if checkpoint.is_some() && !reader.has_resumed_truly() {
        return Ok(None);
    }
    saved.into_iter().for_each(|(id, bytes)| chunks.keep_checkpoint(id, RankId(rank), &bytes));
    let lulls = turns.as_mut().map(Turns::finish).unwrap_or_default();
    let if_wanted = |most: Option<u32>| most.map_or(Ok((0, ChunkHash([0; 16]))), prefix);
    let (count, hash) = if_wanted(forward.save.map(|_| u32::MAX))?;
    let (_, earlier) = if_wanted(forward.earlier_chunks.get(rank as usize).copied())?;
    let balance = |counter: &Counter| {
        let sum = counter.channel.wrapping_mul(counter.partnered().into());
        match counter.role {
            role if role.is_of_collective() => 0,
            role if role.sends() => sum,
            _ => u64::from(counter.probed).wrapping_sub(sum),
        }
    };
    let mut found = Survey {
        lulls,
        is_forward: true,
        chunk_hashes: [hash, earlier].map(|hash| u128::from_le_bytes(hash.0)),
        has_stale_voids: reader.has_stale_voids(),
        balance: reader.counters.iter().map(balance).fold(0, u64::wrapping_add),
        ..surveyor.finish(reader)
    };
    let own = &mut found.ranks[0];
    let last_step_ns = own.finished.map_or(own.end_ns, |(_, end_ns)| end_ns);
    (own.chunks, own.settled_ns) =
        (count, reader.unsettled_ns().into_iter().fold(last_step_ns, i64::min));
    Ok(Some(shared.complete(found)))
}

impl Survey {
    /// Every rank was sampled up to this time.
    pub(crate) fn sampled_until_ns(&self) -> i64 {
        self.unsampled_from_ns.unwrap_or(i64::MAX)
    }

    /// Moves all that costs, habits and clocks are judged by into a survey of its own.
    pub(crate) fn take_samples(&mut self) -> Self {
        let until_ns = self.sampled_until_ns();
        let lists = [&mut self.samples, &mut self.fit_samples, &mut self.file_samples];
        let [samples, fit_samples, file_samples] = lists.map(|list| {
            list.retain(|half| half.end_ns < until_ns);
            std::mem::take(list)
        });
        let collectives = samples.iter().filter_map(|half| match half.role {
            Role::Collective(kind) if half.peer != SPARSE => Some((half.comm, kind)),
            _ => None,
        });
        let mut meetings = self.meetings.clone();
        meetings.values_mut().for_each(|list| list.retain(|it| it.last_exit_ns < until_ns));
        meetings.retain(|_, list| !list.is_empty());
        let without_pace = |rank: &mut RankSurvey| {
            let pace = std::mem::take(&mut rank.pace);
            let copy = rank.clone();
            rank.pace = pace;
            copy
        };
        Self {
            ranks: self.ranks.iter_mut().map(without_pace).collect(),
            collectives: collectives.collect(),
            holding: self.holding.take_evidence(until_ns),
            unsampled_from_ns: self.unsampled_from_ns,
            samples,
            fit_samples,
            file_samples,
            meetings,
            ..Self::default()
        }
    }

    /// In the order of their ids, each with when it came. In a forward survey later ones only append.
    pub(crate) fn regions_in_order(&self) -> Vec<(i64, RegionKey)> {
        let mut regions =
            Vec::from_iter(self.regions.iter().map(|(&key, own)| (own.since_ns, key)));
        regions.sort_unstable();
        regions
    }
}

//! What a lead-in decides, and whether the rest of the job is like it.

use std::collections::BTreeSet;

use ripplecast_tile::Shard;
use ripplecast_trace::Collective;
use serde::{Deserialize, Serialize};

use super::lead_in::{GROWTH, LeadIn};
use crate::driver::{self, Looks};
use crate::fit::Sampling;
use crate::survey::{Forward, MAX_PEERS, RankSurvey};
use crate::trim::Trim;
use crate::{BuildError, Input, Survey, SurveySpec, Workers, plan, shards};

/// Costs and habits are sampled for this many times as long as the lead-in.
const SAMPLED_TIMES: u64 = 3;
/// A job that makes its events so many times faster is unlike its lead-in.
const MOST_HASTE: u128 = 4;
const COMPARED_RANKS: usize = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Layout {
    pub(super) lead_in: LeadIn,
    /// All but the reading, the census and the debts.
    pub(super) spec: SurveySpec,
    events: u64,
    pub(super) window_calls: u64,
    /// What fixed cuts are spaced by, in place of the trace's own calls.
    pub calls: u64,
    pub shards: Vec<Shard>,
    pub(super) collectives: BTreeSet<(u64, Collective)>,
    /// As in [`Survey::sizes`].
    sizes: u128,
    /// Some ranks, each with one that it sends to.
    peers: BTreeSet<(u32, u32)>,
}

impl Layout {
    pub(super) async fn of(
        workers: &mut impl Workers,
        input: &Input,
        lead_in: LeadIn,
    ) -> Result<Self, BuildError> {
        let mut spec = SurveySpec { seek_steps: None, ..driver::first_spec(input) };
        spec.scale(lead_in.events.min(1 << 56));
        (spec.sample_below, spec.sampling) = (0, Sampling::Nothing);
        spec.reading.is_running = false;
        spec.reading.trims = vec![Trim::Elapsed(lead_in.length_ns); input.header.ranks as usize];
        let lead = workers.look(&spec).await?;
        spec.scale(GROWTH * lead.events());
        spec.sample(SAMPLED_TIMES * lead.events().max(lead.messages()), true);
        let stride = |&(comm, count): &(u64, u32)| {
            (comm, (GROWTH * u64::from(count)).div_ceil(spec.max_meetings) as u32 | 1)
        };
        spec.forward = Some(Forward {
            meeting_strides: lead.ranks[0].comms.iter().map(stride).collect(),
            lull_mask: lead.lull_mask,
            sampled_ns: Some(SAMPLED_TIMES as i64 * lead_in.length_ns),
            ..Forward::default()
        });
        spec.reading.trims.clear();
        let window_calls =
            input.tuning.window_events.unwrap_or_else(|| driver::window_calls(&lead, GROWTH));
        let layout = move || {
            let (nodes, rank_node) = plan::nodes(&lead.ranks);
            let peers = sends(&lead).map(|(pair, _)| pair).collect();
            let sizes = lead.sizes.keys().fold(0, |all, bits| all | bits);
            let (events, mut ranks, collectives) = (lead.events(), lead.ranks, lead.collectives);
            // Shards are sized for the middle of the lengths that have this lead-in.
            ranks.iter_mut().for_each(|rank| rank.events *= 2 * GROWTH);
            let shards = shards::shards(&ranks, &rank_node, nodes.len());
            let calls = GROWTH * ranks.iter().map(|rank| rank.calls).sum::<u64>();
            Self { lead_in, spec, events, window_calls, calls, shards, collectives, sizes, peers }
        };
        Ok(workers.compute(layout).await)
    }

    /// Whether its costs and the size of its windows will do for all of a survey.
    pub(super) fn serves(&self, survey: &Survey, input: &Input) -> bool {
        let sum = |of: fn(&RankSurvey) -> u64| survey.ranks.iter().map(of).sum::<u64>();
        let novel = survey.sizes.iter().filter(|(bits, _)| *bits & !self.sizes != 0);
        let is_denser = 2 * driver::window_calls(survey, GROWTH) < self.window_calls
            || sum(|rank| rank.most_closes.into()) > 2 * self.window_calls;
        let usual_events = u128::from(self.events) * survey.age_ns().max(0) as u128
            / self.lead_in.length_ns as u128;
        4 * novel.map(|(_, calls)| calls).sum::<u64>() <= sum(|rank| rank.calls)
            && u128::from(survey.events()) <= MOST_HASTE * usual_events
            && !(is_denser && input.tuning.window_events.is_none())
    }

    /// Whether most messages still go to the peers that its shards were made for.
    pub(super) fn has_peers_of(&self, survey: &Survey) -> bool {
        let novel = sends(survey).filter(|(pair, _)| !self.peers.contains(pair));
        4 * novel.map(|it| it.1).sum::<u64>() <= sends(survey).map(|it| it.1).sum()
    }
}

/// The messages of a few ranks, by sender and receiver. No shards suit a rank with very many peers.
fn sends(survey: &Survey) -> impl Iterator<Item = ((u32, u32), u64)> {
    let ranks = survey.ranks.iter().step_by((survey.ranks.len() / COMPARED_RANKS) | 1);
    ranks.filter(|rank| rank.peers.len() < MAX_PEERS).flat_map(|rank| {
        rank.peers.iter().map(|&(peer, messages)| ((rank.rank, peer), messages.into()))
    })
}

impl Survey {
    /// That of rank 0.
    pub(super) fn age_ns(&self) -> i64 {
        self.ranks[0].end_ns - self.ranks[0].start_ns
    }
}

//! Lets a snapshot's ranks go on beyond their last steps, until no call lacks a cause.
//!
//! Ranks may mark a step on different sides of a message or a collective. A call that waited for a
//! partner beyond the end would look like a slow transfer. So that partner keeps a *remnant*, which
//! counts as shut-down: all up to its post, or up to the call in which it moved its request along.
//!
//! Remnants are as short as they can be, since their work would hide what a what-if gains in the last
//! step. If they keep calling for each other, all ranks end at one instant, which no cause can cross.

use std::ops::Range;

use rustc_hash::FxHashMap;

use crate::driver::{Looks, list_uneven_channels};
use crate::read::{collective_channel, side_of};
use crate::survey::{Debt, Debts, RankSurvey};
use crate::{BuildError, Input, Survey, SurveySpec, clock, trim};

/// How often remnants grow before all end at one instant. Only wrong clocks need more rounds after that.
const ROUNDS: u32 = 3;

/// Gives `spec` its remnants, and surveys all that is then kept. `trimmed` is the survey without them,
/// and `all` that without trims. Where a partner's call has not been uploaded, the steps end earlier.
pub(crate) async fn add(
    workers: &mut impl Looks,
    spec: &mut SurveySpec,
    (all, mut trimmed): (&Survey, Survey),
    input: &Input,
) -> Result<Survey, BuildError> {
    loop {
        let end_ns = last_end_ns(&trimmed);
        match grow(workers, spec, (all, trimmed), input).await? {
            Ok(survey) => return Ok(survey),
            Err(KnownUntil(known_ns)) => {
                spec.reading.remnants.clear();
                let early = trim::until(workers, spec, all, known_ns.min(end_ns - 1)).await?;
                trimmed = trim::to_complete_steps(workers, spec, &early, input).await?;
            }
        }
    }
}

/// A rank that others may have waited for is in an unknown call from this time on.
struct KnownUntil(i64);

async fn grow(
    workers: &mut impl Looks,
    spec: &mut SurveySpec,
    (all, trimmed): (&Survey, Survey),
    input: &Input,
) -> Result<Result<Survey, KnownUntil>, BuildError> {
    let step_ns = trimmed.ranks.iter().filter_map(|rank| rank.pace.median_ns()).min().unwrap_or(0);
    let limit_ns = last_end_ns(&trimmed).saturating_add(step_ns / 2);
    let least_ns = if clock::breaks_causality(&trimmed) { limit_ns } else { i64::MIN };
    let mut kept = list_uneven_channels(workers, spec, trimmed, false).await?;
    for round in 1..=2 * ROUNDS {
        let by_rank = debts(all, &kept, least_ns);
        if by_rank.is_empty() {
            break;
        }
        tracing::debug!(round, ranks = by_rank.len(), "looking beyond the snapshot's end");
        let mut whole = SurveySpec { debts: Debts { by_rank, limit_ns }, ..spec.clone() };
        whole.reading.trims.clear();
        let mut has_grown = false;
        for (rank, own) in workers.look(&whole).await?.ranks.iter().zip(&kept.ranks) {
            if let Some(known) = unknown_call(rank).filter(|_| !trim::has_ended(rank, input)) {
                return Ok(Err(known));
            }
            let until_ns = spec.reading.remnants.get(&rank.rank).copied().max(Some(own.end_ns));
            if let Some(needed_ns) = rank.owing.needed_ns.filter(|&ns| Some(ns) > until_ns) {
                spec.reading.remnants.insert(rank.rank, needed_ns);
                has_grown = true;
            }
        }
        if !has_grown {
            break;
        }
        if round == ROUNDS {
            let remnants = &mut spec.reading.remnants;
            let instant_ns = remnants.values().copied().fold(last_end_ns(&kept), i64::max);
            remnants.extend(kept.ranks.iter().map(|rank| (rank.rank, instant_ns)));
        }
        let longer = workers.look(spec).await?;
        kept = list_uneven_channels(workers, spec, longer, false).await?;
    }
    Ok(Ok(kept))
}

fn last_end_ns(survey: &Survey) -> i64 {
    survey.ranks.iter().filter(|rank| rank.events > 0).map(|rank| rank.end_ns).max().unwrap_or(0)
}

/// A call is uploaded only once it has ended, so the one that pays a debt may still be under way.
fn unknown_call(rank: &RankSurvey) -> Option<KnownUntil> {
    let known_ns = rank.outside_mpi_ns.unwrap_or(i64::MIN).max(rank.end_ns);
    // A server may sit in a receive for hours, beside messages that it never takes. Had that receive
    // matched one, it would have ended by its next report.
    let served_ns = rank.reported_ns.filter(|_| rank.last_step.is_none()).max(Some(known_ns));
    let is_unknown = rank.owing.unpaid_ns > Some(known_ns) || rank.owing.unreceived_ns > served_ns;
    is_unknown.then_some(KnownUntil(known_ns))
}

/// By rank, the halves that others have closed and it has not. None falls due before `least_ns`.
fn debts(all: &Survey, kept: &Survey, least_ns: i64) -> FxHashMap<u32, Vec<Debt>> {
    let mut debts = FxHashMap::<u32, Vec<Debt>>::default();
    let mut owe = |rank: u32, (side, is_receive), numbers: Range<u32>, due_ns: i64| {
        if !numbers.is_empty() {
            let due_ns = due_ns.max(least_ns);
            debts.entry(rank).or_default().push(Debt { side, is_receive, numbers, due_ns });
        }
    };
    for (&key, channel) in &kept.counts.channels {
        let end_ns = |rank: u32| kept.ranks[rank as usize].end_ns;
        let [sent, received] = channel.awaited;
        owe(channel.from, (side_of(key, true), false), sent..received, end_ns(channel.to));
        owe(channel.to, (side_of(key, false), true), received..sent, end_ns(channel.from));
    }
    let count = |counts: &[(u64, u32)], comm| counts.iter().find(|it| it.0 == comm).map(|it| it.1);
    // A member's first collective on a communicator may lie beyond its end.
    let members = all.ranks.iter().zip(&kept.ranks).flat_map(|(whole, rank)| {
        let posted = FxHashMap::from_iter(rank.comms.iter().copied());
        whole.comms.iter().map(move |&(comm, _)| {
            let open = count(&rank.open_collectives, comm).unwrap_or(0);
            (rank, comm, posted.get(&comm).map_or(0, |posted| posted.saturating_sub(open)))
        })
    });
    let mut furthest = FxHashMap::<u64, (u32, i64)>::default();
    for (rank, comm, closed) in members.clone() {
        let (most, end_ns) = furthest.entry(comm).or_insert((0, i64::MIN));
        (*most, *end_ns) = (closed.max(*most), rank.end_ns.max(*end_ns));
    }
    for (rank, comm, closed) in members {
        let (most, end_ns) = furthest[&comm];
        owe(rank.rank, (collective_channel(comm), false), closed..most, end_ns);
    }
    debts
}

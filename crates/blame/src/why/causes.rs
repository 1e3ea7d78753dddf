//! What a step or a wait without an origin went to instead.
//!
//! The books say what was lost on its path. What else makes it long is the difference between its
//! path and a usual step's, region by region. Only a step with neither is healthy.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use ripplecast_sim::Activity;
use ripplecast_tile::RegionId;
use ripplecast_trace::{Nanos, RankId};

use super::search::{Heading, Search, Share, follow};
use super::suspect::{Incident, activity_of};
use super::target::Target;
use crate::answer::{Cause, CauseKind, Verdict};
use crate::books::Books;
use crate::path::Piece;
use crate::rhythm::least_ns;
use crate::thresholds::FEWEST;
use crate::{Result, Summary};

const MOST_CAUSES: usize = 5;

impl Books {
    /// Whether a stall is notable, and can be why its step is longer than usual.
    pub(crate) fn shows_in(&self, stall_ns: i64, step: usize, summary: &Summary) -> bool {
        let (lengths, excess_ns) = (&summary.lengths, summary.lengths.excess_ns(step));
        let notable_ns = self.notable_ns(lengths.usual_ns);
        stall_ns.min(excess_ns) >= notable_ns
            && excess_ns < 3 * stall_ns
            && (3 * excess_ns >= stall_ns || lengths.is_over(step, notable_ns))
    }
}

impl Summary {
    fn cause(
        &self,
        kind: CauseKind,
        rank: RankId,
        region: Option<RegionId>,
        excess_ns: i64,
    ) -> Cause {
        Cause {
            kind,
            region: region.map_or("", |own| self.region_name(own)).to_owned(),
            region_path: region.map_or("", |own| self.region_path(own)).to_owned(),
            rank,
            node: self.plan.node_of(rank).id,
            ranks: 1,
            excess_ns: Nanos(excess_ns),
            events: 0,
            usual_events: 0,
        }
    }

    /// The ranks that are slow throughout, slowest first, each with its excess in one of its steps.
    pub(crate) fn always_slow(&self, books: &Books) -> Vec<Cause> {
        let mut ranks = BTreeMap::<RankId, (f32, u32, Option<RegionId>)>::new();
        for own in books.excess.slowdowns.iter().filter(|own| own.is_throughout) {
            let sum = ranks.entry(own.rank).or_insert((0., 0, Some(own.main_region)));
            (sum.0, sum.1) = (sum.0 + own.excess_ns - own.outside_steps_ns, sum.1 + own.repeats);
        }
        // With so few steps, what repeats is a piece of work.
        let steps = |rank, repeats| match self.plan.group_of(rank).steps.len() {
            ..FEWEST => self.group().steps.len().max(1) as u32,
            _ => repeats,
        };
        let cause = |(&rank, &(ns, repeats, region)): (&RankId, &(f32, u32, _))| Cause {
            ranks: ranks.len() as u32,
            ..self.cause(
                CauseKind::AlwaysSlow,
                rank,
                region,
                (f64::from(ns) / f64::from(steps(rank, repeats))) as i64,
            )
        };
        let mut all = Vec::from_iter(ranks.iter().map(cause));
        all.sort_by_key(|own| Reverse(own.excess_ns));
        all
    }
}

/// A path's time in one region, outside calls or inside them.
#[derive(Default)]
struct Spent {
    ns: i64,
    events: u64,
    ranks_ns: BTreeMap<RankId, i64>,
}

fn spent(path: &[Piece], target: &Target) -> BTreeMap<(RegionId, bool), Spent> {
    let mut all = BTreeMap::<_, Spent>::new();
    for piece in path {
        let (own, ns) = (
            all.entry((piece.region, activity_of(piece) == Activity::Calls)).or_default(),
            piece.within_ns(&target.span_ns),
        );
        (own.ns, own.events) = (own.ns + ns, own.events + 1);
        *own.ranks_ns.entry(piece.rank()).or_default() += ns;
    }
    all
}

impl Search<'_> {
    /// The shares under some headings as causes, the largest first.
    fn booked(&self, kind_of: impl Fn(&Heading, &Share) -> Option<CauseKind>) -> Vec<Cause> {
        let cause = |(heading, share): (&Heading, &Share)| {
            let piece = share.longest.1;
            let rank = if let Heading::Incident(Some(owner), ..) = *heading {
                owner
            } else {
                piece.rank()
            };
            let cause = self.run.summary.cause(
                kind_of(heading, share)?,
                rank,
                Some(piece.region),
                share.ns,
            );
            Some(Cause { events: share.pieces.into(), usual_events: share.pieces.into(), ..cause })
        };
        let mut all = Vec::from_iter(self.shares.iter().filter_map(cause));
        all.sort_by_key(|own| Reverse(own.excess_ns));
        all
    }

    pub fn judge_without_origin(&self) -> Result<(Verdict, Vec<Cause>)> {
        let (summary, target) = (&*self.run.summary, self.target);
        let sum_ns = |causes: &[Cause]| causes.iter().map(|own| own.excess_ns.0).sum::<i64>();
        let mut lost = self.booked(|heading, share| match heading {
            Heading::Incident(owner, ..)
                if owner.is_none()
                    || self.network.iter().any(|own| own.longest.1.is(&share.longest.1)) =>
            {
                Some(CauseKind::SlowTransfers)
            }
            Heading::Overslept => Some(CauseKind::SlowTransfers),
            Heading::Incident(..) | Heading::Noise(_) if share.pieces as usize > FEWEST => {
                Some(CauseKind::ManySmallDelays)
            }
            Heading::Incident(..) | Heading::Noise(_) => Some(CauseKind::SeveralDelays),
            _ => None,
        });
        let slow = self.booked(|heading, _| {
            matches!(heading, Heading::AlwaysSlow(_)).then_some(CauseKind::AlwaysSlow)
        });
        let uneven = self.booked(|heading, _| {
            matches!(heading, Heading::Uneven(..)).then_some(CauseKind::Imbalance)
        });
        let held = self.booked(|heading, _| {
            matches!(heading, Heading::Bottleneck(_)).then_some(CauseKind::Bottleneck)
        });
        let least_ns = least_ns(summary.lengths.usual_ns.max(target.duration_ns()));
        let is_long =
            target.wait.is_none() && summary.lengths.is_over(target.step, self.notable_ns());
        // What an incident adds to a step of usual length is hidden by something else.
        let gained_ns = self
            .tried
            .iter()
            .map(|own| own.gain_ns.max(0))
            .chain(self.network.iter().map(|own| own.ns))
            .sum::<i64>();
        let untried_ns = if self.tried.is_empty() { sum_ns(&lost) } else { 0 };
        let is_most = target.wait.is_some() && 2 * sum_ns(&lost) >= target.duration_ns();
        let lost_ns = if is_long || is_most { sum_ns(&lost) } else { gained_ns.max(untried_ns) };
        // Ranks that wait for a slow one in polling loops oversleep because of it.
        let overslept_ns = self.shares.get(&Heading::Overslept).map_or(0, |own| own.ns);
        let always = summary.always_slow(&self.books);
        if !always.is_empty()
            && (target.wait.is_none() || !slow.is_empty())
            && lost_ns - overslept_ns < least_ns.max(2 * sum_ns(&slow))
        {
            return Ok((Verdict::AlwaysSlow, always));
        }
        lost.retain(|_| lost_ns >= least_ns);
        lost.extend(held.into_iter().filter(|own| own.excess_ns.0 >= self.notable_ns()));
        let unreplayed = self.unreplayed();
        if let Some(own) = unreplayed.filter(|own| 2 * own.excess_ns.0 > sum_ns(&lost)) {
            lost.retain(|other| other.rank != own.rank);
            lost.push(own);
        }
        if is_long && 2 * sum_ns(&lost) < target.excess_ns() {
            lost.extend(self.beside_a_usual_step()?);
        }
        lost.sort_by_key(|own| Reverse(own.excess_ns));
        lost.truncate(MOST_CAUSES);
        Ok(if sum_ns(&uneven) >= self.notable_ns().max(sum_ns(&lost)) {
            (Verdict::Imbalance, uneven.into_iter().take(MOST_CAUSES).collect())
        } else if is_long || !lost.is_empty() {
            (Verdict::NoSingleOrigin, lost)
        } else if !always.is_empty() && target.wait.is_none() {
            (Verdict::AlwaysSlow, always)
        } else {
            (Verdict::Healthy, Vec::new())
        })
    }

    /// The step's largest stall, if the step is about that much longer. A replay may not give it
    /// back, since pauses between polls stay as they were recorded.
    fn unreplayed(&self) -> Option<Cause> {
        let (summary, target) = (&*self.run.summary, self.target);
        let all = Incident::all_in(&self.books, target.phase);
        let (owner, own) = all.iter().max_by_key(|own| own.1.outside_calls_ns())?;
        let (rank, ns) = ((*owner)?, own.outside_calls_ns().min(own.size_ns()));
        (target.wait.is_none() && self.books.shows_in(ns, target.step, summary)).then(|| {
            let region = own.place(rank).and_then(|own| own.1);
            summary.cause(CauseKind::SeveralDelays, rank, region, ns.min(target.excess_ns()))
        })
    }

    /// The regions in which the step's path is longer than that of a usual step.
    fn beside_a_usual_step(&self) -> Result<Vec<Cause>> {
        let (summary, target) = (&*self.run.summary, self.target);
        let Some(model) = summary.lengths.usual_near(target.step) else { return Ok(Vec::new()) };
        let model = Target::step(self.run, summary.group().phase_at(model));
        let (usual, none) = (spent(&follow(self.run, &model.legs)?.0, &model), Spent::default());
        let heavier = Vec::from_iter(self.books.heavier_in(target.phase));
        let mut causes = Vec::new();
        for (key @ (region, is_call), own) in spent(&self.path, target) {
            let usual = usual.get(&key).unwrap_or(&none);
            let (excess_ns, all) =
                (own.ns - usual.ns, heavier.iter().find(|it| it.region == region));
            // The time that its further events take at their usual length.
            let more_ns = if usual.events == 0 {
                excess_ns
            } else {
                usual.ns * (own.events as i64 - usual.events as i64) / usual.events as i64
            };
            // More iterations make more calls, but a path also has more where transfers no longer hide.
            let repeats = heavier
                .iter()
                .map(|it| f64::from(it.pieces) / f64::from(it.usual_pieces))
                .fold(1., f64::max);
            let kind = match (2 * more_ns >= excess_ns, all) {
                _ if is_call
                    && repeats > 1.
                    && usual.ns > 0
                    && own.ns as f64 > 2. * repeats * usual.ns as f64 =>
                {
                    CauseKind::SlowTransfers
                }
                (true, _) if heavier.iter().any(|it| it.pieces > it.usual_pieces) => {
                    CauseKind::MoreWork
                }
                (false, _) if is_call => CauseKind::SlowTransfers,
                (true, _) if own.ranks_ns.len() > usual.ranks_ns.len() => {
                    CauseKind::OneAfterAnother
                }
                (true, _) if is_call && usual.events > 0 => CauseKind::SlowTransfers,
                (true, _) => CauseKind::MoreWork,
                (_, Some(all)) if 2. * all.excess_ns >= excess_ns as f32 => CauseKind::AllRanks,
                _ => CauseKind::ManySmallDelays,
            };
            let Some((&rank, _)) = own.ranks_ns.iter().max_by_key(|own| (own.1, Reverse(own.0)))
            else {
                continue;
            };
            let ranks = if kind == CauseKind::AllRanks {
                summary.plan.group_ranks(summary.group_index).count()
            } else {
                own.ranks_ns.len()
            };
            let cause = summary.cause(kind, rank, Some(region), excess_ns);
            causes.extend((16 * excess_ns >= target.excess_ns()).then_some(Cause {
                ranks: ranks as u32,
                events: own.events,
                usual_events: usual.events,
                ..cause
            }));
        }
        Ok(causes)
    }
}

//! Ordinary work that other ranks wait for.
//!
//! Such work can be shared, but does not go away. The waiting ranks take over their part in the time that they
//! waited, so a replay needs only to shorten the busy ranks to what they keep, less what a pipeline then takes
//! longer to fill.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use itertools::Itertools;
use ripplecast_sim::Scenario;
use ripplecast_sim::loss::{Selected, TimeKind};
use ripplecast_tile::RegionId;
use ripplecast_trace::words::time;
use ripplecast_trace::{Nanos, RankId};

use super::candidate::{Candidate, most};
use super::case::Case;
use super::price::{Pricer, together};
use super::stages::Stages;
use super::thresholds::{LEAST_PARTS, ONE_REGION, OWN_WORK, SERIAL_PARTS};
use super::words;
use crate::account::Account;
use crate::answer::FindingKind;
use crate::{Mend, Result};

/// The share of some work that gives a gain is looked for in so many replays, until it is within one part in so many.
const MOST_TRIALS: usize = 4;
const NEAR_PARTS: i64 = 25;
const MOST_BOTTLENECKS: usize = 3;
/// A rank has a region's work if it has this part of the busiest rank's.
const SHARE_PARTS: i64 = 8;

/// Ordinary work that the other ranks may have to wait for.
pub(super) struct Work {
    /// Ascending.
    pub ranks: Vec<RankId>,
    /// `None` is all that they compute.
    pub region: Option<RegionId>,
    /// Summed over the ranks.
    busy_ns: i64,
}

impl Work {
    /// Takes a figure for each rank.
    pub fn sum_of(&self, column: &[i64]) -> i64 {
        self.ranks.iter().filter_map(|rank| column.get(rank.index())).sum()
    }
}

/// Who waits for a bottleneck.
#[derive(Clone, Copy)]
pub(super) enum Waiter {
    Others,
    EachOther,
    Run,
}

/// How some work holds the job up.
struct Hold {
    /// How long it is on the critical path.
    held_ns: i64,
    /// How much of that lies above the mean rank's load, and how much above the median other rank's.
    above_ns: [i64; 2],
    /// By the account, how long each other rank waits for it.
    waited_ns: i64,
    waiter: Waiter,
}

/// To three digits, which keeps a flag short.
fn rounded(share: f64) -> f64 {
    (1e3 * share).round() / 1e3
}

impl Case<'_> {
    /// Each region's compute apart from delays, with the ranks that have a share of it.
    fn regions(&self) -> impl Iterator<Item = Work> {
        let delays = self.table.delays.iter().filter(|it| it.column.kind == TimeKind::Compute);
        let delays_ns =
            delays.map(|it| ((it.rank, it.column.region), it.excess_ns)).into_grouping_map().sum();
        let ordinary = self.totals(TimeKind::Compute).map(|(rank, region, ns)| {
            (rank, region, ns - delays_ns.get(&(rank, region)).unwrap_or(&0))
        });
        let by_region = ordinary.into_group_map_by(|total| total.1);
        by_region.into_iter().sorted_by_key(|it| it.0).map(|(region, mut totals)| {
            let most_ns = totals.iter().map(|total| total.2).max().unwrap_or(0);
            totals.retain(|total| SHARE_PARTS * total.2 >= most_ns);
            let (ranks, busy_ns) =
                (totals.iter().map(|it| it.0).collect(), totals.iter().map(|it| it.2).sum());
            Work { ranks, region: Some(region), busy_ns }
        })
    }

    /// The work that few ranks have.
    pub fn awaitable(&self) -> Vec<Work> {
        let all = self.plan.ranks() as usize;
        let mut found = self.regions().filter(|work| 2 * work.ranks.len() <= all).collect_vec();
        for peers in self.table.peers.iter().filter(|peers| 2 * peers.ranks.len() <= all) {
            let totals = peers.ranks.iter().flat_map(|&rank| self.table.totals_of(rank));
            let totals =
                totals.filter(|it| it.0.kind == TimeKind::Compute).map(|it| (it.0.region, it.1.ns));
            // Work in one region that only they have is there already.
            let main = most(totals.clone(), ONE_REGION);
            if !found.iter().any(|work| work.region == main && work.ranks == peers.ranks) {
                found.push(Work {
                    ranks: peers.ranks.clone(),
                    region: None,
                    busy_ns: totals.map(|it| it.1).sum(),
                });
            }
        }
        // Equally slow stages gain only together.
        for roles in self.uneven_roles().filter(|it| it.heavy > MOST_BOTTLENECKS) {
            let ranks = roles.heavy_ranks();
            let totals = self.totals(TimeKind::Compute);
            let busy_ns =
                totals.filter(|it| ranks.binary_search(&it.0).is_ok()).map(|it| it.2).sum();
            if 2 * ranks.len() <= all {
                found.insert(0, Work { ranks, region: None, busy_ns });
            }
        }
        found.retain(|work| work.busy_ns >= self.judged_ns / LEAST_PARTS);
        found
    }

    /// `None` unless others wait for the work, or else the end of the run does.
    fn awaited(&self, work: &Work, stages: &mut Stages) -> Result<Option<Hold>> {
        let (all, least_ns) = (i64::from(self.plan.ranks()), self.judged_ns / LEAST_PARTS);
        let (account, above_ns @ [_, surplus_ns]) = (stages.account, stages.above_ns(work));
        let held_ns = work.sum_of(&account.path_ns).min(work.busy_ns);
        let ranks = work.ranks.len() as i64;
        let waited_ns = work.sum_of(&account.caused_ns) / (all - ranks);
        // A server's own waiting is charged to those who keep it idle, but its clients wait for it.
        let most_ns = waited_ns.max(work.sum_of(&account.direct_ns) / (all - ranks));
        let is_awaited = held_ns >= least_ns && 2 * waited_ns >= least_ns;
        let waiter = match (is_awaited, surplus_ns >= least_ns.max(1)) {
            (true, is_heavier) if is_heavier || !stages.only_fills(work)? => Waiter::Others,
            // The cut decides which group ends last.
            (false, true) if !self.run.ends_amid_groups() => Waiter::Run,
            _ => return Ok(None),
        };
        let held_ns = held_ns.max(surplus_ns.min(work.busy_ns));
        Ok(Some(Hold { held_ns, above_ns, waited_ns: most_ns, waiter }))
    }

    /// What some mends give back beyond others.
    fn gain_beyond_ns(&self, mend: Mend, base: &[Mend]) -> Result<i64> {
        let both = base.iter().cloned().chain([mend]).collect_vec();
        let gains_ns = self.run.gains_of_cuts(vec![self.run.cuts(&both)?, self.run.cuts(base)?])?;
        Ok(gains_ns[0] - gains_ns[1])
    }

    /// The share that a mend must take off to give a gain. Only some of the work may lie on the critical path, and
    /// several ranks' may lie on it in turn. `shares` has the first guess and the most.
    fn share_that_gains(
        &self,
        (mend, base): (impl Fn(f64) -> Mend, &[Mend]),
        [mut share, most]: [f64; 2],
        wanted_ns: i64,
    ) -> Result<f64> {
        for _ in 0..MOST_TRIALS {
            let gain_ns = self.gain_beyond_ns(mend(share), base)?;
            if NEAR_PARTS * (gain_ns - wanted_ns).abs() <= wanted_ns
                || gain_ns < wanted_ns && share == most
            {
                break;
            }
            share = most.min(share * wanted_ns as f64 / gain_ns.max(1) as f64);
        }
        Ok(share)
    }

    /// The share of the other ranks' compute that lies on the critical path, up to one step's. A pipeline's other
    /// stages lie on it while it fills and drains, and so does that share of any work that they take over.
    fn filling_share(&self, work: &Work, base: &[Mend]) -> Result<f64> {
        let is_other = |rank: &RankId| work.ranks.binary_search(rank).is_err();
        let group = self.plan.rank_group[work.ranks[0].index()].into();
        let others = self.plan.group_ranks(group).filter(is_other).collect_vec();
        let judged = self.judged_share(work.ranks[0]);
        let steps = judged * self.plan.groups[group].steps.len() as f64;
        if others.is_empty() || steps < 2. {
            return Ok(0.);
        }
        let cells = others.iter().flat_map(|&rank| self.table.compute_of(rank));
        let compute_ns = judged * cells.map(|(_, all, _)| all.ns).sum::<i64>() as f64;
        let none = self.in_judged_steps(Mend::by(1.).ranks(self.plan, &others));
        Ok((self.gain_beyond_ns(none, base)? as f64 / compute_ns.max(1.)).clamp(0., 1. / steps))
    }

    /// Priced by what its ranks give up if all ranks share it. What may be a stall may also just go, and so may
    /// the lag of a member of an ensemble, for which nobody waits.
    fn shared(&self, work: &Work, hold: &Hold) -> Result<Candidate> {
        let ranks = work.ranks.len() as f64;
        let most = 1. - ranks / f64::from(self.plan.ranks());
        let (mend, ideal) = (|share| self.shortening(work, share), self.ideal());
        // Equally slow work elsewhere hides what a replay would give. The account then has it.
        let without_ns = self.gain_beyond_ns(mend(1.), &ideal)?;
        let is_hidden = 2 * without_ns < hold.waited_ns;
        let waited_ns = if is_hidden { hold.waited_ns } else { without_ns };
        // What the ranks do while the others work goes down to the mean load. What they do alone is divided.
        let [mean_ns, surplus_ns] = if hold.above_ns[1] > 0 { hold.above_ns } else { [0; 2] };
        // A step's worth of that only fills a pipeline.
        let steps = self.plan.group_of(work.ranks[0]).steps.len().max(1) as i64;
        let alone_ns =
            waited_ns - surplus_ns - if surplus_ns > 0 { work.busy_ns / steps } else { 0 };
        let each_ns = work.busy_ns as f64 * self.judged_share(work.ranks[0]) / ranks;
        let is_beside_others = 2 * (waited_ns - surplus_ns) <= each_ns as i64 - surplus_ns;
        let filling = match mean_ns > 0 && is_beside_others {
            true => self.filling_share(work, &ideal)?,
            false => 0.,
        };
        let given_ns = (1. - filling) * mean_ns.max(0) as f64 + most * alone_ns.max(0) as f64;
        let group = self.plan.rank_group[work.ranks[0].index()].into();
        let is_member = matches!(hold.waiter, Waiter::Run)
            && self.table.peers_of(work.ranks[0]).has_steps
            && self.plan.group_ranks(group).eq(work.ranks.iter().copied());
        let may_go = is_member || self.runs_seldom(work);
        let (most, wanted_ns) = if may_go { (1., waited_ns as f64) } else { (most, given_ns) };
        let mut share = most.min(wanted_ns / each_ns.max(1.));
        if !is_hidden && wanted_ns <= without_ns as f64 {
            share = self.share_that_gains((mend, &ideal), [share, most], wanted_ns as i64)?;
        }
        let mut found = self.bottleneck(work, (share, hold.waiter));
        match may_go {
            true => found.finding.kept_ns = Some(Nanos(waited_ns - given_ns as i64)),
            false => {
                found.finding.text += "; the gain is that of sharing it among all ranks";
                found.all_work = Some(Mend::scenario(&[mend(1.)]));
            }
        }
        Ok(found)
    }

    fn runs_seldom(&self, work: &Work) -> bool {
        let is_its = |own| work.region.is_none_or(|region| region == own);
        self.run.summary.runs_seldom(self.table, work.ranks[0], is_its)
    }

    fn shortening(&self, Work { ranks, region, .. }: &Work, share: f64) -> Mend {
        let mend = Mend::by(rounded(share)).ranks(self.plan, ranks);
        self.in_judged_steps(region.iter().fold(mend, |mend, &it| mend.regions(self.plan, &[it])))
    }

    /// Prices levels that are their ranks' own work, and no slower copy of their peers', as shared with those peers.
    pub fn shared_with_peers(
        &self,
        mut found: Candidate,
        selected: &Selected,
    ) -> Result<Candidate> {
        let levels = selected.levels.iter().map(|it| it.0);
        let own = levels.filter(|it| it.column.kind == TimeKind::Compute);
        let own = own.filter(|it| it.spent.ns > OWN_WORK * it.reference.ns);
        let regions = own.clone().map(|it| it.column.region).sorted().dedup().collect_vec();
        let (ranks, Some(busy_ns)) = (&found.finding.ranks, own.map(|it| it.spent.ns).max()) else {
            return Ok(found);
        };
        let most = 1. - ranks.len() as f64 / self.table.peers_of(ranks[0]).ranks.len() as f64;
        let mend = |share| {
            let mend = Mend::by(rounded(share)).ranks(self.plan, ranks);
            self.in_judged_steps(mend.regions(self.plan, &regions))
        };
        let without_ns = Pricer::new(self).gains_ns(std::slice::from_ref(&found.mend))?[0];
        let wanted_ns = most * without_ns as f64;
        let share = match without_ns * LEAST_PARTS < self.judged_ns {
            true => most,
            false => {
                let guess = wanted_ns / (busy_ns as f64 * self.judged_share(ranks[0]));
                self.share_that_gains((&mend, &[]), [guess.min(most), most], wanted_ns as i64)?
            }
        };
        let kept_ns = Nanos((without_ns - self.gain_beyond_ns(mend(share), &[])?).max(0));
        let shared = Mend::scenario(&[mend(share)]);
        found.finding.kept_ns = Some(kept_ns);
        found.finding.text +=
            &format!("; sharing that work leaves {} of it on each rank", time(kept_ns));
        found.all_work = Some(std::mem::replace(&mut found.mend, shared));
        found.spells.clear();
        Ok(found)
    }

    /// Takes the account of a replay in which no fault holds the path. Those that hold it longest come first.
    pub fn bottlenecks(&self, all: Vec<Work>, account: &Account) -> Result<Vec<Candidate>> {
        if all.is_empty() {
            return Ok(Vec::new());
        }
        let (mut stages, mut awaited) = (Stages::new(self, account), Vec::new());
        for work in all {
            awaited.extend(self.awaited(&work, &mut stages)?.map(|it| (it, work)));
        }
        let (mut kept, mut few) = (Vec::new(), BTreeSet::new());
        for (hold, work) in awaited.into_iter().sorted_by_key(|it| Reverse(it.0.held_ns)) {
            let covers = |(_, other): &(_, Work)| {
                other.region.zip(work.region).is_none_or(|(one, two)| one == two)
                    && other.ranks.contains(&work.ranks[0])
            };
            let more = work.ranks.iter().filter(|rank| !few.contains(*rank)).count();
            let are_few = 2 * (few.len() + more) <= self.plan.ranks() as usize;
            if kept.len() < MOST_BOTTLENECKS && are_few && !kept.iter().any(covers) {
                few.extend(work.ranks.iter().copied());
                kept.push((hold, work));
            }
        }
        kept.iter().map(|(hold, work)| self.shared(work, hold)).collect()
    }

    fn bottleneck(
        &self,
        work @ Work { ranks, region, .. }: &Work,
        (share, waiter): (f64, Waiter),
    ) -> Candidate {
        let mut finding = self.blank(FindingKind::Bottleneck, ranks.clone());
        finding.set_region(region.map(|region| self.plan.regions[region.index()].path.clone()));
        finding.text = words::bottleneck(self, &finding, waiter, self.runs_seldom(work));
        self.overhead(finding, Mend::scenario(&[self.shortening(work, share)]))
    }

    /// Work that most ranks have, and do one after another: a run without it is shorter by far more than
    /// any rank spends on it. It is looked for if ranks still wait much with all that is `lost` mended.
    /// A job's main work is left out, since a pipeline does that in turn by design.
    pub fn serial_work(&self, pricer: &mut Pricer, lost: &Scenario) -> Result<Vec<Candidate>> {
        let (all, total_ns) = (i64::from(self.plan.ranks()), self.run.summary.outline.total().0);
        let lost_ns = pricer.gains_ns(std::slice::from_ref(lost))?[0];
        let busy_ns = self.table.totals().flatten().map(|(_, amount)| amount.ns).sum::<i64>();
        let waiting_ns = total_ns - lost_ns - busy_ns / all;
        let is_wanted = |work: &Work| {
            2 * work.ranks.len() as i64 > all
                && 2 * work.busy_ns < busy_ns
                && SERIAL_PARTS * work.busy_ns >= total_ns
        };
        if SERIAL_PARTS * waiting_ns < total_ns {
            return Ok(Vec::new());
        }
        let regions = self.regions().filter(is_wanted).sorted_by_key(|work| Reverse(work.busy_ns));
        let regions = regions.take(2 * MOST_BOTTLENECKS).collect_vec();
        let in_turn = |work, share| self.bottleneck(work, (share, Waiter::EachOther));
        let without = regions.iter().map(|work| together([lost, &in_turn(work, 1.).mend]));
        let gains_ns = pricer.gains_ns(&without.collect_vec())?;
        let serial = regions.iter().zip(gains_ns).filter_map(|(work, gain_ns)| {
            let own = self.totals(TimeKind::Compute).filter(|it| Some(it.1) == work.region);
            let (each_ns, held_ns) = (own.map(|it| it.2).max()?, gain_ns - lost_ns);
            (held_ns >= 2 * each_ns).then(|| in_turn(work, 1. - each_ns as f64 / held_ns as f64))
        });
        Ok(serial.take(MOST_BOTTLENECKS).collect())
    }
}

//! What sharing each step's work would give, where the table has no entry for the heavy ranks.
//!
//! It has none for scatter, for the many ranks that have more than a few light ones, or for ranks that are not each
//! other's peers. Sharing would also spread any fault, whose time would then have two prices. So it leaves out the
//! steps of faults, or the ranks of those that last.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use ripplecast_sim::loss::{Column, Stage, TimeKind};
use ripplecast_sim::{Clause, MAX_BALANCED, MAX_CLAUSES, Scenario};
use ripplecast_tile::RegionId;
use ripplecast_trace::words::time;
use ripplecast_trace::{Nanos, RankId};

use super::candidate::{Candidate, most};
use super::case::Case;
use super::price::{Priced, Pricer, together};
use super::thresholds::{LEAST_GAP, LEAST_PARTS, ONE_REGION, WIDE_SCATTER};
use super::words;
use crate::Result;
use crate::answer::{Evidence, Finding, FindingKind, LeastEvidence, Reference, TimeSpent};
use crate::ranges::{listed, runs};
use crate::stats::median_ns;

/// A run takes so many `--balance` clauses.
const MOST_REGIONS: usize = 8;
/// A region gets one if it has one part in so many of the unevenness.
const REGION_PARTS: f64 = 50.;
/// The last of some ranks lies about so many standard deviations above their mean.
const LAST_DEVIATIONS: f64 = 2.;
/// A gain is good to one part in so many, and a doubt of less gives no range.
const ERROR_PARTS: i64 = 10;

/// Two shares are alike to within this part.
const ALIKE_SHARES: f64 = 0.1;
/// A finding lasts if its steps and those of briefer ones are over one in so many.
const LEFT_OUT_PARTS: usize = 4;
/// Only so many of the largest step groups are tried.
const MOST_GROUPS: usize = 4;

/// Some ranks that share their work, and in which steps.
struct Sharers {
    ranks: Vec<RankId>,
    /// `None` is all that are judged.
    steps: Option<String>,
}

/// How some ranks can share their work beside the findings.
struct Room<'a> {
    ways: Vec<Sharers>,
    /// How many steps are judged.
    extent: usize,
    /// The findings of the program's own load that last, so that sharing spreads their time too.
    spread: Vec<&'a Priced>,
}

/// Gives both readings to a finding whose ranks may be slower or have more work.
pub(super) fn add_reading_as_work(
    Candidate { finding, all_work, .. }: &mut Candidate,
    total_ns: Nanos,
) {
    if all_work.is_some() {
        return;
    }
    let gain_ns = finding.gain_ns.0;
    let counts = |ns: &Nanos| gain_ns > 0 && ERROR_PARTS * ns.0 > gain_ns;
    finding.kept_ns = finding.kept_ns.filter(counts).map(|ns| ns.min(finding.gain_ns));
    let Some(kept_ns) = finding.kept_ns else { return };
    let shared_ns = gain_ns - kept_ns.0;
    let as_slower = [gain_ns, gain_ns + gain_ns / ERROR_PARTS].map(Nanos);
    let [least, most] = finding.gain_range_ns.unwrap_or(as_slower);
    let least_ns = (least - kept_ns).0.max(0);
    finding.gain_range_ns = Some([Nanos(least_ns - least_ns / ERROR_PARTS), most.min(total_ns)]);
    let gains = if shared_ns > 0 {
        format!("gains {}", time(Nanos(shared_ns)))
    } else {
        "may gain nothing".into()
    };
    finding.text += &format!("; if that is more work, sharing it {gains}");
}

impl Case<'_> {
    fn of_ranks(&self, ranks: &[RankId]) -> Clause {
        let mut clause = self.all_off(self.table.peers_of(ranks[0]).has_steps);
        clause.0.remove("by");
        if ranks.len() < self.plan.ranks() as usize {
            clause.0.insert("rank".into(), listed(runs(ranks.iter().map(|rank| rank.0))));
        }
        clause
    }

    fn only(&self, mut clause: Clause, region: RegionId) -> Clause {
        clause.0.insert("only".into(), self.plan.regions[region.index()].path.clone());
        clause
    }

    /// The `--slow-compute` that takes a share off some ranks' compute.
    pub(super) fn shorter(&self, ranks: &[RankId], share: f64) -> Clause {
        let mut clause = self.of_ranks(ranks);
        clause.0.insert("by".into(), format!("{:.1}%", -100. * share.min(1.)));
        clause
    }

    /// A rank's compute in the steps by region, without its delays.
    fn sound_compute_ns(&self, rank: RankId) -> impl Iterator<Item = (RegionId, i64)> {
        self.table.compute_of(rank).map(move |(region, _, own)| {
            let delays = self.table.delays_of(rank).iter().filter(|it| {
                it.column == Column { region, kind: TimeKind::Compute }
                    && Stage::of(self.plan, it.phase) == Stage::Steps
            });
            (region, own.amount.ns - delays.map(|it| it.excess_ns).sum::<i64>())
        })
    }

    /// The same, but off just the regions in which they take longer than some lighter ranks. `None` if they do so
    /// alike in all. To shorten an even region instead would gain nothing before a halo.
    pub(super) fn shorter_by_region(
        &self,
        ranks: [&[RankId]; 2],
        share: f64,
    ) -> Option<Vec<Clause>> {
        let [heavy, light] = ranks.map(|ranks| {
            let regions =
                ranks.iter().flat_map(|&rank| self.sound_compute_ns(rank)).into_group_map();
            let usual = regions.into_iter().filter(|it| 2 * it.1.len() >= ranks.len());
            BTreeMap::from_iter(usual.map(|(region, ns)| (region, median_ns(ns) as f64)))
        });
        let more =
            heavy.iter().map(|(region, &ns)| (*region, ns, ns - light.get(region).unwrap_or(&0.)));
        let mut more = more.filter(|it| it.2 > LEAST_GAP / 2. * it.1).collect_vec();
        more.sort_by(|left, right| right.2.total_cmp(&left.2));
        more.truncate(MOST_REGIONS);
        let (all_ns, more_ns) =
            (heavy.values().sum::<f64>(), more.iter().map(|it| it.2).sum::<f64>());
        let scale = share * all_ns / more_ns;
        let each = more.iter().map(|&(region, ns, more_ns)| (region, ns, scale * more_ns / ns));
        let alike_ns =
            each.clone().filter(|it| (it.2 / share - 1.).abs() < ALIKE_SHARES).map(|it| it.1);
        (scale < 1. + ALIKE_SHARES && alike_ns.sum::<f64>() < (1. - ALIKE_SHARES) * all_ns).then(
            || {
                each.map(|(region, _, share)| self.only(self.shorter(ranks[0], share), region))
                    .collect()
            },
        )
    }

    /// Takes ranks of one step group.
    fn room_to_share<'p>(&self, ranks: &[RankId], all: &'p [Priced]) -> Room<'p> {
        let group = self.plan.group_of(ranks[0]);
        let judged = (0..group.steps.len()).filter(|&at| self.judges(group.phase_at(at).0));
        let mut kept = BTreeSet::from_iter(judged.map(|at| group.steps[at].0));
        let (count, mut spread) = (kept.len(), Vec::new());
        let is_theirs = |priced: &&Priced| {
            let Finding { kind, ranks: own, evidence, .. } = &priced.candidate.finding;
            let is_compute = |it: &Evidence| {
                it.time == TimeSpent::Compute
                    && it.outside.is_none()
                    && it.reference != Reference::Usual
            };
            priced.is_mendable()
                && (own.is_empty() || own.iter().any(|rank| ranks.binary_search(rank).is_ok()))
                && (evidence.iter().any(is_compute)
                    || own.is_empty() && *kind == FindingKind::Imbalance)
        };
        let steps = |priced: &Priced| {
            let steps =
                priced.candidate.finding.steps.iter().flat_map(|&[first, last]| first..=last);
            BTreeSet::from_iter(steps)
        };
        for (priced, own) in
            all.iter().filter(is_theirs).map(|it| (it, steps(it))).sorted_by_key(|it| it.1.len())
        {
            let left = &kept - &own;
            match !own.is_empty() && LEFT_OUT_PARTS * (count - left.len()) <= count {
                true => kept = left,
                false => spread.push(priced),
            }
        }
        let faults = spread.extract_if(.., |it| it.candidate.finding.kind.is_fault()).collect_vec();
        let slow = BTreeSet::from_iter(faults.iter().flat_map(|it| &it.candidate.finding.ranks));
        let sound = ranks.iter().copied().filter(|rank| !slow.contains(rank)).collect_vec();
        let between = faults.iter().fold(kept.clone(), |left, it| match steps(it) {
            own if own.is_empty() => BTreeSet::new(),
            own => &left - &own,
        });
        let ways = [(sound, kept), (ranks.to_vec(), between)].into_iter().dedup();
        let ways = ways.filter(|(ranks, steps)| ranks.len() > 1 && !steps.is_empty());
        let ways = ways.map(|(ranks, steps)| Sharers {
            ranks,
            steps: (steps.len() < count).then(|| listed(runs(steps))),
        });
        Room { ways: ways.collect(), extent: count, spread }
    }

    /// The ways to take ranks to their mean in each step: in each of some regions, or else in all together. There is
    /// none if a run could not take that, or would do it before its own mends.
    fn balances(&self, room: &Room, regions: &[RegionId]) -> Vec<Scenario> {
        let own = self.run.replayer.scenario();
        let fits = |it: &&Sharers| {
            room.extent * it.ranks.len() <= MAX_BALANCED
                && own.balance.is_empty()
                && own.mend.is_empty()
        };
        let each = room.ways.iter().filter(fits).map(|Sharers { ranks, steps }| {
            let mut clause = self.of_ranks(ranks);
            clause.0.extend(steps.clone().map(|list| ("step".into(), list)));
            let each = regions.iter().take(MOST_REGIONS).map(|&it| self.only(clause.clone(), it));
            let balance = if regions.is_empty() { vec![clause.clone()] } else { each.collect() };
            Scenario { balance, ..Scenario::default() }
        });
        each.collect()
    }

    /// The regions that most of some ranks have, the most uneven first, each with about what that costs in scatter
    /// and in ranks that are always lighter. Sharing all of a step's work at once would make an even region uneven.
    fn uneven_regions(&self, ranks: &[RankId]) -> Vec<(RegionId, [f64; 2])> {
        let steps = self.plan.group_of(ranks[0]).steps.len() as f64;
        let mut regions = BTreeMap::<_, Vec<_>>::new();
        for (region, _, own) in ranks.iter().flat_map(|&rank| self.table.compute_of(rank)) {
            regions.entry(region).or_default().push(own);
        }
        let each =
            regions.into_iter().filter(|it| 2 * it.1.len() > ranks.len()).map(|(region, all)| {
                let median = |mut ns: Vec<i64>| *ns.select_nth_unstable(all.len() / 2).1 as f64;
                let scatter_ns = median(all.iter().map(|it| it.error_ns).collect()) * steps.sqrt();
                let middle_ns = median(all.iter().map(|it| it.amount.ns).collect());
                let short_ns =
                    all.iter().map(|it| (middle_ns - it.amount.ns as f64).max(0.)).sum::<f64>();
                (region, [LAST_DEVIATIONS * scatter_ns, short_ns / all.len() as f64])
            });
        let sum = |it: &(RegionId, [f64; 2])| it.1[0] + it.1[1];
        let mut all = each.sorted_by(|left, right| sum(right).total_cmp(&sum(left))).collect_vec();
        let all_ns = all.iter().map(sum).sum::<f64>();
        all.retain(|it| REGION_PARTS * sum(it) > all_ns);
        all
    }

    /// A finding for some peers whose loads scatter widely, or of which some are far lighter than the median.
    fn uneven_peers(&self, ranks: &[RankId], room: &Room) -> Option<(Finding, Vec<Scenario>)> {
        let paces = ranks.iter().map(|&rank| (rank, self.table.paces[rank.index()]));
        let light = paces.filter_map(|(rank, pace)| Some((pace.ratio()?, rank, pace)));
        let light = light.filter(|it| it.0 < 1. - LEAST_GAP).collect_vec();
        let short_ns = light.iter().map(|it| it.2.expected_ns - it.2.spent_ns).sum::<i64>();
        let short_ns = short_ns as f64 * self.judged_share(ranks[0]) / ranks.len() as f64;
        let has_light = short_ns >= (self.judged_ns / LEAST_PARTS).max(1) as f64;
        if ranks.len() < 2 || !has_light && self.table.bound.share < WIDE_SCATTER {
            return None;
        }
        let regions = self.uneven_regions(ranks);
        let mut ways = self.balances(room, &regions.iter().map(|it| it.0).collect_vec());
        let [scatter_ns, steady_ns] =
            [0, 1].map(|at| regions.iter().map(|it| it.1[at]).sum::<f64>());
        let lightest = light.iter().min_by(|left, right| left.0.total_cmp(&right.0));
        let lightest = lightest.filter(|_| has_light && steady_ns > scatter_ns);
        let is_heavy = |rank: &RankId| {
            lightest.is_none() || light.binary_search_by_key(rank, |it| it.1).is_err()
        };
        let mut finding =
            self.blank(FindingKind::Imbalance, ranks.iter().copied().filter(is_heavy).collect());
        // Where no balance fits, the other ranks give up what the light ones lack.
        if ways.is_empty() {
            let (heavy, light) = (&finding.ranks, light.iter().map(|it| it.1).collect_vec());
            lightest.filter(|_| !heavy.is_empty())?;
            let mean_ns = |ranks: &[RankId]| {
                let all = ranks.iter().flat_map(|&rank| self.table.compute_of(rank));
                all.map(|it| it.2.amount.ns as f64).sum::<f64>() / ranks.len() as f64
            };
            let share = Some(1. - mean_ns(ranks) / mean_ns(heavy)).filter(|&share| share > 0.)?;
            let by_region = self.shorter_by_region([heavy, &light], share);
            let slow_compute = by_region.unwrap_or(vec![self.shorter(heavy, share)]);
            ways.push(Scenario { slow_compute, ..Scenario::default() });
        }
        let main =
            most(regions.iter().map(|(region, ns)| (*region, (ns[0] + ns[1]) as i64)), ONE_REGION);
        finding.set_region(main.map(|region| self.plan.regions[region.index()].path.clone()));
        let place = words::place(&finding);
        finding.text = match lightest {
            Some(&(ratio, rank, pace)) => {
                let [spent_ns, reference_ns] = [pace.spent_ns, pace.expected_ns].map(Nanos);
                finding.least = Some(LeastEvidence { rank, spent_ns, reference_ns });
                format!(
                    "the work{place} is shared unevenly: the lightest, rank {}, computed only {:.0}% as long as the \
                     median rank",
                    rank.0,
                    100. * ratio
                )
            }
            None => format!(
                "the load{place} scatters from step to step, and each step's last rank sets the pace"
            ),
        };
        Some((finding, ways))
    }

    /// A note, if the load may scatter widely in more cells than a balance takes.
    pub(super) fn unpriced_scatter(&self) -> Option<String> {
        let peers =
            self.table.peers.iter().filter(|it| it.has_steps).max_by_key(|it| it.ranks.len())?;
        let steps =
            self.plan.groups[peers.group].steps.len() as f64 * self.judged_share(peers.ranks[0]);
        let most = MAX_BALANCED / peers.ranks.len();
        (self.table.bound.share >= WIDE_SCATTER && steps.round() as usize > most).then(|| {
            format!("The load scatters from step to step. To price that, judge up to {most} steps with `--steps`.")
        })
    }

    /// Each finding with the ways to share its work, and the room for that.
    fn ways_to_share<'p>(&self, all: &'p [Priced]) -> Vec<(Finding, Vec<Scenario>, Room<'p>)> {
        let of_roles = self.uneven_roles().filter_map(|roles| {
            let ((finding, mend), ranks) = (self.heavy_majority(&roles)?, roles.ranks());
            let room = self.room_to_share(&ranks, all);
            let ways = [mend].into_iter().chain(self.balances(&room, &[]));
            Some((finding, ways.collect(), room))
        });
        let mut found = of_roles.collect_vec();
        let has_finding = |group: usize| found.iter().any(|it| it.0.group as usize == group);
        let peers = self.table.peers.iter().filter(|it| it.has_steps && !has_finding(it.group));
        let largest = peers.sorted_by_key(|it| Reverse(it.ranks.len())).unique_by(|it| it.group);
        // A slow majority's finding has what its quicker peers lack.
        let majorities = all.iter().filter(|it| !it.candidate.mend.slow_compute.is_empty());
        for peers in largest.take(MOST_GROUPS).collect_vec() {
            let mut theirs = majorities.clone().map(|it| &it.candidate.finding.ranks);
            let ranks = theirs.find(|it| peers.ranks.binary_search(&it[0]).is_ok());
            let ranks = ranks.unwrap_or(&peers.ranks);
            let room = self.room_to_share(ranks, all);
            let own = self.uneven_peers(ranks, &room);
            found.extend(own.map(|(finding, ways)| (finding, ways, room)));
        }
        found
    }

    /// Takes the findings with their last prices. One is added if it gains enough beyond those that it spreads.
    pub(super) fn add_sharing(&self, pricer: &mut Pricer, all: &mut Vec<Priced>) -> Result<()> {
        let (mut found, mut added) = (self.ways_to_share(all), Vec::new());
        let own = self.run.replayer.scenario();
        let room = MAX_CLAUSES.saturating_sub(own.clauses().count() - own.mend.len());
        found.iter_mut().for_each(|it| it.1.retain(|way| way.clauses().count() <= room));
        pricer.gains_ns(&found.iter().flat_map(|it| it.1.clone()).collect_vec())?;
        for (mut finding, ways, Room { spread, .. }) in found {
            let theirs = together(spread.iter().map(|it| &it.candidate.mend));
            let kept = spread.iter().filter(|it| it.candidate.all_work.is_none());
            let kept_ns =
                kept.filter_map(|it| it.candidate.finding.kept_ns).map(|ns| ns.0).sum::<i64>();
            let spread_ns = (pricer.gains_ns(&[theirs])?[0] - kept_ns).max(0);
            let each = pricer.gains_ns(&ways)?.into_iter().zip(ways).map(|(gain_ns, mend)| {
                (gain_ns - if mend.balance.is_empty() { 0 } else { spread_ns }, gain_ns, mend)
            });
            let Some((new_ns, gain_ns, mend)) = each.rev().max_by_key(|it| it.0) else { continue };
            (finding.gain_ns, finding.alone_ns) = (Nanos(gain_ns), Nanos(gain_ns));
            if ERROR_PARTS * (gain_ns - new_ns) > gain_ns {
                finding.text += "; its gain includes that of sharing what other findings have";
            }
            let (scenario, candidate) = (mend.clone(), self.overhead(finding, mend));
            added.extend((new_ns >= candidate.least_ns).then_some(Priced { candidate, scenario }));
        }
        all.extend(added);
        Ok(())
    }
}

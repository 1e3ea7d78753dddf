//! Where the time of a step or a wait went, apart from its origin.
//!
//! A long step's path is compared with the usual step's, region by region, and the loss table says what
//! kind each difference is. Otherwise the causes are the table's entries that lie on the path.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use ripplecast_sim::loss::{Column, LossTable, PeerGroup, TimeKind};
use ripplecast_tile::{Phase, RegionId};
use ripplecast_trace::{Nanos, RankId};

use super::finding::Finding;
use super::ledger::{Heading, Share, on_path};
use super::search::Search;
use super::target::Target;
use crate::answer::{Cause, CauseKind};
use crate::incident::Entry;
use crate::path::Piece;
use crate::{Result, Summary, evidence};

/// A difference of under one part in so many of a step's excess is left out.
const SLIGHT_PARTS: i64 = 16;
/// Up to so many delays are several, and more are many.
const SEVERAL: u32 = 3;
const COMPARED_RANKS: usize = 16;

impl Summary {
    fn cause(
        &self,
        kind: CauseKind,
        (rank, region): (RankId, RegionId),
        [spent_ns, excess_ns]: [i64; 2],
    ) -> Cause {
        Cause {
            kind,
            region: self.region_name(region).to_owned(),
            region_path: self.region_path(region).to_owned(),
            rank,
            node: self.plan.node_of(rank).id,
            ranks: 1,
            excess_ns: Nanos(excess_ns),
            spent_ns: Nanos(spent_ns),
            reference_ns: Nanos(spent_ns - excess_ns),
            evidence: Vec::new(),
            events: 0,
            usual_events: 0,
        }
    }

    /// The ranks that stand out throughout, slowest first, each with its excess in one step.
    pub(crate) fn always_slow(&self, table: &LossTable) -> Vec<Cause> {
        let slow = table.slow_ranks();
        let cause = |&rank: &RankId| {
            let levels = table.levels_of(rank);
            let most = levels.iter().max_by_key(|level| level.excess_ns)?;
            let steps = match table.peers_of(rank).has_steps {
                true => table
                    .phases_of(&self.plan, most)
                    .iter()
                    .map(|it| f64::from(it.end().0 - it.start().0 + 1))
                    .sum(),
                // Its level is of the whole run, which is as long as so many mean steps.
                false => {
                    let lengths_ns = Vec::from_iter(self.outline.step_durations(self.group()));
                    let mean_ns = lengths_ns.iter().map(|ns| ns.0 as f64).sum::<f64>()
                        / lengths_ns.len().max(1) as f64;
                    if mean_ns > 0. { self.outline.total().0 as f64 / mean_ns } else { 1. }
                }
            };
            let sums_ns = [
                levels.iter().map(|it| it.spent.ns).sum(),
                levels.iter().map(|it| it.excess_ns).sum(),
            ];
            let a_step_ns = sums_ns.map(|ns: i64| (ns as f64 / steps.max(1.)) as i64);
            Some(Cause {
                ranks: slow.len() as u32,
                evidence: levels
                    .iter()
                    .map(|level| evidence::of_level((&self.plan, table), level))
                    .collect(),
                ..self.cause(CauseKind::AlwaysSlow, (rank, most.column.region), a_step_ns)
            })
        };
        let mut all = Vec::from_iter(slow.iter().filter_map(cause));
        all.sort_by_key(|cause| Reverse(cause.excess_ns));
        all
    }
}

/// A path's time in one column.
#[derive(Default)]
struct Spent {
    ns: i64,
    events: u64,
    ranks_ns: BTreeMap<RankId, i64>,
}

impl Spent {
    fn busiest(&self) -> RankId {
        let busiest = self.ranks_ns.iter().max_by_key(|&(rank, ns)| (ns, Reverse(rank)));
        *busiest.expect("a path spent it").0
    }
}

fn spend(all: &mut BTreeMap<Column, Spent>, target: &Target, piece: &Piece) {
    let (spent, ns) = (all.entry(piece.column()).or_default(), piece.within_ns(&target.span_ns));
    (spent.ns, spent.events) = (spent.ns + ns, spent.events + 1);
    *spent.ranks_ns.entry(piece.rank()).or_default() += ns;
}

/// Whether time of that kind is lost, and not the program's own work.
pub(super) fn is_loss(kind: CauseKind) -> bool {
    !matches!(kind, CauseKind::MoreWork | CauseKind::OneAfterAnother | CauseKind::Bottleneck)
}

fn is_origins(heading: Heading, origin: Option<&Finding>) -> bool {
    origin.is_some_and(|origin| match heading {
        Heading::Incident(phase, rank) => {
            phase == origin.piece.phase
                && rank
                    .is_none_or(|rank| rank == origin.rank() || origin.companions.contains(&rank))
        }
        Heading::Noise(rank) => rank == origin.rank() && origin.entries.is_empty(),
        _ => false,
    })
}

impl<'a> Search<'a> {
    /// The table's entries on the path, by kind and column, largest first. Levels are left out.
    pub fn booked(&self, origin: Option<&Finding>) -> Vec<(Column, Cause)> {
        let mut sums = BTreeMap::<_, (Share, BTreeMap<RankId, i64>)>::new();
        for (&(heading, column), &share) in &self.ledger.shares {
            let (kind, rank) = match (heading, column.kind) {
                _ if is_origins(heading, origin) => continue,
                (Heading::Level(_), _) => continue,
                (Heading::Noise(rank), _) => (CauseKind::Noise, rank),
                (Heading::Incident(_, Some(rank)), _)
                    if share.entry.is_some_and(|it| it.rank() != Some(rank)) =>
                {
                    (CauseKind::SeveralDelays, rank)
                }
                (_, TimeKind::Calls) => (CauseKind::SlowTransfers, share.piece.rank()),
                (_, TimeKind::Files) => (CauseKind::Io, share.piece.rank()),
                (Heading::Slowdown(_), _) => (CauseKind::AllRanks, share.piece.rank()),
                _ => (CauseKind::SeveralDelays, share.piece.rank()),
            };
            let sum = sums.entry((column, kind)).and_modify(|sum| sum.0.add(share));
            *sum.or_insert((share, BTreeMap::new())).1.entry(rank).or_default() += share.excess_ns;
        }
        let summary = &self.run.summary;
        let cause = |((column, kind), (share, ranks_ns)): ((Column, _), (Share, _))| {
            let ranks = Spent { ranks_ns, ..Spent::default() };
            let is_many = kind == CauseKind::SeveralDelays && share.pieces > SEVERAL;
            let kind = if is_many { CauseKind::ManySmallDelays } else { kind };
            let cause = summary.cause(
                kind,
                (ranks.busiest(), column.region),
                [share.spent_ns, share.excess_ns],
            );
            let entry =
                share.entry.filter(|entry| entry.rank().is_none_or(|rank| rank == cause.rank));
            let ranks = match entry {
                Some(Entry::Slowdown(slowdown, _)) => slowdown.ranks,
                _ => ranks.ranks_ns.len() as u32,
            };
            let evidence =
                entry.map(|entry| entry.evidence((&summary.plan, self.table))).unwrap_or_default();
            let events = share.pieces.into();
            (column, Cause { ranks, evidence, events, usual_events: events, ..cause })
        };
        let mut all = Vec::from_iter(sums.into_iter().map(cause));
        all.sort_by_key(|(_, cause)| Reverse(cause.excess_ns));
        all
    }

    /// The columns in which the step's path is longer than the usual step's, largest first.
    pub fn against_usual_step(
        &self,
        usual_step: usize,
        origin: Option<&Finding>,
    ) -> Result<Vec<Cause>> {
        let (summary, target) = (&*self.run.summary, self.target);
        let usual_target = Target::step(self.run, summary.group().phase_at(usual_step));
        let (mut all, mut usual, nothing) = (BTreeMap::new(), BTreeMap::new(), Spent::default());
        self.path.iter().for_each(|piece| spend(&mut all, target, piece));
        self.run.follow(&usual_target.legs, |_, piece| spend(&mut usual, &usual_target, &piece))?;
        let (booked, more) = (self.booked(origin), summary.more_work_ns(self.table, target.step));
        // More iterations make more calls too.
        let repeats =
            more.iter().map(|(it, ns)| it.median.ns as f64 / (it.median.ns - ns).max(1) as f64);
        let repeats = repeats.fold(1., f64::max);
        let mut causes = Vec::new();
        for (&column, spent) in &all {
            let (usual, rank) = (usual.get(&column).unwrap_or(&nothing), spent.busiest());
            let of_origin = self
                .ledger
                .shares
                .iter()
                .filter(|(key, _)| key.1 == column && is_origins(key.0, origin));
            let spent_ns = spent.ns - of_origin.map(|(_, share)| share.excess_ns).sum::<i64>();
            let excess_ns = spent_ns - usual.ns;
            if SLIGHT_PARTS * excess_ns < target.excess_ns() {
                continue;
            }
            let in_table =
                booked.iter().find(|it| it.0 == column && 2 * it.1.excess_ns.0 >= excess_ns);
            let has_more_events = 2 * usual.ns * (spent.events as i64 - usual.events as i64)
                >= excess_ns * usual.events as i64;
            let is_more = more
                .iter()
                .any(|(it, ns)| on_path(it.column) == column && SLIGHT_PARTS * ns >= excess_ns);
            let kind = match (in_table, column.kind) {
                (Some((_, cause)), _) => cause.kind,
                (_, TimeKind::Files) => CauseKind::Io,
                _ if is_more && self.is_peer(rank) => CauseKind::MoreWork,
                (_, TimeKind::Calls)
                    if has_more_events
                        && repeats > 1.
                        && spent_ns as f64 <= 2. * repeats * usual.ns as f64 =>
                {
                    CauseKind::MoreWork
                }
                (_, TimeKind::Calls) => CauseKind::SlowTransfers,
                _ if !self.is_peer(rank) => CauseKind::Bottleneck,
                _ if has_more_events && spent.ranks_ns.len() > usual.ranks_ns.len() => {
                    CauseKind::OneAfterAnother
                }
                _ => CauseKind::ManySmallDelays,
            };
            let rank = match (kind, in_table) {
                (CauseKind::ManySmallDelays, None) => {
                    self.most_grown(column, spent, usual_target.phase)?
                }
                _ => rank,
            };
            // What the table has is a cause of its own beside the program's own work.
            let lost = booked.iter().find(|it| it.0 == column && !is_loss(kind)).map(|it| &it.1);
            let lost = lost.filter(|cause| SLIGHT_PARTS * cause.excess_ns.0 >= target.excess_ns());
            causes.extend(lost.cloned());
            let rest_ns = [spent_ns, excess_ns].map(|ns| ns - lost.map_or(0, |it| it.excess_ns.0));
            let on_path = summary.cause(kind, (rank, column.region), rest_ns);
            let whose = match in_table {
                Some((_, cause)) => cause.clone(),
                None => Cause { ranks: spent.ranks_ns.len() as u32, ..on_path.clone() },
            };
            let Cause { rank, node, ranks, evidence, .. } = whose;
            causes.push(Cause {
                rank,
                node,
                ranks,
                evidence,
                events: spent.events,
                usual_events: usual.events,
                ..on_path
            });
        }
        causes.sort_by_key(|cause| Reverse(cause.excess_ns));
        Ok(causes)
    }

    /// Of the ranks that the path spent longest on, the one whose time grew most since the usual step.
    fn most_grown(&self, column: Column, spent: &Spent, usual: Phase) -> Result<RankId> {
        let mut ranks = Vec::from_iter(&spent.ranks_ns);
        ranks.sort_by_key(|&(_, ns)| Reverse(ns));
        let mut most = (i64::MIN, spent.busiest());
        for (&rank, _) in ranks.into_iter().take(COMPARED_RANKS) {
            let [now_ns, then_ns] =
                [self.target.phase, usual].map(|phase| self.run.cell_ns((rank, column, phase)));
            most = most.max((now_ns? - then_ns?, rank));
        }
        Ok(most.1)
    }

    /// The peers of the rank that waited, or else most of the step group.
    fn peers(&self) -> Option<&'a PeerGroup> {
        let in_group =
            self.table.peers.iter().filter(|peers| peers.group == self.run.summary.group_index);
        let largest = || in_group.max_by_key(|peers| (peers.ranks.len(), Reverse(peers.ranks[0])));
        self.target.wait.map(|wait| self.table.peers_of(wait.rank)).or_else(largest)
    }

    fn is_peer(&self, rank: RankId) -> bool {
        self.peers().is_none_or(|peers| peers.ranks.binary_search(&rank).is_ok())
    }

    /// The ordinary work of ranks with another role, if most of the time went to waiting for it.
    pub fn bottleneck(&self) -> Option<Cause> {
        let (mut all, duration_ns) = (BTreeMap::new(), self.target.duration_ns());
        let theirs =
            self.path.iter().filter(|piece| piece.is_compute() && !self.is_peer(piece.rank()));
        theirs.for_each(|piece| spend(&mut all, self.target, piece));
        let spent_ns = all.values().map(|spent| spent.ns).sum::<i64>();
        let idle_ns =
            duration_ns - if self.target.wait.is_some() { 0 } else { self.peers()?.step_ns };
        let (column, most) = all.iter().max_by_key(|(_, spent)| spent.ns)?;
        let (place, excess_ns) = ((most.busiest(), column.region), spent_ns.min(idle_ns));
        let cause = self.run.summary.cause(CauseKind::Bottleneck, place, [spent_ns, excess_ns]);
        (2 * spent_ns >= duration_ns && excess_ns >= self.bounds.notable_ns.max(duration_ns / 4))
            .then_some(cause)
    }

    /// Whether the path runs through the extra time of a rank that is always slow.
    pub fn meets_any(&self, slow: &[Cause]) -> bool {
        let slow = BTreeSet::from_iter(slow.iter().map(|cause| Heading::Level(cause.rank)));
        self.ledger.shares.keys().any(|(heading, _)| slow.contains(heading))
    }
}

//! Where the time of a step or a wait went, apart from its origin.
//!
//! A long step's path is compared with the usual step's, region by region, and the loss table says what
//! kind each difference is. Otherwise the causes are the table's entries that lie on the path.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use ripplecast_sim::loss::thresholds::WIDE_GAP;
use ripplecast_sim::loss::{Column, PeerGroup, TimeKind};
use ripplecast_tile::Phase;
use ripplecast_trace::{Op, RankId};

use super::finding::Finding;
use super::ledger::{Heading, Ledger, Share, on_path};
use super::search::Search;
use super::target::Target;
use crate::Result;
use crate::answer::{Cause, CauseKind, Evidence, GainTo};
use crate::incident::Entry;
use crate::path::Piece;

/// A difference of under one part in so many of a step's excess is left out.
const SLIGHT_PARTS: i64 = 16;
/// Up to so many delays are several, and more are many.
const SEVERAL: u32 = 3;
const COMPARED_RANKS: usize = 16;

/// A path's time in one column.
#[derive(Default)]
struct Spent {
    ns: i64,
    events: u64,
    polling_ns: i64,
    unmodelled_ns: i64,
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
    spent.polling_ns += piece.polling_ns().min(ns);
    spent.unmodelled_ns += if matches!(piece.op, Op::Unmodelled(_)) { ns } else { 0 };
    *spent.ranks_ns.entry(piece.rank()).or_default() += ns;
}

/// Whether time of that kind is lost, and cannot be the program's own work.
pub(super) fn is_loss(kind: CauseKind) -> bool {
    use CauseKind::{Bottleneck, MoreWork, OneAfterAnother, UsualTransfers, WorkOrStall};
    !matches!(kind, UsualTransfers | MoreWork | WorkOrStall | OneAfterAnother | Bottleneck)
}

/// Whether it is compute that the table has no entry for, and that is not more work.
pub(super) fn is_unbooked(cause: &Cause) -> bool {
    matches!(
        cause.kind,
        CauseKind::OneAfterAnother | CauseKind::ManySmallDelays | CauseKind::Bottleneck
    ) && cause.evidence.is_empty()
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
    /// The table's entries on a path, by kind and column, largest first. Levels are left out.
    pub fn booked(&self, ledger: &Ledger, origin: Option<&Finding>) -> Vec<(Column, Cause)> {
        let mut sums = BTreeMap::<_, (Share, BTreeMap<RankId, Share>)>::new();
        for (&(heading, column), &share) in &ledger.shares {
            let (kind, rank) = match (heading, column.kind) {
                _ if is_origins(heading, origin) || share.excess_ns == 0 => continue,
                (Heading::Level(_), _) => continue,
                (Heading::Noise(rank), _) => (CauseKind::Noise, rank),
                _ if share.piece.polling_ns() > 0
                    && matches!(share.entry, Some(Entry::Delay(_))) =>
                {
                    (CauseKind::Polling, share.piece.rank())
                }
                (Heading::Incident(_, Some(rank)), _)
                    if share.entry.is_some_and(|it| it.rank() != Some(rank)) =>
                {
                    (CauseKind::SeveralDelays, rank)
                }
                (_, TimeKind::Calls) if matches!(share.piece.op, Op::Unmodelled(_)) => {
                    (CauseKind::UnmodelledCalls, share.piece.rank())
                }
                (_, TimeKind::Calls) => (CauseKind::SlowTransfers, share.piece.rank()),
                (_, TimeKind::Files) => (CauseKind::Io, share.piece.rank()),
                (Heading::Slowdown(_), _) => (CauseKind::AllRanks, share.piece.rank()),
                _ => (CauseKind::SeveralDelays, share.piece.rank()),
            };
            let sum = sums.entry((column, kind)).and_modify(|sum| sum.0.add(share));
            let of_rank = sum.or_insert((share, BTreeMap::new())).1.entry(rank);
            of_rank.and_modify(|sum| sum.add(share)).or_insert(share);
        }
        let summary = &self.run.summary;
        let cause =
            |((column, kind), (share, by_rank)): ((Column, _), (Share, BTreeMap<_, Share>))| {
                let ranks_ns =
                    by_rank.iter().map(|(&rank, share)| (rank, share.excess_ns)).collect();
                let ranks = Spent { ranks_ns, ..Spent::default() };
                let is_many = kind == CauseKind::SeveralDelays && share.pieces > SEVERAL;
                let kind = if is_many { CauseKind::ManySmallDelays } else { kind };
                let cause = summary.cause(
                    kind,
                    (ranks.busiest(), column.region),
                    [share.spent_ns, share.excess_ns],
                );
                let entry = by_rank[&cause.rank].entry;
                let ranks = match entry {
                    Some(Entry::Slowdown(slowdown, _)) => slowdown.ranks,
                    _ => ranks.ranks_ns.len() as u32,
                };
                let evidence = entry
                    .map(|entry| entry.evidence((&summary.plan, self.table)))
                    .unwrap_or_default();
                let events = share.pieces.into();
                (column, Cause { ranks, evidence, events, usual_events: events, ..cause })
            };
        let mut all = Vec::from_iter(sums.into_iter().map(cause));
        all.retain(|(_, cause)| cause.excess_ns.0 > 0);
        all.sort_by_key(|(_, cause)| Reverse(cause.excess_ns));
        all
    }

    /// The columns in which the path is longer than that of the target's like in the usual step, largest
    /// first. A rank may have had no wait there.
    pub fn against_usual(
        &self,
        (usual_phase, usual_target): (Phase, Option<&Target>),
        origin: Option<&Finding>,
    ) -> Result<Vec<Cause>> {
        let (summary, target) = (&*self.run.summary, self.target);
        let wanted_ns = target.duration_ns() - usual_target.map_or(0, Target::duration_ns);
        let (mut all, mut usual, nothing) = (BTreeMap::new(), BTreeMap::new(), Spent::default());
        self.path.iter().for_each(|piece| spend(&mut all, target, piece));
        if let Some(like) = usual_target {
            self.run.pieces_on(&like.legs)?.iter().for_each(|piece| spend(&mut usual, like, piece));
        }
        let (mut booked, more) =
            (self.booked(&self.ledger, origin), summary.more_work_ns(self.table, target.step));
        let rhythms = self.lone_rhythms().into_iter();
        booked.extend(rhythms.filter(|(column, cause)| {
            cause.kind == CauseKind::WorkOrStall && more.iter().any(|it| it.0.column == *column)
        }));
        // More iterations make more calls too.
        let repeats =
            more.iter().map(|(it, ns)| it.median.ns as f64 / (it.median.ns - ns).max(1) as f64);
        let repeats = repeats.fold(1., f64::max);
        // Ranks that have turned slow are causes of their own.
        let slow =
            if origin.is_none() && target.wait.is_none() { self.slow_now()? } else { Vec::new() };
        let turned = slow.iter().filter(|it| self.has_turned_slow(it));
        let turned = BTreeSet::from_iter(turned.map(|it| Heading::Level(it.rank)));
        let gain_ns = origin.filter(|it| it.gain_to != GainTo::Run).map_or(0, |it| it.gain_ns);
        let mut causes = Vec::new();
        for (&column, spent) in &all {
            let (usual, rank) = (usual.get(&column).unwrap_or(&nothing), spent.busiest());
            let of_origin = self.ledger.shares.iter().filter(|(key, _)| {
                key.1 == column && (is_origins(key.0, origin) || turned.contains(&key.0))
            });
            let spent_ns = spent.ns - of_origin.map(|(_, share)| share.excess_ns).sum::<i64>();
            let excess_ns = spent_ns - usual.ns;
            if SLIGHT_PARTS * excess_ns < wanted_ns {
                continue;
            }
            let in_table =
                booked.iter().find(|it| it.0 == column && 2 * it.1.excess_ns.0 >= excess_ns);
            let has_more_events = 2 * usual.ns * (spent.events as i64 - usual.events as i64)
                >= excess_ns * usual.events as i64;
            let heavier = more
                .iter()
                .find(|(it, ns)| on_path(it.column) == column && SLIGHT_PARTS * ns >= excess_ns);
            let is_more = heavier.is_some();
            let is_slower = column.kind == TimeKind::Calls
                && 2 * self.slower_ns((column.region, spent.ranks_ns.len()), usual_phase)?
                    >= excess_ns;
            let kind = match (in_table, column.kind) {
                (None, _) if is_slower => CauseKind::SlowTransfers,
                (Some((_, cause)), _) => cause.kind,
                _ if 2 * (spent.polling_ns - usual.polling_ns) >= excess_ns
                    && !is_more
                    && repeats <= 1. =>
                {
                    CauseKind::Polling
                }
                (_, TimeKind::Files) => CauseKind::Io,
                _ if is_more && self.is_peer(rank) => CauseKind::MoreWork,
                (_, TimeKind::Calls)
                    if has_more_events
                        && repeats > 1.
                        && spent_ns as f64 <= 2. * repeats * usual.ns as f64 =>
                {
                    CauseKind::MoreWork
                }
                (_, TimeKind::Calls)
                    if 2 * (spent.unmodelled_ns - usual.unmodelled_ns) >= excess_ns =>
                {
                    CauseKind::UnmodelledCalls
                }
                (_, TimeKind::Calls)
                    if usual.events == 0
                        && target.wait.is_none()
                        && (summary.excess_among_like_ns(self.table, |own| own == column))
                            .get(&target.step)
                            .is_some_and(|ns| 4 * (ns - gain_ns) < excess_ns) =>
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
            // Delays are claimed only of ranks whose own time grew.
            let (kind, rank) = match (kind, in_table) {
                (CauseKind::ManySmallDelays, None) => self
                    .most_grown((column, spent), usual_phase, excess_ns)?
                    .map_or((CauseKind::OneAfterAnother, rank), |rank| (kind, rank)),
                _ => (kind, rank),
            };
            // What the table has is a cause of its own beside the program's own work, or a loss of another kind.
            let is_other = |own: CauseKind| !is_loss(kind) || in_table.is_some() && own != kind;
            let lost =
                booked.iter().find(|it| it.0 == column && is_other(it.1.kind)).map(|it| &it.1);
            let lost = lost.filter(|cause| SLIGHT_PARTS * cause.excess_ns.0 >= wanted_ns);
            causes.extend(lost.cloned());
            let rest_ns = [spent_ns, excess_ns].map(|ns| ns - lost.map_or(0, |it| it.excess_ns.0));
            let on_path = summary.cause(kind, (rank, column.region), rest_ns);
            let whose = match in_table {
                Some((_, cause)) => cause.clone(),
                None => {
                    let sharing =
                        heavier.filter(|_| kind == CauseKind::MoreWork).map(|it| it.0.ranks);
                    // The path meets a collective on one rank, which is not to blame for it.
                    let are_calls = kind == CauseKind::MoreWork && column.kind == TimeKind::Calls;
                    let callers = || {
                        let all = self.table.references_in(&summary.plan, target.phase);
                        all.filter(|it| it.column == column).map(|it| it.ranks).max()
                    };
                    let sharing =
                        sharing.or_else(|| callers().filter(|_| are_calls && usual.events == 0));
                    Cause {
                        ranks: sharing.unwrap_or(spent.ranks_ns.len() as u32),
                        ..on_path.clone()
                    }
                }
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
        // Where losses explain the excess, other ranks' ordinary work has only replaced the usual path's.
        let lost = causes.iter().filter(|it| is_loss(it.kind) || it.kind == CauseKind::WorkOrStall);
        let lost = lost.map(|it| it.excess_ns.0);
        let others_ns = self.priced.iter().map(|it| it.gain_ns.max(0)).sum();
        if 4 * (gain_ns + lost.sum::<i64>().max(others_ns)) >= 3 * wanted_ns {
            causes.retain(|cause| cause.kind != CauseKind::Bottleneck);
        }
        self.trace_back(&mut causes, origin, wanted_ns);
        // Some rank's scatter lengthens most steps a little, and is not to be named before a loss.
        let is_scatter = |cause: &Cause| {
            cause.kind == CauseKind::ManySmallDelays
                && is_unbooked(cause)
                && cause.excess_ns.0 < self.bounds.notable_ns
        };
        if causes.iter().any(|cause| is_loss(cause.kind) && !is_scatter(cause)) {
            causes.retain(|cause| !is_scatter(cause));
        }
        // Only more pieces, or other ranks that take as long, show that longer work is no stall.
        for cause in causes.iter_mut().filter(|it| it.kind == CauseKind::MoreWork) {
            if cause.events <= cause.usual_events && cause.ranks == 1 {
                cause.kind = CauseKind::WorkOrStall;
            }
        }
        for cause in causes.iter_mut().filter(|it| it.kind == CauseKind::Bottleneck) {
            let is_its = |region| summary.region_path(region) == cause.region_path;
            if cause.usual_events == 0 && summary.runs_seldom(self.table, cause.rank, is_its) {
                cause.kind = CauseKind::WorkOrStall;
            }
        }
        causes.sort_by_key(|cause| Reverse(cause.excess_ns));
        Ok(causes)
    }

    /// Ordinary work lies on the path in turn if a loss before the span held it back. Where the table has
    /// that loss, it is the cause.
    fn trace_back(&self, causes: &mut Vec<Cause>, origin: Option<&Finding>, wanted_ns: i64) {
        let net =
            Vec::from_iter(self.booked(&self.net, origin).into_iter().map(|(_, cause)| cause));

        if causes.iter().any(is_unbooked)
            && 2 * net.iter().map(|cause| cause.excess_ns.0).sum::<i64>() >= wanted_ns
        {
            causes.retain(|cause| cause.kind == CauseKind::MoreWork);
            causes.extend(net.into_iter().filter(|it| SLIGHT_PARTS * it.excess_ns.0 >= wanted_ns));
        }
    }

    /// Of the ranks that the path spent longest on, the one whose own time grew most since the usual
    /// step. `None` if together they grew by under a quarter of their part of the excess.
    fn most_grown(
        &self,
        (column, spent): (Column, &Spent),
        usual: Phase,
        excess_ns: i64,
    ) -> Result<Option<RankId>> {
        let mut ranks = Vec::from_iter(&spent.ranks_ns);
        ranks.sort_by_key(|&(_, ns)| Reverse(ns));
        let (mut most, mut grown_ns, mut part_ns) = ((i64::MIN, spent.busiest()), 0, 0);
        for (&rank, ns) in ranks.into_iter().take(COMPARED_RANKS) {
            let [now_ns, then_ns] =
                [self.target.phase, usual].map(|phase| self.run.cell_ns((rank, column, phase)));
            // A farm's worker has other tasks in each step, and the table has those that are too long.
            let is_worker = self.table.peers_of(rank).master.is_some();
            let own_ns = if is_worker { 0 } else { now_ns? - then_ns? };
            (most, grown_ns, part_ns) =
                (most.max((own_ns, rank)), grown_ns + own_ns.max(0), part_ns + ns);
        }
        let part = part_ns as f64 / spent.ns.max(1) as f64;
        Ok((4. * grown_ns as f64 >= part * excess_ns as f64).then_some(most.1))
    }

    /// The peers of the rank that waited, or else most of the step group.
    fn peers(&self) -> Option<&'a PeerGroup> {
        let summary = &self.run.summary;
        let in_group = (0..).zip(&self.table.peers).filter_map(|(index, peers)| {
            self.table.has_ranks_in(&summary.plan, index, summary.group_index).then_some(peers)
        });
        let largest = || in_group.max_by_key(|peers| (peers.ranks.len(), Reverse(peers.ranks[0])));
        self.target.wait.map(|wait| self.table.peers_of(wait.rank)).or_else(largest)
    }

    /// In a task farm, the steps are those of its workers, whichever ranks they were found on.
    fn is_peer(&self, rank: RankId) -> bool {
        let is_worker = self.target.wait.is_none() && self.table.peers_of(rank).master.is_some();
        is_worker || self.peers().is_none_or(|peers| peers.ranks.binary_search(&rank).is_ok())
    }

    /// The ordinary work of ranks with another role, if it fills most of the path. A step ends with its last
    /// rank, so nobody need have waited for them.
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

    /// What ranks without peers add to the path at a fixed period, largest first. Unless they run more
    /// pieces then, that may be work or a stall.
    pub fn lone_rhythms(&self) -> Vec<(Column, Cause)> {
        let (summary, table) = (&self.run.summary, self.table);
        let lone = self
            .path
            .iter()
            .filter(|it| it.is_compute() && table.peers_of(it.rank()).ranks.len() == 1);
        let cells =
            BTreeSet::from_iter(lone.map(|piece| (piece.rank(), piece.phase, piece.column())));
        let heavy = cells.into_iter().filter_map(|(rank, phase, column)| {
            let mut references = table.references_in(&summary.plan, phase);
            let own =
                references.find(|it| (it.peers, it.column) == (table.peers_index(rank), column))?;
            let times_ns = [own.median.ns, own.usual.ns - own.base.ns];
            let (events, usual_events) = (own.usual.pieces, own.base.pieces);
            let kind =
                if events > usual_events { CauseKind::MoreWork } else { CauseKind::WorkOrStall };
            let cause = summary.cause(kind, (rank, column.region), times_ns);
            Some((column, Cause { events, usual_events, ..cause }))
        });
        let mut all = Vec::from_iter(heavy.filter(|it| it.1.excess_ns.0 >= self.bounds.notable_ns));
        all.sort_by_key(|(_, cause)| Reverse(cause.excess_ns));
        all
    }

    /// The largest level on a step's path, and whether all are more of it than an even job's loads differ by.
    pub fn uneven_load(&self) -> Option<(Cause, bool)> {
        // One that stands out and is not named for that has kept up in this step.
        let slow = self.table.slow_ranks();
        let mut levels =
            self.ledger.headings().into_iter().filter_map(|(heading, share)| match heading {
                Heading::Level(rank) if slow.binary_search(&rank).is_err() => Some((rank, share)),
                _ => None,
            });
        let all_ns = levels.clone().map(|(_, share)| share.excess_ns).sum::<i64>();
        let is_notable = self.target.wait.is_none() && all_ns >= self.bounds.notable_ns;
        let (rank, _) = levels.next().filter(|_| is_notable)?;
        let step = Some(self.run.summary.group().steps[self.target.step]);
        let cause =
            Cause { kind: CauseKind::Imbalance, ..self.run.summary.level(self.table, rank, step)? };
        Some((cause, all_ns as f64 >= WIDE_GAP * self.target.duration_ns() as f64))
    }

    /// The slow ranks, but for those that kept up in this step. The table shows that only of a level far
    /// beyond the ranks' scatter, so the others' cells are read. A node's slight ones go together, as they scatter less.
    pub fn slow_now(&self) -> Result<Vec<Cause>> {
        let (summary, table, phase) = (&self.run.summary, self.table, self.target.phase);
        let mut slow = summary.always_slow(table, Some(summary.group().steps[self.target.step]));
        let medians_ns = LazyCell::new(|| {
            let all = table.references_in(&summary.plan, phase);
            BTreeMap::from_iter(all.map(|it| ((it.peers, it.column), it.median.ns)))
        });
        let (mut nodes_ns, mut read) = (BTreeMap::<_, [i64; 2]>::new(), BTreeSet::new());
        for &Cause { rank, node, excess_ns, ref evidence, .. } in &slow {
            let is_slight = |it: &Evidence| {
                (it.excess_ns.0 as f64) < 3. * table.bound.share * it.reference_ns.0 as f64
            };
            if !evidence.iter().all(is_slight) {
                continue;
            }
            let (mut regions, mut median_ns, mut due_ns) = (BTreeSet::new(), 0, 0.);
            for level in
                table.levels_of(rank).iter().filter(|it| it.column.kind == TimeKind::Compute)
            {
                if let Some(&ns) = medians_ns.get(&(table.peers_index(rank), level.column)) {
                    regions.insert(level.column.region);
                    median_ns += ns;
                    due_ns += ns as f64 * level.excess_ns as f64 / level.reference.ns.max(1) as f64;
                }
            }
            if !regions.is_empty() {
                read.insert(rank);
                let sums_ns = nodes_ns.entry(node).or_default();
                sums_ns[0] += self.run.compute_ns((rank, phase), &regions)? - median_ns;
                sums_ns[1] += excess_ns.0.min(due_ns as i64);
            }
        }
        slow.retain(|it| {
            !read.contains(&it.rank) || 4 * nodes_ns[&it.node][0] >= nodes_ns[&it.node][1]
        });
        slow.sort_by_cached_key(|it| !self.has_turned_slow(it));
        slow.extend(
            slow.first().map_or(Vec::new(), |it| summary.slowed_with(table, it, self.target.step)),
        );
        let ranks = slow.len() as u32;
        slow.iter_mut().for_each(|cause| cause.ranks = ranks);
        Ok(slow)
    }

    /// Whether a slow rank on the path was not so in the usual step. Its level then makes a step long, though the table has
    /// no delay for it.
    pub fn has_turned_slow(&self, slow: &Cause) -> bool {
        let summary = &self.run.summary;
        self.meets_any(std::slice::from_ref(slow))
            && slow.slow_steps.and(summary.lengths.usual_step).is_some_and(|usual| {
                let then = summary.level(self.table, slow.rank, Some(summary.group().steps[usual]));
                then.is_none_or(|it| it.region_path != slow.region_path)
            })
    }

    /// Whether the path runs through the extra time of a rank that is always slow.
    pub fn meets_any(&self, slow: &[Cause]) -> bool {
        let slow = BTreeSet::from_iter(slow.iter().map(|cause| Heading::Level(cause.rank)));
        self.ledger.shares.keys().any(|(heading, _)| slow.contains(heading))
    }
}

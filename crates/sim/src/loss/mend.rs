//! `--mend`: takes the selected entries' cells to their references.
//!
//! A cell is its reference, its part of the rank's level, and its delay. [`LossTable::mended_parts`] says
//! what comes off, and both a replay's cuts and an answer's evidence are made from that, so they agree to
//! within the rounding of each piece. Mending a level or a slowdown leaves a stall as long as it was.
//!
//! The steps of a stretch that a clause selects all lose the same share, so they keep their scatter. A step
//! that several clauses select loses the largest of their shares. So a further clause never lengthens a
//! cell, and changes none that it does not select.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use itertools::Itertools;
use rayon::prelude::*;
use ripplecast_tile::program::LANES;
use ripplecast_tile::{GraphPlan, Phase, RegionId};
use ripplecast_trace::RankId;

use super::cells;
use super::column::{Amount, Column, TimeKind};
use super::cuts::{Cut, Cuts, Layer, Shortening};
use super::entries::{Delay, Level, Slowdown, Trim};
use super::layout::Layout;
use super::levels::Paired;
use super::select::{Mend, Mended, Phases, Selected, with_mends};
use super::table::LossTable;
use crate::scenario::select::overlaps;
use crate::{Scenario, ScenarioError, SimError, WorkSource};

/// The share that is left of some time.
pub(super) fn kept(all_ns: i64, taken_ns: i64) -> f64 {
    (1. - taken_ns as f64 / all_ns.max(1) as f64).clamp(0., 1.)
}

/// Phases of a delay or a lull that are mended alike.
struct MendedPart {
    /// Its excess is all that comes off, with that of the level beneath it.
    delay: Delay,
    /// Whether the delay itself is selected.
    is_selected: bool,
    /// The share of its time that comes off, before that is rounded to its excess.
    share: f64,
}

impl Selected<'_> {
    fn ranges_of_delay(&self, delay: &Delay) -> &[RangeInclusive<Phase>] {
        let key = (delay.rank, *delay.phases.start(), delay.column);
        self.delay_ranges.get(&key).map_or(&[], Vec::as_slice)
    }

    fn ranges_of_level(&self, delay: &Delay) -> &[RangeInclusive<Phase>] {
        self.level_ranges.get(&(delay.rank, delay.column)).map_or(&[], Vec::as_slice)
    }

    /// The share that a selected slowdown keeps of a stall's cell.
    fn kept_by_slowdown(&self, plan: &GraphPlan, delay: &Delay) -> Option<f64> {
        if delay.steps() > 1 || delay.excess_ns <= 0 {
            return None;
        }
        let (_, all) =
            self.slowdowns.iter().find(|set| set.0.binary_search(&delay.rank).is_ok())?;
        let place = |it: &&Slowdown| (plan.phase_on(delay.rank, it.phase), it.column);
        let at = all.binary_search_by_key(&(delay.phase, delay.column), place);
        at.ok().map(|at| kept(all[at].median.ns, all[at].excess_ns))
    }
}

impl LossTable {
    /// What a scenario's `--mend` clauses do to the run that this is the table of, whatever their rounds.
    pub fn cuts(&self, plan: &GraphPlan, mends: &Scenario) -> Result<Cuts, ScenarioError> {
        with_mends(plan, mends, |mends| self.cuts_of(plan, mends))
    }

    /// Divides a delay or a lull wherever a clause's selection of it or of its level begins or ends.
    fn mended_parts(
        &self,
        plan: &GraphPlan,
        selected: &Selected,
        delay: &Delay,
    ) -> Vec<MendedPart> {
        let lists = [selected.ranges_of_delay(delay), selected.ranges_of_level(delay)];
        if lists.iter().all(|list| list.is_empty()) {
            return Vec::new();
        }
        let (first, end) = (delay.phases.start().0, delay.phases.end().0 + 1);
        let ends = lists.into_iter().flatten().flat_map(|it| [it.start().0, it.end().0 + 1]);
        let ends = ends.map(|phase| phase.clamp(first, end)).sorted_unstable().dedup();
        let shares = |list: &[RangeInclusive<Phase>], taken_ns: fn(&Delay) -> i64| {
            let within = list.iter().map(|it| {
                *it.start().max(delay.phases.start())..=*it.end().min(delay.phases.end())
            });
            let parts = within.filter(|it| !it.is_empty()).map(|it| self.part(plan, delay, it));
            Vec::from_iter(
                parts.map(|it| (taken_ns(&it) as f64 / it.spent.ns.max(1) as f64, it.phases)),
            )
        };
        let shares = [shares(lists[0], |it| it.excess_ns), shares(lists[1], |it| it.level_ns)];
        let part = |(first, end): (u32, u32)| {
            let [own, of_level] = shares.each_ref().map(|shares| {
                let around = shares.iter().filter(|(_, phases)| phases.contains(&Phase(first)));
                around.map(|&(share, _)| share).reduce(f64::max)
            });
            let share = own.into_iter().chain(of_level).sum1::<f64>()?;
            let mut delay = self.part(plan, delay, Phase(first)..=Phase(end - 1));
            delay.excess_ns = (share * delay.spent.ns as f64).round() as i64;
            delay.trim = delay.trim.filter(|_| own.is_some());
            Some(MendedPart { delay, is_selected: own.is_some(), share })
        };
        ends.tuple_windows().filter_map(part).collect()
    }

    /// The selected phases of the selected delays. The excess of each is what the mend takes off its cells.
    pub fn mended_delays(&self, plan: &GraphPlan, selected: &Selected) -> Vec<Delay> {
        let parts = selected.delays.iter().flat_map(|own| self.mended_parts(plan, selected, own.0));
        parts.filter(|part| part.is_selected).map(|part| part.delay).collect()
    }

    /// The same for the lulls of those levels that are selected mostly in such steps.
    pub fn mended_lulls(&self, plan: &GraphPlan, selected: &Selected) -> Vec<Delay> {
        let each = selected.levels.iter().flat_map(|(level, phases)| {
            let parts = level.lulls.iter().flat_map(|lull| self.mended_parts(plan, selected, lull));
            let lulls = parts.map(|part| part.delay).filter(|it| it.excess_ns > 0).collect_vec();
            let steps = phases.iter().map(|it| it.end().index() + 1 - it.start().index());
            if 2 * lulls.len() > steps.sum() { lulls } else { Vec::new() }
        });
        each.collect()
    }

    /// The same for the levels. The table has only their sums, so the cells of one that is selected in
    /// just some of its steps are read again.
    pub fn mended_levels(
        &self,
        source: &WorkSource<'_>,
        selected: &Selected,
    ) -> Result<Vec<(Level, Phases)>, SimError> {
        let (plan, mut whole, mut partial) = (source.plan(), Vec::new(), Vec::new());
        for &(level, ref wanted) in &selected.levels {
            let all = self.phases_of(plan, level);
            let both = all.iter().cartesian_product(wanted);
            let both = both.map(|(a, b)| *a.start().max(b.start())..=*a.end().min(b.end()));
            let phases = both.filter(|phases| !phases.is_empty()).collect_vec();
            if phases == all || !self.peers_of(level.rank).has_steps {
                whole.push((level.clone(), all));
            } else if !phases.is_empty() {
                partial.push((level, phases));
            }
        }
        if partial.is_empty() {
            return Ok(whole);
        }
        let (layout, places) = (Layout::new(plan), plan.rank_places());
        let key = |rank: RankId| (places[rank.index()].0, plan.rank_group[rank.index()]);
        let by_shard = Vec::from_iter(partial.into_iter().into_group_map_by(|it| key(it.0.rank)));
        let read = by_shard.into_par_iter().map(|((shard, group), levels)| {
            let phase = |row: u32| Phase(plan.groups[usize::from(group)].start_up.0 + row);
            let mut sums = vec![[Amount::default(); 2]; levels.len()];
            for (rows, windows) in layout.epochs(group.into()) {
                let epoch = phase(rows.start)..=phase(rows.end - 1);
                if !levels.iter().any(|(_, phases)| overlaps(phases, &epoch)) {
                    continue;
                }
                let all = cells::read(source, (shard, windows), (&rows, None), &|_| Some(0))?;
                for (&(&Level { rank, column, .. }, ref phases), sums) in
                    levels.iter().zip(&mut sums)
                {
                    let track = places[rank.index()].1 as usize;
                    let block = all.bundles[track / LANES].blocks.iter().find(|it| it.0 == column);
                    let own = block.map_or(Vec::new(), |(_, block)| block.cells(track % LANES));
                    let cells =
                        Paired::all(column.kind, &own, self.medians_of(rank, column)).into_iter();
                    for pair in cells
                        .filter(|it| overlaps(phases, &(phase(it.cell.row)..=phase(it.cell.row))))
                    {
                        sums[0] += pair.cell.amount;
                        sums[1] += pair.median.amount;
                    }
                }
            }
            let parts =
                levels.into_iter().zip(sums).map(|((level, phases), [spent, reference])| {
                    let left_ns = spent.ns as f64 * kept(level.spent.ns, level.excess_ns);
                    (
                        Level {
                            spent,
                            reference,
                            excess_ns: spent.ns - left_ns as i64,
                            ..level.clone()
                        },
                        phases,
                    )
                });
            Ok(parts.collect_vec())
        });
        whole.extend(read.collect::<Result<Vec<_>, SimError>>()?.into_iter().flatten());
        whole.sort_by_key(|(level, _)| (level.rank, level.column));
        Ok(whole)
    }

    fn shortening_of(&self, level: &Level) -> Shortening {
        let (mut spent_ns, mut under_ns) = (level.spent.ns, i64::MAX);
        if !self.peers_of(level.rank).has_steps {
            // A delay shares its phase with all other pieces, and only its length tells it.
            for delay in self.delays_of(level.rank).iter().filter(|it| it.column == level.column) {
                let Trim { over_ns, long, .. } = delay.trim.expect("it is of long pieces");
                (spent_ns, under_ns) = (spent_ns + delay.spent.ns - long.ns, under_ns.min(over_ns));
            }
        }
        Shortening::Scale { kept: kept(spent_ns, level.excess_ns), under_ns }
    }

    pub(crate) fn cuts_of(&self, plan: &GraphPlan, mends: &[Mend]) -> Cuts {
        let selected = self.select(plan, mends);
        let polled = BTreeSet::from_iter(self.with_pauses.iter().copied());
        let cut = |layer, column: Column, phases, by| Cut {
            layer,
            phases,
            region: Some(column.region),
            kind: column.kind,
            by,
            needs_events: column.kind.is_compute() && polled.contains(&column.region),
        };
        let mut ranks = BTreeMap::<RankId, Vec<Cut>>::new();
        for (level, phases) in &selected.levels {
            let by = self.shortening_of(level);
            let cuts = phases.iter().map(|it| cut(Layer::Level, level.column, it.clone(), by));
            ranks.entry(level.rank).or_default().extend(cuts);
        }
        let add_cuts = |whole: &Delay, all: &mut Vec<Cut>| {
            let has_steps = self.peers_of(whole.rank).has_steps;
            let slowdown = selected.kept_by_slowdown(plan, whole);
            let mut parts = self.mended_parts(plan, &selected, whole);
            if parts.is_empty() && slowdown.is_some() {
                let delay = Delay { excess_ns: 0, trim: None, ..whole.clone() };
                parts.push(MendedPart { delay, is_selected: false, share: 0. });
            }
            let layer = match slowdown {
                _ if !has_steps => Layer::Pieces,
                None => Layer::Cells,
                Some(_) => Layer::WholeCell,
            };
            for MendedPart { delay, is_selected, share } in parts {
                let Delay { column, phases, spent, excess_ns, trim, .. } = delay;
                let stays_ns = if is_selected { 0 } else { whole.excess_ns };
                let shared_ns = (spent.ns - excess_ns - stays_ns) as f64;
                let taken_ns =
                    excess_ns + slowdown.map_or(0, |kept| (shared_ns * (1. - kept)) as i64);
                let cut_ns = trim.map_or(0, Trim::cut_ns);
                let rest = Shortening::scale(match whole.steps() {
                    1 => kept(spent.ns - cut_ns, taken_ns - cut_ns),
                    _ => (1. - share).clamp(0., 1.),
                });
                let trim = trim.map(|it| Shortening::Trim { over_ns: it.over_ns, to_ns: it.to_ns });
                let both = trim.into_iter().chain(has_steps.then_some(rest));
                let cuts = both.map(|by| cut(layer, column, phases.clone(), by));
                all.extend(cuts);
            }
        };
        let of_rank = |delays: &[Delay]| {
            let mut cuts = Vec::new();
            delays.iter().for_each(|delay| add_cuts(delay, &mut cuts));
            (delays[0].rank, cuts)
        };
        let by_rank = self.delays.par_chunk_by(|left, right| left.rank == right.rank);
        for (rank, cuts) in by_rank.map(of_rank).collect::<Vec<_>>() {
            ranks.entry(rank).or_default().extend(cuts);
        }
        for lull in selected.levels.iter().flat_map(|it| &it.0.lulls) {
            add_cuts(lull, ranks.entry(lull.rank).or_default());
        }
        let by_group = selected.slowdowns.iter().flat_map(|(ranks, slowdowns)| {
            let sets =
                ranks.iter().copied().into_group_map_by(|rank| plan.rank_group[rank.index()]);
            sets.into_values().sorted().map(move |ranks| (ranks, slowdowns))
        });
        let slowdowns = by_group.map(|(ranks, slowdowns)| {
            let cuts = slowdowns.iter().map(|it| {
                let by = Shortening::scale(kept(it.median.ns, it.excess_ns));
                let phase = plan.phase_on(ranks[0], it.phase);
                cut(Layer::Slowdown, it.column, phase..=phase, by)
            });
            let cuts = cuts.collect_vec();
            (ranks, cuts)
        });
        let shared = slowdowns.chain(mends.iter().filter_map(|mend| mend.of_share(&polled)));
        Cuts::new(plan, ranks.into_iter().collect(), shared.collect(), &self.paused)
    }
}

impl Mend<'_> {
    /// The ranks and cuts of a clause that takes a share off.
    fn of_share(&self, polled: &BTreeSet<RegionId>) -> Option<(Vec<RankId>, Vec<Cut>)> {
        let Mended::Share(share) = self.scope.of else { return None };
        let ranks =
            (0..self.plan.ranks()).map(RankId).filter(|&rank| self.selection.has_rank(rank));
        let all = (0..self.plan.regions.len() as u32).map(RegionId);
        let regions = match self.selection.limits()[2] {
            true => all.filter(|&region| self.selection.has_region(region)).map(Some).collect(),
            false => vec![None],
        };
        let phases = self.within(Phase(0)..=Phase(self.plan.phases() as u32 - 1));
        let has_polls =
            |region: Option<RegionId>| region.map_or(!polled.is_empty(), |it| polled.contains(&it));
        let cuts = itertools::iproduct!(phases, regions, &self.scope.kinds);
        let cuts =
            cuts.filter(|&(_, region, &kind)| kind != TimeKind::Polling || has_polls(region));
        let cuts = cuts.map(|(phases, region, &kind)| {
            let needs_events = kind.is_compute() && has_polls(region);
            Cut {
                layer: Layer::Share,
                phases,
                region,
                kind,
                by: Shortening::scale(1. - share),
                needs_events,
            }
        });
        Some((ranks.collect(), cuts.collect()))
    }
}

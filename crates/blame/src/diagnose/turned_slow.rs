//! Dates and sizes a loss from its ranks' cells, where the table may have it wrongly or only in part.
//!
//! Under an uneven load, the table has only those cells of slow ranks that lie far above the median, among as many of
//! sound ranks. But the steps get longer, so the cells around those are read again for
//! [change points](super::change_points). Under an even load it misses steps of a loss near its bar, so that
//! suspect's cells are read again for [segments](super::segments). Either reading takes the ranks back to their own
//! pace, if it [explains more](super::rivals) than the table's suspects do.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use itertools::Itertools;
use ripplecast_sim::loss::thresholds::{DEVIATIONS, USUAL_PARTS};
use ripplecast_sim::loss::{Amount, Column, Load, PeerGroup, Stage, TimeKind};
use ripplecast_tile::{Phase, StepGroup};
use ripplecast_trace::RankId;

use super::MOST_PRICED;
use super::beneath::Beneath;
use super::candidate::Candidate;
use super::case::Case;
use super::cells::Cells;
use super::change_points::{Loads, Turn, highest_in_the_mean, mean};
use super::lines::{Line, Span, lost_in};
use super::rises::Rises;
use super::rivals::{self, Rival};
use super::segments::Ratios;
use super::suspects::{Entries, Suspect, Suspects, are_alike};
use super::thresholds::{ALIKE, FEWEST, OTHER_KIND, SPELL_STEPS, WIDE_SCATTER};
use super::words;
use crate::answer::{Evidence, FindingKind};
use crate::ranges::runs;
use crate::stats::median_ns;
use crate::{Mend, Result, evidence};

/// About so many ranks times steps are read, within the bounds on the steps.
const READ_CELLS: usize = 1 << 18;
const READ_STEPS: [usize; 2] = [64, 1_024];
/// A suspect is read with so many of its peers, which show how far a sound rank moves.
const READ_PEERS: usize = 32;
/// Steps are worth reading if they are longer by so many standard errors.
const LONGER_ERRORS: f64 = 3.;
/// A loss that changes is mended in so many parts.
const MOST_PARTS: usize = 8;
/// A rise of so many times the loads' drift has the right price against the peers. A smaller one is better measured from
/// its ranks' own pace.
const PRICED_DRIFTS: f64 = 10.;
/// A range allows for so many standard errors of the rise.
const RANGE_ERRORS: f64 = 3.;

/// Of one rank's cells in one column.
#[derive(Default)]
struct Sums {
    spent: Amount,
    median: Amount,
    excess_ns: f64,
    phases: Vec<RangeInclusive<Phase>>,
}

fn phases(range: RangeInclusive<u32>) -> RangeInclusive<Phase> {
    Phase(*range.start())..=Phase(*range.end())
}

fn stretch(ranks: Vec<RankId>, spans: Vec<Span>) -> Suspect {
    let entries = Entries::Delays(Some(Stage::Steps));
    Suspect { is_stretch: true, ..Suspect::new(entries, ranks, Line::new(spans)) }
}

fn is_in_steps(suspect: &Suspect) -> bool {
    matches!(suspect.entries, Entries::Delays(Some(Stage::Steps)) | Entries::Levels { .. })
}

/// Whether it is a stretch that has most of its loss in other steps than a turn's, which would then be in no finding.
fn outlasts(
    Suspect { line, is_stretch, .. }: &Suspect,
    group: &StepGroup,
    steps: Range<usize>,
) -> bool {
    let within_ns = steps.map(|step| lost_in(&line.spans, group.phase_at(step).0)).sum::<i64>();
    *is_stretch && OTHER_KIND * (within_ns as f64) < line.lost_ns as f64
}

/// If a suspect has about the steps of a turn, it gives what the turn takes off the worst of their common ranks.
fn turned_ns(
    Suspect { entries, ranks, line, .. }: &Suspect,
    cells: &Cells,
    turn: &Turn,
) -> Option<i64> {
    let phases = cells.phase(turn.steps().start)..=cells.phase(turn.steps().end - 1);
    let has_its_steps = line.has_steps_of(&Line::new(vec![Span { phases, step_ns: 1 }]));
    (*entries == Entries::Delays(Some(Stage::Steps)) && has_its_steps).then_some(())?;
    let theirs = turn.ranks.iter().filter(|&&at| ranks.contains(&cells.ranks[at]));
    let spent_ns = theirs.map(|&at| cells.spent_ns[at][turn.steps()].iter().sum::<f64>());
    Some(((1. - libm::exp(-turn.rise())) * spent_ns.reduce(f64::max)?) as i64)
}

/// Whether a suspect is the same loss as a turn, on only some of its ranks.
fn is_part_of(suspect: &Suspect, cells: &Cells, turn: &Turn) -> bool {
    let has = |rank: &RankId| turn.ranks.iter().any(|&at| cells.ranks[at] == *rank);
    suspect.ranks.len() < turn.ranks.len()
        && suspect.ranks.iter().all(has)
        && turned_ns(suspect, cells, turn)
            .is_some_and(|ns| are_alike(ns, suspect.line.lost_ns, OTHER_KIND))
}

/// A suspect that stays in a turn's steps is measured from the peers. What it has beyond the turn may be its ranks' load.
fn allow_for(cells: &Cells, turn: &Turn, suspects: &mut Suspects) {
    for suspect in &mut suspects.apart {
        if let Some(ns) = turned_ns(suspect, cells, turn) {
            suspect.beneath.less_ns = (suspect.line.lost_ns - ns).max(0);
        }
    }
}

/// Those that change points show in some cells.
struct Turns<'a> {
    all: Vec<Turn>,
    cells: Cells<'a>,
    /// Beyond the cells, a turn lasts as long as the steps are longer.
    longer: Range<usize>,
}

impl Turns<'_> {
    /// Those that have most of another turn's steps and some of its ranks, each with whether it has further ones.
    fn like(&self, (cells, turn): (&Cells, &Turn)) -> Vec<bool> {
        let ranks = BTreeSet::from_iter(turn.ranks.iter().map(|&at| cells.ranks[at]));
        let each = self.all.iter().filter_map(|own| {
            let steps = turn.steps().filter_map(|step| self.cells.step(cells.phase(step)));
            let shared = own.ranks.iter().filter(|&&at| ranks.contains(&self.cells.ranks[at]));
            let (steps, shared) = (steps.filter(|step| own.steps().contains(step)), shared.count());
            (2 * steps.count() > own.steps().len() && shared > 0)
                .then_some(shared < own.ranks.len())
        });
        each.collect()
    }
}

/// A turn that is the better reading.
struct Chosen {
    /// Each rank, with the phases that are left to other suspects.
    spared: BTreeMap<RankId, BTreeSet<u32>>,
    /// Phases, each with the share that comes off them.
    parts: Vec<(RangeInclusive<u32>, f64)>,
    /// The standard error of those, as a share of them.
    error: f64,
    /// The ranks whose levels were only this.
    unlevelled: Vec<RankId>,
    /// The phases that show the ranks' own pace, if it is measured from that and not from their peers.
    own_pace_in: Option<RangeInclusive<u32>>,
}

impl Chosen {
    fn share(&self, phase: Phase) -> Option<f64> {
        self.parts.iter().find(|part| part.0.contains(&phase.0)).map(|part| part.1)
    }
}

impl Case<'_> {
    /// If a turn explains more than the entries of its ranks, those give way to it. It may go on `beyond` the cells.
    fn choose(
        &self,
        (cells, beyond): (&Cells, Range<usize>),
        (turn, is_even): (&Turn, bool),
        suspects: &mut Suspects,
    ) -> Option<Chosen> {
        let ranks = turn.ranks.iter().map(|&at| cells.ranks[at]).collect_vec();
        let has_any = |it: &Suspect| it.ranks.iter().any(|rank| ranks.binary_search(rank).is_ok());
        let is_level = |it: &Suspect| matches!(it.entries, Entries::Levels { .. });
        let places =
            suspects.apart.iter().positions(|it| is_in_steps(it) && !is_level(it) && has_any(it));
        let places = places.collect_vec();
        let levels = suspects.apart.iter().filter(|it| is_level(it)).collect_vec();
        // Where ranks may keep any pace, a level is the turn if that makes it stand out, or fills most steps, unless
        // the other steps have it too.
        let (open, heavy): (Vec<_>, Vec<_>) = turn.ranks.iter().partition(|&at| {
            let stands_out =
                levels.iter().any(|it| it.ranks.binary_search(&cells.ranks[*at]).is_ok());
            let level = self.table.paces[cells.ranks[*at].index()].ratio().unwrap_or(1.);
            is_even
                || !turn.heavy.contains(at)
                    && !cells.has_level_beside(*at, &turn.steps(), level)
                    && (stands_out || 2 * turn.steps().len() > cells.steps.len())
        });
        let is_left = |at: &usize| !suspects.unlevelled.contains(&cells.ranks[*at]);
        let [open, heavy] = [open, heavy].map(|all| all.into_iter().filter(is_left).collect_vec());
        let in_group = |own: Range<usize>| {
            let [first, end] = [own.start, own.end].map(|step| cells.steps.start + step);
            let first = if first == cells.steps.start { first.min(beyond.start) } else { first };
            first..if end == cells.steps.end { end.max(beyond.end) } else { end }
        };
        let rival = |&at: &usize| {
            let suspect = &suspects.apart[at];
            let rival = self.rival(suspect, cells, turn);
            match is_even {
                // What it has besides is read as a further spell.
                true => rival,
                false if outlasts(suspect, cells.group, in_group(turn.steps())) => {
                    rival.settled(true)
                }
                // Each part would hide the other, so that neither gains what the whole does.
                false if is_part_of(suspect, cells, turn) => rival.settled(false),
                false => rival,
            }
        };
        let mut rivals = places.iter().map(rival).collect_vec();
        rivals.push(Rival::earlier(&suspects.turned, cells));
        rivals.push(self.levels_as_rival((cells, &heavy), &levels, Some(true)));
        rivals.push(self.levels_as_rival((cells, &open), &levels, (!is_even).then_some(false)));
        let stays = rivals::staying(cells, turn, &rivals, is_even)?;
        let part = |own: &[(Range<usize>, f64)]| {
            let rise = mean(own.iter().map(|it| it.1));
            let steps = in_group(own[0].0.start..own[own.len() - 1].0.end);
            let share = (1e3 * (1. - libm::exp(-rise))).round() / 1e3;
            Some((self.judged_steps(cells.group, steps)?, share)).filter(|_| share > 0.)
        };
        let spared = turn.ranks.iter().zip(&ranks).map(|(&at, &rank)| {
            let kept = rivals.iter().zip(&stays).filter(|it| *it.1);
            let own = kept.flat_map(|it| it.0.steps_of(at)).map(|step| cells.phase(step));
            (rank, own.collect())
        });
        let mut chosen = Chosen {
            spared: spared.collect(),
            parts: turn
                .parts
                .chunks(turn.parts.len().div_ceil(MOST_PARTS))
                .filter_map(part)
                .collect(),
            error: turn.error / turn.rise(),
            unlevelled: open
                .iter()
                .filter(|_| !stays[stays.len() - 1])
                .map(|&at| cells.ranks[at])
                .collect(),
            own_pace_in: (!is_even || !turn.heavy.is_empty())
                .then(|| cells.phase(0)..=cells.phase(cells.steps.len() - 1)),
        };
        let all = chosen.parts.iter().flat_map(|part| part.0.clone()).collect_vec();
        // Where it differs from other findings in only a few steps, those are the error of its dates.
        let fewest = FEWEST.max(all.len() / USUAL_PARTS);
        chosen.spared.retain(|_, own| all.iter().filter(|it| !own.contains(it)).count() >= fewest);
        if chosen.spared.is_empty() {
            return None;
        }
        for (at, _) in places.into_iter().zip(stays).filter(|it| !it.1) {
            let other = &mut suspects.apart[at];
            other.ranks.retain(|rank| !chosen.spared.contains_key(rank));
            suspects.folded_ns = suspects.folded_ns.max(*other.sizes_ns.end());
        }
        chosen.unlevelled.retain(|rank| chosen.spared.contains_key(rank));
        for other in suspects.apart.iter_mut().filter(|it| is_level(it)) {
            other.ranks.retain(|rank| !chosen.unlevelled.contains(rank));
        }
        suspects.unlevelled.extend(&chosen.unlevelled);
        suspects.apart.retain(|other| !other.ranks.is_empty());
        Some(chosen)
    }

    /// Under an `even` load, the peers say how much time was lost.
    fn turned(
        &self,
        mut chosen: Chosen,
        is_even: bool,
        suspects: &mut Suspects,
    ) -> Result<Candidate> {
        let (plan, ranks) = (self.plan, chosen.spared.keys().copied().collect_vec());
        let extent = *chosen.parts[0].0.start()..=*chosen.parts[chosen.parts.len() - 1].0.end();
        let held_to = chosen.own_pace_in.clone().unwrap_or(extent.clone());
        let both = *extent.start().min(held_to.start())..=*extent.end().max(held_to.end());
        let (mut all, mut rises) = (Vec::new(), Rises::default());
        for (rank, loads) in self.read_loads(&ranks, phases(both), <[Load]>::to_vec)? {
            let own = loads.into_iter().filter(|it| !chosen.spared[&rank].contains(&it.phase.0));
            let (within, beside): (Vec<_>, Vec<_>) =
                own.partition(|it| extent.contains(&it.phase.0));
            rises.add(&within, &beside);
            all.extend(
                within.into_iter().filter_map(|it| Some((rank, chosen.share(it.phase)?, it))),
            );
        }
        let regions = rises.regions();
        let in_region = |share: f64| {
            regions.as_ref().map_or(share, |it| (1e3 * share / it.1).round().min(1e3) / 1e3)
        };
        all.retain(|it| regions.as_ref().is_none_or(|own| own.0.contains(&it.2.column.region)));
        chosen.parts.iter_mut().for_each(|part| part.1 = in_region(part.1));

        let mut sums = BTreeMap::<RankId, BTreeMap<Column, Sums>>::new();
        for (rank, share, Load { column, phase, spent, median, .. }) in all {
            let sums = sums.entry(rank).or_default().entry(column).or_default();
            sums.spent += spent;
            sums.median += median;
            sums.excess_ns += in_region(share) * spent.ns as f64;
            sums.phases.push(phase..=phase);
        }
        let each = sums.into_iter().map(|(rank, columns)| {
            let each = columns.into_iter().map(|(column, it)| {
                let (cells, excess_ns) = ((rank, column, it.phases), it.excess_ns.round() as i64);
                evidence::of_cells((plan, self.table), cells, [it.spent, it.median], excess_ns)
            });
            each.collect()
        });
        let each: Vec<Vec<Evidence>> = each.collect();
        let lost_ns = each.iter().map(|all| all.iter().map(|it| it.excess_ns.0).sum::<i64>()).max();

        let left = |steps: &RangeInclusive<u32>, spared: &BTreeSet<u32>| {
            runs(steps.clone().filter(|phase| !spared.contains(phase)))
        };
        let sets = ranks.iter().copied().into_group_map_by(|rank| &chosen.spared[rank]);
        let sets = sets.into_iter().sorted_by_key(|set| set.1[0]).collect_vec();
        let clauses = |mend: Mend, steps: &RangeInclusive<u32>| {
            let each = sets.iter().map(|(spared, ranks)| (left(steps, spared), ranks));
            let each = each.filter(|it| !it.0.is_empty()).map(|(left, ranks)| {
                mend.clone().ranks(plan, ranks).steps(plan, left.into_iter().map(phases))
            });
            each.collect_vec()
        };
        let by = |share| regions.iter().fold(Mend::by(share), |mend, it| mend.regions(plan, &it.0));
        let mends = chosen.parts.iter().flat_map(|(steps, share)| clauses(by(*share), steps));
        let levels = (!chosen.unlevelled.is_empty()).then(Mend::levels);
        let entries =
            levels.into_iter().chain([Mend::delays()]).flat_map(|it| clauses(it, &extent));
        let entries = entries.collect_vec();

        let is_own = |phase: &u32| sets.iter().any(|set| !set.0.contains(phase));
        let own = runs(extent.clone().filter(is_own));
        let step_ns = lost_ns.unwrap_or(0) / own.iter().cloned().flatten().count() as i64;
        let spans = own.into_iter().map(|phases| Span { phases, step_ns: step_ns.max(1) });
        let turned = stretch(ranks.clone(), spans.collect());
        let mut finding = self.blank(FindingKind::Slow, ranks);
        self.add_evidence(&mut finding, each);
        finding.set_steps(evidence::steps_of(plan, turned.line.phases().into_iter().map(phases)));
        finding.text = if is_even {
            finding.cause = self.cause_among(&self.selected(&entries)?, TimeKind::Compute)?;
            words::loss(self, &finding, false)
        } else {
            finding.least = None;
            words::turned_slow(self, &finding)
        };
        let error_ns = (RANGE_ERRORS * chosen.error * turned.line.lost_ns as f64) as i64;
        let found = Candidate {
            line: Some(turned.line.clone()),
            least_ns: self.least_ns(&turned),
            beneath: Beneath { less_ns: error_ns, more_ns: error_ns, phases: None },
            entries: Some(Mend::scenario(&entries)),
            ..self.overhead(finding, Mend::scenario(&mends.collect_vec()))
        };
        suspects.turned.push(turned);
        Ok(found)
    }

    /// Whether the load scatters widely, or many ranks lie above the median at some time.
    fn is_uneven(&self, ranks: &[RankId]) -> bool {
        self.table.bound.share >= WIDE_SCATTER || self.are_many_above(ranks)
    }

    pub(super) fn are_many_above(&self, ranks: &[RankId]) -> bool {
        let is_above = |rank: &&RankId| {
            let delays = self.table.delays_of(**rank).iter();
            let steps =
                delays.filter(|it| it.column.kind == TimeKind::Compute).map(|it| it.steps());
            !self.table.levels_of(**rank).is_empty() || steps.sum::<u32>() as usize >= FEWEST
        };
        3 * ranks.iter().filter(is_above).count() >= ranks.len()
    }

    /// The steps of a group that are most clearly longer than its others, if that may be worth a finding.
    fn longer_steps(&self, group: usize, ranks: &[RankId]) -> Option<Range<usize>> {
        let (summary, group) = (self.run.summary.of_group(group), &self.plan.groups[group]);
        let lengths_ns = (0..group.steps.len()).map(|step| summary.lengths.value_ns(step));
        // A stall would drown the rest.
        let most_ns = ALIKE * median_ns(lengths_ns.clone()) as f64;
        let lengths_ns = lengths_ns.map(|ns| most_ns.min(ns as f64)).collect_vec();
        let (steps, [rise_ns, error_ns]) = highest_in_the_mean(&lengths_ns)?;
        let phases = self.judged_steps(group, steps.clone())?;
        let longer =
            stretch(ranks.to_vec(), vec![Span { phases, step_ns: (rise_ns as i64).max(1) }]);
        (rise_ns >= LONGER_ERRORS * error_ns && longer.line.lost_ns >= self.least_ns(&longer))
            .then_some(steps)
    }

    fn judged_steps(&self, group: &StepGroup, steps: Range<usize>) -> Option<RangeInclusive<u32>> {
        self.judged(&(group.phase_at(steps.start)..=group.phase_at(steps.end - 1)))
    }

    /// The turns that the steps' lengths point to, whatever the load is like.
    fn change_points(&self, peers: &PeerGroup, ranks: &[RankId]) -> Result<Option<Turns<'_>>> {
        let longer = self.is_uneven(ranks).then(|| self.longer_steps(peers.group, ranks));
        let Some(longer) = longer.flatten() else { return Ok(None) };
        let count = self.plan.groups[peers.group].steps.len();
        let length = (READ_CELLS / ranks.len()).clamp(READ_STEPS[0], READ_STEPS[1]).min(count);
        let change = if longer.start >= SPELL_STEPS as usize { longer.start } else { longer.end };
        let first = change.saturating_sub(length / 2).min(count - length);
        let cells = self.cells(ranks.to_vec(), first..first + length)?;
        Ok(Some(Turns { all: Loads::new(&cells.spent_ns).turns(), cells, longer }))
    }

    /// Whether a suspect may have only a part of a loss, or sound steps beside it: scatter could take some steps under
    /// the table's bar or hide a level's lulls, or the entries at its ends do not end with it.
    fn is_doubtful(&self, suspect @ Suspect { ranks, line, .. }: &Suspect) -> bool {
        let (least_ns, peers) = (*suspect.sizes_ns.start(), self.table.peers_of(ranks[0]));
        let is_level = matches!(suspect.entries, Entries::Levels { .. });
        let whole_ns = peers.step_ns + if is_level { least_ns } else { 0 };
        let (first, last) = line.extent().into_inner();
        let is_frayed = |&rank: &RankId| {
            let (levels, delays) = (self.table.levels_of(rank), self.table.delays_of(rank));
            let lulls = levels.iter().flat_map(|it| it.lulls()).map(|it| it.phase.0);
            let mut delays = delays.iter().filter(|it| it.column.kind == TimeKind::Compute);
            match is_level {
                true => lulls.into_iter().any(|phase| [first, last].contains(&phase)),
                false => {
                    !levels.is_empty()
                        || delays.any(|it| {
                            [first - 1, last + 1].iter().any(|&at| it.phases.contains(&Phase(at)))
                        })
                }
            }
        };
        is_in_steps(suspect)
            && 2 * line.lost_ns >= self.least_ns(suspect)
            && ((least_ns as f64) < 2. * self.table.bound.share * whole_ns as f64
                || ranks.iter().any(is_frayed))
            && self.is_in_cells(suspect, ranks)
    }

    fn under_even_load(
        &self,
        ranks: &[RankId],
        turns: Option<&Turns>,
        suspects: &mut Suspects,
    ) -> Result<Vec<Candidate>> {
        let is_doubtful = |it: &&Suspect| {
            it.ranks.iter().all(|rank| ranks.binary_search(rank).is_ok()) && self.is_doubtful(it)
        };
        let doubtful = suspects.apart.iter().filter(is_doubtful).take(MOST_PRICED);
        let doubtful = doubtful.cloned().collect_vec();
        let Some(first) = doubtful.first().filter(|_| !self.are_many_above(ranks)) else {
            return Ok(Vec::new());
        };
        let theirs = BTreeSet::from_iter(doubtful.iter().flat_map(|it| &it.ranks));
        let (own, others): (Vec<_>, Vec<_>) = ranks.iter().partition(|it| theirs.contains(it));
        let near = others.into_iter().sorted_by_key(|it: &RankId| it.0.abs_diff(first.ranks[0].0));
        let read = near.take(READ_PEERS.max(2 * own.len())).chain(own).sorted().collect_vec();
        let cells = self.cells(read, 0..self.plan.group_of(ranks[0]).steps.len())?;
        let (ratios, mut found) = (Ratios::new(cells.ratios()), Vec::new());
        let (mut doubtful, mut again) = (doubtful.iter(), None);
        while found.len() < MOST_PRICED {
            let left = |suspect: &Suspect| {
                let mut all = suspects.apart.iter();
                all.find(|it| it.entries == suspect.entries && it.line.spans == suspect.line.spans)
                    .cloned()
            };
            let Some(Suspect { ranks, line, .. }) =
                again.take().or_else(|| doubtful.find_map(left))
            else {
                break;
            };
            // A far larger loss does not show whether this one lay beneath it.
            let is_far_larger = |it: &Suspect| {
                *it.sizes_ns.start() as f64 > OTHER_KIND * *line.sizes_ns().end() as f64
            };
            let clear = suspects.apart.iter().filter(|it| is_in_steps(it) && is_far_larger(it));
            let clear = clear.filter(|it| matches!(it.entries, Entries::Delays(_)));
            let clear = clear.chain(&suspects.turned);
            let clear =
                clear.filter(|it| it.ranks.iter().any(|rank| ranks.contains(rank))).collect_vec();
            let is_open = |&step: &usize| !clear.iter().any(|it| it.line.has(cells.phase(step)));
            let steps = (0..cells.steps.len()).filter(is_open).collect_vec();
            let places = ranks.iter().filter_map(|rank| cells.ranks.binary_search(rank).ok());
            let is_suspect = |step| line.has(cells.phase(step));
            let turn =
                (steps.len() > FEWEST).then(|| ratios.spell(places.collect(), &steps, is_suspect));
            // Where the others' loads have drifted apart, its ranks may only have drifted furthest.
            let is_sound = |turn: &Turn| {
                let like = turns.map_or(Vec::new(), |it| it.like((&cells, turn)));
                let drifts = if like.is_empty() { DEVIATIONS } else { PRICED_DRIFTS };
                !like.contains(&true) && turn.rise() >= drifts * ratios.drift_beside(turn)
            };
            let choose = |turn| self.choose((&cells, cells.steps.clone()), (&turn, true), suspects);
            let chosen = turn.flatten().filter(is_sound).and_then(choose);
            let Some(chosen) = chosen else { continue };
            // The entries that gave way may also have stood for a further spell.
            let phases = cells.phase(0)..=cells.phase(cells.steps.len() - 1);
            let all = vec![Span { phases, step_ns: line.step_ns() }];
            again = Some(stretch(chosen.spared.keys().copied().collect(), all));
            found.push(self.turned(chosen, true, suspects)?);
        }
        Ok(found)
    }

    /// The losses that the suspects have wrongly, or only in part. Those then give way.
    pub fn turned_slow(&self, suspects: &mut Suspects) -> Result<Vec<Candidate>> {
        let mut found = Vec::new();
        for peers in self.table.peers.iter().filter(|peers| peers.has_steps) {
            let is_in_group =
                |rank: &RankId| usize::from(self.plan.rank_group[rank.index()]) == peers.group;
            let ranks = peers.ranks.iter().copied().filter(is_in_group).collect_vec();
            if ranks.len() >= FEWEST
                && self.plan.groups[peers.group].steps.len() >= SPELL_STEPS as usize
            {
                let turns = self.change_points(peers, &ranks)?;
                found.extend(self.under_even_load(&ranks, turns.as_ref(), suspects)?);
                let Some(Turns { all, cells, longer }) = turns else { continue };
                for turn in all {
                    let chosen = self.choose((&cells, longer.clone()), (&turn, false), suspects);
                    found.extend(chosen.map(|it| self.turned(it, false, suspects)).transpose()?);
                    allow_for(&cells, &turn, suspects);
                }
            }
        }
        Ok(found)
    }
}

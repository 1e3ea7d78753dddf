//! Ranks that turn slow under an uneven load, where their peers are no reference for them.
//!
//! The table then has only those of their cells that lie far above the median, among as many of sound ranks. But the
//! steps get longer. So the cells around such a stretch are read again for [change points](super::change_points), and
//! the ranks that have one are taken back to their own pace.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use itertools::Itertools;
use ripplecast_sim::loss::{Amount, Column, Load, PeerGroup, Stage, TimeKind};
use ripplecast_tile::{Phase, StepGroup};
use ripplecast_trace::RankId;

use super::beneath::Beneath;
use super::candidate::Candidate;
use super::case::Case;
use super::change_points::{Loads, Turn, highest_in_the_mean};
use super::lines::{Line, Span};
use super::suspects::{Entries, Suspect, Suspects, are_alike};
use super::thresholds::{ALIKE, DENSE_SHARE, FEWEST, SPELL_STEPS, WIDE_SCATTER};
use super::words;
use crate::answer::{Evidence, FindingKind};
use crate::stats::median_ns;
use crate::{Mend, Result, evidence};

/// About so many ranks times steps are read, within the bounds on the steps.
const READ_CELLS: usize = 1 << 18;
const READ_STEPS: [usize; 2] = [64, 1_024];
/// Steps are worth reading if they are longer by so many standard errors.
const LONGER_ERRORS: f64 = 3.;
/// A range allows for so many standard errors of the rise.
const RANGE_ERRORS: f64 = 3.;

/// Of one rank's cells in one column.
#[derive(Default)]
struct Sums {
    spent: Amount,
    median: Amount,
    phases: Vec<RangeInclusive<Phase>>,
}

/// What some ranks lost in each of some steps.
fn suspect_of(
    ranks: Vec<RankId>,
    group: &StepGroup,
    steps: &Range<usize>,
    step_ns: i64,
) -> Suspect {
    let phases = group.phase_at(steps.start).0..=group.phase_at(steps.end - 1).0;
    let line = Line::new(vec![Span { phases, step_ns: step_ns.max(1) }]);
    Suspect { is_stretch: true, ..Suspect::new(Entries::Delays(Some(Stage::Steps)), ranks, line) }
}

impl Suspects {
    /// Whether those that are apart say as much as a turn does: each of its ranks has one with its steps and its
    /// size, or has most of its steps in losses of unlike sizes.
    fn have(&self, Suspect { ranks, line, .. }: &Suspect) -> bool {
        let is_told = |rank: &RankId| {
            let theirs = self.apart.iter().filter(|other| {
                matches!(other.entries, Entries::Delays(_) | Entries::Levels { .. })
                    && other.ranks.binary_search(rank).is_ok()
            });
            let is_it = |other: &Suspect| {
                other.line.has_steps_of(line)
                    && are_alike(other.line.lost_ns, line.lost_ns, 1. / DENSE_SHARE.sqrt())
            };
            let parts = theirs.clone().filter(|it| {
                matches!(it.entries, Entries::Delays(_))
                    && it.line.shared_steps(line) >= FEWEST as u32
            });
            let steps = parts.clone().map(|it| it.line.shared_steps(line)).sum::<u32>();
            let sizes_ns = parts.map(|it| it.line.step_ns()).minmax().into_option();
            theirs.into_iter().any(is_it)
                || f64::from(steps) >= DENSE_SHARE * f64::from(line.steps)
                    && sizes_ns.is_some_and(|(least, most)| !are_alike(least, most, 2.))
        };
        ranks.iter().all(is_told)
    }

    /// Takes the ranks of a turn out of the suspects that are only parts of it. Ranks that are `heavy` keep their levels.
    fn give_way_to(&mut self, turned: Suspect, heavy: &[RankId]) {
        let Suspect { ranks, line, .. } = &turned;
        self.apart.retain_mut(|other| {
            let is_level = matches!(other.entries, Entries::Levels { .. });
            let is_within = other.entries == turned.entries
                && 2 * other.line.shared_steps(line) > other.line.steps
                && other.line.step_ns() <= self.load_ns + FEWEST as i64 * line.step_ns();
            let count = other.ranks.len();
            other.ranks.retain(|rank| {
                let is_part = is_within || is_level && heavy.binary_search(rank).is_err();
                !is_part || ranks.binary_search(rank).is_err()
            });
            if is_within && other.ranks.len() < count {
                self.folded_ns = self.folded_ns.max(*other.sizes_ns.end());
            }
            !other.ranks.is_empty()
        });
        self.turned.push(turned);
    }
}

impl Case<'_> {
    fn read_loads<T: Send>(
        &self,
        (ranks, group): (&[RankId], &StepGroup),
        steps: &Range<usize>,
        take: impl Fn(&[Load]) -> T + Sync,
    ) -> Result<Vec<(RankId, T)>> {
        let phases = group.phase_at(steps.start)..=group.phase_at(steps.end - 1);
        let windows = self.run.summary.windows_of(&phases);
        self.run.with_work(|work| self.table.read_loads(work, ranks, (phases, windows), take))
    }

    /// Further pieces, and regions that most peers lack, are more work and do not count.
    fn loads(&self, (ranks, group): (&[RankId], &StepGroup), steps: Range<usize>) -> Result<Loads> {
        let first = group.phase_at(steps.start).index();
        let by_step = |loads: &[Load]| {
            let mut all_ns = vec![0; steps.len()];
            for load in loads.iter().filter(|load| 2 * load.ranks as usize >= ranks.len()) {
                let pieces = load.spent.pieces.min(load.median.pieces);
                all_ns[load.phase.index() - first] +=
                    (load.spent.piece_ns() * pieces as f64) as i64;
            }
            all_ns
        };
        let mut all = BTreeMap::from_iter(ranks.iter().map(|&rank| (rank, vec![0; steps.len()])));
        for (rank, part_ns) in self.read_loads((ranks, group), &steps, by_step)? {
            all.entry(rank).or_default().iter_mut().zip(part_ns).for_each(|(ns, own)| *ns += own);
        }
        Ok(Loads::new(&all.into_values().collect_vec()))
    }

    /// For each of some ranks, its cells in some steps, of which a share is in excess.
    fn evidence_of(
        &self,
        ranks: (&[RankId], &StepGroup),
        steps: &Range<usize>,
        share: f64,
    ) -> Result<Vec<Vec<Evidence>>> {
        let mut all = BTreeMap::<RankId, BTreeMap<Column, Sums>>::new();
        for (rank, loads) in self.read_loads(ranks, steps, <[Load]>::to_vec)? {
            for Load { column, phase, spent, median, .. } in loads {
                let sums = all.entry(rank).or_default().entry(column).or_default();
                sums.spent += spent;
                sums.median += median;
                sums.phases.push(phase..=phase);
            }
        }
        let each = all.into_iter().map(|(rank, columns)| {
            let each = columns.into_iter().map(|(column, Sums { spent, median, phases })| {
                let excess_ns = (share * spent.ns as f64).round() as i64;
                let cells = (rank, column, phases);
                evidence::of_cells((self.plan, self.table), cells, [spent, median], excess_ns)
            });
            each.collect()
        });
        Ok(each.collect())
    }

    /// Whether the load scatters widely, or many ranks lie above the median at some time.
    fn is_uneven(&self, ranks: &[RankId]) -> bool {
        let is_above = |rank: &&RankId| {
            let delays = self.table.delays_of(**rank).iter();
            let steps =
                delays.filter(|it| it.column.kind == TimeKind::Compute).map(|it| it.steps());
            !self.table.levels_of(**rank).is_empty() || steps.sum::<u32>() as usize >= FEWEST
        };
        self.table.bound.share >= WIDE_SCATTER
            || 3 * ranks.iter().filter(is_above).count() >= ranks.len()
    }

    /// The steps of a group that are most clearly longer than its others, if that may be worth a finding.
    fn longer_steps(&self, group: usize, ranks: &[RankId]) -> Option<Range<usize>> {
        let (summary, group) = (self.run.summary.of_group(group), &self.plan.groups[group]);
        let lengths_ns = (0..group.steps.len()).map(|step| summary.lengths.value_ns(step));
        // A stall would drown the rest.
        let most_ns = ALIKE * median_ns(lengths_ns.clone()) as f64;
        let lengths_ns = lengths_ns.map(|ns| most_ns.min(ns as f64)).collect_vec();
        let (steps, [rise_ns, error_ns]) = highest_in_the_mean(&lengths_ns)?;
        let judged = self.judged_steps(group, steps.clone())?;
        let longer = suspect_of(ranks.to_vec(), group, &judged, rise_ns as i64);
        (rise_ns >= LONGER_ERRORS * error_ns && longer.line.lost_ns >= self.least_ns(&longer))
            .then_some(steps)
    }

    fn judged_steps(&self, group: &StepGroup, steps: Range<usize>) -> Option<Range<usize>> {
        let mut judged = steps.filter(|&step| self.judges(group.phase_at(step).0));
        let first = judged.next()?;
        Some(first..judged.next_back().unwrap_or(first) + 1)
    }

    /// Takes a turn of some ranks, with its steps among all of their group's.
    fn turned_candidate(
        &self,
        (all, group): (&[RankId], &StepGroup),
        turn: &Turn,
        suspects: &mut Suspects,
    ) -> Result<Option<Candidate>> {
        let Some(steps) = self.judged_steps(group, turn.steps.clone()) else { return Ok(None) };
        let [ranks, heavy] =
            [&turn.ranks, &turn.heavy].map(|it| it.iter().map(|&at| all[at]).collect_vec());
        let share = (1e3 * (1. - libm::exp(-turn.rise))).round() / 1e3;
        let each = self.evidence_of((&ranks, group), &steps, share)?;
        let lost_ns = each.iter().map(|all| all.iter().map(|it| it.excess_ns.0).sum::<i64>()).max();
        let step_ns = lost_ns.unwrap_or(0) / steps.len() as i64;
        let turned = suspect_of(ranks.clone(), group, &steps, step_ns);
        if suspects.have(&turned) {
            return Ok(None);
        }
        let phases = group.phase_at(steps.start)..=group.phase_at(steps.end - 1);
        let [mend, entries] = [Mend::by(share), Mend::delays()].map(|mend| {
            Mend::scenario(&[mend.ranks(self.plan, &ranks).steps(self.plan, [phases.clone()])])
        });
        let mut finding = self.blank(FindingKind::Slow, ranks);
        self.add_evidence(&mut finding, each);
        finding.least = None;
        finding.set_steps(evidence::steps_of(self.plan, [phases]));
        finding.text = words::turned_slow(self, &finding);
        let error_ns = (RANGE_ERRORS * turn.error / turn.rise * turned.line.lost_ns as f64) as i64;
        let found = Candidate {
            line: Some(turned.line.clone()),
            least_ns: self.least_ns(&turned),
            beneath: Beneath { less_ns: error_ns, more_ns: error_ns, phases: None },
            entries: Some(entries),
            ..self.overhead(finding, mend)
        };
        suspects.give_way_to(turned, &heavy);
        Ok(Some(found))
    }

    fn turned_among(&self, peers: &PeerGroup, suspects: &mut Suspects) -> Result<Vec<Candidate>> {
        let group = &self.plan.groups[peers.group];
        let is_in_group =
            |rank: &RankId| usize::from(self.plan.rank_group[rank.index()]) == peers.group;
        let (ranks, count) =
            (peers.ranks.iter().copied().filter(is_in_group).collect_vec(), group.steps.len());
        let may_hide = ranks.len() >= FEWEST && self.is_uneven(&ranks);
        let Some(longer) = may_hide.then(|| self.longer_steps(peers.group, &ranks)).flatten()
        else {
            return Ok(Vec::new());
        };
        let length = (READ_CELLS / ranks.len()).clamp(READ_STEPS[0], READ_STEPS[1]).min(count);
        let change = if longer.start >= SPELL_STEPS as usize { longer.start } else { longer.end };
        let first = change.saturating_sub(length / 2).min(count - length);
        let read = first..first + length;
        let (loads, mut found) = (self.loads((&ranks, group), read.clone())?, Vec::new());
        for mut turn in loads.turns() {
            // Beyond the steps that were read, it lasts as long as the steps are longer.
            let [first, end] = [turn.steps.start, turn.steps.end].map(|step| read.start + step);
            turn.steps = if first == read.start { first.min(longer.start) } else { first }
                ..if end == read.end { end.max(longer.end) } else { end };
            found.extend(self.turned_candidate((&ranks, group), &turn, suspects)?);
        }
        Ok(found)
    }

    /// The ranks that turned slow and that the suspects have wrongly, or only in part. Those then give way.
    pub fn turned_slow(&self, suspects: &mut Suspects) -> Result<Vec<Candidate>> {
        let stepping = self.table.peers.iter().filter(|peers| peers.has_steps);
        stepping.map(|peers| self.turned_among(peers, suspects)).flatten_ok().collect()
    }
}

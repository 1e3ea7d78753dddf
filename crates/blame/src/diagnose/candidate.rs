//! A finding before it has a price: its clauses, and what the entries that those select come to.
//!
//! The evidence is read back through the clauses, so a finding says exactly what its flags mend.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use itertools::Itertools;
use ripplecast_sim::loss::{Selected, Stage, TimeKind};
use ripplecast_sim::{Scenario, SimError};
use ripplecast_tile::{Phase, RegionId};
use ripplecast_trace::{Nanos, RankId};

use super::beneath::Beneath;
use super::case::Case;
use super::lines::Line;
use super::suspects::{Entries, Spared, Suspect};
use super::thresholds::{FEWEST, ONE_REGION, OWN_WORK};
use super::{farm, words};
use crate::answer::{Evidence, Finding, FindingKind, LeastEvidence, OffCpuCause, TimeSpent};
use crate::ranges::runs;
use crate::stats::period;
use crate::{Mend, Result, evidence};

/// A clause lists up to so many ranges of steps. Otherwise it selects by the size of the loss.
pub(super) const LISTED_RANGES: usize = 6;

#[derive(Clone, Debug)]
pub(super) struct Candidate {
    /// Without its prices and its scenario.
    pub finding: Finding,
    pub mend: Scenario,
    /// What it lost in each phase. `None` if it neither hides a fault nor is hidden as one.
    pub line: Option<Line>,
    /// The least gain that is worth a line.
    pub least_ns: i64,
    /// Whether it is all the delays that are too many to list one by one.
    pub is_the_rest: bool,
    /// In a task farm, how much less and how much more it may gain, by the luck of the last tasks.
    pub farm_errors_ns: [i64; 2],
    /// See [`Suspect::wake_ns`].
    pub wake_ns: i64,
    /// See [`Suspect::hidden_ns`].
    pub hidden_ns: i64,
    pub beneath: Beneath,
    /// See [`Case::is_unproven`].
    pub is_unproven: bool,
    /// If it is work of which `mend` takes only the part that others can do, the clauses for all of it.
    pub all_work: Option<Scenario>,
    /// If `mend` takes its ranks back to their own pace, the clause for their entries in its steps.
    pub entries: Option<Scenario>,
    /// The phases and the clauses of each of its spells.
    pub spells: Vec<(RangeInclusive<u32>, Scenario)>,
}

impl Candidate {
    pub fn of_the_rest(mut self) -> Self {
        self.finding.text = format!("the smaller delays together: {}", self.finding.text);
        Self { is_the_rest: true, ..self }
    }
}

/// Rounds to two digits, down or up.
pub(super) fn round(ns: i64, up: bool) -> i64 {
    let unit = 10i64.pow(ns.max(1).ilog10().saturating_sub(1));
    (ns / unit + i64::from(up)) * unit
}

/// A bound for `--mend under=` that takes in a loss.
fn just_above(ns: i64) -> Option<i64> {
    Some(round(ns, true))
}

fn phases(range: &RangeInclusive<u32>) -> RangeInclusive<Phase> {
    Phase(*range.start())..=Phase(*range.end())
}

/// The ranks that have any of some delays and levels, ascending. `None` for slowdowns, which are of most ranks.
fn ranks_of(Selected { delays, levels, slowdowns, .. }: &Selected) -> Option<Vec<RankId>> {
    let ranks = delays.iter().map(|it| it.0.rank).merge(levels.iter().map(|it| it.0.rank));
    Some(ranks.dedup().collect_vec()).filter(|ranks| !ranks.is_empty() && slowdowns.is_empty())
}

/// The key that has over a share of the sum.
pub(super) fn most<K: Ord>(parts: impl Iterator<Item = (K, i64)>, share: f64) -> Option<K> {
    let mut sums = BTreeMap::<K, i64>::new();
    parts.for_each(|(key, ns)| *sums.entry(key).or_default() += ns);
    let all_ns = sums.values().sum::<i64>() as f64;
    sums.into_iter()
        .max_by_key(|sum| sum.1)
        .filter(|sum| sum.1 as f64 > share * all_ns)
        .map(|sum| sum.0)
}

impl Case<'_> {
    /// With the judged steps, if those are not all.
    pub fn in_judged_steps(&self, mend: Mend) -> Mend {
        match self.steps {
            Some(_) => mend.steps(self.plan, self.phases.iter().flatten().cloned()),
            None => mend,
        }
    }

    fn in_steps_of(&self, mend: Mend, suspect: &Suspect, by_size: bool) -> Mend {
        let (ranges, sizes_ns) = (suspect.line.phases(), &suspect.sizes_ns);
        if ranges.len() <= LISTED_RANGES || !by_size {
            return mend.steps(self.plan, ranges.iter().map(phases));
        }
        let mend = mend.losing(Some(round(*sizes_ns.start(), false)), just_above(*sizes_ns.end()));
        mend.steps(self.plan, [phases(&suspect.line.extent())])
    }

    /// A clause for some ranks' delays in some phases, less those that are spared. Ranks that have any such get
    /// clauses of their own. `mend` has no ranks yet.
    pub fn sparing(
        &self,
        (mend, ranks): (Mend, &[RankId]),
        phases: Option<RangeInclusive<u32>>,
        spared: &Spared,
    ) -> Vec<Mend> {
        let sets = ranks.iter().copied().into_group_map_by(|rank| spared.get(rank));
        let clause = |(spared, ranks): (Option<&Vec<RangeInclusive<u32>>>, Vec<RankId>)| {
            let mend = mend.clone().ranks(self.plan, &ranks);
            let Some(spared) = spared else { return Some(mend) };
            let group = self.plan.group_of(ranks[0]);
            let all = phases.clone().unwrap_or(group.start_up.0 + 1..=group.shut_down().0 - 1);
            let is_left =
                |phase: &u32| self.judges(*phase) && !spared.iter().any(|it| it.contains(phase));
            let left = runs(all.filter(is_left));
            (!left.is_empty()).then(|| mend.steps(self.plan, left.iter().map(self::phases)))
        };
        sets.into_iter().sorted_by_key(|set| set.1[0]).filter_map(clause).collect()
    }

    /// It has no ranks yet. The tracer's time and slow transfers are findings of their own.
    fn delays_of(&self, Suspect { ranks, line, has_calls, .. }: &Suspect) -> Mend {
        let delays = ranks.iter().flat_map(|&rank| self.table.delays_of(rank));
        let delays = delays.filter(|it| {
            it.phases.start().0 <= *line.extent().end()
                && *line.extent().start() <= it.phases.end().0
        });
        let kinds = BTreeSet::from_iter(delays.map(|delay| delay.column.kind));
        let own = kinds
            .iter()
            .copied()
            .filter(|kind| !matches!(kind, TimeKind::Tracer | TimeKind::Transfers))
            .filter(|&kind| kind != TimeKind::Calls || *has_calls)
            .collect_vec();
        match own.len() < kinds.len() && !own.is_empty() {
            true => Mend::delays().kinds(&own),
            false => Mend::delays(),
        }
    }

    fn mends(&self, suspect: &Suspect) -> Vec<Mend> {
        let (plan, ranks) = (self.plan, &suspect.ranks[..]);
        let calls = || Mend::all().kinds(&[TimeKind::Calls, TimeKind::Transfers]);
        let mut mends = match suspect.entries {
            Entries::Delays(Some(Stage::Steps)) => {
                // Several ranks' steps may differ, and each has other delays in the others' steps.
                let is_exact =
                    ranks.len() == 1 || suspect.has_all_sizes || suspect.line.steps < FEWEST as u32;
                let over_ns = (!is_exact).then(|| round(*suspect.sizes_ns.start(), false));
                let under_ns = just_above(*suspect.sizes_ns.end()).filter(|_| !is_exact);
                let mend = self.delays_of(suspect).losing(over_ns, under_ns);
                let mend = self.in_steps_of(mend, suspect, true);
                match suspect.line.phases().len() <= LISTED_RANGES {
                    true => vec![mend.ranks(plan, ranks)],
                    false => {
                        self.sparing((mend, ranks), Some(suspect.line.extent()), &suspect.spared)
                    }
                }
            }
            Entries::Delays(Some(stage)) => {
                vec![self.delays_of(suspect).ranks(plan, ranks).stage(stage)]
            }
            Entries::Delays(None) => {
                let sizes_ns = &suspect.sizes_ns;
                let mend = self.delays_of(suspect).ranks(plan, ranks);
                vec![self.in_judged_steps(
                    mend.losing(Some(round(*sizes_ns.start(), false)), just_above(*sizes_ns.end())),
                )]
            }
            Entries::Levels { with_delays_ns } => {
                let small = self
                    .delays_of(suspect)
                    .stage(Stage::Steps)
                    .losing(None, just_above(with_delays_ns));
                let small =
                    self.sparing((self.in_judged_steps(small), ranks), None, &suspect.spared);
                let (levels, line) = (Mend::levels().ranks(plan, ranks), &suspect.line);
                let levels = match (line.steps as usize) < plan.group_of(ranks[0]).steps.len() {
                    true => levels.steps(plan, line.phases().iter().map(phases)),
                    false => self.in_judged_steps(levels),
                };
                [levels]
                    .into_iter()
                    .chain(small.into_iter().filter(|_| with_delays_ns > 0))
                    .collect()
            }
            Entries::Slowdowns { kind, region } => {
                let is_its = |it: &TimeKind| *it == kind || it.is_compute() && kind.is_compute();
                let within = self
                    .table
                    .slowdowns
                    .iter()
                    .filter(|it| suspect.line.extent().contains(&it.phase.0));
                let mut mend = Mend::slowdowns().ranks(plan, ranks);
                if !within.map(|it| it.column.kind).all(|kind| is_its(&kind)) {
                    mend = mend.kinds(&TimeKind::ALL.into_iter().filter(is_its).collect_vec());
                }
                vec![self.in_steps_of(
                    region.into_iter().fold(mend, |mend, it| mend.regions(plan, &[it])),
                    suspect,
                    true,
                )]
            }
            Entries::Calls if self.plan.group_of(ranks[0]).steps.is_empty() => {
                vec![calls().ranks(plan, ranks)]
            }
            Entries::Calls => {
                let inside = |it: &RangeInclusive<u32>| {
                    let group = plan.group_of(ranks[0]);
                    Phase(*it.start().max(&group.phase_at(0).0))
                        ..=Phase(*it.end().min(&(group.shut_down().0 - 1)))
                };
                let is_short = suspect.line.phases().len() <= super::network::LISTED_RANGES;
                let all =
                    if is_short { suspect.line.phases() } else { vec![suspect.line.extent()] };
                vec![calls().ranks(plan, ranks).steps(plan, all.iter().map(inside))]
            }
        };
        mends.extend(suspect.elsewhere.iter().flat_map(|other| self.mends(other)));
        mends
    }

    fn echo_mend(&self, suspect: &Suspect) -> Option<Mend> {
        let (first, calls) =
            (Phase(*suspect.echo.first()?.start()), Mend::all().kinds(&[TimeKind::Calls]));
        let is_step = |phases: &RangeInclusive<Phase>| {
            [phases.start(), phases.end()].iter().all(|it| self.plan.step_of(**it).is_some())
        };
        let steps = suspect.echo.iter().map(phases).filter(is_step).collect_vec();
        Some(if steps.is_empty() {
            calls.phase(self.plan, first)
        } else {
            calls.steps(self.plan, steps)
        })
    }

    pub fn selected(&self, mends: &[Mend]) -> Result<Selected<'_>> {
        Ok(self.table.selected(self.plan, &Mend::scenario(mends)).map_err(SimError::from)?)
    }

    /// For each rank that has any, what a mend takes off its selected entries.
    pub fn evidence_by_rank(&self, selected: &Selected) -> Result<BTreeMap<RankId, Vec<Evidence>>> {
        let (source, mut all) = ((self.plan, self.table), BTreeMap::<_, Vec<_>>::new());
        let levels = self.run.with_work(|work| self.table.mended_levels(work, selected))?;
        for (level, phases) in levels {
            all.entry(level.rank).or_default().push(evidence::of_level_in(source, &level, phases));
        }
        let mut delays = self.table.mended_delays(self.plan, selected);
        delays.extend(self.table.mended_lulls(self.plan, selected));
        for own in delays.chunk_by(|left, right| left.rank == right.rank) {
            all.entry(own[0].rank).or_default().extend(evidence::of_delays(source, own));
        }
        Ok(all)
    }

    /// A finding that says nothing yet.
    pub fn blank(&self, kind: FindingKind, ranks: Vec<RankId>) -> Finding {
        let group = ranks.first().map_or(0, |rank| self.plan.rank_group[rank.index()].into());
        Finding {
            group,
            ..Finding::of_ranks(kind, ranks, |rank| {
                let node = self.plan.node_of(rank);
                (node.id, node.host.clone())
            })
        }
    }

    /// Gives a finding the evidence of its worst rank. That is narrowed to one kind of time, and to one
    /// region if that holds nearly all of all its ranks' excess, since the sentence is about just that.
    pub fn add_evidence(&self, finding: &mut Finding, mut each: Vec<Vec<Evidence>>) {
        let excess = |all: &Vec<Evidence>| all.iter().map(|it| it.excess_ns.0).sum::<i64>();
        let Some(time) = most(each.iter().flatten().map(|it| (it.time, it.excess_ns.0)), 0.) else {
            return;
        };
        each.iter_mut().for_each(|all| all.retain(|it| it.time == time));
        let path = most(
            each.iter().flatten().map(|it| (it.region_path.clone(), it.excess_ns.0)),
            ONE_REGION,
        );
        each.iter_mut().for_each(|all| {
            all.retain(|it| path.as_ref().is_none_or(|path| it.region_path == *path))
        });
        each.retain(|all| !all.is_empty());
        let least =
            each.iter().min_by(|left, right| words::pace(left).total_cmp(&words::pace(right)));
        finding.least = least.filter(|_| each.len() > 1).and_then(|all| {
            let sum = |of: fn(&Evidence) -> Nanos| Nanos(all.iter().map(|it| of(it).0).sum());
            Some(LeastEvidence {
                rank: all[0].rank?,
                spent_ns: sum(|it| it.spent_ns),
                reference_ns: sum(|it| it.reference_ns),
            })
        });
        finding.evidence = each.into_iter().rev().max_by_key(excess).unwrap_or_default();
        finding.set_region(path);
    }

    /// The phases in which some entries have any time. For one region, it is only those in which its levels hold.
    fn phases_of(&self, selected: &Selected, path: Option<&str>) -> Vec<RangeInclusive<Phase>> {
        let has = |it: RegionId| path.is_none_or(|path| self.plan.regions[it.index()].path == path);
        let delays = selected
            .delays
            .iter()
            .filter(|it| has(it.0.column.region))
            .flat_map(|it| it.1.iter().cloned());
        let levels = selected.levels.iter().filter(|it| has(it.0.column.region));
        let levels = levels.filter_map(|(level, phases)| {
            if path.is_none() {
                return Some((level, phases, phases.clone()));
            }
            let mut all = self.table.levelled_steps(self.plan, level.rank).into_iter();
            Some((level, phases, all.find(|it| it.0.column == level.column)?.1))
        });
        let levels = levels.unique_by(|(level, phases, held)| {
            (self.table.peers_index(level.rank), level.column, *phases, held.clone())
        });
        let levels = levels.flat_map(|(level, phases, held)| {
            let run = self.table.phases_beneath(self.plan, level).into_iter();
            run.filter(move |phase| {
                [phases, &held].iter().all(|own| own.iter().any(|it| it.contains(phase)))
            })
        });
        let slowdowns =
            selected.slowdowns.iter().flat_map(|set| &set.1).filter(|it| has(it.column.region));
        delays
            .chain(levels.chain(slowdowns.map(|it| it.phase)).map(|phase| phase..=phase))
            .collect()
    }

    fn add_steps(&self, finding: &mut Finding, phases: Vec<RangeInclusive<Phase>>) {
        finding.set_steps(evidence::steps_of(self.plan, phases));
        let steps = finding.steps.iter().flat_map(|&[first, last]| first..=last).collect_vec();
        finding.period = period(&steps, &self.plan.groups[finding.group as usize].steps);
    }

    /// The kind that a loss's shape gives it.
    fn kind(&self, suspect: &Suspect, finding: &Finding) -> FindingKind {
        let sum = |of: fn(&Evidence) -> i64| finding.evidence.iter().map(of).sum::<i64>();
        let Suspect { line, entries, .. } = suspect;
        let is_dense = 8 * line.steps as usize >= 7 * line.extent().count();
        match entries {
            Entries::Calls => FindingKind::Communication,
            Entries::Slowdowns { kind: TimeKind::Files, .. } => FindingKind::Io,
            Entries::Slowdowns { .. } if suspect.all_ranks().len() > 1 => FindingKind::Slowdown,
            Entries::Levels { .. }
                if sum(|it| it.spent_ns.0) > OWN_WORK * sum(|it| it.reference_ns.0) =>
            {
                FindingKind::Bottleneck
            }
            Entries::Levels { .. } => FindingKind::Slow,
            Entries::Delays(None) if sum(|it| it.pieces as i64) >= FEWEST as i64 => {
                FindingKind::Recurring
            }
            _ if line.steps < FEWEST as u32 => FindingKind::Stall,
            _ if is_dense => FindingKind::Slow,
            _ => FindingKind::Recurring,
        }
    }

    /// Gives a finding its gain in a farm, and returns that gain's errors.
    pub fn deal_anew(
        &self,
        finding: &mut Finding,
        saving: Option<farm::Saving>,
    ) -> Result<[i64; 2]> {
        let Some(farm::Saving { workers, share, mut errors_ns, stalls }) = saving else {
            return Ok([0; 2]);
        };
        let cuts =
            self.run.cuts(&[self.in_judged_steps(Mend::by(share).ranks(self.plan, workers))])?;
        let gain_ns = self.run.gains_of_cuts(vec![cuts])?[0];
        finding.farm_gain_ns = Some(Nanos(gain_ns));
        // No worker makes up for a stall that outlasts all other tasks. It would end no later than it did.
        for (rank, later_ns) in stalls {
            let longest = self.table.delays_of(rank).iter().max_by_key(|delay| delay.longest_ns);
            let end_ns = longest.map(|delay| self.run.end_of(self.table, delay)).transpose()?;
            let after_ns = end_ns.flatten().map_or(0, |ns| self.run.summary.outline.total().0 - ns);
            errors_ns[0] = errors_ns[0].max(later_ns.min(gain_ns - after_ns));
        }
        Ok(errors_ns)
    }

    /// Compute that stands out in one or two found steps may be the program's own, since those are cut by calls alone.
    fn add_other_reading(&self, finding: &mut Finding, Suspect { line, .. }: &Suspect) {
        let is_compute = finding.evidence.first().is_some_and(|it| it.time == TimeSpent::Compute);
        if !self.plan.steps_are_found || !is_compute || line.steps as usize >= FEWEST {
            return;
        }
        let phases = line.phases().into_iter().flatten().map(Phase).collect_vec();
        let first_step = self.plan.groups[finding.group as usize].steps.first().copied();
        let has_run = matches!(finding.cause, None | Some(OffCpuCause::Running));
        if finding.kind == FindingKind::Stall
            && has_run
            && phases.iter().all(|&it| self.openings.has(it))
        {
            // An uneven share of work that all ranks have there is no fault.
            let is_share = finding.evidence.iter().all(|it| it.excess_ns <= it.reference_ns);
            if is_share && phases.iter().all(|&it| self.openings.has_work_in(it)) {
                finding.kind = FindingKind::Bottleneck;
            }
            finding.text +=
                ": a stall, or work of a longer loop of which the job finished too few rounds";
        } else if finding.kind.is_fault()
            && has_run
            && first_step.is_some()
            && finding.last_step == first_step
        {
            finding.text += ": a stall, or set-up that no call parts from the first found step";
        }
    }

    /// An echo is mended with it, but is not what its finding says.
    pub fn mend_of(&self, suspect: &Suspect) -> Scenario {
        Mend::scenario(self.mends(suspect).iter().chain(&self.echo_mend(suspect)))
    }

    pub fn candidate(&self, suspect: &Suspect) -> Result<Candidate> {
        let mends = self.mends(suspect);
        let own = self.selected(&mends[..mends.len() - suspect.elsewhere.len()])?;
        let by_rank = self.evidence_by_rank(&own)?;
        let ranks = ranks_of(&own).unwrap_or_else(|| suspect.ranks.clone());
        let ranks = if suspect.members().is_empty() { ranks } else { suspect.all_ranks() };
        let mut finding = self.blank(FindingKind::Stall, ranks);
        if !suspect.members().is_empty() {
            // The evidence and the line are those of the costliest member.
            finding.group = self.plan.rank_group[suspect.ranks[0].index()].into();
        }

        let mut each = Vec::from_iter(by_rank.values().cloned());
        let widest =
            own.slowdowns.iter().max_by_key(|set| set.0.len()).into_iter().flat_map(|set| &set.1);
        let mut of_all = evidence::of_slowdowns((self.plan, self.table), widest.copied());
        if let ([rank], Entries::Slowdowns { .. }) = (&suspect.all_ranks()[..], suspect.entries) {
            of_all.iter_mut().for_each(|evidence| evidence.rank = Some(*rank));
        }
        each.push(of_all);
        self.add_evidence(&mut finding, each);
        self.add_steps(&mut finding, self.phases_of(&own, None));
        if !self.table.peers_of(suspect.ranks[0]).has_steps && self.plan.steps_are_found {
            // Each of a farm's workers has its own tasks for steps.
            (finding.first_step, finding.last_step, finding.steps, finding.period) =
                Default::default();
        }
        finding.kind = self.kind(suspect, &finding);
        if suspect.entries == Entries::Calls {
            (finding.ranks, finding.nodes, finding.hosts) = Default::default();
        }
        let time = finding.evidence.first().map(|evidence| evidence.time);
        if let (
            Entries::Delays(_) | Entries::Slowdowns { .. },
            Some(time @ (TimeSpent::OffCpu | TimeSpent::Compute)),
        ) = (suspect.entries, time)
        {
            let kind = if time == TimeSpent::OffCpu { TimeKind::OffCpu } else { TimeKind::Compute };
            finding.cause = self.cause_among(&own, kind)?;
        }
        let farm_errors_ns = self.deal_anew(&mut finding, farm::saving(self.table, &own))?;
        let peers = self.table.peers_of(suspect.ranks[0]);
        let steps =
            self.judged_share(suspect.ranks[0]) * self.plan.groups[peers.group].steps.len() as f64;
        // Ranks that never kept their peers' pace may have more work.
        if matches!(suspect.entries, Entries::Levels { .. })
            && finding.kind == FindingKind::Slow
            && peers.master.is_none()
            && f64::from(suspect.line.steps + FEWEST as u32) > steps
        {
            let excess_ns = by_rank.values().flatten().map(|it| it.excess_ns.0).sum::<i64>();
            finding.kept_ns = Some(Nanos(excess_ns / peers.ranks.len() as i64));
        }
        // The sentence is about one kind of time, which some of its ranks may lack.
        let lacks_it = |rank: &RankId| {
            by_rank.get(rank).is_some_and(|all| all.iter().all(|it| Some(it.time) != time))
        };
        let (others, ranks): (Vec<_>, Vec<_>) = finding.ranks.iter().copied().partition(lacks_it);
        let Finding { ranks, nodes, .. } = self.blank(finding.kind, ranks);
        let mut told = Finding { ranks, nodes, ..finding.clone() };
        // The sentence is about its region, which may run in fewer steps than the rank's other levels.
        if let (Entries::Levels { .. }, Some(path), Some(_)) =
            (suspect.entries, &finding.region_path, finding.first_step)
        {
            self.add_steps(&mut told, self.phases_of(&own, Some(path)));
        }
        let is_unmodelled = suspect.entries == Entries::Calls
            && time == Some(TimeSpent::Calls)
            && self.is_unmodelled(&own)?;
        (finding.text, finding.period) = (words::loss(self, &told, is_unmodelled), told.period);
        if !others.is_empty() {
            let who = words::who(self, &self.blank(finding.kind, others)).0;
            finding.text += &format!(", and {who} lost time then in another way");
        }
        let (mend, line) = (self.mend_of(suspect), Some(suspect.line.clone()));
        let is_work = finding.kind == FindingKind::Bottleneck && finding.farm_gain_ns.is_none();
        self.add_other_reading(&mut finding, suspect);
        let found = Candidate {
            spells: if finding.first_step.is_some() { self.spells_of(suspect) } else { Vec::new() },
            finding,
            mend,
            line,
            least_ns: self.least_ns(suspect),
            is_the_rest: false,
            farm_errors_ns,
            wake_ns: suspect.wake_ns,
            hidden_ns: suspect.hidden_ns,
            beneath: suspect.beneath.clone(),
            // A pause between polls hides when a flight ended.
            is_unproven: suspect.entries == Entries::Calls
                && self.table.polled.is_empty()
                && self.is_unproven(&suspect.line),
            all_work: None,
            entries: None,
        };
        if is_work { self.shared_with_peers(found, &own) } else { Ok(found) }
    }
}

//! Gathers the table's entries into suspects: losses that a reader would see as one.
//!
//! Ranks that lose alike in the same steps are one suspect, since mending one of them alone may gain
//! nothing. Losses that most steps have, on changing ranks, are the program's uneven load.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use itertools::Itertools;
use ripplecast_sim::loss::{Column, Delay, Slowdown, Stage, TimeKind};
use ripplecast_tile::{Phase, RegionId};
use ripplecast_trace::RankId;

use super::beneath::Beneath;
use super::calls::Calls;
use super::case::Case;
use super::ceiling::within;
use super::lines::{Line, Span, divide, sum};
use super::noise::Noise;
use super::paces::Paces;
use super::thresholds::{
    ALIKE, DENSE_SHARE, FEW_RANKS, FEWEST, MOVING_STEPS, ONE_MOVER, OTHER_KIND, SLIGHT_PARTS,
    SPELL_STEPS, WIDEST_LINE,
};
use super::{MOST_PRICED, stretches};
use crate::ranges::joined;
use crate::slow::in_any;

/// No more suspects are told apart. The smaller ones are folded, and lose nothing by that.
const MOST_SUSPECTS: usize = 256;

/// Which of the table's entries a suspect has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Entries {
    /// Delays of its ranks in one part of the run. Ranks without steps have no parts.
    Delays(Option<Stage>),
    /// The levels of its ranks, and their delays of less than so much a step.
    Levels { with_delays_ns: i64 },
    /// Slowdowns of its ranks' compute or file calls, in one region if few of the peers run that.
    Slowdowns { kind: TimeKind, region: Option<RegionId> },
    /// Delays and slowdowns in many ranks' calls, which the trace ties to no rank.
    Calls,
}

/// By rank, some ascending ranges of phases.
pub(super) type Spared = BTreeMap<RankId, Vec<RangeInclusive<u32>>>;

/// The distinct stretches among some suspects.
fn stretches_of<'a>(suspects: impl Iterator<Item = &'a Suspect>) -> Spared {
    let mut all = Spared::new();
    let stretches = suspects.filter(|suspect| suspect.is_stretch);
    for suspect in stretches.sorted_by_key(|suspect| *suspect.line.extent().start()) {
        suspect
            .ranks
            .iter()
            .for_each(|&rank| all.entry(rank).or_default().push(suspect.line.extent()));
    }
    all
}

#[derive(Clone, Debug)]
pub(super) struct Suspect {
    pub entries: Entries,
    /// Ascending.
    pub ranks: Vec<RankId>,
    /// What the worst of them lost in each phase.
    pub line: Line,
    /// The least and the most that any of them lost in one of its phases.
    pub sizes_ns: RangeInclusive<i64>,
    /// The phases in which other ranks' calls took as much longer, as unlinked ones do that wait for it.
    pub echo: Vec<RangeInclusive<u32>>,
    /// What some ranks lost in calls in just its steps. That may go with it, since a transfer shows only in a
    /// call that waits for it.
    pub wake_ns: i64,
    /// The ordinary transfers that it may hide, which would show without it.
    pub hidden_ns: i64,
    pub beneath: Beneath,
    /// Whether what its ranks lost in calls is a part of it.
    pub has_calls: bool,
    /// Whether it is all of some nodes' ranks, in the same steps. A program's work does not keep to those bounds.
    pub is_of_nodes: bool,
    /// Whether it is a distinct stretch of each of its ranks' steps.
    pub is_stretch: bool,
    /// Whether it has all that its ranks lost in its steps, of whatever size.
    pub has_all_sizes: bool,
    /// The distinct stretches of its ranks that other suspects have. Its clauses leave those out.
    pub spared: Spared,
    /// For calls: what other step groups lost in theirs at the same time. For slowdowns: other members' like ones.
    pub elsewhere: Vec<Suspect>,
}

impl Suspect {
    pub fn new(entries: Entries, ranks: Vec<RankId>, line: Line) -> Self {
        Self {
            entries,
            ranks,
            sizes_ns: line.sizes_ns(),
            line,
            echo: Vec::new(),
            wake_ns: 0,
            hidden_ns: 0,
            beneath: Beneath::default(),
            has_calls: true,
            is_of_nodes: false,
            is_stretch: false,
            has_all_sizes: false,
            spared: Spared::new(),
            elsewhere: Vec::new(),
        }
    }

    /// Takes at least one.
    pub fn joined(all: Vec<Self>) -> Self {
        if all.len() == 1 {
            return all.into_iter().next().expect("there is one");
        }
        let sizes = all.iter().flat_map(|it| [*it.sizes_ns.start(), *it.sizes_ns.end()]);
        let (least_ns, most_ns) = sizes.minmax().into_option().expect("there is one");
        Self {
            entries: all[0].entries,
            ranks: all.iter().flat_map(|it| &it.ranks).copied().sorted_unstable().dedup().collect(),
            line: Line::worst(all.iter().map(|it| &it.line)),
            sizes_ns: least_ns..=most_ns,
            echo: joined(all.iter().flat_map(|it| it.echo.clone()).sorted_by_key(|it| *it.start())),
            wake_ns: all.iter().map(|it| it.wake_ns).sum(),
            hidden_ns: all.iter().map(|it| it.hidden_ns).sum(),
            beneath: Beneath::default(),
            has_calls: all.iter().all(|it| it.has_calls),
            is_of_nodes: all.iter().all(|it| it.is_of_nodes),
            is_stretch: all.iter().all(|it| it.is_stretch),
            has_all_sizes: all.iter().all(|it| it.has_all_sizes),
            spared: all.iter().flat_map(|it| it.spared.clone()).collect(),
            elsewhere: all.into_iter().flat_map(|it| it.elsewhere).collect(),
        }
    }

    /// Takes all stretches. One that it lies within is its own, or is told from it by the size of the loss.
    fn spare(&mut self, stretches: &Spared) {
        let extent = self.line.extent();
        let is_other = |other: &&RangeInclusive<u32>| match self.entries {
            Entries::Levels { .. } => true,
            Entries::Delays(Some(Stage::Steps)) => {
                extent.contains(other.start()) && **other != extent
            }
            _ => false,
        };
        let each = self.ranks.iter().filter_map(|rank| {
            let others = stretches.get(rank)?.iter().filter(is_other).cloned().collect_vec();
            (!others.is_empty()).then_some((*rank, others))
        });
        self.spared = each.collect();
    }

    /// The slowdowns of an ensemble's other members that are a part of it.
    pub fn members(&self) -> &[Self] {
        if matches!(self.entries, Entries::Slowdowns { .. }) { &self.elsewhere } else { &[] }
    }

    /// Its ranks and those of such members, ascending.
    pub fn all_ranks(&self) -> Vec<RankId> {
        let theirs = self.members().iter().flat_map(|it| &it.ranks);
        self.ranks.iter().chain(theirs).copied().sorted().dedup().collect()
    }

    fn has_steps_of(&self, other: &Self) -> bool {
        self.entries == other.entries && self.line.has_steps_of(&other.line)
    }
}

pub(super) fn are_alike(one_ns: i64, other_ns: i64, within: f64) -> bool {
    one_ns.max(other_ns) as f64 <= within * one_ns.min(other_ns) as f64
}

#[derive(Debug, Default)]
pub(super) struct Suspects {
    /// Costliest first.
    pub apart: Vec<Suspect>,
    /// The most that a rank lost in a step of a loss that is not among those.
    pub folded_ns: i64,
    /// The same for the program's uneven load alone.
    pub load_ns: i64,
    /// Stalls like many others in the run, costliest first.
    pub noise: Vec<Suspect>,
    /// Ranks that [turned slow](super::turned_slow), which are priced without their entries.
    pub turned: Vec<Suspect>,
    /// The ranks whose levels are only that.
    pub unlevelled: BTreeSet<RankId>,
}

impl Case<'_> {
    pub fn spans<'a>(&self, delays: impl Iterator<Item = &'a Delay>) -> Vec<Span> {
        sum(delays.filter_map(|it| {
            Some(Span { phases: self.judged(&it.phases)?, step_ns: it.step_ns() })
        }))
    }

    fn slowdown_spans<'a>(&self, slowdowns: impl Iterator<Item = &'a Slowdown>) -> Vec<Span> {
        let span = |it: &Slowdown| {
            Some(Span { phases: self.judged(&(it.phase..=it.phase))?, step_ns: it.excess_ns })
        };
        sum(slowdowns.filter_map(span))
    }

    pub fn by_rank(&self) -> impl Iterator<Item = &[Delay]> {
        self.table.delays.chunk_by(|left, right| left.rank == right.rank)
    }

    fn lines_of_ranks(&self, calls: &mut Calls, paces: &Paces) -> Vec<Suspect> {
        let mut lines = Vec::<Suspect>::new();
        for delays in self.by_rank() {
            let (rank, steps) =
                (delays[0].rank, self.plan.group_of(delays[0].rank).steps.len() as u32);
            let stage = |span: &Span| {
                self.table
                    .peers_of(rank)
                    .has_steps
                    .then(|| Stage::of(self.plan, Phase(*span.phases.start())))
            };
            let first = lines.len();
            let by_stage = calls.own_spans(self, delays).into_iter().into_group_map_by(stage);
            for (stage, mut spans) in by_stage.into_iter().sorted_by_key(|it| it.0) {
                if stage == Some(Stage::Steps) {
                    let group = self.plan.group_of(rank);
                    let (first, last) = (group.phase_at(0), group.phase_at(steps as usize - 1));
                    let phases = self.judged(&(first..=last)).expect("its spans are judged");
                    let found;
                    (found, spans) =
                        stretches::part(spans, &phases, paces.sizes(rank), &paces.losses(rank));
                    lines.extend(found.into_iter().map(|line| Suspect {
                        is_stretch: true,
                        ..Suspect::new(Entries::Delays(stage), vec![rank], line)
                    }));
                }
                let each = divide(spans, steps).into_iter();
                lines.extend(
                    each.map(|line| Suspect::new(Entries::Delays(stage), vec![rank], line)),
                );
            }
            lines[first..].iter_mut().for_each(|line| line.has_calls = calls.are_own(rank));
        }
        lines
    }

    /// Losses in calls that are nobody's are one suspect if they come at one time, in whichever groups.
    fn of_calls(&self, mut lines: Vec<(usize, Line)>) -> Vec<Suspect> {
        // The first of each says when it was, which ranks without steps cannot.
        lines.sort_by_key(|(group, line)| {
            (self.plan.groups[*group].steps.is_empty(), Reverse(line.lost_ns))
        });
        let span_ns = |line: &Line| {
            self.run.summary.span_ns(&(Phase(*line.extent().start())..=Phase(*line.extent().end())))
        };
        let mut found = Vec::<Suspect>::new();
        for (group, line) in lines {
            let new = Suspect::new(Entries::Calls, self.plan.group_ranks(group).collect(), line);
            let takes = |known: &&mut Suspect| {
                let (one, two) = (span_ns(&known.line), span_ns(&new.line));
                let is_alike = known.ranks != new.ranks
                    || are_alike(known.line.step_ns(), new.line.step_ns(), WIDEST_LINE / 2.);
                let shorter_ns = (one.end - one.start).min(two.end - two.start);
                let overlap_ns = one.end.min(two.end) - one.start.max(two.start);
                let is_near =
                    known.ranks != new.ranks || 2 * (one.end - one.start) >= two.end - two.start;
                // A stall changes what calls lose in its step, and so divides a stretch.
                let (early, late) = (known.line.extent(), new.line.extent());
                let goes_on = known.ranks == new.ranks
                    && (known.line.steps + new.line.steps) as usize >= FEWEST
                    && *early.start().max(late.start()) <= early.end().min(late.end()) + 2
                    && are_alike(known.line.step_ns(), new.line.step_ns(), OTHER_KIND);
                goes_on
                    || is_alike
                        && is_near
                        && (2 * overlap_ns >= shorter_ns
                            || overlap_ns >= 0 && known.line.steps.min(new.line.steps) > 1)
            };
            match found.iter_mut().find(takes) {
                Some(known) if known.ranks == new.ranks => {
                    *known = Suspect::joined(vec![known.clone(), new])
                }
                Some(known) => known.elsewhere.push(new),
                None => found.push(new),
            }
        }
        for suspect in &mut found {
            suspect.line.lost_ns += suspect.elsewhere.iter().map(|it| it.line.lost_ns).sum::<i64>();
        }
        found
    }

    /// Joins lines of one size that many of a node's ranks have, and few others. A slow or a noisy node
    /// has those, in the same steps or in turn.
    fn join_nodes(&self, lines: Vec<Suspect>) -> Vec<Suspect> {
        let size = |line: &Suspect| line.line.step_ns().max(1).ilog2() as usize;
        let mut job_ns = [0; 65];
        lines.iter().for_each(|line| job_ns[size(line)] += line.line.lost_ns);
        let by_node =
            lines.into_iter().into_group_map_by(|line| self.plan.rank_node[line.ranks[0].index()]);
        let least_share = (FEW_RANKS as f64 / self.plan.nodes.len() as f64).min(DENSE_SHARE);
        let mut found = Vec::new();
        for (node, mut lines) in by_node.into_iter().sorted_by_key(|it| it.0) {
            lines.sort_by_key(|line| Reverse(line.line.step_ns()));
            while let Some(first) = lines.first() {
                let (top, top_ns, entries) = (size(first), first.line.step_ns(), first.entries);
                let count = lines
                    .iter()
                    .take_while(|it| it.entries == entries && 2 * it.line.step_ns() >= top_ns)
                    .count();
                let ranks = lines[..count].iter().map(|line| line.ranks[0]).unique().count();
                let lost_ns = lines[..count].iter().map(|line| line.line.lost_ns).sum::<i64>();
                let like_ns = job_ns[top.saturating_sub(1)..=top].iter().sum::<i64>();
                let size = self.node_sizes[node as usize];
                let together =
                    lines[..count].iter().filter(|line| first.has_steps_of(line)).count();
                let is_whole = together > 1
                    && (4 * together >= 3 * size || together >= FEW_RANKS.max(size / 2));
                let stretches =
                    lines[..count].iter().map(|it| it.line.phases().len()).sum::<usize>();
                let is_noisy = self.plan.nodes.len() >= FEW_RANKS
                    && stretches >= 2 * FEW_RANKS
                    && ranks >= FEW_RANKS.max(size / 4)
                    && lines[..count].iter().map(|it| it.line.steps as usize).sum::<usize>()
                        <= FEWEST * stretches;
                let is_node = self.plan.nodes.len() > 1
                    && (is_whole || is_noisy)
                    && lost_ns as f64 >= least_share * like_ns as f64;
                // What one of its ranks loses at other times is that rank's own.
                let steps = first.line.clone();
                let is_then = |it: &mut Suspect| {
                    is_noisy || 2 * it.line.shared_steps(&steps) >= it.line.steps
                };
                let mut own =
                    lines.extract_if(..if is_node { count } else { 1 }, is_then).collect_vec();
                if is_node {
                    // Its lighter ranks rise less far above their peers.
                    let all = Suspect::joined(own);
                    let is_part = |it: &mut Suspect| {
                        !all.ranks.contains(&it.ranks[0]) && all.has_steps_of(it)
                    };
                    own = lines.extract_if(.., is_part).collect();
                    own.insert(0, all);
                }
                found.push(Suspect { is_of_nodes: is_node && is_whole, ..Suspect::joined(own) });
            }
        }
        found
    }

    /// Joins the lines that lose alike in the same steps. Also gives those that there was no room for.
    fn join_alike(&self, mut lines: Vec<Suspect>) -> (Vec<Suspect>, Vec<Suspect>) {
        lines.sort_by_key(|line| (Reverse(line.line.lost_ns), line.ranks[0]));
        let (mut sets, mut left) = (Vec::<Vec<Suspect>>::new(), Vec::new());
        for line in lines {
            let takes = |set: &&mut Vec<Suspect>| {
                are_alike(set[0].line.step_ns(), line.line.step_ns(), ALIKE)
                    && set[0].has_steps_of(&line)
            };
            let has_room = sets.len() < MOST_SUSPECTS;
            match sets.iter_mut().find(takes) {
                Some(set) => set.push(line),
                None if has_room => sets.push(vec![line]),
                None => left.push(line),
            }
        }
        (sets.into_iter().map(Suspect::joined).collect(), left)
    }

    /// Tells whether most other steps have as large a loss as a suspect's, of several other suspects, or
    /// many other ranks lose as much in theirs.
    fn are_moving(&self, all: &[&Suspect]) -> impl Fn(&Suspect) -> bool + use<'_> {
        // By phase, the two largest losses with their suspects.
        let mut worst = vec![[(0, 0); 2]; self.plan.phases()];
        for (at, suspect) in all.iter().enumerate() {
            for (phase, ns) in suspect
                .line
                .spans
                .iter()
                .flat_map(|it| it.phases.clone().map(|at| (at, it.step_ns)))
            {
                let [first, second] = worst[phase as usize];
                worst[phase as usize] = [first.max((ns, at)), first.min((ns, at)).max(second)];
            }
        }
        let mut rank_ns = vec![0; self.plan.ranks() as usize];
        for (suspect, rank) in all.iter().flat_map(|it| it.ranks.iter().map(move |rank| (it, rank)))
        {
            rank_ns[rank.index()] = suspect.line.step_ns().max(rank_ns[rank.index()]);
        }
        let lasting = all.iter().filter(|it| it.line.steps as usize >= FEWEST);
        let lasting =
            lasting.map(|it| (it.line.step_ns(), it.line.lost_ns, it.ranks.clone())).collect_vec();
        move |suspect| {
            let (group, ns) = (self.plan.group_of(suspect.ranks[0]), suspect.line.step_ns());
            let others = (group.start_up.0 + 1..group.shut_down().0)
                .filter(|&at| !suspect.line.has(at) && self.judges(at));
            let others = others.map(|at| worst[at as usize]).collect_vec();
            let counts = others.iter().filter(|it| 2 * it[0].0 >= ns).map(|it| it[0].1).counts();
            let (hit, most) =
                (counts.values().sum::<usize>() as f64, counts.values().max().copied());
            let together =
                others.iter().filter(|it| 2 * it[0].0 >= ns && 4 * it[1].0 >= ns).count() as f64;
            let like_ranks = rank_ns.iter().filter(|&&it| 2 * it >= ns).count();
            let is_on_few_nodes = suspect.is_of_nodes && 3 * like_ranks <= rank_ns.len();
            let fills_the_rest = others.len() as u32 >= suspect.line.steps / 2
                && hit >= MOVING_STEPS * others.len() as f64
                && most.is_some_and(|most| {
                    most as f64 <= ONE_MOVER * hit || together >= DENSE_SHARE * hit
                });
            let like = lasting.iter().filter(|it| {
                3 * it.0 >= ns && 3 * it.1 >= suspect.line.lost_ns && it.2 != suspect.ranks
            });
            let peers = self.table.peers_of(suspect.ranks[0]).ranks.len();
            let is_common = suspect.line.steps as usize >= FEWEST
                && like.clone().count() + 1 >= FEW_RANKS
                && 3 * like.flat_map(|it| &it.2).chain(&suspect.ranks).unique().count() > peers;
            suspect.entries == Entries::Delays(Some(Stage::Steps))
                && (fills_the_rest || is_common)
                && like_ranks >= FEW_RANKS.min(peers)
                && !is_on_few_nodes
        }
    }

    /// The ranks whose levels stand out, parted where one's excess is far above the next one's. Each set
    /// takes in the lines of its ranks that are smaller than their level, or like it in most steps. A line that
    /// has steps of its own and is worth a finding stays apart.
    fn of_levels(&self, lines: &mut Vec<Suspect>) -> Vec<Suspect> {
        let excess = |rank: RankId| self.table.paces[rank.index()].ratio().unwrap_or(1.) - 1.;
        let by_peers = self
            .table
            .slow_ranks()
            .into_iter()
            .into_group_map_by(|&rank| self.table.peers_index(rank));
        let mut found = Vec::new();
        for (_, mut ranks) in by_peers.into_iter().sorted_by_key(|it| it.0) {
            ranks.sort_by(|&left, &right| excess(right).total_cmp(&excess(left)));
            let node = |rank: RankId| self.plan.rank_node[rank.index()];
            let on_node = ranks.iter().map(|&rank| node(rank)).counts();
            let is_whole = |rank| {
                self.plan.nodes.len() > 1
                    && 2 * on_node[&node(rank)] > self.node_sizes[node(rank) as usize].max(2)
            };
            let goes_on = |&left: &RankId, &right: &RankId| {
                excess(left) <= ALIKE * excess(right)
                    || is_whole(left)
                        && is_whole(right)
                        && excess(left) <= 2. * ALIKE * excess(right)
            };
            for set in ranks.chunk_by(goes_on) {
                let ranks = set.iter().copied().sorted().collect_vec();
                let each = set.iter().flat_map(|&rank| self.table.levelled_steps(self.plan, rank));
                let all = in_any(each.flat_map(|it| it.1));
                let judged = all
                    .iter()
                    .filter_map(|it| self.judged(&(Phase(*it.start())..=Phase(*it.end()))))
                    .collect_vec();
                let [steps, judged_steps] = [&all, &judged]
                    .map(|own| own.iter().map(|it| it.clone().count()).sum::<usize>());
                if judged_steps == 0 {
                    continue;
                }
                // A level holds beneath the rank's delays too.
                let lost_ns = self.table.levels_of(set[0]).iter().map(|level| {
                    let delays = self
                        .table
                        .delays_of(level.rank)
                        .iter()
                        .filter(|it| it.column == level.column);
                    let beneath_ns = delays.map(|delay| delay.reference.ns).sum::<i64>();
                    level.excess_ns as f64
                        * (1. + beneath_ns as f64 / level.reference.ns.max(1) as f64)
                });
                let lost_ns = lost_ns.sum::<f64>() as i64;
                let step_ns = (lost_ns / steps as i64).max(1);
                let is_part = |it: &mut Suspect| {
                    let share = f64::from(it.line.steps) / judged_steps as f64;
                    let is_like = share > 0.5 && are_alike(it.line.step_ns(), step_ns, OTHER_KIND);
                    let is_all_through = share >= DENSE_SHARE || share > 0.5 && !it.is_stretch;
                    // Three steps without it at the ends of the run show that it is no steady work.
                    let is_steady =
                        share >= DENSE_SHARE && it.line.extent().count() + FEWEST > judged_steps;
                    it.entries == Entries::Delays(Some(Stage::Steps))
                        && ranks.binary_search(&it.ranks[0]).is_ok()
                        && (is_all_through || it.line.lost_ns < self.least_ns(it))
                        && (*it.sizes_ns.end() < step_ns
                            || ranks.len() == 1 && (is_steady || is_like))
                };
                let parts = lines.extract_if(.., is_part).map(|line| *line.sizes_ns.end() + 1);
                let entries = Entries::Levels { with_delays_ns: parts.max().unwrap_or(0) };
                let spans = judged.into_iter().map(|phases| Span { phases, step_ns });
                found.push(Suspect::new(entries, ranks, Line::new(spans.collect())));
            }
        }
        found
    }

    /// The ranks that pass the [ceiling](super::ceiling) of an uneven load. Their other lines lose those steps.
    fn above_the_load(&self, lines: &mut Vec<Suspect>) -> Vec<Suspect> {
        let entries = Entries::Delays(Some(Stage::Steps));
        let suspect = |(rank, line): (RankId, Line)| Suspect {
            is_stretch: true,
            has_all_sizes: true,
            has_calls: false,
            ..Suspect::new(entries, vec![rank], line)
        };
        let all = self.above_ceilings().into_iter();
        let all = all.map(|each| Suspect::joined(each.into_iter().map(suspect).collect()));
        let all = all.collect_vec();
        lines.retain_mut(|other| {
            let has_rank = |it: &&Suspect| it.ranks.binary_search(&other.ranks[0]).is_ok();
            let Some(above) = all.iter().find(has_rank).filter(|_| other.entries == entries) else {
                return true;
            };
            let (first, last) = above.line.extent().into_inner();
            let rest =
                [0..=first - 1, last + 1..=u32::MAX].map(|it| within(&other.line.spans, &it));
            let Some(rest) = Some(rest.concat()).filter(|it| !it.is_empty()) else { return false };
            other.line = Line::new(rest);
            other.sizes_ns = other.line.sizes_ns();
            true
        });
        all
    }

    /// A slower file system adds to each call, so a step with more of them loses more by the same fault.
    fn lines_of_slowdowns(&self, kind: TimeKind, slowdowns: &[&Slowdown], steps: u32) -> Vec<Line> {
        let spans = self.slowdown_spans(slowdowns.iter().copied());
        if kind != TimeKind::Files {
            // Two spells of one size are one finding, as more of them are.
            let is_spell = |line: &Line| line.steps >= SPELL_STEPS && line.phases().len() == 1;
            let lines = divide(spans, steps).into_iter().coalesce(|one, next| {
                match is_spell(&one)
                    && is_spell(&next)
                    && are_alike(one.step_ns(), next.step_ns(), ALIKE)
                {
                    true => Ok(Line::new([one.spans, next.spans].concat())),
                    false => Err((one, next)),
                }
            });
            return lines.collect();
        }
        let calls = slowdowns.iter().map(|it| (it.phase.0, it.median.pieces.max(1) as i64));
        let calls = calls.into_grouping_map().sum();
        let of_a_call = spans.iter().flat_map(|span| {
            let part =
                |at: u32| Span { phases: at..=at, step_ns: (span.step_ns / calls[&at]).max(1) };
            span.phases.clone().map(part)
        });
        let whole = |line: Line| {
            Line::new(line.phases().iter().flat_map(|it| within(&spans, it)).collect())
        };
        divide(of_a_call.collect(), steps).into_iter().map(whole).collect()
    }

    fn of_slowdowns(&self) -> Vec<Suspect> {
        let key = |it: &&Slowdown| {
            let is_rare = 2 * it.ranks as usize <= self.table.peers[it.peers as usize].ranks.len();
            let kind = if it.column.kind.is_compute() { TimeKind::Compute } else { it.column.kind };
            (it.peers, kind, is_rare.then_some(it.column.region))
        };
        let all = self.table.slowdowns.iter();
        let all = all.filter(|it| !it.column.kind.is_call() && !self.openings.is_work(it));
        let mut found = Vec::new();
        for ((peers, kind, region), slowdowns) in
            all.into_group_map_by(key).into_iter().sorted_by_key(|it| it.0)
        {
            let peers = &self.table.peers[peers as usize];
            let runs_it = |rank: &RankId| {
                let mut totals = self.table.totals_of(*rank).iter();
                region.is_none_or(|region| totals.any(|total| total.0 == Column { region, kind }))
            };
            let ranks = peers.ranks.iter().copied().filter(runs_it).collect_vec();
            let steps = self.plan.groups[peers.group].steps.len() as u32;
            let lines = self.lines_of_slowdowns(kind, &slowdowns, steps);
            let lines = lines.into_iter().filter(|_| !ranks.is_empty());
            found.extend(lines.map(|line| {
                Suspect::new(Entries::Slowdowns { kind, region }, ranks.clone(), line)
            }));
        }
        found
    }

    pub fn suspects(&self) -> Suspects {
        let mut calls = Calls::new(self);
        let paces = Paces::new(self);
        let mut lines = self.lines_of_ranks(&mut calls, &paces);
        let (mut echoes, unowned) = calls.rest(self);
        echoes.retain(|echo| !self.is_in_polls(std::slice::from_ref(&echo.span)));
        let above_the_load = self.above_the_load(&mut lines);
        let mut apart = self.of_levels(&mut lines);
        apart.extend(above_the_load);
        for suspect in &mut apart {
            suspect.has_calls = suspect.ranks.iter().all(|&rank| calls.are_own(rank));
        }
        let steady = lines
            .extract_if(.., |it| {
                it.entries == Entries::Delays(Some(Stage::Steps))
                    && paces.is_kept(it.ranks[0], &it.line)
            })
            .collect_vec();
        let (alike, mut left) = self.join_alike(self.join_nodes(lines));
        let is_moving = self.are_moving(&alike.iter().chain(&left).collect_vec());
        let is_slight =
            |it: &Suspect| it.line.lost_ns < self.least_ns(it).min(self.judged_ns / SLIGHT_PARTS);
        let (slight, alike): (Vec<_>, Vec<_>) = alike.into_iter().partition(is_slight);
        let (mut load, kept): (Vec<_>, Vec<_>) = alike.into_iter().partition(is_moving);
        let largest_ns = |all: &[Suspect]| {
            let in_steps =
                all.iter().filter(|it| it.entries == Entries::Delays(Some(Stage::Steps)));
            in_steps.map(|it| *it.sizes_ns.end()).max().unwrap_or(0)
        };
        left.extend(slight);
        let (slowdowns, more) = self.join_alike(self.of_slowdowns());
        apart.extend(kept.into_iter().chain(self.join_members(slowdowns)).chain(more));
        for suspect in apart.iter_mut().filter(|it| matches!(it.entries, Entries::Delays(Some(_))))
        {
            let own = echoes.iter().filter(|echo| {
                suspect.line.has(echo.source) && 2 * suspect.sizes_ns.end() >= echo.span.step_ns
            });
            if 3 * own.clone().map(|echo| echo.span.step_ns).sum::<i64>() >= suspect.line.lost_ns {
                suspect.echo = joined(own.map(|echo| echo.span.phases.clone()));
            }
        }
        for suspect in apart.iter_mut().filter(|it| matches!(it.entries, Entries::Slowdowns { .. }))
        {
            suspect.hidden_ns = unowned.iter().map(|it| self.hidden_ns(&it.1, &suspect.line)).sum();
        }
        let (mut slower, mut usual) = (Vec::new(), Vec::new());
        for (group, line) in unowned {
            let [own, rest] = self.by_flights(line).map(|part| part.map(|line| (group, line)));
            slower.extend(own);
            usual.extend(rest);
        }
        let mut is_no_wake = |calls: &Suspect| {
            let awaited = apart.iter_mut().find(|it| self.is_wake_of(calls, it));
            awaited.map(|it| it.wake_ns += calls.line.lost_ns).is_none()
        };
        self.of_calls(usual).iter().for_each(|calls| _ = is_no_wake(calls));
        let of_calls = self.of_calls(slower).into_iter().filter(is_no_wake).collect_vec();
        apart.extend(of_calls.into_iter().filter(|it| !self.is_usual_in_calls(&it.line)));
        apart.sort_by_key(|it| (Reverse(it.line.lost_ns), it.ranks[0]));
        let usual = Noise::new(self, apart.iter().chain(&load).chain(&left));
        let mut noise = apart.extract_if(.., |it| usual.has(it)).collect_vec();
        noise.extend(load.extract_if(.., |it| usual.has(it) && !usual.fills_most_steps(it)));
        let load_ns = largest_ns(&load).max(largest_ns(&steady));
        let folded_ns = load_ns.max(largest_ns(&left)).max(largest_ns(&noise));
        let stretches =
            stretches_of(apart.iter().filter(|it| it.line.lost_ns >= self.least_ns(it)));
        apart.iter_mut().for_each(|suspect| suspect.spare(&stretches));
        for suspect in apart.iter_mut().take(2 * MOST_PRICED) {
            suspect.beneath = self.beneath(suspect, &paces);
        }
        Suspects { apart, folded_ns, load_ns, noise, ..Suspects::default() }
    }
}

//! Settles how every rank is cut into steps, and labels its events by that.
//!
//! The period that most ranks share gives their steps. The ranks that it does not fit choose again
//! among themselves, so each model of a coupled job gets its own.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use ripplecast_trace::words::{count, near_names, time};
use ripplecast_trace::{ChunkBody, Op, RankId, Step, StepChoice, with_newer_instructions};
use serde::{Deserialize, Serialize};

use super::components::components;
use super::finder::Finder;
use super::groups::MAX_GROUPS;
use super::level::{self, Level};
use super::marks::{KIND_COUNT, Marks};
use super::period::{Cut, Period, RankPattern, Shape};
use super::visits::{BY_MARKS, Visits};
use crate::{BuildError, Survey};

const NAMED_COUNTS: usize = 5;
/// After so many events, it is settled how a region's visits are counted.
const SETTLED_VISITS_EVENTS: u64 = 1 << 26;
const CURE: &str = "To choose other steps, use `ripplecast restep`.";

/// Looks for the steps of one rank, in the way that was chosen.
#[derive(Debug)]
pub(crate) enum Seeker {
    Pattern(Box<Finder>, Option<u32>),
    Region(Visits),
}

/// What a [`Seeker`] found.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Clues {
    pub(super) pattern: RankPattern,
    /// As in [`Visits::entered`].
    visits: [u32; 3],
}

impl Clues {
    /// Takes each rank for a component of its own, so that no job seems to be a task farm.
    pub fn part(all: &mut [Self]) {
        (0..).zip(all).for_each(|(rank, clues)| clues.pattern.component = rank);
    }

    /// Tells the ranks' clues their components, by a survey in which they have steps.
    pub fn link(all: &mut [Self], survey: &Survey) {
        for (clues, component) in all.iter_mut().zip(components(survey)) {
            clues.pattern.component = component;
        }
    }
}

impl Seeker {
    pub fn new(choice: &StepChoice) -> Self {
        match choice {
            StepChoice::Pattern => Self::Pattern(Box::default(), None),
            StepChoice::Count(count) => Self::Pattern(Box::default(), Some(*count)),
            StepChoice::Region(name) => Self::Region(Visits::new(name)),
        }
    }

    /// `marks` are the trace's own steps for these events, if a choice has set them aside.
    pub fn read(&mut self, body: &ChunkBody, marks: Option<&[Step]>) {
        match self {
            Self::Pattern(finder, _) => finder.read(body),
            Self::Region(visits) => {
                visits.learn(body);
                let events = body.events().zip(marks.unwrap_or(&body.step));
                events.for_each(|(event, &mark)| _ = visits.push(event.region, mark));
            }
        }
    }

    pub fn finish(self) -> Clues {
        match self {
            Self::Pattern(finder, wanted) => {
                Clues { pattern: finder.finish(wanted), visits: [0; 3] }
            }
            Self::Region(visits) => Clues { visits: visits.entered, ..Clues::default() },
        }
    }
}

/// How one rank is cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Way {
    /// It is one step from end to end.
    Whole,
    /// So many periods make a step, after some that belong to start-up.
    Periods { cut: Cut, skipped: u32, each: u32 },
    /// Counted in this one of the ways of [`Visits::entered`].
    Visits(usize),
}

/// How every rank's events are cut into steps. The default gives none of them any.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Rule {
    first: u32,
    region: Option<String>,
    /// By rank, with its number of steps.
    ways: Vec<Option<(Way, u32)>>,
    /// In sentences, for the health report.
    pub description: String,
}

impl Rule {
    /// `clues` are by rank, and `paths` all the trace's regions. Steps count from `first_step`, or 1.
    ///
    /// If the ranks may be `ragged`, cut off at different points, a step is known by its length.
    pub fn choose<'a>(
        choice: &StepChoice,
        clues: &mut [Clues],
        paths: impl Iterator<Item = &'a str>,
        first_step: Option<u32>,
        ragged: bool,
    ) -> Result<Self, BuildError> {
        if ragged {
            clues.iter_mut().for_each(|clues| clues.pattern.keep_whole_steps());
        }
        if matches!(choice, StepChoice::Pattern) {
            clues.iter_mut().for_each(|clues| clues.pattern.drop_uneven_pieces());
        }
        let patterns: Vec<_> = clues.iter().map(|clues| &clues.pattern).collect();
        let rule = match choice {
            StepChoice::Pattern => Self::by_pattern(&patterns, None, ragged)?,
            StepChoice::Count(count) => Self::by_pattern(&patterns, Some(*count), ragged)?,
            StepChoice::Region(name) => Self::by_region(name, clues, paths)?,
        };
        let (first, most) =
            (first_step.unwrap_or(1), rule.ways.iter().flatten().map(|way| way.1).max());
        if first.checked_add(most.unwrap_or(0)).is_none() {
            return Err(BuildError::refused(
                "the steps' numbers are too large",
                "give a lower --first-step",
            ));
        }
        Ok(Self { first, ..rule })
    }

    fn by_region<'a>(
        name: &str,
        clues: &[Clues],
        paths: impl Iterator<Item = &'a str>,
    ) -> Result<Self, BuildError> {
        let most = |way: usize| clues.iter().map(|clues| clues.visits[way]).max().unwrap_or(0);
        if most(0) == 0 {
            let near = near_names(name, paths.flat_map(|path| path.split('/')));
            return Err(BuildError::refused(
                format!("the trace has no region {name:?}; the nearest names are {near}"),
                "choose one of them, or give the number of steps with --step-count",
            ));
        }
        // A function that makes several calls is visited once, unless no other comes between.
        let counted = [1, 0, BY_MARKS].into_iter().find(|&way| most(way) > 1).unwrap_or(0);
        let way = |clues: &Clues| (Way::Visits(counted), clues.visits[counted]);
        let mut description = format!("Each unbroken stay in {name} is a step.");
        if counted == BY_MARKS {
            description = format!(
                "No event lies between two visits to {name}, so the trace's own marks divide the stay in it."
            );
        } else if most(BY_MARKS) > most(counted) {
            let marked = count(most(BY_MARKS));
            description +=
                &format!(" If each step that the trace marks began a visit, there were {marked}.");
        }
        Ok(Self {
            region: Some(name.to_owned()),
            ways: clues.iter().map(|clues| Some(way(clues))).collect(),
            description,
            ..Self::default()
        })
    }

    fn by_pattern(
        patterns: &[&RankPattern],
        wanted: Option<u32>,
        ragged: bool,
    ) -> Result<Self, BuildError> {
        let levels = Level::shared(patterns);
        let main = match wanted {
            Some(wanted) => Some(
                level::with_count(&levels, wanted).ok_or_else(|| no_such_count(wanted, &levels))?,
            ),
            None => choose_level(patterns, &levels, ragged),
        };
        if wanted.is_none()
            && !ragged
            && main.is_none_or(|main| main.is_piece_of_two())
            && let Some(rule) = Self::by_two_rounds(patterns, &levels)
        {
            return Ok(rule);
        }
        let whole = |reason: &str| Self {
            ways: vec![Some((Way::Whole, 1)); patterns.len()],
            description: format!("{reason}, so the trace is one step. {CURE}"),
            ..Self::default()
        };
        let Some(main) = main else { return Ok(whole("No pattern of calls repeats")) };
        if wanted.is_none() && !ragged && is_farm(patterns, &main) {
            return Ok(whole("Its ranks take unlike numbers of turns, as in a task farm"));
        }
        let times = main.shape.count;
        let (skipped, each) = wanted.map_or((0, 1), |wanted| (times % wanted, times / wanted));
        let mut ways: Vec<_> =
            patterns.iter().map(|own| way_of(own, &main, ragged, skipped, each)).collect();
        let choose_among = |ranks: &[usize]| {
            let own: Vec<_> = ranks.iter().map(|&rank| patterns[rank]).collect();
            choose_level(&own, &Level::shared(&own), ragged)
        };
        let give = |ways: &mut [_], ranks: &[usize], level: Level| {
            for &rank in ranks {
                ways[rank] = way_of(patterns[rank], &level, ragged, 0, 1).or(ways[rank]);
            }
        };
        // A model with longer steps may have some call that comes as often as the others' steps.
        for ranks in programs(patterns).iter().filter(|_| wanted.is_none()) {
            let is_slower = |own: &Level| own.shape.count < times && times % own.shape.count == 0;
            if let Some(level) = choose_among(ranks).filter(is_slower) {
                give(&mut ways, ranks, level);
            }
        }
        for _ in 1..MAX_GROUPS {
            let left: Vec<_> = (0..ways.len()).filter(|&rank| ways[rank].is_none()).collect();
            let Some(level) = choose_among(&left) else { break };
            give(&mut ways, &left, level);
        }
        Ok(Self {
            ways,
            description: describe(&main, each, &levels, wanted.is_none()),
            ..Self::default()
        })
    }

    /// If every rank makes the same calls twice.
    fn by_two_rounds(patterns: &[&RankPattern], levels: &[Level]) -> Option<Self> {
        let rounds = patterns.iter().map(|own| own.twice.as_ref()).collect::<Option<Vec<_>>>()?;
        let level = Level::of(&Vec::from_iter(rounds.iter().map(|own| &own.shape)));
        let way = |own: &&Period| Some((Way::Periods { cut: own.cut, skipped: 0, each: 1 }, 2));
        Some(Self {
            ways: rounds.iter().map(way).collect(),
            description: describe(&level, 1, levels, true),
            ..Self::default()
        })
    }

    /// The same for a loop that goes on. Whatever follows a rank's last step is then an unfinished one.
    #[must_use]
    pub fn continued(mut self) -> Self {
        for (way, steps) in self.ways.iter_mut().flatten() {
            *steps = u32::MAX - self.first;
            if let Way::Periods { cut, .. } = way {
                cut.last_event = u64::MAX;
            }
        }
        self
    }

    /// The same for a later snapshot.
    #[must_use]
    pub fn inherited(mut self) -> Self {
        const NOTE: &str = " These counts are those of an earlier snapshot, whose loop is kept.";
        if self.region.is_none() && !self.description.ends_with(NOTE) {
            self.description += NOTE;
        }
        self
    }

    /// Whether its steps are the rounds of a loop that was found, and not a region's visits.
    pub fn is_of_loop(&self) -> bool {
        self.region.is_none()
    }

    pub fn is_one_step(&self) -> bool {
        matches!(self.ways.first(), Some(Some((Way::Whole, _))))
    }

    /// Whether a job that has grown from `sought_events` should seek its steps again. A loop around
    /// the one that was found may show at any age, and a wide job has many events within its first step.
    pub fn is_outgrown(&self, sought_events: u64, events: u64) -> bool {
        events >= 2 * sought_events && (self.is_of_loop() || events < SETTLED_VISITS_EVENTS)
    }

    /// The rule of a job whose rank 0 is cut as this one's `rank` is.
    pub fn of_rank(&self, rank: RankId) -> Self {
        let (ways, region) = (vec![self.ways.get(rank.index()).copied().flatten()], &self.region);
        Self { first: self.first, region: region.clone(), ways, description: String::new() }
    }

    pub fn labeller(&self, rank: RankId) -> Labeller {
        let (way, steps) =
            self.ways.get(rank.index()).copied().flatten().unwrap_or((Way::Whole, 0));
        let visits = Visits::new(self.region.as_deref().unwrap_or_default());
        let (marks, kind, recurrences, events, erased) = Default::default();
        Labeller { way, first: self.first, steps, visits, marks, kind, recurrences, events, erased }
    }
}

/// The ranks of each program that several run, from the commonest. A lone rank has nobody to even
/// out its stalls, so it does not choose for itself while the others' steps fit it.
fn programs(patterns: &[&RankPattern]) -> Vec<Vec<usize>> {
    let mut programs = BTreeMap::<u64, Vec<usize>>::new();
    for (rank, pattern) in patterns.iter().enumerate() {
        programs.entry(pattern.program).or_default().push(rank);
    }
    let mut programs: Vec<_> = programs.into_values().filter(|ranks| ranks.len() > 1).collect();
    programs.sort_by_key(|ranks| (Reverse(ranks.len()), ranks[0]));
    programs.truncate(MAX_GROUPS);
    programs
}

/// Whether nothing holds the level's ranks together, and one goes round its loop more or less often.
/// If the ranks of each component agree among themselves, nobody deals out tasks, and they are an ensemble's members.
fn is_farm(patterns: &[&RankPattern], level: &Level) -> bool {
    let (mut common, mut differs) = (BTreeMap::<u32, BTreeSet<u32>>::new(), false);
    for pattern in patterns {
        let shapes = pattern.periods.iter().map(|period| &period.shape).filter(|shape| {
            shape.count == level.shape.count
                || shape.has_message && shape.is_same_loop(&level.shape)
        });
        let counts = BTreeSet::from_iter(shapes.map(|shape| shape.count));
        if !counts.is_empty() {
            differs |= !counts.contains(&level.shape.count);
            let shared = common.entry(pattern.component).or_insert_with(|| counts.clone());
            shared.retain(|count| counts.contains(count));
        }
    }
    !level.shape.has_collective && differs && common.values().any(BTreeSet::is_empty)
}

fn no_such_count(wanted: u32, levels: &[Level]) -> BuildError {
    let cause =
        format!("no pattern of calls repeats {} times, or a multiple of that", count(wanted));
    match other_counts(levels, None) {
        Some(counts) => {
            BuildError::refused(cause, &format!("try one of {counts}, or --step-region"))
        }
        None => BuildError::refused(cause, "try --step-region"),
    }
}

fn choose_level(patterns: &[&RankPattern], levels: &[Level], ragged: bool) -> Option<Level> {
    // If the count that the middle rank would choose alone is not shared, no count will be.
    let is_shared = |alone: &Level| {
        levels.iter().any(|it| it.shape.count == alone.shape.count && 2 * it.ranks > patterns.len())
    };
    let (alone, shared) =
        (ragged.then(|| level::middle_choice(patterns)).flatten(), level::pick(levels));
    // Marks that miss some steps are shared by more of the ranks that were cut off.
    let has_more = |alone: &Level| {
        shared.is_some_and(|it| it.is_like(alone) && it.shape.count < alone.shape.count)
    };
    alone.filter(|alone| !is_shared(alone) || has_more(alone)).or(shared)
}

fn way_of(
    pattern: &RankPattern,
    level: &Level,
    ragged: bool,
    skipped: u32,
    each: u32,
) -> Option<(Way, u32)> {
    let Shape { count, length, .. } = level.shape;
    let is_piece = |own: &Shape| {
        let is_round = |it: &Shape| it.is_regular() && 3 * own.calls <= 2 * it.calls;
        own.is_uneven() && pattern.periods.iter().any(|it| is_round(&it.shape))
    };
    let fits = |period: &&Period| match ragged {
        _ if period.shape.sits_out(&level.shape) => false,
        // On a rank that stalled or lags, pieces of the loop may be as long as the others' steps.
        true if level.shape.is_regular() && is_piece(&period.shape) => false,
        // A stall after one rank's end lengthens only the others' mean step.
        true => {
            4 * (period.shape.length - length).0.abs() <= length.0
                || period.shape.is_same_loop(&level.shape)
        }
        false => period.shape.count == count,
    };
    // Marks that some steps lack recur at the same pace, but less often.
    let merit = |it: &&Period| (it.shape.count == count && level.ranks > 1, it.shape.count);
    let best = pattern.periods.iter().filter(fits).max_by_key(merit)?;
    // The first calls of a step that was cut off come once more than the rest. A collective that
    // comes once a step shows on every rank which steps are whole.
    let near = pattern.periods.iter().filter(fits).filter(|it| {
        ragged && it.at_collective.is_some() && it.shape.count.abs_diff(best.shape.count) <= 1
    });
    let best = near.max_by_key(merit).unwrap_or(best);
    // On a rank that is ahead, a mark that misses the first steps may come as often as the others' steps.
    let completes = |it: &&Period| {
        (ragged && best.shape.missed > level.shape.missed && it.shape.gaps == best.shape.gaps)
            && it.shape.missed == level.shape.missed
            && it.shape.count + u32::from(it.shape.missed)
                == best.shape.count + u32::from(best.shape.missed)
    };
    let Period { shape, cut, at_collective, loop_end, .. } =
        *pattern.periods.iter().find(completes).unwrap_or(best);
    let cut = Cut { last_event: loop_end.unwrap_or(cut.last_event), ..cut };
    let cut = at_collective.filter(|_| ragged).unwrap_or(cut);
    Some((Way::Periods { cut, skipped, each }, shape.count.saturating_sub(skipped) / each))
}

/// The counts of the best marked loops, other than the one that was `taken`.
fn other_counts(levels: &[Level], taken: Option<&Level>) -> Option<String> {
    let mut loops = level::loops(levels);
    loops.retain(|level| taken.is_none_or(|taken| level.shape.count != taken.shape.count));
    loops.sort_by_key(|level| Reverse(level.shape.marks));
    loops.truncate(NAMED_COUNTS);
    loops.sort_by_key(|level| level.shape.count);
    let counts: Vec<_> = loops.iter().map(|level| level.shape.count.to_string()).collect();
    (!counts.is_empty()).then(|| counts.join(", "))
}

fn describe(level: &Level, each: u32, levels: &[Level], is_guess: bool) -> String {
    let end = match level.shape.op {
        Op::Compute => "a block of compute".to_owned(),
        op => format!("the same {}", op.word()),
    };
    let (times, length) = (count(level.shape.count), time(level.shape.length));
    let step = if each > 1 {
        format!("each step is {} of these, and ends", count(each))
    } else {
        "each step ends".into()
    };
    let others = other_counts(levels, Some(level));
    let others = others.map_or(String::new(), |counts| format!(" Others repeat {counts} times."));
    let guess = level::rival(level, levels).filter(|_| is_guess).map_or(String::new(), |rival| {
        format!(
            " Which loop is the time step is a guess: the next likeliest is \
             `ripplecast restep TRACE --name NEW --step-count {}`.",
            rival.shape.count
        )
    });
    format!(
        "They were found as the rounds of a loop, which need not be the program's time steps: a \
         pattern of calls repeats {times} times, about every {length}, and {step} with \
         {end}.{others} {CURE}{guess}"
    )
}

/// Gives the step of each of one rank's events, taken in order from the first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Labeller {
    way: Way,
    first: u32,
    steps: u32,
    visits: Visits,
    marks: Marks,
    /// That of the mark which ends periods, and the hash of its last call, once it has been seen.
    kind: Option<(usize, u64)>,
    recurrences: u32,
    events: u64,
    /// While steps are still sought, those that the trace marks in the last chunk.
    #[serde(skip)]
    pub erased: Vec<Step>,
}

impl Labeller {
    /// Whether both give the same steps to so many first events.
    pub fn agrees_for(&self, other: &Self, events: u64) -> bool {
        let until = |way: Way| match way {
            Way::Periods { cut, skipped, each } => {
                let cut = Cut { last_event: cut.last_event.min(events), ..cut };
                Way::Periods { cut, skipped, each }
            }
            way => way,
        };
        // Only the count of visits says where those end.
        let has_end = matches!(self.way, Way::Periods { each: 1, .. }) || self.steps == other.steps;
        has_end && (self.first, until(self.way)) == (other.first, until(other.way))
    }

    /// Takes over where `earlier` stands, unless it would have labelled otherwise up to there.
    pub fn go_on_from(&mut self, earlier: Self) -> bool {
        let agrees = self.agrees_for(&earlier, earlier.events);
        *self = Self { way: self.way, steps: self.steps, ..earlier };
        agrees
    }

    /// Sets the steps of the next chunk's events.
    pub fn label(&mut self, body: &mut ChunkBody) {
        let (first, steps, first_event) = (self.first, self.steps, self.events);
        self.events += body.len() as u64;
        // It takes how many steps lie before an event's own, or `None` in start-up and shut-down.
        let step = |index: Option<u32>| {
            index.filter(|&index| index < steps).map_or(Step::NONE, |index| Step(first + index))
        };
        match self.way {
            Way::Whole => {
                if steps == 0 {
                    self.erased.clone_from(&body.step);
                }
                body.step.fill(step(Some(0)));
            }
            // What lies between two visits belongs to the later one.
            Way::Visits(way) => {
                self.visits.learn(body);
                for (own, &shape) in body.step.iter_mut().zip(&body.shape) {
                    let inside = self.visits.push(body.shapes[shape as usize].region, *own)[way];
                    *own = step(
                        self.visits.entered[way].checked_sub(1).map(|it| it + u32::from(!inside)),
                    );
                }
            }
            Way::Periods { cut, skipped, each } => {
                // The last step may go on beyond its mark.
                let index = |periods: u32| (periods / each).min(steps.saturating_sub(1));
                let after = |recurrences: u32| step(recurrences.checked_sub(skipped).map(index));
                let ends = with_newer_instructions(
                    #[inline(always)]
                    || self.ends(cut.mark, body),
                );
                let mut first = 0;
                for index in
                    ends.into_iter().filter(|&it| first_event + it as u64 >= cut.first_event)
                {
                    body.step[first..=index].fill(after(self.recurrences));
                    (first, self.recurrences) = (index + 1, self.recurrences + 1);
                }
                body.step[first..].fill(after(self.recurrences));
                let [start, end] = [cut.start_event, cut.last_event.saturating_add(1)]
                    .map(|event| event.saturating_sub(first_event).min(body.len() as u64) as usize);
                body.step[..start].fill(Step::NONE);
                body.step[end..].fill(Step::NONE);
            }
        }
    }

    /// The events of the next chunk at which `mark` ends.
    #[inline(always)]
    fn ends(&mut self, mark: u64, body: &ChunkBody) -> Vec<usize> {
        if let Some(kind) = self.kind {
            return self.marks.find(body, mark, kind);
        }
        let (mut ends, kind) = (Vec::new(), &mut self.kind);
        self.marks.read(body, |index, sign, ending| {
            let Some(ending) = ending else { return };
            let mut kinds = kind.map_or(0..KIND_COUNT, |(kind, _)| kind..kind + 1);
            if let Some(found) = kinds.find(|&kind| ending.of(kind) == mark) {
                kind.get_or_insert((found, sign.hash()));
                ends.push(index);
            }
        });
        ends
    }
}

#[test]
fn a_wide_job_does_not_keep_the_loop_of_its_first_seconds() {
    let first_seconds = 65_536 * 2000;
    assert!(Rule::default().is_outgrown(first_seconds, 2 * first_seconds));
    assert!(!Rule::default().is_outgrown(first_seconds, 2 * first_seconds - 1));
}

//! Tells a stall from the run's noise.
//!
//! A stall of half a step is worth a line however long the run is. But short steps make any interrupt such a stall,
//! and a longer run then has more of them. So it is news only if other ranks seldom have its like.
//!
//! In a small job, one other rank's fault would pass for that. But noise keeps to no rhythm, region or part of the
//! run, so a costly loss is like another only if none of those tells them apart, nor does their size.

use itertools::Itertools;
use ripplecast_sim::loss::Stage;
use ripplecast_tile::RegionId;
use ripplecast_trace::RankId;

use super::candidate::most;
use super::case::Case;
use super::lines::Line;
use super::suspects::{Entries, Suspect};
use super::thresholds::{
    FEW_RANKS, FEWEST, LEAST_PARTS, MOVING_STEPS, NOISE_STEPS, ONE_REGION, OTHER_KIND,
};

/// The delays that come at scattered times.
pub(super) struct Noise<'a> {
    case: &'a Case<'a>,
    all: Vec<Scattered>,
}

/// Those of one suspect.
struct Scattered {
    ranks: Vec<RankId>,
    is_costly: bool,
    /// Ascending.
    sizes_ns: Vec<i64>,
    habit: Habit,
}

/// What a loss keeps to.
struct Habit {
    /// In steps.
    period: Option<u32>,
    region: Option<RegionId>,
    /// Its first phase and its last.
    extent: [u32; 2],
}

impl Habit {
    fn may_share_cause(&self, other: &Self) -> bool {
        self.period.or(other.period).is_none()
            && self.region.zip(other.region).is_none_or(|(one, two)| one == two)
            && self.extent[0] <= other.extent[1]
            && other.extent[0] <= self.extent[1]
    }
}

fn period_of(line: &Line) -> Option<u32> {
    let bursts = line.phases();
    let distances =
        bursts.iter().map(|it| it.start()).tuple_windows().map(|(one, next)| next - one);
    distances.dedup().exactly_one().ok().filter(|_| bursts.len() > FEWEST)
}

/// Whether it comes in single steps, or in many bursts that leave most steps alone.
fn is_scattered(Suspect { line, is_stretch, .. }: &Suspect) -> bool {
    let (steps, bursts) = (line.steps as usize, line.phases().len());
    !is_stretch
        && (steps <= FEWEST * bursts || bursts >= NOISE_STEPS && 2 * steps < line.extent().count())
}

impl Case<'_> {
    fn is_costly(&self, suspect: &Suspect) -> bool {
        suspect.line.lost_ns >= self.judged_ns / LEAST_PARTS
    }

    fn habit_of(&self, Suspect { ranks, line, .. }: &Suspect) -> Habit {
        let delays = ranks.iter().flat_map(|&rank| self.table.delays_of(rank));
        let delays = delays.filter(|it| line.has(it.phase.0));
        Habit {
            period: period_of(line),
            region: most(delays.map(|it| (it.column.region, it.excess_ns)), ONE_REGION),
            extent: line.extent().into_inner().into(),
        }
    }
}

impl<'a> Noise<'a> {
    pub fn new<'s>(case: &'a Case<'a>, all: impl Iterator<Item = &'s Suspect>) -> Self {
        let all =
            all.filter(|it| it.entries == Entries::Delays(Some(Stage::Steps)) && is_scattered(it));
        let all = all.map(|suspect| Scattered {
            ranks: suspect.ranks.clone(),
            is_costly: case.is_costly(suspect),
            sizes_ns: suspect.line.spans.iter().map(|span| span.step_ns).sorted().collect(),
            habit: case.habit_of(suspect),
        });
        Self { case, all: all.collect() }
    }

    /// Other ranks' suspects that lose about as much in a step, or more, each with how often it does.
    fn like(&self, suspect: &Suspect) -> impl Iterator<Item = (&Scattered, usize)> + Clone {
        let least_ns = (suspect.line.step_ns() as f64 / OTHER_KIND) as i64;
        let others = self.all.iter().filter(|other| other.ranks != suspect.ranks);
        let each = others.map(move |other| {
            (other, other.sizes_ns.len() - other.sizes_ns.partition_point(|&ns| ns < least_ns))
        });
        each.filter(|(_, times)| *times > 0)
    }

    /// Those of them that may have the cause of a suspect. Far larger stalls say nothing of a costly one.
    fn kindred(&self, suspect: &Suspect) -> Vec<(&Scattered, usize)> {
        let (habit, is_costly) = (self.case.habit_of(suspect), self.case.is_costly(suspect));
        let most_ns = (*suspect.line.sizes_ns().end() as f64 * OTHER_KIND) as i64;
        let is_kindred = |other: &Scattered| match is_costly {
            true => habit.may_share_cause(&other.habit) && other.sizes_ns[0] <= most_ns,
            false => habit.period == other.habit.period,
        };
        self.like(suspect).filter(|it| is_kindred(it.0)).collect()
    }

    /// Whether a suspect is of stalls like those of most ranks. If it costs little, several ranks are enough whose
    /// own do so too.
    pub fn has(&self, suspect: &Suspect) -> bool {
        let (case, line) = (self.case, &suspect.line);
        let is_costly = case.is_costly(suspect);
        if *line.sizes_ns().end() < case.stall_ns(suspect)
            || !is_scattered(suspect)
            || matches!(suspect.entries, Entries::Levels { .. } | Entries::Delays(None))
            || is_costly && suspect.entries != Entries::Delays(Some(Stage::Steps))
        {
            return false;
        }
        let kindred = self.kindred(suspect);
        let (like, peers) = (kindred.iter(), case.table.peers_of(suspect.ranks[0]).ranks.len());
        let comes_often = |all: &mut dyn Iterator<Item = usize>| all.sum::<usize>() >= NOISE_STEPS;
        let often = like.clone().filter(|it| OTHER_KIND * it.1 as f64 >= f64::from(line.steps));
        let ranks = often
            .clone()
            .flat_map(|it| &it.0.ranks)
            .filter(|rank| suspect.ranks.binary_search(rank).is_err());
        let is_of_most = (!is_costly || line.steps as usize >= FEWEST)
            && comes_often(&mut often.map(|it| it.1))
            && ranks.unique().nth(peers.div_ceil(2) - 1).is_some();
        let slight = like.filter(|it| !it.0.is_costly);
        let fewest = FEW_RANKS.min(case.plan.ranks() as usize / 2).max(1);
        is_of_most
            || !is_costly
                && comes_often(&mut slight.clone().map(|it| it.1))
                && slight.map(|it| &it.0.ranks).unique().nth(fewest - 1).is_some()
    }

    /// Whether it and its like come so often that they may be a load that moves from rank to rank.
    pub fn fills_most_steps(&self, suspect: &Suspect) -> bool {
        let steps = self.case.plan.group_of(suspect.ranks[0]).steps.len() as f64;
        let times = self.like(suspect).map(|it| it.1).sum::<usize>() + suspect.line.steps as usize;
        times as f64 >= MOVING_STEPS * steps * self.case.judged_share(suspect.ranks[0])
    }
}

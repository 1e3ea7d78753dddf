//! Splits the change of one series, rank by rank, into three factors: the number of pieces, the pace that
//! most ranks share, and the rank's own.
//!
//! A factor is the logarithm of NEW over OLD, so factors add up and their sign says which run to cut.

use itertools::{EitherOrBoth, Itertools};
use ripplecast_sim::loss::thresholds::FEWEST;

use crate::chance::Noise;
use crate::stats::{
    common, median, quantile, relative_error, relative_error_with_spikes, spread, toward_zero,
    wander,
};
use crate::summary::{Kind, RankTime, Role, Series, SeriesKey, StepTime, TraceSummary, Visits};
use crate::thresholds::{
    ALIKE_SHARE, ERRORS, LEAST_COUNT_SHARE, LEAST_RANK_SHARE, LEAST_SHARE, LONGEST_SHARE,
    RANK_ERRORS, WANDERINGS,
};
use crate::{NEW, OLD, SIDES, farm};

/// Stands for no time at all, so that every ratio has a logarithm.
const NOTHING: f64 = 1e-9;
/// The sum of the work is the same if it changed by under one part in so many of what the median did. Real
/// cores differ by a tenth from run to run.
const MOVED_PARTS: f64 = 4.;

/// A rank's time in the mean step.
#[derive(Clone, Copy, Debug, Default)]
pub struct PerStep {
    pub pieces: f64,
    pub steady_ns: f64,
    pub steady_error_ns: f64,
    /// In a single step.
    pub deviation_ns: f64,
    pub delay_ns: f64,
    pub delay_error_ns: f64,
    pub stretch_ns: f64,
}

impl PerStep {
    pub fn all_ns(self) -> f64 {
        self.steady_ns + self.delay_ns
    }

    fn without_delays(self) -> Self {
        Self { delay_ns: 0., delay_error_ns: 0., stretch_ns: 0., ..self }
    }

    fn with_steady_delays(self) -> Self {
        Self { steady_ns: self.all_ns(), ..self.without_delays() }
    }

    fn new(time: &RankTime, steps: f64) -> Self {
        Self {
            pieces: time.weighed_pieces() / steps,
            steady_ns: time.steady_ns as f64 / steps,
            steady_error_ns: time.steady_error_ns as f64 / steps,
            deviation_ns: time.steady_error_ns as f64 / steps.sqrt(),
            delay_ns: time.delay_ns as f64 / steps,
            delay_error_ns: time.delay_error_ns as f64 / steps,
            stretch_ns: time.stretch_ns as f64 / steps,
        }
    }
}

/// A rank in both runs, or a rank of one run beside what stands for it in the other.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pair {
    pub ranks: [Option<u32>; 2],
    pub times: [PerStep; 2],
    pub count: f64,
    /// That of the polls that it makes while it waits, which are no work.
    pub polls: f64,
    pub shared: f64,
    pub own: f64,
    /// In a farm, that of its share of the tasks.
    pub dealt: f64,
    /// In a farm, whether the others made up for its delays, so that those are part of that factor.
    pub ends_with_others: bool,
    /// Whether its own factor lies far outside those of the others.
    pub stands_out: bool,
    /// Whether its own change lies mostly in single steps.
    pub is_brief: bool,
}

pub fn factor([old, new]: [f64; 2]) -> f64 {
    libm::log(new.max(NOTHING) / old.max(NOTHING))
}

impl Pair {
    fn steady(&self) -> f64 {
        factor(self.times.map(|time| time.steady_ns))
    }

    fn pieces(&self) -> f64 {
        factor(self.times.map(|time| time.pieces))
    }

    /// All its factors but that of more work.
    pub fn pace(&self) -> f64 {
        self.shared + self.own + self.dealt
    }

    pub fn is_in_both(&self) -> bool {
        self.times.iter().all(|time| time.steady_ns > 0.)
    }

    fn error(&self) -> f64 {
        let [old, new] = self.times.map(|time| time.steady_error_ns / time.steady_ns.max(NOTHING));
        libm::hypot(old, new)
    }

    /// About how much longer one of its factors makes NEW's step on this rank.
    pub fn ns(&self, factor: f64) -> f64 {
        let longer = self.times[usize::from(factor > 0.)];
        (longer.steady_ns * (1. - libm::exp(-factor.abs()))).copysign(factor)
    }

    /// Its own change in single steps, and the rest of it.
    fn brief_and_lasting_ns(&self) -> [f64; 2] {
        let stretch_ns = self.times[NEW].stretch_ns - self.times[OLD].stretch_ns;
        [self.delay_ns() - stretch_ns, self.ns(self.own) + stretch_ns]
    }

    pub fn delay_ns(&self) -> f64 {
        self.times[NEW].delay_ns - self.times[OLD].delay_ns
    }
}

/// One series in both runs.
#[derive(Debug)]
pub struct Factors {
    pub key: SeriesKey,
    pub pairs: Vec<Pair>,
    /// Whether its ranks are a farm's workers, who take over each other's tasks.
    pub is_farm: bool,
    /// Whether pieces have mostly gone from some ranks to others.
    pub has_moved: bool,
    /// Whether most ranks have delays in one of the runs.
    pub are_most_delayed: bool,
    /// What other numbers of pieces add to the mean rank's step, if they are within their own scatter.
    pub chance_ns: f64,
    /// What they add to the median rank's step beyond its count, if each is the same work as before.
    pub uncounted_ns: f64,
    pub margins: Margins,
}

/// How large a factor of pace can be by chance, going by the scatter within the two runs.
#[derive(Clone, Copy, Debug, Default)]
pub struct Margins {
    /// The shared factor, by how the median rank varies from step to step.
    pub of_steps: f64,
    /// The same if single long steps are chance too.
    pub with_spikes: f64,
    /// Any factor, where the pace wanders within a run, as on a busy machine.
    pub wandering: f64,
    /// The shared factor, by how each rank varies around the median.
    of_ranks: f64,
}

impl Margins {
    pub fn shared(self) -> f64 {
        self.of_steps.max(self.of_ranks).max(self.wandering)
    }
}

struct Both<'a> {
    runs: [&'a TraceSummary; 2],
    series: [Option<&'a Series>; 2],
}

impl Both<'_> {
    fn pairs(&self) -> Vec<Pair> {
        let times = SIDES.map(|side| {
            let steps = self.runs[side].step_count();
            let ranks = self.series[side].into_iter().flat_map(|series| &series.ranks);
            // What a rank without steps does once or twice is taken for its start-up or shut-down.
            let ranks = ranks.filter(|time| {
                self.runs[side].ranks[time.rank as usize].role == Role::Stepping
                    || time.pieces as f64 >= steps.min(FEWEST as f64)
            });
            // Nor does what it does only in steps that the other run lacks count.
            ranks
                .filter(|time| time.steady_ns + time.delay_ns > 0 || time.weighed_pieces() > 0.)
                .map(|time| (time.rank, PerStep::new(time, steps)))
                .collect_vec()
        });
        let visit_pieces =
            SIDES.map(|side| self.visits(side).pieces / self.runs[side].step_count());
        let travels = |side: usize| {
            2. * median(times[side].iter().map(|time| time.1.pieces)) < visit_pieces[side]
        };
        let may_travel = times.iter().all(|all| !all.is_empty()) && !visit_pieces.contains(&0.);
        if self.runs[OLD].ranks.len() != self.runs[NEW].ranks.len() {
            return match may_travel && SIDES.into_iter().all(travels) {
                true => by_visit(&times, visit_pieces),
                false => by_place(times),
            };
        }
        let pairs = by_rank(&times);
        let sum = |of: fn([f64; 2]) -> f64| {
            pairs.iter().map(|pair| of(pair.times.map(|time| time.pieces))).sum::<f64>()
        };
        let moved =
            sum(|[old, new]| (new - old).max(0.)).min(sum(|[old, new]| (old - new).max(0.)));
        let has_moved = moved > ALIKE_SHARE * sum(|[old, new]| old.max(new));
        match may_travel && has_moved && SIDES.into_iter().any(travels) {
            true => by_visit(&times, visit_pieces),
            false => pairs,
        }
    }

    fn steps(&self, side: usize) -> &[StepTime] {
        self.series[side].map_or(&[], |series| &series.steps)
    }

    fn visits(&self, side: usize) -> Visits {
        self.series[side].map(Series::visits).unwrap_or_default()
    }

    fn is_rare(&self, side: usize) -> bool {
        (1..self.runs[side].steps_ns.len()).contains(&(self.visits(side).steps.ceil() as usize))
    }

    /// How far the factor of a figure of the median rank can be off by chance.
    fn chance(&self, of: fn(&StepTime) -> f64) -> f64 {
        let [old, new] =
            SIDES.map(|side| relative_error(&self.steps(side).iter().map(of).collect_vec()));
        ERRORS * libm::hypot(old, new)
    }

    fn margins(&self, pairs: &[Pair]) -> Margins {
        let paces = SIDES.map(|side| {
            self.steps(side).iter().map(|it| it.ns.max(1) as f64 / it.pieces as f64).collect_vec()
        });
        let [old, new] = paces.each_ref().map(|paces| relative_error_with_spikes(paces));
        let logs = paces.map(|paces| paces.into_iter().map(libm::log).collect_vec());
        // A trend or a rhythm that both have is the program's.
        let between = logs[NEW].iter().zip(&logs[OLD]).map(|(new, old)| new - old).collect_vec();
        let wandering = WANDERINGS * wander(&between);
        let errors = pairs.iter().filter(|pair| pair.is_in_both()).map(Pair::error);
        let of_ranks = ERRORS * median(errors.clone()) / (errors.count().max(1) as f64).sqrt();
        let of_steps = self.chance(|step| step.ns as f64 / step.pieces as f64);
        Margins { of_steps, of_ranks, with_spikes: ERRORS * libm::hypot(old, new), wandering }
    }

    /// A region that runs in only some steps may fit once more into a run of another length.
    fn rounding(&self) -> f64 {
        let share = |side: usize| match self.is_rare(side) {
            true => 1. / self.steps(side).len() as f64,
            false => 0.,
        };
        let is_as_long = self.runs[OLD].steps_ns.len() == self.runs[NEW].steps_ns.len();
        if is_as_long { 0. } else { libm::log1p(share(OLD).max(share(NEW))) }
    }

    /// How much of a change of time comes from a change of pieces. Pieces are not alike, so more of them may
    /// be the same work in smaller parts, and they cannot explain that the longest one grew.
    fn of_pieces(&self, kind: Kind, steady: f64, pieces: f64) -> f64 {
        let middle =
            |of: fn(&StepTime) -> f64| SIDES.map(|side| median(self.steps(side).iter().map(of)));
        if kind != Kind::Compute || SIDES.iter().any(|&side| self.steps(side).is_empty()) {
            return toward_zero(pieces, steady);
        }
        let longest = factor(middle(|step| step.longest_ns as f64));
        let pace = if longest.abs() > LONGEST_SHARE { longest } else { 0. };
        // Pieces that all changed alike are other work, unless they just make up for their number.
        if (steady - pieces - pace).abs() < LONGEST_SHARE && steady.abs() > LONGEST_SHARE {
            return steady - pace;
        }
        let fewer = usize::from(pieces < 0.);
        let unevenness = middle(|it| it.longest_ns as f64 * it.pieces as f64 / it.ns.max(1) as f64);
        let most = libm::log1p(libm::expm1(pieces.abs()) * unevenness[fewer].max(1.));
        toward_zero(steady - toward_zero(pace, steady), most.copysign(pieces))
    }
}

type Times = [Vec<(u32, PerStep)>; 2];

fn by_rank([old, new]: &Times) -> Vec<Pair> {
    let pair = |both: EitherOrBoth<(u32, PerStep)>| {
        let ranks = [Some(both.as_ref().into_left().0); 2];
        let (old, new) = both.or_default();
        Pair { ranks, times: [old.1, new.1], ..Pair::default() }
    };
    old.iter()
        .copied()
        .merge_join_by(new.iter().copied(), |old, new| old.0.cmp(&new.0))
        .map(pair)
        .collect()
}

/// Each rank of either run, beside what `other` gives for its run and place.
fn one_sided(times: &Times, other: impl Fn(usize, usize) -> PerStep) -> Vec<Pair> {
    let mut pairs = Vec::new();
    for side in SIDES {
        for (at, &(rank, time)) in times[side].iter().enumerate() {
            let other = other(side, at).without_delays();
            let mut pair = Pair { times: [other; 2], ..Pair::default() };
            (pair.ranks[side], pair.times[side]) = (Some(rank), time);
            pairs.push(pair);
        }
    }
    pairs
}

/// For runs with other numbers of ranks: beside the rank that has the same place, by its time, in the other.
fn by_place(mut times: Times) -> Vec<Pair> {
    times.iter_mut().for_each(|all| all.sort_by(|a, b| a.1.steady_ns.total_cmp(&b.1.steady_ns)));
    one_sided(&times, |side, at| {
        let others = &times[1 - side];
        let other = others.get((2 * at + 1) * others.len() / (2 * times[side].len()));
        other.map(|other| other.1).unwrap_or_default()
    })
}

/// For work that goes from rank to rank: beside as many of the other run's mean visits.
fn by_visit(times: &Times, visit_pieces: [f64; 2]) -> Vec<Pair> {
    let piece_ns = times.each_ref().map(|all| {
        all.iter().map(|it| it.1.steady_ns).sum::<f64>()
            / all.iter().map(|it| it.1.pieces).sum::<f64>()
    });
    one_sided(times, |side, at| {
        let own = times[side][at].1;
        let pieces = own.pieces * visit_pieces[1 - side] / visit_pieces[side];
        PerStep { pieces, steady_ns: pieces * piece_ns[1 - side], ..own }
    })
}

impl Factors {
    pub fn new(runs: [&TraceSummary; 2], key: SeriesKey, noise: Noise) -> Self {
        let both = Both { runs, series: runs.map(|run| run.series(&key)) };
        let pairs = both.pairs();
        let is_worker = |pair: &Pair| {
            let role = |side: usize| Some(runs[side].ranks[pair.ranks[side]? as usize].role);
            SIDES.into_iter().any(|side| role(side) == Some(Role::FarmWorker))
        };
        let is_farm = pairs.iter().all(is_worker);
        let mut margins = both.margins(&pairs);
        if is_farm {
            // However its tasks vary, both runs may have had the same ones.
            margins.of_ranks = margins.of_ranks.min(ALIKE_SHARE);
        }
        let (has_moved, chance_ns, uncounted_ns) = Default::default();
        let are_most_delayed = SIDES.into_iter().any(|side| {
            2 * pairs.iter().filter(|pair| pair.times[side].delay_ns > 0.).count() > pairs.len()
        });
        let mut factors = Self {
            key,
            pairs,
            is_farm,
            has_moved,
            are_most_delayed,
            chance_ns,
            uncounted_ns,
            margins,
        };
        factors.drop_wandering_delays(noise);
        factors.split_off_counts(&both);
        let shared = factors.split_paces();
        factors.pool_nodes(runs, shared);
        factors.settle_counts(&both);
        if is_farm {
            farm::share_out(&mut factors.pairs);
        }
        factors
    }

    /// Where paces wander, each rank is above its peers now and then. That is part of its pace, but for a stall.
    fn drop_wandering_delays(&mut self, noise: Noise) {
        let is_within = |time: &PerStep| {
            time.delay_ns < self.margins.wandering * time.steady_ns
                && (time.delay_error_ns <= noise.most_ns() || 2. * time.stretch_ns > time.delay_ns)
        };
        for pair in self.pairs.iter_mut().filter(|pair| pair.times.iter().all(is_within)) {
            pair.times = pair.times.map(PerStep::with_steady_delays);
        }
    }

    fn split_off_counts(&mut self, both: &Both) {
        let kind = self.key.1;
        let changed = self.pairs.iter().filter(|it| it.is_in_both());
        let changed = changed.filter(|pair| pair.pieces().abs() > LEAST_SHARE);
        // Ranks with fewer pieces tell as much as those with more.
        let sign = changed.clone().map(Pair::pieces).sum::<f64>().signum();
        let aligned = |of: fn(&Pair) -> f64| {
            sign * median(changed.clone().map(|pair| of(pair) * pair.pieces().signum()))
        };
        let (steady, pieces) = (aligned(Pair::steady), aligned(Pair::pieces));
        let share = match kind {
            Kind::OffCpu | Kind::Tracer => return,
            _ if self.is_farm || kind == Kind::Polling => 1.,
            _ if pieces == 0. || both.series.iter().flatten().any(|it| it.is_reordered) => 0.,
            _ => both.of_pieces(kind, steady, pieces) / pieces,
        };
        for pair in &mut self.pairs {
            pair.count = if pair.is_in_both() { share * pair.pieces() } else { pair.steady() };
        }
    }

    /// Gives the factor that most ranks share.
    fn split_paces(&mut self) -> f64 {
        let pace = |pair: &Pair| pair.steady() - pair.count;
        let in_both = self.pairs.iter().filter(|pair| pair.is_in_both());
        let middle = common(in_both.clone().map(pace));
        let scatter = spread(in_both.clone().map(|pair| pace(pair) - middle));
        // Work that has moved between ranks moves the median too, but not the mean.
        let old_ns = in_both.clone().map(|pair| pair.times[OLD].steady_ns * libm::exp(pair.count));
        let mean = factor([old_ns.sum(), in_both.clone().map(|it| it.times[NEW].steady_ns).sum()]);
        let is_moved = middle.abs() < ERRORS * scatter || mean.abs() * MOVED_PARTS < middle.abs();
        let among_ranks = ERRORS * scatter / (in_both.clone().count().max(1) as f64).sqrt();
        let middle = match self.is_farm {
            // Each worker has other tasks than before, and all together have the same.
            true if (mean - middle).abs() < among_ranks => mean,
            true => middle,
            false => {
                let middle = if is_moved { toward_zero(middle, mean) } else { middle };
                if middle.abs() > among_ranks { middle } else { 0. }
            }
        };
        let shared = if middle.abs() > LEAST_SHARE { middle } else { 0. };
        let slower = usize::from(shared > 0.);
        let least_own = self.margins.wandering.max(LEAST_RANK_SHARE);
        let usual_ns = median(in_both.map(|pair| pair.times[slower].steady_ns));
        for pair in &mut self.pairs {
            let (pace, error) = (pace(pair), pair.error());
            let is_within = |other: f64, errors: f64, least: f64| {
                (pace - other).abs() <= (errors * error).max(least)
            };
            // A rank that is heavy in the slower run may have kept its time while the others caught up.
            let is_usual = factor([usual_ns, pair.times[slower].steady_ns]).abs() < ALIKE_SHARE;
            (pair.shared, pair.own) = if is_within(shared, ERRORS, LEAST_SHARE) {
                (shared, 0.)
            } else if self.is_farm || is_usual {
                // A replay that left it out of the others' change would have them all wait for it.
                (shared, pace - shared)
            } else if is_within(0., ERRORS, LEAST_SHARE) {
                (0., 0.)
            } else {
                let shared = toward_zero(shared, pace);
                (shared, pace - shared)
            };
            pair.stands_out = pair.own.abs() > (RANK_ERRORS * error.max(scatter)).max(least_own);
            let [brief_ns, lasting_ns] = pair.brief_and_lasting_ns();
            pair.is_brief = brief_ns.abs() > lasting_ns.abs();
        }
        shared
    }

    /// Lets a node's ranks stand out together, where each alone is within its noise.
    fn pool_nodes(&mut self, runs: [&TraceSummary; 2], shared: f64) {
        let beyond = |pair: &Pair| factor(pair.times.map(PerStep::all_ns)) - pair.count - shared;
        let all = self.pairs.iter().filter(|pair| pair.is_in_both()).map(beyond);
        let middle = common(all.clone());
        let scatter = spread(all.map(|own| own - middle));
        for (side, sign) in [(OLD, -1.), (NEW, 1.)] {
            let in_both = self.pairs.iter_mut().filter(|pair| pair.is_in_both());
            let placed = in_both.filter_map(|it| Some((runs[side].node_of(it.ranks[side]?), it)));
            let nodes = placed.into_group_map().into_values().collect_vec();
            let change = |pairs: &[&mut Pair], share: f64| {
                quantile(pairs.iter().map(|pair| sign * (beyond(pair) - middle)), share)
            };
            let of_nodes = spread(nodes.iter().map(|pairs| change(pairs, 0.5)));
            for mut pairs in nodes.into_iter().filter(|pairs| pairs.len() > 1) {
                let error = of_nodes.max(scatter / (pairs.len() as f64).sqrt());
                let least =
                    (RANK_ERRORS * error).max(LEAST_RANK_SHARE / 2.).max(self.margins.wandering);
                if change(&pairs, 0.5).min(3. * change(&pairs, 0.25)) <= least {
                    continue;
                }
                for pair in pairs.iter_mut().filter(|pair| pair.own == 0. && pair.shared == shared)
                {
                    pair.own = pair.steady() - pair.count - shared;
                }
                let [brief_ns, lasting_ns] = [0, 1]
                    .map(|at| pairs.iter().map(|it| it.brief_and_lasting_ns()[at]).sum::<f64>());
                for pair in pairs {
                    (pair.stands_out, pair.is_brief) = (true, brief_ns.abs() > lasting_ns.abs());
                }
            }
        }
    }

    /// Leaves in `count` only what is more work.
    fn settle_counts(&mut self, both: &Both) {
        let mean_pieces = SIDES.map(|side| {
            let own = self.pairs.iter().filter(|pair| pair.ranks[side].is_some());
            own.clone().map(|pair| pair.times[side].pieces).sum::<f64>() / own.count().max(1) as f64
        });
        let chance = both.chance(|step| step.pieces as f64) + both.rounding();
        // A rank that waits longer polls more often.
        let polls = (self.key.0.clone(), Kind::Polling);
        let is_waiting = matches!(self.key.1, Kind::Polling | Kind::Calls)
            && both.runs.iter().any(|run| run.series(&polls).is_some());
        let ranks = self.pairs.len() as f64;
        let uncounted_ns = |pair: &Pair| {
            let share = libm::exp(pair.pieces()) - libm::exp(pair.count);
            let is_clear = pair.pieces().abs() > chance.max(LEAST_COUNT_SHARE);
            if is_clear { share * pair.times[OLD].steady_ns } else { 0. }
        };
        self.uncounted_ns =
            median(self.pairs.iter().filter(|it| it.is_in_both()).map(uncounted_ns));
        for pair in &mut self.pairs {
            if self.is_farm && pair.is_in_both() {
                pair.dealt = pair.count - factor(mean_pieces);
                pair.count = factor(mean_pieces);
            }
            if is_waiting {
                pair.polls = std::mem::take(&mut pair.count);
            } else if pair.is_in_both() && pair.pieces().abs() <= chance.max(LEAST_COUNT_SHARE) {
                self.chance_ns += pair.ns(pair.count) / ranks;
                pair.count = 0.;
            }
        }
        let each_ns = self.pairs.iter().map(|pair| pair.ns(pair.count));
        self.has_moved = 2. * each_ns.clone().sum::<f64>().abs() < each_ns.map(f64::abs).sum();
    }
}

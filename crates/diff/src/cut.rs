//! What a change takes out of one run, and the clauses that say so.

use std::collections::BTreeMap;

use itertools::Itertools;
use ripplecast_sim::{Clause, Scenario};

use crate::stats::median;
use crate::summary::{Kind, Role, SeriesKey, TraceSummary};
use crate::thresholds::LEAST_SHARE;

/// Ranks with like shares get one clause, and a series has at most so many.
const MOST_SHARES: f64 = 16.;
const MILLION: f64 = 1e6;
/// No work is lengthened by more.
const MOST_FACTOR: f64 = 20.;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Taken {
    Delays,
    Millionths(u32),
}

#[derive(Clone, Debug)]
pub struct Cut {
    pub series: SeriesKey,
    /// Ascending.
    pub ranks: Vec<u32>,
    pub taken: Taken,
}

impl Cut {
    /// Takes ranks, each with the share to take off.
    pub fn of_shares(series: &SeriesKey, mut ranks: Vec<(u32, f64)>) -> Vec<Self> {
        ranks.sort_by(|a, b| a.1.total_cmp(&b.1));
        let (mut cuts, mut rest) = (Vec::new(), &ranks[..]);
        while let [(_, least), ..] = rest {
            let width = ((ranks[ranks.len() - 1].1 - ranks[0].1) / MOST_SHARES).max(LEAST_SHARE);
            let alike;
            (alike, rest) = rest.split_at(rest.partition_point(|rank| rank.1 <= least + width));
            let share = alike.iter().map(|rank| rank.1).sum::<f64>() / alike.len() as f64;
            cuts.push(Self {
                series: series.clone(),
                ranks: alike.iter().map(|rank| rank.0).sorted().collect(),
                taken: Taken::Millionths((share * MILLION).round() as u32),
            });
        }
        cuts
    }

    /// What it takes off each of its ranks in a step.
    pub fn measured_ns(&self, run: &TraceSummary) -> impl Iterator<Item = (u32, f64)> {
        let series = run.series(&self.series);
        self.ranks.iter().filter_map(move |&rank| {
            let time = series?.of(rank)?;
            let ns = match self.taken {
                Taken::Delays => time.delay_ns as f64,
                Taken::Millionths(parts) => time.steady_ns as f64 * f64::from(parts) / MILLION,
            };
            Some((rank, ns / run.step_count()))
        })
    }

    /// Whether it has every rank that it could change.
    fn has_all(&self, run: &TraceSummary) -> bool {
        let times = run.series(&self.series).into_iter().flat_map(|series| &series.ranks);
        times.filter(|it| self.taken != Taken::Delays || it.delay_ns > 0).count()
            == self.ranks.len()
    }

    /// The flags and clauses that give `other` what this takes out of `run`, or else take it out of
    /// `run` itself. None if no clause can.
    fn paces(
        &self,
        run: &TraceSummary,
        other: Option<&TraceSummary>,
    ) -> Option<Vec<(&'static str, Clause)>> {
        let Taken::Millionths(parts) = self.taken else { return None };
        let kept = 1. - f64::from(parts) / MILLION;
        let (other, factor) = other.map_or((run, kept.max(1. / MOST_FACTOR)), |it| (it, 1. / kept));
        let has_all = self.has_all(run);
        other.series(&self.series).filter(|_| factor <= MOST_FACTOR)?;
        if !has_all && run.ranks.len() != other.ranks.len() {
            return None;
        }
        let slow = |flag, factor: f64, kind: Option<&str>| {
            let settings = [
                ("by", Some(format!("{:.4}%", 100. * (factor - 1.)))),
                ("only", Some(regions(&other.own_paths_of(&self.series.0)))),
                ("rank", (!has_all).then(|| listed(&self.ranks))),
                ("kind", kind.map(str::to_owned)),
            ];
            (flag, clause(settings))
        };
        Some(match self.series.1 {
            Kind::Compute => vec![slow("slow-compute", factor, None)],
            Kind::Files => vec![slow("slow-io", factor, None)],
            Kind::Calls => vec![slow("slow-comm", factor, Some("residual"))],
            Kind::Transfers => vec![
                slow("slow-comm", factor, None),
                slow("slow-comm", 1. / factor, Some("residual")),
            ],
            Kind::Polling | Kind::OffCpu | Kind::Tracer => return None,
        })
    }
}

fn listed(ranks: &[u32]) -> String {
    let text = |run: &[u32]| match run {
        [first, .., last] => format!("{first}..{last}"),
        _ => run[0].to_string(),
    };
    ranks.chunk_by(|rank, next| rank + 1 == *next).map(text).join(",")
}

fn regions(paths: &[String]) -> String {
    if let [only] = paths { only.clone() } else { Clause::list(paths) }
}

fn clause<'a>(settings: impl IntoIterator<Item = (&'a str, Option<String>)>) -> Clause {
    Clause(settings.into_iter().filter_map(|(key, value)| Some((key.to_owned(), value?))).collect())
}

/// The most that some cuts can take off a step, but for transfers that pass their time on to each other.
pub fn most_ns(run: &TraceSummary, cuts: &[Cut]) -> f64 {
    let of_cut = |cut: &Cut| {
        let each_ns = cut.measured_ns(run).map(|(_, ns)| ns);
        if cut.taken == Taken::Delays { each_ns.sum() } else { each_ns.fold(0., f64::max) }
    };
    cuts.iter().map(of_cut).sum()
}

/// What some cuts take off the [weighed](crate::common_steps) steps of `replayed`, as a share of what they take
/// off its recorded ones.
pub fn share_in_steps(run: &TraceSummary, cuts: &[Cut], replayed: &TraceSummary) -> f64 {
    let (mut own_ns, mut all_ns) = (0., 0.);
    for cut in cuts {
        let series = replayed.series(&cut.series);
        let times = cut.ranks.iter().filter_map(|&rank| series?.of(rank));
        let [weighed_ns, aside_ns] = match cut.taken {
            Taken::Delays => times.fold([0; 2], |[weighed_ns, aside_ns], time| {
                [
                    weighed_ns + time.delay_ns,
                    aside_ns + time.aside.delay_ns - time.aside.left_out_ns,
                ]
            }),
            _ => times.map(|time| [time.steady_ns, time.aside.steady_ns]).max().unwrap_or_default(),
        };
        let ns = most_ns(run, std::slice::from_ref(cut));
        own_ns += ns;
        all_ns += ns * (1. + aside_ns as f64 / weighed_ns.max(1) as f64);
    }
    if all_ns > 0. { own_ns / all_ns } else { 1. }
}

/// As few `--mend` clauses as make these cuts.
pub fn mends(run: &TraceSummary, cuts: &[Cut]) -> Scenario {
    let mut alike = BTreeMap::<_, Vec<String>>::new();
    for cut in cuts {
        let (stepping, others): (Vec<u32>, Vec<u32>) =
            cut.ranks.iter().partition(|&&rank| run.ranks[rank as usize].role == Role::Stepping);
        for (ranks, has_steps) in [(stepping, true), (others, false)] {
            if !ranks.is_empty() {
                let has_all = ranks.len() == cut.ranks.len() && cut.has_all(run);
                let whose = (cut.taken, has_steps, (!has_all).then(|| listed(&ranks)));
                alike
                    .entry((whose, cut.series.1))
                    .or_default()
                    .extend(run.own_paths_of(&cut.series.0));
            }
        }
    }
    let mend = alike.into_iter().map(|(((taken, has_steps, ranks), kind), paths)| {
        let how = match taken {
            Taken::Delays => ("of", Some("delays".to_owned())),
            Taken::Millionths(parts) => ("by", Some(format!("{}%", f64::from(parts) / 1e4))),
        };
        let only = regions(&paths);
        let (time, stage) = (kind.name().to_owned(), has_steps.then(|| "steps".to_owned()));
        clause([how, ("time", Some(time)), ("only", Some(only)), ("rank", ranks), ("in", stage)])
    });
    Scenario { mend: mend.collect(), ..Scenario::default() }
}

/// Takes the delays out of the steps that are not compared. A share of a region would have its share of those too.
pub fn without_left_out(run: &TraceSummary) -> Scenario {
    let groups = (0..).zip(&run.left_out).filter(|(_, steps)| !steps.is_empty());
    let mend = groups.map(|(group, steps)| {
        let ranks = (0..).zip(&run.groups.of_ranks).filter(|own| *own.1 == group).map(|own| own.0);
        let ranks = (run.left_out.len() > 1).then(|| listed(&ranks.collect_vec()));
        clause([("of", Some("delays".to_owned())), ("step", Some(listed(steps))), ("rank", ranks)])
    });
    Scenario { mend: mend.collect(), ..Scenario::default() }
}

/// The steady cuts as paces, which unlike [`mends`] can share a replay with [`lengthenings`].
pub fn shortenings<'a>(run: &TraceSummary, cuts: impl Iterator<Item = &'a Cut>) -> Scenario {
    let mut scenario = Scenario::default();
    for (flag, clause) in cuts.filter_map(|cut| cut.paces(run, None)).flatten() {
        scenario.add_clause(flag, clause).expect("it is a flag");
    }
    scenario
}

/// For cuts of the first run: what makes the second as slow, and the most that any rank spends in a step on
/// what no clause can give it.
pub fn lengthenings(runs: [&TraceSummary; 2], cuts: &[Cut]) -> (Scenario, f64) {
    let (mut scenario, mut left_ns) = (Scenario::default(), BTreeMap::<u32, f64>::new());
    for cut in cuts {
        let Some(clauses) = cut.paces(runs[0], Some(runs[1])) else {
            cut.measured_ns(runs[0]).for_each(|(rank, ns)| *left_ns.entry(rank).or_default() += ns);
            continue;
        };
        for (flag, clause) in clauses {
            scenario.add_clause(flag, clause).expect("it is a flag");
        }
    }
    (scenario, left_ns.into_values().fold(delays_in_turn_ns(runs[0], cuts), f64::max))
}

/// What the delays among some cuts add to the mean step. Those of several ranks add up where they fall in
/// different steps, as far as those steps are long.
fn delays_in_turn_ns(run: &TraceSummary, cuts: &[Cut]) -> f64 {
    let mut cells_ns = BTreeMap::<_, f64>::new();
    for cut in cuts.iter().filter(|cut| cut.taken == Taken::Delays) {
        let all = run.series(&cut.series).map_or(&[][..], |series| &series.departures);
        for (rank, mean_ns) in cut.measured_ns(run) {
            let own = all[all.partition_point(|delay| delay.rank < rank)..].iter();
            let own = own.take_while(|delay| delay.rank == rank).filter(|delay| delay.ns > 0);
            // Steps are weighed, so that a rank's sum may be less than its delays.
            let listed_ns = own.clone().map(|delay| delay.ns as f64).sum::<f64>();
            let weight = (mean_ns * run.step_count() / listed_ns).min(1.);
            let group = run.groups.of_ranks.get(rank as usize).map_or(0, |&group| group as usize);
            for delay in own {
                for at in delay.places(run.step_numbers_of(rank)) {
                    *cells_ns.entry(((group, at), rank)).or_default() += weight * delay.step_ns();
                }
            }
        }
    }
    let longest = cells_ns.into_iter().map(|((step, _), ns)| (step, ns));
    let longest =
        longest.coalesce(|a, b| if a.0 == b.0 { Ok((a.0, a.1.max(b.1))) } else { Err((a, b)) });
    let usual_ns = Vec::from_iter(
        run.groups.steps_ns.iter().map(|all| median(all.iter().map(|&ns| ns as f64))),
    );
    let each = longest.filter_map(|((group, at), ns)| {
        let over_ns = *run.groups.steps_ns.get(group)?.get(at)? as f64 - usual_ns[group];
        Some((group, ns.min(over_ns.max(0.))))
    });
    each.into_grouping_map().sum().into_values().fold(0., f64::max) / run.step_count()
}

//! Lists the changes that cost enough, and states the rest as unexplained.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use itertools::Itertools;
use ripplecast_trace::{Nanos, NodeId, RankId, Step, StepLength};
use ripplecast_wire::{Diff, DiffCause, DiffFinding, DiffSide, FindingKind, GateVerdict};

use crate::change::Change;
use crate::common_steps::Reading;
use crate::links::NODE_PARTS;
use crate::plan::Price;
use crate::stats::{median, toward_zero};
use crate::summary::{RankTime, SeriesKey, Steps, TraceSummary};
use crate::thresholds::{ERRORS, LISTED_PART_SHARE, LISTED_SHARE, MAIN_SHARE};
use crate::uncovered::{self, Uncovered};
use crate::{NEW, OLD, Plan, SIDES, cut, overlap, scatter, words};

/// A change of the step that is listed has its causes listed down to one part in so many of it.
const CHANGE_PARTS: f64 = 25.;

/// Where a summary is from.
#[derive(Clone, Debug, Default)]
pub struct Source {
    pub trace: String,
    pub run: Option<String>,
    /// If the trace was trimmed, what it lacks.
    pub partial: Option<String>,
    pub step_length: Option<StepLength>,
}

pub(crate) fn nanos(ns: f64) -> Nanos {
    Nanos(ns.round() as i64)
}

fn describe(run: &TraceSummary, source: &Source) -> DiffSide {
    DiffSide {
        trace: source.trace.clone(),
        run: source.run.clone(),
        ranks: run.ranks.len() as u32,
        nodes: run.nodes.len() as u32,
        group: run.group,
        steps: run.steps_ns.len() as u32,
        mean_step_ns: nanos(run.mean_step_ns()),
        simulated_years_per_day: (source
            .step_length
            .filter(|_| run.steps != Steps::None && run.group == 0))
        .and_then(|length| length.years_per_day(nanos(run.mean_step_ns()))),
        median_step_ns: nanos(median(run.steps_ns.iter().map(|&ns| ns as f64))),
        outside_steps_ns: Nanos(run.total_ns - run.steps_ns.iter().sum::<i64>()),
        total_ns: Nanos(run.total_ns),
    }
}

impl Plan {
    pub(crate) fn other_readings(&self) -> impl Iterator<Item = (&Reading, [f64; 2])> {
        self.lengths.other_readings(self.mean_steps_ns())
    }

    fn mean_steps_ns(&self) -> [f64; 2] {
        self.runs.each_ref().map(TraceSummary::mean_step_ns)
    }

    /// None if the readings disagree.
    fn is_over(&self, most_percent: f64) -> Option<bool> {
        let is_over = |[old_ns, new_ns]: [f64; 2]| 100. * (new_ns - old_ns) > most_percent * old_ns;
        self.lengths.possible_steps_ns(&self.runs).into_iter().map(is_over).all_equal_value().ok()
    }

    /// Two recordings do not show the scatter between runs, so only a change that has a cause closes the gate.
    /// A summary without waiting cannot show every cause, and so cannot keep it open.
    fn verdict(&self, most_percent: f64, findings: &[DiffFinding]) -> Option<GateVerdict> {
        let has_cause = findings.iter().any(|finding| finding.step_ns > Nanos::ZERO);
        Some(match self.is_over(most_percent)? {
            true if has_cause => GateVerdict::Slower,
            true if self.runs.iter().any(|run| run.waiting.is_none()) => return None,
            true => GateVerdict::Inconclusive,
            false => GateVerdict::Ok,
        })
    }

    /// Takes what each scenario of the [replays](Self::replays) gained. A limit that only one of the two
    /// readings passes gets no verdict.
    pub fn answer(
        &self,
        gains_ns: &[Vec<i64>; 2],
        sources: &[Source; 2],
        max_slowdown_percent: Option<f64>,
    ) -> Diff {
        let [old_ns, new_ns] = self.mean_steps_ns();
        let mut prices = self.prices(gains_ns);
        let left_ns = new_ns - old_ns - prices.iter().map(|price| price.step_ns).sum::<f64>();
        // What differs by chance may have cost all its length, or nothing.
        let left_ns = toward_zero(left_ns - self.chance.step_ns, left_ns);
        let scatter = scatter::finding(self, left_ns);
        self.hand_out(left_ns - scatter.as_ref().map_or(0., |it| it.step_ns.0 as f64), &mut prices);
        let priced = self.changes.iter().zip(prices).collect_vec();
        let listed = priced.iter().filter(|it| self.is_listed(it, &priced));
        let findings =
            listed.filter_map(|&(change, price)| Some((change, self.finding(change, price)?)));
        let (changes, findings): (Vec<_>, Vec<_>) = findings.unzip();
        let on_some_ranks = words::on_some_ranks(changes.into_iter().zip(&findings));
        let mut findings = findings.into_iter().chain(scatter).collect_vec();
        for finding in findings.iter_mut().filter(|_| self.runs[NEW].steps == Steps::None) {
            finding.text = words::of_whole_runs(&finding.text);
        }
        findings.sort_by_key(|finding| Reverse(finding.gain_ns.0.abs()));
        let extra_ns = nanos((new_ns - old_ns) * self.runs[NEW].step_count());
        let change_percent = (old_ns > 0.).then(|| 100. * (new_ns / old_ns - 1.));
        let [old, new] = SIDES.map(|side| describe(&self.runs[side], &sources[side]));
        let verdict = max_slowdown_percent.and_then(|most| self.verdict(most, &findings));
        let mut diff = Diff {
            answer: String::new(),
            simulated_years_per_day: new.simulated_years_per_day,
            mean_step_change_ns: new.mean_step_ns - old.mean_step_ns,
            old,
            new,
            change_percent,
            extra_ns,
            unexplained_ns: extra_ns - findings.iter().map(|finding| finding.gain_ns).sum(),
            over_limit: verdict.map(|verdict| verdict == GateVerdict::Slower),
            verdict,
            baseline: None,
            findings,
            start_up: None,
            rest: self.lengths.rest.as_ref().map(|rest| rest.told(&self.runs[rest.side], sources)),
            notes: Vec::new(),
        };
        diff.answer = words::answer(self, &diff);
        diff.notes = words::notes(self, &diff, sources);
        if verdict.is_none()
            && max_slowdown_percent.is_some_and(|most| self.is_over(most).is_some())
        {
            diff.answer += " The change is over the limit. It may be chance, or calls that make ranks wait, \
                            which a summary of release 0.6.0 or earlier cannot show. Compare with a later recording.";
        } else if diff.verdict == Some(GateVerdict::Inconclusive) {
            diff.answer += " The change is over the limit, but the gate stays open, since no finding \
                            bears that out. A baseline of several recordings can tell.";
        }
        let listed = priced.iter().filter(|it| self.is_listed(it, &priced));
        diff.notes.extend(on_some_ranks);
        diff.notes.extend(words::on_uncovered(self, &priced));
        diff.notes.extend(words::on_prices(&diff, listed.map(|(_, price)| price)));
        diff
    }

    fn is_listed(&self, (change, price): &(&Change, Price), all: &[(&Change, Price)]) -> bool {
        let [old_ns, new_ns] = self.mean_steps_ns();
        let (step_ns, change_ns) = (old_ns.min(new_ns), (new_ns - old_ns).abs());
        let alike = all.iter().filter(|other| other.0.label == change.label);
        let cause_ns = alike.map(|other| other.1.step_ns).sum::<f64>().abs();
        let own_ns = price.step_ns.abs();
        // Two draws of the same noise differ about as much as the quieter one says.
        let chance_ns = match change.label.cause {
            DiffCause::Noise => {
                ERRORS * (2. * change.delay_variances[OLD].min(change.delay_variances[NEW])).sqrt()
            }
            _ => 0.,
        };
        let is_stall =
            change.label.is_brief && 2. * own_ns * self.runs[NEW].step_count() >= step_ns;
        let priced_ns = all.iter().map(|other| other.1.step_ns).sum::<f64>().abs();
        let explains_change = (is_stall || change_ns.min(priced_ns) >= 2. * LISTED_SHARE * step_ns)
            && own_ns >= self.chance.noise.most_ns().max(change_ns / CHANGE_PARTS);
        let most_ns = all.iter().map(|other| other.1.step_ns.abs()).fold(0., f64::max);
        own_ns > chance_ns.max(LISTED_PART_SHARE * step_ns).max(LISTED_SHARE * most_ns)
            && (own_ns.max(cause_ns) >= LISTED_SHARE * step_ns || explains_change)
    }

    /// A figure of one series in a step, as the mean of some ascending ranks in one run, or of all.
    pub(crate) fn mean(
        &self,
        (ranks, side): (&[RankId], usize),
        series: &SeriesKey,
        of: fn(&RankTime) -> f64,
    ) -> f64 {
        let run = &self.runs[side];
        let Some(series) = run.series(series) else { return 0. };
        let own = series
            .ranks
            .iter()
            .filter(|it| ranks.is_empty() || ranks.binary_search(&RankId(it.rank)).is_ok());
        let count = if ranks.is_empty() { series.ranks.len() } else { ranks.len() };
        own.map(of).sum::<f64>() / count as f64 / run.step_count()
    }

    /// Which ranks of each run a finding's figures are of. Empty is all.
    pub(crate) fn counterparts<'a>(&self, ranks: &'a [RankId], slower: usize) -> [&'a [RankId]; 2] {
        let is_alike = self.runs[OLD].ranks.len() == self.runs[NEW].ranks.len();
        SIDES.map(|side| if is_alike || side == slower { ranks } else { &[] })
    }

    /// If most of a change lies in some steps of a run: where its largest delay began, or else the first step
    /// in which the median rank took longer than in any of the other run.
    fn first_step(&self, change: &Change, side: usize, ranks: &[RankId]) -> Option<Step> {
        let key = change.sizes_ns.iter().max_by(|a, b| a.1.total_cmp(b.1))?.0;
        let series = self.runs[side].series(key)?;
        match change.label.cause {
            DiffCause::Nodes if change.is_mostly_delays() => {
                let times = ranks.iter().filter_map(|rank| series.of(rank.0));
                times.max_by_key(|time| time.delay_ns)?.delay_step.map(Step)
            }
            DiffCause::Compute => {
                let usual_ns =
                    self.runs[1 - side].series(key)?.steps.iter().map(|it| it.ns).max()?;
                let least_ns = usual_ns + change.size_ns() as i64;
                let mut slow = series.steps.iter().filter(|step| step.ns > least_ns);
                let excess_ns = slow.clone().map(|step| step.ns - usual_ns).sum::<i64>() as f64;
                let is_most =
                    excess_ns > MAIN_SHARE * change.size_ns() * self.runs[side].step_count();
                let are_few = slow.clone().count() as f64 <= MAIN_SHARE * series.steps.len() as f64;
                slow.next().filter(|_| is_most && are_few).map(|step| Step(step.step))
            }
            _ => None,
        }
    }

    /// A finding with its price and place, and nothing else yet.
    pub(crate) fn placed(
        &self,
        (cause, step_ns): (DiffCause, f64),
        region_path: Option<&str>,
        ranks: Vec<RankId>,
    ) -> DiffFinding {
        let run = &self.runs[usize::from(step_ns > 0.)];
        let nodes = BTreeSet::from_iter(ranks.iter().map(|rank| run.node_of(rank.0)));
        let nodes = nodes.iter().map(|&node| &run.nodes[node as usize]);
        let region_path = region_path.filter(|path| !path.is_empty());
        DiffFinding {
            cause,
            kind: FindingKind::Imbalance,
            text: String::new(),
            switch: None,
            link_to: None,
            ranks,
            nodes: nodes.clone().map(|node| NodeId(node.0)).collect(),
            hosts: nodes.map(|node| node.1.clone()).collect(),
            region: region_path.and_then(|path| path.rsplit('/').next()).map(str::to_owned),
            region_path: region_path.map(str::to_owned),
            first_step: None,
            gain_ns: nanos(step_ns * self.runs[NEW].step_count()),
            step_ns: nanos(step_ns),
            old_spent_ns: Nanos::ZERO,
            new_spent_ns: Nanos::ZERO,
            spent_change_ns: Nanos::ZERO,
            replayed: false,
            scenario: Vec::new(),
            old_scenario: Vec::new(),
        }
    }

    /// None unless some rank was measured to be slower in the run that the price says.
    fn finding(&self, change: &Change, price: Price) -> Option<DiffFinding> {
        let (cause, slower) = (change.label.cause, usize::from(price.step_ns > 0.));
        if cause == DiffCause::Overlap {
            return Some(overlap::finding(self, change, price));
        }
        let spent_ns = |ranks: &[RankId]| {
            let spent = |time: &RankTime| (time.steady_ns + time.delay_ns) as f64;
            SIDES.map(|side| {
                let whose = (self.counterparts(ranks, slower)[side], side);
                nanos(change.sizes_ns.keys().map(|key| self.mean(whose, key, spent)).sum())
            })
        };
        let (all_ns, run) = (spent_ns(&[]), &self.runs[slower]);
        let (delayed, delays_ns) = change.moved_apart(slower).unzip();
        let mut ranks = delayed.unwrap_or_else(|| change.slower_ranks(slower));
        // The fitted costs spread a few nodes' slower flights over the hidden ones, of which nothing is known.
        let is_seen = |rank: &u32| change.slower_ends.contains(&run.node_of(*rank));
        if change.slower_ends.len() * NODE_PARTS <= run.nodes.len() && ranks.iter().any(is_seen) {
            ranks.retain(is_seen);
        }
        let ranks = Some(ranks).filter(|ranks| !ranks.is_empty())?;
        let nodes = ranks.iter().map(|&rank| run.node_of(rank)).unique().count();
        let sum_ns = change.ranks[slower].values().sum::<f64>();
        let is_of_all = matches!(cause, DiffCause::Transfers | DiffCause::Tracer)
            && all_ns[slower] > all_ns[1 - slower]
            && sum_ns * price.step_ns > 0.
            && nodes * NODE_PARTS > run.nodes.len();
        let spent_change_ns = if let Some([old_ns, new_ns]) = delays_ns {
            new_ns - old_ns
        } else if is_of_all {
            let series = change.sizes_ns.keys().filter_map(|key| run.series(key));
            sum_ns / series.map(|series| series.ranks.len()).max()? as f64
        } else {
            ranks.iter().map(|rank| change.ranks[slower][rank]).sum::<f64>() / ranks.len() as f64
        };
        let ranks = ranks.into_iter().filter(|_| !is_of_all).map(RankId).collect_vec();
        let [old_spent_ns, new_spent_ns] =
            delays_ns.map_or_else(|| spent_ns(&ranks), |ns| ns.map(nanos));
        let ranks = match cause {
            DiffCause::Links => change.culprits.iter().copied().map(RankId).collect(),
            _ => ranks,
        };
        let [old_scenario, scenario] = SIDES.map(|side| match self.has_events[side] {
            true => cut::mends(&self.runs[side], &change.cuts[side]).words(),
            false => Vec::new(),
        });
        let mut finding = DiffFinding {
            kind: kind(change, slower),
            first_step: self.first_step(change, slower, &ranks),
            old_spent_ns,
            new_spent_ns,
            spent_change_ns: nanos(spent_change_ns),
            replayed: !price.is_measured() && price.unreplayed_ns == 0.,
            scenario,
            old_scenario,
            ..self.placed((cause, price.step_ns), change.region(), ranks)
        };
        if matches!(change.uncovered, Some(Uncovered::Overlap | Uncovered::PolledOverlap)) {
            finding.cause = DiffCause::Overlap;
        }
        finding.text =
            words::finding(self, change, &finding) + &words::waiting(price.unreplayed_ns);
        if let Some(calls) = uncovered::reordered_by(change, &self.changes) {
            let DiffFinding { cause, region, region_path, .. } =
                self.placed((DiffCause::Iterations, 0.), calls.region(), Vec::new());
            let text = words::reordered(calls, region.as_deref(), &finding.text);
            finding = DiffFinding { cause, region, region_path, text, ..finding };
        }
        Some(finding)
    }
}

fn kind(change: &Change, slower: usize) -> FindingKind {
    // So many equal delays on each rank would have the same sum and variance.
    let ranks = change.ranks[slower].len() as f64;
    let delays = change.delay_sums_ns[slower].powi(2) / ranks / change.delay_variances[slower];
    match change.label.cause {
        DiffCause::Compute | DiffCause::Iterations => FindingKind::Slowdown,
        DiffCause::Nodes if !change.label.is_brief => FindingKind::Slow,
        DiffCause::Nodes if delays < 2.5 => FindingKind::Stall,
        DiffCause::Nodes => FindingKind::Recurring,
        DiffCause::Imbalance | DiffCause::Noise | DiffCause::Scatter => FindingKind::Imbalance,
        DiffCause::Transfers | DiffCause::Links | DiffCause::Overlap => FindingKind::Communication,
        DiffCause::Files => FindingKind::Io,
        DiffCause::Tracer => FindingKind::Tracer,
    }
}

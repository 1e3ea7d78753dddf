//! What the real job would gain, where it would not go as the replay does.
//!
//! A replay keeps four things that a mend would change: how long each polling loop overslept, which
//! calls a slower network held up, the waits that no edge shows, and who did which task of a farm. The first
//! two are bracketed by replays without that time, in the finding's steps.
//! Where the trace leaves edges or their costs open, a finding is also priced at both ends of a run's range.
//! journal/ranges-of-gains.md has the margins' scores.

use std::ops::RangeInclusive;

use rayon::prelude::*;
use ripplecast_sim::loss::TimeKind;
use ripplecast_sim::{Scenario, SimError};
use ripplecast_tile::{End, Phase};
use ripplecast_trace::Nanos;
use ripplecast_trace::file_waits::may_hide_files;

use super::beneath::Beneath;
use super::case::Case;
use super::lines::Line;
use super::price::{Priced, Pricer, together};
use crate::answer::{FindingKind, TimeSpent};
use crate::{Mend, Result};

/// A doubt of under one part in so many of the gain gives no range.
const SURE_PARTS: i64 = 20;
/// Any replay may be off by one part in so many.
const ERROR_PARTS: i64 = 10;
/// The low end has more room, since no replay has the waits and transfers that a mend uncovers.
const LOW_PARTS: i64 = 6;
/// Beside a slower network, those may take this part of the gain.
const NETWORK_PARTS: i64 = 7;
/// With the oversleeping that it sets off, a loss costs at most so many times its excess.
const AMPLIFIED: i64 = 3;

impl Case<'_> {
    /// Limits a mend to some phases, if those are steps.
    fn during(&self, mend: Mend, phases: &[RangeInclusive<u32>]) -> Scenario {
        let phases = Vec::from_iter(phases.iter().map(|it| Phase(*it.start())..=Phase(*it.end())));
        let mut ends = phases.iter().flat_map(|it| [*it.start(), *it.end()]);
        let are_steps = !phases.is_empty() && ends.all(|it| self.plan.step_of(it).is_some());
        Mend::scenario(&[if are_steps { mend.steps(self.plan, phases) } else { mend }])
    }

    /// The most time that waits for a file and messages can take from the gain of either, or add to it.
    fn unsure_waits_ns(&self, priced: &Priced) -> i64 {
        let summary = &self.run.summary;
        let room_ns = priced.candidate.line.as_ref().map_or(summary.outline.total().0, |line| {
            let span =
                summary.span_ns(&(Phase(*line.extent().start())..=Phase(*line.extent().end())));
            span.end - span.start
        });
        self.plan.unsure_waits_ns.min(room_ns.max(0) as u64) as i64
    }

    /// For each finding, what it gains at each end that has edges of its own. Those of time in calls have none,
    /// since an end may have that time in an edge, where their mends do not reach it.
    pub(super) fn gains_at_ends(&self, all: &[Priced]) -> Result<Vec<Vec<i64>>> {
        let is_of_work = |&at: &usize| {
            let finding = &all[at].candidate.finding;
            let mut times = finding.evidence.iter().map(|evidence| evidence.time);
            !matches!(finding.kind, FindingKind::Communication | FindingKind::Io)
                && !times.any(|time| matches!(time, TimeSpent::Calls | TimeSpent::Transfers))
                && finding.farm_gain_ns.is_none()
                && all[at].scenario != Scenario::default()
        };
        let ahead = |at: usize| all[at].candidate.finding.behind.map(|ahead| ahead as usize);
        let wanted = Vec::from_iter((0..all.len()).filter(is_of_work));
        let is_needed = |&at: &usize| wanted.iter().any(|&own| own == at || ahead(own) == Some(at));
        let (mends, others): (Vec<_>, Vec<_>) =
            (0..all.len()).filter(is_needed).partition(|&at| !all[at].scenario.mend.is_empty());
        let has_end = |end: &End| self.plan.windows.iter().any(|window| window.has_end(*end));
        let mut ends_ns = vec![Vec::new(); all.len()];
        if !End::ALL.iter().any(has_end) {
            return Ok(ends_ns);
        }
        let cuts =
            mends.par_iter().map(|&at| Ok(self.table.cuts(self.plan, &all[at].scenario)?.into()));
        let cuts = cuts.collect::<std::result::Result<Vec<_>, SimError>>()?;
        let scenarios = Vec::from_iter(others.iter().map(|&at| all[at].scenario.clone()));
        for end in End::ALL.into_iter().filter(has_end) {
            let mut own_ns = self.run.gains_of_cuts_at(cuts.clone(), Some(end))?;
            if !scenarios.is_empty() {
                own_ns.extend(self.run.gains_at_ns(&scenarios, Some(end))?);
            }
            let mut gains_ns = vec![0; all.len()];
            mends.iter().chain(&others).zip(own_ns).for_each(|(&at, ns)| gains_ns[at] = ns);
            for &at in &wanted {
                ends_ns[at].push(gains_ns[at] - ahead(at).map_or(0, |ahead| gains_ns[ahead]));
            }
        }
        Ok(ends_ns)
    }

    /// About what one line lost while another went on. They may be of different step groups.
    pub fn lost_during(&self, line: &Line, other: &Line) -> i64 {
        let [own, theirs] =
            [line, other].map(|it| Phase(*it.extent().start())..=Phase(*it.extent().end()));
        if self.plan.group_at(*own.start()) == self.plan.group_at(*theirs.start()) {
            return line.step_ns() * i64::from(line.shared_steps(other));
        }
        let [own, theirs] = [own, theirs].map(|phases| self.run.summary.span_ns(&phases));
        let shared_ns = (own.end.min(theirs.end) - own.start.max(theirs.start)).max(0);
        (line.lost_ns as f64 * shared_ns as f64 / (own.end - own.start).max(1) as f64) as i64
    }
}

impl Pricer<'_> {
    /// A finding's gain in a job that lacks some time.
    fn gain_without(&mut self, all: &[Priced], at: usize, time: &Scenario) -> Result<i64> {
        self.gain_between(all, at, [time, time])
    }

    /// Its gain if that time went with it.
    fn gain_with(&mut self, all: &[Priced], at: usize, time: &Scenario) -> Result<i64> {
        self.gain_between(all, at, [&Scenario::default(), time])
    }

    fn gain_between(
        &mut self,
        all: &[Priced],
        at: usize,
        [before, after]: [&Scenario; 2],
    ) -> Result<i64> {
        let ahead = all[at].candidate.finding.behind.map(|it| &all[it as usize].scenario);
        let each =
            [together(ahead.into_iter().chain([before])), together([&all[at].scenario, after])];
        let gains_ns = self.gains_ns(&each)?;
        Ok(gains_ns[1] - gains_ns[0])
    }

    /// `None` where the replay's gain is the job's. `unexplained_ns` is the lost time that no finding has.
    pub(super) fn range(
        &mut self,
        all: &[Priced],
        at: usize,
        unexplained_ns: i64,
    ) -> Result<Option<[Nanos; 2]>> {
        let (case, candidate) = (self.case, &all[at].candidate);
        let (finding, line) = (&candidate.finding, candidate.line.as_ref());
        let (gain_ns, is_network) = (finding.gain_ns.0, finding.kind == FindingKind::Communication);
        if let Some(Nanos(dealt_ns)) = finding.farm_gain_ns {
            let [less_ns, more_ns] = candidate.farm_errors_ns.map(|ns| ns + dealt_ns / ERROR_PARTS);
            return Ok(Some(
                [(dealt_ns - less_ns).max(0), gain_ns.max(dealt_ns) + more_ns].map(Nanos),
            ));
        }
        let (mut ends_ns, phases) = (Vec::new(), line.map_or(Vec::new(), Line::phases));
        if all[at].is_mendable() && !case.table.polled.is_empty() {
            let polls = Mend::by(1.).kinds(&[TimeKind::Calls, TimeKind::Polling]);
            let mut until = 0;
            let asleep = Vec::from_iter(phases.iter().map(|it| {
                until = if until > *it.end() { until } else { case.oversleeps_until(*it.end()) };
                *it.start()..=until
            }));
            let polls = polls.regions(case.plan, &case.table.polled);
            let awake_ns = self.gain_without(all, at, &case.during(polls.clone(), &[]))?;
            let most_ns = self.gain_with(all, at, &case.during(polls, &asleep))?;
            let excess_ns = line.map_or(awake_ns, |it| it.lost_ns).max(gain_ns);
            // A slower network's own time is in the polls too.
            let least_ns = if is_network { gain_ns } else { awake_ns };
            let both_ns = [least_ns, most_ns.min(AMPLIFIED * excess_ns)];
            if both_ns.iter().any(|ns| SURE_PARTS * (ns - gain_ns).abs() > gain_ns) {
                ends_ns.extend(both_ns);
            }
        }
        let at_ends_ns = self.ends_ns.get(at).into_iter().flatten().map(|&ns| ns.max(0));
        ends_ns.extend(
            at_ends_ns.filter(|ns| ERROR_PARTS * (ns - gain_ns.max(0)).abs() > gain_ns.max(0)),
        );
        // Polls oversleep in a slower network's steps as they do in the others, and its mend takes that too.
        if let Some(line) = line.filter(|_| is_network && !case.table.polled.is_empty()) {
            let others =
                case.plan.groups[finding.group as usize].steps.len() as i64 - i64::from(line.steps);
            let asleep_ns = unexplained_ns / others.max(1) * i64::from(line.steps);
            ends_ns
                .extend((SURE_PARTS * asleep_ns > gain_ns).then(|| (gain_ns - asleep_ns).max(0)));
        }
        // Estimated clocks may have taken the time of transfers for an offset.
        let slack_ns = case.plan.clock_slack_ns.min(case.run.summary.outline.total().0 / 2);
        if is_network && SURE_PARTS * slack_ns > gain_ns.max(0) {
            ends_ns.extend([(gain_ns - slack_ns).max(0), gain_ns + slack_ns]);
        }
        let is_unsure =
            case.plan.unsure_waits_ns > 0 && (is_network || finding.kind == FindingKind::Io);
        let unsure_ns = if is_unsure { case.unsure_waits_ns(&all[at]) } else { 0 };
        if SURE_PARTS * unsure_ns > gain_ns.max(0) {
            let most_ns = case.run.summary.outline.total().0.min(gain_ns + unsure_ns);
            ends_ns.extend([(gain_ns - unsure_ns).max(0), most_ns]);
        }
        // Where the trace does not say which waits those are, any may hide this finding's ranks.
        let may_hide = !case.plan.knows_mixed_waits
            && case.plan.unmodelled.iter().any(|what| may_hide_files(what));
        let hidden_ns = if may_hide { case.unsure_waits_ns(&all[at]) } else { 0 };
        if ERROR_PARTS * hidden_ns > gain_ns.max(0) {
            ends_ns.push((gain_ns - hidden_ns).max(0));
        }
        // Had the job gone on, the groups that hide this one's loss might have waited for it.
        if case.run.ends_amid_groups()
            && SURE_PARTS * (all[at].excess_ns() - gain_ns) > gain_ns.max(0)
        {
            ends_ns.push(all[at].excess_ns());
        }
        if SURE_PARTS * candidate.wake_ns > gain_ns.max(0) {
            ends_ns.push(gain_ns + candidate.wake_ns);
        }
        if SURE_PARTS * candidate.hidden_ns > gain_ns.max(0) {
            ends_ns.push((gain_ns - candidate.hidden_ns).max(0));
        }
        let Beneath { less_ns, more_ns, phases: ref wider } = candidate.beneath;
        if let Some(line) = line.filter(|line| ERROR_PARTS * less_ns > line.lost_ns) {
            let share = (1. - less_ns as f64 / line.lost_ns as f64).max(0.);
            ends_ns.push((share * gain_ns as f64) as i64);
        }
        if let Some(line) = line.filter(|_| ERROR_PARTS * more_ns > gain_ns.max(0)) {
            let phases = wider.as_ref().unwrap_or(&phases);
            // Other ranks may set the pace by then.
            let idle = case.during(Mend::by(1.).ranks(case.plan, &finding.ranks), phases);
            // The measured time may cost more than itself, as where heavy ranks lose more than the median one.
            let cost = (gain_ns as f64 / line.lost_ns as f64).max(1.);
            let cap_ns = (cost * (line.lost_ns + more_ns) as f64) as i64;
            let most_ns = self.gain_with(all, at, &idle)?.min(cap_ns);
            ends_ns.extend((ERROR_PARTS * (most_ns - gain_ns) > gain_ns.max(0)).then_some(most_ns));
        }
        // Lost time in calls may be waits that no edge shows. Those go with the fault that they waited for,
        // which then leaves as much less to a finding behind it.
        let unlinked_ns = |it: &Priced| {
            let is_much = |ns: &i64| ERROR_PARTS * ns > gain_ns.max(0);
            let most_ns = Some(unexplained_ns.min(it.excess_ns())).filter(is_much)?;
            Some(most_ns.min(case.worst_in_calls_ns(it.candidate.line.as_ref()?))).filter(is_much)
        };
        let ahead_ns = finding.behind.and_then(|it| unlinked_ns(&all[it as usize]));
        ends_ns.extend(unlinked_ns(&all[at]).map(|ns| gain_ns + ns));
        ends_ns.extend(ahead_ns.map(|ns| (gain_ns - ns).max(0)));
        let networks = all.iter().map(|it| &it.candidate);
        let networks = networks.filter(|it| it.finding.kind == FindingKind::Communication);
        let met = networks.filter_map(|it| Some(case.lost_during(it.line.as_ref()?, line?)));
        let network_ns = met.sum::<i64>();
        let kinds = [TimeKind::Calls, TimeKind::Transfers];
        let is_far_more = |ns: i64| ERROR_PARTS * (ns - gain_ns) > gain_ns;
        if network_ns > 0 && SURE_PARTS * network_ns > gain_ns {
            let calls = case.during(Mend::by(1.).kinds(&kinds), &phases);
            // Other step groups may have met the same network, in steps of other numbers.
            let others = (case.plan.groups.len() > 1).then(|| Mend::all().kinds(&kinds));
            let everywhere = together([&calls, &Mend::scenario(&others)]);
            ends_ns.extend(match is_network {
                true => vec![network_ns.min(gain_ns), self.gain_with(all, at, &everywhere)?],
                false => vec![
                    gain_ns - network_ns.min(gain_ns / NETWORK_PARTS),
                    self.gain_without(all, at, &calls)?,
                    // The slack that a replay finds for it may be slow flights that no longer hold anybody up.
                    all[at].excess_ns().clamp(gain_ns, gain_ns + network_ns),
                ],
            });
        } else if is_far_more(all[at].excess_ns()) {
            // Transfers that no call waited for have only the model's costs, and may hide less of it.
            let free_ns =
                self.gain_without(all, at, &case.during(Mend::by(1.).kinds(&kinds), &[]))?;
            ends_ns.extend(is_far_more(free_ns).then_some(free_ns));
        }
        if ends_ns.is_empty() {
            return Ok(None);
        }
        let [least_ns, most_ns] =
            [i64::min, i64::max].map(|pick| ends_ns.iter().copied().fold(gain_ns, pick));
        Ok(Some(
            [least_ns - least_ns.abs() / LOW_PARTS, most_ns + most_ns.abs() / ERROR_PARTS]
                .map(Nanos),
        ))
    }
}

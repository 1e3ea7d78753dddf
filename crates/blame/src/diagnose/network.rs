//! Network findings, which rest on [flights](crate::flights).
//!
//! A loss in calls is the network's only in the steps whose flights were slower. And slower flights are a finding
//! even where the table has no entry for them: it takes a lasting or a rhythmic loss for the job's usual time.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use itertools::Itertools;
use ripplecast_sim::Scenario;
use ripplecast_sim::loss::{Column, Stage, TimeKind};
use ripplecast_tile::{Phase, RegionId};
use ripplecast_trace::words::time;
use ripplecast_trace::{Nanos, RankId};

use super::candidate::{Candidate, most};
use super::case::Case;
use super::lines::{Line, Span, divide, sum};
use super::price::{Pricer, together};
use super::thresholds::{FEWEST, LEAST_PARTS, ONE_REGION, SPELL_STEPS};
use super::words;
use crate::answer::{Finding, FindingKind};
use crate::flights::Slower;
use crate::incident::{Entry, by_rank};
use crate::stats::period;
use crate::{Mend, Result, evidence};

/// A clause lists up to so many ranges of steps. Otherwise it also has the steps between them, whose calls may have overslept.
pub(super) const LISTED_RANGES: usize = 64;
const CALLS: [TimeKind; 2] = [TimeKind::Calls, TimeKind::Transfers];

/// Slower flights, and how much of their time the table has.
type Unbooked<'a> = (&'a Slower, i64);

fn phases_of(range: &RangeInclusive<u32>) -> RangeInclusive<Phase> {
    Phase(*range.start())..=Phase(*range.end())
}

impl Case<'_> {
    /// Whether the flights leave open that calls lost so much in each of a span's phases.
    pub fn may_be_slower(&self, span: &Span) -> bool {
        let mut slowdowns = span.phases.clone().flat_map(|at| self.table.slowdowns_in(Phase(at)));
        let is_of_most = slowdowns.any(|slowdown| slowdown.column.kind.is_call());
        !self.flights.clear(
            phases_of(&span.phases),
            span.step_ns * i64::from(span.steps()),
            is_of_most,
        )
    }

    pub fn are_slower(&self, span: &Span) -> bool {
        self.flights.prove(phases_of(&span.phases), span.step_ns * i64::from(span.steps()))
    }

    /// Whether a loss in calls is of few ranks, and flights do not prove most of it. It may then be waits that have no edge.
    pub fn is_unproven(&self, line: &Line) -> bool {
        let phases = line.spans.iter().flat_map(|span| span.phases.clone()).map(Phase);
        let is_of_most =
            |phase: &Phase| self.table.slowdowns_in(*phase).any(|it| it.column.kind.is_call());
        let proven_ns = phases.clone().map(|phase| self.flights.lost_ns(phase..=phase));
        2 * proven_ns.sum::<i64>() < line.lost_ns
            && 2 * phases.filter(is_of_most).count() < line.steps as usize
    }

    /// Whether such a loss comes in most steps from the first to the last, and so is those ranks' usual time.
    pub fn is_usual_in_calls(&self, line: &Line) -> bool {
        let group = &self.plan.groups[self.plan.group_at(Phase(*line.extent().start()))];
        let steps = group.steps.len();
        steps >= SPELL_STEPS as usize
            && line.extent().count() + 2 >= steps
            && 2 * line.steps as usize > steps
            && self.is_unproven(line)
    }

    /// The parts of a loss in calls in which flights may have been slower, and in which they were not.
    pub fn by_flights(&self, line: Line) -> [Option<Line>; 2] {
        let (slower, usual) = line.spans.into_iter().partition(|span| self.may_be_slower(span));
        [slower, usual].map(|spans: Vec<_>| (!spans.is_empty()).then(|| Line::new(spans)))
    }

    /// With what the table has of it: on all ranks, and besides on the rank that has most.
    fn booked<'s>(&self, slower: &'s Slower) -> Option<(&'s Slower, [i64; 2])> {
        let group = &self.plan.groups[self.plan.group_at(slower.phase)];
        // Start-up sets up connections.
        let counts = group.steps.is_empty() || Stage::of(self.plan, slower.phase) == Stage::Steps;
        (counts && slower.ns > 0 && self.judges(slower.phase.0)).then_some(())?;
        let entries = Entry::all_in(self.table, slower.phase)
            .filter(|it| it.column().kind.is_call() && it.column().region == slower.region);
        let mut ranks_ns = by_rank(entries);
        Some((
            slower,
            [ranks_ns.remove(&None).unwrap_or(0), ranks_ns.into_values().max().unwrap_or(0)],
        ))
    }

    /// About what a rank spends in the calls of some regions and phases, held or not.
    fn in_calls_ns(
        &self,
        rank: RankId,
        regions: &[RegionId],
        phases: &[RangeInclusive<u32>],
    ) -> i64 {
        let is_wanted = |column: Column| column.kind.is_call() && regions.contains(&column.region);
        if self.plan.group_of(rank).steps.is_empty() {
            let totals = self.table.totals_of(rank).iter();
            return totals
                .filter(|(column, _)| is_wanted(*column))
                .map(|(_, amount)| amount.ns)
                .sum();
        }
        let phases = phases.iter().cloned().flatten().map(Phase);
        let medians = phases.flat_map(|phase| self.table.references_in(self.plan, phase));
        let peers = self.table.peers_index(rank);
        medians.filter(|it| it.peers == peers && is_wanted(it.column)).map(|it| it.median.ns).sum()
    }

    /// Takes the share off calls that those flights lost.
    fn flights_mend(&self, group: usize, line: &Line, all: &[Unbooked]) -> Mend {
        let sum_ns = |of: fn(&Slower) -> i64| all.iter().map(|(it, ns)| of(it) - ns).sum::<i64>();
        let regions = Vec::from_iter(BTreeSet::from_iter(all.iter().map(|(it, _)| it.region)));
        // On all ranks, since the transfers that no call waited for would hold it up next.
        let ranks = self.plan.group_ranks(group).collect_vec();
        let phases = Some(line.phases()).filter(|listed| listed.len() <= LISTED_RANGES);
        let phases = phases.unwrap_or(vec![line.extent()]);
        let lost_ns = sum_ns(|it| it.excess_ns);
        // The table also counts the part of a transfer that no call waited for.
        let (held_ns, all_ns) =
            (sum_ns(|it| it.spent_ns), self.in_calls_ns(all[0].0.rank, &regions, &phases));
        let spent_ns = if 2 * held_ns >= all_ns { held_ns } else { all_ns };
        let mend = Mend::by((1_000. * lost_ns as f64 / spent_ns as f64).ceil() / 1_000.)
            .kinds(&CALLS)
            .regions(self.plan, &regions)
            .ranks(self.plan, &ranks);
        match self.plan.groups[group].steps.is_empty() {
            true => mend,
            false => mend.steps(self.plan, phases.iter().map(phases_of)),
        }
    }

    fn slower_flights_in(&self, group: usize, line: Line, all: &[Unbooked]) -> Candidate {
        let mut finding = self.blank(FindingKind::Communication, Vec::new());
        finding.group = group as u32;
        finding.set_steps(evidence::steps_of(self.plan, line.phases().iter().map(phases_of)));
        let steps = finding.steps.iter().flat_map(|&[first, last]| first..=last).collect_vec();
        finding.period = period(&steps, &self.plan.groups[group].steps);
        let region = most(all.iter().map(|(it, _)| (it.region, it.ns)), ONE_REGION);
        finding.set_region(region.map(|it| self.plan.regions[it.index()].path.clone()));
        finding.text = self.in_words(&finding, all);
        let mend = Mend::scenario(&[self.flights_mend(group, &line, all)]);
        Candidate { line: Some(line), ..self.overhead(finding, mend) }
    }

    fn in_words(&self, finding: &Finding, all: &[Unbooked]) -> String {
        let (place, during) = (words::place(finding), words::during(self, finding));
        let (worst, _) = all.iter().max_by_key(|(it, _)| it.ns).expect("a line has a flight");
        let held = time(Nanos(worst.ns));
        match worst.peer.filter(|_| is_of_links(all)) {
            Some(peer) => format!(
                "messages took longer on some links than on the others{place}{during}: those between ranks {peer} \
                 and {} held up calls by {held} or more",
                worst.rank
            ),
            None => format!(
                "transfers took longer than like ones at other times{place}{during}, as on a slower network{}",
                if worst.may_be_larger { " or if some members had more data" } else { "" }
            ),
        }
    }

    /// One for each of the largest losses among some slower flights.
    fn candidates_of(&self, flights: &[Unbooked]) -> Vec<Candidate> {
        let least_ns = (self.judged_ns / LEAST_PARTS).max(1);
        let group_of = |(slower, _): &Unbooked| self.plan.group_at(slower.phase);
        let mut found = Vec::new();
        for all in flights.chunk_by(|one, next| group_of(one) == group_of(next)) {
            let (group, span) = (group_of(&all[0]), |&(slower, booked_ns): &Unbooked| Span {
                phases: slower.phase.0..=slower.phase.0,
                step_ns: slower.excess_ns - booked_ns,
            });
            let lines =
                divide(sum(all.iter().map(span)), self.plan.groups[group].steps.len() as u32);
            for line in lines.into_iter().sorted_by_key(|it| Reverse(it.lost_ns)).take(FEWEST) {
                let own = all.iter().copied().filter(|(it, _)| line.has(it.phase.0)).collect_vec();
                // What each rank of a pipeline loses adds up along it.
                if own.iter().map(|(slower, _)| slower.sum_ns).sum::<i64>() >= least_ns {
                    found.push(self.slower_flights_in(group, line, &own));
                }
            }
        }
        found
    }

    /// Whether some findings, mended after the first of any pair, gain enough more than its second does.
    pub fn gain_more(
        &self,
        pricer: &mut Pricer,
        found: &[Candidate],
        pairs: &[[&Scenario; 2]],
    ) -> Result<bool> {
        if found.is_empty() {
            return Ok(false);
        }
        let with = |other| together([other].into_iter().chain(found.iter().map(|it| &it.mend)));
        let each = pairs.iter().flat_map(|&[before, rival]| [with(before), rival.clone()]);
        let gains_ns = pricer.gains_ns(&each.collect_vec())?;
        Ok(gains_ns
            .chunks(2)
            .any(|pair| pair[0] - pair[1] >= (self.judged_ns / LEAST_PARTS).max(1)))
    }

    /// The slower flights that the table lacks, if they cost enough after either of some other mends. The first of
    /// those has all entries.
    ///
    /// A loss that began early is a delay on some of its ranks, and the usual time of the others. Mending those delays
    /// gains little, so the flights then stand in for them.
    pub fn slower_flights(
        &self,
        pricer: &mut Pricer,
        others: [&Scenario; 2],
    ) -> Result<Vec<Candidate>> {
        let booked = self.flights.slower.iter().filter_map(|it| self.booked(it)).collect_vec();
        let is_unbooked = |slower: &Slower, ns: i64| 2 * ns < slower.ns;
        let unbooked = booked.iter().map(|&(slower, [all_ns, most_ns])| (slower, all_ns + most_ns));
        let unbooked = unbooked.filter(|it| is_unbooked(it.0, it.1)).collect_vec();
        let mut found = self.candidates_of(&unbooked);
        if !self.gain_more(pricer, &found, &others.map(|other| [other; 2]))? {
            found.clear();
        }
        let of_some = booked.iter().map(|&(slower, [all_ns, _])| (slower, all_ns));
        let of_some = of_some.filter(|it| is_unbooked(it.0, it.1)).collect_vec();
        if of_some.len() == unbooked.len() {
            return Ok(found);
        }
        let whole = self.candidates_of(&of_some);
        // Only a loss in most steps can be some ranks' usual time.
        let is_usual = |it: &Candidate| {
            let steps = self.plan.groups[it.finding.group as usize].steps.len();
            steps > 0 && it.line.as_ref().is_some_and(|line| 2 * line.steps as usize > steps)
        };
        if !whole.iter().any(is_usual) {
            return Ok(found);
        }
        let not_calls = TimeKind::ALL.into_iter().filter(|kind| !kind.is_call()).collect_vec();
        let rest = [Mend::levels(), Mend::slowdowns(), Mend::delays().kinds(&not_calls)];
        let rest =
            rest.map(|mend| self.in_judged_steps(mend)).into_iter().chain(self.tracer_mend());
        let rest = Mend::scenario(&rest.collect_vec());
        let rival = together([others[0]].into_iter().chain(found.iter().map(|it| &it.mend)));
        Ok(if self.gain_more(pricer, &whole, &[[&rest, &rival]])? { whole } else { found })
    }

    /// Makes one finding of those that one slower network gives in several regions or step groups. They gain only together.
    pub fn join_networks(&self, candidates: &mut Vec<Candidate>) {
        let line_of = |it: &Candidate| {
            it.line.clone().filter(|_| it.finding.kind == FindingKind::Communication)
        };
        for at in (0..candidates.len()).rev() {
            let is_unbooked = candidates[at].finding.evidence.is_empty();
            let Some(line) = line_of(&candidates[at]).filter(|_| is_unbooked) else { continue };
            let is_stepless =
                self.plan.groups[candidates[at].finding.group as usize].steps.is_empty();
            let meets = |other: &Candidate| {
                line_of(other).is_some_and(|it| {
                    is_stepless || 2 * self.lost_during(&line, &it) >= line.lost_ns
                })
            };
            if let Some(other) = candidates[..at].iter().position(meets) {
                let part = candidates.remove(at);
                candidates[other].mend = together([&candidates[other].mend, &part.mend]);
            }
        }
    }
}

/// Whether they are slower only beside other links, and were never quicker themselves.
fn is_of_links(all: &[Unbooked]) -> bool {
    all.iter().map(|(slower, _)| slower.ns - 2 * slower.since_ns).sum::<i64>() > 0
}

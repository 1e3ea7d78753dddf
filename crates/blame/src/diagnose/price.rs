//! Prices findings by simulating the run without them.

use rayon::prelude::*;
use ripplecast_sim::{Scenario, SimError};
use ripplecast_trace::Nanos;

use super::candidate::Candidate;
use super::case::Case;
use super::lines::Line;
use super::sharing::add_reading_as_work;
use super::thresholds::OTHER_KIND;
use crate::Result;
use crate::answer::{FindingKind, TimeSpent};

/// A finding is behind no more clauses than this, so that its flags stay short.
const MOST_AHEAD: usize = 4;

/// Prices scenarios, each only once.
pub(super) struct Pricer<'a> {
    pub case: &'a Case<'a>,
    known: Vec<(Scenario, i64)>,
    /// While this is set, scenarios are only noted here, and have no gain yet.
    noted: Option<Vec<Scenario>>,
    /// Once the findings are final: each one's gains with the edges of the ends of a range.
    pub ends_ns: Vec<Vec<i64>>,
}

/// The clauses of some scenarios, each once.
pub(super) fn together<'a>(each: impl IntoIterator<Item = &'a Scenario>) -> Scenario {
    let mut all = Scenario::default();
    for clause in each.into_iter().flat_map(|scenario| &scenario.mend) {
        all.mend.extend((!all.mend.contains(clause)).then(|| clause.clone()));
    }
    all
}

/// A candidate with its prices. Its finding's `behind` is a place among those that were priced with it.
pub(super) struct Priced {
    pub candidate: Candidate,
    /// Its mend, with those of the findings that it is behind.
    pub scenario: Scenario,
}

impl Priced {
    pub fn is_mendable(&self) -> bool {
        !self.candidate.mend.mend.is_empty()
    }

    pub fn may_lead(&self) -> bool {
        self.is_mendable() && !self.candidate.is_the_rest && self.candidate.finding.behind.is_none()
    }

    /// The most that any of its prices says it is worth.
    pub fn worth_ns(&self) -> i64 {
        let finding = &self.candidate.finding;
        let most_ns =
            finding.gain_ns.max(finding.alone_ns).max(finding.farm_gain_ns.unwrap_or_default());
        finding.judged_cost_ns.unwrap_or(most_ns).0
    }

    /// Of its worst rank, if it is a fault.
    pub fn excess_ns(&self) -> i64 {
        let is_of_ranks = self.candidate.finding.kind.is_fault();
        self.candidate.line.as_ref().filter(|_| is_of_ranks).map_or(0, |line| line.lost_ns)
    }

    /// The same, or what a slower network added to calls.
    fn measured_ns(&self) -> i64 {
        let Candidate { finding, line, .. } = &self.candidate;
        let line = line.as_ref().filter(|_| finding.kind == FindingKind::Communication);
        line.map_or(self.excess_ns(), |line| line.lost_ns)
    }

    /// A large excess is listed if the real job may gain that much, though no replay does.
    fn is_listed(&self) -> bool {
        let Candidate { finding, line, least_ns, is_unproven, .. } = &self.candidate;
        if finding.judged_cost_ns.is_some() {
            return true;
        }
        // Scattered or unproven slow calls that a late rank hides would mostly go with it.
        let is_scattered =
            line.as_ref().is_some_and(|it| 3 * it.steps as usize <= 2 * it.extent().count());
        let is_in_calls = finding
            .evidence
            .iter()
            .any(|it| matches!(it.time, TimeSpent::Calls | TimeSpent::Transfers));
        if is_in_calls && (is_scattered || *is_unproven) {
            return finding.gain_ns.0 >= *least_ns;
        }
        let most_ns = finding.gain_range_ns.map_or(0, |[_, most]| most.0);
        self.worth_ns().max(most_ns.min(self.measured_ns())) >= *least_ns
    }
}

impl<'a> Pricer<'a> {
    pub fn new(case: &'a Case<'a>) -> Self {
        Self { case, known: vec![(Scenario::default(), 0)], noted: None, ends_ns: Vec::new() }
    }

    pub fn remember(&mut self, mend: Scenario, gain_ns: i64) {
        self.known.push((mend, gain_ns));
    }

    /// What each gives back. The new ones share each pass over the run.
    pub fn gains_ns(&mut self, each: &[Scenario]) -> Result<Vec<i64>> {
        let Case { run, plan, table, .. } = *self.case;
        if let Some(noted) = &mut self.noted {
            noted.extend_from_slice(each);
            return Ok(vec![0; each.len()]);
        }
        let mut new = Vec::new();
        for mend in each.iter().filter(|&mend| self.known.iter().all(|known| known.0 != *mend)) {
            new.extend((!new.contains(mend)).then(|| mend.clone()));
        }
        let (others, mends): (Vec<_>, Vec<_>) = new.into_iter().partition(|it| it.mend.is_empty());
        let of_mends = || {
            let cuts = mends.par_iter().map(|mend| Ok(table.cuts(plan, mend)?.into()));
            run.gains_of_cuts(cuts.collect::<std::result::Result<_, SimError>>()?)
        };
        let of_others = || if others.is_empty() { Ok(Vec::new()) } else { run.gains_ns(&others) };
        let (of_mends_ns, of_others_ns) = rayon::join(of_mends, of_others);
        self.known.extend(mends.into_iter().zip(of_mends_ns?));
        self.known.extend(others.into_iter().zip(of_others_ns?));
        let known = |mend: &Scenario| {
            self.known.iter().find(|known| known.0 == *mend).map_or(0, |known| known.1)
        };
        Ok(each.iter().map(known).collect())
    }

    /// Each one's cost with all the others mended by `mend_of`, which also gets the one that is priced.
    fn price_alone(
        &mut self,
        all: &mut [Priced],
        is_wanted: impl Fn(&Priced) -> bool,
        mend_of: for<'c> fn(&'c Candidate, &Candidate) -> &'c Scenario,
    ) -> Result<()> {
        let wanted = Vec::from_iter(
            (0..all.len()).filter(|&at| all[at].is_mendable() && is_wanted(&all[at])),
        );
        let pair = |&own: &usize| {
            let mends = all.iter().map(|other| mend_of(&other.candidate, &all[own].candidate));
            let others = mends.clone().enumerate().filter(|(at, _)| *at != own);
            [together(mends), together(others.map(|(_, mend)| mend))]
        };
        let gains_ns = self.gains_ns(&Vec::from_iter(wanted.iter().flat_map(pair)))?;
        for (&at, pair_ns) in wanted.iter().zip(gains_ns.chunks(2)) {
            all[at].candidate.finding.alone_ns = Nanos(pair_ns[0] - pair_ns[1]);
        }
        Ok(())
    }

    /// Which replays a range needs does not depend on what they give, so all ranges' are made together.
    fn add_ranges(
        &mut self,
        all: &mut [Priced],
        unexplained_ns: i64,
        is_wanted: impl Fn(&Priced) -> bool,
    ) -> Result<()> {
        let wanted = Vec::from_iter((0..all.len()).filter(|&at| is_wanted(&all[at])));
        self.noted = Some(Vec::new());
        wanted.iter().try_for_each(|&at| self.range(all, at, unexplained_ns).map(drop))?;
        let noted = self.noted.take().unwrap_or_default();
        self.gains_ns(&noted)?;
        let total_ns = self.case.run.summary.outline.total();
        for at in wanted {
            let range = self.range(all, at, unexplained_ns)?;
            all[at].candidate.finding.gain_range_ns =
                range.map(|ends| ends.map(|ns| ns.min(total_ns)));
        }
        Ok(())
    }

    /// Prices candidates, costliest first, and adds those that are worth a line by any of their prices.
    pub fn add_listed(
        &mut self,
        mut all: Vec<Priced>,
        candidates: Vec<Candidate>,
    ) -> Result<Vec<Priced>> {
        let gains_ns =
            self.gains_ns(&Vec::from_iter(candidates.iter().map(|it| it.mend.clone())))?;
        all.extend(candidates.into_iter().zip(gains_ns).map(|(mut candidate, gain_ns)| {
            (candidate.finding.gain_ns, candidate.finding.alone_ns) =
                (Nanos(gain_ns), Nanos(gain_ns));
            Priced { scenario: candidate.mend.clone(), candidate }
        }));
        // Ranks that took over a bottleneck's work would have no slack left to hide a loss of their own.
        let is_hidden = |it: &Priced| !it.is_listed() && it.candidate.all_work.is_none();
        self.price_alone(&mut all, is_hidden, |other, own| {
            // But a loss of the bottleneck's own ranks would go with all their work.
            let is_theirs = |rank| other.finding.ranks.binary_search(rank).is_ok();
            let is_other = own.finding.ranks.is_empty() || !own.finding.ranks.iter().all(is_theirs);
            other.all_work.as_ref().filter(|_| is_other).unwrap_or(&other.mend)
        })?;
        let is_slight = |it: &Priced| !it.is_listed() && it.candidate.all_work.is_some();
        self.price_alone(&mut all, is_slight, |other, _| &other.mend)?;
        // The likeliest replay holds a slow rank back for its listener's messages, and an end does not.
        if !self.case.plan.listened.is_empty() {
            self.ends_ns = self.case.gains_at_ends(&all)?;
        }
        self.add_ranges(&mut all, 0, |it| {
            !it.is_listed() && it.measured_ns() >= it.candidate.least_ns
        })?;
        all.retain(Priced::is_listed);
        Ok(all)
    }

    /// A costlier finding without which one would gain much, or else the nearest that shares its steps.
    fn hider(&mut self, all: &[Priced], at: usize, line: &Line) -> Result<Option<usize>> {
        let Candidate { finding, mend, least_ns, .. } = &all[at].candidate;
        let others = (0..at).rev().filter(|&other| all[other].scenario.mend.len() <= MOST_AHEAD);
        let others = others.filter_map(|other| Some((other, all[other].candidate.line.as_ref()?)));
        let (sharing, distant): (Vec<_>, Vec<_>) =
            others.partition(|(_, own)| 2 * own.shared_steps(line) >= line.steps.min(own.steps));
        let nearest = sharing.first().map(|it| it.0);
        if sharing.len() == 1 {
            return Ok(nearest);
        }
        let tried = if sharing.is_empty() { distant } else { sharing };
        let tried = Vec::from_iter(tried.into_iter().map(|it| it.0).take(MOST_AHEAD));
        let pairs = tried
            .iter()
            .map(|&it| &all[it].scenario)
            .flat_map(|ahead| [ahead.clone(), together([ahead, mend])]);
        let gains_ns = self.gains_ns(&Vec::from_iter(pairs))?;
        let frees = |pair: &[i64]| pair[1] - pair[0] >= (finding.alone_ns.0 / 2).max(*least_ns);
        Ok(gains_ns.chunks(2).position(frees).map(|place| tried[place]).or(nearest))
    }

    /// Gives those that are listed their last prices. A fault that a costlier one hides is priced with that
    /// one mended.
    pub fn finish(&mut self, all: &mut [Priced], lost_ns: i64) -> Result<()> {
        let were_listed = Vec::from_iter(all.iter().map(Priced::is_listed));
        self.price_alone(all, |_| true, |other, _| &other.mend)?;
        let has_bottleneck = all.iter().any(|it| it.candidate.all_work.is_some());
        for (priced, was_listed) in all.iter_mut().zip(were_listed) {
            if has_bottleneck && was_listed && !priced.is_listed() {
                priced.candidate.finding.text += "; this would cost time once a bottleneck is gone";
            }
        }
        let mend = together(all.iter().map(|it| &it.candidate.mend));
        let unexplained_ns = lost_ns - self.gains_ns(&[mend])?[0];
        for at in 1..all.len() {
            let Candidate { finding, line: Some(line), mend, .. } = &all[at].candidate else {
                continue;
            };
            let is_hidden = OTHER_KIND * (finding.gain_ns.0 as f64) < finding.alone_ns.0 as f64;
            if !is_hidden || finding.farm_gain_ns.is_some() {
                continue;
            }
            if let Some(hider) = self.hider(all, at, line)? {
                let both = together([&all[hider].scenario, mend]);
                all[at].scenario = both;
                all[at].candidate.finding.behind = Some(hider as u32);
            }
        }
        let gains_ns = self.gains_ns(&Vec::from_iter(all.iter().map(|it| it.scenario.clone())))?;
        for (priced, gain_ns) in all.iter_mut().zip(&gains_ns) {
            let finding = &mut priced.candidate.finding;
            finding.gain_ns = Nanos(gain_ns - finding.behind.map_or(0, |at| gains_ns[at as usize]));
        }
        self.ends_ns = self.case.gains_at_ends(all)?;
        self.add_ranges(all, unexplained_ns, |_| true)?;
        let total_ns = self.case.run.summary.outline.total();
        all.iter_mut().for_each(|it| add_reading_as_work(&mut it.candidate, total_ns));
        Ok(())
    }
}

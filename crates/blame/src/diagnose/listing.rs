//! Decides which suspects are worth a line. What the others lost is in the [imbalance](super::imbalance).

use itertools::Itertools;
use ripplecast_sim::Scenario;
use ripplecast_sim::loss::Stage;
use ripplecast_sim::loss::thresholds::RARE_STEPS;
use ripplecast_tile::Phase;

use super::MOST_PRICED;
use super::candidate::{Candidate, round};
use super::case::Case;
use super::price::{Priced, Pricer};
use super::suspects::{Entries, Suspect, Suspects};
use super::thresholds::{FEWEST, LATE_PARTS, LEAST_PARTS};
use crate::Result;

impl Case<'_> {
    /// The usual step of a suspect's ranks. An output server is held to the steps of those who wait for it.
    fn step_ns(&self, suspect: &Suspect) -> i64 {
        let peers = self.table.peers_of(suspect.ranks[0]);
        let stepping =
            self.table.peers.iter().filter(|it| it.has_steps).max_by_key(|it| it.ranks.len());
        stepping.filter(|_| !peers.has_steps).unwrap_or(peers).step_ns
    }

    /// A loss of this length shows in any plot of the steps.
    pub(super) fn stall_ns(&self, suspect: &Suspect) -> i64 {
        match suspect.entries {
            // All ranks of many a program do more in their first step, or where two rhythms meet.
            Entries::Slowdowns { .. } if suspect.ranks.len() > 1 => {
                RARE_STEPS[1] * self.step_ns(suspect)
            }
            _ => self.step_ns(suspect) / 2,
        }
    }

    /// The least gain that is worth a line. A stall that is no [noise](super::noise) needs less, and a
    /// loss that still lasts at the end goes by what it costs now.
    pub(super) fn least_ns(
        &self,
        suspect @ Suspect { line, entries, is_stretch, .. }: &Suspect,
    ) -> i64 {
        let share_ns = self.judged_ns / LEAST_PARTS;
        let [first, last] = [*line.extent().start(), *line.extent().end()].map(Phase);
        let stall_ns = self.stall_ns(suspect);
        let has_stall = *entries != Entries::Calls && *line.sizes_ns().end() >= stall_ns;
        let judged = self.phases[self.plan.group_at(first)].as_ref().map_or(last, |it| *it.end());
        let end = self.plan.groups[self.plan.group_at(first)].shut_down().0 - 1;
        let least_ns = match line.steps as usize {
            _ if stall_ns == 0 => share_ns,
            _ if *entries == Entries::Delays(None) => stall_ns,
            _ if Stage::of(self.plan, first) != Stage::Steps => share_ns,
            steps if steps < FEWEST || has_stall => stall_ns,
            steps
                if last.0 + 1 >= judged.0.min(end)
                    && (*is_stretch || 8 * steps >= 7 * line.extent().count()) =>
            {
                let span_ns = self.run.summary.span_ns(&(first..=last));
                (span_ns.end - span_ns.start) / LATE_PARTS
            }
            _ => share_ns,
        };
        least_ns.min(share_ns).max(1)
    }

    /// The suspects that may reach their bars, and the others. A replay gives back at most the worst rank's
    /// excess, unless ranks lose theirs one after another. Then the large suspects leave lost time unexplained.
    fn worth_pricing(
        &self,
        pricer: &mut Pricer,
        all: Vec<Suspect>,
        lost_ns: i64,
    ) -> Result<(Vec<Suspect>, Vec<Suspect>)> {
        let reaches = |it: &Suspect, add_up: bool| {
            let most_ns = it.line.lost_ns * if add_up { it.ranks.len() as i64 } else { 1 };
            3 * most_ns >= 2 * self.least_ns(it)
        };
        let large = all.iter().filter(|it| reaches(it, false)).collect_vec();
        let (first, further) = large.split_at(MOST_PRICED.min(large.len()));
        let is_left = |gain_ns: i64| {
            let further_ns = further.iter().map(|it| it.line.lost_ns).sum::<i64>();
            lost_ns - gain_ns - further_ns >= self.judged_ns / LEAST_PARTS
        };
        // Part of an excess may cost nothing. The pricer keeps these replays, which the findings need anyway.
        let add_up = all.iter().any(|it| reaches(it, true) && !reaches(it, false)) && {
            let gains_ns =
                pricer.gains_ns(&first.iter().map(|it| self.mend_of(it)).collect_vec())?;
            is_left(first.iter().zip(gains_ns).map(|(it, ns)| ns.min(it.line.lost_ns)).sum())
        };
        Ok(all.into_iter().partition(|it| reaches(it, add_up)))
    }

    /// The findings that are worth a line, with their prices.
    pub(super) fn listed(
        &self,
        pricer: &mut Pricer,
        Suspects { apart, folded_ns, load_ns, noise, turned, unlevelled }: Suspects,
        bottlenecks: Vec<Candidate>,
        lost_ns: i64,
    ) -> Result<Vec<Priced>> {
        let (mut priced, mut left) = self.worth_pricing(pricer, apart, lost_ns)?;
        let in_steps = |it: &Suspect| it.entries == Entries::Delays(Some(Stage::Steps));
        let rest =
            priced.extract_if(MOST_PRICED.min(priced.len()).., |it| in_steps(it)).collect_vec();
        priced.truncate(2 * MOST_PRICED);
        let mut candidates: Vec<_> = priced.iter().map(|it| self.candidate(it)).try_collect()?;
        if !rest.is_empty() {
            let least_ns = rest.iter().map(|it| self.least_ns(it)).fold(i64::MAX, i64::min);
            priced.push(Suspect::joined(rest));
            candidates.push(Candidate {
                least_ns,
                ..self.candidate(&priced[priced.len() - 1])?.of_the_rest()
            });
        }
        let mends = candidates.iter().map(|it| it.mend.clone()).collect_vec();
        candidates.extend(bottlenecks.into_iter().chain(self.tracer()).chain(self.file_calls()));
        self.join_networks(&mut candidates);
        candidates.push(self.communication());
        candidates.extend(self.slow_majorities()?);
        let listed = pricer.add_listed(Vec::new(), candidates)?;

        let is_listed =
            |it: &(Suspect, Scenario)| listed.iter().any(|own| own.candidate.mend == it.1);
        let (kept, dropped): (Vec<_>, Vec<_>) = priced.into_iter().zip(mends).partition(is_listed);
        left.extend(dropped.into_iter().map(|it| it.0));
        let sizes_ns = left.iter().filter(|it| in_steps(it)).map(|it| *it.sizes_ns.end());
        let under_ns = round(sizes_ns.fold(folded_ns, i64::max), true);
        let kept = kept.iter().map(|it| &it.0).chain(&turned).collect_vec();
        // In a run without such noise, any small delay of compute may be its load.
        let load_ns = if noise.is_empty() { under_ns } else { round(load_ns, true) };
        let sums = [
            self.imbalance(load_ns, &kept, &unlevelled)?,
            self.small_delays(load_ns..under_ns, &kept, &noise)?,
        ];
        pricer.add_listed(listed, sums.into_iter().flatten().collect())
    }
}

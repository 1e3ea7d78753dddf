//! The hosts to avoid. More work in one region is no fault of a host's, so that takes more evidence.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use ripplecast_sim::SimError;
use ripplecast_sim::loss::{Column, TimeKind};
use ripplecast_trace::{RankId, host};

use super::candidate::Candidate;
use super::case::Case;
use super::price::Priced;
use super::thresholds::{DENSE_SHARE, FEWEST, SICK_NODE};
use crate::Result;
use crate::answer::{Finding, FindingKind, OffCpuCause};

/// Whether the trace records that their host held its ranks up.
fn is_held_up(finding: &Finding) -> bool {
    matches!(finding.cause, Some(OffCpuCause::Preempted | OffCpuCause::PageFaults))
}

impl Case<'_> {
    /// Whether a rank is slower alike in nearly all its compute: in two regions or more, or in one if it
    /// kept up at other times. `slower` has its excess and its time in each region.
    fn is_slower_in_all(
        &self,
        rank: RankId,
        slower: &BTreeMap<Column, [i64; 2]>,
        kept_up: bool,
    ) -> bool {
        // What it loses in its start-up and shut-down is a finding of its own.
        let has_steps = self.table.peers_of(rank).has_steps;
        let totals = self.table.compute_of(rank).map(|(region, all, in_steps)| {
            (
                Column { region, kind: TimeKind::Compute },
                if has_steps { in_steps.amount } else { all },
            )
        });
        let totals = totals.collect_vec();
        let share = |[excess_ns, spent_ns]: [i64; 2]| excess_ns as f64 / spent_ns.max(1) as f64;
        let overall =
            share(slower.values().fold([0, 0], |sum, it| [sum[0] + it[0], sum[1] + it[1]]));
        let is_alike = |column| {
            slower.get(column).is_some_and(|&it| (overall / 2.0..2. * overall).contains(&share(it)))
        };
        let alike = totals.iter().filter(|it| is_alike(&it.0)).map(|it| it.1.ns).collect_vec();
        let all_ns = totals.iter().map(|it| it.1.ns).sum::<i64>();
        alike.iter().sum::<i64>() as f64 >= DENSE_SHARE.sqrt() * all_ns as f64
            && (alike.len() > 1 || kept_up)
    }

    /// In rows of neighbours that may be one part of the program's domain.
    fn sick_ranks(
        &self,
        Candidate { finding, mend, entries, line, .. }: &Candidate,
        counts_spells: bool,
    ) -> Result<Vec<Vec<RankId>>> {
        if is_held_up(finding) {
            return Ok(finding.ranks.iter().map(|&rank| vec![rank]).collect());
        }
        let mend = entries.as_ref().unwrap_or(mend);
        let selected = self.table.selected(self.plan, mend).map_err(SimError::from)?;
        let levels =
            selected.levels.iter().map(|(it, _)| (it.rank, it.column, it.excess_ns, it.spent.ns));
        // A host that throttles does so in spells, where stalls come singly.
        let lasts = finding.kind == FindingKind::Slow
            || counts_spells
                && line.as_ref().is_some_and(|it| it.steps as usize >= FEWEST * it.phases().len());
        let delays = selected.delays.iter().filter(|(it, _)| it.is_even() && lasts);
        // A region that is long in only a few of the finding's steps has stalled, and is not slower.
        let pieces = delays.clone().map(|(it, _)| ((it.rank, it.column), it.spent.pieces));
        let pieces = pieces.into_grouping_map().sum();
        let delays = delays.filter(|(it, _)| {
            let all = self.table.total_in(it.rank, it.column);
            let steps = self.plan.group_of(it.rank).steps.len() as u64;
            !selected.levels.is_empty()
                || line.as_ref().zip(all).is_some_and(|(line, [all, _])| {
                    2 * pieces[&(it.rank, it.column)] * steps > u64::from(line.steps) * all.pieces
                })
        });
        let delays = delays.map(|(it, _)| (it.rank, it.column, it.excess_ns, it.spent.ns));
        let mut ranks = BTreeMap::<RankId, BTreeMap<Column, [i64; 2]>>::new();
        for (rank, column, excess_ns, spent_ns) in
            levels.chain(delays).filter(|it| it.1.kind == TimeKind::Compute)
        {
            let sums = ranks.entry(rank).or_default().entry(column).or_default();
            *sums = [sums[0] + excess_ns, sums[1] + spent_ns];
        }
        // No sick host is that slow, so many of them have the work that the others lack.
        let is_common = 4 * finding.nodes.len() > self.plan.nodes.len();
        ranks.retain(|_, slower| {
            !is_common || slower.values().any(|&[excess_ns, ns]| 3 * excess_ns < 2 * ns)
        });
        ranks.retain(|&rank, slower| {
            // A rank whose level is as large as the stretch above it never kept up.
            let [excess_ns, ns] =
                [0, 1].map(|at| slower.values().map(|it| it[at] as f64).sum::<f64>());
            let pace = self.table.paces[rank.index()].ratio().unwrap_or(1.);
            let kept_up = selected.levels.is_empty() && (pace - 1.) * ns < excess_ns;
            self.is_slower_in_all(rank, slower, kept_up)
        });
        let ranks = ranks.into_keys().collect_vec();
        Ok(ranks.chunk_by(|rank, next| rank.0 + 1 == next.0).map(<[_]>::to_vec).collect())
    }

    /// The nodes of which these are most ranks.
    fn whole_nodes(&self, rows: &[Vec<RankId>]) -> BTreeSet<usize> {
        let mut nodes = rows
            .iter()
            .flatten()
            .unique()
            .map(|it| self.plan.rank_node[it.index()] as usize)
            .counts();
        nodes.retain(|&node, count| *count as f64 >= SICK_NODE * self.node_sizes[node] as f64);
        nodes.into_keys().collect()
    }

    /// The hosts to exclude, and a note on those whose ranks were only slower in spells. A host that throttles
    /// has the rows of ranks with a duty in some steps.
    pub fn hosts_to_exclude(&self, listed: &[Priced]) -> Result<(Vec<String>, Option<String>)> {
        let (sick, mut doubtful) =
            (self.sick_hosts(listed, false)?, self.sick_hosts(listed, true)?);
        doubtful.retain(|host| !sick.contains(host));
        let note = (!doubtful.is_empty()).then(|| {
            format!(
                "The ranks of {} were slower in spells. Either they have more work in those steps, or their \
                 host throttles, and the next job should avoid it. One job cannot tell, so it is not in \
                 `exclude`. `nodes` can, from jobs that put other ranks there.",
                doubtful.join(",")
            )
        });
        Ok((sick, note))
    }

    /// Whether a finding's ranks keep up for some steps between it and another of `theirs`, or after all. A few spells are a
    /// finding each, but so is each level of a host that gets worse.
    fn recovers_beside<'f>(
        &self,
        finding: &Finding,
        theirs: impl Iterator<Item = &'f Finding> + Clone,
    ) -> bool {
        let places = |it: &Finding| {
            let (all, first, last) =
                (&self.plan.groups[it.group as usize].steps, it.first_step?, it.last_step?);
            Some(
                all.partition_point(|&step| step < first)
                    ..all.partition_point(|&step| step <= last),
            )
        };
        let Some(own) = places(finding) else { return false };
        let slow = theirs.clone().filter(|it| it.kind == FindingKind::Slow).filter_map(places);
        let group = &self.plan.groups[finding.group as usize];
        let end = theirs.clone().filter_map(places).fold(own.end, |end, it| end.max(it.end));
        let after =
            (end..group.steps.len()).filter(|&at| self.judges(group.phase_at(at).0)).count();
        theirs.filter_map(places).any(|other| {
            let gap = own.end.min(other.end)..own.start.max(other.start);
            // One that goes on beneath both says nothing of the steps between them.
            let between =
                slow.clone().filter(|it| gap.contains(&it.start) || gap.contains(&(it.end - 1)));
            let between = between.collect_vec();
            let is_apart = gap.start <= gap.end;
            let sound = gap.filter(|at| !between.iter().any(|it| it.contains(at))).count();
            is_apart && sound.max(after) >= FEWEST
        })
    }

    fn sick_hosts(&self, listed: &[Priced], counts_spells: bool) -> Result<Vec<String>> {
        let mut sick = Vec::new();
        let candidates = (listed.iter().map(|it| &it.candidate))
            .filter(|it| matches!(it.finding.kind, FindingKind::Slow | FindingKind::Recurring));
        for candidate @ Candidate { finding, .. } in candidates.clone() {
            let theirs =
                candidates.clone().map(|it| &it.finding).filter(|it| it.ranks == finding.ranks);
            let is_spell = self.recovers_beside(finding, theirs);
            if counts_spells || !is_spell || is_held_up(finding) {
                sick.extend(self.sick_ranks(candidate, counts_spells)?);
            }
        }
        // The loss of a row that goes on into a part of another node follows the ranks.
        let whole = self.whole_nodes(&sick);
        sick.retain(|row| {
            row.iter().all(|it| whole.contains(&(self.plan.rank_node[it.index()] as usize)))
        });
        let namesakes = self.plan.nodes.iter().map(|node| host::split(&node.host).0).counts();
        let hosts = self.whole_nodes(&sick).into_iter().map(|node| &*self.plan.nodes[node].host);
        let shortest =
            |whole| Some(host::split(whole).0).filter(|it| namesakes[it] == 1).unwrap_or(whole);
        Ok(hosts.filter(|it| host::names_a_machine(it)).map(shortest).map(str::to_owned).collect())
    }
}

//! Sorts traces into jobs, so that `nodes` counts each job once.
//!
//! Names, labels and dates are not asked, since a second import may give others. Two traces are of one job if
//! they place their ranks on the same hosts, and either have the same times, or the steps of one are among
//! those of the other. Each upload is joined to one other at most, so a part that fits two jobs does not make them one.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use itertools::Itertools;
use rustc_hash::FxHashMap;

use crate::fingerprint::{Clocks, Fingerprint};

/// A trace's place in the list that [`Jobs::new`] was given.
type Index = usize;

/// Something that two traces of one job may have in common.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Key {
    Start(i64),
    Opening(u64),
    Calls(u64),
    StepEnds(u64),
    Span([i64; 2]),
}

impl Key {
    fn all_of(trace: &Fingerprint) -> impl Iterator<Item = Self> {
        let (start, span) =
            (Self::Start(trace.start_ns), Self::Span([trace.start_ns, trace.total_ns]));
        let keys = [trace.opening.map(Self::Opening), trace.calls.map(Self::Calls)];
        keys.into_iter().flatten().chain([start, Self::StepEnds(trace.step_ends), span])
    }

    /// Whether two traces that have it in common are of one job.
    fn joins(self, a: &Fingerprint, b: &Fingerprint) -> bool {
        let totals_differ =
            a.is_outdated == b.is_outdated && a.totals.zip(b.totals).is_some_and(|(a, b)| a != b);
        let [a_is_estimated, b_is_estimated] = [a, b].map(|it| it.clocks == Clocks::Estimated);
        let is_export = |table: &Fingerprint, source: &Fingerprint| {
            table.is_table && table.clocks == Clocks::Kept && source.clocks != Clocks::Kept
        };
        match self {
            // Made-up jobs may begin alike. Real ones never do, to the nanosecond.
            Self::Start(_) | Self::Opening(_) => a.is_recording || b.is_recording,
            Self::Calls(_) | Self::StepEnds(_) => {
                !totals_differ || a_is_estimated != b_is_estimated
            }
            // An export with other steps has neither the calls' own times nor the same step ends.
            Self::Span(_) => !totals_differ && (is_export(a, b) || is_export(b, a)),
        }
    }
}

pub struct Jobs {
    traces: Vec<Fingerprint>,
    /// Longest first, and a recording before a table. Of a job's traces, the earliest here stands for it.
    order: Vec<Index>,
    /// For each trace, the earliest that shares its chunks or its launch.
    upload_of: Vec<Index>,
    /// For each trace, another of its job, or else itself.
    joined_to: Vec<Index>,
}

impl Jobs {
    /// Joins the traces that have the same times. Those with equal `uploads` share their chunks, or are of one recorded launch.
    pub fn new(traces: Vec<Fingerprint>, uploads: &[u64]) -> Self {
        let mut order = Vec::from_iter(0..traces.len());
        // Another release's clocks may make the same trace a little longer.
        let length_ns =
            |it: &Fingerprint| it.total_ns - i64::from(it.is_outdated) * it.total_ns / 100;
        order.sort_by_key(|&at| (Reverse(length_ns(&traces[at])), traces[at].is_table));
        let (mut upload_of, mut firsts) = (vec![0; traces.len()], FxHashMap::default());
        for &at in &order {
            upload_of[at] = *firsts.entry(uploads[at]).or_insert(at);
        }
        let mut jobs = Self { traces, order, joined_to: upload_of.clone(), upload_of };
        // Many traces may have one key, so only the first of each kind is asked, and one with the same totals.
        let kind = |it: &Fingerprint| {
            (it.is_recording, it.is_table, it.clocks, it.totals.is_some(), it.is_outdated)
        };
        let (mut kinds, mut by_totals) =
            (FxHashMap::<_, Vec<Index>>::default(), FxHashMap::default());
        for at in jobs.order.clone() {
            let trace = jobs.traces[at];
            for key in Key::all_of(&trace) {
                let firsts = kinds.entry((trace.placement, key)).or_default();
                let alike = *by_totals.entry((trace.placement, key, trace.totals)).or_insert(at);
                let mut others = [alike].into_iter().chain(firsts.iter().copied());
                if let Some(same) =
                    others.find(|&it| it != at && key.joins(&trace, &jobs.traces[it]))
                {
                    jobs.join(at, same);
                }
                if firsts.iter().all(|&first| kind(&jobs.traces[first]) != kind(&trace)) {
                    firsts.push(at);
                }
            }
        }
        jobs
    }

    /// The trace that stands for this one's job.
    pub fn job_of(&self, mut trace: Index) -> Index {
        while self.joined_to[trace] != trace {
            trace = self.joined_to[trace];
        }
        trace
    }

    /// For each job, the other traces of its launch that gaps part from its own and from each other.
    /// `are_parts` says whether two traces are of one launch, and follow different gaps.
    pub fn beyond_gaps(
        &self,
        are_parts: impl Fn(Index, Index) -> bool,
    ) -> BTreeMap<Index, Vec<Index>> {
        let mut all = BTreeMap::<Index, Vec<Index>>::new();
        for &at in self.order.iter().filter(|&&at| self.traces[at].is_recording) {
            let (job, own) = (self.job_of(at), &self.traces[at]);
            let is_apart = |&other: &Index| {
                let Fingerprint { start_ns, total_ns, .. } = self.traces[other];
                let middle_ns = own.start_ns + own.total_ns / 2;
                are_parts(at, other) && !(start_ns..=start_ns + total_ns).contains(&middle_ns)
            };
            if is_apart(&job) && all.get(&job).is_none_or(|parts| parts.iter().all(is_apart)) {
                all.entry(job).or_default().push(at);
            }
        }
        all
    }

    /// Says that `part` is of the job of `whole`, which is no shorter. Only the first word on an upload counts.
    pub fn join(&mut self, part: Index, whole: Index) {
        let upload = self.upload_of[part];
        if self.joined_to[upload] == upload {
            self.joined_to[upload] = self.job_of(whole);
        }
    }

    /// The traces that may have been cut from others, each with those others, longest first.
    /// [`StepEnds::contains`](crate::StepEnds::contains) settles it.
    pub fn possible_parts(&self) -> Vec<(Index, Vec<Index>)> {
        let by_placement = self.order.iter().into_group_map_by(|&&at| self.traces[at].placement);
        let mut found = BTreeMap::<Index, Vec<Index>>::new();
        for all in by_placement.values().filter(|all| all.len() > 1) {
            let all = all.iter().map(|&&at| (at, &self.traces[at]));
            let parts =
                all.clone().filter(|(_, it)| (it.is_table || it.is_partial) && it.steps > 0);
            let first_end_ns = |(_, trace): &(Index, &Fingerprint)| trace.outer_step_ends_ns()[0];
            let parts = parts.sorted_by_key(first_end_ns).collect_vec();
            // Only these can begin in the middle of another.
            let lowest_step = all.clone().map(|it| it.1.first_step).min();
            let is_late = |it: &&(Index, &Fingerprint)| Some(it.1.first_step) > lowest_step;
            let late_parts = parts.iter().filter(is_late).copied().collect_vec();
            for (whole_at, whole) in all {
                let ([first_ns, last_ns], slack_ns) =
                    (whole.outer_step_ends_ns(), whole.slack_ns());
                let between = |parts: &[(Index, &Fingerprint)], from_ns, to_ns| {
                    parts.partition_point(|it| first_end_ns(it) < from_ns)
                        ..parts.partition_point(|it| first_end_ns(it) <= to_ns)
                };
                let at_start = &parts[between(&parts, first_ns - slack_ns, first_ns + slack_ns)];
                let later =
                    &late_parts[between(&late_parts, first_ns + slack_ns + 1, last_ns + slack_ns)];
                let later = later.iter().filter(|(_, it)| it.first_step > whole.first_step);
                let later = later.filter(|(_, it)| it.start_ns > whole.start_ns);
                for &(at, part) in at_start.iter().chain(later) {
                    if part.outer_step_ends_ns()[1] <= last_ns + slack_ns
                        && may_be_cut_from(part, whole)
                        && self.job_of(at) != self.job_of(whole_at)
                    {
                        found.entry(at).or_default().push(whole_at);
                    }
                }
            }
        }
        self.order.iter().filter_map(|at| found.remove_entry(at)).collect()
    }

    /// The jobs that were running throughout `trace`, if it is a table that lacks ranks. Such a table has other
    /// steps than the job that it was exported from, so nothing shows which that is.
    pub fn possible_sources(&self, trace: Index) -> impl Iterator<Item = Index> {
        let part = &self.traces[trace];
        let is_candidate = part.is_table && part.lacks_ranks;
        let earlier = self.order.iter().copied().take_while(move |&at| is_candidate && at != trace);
        earlier.filter(move |&at| {
            let whole = &self.traces[at];
            whole.start_ns <= part.start_ns
                && part.start_ns + part.total_ns <= whole.start_ns + whole.total_ns
                && !whole.lacks_ranks
        })
    }
}

/// With as many steps, `part` must lack some of the start-up or the shut-down.
fn may_be_cut_from(part: &Fingerprint, whole: &Fingerprint) -> bool {
    let lacks_an_end = part.start_ns > whole.start_ns || part.step_ends_ns[1] == part.total_ns;
    part.steps < whole.steps || part.total_ns < whole.total_ns && lacks_an_end
}

#[cfg(test)]
mod tests {
    use super::*;

    fn trace(calls: u64, totals: Option<u64>) -> Fingerprint {
        let (opening, step_ends) = (Some(0), calls);
        Fingerprint { opening, calls: Some(calls), step_ends, totals, ..Fingerprint::default() }
    }

    fn jobs_of(traces: &[Fingerprint]) -> Vec<Index> {
        let jobs = Jobs::new(traces.to_vec(), &Vec::from_iter(0..traces.len() as u64));
        (0..traces.len()).map(|at| jobs.job_of(at)).collect()
    }

    #[test]
    fn the_same_times_are_one_job_unless_hosts_or_other_ranks_differ() {
        let job = trace(1, Some(1));
        let elsewhere = Fingerprint { placement: 9, ..job };
        let other_steps = Fingerprint { step_ends: 9, ..job };
        let all =
            [job, trace(1, Some(2)), trace(2, Some(1)), elsewhere, other_steps, trace(1, None)];
        assert_eq!(jobs_of(&all), [0, 1, 2, 3, 0, 0]);
    }

    #[test]
    fn totals_of_two_releases_do_not_part_a_job_and_the_later_trace_stands_for_it() {
        let new = Fingerprint { total_ns: 1000, ..trace(1, Some(1)) };
        let old =
            Fingerprint { total_ns: 1001, step_ends: 9, totals: Some(2), is_outdated: true, ..new };
        assert_eq!(jobs_of(&[old, new]), [1, 1]);
    }

    #[test]
    fn each_time_of_a_launch_counts_once() {
        let spans = [(0, 40), (50, 10), (70, 30), (90, 10)];
        let part = |(start_ns, total_ns)| {
            let (opening, own) = (None, trace(start_ns as u64, None));
            Fingerprint { start_ns, total_ns, opening, is_recording: true, ..own }
        };
        let jobs = Jobs::new(spans.map(part).to_vec(), &[7; 4]);
        assert_eq!(jobs.beyond_gaps(|a, b| a != b), [(0, vec![2, 1])].into());
    }

    #[test]
    fn a_recording_is_known_by_its_first_calls_and_the_longest_trace_stands_for_it() {
        let cut_off = Fingerprint { is_recording: true, ..trace(1, None) };
        let exported = Fingerprint { total_ns: 5, is_table: true, ..trace(2, Some(2)) };
        assert_eq!(jobs_of(&[cut_off, exported]), [1, 1]);
    }
}

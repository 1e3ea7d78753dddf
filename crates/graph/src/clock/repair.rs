//! Estimates a trace's clocks from a closer survey: first their jumps, and then offsets and drifts.

use super::doubt::breaks_a_meeting;
use super::jumps::{self, Jump};
use super::ties::LEAST_STEP_NS;
use super::{Clock, Evidence, nodes, slack};
use crate::driver::Looks;
use crate::health::Findings;
use crate::read::Reading;
use crate::survey::{Sample, sample_below};
use crate::{BuildError, Survey, SurveySpec};

/// About how many events are sampled, for each rank and at least.
const SAMPLED_EVENTS: (u64, u64) = (64, 1 << 19);

pub(crate) struct Repair {
    /// In the order in which they are taken out.
    jumps: Vec<Jump>,
    /// By rank, when it starts and ends.
    spans: Vec<[i64; 2]>,
    /// By rank, on top of that. It is empty if the jumps explain all.
    estimates: Vec<Clock>,
    slack_ns: i64,
    /// The most by which a call still ends before its cause, if the slack cannot explain that.
    left_ns: Option<i64>,
    /// How many of the trace's calls ended before their causes, and whether that is scaled up from a sample.
    violations: (u64, bool),
    /// Whether all of those are collectives that a member may leave early if it has nothing from some others.
    may_be_right: bool,
}

/// Offsets and drifts, and by how much in all calls still end before their causes.
struct Fit {
    estimates: Vec<Clock>,
    slack_ns: i64,
    broken_ns: i128,
    most_broken_ns: i64,
}

impl Fit {
    fn of(samples: &[Sample], hosts: &[Option<String>], may_be_right: bool) -> Self {
        let evidence = Evidence::for_repair(samples);
        let is_right = may_be_right
            && evidence.violations(&[]).0 == 0
            && !evidence.has_implausible_flights(&[]);
        let estimates = if is_right { None } else { nodes::estimate(&evidence, hosts) };
        let exact = vec![Clock::default(); hosts.len()];
        let clocks = estimates.as_ref().unwrap_or(&exact);
        let early = evidence.early_ends(|rank, ns| clocks[rank as usize].converted(ns));
        let (broken_ns, most_broken_ns) = early.fold((0, 0), |(sum_ns, most_ns), end| {
            (sum_ns + i128::from(end.early_ns), end.early_ns.max(most_ns))
        });
        let slack_ns = slack::slack_ns(&evidence, hosts, clocks);
        Self { estimates: estimates.unwrap_or_default(), slack_ns, broken_ns, most_broken_ns }
    }
}

impl Repair {
    /// `None` if no other clocks make things better.
    pub async fn find(
        workers: &mut impl Looks,
        spec: &SurveySpec,
        survey: &Survey,
    ) -> Result<Option<Self>, BuildError> {
        let sampled = (SAMPLED_EVENTS.0 * survey.ranks.len() as u64).max(SAMPLED_EVENTS.1);
        let sample_below = sample_below(sampled, survey.events().max(survey.messages()));
        let closer = SurveySpec { sample_below, samples_untimed: true, ..spec.clone() };
        let samples = workers.look(&closer).await?.samples;
        let hosts = Vec::from_iter(survey.ranks.iter().map(|rank| rank.host.clone()));
        let spans = Vec::from_iter(survey.ranks.iter().map(|rank| [rank.start_ns, rank.end_ns]));
        let found =
            workers.work_out(move || Self::of((samples, sample_below), &hosts, spans)).await;
        Ok(found
            .map(|it| Self { may_be_right: it.may_be_right && !breaks_a_meeting(survey), ..it }))
    }

    fn of(
        (samples, sample_below): (Vec<Sample>, u64),
        hosts: &[Option<String>],
        spans: Vec<[i64; 2]>,
    ) -> Option<Self> {
        let evidence = Evidence::for_repair(&samples);
        let seen = evidence.violations(&[]).0;
        let may_be_right = seen > 0 && !evidence.has_proof;
        drop(evidence);
        let scaled = u128::from(seen) * u128::from(u64::MAX) / u128::from(sample_below);
        let mut steady = samples.clone();
        let jumps = jumps::take_out(&mut steady, hosts);
        let with_jumps = (!jumps.is_empty()).then(|| (Fit::of(&steady, hosts, true), jumps));
        let is_whole = with_jumps.as_ref().is_some_and(|(fit, _)| fit.broken_ns == 0);
        let without = (!is_whole).then(|| (Fit::of(&samples, hosts, false), Vec::new()));
        let (Fit { estimates, slack_ns, most_broken_ns, .. }, jumps) =
            with_jumps.into_iter().chain(without).min_by_key(|(fit, _)| fit.broken_ns)?;
        let violations = (scaled as u64, sample_below < u64::MAX);
        let moves_any = !estimates.is_empty() || !jumps.is_empty();
        let left_ns = Some(most_broken_ns).filter(|&ns| ns > slack_ns.max(LEAST_STEP_NS));
        moves_any.then_some(Self {
            jumps,
            spans,
            estimates,
            slack_ns,
            left_ns,
            violations,
            may_be_right,
        })
    }

    pub fn apply(&self, reading: &mut Reading) {
        reading.clock_slack_ns = Some(self.left_ns.unwrap_or(self.slack_ns));
        reading.clocks.resize(self.spans.len(), Clock::default());
        let mut spans = self.spans.clone();
        for jump in &self.jumps {
            let span = &mut spans[jump.rank as usize];
            let steady = jump.clock(*span);
            reading.clocks[jump.rank as usize].add_estimate(&steady);
            *span = span.map(|ns| steady.converted(ns));
        }
        for (clock, estimate) in reading.clocks.iter_mut().zip(&self.estimates) {
            clock.add_estimate(estimate);
        }
    }

    pub fn report(&self, findings: &mut Findings) {
        findings.clocks_estimated(
            (&self.jumps, &self.estimates),
            self.violations,
            (self.may_be_right, self.left_ns),
        );
    }
}

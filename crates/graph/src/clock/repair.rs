//! Estimates a trace's clocks from a closer survey: first their jumps, and then offsets and drifts.

use ripplecast_trace::{Nanos, RankId};

use super::doubt::breaks_a_meeting;
use super::jumps::{self, Jump};
use super::least_change::LEAST_JUMP_NS;
use super::nodes::Joined;
use super::ties::{LEAST_STEP_NS, Ties};
use super::{Clock, Evidence, Listed, closer, joint, listing, nodes, possible, slack};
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
    possible_jumps: Vec<(RankId, Nanos)>,
    /// Ranks whose clocks may have jumped, and between which of their readings.
    suspects: Vec<(u32, [i64; 2])>,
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
    fn is_whole(&self) -> bool {
        self.most_broken_ns < LEAST_JUMP_NS
    }

    /// Between sparse samples, a fit can follow a jump by bending its clocks more than any oscillator does.
    fn beats(&self, other: &Self) -> bool {
        let drift = |fit: &Self| {
            fit.estimates.iter().map(|it| it.steepest().drift.abs()).max().unwrap_or(0)
        };
        match other.is_whole() {
            true => self.is_whole() && 2 * drift(self) < drift(other),
            false => self.broken_ns < other.broken_ns,
        }
    }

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
        // A link whose messages turned slower or quicker for good gives the rows of a jump.
        let ties = Ties::of(&Joined::of(&evidence, &Joined::clocks(&evidence, hosts)).evidence());
        let step_ns = ties.largest_lone_step().map_or(0, |step| step.ns.abs());
        let slack_ns = slack::slack_ns(&evidence, hosts, clocks).max(step_ns);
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
        let spans = Vec::from_iter(survey.ranks.iter().map(|rank| [rank.start_ns, rank.end_ns]));
        let listed_spans =
            spans.iter().filter(|_| sample_below == u64::MAX).map(|&span| vec![span]).collect();
        let spec = SurveySpec { sample_below, samples_untimed: true, listed_spans, ..spec.clone() };
        let Survey { samples, listed, .. } = workers.look(&spec).await?;
        let (hosts, own_spans) = (survey.hosts(), spans.clone());
        let first =
            move || (Self::of((&samples, sample_below), listed, &hosts, own_spans), samples);
        let (mut found, mut samples) = workers.work_out(first).await;
        if sample_below < u64::MAX
            && let Some(first) = &found
            && let closer = closer::spans(&first.suspects, &first.on_top_of(Vec::new()), survey)
            && (closer.is_some() || !first.jumps.is_empty())
        {
            let (sampled_spans, parts) = closer.unwrap_or((Vec::new(), 0));
            let (sample_below, listed_spans) =
                (sample_below.saturating_mul(parts), listing::spans(&first.suspects, survey));
            let spec = SurveySpec { sample_below, sampled_spans, listed_spans, ..spec };
            let Survey { samples: more, listed, .. } = workers.look(&spec).await?;
            samples.extend(more);
            samples.sort_unstable();
            samples.dedup();
            let hosts = survey.hosts();
            let again = workers
                .work_out(move || Self::of((&samples, u64::MAX), listed, &hosts, spans))
                .await;
            found =
                found.map(|first| Self { violations: first.violations, ..again.unwrap_or(first) });
        }
        Ok(found
            .map(|it| Self { may_be_right: it.may_be_right && !breaks_a_meeting(survey), ..it }))
    }

    fn of(
        (samples, sample_below): (&[Sample], u64),
        mut listed: Vec<Listed>,
        hosts: &[Option<String>],
        spans: Vec<[i64; 2]>,
    ) -> Option<Self> {
        let evidence = Evidence::for_repair(samples);
        let seen = evidence.violations(&[]).0;
        let may_be_right = seen > 0 && !evidence.has_proof;
        drop(evidence);
        let scaled = u128::from(seen) * u128::from(u64::MAX) / u128::from(sample_below);
        listed.sort_unstable();
        listed.dedup();
        let (mut steady, mut steady_listed) = (samples.to_vec(), listed.clone());
        // Moving whole clocks to excuse one bad timestamp would only spread the error.
        let jumps = if seen == 1 {
            Vec::new()
        } else {
            jumps::take_out((&mut steady, &mut steady_listed), hosts, &spans)
        };
        let mut suspects = Vec::from_iter(jumps.iter().map(|jump| (jump.rank, jump.range)));
        let with_jumps = (!jumps.is_empty()).then(|| (Fit::of(&steady, hosts, true), jumps));
        let (Fit { estimates, slack_ns, most_broken_ns, .. }, jumps) = match with_jumps {
            Some((fit, jumps)) if fit.is_whole() && jumps.iter().any(Jump::is_abrupt) => {
                (fit, jumps)
            }
            // The search allows for less drift than the fit does.
            with_jumps => {
                let plain = Fit::of(samples, hosts, false);
                with_jumps.filter(|(fit, _)| fit.beats(&plain)).unwrap_or((plain, Vec::new()))
            }
        };
        // A clock that bends may be following a jump that the sample does not prove.
        let bends = |rank: &u32| estimates.get(*rank as usize).is_some_and(joint::bends);
        suspects
            .extend((0..spans.len() as u32).filter(bends).map(|rank| (rank, spans[rank as usize])));
        let steady =
            if jumps.is_empty() { (samples, &*listed) } else { (&*steady, &*steady_listed) };
        let mut steady_spans = spans.clone();
        jumps.iter().for_each(|jump| steady_spans[jump.rank as usize][1] -= jump.by_ns);
        let possible_jumps = possible::jumps(steady, (hosts, &steady_spans), &estimates);
        let violations = (scaled as u64, sample_below < u64::MAX);
        let moves_any = !estimates.is_empty() || !jumps.is_empty();
        let left_ns = Some(most_broken_ns).filter(|&ns| ns > slack_ns.max(LEAST_STEP_NS));
        moves_any.then_some(Self {
            jumps,
            possible_jumps,
            suspects,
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
        reading.clocks = self.on_top_of(std::mem::take(&mut reading.clocks));
    }

    fn on_top_of(&self, mut clocks: Vec<Clock>) -> Vec<Clock> {
        clocks.resize(self.spans.len(), Clock::default());
        let mut spans = self.spans.clone();
        for jump in &self.jumps {
            let span = &mut spans[jump.rank as usize];
            let steady = jump.clock(*span);
            clocks[jump.rank as usize].add_estimate(&steady);
            *span = span.map(|ns| steady.converted(ns));
        }
        for (clock, estimate) in clocks.iter_mut().zip(&self.estimates) {
            clock.add_estimate(estimate);
        }
        clocks
    }

    pub fn report(&self, findings: &mut Findings) {
        findings.possible_jumps.clone_from(&self.possible_jumps);
        findings.clocks_estimated(
            (&self.jumps, &self.estimates),
            self.violations,
            (self.may_be_right, self.left_ns),
        );
    }
}

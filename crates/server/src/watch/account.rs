//! Which of a running job's steps have been judged, and what was found in them. It reads no clock.
//!
//! Every kind of analysis is entered here. So a watcher that names its last step gets the faults of all
//! steps since, or word that they were not judged, however they were looked at and however long it was away.

use std::collections::VecDeque;

use ripplecast_api::queries::{Finding, FindingKind};
use ripplecast_api::watch::Trend;
use ripplecast_excerpt::{JUDGED, Progress, by_itself};
use ripplecast_trace::{Nanos, Step};

/// The steps of older faults count as not judged.
const MOST_FAULTS: usize = 64;
/// New comparisons of clocks move a step's end by less.
const SAME_END: Nanos = Nanos(100_000_000);

#[derive(Default)]
pub(super) struct Account {
    /// The first and last number of each run of judged steps, ascending and apart.
    judged: Vec<[u32; 2]>,
    /// Each with the last step of the latest analysis that found it, oldest first.
    faults: VecDeque<(Step, Finding)>,
    /// The last step of the latest fault that was dropped.
    forgotten: Option<u32>,
    /// When the first step ended and when the last judged one did, on the job's clock.
    ends: Option<(Nanos, Nanos)>,
    /// The latest steps that an analysis has passed over, and when.
    passed_over: Option<([u32; 2], Nanos)>,
}

/// Whether the later finding tells all that the earlier did, or goes on with it.
fn supersedes(later: &Finding, earlier: &Finding) -> bool {
    let (first, last) = (earlier.first_step, earlier.last_step);
    let goes_on = matches!(later.kind, FindingKind::Slow | FindingKind::Slowdown);
    (later.kind, &later.ranks, &later.region_path)
        == (earlier.kind, &earlier.ranks, &earlier.region_path)
        && later.first_step <= if goes_on { last } else { first }
        && later.last_step >= last
}

impl Account {
    pub fn add(
        &mut self,
        trend: &Trend,
        (progress, findings): (&Progress, &[Finding]),
        now: Nanos,
    ) {
        let last = trend.judged.last_step;
        let first = trend.before.map_or(0, |before| before.last_step.0.saturating_add(1));
        let ended = progress.members.first().map_or(Nanos::ZERO, |main| main.ended);
        let mut next = self.judged.last().map(|it| it[1].saturating_add(1));
        if let Some((first_ended, until)) = self.ends.replace((progress.first_ended, ended))
            && first_ended.0.abs_diff(progress.first_ended.0) > SAME_END.0 as u64
        {
            // Another loop has become the job's steps.
            *self = Self { ends: self.ends, ..Self::default() };
            next = trend.before.filter(|_| progress.first_ended > until).map(|it| it.first_step.0);
        }
        if let Some(next) = next.filter(|&next| next < first) {
            self.passed_over = Some(([next, first - 1], now));
        }
        self.add_alike([Step(first), last]);
        for fault in findings.iter().filter(|it| it.kind.is_fault() && it.kind != FindingKind::Hang)
        {
            self.faults.retain(|(_, earlier)| !supersedes(fault, earlier));
            self.faults.push_back((last, by_itself(fault.clone())));
        }
        for (Step(last), _) in self.faults.drain(..self.faults.len().saturating_sub(MOST_FAULTS)) {
            self.forgotten = self.forgotten.max(Some(last));
        }
    }

    /// These steps, from the first to the last, were judged or are like some that were.
    pub fn add_alike(&mut self, [Step(first), Step(last)]: [Step; 2]) {
        self.judged.push([first, last]);
        self.judged.sort_unstable();
        self.judged.dedup_by(|later, earlier| {
            let touches = later[0] <= earlier[1].saturating_add(1);
            earlier[1] = if touches { earlier[1].max(later[1]) } else { earlier[1] };
            touches
        });
    }

    /// The runs of steps among these that nothing has judged.
    fn gaps(&self, [mut first, last]: [u32; 2]) -> Vec<[u32; 2]> {
        let mut gaps = Vec::new();
        for run in self.judged.iter().filter(|run| run[0] <= last) {
            gaps.extend((first < run[0]).then(|| [first, run[0] - 1]));
            first = first.max(run[1].saturating_add(1));
        }
        gaps.extend((first <= last).then_some([first, last]));
        gaps
    }

    pub fn first_unjudged(&self, after: Step) -> Step {
        let gaps = self.gaps([after.0.saturating_add(1), u32::MAX]);
        gaps.first().map_or(Step::NONE, |gap| Step(gap[0]))
    }

    /// Those up to `last` that follow the step which a watcher was `shown`, or were passed over in the last half minute.
    pub fn unjudged(&self, shown: Option<Step>, last: Step, now: Nanos) -> Vec<[Step; 2]> {
        let lately = self.passed_over.filter(|(_, at)| now - *at < JUDGED).map(|it| it.0[0]);
        let first = shown.map(|shown| shown.0.saturating_add(1)).into_iter().chain(lately).min();
        let mut gaps = first.map(|first| self.gaps([first, last.0])).unwrap_or_default();
        if let Some((Step(shown), until)) = shown.zip(self.forgotten).filter(|it| it.0.0 < it.1) {
            gaps.retain(|gap| gap[1] > until);
            gaps.insert(0, [shown + 1, until]);
        }
        gaps.into_iter().map(|gap| gap.map(Step)).collect()
    }

    /// The faults that were found after the step which a watcher was `shown`, beside the `current` ones.
    pub fn missed(&self, shown: Step, current: &[Finding]) -> Vec<Finding> {
        let is_missed = |(last, fault): &&(Step, Finding)| {
            *last > shown && !current.iter().any(|it| supersedes(it, fault))
        };
        self.faults.iter().filter(is_missed).map(|it| it.1.clone()).collect()
    }
}

/// Looks skip steps and overlap, owners begin anew, and the watcher is away for any time.
#[test]
fn every_stall_is_shown_to_a_watcher_or_lies_in_steps_that_it_was_told_of() {
    use ripplecast_api::watch::StepSpan;
    use ripplecast_trace::{NodeId, RankId};

    let span = |first, last| StepSpan {
        first_step: Step(first),
        last_step: Step(last),
        mean_step_ns: Nanos(1),
    };
    let stall = |step: u32| {
        let ranks = vec![RankId(step % 3)];
        let mut own = Finding::of_ranks(FindingKind::Stall, ranks, |_| (NodeId(0), "".into()));
        own.set_steps(vec![[step, step]]);
        own
    };
    for seed in 0..500 {
        let (mut rng, is_sound) = (fastrand::Rng::with_seed(seed), seed % 2 == 0);
        let stalls = Vec::from_iter((11..4000).filter(|_| rng.u32(..30) == 0));
        let (mut account, mut last, mut shown) = (Account::default(), 10, Step(10));
        let (mut named, mut told) = (Vec::new(), Vec::new());
        let away = if is_sound { 2 } else { rng.u32(1..60) };
        for look in 0..100 {
            let skipped = if is_sound || rng.bool() { 0 } else { rng.u32(..20) };
            let first = last + 1 + skipped - rng.u32(..10);
            last += skipped + rng.u32(1..20);
            if !is_sound && rng.u32(..40) == 0 {
                account = Account::default();
            }
            let found = stalls.iter().filter(|it| (first..=last).contains(it));
            let found = Vec::from_iter(found.map(|&step| stall(step)));
            let (judged, before) = (span(first, last), Some(span(0, first - 1)));
            let (trend, now) = (Trend { judged, before, history: Vec::new() }, Nanos(look << 33));
            account.add(&trend, (&Progress::default(), &found), now);
            if look == 99 || rng.u32(..away) == 0 {
                let all = account.missed(shown, &found).into_iter().chain(found);
                named.extend(all.map(|it| it.steps[0][0]));
                told.extend(account.unjudged(Some(shown), Step(last), now));
                shown = Step(last);
            }
        }
        let is_told = |step| told.iter().any(|[first, last]| (first.0..=last.0).contains(step));
        for step in stalls.iter().filter(|&&step| step <= last) {
            assert!(named.contains(step) || is_told(step), "seed {seed}, step {step}");
        }
        assert!(!is_sound || told.is_empty(), "seed {seed}: {told:?}");
    }
}

//! The steps that only the longer run has, against its own earlier steps.

use ripplecast_trace::words::{counted, time};
use ripplecast_trace::{Nanos, RankId, Step};
use ripplecast_wire::DiffRest;

use crate::Source;
use crate::answer::nanos;
use crate::summary::{RankTime, Series, TraceSummary};
use crate::thresholds::LISTED_SHARE;
use crate::words::{some_ranks, within};

#[derive(Clone, Debug)]
pub(crate) struct Rest {
    /// OLD or NEW.
    pub side: usize,
    first_step: Option<Step>,
    steps: usize,
    /// What they took beyond the steps that stand in for them.
    pub extra_ns: f64,
    /// Whether that is beyond chance, and as large as a finding.
    pub stands_out: bool,
    /// The region and the ranks that have most of it, if any do.
    place: Option<(String, Vec<u32>)>,
}

impl Rest {
    /// Takes the longer run, once it has been weighed.
    pub(super) fn of(run: &TraceSummary, side: usize, common: usize, chance_ns: f64) -> Self {
        let extra_ns = run.aside_ns;
        let least_ns = (LISTED_SHARE * run.step_count()).min(0.5) * run.mean_step_ns();
        let stands_out = extra_ns.abs() > least_ns.max(chance_ns);
        let own_ns = |time: &RankTime| {
            (time.aside.steady_ns + time.aside.delay_ns) as f64 * extra_ns.signum()
        };
        let most_ns = |series: &Series| series.ranks.iter().map(own_ns).fold(0., f64::max);
        let largest = run.series.iter().max_by_key(|series| most_ns(series) as i64);
        let place = largest.filter(|series| stands_out && 2. * most_ns(series) > extra_ns.abs());
        let place = place.map(|series| {
            let least_ns = most_ns(series) / 2.;
            let ranks = series.ranks.iter().filter(|time| own_ns(time) > least_ns);
            (run.own_paths_of(&series.region).swap_remove(0), ranks.map(|time| time.rank).collect())
        });
        let numbers = run.step_numbers.get(run.group as usize);
        let first_step = numbers.and_then(|numbers| numbers.get(common)).copied().map(Step);
        Self { side, first_step, steps: run.steps_ns.len() - common, extra_ns, stands_out, place }
    }

    pub fn told(&self, run: &TraceSummary, sources: &[Source; 2]) -> DiffRest {
        let [own, other] = [self.side, 1 - self.side].map(|side| &sources[side].trace);
        let (region, ranks) = self.place.clone().unwrap_or_default();
        let text = self.stands_out.then(|| {
            let place = match (&ranks[..], &*region) {
                ([], _) => String::new(),
                (_, "") => format!(", mostly on {}", some_ranks(run, &ranks)),
                _ => format!(", mostly on {}{}", some_ranks(run, &ranks), within(&region)),
            };
            format!(
                "That leaves out the {} that {own} has and {other} lacks. They took {} {} than its like \
                 earlier steps{place}, which would change its mean step by {:+.1}%.",
                counted(self.steps as u64, "step"),
                time(Nanos(self.extra_ns.abs() as i64)),
                if self.extra_ns > 0. { "more" } else { "less" },
                100. * self.extra_ns / run.step_count() / run.mean_step_ns().max(1.),
            )
        });
        DiffRest {
            trace: own.clone(),
            first_step: self.first_step,
            steps: self.steps as u32,
            extra_ns: nanos(self.extra_ns),
            text,
            ranks: ranks.into_iter().map(RankId).collect(),
            region_path: Some(region).filter(|path| !path.is_empty()),
        }
    }
}

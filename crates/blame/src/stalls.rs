//! Unusual steps and waits, found from a run's outline and explained by `why`.

use std::cmp::Reverse;

use ripplecast_trace::{Nanos, RankId};

use crate::answer::{Stall, Stalls, StallsQuery};
use crate::rhythm::median;
use crate::{BlameError, Result, Run, Summary};

const DEFAULT_STALLS: u32 = 10;
const MAX_STALLS: u32 = 100;

impl Summary {
    /// The stalls without their origins. With `regular`, long steps that recur count too.
    fn find_stalls(&self, query: &StallsQuery, regular: bool) -> Result<Stalls> {
        let limit = query.limit.unwrap_or(DEFAULT_STALLS);
        if limit > MAX_STALLS {
            let cause =
                format!("at most {MAX_STALLS} stalls are explained at once; page with offset");
            return Err(BlameError::Invalid(cause));
        }
        let (steps, lengths, waits) =
            (self.step_indices(query.steps)?, &self.lengths, &self.longest_waits);
        let mut stalls = Vec::new();
        for step in steps.clone() {
            let stall = |rank: Option<RankId>, duration_ns: i64, usual_ns: i64| Stall {
                step: self.group().steps[step],
                rank,
                duration_ns: Nanos(duration_ns),
                usual_ns: Nanos(usual_ns),
                excess_ns: Nanos(duration_ns - usual_ns),
                origin: None,
                answer: String::new(),
            };
            let (usual_ns, unusual) = match regular {
                true => (lengths.plain_ns(step), lengths.is_long(step)),
                false => lengths.judge(step),
            };
            if unusual {
                stalls.push(stall(None, lengths.value_ns(step), usual_ns));
            } else if let (usual_ns, true) = waits.judge(step)
                && !lengths.is_long(step)
                && !self.goes_on(step)
            {
                let rank = self.outline.phases[self.group().phase_at(step).index()].longest.rank;
                stalls.push(stall(Some(rank), waits.value_ns(step), usual_ns));
            }
        }
        stalls.sort_by_key(|stall| Reverse(stall.excess_ns));
        let found = stalls.len() as u32;
        let page = stalls.into_iter().skip(query.offset.unwrap_or(0) as usize).take(limit as usize);
        let median_ns = median(steps.map(|step| lengths.value_ns(step))).unwrap_or(0);
        Ok(Stalls { stalls: page.collect(), found, median_step_ns: Nanos(median_ns) })
    }

    /// Whether a step's long wait is only a wave from the step before, travelling on.
    fn goes_on(&self, step: usize) -> bool {
        let (lengths, waits) = (&self.lengths, &self.longest_waits);
        step.checked_sub(1).is_some_and(|before| {
            let lost_ns = lengths.value_ns(before) - lengths.plain_ns(before);
            let carried_ns = (waits.value_ns(before) - waits.plain_ns(before)).max(lost_ns);
            4 * (waits.value_ns(step) - waits.plain_ns(step)) <= 5 * carried_ns
        })
    }

    /// The stalls of a run that cannot be re-simulated. `reason` stands in for each answer.
    pub fn stalls(&self, query: &StallsQuery, reason: &str) -> Result<Stalls> {
        let mut found = self.find_stalls(query, false)?;
        found.stalls.iter_mut().for_each(|stall| reason.clone_into(&mut stall.answer));
        Ok(found)
    }
}

impl Run {
    pub fn stalls(&self, query: &StallsQuery) -> Result<Stalls> {
        let (summary, lengths) = (&self.summary, &self.summary.lengths);
        // Stalls can come at even intervals by chance. Regular work is the same each time.
        let long = summary
            .step_indices(query.steps)?
            .filter(|&step| !lengths.judge(step).1 && lengths.is_long(step));
        let regular = match long.min_by_key(|&step| Reverse(lengths.value_ns(step))) {
            Some(step) => self
                .explain(summary.group().steps[step], None, false)?
                .origin
                .is_some_and(|origin| {
                    2 * origin.gain_ns.0 >= lengths.value_ns(step) - lengths.plain_ns(step)
                }),
            None => false,
        };
        let mut found = summary.find_stalls(query, regular)?;
        for stall in &mut found.stalls {
            let why = self.explain(stall.step, stall.rank, false)?;
            (stall.origin, stall.answer) = (why.origin, why.answer);
        }
        Ok(found)
    }
}

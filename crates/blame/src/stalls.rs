//! Unusual steps and waits, found from a run's outline and explained by `why`.
//!
//! Long steps that are alike are judged by one of them. If nothing overran in it, they are the
//! program's own heavier steps or a loss that all ranks share, and must not bury the stalls.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;

use ripplecast_trace::{Nanos, RankId};
use rustc_hash::FxHashMap;

use crate::answer::{CauseKind, Stall, StallKind, Stalls, StallsQuery, Verdict, Why};
use crate::norm::median;
use crate::rhythm::{Kind, period};
use crate::survey::LEAST_STEPS;
use crate::why::{Elsewhere, Overrun};
use crate::{BlameError, Result, Run, Summary, words};

const DEFAULT_STALLS: u32 = 10;
const MAX_STALLS: u32 = 100;
/// How many kinds of long step, and of long wait, are judged. The steps of others are all listed.
const JUDGED_KINDS: usize = 5;

/// Something to list.
#[derive(Default)]
struct Entry {
    step: usize,
    /// The rank that waited, if it is a wait.
    rank: Option<RankId>,
    overrun: Option<Overrun>,
    /// The answer, if it is not that about the step.
    answer: Option<Box<Why>>,
    duration_ns: i64,
    excess_ns: i64,
    /// Whether it goes after all the others.
    last: bool,
}

impl Entry {
    fn answered(step: usize, why: Why) -> Self {
        let lost_ns =
            why.origin.as_ref().map_or(why.excess_ns, |own| why.excess_ns.min(own.excess_ns));
        let (duration_ns, excess_ns) = (why.duration_ns.0, lost_ns.0);
        Self { step, duration_ns, excess_ns, answer: Some(Box::new(why)), ..Self::default() }
    }
}

impl Summary {
    fn entries(&self, steps: Range<usize>) -> Vec<Entry> {
        let (lengths, waits) = (&self.lengths, &self.longest_waits);
        let entry = |step: usize| {
            let (rank, series) = if lengths.is_long(step) {
                (None, lengths)
            } else if waits.is_long(step) && !self.goes_on(step) {
                (Some(self.outline.phases[self.group().phase_at(step).index()].longest.rank), waits)
            } else {
                return None;
            };
            let (duration_ns, excess_ns) = (series.value_ns(step), series.excess_ns(step));
            Some(Entry { step, rank, duration_ns, excess_ns, ..Entry::default() })
        };
        steps.filter_map(entry).collect()
    }

    /// Whether a step's long wait is only a wave from the step before, travelling on.
    fn goes_on(&self, step: usize) -> bool {
        let (lengths, waits) = (&self.lengths, &self.longest_waits);
        step.checked_sub(1).is_some_and(|before| {
            4 * waits.excess_ns(step) <= 5 * waits.excess_ns(before).max(lengths.excess_ns(before))
        })
    }

    /// Ranks the entries, and gives the page that was asked for with what `explain` says of each.
    fn list(
        &self,
        query: &StallsQuery,
        mut entries: Vec<Entry>,
        mut explain: impl FnMut(&Entry) -> Result<Why>,
    ) -> Result<Stalls> {
        entries.sort_by_key(|entry| (entry.last, Reverse(entry.excess_ns)));
        let page = entries.iter().skip(query.offset.unwrap_or(0) as usize);
        let stall = |entry: &Entry| {
            let Why { verdict, origin, candidates, answer, .. } = explain(entry)?;
            Ok(Stall {
                step: self.group().steps[entry.step],
                kind: match (&entry.overrun, entry.rank) {
                    (Some(_), _) => StallKind::Work,
                    (None, Some(_)) => StallKind::Wait,
                    (None, None) => StallKind::Step,
                },
                rank: entry.rank,
                duration_ns: Nanos(entry.duration_ns),
                usual_ns: Nanos(entry.duration_ns - entry.excess_ns),
                excess_ns: Nanos(entry.excess_ns),
                verdict,
                origin,
                candidates,
                answer,
            })
        };
        let lengths = self.step_indices(query.steps)?.map(|step| self.lengths.value_ns(step));
        Ok(Stalls {
            stalls: page.take(limit(query)?).map(stall).collect::<Result<_>>()?,
            found: entries.len() as u32,
            median_step_ns: Nanos(median(lengths).unwrap_or(0)),
            slow_ranks: Vec::new(),
            notes: Vec::new(),
        })
    }

    /// The stalls of a run that cannot be re-simulated. `reason` stands in for each answer.
    pub fn stalls(&self, query: &StallsQuery, reason: &str) -> Result<Stalls> {
        let why = Why { verdict: Verdict::Undecided, answer: reason.to_owned(), ..Why::default() };
        self.list(query, self.entries(self.step_indices(query.steps)?), |_| Ok(why.clone()))
    }
}

fn limit(query: &StallsQuery) -> Result<usize> {
    match query.limit.unwrap_or(DEFAULT_STALLS) {
        limit @ ..=MAX_STALLS => Ok(limit as usize),
        _ => Err(BlameError::Invalid(format!(
            "at most {MAX_STALLS} stalls are explained at once; page with offset"
        ))),
    }
}

/// The entries of one question, with the answers found so far.
struct Listing<'a> {
    run: &'a Run,
    entries: Vec<Entry>,
    answers: FxHashMap<(usize, Option<RankId>), Why>,
    notes: Vec<String>,
}

impl Run {
    pub fn stalls(&self, query: &StallsQuery) -> Result<Stalls> {
        limit(query)?;
        let (summary, steps) = (&*self.summary, self.summary.step_indices(query.steps)?);
        let (entries, (answers, notes)) = (summary.entries(steps.clone()), Default::default());
        let mut listing = Listing { run: self, entries, answers, notes };
        listing.judge_first_step()?;
        for (series, waits) in [(&summary.lengths, false), (&summary.longest_waits, true)] {
            let mut kinds: Vec<_> = series.kinds.iter().collect();
            kinds.sort_by_key(|kind| {
                Reverse(kind.steps.len() as i64 * series.excess_ns(kind.steps[0]))
            });
            for kind in kinds.into_iter().take(JUDGED_KINDS) {
                listing.judge(kind, waits)?;
            }
        }
        listing.judge_lone_steps()?;
        listing.add_overruns(steps.clone())?;
        listing.add_other_groups(steps.clone())?;
        if listing.entries.iter().all(|entry| entry.step == 0) {
            listing.add_hidden_loss(steps)?;
        }
        if query.steps.is_none()
            && let Some(piece) = self.long_in_shut_down()?
        {
            listing.notes.push(words::long_shut_down(piece.rank(), Nanos(piece.length_ns())));
        }
        let entries = std::mem::take(&mut listing.entries);
        let found =
            summary.list(query, entries, |entry| match (&entry.overrun, &entry.answer) {
                (Some(overrun), _) => self.explain_overrun(overrun),
                (_, Some(why)) => Ok(Why::clone(why)),
                _ => listing.explain(entry.step, entry.rank),
            })?;
        let slow_ranks = self.always_slow(true)?;
        let notes =
            words::always_slow(&slow_ranks).map(|text| format!("Throughout the run, {text}."));
        Ok(Stalls { notes: notes.into_iter().chain(listing.notes).collect(), slow_ranks, ..found })
    }
}

impl Listing<'_> {
    fn explain(&mut self, step: usize, rank: Option<RankId>) -> Result<Why> {
        if let Some(known) = self.answers.get(&(step, rank)) {
            return Ok(known.clone());
        }
        let why = self.run.explain(self.run.summary.group().steps[step], rank, false)?;
        Ok(self.answers.entry((step, rank)).or_insert(why).clone())
    }

    /// The first step also holds the time in which caches warm and a pipeline fills, which is no stall.
    fn judge_first_step(&mut self) -> Result<()> {
        let Some(&Entry { step: 0, rank: None, .. }) = self.entries.first() else { return Ok(()) };
        let why = self.explain(0, None)?;
        if why.is_mostly(CauseKind::OneAfterAnother) {
            self.entries.remove(0);
        } else if let Some(origin) = &why.origin {
            self.entries[0].excess_ns = why.excess_ns.min(origin.excess_ns).0;
            // Without marks it holds start-up too, which must not hide a stall.
            self.entries.extend(self.run.explain_rest(&why)?.map(|rest| Entry::answered(0, rest)));
        } else {
            self.entries[0].last = why.verdict != Verdict::Undecided;
        }
        Ok(())
    }

    /// Sets aside the steps, or waits, of a kind in whose typical member nothing overran.
    fn judge(&mut self, kind: &Kind, of_waits: bool) -> Result<()> {
        let summary = &*self.run.summary;
        let (lengths, waits) = (&summary.lengths, &summary.longest_waits);
        let is_member = |entry: &Entry| {
            entry.rank.is_some() == of_waits && kind.steps.binary_search(&entry.step).is_ok()
        };
        let mut members: Vec<_> = self.entries.iter().filter(|entry| is_member(entry)).collect();
        members.sort_by_key(|entry| (waits.value_ns(entry.step), entry.step));
        let Some(&&Entry { step, rank, excess_ns, .. }) =
            members.get(members.len().saturating_sub(1) / 2)
        else {
            return Ok(());
        };
        let why = self.explain(step, rank)?;
        if matches!(why.verdict, Verdict::Origin | Verdict::Undecided) {
            return Ok(());
        }
        // A stall can be as long as the kind by chance, but then someone waits for it.
        let is_aside = |entry: &Entry| {
            let waited_ns = waits.value_ns(entry.step) - waits.value_ns(step);
            let is_alike = entry.excess_ns < 2 * excess_ns && 2 * waited_ns < entry.excess_ns;
            is_member(entry) && (is_alike || lengths.is_faint(entry.step))
        };
        let aside = self.entries.iter().filter(|entry| is_aside(entry));
        let numbers: Vec<_> = aside.map(|entry| summary.group().steps[entry.step].0).collect();
        let lost = !of_waits
            && why.verdict == Verdict::NoSingleOrigin
            && (!lengths.is_faint(step) || why.is_mostly(CauseKind::SlowTransfers))
            && ![CauseKind::MoreWork, CauseKind::OneAfterAnother]
                .iter()
                .any(|&own| why.is_mostly(own));
        if !of_waits && why.verdict != Verdict::Healthy {
            self.notes.push(words::alike_steps(&numbers, period(&numbers), &why, lost));
        }
        let stays = |entry: &Entry| lost && entry.step == step;
        self.entries.retain(|entry| stays(entry) || !is_aside(entry));
        self.entries.iter_mut().filter(|entry| stays(entry)).for_each(|entry| entry.last = true);
        Ok(())
    }

    /// Sets aside those of the worst steps that are like no others and only had more work, such as
    /// one whose ranks were out of step after a stall. They stay if no worse one has an origin.
    fn judge_lone_steps(&mut self) -> Result<()> {
        let steps = self.entries.iter().filter(|own| own.rank.is_none() && own.answer.is_none());
        let mut steps: Vec<_> = steps.map(|own| (Reverse(own.excess_ns), own.step)).collect();
        steps.sort_unstable();
        let mut has_origin = false;
        for (_, step) in steps.into_iter().take(DEFAULT_STALLS as usize) {
            let why = self.explain(step, None)?;
            has_origin |= why.origin.is_some();
            if has_origin && why.is_mostly(CauseKind::MoreWork) {
                self.entries.retain(|own| own.step != step);
                self.notes.push(words::heavier_step(&why));
            }
        }
        Ok(())
    }

    /// Before a run is called clean, its longest step and a longish one are asked about.
    fn add_hidden_loss(&mut self, steps: Range<usize>) -> Result<()> {
        let summary = &*self.run.summary;
        let mut steps: Vec<_> = steps.filter(|&step| step > 0).collect();
        steps.sort_by_key(|&step| Reverse(summary.lengths.value_ns(step)));
        for &step in [0, steps.len() / 4].iter().filter_map(|&at| steps.get(at)) {
            if summary.quicker_than(step).is_none() {
                break;
            }
            let why = self.explain(step, None)?;
            let in_calls = why.causes.iter().filter(|own| own.kind == CauseKind::SlowTransfers);
            let lost_ns: i64 = in_calls.map(|own| own.excess_ns.0).sum();
            if matches!(why.verdict, Verdict::Origin | Verdict::Undecided)
                || lost_ns >= summary.least_hidden_ns(step)
            {
                self.entries.push(Entry { last: true, ..Entry::answered(step, why) });
                break;
            }
        }
        Ok(())
    }

    fn add_other_groups(&mut self, steps: Range<usize>) -> Result<()> {
        for Elsewhere { step, mut why } in self.run.elsewhere(steps, false)? {
            let mut overruns = self.entries.iter().flat_map(|entry| &entry.overrun);
            if !overruns.any(|overrun| overrun.is_in(&why)) {
                why.answer = format!("In another group, s{}", &why.answer[1..]);
                self.entries.push(Entry::answered(step, why));
            }
        }
        Ok(())
    }

    fn add_overruns(&mut self, steps: Range<usize>) -> Result<()> {
        let mut overruns = self.run.overruns(steps.clone())?;
        let few = self.run.summary.group().steps.len() < LEAST_STEPS;
        let mut asked: BTreeSet<_> = overruns.iter().map(Overrun::step).collect();
        asked.extend(steps.filter(|_| few));
        for step in asked {
            if let Some(listed) = self.entries.iter().find(|entry| entry.step == step) {
                let why = self.explain(step, listed.rank)?;
                overruns.retain(|overrun| !overrun.is_in(&why));
            } else if few && overruns.iter().all(|overrun| overrun.step() != step) {
                // A scenario's noise, or a rank's many small losses, are no one long piece.
                let why = self.explain(step, None)?;
                let (duration_ns, excess_ns) = (why.duration_ns.0, why.excess_ns.0);
                let entry = Entry { step, duration_ns, excess_ns, ..Entry::default() };
                self.entries.extend(why.origin.map(|_| entry));
            }
        }
        self.entries.extend(overruns.into_iter().map(|overrun| Entry {
            step: overrun.step(),
            duration_ns: overrun.length_ns(),
            excess_ns: overrun.excess_ns(),
            overrun: Some(overrun),
            ..Entry::default()
        }));
        if self.run.survey()?.sampled {
            let note = "Some ranks have too few steps to compare, and only a part of their time \
                        was searched for stalls.";
            self.notes.push(note.to_owned());
        }
        Ok(())
    }
}

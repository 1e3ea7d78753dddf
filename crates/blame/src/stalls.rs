//! `stalls`: the steps that lost time by the books, worst first, each with what `why` says of it.
//!
//! A step's loss is what a replay without the books' incidents takes off it. Long steps that no rank
//! stalled in are listed as one, or only noted, so that they bury no stall. Where the books lack
//! a scenario's noise, steps go by their lengths.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ripplecast_sim::Activity;
use ripplecast_trace::{Nanos, RankId};

use crate::answer::{CauseKind, Stall, StallKind, Stalls, StallsQuery, Verdict, Why};
use crate::books::Books;
use crate::excess::{Overrun, Speciality};
use crate::rhythm::least_ns;
use crate::stats::{median_ns, period};
use crate::thresholds::{FEWEST, OTHER_KIND, SLOW_GAP};
use crate::why::Incident;
use crate::{BlameError, Result, Run, Summary, words};

const DEFAULT_STALLS: u32 = 10;
const MAX_STALLS: u32 = 100;
/// So many sorts of long step are judged, and so many overruns that lie in no step of the group.
const JUDGED_SORTS: usize = 5;
const MOST_OVERRUNS: usize = 32;
/// So many steps that only an earlier stall can have lengthened are asked about.
const MOST_ECHOES: usize = 32;

/// Something to list.
#[derive(Clone, Default)]
struct Entry {
    step: usize,
    /// The rank that waited, if it is a wait.
    rank: Option<RankId>,
    /// The answer, if it is about one piece of work.
    work: Option<Box<Why>>,
    excess_ns: i64,
    /// The long steps that it stands for, if no rank stalled in them.
    alike: Vec<usize>,
    is_last: bool,
}

#[derive(Default)]
struct Listing {
    entries: Vec<Entry>,
    answers: BTreeMap<(usize, Option<RankId>), Why>,
    notes: Vec<String>,
}

fn limit(query: &StallsQuery) -> Result<usize> {
    match query.limit.unwrap_or(DEFAULT_STALLS) {
        limit @ ..=MAX_STALLS => Ok(limit as usize),
        _ => Err(BlameError::Invalid(format!(
            "at most {MAX_STALLS} stalls are explained at once; page with offset"
        ))),
    }
}

/// Ranks the entries, and gives those that were asked for.
fn page<'a>(
    entries: &'a mut [Entry],
    query: &StallsQuery,
) -> Result<impl Iterator<Item = &'a Entry> + use<'a>> {
    entries.sort_by_key(|own| (own.is_last, own.rank.is_some(), Reverse(own.excess_ns)));
    Ok(entries.iter().skip(query.offset.unwrap_or(0) as usize).take(limit(query)?))
}

impl Summary {
    fn long_step(&self, step: usize) -> Entry {
        Entry { step, excess_ns: self.lengths.excess_ns(step).max(0), ..Entry::default() }
    }

    /// Gives the page that was asked for with what `explain` says of each entry.
    fn list(
        &self,
        query: &StallsQuery,
        mut entries: Vec<Entry>,
        mut explain: impl FnMut(&Entry) -> Result<Why>,
    ) -> Result<Stalls> {
        let (found, page) = (entries.len() as u32, page(&mut entries, query)?);
        let stall = |entry: &Entry| {
            let Why { verdict, origin, candidates, answer, duration_ns, .. } = explain(entry)?;
            let (kind, duration_ns) = match (&entry.work, entry.rank) {
                (Some(_), _) => (StallKind::Work, duration_ns),
                (None, Some(_)) => (StallKind::Wait, duration_ns),
                (None, None) => (StallKind::Step, Nanos(self.lengths.value_ns(entry.step))),
            };
            let (step, excess_ns) =
                (self.group().steps[entry.step], Nanos(entry.excess_ns).min(duration_ns));
            let usual_ns = duration_ns - excess_ns;
            Ok(Stall {
                step,
                kind,
                rank: entry.rank,
                duration_ns,
                usual_ns,
                excess_ns,
                verdict,
                origin,
                candidates,
                answer,
            })
        };
        let lengths = self.step_indices(query.steps)?.map(|step| self.lengths.value_ns(step));
        Ok(Stalls {
            stalls: page.map(stall).collect::<Result<_>>()?,
            found,
            median_step_ns: Nanos(median_ns(lengths)),
            slow_ranks: Vec::new(),
            notes: Vec::new(),
        })
    }

    /// The stalls of a run that cannot be re-simulated. `reason` stands in for each answer.
    pub fn stalls(&self, query: &StallsQuery, reason: &str) -> Result<Stalls> {
        let why = Why { verdict: Verdict::Undecided, answer: reason.to_owned(), ..Why::default() };
        let long = self.step_indices(query.steps)?.filter(|&step| self.lengths.is_long(step));
        self.list(query, long.map(|step| self.long_step(step)).collect(), |_| Ok(why.clone()))
    }
}

impl Run {
    pub fn stalls(&self, query: &StallsQuery) -> Result<Stalls> {
        limit(query)?;
        let (summary, steps) = (&*self.summary, self.summary.step_indices(query.steps)?);
        let books = self.books()?;
        let mut listing = self.listing(&books, steps.clone())?;
        self.add_overruns(&books, &mut listing, steps)?;
        let entries = std::mem::take(&mut listing.entries);
        let found = summary.list(query, entries, |entry| listing.explain(self, entry))?;
        let slow_ranks = summary.always_slow(&books);
        let slow =
            words::always_slow(&slow_ranks).map(|text| format!("Throughout the run, {text}."));
        let shut_down = if query.steps.is_none() { self.long_in_shut_down()? } else { None };
        let notes =
            slow.into_iter().chain(listing.notes).chain(shut_down).chain(books.note()).collect();
        Ok(Stalls { notes, slow_ranks, ..found })
    }

    /// Those of some steps that an entry of `stalls` is about, or stands for.
    pub(crate) fn stalled_steps(&self, steps: Range<usize>) -> Result<BTreeSet<usize>> {
        let entries = self.listing(&*self.books()?, steps)?.entries.into_iter();
        Ok(entries
            .filter(|own| own.rank.is_none())
            .flat_map(|own| own.alike.into_iter().chain([own.step]))
            .collect())
    }

    fn listing(&self, books: &Books, steps: Range<usize>) -> Result<Listing> {
        let (summary, group, mut listing) =
            (&*self.summary, self.summary.group(), Listing::default());
        let (lengths, has_steps) = (&summary.lengths, group.steps.len() >= FEWEST);
        let replay = has_steps.then(|| self.without_incidents(books)).transpose()?;
        let (notable_ns, mut network, mut long) =
            (books.notable_ns(lengths.usual_ns), Vec::new(), Vec::new());
        let longest = |step: usize| summary.outline.phases[group.phase_at(step).index()].longest;
        let usual_wait_ns = median_ns((0..group.steps.len()).map(|step| longest(step).length.0));
        let (mut absorbed, mut echoes) = (Vec::new(), Vec::new());
        for step in steps.clone() {
            let phase = group.phase_at(step);
            let lost_ns = |phase| replay.as_ref().map_or(0, |own| own.lost_ns(self, phase));
            let (own_ns, waited_ns) = (lost_ns(phase), longest(step).length.0 - usual_wait_ns);
            let is_raised = own_ns >= least_ns(lengths.usual_ns) || waited_ns >= notable_ns;
            let excess_ns = lengths.excess_ns(step);
            let all = if (is_raised || excess_ns >= notable_ns) && replay.is_some() {
                Incident::all_in(books, phase)
            } else {
                BTreeMap::new()
            };
            let worst = all.iter().max_by_key(|own| own.1.size_ns());
            let (owner, size_ns) = worst.map_or((None, 0), |(owner, own)| (*owner, own.size_ns()));
            let recurs = owner.is_some_and(|rank| books.stands_out(rank))
                && own_ns >= least_ns(lengths.usual_ns);
            let is_network = worst.is_some_and(|(_, own)| {
                // Slow calls add up along a chain of ranks, to more than any one of those lost.
                (2 * size_ns >= own_ns || all.values().all(Incident::is_in_calls))
                    && books.is_network(self, phase, owner, own)
            });
            let stall_ns = all.values().map(|own| own.outside_calls_ns().min(own.size_ns())).max();
            let shows = stall_ns.filter(|&ns| has_steps && books.shows_in(ns, step, summary));
            if let Some(ns) = shows.filter(|_| own_ns < notable_ns) {
                listing.entries.push(Entry {
                    step,
                    excess_ns: ns.min(excess_ns),
                    ..Entry::default()
                });
            } else if is_network && own_ns >= least_ns(lengths.usual_ns) {
                // An earlier stall may have come through with those calls.
                let entry = Entry { step, excess_ns: own_ns, ..Entry::default() };
                if 2 * size_ns < own_ns
                    && lengths.is_over(step, notable_ns)
                    && books.has_stall_before(self, phase, excess_ns / 2)
                    && listing.explain(self, &entry)?.verdict == Verdict::Origin
                {
                    listing.entries.push(entry);
                } else {
                    network.extend((step > 0).then_some(step));
                }
            } else if own_ns >= notable_ns || recurs && 2 * size_ns >= own_ns {
                let is_echo = all.is_empty() && !lengths.is_over(step, notable_ns);
                let entries = if is_echo { &mut echoes } else { &mut listing.entries };
                entries.push(Entry { step, excess_ns: own_ns, ..Entry::default() });
            } else if lengths.is_over(step, notable_ns) {
                long.push(step);
            } else if !is_network
                // It cost no step anything, so it must be more than any machine's hiccup.
                && size_ns >= crate::rhythm::notable_ns(lengths.usual_ns)
                && 2 * waited_ns >= size_ns
                && 2 * lost_ns(group.phase_at(step + 1)) < size_ns
            {
                let rank = Some(longest(step).rank);
                listing.entries.push(Entry {
                    step,
                    rank,
                    excess_ns: size_ns.min(waited_ns),
                    ..Entry::default()
                });
            } else if has_steps && summary.plan.clocks_are_estimated {
                let own = books.overruns_in(phase).filter(|own| !own.is_ordinary);
                let own = own.filter(|own| own.activity == Activity::Compute);
                let most_ns = own.map(|own| own.excess_ns as i64).max();
                absorbed.extend(most_ns.filter(|&ns| ns >= notable_ns).map(|ns| (ns, step)));
            }
        }
        listing.add_echoes(self, echoes)?;
        // The slack that seems to absorb a stall is an estimate too, where the clocks are.
        absorbed.sort_by_key(|own| Reverse(own.0));
        for (_, step) in absorbed.into_iter().take(JUDGED_SORTS) {
            let entry = Entry { is_last: true, ..summary.long_step(step) };
            if listing.explain(self, &entry)?.verdict == Verdict::Undecided {
                listing.entries.push(entry);
            }
        }
        listing.drop_outweighed(self, books)?;
        // Slow calls are judged by the middle one of the steps that they made longer than usual. The
        // longest may have more work too.
        network.sort_by_key(|&step| Reverse(lengths.excess_ns(step)));
        match (network.partition_point(|&step| lengths.excess_ns(step) > 0), network.len()) {
            (0, _) => network.clear(),
            (longer, all) => network.swap(longer / 2, all / 2),
        }
        long.sort_by_key(|&step| Reverse(lengths.excess_ns(step)));
        let is_alike = |&a: &usize, &b: &usize| {
            (lengths.excess_ns(a) as f32) < OTHER_KIND.sqrt() * lengths.excess_ns(b) as f32
        };
        let is_known = replay.is_some() && self.replayer.scenario().jitter.is_empty();
        for (at, sort) in [&network[..]].into_iter().chain(long.chunk_by(is_alike)).enumerate() {
            // Some step of many is the longest, and by a little, with nothing wrong.
            let is_slight = |&step: &usize| {
                lengths.excess_ns(step)
                    < crate::rhythm::notable_ns(lengths.usual_ns)
                        .max(2 * least_ns(lengths.usual_ns))
            };
            if is_known && at > 0 && sort.len() < FEWEST && sort.iter().all(is_slight) {
                continue;
            } else if !sort.is_empty()
                && at <= JUDGED_SORTS
                && (is_known || sort.len() >= FEWEST || sort[0] == 0)
            {
                listing.judge(self, sort, is_known)?;
            } else if !is_known {
                listing.entries.extend(sort.iter().map(|&step| summary.long_step(step)));
            }
        }
        // A heavier stage among the group's own ranks holds up every step, so that none stands out.
        let is_heavier = |own: &Speciality| {
            own.region.is_none()
                && summary.plan.group_of(own.ranks[0]) == group
                && own.beyond() > f64::from(SLOW_GAP)
        };
        if is_known
            && listing.entries.is_empty()
            && books.excess.specialities.iter().any(is_heavier)
        {
            listing.judge(self, &Vec::from_iter(steps), is_known)?;
        }
        Ok(listing)
    }

    /// Adds those that lie in no step of the group, or in a farm, unless a listed step has them already.
    fn add_overruns(
        &self,
        books: &Books,
        listing: &mut Listing,
        steps: Range<usize>,
    ) -> Result<()> {
        let (group, usual_ns) = (self.summary.group(), self.summary.lengths.usual_ns);
        let has_steps = group.steps.len() >= FEWEST;
        let is_elsewhere = |own: &&Overrun| {
            let is_in_steps = has_steps
                && group.step_index(own.phase).is_some()
                && books.excess.farm_of(own.rank).is_none();
            let is_large = !has_steps || own.excess_ns as i64 >= books.notable_ns(usual_ns);
            // Where others' calls are held too, the stall is their owner's.
            !is_in_steps
                && is_large
                && own.owner == Some(own.rank)
                && (own.activity != Activity::Calls || group.phases().contains(&own.phase))
        };
        let mut long = Vec::from_iter(books.excess.faults().0.filter(is_elsewhere));
        long.sort_by_key(|own| Reverse(own.excess_ns as i64));
        let mut worst = listing.entries.clone();
        worst.sort_by_key(|own| Reverse(own.excess_ns));
        let mut known = Vec::new();
        let first = worst.iter().take(if long.is_empty() { 0 } else { DEFAULT_STALLS as usize });
        for entry in first {
            known.push(listing.explain(self, entry)?);
        }
        let is_cut_short = worst.len() > known.len();
        for own in long.into_iter().take(if has_steps { JUDGED_SORTS } else { MOST_OVERRUNS }) {
            let is_it = |why: &Why| {
                let is_again = |it: &crate::answer::Origin| is_cut_short && it.recurrence.is_some();
                why.origin.as_ref().is_some_and(|it| it.rank == own.rank && is_again(it))
            };
            let Some(why) = self.explain_overrun(books, own)?.filter(|_| !known.iter().any(is_it))
            else {
                continue;
            };
            let is_in = |other: &Why| {
                other
                    .removal
                    .iter()
                    .any(|it| why.removal.first().map(|own| own.place()) == Some(it.place()))
            };
            let step = group.steps.partition_point(|&step| step < why.step);
            if steps.contains(&step) && !known.iter().any(is_in) {
                known.push(why.clone());
                listing.entries.push(Entry {
                    step,
                    excess_ns: why.excess_ns.0,
                    work: Some(Box::new(why)),
                    ..Entry::default()
                });
            }
        }
        Ok(())
    }
}

impl Listing {
    fn explain(&mut self, run: &Run, entry: &Entry) -> Result<Why> {
        let (key, step) = ((entry.step, entry.rank), run.summary.group().steps[entry.step]);
        if let Some(why) = entry.work.as_deref().or(self.answers.get(&key)) {
            return Ok(why.clone());
        }
        let why = run.explain(step, entry.rank, false)?;
        Ok(self.answers.entry(key).or_insert(why).clone())
    }

    /// Steps that are not long and have no incident, yet are shorter in the replay. Without a stall
    /// other ranks end the later steps, which moves those a little. A healthy one shows how much.
    fn add_echoes(&mut self, run: &Run, mut echoes: Vec<Entry>) -> Result<()> {
        echoes.sort_by_key(|own| Reverse(own.excess_ns));
        for (at, own) in echoes.into_iter().enumerate() {
            if at < MOST_ECHOES && self.explain(run, &own)?.verdict == Verdict::Healthy {
                break;
            }
            self.entries.push(own);
        }
        Ok(())
    }

    /// Drops the steps that lost little beside what the ranks that are always slow cost each, and in
    /// which `why` therefore sees no stall.
    fn drop_outweighed(&mut self, run: &Run, books: &Books) -> Result<()> {
        let slow_ns = run.summary.always_slow(books).first().map_or(0, |own| own.excess_ns.0);
        let lengths = &run.summary.lengths;
        // They cost a step with more work so much more.
        let weight_ns = |own: &Entry| {
            let work =
                (lengths.value_ns(own.step) - own.excess_ns) as f64 / lengths.usual_ns as f64;
            (own.excess_ns as f64 / work.max(1.)) as i64
        };
        let group = run.summary.group();
        for own in std::mem::take(&mut self.entries) {
            // An origin must give back half of what slow ranks cost the path, and they may not be on it.
            if slow_ns > 0 && weight_ns(&own) < 2 * slow_ns {
                let key = (group.phase_at(own.step), own.rank);
                let known = books.outweighed.lock().get(&key).copied();
                let is_outweighed = match known {
                    Some(known) => known,
                    None => {
                        let why = run.explain(group.steps[own.step], own.rank, false)?;
                        why.verdict == Verdict::AlwaysSlow
                    }
                };
                books.outweighed.lock().insert(key, is_outweighed);
                if is_outweighed {
                    continue;
                }
            }
            self.entries.push(own);
        }
        self.entries.sort_by_key(|own| own.step);
        Ok(())
    }

    /// Judges steps of one sort by a typical one. `is_known` if the books have all their incidents.
    fn judge(&mut self, run: &Run, sort: &[usize], is_known: bool) -> Result<()> {
        let (summary, mut alike) = (&*run.summary, sort.to_vec());
        let mut entry = summary.long_step(sort[sort.len() / 2]);
        if self.explain(run, &entry)?.verdict == Verdict::Healthy {
            let worst = sort.iter().max_by_key(|&&step| summary.lengths.excess_ns(step));
            entry = summary.long_step(*worst.unwrap_or(&entry.step));
        }
        let why = self.explain(run, &entry)?;
        if why.verdict == Verdict::Origin || !is_known && why.verdict == Verdict::Undecided {
            self.entries.extend(sort.iter().map(|&step| summary.long_step(step)));
        } else if why.verdict == Verdict::NoSingleOrigin && sort != [0] {
            // A pipeline fills only once. If it does again, its stages have ceased to overlap.
            let is_lost = why.causes.first().is_none_or(|own| {
                own.kind != CauseKind::MoreWork
                    && (own.kind != CauseKind::OneAfterAnother || !sort.contains(&0))
            });
            alike.sort_unstable();
            let numbers = Vec::from_iter(alike.iter().map(|&step| summary.group().steps[step].0));
            self.notes.push(words::alike_steps(&numbers, period(&numbers), &why, is_lost));
            self.entries.extend(is_lost.then_some(Entry {
                is_last: why.causes.first().is_some_and(|own| own.kind != CauseKind::SlowTransfers),
                alike,
                ..entry
            }));
        }
        Ok(())
    }
}

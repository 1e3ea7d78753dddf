//! Follows the critical path back from a step or a wait, looks each piece up in the books, and
//! simulates the run without each incident that it meets. The origin is the one that gives most back.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ripplecast_sim::{Activity, Shortening};
use ripplecast_tile::{Phase, RegionId};
use ripplecast_trace::{Op, RankId};

use super::suspect::{Finding, Incident, activity_of, work_ns};
use super::target::Target;
use super::trial;
use crate::answer::{Cause, OriginKind};
use crate::books::Books;
use crate::excess::Overrun;
use crate::path::{Leg, Path, Piece};
use crate::rhythm::{least_ns, notable_ns};
use crate::stats::quantile;
use crate::thresholds::{FEWEST, ONE_REGION, UNTOLD_WAIT_NS};
use crate::{Result, Run};

/// A path is followed through so many events of the step, and then so many before it. A long wait
/// is followed further, since a wave can travel for hundreds of steps.
const PATH_EVENTS: u64 = 12_000_000;
const WAVE_EVENTS: u64 = 400_000_000;
const EARLIER_STEPS: u32 = 16;
/// A pause between polls may be so many times the stall that set it off.
const ECHO: i64 = 32;
/// So many incidents are priced in each part of the path.
const MOST_TRIED: usize = 4;
/// So many others in an incident's step are looked up, to see whether they came at the same time.
const MOST_LOCATED: usize = 128;

/// Some excess on the path, with the piece that has most of it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Share {
    pub ns: i64,
    pub pieces: u32,
    pub longest: (i64, Piece),
}

/// What a piece's excess is booked as.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Heading {
    /// By its owner and phase, and without steps by its overrun's place among the phase's.
    Incident(Option<RankId>, Phase, Option<usize>),
    Noise(RankId),
    /// Polling loops that ended later than usual after their messages came.
    Overslept,
    AlwaysSlow(RankId),
    Uneven(RankId, RegionId),
    /// By its place among the books' specialities.
    Bottleneck(usize),
}

pub(super) type Shares = BTreeMap<Heading, Share>;

pub(super) struct Search<'a> {
    pub run: &'a Run,
    pub target: &'a Target,
    pub books: Arc<Books>,
    /// The path within the target's span, latest first, and whether it is all of it.
    pub path: Vec<Piece>,
    pub is_whole: bool,
    pub shares: Shares,
    /// The headings that have been priced.
    seen: BTreeSet<Heading>,
    /// The best first.
    pub tried: Vec<Finding>,
    /// The calls that were slow, if that was so in the steps around too.
    pub network: Vec<Share>,
    /// By how much polling loops overslept on the path before the span.
    overslept_ns: i64,
    pub notes: Vec<String>,
}

/// The path through some legs, the longest first, until it has taken [`PATH_EVENTS`].
pub(super) fn follow(run: &Run, legs: &[Leg]) -> Result<(Vec<Piece>, bool)> {
    let (mut legs, mut pieces, mut events) = (Vec::from_iter(legs), Vec::new(), 0);
    legs.sort_by_key(|leg| Reverse(leg.length_ns()));
    for leg in legs {
        let mut path = Path::new(run, leg.anchor)?;
        let most = PATH_EVENTS.max(path.events);
        while events + path.events <= most
            && let Some(piece) = path.back_to(leg.span_ns.start)?
        {
            pieces.push(piece);
        }
        events += path.events;
        if events > most {
            break;
        }
    }
    pieces.sort_by_key(|piece| Reverse(piece.end_ns));
    // A pause between two polls is waiting that the graph could not link, and nobody's work.
    let is_poll = |at: usize| {
        pieces.get(at).is_some_and(|own| !own.gap && matches!(own.op, Op::Test | Op::Probe))
    };
    let is_pause =
        |at: usize| pieces[at].is_compute() && is_poll(at.wrapping_sub(1)) && is_poll(at + 1);
    let pieces = (0..pieces.len()).filter(|&at| !is_pause(at)).map(|at| pieces[at]).collect();
    Ok((pieces, events <= PATH_EVENTS))
}

impl<'a> Search<'a> {
    pub fn new(run: &'a Run, target: &'a Target) -> Result<Self> {
        let (path, is_whole) = follow(run, &target.legs)?;
        let books = run.books()?;
        let (shares, seen, tried, network, overslept_ns, notes) = Default::default();
        let mut search = Self {
            run,
            target,
            books,
            path,
            is_whole,
            shares,
            seen,
            tried,
            network,
            overslept_ns,
            notes,
        };
        search.shares = search.look_up(&search.path)?;
        search.try_all(&search.shares.clone())?;
        let best_ns = search.tried.first().map_or(0, |own| own.gain_ns);
        let known_ns = search
            .shares
            .iter()
            .filter(|own| {
                // Others' ordinary work may be waited for only because it began late.
                !matches!(
                    own.0,
                    Heading::Incident(..) | Heading::Overslept | Heading::Bottleneck(_)
                )
            })
            .map(|own| own.1.ns);
        if target.excess_ns() >= search.notable_ns()
            && 2 * best_ns.max(known_ns.sum()) < target.excess_ns()
        {
            let earlier = search.earlier()?;
            let mut shares = search.look_up(&earlier)?;
            shares.retain(|heading, _| !search.seen.contains(heading));
            search.overslept_ns = shares.get(&Heading::Overslept).map_or(0, |own| own.ns);
            // Of a rank's stalls, the latest is the one that sets this step apart from the last.
            let mut owners = BTreeSet::new();
            let latest = shares.iter().rev().filter(|own| match own.0 {
                Heading::Incident(owner, ..) => {
                    4 * own.1.ns >= target.excess_ns() && owners.insert(owner)
                }
                _ => false,
            });
            let latest = Shares::from_iter(latest.map(|(&heading, &share)| (heading, share)));
            shares.retain(|heading, _| !latest.contains_key(heading));
            search.try_all(&latest)?;
            shares.retain(|_, _| {
                search.tried.first().is_none_or(|own| 2 * own.gain_ns < target.excess_ns())
            });
            search.try_all(&shares)?;
        }
        if target.wait.is_none() && search.tried.iter().all(|own| own.gain_ns < search.notable_ns())
        {
            search.try_work_done_early()?;
        }
        Ok(search)
    }

    /// A rank that runs ahead of the others does a step's work before the step's span.
    fn try_work_done_early(&mut self) -> Result<()> {
        let (phase, all) = (self.target.phase, Incident::all_in(&self.books, self.target.phase));
        let has_steps = self.run.summary.group().steps.len() >= FEWEST;
        let large = all.iter().filter(|own| {
            has_steps && !own.1.is_in_calls() && own.1.size_ns() >= self.notable_ns()
        });
        let is_new = |owner| !self.seen.contains(&Heading::Incident(owner, phase, None));
        if let Some((&owner, _)) =
            large.max_by_key(|own| own.1.size_ns()).filter(|own| is_new(*own.0))
        {
            self.tried.extend(weigh((self.run, &self.books), self.target, (owner, &all), None)?);
            self.tried.sort_by_key(|own| Reverse(own.gain_ns));
        }
        Ok(())
    }

    /// An origin gives back at least so much.
    pub fn notable_ns(&self) -> i64 {
        self.books.notable_ns(self.run.summary.lengths.usual_ns)
    }

    /// The long pieces of the path before the span, as far back as a loss may have come from.
    fn earlier(&mut self) -> Result<Vec<Piece>> {
        let (summary, target) = (&*self.run.summary, self.target);
        let Some(leg) = target.legs.first() else { return Ok(Vec::new()) };
        let first =
            Phase(target.phase.0.saturating_sub(EARLIER_STEPS).max(summary.group().start_up.0));
        let most = if target.wait.is_some() && target.duration_ns() >= summary.lengths.usual_ns {
            WAVE_EVENTS
        } else {
            PATH_EVENTS
        };
        let is_large = |own: &&Overrun| 4. * own.excess_ns >= target.excess_ns() as f32;
        let oldest = self.books.excess.faults().0.filter(is_large).map(|own| own.window).min();
        let is_slowed = self.books.excess.faults().1.next().is_some()
            || !self.run.replayer.scenario().jitter.is_empty();
        let (mut path, mut pieces) = (Path::new(self.run, leg.anchor)?, Vec::new());
        // In a pipeline, the first ranks did a step's work long before its span.
        let is_recent = |piece: &Piece| {
            target.wait.is_some()
                || piece.phase >= first
                || !summary.group().phases().contains(&piece.phase)
        };
        while let Some(piece) = path.back_to(0)?.filter(is_recent) {
            let may_find = oldest.is_some_and(|own| own <= piece.place.window);
            if path.events
                > if may_find {
                    most
                } else if is_slowed {
                    PATH_EVENTS
                } else {
                    0
                }
            {
                self.notes.extend(may_find.then(|| {
                    "The search stopped at its limit, so the origin may lie further back.".into()
                }));
                break;
            }
            if piece.end_ns <= target.span_ns.start
                && 64 * piece.length_ns() >= target.excess_ns().min(summary.lengths.usual_ns)
            {
                pieces.push(piece);
                let is_all = |own: &Share| 4 * own.ns >= 3 * target.excess_ns();
                if target.wait.is_some() && self.look_up(&[piece])?.values().any(is_all) {
                    break;
                }
            }
        }
        Ok(pieces)
    }

    /// Calls may have been late because of work that overran shortly before, whose wave still
    /// travels. Where clocks are an estimate, that may have been many steps before.
    fn add_rivals(&self, finding: &mut Finding) {
        let steps = if self.run.summary.plan.clocks_are_estimated { EARLIER_STEPS } else { 2 };
        let mut ranks = self.stalled_before(steps, finding.excess_ns / 4 * 3);
        if !ranks.is_empty() {
            ranks.extend(finding.candidates.iter().chain([&finding.rank()]));
            finding.candidates = ranks.into_iter().collect();
        }
    }

    /// The ranks that lost so much outside calls, in the target's step or so many before it.
    fn stalled_before(&self, steps: u32, least_ns: i64) -> BTreeSet<RankId> {
        self.stalls_before(steps).filter(|own| own.1 >= least_ns).map(|own| own.0).collect()
    }

    /// What ranks lost outside calls, in each of those steps.
    fn stalls_before(&self, steps: u32) -> impl Iterator<Item = (RankId, i64)> {
        let (summary, last) = (&*self.run.summary, self.target.phase.0);
        let own = last.saturating_sub(steps).max(summary.group().start_up.0)..=last;
        let from_ns = summary.phase_start(Phase(*own.start())).0;
        let is_meanwhile = move |phase: &u32| {
            !summary.group().phases().contains(&Phase(*phase))
                && summary.outline.phases[*phase as usize].end.0 > from_ns
                && summary.phase_start(Phase(*phase)).0 < self.target.span_ns.end
        };
        let phases = own.chain((0..summary.plan.phases() as u32).filter(is_meanwhile));
        let all = phases.flat_map(|phase| Incident::all_in(&self.books, Phase(phase)));
        all.filter_map(|(owner, own)| Some((owner?, own.outside_calls_ns())))
    }

    /// The ranks that stalled for about so long shortly before: at once, or else in all. A rank falls
    /// behind by all its stalls, until one that ran ahead waits for it.
    fn stalled_as_long(&self, ns: i64) -> BTreeSet<RankId> {
        let at_once = self.stalled_before(EARLIER_STEPS, ns / 2);
        if !at_once.is_empty() {
            return at_once;
        }
        let mut sums_ns = BTreeMap::<RankId, i64>::new();
        for (rank, ns) in self.stalls_before(EARLIER_STEPS) {
            *sums_ns.entry(rank).or_default() += ns;
        }
        sums_ns.retain(|&rank, sum_ns| *sum_ns >= ns / 2 && self.books.stands_out(rank));
        sums_ns.into_keys().collect()
    }

    /// Who stalled shortly before an unusually long wait that its path's causes do not explain. A
    /// path loses a wave at a poll, at an estimated clock, or where the wave gave way to slack.
    pub fn suspects_of_wait(&mut self, causes: &[Cause]) -> Option<BTreeSet<RankId>> {
        let (summary, wait_ns) =
            (&*self.run.summary, self.target.wait.map(|_| self.target.duration_ns())?);
        let each = summary.outline.phases_of(summary.group()).iter();
        let mut longest_ns = Vec::from_iter(each.map(|own| own.longest.length.0 as f32));
        let unusual_ns = wait_ns - quantile(&mut longest_ns, 0.25) as i64;
        let known_ns: i64 = causes.iter().map(|own| own.excess_ns.0).sum();
        let is_open =
            2 * unusual_ns > wait_ns.max(2 * self.notable_ns()) && 4 * known_ns < unusual_ns;
        let mut ranks = if is_open { self.stalled_as_long(unusual_ns) } else { BTreeSet::new() };
        // Polling loops that overslept have put the ranks out of time, maybe in most steps. Waits of
        // under half a step are common without that.
        let may_echo = (summary.lengths.usual_ns / 2..=self.overslept_ns).contains(&wait_ns);
        if ranks.is_empty() && 4 * known_ns < wait_ns && may_echo {
            ranks = self.stalled_before_echo(wait_ns);
        }
        let first = *ranks.first()?;
        self.notes.push(format!(
            "The wait is long, and its chain leads to no stall. The candidates, such as \
             rank {first}, stalled shortly before."
        ));
        Some(ranks)
    }

    /// How far back an echo may have begun: before the first of the long steps that lead up to this one.
    fn unsettled_steps(&self) -> u32 {
        let (lengths, mut steps) = (&self.run.summary.lengths, EARLIER_STEPS);
        for (back, step) in (1..EARLIER_STEPS * EARLIER_STEPS).zip((0..self.target.step).rev()) {
            if back <= steps && lengths.excess_ns(step) >= self.notable_ns() {
                steps = back + EARLIER_STEPS;
            }
        }
        steps
    }

    /// The ranks whose stalls may have set off an echo of this length.
    fn stalled_before_echo(&self, echo_ns: i64) -> BTreeSet<RankId> {
        let least_ns = least_ns(self.run.summary.lengths.usual_ns).max(echo_ns / ECHO);
        self.stalled_before(self.unsettled_steps(), least_ns)
    }

    /// Polling loops that overslept, if they are most of the loss and some ranks had stalled before.
    /// A back-off turns a longer wait into a longer pause, which lengthens the next wait in turn.
    pub fn echo(&self) -> Option<Finding> {
        let share = self.shares.get(&Heading::Overslept)?;
        let ranks = self.stalled_before_echo(share.ns);
        let is_most = share.ns >= self.notable_ns().max(self.target.excess_ns() / 4);
        (is_most && !ranks.is_empty()).then(|| Finding {
            kind: OriginKind::Transfer,
            candidates: ranks.into_iter().collect(),
            ..Finding::of_noise(share.longest.1, share.ns, share.pieces)
        })
    }

    fn look_up(&self, pieces: &[Piece]) -> Result<Shares> {
        let (run, excess, mut shares) = (self.run, &self.books.excess, Shares::new());
        let (has_noise, plan) = (!run.replayer.scenario().jitter.is_empty(), &run.summary.plan);
        for piece in pieces {
            let mut add = |heading, ns: i64| {
                if ns > 0 {
                    let own = shares.entry(heading).or_insert(Share {
                        ns: 0,
                        pieces: 0,
                        longest: (ns, *piece),
                    });
                    (own.ns, own.pieces) = (own.ns + ns, own.pieces + 1);
                    own.longest = if ns > own.longest.0 { (ns, *piece) } else { own.longest };
                }
            };
            let (rank, activity, mut ns) = (piece.rank(), activity_of(piece), work_ns(piece));
            if has_noise {
                let sheet = run.sheet(piece.place.window, run.summary.place_of(rank).0)?;
                let priced_ns =
                    if piece.gap { &sheet.priced.gap_ns } else { &sheet.priced.body_ns }
                        [piece.place.entry];
                let noise_ns = (piece.length_ns() - priced_ns).clamp(0, ns.max(0));
                add(Heading::Noise(rank), noise_ns);
                ns -= noise_ns;
            }
            let (all, has_steps) =
                (self.books.overruns_near(piece.phase), plan.group_of(rank).steps.len() >= FEWEST);
            let own = all
                .iter()
                .enumerate()
                .skip(all.partition_point(|own| own.rank < rank))
                .take_while(|own| own.1.rank == rank);
            let is_here = |own: &Overrun| {
                has_steps
                    || own.window == piece.place.window
                        && (own.longest_ns - ns as f32).abs() < own.excess_ns / 2.
            };
            let own = own.filter(|(_, own)| {
                own.activity == activity
                    && own.only().is_none_or(|it| it == piece.region)
                    && own.phases.contains(&piece.phase)
                    && is_here(own)
            });
            if let Some((at, own)) = own.min_by_key(|own| own.1.is_spread) {
                // Neighbouring events may be one piece of the books.
                let is_part = matches!(own.by, Shortening::Trim { .. })
                    && ns as f32 >= own.excess_ns
                    && own.pieces == 1;
                let lost_ns =
                    if is_part { own.excess_ns as i64 } else { ns - own.amendment().left_ns(ns) };
                let incident = match piece.may_have_overslept() {
                    true => Heading::Overslept,
                    false => Heading::Incident(own.owner, piece.phase, (!has_steps).then_some(at)),
                };
                add(
                    if own.is_ordinary { Heading::Uneven(rank, own.region) } else { incident },
                    lost_ns,
                );
                ns -= lost_ns;
            }
            let slowdowns =
                excess.slowdowns[excess.slowdowns.partition_point(|own| own.rank < rank)..].iter();
            for own in slowdowns.take_while(|own| own.rank == rank) {
                if own.phases.contains(&piece.phase)
                    && own.activity == activity
                    && own.region.is_none_or(|it| it == piece.region)
                {
                    // The graph may keep a transfer's time in the edge that the piece begins with.
                    let edge_ns = piece.length_ns() - work_ns(piece);
                    let all_ns = ns + if own.has_transfers() { edge_ns } else { 0 };
                    let lost_ns = all_ns - own.amendment().left_ns(all_ns);
                    add(
                        match (own.is_throughout, own.is_ordinary) {
                            _ if piece.may_have_overslept() => Heading::Overslept,
                            (true, _) => Heading::AlwaysSlow(rank),
                            (_, true) => Heading::Uneven(rank, piece.region),
                            _ => Heading::Incident(own.owner, piece.phase, None),
                        },
                        lost_ns,
                    );
                    ns = own.amendment().left_ns(ns);
                }
            }
            let is_asked = usize::from(plan.rank_group[rank.index()]) == run.summary.group_index;
            let speciality = excess.specialities.iter().position(|own| {
                own.region.map_or(!is_asked || own.beyond_ns > 0, |it| it == piece.region)
                    && own.ranks.binary_search(&rank).is_ok()
            });
            if let Some(at) = speciality.filter(|_| activity == Activity::Compute) {
                let ns = ns.min(piece.within_ns(&self.target.span_ns)) as f64;
                let share = if is_asked { excess.specialities[at].beyond() } else { 1. };
                add(Heading::Bottleneck(at), (ns * share) as i64);
            }
        }
        Ok(shares)
    }

    fn try_all(&mut self, shares: &Shares) -> Result<()> {
        let mut ranked = Vec::from_iter(
            shares.iter().filter(|own| matches!(own.0, Heading::Incident(..) | Heading::Noise(_))),
        );
        ranked.sort_by_key(|own| Reverse(own.1.ns));
        let least_ns = least_ns(self.run.summary.lengths.usual_ns)
            .max(ranked.first().map_or(0, |own| own.1.ns / 32));
        // The table spreads a sum evenly, though the piece on the path may hold all of it.
        let is_large = |own: &(&Heading, &Share)| {
            let piece = own.1.longest.1;
            own.1.ns >= least_ns || piece.is_compute() && 8 * own.1.ns >= least_ns
        };
        for (&heading, share) in ranked.into_iter().filter(is_large).take(MOST_TRIED) {
            let piece = share.longest.1;
            self.seen.insert(heading);
            let Heading::Incident(owner, phase, place) = heading else {
                let gain_ns = share.ns.min(self.target.excess_ns());
                self.tried
                    .push(Finding { gain_ns, ..Finding::of_noise(piece, share.ns, share.pieces) });
                continue;
            };
            let all = match place {
                Some(at) => {
                    Incident::around(self.run, &self.books, &self.books.overruns_near(phase)[at])
                }
                None => Incident::all_in(&self.books, phase),
            };
            let is_known = |own: &Finding| {
                own.piece.phase == phase && owner.is_some_and(|it| own.companions.contains(&it))
            };
            if self.books.is_network(self.run, phase, owner, &all[&owner]) {
                self.network.push(*share);
            } else if !self.tried.iter().any(is_known) {
                let mut found =
                    weigh((self.run, &self.books), self.target, (owner, &all), Some(piece))?;
                found
                    .iter_mut()
                    .filter(|_| all[&owner].is_in_calls())
                    .for_each(|own| self.add_rivals(own));
                self.tried.extend(found.filter(|own| !own.piece.may_have_overslept()));
            }
        }
        self.tried.sort_by_key(|own| Reverse(own.gain_ns));
        Ok(())
    }
}

/// Prices one owner's incident: alone, or with the others of its kind in its step if those hide
/// it or come one after another.
pub(super) fn weigh(
    (run, books): (&Run, &Books),
    target: &Target,
    (owner, all): (Option<RankId>, &BTreeMap<Option<RankId>, Incident>),
    on_path: Option<Piece>,
) -> Result<Option<Finding>> {
    let price_as = |incident: &Incident| -> Result<Option<Finding>> {
        let Some(finding) = Finding::of(run, owner, incident, on_path)? else { return Ok(None) };
        Ok(Some(Finding { gain_ns: trial::gain_ns(run, target, &finding)?, ..finding }))
    };
    let price = |incident: &Incident| -> Result<Option<Finding>> {
        let even = price_as(incident)?;
        if even.as_ref().is_some_and(|own| own.gain_ns as f32 >= ONE_REGION * own.excess_ns as f32)
        {
            return Ok(even);
        }
        let pinned = incident.pinned(run, books)?.as_ref().map(price_as).transpose()?.flatten();
        Ok(pinned.into_iter().chain(even).max_by_key(|own| own.gain_ns))
    };
    let (own, mut joint, mut others) = (&all[&owner], all[&owner].clone(), BTreeSet::new());
    let alone = price(own)?;
    let (Some(rank), Some(piece)) =
        (owner.filter(|_| !own.is_in_calls()), alone.as_ref().map(|it| it.piece))
    else {
        return Ok(alone);
    };
    let (size_ns, place, mut located) = (own.size_ns(), own.place(rank), 0);
    for (other, incident) in all.iter().filter_map(|(other, incident)| Some(((*other)?, incident)))
    {
        // A far larger one is an origin of its own, and would lend this one its gain.
        let is_like = 2 * incident.size_ns().min(size_ns) >= incident.size_ns().max(size_ns);
        if other == rank || !is_like || incident.is_in_calls() {
            continue;
        }
        // A node that stops catches its ranks wherever they are.
        let longest = incident.overruns.iter().max_by_key(|own| own.excess_ns as i64);
        let elsewhere =
            longest.filter(|_| incident.place(other) != place && located < MOST_LOCATED);
        located += usize::from(elsewhere.is_some());
        let is_beside = |it: Piece| 2 * it.within_ns(&(piece.start_ns..piece.end_ns)) > size_ns;
        if incident.place(other) == place
            || elsewhere.map(|own| run.locate(own)).transpose()?.flatten().is_some_and(is_beside)
        {
            joint.add(incident);
            others.insert(other);
        }
    }
    let joint = if others.is_empty() { None } else { price(&joint)? };
    let alone_ns = alone.as_ref().map_or(0, |own| own.gain_ns);
    Ok(joint
        .filter(|own| own.gain_ns >= alone_ns + size_ns / 2 || own.gain_ns > 2 * alone_ns)
        .or(alone))
}

impl Books {
    /// Whether a rank lost so much outside calls in one of the steps that `why` looks back over.
    pub(crate) fn has_stall_before(&self, run: &Run, phase: Phase, least_ns: i64) -> bool {
        let group = &run.summary.plan.groups[run.summary.plan.group_at(phase)];
        (phase.0.saturating_sub(EARLIER_STEPS).max(group.start_up.0)..phase.0)
            .flat_map(|earlier| Incident::all_in(self, Phase(earlier)).into_values())
            .any(|own| own.outside_calls_ns() >= least_ns)
    }

    /// Whether an incident is slow calls, and so are those of the steps around. A rank is not frozen
    /// in one call after another, and in the first step connections are made. An estimate of the
    /// clocks leaves its errors in calls, so a slight excess there is then no rank's either.
    pub(crate) fn is_network(
        &self,
        run: &Run,
        phase: Phase,
        owner: Option<RankId>,
        incident: &Incident,
    ) -> bool {
        let (group, size_ns) =
            (&run.summary.plan.groups[run.summary.plan.group_at(phase)], incident.size_ns());
        let is_like = |other: &u32| {
            let all = Incident::all_in(self, Phase(*other));
            all.values().any(|own| own.is_in_calls() && 8 * own.size_ns() >= size_ns)
        };
        let around = phase.0.saturating_sub(2).max(group.start_up.0)
            ..=(phase.0 + 2).min(group.shut_down().0);
        let is_first =
            owner.is_none() && group.step_index(phase) == Some(0) && group.steps.len() >= FEWEST;
        let is_slight = size_ns < notable_ns(run.summary.lengths.usual_ns);
        incident.is_in_calls()
            && (is_first
                || size_ns < UNTOLD_WAIT_NS
                || is_slight && run.summary.plan.clocks_are_estimated
                || !incident.slowdowns.is_empty()
                || around.filter(is_like).count() >= FEWEST)
    }
}

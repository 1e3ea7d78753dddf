//! Lines up a table that holds only some steps of a run, as `export --steps` writes it.
//!
//! Messages and collectives match by their order, so one whose other side came before the first row
//! would put all that follow it out of step. Those are found from the times of each rank's first
//! rows, and left out. So are those whose other side comes after a last step that is whole.

use std::collections::{BTreeMap, BTreeSet};

use ripplecast_trace::{Collective, CommId, Part, PartKind, RankId, Step};
use rustc_hash::{FxHashMap, FxHashSet};

use super::arrivals::{Channel, Timed, pair_in_place};
use crate::Clocks;
use crate::side::Side;

pub(super) const LEFT_OUT: &str =
    "defect: messages and collectives whose other side is not in the table";
/// No two clocks drift apart by as much as one part in this many.
const DRIFT: i64 = 1000;
/// How many parts of all ranks together have their times kept, and of one rank at least.
const TIMED_PARTS: (usize, usize) = (1 << 22, 64);
/// So many channels with early messages are asked how they pair up.
const POLLED_CHANNELS: usize = 64;
/// If so many collectives cannot be lined up in any way, no start of the table explains that.
const UNMET_COLLECTIVES: usize = 4;

#[derive(Default)]
struct Posts {
    first: Vec<Timed>,
    count: usize,
    /// One more than the place of the last that was complete.
    completed: usize,
    /// Whether any of its collectives is one that members may leave early, though they seldom do.
    is_unsure: bool,
}

/// The side on which a part takes a place. A receive whose peer comes later takes it then.
fn side(part: &Part, has_request: impl Fn(u64) -> bool) -> Option<Side> {
    let is_probed = part.kind == PartKind::MatchedRecv && part.request.is_some_and(has_request);
    Side::of(part).filter(|_| !is_probed)
}

/// Whether it is not complete before its other side, or all its members, have started.
fn binds(part: &Part) -> bool {
    match part.kind {
        PartKind::Collective(Collective::Allreduce | Collective::Allgather) => part.bytes > 0,
        PartKind::Collective(kind) => matches!(kind, Collective::Barrier | Collective::Sync),
        kind => !matches!(kind, PartKind::Send | PartKind::BufferedSend | PartKind::SparseAlltoall),
    }
}

/// What one rank's rows show.
#[derive(Default)]
pub(super) struct Scan {
    sides: FxHashMap<Side, Posts>,
    /// Its side, its place there, its number among the rank's parts, and whether it binds.
    open: FxHashMap<u64, (Side, usize, u64, bool)>,
    /// The numbers of the parts that were cancelled.
    cancelled: FxHashSet<u64>,
    parts: u64,
    timed: usize,
    /// Whether it has more sides than are kept.
    overflows: bool,
    /// Its waits for requests that no row starts.
    pub unopened: u64,
    /// Whether the rank is known to have finished its run.
    pub is_whole: bool,
    /// If it is known of a rank that was killed, how many collectives it had finished in its whole run.
    pub finished_collectives: FxHashMap<CommId, u64>,
    /// Of its first row.
    start_ns: i64,
}

impl Scan {
    pub fn starting_at(start_ns: i64) -> Self {
        Self { start_ns, ..Self::default() }
    }

    pub fn add(&mut self, part: &Part, (start_ns, end_ns): (i64, i64), ranks: usize) {
        let budget = (TIMED_PARTS.0 / ranks).max(TIMED_PARTS.1);
        self.parts += 1;
        let mut ended = part.request.filter(|_| part.kind.ends_request());
        let mut post = ended.and_then(|request| self.open.remove(&request));
        if let Some(side) = side(part, |request| self.open.contains_key(&request)) {
            if self.sides.len() >= budget && !self.sides.contains_key(&side) {
                return self.overflows = true;
            }
            let posts = self.sides.entry(side).or_default();
            if posts.first.len() == posts.count && self.timed < budget {
                posts.first.push(Timed { start_ns, end_ns: None, call_ns: 0 });
                self.timed += 1;
            }
            post = Some((side, posts.count, self.parts, binds(part)));
            posts.count += 1;
            posts.is_unsure |= part.kind == PartKind::Collective(Collective::Sync);
            ended = part.request.filter(|_| ended.is_none());
            if let Some((request, post)) = ended.zip(post) {
                self.open.insert(request, post);
                if part.kind != PartKind::MatchedProbe {
                    return;
                }
            }
        }
        let Some((side, place, number, binds)) = post else { return };
        let posts = self.sides.get_mut(&side).expect("it was posted");
        match part.kind {
            PartKind::Cancelled if self.cancelled.len() < budget => {
                self.cancelled.insert(number);
                posts.count -= 1;
                posts.completed -= usize::from(posts.completed > place);
                (place < posts.first.len()).then(|| posts.first.remove(place));
                let later = self.open.values_mut().filter(|it| it.0 == side && it.1 > place);
                later.for_each(|it| it.1 -= 1);
            }
            PartKind::Cancelled => self.overflows = true,
            PartKind::Freed => {}
            _ => {
                posts.completed = posts.completed.max(place + 1);
                let timed = posts.first.get_mut(place);
                if let Some(timed) = timed.filter(|it| binds && it.end_ns.is_none()) {
                    (timed.end_ns, timed.call_ns) = (Some(end_ns), end_ns - start_ns);
                }
            }
        }
    }
}

/// Whether each of `early` can be the other side of the one of `late` in its place.
fn is_causal(early: &[Timed], late: &[Timed]) -> bool {
    early
        .iter()
        .zip(late)
        .all(|(early, late)| late.end_ns.is_none_or(|end_ns| early.start_ns <= end_ns))
}

/// The fewest of the first of `late` that must have had their other side before the table.
fn orphans(early: &[Timed], late: &[Timed]) -> isize {
    let lacking = (0..).zip(late).filter_map(|(place, late): (isize, &Timed)| {
        let end_ns = late.end_ns?;
        let started = early.partition_point(|early| early.start_ns <= end_ns);
        // Past the last of `early`, the other side may as well come after the table.
        (started < early.len()).then_some(place + 1 - started as isize)
    });
    lacking.max().unwrap_or(0).max(0)
}

/// How many sends had their receive before the table, or below 0, the reverse.
fn offset(sends: &Posts, receives: &Posts, unopened: u64) -> isize {
    let likely = sends.count.saturating_sub(receives.completed).min(unopened as usize) as isize;
    let most = likely.max(orphans(&receives.first, &sends.first)).min(sends.first.len() as isize);
    let causal = (0..=most)
        .rev()
        .find(|&skipped| is_causal(&sends.first[skipped as usize..], &receives.first));
    causal.unwrap_or_else(|| -orphans(&sends.first, &receives.first))
}

/// The same from their counts, for ranks that have finished. None if they left messages unread.
fn offset_from_end(sends: &Posts, receives: &Posts) -> Option<isize> {
    let offset = sends.count as isize - receives.count as isize;
    let later = sends.first.get(offset.unsigned_abs()..).unwrap_or_default();
    (offset <= 0 || is_causal(later, &receives.first)).then_some(offset)
}

fn is_early_by(sends: &Posts, receives: &Posts, least_ns: i64) -> bool {
    flights(sends, receives).any(|(flight_ns, _)| flight_ns.saturating_neg() > least_ns)
}

/// Whether a receive ends before its send by more than `skew_ns` and a quarter of the time
/// between two sends.
fn is_a_turn_early(sends: &Posts, receives: &Posts, skew_ns: i64) -> bool {
    let [first, .., last] = sends.first[..] else { return false };
    let turn_ns = last.start_ns.saturating_sub(first.start_ns) / (sends.first.len() as i64 - 1);
    is_early_by(sends, receives, skew_ns.saturating_add(turn_ns / 4))
}

/// How long messages take from their send to the end of their receive, each with the time of that send.
fn flights<'a>(sends: &'a Posts, receives: &'a Posts) -> impl Iterator<Item = (i64, i64)> + 'a {
    sends.first.iter().zip(&receives.first).filter_map(|(send, receive)| {
        Some((receive.end_ns?.saturating_sub(send.start_ns), send.start_ns))
    })
}

/// Whether no wrong clock explains a channel on which all receives end before their sends, since it
/// would make a message in the other direction arrive before it was sent.
fn is_belied(early: (&Posts, &Posts), back: (&Posts, &Posts)) -> bool {
    let Some((back_ns, at_ns)) = flights(back.0, back.1).take(TIMED_PARTS.1).min() else {
        return false;
    };
    let is_too_early = |&(flight_ns, sent_ns): &(i64, i64)| {
        let drift_ns = sent_ns.saturating_sub(at_ns).saturating_abs() / DRIFT;
        flight_ns.saturating_add(back_ns).saturating_add(drift_ns) < 0
    };
    // One alone may be a bad timestamp.
    flights(early.0, early.1).take(2).filter(is_too_early).count() == 2
}

/// Whether the receives that end too early were waiting for those very sends, so that clocks differ.
/// Each channel comes with its receiver and its [`offset`].
fn await_early_messages(channels: &[(RankId, Channel, isize)]) -> bool {
    let early = Vec::from_iter(channels.iter().filter(|it| it.2 < 0));
    let polled = early.iter().step_by(early.len().div_ceil(POLLED_CHANNELS).max(1));
    let votes = Vec::from_iter(polled.map(|&&(to, channel, offset)| {
        let others = channels.iter().filter(|it| it.0 == to && it.2 >= 0).map(|it| it.1);
        pair_in_place(channel, offset.unsigned_abs(), others)
    }));
    // Many senders are never the latest, and so are never waited for.
    !votes.is_empty() && 4 * votes.iter().filter(|&&vote| vote).count() >= votes.len()
}

/// For each member of a communicator, how many of its first collectives the others lack.
fn lead(members: &[&Posts]) -> Vec<usize> {
    let is_even = members.iter().all(|posts| posts.count == members[0].count);
    let binding = |posts: &Posts, from: usize| {
        (from..posts.first.len()).find(|&place| posts.first[place].end_ns.is_some())
    };
    let Some(mut places) = members
        .iter()
        .map(|posts| binding(posts, 0).filter(|_| !(is_even && posts.is_unsure)))
        .collect::<Option<Vec<_>>>()
    else {
        return vec![0; members.len()];
    };
    loop {
        let entries =
            members.iter().zip(&places).map(|(posts, &place)| posts.first[place].start_ns);
        let (last_ns, mut has_moved) = (entries.max(), false);
        for (posts, place) in members.iter().zip(&mut places) {
            while posts.first[*place].end_ns < last_ns {
                let Some(next) = binding(posts, *place + 1) else {
                    return members.iter().map(|posts| posts.count).collect();
                };
                (*place, has_moved) = (next, true);
            }
        }
        if !has_moved {
            let common = places.iter().copied().min().unwrap_or(0);
            return places.iter().map(|place| place - common).collect();
        }
    }
}

/// The same, counted back from where each ended. For killed ranks that is less sure than times which bind.
fn lead_from_end(
    comm: CommId,
    members: &[(RankId, &Posts)],
    scans: &BTreeMap<RankId, Scan>,
) -> Option<Vec<usize>> {
    let are_whole = members.iter().all(|(rank, _)| scans[rank].is_whole);
    let have_met = members.iter().all(|it| it.1.first.iter().any(|own| own.end_ns.is_some()));
    let before = |(rank, posts): &(RankId, &Posts)| {
        let finished = scans[rank].finished_collectives.get(&comm).filter(|_| !have_met);
        Some(i128::from(*are_whole.then_some(&0).or(finished)?) - posts.count as i128)
    };
    let before = members.iter().map(before).collect::<Option<Vec<_>>>()?;
    let most = *before.iter().max()?;
    Some(before.iter().map(|own| (most - own) as usize).collect())
}

/// Whether some of these pairs of ranks lead round in a circle, as wrong clocks cannot.
fn has_circle(mut pairs: BTreeSet<(RankId, RankId)>) -> bool {
    loop {
        let (count, targets) = (pairs.len(), BTreeSet::from_iter(pairs.iter().map(|pair| pair.1)));
        pairs.retain(|pair| targets.contains(&pair.0));
        if pairs.len() == count {
            return count > 0;
        }
    }
}

/// What the whole table shows about where it was cut from its run.
pub(super) struct Ends {
    /// Unless any row comes before it.
    pub first_step: Option<Step>,
    /// Whether a row says that calls before the table have their other side in it.
    pub is_continued: bool,
    pub last_step_is_whole: bool,
    pub clocks: Option<Clocks>,
}

#[derive(Default)]
pub(super) struct Plan {
    /// For each rank that has parts to leave out, which.
    pub filters: FxHashMap<RankId, Filter>,
    /// Whether calls before the table are taken to have their other side in it.
    pub starts_late: bool,
    /// A sender and a receiver whose messages arrive too early, if a late start of the table explains
    /// all such messages, as wrong clocks would.
    pub doubt: Option<(RankId, RankId)>,
    /// Whether they would not, if the ranks began together.
    pub beyond_skew: bool,
}

pub(super) fn plan(scans: BTreeMap<RankId, Scan>, ends: Ends) -> Plan {
    let none = Posts::default();
    let posts = |rank, side| {
        let scan: &Scan = scans.get(&rank)?;
        scan.sides.get(&side).or((!scan.overflows).then_some(&none))
    };
    let (mut channels, mut comms) = (BTreeSet::new(), BTreeMap::<CommId, Vec<_>>::new());
    for (&rank, scan) in &scans {
        for (&side, posts) in &scan.sides {
            match side {
                Side::Sends(to, tag, comm) => _ = channels.insert((rank, to, tag, comm)),
                Side::Receives(from, tag, comm) => _ = channels.insert((from, rank, tag, comm)),
                Side::Collectives(comm) => comms.entry(comm).or_default().push((rank, posts)),
            }
        }
    }
    // Each line has its sides, with how many of their first parts are left out.
    let mut lines = Vec::new();
    let (mut early, mut lacks_causes, mut has_one_clock) = (BTreeSet::new(), false, false);
    // An excerpt lacks the causes of a few first messages, and of no collective.
    let (mut fits_an_excerpt, mut beyond_skew) = (true, false);
    let (mut timed, mut never_meet) = (Vec::new(), false);
    // For each pair of ranks, the quickest channel whose receives end too early, and of the others.
    let mut telling = BTreeMap::<_, (&Posts, &Posts)>::new();
    for (from, to, tag, comm) in channels {
        let sides = [(from, Side::Sends(to, tag, comm)), (to, Side::Receives(from, tag, comm))];
        let [Some(sends), Some(receives)] = sides.map(|(rank, side)| posts(rank, side)) else {
            continue;
        };
        let are_whole = scans[&from].is_whole && scans[&to].is_whole;
        let counted = offset_from_end(sends, receives).filter(|_| are_whole);
        let offset = counted.unwrap_or_else(|| offset(sends, receives, scans[&to].unopened));
        early.extend((offset < 0).then_some((from, to)));
        timed.push((to, (&sends.first[..], &receives.first[..]), offset));
        let first_flight = |(sends, receives)| flights(sends, receives).next().map(|it| it.0);
        if let Some(flight_ns) = first_flight((sends, receives)) {
            let best = telling.entry((from, to, offset < 0)).or_insert((sends, receives));
            *best = if Some(flight_ns) < first_flight(*best) { (sends, receives) } else { *best };
        }
        // Ranks that begin a run begin it together, so their first rows show how far clocks differ.
        let skew_ns = scans[&from].start_ns.saturating_sub(scans[&to].start_ns).max(0);
        has_one_clock |= offset < 0
            && (receives.completed > sends.count || is_a_turn_early(sends, receives, skew_ns));
        lacks_causes |= receives.completed > sends.count;
        fits_an_excerpt &= -2 * offset <= receives.first.len() as isize;
        beyond_skew |= offset < 0 && is_early_by(sends, receives, skew_ns);
        let own = sides.into_iter().zip([sends, receives]).zip([offset, -offset]);
        lines.push(Vec::from_iter(
            own.map(|((side, posts), skip)| (side, posts, skip.max(0) as usize)),
        ));
    }
    has_one_clock |= early.iter().any(|&(from, to)| {
        let both = telling.get(&(from, to, true)).zip(telling.get(&(to, from, false)));
        both.is_some_and(|(&early, &back)| is_belied(early, back))
    });
    for (comm, members) in comms {
        let by_time = || lead(&Vec::from_iter(members.iter().map(|member| member.1)));
        let leads = lead_from_end(comm, &members, &scans).unwrap_or_else(by_time);
        lacks_causes |= members.iter().any(|member| member.1.count != members[0].1.count);
        fits_an_excerpt &= leads.iter().all(|&lead| lead == 0);
        never_meet |= members.iter().zip(&leads).all(|((_, posts), &lead)| {
            !posts.is_unsure && lead == members[0].1.count && lead >= UNMET_COLLECTIVES
        });
        let has_met = |member: &(_, &Posts)| member.1.first.iter().any(|it| it.end_ns.is_some());
        has_one_clock |= members.len() == scans.len()
            && members.iter().all(|member| has_met(member) && !member.1.is_unsure)
            && leads.iter().all(|&lead| lead == 0);
        let own = members.into_iter().zip(leads);
        lines.push(
            own.map(|((rank, posts), lead)| ((rank, Side::Collectives(comm)), posts, lead))
                .collect(),
        );
    }
    let may_start_late = ends.first_step.is_some() && fits_an_excerpt;
    let is_circle = has_circle(early.clone());
    let clocks_differ = never_meet || !has_one_clock && !is_circle && await_early_messages(&timed);
    let doubt = early.first().copied().filter(|_| may_start_late && !clocks_differ);
    // In a table that may start with its run, a call that ends too early may have a wrong clock.
    let starts_late = ends.is_continued
        || scans.values().any(|scan| scan.unopened > 0)
        || ends.first_step.is_some_and(|first| match ends.clocks {
            Some(clocks) => clocks == Clocks::Agree,
            None => !clocks_differ && (first > Step(1) || has_one_clock || is_circle),
        });
    let ends_early = ends.last_step_is_whole && (ends.first_step.is_some() || !lacks_causes);

    let mut filters = FxHashMap::<RankId, Filter>::default();
    for line in lines {
        let skipped = |skip: usize| if starts_late { skip } else { 0 };
        let left = line.iter().map(|&(_, posts, skip)| posts.count.saturating_sub(skipped(skip)));
        let common = left.min().filter(|_| ends_early);
        for ((rank, side), posts, skip) in line {
            let kept = skipped(skip)..common.map_or(posts.count, |common| skipped(skip) + common);
            if kept != (0..posts.count) {
                filters.entry(rank).or_default().sides.insert(side, (0, kept));
            }
        }
    }
    for (rank, scan) in scans {
        filters.entry(rank).and_modify(|filter| filter.cancelled = scan.cancelled);
    }
    Plan { filters, starts_late, doubt, beyond_skew }
}

/// Takes the parts that [`plan`] leaves out from one rank's rows.
#[derive(Clone, Default)]
pub(super) struct Filter {
    /// How many parts each side has had so far, and the places of those to keep.
    sides: FxHashMap<Side, (usize, std::ops::Range<usize>)>,
    cancelled: FxHashSet<u64>,
    /// Whether each open request is kept.
    open: FxHashMap<u64, bool>,
    parts: u64,
}

impl Filter {
    /// Gives how many messages and collectives it took from a row's parts.
    pub fn apply(&mut self, parts: &mut Vec<Part>) -> u64 {
        let mut left_out = 0;
        parts.retain_mut(|part| {
            self.parts += 1;
            let side = side(part, |request| self.open.contains_key(&request));
            let is_probe = part.kind == PartKind::Probe;
            let own = side.or(is_probe.then_some(Side::Receives(part.peer, part.tag, part.comm)));
            let counted = own.filter(|_| !self.cancelled.contains(&self.parts));
            let is_kept =
                counted.and_then(|side| self.sides.get_mut(&side)).is_none_or(|(place, kept)| {
                    *place += usize::from(!is_probe);
                    kept.contains(&(*place - usize::from(!is_probe)))
                });
            left_out += u64::from(!is_kept && !is_probe);
            match (part.request, side) {
                (Some(number), _) if part.kind == PartKind::Matched && !is_kept => {
                    *part = Part { kind: PartKind::Cancelled, ..Part::complete(number) };
                    true
                }
                (Some(number), _) if part.kind.ends_request() => {
                    self.open.remove(&number).unwrap_or(true)
                }
                (Some(number), Some(_)) => {
                    self.open.insert(number, is_kept);
                    is_kept
                }
                (Some(number), None) => self.open.get(&number).copied().unwrap_or(true),
                (None, _) => is_kept,
            }
        });
        left_out
    }
}

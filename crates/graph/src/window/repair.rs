//! Replays a window whose times break causality, and moves them forward by the least that mends it.
//!
//! A call that ends before its cause starts is made to end just after, and what follows on its rank
//! is pushed only as far as it would overlap. A call whose cause lies in the next window waits for
//! that window, with all that follows it. Ranks that wait for each other are a cycle.

use ripplecast_tile::{LinkCosts, Phase};

use super::collectives::Collectives;
use super::track::Track;
use super::{Matched, Need, Trust};
use crate::health::Tally;
use crate::read::Role;
use crate::{BuildError, Recipe};

/// How many ranks of a cycle are named.
const NAMED_RANKS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Blocked {
    Rank(u32),
    Collective(usize),
    Missing,
}

/// One rank's place in the replay.
#[derive(Clone, Debug, Default)]
struct Place {
    call: usize,
    /// Whether that call's start is final.
    started: bool,
    /// The halves before this have final starts.
    half: usize,
    close: usize,
    blocked: Option<Blocked>,
    waiters: Vec<u32>,
}

#[derive(Clone, Debug, Default)]
struct Meeting {
    entered: u32,
    last_ns: i64,
    waiters: Vec<u32>,
}

struct Replay<'a> {
    recipe: &'a Recipe,
    network: &'a LinkCosts,
    tracks: &'a mut [Track],
    collectives: &'a Collectives,
    places: Vec<Place>,
    meetings: Vec<Meeting>,
    ready: Vec<u32>,
    /// A cause that is missing for a call that ends before this was in the past.
    past_ns: i64,
    tally: Tally,
}

/// Gives what was repaired, or `None` if the window started from a wrong guess.
pub(super) fn repair(
    (recipe, network): (&Recipe, &LinkCosts),
    tracks: &mut [Track],
    collectives: &Collectives,
    window: u32,
    trust: Trust,
) -> Result<Option<Tally>, BuildError> {
    let time_ns = |window: u32| recipe.boundaries.get(window as usize).map(|end| end.time_ns);
    let (start_ns, end_ns) =
        (window.checked_sub(1).and_then(time_ns).unwrap_or(0), time_ns(window));
    let past_ns = match (trust, end_ns) {
        (Trust::WarmUp { .. }, Some(end_ns)) => end_ns - (end_ns - start_ns) / 4,
        // A member whose record of a collective is lost never comes.
        (_, None) if recipe.reading.is_running => i64::MAX,
        _ => i64::MIN,
    };
    let places = vec![Place::default(); tracks.len()];
    let meetings = vec![Meeting::default(); collectives.all.len()];
    let (ready, tally) = ((0..tracks.len() as u32).collect(), Tally::default());
    let mut replay =
        Replay { recipe, network, tracks, collectives, places, meetings, ready, past_ns, tally };
    for rank in 0..replay.tracks.len() {
        replay.post(rank, replay.tracks[rank].carried as usize);
    }
    while let Some(rank) = replay.ready.pop() {
        replay.run(rank as usize);
    }
    if let Some(cycle) = replay.cycle() {
        return Err(replay.refuse(&cycle));
    }
    for (track, place) in replay.tracks.iter_mut().zip(&replay.places) {
        if place.blocked.is_none() {
            continue;
        }
        let stuck = end_ns.is_none() || (place.call == 0 && track.calls[0].end_ns < start_ns);
        match trust {
            Trust::Guess if stuck => return Ok(None),
            Trust::Exact if end_ns.is_none() => {
                return Err(BuildError::Failed("a call's partner was lost while matching".into()));
            }
            _ => track.defer_after(place.call),
        }
    }
    Ok(Some(replay.tally))
}

impl Replay<'_> {
    /// Makes the starts of a rank's next halves known.
    fn post(&mut self, rank: usize, count: usize) {
        let place = &mut self.places[rank];
        for half in &self.tracks[rank].halves[place.half..place.half + count] {
            if let (Role::Collective(_), Some(index)) = (half.role, half.partner()) {
                let meeting = &mut self.meetings[index];
                meeting.entered += 1;
                meeting.last_ns = meeting.last_ns.max(half.start_ns);
                if meeting.entered == self.collectives.all[index].entered {
                    self.ready.append(&mut meeting.waiters);
                }
            }
        }
        place.half += count;
        if count > 0 {
            self.ready.append(&mut place.waiters);
        }
    }

    fn run(&mut self, rank: usize) {
        self.places[rank].blocked = None;
        while self.places[rank].call < self.tracks[rank].calls.len() {
            let (track, place) = (&mut self.tracks[rank], &mut self.places[rank]);
            let index = place.call;
            if !std::mem::replace(&mut place.started, true) {
                let before = index.checked_sub(1).map(|before| track.calls[before].end_ns);
                let (opens, call) = (track.kind(index).opens as usize, &mut track.calls[index]);
                call.start_ns = call.start_ns.max(before.unwrap_or(track.previous_end_ns));
                call.end_ns = call.end_ns.max(call.start_ns);
                let halves = &mut track.halves[place.half..place.half + opens];
                halves.iter_mut().for_each(|half| half.start_ns = call.start_ns);
                self.post(rank, opens);
            }
            if index == self.tracks[rank].done as usize {
                return;
            }
            let latest_ns = match self.latest_cause_ns(rank) {
                Ok(latest_ns) => latest_ns,
                Err(blocked) => {
                    match blocked {
                        Blocked::Rank(peer) => self.places[peer as usize].waiters.push(rank as u32),
                        Blocked::Collective(index) => {
                            self.meetings[index].waiters.push(rank as u32)
                        }
                        Blocked::Missing => {}
                    }
                    return self.places[rank].blocked = Some(blocked);
                }
            };
            let closes = self.tracks[rank].kind(index).closes as usize;
            let (call, place) = (&mut self.tracks[rank].calls[index], &mut self.places[rank]);
            if latest_ns > call.end_ns {
                self.tally.shifted += 1;
                self.tally.largest_shift_ns =
                    self.tally.largest_shift_ns.max(latest_ns - call.end_ns);
                call.end_ns = latest_ns + 1;
            }
            (place.call, place.started) = (index + 1, false);
            place.close += closes;
        }
    }

    fn latest_cause_ns(&self, rank: usize) -> Result<i64, Blocked> {
        let (track, place) = (&self.tracks[rank], &self.places[rank]);
        let matched = Matched {
            recipe: self.recipe,
            network: self.network,
            tracks: self.tracks,
            collectives: self.collectives,
        };
        let call = &track.calls[place.call];
        let closes = place.close..place.close + track.kind(place.call).closes as usize;
        closes.filter_map(|close| track.closed_half(close)).try_fold(i64::MIN, |latest_ns, half| {
            let start_ns = match matched.need(rank as u32, &track.halves[half]) {
                Need::Nothing => i64::MIN,
                Need::Missing if call.end_ns < self.past_ns => i64::MIN,
                Need::Missing => return Err(Blocked::Missing),
                Need::Time(time_ns) => time_ns,
                Need::Half(peer, half) if half < self.places[peer as usize].half => {
                    self.tracks[peer as usize].halves[half].start_ns
                }
                Need::Half(peer, _) => return Err(Blocked::Rank(peer)),
                Need::All(index)
                    if self.meetings[index].entered == self.collectives.all[index].entered =>
                {
                    self.meetings[index].last_ns
                }
                Need::All(index) => return Err(Blocked::Collective(index)),
            };
            Ok(latest_ns.max(start_ns))
        })
    }

    /// Ranks that each wait for the next, and the last for the first.
    fn cycle(&self) -> Option<Vec<u32>> {
        let late: Vec<_> = (self.collectives.all.iter().zip(&self.meetings))
            .map(|(instance, meeting)| {
                let mut members =
                    self.collectives.members(instance).take_while(|_| !meeting.waiters.is_empty());
                members
                    .find(|member| member.half as usize >= self.places[member.rank as usize].half)
            })
            .collect();
        let next = |&rank: &u32| match self.places[rank as usize].blocked? {
            Blocked::Rank(peer) => Some(peer),
            Blocked::Collective(index) => Some(late[index]?.rank),
            Blocked::Missing => None,
        };
        let mut reached_from = vec![None; self.places.len()];
        (0..self.places.len() as u32).find_map(|first| {
            let mut path = std::iter::successors(Some(first), next);
            let again = path.find(|&rank| {
                let from = &mut reached_from[rank as usize];
                from.is_some() || from.replace(first).is_some()
            })?;
            let rest = std::iter::successors(next(&again), next).take_while(|&rank| rank != again);
            (reached_from[again as usize] == Some(first))
                .then(|| [again].into_iter().chain(rest).collect())
        })
    }

    fn refuse(&self, cycle: &[u32]) -> BuildError {
        let name = |(index, &rank): (usize, &u32)| {
            let (track, at) = (&self.tracks[rank as usize], self.places[rank as usize].call);
            let before: u64 = (0..at).map(|call| u64::from(track.kind(call).events)).sum();
            let (event, phase) = (track.first_event + before, track.phases().nth(at));
            let (op, next) = (track.kind(at).op.word(), cycle[(index + 1) % cycle.len()]);
            let step = self.step(phase.expect("a call has a phase"));
            format!(
                "rank {rank}'s {op} (event {event}{step}) waits for a later call of rank {next}"
            )
        };
        let mut names: Vec<_> = cycle.iter().enumerate().take(NAMED_RANKS).map(name).collect();
        if cycle.len() > NAMED_RANKS {
            names.push(format!("and so on through {} ranks", cycle.len()));
        }
        BuildError::refused(
            format!(
                "the trace has a cycle, so no run could have produced it: {}",
                names.join(", ")
            ),
            "check the peers, tags and order of those calls",
        )
    }

    fn step(&self, phase: Phase) -> String {
        self.recipe.plan.step_of(phase).map_or(String::new(), |step| format!(", step {step}"))
    }
}

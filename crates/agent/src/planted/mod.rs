//! Plants hangs, and pauses that are none, in random jobs, and judges their agents' reports.

mod program;

use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::Ordering::Relaxed;

use ripplecast_hang::{Life, judge};
use ripplecast_trace::{MemoryTrace, Nanos, RankId, RankReport};
use rustc_hash::FxHashSet;

use self::program::{Action, Call, Fault, OWN, SITES, WORLD, raw};
use crate::rank::{Hello, Rank, Record};
use crate::wire::{ANY, Slot, mark, part, record, slot, verb};

const MS: u64 = 1_000_000;
const END_MS: u64 = 90_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Threads {
    One,
    /// The main thread waits for an order all the while, and another runs the model.
    MainListens,
    Heartbeat,
}

/// By key, giver and taker.
type Given = FxHashSet<(u64, usize, usize)>;

struct Player<'a> {
    id: usize,
    rank: Rank<'a>,
    slots: [Slot; 2],
    /// The one that runs the program.
    thread: u64,
    actions: VecDeque<Action>,
    /// When the first of those began, once it has.
    began_ms: Option<u64>,
    /// The report that it left when it ended.
    last: Option<RankReport>,
}

fn announce(slot: &Slot, site: u32, parts: &[[u64; 3]], now_ms: u64) {
    let overflow = if parts.len() > slot.parts.len() { slot::OVERFLOW } else { 0 };
    let words = slot.parts.as_flattened().iter().zip(parts.as_flattened());
    words.for_each(|(place, &word)| place.store(word, Relaxed));
    slot.count.store(parts.len().min(slot.parts.len()) as u64, Relaxed);
    slot.site.store(site, Relaxed);
    [&slot.since_ns, &slot.last_ns].iter().for_each(|it| it.store(now_ms * MS, Relaxed));
    slot.state.store(slot::IN_CALL | overflow, Relaxed);
}

impl<'a> Player<'a> {
    fn new(id: usize, ranks: usize, actions: Vec<Action>, trace: &'a MemoryTrace) -> Self {
        let (rank, ranks, start, mpi) = (RankId(id as u32), ranks as u32, Nanos(0), String::new());
        let hello =
            Hello { rank, ranks, start, world: WORLD, own: OWN, process: 0, main_thread: 0, mpi };
        let mut rank = Rank::new(&hello, "host", trace);
        let words = &[0, u64::from_le_bytes(*b"MPI_X\n\0\0")];
        (0..SITES).for_each(|aux| rank.take(&Record { kind: record::SITE, aux, words }).unwrap());
        let slots = [(); 2].map(|()| {
            let (state, site, since_ns, last_ns, polls, count, thread, bytes) = Default::default();
            let parts = std::array::from_fn(|_| Default::default());
            Slot {
                state,
                site,
                since_ns,
                last_ns,
                polls,
                count,
                parts,
                thread,
                bytes,
                _rest_of_line: 0,
            }
        });
        Self { id, rank, slots, thread: 0, actions: actions.into(), began_ms: None, last: None }
    }

    fn take(&mut self, kind: u8, aux: u32, words: &[u64]) {
        self.rank.take(&Record { kind, aux, words }).unwrap();
    }

    fn end_call(&mut self, thread: u64, call: &Call, [start_ms, end_ms]: [u64; 2]) {
        let how = thread << 32 | u64::from(call.mode) << 8 | u64::from(call.verb);
        let head = [how, start_ms * MS, end_ms * MS, call.handle];
        self.take(record::CALL, call.site, &[&head, call.parts.as_flattened()].concat());
    }

    /// The ranks that its call truly waits for.
    fn awaited(&self, given: &Given) -> Vec<usize> {
        let Some(Action::Call(call)) = self.actions.front() else { return Vec::new() };
        call.takes.iter().copied().filter(|&it| !given.contains(&(call.key, it, self.id))).collect()
    }

    /// Says whether it has begun or ended anything.
    fn advance(&mut self, now_ms: u64, given: &mut Given) -> bool {
        let (is_new, began_ms) = (self.began_ms.is_none(), *self.began_ms.get_or_insert(now_ms));
        let slot = self.thread as usize;
        match &self.actions[0] {
            Action::Compute(ms) if now_ms < began_ms + ms => return false,
            Action::Call(call) if is_new => {
                given.extend(call.gives.iter().map(|&taker| (call.key, self.id, taker)));
                announce(&self.slots[slot], call.site, &call.announced, now_ms);
                return true;
            }
            Action::Call(_) if !self.awaited(given).is_empty() => return false,
            end @ (Action::Finalize | Action::Die) => {
                if is_new {
                    if matches!(end, Action::Finalize) {
                        self.take(record::END, 0, &[now_ms * MS]);
                    }
                    self.last = Some(self.report(now_ms, true));
                }
                return false;
            }
            _ => {}
        }
        match self.actions.pop_front().unwrap() {
            Action::Step => {
                self.take(record::MARK, mark::NEXT_STEP, &[now_ms * MS, self.thread * mark::BESIDE])
            }
            Action::Record(kind, aux, words) => self.take(kind, aux, &words),
            Action::Call(call) => {
                self.end_call(self.thread, &call, [began_ms, now_ms]);
                self.slots[slot].state.store(0, Relaxed);
            }
            _ => {}
        }
        self.began_ms = None;
        true
    }

    fn report(&mut self, now_ms: u64, is_last: bool) -> RankReport {
        let now = Nanos((now_ms * MS) as i64);
        let next_by = (!is_last).then_some(now + RankReport::EVERY + RankReport::EVERY);
        let new = || RankReport { next_by, ..self.rank.report(&self.slots, now, is_last) };
        self.last.clone().unwrap_or_else(new)
    }
}

/// The ranks that the culprit waits for, directly or not, with itself. All of them wait for it in turn.
fn at_fault(players: &[Player], culprit: usize, given: &Given) -> BTreeSet<usize> {
    let mut all = BTreeSet::from([culprit]);
    for _ in players {
        all.extend(all.clone().iter().flat_map(|&rank| players[rank].awaited(given)));
    }
    all
}

/// Says whether a hang was named.
fn play(seed: u64, has_outage: bool) -> bool {
    use Fault::*;
    let (mut rng, trace) = (fastrand::Rng::with_seed(!seed), MemoryTrace::default());
    let (ranks, has_marks) = (rng.usize(3..8), rng.bool());
    let fault = [Sleeps, Finalizes, Dies, TakesWrongTag].get(rng.usize(..6)).copied();
    let threads = [Threads::One, Threads::MainListens, Threads::Heartbeat][rng.usize(..4) % 3];
    let all = ranks + if fault.is_none() && rng.bool() { 2 } else { 0 };
    // One agent may die, and the uploads of another may lag. Those beyond the last rank do not exist.
    let (culprit, [lost, lagging]) = (rng.usize(..ranks), [(); 2].map(|()| rng.usize(..3 * all)));
    let lost_ms = rng.u64(..60_000);
    // While the cluster is down no report comes, and afterwards each agent tries again in its own time.
    let (down_ms, down_for_ms) = (rng.u64(..50_000), rng.u64(..30_000));
    let outages =
        Vec::from_iter((0..all).map(|_| down_ms..down_ms + down_for_ms + rng.u64(..17_000)));
    let player = |id| {
        let mut actions = match id < ranks {
            true => program::model(seed, id, ranks, fault.filter(|_| id == culprit)),
            false => program::server(id, ranks),
        };
        actions.retain(|action| has_marks || !matches!(action, Action::Step));
        let mut player = Player::new(id, all, actions, &trace);
        if threads == Threads::MainListens {
            announce(&player.slots[0], 2, &[raw(part::RECV, ANY, 5000, WORLD)], 0);
            player.thread = 1;
        }
        player
    };
    let (mut players, mut given) = (Vec::from_iter((0..all).map(player)), Given::default());
    let (mut reports, mut late, mut moved_ms, mut is_named) = (vec![None; all], None, 0, false);
    for now_ms in (100..=END_MS).step_by(100) {
        while players.iter_mut().fold(false, |any, it| it.advance(now_ms, &mut given) | any) {
            moved_ms = now_ms;
        }
        if threads == Threads::Heartbeat && now_ms % 1000 == 700 {
            let parts = [part::SEND, part::RECV].map(|kind| raw(kind, 0, 0, OWN)).to_vec();
            let beat = Call { site: 3, verb: verb::SENDRECV, parts, ..Call::default() };
            let others = players.iter_mut().filter(|player| player.id != culprit);
            others.for_each(|player| player.end_call(1, &beat, [now_ms; 2]));
        }
        if now_ms % 5000 != 0 {
            continue;
        }
        for player in players.iter_mut().filter(|it| it.id != lost || now_ms < lost_ms) {
            let report = Some(player.report(now_ms, false));
            if has_outage && outages[player.id].contains(&now_ms) {
                continue;
            }
            reports[player.id] =
                if player.id == lagging { std::mem::replace(&mut late, report) } else { report };
        }
        let verdict = judge(&reports, Life::Running);
        let what = || {
            format!("seed {seed}, {fault:?} on {culprit}, {threads:?}, at {now_ms} ms: {verdict:?}")
        };
        let is_down = has_outage && outages.iter().any(|outage| outage.contains(&now_ms));
        let is_plain = fault.is_some() && lost >= all && lagging >= all && !is_down;
        let Some(hang) = &verdict.hang else {
            let least_ms = match fault {
                // Rank 0 may have paused for 7 s before.
                Some(Sleeps) => 14_000,
                // Another thread might end a cycle, so it counts as a stay at a new place.
                Some(TakesWrongTag) if threads != Threads::One => 35_000,
                _ => 10_000,
            };
            assert!(!is_plain || now_ms < moved_ms + least_ms, "{}", what());
            continue;
        };
        assert!(fault.is_some(), "{}", what());
        let at_fault = at_fault(&players, culprit, &given);
        assert!(hang.ranks.iter().all(|rank| at_fault.contains(&rank.index())), "{}", what());
        for link in hang.chain.iter().filter(|link| link.is_certain) {
            let awaited = players[link.place.rank.index()].awaited(&given);
            assert!(awaited.contains(&link.waits_for.index()), "{}", what());
        }
        // Nothing tells which rank should have answered a wildcard.
        let takes_any = |it: &RankReport| {
            it.needs.iter().any(|need| need.count == u64::MAX && need.rank.is_none())
        };
        is_named = hang.ranks.contains(&RankId(culprit as u32));
        assert!(is_named || !is_plain || reports.iter().flatten().any(takes_any), "{}", what());
    }
    is_named
}

#[test]
fn no_moving_job_is_stuck_and_no_hang_names_a_wrong_rank() {
    let seeds = std::env::var("RIPPLECAST_SEEDS").map_or(600, |count| count.parse().unwrap());
    for has_outage in [false, true] {
        let named = (0..seeds).filter(|&seed| play(seed, has_outage)).count() as u64;
        assert!(2 * named > seeds, "{named}");
    }
}

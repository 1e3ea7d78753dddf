//! Random programs, as the records that their calls make and what those truly wait for.

use crate::wire::{ANY, meeting, mode, part, record, verb};

pub const WORLD: u64 = 0;
pub const OWN: u64 = 1;
/// The communicator of the model's ranks, or of the two output servers.
const MODEL: u64 = 2;
const WINDOW: u64 = 3;
pub const SITES: u32 = 64;

#[derive(Clone)]
pub enum Action {
    /// For so many milliseconds.
    Compute(u64),
    Step,
    Record(u8, u32, Vec<u64>),
    Call(Call),
    Finalize,
    Die,
}

/// It ends once each rank of `takes` has begun a call that `gives` this one the same key.
#[derive(Clone, Default)]
pub struct Call {
    pub site: u32,
    pub verb: u8,
    pub mode: u8,
    pub handle: u64,
    pub announced: Vec<[u64; 3]>,
    pub parts: Vec<[u64; 3]>,
    pub key: u64,
    pub gives: Vec<usize>,
    pub takes: Vec<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Sleeps,
    Finalizes,
    Dies,
    TakesWrongTag,
}

pub fn raw(kind: u8, peer: i32, tag: i32, handle: u64) -> [u64; 3] {
    [kind.into(), u64::from(tag as u32) << 32 | u64::from(peer as u32), handle]
}

fn call(verb: u8, parts: Vec<[u64; 3]>, gives: &[usize], takes: &[usize]) -> Call {
    let (announced, gives, takes) = (parts.clone(), gives.to_vec(), takes.to_vec());
    Call { verb, mode: mode::BLOCKING, announced, parts, gives, takes, ..Call::default() }
}

fn meet(kind: u32, handle: u64, ranks: &[usize]) -> Action {
    let words = [9, handle, 0].into_iter().chain(ranks.iter().map(|&rank| rank as u64));
    Action::Record(record::MEETING, kind, words.collect())
}

fn meeting_call(gives: &[usize], takes: &[usize]) -> Action {
    let announced = vec![raw(part::MEETING, ANY, 0, 9)];
    Action::Call(Call { announced, ..call(verb::UNMODELLED, Vec::new(), gives, takes) })
}

/// One rank's share of the exchange that `seed` stands for.
fn exchange(seed: u64, tag: i32, own: usize, ranks: usize) -> Vec<Action> {
    let mut rng = fastrand::Rng::with_seed(seed);
    let (all, one) = (&Vec::from_iter(0..ranks), rng.usize(..ranks));
    let (other, comm) = ((one + rng.usize(1..ranks)) % ranks, MODEL);
    let rest = &Vec::from_iter((0..ranks).filter(|&rank| rank != one));
    let [any_tag, any_source] = [rng.u8(..3) == 0, rng.u8(..3) == 0];
    let collective = |kind, root, takes: &[usize]| {
        vec![Action::Call(call(verb::COLLECTIVE, vec![raw(kind, root, 0, comm)], all, takes))]
    };
    match rng.u8(..9) {
        0 => collective(part::ALLREDUCE, ANY, all),
        1 => collective(part::BCAST, one as i32, &[one]),
        2 => collective(part::REDUCE, one as i32, if own == one { all } else { &[] }),
        3 => collective(part::SYNC, ANY, all),
        4 if own == one => {
            let parts = vec![raw(part::SYNC_SEND, other as i32, tag, comm)];
            vec![Action::Call(call(verb::SEND, parts, &[other], &[other]))]
        }
        4 if own == other => {
            let from = if any_source { ANY } else { one as i32 };
            let asked = if any_tag && !any_source { ANY } else { tag };
            let own =
                call(verb::RECV, vec![raw(part::RECV, one as i32, tag, comm)], &[one], &[one]);
            vec![Action::Call(Call { announced: vec![raw(part::RECV, from, asked, comm)], ..own })]
        }
        5 if own != one => vec![meet(meeting::GROUP, comm, rest), meeting_call(rest, rest)],
        6 if own == one => vec![
            meet(meeting::POST, WINDOW, rest),
            meeting_call(rest, &[]),
            meet(meeting::WAIT, WINDOW, &[]),
            meeting_call(&[], rest),
        ],
        6 => vec![
            meet(meeting::START, WINDOW, &[one]),
            meeting_call(&[], &[one]),
            meet(meeting::COMPLETE, WINDOW, &[]),
            meeting_call(&[one], &[]),
            meet(meeting::COMPLETED, WINDOW, &[]),
        ],
        7 | 8 => {
            let peers = [(own + 1) % ranks, (own + ranks - 1) % ranks];
            halo(peers, tag..tag + if rng.u8(..4) == 0 { 150 } else { 1 }, any_tag)
        }
        _ => Vec::new(),
    }
}

fn halo(peers: [usize; 2], tags: std::ops::Range<i32>, any_tag: bool) -> Vec<Action> {
    let (mut actions, mut done) = (Vec::new(), Vec::new());
    for (verb, kind) in [(verb::RECV, part::RECV), (verb::SEND, part::SEND)] {
        for (tag, peer) in tags.clone().flat_map(|tag| peers.map(|peer| (tag, peer as i32))) {
            let asked = if any_tag && kind == part::RECV { ANY } else { tag };
            let (own, handle) = (
                call(verb, vec![raw(kind, peer, asked, MODEL)], &[], &[]),
                100 + done.len() as u64,
            );
            actions.push(Action::Call(Call { mode: mode::IMMEDIATE, handle, ..own }));
            done.push(raw(part::DONE, peer, tag, handle));
        }
    }
    actions.push(Action::Call(call(verb::WAIT, done, &peers, &peers)));
    actions
}

fn communicator(members: std::ops::Range<usize>) -> Action {
    let words = [MODEL, WORLD, 0].into_iter().chain(members.clone().map(|rank| rank as u64));
    Action::Record(record::COMM, members.len() as u32, words.collect())
}

/// A rank of the model. In some jobs rank 0 pauses every few steps, each time for somewhat longer.
pub fn model(seed: u64, own: usize, ranks: usize, fault: Option<Fault>) -> Vec<Action> {
    let mut rng = fastrand::Rng::with_seed(seed);
    let exchanges = Vec::from_iter((0..rng.usize(1..5)).map(|_| rng.u64(..)));
    let (pauses, faulty_turn) = (rng.bool(), rng.usize(..exchanges.len()));
    let (all, next) = (&Vec::from_iter(0..ranks), (own + 1) % ranks);
    let mut actions =
        vec![communicator(0..ranks), Action::Record(record::COMM, 0, vec![WINDOW, MODEL, 0])];
    for step in 0..100 {
        actions.push(Action::Step);
        for (turn, &seed) in exchanges.iter().enumerate() {
            let is_pause = pauses && (own, turn, step % 4) == (0, 0, 1);
            actions.push(Action::Compute(if is_pause { 6000 + 1000 * step } else { 1500 }));
            match fault.filter(|_| (step, turn) == (3, faulty_turn)) {
                Some(Fault::Sleeps) => actions.push(Action::Compute(1 << 30)),
                Some(Fault::Dies) => actions.push(Action::Die),
                Some(Fault::Finalizes) => actions
                    .extend([Action::Record(record::COMM_FREE, 0, vec![MODEL]), Action::Finalize]),
                Some(Fault::TakesWrongTag) => {
                    let own = call(
                        verb::RECV,
                        vec![raw(part::RECV, next as i32, 999, MODEL)],
                        &[],
                        &[next],
                    );
                    actions.push(Action::Call(Call { key: u64::MAX, site: SITES - 1, ..own }));
                }
                None => {}
            }
            let mut own = exchange(seed, 200 * turn as i32, own, ranks);
            for (at, action) in (0..).zip(&mut own) {
                if let Action::Call(call) = action {
                    let place = if call.verb == verb::WAIT { 5 } else { at.min(4) };
                    (call.site, call.key) = (8 + 8 * turn as u32 + place, 8 * step + turn as u64);
                }
            }
            actions.extend(own);
        }
        let sum = call(verb::COLLECTIVE, vec![raw(part::BARRIER, ANY, 0, MODEL)], all, all);
        actions.push(Action::Call(Call { key: 8 * step + 7, site: 1, ..sum }));
    }
    actions
}

/// One of two ranks for which the model never waits. The first's fifth write takes minutes.
pub fn server(own: usize, first: usize) -> Vec<Action> {
    let (mut actions, both) = (vec![communicator(first..first + 2)], &[first, first + 1]);
    for file in 0..5 {
        let ms = if (own, file) == (first, 4) { 1 << 30 } else { 1000 };
        let barrier = call(verb::COLLECTIVE, vec![raw(part::BARRIER, ANY, 0, MODEL)], both, both);
        actions.extend([Action::Compute(ms), Action::Call(Call { key: file, ..barrier })]);
    }
    actions
}

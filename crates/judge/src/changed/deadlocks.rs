//! Checks that `--merge` is refused exactly if the merged program deadlocks.
//!
//! Unlike the [generated](crate::generate) programs, these rely on buffering: ranks post their sends and receives in any order.

use std::process::{Command, Stdio};

use anyhow::{Result, ensure};
use fastrand::Rng;

use crate::execute::try_execute;
use crate::generate::pick;
use crate::program::{
    Call, Collective, Communicator, Instruction, Message, Mode, Pattern, Polling, Program,
};
use crate::real::listing;
use crate::{Interpreter, Machine, Product, Shape};

/// So many exchanges are one. The first size then stays under any eager limit, the second outgrows it, and the third was over it.
const EVERY: u32 = 20;
const SIZES: [u64; 5] = [8, 8, 2_000, 2_000, 40_000];
/// A send of this size waits for a late receive in each step, so that the trace bounds the limit.
const HELD_BYTES: u64 = 32_768;
const STEPS: u32 = 24;
/// A real job that takes longer has deadlocked.
const MOST_SECONDS: &str = "10";

/// What the product said of a merge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Runs,
    MayDeadlock,
    Deadlocks,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct MergeScore {
    pub deadlocks: bool,
    pub said: Verdict,
}

impl MergeScore {
    /// The trace shows that the merged sends wait, so a deadlock is never in doubt.
    pub fn holds(self) -> bool {
        self.deadlocks == (self.said == Verdict::Deadlocks)
    }
}

/// One rank's exchange, with messages of `times` their size. `lanes` are the size and the distance of each shift round the ring.
fn exchange(
    (rank, ranks): (u32, u32),
    (lanes, times): (&[(u64, u32)], u32),
    may_wait_for_all: bool,
    rng: &mut Rng,
) -> (Vec<Call>, Vec<Call>) {
    let message = |lane: usize, is_sent: bool| {
        let (bytes, by) = lanes[lane];
        let peer = (rank + if is_sent { by } else { ranks - by }) % ranks;
        Message { peer, tag: lane as i32, comm: 0, bytes: bytes * u64::from(times) }
    };
    let mut sides = Vec::from_iter((0..lanes.len()).flat_map(|it| [(it, true), (it, false)]));
    rng.shuffle(&mut sides);
    let (mut posts, mut requests) = (Vec::new(), Vec::new());
    while let Some((lane, is_sent)) = sides.pop() {
        let (own, request) = (message(lane, is_sent), requests.len() as u32);
        let pair = (is_sent && rng.u32(..4) == 0).then(|| sides.pop_if(|it| !it.1)).flatten();
        let blocks = rng.u32(..3) < 1 + u32::from(is_sent);
        let count = u32::from(!blocks) * (1 + u32::from(pair.is_some()));
        requests.extend(request..request + count);
        posts.push(match pair.map(|it| message(it.0, false)) {
            Some(from) if blocks => Call::Sendrecv(own, from),
            Some(from) => Call::Start(vec![own], vec![from], request),
            None if is_sent => Call::Send(Mode::Standard, own, (!blocks).then_some(request)),
            None => Call::Recv(own, (!blocks).then_some(request)),
        });
    }
    let polling = Polling { first_pause_ns: 2_000, longest_pause_ns: 8_000 };
    let waits = match rng.u32(..4) {
        _ if requests.is_empty() => Vec::new(),
        0 if may_wait_for_all => vec![Call::Waitall(requests)],
        1 if may_wait_for_all => vec![Call::Testall(requests, polling)],
        _ => {
            rng.shuffle(&mut requests);
            requests.into_iter().map(|it| Call::Waitall(vec![it])).collect()
        }
    };
    (posts, waits)
}

/// The calls of the `count`th exchange of a rank that posts its requests to receive one exchange ahead.
fn ahead(calls: &[Call], early: &[u32], (count, is_last): (u32, bool)) -> Vec<Call> {
    let number =
        |request: u32, count: u32| request + 16 * (count % 2) * u32::from(early.contains(&request));
    let all = |requests: Vec<u32>| requests.into_iter().map(|it| number(it, count)).collect();
    let each = calls.iter().cloned().filter_map(|call| match call {
        Call::Recv(from, Some(it)) if early.contains(&it) => {
            (!is_last).then_some(Call::Recv(from, Some(number(it, count + 1))))
        }
        Call::Waitall(requests) => Some(Call::Waitall(all(requests))),
        other => Some(other),
    });
    each.collect()
}

/// The program with each `every` exchanges made as one.
fn program_of(draw: u64, every: u32) -> Program {
    let rng = &mut Rng::with_seed(draw);
    let ranks = rng.u32(2..=3);
    let lanes = Vec::from_iter((0..rng.u32(1..=3)).map(|_| (pick(rng, &SIZES), rng.u32(1..ranks))));
    let (order, is_alike, between) = (rng.u64(..), rng.bool(), rng.u32(..4));
    // The interpreter waits together only for requests with consecutive numbers, which those of such a rank lack.
    let posts_ahead = rng.u32(..4) == 0;
    let barrier = Collective { pattern: Pattern::Barrier, comm: 0, root: 0, bytes: 0 };
    let of_rank = |rank: u32| {
        let rng = &mut Rng::with_seed(order ^ if is_alike { 0 } else { rank.into() });
        let (posts, waits) = exchange((rank, ranks), (&lanes, every), !posts_ahead, rng);
        let (mut code, held) =
            (Vec::new(), Message { peer: 1, tag: 9, comm: 0, bytes: HELD_BYTES });
        let mut add = |region, calls: &[Call]| {
            code.extend(calls.iter().map(|call| Instruction { call: call.clone(), region }))
        };
        let request = |call: &Call| match *call {
            Call::Recv(_, request) if posts_ahead => request,
            _ => None,
        };
        let early = Vec::from_iter(posts.iter().filter_map(request));
        add("halo", &Vec::from_iter(posts.iter().filter(|it| request(it).is_some()).cloned()));
        for step in 0..STEPS {
            add("", &[Call::Step(Some(step))]);
            for turn in 1..=EVERY {
                let count = (step * EVERY + turn - 1) / every;
                let made = |calls| match turn % every {
                    0 => ahead(calls, &early, (count, (step + 1, turn) == (STEPS, EVERY))),
                    _ => Vec::new(),
                };
                add("work", &[Call::Compute(20_000)]);
                add("halo", &made(&posts));
                match between {
                    0 => add("sum", &[Call::Collective(barrier, None)]),
                    1 => add("inner", &[Call::Compute(10_000)]),
                    _ => {}
                }
                add("halo", &made(&waits));
            }
            add("output", &[Call::Collective(barrier, None)]);
            match rank {
                0 => add("output", &[Call::Send(Mode::Standard, held, None)]),
                1 => add(
                    "output",
                    &[Call::Compute(2_000_000), Call::Recv(Message { peer: 0, ..held }, None)],
                ),
                _ => {}
            }
        }
        add("", &[Call::Step(None)]);
        code
    };
    Program {
        shape: Shape::Halo,
        features: Vec::new(),
        groups: Vec::new(),
        scatter: 0.,
        longest_pause_ns: 0,
        communicators: vec![Communicator { members: (0..ranks).collect(), first_group: None }],
        code: (0..ranks).map(of_rank).collect(),
    }
}

/// Records a seed's program, and runs it merged, under a real MPI or else under the executor.
pub fn score_merge(product: &Product, mpi: Option<&Interpreter>, seed: u64) -> Result<MergeScore> {
    let machine = Machine { ranks_per_node: 1, eager_bytes: 4096, ..Machine::draw(seed) };
    let rng = &mut Rng::with_seed(seed);
    let runs = |draw| Some((draw, try_execute(&program_of(draw, 1), &machine)?));
    let (draw, recorded) = std::iter::repeat_with(|| rng.u64(..)).find_map(runs).expect("some run");
    let (name, merged) = (format!("merged-{seed}"), program_of(draw, EVERY));
    let deadlocks = match mpi {
        None => {
            product.import(&recorded.table, &name)?;
            try_execute(&merged, &machine).is_none()
        }
        Some(mpi) => {
            let file = product.folder().join(&name);
            let command = mpi.command(merged.ranks(), &file);
            std::fs::write(&file, listing(&program_of(draw, 1), None, true))?;
            product.run(
                &[&["record", "--name", &name, "--"].map(String::from)[..], &command].concat(),
            )?;
            std::fs::write(&file, listing(&merged, None, false))?;
            let mut limited = Command::new("timeout");
            let status =
                limited.arg(MOST_SECONDS).args(command).stdin(Stdio::null()).output()?.status;
            ensure!(matches!(status.code(), Some(0 | 124)), "the merged job failed: {status}");
            !status.success()
        }
    };
    let said = match product.ask(&["run", &name, "--merge", &format!("region=halo,every={EVERY}")])
    {
        Ok(run) if run["notes"].to_string().contains("may deadlock") => Verdict::MayDeadlock,
        Ok(_) => Verdict::Runs,
        Err(refusal) => {
            ensure!(refusal.to_string().contains("would deadlock"), refusal);
            Verdict::Deadlocks
        }
    };
    product.ask(&["delete", &name])?;
    Ok(MergeScore { deadlocks, said })
}

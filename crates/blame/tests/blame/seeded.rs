//! Seeded stalls among decoys, on all five patterns.
//!
//! The truth comes from the generator alone, which runs the program with and without each delay.
//! `RIPPLECAST_STALLS=1000` runs that many, on up to 4,096 ranks.

use std::collections::BTreeMap;

use ripplecast_blame::answer::Why;
use ripplecast_synth::{Pattern, Spec, Stall};
use ripplecast_trace::{ChunkBody, MemoryTrace, Nanos, Op, RankId, Step};

use crate::support::{Built, MS, place};

struct Dice(u64);

impl Dice {
    fn below(&mut self, bound: u32) -> u32 {
        self.0 = self.0.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        ((self.0 >> 33) % u64::from(bound)) as u32
    }
}

/// One step as the generator ran it.
#[derive(Clone, Default)]
struct Measured {
    length_ns: i64,
    /// For each rank, the lengths of its long calls, by event number.
    calls: BTreeMap<u32, BTreeMap<u64, i64>>,
}

impl Measured {
    /// How much shorter the rank's longest call is in `other`.
    fn wait_gain_ns(&self, rank: u32, other: &Self) -> i64 {
        let (event, ns) = self.calls[&rank].iter().max_by_key(|&(_, ns)| ns).unwrap();
        ns - other.calls.get(&rank).and_then(|calls| calls.get(event)).unwrap_or(&0)
    }
}

fn measure(trace: &MemoryTrace, steps: u32) -> Vec<Measured> {
    let (mut measured, mut ends_ns) =
        (vec![Measured::default(); steps as usize], vec![0; steps as usize]);
    for rank in 0..trace.header().ranks {
        for chunk in trace.chunks(RankId(rank)) {
            let body = ChunkBody::decode(&chunk.bytes).unwrap();
            for (number, event) in (body.first_event..).zip(body.events()) {
                let (step, length_ns) = (event.step.0 as usize, (event.end - event.start).0);
                ends_ns[step] = ends_ns[step].max(event.end.0);
                if event.op != Op::Compute && length_ns > MS / 2 {
                    measured[step].calls.entry(rank).or_default().insert(number, length_ns);
                }
            }
        }
    }
    let mut before_ns = 0;
    for (step, end_ns) in measured.iter_mut().zip(ends_ns) {
        step.length_ns = (end_ns - before_ns).max(0);
        before_ns += step.length_ns;
    }
    measured
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Outcome {
    Right,
    /// A decoy gave back more than the stall, and was named.
    RightDecoy,
    /// Slack absorbed it, and nothing was named.
    NoVictim,
    Wrong,
}

/// What `why` made of the step, and of the wait, that the stall lengthened most.
fn trial(seed: u64, most_doublings: u32) -> (String, [Outcome; 2]) {
    let (mut dice, pattern) = (Dice(seed), Pattern::APPLICATIONS[seed as usize % 5]);
    dice.below(2);
    let ranks = 64 << dice.below(most_doublings + 1).min(dice.below(most_doublings + 1));
    let step = 3 + dice.below(4);
    let length_ms = [20, 50, 100, 300][dice.below(4) as usize] + dice.below(20);
    let mut stall = |step: u32, percent: u32| Stall {
        rank: RankId(dice.below(ranks)),
        step: Step(step),
        length: Nanos(i64::from(length_ms * percent) * MS / 100),
    };
    // The decoys are a long start-up, a larger stall before, and a smaller one at the same time.
    let mut stalls = vec![
        stall(step, 100),
        stall(0, 1_000),
        stall(step - 1 - seed as u32 % 2, 250),
        stall(step, 60),
    ];
    if stalls[3].rank == stalls[0].rank {
        stalls.pop();
    }
    let spec = Spec { stalls: stalls.clone(), ..Spec::new(pattern, ranks, step + 4, seed) };
    let trace = spec.in_memory();
    let (built, with) = (Built::new(&trace), measure(&trace, spec.steps));
    let without = |index: usize| {
        let mut spec = spec.clone();
        spec.stalls.remove(index);
        measure(&spec.in_memory(), spec.steps)
    };
    let planted = without(0);
    // From the generator, so that an answer cannot set its own tolerance.
    let mut calm = measure(&Spec { stalls: Vec::new(), ..spec.clone() }.in_memory(), spec.steps);
    calm.sort_by_key(|step| step.length_ns);
    let least_ns = (calm[calm.len() / 2].length_ns / 100).max(MS);
    let judge = |why: Why, gain_ns: &dyn Fn(&[Measured]) -> i64| {
        let at = |stall: &Stall| Some((stall.rank.0, stall.step.0)) == place(&why);
        let chained =
            why.origin.iter().all(|o| why.chain.last().is_some_and(|last| last.rank == o.rank));
        let own_ns = gain_ns(&planted);
        let outcome = match stalls.iter().position(at) {
            _ if !chained => Outcome::Wrong,
            Some(0) if own_ns > 0 => Outcome::Right,
            Some(decoy) if gain_ns(&without(decoy)) > own_ns.max(0) => Outcome::RightDecoy,
            None if own_ns < least_ns && why.origin.is_none() => Outcome::NoVictim,
            _ => Outcome::Wrong,
        };
        if outcome != Outcome::Right {
            println!(
                "{outcome:?}: seed {seed}, {pattern}, {:?} gains {own_ns} ns. {}",
                stalls[0], why.answer
            );
        }
        outcome
    };

    // A rank that runs ahead of the others is felt only in a later step.
    let felt = step as usize..spec.steps as usize;
    let step_gain_ns = |at: usize, other: &[Measured]| with[at].length_ns - other[at].length_ns;
    let slowed = felt.clone().rev().max_by_key(|&at| step_gain_ns(at, &planted)).unwrap();
    let of_step = judge(built.why(slowed as u32), &|other| step_gain_ns(slowed, other));

    let waits = felt.flat_map(|at| with[at].calls.keys().map(move |&rank| (at, rank)));
    let wait_gain_ns =
        |(at, rank): (usize, u32), other: &[Measured]| with[at].wait_gain_ns(rank, &other[at]);
    let victim = waits.max_by_key(|&wait| wait_gain_ns(wait, &planted)).unwrap();
    let of_wait =
        judge(built.why_rank(victim.0 as u32, victim.1), &|other| wait_gain_ns(victim, other));
    (pattern.to_string(), [of_step, of_wait])
}

#[test]
fn a_stall_is_found_in_a_step_that_is_short_because_it_is_catching_up() {
    for seed in [373, 958] {
        assert_eq!(trial(seed, 6).1, [Outcome::Right; 2], "seed {seed}");
    }
}

#[test]
fn the_origin_is_right_whenever_a_stall_reaches_a_victim() {
    let asked = std::env::var("RIPPLECAST_STALLS").ok().map(|count| count.parse::<u64>().unwrap());
    let (count, most_doublings) = asked.map_or((15, 0), |count| (count, 6));
    let threads = rayon::current_num_threads().min(6) as u64;
    let mut counts = BTreeMap::<_, u32>::new();
    std::thread::scope(|scope| {
        let share = |first: u64| {
            scope.spawn(move || {
                (first..count)
                    .step_by(threads as usize)
                    .map(|seed| trial(seed, most_doublings))
                    .collect::<Vec<_>>()
            })
        };
        let shares: Vec<_> = (0..threads).map(share).collect();
        for (pattern, outcomes) in shares.into_iter().flat_map(|share| share.join().unwrap()) {
            for (question, outcome) in ["step", "wait"].into_iter().zip(outcomes) {
                *counts.entry((question, outcome, pattern.clone())).or_default() += 1;
            }
        }
    });
    counts.iter().for_each(|(key, count)| println!("{key:?}: {count}"));
    let total =
        |wanted| counts.iter().filter(|(key, _)| key.1 == wanted).map(|(_, n)| n).sum::<u32>();
    assert_eq!(total(Outcome::Wrong), 0);
    assert!(u64::from(total(Outcome::Right)) > count);
}

#[test]
fn a_coupler_that_regrids_every_few_steps_is_no_origin() {
    assert!(!trial(188, 6).1.contains(&Outcome::Wrong));
}

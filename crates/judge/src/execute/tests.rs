//! The executor against times worked out by hand, since everything else is held against it.

use super::*;
use crate::machine::Link;
use crate::program::{Call, Collective, Communicator, Instruction, Message, Mode, Pattern};
use crate::{Scale, Shape, generate};

/// When each rank ends, with free calls, 1,000 ns of latency, 1 ns a byte and 100 eager bytes.
fn ends(code: Vec<Vec<Call>>) -> Vec<i64> {
    let link = Link { latency_ns: 1000, byte_ns: 1.0, once_ns: 0 };
    let machine = Machine {
        ranks_per_node: 1,
        placement: Vec::new(),
        slow_switch: None,
        call_ns: 0,
        on_node: link,
        off_node: link,
        scatter_ns: 0,
        slow_node: None,
        slow_node_bytes: 1.,
        eager_bytes: 100,
        seed: 0,
    };
    let instructions =
        |calls: Vec<Call>| calls.into_iter().map(|call| Instruction { call, region: "" });
    let program = Program {
        shape: Shape::Halo,
        features: Vec::new(),
        groups: Vec::new(),
        longest_pause_ns: 0,
        scatter: 0.0,
        communicators: vec![Communicator {
            members: (0..code.len() as u32).collect(),
            first_group: None,
        }],
        code: code.into_iter().map(|calls| instructions(calls).collect()).collect(),
    };
    let table = execute(&program, &machine, None).table;
    table.ranks.iter().map(|rank| rank.rows.last().unwrap().end_ns).collect()
}

fn message(peer: u32, bytes: u64) -> Message {
    Message { peer, tag: 0, comm: 0, bytes }
}

#[test]
fn a_send_waits_for_a_late_receive_only_when_mpi_says_so() {
    let to_a_late_receiver = |mode, bytes, then: &[Call]| {
        let sender = [&[Call::Send(mode, message(1, bytes), None)], then].concat();
        ends(vec![sender, vec![Call::Compute(50_000), Call::Recv(message(0, bytes), None)]])
    };
    assert_eq!(to_a_late_receiver(Mode::Standard, 100, &[]), [0, 50_000]);
    assert_eq!(to_a_late_receiver(Mode::Synchronous, 100, &[]), [51_000, 50_000]);
    assert_eq!(to_a_late_receiver(Mode::Standard, 500, &[]), [51_500, 52_500]);
    assert_eq!(to_a_late_receiver(Mode::Buffered, 500, &[]), [0, 52_500]);
    assert_eq!(to_a_late_receiver(Mode::Buffered, 500, &[Call::Detach]), [51_500, 52_500]);
}

#[test]
fn a_matched_probe_takes_its_message_and_a_plain_one_leaves_it() {
    let send = Call::Send(Mode::Standard, message(1, 0), None);
    let sender = vec![send.clone(), Call::Compute(50_000), send];
    let after = |probe| ends(vec![sender.clone(), vec![probe, Call::Recv(message(0, 0), None)]])[1];
    assert_eq!(after(Call::Probe(message(0, 0), None)), 1000);
    assert_eq!(after(Call::Mprobe(message(0, 0))), 51_000);
}

#[test]
fn a_late_member_holds_those_that_need_it() {
    let held = |pattern| {
        let call = Call::Collective(Collective { pattern, comm: 0, root: 0, bytes: 0 }, None);
        let code = |rank| vec![Call::Compute(if rank == 2 { 50_000 } else { 0 }), call.clone()];
        let ends = ends((0..4).map(code).collect());
        (0..4).filter(|&rank| ends[rank] >= 50_000).collect::<Vec<_>>()
    };
    assert_eq!(held(Pattern::Barrier), [0, 1, 2, 3]);
    assert_eq!(held(Pattern::Bcast), [2, 3]);
    assert_eq!(held(Pattern::Reduce), [0, 2]);
    assert_eq!(held(Pattern::Scatter), [2]);
    assert_eq!(held(Pattern::Scan), [2, 3]);
}

#[test]
fn generated_programs_end_under_any_eager_limit() {
    for seed in 0..150 {
        let program = generate(seed, Scale { ranks: 4..=20, steps: 4..=6, ..Scale::SIMULATED });
        for eager_bytes in [0, u64::MAX] {
            let run = execute(&program, &Machine { eager_bytes, ..Machine::draw(seed) }, None);
            let group = &program.groups[0];
            let steps = if program.shape == Shape::Farm { 0 } else { group.steps };
            assert_eq!(run.steps(&group.ranks).len() as u32, steps, "seed {seed}");
        }
    }
}

#[test]
fn the_tables_of_generated_programs_import() {
    for seed in 0..60 {
        let program = generate(seed, Scale { ranks: 4..=8, steps: 3..=3, ..Scale::SIMULATED });
        let table = execute(&program, &Machine::draw(seed), None).table;
        let trace = table.import().unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        let events: u64 = trace.declarations().iter().map(|rank| rank.events).sum();
        assert_eq!(events, table.events() as u64, "seed {seed}");
    }
}

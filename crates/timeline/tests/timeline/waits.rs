//! Whose wait the rank's time is.

use ripplecast_timeline::{Call, Ending, Site, Sleep, Thread, Usage};
use ripplecast_trace::{Collective, Op, Part, PartKind, RegionKey, Step};

use crate::support::*;

const HELPER: Thread = 1;
const SUM: Op = Op::Collective(Collective::Allreduce);

fn send(line: &mut Line, thread: Thread, start: i64) {
    line.part(message(PartKind::Send, 1, 9));
    call(line, thread, Op::Send, [start, start + 1]);
}

fn receive(line: &mut Line, thread: Thread, times: [i64; 2]) {
    line.part(message(PartKind::Recv, 1, 5 + thread as i32));
    call(line, thread, Op::Recv, times);
}

fn sum(line: &mut Line, times: [i64; 2]) {
    line.part(Part::new(PartKind::Collective(Collective::Allreduce)));
    call(line, MAIN, SUM, times);
}

fn poll(line: &mut Line, thread: Thread, op: Op, [start, end]: [i64; 2]) {
    (start..end).for_each(|at| call(line, thread, op, [at, at + 1]));
}

fn begin_step(line: &mut Line, step: i64, at: i64) {
    line.mark(MAIN, us(at)).unwrap();
    line.begin_step(Step(step as u32));
}

/// The events that take time.
fn spans(line: Line) -> Vec<(Op, [i64; 2])> {
    let all = finish(line).into_iter().map(|event| (event.op, event.times));
    all.filter(|(_, [start, end])| start < end).collect()
}

fn total(spans: &[(Op, [i64; 2])], op: Op) -> i64 {
    spans.iter().filter(|span| span.0 == op).map(|(_, [start, end])| end - start).sum()
}

#[test]
fn polls_for_the_halo_are_the_ranks_wait_whichever_threads_post_and_poll() {
    for (poster, poller) in [(MAIN, MAIN), (HELPER, HELPER), (MAIN, HELPER), (HELPER, MAIN)] {
        let mut line = line();
        sum(&mut line, [0, 5]);
        let request = line.post(message(PartKind::Recv, 1, 0));
        call(&mut line, poster, Op::Irecv, [100, 101]);
        poll(&mut line, poller, Op::Test, [101, 400]);
        line.end(request, Ending::Complete);
        call(&mut line, poller, Op::Test, [400, 401]);
        sum(&mut line, [420, 425]);
        let spans = spans(line);
        assert_eq!([Op::Test, Op::Compute].map(|op| total(&spans, op)), [300, 114], "{spans:?}");
    }
}

#[test]
fn a_thread_that_polls_all_the_time_waits_only_from_the_ranks_last_call() {
    let mut line = line();
    for step in 0..5 {
        let at = 1000 * step;
        begin_step(&mut line, step, at);
        poll(&mut line, HELPER, Op::Test, [at, at + 600]);
        let request = line.post(message(PartKind::Recv, 1, 0));
        call(&mut line, MAIN, Op::Irecv, [at + 600, at + 601]);
        poll(&mut line, HELPER, Op::Test, [at + 600, at + 900]);
        line.end(request, Ending::Complete);
        call(&mut line, HELPER, Op::Test, [at + 900, at + 901]);
        poll(&mut line, HELPER, Op::Test, [at + 901, at + 1000]);
    }
    assert_eq!(total(&spans(line), Op::Test), 5 * 300);
}

#[test]
fn a_thread_that_listens_takes_no_time_even_when_it_hears_something() {
    let mut line = line();
    for step in 0..3 {
        begin_step(&mut line, step, 100 * step);
        poll(&mut line, HELPER, Op::Probe, [100 * step, 100 * step + 50]);
        if step == 2 {
            receive(&mut line, HELPER, [250, 251]);
        }
        sum(&mut line, [100 * step + 90, 100 * step + 100]);
    }
    let step = |at| [(Op::Compute, [at, at + 90]), (SUM, [at + 90, at + 100])];
    assert_eq!(spans(line), [0, 100, 200].map(step).concat());
}

#[test]
fn a_receiver_that_waits_into_every_step_is_the_ranks_only_if_it_keeps_step() {
    // The rank's halo comes once a step. A heartbeat comes a little more often.
    for (period, is_the_ranks) in [(1000, true), (830, false)] {
        let (mut line, mut next, mut since) = (line(), 700, 0);
        for step in 0..30 {
            let at = 1000 * step;
            begin_step(&mut line, step, at);
            send(&mut line, MAIN, at);
            while next < at + 1000 {
                receive(&mut line, HELPER, [since, next]);
                (since, next) = (next, next + period);
            }
        }
        assert_eq!(total(&spans(line), Op::Wait) > 29 * 690, is_the_ranks);
    }
}

#[test]
fn a_halo_that_comes_before_the_rank_has_sent_its_own_was_not_waited_for() {
    let (mut line, mut since) = (line(), 0);
    for step in 0..30 {
        let at = 1000 * step;
        begin_step(&mut line, step, at);
        receive(&mut line, HELPER, [since, at + 700]);
        send(&mut line, MAIN, at + 800);
        since = at + 700;
    }
    assert_eq!(total(&spans(line), Op::Compute), 29_800 - 29);
}

/// The message comes 7 ms into a step, and the rank sends its own 2 ms later.
#[test]
fn a_listeners_wait_is_the_ranks_for_as_long_as_the_main_thread_slept_for_it() {
    for (slept, times, waited) in [
        (7000, 1, 7000),
        (6800, 1, 6800),
        (3000, 1, 0),
        (3000, 2, 0),
        (9000, 2, 7000),
        (9000, 1, 0),
    ] {
        let (mut line, mut since) = (line(), 0);
        for step in 0..30 {
            let at = 10_000 * step;
            begin_step(&mut line, step, at);
            receive(&mut line, HELPER, [since, at + 7000]);
            line.note_sleep(Sleep { from: us(at), length: us(slept), times });
            send(&mut line, MAIN, at + 9000);
            since = at + 7000;
        }
        let later = Vec::from_iter(spans(line).into_iter().filter(|span| span.1[0] >= 100_000));
        assert_eq!(total(&later, Op::Wait), 20 * waited, "{slept} us in {times} sleeps");
    }
}

#[test]
fn a_listener_is_known_without_marks_of_steps() {
    let (mut line, mut since) = (line(), 0);
    for at in (0..30_000).step_by(1000) {
        while since + 310 < at + 990 {
            receive(&mut line, HELPER, [since, since + 310]);
            since += 310;
        }
        sum(&mut line, [at + 900, at + 990]);
    }
    let spans = spans(line);
    assert_eq!([SUM, Op::Compute].map(|op| total(&spans, op)), [30 * 90, 29_990 - 30 * 90]);
}

#[test]
fn a_listener_is_known_without_steps_or_collectives_unless_it_keeps_step() {
    for (period, is_the_ranks) in [(310, false), (4700, false), (1000, true)] {
        let (mut line, mut since, mut next) = (line(), 0, 700);
        for at in (0..200_000).step_by(1000) {
            while next < at + 990 {
                receive(&mut line, HELPER, [since, next]);
                (since, next) = (next, next + period);
            }
            receive(&mut line, MAIN, [at + 900, at + 990]);
            (0..2).for_each(|_| send(&mut line, MAIN, at + 990));
        }
        let computed = total(&spans(line), Op::Compute);
        assert_eq!(computed < 199 * 900, is_the_ranks, "{period}: {computed}");
    }
}

#[test]
fn a_post_within_another_threads_wait_keeps_its_time() {
    let mut line = line();
    line.begin(us(290));
    receive(&mut line, MAIN, [0, 300]);
    line.part(message(PartKind::SyncSend, 1, 0));
    call(&mut line, HELPER, Op::Ssend, [290, 310]);
    let events = Vec::from_iter(finish(line).into_iter().map(|event| (event.op, event.times)));
    let expected = [
        (Op::Irecv, [0, 0]),
        (Op::Compute, [0, 290]),
        (Op::Issend, [290, 290]),
        (Op::Wait, [290, 300]),
        (Op::Wait, [300, 310]),
    ];
    assert_eq!(events, expected);
}

#[test]
fn a_heartbeat_leaves_a_wait_whole() {
    for is_metered in [false, true] {
        let mut line = line();
        for beat in 1..if is_metered { 3 } else { 30 } {
            if is_metered {
                line.note_usage(HELPER, Usage { cpu: us(20), has_slept: true });
            }
            send(&mut line, HELPER, 1000 * beat);
        }
        sum(&mut line, [500, 30_000]);
        assert_eq!(spans(line), [(Op::Compute, [0, 500]), (SUM, [500, 30_000])]);
    }
}

#[test]
fn so_does_a_reporter_that_goes_on_at_random_through_a_stall() {
    let (mut line, mut rng) = (line(), fastrand::Rng::with_seed(3));
    let (mut start, mut next) = (0, 0);
    for step in 0..8 {
        let end = start + if step == 7 { 30_000 } else { 1000 };
        begin_step(&mut line, step, start);
        while next < end {
            send(&mut line, HELPER, next);
            next += rng.i64(100..2000);
        }
        receive(&mut line, MAIN, [start + 990, end]);
        start = end;
    }
    assert_eq!(spans(line).last(), Some(&(Op::Recv, [7990, 37_000])));
}

#[test]
fn a_flush_amid_the_polls_of_threads_is_part_of_their_wait() {
    let mut line = line();
    let request = line.post(message(PartKind::Recv, 1, 0));
    call(&mut line, HELPER, Op::Irecv, [0, 1]);
    for at in 1..300 {
        let op = if at % 100 == 0 { Op::Flush } else { Op::Test };
        [MAIN, HELPER].into_iter().for_each(|thread| call(&mut line, thread, op, [at, at + 1]));
    }
    line.end(request, Ending::Complete);
    call(&mut line, HELPER, Op::Test, [300, 301]);
    assert_eq!(total(&spans(line), Op::Test), 300);
}

#[test]
fn a_worker_that_only_sends_is_no_heartbeat() {
    // One computes at uneven lengths. The other sleeps while a device works, once in every step.
    for (cpu_us, sends) in [(900, [1, 3]), (10, [1, 1])] {
        let mut line = line();
        for step in 0..10 {
            begin_step(&mut line, step, 1000 * step);
            line.note_usage(HELPER, Usage { cpu: us(cpu_us), has_slept: true });
            for before in (0..sends[usize::from(step % 3 == 0)]).rev() {
                send(&mut line, HELPER, 1000 * step + 900 - 200 * before);
            }
            receive(&mut line, MAIN, [1000 * step, 1000 * step + 1000]);
        }
        assert!(total(&spans(line), Op::Compute) > 10 * 890);
    }
}

#[test]
fn a_sleep_in_the_first_steps_is_a_wait_only_if_later_steps_show_a_pipeline() {
    for (first_heard_until, waited) in [(30, 7000), (3, 0)] {
        let (mut line, mut since) = (line(), 0);
        for step in 0..30 {
            let at = 10_000 * step;
            begin_step(&mut line, step, at);
            if step >= first_heard_until {
                send(&mut line, MAIN, at + 1000);
            }
            receive(&mut line, HELPER, [since, at + 7000]);
            line.note_sleep(Sleep { from: us(at), length: us(7000), times: 1 });
            if step < first_heard_until {
                send(&mut line, MAIN, at + 9000);
            }
            since = at + 7000;
        }
        let second = spans(line).into_iter().filter(|span| (10_000..20_000).contains(&span.1[0]));
        assert_eq!(total(&Vec::from_iter(second), Op::Wait), waited);
    }
}

/// The main thread sends 2 ms after its listener has heard, and the source does not know what it does until then.
#[test]
fn the_time_before_a_listeners_message_is_marked_and_is_a_wait_once_it_outlasts_a_step() {
    for (steps, late_step) in [(30, 20), (3, 2), (3, 1), (2, 1)] {
        let (mut line, mut since, mut at) = (line(), 0, 0);
        send(&mut line, MAIN, 0);
        for step in 1..=steps {
            begin_step(&mut line, step, at + 10);
            let heard = at + 10 + if step == late_step { 1_000_000 } else { 7000 };
            receive(&mut line, HELPER, [since, heard]);
            send(&mut line, MAIN, heard + 2000);
            (since, at) = (heard, heard + 2001);
        }
        let marked = finish(line).into_iter().filter(|event| event.parts == [Part::LISTENING]);
        let marked = Vec::from_iter(marked.map(|event| (event.op, event.times)));
        let totals = [Op::Compute, Op::Test].map(|op| total(&marked, op));
        assert_eq!(totals, [7000 * steps, 993_000], "{steps} steps");
    }
}

#[test]
fn work_has_one_name_whether_or_not_a_listener_hears_during_it() {
    let (mut line, mut since) = (line(), 0);
    let (before, solve) = (RegionKey::of("before send"), RegionKey::of("send"));
    send(&mut line, MAIN, 0);
    for step in 1..=30 {
        let at = 10_000 * step;
        begin_step(&mut line, step, at);
        receive(&mut line, HELPER, [since, at + 7000]);
        since = at + 7000;
        line.part(message(PartKind::Send, 1, 9));
        let site = Site { region: solve, before, stack: 0 };
        let (start, end) = (us(at + 9000), us(at + 9001));
        line.call(Call { thread: MAIN, op: Op::Send, site, start, end }).unwrap();
    }
    let work = finish(line).into_iter().filter(|it| (it.op, it.region) == (Op::Compute, before));
    assert_eq!(work.map(|it| it.times[1] - it.times[0]).sum::<i64>(), 30 * 9000);
}

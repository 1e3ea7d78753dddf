//! Threads that use a few channels in every way, and are held up at every point of their calls.
//!
//! A model of MPI matches their receives. Whatever the timeline makes of them, nothing may come
//! after what it can have caused.

use std::collections::{BTreeMap, VecDeque};

use fastrand::Rng;
use ripplecast_timeline::{Ending, Request, Thread};
use ripplecast_trace::{Collective, Op, Part, PartKind, RankId, Step};

use crate::support::*;

const SOURCES: u32 = 2;
const END_US: i64 = 6000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    Send,
    Ssend,
    Recv,
    Irecv,
    Wait,
    Test,
    Mprobe,
    Barrier,
}

/// A receive in the model. It asks for one source, or any.
struct Receive {
    asks: Option<u32>,
    source: Option<u32>,
}

#[derive(Default)]
struct Caller {
    /// Its call, when that began, and how far it is.
    call: Option<(Way, i64)>,
    stage: u32,
    receive: usize,
    requests: VecDeque<(Request, usize)>,
    asleep_until: i64,
}

#[derive(Default)]
struct Truth {
    /// When each send left, and by source when each message was matched.
    sent: Vec<i64>,
    matched: BTreeMap<u32, Vec<i64>>,
}

fn run(seed: u64) -> (Vec<Written>, Truth) {
    let (mut rng, mut line, mut truth) = (Rng::with_seed(seed), line(), Truth::default());
    let mut callers = Vec::from_iter((0..rng.usize(2..5)).map(|_| Caller::default()));
    let (mut receives, mut step) = (Vec::<Receive>::new(), 0);
    let (saves, has_steps) = (rng.bool(), rng.bool());
    for now in 1.. {
        if now > END_US && callers.iter().all(|it| it.call.is_none() && it.requests.is_empty()) {
            break;
        }
        if saves && rng.u32(..50) == 0 {
            line.save(us(now - rng.i64(0..40))).unwrap();
        }
        if has_steps && rng.u32(..300) == 0 {
            step += 1;
            line.mark(MAIN, us(now)).unwrap();
            line.begin_step(Step(step));
        }
        let source = rng.u32(1..=SOURCES);
        let fits = |it: &&mut Receive| it.source.is_none() && it.asks.is_none_or(|it| it == source);
        if let Some(first) = receives.iter_mut().find(fits).filter(|_| rng.u32(..4) == 0) {
            first.source = Some(source);
            truth.matched.entry(source).or_default().push(now);
        }
        let thread = rng.usize(..callers.len());
        let own = &mut callers[thread];
        if own.asleep_until > now {
            continue;
        }
        if rng.u32(..15) == 0 {
            own.asleep_until = now + rng.i64(0..200);
        }
        let Some((way, start)) = own.call else {
            use Way::*;
            let ways = [Send, Ssend, Recv, Irecv, Irecv, Wait, Wait, Test, Mprobe, Barrier];
            let way = if now > END_US { Wait } else { *rng.choice(&ways).unwrap() };
            let is_possible = match way {
                Wait | Test => !own.requests.is_empty(),
                _ => way != Barrier || thread == 0,
            };
            if is_possible {
                (own.call, own.stage) = (Some((way, now)), 0);
            }
            continue;
        };
        own.stage += 1;
        if own.stage == 1 {
            if !matches!(way, Way::Wait | Way::Test | Way::Mprobe) {
                line.begin(us(start));
            }
        } else if own.stage == 2 {
            match way {
                Way::Send | Way::Ssend => truth.sent.push(now),
                Way::Recv | Way::Irecv | Way::Mprobe => {
                    own.receive = receives.len();
                    receives.push(Receive { asks: rng.bool().then_some(source), source: None });
                }
                Way::Wait | Way::Test => own.requests.rotate_left(rng.usize(..own.requests.len())),
                Way::Barrier => {}
            }
        } else if own.end(&mut line, thread as Thread, (way, [start, now]), &receives) {
            own.call = None;
        }
    }
    truth.sent.sort_unstable();
    (finish(line), truth)
}

impl Caller {
    /// Ends the call, if it can.
    fn end(
        &mut self,
        line: &mut Line,
        thread: Thread,
        (way, times): (Way, [i64; 2]),
        receives: &[Receive],
    ) -> bool {
        let got = |receive: usize| Some(message(PartKind::Recv, receives[receive].source?, 0));
        let op = match way {
            Way::Send => {
                line.part(message(PartKind::Send, 1, 0));
                Op::Send
            }
            Way::Ssend => {
                line.part(message(PartKind::SyncSend, 1, 0));
                Op::Ssend
            }
            Way::Barrier => {
                line.part(Part::new(PartKind::Collective(Collective::Barrier)));
                Op::Collective(Collective::Barrier)
            }
            Way::Irecv => {
                let peer = receives[self.receive].asks.unwrap_or(RankId::NONE.0);
                let request = line.post_unknown(Some(message(PartKind::Recv, peer, 0)));
                self.requests.push_back((request, self.receive));
                Op::Irecv
            }
            Way::Recv => {
                let Some(message) = got(self.receive) else { return false };
                line.part(message);
                Op::Recv
            }
            Way::Mprobe => {
                let Some(message) = got(self.receive) else { return false };
                let probe = line.reserve(message);
                call(line, thread, Op::Probe, times);
                let request = line.claim(probe, message, false);
                line.end(request, Ending::Complete);
                call(line, thread, Op::Recv, [times[1]; 2]);
                return true;
            }
            Way::Wait | Way::Test => {
                match got(self.requests[0].1) {
                    Some(got) => {
                        _ = line.end(self.requests.pop_front().unwrap().0, Ending::Did(got))
                    }
                    None if way == Way::Wait => return false,
                    None => {}
                }
                if way == Way::Wait { Op::Wait } else { Op::Test }
            }
        };
        call(line, thread, op, times);
        true
    }
}

/// The receives in the order of matching, each with its source and the end of the call that waits for it.
fn receives(events: &[Written]) -> Vec<(u32, Option<i64>)> {
    let (mut all, mut open) = (Vec::new(), BTreeMap::new());
    for (end, part) in events.iter().flat_map(|it| it.parts.iter().map(|part| (it.times[1], part)))
    {
        use PartKind::*;
        match (part.kind, part.request) {
            (Recv | MatchedProbe, request) => {
                let waits = request.is_none() || part.kind == MatchedProbe;
                assert!(request.is_none_or(|it| open.insert(it, Some(all.len())).is_none()));
                all.push(Some((part.peer.0, waits.then_some(end))));
            }
            (MatchedRecv, Some(number)) => assert!(open.insert(number, None).is_some()),
            (kind, Some(number)) if kind.ends_request() => {
                let Some(place) = open.remove(&number).expect("it is open") else { continue };
                let posted = all[place].unwrap().0;
                all[place] = match kind {
                    Cancelled => None,
                    Matched => Some((part.peer.0, Some(end))),
                    _ => Some((posted, (kind == Complete).then_some(end))),
                };
            }
            (_, request) => assert!(request.is_none_or(|it| open.insert(it, None).is_none())),
        }
    }
    assert!(open.is_empty());
    all.into_iter().flatten().collect()
}

#[test]
fn no_send_is_late_and_no_receive_waits_for_a_later_message() {
    for seed in (0..2000).chain([10_824]) {
        let (events, truth) = run(seed);
        assert!(events.windows(2).all(|pair| pair[0].times[1] == pair[1].times[0]), "seed {seed}");
        let sends = |event: &Written| {
            vec![event.times[0]; event.parts.iter().filter(|part| part.kind.sends()).count()]
        };
        let sent = Vec::from_iter(events.iter().flat_map(sends));
        assert_eq!(sent.len(), truth.sent.len(), "seed {seed}");
        assert!(sent.iter().zip(&truth.sent).all(|(own, real)| own <= real), "seed {seed}");
        let all = receives(&events);
        for (source, matched) in &truth.matched {
            let own = Vec::from_iter(all.iter().filter(|it| it.0 == *source).map(|it| it.1));
            assert_eq!(own.len(), matched.len(), "seed {seed}");
            let is_causal =
                |(end, &matched): (&Option<i64>, _)| end.is_none_or(|end| end >= matched);
            assert!(own.iter().zip(matched).all(is_causal), "seed {seed}");
        }
    }
}

#[test]
fn posts_that_raced_keep_their_times_and_take_them_in_the_order_of_their_ends() {
    for (kind, op) in [(PartKind::Recv, Op::Recv), (PartKind::SyncSend, Op::Ssend)] {
        let mut line = line();
        [10, 20, 30].into_iter().for_each(|start| line.begin(us(start)));
        for (thread, times) in [(0, [30, 40]), (1, [20, 50]), (2, [10, 60])] {
            line.part(Part { bytes: thread.into(), ..message(kind, 1, 0) });
            call(&mut line, thread, op, times);
        }
        let posts = finish(line).into_iter().filter_map(|event| {
            Some((event.times[0], event.parts.iter().find(|part| part.kind == kind)?.bytes))
        });
        assert_eq!(Vec::from_iter(posts), [(10, 0), (20, 1), (30, 2)]);
    }
}

#[test]
fn one_threads_receives_keep_the_order_of_their_posts() {
    let mut line = line();
    line.part(message(PartKind::Send, 1, 0));
    call(&mut line, 1, Op::Send, [0, 1]);
    let post = |at| {
        let request = line.post(message(PartKind::Recv, 1, 0));
        call(&mut line, MAIN, Op::Irecv, [at, at]);
        (request, at)
    };
    let mut requests = Vec::from_iter((1..=100).map(post));
    Rng::with_seed(1).shuffle(&mut requests);
    let mut expected = vec![(1, None); 100];
    for (now, (request, posted)) in (200..).zip(requests) {
        line.end(request, Ending::Complete);
        call(&mut line, MAIN, Op::Wait, [now, now]);
        expected[posted as usize - 1].1 = Some(now);
    }
    assert_eq!(receives(&finish(line)), expected);
}

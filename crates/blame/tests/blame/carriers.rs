//! A 300 ms stall travels through each kind of wait, and removing it gives the time back.

use ripplecast_blame::answer::{OriginKind, WaitKind};
use ripplecast_trace::{Collective, Op, PartKind, RankId};

use crate::job::{CALL, FLIGHT, Job};
use crate::support::{Built, MS, US, assert_near, chain, place};

const STALL: i64 = 300 * MS;
const STEP: u32 = 5;

/// `origin` stalls, `talk` carries that to `victim`, and `victim` then holds everyone up.
#[track_caller]
fn carries(ranks: u32, origin: u32, victim: u32, kinds: &[WaitKind], talk: impl Fn(&mut Job)) {
    let program = |stall: i64| {
        Job::run(ranks, 9, |job| {
            job.work("before", &[(origin, STEP, stall)]);
            talk(job);
            job.rank(victim).region("after").compute(20 * MS).region("sum");
            job.allreduce();
        })
    };
    let healthy_ns = Built::new(&program(0)).total_ns();
    for built in Built::variants(&program(STALL)) {
        let (step, wait) = (built.why(STEP), built.why_rank(STEP, victim));
        for why in [&step, &wait] {
            assert_eq!(place(why), Some((origin, STEP)), "{why:#?}");
            let found = why.origin.as_ref().unwrap();
            assert_eq!((found.kind, &*found.region), (OriginKind::Compute, "before"));
            assert_near(found.excess_ns.0, STALL, US);
            assert_near(found.gain_ns.0, STALL, MS);
            assert_near(built.without(found).total_ns(), healthy_ns, MS);
            assert_eq!(chain(why).last(), Some(&origin));
        }
        assert_eq!(chain(&wait)[0], victim);
        assert!(kinds.contains(&wait.chain[0].wait.unwrap()), "{wait:#?}");
        assert!(chain(&step).contains(&victim), "{step:#?}");
        assert_eq!(built.why(STEP + 1).origin, None);
    }
}

#[test]
fn late_senders_in_a_row() {
    let relay = |job: &mut Job| (0..3).for_each(|rank| job.message(rank, rank + 1));
    carries(4, 0, 3, &[WaitKind::LateSender], relay);
}

#[test]
fn a_synchronous_send() {
    carries(3, 1, 0, &[WaitKind::LateReceiver], |job| {
        let met = job.now(0).max(job.now(1)) + FLIGHT;
        job.rank(0).ssend(1, met + CALL);
        job.rank(1).recv(0, met);
    });
}

#[test]
fn a_rendezvous_send() {
    carries(3, 1, 0, &[WaitKind::LateReceiver], |job| {
        let done = job.now(0).max(job.now(1)) + 100 * US;
        job.rank(0).bytes(1 << 20).send(1, done).bytes(8);
        job.rank(1).bytes(1 << 20).recv(0, done).bytes(8);
    });
}

#[test]
fn a_wait_for_all() {
    carries(4, 2, 0, &[WaitKind::LateSender], |job| {
        for peer in 1..4 {
            let end = job.now(0) + CALL;
            job.rank(0).irecv(peer, peer.into(), end);
        }
        let last = (1..4).map(|peer| job.send(peer, 0)).max().unwrap();
        job.rank(0).wait(&[1, 2, 3], last + CALL);
    });
}

#[test]
fn a_collective_of_a_sub_communicator() {
    carries(5, 3, 0, &[WaitKind::Collective], |job| {
        job.allreduce_of(1, &[2, 3, 4]);
        job.allreduce_of(2, &[0, 1, 2]);
    });
}

#[test]
fn a_non_blocking_collective() {
    carries(3, 2, 0, &[WaitKind::Collective], |job| {
        let last = (0..3).map(|rank| job.now(rank)).max().unwrap();
        for rank in 0..3 {
            let (own, kind) = (job.rank(rank), Collective::Allreduce);
            let part = own.part(PartKind::Collective(kind), RankId::NONE.0, Some(1));
            own.call(Op::Icollective(kind), &[part], own.now_ns() + CALL).compute(50 * US);
            own.wait(&[1], own.now_ns().max(last + 2 * FLIGHT) + CALL);
        }
    });
}

#[test]
fn an_inner_rank_of_a_broadcast() {
    carries(8, 4, 7, &[WaitKind::CollectiveRelay], Job::bcast);
}

#[test]
fn an_inner_rank_of_a_reduction() {
    carries(8, 7, 4, &[WaitKind::CollectiveRelay], Job::reduce);
}

#[test]
fn the_root_of_a_reduction() {
    carries(8, 7, 0, &[WaitKind::Collective], Job::reduce);
}

#[test]
fn a_scan() {
    carries(6, 2, 4, &[WaitKind::Collective], Job::scan);
}

#[test]
fn an_eager_send_held_by_full_buffers() {
    carries(3, 1, 0, &[WaitKind::FullBuffers, WaitKind::LateReceiver], |job| {
        let mut arrivals: Vec<_> = (0..4).map(|_| job.send(0, 1)).collect();
        let freed = job.now(0).max(job.now(1) + FLIGHT);
        job.rank(0).send(1, freed + CALL);
        arrivals.push(freed + FLIGHT);
        arrivals.into_iter().for_each(|arrival| job.recv(1, 0, arrival));
    });
}

#[test]
fn a_polling_loop() {
    carries(3, 1, 0, &[WaitKind::LateSender], |job| {
        let (arrival, own) = (job.send(1, 0), job.rank(0));
        own.irecv(1, 0, own.now_ns() + CALL);
        while own.now_ns() < arrival {
            own.test(&[], own.now_ns() + CALL).gap(100 * US);
        }
        own.test(&[0], own.now_ns() + CALL);
    });
}

#[test]
fn a_rendezvous_that_moves_at_the_peers_next_call() {
    let program = |stall: i64| {
        Job::run(3, 9, |job| {
            job.work("before", &[]);
            let (extra, own) = (if job.step == STEP { stall } else { 0 }, job.rank(1));
            let sent = own.now_ns() + CALL;
            own.bytes(1 << 20).isend(0, 0, sent).bytes(8);
            own.region("overlap").compute(MS + extra).region("talk");
            let done = own.now_ns() + 100 * US;
            own.wait(&[0], done);
            job.rank(0).bytes(1 << 20).recv(1, done).bytes(8).region("after").compute(20 * MS);
            job.allreduce();
        })
    };
    for built in Built::variants(&program(STALL)) {
        let why = built.why_rank(STEP, 0);
        assert_eq!((chain(&why), why.chain[0].wait), (vec![0, 1], Some(WaitKind::NoProgress)));
        let origin = built.why(STEP).origin.unwrap();
        assert_eq!((origin.rank.0, &*origin.region), (1, "overlap"));
        assert_near(built.without(&origin).total_ns(), Built::new(&program(0)).total_ns(), MS);
    }
}

#[test]
fn a_slow_transfer_is_not_compute() {
    let trace = Job::run(3, 9, |job| {
        job.work("work", &[]);
        let arrival = job.send(0, 1) + if job.step == STEP { STALL } else { 0 };
        job.recv(1, 0, arrival);
        job.allreduce();
    });
    for built in Built::variants(&trace) {
        let origin = built.why(STEP).origin.unwrap();
        assert_eq!((origin.rank.0, origin.kind, &*origin.op), (1, OriginKind::Transfer, "recv"));
        assert_near(origin.gain_ns.0, STALL, MS);
    }
}

#[test]
fn a_stall_in_a_gap_is_compute() {
    let trace = Job::run(3, 9, |job| {
        let extra = if job.step == STEP { STALL } else { 0 };
        (0..3).for_each(|rank| _ = job.rank(rank).gap(10 * MS + if rank == 2 { extra } else { 0 }));
        job.allreduce();
    });
    for built in Built::variants(&trace) {
        let origin = built.why(STEP).origin.unwrap();
        assert_eq!(
            (origin.rank.0, origin.kind, origin.before_event),
            (2, OriginKind::Compute, true)
        );
        assert_near(built.total_ns() - built.without(&origin).total_ns(), STALL, US);
    }
}

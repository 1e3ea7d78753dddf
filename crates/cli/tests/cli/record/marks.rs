//! Steps, regions, messages and lost time are the program's own, also where it is unusual.

use ripplecast_agent::spool::{SendOptions, Spool};
use ripplecast_trace::{ChunkBody, MemoryTrace, Nanos, Op, RankId};

use super::{MPIS, PROGRAMS, Recorded, build, compile, launcher};
use crate::support::Site;

fn with_odd_job(check: impl Fn(&Site)) {
    for mpi in MPIS {
        let site = Site::embedded();
        if build(&site, mpi, "odd") {
            site.text(&format!("record --name t --spool t -- {} ./odd", launcher(mpi, 2)));
            check(&site);
        }
    }
}

#[test]
fn steps_below_zero_come_before_the_first() {
    with_odd_job(|site| {
        let trace = site.json("traces t");
        assert_eq!([&trace["first_step"], &trace["last_step"], &trace["steps"]], [0, 3, 4]);
    });
}

#[test]
fn a_thread_local_array_names_no_region() {
    with_odd_job(|site| assert_eq!(Recorded::new(site, "t", 0).parts("pass_on").count(), 6));
}

#[test]
fn a_truncated_receive_has_taken_its_message() {
    with_odd_job(|site| {
        let health = &site.json("traces t")["health"];
        assert_eq!([&health["messages"], &health["unmatched"]], [6, 0]);
    });
}

#[test]
fn an_absence_within_the_recorders_reading_is_told_with_the_event_that_it_lengthens() {
    let site = Site::embedded();
    let arguments = [&format!("{PROGRAMS}/interrupted.c"), "-rdynamic"];
    if !compile(&site, "/usr/bin/mpicc.mpich", &arguments) {
        return;
    }
    site.text("record --name t --offline --spool t -- mpirun.mpich -n 1 ./a.out");
    let (spool, trace) = (Spool::open(&site.path("t")).unwrap(), MemoryTrace::default());
    spool.send(SendOptions::default(), &trace, &|_, _| ()).unwrap();
    let mut events = Vec::new();
    for chunk in trace.chunks(RankId(0)) {
        let body = ChunkBody::decode(&chunk.bytes).unwrap();
        events.extend(body.events().map(|it| (it.op, it.end - it.start, it.parts.len())));
    }
    let long = Vec::from_iter(events.windows(2).filter(|pair| pair[0].1 >= Nanos(200_000_000)));
    assert!(long.len() >= 5);
    for pair in long {
        let is_told = match pair[0] {
            (Op::Compute, _, parts) => parts > 0,
            (op, ..) => op == Op::Flush || matches!(pair[1].0, Op::OffCpu(_)),
        };
        assert!(is_told, "{pair:?}");
    }
}

//! A cause describes the extra time, and neither the usual work nor another thread.

use std::sync::Arc;

use ripplecast_blame::answer::OffCpuCause;
use ripplecast_blame::{BlameError, Chunks, Run};
use ripplecast_trace::{ChunkBody, MemoryTrace, Nanos, OffCpu, Op, Part, PartKind, RankId, Step};

use crate::job::Job;
use crate::support::{Built, MS};

pub struct Recording(pub MemoryTrace);

impl Chunks for Recording {
    fn holding(&self, rank: RankId, event: u64) -> Result<ChunkBody, BlameError> {
        let mut bodies =
            self.0.chunks(rank).into_iter().map(|it| ChunkBody::decode(&it.bytes).unwrap());
        Ok(bodies.find(|it| event < it.first_event + it.len() as u64).unwrap())
    }

    fn has_cpu_times(&self) -> bool {
        true
    }

    fn is_cut_off(&self) -> bool {
        self.0.header().partial
    }
}

/// A reason, and in how many stretches.
type Absence = Option<(OffCpu, i32)>;

/// The causes that `diagnose` and `why` give. All ranks sleep for 100 ms a step, in so many pieces, and those
/// that are hit in a step take 60 ms longer.
fn causes(
    pieces: i64,
    is_hit: impl Fn(u32, u32) -> bool,
    absence: Absence,
) -> [Option<OffCpuCause>; 2] {
    let part = |(reason, tag), ms: i64| Part {
        bytes: (ms * MS / pieces) as u64,
        tag,
        ..Part::new(PartKind::OffCpu(reason))
    };
    let trace = Job::run(4, 80, |job| {
        for _ in 0..pieces {
            for rank in 0..4 {
                let is_hit = is_hit(rank, job.step);
                let parts = match absence.filter(|_| is_hit) {
                    Some(asleep @ (OffCpu::Sleeping, _)) => vec![part(asleep, 160)],
                    more => Vec::from_iter(
                        [part((OffCpu::Sleeping, 1), 100)]
                            .into_iter()
                            .chain(more.map(|it| part(it, 60))),
                    ),
                };
                let end_ns = job.now(rank) + if is_hit { 160 } else { 100 } * MS / pieces;
                job.rank(rank).call(Op::Compute, &parts, end_ns);
            }
            job.allreduce();
        }
    });
    let run = Run::alone(Built::new(&trace).local.replayer);
    let run = run.of_trace(Arc::new(Recording(trace.saved_every(Nanos(1_000 * MS)))));
    let origin = run.why(Step(60), None).unwrap().origin;
    [run.diagnose().unwrap().findings[0].cause, origin.and_then(|it| it.cause)]
}

#[test]
fn the_usual_sleep_is_no_cause_however_long_a_rank_has_been_slow() {
    for pieces in [1, 2, 10] {
        let of = |absence| causes(pieces, |rank, step| rank == 1 && step >= 20, absence);
        assert_eq!(of(None), [None; 2]);
        assert_eq!(of(Some((OffCpu::Sleeping, 2))), [Some(OffCpuCause::Sleeping); 2]);
    }
}

#[test]
fn a_rank_that_ran_beside_its_threads_io_is_not_said_to_have_waited() {
    let of =
        |stretches| causes(1, |rank, step| (rank, step) == (1, 60), Some((OffCpu::Io, stretches)));
    assert_eq!([of(0), of(3)], [[Some(OffCpuCause::ThreadIo); 2], [Some(OffCpuCause::Io); 2]]);
}

#[test]
fn a_job_that_was_suspended_did_not_compute() {
    let [cause, _] = causes(1, |_, step| (60..64).contains(&step), Some((OffCpu::Stopped, 1)));
    assert_eq!(cause, Some(OffCpuCause::Stopped));
}

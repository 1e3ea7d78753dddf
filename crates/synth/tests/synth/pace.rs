//! A paced job has the same events, none of them early, and reports that tell who holds it up.

use std::sync::Mutex;

use ripplecast_synth::{JobClock, Pace, Pattern, Spec, Stall, generate, generate_paced};
use ripplecast_trace::{ChunkBody, MemoryTrace, Nanos, RankId, RankReport, SinkError, Step};

const RANKS: u32 = 24;
const SECOND: i64 = 1_000_000_000;
const NOON: Nanos = Nanos(43_200 * SECOND);

/// Jumps to any time, and notes each rank's last report whenever the chunks are sent.
#[derive(Default)]
struct Cluster {
    trace: MemoryTrace,
    now: Mutex<Nanos>,
    sent: Mutex<Vec<(Nanos, Vec<Option<RankReport>>)>>,
}

impl JobClock for Cluster {
    fn epoch(&self, now: Nanos) -> Nanos {
        NOON - now
    }

    fn wait_until(&self, elapsed: Nanos) {
        *self.now.lock().unwrap() = elapsed;
    }

    fn send(&self) -> Result<(), SinkError> {
        let last =
            |rank| RankReport::in_chunk(&self.trace.chunks(RankId(rank)).pop()?.bytes).unwrap();
        self.sent.lock().unwrap().push((*self.now.lock().unwrap(), (0..RANKS).map(last).collect()));
        Ok(())
    }
}

fn play(spec: &Spec, last: Nanos) -> Cluster {
    let cluster = Cluster::default();
    generate_paced(spec, Some(Pace { last, clock: &cluster }), &cluster.trace, &|_| ()).unwrap();
    cluster
}

#[test]
fn a_paced_job_has_the_events_of_the_same_job_at_once() {
    for pattern in Pattern::APPLICATIONS {
        let (spec, at_once) = (Spec::new(pattern, RANKS, 40, 1), MemoryTrace::default());
        generate(&spec, &at_once, &|_| ()).unwrap();
        for last in [Pace::WHOLE_JOB, Nanos(6 * SECOND)] {
            let paced = play(&spec, last).trace;
            for rank in (0..RANKS).map(RankId) {
                let [one, other] = [&at_once, &paced].map(|trace| {
                    let chunks = trace.chunks(rank).into_iter();
                    Vec::from_iter(chunks.map(|chunk| ChunkBody::decode(&chunk.bytes).unwrap()))
                });
                let [one, other] = [&one, &other].map(|all| all.iter().flat_map(ChunkBody::events));
                assert!(one.eq(other), "{pattern}, rank {rank}");
            }
            assert_eq!(paced.declarations().len(), RANKS as usize);
        }
    }
}

#[test]
fn only_the_end_of_a_job_may_take_its_time() {
    let cluster = play(&Spec::new(Pattern::Ocean, RANKS, 300, 1), Nanos(20 * SECOND));
    assert_eq!(cluster.now.lock().unwrap().0 / SECOND, 20);
}

#[test]
fn a_long_stall_is_a_hang_of_its_rank_while_it_lasts() {
    for pattern in [Pattern::Ocean, Pattern::Solver, Pattern::Split, Pattern::Hotspot] {
        let stall = Stall { rank: RankId(7), step: Step(25), length: Nanos(40 * SECOND) };
        let spec = Spec { stalls: vec![stall], ..Spec::new(pattern, RANKS, 50, 1) };
        let ends = generate(&spec, &MemoryTrace::default(), &|_| ()).unwrap().step_ends;
        let mut hangs = 0;
        for (now, reports) in &play(&spec, Pace::WHOLE_JOB).sent.lock().unwrap()[1..] {
            assert!(reports.iter().all(|report| report.as_ref().is_some_and(|it| (
                it.epoch, it.at
            ) == (
                NOON, *now
            ))));
            let verdict = ripplecast_hang::judge(reports, ripplecast_hang::Life::Running);
            let pause = verdict.pause.map(|pause| (pause.waits, pause.is_usual));
            if let Some((hang, is_usual)) = verdict.hang.map(|hang| (hang, false)).or(pause) {
                assert!((ends[24]..ends[25]).contains(now), "{pattern} at {now}");
                assert_eq!((hang.ranks, is_usual), (vec![stall.rank], false), "{pattern} at {now}");
                hangs += 1;
            }
        }
        assert!(hangs >= 7, "{pattern}: {hangs}");
    }
}

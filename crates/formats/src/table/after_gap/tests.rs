use ripplecast_trace::{Collective, MemoryTrace, TraceBuilder};

use super::*;

const ROUNDS: i64 = 100;

struct Rank {
    names: Notes,
    bodies: Vec<ChunkBody>,
    is_whole: bool,
}

impl RankSource for Rank {
    fn names(&self) -> &Notes {
        &self.names
    }

    fn chunks(&self) -> u32 {
        self.bodies.len() as u32
    }

    fn is_whole(&self) -> bool {
        self.is_whole
    }

    fn chunk(&mut self, number: u32) -> Result<Option<ChunkBody>, ImportError> {
        Ok(Some(self.bodies[number as usize].clone()).filter(|_| number != 2))
    }
}

#[test]
fn broadcasts_of_a_root_that_runs_ahead_line_up_whether_the_job_ends_or_is_killed() {
    for is_whole in [true, false] {
        let (mut job, rounds) =
            (TraceBuilder::new(2), [ROUNDS, if is_whole { ROUNDS } else { ROUNDS - 5 }]);
        for (rank, lag_ns) in [(0, 0), (1, 3000)] {
            for round in 1..=rounds[rank as usize] {
                let own = job.rank(rank).step(Step::NONE.0).bytes(round as u64);
                own.compute_until(1000 * round + lag_ns);
                own.collective(Collective::Bcast, Some(0), 1000 * round + lag_ns + 10);
            }
        }
        let trace = job.finish().saved_every(Nanos(10_000));
        let open = |rank: RankId| {
            let mut bodies = Vec::from_iter(
                trace.chunks(rank).iter().map(|it| ChunkBody::decode(&it.bytes).unwrap()),
            );
            let counts = vec![(Counter::Collectives(CommId::WORLD), rounds[rank.index()] as u64)];
            let last = RankReport { counts, ..RankReport::new(Nanos::ZERO) };
            bodies.last_mut().unwrap().notes.report = (!is_whole).then(|| last.into());
            Ok(Rank { names: Notes::default(), bodies, is_whole })
        };
        let (recording, rest) =
            (Recording::read(&[0, 1].map(RankId), open).unwrap(), MemoryTrace::default());
        recording.write(recording.remainders()[0], &rest).unwrap();
        let first_round = |rank| {
            let mut bodies = rest
                .chunks(RankId(rank))
                .into_iter()
                .map(|it| ChunkBody::decode(&it.bytes).unwrap());
            bodies.find_map(|body| body.events().find_map(|it| Some(it.parts.first()?.bytes)))
        };
        assert!(first_round(0) <= Some(31) && first_round(0).is_some());
        assert_eq!(first_round(0), first_round(1));
    }
}

#[test]
fn a_rank_that_has_lost_its_clocks_offset_takes_its_hosts() {
    let mut job = TraceBuilder::new(2);
    for (rank, round) in (0..2).flat_map(|rank| (1..=ROUNDS).map(move |round| (rank, round))) {
        job.rank(rank).compute_until(1000 * round);
    }
    let trace = job.finish().saved_every(Nanos(10_000));
    let open = |rank: RankId| {
        let chunks = trace.chunks(rank);
        let mut bodies =
            Vec::from_iter(chunks.iter().map(|it| ChunkBody::decode(&it.bytes).unwrap()));
        bodies[2 * rank.index()]
            .notes
            .clock
            .push(ClockSample { local: Nanos(0), offset: Nanos(1 << 60) });
        let names = Notes { host: Some("a".into()), ..Notes::default() };
        Ok(Rank { names, bodies, is_whole: true })
    };
    let found = Recording::read(&[0, 1].map(RankId), open).unwrap().remainders();
    assert_eq!(Vec::from_iter(found.iter().map(|it| it.is_whole)), [true]);
}

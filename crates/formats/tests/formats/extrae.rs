//! What Extrae's records mean, on made-up jobs of four ranks.

use ripplecast_formats::ImportOptions;
use ripplecast_trace::{Op, Part, RankId};

use crate::support::{Trace, read};

const MS: i64 = 1_000_000;
const CALLS: &str = "Allreduce Reduce Bcast Gather Gatherv Scatter Allgather Allgatherv Scan \
                     Reduce_scatter Test Finalize";
const ALL: [u32; 4] = [0, 1, 2, 3];

#[derive(Default)]
struct Job {
    /// Each with its time and rank.
    events: Vec<(i64, u32, String)>,
    labels: String,
}

impl Job {
    fn event(&mut self, rank: u32, time: i64, pairs: &str) {
        self.events.push((time, rank, pairs.into()));
    }

    fn call(&mut self, rank: u32, name: &str, [start, end]: [i64; 2], more: &str) {
        let value = CALLS.split_whitespace().position(|it| it == name).unwrap() + 1;
        self.event(rank, start, &format!("50000002:{value}{more}"));
        self.event(rank, end, "50000002:0");
    }

    fn collective(
        &mut self,
        rank: u32,
        name: &str,
        times: [i64; 2],
        [sent, received]: [u32; 2],
        is_flagged: bool,
    ) {
        let flag = if is_flagged { ":50100003:1" } else { "" };
        self.call(
            rank,
            name,
            times,
            &format!(":50100001:{sent}:50100002:{received}:50100004:1{flag}"),
        );
    }

    /// With a start, the trace is cut from the run there.
    fn import(&self, members: &[u32], start: Option<i64>, end: i64) -> Result<Trace, String> {
        let tasks = String::from_iter(members.iter().map(|rank| format!(":{}", rank + 1)));
        let mut text =
            format!("#Paraver (1/1/2027 at 1:00):{end}_ns:1(4):1:4(1:1,1:1,1:1,1:1),1\n");
        text += &format!("c:1:1:{}{tasks}\n", members.len());
        text.extend(start.map(|_| "#20270101:CUTTER:Paraver:run.prv\n"));
        let mut events = self.events.clone();
        events.retain(|it| (start.unwrap_or(0)..=end).contains(&it.0));
        events.sort_by_key(|it| it.0);
        text.extend(
            events
                .iter()
                .map(|(time, rank, pairs)| format!("2:1:1:{}:1:{time}:{pairs}\n", rank + 1)),
        );
        text.extend(start.map(|_| format!("2:1:1:1:1:{end}:1:0\n")));
        let names =
            (1..).zip(CALLS.split_whitespace()).map(|(value, it)| format!("{value} MPI_{it}\n"));
        let labels = format!(
            "EVENT_TYPE\n9 50000002 MPI\nVALUES\n{}\n{}",
            String::from_iter(names),
            self.labels
        );
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("t.pcf"), labels).unwrap();
        std::fs::write(folder.path().join("t.prv"), text).unwrap();
        read(&folder.path().join("t.prv"), &ImportOptions::default())
    }

    fn whole(&self, members: &[u32]) -> Trace {
        self.import(members, None, self.events.iter().map(|it| it.0).max().unwrap()).unwrap()
    }
}

fn events(trace: &Trace, rank: u32) -> Vec<(Op, i64, i64, Option<Part>)> {
    let bodies = trace.bodies(rank);
    let events = bodies.iter().flat_map(|body| body.events());
    events.map(|it| (it.op, it.start.0, it.end.0, it.parts.first().copied())).collect()
}

fn time_in(trace: &Trace, op: Op) -> i64 {
    events(trace, 0).iter().filter(|it| it.0 == op).map(|it| it.2 - it.1).sum()
}

fn has_warning(trace: &Trace, words: &str) -> bool {
    trace.counters().keys().any(|it| it.starts_with("not modelled") && it.contains(words))
}

/// Each rank's part of one collective, in which it has the sizes that it sent and received.
fn parts(name: &str, members: &[u32], flagged: u32, sizes: impl Fn(u32) -> [u32; 2]) -> Vec<Part> {
    let mut job = Job::default();
    members
        .iter()
        .for_each(|&rank| job.collective(rank, name, [0, MS], sizes(rank), rank == flagged));
    let trace = job.whole(members);
    members.iter().map(|&rank| events(&trace, rank)[0].3.unwrap()).collect()
}

#[test]
fn wherever_a_trace_is_cut_each_collective_is_linked_to_those_of_its_own_step() {
    for name in ["Allreduce", "Reduce", "Bcast"] {
        let mut job = Job::default();
        for (step, rank) in (0..30).flat_map(|step| ALL.map(|rank| (step, rank))) {
            let [start, root, last] =
                [[4, 2, 7, 1][rank as usize], 4, 7].map(|it| (10 * step + it) * MS);
            let end = match name {
                "Reduce" if rank != 0 => start,
                "Bcast" => start.max(root),
                _ => last,
            };
            job.collective(rank, name, [start, end + 9_000 - start % 7], [8, 8], rank == 0);
        }
        for (start, end) in (50..60).flat_map(|start| (250..260).map(move |end| (start, end))) {
            let trace = job.import(&ALL, Some(start * MS + MS / 2), end * MS + MS / 2).unwrap();
            let steps = ALL.map(|rank| {
                let linked = events(&trace, rank).into_iter().filter(|it| it.3.is_some());
                Vec::from_iter(linked.map(|it| it.1 / (10 * MS)))
            });
            assert!(
                steps[0].len() >= 19 && steps.iter().all(|it| *it == steps[0]),
                "{name} {steps:?}"
            );
        }
    }
}

#[test]
fn a_cut_trace_is_lined_up_though_its_clocks_differ_by_turns() {
    for skew in [3 * MS / 10, MS, 3 * MS] {
        let (mut job, mut now) = (Job::default(), 0);
        for step in 0..60 {
            let length = if step == 30 { 20 * MS } else { MS / 10 };
            now += MS - MS / 10 + length;
            for rank in ALL {
                let end = now + i64::from(rank / 2) * skew;
                job.collective(rank, "Allreduce", [end - length, end], [8, 8], false);
            }
        }
        let trace = job.import(&ALL, Some(0), now + 9 * MS).unwrap();
        assert!(!has_warning(&trace, "pairing"), "{skew}");
    }
}

#[test]
fn a_member_that_draws_away_in_a_cut_trace_is_not_paired_by_guess() {
    let mut job = Job::default();
    for (step, rank) in (0..100).flat_map(|step| ALL.map(|rank| (step, rank))) {
        let start = step * if rank == 0 { 10 * MS } else { 7 * MS };
        job.collective(rank, "Reduce", [start, start + 5_000], [8, 8], rank == 0);
    }
    let trace = job.import(&ALL, Some(305 * MS), 600 * MS).unwrap();
    assert!(events(&trace, 0).iter().all(|it| it.3.is_none()) && has_warning(&trace, "pairing"));
}

#[test]
fn the_root_of_a_gather_or_scatter_is_not_the_task_that_has_its_place_for_a_world_rank() {
    for (members, flagged, root) in [(&[1, 3][..], 1, 3), (&[2, 3], 9, 2), (&[3, 2, 1, 0], 0, 3)] {
        let all = |rank| if rank == root { 8 * members.len() as u32 } else { 0 };
        let gathered = parts("Gather", members, flagged, |rank| [8, all(rank)]);
        let scattered = parts("Scatter", members, flagged, |rank| [all(rank), 8]);
        assert!(
            gathered.iter().chain(&scattered).all(|it| (it.peer, it.bytes) == (RankId(root), 8))
        );
    }
}

#[test]
fn shares_are_those_of_one_member_and_a_share_of_nothing_is_told_from_a_call_in_place() {
    let shares = |name, sizes: fn(u32) -> [u32; 2]| {
        Vec::from_iter(
            parts(name, &ALL, 0, sizes).iter().map(|it| (!it.is_empty()).then_some(it.bytes)),
        )
    };
    assert_eq!(shares("Allgather", |_| [0, 64]), [Some(16); 4]);
    assert_eq!(shares("Allgatherv", |_| [0, 64]), [Some(16); 4]);
    assert_eq!(shares("Reduce_scatter", |_| [64, 16]), [Some(16); 4]);
    assert_eq!(shares("Gather", |rank| if rank == 0 { [0, 64] } else { [16, 0] }), [Some(16); 4]);
    let uneven = [Some(24), Some(16), Some(8), None];
    assert_eq!(shares("Allgatherv", |rank| [24 - 8 * rank, 48]), uneven);
    assert_eq!(shares("Gatherv", |rank| [24 - 8 * rank, if rank == 0 { 48 } else { 0 }]), uneven);
}

#[test]
fn a_scan_has_its_communicators_order() {
    let places = parts("Scan", &[3, 2, 1, 0], 9, |_| [8, 8]).into_iter().map(|it| it.tag);
    assert_eq!(Vec::from_iter(places), [0, 1, 2, 3]);
}

#[test]
fn failed_polls_are_polling_and_their_long_pauses_are_work_that_is_counted() {
    for (label, time, count, polling) in
        [("in", 90, 200_000, 100), ("outside", 10, 200_000, 100), ("in", 1, 100, 1)]
    {
        let labels = format!("EVENT_TYPE\n1 50000305 Elapsed time {label} MPI_Test\n");
        let mut job = Job { labels, ..Job::default() };
        job.call(0, "Test", [0, 0], "");
        job.event(0, 5 * MS, "50000304:0");
        job.event(0, 105 * MS, &format!("50000305:{}:50000304:{count}", time * MS));
        job.call(0, "Test", [105 * MS; 2], "");
        let trace = job.whole(&ALL);
        assert_eq!(
            [Op::Test, Op::Compute].map(|op| time_in(&trace, op) / MS),
            [polling, 105 - polling]
        );
        assert_eq!(has_warning(&trace, "polls"), polling == 1);
    }
}

#[test]
fn time_in_which_no_call_is_recorded_is_no_compute() {
    for [off, on] in [["40000012:0", "40000012:1"], ["40000018:2", "40000018:1"]] {
        let mut job = Job::default();
        for rank in ALL {
            // One rank misses a step more than the others.
            let unseen = 5..if rank == 2 { 11 } else { 10 };
            job.event(rank, unseen.start * MS - 1_000, off);
            job.event(rank, unseen.end * MS - 1_000, on);
            for step in (0..20).filter(|step| !unseen.contains(step)) {
                job.collective(rank, "Allreduce", [step * MS, step * MS + 9], [8, 8], false);
            }
        }
        let trace = job.whole(&ALL);
        assert!(time_in(&trace, Op::Compute) < 14 * MS && has_warning(&trace, "switched off"));
        let linked =
            |rank| Vec::from_iter(events(&trace, rank).iter().filter_map(|it| it.3.map(|_| it.1)));
        assert_eq!((linked(0).len(), linked(0)), (14, linked(2)));
    }
}

#[test]
fn a_trace_whose_ranks_have_all_finalized_is_whole() {
    let mut job = Job::default();
    (0..3).for_each(|rank| job.call(rank, "Finalize", [0, MS], ""));
    assert!(job.import(&ALL, None, 2 * MS).is_err());
    job.call(3, "Finalize", [0, MS], "");
    assert!(job.import(&ALL, None, 2 * MS).is_ok());
}

#[test]
fn a_function_loses_only_its_arguments() {
    for (name, arguments) in [
        ("sea::(anonymous namespace)::mix", "(void (*)(int)) const"),
        ("sea::(anonymous namespace)::mix", ""),
        ("run(int)::{lambda(int)#1}::operator()", "(int) const"),
        ("Step::operator()", ""),
    ] {
        let labels = format!("EVENT_TYPE\n0 60000019 Functions\nVALUES\n1 {name}{arguments}\n");
        let mut job = Job { labels, ..Job::default() };
        job.event(0, 0, "60000019:1");
        job.call(0, "Test", [0, MS], "");
        assert!(job.whole(&ALL).csv().contains(&format!(",{name},")), "{name}");
    }
}

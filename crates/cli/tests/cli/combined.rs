//! What-ifs whose changes meet each other, or change what kind of job a trace seems to be.

use serde_json::json;

use crate::plans::{self, run_as_planned};
use crate::rounds::was_swept;
use crate::support::{Site, int};

/// An event table in which each rank's rows follow each other without gaps.
struct Table {
    rows: Vec<String>,
    now_ns: Vec<i64>,
    step: u32,
}

impl Table {
    fn new(ranks: usize) -> Self {
        Self { rows: vec![String::new(); ranks], now_ns: vec![0; ranks], step: 0 }
    }

    /// `call` has the op, region, peer, communicator, bytes and request.
    fn add(&mut self, rank: usize, call: &str, end_ns: i64) {
        self.rows[rank] += &format!("{rank},{},{},{end_ns},{call}\n", self.step, self.now_ns[rank]);
        self.now_ns[rank] = end_ns;
    }

    fn spend(&mut self, rank: usize, call: &str, ns: i64) {
        self.add(rank, call, self.now_ns[rank] + ns);
    }

    fn compute(&mut self, rank: usize, ns: i64) {
        self.spend(rank, "compute,work,,,,", ns);
    }

    fn message(&mut self, from: usize, to: usize) {
        let arrived_ns = self.now_ns[to].max(self.now_ns[from] + 1000);
        self.spend(from, &format!("send,halo,{to},0,8,"), 500);
        self.add(to, &format!("recv,halo,{from},0,8,"), arrived_ns + 500);
    }

    fn end_step(&mut self) {
        let end_ns = self.now_ns.iter().max().unwrap() + 3000;
        (0..self.rows.len()).for_each(|rank| self.add(rank, "allreduce,sum,,0,8,", end_ns));
        self.step += 1;
    }

    fn import(&self, site: &Site, name: &str) {
        let header = "rank,step,start_ns,end_ns,op,region,peer,comm,bytes,request\n";
        std::fs::write(site.path("t.csv"), header.to_owned() + &self.rows.concat()).unwrap();
        site.json(&format!("import t.csv --name {name}"));
    }
}

#[test]
fn a_job_without_its_stall_answers_further_changes_as_one_that_never_stalled() {
    let site = Site::embedded();
    // What rank 3 loses in each of its blocks of step 5, and in the eighth.
    for (name, each_ns, once_ns) in
        [("clean", 0, 0), ("spread", 7_250_000, 0), ("single", 0, 290_000_000)]
    {
        let mut table = Table::new(8);
        for (step, block) in (0..20).flat_map(|step| (0..40).map(move |block| (step, block))) {
            table.step = step;
            for rank in 0..8 {
                let lost_ns = each_ns + once_ns * i64::from(block == 7);
                table.compute(rank, 250_000 + lost_ns * i64::from((rank, step) == (3, 5)));
            }
            table.end_step();
        }
        table.import(&site, name);
    }
    for change in [
        "--delay rank=3,step=5,for=100ms",
        "--balance region=work",
        "--shorten by=30% --slow-compute rank=3,by=900%",
        "--shorten by=10% --sweep shorten.by=10%,20%",
        "--slow-compute rank=2,step=9,by=900% --mend of=delays,rank=2",
        "--costs model --loggp L=1us,o=300ns,G=1ns",
    ] {
        let right_ns = int(&site.json(&format!("run clean {change}"))["total_ns"]);
        for name in ["spread", "single"] {
            let run = site.json(&format!("run {name} --remove-stall step=5 {change}"));
            assert!(
                (int(&run["total_ns"]) - right_ns).abs() < right_ns / 10_000,
                "{name} {change}: {run}"
            );
            let scenario = &run["scenario"];
            assert_eq!(scenario["mend"][0], json!({"of": "stall", "step": "5"}));
            // The command of 0.5.0 refuses a reply with either key.
            assert!(scenario["remove_stall"].is_null() && scenario["origins"].is_null());
            let alone = |how| site.json(&format!("run {} {how}", run["trace"].as_str().unwrap()));
            assert_eq!(
                alone("--mend of=stall,step=5")["run"],
                alone("--remove-stall step=5")["run"]
            );
            let why = site.json(&format!("why {} --step 5", run["run"].as_str().unwrap()));
            assert_eq!(why["origin"]["rank"] == 3, change.contains("--delay"), "{why}");
        }
    }
}

#[test]
fn a_second_stall_is_named_after_the_first_is_removed_and_the_load_is_balanced() {
    let (site, mut table) = (Site::embedded(), Table::new(8));
    for (step, block) in (0..20).flat_map(|step| (0..4).map(move |block| (step, block))) {
        table.step = step;
        for rank in 0..8 {
            let lost_ms = 20 * i64::from((rank, step) == (3, 8))
                + 50 * i64::from((rank, step, block) == (5, 15, 1));
            table.spend(rank, "compute,physics,,,,", 1_000_000 + 25_000 * rank as i64);
            table.compute(rank, 1_000_000 * (2 + lost_ms));
        }
        table.end_step();
    }
    table.import(&site, "t");
    let run = site.json("run t --remove-stall step=8 --balance region=physics")["run"].take();
    let run = run.as_str().unwrap();
    assert_eq!(site.json(&format!("why {run} --step 15"))["origin"]["rank"], 5);
    assert_eq!(site.json(&format!("stalls {run}"))["stalls"][0]["origin"]["rank"], 5);
}

#[test]
fn a_task_farms_prediction_is_told_as_a_range() {
    let (site, mut table) = (Site::embedded(), Table::new(4));
    for worker in (0..20).flat_map(|_| 1..4) {
        table.message(0, worker);
        table.compute(worker, 1_000_000);
        table.message(worker, 0);
    }
    table.import(&site, "t");
    let slower = "run t --slow-compute rank=2,by=300%";
    let (run, words) = (site.json(slower), site.text(slower));
    assert!(run["total_ns"].is_i64() && run["range"].is_object(), "{run}");
    assert!(words.contains("allows give") && !words.contains("predicted"), "{words}");
}

#[test]
fn questions_answer_for_a_what_if_that_looks_like_a_task_farm() {
    let (site, mut table) = (Site::embedded(), Table::new(4));
    for _ in 0..40 {
        table.compute(0, 1_000_000);
        for (rank, ns) in [(1, 1_000_000), (2, 500_000), (2, 500_000), (3, 1_000_000)] {
            table.compute(rank, ns);
            table.message(rank, 0);
        }
        table.end_step();
    }
    table.import(&site, "t");
    site.json("stalls t");
    let run = site.json("run t --delay rank=2,step=10,for=300ms");
    let run = run["run"].as_str().unwrap();
    assert_eq!(site.json(&format!("why {run} --step 10"))["origin"]["rank"], 2);
    for question in ["stalls", "diagnose", "steps", "waits"] {
        assert_eq!(site.json(&format!("{question} {run}"))["run"], run);
    }
}

#[test]
fn a_swept_balance_does_not_panic_over_ranks_that_never_wait() {
    let mut table = Table::new(8);
    for step in 0..200_000 {
        table.step = step;
        (0..8).for_each(|rank| table.compute(rank, 10_000_000 + 1000 * rank as i64));
        (0..4).for_each(|rank| table.message(rank, (rank + 1) % 4));
    }
    // Slabs are swept in turn, and from 24 cores on from guesses too.
    let [in_turn, guessed] = [11, 16].map(|threads| {
        let site = plans::cluster(&format!("--servers 2 --threads {threads}"), 0);
        table.import(&site, "t");
        let run = run_as_planned(&site, "run t --balance region=work", was_swept);
        for server in site.cluster.as_ref().unwrap()["servers"].as_array().unwrap() {
            let log = std::fs::read_to_string(server["log"].as_str().unwrap()).unwrap();
            assert!(!log.contains("panicked"));
        }
        run
    });
    assert_eq!(in_turn["variants"], guessed["variants"]);
}

#[test]
fn the_wait_for_a_file_request_in_a_table_follows_slow_io_alone() {
    let (site, mut table) = (Site::embedded(), Table::new(2));
    for [start, end] in [["iwrite", "Wait"], ["iread_at", "Test"], ["iwrite_all", "Waitall"]] {
        for rank in 0..2 {
            table.spend(rank, &format!("MPI_File_{start},output,,,,1"), 0);
            table.spend(rank, &format!("MPI_{end},output,,,,1"), 50_000_000);
        }
        table.end_step();
    }
    table.import(&site, "t");
    let total_ms = |flag| int(&site.json(&format!("run t {flag} by=100%"))["total_ns"]) / 1_000_000;
    assert_eq!(["--slow-io", "--slow-comm"].map(total_ms), [300, 150]);
}

/// Each step has 90 ms of work, a write, and 10 ms more with so many failed tests. The wait takes no time.
#[test]
fn the_range_of_slow_io_holds_a_write_that_work_hid_in_a_paraver_trace() {
    const NAMES: &str = "1 MPI_File_iwrite\n2 MPI_Test\n3 MPI_Wait\n4 MPI_Allreduce\n";
    for tests in [0, 99] {
        let site = Site::embedded();
        let mut records =
            "#Paraver (1/1/2027 at 1:00):1000020000_ns:1(2):1:2(1:1,1:1),1\nc:1:1:2:1:2\n"
                .to_owned();
        let mut call = |entry: &str, start_us: i64| {
            for (time_us, value) in [(start_us, entry), (start_us + 1, "0")] {
                for task in 1..=2 {
                    records += &format!("2:1:1:{task}:1:{time_us}000:50000001:{value}\n");
                }
            }
        };
        for posted_us in (0..10).map(|step| step * 100_002 + 90_000) {
            call("1", posted_us);
            (1..=tests).for_each(|test| call("2", posted_us + test * 100));
            call("3", posted_us + 10_000);
            call("4:50100001:8:50100002:8:50100004:1", posted_us + 10_001);
        }
        std::fs::write(site.path("t.prv"), records).unwrap();
        let labels = format!("EVENT_TYPE\n9 50000001 MPI\nVALUES\n{NAMES}");
        std::fs::write(site.path("t.pcf"), labels).unwrap();
        site.text("import t.prv --name t");
        // The trace starts at its first call. Each of two ranks has 100 ms beside its writes.
        let range = &site.json("run t --slow-io by=100%")["range"];
        let [low, high] = [0, 1].map(|end| int(&range["total_ns"][end]) / 1_000_000 - 910);
        assert!(low == 0 && (100..=200).contains(&high), "{tests}: {range}");
        let text = site.text("run t --slow-io by=100%");
        assert!(text.contains("In one reading") && !text.contains("hardly notices"), "{text}");
    }
}

/// The same rows come of a loop that naps until its write ends, and of work that the write ends in.
#[test]
fn the_range_of_slow_io_holds_whether_the_pauses_between_tests_of_a_write_are_naps_or_work() {
    let (site, mut table) = (Site::embedded(), Table::new(2));
    for _ in 0..10 {
        for rank in 0..2 {
            table.spend(rank, "compute,ice,,,,", 90_000_000);
            table.spend(rank, "MPI_File_iwrite,output,,,,1", 0);
            for _ in 0..100 {
                table.spend(rank, "MPI_Test,output,,,,", 0);
                table.spend(rank, "compute,output,,,,", 100_000);
            }
            table.spend(rank, "MPI_Test,output,,,,1", 0);
        }
        table.end_step();
    }
    table.import(&site, "t");
    assert!(site.text("traces t").contains("may be waiting"));
    let run = site.json("run t --slow-comm by=100%");
    assert_eq!(run["range"]["total_ns"], json!([run["total_ns"], run["total_ns"]]));
    for (by, if_naps_ms) in [("100%", 1100), ("-50%", 950)] {
        let range = &site.json(&format!("run t --slow-io by={by}"))["range"];
        let [low, high] = [0, 1].map(|end| int(&range["total_ns"][end]) / 1_000_000);
        assert!(low <= if_naps_ms.min(1000) && high >= if_naps_ms.max(1000), "{range}");
        assert!(high - low <= 200, "{range}");
    }
}

/// Tests fail through 10 ms of work, and the wait after them takes no time.
#[test]
fn a_write_that_tests_found_unfinished_follows_slow_io() {
    let (site, mut table) = (Site::embedded(), Table::new(2));
    for _ in 0..10 {
        for rank in 0..2 {
            table.spend(rank, "compute,ice,,,,", 90_000_000);
            table.spend(rank, "MPI_File_iwrite,output,,,,1", 0);
            for _ in 0..100 {
                table.spend(rank, "MPI_Test,output,,,,", 0);
                table.spend(rank, "compute,output,,,,", 100_000);
            }
            table.spend(rank, "MPI_Wait,output,,,,1", 0);
        }
        table.end_step();
    }
    table.import(&site, "t");
    site.json("export t -o again.csv");
    site.json("import again.csv --name again");
    for trace in ["t", "again"] {
        let run = site.json(&format!("run {trace} --slow-io by=100%"));
        let totals = [&run["total_ns"], &run["range"]["total_ns"][1]];
        assert_eq!(totals.map(|ns| int(ns) / 1_000_000), [1098, 1100], "{trace}");
    }
}

/// Rank 1 sends 5 ms late in each of 10 steps, and all waits end 10 ms after that.
#[test]
fn a_wait_for_a_file_and_messages_is_the_files_unless_they_are_large() {
    for (bytes, expected) in [(8, [250, 150, 170]), (50_000_000, [150, 250, 170])] {
        let site = Site::embedded();
        let mut rows = "rank,step,op,start_ns,end_ns,peer,bytes,request\n".to_owned();
        for (rank, step) in (0..20).map(|at| (at / 10, at % 10)) {
            let (start, end) = (step * 15_000_000, (step + 1) * 15_000_000);
            let posted = start + 1000 + rank * 4_990_000;
            rows += &format!("{rank},{step},compute,{start},{posted},,,\n");
            for (op, request) in [("irecv", 1), ("isend", 2)] {
                rows += &format!(
                    "{rank},{step},{op},{posted},{posted},{},{bytes},{request}\n",
                    1 - rank
                );
            }
            rows += &format!("{rank},{step},MPI_File_iwrite_at,{posted},{posted},,,3\n");
            rows += &format!("{rank},{step},MPI_Waitall,{posted},{end},,,1 2 3\n");
        }
        std::fs::write(site.path("t.csv"), rows).unwrap();
        assert!(site.text("import t.csv --name t").contains("waits for a file and"));
        site.json("export t -o again.csv");
        assert!(site.text("import again.csv --name again").contains("waits for a file and"));
        for trace in ["t", "again"] {
            let changes =
                ["--slow-io by=100%", "--slow-comm by=100%", "--delay rank=1,step=3,for=20ms"];
            let total_ms = |it| {
                (int(&site.json(&format!("run {trace} {it}"))["total_ns"]) + 500_000) / 1_000_000
            };
            assert_eq!(changes.map(total_ms), expected, "{bytes} bytes in {trace}");
        }
    }
}

#[test]
fn a_change_of_nothing_gives_a_slower_network_no_other_stalls() {
    let site = Site::embedded();
    site.json("generate solver --name t --ranks 64 --steps 30 --stall rank=5,step=13,for=3ms");
    let [plain, others @ ..] = ["", "--trim to=100s", "--slow-comm by=0%"].map(|more| {
        let run = site.json(&format!("run t --network latency=+100us {more}"));
        let stalls = site.json(&format!("stalls {}", run["run"].as_str().unwrap()));
        Vec::from_iter(stalls["stalls"].as_array().unwrap().iter().map(|it| int(&it["step"])))
    });
    assert_eq!((plain, others), (vec![13], [vec![13], vec![13]]));
}

/// Each of 10 steps has 90 ms of work, and then a wait for a write and an exchange that take so long.
fn waits_for_both(bytes: u64, [file_ms, message_ms]: [i64; 2]) -> String {
    let mut rows = "rank,node,step,op,start_ns,end_ns,peer,bytes,request\n".to_owned();
    let step_ns = (90 + file_ms.max(message_ms)) * 1_000_000;
    for (rank, step) in (0..20).map(|at| (at / 10, at % 10)) {
        let (start, peer) = (step * step_ns, 1 - rank);
        let posted = start + 90_000_000;
        for row in [
            format!("compute,{start},{posted},,,"),
            format!("irecv,{posted},{posted},{peer},{bytes},1"),
            format!("isend,{posted},{posted},{peer},{bytes},2"),
            format!("MPI_File_iwrite_at,{posted},{posted},,,3"),
            format!("MPI_Waitall,{posted},{},,,1 2 3", start + step_ns),
        ] {
            rows += &format!("{rank},{rank},{step},{row}\n");
        }
    }
    rows
}

#[test]
fn the_range_holds_whether_a_wait_for_both_was_for_the_file_or_for_the_messages() {
    let twins = [[10, 0], [10, 8], [8, 10], [0, 10]];
    // Each with what it makes of the file's time and of the messages' in percent, and the range's most width in ms.
    let changes = [
        ("--slow-io by=100%", [200, 100], 31),
        ("--slow-io by=-50%", [50, 100], 16),
        ("--slow-comm by=200%", [100, 300], 61),
        ("--slow-comm by=-50%", [100, 50], 16),
        ("--slow-io by=100% --slow-comm by=-50%", [200, 50], 61),
        ("--network latency=200%,bandwidth=50%", [100, 200], 70),
    ];
    for bytes in [8, 50_000_000] {
        let (site, rows) = (Site::embedded(), waits_for_both(bytes, twins[0]));
        assert!(twins.iter().all(|&twin| waits_for_both(bytes, twin) == rows));
        std::fs::write(site.path("t.csv"), rows).unwrap();
        assert!(!site.text("import t.csv --name t").contains("nanoseconds"));
        for (flags, [file, message], most_ms) in changes {
            let range = &site.json(&format!("run t {flags}"))["range"];
            for [file_ms, message_ms] in twins {
                let true_ns = 90_000_000 + (file_ms * file).max(message_ms * message) * 10_000;
                for (figure, steps) in [("total_ns", 10), ("mean_step_ns", 1), ("p99_step_ns", 1)] {
                    let [low, high] = [0, 1].map(|end| int(&range[figure][end]) / steps);
                    assert!((low..=high).contains(&true_ns), "{flags}, {true_ns} ns: {range}");
                }
            }
            let width_ns = int(&range["mean_step_ns"][1]) - int(&range["mean_step_ns"][0]);
            assert!(width_ns < most_ms * 1_000_000, "{flags}: {range}");
        }
        // Mending either gives back all 100 ms of the waits in one twin, and nothing in another.
        let diagnosis = site.json("diagnose t");
        let gains_ns = [0, 1].map(|end| int(&diagnosis["findings"][0]["gain_range_ns"][end]));
        assert!(gains_ns[0] <= 0 && gains_ns[1] >= 100_000_000, "{diagnosis}");
        assert!(diagnosis["notes"].to_string().contains("the files' or the network's"));
        assert!(site.text("tolerance t").contains("tolerates at least"));
        assert!(!site.text("run t --slow-io by=100%").contains("No event changed"));
        let range = &site.json("run t --network latency=+1ms")["range"]["mean_step_ns"];
        let [low_us, high_us] = [0, 1].map(|end| int(&range[end]) / 1000);
        assert!(low_us <= 100_000 && high_us >= 101_000, "{range}");
        assert!(bytes > 8 || high_us < 105_000, "{range}");
    }
}

/// Rank 0 writes for 10 ms a step, and waits with that for a message that rank 1 sends after 2 ms of work.
#[test]
fn the_range_holds_that_a_write_hides_a_later_sender_and_that_a_loop_of_tests_is_for_the_write() {
    for (bytes, polls) in [(8, 0), (50_000_000, 0), (8, 99)] {
        let mut rows = "rank,step,op,start_ns,end_ns,peer,bytes,request\n".to_owned();
        for (rank, step) in (0..20).map(|at| (at / 10, at % 10)) {
            let mut calls = match rank {
                0 => {
                    vec![("irecv", 0, format!("1,{bytes},1")), ("MPI_File_iwrite", 0, ",,2".into())]
                }
                _ => vec![("compute", 2000, ",,".into()), ("bsend", 2001, format!("0,{bytes},"))],
            };
            if rank == 0 {
                calls.extend((1..=polls).map(|at| ("MPI_Testall", 100 * at, ",,".into())));
                calls.push((
                    if polls > 0 { "MPI_Testall" } else { "wait" },
                    10_000,
                    ",,1 2".into(),
                ));
            }
            let mut now_us = 0;
            for (op, end_us, rest) in calls.into_iter().chain([("barrier", 10_010, ",,".into())]) {
                let [start, end] = [now_us, end_us].map(|us| (step * 10_010 + us) * 1000);
                rows += &format!("{rank},{step},{op},{start},{end},{rest}\n");
                now_us = end_us;
            }
        }
        let site = Site::embedded();
        std::fs::write(site.path("t.csv"), rows).unwrap();
        assert!(site.text("import t.csv --name t").contains("for a file and"));
        // Each with the step in microseconds if the write ended last, and if the message did.
        for (flags, steps_us) in [
            ("--slow-compute rank=1,by=200%", [10_010, 14_010]),
            ("--slow-compute rank=1,by=-50%", [10_010, 9_010]),
            ("--delay rank=1,for=5ms", [10_010, 15_010]),
            ("--slow-io by=100%", [20_010, 10_010]),
        ] {
            let range = &site.json(&format!("run t {flags}"))["range"]["total_ns"];
            let [low, high] = [0, 1].map(|end| int(&range[end]) / 10_000);
            let holds = steps_us.iter().all(|us| (low..=high).contains(us));
            assert!(holds && high < 31_000, "{bytes} bytes, {polls} polls, {flags}: {range}");
        }
    }
}

/// Rank 2 enters a reduce 1 ms before rank 3, which alone is on its node. Its clock is 1 s ahead.
/// If rank 3 `comes_us` later in truth, and its clock is less ahead by as much, it gives the same rows.
fn reduce_with_an_inner_rank(comes_us: i64) -> String {
    let mut rows = "rank,node,step,op,start_ns,end_ns,peer,bytes\n".to_owned();
    for rank in 0..4 {
        let (own_us, ahead_us) = if rank == 3 { (comes_us, 1_000_000 - comes_us) } else { (0, 0) };
        let mut now_us = own_us;
        for step in 0..20 {
            let late = step * 20_000 + 10_000 + step % 3 * 500;
            let calls = [
                &[("recv", late + 100, "3,8"), ("reduce", late + 105, "0,8")][..],
                &[("reduce", late + 3, "0,8")],
                &[("compute", late - 1000, ","), ("reduce", late - 999, "0,8")],
                &[("compute", late, ","), ("reduce", late + 70, "0,8"), ("send", late + 71, "0,8")],
            ];
            for (op, end_us, rest) in
                calls[rank].iter().chain(&[("compute", (step + 1) * 20_000, ",")])
            {
                let end_us = end_us + own_us;
                let [start, end] = [now_us, end_us].map(|us| (us + ahead_us) * 1000);
                rows += &format!("{rank},{},{step},{op},{start},{end},{rest}\n", rank / 3);
                now_us = end_us;
            }
        }
    }
    rows
}

/// Rank 1 leaves the reduce 3 us after rank 3 has come in one twin, and 25 us before that in the other.
#[test]
fn a_wait_that_estimated_clocks_tie_to_one_member_may_have_been_for_another() {
    let (site, rows) = (Site::embedded(), reduce_with_an_inner_rank(0));
    assert_eq!(rows, reduce_with_an_inner_rank(28));
    std::fs::write(site.path("t.csv"), rows).unwrap();
    site.text("import t.csv --name t");
    let notes = site.json("waits t")["notes"].to_string();
    assert!(notes.contains("either for the rank that is charged, or for a member"), "{notes}");
}

/// Rank 0 waits for 10 ms a step, for a write and a message that rank 1 sends after 2 ms. It then works for a second.
#[test]
fn a_write_hides_a_later_sender_only_until_it_ends() {
    let mut rows = "rank,step,op,start_ns,end_ns,peer,bytes,request\n".to_owned();
    for step in 0..10 {
        let [start, sent, end] = [0, 2, 10].map(|ms| (10 * step + ms) * 1_000_000);
        for (rank, row) in [
            (1, format!("compute,{start},{sent},,,")),
            (1, format!("send,{sent},{sent},0,8,")),
            (1, format!("compute,{sent},{end},,,")),
            (0, format!("irecv,{start},{start},1,8,1")),
            (0, format!("MPI_File_iwrite,{start},{start},,,2")),
            (0, format!("wait,{start},{end},,,1 2")),
        ] {
            rows += &format!("{rank},{step},{row}\n");
        }
    }
    let site = Site::embedded();
    std::fs::write(site.path("t.csv"), rows + "0,9,compute,100000000,1100000000,,,\n").unwrap();
    site.text("import t.csv --name t");
    let range = &site.json("run t --delay rank=1,step=3,for=500ms")["range"]["total_ns"];
    assert_eq!([0, 1].map(|end| (int(&range[end]) + 500_000) / 1_000_000), [1592, 1600]);
}

/// One of 64 ranks loses 5 ms in 40 steps. After an allreduce, all wait 80 us for a write and an exchange.
#[test]
fn short_waits_for_a_file_and_messages_on_many_ranks_leave_a_slow_rank_its_price() {
    let mut rows = "rank,step,op,start_ns,end_ns,peer,bytes,request\n".to_owned();
    for rank in 0..64 {
        let mut start = 0;
        for step in 0..50 {
            let most_ns = if step < 10 { 10_000_000 } else { 15_000_000 };
            let end = start + if rank == 5 { most_ns } else { 10_000_000 };
            let (met, peer) = (start + most_ns + 10_000, rank ^ 1);
            for row in [
                format!("compute,{start},{end},,,"),
                format!("allreduce,{end},{met},,8,"),
                format!("irecv,{met},{met},{peer},8,1"),
                format!("isend,{met},{met},{peer},8,2"),
                format!("MPI_File_iwrite_at,{met},{met},,,3"),
                format!("MPI_Waitall,{met},{},,,1 2 3", met + 80_000),
            ] {
                rows += &format!("{rank},{step},{row}\n");
            }
            start = met + 80_000;
        }
    }
    let site = Site::embedded();
    std::fs::write(site.path("t.csv"), rows).unwrap();
    site.text("import t.csv --name t");
    let slow = &site.json("diagnose t")["findings"][0];
    assert!(int(&slow["gain_ns"]) > 190_000_000 && slow["gain_range_ns"].is_null(), "{slow}");
}

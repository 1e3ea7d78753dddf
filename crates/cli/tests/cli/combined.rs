//! What-ifs whose changes meet each other, or change what kind of job a trace seems to be.

use serde_json::json;

use crate::plans::{self, run_as_planned};
use crate::relay::was_relayed;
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

    fn import(self, site: &Site, name: &str) {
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
fn a_relayed_balance_does_not_panic_over_ranks_that_never_wait() {
    let (site, mut table) = (plans::cluster("--servers 2 --threads 16", 0), Table::new(8));
    for step in 0..200_000 {
        table.step = step;
        (0..8).for_each(|rank| table.compute(rank, 10_000_000 + 1000 * rank as i64));
        (0..4).for_each(|rank| table.message(rank, (rank + 1) % 4));
    }
    table.import(&site, "t");
    run_as_planned(&site, "run t --balance region=work", was_relayed);
    let log = site.cluster.as_ref().unwrap()["servers"][0]["log"].as_str().unwrap();
    assert!(!std::fs::read_to_string(log).unwrap().contains("panicked"));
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
        // An export names no file request, so only a file call still shows that it ended one.
        let again = site.text("import again.csv --name again");
        assert_eq!(again.contains("waits for a file and"), bytes == 8);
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

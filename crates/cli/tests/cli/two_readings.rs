//! Two jobs that give the same table. The reply is true of both, or is a refusal with a flag for each.

use std::fmt::Write;

use serde_json::Value;

use crate::support::{Site, int};

const US: i64 = 1_000;
const MS: i64 = 1_000_000;

/// A table in which each rank has a node of its own.
struct Table(String);

impl Table {
    fn new() -> Self {
        Self("rank,node,step,op,region,start_ns,end_ns,peer,tag,bytes\n".into())
    }

    fn row(
        &mut self,
        (rank, step): (u32, Option<i64>),
        what: &str,
        [start_ns, end_ns]: [i64; 2],
        peer: Option<u32>,
    ) {
        let step = step.map_or(String::new(), |step| step.to_string());
        let rest = peer.map_or(",,".into(), |peer| format!("{peer},0,8"));
        writeln!(self.0, "{rank},{rank},{step},{what},{start_ns},{end_ns},{rest}").unwrap();
    }

    fn saved(&self) -> Site {
        let site = Site::embedded();
        std::fs::write(site.path("t.csv"), &self.0).unwrap();
        site
    }

    /// Asserts that it is refused with both flags, and gives what each makes of it.
    fn readings(&self, given: &str, flags: [&str; 2]) -> (Site, [Value; 2]) {
        let site = self.saved();
        let refusal = site.error(&format!("import t.csv --name t0 {given}"));
        assert!(flags.iter().all(|flag| refusal.contains(flag)), "{refusal}");
        let import =
            |at: usize| site.json(&format!("import t.csv --name t{at} {given} {}", flags[at]));
        let traces = [0, 1].map(import);
        (site, traces)
    }
}

/// The starts and ends of a rank's calls of one kind.
fn times(site: &Site, trace: &str, rank: u32, op: &str) -> Vec<[i64; 2]> {
    let rows = site.text(&format!("export {trace} --format csv --output -"));
    let rows = rows.lines().map(|row| Vec::from_iter(row.split(',')));
    let own = rows.filter(|cells| cells[0] == rank.to_string() && cells[3] == op);
    own.map(|cells| [5, 6].map(|at| cells[at].parse().unwrap())).collect()
}

fn first_flight_ns(site: &Site, trace: &str) -> i64 {
    times(site, trace, 1, "recv")[0][1] - times(site, trace, 0, "send")[0][0]
}

#[test]
fn a_slow_network_or_a_clock_that_is_ahead() {
    let job = |flight_ns: i64, ahead_ns: i64| {
        let (mut table, mut start_ns) = (Table::new(), 0);
        for step in 0..40 {
            let stall_ns = if step >= 20 { 100 * MS } else { 0 };
            let sent_ns = (step + 1) * 10 * MS - US + stall_ns;
            let began_ns = step * 10 * MS + if step > 20 { stall_ns } else { 0 };
            table.row((0, Some(step)), "compute,work", [began_ns, sent_ns], None);
            table.row((0, Some(step)), "send,halo", [sent_ns, sent_ns + US], Some(1));
            let (ready_ns, end_ns) =
                (start_ns + (4 + step % 3) * MS, sent_ns + flight_ns + ahead_ns);
            table.row((1, Some(step)), "compute,use", [start_ns, ready_ns], None);
            table.row((1, Some(step)), "recv,halo", [ready_ns, end_ns], Some(0));
            start_ns = end_ns;
        }
        table
    };
    let table = job(5 * MS, 0);
    assert_eq!(table.0, job(2 * US, 5 * MS - 2 * US).0);
    let (site, _) = table.readings("", ["--keep-clocks", "--repair-clocks"]);
    assert_eq!(["t0", "t1"].map(|trace| first_flight_ns(&site, trace)), [5 * MS, 2 * US]);
    for trace in ["t0", "t1"] {
        let why = site.json(&format!("why {trace} --step 20"));
        assert_eq!(why["origin"]["rank"], 0, "{why}");
    }
    job(500 * US, 0).saved().json("import t.csv --name t");
}

/// Rank 1 always waits for a message of 5 ms before, but gets rank 2's at once, as rank 2 gets rank 0's.
#[test]
fn quick_messages_through_another_rank_vouch_for_a_clock() {
    let mut job = Job::new([0; 4]);
    for step in 1..=40 {
        job.compute((0, step), 10 * MS);
        job.compute((3, step), MS);
        job.send(step, &[(0, 2)]);
        job.send(step, &[(2, 1)]);
        let sent_ns = job.call((0, step), "send,slow,", 0, Some(1));
        job.compute((1, step), 2 * MS);
        job.call((1, step), "recv,slow,", sent_ns + 5 * MS, Some(0));
    }
    let site = job.table.saved();
    job.assert_is(&site.json("import t.csv --name t"), 120);
}

#[test]
fn a_late_start_or_a_clock_that_is_ahead() {
    let job = |first: i64, late_ns: i64, ahead_ns: i64| {
        let mut table = Table::new();
        for (turn, step) in (0..40).zip(first..) {
            let (began_ns, sent_ns) = (turn * 10 * MS, (turn + 1) * 10 * MS - 3 * US);
            table.row((0, Some(step)), "compute,work", [began_ns, sent_ns], None);
            table.row((0, Some(step)), "send,halo", [sent_ns, sent_ns + US], Some(1));
            let [began_ns, sent_ns] = [began_ns, sent_ns].map(|ns| ns + late_ns + ahead_ns);
            table.row((1, Some(step)), "compute,use", [began_ns, sent_ns + US], None);
            table.row((1, Some(step)), "recv,halo", [sent_ns + US, sent_ns + 2 * US], Some(0));
        }
        table
    };
    let table = job(0, 1000 * MS, 0);
    assert_eq!(table.0, job(0, 0, 1000 * MS).0);
    let no_nodes = Table(table.0.replacen("node", "unused", 1));
    for table in [table, no_nodes, job(5000, 1000 * MS, 0)] {
        let (_, traces) = table.readings("", ["--keep-clocks", "--repair-clocks"]);
        assert_eq!(traces.map(|trace| int(&trace["total_ns"])), [1400 * MS - US, 400 * MS - US]);
    }
}

/// A job on four ranks with uneven compute, whose times are read off `clocks_ns`.
struct Job {
    table: Table,
    now_ns: [i64; 4],
    clocks_ns: [i64; 4],
    dice: fastrand::Rng,
}

impl Job {
    fn new(clocks_ns: [i64; 4]) -> Self {
        let header = "rank,node,step,op,region,comm,start_ns,end_ns,peer,tag,bytes\n";
        let (now_ns, dice) = ([0, 40 * US, 90 * US, 20 * US], fastrand::Rng::with_seed(1));
        Self { table: Table(header.into()), now_ns, clocks_ns, dice }
    }

    /// A call that ends at `end_ns`, or soon. Gives its start.
    fn call(
        &mut self,
        (rank, step): (usize, i64),
        what: &str,
        end_ns: i64,
        peer: Option<usize>,
    ) -> i64 {
        let start_ns = self.now_ns[rank];
        self.now_ns[rank] = end_ns.max(start_ns + US);
        let times = [start_ns, self.now_ns[rank]].map(|ns| ns + self.clocks_ns[rank]);
        self.table.row((rank as u32, Some(step)), what, times, peer.map(|it| it as u32));
        start_ns
    }

    fn compute(&mut self, (rank, step): (usize, i64), about_ns: i64) {
        let end_ns = self.now_ns[rank] + about_ns + self.dice.i64(0..about_ns / 16);
        self.call((rank, step), "compute,work,", end_ns, None);
    }

    fn send(&mut self, step: i64, pairs: &[(usize, usize)]) {
        let send =
            |&(from, to): &(usize, usize)| self.call((from, step), "send,halo,", 0, Some(to));
        for (sent_ns, &(from, to)) in Vec::from_iter(pairs.iter().map(send)).into_iter().zip(pairs)
        {
            let flight_ns = 3 * US + self.dice.i64(0..US);
            self.call((to, step), "recv,halo,", sent_ns + flight_ns, Some(from));
        }
    }

    fn meet(&mut self, step: i64, (op, comm): (&str, u32), ranks: &[usize]) {
        let end_ns = ranks.iter().map(|&rank| self.now_ns[rank]).max().unwrap() + 5 * US;
        for &rank in ranks {
            self.call((rank, step), &format!("{op},sum,{comm}"), end_ns, None);
        }
    }

    fn assert_is(&self, trace: &Value, messages: i64) {
        let error_ns = int(&trace["total_ns"]) - self.now_ns.iter().max().unwrap();
        assert!(error_ns.abs() < 50 * US, "{error_ns} ns off: {trace}");
        assert_eq!(int(&trace["health"]["messages"]), messages, "{trace}");
        assert!(!trace["health"].to_string().contains("not_in_the_table"), "{trace}");
    }
}

/// The receives end with the sends of their own step, however long they wait, so it is no excerpt.
#[test]
fn receives_that_wait_for_early_messages_have_one_reading() {
    let ring = [(0, 1), (1, 2), (2, 3), (3, 0)];
    let halo = [ring, ring.map(|(from, to)| (to, from))].concat();
    for (pairs, meets) in [(&ring[..], false), (&halo, false), (&halo, true), (&[], true)] {
        for (first, flags) in [(1, ""), (1, "--partial"), (5000, ""), (5000, "--partial")] {
            let mut job = Job::new([0, -700 * US, 300 * US, -200 * US]);
            for step in first..first + 40 {
                (0..4).for_each(|rank| job.compute((rank, step), 10 * MS));
                job.send(step, pairs);
                meets.then(|| job.meet(step, ("barrier", 0), &[0, 1, 2, 3]));
            }
            let trace = job.table.saved().json(&format!("import t.csv --name t {flags}"));
            job.assert_is(&trace, 40 * pairs.len() as i64);
        }
    }
}

/// Two models have collectives of their own, and one rank of the first sends to one of the second.
#[test]
fn collectives_within_groups_do_not_vouch_for_the_clocks_between_them() {
    let job = |op, ahead_ns: i64| {
        let mut job = Job::new([0, ahead_ns, 0, ahead_ns]);
        for step in 1..=40 {
            (0..4).for_each(|rank| job.compute((rank, step), [10 * MS, 5 * MS][rank % 2]));
            job.send(step, &[(2, 3)]);
            job.meet(step, (op, 1), &[0, 2]);
            job.meet(step, (op, 2), &[1, 3]);
        }
        job
    };
    // A sum of unknown size may not hold its members.
    for op in ["barrier", "allreduce"] {
        let (right, ahead) = (job(op, 0), job(op, 1000 * MS));
        right.assert_is(&right.table.saved().json("import t.csv --name t"), 40);
        let (_, [kept, repaired]) = ahead.table.readings("", ["--keep-clocks", "--repair-clocks"]);
        assert_eq!(int(&kept["total_ns"]), ahead.now_ns[1] + 1000 * MS);
        ahead.assert_is(&repaired, 40);
    }
}

#[test]
fn an_excerpt_or_a_clock_that_is_behind() {
    // Rank 1 receives 2 us into each step, by its clock, and rank 0 sends after 100 us.
    let mut table = Table::new();
    for step in 1..9 {
        let at = |ns: [i64; 2]| ns.map(|ns| step * MS + ns);
        table.row((0, Some(step)), "compute,work", at([0, 100 * US]), None);
        table.row((0, Some(step)), "send,halo", at([100 * US, 101 * US]), Some(1));
        table.row((0, Some(step)), "compute,work", at([101 * US, MS]), None);
        table.row((1, Some(step)), "recv,halo", at([0, 2 * US]), Some(0));
        table.row((1, Some(step)), "compute,work", at([2 * US, MS]), None);
    }
    for given in ["", "--partial"] {
        let (site, traces) = table.readings(given, ["--excerpt", "--repair-clocks"]);
        let own = Vec::from_iter((2..9).map(|step| [step * MS, step * MS + 2 * US]));
        assert!(times(&site, "t0", 1, "recv").ends_with(&own));
        assert!((0..10 * US).contains(&first_flight_ns(&site, "t1")));
        assert_eq!(traces.map(|trace| int(&trace["health"]["messages"])), [7, 8]);
    }
}

#[test]
fn six_visits_of_two_stages_or_twelve_of_one() {
    let mut table = Table::new();
    for (stage, rank) in (0..12).flat_map(|stage| [(stage, 0), (stage, 1)]) {
        let at = |ns: [i64; 2]| ns.map(|ns| stage * MS + ns);
        if stage % 2 == 0 {
            table.row((rank, None), "compute,output", at([0, 50 * US]), None);
        }
        table.row((rank, None), "compute,step/work", at([50 * US, 900 * US]), None);
        table.row((rank, None), "barrier,step/sum", at([900 * US, MS]), None);
    }
    let (_, traces) = table.readings("--step-region step", ["--join-visits", "--split-visits"]);
    assert_eq!(traces.map(|trace| int(&trace["steps"])), [6, 12]);
}

#[test]
fn a_last_step_that_is_short_or_cut_off() {
    // The rows that the last step has left. The others have seven or eight.
    for (rows, is_noted) in [(5, true), (7, false)] {
        let mut table = Table::new();
        for (step, rank) in (1..=6).flat_map(|step| [(step, 0), (step, 1)]) {
            for row in 0..if step == 6 { rows } else { 7 + step % 2 } {
                let at = step * MS + row * 100 * US;
                table.row((rank, Some(step)), "barrier,sum", [at, at + 10 * US], None);
            }
        }
        let trace = table.saved().json("import t.csv --name t");
        assert!(trace["steps_from"].as_str().unwrap().contains("ends within the last"), "{trace}");
        let mut findings = trace["health"]["findings"].as_array().unwrap().iter();
        assert_eq!(findings.any(|it| it["name"] == "last_step_is_short"), is_noted);
    }
}

/// 600 steps with a sum in every third are 200 steps of three stages.
#[test]
fn steps_or_stages_name_and_price_the_same_slow_rank() {
    let (mut table, mut now_ns) = (Table::new(), 0);
    for round in 0..600 {
        let met_ns = now_ns + 1300 * US;
        for rank in 0..4 {
            let done_ns = if rank == 2 { met_ns } else { now_ns + MS };
            table.row((rank, None), "compute,work", [now_ns, done_ns], None);
            table.row((rank, None), "send,halo", [done_ns, done_ns + US], Some((rank + 1) % 4));
            let got_ns = if rank == 3 { met_ns } else { done_ns } + 2 * US;
            table.row((rank, None), "recv,halo", [done_ns + US, got_ns], Some((rank + 3) % 4));
            table.row((rank, None), "barrier,sync", [got_ns, met_ns + 10 * US], None);
            if round % 3 == 2 {
                table.row((rank, None), "compute,lists", [met_ns + 10 * US, met_ns + 2 * MS], None);
                table.row(
                    (rank, None),
                    "allreduce,sum",
                    [met_ns + 2 * MS, met_ns + 2010 * US],
                    None,
                );
            }
        }
        now_ns = met_ns + if round % 3 == 2 { 2010 * US } else { 10 * US };
    }
    let site = table.saved();
    let found = site.json("import t.csv --name found");
    let other = if found["steps"] == 200 { 600 } else { 200 };
    let said = found["steps_from"].as_str().unwrap();
    assert!(said.contains("rounds of a loop") && said.contains(&other.to_string()), "{said}");
    assert_eq!(
        site.json(&format!("restep found --name other --step-count {other}"))["steps"],
        other
    );
    for trace in ["found", "other"] {
        let first = site.json(&format!("diagnose {trace}"))["findings"][0].take();
        assert_eq!(first["ranks"], serde_json::json!([2]), "{first}");
        assert!((int(&first["gain_ns"]) - 180 * MS).abs() < 9 * MS, "{first}");
    }
}

#[test]
fn twelve_visits_in_a_row_stay_twelve_steps_and_an_import_does_not_pass_for_a_restepped_one() {
    let site = Site::embedded();
    let mut table = "rank,step,op,region,start_ns,end_ns\n".to_owned();
    for (step, rank) in (1..=12).flat_map(|step| [(step, 0), (step, 1)]) {
        let [start, middle, end] = [0, 900, 1000].map(|us| (step * 1000 + us) * 1000);
        table += &format!("{rank},{step},compute,step/work,{start},{middle}\n");
        table += &format!("{rank},{step},barrier,step/sync,{middle},{end}\n");
    }
    std::fs::write(site.path("t.csv"), table).unwrap();
    site.json("import t.csv --name t");
    assert_eq!(site.json("restep t --name visits --step-region step")["steps"], 12);
    assert_eq!(site.json("import t.csv --name four --step-count 4")["steps"], 4);
    assert!(site.error("import t.csv --name four").contains("another name"));
    assert_eq!(site.json("traces four")["steps"], 4);
}

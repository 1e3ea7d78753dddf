//! Step groups, and choosing a stored trace's steps again.

use std::fmt::Write;

use serde_json::Value;

use crate::support::{Site, eventually, int};

const MS: i64 = 1_000_000;

/// Ranks 0..2 take 30 steps of 2 ms, and rank 1 stalls in step 12. Ranks 3..4 take 10 steps of 6 ms,
/// and rank 4 stalls in step 7. Rank 5 has no steps, and outlasts them all.
fn coupled() -> String {
    let mut table = "rank,step,op,region,start_ns,end_ns,comm,bytes\n".to_owned();
    for (comm, ranks, steps, work_ns, stalled) in
        [(1, 0..3, 30, 2 * MS, (1, 12)), (2, 3..5, 10, 6 * MS, (4, 7))]
    {
        let mut start_ns = 0;
        for step in 0..steps {
            let stall_ns = if step == stalled.1 { 50 * MS } else { 0 };
            let end_ns = start_ns + work_ns + stall_ns;
            for rank in ranks.clone() {
                let done_ns = end_ns - 1_000 - if rank == stalled.0 { 0 } else { stall_ns };
                writeln!(table, "{rank},{step},compute,work{comm},{start_ns},{done_ns},,").unwrap();
                writeln!(table, "{rank},{step},allreduce,sum,{done_ns},{end_ns},{comm},8").unwrap();
            }
            start_ns = end_ns;
        }
    }
    table + &format!("5,,compute,serve,0,{},,\n", 200 * MS)
}

fn lengths_ms(answer: &Value) -> Vec<i64> {
    answer["steps"].as_array().unwrap().iter().map(|step| int(&step["duration_ns"]) / MS).collect()
}

#[test]
fn every_question_is_about_one_step_group() {
    let site = Site::embedded();
    std::fs::write(site.path("t.csv"), coupled()).unwrap();
    let trace = site.json("import t.csv --name t");
    assert_eq!([&trace["steps"], &trace["total_ns"]].map(int), [30, 200 * MS]);

    let main = site.json("steps t");
    assert_eq!(lengths_ms(&main), [vec![2; 12], vec![52], vec![2; 17]].concat());
    assert_eq!(
        [&main["groups"][1]["members"], &main["groups"][2]],
        [&"ranks 3..4".into(), &Value::Null]
    );
    for flags in ["--group 1", "--ranks 3..4", "--ranks 4..5"] {
        assert_eq!(
            lengths_ms(&site.json(&format!("steps t {flags}"))),
            [6, 6, 6, 6, 6, 6, 6, 56, 6, 6]
        );
    }
    for (flags, step, rank) in [("", 12, 1), ("--group 1", 7, 4)] {
        let stalls = site.json(&format!("stalls t {flags}"));
        // The other group's stall is listed too, as work.
        let own =
            stalls["stalls"].as_array().unwrap().iter().find(|it| it["kind"] == "step").unwrap();
        assert_eq!(
            [&stalls["found"], &own["step"], &own["origin"]["rank"]].map(int),
            [2, step, rank]
        );
        let why = site.json(&format!("why t --step {step} {flags}"));
        assert_eq!([&why["origin"]["rank"], &why["origin"]["step"]].map(int), [rank, step]);
        assert_eq!(int(&why["origin"]["gain_ns"]), 50 * MS);
    }
    assert_eq!(site.json("why t --step 7 --rank 3")["origin"]["rank"], 4);
    for question in ["why t --step 3", "stalls t"] {
        assert!(site.text(question).contains("Group 1, ranks 3..4"), "{question}");
    }
    assert_eq!(int(&site.json("waits t --group 1 --steps 7")["total"]["waiting_ns"]), 50 * MS);
    assert_eq!(int(&site.json("waits t")["elapsed_ns"]), 200 * MS);
    assert!(site.error("why t --step 7 --rank 5").contains("rank 5 has no steps"));
    assert!(site.error("why t --step 20 --group 1").contains("step group 1 has no step 20"));
    assert!(site.error("steps t --group 2").contains("it has 0..1"));

    let run = site.json("run t --remove-stall step=7,group=1");
    assert_eq!(run["against_recording"]["mean_step"]["change_ns"], 0);
    let other = site.json(&format!("compare {} --group 1", run["run"].as_str().unwrap()));
    assert_eq!(int(&other["mean_step"]["change_ns"]), -5 * MS);
    let rows = site.text("export t --steps 7 --format csv --output -");
    assert_eq!(rows.lines().count(), 1 + 5 * 2, "{rows}");
}

fn stored_bytes(site: &Site) -> u64 {
    let packs = (0..3).flat_map(|at| std::fs::read_dir(site.data(at).join("store/packs")).unwrap());
    packs.filter_map(|pack| Some(pack.ok()?.metadata().ok()?.len())).sum()
}

#[test]
fn a_trace_with_other_steps_shares_its_chunks_and_outlives_the_first() {
    let site = Site::cluster(3);
    site.json("generate ocean --name a --ranks 64 --steps 24 --stall rank=5,step=9,for=300ms");
    let (before, full_bytes) = (site.json("steps a"), stored_bytes(&site));
    let restep = "restep a --name b --step-count 12 --first-step 100";
    let made = site.json(restep);
    assert_eq!([&made["steps"], &made["first_step"]].map(int), [12, 100]);
    assert_eq!(site.json(restep)["id"], made["id"]);
    assert_eq!(site.json("steps a"), before);
    assert!(site.error("restep a --name b --step-count 6").contains("another trace is named"));
    assert!(site.error("restep a --name c --step-region nowhere").contains("nearest names"));
    assert_eq!(site.json("traces")["traces"].as_array().unwrap().len(), 2);

    // Once a trace that was deleted later is freed, the first would have been too.
    let kept_bytes = stored_bytes(&site);
    site.json("generate ocean --name spare --ranks 64 --steps 24");
    site.json("delete a");
    site.json("delete spare");
    eventually("the spare trace is freed", || stored_bytes(&site) < kept_bytes + full_bytes / 8);
    let cached =
        || (0..3).flat_map(|at| std::fs::read_dir(site.data(at).join("store/cache")).unwrap());
    let is_of_first =
        |file: std::fs::DirEntry| file.file_name().to_string_lossy().starts_with("trace-1-");
    eventually("the first trace's tiles are freed", || !cached().flatten().any(is_of_first));
    assert_eq!(site.json("restep b --name c")["steps"], 24);
    site.json("delete b");
    assert_eq!(site.json("stalls c")["stalls"][0]["origin"]["rank"], 5);
    let events = site.text("export c --format csv --output -").lines().count() as i64 - 1;
    assert_eq!(events, int(&made["events"]));
    site.json("delete c");
    eventually("the chunks are freed", || stored_bytes(&site) < full_bytes / 2);
}

#[test]
fn steps_that_a_late_start_up_shortens_are_pointed_out() {
    let site = Site::embedded();
    let table = "rank,step,op,start_ns,end_ns,peer\n\
        0,,compute,0,100000,\n0,1,compute,100000,110000,\n0,1,send,110000,110100,1\n\
        1,,compute,0,100000,\n1,1,recv,100000,111000,0\n";
    std::fs::write(site.path("late.csv"), table).unwrap();
    site.json("import late.csv --name late");
    for (flags, is_noted) in [
        ("--slow-compute rank=1,by=5%", true),
        ("--slow-compute rank=0,by=5%", false),
        ("--shorten rank=0,step=1,by=50%", false),
    ] {
        let text = site.text(&format!("run late {flags}"));
        assert_eq!(text.contains("less time, but the run does not"), is_noted, "{text}");
    }
}

#[test]
fn a_gain_that_another_group_outlasts_is_not_blamed_on_a_late_start_up() {
    let site = Site::embedded();
    std::fs::write(site.path("t.csv"), coupled()).unwrap();
    site.json("import t.csv --name t");
    let text = site.text("run t --shorten rank=0..2,by=50%");
    assert!(text.contains("group 0 take less time, but the run does not"), "{text}");
    assert!(!text.contains("leaves start-up"), "{text}");
}

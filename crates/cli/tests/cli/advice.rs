//! `advise` finds what was planted in a job, and each line's scenario gives its gain back.

use std::fmt::Write;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::{Site, int, succeeded};

const RANKS: usize = 4;
const STEPS: usize = 12;

/// One of a step's blocks of work, in microseconds by rank and step, and the collective that ends it.
type Block<'a> = (&'a str, &'a dyn Fn(usize, usize) -> i64, Option<&'a str>);

/// A job whose collectives take 5 us after the last rank has come.
fn import(site: &Site, blocks: &[Block]) {
    let (mut rows, mut clocks_us) = (vec![String::new(); RANKS], [0; RANKS]);
    for step in 0..STEPS {
        for (region, work_us, call) in blocks {
            let ends_us: [i64; RANKS] = std::array::from_fn(|at| clocks_us[at] + work_us(at, step));
            let last_us = ends_us.iter().max().unwrap() + 5;
            for (rank, rows) in rows.iter_mut().enumerate() {
                let mut row = |op: &str, region: &str, to_us: i64| {
                    let from_us = std::mem::replace(&mut clocks_us[rank], to_us);
                    let (from_ns, to_ns) = (1000 * from_us, 1000 * to_us);
                    writeln!(rows, "{rank},{step},{op},{region},{from_ns},{to_ns},8").unwrap();
                };
                row("compute", region, ends_us[rank]);
                call.iter().for_each(|op| row(op, &format!("{region}/sync"), last_us));
            }
        }
    }
    let table = format!("rank,step,op,region,start_ns,end_ns,bytes\n{}", rows.concat());
    std::fs::write(site.path("t.csv"), table).unwrap();
    site.json("import t.csv --name t");
}

/// The lines that pay, once each has been checked against a run.
fn advice(site: &Site) -> Vec<Value> {
    let reply = site.json("advise t");
    let lines = reply["advice"].as_array().unwrap().clone();
    assert!(lines.is_sorted_by_key(|line| -int(&line["gain_ns"])), "{reply}");
    for line in &lines {
        let words = line["scenario"].as_array().unwrap().iter().map(|word| word.as_str().unwrap());
        let output = site.command("run t --json --fresh").args(words).output().unwrap();
        let run: Value = serde_json::from_str(&succeeded("run", output)).unwrap();
        assert_eq!(int(&reply["total_ns"]) - int(&run["total_ns"]), int(&line["gain_ns"]));
        assert!(int(&line["gain_ns"]) >= int(&reply["least_gain_ns"]));
    }
    lines
}

fn gain_us(lines: &[Value], kind: &str) -> Option<i64> {
    lines.iter().find(|line| line["kind"] == kind).map(|line| int(&line["gain_ns"]) / 1000)
}

#[test]
fn barriers_between_uneven_phases_are_dropped_on_any_server() {
    let site = Site::cluster(3);
    let heavy = |own: usize| move |rank, _| if rank % 2 == own { 1600 } else { 1000 };
    import(&site, &[("even", &heavy(0), Some("barrier")), ("odd", &heavy(1), Some("allreduce"))]);
    let lines = advice(&site);
    assert_eq!(gain_us(&lines, "drop"), Some(605 * STEPS as i64), "{lines:?}");
    let runs = || site.json("runs")["runs"].as_array().unwrap().len();
    let (before, again) = (runs(), site.json("advise t"));
    assert_eq!(again["advice"].as_array().unwrap().len(), lines.len());
    assert_eq!(runs(), before);
}

#[test]
fn load_is_shared_and_not_removed_and_a_stall_is_not_spread() {
    let site = Site::embedded();
    let work_us = |rank, step| match (rank, step) {
        (1, 6) => 51_000,
        (3, _) => 1800,
        _ => 1000,
    };
    import(&site, &[("physics", &work_us, Some("allreduce"))]);
    let lines = advice(&site);
    assert_eq!(lines[0]["kind"], "mend", "{lines:?}");
    assert_eq!(gain_us(&lines, "balance"), Some(600 * (STEPS as i64 - 1)), "{lines:?}");
    assert_eq!(lines.iter().filter(|line| line["kind"] == "mend").count(), 1, "{lines:?}");

    let has_advice = |flags: &str| {
        site.text(&format!("report t --output r.html{flags}"));
        let page = std::fs::read_to_string(site.path("r.html")).unwrap();
        page.contains(lines[0]["assumes"].as_str().unwrap())
    };
    assert!(has_advice("") && !has_advice(" --no-advice"));
}

#[test]
fn a_solver_sums_less_often_but_a_steps_only_sum_stays() {
    let site = Site::embedded();
    let iteration: Block = ("cg", &|_, _| 20, Some("allreduce"));
    import(&site, &[iteration; 20]);
    assert_eq!(gain_us(&advice(&site), "drop"), Some(18 * 5 * STEPS as i64));

    let site = Site::embedded();
    import(&site, &[iteration]);
    assert_eq!(gain_us(&advice(&site), "drop"), None);
}

#[test]
fn work_that_only_some_ranks_have_is_shared_with_the_others() {
    for pattern in ["hotspot", "coupled"] {
        let site = Site::embedded();
        site.json(&format!("generate {pattern} --name t --ranks 256 --steps 20"));
        let lines = advice(&site);
        assert_eq!(lines[0]["kind"], "balance", "{lines:?}");
        assert!(!lines[0]["scenario"].to_string().contains("slow-compute"), "{lines:?}");
    }
}

#[test]
fn a_search_outlives_the_server_that_began_it() {
    let site = Site::cluster(3);
    site.json("generate solver --name t --ranks 16 --steps 4");
    let begun: Value = site.client().post("/v1/advise?wait_ms=0", &json!({"trace": "t"})).unwrap();
    assert_eq!(begun["advice"].as_array().unwrap().is_empty(), !begun["progress"].is_null());
    site.signal(0, Signal::KILL);
    let gains = |site: &Site| {
        Vec::from_iter(
            advice(site).iter().map(|line| (line["scenario"].clone(), int(&line["gain_ns"]))),
        )
    };
    let alone = Site::embedded();
    alone.json("generate solver --name t --ranks 16 --steps 4");
    let expected = gains(&alone);
    assert!(!expected.is_empty());
    assert_eq!(gains(&site), expected);
}

#[test]
fn a_sound_job_gets_no_advice_and_no_runs() {
    let site = Site::embedded();
    import(&site, &[("work", &|_, _| 5000, Some("allreduce"))]);
    assert_eq!(advice(&site), Vec::<Value>::new());
    assert_eq!(site.json("runs")["runs"].as_array().unwrap().len(), 1);
}

#[test]
fn a_real_job_is_told_where_its_exchanges_lie() {
    let site = Site::embedded();
    if site.link_shared_trace("mitgcm-12") {
        site.json("import mitgcm-12 --name t --step-region forward_step_");
        let lines = advice(&site);
        let names = |line: &Value| line["change"].as_str().unwrap().contains("exch");
        assert!(lines.iter().any(|line| line["kind"] == "merge" && names(line)), "{lines:?}");
    }
}

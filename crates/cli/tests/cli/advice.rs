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
    import_sized(site, blocks, &|_| (8, 5));
}

/// `sized` gives the bytes of a region's collectives, and their microseconds.
fn import_sized(site: &Site, blocks: &[Block], sized: &dyn Fn(&str) -> (u64, i64)) {
    let (mut rows, mut clocks_us) = (vec![String::new(); RANKS], [0; RANKS]);
    for step in 0..STEPS {
        for (region, work_us, call) in blocks {
            let ends_us: [i64; RANKS] = std::array::from_fn(|at| clocks_us[at] + work_us(at, step));
            let (bytes, call_us) = sized(region);
            let last_us = ends_us.iter().max().unwrap() + call_us;
            for (rank, rows) in rows.iter_mut().enumerate() {
                let mut row = |op: &str, region: &str, to_us: i64| {
                    let from_us = std::mem::replace(&mut clocks_us[rank], to_us);
                    let (from_ns, to_ns) = (1000 * from_us, 1000 * to_us);
                    writeln!(rows, "{rank},{step},{op},{region},{from_ns},{to_ns},{bytes}")
                        .unwrap();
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

fn line<'a>(lines: &'a [Value], kind: &str) -> &'a str {
    let found = lines.iter().find(|line| line["kind"] == kind);
    found.unwrap_or_else(|| panic!("{lines:?}"))["change"].as_str().unwrap()
}

#[test]
fn packing_leaves_no_sum_out() {
    for (sums, saved, words) in
        [(3, 2, "pack 3 in a row"), (4, 2, "pack two"), (9, 6, "pack 3 in a row")]
    {
        let (site, sum): (_, Block) = (Site::embedded(), ("budget", &|_, _| 20, Some("allreduce")));
        import(&site, &vec![sum; sums]);
        let lines = advice(&site);
        assert_eq!(gain_us(&lines, "drop"), Some(saved * 5 * STEPS as i64), "{lines:?}");
        assert!(line(&lines, "drop").contains(words), "{lines:?}");
    }
}

#[test]
fn packing_does_not_pay_where_the_bytes_take_the_time() {
    let site = Site::embedded();
    let [field, small]: [Block; 2] =
        [("field", &|_, _| 20, Some("allreduce")), ("dt", &|_, _| 5000, Some("allreduce"))];
    let sized = |region: &str| if region == "field" { (8_000_000, 1620) } else { (8, 20) };
    import_sized(&site, &[field, field, field, field, small], &sized);
    assert_eq!(gain_us(&advice(&site), "drop"), None);
}

#[test]
fn the_sums_of_other_ranks_and_rare_calls_are_counted_apart() {
    let (site, mut table) =
        (Site::embedded(), "rank,step,op,region,start_ns,end_ns,comm,bytes\n".to_owned());
    for rank in 0..RANKS {
        let (model, mut now_us) = (rank / 2 + 1, 0);
        for step in 0..STEPS {
            let calls = [("allreduce", "sum", model), ("MPI_Allgatherv", "output", 0)];
            for (op, region, comm) in &calls[..1 + usize::from(step % 4 == 0)] {
                for (op, region) in [("compute", "work"), (op, region)] {
                    let (from_us, path) = (now_us, format!("model{model}/{region}"));
                    now_us += 1000;
                    writeln!(table, "{rank},{step},{op},{path},{from_us}000,{now_us}000,{comm},8")
                        .unwrap();
                }
            }
        }
    }
    std::fs::write(site.path("t.csv"), table).unwrap();
    site.json("import t.csv --name t");
    let lines = advice(&site);
    assert_eq!(gain_us(&lines, "drop"), None, "{lines:?}");
    let said = Value::from(lines).to_string();
    assert!(said.contains("reductions in sum (1 a step)"), "{said}");
    assert!(said.contains("all-gathers in output (1 at a time, in 25% of the steps)"), "{said}");
}

/// A job whose steps have work of 1 ms, and then the calls of 100 us that `calls(rank, step)` gives with their peer and communicator.
fn import_calls(site: &Site, calls: impl Fn(usize, usize) -> Vec<(&'static str, String)>) {
    let mut table = "rank,step,op,region,start_ns,end_ns,peer,comm,bytes\n".to_owned();
    for rank in 0..RANKS {
        let mut now_us = 0;
        for step in 0..=STEPS {
            // The first is its start-up.
            let number = step.checked_sub(1).map_or(String::new(), |step| step.to_string());
            for (op, ends) in [("compute", ",0".to_owned())].into_iter().chain(calls(rank, step)) {
                let (from_us, is_work) = (now_us, op == "compute");
                now_us += if is_work { 1000 } else { 100 };
                let region = if is_work { "work" } else { "wrapper" };
                writeln!(table, "{rank},{number},{op},{region},{from_us}000,{now_us}000,{ends},8")
                    .unwrap();
            }
        }
    }
    std::fs::write(site.path("t.csv"), table).unwrap();
    site.json("import t.csv --name t");
}

#[test]
fn sums_are_packed_beside_those_that_cannot_be() {
    // The sums over all ranks and over a row in a step, and the calls that packing pairs saves in all.
    type Case = (fn(usize) -> [usize; 2], usize);
    let cases: [Case; 6] = [
        (|_| [8, 1], 4 * STEPS),
        (|_| [1, 8], 4 * STEPS),
        (|step| [if step == 1 { 1 } else { 8 }, 0], 4 * (STEPS - 1)),
        (|step| [if step % 6 == 0 { 9 } else { 8 }, 0], 4 * STEPS + 2),
        (|step| [8, 1 + usize::from(step % 6 == 0)], 4 * STEPS + 2),
        (|step| [if step % 3 == 0 { 8 } else { 1 }, 2], 4 * STEPS / 3 + STEPS),
    ];
    for (counts, saved) in cases {
        let site = Site::embedded();
        import_calls(&site, |rank, step| {
            let each = [0, 1 + rank / 2].into_iter().zip(counts(step));
            each.flat_map(|(comm, count)| vec![("allreduce", format!(",{comm}")); count]).collect()
        });
        let lines = advice(&site);
        assert_eq!(gain_us(&lines, "drop"), Some(100 * saved as i64), "{lines:?}");
        assert!(line(&lines, "drop").contains("pack two"), "{lines:?}");
    }
}

#[test]
fn messages_outside_the_steps_that_were_read_may_have_wildcards_too() {
    for has_messages in [false, true] {
        let site = Site::embedded();
        import_calls(&site, |rank, step| match step {
            0 if has_messages => vec![(["send", "recv"][rank % 2], format!("{},0", rank ^ 1))],
            _ => vec![("barrier", ",0".to_owned())],
        });
        assert_eq!(line(&advice(&site), "drop").contains("MPI_ANY_SOURCE"), has_messages);
    }
}

#[test]
fn a_barrier_among_messages_may_guard_wildcards() {
    let (site, mut table) =
        (Site::embedded(), "rank,step,op,region,start_ns,end_ns,peer,bytes\n".to_owned());
    for rank in 0..2 {
        for step in 0..STEPS {
            for (at, op) in ["compute", ["send", "recv"][rank], "barrier"].into_iter().enumerate() {
                let (from_ns, peer) = (100_000 * (3 * step + at), ["", ["1", "0"][rank], ""][at]);
                writeln!(table, "{rank},{step},{op},{op},{from_ns},{},{peer},8", from_ns + 100_000)
                    .unwrap();
            }
        }
    }
    std::fs::write(site.path("t.csv"), table).unwrap();
    site.json("import t.csv --name t");
    assert!(line(&advice(&site), "drop").contains("MPI_ANY_SOURCE"));
}

#[test]
fn a_load_in_many_regions_is_shared_in_just_those() {
    let (site, cells) = (Site::embedded(), |rank: usize, _| [800, 800, 400, 1][rank]);
    let names = Vec::from_iter((0..10).map(|part| format!("part{part}")));
    let mut blocks =
        Vec::from_iter(names.iter().map(|name| -> Block { (name, &cells, Some("allreduce")) }));
    blocks.push(("pack", &|_, _| 50, Some("allreduce")));
    import(&site, &blocks);
    let lines = advice(&site);
    let true_us = 10 * 300 * STEPS as i64;
    assert!(
        gain_us(&lines, "balance").is_some_and(|us| (us - true_us).abs() < true_us / 50),
        "{lines:?}"
    );
}

#[test]
fn weights_are_advised_only_for_a_load_that_stays() {
    for stays in [false, true] {
        let work_us = |rank: usize, step: usize| {
            let step = if stays { 0 } else { step };
            [1000, 1300, 1600, 2500][(rank + step) % RANKS]
        };
        let site = Site::embedded();
        import(&site, &[("physics", &work_us, Some("allreduce"))]);
        let lines = advice(&site);
        assert_eq!(line(&lines, "balance").contains("weighting"), stays, "{lines:?}");
    }
}

#[test]
fn weights_get_no_low_bound_for_a_load_that_grows_on_one_rank() {
    let site = Site::embedded();
    let work_us = |rank, step| if rank == 0 { 1000 + 150 * step as i64 } else { 1000 };
    import(&site, &[("physics", &work_us, Some("allreduce"))]);
    let lines = advice(&site);
    assert!(line(&lines, "balance").contains("try fixed weights first"), "{lines:?}");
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

//! Real OTF2 archives and event tables, from `import` to an answer.

use std::collections::BTreeMap;
use std::fs;

use serde_json::Value;

use crate::support::{Site, int};

/// A site that has imported a real trace as `t`, and what `import` said.
fn imported(name: &str, flags: &str) -> Option<(Site, Value)> {
    let site = Site::embedded();
    site.link_shared_trace(name).then_some(())?;
    let trace = site.json(&format!("import {name} --name t {flags}"));
    Some((site, trace))
}

#[test]
fn every_usable_trace_has_its_ranks_nodes_and_messages() {
    let traces = [
        ("mitgcm-12", [12, 1, 80_640], Some(12)),
        ("lammps-melt-8", [8, 1, 25_344], Some(251)),
        ("hpcc-4", [4, 1, 36_075], None),
        ("edge-4", [4, 1, 24], None),
        ("mitgcm-12-eztrace", [12, 1, 29_472], Some(4)),
        ("pipit-pingpong", [2, 1, 16], None),
        ("tracer-stencil4d-32", [32, 2, 512], None),
        ("sstmacro-coverage-otf2", [10, 10, 1_440], None),
        ("casita-late-sender-barrier", [4, 1, 3], None),
        ("casita-jacobi-hybrid", [2, 1, 2_000], None),
    ];
    for (name, counts, steps) in traces {
        let Some((_site, trace)) = imported(name, "") else { return };
        let health = &trace["health"];
        assert_eq!(
            [&trace["ranks"], &trace["nodes"], &health["messages"]].map(int),
            counts,
            "{name}"
        );
        assert!(steps.is_none_or(|steps| int(&trace["steps"]) == steps), "{name}: {trace}");
        assert_eq!(int(&health["unmatched"]), 0, "{name}");
        let needs_repair = name.ends_with("eztrace");
        assert_eq!(int(&health["repaired"]) > 0, needs_repair, "{name}");
        assert_eq!(health.to_string().contains("clocks"), needs_repair, "{name}");
    }
}

#[test]
fn unusable_traces_are_refused_with_their_cause_and_leave_nothing() {
    let site = Site::embedded();
    let causes = [
        ("lammps-melt-8-eztrace", "every send is unmatched"),
        ("mitgcm-12-killed", "killed"),
        ("fastotf2-mi300", "no MPI"),
    ];
    for (name, cause) in causes.into_iter().filter(|(name, _)| site.link_shared_trace(name)) {
        let error = site.error(&format!("import {name} --name t"));
        assert!(error.contains(cause), "{error}");
        assert!(site.json("traces")["traces"].as_array().unwrap().is_empty());
    }
}

/// Scalasca's totals for a trace in nanoseconds, by column and then by rank.
fn scalasca(site: &Site, name: &str) -> BTreeMap<String, Vec<f64>> {
    let text = fs::read_to_string(site.path(name).join("scalasca.csv")).unwrap();
    let rows: Vec<Vec<&str>> = text.lines().map(|row| row.split(',').collect()).collect();
    let ranks = || rows[1..].iter().filter(|row| row[0] != "total");
    let column = |at: usize| ranks().map(|row| row[at].parse::<f64>().unwrap() * 1e9).collect();
    rows[0].iter().enumerate().map(|(at, name)| (name.to_string(), column(at))).collect()
}

/// Each rank's wait for lower ranks in a trace's only scan, which Scalasca's totals leave out.
fn scan_waits(site: &Site) -> Vec<f64> {
    let (rows, mut latest) = (exported_rows(site, "t"), 0);
    let wait = |row: &String| {
        let start: i64 = row.split(',').nth(5).unwrap().parse().unwrap();
        latest = start.max(latest);
        (latest - start) as f64
    };
    rows.iter().filter(|row| row.contains(",scan,")).map(wait).collect()
}

#[test]
fn late_sender_and_wait_at_n_by_n_agree_with_scalasca() {
    for name in ["mitgcm-12", "mitgcm-12-stall", "lammps-melt-8"] {
        let Some((site, _)) = imported(name, "") else { return };
        let (waits, theirs) = (site.json("waits t"), scalasca(&site, name));
        let ranks = waits["ranks"].as_array().unwrap();
        let scans = if name.starts_with("lammps") { scan_waits(&site) } else { vec![0.0; 12] };
        assert_eq!([ranks.len(), scans.len()], [theirs["time"].len(); 2]);
        for ours in ranks {
            let rank = int(&ours["rank"]) as usize;
            let collectives =
                ["mpi_wait_nxn", "mpi_barrier_wait", "mpi_latebroadcast", "mpi_earlyreduce"];
            for (field, known) in [
                ("late_sender_ns", theirs["mpi_latesender"][rank]),
                ("nxn_ns", theirs["mpi_wait_nxn"][rank]),
                ("collective_ns", collectives.iter().map(|&column| theirs[column][rank]).sum()),
                ("scan_ns", scans[rank]),
            ] {
                let found = int(&ours[field]) as f64;
                assert!((found - known).abs() <= known / 100.0, "{name}: {found}, {known}: {ours}");
            }
        }
    }
}

#[test]
fn the_stall_is_found_with_marked_steps_and_with_found_ones() {
    for flags in ["--step-region forward_step_", ""] {
        let Some((site, _)) = imported("mitgcm-12-stall", flags) else { return };
        let (worst, why) = (&site.json("stalls t")["stalls"][0], site.json("why t --step 8"));
        assert_eq!([&worst["step"], &worst["origin"]["rank"]].map(int), [8, 7]);
        assert_eq!([&why["origin"]["step"], &why["origin"]["rank"]].map(int), [8, 7]);
        assert!((295_000_000..305_000_000).contains(&int(&why["origin"]["excess_ns"])), "{why}");
        assert_eq!(why["origin"]["region"], "forward_step_");
        assert_eq!(why["origin"]["pieces"], 1, "{why}");
    }
}

#[test]
fn buffer_flushes_are_blamed_on_the_tracer() {
    let Some((site, _)) = imported("lammps-melt-4-flush", "") else { return };
    site.text("export t --format csv --output t.csv");
    let table = fs::read_to_string(site.path("t.csv")).unwrap();
    let flushes: Vec<&str> = table.lines().filter(|row| row.contains(",flush,")).collect();
    assert_eq!(flushes.len(), 8);
    for step in flushes.iter().map(|row| row.split(',').nth(2).unwrap()) {
        let why = site.json(&format!("why t --step {step}"));
        assert_eq!(why["origin"]["kind"], "tracer", "{why}");
    }
}

#[test]
fn a_cut_off_archive_is_trimmed_to_its_complete_steps_and_labelled() {
    let site = Site::embedded();
    if !site.link_shared_trace("mitgcm-12") {
        return;
    }
    fs::create_dir_all(site.path("cut/traces")).unwrap();
    let ranks = (0..12).flat_map(|rank| ["evt", "def"].map(|end| format!("traces/{rank}.{end}")));
    for file in ranks.chain(["traces.otf2", "traces.def"].map(String::from)) {
        let bytes = fs::read(site.path("mitgcm-12").join(&file)).unwrap();
        let kept = if file == "traces/5.evt" { bytes.len() / 2 } else { bytes.len() };
        fs::write(site.path("cut").join(&file), &bytes[..kept]).unwrap();
    }
    let import = "import cut --name t --step-region forward_step_";
    let error = site.error(import);
    assert!(["5.evt", "cut off", "--partial"].iter().all(|word| error.contains(word)), "{error}");
    assert_eq!(int(&site.json(&format!("{import} --partial"))["steps"]), 5);
    assert!(site.json("steps t")["partial"].is_string());
}

#[test]
fn an_archive_in_parts_gives_the_same_run() {
    let Some((site, _)) = imported("tracer-stencil4d-32", "") else { return };
    for part in 0..3 {
        site.text(&format!("import tracer-stencil4d-32 --name parts --part {part}/3"));
    }
    let digest = |name: &str| site.json(&format!("run {name} --jitter share=2%"))["digest"].clone();
    assert_eq!(digest("parts"), digest("t"));
}

fn exported_rows(site: &Site, name: &str) -> Vec<String> {
    site.text(&format!("export {name} --format csv --output {name}.out.csv"));
    let table = fs::read_to_string(site.path(&format!("{name}.out.csv"))).unwrap();
    by_rank(&table)
}

fn by_rank(table: &str) -> Vec<String> {
    let mut rows: Vec<String> = table.lines().map(String::from).collect();
    rows.sort_by_key(|row| row.split(',').next().unwrap().parse::<u32>().ok());
    rows
}

#[test]
fn a_table_comes_back_with_the_same_rows_and_times() {
    let (site, table) = (Site::embedded(), include_str!("../../../formats/tests/data/table.csv"));
    let table =
        table.replace("9550000,9551000", "9550000,9550900").replace("global_sum", "'=SUM(A1)");
    fs::write(site.path("t.csv"), table.replace(',', ";").replace('\n', "\r\n")).unwrap();
    site.text("import t.csv --name t");
    assert_eq!(exported_rows(&site, "t"), by_rank(&table));
}

#[test]
fn import_accepts_what_export_writes() {
    for name in ["edge-4", "sstmacro-coverage-otf2", "hpcc-4", "mitgcm-12-eztrace"] {
        let Some((site, first)) = imported(name, "") else { return };
        let rows = exported_rows(&site, "t");
        let again = site.json("import t.out.csv --name again");
        assert_eq!([&again["events"], &again["steps"]], [&first["events"], &first["steps"]]);
        assert_eq!(int(&again["health"]["repaired"]), 0, "{name}");
        assert!(exported_rows(&site, "again") == rows, "{name}");
    }
}

//! What-ifs that change the program or its placement.

use std::path::Path;
use std::process::Command;

use ripplecast_judge::{ChangeScore, Product, score_changes, score_merge};

use crate::support::{Site, int};

const SEA: &str =
    "generate ocean --name sea --ranks 128 --steps 8 --seed 2 --stall rank=7,step=5,for=300ms";
const TOPOLOGY: &str =
    "SwitchName=a Nodes=[0-1]\nSwitchName=b Nodes=[2-3]\nSwitchName=top Switches=a,b";
const CHANGES: [&str; 8] = [
    "--overlap region=halo",
    "--overlap region=halo,share=40%",
    "--overlap call=allreduce,share=60%",
    "--drop call=allreduce",
    "--drop call=allreduce,keep=3 --jitter share=2%",
    "--merge region=halo,every=3",
    "--place per-node=8,order=cyclic",
    "--place order=best --overlap region=halo",
];

fn sea(site: Site) -> Site {
    site.json(SEA);
    site
}

#[test]
fn a_changed_job_is_the_same_on_any_servers_and_why_finds_its_stall() {
    let (alone, cluster) = (sea(Site::embedded()), sea(Site::cluster(3)));
    for flags in CHANGES {
        let run = alone.json(&format!("run sea {flags}"));
        let other = cluster.json(&format!("run sea {flags} --partitions 4 --protocol ordered"));
        assert_eq!((&run["digest"], &run["range"]), (&other["digest"], &other["range"]), "{flags}");
        let why = cluster.json(&format!("why {} --step 5", other["run"].as_str().unwrap()));
        assert_eq!(why["origin"]["rank"], 7, "{flags}");
    }
}

#[test]
fn a_changed_jobs_export_is_a_trace_of_the_same_length() {
    let site = sea(Site::embedded());
    for (at, flags) in CHANGES.iter().enumerate() {
        let run = site.json(&format!("run sea {flags}"));
        site.text(&format!("export {} --format csv -o {at}.csv", run["run"].as_str().unwrap()));
        site.json(&format!("import {at}.csv --name again{at}"));
        assert_eq!(site.json(&format!("run again{at}"))["total_ns"], run["total_ns"], "{flags}");
    }
}

#[test]
fn a_stall_in_a_divided_block_is_removed_whole() {
    let site = sea(Site::embedded());
    let run = site.json("run sea --overlap region=halo,share=40%");
    let origin = &site.json(&format!("why {} --step 5", run["run"].as_str().unwrap()))["origin"];
    let words = origin["scenario"].as_array().unwrap().iter().map(|it| it.as_str().unwrap());
    let mended = site.json(&format!("run sea {}", Vec::from_iter(words).join(" ")));
    let gain_ns = int(&run["total_ns"]) - int(&mended["total_ns"]);
    assert_eq!(int(&origin["gain_ns"]), gain_ns);
    assert!((250_000_000..=300_000_000).contains(&gain_ns), "{origin}");
}

#[test]
fn a_changed_job_does_not_claim_the_accuracy_of_a_changed_network() {
    let site = sea(Site::embedded());
    let said = site.text("run sea --merge region=halo,every=2 --network latency=+5us");
    assert!(said.contains("of placements 91%") && !said.contains("over 98%"), "{said}");
}

#[test]
fn the_best_order_is_written_as_a_file_that_places_the_same() {
    let site = sea(Site::embedded());
    let best = site.json("run sea --place per-node=8,order=best");
    site.text(&format!("export {} --format hostfile -o hosts", best["run"].as_str().unwrap()));
    assert_eq!(std::fs::read_to_string(site.path("hosts")).unwrap().lines().count(), 128);
    assert_eq!(site.json("run sea --place file=hosts")["total_ns"], best["total_ns"]);
    assert!(best["notes"].to_string().contains("named from new1 on"), "{best}");
    assert!(!site.text("run sea --place order=cyclic").contains("new1"));
    let cyclic = site.json("run sea --place per-node=8,order=cyclic");
    assert!(int(&best["total_ns"]) < int(&cyclic["total_ns"]));
}

#[test]
fn a_switch_is_found_in_the_traces_topology_or_in_the_flags() {
    let site = sea(Site::embedded());
    std::fs::write(site.path("topology.conf"), TOPOLOGY).unwrap();
    let flag = "--network switch=top,latency=+50us";
    assert!(site.error(&format!("run sea {flag}")).contains("no topology"));
    let given = site.json(&format!("run sea {flag},file=topology.conf"));
    assert!(int(&given["against_recording"]["total"]["change_ns"]) > 0);
    site.json("restep sea --name wired --topology topology.conf");
    assert_eq!(site.json(&format!("run wired {flag}"))["total_ns"], given["total_ns"]);
    assert!(site.error("run wired --network switch=tip,latency=+1us").contains("top"));
}

#[test]
fn a_host_map_or_a_topology_is_the_same_in_any_encoding() {
    let site = sea(Site::embedded());
    let map = String::from_iter((0..128).map(|rank| format!("{}\n", rank / 32)));
    let flags = "--place file=map --network switch=top,latency=+50us,file=tree";
    let encodings: [fn(&str) -> Vec<u8>; 4] = [
        |text| text.into(),
        |text| format!("\u{feff}{text}").into(),
        |text| format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
        |text| [b"# S\xfcdhalle\n", text.as_bytes()].concat(),
    ];
    let digests = encodings.map(|encode| {
        std::fs::write(site.path("map"), encode(&map)).unwrap();
        std::fs::write(site.path("tree"), encode(TOPOLOGY)).unwrap();
        site.json(&format!("run sea {flags}"))["digest"].clone()
    });
    assert!(digests.iter().all(|digest| *digest == digests[0]), "{digests:?}");
}

#[test]
fn a_change_that_cannot_be_made_is_refused_with_the_cause() {
    let site = sea(Site::embedded());
    for (flags, cause) in [
        ("--drop region=halo", "selects no collective"),
        ("--drop call=allreduce,rank=0..5", "only some of its members"),
        ("--merge region=halo,every=100,rank=3", "would deadlock: rank"),
        ("--overlap region=halo,share=50% --remove-stall step=5", "divides compute"),
        ("--place per-node=4 --costs model", "leave out --costs model"),
    ] {
        let error = site.error(&format!("run sea {flags}"));
        assert!(error.contains(cause), "{flags}: {error}");
    }
}

/// docs/accuracy.md has the large counts. The one miss here is a merge that makes the job slower.
#[test]
fn predictions_hold_against_the_program_run_again_with_the_change() {
    let product = Product::start(Path::new(env!("CARGO_BIN_EXE_ripplecast"))).unwrap();
    let scores = (0..6).flat_map(|seed| score_changes(&product, seed).unwrap());
    let misses = Vec::from_iter(scores.filter(|it| it.counts() && !it.holds()));
    assert!(misses.iter().all(|it| (it.seed, it.kind) == (2, "merge")), "{misses:#?}");
}

#[test]
fn a_merge_that_runs_is_not_refused() {
    let product = Product::start(Path::new(env!("CARGO_BIN_EXE_ripplecast"))).unwrap();
    for score in score_changes(&product, 8143).unwrap() {
        score.predicted.unwrap();
    }
}

/// Two ranks send each other 8 KB and then receive, eight times a step. Another message shows that a send of
/// 32 KB waits for its receive.
#[test]
fn a_merge_that_takes_blocking_sends_past_the_eager_limit_deadlocks() {
    merged_ring_deadlocks(&[
        ("compute", "work", 1_000, 0),
        ("send", "halo", 2, 8_192),
        ("recv", "halo", 8, 8_192),
    ]);
}

#[test]
fn so_does_one_whose_work_and_pauses_the_recorder_names_alike() {
    let [work, pause] = [1_000, 1].map(|us| ("compute", "before halo", us, 0));
    merged_ring_deadlocks(&[work, ("send", "halo", 2, 8_192), pause, ("recv", "halo", 8, 8_192)]);
}

fn merged_ring_deadlocks(halo: &[(&str, &str, i64, u64)]) {
    let (site, mut table) =
        (Site::embedded(), "rank,node,step,op,region,start_ns,end_ns,peer,bytes\n".to_owned());
    let outputs: [&[_]; 2] = [
        &[("send", "output", 2_030, 32_768)],
        &[("compute", "work", 2_000, 0), ("recv", "output", 30, 32_768)],
    ];
    for (rank, output) in outputs.into_iter().enumerate() {
        let (calls, mut now_ns) = ([&halo.repeat(8), output].concat(), 0);
        for (step, (op, region, us, bytes)) in
            (0..20).flat_map(|step| calls.iter().map(move |it| (step, it)))
        {
            let message = if *bytes > 0 { format!("{},{bytes}", 1 - rank) } else { ",".into() };
            table += &format!(
                "{rank},{rank},{step},{op},{region},{now_ns},{},{message}\n",
                now_ns + 1_000 * us
            );
            now_ns += 1_000 * us;
        }
    }
    std::fs::write(site.path("t.csv"), table).unwrap();
    site.json("import t.csv --name t");
    let error = site.error("run t --merge region=halo,every=8");
    assert!(
        error.contains("would deadlock: rank 0's send") && error.contains("share=0%"),
        "{error}"
    );
    let may_deadlock =
        |flags| site.json(&format!("run t {flags}"))["notes"].to_string().contains("may deadlock");
    assert!(may_deadlock("--merge region=halo,every=2"), "the limit may lie under 16 KB");
    assert!(!may_deadlock("--merge region=halo,every=8 --overlap region=halo,share=0%"));
}

/// Each exchange polls once or twice, with a pause that the trace shows as compute.
#[test]
fn the_range_of_an_overlap_allows_for_pauses_between_its_polls() {
    let overlap = score_of(146_000_034, "overlap of exchanges");
    assert!(overlap.error() > 0.5 && overlap.holds(), "{overlap}");
}

/// The one score of that kind for a seed's program.
fn score_of(seed: u64, kind: &str) -> ChangeScore {
    let product = Product::start(Path::new(env!("CARGO_BIN_EXE_ripplecast"))).unwrap();
    score_changes(&product, seed).unwrap().into_iter().find(|it| it.kind == kind).unwrap()
}

/// One wait ends a small message on a node and a large one between nodes. Small synchronous sends come before their receives.
#[test]
fn a_wait_for_both_paths_is_not_charged_to_the_one_on_a_node() {
    let place = score_of(146_000_428, "place");
    let (said_ns, [low_ns, high_ns]) = place.predicted.clone().unwrap();
    assert!((said_ns - place.true_ns).abs() < place.total_ns / 100, "{place}");
    assert!((low_ns..=high_ns).contains(&place.true_ns) && high_ns < place.total_ns / 2, "{place}");
}

/// The table has steps 41 to 70 of GROMACS on 12 ranks, dealt in turn to four machines. In blocks those steps really took 26.8 ms each.
#[test]
fn a_placements_range_holds_a_real_job_on_a_network_that_scatters() {
    let site = Site::embedded();
    let packed = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../tests/known_issues/explanations/gromacs-cyclic.csv.xz"
    );
    let table = Command::new("xz").args(["-dc", packed]).output().unwrap().stdout;
    std::fs::write(site.path("md.csv"), table).unwrap();
    site.json("import md.csv --name md");
    let run = site.json("run md --place order=block");
    let [low_ns, high_ns] = [0, 1].map(|end| int(&run["range"]["mean_step_ns"][end]));
    assert!((low_ns..high_ns).contains(&26_800_000), "{run}");
    assert!(int(&run["step_times"]["mean_ns"]) < 35_000_000, "{run}");
}

/// Ranks post in any order, blocking or not. The judge's `merges --real` runs the same programs under a real MPI.
#[test]
fn a_merge_is_refused_exactly_if_the_merged_program_deadlocks() {
    let product = Product::start(Path::new(env!("CARGO_BIN_EXE_ripplecast"))).unwrap();
    let scores = Vec::from_iter((0..40).map(|seed| score_merge(&product, None, seed).unwrap()));
    assert!(scores.iter().all(|it| it.holds()), "{scores:?}");
    assert!(scores.iter().filter(|it| it.deadlocks).count() >= 3, "{scores:?}");
}

/// Ranks receive up to three messages from one peer in turn, on both sides of the eager limit.
#[test]
fn merged_messages_to_one_peer_move_from_its_first_receive() {
    let merge = score_of(146_000_032, "merge");
    let (said_ns, _) = merge.predicted.clone().unwrap();
    assert!(merge.holds() && (said_ns - merge.true_ns).abs() < merge.total_ns / 20, "{merge}");
}

//! With a topology, `diagnose`, `diff` and `nodes` name a slow switch or link.

use std::fmt::Write;
use std::ops::Range;

use serde_json::{Value, json};

use crate::support::{Site, int};

const HOSTS: usize = 16;
const STEPS: Range<usize> = 0..40;
const TOPOLOGY: &str = "SwitchName=s0 Nodes=n[0-3]\nSwitchName=s1 Nodes=n[4-7]\nSwitchName=s2 Nodes=n[8-11]\n\
    SwitchName=s3 Nodes=n[12-15]\nSwitchName=top Switches=s[0-3]";

/// Each host swaps messages with two on its switch and two on others. Those that `is_slow` take 300 us longer in some steps.
fn write(site: &Site, name: &str, steps: Range<usize>, is_slow: impl Fn(usize, usize) -> bool) {
    write_sizes(site, name, (steps, is_slow), |_| (64, 1));
}

/// `message` gives the bytes of a step's messages, and how often each pays for a slow path.
fn write_sizes(
    site: &Site,
    name: &str,
    (steps, is_slow): (Range<usize>, impl Fn(usize, usize) -> bool),
    message: fn(usize) -> (usize, usize),
) {
    let (mut rows, mut clocks_ns) = (vec![String::new(); HOSTS], [0; HOSTS]);
    for (step, bit) in STEPS.flat_map(|step| [1, 2, 4, 8].map(|bit| (step, bit))) {
        let work_ns = |rank: usize| 500_000 + (rank * 31 + step * 17 + bit + name.len()) % 13 * 100;
        let sent_ns: [usize; HOSTS] = std::array::from_fn(|rank| clocks_ns[rank] + work_ns(rank));
        for (rank, rows) in rows.iter_mut().enumerate() {
            let peer = rank ^ bit;
            let is_slow = steps.contains(&step) && (is_slow(rank, peer) || is_slow(peer, rank));
            let (bytes, crossings) = message(step);
            let arrival_ns =
                sent_ns[peer] + 5_000 + bytes / 100 + 300_000 * crossings * usize::from(is_slow);
            let mut row = |op: &str, region: &str, to_ns: usize| {
                let from_ns = std::mem::replace(&mut clocks_ns[rank], to_ns);
                let message = if op == "compute" { ",".into() } else { format!("{peer},{bytes}") };
                writeln!(rows, "{rank},n{rank},{step},{op},{region},{from_ns},{to_ns},{message}")
                    .unwrap();
            };
            row("compute", "work", sent_ns[rank]);
            row("send", "halo", sent_ns[rank] + 200);
            row("recv", "halo", arrival_ns.max(sent_ns[rank] + 400));
        }
    }
    let table = format!("rank,node,step,op,region,start_ns,end_ns,peer,bytes\n{}", rows.concat());
    std::fs::write(site.path("t.csv"), table).unwrap();
    std::fs::write(site.path("topology.conf"), TOPOLOGY).unwrap();
}

fn import(site: &Site, name: &str, steps: Range<usize>, is_slow: impl Fn(usize, usize) -> bool) {
    write(site, name, steps, is_slow);
    site.json(&format!("import t.csv --name {name} --topology topology.conf"));
}

/// The parts that an answer's findings name, each once.
fn named(reply: &Value) -> Vec<Value> {
    let findings =
        reply["findings"].as_array().unwrap().iter().filter(|it| !it["switch"].is_null());
    let mut all = Vec::from_iter(findings.map(|it| json!([it["switch"], it["link_to"]])));
    all.dedup();
    all
}

#[test]
fn a_slow_switch_uplink_or_cable_is_named() {
    let site = Site::embedded();
    import(&site, "sound", 0..0, |_, _| false);
    assert!(!site.text("diagnose sound").contains("switch"));
    type Fault = (&'static str, Range<usize>, fn(usize, usize) -> bool, Value);
    let faults: [Fault; 5] = [
        ("leaf", STEPS, |one, _| one / 4 == 1, json!(["s1", null])),
        ("spell", 10..25, |one, _| one / 4 == 1, json!(["s1", null])),
        ("uplink", STEPS, |one, other| one / 4 == 2 && other / 4 != 2, json!(["top", "s2"])),
        ("a-cable", STEPS, |one, _| one == 13, json!(["s3", "n13"])),
        ("the-spine", 10..25, |one, other| one / 4 != other / 4, json!(["top", null])),
    ];
    for (name, steps, is_slow, part) in faults {
        let lasts = steps == STEPS;
        import(&site, name, steps, is_slow);
        let diagnosis = site.json(&format!("diagnose {name}"));
        assert_eq!(named(&diagnosis), std::slice::from_ref(&part), "{name}: {diagnosis}");
        for pair in [format!("sound {name}"), format!("{name} sound")].iter().filter(|_| lasts) {
            let diff = site.json(&format!("diff {pair}"));
            assert_eq!(named(&diff), std::slice::from_ref(&part), "{pair}: {diff}");
        }
    }
    let nodes = site.json("nodes");
    let leaf =
        nodes["switches"].as_array().unwrap().iter().find(|it| it["switch"] == "s1").unwrap();
    assert_eq!(
        (int(&leaf["jobs_hurt"]), &leaf["worst_jobs"][0]["trace"]),
        (2, &json!("leaf")),
        "{nodes}"
    );
    assert_eq!(nodes["switches"].as_array().unwrap().len(), 4, "{nodes}");
}

#[test]
fn a_topology_that_comes_after_the_first_answers_renews_them() {
    let site = Site::cluster(3);
    write(&site, "leaf", STEPS, |one, _| one / 4 == 1);
    site.json("import t.csv --name leaf");
    assert!(named(&site.json("diagnose leaf")).is_empty());
    assert!(site.json("nodes")["switches"][0].is_null());
    site.json("import t.csv --name leaf --topology topology.conf");
    assert_eq!(named(&site.json("diagnose leaf")), [json!(["s1", null])]);
    assert_eq!(site.json("nodes")["switches"][0]["switch"], "s1");
}

#[test]
fn nodes_goes_by_the_topology_that_a_job_was_given_last() {
    let site = Site::embedded();
    write(&site, "bare", STEPS, |one, _| one / 4 == 1);
    site.json("import t.csv --name bare");
    write(&site, "miswired", STEPS, |one, _| one / 4 == 1);
    let wrong = TOPOLOGY.replace("=s1 ", "=x ").replace("=s2 ", "=s1 ").replace("=x ", "=s2 ");
    std::fs::write(site.path("wrong.conf"), wrong).unwrap();
    site.json("import t.csv --name miswired --topology wrong.conf");
    site.json("restep bare --name bare-cabled --topology topology.conf");
    site.json("import t.csv --name rewired --topology topology.conf");
    site.json("restep miswired --name timed --step-length 1s");
    let nodes = site.json("nodes");
    let switches = nodes["switches"].as_array().unwrap().iter();
    let harms = Vec::from_iter(switches.map(|it| json!([it["switch"], it["jobs_hurt"]])));
    assert_eq!((harms, int(&nodes["jobs"])), (vec![json!(["s1", 2])], 2), "{nodes}");

    let error =
        site.error("restep miswired --name timed --step-length 1s --topology topology.conf");
    assert!(error.contains("has another topology"), "{error}");
}

#[test]
fn a_trace_with_no_topology_gets_its_first_under_its_own_name_and_from_no_refused_import() {
    let site = Site::embedded();
    write(&site, "leaf", STEPS, |one, _| one / 4 == 1);
    std::fs::write(site.path("short.conf"), "SwitchName=s0 Nodes=n0").unwrap();
    site.json("import t.csv --name leaf");
    site.error("import t.csv --name leaf --label new=label --topology short.conf");
    write(&site, "another job", STEPS, |_, _| false);
    site.error("import t.csv --name leaf --topology short.conf");
    assert!(named(&site.json("diagnose leaf")).is_empty());
    site.json("restep leaf --name leaf --topology topology.conf");
    assert_eq!(named(&site.json("diagnose leaf")), [json!(["s1", null])]);

    site.json("restep leaf --name short --topology short.conf");
    assert!(site.json("diagnose short")["notes"].to_string().contains("No switch was looked at"));
}

#[test]
fn a_slower_network_names_no_switch() {
    let site = Site::embedded();
    import(&site, "sound", 0..0, |_, _| false);
    import(&site, "all", 10..25, |_, _| true);
    for question in ["diagnose all", "diff sound all"] {
        let reply = site.json(question);
        assert!(named(&reply).is_empty(), "{reply}");
        assert!(
            reply["findings"][0]["kind"] == "communication"
                && !reply["notes"].to_string().contains("switch")
        );
    }
}

/// Whether a run's figure is within a tenth of the change, and its range holds the truth.
fn predicts(run: &Value, [recorded_ns, true_ns]: [i64; 2]) -> bool {
    let [low_ns, high_ns] = [0, 1].map(|end| int(&run["range"]["total_ns"][end]));
    let slack_ns = (recorded_ns - true_ns).abs() / 10;
    (int(&run["total_ns"]) - true_ns).abs() <= slack_ns
        && (low_ns - slack_ns..=high_ns).contains(&true_ns)
}

fn total_ns(site: &Site, run: &str) -> i64 {
    int(&site.json(&format!("run {run}"))["total_ns"])
}

#[test]
fn mending_a_switch_gives_the_sound_job() {
    let site = Site::embedded();
    import(&site, "sound", 0..0, |_, _| false);
    type Fault = (&'static str, &'static str, Range<usize>, fn(usize, usize) -> bool);
    let faults: [Fault; 5] = [
        ("uplink", "s1", STEPS, |own, peer| own / 4 == 1 && peer / 4 != 1),
        ("leaf", "s1", STEPS, |own, _| own / 4 == 1),
        ("spell", "s1", 10..25, |own, _| own / 4 == 1),
        ("cable", "s3", STEPS, |own, _| own == 13),
        ("spine", "top", STEPS, |own, peer| own / 4 != peer / 4),
    ];
    for (name, switch, steps, is_slow) in faults {
        import(&site, name, steps, is_slow);
        let totals_ns = [name, "sound"].map(|it| total_ns(&site, it));
        for latency in ["-300us", "5us"] {
            let run = site.json(&format!("run {name} --network switch={switch},latency={latency}"));
            assert!(predicts(&run, totals_ns), "{name}, {totals_ns:?}: {run}");
            // A question replays it to the same digests.
            site.json(&format!("diagnose {}", run["run"].as_str().unwrap()));
        }
    }
    let undone = "leaf --network switch=s1,latency=-50us --network switch=s1,latency=+50us";
    assert_eq!(total_ns(&site, undone), total_ns(&site, "leaf"));
    assert_eq!(total_ns(&site, &undone.replace("leaf", "sound")), total_ns(&site, "sound"));
}

#[test]
fn a_handshake_through_a_slow_switch_is_not_taken_for_lost_bandwidth() {
    let site = Site::embedded();
    for (name, steps) in [("sound", 0..0), ("leaf", STEPS)] {
        write_sizes(&site, name, (steps, |own, _| own / 4 == 1), |step| {
            [(64, 1), (30_000, 3)][step % 2]
        });
        site.json(&format!("import t.csv --name {name} --topology topology.conf"));
    }
    let totals_ns = ["leaf", "sound"].map(|it| total_ns(&site, it));
    let mended = site.json("run leaf --network switch=s1,latency=-300us");
    assert!(predicts(&mended, totals_ns), "{totals_ns:?}: {mended}");
    let narrower_ns = total_ns(&site, "leaf --network switch=s1,bandwidth=25%");
    assert!(narrower_ns < totals_ns[0] + totals_ns[0] / 100, "{totals_ns:?}: {narrower_ns}");
}

#[test]
fn a_placement_under_one_switch_is_rid_of_the_far_links_once_the_trace_has_a_topology() {
    let site = Site::embedded();
    import(&site, "near", 0..0, |_, _| false);
    write(&site, "far", STEPS, |own, peer| own / 4 != peer / 4);
    site.json("import t.csv --name far");
    std::fs::write(site.path("wider.conf"), TOPOLOGY.replace("n[0-3]", "n[0-3],m[0-15]")).unwrap();
    let hosts = String::from_iter((0..HOSTS).map(|rank| format!("m{rank}\n")));
    std::fs::write(site.path("hosts"), hosts).unwrap();
    let totals_ns = ["far", "near"].map(|it| total_ns(&site, it));

    let blind = site.json("run far --place file=hosts");
    assert_eq!(int(&blind["total_ns"]), totals_ns[0]);
    site.json("restep far --name far --topology wider.conf");
    let run = site.json("run far --place file=hosts");
    assert!(predicts(&run, totals_ns), "{totals_ns:?}: {run}");
    // One slow switch is no level's cost.
    write(&site, "leaf", STEPS, |own, peer| own / 4 == 1 && peer / 4 != 1);
    site.json("import t.csv --name leaf --topology wider.conf");
    assert!(
        site.json("run leaf --place per-node=2")["notes"]
            .to_string()
            .contains("as if some were slow")
    );
    // The earlier run stays as it was.
    for run in [blind, run] {
        site.json(&format!("why {} --step 7", run["run"].as_str().unwrap()));
    }
}

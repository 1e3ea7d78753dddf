//! Questions at once, exports of ranges, and stalls that several ranks share.

use std::fs;

use rustix::process::Signal;
use serde_json::Value;

use crate::support::{Site, int};

#[test]
fn many_questions_at_once_get_the_answers_that_they_get_alone() {
    let (cluster, alone) = (Site::cluster(3), Site::embedded());
    for site in [&cluster, &alone] {
        site.json(
            "generate coupled --name c --ranks 96 --steps 12 --stall rank=9,step=6,for=300ms",
        );
    }
    let questions =
        ["why c --step 6", "why c --step 6 --rank 40", "waits c --steps 3..7", "stalls c"];
    let (cluster, alone) = (&cluster, &questions.map(|question| alone.json(question)));
    std::thread::scope(|scope| {
        for at in (0..4).cycle().take(16) {
            scope.spawn(move || assert_eq!(cluster.json(questions[at]), alone[at]));
        }
    });
    assert_eq!(alone[0]["origin"]["rank"], 9);
}

#[test]
fn answers_are_the_same_on_one_server_as_on_many_with_some_silent_or_dead() {
    // So many holders are divided into teams.
    let (cluster, alone) = (Site::cluster(10), Site::embedded());
    let faults = "--stall rank=9,step=26,for=300ms --stall rank=300,step=51,for=90ms";
    let asked = |site: &Site, flags: &str| {
        let run = site.json(&format!("run sea {flags}"))["run"].as_str().unwrap().to_owned();
        move |site: &Site| {
            ["diagnose", "stalls", "why --step 26", "why --step 70", "waits --steps 9..61"].map(
                |it| {
                    let mut answer = site.json(&format!("{it} {run}"));
                    answer["run"].take();
                    answer
                },
            )
        }
    };
    let [on_cluster, on_one] = [&cluster, &alone].map(|site| {
        site.json(&format!("generate ocean --name sea --ranks 1024 --steps 80 {faults}"));
        ["", "--slow-compute rank=700,by=40%", "--jitter share=1%"].map(|flags| asked(site, flags))
    });
    let expected = on_one.map(|ask| ask(&alone));
    assert_eq!(expected[0][2]["origin"]["rank"], 9);
    assert_eq!(on_cluster[0](&cluster), expected[0]);
    cluster.signal(9, Signal::STOP);
    assert_eq!(on_cluster[1](&cluster), expected[1]);
    cluster.signal(9, Signal::CONT);
    cluster.signal(5, Signal::KILL);
    assert_eq!(on_cluster[2](&cluster), expected[2]);
}

#[test]
fn pictures_are_the_same_on_two_servers_as_on_five() {
    let pictures = |servers| {
        let site = Site::cluster(servers);
        site.json(
            "generate ocean --name sea --ranks 512 --steps 40 --stall rank=9,step=26,for=300ms",
        );
        site.json("run sea --jitter node=3,share=5%");
        let paths = [
            "heat-map?steps=3..37&columns=9&rows=5",
            "heat-map?by_rank=true&exact=true&columns=50",
            "heat-map?by_rank=true&exact=false&columns=50&nodes=2..9",
            "timelines?ranks=9,300&from_ns=9000000000&to_ns=9500000000",
            "top-waits?steps=20..30",
        ];
        let get = |run, path| site.client().get(&format!("/v1/runs/{run}/{path}"), &()).unwrap();
        ["run-1", "run-2"].map(|run| paths.map(|path| -> Value { get(run, path) }))
    };
    let (five, two) = (pictures(5), pictures(2));
    assert!(five == two);
    assert!(two[0][..3].iter().all(|map| int(&map["rows"][1]["waiting_ns"][6]) > 0));
}

#[test]
fn an_export_of_some_steps_and_ranks_is_that_part_of_the_whole() {
    let site = Site::embedded();
    // Each rank has several chunks.
    site.json("generate solver --name s --ranks 6 --steps 24");
    let run = site.json("run s --jitter share=5% --seed 2")["run"].clone();
    let rows = |flags: &str| {
        site.json(&format!("export {} --format csv --output t.csv {flags}", run.as_str().unwrap()));
        let table = fs::read_to_string(site.path("t.csv")).unwrap();
        table.lines().skip(1).map(str::to_owned).collect::<Vec<_>>()
    };
    let (mut whole, part) = (rows(""), rows("--steps 13..20 --ranks 2..3"));
    whole.retain(|row| {
        let cells: Vec<u32> = row.split(',').take(3).map(|cell| cell.parse().unwrap()).collect();
        (2..=3).contains(&cells[0]) && (13..=20).contains(&cells[2])
    });
    assert!(part.len() > 10_000 && part == whole);
    assert!(site.error("export s --format goal --ranks 0..1 --output g").contains("every rank"));
}

#[test]
fn ranks_that_stalled_side_by_side_are_removed_together() {
    let site = Site::embedded();
    let stalls = "--stall rank=9,step=6,for=300ms --stall rank=40,step=6,for=300ms";
    site.json(&format!("generate ocean --name sea --ranks 64 --steps 10 {stalls}"));
    assert_eq!(site.json("why sea --step 6")["origin"]["companions"], Value::from(1));
    let without = site.json("run sea --remove-stall step=6");
    let saved_ns = -int(&without["against_recording"]["total"]["change_ns"]);
    assert!((295_000_000..305_000_000).contains(&saved_ns), "{without}");
}

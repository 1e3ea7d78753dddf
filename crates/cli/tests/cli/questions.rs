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

#[test]
fn a_rank_that_was_not_running_in_a_compute_block_is_not_said_to_have_computed() {
    let site = Site::embedded();
    // Each block has 400 ms. Rank 1 takes 300 ms more in step 12, with these absences there and elsewhere.
    let cases = [
        ("stopped:bytes=300000000", "", Some("stopped")),
        ("sleeping:bytes=550000000", "sleeping:bytes=250000000", Some("sleeping")),
        ("sleeping:bytes=250000000", "sleeping:bytes=250000000", None),
    ];
    for (at, (then, usually, cause)) in cases.into_iter().enumerate() {
        let mut table =
            "rank,node,step,op,region,start_ns,end_ns,peer,tag,comm,bytes,request\n".to_owned();
        let mut now_ns = 0i64;
        for step in 0..20 {
            let end_ns = now_ns + if step == 12 { 700_020_000 } else { 400_020_000 };
            for rank in 0..3 {
                let (ns, absence) = match (rank, step) {
                    (1, 12) => (now_ns + 700_000_000, then),
                    _ => (now_ns + 400_000_000, usually),
                };
                table += &format!("{rank},0,{step},compute,physics,{now_ns},{ns},,,,,{absence}\n");
                table += &format!("{rank},0,{step},allreduce,sum,{ns},{end_ns},,,0,8,\n");
            }
            now_ns = end_ns;
        }
        fs::write(site.path("t.csv"), table).unwrap();
        site.json(&format!("import t.csv --name t{at}"));
        let origin = &site.json(&format!("why t{at} --step 12"));
        let finding = &site.json(&format!("diagnose t{at}"))["findings"][0];
        assert_eq!([&origin["origin"]["cause"], &finding["cause"]].map(Value::as_str), [cause; 2]);
        for text in [&origin["answer"], &finding["text"]] {
            assert_eq!(text.as_str().unwrap().contains("computed"), cause.is_none(), "{text}");
        }
    }
}

#[test]
fn a_rank_that_turns_slow_behind_a_slower_one_does_not_lead() {
    let site = Site::embedded();
    crate::lockstep::import(
        &site,
        "t",
        [8, 200],
        |rank| format!("cn{rank}"),
        |rank, step| {
            let work_ms = if rank == 6 {
                20.
            } else if rank == 3 && step > 20 {
                13.
            } else {
                10.
            };
            let regions = [("work", work_ms), ("physics", if step > 20 { 7.5 } else { 5. })];
            regions.map(|(region, ms)| (Some(step), "compute", region, ms)).into()
        },
    );
    let first = &site.json("why t --step 105")["causes"][0];
    assert!(first["rank"] == 6 || first["region_path"] == "physics", "{first}");
}

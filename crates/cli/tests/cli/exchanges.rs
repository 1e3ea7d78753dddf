//! What `--overlap`, `--merge` and `--drop` make of a job's calls, and the laws that any such run obeys.

use fastrand::Rng;
use ripplecast_judge::{Halo, Machine, Scale, Style, execute, generate};
use serde_json::Value;

use crate::support::{Site, int};

fn import(site: &Site, name: &str, table: &str) {
    std::fs::write(site.path("t.csv"), table).unwrap();
    site.json(&format!("import t.csv --name {name} --keep-clocks"));
}

/// The export must be a trace with nothing to repair, which replays to the run's total.
fn check_export(site: &Site, run: &Value) -> Result<(), String> {
    let id = run["run"].as_str().unwrap();
    site.text(&format!("export {id} --format csv -o {id}.csv"));
    let again = site.command(&format!("import {id}.csv --name of-{id} --json")).output().unwrap();
    let said = String::from_utf8_lossy(&again.stdout);
    let faults = [
        "\"clock_repaired\"",
        "\"calls_shifted\"",
        "\"name\":\"unmatched\"",
        "\"name\": \"unmatched\"",
    ];
    if !again.status.success() || faults.iter().any(|it| said.contains(it)) {
        return Err(format!(
            "its export is unsound: {}",
            said.split_whitespace().collect::<String>()
        ));
    }
    let total = &site.json(&format!("run of-{id}"))["total_ns"];
    (*total == run["total_ns"])
        .then_some(())
        .ok_or(format!("its export takes {total}, not {}", run["total_ns"]))
}

fn changes_any_halo_as_its_author_would(is_recorded: bool) {
    let site = Site::embedded();
    for style in Style::ALL {
        let (halo, name) = (Halo::new(style, is_recorded), format!("{style:?}"));
        let (table, recorded_ns) = halo.run();
        import(&site, &name, &table);
        for (flags, changed) in [
            ("--overlap region=halo", Halo { overlaps: true, ..halo }),
            ("--merge region=halo,every=2", Halo { every: 2, ..halo }),
            (
                "--merge region=halo,every=4 --overlap region=halo",
                Halo { every: 4, overlaps: true, ..halo },
            ),
        ] {
            let (run, true_ns) = (site.json(&format!("run {name} {flags}")), changed.run().1);
            let off_ns = (int(&run["total_ns"]) - true_ns).abs();
            assert!(
                10 * off_ns < recorded_ns - true_ns,
                "{name} {flags}: {} for {true_ns}",
                run["total_ns"]
            );
            assert_eq!(check_export(&site, &run), Ok(()), "{name} {flags}");
        }
        let advice = site.json(&format!("advise {name}")).to_string();
        assert!(advice.contains("exchanges in halo (3 a step)"), "{name}: {advice}");
    }
}

#[test]
fn any_halo_in_a_table_is_one_exchange() {
    changes_any_halo_as_its_author_would(false);
}

#[test]
fn any_recorded_halo_is_one_exchange() {
    changes_any_halo_as_its_author_would(true);
}

fn random_flags(rng: &mut Rng) -> String {
    let share = rng.choice([0, 30, 80, 100, 100]).unwrap();
    let progress = rng.choice(["", "", ",progress=async", ",progress=in-calls"]).unwrap();
    let mut all = vec![
        format!("--overlap region=halo,share={share}%{progress}"),
        format!("--overlap region=sum,share={share}%{progress}"),
        format!("--merge region=halo,every={}", rng.u32(2..6)),
        format!("--drop region=sum{}", rng.choice(["", ",keep=2"]).unwrap()),
        "--slow-compute rank=1,by=20%".to_owned(),
    ];
    rng.shuffle(&mut all);
    all[..rng.usize(1..4)].join(" ")
}

#[test]
fn any_changed_run_answers_lies_in_its_range_and_exports_a_trace() {
    let seeds = std::env::var("RIPPLECAST_TEST_SEEDS").map_or(10, |text| text.parse().unwrap());
    let (site, mut broken, mut runs) = (Site::embedded(), Vec::new(), 0);
    // The first has matched probes.
    for seed in [49].into_iter().filter(|&it| it >= seeds).chain(0..seeds) {
        let program = generate(seed, Scale { ranks: 4..=12, steps: 6..=10, ..Scale::SIMULATED });
        import(
            &site,
            &format!("t{seed}"),
            &execute(&program, &Machine::draw(seed), None).table.csv(),
        );
        let rng = &mut Rng::with_seed(seed);
        for line in (0..3).map(|_| format!("run t{seed} {}", random_flags(rng))) {
            let output = site.command(&format!("{line} --json")).output().unwrap();
            let run: Value = serde_json::from_slice(&output.stdout).unwrap();
            let Some(id) = run["run"].as_str() else {
                assert_eq!(run["error"]["kind"], "invalid", "{line}: {run}");
                continue;
            };
            runs += 1;
            for question in ["steps", "waits", "stalls", "diagnose", "why --step 3"] {
                let output = site.command(&format!("{question} {id}")).output().unwrap();
                let error = String::from_utf8_lossy(&output.stderr);
                broken.extend(
                    (!output.status.success()).then(|| format!("{line}: {question}: {error}")),
                );
            }
            if let Some([low, high]) =
                run["range"]["total_ns"].as_array().map(|it| [int(&it[0]), int(&it[1])])
            {
                assert!((low..=high).contains(&int(&run["total_ns"])), "{line}: {run}");
            }
            broken.extend(check_export(&site, &run).err().map(|cause| format!("{line}: {cause}")));
        }
    }
    assert!(broken.is_empty() && runs >= seeds, "{runs} runs: {broken:#?}");
}

/// A ring of four. Each step has `before_ms` of work, a halo that does not block, and 6 ms of work or else a sum and that.
/// Rank 2 loses 300 ms in the `stalled` region of step 5.
fn ring(before_ms: i64, has_sum: bool, stalled: &str) -> String {
    let (mut rows, mut now_ns) = (vec![String::new(); 4], [0; 4]);
    for step in 0..12 {
        let mut add =
            |op: &str, region: &str, rest: &dyn Fn(usize) -> String, ns: i64, meets: bool| {
                let began_ns = now_ns;
                for rank in 0..4 {
                    let awaited =
                        if op == "wait" { vec![rank, (rank + 3) % 4] } else { vec![0, 1, 2, 3] };
                    let ready_ns = if meets {
                        awaited.iter().map(|&it| began_ns[it]).max().unwrap()
                    } else {
                        began_ns[rank]
                    };
                    let is_stalled = (rank, step) == (2, 5) && stalled == format!("{region} {op}");
                    now_ns[rank] = ready_ns + ns + 300_000_000 * i64::from(is_stalled);
                    rows[rank] += &format!(
                        "{rank},{rank},{step},{op},{region},{},{},{}\n",
                        began_ns[rank],
                        now_ns[rank],
                        rest(rank)
                    );
                }
            };
        let none = |_| ",,".to_owned();
        add("compute", "first", &none, before_ms * 1_000_000, false);
        add("irecv", "halo", &|rank| format!("{},8,0", (rank + 3) % 4), 300, false);
        add("isend", "halo", &|rank| format!("{},8,1", (rank + 1) % 4), 300, false);
        add("wait", "halo", &|_| ",,0 1".to_owned(), 3_000, true);
        if has_sum {
            add("allreduce", "sum", &|_| ",8,".to_owned(), 9_000, true);
        }
        add("compute", "last", &none, 6_000_000, false);
    }
    "rank,node,step,op,region,start_ns,end_ns,peer,bytes,request\n".to_owned() + &rows.concat()
}

#[test]
fn an_overlap_of_no_work_changes_no_step() {
    let site = Site::embedded();
    import(&site, "t", &ring(4, false, "last compute"));
    let (recorded, run) = (site.json("run t"), site.json("run t --overlap region=halo,share=0%"));
    assert_eq!(
        (&run["digest"], &run["step_times"]),
        (&recorded["digest"], &recorded["step_times"])
    );
}

#[test]
fn a_divided_block_keeps_its_step_and_its_event() {
    let site = Site::embedded();
    import(&site, "t", &ring(4, false, "last compute"));
    let origin = |run: &str| {
        let origin = &site.json(&format!("why {run} --step 5"))["origin"];
        ["rank", "step", "event"].map(|field| int(&origin[field]))
    };
    for share in [1, 50, 80] {
        let run = site.json(&format!("run t --overlap region=halo,share={share}%"));
        let id = run["run"].as_str().unwrap();
        assert_eq!(origin(id), origin("t"), "{share}%");
        let stalled = &site.json(&format!("steps {id}"))["steps"][5];
        assert!(int(&stalled["duration_ns"]) > 309_000_000, "{share}%: {stalled}");
        let slowed = site.json(&format!(
            "run t --overlap region=halo,share={share}% --slow-compute step=8,region=last,by=100%"
        ));
        assert!(
            (int(&slowed["total_ns"]) - int(&run["total_ns"]) - 6_000_000).abs() < 50_000,
            "{share}%"
        );
        let steps = site.json(&format!("steps {}", slowed["run"].as_str().unwrap()));
        assert!(
            (int(&steps["steps"][8]["duration_ns"]) - 16_000_000).abs() < 50_000,
            "{share}%: {steps}"
        );
    }
}

#[test]
fn a_stall_in_an_overlapped_call_is_removed() {
    let site = Site::embedded();
    for (has_sum, region, op) in [(false, "halo", "wait"), (true, "sum", "allreduce")] {
        import(&site, op, &ring(4, has_sum, &format!("{region} {op}")));
        import(&site, region, &ring(4, has_sum, ""));
        let sound = site.json(&format!("run {region} --overlap region={region}"));
        let mended =
            site.json(&format!("run {op} --overlap region={region} --remove-stall step=5"));
        for total in [&mended["total_ns"], &mended["range"]["total_ns"][1]]
            .into_iter()
            .filter(|it| !it.is_null())
        {
            assert!((int(total) - int(&sound["total_ns"])).abs() < 1_000_000, "{op}: {mended}");
        }
    }
}

/// Ranks take turns to work for 10 ms in place of 2. `calls` gives a rank's rows for a step, with their ends in microseconds from its start.
fn turns(
    ranks: i64,
    calls: impl Fn(i64, i64) -> Vec<(&'static str, &'static str, i64, String)>,
) -> String {
    let mut table = "rank,node,step,op,region,start_ns,end_ns,peer,tag,bytes,request\n".to_owned();
    for rank in 0..ranks {
        let mut now_ns = 0;
        for step in 0..20 {
            let work_us = if rank == step % ranks { 10_000 } else { 2_000 };
            let (rows, start_ns) = (calls(rank, work_us), now_ns);
            for (op, region, end_us, rest) in rows {
                let end_ns = start_ns + 1_000 * end_us;
                table += &format!("{rank},{rank},{step},{op},{region},{now_ns},{end_ns},{rest}\n");
                now_ns = end_ns;
            }
        }
    }
    table
}

/// Each rank's send ends only once the other is in MPI again, so neither gets ahead: 20 steps take 200 ms, and not 120.
#[test]
fn a_large_message_needs_its_partner_in_mpi() {
    let (site, none) = (Site::embedded(), || ",,,".to_owned());
    let posts = |rank: i64, at_us: i64| {
        let message = |request| format!("{},0,1000000,{request}", 1 - rank);
        [("irecv", "halo", at_us + 1, message(0)), ("isend", "halo", at_us + 2, message(1))]
    };
    let waiting = turns(2, |rank, own_us| {
        let mut rows = vec![("compute", "work", own_us, none())];
        rows.extend(posts(rank, own_us));
        rows.push(("wait", "halo", 10_100, ",,,0 1".to_owned()));
        rows
    });
    import(&site, "waiting", &waiting);
    let total_ms = |line: &str| {
        let run = site.json(line);
        [&run["total_ns"], &run["range"]["total_ns"][1]]
            .map(|it| it.as_i64().unwrap_or(0) / 1_000_000)
    };
    assert!(total_ms("run waiting --overlap region=halo,progress=async")[0] < 135);
    assert!(total_ms("run waiting --overlap region=halo,progress=in-calls")[0] >= 190);
    assert!(total_ms("run waiting --overlap region=halo")[1] >= 190);

    let meeting = turns(2, |rank, own_us| {
        let mut rows = Vec::from(posts(rank, 0));
        rows.push(("barrier", "sync", 200, ",,0,".to_owned()));
        rows.push(("compute", "work", 200 + own_us, none()));
        rows.push(("wait", "halo", 201 + own_us, ",,,0 1".to_owned()));
        rows.push(("allreduce", "sum", 10_210, ",,8,".to_owned()));
        rows
    });
    import(&site, "meeting", &meeting);
    assert!(total_ms("run meeting --drop call=barrier,allreduce")[1] >= 190);
}

/// The library moves the sum only once all ranks wait for it.
#[test]
fn a_dropped_request_is_not_waited_for() {
    let site = Site::embedded();
    let table = turns(4, |_, own_us| {
        let post = ("iallreduce", "sum", 1, ",,8,0".to_owned());
        vec![
            post,
            ("compute", "work", own_us, ",,,".to_owned()),
            ("wait", "sum", 10_100, ",,,0".to_owned()),
        ]
    });
    import(&site, "t", &table);
    let run = site.json("run t --drop call=iallreduce");
    assert_eq!(int(&run["total_ns"]) / 1_000_000, 79, "{run}");
    assert_eq!(
        site.json(&format!("waits {}", run["run"].as_str().unwrap()))["total"]["waiting_ns"],
        0
    );
}

/// The table of ranks whose calls in each of 20 steps are given with their lengths in microseconds.
fn looped(ranks: &[Vec<(&str, &str, i64, &str)>]) -> String {
    let mut table = "rank,node,step,op,region,start_ns,end_ns,peer,tag,bytes,request\n".to_owned();
    for (rank, calls) in ranks.iter().enumerate() {
        let mut now_ns = 0;
        for (step, (op, region, us, rest)) in
            (0..20).flat_map(|step| calls.iter().map(move |it| (step, it)))
        {
            table += &format!(
                "{rank},{rank},{step},{op},{region},{now_ns},{},{rest}\n",
                now_ns + 1_000 * us
            );
            now_ns += 1_000 * us;
        }
    }
    table
}

/// Rank 0 waits for its second send only after a barrier, after which rank 2 receives it. A send of 32 KB is seen to wait.
#[test]
fn the_sends_of_one_startall_may_be_waited_for_apart() {
    let (site, work) = (Site::embedded(), |us| ("compute", "work", us, ",,,"));
    let sends = ",,,send:peer=1:tag=0:bytes=8192:request=1 send:peer=2:tag=0:bytes=8192:request=2";
    let (receive, barrier) = (("recv", "halo", 10, "0,0,8192,"), ("barrier", "sync", 5, ",,0,"));
    let waits = [",,,1", ",,,2"].map(|request| ("wait", "halo", 1, request));
    let ranks = [
        (
            vec![work(1_000), ("start", "halo", 9, sends), waits[0], barrier, waits[1], work(9)],
            vec![("send", "output", 2_030, "1,5,32768,")],
        ),
        (
            vec![work(1_000), receive, barrier, work(10)],
            vec![work(2_000), ("recv", "output", 30, "0,5,32768,")],
        ),
        (vec![work(1_010), barrier, receive], vec![work(2_030)]),
    ];
    import(&site, "t", &looped(&ranks.map(|(halo, output)| [halo.repeat(8), output].concat())));
    site.json("run t --merge region=halo,every=8");
}

/// Each halo has its own peer, size and `every`.
#[test]
fn the_export_of_two_merges_keeps_their_messages_apart() {
    let (site, work) = (Site::embedded(), ("compute", "work", 1_000, ",,,"));
    let swap =
        |peer: usize, bytes| format!("{peer},0,{bytes},recv:peer={peer}:tag=0:bytes={bytes}");
    let rests = Vec::from_iter((0..4).map(|rank| [swap(rank ^ 1, 1_000), swap(rank ^ 2, 64)]));
    let calls = rests
        .iter()
        .map(|[u, t]| vec![work, ("sendrecv", "halo_u", 9, u), work, ("sendrecv", "halo_t", 9, t)]);
    import(&site, "t", &looped(&Vec::from_iter(calls)));
    let run = site.json("run t --merge region=halo_u,every=4 --merge region=halo_t,every=2");
    assert_eq!(check_export(&site, &run), Ok(()));
    let table =
        std::fs::read_to_string(site.path(&format!("{}.csv", run["run"].as_str().unwrap())))
            .unwrap();
    for (region, bytes, count) in [("halo_u", ",4000,", 4 * 5), ("halo_t", ",128,", 4 * 10)] {
        let rows =
            Vec::from_iter(table.lines().filter(|row| row.contains(&format!("sendrecv,{region}"))));
        assert!(rows.len() == count && rows.iter().all(|row| row.contains(bytes)), "{rows:#?}");
    }
}

/// One wait ends the halo and the last step's write.
#[test]
fn a_wait_that_ends_a_file_request_too_belongs_to_its_exchange() {
    let site = Site::embedded();
    let rests = [1, 0].map(|peer| [1, 2].map(|request| format!("{peer},0,8,{request}")));
    let calls = rests.each_ref().map(|[from, to]| {
        vec![
            ("MPI_File_iwrite_at", "save", 5, ",,4096,0"),
            ("compute", "work", 1_000, ",,,"),
            ("irecv", "halo", 1, from),
            ("isend", "halo", 1, to),
            ("wait", "halo", 20, ",,,0 1 2"),
            ("allreduce", "sum", 9, ",,8,"),
        ]
    });
    import(&site, "t", &looped(&calls));
    for flags in ["--merge every=2", "--overlap region=halo"] {
        assert_eq!(check_export(&site, &site.json(&format!("run t {flags}"))), Ok(()), "{flags}");
    }
}

/// The table of four ranks with a random load, in 10 steps of four turns of work and calls. `calls` gives a rank's in a turn,
/// as an op, a peer and a request, tag or region. `tail_us` is a step's last block. Other compute is in the region `work`.
fn pairs(
    work: &str,
    calls: impl Fn(usize, usize) -> Vec<(&'static str, usize, String)>,
    tail_us: impl Fn(usize) -> i64,
) -> String {
    let (mut rng, mut rows, mut now_ns) = (Rng::with_seed(1), vec![String::new(); 4], [0; 4]);
    for (turn, step) in (0..40).map(|turn| (turn, turn / 4)) {
        let posted_ns = now_ns.map(|ns| ns + rng.choice([5, 8, 12, 20]).unwrap() * 1_000_000);
        for rank in 0..4 {
            let mut add = |op: &str, region: &str, (ns, ready_ns): (i64, i64), rest: &str| {
                let end_ns = ready_ns.max(now_ns[rank] + ns);
                rows[rank] += &format!(
                    "{rank},{rank},{step},{op},{region},{},{end_ns},{rest}\n",
                    now_ns[rank]
                );
                now_ns[rank] = end_ns;
            };
            add("compute", work, (0, posted_ns[rank]), ",,,");
            for (op, peer, id) in calls(rank, turn) {
                if matches!(op, "compute" | "flush") {
                    add(op, &id, (300, 0), ",,,");
                    continue;
                }
                let (rest, waits) = match op {
                    "sendrecv" => {
                        (format!("{peer},{id},8,recv:peer={peer}:tag={id}:bytes=8"), true)
                    }
                    "wait" => (format!(",,,{id}"), true),
                    _ => (format!("{peer},0,8,{id}"), op == "recv"),
                };
                // Odd ranks may send only once they have received.
                let late_ns = if rank % 2 == 0 && op == "recv" { 9_000 } else { 4_000 };
                let ready_ns = posted_ns[peer].max(posted_ns[rank]) + late_ns;
                add(op, "halo", (500, ready_ns * i64::from(waits)), &rest);
            }
            if turn % 4 == 3 && tail_us(step) > 0 {
                add("compute", work, (1_000 * tail_us(step), 0), ",,,");
            }
        }
    }
    "rank,node,step,op,region,start_ns,end_ns,peer,tag,bytes,request\n".to_owned() + &rows.concat()
}

fn waitall(peer: usize) -> Vec<(&'static str, usize, String)> {
    Vec::from(
        [("irecv", "0"), ("isend", "1"), ("wait", "0 1")].map(|(op, id)| (op, peer, id.to_owned())),
    )
}

/// Two tables of one job must gain alike, to a twentieth.
fn gain_alike(tables: [String; 2], flags: &str) {
    let site = Site::embedded();
    let [one, other] = [0, 1].map(|at| {
        import(&site, &format!("t{at}"), &tables[at]);
        let [before, after] =
            ["", flags].map(|it| int(&site.json(&format!("run t{at} {it}"))["total_ns"]));
        before - after
    });
    assert!(20 * (one - other).abs() < other, "{flags}: gains of {one} and {other}");
}

#[test]
fn a_merged_exchange_that_ends_its_step_is_overlapped() {
    let table = |tail_us| pairs("work", |rank, _| waitall(rank ^ 1), |_| tail_us);
    gain_alike([0, 1].map(table), "--merge region=halo,every=4 --overlap region=halo");
}

#[test]
fn recorded_work_after_a_last_wait_is_divided() {
    let table = |work| pairs(work, |rank, turn| waitall(rank ^ (1 + turn % 2)), |_| 0);
    gain_alike(["before halo", "work"].map(table), "--overlap region=halo,share=10%");
}

#[test]
fn recorded_work_between_swaps_with_two_peers_parts_them_for_an_overlap() {
    let swap = |rank, turn| vec![("sendrecv", rank ^ (1 + turn % 2), "0".to_owned())];
    gain_alike(
        ["before halo", "work"].map(|work| pairs(work, swap, |_| 0)),
        "--overlap region=halo",
    );
}

#[test]
fn recorded_swaps_with_one_peer_are_apart_whatever_their_tags() {
    let swap = |rank, turn: usize| vec![("sendrecv", rank ^ 1, turn.to_string())];
    gain_alike(
        ["before halo", "work"].map(|work| pairs(work, swap, |_| 0)),
        "--merge region=halo,every=2",
    );
}

/// Each step ends with its halo. Long output after one can only hide more.
#[test]
fn steps_with_output_do_not_move_the_waits_of_the_others() {
    let table = |output_us: i64| {
        let tail_us = |step| 1 + output_us * i64::from(step % 5 == 2);
        pairs("work", |rank, _| waitall(rank ^ 1), tail_us)
    };
    let site = Site::embedded();
    let [plain, with_output] = [0, 900_000].map(|us| {
        import(&site, &format!("t{us}"), &table(us));
        let total = |flags: &str| int(&site.json(&format!("run t{us} {flags}"))["total_ns"]);
        total("") - total("--overlap region=halo,share=10%")
    });
    assert!(plain > 1_000_000 && with_output >= plain, "gains of {plain} and {with_output}");
}

/// Even ranks send first, and odd ones receive first.
#[test]
fn sends_may_be_waited_for_at_the_steps_end() {
    let table = |is_late: bool| {
        let calls = |rank: usize, turn: usize| {
            let mut calls = vec![
                ("isend", rank ^ 1, (turn % 4).to_string()),
                ("recv", rank ^ 1, String::new()),
            ];
            calls.rotate_left(rank % 2);
            let ended = if is_late { "0 1 2 3".to_owned() } else { (turn % 4).to_string() };
            calls.extend((!is_late || turn % 4 == 3).then_some(("wait", rank, ended)));
            calls
        };
        pairs("work", calls, |_| 0)
    };
    gain_alike([true, false].map(table), "--merge region=halo,every=2");
}

type Calls = Vec<(&'static str, usize, String)>;

/// Each is an op, and a request or nothing. Only a wait for sends needs no peer.
fn with(peer: usize, calls: &[(&'static str, &str)]) -> Calls {
    calls.iter().map(|&(op, id)| (op, peer, id.to_owned())).collect()
}

/// A job must gain as its `plain` twin does, in a table and in a recording.
fn gains_as(calls: impl Fn(usize, usize) -> Calls, plain: impl Fn(usize) -> Calls, flags: &[&str]) {
    for (work, flags) in
        ["work", "before halo"].into_iter().flat_map(|it| flags.iter().map(move |own| (it, own)))
    {
        let twin = pairs("work", |rank, _| plain(rank), |_| 0);
        gain_alike([pairs(work, &calls, |_| 0), twin], flags);
    }
}

const OVERLAP: &str = "--overlap region=halo";
const MERGE: &str = "--merge region=halo,every=2";

fn one_way(rank: usize) -> Calls {
    with(rank ^ 1, &[(["recv", "send"][rank % 2], "")])
}

#[test]
fn a_consumer_may_post_all_its_receives_first() {
    let calls = |rank: usize, turn: usize| {
        let posts = ["0", "1", "2", "3"].map(|id| ("irecv", id));
        let posts = with(rank ^ 1, if turn.is_multiple_of(4) { &posts } else { &[] });
        let wait = with(rank ^ 1, &[("wait", &(turn % 4).to_string())]);
        if rank % 2 == 1 { one_way(rank) } else { [posts, wait].concat() }
    };
    gains_as(calls, one_way, &[OVERLAP, MERGE]);
}

#[test]
fn a_producer_may_wait_for_all_its_sends_last() {
    let calls = |rank: usize, turn: usize| {
        let mut calls = with(rank ^ 1, &[("isend", &(turn % 4).to_string())]);
        calls.extend(with(rank, &[("wait", "0 1 2 3")]).into_iter().filter(|_| turn % 4 == 3));
        if rank % 2 == 1 { calls } else { one_way(rank) }
    };
    gains_as(calls, one_way, &[MERGE]);
}

#[test]
fn a_receive_may_be_posted_again_at_once() {
    let calls = |rank: usize, turn: usize| {
        let all =
            [("irecv", "0"), ("send", ""), ("wait", "0"), ("compute", "halo"), ("irecv", "0")];
        with(rank ^ 1, &all[usize::from(turn > 0)..if turn == 39 { 3 } else { 5 }])
    };
    gains_as(calls, |rank| waitall(rank ^ 1), &[OVERLAP, "--overlap region=halo,share=30%"]);
}

#[test]
fn recorded_swaps_with_one_peer_and_no_work_between_are_one_exchange() {
    let table = |work, between| {
        let calls = [("sendrecv", "1"), ("compute", between), ("sendrecv", "2")];
        pairs(work, |rank, _| with(rank ^ 1, &calls), |_| 0)
    };
    for flags in [OVERLAP, MERGE] {
        gain_alike([table("before halo", "before halo"), table("work", "halo")], flags);
    }
}

/// Each turn has so many swaps with one peer, and 300 ns in the region `between` before each but the first.
fn sweeps(count: usize, between: &'static str) -> String {
    let calls = [("compute", between), ("sendrecv", "0")].repeat(count);
    pairs("before halo", |rank, _| with(rank ^ 1, &calls[1..]), |_| 0)
}

#[test]
fn recorded_instants_are_work_at_the_high_end_and_if_they_add_up() {
    let site = Site::embedded();
    for count in [2, 50] {
        import(&site, &format!("recorded{count}"), &sweeps(count, "before halo"));
        import(&site, &format!("marked{count}"), &sweeps(count, "work"));
        for flags in [OVERLAP, MERGE] {
            let [recorded, marked] =
                ["recorded", "marked"].map(|it| site.json(&format!("run {it}{count} {flags}")));
            let got =
                if count == 2 { &recorded["range"]["total_ns"][1] } else { &recorded["total_ns"] };
            assert!(100 * int(got) > 99 * int(&marked["total_ns"]), "{recorded} {marked}");
        }
    }
}

#[test]
fn recorded_work_between_swaps_with_two_peers_parts_them_for_a_merge() {
    let swap = |rank, turn| vec![("sendrecv", rank ^ (1 + turn % 2), "0".to_owned())];
    gain_alike(["before halo", "work"].map(|work| pairs(work, swap, |_| 0)), MERGE);
}

/// In 32 steps, four ranks work unevenly, swap with one peer, spend 300 us in the region `between`, and swap with another.
fn two_swaps(work: &str, between: &str) -> String {
    let (mut rng, mut rows, mut now_ns) = (Rng::with_seed(1), vec![String::new(); 4], [0; 4]);
    for turn in 0..64 {
        let (step, across) = (turn / 2, 1 + turn % 2);
        let region = if across == 1 { work } else { between };
        let posted_ns = now_ns.map(|ns| {
            ns + if across == 1 { rng.choice([1, 1, 2, 6]).unwrap() * 1_000_000 } else { 300_000 }
        });
        for (rank, at_ns) in posted_ns.into_iter().enumerate() {
            let (peer, place) = (rank ^ across, format!("{rank},{rank},{step}"));
            let end_ns = at_ns.max(posted_ns[peer]) + 4_000;
            rows[rank] += &format!("{place},compute,{region},{},{at_ns},,,,\n", now_ns[rank]);
            rows[rank] += &format!(
                "{place},sendrecv,halo,{at_ns},{end_ns},{peer},0,8,recv:peer={peer}:tag=0:bytes=8\n"
            );
            now_ns[rank] = end_ns;
        }
    }
    "rank,node,step,op,region,start_ns,end_ns,peer,tag,bytes,request\n".to_owned() + &rows.concat()
}

#[test]
fn brief_recorded_work_is_packing_for_a_merge_and_work_at_its_high_end() {
    let site = Site::embedded();
    let regions = [("before halo", "before halo"), ("work", "halo"), ("work", "work")];
    let [recorded, packs, works] = [0, 1, 2].map(|at| {
        import(&site, &format!("t{at}"), &two_swaps(regions[at].0, regions[at].1));
        site.json(&format!("run t{at} {MERGE}"))
    });
    assert!(int(&packs["range"]["total_ns"][1]) < int(&works["total_ns"]), "{packs} {works}");
    assert_eq!(recorded["total_ns"], packs["total_ns"]);
    assert!(int(&recorded["range"]["total_ns"][1]) >= int(&works["total_ns"]), "{recorded}");
}

/// As LAMMPS does at the edge of its atoms.
#[test]
fn a_halo_may_leave_out_its_empty_messages() {
    let plain = |rank: usize| {
        let mut calls = with(rank ^ 1, &[("send", ""), ("recv", "")]);
        calls.rotate_left(rank % 2);
        calls
    };
    let calls = |rank: usize, _| match rank % 2 {
        0 => plain(rank),
        _ => with(rank ^ 1, &[("irecv", "0"), ("wait", "0"), ("send", "")]),
    };
    gains_as(calls, plain, &[MERGE]);
}

#[test]
fn a_second_overlap_of_the_same_calls_is_refused_as_that() {
    let site = Site::embedded();
    import(&site, "t", &ring(4, false, ""));
    let line = format!("run t {OVERLAP},share=50% {OVERLAP} --json");
    let run: Value = serde_json::from_slice(&site.command(&line).output().unwrap().stdout).unwrap();
    assert!(run["error"]["cause"].as_str().unwrap().contains("an earlier --overlap"), "{run}");
}

/// Ranks other than the first end each step up to `late` sums later.
#[test]
fn members_may_count_a_dropped_collective_in_different_steps() {
    let table = |late: usize| {
        let (mut rng, mut rows, mut now_ns) = (Rng::with_seed(2), vec![String::new(); 4], 0);
        for sum in 0..70_usize {
            let posted_ns = [0; 4].map(|_| now_ns + rng.i64(1_000_000..9_000_000));
            let end_ns = posted_ns.iter().max().unwrap() + 9_000;
            for (rank, at_ns) in posted_ns.into_iter().enumerate() {
                let step = sum.saturating_sub(rank.min(late)) / 7;
                rows[rank] += &format!("{rank},{step},compute,work,{now_ns},{at_ns},\n");
                rows[rank] += &format!("{rank},{step},allreduce,sum,{at_ns},{end_ns},8\n");
            }
            now_ns = end_ns;
        }
        "rank,step,op,region,start_ns,end_ns,bytes\n".to_owned() + &rows.concat()
    };
    let site = Site::embedded();
    import(&site, "even", &table(0));
    import(&site, "uneven", &table(2));
    for setting in ["keep=3", "step=2..6", "step=2..6,keep=4"] {
        let [even, uneven] = ["even", "uneven"]
            .map(|it| site.json(&format!("run {it} --drop region=sum,{setting}")));
        assert_eq!(even["total_ns"], uneven["total_ns"], "{setting}");
        assert_eq!(check_export(&site, &uneven), Ok(()), "{setting}");
    }
}

#[test]
fn the_recorders_flush_does_not_part_an_exchange() {
    let table = |has_flush: bool| {
        let calls = |rank: usize, turn: usize| {
            let mut calls =
                vec![("send", ""), ("compute", "before halo"), ("flush", "halo"), ("recv", "")];
            calls.retain(|it| it.0 != "flush" || has_flush && (rank, turn) == (2, 5));
            with(rank ^ 1, &calls)
        };
        pairs("before halo", calls, |_| 0)
    };
    gain_alike([true, false].map(table), MERGE);
}

/// The root gets to `MPI_Cart_create` long before the other has its broadcast.
#[test]
fn an_overlapped_collective_moves_in_a_call_that_makes_a_communicator() {
    let site = Site::embedded();
    let calls = [1_000, 3_000].map(|work_us| {
        vec![
            ("compute", "work", work_us, ",,,,"),
            ("bcast", "input", 1, "0,,4,,0"),
            ("compute", "work", 100, ",,,,"),
            ("cart_create", "grid", 3_020 - work_us, ",,0,,0"),
        ]
    });
    import(&site, "t", &looped(&calls).replace("request\n", "request,comm\n"));
    let run = site.json("run t --overlap call=bcast");
    assert!(int(&run["total_ns"]) <= int(&site.json("run t")["total_ns"]), "{run}");
}

/// Rank 2 is the slowest, and spends 30 us of each step in a reduce that has no edge.
#[test]
fn the_low_end_hides_a_brief_wait_in_a_reduce() {
    let site = Site::embedded();
    let calls = [(500, 530), (900, 1), (1_000, 30), (900, 1)].map(|(work_us, own_us)| {
        vec![("compute", "work", work_us, ",,,"), ("reduce", "sum", own_us, "0,,8,")]
    });
    import(&site, "t", &looped(&calls));
    let run = site.json("run t --overlap region=sum");
    assert!(int(&run["range"]["total_ns"][0]) < 20 * 1_005_000, "{run}");
}

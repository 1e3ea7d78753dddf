//! Servers with too little memory or a hung disk, jobs that kill them, and clients that stop reading.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Child, Stdio};
use std::time::Duration;

use ripplecast_api::upload::Uploader;
use ripplecast_trace::{Chunk, ChunkSink, RankId, TraceHeader};
use serde_json::{Value, json};

use crate::support::{Site, eventually, int};

/// A `serve` process, which is killed when this is dropped.
struct Served(Child, String);

impl Drop for Served {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

fn start(site: &Site, line: &str) -> Served {
    start_with(site, line, "")
}

fn start_with(site: &Site, line: &str, preloaded: &str) -> Served {
    let mut command = site.command(&format!("--json {line} --threads 1"));
    command.env("LD_PRELOAD", preloaded);
    Served(command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap(), String::new())
}

/// Waits until the server says where it is.
fn ready(served: &mut Served) {
    let mut lines = BufReader::new(served.0.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
    let address = |line: String| Some(line.split_once("http://")?.1.split('"').next()?.to_owned());
    served.1 = lines.find_map(address).unwrap();
}

/// Starts two servers, at their `old` addresses if they had any, and selects them.
fn serve(site: &mut Site, memory: &str, old: &[String]) -> Vec<Served> {
    let listen =
        |index: usize| old.get(index).cloned().unwrap_or_else(crate::support::free_address);
    let addresses = [0, 1].map(listen);
    let mut servers = Vec::from_iter(addresses.iter().enumerate().map(|(index, listen)| {
        let place = format!("--data s{index} --machine m{index} --listen {listen}");
        start(site, &format!("serve {place} --memory {memory}"))
    }));
    if old.is_empty() {
        site.json(&format!("cluster init {}", addresses.join(",")));
    }
    servers.iter_mut().for_each(ready);
    site.cluster = Some(json!({ "url": servers[0].1, "token": "" }));
    servers
}

fn addresses(servers: Vec<Served>) -> Vec<String> {
    servers.into_iter().map(|it| it.1.clone()).collect()
}

fn failure(site: &Site, line: &str) -> Value {
    let output = site.command(&format!("--json {line}")).output().unwrap();
    serde_json::from_slice::<Value>(&output.stdout).unwrap()["error"].take()
}

#[test]
fn a_build_a_run_or_a_question_that_no_server_has_room_for_is_refused_with_figures() {
    let (mut site, generate) = (Site::embedded(), "generate ocean --name t --ranks 2048 --steps 3");
    let servers = serve(&mut site, "8MiB", &[]);
    let refusal = &failure(&site, generate)["refusal"];
    assert!(refusal["limit"] == 4 << 20 && int(&refusal["request"]) > 4 << 20, "{refusal}");
    site.json("generate ring --name small --ranks 8 --steps 3");

    let servers = serve(&mut site, "1GiB", &addresses(servers));
    site.json(generate);
    let _servers = serve(&mut site, "2MiB", &addresses(servers));
    assert_eq!(failure(&site, "why t --step 1")["refusal"]["limit"], 1 << 20);
    let refusal = &failure(&site, "run t --jitter share=2%")["refusal"];
    assert!(refusal["limit"] == 1 << 20 && int(&refusal["request"]) > 1 << 20, "{refusal}");
    site.json("run small --jitter share=2%");
    site.json("why small --step 1");
}

#[test]
fn a_build_during_which_servers_keep_dying_over_their_memory_fails_with_that_cause() {
    let mut site = Site::embedded();
    // No process is this small, so each kill looks like the system's.
    let mut servers = serve(&mut site, "8MiB", &[]);
    // The one server with room is down, so the build goes on for as long as the test needs.
    let line =
        format!("serve --data large --machine m1 --listen 127.0.0.1:0 --join {}", servers[0].1);
    ready(&mut start(&site, &line));
    let generate = "generate ocean --name t --ranks 2048 --steps 3";
    let mut upload = site.command(generate);
    let upload = upload.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    for deaths in 0..3 {
        // A note starts with its number of jobs, and has the job's count of crashes after its id.
        eventually("a server has noted the build", || {
            let note = std::fs::read(site.path("s0/working")).unwrap_or_default();
            let mut after_id = note.iter().skip(2).skip_while(|&&byte| byte >= 128).skip(1);
            note.first() == Some(&1) && after_id.next() == Some(&deaths)
        });
        servers = serve(&mut site, "8MiB", &addresses(servers));
    }
    let error = String::from_utf8(upload.wait_with_output().unwrap().stderr).unwrap();
    assert!(error.contains("keeps killing servers"), "{error}");
    // The upload's seal may come again this late, if a kill lost its reply.
    let (client, resent) = (site.client(), json!({ "keep_failure": true }));
    let seal = format!("/v1/uploads/{}/seal", site.json("traces")["traces"][0]["id"]);
    assert_eq!(client.post::<Value>(&seal, &resent).unwrap()["sealed"], true);
    assert_eq!(site.json("traces")["traces"][0]["state"], "failed");

    let _servers = serve(&mut site, "1GiB", &addresses(servers));
    assert_eq!(site.json(generate)["state"], "ready");
}

#[test]
fn clients_that_stop_reading_their_exports_do_not_block_others() {
    let mut site = Site::embedded();
    let servers = serve(&mut site, "1GiB", &[]);
    site.json("generate solver --name t --ranks 64 --steps 6");
    let ask = |more: &str| {
        let mut socket = TcpStream::connect(&servers[0].1).unwrap();
        write!(
            socket,
            "GET /v1/runs/t/export?format=csv{more} HTTP/1.1\r\nHost: localhost\r\n\r\n"
        )
        .unwrap();
        socket
    };
    let status = |socket: &mut TcpStream| {
        let mut line = [0; 12];
        socket.read_exact(&mut line).map(|()| line).unwrap()
    };
    let mut stalled = [""; 8].map(ask);
    assert_eq!(stalled.each_mut().map(status), [*b"HTTP/1.1 200"; 8]);
    let mut socket = ask("&ranks=3&steps=1");
    // Without help, the others would hold their places for two minutes.
    socket.set_read_timeout(Some(Duration::from_secs(90))).unwrap();
    assert_eq!(status(&mut socket), *b"HTTP/1.1 200");
    assert!(BufReader::new(socket).lines().any(|line| line.unwrap().contains("allreduce")));

    // The export got its place because one of them lost theirs, and that one's file has no end.
    let is_cut_short = |socket: &mut TcpStream| {
        let (mut tail, mut piece) = (Vec::new(), vec![0; 1 << 20]);
        while !tail.ends_with(b"\r\n0\r\n\r\n") {
            let Ok(length @ 1..) = socket.read(&mut piece) else { return true };
            tail.drain(..tail.len().saturating_sub(8));
            tail.extend(&piece[..length]);
        }
        false
    };
    assert!(stalled.iter_mut().any(is_cut_short));
}

/// Has so many clients ask at once, and read nothing.
fn ask_and_stall(server: &Served, path: &str, clients: usize) -> Vec<TcpStream> {
    let ask = |_| {
        let mut socket = TcpStream::connect(&server.1).unwrap();
        write!(socket, "GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
        socket.set_nonblocking(true).map(|()| socket).unwrap()
    };
    Vec::from_iter((0..clients).map(ask))
}

#[test]
fn replies_that_nobody_reads_stay_within_memory() {
    let mut site = Site::embedded();
    let servers = serve(&mut site, "256MiB", &[]);
    let uploader = Uploader::new(site.client(), "open");
    uploader.begin(&TraceHeader { ranks: 1, ..TraceHeader::default() }).unwrap();
    uploader.chunk(Chunk { rank: RankId(0), number: 0, bytes: vec![7; 15 << 20].into() }).unwrap();
    uploader.flush().unwrap();
    let path = format!("/v1/uploads/{}/chunks/0/0", site.json("traces open")["id"]);
    let stalled = ask_and_stall(&servers[0], &path, 40);
    // Two fit at once, so this takes one that is cut off.
    let answered = || stalled.iter().filter(|it| it.peek(&mut [0]).is_ok()).count();
    eventually("a third reply begins", || answered() > 2);
    site.json("generate ring --name t --ranks 4 --steps 3");
    assert!(peak_mib(&servers) < 256, "{} MiB", peak_mib(&servers));
    drop(stalled);
    let mut bytes = Vec::new();
    site.client().download(&path, &(), &mut bytes).unwrap();
    assert!(bytes == vec![7; 15 << 20]);
}

/// The most that any of them has held, in MiB.
fn peak_mib(servers: &[Served]) -> u64 {
    let peak = |server: &Served| {
        let status = std::fs::read_to_string(format!("/proc/{}/status", server.0.id())).unwrap();
        let mut words = status.split_whitespace().skip_while(|word| *word != "VmHWM:");
        words.nth(1).unwrap().parse::<u64>().unwrap() >> 10
    };
    servers.iter().map(peak).max().unwrap()
}

#[test]
fn variants_stay_within_memory_or_are_refused_with_figures() {
    let mut site = Site::embedded();
    let servers = serve(&mut site, "400MiB", &[]);
    site.json("generate ring --name t --ranks 8 --steps 3");
    let detours = String::from_iter((0..20_000).map(|at| format!("{},10000\n", at * 100_000)));
    std::fs::write(site.path("detours"), detours).unwrap();
    assert_eq!(site.json("run t --jitter file=detours --seeds 256")["spread"][0]["seeds"], 256);
    let periods = Vec::from_iter((2..258).map(|seconds| format!("{seconds}s"))).join(",");
    let sweep = format!("run t --jitter file=detours --sweep jitter.period={periods}");
    assert_eq!(failure(&site, &sweep)["refusal"]["limit"], 272 << 20);

    site.json("generate ring --name long --ranks 2 --steps 50000");
    assert_eq!(site.json("run long --jitter share=2% --seeds 48")["spread"][0]["seeds"], 48);
    let refusal = failure(&site, "run long --jitter share=2% --seeds 256")["refusal"].take();
    assert_eq!(refusal["limit"], 272 << 20);
    assert!(peak_mib(&servers) <= 400, "{} MiB", peak_mib(&servers));
}

#[test]
fn a_balance_of_many_regions_stays_within_memory() {
    let mut site = Site::embedded();
    let servers = serve(&mut site, "400MiB", &[]);
    let mut table = "rank,node,step,op,region,start_ns,end_ns,comm,bytes\n".to_owned();
    for (rank, step) in (0..16).flat_map(|rank| (0..12_000).map(move |step| (rank, step))) {
        let (start_ns, done_ns) = (step * 10_000, step * 10_000 + 5000 + rank * 100);
        table += &format!("{rank},0,{step},compute,turn_{step},{start_ns},{done_ns},,\n");
        table +=
            &format!("{rank},0,{step},allreduce,turn_{step},{done_ns},{},0,8\n", start_ns + 10_000);
    }
    std::fs::write(site.path("t.csv"), table).unwrap();
    site.json("import t.csv --name t");
    assert_eq!(site.json("run t --balance step=0..")["step_times"]["median_ns"], 9250);
    assert!(peak_mib(&servers) <= 400, "{} MiB", peak_mib(&servers));
}

#[test]
fn advice_leaves_out_only_the_change_that_no_server_has_room_for() {
    let mut site = Site::embedded();
    let _servers = serve(&mut site, "96MiB", &[]);
    site.json("generate ocean --name t --ranks 128 --steps 2500");
    let advice = site.json("advise t");
    assert!(advice["notes"].to_string().contains("--memory"), "{advice}");
    assert!(advice["answer"].as_str().unwrap().contains("lack the room"), "{advice}");
}

#[test]
fn a_question_reserves_memory_for_each_region() {
    let mut site = Site::embedded();
    let _servers = serve(&mut site, "32MiB", &[]);
    let mut table = "rank,node,step,op,region,start_ns,end_ns\n".to_owned();
    for at in 0..4000 {
        table += &format!("0,0,{},compute,f{at},{},{}\n", at / 1000, at * 10, at * 10 + 10);
    }
    std::fs::write(site.path("t.csv"), table).unwrap();
    site.json("import t.csv --name t");
    let error = failure(&site, "diagnose t");
    assert!(error["refusal"]["request"].as_u64() > Some(16 << 20), "{error}");
}

#[test]
fn no_question_is_refused_for_regions_that_are_rare_or_bars_that_it_does_not_draw() {
    let mut site = Site::embedded();
    let _servers = serve(&mut site, "256MiB", &[]);
    let mut table = "rank,node,step,op,region,start_ns,end_ns\n".to_owned();
    for at in 0..200_000 {
        let (step, region) = (at / 5000, if at < 6000 { at } else { at % 5 });
        table += &format!("0,0,{step},compute,f{region},{},{}\n", at * 10, at * 10 + 10);
    }
    std::fs::write(site.path("t.csv"), table).unwrap();
    site.json("import t.csv --name t");
    assert_eq!(site.json("why t --step 30")["step"], 30);

    site.json("generate solver --name wide --ranks 64 --steps 6");
    let ranks = Vec::from_iter((0..64).map(|rank| rank.to_string())).join(",");
    let path =
        format!("/v1/runs/wide/timelines?ranks={ranks}&from_ns=0&to_ns=1000000&columns=4000");
    site.client().get::<Value>(&path, &()).unwrap();
}

#[test]
fn a_small_server_has_a_larger_one_do_what_it_has_no_room_for() {
    let mut site = Site::embedded();
    let servers = serve(&mut site, "1GiB", &[]);
    site.json("generate ocean --name t --ranks 2048 --steps 6 --stall rank=5,step=3,for=300ms");
    let line = format!(
        "serve --data small --machine m2 --listen 127.0.0.1:0 --memory 2MiB --join {}",
        servers[0].1
    );
    let mut small = start(&site, &line);
    ready(&mut small);
    site.cluster = Some(json!({ "url": small.1, "token": "" }));
    site.json("run t --costs model");
    site.json("run t --remove-stall step=3");
    site.cluster = Some(json!({ "url": format!("{},{}", small.1, servers[0].1), "token": "" }));
    site.json("export t --steps 3 --ranks 0..3 --output t.csv");
}

#[test]
fn a_small_holder_leaves_changed_graphs_to_the_others() {
    let mut site = Site::embedded();
    let servers = serve(&mut site, "1GiB", &[]);
    let place = "--data small --machine m2 --listen 127.0.0.1:0";
    let mut small = start(&site, &format!("serve {place} --memory 48MiB --join {}", servers[0].1));
    ready(&mut small);
    site.json("generate ocean --name t --ranks 4096 --steps 8");
    for (server, share) in servers.iter().chain([&small]).zip([10, 20, 30]) {
        site.cluster = Some(json!({ "url": server.1, "token": "" }));
        let run = site.json(&format!("run t --overlap share={share}%"))["run"].take();
        site.json(&format!("why {} --step 3", run.as_str().unwrap()));
    }
}

#[test]
fn many_questions_about_a_small_trace_stay_within_memory() {
    let mut site = Site::embedded();
    let servers = serve(&mut site, "512MiB", &[]);
    site.json("generate split-uncut --name t --ranks 256 --steps 10");
    let runs = (0..12).map(|seed| site.json(&format!("run t --jitter share=2% --seed {seed}")));
    std::thread::scope(|scope| {
        for run in Vec::from_iter(runs) {
            let site = &site;
            scope.spawn(move || site.json(&format!("waits {}", run["run"].as_str().unwrap())));
        }
    });
    assert!(peak_mib(&servers) <= 512, "{} MiB", peak_mib(&servers));
}

#[test]
fn calls_of_many_messages_are_built_within_memory() {
    let mut site = Site::embedded();
    let servers = serve(&mut site, "400MiB", &[]);
    let mut table = "rank,node,step,op,start_ns,end_ns,request\n".to_owned();
    for rank in 0..2 {
        let part = |n: usize| {
            format!(
                "{}:peer={}:tag={}:bytes=8:request={n}",
                ["recv", "send"][n / 100],
                1 - rank,
                n % 100
            )
        };
        let started = Vec::from_iter((0..200).map(part)).join(" ");
        let waited = Vec::from_iter((0..200).map(|n| n.to_string())).join(" ");
        for (step, ns) in (1..=8000_u64).map(|step| (step, step * 100_000)) {
            table += &format!("{rank},{rank},{step},start,{ns},{},{started}\n", ns + 50_000);
            table +=
                &format!("{rank},{rank},{step},wait,{},{},{waited}\n", ns + 50_000, ns + 90_000);
        }
    }
    std::fs::write(site.path("t.csv"), table).unwrap();
    assert_eq!(site.json("import t.csv --name t")["health"]["messages"], 1_600_000);
    assert!(peak_mib(&servers) <= 400, "{} MiB", peak_mib(&servers));
}

#[test]
fn runs_go_around_a_server_whose_disk_hangs_and_it_returns_with_its_disk() {
    let mut site = Site::embedded();
    let servers = serve(&mut site, "1GiB", &[]);
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/hung_disk.c");
    let mut compile = std::process::Command::new("cc");
    compile.args(["-shared", "-fPIC", source, "-ldl", "-o"]).arg(site.path("hung.so"));
    assert!(compile.status().unwrap().success());
    let line = format!("serve --data s2 --machine m2 --listen 127.0.0.1:0 --join {}", servers[0].1);
    let mut hanging = start_with(&site, &line, "./hung.so");
    ready(&mut hanging);
    site.json("generate split --name t --ranks 256 --steps 4");
    let run = "run t --jitter share=2% --partitions 3 --fresh";
    let digest = site.json(run)["digest"].take();

    std::fs::write(site.path("hung"), "").unwrap();
    let mut going = site.command(run).stdout(Stdio::null()).spawn().unwrap();
    eventually("the run has ended", || going.try_wait().unwrap().is_some());
    assert!(going.wait().unwrap().success());
    let up = || {
        let status = site.command("--json cluster status").output().unwrap().stdout;
        let status: Value = serde_json::from_slice(&status).unwrap();
        status["servers"].as_array().map(|all| all.iter().filter(|it| it["alive"] == true).count())
    };
    eventually("the server is down", || up() == Some(2));
    assert_eq!(site.json(run)["digest"], digest);
    std::fs::remove_file(site.path("hung")).unwrap();
    eventually("the server is up again", || up() == Some(3));
    assert_eq!(site.json(run)["digest"], digest);
}

#[test]
fn a_calibration_stops_when_its_client_leaves() {
    let mut site = Site::embedded();
    let servers = serve(&mut site, "1GiB", &[]);
    site.json("generate split --name t --ranks 4096 --steps 2");
    let is_calibrating = || {
        let threads = std::fs::read_dir(format!("/proc/{}/task", servers[0].0.id())).unwrap();
        let name =
            |thread: std::fs::DirEntry| std::fs::read_to_string(thread.path().join("comm")).ok();
        threads.flatten().filter_map(name).any(|name| name.starts_with("calibration"))
    };
    // A calibration that ends is kept, so the next client finds one going only if this one's stopped.
    for _ in 0..2 {
        let mut client = site.command("run t --costs model").stdout(Stdio::null()).spawn().unwrap();
        while !is_calibrating() {
            assert!(client.try_wait().unwrap().is_none(), "it was calibrated for nobody");
            std::thread::sleep(Duration::from_millis(5));
        }
        client.kill().unwrap();
        client.wait().unwrap();
        eventually("the calibration has ended", || !is_calibrating());
    }
}

#[test]
fn receives_that_are_posted_far_ahead_count_towards_a_builds_memory() {
    let mut site = Site::embedded();
    let _servers = serve(&mut site, "32MiB", &[]);
    write_receives_far_ahead(&site, 1, 60_000);
    let error = failure(&site, "import t.csv --name t");
    assert_eq!(error["refusal"]["limit"], 16 << 20, "{error}");
}

#[test]
fn they_count_towards_a_runs_memory_too() {
    let mut site = Site::embedded();
    let servers = serve(&mut site, "1GiB", &[]);
    write_receives_far_ahead(&site, 1, 60_000);
    site.json("import t.csv --name t");
    let _servers = serve(&mut site, "2MiB", &addresses(servers));
    let error = failure(&site, "run t --jitter share=2%");
    assert!(error["refusal"]["request"].as_u64() > Some(3 << 20), "{error}");
}

#[test]
fn and_towards_a_questions() {
    let mut site = Site::embedded();
    let servers = serve(&mut site, "1GiB", &[]);
    write_receives_far_ahead(&site, 1, 60_000);
    site.json("import t.csv --name t");
    let _servers = serve(&mut site, "16MiB", &addresses(servers));
    let error = failure(&site, "waits t");
    assert!(error["refusal"]["request"].as_u64() > Some(16 << 20), "{error}");
}

#[test]
fn a_build_stops_once_more_of_them_are_open_than_fit() {
    let mut site = Site::embedded();
    let _servers = serve(&mut site, "256MiB", &[]);
    write_receives_far_ahead(&site, 5, 100_000);
    let error = failure(&site, "import t.csv --name t");
    assert_eq!(error["refusal"]["limit"], 128 << 20, "{error}");
}

fn write_receives_far_ahead(site: &Site, pairs: u32, open: u64) {
    let mut table = "rank,node,step,op,start_ns,end_ns,peer,tag,bytes,request\n".to_owned();
    for (from, to) in (0..pairs).map(|pair| (2 * pair, 2 * pair + 1)) {
        for at in 0..open {
            let start = (open + at) * 10;
            table += &format!("{from},0,1,send,{start},{},{to},0,4,\n", start + 5);
        }
        for at in 0..open {
            table += &format!("{to},0,1,irecv,{},{},{from},0,4,{at}\n", at * 10, at * 10 + 5);
        }
        let all = Vec::from_iter((0..open).map(|at| at.to_string())).join(" ");
        table += &format!("{to},0,1,wait,{},{},,,,{all}\n", open * 10, open * 21);
    }
    std::fs::write(site.path("t.csv"), table).unwrap();
}

#[test]
fn a_question_goes_to_a_server_with_the_room_although_that_holds_no_tiles() {
    let mut site = Site::embedded();
    let servers = serve(&mut site, "1GiB", &[]);
    site.json("generate ocean --name t --ranks 2048 --steps 3");
    let servers = serve(&mut site, "2MiB", &addresses(servers));
    let line = "serve --data large --machine m2 --listen 127.0.0.1:0 --memory 1GiB --join";
    let mut large = start(&site, &format!("{line} {}", servers[0].1));
    ready(&mut large);
    assert_eq!(site.json("why t --step 1")["step"], 1);
}

#[test]
fn long_lists_take_turns_and_one_that_cannot_fit_is_refused_with_figures() {
    let mut site = Site::embedded();
    let servers = serve(&mut site, "256MiB", &[]);
    site.json("generate ring --name t --ranks 2 --steps 50000");
    site.json("generate ring --name wide --ranks 512 --steps 3");
    std::thread::scope(|scope| {
        for question in ["steps", "compare"].repeat(3) {
            let site = &site;
            scope.spawn(move || {
                let answer = site.json(&format!("{question} t"));
                assert_eq!(answer["steps"].as_array().unwrap().len(), 50_000);
            });
        }
    });
    let servers = serve(&mut site, "32MiB", &addresses(servers));
    let error = failure(&site, "compare t");
    assert!(error["cause"].as_str().unwrap().starts_with("this answer needs"), "{error}");
    assert_eq!(error["refusal"]["limit"], 16 << 20);
    let _servers = serve(&mut site, "16MiB", &addresses(servers));
    let timelines =
        format!("t/timelines?from_ns=0&to_ns=9&columns=4000&ranks={}", ["0"; 8].join(","));
    for path in ["t/step-chart", "wide/heat-map?rows=512&columns=1024", &timelines] {
        let error = site.client().get::<Value>(&format!("/v1/runs/{path}"), &()).unwrap_err();
        assert!(error.cause.starts_with("this answer needs"), "{path}: {error}");
    }
}

#[test]
fn watch_names_the_memory_that_the_reports_of_a_wide_job_need() {
    let mut site = Site::embedded();
    let _servers = serve(&mut site, "256MiB", &[]);
    let header = json!({ "ranks": 262_144, "source": "script", "partial": false });
    site.client().post::<Value>("/v1/uploads", &json!({ "name": "t", "header": header })).unwrap();
    eventually("the status has the refusal", || {
        let status: Value = site.client().get("/v1/traces/t/watch", &()).unwrap();
        status.to_string().contains("needs 256 MiB of memory")
    });
}

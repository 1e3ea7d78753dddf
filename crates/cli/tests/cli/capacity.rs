//! Servers with too little memory, jobs that kill them, and clients that stop reading.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Child, Stdio};
use std::time::Duration;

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
    let mut command = site.command(&format!("--json {line} --threads 1"));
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
    let line = |index: usize| {
        let listen = old.get(index).map_or("127.0.0.1:0", String::as_str);
        format!("serve --data s{index} --machine m{index} --listen {listen} --memory {memory}")
    };
    let mut servers = vec![start(site, &format!("{} --new-cluster", line(0)))];
    if old.is_empty() {
        ready(&mut servers[0]);
    }
    let first = old.first().unwrap_or(&servers[0].1);
    servers.push(start(site, &format!("{} --join {first}", line(1))));
    servers.iter_mut().filter(|it| it.1.is_empty()).for_each(ready);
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
    let settings = std::fs::read(format!("/proc/{}/environ", servers[0].0.id())).unwrap();
    assert!(String::from_utf8_lossy(&settings).contains("MIMALLOC_PURGE_DELAY=30"));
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

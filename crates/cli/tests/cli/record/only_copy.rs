//! A spool's file goes only when a sealed trace holds it.

use std::fs;
use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};

use ripplecast_agent::spool::{self, Spool};
use ripplecast_api::{Client, ClientConfig};
use rustix::process::Signal;
use serde_json::Value;

use super::{PROGRAMS, build, compile, script};
use crate::support::{Site, eventually, free_address, int, succeeded};

const OFFLINE: &str = "RIPPLECAST_URL= RIPPLECAST_PROLOG_URL=";
const COLLECT: &str = "--json slurm collect --spools spools --idle 0s";

pub struct Server(pub Child);

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

pub fn site(servers: usize) -> Option<Site> {
    let site = if servers == 0 { Site::embedded() } else { Site::cluster(servers) };
    let library = ["-shared", "-fPIC", &format!("{PROGRAMS}/faulty.c"), "-o", "faulty.so"];
    (build(&site, "mpich", "steps") && compile(&site, "/usr/bin/cc", &library)).then_some(site)
}

/// Starts a line of a job script, with the variables that the prolog gives it.
pub fn start(site: &Site, line: &str) -> Child {
    let (ours, lines) = (site.command(""), site.text("slurm prolog --spools spools"));
    let mut shell = Command::new("sh");
    shell.envs(ours.get_envs().filter_map(|(name, value)| Some((name, value?))));
    shell.envs(lines.lines().filter_map(|line| line.strip_prefix("export ")?.split_once('=')));
    shell.env("SLURM_JOB_ID", "7").args(["-c", line]).current_dir(site.path(""));
    shell.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap()
}

/// Its warnings.
pub fn finish(site: &Site, job: Child) -> String {
    fs::write(site.path("go-on"), []).unwrap();
    let ended = job.wait_with_output().unwrap();
    let said = String::from_utf8_lossy(&ended.stderr).into_owned();
    assert!(ended.status.success(), "{said}");
    said
}

pub fn with_fault(site: &Site, fault: &str, line: &str) -> Output {
    let mut command = site.command(line);
    command.env("LD_PRELOAD", site.path("faulty.so")).env("FAULT", fault);
    command.env("PATH", format!("{}:/usr/bin:/bin", site.path("").display())).output().unwrap()
}

fn recordings(site: &Site) -> Vec<PathBuf> {
    let root = site.path(&format!("spools/{}", rustix::process::geteuid().as_raw()));
    let spools = spool::slurm::spools(&root).unwrap();
    spools.iter().flat_map(|spool| spool::recordings(spool).unwrap()).collect()
}

/// `collect` leaves a spool whose agents have yet to end.
pub fn wait_for_agents(site: &Site) {
    let folder = site.path("").canonicalize().unwrap();
    let own =
        ["SPOOL", "SPOOL_ROOT"].map(|name| format!("RIPPLECAST_{name}={}/", folder.display()));
    let is_agent = |process: fs::DirEntry| {
        let variables = fs::read(process.path().join("environ")).unwrap_or_default();
        own.iter().any(|setting| String::from_utf8_lossy(&variables).contains(setting))
    };
    let is_written =
        |folder: &PathBuf| Spool::open(folder).unwrap().is_being_written().unwrap() == Some(true);
    eventually("the agents end", || {
        !fs::read_dir("/proc").unwrap().flatten().any(is_agent)
            && !recordings(site).iter().any(is_written)
    });
}

fn collect_all(site: &Site) {
    wait_for_agents(site);
    site.text(COLLECT);
    assert_eq!(recordings(site), Vec::<PathBuf>::new());
}

fn ready_traces(site: &Site) -> Vec<Value> {
    for trace in site.client().traces().unwrap().traces {
        site.text(&format!("wait {}", trace.trace));
    }
    site.json("traces")["traces"].as_array().unwrap().clone()
}

/// How many chunks of rank 0 the only trace has.
pub fn chunks(site: &Site) -> usize {
    let client = site.client();
    let Some(trace) = client.traces().unwrap().traces.pop() else { return 0 };
    let path = |number| format!("/v1/uploads/{}/chunks/0/{number}", trace.id);
    (0u32..).take_while(|&number| client.get_bytes(&path(number), &()).is_ok()).count()
}

#[test]
fn short_launches_that_share_a_spool_each_have_a_trace() {
    let Some(site) = site(2) else { return };
    finish(&site, start(&site, "seq 3 32 | xargs -P 6 -L 1 ./steps"));
    collect_all(&site);
    let mut steps = Vec::from_iter(ready_traces(&site).iter().map(|trace| int(&trace["steps"])));
    steps.sort_unstable();
    assert_eq!(steps, Vec::from_iter(3..=32));
}

#[test]
fn a_ready_trace_of_the_same_recording_is_no_proof_unless_it_has_every_chunk() {
    let Some(site) = site(2) else { return };
    finish(&site, start(&site, &format!("{OFFLINE} SLURM_STEP_ID=0 ./steps 1500")));
    let file = recordings(&site)[0].join("rank-0.spool");
    let whole = fs::read(&file).unwrap();
    fs::create_dir(site.path("start")).unwrap();
    fs::write(site.path("start/rank-0.spool"), &whole[..whole.len() - 1]).unwrap();
    site.text("import start --name slurm-7.0 --partial");
    assert!(site.error(COLLECT).contains("has not confirmed"));
    assert_eq!(fs::read(file).unwrap(), whole);
}

#[test]
fn collect_keeps_the_steps_that_the_job_chose() {
    let Some(site) = site(2) else { return };
    finish(
        &site,
        start(&site, &format!("{OFFLINE} RIPPLECAST_STEP_COUNT=10 mpirun.mpich -n 2 ./steps 40")),
    );
    collect_all(&site);
    assert_eq!(ready_traces(&site)[0]["steps"], 10);
}

#[test]
fn a_prolog_leaves_the_jobs_own_commands_their_cluster() {
    let Some(site) = site(2) else { return };
    let lines = site.text("slurm prolog --spools spools");
    assert!(
        !ripplecast_agent::variable::CLUSTER.iter().any(|name| lines.contains(name)),
        "{lines}"
    );
    let own = format!("RIPPLECAST_URL={} RIPPLECAST_TOKEN=own", free_address());
    let job = start(&site, &format!("{own} mpirun.mpich -n 2 ./steps 9 pause"));
    eventually("it uploads to the prolog's cluster", || chunks(&site) > 0);
    finish(&site, job);
}

#[test]
fn a_launch_with_an_unrecorded_rank_keeps_its_spool_for_a_partial_trace() {
    let Some(site) = site(2) else { return };
    finish(&site, start(&site, "mpirun.mpich -n 2 ./steps 9 : -n 1 env -u LD_PRELOAD ./steps 9"));
    assert_eq!(Spool::open(&recordings(&site)[0]).unwrap().ranks().len(), 2);
    collect_all(&site);
    assert!(ready_traces(&site)[0]["partial"].is_string());
}

#[test]
fn a_failed_last_upload_warns_and_is_collected_into_the_jobs_own_cluster() {
    let Some(mut site) = site(2) else { return };
    let job = start(&site, "mpirun.mpich -n 2 ./steps 12 pause");
    eventually("it uploads", || chunks(&site) > 0);
    (0..2).for_each(|server| site.signal(server, Signal::KILL));
    let said = finish(&site, job);
    assert!(said.contains("slurm collect") || said.contains("may be cut off"), "{said}");
    site.up(2);
    wait_for_agents(&site);
    succeeded(COLLECT, site.command(COLLECT).env_remove("RIPPLECAST_URL").output().unwrap());
    assert_eq!(recordings(&site), Vec::<PathBuf>::new());
    assert!(!site.path("home").exists());
    assert_eq!(ready_traces(&site)[0]["steps"], 12);
}

#[test]
fn a_job_sends_a_restored_cluster_what_the_backup_lacks() {
    let (Some(mut site), address) = (site(0), free_address()) else { return };
    site.cluster = Some(serde_json::json!({ "url": format!("http://{address}"), "token": "" }));
    let serve = |data: &str| {
        let mut command = site.command(&format!("serve --alone --data {data} --listen {address}"));
        let server = Server(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
        eventually("it serves", || site.client().traces().is_ok());
        server
    };
    let first = serve("first");
    let job = start(&site, "mpirun.mpich -n 2 ./steps 12 pause");
    eventually("it uploads", || chunks(&site) > 0);
    site.text("backup backups");
    let saved = chunks(&site);
    eventually("it has gone on", || chunks(&site) > saved + 1);
    drop(first);
    // Elsewhere, so that the job cannot open a trace on it first.
    let elsewhere = free_address();
    let mut command = site.command(&format!("serve --alone --data second --listen {elsewhere}"));
    let empty = Server(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    let there = |line| site.command(line).env("RIPPLECAST_URL", &elsewhere).output().unwrap();
    eventually("it serves", || there("traces").status.success());
    succeeded("the restore", there("cluster init --from backups"));
    drop(empty);
    let _second = serve("second");
    eventually("the gap is filled", || chunks(&site) > saved + 1);
    finish(&site, job);
    collect_all(&site);
    assert_eq!(ready_traces(&site)[0]["steps"], 12);
}

#[test]
fn collect_leaves_a_running_job_whatever_its_file_system_cannot_tell() {
    let Some(site) = site(2) else { return };
    let job = start(&site, "mpirun.mpich -n 2 ./steps 12 pause");
    eventually("it uploads", || chunks(&site) > 0);
    let running = recordings(&site);
    for (queue, succeeds) in [("echo 7", true), ("exit 1", false)] {
        script(&site, "squeue", queue);
        assert_eq!(with_fault(&site, "locks", COLLECT).status.success(), succeeds);
        assert_eq!(recordings(&site), running);
    }
    let later = running[0].with_file_name("slurm-8.0/job-2");
    fs::create_dir_all(&later).unwrap();
    fs::copy(running[0].join("rank-0.spool"), later.join("rank-0.spool")).unwrap();
    assert!(!with_fault(&site, "stat", COLLECT).status.success());
    assert!(later.join("rank-0.spool").exists());
    finish(&site, job);
}

#[test]
fn a_spool_is_refused_from_when_another_job_is_given_it() {
    let site = Site::embedded();
    script(&site, "job", "touch begun; until [ -e go-on -o ! -e job ]; do sleep 0.05; done");
    let mut first = site.command("record --name a --offline --spool s -- ./job");
    let mut first = first.stderr(Stdio::null()).spawn().unwrap();
    eventually("its job runs", || site.path("begun").exists());
    for name in ["a", "b"] {
        assert!(site.error(&format!("record --name {name} --spool s --env")).contains("reserved"));
    }
    fs::write(site.path("go-on"), []).unwrap();
    first.wait().unwrap();
    (0..2).for_each(|_| drop(site.text("record --name b --offline --spool s --env")));
    assert!(site.error("record --name c --spool s --env").contains("reserved"));
}

#[test]
fn any_rank_that_cannot_upload_says_so() {
    let Some(site) = site(0) else { return };
    // It has no certificate for that.
    let unusable = format!("env RIPPLECAST_PROLOG_URL=https://{}", free_address());
    let said = finish(
        &site,
        start(&site, &format!("mpirun.mpich -n 1 ./steps 9 : -n 1 {unusable} ./steps 9")),
    );
    assert!(said.contains("goes to the spool for now"), "{said}");
}

#[test]
fn a_jobs_token_goes_to_the_prologs_cluster_only_if_that_is_the_jobs_under_another_name() {
    let (Some(site), address) = (site(0), free_address()) else { return };
    let (host, _) = address.split_once(':').unwrap();
    site.text(&format!("access setup --dir keys --hosts {host}"));
    let mut serve =
        site.command(&format!("serve --alone --data data --access keys --listen {address}"));
    let _server = Server(serve.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    let token = fs::read_to_string(site.path("keys/admin.token")).unwrap().trim().to_owned();
    let config = ClientConfig::new(format!("https://{address}"), Some(token.clone()));
    let client =
        Client::new(&ClientConfig { ca_file: Some(site.path("keys/ca.pem")), ..config }).unwrap();
    eventually("it serves", || client.traces().is_ok());
    let relay = TcpListener::bind((host, 0)).unwrap();
    let (alias, target) = (relay.local_addr().unwrap().to_string(), address.clone());
    std::thread::spawn(move || {
        for near in relay.incoming().flatten() {
            let far = TcpStream::connect(&target).unwrap();
            for ends in [[&near, &far], [&far, &near]] {
                let [mut from, mut to] = ends.map(|end| end.try_clone().unwrap());
                std::thread::spawn(move || std::io::copy(&mut from, &mut to));
            }
        }
    });
    let job = |own: &str| {
        let settings = format!(
            "RIPPLECAST_PROLOG_URL=https://{address} RIPPLECAST_URL=https://{own} RIPPLECAST_TOKEN={token}"
        );
        start(
            &site,
            &format!("{settings} RIPPLECAST_CA=keys/ca.pem mpirun.mpich -n 2 ./steps 9 pause"),
        )
    };
    let running = job(&alias);
    eventually("it uploads", || client.traces().unwrap().traces.len() == 1);
    finish(&site, running);
    finish(&site, job(&free_address()));
    wait_for_agents(&site);
    assert_eq!(client.traces().unwrap().traces.len(), 1);
}

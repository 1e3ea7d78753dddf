//! Real servers on folders that are new, copied, renamed or missing their volume.

use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use ripplecast_api::{Client, ClientConfig, ServerState};
use serde_json::{Value, json};

use crate::accidents::copy;
use crate::support::{Site, eventually, free_address, succeeded};

const GENERATE: &str = "generate ring --ranks 8 --steps 3 --name";

/// Servers without a secret, in the folders `s0`, `s1` and so on. Each is told of the first three.
struct Servers {
    site: Site,
    addresses: Vec<String>,
    running: Vec<Option<Child>>,
}

impl Servers {
    fn new() -> Self {
        let (mut site, addresses) = (Site::embedded(), [(); 4].map(|()| free_address()).to_vec());
        site.cluster = Some(json!({ "url": addresses[..3].join(","), "token": "" }));
        Self { site, addresses, running: [(); 4].map(|()| None).into() }
    }

    fn founded() -> Self {
        let mut servers = Self::new();
        (0..3).for_each(|index| servers.start(index));
        servers.site.json("cluster init");
        servers
    }

    fn line(&self, index: usize) -> String {
        let (listen, join) = (&self.addresses[index], self.addresses[..3].join(","));
        format!(
            "serve --data s{index}/data --machine m{index} --listen {listen} --join {join} --threads 1"
        )
    }

    fn start(&mut self, index: usize) {
        self.spawn(index, self.site.command(&self.line(index)));
    }

    fn spawn(&mut self, index: usize, mut command: Command) {
        self.kill(index);
        self.running[index] =
            Some(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    }

    fn kill(&mut self, index: usize) {
        if let Some(mut server) = self.running[index].take() {
            server.kill().and_then(|()| server.wait()).unwrap();
        }
    }

    fn client(&self, index: usize) -> Client {
        Client::new(&ClientConfig::new(&self.addresses[index], None)).unwrap()
    }

    fn await_state(&self, index: usize, holds: impl Fn(&ServerState) -> bool) -> ServerState {
        let (client, mut state) = (self.client(index), None);
        eventually("a server is in the expected state", || {
            state = client.server_state(&self.addresses[index]).ok();
            state.as_ref().is_some_and(&holds)
        });
        state.unwrap()
    }

    fn await_ready(&self, index: usize) -> ServerState {
        self.await_state(index, |state| state.waiting.is_none())
    }
}

impl Drop for Servers {
    fn drop(&mut self) {
        (0..self.running.len()).for_each(|index| self.kill(index));
    }
}

#[test]
fn empty_servers_say_what_they_wait_for_and_are_founded_once() {
    let mut servers = Servers::new();
    (0..3).for_each(|index| servers.start(index));
    servers.await_state(0, |state| state.cluster.is_none());
    assert!(servers.site.error("traces").contains("cluster init"));
    assert!(servers.site.error("cluster recover").contains("cluster init"));
    assert!(servers.site.error("cluster init 127.0.0.1:").contains("HOST:PORT"));
    let founded = servers.site.json(&format!("cluster init {}", servers.addresses[..2].join(" ")));
    assert_eq!(json!(servers.await_ready(2).cluster), founded["cluster"]);
    assert!(servers.site.error("cluster init").contains("already belongs"));
    servers.site.json(&format!("{GENERATE} t"));
}

#[test]
fn a_server_that_runs_alone_needs_no_founding_and_takes_no_peers() {
    let mut servers = Servers::new();
    let line = format!("serve --data s0/data --listen {} --alone", servers.addresses[0]);
    for name in ["first", "second"] {
        servers.spawn(0, servers.site.command(&line));
        servers.await_ready(0);
        servers.site.json(&format!("{GENERATE} {name}"));
    }
    servers.start(1);
    let addresses = format!("{},{}", servers.addresses[1], servers.addresses[0]);
    servers.await_state(1, |_| true);
    assert!(servers.site.error(&format!("cluster init {addresses}")).contains("runs alone"));

    // It grows into a cluster.
    servers.start(0);
    servers.await_state(0, |state| state.needs_recovery);
    servers.site.json("cluster recover");
    assert_eq!(servers.site.json("traces")["traces"].as_array().unwrap().len(), 2);
    servers.site.json(&format!("{GENERATE} third"));
}

/// Copying over a file keeps its inode, and leaves the later packs.
#[test]
fn a_backup_that_is_copied_over_the_folders_waits_and_then_keeps_every_acknowledged_chunk() {
    let mut servers = Servers::founded();
    let header = json!({ "name": "open", "header": { "ranks": 2, "source": "", "partial": true } });
    let trace: Value = servers.client(0).post("/v1/uploads", &header).unwrap();
    let send = |servers: &Servers, bytes: &[u8; 5]| {
        let batch = [&b"RCU1C\0\0\0\0\0\0\0\0\x05\0\0\0"[..], bytes].concat();
        let path = format!("/v1/uploads/{}/chunks", trace["id"]);
        servers.client(0).post_bytes(&path, batch.into()).map(drop).map_err(|it| it.kind)
    };
    let restart = |servers: &mut Servers, from: &str, to: &str| {
        (0..3).for_each(|index| servers.kill(index));
        for index in 0..3 {
            copy(
                &servers.site.path(&format!("{from}{index}/.")),
                &servers.site.path(&format!("{to}{index}")),
            );
            servers.start(index);
        }
    };
    restart(&mut servers, "s", "backup");
    (0..3).for_each(|index| drop(servers.await_ready(index)));
    send(&servers, b"later").unwrap();
    restart(&mut servers, "backup", "s");
    (0..3).for_each(|index| drop(servers.await_state(index, |state| state.needs_recovery)));
    let refusal = servers.client(0).with_patience(Duration::ZERO).traces().unwrap_err();
    assert!(refusal.cure.unwrap().contains("cluster recover"));
    servers.site.json("cluster recover");
    assert_eq!(send(&servers, b"other"), Err(ripplecast_api::ErrorKind::Conflict));
    assert_eq!(send(&servers, b"later"), Ok(()));
}

#[test]
fn a_moved_folder_joins_as_a_new_server_unless_it_keeps_its_name() {
    let mut servers = Servers::founded();
    servers.site.json(&format!("{GENERATE} t"));
    let old = servers.await_ready(2);
    servers.kill(2);
    std::fs::rename(servers.site.path("s2"), servers.site.path("s3")).unwrap();
    let mut named = servers.site.command(&servers.line(3));
    named.args(["--name", &old.name]);
    servers.spawn(3, named);
    assert_eq!(servers.await_ready(3).server, old.server);
    servers.start(3);
    assert_ne!(servers.await_ready(3).server, old.server);
    assert!(servers.site.path("s3/data/store/packs").read_dir().unwrap().next().is_some());
}

#[test]
fn a_server_whose_volume_is_not_mounted_waits_outside() {
    if !Command::new("unshare").args(["-rm", "true"]).status().is_ok_and(|it| it.success()) {
        assert!(std::env::var("CI").as_deref() != Ok("true"), "there are no user namespaces");
        return eprintln!("skipped: there are no user namespaces");
    }
    let mut servers = Servers::founded();
    std::fs::create_dir(servers.site.path("s3")).unwrap();
    let on_a_new_volume = |servers: &mut Servers| {
        let mut command = Command::new("unshare");
        command.args(["-rm", "sh", "-c", "mount -t tmpfs none s3 && exec \"$@\"", "-"]);
        command.arg(env!("CARGO_BIN_EXE_ripplecast")).args(servers.line(3).split(' '));
        command.current_dir(servers.site.path(""));
        servers.spawn(3, command);
        servers.await_ready(3)
    };
    on_a_new_volume(&mut servers);
    servers.start(3);
    let is_held = |it: &ripplecast_api::ApiError| it.cause.contains("s3, which is not mounted");
    let bare = servers.await_state(3, |state| state.waiting.as_ref().is_some_and(is_held));
    assert!(servers.client(0).status().unwrap().servers.iter().all(|it| it.id != bare.server));
    on_a_new_volume(&mut servers);
}

#[test]
fn a_home_that_is_rolled_back_in_place_gives_no_lost_runs_name_to_another() {
    let site = Site::embedded();
    site.json(&format!("{GENERATE} t"));
    copy(&site.path("home"), &site.path("backup"));
    let mut names = vec![site.json("run t --slow-compute by=10%")["run"].take()];
    for by in [20, 30] {
        crate::accidents::files(&site.path("home"))
            .iter()
            .for_each(|it| std::fs::remove_file(it).unwrap());
        copy(&site.path("backup/."), &site.path("home"));
        let name = site.json(&format!("run t --slow-compute by={by}%"))["run"].take();
        assert!(!names.contains(&name), "{name} again");
        names.push(name);
    }
}

#[test]
fn empty_servers_are_founded_from_a_backup_only_if_it_is_whole() {
    let (home, mut servers) = (Site::embedded(), Servers::new());
    home.json(&format!("{GENERATE} t"));
    home.json("backup backups");
    (0..3).for_each(|index| servers.start(index));
    let init = format!("cluster init --from {}", home.path("backups").display());
    std::fs::rename(home.path("backups/bundles"), home.path("away")).unwrap();
    assert!(servers.site.error(&init).contains("incomplete"));
    assert_eq!(servers.await_state(0, |_| true).cluster, None);

    std::fs::rename(home.path("away"), home.path("backups/bundles")).unwrap();
    let (client, is_done) =
        (servers.client(2).with_patience(Duration::ZERO), AtomicBool::new(false));
    let restored = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Relaxed) {
                assert!(client.trace("t").err().is_none_or(|error| error.is_transient()));
            }
        });
        let output = servers.site.command(&format!("--json {init}")).output();
        is_done.store(true, Relaxed);
        succeeded(&init, output.unwrap())
    });
    let restored: Value = serde_json::from_str(&restored).unwrap();
    assert_eq!(restored["cluster"].as_str(), servers.await_ready(1).cluster.as_deref());
    assert_eq!(servers.site.json("steps t"), home.json("steps t"));
}

#[test]
fn a_restore_on_one_server_is_refused_with_the_cure_and_resumes_with_a_second() {
    let (home, mut servers) = (Site::embedded(), Servers::new());
    home.json(&format!("{GENERATE} t"));
    home.json("backup backups");
    let restore =
        format!("cluster init {} --from {}", servers.addresses[0], home.path("backups").display());
    servers.start(0);
    let refusal = servers.site.error(&restore);
    assert!(refusal.contains("--alone"), "{refusal}");
    servers.start(1);
    servers.await_ready(1);
    assert_eq!(servers.site.json(&restore)["traces"], 1);
}

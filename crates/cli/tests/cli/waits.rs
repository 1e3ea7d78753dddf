//! Where the servers that are up cannot tell what was acknowledged, they wait, and name one command.
//!
//! In `crates/store`, `power_loss` and `variants` show that any other answer would be false of some
//! history with the same disks. Here the command that is named is run, and must end the wait.

use std::collections::BTreeMap;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use ripplecast_api::upload::BatchWriter;
use ripplecast_api::{ApiError, Client, ClientConfig, ErrorKind};
use ripplecast_trace::{ChunkHash, RankDeclaration, RankHasher, RankId};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::support::{Site, eventually, int, succeeded};
use crate::uploads::{open, read, upload};

/// Servers that are started and killed one by one.
struct Servers {
    /// First, so that they end before their folders go.
    running: BTreeMap<usize, Running>,
    site: Site,
    /// Each one's address, and its other flags.
    flags: Vec<(String, String)>,
    token: Option<String>,
}

pub struct Running(pub Child);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

impl Servers {
    fn new(count: usize) -> Self {
        let site = Site::cluster(count);
        let cluster = site.cluster.clone().unwrap();
        eventually("all vote", || site.client().status().unwrap().healthy);
        site.json("cluster down --dir cluster");
        let flags = (0..count).map(|index| {
            let address = cluster["servers"][index]["url"].as_str().unwrap().replace("http://", "");
            let data = site.data(index).display().to_string();
            (address, format!("--data {data} --access cluster/access --machine local-{index}"))
        });
        let (flags, token) = (flags.collect(), cluster["token"].as_str().map(String::from));
        let mut servers = Self { running: BTreeMap::new(), site, flags, token };
        servers.start(0..count);
        servers.become_healthy();
        servers
    }

    /// The five folders in which release 0.3.0 left the open trace `t`.
    fn stored(name: &str) -> Self {
        let site = Site::embedded();
        let archive = format!("{}/tests/data/open/{name}.tar.xz", env!("CARGO_MANIFEST_DIR"));
        let tar = Command::new("tar").args(["-xJf", &archive, "-C"]).arg(site.path("")).status();
        assert!(tar.unwrap().success());
        let ports = [(); 5].map(|()| crate::support::free_port());
        let flags = ports.iter().enumerate().map(|(index, port)| {
            let name = crate::upgrade::former_name(&site, "s0/data", &format!("s{index}/data"));
            (
                format!("127.0.0.1:{port}"),
                format!("--data s{index}/data --machine s{index} --name {name}"),
            )
        });
        Self { running: BTreeMap::new(), flags: flags.collect(), site, token: None }
    }

    fn start(&mut self, servers: impl IntoIterator<Item = usize>) {
        let all = Vec::from_iter(self.flags.iter().map(|it| it.0.clone())).join(",");
        for index in servers {
            let (address, flags) = &self.flags[index];
            let line =
                format!("serve --listen {address} --join {all} --threads 1 --memory 1GiB {flags}");
            let child =
                self.site.command(&line).stdout(Stdio::null()).stderr(Stdio::null()).spawn();
            self.running.insert(index, Running(child.unwrap()));
        }
        for index in self.running.keys() {
            let client = self.client().at([format!("http://{}", self.flags[*index].0)]).unwrap();
            let client = client.with_patience(Duration::ZERO);
            eventually("the server is ready", || client.get::<bool>("/readyz", &()).is_ok());
        }
    }

    fn kill(&mut self, servers: impl IntoIterator<Item = usize>) {
        servers.into_iter().for_each(|index| drop(self.running.remove(&index)));
    }

    fn lose_store(&self, index: usize) {
        std::fs::remove_dir_all(self.site.data(index).join("store")).unwrap();
    }

    fn url(&self) -> String {
        Vec::from_iter(self.running.keys().map(|it| format!("http://{}", self.flags[*it].0)))
            .join(",")
    }

    fn client(&self) -> Client {
        Client::new(&ClientConfig::new(self.url(), self.token.clone())).unwrap()
    }

    fn run(&self, line: &str) -> String {
        succeeded(line, self.site.command(line).env("RIPPLECAST_URL", self.url()).output().unwrap())
    }

    fn trace(&self) -> u64 {
        int(&self.client().get::<Value>("/v1/traces/t", &()).unwrap()["id"]) as u64
    }

    fn become_healthy(&self) {
        eventually("nothing is missing", || {
            self.client().status().is_ok_and(|it| it.under_replicated == 0)
        });
    }

    /// The command that the status names, once it does.
    fn cure(&self) -> String {
        let mut cure = None;
        eventually("the status names a cure", || {
            let problems = self.client().status().map_or(Vec::new(), |status| status.problems);
            cure = problems.iter().find_map(|problem| forget_command(problem));
            cure.is_some()
        });
        cure.unwrap()
    }

    /// Checks that `call` gets 503 with the cure that the status names, and runs that.
    fn refuses_until_cured<T: std::fmt::Debug>(
        &self,
        call: impl Fn(&Client) -> Result<T, ApiError>,
    ) -> T {
        let (cure, once) = (self.cure(), self.client().with_patience(Duration::ZERO));
        eventually("the refusal names that cure", || {
            let refusal = call(&once).unwrap_err();
            assert_eq!(refusal.kind, ErrorKind::Unavailable, "{refusal}");
            refusal.cure.as_deref().and_then(forget_command).as_ref() == Some(&cure)
        });
        self.run(&cure);
        self.become_healthy();
        call(&self.client()).unwrap()
    }
}

fn forget_command(text: &str) -> Option<String> {
    let commands = text.split('`').filter_map(|part| part.strip_prefix("ripplecast "));
    commands.into_iter().find(|it| it.starts_with("cluster forget ")).map(String::from)
}

#[test]
fn packs_that_were_lost_with_one_of_two_copies_are_given_up_by_one_command() {
    // The server with the other copy restarts too, or only the one that missed the upload does.
    for stopped in [&[0, 1][..], &[0]] {
        let mut servers = Servers::new(3);
        let trace = open(&servers.client(), "t", 16);
        upload(&servers.client(), trace, [(0, 0, b"first".to_vec())]).unwrap();
        servers.kill([2]);
        upload(&servers.client(), trace, [(1, 0, b"second".to_vec())]).unwrap();
        servers.kill(stopped.iter().copied());
        servers.lose_store(0);
        servers.start(stopped.iter().copied().chain([2]));

        let cure = servers.cure();
        assert!(cure.contains("--lost-packs"), "{cure}");
        if stopped.len() == 2 {
            servers.refuses_until_cured(|client| read(client, trace, 1, 0));
        } else {
            servers.run(&cure);
            servers.become_healthy();
        }
        assert_eq!(read(&servers.client(), trace, 1, 0).unwrap(), b"second");
        let other = upload(&servers.client(), trace, [(1, 0, b"other".to_vec())]);
        assert_eq!(other.unwrap_err().kind, ErrorKind::Conflict);
    }
}

#[test]
fn after_a_power_loss_uploads_wait_for_a_machine_with_one_of_two_copies_until_it_is_forgotten() {
    let mut servers = Servers::new(5);
    let (client, chunks) =
        (servers.client(), || (0..1024).map(|rank| (rank, 0, vec![rank as u8; 9])));
    let trace = open(&client, "t", 1024);
    kill_process(Pid::from_child(&servers.running[&3].0), Signal::STOP).unwrap();
    upload(&client, trace, chunks()).unwrap();
    servers.kill(0..5);
    servers.start(0..4);
    servers.refuses_until_cured(|client| upload(client, trace, chunks()));
}

#[test]
fn after_an_upgrade_reads_wait_for_a_machine_that_stays_off_until_it_is_forgotten() {
    let mut servers = Servers::stored("open-trace");
    servers.start(0..4);
    let (trace, ranks) = (servers.trace(), || (0..512).step_by(16));
    let read_all = |client: &Client| ranks().map(|rank| read(client, trace, rank, 0)).collect();
    let chunks: Vec<_> = servers.refuses_until_cured(read_all);
    assert_eq!(chunks, Vec::from_iter(ranks().map(|rank| format!("chunk {rank}").into_bytes())));
}

#[test]
fn a_machine_that_died_just_before_a_restart_is_needed_until_it_is_forgotten() {
    let mut servers = Servers::new(6);
    let trace = open(&servers.client(), "t", 256);
    upload(&servers.client(), trace, (0..256).map(|rank| (rank, 0, vec![rank as u8]))).unwrap();
    servers.run("generate ocean --name sea --ranks 64 --steps 6");
    servers.run("run sea --jitter share=2%");
    servers.kill([4, 5]);
    servers.start([4]);
    // A backup does not wait for it.
    servers.run("backup backups");
    let dead = || {
        servers.client().status().unwrap().servers.into_iter().find(|it| it.machine == "local-5")
    };
    eventually("only the dead one is named", || {
        servers.cure() == format!("cluster forget {}", dead().unwrap().id)
    });
    servers.run(&servers.cure());
    servers.become_healthy();
    for rank in (0..256).step_by(16) {
        assert_eq!(read(&servers.client(), trace, rank, 0).unwrap(), [rank as u8]);
    }
}

const VALUES: [&[u8]; 2] = [b"first", b"other"];

/// Each value is given to whoever names it, and neither to anyone else.
fn assert_both_values_are_kept(client: &Client, trace: u64) {
    let refusal = read(client, trace, 0, 0).unwrap_err();
    assert_eq!(refusal.kind, ErrorKind::Invalid);
    for value in VALUES {
        let hash = ChunkHash::of(value).to_string();
        assert!(refusal.to_string().contains(&hash), "{refusal}");
        let path = format!("/v1/uploads/{trace}/chunks/0/0");
        assert_eq!(client.get_bytes(&path, &[("hash", hash)]).unwrap(), value);
    }
}

/// In one history 0.3.0 acknowledged both values. In its twin it refused one, and left that on a disk.
#[test]
fn of_two_values_that_an_earlier_release_stored_neither_is_lost_or_chosen() {
    for (twin, certain_bytes) in [("two-values", 0), ("refused-value", 10_005)] {
        let mut servers = Servers::stored(twin);
        servers.start(0..5);
        servers.become_healthy();
        let (client, trace) = (servers.client(), servers.trace());
        assert_both_values_are_kept(&client, trace);
        let third = upload(&client, trace, [(0, 0, b"third".to_vec())]);
        assert_eq!(third.unwrap_err().kind, ErrorKind::Conflict);

        servers.run("backup backups");
        let restored = Site::cluster(2);
        restored.json(&format!("cluster init --from {}", servers.site.path("backups").display()));
        assert_both_values_are_kept(&restored.client(), trace);

        client
            .post::<Value>(&format!("/v1/uploads/{trace}/seal"), &json!({ "cut": true }))
            .unwrap();
        assert_eq!(
            client.get::<Value>("/v1/traces/t", &()).unwrap()["stored_bytes"],
            certain_bytes
        );
        assert_both_values_are_kept(&client, trace);
    }
}

#[test]
fn the_declaration_of_its_rank_chooses_between_two_stored_values() {
    for value in VALUES {
        let mut servers = Servers::stored("two-values");
        servers.start(0..5);
        let (client, trace) = (servers.client(), servers.trace());
        upload(&client, trace, [(0, 0, value.to_vec())]).unwrap();
        let (mut hasher, mut batch) = (RankHasher::default(), BatchWriter::default());
        hasher.push(ChunkHash::of(value));
        batch.declaration(&RankDeclaration {
            rank: RankId(0),
            chunks: 1,
            events: 1,
            hash: hasher.hash(),
        });
        client.post_bytes(&format!("/v1/uploads/{trace}/chunks"), batch.finish()).unwrap();
        client
            .post::<Value>(&format!("/v1/uploads/{trace}/seal"), &json!({ "cut": true }))
            .unwrap();
        assert_eq!(read(&client, trace, 0, 0).unwrap(), value);
    }
}

#[test]
fn servers_that_wait_for_paused_ones_still_count_as_up_and_all_lines_agree() {
    let site = crate::support::Site::cluster(4);
    site.text("generate ring --name t --ranks 64 --steps 3");
    let client = site.client();
    let address = |server: usize| {
        let is_it = |it: &ripplecast_api::ServerInfo| {
            it.name.ends_with(site.data(server).to_str().unwrap())
        };
        format!(
            "http://{}",
            client.status().unwrap().servers.into_iter().find(is_it).unwrap().address
        )
    };
    let awake = [0, 1].map(|server| client.at([address(server)]).unwrap());
    [2, 3].into_iter().for_each(|server| site.signal(server, Signal::STOP));
    let finds_two_up = |client: &Client| {
        let status = client.get::<ripplecast_api::ClusterStatus>("/v1/cluster", &[("stale", true)]);
        status.is_ok_and(|status| {
            status.servers.iter().filter(|it| it.alive && !it.silent).count() == 2
                && status.problems.contains(&"2 of the 4 servers cannot be reached".into())
        })
    };
    let both_do = (0..10).any(|_| {
        std::thread::scope(|scope| {
            let calls = awake.each_ref().map(|client| scope.spawn(|| finds_two_up(client)));
            calls.map(|call| call.join().unwrap()) == [true; 2]
        })
    });
    [2, 3].into_iter().for_each(|server| site.signal(server, Signal::CONT));
    assert!(both_do);
}

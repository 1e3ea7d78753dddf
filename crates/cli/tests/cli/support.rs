//! Drives the real binary, against an embedded home or a local cluster.

use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};

use ripplecast_api::{Client, ClientConfig};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

/// A user's world: a scratch folder, and perhaps a cluster in it. Dropping it ends both.
pub struct Site {
    dir: TempDir,
    /// What `cluster up --json` last printed.
    pub cluster: Option<Value>,
}

impl Site {
    pub fn embedded() -> Self {
        Self { dir: TempDir::new().unwrap(), cluster: None }
    }

    pub fn cluster(servers: usize) -> Self {
        let mut site = Self::embedded();
        site.up(servers);
        site
    }

    /// Starts the cluster, or restarts its dead servers.
    pub fn up(&mut self, servers: usize) -> Value {
        let cluster = self.json(&format!("cluster up --servers {servers} --dir cluster"));
        self.cluster.insert(cluster).clone()
    }

    /// Commands run in this folder, so they can name its files without a path.
    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    /// `line` is split at white space. Add arguments that hold any with `arg`.
    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_ripplecast"));
        command.args(line.split_whitespace()).current_dir(self.dir.path()).stdin(Stdio::null());
        command.env("RIPPLECAST_HOME", self.path("home")).env_remove("RIPPLECAST_CA");
        // Open MPI's launchers race to make and remove a folder that they share.
        command.env("OMPI_MCA_orte_tmpdir_base", self.dir.path());
        let setting = |key: &str| self.cluster.as_ref().map_or("", |it| it[key].as_str().unwrap());
        command.env("RIPPLECAST_URL", setting("url")).env("RIPPLECAST_TOKEN", setting("token"));
        command
    }

    /// The stdout of a command that must succeed.
    pub fn text(&self, line: &str) -> String {
        succeeded(line, self.command(line).output().unwrap())
    }

    /// The same with `--json`, parsed.
    pub fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.text(&format!("--json {line}"))).unwrap()
    }

    /// The stderr of a command that must fail, and not by a panic.
    pub fn error(&self, line: &str) -> String {
        let output = self.command(line).output().unwrap();
        let stderr = String::from_utf8(output.stderr).unwrap();
        assert!(
            matches!(output.status.code(), Some(1 | 2)),
            "`{line}`: {}\n{stderr}",
            output.status
        );
        stderr
    }

    /// For the cluster's HTTP interface.
    pub fn client(&self) -> Client {
        let [url, token] = ["url", "token"].map(|key| &self.cluster.as_ref().unwrap()[key]);
        let config = ClientConfig::new(url.as_str().unwrap(), token.as_str().map(String::from));
        Client::new(&config).unwrap()
    }

    pub fn signal(&self, server: usize, signal: Signal) {
        let pid = self.cluster.as_ref().unwrap()["servers"][server]["pid"].as_i64().unwrap();
        kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
        // All its threads run on until one of them has had a core, and taken the signal.
        let has_stopped = || {
            let threads =
                std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
            let states =
                threads.flat_map(|thread| std::fs::read_to_string(thread.path().join("stat")));
            let states = Vec::from_iter(states);
            states.is_empty() || states.iter().any(|it| it.contains(") T ") || it.contains(") Z "))
        };
        if signal == Signal::STOP {
            eventually("it has stopped", has_stopped);
        }
    }

    pub fn data(&self, server: usize) -> PathBuf {
        self.cluster.as_ref().unwrap()["servers"][server]["data"].as_str().unwrap().into()
    }

    /// Links a real trace into the folder under its own name. Says so if there is none to be had.
    pub fn link_shared_trace(&self, name: &str) -> bool {
        let trace = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../shared/traces").join(name);
        if trace.exists() {
            std::os::unix::fs::symlink(&trace, self.path(name)).unwrap();
        } else {
            assert!(std::env::var("CI").as_deref() != Ok("true"), "{} is missing", trace.display());
            eprintln!("skipped: {} is not here", trace.display());
        }
        trace.exists()
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        if self.path("cluster").exists() {
            let _ = self.command("cluster down --dir cluster").output();
        }
        // The prolog's copies of its library.
        let user = rustix::process::geteuid().as_raw();
        let folders = std::fs::read_dir(self.path(&format!("spools/{user}")));
        for folder in folders.into_iter().flatten().flatten() {
            let Ok(name) = folder.path().join("name-of-copies").read_link() else { continue };
            for all in ["/var/tmp", "/dev/shm"] {
                let _ =
                    std::fs::remove_dir_all(format!("{all}/.ripplecast-{user}/{}", name.display()));
            }
        }
    }
}

pub fn succeeded(line: &str, output: Output) -> String {
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "`{line}`: {}\n{stderr}", output.status);
    String::from_utf8(output.stdout).unwrap()
}

/// A port at which nothing listens, and which no other test is given while this one runs.
///
/// It lies below those that the system hands out. So no connection takes it first, and a call to it
/// never reaches another test's MPI launcher, which listens on all addresses.
pub fn free_port() -> u16 {
    use std::os::linux::net::SocketAddrExt;
    use std::os::unix::net::{SocketAddr, UnixDatagram};

    loop {
        let port = 3_000 + (getrandom::u32().unwrap() % 4_000) as u16;
        let name = SocketAddr::from_abstract_name(format!("ripplecast-test-port-{port}")).unwrap();
        let claim = UnixDatagram::bind_addr(&name)
            .and_then(|claim| std::net::TcpListener::bind(("0.0.0.0", port)).map(|_| claim));
        match claim {
            Ok(claim) => {
                std::mem::forget(claim);
                return port;
            }
            Err(error) => assert_eq!(error.kind(), std::io::ErrorKind::AddrInUse, "{error}"),
        }
    }
}

/// A loopback address of its own, with a [`free_port`].
pub fn free_address() -> String {
    let [a, b, c, _] = getrandom::u32().unwrap().to_le_bytes();
    format!("{}:{}", std::net::Ipv4Addr::new(127, a.max(1), b, c.clamp(1, 254)), free_port())
}

/// Waits for something that must happen. The limit only ends a test that would hang.
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(started.elapsed() < Duration::from_secs(180), "it never came about that {what}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

pub fn int(value: &Value) -> i64 {
    value.as_i64().unwrap_or_else(|| panic!("{value} is no integer"))
}

//! A real S3 server, SeaweedFS, on loopback. It is told to contact nothing else.

use std::io::Write;
use std::net::TcpStream;
use std::process::{Child, Command, Stdio};

use serde_json::json;
use tempfile::TempDir;

use crate::support::{eventually, free_port};

pub const BUCKET: &str = "backups";
const KEYS: [&str; 2] = ["test-key", "test-secret"];
const PORTS: [&str; 8] = [
    "s3.port",
    "s3.port.grpc",
    "master.port",
    "master.port.grpc",
    "filer.port",
    "filer.port.grpc",
    "volume.port",
    "volume.port.grpc",
];

pub struct S3Server {
    process: Option<Child>,
    ports: [u16; 8],
    dir: TempDir,
}

impl S3Server {
    /// None, outside CI, if `weed` is not on the path.
    pub fn start() -> Option<Self> {
        if Command::new("weed").arg("version").output().is_err() {
            let need = "this needs `weed`, of SeaweedFS";
            assert!(std::env::var("CI").as_deref() != Ok("true"), "{need}");
            eprintln!("skipped: {need}");
            return None;
        }
        let ports = PORTS.map(|_| free_port());
        let mut server = Self { process: None, ports, dir: TempDir::new().unwrap() };
        let credentials = json!([{ "accessKey": KEYS[0], "secretKey": KEYS[1] }]);
        let user = json!({ "name": "test", "credentials": credentials, "actions": ["Admin"] });
        let config = json!({ "identities": [user] }).to_string();
        std::fs::write(server.dir.path().join("s3.json"), config).unwrap();
        server.restart();
        eventually("the bucket is made", || server.make_bucket());
        Some(server)
    }

    fn weed(&self) -> Command {
        let mut command = Command::new("weed");
        command
            .current_dir(self.dir.path())
            .env("HOME", self.dir.path())
            .env("TMPDIR", self.dir.path());
        command.stderr(Stdio::null());
        command
    }

    fn make_bucket(&self) -> bool {
        let mut shell = self.weed();
        shell.args(["shell", &format!("-master=127.0.0.1:{}.{}", self.ports[2], self.ports[3])]);
        let mut shell = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        writeln!(shell.stdin.take().unwrap(), "s3.bucket.create -name {BUCKET}\ns3.bucket.list")
            .unwrap();
        let said = String::from_utf8(shell.wait_with_output().unwrap().stdout).unwrap();
        said.lines().any(|line| line.contains(BUCKET) && line.contains("size"))
    }

    /// Kills it if it runs, and starts it on the same data and ports.
    pub fn restart(&mut self) {
        self.kill();
        let mut weed = self.weed();
        weed.args([
            "server",
            "-dir=.",
            "-ip=127.0.0.1",
            "-ip.bind=127.0.0.1",
            "-master.telemetry=false",
        ]);
        weed.args(["-master.peers=none", "-master.volumeSizeLimitMB=64", "-volume.max=100"]);
        weed.args(["-volume.minFreeSpace=0", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0"]);
        weed.args(["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]);
        weed.args(PORTS.iter().zip(self.ports).map(|(flag, port)| format!("-{flag}={port}")));
        self.process = Some(weed.stdout(Stdio::null()).spawn().unwrap());
        eventually("the S3 server listens", || {
            TcpStream::connect(("127.0.0.1", self.ports[0])).is_ok()
        });
    }

    pub fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            process.kill().ok();
            process.wait().ok();
        }
    }

    /// What a command needs to reach it.
    pub fn environment(&self) -> [(&'static str, String); 4] {
        [
            ("AWS_ENDPOINT_URL_S3", format!("http://127.0.0.1:{}", self.ports[0])),
            ("AWS_ACCESS_KEY_ID", KEYS[0].into()),
            ("AWS_SECRET_ACCESS_KEY", KEYS[1].into()),
            ("NO_PROXY", "127.0.0.1".into()),
        ]
    }
}

impl Drop for S3Server {
    fn drop(&mut self) {
        self.kill();
        // No flag moves these, and it had no time to remove them.
        for (flag, port) in PORTS.iter().zip(self.ports) {
            let part = flag.replace(".port.", "-");
            std::fs::remove_file(format!("/tmp/seaweedfs-{part}-{port}.sock")).ok();
        }
    }
}

//! Runs the manual's recipes, with stand-ins for Slurm, ssh and systemd. Each host is a loopback address.

use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};

use serde_json::Value;

use crate::support::{Site, eventually, free_address, succeeded};

const OPERATIONS: &str = include_str!("../../../../docs/operations.md");

struct Hosts {
    site: Site,
    names: Vec<String>,
    port: String,
}

impl Hosts {
    /// More than a recipe names as contacts.
    fn new() -> Self {
        let address = free_address();
        let (host, port) = address.split_once(':').unwrap();
        let network = host.rsplit_once('.').unwrap().0;
        let names = (1..=6).map(|host| format!("{network}.{host}")).collect();
        let hosts = Self { site: Site::embedded(), names, port: port.into() };
        std::fs::create_dir(hosts.site.path("bin")).unwrap();
        // Gives a server the address and the disk of its host.
        let serve = format!(
            r#"[ "$1" = serve ] || exec {0} "$@"
            set -- "${{@/#0.0.0.0/$HOST}}"
            exec {0} serve --data "$ROOT/$HOST$3" "${{@:4}}" --machine "$HOST" --threads 1 --end-with-parent $PPID"#,
            env!("CARGO_BIN_EXE_ripplecast")
        );
        hosts.program("ripplecast", &serve);
        hosts
    }

    fn program(&self, name: &str, text: &str) {
        let path = self.site.path("bin").join(name);
        std::fs::write(&path, format!("#!/bin/bash\nset -eu\n{text}\n")).unwrap();
        std::fs::set_permissions(path, std::fs::Permissions::from_mode(0o755)).unwrap();
    }

    /// The manual's block of code that holds `words`, with a free port for the usual one.
    fn recipe(&self, words: &str) -> String {
        let mut blocks = OPERATIONS.split("```").skip(1).step_by(2);
        let block = blocks.find(|block| block.contains(words)).expect(words);
        block.split_once('\n').unwrap().1.replace("7420", &self.port)
    }

    fn shell(&self, script: &str) -> Command {
        let (root, mut shell) = (self.site.path(""), Command::new("bash"));
        let path = format!("{}:{}", root.join("bin").display(), std::env::var("PATH").unwrap());
        shell.args(["-ec", script]).current_dir(&root).env_clear().stdin(Stdio::null());
        shell.env("PATH", path).env("HOME", &root).env("ROOT", &root);
        shell
    }

    /// Once every host is up, the cluster takes a trace.
    fn assert_serves(&self, url: &str, access: &str) {
        let ask = |line: &str| -> Value {
            let script = format!(
                "{url} RIPPLECAST_CA={access}/ca.pem RIPPLECAST_TOKEN=$(cat {access}/admin.token)
                ripplecast --json {line}"
            );
            serde_json::from_str(&succeeded(line, self.shell(&script).output().unwrap())).unwrap()
        };
        eventually("every host has joined", || {
            let status = ask("cluster status");
            status["healthy"] == true && status["servers"][self.names.len() - 1].is_object()
        });
        ask("generate ring --ranks 4 --steps 2 --name t");
    }
}

impl Drop for Hosts {
    fn drop(&mut self) {
        std::fs::remove_dir_all(self.site.path("bin")).unwrap();
        let listens = |host| std::net::TcpStream::connect(format!("{host}:{}", self.port)).is_ok();
        eventually("the servers have ended", || !self.names.iter().any(listens));
    }
}

/// What keeps a stand-in, and so its servers, alive until the test ends.
const STAY: &str = r#"while [ -d "$ROOT/bin" ]; do sleep 0.1; done"#;

#[test]
fn the_slurm_recipe_founds_a_cluster_that_outlasts_one_node() {
    let hosts = Hosts::new();
    hosts.program("scontrol", r#"tr , '\n' <<<"$3""#);
    let start = r#"while [[ $1 = --* ]]; do shift; done
        for host in ${SLURM_JOB_NODELIST//,/ }; do HOST=$host SLURMD_NODENAME=$host "$@" >/dev/null & done"#;
    hosts.program("srun", &format!("{start}\n{STAY}"));
    let recipe = hosts.recipe("#SBATCH");
    for command in ["#SBATCH ", "srun "] {
        let line = recipe.lines().find(|it| it.starts_with(command)).expect(command);
        assert!(line.split(' ').any(|word| word == "--no-kill"), "{line}");
    }
    let mut job = hosts.shell(&recipe);
    job.env("SLURM_JOB_NODELIST", hosts.names.join(","));
    job.envs([("SLURM_JOB_ID", "7"), ("SLURM_CPUS_ON_NODE", "1")]);
    let mut job = job.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let mut said = BufReader::new(job.stdout.take().unwrap()).lines().map(Result::unwrap);
    let url = said.find(|line| line.starts_with("export")).expect("the job has failed");
    hosts.assert_serves(&url, "ripplecast-access/7");
    drop(hosts);
    job.wait().unwrap();
}

#[test]
fn the_systemd_recipe_gives_each_cluster_its_own_token_even_from_one_access_folder() {
    let [first, second] = [(); 2].map(|()| Hosts::new());
    follow_the_systemd_recipe(&first);
    crate::accidents::copy(&first.site.path("access"), &second.site.path("access"));
    follow_the_systemd_recipe(&second);
    let token = |hosts: &Hosts| std::fs::read(hosts.site.path("access/admin.token")).unwrap();
    assert_ne!(token(&first), token(&second));
}

fn follow_the_systemd_recipe(hosts: &Hosts) {
    std::fs::write(hosts.site.path("hosts"), hosts.names.join("\n") + "\n").unwrap();
    let unit = hosts.recipe("[Service]").replace("\\\n", "");
    let setting = |name: &str| {
        let value = unit.lines().find_map(|line| line.strip_prefix(name)).expect(name);
        value.replace("/etc/", "$ROOT/$HOST/etc/").replace("/usr/local/bin/", "")
    };
    hosts.program(
        "ssh",
        r#"export HOST=${1#root@}; exec bash -ec "${2//\/etc\//$ROOT/$HOST/etc/}""#,
    );
    hosts.program("chown", "");
    let (variables, start) = (setting("EnvironmentFile="), setting("ExecStart="));
    hosts.program(
        "systemctl",
        &format!(". {variables}\n({start} &\n{STAY}) &>/dev/null </dev/null &"),
    );
    succeeded("the recipe", hosts.shell(&hosts.recipe("systemctl")).output().unwrap());
    let url = format!("export RIPPLECAST_URL=https://{}:{}", hosts.names[5], hosts.port);
    hosts.assert_serves(&url, "access");
}

//! One line in the task prolog of a real Slurm, which each test starts for itself on this host.

use std::fs;
use std::process::{Child, Command, Stdio};

use serde_json::Value;

use super::{build, launcher, script};
use crate::installed::installed;
use crate::support::{Site, eventually, free_address, free_port, int, succeeded};

const PRINTED_PROGRAM: &str = "/usr/local/bin/ripplecast";

/// The lines for the prolog's script in a manual or a help, with this test's places for the example's.
fn printed_lines(text: &str, program: &str, spools: &str, url: &str) -> Vec<String> {
    let is_example = |line: &&str| line.starts_with("  ") && line.contains("slurm prolog --");
    let adapt = |line: &str| {
        line.replace("RIPPLECAST_CA=/etc/ripplecast/ca.pem ", "")
            .replace("https://ripple:7420", url)
            .replace("/scratch/ripplecast", spools)
            .replace(PRINTED_PROGRAM, program)
    };
    let lines = Vec::from_iter(text.lines().filter(is_example).map(adapt));
    assert!(!lines.is_empty(), "{text}");
    lines
}

fn manual() -> String {
    fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/recorder.md")).unwrap()
}

struct Centre {
    site: Site,
    daemons: Vec<Child>,
}

impl Centre {
    fn start() -> Option<Self> {
        let site = installed("/usr/sbin/slurmd").then(|| Site::cluster(2))?;
        if !installed("/usr/sbin/slurmctld") || !build(&site, "mpich", "steps") {
            return None;
        }
        let (cluster, folder) = (site.cluster.clone()?, site.path("").display().to_string());
        let (url, token, program) =
            (&cluster["url"], &cluster["token"], env!("CARGO_BIN_EXE_ripplecast"));
        let spools = format!("{folder}spools --spool-limit 512KiB");
        let line = &printed_lines(&manual(), program, &spools, &format!("${{URL:-{url}}}"))[0];
        script(&site, "prolog", &format!("RIPPLECAST_TOKEN={token} {line}"));
        let mut centre = Self { site, daemons: Vec::new() };
        let [user, host] = ["id -un", "hostname -s"].map(|line| centre.shell(line));
        let [control, node] = [(); 2].map(|()| free_port());
        let settings = format!(
            "ClusterName=test\nSlurmctldHost={host}(127.0.0.1)\nSlurmctldPort={control}\nSlurmdPort={node}\n\
             SlurmUser={user}\nSlurmdUser={user}\nAuthInfo=socket={folder}munge.socket,cred_expire=5\n\
             StateSaveLocation={folder}state\nSlurmdSpoolDir={folder}slurmd\n\
             SlurmctldPidFile={folder}slurmctld.pid\nSlurmdPidFile={folder}slurmd.pid\n\
             SlurmctldLogFile={folder}slurmctld.log\nSlurmdLogFile={folder}slurmd.log\n\
             ProctrackType=proctrack/linuxproc\nMpiDefault=pmi2\nTaskProlog={folder}prolog\n\
             SlurmdParameters=config_overrides\nSchedulerParameters=batch_sched_delay=0,sched_interval=1\n\
             MailProg=/bin/true\nNodeName=node NodeHostname={host} NodeAddr=127.0.0.1 CPUs=4\n\
             PartitionName=all Nodes=node Default=YES\n"
        );
        fs::write(centre.site.path("slurm.conf"), settings).unwrap();
        centre.shell("mkdir state slurmd; umask 077; head -c 64 /dev/urandom > munge.key");
        centre.daemon(
            "munged --foreground --force --socket $PWD/munge.socket --key-file $PWD/munge.key \
             --pid-file $PWD/munge.pid --seed-file $PWD/munge.seed",
        );
        eventually("munge listens", || centre.site.path("munge.socket").exists());
        centre.daemon("slurmctld -D");
        centre.daemon("slurmd -D -N node");
        eventually("the node is up", || centre.shell("sinfo -h -o %T || true") == "idle");
        Some(centre)
    }

    /// With none of Ripplecast's variables.
    fn command(&self, line: &str) -> Command {
        let mut command = Command::new("sh");
        command.args(["-c", line]).current_dir(self.site.path("")).env_clear().stdin(Stdio::null());
        command.env("PATH", "/usr/sbin:/usr/bin:/bin").env("HOME", self.site.path(""));
        command.env("SLURM_CONF", self.site.path("slurm.conf"));
        command
    }

    fn shell(&self, line: &str) -> String {
        succeeded(line, self.command(line).output().unwrap()).trim().to_owned()
    }

    fn daemon(&mut self, line: &str) {
        let mut command = self.command(&format!("exec {line}"));
        self.daemons.push(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    }

    fn submit(&self, lines: &str) {
        script(&self.site, "job", &format!("set -e\n{lines}\necho finished"));
        self.shell("sbatch -n 2 -o job.out job");
    }

    /// What the job has printed.
    fn finished(&self) -> String {
        eventually("the job ends", || self.shell("squeue -h").is_empty());
        let printed = fs::read_to_string(self.site.path("job.out")).unwrap();
        assert!(printed.ends_with("finished\n"), "{printed}");
        // Slurm says these if it has not yet seen the step before end.
        let is_of_wait = |line: &&str| {
            line.starts_with("srun: ")
                && ["step creation", "Step created"].iter().any(|it| line.contains(it))
        };
        printed.split_inclusive('\n').filter(|line| !is_of_wait(line)).collect()
    }

    fn spools(&self) -> String {
        self.shell("find spools -name 'slurm-*'")
    }

    fn trace(&self, name: &str) -> Value {
        self.site.text(&format!("wait {name}"));
        self.site.client().get(&format!("/v1/traces/{name}"), &()).unwrap()
    }
}

impl Drop for Centre {
    fn drop(&mut self) {
        let _ = self.command("scancel --partition all").output();
        for daemon in self.daemons.iter_mut().rev() {
            let _ = daemon.kill().and_then(|()| daemon.wait());
        }
    }
}

#[test]
fn each_launch_of_a_script_is_a_trace_and_leaves_no_spool() {
    let Some(centre) = Centre::start() else { return };
    assert!(build(&centre.site, "openmpi", "lines"));
    let (open_mpi, mpich) = (launcher("openmpi", 2), launcher("mpich", 2));
    centre.site.text("generate ring --name slurm-1.2 --ranks 4 --steps 4");
    centre.submit(&format!(
        "srun ./steps 11\nsrun true\nsrun ./steps 12\nRIPPLECAST_RECORD=off srun ./steps 13\n\
         {mpich} ./steps 14\n{open_mpi} ./lines"
    ));
    assert_eq!(centre.finished(), "finished\n");
    let traces = centre.site.json("traces --label slurm_job_id=1")["traces"].clone();
    let names =
        Vec::from_iter(traces.as_array().unwrap().iter().map(|it| it["trace"].as_str().unwrap()));
    assert!(names[0] == "slurm-1.0" && names.iter().all(|name| name.starts_with("slurm-1.")));
    assert_eq!(
        Vec::from_iter(names.iter().map(|name| int(&centre.trace(name)["steps"]))),
        [11, 12, 14, 40]
    );
    assert_eq!(centre.spools(), "");
    let unrecorded = || centre.shell("ls spools/*/unrecorded");
    assert_eq!(unrecorded(), "");
    centre.submit("srun true");
    centre.finished();
    assert_eq!(unrecorded(), "2");
}

#[test]
fn slurm_takes_the_exported_hosts_and_a_job_that_exports_nothing_counts_as_recorded() {
    let Some(centre) = Centre::start() else { return };
    let mpich = launcher("mpich", 2);
    script(&centre.site, "job", &format!("srun ./steps 11\n{mpich} ./steps 12\necho finished"));
    centre.shell("sbatch -n 2 --export=NONE -o job.out job");
    centre.finished();
    for trace in centre.site.json("traces")["traces"].as_array().unwrap() {
        let name = centre.trace(trace["trace"].as_str().unwrap())["trace"].clone();
        centre.site.text(&format!("export {} --format hostfile -o hosts", name.as_str().unwrap()));
        assert_eq!(centre.shell("cat hosts"), "node\nnode", "{name}");
    }
    script(&centre.site, "job", "srun ./steps 11\necho finished");
    centre.shell("sbatch -n 2 --export=NONE -o job.out job");
    centre.finished();
    assert_eq!(centre.shell("ls spools/*/unrecorded"), "");
    centre.shell("SLURM_HOSTFILE=hosts RIPPLECAST_RECORD=off srun -n 2 -m arbitrary true");
}

#[test]
fn a_trace_without_rank_0_has_its_jobs_label() {
    let Some(centre) = Centre::start() else { return };
    centre.submit("srun sh -c '[ $SLURM_PROCID = 1 ] || unset LD_PRELOAD; exec ./steps 11'");
    centre.finished();
    eventually("it is collected", || {
        centre.site.command("slurm collect --spools spools --idle 0s").output().unwrap();
        centre.spools().is_empty()
    });
    let traces = centre.site.json("traces --label slurm_job_id=1");
    assert_eq!(traces["traces"][0]["trace"], "slurm-1.0");
}

#[test]
fn the_jobs_own_token_stands_in_for_one_that_the_cluster_does_not_know() {
    let site = Site::cluster(2);
    if !build(&site, "mpich", "steps") {
        return;
    }
    let prolog =
        site.command("slurm prolog --spools spools").env("RIPPLECAST_TOKEN", "old").output();
    let (lines, cluster) = (succeeded("prolog", prolog.unwrap()), site.cluster.clone().unwrap());
    let job =
        format!("{lines}RIPPLECAST_TOKEN={} {} ./steps 11", cluster["token"], launcher("mpich", 2));
    let mut shell = Command::new("sh");
    shell
        .args(["-ec", &job])
        .current_dir(site.path(""))
        .env("RIPPLECAST_URL", cluster["url"].as_str().unwrap());
    succeeded(&job, shell.output().unwrap());
    eventually("it is uploaded", || site.json("traces")["traces"][0]["steps"] == 11);
}

#[test]
fn a_spool_stays_if_its_trace_cannot_be_built() {
    let Some(centre) = Centre::start() else { return };
    // On a busy host a build may take longer to fail than the job's end waits for.
    centre.submit(
        "for try in $(seq 20); do RIPPLECAST_STEP_REGION=absent srun ./steps 11 2> said\n\
         if grep 'could not be built' said; then break; fi; done",
    );
    assert!(centre.finished().contains("is kept for `ripplecast slurm collect`"));
    assert_ne!(centre.shell("find spools -name '*.spool'"), "");
}

#[test]
fn both_attempts_of_a_requeued_job_are_recorded() {
    let Some(centre) = Centre::start() else { return };
    centre.submit("srun ./steps $((${SLURM_RESTART_COUNT:-0} ? 12 : 1000000))");
    eventually("it has steps", || {
        centre.site.command("snapshot slurm-1.0").output().unwrap().status.success()
    });
    assert_eq!(
        centre.site.json("slurm collect --spools spools --idle 0s")["traces"][0],
        Value::Null
    );
    centre.shell("scontrol requeue 1");
    centre.finished();
    let traces = centre.site.json("traces")["traces"].as_array().unwrap().clone();
    let again = traces.last().unwrap()["trace"].as_str().unwrap();
    assert!(again.starts_with("slurm-1r1.") && centre.trace(again)["steps"] == 12, "{again}");
    let first = &centre.site.json("slurm collect --spools spools --idle 0s")["traces"][0];
    assert!(first["trace"] == "slurm-1.0" && first["partial"].is_string(), "{first}");
    assert_eq!(centre.spools(), "");
}

#[test]
fn a_full_spool_drops_what_is_acknowledged_or_else_ends_the_recording_and_not_the_job() {
    let Some(centre) = Centre::start() else { return };
    assert!(build(&centre.site, "mpich", "chatty"));
    centre.submit(&format!(
        "srun ./chatty 600 10000\nURL=http://{} srun ./chatty 600 0",
        free_address()
    ));
    let (printed, whole) = (centre.finished(), centre.trace("slurm-1.0"));
    assert!(whole["steps"] == 600 && int(&whole["stored_bytes"]) > 512 << 10, "{whole}");
    assert!(printed.contains("slurm-1.1/rank-0.spool has reached its limit"), "{printed}");
    assert_eq!(centre.shell("find spools -name '*.spool' -size +256k"), "");
    let cut = &centre.site.json("slurm collect --spools spools --idle 0s")["traces"][0];
    assert!((1..600).contains(&int(&cut["steps"])), "{cut}");
}

#[test]
fn a_prolog_that_cannot_record_lets_the_task_run() {
    let site = Site::embedded();
    fs::write(site.path("file"), "").unwrap();
    let printed = site.text("slurm prolog --spools file");
    assert!(printed.starts_with("print ripplecast: ") && printed.lines().count() == 1, "{printed}");
}

#[test]
fn the_printed_lines_need_no_path_and_never_fail_the_task() {
    let site = Site::embedded();
    let (spools, url) = (site.path("spools"), format!("http://{}", free_address()));
    for text in [manual(), site.text("slurm --help"), site.text("slurm prolog --help")] {
        for (program, is_installed) in [(env!("CARGO_BIN_EXE_ripplecast"), true), ("./gone", false)]
        {
            for line in printed_lines(&text, program, spools.to_str().unwrap(), &url) {
                let mut shell = Command::new("/bin/sh");
                shell.args(["-ec", &line]).current_dir(site.path("")).env_clear();
                shell.env("PATH", site.path("")).env("RIPPLECAST_RECORD", "shared");
                let exports = succeeded(&line, shell.output().unwrap());
                assert_eq!(exports.contains("export LD_PRELOAD="), is_installed, "{line}");
            }
        }
    }
}

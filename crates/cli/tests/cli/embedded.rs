//! Commands with no cluster: several at once, in the background, and into pipes and terminals.

use std::process::Stdio;

use serde_json::Value;

use crate::support::{Site, eventually, succeeded};

#[test]
fn commands_share_one_home_while_the_server_passes_between_them() {
    let site = Site::embedded();
    let digests: Vec<Value> = std::thread::scope(|scope| {
        let user = |number: u32| {
            let site = &site;
            scope.spawn(move || {
                site.json(&format!("generate solver --name t{number} --ranks 64 --steps 3"));
                site.json("traces");
                site.json(&format!("run t{number} --jitter share=2%"))["digest"].clone()
            })
        };
        (0..5).map(user).collect::<Vec<_>>().into_iter().map(|user| user.join().unwrap()).collect()
    });
    assert!(
        digests.iter().all(|digest| digest.is_string() && *digest == digests[0]),
        "{digests:?}"
    );
    assert_eq!(site.json("runs")["runs"].as_array().unwrap().len(), 10);
}

#[test]
fn a_detached_run_is_published_and_its_process_ends() {
    let site = Site::embedded();
    site.json("generate solver --name t --ranks 64 --steps 10");
    let run = site.json("run t --jitter share=2% --protocol ordered --detach");
    let run = run["run"].as_str().unwrap();
    let published = site.json(&format!("wait {run}"));
    assert_eq!(published["state"], "published");
    eventually("no process serves the home", || !site.path("home/server.json").exists());

    site.json(&format!("delete {run}"));
    assert!(site.error(&format!("steps {run}")).contains("there is no"));
    site.json("delete t");
    assert_eq!(site.json("traces")["traces"], serde_json::json!([]));
}

#[test]
fn a_closed_pipe_ends_a_command_quietly() {
    let site = Site::embedded();
    site.json("generate ocean --name t --ranks 64 --steps 4");
    for line in ["steps t", "steps t --json", "export t --output -", "completions bash"] {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let output = site.command(line).stdout(writer).stderr(Stdio::piped()).output().unwrap();
        assert_eq!(String::from_utf8_lossy(&output.stderr), "");
        succeeded(line, output);
    }
}

#[test]
fn names_from_a_trace_cannot_drive_the_terminal() {
    let site = Site::embedded();
    let mut table = String::from("rank,node,step,op,region,start_ns,end_ns\n");
    let mut start_ns = 0;
    for step in 0..8 {
        let late_ns = start_ns + if step == 5 { 90_000_000 } else { 1_000_000 };
        for (rank, end_ns) in [(0, start_ns + 1_000_000), (1, late_ns)] {
            let place = format!("{rank},host\u{1b}[2J{rank},{step}");
            table += &format!("{place},compute,evil\u{1b}]0;x\u{7}\u{9b},{start_ns},{end_ns}\n");
            table += &format!("{place},barrier,sync,{end_ns},{}\n", late_ns + 1000);
        }
        start_ns = late_ns + 1000;
    }
    std::fs::write(site.path("t.csv"), table).unwrap();
    site.text("import t.csv --name t");
    let answers =
        ["why t --step 5", "stalls t", "waits t", "why t --step 5 --json"].map(|it| site.text(it));
    for text in answers.into_iter().chain([site.error("run t --slow-compute region=evil,by=1%")]) {
        assert!(text.contains("evil"), "{text}");
        assert!(!text.contains(|letter: char| letter.is_control() && letter != '\n'), "{text:?}");
    }
}

#[test]
fn a_refused_import_frees_its_name() {
    let site = Site::embedded();
    let header = "rank,node,step,op,region,start_ns,end_ns,peer,tag,comm,bytes,request\n";
    let waits_for = |rank, peer| {
        format!("{rank},0,0,recv,a,0,10,{peer},0,0,8,\n{rank},0,0,send,a,10,20,{peer},0,0,8,\n")
    };
    std::fs::write(site.path("cycle.csv"), [header, &waits_for(0, 1), &waits_for(1, 0)].concat())
        .unwrap();
    std::fs::write(site.path("typo.csv"), format!("{header}0,0,0,snd,a,0,10,1,0,0,8,\n")).unwrap();
    assert!(site.error("import cycle.csv --name t").contains("rank"));
    assert!(site.error("import typo.csv --name t").contains("line 2"));
    assert_eq!(site.json("traces")["traces"], serde_json::json!([]));
}

#[test]
fn every_command_s_help_has_an_example() {
    let site = Site::embedded();
    let help = site.text("--help");
    let listed = help
        .lines()
        .skip_while(|line| *line != "Commands:")
        .skip(1)
        .take_while(|line| !line.is_empty());
    let commands: Vec<_> =
        listed.filter_map(|line| line.strip_prefix("  ")?.split(' ').next()).collect();
    assert!(commands.contains(&"why"), "{help}");
    for command in commands.into_iter().filter(|command| !["", "help"].contains(command)) {
        assert!(site.text(&format!("{command} --help")).contains("Example"), "{command}");
    }
}

#[test]
fn the_binary_names_the_release_that_the_changelog_begins_with() {
    let changelog = include_str!("../../../../CHANGELOG.md");
    let release = changelog.lines().find_map(|line| line.strip_prefix("## ")?.split(' ').next());
    assert_eq!(Site::embedded().text("--version"), format!("ripplecast {}\n", release.unwrap()));
}

#[test]
fn a_command_names_the_suspended_one_that_it_would_wait_for() {
    let site = Site::embedded();
    let mut host = site.command("ui").stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    eventually("it serves the home", || site.path("home/server.json").exists());
    let pid = rustix::process::Pid::from_child(&host);
    rustix::process::kill_process(pid, rustix::process::Signal::STOP).unwrap();
    let output = site.command("traces").output().unwrap();
    host.kill().and_then(|()| host.wait()).unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(said.contains(&format!("process {}, is suspended", host.id())), "{said}");
}

#[test]
fn a_command_names_a_disk_that_fails_its_writes_and_the_work_goes_on_later() {
    let site = Site::embedded();
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/failed_writes.c");
    let mut compile = std::process::Command::new("cc");
    compile.args(["-shared", "-fPIC", source, "-ldl", "-o"]).arg(site.path("fail.so"));
    succeeded("cc", compile.output().unwrap());
    site.json("generate ring --name t --ranks 4 --steps 4");
    let mut command = site.command("restep t --name halves --step-count 2");
    command.env("LD_PRELOAD", site.path("fail.so")).stderr(Stdio::piped());
    let mut running = crate::waits::Running(command.spawn().unwrap());
    eventually("it gives up", || running.0.try_wait().unwrap().is_some());
    let said = std::io::read_to_string(running.0.stderr.take().unwrap()).unwrap();
    assert!(said.contains("Input/output error"), "{said}");
    assert_eq!(site.json("wait halves")["state"], "ready");
}

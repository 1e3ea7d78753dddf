//! Checks how a run was shared out among real servers.
//!
//! A published run counts only the work that was accepted, so a server that the machine held up may be
//! missing from it. Its leader logs each such race.

use serde_json::Value;

use crate::support::{Site, eventually, succeeded};

const RACES: &str = "ripplecast_server::run::races";

/// A cluster that logs its races. Plans depend on the servers' threads and on the network's delay.
pub fn cluster(flags: &str, delay_us: u32) -> Site {
    let (mut site, line) = (Site::embedded(), format!("--json cluster up --dir cluster {flags}"));
    let mut up = site.command(&line);
    up.env("RIPPLECAST_LOG", format!("info,openraft=off,{RACES}=debug"));
    up.envs((delay_us > 0).then(|| ("RIPPLECAST_TEST_DELAY_US", delay_us.to_string())));
    site.cluster = Some(serde_json::from_str(&succeeded(&line, up.output().unwrap())).unwrap());
    site
}

fn had_a_race(site: &Site, run: &Value) -> bool {
    let own = format!(r#""run":{}"#, run["run"]);
    site.cluster.as_ref().unwrap()["servers"].as_array().unwrap().iter().any(|server| {
        let log = std::fs::read_to_string(server["log"].as_str().unwrap()).unwrap();
        log.lines().any(|line| line.contains(RACES) && line.contains(&own))
    })
}

/// Makes a run that `is_as_planned`. Any other must have a race in the log, and the same result.
pub fn run_as_planned(site: &Site, line: &str, is_as_planned: impl Fn(&Value) -> bool) -> Value {
    make_as_planned(site, line, |line| site.json(line), is_as_planned)
}

/// The same, where `make` gives the command, so that each try can meet a fault.
pub fn make_as_planned(
    site: &Site,
    line: &str,
    make: impl Fn(&str) -> Value,
    is_as_planned: impl Fn(&Value) -> bool,
) -> Value {
    let mut last = Value::Null;
    eventually(&format!("`{line}` goes as planned"), || {
        let run = make(&format!("{line} --fresh"));
        assert!(last.is_null() || last["variants"] == run["variants"], "{last}\n{run}");
        assert!(is_as_planned(&run) || had_a_race(site, &run), "`{line}` had another plan: {run}");
        last = run;
        is_as_planned(&last)
    });
    last
}

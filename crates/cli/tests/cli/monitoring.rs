//! The rules and the dashboard of `examples/monitoring`, in a real Prometheus on loopback.

use std::process::{Child, Command, Stdio};

use serde_json::{Value, json};

use crate::support::{Site, eventually, free_address};

const EXAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/monitoring");

/// It is killed when it is dropped.
struct Running(Child);

impl Running {
    fn start(command: &mut Command) -> Self {
        Self(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

fn start_prometheus(site: &Site, address: &str) -> Running {
    let cluster = site.cluster.as_ref().unwrap();
    let targets = Vec::from_iter(cluster["url"].as_str().unwrap().split("http://").skip(1));
    let targets = Vec::from_iter(targets.iter().map(|target| target.trim_end_matches(',')));
    let config = json!({
        "global": { "scrape_interval": "3s", "evaluation_interval": "1s" },
        "rule_files": [format!("{EXAMPLES}/rules.yml")],
        "scrape_configs": [{
            "job_name": "ripplecast",
            "authorization": { "credentials": cluster["token"] },
            "params": { "jobs": ["own"] },
            "static_configs": [{ "targets": targets }],
        }],
    });
    std::fs::write(site.path("prometheus.yml"), config.to_string()).unwrap();
    let mut command = Command::new("prometheus");
    command.current_dir(site.path("")).arg(format!("--web.listen-address={address}"));
    Running::start(command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=series"]))
}

/// Null while it starts, and if it refuses the call.
fn ask(address: &str, path: &str, query: &str) -> Value {
    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
    let reply = agent.get(format!("http://{address}/api/v1/{path}")).query("query", query).call();
    let text = reply.and_then(|mut reply| reply.body_mut().read_to_string());
    text.map_or(Value::Null, |text| serde_json::from_str::<Value>(&text).unwrap()["data"].take())
}

#[test]
fn prometheus_alerts_on_a_hang_and_has_figures_for_every_panel() {
    if Command::new("prometheus").arg("--version").output().is_err() {
        assert!(std::env::var("CI").as_deref() != Ok("true"), "this needs `prometheus`");
        return eprintln!("skipped: this needs `prometheus`");
    }
    let (site, address) = (Site::cluster(3), free_address());
    let _prometheus = start_prometheus(&site, &address);
    let job =
        "generate ocean --name t --ranks 64 --steps 60 --pace --stall rank=7,step=40,for=900s";
    let _job = Running::start(&mut site.command(job));
    let alerts = || ask(&address, "alerts", "")["alerts"].as_array().cloned().unwrap_or_default();
    let firing = || Vec::from_iter(alerts().into_iter().filter(|it| it["state"] == "firing"));
    eventually("an alert fires", || !firing().is_empty());
    let labels = Vec::from_iter(firing().into_iter().map(|mut alert| alert["labels"].take()));
    assert_eq!(
        labels,
        [json!({ "alertname": "MpiJobStuck", "severity": "critical", "trace": "t" })]
    );

    let has_figures = |query: &str| ask(&address, "query", query)["result"].get(0).is_some();
    let rules = std::fs::read_to_string(format!("{EXAMPLES}/rules.yml")).unwrap();
    let words = rules.split(|letter: char| !letter.is_ascii_lowercase() && letter != '_');
    for metric in words.filter(|word| word.starts_with("ripplecast_")) {
        eventually(&format!("{metric} is scraped"), || has_figures(metric));
    }
    let dashboard = std::fs::read(format!("{EXAMPLES}/dashboard.json")).unwrap();
    let dashboard: Value = serde_json::from_slice(&dashboard).unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    for target in panels.iter().flat_map(|panel| panel["targets"].as_array().unwrap()) {
        let query = target["expr"].as_str().unwrap();
        eventually(&format!("{query} has figures"), || has_figures(query));
    }
}

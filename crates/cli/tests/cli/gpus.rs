//! Predictions for jobs with GPUs, against the same jobs played with other lengths by `gpu_jobs.py`.

use std::collections::BTreeMap;
use std::process::Command;

use crate::python::has_python_packages;
use crate::support::{Site, int, succeeded};

#[test]
fn a_kernel_follows_its_launch_and_a_wait_follows_only_what_it_waits_for() {
    if !has_python_packages("otf2") {
        return;
    }
    let (site, script) =
        (Site::embedded(), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/gpu_jobs.py"));
    let seeds = std::env::var("RIPPLECAST_GPU_SEEDS").unwrap_or("0..12".into());
    let mut python = Command::new("python3");
    python.arg(script).args(seeds.split("..")).current_dir(site.path(""));
    let jobs: BTreeMap<String, [i64; 3]> =
        serde_json::from_str(&succeeded(script, python.output().unwrap())).unwrap();
    let mut wrong = Vec::new();
    for (name, [recorded_ns, quicker_ns, slower_ns]) in jobs {
        let trace = site.json(&format!("import {name} --name {name} --step-region step"));
        assert_eq!(int(&trace["total_ns"]), recorded_ns);
        for (by, true_ns) in [(-90, quicker_ns), (100, slower_ns)] {
            let run = site.json(&format!("run {name} --slow-compute region=host,by={by}%"));
            let (total_ns, range) = (int(&run["total_ns"]), &run["range"]["total_ns"]);
            let [low_ns, high_ns] = [0, 1].map(|end| range[end].as_i64().unwrap_or(total_ns));
            let slack_ns = (true_ns - recorded_ns).abs() / 10 + recorded_ns / 200;
            let is_figure_due = by < 0 && !name.starts_with("seed");
            if !(low_ns - slack_ns..=high_ns + slack_ns).contains(&true_ns)
                || is_figure_due && (total_ns - true_ns).abs() > slack_ns
            {
                wrong.push(format!(
                    "{name} {by}%: {total_ns} in {range}, for {true_ns} from {recorded_ns}"
                ));
            }
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

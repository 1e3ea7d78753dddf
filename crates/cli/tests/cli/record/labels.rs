//! A recording has its labels, its Slurm job and its start, however it reaches the cluster.

use serde_json::json;

use super::{build, launcher};
use crate::support::Site;

#[test]
fn the_ranks_uploads_and_a_later_import_give_the_same_labels_and_time() {
    let site = Site::cluster(2);
    if !build(&site, "mpich", "steps") {
        return;
    }
    let job = format!("{} env SLURM_JOB_ID=4711 ./steps 4", launcher("mpich", 2));
    let live = site.json(&format!("record --name live --spool spool --label build=v1 -- {job}"));
    assert_eq!(live["labels"], json!({ "build": "v1", "slurm_job_id": "4711" }));
    let later = site.json("import spool --name later --label build=v2");
    assert_eq!(later["labels"], json!({ "build": "v2", "slurm_job_id": "4711" }));
    let noted = ripplecast_agent::spool::provenance::read(&site.path("spool"))
        .unwrap()
        .recorded_at
        .unwrap();
    assert_eq!([&live["recorded_at"], &later["recorded_at"]], [&json!(noted); 2]);
}

#[test]
fn a_recording_has_its_topology() {
    let site = Site::embedded();
    if !build(&site, "mpich", "steps") {
        return;
    }
    std::fs::write(site.path("topology.conf"), "SwitchName=only Nodes=n[0-1]").unwrap();
    let job = format!("--topology topology.conf -- {} ./steps 4", launcher("mpich", 2));
    site.json(&format!("record --name live {job}"));
    site.text(&format!("record --name later --offline --spool spool {job}"));
    site.json("import spool --name later");
    std::fs::write(site.path("map"), "n0\nn1\n").unwrap();
    for name in ["live", "later"] {
        site.json(&format!("run {name} --place file=map --network switch=only,latency=+1us"));
    }
}

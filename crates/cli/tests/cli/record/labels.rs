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

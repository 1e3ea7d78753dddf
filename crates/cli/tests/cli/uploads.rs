//! Open traces of any bytes, through the calls that an uploader makes.

use ripplecast_api::upload::BatchWriter;
use ripplecast_api::{ApiError, Client};
use ripplecast_trace::{Chunk, RankId};
use serde_json::{Value, json};

pub fn opening(name: &str, ranks: u32) -> Value {
    json!({ "name": name, "header": { "ranks": ranks, "source": "a test", "partial": true } })
}

/// Gives the trace's id.
pub fn open(client: &Client, name: &str, ranks: u32) -> u64 {
    client.post::<Value>("/v1/uploads", &opening(name, ranks)).unwrap()["id"].as_u64().unwrap()
}

/// Each chunk is a rank, a number and bytes.
pub fn upload(
    client: &Client,
    trace: u64,
    chunks: impl IntoIterator<Item = (u32, u32, Vec<u8>)>,
) -> Result<(), ApiError> {
    let mut batch = BatchWriter::default();
    for (rank, number, bytes) in chunks {
        batch.chunk(&Chunk { rank: RankId(rank), number, bytes: bytes.into() });
    }
    client.post_bytes(&format!("/v1/uploads/{trace}/chunks"), batch.finish()).map(drop)
}

pub fn read(client: &Client, trace: u64, rank: u32, number: u32) -> Result<Vec<u8>, ApiError> {
    client.get_bytes(&format!("/v1/uploads/{trace}/chunks/{rank}/{number}"), &())
}

#[test]
fn a_paced_job_that_was_killed_goes_on_when_it_is_given_again() {
    let site = crate::support::Site::cluster(2);
    for (name, pace, paced_chunk) in [("whole", "--pace", 0), ("end", "--pace-last 14s", 1)] {
        let line = format!("generate ocean --name {name} --ranks 16 --steps 40 {pace}");
        let job = crate::waits::Running(site.command(&line).spawn().unwrap());
        let client = site.client();
        crate::support::eventually("a report is saved", || {
            let path = client
                .trace(name)
                .map(|it| format!("/v1/uploads/{}/chunks/0/{paced_chunk}", it.id));
            path.and_then(|path| client.get_bytes(&path, &())).is_ok()
        });
        drop(job);
        assert_eq!(site.json(&line)["steps"], 40);
    }
}

#[test]
fn an_archive_joins_an_earlier_releases_import_only_if_that_read_the_same_events() {
    let site = crate::support::Site::cluster(2);
    // With the fingerprints that those releases gave.
    for (name, archive, fingerprint, flags, joins) in [
        ("of-0.7.0", "plain", "83e2b1e615401e02", "--part 0/2", true),
        ("of-0.6.0", "plain", "cf050b1fb0ef7f15", "--part 0/2", false),
        ("of-0.6.0", "plain", "cf050b1fb0ef7f15", "", true),
        ("gpu-of-0.7.0", "gpu", "901c73fb0abeabd3", "", false),
    ] {
        let source = format!("OTF2 archive, fingerprint {fingerprint}");
        let header = json!({ "ranks": 2, "source": source, "partial": false });
        site.client()
            .post::<Value>("/v1/uploads", &json!({ "name": name, "header": header }))
            .unwrap();
        let path = format!("{}/../formats/tests/data/{archive}", env!("CARGO_MANIFEST_DIR"));
        let mut import = site.command(&format!("import --name {name} {flags}"));
        assert_eq!(import.arg(path).output().unwrap().status.success(), joins, "{name} {flags}");
    }
}

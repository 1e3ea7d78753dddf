//! Traces' ids, as a client gets them that reads JSON numbers as doubles.

use ripplecast_api::upload::Uploader;
use ripplecast_api::{Client, ErrorKind};
use ripplecast_control::{Caller, Catalogue, Command, RestoreStep};
use ripplecast_server::{Config, Server};
use ripplecast_store::Owner;
use ripplecast_trace::{ChunkHash, ChunkSink, TraceHeader};
use serde_json::{Value, json};

use crate::collect::{chunk, client};
use crate::common::start;

/// Restores the backup of a cluster that has had so many traces.
async fn age(server: &Server, traces: u64) {
    let mut catalogue = serde_json::to_value(Catalogue::default()).unwrap();
    catalogue[0]["last_trace"] = Owner::join_id(traces, 1).into();
    let bytes = serde_json::from_value::<Catalogue>(catalogue).unwrap().for_backup();
    let backup = ChunkHash::of(&bytes);
    for step in [
        RestoreStep::Begin,
        RestoreStep::AddPiece { number: 0, bytes: bytes.into() },
        RestoreStep::Finish { catalogue: backup, deleted: Vec::new(), roll: 0 },
    ] {
        server
            .control
            .propose(Command::Restore { by: Caller::admin(), backup, step })
            .await
            .unwrap();
    }
}

fn id_as_double(reply: &Value) -> u64 {
    let id = reply["id"].as_f64().unwrap() as u64;
    assert!(id < 1 << 53, "{reply}");
    id
}

fn use_each_route(client: &Client) {
    let header = TraceHeader { ranks: 4, ..TraceHeader::default() };
    let opening = json!({"name": "t", "header": header, "key": "k"});
    let first = id_as_double(&client.post("/v1/uploads", &opening).unwrap());
    client.post::<Value>(&format!("/v1/uploads/{first}/discard"), &json!({"key": "k"})).unwrap();
    assert_eq!(client.trace("t").unwrap_err().kind, ErrorKind::NotFound);

    let uploader = Uploader::new(client.clone(), "t");
    uploader.begin(&header).unwrap();
    uploader.chunk(chunk(1, 0)).unwrap();
    uploader.flush().unwrap();
    let id = id_as_double(&client.get("/v1/traces/t", &()).unwrap());
    let read = |id: u64| client.get_bytes(&format!("/v1/uploads/{id}/chunks/1/0"), &());
    assert_eq!(read(id).unwrap(), chunk(1, 0).bytes);
    for other in [first, id ^ 1] {
        assert_eq!(read(other).unwrap_err().kind, ErrorKind::NotFound);
    }
    let sealing: Value = client.post(&format!("/v1/uploads/{id}/seal"), &json!({})).unwrap();
    assert_eq!(sealing["sealed"], false);

    let delete = |id: u64| client.delete::<Value>(&format!("/v1/traces/t?id={id}"));
    assert_eq!(delete(id ^ 1).unwrap_err().kind, ErrorKind::Conflict);
    delete(first).unwrap();
    client.trace("t").expect("a repeated deletion spares a newer trace");
    delete(id).unwrap();
    assert_eq!(client.trace("t").unwrap_err().kind, ErrorKind::NotFound);
}

#[tokio::test(flavor = "multi_thread")]
async fn ids_fit_a_double_however_many_traces_a_cluster_has_had() {
    for traces in [(1 << 22) - 2, 1 << 23, 365_000_000, (1 << 34) - 3] {
        let folder = tempfile::tempdir().unwrap();
        let server = start(Config::embedded(folder.path().join("data"))).await;
        age(&server, traces).await;
        tokio::task::block_in_place(|| use_each_route(&client(std::slice::from_ref(&server))));
        server.stop().await;
    }
}

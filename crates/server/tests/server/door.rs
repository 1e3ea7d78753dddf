//! What a server refuses before it stores, allocates or logs anything.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};

use ripplecast_api::upload::{BatchWriter, SealReply, UploadInfo, Uploader};
use ripplecast_api::{ApiError, Client, ClientConfig, ErrorKind, Revoked, Token};
use ripplecast_control::{Caller, Command};
use ripplecast_trace::{ChunkSink, MAX_RANKS, TraceHeader};
use serde_json::{Value, json};
use tokio::task::block_in_place;

use crate::collect::{chunk, client};
use crate::common::cluster;

fn open(client: &Client, ranks: u32, source: &str) -> Result<UploadInfo, ApiError> {
    let header = json!({ "ranks": ranks, "source": source, "partial": true });
    client.post("/v1/uploads", &json!({ "name": "t", "header": header }))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn too_many_ranks_are_refused_also_in_a_trace_that_an_earlier_release_opened() {
    let folder = tempfile::tempdir().unwrap();
    let servers = cluster(folder.path(), 2).await;
    let client = client(&servers);
    for ranks in [0, MAX_RANKS + 1, u32::MAX] {
        let refused = block_in_place(|| open(&client, ranks, "")).unwrap_err();
        assert!(
            refused.kind == ErrorKind::Invalid && refused.cause.contains("2097152"),
            "{refused}"
        );
    }
    let header = TraceHeader { ranks: MAX_RANKS + 1, partial: true, ..TraceHeader::default() };
    let create = Command::CreateTrace { by: Caller::admin(), name: "old".into(), header };
    let id = servers[0].control.propose(create).await.unwrap().trace();
    block_in_place(|| {
        let seal =
            client.post::<SealReply>(&format!("/v1/uploads/{id}/seal"), &json!({ "cut": true }));
        assert!(seal.unwrap_err().to_string().contains("ripplecast delete old"));
        client.delete::<Value>("/v1/traces/old").unwrap();
    });
    futures::future::join_all(servers.iter().map(|server| server.stop())).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_input_that_is_refused_does_not_enter_the_log() {
    let folder = tempfile::tempdir().unwrap();
    let servers = cluster(folder.path(), 2).await;
    block_in_place(|| {
        let client = client(&servers);
        for (bytes, kind) in [(1_500_000, ErrorKind::TooLarge), (900_000, ErrorKind::Conflict)] {
            assert_eq!(open(&client, 4, &"x".repeat(bytes)).unwrap_err().kind, kind);
            open(&client, 4, "the first").unwrap();
        }
        client
            .post::<Value>(&format!("/v1/runs/run-9/cancel?key={}", "x".repeat(9000)), &())
            .unwrap_err();
    });
    for server in &servers {
        let log = std::fs::read(server.config.data.join("control/raft")).unwrap_or_default();
        assert!(!log.windows(64).any(|it| it == [b'x'; 64]));
        server.stop().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_body_that_ends_after_its_token_is_revoked_is_not_stored() {
    let folder = tempfile::tempdir().unwrap();
    let servers = cluster(folder.path(), 2).await;
    block_in_place(|| {
        let admin = client(&servers);
        let Token { token, .. } = admin.post("/v1/tokens", &json!({ "user": "ana" })).unwrap();
        let ana = Client::new(&ClientConfig::new(servers[0].url(), Some(token.clone()))).unwrap();
        let path = format!("/v1/uploads/{}/chunks", open(&ana, 4, "").unwrap().id);
        let mut batch = BatchWriter::default();
        batch.chunk(&chunk(0, 0));
        let body = batch.finish();

        let mut socket = TcpStream::connect(&servers[0].address).unwrap();
        let head = format!("Authorization: Bearer {token}\r\nContent-Length: {}", body.len());
        let wish = "Expect: 100-continue\r\nConnection: close";
        write!(socket, "POST {path} HTTP/1.1\r\n{head}\r\n{wish}\r\n\r\n").unwrap();
        // The server asks for the body once it has admitted the call.
        socket.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).unwrap();
        admin.delete::<Revoked>("/v1/tokens/ana").unwrap();
        socket.write_all(&body).unwrap();
        let mut reply = String::new();
        socket.read_to_string(&mut reply).unwrap();
        assert!(reply.starts_with("HTTP/1.1 401"), "{reply}");
        let read = admin.download(&format!("{path}/0/0"), &(), &mut Vec::new());
        assert_eq!(read.unwrap_err().kind, ErrorKind::NotFound);
    });
    futures::future::join_all(servers.iter().map(|server| server.stop())).await;
}

/// Answers one call on each connection with 200 and what `reply` makes of its first line.
fn mock(reply: impl Fn(&str, &str) -> Value + Send + 'static) -> String {
    let door = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", door.local_addr().unwrap());
    let own = url.clone();
    std::thread::spawn(move || {
        for mut socket in door.incoming().flatten() {
            let mut call = [0; 64];
            socket.read_exact(&mut call).unwrap();
            let body = reply(&own, &String::from_utf8_lossy(&call)).to_string();
            let head = format!("Connection: close\r\nContent-Length: {}", body.len());
            write!(socket, "HTTP/1.1 200 OK\r\n{head}\r\n\r\n{body}").unwrap();
            std::io::copy(&mut socket, &mut std::io::sink()).ok();
        }
    });
    url
}

#[test]
fn an_upload_stays_on_a_tunnel_that_has_the_servers_own_port_and_believes_no_other_reply() {
    let upload = |loopback: String| {
        let unrelated = mock(|_, _| json!("a page of another program"));
        let tunnel = mock(move |own, call| match call.contains("/chunks") {
            true => json!({ "chunks": 1, "declarations": 0 }),
            false => json!({
                "id": 1, "sealed": false, "copies": 3, "server": own, "loopback": loopback,
                "collectors": [unrelated], "copysets": 0, "group_ranks": 16,
            }),
        });
        let uploader = Uploader::new(Client::new(&ClientConfig::new(tunnel, None)).unwrap(), "t");
        uploader.begin(&TraceHeader { ranks: 1, ..TraceHeader::default() }).unwrap();
        uploader.chunk(chunk(0, 0)).unwrap();
        uploader.flush()
    };
    upload("another machine".into()).unwrap();
    let refused = upload(ripplecast_sockets::loopback_id()).unwrap_err();
    assert!(refused.cause.contains("no acknowledgement"), "{refused}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_body_that_only_crawls_is_ended() {
    let folder = tempfile::tempdir().unwrap();
    let servers = cluster(folder.path(), 2).await;
    block_in_place(|| {
        let id = open(&client(&servers), 4, "").unwrap().id;
        let mut socket = TcpStream::connect(&servers[0].address).unwrap();
        write!(socket, "POST /v1/uploads/{id}/chunks HTTP/1.1\r\nContent-Length: 9000000\r\n\r\n")
            .unwrap();
        socket.set_read_timeout(Some(std::time::Duration::from_secs(7))).unwrap();
        let mut status = [0; 12];
        let is_answered = (0..20).any(|_| {
            socket.write_all(b"R").ok();
            socket.read_exact(&mut status).is_ok()
        });
        assert!(is_answered && status.ends_with(b"503"));
    });
    futures::future::join_all(servers.iter().map(|server| server.stop())).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_refusal_keeps_its_connection_or_says_that_it_closes() {
    let folder = tempfile::tempdir().unwrap();
    let servers = cluster(folder.path(), 2).await;
    let closes = |socket: &mut TcpStream, body: &str| {
        let request =
            format!("POST /v1/uploads/1/none HTTP/1.1\r\nContent-Length: 4\r\n\r\n{body}");
        socket.write_all(request.as_bytes()).unwrap();
        let mut reply = BufReader::new(socket);
        let lines = reply.by_ref().lines().map(Result::unwrap);
        let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
        assert!(head[0].starts_with("HTTP/1.1 4"), "{head:?}");
        let length = head.iter().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
        reply.read_exact(&mut vec![0; length.unwrap()]).unwrap();
        head.iter().any(|line| line == "connection: close")
    };
    block_in_place(|| {
        let mut socket = TcpStream::connect(&servers[0].address).unwrap();
        assert!(!closes(&mut socket, "null") && !closes(&mut socket, "null"));
        assert!(closes(&mut socket, "nu"));
    });
    futures::future::join_all(servers.iter().map(|server| server.stop())).await;
}

//! Calls that reach the catalogue long after they were sent, and tokens that outlive their revocation.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use anyhow::ensure;
use ripplecast_api::upload::Uploader;
use ripplecast_api::{ApiError, Client, ClientConfig, RunInfo, Token};
use ripplecast_synth::{Pattern, Spec};
use ripplecast_trace::TraceHeader;
use rustix::process::Signal;
use serde_json::{Value, json};

use super::{Trace, chunks, down, status, wait};
use crate::cluster::Cluster;
use crate::trial::LIMIT;

/// A path, and a body to post. With none it is a `DELETE`.
type Change<'a> = (&'a str, Option<Value>);

fn make(client: &Client, (path, body): &Change) -> Result<Value, ApiError> {
    body.as_ref().map_or_else(|| client.delete(path), |body| client.post(path, body))
}

/// As any HTTP client sends it: with no key and no version.
fn plain_request((path, body): &Change) -> Vec<u8> {
    let (method, body) =
        body.as_ref().map_or(("DELETE", String::new()), |it| ("POST", it.to_string()));
    let headers = format!("Content-Type: application/json\r\nContent-Length: {}", body.len());
    format!("{method} {path} HTTP/1.0\r\n{headers}\r\n\r\n{body}").into()
}

/// What the command line's client sends before it gives up on a link that holds its bytes back.
fn held_request(change: &Change) -> anyhow::Result<Vec<u8>> {
    let link = std::net::TcpListener::bind("127.0.0.1:0")?;
    let client = Client::new(&ClientConfig::new(link.local_addr()?.to_string(), None))?;
    std::thread::scope(|scope| {
        scope.spawn(|| make(&client.with_patience(Duration::ZERO), change).is_ok());
        let (mut socket, mut request, mut byte) = (link.accept()?.0, Vec::new(), [0]);
        let end = change.1.as_ref().map_or("\r\n\r\n".into(), Value::to_string);
        while !request.ends_with(end.as_bytes()) {
            socket.read_exact(&mut byte)?;
            request.push(byte[0]);
        }
        Ok(request)
    })
}

fn send(cluster: &Cluster, index: usize, request: &[u8]) -> anyhow::Result<TcpStream> {
    let mut socket = TcpStream::connect(cluster.servers[index].listen)?;
    socket.set_read_timeout(Some(LIMIT))?;
    socket.write_all(request)?;
    Ok(socket)
}

pub(super) fn holder_of_new_token(cluster: &Cluster, index: usize) -> anyhow::Result<Client> {
    let request = json!({ "user": "ana", "admin": true });
    let made: Token = cluster.client_of(0).with_patience(LIMIT).post("/v1/tokens", &request)?;
    let url = cluster.servers[index].listen.to_string();
    Ok(Client::new(&ClientConfig::new(url, Some(made.token)))?)
}

pub(super) fn late_calls(cluster: &Cluster) -> anyhow::Result<()> {
    let client = cluster.client_of(0).with_patience(LIMIT);
    let uploader = Uploader::new(client.clone(), "source");
    ripplecast_synth::generate(&Spec::new(Pattern::Ocean, 16, 4, 1), &uploader, &|_| {})?;
    uploader.finish()?;
    client.wait_for_trace("source", |_| {})?;
    let header = TraceHeader { ranks: 1, ..TraceHeader::default() };
    let open = |name: &str| ("/v1/uploads", Some(json!({ "name": name, "header": header })));
    make(&client, &open("reused"))?;
    let run = json!({ "trace": "source", "scenario": { "jitter": "share=2%" } });
    let changes = [
        open("opened"),
        ("/v1/traces/source/restep", Some(json!({ "name": "derived", "steps": { "count": 2 } }))),
        ("/v1/traces/reused", None),
        ("/v1/tokens/ana", None),
        ("/v1/runs", Some(run)),
    ];
    let held: Vec<_> = changes.iter().map(held_request).collect::<Result<_, _>>()?;
    cluster.signal(4, Signal::STOP);
    let unread = changes.iter().map(|change| send(cluster, 4, &plain_request(change)));
    let mut sockets: Vec<_> = unread.collect::<Result<_, _>>()?;
    wait("a server is down", || (down(&status(&client)?) == 1).then_some(()))?;

    // Their clients repeat them elsewhere, and later undo them.
    let mut replies = changes.iter().map(|it| make(&client, it)).collect::<Result<Vec<_>, _>>()?;
    let RunInfo { run, .. } = serde_json::from_value(replies.swap_remove(4))?;
    client.delete::<Value>(&format!("/v1/runs/{run}"))?;
    for change in [("/v1/traces/opened", None), ("/v1/traces/derived", None), open("reused")] {
        make(&client, &change)?;
    }
    let ana = holder_of_new_token(cluster, 0)?;

    cluster.signal(4, Signal::CONT);
    for request in held {
        sockets.push(send(cluster, 1, &request)?);
    }
    // A slow link holds up other clients' calls too, which name no version.
    for change in &changes[..4] {
        sockets.push(send(cluster, 1, &plain_request(change))?);
    }
    sockets.iter_mut().try_for_each(|socket| socket.read_exact(&mut [0]))?;
    let names: Vec<_> = client.traces()?.traces.into_iter().map(|it| it.trace).collect();
    ensure!(names == ["source", "reused"], "after the late calls, the traces are {names:?}");
    ensure!(client.runs(None)?.runs.len() == 1, "a deleted run is back");
    ensure!(ana.traces().is_ok(), "a late revocation took a newer token");

    // A client that means it now needs only the version in its refusal, and for a new name nothing.
    let refusal = plain_reply(cluster, &changes[0])?;
    let version = refusal.lines().find(|line| line.starts_with("ripplecast-version"));
    let header = format!("\r\n{}\r\n", version.unwrap_or_default());
    let dated = String::from_utf8(plain_request(&changes[0]))?.replacen("\r\n", &header, 1);
    for request in [dated.into(), plain_request(&open("new"))] {
        let reply = reply_to(cluster, &request)?;
        ensure!(reply.contains(" 200 "), "a trace cannot be opened: {reply}");
    }
    make(&cluster.client_of(4).with_patience(LIMIT), &changes[1])?;
    plain_removals(cluster, &client)
}

fn plain_reply(cluster: &Cluster, change: &Change) -> anyhow::Result<String> {
    reply_to(cluster, &plain_request(change))
}

fn reply_to(cluster: &Cluster, request: &[u8]) -> anyhow::Result<String> {
    let mut reply = String::new();
    send(cluster, 2, request)?.read_to_string(&mut reply)?;
    Ok(reply)
}

/// Those that name no version are refused with their cure, unless they can undo nothing.
fn plain_removals(cluster: &Cluster, client: &Client) -> anyhow::Result<()> {
    let with_id = format!("/v1/traces/reused?id={}", client.trace("reused")?.id);
    let forget = format!("/v1/servers/{}/forget", client.status()?.servers[0].id);
    client.post::<Token>("/v1/tokens", &json!({ "user": "bo" }))?;
    for (change, expected) in [
        (("/v1/traces/reused", None), with_id.as_str()),
        ((&with_id, None), r#""deleted":"reused""#),
        (("/v1/tokens/ana", None), "send the header Ripplecast-Version"),
        ((&forget, Some(Value::Null)), "send the header Ripplecast-Version"),
        (("/v1/tokens/bo", None), r#""tokens":1"#),
        (("/v1/tokens/bo", None), r#""tokens":0"#),
    ] {
        let reply = plain_reply(cluster, &change)?;
        ensure!(reply.contains(expected), "{} got {reply}", change.0);
    }
    Ok(())
}

pub(super) fn revoked(cluster: &Cluster) -> anyhow::Result<()> {
    let (trace, majority) =
        (Trace::create(cluster, "t")?, cluster.client_of(0).with_patience(LIMIT));
    let ana = holder_of_new_token(cluster, 3)?;
    ana.traces()?;
    super::cut_off_two(cluster)?;
    majority.delete::<Value>("/v1/tokens/ana")?;
    let (ana, sent) = (ana.with_patience(Duration::ZERO), &chunks(0, "revoked")[..32]);
    let get = |client: &Client, path| client.download(path, &(), &mut Vec::new()).is_ok();
    let paths = ["/metrics", "/v1/cluster?stale=true"];
    let answered = std::thread::scope(|scope| {
        let calls = paths.map(|path| scope.spawn(|| get(&ana, path)));
        trace.taken(&ana, sent);
        calls.map(|call| call.join().expect("a client has a bug"))
    });
    ensure!(answered == [false; 2], "a revoked token was answered on {paths:?}: {answered:?}");
    let own_user = cluster.client_of(3);
    ensure!(paths.iter().all(|path| get(&own_user, path)), "the server's own user sees nothing");
    cluster.network.links.send_modify(|it| it.cut.clear());
    wait("all servers are up", || cluster.is_whole().then_some(()))?;
    let stored = sent.iter().filter(|chunk| trace.read(&majority, chunk).is_ok()).count();
    ensure!(stored == 0, "a revoked token stored {stored} chunks");
    Ok(())
}

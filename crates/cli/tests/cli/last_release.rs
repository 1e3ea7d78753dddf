//! The command against the replies of earlier releases' servers, since users get it first.
//!
//! `data/replies/write.py` records them. Run it again once a command makes other calls.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Output};

use ripplecast_api::upload::{Acknowledgement, SealReply, UploadInfo};
use serde_json::{Value, json};

use crate::support::{Site, succeeded};

/// Each command line, with its calls and their replies.
fn recorded(release: &str) -> Vec<(String, Vec<Value>)> {
    let archive = format!("{}/tests/data/replies/{release}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    let json = Command::new("tar").args(["-xJOf", &archive]).output().unwrap().stdout;
    let all: Vec<Value> = serde_json::from_slice(&json).unwrap();
    let calls = |it: &Value| it["calls"].as_array().unwrap().clone();
    all.iter().map(|it| (text(&it["line"]).to_owned(), calls(it))).collect()
}

fn calls_of(line: &str) -> Vec<Value> {
    recorded("0.5.0").into_iter().find(|it| it.0 == line).unwrap().1
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}

/// The names in a request, which that release refuses unless it knows them.
fn shape(request: &Value) -> Value {
    match request {
        Value::Object(all) => all.iter().map(|(name, it)| (name.clone(), shape(it))).collect(),
        Value::Array(all) => all.iter().map(shape).collect(),
        _ => Value::Null,
    }
}

/// The last reply that such a call got.
fn replay(calls: &[Value], call: &Value) -> (u64, String) {
    let is_alike = |it: &&Value| {
        ["method", "target"].iter().all(|key| it[key] == call[key])
            && shape(&it["request"]) == shape(&call["request"])
    };
    match calls.iter().rfind(is_alike) {
        Some(it) => (it["status"].as_u64().unwrap(), text(&it["reply"]).to_owned()),
        None => (400, json!({ "kind": "invalid", "cause": format!("new: {call}") }).to_string()),
    }
}

fn serve(client: &TcpStream, answer: &mut impl FnMut(&Value) -> (u64, String)) -> Option<()> {
    let mut reader = BufReader::new(client);
    let lines = reader.by_ref().lines().map_while(Result::ok);
    let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
    let size = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; size.unwrap_or(0)];
    reader.read_exact(&mut body).ok()?;
    let (mut words, request) = (head.first()?.split(' '), serde_json::from_slice::<Value>(&body));
    let (status, reply) = match (words.next()?, words.next()?) {
        (_, "/healthz" | "/fitz") => (200, "true".to_owned()),
        (method, target) => {
            answer(&json!({ "method": method, "target": target, "request": request.ok() }))
        }
    };
    let head =
        format!("HTTP/1.1 {status} \r\nconnection: close\r\ncontent-length: {}", reply.len());
    write!(reader.get_mut(), "{head}\r\n\r\n{reply}").ok()
}

fn run(line: &str, mut answer: impl FnMut(&Value) -> (u64, String) + Send + 'static) -> Output {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        listener.incoming().flatten().for_each(|client| _ = serve(&client, &mut answer));
    });
    Site::embedded().command(line).env("RIPPLECAST_URL", url).output().unwrap()
}

#[test]
fn every_command_makes_calls_that_it_takes_and_reads_its_replies() {
    for (line, calls) in ["0.5.0", "0.6.0", "0.7.0"].into_iter().flat_map(recorded) {
        // How an upload is cut into batches varies, so only its replies are read.
        if line.starts_with("generate") {
            let reply = |end: &str| {
                text(&calls.iter().find(|it| text(&it["target"]).ends_with(end)).unwrap()["reply"])
            };
            serde_json::from_str::<UploadInfo>(reply("uploads")).unwrap();
            serde_json::from_str::<Acknowledgement>(reply("chunks")).unwrap();
            serde_json::from_str::<SealReply>(reply("seal")).unwrap();
        } else if line != "cluster recover" {
            succeeded(&line, run(&line, move |call| replay(&calls, call)));
        }
    }
}

#[test]
fn a_recovery_that_it_cannot_make_is_refused_with_the_cure() {
    let calls = calls_of("cluster recover");
    let output = run("cluster recover", move |call| replay(&calls, call));
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && said.contains("cluster recover ADDRESSES"), "{said}");
}

#[test]
fn a_watch_goes_on_while_its_servers_are_upgraded_in_turn() {
    let old = text(&calls_of("watch open --once")[0]["reply"]).to_owned();
    let mut new: Value = serde_json::from_str(&old).unwrap();
    new["id"] = 7.into();
    let mut replies = vec![old.clone(), new.to_string(), old].into_iter();
    (new["state"], new["is_preparing"]) = ("ended".into(), false.into());
    new["answer"] = "It is over.".into();
    let answer = move |_: &Value| (200, replies.next().unwrap_or_else(|| new.to_string()));
    assert!(succeeded("watch", run("watch open", answer)).contains("It is over."));
}

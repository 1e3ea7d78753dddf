//! Proxies that change replies, addresses that are wrong, and names that are used again.

use std::time::Duration;

use ripplecast_api::{ApiError, Client, ClientConfig, ErrorKind, TraceId, maybe_elsewhere};
use serde_json::json;

use crate::{client, failure, reply, server};

fn header<'a>(head: &'a str, name: &str) -> &'a str {
    head.lines().find_map(|it| it.strip_prefix(name)?.strip_prefix(": ")).unwrap_or_default()
}

fn download(urls: &[&str]) -> Result<String, ApiError> {
    let mut output = Vec::new();
    client(urls).with_patience(Duration::ZERO).download("/x", &(), &mut output)?;
    Ok(String::from_utf8(output).unwrap())
}

#[test]
fn a_download_never_goes_on_with_another_file() {
    let breaking = server(|_, _| reply(200, &format!("{}!", "a".repeat(100))).replace('!', ""));
    for other in ["b".repeat(200), "a".repeat(10)] {
        let other = server(move |_, _| reply(200, &other));
        assert_eq!(download(&[&breaking, &other]).unwrap_err().kind, ErrorKind::Conflict);
    }
}

#[test]
fn a_file_whose_length_and_header_are_dropped_is_whole_only_with_the_mark() {
    let whole =
        server(|head, _| format!("HTTP/1.0 200 X\r\n\r\nabc{}", header(head, "ripplecast-end")));
    assert_eq!(download(&[&whole]).unwrap(), "abc");
    let cut = server(|_, _| "HTTP/1.0 200 X\r\n\r\nab".into());
    assert_eq!(download(&[&cut]).unwrap_err().kind, ErrorKind::Unavailable);
}

#[test]
fn replies_that_are_a_proxys_own_or_cut_by_it_are_passed_over() {
    let good = server(|_, _| reply(200, "[1]"));
    for status in [200, 403, 408, 429] {
        let page = reply(status, "<html>").replacen("\r\n", "\r\ncontent-type: text/html\r\n", 1);
        let proxy = server(move |_, _| page.clone());
        assert_eq!(client(&[&proxy, &good]).get::<Vec<u32>>("/x", &()), Ok(vec![1]));
        assert_eq!(download(&[&proxy, &good]).unwrap(), "[1]");
    }
    let cutting = server(|_, _| "HTTP/1.0 200 X\r\n\r\n[1,".into());
    assert_eq!(client(&[&cutting, &good]).get::<Vec<u32>>("/x", &()), Ok(vec![1]));
}

#[test]
fn an_address_whose_port_is_no_port_is_refused() {
    let is_taken = |url: &str| Client::new(&ClientConfig::new(url, None)).is_ok();
    for port in ["74200", "65536", "", "74x", "-1"] {
        assert!(!is_taken(&format!("127.0.0.1:{port}")) && !is_taken(&format!("[::1]:{port}")));
    }
    assert!(
        ["127.0.0.1", "localhost:65535/ripple", "[::1]", "[::1]:7420"].into_iter().all(is_taken)
    );
}

#[test]
fn another_clusters_version_dates_no_call() {
    let refusal = failure(&maybe_elsewhere()).replacen("\r\n", "\r\nripplecast-version: 99\r\n", 1);
    let stranger = server(move |_, _| refusal.clone());
    let own = server(|head, _| reply(200, header(head, "ripplecast-version")));
    assert_eq!(client(&[&stranger, &own]).delete::<u32>("/x"), Ok(0));
}

#[test]
fn a_wait_for_a_trace_does_not_end_with_another_of_its_name() {
    let cluster = server(|_, number| {
        let (id, state) = if number == 0 { (1, "building") } else { (2, "ready") };
        let trace = json!({
            "trace": "t", "id": id, "state": state, "owner": "", "groups": [], "source": "",
            "recorded_at": "2027-01-01T00:00:00Z", "labels": {}, "ranks": 1, "stored_bytes": 0,
            "pinned": false,
        });
        reply(200, &trace.to_string())
    });
    let client = client(&[&cluster]);
    assert_eq!(client.wait_for_trace("t", |_| {}).unwrap_err().kind, ErrorKind::NotFound);
    assert!(client.wait_for_known_trace("t", Some(TraceId(1)), |_| {}).is_err());
    assert_eq!(client.wait_for_trace("t", |_| {}).unwrap().id, TraceId(2));
}

#[test]
fn a_partial_upload_is_not_cut_where_a_restore_may_have_lost_its_chunks() {
    use ripplecast_api::upload::Uploader;
    use ripplecast_trace::{ChunkSink, RankDeclaration, RankHasher, RankId, TraceHeader};

    for saved_by in ["first", "restored"] {
        let url = server(move |head, _| {
            // One object serves as each of the three replies.
            let all = json!({
                "id": 1, "sealed": head.contains("/seal"), "partial": true, "copies": 1, "copysets": 0, "group_ranks": 1,
                "server": "", "collectors": [], "chunks": 0, "declarations": 1,
                "cluster": if head.contains("/chunks") { saved_by } else { "first" },
            });
            reply(200, &all.to_string())
        });
        let uploader = Uploader::new(client(&[&url]), "t");
        uploader.begin(&TraceHeader { ranks: 1, partial: true, ..Default::default() }).unwrap();
        let hash = RankHasher::default().hash();
        uploader.declare(RankDeclaration { rank: RankId(0), chunks: 0, events: 0, hash }).unwrap();
        assert_eq!(uploader.finish().is_ok(), saved_by == "first");
    }
}

//! The client against scripted servers that fail in each way that a real one can.

mod clusters;
mod slow_link;
mod strangers;

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use ripplecast_api::{
    ApiError, Client, ClientConfig, ErrorKind, Refusal, RunId, StepTimes, check_trace_name,
};
use ripplecast_trace::Nanos;

/// Answers each request with what `script` makes of its head and its number.
fn server(script: impl Fn(&str, usize) -> String + Send + Sync + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (script, count) = (Arc::new(script), Arc::new(AtomicUsize::new(0)));
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let (script, count) = (script.clone(), count.clone());
            std::thread::spawn(move || {
                let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
                let reply = script(&head.join("\n"), count.fetch_add(1, Ordering::SeqCst));
                let _ = stream.write_all(reply.as_bytes());
            });
        }
    });
    url
}

fn reply(status: u16, body: &str) -> String {
    format!(
        "HTTP/1.1 {status} X\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    )
}

fn failure(error: &ApiError) -> String {
    reply(error.kind.http_status(), &serde_json::to_string(error).unwrap())
}

fn client(urls: &[&str]) -> Client {
    Client::new(&ClientConfig::new(urls.join(","), Some("sesame".into()))).unwrap()
}

#[test]
fn goes_past_servers_that_hang_up_are_paused_or_are_cut_off() {
    let dying = server(|_, _| String::new());
    // The kernel accepts for a paused process, which then never reads.
    let paused = TcpListener::bind("127.0.0.1:0").unwrap();
    let cut_off = server(|_, _| failure(&ApiError::unavailable("no leader")));
    let good = server(|head, _| reply(200, &head.contains("Bearer sesame").to_string()));
    let client = client(&[&dying, &paused.local_addr().unwrap().to_string(), &cut_off, &good]);
    assert_eq!(client.get::<bool>("/x", &()), Ok(true));
}

#[test]
fn tries_a_server_last_once_it_has_been_silent() {
    let flaky = server(|_, number| if number == 0 { String::new() } else { reply(200, "1") });
    let good = server(|_, _| reply(200, "2"));
    let client = client(&[&flaky, &good]);
    assert_eq!(client.get::<u32>("/x", &()), Ok(2));
    assert_eq!(client.at([&flaky, &good]).unwrap().get::<u32>("/x", &()), Ok(2));
    assert_eq!(client.at([&flaky]).unwrap().get::<u32>("/x", &()), Ok(1));
}

#[test]
fn waits_for_a_slow_server_that_is_alive() {
    let slow = server(|head, number| {
        if !head.contains("/healthz") {
            std::thread::sleep(Duration::from_secs(5));
        }
        reply(200, &number.to_string())
    });
    assert_eq!(client(&[&slow]).get::<u32>("/x", &()), Ok(0));
}

#[test]
fn asks_a_second_server_beside_one_that_says_it_is_unfit_and_takes_the_first_answer() {
    let unfit = |answers: bool| {
        let (probed, probe) = std::sync::mpsc::sync_channel(8);
        let probe = std::sync::Mutex::new(probe);
        server(move |head, _| match head {
            _ if head.contains("/fitz") => reply(200, "false"),
            _ if head.contains("/healthz") => (probed.try_send(()).ok(), reply(200, "true")).1,
            _ if answers => (probe.lock().unwrap().recv().ok(), reply(200, "1")).1,
            _ => loop {
                std::thread::park();
            },
        })
    };
    let good = server(|_, _| reply(200, "2"));
    assert_eq!(client(&[&unfit(false), &good]).get::<u32>("/x", &()), Ok(2));
    let cut_off = server(|_, _| failure(&ApiError::unavailable("no leader")));
    let client = client(&[&unfit(true), &cut_off]).with_patience(Duration::ZERO);
    assert_eq!(client.get::<u32>("/x", &()), Ok(1));
}

#[test]
fn a_change_goes_past_several_unfit_servers_without_being_sent_to_them() {
    let sent = Arc::new(AtomicUsize::new(0));
    let unfit = [(); 3].map(|()| {
        let sent = sent.clone();
        server(move |head, _| match head {
            _ if head.contains("/fitz") || head.contains("/healthz") => reply(200, "false"),
            _ => {
                sent.fetch_add(1, Ordering::SeqCst);
                std::thread::sleep(Duration::from_secs(20));
                failure(&ApiError::unavailable("no leader"))
            }
        })
    });
    let good = server(|_, _| reply(200, "true"));
    assert_eq!(client(&[&unfit[0], &unfit[1], &unfit[2], &good]).delete::<bool>("/x"), Ok(true));
    assert_eq!(sent.load(Ordering::SeqCst), 1);
}

#[test]
fn retries_a_refusal_only_if_it_says_when() {
    let full = |retry_after_ms| {
        let resource = "queued runs".into();
        ApiError::full(Refusal { resource, usage: 9, limit: 9, request: 1, retry_after_ms })
    };
    let once = |error: ApiError| {
        server(move |_, number| if number == 0 { failure(&error) } else { reply(200, "1") })
    };
    assert_eq!(client(&[&once(full(Some(5)))]).get::<u32>("/x", &()), Ok(1));
    assert_eq!(client(&[&once(full(None))]).get::<u32>("/x", &()), Err(full(None)));
}

#[test]
fn a_download_that_breaks_goes_on_without_repeating_a_byte() {
    let breaking = server(|_, _| reply(200, "abcdefgh").replace("efgh", ""));
    let good = server(|_, _| reply(200, "abcdefgh"));
    let mut output = Vec::new();
    assert_eq!(client(&[&breaking, &good]).download("/x", &(), &mut output), Ok(8));
    assert_eq!(output, b"abcdefgh");
}

#[test]
fn a_download_of_no_stated_length_is_whole_only_if_it_ends_with_the_mark() {
    let proxy = server(|head, number| {
        let mark = head.lines().find_map(|it| it.strip_prefix("ripplecast-end: ")).unwrap();
        let body = format!("{}{mark}", "abcdefgh".repeat(10));
        let sent = [0, 5, 70, 80, body.len() - 1].get(number).map_or(&body[..], |&it| &body[..it]);
        format!("HTTP/1.0 200 X\r\nripplecast-end: {mark}\r\n\r\n{sent}")
    });
    let mut output = Vec::new();
    assert_eq!(client(&[&proxy]).download("/x", &(), &mut output), Ok(80));
    assert_eq!(output, "abcdefgh".repeat(10).as_bytes());
}

#[test]
fn names_the_servers_when_none_answers() {
    let dying = server(|_, _| String::new());
    let error = client(&[&dying]).with_patience(Duration::ZERO).status().unwrap_err();
    assert_eq!(error.kind, ErrorKind::Unavailable);
    assert!(error.cause.contains(&dying), "{error}");
}

#[test]
fn trace_names_are_plain_and_never_a_run() {
    for good in ["m", "ocean_v2.1", "run-a", "Ægir"] {
        assert_eq!(check_trace_name(good), Ok(()));
    }
    for bad in ["", "run-7", "..", "a/b", "a b", "-x", "\u{1b}[2J", &"x".repeat(129)] {
        assert!(check_trace_name(bad).is_err(), "{bad:?}");
    }
    assert_eq!(serde_json::to_string(&RunId(7)).unwrap(), "\"run-7\"");
}

#[test]
fn step_percentiles_go_by_nearest_rank() {
    let times = StepTimes::of((1..=200).rev().map(Nanos));
    assert_eq!(
        (times.mean_ns, times.median_ns, times.p99_ns),
        (Nanos(100), Nanos(100), Nanos(198))
    );
}

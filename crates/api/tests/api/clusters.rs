//! A client whose addresses are not those that the servers advertise.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use ripplecast_api::{ApiError, CLUSTER_HEADER, maybe_elsewhere};

use crate::{client, failure, reply, server};

/// What a server of this cluster replies. It takes only calls that name the cluster.
fn reply_of(cluster: u32, head: &str) -> String {
    let name = format!("{CLUSTER_HEADER}: {cluster}");
    let is_taken = head.contains(&name) || head.contains("/healthz");
    let text =
        if is_taken { reply(200, &cluster.to_string()) } else { failure(&maybe_elsewhere()) };
    text.replacen("\r\n", &format!("\r\n{name}\r\n"), 1)
}

#[test]
fn settles_on_a_cluster_behind_proxies_that_pass_on_only_calls() {
    let proxy =
        || server(|head, _| if head.contains("/v1/") { reply_of(1, head) } else { reply(404, "") });
    let client = client(&[&proxy(), &proxy()]).with_patience(Duration::ZERO);
    assert_eq!(client.get::<u32>("/v1/x", &()), Ok(1));
}

#[test]
fn a_second_server_that_is_asked_beside_an_unfit_one_gets_to_answer() {
    let unfit = server(|head, _| match head {
        _ if head.contains("/fitz") => reply(200, "false"),
        _ if head.contains("/healthz") => reply(200, "true"),
        _ => (std::thread::sleep(Duration::from_secs(60)), reply(200, "0")).1,
    });
    let other = server(|head, _| reply_of(1, head));
    assert_eq!(client(&[&unfit, &other]).get::<u32>("/v1/x", &()), Ok(1));
}

#[test]
fn keeps_to_its_cluster_while_that_is_silent_and_follows_one_that_has_all_its_addresses() {
    for is_replaced in [false, true] {
        let is_later = Arc::new(AtomicBool::new(false));
        let [first, second] = [is_replaced, true].map(|goes_to_another| {
            let is_later = is_later.clone();
            server(move |head, _| match is_later.load(Relaxed) {
                false => reply_of(1, head),
                true if goes_to_another => reply_of(2, head),
                true => String::new(),
            })
        });
        let client = client(&[&first, &second]);
        assert_eq!(client.get::<u32>("/v1/x", &()), Ok(1));
        is_later.store(true, Relaxed);
        let patience = Duration::from_secs(if is_replaced { 60 } else { 2 });
        let answer = client.with_patience(patience).get::<u32>("/v1/x", &());
        assert_eq!(answer.ok(), is_replaced.then_some(2));
    }
}

#[test]
fn a_change_that_the_second_server_finds_late_goes_to_it_again_at_once() {
    let unfit = server(|head, _| match head {
        _ if head.contains("/fitz") => reply(200, "false"),
        _ if head.contains("/healthz") => reply(200, "true"),
        _ => (std::thread::sleep(Duration::from_secs(20)), reply(200, "0")).1,
    });
    let is_repeat = AtomicBool::new(false);
    let other = server(move |head, _| match head {
        _ if !head.contains("/v1/") => reply(200, "true"),
        _ if is_repeat.swap(true, Relaxed) => reply(200, "1"),
        _ => failure(&ApiError::overtaken()),
    });
    assert_eq!(client(&[&unfit, &other]).delete::<u32>("/v1/x"), Ok(1));
}

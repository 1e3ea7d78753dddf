//! Plain HTTP calls with no version, which may be late repeats.

use std::io::{Read, Write};
use std::net::TcpStream;

use serde_json::{Value, json};

use crate::support::Site;
use crate::uploads::opening;

/// Gives the reply's status and version.
fn post(site: &Site, path: &str, body: &Value, version: Option<u64>) -> (u16, u64) {
    let cluster = site.cluster.as_ref().unwrap();
    let address = cluster["servers"][0]["url"].as_str().unwrap().replace("http://", "");
    let (token, body) = (cluster["token"].as_str().unwrap(), body.to_string());
    let version = version.map_or(String::new(), |it| format!("Ripplecast-Version: {it}\r\n"));
    let (mut socket, mut reply) = (TcpStream::connect(&address).unwrap(), String::new());
    let request = format!(
        "POST {path} HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {token}\r\n{version}\
         Connection: close\r\nContent-Type: application/json\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    );
    socket.write_all(request.as_bytes()).unwrap();
    socket.read_to_string(&mut reply).unwrap();
    let version = reply.lines().find_map(|line| line.strip_prefix("ripplecast-version: "));
    (reply[9..12].parse().unwrap(), version.unwrap().parse().unwrap())
}

/// The server reads the same bytes whether a call is late or new, and its reply is true of both.
#[test]
fn a_deleted_name_is_taken_again_only_by_a_call_that_says_when_it_was_sent() {
    let site = Site::cluster(2);
    site.json("generate ring --name source --ranks 4 --steps 8");
    let mut keyed = opening("keyed", 4);
    keyed["key"] = "a key".into();
    let calls = [
        ("plain", "/v1/uploads", opening("plain", 4)),
        ("keyed", "/v1/uploads", keyed),
        (
            "derived",
            "/v1/traces/source/restep",
            json!({ "name": "derived", "steps": { "count": 4 } }),
        ),
    ];
    for (name, path, body) in calls {
        let exists = || site.client().trace(name).is_ok();
        let (status, before) = post(&site, path, &body, None);
        assert_eq!((status, exists()), (200, true));
        site.json(&format!("delete {name}"));

        assert_eq!((post(&site, path, &body, Some(before)).0, exists()), (503, false));
        let (status, now) = post(&site, path, &body, None);
        assert_eq!((status, exists()), (400, false));
        assert_eq!((post(&site, path, &body, Some(now)).0, exists()), (200, true));
        assert_eq!(post(&site, path, &body, None).0, 200, "joining it changes nothing");
    }
    let mut other_steps = opening("plain", 4);
    other_steps["steps"] = json!({ "count": 2 });
    assert_eq!(post(&site, "/v1/uploads", &other_steps, None).0, 400);
}

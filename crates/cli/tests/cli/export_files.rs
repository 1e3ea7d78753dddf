//! An export is whole and right, or it fails and leaves what was there.

use std::fs::{self, Permissions};
use std::io::{Read, Write};
use std::os::unix::fs::{PermissionsExt, symlink};

use crate::support::Site;

#[test]
fn a_file_behind_a_link_is_replaced_only_when_whole_and_keeps_its_mode() {
    let site = Site::embedded();
    site.json("generate ring --name t --ranks 4 --steps 3");
    fs::write(site.path("kept.csv"), "earlier").unwrap();
    fs::set_permissions(site.path("kept.csv"), Permissions::from_mode(0o600)).unwrap();
    symlink("kept.csv", site.path("link.csv")).unwrap();
    site.error("export t --steps 70..80 --output link.csv");
    assert_eq!(fs::read_to_string(site.path("kept.csv")).unwrap(), "earlier");

    let whole = site.text("export t --output -");
    for name in ["link.csv", "kept.csv"] {
        site.json(&format!("export t --output {name}"));
        assert_eq!(fs::read_to_string(site.path("kept.csv")).unwrap(), whole);
        assert_eq!(site.path("kept.csv").metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
    assert!(site.path("link.csv").is_symlink());
    assert!(site.text("export t --output /dev/stdout").starts_with(&whole));
}

#[test]
fn an_extension_that_names_no_format_is_said_to_give_csv() {
    let site = Site::embedded();
    site.json("generate ring --name t --ranks 4 --steps 3");
    let said = |flags: &str| {
        let output = site.command(&format!("export t --output {flags}")).output().unwrap();
        assert!(output.status.success());
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(said("t.html").contains("the file is CSV") && said("t.csv.gz").contains("is CSV"));
    assert_eq!(said("t.txt --format csv") + &said("t.parquet"), "");
    site.json("export t --output plain");
    assert_eq!(fs::read(site.path("t.html")).unwrap(), fs::read(site.path("plain")).unwrap());
}

#[test]
fn over_http_1_0_an_export_states_its_length_or_ends_with_the_callers_mark() {
    let site = Site::cluster(2);
    site.json("generate ocean --name t --ranks 64 --steps 10");
    let cluster = site.cluster.as_ref().unwrap();
    let [url, token] =
        [&cluster["servers"][0]["url"], &cluster["token"]].map(|it| it.as_str().unwrap());
    for format in ["csv", "parquet", "perfetto", "goal"] {
        let fetch = |more: &str| {
            let mut socket = std::net::TcpStream::connect(&url["http://".len()..]).unwrap();
            let call = format!("GET /v1/runs/t/export?format={format} HTTP/1.0");
            write!(socket, "{call}\r\n{more}Authorization: Bearer {token}\r\n\r\n").unwrap();
            let mut reply = Vec::new();
            socket.read_to_end(&mut reply).unwrap();
            let body =
                reply.split_off(reply.windows(4).position(|it| it == b"\r\n\r\n").unwrap() + 4);
            (String::from_utf8(reply).unwrap(), body)
        };
        let (head, body) = fetch("");

        site.json(&format!("export t --output t.{format}"));
        let whole = fs::read(site.path(&format!("t.{format}"))).unwrap();
        assert!(head.contains(&format!("content-length: {}\r\n", whole.len())), "{head}");
        assert!(body == whole, "{format} differs");

        let (head, body) = fetch("Ripplecast-End: 0f3a\r\n");
        assert!(head.contains("ripplecast-end: 0f3a\r\n") && !head.contains("content-length"));
        assert!(body == [&whole[..], b"0f3a"].concat(), "{format} differs");
    }
}

#[test]
fn over_http_1_1_files_end_with_the_callers_mark_too_since_a_proxy_may_drop_the_chunks() {
    let site = Site::cluster(2);
    site.json("generate ring --name t --ranks 4 --steps 3");
    let cluster = site.cluster.as_ref().unwrap();
    let [url, token] =
        [&cluster["servers"][0]["url"], &cluster["token"]].map(|it| it.as_str().unwrap());
    for (file, end) in [("export", "0f3a\r\n0\r\n\r\n"), ("report", "0f3a")] {
        let address = &url["http://".len()..];
        let mut socket = std::net::TcpStream::connect(address).unwrap();
        let call =
            format!("GET /v1/runs/t/{file} HTTP/1.1\r\nHost: {address}\r\nConnection: close");
        write!(socket, "{call}\r\nRipplecast-End: 0f3a\r\nAuthorization: Bearer {token}\r\n\r\n")
            .unwrap();
        let mut reply = String::new();
        socket.read_to_string(&mut reply).unwrap();
        assert!(reply.contains("ripplecast-end: 0f3a\r\n") && reply.ends_with(end), "{file}");
    }
}

//! A link whose queue is longer than a probe's usual time.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::time::Duration;

use ripplecast_api::{Client, ClientConfig};

const BODY_BYTES: usize = 1 << 20;

#[test]
fn a_large_body_gets_through_a_link_that_delays_every_probe() {
    let door = TcpListener::bind("127.0.0.1:0").unwrap();
    let config = ClientConfig::new(door.local_addr().unwrap().to_string(), None);
    std::thread::spawn(move || {
        for socket in door.incoming().flatten() {
            std::thread::spawn(move || {
                let mut call = BufReader::new(&socket);
                let head = call.by_ref().lines().map_while(Result::ok);
                let head: Vec<_> = head.take_while(|line| !line.is_empty()).collect();
                let is_upload = head[0].starts_with("POST");
                call.read_exact(&mut vec![0; if is_upload { BODY_BYTES } else { 0 }]).ok();
                std::thread::sleep(Duration::from_secs(if is_upload { 7 } else { 3 }));
                let reply = "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 2\r\n\r\nok";
                (&socket).write_all(reply.as_bytes()).ok();
            });
        }
    });
    let reply = Client::new(&config).unwrap().post_bytes("/up", vec![0; BODY_BYTES].into());
    assert_eq!(reply.unwrap(), b"ok");
}

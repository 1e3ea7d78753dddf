//! What another user of the machine gets by listening on a loopback port. These need root.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use ripplecast_api::{Client, ClientConfig, OwnerProof, Token, TokenRequest, hash_token};
use ripplecast_net::tcp::Tcp;
use ripplecast_net::{Dialer, Lane};
use serde_json::Value;
use tokio::task::block_in_place;

use crate::common::{member, start};

pub const NOBODY: u32 = 65534;

pub fn can_be_another_user() -> bool {
    let is_root = rustix::process::geteuid().is_root();
    assert!(is_root || std::env::var("CI").is_err(), "CI must run as root");
    if !is_root {
        eprintln!("skipped: only root can act as another user");
    }
    is_root
}

pub fn as_user<T: Send>(uid: u32, work: impl FnOnce() -> T + Send) -> T {
    let work = || {
        // On Linux this changes one thread alone, and those that it starts.
        rustix::thread::set_thread_uid(rustix::process::Uid::from_raw(uid)).unwrap();
        work()
    };
    std::thread::scope(|scope| scope.spawn(work).join().unwrap())
}

/// A listener of `uid` that passes everything on to `server`, and what it has been sent.
fn relay(uid: u32, server: SocketAddr) -> (SocketAddr, Arc<Mutex<Vec<u8>>>) {
    let door = as_user(uid, || TcpListener::bind("127.0.0.1:0").unwrap());
    let (address, heard) = (door.local_addr().unwrap(), Arc::<Mutex<Vec<u8>>>::default());
    let kept = heard.clone();
    std::thread::spawn(move || {
        for mut client in door.incoming().flatten() {
            let (mut server, heard) = (TcpStream::connect(server).unwrap(), kept.clone());
            let (mut from, mut to) = (server.try_clone().unwrap(), client.try_clone().unwrap());
            std::thread::spawn(move || std::io::copy(&mut from, &mut to));
            std::thread::spawn(move || {
                let mut bytes = [0; 4096];
                while let Ok(length @ 1..) = client.read(&mut bytes) {
                    heard.lock().extend(&bytes[..length]);
                    server.write_all(&bytes[..length]).unwrap();
                }
            });
        }
    });
    (address, heard)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_token_goes_through_no_other_users_listener_even_if_that_relays() {
    if !can_be_another_user() {
        return;
    }
    let folder = tempfile::tempdir().unwrap();
    let server = start(member(folder.path(), 0, None)).await;
    let address = server.address.parse().unwrap();
    let (stranger, heard) = relay(NOBODY, address);
    block_in_place(|| {
        let owner = Client::new(&ClientConfig::new(server.url(), None)).unwrap();
        let request = TokenRequest { user: Some("ana".into()), ..Default::default() };
        let Token { token, .. } = owner.post("/v1/tokens", &request).unwrap();
        let list = |urls: String| {
            let client = Client::new(&ClientConfig::new(urls, Some(token.clone()))).unwrap();
            client.with_patience(Duration::from_secs(20)).get::<Value>("/v1/traces", &())
        };
        list(format!("{stranger},{address}")).unwrap();
        let refused = list(stranger.to_string()).unwrap_err();
        assert!(refused.cause.contains("user 65534 listens there"), "{refused}");
        assert!(!String::from_utf8_lossy(&heard.lock()).contains(&token));

        // A user's own tunnel, and root's proxy.
        for uid in [NOBODY, 0] {
            let (tunnel, _) = relay(uid, address);
            as_user(NOBODY, || list(tunnel.to_string())).unwrap();
        }
        let hash = hash_token(&token);
        let proof = owner.get(&format!("/v1/owner/{}", OwnerProof::subject(&hash)), &());
        assert_eq!(proof, Ok(OwnerProof::new(&hash, 0)));
    });
    let greeted = Tcp::default().dial(&stranger.to_string(), Lane::Control).await;
    assert!(greeted.is_err(), "a peer would have sent its greeting");
    server.stop().await;
}

#[test]
fn a_token_goes_to_the_server_of_another_user_that_gave_it_out() {
    if !can_be_another_user() {
        return;
    }
    let serving = as_user(NOBODY, || {
        let (folder, runtime) = (tempfile::tempdir().unwrap(), tokio::runtime::Runtime::new());
        let runtime = runtime.unwrap();
        let server = runtime.block_on(start(member(folder.path(), 0, None)));
        let owner = Client::new(&ClientConfig::new(server.url(), None)).unwrap();
        let request = TokenRequest { user: Some("ana".into()), ..Default::default() };
        let Token { token, .. } = owner.post("/v1/tokens", &request).unwrap();
        (folder, runtime, server, token)
    });
    let (_folder, runtime, server, token) = serving;
    let client = Client::new(&ClientConfig::new(server.url(), Some(token))).unwrap();
    as_user(NOBODY - 1, || client.get::<Value>("/v1/traces", &())).unwrap();
    runtime.block_on(server.stop());
}

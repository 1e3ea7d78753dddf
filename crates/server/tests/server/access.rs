//! TLS, the cluster's secret and tokens, as a client meets them.

use std::io::{Read, Write};
use std::time::Duration;

use ripplecast_api::{ApiError, Client, ClientConfig, ErrorKind, Revoked, Token, TokenRequest};
use ripplecast_control::{Caller, Command, Role};
use ripplecast_net::NetError;
use ripplecast_server::{Config, Server, access};
use tokio::task::block_in_place;

use crate::common::{member, start};
use crate::strangers::{NOBODY, as_user, can_be_another_user};

fn make(client: &Client, request: TokenRequest) -> Result<String, ApiError> {
    client.post("/v1/tokens", &request).map(|made: Token| made.token)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_token_allows_only_its_role_over_tls() {
    let folder = tempfile::tempdir().unwrap();
    let keys = folder.path().join("access");
    let admin = access::set_up(&keys, &["hpc-a".into()]).unwrap();
    let secure = |config| Config { access: Some(keys.clone()), ..config };
    let first = start(secure(member(folder.path(), 0, None))).await;
    // A renewed certificate has the same authority, so old and new servers mix.
    assert_eq!(
        access::set_up(&keys, &["hpc-a".into(), "hpc-b".into()]).unwrap(),
        first.admin_token()
    );
    let second = start(secure(member(folder.path(), 1, Some(&first)))).await;
    assert!(second.url().starts_with("https://"));

    // A site's bundle, in which the cluster's authority is not the first.
    access::set_up(&folder.path().join("other"), &["hpc-z".into()]).unwrap();
    let authority = |name| std::fs::read(folder.path().join(name).join(access::AUTHORITY_FILE));
    let bundle = folder.path().join("bundle.pem");
    std::fs::write(&bundle, ["other", "access"].map(|it| authority(it).unwrap()).concat()).unwrap();

    block_in_place(|| {
        let client = |server: &Server, token: Option<&str>| {
            let ca_file = Some(bundle.clone());
            Client::new(&ClientConfig {
                ca_file,
                ..ClientConfig::new(server.url(), token.map(Into::into))
            })
            .unwrap()
        };
        let refusal = |token| client(&second, token).status().err().map(|error| error.kind);
        assert_eq!(refusal(None), Some(ErrorKind::Unauthenticated));
        assert_eq!(refusal(Some("guess")), Some(ErrorKind::Unauthenticated));

        let for_ana = TokenRequest { user: Some("ana".into()), ..TokenRequest::default() };
        let ana = make(&client(&first, Some(&admin)), for_ana.clone()).unwrap();
        assert_eq!(refusal(Some(&ana)), None);
        let as_ana = client(&second, Some(&ana));
        assert_eq!(
            make(&as_ana, TokenRequest { admin: true, ..for_ana }).unwrap_err().kind,
            ErrorKind::Forbidden
        );
        let upload =
            make(&as_ana, TokenRequest { upload: Some("t".into()), ..TokenRequest::default() })
                .unwrap();
        assert_eq!(refusal(Some(&upload)), Some(ErrorKind::Forbidden));
        // This call checks its token by itself.
        let watch = |token: &str| {
            let status = client(&first, Some(token)).get::<()>("/v1/traces/t/watch", &());
            status.unwrap_err().kind
        };
        assert_eq!([watch(&ana), watch(&upload)], [ErrorKind::NotFound, ErrorKind::Forbidden]);

        let revoked: Revoked = client(&second, Some(&admin)).delete("/v1/tokens/ana").unwrap();
        assert_eq!((revoked.tokens, watch(&ana)), (2, ErrorKind::Unauthenticated));
        assert_eq!(refusal(Some(&ana)), Some(ErrorKind::Unauthenticated));
    });
    first.stop().await;
    second.stop().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_server_with_another_secret_cannot_join() {
    let folder = tempfile::tempdir().unwrap();
    let with_secret = |name: &str, config| {
        access::set_up(&folder.path().join(name), &[]).unwrap();
        Config { access: Some(folder.path().join(name)), ..config }
    };
    let first = start(with_secret("ours", member(folder.path(), 0, None))).await;
    let stranger =
        Server::start(with_secret("theirs", member(folder.path(), 1, Some(&first)))).await.unwrap();
    while !matches!(stranger.control.last_trouble(), Some(NetError::Denied(_))) {
        assert!(!stranger.control.is_ready());
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(first.control.read().await.unwrap().members.len(), 1);
    first.stop().await;
    stranger.stop().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_server_without_a_secret_stays_on_loopback() {
    let folder = tempfile::tempdir().unwrap();
    let refused = Server::start(Config::new(folder.path(), "0.0.0.0:0")).await.err().unwrap();
    assert!(refused.to_string().contains("access setup"), "{refused}");

    let server = start(member(folder.path(), 0, None)).await;
    let get_metrics = |host: &str| {
        let mut socket = std::net::TcpStream::connect(&server.address).unwrap();
        write!(socket, "GET /metrics HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n\r\n")
            .unwrap();
        let mut reply = String::new();
        socket.read_to_string(&mut reply).unwrap();
        reply
    };
    block_in_place(|| {
        assert!(get_metrics(&server.address).contains("\nripplecast_servers 1\n"));
        assert!(get_metrics("elsewhere.invalid").starts_with("HTTP/1.1 403"));
    });
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_change_is_refused_if_its_token_is_revoked_before_it_commits() {
    let folder = tempfile::tempdir().unwrap();
    let server = start(member(folder.path(), 0, None)).await;
    let grant = |by, hash| Command::AddToken { by, hash, grant: Caller::new("bo", Role::Admin) };
    server.control.propose(grant(Caller::admin(), [1; 32])).await.unwrap();
    // What a server that is cut off goes on believing.
    let bo = server.control.catalogue().caller([1; 32], ripplecast_api::Timestamp::now()).unwrap();
    server.control.propose(grant(bo.clone(), [2; 32])).await.unwrap();

    let revoke = Command::RevokeTokens { by: Caller::admin(), user: "bo".into() };
    server.control.propose(revoke).await.unwrap();
    server.control.propose(grant(Caller::admin(), [3; 32])).await.unwrap();
    let refused = server.control.propose(grant(bo, [4; 32])).await.unwrap_err();
    assert_eq!(refused.kind, ErrorKind::Unauthenticated);
    assert!(server.control.catalogue().tokens.keys().eq([&[3; 32]]));

    let client = Client::new(&ClientConfig::new(server.url(), None)).unwrap();
    let refused = block_in_place(|| client.delete::<Revoked>("/v1/tokens/admin")).unwrap_err();
    assert!(refused.cause.contains("cannot be revoked"), "{refused}");
    server.stop().await;
}

#[test]
fn setups_at_one_time_leave_files_that_belong_together() {
    for _ in 0..20 {
        let folder = tempfile::tempdir().unwrap();
        let set_up = || access::set_up(folder.path(), &["hpc-a".into()]).unwrap();
        let tokens =
            std::thread::scope(|all| [(); 6].map(|()| all.spawn(set_up)).map(|it| it.join()));
        let read = |name| std::fs::read(folder.path().join(name)).unwrap();
        ripplecast_net::tcp::Tls::new(&read("ca.pem"), &read("server.pem"), &read("server.key"))
            .unwrap();
        let last = set_up();
        assert!(tokens.into_iter().all(|token| token.unwrap() == last));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn later_setups_keep_the_latest_hosts_that_a_handshake_has_room_for() {
    let folder = tempfile::tempdir().unwrap();
    let keys = folder.path().join("access");
    let set_up_job = |job| {
        let hosts = Vec::from_iter((0..500).map(|node| format!("node-{node}.rack-{job}.lab.org")));
        access::set_up(&keys, &hosts).unwrap()
    };
    (0..8).for_each(|job| drop(set_up_job(job)));
    access::set_up(&keys, &["127.0.0.2".into()]).unwrap();
    let token = set_up_job(8);
    let too_many = Vec::from_iter((0..4096).map(|node| format!("node-{node}.rack-9.lab.org")));
    assert!(access::set_up(&keys, &too_many).unwrap_err().cause.contains("the limit is"));
    let (access, listen) = (Some(keys.clone()), "127.0.0.2:0".into());
    let server = start(Config { access, listen, ..member(folder.path(), 0, None) }).await;
    let ca_file = Some(keys.join(access::AUTHORITY_FILE));
    let client =
        Client::new(&ClientConfig { ca_file, ..ClientConfig::new(server.url(), Some(token)) });
    block_in_place(|| client.unwrap().status()).unwrap();
    server.stop().await;
}

#[test]
fn adding_a_host_drops_no_other_within_the_limit() {
    let folder = tempfile::tempdir().unwrap();
    let hosts =
        Vec::from_iter((0..1500).map(|node| format!("compute-{node:04}.cluster.halvard.example")));
    access::set_up(folder.path(), &hosts).unwrap();
    access::set_up(folder.path(), &["127.0.0.2".into()]).unwrap();
    assert_eq!(std::fs::read_to_string(folder.path().join("hosts")).unwrap().lines().count(), 1501);
}

#[test]
fn a_wildcard_that_would_match_nothing_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let set_up = |host: &str| access::set_up(folder.path(), &[host.into()]).is_ok();
    assert_eq!(
        ["*.cluster", "*.cluster.", "a..b", "*.lab.org"].map(set_up),
        [false, false, false, true]
    );
}

/// Needs root, to call as someone else.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn another_user_of_the_machine_needs_a_token_and_cannot_be_a_peer() {
    if !can_be_another_user() {
        return;
    }
    let folder = tempfile::tempdir().unwrap();
    let server = start(member(folder.path(), 0, None)).await;
    let as_nobody = |request: &str| {
        let address = server.address.parse::<std::net::SocketAddr>().unwrap();
        let mut socket = as_user(NOBODY, || std::net::TcpStream::connect(address).unwrap());
        socket.write_all(&request.chars().map(|it| it as u8).collect::<Vec<_>>()).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(4))).unwrap();
        let mut reply = String::new();
        socket.read_to_string(&mut reply).map(|_| reply)
    };
    let status = |header: String| {
        let request = format!("GET /v1/traces HTTP/1.0\r\n{header}\r\n");
        as_nobody(&request).unwrap()[9..12].to_owned()
    };
    block_in_place(|| {
        let owner = Client::new(&ClientConfig::new(server.url(), None)).unwrap();
        let ana = make(&owner, TokenRequest { user: Some("ana".into()), ..Default::default() });
        let bearer = |token| format!("Authorization: Bearer {token}\r\n");
        let headers = [String::new(), bearer(server.admin_token()), bearer(ana.unwrap())];
        assert_eq!(headers.map(status), ["401", "401", "200"]);
        // A peer that is let in is waited for.
        assert_eq!(as_nobody("\u{f0}").unwrap(), "");
    });
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn other_users_of_the_machine_cannot_read_the_data_folder() {
    let folder = tempfile::tempdir().unwrap();
    let server = start(member(folder.path(), 0, None)).await;
    for name in ["control", "store"] {
        let mode = server.config.data.join(name).metadata().unwrap().permissions();
        assert_eq!(std::os::unix::fs::PermissionsExt::mode(&mode) & 0o777, 0o700);
    }
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_gets_no_answer_from_another_cluster_at_one_of_its_addresses() {
    let folder = tempfile::tempdir().unwrap();
    let keys = folder.path().join("access");
    let admin = access::set_up(&keys, &["hpc-a".into()]).unwrap();
    let secure =
        |index| Config { access: Some(keys.clone()), ..member(folder.path(), index, None) };
    let servers = [start(secure(0)).await, start(secure(1)).await];
    let [ours, theirs] = servers.each_ref().map(|server| server.url());
    block_in_place(|| {
        let client = |urls: String| {
            let (ca_file, patience) = (Some(keys.join(access::AUTHORITY_FILE)), Duration::ZERO);
            let config = ClientConfig::new(urls, Some(admin.clone()));
            Client::new(&ClientConfig { ca_file, patience, ..config }).unwrap()
        };
        let assert_refused = |client: Client| {
            let refusal = client.status().map(drop).unwrap_err();
            assert_eq!(refusal.kind, ErrorKind::Unavailable, "{refusal}");
        };
        assert_refused(client(format!("{theirs},{ours}")));

        // An address that leads nowhere is no reason to refuse.
        let closed = std::net::TcpListener::bind("127.0.0.2:0").unwrap().local_addr().unwrap();
        let known = client(format!("https://{closed},{ours}"));
        known.with_patience(Duration::from_secs(60)).status().unwrap();
        assert_refused(known.at([&theirs]).unwrap());
    });
    for server in servers {
        server.stop().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn another_cluster_at_a_lost_address_refuses_the_token_and_keeps_no_client_from_its_own() {
    let folder = tempfile::tempdir().unwrap();
    let keys = folder.path().join("access");
    let admin = access::set_up(&keys, &["127.0.0.3".into()]).unwrap();
    let secure = |config| Config { access: Some(keys.clone()), ..config };
    let ours = start(secure(member(folder.path(), 0, None))).await;
    // On the same machine it has no vote, and on this address no other test can take its port.
    let spare = start(secure(member(folder.path(), 3, Some(&ours)))).await;
    let (machine, listen) = (Some("machine-0".into()), "127.0.0.3:0".into());
    let lost = start(secure(Config { machine, listen, ..member(folder.path(), 1, Some(&ours)) }));
    let lost = lost.await;
    lost.stop().await;
    let listen = lost.address.clone();
    let theirs = start(secure(Config { listen, ..member(folder.path(), 2, None) })).await;
    block_in_place(|| {
        let status = |urls: String, token: String| {
            let ca_file = Some(keys.join(access::AUTHORITY_FILE));
            let config = ClientConfig { ca_file, ..ClientConfig::new(urls, Some(token)) };
            Client::new(&config).unwrap().status().map(|it| it.cluster).map_err(|it| it.kind)
        };
        let id = |server: &Server| Ok(server.control.cluster().unwrap().to_string());
        assert_eq!(status(format!("{},{}", theirs.url(), ours.url()), admin.clone()), id(&ours));
        assert_eq!(status(theirs.url(), admin), Err(ErrorKind::Unauthenticated));
        let latest = std::fs::read_to_string(keys.join(access::ADMIN_TOKEN_FILE)).unwrap();
        assert_eq!(status(theirs.url(), latest.trim().into()), id(&theirs));
        assert_eq!(status(ours.url(), theirs.admin_token()), Err(ErrorKind::Unauthenticated));
    });
    for server in [ours, spare, theirs] {
        server.stop().await;
    }
}

/// The status and the cluster of the reply to a call that has only a token, as curl makes it.
fn plain_reply(server: &Server, token: &str) -> (u16, String) {
    let mut stream = std::net::TcpStream::connect(&server.address).unwrap();
    write!(stream, "GET /v1/traces HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n").unwrap();
    let reply = std::io::read_to_string(stream).unwrap();
    let cluster = reply.lines().find_map(|line| line.strip_prefix("ripplecast-cluster: "));
    (reply[9..12].parse().unwrap(), cluster.unwrap().into())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clusters_from_copies_of_an_unused_access_folder_refuse_each_others_tokens() {
    let folder = tempfile::tempdir().unwrap();
    let keys = [0, 1, 2].map(|index| folder.path().join(format!("access-{index}")));
    let of_setup = access::set_up(&keys[0], &[]).unwrap();
    for copy in &keys[1..] {
        std::fs::create_dir(copy).unwrap();
        for file in keys[0].read_dir().unwrap().flatten() {
            std::fs::copy(file.path(), copy.join(file.file_name())).unwrap();
        }
    }
    let config =
        |at: usize| Config { access: Some(keys[at].clone()), ..member(folder.path(), at, None) };
    let unwritable = Server::start(config(2)).await.unwrap();
    // Root could write to a read-only folder.
    std::fs::remove_dir_all(&keys[2]).unwrap();
    unwritable.clone().init(Vec::new()).await.unwrap();
    unwritable.ready().await;
    let of_copy = start(config(1)).await;
    let servers = [start(config(0)).await, of_copy, unwritable];
    block_in_place(|| {
        for (at, server) in servers.iter().enumerate() {
            let id = server.control.cluster().unwrap().to_string();
            for (other, owner) in servers.iter().enumerate() {
                let status = if other == at { 200 } else { 401 };
                assert_eq!(plain_reply(server, &owner.admin_token()), (status, id.clone()));
            }
            // Only the cluster of the original folder takes it.
            assert_eq!(plain_reply(server, &of_setup), (if at == 0 { 200 } else { 401 }, id));
        }
    });
    let client = Client::new(&ClientConfig::new(servers[2].url(), Some(of_setup))).unwrap();
    let cure = block_in_place(|| client.traces()).unwrap_err().cure.unwrap();
    let salt = cure.split(' ').skip_while(|&word| word != "first-token").nth(1).unwrap();
    assert_eq!(access::first_token(&keys[0], salt), Ok(servers[2].admin_token()));
    for (keys, server) in keys.iter().zip(&servers).take(2) {
        let noted = std::fs::read_to_string(keys.join(access::ADMIN_TOKEN_FILE)).unwrap();
        assert_eq!(noted.trim(), server.admin_token());
    }
    for server in servers {
        server.stop().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_setup_of_a_new_secret_gives_the_clusters_own_token() {
    let folder = tempfile::tempdir().unwrap();
    let keys = folder.path().join("access");
    access::set_up(&keys, &[]).unwrap();
    let config =
        || Config { access: Some(keys.clone()), alone: true, ..member(folder.path(), 0, None) };
    let server = Server::start(config()).await.unwrap();
    server.ready().await;
    let (cluster, old) = (server.control.cluster().unwrap().to_string(), server.admin_token());
    while !keys.join(format!("admin.{cluster}.token")).exists() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    server.stop().await;

    std::fs::remove_file(keys.join(access::SECRET_FILE)).unwrap();
    let new = access::set_up(&keys, &[]).unwrap();
    let server = Server::start(config()).await.unwrap();
    server.ready().await;
    assert!(new != old && new == server.admin_token());
    server.stop().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_batch_that_was_let_in_before_its_tokens_revocation_is_not_stored_after_it() {
    use ripplecast_store::{Owner, Upload, Warrant};

    let folder = tempfile::tempdir().unwrap();
    let servers = crate::common::cluster(folder.path(), 2).await;
    let (store, admin) = (&servers[1].store, crate::collect::client(&servers));
    let for_ana = TokenRequest { user: Some("ana".into()), ..TokenRequest::default() };
    let token = ripplecast_api::hash_token(&block_in_place(|| make(&admin, for_ana)).unwrap());
    let create =
        Command::CreateTrace { by: Caller::admin(), name: "t".into(), header: Default::default() };
    let owner = Owner::Trace(servers[1].control.propose(create).await.unwrap().trace().0);
    let upload = async |number| {
        let mut admission = store.admit(100).await?;
        admission.warrant = Some(Warrant { token, goes_to_holders: true });
        let chunks = vec![crate::collect::chunk(0, number)];
        store.upload(owner, 1, Upload { chunks, ..Upload::default() }, admission).await
    };
    crate::collect::eventually("the token works", async || upload(0).await.is_ok()).await;
    block_in_place(|| admin.delete::<Revoked>("/v1/tokens/ana")).unwrap();
    assert!(upload(1).await.is_err());
    assert!(!matches!(store.read_back(owner, Default::default(), 1, None).await, Ok(Some(_))));
    futures::future::join_all(servers.iter().map(|server| server.stop())).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_admins_upload_token_expires_with_the_token_that_made_it() {
    let folder = tempfile::tempdir().unwrap();
    let servers = crate::common::cluster(folder.path(), 2).await;
    block_in_place(|| {
        let request = |user: &str, expires: Option<&str>, upload: Option<&str>| TokenRequest {
            user: Some(user.into()),
            admin: upload.is_none(),
            expires: expires.map(Into::into),
            upload: upload.map(Into::into),
            ..TokenRequest::default()
        };
        let admin = crate::collect::client(&servers);
        let ana: Token = admin.post("/v1/tokens", &request("ana", Some("1h"), None)).unwrap();
        let as_ana = Client::new(&ClientConfig::new(servers[0].url(), Some(ana.token))).unwrap();
        let end = |request| as_ana.post("/v1/tokens", &request).map(|it: Token| it.expires_at);
        assert_eq!(end(request("ana", None, Some("t"))), Ok(ana.expires_at));
        assert_eq!(
            end(request("ana", Some("2h"), Some("t"))).unwrap_err().kind,
            ErrorKind::Forbidden
        );
        assert_eq!(end(request("bo", None, Some("t"))), Ok(ana.expires_at));
        assert_eq!(end(request("bo", None, None)), Ok(None));
    });
    futures::future::join_all(servers.iter().map(|server| server.stop())).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn advice_for_a_new_token_does_not_join_the_search_of_a_revoked_one() {
    let folder = tempfile::tempdir().unwrap();
    let servers = crate::common::cluster(folder.path(), 2).await;
    let job = ripplecast_synth::Spec::new(ripplecast_synth::Pattern::Ocean, 16, 8, 1);
    crate::build::upload(&servers[0], &job.with_stall(3, 5, 300_000_000).in_memory());
    block_in_place(|| {
        let admin = crate::collect::client(&servers[..1]);
        admin.wait_for_trace("t", |_| ()).unwrap();
        let advise = |query: &str| {
            let ana = TokenRequest { user: Some("ana".into()), admin: true, ..Default::default() };
            let config = ClientConfig::new(servers[0].url(), make(&admin, ana).ok());
            let (path, body) = (format!("/v1/advise{query}"), serde_json::json!({ "trace": "t" }));
            Client::new(&config).unwrap().post::<serde_json::Value>(&path, &body)
        };
        advise("?wait_ms=0").unwrap();
        admin.delete::<Revoked>("/v1/tokens/ana").unwrap();
        advise("").unwrap();
    });
    futures::future::join_all(servers.iter().map(|server| server.stop())).await;
}

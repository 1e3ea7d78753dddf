//! Uploads through HTTP, as a client makes them.

use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use ripplecast_api::upload::{MAX_BATCH_BYTES, UploadLimits, Uploader};
use ripplecast_api::{ApiError, Client, ClientConfig, ErrorKind, TraceState};
use ripplecast_control::{Caller, Command};
use ripplecast_server::{Config, Server};
use ripplecast_store::{Lapse, Owner};
use ripplecast_trace::{
    Chunk, ChunkHash, ChunkSink, RankDeclaration, RankHasher, RankId, TraceHeader,
};
use tokio::task::block_in_place;

use crate::common::{cluster, member, start};

const RANKS: u32 = 100;
const CHUNKS: u32 = 3;

pub fn chunk(rank: u32, number: u32) -> Chunk {
    let bytes = format!("{rank}/{number};").repeat(500).into();
    Chunk { rank: RankId(rank), number, bytes }
}

pub fn client(servers: &[Arc<Server>]) -> Client {
    let urls: Vec<_> = servers.iter().map(|server| server.url()).collect();
    Client::new(&ClientConfig::new(urls.join(","), Some(servers[0].admin_token()))).unwrap()
}

fn begin(client: &Client, partial: bool) -> Uploader {
    let limits = UploadLimits { batch_bytes: 50_000, lanes: 3 };
    let uploader = Uploader::with_limits(client.clone(), "t", limits);
    uploader.begin(&TraceHeader { ranks: RANKS, partial, ..TraceHeader::default() }).unwrap();
    uploader
}

fn send(uploader: &Uploader, ranks: Range<u32>) {
    for rank in ranks {
        let mut hasher = RankHasher::default();
        for chunk in (0..CHUNKS).map(|number| chunk(rank, number)) {
            hasher.push(ChunkHash::of(&chunk.bytes));
            uploader.chunk(chunk).unwrap();
        }
        let (rank, hash) = (RankId(rank), hasher.hash());
        uploader.declare(RankDeclaration { rank, chunks: CHUNKS, events: 10, hash }).unwrap();
    }
    uploader.flush().unwrap();
}

fn chunks_path(client: &Client) -> String {
    let trace: serde_json::Value = client.get("/v1/traces/t", &()).unwrap();
    format!("/v1/uploads/{}/chunks", trace["id"])
}

fn read_back(client: &Client, rank: u32, number: u32) -> Result<Vec<u8>, ApiError> {
    let mut bytes = Vec::new();
    client.download(&format!("{}/{rank}/{number}", chunks_path(client)), &(), &mut bytes)?;
    Ok(bytes)
}

fn assert_other_bytes_are_refused(client: &Client) {
    let uploader = begin(client, false);
    uploader.chunk(Chunk { bytes: "other".into(), ..chunk(65, 1) }).unwrap();
    assert_eq!(uploader.flush().unwrap_err().kind, ErrorKind::Conflict);
    assert_eq!(read_back(client, 65, 1).unwrap(), chunk(65, 1).bytes);
}

async fn sealed_chunks(server: &Server) -> Vec<Chunk> {
    let catalogue = server.control.read().await.unwrap();
    let trace = server.open_trace(catalogue.trace_named("t").unwrap()).await.unwrap();
    trace.stream(0..RANKS).try_collect().await.unwrap()
}

fn all_chunks() -> Vec<Chunk> {
    (0..RANKS).flat_map(|rank| (0..CHUNKS).map(move |number| chunk(rank, number))).collect()
}

pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    for _ in 0..1200 {
        if holds().await {
            return;
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    panic!("never happened: {what}");
}

fn records(servers: &[Arc<Server>]) -> u64 {
    servers.iter().map(|server| server.store.usage().records).sum()
}

async fn repaired(server: &Server) {
    eventually("repair", async || server.store.health().await.under_replicated == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn parts_survive_a_lost_server_and_the_last_one_seals() {
    let folder = tempfile::tempdir().unwrap();
    let mut servers = cluster(folder.path(), 5).await;
    let client = client(&servers);
    block_in_place(|| {
        let first = begin(&client, false);
        send(&first, 60..RANKS);
        assert!(!first.finish_part().unwrap());
        assert_other_bytes_are_refused(&client);
        assert_eq!(read_back(&client, 40, 0).unwrap_err().kind, ErrorKind::NotFound);
        send(&begin(&client, false), 60..RANKS);
    });
    repaired(&servers[1]).await;
    assert_eq!(records(&servers), 3 * 40 * u64::from(CHUNKS + 1));

    let fullest = (1..5).max_by_key(|&index| servers[index].store.usage().records).unwrap();
    servers.remove(fullest).stop().await;
    repaired(&servers[0]).await;
    assert_eq!(records(&servers), 3 * 40 * u64::from(CHUNKS + 1));
    block_in_place(|| {
        let last = begin(&client, false);
        send(&last, 0..60);
        assert!(last.finish_part().unwrap());
        assert_other_bytes_are_refused(&client);
    });
    assert_eq!(sealed_chunks(&servers[2]).await, all_chunks());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_whole_trace_seals_itself_outlives_a_drain_and_is_freed_when_deleted() {
    let folder = tempfile::tempdir().unwrap();
    let mut servers = cluster(folder.path(), 4).await;
    block_in_place(|| send(&begin(&client(&servers), false), 0..RANKS));
    let control = &servers[0].control.clone();
    control.until(|c| (c.trace_named("t")?.state != TraceState::Uploading).then_some(())).await;

    let leaving = servers.pop().unwrap();
    let drain = Command::Drain { by: Caller::admin(), server: leaving.id, draining: true };
    control.propose(drain).await.unwrap();
    leaving.ended().await;
    assert_eq!(leaving.store.usage().records, 0);
    leaving.stop().await;
    assert_eq!(sealed_chunks(&servers[1]).await, all_chunks());

    let trace = crate::build::trace_id(&servers[1]).await;
    control.propose(Command::DeleteTrace { by: Caller::admin(), trace }).await.unwrap();
    let packs = |index: usize| folder.path().join(format!("{index}/store/packs")).read_dir();
    eventually("freeing", async || (0..3).all(|index| packs(index).unwrap().count() == 0)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_servers_on_one_machine_refuse_uploads() {
    let folder = tempfile::tempdir().unwrap();
    let first = start(member(folder.path(), 0, None)).await;
    let machine = first.config.machine.clone();
    let second = start(Config { machine, ..member(folder.path(), 1, Some(&first)) }).await;
    let (servers, header) = ([first, second], TraceHeader { ranks: 1, ..TraceHeader::default() });
    let client = client(&servers).with_patience(Duration::from_millis(300));
    let refusal = block_in_place(|| Uploader::new(client.clone(), "u").begin(&header)).unwrap_err();
    assert!(refusal.0.contains("needs servers on 2 machines"), "{refusal}");

    let other = start(member(folder.path(), 2, Some(&servers[0]))).await;
    let uploader = block_in_place(|| begin(&client, false));
    other.stop().await;
    let error = block_in_place(|| {
        uploader.chunk(chunk(0, 0)).unwrap();
        uploader.flush().unwrap_err()
    });
    assert_eq!(error.kind, ErrorKind::Unavailable);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_embedded_server_resumes_and_cuts_a_killed_job() {
    let folder = tempfile::tempdir().unwrap();
    let server = start(Config::embedded(folder.path())).await;
    block_in_place(|| {
        let uploader = begin(&client(std::slice::from_ref(&server)), true);
        assert_eq!(uploader.info().unwrap().copies, 1);
        [0, 1, 3].into_iter().for_each(|number| uploader.chunk(chunk(50, number)).unwrap());
        send(&uploader, 0..1);
        assert!(!uploader.finish_part().unwrap());
    });
    server.stop().await;

    let server = start(Config::embedded(folder.path())).await;
    let client = client(std::slice::from_ref(&server));
    block_in_place(|| {
        let post = |body: Vec<u8>| client.post_bytes(&chunks_path(&client), body.into());
        assert_eq!(post(b"RCU1C".to_vec()).unwrap_err().kind, ErrorKind::Invalid);
        assert_eq!(post(vec![0; MAX_BATCH_BYTES + 1]).unwrap_err().kind, ErrorKind::TooLarge);
        let stray = begin(&client, true);
        stray.chunk(chunk(RANKS, 0)).unwrap();
        assert_eq!(stray.flush().unwrap_err().kind, ErrorKind::Invalid);
        begin(&client, true).finish().unwrap();
        assert_eq!(read_back(&client, 50, 3).unwrap(), chunk(50, 3).bytes);
    });
    let kept = [chunk(0, 0), chunk(0, 1), chunk(0, 2), chunk(50, 0), chunk(50, 1)];
    assert_eq!(sealed_chunks(&server).await, kept);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chunk_whose_pack_is_away_at_the_start_is_unavailable_until_that_is_back() {
    let folder = tempfile::tempdir().unwrap();
    let (packs, aside) = (folder.path().join("store/packs"), folder.path().join("aside"));
    let server = start(Config::embedded(folder.path())).await;
    block_in_place(|| send(&begin(&client(std::slice::from_ref(&server)), true), 0..1));
    server.stop().await;

    std::fs::rename(&packs, &aside).unwrap();
    let server = start(Config::embedded(folder.path())).await;
    let client = client(std::slice::from_ref(&server));
    let path = block_in_place(|| chunks_path(&client));
    let hasty = client.clone().with_patience(Duration::from_millis(300));
    let read = block_in_place(|| hasty.download(&format!("{path}/0/0"), &(), &mut Vec::new()));
    assert_eq!(read.unwrap_err().kind, ErrorKind::Unavailable);
    std::fs::rename(&aside, &packs).unwrap();
    assert_eq!(block_in_place(|| read_back(&client, 0, 0)).unwrap(), chunk(0, 0).bytes);
}

/// Stops all servers, lets `meanwhile` change their folders, and starts them again.
async fn restart(
    folder: &Path,
    servers: Vec<Arc<Server>>,
    meanwhile: impl FnOnce(),
) -> Vec<Arc<Server>> {
    let count = servers.len();
    join_all(servers.iter().map(|server| server.stop())).await;
    drop(servers);
    meanwhile();
    let first = Server::start(member(folder, 0, None)).await.unwrap();
    let others = join_all((1..count).map(|index| start(member(folder, index, Some(&first))))).await;
    first.ready().await;
    [vec![first], others].concat()
}

#[tokio::test(flavor = "multi_thread")]
async fn status_and_metrics_show_chunks_that_no_server_has_until_they_are_back() {
    let folder = tempfile::tempdir().unwrap();
    let servers = cluster(folder.path(), 3).await;
    block_in_place(|| {
        let uploader = begin(&client(&servers), false);
        send(&uploader, 0..RANKS);
        uploader.finish().unwrap();
    });
    let shows = async |servers: &[Arc<Server>], lost: u32| {
        let gauge = format!("\nripplecast_lost_chunks {lost}\n");
        let has_gauge = |server| {
            let (client, mut text) = (client(std::slice::from_ref(server)), Vec::new());
            block_in_place(|| client.download("/metrics", &(), &mut text)).unwrap();
            String::from_utf8(text).unwrap().contains(&gauge)
        };
        eventually("the leader's count", async || servers.iter().any(has_gauge)).await;
        let status = || block_in_place(|| client(servers).status()).unwrap();
        eventually("status", async || {
            let it = status();
            (it.under_replicated, it.lost_chunks, it.healthy) == (0, lost.into(), lost == 0)
        })
        .await;
        status().problems
    };
    shows(&servers, 0).await;
    let folders = || (0..3).map(|index| folder.path().join(index.to_string()));
    let give_up = |data: std::path::PathBuf| {
        std::fs::rename(data.join("store/packs"), data.join("aside")).unwrap();
        std::fs::remove_dir_all(data.join("roll")).unwrap();
    };
    let servers = restart(folder.path(), servers, || folders().for_each(give_up)).await;
    let problems = shows(&servers, RANKS * CHUNKS).await;
    assert!(problems[0].contains("lost or damaged") && problems[0].contains("\"t\""));

    let data = folder.path().join("1");
    std::fs::rename(data.join("aside"), data.join("store/packs")).unwrap();
    shows(&servers, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn status_counts_the_chunks_behind_a_lost_manifest_or_root() {
    let folder = tempfile::tempdir().unwrap();
    let servers = cluster(folder.path(), 3).await;
    block_in_place(|| {
        let uploader = begin(&client(&servers), false);
        send(&uploader, 0..RANKS);
        uploader.finish().unwrap();
    });
    let status = || block_in_place(|| client(&servers).status()).unwrap();
    eventually("three copies", async || status().healthy).await;
    let (store, catalogue) = (&servers[0].store, servers[0].control.read().await.unwrap());
    let seal = postcard::from_bytes(&catalogue.traces.values().next().unwrap().seal).unwrap();
    let read = async || store.open_trace(&seal).await?.rank(RankId(0)).await;
    let manifest = postcard::to_allocvec(&*read().await.unwrap()).unwrap();
    let root = store.get(&seal.root).await.unwrap().to_vec();
    for (bytes, lost) in [(manifest, ripplecast_store::GROUP_RANKS), (root, RANKS)] {
        let packs = (0..3).map(|index| folder.path().join(format!("{index}/store/packs")));
        for path in packs.flat_map(|it| it.read_dir().unwrap()).map(|it| it.unwrap().path()) {
            let stored = std::fs::read(&path).unwrap_or_default();
            if let Some(at) = stored.windows(bytes.len()).rposition(|it| it == bytes) {
                let file = std::fs::File::options().write(true).open(path).unwrap();
                file.write_all_at(&[!bytes[0]], at as u64).unwrap();
            }
        }
        assert!(read().await.is_err());
        eventually("the loss", async || {
            let it = status();
            let is_named = it.problems.iter().any(|it| it.contains("delete those traces"));
            it.lost_chunks == u64::from(lost * CHUNKS) && is_named
        })
        .await;
    }
}

/// Three servers, each of which has the packs of a sealed trace in `aside`.
async fn with_lost_trace(folder: &Path) -> Vec<Arc<Server>> {
    let servers = cluster(folder, 3).await;
    block_in_place(|| {
        let uploader = begin(&client(&servers), false);
        send(&uploader, 0..RANKS);
        uploader.finish().unwrap();
    });
    let give_up = |index: usize| {
        let data = folder.join(index.to_string());
        std::fs::rename(data.join("store/packs"), data.join("aside")).unwrap();
        std::fs::remove_dir_all(data.join("roll")).unwrap();
    };
    restart(folder, servers, || (0..3).for_each(give_up)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_is_not_asked_again_still_learns_that_a_loss_has_ended() {
    let folder = tempfile::tempdir().unwrap();
    let servers = with_lost_trace(folder.path()).await;
    let lost = |it: &Arc<Server>| it.control.lost_chunks(&it.control.catalogue()).chunks();
    for server in servers.chunks(1) {
        let status = || block_in_place(|| client(server).status()).unwrap();
        eventually("the loss", async || status().lost_chunks > 0).await;
    }
    let data = folder.path().join("1");
    std::fs::rename(data.join("aside"), data.join("store/packs")).unwrap();
    eventually("its end", async || servers.iter().all(|it| lost(it) == 0)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn status_keeps_a_loss_while_a_server_is_away_and_says_that_it_cannot_check() {
    let folder = tempfile::tempdir().unwrap();
    let servers = with_lost_trace(folder.path()).await;
    let status = || block_in_place(|| client(&servers[..1]).status()).unwrap();
    let lost = u64::from(RANKS * CHUNKS);
    eventually("the loss", async || status().lost_chunks == lost).await;
    servers[2].stop().await;
    let status = status();
    assert_eq!((status.lost_chunks, status.healthy), (lost, false), "{status:?}");
    let says = |words| status.problems.iter().any(|it| it.contains(words));
    // Once that server is covered, the others can count again.
    assert!(says("cannot be checked") != says("delete those traces"), "{status:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn packs_that_are_away_on_all_holders_at_the_start_are_unavailable_until_they_are_back() {
    let folder = tempfile::tempdir().unwrap();
    let servers = cluster(folder.path(), 3).await;
    block_in_place(|| send(&begin(&client(&servers), true), 0..10));
    repaired(&servers[0]).await;
    let move_all = |from: &str, to: &str| {
        for data in (0..3).map(|index| folder.path().join(index.to_string())) {
            std::fs::rename(data.join(from), data.join(to)).unwrap();
        }
    };

    let servers = restart(folder.path(), servers, || move_all("store/packs", "aside")).await;
    let client = client(&servers);
    let path = block_in_place(|| chunks_path(&client));
    let hasty = client.clone().with_patience(Duration::from_millis(300));
    for number in [0, CHUNKS] {
        let read = || hasty.download(&format!("{path}/0/{number}"), &(), &mut Vec::new());
        assert_eq!(block_in_place(read).unwrap_err().kind, ErrorKind::Unavailable);
        assert!(servers[1].control.count_copies(&servers[1].store).await.under_replicated > 0);
    }
    move_all("aside", "store/packs");
    repaired(&servers[0]).await;
    assert!(records(&servers) >= 3 * 10 * u64::from(CHUNKS + 1));
    assert_eq!(block_in_place(|| read_back(&client, 0, 0)).unwrap(), chunk(0, 0).bytes);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_store_is_made_good_after_a_restart_of_all_though_it_once_had_one_of_two_copies() {
    let folder = tempfile::tempdir().unwrap();
    let mut servers = cluster(folder.path(), 3).await;
    let control = &servers[0].control.clone();
    control.until(|it| (it.voters.len() == 3).then_some(())).await;
    servers.pop().unwrap().stop().await;
    block_in_place(|| send(&begin(&client(&servers), true), 0..10));
    servers.push(start(member(folder.path(), 2, Some(&servers[0]))).await);
    let owner = Owner::Trace(control.catalogue().trace_named("t").unwrap().id.0);
    let is_thin = || control.catalogue().last_lapse(Lapse::Thin, servers[0].id).concerns(owner);
    eventually("the note is withdrawn", async || !is_thin()).await;

    let lose = || std::fs::remove_dir_all(folder.path().join("0/store")).unwrap();
    let servers = restart(folder.path(), servers, lose).await;
    repaired(&servers[1]).await;
    // There may be votes too.
    assert!(records(&servers[..1]) >= 10 * u64::from(CHUNKS + 1));
    assert_eq!(block_in_place(|| read_back(&client(&servers), 0, 0)).unwrap(), chunk(0, 0).bytes);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_trace_on_copysets_names_its_holders_and_is_sealed_whole() {
    let folder = tempfile::tempdir().unwrap();
    let servers = cluster(folder.path(), 24).await;
    let client = client(&servers[..1]);
    let uploader = block_in_place(|| begin(&client, false));
    assert_eq!(uploader.info().unwrap().copysets, 8);
    block_in_place(|| send(&uploader, 0..RANKS));

    let owner = Owner::Trace(uploader.info().unwrap().id.0);
    let holders = (0..RANKS).flat_map(|rank| servers[0].store.holders(owner, RankId(rank)));
    let holders: Vec<_> = holders.collect();
    assert_eq!(std::collections::BTreeSet::from_iter(holders).len(), 21);
    let path = format!("/v1/uploads/{}/holders/99", uploader.info().unwrap().id);
    let mut urls: Vec<String> = block_in_place(|| client.get(&path, &())).unwrap();
    let holders = servers[0].store.holders(owner, RankId(99));
    let mut expected: Vec<_> =
        servers.iter().filter(|it| holders.contains(&it.id)).map(|it| it.url()).collect();
    urls.sort();
    expected.sort();
    assert_eq!(urls, expected);

    block_in_place(|| uploader.finish()).unwrap();
    assert_eq!(sealed_chunks(&servers[23]).await, all_chunks());
    futures::future::join_all(servers.iter().map(|server| server.stop())).await;
}

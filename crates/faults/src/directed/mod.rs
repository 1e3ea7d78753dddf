//! Faults that random ones seldom line up, each with its own check.
//!
//! Calls here go to one chosen server and are made once, so they reach a server while it is stale.

mod late;
mod wiped;

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use ripplecast_api::upload::{BatchWriter, SealReply, SealRequest, UploadInfo};
use ripplecast_api::{ApiError, Client, ClusterStatus, ErrorKind, TraceId};
use ripplecast_trace::{Chunk, ChunkHash, RankDeclaration, RankHasher, RankId, TraceHeader};
use rustix::process::Signal;

use crate::cluster::Cluster;
use crate::trial::LIMIT;

/// Enough groups of ranks that any three of eight servers hold one of them alone.
const RANKS: u32 = 8192;
const GROUP_RANKS: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Directed {
    /// Other bytes and new keys go to servers that were cut off while the trace was sealed
    CutOff,
    /// New keys go to a server that was paused while the trace was sealed
    Woken,
    /// Uploads race a seal with ranks missing
    RacingCut,
    /// Eight servers return on each other's addresses, three of them late
    Reallocated,
    /// A paused server and a slow link pass calls on after their clients have undone them
    Late,
    /// A revoked token is used on a server that is cut off
    Revoked,
    /// The first server loses its disk, and starts with no --join while it is cut off
    Wiped,
}

impl Directed {
    /// Fails if a promise was broken.
    pub fn run(self, binary: &Path, dir: &Path) -> anyhow::Result<()> {
        let servers = if self == Self::Reallocated { 8 } else { 5 };
        let mut cluster = Cluster::start(binary, dir, servers, false)?;
        wait("all servers are up", || cluster.is_whole().then_some(()))?;
        match self {
            Self::CutOff => cut_off(&cluster),
            Self::Woken => woken(&cluster),
            Self::RacingCut => racing_cut(&cluster),
            Self::Reallocated => reallocated(&mut cluster),
            Self::Late => late::late_calls(&cluster),
            Self::Revoked => late::revoked(&cluster),
            Self::Wiped => wiped::first_server(&mut cluster),
        }
    }
}

fn wait<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> anyhow::Result<T> {
    let began = Instant::now();
    loop {
        if let Some(found) = look() {
            return Ok(found);
        }
        ensure!(began.elapsed() < LIMIT, "it never happened that {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Makes `call` for all items at once.
fn at_once<T: Send>(items: &[Chunk], call: impl Fn(&Chunk) -> T + Sync) -> Vec<T> {
    std::thread::scope(|scope| {
        let calls: Vec<_> = items.iter().map(|item| scope.spawn(|| call(item))).collect();
        calls.into_iter().map(|it| it.join().expect("a client has a bug")).collect()
    })
}

/// One chunk for each group of ranks.
fn chunks(number: u32, bytes: &'static str) -> Vec<Chunk> {
    let chunk = |rank| Chunk { rank: RankId(rank), number, bytes: bytes.into() };
    (0..RANKS).step_by(GROUP_RANKS).map(chunk).collect()
}

struct Trace(TraceId);

impl Trace {
    /// Returns once every server has heard of it.
    fn create(cluster: &Cluster, name: &str) -> anyhow::Result<Self> {
        let header = TraceHeader { ranks: RANKS, partial: true, ..TraceHeader::default() };
        let request = serde_json::json!({ "name": name, "header": header });
        let create = |index| {
            let client = cluster.client_of(index).with_patience(LIMIT);
            client.post::<UploadInfo>("/v1/uploads", &request)
        };
        let created: Result<Vec<_>, _> = (0..cluster.servers.len()).map(create).collect();
        Ok(Self(created?[0].id))
    }

    fn send(&self, client: &Client, fill: impl FnOnce(&mut BatchWriter)) -> Result<(), ApiError> {
        let mut batch = BatchWriter::default();
        fill(&mut batch);
        client.post_bytes(&format!("/v1/uploads/{}/chunks", self.0), batch.finish()).map(drop)
    }

    fn upload(&self, client: &Client, chunks: &[Chunk]) -> Result<(), ApiError> {
        self.send(client, |batch| chunks.iter().for_each(|chunk| batch.chunk(chunk)))
    }

    /// Uploads a whole trace of these chunks, and seals it.
    fn fill(&self, client: &Client, chunks: &[Chunk]) -> anyhow::Result<()> {
        let declaration = |rank: u32| {
            let (own, mut hasher) =
                (chunks.iter().filter(|it| it.rank.0 == rank), RankHasher::default());
            let chunks = own.map(|chunk| hasher.push(ChunkHash::of(&chunk.bytes))).count() as u32;
            RankDeclaration { rank: RankId(rank), chunks, events: 0, hash: hasher.hash() }
        };
        self.upload(client, chunks)?;
        self.send(client, |batch| {
            (0..RANKS).for_each(|rank| batch.declaration(&declaration(rank)))
        })?;
        wait("the trace is sealed", || self.seal(client, false).ok()?.then_some(()))
    }

    fn seal(&self, client: &Client, cut: bool) -> Result<bool, ApiError> {
        let path = format!("/v1/uploads/{}/seal", self.0);
        Ok(client.post::<SealReply>(&path, &SealRequest { cut, keep_failure: false })?.sealed)
    }

    fn read(&self, client: &Client, chunk: &Chunk) -> Result<(), ApiError> {
        let path = format!("/v1/uploads/{}/chunks/{}/{}", self.0, chunk.rank, chunk.number);
        client.download(&path, &(), &mut Vec::new()).map(drop)
    }

    /// How many of these chunks a server acknowledges, each sent by itself.
    fn taken(&self, client: &Client, chunks: &[Chunk]) -> usize {
        let replies = at_once(chunks, |chunk| self.upload(client, std::slice::from_ref(chunk)));
        replies.into_iter().flatten().count()
    }
}

fn status(client: &Client) -> Option<ClusterStatus> {
    client.get("/v1/cluster", &()).ok()
}

fn down(status: &ClusterStatus) -> usize {
    status.servers.iter().filter(|server| !server.alive).count()
}

fn cut_off_two(cluster: &Cluster) -> anyhow::Result<()> {
    let links = (0..3).flat_map(|near| (3..5).flat_map(move |far| [(near, far), (far, near)]));
    cluster.network.links.send_modify(|it| it.cut.extend(links));
    let majority = cluster.client_of(0).with_patience(LIMIT);
    wait("two servers are down", || (down(&status(&majority)?) == 2).then_some(()))
}

fn cut_off(cluster: &Cluster) -> anyhow::Result<()> {
    let (trace, majority) =
        (Trace::create(cluster, "t")?, cluster.client_of(0).with_patience(LIMIT));
    cut_off_two(cluster)?;
    trace.fill(&majority, &chunks(0, "sealed"))?;
    let late = [&chunks(0, "other")[..32], &chunks(1, "new")[..32]].concat();
    let taken = trace.taken(&cluster.client_of(3), &late);
    ensure!(taken == 0, "a cut-off server acknowledged {taken} chunks that the seal lacks");
    cluster.network.links.send_modify(|it| it.cut.clear());
    wait("all servers are up", || cluster.is_whole().then_some(()))?;
    trace.upload(&cluster.client, &chunks(0, "sealed")).context("the sealed bytes are refused")
}

fn woken(cluster: &Cluster) -> anyhow::Result<()> {
    let (trace, other) = (Trace::create(cluster, "t")?, cluster.client_of(0).with_patience(LIMIT));
    cluster.signal(4, Signal::STOP);
    wait("a server is down", || (down(&status(&other)?) == 1).then_some(()))?;
    trace.fill(&other, &chunks(0, "sealed"))?;
    let sleeper = cluster.client_of(4);
    let taken = std::thread::scope(|scope| {
        let taken = scope.spawn(|| trace.taken(&sleeper, &chunks(1, "new")[..32]));
        std::thread::sleep(Duration::from_millis(200));
        cluster.signal(4, Signal::CONT);
        taken.join().expect("a client has a bug")
    });
    ensure!(taken == 0, "a server that woke acknowledged {taken} chunks that the seal lacks");
    Ok(())
}

fn racing_cut(cluster: &Cluster) -> anyhow::Result<()> {
    let (trace, client) = (Trace::create(cluster, "t")?, cluster.client.with_patience(LIMIT));
    let chunk = |number| Chunk { rank: RankId(0), number, bytes: "x".into() };
    let acknowledged = std::thread::scope(|scope| {
        let sent = scope
            .spawn(|| (0..).take_while(|&it| trace.upload(&client, &[chunk(it)]).is_ok()).count());
        std::thread::sleep(Duration::from_millis(200));
        trace.seal(&client, true).map(|_| sent.join().expect("a client has a bug"))
    })?;
    let sealed = client.trace("t")?.stored_bytes;
    ensure!(sealed >= acknowledged as u64, "the seal has {sealed} of {acknowledged} chunks");
    Ok(())
}

fn reallocated(cluster: &mut Cluster) -> anyhow::Result<()> {
    let (open, sealed) = (Trace::create(cluster, "open")?, Trace::create(cluster, "sealed")?);
    let (client, all) = (cluster.client.with_patience(LIMIT), chunks(0, "x"));
    open.upload(&client, &all)?;
    sealed.fill(&client, &all)?;
    let before = wait("every copy is made", || cluster.status().filter(|it| it.healthy))?;
    cluster.reallocate();
    let indices = cluster.network.links.borrow().servers.clone();
    let voters = before.servers.iter().filter(|it| it.voter).map(|it| indices[&it.id]);
    let voters: Vec<_> = voters.collect();
    voters.iter().try_for_each(|&index| cluster.revive(index))?;

    let near = cluster.client_of(voters[0]);
    let up = |it: &ClusterStatus| it.servers.len() - down(it);
    let meanwhile = wait("five servers are up", || status(&near).filter(|it| up(it) == 5))?;
    ensure!(meanwhile.servers.len() == 8, "only {} servers are listed", meanwhile.servers.len());
    let replies = all.chunks(128).flat_map(|some| at_once(some, |chunk| open.read(&near, chunk)));
    let failures: Vec<_> = replies.filter_map(Result::err).collect();
    let absent = failures.iter().filter(|error| error.kind == ErrorKind::NotFound).count();
    ensure!(absent == 0, "{absent} acknowledged chunks are called absent");
    ensure!(open.seal(&near, true).is_err(), "a seal left out what the late servers hold");
    let counted = |it: &ClusterStatus| !it.healthy && it.unreachable_chunks > 0;
    wait("status counts what cannot be reached", || status(&near).filter(counted))?;

    (0..8).try_for_each(|index| cluster.revive(index))?;
    wait("all servers are up", || cluster.is_whole().then_some(()))?;
    open.seal(&client, true)?;
    let kept = client.trace("open")?.stored_bytes;
    ensure!(kept == all.len() as u64, "the seal has {kept} of {} chunks", all.len());

    // An operator gives up three.
    let late: Vec<_> = before.servers.iter().filter(|it| !it.voter).map(|it| it.id).collect();
    let now = cluster.status().context("there is no status")?;
    let gone = now.servers.iter().filter(|it| !it.voter).map(|it| it.id);
    let gone: Vec<_> = gone.collect();
    ensure!(now.servers.iter().filter(|it| late.contains(&it.id)).count() == 3, "ids changed");
    ensure!(client.forget(&gone[0].to_string()).is_err(), "a server that is up was forgotten");
    gone.iter().for_each(|id| cluster.kill(indices[id]));
    wait("three servers are down", || cluster.status().filter(|it| down(it) == 3))?;
    gone.iter().try_for_each(|id| client.forget(&id.to_string()).map(drop))?;
    let is_repaired = |it: &ClusterStatus| it.under_replicated == 0;
    let after = wait("the rest have their copies", || cluster.status().filter(is_repaired))?;
    ensure!(!after.healthy && after.lost_chunks > 0, "status hides the loss: {after:?}");
    let is_loss = matches!(&after.problems[..], [only] if only.contains("lost or damaged"));
    ensure!(is_loss, "the loss is not the only problem: {after:?}");
    for (name, Trace(id)) in [("open", open), ("sealed", sealed)] {
        client.delete::<serde_json::Value>(&format!("/v1/traces/{name}?id={id}"))?;
    }
    wait("the rest are healthy", || cluster.status().filter(|it| it.healthy).map(drop))
}

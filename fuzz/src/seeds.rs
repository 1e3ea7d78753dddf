//! Good inputs for the fuzzer to start from, made by the product's own encoders.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::Duration;

use futures::future::BoxFuture;
use ripplecast_agent::spool::RankFile;
use ripplecast_api::upload::BatchWriter;
use ripplecast_control::{Catalogue, Command, Identity, Profile};
use ripplecast_net::memory::MemoryNetwork;
use ripplecast_net::{Dialer, Lane, Net, NetOptions, Stream};
use ripplecast_store::disk::{Disk, SimDisk};
use ripplecast_store::{CacheKey, Member, Membership, Moment, Owner, Standing};
use ripplecast_synth::{Pattern, Spec};
use ripplecast_trace::{CallSite, CommId, Counter, Doing, Entered, Nanos, Need, RankReport};
use ripplecast_trace::{ChunkBody, ChunkSink, MemoryTrace, RankId, ServerId, TraceHeader};
use tokio::io::{AsyncReadExt, DuplexStream};

use crate::decoders::{open_store, runtime};

const DATA: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../crates/formats/tests/data");

pub fn trace() -> MemoryTrace {
    Spec { ranks_per_node: 4, ..Spec::new(Pattern::Ocean, 8, 3, 1) }.in_memory()
}

fn files(disk: &SimDisk) -> Vec<Vec<u8>> {
    let files = disk.list().unwrap().into_iter().map(|name| disk.open(&name).unwrap());
    files.map(|file| file.read_at(0, file.size_bytes().unwrap() as usize).unwrap()).collect()
}

pub fn backup() -> Vec<Vec<u8>> {
    let manifest = serde_json::json!({
        "version": 1, "release": "0.5.0", "backup": 1, "begun_at": "2027-01-08T12:00:00Z",
        "traces": 1, "published_runs": 0, "chunks": 1, "bytes": 1, "history": "h", "catalogue": "@",
        "deleted": [], "pages": [{"owner": "trace-1", "name": "t", "number": 0, "index": "@"}],
    });
    vec![[manifest.to_string().into_bytes(), bundle().concat()].join(&0)]
}

pub fn batch() -> Vec<Vec<u8>> {
    let (trace, mut batch) = (trace(), BatchWriter::default());
    batch.chunk(&trace.chunks(RankId(0))[0]);
    batch.declaration(&trace.declarations()[0]);
    vec![batch.finish().into()]
}

/// One item, for chunk 2 of rank 1, and then its bytes.
pub fn bundle() -> Vec<Vec<u8>> {
    vec![[&[1, 0, 1, 2][..], &ripplecast_trace::ChunkHash::of(b"x").0, &[1, 1, b'x']].concat()]
}

pub fn chunk() -> Vec<Vec<u8>> {
    let trace = |pattern| Spec::new(pattern, 64, 1, 1).in_memory();
    let plain = Pattern::APPLICATIONS.map(|it| trace(it).chunks(RankId(0))[0].bytes.to_vec());
    let mut reporting = ChunkBody::decode(&plain[0]).unwrap();
    reporting.notes.report = Some(Box::new(report(0)));
    plain.into_iter().chain([reporting.encode().to_vec()]).collect()
}

pub fn archive() -> Vec<(PathBuf, Vec<u8>)> {
    let ranks = (0..5).flat_map(|rank| ["def", "evt"].map(|kind| format!("job/{rank}.{kind}")));
    let names = ranks.chain(["job.def".into(), "job.otf2".into()]);
    let read = |name: String| fs::read(format!("{DATA}/odd/{name}")).map(|it| (name.into(), it));
    names.map(read).collect::<io::Result<_>>().unwrap()
}

pub fn hosts() -> Vec<Vec<u8>> {
    let map = (0..trace().header().ranks).map(|rank| format!("n{} # rank {rank}\n", rank % 3));
    vec![String::from_iter(map).into()]
}

pub fn otf2() -> Vec<Vec<u8>> {
    (0u8..).zip(archive()).map(|(at, (_, bytes))| [vec![at], bytes].concat()).collect()
}

pub fn pack() -> Vec<Vec<u8>> {
    let (packs, cache) = (SimDisk::new(0), SimDisk::new(0));
    runtime().block_on(async {
        let store = open_store(&MemoryNetwork::new(0), &packs, &cache).unwrap();
        let member = Member {
            id: ServerId(1),
            machine: "m".into(),
            standing: Standing::Up,
            changed: Moment::default(),
            may_be_old: false,
            struck: Moment::default(),
            thin: Moment::default(),
            relabelled: None,
        };
        store.set_members(&Membership { epoch: 1, members: vec![member], ..Membership::default() });
        for text in ["one", "two"] {
            store.put(Owner::Trace(1), text.into()).await.unwrap();
            let key = CacheKey { kind: 1, a: 2, b: 3 };
            store.cache().put(Owner::Trace(1), key, text.as_bytes()).unwrap();
        }
    });
    [files(&packs), files(&cache)].concat()
}

pub fn paraver() -> Vec<Vec<u8>> {
    let read = |end| fs::read(format!("{DATA}/extrae.{end}")).unwrap();
    vec![["prv", "pcf", "row"].map(read).join(&0)]
}

struct Pipe(Mutex<Option<DuplexStream>>);

impl Dialer for Pipe {
    fn dial(&self, _: &str, _: Lane) -> BoxFuture<'static, io::Result<Stream>> {
        let end = self.0.lock().unwrap().take().map(|end| Box::new(end) as Stream);
        Box::pin(async { end.ok_or(io::ErrorKind::ConnectionRefused.into()) })
    }
}

/// A greeting, and a packet after it.
pub fn peer() -> Vec<Vec<u8>> {
    runtime().block_on(async {
        let ((near, mut far), mut greeting) = (tokio::io::duplex(1024), Vec::new());
        let net = Net::new(ServerId(1), Pipe(Mutex::new(Some(near))), NetOptions::default());
        net.set_address(ServerId(2), "2");
        let _outlet = net.outlet(ServerId(2)).unwrap();
        let read = tokio::time::timeout(Duration::from_secs(5), far.read_buf(&mut greeting));
        read.await.unwrap().unwrap();
        vec![greeting.repeat(2)]
    })
}

pub fn raft() -> Vec<Vec<u8>> {
    let disk = SimDisk::new(0);
    Identity::load(&disk, "name", None, 1).unwrap();
    let join = Command::Join { profile: Profile::default(), free_disk_bytes: 1 };
    let values = [postcard::to_stdvec(&join), postcard::to_stdvec(&Catalogue::default())];
    files(&disk).into_iter().chain(values.map(Result::unwrap)).collect()
}

/// Rank 0 waits for a message of rank 1, which waits in a collective for rank 2, outside MPI.
fn report(rank: u32) -> RankReport {
    let (comm, second) = (CommId(0), |count: i64| Nanos(count * 1_000_000_000));
    let need = |rank, counter| Need { rank, counter, count: 2, is_certain: true, tag: Some(0) };
    let (doing, needs) = match rank {
        0 => (Doing::Polling, vec![need(Some(RankId(1)), Counter::Sends(RankId(0), 0))]),
        1 => (Doing::InCall, vec![need(None, Counter::Collectives(comm))]),
        _ => (Doing::OutsideMpi, Vec::new()),
    };
    RankReport {
        next_by: Some(second(65)),
        doing,
        lasted: second(50),
        call: "MPI_Barrier".into(),
        call_path: vec![CallSite { function: "f".into(), file: Some("f.c".into()), line: Some(1) }],
        needs,
        entered: (rank == 1).then_some(Entered { comm, number: 2, root: None }),
        counts: vec![(Counter::Collectives(comm), 1 + u64::from(rank == 1))],
        ..RankReport::new(second(60))
    }
}

pub fn reports() -> Vec<Vec<u8>> {
    let reports = Vec::from_iter((0..3).map(report).map(Some));
    assert!(ripplecast_hang::judge(&reports, ripplecast_hang::Life::Ended).hang.is_some());
    vec![postcard::to_stdvec(&reports).unwrap()]
}

pub fn scenario() -> Vec<Vec<u8>> {
    let texts = [
        "node=1,share=2%,detour=1ms",
        "region=halo,by=20%,kind=p2p",
        "rank=0..3,step=1,for=300ms",
        "of=delays,in=steps,time=compute,polling,rank=1,3..5,step=1..2,under=370us",
        "node=1,latency=+50us,bandwidth=10%",
        "latency=+1us,bandwidth=50%",
        "L=2500ns,o=1500ns,g=1000ns,G=6ns,S=65535",
        "seeds = 3\ncosts = \"model\"\n[[jitter]]\nshare = \"2%\"",
        r#"{"jitter": "share=2%", "sweep": "jitter.share=1%,2%"}"#,
    ];
    texts.map(Vec::from).into()
}

pub fn write_spool(folder: &Path) -> PathBuf {
    let trace = Spec::new(Pattern::Ocean, 2, 1, 1).in_memory();
    let file =
        RankFile::create(folder, RankId(0), &TraceHeader { ranks: 1, ..trace.header() }).unwrap();
    trace.chunks(RankId(0)).into_iter().for_each(|chunk| file.chunk(chunk).unwrap());
    file.declare(trace.declarations()[0]).unwrap();
    let mut paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.find(|path| path.is_file()).unwrap()
}

pub fn spool() -> Vec<Vec<u8>> {
    vec![fs::read(write_spool(tempfile::tempdir().unwrap().path())).unwrap()]
}

/// The times of one rank in one region, and a job on three hosts.
pub fn summary() -> Vec<Vec<u8>> {
    let times =
        b"\x01\x01\x14\x01\x18\x01\x07\x01h\x01\x00\x02\x01\x01r\x04\x01\x00\x01\x04\x06\x08\
        \x0a\x0c\x01\x07\x0c\x1a\x1c\x01\x08\x12\x0a\x16";
    vec![times.into(), b"\x01\x01\x01n\x02\x01\x08\x03\x01\x03n09\x14\x01\x04\x01r".into()]
}

pub fn table() -> Vec<Vec<u8>> {
    ["table", "odd"].map(|name| fs::read(format!("{DATA}/{name}.csv")).unwrap()).into()
}

/// Trace 1 has one group of one chunk, an empty pack and one blob.
pub fn tallies() -> Vec<Vec<u8>> {
    vec![[&[1, 0, 1][..], &[1, 0, 1, 9, 1, 1, 1, 1, 0], &[1, 0, 1, 0], &[1, 7]].concat()]
}

pub fn text() -> Vec<Vec<u8>> {
    let texts = [
        "000102030405060708090a0b0c0d0e0f",
        "3,8..12,..2,16..",
        "build=v2.1",
        "2026-11-30T14:05:00Z",
        "90d 12h",
        r#"{"recorded_at": "2026-11-30", "labels": {"a": "b"}}"#,
    ];
    texts.map(Vec::from).into()
}

pub fn tile() -> Vec<Vec<u8>> {
    let built = ripplecast_graph::build_in_memory(&trace()).unwrap();
    built.tiles.concat().into_iter().take(8).map(Vec::from).collect()
}

pub fn topology() -> Vec<Vec<u8>> {
    let text = "SwitchName=s0 Nodes=n[0-1],r[1-2]n[08-10] # a rack\nSwitchName=s1 \\\n Nodes=\"n2, n3\"\n\
        SwitchName=top Switches=s[0-1] LinkSpeed=100\n";
    vec![text.into()]
}

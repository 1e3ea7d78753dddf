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
use ripplecast_trace::{ChunkSink, MemoryTrace, RankId, ServerId, TraceHeader};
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
    Pattern::APPLICATIONS.map(|it| trace(it).chunks(RankId(0))[0].bytes.to_vec()).into()
}

pub fn archive() -> Vec<(PathBuf, Vec<u8>)> {
    let ranks = (0..5).flat_map(|rank| ["def", "evt"].map(|kind| format!("job/{rank}.{kind}")));
    let names = ranks.chain(["job.def".into(), "job.otf2".into()]);
    let read = |name: String| fs::read(format!("{DATA}/odd/{name}")).map(|it| (name.into(), it));
    names.map(read).collect::<io::Result<_>>().unwrap()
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
    Identity::load(&disk, "name", 1).unwrap();
    let join = Command::Join { profile: Profile::default(), free_disk_bytes: 1 };
    let values = [postcard::to_stdvec(&join), postcard::to_stdvec(&Catalogue::default())];
    files(&disk).into_iter().chain(values.map(Result::unwrap)).collect()
}

pub fn scenario() -> Vec<Vec<u8>> {
    let texts = [
        "node=1,share=2%,detour=1ms",
        "region=halo,by=20%,kind=p2p",
        "rank=0..3,step=1,for=300ms",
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

pub fn table() -> Vec<Vec<u8>> {
    ["table", "odd"].map(|name| fs::read(format!("{DATA}/{name}.csv")).unwrap()).into()
}

pub fn tile() -> Vec<Vec<u8>> {
    let built = ripplecast_graph::build_in_memory(&trace()).unwrap();
    built.tiles.concat().into_iter().take(8).map(Vec::from).collect()
}

//! Each decoder, reached as the product reaches it. What a user can send also goes on to its reader.

use std::fmt::{Debug, Display};
use std::fs;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use ripplecast_agent::spool::{SendOptions, Spool};
use ripplecast_api::upload::Batch;
use ripplecast_common::{Label, Provenance, Timestamp, parse_lifetime};
use ripplecast_control::{Catalogue, Command, Identity};
use ripplecast_formats::ImportOptions;
use ripplecast_net::Lane;
use ripplecast_net::memory::MemoryNetwork;
use ripplecast_sim::{Checkpoint, Frame, MemoryGraph, Model, Protocol, Scenario, Variants};
use ripplecast_store::disk::{Disk, SimDisk};
use ripplecast_store::{Settings, Store};
use ripplecast_tile::Tile;
use ripplecast_trace::{
    ChunkBody, ChunkHash, MemoryTrace, RankReport, ServerId, TimedPath, Topology,
};
use ripplecast_wire::{Interval, Intervals};
use tokio::io::AsyncWriteExt;
use tokio::runtime::{Builder, Runtime};

use crate::seeds;

pub static SCRATCH: LazyLock<PathBuf> = LazyLock::new(|| {
    let scratch = Path::new("artifacts").join(format!("scratch-{}", std::process::id()));
    fs::create_dir_all(scratch.join("job")).unwrap();
    scratch
});

static GRAPH: LazyLock<MemoryGraph> = LazyLock::new(|| {
    let built = ripplecast_graph::build_in_memory(&seeds::trace()).unwrap();
    MemoryGraph::encoded(built.plan, built.tiles)
});

pub fn runtime() -> Runtime {
    Builder::new_current_thread().enable_time().build().unwrap()
}

pub fn disk_with(name: &str, bytes: &[u8]) -> SimDisk {
    let disk = SimDisk::new(0);
    disk.create(name).unwrap().append(&[bytes]).unwrap();
    disk
}

/// Imports, and if that gives a small trace, builds and runs it.
fn import(path: &Path, partial: bool) {
    let (options, trace) =
        (ImportOptions { partial, ..Default::default() }, MemoryTrace::default());
    if ripplecast_formats::import(path, &options, &trace, &|_| {}).is_ok()
        && trace.header().ranks <= 16
        && let Ok(built) = ripplecast_graph::build_in_memory(&trace)
    {
        let graph = MemoryGraph::encoded(built.plan, built.tiles);
        graph.run(&Scenario::default(), 2, Protocol::Ahead).expect("a graph that was built runs");
    }
}

pub fn batch(bytes: &[u8]) {
    let _ = Batch::decode(Bytes::copy_from_slice(bytes));
}

pub fn bundle(bytes: &[u8]) {
    let _ = postcard::from_bytes::<ripplecast_store::backup::Bundle>(bytes).map(|it| it.is_whole());
}

pub fn chunk(bytes: &[u8]) {
    let report = RankReport::in_chunk(bytes);
    if let Ok(body) = ChunkBody::decode(bytes) {
        assert_eq!(report.unwrap().as_ref(), body.notes.report.as_deref());
        assert_eq!(body.events().count(), body.len());
    }
}

/// As the map of `--place`.
pub fn hosts(bytes: &[u8]) {
    let Ok(text) = str::from_utf8(bytes) else { return };
    if let Ok(scenario) = serde_json::from_value(serde_json::json!({"place": {"hosts": text}})) {
        let _ = GRAPH.run(&scenario, 1, Protocol::Ahead);
    }
}

/// The first byte picks the file of a good archive that the rest replaces.
pub fn otf2(bytes: &[u8]) {
    static GOOD: LazyLock<Vec<(PathBuf, Vec<u8>)>> = LazyLock::new(seeds::archive);
    let Some((&choice, rest)) = bytes.split_first() else { return };
    for (at, (name, good)) in GOOD.iter().enumerate() {
        let is_chosen = at == usize::from(choice & 127) % GOOD.len();
        fs::write(SCRATCH.join(name), if is_chosen { rest } else { good }).unwrap();
    }
    import(&SCRATCH.join("job.otf2"), choice > 127);
}

pub fn open_store(network: &MemoryNetwork, packs: &SimDisk, cache: &SimDisk) -> Option<Store> {
    let net = network.attach(ServerId(1), "1");
    let settings = Settings { single_copy: true, ..Settings::default() };
    Store::open(Arc::new(packs.clone()), Arc::new(cache.clone()), net, settings).ok()
}

/// As a pack and as a file of the cache.
pub fn pack(bytes: &[u8]) {
    let (packs, cache) =
        (disk_with("trace-1-000000.pack", bytes), disk_with("trace-1-000000.cache", bytes));
    runtime().block_on(async {
        let network = MemoryNetwork::new(0);
        open_store(&network, &packs, &cache);
        network.detach("1");
    });
}

/// The records, the labels and the hosts, with a zero byte between them.
pub fn paraver(bytes: &[u8]) {
    let mut files = bytes.splitn(3, |&byte| byte == 0);
    for name in ["job.prv", "job.pcf", "job.row"] {
        fs::write(SCRATCH.join(name), files.next().unwrap_or_default()).unwrap();
    }
    import(&SCRATCH.join("job.prv"), bytes.len() % 2 == 1);
}

/// As all that a peer sends on a connection, and as the frames and checkpoints of a run.
pub fn peer(bytes: &[u8]) {
    let _ = (postcard::from_bytes::<Frame>(bytes), postcard::from_bytes::<Checkpoint>(bytes));
    runtime().block_on(async {
        let network = MemoryNetwork::new(0);
        let net = network.attach(ServerId(2), "2");
        net.open();
        let (mut near, far) = tokio::io::duplex(1 << 20);
        near.write_all(bytes).await.unwrap();
        near.shutdown().await.unwrap();
        let _ = net.serve(Box::new(far), Lane::Fast).await;
        network.detach("2");
    });
}

/// As a file of records, and as what such records hold.
pub fn raft(bytes: &[u8]) {
    let _ = Identity::load(&disk_with(Identity::FILE, bytes), "name", None, 1);
    let _ = (postcard::from_bytes::<Command>(bytes), postcard::from_bytes::<Catalogue>(bytes));
}

/// The latest reports of a job's ranks, which any client may put into its chunks.
pub fn reports(bytes: &[u8]) {
    if let Ok(reports) = postcard::from_bytes::<Vec<Option<RankReport>>>(bytes) {
        let _ = ripplecast_hang::judge(&reports, ripplecast_hang::Life::of(&reports));
    }
}

/// As TOML, as JSON, and as the text of each flag.
pub fn scenario(bytes: &[u8]) {
    let Ok(text) = str::from_utf8(bytes) else { return };
    let flags = Scenario::CLAUSE_FLAGS.iter().copied().chain(["costs", "seed", "seeds", "sweep"]);
    let flags = flags.filter_map(|flag| {
        let mut scenario = Scenario::default();
        scenario.add_flag(flag, text).ok().map(|()| scenario)
    });
    for scenario in flags.chain(Scenario::from_toml(text)).chain(serde_json::from_str(text)) {
        if scenario.check().is_ok() {
            let _ = (scenario.to_string(), Model::passes(&GRAPH.plan, &scenario, 8));
        }
    }
}

pub fn spool(bytes: &[u8]) {
    static FILE: LazyLock<PathBuf> = LazyLock::new(|| seeds::write_spool(&SCRATCH));
    fs::write(&*FILE, bytes).unwrap();
    if let Ok(spool) = Spool::open(&SCRATCH) {
        let options = SendOptions { partial: true, ..SendOptions::default() };
        let _ = spool.send(options, &MemoryTrace::default(), &|_, _| ());
    }
}

pub fn table(bytes: &[u8]) {
    fs::write(SCRATCH.join("table.csv"), bytes).unwrap();
    import(&SCRATCH.join("table.csv"), bytes.len() % 2 == 1);
}

/// What is read and printed must be read again, and print the same.
fn reprint<T: FromStr<Err: Debug> + Display>(text: &str) {
    if let Ok(printed) = text.parse::<T>().map(|value| value.to_string()) {
        assert_eq!(printed.parse::<T>().unwrap().to_string(), printed);
    }
}

/// As the value of each flag or parameter outside scenarios, and as a spool's file of labels.
pub fn text(bytes: &[u8]) {
    let Ok(text) = str::from_utf8(bytes) else { return };
    reprint::<ChunkHash>(text);
    reprint::<Interval>(text);
    reprint::<Label>(text);
    reprint::<Timestamp>(text);
    let _ = parse_lifetime(text).map(|span| Timestamp::default().after(span).date());
    let _ = (text.parse::<Intervals>().map(String::from), serde_json::from_str::<Provenance>(text));
}

pub fn tile(bytes: &[u8]) {
    let _ = Tile::decode(&bytes.to_vec().into());
}

pub fn topology(bytes: &[u8]) {
    let Some(Ok(topology)) = str::from_utf8(bytes).ok().map(Topology::read) else { return };
    let hosts = ["n0", "n1.example.org", "n2", "n3"];
    if let Ok(crossing) = topology.crossing("top", &hosts) {
        assert_eq!(crossing.is_between(0, 3), crossing.is_between(3, 0));
    }
    let paths = [([0, 1], 2_000), ([2, 3], 2_000), ([1, 2], 50_000)].map(|(ends, ns)| TimedPath {
        ends,
        bytes: 8,
        at_least_ns: ns,
        at_most_ns: ns,
        usual_ns: 2_000,
    });
    let _ =
        topology.fabric(&hosts).map(|fabric| fabric.slow_part(&paths).map(|part| part.in_words()));
}

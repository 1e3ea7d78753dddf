//! Times small durable blobs on servers in this process, with real sockets and disks.
//!
//! Usage: `blob_latency SERVERS`. One server is an embedded one.

use std::time::{Duration, Instant};

use ripplecast_server::{Config, Server};
use ripplecast_store::Owner;

const ROUNDS: u64 = 300;

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let count: usize = std::env::args().nth(1).ok_or("usage: blob_latency SERVERS")?.parse()?;
    let (folder, mut servers) = (tempfile::tempdir()?, Vec::<std::sync::Arc<Server>>::new());
    for index in 0..count {
        let data = folder.path().join(index.to_string());
        let member = Config {
            join: servers.first().map(|first| first.address.clone()).into_iter().collect(),
            machine: Some(index.to_string()),
            ..Config::new(&data, "127.0.0.1:0")
        };
        servers
            .push(Server::start(if count == 1 { Config::embedded(data) } else { member }).await?);
        if index == 0 && count > 1 {
            servers[0].clone().init(Vec::new()).await?;
        }
        servers[index].ready().await;
    }
    let mut times: [Vec<Duration>; 3] = Default::default();
    let (writer, reader) = (&servers[0].store, &servers[count - 1].store);
    for run in (1..=ROUNDS).map(Owner::Run) {
        for (byte, put_times) in [(0, 0), (1, 1)] {
            let start = Instant::now();
            let blob = writer.put(run, vec![byte; 10_000].into()).await?;
            let saved = Instant::now();
            reader.get(&blob).await?;
            times[put_times].push(saved - start);
            times[2].push(saved.elapsed());
        }
    }
    for (name, mut times) in ["a run's first put", "its second put", "get"].into_iter().zip(times) {
        times.sort();
        let (median, p99) = (times[times.len() / 2], times[times.len() * 99 / 100]);
        println!("{name}: median {median:.2?}, p99 {p99:.2?}");
    }
    Ok(())
}

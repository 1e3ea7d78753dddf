//! The network between servers: each is reached through a relay that can hold bytes back.
//!
//! A cut link loses nothing, as with TCP. Its bytes come late, or its connections are reset.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use parking_lot::Mutex;
use ripplecast_trace::ServerId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

/// A peer opens with its lane's byte and a frame's header, which starts with the frame's length.
const OPENING_BYTES: usize = 26;
const SLOW_DELAY: Duration = Duration::from_millis(100);
/// For each byte, which makes 10 Mbit/s.
const SLOW_PACE: Duration = Duration::from_nanos(800);

#[derive(Default)]
pub struct Links {
    /// From the first server to the second, nothing passes.
    pub cut: BTreeSet<(usize, usize)>,
    /// Raising a server's count ends its connections.
    pub resets: BTreeMap<usize, u64>,
    pub servers: BTreeMap<ServerId, usize>,
    /// All of this server's connections share one slow link.
    pub slow: Option<usize>,
    /// Until when that link is taken, inwards and outwards.
    busy_until: Mutex<[Option<Instant>; 2]>,
}

impl Links {
    /// If the bytes go by the slow link, when it has sent them.
    fn book(&self, (from, to): (usize, usize), bytes: usize) -> Option<Instant> {
        let slow = self.slow.filter(|slow| [from, to].contains(slow))?;
        let until = &mut self.busy_until.lock()[usize::from(slow == from)];
        *until = Some((*until).max(Some(Instant::now()))? + SLOW_PACE * bytes as u32);
        *until
    }
}

pub struct Network {
    runtime: Runtime,
    pub links: watch::Sender<Links>,
}

impl Network {
    pub fn new() -> io::Result<Self> {
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.worker_threads(2).enable_all().build()?;
        Ok(Self { runtime, links: watch::Sender::default() })
    }

    /// The address that leads to the server `to`, which listens on `target`.
    pub fn relay(&self, ip: IpAddr, to: usize, target: SocketAddr) -> io::Result<SocketAddr> {
        let listener = self.runtime.block_on(TcpListener::bind((ip, 0)))?;
        let (address, links) = (listener.local_addr()?, self.links.subscribe());
        self.runtime.spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(carry(socket, to, target, links.clone()));
            }
        });
        Ok(address)
    }
}

async fn carry(
    mut caller: TcpStream,
    to: usize,
    target: SocketAddr,
    mut links: watch::Receiver<Links>,
) -> io::Result<()> {
    let mut opening = vec![0; OPENING_BYTES];
    caller.read_exact(&mut opening).await?;
    let size = u32::from_le_bytes([1, 2, 3, 4].map(|at| opening[at]));
    opening.resize(OPENING_BYTES + size as usize, 0);
    caller.read_exact(&mut opening[OPENING_BYTES..]).await?;
    let (_version, _secret, id): (u32, [u8; 32], ServerId) =
        postcard::from_bytes(&opening[OPENING_BYTES..]).expect("a peer's greeting has its id");
    let mut callee = TcpStream::connect(target).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    // A server that has just been made may not be known yet.
    let from = move |links: &Links| links.servers.get(&id).copied().unwrap_or(usize::MAX);
    let resets = |links: &Links| [to, from(links)].map(|it| links.resets.get(&it).copied());
    let before = resets(&links.borrow());
    let (forth, back) = (move |it: &Links| (from(it), to), move |it: &Links| (to, from(it)));
    links.wait_for(|it| !it.cut.contains(&forth(it))).await.map(drop).map_err(io::Error::other)?;
    callee.write_all(&opening).await?;
    let (caller, callee) = (caller.into_split(), callee.into_split());
    tokio::select! {
        ended = pump(caller.0, callee.1, links.clone(), forth) => ended,
        ended = pump(callee.0, caller.1, links.clone(), back) => ended,
        _ = async { links.wait_for(|links| resets(links) != before).await.map(drop) } => Ok(()),
    }
}

async fn pump(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    mut links: watch::Receiver<Links>,
    ends: impl Fn(&Links) -> (usize, usize),
) -> io::Result<()> {
    let (on_the_way, mut arriving) = mpsc::channel(16);
    let (booking, ends) = (links.clone(), &ends);
    let read = async move {
        let mut buffer = vec![0; 64 << 10];
        while let Ok(length @ 1..) = from.read(&mut buffer).await {
            let sent = {
                let links = booking.borrow();
                links.book(ends(&links), length)
            };
            if let Some(sent) = sent {
                sleep_until(sent).await;
            }
            let piece = (sent.map(|sent| sent + SLOW_DELAY), buffer[..length].to_vec());
            on_the_way.send(piece).await.map_err(io::Error::other)?;
        }
        Ok(())
    };
    let write = async {
        loop {
            let piece = arriving.recv().await;
            let is_open = |links: &Links| !links.cut.contains(&ends(links));
            links.wait_for(is_open).await.map(drop).map_err(io::Error::other)?;
            let Some((due, bytes)) = piece else { return Ok(()) };
            if let Some(due) = due {
                sleep_until(due).await;
            }
            to.write_all(&bytes).await?;
        }
    };
    tokio::try_join!(read, write).map(drop)
}

//! A network in memory with seeded delays, one-way cuts and resets, for tokio's paused clock.
//!
//! It behaves as TCP does: a cut holds bytes back, a reset loses them, and nothing is reordered
//! within a connection.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use ripplecast_trace::ServerId;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use crate::{Dialer, Lane, Net, NetOptions, Stream};

const PIPE_BYTES: usize = 1 << 20;

/// Seeded random numbers (SplitMix64) that tasks can share.
#[derive(Debug)]
pub struct Dice(AtomicU64);

impl Dice {
    pub const fn new(seed: u64) -> Self {
        Self(AtomicU64::new(seed))
    }

    pub fn roll(&self) -> u64 {
        const GAMMA: u64 = 0x9e37_79b9_7f4a_7c15;
        let state = self.0.fetch_add(GAMMA, Relaxed).wrapping_add(GAMMA);
        let mixed = (state ^ (state >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ (mixed >> 31)
    }

    pub fn below(&self, bound: u64) -> u64 {
        self.roll() % bound
    }
}

#[derive(Default)]
struct State {
    hosts: BTreeMap<String, Net>,
    cuts: BTreeSet<(String, String)>,
    /// Connections that the first opens to the second get nowhere.
    firewalls: BTreeSet<(String, String)>,
    /// Cancelled to reset every connection of an address.
    resets: BTreeMap<String, CancellationToken>,
    max_delay_ms: u64,
    opening_delay_ms: Range<u64>,
}

#[derive(Clone)]
pub struct MemoryNetwork {
    state: Arc<Mutex<State>>,
    healed: Arc<Notify>,
    dice: Arc<Dice>,
}

impl MemoryNetwork {
    pub fn new(seed: u64) -> Self {
        Self { state: Arc::default(), healed: Arc::default(), dice: Arc::new(Dice::new(seed)) }
    }

    /// Puts a server at an address, in place of any that was there. It still has to `open`.
    pub fn attach(&self, id: ServerId, address: &str) -> Net {
        self.detach(address);
        let port = Port { network: self.clone(), address: address.to_owned() };
        let net = Net::new(id, port, NetOptions::default());
        self.state.lock().hosts.insert(address.to_owned(), net.clone());
        net
    }

    /// Ends the server at an address as a crash would.
    pub fn detach(&self, address: &str) {
        let host = self.state.lock().hosts.remove(address);
        host.inspect(Net::close);
        self.reset(address);
    }

    /// Breaks the connections of an address, and loses what they hold.
    pub fn reset(&self, address: &str) {
        self.state.lock().resets.remove(address).inspect(CancellationToken::cancel);
    }

    /// Holds back what `from` sends to `to` until `heal`.
    pub fn cut(&self, from: &str, to: &str) {
        self.state.lock().cuts.insert((from.to_owned(), to.to_owned()));
    }

    /// Lets `from` open no connection to `to` until `heal`. Those that are open stay.
    pub fn firewall(&self, from: &str, to: &str) {
        self.state.lock().firewalls.insert((from.to_owned(), to.to_owned()));
    }

    pub fn heal(&self) {
        self.state.lock().firewalls.clear();
        self.state.lock().cuts.clear();
        self.healed.notify_waiters();
    }

    /// Each write is delayed by a random time up to this.
    pub fn set_max_delay_ms(&self, max_delay_ms: u64) {
        self.state.lock().max_delay_ms = max_delay_ms;
    }

    /// Each new connection takes a random time in this range, as a handshake on a busy core does.
    pub fn set_opening_delay_ms(&self, range: Range<u64>) {
        self.state.lock().opening_delay_ms = range;
    }

    async fn cross(&self, link: &(String, String)) {
        let delay_ms = self.dice.below(self.state.lock().max_delay_ms + 1);
        if delay_ms > 0 {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        }
        loop {
            let healed = self.healed.notified();
            if !self.state.lock().cuts.contains(link) {
                return;
            }
            healed.await;
        }
    }

    async fn carry(
        &self,
        link: (String, String),
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let mut bytes = Vec::with_capacity(4096);
        loop {
            bytes.clear();
            from.read_buf(&mut bytes).await?;
            self.cross(&link).await;
            if bytes.is_empty() {
                return Ok(());
            }
            to.write_all(&bytes).await?;
        }
    }
}

struct Port {
    network: MemoryNetwork,
    address: String,
}

impl Dialer for Port {
    fn dial(&self, address: &str, lane: Lane) -> BoxFuture<'static, io::Result<Stream>> {
        let network = self.network.clone();
        let out = (self.address.clone(), address.to_owned());
        let back = (out.1.clone(), out.0.clone());
        Box::pin(async move {
            let Range { start, end } = network.state.lock().opening_delay_ms;
            if start < end {
                let delay_ms = start + network.dice.below(end - start);
                tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            }
            if network.state.lock().firewalls.contains(&out) {
                std::future::pending::<()>().await;
            }
            network.cross(&out).await;
            network.cross(&back).await;
            let (host, [ours, theirs]) = {
                let mut state = network.state.lock();
                let host = state.hosts.get(&out.1).cloned();
                (
                    host,
                    [&out.0, &out.1]
                        .map(|end| state.resets.entry(end.clone()).or_default().clone()),
                )
            };
            let host = host.ok_or(io::ErrorKind::ConnectionRefused)?;
            let ((caller, near), (far, callee)) =
                (tokio::io::duplex(PIPE_BYTES), tokio::io::duplex(PIPE_BYTES));
            tokio::spawn(async move {
                let ((near_in, near_out), (far_in, far_out)) =
                    (tokio::io::split(near), tokio::io::split(far));
                tokio::select! {
                    biased;
                    () = ours.cancelled() => {}
                    () = theirs.cancelled() => {}
                    _ = network.carry(out, near_in, far_out) => {}
                    _ = network.carry(back, far_in, near_out) => {}
                }
            });
            host.clone().spawn(lane, async move {
                // Connections end in errors by design here.
                host.serve(Box::new(callee), lane).await.ok();
            });
            Ok(Box::new(caller) as Stream)
        })
    }
}

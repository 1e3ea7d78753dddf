//! One connection: its greeting, its bounded queue of outgoing packets, and its calls in flight.
//!
//! A connection that has failed stays failed, so its peer has seen a prefix of what was sent.

use std::io;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use ripplecast_trace::ServerId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncWrite, AsyncWriteExt, BufWriter};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::wire::{Kind, Message, Packet};
use crate::{MAX_FRAME_BYTES, NetError, Release, Stream};

/// Small, because a server in a large cluster has thousands of connections.
pub(crate) const BUFFER_BYTES: usize = 16 << 10;
const MAX_QUEUED_BYTES: usize = 2 * MAX_FRAME_BYTES;
/// All that a stranger can make a server read. A card with a long address and history has 1 KiB.
const MAX_GREETING_BYTES: usize = 4096;

/// Every release reads it and the [`Welcome`], so both can only grow at their ends.
#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    /// What releases before 0.5.0 go by.
    pub protocol: u32,
    pub secret: [u8; 32],
    pub from: ServerId,
    pub to: Option<ServerId>,
    /// None from a caller that only asks who is there.
    pub card: Option<Bytes>,
    #[serde(deserialize_with = "unless_missing")]
    pub release: Release,
    /// Set if it carries a client's HTTP calls, to whether that is the servers' own user.
    #[serde(deserialize_with = "unless_missing")]
    pub tunnel: Option<bool>,
}

fn unless_missing<'de, D: serde::Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
}

#[derive(Serialize, Deserialize, PartialEq)]
pub(crate) enum Welcome {
    Accepted(Bytes),
    Replaced,
    /// Only between a release before 0.5.0 and any other.
    Denied,
    KeptOut(NetError),
    OtherSecret,
    Mismatch(Release),
}

pub(crate) async fn greet(stream: &mut Stream, greeting: &impl Serialize) -> io::Result<()> {
    let message = Message::encode(greeting).map_err(io::Error::other)?;
    let mut bytes = Vec::new();
    Packet { kind: Kind::Greeting, method: 0, call: 0, message }.write(&mut bytes).await?;
    stream.write_all(&bytes).await?;
    stream.flush().await
}

pub(crate) async fn greeting<T: DeserializeOwned>(stream: &mut Stream) -> io::Result<T> {
    Packet::read(stream, MAX_GREETING_BYTES).await?.message.decode().map_err(io::Error::other)
}

type Waiter = oneshot::Sender<Result<Message, NetError>>;
pub(crate) type Queue = mpsc::UnboundedReceiver<(Instant, Packet)>;

pub(crate) struct Connection {
    queue: mpsc::UnboundedSender<(Instant, Packet)>,
    queued_bytes: AtomicUsize,
    next_call: AtomicU64,
    calls: Mutex<std::collections::BTreeMap<u64, Waiter>>,
    /// When the peer was last heard. None while the connection is being opened.
    heard: Mutex<Option<Instant>>,
    last_sent: Mutex<Instant>,
    failure: OnceLock<NetError>,
    pub closed: CancellationToken,
}

impl Connection {
    pub fn new(closed: CancellationToken) -> (Arc<Self>, Queue) {
        let (queue, outgoing) = mpsc::unbounded_channel();
        let connection = Self {
            queue,
            queued_bytes: AtomicUsize::new(0),
            next_call: AtomicU64::new(0),
            calls: Mutex::default(),
            heard: Mutex::default(),
            last_sent: Mutex::new(Instant::now()),
            failure: OnceLock::new(),
            closed,
        };
        (Arc::new(connection), outgoing)
    }

    pub fn fail(&self, error: NetError) {
        self.failure.get_or_init(|| error);
        self.closed.cancel();
    }

    pub fn failure(&self) -> NetError {
        self.failure.get().cloned().unwrap_or(NetError::NotReady)
    }

    pub fn note_heard(&self) {
        *self.heard.lock() = Some(Instant::now());
    }

    /// For how long an open connection has brought nothing.
    pub fn silence(&self) -> Duration {
        self.heard.lock().map_or(Duration::ZERO, |heard| heard.elapsed())
    }

    /// For how long nothing has been sent, or waiting to be.
    pub fn idle_time(&self) -> Duration {
        match self.queued_bytes.load(Relaxed) {
            0 => self.last_sent.lock().elapsed(),
            _ => Duration::ZERO,
        }
    }

    pub fn send(&self, packet: Packet) -> Result<(), NetError> {
        let size = packet.size_bytes();
        if self.queued_bytes.fetch_add(size, Relaxed) + size > MAX_QUEUED_BYTES {
            self.fail(NetError::Overloaded);
        }
        if self.failure.get().is_some() {
            return Err(self.failure());
        }
        self.queue.send((Instant::now(), packet)).map_err(|_| self.failure())
    }

    pub async fn call(
        &self,
        kind: Kind,
        method: u64,
        message: Message,
    ) -> Result<Message, NetError> {
        struct Forget<'a>(&'a Connection, Kind, u64);
        impl Drop for Forget<'_> {
            fn drop(&mut self) {
                let Self(connection, kind, call) = *self;
                let unanswered = connection.calls.lock().remove(&call).is_some();
                if unanswered && kind == Kind::CancellableRequest {
                    // If the connection has failed, that ends the handler too.
                    let message = Message::default();
                    connection.send(Packet { kind: Kind::Cancel, method: 0, call, message }).ok();
                }
            }
        }
        let call = self.next_call.fetch_add(1, Relaxed);
        let (waiter, reply) = oneshot::channel();
        self.calls.lock().insert(call, waiter);
        let _forget = Forget(self, kind, call);
        self.send(Packet { kind, method, call, message })?;
        match self.closed.run_until_cancelled(reply).await {
            Some(Ok(reply)) => reply,
            _ => Err(self.failure()),
        }
    }

    pub fn answer(&self, packet: Packet) {
        self.note_heard();
        let Some(waiter) = self.calls.lock().remove(&packet.call) else { return };
        let reply = match packet.kind {
            Kind::Reply => Ok(packet.message),
            _ => Err(packet.message.decode().unwrap_or_else(|error| error)),
        };
        // The caller may have stopped waiting.
        waiter.send(reply).ok();
    }

    /// Writes the queue out, flushing whenever it runs empty. `sent` is told each packet's size.
    pub async fn write_all(
        &self,
        mut queue: Queue,
        to: impl AsyncWrite + Unpin,
        delay: Duration,
        sent: impl Fn(usize),
    ) -> io::Result<()> {
        let mut to = BufWriter::with_capacity(BUFFER_BYTES, to);
        while let Some((queued, packet)) = queue.recv().await {
            if !delay.is_zero() && queued.elapsed() < delay {
                to.flush().await?;
                // Tokio's timers round up to a millisecond, which would double a short delay.
                let wait = move || std::thread::sleep(delay.saturating_sub(queued.elapsed()));
                tokio::task::spawn_blocking(wait).await?;
            }
            packet.write(&mut to).await?;
            *self.last_sent.lock() = Instant::now();
            self.queued_bytes.fetch_sub(packet.size_bytes(), Relaxed);
            sent(packet.size_bytes());
            if queue.is_empty() {
                to.flush().await?;
            }
        }
        Ok(())
    }
}

#[tokio::test]
async fn a_stranger_cannot_make_a_server_read_a_long_greeting() {
    for (length, is_read) in [(2_000, true), (5_000, false)] {
        let (ours, theirs) = tokio::io::duplex(1 << 16);
        let (mut ours, mut theirs): (Stream, Stream) = (Box::new(ours), Box::new(theirs));
        greet(&mut theirs, &"x".repeat(length)).await.unwrap();
        assert_eq!(greeting::<String>(&mut ours).await.is_ok(), is_read);
    }
}

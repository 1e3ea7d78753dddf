//! The network between machines and to clients. It outlives every process, so what was sent arrives.
//!
//! It behaves as TCP does: a cut holds bytes back, a reset loses them, and nothing is reordered
//! within a connection. One thread, the *wire*, delivers each segment when it is due.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use ripplecast_net::Lane;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::kernel::{self, ThreadId};

/// Where all clients are.
pub const CLIENTS: usize = usize::MAX;
/// A writer waits once so much is unread.
const WINDOW_BYTES: usize = 512 << 10;
const SEGMENT_BYTES: usize = 64 << 10;
/// One way and for each byte: 10 Gbit/s, and 10 Mbit/s.
const USUAL: (Duration, u64) = (Duration::from_micros(200), 1);
const SLOW: (Duration, u64) = (Duration::from_millis(100), 800);

/// Takes a connection: a peer's on its lane, or else a client's.
type Listener = Arc<dyn Fn(Socket, Option<Lane>) + Send + Sync>;

/// The faults that are in place, by machine.
#[derive(Default)]
pub struct Links {
    /// From one to another.
    pub cut: BTreeSet<(usize, usize)>,
    /// No other server hears these.
    pub mute: BTreeSet<usize>,
    /// These hear no other server.
    pub deaf: BTreeSet<usize>,
    /// Silent for clients too.
    pub off: BTreeSet<usize>,
    /// All that these exchange with other servers shares one slow link.
    pub slow: BTreeSet<usize>,
}

impl Links {
    fn holds_back(&self, from: usize, to: usize) -> bool {
        let is_cut =
            self.cut.contains(&(from, to)) || self.mute.contains(&from) || self.deaf.contains(&to);
        is_cut && from != CLIENTS && to != CLIENTS
            || self.off.contains(&from)
            || self.off.contains(&to)
    }
}

enum Segment {
    Open(Option<Lane>),
    Accept,
    Data(Bytes),
    End(ErrorKind),
}

/// One end of a connection.
#[derive(Default)]
struct End {
    machine: usize,
    /// On their way to the other end, each with the time at which it is due.
    sent: VecDeque<(Duration, Segment)>,
    unread_bytes: usize,
    received: VecDeque<Bytes>,
    is_accepted: bool,
    /// `UnexpectedEof` for an orderly end.
    ended: Option<ErrorKind>,
    is_gone: bool,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

/// The ends of a connection differ in the last bit.
type EndId = u64;

/// What one machine has exchanged with other servers.
#[derive(Default)]
pub struct Traffic {
    pub peers: BTreeSet<usize>,
    pub segments: usize,
    pub bytes: usize,
}

#[derive(Default)]
struct Network {
    traffic: BTreeMap<usize, Traffic>,
    ends: BTreeMap<EndId, End>,
    next_end: EndId,
    listeners: BTreeMap<usize, Listener>,
    links: Links,
    /// Until when each machine's link is taken, inwards and outwards.
    busy_until: BTreeMap<(usize, bool), Duration>,
    due: BTreeSet<(Duration, EndId)>,
    /// Those whose segments wait behind a cut.
    held: BTreeSet<EndId>,
    /// None while it is at work.
    wire: Option<ThreadId>,
    woken: Vec<Waker>,
}

static NETWORK: LazyLock<Mutex<Network>> = LazyLock::new(Mutex::default);

fn with_network<T>(work: impl FnOnce(&mut Network) -> T) -> T {
    let (outcome, woken) = kernel::instantly(|| {
        let mut network = NETWORK.lock();
        (work(&mut network), std::mem::take(&mut network.woken))
    });
    woken.into_iter().for_each(Waker::wake);
    outcome
}

impl Network {
    fn make_due(&mut self, id: EndId, at: Duration) {
        self.due.insert((at, id));
        self.wire.inspect(|&wire| kernel::alarm(wire, at));
    }

    fn send(&mut self, id: EndId, segment: Segment) {
        let Some(to) = self.ends.get(&(id ^ 1)).map(|end| end.machine) else { return };
        let end = self.ends.get_mut(&id).expect("ends go in pairs");
        let slow = [end.machine, to].into_iter().find(|it| self.links.slow.contains(it));
        let slow = slow.filter(|_| end.machine != CLIENTS && to != CLIENTS);
        let (delay, ns_per_byte) = if slow.is_some() { SLOW } else { USUAL };
        let bytes = if let Segment::Data(bytes) = &segment { bytes.len() } else { 0 };
        end.unread_bytes += bytes;
        if bytes > 0 && end.machine != CLIENTS && to != CLIENTS {
            for (own, peer) in [(end.machine, to), (to, end.machine)] {
                let traffic = self.traffic.entry(own).or_default();
                traffic.peers.insert(peer);
                (traffic.segments, traffic.bytes) = (traffic.segments + 1, traffic.bytes + bytes);
            }
        }
        let link = slow.unwrap_or(end.machine);
        let left = self.busy_until.entry((link, link == end.machine)).or_default();
        *left = kernel::now().max(*left) + Duration::from_nanos(bytes as u64 * ns_per_byte);
        let at = *left + delay + Duration::from_micros(fastrand::u64(..600));
        end.sent.push_back((at, segment));
        if end.sent.len() == 1 {
            self.make_due(id, at);
        }
    }

    /// Gives the listener that should take the other end, if this one has just opened.
    fn deliver(&mut self, id: EndId) -> Option<(Listener, Option<Lane>)> {
        let (from, to) = (self.ends.get(&id)?.machine, self.ends[&(id ^ 1)].machine);
        if self.links.holds_back(from, to) {
            self.held.insert(id);
            return None;
        }
        let sent = &mut self.ends.get_mut(&id)?.sent;
        let ((_, segment), next) = (sent.pop_front()?, sent.front().map(|&(at, _)| at));
        self.due.extend(next.map(|at| (at, id)));
        let end = self.ends.get_mut(&(id ^ 1))?;
        self.woken.extend(end.reader.take());
        match segment {
            Segment::Open(lane) => match self.listeners.get(&to).cloned() {
                Some(listener) => {
                    end.is_accepted = true;
                    self.send(id ^ 1, Segment::Accept);
                    return Some((listener, lane));
                }
                None => self.close(id ^ 1, ErrorKind::ConnectionRefused),
            },
            Segment::Accept => end.is_accepted = true,
            Segment::Data(bytes) => end.received.push_back(bytes),
            Segment::End(kind) => {
                end.ended.get_or_insert(kind);
                self.woken.extend(end.writer.take());
            }
        }
        None
    }

    fn close(&mut self, id: EndId, how: ErrorKind) {
        let Some(end) = self.ends.get_mut(&id).filter(|end| !end.is_gone) else { return };
        end.is_gone = true;
        // Dropping the last waker of a task would drop the task, on the wrong machine.
        std::mem::forget((end.reader.take(), end.writer.take()));
        if self.ends[&(id ^ 1)].is_gone {
            self.ends.remove(&id);
            self.ends.remove(&(id ^ 1));
        } else {
            self.send(id, Segment::End(how));
        }
    }

    /// The ends that a machine has open.
    fn ends_of(&self, machine: usize) -> Vec<EndId> {
        let is_own = |&(id, end): &(&EndId, &End)| {
            end.machine == machine && (id & 1 == 0 || end.is_accepted)
        };
        self.ends.iter().filter(is_own).map(|(&id, _)| id).collect()
    }
}

/// Starts the wire.
pub fn start() {
    std::thread::spawn(|| {
        loop {
            let due = with_network(|network| {
                let first = network.due.first().copied();
                let is_due = first.is_some_and(|(at, _)| at <= kernel::now());
                network.wire = (!is_due).then(kernel::current_thread);
                if is_due {
                    Ok(network.due.pop_first().expect("it was seen").1)
                } else {
                    Err(first)
                }
            });
            match due {
                Ok(id) => {
                    if let Some((listener, lane)) = with_network(|network| network.deliver(id)) {
                        listener(Socket(id ^ 1), lane);
                    }
                }
                Err(first) => kernel::doze(first.map(|(at, _)| at)),
            }
        }
    });
}

pub fn listen(machine: usize, listener: impl Fn(Socket, Option<Lane>) + Send + Sync + 'static) {
    with_network(|network| network.listeners.insert(machine, Arc::new(listener)));
}

/// Closes what the machine's process had open, as its death does.
pub fn close_all(machine: usize) {
    with_network(|network| {
        std::mem::forget(network.listeners.remove(&machine));
        network
            .ends_of(machine)
            .into_iter()
            .for_each(|id| network.close(id, ErrorKind::ConnectionReset));
    });
}

/// Breaks a machine's connections at both ends, and loses what they hold.
pub fn reset(machine: usize) {
    with_network(|network| {
        for id in network.ends_of(machine).into_iter().flat_map(|id| [id, id ^ 1]) {
            let end = network.ends.get_mut(&id).expect("ends go in pairs");
            end.ended = Some(ErrorKind::ConnectionReset);
            end.received.clear();
            network.woken.extend(end.reader.take().into_iter().chain(end.writer.take()));
        }
    });
}

/// By machine, since the last call.
pub fn take_traffic() -> BTreeMap<usize, Traffic> {
    with_network(|network| std::mem::take(&mut network.traffic))
}

pub fn change_links(change: impl FnOnce(&mut Links)) {
    with_network(|network| {
        change(&mut network.links);
        std::mem::take(&mut network.held)
            .into_iter()
            .for_each(|id| network.make_due(id, kernel::now()));
    });
}

/// Servers without a secret answer only on loopback. No real socket is ever opened.
pub fn address(machine: usize) -> String {
    format!("127.1.{}.{}:7420", machine / 256, machine % 256)
}

pub fn machine_at(address: &str) -> usize {
    let host = address.split(':').next().and_then(|host| host.parse::<std::net::Ipv4Addr>().ok());
    usize::from(host.expect("it is a machine's address").to_bits() as u16)
}

#[derive(Debug)]
pub struct Socket(EndId);

impl Socket {
    pub async fn connect(from: usize, to: usize, lane: Option<Lane>) -> io::Result<Self> {
        let socket = with_network(|network| {
            let id = network.next_end;
            network.next_end += 2;
            let ends = [from, to].map(|machine| End { machine, ..End::default() });
            network.ends.extend((id..).zip(ends));
            network.send(id, Segment::Open(lane));
            Self(id)
        });
        std::future::poll_fn(|cx| {
            socket.with_end(|end| match end.ended {
                _ if end.is_accepted => Poll::Ready(Ok(())),
                Some(kind) => Poll::Ready(Err(kind.into())),
                None => {
                    end.reader = Some(cx.waker().clone());
                    Poll::Pending
                }
            })
        })
        .await?;
        Ok(socket)
    }

    pub fn is_idle(&self) -> bool {
        self.with_end(|end| Poll::Ready(Ok(end.ended.is_none() && end.received.is_empty())))
            .map(|idle| idle.unwrap_or(false))
            == Poll::Ready(true)
    }

    fn with_end<T>(
        &self,
        work: impl FnOnce(&mut End) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        with_network(|network| match network.ends.get_mut(&self.0).filter(|end| !end.is_gone) {
            Some(end) => work(end),
            None => Poll::Ready(Err(ErrorKind::NotConnected.into())),
        })
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        with_network(|network| network.close(self.0, ErrorKind::UnexpectedEof));
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let count = std::task::ready!(self.with_end(|end| {
            let Some(bytes) = end.received.front_mut() else {
                return match end.ended {
                    Some(ErrorKind::UnexpectedEof) => Poll::Ready(Ok(0)),
                    Some(kind) => Poll::Ready(Err(kind.into())),
                    None => {
                        end.reader = Some(cx.waker().clone());
                        Poll::Pending
                    }
                };
            };
            let count = bytes.len().min(buffer.remaining());
            buffer.put_slice(&bytes[..count]);
            bytes.advance(count);
            end.received.pop_front_if(|bytes| bytes.is_empty());
            Poll::Ready(Ok(count))
        }))?;
        with_network(|network| {
            if let Some(other) = network.ends.get_mut(&(self.0 ^ 1)) {
                other.unread_bytes -= count;
                network.woken.extend(other.writer.take());
            }
        });
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        std::task::ready!(self.with_end(|end| match end.ended {
            Some(_) => Poll::Ready(Err(ErrorKind::BrokenPipe.into())),
            None if end.unread_bytes < WINDOW_BYTES => Poll::Ready(Ok(())),
            None => {
                end.writer = Some(cx.waker().clone());
                Poll::Pending
            }
        }))?;
        let bytes = &bytes[..bytes.len().min(SEGMENT_BYTES)];
        if !bytes.is_empty() {
            with_network(|network| {
                network.send(self.0, Segment::Data(Bytes::copy_from_slice(bytes)))
            });
        }
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

//! One server's end of the network: its handlers, its address book and its connections.
//!
//! Until [`Net::open`], only the control lane is served, so a server that has not caught up
//! answers nothing else.

mod gate;
mod health;
mod idle;
mod serve;

use std::collections::BTreeMap;
use std::io;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::{Mutex, RwLock};
use ripplecast_schedule::{Claim, Health};
use ripplecast_trace::ServerId;
use rustc_hash::FxHashMap;
use tokio::io::BufReader;
use tokio::runtime::Handle;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

pub use self::gate::Gate;
use crate::connection::{BUFFER_BYTES, Connection, Hello, Queue, Welcome};
use crate::wire::{Kind, Message, Packet, method_of};
use crate::{
    Dialer, Frame, Lane, MAX_FRAME_BYTES, NetError, Release, Request, Shapes, Stream, Traffic,
    claim,
};

const GREETING_TIMEOUT: Duration = Duration::from_secs(10);
/// Calls by address only introduce servers to each other, so their connections take new calls
/// only for this long, and close once those have ended.
const BY_ADDRESS_LIFETIME: Duration = Duration::from_secs(20);
/// TCP backs off for up to minutes during a cut, and a new connection sees it heal at once. But
/// opening one costs both ends more than any call, so a control connection gets this long first.
const STALE_AFTER: Duration = Duration::from_secs(4);

type Answer = BoxFuture<'static, Result<Message, NetError>>;
type CallHandler = Arc<dyn Fn(ServerId, Message) -> Answer + Send + Sync>;
type FrameHandler = Arc<dyn Fn(ServerId, Message) -> Result<(), NetError> + Send + Sync>;

type TunnelHandler = Box<dyn Fn(Stream, bool) + Send + Sync>;

#[derive(Clone)]
struct Method {
    handler: CallHandler,
    is_introduction: bool,
    /// Describes it, if servers of other releases may call it.
    shape: Option<fn(&mut Shapes)>,
}

#[derive(Clone)]
pub struct NetOptions {
    pub release: Release,
    /// Peers must hold the same one. It is sent in the greeting, so it needs TLS underneath.
    pub secret: String,
    /// For measurements: added to everything that this server sends to another.
    pub delay: Duration,
    /// Where the control lane runs, so that a busy server still answers its heartbeats.
    pub control_runtime: Option<Handle>,
}

impl Default for NetOptions {
    fn default() -> Self {
        let (secret, delay, control_runtime) = Default::default();
        Self { release: Release::this(), secret, delay, control_runtime }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Target {
    Server(ServerId),
    Address(String),
}

fn claimed(request: &impl Request) -> Result<Message, NetError> {
    Message::encode(&(claim::current(), request))
}

/// Logs a slow call, however it ends.
struct Timer(&'static str, Target, tokio::time::Instant);

impl Drop for Timer {
    fn drop(&mut self) {
        let took = self.2.elapsed();
        if took > Duration::from_millis(150) {
            tracing::trace!(call = self.0, to = ?self.1, ?took, "a slow call ended");
        }
    }
}

/// Cheap to clone, and usable from any thread.
#[derive(Clone)]
pub struct Net(Arc<Shared>);

struct Shared {
    id: ServerId,
    dialer: Box<dyn Dialer>,
    options: NetOptions,
    runtime: Handle,
    addresses: RwLock<FxHashMap<ServerId, String>>,
    connections: Mutex<BTreeMap<(Target, Lane), Arc<Connection>>>,
    calls: RwLock<FxHashMap<u64, Method>>,
    tunnels: RwLock<Option<TunnelHandler>>,
    least_protocol: AtomicU8,
    /// By address, with when each was met.
    mismatches: Mutex<BTreeMap<String, (crate::Mismatch, tokio::time::Instant)>>,
    frames: RwLock<FxHashMap<u64, FrameHandler>>,
    gate: RwLock<Option<Arc<dyn Gate>>>,
    traffic: Traffic,
    health: Mutex<Health>,
    is_stuck: std::sync::OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
    /// The peer that fell silent last.
    silent: tokio::sync::watch::Sender<ServerId>,
    opened: CancellationToken,
    /// Ends the connections that have passed the gate.
    admitted: Mutex<CancellationToken>,
    closed: CancellationToken,
    crippled: CancellationToken,
}

impl Net {
    /// Must be called on the runtime that will carry the fast and bulk lanes.
    pub fn new(id: ServerId, dialer: impl Dialer, options: NetOptions) -> Self {
        let closed = CancellationToken::new();
        let net = Self(Arc::new(Shared {
            id,
            dialer: Box::new(dialer),
            options,
            runtime: Handle::current(),
            addresses: RwLock::default(),
            connections: Mutex::default(),
            calls: RwLock::default(),
            tunnels: RwLock::default(),
            least_protocol: 0.into(),
            mismatches: Mutex::default(),
            frames: RwLock::default(),
            gate: RwLock::default(),
            traffic: Traffic::default(),
            health: Mutex::new(Health::new(id)),
            is_stuck: Default::default(),
            silent: Default::default(),
            opened: CancellationToken::new(),
            admitted: Mutex::new(closed.child_token()),
            closed,
            crippled: CancellationToken::new(),
        }));
        net.answer_pings();
        net.spawn_vital(Lane::Control, net.clone().close_idle_connections());
        net
    }

    pub fn id(&self) -> ServerId {
        self.0.id
    }

    pub fn traffic(&self) -> &Traffic {
        &self.0.traffic
    }

    /// Starts serving the fast and bulk lanes. Peers that came early have been kept waiting.
    pub fn open(&self) {
        self.0.opened.cancel();
    }

    /// Ends every connection and task, and drops the handlers with all that they hold.
    pub fn close(&self) {
        self.0.closed.cancel();
        self.0.calls.write().clear();
        self.0.frames.write().clear();
        self.0.gate.write().take();
        self.0.tunnels.write().take();
    }

    /// Runs a task on a lane's runtime until it ends or the network is closed.
    pub fn spawn(&self, lane: Lane, task: impl Future<Output = ()> + Send + 'static) {
        let closed = self.0.closed.clone();
        self.runtime(lane).spawn(closed.run_until_cancelled_owned(task));
    }

    /// The same for a task that the server cannot do without. See [`Self::crippled`].
    pub fn spawn_vital(&self, lane: Lane, task: impl Future<Output = ()> + Send + 'static) {
        let crippled = self.0.crippled.clone();
        let task = AssertUnwindSafe(task).catch_unwind();
        self.spawn(lane, task.map(move |end| end.unwrap_or_else(|_| crippled.cancel())));
    }

    /// Resolves once a vital task has panicked.
    pub async fn crippled(&self) {
        self.0.crippled.cancelled().await;
    }

    fn runtime(&self, lane: Lane) -> &Handle {
        let control = self.0.options.control_runtime.as_ref();
        control.filter(|_| lane == Lane::Control).unwrap_or(&self.0.runtime)
    }

    pub fn address(&self, server: ServerId) -> Option<String> {
        self.0.addresses.read().get(&server).cloned()
    }

    pub fn set_address(&self, server: ServerId, address: &str) {
        if self.0.addresses.read().get(&server).is_some_and(|known| known == address) {
            return;
        }
        if self.0.addresses.write().insert(server, address.to_owned()).is_some() {
            self.disconnect(server, &Lane::ALL);
        }
    }

    /// Fails at once the calls and outlets that are waiting on a server. Later ones reconnect.
    pub fn disconnect(&self, server: ServerId, lanes: &[Lane]) {
        let mut connections = self.0.connections.lock();
        for &lane in lanes {
            if let Some(connection) = connections.remove(&(Target::Server(server), lane)) {
                let address = self.address(server).unwrap_or_default();
                connection.fail(NetError::Broken { address, cause: "the server is down".into() });
            }
        }
    }

    /// Answers requests of type `R`. Each runs as its own task, with its caller's [`claim`].
    ///
    /// They may come from another release, so they are part of the [protocol](crate::PROTOCOL).
    pub fn handle<R: Request, F>(&self, handler: impl Fn(ServerId, R) -> F + Send + Sync + 'static)
    where
        F: Future<Output = R::Reply> + Send + 'static,
    {
        self.add_method(
            handler,
            Some(|shapes| {
                // Only tests ask, and the code is large.
                if cfg!(debug_assertions) {
                    shapes.add::<(Claim, R, R::Reply)>(R::NAME);
                }
            }),
        );
    }

    /// The same for requests that only servers of this release may send, and that any release may change.
    pub fn handle_own_release<R: Request, F>(
        &self,
        handler: impl Fn(ServerId, R) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = R::Reply> + Send + 'static,
    {
        self.add_method(handler, None);
    }

    /// Of all that this server takes from other releases, and replies.
    #[inline]
    pub fn shapes(&self) -> Shapes {
        let mut shapes = Shapes::default();
        shapes.add::<(Hello, Welcome)>("a greeting");
        self.0.calls.read().values().filter_map(|it| it.shape).for_each(|add| add(&mut shapes));
        shapes
    }

    fn add_method<R: Request, F>(
        &self,
        handler: impl Fn(ServerId, R) -> F + Send + Sync + 'static,
        shape: Option<fn(&mut Shapes)>,
    ) where
        F: Future<Output = R::Reply> + Send + 'static,
    {
        let calls = self.0.traffic.calls.clone();
        let erased: CallHandler = Arc::new(move |from, message| {
            let handle = |(claim, request): (_, R)| {
                (calls.answering(request.phase()), claim::scope(claim, handler(from, request)))
            };
            let call = message.decode().map(handle);
            Box::pin(async move {
                let (_open, reply) = call?;
                Message::encode(&reply.await)
            })
        });
        let method = Method { handler: erased, is_introduction: R::IS_INTRODUCTION, shape };
        let earlier = self.0.calls.write().insert(method_of(R::NAME), method);
        assert!(earlier.is_none(), "{} has two handlers", R::NAME);
    }

    /// Takes frames of type `F` from servers of this release, in each outlet's order. The handler must not block.
    pub fn on_frame<F: Frame>(&self, handler: impl Fn(ServerId, F) + Send + Sync + 'static) {
        let erased: FrameHandler =
            Arc::new(move |from, message| message.decode().map(|frame| handler(from, frame)));
        let earlier = self.0.frames.write().insert(method_of(F::NAME), erased);
        assert!(earlier.is_none(), "{} has two handlers", F::NAME);
    }

    /// Sends a request once, and waits up to `time_limit` for its reply.
    pub async fn call<R: Request>(
        &self,
        to: ServerId,
        request: &R,
        time_limit: Duration,
    ) -> Result<R::Reply, NetError> {
        if to != self.0.id {
            return self.call_target(Target::Server(to), request, time_limit).await;
        }
        let answer = self.dispatch((Some(to), true), method_of(R::NAME), claimed(request)?);
        let wanted = self.0.closed.child_token();
        let _leave = R::CANCELLABLE.then(|| wanted.clone().drop_guard());
        let task = self.runtime(R::LANE).spawn(wanted.run_until_cancelled_owned(answer));
        let ended = timeout(time_limit, task).await.map_err(|_| NetError::TimedOut)?;
        ended.ok().flatten().ok_or(NetError::NotReady)??.decode()
    }

    /// Calls whichever server listens at an address.
    pub async fn call_address<R: Request>(
        &self,
        address: &str,
        request: &R,
        time_limit: Duration,
    ) -> Result<R::Reply, NetError> {
        const { assert!(R::IS_INTRODUCTION) };
        self.call_target(Target::Address(address.to_owned()), request, time_limit).await
    }

    async fn call_target<R: Request>(
        &self,
        target: Target,
        request: &R,
        time_limit: Duration,
    ) -> Result<R::Reply, NetError> {
        let message = claimed(request)?;
        let _timer = Timer(R::NAME, target.clone(), tokio::time::Instant::now());
        let connection = self.connection(target, R::LANE, R::NAME)?;
        let (calls, phase) = (&self.0.traffic.calls, request.phase());
        let _open = calls.asking(phase);
        calls.add_bytes(phase, message.size_bytes());
        let kind = if R::CANCELLABLE { Kind::CancellableRequest } else { Kind::Request };
        let Ok(reply) =
            timeout(time_limit, connection.call(kind, method_of(R::NAME), message)).await
        else {
            if R::LANE == Lane::Control && connection.silence() >= STALE_AFTER.max(time_limit) {
                connection.fail(NetError::TimedOut);
            }
            return Err(NetError::TimedOut);
        };
        reply.inspect(|reply| calls.add_bytes(phase, reply.size_bytes()))?.decode()
    }

    /// A way to send one-way frames to a server.
    pub fn outlet(&self, to: ServerId) -> Result<Outlet, NetError> {
        let connect = || self.connection(Target::Server(to), Lane::Fast, "frames");
        let remote = (to != self.0.id).then(connect);
        Ok(Outlet { net: self.clone(), connection: remote.transpose()? })
    }

    fn connection(
        &self,
        target: Target,
        lane: Lane,
        purpose: &str,
    ) -> Result<Arc<Connection>, NetError> {
        let key = (target, lane);
        let mut connections = self.0.connections.lock();
        if let Some(connection) = connections.get(&key).filter(|c| !c.closed.is_cancelled()) {
            return Ok(connection.clone());
        }
        let (to, address) = match &key.0 {
            Target::Server(id) => {
                (Some(*id), self.address(*id).ok_or(NetError::UnknownServer(*id))?)
            }
            Target::Address(address) => (None, address.clone()),
        };
        tracing::trace!(purpose, address, "connecting");
        let (connection, queue) = Connection::new(self.lifetime(to));
        connections.insert(key.clone(), connection.clone());
        drop(connections);
        let (net, driven) = (self.clone(), connection.clone());
        self.spawn(lane, async move {
            let drive = net.drive(&driven, queue, to, address, lane);
            let retire = net.retire_after(BY_ADDRESS_LIFETIME, &key, &driven);
            tokio::select! {
                biased;
                () = driven.closed.cancelled() => {}
                error = drive => driven.fail(error),
                () = retire, if to.is_none() => driven.fail(NetError::TimedOut),
            }
        });
        Ok(connection)
    }

    /// What ends a connection that is addressed `to` a server, or to whoever listens.
    fn lifetime(&self, to: Option<ServerId>) -> CancellationToken {
        if to.is_some() {
            self.0.admitted.lock().child_token()
        } else {
            self.0.closed.child_token()
        }
    }

    /// Runs the calling end of a connection until it fails.
    async fn drive(
        &self,
        connection: &Connection,
        queue: Queue,
        to: Option<ServerId>,
        address: String,
        lane: Lane,
    ) -> NetError {
        let (card, stream) = match self.dial(self.hello(to), &address, lane).await {
            Ok(opened) => opened,
            Err(error) => return error,
        };
        if let Some(gate) = self.gate().filter(|_| to.is_some())
            && let Err(error) = gate.accept(&card, &address)
        {
            return error;
        }
        connection.note_heard();
        let answer = |packet| {
            connection.answer(packet);
            std::future::ready(Ok(()))
        };
        NetError::of_io(&address, &self.pump(connection, queue, stream, answer).await)
    }

    /// Moves packets both ways until the stream fails.
    async fn pump<F: Future<Output = io::Result<()>>>(
        &self,
        connection: &Connection,
        queue: Queue,
        stream: Stream,
        take: impl Fn(Packet) -> F,
    ) -> io::Error {
        let (from, to) = tokio::io::split(stream);
        let write = connection.write_all(queue, to, self.0.options.delay, |size| {
            self.0.traffic.sent_frames.fetch_add(1, Relaxed);
            self.0.traffic.sent_bytes.fetch_add(size as u64, Relaxed);
        });
        let read = async {
            let mut from = BufReader::with_capacity(BUFFER_BYTES, from);
            loop {
                take(Packet::read(&mut from, MAX_FRAME_BYTES).await?).await?;
            }
        };
        let ended: io::Result<()> =
            tokio::select! { biased; end = write => end, end = read => end };
        ended.err().unwrap_or_else(|| io::ErrorKind::BrokenPipe.into())
    }

    fn secret(&self) -> [u8; 32] {
        blake3::derive_key("ripplecast peer greeting", self.0.options.secret.as_bytes())
    }

    /// A caller that has passed no gate is nobody.
    fn dispatch(
        &self,
        (from, is_same_release): (Option<ServerId>, bool),
        method: u64,
        message: Message,
    ) -> Answer {
        let method = self.0.calls.read().get(&method).cloned();
        let answer = async move {
            match method.filter(|method| method.is_introduction || from.is_some()) {
                None => Err(NetError::NotReady),
                Some(Method { shape: None, .. }) if !is_same_release => Err(NetError::OtherRelease),
                Some(Method { handler, .. }) => handler(from.unwrap_or_default(), message).await,
            }
        };
        let panicked = |_| Err(NetError::Malformed("its handler panicked".into()));
        Box::pin(
            AssertUnwindSafe(answer).catch_unwind().map(move |end| end.unwrap_or_else(panicked)),
        )
    }

    fn deliver(&self, from: ServerId, method: u64, message: Message) -> Result<(), NetError> {
        let handler = self.0.frames.read().get(&method).cloned();
        handler.ok_or(NetError::NotReady)?(from, message)
    }
}

/// Sends frames to one server, in order and without gaps: after one is lost, none arrives.
#[derive(Clone)]
pub struct Outlet {
    net: Net,
    /// None when the frames are for this server.
    connection: Option<Arc<Connection>>,
}

impl Outlet {
    /// Queues a frame without blocking, from any thread. To this server, it runs the handler.
    pub fn send<F: Frame>(&self, frame: &F) -> Result<(), NetError> {
        let (method, message) = (method_of(F::NAME), Message::encode(frame)?);
        match &self.connection {
            Some(to) => {
                self.net.0.traffic.calls.add_bytes(F::NAME, message.size_bytes());
                to.send(Packet { kind: Kind::Frame, method, call: 0, message })
            }
            None => self.net.deliver(self.net.id(), method, message),
        }
    }

    /// Resolves once frames may have been lost.
    pub async fn broken(&self) -> NetError {
        let Some(connection) = &self.connection else { return std::future::pending().await };
        connection.closed.cancelled().await;
        connection.failure()
    }
}

//! Starting and stopping a server. Stopping saves no data, so a crash is just as safe.

use std::fmt::Display;
use std::fs::File;
use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use ripplecast_api::ApiError;
use ripplecast_control::{Catalogue, Control, Profile, Settings};
use ripplecast_net::tcp::Tcp;
use ripplecast_net::{Dialer, Net, NetOptions, Stream, claim};
use ripplecast_sockets::is_own_user;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::access::{Access, random};
use crate::auth::OwnUser;
use crate::config::{host_name, kernel};
use crate::http::reply::Hangup;
use crate::pools::Pools;
pub(crate) use crate::priority::lower_priority;
use crate::{Config, Folder, Server};

/// Room for a host name and any path.
const MAX_NAME_BYTES: usize = 4352;
/// Bounds what a restart replays.
const SNAPSHOT_EVERY: u64 = 500;
/// A thousand servers may connect at once. The system lowers this to its own limit.
const BACKLOG: i32 = 4096;
/// How long a client's connection may sit without a whole request header.
const HEADER_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a server that is leaving waits for the calls under way.
const LAST_CALLS: Duration = Duration::from_secs(5);

/// The connections of a server's clients.
#[derive(Clone, Default)]
pub(crate) struct Clients {
    pub leaving: CancellationToken,
    open: TaskTracker,
}

impl Clients {
    /// Resolves shortly before a server that is leaving breaks off its calls.
    pub async fn last_moment(&self) {
        self.leaving.cancelled().await;
        tokio::time::sleep(LAST_CALLS * 4 / 5).await;
    }
}

/// The name to give the threads of the runtime that moves bytes, for the record of activity.
pub const IO_THREAD: &str = "io";
pub(crate) const CONTROL_THREAD: &str = "control";

/// What a server gives back when it stops.
pub(crate) struct Held {
    _lock: Option<File>,
    control_thread: ControlThread,
}

/// A runtime that nothing else runs on, so that heartbeats are answered on a busy server.
struct ControlThread {
    handle: Handle,
    stop: oneshot::Sender<()>,
    stopped: oneshot::Receiver<()>,
}

impl ControlThread {
    fn start(has_sockets: bool) -> std::io::Result<Self> {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        // With no thread left in its pool, tokio panics if the system refuses it a new one.
        runtime.thread_keep_alive(Duration::from_secs(u32::MAX.into()));
        let runtime =
            if has_sockets { runtime.enable_all() } else { runtime.enable_time() }.build()?;
        let handle = runtime.handle().clone();
        let ((stop, stopping), (done, stopped)) = (oneshot::channel(), oneshot::channel());
        std::thread::Builder::new().name(CONTROL_THREAD.into()).spawn(move || {
            runtime.block_on(stopping).ok();
            // Waits for a write in progress, which must not outlast the folder's lock.
            drop(runtime);
            done.send(()).ok();
        })?;
        Ok(Self { handle, stop, stopped })
    }
}

fn cannot<E: Display>(what: impl Display) -> impl FnOnce(E) -> ApiError {
    move |error| ApiError::invalid(format!("cannot {what}: {error}"))
}

impl Server {
    /// Returns once the server listens. It answers once it is [ready](Self::ready).
    pub async fn start(config: Config) -> Result<Arc<Self>, ApiError> {
        let socket = resolve(&config.listen)?;
        let access = Access::for_server(&config, socket.ip().is_loopback())?;
        let path = config.data.clone();
        let opened = tokio::task::spawn_blocking(move || Folder::open(&path)).await;
        let (folder, lock) = opened.map_err(ApiError::internal)??;
        let (listener, address) = bind(socket, &config)?;
        let tcp = Tcp { tls: access.tls.clone(), vouch: access.is_open().then_some(is_own_user) };
        let server = Self::assemble(config, access, (folder, Some(lock)), (address, tcp.clone()))?;
        tcp.listen(&server.net, listener, server.client_handler());
        Ok(server)
    }

    /// Starts a server on a simulated disk and network, where `config.listen` is its address.
    ///
    /// The network hands peers' connections to [`Net::serve`], and others to [`Self::client_handler`].
    pub fn start_on(
        config: Config,
        folder: Folder,
        dialer: impl Dialer,
    ) -> Result<Arc<Self>, ApiError> {
        let (access, address) = (Access::for_server(&config, true)?, config.listen.clone());
        Self::assemble(config, access, (folder, None), (address, dialer))
    }

    /// Serves a client's connection, which may be known to come from the server's own user. From now
    /// on, those that other servers pass on are served too.
    pub fn client_handler(self: &Arc<Self>) -> impl Fn(Stream, bool) + Send + Sync + use<> {
        let (router, net) = (crate::http::router(self.clone()), self.net.clone());
        let own_router = router.clone().layer(axum::Extension(OwnUser));
        let clients = self.clients.clone();
        let handler = move |client, is_own_user| {
            let router = if is_own_user { own_router.clone() } else { router.clone() };
            let serve = claim::inherit(serve_client(client, router, clients.leaving.clone()));
            net.spawn(ripplecast_net::Lane::Bulk, clients.open.track_future(serve));
        };
        self.net.on_tunnel(handler.clone());
        handler
    }

    /// Only a server on a real machine has a `lock`.
    fn assemble(
        config: Config,
        access: Access,
        (folder, lock): (Folder, Option<File>),
        (address, dialer): (String, impl Dialer),
    ) -> Result<Arc<Self>, ApiError> {
        let unreadable = |error| folder.unreadable(error);
        let mut settings = settings(&config, &address, &access)?;
        let name = settings.profile.home.clone();
        let identity = folder.identify(&mut settings).map_err(unreadable)?;
        let control_thread =
            ControlThread::start(lock.is_some()).map_err(cannot("start a thread"))?;
        let options = NetOptions {
            secret: access.secret.clone(),
            release: config.release,
            delay: config.delay,
            control_runtime: Some(control_thread.handle.clone()),
        };
        ripplecast_memo::rank_requests_by(|| ripplecast_net::claim::current().urgency() as u8);
        let compute = Pools::new("compute", config.threads, config.threads);
        let (id, compute) = (identity.id, compute.map_err(cannot("start the compute threads"))?);
        let net = Net::new(id, dialer, options);
        let store =
            crate::collect::open_store(&config, &folder, net.clone()).map_err(unreadable)?;
        let control = Control::start(net.clone(), folder.control.clone(), identity, settings)
            .map_err(unreadable)?;
        let server = Arc::new(Self {
            id,
            config,
            folder,
            address,
            name,
            net,
            control,
            store,
            compute,
            access,
            last_founding: Default::default(),
            followers: Default::default(),
            states: Mutex::default(),
            clients: Clients::default(),
            held: Mutex::new(Some(Held { _lock: lock, control_thread })),
        });

        crate::register(&server);
        server.spawn(crate::memory::give_back_when_idle(server.clone()));
        let opening = server.clone();
        server.spawn(async move {
            opening.ready().await;
            opening.net.open();
            // A recovery gives it another token.
            let mut noted = None;
            loop {
                let news =
                    |it: &Arc<Catalogue>| Some(it.token_salt()).filter(|&it| Some(it) != noted);
                noted = Some(opening.control.until(news).await);
                opening.note_admin_token().await;
            }
        });
        Ok(server)
    }

    /// Prepares a stop that no client notices: takes no more calls, and finishes those under way.
    pub async fn leave(&self) {
        self.clients.leaving.cancel();
        self.clients.open.close();
        self.control.step_down().await;
        tokio::time::timeout(LAST_CALLS, self.clients.open.wait()).await.ok();
    }

    /// Ends the server's tasks and frees its port and folder. Its jobs go on elsewhere, or later.
    pub async fn stop(&self) {
        let Some(held) = self.held.lock().take() else { return };
        crate::memory::crashes::stop(self);
        self.control.stop().await;
        drop(held.control_thread.stop);
        held.control_thread.stopped.await.ok();
        self.folder.release();
        // Drivers' states may hold the server.
        let states = std::mem::take(&mut *self.states.lock());
        drop(states);
    }
}

fn resolve(listen: &str) -> Result<SocketAddr, ApiError> {
    let found = listen
        .to_socket_addrs()
        .and_then(|mut all| all.next().ok_or(std::io::ErrorKind::NotFound.into()));
    found.map_err(|error| cannot(format!("listen on {listen:?}"))(error).cure("give HOST:PORT"))
}

fn bind(socket: SocketAddr, config: &Config) -> Result<(TcpListener, String), ApiError> {
    let open = || {
        let listener = TcpListener::bind(socket)?;
        rustix::net::listen(&listener, BACKLOG)?;
        std::io::Result::Ok((listener.local_addr()?, listener))
    };
    let (bound, listener) = open().map_err(cannot(format!("listen on {}", config.listen)))?;
    // A name stays a name, since that is what a certificate lists.
    let host = match config.listen.rsplit_once(':') {
        Some((host, _)) if !bound.ip().is_unspecified() => host.to_owned(),
        _ => host_name(),
    };
    Ok((listener, config.advertise.clone().unwrap_or_else(|| format!("{host}:{}", bound.port()))))
}

/// A server's URL is accepted for its address.
pub fn plain_address(server: &str) -> Result<String, ApiError> {
    let address = server.rsplit("://").next().unwrap_or(server).trim().trim_end_matches('/');
    match address.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(address.into()),
        _ => {
            Err(ApiError::invalid(format!("{server:?} is no server's address"))
                .cure("give HOST:PORT"))
        }
    }
}

fn settings(config: &Config, address: &str, access: &Access) -> Result<Settings, ApiError> {
    let name = config.name.clone().unwrap_or_else(|| crate::folder::default_name(&config.data));
    for (what, name) in [("a server", &config.name), ("a zone", &config.zone)] {
        if name
            .as_ref()
            .is_some_and(|it| it.len() > MAX_NAME_BYTES || it.contains(char::is_control))
        {
            let cure = format!("use up to {MAX_NAME_BYTES} bytes of plain text");
            return Err(ApiError::invalid(format!("that cannot name {what}")).cure(cure));
        }
    }
    let profile = Profile {
        id: Default::default(),
        boot: random(),
        address: address.to_owned(),
        machine: config.machine.clone().unwrap_or_else(host_name),
        home: name,
        cores: config.threads.max(1) as u32,
        memory_bytes: config.memory_bytes,
    };
    Ok(Settings {
        profile,
        kernel: kernel().filter(|_| config.machine.is_none()),
        zone: config.zone.clone(),
        join: config.join.iter().map(|it| plain_address(it)).collect::<Result<_, _>>()?,
        is_alone: config.alone,
        is_home: config.is_private,
        salter: access.salter(false),
        entropy: u128::from(random()) << 64 | u128::from(random()),
        snapshot_every: SNAPSHOT_EVERY,
        ..Settings::default()
    })
}

async fn serve_client(client: Stream, router: axum::Router, leaving: CancellationToken) {
    let mut http = hyper::server::conn::http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(HEADER_TIMEOUT);
    let (hangup, router) = (Hangup::default(), TowerToHyperService::new(router));
    let serve = service_fn(|mut request: hyper::Request<hyper::body::Incoming>| {
        request.extensions_mut().insert(hangup.clone());
        router.call(request)
    });
    let mut connection = std::pin::pin!(http.serve_connection(TokioIo::new(client), serve));
    let ended = async {
        if let Some(ended) = leaving.run_until_cancelled(connection.as_mut()).await {
            return ended;
        }
        connection.as_mut().graceful_shutdown();
        connection.await
    };
    if let Some(Err(error)) = hangup.0.run_until_cancelled(ended).await {
        tracing::debug!(%error, "a client's connection ended");
    }
}

//! Streams over TCP, with or without TLS, on a port that is shared with HTTP clients.
//!
//! A peer opens with one byte that names its lane, and that neither HTTP nor TLS starts with.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use ripplecast_sockets::Listener;
use rustc_hash::FxHashMap;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::client::Resumption;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, NamedGroup, RootCertStore, ServerConfig, crypto};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::{Dialer, Lane, Net, Pacer, Stream};

/// Every server's certificate holds this name, so that peers need not know each other's.
pub const PEER_NAME: &str = "ripplecast";
const FIRST_LANE_BYTE: u8 = 0xF0;
/// How long a new connection may take to say what it is.
const OPENING_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a peer's machine may stay silent before its connections count as broken.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(20);
/// Rustls keeps eight for a name, but none in a cache that is only so large.
const SESSIONS_PER_PEER: usize = 32;

#[derive(Clone)]
pub struct Tls {
    client: Arc<ClientConfig>,
    /// By address. Rustls keeps session tickets by name, which all peers share.
    connectors: Arc<Mutex<FxHashMap<String, TlsConnector>>>,
    acceptor: TlsAcceptor,
}

impl Tls {
    /// From PEM text: the authority that peers must be signed by, and this server's own pair.
    pub fn new(authority: &[u8], certificate: &[u8], key: &[u8]) -> io::Result<Self> {
        let build = || -> Result<Self, Box<dyn std::error::Error + Send + Sync>> {
            #[allow(deprecated, reason = "ring is the provider that builds with only a C compiler")]
            let provider = crypto::ring::default_provider();
            // A server picks P-384 if it is offered, which costs milliseconds for each connection.
            let mut offered = provider.clone();
            offered.kx_groups.retain(|group| group.name() == NamedGroup::X25519);
            let mut roots = RootCertStore::empty();
            for root in CertificateDer::pem_slice_iter(authority) {
                roots.add(root?)?;
            }
            let client = ClientConfig::builder_with_provider(Arc::new(offered))
                .with_safe_default_protocol_versions()?
                .with_root_certificates(roots)
                .with_no_client_auth();
            let chain = CertificateDer::pem_slice_iter(certificate).collect::<Result<_, _>>()?;
            let mut server = ServerConfig::builder_with_provider(Arc::new(provider))
                .with_safe_default_protocol_versions()?
                .with_no_client_auth()
                .with_single_cert(chain, PrivateKeyDer::from_pem_slice(key)?)?;
            // By itself a server remembers 256 sessions, which a large cluster's peers and agents exceed.
            server.ticketer = crypto::ring::Ticketer::new()?;
            let (client, connectors) = (Arc::new(client), Arc::default());
            Ok(Self { client, connectors, acceptor: Arc::new(server).into() })
        };
        build().map_err(io::Error::other)
    }

    async fn connect<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        address: &str,
        socket: S,
    ) -> io::Result<TlsStream<S>> {
        let new = || {
            let mut config = ClientConfig::clone(&self.client);
            config.resumption = Resumption::in_memory_sessions(SESSIONS_PER_PEER);
            Arc::new(config).into()
        };
        let connector = self.connectors.lock().entry(address.into()).or_insert_with(new).clone();
        connector.connect(ServerName::try_from(PEER_NAME).map_err(io::Error::other)?, socket).await
    }
}

#[derive(Clone, Default)]
pub struct Tcp {
    pub tls: Option<Tls>,
    /// Stands in for a secret: says whether the caller at the first address, which has reached the
    /// second, is trusted. Only those may be peers. It may block.
    pub vouch: Option<fn(SocketAddr, SocketAddr) -> bool>,
}

fn tune(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let probes = TcpKeepalive::new().with_time(3 * SILENCE_TIMEOUT).with_interval(SILENCE_TIMEOUT);
    SockRef::from(socket).set_tcp_keepalive(&probes)
}

/// The greeting proves the secret, so no other user's listener may get it.
async fn connect_in_the_clear(name: &str) -> io::Result<TcpStream> {
    let connect = async |address| {
        let listener = Listener::at(address)?;
        if listener.stranger().is_some() {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        let socket = TcpStream::connect(address).await?;
        listener.confirm().map(|()| socket)
    };
    let mut outcome = Err(io::ErrorKind::AddrNotAvailable.into());
    for address in tokio::net::lookup_host(name).await? {
        outcome = connect(address).await;
        if outcome.is_ok() {
            break;
        }
    }
    outcome
}

impl Dialer for Tcp {
    fn dial(&self, address: &str, lane: Lane) -> BoxFuture<'static, io::Result<Stream>> {
        let (address, tls) = (address.to_owned(), self.tls.clone());
        Box::pin(async move {
            let mut socket = match tls {
                Some(_) => TcpStream::connect(&address).await?,
                None => connect_in_the_clear(&address).await?,
            };
            tune(&socket)?;
            #[cfg(target_os = "linux")]
            SockRef::from(&socket).set_tcp_user_timeout(Some(SILENCE_TIMEOUT))?;
            socket.write_u8(FIRST_LANE_BYTE + lane as u8).await?;
            let Some(tls) = tls else { return Ok(Box::new(socket) as Stream) };
            Ok(Box::new(tls.connect(&address, socket).await?))
        })
    }
}

impl Tcp {
    /// Serves peers until the network is closed, and gives every other connection to `client`,
    /// with whether it was vouched for.
    pub fn listen(
        &self,
        net: &Net,
        listener: std::net::TcpListener,
        client: impl Fn(Stream, bool) + Send + Sync + 'static,
    ) {
        let door = Arc::new(Door {
            tcp: self.clone(),
            net: net.clone(),
            client: Box::new(client),
            handshakes: Pacer::default(),
        });
        net.spawn(Lane::Control, async move {
            let listener =
                listener.set_nonblocking(true).and_then(|()| TcpListener::from_std(listener));
            let listener = listener.expect("a bound socket can be polled");
            loop {
                match listener.accept().await {
                    Ok((socket, _)) => {
                        door.net.spawn(Lane::Control, logged(door.clone().sort(socket)))
                    }
                    Err(error) => {
                        // Usually too many open files, which only time cures.
                        tracing::warn!(%error, "cannot accept a connection");
                        tokio::time::sleep(Duration::from_millis(100)).await;
                    }
                }
            }
        });
    }
}

async fn logged(connection: impl Future<Output = io::Result<()>>) {
    if let Err(error) = connection.await {
        tracing::debug!(%error, "a connection ended");
    }
}

struct Door {
    tcp: Tcp,
    net: Net,
    client: Box<dyn Fn(Stream, bool) + Send + Sync>,
    /// Those of the control lane.
    handshakes: Pacer,
}

/// By itself the kernel wakes a writer only once megabytes have gone, so a slow client would seem to have stopped.
#[cfg(target_os = "linux")]
const CLIENT_UNSENT_BYTES: u32 = 256 << 10;

impl Door {
    /// Moves a new connection to the runtime of its lane.
    async fn sort(self: Arc<Self>, mut socket: TcpStream) -> io::Result<()> {
        tune(&socket)?;
        let mut first = [0];
        timeout(OPENING_TIMEOUT, socket.peek(&mut first)).await??;
        let lane = Lane::ALL.get(usize::from(first[0].wrapping_sub(FIRST_LANE_BYTE))).copied();
        if lane.is_some() {
            socket.read_u8().await?;
        }
        if lane == Some(Lane::Control) && self.tcp.tls.is_some() {
            self.handshakes.wait().await;
        }
        let (socket, net) = (socket.into_std()?, self.net.clone());
        net.spawn(lane.unwrap_or(Lane::Bulk), logged(self.admit(socket, lane)));
        Ok(())
    }

    async fn admit(
        self: Arc<Self>,
        socket: std::net::TcpStream,
        lane: Option<Lane>,
    ) -> io::Result<()> {
        let socket = TcpStream::from_std(socket)?;
        let (from, to) = (socket.peer_addr()?, socket.local_addr()?);
        let vouched = match self.tcp.vouch {
            Some(vouch) => Some(tokio::task::spawn_blocking(move || vouch(from, to)).await?),
            None => None,
        };
        if lane.is_some() && vouched == Some(false) {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        #[cfg(target_os = "linux")]
        if lane.is_none() {
            SockRef::from(&socket).set_tcp_notsent_lowat(CLIENT_UNSENT_BYTES).ok();
        }
        let stream: Stream = match &self.tcp.tls {
            Some(tls) => Box::new(timeout(OPENING_TIMEOUT, tls.acceptor.accept(socket)).await??),
            None => Box::new(socket),
        };
        let Some(lane) = lane else {
            (self.client)(stream, vouched == Some(true));
            return Ok(());
        };
        self.net.serve(stream, lane).await
    }
}

#[tokio::test]
async fn a_session_is_resumed_with_each_of_many_peers() {
    use tokio_rustls::rustls::HandshakeKind;
    let pair = rcgen::generate_simple_self_signed([PEER_NAME.to_owned()]).unwrap();
    let (certificate, key) = (pair.cert.pem(), pair.signing_key.serialize_pem());
    let new = |_| Tls::new(certificate.as_bytes(), certificate.as_bytes(), key.as_bytes()).unwrap();
    let (caller, peers) = (new(0), Vec::from_iter((0..20).map(new)));
    for expected in [HandshakeKind::Full, HandshakeKind::Resumed] {
        for (number, peer) in peers.iter().enumerate() {
            let ((near, far), address) = (tokio::io::duplex(1 << 16), number.to_string());
            let (mut near, mut far) =
                tokio::try_join!(caller.connect(&address, near), peer.acceptor.accept(far))
                    .unwrap();
            // The tickets come before the first byte.
            tokio::try_join!(far.write_u8(0), near.read_u8()).unwrap();
            assert_eq!(near.get_ref().1.handshake_kind(), Some(expected));
        }
    }
}

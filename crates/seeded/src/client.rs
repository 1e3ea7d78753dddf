//! Puts the real, blocking client on the simulated network.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake};
use std::thread::Thread;
use std::time::Instant;

use ripplecast_api::ClientConfig;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use ureq::config::Config;
use ureq::http::Uri;
use ureq::unversioned::resolver::{ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, LazyBuffers, NextTimeout, Transport,
};
use ureq::{Agent, Error};

use crate::network::{self, CLIENTS, Socket};

/// For a client that knows of these machines.
pub fn config(machines: impl IntoIterator<Item = usize>) -> ClientConfig {
    let url = Vec::from_iter(machines.into_iter().map(network::address)).join(",");
    let agent = |config, _: Option<&str>| Agent::with_parts(config, Simulated, Simulated);
    ClientConfig { agent, ..ClientConfig::new(url, None) }
}

/// Asks as nginx does by default, and gives up on a minute's silence too. Gives the head and the body.
pub fn get_by_http_1_0(machine: usize, path: &str) -> Result<(String, Vec<u8>), Error> {
    let after = std::time::Duration::from_secs(60).into();
    let timeout =
        NextTimeout { after, reason: ureq::Timeout::RecvResponse, per_read: None, per_write: None };
    let mut socket = block_on(Socket::connect(CLIENTS, machine, None), timeout)?;
    let request = format!("GET {path} HTTP/1.0\r\nHost: localhost\r\nConnection: close\r\n\r\n");
    block_on(socket.write_all(request.as_bytes()), timeout)?;
    let mut reply = Vec::new();
    while block_on(socket.read_buf(&mut reply), timeout)? > 0 {}
    let end = reply.windows(4).position(|it| it == b"\r\n\r\n").map_or(0, |at| at + 4);
    let body = reply.split_off(end);
    Ok((String::from_utf8_lossy(&reply).into(), body))
}

#[derive(Debug)]
struct Simulated;

impl Resolver for Simulated {
    fn resolve(&self, _: &Uri, _: &Config, _: NextTimeout) -> Result<ResolvedSocketAddrs, Error> {
        Ok(self.empty())
    }
}

impl Connector for Simulated {
    type Out = Connection;

    fn connect(
        &self,
        details: &ConnectionDetails,
        _: Option<()>,
    ) -> Result<Option<Connection>, Error> {
        let to = network::machine_at(details.uri.host().unwrap_or_default());
        let socket = block_on(Socket::connect(CLIENTS, to, None), details.timeout)?;
        let sizes = (details.config.input_buffer_size(), details.config.output_buffer_size());
        Ok(Some(Connection { socket, buffers: LazyBuffers::new(sizes.0, sizes.1) }))
    }
}

#[derive(Debug)]
struct Connection {
    socket: Socket,
    buffers: LazyBuffers,
}

impl Transport for Connection {
    fn buffers(&mut self) -> &mut dyn Buffers {
        &mut self.buffers
    }

    fn transmit_output(&mut self, count: usize, timeout: NextTimeout) -> Result<(), Error> {
        block_on(self.socket.write_all(&self.buffers.output()[..count]), timeout.for_write())
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, Error> {
        let count =
            block_on(self.socket.read(self.buffers.input_append_buf()), timeout.for_read())?;
        self.buffers.input_appended(count);
        Ok(count > 0)
    }

    fn is_open(&mut self) -> bool {
        self.socket.is_idle()
    }
}

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

fn block_on<T>(
    work: impl Future<Output = io::Result<T>>,
    timeout: NextTimeout,
) -> Result<T, Error> {
    let (waker, mut work) = (Arc::new(Unpark(std::thread::current())).into(), pin!(work));
    let deadline = timeout.not_zero().map(|after| Instant::now() + *after);
    loop {
        if let Poll::Ready(outcome) = work.as_mut().poll(&mut Context::from_waker(&waker)) {
            return Ok(outcome?);
        }
        match deadline.map(|deadline| deadline - Instant::now()) {
            Some(left) if left.is_zero() => return Err(Error::Timeout(timeout.reason)),
            Some(left) => std::thread::park_timeout(left),
            None => std::thread::park(),
        }
    }
}

//! Who listens on a loopback port. Any user can take one that a server has left.
//!
//! A secret goes there in the clear only if a trusted user listened both before and after the
//! connection was made, since the port cannot change hands twice in between.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener};
use std::sync::LazyLock;

use crate::{endpoint, look_up, own_user, tables};

/// The user who listens at an address, where that can matter and the kernel says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Listener {
    address: SocketAddr,
    user: Option<u32>,
}

type Find = fn(SocketAddr) -> Option<u32>;

/// The first way that finds a listener of this process's own, so that finding none is proof.
static FIND: LazyLock<Option<Find>> = LazyLock::new(|| {
    let Ok(own) = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)) else { return Some(ask) };
    [ask, read].into_iter().find(|find| own.local_addr().is_ok_and(|at| find(at).is_some()))
});

fn ask(address: SocketAddr) -> Option<u32> {
    look_up(address, SocketAddr::new(address.ip(), 0)).flatten()
}

fn read(address: SocketAddr) -> Option<u32> {
    tables().find_map(|table| {
        table.lines().find_map(|line| {
            let fields: Vec<_> = line.split_whitespace().collect();
            let [_, local, _, "0A", _, _, _, user, ..] = fields[..] else { return None };
            let (ip, port) = endpoint(local)?;
            let is_there = ip.is_unspecified() || ip == address.ip().to_canonical();
            user.parse().ok().filter(|_| is_there && port == address.port())
        })
    })
}

impl Listener {
    /// Call it before connecting. It fails as a connection would if nobody listens.
    pub fn at(address: SocketAddr) -> io::Result<Self> {
        // A connection to the unspecified address goes to loopback.
        let ip = match address.ip().to_canonical() {
            IpAddr::V4(Ipv4Addr::UNSPECIFIED) => Ipv4Addr::LOCALHOST.into(),
            IpAddr::V6(Ipv6Addr::UNSPECIFIED) => Ipv6Addr::LOCALHOST.into(),
            ip => ip,
        };
        let address = SocketAddr::new(ip, address.port());
        if !ip.is_loopback() {
            return Ok(Self { address, user: None });
        }
        let user = match ask(address) {
            Some(user) => Some(user),
            None => FIND.map(|find| find(address).ok_or(REFUSED)).transpose()?,
        };
        Ok(Self { address, user })
    }

    /// Its user, unless that is this process's own or root, who can read any secret anyway.
    pub fn stranger(self) -> Option<u32> {
        self.user.filter(|&user| user != 0 && user != own_user())
    }

    /// Call it once connected, and before anything is sent.
    pub fn confirm(self) -> io::Result<()> {
        if Self::at(self.address)? == self { Ok(()) } else { Err(REFUSED.into()) }
    }
}

const REFUSED: rustix::io::Errno = rustix::io::Errno::CONNREFUSED;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_ways_find_a_listener_for_as_long_as_it_listens() {
        // No other test listens on this address, so none can take the port.
        let door = TcpListener::bind("127.0.77.1:0").unwrap();
        let address = door.local_addr().unwrap();
        assert_eq!(read(address), Some(own_user()));
        let listener = Listener::at(address).unwrap();
        assert_eq!((listener.user, listener.stranger()), (Some(own_user()), None));
        listener.confirm().unwrap();
        drop(door);
        assert_eq!(read(address), None);
        assert_eq!(listener.confirm().unwrap_err().kind(), io::ErrorKind::ConnectionRefused);
    }

    #[test]
    fn the_unspecified_address_is_loopback() {
        let door = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = (Ipv4Addr::UNSPECIFIED, door.local_addr().unwrap().port());
        assert_eq!(Listener::at(address.into()).unwrap().user, Some(own_user()));
    }
}

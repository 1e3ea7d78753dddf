//! Asks the kernel which user opened a loopback connection, or listens for one.
//!
//! It looks the one socket up if it can. Reading its tables instead takes 20 ms on a large machine,
//! and longer the more sockets there are.

mod listener;

use std::net::{IpAddr, SocketAddr};

pub use listener::Listener;

pub fn own_user() -> u32 {
    rustix::process::geteuid().as_raw()
}

/// Equal for two processes only if a loopback address means the same to both.
pub fn loopback_id() -> String {
    let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    let network = std::fs::read_link("/proc/self/ns/net").unwrap_or_default();
    format!("{} {}", boot.trim(), network.display())
}

/// Whether a loopback connection was opened by this process's user.
pub fn is_own_user(from: SocketAddr, to: SocketAddr) -> bool {
    let listed = || tables().find_map(|table| socket_owner(&table, from, to));
    look_up(from, to).unwrap_or_else(listed) == Some(own_user())
}

/// The kernel's tables of sockets, several times: a line can be skipped while others come and go.
fn tables() -> impl Iterator<Item = String> {
    let paths = ["/proc/net/tcp", "/proc/net/tcp6"].into_iter().cycle().take(6);
    paths.filter_map(|path| std::fs::read_to_string(path).ok())
}

/// The user who holds the calling end open, if the kernel finds that socket. See sock_diag(7).
#[cfg(target_os = "linux")]
fn look_up(from: SocketAddr, to: SocketAddr) -> Option<Option<u32>> {
    use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};
    const REQUEST_BYTES: u32 = 72;
    const BY_FAMILY: [u8; 2] = 20u16.to_ne_bytes();
    const IS_REQUEST: [u8; 2] = 1u16.to_ne_bytes();
    const TCP: u8 = 6;

    let padded = |address: SocketAddr| match address.ip().to_canonical() {
        IpAddr::V4(ip) => (AddressFamily::INET, (u128::from(ip.to_bits()) << 96).to_be_bytes()),
        IpAddr::V6(ip) => (AddressFamily::INET6, ip.octets()),
    };
    let ((family, source), (_, destination)) = (padded(from), padded(to));
    let ports = [from.port().to_be_bytes(), to.port().to_be_bytes()].concat();
    let header = [&REQUEST_BYTES.to_ne_bytes()[..], &BY_FAMILY, &IS_REQUEST, &[0; 8]].concat();
    let (kind, any_state) = ([family.as_raw() as u8, TCP, 0, 0], [0xff; 4]);
    let (any_interface, no_cookie) = ([0; 4], [0xff; 8]);
    let id = [&ports[..], &source, &destination, &any_interface, &no_cookie].concat();

    let (flags, protocol) = (SocketFlags::CLOEXEC, Some(netlink::SOCK_DIAG));
    let kernel =
        rustix::net::socket_with(AddressFamily::NETLINK, SocketType::DGRAM, flags, protocol)
            .ok()?;
    let request = [&header[..], &kind, &any_state, &id].concat();
    rustix::net::send(&kernel, &request, SendFlags::empty()).ok()?;
    let mut reply = [0; 88];
    let (length, _) = rustix::net::recv(&kernel, &mut reply, RecvFlags::DONTWAIT).ok()?;
    if length < reply.len() || reply[4..6] != BY_FAMILY {
        return None;
    }
    let [user, inode] =
        [80, 84].map(|at| u32::from_ne_bytes(std::array::from_fn(|i| reply[at + i])));
    // If the connection is gone, it may find a socket that listens on the caller's port.
    Some((inode != 0 && reply[20..24] == ports).then_some(user))
}

#[cfg(not(target_os = "linux"))]
fn look_up(_: SocketAddr, _: SocketAddr) -> Option<Option<u32>> {
    None
}

fn socket_owner(table: &str, from: SocketAddr, to: SocketAddr) -> Option<u32> {
    let plain = |address: SocketAddr| Some((address.ip().to_canonical(), address.port()));
    table.lines().find_map(|line| {
        let fields: Vec<_> = line.split_whitespace().collect();
        let [_, local, remote, _, _, _, _, user, _, inode, ..] = fields[..] else { return None };
        // A socket that its process has closed has no inode, and is listed as root's.
        let is_it = inode != "0" && endpoint(local) == plain(from) && endpoint(remote) == plain(to);
        user.parse().ok().filter(|_| is_it)
    })
}

/// Reads `ADDRESS:PORT` in hexadecimal, where the address is in words of the machine's byte order.
fn endpoint(text: &str) -> Option<(IpAddr, u16)> {
    let (words, port) = text.split_once(':')?;
    let word = |at| Some(u32::from_str_radix(words.get(at..at + 8)?, 16).ok()?.to_ne_bytes());
    let ip = match (0..words.len()).step_by(8).map(word).collect::<Option<Vec<_>>>()?[..] {
        [word] => IpAddr::from(word),
        ref words => IpAddr::from(<[u8; 16]>::try_from(words.as_flattened()).ok()?),
    };
    Some((ip.to_canonical(), u16::from_str_radix(port, 16).ok()?))
}

#[cfg(all(test, target_endian = "little"))]
mod tests {
    use super::*;

    #[test]
    fn a_connection_belongs_to_whoever_holds_its_calling_end_open() {
        let table = "0: 0100007F:1CFC 0100007F:9000 01 0:0 0:0 0 500 0 71\n\
            1: 0100007F:9000 0100007F:1CFC 01 0:0 0:0 0 600 0 72\n\
            2: 0100007F:9001 0100007F:1CFC 05 0:0 0:0 0 0 0 0\n\
            3: 0000000000000000FFFF00000100007F:9002 0000000000000000FFFF00000100007F:1CFC 01 0:0 0:0 0 700 0 73";
        let at = |port| SocketAddr::from(([127, 0, 0, 1], port));
        let owners = [0x9000, 0x9001, 0x9002].map(|port| socket_owner(table, at(port), at(7420)));
        assert_eq!(owners, [Some(600), None, Some(700)]);
    }

    #[test]
    fn a_look_up_finds_an_open_connection_and_neither_a_closed_one_nor_a_listener() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let to = listener.local_addr().unwrap();
        let caller = std::net::TcpStream::connect(to).unwrap();
        let from = caller.local_addr().unwrap();
        assert!(is_own_user(from, to));
        match look_up(from, to) {
            Some(user) => assert_eq!(user, Some(rustix::process::geteuid().as_raw())),
            None => eprintln!("skipped: this kernel does not look sockets up"),
        }
        assert!(!is_own_user(to, SocketAddr::new(to.ip(), 1)));
        drop(caller);
        assert!(!is_own_user(from, to));
    }
}

//! Joins the uploads of one host's agents, so that the cluster gets a call a host and not a rank.
//!
//! The first agent to bind the recording's socket leads. An agent sends it a [`Cursor`], and gets
//! that back once the rest of its file is acknowledged. So the leader keeps nothing that it could
//! lose: if it ends, the next agent to ask takes its place.
#![allow(unsafe_code, reason = "poll")]

use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::tail::{Cursor, Tail};
use super::tidy::Declared;

/// How long the first to ask waits for the others. On a full node they save up to 0.5 s apart.
const GATHER: Duration = Duration::from_millis(600);
/// The same at the end of the job, which waits for its agents.
const LAST_GATHER: Duration = Duration::from_millis(50);
/// How long the leader stays for the others' last uploads.
const LINGER: Duration = Duration::from_millis(500);
/// After so long an agent uploads without its leader. At the end that must leave it the time.
const LEADER_PATIENCE: Duration = Duration::from_secs(10);
const LAST_PATIENCE: Duration = Duration::from_secs(3);

/// With whether it is the rank's last.
type Request = (Cursor, bool);
/// With why the rest was not sent.
type Reply = (Cursor, Option<String>);

/// An agent's connection to its host's leader, which may be a thread of its own.
pub struct Member {
    leader: UnixStream,
    /// Closes when the leader in this process has no members left.
    leading: Option<Receiver<()>>,
}

#[cfg(target_os = "linux")]
fn address(recording: &str) -> io::Result<SocketAddr> {
    let name = format!("ripplecast-{}", blake3::hash(recording.as_bytes()));
    <SocketAddr as std::os::linux::net::SocketAddrExt>::from_abstract_name(name)
}

#[cfg(not(target_os = "linux"))]
fn address(_: &str) -> io::Result<SocketAddr> {
    Err(io::ErrorKind::Unsupported.into())
}

/// Any user of the host can reach the socket, or bind it first.
fn of_this_user(stream: UnixStream) -> io::Result<UnixStream> {
    #[cfg(target_os = "linux")]
    if rustix::net::sockopt::socket_peercred(&stream)?.uid != rustix::process::geteuid() {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    stream.set_read_timeout(Some(LEADER_PATIENCE))?;
    Ok(stream)
}

fn write(mut stream: &UnixStream, message: &impl Serialize) -> io::Result<()> {
    let body = postcard::to_stdvec(message).map_err(io::Error::other)?;
    let length = u16::try_from(body.len()).map_err(io::Error::other)?;
    stream.write_all(&[&length.to_le_bytes()[..], &body].concat())
}

fn read<T: DeserializeOwned>(mut stream: &UnixStream) -> io::Result<T> {
    let mut length = [0; 2];
    stream.read_exact(&mut length)?;
    let mut body = vec![0; u16::from_le_bytes(length).into()];
    stream.read_exact(&mut body)?;
    postcard::from_bytes(&body).map_err(io::Error::other)
}

impl Member {
    /// `recording` is the same for all ranks of a job, and for no others.
    pub fn join(recording: &str, tail: impl FnOnce() -> (Tail, Declared)) -> io::Result<Self> {
        let address = address(recording)?;
        let listener = UnixListener::bind_addr(&address);
        let leader = of_this_user(UnixStream::connect_addr(&address)?)?;
        let Ok(listener) = listener else { return Ok(Self { leader, leading: None }) };
        let ((mut tail, declared), (running, ended)) = (tail(), channel());
        std::thread::Builder::new().spawn(move || {
            lead(&listener, |cursors| {
                let failure = tail.send(cursors).err().map(|error| error.to_string());
                declared.take_from(&mut tail).then_some(failure)
            });
            drop((listener, running));
        })?;
        Ok(Self { leader, leading: Some(ended) })
    }

    /// Has the rest of a file uploaded. An error means that the leader is gone.
    pub fn send(&self, cursor: Cursor, is_last: bool) -> io::Result<Reply> {
        if is_last {
            self.leader.set_read_timeout(Some(LAST_PATIENCE))?;
        }
        write(&self.leader, &(cursor, is_last))?;
        read(&self.leader)
    }

    pub fn leave(self) {
        drop(self.leader);
        let _ = self.leading.map(|ended| ended.recv_timeout(LINGER));
    }
}

/// Serves members until the last has left, or `send` gives no outcome.
fn lead(listener: &UnixListener, mut send: impl FnMut(&mut [Cursor]) -> Option<Option<String>>) {
    let (mut idle, mut asking, mut cursors) = (Vec::<UnixStream>::new(), Vec::new(), Vec::new());
    let mut due = None::<Instant>;
    loop {
        let sockets = idle.iter().map(AsRawFd::as_raw_fd).chain([listener.as_raw_fd()]);
        let mut ready = readable(sockets, due);
        let is_called = ready.pop() == Some(true);
        for index in (0..ready.len()).rev().filter(|&index| ready[index]) {
            let member = idle.swap_remove(index);
            if let Ok((cursor, is_last)) = read::<Request>(&member) {
                let latest = Instant::now() + if is_last { LAST_GATHER } else { GATHER };
                due = Some(due.map_or(latest, |due| due.min(latest)));
                asking.push(member);
                cursors.push(cursor);
            }
        }
        if is_called {
            match listener.accept() {
                Ok((member, _)) => idle.extend(of_this_user(member)),
                Err(_) => return,
            }
        }
        if due.take_if(|due| idle.is_empty() || Instant::now() >= *due).is_some() {
            let Some(failure) = send(&mut cursors) else { return };
            for (member, cursor) in asking.drain(..).zip(cursors.drain(..)) {
                idle.extend(write(&member, &(cursor, &failure)).map(|()| member));
            }
        }
        if idle.is_empty() && asking.is_empty() {
            return;
        }
    }
}

/// Waits until any of the sockets can be read, or until `due`, and says which can.
fn readable(sockets: impl Iterator<Item = i32>, due: Option<Instant>) -> Vec<bool> {
    let mut polled =
        Vec::from_iter(sockets.map(|fd| libc::pollfd { fd, events: libc::POLLIN, revents: 0 }));
    let left = |due: Instant| due.saturating_duration_since(Instant::now()).as_millis() as i32 + 1;
    // SAFETY: the length is that of the list.
    unsafe { libc::poll(polled.as_mut_ptr(), polled.len() as _, due.map_or(-1, left)) };
    polled.iter().map(|socket| socket.revents != 0).collect()
}

#[cfg(target_os = "linux")]
#[test]
fn a_hosts_ranks_share_one_upload_and_hear_when_their_leader_is_gone() {
    use ripplecast_trace::RankId;
    let recording = format!("a test of process {}", std::process::id());
    let listener = UnixListener::bind_addr(&address(&recording).unwrap()).unwrap();
    let join = || Member::join(&recording, || unreachable!("there is a leader")).unwrap();
    let members = [0, 1, 2].map(|rank| (Cursor::start(RankId(rank)), join()));
    members.iter().for_each(|(cursor, member)| write(&member.leader, &(cursor, false)).unwrap());
    let mut uploads = Vec::new();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            lead(&listener, |cursors| {
                cursors.iter_mut().for_each(|cursor| cursor.byte = 100 + u64::from(cursor.rank.0));
                uploads.push(cursors.len());
                Some(None)
            });
        });
        for ((cursor, member), byte) in members.into_iter().zip(100..) {
            assert_eq!(read::<Reply>(&member.leader).unwrap(), (Cursor { byte, ..cursor }, None));
        }
    });
    assert_eq!(uploads, [3]);
    let late = join();
    drop(listener);
    assert!(late.send(Cursor::start(RankId(3)), true).is_err());
}

//! Compares each host's clock with one reference host's, over UDP, for as long as the job runs.
//!
//! Agents meet through files in the spool. One on each host measures, and the others read its
//! file, so ranks that share a clock get the very same offsets. The reference clock is set to the
//! time of day when it starts, which is also what a host that cannot reach it falls back on.

use std::fs::{self, File};
use std::io::{self, Write};
use std::net::{SocketAddr, ToSocketAddrs, UdpSocket};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use ripplecast_trace::{ClockSample, Nanos, RankWriter};

use crate::process::now;
use crate::variable;

/// Pauses double up to this, so that drift is never extrapolated further than it was measured.
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// A host's first line has its time of day, which counts only if a rank is saved before any comparison.
const FALLBACK: char = '~';
/// How long a host may take to reach the reference before the health report says so.
const PATIENCE: Nanos = Nanos(2_000_000_000);
const PINGS: u64 = 32;
const SPIN: Duration = Duration::from_micros(100);

pub struct Clock {
    samples: PathBuf,
    reported: usize,
    /// By the last comparison.
    offset: Option<Nanos>,
    began: Nanos,
    has_fallen_back: bool,
    has_said_so: bool,
}

impl Clock {
    pub fn start(spool: &Path, host: &str) -> Self {
        let read = |path| fs::read_to_string(path).unwrap_or_default();
        let identity = read("/proc/sys/kernel/random/boot_id") + &read("/proc/self/timens_offsets");
        let folder = spool.join(crate::CLOCKS_FOLDER);
        let samples = folder.join(&blake3::hash(identity.as_bytes()).to_hex()[..16]);
        let _ = fs::create_dir_all(&folder);
        if let Ok(file) = File::create_new(&samples) {
            let host = std::env::var(variable::CLOCK_HOST).unwrap_or_else(|_| host.to_owned());
            let work = move || match File::create_new(folder.join("reference")) {
                Ok(_) => answer(&folder, file, &host),
                Err(_) => measure(&folder, file),
            };
            // Without it, `report` falls back on the time of day and says so.
            let _ = std::thread::Builder::new().spawn(work);
        }
        Self {
            samples,
            reported: 0,
            offset: None,
            began: now(),
            has_fallen_back: false,
            has_said_so: false,
        }
    }

    /// Whether it compares with the job in `folder`. Another job's comparisons end with that job.
    pub fn is_of(&self, folder: &Path) -> bool {
        self.samples.starts_with(folder.join(crate::CLOCKS_FOLDER)) && self.samples.exists()
    }

    /// What the reference clock is ahead of this host's.
    pub fn offset(&self) -> Nanos {
        self.offset.unwrap_or_else(|| time_of_day().offset)
    }

    /// Gives `writer` the comparisons that are new. Any save may be the last, or be in a snapshot.
    pub fn report(&mut self, writer: &mut RankWriter, last: bool) {
        let text = fs::read_to_string(&self.samples).unwrap_or_default();
        let mut lines = text.split_inclusive('\n').peekable();
        let hosts_own =
            lines.next_if(|line| line.starts_with(FALLBACK)).and_then(|it| sample_of(&it[1..]));
        let samples = lines.map_while(sample_of);
        for sample in samples.skip(self.reported) {
            writer.clock_sample(sample);
            self.reported += 1;
            self.offset = Some(sample.offset);
        }
        if self.reported > 0 {
            return;
        }
        if !std::mem::replace(&mut self.has_fallen_back, true) {
            writer.clock_sample(hosts_own.unwrap_or_else(fallback));
        }
        if (last || now() - self.began > PATIENCE)
            && !std::mem::replace(&mut self.has_said_so, true)
        {
            let counter = match last {
                true => "ranks whose clock could only be set by the time of day",
                false => {
                    "ranks whose clock could only be set by the time of day, at least at first"
                }
            };
            writer.count(counter, 1);
        }
    }
}

fn time_of_day() -> ClockSample {
    let (local, day) = (now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
    ClockSample { local, offset: Nanos(day.as_nanos() as i64) - local }
}

fn fallback() -> ClockSample {
    ClockSample { local: ClockSample::FALLBACK, ..time_of_day() }
}

fn line_of(sample: ClockSample) -> String {
    format!("{} {}\n", sample.local, sample.offset)
}

fn sample_of(line: &str) -> Option<ClockSample> {
    let (local, offset) = line.strip_suffix('\n')?.split_once(' ')?;
    Some(ClockSample { local: Nanos(local.parse().ok()?), offset: Nanos(offset.parse().ok()?) })
}

fn append(file: &mut File, sample: ClockSample) -> io::Result<()> {
    file.write_all(line_of(sample).as_bytes())
}

/// Returns once `look` finds something.
fn wait_for<T>(mut look: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        std::thread::sleep((began.elapsed() / 8).clamp(Duration::from_millis(5), LONGEST_PAUSE));
    }
}

fn socket_like(address: SocketAddr) -> io::Result<UdpSocket> {
    UdpSocket::bind(if address.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" })
}

/// A ping is a key from the spool and a number; its answer has the time in place of the key.
fn packet(first: u64, number: u64) -> [u8; 16] {
    (u128::from(number) << 64 | u128::from(first)).to_le_bytes()
}

fn fields(packet: [u8; 16]) -> (u64, u64) {
    let both = u128::from_le_bytes(packet);
    (both as u64, (both >> 64) as u64)
}

/// Spins for a moment before it sleeps. Waking takes longer than a trip, and is never equal on the
/// two sides, so the quickest ping should be one for which both were awake.
fn receive(socket: &UdpSocket, packet: &mut [u8; 16]) -> io::Result<(usize, SocketAddr)> {
    let began = Instant::now();
    socket.set_nonblocking(true)?;
    while began.elapsed() < SPIN {
        match socket.recv_from(packet) {
            // The other side may be waiting for this very core.
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => std::thread::yield_now(),
            result => return result,
        }
    }
    socket.set_nonblocking(false)?;
    socket.recv_from(packet)
}

fn answer(folder: &Path, mut samples: File, host: &str) -> io::Result<()> {
    let own = time_of_day();
    append(&mut samples, own)?;
    // A job on one host opens no port.
    wait_for(|| fs::read_dir(folder).ok()?.nth(2)?.ok());
    let address = (host, 0).to_socket_addrs()?.next().ok_or(io::ErrorKind::NotFound)?;
    // A host often knows its own name as a loopback address, and others know it as another.
    let chosen = std::env::var_os(variable::CLOCK_HOST).is_some();
    let socket = if chosen { UdpSocket::bind(address)? } else { socket_like(address)? };
    let key = std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), host);
    fs::write(folder.join("reference"), format!("{host} {} {key}\n", socket.local_addr()?.port()))?;
    let mut ping = [0; 16];
    loop {
        if let (16, from) = receive(&socket, &mut ping)?
            && fields(ping).0 == key
        {
            let _ = socket.send_to(&packet((now() + own.offset).0 as u64, fields(ping).1), from);
        }
    }
}

fn measure(folder: &Path, mut samples: File) -> io::Result<()> {
    let mut pings = 0;
    samples.write_all(format!("{FALLBACK}{}", line_of(fallback())).as_bytes())?;
    let (socket, key, first) = wait_for(|| {
        let text = fs::read_to_string(folder.join("reference")).ok()?;
        let [host, port, key] = text.strip_suffix('\n')?.split(' ').collect::<Vec<_>>()[..] else {
            return None;
        };
        let key = key.parse().ok()?;
        (host, port.parse().ok()?).to_socket_addrs().ok()?.find_map(|address| {
            let socket = socket_like(address).ok()?;
            socket.connect(address).ok()?;
            socket.set_read_timeout(Some(Duration::from_millis(200))).ok()?;
            let first = compare(&socket, key, &mut pings)?;
            Some((socket, key, first))
        })
    });
    append(&mut samples, first)?;
    let mut pause = Duration::from_secs(1);
    loop {
        std::thread::sleep(pause);
        pause = (pause * 2).min(LONGEST_PAUSE);
        if let Some(sample) = compare(&socket, key, &mut pings) {
            append(&mut samples, sample)?;
        }
    }
}

/// The offset by the quickest of some pings, which is wrong by at most half its round trip.
fn compare(socket: &UdpSocket, key: u64, pings: &mut u64) -> Option<ClockSample> {
    let ping = |_| {
        *pings += 1;
        let (sent, mut reply) = (now(), [0; 16]);
        socket.send(&packet(key, *pings)).ok()?;
        // Late answers to earlier pings are passed over.
        while receive(socket, &mut reply).ok()?.0 != 16 || fields(reply).1 != *pings {}
        let trip = now() - sent;
        let local = sent + Nanos(trip.0 / 2);
        let offset = Nanos((fields(reply).0 as i64).checked_sub(local.0)?);
        Some((trip, ClockSample { local, offset }))
    };
    (0..PINGS).map_while(ping).min_by_key(|&(trip, _)| trip).map(|(_, sample)| sample)
}

#[test]
fn a_host_that_reaches_no_reference_is_on_the_time_of_day_from_its_first_save() {
    use ripplecast_trace::{ChunkBody, MemoryTrace, RankId};
    let (spool, trace) = (tempfile::tempdir().unwrap(), MemoryTrace::default());
    fs::create_dir(spool.path().join(crate::CLOCKS_FOLDER)).unwrap();
    File::create(spool.path().join(crate::CLOCKS_FOLDER).join("reference")).unwrap();
    let (mut clock, mut writer) =
        (Clock::start(spool.path(), "host"), RankWriter::new(RankId(0), "host"));
    clock.began = now() - PATIENCE - PATIENCE;
    (0..2).for_each(|_| clock.report(&mut writer, false));
    writer.finish(&trace).unwrap();
    let notes = ChunkBody::decode(&trace.chunks(RankId(0))[0].bytes).unwrap().notes;
    let [sample] = notes.clock[..] else { panic!("{:?}", notes.clock) };
    assert_eq!(sample.local, ClockSample::FALLBACK);
    assert!((sample.offset - time_of_day().offset).0.abs() < 60_000_000_000);
    assert!(matches!(&notes.counters[..], [(name, 1)] if name.contains("time of day")));
}

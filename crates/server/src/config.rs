//! How a server is to run. The defaults listen on loopback only.

use std::path::PathBuf;
use std::time::Duration;

use ripplecast_control::Kernel;
use ripplecast_net::Release;

#[derive(Clone, Debug)]
pub struct Config {
    pub data: PathBuf,
    /// `HOST:PORT`, for clients and peers alike. Anything but loopback needs `access`.
    pub listen: String,
    /// Where peers and clients reach it, if not at the address that it listens on.
    pub advertise: Option<String>,
    /// Servers of the cluster. They are needed only while the data folder is empty.
    pub join: Vec<String>,
    /// What its id is bound to. The default is the host name and the folder's path.
    pub name: Option<String>,
    /// It takes no peers, so it needs no `cluster init`, and trusts its disk after a restart.
    pub alone: bool,
    /// Servers with the same name here are taken to fail together. The default is the host name,
    /// and one name for all containers on a host.
    pub machine: Option<String>,
    /// Its rack or room. Once a cluster has three, they take the place of machines.
    pub zone: Option<String>,
    /// For simulation. Sockets and the control plane have threads of their own.
    pub threads: usize,
    /// What admission may reserve on it.
    pub memory_bytes: u64,
    /// Has the process's allocator give its spare pages back.
    pub trim_heap: fn(),
    /// A folder made by [`crate::access::set_up`]. Without one, the server's own user is the admin.
    pub access: Option<PathBuf>,
    /// Whether it keeps one copy of everything, as the server inside a command does.
    pub embedded: bool,
    /// Whether it serves only commands that are handed its token.
    pub is_private: bool,
    /// The most servers in a team, which has one head in a run. Tests lower it to get several.
    pub team_size: usize,
    /// A build takes one server for so many events. Tests lower it to spread small traces.
    pub server_events: u64,
    /// Tests set it, to give a small trace windows of about so many calls a rank.
    pub window_rank_calls: Option<u64>,
    /// For tests: the shortest lead-in, so that a small trace is built forward.
    pub lead_in_ns: Option<i64>,
    /// In a large cluster, two servers that exchange the slices of so many events get a connection
    /// of their own. Fewer go through a proxy. Tests and measurements set it.
    pub pair_events: u64,
    /// A build of so many events for each of its cores leaves until later what its first answer does not need.
    /// Tests and measurements set it.
    pub large_build_events: u64,
    /// Tests set it, to have the index of each pack unloaded as soon as it can be.
    pub unloads_eagerly: bool,
    /// For measurements: added to everything that it sends to a peer.
    pub delay: Duration,
    /// Tests have it pass for a later one.
    pub release: Release,
}

impl Config {
    pub fn new(data: impl Into<PathBuf>, listen: impl Into<String>) -> Self {
        let for_tests = |name| std::env::var(name).ok().and_then(|value| value.parse().ok());
        let delay_us = for_tests("RIPPLECAST_TEST_DELAY_US");
        let team_size =
            for_tests("RIPPLECAST_TEST_TEAM_SIZE").map(|size: u64| size.max(1) as usize);
        Self {
            data: data.into(),
            listen: listen.into(),
            advertise: None,
            join: Vec::new(),
            name: None,
            alone: false,
            machine: None,
            zone: None,
            threads: std::thread::available_parallelism().map_or(1, usize::from),
            memory_bytes: machine_memory_bytes() / 4 * 3,
            trim_heap: || (),
            access: None,
            embedded: false,
            is_private: false,
            team_size: team_size.unwrap_or(crate::build::Placement::TEAM_SERVERS),
            server_events: crate::build::SERVER_EVENTS,
            window_rank_calls: None,
            lead_in_ns: None,
            pair_events: for_tests("RIPPLECAST_TEST_PAIR_EVENTS").unwrap_or(100_000),
            large_build_events: for_tests("RIPPLECAST_TEST_LARGE_BUILD_EVENTS")
                .unwrap_or(1_000_000),
            unloads_eagerly: for_tests("RIPPLECAST_TEST_UNLOAD") == Some(1),
            delay: Duration::from_micros(delay_us.unwrap_or(0)),
            release: Release::this()
                .later(for_tests("RIPPLECAST_TEST_RELEASES_LATER").unwrap_or(0) as u8),
        }
    }

    pub fn embedded(data: impl Into<PathBuf>) -> Self {
        Self { alone: true, embedded: true, is_private: true, ..Self::new(data, "127.0.0.1:0") }
    }
}

pub(crate) fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// None where the system does not say.
pub(crate) fn kernel() -> Option<Kernel> {
    /// Linux gives its first namespace of host names this number.
    const OWN_HOST_NAME: &str = "uts:[4026531838]";
    let boot_id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let boot_id = u128::from_str_radix(&boot_id.trim().replace('-', ""), 16).ok()?;
    let namespace = std::fs::read_link("/proc/self/ns/uts").ok()?;
    Some(Kernel { boot_id, in_container: namespace.as_os_str() != OWN_HOST_NAME })
}

/// The machine's memory, or less if a batch system or a container has set a limit.
#[cfg(target_os = "linux")]
fn machine_memory_bytes() -> u64 {
    let system = rustix::system::sysinfo();
    let total_bytes = system.totalram as u64 * u64::from(system.mem_unit);
    crate::memory::group_limit_bytes().map_or(total_bytes, |limit| limit.min(total_bytes))
}

#[cfg(not(target_os = "linux"))]
fn machine_memory_bytes() -> u64 {
    8 << 30
}

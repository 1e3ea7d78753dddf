//! What the library tells its agent: a stream of records in 64-bit words, through a ring.
//!
//! Both sides compile this file. Handles and ranks are as MPI gave them; the agent resolves them.

use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64};

pub const VERSION: u64 = 12;
/// The ring is filled a piece at a time.
pub const PIECE_WORDS: usize = 1 << 15;
/// 4 MiB, or about 65,000 calls.
pub const USUAL_PIECES: usize = 16;
/// The others take memory only once an agent has been held up for longer than the usual ones last.
pub const PIECES: usize = 256;
/// What a [`Ring`] takes without those.
pub const LEAST_RING_BYTES: usize = size_of::<Ring>() - 8 * PIECE_WORDS * (PIECES - USUAL_PIECES);
/// About 500 calls. An agent gets through fewer than this too quickly for a rank to notice.
pub const HANDOVER_WORDS: u64 = 1 << 12;

/// The memory that one rank and its agent share.
#[repr(C)]
pub struct Ring {
    /// Words ever written. The library alone stores it, after the words themselves.
    pub written: AtomicU64,
    /// Not 0 once the library has given up waiting for room.
    pub abandoned: AtomicU64,
    /// How often the rank has handed its core to the agent, and which core that last was.
    pub handovers: AtomicU32,
    pub core: AtomicU32,
    /// [`VERSION`] and the rank's process, from before the agent starts.
    pub version: AtomicU32,
    pub process: AtomicU32,
    /// Until when a rank that has ended waits for its agent, or 0 before it has.
    pub stays_until_ns: AtomicU64,
    /// When the process had loaded its libraries, and when it called `MPI_Init`.
    pub loaded_ns: AtomicU64,
    pub init_ns: AtomicU64,
    _rest_of_line: [u64; 9],
    /// Words ever read. The agent alone stores it.
    pub read: AtomicU64,
    /// The last handover that the agent has finished with. The rank sleeps on it as a futex.
    pub served: AtomicU32,
    /// Not 0 while the agent has an idle core, and so needs no handover.
    pub has_core: AtomicU32,
    /// When the agent last came to the ring.
    pub beat_ns: AtomicU64,
    /// The agent's process.
    pub agent: AtomicU64,
    /// When the write to the spool began that is under way, or 0.
    pub writing_since_ns: AtomicU64,
    _rest_of_second_line: [u64; 11],
    /// How far the agent has got, as a [`stage`].
    pub stage: AtomicU32,
    /// The agent's warnings, and their length. The library prints them, since a launcher would wait
    /// for an agent that held the rank's standard error.
    pub said_bytes: AtomicU32,
    pub said: [AtomicU8; 3832],
    /// The first is for the thread that started MPI. Other threads take the rest in turn.
    pub slots: [Slot; 64],
    pub put_off: PutOff,
    /// Which piece of `words` holds each piece of the stream, going round.
    pub places: [AtomicU8; PIECES],
    pub words: [AtomicU64; PIECES * PIECE_WORDS],
}

impl Ring {
    /// The entry of `places` for a word of the stream.
    pub fn place_of(&self, word: u64) -> &AtomicU8 {
        &self.places[word as usize / PIECE_WORDS % PIECES]
    }
}

pub const MOST_PUT_OFF: usize = 64;

/// The records of receives whose posts a run of polls has put off, for when the rank dies before that ends.
#[repr(C)]
pub struct PutOff {
    /// They count only while so many words have been written.
    pub after: AtomicU64,
    pub count: AtomicU64,
    _rest_of_line: [u64; 6],
    pub records: [[AtomicU64; 8]; MOST_PUT_OFF],
}

/// The call that a thread is in, or its run of empty polls. A record comes only once a call has ended.
#[repr(C)]
pub struct Slot {
    /// Bits of [`slot`], or 0 outside MPI.
    pub state: AtomicU32,
    pub site: AtomicU32,
    /// When the call or the run began, and when the run's last poll did.
    pub since_ns: AtomicU64,
    pub last_ns: AtomicU64,
    pub polls: AtomicU64,
    /// The call's parts as far as its arguments tell them, or those of all the run's polls.
    /// `DONE` stands for a request that it waits for.
    pub count: AtomicU64,
    pub parts: [[AtomicU64; 3]; 40],
    /// If threads may call MPI at once: its own, and the size of its call's first part.
    pub thread: AtomicU64,
    pub bytes: AtomicU64,
    pub _rest_of_line: u64,
}

pub mod slot {
    pub const IN_CALL: u32 = 1;
    pub const POLLING: u32 = 2;
    /// It returns when any one of its parts has ended.
    pub const ANY: u32 = 4;
    /// It has more parts than fit.
    pub const OVERFLOW: u32 = 8;
    pub const UNKNOWN_BYTES: u64 = u64::MAX;
}

pub mod stage {
    /// It has seen what the spool held before `MPI_Init`.
    pub const ARRIVED: u32 = 1;
    /// All of the rank is on disk.
    pub const SAVED: u32 = 2;
}

/// A record is a header word (kind in 8 bits, length of the rest in 24, `aux` in 32) and the rest.
pub mod record {
    /// `aux` is the version. Rank, ranks, the time, the handles of the world and of the rank's own
    /// communicator, the process, the thread that started MPI, and MPI's name as text.
    pub const HELLO: u8 = 1;
    /// `aux` numbers the site. Its offset in its file, then "call\nfile" as text. Here and in
    /// stacks, a file of code is its path, a tab and its [`super::fingerprint`].
    pub const SITE: u8 = 2;
    /// `aux` is the site. Verb, mode and stack under the thread, start, end, a request or message handle,
    /// then parts. A run of empty polls has the number of those after the first for its handle.
    pub const CALL: u8 = 3;
    /// `aux` is the local group's size, or 0 for a copy of the parent. Handle, parent, the tag of
    /// the call or 0, then the world ranks of the local group and of any remote one.
    pub const COMM: u8 = 4;
    /// A handle.
    pub const COMM_FREE: u8 = 5;
    /// `aux` is a level of [`super::mark`]. The time, a number under the stack, and a name as text.
    pub const MARK: u8 = 6;
    /// The time of `MPI_Finalize`.
    pub const END: u8 = 7;
    /// `aux` is the thread. The time, and a [`super::Usage`] that ends then. It comes before the
    /// record of the call or mark at which it was read.
    pub const USAGE: u8 = 8;
    /// The start of a call that may post something, once another thread has come that may call MPI while it lasts.
    pub const BEGUN: u8 = 9;
    /// The handle of a communicator, window or file, and the one that it has from now on.
    pub const COMM_RENAME: u8 = 10;
    /// The world's handle, then the real ranks of the world that a profiling tool gives the program.
    pub const WORLD: u8 = 11;
    /// The handle of a communicator on which a collective was made whose parts do not name it.
    pub const JOINED: u8 = 12;
    /// The next stack, counting from 1, as text. Each line is a frame: its offset or Python's line,
    /// Python's function, and its file, with tabs between.
    pub const STACK: u8 = 13;
    /// The end of a file call, and the bytes that it asked to read or write. It comes before the call.
    pub const FILE_BYTES: u8 = 14;
    /// Threads may call MPI at once.
    pub const CONCURRENT: u8 = 15;
    /// `aux` is a [`super::meeting`]. The thread's own number, a handle, a tag, then world ranks.
    /// It comes before its call.
    pub const MEETING: u8 = 16;
    /// What a call that has [`BEGUN`] will post if it succeeds, where its slot cannot tell. `aux` is the
    /// number of parts. Its verb under its thread, its start, its request or 0, and the parts. If it makes a
    /// communicator, the local group's size follows, and then a `COMM` from its parent on.
    pub const AHEAD: u8 = 17;
    /// Signals' handlers or coroutines have made `aux` calls within others, which are not recorded.
    pub const CALLED_BACK: u8 = 18;
}

/// In [`record::AHEAD`], the handle of the communicator that is being made.
pub const FORESEEN: u64 = u64::MAX;

/// Calls that wait for some of a communicator's members.
pub mod meeting {
    /// A group makes a communicator. The handle is that of the parent, if there is one.
    pub const GROUP: u32 = 0;
    /// `MPI_Intercomm_create`. For ranks it has the local leader, the leaders' communicator and the other leader.
    pub const LEADERS: u32 = 1;
    // The handle is a window.
    pub const POST: u32 = 2;
    pub const START: u32 = 3;
    pub const WAIT: u32 = 4;
    pub const COMPLETE: u32 = 5;
    /// It comes after that call.
    pub const COMPLETED: u32 = 6;
}

/// Tells builds of a file apart, given its program headers and then its notes, with any build id.
pub fn fingerprint<'a>(pieces: impl Iterator<Item = &'a [u8]>) -> u64 {
    pieces.flatten().fold(0, |hash, &byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3))
}

/// A thread's usage is read at most once in each such period.
pub const READ_EVERY_NS: u64 = 2_000_000;
/// A call has its whole stack if it takes this long, or the compute before it does.
pub const LONG_EVENT_NS: u64 = 500_000;
/// Less time than this off the processor is not worth a record.
pub const LEAST_LOST_NS: u64 = 1_000_000;
/// A stretch this long has a record in any case: the thread may have spun for one that waited for a disk.
pub const LONG_STRETCH_NS: u64 = 10_000_000;

/// What the kernel counted for one thread over a stretch of time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub wall_ns: u64,
    pub cpu_ns: u64,
    /// The part of `cpu_ns` in the kernel, which is only known to a timer tick.
    pub kernel_ns: u64,
    /// Runnable, and waiting for a core.
    pub queued_ns: u64,
    /// The times that it gave up its core to wait for something, and that it lost it otherwise.
    pub sleeps: u64,
    pub preemptions: u64,
    pub minor_faults: u64,
    pub major_faults: u64,
    /// Read from and written to disks.
    pub blocks: u64,
}

impl From<[u64; 9]> for Usage {
    fn from(words: [u64; 9]) -> Self {
        let [wall_ns, cpu_ns, kernel_ns, queued_ns, sleeps, preemptions, ..] = words;
        let [.., minor_faults, major_faults, blocks] = words;
        Self {
            wall_ns,
            cpu_ns,
            kernel_ns,
            queued_ns,
            sleeps,
            preemptions,
            minor_faults,
            major_faults,
            blocks,
        }
    }
}

impl Usage {
    pub fn words(self) -> [u64; 9] {
        [
            self.wall_ns,
            self.cpu_ns,
            self.kernel_ns,
            self.queued_ns,
            self.sleeps,
            self.preemptions,
            self.minor_faults,
            self.major_faults,
            self.blocks,
        ]
    }

    pub fn off_cpu_ns(&self) -> u64 {
        self.wall_ns.saturating_sub(self.cpu_ns)
    }

    /// Its time in the kernel, as far as page faults can account for it.
    pub fn faulting_ns(&self) -> u64 {
        const SLOW_FAULT_NS: u64 = 20_000;
        let faults = self.minor_faults.saturating_add(self.major_faults);
        self.kernel_ns.min(self.cpu_ns).min(faults.saturating_mul(SLOW_FAULT_NS))
    }
}

pub mod verb {
    pub const SEND: u8 = 0;
    pub const RECV: u8 = 1;
    pub const SENDRECV: u8 = 2;
    pub const WAIT: u8 = 3;
    pub const TEST: u8 = 4;
    pub const PROBE: u8 = 5;
    pub const COLLECTIVE: u8 = 6;
    pub const START: u8 = 7;
    /// Depends on no other rank.
    pub const LOCAL: u8 = 8;
    /// Communicates in a way that traces do not describe.
    pub const UNMODELLED: u8 = 9;
    pub const FAILED: u8 = 10;
    /// The library waited for its agent: for room in the ring, or to get its core back.
    pub const FLUSH: u8 = 11;
    /// Waits until the buffered sends before it have left.
    pub const DETACH: u8 = 12;
}

/// What a call does with its handle.
pub mod mode {
    pub const BLOCKING: u8 = 0;
    /// Starts it as a request.
    pub const IMMEDIATE: u8 = 1;
    /// Prepares it as a request that can be started many times.
    pub const PERSISTENT: u8 = 2;
    /// Sets a probed message aside under it.
    pub const MESSAGE: u8 = 3;
    /// It has none: it is a run of failed tests, all of the rank's own file requests.
    pub const OF_FILES: u8 = 4;
}

/// What a call is to the calls around it. These are the upper bits of its mode.
pub mod role {
    #[allow(dead_code, reason = "only the agent takes them apart")]
    pub const BITS: u8 = 0xf0;
    pub const PLAIN: u8 = 0;
    /// It has changed nothing, and the run of polls that it is in goes on.
    pub const VAIN: u8 = 0x10;
    /// It is the part of a call before its callback's first call. A wait or a test lists all of its
    /// requests as `DONE`, though only the rest of the call tells which have ended.
    pub const BEFORE_CALLBACK: u8 = 0x20;
    pub const IN_CALLBACK: u8 = 0x30;
    /// Calls of its callbacks have been recorded since its start.
    pub const AFTER_CALLBACK: u8 = 0x40;
}

/// A part is three words: its kind in 8 bits under its bytes, its peer under its tag, a handle.
pub mod part {
    // The handle is a communicator.
    pub const SEND: u8 = 0;
    pub const SYNC_SEND: u8 = 1;
    pub const RECV: u8 = 2;
    pub const PROBE: u8 = 3;
    pub const NEIGHBOUR_SEND: u8 = 4;
    pub const NEIGHBOUR_RECV: u8 = 5;
    pub const BARRIER: u8 = 6;
    pub const BCAST: u8 = 7;
    pub const REDUCE: u8 = 8;
    pub const ALLREDUCE: u8 = 9;
    pub const GATHER: u8 = 10;
    pub const SCATTER: u8 = 11;
    pub const ALLGATHER: u8 = 12;
    pub const ALLTOALL: u8 = 13;
    pub const SCAN: u8 = 14;
    // The handle is a message.
    pub const PROBED_RECV: u8 = 15;
    // The handle is a request. `DONE` carries the status, which means nothing for a send.
    pub const DONE: u8 = 16;
    pub const DONE_CANCELLED: u8 = 17;
    pub const START: u8 = 18;
    pub const FREE: u8 = 19;
    /// It carries the status if the request had matched already, and otherwise `ANY`.
    pub const CANCEL: u8 = 20;
    /// The persistent request whose handle is in the place of the bytes now has this one.
    pub const REPLACED: u8 = 21;
    // The handle is a communicator again, or for `SYNC` also a window or a file.
    pub const BUFFERED_SEND: u8 = 22;
    /// A collective whose members need not wait for each other.
    pub const SYNC: u8 = 23;
    /// An all-to-all with only the peers of the `FROM` and `TO` parts after it.
    pub const SPARSE_ALLTOALL: u8 = 24;
    pub const FROM: u8 = 25;
    pub const TO: u8 = 26;
    /// Only in a slot: the last `MEETING` of the thread whose number is the handle.
    pub const MEETING: u8 = 27;
}

/// The most `FROM` and `TO` parts that a trace keeps for one call.
pub const MAX_SPARSE_PEERS: usize = 512;
/// The same for a member of a small group that exchanges with another.
const MAX_HUB_PEERS: usize = 1 << 17;

/// How many peers a member of a group of this size names in an all-to-all with another group.
pub fn max_peers_between_groups(group_size: usize) -> usize {
    if 2 * group_size <= MAX_SPARSE_PEERS { MAX_HUB_PEERS } else { MAX_SPARSE_PEERS }
}

/// The peer or tag of a wildcard receive, and the peer of a collective with no root.
pub const ANY: i32 = -1;
/// The root of a collective between two groups, if it is the caller. Its companions have `ANY`.
pub const CALLER: i32 = -2;
/// The tag of a reduce whose operation is known to be the program's own.
pub const OWN_OPERATION: i32 = 1;
/// The tag of an all-to-all between two groups, in which other members may name their peers.
pub const UNEVEN: i32 = 2;
/// The tag of a broadcast of no bytes that the library runs like any other.
pub const NOT_SKIPPED: i32 = 3;

/// Levels of `MPI_Pcontrol`, as in include/ripplecast.h. They are far from those of other tools,
/// because some read a second argument.
#[allow(dead_code, reason = "the library passes most levels on without looking")]
pub mod mark {
    /// Set beside the number of a mark that another thread than the main one has made.
    pub const BESIDE: u64 = 1 << 48;
    pub const NEXT_STEP: u32 = 7001;
    pub const STEP: u32 = 7002;
    pub const STEPS_END: u32 = 7003;
    pub const ENTER: u32 = 7004;
    pub const LEAVE: u32 = 7005;
}

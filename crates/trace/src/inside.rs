//! What the recorder saw inside a rank, beside its calls: how it started, its threads, and samples of its code.
//!
//! None of it belongs to an event or enters the graph. A chunk has whatever was new when it was saved.

use serde::{Deserialize, Serialize};

use crate::{CallSite, DecodeError, Nanos, codec};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inside {
    /// In the rank's first chunk.
    pub start: Option<ProcessStart>,
    /// In every chunk that has a report.
    pub threads: Option<ThreadTotals>,
    pub samples: Vec<Samples>,
}

impl Inside {
    /// That of a chunk, without decoding its events.
    pub fn in_chunk(bytes: &[u8]) -> Result<Self, DecodeError> {
        codec::decode_inside(bytes)
    }

    /// Takes in what came later.
    pub fn append(&mut self, later: Self) {
        self.start = self.start.or(later.start);
        self.threads = later.threads.or(self.threads.take());
        self.samples.extend(later.samples);
    }

    /// Roughly what it takes in a chunk.
    pub(crate) fn bytes(&self) -> usize {
        let text = |it: &Code| it.function.len() + it.file.as_ref().map_or(0, String::len);
        let of = |it: &Samples| {
            it.code.iter().map(text).sum::<usize>() + 8 * it.places.len() + 4 * it.gaps_us.len()
        };
        self.samples.iter().map(of).sum()
    }
}

/// The three stretches from the start of a rank's process to its first event.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessStart {
    /// Until its program and libraries were loaded, with any script that it replaced. Up to 10 ms too long.
    pub loading: Nanos,
    pub before_init: Nanos,
    pub init: Nanos,
    /// What the main thread spent on a core in the first two, and what the process read meanwhile.
    pub cpu: Nanos,
    pub read_bytes: u64,
}

/// A set of a host's processors, as the first and last of each ascending run.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CoreSet(pub Vec<[u16; 2]>);

impl CoreSet {
    pub fn of_ascending(cores: impl IntoIterator<Item = u16>) -> Self {
        let mut runs = Vec::<[u16; 2]>::new();
        for core in cores {
            match runs.last_mut().filter(|run| run[1].checked_add(1) == Some(core)) {
                Some(run) => run[1] = core,
                None => runs.push([core; 2]),
            }
        }
        Self(runs)
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|&[first, last]| (first..=last).len()).sum()
    }

    pub fn covers(&self, other: &Self) -> bool {
        other.0.iter().all(|run| self.0.iter().any(|own| own[0] <= run[0] && run[1] <= own[1]))
    }
}

/// As `taskset -c` takes it: `0-3,8`.
impl std::fmt::Display for CoreSet {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let run = |&[first, last]: &[u16; 2]| match first == last {
            true => first.to_string(),
            false => format!("{first}-{last}"),
        };
        f.write_str(&Vec::from_iter(self.0.iter().map(run)).join(","))
    }
}

/// What the kernel has counted for one thread since the end of `MPI_Init`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ThreadUse {
    /// Where it could run when it was last seen to.
    pub cores: CoreSet,
    pub cpu_ms: u32,
    /// Runnable, and waiting for a core.
    pub queued_ms: u32,
}

/// A rank's threads, since the end of `MPI_Init`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ThreadTotals {
    pub over_ms: u32,
    /// The main thread, and then the others that have run for a millisecond.
    pub each: Vec<ThreadUse>,
    /// How many cores the job may use on the rank's host, or 0 if a CPU quota has held it back.
    pub allocation: u16,
    /// How long the main thread's cores were idle, in the mean.
    pub idle_ms: u32,
    /// None if the host allows no samples.
    pub sampled: Option<MainThread>,
}

/// The main thread's time, by its samples.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MainThread {
    /// On a core: at the program's work, spinning for its other threads, and in MPI.
    pub working_ms: u32,
    pub spinning_ms: u32,
    pub in_mpi_ms: u32,
    /// Blocked outside MPI: for its other threads, and for anything else.
    pub joining_ms: u32,
    pub blocked_ms: u32,
}

/// What a sample found the main thread doing. Chunks store the place of each variant.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Activity {
    /// The program's own code, or its language's runtime on its behalf.
    Compute,
    /// Reading, writing or formatting for a file, without MPI.
    FileIo,
    /// Waiting for the rank's other threads, as at an OpenMP barrier.
    ThreadWait,
    /// Blocked for anything else, such as a timer or a device.
    Sleeping,
    /// Page faults and other work of the kernel, for code that is not known.
    Kernel,
}

/// A function. Its name is empty if that is not known.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Code {
    pub function: String,
    /// As in a [`CallSite`].
    pub file: Option<String>,
}

impl From<CallSite> for Code {
    fn from(CallSite { function, file, .. }: CallSite) -> Self {
        Self { function, file }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SampledPlace {
    /// The rank's number for its [`Code`].
    pub code: u32,
    /// 0 if it is not known.
    pub line: u32,
    pub activity: Activity,
}

/// Moments at which the main thread was outside MPI. They may lie before or after their chunk's events.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Samples {
    /// Those that the rank meets for the first time, which it numbers on from `first_code` and `first_place`.
    pub first_code: u32,
    pub code: Vec<Code>,
    pub first_place: u32,
    pub places: Vec<SampledPlace>,
    /// The time that each sample stands for.
    pub period_us: u32,
    /// On the clock of the rank's events.
    pub origin: Nanos,
    /// For each sample, the time since the one before or since `origin`, and the number of its place.
    pub gaps_us: Vec<u32>,
    pub place_numbers: Vec<u32>,
}

impl Samples {
    /// Each one's time and the number of its place.
    pub fn each(&self) -> impl Iterator<Item = (Nanos, u32)> {
        let times = self.gaps_us.iter().scan(self.origin, |time, &gap_us| {
            *time = Nanos(time.0.saturating_add(1000 * i64::from(gap_us)));
            Some(*time)
        });
        times.zip(self.place_numbers.iter().copied())
    }
}

#[test]
fn sets_of_cores_are_runs() {
    let [wide, narrow] =
        [&[0, 1, 2, 3, 8][..], &[2, 3]].map(|it| CoreSet::of_ascending(it.to_vec()));
    assert_eq!((wide.to_string(), wide.count()), ("0-3,8".to_owned(), 5));
    assert!(wide.covers(&narrow) && wide.covers(&wide) && !narrow.covers(&wide));
}

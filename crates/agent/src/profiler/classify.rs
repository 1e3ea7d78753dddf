//! Finds the program's own frame in a sample, and what it was having its runtime do.

use std::ops::ControlFlow;

use ripplecast_trace::inside::Activity;
use rustc_hash::FxHashMap;

use crate::sampler::{Frame, State, Unwinder};
use crate::symbols::Symbols;
use crate::tail_calls::TailCalls;

/// What a file of code is, by the start of its name. Any other is the program's.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Library {
    /// Its time is its caller's.
    Runtime,
    OpenMp,
    Files,
    Mpi,
}

const LIBRARIES: [(Library, &str); 4] = [
    (
        Library::Runtime,
        "[vdso] ld-linux ld-2 libc.so libc-2 libm.so libm-2 libmvec libpthread libgcc_s libstdc++ libc++ \
         libgfortran libquadmath libifcore libimf libsvml libintlc libflang libnvf",
    ),
    (Library::OpenMp, "libgomp libomp libiomp libnvomp"),
    (Library::Files, "libhdf5 libnetcdf libpnetcdf libadios libsion libcgns libcfitsio libeccodes"),
    (
        Library::Mpi,
        "libmpi.so libmpi_ libmpich libmpifort libopen-pal libopen-rte mca_ libmca_ libpmi libucp libuct \
         libucs libucm libfabric libpsm libevent libibverbs libmlx libcxi libxpmem libripplecast",
    ),
];

/// Functions of the C library without their decorations, and the starts of others' names.
const FILE_CALLS: &str = "read write pread pwrite readv writev preadv pwritev open openat creat close fsync \
    fdatasync msync lseek ftruncate fallocate rename unlink mkdir stat fstat lstat fstatat xstat fxstat access \
    fopen fclose fread fwrite fflush fseek fseeko fgets fgetc getc getline getdelim fputs fputc putc puts \
    fprintf vfprintf printf vprintf fscanf vfscanf";
const FILE_PREFIXES: &str = "_gfortran_st_ _gfortran_transfer_ _gfortran_flush for_write for_read for_open \
    for_close _ZNSo _ZNSi _ZNSt13basic_filebuf _ZNSt12__basic_file _ZNSt14basic_ifstream _ZNSt14basic_ofstream \
    _ZSt16__ostream_insert _ZSt4endl";
const THREAD_PREFIXES: &str =
    "pthread_join pthread_cond_ pthread_barrier_wait pthread_spin_lock sem_wait _ZNSt6thread4join";

fn library_of(frame: &Frame) -> Option<Library> {
    let path = crate::loaded::path_of(&frame.file);
    let name = path.rsplit('/').next().unwrap_or(path);
    let is_among = |starts: &str| starts.split(' ').any(|start| name.starts_with(start));
    LIBRARIES.iter().find(|(_, starts)| is_among(starts)).map(|(library, _)| *library)
}

fn activity_of_function(symbol: &str) -> Option<Activity> {
    let bare = ["libc_", "IO_", "isoc99_", "isoc23_"]
        .iter()
        .fold(symbol.trim_start_matches('_'), |name, start| name.trim_start_matches(start));
    let bare =
        ["_chk", "_unlocked", "_2", "64"].iter().fold(bare, |it, end| it.trim_end_matches(end));
    let is_among = |starts: &str| starts.split(' ').any(|start| symbol.starts_with(start));
    match FILE_CALLS.split(' ').any(|call| call == bare) || is_among(FILE_PREFIXES) {
        true => Some(Activity::FileIo),
        false => is_among(THREAD_PREFIXES).then_some(Activity::ThreadWait),
    }
}

/// Of a thread that is blocked in the system call with this number, or with -1 in a page fault.
fn activity_of_system_call(number: i64) -> Activity {
    match number {
        -1 => Activity::Compute,
        0..=6 | 8 | 17..=21 | 26 | 72..=77 | 82..=84 | 87 | 217 | 257..=264 | 277 | 285 => {
            Activity::FileIo
        }
        295 | 296 | 326..=328 | 332 => Activity::FileIo,
        202 => Activity::ThreadWait,
        _ => Activity::Sleeping,
    }
}

#[derive(Clone)]
pub struct Found {
    pub frame: Option<Frame>,
    pub activity: Activity,
}

impl Found {
    pub fn nowhere(activity: Activity) -> Self {
        Self { frame: None, activity }
    }

    pub fn is_like(&self, other: &Self) -> bool {
        let key = |it: &Self| (it.frame.as_ref().map(|frame| frame.function), it.activity);
        key(self) == key(other)
    }
}

pub struct Classifier {
    unwinder: Unwinder,
    symbols: Symbols,
    calls: TailCalls,
    /// By where a function starts in the process: its library, and what being in it means.
    functions: FxHashMap<u64, (Option<Library>, Option<Activity>)>,
    /// By the function and the address of a call into a runtime.
    callees: FxHashMap<(u64, u64), Option<Activity>>,
}

impl Classifier {
    pub fn new(process: u32) -> Self {
        let (symbols, calls, functions, callees) = Default::default();
        let unwinder = Unwinder::new(process);
        Self { unwinder, symbols, calls, functions, callees }
    }

    /// None if the thread was in MPI.
    pub fn classify(&mut self, state: &State) -> Option<Found> {
        let Self { unwinder, symbols, calls, functions, callees } = self;
        let (mut activity, mut is_in_mpi) = (state.system_call.map(activity_of_system_call), false);
        let (mut own, mut depth) = (None, 0);
        unwinder.go_outwards(state, |frame| {
            let (library, means) = *functions.entry(frame.function).or_insert_with(|| {
                let is_stub =
                    || symbols.is_stub(&frame.file, frame.entry).then_some(Library::Runtime);
                let library = library_of(&frame).or_else(is_stub);
                let means = match library {
                    Some(Library::OpenMp) => Some(Activity::ThreadWait),
                    Some(Library::Files) => Some(Activity::FileIo),
                    Some(Library::Runtime) => {
                        symbols.symbol(&frame.file, frame.address).and_then(activity_of_function)
                    }
                    Some(Library::Mpi) | None => None,
                };
                (library, means)
            });
            // A stripped runtime's entry point may have left the stack by a jump, so its caller is asked.
            let callee = || calls.callee(&frame.file, frame.address).and_then(activity_of_function);
            let means = match library {
                None if depth > 0 => {
                    *callees.entry((frame.function, frame.address)).or_insert_with(callee)
                }
                _ => means,
            };
            (activity, depth) = (means.or(activity), depth + 1);
            is_in_mpi = library == Some(Library::Mpi);
            // If the program's frame is out of reach, the outermost one stands for it.
            own = Some(frame);
            if library.is_none() || is_in_mpi {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            }
        });
        let activity = activity.unwrap_or(Activity::Compute);
        (!is_in_mpi).then_some(Found { frame: own, activity })
    }
}

#[test]
fn a_runtimes_functions_say_what_they_are_for() {
    for name in ["__write", "pwrite64", "__fprintf_chk", "_IO_fwrite", "_gfortran_st_write_done"] {
        assert_eq!(activity_of_function(name), Some(Activity::FileIo), "{name}");
    }
    assert_eq!(activity_of_function("pthread_cond_wait"), Some(Activity::ThreadWait));
    for name in ["memcpy", "snprintf", "_gfortran_matmul_r8", "exp"] {
        assert_eq!(activity_of_function(name), None, "{name}");
    }
}

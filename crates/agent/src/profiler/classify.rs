//! Finds the program's own frame in a sample, and what it was having its runtime do.

use std::ops::ControlFlow;
use std::sync::Arc;

use ripplecast_trace::Nanos;
use ripplecast_trace::inside::Activity;
use rustc_hash::FxHashMap;

use super::streams::{Runtime, Streams};
use crate::libraries::{self, Library};
use crate::loaded;
use crate::sampler::{Frame, Modules, State, Unwinder};
use crate::symbols::Symbols;
use crate::tail_calls::TailCalls;

/// Functions of the C library without their decorations, and the starts of others' names.
const FILE_CALLS: &str = "read write pread pwrite readv writev preadv pwritev open openat creat close fsync \
    fdatasync msync lseek ftruncate fallocate rename unlink mkdir stat fstat lstat fstatat xstat fxstat access \
    fopen fclose puts printf vprintf";
const FILE_PREFIXES: &str = "_gfortran_st_open _gfortran_st_close _gfortran_st_flush _gfortran_st_inquire \
    _gfortran_st_rewind _gfortran_st_backspace _gfortran_st_endfile _gfortran_flush for_open for_close \
    _ZNSt13basic_filebuf _ZNSt12__basic_file _ZNSt14basic_ifstream _ZNSt14basic_ofstream";
/// These serve strings as well as files.
const STREAM_CALLS: &str = "fread fwrite fflush fseek fseeko fgets fgetc getc getline getdelim fputs fputc putc fprintf fscanf";
const FORMATTING_PREFIXES: [(Runtime, &str); 4] = [
    (Runtime::C, "vfprintf vfscanf _IO_vfprintf _IO_vfscanf __vfprintf_chk"),
    (Runtime::Cpp, "_ZNSo _ZNSi _ZSt16__ostream_insert _ZSt4endl"),
    (Runtime::Gfortran, "_gfortran_st_write _gfortran_st_read _gfortran_transfer_"),
    (Runtime::IntelFortran, "for_write for_read"),
];
const THREAD_PREFIXES: &str =
    "pthread_join pthread_cond_ pthread_barrier_wait pthread_spin_lock sem_wait _ZNSt6thread4join";

/// What a sample's frames say.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Doing {
    Surely(Activity),
    /// For a file or for a string.
    Formatting(Runtime),
    /// In an OpenMP runtime, which waits there for any other threads.
    Meeting,
}

impl Doing {
    pub fn when_blocked(self) -> Activity {
        match self {
            Self::Surely(activity) => activity,
            Self::Formatting(_) => Activity::FileIo,
            Self::Meeting => Activity::ThreadWait,
        }
    }
}

/// Whether an entry of an OpenMP runtime deals out work or answers a question, and so waits for no thread.
fn is_scheduling(symbol: &str) -> bool {
    let deals =
        symbol.starts_with("GOMP_loop_") && !symbol.contains("ordered") && !symbol.contains("_end");
    let starts = ["__kmpc_dispatch_", "__kmpc_for_static_", "__kmpc_omp_task_alloc", "omp_get_"];
    deals
        || starts.iter().any(|start| symbol.starts_with(start))
        || ["GOMP_task", "GOMP_sections_next", "GOMP_loop_end_nowait", "__kmpc_omp_task"]
            .contains(&symbol)
}

fn meaning_of(symbol: &str) -> Option<Doing> {
    let bare = ["libc_", "IO_", "isoc99_", "isoc23_"]
        .iter()
        .fold(symbol.trim_start_matches('_'), |name, start| name.trim_start_matches(start));
    let bare =
        ["_chk", "_unlocked", "_2", "64"].iter().fold(bare, |it, end| it.trim_end_matches(end));
    let is_among = |starts: &str| starts.split(' ').any(|start| symbol.starts_with(start));
    let is_one_of = |calls: &str| calls.split(' ').any(|call| call == bare);
    if let Some((runtime, _)) = FORMATTING_PREFIXES.into_iter().find(|it| is_among(it.1)) {
        Some(Doing::Formatting(runtime))
    } else if is_one_of(STREAM_CALLS) {
        Some(Doing::Formatting(Runtime::C))
    } else if is_one_of(FILE_CALLS) || is_among(FILE_PREFIXES) {
        Some(Doing::Surely(Activity::FileIo))
    } else if is_among(THREAD_PREFIXES) {
        Some(Doing::Surely(Activity::ThreadWait))
    } else {
        is_scheduling(symbol).then_some(Doing::Surely(Activity::Compute))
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
}

pub struct Classifier {
    unwinder: Unwinder,
    meanings: Meanings,
    streams: Streams,
}

#[derive(Default)]
struct Meanings {
    symbols: Symbols,
    calls: TailCalls,
    libraries: FxHashMap<Arc<str>, Option<Library>>,
    /// Whether a file that has been found within MPI is one of its libraries, and not the program's with a callback.
    serve_mpi: FxHashMap<Arc<str>, bool>,
    /// By file and entry: a function's library, and what being in it means.
    functions: FxHashMap<(Arc<str>, u64), Meaning>,
    /// By the file and the address of a call into a runtime.
    callees: FxHashMap<(Arc<str>, u64), Option<Doing>>,
    /// Whether a runtime has been linked into a file, and the same for the calls that lead into that.
    hold_runtime: FxHashMap<Arc<str>, bool>,
    linked_callees: FxHashMap<(Arc<str>, u64), Option<&'static str>>,
    /// By file and entry, the names of the functions that were found beneath those.
    names: FxHashMap<(Arc<str>, u64), Option<&'static str>>,
}

type Meaning = (Option<Library>, Option<Doing>);

impl Meanings {
    fn of_function(&mut self, Frame { file, entry, address, .. }: &Frame) -> Meaning {
        let Self { symbols, libraries, functions, .. } = self;
        let read = || {
            let own = || Library::of(loaded::path_of(file), symbols.elf(file));
            let library = *libraries.entry(file.clone()).or_insert_with(own);
            let library =
                library.or_else(|| symbols.is_stub(file, *entry).then_some(Library::Runtime));
            let mut named = || symbols.symbol(file, *address).and_then(meaning_of);
            let means = match library {
                Some(Library::OpenMp) => named().or(Some(Doing::Meeting)),
                Some(Library::Files) => Some(Doing::Surely(Activity::FileIo)),
                Some(Library::Runtime) => named(),
                Some(Library::Mpi | Library::Recorder) | None => None,
            };
            (library, means)
        };
        let key = (file.clone(), *entry);
        *functions.entry(key).or_insert_with(|| loaded::reading(read).unwrap_or_default())
    }

    fn note_within_mpi(&mut self, file: &Arc<str>) {
        let read = || self.symbols.elf(file).is_some_and(|elf| !libraries::needs_mpi(elf));
        self.serve_mpi
            .entry(file.clone())
            .or_insert_with(|| loaded::reading(read).unwrap_or(false));
    }

    fn of_callee(&mut self, Frame { file, address, .. }: &Frame) -> Option<Doing> {
        let read = || self.calls.callee(file, *address).and_then(meaning_of);
        *self.callees.entry((file.clone(), *address)).or_insert_with(|| loaded::reading(read)?)
    }

    /// If the frame has called a runtime that is linked into its own file, and no function of the program's
    /// is among those `beneath`, what that call means.
    fn of_linked_callee(
        &mut self,
        Frame { file, address, .. }: &Frame,
        beneath: &[Frame],
    ) -> Option<Option<Doing>> {
        let holds = || self.symbols.elf(file).is_some_and(libraries::holds_runtime);
        let holds = || loaded::reading(holds).unwrap_or(false);
        self.hold_runtime.entry(file.clone()).or_insert_with(holds).then_some(())?;
        let read =
            || self.calls.own_callee(file, *address).filter(|it| libraries::is_of_runtime(it));
        let key = (file.clone(), *address);
        let entry = (*self.linked_callees.entry(key).or_insert_with(|| loaded::reading(read)?))?;
        let is_runtimes = |inner: &Frame| {
            let read = || self.symbols.symbol(&inner.file, inner.address);
            let key = (inner.file.clone(), inner.entry);
            let name = *self.names.entry(key).or_insert_with(|| loaded::reading(read)?);
            inner.file == *file && name.is_some_and(|name| !libraries::is_callback(name, entry))
        };
        beneath.iter().all(is_runtimes).then(|| meaning_of(entry))
    }
}

impl Classifier {
    pub fn new(process: u32) -> Self {
        Self {
            unwinder: Unwinder::new(process),
            meanings: Meanings::default(),
            streams: Streams::new(process),
        }
    }

    pub fn modules(&mut self) -> &mut Modules {
        &mut self.unwinder.modules
    }

    /// The program's own frame, if that is known. None if the thread was in a call that is recorded, or may have been.
    ///
    /// MPI's other calls are local, and count as their caller's. Only the frames beyond tell such a call's
    /// libraries from the program's.
    pub fn classify(&mut self, state: &State, at: Nanos) -> Option<(Option<Frame>, Doing)> {
        let Self { unwinder, meanings, streams } = self;
        let blocked = state.system_call.map(|call| Doing::Surely(activity_of_system_call(call)));
        let (mut own, mut doing, mut depth) = (None, blocked, 0);
        let (mut is_found, mut passed, mut outermost) = (false, Vec::new(), None);
        let (mut held_beneath, mut beneath) = (Vec::new(), Vec::new());
        unwinder.modules.sampled_at = Some(at);
        unwinder.go_outwards(state, |frame, held| {
            let (library, means) = meanings.of_function(&frame);
            // Such a runtime's inner functions look like the program's, so only the call into it tells.
            let linked = (library.is_none() && depth > 0)
                .then(|| meanings.of_linked_callee(&frame, &beneath))
                .flatten();
            beneath.extend(library.is_none().then(|| frame.clone()));
            outermost = Some((library, frame.file.clone()));
            passed.extend(library.is_none().then(|| frame.file.clone()));
            if library == Some(Library::Recorder) {
                return ControlFlow::Break(());
            } else if library == Some(Library::Mpi) {
                passed.drain(..).for_each(|file| meanings.note_within_mpi(&file));
                (own, doing, is_found) = (Some(frame), blocked, false);
            } else if !is_found || linked.is_some() {
                // A stripped runtime's entry point may have left the stack by a jump, so its caller is asked.
                let means = linked.unwrap_or_else(|| {
                    if library.is_none() && depth > 0 { meanings.of_callee(&frame) } else { means }
                });
                doing = match (means, doing) {
                    (Some(Doing::Formatting(_)), Some(Doing::Surely(Activity::FileIo))) => doing,
                    _ => means.or(doing),
                };
                // If the program's frame is out of reach, a library's stands for it, but not the runtime's.
                own = (library != Some(Library::Runtime)).then_some(frame);
                is_found = library.is_none();
                held_beneath.clear();
                held_beneath.extend_from_slice(held);
            }
            depth += 1;
            ControlFlow::Continue(())
        });
        let is_in_mpi = outermost.is_some_and(|(library, file)| {
            matches!(library, Some(Library::Mpi | Library::Recorder))
                || meanings.serve_mpi.get(&file) == Some(&true)
        });
        if let (Some(caller), Some(Doing::Formatting(runtime)), None) = (&own, doing, blocked) {
            doing = streams
                .activity(state, (caller, runtime), &held_beneath)
                .map(Doing::Surely)
                .or(doing);
        }
        (!is_in_mpi).then_some((own, doing.unwrap_or(Doing::Surely(Activity::Compute))))
    }
}

#[test]
fn a_runtimes_functions_say_what_they_are_for() {
    for name in ["__write", "pwrite64", "__printf_chk", "_IO_fclose", "_gfortran_st_open"] {
        assert_eq!(meaning_of(name), Some(Doing::Surely(Activity::FileIo)), "{name}");
    }
    for name in ["__fprintf_chk", "_IO_fwrite"] {
        assert_eq!(meaning_of(name), Some(Doing::Formatting(Runtime::C)), "{name}");
    }
    assert_eq!(meaning_of("_gfortran_st_write_done"), Some(Doing::Formatting(Runtime::Gfortran)));
    assert_eq!(meaning_of("pthread_cond_wait"), Some(Doing::Surely(Activity::ThreadWait)));
    for name in
        ["memcpy", "snprintf", "_gfortran_matmul_r8", "exp", "GOMP_loop_end", "GOMP_taskwait"]
    {
        assert_eq!(meaning_of(name), None, "{name}");
    }
}

//! A rank's call stacks, as the program's author knows them.
//!
//! They are resolved on a thread of their own, since reading a large program's debug information may
//! take longer than the ring can wait.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use ripplecast_trace::CallSite;
use rustc_hash::FxHashMap;

use crate::sampler::Frame;
use crate::symbols::Lines;
use crate::{expendable, libraries, loaded};

const MOST_FRAMES: usize = 16;
const MOST_SAMPLED: usize = 1 << 14;
const MOST_NAME_BYTES: usize = 400;
/// How long a rank's events wait for their stacks, in all. Later ones go without until those are known.
const PATIENCE: Duration = Duration::from_secs(2);

/// The first words of the files, and the starts of the functions, of libraries that make MPI calls for the
/// program, and of its step marks.
const LIBRARIES: &str = "libopen-pal libmpi libmpich libmpichcxx libmpichfort libmpicxx libmpifort libhdf5 \
    libnetcdf libnetcdff libpnetcdf libpio libpioc libpiof libadios libadiosf libsion libsionmpi libsiongen \
    libsioncom libcgns libpetsc libslepc libHYPRE libfftw libscalapack libmkl libparmetis libboost_mpi libcaf \
    MPI.cpython MPI.abi3 MPI.mpich MPI.openmpi MPI.so";
const LIBRARY_FUNCTIONS: [&str; 16] = [
    "PMPI_",
    "pmpi_",
    "MPI_",
    "MPI::",
    "boost::mpi::",
    "H5",
    "NC_",
    "NC4_",
    "nc_",
    "nc4_",
    "nf_",
    "nf90_",
    "ncmpi",
    "hypre_",
    "HYPRE_",
    "ripplecast_",
];
/// Beside those of compiled languages. An interpreter's own frames say nothing about its program.
const RUNTIMES: [&str; 6] = ["libgomp", "python", "python2", "python3", "libpython2", "libpython3"];

/// A frame as the library knows it.
#[derive(Debug)]
pub enum RawFrame {
    /// A return address, in the terms of the file's symbols.
    Native {
        file: String,
        address: u64,
    },
    Python(CallSite),
}

impl RawFrame {
    /// One line of a `STACK` record.
    pub fn parse(line: &str) -> Option<Self> {
        let [number, function, file] = Vec::from_iter(line.splitn(3, '\t'))[..] else {
            return None;
        };
        Some(match function {
            "" => Self::Native { file: file.into(), address: number.parse().ok()? },
            _ => Self::Python(CallSite {
                function: function.into(),
                file: Some(file.into()),
                line: number.parse().ok(),
            }),
        })
    }

    fn is_in_runtime(&self) -> bool {
        let Self::Native { file, .. } = self else { return false };
        let path = loaded::path_of(file);
        path.is_empty()
            || libraries::is_runtime(path)
            || RUNTIMES.iter().any(|it| libraries::has_name(path, it))
    }

    fn is_in_library(&self) -> bool {
        let Self::Native { file, .. } = self else { return false };
        let name = file.rsplit('/').next().unwrap_or(file);
        let mut rests = LIBRARIES.split_whitespace().filter_map(|word| name.strip_prefix(word));
        rests.any(|rest| !rest.starts_with(char::is_alphabetic))
    }
}

/// From the first frame outside libraries, to `main`.
fn resolve(lines: &mut Lines, raw: Vec<RawFrame>) -> Vec<CallSite> {
    let own = raw.into_iter().filter(|frame| !frame.is_in_runtime());
    let all = own.skip_while(|frame| frame.is_in_library()).flat_map(|frame| match frame {
        RawFrame::Native { file, address } => lines.frames(&file, address),
        RawFrame::Python(site) => vec![site],
    });
    let is_library =
        |site: &CallSite| LIBRARY_FUNCTIONS.iter().any(|it| site.function.starts_with(it));
    let mut path = Vec::from_iter(all.skip_while(is_library).take(MOST_FRAMES));
    path.truncate(
        path.iter().position(|site| site.function == "main").map_or(MOST_FRAMES, |at| at + 1),
    );
    path.iter_mut().for_each(clip_names);
    path
}

pub fn clip_names(site: &mut CallSite) {
    for name in site.file.iter_mut().chain([&mut site.function]) {
        name.truncate(name.floor_char_boundary(MOST_NAME_BYTES));
    }
}

fn keep_resolving(asked: &Receiver<Vec<RawFrame>>, answer: &Sender<Vec<CallSite>>) {
    let path = |raw| loaded::reading(|| resolve(&mut Lines::shared(), raw)).unwrap_or_default();
    let _ = asked.iter().try_for_each(|raw| answer.send(path(raw)));
}

/// Stack 0 is the unknown one.
pub struct Stacks {
    ask: Sender<Vec<RawFrame>>,
    answers: Receiver<Vec<CallSite>>,
    count: u32,
    sampled: FxHashMap<Vec<Frame>, u32>,
    resolved: Vec<Vec<CallSite>>,
    patience: Duration,
}

impl Stacks {
    pub fn new() -> Self {
        let ((ask, asked), (answer, answers)) = (channel(), channel());
        // Without it, no stack is ever known.
        expendable::spawn(move || keep_resolving(&asked, &answer));
        Self {
            ask,
            answers,
            count: 0,
            sampled: FxHashMap::default(),
            resolved: vec![Vec::new()],
            patience: PATIENCE,
        }
    }

    /// Gives the stack's number.
    pub fn add(&mut self, frames: Vec<RawFrame>) -> u32 {
        let _ = self.ask.send(frames);
        self.count += 1;
        self.count
    }

    /// The same for one from samples, which may have been added before. None if it is empty, or one too many.
    pub fn add_sampled(&mut self, frames: Vec<Frame>) -> Option<u32> {
        if !frames.is_empty()
            && self.sampled.len() < MOST_SAMPLED
            && !self.sampled.contains_key(&frames)
        {
            let raw =
                |it: &Frame| RawFrame::Native { file: it.file.to_string(), address: it.address };
            let number = self.add(frames.iter().map(raw).collect());
            self.sampled.insert(frames.clone(), number);
        }
        self.sampled.get(&frames).copied()
    }

    /// None if it is not resolved yet.
    pub fn get(&mut self, number: u32) -> Option<&[CallSite]> {
        while self.resolved.len() <= number as usize {
            let (began, answer) = (Instant::now(), self.answers.recv_timeout(self.patience));
            self.patience = self.patience.saturating_sub(began.elapsed());
            self.resolved.push(answer.ok()?);
        }
        Some(&self.resolved[number as usize])
    }
}

#[test]
fn a_path_starts_outside_libraries_and_has_no_frame_of_a_runtime() {
    let native = |file: &str| RawFrame::Native { file: format!("/nowhere/{file}"), address: 16 };
    let linked_in = RawFrame::parse("7\tH5Dwrite\tH5D.c").unwrap();
    let raw = vec![
        native("libhdf5.so.103"),
        linked_in,
        native("ocean"),
        native("libc.so.6"),
        native("ocean"),
    ];
    let path = resolve(&mut Lines::default(), raw);
    assert_eq!(Vec::from_iter(path.iter().map(|site| &site.function)), ["ocean+0x10"; 2]);
}

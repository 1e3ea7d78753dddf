//! Names call sites after the function that makes the call.
//!
//! The name comes from the file's symbols, so it is the same on every rank and in every run.

use ripplecast_trace::{Function, MpiCall, Unmodelled};

use crate::events::Events;
use crate::expendable::Oracle;
use crate::loaded;
use crate::stacks::RawFrame;
use crate::symbols::{self, Symbols};
use crate::tail_calls::{Maker, TailCalls};

const UNTRACED: &str = "not modelled: tail calls from an unknown function, whose sites have taken the MPI call's name as their region";
const UNREAD: &str = "call sites whose code could not be read, and whose regions are named by their addresses, at least at first";

pub struct Site {
    /// Such as `MPI_Send`.
    pub call: String,
    /// The function that makes the call.
    pub caller: String,
    /// If events keep that name.
    pub function: Option<Function>,
    /// What the call is taken for if a trace cannot describe it.
    pub family: Unmodelled,
    /// Whether it finds requests complete without freeing them.
    pub peeks: bool,
    /// Of the call, and of the compute that leads up to it.
    pub regions: ripplecast_timeline::Site,
}

impl Site {
    /// `name` is that of the function that makes the call, unless it is unknown.
    fn new(
        call: &str,
        (path, address): (&str, u64),
        maker: Option<Maker>,
        name: Option<String>,
        Events { writer, listing, .. }: &mut Events,
    ) -> Self {
        // It often ends `main`, and no scenario changes it.
        if name.is_none() && call != "MPI_Finalize" {
            writer.count(UNTRACED, 1);
        }
        let name = name.unwrap_or_else(|| call.to_owned());
        let (region, before) = (writer.region(&name), writer.region(&format!("before {name}")));
        let frames = vec![RawFrame::Native { file: path.into(), address }];
        let stack = listing.stacks.add(with_jump(frames, maker));
        let regions = ripplecast_timeline::Site { region, before, stack };
        let function = Function::named(call);
        let family = MpiCall::named(call).unwrap_or(MpiCall::UNKNOWN).family();
        let peeks = call.starts_with("MPI_Request_get_status");
        Self { call: call.to_owned(), caller: name, function, family, peeks, regions }
    }
}

/// A call's return address in the terms of a file's symbols, and the call's name if that is known.
type Question = (String, u64, Option<String>);

/// Who made the call. If it is a site, also that function's name, unless it is unknown.
fn maker_of(
    (symbols, tail_calls): &mut (Symbols, TailCalls),
    (path, address, call): Question,
) -> Option<(Maker, Option<String>)> {
    loaded::reading(|| {
        let maker = tail_calls.maker(&path, address, call.as_deref());
        let name = call.and_then(|_| match &maker {
            Maker::Caller => Some(symbols.function(&path, address)),
            Maker::Jumps(file, ends) => Some(symbols.function(file, ends[0])),
            Maker::Unknown => None,
        });
        (maker, name)
    })
}

/// Adds the frame that a tail call has left out of a call's stack, if only one jump can have made it.
fn with_jump(mut frames: Vec<RawFrame>, maker: Option<Maker>) -> Vec<RawFrame> {
    if let Some(Maker::Jumps(file, ends)) = maker
        && let [address] = ends[..]
    {
        frames.insert(0, RawFrame::Native { file, address });
    }
    frames
}

#[derive(Default)]
pub struct Sites {
    sites: Vec<Site>,
    makers: Option<Oracle<Question, (Maker, Option<String>)>>,
    /// Whether a slow answer can be waited for.
    pub can_wait: Option<Box<dyn Fn() -> bool>>,
    /// The numbers, files and addresses of the sites that got no answer. Each is asked about once more.
    put_off: Vec<(usize, String, u64)>,
}

impl Sites {
    pub fn get(&self, number: u32) -> Option<&Site> {
        self.sites.get(number as usize)
    }

    fn maker(
        &mut self,
        path: &str,
        address: u64,
        call: Option<&str>,
    ) -> Option<(Maker, Option<String>)> {
        let question = (path.to_owned(), address, call.map(str::to_owned));
        let can_wait = || self.can_wait.as_ref().is_some_and(|can_wait| can_wait());
        self.makers.get_or_insert_with(|| Oracle::start(maker_of)).ask(question, can_wait)
    }

    fn is_stuck(&mut self) -> bool {
        self.makers.as_mut().is_some_and(Oracle::is_stuck)
    }

    /// Names the sites that were put off, for their later calls. Returns whether there were any.
    pub fn catch_up(&mut self, events: &mut Events) -> bool {
        let before = self.put_off.len();
        while !self.is_stuck()
            && let Some((number, path, address)) = self.put_off.pop()
        {
            let call = self.sites[number].call.clone();
            if let Some((maker, name)) = self.maker(&path, address, Some(&call)) {
                self.sites[number] = Site::new(&call, (&path, address), Some(maker), name, events);
            }
        }
        self.put_off.len() < before
    }

    /// A call's whole stack.
    pub fn with_maker(&mut self, frames: Vec<RawFrame>) -> Vec<RawFrame> {
        let Some(RawFrame::Native { file, address }) = frames.first() else { return frames };
        let maker = self.maker(file, *address, None);
        with_jump(frames, maker.map(|it| it.0))
    }

    /// `address` is the call's return address, in the terms of `path`'s symbols.
    pub fn add(&mut self, call: &str, path: &str, address: u64, events: &mut Events) -> &Site {
        // All of a Python program's calls come from mpi4py, which says nothing about the program.
        let (maker, name) = match path.is_empty() || path.contains("/mpi4py/") {
            true => (None, Some(call.to_owned())),
            false => match self.maker(path, address, Some(call)) {
                Some((maker, name)) => (Some(maker), name),
                None => {
                    events.writer.count(UNREAD, 1);
                    self.put_off.push((self.sites.len(), path.to_owned(), address));
                    (None, Some(symbols::bare(path, address)))
                }
            },
        };
        self.sites.push_mut(Site::new(call, (path, address), maker, name, events))
    }
}

#[cfg(all(test, target_os = "linux"))]
#[allow(unsafe_code, reason = "a lease on a file")]
mod tests {
    use std::cell::Cell;
    use std::fs::{self, File};
    use std::os::fd::AsRawFd;
    use std::time::{Duration, Instant};

    use object::{Object, ObjectSymbol};
    use ripplecast_trace::{MemoryTrace, Nanos, RankId};

    use super::*;
    use crate::rank::{Hello, Rank};

    /// Other opens of the file block until the result is dropped.
    fn lease(path: &str) -> File {
        const SET_SIGNAL: libc::c_int = 10;
        let file = File::open(path).unwrap();
        for (command, value) in [(SET_SIGNAL, libc::SIGURG), (libc::F_SETLEASE, libc::F_WRLCK)] {
            // SAFETY: they take only numbers.
            assert_eq!(unsafe { libc::fcntl(file.as_raw_fd(), command, value) }, 0);
        }
        file
    }

    #[test]
    fn a_site_whose_file_opens_late_gets_its_name() {
        let (folder, trace) = (tempfile::tempdir().unwrap(), MemoryTrace::default());
        let maps = fs::read_to_string("/proc/self/maps").unwrap();
        let library = maps.split_whitespace().find(|word| word.contains("/libc.so")).unwrap();
        let [prompt, slow, slower] = ["prompt", "slow", "slower"].map(|name| {
            let path = folder.path().join(name).display().to_string();
            fs::copy(library, &path).unwrap();
            path
        });
        let bytes = fs::read(library).unwrap();
        let elf = object::File::parse(&*bytes).unwrap();
        let at = elf.dynamic_symbols().find(|it| it.name() == Ok("qsort")).unwrap().address() + 1;
        let (rank, start, mpi) = (RankId(0), Nanos(0), String::new());
        let hello =
            Hello { rank, ranks: 1, start, world: 0, own: 1, process: 0, main_thread: 0, mpi };
        let mut rank = Rank::new(&hello, "host", &trace);
        let (sites, events) = (&mut rank.sites, &mut rank.timeline.line.output);
        let name = sites.add("MPI_Send", &prompt, at, events).caller.clone();
        assert_ne!(name, symbols::bare(&prompt, at));

        let (held, began) = (Cell::new(Some(lease(&slow))), Instant::now());
        sites.can_wait = Some(Box::new(move || {
            if began.elapsed() > Duration::from_secs(3) {
                held.take();
            }
            true
        }));
        assert_eq!(sites.add("MPI_Send", &slow, at, events).caller, name);

        let held = lease(&slower);
        sites.can_wait = None;
        for path in [&slower, &prompt] {
            assert_eq!(sites.add("MPI_Send", path, at, events).caller, symbols::bare(path, at));
        }
        drop(held);
        while !sites.catch_up(events) {
            std::thread::sleep(Duration::from_millis(10));
        }
        for site in &sites.sites {
            assert_eq!((&site.caller, site.regions.region), (&name, sites.sites[0].regions.region));
        }
    }
}

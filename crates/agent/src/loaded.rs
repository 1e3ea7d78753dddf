//! Opens the files whose code the rank has loaded, and not whatever has taken their paths since.
//!
//! A file is named by its path, a tab and its fingerprint, which the library takes from the rank's memory.
//!
//! Files are mapped, so that a host's agents share them. A job may overwrite one that it has unloaded. So
//! what has been read from a file counts only if that is unchanged afterwards, and its lost pages read as zeros.
#![allow(unsafe_code, reason = "mapped files")]

use std::cell::RefCell;
use std::fs::{self, File, Metadata};
use std::os::unix::fs::MetadataExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};

use memmap2::Mmap;
use object::read::elf::{FileHeader, Note, ProgramHeader};
use object::{Endianness, ReadRef};
use rustc_hash::FxHashMap;

use crate::wire;

/// What the kernel adds to the path of a file that has been removed or replaced.
const DELETED: &str = " (deleted)";
/// The kernel limits a process's mappings, and the agent's memory needs some.
const MOST_FILES: usize = 4096;

pub static RANK_PROCESS: AtomicU32 = AtomicU32::new(0);
/// They stay mapped until the agent ends. A signal's handler reads these, so they have no lock.
static MAPPED: [OnceLock<&Mapped>; MOST_FILES] = [const { OnceLock::new() }; MOST_FILES];
static MAPPED_COUNT: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    /// The files that the current [`reading`] has used.
    static USED: RefCell<Vec<&'static Mapped>> = const { RefCell::new(Vec::new()) };
}

pub struct Mapped {
    /// With its fingerprint.
    pub name: String,
    pub bytes: Mmap,
    /// When it was mapped.
    pub metadata: Metadata,
    has_changed: AtomicBool,
}

impl Mapped {
    /// Whether its bytes are those that it had. Another file under its path leaves them so.
    pub fn is_intact(&self) -> bool {
        let identity = |it: &Metadata| (it.dev(), it.ino());
        let content = |it: &Metadata| (it.len(), it.mtime(), it.mtime_nsec());
        let is_rewritten = |now: Metadata| {
            identity(&now) == identity(&self.metadata) && content(&now) != content(&self.metadata)
        };
        if !self.has_changed.load(Relaxed)
            && fs::metadata(path_of(&self.name)).is_ok_and(is_rewritten)
        {
            self.has_changed.store(true, Relaxed);
        }
        !self.has_changed.load(Relaxed)
    }

    /// The same, but it asks only once in a [`reading`].
    fn may_be_used(&'static self) -> bool {
        USED.with_borrow_mut(|used| {
            used.iter().any(|&it| std::ptr::eq(it, self))
                || self.is_intact() && (used.push(self), true).1
        })
    }
}

fn all_mapped() -> impl Iterator<Item = &'static Mapped> {
    MAPPED.iter().take(MAPPED_COUNT.load(Relaxed)).filter_map(OnceLock::get).copied()
}

/// For the handler of SIGBUS: puts zeros in the place of a page that a mapped file has lost, if it is one.
pub fn blank(address: usize) -> bool {
    use libc::{MAP_ANON, MAP_FAILED, MAP_FIXED, MAP_PRIVATE, PROT_READ};
    const PAGE: usize = 4096;
    let holds = |it: &&Mapped| address.wrapping_sub(it.bytes.as_ptr() as usize) < it.bytes.len();
    all_mapped().find(holds).is_some_and(|file| {
        file.has_changed.store(true, Relaxed);
        let (page, end) = (address / PAGE * PAGE, file.bytes.as_ptr_range().end as usize);
        let flags = MAP_FIXED | MAP_PRIVATE | MAP_ANON;
        // SAFETY: it replaces only the rest of that mapping.
        unsafe { libc::mmap(page as _, end - page, PROT_READ, flags, -1, 0) != MAP_FAILED }
    })
}

/// What `read` makes of files, unless one of them has changed meanwhile or has made it panic.
pub fn reading<T>(read: impl FnOnce() -> T) -> Option<T> {
    USED.with_borrow_mut(Vec::clear);
    let result = catch_unwind(AssertUnwindSafe(read)).ok();
    result.filter(|_| USED.take().iter().all(|file| file.is_intact()))
}

/// What has been made of each file, for as long as that is unchanged. It is used within a [`reading`].
pub struct ByFile<T>(FxHashMap<String, Option<(&'static Mapped, Option<T>)>>);

impl<T> Default for ByFile<T> {
    fn default() -> Self {
        Self(FxHashMap::default())
    }
}

impl<T> ByFile<T> {
    pub fn get(&mut self, name: &str, make: impl Fn(&'static [u8]) -> Option<T>) -> Option<&mut T> {
        let anew =
            || map(name).filter(|file| file.may_be_used()).map(|file| (file, make(&file.bytes)));
        let known = self.0.entry(name.to_owned()).or_insert_with(anew);
        if known.as_ref().is_some_and(|(file, _)| !file.may_be_used()) {
            *known = anew();
        }
        known.as_mut()?.1.as_mut()
    }
}

pub fn path_of(name: &str) -> &str {
    name.rsplit_once('\t').map_or(name, |(path, _)| path).trim_end_matches(DELETED)
}

/// The name's fingerprint may be left out if the path is the kernel's.
pub fn map(name: &str) -> Option<&'static Mapped> {
    let (path, wanted) = (path_of(name), name.rsplit_once('\t').map(|(_, wanted)| wanted));
    if let Some(file) = all_mapped().find(|it| it.name == name && it.is_intact()) {
        return Some(file);
    }
    let rank = format!("/proc/{}", RANK_PROCESS.load(Relaxed));
    // The program itself can still be opened when it has been replaced.
    let program = format!("{rank}/exe");
    let is_program = fs::read_link(&program).is_ok_and(|it| path_of(&it.to_string_lossy()) == path);
    let file = File::open(if is_program { &program } else { path }).ok()?;
    // It is not mapped yet, since only a listed mapping may lose its pages.
    let (metadata, pieces) = (file.metadata().ok()?, object::ReadCache::new(&file));
    let (found, has_build_id) = fingerprint(&pieces).map(|it| (it.0.to_string(), it.1))?;
    // Without a build id, two builds that differ only in their lines have one fingerprint.
    let is_proven = is_program || wanted.is_some() && has_build_id;
    if wanted.is_some_and(|wanted| wanted != found) || !is_proven && is_replaced(&rank, path) {
        return None;
    }
    let name = format!("{path}\t{found}");
    let is_same =
        |it: &&Mapped| it.name == name && it.metadata.ino() == metadata.ino() && it.is_intact();
    all_mapped().find(is_same).or_else(|| {
        // SAFETY: readers check its bounds, and drop what they have read if it has changed.
        let bytes = unsafe { Mmap::map(&file) }.ok()?;
        let place = MAPPED.get(MAPPED_COUNT.fetch_add(1, Relaxed))?;
        let file = Mapped { name, bytes, metadata, has_changed: AtomicBool::new(false) };
        Some(*place.get_or_init(|| Box::leak(Box::new(file))))
    })
}

/// The files whose code the rank has loaded, from the one named `first` on. Only that, if the rank is gone.
pub fn paths_of_code(first: &str) -> Vec<String> {
    let maps = fs::read(format!("/proc/{}/maps", RANK_PROCESS.load(Relaxed))).unwrap_or_default();
    let maps = String::from_utf8_lossy(&maps);
    let code = maps.lines().filter(|line| line.contains(" r-xp "));
    let paths = code.filter_map(|line| Some(&line[line.find('/')?..]));
    let others = paths.filter(|path| path_of(path) != path_of(first));
    [first].into_iter().chain(others).map(str::to_owned).collect()
}

/// A file's fingerprint, and whether a build id is a part of that.
fn fingerprint<'a>(file: impl ReadRef<'a>) -> Option<(u64, bool)> {
    let header = object::elf::FileHeader64::<Endianness>::parse(file).ok()?;
    let endian = header.endian().ok()?;
    let headers = header.program_headers(endian, file).ok()?;
    let notes = headers.iter().filter(|header| header.p_type(endian) == object::elf::PT_NOTE);
    let mut lists = notes.clone().filter_map(|header| header.notes(endian, file).ok()?);
    let is_build_id = |note: Note<_>| {
        note.name() == object::elf::ELF_NOTE_GNU
            && note.n_type(endian) == object::elf::NT_GNU_BUILD_ID
    };
    let has_build_id = lists.any(|list| list.map_while(Result::ok).any(is_build_id));
    let notes = notes.filter_map(|header| header.data(endian, file).ok());
    Some((
        wire::fingerprint([object::bytes_of_slice(headers)].into_iter().chain(notes)),
        has_build_id,
    ))
}

/// To be asked after opening `path`, which makes a network file system look again.
fn is_replaced(rank: &str, path: &str) -> bool {
    let maps = fs::read(format!("{rank}/maps")).unwrap_or_default();
    let Ok(path) = fs::canonicalize(path) else { return true };
    String::from_utf8_lossy(&maps).contains(&format!(" {}{DELETED}\n", path.display()))
}

#[test]
fn a_file_that_shrinks_while_it_is_read_gives_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("plug-in.so");
    fs::copy("/bin/sh", &path).unwrap();
    let mut oracle = crate::expendable::Oracle::start(
        |files: &mut ByFile<&[u8]>, (path, shrinks): (String, bool)| {
            reading(|| {
                let bytes = *files.get(&path, Some)?;
                if shrinks {
                    File::create(&path).unwrap();
                }
                Some(bytes.to_vec())
            })
        },
    );
    let mut ask = |shrinks| oracle.ask((path.display().to_string(), shrinks), || false);
    assert_eq!(ask(false), Some(fs::read(&path).ok()));
    assert_eq!([ask(true), ask(false)], [None, Some(None)]);
}

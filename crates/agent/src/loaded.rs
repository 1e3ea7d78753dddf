//! Opens the files whose code the rank has loaded, and not whatever has taken their paths since.
//!
//! A file is named by its path, a tab and its fingerprint, which the library takes from the rank's memory.
#![allow(unsafe_code, reason = "mapped files")]

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};

use memmap2::Mmap;
use object::read::elf::{ElfFile64, ProgramHeader};
use object::{Endianness, Object};

use crate::wire;

/// What the kernel adds to the path of a file that has been removed or replaced.
const DELETED: &str = " (deleted)";

pub static RANK_PROCESS: AtomicU32 = AtomicU32::new(0);
/// By name. They stay mapped until the agent ends.
static MAPPED: Mutex<BTreeMap<String, &'static [u8]>> = Mutex::new(BTreeMap::new());

pub fn path_of(name: &str) -> &str {
    name.rsplit_once('\t').map_or(name, |(path, _)| path).trim_end_matches(DELETED)
}

/// The file's full name and its bytes. Its fingerprint may be left out if the path is the kernel's.
pub fn map(name: &str) -> Option<(String, &'static [u8])> {
    let (path, wanted) = (path_of(name), name.rsplit_once('\t').map(|(_, wanted)| wanted));
    let mapped = || MAPPED.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(&bytes) = mapped().get(name) {
        return Some((name.into(), bytes));
    }
    let rank = format!("/proc/{}", RANK_PROCESS.load(Relaxed));
    // The program itself can still be opened when it has been replaced.
    let program = format!("{rank}/exe");
    let is_program = fs::read_link(&program).is_ok_and(|it| path_of(&it.to_string_lossy()) == path);
    let file = File::open(if is_program { &program } else { path }).ok()?;
    // SAFETY: the rank runs this file's code, so changing it in place would break the job too.
    let mapping = unsafe { Mmap::map(&file) }.ok()?;
    let elf = ElfFile64::<Endianness>::parse(&*mapping).ok()?;
    let found = fingerprint(&elf).to_string();
    // Without a build id, two builds that differ only in their lines have one fingerprint.
    let is_proven = is_program || wanted.is_some() && matches!(elf.build_id(), Ok(Some(_)));
    if wanted.is_some_and(|wanted| wanted != found) || !is_proven && is_replaced(&rank, path) {
        return None;
    }
    let name = format!("{path}\t{found}");
    let bytes = *mapped().entry(name.clone()).or_insert_with(|| Box::leak(Box::new(mapping)));
    Some((name, bytes))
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

fn fingerprint(elf: &ElfFile64<Endianness>) -> u64 {
    let (headers, endian) = (elf.elf_program_headers(), elf.endian());
    let notes = headers.iter().filter(|header| header.p_type(endian) == object::elf::PT_NOTE);
    let notes = notes.filter_map(|header| header.data(endian, elf.data()).ok());
    wire::fingerprint([object::bytes_of_slice(headers)].into_iter().chain(notes))
}

/// To be asked after opening `path`, which makes a network file system look again.
fn is_replaced(rank: &str, path: &str) -> bool {
    let maps = fs::read(format!("{rank}/maps")).unwrap_or_default();
    let Ok(path) = fs::canonicalize(path) else { return true };
    String::from_utf8_lossy(&maps).contains(&format!(" {}{DELETED}\n", path.display()))
}

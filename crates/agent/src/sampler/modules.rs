//! The files of code in another process, by address. A file that it unloads leaves its addresses to the next.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use object::read::elf::ElfFile64;
use object::{Endianness, Object, ObjectSection, ObjectSegment};
use ripplecast_trace::Nanos;

use crate::loaded::{self, Mapped};
use crate::process::now;

const VDSO: &str = "[vdso]";
/// File systems are asked again only after so many reviews.
const REVIEWS_A_ROUND: u32 = 10;

/// Some code of a process.
#[derive(Clone)]
pub struct Mapping {
    pub range: Range<u64>,
    /// Where that starts in the file.
    pub offset: u64,
    pub path: String,
}

fn mappings(process: &str) -> Vec<Mapping> {
    let number = |digits| u64::from_str_radix(digits, 16).ok();
    let maps = fs::read(format!("/proc/{process}/maps")).unwrap_or_default();
    Vec::from_iter(String::from_utf8_lossy(&maps).lines().filter_map(|line| {
        let [range, rights, offset, _, _, path] = Vec::from_iter(line.splitn(6, ' '))[..] else {
            return None;
        };
        let (start, end) = range.split_once('-')?;
        let (range, offset) = (number(start)?..number(end)?, number(offset)?);
        rights.contains('x').then(|| Mapping { range, offset, path: path.trim_start().to_owned() })
    }))
}

/// A file's code, as the process has it mapped.
pub struct Module {
    pub mapping: Mapping,
    /// With its fingerprint.
    pub path: Arc<str>,
    file: Option<&'static Mapped>,
    pub bytes: &'static [u8],
    /// What the process's addresses lie above the file's.
    pub bias: u64,
    /// The address and the bytes of `.eh_frame_hdr` and `.eh_frame`.
    pub sections: [(u64, Range<usize>); 2],
    /// Whether it has been seen to be loaded since the last review.
    is_current: bool,
}

impl Module {
    /// None if the file cannot be read, or has changed since the process was `seen` at `address` in it.
    fn of(mapping: Mapping, address: u64, seen: Option<Nanos>) -> Option<Self> {
        let (path, file, bytes) = if mapping.path == VDSO {
            // Every process has the same one.
            let own = mappings("self").into_iter().find(|it| it.path == VDSO)?.range;
            let mut bytes = vec![0; (own.end - own.start) as usize];
            File::open("/proc/self/mem").ok()?.read_exact_at(&mut bytes, own.start).ok()?;
            (VDSO, None, &*bytes.leak())
        } else {
            let file = loaded::map(&mapping.path)?;
            let changed =
                Duration::new(file.metadata.ctime() as u64, file.metadata.ctime_nsec() as u32);
            let age = (SystemTime::UNIX_EPOCH + changed).elapsed();
            if seen
                .zip(age.ok())
                .is_some_and(|(seen, age)| age.as_nanos() < (now() - seen).0 as u128)
            {
                return None;
            }
            (&file.name[..], Some(file), &file.bytes[..])
        };
        let elf = ElfFile64::<Endianness>::parse(bytes).ok()?;
        let in_file = address - mapping.range.start + mapping.offset;
        let own_address = elf.segments().find_map(|segment| {
            let (start, length) = segment.file_range();
            Some(segment.address() + in_file.checked_sub(start).filter(|&into| into < length)?)
        });
        let section = |name| {
            let section = elf.section_by_name(name)?;
            let (start, length) = section.file_range()?;
            Some((section.address(), start as usize..start.checked_add(length)? as usize))
        };
        let (bias, sections) = (
            address.wrapping_sub(own_address?),
            [section(".eh_frame_hdr")?, section(".eh_frame")?],
        );
        Some(Self { mapping, path: path.into(), file, bytes, bias, sections, is_current: false })
    }

    /// Whether the process has not put other code in its place, as any of its threads may.
    fn stands(&self, process: u32, listed: &mut Option<Vec<Mapping>>) -> bool {
        let Range { start, end } = self.mapping.range;
        let is_own = |path: &str| loaded::path_of(path) == loaded::path_of(&self.mapping.path);
        match fs::read_link(format!("/proc/{process}/map_files/{start:x}-{end:x}")) {
            _ if self.file.is_none() => true,
            Ok(path) => is_own(&path.to_string_lossy()),
            Err(_) => {
                let all = listed.get_or_insert_with(|| mappings(&process.to_string()));
                all.iter().all(|it| !overlap(&it.range, &self.mapping.range) || is_own(&it.path))
            }
        }
    }
}

fn overlap(first: &Range<u64>, second: &Range<u64>) -> bool {
    first.start < second.end && second.start < first.end
}

pub struct Modules {
    process: u32,
    all: Vec<Module>,
    /// Those that the sampled thread has made. It may have unmapped them by the time that a sample is read.
    told: Vec<Mapping>,
    /// The process's, if they have been read since the last review.
    listed: Option<Vec<Mapping>>,
    unreadable_pages: BTreeSet<u64>,
    /// When the sample at hand was taken, if that was not just now.
    pub sampled_at: Option<Nanos>,
    /// Where /proc has other code by now than the samples at hand had.
    outdated: Vec<Range<u64>>,
    reviews: u32,
}

impl Modules {
    pub fn new(process: u32) -> Self {
        let (all, told, listed, unreadable_pages, sampled_at, outdated) = Default::default();
        Self { process, all, told, listed, unreadable_pages, sampled_at, outdated, reviews: 0 }
    }

    pub fn mappings(&self) -> Vec<Mapping> {
        mappings(&self.process.to_string())
    }

    /// Comes before new samples. Among those, the thread will tell of mappings at the `upcoming` addresses.
    pub fn review(&mut self, upcoming: Vec<Range<u64>>) {
        (self.listed, self.outdated, self.reviews) = (None, upcoming, self.reviews + 1);
        if self.reviews.is_multiple_of(REVIEWS_A_ROUND) {
            self.unreadable_pages.clear();
            self.all
                .retain(|module| !module.is_current || module.file.is_none_or(Mapped::is_intact));
        }
        self.all.iter_mut().for_each(|module| module.is_current = false);
    }

    /// The sampled thread has mapped this, after the samples so far.
    pub fn replace(&mut self, mapping: Mapping) {
        self.all.retain(|module| !overlap(&module.mapping.range, &mapping.range));
        self.told.retain(|told| !overlap(&told.range, &mapping.range));
        self.unreadable_pages.retain(|page| !mapping.range.contains(&(page << 12)));
        self.told.push(mapping);
    }

    /// Returns its place among the modules.
    fn add(&mut self, address: u64) -> Option<usize> {
        let holds = |it: &Mapping| it.range.contains(&address);
        let mapping = match self.told.iter().position(holds) {
            Some(at) => Some(self.told.swap_remove(at)),
            None if self.outdated.iter().any(|range| range.contains(&address)) => return None,
            None if self.unreadable_pages.contains(&(address >> 12)) => return None,
            None => self.mappings().into_iter().find(holds),
        };
        let module = mapping.and_then(|mapping| Module::of(mapping, address, self.sampled_at));
        if module.is_none() {
            self.unreadable_pages.insert(address >> 12);
        }
        self.all.push(module?);
        Some(self.all.len() - 1)
    }

    /// None unless it is known which file had that address when the sample was taken.
    pub fn at(&mut self, address: u64) -> Option<&Module> {
        let known = self.all.iter().position(|module| module.mapping.range.contains(&address));
        let at = known.or_else(|| self.add(address))?;
        let module = &mut self.all[at];
        if !std::mem::replace(&mut module.is_current, true)
            && !self.outdated.iter().any(|range| overlap(range, &module.mapping.range))
            && !module.stands(self.process, &mut self.listed)
        {
            self.outdated.push(self.all.swap_remove(at).mapping.range);
            return None;
        }
        self.all.get(at)
    }
}
